//! Reads and swaps log descriptors, and the markers that list them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, WeakShared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;
use wakedisk_format::{CordonState, LogDescriptor, LogId, LogState, Marker, decode_object, encode_object, keys};
use wakedisk_store::{Class, ETag, Environment, Object, Requester, Store, WriteOutcome};

use crate::error::{EngineError, Result};
use crate::pacing::hedging::HedgeBudget;
use crate::protocol;
use crate::util::reread::read_until_confirmed;

/// Guests wait for a read in [`Class::Commit`], so it gets a further request after each of these delays.
const COMMIT_HEDGE_DELAYS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_millis(500), Duration::from_secs(1)];

const LOG_SERVER_MARKER_KEY: &str = "cluster/log-servers";

/// One version of a descriptor.
#[derive(Debug, Clone)]
pub(crate) struct StoredDescriptor {
    pub log_id: LogId,
    pub descriptor: LogDescriptor,
    pub etag: ETag,
    /// The boot time at which this host first saw this version.
    pub observed_at: Duration,
}

pub(crate) enum DescriptorWrite {
    Written(StoredDescriptor),
    /// The current version. The attempted one may have been written before it.
    Conflict(StoredDescriptor),
}

impl DescriptorWrite {
    pub fn into_current(self) -> StoredDescriptor {
        let (Self::Written(current) | Self::Conflict(current)) = self;
        current
    }
}

impl StoredDescriptor {
    pub fn is_recovered(&self) -> bool {
        matches!(self.descriptor.state, LogState::Recovered(_))
    }
}

fn format_superseded_marker_key(log_id: LogId) -> String {
    keys::format_log_prefix(log_id) + "superseded"
}

pub(crate) struct DescriptorStore {
    pub(super) store: Arc<Store>,
    hedges: Arc<HedgeBudget>,
    environment: Arc<dyn Environment>,
    created_log_ids: Mutex<BTreeSet<LogId>>,
    shared_reads: Mutex<BTreeMap<LogId, WeakShared<BoxFuture<'static, Result<StoredDescriptor>>>>>,
}

impl DescriptorStore {
    pub fn new(store: Arc<Store>, hedges: Arc<HedgeBudget>, environment: Arc<dyn Environment>) -> Arc<Self> {
        let (created_log_ids, shared_reads) = Default::default();
        Arc::new(Self { store, hedges, environment, created_log_ids, shared_reads })
    }

    fn observe_descriptor(&self, log_id: LogId, descriptor: LogDescriptor, etag: ETag) -> StoredDescriptor {
        StoredDescriptor { log_id, descriptor, etag, observed_at: self.environment.get_boot_time() }
    }

    fn decode_descriptor(&self, log_id: LogId, object: Object) -> Result<StoredDescriptor> {
        let key = keys::format_descriptor_key(log_id);
        let descriptor =
            decode_object(&key, &object.bytes).map_err(|error| EngineError::from_format_error(&key, error))?;
        Ok(self.observe_descriptor(log_id, descriptor, object.etag))
    }

    async fn get_object(&self, class: Class, key: &str, copy_count: usize) -> Option<Object> {
        let start_read = |copy_count| self.store.get_hedged(class.into(), key, None, copy_count);
        if class != Class::Commit {
            return start_read(copy_count).await;
        }
        let mut reads = FuturesUnordered::from_iter([start_read(copy_count)]);
        for delay in COMMIT_HEDGE_DELAYS {
            match timeout(delay, reads.select_next_some()).await {
                Ok(object) => return object,
                Err(_) => reads.push(start_read(1)),
            }
        }
        reads.select_next_some().await
    }

    /// For the reads of a start, which the guests of a crashed daemon wait for.
    async fn get_hedged_object(&self, key: &str) -> Option<Object> {
        self.get_object(Class::Control, key, self.hedges.choose_copy_count(Class::Control, 0)).await
    }

    pub async fn read_descriptor(&self, class: Class, log_id: LogId) -> Result<StoredDescriptor> {
        self.read_hedged_descriptor(class, log_id, self.hedges.choose_copy_count(class, 0)).await
    }

    /// Like [`Self::read_descriptor`] in [`Class::Recovery`], but joins a read that is in flight. The result may thus have been
    /// replaced before this call.
    pub async fn read_shared_descriptor(self: &Arc<Self>, log_id: LogId) -> Result<StoredDescriptor> {
        let read = {
            let mut reads = self.shared_reads.lock();
            reads.retain(|_, read| read.upgrade().is_some_and(|read| read.peek().is_none()));
            reads.get(&log_id).and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let descriptors = self.clone();
                let read = async move { descriptors.read_descriptor(Class::Recovery, log_id).await }.boxed().shared();
                reads.extend(read.downgrade().map(|weak| (log_id, weak)));
                read
            })
        };
        read.await
    }

    pub async fn has_descriptor(&self, log_id: LogId) -> bool {
        self.store.get(Class::Control.into(), &keys::format_descriptor_key(log_id), None).await.is_some()
    }

    /// Sends `copy_count` identical requests. Repeats a read whose response cannot be decoded, since that may have been
    /// corrupted in transit.
    pub async fn read_hedged_descriptor(
        &self,
        class: Class,
        log_id: LogId,
        copy_count: usize,
    ) -> Result<StoredDescriptor> {
        let key = &keys::format_descriptor_key(log_id);
        let read =
            || async move { self.get_object(class, key, copy_count).await.map(|object| (object.etag, object.bytes)) };
        let is_intact = |object: &Option<(ETag, Bytes)>| {
            object.as_ref().is_none_or(|(_, bytes)| decode_object::<LogDescriptor>(key, bytes).is_ok())
        };
        let object = read_until_confirmed(read, is_intact).await;
        let (etag, bytes) = object.ok_or_else(|| EngineError::from_missing_object(key))?;
        self.decode_descriptor(log_id, Object { etag, bytes })
    }

    /// Logs and skips a missing or damaged descriptor, so that it fails no listing.
    pub async fn read_listed_descriptor(&self, log_id: LogId) -> Result<Option<StoredDescriptor>> {
        match self.read_descriptor(Class::Control, log_id).await {
            Err(error @ EngineError::Damaged(_)) => {
                tracing::warn!(log = %log_id, %error, "leaving a log out of the list of hosts");
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Reads the descriptor again. An unchanged version keeps the time at which it was first seen.
    pub async fn refresh_descriptor(&self, class: Class, previous: StoredDescriptor) -> Result<StoredDescriptor> {
        let current = self.read_descriptor(class, previous.log_id).await?;
        Ok(if current.etag == previous.etag { previous } else { current })
    }

    /// Creates a descriptor under a new random id, and lists it among the hosts.
    pub async fn create_descriptor(&self, descriptor: LogDescriptor) -> StoredDescriptor {
        loop {
            let random_id: LogId = self.environment.generate_id();
            let log_id = descriptor.zone.as_ref().map_or(random_id, |zone| random_id.with_zone(zone));
            let key = keys::format_descriptor_key(log_id);
            let body = vec![encode_object(&key, &descriptor)];
            if let WriteOutcome::Written(etag) = self.store.create(Class::Recovery.into(), &key, body).await {
                self.created_log_ids.lock().insert(log_id);
                let marker_key = keys::format_log_marker_key(log_id);
                let (marker, class) = (encode_object(&marker_key, &Marker), Class::Recovery);
                let copy_count = self.hedges.choose_write_copy_count(class, &marker_key, 0);
                self.store.put_immutable_hedged(class.into(), &marker_key, marker, copy_count).await;
                return self.observe_descriptor(log_id, descriptor, etag);
            }
        }
    }

    /// Stores `descriptor` if repeated reads find that of `log_id` missing or damaged. Returns whether it did.
    pub async fn replace_lost_descriptor(&self, log_id: LogId, descriptor: &LogDescriptor) -> bool {
        let (key, requester) = (keys::format_descriptor_key(log_id), Class::Control.into());
        let read = || async { self.store.get(requester, &key, None).await.map(|object| (object.etag, object.bytes)) };
        let is_intact = |object: &Option<(ETag, Bytes)>| {
            object.clone().is_some_and(|(etag, bytes)| {
                !matches!(self.decode_descriptor(log_id, Object { etag, bytes }), Err(EngineError::Damaged(_)))
            })
        };
        let outcome = match read_until_confirmed(read, is_intact).await {
            object if is_intact(&object) => return false,
            Some((etag, _)) => self.store.swap(requester, &key, &etag, encode_object(&key, descriptor)).await,
            None => self.store.create(requester, &key, vec![encode_object(&key, descriptor)]).await,
        };
        matches!(outcome, WriteOutcome::Written(_))
    }

    /// Replaces the version `current` by `descriptor`.
    pub async fn swap_descriptor(
        &self,
        class: Class,
        current: &StoredDescriptor,
        mut descriptor: LogDescriptor,
    ) -> Result<DescriptorWrite> {
        let (log_id, key) = (current.log_id, keys::format_descriptor_key(current.log_id));
        protocol::descriptor::prepare_swap(&current.descriptor, &mut descriptor, self.environment.generate_random())
            .map_err(|violation| violation.report(&*self.environment, &key, &current.descriptor, &descriptor))?;
        let body = encode_object(&key, &descriptor);
        // Wakes wait for the first claim and for the last swap of a takeover.
        let has_new_state = current.descriptor.state != descriptor.state;
        let copy_count =
            if has_new_state { self.hedges.choose_write_copy_count(class, &key, body.len() as u64) } else { 1 };
        let requester = if class.is_operation() { Requester::LOG_METADATA } else { class.into() };
        match self.store.swap_hedged(requester, &key, &current.etag, body, copy_count).await.0 {
            WriteOutcome::Written(etag) => {
                if has_new_state && descriptor.state == LogState::Sealing {
                    self.record_takeover(log_id);
                }
                Ok(DescriptorWrite::Written(self.observe_descriptor(log_id, descriptor, etag)))
            }
            WriteOutcome::Conflict(object) => match self.decode_descriptor(log_id, object) {
                Ok(current) => Ok(DescriptorWrite::Conflict(current)),
                Err(_) => self.read_descriptor(class, log_id).await.map(DescriptorWrite::Conflict),
            },
            WriteOutcome::Missing => Err(EngineError::from_missing_object(&key)),
        }
    }

    /// Adds another process's `log_id` to [`Self::list_takeovers`]. That is only displayed, so no takeover waits for it.
    fn record_takeover(&self, log_id: LogId) {
        if !self.created_log_ids.lock().contains(&log_id) {
            let key = keys::format_takeover_marker_key(self.environment.get_unix_time().as_secs(), log_id);
            let store = self.store.clone();
            self.environment.spawn(async move {
                store.put_immutable(Class::Control.into(), &key, encode_object(&key, &Marker)).await;
            });
        }
    }

    /// Returns the Unix second and the log of each takeover that began within `max_age`, oldest first.
    pub async fn list_takeovers(&self, max_age: Duration) -> Vec<(u64, LogId)> {
        let start = self.environment.get_unix_time().saturating_sub(max_age).as_secs();
        let after = keys::format_takeover_marker_key(start, 0.into());
        let markers = self.store.list_all(Class::Control.into(), keys::TAKEOVER_MARKERS_PREFIX, Some(&after)).await;
        markers.iter().filter_map(|marker| keys::parse_takeover_marker_key(&marker.key)).collect()
    }

    /// Records that a later process of the host of `log_id` has stopped gracefully.
    pub async fn create_superseded_marker(&self, log_id: LogId) {
        let key = format_superseded_marker_key(log_id);
        self.store.put_immutable(Class::Control.into(), &key, encode_object(&key, &Marker)).await;
    }

    pub async fn has_superseded_marker(&self, log_id: LogId) -> bool {
        self.store.get(Class::Control.into(), &format_superseded_marker_key(log_id), None).await.is_some()
    }

    /// Records that logs of this bucket may have the long lease of log servers, which a lost descriptor no longer shows.
    pub async fn create_log_server_marker(&self) {
        let key = LOG_SERVER_MARKER_KEY;
        self.store.put_immutable(Class::Control.into(), key, encode_object(key, &Marker)).await;
    }

    pub async fn has_log_server_marker(&self) -> bool {
        self.get_hedged_object(LOG_SERVER_MARKER_KEY).await.is_some()
    }

    pub async fn read_cordon(&self, host_name: &str) -> bool {
        let (key, marker_key) = (keys::format_cordon_key(host_name), keys::format_cordon_marker_key(host_name));
        let (object, marker) = futures::join!(self.get_hedged_object(&key), self.get_hedged_object(&marker_key));
        // Releases before 0.4.0 stored only the marker.
        let state = object.and_then(|object| decode_object::<CordonState>(&key, &object.bytes).ok());
        state.map_or(marker.is_some(), |state| state.is_set)
    }

    /// The state is only swapped, so no late request changes it.
    pub async fn write_cordon(&self, host_name: &str, is_set: bool) {
        let key = keys::format_cordon_key(host_name);
        let requester = Class::Control.into();
        let body = encode_object(&key, &CordonState { is_set, nonce: self.environment.generate_random() });
        loop {
            let outcome = match self.store.get(requester, &key, None).await {
                Some(object) => self.store.swap(requester, &key, &object.etag, body.clone()).await,
                None => self.store.create(requester, &key, vec![body.clone()]).await,
            };
            if matches!(outcome, WriteOutcome::Written(_)) {
                break;
            }
        }
    }

    /// Lists the logs that have not been recovered and cleaned up, in order of id.
    pub async fn list_logs(&self, class: Class) -> Vec<LogId> {
        let markers = self.store.list_all(class.into(), keys::LOG_MARKERS_PREFIX, None).await;
        self.hedges.set_host_count(markers.len());
        markers.iter().filter_map(|marker| keys::parse_log_marker_key(&marker.key)).collect()
    }
}
