//! The content of a disk that was written before its history began.

use std::sync::Arc;

use wakedisk_block::BLOCK_SIZE;

use crate::history::{Event, EventKind, SessionHistory};
use crate::payload::{BlockContent, Payload};

/// Opening a session takes a clock reading, so no recorded write has this number.
const WRITE_NUMBER: u64 = 1;

/// To the checker, this is one flushed write of all blocks in epoch 1.
#[derive(Clone)]
pub struct InitialContent {
    pub block_count: u64,
    /// Maps a block's index to the payload that it holds.
    pub get_payload: Arc<dyn Fn(u64) -> Payload + Send + Sync>,
}

impl InitialContent {
    /// Returns `None` unless `block` has its initial content.
    pub(crate) fn identify_block(&self, block_index: u64, block: &[u8]) -> Option<BlockContent> {
        let mut expected = [0; BLOCK_SIZE];
        (self.get_payload)(block_index).fill(block_index, &mut expected);
        (block == expected).then_some(BlockContent::Written(WRITE_NUMBER))
    }

    pub(crate) fn create_history(&self, disk_id: u64) -> SessionHistory {
        let create_event = |kind: EventKind, start_time, block_count| Event {
            kind: kind.into(),
            start_time,
            end_time: start_time + 1,
            block_count,
            ..Event::default()
        };
        let write = create_event(EventKind::Write, WRITE_NUMBER, self.block_count);
        let flush = create_event(EventKind::Flush, write.end_time + 1, 0);
        SessionHistory { disk_id, epoch: 1, clock_id: u64::MAX, open_time: 0, events: vec![write, flush] }
    }
}
