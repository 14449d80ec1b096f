//! Whether the bucket may contain format 5.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_format::{BucketFormat, Features, FormatError, decode_object, encode_object, keys};
use wakedisk_store::{Class, Store, WriteOutcome};

use crate::error::{EngineError, Result};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A bucket only moves to later stages.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FormatStage {
    /// Hosts of release 0.4.0 may run, so every object has a version that they read.
    #[default]
    Compatible,
    /// Heads and descriptors are written with version 5, and the migrations run.
    Finalizing,
    /// Every host was at least `Finalizing` before the migrations began, and they have finished.
    Finalized,
}

pub(crate) struct FormatGate {
    store: Arc<Store>,
    known_stage: Mutex<FormatStage>,
}

impl FormatGate {
    pub fn new(store: Arc<Store>) -> Arc<Self> {
        Arc::new(Self { store, known_stage: Mutex::default() })
    }

    /// Returns the latest stage that this host has seen, without a request. The bucket may be in a later one.
    pub fn get_known_stage(&self) -> FormatStage {
        *self.known_stage.lock()
    }

    /// Returns the flags that this host publishes in its descriptor.
    pub fn get_features(&self) -> Features {
        match self.get_known_stage() {
            FormatStage::Compatible => Features::READS_FORMAT_5 | Features::WRITES_TENANT_MARKERS,
            _ => Features::READS_FORMAT_5 | Features::WRITES_TENANT_MARKERS | Features::WRITES_FORMAT_5,
        }
    }

    /// Returns whether a host with `features` cannot read the heads that this host writes.
    pub fn is_excluded(&self, features: Features) -> bool {
        self.get_known_stage() > FormatStage::Compatible && !features.contains(Features::READS_FORMAT_5)
    }

    /// Sends a GET unless the bucket is known to be finalized.
    pub async fn is_finalized(&self) -> Result<bool> {
        Ok(self.get_known_stage() == FormatStage::Finalized || self.read_stage().await? == FormatStage::Finalized)
    }

    /// Fails unless the bucket is finalized. `feature` is the subject of the error, such as "a backup".
    pub async fn require_finalized(&self, feature: &str) -> Result<()> {
        if self.is_finalized().await? {
            return Ok(());
        }
        Err(EngineError::Conflict(format!(
            "{feature} needs format 5, which this bucket does not use yet: upgrade every host, then run `wakedisk finalize`"
        )))
    }

    /// Returns the stage that the bucket has now.
    pub async fn read_stage(&self) -> Result<FormatStage> {
        self.read_hedged_stage(1).await
    }

    /// Like [`Self::read_stage`], with `copy_count` identical requests.
    pub async fn read_hedged_stage(&self, copy_count: usize) -> Result<FormatStage> {
        let object = self.store.get_hedged(Class::Control.into(), keys::BUCKET_FORMAT_KEY, None, copy_count).await;
        let stage = object.map_or(Ok(FormatStage::Compatible), |object| decode_stage(&object.bytes))?;
        Ok(self.record_stage(stage))
    }

    fn record_stage(&self, stage: FormatStage) -> FormatStage {
        let mut known_stage = self.known_stage.lock();
        *known_stage = stage.max(*known_stage);
        stage
    }

    /// Moves the bucket to `stage`, unless it is in that or a later one.
    pub async fn advance_stage(&self, stage: FormatStage) -> Result<()> {
        let (key, requester) = (keys::BUCKET_FORMAT_KEY, Class::Control.into());
        let body = encode_object(key, &BucketFormat { is_finalized: stage == FormatStage::Finalized });
        loop {
            let outcome = match self.store.get(requester, key, None).await {
                Some(object) if self.record_stage(decode_stage(&object.bytes)?) >= stage => return Ok(()),
                Some(object) => self.store.swap(requester, key, &object.etag, body.clone()).await,
                None => self.store.create(requester, key, vec![body.clone()]).await,
            };
            if matches!(outcome, WriteOutcome::Written(_)) {
                self.record_stage(stage);
                return Ok(());
            }
        }
    }

    /// Returns whether no host has ever used the bucket. Neither heads nor descriptors are ever deleted.
    pub async fn is_bucket_new(&self) -> bool {
        let is_empty = async |prefix| {
            let page = self.store.list_page(Class::Control.into(), prefix, None, 1).await;
            page.objects.is_empty() && !page.is_truncated
        };
        futures::join!(is_empty(keys::HEADS_PREFIX), is_empty(keys::LOGS_PREFIX)) == (true, true)
    }

    /// Returns once the bucket is finalized, or has the format of a later release.
    pub async fn poll_until_finalized(self: Arc<Self>) {
        while self.is_finalized().await == Ok(false) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// A damaged object still shows that a finalization has begun, and the next one replaces it.
fn decode_stage(bytes: &[u8]) -> Result<FormatStage> {
    match decode_object(keys::BUCKET_FORMAT_KEY, bytes) {
        Ok(BucketFormat { is_finalized: true }) => Ok(FormatStage::Finalized),
        Err(error @ FormatError::UnsupportedVersion { .. }) => {
            Err(EngineError::from_format_error(keys::BUCKET_FORMAT_KEY, error))
        }
        Ok(_) | Err(_) => Ok(FormatStage::Finalizing),
    }
}
