//! Interim checkpoints, which the log's checkpoint table publishes.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{Disk, EngineConfig, EngineError, RequestScope, WakeMode};
use wakedisk_format::{CommitEntry, CommitHeader, encode_object, keys};
use wakedisk_test_support::{Fault, Zones};

use super::script::*;
use crate::fixture::{Cluster, Gate, Host, Image, parse_name, sleep_seconds};
use crate::store_errors::create_corrupting_backend;

const TABLE_PUT: Matcher = |request| LOG_PUT(request) && request.key.contains("/checkpoints/");
/// So many blocks bring a disk near its memory limit, which starts an upload or a checkpoint.
const BLOCK_COUNT: u64 = 110;

/// The holder can afford a head every 2.5 s.
async fn start_scenario(configure: impl FnOnce(&mut EngineConfig)) -> Scenario {
    Scenario::start_configured(|config| {
        (config.put_budget, config.memory_limit) = (2, 1 << 20);
        configure(config);
    })
    .await
}

/// Flushes new blocks from `first_block` on, until the checkpoint of one flush was interim.
async fn flush_until_interim(host: &Host, disk: &Arc<Disk>, image: &mut Image, first_block: u64) {
    for start in (first_block..).step_by(BLOCK_COUNT.try_into().unwrap()).take(10) {
        let interim_count = host.get_metric("interim_checkpoints");
        image.write_blocks(disk, start..start + BLOCK_COUNT).await;
        assert!(try_flush(disk).await);
        while disk.get_status().checkpoint_generation < disk.get_status().generation {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        if host.get_metric("interim_checkpoints") > interim_count {
            return;
        }
    }
    panic!("no checkpoint was interim");
}

async fn create_interim(scenario: &mut Scenario, first_block: u64) {
    flush_until_interim(&scenario.holder, &scenario.disk, &mut scenario.image, first_block).await;
}

async fn create_other_interim(scenario: &Scenario) {
    flush_until_interim(&scenario.holder, &scenario.other_disk, &mut Image::default(), 0).await;
}

fn list_tables(scenario: &Scenario) -> Vec<String> {
    scenario.cluster.store.list_keys("logs/").into_iter().filter(|key| key.contains("/checkpoints/")).collect()
}

async fn wait_for_truncation(scenario: &Scenario) {
    sleep_seconds(30).await;
    let slots = scenario.cluster.store.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some());
    assert_eq!(Vec::from_iter(slots), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn recovers_from_the_table_once_the_records_are_gone() {
    for has_later_record in [false, true] {
        let mut scenario = start_scenario(|_| {}).await;
        create_interim(&mut scenario, 0).await;
        sleep_seconds(3).await;
        create_other_interim(&scenario).await;
        wait_for_truncation(&scenario).await;
        assert_eq!(list_tables(&scenario).len(), 1);
        if has_later_record {
            scenario.write_and_flush([1]).await;
        }
        scenario.holder.process.crash();
        scenario.image.assert_equal(&*start_forced_wake(&scenario.peer, "disk").await).await;
        sleep_seconds(30).await;
        assert_eq!(list_tables(&scenario), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_copied_head_from_before_the_recovery_of_its_table_entry() {
    let (mut scenario, head_key) = (start_scenario(|_| {}).await, "heads/disk/00000000");
    create_interim(&mut scenario, 0).await;
    wait_for_truncation(&scenario).await;
    let head = scenario.cluster.store.get_object(head_key);
    scenario.holder.process.crash();
    scenario.recover_log().await;
    let backup = Cluster { store: scenario.cluster.store.copy(), host_count: 100.into(), ..Cluster::default() };
    backup.store.set_object(head_key, head);
    let error = backup.start_host().await.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.err();
    assert!(matches!(&error, Some(EngineError::Damaged(cause)) if cause.contains("older than")), "error={error:?}");
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_records_and_the_previous_table_until_the_descriptor_names_the_next() {
    for lost_requests in [TABLE_PUT, DESCRIPTOR_PUT] {
        let mut scenario = start_scenario(|_| {}).await;
        create_interim(&mut scenario, 0).await;
        wait_for_truncation(&scenario).await;
        set_script(&scenario.holder, [lose_requests(lost_requests)]);
        create_interim(&mut scenario, 2000).await;
        sleep_seconds(30).await;
        scenario.assert_durable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_ignores_an_entry_that_the_head_has_passed() {
    let mut scenario = start_scenario(|_| {}).await;
    create_interim(&mut scenario, 0).await;
    create_other_interim(&scenario).await;
    wait_for_truncation(&scenario).await;
    scenario.write_and_flush([0]).await;
    assert!(scenario.start_checkpoint().await);
    wait_for_truncation(&scenario).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn reattaches_with_a_generation_whose_record_never_landed() {
    let (mut scenario, gate) = (start_scenario(|_| {}).await, Gate::default());
    create_interim(&mut scenario, 0).await;
    set_script(&scenario.holder, [hold_after(LOG_PUT, 0, &gate), hold_after(HEAD_PUT, 0, &gate)]);
    scenario.write_blocks(2000..2000 + BLOCK_COUNT).await;
    assert!(!try_flush(&scenario.disk).await);
    scenario.recover_log().await;
    release_requests(&gate).await;
    assert!(try_flush(&scenario.disk).await);
    scenario.image.assert_equal(&scenario.disk).await;
    scenario.assert_durable().await;
}

/// The head already has the generation of the spill, so nothing but the spill forbids an interim checkpoint.
#[tokio::test(start_paused = true)]
async fn spill_that_survives_a_reattachment_does_not_hide_later_writes() {
    let mut scenario =
        start_scenario(|config| (config.pack_size, config.index.spill_extent_count) = (64 << 10, 64)).await;
    let bystander = scenario.holder.create_awake_disk("bystander").await;
    let [first_swap, spill, swap, swap_retries, upload] = std::array::from_fn(|_| Gate::default());
    let start_flush = |scenario: &Scenario| {
        let disk = scenario.disk.clone();
        scenario.holder.process.run(async move { disk.flush().await })
    };

    // The checkpointer's queue becomes: the spill, the label change, and the checkpoint of the spill's flush.
    set_script(&scenario.holder, [hold_after(HEAD_PUT, 0, &first_swap)]);
    let engine = scenario.holder.engine.clone();
    scenario.write_blocks((0..96).map(|chunk| 16 * chunk)).await;
    let first_flush = start_flush(&scenario);
    first_swap.wait_until_reached().await;
    let labels = [("key".to_owned(), Some("value".to_owned()))].into();
    let label_change = tokio::spawn(RequestScope::run_request(None, async move {
        engine.update_labels(&parse_name("disk"), labels).await
    }));
    sleep_seconds(1).await;
    scenario.write_blocks((0..96).map(|chunk| 16 * chunk)).await;
    sleep_seconds(1).await;
    set_script(&scenario.holder, [hold_after(PACK_PUT, 0, &spill)]);
    first_swap.open();
    spill.wait_until_reached().await;
    let spill_flush = start_flush(&scenario);
    sleep_seconds(1).await;

    // The label change publishes the spill, but learns only of the takeover that follows, and expires.
    let lose_response = inject_once(HEAD_PUT, Fault::LoseResponse, &swap);
    set_script(
        &scenario.holder,
        [lose_response, hold_after(HEAD_PUT, 0, &swap_retries), hold_after(HEAD_GET, 0, &swap_retries)],
    );
    spill.open();
    swap.wait_until_reached().await;
    scenario.write_blocks([1]).await;
    let later_flush = start_flush(&scenario);
    sleep_seconds(1).await;
    scenario.recover_log().await;
    label_change.abort();
    let disk_packs = keys::format_packs_prefix(scenario.disk.id());
    let held_upload = upload.clone();
    scenario.holder.connection.set_interceptor(move |request| {
        (PACK_PUT(request) && request.key.starts_with(&disk_packs)).then(|| held_upload.hold_request())
    });
    swap_retries.open();
    upload.wait_until_reached().await;
    for flush in [first_flush, spill_flush, later_flush] {
        flush.await.unwrap().unwrap();
    }

    scenario.write_and_flush([0]).await;
    // Flushes of so many extents are checkpoints, which spend the budget for heads.
    for _ in 0..3 {
        Image::default().write_blocks(&bystander, (0..96).map(|chunk| 16 * chunk)).await;
        assert!(try_flush(&bystander).await);
    }
    release_requests(&upload).await;
    scenario.image.assert_equal(&scenario.disk).await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn takeover_that_finds_less_than_an_interim_checkpoint_fails_only_that_disk() {
    let mut scenario = start_scenario(|_| {}).await;
    let bystander = scenario.holder.create_awake_disk("bystander").await;
    set_script(&scenario.holder, [lose_requests(TABLE_PUT)]);
    create_interim(&mut scenario, 0).await;
    scenario.write_and_flush([1]).await;
    scenario.holder.process.pause();
    // Only the record after the interim checkpoint remains, so the takeover releases the disk with the head's generation.
    let (store, generation) = (&scenario.cluster.store, scenario.disk.get_status().generation);
    for key in store.list_keys("logs/").into_iter().filter(|key| keys::parse_slot_key(key).is_some()) {
        let (header, _) = CommitHeader::decode(&key, &store.get_object(&key).unwrap()).unwrap();
        let is_kept = |entry: &CommitEntry| (entry.id.disk_id, entry.id.generation) == (scenario.disk.id(), generation);
        if !matches!(header, CommitHeader::Records { entries, .. } if entries.iter().any(is_kept)) {
            let empty_header = CommitHeader::Records {
                mode: Default::default(),
                entries: Vec::new(),
                ends: Vec::new(),
                store_index: None,
                group_ends: Vec::new(),
            };
            store.set_object(&key, Some(encode_object(&key, &empty_header)));
        }
    }
    scenario.recover_log().await;
    scenario.holder.process.resume();
    sleep_seconds(30).await;
    let failure = scenario.disk.get_status().failure.unwrap();
    assert!(failure.contains("a takeover recovered generation"), "failure={failure}");
    Image::default().write_blocks(&bystander, [0]).await;
    assert!(!try_flush(&scenario.disk).await && try_flush(&bystander).await);
}

#[tokio::test(start_paused = true)]
async fn collection_keeps_the_packs_of_an_interim_checkpoint() {
    let mut scenario = start_scenario(|config| config.gc.is_enabled = true).await;
    create_interim(&mut scenario, 0).await;
    // These are uploaded without a flush, so GC looks for their garbage.
    for _ in 0..3 {
        Image::default().write_blocks(&scenario.disk, 5000..5000 + BLOCK_COUNT).await;
        sleep_seconds(200).await;
    }
    scenario.peer.collect_garbage().await;
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn head_of_an_idle_disk_catches_up() {
    let mut scenario = start_scenario(|config| config.checkpoint_interval = Duration::from_secs(5)).await;
    create_interim(&mut scenario, 0).await;
    let get_head_generation =
        async || scenario.peer.engine.get_disk_info(&parse_name("disk")).await.unwrap().generation;
    assert!(get_head_generation().await < scenario.disk.get_status().generation);
    sleep_seconds(120).await;
    assert_eq!(get_head_generation().await, scenario.disk.get_status().generation);
    assert_eq!(list_tables(&scenario), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_a_missing_table_or_interim_pack() {
    let mut scenario = start_scenario(|_| {}).await;
    create_interim(&mut scenario, 0).await;
    wait_for_truncation(&scenario).await;
    assert_eq!(scenario.peer.check_disks().await.problems, [""; 0]);
    let store = &scenario.cluster.store;
    for key in [store.list_keys("packs/").pop().unwrap(), list_tables(&scenario).remove(0)] {
        let bytes = store.get_object(&key);
        store.set_object(&key, None);
        assert_ne!(scenario.peer.check_disks().await.problems, [""; 0], "key={key}");
        store.set_object(&key, bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn accepted_checkpoint_of_a_lost_log_is_the_interim_one() {
    let mut scenario = start_scenario(|config| config.log_stores = Zones::list_addresses()).await;
    create_interim(&mut scenario, 0).await;
    sleep_seconds(5).await;
    scenario.holder.process.crash();
    (0..3).for_each(|zone| scenario.cluster.zones.erase_zone(zone));
    assert!(scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.is_err());
    let (report, _) = scenario.peer.engine.accept_checkpoint(&parse_name("disk"), false).await.unwrap();
    assert_eq!(report.generation, scenario.disk.get_status().generation);
    let (_, loss) = scenario.peer.engine.accept_checkpoint(&parse_name("disk"), true).await.unwrap();
    assert_eq!(loss.unwrap().known_flush_count, 0);
    scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn accepted_checkpoint_behind_a_lost_descriptor_is_the_interim_one() {
    let mut scenario = start_scenario(|_| {}).await;
    create_interim(&mut scenario, 0).await;
    sleep_seconds(5).await;
    scenario.holder.process.crash();
    scenario.cluster.store.set_object(&scenario.descriptor_key, None);
    scenario.peer.discard_flushes("disk").await;
    scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn corrupted_responses_discard_no_interim_checkpoint() {
    let mut scenario = start_scenario(|config| config.log_stores = Zones::list_addresses()).await;
    create_interim(&mut scenario, 0).await;
    sleep_seconds(5).await;
    scenario.holder.process.crash();
    (0..3).for_each(|zone| scenario.cluster.zones.erase_zone(zone));
    assert!(scenario.peer.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.is_err());
    let host = scenario.cluster.start_host_with_backend(create_corrupting_backend, |_| {}).await;
    host.engine.accept_checkpoint(&parse_name("disk"), true).await.unwrap();
    scenario.image.assert_equal(&*scenario.peer.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn log_that_fills_within_seconds_stays_below_its_limit() {
    // 40 disks fill the log every 1.3 s, and the budget pays for their packs only every 5 s.
    const LOG_SIZE_TARGET: u64 = 1 << 20;
    let cluster = Cluster::default();
    let configure = |config: &mut EngineConfig| (config.put_budget, config.log_size_target) = (20, LOG_SIZE_TARGET);
    let (host, mut disks) = (cluster.start_configured_host(configure).await, Vec::new());
    for index in 0..40 {
        disks.push((host.create_awake_disk(&format!("disk-{index}")).await, Image::default()));
    }
    let mut max_log_bytes = 0.0_f64;
    for tick_index in 0..300 {
        for (disk, image) in &mut disks {
            image.write_blocks(disk, [tick_index % 16]).await;
            let disk = disk.clone();
            tokio::spawn(async move { disk.flush().await });
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        if tick_index >= 100 {
            max_log_bytes = max_log_bytes.max(host.get_metric("log_bytes"));
        }
    }
    let factor = max_log_bytes / LOG_SIZE_TARGET as f64;
    assert!((2.0..3.25).contains(&factor), "factor={factor}");
}
