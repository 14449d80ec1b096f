//! The settings of the engine: its memory, uploads, reads, commit log and failure detection.

use std::time::Duration;

use clap::builder::BoolishValueParser;
use wakedisk_api::parse_size;
use wakedisk_engine::{Codec, EngineConfig};

use super::TUNING_HEADING;
use super::gc::GcSettings;
use super::parsers::{format_exact_size, parse_count_in, parse_duration, parse_size_in};

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = TUNING_HEADING)]
pub struct EngineSettings {
    /// Maximum of written data held in memory. Beyond it, writes wait
    #[arg(long, env = "WAKEDISK_MEMORY_LIMIT", value_name = "SIZE", value_parser = parse_size_in(1 << 20..=1 << 40))]
    #[arg(default_value = format_exact_size(EngineConfig::default().memory_limit))]
    #[arg(help_heading = "Limits")]
    pub memory_limit: u64,
    // Off by default: see `EngineConfig::request_deadline` and journal/safe-defaults.md.
    /// Fail a guest request that has waited this long. One failed flush makes ext4 read-only [default: wait]
    #[arg(long, env = "WAKEDISK_REQUEST_DEADLINE", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(help_heading = "Failures")]
    request_deadline: Option<Duration>,
    /// Maximum size of the decoded manifest pages held in memory
    #[arg(long, env = "WAKEDISK_PAGE_CACHE_SIZE", value_name = "SIZE", value_parser = parse_size)]
    #[arg(default_value = format_exact_size(EngineConfig::default().page_cache_size))]
    page_cache_size: u64,
    /// Uncompressed size of a full pack, the unit in which bulk writes are uploaded
    #[arg(long, env = "WAKEDISK_PACK_SIZE", value_name = "SIZE", value_parser = parse_size_in(64 << 10..=256 << 20))]
    #[arg(default_value = format_exact_size(EngineConfig::default().pack_size))]
    pack_size: u64,
    /// A flush of more bytes than this uploads them as a pack of their own. Above 4M, so does any on a busy host
    #[arg(long, env = "WAKEDISK_INLINE_LIMIT", value_name = "SIZE", value_parser = parse_size_in(0..=256 << 20))]
    #[arg(default_value = format_exact_size(EngineConfig::default().inline_limit))]
    inline_limit: u64,
    /// Compression of packs: none, lz4 or zstd
    #[arg(long, env = "WAKEDISK_PACK_CODEC", value_name = "CODEC", value_parser = parse_codec)]
    #[arg(default_value = format_codec(EngineConfig::default().pack_codec))]
    pack_codec: Codec,
    /// Identical requests sent for one small read that a guest waits for
    #[arg(long, env = "WAKEDISK_READ_HEDGE_COUNT", value_name = "COUNT", value_parser = parse_count_in(1..=16))]
    #[arg(default_value_t = EngineConfig::default().read_hedge_count)]
    read_hedge_count: usize,
    /// Identical requests sent for one small write that a fork, wake, sleep or snapshot waits for
    #[arg(long, env = "WAKEDISK_WRITE_HEDGE_COUNT", value_name = "COUNT", value_parser = parse_count_in(1..=8))]
    #[arg(default_value_t = EngineConfig::default().write_hedge_count)]
    write_hedge_count: usize,
    /// Maximum of data that a disk's access history lists, for a wake to prefetch; a mappable file has four times as much. 0 disables the history
    #[arg(long, env = "WAKEDISK_HISTORY_SIZE", value_name = "SIZE", value_parser = parse_size_in(0..=16 << 30))]
    #[arg(default_value = format_exact_size(EngineConfig::default().history_size))]
    history_size: u64,
    /// Maximum of data prefetched on each side of a read that the history did not predict. 0 disables read-around
    #[arg(long, env = "WAKEDISK_READ_AROUND_SIZE", value_name = "SIZE", value_parser = parse_size_in(0..=256 << 20))]
    #[arg(default_value = format_exact_size(EngineConfig::default().read_around_size))]
    read_around_size: u64,
    /// Maximum of data prefetched ahead of a sequential reader. 0 disables readahead
    #[arg(long, env = "WAKEDISK_READAHEAD_SIZE", value_name = "SIZE", value_parser = parse_size_in(0..=4 << 30))]
    #[arg(default_value = format_exact_size(EngineConfig::default().readahead_size))]
    readahead_size: u64,
    /// Compression of commit log records: none, lz4 or zstd
    #[arg(long, env = "WAKEDISK_LOG_CODEC", value_name = "CODEC", value_parser = parse_codec)]
    #[arg(default_value = format_codec(EngineConfig::default().log_codec))]
    log_codec: Codec,
    /// PUTs per second for commits, checkpoints and heartbeats together
    #[arg(long, env = "WAKEDISK_PUT_BUDGET", value_name = "RATE", value_parser = parse_count_in(5..=10_000))]
    #[arg(default_value_t = EngineConfig::default().put_budget)]
    #[arg(help_heading = "Limits")]
    put_budget: usize,
    /// Commit objects that may be in flight at once
    #[arg(long, env = "WAKEDISK_LANE_COUNT", value_name = "COUNT", value_parser = parse_count_in(1..=256))]
    #[arg(default_value_t = EngineConfig::default().lane_count)]
    lane_count: usize,
    /// Commit objects that carry one flush while the PUT budget is not used up; up to twice as many if
    /// flushes share them. 1 is cheapest
    #[arg(long, env = "WAKEDISK_FLUSH_HEDGE_COUNT", value_name = "COUNT", value_parser = parse_count_in(1..=16))]
    #[arg(default_value_t = EngineConfig::default().flush_hedge_count)]
    flush_hedge_count: usize,
    /// Size up to which copies of unacknowledged records fill each commit object
    #[arg(long, env = "WAKEDISK_COMMIT_SIZE_TARGET", value_name = "SIZE", value_parser = parse_size_in(0..=64 << 20))]
    #[arg(default_value = format_exact_size(EngineConfig::default().commit_size_target))]
    commit_size_target: u64,
    /// Most commit objects that carry one record
    #[arg(long, env = "WAKEDISK_MAX_RECORD_COPIES", value_name = "COUNT", value_parser = parse_count_in(1..=64))]
    #[arg(default_value_t = EngineConfig::default().max_record_copies)]
    max_record_copies: usize,
    /// Longest time from a flush to the checkpoint that takes it out of the commit log, if 40% of --put-budget suffices
    #[arg(long, env = "WAKEDISK_CHECKPOINT_INTERVAL", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = humantime::format_duration(EngineConfig::default().checkpoint_interval).to_string())]
    checkpoint_interval: Duration,
    /// Size of the commit log above which checkpoints come sooner. It bounds the work of a takeover
    #[arg(long, env = "WAKEDISK_LOG_SIZE_TARGET", value_name = "SIZE", value_parser = parse_size_in(1 << 20..=1 << 40))]
    #[arg(default_value = format_exact_size(EngineConfig::default().log_size_target))]
    log_size_target: u64,
    /// PUTs per second to all log stores together. A large PUT counts up to twice, since its bytes are charged too
    #[arg(long, env = "WAKEDISK_LOG_STORE_PUT_BUDGET", value_name = "RATE", value_parser = parse_count_in(10..=10_000))]
    #[arg(default_value_t = EngineConfig::default().log_store_put_budget)]
    #[arg(help_heading = "Log stores")]
    log_store_put_budget: usize,
    /// Time without a heartbeat after which this host takes over a peer's disks
    #[arg(long, env = "WAKEDISK_FAILURE_TIMEOUT", value_name = "DURATION", value_parser = parse_failure_timeout)]
    #[arg(default_value = humantime::format_duration(EngineConfig::default().failure_timeout).to_string())]
    #[arg(help_heading = "Failures")]
    failure_timeout: Duration,
    // Removes the assumption about clock rates. Off, because each read and flush would wait for a GET. Turn it on where a
    // host's clock can stop, as in a suspended VM. See journal/safe-defaults.md.
    /// Confirm every read and flush with the store instead of a lease. Safe however clocks drift, but much slower
    #[arg(long, env = "WAKEDISK_NO_LEASE", value_parser = BoolishValueParser::new())]
    #[arg(help_heading = "Failures")]
    no_lease: bool,
    #[command(flatten)]
    pub gc: GcSettings,
}

impl EngineSettings {
    pub fn to_config(&self, host_name: String, api_url: String) -> EngineConfig {
        EngineConfig {
            host_name,
            api_url,
            memory_limit: self.memory_limit,
            request_deadline: self.request_deadline,
            page_cache_size: self.page_cache_size,
            pack_size: self.pack_size,
            inline_limit: self.inline_limit,
            pack_codec: self.pack_codec,
            read_hedge_count: self.read_hedge_count,
            write_hedge_count: self.write_hedge_count,
            history_size: self.history_size,
            read_around_size: self.read_around_size,
            readahead_size: self.readahead_size,
            log_codec: self.log_codec,
            put_budget: self.put_budget,
            lane_count: self.lane_count,
            flush_hedge_count: self.flush_hedge_count,
            commit_size_target: self.commit_size_target,
            max_record_copies: self.max_record_copies,
            checkpoint_interval: self.checkpoint_interval,
            log_size_target: self.log_size_target,
            log_store_put_budget: self.log_store_put_budget,
            failure_timeout: self.failure_timeout,
            lease_duration: if self.no_lease { Duration::ZERO } else { EngineConfig::default().lease_duration },
            gc: self.gc.to_config(),
            ..EngineConfig::default()
        }
    }
}

/// A shorter timeout would take over healthy peers between two of their heartbeats.
fn parse_failure_timeout(text: &str) -> Result<Duration, String> {
    let minimum = 2 * EngineConfig::default().heartbeat_interval;
    Some(parse_duration(text)?).filter(|timeout| *timeout >= minimum).ok_or(format!("expected at least {minimum:?}"))
}

fn format_codec(codec: Codec) -> String {
    format!("{codec:?}").to_lowercase()
}

fn parse_codec(text: &str) -> Result<Codec, &'static str> {
    let is_named = |codec: &Codec| format_codec(*codec).eq_ignore_ascii_case(text);
    [Codec::None, Codec::Lz4, Codec::Zstd].into_iter().find(is_named).ok_or("expected none, lz4 or zstd")
}
