//! Which formats the bucket may contain.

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
    /// The bucket has no indexes, and its heads have the versions of release 0.4.0.
    #[default]
    Compatible,
    /// Heads are written with version 5, and the migrations run.
    FinalizingFormat5,
    /// Every host was at least `FinalizingFormat5` before the migrations began, and they have finished.
    Format5,
    /// No host of release 0.5.0 can start, and descriptors are written with version 6.
    FinalizingFormat6,
    /// Every active log had a descriptor of version 6, and no log of release 0.5.0 was left to recover.
    Format6,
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

    /// Returns whether this host has seen that the bucket has its indexes and its GC queue.
    pub fn has_format_5(&self) -> bool {
        self.get_known_stage() >= FormatStage::Format5
    }

    /// Returns whether this host has seen that it may write what release 0.5.0 would misread.
    pub fn has_format_6(&self) -> bool {
        self.get_known_stage() == FormatStage::Format6
    }

    /// Returns the flags that this host publishes in its descriptor.
    pub fn get_features(&self) -> Features {
        let stage = self.get_known_stage();
        let mut features = Features::READS_FORMAT_5 | Features::WRITES_TENANT_MARKERS | Features::READS_FORMAT_6;
        features.set(Features::WRITES_FORMAT_5, stage >= FormatStage::FinalizingFormat5);
        features.set(Features::WRITES_FORMAT_6, stage >= FormatStage::FinalizingFormat6);
        features
    }

    /// Returns whether a host with `features` cannot read the descriptors that this host writes.
    pub fn is_excluded(&self, features: Features) -> bool {
        let is_format_6_written = self.get_known_stage() >= FormatStage::FinalizingFormat6;
        !features.contains(if is_format_6_written { Features::READS_FORMAT_6 } else { Features::READS_FORMAT_5 })
    }

    /// Like [`Self::has_format_5`], but sends a GET before it returns false.
    pub async fn confirm_format_5(&self) -> Result<bool> {
        Ok(self.has_format_5() || self.read_stage().await? >= FormatStage::Format5)
    }

    /// Like [`Self::has_format_6`], but sends a GET before it returns false.
    pub async fn confirm_format_6(&self) -> Result<bool> {
        Ok(self.has_format_6() || self.read_stage().await? == FormatStage::Format6)
    }

    /// Fails unless the bucket has format 5. `feature` is the subject of the error, such as "a backup".
    pub async fn require_format_5(&self, feature: &str) -> Result<()> {
        if self.confirm_format_5().await? {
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
        let is_finalized = matches!(stage, FormatStage::Format5 | FormatStage::Format6);
        let body = encode_object(key, &BucketFormat { is_finalized, is_format_6: stage > FormatStage::Format5 });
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

    /// Returns once the bucket has format 6, or that of a later release.
    pub async fn poll_until_finalized(self: Arc<Self>) {
        while self.confirm_format_6().await == Ok(false) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// A damaged object still shows that a finalization has begun, and the next one replaces it.
fn decode_stage(bytes: &[u8]) -> Result<FormatStage> {
    match decode_object(keys::BUCKET_FORMAT_KEY, bytes) {
        Ok(BucketFormat { is_finalized: true, is_format_6: true }) => Ok(FormatStage::Format6),
        Ok(BucketFormat { is_finalized: false, is_format_6: true }) => Ok(FormatStage::FinalizingFormat6),
        Ok(BucketFormat { is_finalized: true, is_format_6: false }) => Ok(FormatStage::Format5),
        Err(error @ FormatError::UnsupportedVersion { .. }) => {
            Err(EngineError::from_format_error(keys::BUCKET_FORMAT_KEY, error))
        }
        Ok(_) | Err(_) => Ok(FormatStage::FinalizingFormat5),
    }
}
