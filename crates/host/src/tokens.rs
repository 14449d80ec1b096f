//! API tokens, the principals that they stand for, and the syntax of the token file.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use parking_lot::RwLock;
use subtle::ConstantTimeEq;
use wakedisk_api::{ErrorKind, trim_setting, validate_token};
use wakedisk_engine::DiskName;

use crate::error::{HostError, HostResult};

const SCOPE_SYNTAX: &str = "host, admin, read-only, metrics, or prefix=TEXT with any number of fork-from=TEXT";
const TRUNCATION_MESSAGE: &str =
    "the token file may be truncated: expected a line ending after its last token, which must not start with `#`";
/// A shorter word may be the start of a token, and could be guessed.
const MIN_UNTERMINATED_TOKEN_LENGTH: usize = 12;

/// The sender of a request, as far as its token tells.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Principal {
    /// May do everything. Hosts forward other principals' requests with this scope.
    Host,
    /// May do everything but act as a host.
    Admin,
    /// May read everything but the content of disks.
    ReadOnly,
    Metrics,
    /// May do everything to the disks whose names start with `prefix`, and fork the snapshots of those whose names start
    /// with one of `source_prefixes`.
    Disks {
        prefix: String,
        source_prefixes: Vec<String>,
    },
    /// The last token of a file that may have been truncated when this host started. If its line gives it the scope `host`,
    /// it may send the probes of other hosts, which would otherwise take this host's disks. It may do nothing else.
    Incomplete {
        is_host: bool,
    },
}

impl Principal {
    /// Returns the start of every name that this principal may see or change.
    pub fn get_name_prefix(&self) -> &str {
        match self {
            Self::Disks { prefix, .. } => prefix,
            _ => "",
        }
    }

    pub fn check_disk_name(&self, name: &DiskName) -> HostResult<()> {
        if name.as_str().starts_with(self.get_name_prefix()) {
            return Ok(());
        }
        Err(self.refuse_request(&format!("disk {name}")))
    }

    pub fn refuse_request(&self, description: &str) -> HostError {
        let scope = match self {
            Self::Host => "host",
            Self::Admin => "admin",
            Self::ReadOnly => "read-only",
            Self::Metrics => "metrics",
            Self::Disks { prefix, .. } => &format!("prefix={prefix}"),
            Self::Incomplete { .. } => return HostError::new(ErrorKind::Forbidden, TRUNCATION_MESSAGE),
        };
        HostError::new(ErrorKind::Forbidden, format!("the token's scope `{scope}` does not include {description}"))
    }

    /// The error contains none of `words`, since one may be a token.
    fn parse_scope(words: &[&str]) -> anyhow::Result<Self> {
        let parse_prefixes = |key: &str| -> anyhow::Result<Vec<String>> {
            let prefixes: Vec<_> = words.iter().filter_map(|word| word.strip_prefix(key)).map(String::from).collect();
            let is_valid = prefixes.iter().all(|prefix| prefix.parse::<DiskName>().is_ok());
            ensure!(is_valid, "{key} must be followed by the start of a disk name, without quotes or wildcards");
            Ok(prefixes)
        };
        let (prefixes, source_prefixes) = (parse_prefixes("prefix=")?, parse_prefixes("fork-from=")?);
        Ok(match (words, &prefixes[..]) {
            ([] | ["host"], _) => Self::Host,
            (["admin"], _) => Self::Admin,
            (["read-only"], _) => Self::ReadOnly,
            (["metrics"], _) => Self::Metrics,
            (_, [prefix]) if words.len() == 1 + source_prefixes.len() => {
                Self::Disks { prefix: prefix.clone(), source_prefixes }
            }
            _ => bail!("expected a token, a space and one scope: {SCOPE_SYNTAX}"),
        })
    }
}

pub type TokenTable = Vec<(String, Principal)>;

/// Parses lines of `TOKEN [SCOPE] [# COMMENT]`. The result has a token of [`Principal::Host`].
pub fn parse_token_file(text: &str) -> anyhow::Result<TokenTable> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let lines: Vec<_> = (1..).zip(text.lines().map(trim_setting)).filter(|(_, line)| !line.is_empty()).collect();
    // A file of one word is one token, whichever characters it has.
    if let [(_, token)] = lines[..]
        && validate_token(token).is_ok()
    {
        return Ok(vec![(token.to_owned(), Principal::Host)]);
    }
    let mut table = TokenTable::new();
    for (line_number, line) in lines {
        let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
        let Some((&token, scope)) = words.split_first() else { continue };
        let parse_line = || {
            validate_token(token)?;
            // An unset variable in a template leaves the scope alone on its line.
            let is_scope = Principal::parse_scope(&[token]).is_ok();
            ensure!(!is_scope, "it starts with a scope: expected the token first");
            let principal = Principal::parse_scope(scope)?;
            let is_consistent = table.iter().all(|entry| entry.0 != token || entry.1 == principal);
            ensure!(is_consistent, "an earlier line gives its token another scope");
            Ok(principal)
        };
        let principal = parse_line().with_context(|| format!("line {line_number}"))?;
        table.push((token.to_owned(), principal));
    }
    ensure!(!table.is_empty(), "the file has no token");
    ensure!(find_host_token(&table).is_some(), "no token has the scope `host`, which requests between hosts need");
    Ok(table)
}

/// Returns the entry of `table`, the result of parsing `text`, that a longer text could narrow or remove. A truncated line
/// can lack its scope or the end of its token or prefix, and a truncated file can consist of a comment of one word.
fn find_ambiguous_entry<'a>(text: &str, table: &'a TokenTable) -> Option<&'a (String, Principal)> {
    let unterminated_line = trim_setting(text.rsplit(['\n', '\r']).next().unwrap_or_default());
    let words: Vec<_> = unterminated_line.split_whitespace().collect();
    // Only a comment can follow a comment, or a scope without a prefix.
    let is_complete = matches!(words[..], [] | [_, "host" | "admin" | "read-only" | "metrics"])
        || words.iter().any(|word| word.starts_with('#'));
    table.last().filter(|(token, _)| !is_complete || token.starts_with('#'))
}

/// Like [`parse_token_file`], but an entry that may be truncated gets [`Principal::Incomplete`]. A host that refused to
/// start would leave its suspended guests waiting. The only token of the scope `host` keeps it, since hosts need one.
pub(crate) fn parse_initial_token_file(text: &str) -> anyhow::Result<TokenTable> {
    let mut table = parse_token_file(text)?;
    if find_ambiguous_entry(text, &table).is_some()
        && let Some(((_, principal), earlier_entries)) = table.split_last_mut()
        && find_host_token(earlier_entries).is_some()
    {
        *principal = Principal::Incomplete { is_host: *principal == Principal::Host };
    }
    Ok(table)
}

/// Returns whether `new_table` is one token that can replace `current_table` without a line ending, as it would at a start.
/// No token of another scope is then in use, and the word is neither a comment nor the start of a token in use.
fn is_host_token_rotation(current_table: &TokenTable, new_table: &TokenTable) -> bool {
    let [(new_token, _)] = &new_table[..] else { return false };
    let is_replaceable = |(token, principal): &(String, Principal)| {
        matches!(principal, Principal::Host | Principal::Incomplete { is_host: true })
            && (token == new_token || !token.starts_with(new_token))
    };
    let is_long_enough = new_token.len() >= MIN_UNTERMINATED_TOKEN_LENGTH
        || current_table.iter().any(|(token, _)| new_token.len() >= token.len());
    !new_token.starts_with('#') && is_long_enough && current_table.iter().all(is_replaceable)
}

fn find_host_token(table: &[(String, Principal)]) -> Option<&str> {
    table.iter().find(|(_, principal)| *principal == Principal::Host).map(|(token, _)| token.as_str())
}

/// Fails if a host would refuse to reload `text`. The tokens are the result of its [`AcceptedTokens::partition_tokens`].
pub(crate) fn check_reload(
    host_tokens: &[String],
    other_tokens: &[String],
    incomplete_host_token: Option<&str>,
    text: &str,
) -> anyhow::Result<()> {
    let host_entries = host_tokens.iter().map(|token| (token.clone(), Principal::Host));
    let other_entries = other_tokens
        .iter()
        .map(|token| (token.clone(), Principal::Incomplete { is_host: incomplete_host_token == Some(token) }));
    AcceptedTokens::from_table(host_entries.chain(other_entries).collect()).reload_table(text)
}

/// The tokens that this host accepts. [`find_host_token`] finds one of them.
pub struct AcceptedTokens(RwLock<TokenTable>);

impl AcceptedTokens {
    /// Gives each of `host_tokens` the scope `host`.
    pub fn new(host_tokens: Vec<String>) -> Arc<Self> {
        Self::from_table(host_tokens.into_iter().map(|token| (token, Principal::Host)).collect())
    }

    pub fn from_table(table: TokenTable) -> Arc<Self> {
        Arc::new(Self(RwLock::new(table)))
    }

    /// Replaces the tokens by those of the token file `text`. Fails if `text` may be truncated, unless that grants nothing new,
    /// or [`is_host_token_rotation`] holds.
    pub(crate) fn reload_table(&self, text: &str) -> anyhow::Result<()> {
        let mut current_table = self.0.write();
        // The second table lets other tokens be revoked while the last one stays incomplete.
        let tables = [parse_token_file(text)?, parse_initial_token_file(text)?];
        let is_safe = |table: &TokenTable| {
            find_ambiguous_entry(text, table).is_none_or(|entry| current_table.contains(entry))
                || is_host_token_rotation(&current_table, table)
        };
        *current_table = tables.into_iter().find(is_safe).context(TRUNCATION_MESSAGE)?;
        Ok(())
    }

    pub(crate) fn check_completeness(&self) -> anyhow::Result<()> {
        let is_incomplete =
            self.0.read().iter().any(|(_, principal)| matches!(principal, Principal::Incomplete { .. }));
        ensure!(!is_incomplete, TRUNCATION_MESSAGE);
        Ok(())
    }

    pub(crate) fn find_principal(&self, token: &str) -> Option<Principal> {
        let table = self.0.read();
        let entry = table.iter().find(|(expected, _)| token.as_bytes().ct_eq(expected.as_bytes()).into());
        entry.map(|(_, principal)| principal.clone())
    }

    /// Returns the tokens of the scope `host`, all others, and the one among those that is an incomplete host token.
    pub(crate) fn partition_tokens(&self) -> (Vec<String>, Vec<String>, Option<String>) {
        let table = self.0.read();
        let list_tokens = |is_host: bool| {
            let entries = table.iter().filter(|(_, principal)| (*principal == Principal::Host) == is_host);
            entries.map(|(token, _)| token.clone()).collect()
        };
        let incomplete_entry = table.iter().find(|entry| entry.1 == Principal::Incomplete { is_host: true });
        (list_tokens(true), list_tokens(false), incomplete_entry.map(|(token, _)| token.clone()))
    }

    /// Returns the token that this host sends to other hosts.
    pub fn get_host_token(&self) -> String {
        find_host_token(&self.0.read()).expect("every table has a host token").to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_scopes_and_comments() {
        let text = "\u{feff}# Tokens\r\n\r\na metrics # Prometheus\r\n#old\r\n b \r\nc\tread-only\rd  admin\ne host\n\
                    f fork-from=base- prefix=team.a-";
        let disks = Principal::Disks { prefix: "team.a-".into(), source_prefixes: vec!["base-".into()] };
        let principals =
            [Principal::Metrics, Principal::Host, Principal::ReadOnly, Principal::Admin, Principal::Host, disks];
        let table = parse_token_file(text).unwrap();
        assert_eq!(
            table,
            ["a", "b", "c", "d", "e", "f"].map(String::from).into_iter().zip(principals).collect::<Vec<_>>()
        );
        assert_eq!(find_host_token(&table), Some("b"));
        assert_eq!(parse_token_file("#a\n").unwrap(), [("#a".to_owned(), Principal::Host)]);
    }

    #[test]
    fn truncated_file_grants_nothing_that_the_complete_file_does_not() {
        for line_ending in ["\n", "\r\n"] {
            let lines = ["####", "first host", "second prefix=team-a. fork-from=base- # team A", "third metrics", ""];
            let text = lines.join(line_ending);
            let complete_table = parse_token_file(&text).unwrap();
            for length in 0..=text.len() {
                let tokens = AcceptedTokens::new(vec!["previous".to_owned()]);
                let previous_table = tokens.0.read().clone();
                let (result, table) = (tokens.reload_table(&text[..length]), tokens.0.read());
                assert!(result.is_ok() || length < text.len());
                let is_safe =
                    if result.is_ok() { complete_table.starts_with(&table) } else { *table == previous_table };
                assert!(is_safe, "length={length} table={table:?}");
            }
        }
    }

    #[test]
    fn truncated_file_grants_nothing_new_at_start_except_to_its_only_host_token() {
        for text in [
            "####\nfirst host\nsecond prefix=team-a. fork-from=base- # team A\nthird metrics\n",
            "first prefix=team-a.\r\nsecond\r\nthird admin\r\n",
        ] {
            let complete_table = parse_token_file(text).unwrap();
            for length in 0..text.len() {
                let Ok(mut table) = parse_initial_token_file(&text[..length]) else { continue };
                assert!(find_host_token(&table).is_some(), "length={length}");
                // Such a prefix is also a complete file whose only host token lacks a line ending (K220).
                let is_only_host_token_last = find_host_token(&table[..table.len() - 1]).is_none();
                if is_only_host_token_last {
                    table.pop();
                }
                table.retain(|(_, principal)| !matches!(principal, Principal::Incomplete { .. }));
                assert!(complete_table.starts_with(&table), "length={length} table={table:?}");
            }
        }
    }

    #[test]
    fn unterminated_line_that_only_a_comment_can_extend_keeps_its_scope() {
        for text in ["a host", "a\nb admin", "a\nb prefix=b # comment", "a # comment", "a\n# comment", "a\n "] {
            assert_eq!(parse_initial_token_file(text).unwrap(), parse_token_file(text).unwrap(), "{text:?}");
        }
    }

    #[test]
    fn only_host_token_needs_no_line_ending_at_start() {
        for text in ["a", "#a", "#a\n", "# comment\na", "a metrics\nb"] {
            assert_eq!(parse_initial_token_file(text).unwrap(), parse_token_file(text).unwrap(), "{text:?}");
        }
    }

    #[test]
    fn reloads_an_unterminated_line_that_is_in_use() {
        let tokens = AcceptedTokens::from_table(parse_token_file("old\ntenant prefix=a").unwrap());
        tokens.reload_table("new\ntenant prefix=a").unwrap();
        assert_eq!(tokens.get_host_token(), "new");
    }

    /// Returns the results of a reload and of an upgrade, if the file that a host started with is replaced by `text`.
    fn replace_token_file(initial_text: &str, text: &str) -> (Option<TokenTable>, anyhow::Result<()>) {
        let tokens = AcceptedTokens::from_table(parse_initial_token_file(initial_text).unwrap());
        let (host_tokens, other_tokens, incomplete_host_token) = tokens.partition_tokens();
        let table = tokens.reload_table(text).ok().map(|()| tokens.0.read().clone());
        (table, check_reload(&host_tokens, &other_tokens, incomplete_host_token.as_deref(), text))
    }

    #[test]
    fn reload_and_start_agree_on_a_rotated_token_without_a_line_ending() {
        for (initial_text, text) in [
            ("old", "new"),
            ("old\n", "new"),
            ("old", "old-2"),
            ("old\nnew", "new"),
            ("old host\nolder host\n", "new"),
            ("# comment\nold", "# comment\nnew"),
            ("old-0123456789abcdef", "new-01234567"),
        ] {
            let (table, upgrade_result) = replace_token_file(initial_text, text);
            assert_eq!(table, Some(parse_initial_token_file(text).unwrap()), "{initial_text:?} {text:?}");
            upgrade_result.unwrap();
        }
    }

    #[test]
    fn reload_and_upgrade_refuse_a_word_that_suggests_a_truncation() {
        let tenant_text = "tenant-0123456789 prefix=a\nold\n";
        for (initial_text, text) in [
            (tenant_text, "tenant-0123456789"),
            (tenant_text, "tenant-012345678"),
            (tenant_text, "new-tenant-0123456789"),
            ("old-0123456789abcdef", "old-0123456789abcde"),
            ("old\nolder-0123456789\n", "older-012345678"),
            ("old-0123456789abcdef", "new-0123456"),
            ("old", "################"),
            ("old\ntenant-0123456789 prefix=a", "tenant-0123456789"),
            ("old\nnew", "tenant prefix=a\nnew"),
            ("old", "old\nnew-tenant-0123456789"),
        ] {
            let (table, upgrade_result) = replace_token_file(initial_text, text);
            assert!(table.is_none() && upgrade_result.is_err(), "{initial_text:?} {text:?}");
        }
    }

    #[test]
    fn incomplete_token_does_not_prevent_the_revocation_of_another() {
        let tokens = AcceptedTokens::from_table(parse_initial_token_file("a\nrevoked admin\nb").unwrap());
        tokens.reload_table("a\nb").unwrap();
        assert_eq!(tokens.find_principal("revoked"), None);
        assert_eq!(tokens.find_principal("b"), Some(Principal::Incomplete { is_host: true }));
        tokens.check_completeness().unwrap_err();
        tokens.reload_table("a\nb metrics\n").and_then(|()| tokens.check_completeness()).unwrap();
    }

    #[test]
    fn errors_name_the_line_but_not_the_token() {
        for line in [
            "admin secret",
            "metrics",
            "prefix=a",
            "secret readonly",
            "secret secret",
            "secret admin metrics",
            "secret prefix=",
            "secret prefix=a*",
            "secret prefix=a prefix=b",
            "secret prefix=a admin",
            "secret fork-from=a",
            "first metrics",
        ] {
            let message = format!("{:#}", parse_token_file(&format!("first\n{line}")).unwrap_err());
            assert!(message.contains("line 2") && !message.contains("secret"), "{line}: {message}");
        }
        assert!(parse_token_file("secret admin").unwrap_err().to_string().contains("`host`"));
        assert!(parse_token_file("# secret").unwrap_err().to_string().contains("no token"));
    }
}
