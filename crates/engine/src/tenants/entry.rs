//! What a host knows about one tenant: the last answers for its marker and its record, and the keys that follow from them.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use wakedisk_format::{KeyId, SecretKey, TenantMarker, TenantName, TenantRecord, TenantState};

use super::binding::BoundStores;
use super::disk_keys::TenantKeys;
use super::markers::{add_key, require_record, resolve_state};
use crate::error::{EngineError, Result};

/// Unused keys are erased this long after the last attempt to read the record. They are not polled, so they must not outlast
/// the 30 s within which a host notices `disable`.
const IDLE_TIMEOUT: Duration = Duration::from_secs(25);

/// The answer to one read.
struct Reading<T> {
    sent_at: Instant,
    value: Result<Option<T>>,
}

pub(super) struct EntryState {
    marker: Option<Reading<TenantMarker>>,
    record: Option<Reading<TenantRecord>>,
    /// When the earlier of the two reads was sent, and whether they allow new operations.
    pub answer: Option<(Instant, Result<()>)>,
    /// After an answer that allows no operation, it stays only while something else holds it.
    pub keys: Option<Arc<TenantKeys>>,
    /// Unknown after a hand-over, until the key store answers.
    pub is_shared: Option<bool>,
    /// The id that a head has for the tenant. A record with it is this cluster's, whatever key store has it.
    pub known_id: Option<KeyId>,
    /// When the last refresh began that had to send a request.
    pub attempted_at: Instant,
}

/// What must happen before the readings yield an answer.
enum Step {
    Finish(Result<()>),
    /// The record does not match the marker, which may have been written after the record was read.
    RereadRecord(EngineError),
    RecordActiveKey(TenantRecord, Vec<Arc<SecretKey>>),
}

pub(super) struct Entry {
    pub name: TenantName,
    pub state: Mutex<EntryState>,
    /// These let concurrent operations share one read, and order the answers.
    marker_lock: tokio::sync::Mutex<()>,
    record_lock: tokio::sync::Mutex<()>,
}

fn describe_unusable_tenant(name: &TenantName, state: TenantState) -> String {
    match state {
        TenantState::Destroyed => format!("tenant {name} is destroyed, so its disks can only be purged"),
        _ => format!("tenant {name} is disabled: `wakedisk tenant enable {name}` makes its disks usable again"),
    }
}

fn get_value<T>(reading: &Option<Reading<T>>) -> Option<&T> {
    reading.as_ref()?.value.as_ref().ok()?.as_ref()
}

fn is_fresh<T>(reading: &Option<Reading<T>>, start: Instant, max_age: Duration) -> bool {
    reading.as_ref().is_some_and(|reading| reading.sent_at + max_age >= start)
}

impl EntryState {
    pub fn is_in_use(&self) -> bool {
        self.keys.as_ref().is_some_and(|keys| Arc::strong_count(keys) > 1)
    }

    pub fn drop_unusable_keys(&mut self) {
        if !self.is_in_use() && matches!(self.answer, Some((_, Err(_)))) {
            self.keys = None;
        }
    }

    pub fn drop_expired_keys(&mut self) {
        if !self.is_in_use() && self.attempted_at.elapsed() >= IDLE_TIMEOUT {
            (self.keys, self.answer) = (None, None);
        }
    }

    /// Returns why the tenant's disks must sleep. Either reading suffices for that.
    fn find_revocation(&self, name: &TenantName) -> Option<String> {
        let marker = get_value(&self.marker);
        let is_same_tenant =
            |record: &&TenantRecord| marker.and_then(|marker| marker.id).is_none_or(|id| id == record.id);
        let state = match get_value(&self.record).filter(is_same_tenant) {
            Some(record) => resolve_state(marker, record),
            None => marker?.get_state(),
        };
        (state != TenantState::Enabled).then(|| describe_unusable_tenant(name, state))
    }

    /// A missing, outdated or unreadable record stops no awake disk.
    fn set_answer(&mut self, name: &TenantName, read_at: Instant, answer: Result<()>) {
        if let Err(error) = &answer
            && self.is_in_use()
            && self.answer.as_ref().is_none_or(|(_, previous)| *previous != answer)
        {
            tracing::warn!(tenant = %name, %error, "the key of a tenant in use is unavailable");
        }
        if let Some(keys) = &self.keys {
            keys.status.send_modify(|status| {
                status.revocation = self.find_revocation(name);
                if answer.is_ok() || status.revocation.is_some() {
                    status.read_at = Some(read_at);
                }
            });
        }
        self.answer = Some((read_at, answer));
        self.drop_unusable_keys();
    }

    /// Applies a `disable` or `destroy` although one of the two stores has not answered.
    pub fn apply_revocation(&mut self, name: &TenantName) {
        let times =
            [self.marker.as_ref().map(|marker| marker.sent_at), self.record.as_ref().map(|record| record.sent_at)];
        if let (Some(cause), Some(read_at)) = (self.find_revocation(name), times.into_iter().flatten().min()) {
            self.set_answer(name, read_at, Err(EngineError::KeyUnavailable(cause)));
        }
    }

    /// Takes the keys from the record, if the marker has recorded the active one.
    fn load_keys(&mut self, stores: &BoundStores, name: &TenantName) -> Result<Step> {
        if let Some(cause) = self.find_revocation(name) {
            return Err(EngineError::KeyUnavailable(cause));
        }
        let (marker, record) = self.marker.as_ref().zip(self.record.as_ref()).expect("both reads were answered");
        let (marker, record) = (marker.value.clone()?, record.value.clone()?);
        let unwrap_keys = |record| Ok((stores.unwrap_current_keys(name, marker.as_ref(), &record)?, record));
        let (keys, record) = match require_record(name, marker.as_ref(), record).and_then(unwrap_keys) {
            Err(error @ EngineError::KeyUnavailable(_)) => return Ok(Step::RereadRecord(error)),
            result => result?,
        };
        if let Some(known) = self.keys.as_ref().filter(|known| known.id != record.id && self.is_in_use()) {
            let message = format!("tenant {name} has the id {} in the key store, expected {}", record.id, known.id);
            return Err(EngineError::KeyUnavailable(message));
        }
        // Rule `RecordKeyBeforeUse`.
        if marker.as_ref() != Some(&add_key(marker.clone(), &record, &keys, record.active_key_index)) {
            return Ok(Step::RecordActiveKey(record, keys));
        }
        match &self.keys {
            Some(known) if known.id == record.id => known.add_keys(keys, record.active_key_index as usize),
            _ => self.keys = Some(TenantKeys::new(name.clone(), keys, record.active_key_index as usize)),
        }
        self.is_shared = Some(record.is_shared);
        Ok(Step::Finish(Ok(())))
    }
}

impl Entry {
    pub fn new(name: TenantName) -> Self {
        let (marker, record, answer, keys, is_shared, known_id) = Default::default();
        let state = EntryState { marker, record, answer, keys, is_shared, known_id, attempted_at: Instant::now() };
        Self { name, state: state.into(), marker_lock: Default::default(), record_lock: Default::default() }
    }

    async fn read_marker(&self, stores: &BoundStores, max_age: Duration) {
        let start = Instant::now();
        let _guard = self.marker_lock.lock().await;
        if !is_fresh(&self.state.lock().marker, start, max_age) {
            let sent_at = Instant::now();
            let value = stores.read_marker(&self.name).await;
            self.state.lock().marker = Some(Reading { sent_at, value });
        }
    }

    /// Fails only if the key store has not answered within `limit`.
    async fn read_record(&self, stores: &BoundStores, max_age: Duration, limit: Duration) -> Result<()> {
        let start = Instant::now();
        if is_fresh(&self.state.lock().record, start, max_age) {
            return Ok(());
        }
        let describe_timeout = |_| EngineError::Store(format!("the key store has not answered within {limit:?}"));
        let _guard = timeout(limit, self.record_lock.lock()).await.map_err(describe_timeout)?;
        if !is_fresh(&self.state.lock().record, start, max_age) {
            let sent_at = Instant::now();
            match stores.key_store.read_tenant(&self.name, limit.saturating_sub(start.elapsed())).await {
                Err(error @ EngineError::Store(_)) => return Err(error),
                value => self.state.lock().record = Some(Reading { sent_at, value }),
            }
        }
        Ok(())
    }

    /// Turns the readings into an answer. Fails only if the key store has not answered, or the request has ended.
    async fn resolve_answer(&self, stores: &BoundStores, limit: Duration) -> Result<()> {
        let (name, mut is_record_newer, mut failure) = (&self.name, false, None);
        loop {
            let step = {
                let mut state = self.state.lock();
                let step = match (state.load_keys(stores, name), failure.take()) {
                    (Err(error), _) | (Ok(Step::RecordActiveKey(..)), Some(error)) => Step::Finish(Err(error)),
                    (Ok(Step::RereadRecord(error)), _) if is_record_newer => Step::Finish(Err(error)),
                    (Ok(step), _) => step,
                };
                if let (Step::Finish(answer), Some(marker), Some(record)) = (&step, &state.marker, &state.record) {
                    let read_at = marker.sent_at.min(record.sent_at);
                    state.set_answer(name, read_at, answer.clone());
                }
                step
            };
            match step {
                Step::Finish(_) => return Ok(()),
                Step::RereadRecord(_) => {
                    self.read_record(stores, Duration::ZERO, limit).await?;
                    is_record_newer = true;
                }
                Step::RecordActiveKey(record, keys) => {
                    let write_marker = async {
                        if self.state.lock().known_id != Some(record.id) {
                            stores.verify_binding(limit).await?;
                        }
                        let _guard = self.marker_lock.lock().await;
                        let sent_at = Instant::now();
                        let value = Ok(Some(stores.record_active_key(name, &record, &keys).await?));
                        self.state.lock().marker = Some(Reading { sent_at, value });
                        Ok(())
                    };
                    match write_marker.await {
                        Err(error @ (EngineError::Store(_) | EngineError::Expired)) => return Err(error),
                        result => failure = result.err(),
                    }
                }
            }
        }
    }

    /// Reads the marker and the record, unless reads that were sent at most `max_age` ago are answered first. Waits for the
    /// key store for `limit`, and for the main bucket as long as every operation does.
    pub async fn refresh_answer(&self, stores: &BoundStores, max_age: Duration, limit: Duration) -> Result<()> {
        let start = Instant::now();
        {
            let mut state = self.state.lock();
            if state.answer.as_ref().is_some_and(|(read_at, _)| *read_at + max_age >= start) {
                return Ok(());
            }
            state.drop_expired_keys();
            state.attempted_at = start;
        }
        let refresh = async {
            futures::join!(self.read_marker(stores, max_age), self.read_record(stores, max_age, limit)).1?;
            self.resolve_answer(stores, limit).await
        };
        refresh.boxed().await.inspect_err(|_| self.state.lock().apply_revocation(&self.name))
    }
}
