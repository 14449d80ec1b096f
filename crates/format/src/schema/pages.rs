//! The messages of pages. Their rows are stored as packed columns, which take no tag for each row.

use std::iter::{repeat, zip};

use super::{PackIdMessage, Wire, convert_field};
use crate::manifest::TableEntry;
use crate::{AccessHistory, ChangeSet, FormatError, HistoryEntry, Leaf, LocationTable, Masks, PackUsage, Root};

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
    #[prost(uint32, repeated, tag = "4")]
    offsets: Vec<u32>,
    #[prost(uint32, repeated, tag = "5")]
    lengths: Vec<u32>,
    /// `stored` in the low half and `live` in the high half. A root has none.
    #[prost(fixed32, repeated, tag = "6")]
    masks: Vec<u32>,
}

impl TableMessage {
    fn from_table<T: Copy>(table: &LocationTable<T>, masks: Vec<u32>) -> Self {
        let (entries, mut previous_index) = (table.entries(), 0);
        let get_delta = |entry: &TableEntry<T>| entry.index - std::mem::replace(&mut previous_index, entry.index);
        Self {
            packs: table.packs().iter().map(Wire::to_wire).collect(),
            index_deltas: entries.iter().map(get_delta).collect(),
            pack_indices: entries.iter().map(|entry| entry.pack_index).collect(),
            offsets: entries.iter().map(|entry| entry.offset).collect(),
            lengths: entries.iter().map(|entry| entry.length).collect(),
            masks,
        }
    }

    fn into_table<T>(self, details: impl Iterator<Item = T>) -> Result<LocationTable<T>, FormatError> {
        let row_count = self.index_deltas.len();
        check_columns([row_count, self.pack_indices.len(), self.offsets.len(), self.lengths.len()])?;
        let mut index = 0u32;
        let build_entry = |(row, detail): (usize, T)| {
            // An overflow leaves the entries unsorted, which the table refuses.
            index = index.wrapping_add(self.index_deltas[row]);
            let (offset, length) = (self.offsets[row], self.lengths[row]);
            TableEntry { index, pack_index: self.pack_indices[row], offset, length, detail }
        };
        let entries: Vec<_> = zip(0..row_count, details).map(build_entry).collect();
        LocationTable::try_from((convert_field("packs", self.packs)?, entries)).map_err(FormatError::from_cause)
    }
}

impl Wire<TableMessage> for Root {
    fn to_wire(&self) -> TableMessage {
        TableMessage::from_table(self, Vec::new())
    }

    fn from_wire(message: TableMessage) -> Result<Self, FormatError> {
        message.into_table(repeat(()))
    }
}

impl Wire<TableMessage> for Leaf {
    fn to_wire(&self) -> TableMessage {
        let join_masks = |Masks { stored, live }| u32::from(stored) | u32::from(live) << 16;
        TableMessage::from_table(self, self.entries().iter().map(|entry| join_masks(entry.detail)).collect())
    }

    fn from_wire(mut message: TableMessage) -> Result<Self, FormatError> {
        let masks = std::mem::take(&mut message.masks);
        check_columns([message.index_deltas.len(), masks.len()])?;
        let split_masks = |joined: u32| {
            let bytes = joined.to_le_bytes();
            Masks { stored: u16::from_le_bytes([bytes[0], bytes[1]]), live: u16::from_le_bytes([bytes[2], bytes[3]]) }
        };
        message.into_table(masks.into_iter().map(split_masks))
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
}

impl Wire<UsageMessage> for PackUsage {
    fn to_wire(&self) -> UsageMessage {
        UsageMessage { packs: self.keys().map(Wire::to_wire).collect(), live_bytes: self.values().copied().collect() }
    }

    fn from_wire(message: UsageMessage) -> Result<Self, FormatError> {
        check_columns([message.packs.len(), message.live_bytes.len()])?;
        let rows = zip(message.packs, message.live_bytes);
        rows.map(|(pack, live_bytes)| Ok((convert_field("packs", pack)?, live_bytes))).collect()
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
