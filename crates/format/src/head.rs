//! Heads: the one mutable object of each disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::schema::{HeadMessage, HeadPaddingMessage, Wire};
use crate::section::{append_section, decode_section};
use crate::{
    AttachmentId, Codec, DiskId, DiskKey, FINALIZED_VERSION, FormatError, Invariants, KeyId, LogId, ManifestRef,
    PackPosition, PagedSnapshots, PinId, SnapshotId, SnapshotName, TenantName, decode_object, encode_object,
    is_finalized_object,
};

/// A prime, so that no corrupted digit of a listed size yields a multiple. Every final tombstone of an earlier version is
/// smaller than twice this, and no live head is as small as this.
const LIVE_SIZE_DIVISOR: u64 = 61;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskState {
    Live,
    /// A tombstone. The name is free for its next incarnation.
    Deleted,
    /// An import or a [`Reservation`] holds the key. The name has no disk yet.
    Creating,
    /// The name is free, and the head keeps all its roots until it is undeleted or becomes a tombstone.
    SoftDeleted,
    /// The last version of a head that was undeleted. The disk's head is now at `destination`.
    Moved,
}

impl DiskState {
    /// Returns whether the name may have a later incarnation. Such a head never becomes live.
    pub fn is_name_free(self) -> bool {
        matches!(self, Self::Deleted | Self::SoftDeleted | Self::Moved)
    }
}

/// The request for which a head in state [`DiskState::Creating`] holds its key, unless that is an import.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Reservation {
    /// The head is empty. It gets the fork's size, content and parent as it becomes live.
    Fork,
    /// The head is a copy of the soft-deleted one at `source`, with its disk id and `swap_count`.
    Undelete { source: DiskKey },
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Snapshot {
    pub id: SnapshotId,
    /// Orders the snapshots of a disk, oldest first. Those that a fork has from its creation share 0.
    pub sequence: u64,
    /// `None` marks the snapshot as deleted, irreversibly. It stays a GC root until no pin claims it.
    pub name: Option<SnapshotName>,
    /// Unix seconds.
    pub created_at: u64,
    pub size: u64,
    pub generation: u64,
    pub manifest: ManifestRef,
    /// The manifest that compaction replaced by `manifest`. It stays a GC root until no pin claims the snapshot.
    pub previous_manifest: Option<ManifestRef>,
    /// `None` if a release before 0.3.0 created the snapshot.
    pub content_id: Option<ContentId>,
    /// The Unix second from which GC deletes the snapshot, once GC's own clock has also reached `expiry_clock_time`.
    pub expires_at: Option<u64>,
    /// The id of the [`GcClock`](crate::GcClock) to which `expiry_clock_time` refers. Releases before 0.6.0 drop both.
    pub expiry_clock_id: Option<u64>,
    pub expiry_clock_time: u64,
    /// That of its disk.
    pub fork_depth: u64,
}

impl Snapshot {
    /// A host with a wrong wall clock shifts both ends alike.
    pub fn get_lifetime(&self) -> Option<std::time::Duration> {
        self.expires_at.map(|expires_at| std::time::Duration::from_secs(expires_at.saturating_sub(self.created_at)))
    }

    /// Returns whether the snapshot has a manifest that only its pins can need.
    pub fn is_awaiting_release(&self) -> bool {
        self.name.is_none() || self.previous_manifest.is_some()
    }

    pub fn iter_manifests(&self) -> impl Iterator<Item = &ManifestRef> {
        self.previous_manifest.iter().chain([&self.manifest])
    }
}

/// The only fork of a deleted disk, which owns that disk's packs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Successor {
    pub key: DiskKey,
    pub disk_id: DiskId,
}

/// The snapshot that a fork was created from, and pins.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Parent {
    pub key: DiskKey,
    pub disk_id: DiskId,
    pub snapshot_id: SnapshotId,
}

/// The body of a claim on a snapshot.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Pin {
    /// The key at which the fork's head was created before this pin.
    Fork(DiskKey),
    /// Release 0.4.0 had not yet recorded that it created the fork's head at this key.
    PendingFork(DiskKey),
    /// Formats 2 and 3 do not record whether the fork's head was created at this key.
    UnmarkedFork(DiskKey),
    /// The same in format 1. Its owner never becomes a [`Successor`].
    Format1Fork(DiskKey),
    /// A running export rewrites its pin with a new `nonce`. GC releases a pin that stays unchanged.
    Export { nonce: u64 },
}

impl Pin {
    /// Returns `None` for the pin of an export.
    pub fn get_fork_key(&self) -> Option<&DiskKey> {
        match self {
            Self::Fork(key) | Self::PendingFork(key) | Self::UnmarkedFork(key) | Self::Format1Fork(key) => Some(key),
            Self::Export { .. } => None,
        }
    }

    pub fn is_pending(&self) -> bool {
        matches!(self, Self::PendingFork(_))
    }

    pub fn is_completed(&self) -> bool {
        matches!(self, Self::Fork(_))
    }
}

/// The host that has the disk open.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Holder {
    pub log_id: LogId,
    pub host_name: String,
    pub api_url: String,
    /// Unique among the disks and epochs of the log, or zero, as it is before release 0.4.0.
    pub number: u64,
}

/// How a holder stopped holding a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReleaseReason {
    Sleep,
    Suspension,
    /// Its log was sealed. Unlike the others, this may have discarded writes that were not flushed.
    Takeover,
}

/// The last holder to have released a disk. It is only displayed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LastHolder {
    pub holder: Holder,
    pub attachment_id: AttachmentId,
    pub reason: ReleaseReason,
    /// An operator has released the disk from a log that could not be recovered. Release 0.5.0 drops this.
    pub has_discarded_flushes: bool,
}

/// Identifies the bytes of a disk. A head's `generation` never decreases, and every published write and every restore
/// raises it, so two heads of one bucket with equal `disk_id`, `generation` and `size` have equal content.
/// `content_nonce` extends that to copies of the bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ContentId {
    pub disk_id: DiskId,
    pub generation: u64,
    pub size: u64,
    pub content_nonce: u64,
}

/// The content of the snapshot that a fork or restore gave to a disk in `generation`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct InheritedContent {
    pub generation: u64,
    pub id: ContentId,
}

impl ContentId {
    /// Returns the id in `inherited` while the disk that `self` describes is neither written nor resized, else `self`.
    pub fn resolve(self, inherited: Option<InheritedContent>) -> Self {
        let inherited =
            inherited.filter(|content| (content.generation, content.id.size) == (self.generation, self.size));
        inherited.map_or(self, |content| content.id)
    }
}

/// The tenant whose keys encrypt a disk's own packs and records. It never changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskTenant {
    pub name: TenantName,
    /// Tells the tenant from one with the same name in another key store.
    pub id: KeyId,
    /// The other tenants of the disk's ancestors.
    pub bases: Vec<BaseTenant>,
    /// An ancestor has no tenant. Otherwise a plaintext frame is damage.
    pub has_plaintext_base: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseTenant {
    pub name: TenantName,
    pub id: KeyId,
}

pub type Labels = BTreeMap<String, String>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Head {
    /// With `nonce`, makes each body and therefore each ETag unique.
    pub swap_count: u64,
    pub nonce: u64,
    pub id: DiskId,
    pub state: DiskState,
    /// Unix seconds; only displayed.
    pub created_at: u64,
    pub size: u64,
    /// Raised by every wake and re-attachment.
    pub epoch: u64,
    pub holder: Option<Holder>,
    /// The host that slept the disk for a graceful restart. The guest is still running there.
    pub suspended_by: Option<Holder>,
    pub attachment_id: AttachmentId,
    /// Set by a clean sleep, which loses no completed write, and cleared by every wake.
    pub is_resumable: bool,
    /// Drawn by each wake and kept by re-attachment. While it is unchanged, nobody else has opened the disk.
    pub wake_nonce: u64,
    /// The `wake_nonce` under which `generation` last changed. It differs between separately written copies of a bucket.
    pub content_nonce: u64,
    /// The generation that `manifest` describes.
    pub generation: u64,
    pub manifest: ManifestRef,
    /// No pack below this that the head does not reference will ever be referenced.
    pub watermark: PackPosition,
    /// Oldest first. The disk's other snapshots are in `paged_snapshots`.
    pub snapshots: Vec<Snapshot>,
    /// `None` if the disk has never had a page of snapshots.
    pub paged_snapshots: Option<PagedSnapshots>,
    pub parent: Option<Parent>,
    /// Only a tombstone without snapshots has one.
    pub successor: Option<Successor>,
    /// In a tombstone that has a successor, an ancestor whose packs it has inherited. The ancestors in between have none.
    pub shortcut: Option<Parent>,
    /// In a tombstone that has a successor, the descendant whose `shortcut` names it.
    pub shortcut_successor: Option<Successor>,
    /// Drawn by each restore, so that it can recognize its own swap.
    pub restore_nonce: u64,
    /// When the disk was soft-deleted, in Unix seconds; only displayed.
    pub deleted_at: u64,
    /// For how long after this version GC retains a soft-deleted disk.
    pub retention_millis: u64,
    /// The key that an undelete is moving this head to, or has moved it to.
    pub destination: Option<DiskKey>,
    pub labels: Labels,
    /// The `swap_count` of the version that last changed `labels`, or 0 if release 0.4.0 has written the head since.
    pub label_version: u64,
    pub last_holder: Option<LastHolder>,
    /// The name that the snapshot in `parent` had; only displayed.
    pub parent_snapshot_name: Option<SnapshotName>,
    pub inherited_content: Option<InheritedContent>,
    /// No version of this head was a disk: it is being created, or was cancelled, or is a tombstone that was created as such.
    pub was_never_live: bool,
    /// The head has every write that its attachment has completed, and the holder completes no other until a swap has
    /// cleared this.
    pub is_quiesced: bool,
    pub reservation: Option<Reservation>,
    /// This reservation was created before the indexes were read, so it may have the key of a lost head.
    pub is_key_unchecked: bool,
    /// No version has had a snapshot, so the disk has neither a page of snapshots nor a pin that keeps one.
    pub has_never_had_snapshot: bool,
    /// The number of ancestors, as far as this release has forked them. It only schedules compaction.
    pub fork_depth: u64,
    /// Only a head of [`FINALIZED_VERSION`] has one, since release 0.4.0 would drop it.
    pub tenant: Option<DiskTenant>,
}

impl Head {
    /// Returns the head of an empty disk that has never been awake.
    pub fn new(id: DiskId, size: u64) -> Self {
        Self {
            swap_count: 0,
            nonce: 0,
            id,
            state: DiskState::Live,
            created_at: 0,
            size,
            epoch: 0,
            holder: None,
            suspended_by: None,
            attachment_id: 0.into(),
            is_resumable: false,
            wake_nonce: 0,
            content_nonce: 0,
            generation: 0,
            manifest: ManifestRef::default(),
            watermark: PackPosition::default(),
            snapshots: Vec::new(),
            paged_snapshots: None,
            parent: None,
            successor: None,
            shortcut: None,
            shortcut_successor: None,
            restore_nonce: 0,
            deleted_at: 0,
            retention_millis: 0,
            destination: None,
            labels: Labels::new(),
            label_version: 0,
            last_holder: None,
            is_quiesced: false,
            parent_snapshot_name: None,
            inherited_content: None,
            was_never_live: false,
            reservation: None,
            is_key_unchecked: false,
            has_never_had_snapshot: false,
            fork_depth: 0,
            tenant: None,
        }
    }

    /// Returns the last version of a deleted disk's head, which has no packs, snapshots or pin left.
    pub fn new_final_tombstone(id: DiskId) -> Self {
        Self { state: DiskState::Deleted, watermark: PackPosition::MAX, ..Self::new(id, 0) }
    }

    pub fn get_tenant_name(&self) -> Option<&TenantName> {
        self.tenant.as_ref().map(|tenant| &tenant.name)
    }

    pub fn is_final_tombstone(&self) -> bool {
        self.state == DiskState::Deleted && self.size == 0
    }

    /// Returns whether this disk or one of its descendants can name packs of its ancestors.
    pub fn is_pin_needed(&self) -> bool {
        self.state != DiskState::Deleted || self.count_snapshots() > 0 || self.successor.is_some()
    }

    /// Returns the newest descendant that this tombstone knows to have inherited its packs.
    pub fn get_farthest_successor(&self) -> Option<&Successor> {
        self.shortcut_successor.as_ref().or(self.successor.as_ref())
    }

    /// Returns the id that the content has unless it is `inherited_content`.
    pub fn get_own_content_id(&self) -> ContentId {
        ContentId { disk_id: self.id, generation: self.generation, size: self.size, content_nonce: self.content_nonce }
    }

    pub fn get_content_id(&self) -> ContentId {
        self.get_own_content_id().resolve(self.inherited_content)
    }

    /// Returns the key of the soft-deleted head that this reservation has copied.
    pub fn get_undelete_source(&self) -> Option<&DiskKey> {
        match &self.reservation {
            Some(Reservation::Undelete { source }) => Some(source),
            Some(Reservation::Fork) | None => None,
        }
    }

    pub fn get_parent_pin(&self) -> Option<PinId> {
        let Parent { disk_id, snapshot_id, .. } = *self.parent.as_ref()?;
        Some(PinId { disk_id, snapshot_id, owner_id: self.id })
    }

    /// Counts the snapshots in the head and in its pages, marked ones included.
    pub fn count_snapshots(&self) -> u64 {
        self.snapshots.len() as u64 + self.paged_snapshots.as_ref().map_or(0, |paged| paged.snapshot_count)
    }

    pub fn count_named_snapshots(&self) -> u64 {
        let inline_count = self.snapshots.iter().filter(|snapshot| snapshot.name.is_some()).count();
        inline_count as u64 + self.paged_snapshots.as_ref().map_or(0, |paged| paged.named_count)
    }

    /// # Panics
    ///
    /// If a page of snapshots is not inlined.
    pub fn get_all_snapshots(&self) -> &[Snapshot] {
        assert_eq!(self.snapshots.len() as u64, self.count_snapshots(), "disk {} has snapshots in pages", self.id);
        &self.snapshots
    }

    /// Does not search `paged_snapshots`.
    pub fn find_snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.id == id)
    }

    pub fn encode(&self, key: &str) -> Bytes {
        encode_object(key, self)
    }

    /// The size of a final tombstone of version 5, by which a listing identifies it. Every other head of that version is
    /// larger.
    pub const FINAL_TOMBSTONE_SIZE: u64 = 43;

    /// Returns whether a head of version 5 with `object_size` bytes is live, so that a listing shows it.
    pub fn is_live_size(object_size: u64) -> bool {
        object_size.is_multiple_of(LIVE_SIZE_DIVISOR) && object_size > 0
    }

    /// Like [`Self::encode`], but with version 5.
    pub fn encode_finalized(&self, key: &str) -> Bytes {
        if !self.is_final_tombstone() {
            return self.encode_padded(key);
        }
        let (id, mut output) = (u128::from(self.id).to_be_bytes(), Vec::new());
        let payload = [&id[..], &self.swap_count.to_le_bytes(), &[self.was_never_live.into()]].concat();
        append_section(&mut output, key.as_bytes(), FINALIZED_VERSION, Codec::None, &payload);
        output.into()
    }

    /// Pads the message until [`Self::is_live_size`] is right about it. Compression makes that take a few attempts.
    fn encode_padded(&self, key: &str) -> Bytes {
        self.assert_invariants();
        let (message, is_live) = (Wire::<HeadMessage>::to_wire(self).encode_to_vec(), self.state == DiskState::Live);
        let mut padding = HeadPaddingMessage::default();
        loop {
            let (payload, mut output) = ([&message[..], &padding.encode_to_vec()].concat(), Vec::new());
            append_section(&mut output, key.as_bytes(), FINALIZED_VERSION, Codec::Lz4, &payload);
            let size = output.len() as u64;
            if Self::is_live_size(size) == is_live {
                return output.into();
            }
            let missing_length = if is_live { size.next_multiple_of(LIVE_SIZE_DIVISOR) - size } else { 1 };
            let start = padding.padding.len() as u64;
            let end = start + if start == 0 { 1 } else { missing_length };
            // These bytes do not compress.
            padding.padding.extend((start..end).map(|index| (index * index * 0x9e37_79b9).to_le_bytes()[3]));
        }
    }

    pub fn decode(key: &str, bytes: &[u8]) -> Result<Self, FormatError> {
        if bytes.len() as u64 != Self::FINAL_TOMBSTONE_SIZE || !is_finalized_object(bytes) {
            return decode_object(key, bytes);
        }
        let payload = decode_section(key.as_bytes(), FINALIZED_VERSION, bytes)?.payload;
        let parse_payload = || {
            let (id, rest) = payload.split_first_chunk()?;
            let (swap_count, &[was_never_live @ (0 | 1)]) = rest.split_first_chunk()? else { return None };
            let (swap_count, was_never_live) = (u64::from_le_bytes(*swap_count), was_never_live == 1);
            Some(Self { swap_count, was_never_live, ..Self::new_final_tombstone(u128::from_be_bytes(*id).into()) })
        };
        parse_payload().ok_or_else(|| FormatError::from_cause("the payload is not that of a final tombstone"))
    }
}
