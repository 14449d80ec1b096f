//! Creating disks.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use wakedisk_block::SECTOR_SIZE;
use wakedisk_format::{DiskKey, DiskName, DiskState, Head, Labels, MAX_DISK_SIZE};
use wakedisk_store::Class;

use super::{DiskManager, check_labels};
use crate::bucket::StoredHead;
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::protocol::head::Attachment;

/// An undelete of a release before 0.4.0 has no marker. A new head looks for those in this many incarnations before it.
const SEARCHED_INCARNATION_COUNT: u32 = 8;
/// A creation skips the source of an undelete that it cannot list or read within this time. GC then ends its undelete.
const OLDER_HEAD_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn check_disk_size(size: u64) -> Result<()> {
    let problem = match size {
        0 => "must be positive".to_owned(),
        _ if size > MAX_DISK_SIZE => format!("exceeds the limit of {} TiB", MAX_DISK_SIZE >> 40),
        _ if !size.is_multiple_of(SECTOR_SIZE) => format!("is not a multiple of {SECTOR_SIZE}"),
        _ => return Ok(()),
    };
    Err(EngineError::InvalidArgument(format!("size of {size} bytes {problem}")))
}

/// Returns `stored` as its creator wrote it, since other requests may have changed or deleted the disk before the store's
/// response arrived. The result only describes the disk, and must not be swapped.
pub(super) fn restore_first_version(mut stored: StoredHead, first_version: Head) -> StoredHead {
    stored.head = first_version;
    stored
}

/// The result of a request that creates a disk unless it exists.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Creation {
    pub disk: DiskInfo,
    pub already_existed: bool,
}

pub(super) enum NameState {
    Free { incarnation: u32 },
    Taken(Box<StoredHead>),
}

impl DiskManager {
    /// Creates an empty disk, or returns the existing one if it has the same size.
    pub async fn create_disk(&self, name: &DiskName, size: u64) -> Result<Creation> {
        self.create_labelled_disk(name, size, Labels::new()).await
    }

    /// Like [`Self::create_disk`]. An existing disk keeps its labels.
    pub async fn create_labelled_disk(&self, name: &DiskName, size: u64, labels: Labels) -> Result<Creation> {
        check_disk_size(size)?;
        check_labels(&labels)?;
        let mut head = self.build_empty_head(size);
        protocol::head::set_labels(&mut head, labels);
        let stored = self.claim_name(name, head.clone()).await?;
        if stored.head.id == head.id {
            return Ok(Creation { disk: DiskInfo::from(&restore_first_version(stored, head)), already_existed: false });
        } else if stored.head.size != size || stored.head.state != DiskState::Live {
            let message = format!("disk {name} already exists with a size of {} bytes", stored.head.size);
            return Err(EngineError::AlreadyExists(message));
        }
        self.complete_fork(&stored).await?;
        Ok(Creation { disk: self.describe_disk(&stored).await?, already_existed: true })
    }

    pub(super) fn build_empty_head(&self, size: u64) -> Head {
        let environment = &self.environment;
        let (nonce, created_at) = (environment.generate_random(), environment.get_unix_time().as_secs());
        protocol::head::create_disk(nonce, environment.generate_id(), environment.generate_id(), size, created_at)
    }

    pub(super) fn generate_attachment(&self) -> Attachment {
        Attachment { id: self.environment.generate_id(), wake_nonce: self.environment.generate_random() }
    }

    /// Creates `head` as the next incarnation of `name` if the name is free. Returns the head that has the name.
    /// An unfinished import does not keep its name, so that an interrupted one can be repeated.
    pub(super) async fn claim_name(&self, name: &DiskName, head: Head) -> Result<StoredHead> {
        let requester = Class::Control.into();
        loop {
            let newest = self.heads.list_newest_head(requester, name).await?;
            let incarnation = match self.free_name(newest.clone()).await? {
                NameState::Free { incarnation } => incarnation,
                NameState::Taken(stored) => return Ok(*stored),
            };
            let key = DiskKey { name: name.clone(), incarnation };
            let stored = self.create_next_head(newest, key, head.clone()).await?;
            if stored.head.state == DiskState::Live || stored.head.id == head.id {
                return Ok(stored);
            }
        }
    }

    /// Creates `head` at `key`, the incarnation after `previous`, and returns the head there. Ends the
    /// undeletes to `key`, whose outcome would be unknown if the head at `key` were damaged later.
    pub(super) async fn create_next_head(
        &self,
        previous: Option<StoredHead>,
        key: DiskKey,
        head: Head,
    ) -> Result<StoredHead> {
        let requester = Class::Control.into();
        let older_keys = (2..=SEARCHED_INCARNATION_COUNT)
            .filter_map(|distance| key.incarnation.checked_sub(distance))
            .map(|incarnation| DiskKey { name: key.name.clone(), incarnation });
        let older_keys: Vec<_> = older_keys.collect();
        let read_heads = |keys: Vec<DiskKey>| async move {
            join_all(keys.iter().map(|key| timeout(OLDER_HEAD_TIMEOUT, self.heads.read_head(requester, key)))).await
        };
        let read_marked_heads = async {
            let listing = timeout(OLDER_HEAD_TIMEOUT, self.heads.list_undelete_sources(requester, &key));
            let mut source_keys = listing.await.unwrap_or_default();
            source_keys.retain(|source_key| !older_keys.contains(source_key));
            read_heads(source_keys).await
        };
        let (write, older_heads, marked_heads) = futures::join!(
            self.heads.create_head(requester, key.clone(), head),
            read_heads(older_keys.clone()),
            read_marked_heads
        );
        let stored = write?.into_current();
        if protocol::soft_deletion::is_replacement_tombstone(&stored.head) {
            return Ok(stored);
        }
        // A damaged head of a possible source does not affect the creation.
        for source in older_heads.into_iter().chain(marked_heads).flatten().flatten().flatten().chain(previous) {
            if source.head.state != DiskState::SoftDeleted || source.head.destination.as_ref() != Some(&stored.key) {
                continue;
            }
            let mut head = source.head.clone();
            protocol::soft_deletion::end_undelete(&mut head, &stored.head);
            // The creation has taken effect, and GC repeats this swap.
            if let Err(error) = self.heads.swap_head(requester, &source, head).await {
                tracing::warn!(%error, disk = %source.key.name, "cannot record the outcome of an undelete");
            }
        }
        Ok(stored)
    }

    /// Cancels the import, if `newest`, the newest head of a name, is an unfinished one.
    pub(super) async fn free_name(&self, newest: Option<StoredHead>) -> Result<NameState> {
        let requester = Class::Control.into();
        let Some(newest) = newest else {
            return Ok(NameState::Free { incarnation: 0 });
        };
        let newest = self.cancel_import(requester, newest).await?;
        Ok(match newest.head.state {
            state if state.is_name_free() => NameState::Free { incarnation: newest.key.incarnation + 1 },
            _ => NameState::Taken(Box::new(newest)),
        })
    }
}
