//! The one spelling that a time or a decimal has in a key. Text that is neither gives `None`.

/// A decimal is written out unless that would take more zeros than this.
const MAX_ZEROS: i64 = 100;

/// A time that has a zone is moved to UTC, and ends in `Z`. Seconds have 0, 3, 6 or 9 decimals.
pub fn time(text: &str) -> Option<String> {
    let (date, rest) = text.split_once('T').map_or((None, text), |(date, rest)| (Some(date), rest));
    let (clock, zone) = rest.split_at(rest.find(['Z', '+', '-']).unwrap_or(rest.len()));
    let (clock, fraction) = clock.split_once('.').unwrap_or((clock, ""));
    let [hour, minute, second] = numbers(clock, ':')?;
    let digits = fraction.trim_end_matches('0');
    let width = digits.len().next_multiple_of(3);
    let fraction = if width == 0 { String::new() } else { format!(".{digits:0<width$}") };
    let offset = match zone.split_at_checked(1) {
        None => return Some(format!("{}{clock}{fraction}", &text[..text.len() - rest.len()])),
        Some(("Z", "")) => 0,
        Some((sign, span)) => {
            let [hours, minutes, seconds] =
                numbers(span, ':').or_else(|| numbers(&format!("{span}:00"), ':'))?;
            (hours * 3600 + minutes * 60 + seconds) * if sign == "-" { -1 } else { 1 }
        }
    };
    let minutes = hour * 3600 + minute * 60 - offset;
    // A leap second stays the 60th of its minute.
    let (leap, seconds) = (i32::from(second == 60), minutes + second.min(59));
    let (hour, minute) = (seconds.div_euclid(3600), seconds.rem_euclid(3600) / 60);
    let rest = format!("{minute:02}:{:02}{fraction}", seconds.rem_euclid(60) + leap);
    let Some(date) = date else {
        // With no date to change, a time that UTC puts in another day takes the nearest zone.
        return match hour.clamp(0, 23) - hour {
            0 => Some(format!("{hour:02}:{rest}Z")),
            zone @ -23..=23 => Some(format!("{:02}:{rest}{zone:+03}:00", hour + zone)),
            _ => None,
        };
    };
    let [year, month, day] = shifted(numbers(date, '-')?, hour.div_euclid(24))?;
    Some(format!("{year:04}-{month:02}-{day:02}T{:02}:{rest}Z", hour.rem_euclid(24)))
}

fn numbers(text: &str, separator: char) -> Option<[i32; 3]> {
    let numbers = text.split(separator).map(|part| part.parse::<u16>().ok().map(i32::from));
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// The same day, the one before or the one after, if every language can read its year.
fn shifted([year, month, day]: [i32; 3], days: i32) -> Option<[i32; 3]> {
    let length = |month| match month {
        2 => 28 + i32::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    };
    let date = match (month, day + days) {
        _ if days.abs() > 1 => return None,
        (1, 0) => [year - 1, 12, 31],
        (_, 0) => [year, month - 1, length(month - 1)],
        (12, 32) => [year + 1, 1, 1],
        (_, day) if day > length(month) => [year, month + 1, 1],
        (_, day) => [year, month, day],
    };
    (1..=9999).contains(&date[0]).then_some(date)
}

/// A decimal's sign, its digits with no zero at either end, and the power of ten to multiply those by.
pub fn decimal_parts(text: &str) -> Option<(&'static str, String, i64)> {
    let (sign, text) = text.strip_prefix('-').map_or(("", text), |rest| ("-", rest));
    let (number, exponent) = text.split_once(['E', 'e']).unwrap_or((text, "0"));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let all = format!("{whole}{fraction}");
    if all.is_empty() || !all.bytes().all(|digit| digit.is_ascii_digit()) {
        return None;
    }
    let digits = all.trim_matches('0');
    let trailing = all.len() - all.trim_end_matches('0').len();
    let power = i64::from(exponent.parse::<i32>().ok()?) + trailing as i64 - fraction.len() as i64;
    Some((sign, digits.into(), power))
}

/// A decimal has no exponent, no trailing zeros after its point, and no sign if it is zero.
pub fn decimal(text: &str) -> Option<String> {
    let (sign, digits, power) = decimal_parts(text)?;
    let point = digits.len() as i64 + power;
    let zeros = |count: i64| "0".repeat(count as usize);
    Some(match power {
        _ if digits.is_empty() => "0".into(),
        _ if power > MAX_ZEROS || point < -MAX_ZEROS => format!("{sign}{digits}E{power:+}"),
        0.. => format!("{sign}{digits}{}", zeros(power)),
        _ if point <= 0 => format!("{sign}0.{}{digits}", zeros(-point)),
        _ => format!("{sign}{}.{}", &digits[..point as usize], &digits[point as usize..]),
    })
}

#[test]
fn times_and_decimals_have_one_spelling() {
    for (given, canonical) in [
        ("2031-02-03T12:00:00+00:00", "2031-02-03T12:00:00Z"),
        ("2031-02-03T12:00:00.000Z", "2031-02-03T12:00:00Z"),
        ("2031-03-01T00:00:00.00006+00:00:01", "2031-02-28T23:59:59.000060Z"),
        ("2031-12-31T23:00:00.5-05:30", "2032-01-01T04:30:00.500Z"),
        ("2032-02-28T23:00:00-01:00", "2032-02-29T00:00:00Z"),
        ("2100-02-28T23:00:00-01:00", "2100-03-01T00:00:00Z"),
        ("2017-01-01T00:59:60+01:00", "2016-12-31T23:59:60Z"),
        ("2031-02-03T12:00:00.500000", "2031-02-03T12:00:00.500"),
        ("12:00:00.1234567", "12:00:00.123456700"),
        ("12:00:00+01:00", "11:00:00Z"),
        ("22:00:00-02:30", "23:30:00-01:00"),
        ("01:00:00+02:30", "00:30:00+02:00"),
    ] {
        assert_eq!([time(given).unwrap(), time(canonical).unwrap()], [canonical; 2]);
    }
    for (given, canonical) in [
        ("19.90", "19.9"),
        ("1E+3", "1000"),
        ("100.00", "100"),
        ("-0.00", "0"),
        ("-1.50e-3", "-0.0015"),
        ("0.50", "0.5"),
        ("1.20E+999", "12E+998"),
    ] {
        assert_eq!([decimal(given).unwrap(), decimal(canonical).unwrap()], [canonical; 2]);
    }
    for other in ["", "NaN", "2031-02-03", "é", "1T1:1:1+é", "0001-01-01T00:00:00+01:00"] {
        assert_eq!((time(other), decimal(other)), (None, None));
    }
}

/// What a UUID may begin with.
pub(crate) const URN: &[u8] = b"urn:uuid:";

/// A UUID is 32 hexadecimal digits in either case, with any hyphens, and perhaps in braces or as a URN.
pub(crate) fn uuid_in(text: &str) -> Option<u128> {
    let text = text.as_bytes();
    let digits = text.strip_prefix(URN).unwrap_or(text).iter().filter(|it| !b"-{}".contains(it));
    let digits = digits.map(|&it| char::from(it).to_digit(16)).collect::<Option<Vec<_>>>()?;
    (digits.len() == 32).then(|| digits.iter().fold(0, |id, &it| id << 4 | u128::from(it)))
}
