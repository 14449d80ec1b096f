//! The path of a flush. It has no task: the guest's thread sends a batch, and the thread that reads the deciding answer
//! acknowledges it and sends the next.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_format::{BatchId, CommitEntry, encode_batch_index};
use wakedisk_log_protocol::{self as log_protocol, LogServerError, LogServerResult, Request, Response, StreamId};

use super::group::MemberFault;
use super::pool::ServerPool;
use super::space::estimate_batch_space;
use super::state::{Answer, Outcome, RequestKind, ServerState, Target, Targets, UnusedStream};
use crate::bucket::create_stream_id;
use crate::log::Log;
use crate::log::queue::{Destination, LogQueue, Route};
use crate::pacing::commit::{LARGE_RECORD_BYTES, MAX_NEW_BYTES};

/// The unit of all timeouts of requests, which therefore need no timers of their own.
const TICK: Duration = Duration::from_millis(50);
/// A record that the main bucket has not stored also goes to the servers once they work again: a small one at once, and a
/// large one, which would fill the link, after this time.
const RETURN_DELAY: Duration = Duration::from_millis(500);
/// The last record of a batch follows up to `MAX_NEW_BYTES` of others, and the index.
const MAX_RECORD_BYTES: usize = log_protocol::MAX_BATCH_SIZE - MAX_NEW_BYTES - (1 << 20);
const MAX_SMALL_BATCH_BYTES: usize = 256 << 10;

/// A request that is registered, and not yet encoded.
struct Transmission {
    targets: Targets,
    /// `None` for a check.
    batch: Option<(u64, Vec<CommitEntry>, Vec<Bytes>)>,
}

pub(in crate::log) struct ServerLog {
    this: Weak<Self>,
    pub(super) log: Weak<Log>,
    pub(super) pool: Arc<ServerPool>,
    /// Locked after the log's queue.
    pub(super) state: Mutex<ServerState>,
    /// Those whose deletion has yet to succeed.
    pub(super) unused_streams: Mutex<Vec<UnusedStream>>,
}

impl Log {
    pub(super) fn get_stream_id(&self, group_number: u32) -> StreamId {
        create_stream_id(self.config.bucket_id, self.id, group_number)
    }
}

impl ServerLog {
    pub fn new(log: Weak<Log>, pool: Arc<ServerPool>) -> Arc<Self> {
        let (state, unused_streams) = Default::default();
        Arc::new_cyclic(|this| Self { this: this.clone(), log, pool, state, unused_streams })
    }

    pub(super) fn to_arc(&self) -> Arc<Self> {
        self.this.upgrade().expect("a ServerLog is only ever inside its Arc")
    }

    /// Sends what waits in the queue, as far as the limits on requests in flight allow.
    pub(super) fn send_requests(&self, log: &Log) {
        let transmissions = {
            let (mut queue, mut state) = (log.queue.lock(), self.state.lock());
            if !queue.has_waiters(Destination::FastTier) {
                return;
            }
            if !state.is_writable(false) {
                return log.record_fallback(queue.redirect_waiters(Instant::now()));
            }
            let [small, large] = [false, true].map(|is_large| take_batch(log, &mut queue, &mut state, is_large));
            // The time of a large batch says nothing about the servers, so a check shows whether they answer.
            if large.is_some() && state.count_requests(RequestKind::SmallBatch) == 0 {
                queue.request_empty_batch();
            }
            [small.or_else(|| take_check(log, &mut queue, &mut state)), large]
        };
        transmissions.into_iter().flatten().for_each(|transmission| self.transmit_request(log, transmission));
    }

    fn transmit_request(&self, log: &Log, Transmission { targets, batch }: Transmission) {
        let group_number = targets[0].group_number;
        let byte_count = batch.iter().flat_map(|(.., records)| records).map(|record| record.len() as u64).sum();
        let batch = batch.map(|(number, entries, records)| {
            let index = encode_batch_index(BatchId { log_id: log.id, group_number, number }, &entries);
            log_protocol::Batch::new(number, index, records)
        });
        let counters = &log.counters;
        if batch.is_some() { &counters.server_batch_count } else { &counters.server_check_count }.fetch_add(1, Relaxed);
        for target in targets {
            let (stream, incarnation) = (log.get_stream_id(group_number), target.incarnation.into());
            let request = match batch.clone() {
                Some(batch) => Request::Append { stream, incarnation, batch },
                None => Request::Check { stream, incarnation },
            };
            let this = self.to_arc();
            let handler = Box::new(move |answer: LogServerResult<Response>| {
                wakedisk_store::record_appended_bytes(if answer.is_ok() { byte_count } else { 0 });
                this.handle_answer(target, answer);
            });
            if let Err(error) = self.pool.servers[target.server_index].client.send_request(request, handler) {
                self.handle_answer(target, Err(error));
            }
        }
    }

    fn handle_answer(&self, target: Target, answer: LogServerResult<Response>) {
        let Some(log) = self.log.upgrade() else { return };
        let (answer, failure) = match answer {
            Ok(Response::Done) => (Answer::Success, None),
            Ok(_) => (Answer::Refusal, Some("its response does not match the request".to_owned())),
            Err(LogServerError::Fenced) => return log.mark_sealed(),
            Err(error @ LogServerError::Unavailable(_)) => (Answer::Missing, Some(error.to_string())),
            Err(error) => (Answer::Refusal, Some(error.to_string())),
        };
        let outcome = self.state.lock().record_answer(target, answer);
        if failure.is_none() && outcome.is_none() {
            return;
        }
        if let Some(cause) = failure {
            self.exclude_member(target.group_number, target.member_index, cause);
        }
        match outcome {
            // Rule `CountOnlyWithinHeartbeatLease`: a log whose servers cannot be fenced is abandoned once this lease has ended.
            Some(Outcome::Durable(request)) if log.has_valid_lease() => match request.batch {
                Some((_, batch)) => {
                    let (record_count, seconds) = (batch.get_record_count(), request.added_at.elapsed().as_secs_f64());
                    log.acknowledge_batch(batch, request.first_sent_at, |_, _| {});
                    (0..record_count).for_each(|_| log.counters.record_durations.quorum.observe(seconds));
                }
                None => log.record_commit(request.number, request.first_sent_at),
            },
            Some(Outcome::Durable(request) | Outcome::Failed(request)) => {
                if let Some((_, batch)) = request.batch.filter(|_| !request.is_overdue) {
                    log.record_fallback(log.queue.lock().redirect_batch(&batch, Instant::now()));
                }
            }
            None => {}
        }
        self.send_requests(&log);
    }

    pub(super) fn exclude_member(&self, group_number: u32, member_index: usize, cause: String) {
        let server_index = self.state.lock().exclude_member(group_number, member_index);
        server_index.inspect(|server_index| self.pool.record_failure(*server_index, cause));
    }

    /// Times the requests, and renews the commit lease of an idle log with checks.
    pub(super) async fn run_ticks(self: Arc<Self>, log: Arc<Log>) {
        loop {
            sleep(TICK).await;
            // Answers that wait behind a backlog of guests must not count against the servers.
            self.pool.servers.iter().for_each(|server| server.client.poll_responses());
            for (group_number, member_index, fault) in self.record_tick(&log) {
                match fault {
                    MemberFault::Silent(tick_count) => {
                        let cause = format!("it has not answered for {:?}", TICK * tick_count);
                        self.exclude_member(group_number, member_index, cause);
                    }
                    MemberFault::Slow => self.replace_slow_member(group_number, member_index),
                }
            }
            self.send_requests(&log);
        }
    }

    /// A slow member stays unless its zone has another server, since a group without it waits for the slower of the others.
    fn replace_slow_member(&self, group_number: u32, member_index: usize) {
        let has_replacement = |server_index| self.pool.has_replacement(server_index);
        let server_index = self.state.lock().mark_member_slow(group_number, member_index, has_replacement);
        if let Some(server_index) = server_index {
            let cause = format!("its answers keep taking more than {TICK:?}, unlike those of the other servers");
            self.pool.record_failure(server_index, cause);
        }
    }

    /// Returns the group, index and fault of each member that has one.
    fn record_tick(&self, log: &Log) -> Vec<(u32, usize, MemberFault)> {
        let (mut queue, mut state, now) = (log.queue.lock(), self.state.lock(), Instant::now());
        if log.get_remaining_lease_time() <= log.config.get_commit_lease_duration() * 4 / 5 {
            queue.request_empty_batch();
        }
        let faults = state.record_tick(|batch| log.record_fallback(queue.redirect_batch(batch, now)));
        if state.is_writable(false) && log.has_valid_lease() {
            queue.return_overdue_records(now, |byte_count, age| {
                let route = Route { destination: Destination::FastTier, is_large: byte_count > LARGE_RECORD_BYTES };
                let is_due = !route.is_large || age >= RETURN_DELAY;
                (is_due && !must_spill(log, byte_count, route.is_large) && state.is_writable(route.is_large))
                    .then_some(route)
            });
        }
        let add_group = |(member_index, fault)| Some((state.get_active_group()?.number, member_index, fault));
        faults.into_iter().filter_map(add_group).collect()
    }
}

/// Returns whether a record goes to the main bucket even while the servers work.
pub(super) fn must_spill(log: &Log, byte_count: usize, is_large: bool) -> bool {
    // A record crosses the link once for each member. Uploads that hang in an outage do not use it.
    let is_link_full = || log.uploads.is_link_full() && log.get_healthy_since().is_some();
    is_large && (byte_count > MAX_RECORD_BYTES || is_link_full())
}

fn take_batch(log: &Log, queue: &mut LogQueue, state: &mut ServerState, is_large: bool) -> Option<Transmission> {
    let route = Route { destination: Destination::FastTier, is_large };
    let max_bytes = if is_large { MAX_NEW_BYTES } else { MAX_SMALL_BATCH_BYTES };
    if queue.count_waiting_records(route.destination, is_large) == 0 || !state.try_admit_batch(is_large) {
        return None;
    }
    let sequences = Vec::from_iter(queue.list_new_records(route, max_bytes).iter().map(|record| record.sequence));
    if sequences.is_empty() {
        return None;
    }
    let (number, now) = (log.ownership.confirmations.begin_request(), Instant::now());
    for sequence in &sequences {
        log.counters.record_durations.queue.observe((now - queue.get_append_time(*sequence)).as_secs_f64());
    }
    let mut batch = queue.take_batch(route, sequences, number, now);
    let (entries, records) = (std::mem::take(&mut batch.entries), std::mem::take(&mut batch.records));
    let space = estimate_batch_space(&entries);
    log.counters.server_space_bytes.fetch_add(space, Relaxed);
    let (batch_number, targets) = state.add_request(number, Some((batch, space)), log.environment.get_boot_time());
    Some(Transmission { targets, batch: Some((batch_number, entries, records)) })
}

/// Empty flushes share the next batch if records wait for it, and otherwise one check at a time.
fn take_check(log: &Log, queue: &mut LogQueue, state: &mut ServerState) -> Option<Transmission> {
    let is_batch_imminent = queue.count_waiting_records(Destination::FastTier, false) > 0
        && state.count_requests(RequestKind::SmallBatch) > 0;
    if is_batch_imminent || state.count_requests(RequestKind::Check) > 0 || !queue.take_empty_batch_request() {
        return None;
    }
    let number = log.ownership.confirmations.begin_request();
    Some(Transmission { targets: state.add_request(number, None, log.environment.get_boot_time()).1, batch: None })
}
