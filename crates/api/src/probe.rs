//! Lets concurrent requests share one probe of a host's clock.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::{ApiError, HostTime};

/// An older probe may hang on a broken connection, so later requests do not wait for it.
const MAX_JOIN_AGE: Duration = Duration::from_millis(50);

/// A host of release 0.1.0 reports no time.
pub(crate) type ProbeResult = Result<Option<HostTime>, ApiError>;

#[derive(Debug)]
struct Probe {
    started_at: Instant,
    result: OnceCell<ProbeResult>,
}

/// The probes of one host.
#[derive(Debug, Default)]
pub(crate) struct SharedProbe {
    newest: Mutex<Weak<Probe>>,
    /// When the host last answered a client with a `silence_timeout`.
    answered_at: Mutex<Option<Instant>>,
}

impl SharedProbe {
    pub fn record_answer(&self) {
        *self.answered_at.lock().expect("nothing panics under this lock") = Some(Instant::now());
    }

    /// Returns the result of `probe`, or `None` once `deadline` has passed, and `silence_timeout` since the last answer.
    pub async fn wait_for_answer<T>(
        &self,
        probe: impl Future<Output = T>,
        mut deadline: Instant,
        silence_timeout: Duration,
    ) -> Option<T> {
        let mut probe = std::pin::pin!(probe);
        loop {
            if let Ok(result) = tokio::time::timeout_at(deadline, &mut probe).await {
                return Some(result);
            }
            let answered_at = (*self.answered_at.lock().expect("nothing panics under this lock"))?;
            deadline = Some(answered_at + silence_timeout).filter(|deadline| *deadline > Instant::now())?;
        }
    }

    /// Waits for the probe in flight, or else runs `send_probe`. A finished probe is never reused: the host may have
    /// restarted since, and would then ignore the deadline.
    pub async fn join_or_send(&self, send_probe: impl Future<Output = ProbeResult>) -> ProbeResult {
        let probe = {
            let mut newest = self.newest.lock().expect("nothing panics under this lock");
            let is_joinable =
                |probe: &Arc<Probe>| !probe.result.initialized() && probe.started_at.elapsed() < MAX_JOIN_AGE;
            newest.upgrade().filter(is_joinable).unwrap_or_else(|| {
                let probe = Arc::new(Probe { started_at: Instant::now(), result: OnceCell::new() });
                *newest = Arc::downgrade(&probe);
                probe
            })
        };
        probe.result.get_or_init(|| send_probe).await.clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(10);

    /// Returns the clock id in the result, which is `clock_id` if this call sent the probe.
    async fn probe_clock(probe: &SharedProbe, clock_id: u64, latency: Duration) -> u64 {
        let send_probe = async {
            sleep(latency).await;
            Ok(Some(HostTime { clock_id, time: Duration::ZERO }))
        };
        probe.join_or_send(send_probe).await.unwrap().unwrap().clock_id
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_probe_in_flight_is_shared() {
        let probe = SharedProbe::default();
        let probe_twice =
            async { [probe_clock(&probe, 1, ROUND_TRIP).await, probe_clock(&probe, 2, ROUND_TRIP).await] };
        assert_eq!(tokio::join!(biased; probe_twice, probe_clock(&probe, 3, ROUND_TRIP)), ([1, 2], 1));
    }

    #[tokio::test(start_paused = true)]
    async fn hanging_probe_does_not_delay_a_later_request() {
        let probe = SharedProbe::default();
        let probe_later = async {
            sleep(MAX_JOIN_AGE).await;
            probe_clock(&probe, 2, ROUND_TRIP).await
        };
        assert_eq!(tokio::join!(probe_clock(&probe, 1, Duration::from_secs(60)), probe_later), (1, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn request_outlives_the_timeout_of_the_one_that_sent_the_probe() {
        let probe = SharedProbe::default();
        let first = timeout(ROUND_TRIP / 2, probe_clock(&probe, 1, ROUND_TRIP));
        let (first, second) = tokio::join!(biased; first, probe_clock(&probe, 2, ROUND_TRIP));
        assert_eq!((first.ok(), second), (None, 2));
    }
}
