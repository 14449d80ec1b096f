//! Measures the gate by itself: twelve writers of 4 MiB packs, and a commit of 100 KiB every 5 ms.
//!
//! `uplink ENDPOINT SECONDS` needs a `wakedisk dev-store` without latency, behind the link that is to be measured.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use wakedisk_store::{Backend, Priority, PutCondition, S3Backend, S3Options};

const PACK_WRITER_COUNT: usize = 12;
const PACK_SIZE: usize = 4 << 20;
const COMMIT_SIZE: usize = 100 << 10;
const COMMIT_INTERVAL: Duration = Duration::from_millis(5);

/// Returns the latency.
async fn put_object(backend: Arc<S3Backend>, key: String, priority: Priority, body: Bytes) -> Duration {
    let started_at = Instant::now();
    priority.scope(backend.put(&key, vec![body], PutCondition::None)).await.expect("the PUT failed");
    started_at.elapsed()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Ok([_, endpoint, seconds]) = <[String; 3]>::try_from(Vec::from_iter(std::env::args())) else {
        return Err("usage: uplink ENDPOINT SECONDS".into());
    };
    let duration = Duration::from_secs(seconds.parse()?);
    let backend = Arc::new(S3Backend::new(
        "s3://wakedisk/uplink",
        &S3Options::for_endpoint(&endpoint, "dummy", wakedisk_dev_store::SECRET_ACCESS_KEY),
    )?);
    let (pack, pack_count) = (Bytes::from(vec![1; PACK_SIZE]), Arc::new(AtomicUsize::new(0)));
    for index in 0..PACK_WRITER_COUNT {
        let (backend, pack, pack_count) = (backend.clone(), pack.clone(), pack_count.clone());
        tokio::spawn(async move {
            loop {
                put_object(backend.clone(), format!("pack-{index}"), Priority::Pack, pack.clone()).await;
                pack_count.fetch_add(1, Relaxed);
            }
        });
    }
    let (started_at, mut interval, mut commits) = (Instant::now(), tokio::time::interval(COMMIT_INTERVAL), Vec::new());
    while started_at.elapsed() < duration {
        interval.tick().await;
        let (key, body) = (format!("commit-{}", commits.len() % 100), pack.slice(..COMMIT_SIZE));
        commits.push(tokio::spawn(put_object(backend.clone(), key, Priority::SmallCommit, body)));
    }
    let byte_count = pack_count.load(Relaxed) * PACK_SIZE + commits.len() * COMMIT_SIZE;
    let mut latencies = try_join_all(commits).await?;
    latencies.sort_unstable();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let rate = byte_count as f64 / duration.as_secs_f64() / 1e6;
    println!("{rate:.0} MB/s, commit p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}");
    std::process::exit(0);
}
