//! When a flush is acknowledged, and when its slots may be deleted.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use wakedisk_format::CommitHeader;
use wakedisk_test_support::Fault;

use super::script::*;
use crate::fixture::{Gate, Image, sleep_seconds};

/// Such an object has one large record, and no copy of a small one.
const LARGE_COMMIT: Matcher = |request| SLOT_PUT(request) && request.body_size > 1 << 20;

fn has_record(scenario: &Scenario, generation: u64) -> bool {
    let store = &scenario.cluster.store;
    store.list_keys("logs/").iter().any(|key| match CommitHeader::decode(key, &store.get_object(key).unwrap()) {
        Ok((CommitHeader::Records { entries, .. }, _)) => entries.iter().any(|entry| entry.id.generation == generation),
        _ => false,
    })
}

/// Leaves generation 1 in the head, generation 2 in slots that never land, and generation 3 in the log. A checkpoint
/// of generation 2 waits at `head_swap`, and no heartbeat lands. Also returns the image of generation 1.
pub async fn create_broken_chain(head_swap: &Gate) -> (Scenario, Image) {
    let mut scenario = Scenario::start_configured(|config| {
        (config.flush_hedge_count, config.max_record_copies, config.pack_size) = (1, 1, 16 << 20);
    })
    .await;
    scenario.write_and_flush([0]).await;
    assert!(scenario.start_checkpoint().await);
    let (first_image, slot) = (scenario.image.clone(), Gate::default());
    let steps = [hold_after(LARGE_COMMIT, 0, &slot), hold_after(HEAD_PUT, 0, head_swap), lose_requests(DESCRIPTOR_PUT)];
    set_script(&scenario.holder, steps);
    scenario.write_blocks(0..768).await;
    drop(scenario.start_checkpoint());
    slot.wait_until_reached().await;
    head_swap.wait_until_reached().await;
    scenario.write_blocks([1]).await;
    assert!(!try_flush(&scenario.disk).await, "generation 3 was acknowledged without generation 2");
    assert_eq!([2, 3].map(|generation| has_record(&scenario, generation)), [false, true]);
    (scenario, first_image)
}

#[tokio::test(start_paused = true)]
async fn neither_acknowledges_nor_recovers_a_record_after_a_gap() {
    let (mut scenario, first_image) = create_broken_chain(&Gate::default()).await;
    scenario.image = first_image;
    scenario.assert_durable().await;
}

/// With one lane, the flush could be acknowledged early only through a later slot.
#[tokio::test(start_paused = true)]
async fn leaves_no_gap_in_a_lane_whose_slot_is_undecided() {
    let mut scenario = Scenario::start_configured(|config| config.lane_count = 1).await;
    let slot = Gate::default();
    set_script(&scenario.holder, [hold_first_key(SLOT_PUT, &slot)]);
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
    slot.open();
    assert!(try_flush(&scenario.disk).await);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn seal_stops_a_flush_after_the_log_was_cleaned_up() {
    let mut scenario = Scenario::start().await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    start_forced_wake(&scenario.peer, "disk").await;
    sleep_seconds(60).await;
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
    set_script(&scenario.holder, []);
    sleep_seconds(30).await;
    assert_fenced(&scenario.disk).await;
}

#[tokio::test(start_paused = true)]
async fn sleep_repeats_a_head_swap_whose_request_was_lost() {
    let mut scenario = Scenario::start().await;
    let head_swap = Gate::default();
    set_script(&scenario.holder, [hold_after(HEAD_PUT, 0, &head_swap), lose_requests(SLOT_PUT)]);
    scenario.write_blocks([0]).await;
    tokio::join!(scenario.holder.sleep_disk("disk"), async {
        sleep_seconds(30).await;
        set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
    });
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn checkpoint_does_not_replace_the_head_of_a_new_holder() {
    // The checkpoint starts under the lease.
    let mut scenario = Scenario::start_configured(|config| config.commit_lease_duration = config.lease_duration).await;
    let head_swap = Gate::default();
    set_script(&scenario.holder, [hold_after(HEAD_PUT, 0, &head_swap), lose_requests(LOG_PUT)]);
    scenario.write_blocks([0]).await;
    let checkpoint = scenario.start_checkpoint();
    head_swap.wait_until_reached().await;
    start_forced_wake(&scenario.peer, "disk").await;
    scenario.image = scenario.peer.update_disk("disk", &Image::default(), [1]).await;
    head_swap.open();
    assert!(!checkpoint.await);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_the_slots_of_one_disk_when_another_is_checkpointed() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    scenario.holder.update_disk("other", &Image::default(), [0]).await;
    sleep_seconds(20).await;
    assert_eq!(scenario.disk.get_status().checkpoint_generation, 0);
    scenario.assert_durable().await;
}

#[tokio::test(start_paused = true)]
async fn keeps_slots_until_their_floor_is_in_an_active_descriptor() {
    let mut scenario = Scenario::start().await;
    scenario.write_and_flush([0]).await;
    set_script(&scenario.holder, [lose_requests(DESCRIPTOR_PUT)]);
    assert!(scenario.start_checkpoint().await);
    let log_keys = scenario.cluster.store.list_keys("logs/");
    sleep_seconds(20).await;
    scenario.begin_sealing().await;
    let sealing_descriptor = scenario.get_descriptor_bytes();
    set_script(&scenario.holder, []);
    sleep_seconds(20).await;
    assert_eq!(scenario.get_descriptor_bytes(), sealing_descriptor);
    for key in log_keys {
        assert!(scenario.cluster.store.get_object(&key).is_some(), "{key} was deleted");
    }
}

#[tokio::test(start_paused = true)]
async fn empty_flush_waits_for_earlier_generations() {
    let mut scenario = Scenario::start().await;
    set_script(&scenario.holder, [lose_requests(SLOT_PUT)]);
    scenario.write_blocks([0]).await;
    assert!(!try_flush(&scenario.disk).await);
    assert!(!try_flush(&scenario.disk).await, "the empty flush was acknowledged");
}

#[tokio::test(start_paused = true)]
async fn empty_flush_needs_no_write_and_is_hedged_and_resent() {
    for (flush_hedge_count, max_milliseconds) in [(4, 200), (1, 1000)] {
        let scenario = Scenario::start_configured(|config| config.flush_hedge_count = flush_hedge_count).await;
        let read = Gate::default();
        set_script(&scenario.holder, [inject_once(DESCRIPTOR_GET, Fault::LoseRequest, &read), lose_requests(LOG_PUT)]);
        let flush = tokio::time::timeout(Duration::from_millis(max_milliseconds), try_flush(&scenario.disk));
        assert_eq!(flush.await, Ok(true), "flush_hedge_count={flush_hedge_count}");
        read.wait_until_reached().await;
    }
}

#[tokio::test(start_paused = true)]
async fn empty_flush_ignores_a_read_that_began_before_it() {
    let scenario = Scenario::start_configured(|config| config.lease_duration = Duration::ZERO).await;
    let read = Gate::default();
    let delay_response = inject_once(DESCRIPTOR_GET, Fault::DelayResponse(RESPONSE_DELAY), &read);
    set_script(&scenario.holder, [delay_response, lose_requests(ANY_REQUEST)]);
    let started_at = tokio::time::Instant::now();
    let flush_after_takeover = async {
        read.wait_until_reached().await;
        start_forced_wake(&scenario.peer, "other").await;
        assert!(started_at.elapsed() < RESPONSE_DELAY, "the read's response arrived too early");
        try_flush(&scenario.other_disk).await
    };
    assert_eq!(tokio::join!(try_flush(&scenario.disk), flush_after_takeover), (true, false));
}

/// Returns the reads of the descriptor per second, at 200 empty flushes/s and once the burst is spent.
async fn measure_read_rate(has_commits: bool) -> u64 {
    const WARM_UP: Duration = Duration::from_secs(20);
    const SECONDS: u32 = 10;
    let (scenario, read_count) = (Scenario::start().await, std::sync::Arc::new(AtomicU64::new(0)));
    scenario.holder.connection.set_latency(20..60);
    let (counter, start_time) = (read_count.clone(), tokio::time::Instant::now());
    scenario.holder.connection.set_interceptor(move |request| {
        counter.fetch_add((DESCRIPTOR_GET(request) && start_time.elapsed() >= WARM_UP).into(), Relaxed);
        None
    });
    let flush_after_delay = async |delay| {
        tokio::time::sleep(delay).await;
        if has_commits {
            Image::default().write_blocks(&scenario.other_disk, [0]).await;
        }
        assert_eq!(
            tokio::join!(try_flush(&scenario.disk), async { !has_commits || try_flush(&scenario.other_disk).await }),
            (true, true)
        );
    };
    let delays = (0..).map(|index| Duration::from_millis(index * 5));
    let end = WARM_UP + Duration::from_secs(SECONDS.into());
    futures::future::join_all(delays.take_while(|delay| *delay < end).map(flush_after_delay)).await;
    read_count.load(Relaxed) / u64::from(SECONDS)
}

#[tokio::test(start_paused = true)]
async fn empty_flushes_share_a_bounded_rate_of_reads_that_commits_reduce() {
    let rates = [measure_read_rate(false).await, measure_read_rate(true).await];
    assert!((140..160).contains(&rates[0]) && rates[1] < 60, "reads per second without and with commits: {rates:?}");
}

#[tokio::test(start_paused = true)]
async fn empty_flush_ignores_a_slot_that_was_issued_before_it() {
    let mut scenario =
        Scenario::start_configured(|config| (config.lease_duration, config.lane_count) = (Duration::ZERO, 1)).await;
    let slot = Gate::default();
    // Without a lease, the last request of a commit is its read of the descriptor.
    let delay_response = inject_once(DESCRIPTOR_GET, Fault::DelayResponse(RESPONSE_DELAY), &slot);
    set_script(&scenario.holder, [delay_response, lose_requests(|request| !SLOT_PUT(request))]);
    scenario.write_blocks([0]).await;
    let flush_after_takeover = async {
        slot.wait_until_reached().await;
        start_forced_wake(&scenario.peer, "other").await;
        assert_eq!(scenario.disk.get_status().durable_generation, 0, "the slot's response arrived too early");
        try_flush(&scenario.other_disk).await
    };
    assert_eq!(tokio::join!(try_flush(&scenario.disk), flush_after_takeover), (true, false));
}

#[tokio::test(start_paused = true)]
async fn checkpoint_that_reattaches_the_disk_acknowledges_no_later_record_of_the_old_log() {
    let mut scenario = Scenario::start_configured(|config| {
        (config.flush_hedge_count, config.max_record_copies, config.pack_size) = (1, 1, 16 << 20);
        config.checkpoint_interval = Duration::from_secs(2);
    })
    .await;
    let (slot, head_swap) = (Gate::default(), Gate::default());
    let steps =
        [hold_after(LARGE_COMMIT, 0, &slot), hold_after(HEAD_PUT, 0, &head_swap), lose_requests(DESCRIPTOR_PUT)];
    set_script(&scenario.holder, steps);
    // No commit of generation 1 lands, so only the held checkpoint has it. The record of generation 2 lands.
    for blocks in [0..768, 1..2] {
        scenario.write_blocks(blocks).await;
        assert!(!try_flush(&scenario.disk).await);
        head_swap.wait_until_reached().await;
    }
    scenario.recover_log().await;
    set_script(&scenario.holder, [lose_requests(PACK_PUT)]);
    release_requests(&head_swap).await;
    let status = scenario.disk.get_status();
    assert_eq!((status.epoch, status.checkpoint_generation), (2, 1));
    assert!(!try_flush(&scenario.disk).await, "generation 2 was acknowledged by a record of epoch 1");
    scenario.holder.connection.clear_interceptor();
    sleep_seconds(30).await;
    assert!(try_flush(&scenario.disk).await);
    scenario.assert_durable().await;
}
