//! The framing of a connection.
//!
//! A frame is `message_size: u32, payload_size: u32, checksum: u32, request_id: u64`, in little-endian order, followed
//! by the message in postcard's encoding and by its [`Payload`]. `checksum` is the CRC-32C of `request_id` and the
//! message, which contains that of the payload. The client's first frame is a [`Hello`], and the server answers it
//! like a `Status` request. All later frames are requests, and responses with their `request_id`.

use az::StrictAs;
use bytes::{Buf, BufMut, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{
    LogServerResult, MAX_BATCH_SIZE, MAX_INDEX_SIZE, MAX_READ_SIZE, Payload, Request, Response, compute_checksum,
};

pub const PROTOCOL_VERSION: u32 = 1;
pub const HEADER_SIZE: usize = 20;
const CHECKSUMMED_OFFSET: usize = 12;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid frame: {0}")]
pub struct FrameError(String);

/// It is not `Debug`, so that no log can show the token.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub protocol_version: u32,
    pub token: String,
}

/// The content of a frame.
pub trait Message: Serialize + DeserializeOwned {
    const MAX_MESSAGE_SIZE: usize;
    const MAX_PAYLOAD_SIZE: usize;

    fn get_payload(&mut self) -> Option<&mut Payload>;
}

impl Message for Hello {
    const MAX_MESSAGE_SIZE: usize = 8 << 10;
    const MAX_PAYLOAD_SIZE: usize = 0;

    fn get_payload(&mut self) -> Option<&mut Payload> {
        None
    }
}

impl Message for Request {
    const MAX_MESSAGE_SIZE: usize = 384 << 10;
    const MAX_PAYLOAD_SIZE: usize = MAX_BATCH_SIZE;

    fn get_payload(&mut self) -> Option<&mut Payload> {
        match self {
            Self::Append { batch, .. } => Some(&mut batch.content),
            _ => None,
        }
    }
}

impl Message for LogServerResult<Response> {
    const MAX_MESSAGE_SIZE: usize = 3 * MAX_INDEX_SIZE;
    const MAX_PAYLOAD_SIZE: usize = MAX_READ_SIZE;

    fn get_payload(&mut self) -> Option<&mut Payload> {
        match self {
            Ok(Response::Data { content, .. }) => Some(content),
            _ => None,
        }
    }
}

/// Appends the parts of a frame to `output`, and returns their total size. The payload is not copied.
pub fn encode_frame<M: Message>(request_id: u64, mut message: M, output: &mut impl Extend<Bytes>) -> usize {
    let mut head = Vec::with_capacity(128);
    head.resize(HEADER_SIZE, 0);
    postcard::to_extend(&message, &mut head).expect("every message is serializable");
    let payload = message.get_payload();
    let payload_size = payload.as_ref().map_or(0, |payload| payload.get_size());
    (&mut head[CHECKSUMMED_OFFSET..]).put_u64_le(request_id);
    let (head_size, checksum) = (head.len(), compute_checksum([&head[CHECKSUMMED_OFFSET..]]));
    let mut header = &mut head[..];
    header.put_u32_le((head_size - HEADER_SIZE).strict_as());
    header.put_u32_le(payload_size.strict_as());
    header.put_u32_le(checksum);
    output.extend([Bytes::from(head)]);
    if let Some(payload) = payload {
        output.extend(payload.parts.iter().filter(|part| !part.is_empty()).cloned());
    }
    head_size + payload_size
}

/// Returns the size of the frame with which `input` starts, or `None` if its header is incomplete.
pub fn get_frame_size<M: Message>(mut input: &[u8]) -> Result<Option<usize>, FrameError> {
    if input.len() < HEADER_SIZE {
        return Ok(None);
    }
    let (message_size, payload_size) = (input.get_u32_le() as usize, input.get_u32_le() as usize);
    if message_size > M::MAX_MESSAGE_SIZE || payload_size > M::MAX_PAYLOAD_SIZE {
        return Err(FrameError(format!(
            "message_size {message_size} or payload_size {payload_size} exceeds its limit of {} or {}; \
             the peer may differ in its use of TLS, or speak another protocol",
            M::MAX_MESSAGE_SIZE,
            M::MAX_PAYLOAD_SIZE
        )));
    }
    Ok(Some(HEADER_SIZE + message_size + payload_size))
}

/// Returns the request id and the message of exactly one frame. Its payload shares the memory of `frame`.
pub fn decode_frame<M: Message>(mut frame: Bytes) -> Result<(u64, M), FrameError> {
    if get_frame_size::<M>(&frame)? != Some(frame.len()) {
        return Err(FrameError(format!("its size {} differs from that in its header", frame.len())));
    }
    let (message_size, _, checksum) = (frame.get_u32_le() as usize, frame.get_u32_le(), frame.get_u32_le());
    let head = frame.split_to(HEADER_SIZE - CHECKSUMMED_OFFSET + message_size);
    if compute_checksum([&head]) != checksum {
        return Err(FrameError("the message does not match its checksum".into()));
    }
    let mut head = &head[..];
    let request_id = head.get_u64_le();
    let mut message: M = postcard::from_bytes(head).map_err(|error| FrameError(error.to_string()))?;
    match message.get_payload() {
        Some(payload) if payload.get_checksum() == compute_checksum([&frame]) => payload.parts = [frame].into(),
        None if frame.is_empty() => {}
        _ => return Err(FrameError("the payload does not match its message".into())),
    }
    Ok((request_id, message))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, BatchRange, MAX_READ_RANGE_COUNT, StreamId};

    const STREAM: StreamId = StreamId { bucket_id: u128::MAX, log_id: u128::MAX, group_number: u32::MAX };

    fn encode_request(request: Request) -> Vec<u8> {
        let mut parts = Vec::new();
        let size = encode_frame(7, request, &mut parts);
        assert_eq!(size, parts.concat().len());
        parts.concat()
    }

    #[test]
    fn detects_every_changed_bit_of_an_append() {
        let batch = Batch::new(3, "index".into(), ["first".into(), Bytes::new(), "second".into()]);
        let request = Request::Append { stream: STREAM, incarnation: 9, batch };
        let frame = encode_request(request.clone());
        assert_eq!(decode_frame(frame.clone().into()), Ok((7, request)));
        for bit_index in 0..frame.len() * 8 {
            let mut frame = frame.clone();
            frame[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(decode_frame::<Request>(frame.into()).is_err(), "bit_index={bit_index}");
        }
    }

    #[test]
    fn largest_read_fits_in_a_frame() {
        let range = BatchRange { batch_number: u64::MAX, offset: u32::MAX, length: u32::MAX };
        let request = Request::Read { stream: STREAM, ranges: vec![range; MAX_READ_RANGE_COUNT] };
        assert_eq!(decode_frame(encode_request(request.clone()).into()), Ok((7, request)));
    }
}
