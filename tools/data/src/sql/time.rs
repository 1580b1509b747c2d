//! Reads timestamps, in PostgreSQL's format or in ISO 8601.

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime};

/// The calendar repeats after this many years.
const CYCLE_YEARS: u32 = 400;
const CYCLE_MILLIS: i64 = 146_097 * 86_400_000;

struct Timestamp {
    year: u32,
    /// PostgreSQL's years go further than `chrono`'s, so this is the same day of the calendar's first cycle.
    date: NaiveDate,
    time: Option<NaiveTime>,
    offset: Option<FixedOffset>,
}

/// Parses a link's time. A whole number stays as it is. A timestamp or a date becomes Unix milliseconds, and is taken
/// to be in UTC unless it has an offset.
pub fn parse_link_time(text: &str) -> Result<u64, String> {
    let text = text.trim();
    let time = if text.bytes().all(|byte| byte.is_ascii_digit()) {
        text.parse::<i64>().ok()
    } else {
        Timestamp::parse(&standard_form(text)).map(|it| it.millis())
    };
    time.and_then(|time| u64::try_from(time).ok()).ok_or_else(|| {
        format!(
            "the time must be a whole number from 0 to 2^63-1, or a timestamp from 1970 on, not '{text:.40}'{}",
            advice(text)
        )
    })
}

/// The end of the message about a text that is not a timestamp.
pub(super) fn advice(text: &str) -> &'static str {
    let parts = Vec::from_iter(text.splitn(3, ['/', '.', '-']));
    if parts.len() == 3 && parts[..2].iter().all(|part| matches!(part.parse(), Ok(1..=31_u8))) {
        "; the order of day and month differs between countries, so write dates as YYYY-MM-DD"
    } else {
        "; write a timestamp as YYYY-MM-DD or YYYY-MM-DD HH:MM:SS"
    }
}

/// Rewrites a timestamp in ISO 8601, as PostgreSQL's `to_json` does. Returns `None` if the text is not a timestamp.
pub(super) fn to_iso_8601(text: &str) -> Option<String> {
    let text = standard_form(text);
    let Timestamp { year, date, time, offset } = Timestamp::parse(&text)?;
    let mut iso = format!("{year:04}-{}", date.format("%m-%d"));
    if let Some(time) = time {
        let digits = |(_, rest): (_, &str)| String::from_iter(rest.chars().take_while(char::is_ascii_digit));
        let fraction = text.split_once('.').map(digits).map(|digits| format!(".{digits}"));
        iso += &format!("T{}{}", time.format("%H:%M:%S"), fraction.unwrap_or_default());
    }
    iso.extend(offset.map(|offset| if text.ends_with('Z') { "Z".into() } else { offset.to_string() }));
    Some(iso)
}

/// Rewrites the forms that other programs save, and that have only one meaning: `2024/03/01 10:00 UTC` has three of them.
fn standard_form(text: &str) -> String {
    let mut text = text.to_ascii_uppercase().replacen('/', "-", 2).replacen(" UTC", "Z", 1);
    if let Some(end_of_minutes) = text.find(':').map(|colon| colon + 3)
        && text.get(end_of_minutes..).is_some_and(|rest| !rest.starts_with([':', '.']))
        && text.as_bytes()[end_of_minutes - 1].is_ascii_digit()
    {
        text.insert_str(end_of_minutes, ":00");
    }
    text
}

impl Timestamp {
    fn parse(text: &str) -> Option<Timestamp> {
        // `01-02-03` could be in any order.
        let (year, rest) = text.split_once('-').filter(|(year, _)| year.len() >= 4)?;
        let year: u32 = year.parse().ok()?;
        let text = format!("{:04}-{rest}", year % CYCLE_YEARS).replacen('T', " ", 1);
        let at =
            |it: NaiveDateTime, offset| Timestamp { year, date: it.date(), time: Some(it.time()), offset };
        if let Ok(instant) = DateTime::parse_from_str(&text, "%Y-%m-%d %H:%M:%S%.f%#z") {
            return Some(at(instant.naive_local(), Some(*instant.offset())));
        }
        if let Ok(instant) = NaiveDateTime::parse_from_str(&text, "%Y-%m-%d %H:%M:%S%.f") {
            return Some(at(instant, None));
        }
        let date = NaiveDate::parse_from_str(&text, "%Y-%m-%d").ok()?;
        Some(Timestamp { year, date, time: None, offset: None })
    }

    fn millis(&self) -> i64 {
        let local = self.date.and_time(self.time.unwrap_or(NaiveTime::MIN)).and_utc().timestamp_millis();
        let offset = self.offset.map_or(0, |offset| 1000 * i64::from(offset.local_minus_utc()));
        local - offset + i64::from(self.year / CYCLE_YEARS) * CYCLE_MILLIS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_an_instant_gives_the_same_time() {
        for text in [
            "1709287200250",
            "2024-03-01 10:00:00.25",
            "2024-03-01 10:00:00.250999+00",
            "2024-03-01 15:30:00.25+05:30",
            "2024-03-01T02:00:00.25-08:00",
            "2024-03-01T10:00:00.250Z",
            "2024/03/01 10:00:00.25 UTC",
        ] {
            assert_eq!(parse_link_time(text), Ok(1_709_287_200_250), "{text}");
        }
        assert_eq!(parse_link_time("1970-01-02"), Ok(86_400_000));
        assert_eq!(parse_link_time("1970-01-01 00:01"), Ok(60_000));
        assert_eq!(to_iso_8601("2024/03/01 11:00+01:00").as_deref(), Some("2024-03-01T11:00:00+01:00"));
        assert_eq!(["01-02-03", "1/2/24", "2024-03-01 10:00 PM"].map(to_iso_8601), [None, None, None]);
    }

    #[test]
    fn every_spelling_is_saved_in_iso_8601() {
        for (text, iso) in [
            ("2024-03-01 10:00:00 +0100", "2024-03-01T10:00:00+01:00"),
            ("2024/3/1 9:05", "2024-03-01T09:05:00"),
            ("2024-3-1", "2024-03-01"),
            ("2024-03-01  9:5:7.250 -03:30", "2024-03-01T09:05:07.250-03:30"),
            ("2024-03-01t10:00:00.123456z", "2024-03-01T10:00:00.123456Z"),
            ("0099-01-01 00:00:00+00", "0099-01-01T00:00:00+00:00"),
        ] {
            assert_eq!(to_iso_8601(text).as_deref(), Some(iso), "{text}");
        }
    }

    #[test]
    fn a_year_may_have_more_than_four_digits() {
        assert_eq!(parse_link_time("10000-01-01"), Ok(253_402_300_800_000));
        assert_eq!(to_iso_8601("5874897-12-31").as_deref(), Some("5874897-12-31"));
        assert_eq!(to_iso_8601("20245-01-01 10:00:00+00").as_deref(), Some("20245-01-01T10:00:00+00:00"));
        assert_eq!(to_iso_8601("20245-02-29"), None);
    }

    #[test]
    fn a_time_that_a_link_cannot_hold_is_refused() {
        for text in ["", "-1", "+1", "9223372036854775808", "1969-12-31 23:59:59", "infinity", "2024-02-30"] {
            assert!(parse_link_time(text).is_err(), "{text}");
        }
    }
}
