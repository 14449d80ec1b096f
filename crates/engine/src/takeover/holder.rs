//! What an operation asks the holder of a disk before it ends that holder's attachment.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_format::{AttachmentId, DiskName, Holder, LastHolder, LogState};
use wakedisk_store::Class;

use super::Recoverer;
use super::peers::{AttachmentState, Peer, SleepOutcome, TAKEOVER_PROBE_TIMEOUT};
use super::release::POLL_DELAY;
use crate::bucket::{ContentVersion, StoredDescriptor, StoredHead};
use crate::error::{EngineError, Result};
use crate::util::request_scope::{run_until_request_end, wait_for_request_end};

/// How long a forced wake waits for the holder to report its writes, and at least for one that has answered.
const HOLDER_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// The delay before the first probe of a holder that a forced wake waits for, and before each further one.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(100);
const PROGRESS_PROBE_DELAY: Duration = Duration::from_millis(500);
/// A holder that has answered is given up once it has been silent, or has not reached its store, for this long.
const UNCONFIRMED_HOLDER_TIMEOUT: Duration = Duration::from_secs(5);
/// Any holder is given up once it has uploaded nothing of the disk for this long.
const IDLE_HOLDER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a former holder has to answer at all. A plain wake after the loss of a machine waits this long.
const FORMER_HOLDER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay between reads of a head whose former holder is re-attaching it.
const REATTACHMENT_POLL_DELAY: Duration = Duration::from_millis(200);
/// A holder that refuses this host's requests counts as dead once it has missed this many heartbeats.
const MISSED_HEARTBEAT_COUNT: u32 = 3;

/// How long this host has seen each attachment's holder upload nothing, and the boot time of the last probe. A wake whose
/// timeout is below [`IDLE_HOLDER_TIMEOUT`] thus succeeds when it is repeated within that time.
#[derive(Default)]
pub(super) struct IdleHolders(Mutex<BTreeMap<AttachmentId, (Duration, Duration)>>);

impl IdleHolders {
    fn get_idle_duration(&self, attachment_id: AttachmentId, now: Duration) -> Duration {
        let mut entries = self.0.lock();
        entries.retain(|_, (_, probed_at)| now < *probed_at + IDLE_HOLDER_TIMEOUT);
        entries.get(&attachment_id).map_or(Duration::ZERO, |(idle_duration, _)| *idle_duration)
    }
}

impl Recoverer {
    /// Returns whether `last`, which was taken over, has its attachment open and can write to the store.
    pub async fn can_reattach(&self, last: &LastHolder) -> bool {
        self.probe_attachment(last, FORMER_HOLDER_PROBE_TIMEOUT).await.is_some()
    }

    /// Like [`Self::can_reattach`], with the timeout of a forced wake.
    pub async fn can_reattach_promptly(&self, last: &LastHolder) -> bool {
        self.probe_attachment(last, TAKEOVER_PROBE_TIMEOUT).await.is_some()
    }

    /// Returns the host of `last` if it has its attachment open and can write to the store.
    async fn probe_attachment(&self, last: &LastHolder, answer_timeout: Duration) -> Option<Peer> {
        let peer = Peer::bind(&self.logs, &last.holder.api_url, last.holder.log_id)?;
        let state = self.peers.probe_attachment(&peer, last.attachment_id, answer_timeout).await;
        matches!(state, AttachmentState::Open { .. }).then_some(peer)
    }

    /// Returns once `peer` no longer has `attachment_id`, or makes no progress towards storing its writes.
    async fn wait_for_holder_stall(&self, peer: &Peer, attachment_id: AttachmentId) {
        let started_at = self.environment.get_boot_time();
        let (idle_holders, mut confirmed_at) = (&self.recoveries.idle_holders, started_at);
        let mut uploaded_at = started_at.saturating_sub(idle_holders.get_idle_duration(attachment_id, started_at));
        let mut delay = FIRST_PROBE_DELAY;
        loop {
            sleep(std::mem::replace(&mut delay, PROGRESS_PROBE_DELAY)).await;
            let state = self.peers.probe_attachment(peer, attachment_id, UNCONFIRMED_HOLDER_TIMEOUT).await;
            let now = self.environment.get_boot_time();
            match state {
                AttachmentState::Evictable => return,
                AttachmentState::Absent if now >= started_at + HOLDER_REQUEST_TIMEOUT => return,
                AttachmentState::Absent | AttachmentState::Unconfirmed => {}
                AttachmentState::Open { is_uploading: false } => confirmed_at = now,
                AttachmentState::Open { is_uploading: true } => (confirmed_at, uploaded_at) = (now, now),
            }
            idle_holders.0.lock().insert(attachment_id, (now.saturating_sub(uploaded_at), now));
            // An outage that this host shares does not count against the holder.
            if let Some(healthy_since) = self.logs.get_newest().and_then(|log| log.get_healthy_since())
                && (now >= confirmed_at.max(healthy_since) + UNCONFIRMED_HOLDER_TIMEOUT
                    || now >= uploaded_at.max(healthy_since) + IDLE_HOLDER_TIMEOUT)
            {
                idle_holders.0.lock().remove(&attachment_id);
                return tracing::warn!(peer.api_url, %attachment_id, ?state, "the holder makes no progress");
            }
        }
    }

    /// Returns the next version of `stored`, or `None` once `last` cannot re-attach it or makes no progress.
    pub async fn wait_for_reattachment(&self, stored: &StoredHead, last: &LastHolder) -> Option<StoredHead> {
        let peer = self.probe_attachment(last, TAKEOVER_PROBE_TIMEOUT).await?;
        let poll_head = async {
            loop {
                match self.heads.read_existing_head(Class::Recovery.into(), &stored.key).await {
                    Ok(current) if current.etag != stored.etag => return current,
                    _ => sleep(REATTACHMENT_POLL_DELAY).await,
                }
            }
        };
        tokio::select! {
            biased;
            current = poll_head => Some(current),
            () = self.wait_for_holder_stall(&peer, last.attachment_id) => None,
        }
    }

    /// Returns whether the holder promptly reports writes since `generation`, which its head need not show yet.
    pub async fn has_holder_written(&self, holder: &Holder, name: &DiskName, generation: u64) -> bool {
        let Some(peer) = Peer::bind(&self.logs, &holder.api_url, holder.log_id) else { return false };
        timeout(HOLDER_REQUEST_TIMEOUT, self.peers.has_writes_after(&peer, name, generation)).await == Ok(true)
    }

    /// Asks the holder of `stored` to release it. `observed` is the `Active` descriptor of its log. Fails if the holder
    /// does not have `expected_version`, or refuses this host's requests while its heartbeats continue. Waits for as long as
    /// the holder makes progress.
    pub async fn request_sleep(
        &self,
        stored @ StoredHead { key, head, .. }: &StoredHead,
        observed: &mut StoredDescriptor,
        expected_version: Option<ContentVersion>,
    ) -> Result<SleepOutcome> {
        let log_id = observed.log_id;
        let Some(peer) = Peer::bind(&self.logs, &observed.descriptor.api_url, log_id) else {
            return Ok(SleepOutcome::Failed);
        };
        let request = async {
            loop {
                let id = head.attachment_id;
                match self.peers.request_release(&peer, &key.name, id, expected_version).await? {
                    outcome @ SleepOutcome::HandingOver => {
                        self.poll_head(stored, log_id).await;
                        return Ok(outcome);
                    }
                    // The request has exceeded the holder's `--api-timeout`, for example.
                    SleepOutcome::Failed
                        if self.peers.probe_attachment(&peer, id, TAKEOVER_PROBE_TIMEOUT).await
                            != AttachmentState::Absent =>
                    {
                        sleep(PROGRESS_PROBE_DELAY).await
                    }
                    outcome => return Ok(outcome),
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = request => result,
            () = wait_for_request_end() => return Err(EngineError::Expired),
            () = self.wait_for_holder_stall(&peer, head.attachment_id) => Ok(SleepOutcome::HeadChanged),
            never = self.poll_descriptor(observed) => match never {},
        };
        let outcome = match result {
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

    /// Keeps `observed` up to date for [`HOLDER_REQUEST_TIMEOUT`]. The wait for the lease counts from the first read of the
    /// last heartbeat, which may have been in flight when the wake began.
    async fn poll_descriptor(&self, observed: &mut StoredDescriptor) -> Infallible {
        let poll = async {
            let _permit = self.recoveries.polling_wakes.acquire().await;
            loop {
                sleep(POLL_DELAY).await;
                if let Ok(current) = self.descriptors.refresh_descriptor(Class::Heartbeat, observed.clone()).await {
                    *observed = current;
                }
            }
        };
        timeout(HOLDER_REQUEST_TIMEOUT, poll).await.ok();
        std::future::pending().await
    }
}
