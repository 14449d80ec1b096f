//! Validation of a request, and its execution on the device.

use std::sync::Arc;

use bytes::Bytes;
use wakedisk_block::{BlockDevice, BlockError, MAX_PAYLOAD_SIZE, check_range};

use super::handshake::Options;
use super::reply::{EXTENT_SIZE, Failure, Reply};
use crate::protocol::*;

/// A client asks again for the range that a block status reply does not cover.
const MAX_EXTENT_COUNT: usize = 8192;

pub fn validate_request(request: &Request, options: Options, device_size: u64) -> Result<(), Failure> {
    let Request { flags, command, offset, length, .. } = *request;
    let reject = |message: String| Err(Failure { code: EINVAL, message });
    let allowed_flags = match command {
        CMD_READ => CMD_FLAG_DF,
        CMD_WRITE | CMD_FLUSH | CMD_TRIM => 0,
        CMD_WRITE_ZEROES => CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO,
        CMD_BLOCK_STATUS if options.has_allocation_context => CMD_FLAG_REQ_ONE,
        CMD_BLOCK_STATUS => return reject("block status requires the metadata context base:allocation".into()),
        _ => return reject(format!("command {command} is not supported")),
    };
    if flags & !(allowed_flags | CMD_FLAG_FUA) != 0 {
        return reject(format!("flags {flags:#x} are invalid for command {command}"));
    }
    if command == CMD_FLUSH {
        return Ok(());
    }
    if length == 0 {
        return reject(format!("length 0 is invalid for command {command}"));
    }
    if matches!(command, CMD_READ | CMD_WRITE) && length as usize > MAX_PAYLOAD_SIZE {
        return reject(format!("length {length} exceeds the maximum payload of {MAX_PAYLOAD_SIZE} bytes"));
    }
    check_range(offset, length.into(), device_size).map_err(|error| convert_error(command, &error))
}

/// Returns the memory that a valid request can occupy until its reply is queued.
pub fn get_request_bytes(request: &Request) -> usize {
    match request.command {
        CMD_READ | CMD_WRITE => request.length as usize,
        CMD_BLOCK_STATUS => MAX_EXTENT_COUNT * EXTENT_SIZE,
        _ => 0,
    }
}

/// Executes a valid request. `payload` is the data of a write.
pub async fn execute_request(device: Arc<dyn BlockDevice>, request: Request, payload: Bytes) -> Reply {
    call_device(&*device, request, payload)
        .await
        .unwrap_or_else(|error| Reply::Failed(convert_error(request.command, &error)))
}

async fn call_device(device: &dyn BlockDevice, request: Request, payload: Bytes) -> Result<Reply, BlockError> {
    let Request { flags, command, offset, length, .. } = request;
    match command {
        CMD_READ => return device.read(offset, length as usize).await.map(Reply::Data),
        CMD_BLOCK_STATUS => {
            let mut extents = device.get_extents(offset, length.into()).await?;
            extents.truncate(if flags & CMD_FLAG_REQ_ONE == 0 { MAX_EXTENT_COUNT } else { 1 });
            return Ok(Reply::Extents(extents));
        }
        CMD_WRITE => device.write(offset, payload).await?,
        CMD_TRIM | CMD_WRITE_ZEROES => device.write_zeroes(offset, length.into()).await?,
        _ => {}
    }
    if command == CMD_FLUSH || flags & CMD_FLAG_FUA != 0 {
        device.flush().await?;
    }
    Ok(Reply::Done)
}

fn convert_error(command: u16, error: &BlockError) -> Failure {
    let (code, message) = match error {
        BlockError::OutOfRange { .. } if matches!(command, CMD_WRITE | CMD_WRITE_ZEROES) => (ENOSPC, error.to_string()),
        BlockError::OutOfRange { .. } => (EINVAL, error.to_string()),
        BlockError::LimitExceeded(message) => (ENOMEM, message.clone()),
        BlockError::Closed(message) => (ESHUTDOWN, message.clone()),
        BlockError::Io(message) => (EIO, message.clone()),
    };
    Failure { code, message }
}
