//! Replays traces through a [`Session`].

use std::time::Duration;

use az::StrictAs;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tokio::time::Instant;
use wakedisk_block::{BlockError, check_range};

use super::{RequestKind, Trace, TraceRequest};
use crate::recorded_block::Substitution;
use crate::session::{BULK_QUEUE_DEPTH, Session};

/// Think times add up until they reach the timer's resolution.
const MIN_SLEEP_US: i64 = 1000;

#[derive(Debug, Clone, Default)]
pub struct ReplayReport {
    pub elapsed: Duration,
    /// The time during which the next request could not be issued because an earlier one was incomplete.
    pub wait_time: Duration,
    /// The part of `wait_time` that ended with the completion of a read.
    pub read_wait_time: Duration,
    pub flush_latencies: Vec<Duration>,
}

/// Issues each request once those that preceded it in the recording have completed. Requests that overlapped in the
/// recording overlap in the replay. `has_think_time` also keeps the guest's pauses between requests.
///
/// The reads are verified by `check_history`.
pub async fn replay_trace(session: &Session, trace: &Trace, has_think_time: bool) -> Result<ReplayReport, BlockError> {
    check_range(0, trace.get_required_size(), session.device().size())?;
    let substitution = &session.create_substitution();
    let mut replay = Replay {
        trace,
        running: FuturesUnordered::new(),
        is_complete: vec![false; trace.requests.len()],
        report: ReplayReport::default(),
    };
    let start_time = Instant::now();
    let mut think_balance_us = 0;
    for (index, request) in trace.requests.iter().enumerate() {
        for &distance in &request.dependencies {
            replay.wait_for_request(index - distance as usize).await?;
        }
        if has_think_time {
            think_balance_us = i64::saturating_add_unsigned(think_balance_us, request.think_time_us);
        }
        if think_balance_us >= MIN_SLEEP_US {
            let sleep_start_time = Instant::now();
            replay.sleep(Duration::from_micros(think_balance_us.unsigned_abs())).await?;
            think_balance_us -= sleep_start_time.elapsed().as_micros().strict_as::<i64>();
        }
        replay.running.push(async move {
            let issue_time = Instant::now();
            send_request(session, request, substitution).await.map(|()| (index, issue_time.elapsed()))
        });
    }
    for index in 0..trace.requests.len() {
        replay.wait_for_request(index).await?;
    }
    Ok(ReplayReport { elapsed: start_time.elapsed(), ..replay.report })
}

struct Replay<'a, F> {
    trace: &'a Trace,
    /// Each future returns its request's index and latency.
    running: FuturesUnordered<F>,
    is_complete: Vec<bool>,
    report: ReplayReport,
}

impl<F: Future<Output = Result<(usize, Duration), BlockError>>> Replay<'_, F> {
    async fn wait_for_request(&mut self, index: usize) -> Result<(), BlockError> {
        let start_time = Instant::now();
        while !self.is_complete[index]
            && let Some(completion) = self.running.next().await
        {
            self.record_completion(completion?);
        }
        let wait_time = start_time.elapsed();
        self.report.wait_time += wait_time;
        if self.trace.requests[index].kind() == RequestKind::Read {
            self.report.read_wait_time += wait_time;
        }
        Ok(())
    }

    /// Sleeps while the running requests proceed.
    async fn sleep(&mut self, duration: Duration) -> Result<(), BlockError> {
        let mut timer = std::pin::pin!(tokio::time::sleep(duration));
        loop {
            tokio::select! {
                biased;
                Some(completion) = self.running.next() => self.record_completion(completion?),
                () = &mut timer => return Ok(()),
            }
        }
    }

    fn record_completion(&mut self, (index, latency): (usize, Duration)) {
        self.is_complete[index] = true;
        if self.trace.requests[index].kind() == RequestKind::Flush {
            self.report.flush_latencies.push(latency);
        }
    }
}

async fn send_request(
    session: &Session,
    request: &TraceRequest,
    substitution: &Substitution,
) -> Result<(), BlockError> {
    match request.kind() {
        RequestKind::Read => session.read(request.first_block, request.block_count).await.map(drop),
        RequestKind::Write if request.data.is_empty() => write_request_data(session, request).await,
        RequestKind::Write => session.write_recorded(request.first_block, &request.data, substitution).await.map(drop),
        RequestKind::WriteZeroes => session.write_zeroes(request.first_block, request.block_count).await,
        RequestKind::Flush => session.flush().await,
    }
}

async fn write_request_data(session: &Session, request: &TraceRequest) -> Result<(), BlockError> {
    let get_compressibility = |block_offset| request.get_compressibility(block_offset);
    session.write_mixed(request.first_block, request.block_count, get_compressibility).await.map(drop)
}

/// Writes data to the blocks of the `kind` requests of `trace`, with their recorded compressibility, and flushes.
///
/// The writes of the `image` trace make a whole file system; the reads of any trace make only the data that it needs.
pub async fn fill_disk(session: &Session, trace: &Trace, kind: RequestKind) -> Result<(), BlockError> {
    check_range(0, trace.get_required_size(), session.device().size())?;
    let mut requests: Vec<_> =
        trace.find_requests(kind).filter(|request| !request.compressibility.is_empty()).collect();
    // The order of the writes must not reveal the order of the reads.
    requests.sort_by_key(|request| request.first_block);
    futures::stream::iter(0..requests.len())
        .map(Ok)
        .try_for_each_concurrent(BULK_QUEUE_DEPTH, |index| write_request_data(session, requests[index]))
        .await?;
    session.flush().await
}
