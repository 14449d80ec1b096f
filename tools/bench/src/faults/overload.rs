//! Periods in which the store carries less than the load. They overlap with the other faults.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_dev_store::{ControlClient, DEFAULT_BUCKET, Fault, FaultKind, Settings};

use super::record::RecordStream;

#[derive(Debug, Clone, Copy)]
enum Overload {
    SlowLink,
    Throttling,
    SilentPartition,
}

const ROUND: [(Overload, &str); 3] = [
    (Overload::SlowLink, "slow_link"),
    (Overload::SilentPartition, "silent_partition"),
    (Overload::Throttling, "main_bucket_throttling"),
];

/// Injects one overload at a time, for 10 to 20 s each, until `stop`.
pub async fn inject_overloads(
    control: &ControlClient,
    stream: &RecordStream,
    mean_interval: Duration,
    seed: u64,
    stop: &CancellationToken,
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed.rotate_left(32));
    let settings = control.get_settings().await?;
    for (overload, name) in ROUND.into_iter().cycle() {
        if stop.run_until_cancelled(sleep(mean_interval.mul_f64(random.random_range(0.2..1.8)))).await.is_none() {
            break;
        }
        let fault = match overload {
            Overload::SlowLink => {
                let link_rate = format!("{}Mbit", random.random_range(20..100)).parse().map_err(anyhow::Error::msg)?;
                control.set_settings(&Settings { link_rate: Some(link_rate), ..settings }).await?;
                None
            }
            Overload::Throttling => Some(Fault::new(FaultKind::SlowDown).with_probability(0.5)),
            Overload::SilentPartition => {
                let partition = Some(random.random_range(0..settings.partition_count).into());
                let kind = if random.random() { FaultKind::DropRequest } else { FaultKind::DropResponse };
                Some(Fault { partition, ..Fault::new(kind) })
            }
        };
        let fault_id = match fault {
            Some(fault) => Some(control.add_fault(&fault.with_bucket(DEFAULT_BUCKET)).await?),
            None => None,
        };
        let duration = Duration::from_millis(random.random_range(10_000..20_000));
        tracing::info!(name, ?duration, "fault");
        stream.add_count(format!("fault_{name}"));
        let has_stopped = stop.run_until_cancelled(sleep(duration)).await.is_none();
        match fault_id {
            None => control.set_settings(&settings).await?,
            // The caller removes all faults.
            Some(_) if has_stopped => {}
            Some(id) => control.remove_fault(id).await?,
        }
    }
    Ok(())
}
