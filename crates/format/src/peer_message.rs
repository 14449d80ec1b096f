//! Messages between hosts. They are never stored, so they have no field tags and no readers of earlier versions: a
//! release that changes a message changes its `context`, and other releases then refuse it.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::section::{append_section, decode_section};
use crate::{Codec, FORMAT_VERSION, FormatError};

pub fn encode_peer_message(context: &str, message: &impl Serialize) -> Bytes {
    let payload = postcard::to_vec(message).expect("peer messages always serialize");
    let mut output = Vec::new();
    append_section(&mut output, context.as_bytes(), FORMAT_VERSION, Codec::Lz4, &payload);
    output.into()
}

pub fn decode_peer_message<T: DeserializeOwned>(context: &str, bytes: &[u8]) -> Result<T, FormatError> {
    let section = decode_section(context.as_bytes(), FORMAT_VERSION, bytes)?;
    postcard::from_bytes(&section.payload).map_err(FormatError::from_cause)
}
