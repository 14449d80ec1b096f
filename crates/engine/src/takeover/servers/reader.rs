//! Reads records from whichever members of a group have them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use az::SaturatingAs;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::{sleep, timeout};
use wakedisk_format::{BatchId, FormatError, LogId, ServerGroup, decode_batch_index};
use wakedisk_log_protocol::{BatchRange, LogServerClient, StreamId};
use wakedisk_store::Requester;

use super::proof::GroupView;
use crate::bucket::{LogServers, RecordLocation, SlotId, SourceId, StoredRecord, locate_copies};
use crate::error::{EngineError, Result};
use crate::takeover::source::LogSource;

/// One request reads about this many bytes.
const REQUEST_SIZE: u64 = 1 << 20;
const MAX_CONCURRENT_REQUESTS: usize = 12;
/// Once a member has answered no request for this long, those that wait for it also go to the next member.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A member has this long for each `REQUEST_SIZE` of a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

struct MemberReader {
    url: String,
    client: Result<Arc<dyn LogServerClient>>,
    /// It is asked last, because it has not answered the fence, or its latest read failed or was hedged.
    is_avoided: AtomicBool,
    /// The reads that it has answered.
    answer_count: AtomicUsize,
}

impl MemberReader {
    async fn read_ranges(&self, stream: StreamId, ranges: Vec<BatchRange>) -> Result<Vec<Option<Bytes>>, String> {
        let client = self.client.as_ref().map_err(ToString::to_string)?;
        let size: u64 = ranges.iter().map(|range| u64::from(range.length)).sum();
        let read_timeout = REQUEST_TIMEOUT * (size / REQUEST_SIZE).max(1).saturating_as();
        let read = client.read_ranges(stream, &ranges).map_err(|error| error.to_string());
        let result = timeout(read_timeout, read).await.unwrap_or_else(|_| Err("it does not answer".into()));
        self.is_avoided.store(result.is_err(), Relaxed);
        self.answer_count.fetch_add(result.is_ok().into(), Relaxed);
        result
    }
}

pub(in crate::takeover) struct GroupReader {
    log_id: LogId,
    stream: StreamId,
    members: Arc<[MemberReader]>,
    /// `None` on a host that only repacks a share.
    view: Option<GroupView>,
    permits: Semaphore,
    request_count: AtomicUsize,
    /// Why a record is unreadable that a member may still have, according to `view`.
    pub(super) failure: SetOnce<String>,
}

impl GroupReader {
    pub(super) fn new(
        servers: &LogServers,
        stream: StreamId,
        group: &ServerGroup,
        view: Option<GroupView>,
    ) -> Arc<Self> {
        let create_member = |(index, member): (usize, &wakedisk_format::ServerMember)| {
            let url = view.as_ref().map_or(&*member.url, |view| view.get_url(index));
            MemberReader {
                url: url.to_owned(),
                client: servers.connect(url),
                is_avoided: view.as_ref().is_some_and(|view| !view.has_answered(index)).into(),
                answer_count: AtomicUsize::new(0),
            }
        };
        Arc::new(Self {
            log_id: stream.log_id.into(),
            stream,
            members: group.members.iter().enumerate().map(create_member).collect(),
            view,
            permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            request_count: AtomicUsize::new(0),
            failure: SetOnce::new(),
        })
    }

    pub(super) fn get_group_number(&self) -> u32 {
        self.stream.group_number
    }

    pub(super) fn get_view(&self) -> &GroupView {
        self.view.as_ref().expect("only a recoverer indexes batches")
    }

    /// Decodes the first intact copy of the index part of batch `number`.
    pub(super) fn decode_batch(&self, number: u64) -> Result<impl Iterator<Item = StoredRecord> + use<>> {
        let (log_id, group_number) = (self.log_id, self.get_group_number());
        let mut result = Err(FormatError::Malformed("no member has it".into()));
        for index in self.get_view().iter_indexes(number) {
            result = decode_batch_index(BatchId { log_id, group_number, number }, index);
            if matches!(result, Ok(_) | Err(FormatError::UnsupportedVersion { .. })) {
                break;
            }
        }
        let describe_error = |error| {
            EngineError::from_format_error(
                &format!("batch {number} of server group {group_number} of log {log_id}"),
                error,
            )
        };
        let (source, slot) = (SourceId::ServerGroup(group_number), SlotId { lane: 0, slot: number });
        Ok(locate_copies(source, slot, 0, result.map_err(describe_error)?))
    }

    /// Returns the members in the order in which the next request tries them.
    fn order_members(&self) -> Vec<usize> {
        let mut indices = Vec::from_iter(0..self.members.len());
        indices.sort_by_cached_key(|index| self.members[*index].is_avoided.load(Relaxed));
        let preferred_count = self.members.iter().filter(|member| !member.is_avoided.load(Relaxed)).count().max(1);
        indices[..preferred_count].rotate_left(self.request_count.fetch_add(1, Relaxed) % preferred_count);
        indices
    }

    /// A fence does not wait for the last member. If that answers a small read, it gets its part of the others.
    pub(super) fn probe_avoided_members(&self) -> impl Future<Output = ()> + use<> {
        let (members, stream) = (self.members.clone(), self.stream);
        let range = BatchRange { batch_number: self.get_view().group.floor, offset: 0, length: 0 };
        async move {
            let avoided = members.iter().filter(|member| member.is_avoided.load(Relaxed));
            join_all(avoided.map(|member| member.read_ranges(stream, vec![range]))).await;
        }
    }

    /// Returns after a `HEDGE_DELAY` in which the member has answered no read. One that is only busy is not hedged, which
    /// would add to the load of the others.
    async fn wait_for_member_timeout(&self, member_index: Option<usize>) {
        let Some(member) = member_index.map(|index| &self.members[index]) else { return std::future::pending().await };
        loop {
            let answer_count = member.answer_count.load(Relaxed);
            sleep(HEDGE_DELAY).await;
            if member.answer_count.load(Relaxed) == answer_count {
                return member.is_avoided.store(true, Relaxed);
            }
        }
    }

    /// Returns empty bytes for each of `ranges` that no member supplies.
    async fn read_ranges(&self, ranges: Vec<BatchRange>) -> Vec<Bytes> {
        let _permit = self.permits.acquire().await;
        let (mut records, mut failures) = (vec![None; ranges.len()], Vec::new());
        let (mut untried_members, mut reads) = (self.order_members().into_iter(), FuturesUnordered::new());
        while records.contains(&None) {
            let member_index = untried_members.next();
            if let Some(member_index) = member_index {
                let indices = Vec::from_iter((0..ranges.len()).filter(|index| records[*index].is_none()));
                let member_ranges = indices.iter().map(|index| ranges[*index]).collect();
                let read = self.members[member_index].read_ranges(self.stream, member_ranges);
                reads.push(async move { (member_index, indices, read.await) });
            }
            let answer = tokio::select! {
                biased;
                answer = reads.next() => answer,
                () = self.wait_for_member_timeout(member_index) => continue,
            };
            match answer {
                Some((_, indices, Ok(results))) => {
                    indices
                        .into_iter()
                        .zip(results)
                        .for_each(|(index, bytes)| records[index] = records[index].take().or(bytes));
                }
                Some((index, _, Err(cause))) => failures.push((index, cause)),
                None => {
                    let missing = ranges.iter().zip(&records).filter(|(_, record)| record.is_none());
                    let has_missing_record = |(index, _): &(usize, String)| {
                        let mut numbers = missing.clone().map(|(range, _)| range.batch_number);
                        self.view.as_ref().is_some_and(|view| numbers.any(|number| view.has_batch(*index, number)))
                    };
                    if let Some((index, cause)) = failures.into_iter().find(has_missing_record) {
                        drop(self.failure.set(format!("{}: {cause}", self.members[index].url)));
                    }
                    break;
                }
            }
        }
        records.into_iter().map(Option::unwrap_or_default).collect()
    }
}

#[async_trait]
impl LogSource for GroupReader {
    async fn list_copies(&self, slot: SlotId) -> Result<Vec<StoredRecord>> {
        Ok(self.decode_batch(slot.slot)?.collect())
    }

    async fn read_records(&self, _: Requester, locations: &[RecordLocation]) -> Result<Vec<Bytes>> {
        // A server merges the reads of neighbouring batches.
        let mut order = Vec::from_iter(0..locations.len());
        order.sort_by_key(|index| locations[*index].slot);
        let (mut requests, mut request_size) = (Vec::<Vec<BatchRange>>::new(), u64::MAX);
        for RecordLocation { slot, offset, length, .. } in order.iter().map(|index| locations[*index]) {
            if request_size >= REQUEST_SIZE {
                requests.push(Vec::new());
                request_size = 0;
            }
            request_size += u64::from(length);
            let range = BatchRange { batch_number: slot.slot, offset: offset.saturating_as(), length };
            requests.last_mut().expect("a request was pushed").push(range);
        }
        let results = join_all(requests.into_iter().map(|ranges| self.read_ranges(ranges))).await;
        let mut records = vec![Bytes::new(); locations.len()];
        order.into_iter().zip(results.into_iter().flatten()).for_each(|(index, bytes)| records[index] = bytes);
        Ok(records)
    }
}
