//! Faults of the log stores: zones that are down, slow, lose objects or change addresses.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_dev_cluster::LOG_STORE_BUCKETS;
use wakedisk_dev_store::{ControlClient, Deletion, Fault, FaultKind};

use super::host_faults::choose_fault_duration;
use super::record::RecordStream;

const LOSS: &str = "zone_loss";
/// The name, the kind, its probability, and the number of zones. Retries with backoff make a zone slow.
const FAULTS: [(&str, FaultKind, f64, usize); 5] = [
    (LOSS, FaultKind::Disconnect, 1.0, 1),
    ("zone_outage", FaultKind::DropRequest, 1.0, 1),
    ("zone_slowdown", FaultKind::SlowDown, 0.7, 1),
    (LOSS, FaultKind::Disconnect, 0.0, 1),
    ("two_zone_outage", FaultKind::DropResponse, 1.0, 2),
];
const BACKUP_BUCKET: &str = "zone-backup";

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ZoneLoss {
    /// It is emptied repeatedly
    Erasure,
    /// It repeatedly loses some of its slots, and keeps its markers
    Gradual,
    /// It repeatedly exchanges its address with another zone
    Swap,
    /// It is emptied, and stays down until the faults end
    Permanent,
    /// It repeatedly returns with the content that it had some seconds earlier
    Rollback,
}

/// Injects one fault at a time until `stop`. The caller removes the last one.
pub async fn inject_zone_faults(
    control: &ControlClient,
    stream: &RecordStream,
    zone_loss: ZoneLoss,
    mean_interval: Duration,
    seed: u64,
    stop: &CancellationToken,
) -> Result<()> {
    let (mut random, mut buckets) = (StdRng::seed_from_u64(!seed), LOG_STORE_BUCKETS);
    // The promises cover one erased zone for each log, and a dead host's log can outlast any number of faults.
    let lost_bucket = buckets[random.random_range(0..buckets.len())];
    for (mut name, kind, probability, zone_count) in FAULTS.into_iter().cycle() {
        if zone_loss == ZoneLoss::Rollback {
            control.copy_bucket(lost_bucket, BACKUP_BUCKET).await?;
        }
        if stop.run_until_cancelled(sleep(mean_interval.mul_f64(random.random_range(0.2..1.8)))).await.is_none() {
            break;
        }
        buckets.shuffle(&mut random);
        let targets = if name == LOSS { vec![lost_bucket] } else { buckets[..zone_count].to_vec() };
        let (duration, mut ids) = (choose_fault_duration(&mut random), Vec::new());
        for bucket in &targets {
            ids.push(control.add_fault(&Fault::new(kind).with_bucket(*bucket).with_probability(probability)).await?);
        }
        if name == LOSS {
            let other_bucket =
                buckets.into_iter().find(|bucket| *bucket != lost_bucket).expect("there are three buckets");
            name = apply_loss(control, zone_loss, lost_bucket, other_bucket, random.random_range(0.1..=1.0)).await?;
        }
        tracing::info!(name, ?targets, ?duration, "fault");
        stream.add_count(format!("fault_{name}"));
        let remove_faults = async {
            sleep(duration).await;
            futures::future::try_join_all(ids.into_iter().map(|id| control.remove_fault(id))).await
        };
        stop.run_until_cancelled(remove_faults).await.filter(|_| !stop.is_cancelled()).transpose()?;
    }
    Ok(())
}

/// Returns the name of the fault.
async fn apply_loss(
    control: &ControlClient,
    zone_loss: ZoneLoss,
    bucket: &str,
    other_bucket: &str,
    lost_share: f64,
) -> Result<&'static str> {
    match zone_loss {
        ZoneLoss::Erasure => control.empty_bucket(bucket).await.map(|()| "zone_erasure"),
        ZoneLoss::Gradual => {
            let deletion = Deletion { probability: Some(lost_share), unless_key_contains: Some("/group-".to_owned()) };
            control.delete_objects(bucket, &deletion).await.map(|()| "zone_partial_erasure")
        }
        ZoneLoss::Swap => control.exchange_buckets(bucket, other_bucket).await.map(|()| "zone_swap"),
        ZoneLoss::Rollback => control.copy_bucket(BACKUP_BUCKET, bucket).await.map(|()| "zone_rollback"),
        ZoneLoss::Permanent => {
            control.add_fault(&Fault::new(FaultKind::Disconnect).with_bucket(bucket)).await?;
            control.empty_bucket(bucket).await.map(|()| "zone_destruction")
        }
    }
}
