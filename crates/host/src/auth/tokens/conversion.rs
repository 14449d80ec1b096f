//! Converts lines of `TOKEN [SCOPE] [# COMMENT]` to a token file.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use wakedisk_api::{trim_setting, validate_token};

use super::Principal;
use super::file::{FileEntry, TokenTable};

/// The number of characters of a prefix that a generated name contains.
const NAME_STEM_LENGTH: usize = 48;

struct Line<'a> {
    token: &'a str,
    principal: Principal,
    comment: String,
}

/// Returns `None` for a line that has only a comment.
fn parse_line(line: &str) -> anyhow::Result<Option<Line<'_>>> {
    let words: Vec<_> = line.split_whitespace().collect();
    let (words, comment) = words.split_at(words.iter().take_while(|word| !word.starts_with('#')).count());
    let Some((&token, scope)) = words.split_first() else { return Ok(None) };
    validate_token(token)?;
    // An unset variable in a template leaves the scope alone on its line.
    ensure!(token.parse::<Principal>().is_err(), "it starts with a scope: expected the token first");
    let principal = if scope.is_empty() { Principal::Host } else { scope.join(" ").parse()? };
    Ok(Some(Line { token, principal, comment: comment.join(" ").trim_start_matches(['#', ' ']).to_owned() }))
}

fn parse_lines(text: &str) -> anyhow::Result<Vec<Line<'_>>> {
    // A file of one word is one token, whichever characters it has.
    if validate_token(trim_setting(text)).is_ok() {
        return Ok(vec![Line { token: trim_setting(text), principal: Principal::Host, comment: String::new() }]);
    }
    let mut lines = Vec::<Line>::new();
    for (line_number, line_text) in (1..).zip(text.split_inclusive('\n')) {
        let context = || format!("line {line_number}");
        let Some(line) = parse_line(trim_setting(line_text)).with_context(context)? else { continue };
        let has_open_end = matches!(line.principal, Principal::Disks { .. }) || line_text.trim() == line.token;
        ensure!(
            line_text.ends_with('\n') || !has_open_end || !line.comment.is_empty(),
            "line {line_number} may be truncated: check its token and scope, and end it with a line ending"
        );
        match lines.iter().find(|earlier| earlier.token == line.token) {
            Some(earlier) => {
                ensure!(
                    earlier.principal == line.principal,
                    "{}: an earlier line gives its token another scope",
                    context()
                );
            }
            None => lines.push(line),
        }
    }
    Ok(lines)
}

/// Returns a valid token file with the tokens and scopes of `text`, in the same order. Each name is the token's scope or
/// prefix, and a number. No error quotes `text`.
///
/// The result has several words per line. A running host that still expects lines therefore refuses it and keeps its
/// tokens, whereas it would take JSON without spaces for a single token.
pub fn convert_token_file(text: &str) -> anyhow::Result<String> {
    ensure!(!trim_setting(text).starts_with('['), "the file starts with `[`, so it has been converted already");
    let (text, mut counts) = (text.replace("\r\n", "\n").replace('\r', "\n"), BTreeMap::<String, usize>::new());
    let build_entry = |Line { token, principal, comment }| {
        let stem = match &principal {
            Principal::Disks { prefix, .. } => {
                prefix.trim_end_matches(['.', '_', '-']).chars().take(NAME_STEM_LENGTH).collect()
            }
            principal => principal.to_string(),
        };
        let count = counts.entry(stem.clone()).or_default();
        *count += 1;
        FileEntry {
            name: format!("{stem}-{count}"),
            token: token.to_owned(),
            scope: principal.to_string(),
            quota: None,
            comment,
        }
    };
    let converted = serde_json::to_string_pretty(&Vec::from_iter(parse_lines(&text)?.into_iter().map(build_entry)))?;
    TokenTable::parse(&converted).map(|_| converted + "\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_to_lines(text: &str) -> anyhow::Result<Vec<String>> {
        let table = TokenTable::parse(&convert_token_file(text)?)?;
        Ok(table.entries().iter().map(|entry| format!("{} {} {}", entry.name, entry.token, entry.principal)).collect())
    }

    #[test]
    fn keeps_tokens_scopes_and_comments() {
        let text = "\u{feff}# Tokens\r\n\r\na metrics # \"Prometheus\"\r\n#old\r\n b \r\nc\tread-only\rb host\n\
                    d\"\\ host\ne fork-from=base- prefix=team.a-\nf admin";
        let expected = [
            "metrics-1 a metrics",
            "host-1 b host",
            "read-only-1 c read-only",
            "host-2 d\"\\ host",
            "team.a-1 e prefix=team.a- fork-from=base-",
            "admin-1 f admin",
        ];
        assert_eq!(convert_to_lines(text).unwrap(), expected);
        assert!(convert_token_file(text).unwrap().contains(r#""comment": "\"Prometheus\"""#));
        for text in ["#a", "#a\r\n"] {
            assert_eq!(convert_to_lines(text).unwrap(), ["host-1 #a host"]);
        }
    }

    #[test]
    fn errors_name_the_line_but_not_the_token() {
        let lines =
            ["admin secret\n", "metrics\n", "secret readonly\n", "first metrics\n", "secret", "secret prefix=a"];
        for line in lines {
            let message = format!("{:#}", convert_token_file(&format!("first\n{line}")).unwrap_err());
            assert!(message.contains("line 2") && !message.contains("secret"), "{line}: {message}");
        }
        assert!(convert_token_file("secret admin\n").unwrap_err().to_string().contains("`host`"));
        convert_token_file(r#"[{"name":"a","token":"b""#).unwrap_err();
    }
}
