//! Encoding of replies. Structured replies have one chunk, and are used only where they carry a payload.

use az::StrictAs;
use bytes::{BufMut, Bytes, BytesMut};
use wakedisk_block::{BlockDevice, Extent};

use super::handshake::{ALLOCATION_CONTEXT_ID, Options};
use crate::buffers::OutputQueue;
use crate::protocol::*;

/// The longest header: that of a chunk, with the offset of its data.
const MAX_HEADER_SIZE: usize = 28;
pub const EXTENT_SIZE: usize = 8;

pub struct Failure {
    pub code: u32,
    pub message: String,
}

pub enum Reply {
    Done,
    Data(Bytes),
    Extents(Vec<Extent>),
    Failed(Failure),
}

pub fn put_reply(output: &mut OutputQueue, options: Options, request: &Request, reply: Reply) {
    match reply {
        Reply::Done => put_simple_header(output.reserve(MAX_HEADER_SIZE), request, 0),
        Reply::Data(data) => {
            put_data_header(output.reserve(MAX_HEADER_SIZE), options, request);
            output.push_payload(data);
        }
        Reply::Extents(extents) => {
            let length = 4 + extents.len() * EXTENT_SIZE;
            let buffer = output.reserve(MAX_HEADER_SIZE + length);
            put_chunk_header(buffer, request, REPLY_TYPE_BLOCK_STATUS, length);
            buffer.put_u32(ALLOCATION_CONTEXT_ID);
            for extent in extents {
                buffer.put_u32(extent.length.strict_as::<u32>());
                buffer.put_u32(if extent.is_allocated { 0 } else { STATE_HOLE | STATE_ZERO });
            }
        }
        Reply::Failed(Failure { code, message }) if options.has_structured_replies => {
            let message = &message[..message.floor_char_boundary(MAX_STRING_LENGTH)];
            let buffer = output.reserve(MAX_HEADER_SIZE + message.len());
            put_chunk_header(buffer, request, REPLY_TYPE_ERROR, 6 + message.len());
            buffer.put_u32(code);
            buffer.put_u16(message.len().strict_as::<u16>());
            buffer.put_slice(message.as_bytes());
        }
        Reply::Failed(failure) => put_simple_header(output.reserve(MAX_HEADER_SIZE), request, failure.code),
    }
}

/// Answers a read by letting `device` fill the output buffer, if that needs no waiting.
pub fn try_put_read(output: &mut OutputQueue, options: Options, request: &Request, device: &dyn BlockDevice) -> bool {
    let buffer = output.reserve(MAX_HEADER_SIZE + request.length as usize);
    let reply_start = buffer.len();
    put_data_header(buffer, options, request);
    let data_start = buffer.len();
    buffer.put_bytes(0, request.length as usize);
    let is_complete = device.try_read(request.offset, &mut buffer[data_start..]);
    if !is_complete {
        buffer.truncate(reply_start);
    }
    is_complete
}

fn put_data_header(buffer: &mut BytesMut, options: Options, request: &Request) {
    if options.has_structured_replies {
        put_chunk_header(buffer, request, REPLY_TYPE_OFFSET_DATA, 8 + request.length as usize);
        buffer.put_u64(request.offset);
    } else {
        put_simple_header(buffer, request, 0);
    }
}

fn put_simple_header(buffer: &mut BytesMut, request: &Request, error_code: u32) {
    buffer.put_u32(SIMPLE_REPLY_MAGIC);
    buffer.put_u32(error_code);
    buffer.put_u64(request.cookie);
}

fn put_chunk_header(buffer: &mut BytesMut, request: &Request, reply_type: u16, length: usize) {
    buffer.put_u32(STRUCTURED_REPLY_MAGIC);
    buffer.put_u16(REPLY_FLAG_DONE);
    buffer.put_u16(reply_type);
    buffer.put_u64(request.cookie);
    buffer.put_u32(length.strict_as::<u32>());
}
