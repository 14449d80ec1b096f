//! Everything mutable about a disk, behind its one lock.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::Instant;
use wakedisk_format::{DiskName, ManifestRef, PackPosition};

use super::layers::Layers;
use crate::log::Log;
use crate::packs::manifest::Manifest;
use crate::prefetch::ReadTracker;

/// Changes only in the order of the variants. Only the checkpointer sets `Closed`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Phase {
    Open,
    /// New requests fail. Completed writes are being published, so waiting flushes still succeed.
    Closing,
    /// Every waiting and future request fails.
    Closed(CloseCause),
}

/// Keeps the content version of an open disk, once that has been compared.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    ReadWrite,
    /// A conditional sleep waits for the requests in flight. Writes fail.
    ReadOnly,
    /// The head may be released, so the log proves nothing about the disk. Every request waits for the next epoch.
    Paused,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum CloseCause {
    /// The head has every completed write, and no holder.
    Released,
    /// Another host has opened or changed the disk.
    Fenced,
    Damaged(String),
}

impl Phase {
    pub fn is_closed(&self) -> bool {
        matches!(self, Self::Closed(_))
    }

    /// Returns why new requests to the disk `name` fail, unless it is open.
    pub fn describe_failure(&self, name: &DiskName) -> Option<String> {
        match self {
            Self::Open => None,
            Self::Closing | Self::Closed(CloseCause::Released) => Some(format!("disk {name} was put to sleep")),
            Self::Closed(CloseCause::Fenced) => Some(format!("disk {name} was opened or changed by another host")),
            Self::Closed(CloseCause::Damaged(message)) => Some(message.clone()),
        }
    }
}

pub(super) struct State {
    pub phase: Phase,
    pub access: Access,
    /// The head may have `is_quiesced`, so no write completes. Only the checkpointer changes this.
    pub is_quiesced: bool,
    /// Counts the reports of clients that arrive or leave.
    pub client_change_count: u64,
    pub layers: Layers,
    /// The runs of the head's manifest, followed by the spilled runs.
    pub manifest: Arc<Manifest>,
    /// The log that the head names.
    pub log: Arc<Log>,
    pub checkpoint_generation: u64,
    /// When the oldest generation that no checkpoint has been requested for was committed.
    pub uncheckpointed_since: Option<Instant>,
    /// Whether a `Request::Checkpoint` is in the checkpointer's queue, which holds at most one.
    pub is_checkpoint_queued: bool,
    /// The same for `Request::Spill`.
    pub is_spill_queued: bool,
    /// See [`super::Disk::check_sleep_repeatable`].
    pub may_have_slept: bool,
    /// The moving average of the bytes that the previous flushes found in memory, empty ones included.
    pub mean_flush_bytes: u64,
    /// See [`super::Disk::keep_blocks_out_of_log`].
    pub are_blocks_logged: bool,
    /// Its epoch is the disk's current epoch.
    pub next_pack: PackPosition,
    /// The blocks that running read-modify-write requests have read.
    pub watched_blocks: BTreeMap<u64, WatchedBlock>,
    pub tracker: ReadTracker,
}

impl State {
    pub fn epoch(&self) -> u64 {
        self.next_pack.epoch
    }

    /// Returns the manifest of the newest checkpoint, which may be an interim one.
    pub fn get_checkpointed_manifest(&self) -> ManifestRef {
        let mut manifest = self.manifest.reference.clone();
        manifest.runs.truncate(manifest.runs.len() - self.layers.get_spilled_runs().len());
        manifest
    }

    /// Switches reads to the spilled runs on top of `published`. Returns the previous manifest.
    pub fn replace_manifest(&mut self, published: &ManifestRef) -> Arc<Manifest> {
        let runs = [&published.runs, self.layers.get_spilled_runs()].concat();
        let manifest = self.manifest.create_successor(ManifestRef { runs, ..*published });
        std::mem::replace(&mut self.manifest, manifest)
    }

    /// Returns the `limit` of the unflushed extents if there are any, and the head has every record. Rules
    /// `CollectUnflushedOnlyWithoutRecords` and `ProtectPendingPacks`.
    pub fn get_unflushed_limit(&self) -> Option<PackPosition> {
        (self.layers.has_staged_changes() && !self.layers.has_committed_changes())
            .then(|| self.layers.find_lowest_pending_pack().unwrap_or(self.next_pack))
    }

    pub fn allocate_pack(&mut self) -> PackPosition {
        let pack = self.next_pack;
        self.next_pack.sequence += 1;
        pack
    }
}

#[derive(Default)]
pub(super) struct WatchedBlock {
    pub watcher_count: usize,
    /// The writes to the block since `watcher_count` was last zero.
    pub write_count: u64,
}
