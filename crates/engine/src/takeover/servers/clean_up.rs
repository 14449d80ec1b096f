//! Deletes the streams that no takeover can need.
//!
//! A copy of the main bucket names the streams of the original, and its hosts can recover a log that the original still
//! needs. Rule `DeleteOnlyInOwnBucket`: before `gc.log_retention` has passed, only a host that is known to have
//! the bucket of the log's host deletes them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use wakedisk_format::{LogDescriptor, LogId};
use wakedisk_log_protocol::{LogServerClient, StreamId};
use wakedisk_store::Class;

use crate::bucket::create_stream_id;
use crate::takeover::Recoverer;
use crate::takeover::clean_up::NeededParts;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_LOG_COUNT: usize = 16;
/// A sweep reads the descriptor of each log on the servers. With more logs than this it becomes rarer in proportion, so
/// that the cluster's rate of reads is linear in its hosts.
const LOGS_PER_PASS_INTERVAL: usize = 8;

type ListedStreams = Vec<(Arc<dyn LogServerClient>, StreamId)>;

/// Frees the streams whose server missed their deletion, or whose host stopped before it.
pub(in crate::takeover) async fn run_stream_sweeps(recoverer: Arc<Recoverer>) {
    let mut log_count = 0_usize;
    loop {
        let interval_count = log_count.div_ceil(LOGS_PER_PASS_INTERVAL).max(1).saturating_as();
        sleep(recoverer.config.gc.pass_interval.saturating_mul(interval_count)).await;
        log_count = recoverer.sweep_streams().await;
    }
}

async fn delete_stream(client: &Arc<dyn LogServerClient>, stream: StreamId) {
    if !matches!(timeout(REQUEST_TIMEOUT, client.delete_stream(stream)).await, Ok(Ok(()))) {
        tracing::info!(%stream, "leaving a stream on an unavailable log server to a later sweep");
    }
}

impl Recoverer {
    /// Deletes the streams of the groups that `descriptor` lists. It is `Recovered`, and holds only archived disks.
    pub(in crate::takeover) async fn delete_listed_streams(&self, log_id: LogId, descriptor: &LogDescriptor) {
        let Some(bucket_id) = descriptor.bucket_id else { return };
        let mut streams = ListedStreams::new();
        for group in &descriptor.server_groups {
            let clients = group.members.iter().filter_map(|member| self.log_servers.connect(&member.url).ok());
            streams.extend(clients.map(|client| (client, create_stream_id(bucket_id, log_id, group.number))));
        }
        join_all(streams.iter().map(|(client, stream)| delete_stream(client, *stream))).await;
    }

    /// Returns the number of logs that it has examined. It asks only the servers in this host's settings: the address of
    /// another log's server may belong to someone else by now, who must not get the token.
    pub(in crate::takeover) async fn sweep_streams(self: &Arc<Self>) -> usize {
        let list_streams = async |url: &String| {
            let client = self.log_servers.connect(url).ok()?;
            let summaries =
                timeout(REQUEST_TIMEOUT, client.list_streams(self.config.bucket_id.into())).await.ok()?.ok()?;
            Some(ListedStreams::from_iter(summaries.into_iter().map(|summary| (client.clone(), summary.stream))))
        };
        let mut streams_by_log: BTreeMap<LogId, ListedStreams> = BTreeMap::new();
        for (client, stream) in
            join_all(self.config.log_servers.iter().map(list_streams)).await.into_iter().flatten().flatten()
        {
            streams_by_log.entry(stream.log_id.into()).or_default().push((client, stream));
        }
        let sweeps =
            Vec::from_iter(streams_by_log.into_iter().map(|(log_id, streams)| self.sweep_log_streams(log_id, streams)));
        stream::iter(sweeps).buffer_unordered(CONCURRENT_LOG_COUNT).count().await
    }

    /// Rule `DeleteOnlyDroppedGroups`. Without a descriptor, `streams` stay: it may be restored.
    async fn sweep_log_streams(self: &Arc<Self>, log_id: LogId, mut streams: ListedStreams) {
        let Ok(stored) = self.descriptors.read_descriptor(Class::Gc, log_id).await else { return };
        let is_released = self.find_needed_parts(log_id, &stored.descriptor).await != NeededParts::All;
        if !is_released {
            self.start_key_repair(log_id, &stored.descriptor);
        }
        streams.retain(|(_, stream)| is_released || stored.descriptor.has_dropped_server_group(stream.group_number));
        join_all(streams.iter().map(|(client, stream)| delete_stream(client, *stream))).await;
    }
}
