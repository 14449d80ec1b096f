//! What an operation asks the holder of a disk before it ends that holder's attachment.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout, timeout_at};
use wakedisk_format::{DiskName, Holder, LastHolder, LogState};
use wakedisk_store::Class;

use super::Recoverer;
use super::peers::{Peer, SleepOutcome, TAKEOVER_PROBE_TIMEOUT};
use super::release::POLL_DELAY;
use crate::bucket::{ContentVersion, StoredDescriptor, StoredHead};
use crate::error::{EngineError, Result};
use crate::util::request_scope::{run_until_request_end, wait_for_request_end};

/// How long a forced wake waits for the holder to report its writes, and to put the disk to sleep.
const HOLDER_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// Replaces that for a holder that has just re-attached the disk, and so has shown that it can write.
const HEALTHY_HOLDER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a former holder has to answer at all. A plain wake after the loss of a machine waits this long.
const FORMER_HOLDER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay between reads of a head whose former holder is re-attaching it. Each follows a probe.
const REATTACHMENT_POLL_DELAY: Duration = Duration::from_millis(200);
/// A holder that refuses this host's requests counts as dead once it has missed this many heartbeats.
const MISSED_HEARTBEAT_COUNT: u32 = 3;

/// What a forced wake asks of the holder.
#[derive(Clone, Copy)]
pub(crate) struct SleepRequest {
    pub expected_version: Option<ContentVersion>,
    /// Selects [`HEALTHY_HOLDER_TIMEOUT`].
    pub is_holder_healthy: bool,
}

impl Recoverer {
    /// Returns whether `last`, which was taken over, has its attachment open and can write to the store.
    pub async fn can_reattach(&self, last: &LastHolder) -> bool {
        self.probe_attachment(last, FORMER_HOLDER_PROBE_TIMEOUT).await
    }

    async fn probe_attachment(&self, last: &LastHolder, answer_timeout: Duration) -> bool {
        let Some(peer) = Peer::bind(&self.logs, &last.holder.api_url, last.holder.log_id) else { return false };
        self.peers.probe_attachment(&peer, last.attachment_id, answer_timeout).await
    }

    /// Returns the next version of `stored`, or `None` once `last` cannot re-attach it or `deadline` has passed.
    pub async fn wait_for_reattachment(
        &self,
        stored: &StoredHead,
        last: &LastHolder,
        deadline: Instant,
    ) -> Option<StoredHead> {
        let poll_head = async {
            while self.probe_attachment(last, TAKEOVER_PROBE_TIMEOUT).await {
                match self.heads.read_existing_head(Class::Recovery.into(), &stored.key).await {
                    Ok(current) if current.etag != stored.etag => return Some(current),
                    _ => sleep(REATTACHMENT_POLL_DELAY).await,
                }
            }
            None
        };
        timeout_at(deadline, poll_head).await.ok().flatten()
    }

    /// Returns whether the holder promptly reports writes since `generation`, which its head need not show yet.
    pub async fn has_holder_written(&self, holder: &Holder, name: &DiskName, generation: u64) -> bool {
        let Some(peer) = Peer::bind(&self.logs, &holder.api_url, holder.log_id) else { return false };
        timeout(HOLDER_REQUEST_TIMEOUT, self.peers.has_writes_after(&peer, name, generation)).await == Ok(true)
    }

    /// Asks the holder of `stored` to release it. `observed` is the `Active` descriptor of its log. Fails if the holder
    /// does not have the expected version, or refuses this host's requests while its heartbeats continue.
    pub async fn request_sleep(
        &self,
        stored @ StoredHead { key, head, .. }: &StoredHead,
        observed: &mut StoredDescriptor,
        SleepRequest { expected_version, is_holder_healthy }: SleepRequest,
    ) -> Result<SleepOutcome> {
        let log_id = observed.log_id;
        let Some(peer) = Peer::bind(&self.logs, &observed.descriptor.api_url, log_id) else {
            return Ok(SleepOutcome::Failed);
        };
        let request = async {
            let outcome = self.peers.request_release(&peer, &key.name, head.attachment_id, expected_version).await?;
            if outcome == SleepOutcome::HandingOver {
                self.poll_head(stored, log_id).await;
            }
            Ok(outcome)
        };
        let request_timeout = if is_holder_healthy { HEALTHY_HOLDER_TIMEOUT } else { HOLDER_REQUEST_TIMEOUT };
        let result = tokio::select! {
            biased;
            result = timeout(request_timeout, request) => result,
            () = wait_for_request_end() => return Err(EngineError::Expired),
            never = self.poll_descriptor(observed) => match never {},
        };
        let outcome = match result.unwrap_or(Ok(SleepOutcome::Failed)) {
            // The holder may be dead, and a host of another cluster may have its address.
            Err(EngineError::PeerRefused(cause)) => {
                if run_until_request_end(self.wait_for_heartbeat(observed)).await?? {
                    let (name, host_name) = (&key.name, &observed.descriptor.host_name);
                    return Err(EngineError::PeerRefused(format!(
                        "disk {name} is held by host {host_name}, whose heartbeats continue, but {cause}"
                    )));
                }
                SleepOutcome::Failed
            }
            result => result?,
        };
        if matches!(outcome, SleepOutcome::Failed | SleepOutcome::Unreachable) {
            return Ok(outcome);
        }
        // The answer may come from a later process at the holder's address, so only the head counts.
        let current = self.heads.read_live_head(Class::Recovery.into(), &key.name).await;
        let is_unchanged = current.is_ok_and(|current| {
            current.head.holder == head.holder && current.head.attachment_id == head.attachment_id
        });
        Ok(if is_unchanged { SleepOutcome::Failed } else { outcome })
    }

    /// Returns whether another `Active` version follows `observed` within [`MISSED_HEARTBEAT_COUNT`] intervals.
    async fn wait_for_heartbeat(&self, observed: &mut StoredDescriptor) -> Result<bool> {
        let etag = observed.etag.clone();
        let deadline = Instant::now() + self.config.heartbeat_interval * MISSED_HEARTBEAT_COUNT;
        loop {
            // Only a read that begins after the deadline shows that no heartbeat has preceded it.
            let is_last_read = Instant::now() >= deadline;
            *observed = self.descriptors.refresh_descriptor(Class::Recovery, observed.clone()).await?;
            if observed.etag != etag || is_last_read {
                return Ok(observed.etag != etag && observed.descriptor.state == LogState::Active);
            }
            sleep(self.config.heartbeat_interval / 2).await;
        }
    }

    /// Keeps `observed` up to date. The wait for the lease counts from the first read of the last heartbeat, which may
    /// have been in flight when the wake began.
    async fn poll_descriptor(&self, observed: &mut StoredDescriptor) -> Infallible {
        let _permit = self.recoveries.polling_wakes.acquire().await;
        loop {
            sleep(POLL_DELAY).await;
            if let Ok(current) = self.descriptors.refresh_descriptor(Class::Heartbeat, observed.clone()).await {
                *observed = current;
            }
        }
    }
}
