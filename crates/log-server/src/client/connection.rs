//! One pipelined connection. A request establishes it, and a failure answers all its requests.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::MissedTickBehavior;
use wakedisk_log_protocol::frame::encode_frame;
use wakedisk_log_protocol::{
    LogServerError, LogServerResult, MAX_BATCH_SIZE, MAX_SMALL_BATCH_SIZE, Request, Response, ResponseHandler, Token,
};

use super::endpoint::{Endpoint, NonBlocking, convert_error};
use crate::channel::{Channel, ignore_would_block};
use crate::service::IDLE_TIMEOUT;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// Timeouts count ticks, so that a pause of this process is not taken for one of the server.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_UNANSWERED_SIZE: usize = 2 * MAX_BATCH_SIZE;
const MAX_UNANSWERED_COUNT: usize = 16_384;
/// A frame that has to wait behind this many requests is copied. Its parts count against the memory of guests, which must
/// not wait for a server that the quorum does not need.
const MIN_COUNT_FOR_COPY: usize = 4;

pub type Spawner = Arc<dyn Fn(BoxFuture<'static, ()>) + Send + Sync>;

pub struct Connection {
    endpoint: Arc<Endpoint>,
    spawn_task: Spawner,
    state: Mutex<State>,
    /// Wakes the task for output that the sender did not write.
    has_output: Notify,
}

#[derive(Default)]
struct State {
    has_task: bool,
    /// `None` until the handshake has ended.
    established: Option<(Arc<TcpStream>, Channel)>,
    /// The frames that await the handshake.
    early_output: VecDeque<Bytes>,
    last_request_id: u64,
    /// The handler and the frame's size, by the request's id.
    unanswered: BTreeMap<u64, (ResponseHandler, usize)>,
    unanswered_size: usize,
    /// The sum of the ticks since the last progress.
    stalled_time: Duration,
    /// The last one that was sent, unless the server has refused it.
    token: String,
}

impl State {
    fn get_channel(&mut self) -> &mut Channel {
        &mut self.established.as_mut().expect("only the task ends the connection").1
    }

    fn take_answers(&mut self, answers: &mut Vec<(ResponseHandler, LogServerResult<Response>)>) -> io::Result<()> {
        self.stalled_time = Duration::ZERO;
        while let Some((request_id, result)) = self.get_channel().take_frame()? {
            let unanswered = self.unanswered.remove(&request_id);
            let (handler, size) = unanswered.ok_or_else(|| io::Error::other("a response has an unknown request id"))?;
            self.unanswered_size -= size;
            answers.push((handler, result));
        }
        Ok(())
    }
}

impl Connection {
    pub fn new(endpoint: Arc<Endpoint>, spawn_task: Spawner) -> Arc<Self> {
        Arc::new(Self { endpoint, spawn_task, state: Mutex::default(), has_output: Notify::new() })
    }

    pub fn count_unanswered(&self) -> usize {
        self.state.lock().unanswered.len()
    }

    pub fn send_request(self: &Arc<Self>, request: Request, handler: ResponseHandler) -> LogServerResult<()> {
        let state = &mut *self.state.lock();
        let (count, size) = (state.unanswered.len(), state.unanswered_size);
        if count >= MAX_UNANSWERED_COUNT || size >= MAX_UNANSWERED_SIZE {
            return Err(LogServerError::Unavailable(format!("{count} requests of {size} bytes are unanswered")));
        } else if count == 0 {
            state.stalled_time = Duration::ZERO;
        }
        state.last_request_id += 1;
        let queue_frame = |output: &mut VecDeque<Bytes>| {
            let start = output.len();
            let frame_size = encode_frame(state.last_request_id, request, output);
            if start > 0 && count >= MIN_COUNT_FOR_COPY {
                let frame = Vec::from_iter(output.drain(start..)).concat();
                output.push_back(frame.into());
            }
            frame_size
        };
        let frame_size = match &mut state.established {
            None => queue_frame(&mut state.early_output),
            Some((socket, channel)) => {
                let is_task_writing = channel.has_output();
                let frame_size = queue_frame(&mut channel.output);
                // The task repeats a failed write, and so finds its error.
                if is_task_writing
                    || frame_size > MAX_SMALL_BATCH_SIZE
                    || channel.write_to(&mut NonBlocking(socket)).is_err()
                {
                    self.has_output.notify_one();
                }
                frame_size
            }
        };
        state.unanswered.insert(state.last_request_id, (handler, frame_size));
        state.unanswered_size += frame_size;
        if !std::mem::replace(&mut state.has_task, true) {
            (self.spawn_task)(Box::pin(self.clone().run_task()));
        }
        Ok(())
    }

    pub fn poll_responses(&self) {
        let mut answers = Vec::new();
        let mut state = self.state.lock();
        // The runtime may not have noticed the socket's readiness yet. The task meets the cause of an error again.
        if let Some((socket, channel)) = &mut state.established
            && channel.read_from(&mut &*SockRef::from(&**socket)).is_ok()
            && let Err(error) = state.take_answers(&mut answers)
        {
            tracing::warn!(%error, "a log server has sent an invalid response");
        }
        drop(state);
        answers.into_iter().for_each(|(handler, result)| handler(result));
    }

    async fn run_task(self: Arc<Self>) {
        let token = self.endpoint.get_token();
        let error = match tokio::time::timeout(PROGRESS_TIMEOUT, self.endpoint.connect(&token)).await {
            Err(_) => LogServerError::Unavailable(format!("no connection within {PROGRESS_TIMEOUT:?}")),
            Ok(Err(error)) => error,
            Ok(Ok((socket, mut channel, destination))) => {
                let socket = Arc::new(socket);
                {
                    let mut state = self.state.lock();
                    channel.output.append(&mut state.early_output);
                    (state.established, state.token) = (Some((socket.clone(), channel)), token);
                }
                tokio::select! {
                    biased;
                    Err(error) = self.receive_responses(&socket) => convert_error(error),
                    Err(error) = self.send_output(&socket) => convert_error(error),
                    error = self.endpoint.wait_for_address_change(destination) => error,
                    error = self.wait_for_timeout() => match error {
                        Some(error) => error,
                        None => return,
                    },
                }
            }
        };
        let state = std::mem::take(&mut *self.state.lock());
        state.unanswered.into_values().for_each(|(handler, _)| handler(Err(error.clone())));
    }

    async fn receive_responses(&self, socket: &TcpStream) -> io::Result<()> {
        let mut answers = Vec::new();
        loop {
            socket.readable().await?;
            let result = self.read_responses(socket, &mut answers);
            answers.drain(..).for_each(|(handler, result)| handler(result));
            result?;
            tokio::task::coop::consume_budget().await;
        }
    }

    fn read_responses(
        &self,
        socket: &TcpStream,
        answers: &mut Vec<(ResponseHandler, LogServerResult<Response>)>,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        // After a short read, `WouldBlock` clears the socket's readiness without a further system call.
        let read_socket = || match state.get_channel().read_from(&mut NonBlocking(socket))? {
            true => Ok(()),
            false => Err(ErrorKind::WouldBlock.into()),
        };
        ignore_would_block(socket.try_io(Interest::READABLE, read_socket))?;
        state.take_answers(answers)
    }

    async fn send_output(&self, socket: &TcpStream) -> io::Result<()> {
        loop {
            while ignore_would_block(self.state.lock().get_channel().write_to(&mut NonBlocking(socket)))?.is_none() {
                socket.writable().await?;
                self.state.lock().stalled_time = Duration::ZERO;
            }
            self.has_output.notified().await;
        }
    }

    /// Sends the host's token if it has changed, since the server closes the connection once the previous one is removed.
    fn renew_token(self: &Arc<Self>) {
        let token = self.endpoint.get_token();
        if std::mem::replace(&mut self.state.lock().token, token.clone()) != token {
            let this = self.clone();
            let retry_on_failure = move |answer: LogServerResult<Response>| {
                answer.inspect_err(|_| this.state.lock().token.clear()).ok();
            };
            if self.send_request(Request::ReplaceToken { token: Token(token) }, Box::new(retry_on_failure)).is_err() {
                self.state.lock().token.clear();
            }
        }
    }

    /// Returns `None` after it has closed an idle connection, which fails no request.
    async fn wait_for_timeout(self: &Arc<Self>) -> Option<LogServerError> {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.renew_token();
            let mut state = self.state.lock();
            state.stalled_time += TICK_INTERVAL;
            if state.unanswered.is_empty() && state.stalled_time > IDLE_TIMEOUT / 2 {
                *state = State::default();
                return None;
            } else if !state.unanswered.is_empty() && state.stalled_time > PROGRESS_TIMEOUT {
                return Some(LogServerError::Unavailable(format!("no response within {PROGRESS_TIMEOUT:?}")));
            }
        }
    }
}
