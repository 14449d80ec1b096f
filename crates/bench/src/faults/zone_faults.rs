//! Faults of the log stores: zones that are down, slow, or return empty.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_dev_cluster::LOG_STORE_BUCKETS;
use wakedisk_dev_store::{ControlClient, Fault, FaultKind};

use super::host_faults::choose_fault_duration;
use super::record::RecordStream;

const ERASURE: &str = "zone_erasure";
/// The name, the kind, its probability, and the number of zones. Retries with backoff make a zone slow.
const FAULTS: [(&str, FaultKind, f64, usize); 5] = [
    (ERASURE, FaultKind::Disconnect, 1.0, 1),
    ("zone_outage", FaultKind::DropRequest, 1.0, 1),
    ("zone_slowdown", FaultKind::SlowDown, 0.7, 1),
    (ERASURE, FaultKind::Disconnect, 0.0, 1),
    ("two_zone_outage", FaultKind::DropResponse, 1.0, 2),
];

/// Injects one fault at a time until `stop`. The caller removes the last one.
pub async fn inject_zone_faults(
    control: &ControlClient,
    stream: &RecordStream,
    mean_interval: Duration,
    seed: u64,
    stop: &CancellationToken,
) -> Result<()> {
    let (mut random, mut buckets) = (StdRng::seed_from_u64(!seed), LOG_STORE_BUCKETS);
    // The promises cover one erased zone for each log, and a dead host's log can outlast any number of faults.
    let erased_bucket = buckets[random.random_range(0..buckets.len())];
    for (name, kind, probability, zone_count) in FAULTS.into_iter().cycle() {
        if stop.run_until_cancelled(sleep(mean_interval.mul_f64(random.random_range(0.2..1.8)))).await.is_none() {
            break;
        }
        buckets.shuffle(&mut random);
        let targets = if name == ERASURE { vec![erased_bucket] } else { buckets[..zone_count].to_vec() };
        let (duration, mut ids) = (choose_fault_duration(&mut random), Vec::new());
        tracing::info!(name, ?targets, ?duration, "fault");
        for bucket in targets {
            ids.push(control.add_fault(&Fault::new(kind).with_bucket(bucket).with_probability(probability)).await?);
        }
        if name == ERASURE {
            control.empty_bucket(erased_bucket).await?;
        }
        stream.add_count(format!("fault_{name}"));
        let remove_faults = async {
            sleep(duration).await;
            futures::future::try_join_all(ids.into_iter().map(|id| control.remove_fault(id))).await
        };
        stop.run_until_cancelled(remove_faults).await.filter(|_| !stop.is_cancelled()).transpose()?;
    }
    Ok(())
}
