//! The part of a log that lies on log servers. `docs/internals/log-servers.md` has the protocol.

use std::ops::RangeInclusive;

use bytes::Bytes;
use prost::Message;

use crate::schema::{BatchIndexMessage, Wire, parse_message};
use crate::section::{append_section, decode_section};
use crate::{Codec, CommitEntry, FINALIZED_VERSION, FormatError, LogDescriptor, LogId, StreamIncarnation};

/// A batch is durable once this many members of its [`ServerGroup`] have synced it.
pub const SERVER_WRITE_QUORUM: usize = 2;
/// The allowed numbers of members of a [`ServerGroup`].
pub const SERVER_GROUP_SIZES: RangeInclusive<usize> = SERVER_WRITE_QUORUM..=3;

/// One log server's stream of a [`ServerGroup`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ServerMember {
    pub url: String,
    pub zone: String,
    /// What the server returned when the stream was opened. No answer with another one counts.
    pub incarnation: StreamIncarnation,
}

/// Log servers in different zones, which are all sent the same numbered batches. It may lose a member, but gains none.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ServerGroup {
    /// Unique in the log.
    pub number: u32,
    pub members: Vec<ServerMember>,
    /// The first batch that recovery must read.
    pub floor: u64,
    /// Every batch from `floor` up to this one, exclusive, is durable. Later ones may be.
    pub end: u64,
}

impl LogDescriptor {
    /// Returns whether no later version of this descriptor lists the server group `number`, and this one does not.
    pub fn has_dropped_server_group(&self, number: u32) -> bool {
        number < self.next_server_group_number && self.server_groups.iter().all(|group| group.number != number)
    }
}

/// Names a batch. Its data part consists of the records that its index part lists, in that order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchId {
    pub log_id: LogId,
    pub group_number: u32,
    pub number: u64,
}

impl BatchId {
    /// Returns the checksum context of the index part.
    fn encode_context(self) -> [u8; 28] {
        let mut context = [0; 28];
        context[..16].copy_from_slice(&u128::from(self.log_id).to_be_bytes());
        context[16..20].copy_from_slice(&self.group_number.to_be_bytes());
        context[20..].copy_from_slice(&self.number.to_be_bytes());
        context
    }
}

/// Returns the index part of the batch `id`, which all members share.
pub fn encode_batch_index(id: BatchId, entries: &[CommitEntry]) -> Bytes {
    let message = BatchIndexMessage { entries: entries.iter().map(Wire::to_wire).collect() };
    let mut output = Vec::new();
    append_section(&mut output, &id.encode_context(), FINALIZED_VERSION, Codec::None, &message.encode_to_vec());
    output.into()
}

pub fn decode_batch_index(id: BatchId, bytes: &[u8]) -> Result<Vec<CommitEntry>, FormatError> {
    let section = decode_section(&id.encode_context(), FINALIZED_VERSION, bytes)?;
    parse_message::<BatchIndexMessage, _>(&section.payload)
}
