//! The token file: a JSON array, because no proper prefix of one is valid. See `journal/credential-files.md`.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use wakedisk_api::{Quota, trim_setting, validate_token};
use wakedisk_engine::Account;

use super::Principal;
use super::quota::parse_quota;

const FILE_SYNTAX: &str =
    r#"a JSON array of {"name": TEXT, "token": TEXT, "scope": TEXT}, with an optional "quota" and "comment""#;
const MAX_NAME_LENGTH: usize = 64;

/// Has no `Debug` implementation, because it holds a secret.
#[derive(Clone, PartialEq, Eq)]
pub struct TokenEntry {
    pub name: String,
    pub token: String,
    pub principal: Principal,
    pub quota: Option<Quota>,
}

/// One element of the file's array.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FileEntry {
    pub name: String,
    pub token: String,
    pub scope: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quota: Option<serde_json::Value>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub comment: String,
}

impl FileEntry {
    fn validate(self) -> anyhow::Result<TokenEntry> {
        let Self { name, token, scope, quota, .. } = self;
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._-@".contains(&byte);
        let is_valid_name = (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_name_byte);
        ensure!(is_valid_name, "its name must be 1 to {MAX_NAME_LENGTH} letters, digits, '.', '_', '-' and '@'");
        ensure!(name != token, "its name, which is logged, equals its token");
        validate_token(&token)?;
        Ok(TokenEntry { name, token, principal: scope.parse()?, quota: quota.as_ref().map(parse_quota).transpose()? })
    }
}

/// Entries with distinct names and distinct tokens, of which at least one has the scope `host`.
#[derive(Clone, PartialEq, Eq)]
pub struct TokenTable(Vec<TokenEntry>);

impl TokenTable {
    /// Parses a token file. No error quotes any of its text.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let start = trim_setting(text);
        ensure!(!start.is_empty(), "the file is empty: expected {FILE_SYNTAX}");
        ensure!(
            start.starts_with('['),
            "expected {FILE_SYNTAX}; `wakedisk config convert FILE` converts lines of `TOKEN [SCOPE]`"
        );
        Self::from_file_entries(serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(describe_json_error)?)
    }

    /// Builds a table from pairs of a token and its scope, with generated names.
    pub fn from_scopes(pairs: &[(&str, &str)]) -> anyhow::Result<Self> {
        let build_entry = |(number, &(token, scope)): (usize, &(&str, &str))| FileEntry {
            name: format!("token-{number}"),
            token: token.to_owned(),
            scope: scope.to_owned(),
            quota: None,
            comment: String::new(),
        };
        Self::from_file_entries((1..).zip(pairs).map(build_entry).collect())
    }

    /// Returns the table of a host without a token file.
    pub fn from_host_token(token: String) -> anyhow::Result<Self> {
        validate_token(&token)?;
        Ok(Self(vec![TokenEntry { name: "host".to_owned(), token, principal: Principal::Host, quota: None }]))
    }

    fn from_file_entries(file_entries: Vec<FileEntry>) -> anyhow::Result<Self> {
        let (mut entries, mut entry_numbers) = (Vec::new(), HashMap::new());
        for (number, file_entry) in (1_usize..).zip(file_entries) {
            let entry = file_entry.validate().with_context(|| format!("entry {number}"))?;
            for (field, value) in [("name", &entry.name), ("token", &entry.token)] {
                if let Some(earlier_number) = entry_numbers.insert((field, value.clone()), number) {
                    bail!("entries {earlier_number} and {number} have the same {field}");
                }
            }
            entries.push(entry);
        }
        let has_host_token = entries.iter().any(|entry| entry.principal == Principal::Host);
        ensure!(has_host_token, "no token has the scope `host`, which requests between hosts need");
        collect_quotas(&entries)?;
        check_tenant_prefixes(&entries)?;
        check_prefix_separators(&entries)?;
        Ok(Self(entries))
    }

    pub fn get_quotas(&self) -> BTreeMap<Account, Quota> {
        collect_quotas(&self.0).expect("a table has been validated")
    }

    pub fn entries(&self) -> &[TokenEntry] {
        &self.0
    }

    pub fn get_host_token(&self) -> &str {
        let entry = self.0.iter().find(|entry| entry.principal == Principal::Host);
        &entry.expect("every table has a host token").token
    }
}

/// Returns the quota of each account. Fails unless the entries that state one for an account agree.
fn collect_quotas(entries: &[TokenEntry]) -> anyhow::Result<BTreeMap<Account, Quota>> {
    let mut quotas = BTreeMap::new();
    for (number, entry) in (1_usize..).zip(entries) {
        let Some(quota) = entry.quota else { continue };
        let account = entry.principal.get_account();
        let account = account.with_context(|| format!("entry {number}: a quota needs the scope prefix= or tenant="))?;
        let (earlier_number, expected) = *quotas.entry(account).or_insert((number, quota));
        ensure!(
            quota == expected,
            "entries {earlier_number} and {number} cover the same disks, but differ in their quota"
        );
    }
    Ok(quotas.into_iter().map(|(account, (_, quota))| (account, quota)).collect())
}

/// Fails if two tenants could create the same name, and so learn each other's.
fn check_tenant_prefixes(entries: &[TokenEntry]) -> anyhow::Result<()> {
    let describe_entry = |(number, entry): (usize, &TokenEntry)| match entry.principal.clone() {
        Principal::Disks { prefix, tenant: Some(tenant), .. } => Some((prefix, tenant, number)),
        _ => None,
    };
    let mut scopes = Vec::from_iter((1..).zip(entries).filter_map(describe_entry));
    scopes.sort();
    // In this order, a prefix directly precedes all that start with it.
    scopes.dedup_by(|later, earlier| later.0.starts_with(&earlier.0) && later.1 == earlier.1);
    match scopes.array_windows().find(|[earlier, later]| later.0.starts_with(&earlier.0)) {
        Some([earlier, later]) => bail!(
            "entries {} and {} have different tenants, but one's prefix starts with the other's: give each a prefix=",
            earlier.2,
            later.2
        ),
        None => Ok(()),
    }
}

/// Fails if a prefix covers that of another entry only because it ends within a word, as `team-1` covers `team-10`.
fn check_prefix_separators(entries: &[TokenEntry]) -> anyhow::Result<()> {
    let scopes = Vec::from_iter((1_usize..).zip(entries).filter_map(|(number, entry)| match &entry.principal {
        Principal::Disks { prefix, source_prefixes, tenant } => Some((number, prefix, source_prefixes, tenant)),
        _ => None,
    }));
    let numbers_by_prefix = BTreeMap::from_iter(scopes.iter().map(|(number, prefix, ..)| (prefix.as_str(), number)));
    let is_word_character = |character: char| character.is_ascii_alphanumeric();
    for (number, own_prefix, source_prefixes, tenant) in &scopes {
        // A tenant's token reaches only that tenant's disks under its own prefix.
        let prefixes = tenant.is_none().then_some(*own_prefix).into_iter().chain(*source_prefixes);
        for prefix in prefixes.filter(|prefix| prefix.ends_with(is_word_character)) {
            let later_prefixes = numbers_by_prefix.range(prefix.as_str()..);
            let mut suffixes = later_prefixes.map_while(|(other, number)| Some((other.strip_prefix(prefix)?, number)));
            if let Some((_, other_number)) = suffixes.find(|(suffix, _)| suffix.starts_with(is_word_character)) {
                bail!(
                    "a prefix of entry {number} also matches the disks of entry {other_number}: end it with '.', '-' or '_'"
                );
            }
        }
    }
    Ok(())
}

/// Serde's messages for a wrong type or an unknown field quote the input, which may be a token.
fn describe_json_error(error: serde_json::Error) -> anyhow::Error {
    let message = error.to_string();
    if error.is_eof() {
        anyhow!("the file is truncated: {message}")
    } else if error.is_syntax() || message.starts_with("missing field") || message.starts_with("duplicate field") {
        anyhow!(message)
    } else {
        anyhow!(
            "unknown field or wrong type at line {} column {}: expected {FILE_SYNTAX}",
            error.line(),
            error.column()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"[
  {"name": "team-a", "token": "first", "scope": "fork-from=base- prefix=team.a-", "comment": "ends in }]"},
  {"name": "hosts", "token": "second", "scope": "host"},
  {"name": "next-hosts", "token": "third", "scope": "host"},
  {"name": "dr@example", "token": "fourth", "scope": "backup"}
]"#;

    fn get_error_message(text: &str) -> String {
        format!("{:#}", TokenTable::parse(text).err().unwrap_or_else(|| panic!("accepted {text:?}")))
    }

    #[test]
    fn parses_a_file_however_it_was_saved() {
        let crlf_text = format!("\u{feff}\r\n{FILE}\n\n").replace('\n', "\r\n");
        for text in [FILE, &crlf_text, &FILE.replace('\n', "\r"), &FILE.replace('\n', "").replace("  ", "\t")] {
            let table = TokenTable::parse(text).unwrap();
            let entries = Vec::from_iter(table.0.iter().map(|entry| format!("{} {}", entry.name, entry.principal)));
            let expected =
                ["team-a prefix=team.a- fork-from=base-", "hosts host", "next-hosts host", "dr@example backup"];
            assert_eq!((entries, table.get_host_token()), (expected.map(String::from).to_vec(), "second"));
        }
    }

    #[test]
    fn accepts_prefixes_that_nest_at_a_separator() {
        let scopes = [("a", "prefix=org"), ("b", "prefix=org."), ("c", "prefix=org.team"), ("d", "host")];
        assert!(TokenTable::from_scopes(&scopes).is_ok());
    }

    #[test]
    fn refuses_every_proper_prefix() {
        for length in 1..FILE.len() {
            assert!(get_error_message(&FILE[..length]).contains("truncated"), "length={length}");
        }
        assert!(get_error_message("").contains("empty"));
    }

    #[test]
    fn errors_name_the_cause_but_not_the_token() {
        for (entry, expected) in [
            (r#"{"name": "a", "token": "secret"}"#, "missing field `scope` at line 2"),
            (r#"{"token": "secret", "scope": "admin"}"#, "missing field `name`"),
            (r#"{"name": "a", "token": "secret", "scope": "metrics", "scope": "host"}"#, "duplicate field `scope`"),
            (r#"{"name": "a", "token": "secret", "scope": "admin"},"#, "trailing comma at line 2"),
            (r#"{"secret": "admin"}"#, "unknown field or wrong type at line 2"),
            (r#""secret""#, "unknown field or wrong type at line 2"),
            (r#"{"name": "a", "token": "secret", "scope": ""}"#, "entry 2: expected one scope"),
            (r#"{"name": "a", "token": "admin", "scope": "secret"}"#, "entry 2: expected one scope"),
            (r#"{"name": "a", "token": "secret", "scope": "admin metrics"}"#, "one scope"),
            (r#"{"name": "a", "token": "secret", "scope": "prefix=a prefix=b"}"#, "one scope"),
            (r#"{"name": "a", "token": "secret", "scope": "fork-from=a"}"#, "one scope"),
            (r#"{"name": "a", "token": "secret", "scope": "prefix="}"#, "start of a disk name"),
            (r#"{"name": "a", "token": "secret", "scope": "prefix=a*"}"#, "wildcards"),
            (r#"{"name": "a", "token": "secret", "scope": "tenant=a tenant=b"}"#, "one scope"),
            (r#"{"name": "a", "token": "secret", "scope": "tenant="}"#, "a tenant's name"),
            (r#"{"name": "a", "token": "secret", "scope": "admin", "quota": {"disks": 1}}"#, "needs the scope prefix="),
            (r#"{"name": "a", "token": "b", "scope": "tenant=a", "quota": "secret"}"#, "must be an object"),
            (r#"{"name": "a", "token": "b", "scope": "tenant=a", "quota": {"secret": 1}}"#, "unknown field"),
            (r#"{"name": "a", "token": "b", "scope": "tenant=a", "quota": {"size": "secret"}}"#, "`size` in its quota"),
            (r#"{"name": "a", "token": "b", "scope": "tenant=a", "quota": {"disks": -1}}"#, "whole number"),
            (r#"{"name": "a", "token": "b", "scope": "tenant=a", "quota": {"iops": 0}}"#, "above zero"),
            (
                r#"{"name": "a", "token": "b", "scope": "tenant=a", "quota": {"size": "1T"}},
                   {"name": "c", "token": "d", "scope": "tenant=a prefix=x", "quota": {"size": "2T"}}"#,
                "entries 2 and 3 cover the same disks",
            ),
            (
                r#"{"name": "a", "token": "b", "scope": "tenant=a"}, {"name": "c", "token": "d", "scope": "tenant=a prefix=a.a"},
                   {"name": "e", "token": "f", "scope": "tenant=a.b"}"#,
                "entries 2 and 4 have different tenants",
            ),
            (
                r#"{"name": "a", "token": "b", "scope": "prefix=team-10"}, {"name": "c", "token": "d", "scope": "prefix=team-1"}"#,
                "entry 3 also matches the disks of entry 2",
            ),
            (
                r#"{"name": "a", "token": "b", "scope": "prefix=a. fork-from=base"}, {"name": "c", "token": "d", "scope": "tenant=baseline"}"#,
                "entry 2 also matches the disks of entry 3",
            ),
            (r#"{"name": "a", "token": "", "scope": "admin"}"#, "entry 2: the API token must be"),
            (r#"{"name": "a secret", "token": "secret", "scope": "admin"}"#, "its name must be"),
            (r#"{"name": "secret", "token": "secret", "scope": "admin"}"#, "equals its token"),
            (r#"{"name": "hosts", "token": "secret", "scope": "admin"}"#, "entries 1 and 2 have the same name"),
            (r#"{"name": "a", "token": "host-secret", "scope": "admin"}"#, "entries 1 and 2 have the same token"),
        ] {
            let host_entry = r#"{"name": "hosts", "token": "host-secret", "scope": "host"}"#;
            let message = get_error_message(&format!("[{host_entry},\n{entry}]"));
            assert!(message.contains(expected) && !message.contains("secret"), "{entry}: {message}");
        }
        assert!(get_error_message("[]").contains("scope `host`"));
        assert!(get_error_message("secret host\n").contains("wakedisk config convert"));
    }
}
