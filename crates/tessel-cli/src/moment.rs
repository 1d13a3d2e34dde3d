//! Times as people type and read them.

use tessel_wire::WallTime;
use time::format_description::well_known::Rfc3339;
use time::{OffsetDateTime, UtcDateTime};

/// Reads a time by RFC 3339, which must have an offset.
pub fn parse(text: &str) -> Result<WallTime, &'static str> {
    let time = OffsetDateTime::parse(text.trim(), &Rfc3339).ok();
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
