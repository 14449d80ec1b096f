//! The settings of a backup target.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use wakedisk_api::{ClientOptions, is_cleartext_network_url, parse_api_url};
use wakedisk_backup::{BackupConfig, KeepRule, Retention, SourceConfig, SourceToken};
use wakedisk_engine::MAX_NAMED_SNAPSHOT_COUNT;

use super::parsers::{parse_duration, parse_retention};

/// Half of a replica's limit on snapshots. The rest is for copies of the disk's own.
const MAX_RESTORE_POINT_COUNT: u64 = 5000;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Backup of another cluster into this one")]
pub struct BackupSettings {
    // Off, because it needs a second cluster. Set it on every host of that one. See journal/backup.md.
    /// API URL of the cluster to back up. Give those of several hosts, or of a load balancer
    #[arg(long, env = "WAKEDISK_BACKUP_SOURCE", value_name = "URL", value_delimiter = ',', value_parser = parse_api_url)]
    backup_source: Vec<String>,
    /// File with one token of the source, with the scope `backup`
    #[arg(long, env = "WAKEDISK_BACKUP_TOKEN_FILE", value_name = "FILE")]
    backup_token_file: Option<PathBuf>,
    /// PEM certificates to trust in the source's hosts, instead of the system's
    #[arg(long, env = "WAKEDISK_BACKUP_TLS_CA", value_name = "FILE")]
    backup_tls_ca: Option<PathBuf>,
    /// Time between two restore points of a disk that changes
    #[arg(long, env = "WAKEDISK_BACKUP_INTERVAL", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = "5m")]
    backup_interval: Duration,
    /// Keep each disk's state at every multiple of SPACING within the last AGE, or every state without SPACING
    #[arg(long, env = "WAKEDISK_BACKUP_KEEP", value_name = "AGE[/SPACING]", value_delimiter = ',')]
    #[arg(default_value = "1h,2d/1h,30d/1d")]
    backup_keep: Vec<KeepRule>,
    /// Time for which the backup of a disk outlasts its deletion at the source
    #[arg(long, env = "WAKEDISK_BACKUP_KEEP_DELETED", value_name = "DURATION", value_parser = parse_retention)]
    #[arg(default_value = "30d")]
    backup_keep_deleted: Duration,
}

impl BackupSettings {
    /// Returns `None` unless this host is a backup target.
    pub fn to_config(&self, is_cleartext_allowed: bool) -> anyhow::Result<Option<BackupConfig>> {
        if self.backup_source.is_empty() {
            return Ok(None);
        }
        let token_file = self.backup_token_file.clone().context("--backup-source needs --backup-token-file")?;
        for url in &self.backup_source {
            ensure!(
                is_cleartext_allowed || !is_cleartext_network_url(url),
                "the backup token and all data would cross the network to {url} in clear text: use https in \
                 --backup-source, or --allow-cleartext-tokens if the network is trusted"
            );
        }
        let retention = Retention { rules: self.backup_keep.clone(), keep_deleted: self.backup_keep_deleted };
        let point_count = retention.estimate_point_count(self.backup_interval);
        ensure!(
            point_count <= MAX_RESTORE_POINT_COUNT,
            "--backup-keep and --backup-interval keep {point_count} restore points of a disk, above the limit of \
             {MAX_RESTORE_POINT_COUNT}: give the older ones a spacing, as in 30d/1h"
        );
        let options = ClientOptions { tls_ca: self.backup_tls_ca.clone(), ..ClientOptions::default() };
        let (api_urls, token) = (self.backup_source.clone(), SourceToken::File(token_file));
        let source = SourceConfig { api_urls, token, options };
        Ok(Some(BackupConfig {
            source,
            interval: self.backup_interval,
            retention,
            max_replica_snapshot_count: MAX_NAMED_SNAPSHOT_COUNT,
        }))
    }
}

#[test]
fn refuses_settings_that_cannot_work() {
    use clap::{Args, Command, FromArgMatches};
    let load = |flags: &str| {
        let matches = BackupSettings::augment_args(Command::new("host")).try_get_matches_from(flags.split(' '))?;
        BackupSettings::from_arg_matches(&matches)?.to_config(false)
    };
    let valid = "host --backup-source=https://a.invalid,https://b.invalid --backup-token-file=token";
    assert!(load("host").unwrap().is_none());
    assert_eq!(load(&format!("{valid} --backup-interval=2s")).unwrap().unwrap().source.api_urls.len(), 2);
    for (flags, expected_text) in [
        ("host --backup-source=https://a.invalid".to_owned(), "--backup-token-file"),
        (format!("{valid} --backup-source=http://c.invalid"), "clear text"),
        (format!("{valid} --backup-keep=30d"), "8640 restore points"),
        (format!("{valid} --backup-keep=7"), "AGE/SPACING"),
    ] {
        assert!(load(&flags).unwrap_err().to_string().contains(expected_text), "{flags}");
    }
}
