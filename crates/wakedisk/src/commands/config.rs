//! `wakedisk config`, which works on this machine's files and needs no running host.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use wakedisk_host::{HostArgs, TokenEntry, TokenTable, check_config, convert_token_file};

use crate::output::{format_table, print_text};

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Check the settings, tokens and TLS files of `wakedisk host` as an upgrade does, with the same flags and variables
    Check(HostArgs),
    /// Rewrite a token file with lines of `TOKEN [SCOPE]` as JSON, and keep the original as FILE.old
    Convert {
        file: PathBuf,
        /// Print the result, which has the tokens, and change no file
        #[arg(long)]
        stdout: bool,
    },
}

pub async fn run(command: ConfigCommand) -> anyhow::Result<()> {
    let text = match command {
        ConfigCommand::Check(args) => {
            let tokens = format_tokens(&check_config(&args).await?);
            format!("{tokens}\nThe configuration is valid. The store was not contacted.")
        }
        ConfigCommand::Convert { file, stdout } => {
            convert_file(&file, stdout).with_context(|| format!("cannot convert {}", file.display()))?
        }
    };
    print_text(&text)
}

fn format_tokens(table: &TokenTable) -> String {
    let quotas = table.get_quotas();
    let format_row = |entry: &TokenEntry| {
        let quota = entry.principal.get_account().and_then(|account| quotas.get(&account));
        let suffix = quota.map(|quota| format!(" (quota: {quota})")).unwrap_or_default();
        [entry.name.clone(), format!("{}{suffix}", entry.principal)]
    };
    format_table(["TOKEN NAME", "SCOPE"], table.entries().iter().map(format_row))
}

/// Returns the text to print.
fn convert_file(path: &Path, is_printed: bool) -> anyhow::Result<String> {
    let text = fs::read_to_string(path)?;
    // A file that starts like JSON is only checked, so that the command can be repeated.
    let is_json = wakedisk_api::trim_setting(&text).starts_with('[');
    let converted = if is_json { text } else { convert_token_file(&text)? };
    let tokens = format_tokens(&TokenTable::parse(&converted)?);
    if is_printed {
        return Ok(converted.trim_end().to_owned());
    }
    if is_json {
        return Ok(format!("{tokens}\n{} needs no conversion.", path.display()));
    }
    let backup_path = replace_file(&path.canonicalize()?, &converted)?;
    Ok(format!("{tokens}\nConverted {}. The original is {}.", path.display(), backup_path.display()))
}

/// Gives `path` the content `text` atomically, with the same owner and mode. Returns the new path of the original.
fn replace_file(path: &Path, text: &str) -> anyhow::Result<PathBuf> {
    let (metadata, directory) = (fs::metadata(path)?, path.parent().context("it is not a file")?);
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    fchown(&file, Some(metadata.uid()), Some(metadata.gid())).context("cannot keep its owner")?;
    file.as_file().set_permissions(metadata.permissions())?;
    file.as_file().sync_all()?;
    let backup_path = path.with_added_extension("old");
    fs::hard_link(path, &backup_path).with_context(|| format!("cannot create {}", backup_path.display()))?;
    file.persist(path)?;
    fs::File::open(directory)?.sync_all()?;
    Ok(backup_path)
}
