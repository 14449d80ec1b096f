//! Checks the streams of a log's server groups, without fencing them.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use wakedisk_format::{LogDescriptor, LogId, ServerGroup, ServerMember};
use wakedisk_log_protocol::{BatchRange, LogServerClient, LogServerError, LogServerResult, Request, StreamId};

use crate::bucket::{LogServers, create_stream_id};
use crate::error::EngineError;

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

/// Returns each member that would not count in a takeover by itself. With `is_data_verified`, also returns each group in
/// which fewer than two members can read an acknowledged batch.
pub(super) async fn check_groups(
    servers: &LogServers,
    log_id: LogId,
    descriptor: &LogDescriptor,
    is_data_verified: bool,
) -> Vec<StreamProblem> {
    let Some(bucket_id) = descriptor.bucket_id else { return Vec::new() };
    let groups = descriptor.server_groups.iter();
    let checks = groups
        .map(|group| check_group(servers, create_stream_id(bucket_id, log_id, group.number), group, is_data_verified));
    join_all(checks).await.into_iter().flatten().collect()
}

async fn check_group(
    servers: &LogServers,
    stream: StreamId,
    group: &ServerGroup,
    is_data_verified: bool,
) -> Vec<StreamProblem> {
    let (group_number, log_id) = (group.number, LogId::from(stream.log_id));
    let numbers = Vec::from_iter((group.floor..group.end).filter(|_| is_data_verified));
    let check_member = async |member: &ServerMember| {
        let client = servers.connect(&member.url).map_err(|error| LogServerError::Unavailable(error.to_string()))?;
        check_continuity(&*client, stream, member).await?;
        find_readable_batches(&*client, stream, &numbers).await
    };
    let (mut problems, mut readable_batches) = (Vec::new(), Vec::new());
    for (member, result) in group.members.iter().zip(join_all(group.members.iter().map(check_member)).await) {
        match result {
            Ok(is_readable) => readable_batches.push(is_readable),
            Err(error) => {
                let error = EngineError::Store(format!(
                    "{} in server group {group_number} of log {log_id}: {error}",
                    member.url
                ));
                problems.push(StreamProblem { group_number, batch_number: None, error });
            }
        }
    }
    // The host skips a slow member, so each batch may be missing from one.
    let allowed_count = group.members.len() - wakedisk_format::SERVER_WRITE_QUORUM;
    let is_short = |(index, _): &(usize, u64)| {
        readable_batches.iter().filter(|is_readable| !is_readable[*index]).count() > allowed_count
    };
    if let Some((_, number)) = numbers.into_iter().enumerate().rfind(is_short) {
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
    match limit_time(client.run_request(Request::Check { stream, incarnation: member.incarnation.into() })).await {
        Ok(_) | Err(LogServerError::Fenced) => Ok(()),
        Err(error) => Err(error),
    }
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
