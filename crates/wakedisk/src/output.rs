//! Tables and standard output.

use std::io::{ErrorKind, Write};
use std::time::{Duration, UNIX_EPOCH};

/// Writes `text` and a final newline to standard output. A closed pipe, as after `| head`, is not an error.
pub fn print_text(text: &str) -> anyhow::Result<()> {
    match writeln!(std::io::stdout().lock(), "{}", text.trim_end()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Formats `header` and `rows` as left-aligned columns.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    format_rows(&std::iter::once(header.map(String::from)).chain(rows).collect::<Vec<_>>())
}

/// Formats one `label: value` line for each field.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    format_rows(&fields.into_iter().map(|(label, value)| [format!("{label}:"), value]).collect::<Vec<_>>())
}

fn format_rows<const N: usize>(rows: &[[String; N]]) -> String {
    let widths: [usize; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}

pub fn format_timestamp(unix_seconds: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_seconds)).to_string()
}

#[test]
fn aligns_columns() {
    let table = format_table(["NAME", "SIZE"], [["database".into(), "1".into()], ["a".into(), String::new()]]);
    assert_eq!(table, "NAME      SIZE\ndatabase  1\na\n");
}
