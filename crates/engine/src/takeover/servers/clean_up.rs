//! Deletes the streams that no takeover can need.
//!
//! A copy of the main bucket names the streams of the original, and its hosts can recover a log that the original still
//! needs, or even writes. Rule `DeleteOnlyInOwnBucket`: before `gc.log_retention` has passed, only a
//! [witness](crate::takeover::witness) deletes them. Any other host fences them, which ends the log in the original too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use wakedisk_format::{BucketId, LogDescriptor, LogId};
use wakedisk_log_protocol::{LogServerClient, Request, StreamId, StreamSummary};
use wakedisk_store::Class;

use crate::bucket::create_stream_id;
use crate::takeover::Recoverer;
use crate::takeover::clean_up::NeededParts;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_LOG_COUNT: usize = 16;
/// A sweep reads the descriptor of each log on the servers. With more logs than this it becomes rarer in proportion, so
/// that the cluster's rate of reads is linear in its hosts.
const LOGS_PER_PASS_INTERVAL: usize = 8;

pub(in crate::takeover) struct ListedStream {
    client: Arc<dyn LogServerClient>,
    pub summary: StreamSummary,
}

/// Frees the streams whose server missed their deletion, or whose host stopped before it.
pub(in crate::takeover) async fn run_stream_sweeps(recoverer: Arc<Recoverer>) {
    let mut log_count = 0_usize;
    loop {
        let interval_count = log_count.div_ceil(LOGS_PER_PASS_INTERVAL).max(1).saturating_as();
        sleep(recoverer.config.gc.pass_interval.saturating_mul(interval_count)).await;
        log_count = recoverer.sweep_streams().await.0;
    }
}

/// Returns whether the server has confirmed `request`.
async fn try_request(client: &Arc<dyn LogServerClient>, stream: StreamId, request: Request) -> bool {
    let kind = request.get_kind();
    let is_confirmed = matches!(timeout(REQUEST_TIMEOUT, client.run_request(request)).await, Ok(Ok(_)));
    if !is_confirmed {
        tracing::info!(%stream, kind, "leaving a stream on an unavailable log server to a later sweep");
    }
    is_confirmed
}

/// Returns whether every deletion was confirmed.
async fn delete_streams(streams: impl IntoIterator<Item = &ListedStream>) -> bool {
    let deletions = Vec::from_iter(streams.into_iter().map(|ListedStream { client, summary }| {
        try_request(client, summary.stream, Request::Delete { stream: summary.stream })
    }));
    !join_all(deletions).await.contains(&false)
}

async fn fence_open_streams(streams: &[ListedStream]) {
    let open_streams = streams.iter().filter(|listed| listed.summary.is_open);
    let fences = Vec::from_iter(open_streams.map(|ListedStream { client, summary }| {
        try_request(client, summary.stream, Request::Fence { stream: summary.stream, first_batch_number: u64::MAX })
    }));
    join_all(fences).await;
}

impl Recoverer {
    /// Deletes the streams of the groups that `descriptor` lists. It is `Recovered`, holds only archived disks, and is from
    /// the bucket of the log's host. Returns whether every member has confirmed that.
    pub(in crate::takeover) async fn delete_listed_streams(&self, log_id: LogId, descriptor: &LogDescriptor) -> bool {
        let Some(bucket_id) = descriptor.bucket_id else { return true };
        let delete_stream = async |url: &str, stream| match self.log_servers.connect(url) {
            Ok(client) => try_request(&client, stream, Request::Delete { stream }).await,
            Err(_) => false,
        };
        let mut deletions = Vec::new();
        for group in &descriptor.server_groups {
            let stream = create_stream_id(bucket_id, log_id, group.number);
            deletions.extend(group.members.iter().map(|member| delete_stream(&member.url, stream)));
        }
        !join_all(deletions).await.contains(&false)
    }

    /// Returns the streams of `bucket_id` on the server at `url`, or `None` if it does not answer.
    async fn list_streams(&self, url: &str, bucket_id: BucketId) -> Option<Vec<ListedStream>> {
        let client = self.log_servers.connect(url).ok()?;
        let summaries = timeout(REQUEST_TIMEOUT, client.list_streams(bucket_id.into())).await.ok()?.ok()?;
        Some(summaries.into_iter().map(|summary| ListedStream { client: client.clone(), summary }).collect())
    }

    /// Returns the streams of `log_id` at its members' addresses and on this host's servers, and whether the former answered.
    pub(in crate::takeover) async fn list_log_streams(
        &self,
        log_id: LogId,
        descriptor: &LogDescriptor,
    ) -> (Vec<ListedStream>, bool) {
        // A descriptor that has replaced a lost one has none.
        let bucket_id = descriptor.bucket_id.unwrap_or(self.config.bucket_id);
        let members = descriptor.server_groups.iter().flat_map(|group| &group.members);
        let member_urls = BTreeSet::from_iter(members.map(|member| &member.url));
        let urls = BTreeSet::from_iter(member_urls.iter().copied().chain(&self.config.log_servers));
        let listings = join_all(Vec::from_iter(urls.iter().map(|url| self.list_streams(url, bucket_id)))).await;
        let is_complete =
            urls.iter().zip(&listings).all(|(url, listed)| listed.is_some() || !member_urls.contains(url));
        let mut streams = Vec::from_iter(listings.into_iter().flatten().flatten());
        streams.retain(|listed| LogId::from(listed.summary.stream.log_id) == log_id);
        (streams, is_complete)
    }

    async fn may_delete_streams(&self, log_id: LogId, descriptor: &LogDescriptor) -> bool {
        self.config.gc.log_retention.is_zero() || self.confirm_original_bucket(log_id, descriptor).await
    }

    /// Deletes the streams of a log that holds only archived disks if that is safe, and otherwise fences them. Returns
    /// whether none is left.
    pub(in crate::takeover) async fn release_streams(&self, log_id: LogId, descriptor: &LogDescriptor) -> bool {
        if descriptor.server_groups.is_empty() {
            return true;
        }
        let is_released = if self.may_delete_streams(log_id, descriptor).await {
            self.delete_listed_streams(log_id, descriptor).await
        } else {
            let (streams, is_complete) = self.list_log_streams(log_id, descriptor).await;
            fence_open_streams(&streams).await;
            is_complete && streams.is_empty()
        };
        self.recoveries.swept_bucket_ids.lock().extend(descriptor.bucket_id.filter(|_| !is_released));
        is_released
    }

    /// Deletes the streams of a log whose retention has passed, unless one is open: its host may still write it, in the
    /// original of this bucket. Then starts the retention again, and returns false.
    pub(in crate::takeover) async fn delete_retained_streams(&self, log_id: LogId, descriptor: &LogDescriptor) -> bool {
        if descriptor.next_server_group_number == 0 && self.config.log_servers.is_empty() {
            return true;
        }
        let (streams, _) = self.list_log_streams(log_id, descriptor).await;
        if streams.iter().any(|listed| listed.summary.is_open) && !self.may_delete_streams(log_id, descriptor).await {
            self.restart_retention(log_id).await;
            fence_open_streams(&streams).await;
            return false;
        }
        delete_streams(&streams).await;
        self.recoveries.swept_bucket_ids.lock().extend(descriptor.bucket_id);
        true
    }

    /// Returns the number of logs that it has examined, and those whose streams are retained. It asks only the servers in
    /// this host's settings: the address of another log's server may belong to someone else by now, who must not get the
    /// token.
    pub(in crate::takeover) async fn sweep_streams(self: &Arc<Self>) -> (usize, Vec<LogId>) {
        let mut bucket_ids = self.recoveries.swept_bucket_ids.lock().clone();
        bucket_ids.insert(self.config.bucket_id);
        let mut listings = Vec::new();
        for url in &self.config.log_servers {
            listings.extend(bucket_ids.iter().map(|bucket_id| self.list_streams(url, *bucket_id)));
        }
        let mut streams_by_log: BTreeMap<LogId, Vec<ListedStream>> = BTreeMap::new();
        for listed in join_all(listings).await.into_iter().flatten().flatten() {
            streams_by_log.entry(listed.summary.stream.log_id.into()).or_default().push(listed);
        }
        let sweeps =
            Vec::from_iter(streams_by_log.into_iter().map(|(log_id, streams)| self.sweep_log_streams(log_id, streams)));
        let results: Vec<_> = stream::iter(sweeps).buffered(CONCURRENT_LOG_COUNT).collect().await;
        let retained_logs = Vec::from_iter(results.iter().flatten().copied());
        if !retained_logs.is_empty() {
            let markers = self.slots.list_retention_markers().await;
            for log_id in retained_logs.iter().filter(|log_id| !markers.contains_key(log_id)) {
                self.begin_retention(*log_id).await;
            }
        }
        (results.len(), retained_logs)
    }

    /// Rule `DeleteOnlyDroppedGroups`. Without a descriptor, `streams` stay: it may be restored. Returns `log_id` if
    /// some stay for the retention.
    async fn sweep_log_streams(self: &Arc<Self>, log_id: LogId, mut streams: Vec<ListedStream>) -> Option<LogId> {
        let descriptor = self.descriptors.read_descriptor(Class::Gc, log_id).await.ok()?.descriptor;
        let is_released = self.find_needed_parts(log_id, &descriptor).await != NeededParts::All;
        if !is_released {
            self.start_key_repair(log_id, &descriptor);
        }
        let is_unused = is_released && self.may_delete_streams(log_id, &descriptor).await;
        let is_deleted = |listed: &mut ListedStream| {
            is_unused || descriptor.has_dropped_server_group(listed.summary.stream.group_number)
        };
        delete_streams(&Vec::from_iter(streams.extract_if(.., is_deleted))).await;
        if !is_released || streams.is_empty() {
            return None;
        }
        fence_open_streams(&streams).await;
        Some(log_id)
    }
}
