use std::time::Duration;

use futures::FutureExt;

use super::*;
use crate::SaturatingDuration;
use crate::{Class, UploadScheduler};

const PACK_BYTES: u64 = 16 << 20;
const SMALL_LATENCY: Duration = Duration::from_millis(100);
/// That of a pack on an idle link.
const PACK_LATENCY: Duration = Duration::from_millis(268);

struct Host {
    windows: Windows,
    store: IdleLatency,
    now: Instant,
}

impl Host {
    fn new() -> Self {
        let now = Instant::now();
        let mut host = Self { windows: Windows::new(now), store: IdleLatency::default(), now };
        host.upload_together(Priority::SmallCommit, 1000, 16, SMALL_LATENCY);
        host
    }

    fn upload_together(&mut self, priority: Priority, byte_count: u64, count: usize, latency: Duration) {
        let ids: Vec<_> = (0..count).map(|_| self.windows.start_upload(priority, byte_count, self.now)).collect();
        let sample =
            PutSample { class: Class::Stream, priority, byte_count, sent_at: self.now, latency, is_gate_full: false };
        self.now += latency;
        for id in ids {
            self.windows.record_put(&mut self.store, &sample);
            self.windows.finish_upload(id);
        }
    }

    /// Returns how many packs may start now.
    fn count_admitted(&mut self, priority: Priority) -> usize {
        let mut ids = Vec::new();
        while self.windows.may_start(priority) {
            ids.push(self.windows.start_upload(priority, PACK_BYTES, self.now));
        }
        ids.iter().for_each(|id| self.windows.finish_upload(*id));
        ids.len()
    }

    /// Uploads all packs that are admitted, ten times, and returns the last count.
    fn upload_packs(&mut self, link_bytes_per_second: f64) -> usize {
        for _ in 0..10 {
            let count = self.count_admitted(Priority::Pack).min(64);
            let link_time =
                Duration::saturating_from_secs_f64(count as f64 * PACK_BYTES as f64 / link_bytes_per_second);
            self.upload_together(Priority::Pack, PACK_BYTES, count, PACK_LATENCY.max(SMALL_LATENCY + link_time));
        }
        self.count_admitted(Priority::Pack)
    }
}

#[test]
fn limits_packs_only_on_a_slow_link_and_opens_again() {
    let mut host = Host::new();
    assert!(host.upload_packs(1e10) >= 64 && !host.windows.is_link_full());
    let count = host.upload_packs(125e6);
    assert!((2..=6).contains(&count) && host.windows.is_link_full(), "count={count}");
    host.upload_packs(1e10);
    assert!(host.upload_packs(1e10) >= 64 && !host.windows.is_link_full());
}

#[test]
fn gives_background_uploads_a_small_share_of_a_full_link() {
    let mut host = Host::new();
    host.upload_packs(125e6);
    let mut background_count = 0;
    for _ in 0..50 {
        let _running = host.windows.start_upload(Priority::LargeCommit, 1, host.now);
        background_count += host.count_admitted(Priority::Background);
        host.upload_together(Priority::Pack, PACK_BYTES, 4, 3 * PACK_LATENCY);
    }
    assert!((5..=11).contains(&background_count), "background_count={background_count} beside 200 packs");
}

#[test]
fn stops_counting_an_upload_that_later_ones_have_overtaken() {
    let mut host = Host::new();
    host.windows.start_upload(Priority::Pack, PACK_BYTES, host.now);
    let unanswered_bytes = [(); 4].map(|()| {
        host.upload_together(Priority::Pack, PACK_BYTES, 1, PACK_LATENCY);
        host.windows.get_unanswered_bytes(Priority::Pack)
    });
    assert_eq!((unanswered_bytes[0], unanswered_bytes[3]), (PACK_BYTES, 0));
}

#[test]
fn does_not_take_a_store_that_became_slower_for_a_full_link() {
    let mut host = Host::new();
    for _ in 0..20 {
        host.upload_together(Priority::SmallCommit, 1000, 1, 10 * SMALL_LATENCY);
        host.upload_together(Priority::SmallCommit, 1 << 20, 8, 10 * SMALL_LATENCY);
    }
    assert!(!host.windows.is_link_full() && host.windows.get_window(Priority::SmallCommit) >= 32.0 * MIB);
}

#[test]
fn admits_an_upload_of_any_size_and_then_alternates_between_owners() {
    let uploads = UploadScheduler::new();
    let start_waiting = |owner| {
        let mut waiter = Box::pin(uploads.acquire_permit(Priority::Pack, owner, 1 << 30));
        assert!((&mut waiter).now_or_never().is_none(), "owner={owner}");
        waiter
    };
    let mut running = uploads.acquire_permit(Priority::Pack, 1, 1 << 30).now_or_never().unwrap();
    let [first, backlog, cancelled, other] = [1, 1, 2, 3].map(start_waiting);
    drop(cancelled);
    for waiter in [first, other, backlog] {
        assert_eq!(uploads.get_queue_status(Priority::Pack).unanswered_bytes, 1 << 30);
        drop(running);
        running = waiter.now_or_never().unwrap();
    }
    drop(running);
    let status = uploads.get_queue_status(Priority::Pack);
    assert_eq!((status.unanswered_bytes, status.waiting_bytes), (0, 0));
}

#[test]
fn waiting_sleeps_do_not_keep_large_records_out_of_their_window() {
    let uploads = UploadScheduler::new();
    let acquire_permit = || Box::pin(uploads.acquire_permit(Priority::for_class(Class::Control), 1, 1 << 30));
    let _running = acquire_permit().now_or_never().unwrap();
    assert_eq!(uploads.get_allowance().large_bytes, 0);
    let mut waiter = acquire_permit();
    assert!((&mut waiter).now_or_never().is_none());
    assert!(uploads.get_allowance().large_bytes > 0);
}

#[test]
fn one_slow_burst_does_not_overload_the_link() {
    let mut host = Host::new();
    host.upload_together(Priority::Pack, PACK_BYTES, 2, 4 * PACK_LATENCY);
    assert!(host.windows.full_at.is_some() && !host.windows.is_link_full());
    assert_eq!(host.windows.get_allowance().link_capacity, None);
    host.upload_packs(125e6);
    let capacity = host.windows.get_allowance().link_capacity.unwrap();
    assert!((60e6..250e6).contains(&capacity), "capacity={capacity}");
}

#[test]
fn admits_few_downloads_of_gc_after_the_gate_was_full() {
    let uploads = UploadScheduler::new();
    let count_admitted = |class: Class| {
        let acquire_permit = |_| uploads.acquire_download_permit(class.into(), 1 << 20).now_or_never();
        (0..32).map_while(acquire_permit).collect::<Vec<_>>().len()
    };
    assert_eq!(count_admitted(Class::Gc), 32);
    let mut host = Host::new();
    let (class, priority, latency) = (Class::Commit, Priority::SmallCommit, SMALL_LATENCY);
    let sample = PutSample { class, priority, byte_count: 1000, sent_at: host.now, latency, is_gate_full: true };
    host.windows.record_put(&mut host.store, &sample);
    uploads.state.lock().windows = host.windows;
    assert_eq!([Class::Gc, Class::DemandRead].map(count_admitted), [4, 32]);
}

#[test]
fn simultaneous_puts_do_not_distort_the_idle_latency() {
    let (mut store, sent_at) = (IdleLatency::default(), Instant::now());
    // They complete in order of latency. The mean is 40 ms.
    for milliseconds in [20; 80].into_iter().chain([120; 20]) {
        let (class, priority, latency) = (Class::Control, Priority::LargeCommit, Duration::from_millis(milliseconds));
        store.record_put(&PutSample { class, priority, byte_count: 0, sent_at, latency, is_gate_full: false }, true);
    }
    let latency = store.estimate_latency(0).unwrap();
    assert!((0.035..0.045).contains(&latency), "latency={latency}");
}

#[test]
fn refused_puts_keep_their_share_of_the_window() {
    let measure_window = |refusal_count| {
        let mut host = Host::new();
        for _ in 0..20 {
            let (class, priority, latency) = (Class::Commit, Priority::SmallCommit, 2 * SMALL_LATENCY);
            let sample =
                PutSample { class, priority, byte_count: 1 << 20, sent_at: host.now, latency, is_gate_full: true };
            host.now += latency;
            (0..refusal_count).for_each(|_| host.windows.record_refusal(&host.store, &sample));
            (0..8).for_each(|_| host.windows.record_put(&mut host.store, &sample));
        }
        host.windows.get_window(Priority::SmallCommit)
    };
    assert!(measure_window(8) > 1.6 * measure_window(0));
}

#[test]
fn late_upload_does_not_reopen_a_window_that_has_drained() {
    let mut host = Host::new();
    host.windows.gate_full_at = Some(host.now);
    host.windows.full_at = Some(host.now);
    host.upload_together(Priority::LargeCommit, 1 << 20, 32, 30 * SMALL_LATENCY);
    host.upload_together(Priority::LargeCommit, 100 << 10, 1, 30 * SMALL_LATENCY);
    assert!(host.windows.get_window(Priority::LargeCommit) < 4.0 * MIB);
}

#[test]
fn queueing_delay_is_not_negative_after_a_pause_with_a_full_window() {
    let mut host = Host::new();
    host.upload_packs(125e6);
    assert!(host.windows.get_queueing_delay(Priority::Pack) > 0.0);
    host.windows.start_upload(Priority::Pack, 16 * PACK_BYTES, host.now);
    host.now += Duration::from_secs(14);
    host.upload_together(Priority::Pack, PACK_BYTES, 1, SMALL_LATENCY);
    assert!(host.windows.flows[Priority::Pack as usize].is_queued);
    assert_eq!(host.windows.get_queueing_delay(Priority::Pack), 0.0);
}

#[test]
fn lagging_compaction_gets_as_many_bytes_in_flight_as_packs() {
    let mut host = Host::new();
    host.upload_packs(125e6);
    (0..8).for_each(|_| _ = host.windows.start_upload(Priority::Pack, PACK_BYTES, host.now));
    assert!(host.count_admitted(Priority::Background) <= 1);
    host.windows.set_compaction_lag(0.1);
    assert_eq!(host.count_admitted(Priority::Background), 8);
}
