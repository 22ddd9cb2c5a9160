//! Times and sizes as people type them. A spelling that has two common meanings is refused.

use std::time::Duration;

use bytesize::ByteSize;

/// A smaller number without a unit was more likely meant in megabytes than in bytes.
const LEAST_BARE_BYTES: u64 = 10_000;

pub fn parse_time(text: &str) -> Result<Duration, String> {
    if units(text).any(|unit| unit == "M") {
        return Err("M could mean minutes or months; write m for minutes, or d for days".into());
    }
    humantime::parse_duration(text).map_err(|error| format!("{error}; write it like 90s, 30m or 2h"))
}

pub fn parse_size(text: &str) -> Result<u64, String> {
    let size: ByteSize = text.trim().parse().map_err(|error| format!("{error}; write it like 256MiB"))?;
    match units(text).next() {
        None if size.0 < LEAST_BARE_BYTES => Err(format!("it has no unit; write it like {}MiB", size.0)),
        Some(unit) if unit.starts_with(char::is_uppercase) && unit.ends_with('b') => {
            Err(format!("{unit} could mean bits or bytes; give bytes, like 256MiB"))
        }
        _ => Ok(size.0),
    }
}

fn units(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphabetic()).filter(|unit| !unit.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_with_two_meanings_is_refused() {
        assert_eq!(parse_time("1h 30m"), Ok(Duration::from_mins(90)));
        for text in ["30M", "1h30M", "30 M", "30", "1,5h"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_size_with_two_meanings_is_refused() {
        assert_eq!(["1 MiB", "1mib", "1048576"].map(|text| parse_size(text).unwrap()), [1 << 20; 3]);
        assert_eq!(parse_size("50B"), Ok(50));
        for text in ["50", "1.5", "100Mb", "1Gib", "100Mbit", "1,000MiB"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
