//! Times as people type and read them.

use tessel_wire::WallTime;
use time::format_description::parse_owned;
use time::{OffsetDateTime, UtcDateTime};

/// RFC 3339, and its looser spellings by `date`, Git and PostgreSQL.
const LAYOUT: &str = "[year]-[month]-[day][first [T] [ ]][hour]:[minute]\
    [optional [:[second][optional [[first [.] [,]][subsecond]]]]][optional [ ]]\
    [offset_hour sign:mandatory][optional [[optional [:]][offset_minute]]]";

/// Reads a time, which must have an offset.
pub fn parse(text: &str) -> Result<WallTime, &'static str> {
    let text = text.trim().to_uppercase().replace("UTC", "+00:00").replace('Z', "+00:00");
    let layout = parse_owned::<2>(LAYOUT).expect("the layout is valid");
    let time = OffsetDateTime::parse(&text, &layout).ok();
    let micros = time.and_then(|time| (time.unix_timestamp_nanos() / 1000).try_into().ok());
    micros.map(WallTime).ok_or("expected a time with its offset, such as 2031-02-03T11:04:05Z")
}

/// Writes a time in UTC, to the microsecond.
pub fn print(WallTime(micros): WallTime) -> String {
    let time = UtcDateTime::from_unix_timestamp_nanos(i128::from(micros) * 1000);
    let time = time.unwrap_or(UtcDateTime::MAX);
    let (hour, minute, second, micro) = time.as_hms_micro();
    format!("{}T{hour:02}:{minute:02}:{second:02}.{micro:06}Z", time.date())
}

#[test]
fn a_time_reads_back_exactly_and_needs_its_offset() {
    let time = parse("2031-02-03 12:04:05.000007+01:00").unwrap();
    assert_eq!(print(time), "2031-02-03T11:04:05.000007Z");
    assert_eq!(parse(&print(time)), Ok(time));
    assert!(parse("2031-02-03T11:04:05").is_err() && parse("1960-01-01T00:00:00Z").is_err());
}

#[test]
fn a_time_may_be_spelt_as_other_tools_print_it() {
    for time in ["T11:04Z", " 11:04:00 UTC", " 16:34:00 +0530", " 08:04:00-03", "t07:34:00,0-03:30"]
    {
        let read = parse(&format!("2031-02-03{time}")).map(print);
        assert_eq!(read.as_deref(), Ok("2031-02-03T11:04:00.000000Z"), "{time}");
    }
    assert!(parse("2031-02-03 11:04:00 UTC+1").is_err() && parse("2031-02-03 11:04 CET").is_err());
}
