//! The readers of format 1, which release 0.1.0 wrote. Nothing writes it.
//!
//! Its payloads are postcard, which has no field tags, so **the types in this file are frozen**: the order and type of
//! their fields and variants are the format. Only their conversions follow the current types.

use serde::Deserialize;

use crate::{FormatError, RunLayout, RunRef};

pub(crate) const VERSION: u8 = 1;
/// Format 1 has no marker for a final tombstone: a listing identifies it by this object size. No head of a later
/// version is this small.
pub const FORMAT_1_FINAL_TOMBSTONE_SIZE: u64 = 34;
const CHUNKS_PER_LEAF: u32 = 1024;
/// About the stored bytes of a row of a table.
const ROW_SIZE: u64 = 5;
const RELEASE: &str = "0.1.0";

type Id = [u8; 16];
type Result<T> = std::result::Result<T, FormatError>;

#[derive(Deserialize)]
struct DiskKey {
    name: String,
    incarnation: u32,
}

#[derive(Deserialize)]
struct PackPosition {
    epoch: u64,
    sequence: u64,
}

#[derive(Deserialize)]
struct PackId {
    disk_id: Id,
    position: PackPosition,
}

#[derive(Deserialize)]
struct Location {
    pack: PackId,
    offset: u32,
    length: u32,
}

#[derive(Deserialize)]
struct ManifestRef {
    root: Option<Location>,
    usage: Option<Location>,
    deltas: Vec<Location>,
    history: Option<Location>,
}

#[derive(Deserialize)]
enum DiskState {
    Live,
    Deleted,
    Importing,
}

#[derive(Deserialize)]
struct Holder {
    log_id: Id,
    host_name: String,
    api_url: String,
}

#[derive(Deserialize)]
struct Snapshot {
    id: Id,
    name: Option<String>,
    created_at: u64,
    size: u64,
    generation: u64,
    manifest: ManifestRef,
}

#[derive(Deserialize)]
struct Parent {
    key: DiskKey,
    disk_id: Id,
    snapshot_id: Id,
}

#[derive(Deserialize)]
struct Head {
    swap_count: u64,
    nonce: u64,
    id: Id,
    state: DiskState,
    created_at: u64,
    size: u64,
    epoch: u64,
    holder: Option<Holder>,
    attachment_id: Id,
    is_resumable: bool,
    wake_nonce: u64,
    generation: u64,
    manifest: ManifestRef,
    watermark: PackPosition,
    snapshots: Vec<Snapshot>,
    parent: Option<Parent>,
    restore_nonce: u64,
}

#[derive(Deserialize)]
enum Pin {
    Fork(DiskKey),
    Export { nonce: u64 },
}

#[derive(Deserialize)]
enum LogState {
    Active,
    Sealing,
    Recovered { seals: Vec<u64>, damaged_disks: Vec<DiskKey> },
}

#[derive(Deserialize)]
struct Descriptor {
    swap_count: u64,
    nonce: u64,
    state: LogState,
    floors: Vec<u64>,
    lease_milliseconds: u64,
    evicted_attachment: Option<Id>,
    host_name: String,
    api_url: String,
    awake_disk_count: u64,
    is_draining: bool,
}

#[derive(Deserialize)]
struct CommitEntry {
    disk_key: DiskKey,
    disk_id: Id,
    epoch: u64,
    generation: u64,
    length: u32,
    is_copy: bool,
}

#[derive(Deserialize)]
enum CommitHeader {
    Records(Vec<CommitEntry>),
    Seal,
}

#[derive(Deserialize)]
struct Row<T> {
    index: u32,
    pack_index: u32,
    offset: u32,
    length: u32,
    detail: T,
}

#[derive(Deserialize)]
struct Table<T> {
    packs: Vec<PackId>,
    rows: Vec<Row<T>>,
}

#[derive(Deserialize)]
struct Masks {
    stored: u16,
    live: u16,
}

#[derive(Deserialize)]
struct ChangeSet {
    zeroed: Vec<(u64, u64)>,
    fragments: Table<Masks>,
}

fn parse_payload<'a, T: Deserialize<'a>>(payload: &'a [u8]) -> Result<T> {
    postcard::from_bytes(payload).map_err(FormatError::from_cause)
}

fn convert_id<T: From<u128>>(id: Id) -> T {
    u128::from_be_bytes(id).into()
}

fn convert_name(name: String) -> Result<crate::DiskName> {
    name.parse().map_err(FormatError::from_cause)
}

fn convert_key(key: DiskKey) -> Result<crate::DiskKey> {
    Ok(crate::DiskKey { name: convert_name(key.name)?, incarnation: key.incarnation })
}

fn convert_position(PackPosition { epoch, sequence }: PackPosition) -> crate::PackPosition {
    crate::PackPosition { epoch, sequence }
}

fn convert_pack_id(pack: PackId) -> crate::PackId {
    crate::PackId { disk_id: convert_id(pack.disk_id), position: convert_position(pack.position) }
}

fn convert_location(Location { pack, offset, length }: Location) -> crate::Location {
    crate::Location { pack: convert_pack_id(pack), offset, length }
}

fn convert_manifest(manifest: ManifestRef) -> Result<crate::ManifestRef> {
    let mut runs = Vec::new();
    if let Some(directory) = manifest.root.map(convert_location) {
        let usage = manifest.usage.map(convert_location);
        let usage = usage.ok_or_else(|| FormatError::from_cause("a manifest has a root page and no usage page"))?;
        let extent_count = u64::from(directory.length) / ROW_SIZE * u64::from(CHUNKS_PER_LEAF);
        // Leaves may be sparse, and a `block_count` that is too high would keep overwritten data stored.
        runs.push(RunRef { layout: RunLayout::Format1Tree, directory, usage, extent_count, block_count: extent_count });
    }
    for page in manifest.deltas.into_iter().map(convert_location) {
        let extent_count = u64::from(page.length) / ROW_SIZE;
        runs.push(RunRef {
            layout: RunLayout::Format1Delta,
            directory: page,
            usage: page,
            extent_count,
            block_count: extent_count,
        });
    }
    Ok(crate::ManifestRef { runs, history: manifest.history.map(convert_location) })
}

fn convert_holder(Holder { log_id, host_name, api_url }: Holder) -> crate::Holder {
    crate::Holder { log_id: convert_id(log_id), host_name, api_url, number: 0 }
}

fn convert_snapshot((snapshot, sequence): (Snapshot, u64)) -> Result<crate::Snapshot> {
    Ok(crate::Snapshot {
        sequence,
        previous_manifest: None,
        content_id: None,
        expires_at: None,
        expiry_clock_id: None,
        expiry_clock_time: 0,
        fork_depth: 0,
        id: convert_id(snapshot.id),
        name: snapshot.name.map(convert_name).transpose()?,
        created_at: snapshot.created_at,
        size: snapshot.size,
        generation: snapshot.generation,
        manifest: convert_manifest(snapshot.manifest)?,
    })
}

fn convert_parent(Parent { key, disk_id, snapshot_id }: Parent) -> Result<crate::Parent> {
    Ok(crate::Parent { key: convert_key(key)?, disk_id: convert_id(disk_id), snapshot_id: convert_id(snapshot_id) })
}

fn convert_commit_entry(entry: CommitEntry) -> Result<crate::CommitEntry> {
    let CommitEntry { disk_key, disk_id, epoch, generation, length, is_copy } = entry;
    let id = crate::RecordId { disk_id: convert_id(disk_id), epoch, generation };
    Ok(crate::CommitEntry { disk_key: convert_key(disk_key)?, id, length, is_copy, dependency_count: 0 })
}

fn convert_table<T, U>(table: Table<T>, convert_detail: impl Fn(T) -> U) -> Result<crate::LocationTable<U>> {
    if !table.rows.is_sorted_by_key(|row| row.index) {
        return Err(FormatError::from_cause("the rows of a table are unsorted"));
    }
    let packs: Vec<_> = table.packs.into_iter().map(convert_pack_id).collect();
    let convert_row = |Row { index, pack_index, offset, length, detail }| {
        let describe_pack = || FormatError::from_cause(format!("a row names the unknown pack {pack_index}"));
        let pack = *packs.get(pack_index as usize).ok_or_else(describe_pack)?;
        Ok((index, crate::Location { pack, offset, length }, convert_detail(detail)))
    };
    table.rows.into_iter().map(convert_row).collect()
}

fn convert_fragments(table: Table<Masks>) -> Result<crate::FragmentTable> {
    convert_table(table, |Masks { stored, live }| crate::Masks { stored, live })
}

fn convert_change_set(changes: ChangeSet) -> Result<crate::ChangeSet> {
    let zeroed = changes.zeroed.into_iter().map(|(start, end)| start..end).collect();
    Ok(crate::ChangeSet { zeroed, fragments: convert_fragments(changes.fragments)? })
}

pub(crate) fn parse_head(payload: &[u8]) -> Result<crate::Head> {
    // A final tombstone is its disk id alone, and every other head is longer.
    if let Ok(id) = Id::try_from(payload) {
        return Ok(crate::Head::new_final_tombstone(convert_id(id)));
    }
    let head: Head = parse_payload(payload)?;
    Ok(crate::Head {
        swap_count: head.swap_count,
        nonce: head.nonce,
        state: match head.state {
            DiskState::Live => crate::DiskState::Live,
            DiskState::Deleted => crate::DiskState::Deleted,
            DiskState::Importing => crate::DiskState::Creating,
        },
        created_at: head.created_at,
        epoch: head.epoch,
        holder: head.holder.map(convert_holder),
        attachment_id: convert_id(head.attachment_id),
        is_resumable: head.is_resumable,
        wake_nonce: head.wake_nonce,
        generation: head.generation,
        manifest: convert_manifest(head.manifest)?,
        watermark: convert_position(head.watermark),
        snapshots: head.snapshots.into_iter().zip(0..).map(convert_snapshot).collect::<Result<_>>()?,
        parent: head.parent.map(convert_parent).transpose()?,
        restore_nonce: head.restore_nonce,
        ..crate::Head::new(convert_id(head.id), head.size)
    })
}

pub(crate) fn parse_pin(payload: &[u8]) -> Result<crate::Pin> {
    Ok(match parse_payload(payload)? {
        Pin::Fork(key) => crate::Pin::Format1Fork(convert_key(key)?),
        Pin::Export { nonce } => crate::Pin::Export { nonce },
    })
}

pub(crate) fn parse_descriptor(payload: &[u8]) -> Result<crate::LogDescriptor> {
    let descriptor: Descriptor = parse_payload(payload)?;
    Ok(crate::LogDescriptor {
        swap_count: descriptor.swap_count,
        nonce: descriptor.nonce,
        state: match descriptor.state {
            LogState::Active => crate::LogState::Active,
            LogState::Sealing => crate::LogState::Sealing,
            LogState::Recovered { seals, damaged_disks } => {
                let damaged_disks = damaged_disks.into_iter().map(convert_key).collect::<Result<_>>()?;
                crate::LogState::Recovered(crate::RecoveryOutcome { seals, damaged_disks, ..Default::default() })
            }
        },
        floors: descriptor.floors,
        lease_milliseconds: descriptor.lease_milliseconds,
        evicted_attachment: descriptor.evicted_attachment.map(convert_id),
        host_name: descriptor.host_name,
        api_url: descriptor.api_url,
        awake_disk_count: descriptor.awake_disk_count,
        is_draining: descriptor.is_draining,
        host_version: RELEASE.to_owned(),
        host_format_version: VERSION,
        ..Default::default()
    })
}

pub(crate) fn parse_commit_header(payload: &[u8]) -> Result<crate::CommitHeader> {
    Ok(match parse_payload(payload)? {
        CommitHeader::Records(entries) => {
            let entries = entries.into_iter().map(convert_commit_entry).collect::<Result<_>>()?;
            crate::CommitHeader::Records {
                entries,
                ends: Vec::new(),
                store_index: None,
                group_ends: Vec::new(),
                mode: Default::default(),
            }
        }
        CommitHeader::Seal => crate::CommitHeader::Seal,
    })
}

pub(crate) fn parse_marker(payload: &[u8]) -> Result<crate::Marker> {
    parse_payload(payload).map(|()| crate::Marker)
}

/// Returns the changes, the block indices and the data of those blocks.
pub(crate) fn parse_record(payload: &[u8]) -> Result<(crate::ChangeSet, Vec<u64>, &[u8])> {
    let ((changes, block_indices), data) = postcard::take_from_bytes(payload).map_err(FormatError::from_cause)?;
    Ok((convert_change_set(changes)?, block_indices, data))
}

pub(crate) fn parse_root(payload: &[u8]) -> Result<crate::Directory> {
    let mut root: Table<()> = parse_payload(payload)?;
    root.rows.iter_mut().for_each(|row| row.index = row.index.saturating_mul(CHUNKS_PER_LEAF));
    convert_table(root, |()| CHUNKS_PER_LEAF)
}

pub(crate) fn parse_leaf(payload: &[u8]) -> Result<crate::ChangeSet> {
    convert_change_set(ChangeSet { zeroed: Vec::new(), fragments: parse_payload(payload)? })
}

pub(crate) fn parse_delta(payload: &[u8]) -> Result<crate::ChangeSet> {
    convert_change_set(parse_payload(payload)?)
}

pub(crate) fn parse_usage(payload: &[u8]) -> Result<crate::PackUsage> {
    let rows: Vec<(PackId, u64)> = parse_payload(payload)?;
    Ok(rows.into_iter().map(|(pack, live_bytes)| (convert_pack_id(pack), live_bytes)).collect())
}

pub(crate) fn parse_history(payload: &[u8]) -> Result<crate::AccessHistory> {
    let rows: Vec<(u32, u8)> = parse_payload(payload)?;
    let entries = rows.into_iter().map(|(chunk, heat)| crate::HistoryEntry { chunk, heat }).collect();
    Ok(crate::AccessHistory { entries })
}
