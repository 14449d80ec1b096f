//! Labels: the user's own keys and values on a disk.

use std::collections::BTreeMap;

use wakedisk_format::{DiskName, DiskState, Head, Labels};

use super::DiskManager;
use super::release::ReleaseOptions;
use crate::bucket::SnapshotQuery;
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::protocol;

/// These bound the size of a head, which every checkpoint uploads and every listing reads.
const MAX_LABEL_COUNT: usize = 16;
const MAX_KEY_LENGTH: usize = 63;
const MAX_VALUE_LENGTH: usize = 128;

pub fn check_labels(labels: &Labels) -> Result<()> {
    let is_key_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._-/".contains(&byte);
    let describe_problem = |(key, value): (&String, &String)| {
        if !(1..=MAX_KEY_LENGTH).contains(&key.len()) || !key.bytes().all(is_key_byte) {
            return Some(format!(
                "label key {key:?} is not 1 to {MAX_KEY_LENGTH} letters, digits, '.', '_', '-' and '/'"
            ));
        }
        (value.len() > MAX_VALUE_LENGTH || value.chars().any(char::is_control))
            .then(|| format!("the value of label {key} exceeds {MAX_VALUE_LENGTH} bytes or has a control character"))
    };
    let problem = match labels.len() {
        0..=MAX_LABEL_COUNT => labels.iter().find_map(describe_problem),
        count => Some(format!("{count} labels exceed the limit of {MAX_LABEL_COUNT} on one disk")),
    };
    problem.map_or(Ok(()), |message| Err(EngineError::InvalidArgument(message)))
}

impl DiskManager {
    /// Sets the labels in `changes` that have a value, and removes the others. The disk sleeps or is awake on this host.
    pub async fn update_labels(&self, name: &DiskName, changes: BTreeMap<String, Option<String>>) -> Result<DiskInfo> {
        let disk_name = name.clone();
        let update = move |head: &mut Head| {
            if head.state != DiskState::Live {
                return Err(EngineError::from_missing_disk(&disk_name));
            }
            let mut labels = head.labels.clone();
            for (key, value) in changes.clone() {
                match value {
                    Some(value) => labels.insert(key, value),
                    None => labels.remove(&key),
                };
            }
            check_labels(&labels).map(|()| protocol::head::set_labels(head, labels))
        };
        let options =
            ReleaseOptions { is_repetition_unsafe: true, is_swap_required: true, ..ReleaseOptions::default() };
        let stored =
            self.run_exclusively(name, async move |manager, name| match manager.get_unpurged_disk(&name).await {
                Some(disk) => disk.edit_details(update).await,
                None => manager.edit_released_head(&name, options, &SnapshotQuery::NONE, update).await,
            });
        self.catalog.describe_disk(&stored.await?).await
    }
}
