//! Where text that spells a time sorts among other text.

use super::sorting::Collation;
use super::text;

impl Collation {
    /// If `text` is a time, the text that it sorts as.
    pub(crate) fn time(self, text: &str) -> Option<String> {
        match self {
            Self::V0_3 => in_utc(text),
            Self::V0_4 => in_any_year(text).or_else(|| in_any_day(text)),
        }
    }

    /// Whether `text` is a time that sorts outside the [stem] of its own spelling.
    pub(crate) fn moves(self, text: &str) -> bool {
        self.time(text).is_some_and(|time| !time.starts_with(stem(text)))
    }
}

/// Whether a time, or the text that it sorts as, could begin with `prefix`.
pub(crate) fn may_begin_one(prefix: &str) -> bool {
    let time = prefix.split('[').next().unwrap_or_default();
    let is_in_a_time = |it: char| it.is_ascii_digit() || "T:.Z+-!~".contains(it);
    time.starts_with(|it: char| it.is_ascii_digit() || "+-".contains(it))
        && time.chars().all(is_in_a_time)
}

/// Whether the spelling of a time with a zone, in a year of four digits, could begin with `prefix`.
pub(crate) fn may_begin_a_zoned_one(prefix: &str) -> bool {
    let fits =
        |shape: &str| after(prefix.as_bytes(), &shape[..prefix.len().min(shape.len())]).is_some();
    fits("0000-00-00T") || fits("00:00:00")
}

/// Whether `text` is a time in UTC that some zone might spell with this prefix.
pub(crate) fn may_be_spelled(text: &str, prefix: &str) -> bool {
    let Some(time) = in_utc(text).and_then(|_| text.strip_suffix('Z')) else { return false };
    let day = prefix.get(.."0000-00-00".len()).unwrap_or(prefix);
    let is_on_day =
        |zone| text::time(&format!("{time}{zone}")).is_some_and(|it| it.starts_with(day));
    !time.contains('T') || ["+23:59", "Z", "-23:59"].into_iter().any(is_on_day)
}

/// `prefix` without what follows a time's seconds, since that part is respelled for sorting.
pub(crate) fn stem(prefix: &str) -> &str {
    let clock = after(prefix.as_bytes(), "0000-00-00T").unwrap_or(prefix.as_bytes());
    let may_end_one = |rest: &&[u8]| rest.first().is_some_and(|it| b".Z+-".contains(it));
    let rest = after(clock, "00:00:00").filter(may_end_one).filter(|_| may_begin_one(prefix));
    &prefix[..prefix.len() - rest.map_or(0, <[u8]>::len)]
}

/// A day or a time with a date. `!` and `~` sort on either side of the digits, and so do the years that need them.
fn in_any_year(text: &str) -> Option<String> {
    // A zone's name may follow its offset, as in RFC 9557.
    let named = text.strip_suffix(']').and_then(|it| it.split_once('[')).map(|(time, _)| time);
    let text = named.filter(|it| in_utc(it).is_some_and(|utc| utc.ends_with('Z'))).unwrap_or(text);
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let digits = unsigned.bytes().take_while(u8::is_ascii_digit).count();
    let (year, rest) = text.split_at(text.len() - unsigned.len() + digits);
    let year = i64::from(
        year.parse::<i32>().ok().filter(|_| digits == 4 || digits > 4 && year.len() > digits)?,
    );
    // Only a year that needs a sign has one. Other text of this shape, such as a phone number, is no day.
    let is_far = if text.starts_with('+') { year > 9999 } else { year < 0 };
    if unsigned != text && !(is_far && is_day_of(year, rest)) {
        return None;
    }
    // The calendar repeats every 400 years.
    let like = 2000 + year.rem_euclid(400);
    let time = format!("{like}{rest}");
    let time = if after(rest.as_bytes(), "-00-00")?.is_empty() { time } else { in_utc(&time)? };
    let (shifted, rest) = time.split_at(4);
    Some(match year + shifted.parse::<i64>().ok()? - like {
        year @ ..0 => format!("0000-!{:010}{rest}", year + (1 << 32)),
        year @ 10_000.. => format!("9999-~{year:010}{rest}"),
        year => format!("{year:04}{rest}"),
    })
}

/// Whether `text` begins with a month and a day that this year has, as in `-02-28`.
fn is_day_of(year: i64, text: &str) -> bool {
    let number = |at: usize| text.get(at..at + 2).and_then(|it| it.parse::<u8>().ok());
    let days = match number(1) {
        Some(2) => 28 + u8::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        Some(4 | 6 | 9 | 11) => 30,
        Some(1..=12) => 31,
        _ => return false,
    };
    number(4).is_some_and(|day| (1..=days).contains(&day))
}

/// A time of day, which UTC may put in the day before or the day after.
fn in_any_day(text: &str) -> Option<String> {
    after(text.as_bytes(), "00:00:00")?;
    Some(match in_utc(&format!("2000-01-02T{text}"))?.split_once('T')? {
        ("2000-01-01", clock) => format!("00:!{clock}"),
        ("2000-01-03", clock) => format!("23:~{clock}"),
        (_, clock) => clock.into(),
    })
}

/// If `text` is a time, the same time in UTC with nine decimals. A record's fields have no marks, and nor do
/// TypeScript's keys, so a time is known by its spelling alone.
fn in_utc(text: &str) -> Option<String> {
    let clock = after(text.as_bytes(), "0000-00-00T").unwrap_or(text.as_bytes());
    let zone = match after(clock, "00:00:00")? {
        [b'.', rest @ ..] => &rest[rest.iter().take_while(|it| it.is_ascii_digit()).count()..],
        zone => zone,
    };
    let zones = ["", "Z", "+00:00", "-00:00", "+00:00:00", "-00:00:00"];
    zones.iter().find(|it| after(zone, it) == Some(&[]))?;
    let time = text::time(text)?;
    let (seconds, rest) = time.split_at_checked(text.len() - clock.len() + "00:00:00".len())?;
    let rest = rest.trim_start_matches('.');
    let (decimals, zone) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    Some(format!("{seconds}.{decimals:0<9}{zone}"))
}

/// The rest of `text`, if it begins as `pattern` does. A zero in the pattern stands for any digit.
fn after<'a>(text: &'a [u8], pattern: &str) -> Option<&'a [u8]> {
    let (start, rest) = text.split_at_checked(pattern.len())?;
    let fits =
        |(&byte, wanted): (&u8, u8)| byte == wanted || (wanted == b'0' && byte.is_ascii_digit());
    start.iter().zip(pattern.bytes()).all(fits).then_some(rest)
}

#[test]
fn a_prefix_is_cut_only_where_a_time_could_go_on() {
    let stems = ["01:02:03.5", "01:02:03+0", "01:02:03:04", "01:02:034"].map(stem);
    assert_eq!(stems, ["01:02:03", "01:02:03", "01:02:03:04", "01:02:034"]);
}
