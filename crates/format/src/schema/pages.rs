//! The messages of pages. Their rows are stored as packed columns, which take no tag for each row.

use std::iter::zip;

use super::{PackIdMessage, Wire, convert_field};
use crate::manifest::TableEntry;
use crate::{
    AccessHistory, ChangeSet, Directory, FormatError, FragmentTable, HistoryEntry, LocationTable, Masks, RunUsage,
    Spread,
};

fn check_columns<const N: usize>(lengths: [usize; N]) -> Result<(), FormatError> {
    if lengths.iter().all(|length| *length == lengths[0]) {
        Ok(())
    } else {
        Err(FormatError::from_cause(format!("columns have the different lengths {lengths:?}")))
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct TableMessage {
    #[prost(message, repeated, tag = "1")]
    packs: Vec<PackIdMessage>,
    /// Each row's index minus that of the previous row.
    #[prost(uint32, repeated, tag = "2")]
    index_deltas: Vec<u32>,
    #[prost(uint32, repeated, tag = "3")]
    pack_indices: Vec<u32>,
    /// Each row's offset minus the one that [`OffsetPredictor`] returns, modulo 2^32.
    #[prost(sint32, repeated, tag = "4")]
    offset_deltas: Vec<i32>,
    #[prost(uint32, repeated, tag = "5")]
    lengths: Vec<u32>,
    /// For a fragment, `stored` in the low half and `live` in the high half. For a page, its number of chunks.
    #[prost(fixed32, repeated, tag = "6")]
    details: Vec<u32>,
}

/// The end of the last row for each value of `pack_index` modulo the array's length. A pack is written in the order of
/// its chunks, so its next row usually starts there.
struct OffsetPredictor([u32; 1024]);

impl OffsetPredictor {
    fn get_offset(&mut self, pack_index: u32) -> &mut u32 {
        &mut self.0[pack_index as usize % self.0.len()]
    }
}

impl TableMessage {
    fn from_table<T: Copy>(table: &LocationTable<T>, encode_detail: impl Fn(T) -> u32) -> Self {
        let (entries, mut previous_index, mut predictor) = (table.entries(), 0, OffsetPredictor([0; _]));
        let get_index_delta = |entry: &TableEntry<T>| entry.index - std::mem::replace(&mut previous_index, entry.index);
        let get_offset_delta = |entry: &TableEntry<T>| {
            let end = entry.offset.wrapping_add(entry.length);
            entry.offset.wrapping_sub(std::mem::replace(predictor.get_offset(entry.pack_index), end)).cast_signed()
        };
        Self {
            packs: table.packs().iter().map(Wire::to_wire).collect(),
            index_deltas: entries.iter().map(get_index_delta).collect(),
            pack_indices: entries.iter().map(|entry| entry.pack_index).collect(),
            offset_deltas: entries.iter().map(get_offset_delta).collect(),
            lengths: entries.iter().map(|entry| entry.length).collect(),
            details: entries.iter().map(|entry| encode_detail(entry.detail)).collect(),
        }
    }

    fn into_table<T>(self, decode_detail: impl Fn(u32) -> T) -> Result<LocationTable<T>, FormatError> {
        let row_count = self.index_deltas.len();
        check_columns([
            row_count,
            self.pack_indices.len(),
            self.offset_deltas.len(),
            self.lengths.len(),
            self.details.len(),
        ])?;
        let (mut index, mut predictor) = (0u32, OffsetPredictor([0; _]));
        let build_entry = |row: usize| {
            // An overflow leaves the entries unsorted, which the table refuses.
            index = index.wrapping_add(self.index_deltas[row]);
            let (pack_index, length) = (self.pack_indices[row], self.lengths[row]);
            let predicted_offset = predictor.get_offset(pack_index);
            let offset = predicted_offset.wrapping_add_signed(self.offset_deltas[row]);
            *predicted_offset = offset.wrapping_add(length);
            TableEntry { index, pack_index, offset, length, detail: decode_detail(self.details[row]) }
        };
        let entries: Vec<_> = (0..row_count).map(build_entry).collect();
        LocationTable::try_from((convert_field("packs", self.packs)?, entries)).map_err(FormatError::from_cause)
    }
}

impl Wire<TableMessage> for Directory {
    fn to_wire(&self) -> TableMessage {
        TableMessage::from_table(self, u32::from)
    }

    fn from_wire(message: TableMessage) -> Result<Self, FormatError> {
        message.into_table(u32::from)
    }
}

impl Wire<TableMessage> for FragmentTable {
    fn to_wire(&self) -> TableMessage {
        TableMessage::from_table(self, |Masks { stored, live }| u32::from(stored) | u32::from(live) << 16)
    }

    fn from_wire(message: TableMessage) -> Result<Self, FormatError> {
        message.into_table(|joined| {
            let bytes = joined.to_le_bytes();
            Masks { stored: u16::from_le_bytes([bytes[0], bytes[1]]), live: u16::from_le_bytes([bytes[2], bytes[3]]) }
        })
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct ChangeSetMessage {
    #[prost(uint64, repeated, tag = "1")]
    zeroed_starts: Vec<u64>,
    #[prost(uint64, repeated, tag = "2")]
    zeroed_lengths: Vec<u64>,
    #[prost(message, optional, tag = "3")]
    fragments: Option<TableMessage>,
}

impl Wire<ChangeSetMessage> for ChangeSet {
    fn to_wire(&self) -> ChangeSetMessage {
        let (zeroed_starts, zeroed_lengths) =
            self.zeroed.iter().map(|range| (range.start, range.end - range.start)).unzip();
        let fragments = (!self.fragments.packs().is_empty()).then(|| self.fragments.to_wire());
        ChangeSetMessage { zeroed_starts, zeroed_lengths, fragments }
    }

    fn from_wire(message: ChangeSetMessage) -> Result<Self, FormatError> {
        check_columns([message.zeroed_starts.len(), message.zeroed_lengths.len()])?;
        let ranges = zip(message.zeroed_starts, message.zeroed_lengths);
        Ok(Self {
            zeroed: ranges.map(|(start, length)| start..start.saturating_add(length)).collect(),
            fragments: convert_field("fragments", message.fragments.unwrap_or_default())?,
        })
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct UsageMessage {
    #[prost(message, repeated, tag = "1")]
    packs: Vec<PackIdMessage>,
    #[prost(uint64, repeated, tag = "2")]
    live_bytes: Vec<u64>,
    /// Zero for a pack without a spread. This column and the next are empty if no pack has one.
    #[prost(uint32, repeated, tag = "3")]
    window_counts: Vec<u32>,
    #[prost(uint32, repeated, tag = "4")]
    block_counts: Vec<u32>,
}

impl Wire<UsageMessage> for RunUsage {
    fn to_wire(&self) -> UsageMessage {
        let Self { live_bytes, spreads } = self;
        let rows = live_bytes.keys().filter(|_| !spreads.is_empty());
        let rows = rows.map(|pack| spreads.get(pack).copied().unwrap_or_default());
        let (window_counts, block_counts) = rows.map(|spread| (spread.window_count, spread.block_count)).unzip();
        let (packs, live_bytes) = live_bytes.iter().map(|(pack, bytes)| (pack.to_wire(), *bytes)).unzip();
        UsageMessage { packs, live_bytes, window_counts, block_counts }
    }

    fn from_wire(message: UsageMessage) -> Result<Self, FormatError> {
        let UsageMessage { packs, live_bytes, window_counts, block_counts } = message;
        check_columns([packs.len(), live_bytes.len()])?;
        if !window_counts.is_empty() {
            check_columns([packs.len(), window_counts.len(), block_counts.len()])?;
        }
        let (mut usage, mut counts) = (Self::default(), zip(window_counts, block_counts));
        for (pack, live_bytes) in zip(packs, live_bytes) {
            let pack = convert_field("packs", pack)?;
            usage.live_bytes.insert(pack, live_bytes);
            if let Some((window_count @ 1.., block_count)) = counts.next() {
                usage.spreads.insert(pack, Spread { window_count, block_count });
            }
        }
        Ok(usage)
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct HistoryMessage {
    #[prost(uint32, repeated, tag = "1")]
    chunks: Vec<u32>,
    #[prost(bytes = "vec", tag = "2")]
    heats: Vec<u8>,
}

impl Wire<HistoryMessage> for AccessHistory {
    fn to_wire(&self) -> HistoryMessage {
        let (chunks, heats) = self.entries.iter().map(|entry| (entry.chunk, entry.heat)).unzip();
        HistoryMessage { chunks, heats }
    }

    fn from_wire(message: HistoryMessage) -> Result<Self, FormatError> {
        check_columns([message.chunks.len(), message.heats.len()])?;
        let rows = zip(message.chunks, message.heats);
        Ok(Self { entries: rows.map(|(chunk, heat)| HistoryEntry { chunk, heat }).collect() })
    }
}
