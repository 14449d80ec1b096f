//! Entries: one change each, with the generation that it belongs to.
//!
//! An entry is its generation (8 bytes), its kind (4), the length of its payload (4), the payload, and padding to a
//! multiple of 8 bytes. Integers are little-endian.

use std::borrow::Cow;
use std::ops::Range;

use az::StrictAs;
use wakedisk_format::{BLOCK_SIZE, ChangeSet, MAX_DISK_SIZE, PackPosition, RunRef, decode_page, encode_page};

use crate::JournalError;

const BLOCK: u32 = 1;
const ZEROES: u32 = 2;
const EXTENTS: u32 = 3;
const SPILL: u32 = 4;
const PREFIX_SIZE: usize = 16;
const MAX_BLOCK_COUNT: u64 = MAX_DISK_SIZE / BLOCK_SIZE as u64;
/// So many extents fit in a segment, even if each names another pack.
const MAX_EXTENT_COUNT: usize = 512;

/// The oldest changes of a generation, as runs that no head names.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Spill {
    pub runs: Vec<RunRef>,
    /// No page or frame of `runs` is in a lower pack.
    pub lowest_pack: PackPosition,
}

/// Applying a change again, and then all later ones, gives the same disk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Change<'a> {
    /// The index of a block, and its `BLOCK_SIZE` bytes.
    Block(u64, &'a [u8]),
    Zeroes(Range<u64>),
    /// Changes whose data is in packs.
    Extents(ChangeSet),
    Spill(Spill),
}

impl Change<'_> {
    /// Returns `extents` as changes that each fit in a segment.
    pub(crate) fn split_extents(extents: &ChangeSet) -> impl Iterator<Item = Self> {
        let zeroed = extents.zeroed.chunks(MAX_EXTENT_COUNT);
        let zeroed = zeroed.map(|ranges| ChangeSet { zeroed: ranges.to_vec(), ..ChangeSet::default() });
        let mut rows = extents.fragments.iter();
        let fragments = (0..extents.fragments.len().div_ceil(MAX_EXTENT_COUNT))
            .map(move |_| ChangeSet { zeroed: Vec::new(), fragments: rows.by_ref().take(MAX_EXTENT_COUNT).collect() });
        zeroed.chain(fragments).map(Self::Extents)
    }

    /// Returns whether the change has left the disk's open layer.
    pub fn is_stored(&self) -> bool {
        matches!(self, Self::Extents(_) | Self::Spill(_))
    }
}

/// The bytes of an entry, in two parts so that a block is copied only once.
pub(crate) struct EncodedEntry<'a> {
    prefix: [u8; PREFIX_SIZE + 16],
    prefix_size: usize,
    body: Cow<'a, [u8]>,
}

impl<'a> EncodedEntry<'a> {
    pub fn new(generation: u64, change: Change<'a>) -> Self {
        let (kind, words, word_count, mut body) = match change {
            Change::Block(index, data) => (BLOCK, [index, 0], 1, Cow::Borrowed(data)),
            Change::Zeroes(blocks) => (ZEROES, [blocks.start, blocks.end], 2, Cow::default()),
            Change::Extents(extents) => (EXTENTS, [0; 2], 0, encode_page(&extents).into()),
            Change::Spill(Spill { runs, lowest_pack }) => {
                (SPILL, [0; 2], 0, postcard::to_vec(&(runs, lowest_pack)).expect("runs are serializable").into())
            }
        };
        let payload_size = word_count * 8 + body.len();
        if !payload_size.is_multiple_of(8) {
            body.to_mut().resize(payload_size.next_multiple_of(8) - word_count * 8, 0);
        }
        let words = [generation, u64::from(kind) | (payload_size as u64) << 32, words[0], words[1]];
        let prefix = words.map(u64::to_le_bytes).as_flattened().try_into().expect("four words have 32 bytes");
        Self { prefix, prefix_size: PREFIX_SIZE + word_count * 8, body }
    }

    pub fn get_parts(&self) -> [&[u8]; 2] {
        [&self.prefix[..self.prefix_size], &self.body]
    }

    pub fn get_size(&self) -> usize {
        self.prefix_size + self.body.len()
    }
}

fn take_word(bytes: &mut &[u8]) -> Result<u64, JournalError> {
    let (word, rest) = bytes.split_first_chunk().ok_or_else(|| JournalError::from_cause("an entry is truncated"))?;
    *bytes = rest;
    Ok(u64::from_le_bytes(*word))
}

/// Removes the first entry from `bytes`, and returns its generation and its change.
pub(crate) fn take_entry<'a>(bytes: &mut &'a [u8]) -> Result<(u64, Change<'a>), JournalError> {
    let (generation, word) = (take_word(bytes)?, take_word(bytes)?);
    let (kind, payload_size) = ((word & 0xffff_ffff).strict_as::<u32>(), (word >> 32).strict_as::<usize>());
    let describe_entry =
        || JournalError::from_cause(format!("an entry of kind {kind} and {payload_size} bytes is invalid"));
    let mut payload = &bytes.split_off(..payload_size.next_multiple_of(8)).ok_or_else(describe_entry)?[..payload_size];
    let change = match kind {
        BLOCK => Change::Block(take_word(&mut payload)?, payload),
        ZEROES if payload_size == 16 => Change::Zeroes(take_word(&mut payload)?..take_word(&mut payload)?),
        EXTENTS => Change::Extents(decode_page(payload).map_err(JournalError::from_cause)?),
        SPILL => {
            let (runs, lowest_pack) = postcard::from_bytes(payload).map_err(JournalError::from_cause)?;
            Change::Spill(Spill { runs, lowest_pack })
        }
        _ => return Err(describe_entry()),
    };
    let is_valid = match &change {
        Change::Block(index, data) => *index < MAX_BLOCK_COUNT && data.len() == BLOCK_SIZE,
        Change::Zeroes(blocks) => !blocks.is_empty() && blocks.end <= MAX_BLOCK_COUNT,
        Change::Extents(_) | Change::Spill(_) => true,
    };
    is_valid.then_some((generation, change)).ok_or_else(describe_entry)
}
