//! More lifetimes of disks than a throttling store can serve.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use wakedisk_api::{ApiError, Client, ErrorKind, WakeRequest};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, FaultRates, Method};

use crate::fixture::{Cluster, Host};
use crate::{DISK_SIZE, create_awake_disk};

const WRITES_PER_SECOND: f64 = 60.0;

fn limit_write_rate(host: &Host) {
    let (mut balance, mut refilled_at) = (0.0, Instant::now());
    host.connection.set_latency(30..90);
    host.connection.set_interceptor(move |request| {
        let elapsed = std::mem::replace(&mut refilled_at, Instant::now()).elapsed();
        balance = WRITES_PER_SECOND.min(balance + elapsed.as_secs_f64() * WRITES_PER_SECOND);
        let is_write = matches!(request.method, Method::Put | Method::Delete);
        if is_write && balance < 1.0 {
            return Some(Fault::Refuse(StoreError::Throttled));
        }
        balance -= f64::from(is_write);
        None
    });
}

async fn run_lifetime(client: &Client, name: &str) -> Result<(), ApiError> {
    client.create_fork(name, "other-base", "base").await?;
    client.wake_disk(name, &WakeRequest::default()).await?;
    client.sleep_disk(name).await?;
    client.purge_disk(name, None).await
}

/// Starts `rate` lifetimes a second for `seconds`. Returns when each began and ended, in seconds, and its result.
async fn run_lifetimes(
    client: &Client,
    prefix: &str,
    rate: f64,
    seconds: u32,
) -> Vec<(f64, f64, Result<(), ApiError>)> {
    let start = Instant::now();
    let start_times = (0..).map(|index| f64::from(index) / rate).take_while(|time| *time < f64::from(seconds));
    join_all(start_times.enumerate().map(async |(index, start_time)| {
        sleep(Duration::from_secs_f64(start_time)).await;
        let result = tokio::spawn({
            let (client, name) = (client.clone(), format!("{prefix}-{index}"));
            async move { run_lifetime(&client, &name).await }
        });
        let result = result.await.unwrap();
        (start_time, start.elapsed().as_secs_f64(), result)
    }))
    .await
}

#[tokio::test(start_paused = true)]
async fn excess_lifetimes_are_refused_early_and_the_others_finish() {
    let cluster = Cluster::default();
    let [host] = cluster.start_hosts().await;
    host.client.create_disk("other-base", DISK_SIZE).await.unwrap();
    host.client.create_snapshot("other-base", "base").await.unwrap();
    limit_write_rate(&host);
    let light_client = cluster.create_client("host-0", "tenant");
    let (heavy, light) =
        tokio::join!(run_lifetimes(&host.client, "disk", 30.0, 240), run_lifetimes(&light_client, "other", 0.1, 240));
    let finished_count = heavy.iter().filter(|(_, end, result)| result.is_ok() && (120.0..240.0).contains(end)).count();
    let errors =
        Vec::from_iter(heavy.iter().filter_map(|(start, end, result)| Some((end - start, result.as_ref().err()?))));
    let early_count = errors.iter().filter(|(seconds, _)| *seconds < 1.0).count();
    let slowest_seconds = light.iter().map(|(start, end, _)| end - start).fold(0.0, f64::max);
    let summary = format!(
        "finished_count={finished_count} error_count={} early_count={early_count} slowest_seconds={slowest_seconds}",
        errors.len()
    );
    // A lifetime takes about 11 writes, so the store can serve 650 in 120 s.
    assert!(finished_count > 520, "{summary}");
    for (_, error) in &errors {
        assert!(error.kind == ErrorKind::HostUnavailable && error.message.contains("is overloaded"), "{error}");
    }
    assert!(early_count > errors.len() / 2, "{summary}");
    assert!(light.iter().all(|(.., result)| result.is_ok()) && slowest_seconds < 20.0, "{summary}");
    for (start, end, result) in run_lifetimes(&host.client, "later", 1.0, 10).await {
        assert!(result.is_ok() && end - start < 10.0, "start={start} end={end} result={result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn burst_of_snapshots_on_a_throttling_store_occupies_few_disks_at_a_time() {
    let [host] = Cluster::default().start_hosts().await;
    let names = Vec::from_iter((0..100).map(|index| format!("disk-{index}")));
    join_all(names.iter().map(|name| create_awake_disk(&host, name))).await;
    host.connection.set_latency(30..90);
    host.connection.set_fault_rates(FaultRates { throttled: 0.33, ..FaultRates::default() });
    for index in 0..20 {
        host.client.create_disk(&format!("other-{index}"), DISK_SIZE).await.unwrap();
    }
    let mut max_waiting_count = 0;
    let sample_backlog = async {
        loop {
            max_waiting_count = host.daemon.engine.get_operation_backlog().waiting_count.max(max_waiting_count);
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        results = join_all(names.iter().map(|name| host.client.create_snapshot(name, "point"))) => {
            results.into_iter().for_each(|result| drop(result.unwrap()));
        }
        () = sample_backlog => {}
    }
    assert!(max_waiting_count < 50, "max_waiting_count={max_waiting_count}");
}

#[tokio::test(start_paused = true)]
async fn operations_on_a_throttled_prefix_leave_the_queue_to_others() {
    let [host] = Cluster::default().start_hosts().await;
    let names =
        Vec::from_iter((0..375).map(|index| format!("{}-{index}", if index % 5 == 4 { "cold" } else { "hot" })));
    for name in &names {
        host.client.create_disk(name, DISK_SIZE).await.unwrap();
    }
    host.connection.set_latency(20..100);
    host.connection
        .set_interceptor(|request| request.key.contains("heads/hot-").then_some(Fault::Refuse(StoreError::Throttled)));
    let create_snapshot = async |(index, name): (u32, &String)| {
        sleep(Duration::from_millis(150) * index).await;
        let start = Instant::now();
        let result = host.client.create_snapshot(name, "point").await.map(drop);
        name.starts_with("cold").then(|| (result, start.elapsed()))
    };
    for (result, duration) in join_all((0..).zip(&names).map(create_snapshot)).await.into_iter().flatten() {
        assert!(result.is_ok() && duration < Duration::from_secs(15), "duration={duration:?} result={result:?}");
    }
}
