//! Faults of the store, for one host or for all.

use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_dev_store::{ControlClient, Fault, FaultKind};

use super::host_faults::choose_fault_duration;
use super::record::RecordStream;

const PROXY_FAULTS: [FaultKind; 4] =
    [FaultKind::WebPage, FaultKind::EmptySuccess, FaultKind::Redirect, FaultKind::ForeignNotFound];

pub const MAX_WRITE_DELAY_MILLISECONDS: u64 = 15_000;

/// Returns the faults of one round with their names, in a random order.
fn build_round(client_names: &[String], random: &mut StdRng) -> Vec<(&'static str, Fault)> {
    let delay_ms = random.random_range(100..MAX_WRITE_DELAY_MILLISECONDS);
    let outage_kind = if random.random() { FaultKind::Disconnect } else { FaultKind::DropRequest };
    let total_faults = [
        ("store_partition", FaultKind::DropRequest),
        ("store_partition", FaultKind::DropRequest),
        ("store_one_way_partition", FaultKind::DropResponse),
        ("store_one_way_partition", FaultKind::DropResponse),
        ("store_disconnect", FaultKind::Disconnect),
        ("proxy_outage", *PROXY_FAULTS.choose(random).expect("there are proxy faults")),
        ("store_late_write", FaultKind::DelayedApply { delay_ms }),
    ];
    let partial_faults = [
        ("store_error", FaultKind::InternalError),
        ("store_throttling", FaultKind::SlowDown),
        ("store_conflict", FaultKind::Conflict),
        ("store_error_after_apply", FaultKind::ErrorAfterApply),
        ("store_lost_response", FaultKind::LostResponse),
        ("proxy_response", *PROXY_FAULTS.choose(random).expect("there are proxy faults")),
        ("proxy_corruption", FaultKind::CorruptBody),
        ("store_late_write", FaultKind::DelayedApply { delay_ms }),
    ];
    let mut faults = vec![("store_outage", Fault::new(outage_kind))];
    for (name, kind) in total_faults {
        faults.push((name, Fault { client: client_names.choose(random).cloned(), ..Fault::new(kind) }));
    }
    for (name, kind) in partial_faults {
        let client = client_names.choose(random).filter(|_| random.random_bool(0.6)).cloned();
        let probability = random.random_range(0.02..if client.is_some() { 0.7 } else { 0.3 });
        faults.push((name, Fault { client, ..Fault::new(kind).with_probability(probability) }));
    }
    faults.shuffle(random);
    faults
}

/// Injects overlapping faults until `stop`, and removes them all. `client_names` are the hosts' access key ids.
pub async fn inject_store_faults(
    control: &ControlClient,
    stream: &RecordStream,
    client_names: &[String],
    mean_interval: Duration,
    seed: u64,
    has_proxy: bool,
    stop: &CancellationToken,
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut faults = Vec::new();
    let mut removals = FuturesUnordered::new();
    let mut timer = std::pin::pin!(sleep(mean_interval));
    loop {
        tokio::select! {
            () = stop.cancelled() => return control.clear_faults().await,
            Some(result) = removals.next() => result?,
            () = &mut timer => {
                if faults.is_empty() {
                    faults = build_round(client_names, &mut random);
                    faults.retain(|(name, _)| has_proxy || !name.starts_with("proxy_"));
                }
                let (name, fault) = faults.pop().expect("a round is not empty");
                let duration = choose_fault_duration(&mut random);
                tracing::info!(name, ?fault, ?duration, "fault");
                let id = control.add_fault(&fault).await?;
                stream.add_count(format!("fault_{name}"));
                removals.push(async move {
                    sleep(duration).await;
                    control.remove_fault(id).await
                });
                timer.set(sleep(mean_interval.mul_f64(random.random_range(0.2..1.8))));
            }
        }
    }
}
