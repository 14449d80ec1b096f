//! When a host counts the answers of its log servers, and what it lets them delete.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::EngineError;
use wakedisk_log_protocol::{Request, Response, StreamId};
use wakedisk_test_support::{LogFault, LogServers, Method};

use super::script::*;
use crate::fixture::{Gate, sleep_seconds};

pub async fn start_scenario() -> Scenario {
    Scenario::start_with_servers(LogServers::new(3)).await
}

pub fn list_streams(scenario: &Scenario, server_index: usize) -> Vec<StreamId> {
    let request = Request::ListStreams { bucket_id: scenario.get_descriptor().bucket_id.unwrap().into() };
    let Ok(Response::Streams(streams)) = scenario.get_server(server_index).run_request(request) else { panic!() };
    streams.into_iter().map(|summary| summary.stream).collect()
}

fn fence_streams(scenario: &Scenario, server_index: usize) {
    for stream in list_streams(scenario, server_index) {
        scenario.get_server(server_index).run_request(Request::Fence { stream, first_batch_number: 0 }).unwrap();
    }
}

/// Applies `fault` to the holder's requests of `kind` to the servers `indices`.
fn set_fault(scenario: &Scenario, indices: &[usize], kind: &'static str, fault: LogFault) {
    for index in indices {
        let fault = fault.clone();
        let connection = &scenario.holder.server_connections.0[*index];
        connection.set_interceptor(move |request| (request.get_kind() == kind).then(|| fault.clone()));
    }
}

/// Returns the list to which each later request of the holder to any server is appended.
fn record_requests(scenario: &Scenario) -> Arc<Mutex<Vec<Request>>> {
    let requests = Arc::new(Mutex::new(Vec::new()));
    for connection in &scenario.holder.server_connections.0 {
        let requests = requests.clone();
        connection.set_interceptor(move |request| {
            requests.lock().push(request.clone());
            None
        });
    }
    requests
}

#[tokio::test(start_paused = true)]
async fn flushes_and_cached_reads_need_only_the_heartbeats_of_the_bucket() {
    let mut scenario = start_scenario().await;
    let requests = scenario.holder.record_requests();
    for block in 0..10 {
        scenario.write_and_flush([block]).await;
        assert!(try_flush(&scenario.disk).await);
        sleep(Duration::from_millis(700)).await;
        assert!(scenario.disk.try_read(0, &mut [0; BLOCK_SIZE]), "the lease has ended");
    }
    // Large enough for a batch of its own.
    scenario.write_and_flush(0..255).await;
    let mut requests = requests.lock().clone();
    requests.retain(|(method, key)| *method == Method::Put || *key == scenario.descriptor_key);
    assert!(requests.iter().all(|request| *request == (Method::Put, scenario.descriptor_key.clone())), "{requests:?}");
    assert_eq!(scenario.holder.get_metric("log_server_batches"), 11.0);
}

#[tokio::test(start_paused = true)]
async fn acknowledges_a_flush_with_the_second_answer() {
    let mut scenario = start_scenario().await;
    let second = CancellationToken::new();
    set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
    set_fault(&scenario, &[1], "append", LogFault::Hold(second.clone()));
    set_fault(&scenario, &[2], "append", LogFault::LoseRequest);
    scenario.write_blocks([0]).await;
    let mut flush = pin!(scenario.disk.flush());
    assert!(timeout(Duration::from_millis(500), &mut flush).await.is_err());
    second.cancel();
    timeout(Duration::from_millis(10), flush).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn spreads_its_batches_over_a_long_round_trip() {
    const ROUND_TRIP_MILLISECONDS: u32 = 40;
    let scenario = start_scenario().await;
    let (round_trip, start) = (u64::from(ROUND_TRIP_MILLISECONDS), tokio::time::Instant::now());
    let connections = &scenario.holder.server_connections.0;
    connections.iter().for_each(|connection| connection.set_latency(round_trip..round_trip + 1));
    let run_flush = async |index: u32| {
        let scheduled_at = start + Duration::from_millis(index.into());
        tokio::time::sleep_until(scheduled_at).await;
        scenario.disk.write(0, vec![1 + u8::from(index.is_multiple_of(2)); BLOCK_SIZE].into()).await.unwrap();
        scenario.disk.flush().await.unwrap();
        scheduled_at.elapsed()
    };
    let latencies = futures::future::join_all((0..20 * ROUND_TRIP_MILLISECONDS).map(run_flush)).await;
    let settled = &latencies[latencies.len() / 2..];
    let max_wait = *settled.iter().max().unwrap() - Duration::from_millis(round_trip);
    assert!(max_wait < Duration::from_millis(round_trip / 4), "a record waited {max_wait:?} for its batch");
}

#[tokio::test(start_paused = true)]
async fn keeps_sending_batches_when_the_round_trip_grows() {
    let scenario = start_scenario().await;
    let start = tokio::time::Instant::now();
    let run_flush = async |index: u32| {
        let scheduled_at = start + Duration::from_millis(index.into());
        tokio::time::sleep_until(scheduled_at).await;
        let round_trip = if index < 100 { 4 } else { 40 };
        let connections = &scenario.holder.server_connections.0;
        connections.iter().for_each(|connection| connection.set_latency(round_trip..round_trip + 1));
        scenario.disk.write(0, vec![1 + u8::from(index.is_multiple_of(2)); BLOCK_SIZE].into()).await.unwrap();
        scenario.disk.flush().await.unwrap();
        scheduled_at.elapsed()
    };
    let max_latency = futures::future::join_all((0..200).map(run_flush)).await.into_iter().max().unwrap();
    assert!(max_latency < Duration::from_millis(47), "max_latency={max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn two_urls_of_one_server_never_form_a_quorum() {
    let mut scenario = start_scenario().await;
    let server = scenario.get_server(0).clone();
    // The second URL reports its own zone, and reaches the first server with every other request.
    scenario.holder.server_connections.0[1]
        .set_interceptor(move |request| (*request != Request::Status).then(|| LogFault::Misroute(server.clone())));
    scenario.get_server(2).kill();
    set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
    sleep_seconds(10).await;
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
    assert_eq!(scenario.get_descriptor().server_groups, []);
}

#[tokio::test(start_paused = true)]
async fn sends_no_record_to_a_group_before_a_heartbeat_has_published_it() {
    let mut scenario = start_scenario().await;
    let heartbeats = Gate::default();
    set_script(&scenario.holder, [hold_after(DESCRIPTOR_PUT, 0, &heartbeats), lose_requests(SLOT_PUT)]);
    (0..3).for_each(|index| scenario.get_server(index).restart());
    sleep(Duration::from_millis(1200)).await;
    assert_eq!(list_streams(&scenario, 0).len(), 2, "no new group was opened");
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
}

#[tokio::test(start_paused = true)]
async fn dropped_group_gets_no_request_but_its_deletion() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    let first_number = scenario.get_descriptor().server_groups[0].number;
    (0..2).for_each(|index| scenario.get_server(index).restart());
    while !scenario.get_descriptor().has_dropped_server_group(first_number) {
        sleep(Duration::from_millis(1)).await;
    }
    let requests = record_requests(&scenario);
    scenario.write_and_flush([1]).await;
    assert!(try_flush(&scenario.disk).await);
    sleep_seconds(2).await;
    for request in requests.lock().iter() {
        if let Request::Append { stream, .. } | Request::Check { stream, .. } = request {
            assert!(stream.group_number > first_number, "{request:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn answers_count_only_within_the_heartbeat_lease() {
    let mut scenario = start_scenario().await;
    let (lease, answers) =
        (Duration::from_millis(scenario.get_descriptor().lease_milliseconds), CancellationToken::new());
    let heartbeat = Gate::default();
    set_script(&scenario.holder, [hold_after(DESCRIPTOR_PUT, 0, &heartbeat)]);
    heartbeat.wait_until_reached().await;
    scenario.holder.cut_off_store();
    // The last successful heartbeat was sent one interval before the held one.
    sleep(lease - Duration::from_millis(1300)).await;
    scenario.write_and_flush([0]).await;
    set_fault(&scenario, &[0, 1, 2], "append", LogFault::HoldResponse(answers.clone()));
    scenario.write_blocks([1]).await;
    let release_answers = async {
        sleep(Duration::from_millis(600)).await;
        answers.cancel();
    };
    assert!(!tokio::join!(try_flush(&scenario.disk), release_answers).0);
    assert_no_answer(&scenario.other_disk).await;
}

#[tokio::test(start_paused = true)]
async fn empty_flush_ignores_a_check_that_was_sent_before_it() {
    let scenario = start_scenario().await;
    let answers = CancellationToken::new();
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_GET)]);
    set_fault(&scenario, &[0, 1, 2], "check", LogFault::HoldResponse(answers.clone()));
    let mut earlier_flush = pin!(scenario.other_disk.flush());
    assert!(timeout(Duration::from_millis(10), &mut earlier_flush).await.is_err());
    (0..2).for_each(|index| fence_streams(&scenario, index));
    let mut flush = pin!(scenario.disk.flush());
    assert!(timeout(Duration::from_millis(10), &mut flush).await.is_err());
    // No re-attachment follows.
    set_script(&scenario.holder, [lose_requests(ANY_REQUEST)]);
    answers.cancel();
    assert!(timeout(Duration::from_secs(10), flush).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn fence_ends_the_reads_of_a_holder_that_hears_nothing_within_the_commit_lease() {
    let scenario = start_scenario().await;
    sleep_seconds(3).await;
    let lease = Duration::from_millis(scenario.get_descriptor().commit_lease_milliseconds.unwrap());
    assert!(lease <= Duration::from_millis(500), "lease={lease:?}");
    scenario.holder.cut_off_store();
    // The third server still confirms every check.
    set_fault(&scenario, &[0, 1], "check", LogFault::LoseResponse);
    (0..2).for_each(|index| fence_streams(&scenario, index));
    sleep(lease).await;
    assert_no_answer(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_every_batch_and_group_that_no_checkpoint_covers() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    let (first, packs) = (scenario.get_descriptor().server_groups[0].clone(), Gate::default());
    set_script(&scenario.holder, [hold_after(PACK_PUT, 0, &packs)]);
    [0, 2].into_iter().for_each(|index| scenario.get_server(index).restart());
    sleep_seconds(4).await;
    let groups = scenario.get_descriptor().server_groups;
    assert_eq!((groups[0].number, &groups[0].members, groups[0].floor), (first.number, &first.members, first.floor));
    assert_eq!(list_streams(&scenario, 1)[0].group_number, first.number);
    release_requests(&packs).await;
    let [group] = &scenario.get_descriptor().server_groups[..] else { panic!("a retired group remains") };
    for index in 0..3 {
        assert_eq!(Vec::from_iter(list_streams(&scenario, index).iter().map(|id| id.group_number)), [group.number]);
    }
}

#[tokio::test(start_paused = true)]
async fn truncates_a_stream_only_up_to_a_published_floor() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    let (requests, heartbeats) = (record_requests(&scenario), Gate::default());
    let list_floors = || {
        let get_floor =
            |request: &Request| if let Request::Truncate { floor, .. } = request { Some(*floor) } else { None };
        Vec::from_iter(requests.lock().iter().filter_map(get_floor))
    };
    set_script(&scenario.holder, [hold_after(DESCRIPTOR_PUT, 0, &heartbeats)]);
    assert!(scenario.start_checkpoint().await);
    sleep_seconds(2).await;
    assert_eq!(list_floors(), [0; 0]);
    release_requests(&heartbeats).await;
    assert_eq!(list_floors(), [scenario.get_descriptor().server_groups[0].floor; 3]);
}

#[tokio::test(start_paused = true)]
async fn carries_guests_through_an_outage_of_a_minute_and_then_stalls() {
    let mut scenario = start_scenario().await;
    for (outage_seconds, is_stall_expected) in [(60, false), (70, true)] {
        scenario.holder.cut_off_store();
        for second in 0..outage_seconds {
            if second == 30 {
                scenario.get_server(0).restart();
            }
            if second < 60 {
                scenario.write_blocks([second]).await;
                let requests = async { (try_flush(&scenario.disk).await, try_read(&scenario.other_disk).await) };
                assert_eq!(timeout(Duration::from_millis(10), requests).await, Ok((true, true)), "second={second}");
            }
            sleep_seconds(1).await;
        }
        if is_stall_expected {
            assert_no_answer(&scenario.disk).await;
        }
        set_script(&scenario.holder, []);
        for _ in 0..if is_stall_expected { 0 } else { 100 } {
            timeout(Duration::from_millis(10), scenario.write_and_flush([0])).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    }
    scenario.write_and_flush([1]).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn flushes_that_fell_back_during_an_outage_of_the_bucket_return_to_the_servers() {
    let mut scenario = start_scenario().await;
    scenario.holder.cut_off_store();
    for block in [0, 2] {
        (0..2).for_each(|index| scenario.get_server(index).pause());
        sleep(Duration::from_millis(400)).await;
        scenario.write_blocks([block]).await;
        assert!(timeout(Duration::from_millis(100), scenario.disk.flush()).await.is_err());
        (0..2).for_each(|index| scenario.get_server(index).resume());
        timeout(Duration::from_secs(1), scenario.write_and_flush([block + 1])).await.unwrap();
    }
    assert!(scenario.holder.get_metric("log_server_fallback_records") >= 2.0);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn reports_the_write_to_a_quiesced_disk_that_waits_for_the_bucket() {
    let mut scenario = start_scenario().await;
    scenario.write_and_flush([0]).await;
    scenario.disk.record_disconnection();
    sleep_seconds(3).await;
    scenario.holder.cut_off_store();
    assert!(timeout(Duration::from_secs(20), scenario.write_blocks([1])).await.is_err());
    let stall_reason = scenario.disk.get_status().stall_reason;
    assert!(stall_reason.as_ref().is_some_and(|reason| reason.starts_with("writes wait")), "{stall_reason:?}");
}

#[tokio::test(start_paused = true)]
async fn holder_without_the_bucket_confirms_no_attachment_and_offers_one_whose_writes_are_on_its_servers() {
    let mut scenario = start_scenario().await;
    scenario.image.write_blocks(&scenario.disk, [0]).await;
    let (engine, attachment_id) = (scenario.holder.engine.clone(), scenario.disk.attachment_id());
    assert_eq!(engine.probe_attachment(attachment_id).await, Ok(false));
    scenario.holder.cut_off_store();
    sleep_seconds(2).await;
    assert!(timeout(Duration::from_secs(10), engine.probe_attachment(attachment_id)).await.is_err());
    let (task_engine, name) = (engine.clone(), scenario.disk.name().clone());
    drop(scenario.holder.process.run(async move { task_engine.sleep_disk(&name).await }));
    let result = timeout(Duration::from_secs(1), engine.probe_attachment(attachment_id)).await;
    assert!(matches!(result, Ok(Err(EngineError::Fenced(_)))), "result={result:?}");
    let disk = start_forced_wake(&scenario.peer, "disk").await;
    scenario.image.assert_equal(&disk).await;
}

#[tokio::test(start_paused = true)]
async fn holder_that_is_cut_off_from_the_bucket_is_fenced_by_its_servers() {
    let mut scenario = start_scenario().await;
    scenario.holder.cut_off_store();
    sleep_seconds(20).await;
    scenario.write_and_flush([0]).await;
    let disk = timeout(Duration::from_secs(3), start_forced_wake(&scenario.peer, "disk")).await.unwrap();
    assert_no_answer(&scenario.disk).await;
    scenario.image.assert_equal(&disk).await;
}
