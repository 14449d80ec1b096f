//! The tenants of a campaign, one of which loses and regains its key.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};
use wakedisk_api::{ApiError, ErrorKind};
use wakedisk_dev_cluster::{KEY_STORE_BUCKET, MASTER_KEY_FILE_NAME, StoreAccess};
use wakedisk_format::{KEY_SIZE, format_tenant_key};
use wakedisk_store::{Backend, PutCondition, S3Backend, StoreError};

use super::record::RecordStream;
use super::store_faults::MAX_WRITE_DELAY_MILLISECONDS;

pub const VOLATILE_TENANT: &str = "volatile";
pub const TENANTS: [&str; 4] = [VOLATILE_TENANT, "stable-1", "stable-2", "stable-3"];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Every fifth disk is plaintext.
pub fn get_tenant(disk: u32) -> Option<&'static str> {
    TENANTS.get(disk as usize % (TENANTS.len() + 1)).copied()
}

/// Only an outage of the key store may affect another tenant than [`VOLATILE_TENANT`].
pub fn is_key_error_expected(disk: u32, error: &ApiError) -> bool {
    let is_outage = error.message.contains("cannot load the key of tenant");
    error.kind == ErrorKind::KeyUnavailable && get_tenant(disk).is_some_and(|name| is_outage || name == VOLATILE_TENANT)
}

/// Writes a master key that is the same on every machine with `token`.
pub fn write_master_key(directory: &Path, token: &str) -> Result<()> {
    let digits = String::from_iter(token.bytes().cycle().take(KEY_SIZE).map(|byte| format!("{byte:02x}")));
    let path = directory.join(MASTER_KEY_FILE_NAME);
    std::fs::write(&path, digits).with_context(|| format!("cannot write {}", path.display()))
}

/// The faults of the store also affect these requests.
async fn repeat_request<T, F: Future<Output = Result<T, StoreError>>>(send: impl Fn() -> F) -> T {
    loop {
        if let Ok(Ok(value)) = timeout(REQUEST_TIMEOUT, send()).await {
            return value;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub struct KeyFaults {
    backend: S3Backend,
    key: String,
    /// The intact record of [`VOLATILE_TENANT`], whose key is never rotated.
    record: Bytes,
}

impl KeyFaults {
    pub async fn connect(store: StoreAccess) -> Result<Self> {
        let backend = StoreAccess { url: format!("s3://{KEY_STORE_BUCKET}"), ..store }.connect()?;
        let key = format_tenant_key(&VOLATILE_TENANT.parse()?);
        Ok(Self { record: backend.get(&key, None).await?.bytes, backend, key })
    }

    async fn write_record(&self, bytes: Bytes) {
        repeat_request(|| self.backend.put(&self.key, vec![bytes.clone()], PutCondition::None)).await;
    }

    /// Restores the record now, and again once the store has applied every late write.
    pub async fn end_faults(&self) {
        self.write_record(self.record.clone()).await;
        sleep(Duration::from_millis(MAX_WRITE_DELAY_MILLISECONDS)).await;
        self.write_record(self.record.clone()).await;
    }

    /// Deletes or truncates the record for 3 to 15 s at a time. Never returns.
    pub async fn inject_faults(&self, stream: &RecordStream, mean_interval: Duration, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed.rotate_left(16));
        loop {
            sleep(mean_interval.mul_f64(random.random_range(0.5..3.0))).await;
            let (is_deleted, duration) = (random.random(), Duration::from_millis(random.random_range(3000..15_000)));
            let name = if is_deleted { "key_deletion" } else { "key_truncation" };
            tracing::info!(name, ?duration, "fault");
            stream.add_count(format!("fault_{name}"));
            match is_deleted {
                true => repeat_request(|| self.backend.delete(std::slice::from_ref(&self.key))).await,
                false => self.write_record(self.record.slice(..self.record.len() / 2)).await,
            }
            sleep(duration).await;
            self.write_record(self.record.clone()).await;
        }
    }
}
