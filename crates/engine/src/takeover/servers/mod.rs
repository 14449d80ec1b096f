//! Fences and indexes the groups of log servers that a log lists. `docs/internals/log-servers.md` has the rules.

mod clean_up;
mod proof;
mod reader;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_format::{CheckpointTable, LogDescriptor, LogId, ServerGroup};
use wakedisk_log_protocol::{FencedStream, LogServerError, LogServerResult, StreamId};
use wakedisk_store::Pool;

pub(super) use self::clean_up::run_stream_sweeps;
pub(crate) use self::proof::GroupView;
use self::reader::GroupReader;
use super::Recoverer;
use super::index::LogIndex;
use super::progress::Takeover;
use super::progress::skip_damage;
use super::source::LogSource;
use crate::bucket::{LogServers, StoredRecord, create_stream_id};
use crate::error::{EngineError, Result};
use crate::util::memory::Reservation;

/// A takeover reports a stall once too few members have answered for this long. A restart of a server takes less.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long [`Wait::ForAllMembers`] waits for the last member.
const LAST_MEMBER_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay before a member that does not count is asked again. It doubles up to `MAX_RETRY_DELAY`.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const FENCE_TIMEOUT: Duration = Duration::from_secs(60);
const BATCHES_PER_JOB: usize = 2048;
const CONCURRENT_JOB_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wait {
    ForQuorum,
    /// The last member can show that an unreadable batch was never acknowledged.
    ForAllMembers,
}

fn get_stream_id(log_id: LogId, descriptor: &LogDescriptor, group: &ServerGroup) -> StreamId {
    create_stream_id(descriptor.bucket_id.expect("a descriptor with a server group has one"), log_id, group.number)
}

/// Returns the sources for a host that repacks a share of `log_id`. `descriptor` is from this host's main bucket.
pub(super) fn connect_groups(
    recoverer: &Recoverer,
    log_id: LogId,
    descriptor: &LogDescriptor,
) -> Vec<(u32, Arc<dyn LogSource>)> {
    let connect_group = |group: &ServerGroup| {
        let reader = GroupReader::new(&recoverer.log_servers, get_stream_id(log_id, descriptor, group), group, None);
        (group.number, reader as Arc<dyn LogSource>)
    };
    descriptor.server_groups.iter().map(connect_group).collect()
}

/// Rule `FenceBeforeRead`: the same request fences the stream and lists its batches.
fn fence_stream(
    servers: &LogServers,
    url: &str,
    stream: StreamId,
    floor: u64,
    fence_timeout: Duration,
) -> impl Future<Output = LogServerResult<FencedStream>> + use<> {
    let client = servers.connect(url).map_err(|error| LogServerError::Unavailable(error.to_string()));
    async move {
        let result = timeout(fence_timeout, client?.fence_stream(stream, floor)).await;
        result.unwrap_or_else(|_| Err(LogServerError::Unavailable(format!("no answer in {fence_timeout:?}"))))
    }
}

/// Returns the members' published URLs, and the others at which a member may be by now.
fn list_urls<'a>(servers: &'a LogServers, group: &'a ServerGroup) -> [Vec<&'a str>; 2] {
    let member_urls = Vec::from_iter(group.members.iter().map(|member| &*member.url));
    let other_urls = servers.own_urls.iter().map(String::as_str).filter(|url| !member_urls.contains(url)).collect();
    [member_urls, other_urls]
}

/// Like [`fence_group`], but asks each address once. The group's log is not `Active`.
pub(crate) async fn fence_group_once(servers: &LogServers, stream: StreamId, group: &ServerGroup) -> GroupView {
    let mut view = GroupView::new(group.clone());
    for urls in list_urls(servers, group) {
        let fences = urls.iter().map(|url| fence_stream(servers, url, stream, group.floor, INACTIVITY_TIMEOUT));
        let answers = join_all(fences).await;
        urls.iter().zip(answers).for_each(|(url, answer)| view.record_answer(url, answer));
        if view.is_complete() {
            break;
        }
    }
    view
}

/// Returns once the members' answers are complete. Until then it asks again at each address that shows no member which
/// counts, since a server may return with the right disk at any time.
async fn fence_group(
    recoverer: &Recoverer,
    takeover: &Takeover,
    stream: StreamId,
    group: &ServerGroup,
    wait: Wait,
) -> GroupView {
    let ask_server = |(url, delay): (_, Duration)| async move {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let fence = fence_stream(&recoverer.log_servers, url, stream, group.floor, FENCE_TIMEOUT);
        (url, delay, recoverer.supervisor.run_in_task("fence", fence).await)
    };
    let [member_urls, mut other_urls] = list_urls(&recoverer.log_servers, group);
    let mut silent_urls = BTreeSet::from_iter(other_urls.iter().copied());
    // The addresses without a request in flight, each with the delay of its next one.
    let mut idle_urls = BTreeMap::from_iter(member_urls.into_iter().map(|url| (url, Duration::ZERO)));
    let (mut view, started_at, log_id) = (GroupView::new(group.clone()), Instant::now(), takeover.log_id);
    let (mut fences, mut stall) = (FuturesUnordered::new(), None::<Arc<EngineError>>);
    loop {
        let is_waiting =
            wait == Wait::ForAllMembers && !view.has_all_answers() && started_at.elapsed() < LAST_MEMBER_TIMEOUT;
        if !is_waiting && view.is_complete() {
            return view;
        }
        if view.has_all_answers() && silent_urls.is_empty() || started_at.elapsed() >= INACTIVITY_TIMEOUT {
            if takeover.salvaged_disk.is_some() {
                return view;
            }
            let (number, gap) = (group.number, view.describe_gap());
            let cause =
                format!("the servers of group {number} of log {log_id} cannot show that they have every flush: {gap}");
            if stall.as_ref().is_none_or(|previous| previous.to_string() != cause) {
                tracing::warn!(log = %log_id, cause, "the takeover waits for log servers");
            }
            stall = Some(takeover.report_stall(EngineError::LogUnavailable(cause)));
        }
        if view.has_all_answers() || started_at.elapsed() >= MAX_RETRY_DELAY {
            idle_urls.extend(other_urls.drain(..).map(|url| (url, Duration::ZERO)));
        }
        fences.extend(idle_urls.extract_if(.., |url, _| view.needs_answer(url)).map(ask_server));
        if fences.is_empty() {
            // An address has shown several members in turn.
            fences.extend(std::mem::take(&mut idle_urls).into_iter().map(ask_server));
        }
        if let Ok(Some((url, delay, answer))) = timeout(MAX_RETRY_DELAY, fences.next()).await {
            view.record_answer(url, answer);
            silent_urls.remove(url);
            idle_urls.insert(url, (delay * 2).clamp(FIRST_RETRY_DELAY, MAX_RETRY_DELAY));
        }
    }
}

/// The server groups of a log, as one attempt at its takeover has found them.
pub(super) struct FencedGroups {
    readers: Vec<Arc<GroupReader>>,
    /// Rule `WaitForLeaseAfterFence`. No request that is first sent after this boot time gets a quorum.
    pub fenced_at: Duration,
    _reservation: Reservation,
}

impl FencedGroups {
    /// `descriptor` is not `Active`. Waits for as long as too few members count, and reports that as a stall.
    pub async fn fence(recoverer: &Recoverer, takeover: &Takeover, descriptor: &LogDescriptor, wait: Wait) -> Self {
        let fence = async |group: &ServerGroup| {
            let stream = get_stream_id(takeover.log_id, descriptor, group);
            let view = fence_group(recoverer, takeover, stream, group, wait).await;
            let reader = GroupReader::new(&recoverer.log_servers, stream, group, Some(view));
            recoverer.supervisor.spawn_task("member probe", reader.probe_avoided_members());
            reader
        };
        let readers = join_all(descriptor.server_groups.iter().map(fence)).await;
        tracing::debug!(log = %takeover.log_id, "fenced the log servers");
        let _reservation =
            recoverer.memory.charge(readers.iter().map(|reader| reader.get_view().get_memory_size()).sum());
        Self { readers, fenced_at: recoverer.environment.get_boot_time(), _reservation }
    }

    /// Adds the records of every batch that may have been acknowledged to `index`, except those that `table` covers.
    /// A salvage skips the batches whose index is damaged.
    pub async fn index_batches(
        &self,
        recoverer: &Recoverer,
        index: &Mutex<LogIndex>,
        table: &Arc<CheckpointTable>,
        is_salvage: bool,
    ) -> Result<()> {
        for reader in &self.readers {
            let decode_batches = |numbers: Vec<u64>| {
                let (reader, table) = (reader.clone(), table.clone());
                recoverer
                    .environment
                    .run_job(Pool::Recovery, move || decode_batches(&reader, &numbers, &table, is_salvage))
            };
            let jobs =
                Vec::from_iter(reader.get_view().list_needed_batches().chunks(BATCHES_PER_JOB).map(<[u64]>::to_vec));
            let mut results = stream::iter(jobs).map(decode_batches).buffered(CONCURRENT_JOB_COUNT);
            while let Some(copies) = results.next().await {
                index.lock().insert_copies(copies?);
            }
        }
        Ok(())
    }

    pub fn list_sources(&self) -> Vec<(u32, Arc<dyn LogSource>)> {
        self.readers.iter().map(|reader| (reader.get_group_number(), reader.clone() as Arc<dyn LogSource>)).collect()
    }

    pub fn has_all_answers(&self) -> bool {
        self.readers.iter().all(|reader| reader.get_view().has_all_answers())
    }

    /// Returns the cause once a record is unreadable because a member has failed since the fence.
    pub async fn wait_for_failure(&self) -> String {
        if self.readers.is_empty() {
            return std::future::pending().await;
        }
        select_all(self.readers.iter().map(|reader| reader.failure.wait().boxed())).await.0.clone()
    }
}

fn decode_batches(
    reader: &GroupReader,
    numbers: &[u64],
    table: &CheckpointTable,
    is_salvage: bool,
) -> Result<Vec<StoredRecord>> {
    let mut copies = Vec::new();
    for number in numbers {
        let batch = skip_damage(is_salvage, reader.decode_batch(*number))?.into_iter().flatten();
        copies.extend(batch.filter(|copy| !table.covers_record(copy.entry.id)));
    }
    Ok(copies)
}

/// Iterates over the records in whichever members of the groups answer soon. `descriptor` is not `Active`.
pub(super) async fn list_available_copies(
    recoverer: &Recoverer,
    log_id: LogId,
    descriptor: &LogDescriptor,
) -> impl Iterator<Item = StoredRecord> + use<> {
    let read_group = async |group: &ServerGroup| {
        let stream = get_stream_id(log_id, descriptor, group);
        let view = fence_group_once(&recoverer.log_servers, stream, group).await;
        GroupReader::new(&recoverer.log_servers, stream, group, Some(view))
    };
    join_all(descriptor.server_groups.iter().map(read_group)).await.into_iter().flat_map(|reader| {
        let numbers = reader.get_view().list_needed_batches();
        numbers.into_iter().filter_map(move |number| reader.decode_batch(number).ok()).flatten()
    })
}
