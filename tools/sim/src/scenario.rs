//! The parameters that a seed selects. Each seed disables a random subset of the operations and faults, so that the
//! others occur often enough to interact.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use az::StrictAs;
use wakedisk_api::Limits;
use wakedisk_engine::{Codec, EngineConfig, GcConfig, IndexConfig, LOG_STORE_COUNT};
use wakedisk_host::DaemonConfig;

use crate::faults::{FaultKind, ZoneLoss};
use crate::operations::OperationKind;
use crate::{FaultRates, ProcessOptions, Random, Zones};

const KIB: u64 = 1024;
/// The largest error of a host's clock rate. Leases assume that any two rates are within 10%.
const MAX_CLOCK_RATE_ERROR: f64 = 0.045;

/// One seed in this many has large records. Such a seed takes far longer than the others.
const LARGE_RECORD_SEED_INTERVAL: u64 = 50;
/// One seed in this many has log stores.
const ZONAL_SEED_INTERVAL: u64 = 3;
/// The seeds from this one on have log servers instead of log stores.
pub const FIRST_LOG_SERVER_SEED: u64 = 1_000_000_000_000;
/// The seeds from this one on have tenants, and any kind of log.
pub const FIRST_TENANT_SEED: u64 = 2_000_000_000_000;
/// The seeds from this one on have upgrades in place, and any kind of log.
pub const FIRST_UPGRADE_SEED: u64 = 3_000_000_000_000;

pub fn has_tenants(seed: u64) -> bool {
    if seed < FIRST_UPGRADE_SEED { seed >= FIRST_TENANT_SEED } else { seed.is_multiple_of(5) }
}

pub fn has_log_servers(seed: u64) -> bool {
    if seed < FIRST_TENANT_SEED { seed >= FIRST_LOG_SERVER_SEED } else { seed % 7 < 2 }
}

#[derive(Debug)]
pub struct Scenario {
    /// The only zone that is ever emptied, or `None` if no host has log stores.
    pub erasable_zone: Option<usize>,
    pub zone_loss: ZoneLoss,
    /// Whether guests flush several MiB at once, and hosts put such flushes into their commit logs.
    pub has_large_records: bool,
    pub host_count: usize,
    pub disk_count: usize,
    pub duration: Duration,
    pub latency_milliseconds: Range<u64>,
    pub fault_rates: FaultRates,
    pub fault_weights: Vec<(FaultKind, u32)>,
    pub fault_interval_milliseconds: u64,
    pub operation_weights: Vec<(OperationKind, u32)>,
    pub operation_interval_milliseconds: u64,
    /// The probability that an operator stops waiting for a request.
    pub cancellation_probability: f64,
    /// The probability that a message between hosts is lost, or delayed by up to many seconds.
    pub message_fault_probability: f64,
}

/// Scales each weight by a random factor that may be zero. The first stays positive.
pub fn vary_weights<T: Copy>(random: &Random, weights: &[(T, u32)]) -> Vec<(T, u32)> {
    let vary = |(index, &(item, weight)): (usize, &(T, u32))| {
        (item, weight * random.choose(&[0, 1, 1, 4]).max(u32::from(index == 0)))
    };
    weights.iter().enumerate().map(vary).collect()
}

pub fn generate_fault_rates(random: &Random, maximum: f64) -> FaultRates {
    let draw_rate = || random.choose(&[0.0, 0.0, 0.1, 1.0]) * maximum;
    FaultRates {
        unavailable: draw_rate(),
        throttled: draw_rate(),
        conflict: draw_rate(),
        lost_request: draw_rate() / 4.0,
        lost_response: draw_rate() / 4.0,
        failed_but_applied: draw_rate(),
        delayed: draw_rate(),
        duplicate: draw_rate(),
    }
}

impl Scenario {
    pub fn generate(seed: u64, random: &Random) -> Self {
        let duration_seconds = random.choose(&[8, 20, 20, 45]);
        let mut operation_weights = vary_weights(random, OperationKind::HANDOVER_WEIGHTS);
        if random.draw_bool(0.6) {
            operation_weights.extend(vary_weights(random, OperationKind::LIFECYCLE_WEIGHTS));
        }
        if seed >= FIRST_UPGRADE_SEED {
            operation_weights.push((OperationKind::Upgrade, random.choose(&[10, 40])));
        }
        Self {
            has_large_records: (seed + 1).is_multiple_of(LARGE_RECORD_SEED_INTERVAL),
            erasable_zone: (!has_log_servers(seed) && (seed + 1).is_multiple_of(ZONAL_SEED_INTERVAL))
                .then(|| random.draw(0..LOG_STORE_COUNT)),
            zone_loss: ZoneLoss::CYCLE
                [(seed / ZONAL_SEED_INTERVAL % ZoneLoss::CYCLE.len() as u64).strict_as::<usize>()],
            host_count: random.draw(2..=4),
            disk_count: random.draw(1..=3),
            duration: Duration::from_secs(duration_seconds),
            latency_milliseconds: random.choose(&[1..10, 20..200, 20..200, 1..600]),
            fault_rates: generate_fault_rates(random, random.choose(&[0.0, 0.01, 0.05, 0.15])),
            fault_weights: vary_weights(random, FaultKind::WEIGHTS),
            fault_interval_milliseconds: duration_seconds * 1000 / random.choose(&[2, 6, 20]),
            operation_weights,
            operation_interval_milliseconds: duration_seconds * 1000 / random.choose(&[4, 12, 40]),
            cancellation_probability: random.choose(&[0.0, 0.0, 0.3]),
            message_fault_probability: random.choose(&[0.02, 0.15, 0.3, 0.7]),
        }
    }
}

pub fn generate_daemon_config(random: &Random, scenario: &Scenario, host_name: &str) -> DaemonConfig {
    DaemonConfig {
        backup: None,
        engine: generate_engine_config(random, scenario, host_name),
        store_name: "memory".to_owned(),
        api_timeout: Duration::from_secs(60),
        tls_ca: None,
        is_cleartext_allowed: true,
        max_awake_disks: usize::MAX,
        journal_size: random.choose(&[512, 1 << 20, 1 << 20, 1 << 20]) * KIB,
        default_limits: Limits { iops: NonZeroU64::new(random.choose(&[0, 0, 0, 200])), bandwidth: None },
    }
}

/// Thresholds are small, so that a few hundred KiB of data reach every path.
#[allow(clippy::needless_update, reason = "a new setting starts at its default")]
fn generate_engine_config(random: &Random, scenario: &Scenario, host_name: &str) -> EngineConfig {
    let mut config = EngineConfig {
        host_name: host_name.to_owned(),
        api_url: format!("http://{host_name}"),
        memory_limit: random.choose(&[128, 1024, 1 << 20]) * KIB,
        page_cache_size: random.choose(&[1, 64, 1 << 16]) * KIB,
        request_deadline: random.draw_bool(0.1).then(|| random.draw_duration(200..8000)),
        pack_size: random.choose(&[16, 64, 256, 1 << 14]) * KIB,
        inline_limit: random.choose(&[8, 32, 4096]) * KIB,
        pack_codec: random.choose_weighted(&[(Codec::Lz4, 7), (Codec::Zstd, 1)]),
        read_hedge_count: random.draw(1..=2),
        history_size: random.choose(&[0, 256, 4096, 4096]) * KIB,
        read_around_size: random.choose(&[0, 16 << 10]) * KIB,
        log_codec: random.choose_weighted(&[(Codec::Lz4, 2), (Codec::Zstd, 6)]),
        put_budget: random.choose(&[10, 112]),
        lane_count: random.choose(&[1, 2, 4, 4, 32]),
        flush_hedge_count: random.choose(&[1, 1, 4]),
        commit_size_target: random.choose(&[0, 8, 2048]) * KIB,
        max_record_copies: random.choose(&[1, 3, 12]),
        checkpoint_interval: Duration::from_millis(random.choose(&[300, 2000, 30_000])),
        log_size_target: random.choose(&[16, 256, 1 << 19]) * KIB,
        heartbeat_interval: Duration::from_millis(random.choose(&[400, 1000])),
        lease_duration: Duration::from_millis(random.choose(&[0, 2500, 2500, 6000])),
        failure_timeout: Duration::from_secs(random.choose(&[2, 10])),
        gc: GcConfig {
            is_enabled: random.draw_bool(0.7),
            rate: random.choose(&[200.0, 10_000.0]),
            pass_interval: Duration::from_secs(random.choose(&[2, 10])),
            awake_interval: Duration::from_millis(random.choose(&[200, 2000])),
            grace_period: Duration::from_secs(random.choose(&[0, 0, 600])),
            delete_retention: Duration::from_secs(random.choose(&[1, 86_400])),
            audit_interval: Duration::from_secs(random.choose(&[10, 3600])),
            min_compaction_bytes: random.choose(&[0, 32]) * KIB,
            ..GcConfig::default()
        },
        index: IndexConfig {
            page_extent_count: random.choose(&[1, 3, 1024]),
            inline_merge_extent_count: random.choose(&[0, 8, 1 << 15]),
            spill_extent_count: random.choose(&[2, 6, 1 << 16]),
            page_snapshot_count: random.choose(&[1, 2, 32]),
            defragmentation_factor: 3,
        },
        ..EngineConfig::default()
    };
    // Derived from another setting, so that each seed keeps its other draws.
    config.max_unbatched_entry_count *= usize::from(config.lane_count == 32);
    config.gc.reattach_timeout = config.gc.grace_period;
    config.gc.log_retention = config.gc.grace_period / 30;
    if scenario.erasable_zone.is_some() && random.draw_bool(0.85) {
        config.log_stores = Zones::list_addresses();
        config.log_store_put_budget = random.choose(&[20, 60, 400]);
    }
    // Smaller limits, or less unused bandwidth in the log, would send large flushes to packs.
    if scenario.has_large_records {
        let EngineConfig { memory_limit, pack_size, inline_limit, put_budget, commit_size_target, index, .. } =
            EngineConfig::default();
        config =
            EngineConfig { memory_limit, pack_size, inline_limit, put_budget, commit_size_target, index, ..config };
    }
    config
}

pub fn generate_cache_capacity(random: &Random) -> u64 {
    random.choose(&[0, 64, 256, 16 << 10]) * KIB
}

pub fn generate_process_options(random: &Random) -> ProcessOptions {
    ProcessOptions {
        is_violation_fatal: true,
        clock_rate: 1.0 + random.choose(&[-1.0, 1.0]) * MAX_CLOCK_RATE_ERROR,
        yield_probability: random.choose(&[0.0, 0.2]),
        start_delay_probability: random.choose(&[0.0, 0.05, 0.5]),
    }
}
