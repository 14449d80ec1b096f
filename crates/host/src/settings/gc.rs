//! The settings of garbage collection.

use std::time::Duration;

use wakedisk_engine::GcConfig;

use super::TUNING_HEADING;
use super::parsers::{parse_count_in, parse_duration, parse_retention};

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = TUNING_HEADING)]
pub struct GcSettings {
    /// Most GC operations per second: each deleted object, GET and LIST is one. 0 turns automatic GC off
    #[arg(long, env = "WAKEDISK_GC_RATE", value_name = "RATE", value_parser = parse_count_in(0..=1_000_000))]
    #[arg(default_value_t = GcConfig::default().rate as usize)]
    #[arg(help_heading = "Limits")]
    gc_rate: usize,
    /// Delay of GC's work that is not urgent, such as compacting a disk after its sleep. Its queue is polled five times as often
    #[arg(long, env = "WAKEDISK_GC_INTERVAL", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = humantime::format_duration(GcConfig::default().pass_interval).to_string())]
    gc_interval: Duration,
    /// Time without progress after which GC cancels an import, export or fork. Running ones show progress every 40s
    #[arg(long, env = "WAKEDISK_GC_GRACE_PERIOD", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = humantime::format_duration(GcConfig::default().grace_period).to_string())]
    gc_grace_period: Duration,
    /// Time after a takeover for which GC keeps what the old holder needs to continue with its disks
    #[arg(long, env = "WAKEDISK_GC_REATTACH_TIMEOUT", value_name = "DURATION", value_parser = parse_retention)]
    #[arg(default_value = humantime::format_duration(GcConfig::default().reattach_timeout).to_string())]
    gc_reattach_timeout: Duration,
    /// Time for which a disk that this host deletes can be undeleted. 0 makes every delete a purge
    #[arg(long, env = "WAKEDISK_DELETE_RETENTION", value_name = "DURATION", value_parser = parse_retention)]
    #[arg(default_value = humantime::format_duration(GcConfig::default().delete_retention).to_string())]
    delete_retention: Duration,
    /// Time for which a taken-over host's records stay in the log stores, in case this bucket is a copy of one that needs them
    #[arg(long, env = "WAKEDISK_LOG_RETENTION", value_name = "DURATION", value_parser = parse_retention)]
    #[arg(default_value = humantime::format_duration(GcConfig::default().log_retention).to_string())]
    log_retention: Duration,
    // Off, because it saves only on data that stays unread for a month, and only AWS has these classes. Use
    // intelligent-tiering where most disks sleep that long. See journal/storage-class.md.
    /// S3 storage class of new packs. With one, GC's audit does not read the packs of unchanged disks [default: the bucket's]
    #[arg(long, env = "WAKEDISK_PACK_STORAGE_CLASS", value_name = "CLASS", ignore_case = true)]
    pack_storage_class: Option<StorageClass>,
}

/// Those that are read at once and survive the loss of a zone.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum StorageClass {
    #[value(alias = "intelligent_tiering")]
    IntelligentTiering,
    #[value(alias = "standard_ia")]
    StandardIa,
    #[value(alias = "glacier_ir")]
    GlacierIr,
}

impl GcSettings {
    /// Returns the name that S3 uses.
    pub fn get_pack_storage_class(&self) -> Option<&'static str> {
        self.pack_storage_class.map(|class| match class {
            StorageClass::IntelligentTiering => "INTELLIGENT_TIERING",
            StorageClass::StandardIa => "STANDARD_IA",
            StorageClass::GlacierIr => "GLACIER_IR",
        })
    }

    pub fn to_config(&self) -> GcConfig {
        GcConfig {
            is_enabled: self.gc_rate > 0,
            rate: if self.gc_rate > 0 { self.gc_rate as f64 } else { GcConfig::default().rate },
            pass_interval: self.gc_interval,
            grace_period: self.gc_grace_period,
            reattach_timeout: self.gc_reattach_timeout,
            delete_retention: self.delete_retention,
            log_retention: self.log_retention,
            are_packs_cold: self.pack_storage_class.is_some(),
            ..GcConfig::default()
        }
    }
}

#[test]
fn accepts_a_retention_of_zero_or_of_several_days() {
    use clap::{Args, Command};
    let command = GcSettings::augment_args(Command::new("host"));
    for flag in ["--delete-retention", "--gc-reattach-timeout"] {
        let is_accepted = |text| command.clone().try_get_matches_from(["host", flag, text]).is_ok();
        assert_eq!(["0s", "30days", "3651days"].map(is_accepted), [true, true, false], "flag={flag}");
    }
}
