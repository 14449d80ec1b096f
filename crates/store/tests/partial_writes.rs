//! Conditional writes on a store that crashes during a PUT and keeps the version on half of its drives, as MinIO can.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use wakedisk_store::{
    Backend, Class, ETag, ListPage, Object, PutCondition, Store, StoreError, SystemEnvironment, WriteOutcome,
};

fn create_object(bytes: Bytes) -> Object {
    Object { etag: ETag(format!("{:x}", md5::compute(&bytes))), bytes }
}

/// Has one key. Its first PUT fails, and leaves `partial_body` as a version that conditions always see.
struct CrashingBackend {
    partial_body: Bytes,
    is_partial_version_readable: bool,
    state: Mutex<KeyState>,
}

#[derive(Default)]
struct KeyState {
    durable_body: Option<Bytes>,
    has_partial_version: bool,
    put_count: usize,
}

#[async_trait::async_trait]
impl Backend for CrashingBackend {
    async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<Object, StoreError> {
        let state = self.state.lock();
        let partial_body = Some(&self.partial_body).filter(|_| state.has_partial_version);
        let body = partial_body.filter(|_| self.is_partial_version_readable).or(state.durable_body.as_ref());
        body.cloned().map(create_object).ok_or(StoreError::NotFound)
    }

    async fn put(&self, _: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        let mut state = self.state.lock();
        state.put_count += 1;
        if state.put_count == 1 {
            state.has_partial_version = true;
            return Err(StoreError::Unavailable("connection reset".to_owned()));
        }
        assert!(state.has_partial_version, "PUT after a successful PUT");
        let partial_etag = create_object(self.partial_body.clone()).etag;
        if condition != PutCondition::None && condition != PutCondition::Matches(partial_etag) {
            return Err(StoreError::PreconditionFailed);
        }
        let body = Bytes::from(body.concat());
        (state.durable_body, state.has_partial_version) = (Some(body.clone()), false);
        Ok(create_object(body).etag)
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<ListPage, StoreError> {
        panic!("unexpected LIST")
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        panic!("unexpected DELETE")
    }
}

/// Swaps `old_body` for "new", or creates "new". Returns the outcome, if any within a minute, and the durable body.
async fn write_across_crash(
    old_body: Option<&'static str>,
    partial_body: &'static str,
    is_partial_version_readable: bool,
) -> (Option<WriteOutcome>, Option<Bytes>) {
    let state = Mutex::new(KeyState { durable_body: old_body.map(Bytes::from), ..KeyState::default() });
    let backend = Arc::new(CrashingBackend { partial_body: partial_body.into(), is_partial_version_readable, state });
    let (store, requester) = (Store::new(backend.clone(), Arc::new(SystemEnvironment::new())), Class::Commit.into());
    let write = async {
        match old_body {
            Some(body) => store.swap(requester, "key", &create_object(body.into()).etag, "new".into()).await,
            None => store.create(requester, "key", vec!["n".into(), "ew".into()]).await,
        }
    };
    let outcome = tokio::time::timeout(Duration::from_secs(60), write).await.ok();
    (outcome, backend.state.lock().durable_body.clone())
}

async fn check_own_version_becomes_durable(is_partial_version_readable: bool) {
    let expected = create_object("new".into());
    for old_body in [None, Some("old")] {
        let (outcome, durable_body) = write_across_crash(old_body, "new", is_partial_version_readable).await;
        let is_written = matches!(&outcome, Some(WriteOutcome::Written(etag)) if *etag == expected.etag);
        assert!(is_written, "old_body={old_body:?} outcome={outcome:?}");
        assert_eq!(durable_body.as_ref(), Some(&expected.bytes), "old_body={old_body:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn rewrites_own_partial_version_that_gets_omit() {
    check_own_version_becomes_durable(false).await;
}

#[tokio::test(start_paused = true)]
async fn rewrites_own_partial_version_that_a_get_returns() {
    check_own_version_becomes_durable(true).await;
}

#[tokio::test(start_paused = true)]
async fn never_replaces_partial_version_of_another_writer() {
    for (old_body, is_readable) in [(None, false), (None, true), (Some("old"), false), (Some("old"), true)] {
        let (outcome, durable_body) = write_across_crash(old_body, "other", is_readable).await;
        let is_expected =
            if is_readable { matches!(outcome, Some(WriteOutcome::Conflict(_))) } else { outcome.is_none() };
        assert!(is_expected, "old_body={old_body:?} is_readable={is_readable} outcome={outcome:?}");
        assert_eq!(durable_body, old_body.map(Bytes::from));
    }
}

#[tokio::test(start_paused = true)]
async fn hedged_write_rewrites_its_own_partial_version() {
    let state = Mutex::default();
    let backend = Arc::new(CrashingBackend { partial_body: "new".into(), is_partial_version_readable: true, state });
    let store = Arc::new(Store::new(backend.clone(), Arc::new(wakedisk_test_support::Process::new(0))));
    let outcome = store.create_hedged(Class::Control.into(), "key", "new".into(), 3).await;
    assert!(matches!(outcome, WriteOutcome::Written(_)), "outcome={outcome:?}");
    assert_eq!(backend.state.lock().durable_body, Some("new".into()));
}
