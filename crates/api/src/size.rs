//! Sizes as text. Every unit is binary, as in qemu-img.

use std::num::NonZeroU64;

use az::SaturatingAs;

const UNIT_LETTERS: &str = "KMGTPE";

/// A fraction of MiB or a larger unit is rounded up to a multiple of this, so that `1.1G` is a valid disk size.
const FRACTION_ALIGNMENT: u128 = 4096;

/// Parses a number of bytes. `30G`, `30g`, `30GB`, `30Gi` and `30 GiB` are equal, and `1.5T` is `1536G`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let describe_syntax =
        || format!("invalid size {text:?}: expected a number and an optional unit, such as 30G or 1.5T");
    let describe_overflow = || format!("size {text:?} exceeds {} bytes", u64::MAX);

    let trimmed = text.trim();
    let unit_start = trimmed.find(|character: char| !matches!(character, '0'..='9' | '.' | '_'));
    let (number, unit) = trimmed.split_at(unit_start.unwrap_or(trimmed.len()));
    let unit_size = parse_unit(unit.trim_start()).ok_or_else(describe_syntax)?;

    let number = number.replace('_', "");
    let (integer, fraction) = number.split_once('.').unwrap_or((&number, ""));
    if integer.len() + fraction.len() == 0 || fraction.contains('.') {
        return Err(describe_syntax());
    }
    let mantissa: u128 = format!("{integer}{fraction}").parse().map_err(|_| describe_overflow())?;
    let numerator = mantissa.checked_mul(unit_size).ok_or_else(describe_overflow)?;
    let denominator = 10u128.checked_pow(fraction.len().saturating_as::<u32>()).ok_or_else(describe_syntax)?;

    let size = if unit_size >= 1 << 20 && !fraction.is_empty() {
        numerator.div_ceil(denominator).next_multiple_of(FRACTION_ALIGNMENT)
    } else if numerator.is_multiple_of(denominator) {
        numerator / denominator
    } else {
        return Err(format!("size {text:?} is not a whole number of bytes"));
    };
    u64::try_from(size).map_err(|_| describe_overflow())
}

/// Parses bytes per second: a size with an optional `/s`.
pub fn parse_bandwidth(text: &str) -> Result<NonZeroU64, String> {
    let size = parse_size(text.trim().strip_suffix("/s").unwrap_or(text))?;
    NonZeroU64::new(size).ok_or_else(|| format!("bandwidth {text:?} must be above zero; omit it for no limit"))
}

/// Parses requests per second.
pub fn parse_iops(text: &str) -> Result<NonZeroU64, String> {
    text.trim().parse().map_err(|_| format!("IOPS {text:?} must be an integer above zero; omit it for no limit"))
}

fn parse_unit(unit: &str) -> Option<u128> {
    let unit = unit.to_ascii_uppercase();
    if matches!(unit.as_str(), "" | "B" | "BYTE" | "BYTES") {
        return Some(1);
    }
    let (letter, suffix) = unit.split_at_checked(1)?;
    let index = UNIT_LETTERS.find(letter)?;
    matches!(suffix, "" | "B" | "I" | "IB").then(|| 1 << (10 * (index + 1)))
}

/// Formats `size` for people, with at most one decimal: `30 GiB`, `1.5 MiB`, `512 B`.
pub fn format_size(size: u64) -> String {
    let exponent = size.max(1).ilog2() as usize / 10;
    if exponent == 0 {
        return format!("{size} B");
    }
    let unit_size = 1u64 << (10 * exponent);
    let precision = usize::from(!size.is_multiple_of(unit_size));
    format!("{:.precision$} {}iB", size as f64 / unit_size as f64, &UNIT_LETTERS[exponent - 1..exponent])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_unit_spelling_as_binary() {
        for text in ["30G", "30g", "30GiB", "30gib", "30GB", "30Gi", "30 GiB", " 30\u{a0}G\r\n", "30720M", "30.0G"] {
            assert_eq!(parse_size(text), Ok(30 << 30), "{text:?}");
        }
        for text in ["4096", "4096B", "4_096", "4096 bytes", "4k"] {
            assert_eq!(parse_size(text), Ok(4096), "{text:?}");
        }
    }

    #[test]
    fn parses_fractions() {
        assert_eq!(parse_size("1.5T"), Ok(1536 << 30));
        assert_eq!(parse_size(".5K"), Ok(512));
        assert_eq!(parse_size("1.1G"), Ok(1_181_118_464));
    }

    #[test]
    fn rejects_malformed_ambiguous_and_overflowing_sizes() {
        let long_number = "9".repeat(60);
        for text in
            ["", "G", ".", "-1G", "1,5G", "1,024", "1.2.3G", "30X", "30GG", "1e9", "1.5", "16E", "3é", &long_number]
        {
            let message = parse_size(text).unwrap_err();
            assert!(message.contains(&format!("{text:?}")), "{message}");
        }
    }

    #[test]
    fn explains_how_to_remove_a_limit() {
        assert_eq!(parse_iops("500").map(NonZeroU64::get), Ok(500));
        for result in [parse_iops("0"), parse_bandwidth("0M")] {
            assert!(result.unwrap_err().contains("omit it for no limit"));
        }
    }

    #[test]
    fn formats_sizes() {
        let formatted = [0, 1023, 1024, 3 << 19, 30 << 30, u64::MAX].map(format_size);
        assert_eq!(formatted, ["0 B", "1023 B", "1 KiB", "1.5 MiB", "30 GiB", "16.0 EiB"]);
    }
}
