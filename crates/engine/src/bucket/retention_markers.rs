//! The markers that count for how long a recovered log's records have stayed in the log stores.

use std::collections::BTreeMap;
use std::time::Duration;

use wakedisk_format::{LogId, Marker, encode_object, keys};
use wakedisk_store::Class;

use super::SlotStore;

impl SlotStore {
    /// `elapsed` is rounded down to seconds.
    pub async fn create_retention_marker(&self, log_id: LogId, elapsed: Duration) {
        let key = keys::format_retention_marker_key(log_id, elapsed.as_secs());
        self.get_store().put_immutable(Class::Gc.into(), &key, encode_object(&key, &Marker)).await;
    }

    pub async fn list_retention_markers(&self) -> BTreeMap<LogId, Vec<Duration>> {
        let objects = self.get_store().list_all(Class::Gc.into(), keys::RETENTION_MARKERS_PREFIX, None).await;
        let mut markers = BTreeMap::<_, Vec<_>>::new();
        for (log_id, seconds) in objects.iter().filter_map(|object| keys::parse_retention_marker_key(&object.key)) {
            markers.entry(log_id).or_default().push(Duration::from_secs(seconds));
        }
        markers
    }

    /// Needs no precondition: without its markers, a log's records only stay longer.
    pub async fn delete_retention_markers(&self, log_id: LogId) {
        let markers = self.list_retention_markers().await.remove(&log_id).unwrap_or_default();
        let format_key = |elapsed: Duration| keys::format_retention_marker_key(log_id, elapsed.as_secs());
        self.deleter.delete_keys(Class::Gc.into(), &Vec::from_iter(markers.into_iter().map(format_key)), &[]).await;
    }
}
