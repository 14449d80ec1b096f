//! The transmission phase. One task receives, executes and answers all requests of a connection.
//!
//! Requests that need no waiting complete inline, between one batched receive and one batched send. When
//! `serve_requests` returns, every device call has completed or been dropped, so none can still reach the device.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use wakedisk_block::{BlockDevice, MAX_PAYLOAD_SIZE};
use wakedisk_export::{InFlightRequests, MAX_INLINE_SIZE, MemoryBudget, Shutdown, is_peer_closed, spawn_task};

use super::handshake::Options;
use super::reply::{Failure, Reply, put_reply, try_put_read};
use super::request::{execute_request, get_request_bytes, validate_request};
use crate::buffers::{BUFFER_SIZE, InputBuffer, OutputQueue};
use crate::protocol::*;
use crate::socket::Socket;

const MAX_IN_FLIGHT_COUNT: usize = 4096;
/// After this many requests the task yields to the other connections of its thread.
const MAX_REQUESTS_PER_POLL: usize = 128;
/// How long a closing connection waits for the client to read the last replies.
const FINAL_SEND_TIMEOUT: Duration = Duration::from_secs(2);

/// The state of a connection that has no request in flight.
#[derive(Default, Serialize, Deserialize)]
pub struct Transmission {
    options: Options,
    /// Received bytes, from the start of the first request that has not started.
    #[serde(with = "serde_bytes")]
    input: Vec<u8>,
    /// The unsent part of the replies.
    #[serde(with = "serde_bytes")]
    output: Vec<u8>,
}

impl Transmission {
    pub fn new(options: Options, output: Vec<u8>) -> Self {
        Self { options, input: Vec::new(), output }
    }
}

/// Serves requests until the client disconnects or `shutdown` is cancelled, then completes those in flight. Returns the
/// state to continue from if `shutdown` detaches the connection.
///
/// The requests of a client that hangs up are cancelled, unless it sent `NBD_CMD_DISC`, which asks for their completion.
pub async fn serve_requests(
    socket: &Socket,
    device: &Arc<dyn BlockDevice>,
    Transmission { options, input, output }: Transmission,
    shutdown: &Shutdown,
) -> io::Result<Option<Transmission>> {
    let mut connection = Connection {
        socket,
        device,
        options,
        input: InputBuffer::from_unread(input),
        output: OutputQueue::default(),
        partial_write: None,
        in_flight: InFlightRequests::default(),
        request_bytes: 0,
        budget: MemoryBudget::default(),
        cancellation: CancellationToken::new(),
        is_output_discarded: false,
    };
    connection.output.push_payload(output.into());
    let mut result = tokio::select! {
        biased;
        () = shutdown.token.cancelled() => None,
        result = poll_fn(|context| connection.poll_serve(context)) => Some(result),
        () = socket.wait_for_hang_up() => None,
    };
    if !matches!(result, Some(Ok(()))) && is_peer_closed(socket) && connection.find_disconnect_request() {
        connection.is_output_discarded = true;
        result = Some(poll_fn(|context| connection.poll_serve(context)).await);
    }
    let has_disconnect_request = matches!(result, Some(Ok(())));
    tokio::select! {
        () = poll_fn(|context| connection.poll_drain(context)) => {}
        () = socket.wait_for_hang_up(), if !has_disconnect_request => {
            connection.cancellation.cancel();
            poll_fn(|context| connection.poll_drain(context)).await;
        }
    }
    if result.is_none() && shutdown.is_detaching() {
        let (header, payload) =
            connection.partial_write.map(|(request, payload)| (request.encode().to_vec(), payload)).unwrap_or_default();
        let input = [&header, &payload, connection.input.unread()].concat();
        return Ok(Some(Transmission { options, input, output: connection.output.copy_unsent() }));
    }
    let final_send = poll_fn(|context| connection.output.poll_send(context, socket));
    let send_result = tokio::time::timeout(FINAL_SEND_TIMEOUT, final_send).await;
    result.unwrap_or(Ok(())).and(send_result?).map(|()| None)
}

struct Connection<'a> {
    socket: &'a Socket,
    device: &'a Arc<dyn BlockDevice>,
    options: Options,
    input: InputBuffer,
    output: OutputQueue,
    /// An admitted large write whose payload is still arriving.
    partial_write: Option<(Request, Vec<u8>)>,
    in_flight: InFlightRequests<(Request, Reply)>,
    /// The memory of `in_flight`.
    request_bytes: usize,
    budget: MemoryBudget,
    /// Ends the requests of `in_flight` once no client can receive their replies.
    cancellation: CancellationToken,
    /// Whether the client has hung up after an `NBD_CMD_DISC` that is still in `input`.
    is_output_discarded: bool,
}

/// The outcome of one attempt to take a request from the socket.
enum ReceiveOutcome {
    Advanced,
    /// The next request must wait until a request completes or the client reads replies.
    Throttled,
    Disconnected,
}

impl Connection<'_> {
    fn poll_serve(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        for _ in 0..MAX_REQUESTS_PER_POLL {
            let is_throttled = match self.poll_request(context)? {
                Poll::Ready(ReceiveOutcome::Advanced) => {
                    if self.output.len() >= BUFFER_SIZE / 2 {
                        self.send_output(context)?;
                    }
                    continue;
                }
                Poll::Ready(ReceiveOutcome::Disconnected) => return Poll::Ready(Ok(())),
                Poll::Ready(ReceiveOutcome::Throttled) => true,
                Poll::Pending => false,
            };
            let has_released = self.send_replies(context)?;
            if !(is_throttled && has_released) {
                return Poll::Pending;
            }
        }
        self.send_replies(context)?;
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Receives the rest of the input of a client that has hung up. Returns whether it contains `NBD_CMD_DISC`.
    fn find_disconnect_request(&mut self) -> bool {
        let mut input = self.input.unread().to_vec();
        self.socket.receive_remaining(&mut input);
        self.input = InputBuffer::from_unread(input);
        let mut offset =
            self.partial_write.as_ref().map_or(0, |(request, payload)| request.length as usize - payload.len());
        while let Some(request) =
            self.input.unread().get(offset..).and_then(<[u8]>::first_chunk).and_then(Request::decode)
        {
            if request.command == CMD_DISC {
                return true;
            }
            offset += Request::SIZE + get_payload_length(&request);
        }
        false
    }

    fn send_output(&mut self, context: &mut Context) -> io::Result<()> {
        if self.is_output_discarded {
            self.output = OutputQueue::default();
        }
        let _ = self.output.poll_send(context, self.socket)?;
        Ok(())
    }

    fn poll_drain(&mut self, context: &mut Context) -> Poll<()> {
        if self.send_replies(context).is_err() {
            self.output = OutputQueue::default();
        }
        if self.in_flight.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Answers the completed requests. Returns whether a request completed or bytes were sent.
    fn send_replies(&mut self, context: &mut Context) -> io::Result<bool> {
        let in_flight_count = self.in_flight.len();
        while let Poll::Ready(Some((request, reply))) = self.in_flight.poll_next(context) {
            self.request_bytes -= get_request_bytes(&request);
            put_reply(&mut self.output, self.options, &request, reply);
        }
        let output_length = self.output.len();
        self.send_output(context)?;
        self.budget.set_usage(self.get_used_bytes());
        Ok(self.in_flight.len() < in_flight_count || self.output.len() < output_length)
    }

    fn get_used_bytes(&self) -> usize {
        let partial_bytes = self.partial_write.as_ref().map_or(0, |(request, _)| request.length as usize);
        self.request_bytes + partial_bytes + self.output.len()
    }

    fn poll_request(&mut self, context: &mut Context) -> Poll<io::Result<ReceiveOutcome>> {
        if let Some((request, payload)) = &mut self.partial_write {
            ready!(self.input.poll_payload(context, self.socket, payload, request.length as usize))?;
            let (request, payload) = (*request, std::mem::take(payload));
            self.partial_write = None;
            if self.check_request(&request) {
                self.start_request(request, payload.into());
            }
            return Poll::Ready(Ok(ReceiveOutcome::Advanced));
        }

        let request = loop {
            match self.input.unread().first_chunk() {
                Some(header) => {
                    break Request::decode(header).ok_or_else(|| io::Error::other("invalid request magic"))?;
                }
                None => ready!(self.input.poll_fill(context, self.socket))?,
            }
        };
        if request.command == CMD_DISC {
            return Poll::Ready(Ok(ReceiveOutcome::Disconnected));
        }
        let payload_length = get_payload_length(&request);
        if payload_length > MAX_PAYLOAD_SIZE {
            self.check_request(&request);
            return Poll::Ready(Err(io::Error::other(format!("write payload of {payload_length} bytes is too large"))));
        }
        let request_bytes = get_request_bytes(&request).min(MAX_PAYLOAD_SIZE);
        if self.in_flight.len() >= MAX_IN_FLIGHT_COUNT || !self.budget.try_admit(self.get_used_bytes(), request_bytes) {
            return Poll::Ready(Ok(ReceiveOutcome::Throttled));
        }

        let frame_length = Request::SIZE + payload_length;
        if frame_length > BUFFER_SIZE {
            self.input.consume(Request::SIZE);
            self.partial_write = Some((request, Vec::new()));
            return Poll::Ready(Ok(ReceiveOutcome::Advanced));
        }
        while self.input.unread().len() < frame_length {
            ready!(self.input.poll_fill(context, self.socket))?;
        }
        if self.check_request(&request) {
            let payload = &self.input.unread()[Request::SIZE..frame_length];
            if !try_complete(&**self.device, &mut self.output, self.options, &request, payload) {
                self.start_request(request, Bytes::copy_from_slice(payload));
            }
        }
        self.input.consume(frame_length);
        Poll::Ready(Ok(ReceiveOutcome::Advanced))
    }

    /// Returns whether `request` is valid, and answers it if it is not.
    fn check_request(&mut self, request: &Request) -> bool {
        validate_request(request, self.options, self.device.size())
            .map_err(|failure| put_reply(&mut self.output, self.options, request, Reply::Failed(failure)))
            .is_ok()
    }

    fn start_request(&mut self, request: Request, payload: Bytes) {
        let request_bytes = get_request_bytes(&request);
        self.request_bytes += request_bytes;
        let execution = execute_request(self.device.clone(), request, payload);
        let execution = self.cancellation.clone().run_until_cancelled_owned(execution).map(|reply| {
            reply.unwrap_or_else(|| Reply::Failed(Failure { code: ESHUTDOWN, message: "the client hung up".into() }))
        });
        self.in_flight.push(if request_bytes <= MAX_INLINE_SIZE {
            execution.map(move |reply| (request, reply)).boxed()
        } else {
            let convert_panic = |_| Reply::Failed(Failure { code: EIO, message: "the request has panicked".into() });
            spawn_task(execution).map(move |result| (request, result.unwrap_or_else(convert_panic))).boxed()
        });
    }
}

fn get_payload_length(request: &Request) -> usize {
    if request.command == CMD_WRITE { request.length as usize } else { 0 }
}

/// Completes and answers a valid request if that needs no waiting.
fn try_complete(
    device: &dyn BlockDevice,
    output: &mut OutputQueue,
    options: Options,
    request: &Request,
    payload: &[u8],
) -> bool {
    match request.command {
        CMD_READ => request.length as usize <= MAX_INLINE_SIZE && try_put_read(output, options, request, device),
        CMD_WRITE if request.flags & CMD_FLAG_FUA == 0 && device.try_write(request.offset, payload) => {
            put_reply(output, options, request, Reply::Done);
            true
        }
        _ => false,
    }
}
