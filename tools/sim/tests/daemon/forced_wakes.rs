//! What a forced wake does to the guest of a holder that answers.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{ErrorKind, Limits, Protocol, ReleaseReason, SleepQuery, WakeRequest};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_host::{ExportSource, SocketOptions, shut_down};
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method, Random};

use crate::DISK_SIZE;
use crate::fixture::{Cluster, Host};
use crate::sleeps::{DATA, create_limited_disk, get_error_kind, hold_head_swaps, run_at_step, start_fast_hosts};

fn create_forced_wake(query: &SleepQuery) -> WakeRequest {
    WakeRequest { force: true, if_content_version: query.if_content_version.clone(), ..WakeRequest::default() }
}

async fn read_first_block(host: &Host) -> Vec<u8> {
    let disk = host.daemon.engine.get_open_disk(&"disk".parse().unwrap()).unwrap();
    disk.read(0, BLOCK_SIZE).await.unwrap().into()
}

async fn get_release_reason(host: &Host) -> ReleaseReason {
    host.client.get_disk_status("disk").await.unwrap().disk.last_holder.unwrap().reason
}

#[tokio::test(start_paused = true)]
async fn conditional_wake_that_a_change_overtakes_after_the_release_leaves_the_guest_running() {
    for is_resized in [true, false] {
        let [holder, waker, observer] = start_fast_hosts(&Cluster::default()).await;
        let (device, query) = create_limited_disk(&holder, Protocol::Nbd).await;
        holder.client.create_snapshot("disk", "base").await.unwrap();
        let (gate, request) = (hold_head_swaps(&waker), create_forced_wake(&query));
        let change = async {
            let restore = observer.client.restore_snapshot("disk", "base").await;
            assert_eq!(get_error_kind(restore), Some(ErrorKind::Conflict));
            match is_resized {
                true => drop(observer.client.resize_disk("disk", 2 * DISK_SIZE).await.unwrap()),
                false => device.write(0, DATA.into()).await.unwrap(),
            }
            gate.cancel();
        };
        let (result, ()) = tokio::join!(waker.client.wake_disk("disk", &request), run_at_step(1, change));
        assert_eq!(get_error_kind(result), Some(ErrorKind::ContentChanged), "is_resized={is_resized}");
        device.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn conditional_wake_that_times_out_without_its_swap_leaves_the_guest_running() {
    let [holder, waker] = start_fast_hosts(&Cluster::default()).await;
    let (device, query) = create_limited_disk(&holder, Protocol::Nbd).await;
    let gate = hold_head_swaps(&waker);
    let result = waker.client.wake_disk("disk", &create_forced_wake(&query)).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::Timeout));
    gate.cancel();
    device.write(0, DATA.into()).await.unwrap();
    device.flush().await.unwrap();
    // The record of the new epoch is in the same log as those of the released one.
    holder.process.crash();
    waker.client.wake_disk("disk", &create_forced_wake(&SleepQuery::default())).await.unwrap();
    assert!(read_first_block(&waker).await == DATA);
    assert_eq!(get_release_reason(&waker).await, ReleaseReason::Takeover);
}

#[tokio::test(start_paused = true)]
async fn holder_serves_no_request_between_its_provisional_release_and_the_wake() {
    let [holder, waker] = start_fast_hosts(&Cluster::default()).await;
    let (device, query) = create_limited_disk(&holder, Protocol::Nbd).await;
    holder.client.set_limits("disk", Limits::default()).await.unwrap();
    // The holder has a valid lease throughout, and does not see the wake's swap.
    let gate = CancellationToken::new();
    let fault = Fault::Hold(gate.clone());
    holder.connection.set_interceptor(move |request| {
        (request.method == Method::Get && request.key.starts_with("heads/")).then(|| fault.clone())
    });
    waker.client.wake_disk("disk", &create_forced_wake(&query)).await.unwrap();
    assert_eq!(get_release_reason(&waker).await, ReleaseReason::Sleep);
    assert!(!device.try_read(0, &mut [0; BLOCK_SIZE]) && !device.try_write(0, DATA));
    let (read, write, flush, ()) = tokio::join!(
        device.read(0, BLOCK_SIZE),
        device.write(0, DATA.into()),
        device.flush(),
        run_at_step(1, async { gate.cancel() }),
    );
    assert!(read.is_err() && write.is_err() && flush.is_err(), "{write:?} {flush:?}");
}

#[tokio::test(start_paused = true)]
async fn conditional_wake_is_no_loss_for_the_holder_or_its_stop() {
    for is_stop_queued in [false, true] {
        let [holder, waker] = start_fast_hosts(&Cluster::default()).await;
        let (_, query) = create_limited_disk(&holder, Protocol::Nbd).await;
        // The holder sees the wake's swap only once its stop has begun.
        let gate = CancellationToken::new();
        let fault = Fault::Hold(gate.clone());
        holder.connection.set_interceptor(move |request| {
            (request.method == Method::Get && request.key.starts_with("heads/")).then(|| fault.clone())
        });
        waker.client.wake_disk("disk", &create_forced_wake(&query)).await.unwrap();
        let (exports, name) = (&holder.daemon.exports, "disk".parse().unwrap());
        let delay_stop = exports.run_exclusively(&name, async move |_, _| {
            sleep(Duration::from_secs(if is_stop_queued { 10 } else { 0 })).await;
            Ok(())
        });
        let (_, result, ()) =
            tokio::join!(delay_stop, run_at_step(1, shut_down(exports)), run_at_step(2, async { gate.cancel() }));
        assert!(result.is_ok(), "is_stop_queued={is_stop_queued}: {result:?}");
        let metrics = holder.client.get_metrics().await.unwrap();
        assert!(metrics.contains("lost_exports_total 0") && metrics.contains("fenced_disks_total 0"), "{metrics}");
    }
}

#[tokio::test(start_paused = true)]
async fn conditional_wake_from_an_unresponsive_holder_returns_the_content_without_its_unflushed_writes() {
    let [holder, waker] = start_fast_hosts(&Cluster::default()).await;
    let (device, query) = create_limited_disk(&holder, Protocol::Nbd).await;
    device.write(0, DATA.into()).await.unwrap();
    holder.process.pause();
    waker.client.wake_disk("disk", &create_forced_wake(&query)).await.unwrap();
    assert!(read_first_block(&waker).await == [0; BLOCK_SIZE]);
    assert_eq!(get_release_reason(&waker).await, ReleaseReason::Takeover);
    holder.process.resume();
    assert!(device.flush().await.is_err());
    assert!(holder.client.get_metrics().await.unwrap().contains("fenced_disks_total 1"));
}

#[tokio::test(start_paused = true)]
async fn provisional_release_whose_swap_is_repeated_leaves_the_guest_running() {
    let [holder] = start_fast_hosts(&Cluster::default()).await;
    let (device, query) = create_limited_disk(&holder, Protocol::Nbd).await;
    holder.connection.set_interceptor(|request| {
        (request.method == Method::Put && request.key.starts_with("heads/")).then_some(Fault::AnswerDuplicate)
    });
    let query = SleepQuery { provisional: true, ..query };
    holder.client.sleep_attachment("disk", &query).await.unwrap();
    assert!(device.flush().now_or_never().is_none());
    device.write(0, DATA.into()).await.unwrap();
    device.flush().await.unwrap();
    assert_eq!(get_error_kind(holder.client.sleep_attachment("disk", &query).await), Some(ErrorKind::ContentChanged));
}

#[tokio::test(start_paused = true)]
async fn conditional_wake_waits_for_a_slow_holder_that_has_survived_its_takeover() {
    let [holder, waker] = start_fast_hosts(&Cluster::default()).await;
    let (device, query) = create_limited_disk(&holder, Protocol::Nbd).await;
    // The holder wins the race for the head, and compares the version only after its guest has written.
    let (gate, request) = (hold_head_swaps(&waker), create_forced_wake(&query));
    let (name, guest_device) = ("disk".parse().unwrap(), device.clone());
    let write_late = holder.daemon.exports.run_exclusively(&name, async move |_, _| {
        sleep(Duration::from_secs(15)).await;
        let result = guest_device.write(0, DATA.into()).await;
        gate.cancel();
        Ok(result)
    });
    let (write, result) = tokio::join!(write_late, waker.client.wake_disk("disk", &request));
    assert!(matches!(write, Ok(Ok(()))), "the guest was evicted");
    assert_eq!(get_error_kind(result), Some(ErrorKind::ContentChanged));
    device.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn forced_wake_during_a_handover_keeps_the_unflushed_writes() {
    let cluster = Cluster::default();
    let [holder, successor, waker] = start_fast_hosts(&cluster).await;
    let (device, _) = create_limited_disk(&holder, Protocol::Nbd).await;
    holder.client.set_limits("disk", Limits::default()).await.unwrap();
    *successor.daemon.exports.predecessor_log_id.lock() = Some(holder.daemon.engine.get_receiving_log().await.id());
    cluster.pass_listener(&holder.daemon.name, &successor);
    let name = "disk".parse().unwrap();
    let hand_over = async {
        // This flush makes the holder notice an eviction.
        device.write(BLOCK_SIZE as u64, DATA.into()).await.unwrap();
        device.flush().await.unwrap();
        device.write(0, DATA.into()).await.unwrap();
        let (old_engine, exports) = (&holder.daemon.engine, &successor.daemon.exports);
        let log = exports.engine.get_receiving_log().await;
        let head = old_engine.hand_over_disk(&name, old_engine.resolve_handover_target(log.id()).await.unwrap()).await;
        let disk = exports.engine.adopt_disk(&name, log, head.unwrap()).await.unwrap();
        let options = SocketOptions::default();
        assert!(exports.open_export(disk, options, ExportSource::Resumption(Default::default())).await.is_ok());
    };
    let request = create_forced_wake(&SleepQuery::default());
    tokio::join!(waker.client.wake_disk("disk", &request), run_at_step(5, hand_over)).0.unwrap();
    assert!(read_first_block(&waker).await == DATA);
    assert_eq!(get_release_reason(&waker).await, ReleaseReason::Sleep);
}

/// Returns a holder with an unflushed write, and another host.
async fn start_holder_with_write() -> [Host; 2] {
    let [holder, waker] = start_fast_hosts(&Cluster::default()).await;
    let (device, _) = create_limited_disk(&holder, Protocol::Nbd).await;
    holder.client.set_limits("disk", Limits::default()).await.unwrap();
    device.write(0, DATA.into()).await.unwrap();
    [holder, waker]
}

/// Repeats the wake after a timeout.
async fn force_wake(waker: &Host) {
    while let Err(error) = waker.client.wake_disk("disk", &create_forced_wake(&SleepQuery::default())).await {
        assert_eq!(error.kind, ErrorKind::Timeout, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn holder_that_has_just_answered_another_forced_wake_has_more_time_for_its_answer() {
    for (delay_seconds, is_write_kept) in [(0, true), (6, false)] {
        let [holder, waker] = start_holder_with_write().await;
        holder.client.create_disk("other", DISK_SIZE).await.unwrap();
        holder.client.wake_disk("other", &WakeRequest::default()).await.unwrap();
        waker.client.wake_disk("other", &create_forced_wake(&SleepQuery::default())).await.unwrap();
        sleep(Duration::from_secs(delay_seconds)).await;
        // To its peers, a host whose threads are busy with other sleeps looks like this.
        holder.process.pause();
        let resume_holder = sleep(Duration::from_secs(2)).map(|()| holder.process.resume());
        tokio::join!(force_wake(&waker), resume_holder);
        assert_eq!(read_first_block(&waker).await == DATA, is_write_kept, "delay_seconds={delay_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn forced_wake_waits_for_as_long_as_the_holder_uploads() {
    let (random, size) = (Random::new(0), 24 << 20);
    let data = Vec::from_iter((0..1 << 17).flat_map(|_| random.draw_u64().to_le_bytes()));
    for is_taken_over in [false, true] {
        let cluster = Cluster::default();
        let (holder, [waker]) =
            (cluster.start_host(|config, _| config.pack_size = 256 << 10).await, cluster.start_hosts().await);
        holder.client.create_disk("disk", size).await.unwrap();
        holder.client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
        // With one pack a second, the uploads take longer than `--api-timeout`.
        let mut admitted_at = Instant::now();
        holder.connection.set_interceptor(move |request| {
            if request.method != Method::Put || !request.key.starts_with("packs/") {
                None
            } else if admitted_at.elapsed() >= Duration::from_secs(1) {
                admitted_at = Instant::now();
                None
            } else {
                Some(Fault::Refuse(StoreError::Unavailable("overloaded".to_owned())))
            }
        });
        let get_disk = |host: &Host| host.daemon.engine.get_open_disk(&"disk".parse().unwrap()).unwrap();
        for offset in (0..size).step_by(data.len()) {
            get_disk(&holder).write(offset, data.clone().into()).await.unwrap();
        }
        if is_taken_over {
            holder.process.pause();
            sleep(Duration::from_secs(15)).await;
            holder.process.resume();
        }
        let start_time = Instant::now();
        force_wake(&waker).await;
        assert!(start_time.elapsed() > Duration::from_secs(60), "the wake has not waited for the uploads");
        for offset in (0..size).step_by(data.len()) {
            let actual = get_disk(&waker).read(offset, data.len()).await.unwrap();
            assert!(actual == data, "is_taken_over={is_taken_over} offset={offset}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn forced_wake_waits_for_a_holder_with_a_slow_store() {
    let [holder, waker] = start_holder_with_write().await;
    holder.connection.set_latency(1900..1901);
    force_wake(&waker).await;
    assert!(read_first_block(&waker).await == DATA);
}

#[tokio::test(start_paused = true)]
async fn outage_of_both_hosts_does_not_count_against_the_holder() {
    let [holder, waker] = start_holder_with_write().await;
    let gate = holder.socket.close_gate.lock().await;
    let interrupt_store = async {
        sleep(Duration::from_secs(1)).await;
        [&holder, &waker].iter().for_each(|host| host.connection.set_interceptor(|_| Some(Fault::LoseRequest)));
        sleep(Duration::from_secs(40)).await;
        [&holder, &waker].iter().for_each(|host| host.connection.clear_interceptor());
        sleep(Duration::from_secs(15)).await;
        drop(gate);
    };
    tokio::join!(force_wake(&waker), interrupt_store);
    assert!(read_first_block(&waker).await == DATA);
}

#[tokio::test(start_paused = true)]
async fn forced_wake_evicts_a_holder_that_answers_and_makes_no_progress() {
    for lost_prefix in [None, Some(""), Some("packs/"), Some("heads/")] {
        let [holder, waker] = start_holder_with_write().await;
        let _gate = lost_prefix.is_none().then(|| holder.socket.close_gate.try_lock().unwrap());
        holder.connection.set_interceptor(move |request| {
            lost_prefix.is_some_and(|prefix| request.key.starts_with(prefix)).then_some(Fault::LoseRequest)
        });
        waker.client.wake_disk("disk", &create_forced_wake(&SleepQuery::default())).await.unwrap();
        assert_eq!(get_release_reason(&waker).await, ReleaseReason::Takeover, "lost_prefix={lost_prefix:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_wakes_with_a_short_timeout_evict_a_holder_whose_uploads_fail() {
    let [holder, waker] = start_holder_with_write().await;
    holder.connection.set_interceptor(|request| request.key.starts_with("packs/").then_some(Fault::LoseRequest));
    let (client, request) =
        (waker.client.with_timeout(Duration::from_secs(15)), create_forced_wake(&SleepQuery::default()));
    for _ in 0..6 {
        if client.wake_disk("disk", &request).await.is_ok() {
            return;
        }
    }
    panic!("no wake has succeeded");
}

#[tokio::test(start_paused = true)]
async fn forced_wake_waits_for_a_holder_without_the_store_only_if_it_has_unflushed_writes() {
    for is_flushed in [false, true] {
        let [holder, waker] = start_holder_with_write().await;
        // The holder needs the store for the first request of each peer.
        sleep(Duration::from_secs(5)).await;
        if is_flushed {
            holder.daemon.engine.get_open_disk(&"disk".parse().unwrap()).unwrap().flush().await.unwrap();
        }
        holder.connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Unavailable("reset".to_owned()))));
        let start_time = Instant::now();
        force_wake(&waker).await;
        // The clock is simulated.
        assert_eq!(start_time.elapsed() < Duration::from_secs(5), is_flushed, "elapsed={:?}", start_time.elapsed());
        assert_eq!(read_first_block(&waker).await == DATA, is_flushed);
    }
}
