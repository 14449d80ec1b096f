//! Recording and replay keep a workload's order, concurrency, think time and compressibility.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::{Blocks, VersionedDevice};
use wakedisk_block::{BlockDevice, BlockError, MemoryDevice};
use wakedisk_workload::{
    BUILT_IN_TRACES, Compressibility, Recorder, RecordingDevice, RequestKind, Trace, TraceRequest, TraceRole,
    check_history, fill_disk, replay_trace,
};

/// Returns a recording device on which every request takes `latency_ms`.
fn create_recording_device(latency_ms: u64) -> Arc<RecordingDevice> {
    let device = VersionedDevice::open_with_delay(Blocks::new(), (latency_ms / 2, latency_ms / 2), 0);
    Arc::new(RecordingDevice::new(device, false))
}

/// Two concurrent writes, a flush, 30 ms of think time, then three dependent requests.
async fn record_workload() -> Trace {
    let device = create_recording_device(2);
    let session = Recorder::with_logical_clock().open_session(1, 1, device.clone());
    let compressible = session.write(0, 32, Compressibility::from_ratio(4.0));
    tokio::try_join!(biased; compressible, session.write(100, 1, Compressibility::NONE)).unwrap();
    session.flush().await.unwrap();
    tokio::time::sleep(Duration::from_millis(30)).await;
    session.read(16, 16).await.unwrap();
    session.write_zeroes(8, 16).await.unwrap();
    device.read(4096 * 23 + 512, 4096).await.unwrap();
    device.get_trace()
}

#[tokio::test(start_paused = true)]
async fn replay_on_a_slower_disk_issues_the_same_requests() {
    let trace = record_workload().await;
    assert_eq!(trace.requests[5].get_blocks(), 23..25);
    let summary = trace.summarize();
    assert_eq!((summary.dependent_read_count, summary.flush_count, summary.written_bytes), (2, 1, 33 * 4096));

    let device = create_recording_device(100);
    let recorder = Recorder::with_logical_clock();
    let report = replay_trace(&recorder.open_session(1, 1, device.clone()), &trace, true).await.unwrap();
    let to_milliseconds = |duration: Duration| duration.as_millis();
    assert_eq!([report.elapsed, report.wait_time, report.read_wait_time].map(to_milliseconds), [530, 500, 200]);
    assert_eq!(report.flush_latencies, [Duration::from_millis(100)]);
    assert_eq!(check_history(&recorder.get_history()).into_result().unwrap().read_block_count, 18);

    let replayed = device.get_trace();
    assert_eq!(replayed.requests.len(), trace.requests.len());
    for (request, expected) in replayed.requests.iter().zip(&trace.requests) {
        let describe = |request: &TraceRequest| {
            (request.kind(), request.get_blocks(), request.dependencies.len(), request.think_time_us)
        };
        assert_eq!(describe(request), describe(expected));
    }
    let ratios: Vec<_> = replayed.requests[..2]
        .iter()
        .flat_map(|request| &request.compressibility)
        .map(|&sample| Compressibility(sample).get_ratio().round())
        .collect();
    assert_eq!(ratios, [4.0, 4.0, 1.0]);
}

#[tokio::test(start_paused = true)]
async fn a_paused_recording_forwards_requests_without_recording_them() {
    let device = RecordingDevice::new(Arc::new(MemoryDevice::new(1 << 20)), true);
    device.write(0, vec![7; 512].into()).await.unwrap();
    device.toggle_pause();
    assert_eq!(device.read(0, 512).await.unwrap(), vec![7; 512]);
    assert_eq!(device.get_trace().requests.iter().map(TraceRequest::kind).collect::<Vec<_>>(), [RequestKind::Read]);
}

#[tokio::test(start_paused = true)]
async fn refuses_damaged_traces_and_small_disks() {
    let trace = record_workload().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let load = || Trace::load(file.path().to_str().unwrap());
    trace.save(file.path()).unwrap();
    assert_eq!(load().unwrap(), trace);

    let original = &trace.requests[0];
    for (request, expected) in [
        (TraceRequest { dependencies: vec![1], ..original.clone() }, "names no earlier request"),
        (TraceRequest { first_block: u64::MAX, ..original.clone() }, "overflow"),
        (TraceRequest { block_count: 1 << 30, ..original.clone() }, "exceeds"),
        (TraceRequest { compressibility: vec![], ..original.clone() }, "0 compressibility samples"),
    ] {
        Trace { requests: vec![request] }.save(file.path()).unwrap();
        let message = format!("{:#}", load().unwrap_err());
        assert!(message.contains(expected), "{message}");
    }

    let recorder = Recorder::with_logical_clock();
    let session = recorder.open_session(1, 1, Arc::new(MemoryDevice::new(64 * 4096)));
    assert!(matches!(replay_trace(&session, &trace, false).await, Err(BlockError::OutOfRange { .. })));
    assert_eq!(check_history(&recorder.get_history()).write_count, 0);
}

#[tokio::test]
async fn every_built_in_workload_replays_and_verifies() {
    assert!(BUILT_IN_TRACES.len() > 10);
    for built_in in BUILT_IN_TRACES.iter().filter(|trace| trace.role != TraceRole::Image) {
        let trace = Trace::load(built_in.name).unwrap();
        let recorder = Recorder::with_logical_clock();
        let session = recorder.open_session(1, 1, Arc::new(MemoryDevice::new(8 << 30)));
        fill_disk(&session, &trace, RequestKind::Read).await.unwrap();
        let report = replay_trace(&session, &trace, false).await.unwrap();
        let (check, summary) = (check_history(&recorder.get_history()).into_result().unwrap(), trace.summarize());
        assert_eq!(check.read_block_count * 4096, summary.read_bytes, "name={}", built_in.name);
        assert_eq!(report.flush_latencies.len() as u64, summary.flush_count, "name={}", built_in.name);
    }
}
