//! Keeps the log supplied with a group of the best servers that work, and frees what the descriptor no longer needs.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use wakedisk_format::{BatchId, SERVER_WRITE_QUORUM, ServerGroup, ServerMember, encode_batch_index};
use wakedisk_log_protocol::{Batch, LogServerResult, Request, Response};

use super::group::{FIRST_BATCH_NUMBER, Group, GroupMember};
use super::selection::{Replacement, select_servers};
use super::sender::ServerLog;
use super::state::UnusedStream;
use crate::log::Log;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Hosts move to less loaded servers at random times within this interval, so that each sees the moves of the others.
const REBALANCING_INTERVAL: Duration = Duration::from_secs(60);
/// A host leaves slow servers this often, before the loss of a zone makes its flushes wait for them.
const SLOW_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(10);
/// For opening a stream and appending to it.
const OPEN_TIMEOUT: Duration = Duration::from_secs(1);
/// A working member has this many times `OPEN_TIMEOUT`, since its request waits behind the log's appends.
const MEMBER_TIMEOUT_COUNT: u32 = 10;

impl ServerLog {
    pub(super) async fn maintain_groups(self: Arc<Self>, log: Arc<Log>) {
        let choose_time = |interval| Instant::now() + log.environment.add_jitter(interval);
        let mut schedule =
            [(Replacement::SlowOrLoaded, REBALANCING_INTERVAL), (Replacement::Slow, SLOW_REPLACEMENT_INTERVAL)]
                .map(|(replacement, interval)| (replacement, interval, choose_time(interval)));
        let mut next_number = 0;
        loop {
            let has_changed = self.pool.has_changed.notified();
            let due = schedule.iter_mut().find(|(.., due_at)| Instant::now() >= *due_at);
            let replacement = due.map_or(Replacement::None, |(replacement, interval, due_at)| {
                *due_at = choose_time(*interval);
                *replacement
            });
            if let Some(server_indices) = self.plan_group(&log, replacement) {
                // A delayed request of an earlier attempt must not reach the streams of this one.
                self.open_group(&log, next_number, &server_indices).await;
                next_number += 1;
            }
            self.delete_unused_streams(&log);
            _ = timeout(REVIEW_INTERVAL, has_changed).await;
        }
    }

    /// Returns the servers of a group that should replace the active one. A group with a failed member is replaced
    /// even by its other two members, because a takeover then needs only one of them.
    fn plan_group(&self, log: &Log, replacement: Replacement) -> Option<Vec<usize>> {
        let state = self.state.lock();
        if !state.may_propose_group() {
            return None;
        }
        let active = state.get_active_group();
        let working_members = active.into_iter().flat_map(Group::iter_working_members);
        let kept_members = working_members.filter(|member| !member.is_slow);
        let members = Vec::from_iter(kept_members.map(|member| (member.published.zone.clone(), member.server_index)));
        let is_intact = active.is_some_and(|group| group.members.len() == members.len());
        // Without a third member every flush waits for the slower one, and a server with few streams may have a slow drive.
        let has_spare = members.len() > SERVER_WRITE_QUORUM;
        let replacement = match replacement {
            Replacement::None if is_intact => Replacement::None,
            _ if has_spare => replacement,
            _ => Replacement::Slow,
        };
        let generate_random = || log.environment.generate_random();
        let selected = select_servers(self.pool.list_candidates(), &members, replacement, generate_random);
        let is_unchanged = is_intact && selected.iter().eq(members.iter().map(|(_, server_index)| server_index));
        (!is_unchanged && selected.len() >= SERVER_WRITE_QUORUM).then_some(selected)
    }

    /// Proposes the group if every server has opened its stream.
    async fn open_group(&self, log: &Log, group_number: u32, server_indices: &[usize]) {
        let open_stream = async |server_index: &usize| {
            let (mut request, mut timeout_count) = (pin!(self.open_stream(log, group_number, *server_index)), 0);
            loop {
                if let Ok(result) = timeout(OPEN_TIMEOUT, &mut request).await {
                    return result.map_err(|error| error.to_string());
                }
                timeout_count += 1;
                if timeout_count == MEMBER_TIMEOUT_COUNT || self.find_working_member(*server_index).is_none() {
                    return Err(format!("it has not opened a stream within {:?}", OPEN_TIMEOUT * timeout_count));
                }
            }
        };
        let mut members = Vec::<GroupMember>::new();
        for (result, server_index) in
            join_all(server_indices.iter().map(open_stream)).await.into_iter().zip(server_indices)
        {
            match result.and_then(|member| check_distinct(&members, member)) {
                Ok(member) => members.push(member),
                // A member that stayed would be part of every further attempt.
                Err(cause) => match self.find_working_member(*server_index) {
                    Some((active_number, member_index)) => self.exclude_member(active_number, member_index, cause),
                    None => self.pool.record_failure(*server_index, cause),
                },
            }
        }
        let urls = Vec::from_iter(members.iter().map(|member| member.published.url.clone()));
        if members.len() == server_indices.len() && self.state.lock().propose_group(Group::new(group_number, members)) {
            tracing::info!(log = %log.id, group = group_number, ?urls, "opening a group of log servers");
            log.needs_heartbeat.notify_one();
        } else {
            self.state.lock().abandoned_number = Some(group_number);
            let streams = server_indices.iter().map(|&server_index| UnusedStream { server_index, group_number });
            self.unused_streams.lock().extend(streams);
        }
    }

    /// Returns the number of the active group and the index of its member on `server_index`, unless that has failed.
    fn find_working_member(&self, server_index: usize) -> Option<(u32, usize)> {
        let state = self.state.lock();
        let group = state.get_active_group()?;
        let is_match = |member: &GroupMember| member.server_index == server_index && !member.has_failed;
        Some((group.number, group.members.iter().position(is_match)?))
    }

    /// Opens a stream, and tests it with an empty batch.
    async fn open_stream(&self, log: &Log, group_number: u32, server_index: usize) -> LogServerResult<GroupMember> {
        let (server, stream) = (&self.pool.servers[server_index], log.get_stream_id(group_number));
        let opened = server.client.open_stream(stream).await?;
        let (number, incarnation) = (FIRST_BATCH_NUMBER - 1, opened.incarnation);
        let batch = Batch::new(number, encode_batch_index(BatchId { log_id: log.id, group_number, number }, &[]), []);
        server.client.run_request(Request::Append { stream, incarnation, batch }).await?;
        let published =
            ServerMember { url: server.url.clone(), zone: opened.identity.zone, incarnation: incarnation.into() };
        Ok(GroupMember::new(server_index, published, opened.identity.server_id))
    }

    /// Returns whether the latest request for the status at the address of `member` has failed, or reached another process.
    pub(super) fn is_server_lost(&self, member: &GroupMember) -> bool {
        let status = self.pool.servers[member.server_index].get_status();
        status.map_or(member.has_failed, |status| {
            !status.is_ok_and(|status| status.identity.server_id == member.server_id)
        })
    }

    /// Sends the floors of the `published` groups that have risen since `previous`. A request that fails is not
    /// repeated, since the next floor or the stream's deletion supersedes it. Rule `TruncateOnlyPublishedFloors`.
    pub(super) fn truncate_streams(&self, log: &Log, previous: &[ServerGroup], published: &[ServerGroup]) {
        let has_risen =
            |group: &&ServerGroup| previous.iter().any(|old| old.number == group.number && old.floor < group.floor);
        for ServerGroup { number, members, floor, .. } in published.iter().filter(has_risen) {
            for member in members {
                let server = self.pool.servers.iter().find(|server| server.url == member.url);
                let (stream, incarnation) = (log.get_stream_id(*number), member.incarnation.into());
                let request = Request::Truncate { stream, incarnation, floor: *floor };
                _ = server.expect("members come from the pool").client.send_request(request, Box::new(drop));
            }
        }
    }

    /// Starts to delete the unused streams of the servers that answer. Those that fail return to the list.
    pub(super) fn delete_unused_streams(&self, log: &Log) {
        let is_reachable =
            |unused: &mut UnusedStream| matches!(self.pool.servers[unused.server_index].get_status(), Some(Ok(_)));
        let streams = Vec::from_iter(self.unused_streams.lock().extract_if(.., is_reachable));
        for unused in streams {
            let this = self.to_arc();
            let retry_on_failure = move |answer: LogServerResult<Response>| {
                this.unused_streams.lock().extend(answer.err().map(|_| unused))
            };
            let request = Request::Delete { stream: log.get_stream_id(unused.group_number) };
            if self.pool.servers[unused.server_index].client.send_request(request, Box::new(retry_on_failure)).is_err()
            {
                self.unused_streams.lock().push(unused);
            }
        }
    }
}

/// Rule `CountDistinctServers`. A URL may reach another server now than it did for its status.
fn check_distinct(members: &[GroupMember], member: GroupMember) -> Result<GroupMember, String> {
    let (mut others, new) = (members.iter().map(|member| &member.published), &member.published);
    match others.find(|other| other.zone == new.zone || other.incarnation == new.incarnation) {
        Some(other) => Err(format!("it reaches the same server or zone ({}) as {}", new.zone, other.url)),
        None => Ok(member),
    }
}
