//! The guarantees of each request, across power loss, damage and failed I/O.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_log_protocol::{Batch, BatchRange, LogServerError, Request, Response};
use wakedisk_log_server::{GroupCommit, StorageOperation};

use crate::fixture::*;

#[test]
fn batches_of_any_size_and_order_survive_a_power_loss() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    for (number, size) in [(9, 0), (3, 1), (4, 16_367), (5, 16_368), (20, 900_000), (7, 4000)] {
        assert_eq!(fixture.run_request(writer.create_append(number, size)), Ok(Response::Done));
    }
    let restarted = fixture.restart();
    for (fixture, is_continuous) in [(&fixture, true), (&restarted, false)] {
        assert_eq!(fixture.verify_batches(writer.stream), [3, 4, 5, 7, 9, 20]);
        let fenced = fixture.fence_stream(writer.stream);
        assert_eq!(
            (fenced.incarnation, fenced.is_continuous, fenced.is_damaged),
            (writer.incarnation, is_continuous, false)
        );
    }
}

#[test]
fn restart_refuses_every_request_of_the_writer() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    assert_eq!(fixture.open_stream(1).incarnation, writer.incarnation);
    let fixture = fixture.restart();
    let open = Request::Open { stream: writer.stream };
    for request in [open, writer.create_append(1, 1), writer.create_check(), writer.create_truncate(1)] {
        assert_eq!(fixture.run_request(request), Err(LogServerError::Discontinuous));
    }
}

#[test]
fn open_after_a_deletion_has_another_incarnation() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    fixture.run_request(Request::Delete { stream: writer.stream }).unwrap();
    let fence = Request::Fence { stream: writer.stream, first_batch_number: 0 };
    assert_eq!(fixture.restart().run_request(fence), Err(LogServerError::UnknownStream));
    assert_eq!(fixture.run_request(writer.create_check()), Err(LogServerError::UnknownStream));
    assert_ne!(fixture.open_stream(1).incarnation, writer.incarnation);
    assert_eq!(fixture.run_request(writer.create_append(1, 1)), Err(LogServerError::Discontinuous));
}

#[test]
fn fence_fails_an_append_that_awaits_its_sync() {
    let fixture = Fixture::new();
    let (writer, other_writer) = (fixture.open_stream(1), fixture.open_stream(2));
    let (mut commit, mut results) = (GroupCommit::new(&fixture.journal), Vec::new());
    assert_eq!(commit.start_request(1, writer.create_append(1, 100)), None);
    assert_eq!(commit.start_request(2, other_writer.create_append(2, 100)), None);
    assert_eq!(fixture.verify_batches(writer.stream), [0; 0]);
    commit.sync_batches(|request_id, result| results.push((request_id, result)));
    assert_eq!(results, [(1, Err(LogServerError::Fenced)), (2, Ok(Response::Done))]);
    for request in [Request::Open { stream: writer.stream }, writer.create_check(), writer.create_truncate(9)] {
        assert_eq!(fixture.run_request(request), Err(LogServerError::Fenced));
    }
}

#[test]
fn segment_of_a_deleted_stream_is_not_reused_during_a_write() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    let mut commit = GroupCommit::new(&fixture.journal);
    assert_eq!(commit.start_request(1, writer.create_append(1, 100)), None);
    fixture.run_request(Request::Delete { stream: writer.stream }).unwrap();
    assert_eq!(fixture.journal.get_status().used_bytes, SEGMENT_SIZE as u64);
    commit.sync_batches(|_, result| assert_eq!(result, Err(LogServerError::UnknownStream)));
    assert_eq!(fixture.journal.get_status().used_bytes, 0);
}

#[test]
fn repeated_append_is_acknowledged_only_with_the_same_content() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    fixture.run_request(writer.create_append(1, 100)).unwrap();
    assert_eq!(fixture.run_request(writer.create_append(1, 100)), Ok(Response::Done));
    assert!(matches!(fixture.run_request(writer.create_append(1, 101)), Err(LogServerError::InvalidRequest(_))));
}

#[test]
fn failed_write_or_sync_ends_every_stream_for_good() {
    for failed_operation in [StorageOperation::Write, StorageOperation::Sync] {
        let fixture = Fixture::new();
        let (writer, other_writer) = (fixture.open_stream(1), fixture.open_stream(2));
        let mut has_failed = false;
        fixture.storage.inject_failures(move |operation| {
            operation == failed_operation && !std::mem::replace(&mut has_failed, true)
        });
        for request in [writer.create_append(1, 100), writer.create_append(1, 100), other_writer.create_check()] {
            assert_eq!(fixture.run_request(request), Err(LogServerError::Discontinuous));
        }
        let open_result = fixture.run_request(Request::Open { stream: create_stream_id(3) });
        assert!(matches!(open_result, Err(LogServerError::Unavailable(_))));
        assert!(!fixture.fence_stream(other_writer.stream).is_continuous);
    }
}

#[test]
fn stream_without_truncation_takes_only_its_own_limit() {
    let fixture = Fixture::new();
    let (dead_writer, writer) = (fixture.open_stream(1), fixture.open_stream(2));
    let mut stored_numbers = Vec::new();
    for number in 0..1000 {
        match fixture.run_request(dead_writer.create_append(number, 30_000)) {
            Ok(_) => stored_numbers.push(number),
            Err(error) => assert!(matches!(error, LogServerError::Full(cause) if cause.contains("--max-log-size"))),
        }
        fixture.run_request(writer.create_append(number, 30_000)).unwrap();
        fixture.run_request(writer.create_truncate(number.saturating_sub(10))).unwrap();
    }
    assert!((MAX_LOG_SEGMENT_COUNT..100).contains(&stored_numbers.len()), "{}", stored_numbers.len());
    let restarted = fixture.restart();
    assert_eq!(restarted.verify_batches(dead_writer.stream), stored_numbers);
    assert_eq!(restarted.verify_batches(writer.stream), Vec::from_iter(989..1000));
    assert_eq!(restarted.fence_stream(writer.stream).floor, 989);
    fixture.run_request(dead_writer.create_truncate(1000)).unwrap();
    fixture.run_request(dead_writer.create_append(1000, 30_000)).unwrap();
}

#[test]
fn full_pool_and_full_memory_are_typed_errors() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(0);
    let batch = Batch::new(1, vec![0; MAX_LOG_SEGMENT_COUNT * SEGMENT_SIZE / 8].into(), []);
    let result = fixture.run_request(Request::Append { stream: writer.stream, incarnation: writer.incarnation, batch });
    assert!(matches!(result, Err(LogServerError::Full(cause)) if cause.contains("memory")));
    (1..SEGMENT_COUNT as u128 - 2).for_each(|log_id| _ = fixture.open_stream(log_id));
    for request in [Request::Open { stream: create_stream_id(100) }, writer.create_append(1, SEGMENT_SIZE)] {
        assert!(
            matches!(fixture.run_request(request), Err(LogServerError::Full(cause)) if cause.contains("--capacity"))
        );
    }
    fixture.run_request(Request::Delete { stream: create_stream_id(1) }).unwrap();
    fixture.run_request(writer.create_append(1, 40_000)).unwrap();
}

#[test]
fn read_omits_only_the_unavailable_ranges() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    (1..4).for_each(|number| _ = fixture.run_request(writer.create_append(number, 40_000)).unwrap());
    fixture.corrupt_batch(2);
    let ranges =
        [(3, 16_000, 20_000), (2, 0, 10), (9, 0, 1), (1, 39_999, 2), (2, 20_000, 5), (1, 40_000, 0), (3, 5, 1)];
    let ranges = ranges.map(|(batch_number, offset, length)| BatchRange { batch_number, offset, length });
    let (second, third) = (create_data(2, 40_000), create_data(3, 40_000));
    let expected = [&third[16_000..36_000], &second[20_000..20_005], &third[5..6]].concat();
    assert!(fixture.read_ranges(writer.stream, ranges.into()) == (vec![1, 2, 3], expected.into()));
}

#[test]
fn empty_range_verifies_its_whole_batch() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    (1..3).for_each(|number| _ = fixture.run_request(writer.create_append(number, 40_000)).unwrap());
    fixture.storage.corrupt_byte(fixture.storage.find_bytes(&create_data(2, 40_000)[39_990..])[0]);
    let ranges = [1, 2].map(|batch_number| BatchRange { batch_number, offset: 0, length: 0 });
    assert_eq!(fixture.read_ranges(writer.stream, ranges.into()), (vec![1], Default::default()));
}

#[test]
fn damage_is_reported_unless_it_could_be_a_torn_last_write() {
    for (damaged_number, is_closed, is_reported) in [(1, false, true), (3, false, false), (3, true, true)] {
        let fixture = Fixture::new();
        let (writer, other_writer) = (fixture.open_stream(1), fixture.open_stream(2));
        (1..4).for_each(|number| _ = fixture.run_request(writer.create_append(number, 100)).unwrap());
        if is_closed {
            fixture.journal.close().unwrap();
        }
        fixture.corrupt_batch(damaged_number);
        let fixture = fixture.restart().restart();
        assert_eq!(fixture.verify_batches(writer.stream), Vec::from_iter((1..4).filter(|n| *n != damaged_number)));
        assert_eq!(fixture.fence_stream(writer.stream).is_damaged, is_reported);
        assert!(!fixture.fence_stream(other_writer.stream).is_damaged);
    }
}

#[test]
fn last_write_that_one_replay_has_found_counts_as_synced() {
    let fixture = Fixture::new();
    let writer = fixture.open_stream(1);
    fixture.run_request(writer.create_append(1, 100)).unwrap();
    let fixture = fixture.restart();
    fixture.corrupt_batch(1);
    assert!(fixture.restart().fence_stream(writer.stream).is_damaged);
}

#[test]
fn damage_to_one_copy_of_the_catalog_reverts_nothing() {
    for copy_offset in [0, SEGMENT_SIZE as u64] {
        let fixture = Fixture::new();
        let writer = fixture.open_stream(1);
        fixture.run_request(writer.create_append(1, 200_000)).unwrap();
        fixture.storage.corrupt_byte(copy_offset + 25);
        assert_eq!(fixture.restart().verify_batches(writer.stream), [1]);
        fixture.storage.corrupt_byte(SEGMENT_SIZE as u64 - copy_offset + 25);
        assert_eq!(fixture.restart().journal.get_status().stream_count, 0);
    }
}

/// Fails one random write or sync, which leaves the disk as a power loss at that moment would.
#[test]
fn power_loss_at_any_io_loses_no_acknowledged_batch_and_reports_no_damage() {
    for seed in 0..150 {
        let (fixture, mut random) = (Fixture::new(), SmallRng::seed_from_u64(seed));
        let writers = [1, 2].map(|log_id| fixture.open_stream(log_id));
        let remaining_count = Arc::new(Mutex::new(random.random_range(0..300)));
        let counter = remaining_count.clone();
        fixture.storage.inject_failures(move |_| {
            *counter.lock() -= 1;
            *counter.lock() < 0
        });
        let (mut acknowledged, mut floors) = ([BTreeSet::new(), BTreeSet::new()], [0; 2]);
        let mut commits = [(); 2].map(|()| GroupCommit::new(&fixture.journal));
        for number in (0..).take_while(|_| *remaining_count.lock() >= 0) {
            let (commit, index) = (&mut commits[random.random_range(0..2)], (number % 2) as usize);
            match random.random_range(0..10) {
                0 => {
                    floors[index] = floors[index].max(number - random.random_range(0..=number.min(40)));
                    commit.start_request(0, writers[index].create_truncate(floors[index]));
                }
                1..4 => {
                    commit.sync_batches(|id, result| _ = result.map(|_| acknowledged[(id % 2) as usize].insert(id)))
                }
                _ => {
                    _ = commit
                        .start_request(number, writers[index].create_append(number, 1 << random.random_range(0..18)))
                }
            }
        }
        let kept_share = [0.0, 0.5, 0.99][random.random_range(0..3)];
        let restarted = Fixture::open(fixture.storage.copy_after_power_loss(|| random.random_bool(kept_share)));
        for (index, writer) in writers.into_iter().enumerate() {
            let fenced = restarted.fence_stream(writer.stream);
            let stored = BTreeSet::from_iter(restarted.verify_batches(writer.stream));
            assert!(!fenced.is_damaged && fenced.floor <= floors[index], "seed={seed}");
            assert!(acknowledged[index].range(fenced.floor..).all(|number| stored.contains(number)), "seed={seed}");
        }
    }
}

#[test]
fn starts_with_one_unreadable_copy_of_the_catalog_but_not_with_two() {
    for unreadable_copies in [&[0][..], &[1], &[0, 1]] {
        let fixture = Fixture::new();
        let writer = fixture.open_stream(1);
        let (storage, mut read_numbers) = (fixture.storage.copy_after_power_loss(|| false), 0..);
        storage.inject_failures(move |operation| {
            operation == StorageOperation::Read && unreadable_copies.contains(&read_numbers.next().unwrap())
        });
        match try_open_journal(storage.clone()) {
            Ok(journal) if unreadable_copies.len() == 1 => {
                assert_eq!(Fixture { storage, journal }.fence_stream(writer.stream).incarnation, writer.incarnation);
            }
            result => assert!(result.is_err() && unreadable_copies.len() == 2, "{unreadable_copies:?}"),
        }
    }
}
