//! The task that owns a client's socket: it batches requests and matches replies to them.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use az::WrappingAs;
use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use wakedisk_block::{BlockError, MAX_PAYLOAD_SIZE};

use crate::buffers::{InputBuffer, MAX_COPIED_PAYLOAD_SIZE, OutputQueue};
use crate::protocol::*;
use crate::socket::Socket;

const SIMPLE_HEADER_SIZE: usize = 16;
const CHUNK_HEADER_SIZE: usize = 20;

type Completion = oneshot::Sender<Result<Bytes, BlockError>>;

pub enum Message {
    /// The driver assigns the cookie. The result is the data of a read, or the descriptors of a block status.
    Request {
        request: Request,
        payload: Bytes,
        completion: Completion,
    },
    Disconnect,
}

pub async fn run_connection(socket: Socket, mut messages: mpsc::UnboundedReceiver<Message>) {
    let mut driver = Driver::default();
    let result = poll_fn(|context| driver.poll_connection(context, &socket, &mut messages)).await;
    // The socket closes first, so that whoever learns of the end can reconnect at once.
    drop(socket);
    if let Err(error) = result {
        for pending in driver.pending.into_values() {
            let _ = pending.completion.send(Err(BlockError::Closed(format!("the NBD connection failed: {error}"))));
        }
    }
    // Dropping the receiver would miss a message that another thread is sending, whose request would then never complete.
    messages.close();
    while messages.recv().await.is_some() {}
}

#[derive(Default)]
struct Driver {
    input: InputBuffer,
    output: OutputQueue,
    pending: FxHashMap<u64, PendingRequest>,
    next_cookie: u64,
    /// A reply whose header has been consumed, with the received part of its body.
    partial_reply: Option<(ReplyHeader, Vec<u8>)>,
    state: State,
}

#[derive(Default, PartialEq)]
enum State {
    #[default]
    Open,
    Draining,
    DisconnectQueued,
}

#[derive(Clone, Copy)]
struct ReplyHeader {
    cookie: u64,
    kind: ReplyKind,
    is_last: bool,
    body_length: usize,
}

#[derive(Clone, Copy)]
enum ReplyKind {
    Simple { error_code: u32 },
    Chunk { reply_type: u16 },
}

struct PendingRequest {
    request: Request,
    completion: Completion,
    /// The received parts of the result, each with its offset.
    parts: Vec<(u64, Bytes)>,
    error: Option<BlockError>,
}

impl Driver {
    fn poll_connection(
        &mut self,
        context: &mut Context,
        socket: &Socket,
        messages: &mut mpsc::UnboundedReceiver<Message>,
    ) -> Poll<io::Result<()>> {
        while self.state == State::Open {
            match messages.poll_recv(context) {
                Poll::Ready(Some(Message::Request { request, payload, completion })) => {
                    let request = self.queue_request(request, payload);
                    self.pending
                        .insert(request.cookie, PendingRequest { request, completion, parts: Vec::new(), error: None });
                }
                Poll::Ready(Some(Message::Disconnect) | None) => self.state = State::Draining,
                Poll::Pending => break,
            }
        }
        // Replies that arrived before a send failed are still delivered.
        let send_result = self.output.poll_send(context, socket);
        while self.state != State::DisconnectQueued && self.poll_reply(context, socket)?.is_ready() {}
        let _ = send_result?;

        if self.state == State::Draining && self.pending.is_empty() {
            self.queue_request(Request { flags: 0, command: CMD_DISC, cookie: 0, offset: 0, length: 0 }, Bytes::new());
            self.state = State::DisconnectQueued;
        }
        if self.state == State::DisconnectQueued { self.output.poll_send(context, socket) } else { Poll::Pending }
    }

    fn queue_request(&mut self, request: Request, payload: Bytes) -> Request {
        let request = Request { cookie: self.next_cookie, ..request };
        self.next_cookie += 1;
        self.output.reserve(Request::SIZE).extend_from_slice(&request.encode());
        self.output.push_payload(payload);
        request
    }

    /// Receives and applies one simple reply or chunk.
    fn poll_reply(&mut self, context: &mut Context, socket: &Socket) -> Poll<io::Result<()>> {
        let (header, body) = loop {
            if let Some(partial_reply) = &mut self.partial_reply {
                break partial_reply;
            }
            match self.take_header()? {
                Some(header) => self.partial_reply = Some((header, Vec::new())),
                None => ready!(self.input.poll_fill(context, socket))?,
            }
        };
        while header.body_length <= MAX_COPIED_PAYLOAD_SIZE && self.input.unread().len() < header.body_length {
            ready!(self.input.poll_fill(context, socket))?;
        }
        ready!(self.input.poll_payload(context, socket, body, header.body_length))?;
        let (header, body) = (*header, std::mem::take(body));
        self.partial_reply = None;

        self.get_pending(header.cookie)?.apply_reply(header.kind, body.into())?;
        if header.is_last
            && let Some(pending) = self.pending.remove(&header.cookie)
        {
            pending.complete();
        }
        Poll::Ready(Ok(()))
    }

    fn take_header(&mut self) -> io::Result<Option<ReplyHeader>> {
        let mut unread = self.input.unread();
        let available_length = unread.len();
        match unread.try_get_u32() {
            Ok(SIMPLE_REPLY_MAGIC) if available_length >= SIMPLE_HEADER_SIZE => {
                let (error_code, cookie) = (unread.get_u32(), unread.get_u64());
                self.input.consume(SIMPLE_HEADER_SIZE);
                let request = self.get_pending(cookie)?.request;
                let body_length =
                    if request.command == CMD_READ && error_code == 0 { request.length as usize } else { 0 };
                Ok(Some(ReplyHeader { cookie, kind: ReplyKind::Simple { error_code }, is_last: true, body_length }))
            }
            Ok(STRUCTURED_REPLY_MAGIC) if available_length >= CHUNK_HEADER_SIZE => {
                let is_last = unread.get_u16() & REPLY_FLAG_DONE != 0;
                let kind = ReplyKind::Chunk { reply_type: unread.get_u16() };
                let (cookie, body_length) = (unread.get_u64(), unread.get_u32() as usize);
                self.input.consume(CHUNK_HEADER_SIZE);
                if body_length > MAX_PAYLOAD_SIZE + 8 {
                    return Err(io::Error::other(format!("reply chunk of {body_length} bytes is too large")));
                }
                Ok(Some(ReplyHeader { cookie, kind, is_last, body_length }))
            }
            Ok(SIMPLE_REPLY_MAGIC | STRUCTURED_REPLY_MAGIC) | Err(_) => Ok(None),
            Ok(magic) => Err(io::Error::other(format!("invalid reply magic {magic:#x}"))),
        }
    }

    fn get_pending(&mut self, cookie: u64) -> io::Result<&mut PendingRequest> {
        self.pending.get_mut(&cookie).ok_or_else(|| io::Error::other(format!("reply has the unknown cookie {cookie}")))
    }
}

impl PendingRequest {
    fn apply_reply(&mut self, kind: ReplyKind, mut body: Bytes) -> io::Result<()> {
        match kind {
            ReplyKind::Simple { error_code: 0 } if body.is_empty() => {}
            ReplyKind::Simple { error_code: 0 } => self.parts.push((self.request.offset, body)),
            ReplyKind::Simple { error_code } => self.error = Some(convert_error(error_code, &[])),
            ReplyKind::Chunk { reply_type: REPLY_TYPE_NONE } => {}
            ReplyKind::Chunk { reply_type: REPLY_TYPE_OFFSET_DATA } => self.parts.push((body.try_get_u64()?, body)),
            ReplyKind::Chunk { reply_type: REPLY_TYPE_OFFSET_HOLE } => {
                let (offset, length) = (body.try_get_u64()?, body.try_get_u32()?);
                if self.request.command != CMD_READ || length > self.request.length {
                    return Err(io::Error::other(format!("hole of {length} bytes does not match its request")));
                }
                self.parts.push((offset, vec![0; length as usize].into()));
            }
            ReplyKind::Chunk { reply_type: REPLY_TYPE_BLOCK_STATUS } => {
                // Only one context was selected, so its id is irrelevant.
                body.try_get_u32()?;
                self.parts.push((self.request.offset, body));
            }
            ReplyKind::Chunk { reply_type: REPLY_TYPE_FLAG_ERROR.. } => {
                let (error_code, message_length) = (body.try_get_u32()?, body.try_get_u16()?);
                body.truncate(message_length.into());
                self.error = Some(convert_error(error_code, &body));
            }
            ReplyKind::Chunk { reply_type } => {
                return Err(io::Error::other(format!("unknown reply type {reply_type}")));
            }
        }
        Ok(())
    }

    fn complete(self) {
        let result = self.error.map_or_else(|| join_parts(&self.request, self.parts), Err);
        // An error means that the caller dropped its future.
        let _ = self.completion.send(result);
    }
}

/// Concatenates `parts`, which must cover a read exactly.
fn join_parts(request: &Request, mut parts: Vec<(u64, Bytes)>) -> Result<Bytes, BlockError> {
    parts.sort_unstable_by_key(|(offset, _)| *offset);
    let end = parts
        .iter()
        .try_fold(request.offset, |end, (offset, part)| end.checked_add(part.len() as u64).filter(|_| *offset == end));
    if request.command == CMD_READ && end != Some(request.offset + u64::from(request.length)) {
        return Err(BlockError::Io(format!("the reply does not cover the read at offset {}", request.offset)));
    }
    if let [(_, part)] = &mut parts[..] {
        return Ok(std::mem::take(part));
    }
    Ok(parts.iter().map(|(_, part)| &part[..]).collect::<Vec<_>>().concat().into())
}

fn convert_error(error_code: u32, message: &[u8]) -> BlockError {
    let message = match message {
        // NBD error codes equal those of Linux.
        [] => io::Error::from_raw_os_error(error_code.wrapping_as::<i32>()).to_string(),
        _ => String::from_utf8_lossy(message).into_owned(),
    };
    match error_code {
        ESHUTDOWN => BlockError::Closed(message),
        ENOMEM => BlockError::LimitExceeded(message),
        _ => BlockError::Io(message),
    }
}
