//! Checks the streams of a log's server groups. It fences them only once the log's takeover has begun.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use wakedisk_format::{LogDescriptor, LogId, LogState, SERVER_WRITE_QUORUM, ServerGroup, ServerMember};
use wakedisk_log_protocol::{BatchRange, LogServerClient, LogServerError, LogServerResult, Request, StreamId};

use crate::bucket::{LogServers, create_stream_id};
use crate::error::EngineError;
use crate::takeover::{GroupView, fence_group_once};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// A range of length 0 makes a server read and verify its whole batch.
const BATCHES_PER_REQUEST: usize = 1024;

/// A problem of one member.
pub(super) struct StreamProblem {
    group_number: u32,
    /// The last batch that the problem concerns, unless it concerns the whole stream.
    batch_number: Option<u64>,
    pub error: EngineError,
}

impl StreamProblem {
    /// Returns whether `descriptor`, which was read after the problem was found, still needs what it concerns.
    pub fn is_current(&self, descriptor: &LogDescriptor) -> bool {
        let mut groups = descriptor.server_groups.iter().filter(|group| group.number == self.group_number);
        groups.any(|group| self.batch_number.is_none_or(|number| number >= group.floor))
    }
}

/// Returns each member that would not count in a takeover by itself, each group for which a takeover waits, and each in which
/// fewer than two members can read an acknowledged batch. Unless `is_data_verified`, only the first batch is read.
pub(super) async fn check_groups(
    servers: &LogServers,
    log_id: LogId,
    descriptor: &LogDescriptor,
    is_data_verified: bool,
) -> Vec<StreamProblem> {
    let Some(bucket_id) = descriptor.bucket_id else { return Vec::new() };
    // A `Recovered` log that is still needed has damage.
    let is_data_verified = is_data_verified || matches!(descriptor.state, LogState::Recovered(_));
    let check_group = async |group: &ServerGroup| {
        let stream = create_stream_id(bucket_id, log_id, group.number);
        let view = match descriptor.state {
            LogState::Active => None,
            _ => Some(fence_group_once(servers, stream, group).await),
        };
        check_members(servers, stream, group, view.as_ref(), is_data_verified).await
    };
    join_all(descriptor.server_groups.iter().map(check_group)).await.into_iter().flatten().collect()
}

/// `view` is what a takeover finds, or `None` while the log is `Active`.
async fn check_members(
    servers: &LogServers,
    stream: StreamId,
    group: &ServerGroup,
    view: Option<&GroupView>,
    is_data_verified: bool,
) -> Vec<StreamProblem> {
    let (group_number, log_id) = (group.number, LogId::from(stream.log_id));
    let mut numbers = view.map_or_else(|| (group.floor..group.end).collect(), GroupView::list_needed_batches);
    numbers.truncate(if is_data_verified { usize::MAX } else { 1 });
    let check_member = async |(index, member): (usize, &ServerMember)| {
        let url = view.map_or(&*member.url, |view| view.get_url(index));
        let check = async {
            let client = servers.connect(url).map_err(|error| error.to_string())?;
            match view {
                Some(view) => view.describe_defect(index).map_or(Ok(()), Err)?,
                None => check_continuity(&*client, stream, member).await.map_err(|error| error.to_string())?,
            }
            find_readable_batches(&*client, stream, &numbers).await.map_err(|error| error.to_string())
        };
        check.await.map_err(|cause| format!("{url} in server group {group_number} of log {log_id}: {cause}"))
    };
    let results = join_all(group.members.iter().enumerate().map(check_member)).await;
    let mut messages = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err().cloned()));
    if let Some(view) = view.filter(|view| !view.is_complete()) {
        let gap = view.describe_gap();
        messages
            .push(format!("the takeover waits for the servers in server group {group_number} of log {log_id}: {gap}"));
    }
    let create_problem =
        |message| StreamProblem { group_number, batch_number: None, error: EngineError::Store(message) };
    let mut problems = Vec::from_iter(messages.into_iter().map(create_problem));
    let is_short = |(index, number): &(usize, u64)| {
        // The host skips a slow member, so each batch may be missing from one. A batch from `end` on may have had no quorum.
        let allowed_count = group.members.len() - if *number < group.end { SERVER_WRITE_QUORUM } else { 1 };
        results.iter().flatten().filter(|is_readable| !is_readable[*index]).count() > allowed_count
    };
    if let Some((_, number)) = numbers.iter().copied().enumerate().rfind(is_short) {
        let message = format!(
            "batch {number} of server group {group_number} of log {log_id} is intact on fewer than two servers"
        );
        problems.push(StreamProblem { group_number, batch_number: Some(number), error: EngineError::Damaged(message) });
    }
    problems
}

async fn limit_time<T>(request: impl Future<Output = LogServerResult<T>>) -> LogServerResult<T> {
    let describe_timeout = |_| LogServerError::Unavailable(format!("no answer in {REQUEST_TIMEOUT:?}"));
    timeout(REQUEST_TIMEOUT, request).await.map_err(describe_timeout)?
}

async fn check_continuity(
    client: &dyn LogServerClient,
    stream: StreamId,
    member: &ServerMember,
) -> LogServerResult<()> {
    limit_time(client.run_request(Request::Check { stream, incarnation: member.incarnation.into() })).await.map(drop)
}

/// Returns for each of `numbers` whether the server has an intact copy of that batch.
async fn find_readable_batches(
    client: &dyn LogServerClient,
    stream: StreamId,
    numbers: &[u64],
) -> LogServerResult<Vec<bool>> {
    let mut is_readable = Vec::new();
    for numbers in numbers.chunks(BATCHES_PER_REQUEST) {
        let ranges =
            Vec::from_iter(numbers.iter().map(|&batch_number| BatchRange { batch_number, offset: 0, length: 0 }));
        is_readable.extend(limit_time(client.read_ranges(stream, &ranges)).await?.iter().map(Option::is_some));
    }
    Ok(is_readable)
}
