//! Disks with initial content, and traces with block contents.

use std::io::Write;
use std::sync::Arc;

use wakedisk_block::{BLOCK_BYTES, BLOCK_SIZE, BlockDevice, MemoryDevice};
use wakedisk_workload::{
    BlockContent, BuiltInTrace, Compressibility, InitialContent, Payload, Recorder, Substitution, Trace, TraceRole,
    ViolationKind, check_history,
};

const PAYLOAD: Payload = Payload { disk_id: 0, write_number: 0, compressibility: Compressibility::MAXIMUM };

#[tokio::test]
async fn reads_are_checked_against_the_initial_content() {
    for (block_index, actual, expected) in [
        (3, PAYLOAD.generate(3, 1), None),
        (3, vec![0; BLOCK_SIZE].into(), Some(ViolationKind::LostFlush)),
        (3, PAYLOAD.generate(4, 1), Some(ViolationKind::UnwrittenData)),
        (3, Payload { write_number: 1, ..PAYLOAD }.generate(3, 1), Some(ViolationKind::UnwrittenData)),
        (1, PAYLOAD.generate(1, 1), Some(ViolationKind::LostFlush)),
        (2, PAYLOAD.generate(2, 1), Some(ViolationKind::LostFlush)),
    ] {
        let (recorder, device) = (Recorder::with_logical_clock(), Arc::new(MemoryDevice::new(8 * BLOCK_BYTES)));
        device.write(0, PAYLOAD.generate(0, 8)).await.unwrap();
        recorder.set_initial_content(7, InitialContent { block_count: 8, get_payload: Arc::new(|_| PAYLOAD) });
        let session = recorder.open_session(7, 2, device.clone());
        session.write(1, 1, Compressibility::NONE).await.unwrap();
        session.write_zeroes(2, 1).await.unwrap();
        session.flush().await.unwrap();
        device.write(block_index * BLOCK_BYTES, actual).await.unwrap();
        recorder.open_session(7, 3, device).read_written_blocks().await.unwrap();
        let report = check_history(&recorder.get_history());
        assert_eq!(report.violations.first().map(|violation| violation.kind), expected, "{report}");
    }
}

#[tokio::test]
async fn recorded_block_is_identified_only_if_intact_and_at_its_own_index() {
    let device = Arc::new(MemoryDevice::new(BLOCK_BYTES));
    let session = Recorder::with_logical_clock().open_session(7, 1, device.clone());
    let write_number = session.write_recorded(0, &[0; BLOCK_SIZE], &Substitution::new(0)).await.unwrap();
    let block = device.read(0, BLOCK_SIZE).await.unwrap();
    assert_eq!(BlockContent::identify(7, 0, &block), BlockContent::Written(write_number));
    assert_eq!(BlockContent::identify(8, 0, &block), BlockContent::Invalid);
    assert_eq!(BlockContent::identify(7, 1, &block), BlockContent::Invalid);
    for index in 0..BLOCK_SIZE {
        let mut damaged = block.to_vec();
        damaged[index] ^= 1;
        assert_eq!(BlockContent::identify(7, 0, &damaged), BlockContent::Invalid, "index={index}");
    }
}

/// Returns the size of one zstd stream that is flushed after each record, and whose window covers them all.
fn measure_stream_size(records: &[Vec<u8>]) -> f64 {
    let mut encoder = zstd::Encoder::new(Vec::new(), 3).unwrap();
    encoder.window_log(24).unwrap();
    for record in records {
        encoder.write_all(record).and_then(|()| encoder.flush()).unwrap();
    }
    encoder.finish().unwrap().len() as f64
}

#[tokio::test]
async fn repeated_replays_compress_no_better_than_the_recording() {
    for name in BuiltInTrace::list_names(TraceRole::RealJob) {
        let commits = Trace::load(name).unwrap().group_writes_by_flush();
        let device = Arc::new(MemoryDevice::new(8 << 30));
        let session = Recorder::new().unwrap().open_session(7, 1, device.clone());
        let mut replayed = Vec::new();
        for substitution in [0, 1].map(Substitution::new) {
            for writes in &commits {
                let mut record = Vec::new();
                for write in writes {
                    session.write_recorded(write.first_block, &write.data, &substitution).await.unwrap();
                    record.extend(device.read(write.first_block * BLOCK_BYTES, write.data.len()).await.unwrap());
                }
                replayed.push(record);
            }
        }
        let recorded: Vec<Vec<u8>> =
            commits.iter().map(|writes| writes.iter().flat_map(|write| write.data.to_vec()).collect()).collect();
        let [expected, actual] = [recorded, replayed].map(|records| {
            let separate_size: f64 = records.chunks(1).map(measure_stream_size).sum();
            [separate_size, measure_stream_size(&records)].map(|size| size / records.len() as f64)
        });
        println!("{name}: bytes per record, separate and streamed: recorded {expected:.0?}, replayed {actual:.0?}");
        for (actual, expected) in actual.into_iter().zip(expected) {
            assert!((1.0..1.25).contains(&(actual / expected)), "name={name} actual={actual} expected={expected}");
        }
    }
}
