//! The client's side of the fixed newstyle handshake.

use std::io;

use bytes::{Buf, BufMut};

use crate::protocol::*;
use crate::socket::Socket;

const GREETING_SIZE: usize = 18;
const OPTION_REPLY_HEADER_SIZE: usize = 20;
const MAX_REPLY_COUNT: usize = 64;

#[derive(Debug, Clone, Copy)]
pub struct ExportInfo {
    pub size: u64,
    pub flags: u16,
    pub has_allocation_context: bool,
}

/// The data of the replies that precede an acknowledgement, or the reason for a refusal.
type OptionResult = Result<Vec<Vec<u8>>, String>;

pub async fn negotiate(socket: &Socket, export_name: &[u8]) -> io::Result<ExportInfo> {
    let greeting = socket.receive_exact(GREETING_SIZE).await?;
    let mut greeting = greeting.as_slice();
    if (greeting.get_u64(), greeting.get_u64()) != (INIT_MAGIC, OPTION_MAGIC)
        || greeting.get_u16() & FLAG_FIXED_NEWSTYLE == 0
    {
        return Err(io::Error::other("the peer is not a fixed newstyle NBD server"));
    }
    socket.send_all(&u32::from(FLAG_FIXED_NEWSTYLE).to_be_bytes()).await?;

    let mut has_allocation_context = false;
    if exchange_option(socket, OPT_STRUCTURED_REPLY, &[]).await?.is_ok() {
        let mut data = Vec::new();
        put_string(&mut data, export_name);
        data.put_u32(1);
        put_string(&mut data, ALLOCATION_CONTEXT);
        let contexts = exchange_option(socket, OPT_SET_META_CONTEXT, &data).await?;
        has_allocation_context = contexts.is_ok_and(|contexts| !contexts.is_empty());
    }

    let mut data = Vec::new();
    put_string(&mut data, export_name);
    data.put_u16(0);
    let replies = exchange_option(socket, OPT_GO, &data).await?.map_err(io::Error::other)?;
    let mut info = replies
        .iter()
        .find_map(|reply| reply.strip_prefix(&INFO_EXPORT.to_be_bytes()))
        .ok_or_else(|| io::Error::other("the server did not send the export size"))?;
    Ok(ExportInfo { size: info.try_get_u64()?, flags: info.try_get_u16()?, has_allocation_context })
}

async fn exchange_option(socket: &Socket, option: u32, data: &[u8]) -> io::Result<OptionResult> {
    let mut frame = Vec::new();
    frame.put_u64(OPTION_MAGIC);
    frame.put_u32(option);
    put_string(&mut frame, data);
    socket.send_all(&frame).await?;

    let mut replies = Vec::new();
    while replies.len() < MAX_REPLY_COUNT {
        let header = socket.receive_exact(OPTION_REPLY_HEADER_SIZE).await?;
        let mut header = header.as_slice();
        let is_expected_reply = (header.get_u64(), header.get_u32()) == (OPTION_REPLY_MAGIC, option);
        let (reply_type, length) = (header.get_u32(), header.get_u32());
        if !is_expected_reply || length > MAX_OPTION_LENGTH {
            break;
        }
        let data = socket.receive_exact(length as usize).await?;
        match reply_type {
            REP_ACK => return Ok(Ok(replies)),
            REP_FLAG_ERROR.. if data.is_empty() => return Ok(Err(format!("refused with error {reply_type:#x}"))),
            REP_FLAG_ERROR.. => return Ok(Err(format!("refused: {}", String::from_utf8_lossy(&data)))),
            _ => replies.push(data),
        }
    }
    Err(io::Error::other(format!("invalid reply to option {option}")))
}
