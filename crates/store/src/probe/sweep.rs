//! Deletes the scratch keys of interrupted probes.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{PROBE_PREFIX, WRITTEN_KEYS};
use crate::{Class, Store};

/// Far longer than any probe.
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

impl Store {
    /// Deletes the scratch keys that are in two successive listings. Never returns.
    pub async fn sweep_probe_keys(&self) {
        let mut previous_keys = BTreeSet::new();
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let objects = self.list_all(Class::Gc.into(), PROBE_PREFIX, None).await;
            let keys = objects.into_iter().map(|object| object.key).filter(|key| is_probe_key(key));
            let (stale_keys, new_keys): (Vec<_>, Vec<_>) = keys.partition(|key| previous_keys.contains(key));
            self.delete(Class::Gc.into(), &stale_keys).await;
            previous_keys = new_keys.into_iter().collect();
        }
    }
}

/// Another application can have keys under the same prefix. The discovery of proofs names its keys by a digit.
fn is_probe_key(key: &str) -> bool {
    let segments = key.strip_prefix(PROBE_PREFIX).and_then(|suffix| suffix.split_once('/'));
    segments.is_some_and(|(id, name)| {
        let is_scratch_name = WRITTEN_KEYS.contains(&name) || matches!(name.as_bytes(), [b'0'..=b'3']);
        id.len() == 32 && id.bytes().all(|byte| byte.is_ascii_hexdigit()) && is_scratch_name
    })
}
