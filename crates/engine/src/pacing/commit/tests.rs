//! The controller at full load, in a model of the store profiles and of a link that transfers share equally.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_store::{IdleLatency, Priority, SaturatingDuration, UploadId, Windows};
use wakedisk_store_model::{Latency, RequestContext};

use super::*;

const TICK: Duration = Duration::from_micros(500);
const WARM_UP: Duration = Duration::from_secs(10);
const GIGABIT: f64 = 125e6;
const HEAD_SIZE: usize = 500;

#[derive(Clone, Copy)]
struct Scenario {
    profile: &'static str,
    disk_count: usize,
    /// `None` gives each disk one flush at a time.
    flushes_per_second: Option<f64>,
    record_size: usize,
    link_bytes_per_second: f64,
    duration: Duration,
}

const OPEN_LOOP: Scenario = Scenario {
    profile: "standard",
    disk_count: 100,
    flushes_per_second: Some(5000.0),
    record_size: 8300,
    link_bytes_per_second: f64::INFINITY,
    duration: Duration::from_secs(20),
};
const SERIAL: Scenario = Scenario { flushes_per_second: None, ..OPEN_LOOP };

struct Put {
    class: Class,
    id: UploadId,
    selection: Selection,
    sent_at: Instant,
    untransferred_bytes: f64,
    completes_at: Option<Instant>,
}

#[derive(Debug, Default)]
struct Outcome {
    mean_ms: f64,
    p50_ms: f64,
    p99_ms: f64,
    puts_per_second: f64,
    flushes_per_second: f64,
    bytes_per_second: f64,
    copied_bytes_per_second: f64,
    max_put_latency: Duration,
}

struct Model {
    scenario: Scenario,
    random: SmallRng,
    origin: Instant,
    now: Instant,
    controller: CommitController,
    windows: Windows,
    idle_latency: IdleLatency,
    pending: Vec<Candidate>,
    /// The sequence and arrival time of each disk's unacknowledged flushes.
    flushes: Vec<VecDeque<(u64, Instant)>>,
    next_sequence: u64,
    next_arrival_at: Instant,
    uncheckpointed_bytes: usize,
    waiting_packs: VecDeque<usize>,
    puts: Vec<Put>,
    latencies_ms: Vec<f64>,
    outcome: Outcome,
}

fn get_priority(class: Class, selection: &Selection) -> Priority {
    if selection.is_large { Priority::LargeCommit } else { Priority::for_class(class) }
}

fn get_conditions(windows: &Windows) -> Conditions {
    Conditions { allowance: windows.get_allowance(), throttle_factor: 1.0, is_secondary: false }
}

fn create_record(sequence: u64, byte_count: usize, now: Instant) -> Candidate {
    Candidate {
        sequence,
        byte_count,
        is_large: byte_count > LARGE_RECORD_BYTES,
        disk_bytes: 0.0,
        sends: SendHistory::new(now),
    }
}

impl Model {
    fn send_put(&mut self, class: Class, selection: Selection) {
        let untransferred_bytes = selection.byte_count as f64;
        let id = self.windows.start_upload(get_priority(class, &selection), selection.byte_count as u64, self.now);
        self.puts.push(Put { class, id, selection, sent_at: self.now, untransferred_bytes, completes_at: None });
    }

    fn send_object(&mut self, class: Class, byte_count: usize) {
        self.send_put(class, Selection { byte_count, ..Selection::default() });
    }

    fn start_flush(&mut self, disk_index: usize) {
        let (sequence, byte_count) = (self.next_sequence, self.scenario.record_size);
        // The memory limit blocks guests.
        if self.pending.len() * byte_count + self.waiting_packs.iter().sum::<usize>() < 256 << 20 {
            self.next_sequence += 1;
            self.pending.push(create_record(sequence, byte_count, self.now));
            self.flushes[disk_index].push_back((sequence, self.now));
        }
    }

    fn generate_flushes(&mut self) {
        let Some(rate) = self.scenario.flushes_per_second else {
            while let Some(disk_index) = self.flushes.iter().position(VecDeque::is_empty) {
                self.start_flush(disk_index);
            }
            return;
        };
        while self.next_arrival_at <= self.now {
            self.next_arrival_at +=
                Duration::saturating_from_secs_f64(-self.random.random_range(f64::EPSILON..1.0).ln() / rate);
            let disk_index = self.random.random_range(0..self.scenario.disk_count);
            self.start_flush(disk_index);
        }
    }

    fn send_background_puts(&mut self) {
        let microseconds = (self.now - self.origin).as_micros();
        if microseconds.is_multiple_of(1_000_000) {
            self.send_object(Class::Heartbeat, HEAD_SIZE);
        }
        let is_due = microseconds.is_multiple_of(30_000_000 / self.scenario.disk_count as u128);
        if is_due || self.uncheckpointed_bytes >= 5 << 20 {
            // Overwritten blocks are left out of the pack.
            self.waiting_packs.push_back(std::mem::take(&mut self.uncheckpointed_bytes) * 85 / 100);
        }
        if let Some(size) = self.waiting_packs.pop_front_if(|_| self.windows.may_start(Priority::Pack)) {
            self.send_object(Class::Checkpoint, size);
            self.send_object(Class::Heartbeat, HEAD_SIZE);
        }
    }

    fn transfer_bytes(&mut self, latency: Latency) {
        let mut transfers: Vec<_> = self.puts.iter_mut().filter(|put| put.completes_at.is_none()).collect();
        transfers.sort_by(|left, right| right.untransferred_bytes.total_cmp(&left.untransferred_bytes));
        let mut capacity = self.scenario.link_bytes_per_second * TICK.as_secs_f64();
        while let Some(put) = transfers.pop() {
            let share = put.untransferred_bytes.min(capacity / (transfers.len() + 1) as f64);
            capacity -= share;
            put.untransferred_bytes -= share;
            if put.untransferred_bytes == 0.0 {
                let (body_size, start_time) = (put.selection.byte_count, put.sent_at - self.origin);
                let request = RequestContext { body_size, start_time, ..RequestContext::default() };
                let remaining_time = latency.draw_remaining_time(&request, self.now - put.sent_at, &mut self.random);
                put.completes_at = Some(self.now + remaining_time);
            }
        }
    }

    fn complete_puts(&mut self) {
        let (now, seconds, mut samples) = (self.now, self.scenario.duration.as_secs_f64(), Vec::new());
        let completed = self.puts.extract_if(.., |put| put.completes_at.is_some_and(|time| time <= now));
        for Put { class, id, selection, sent_at, .. } in completed {
            let (priority, Selection { mut sequences, byte_count, .. }) = (get_priority(class, &selection), selection);
            let sample = PutSample {
                class,
                priority,
                byte_count: byte_count as u64,
                sent_at,
                latency: now - sent_at,
                is_gate_full: false,
            };
            self.windows.record_put(&mut self.idle_latency, &sample);
            self.windows.finish_upload(id);
            samples.push(sample);
            self.outcome.puts_per_second += 1.0 / seconds;
            self.outcome.bytes_per_second += byte_count as f64 / seconds;
            self.outcome.max_put_latency = self.outcome.max_put_latency.max(now - sent_at);
            if class != Class::Commit {
                continue;
            }
            sequences.sort_unstable();
            let is_landed = |record: &mut Candidate| sequences.binary_search(&record.sequence).is_ok();
            let landed_count = self.pending.extract_if(.., is_landed).count();
            self.uncheckpointed_bytes += landed_count * self.scenario.record_size;
            self.controller.record_completion(landed_count, self.pending.len(), sent_at, now);
            let is_durable = |sequence| self.pending.binary_search_by_key(&sequence, |record| record.sequence).is_err();
            for flushes in &mut self.flushes {
                while let Some((_, arrived_at)) = flushes.pop_front_if(|(sequence, _)| is_durable(*sequence)) {
                    self.latencies_ms.push((now - arrived_at).as_secs_f64() * 1e3);
                }
            }
        }
        self.controller.advance_time(now, &samples, get_conditions(&self.windows));
    }

    /// Plans with the new records that fit into the allowance, and all sent ones.
    fn plan_commit(&mut self) -> Plan {
        let conditions = get_conditions(&self.windows);
        self.controller.advance_time(self.now, &[], conditions);
        let mut free_bytes = self.controller.get_new_byte_limit().min(MAX_NEW_BYTES);
        let is_listed = |record: &Candidate| {
            let has_room = free_bytes > 0;
            free_bytes = free_bytes.saturating_sub(if record.sends.count == 0 { record.byte_count } else { 0 });
            has_room || record.sends.count > 0
        };
        self.controller.plan_commit(&self.pending.iter().copied().filter(is_listed).collect::<Vec<_>>())
    }

    fn send_commits(&mut self, lane_count: usize) {
        while self.puts.iter().filter(|put| put.class == Class::Commit).count() < lane_count
            && self.controller.get_request_time(1.0) <= self.now
            && let Plan::Send(selection) = self.plan_commit()
        {
            for sequence in &selection.sequences {
                let index = self.pending.binary_search_by_key(sequence, |record| record.sequence).unwrap();
                let record = &mut self.pending[index];
                let copied_bytes = record.byte_count * record.sends.count.min(1);
                self.outcome.copied_bytes_per_second += copied_bytes as f64 / self.scenario.duration.as_secs_f64();
                record.sends.record_send(self.now);
            }
            self.send_put(Class::Commit, selection);
        }
    }
}

fn simulate_host(scenario: Scenario) -> Outcome {
    let (origin, config, latency) = (Instant::now(), EngineConfig::default(), scenario.profile.parse().unwrap());
    let mut model = Model {
        scenario,
        random: SmallRng::seed_from_u64(1),
        origin,
        now: origin,
        controller: CommitController::new(&config, origin),
        windows: Windows::new(origin),
        idle_latency: IdleLatency::default(),
        pending: Vec::new(),
        flushes: vec![VecDeque::new(); scenario.disk_count],
        next_sequence: 0,
        next_arrival_at: origin,
        uncheckpointed_bytes: 0,
        waiting_packs: VecDeque::new(),
        puts: Vec::new(),
        latencies_ms: Vec::new(),
        outcome: Outcome::default(),
    };
    // Each wake swaps a head.
    (0..scenario.disk_count).for_each(|_| model.send_object(Class::Control, HEAD_SIZE));
    for end in [origin + WARM_UP, origin + WARM_UP + scenario.duration] {
        (model.latencies_ms, model.outcome) = Default::default();
        while model.now < end {
            model.now += TICK;
            model.generate_flushes();
            model.complete_puts();
            model.send_commits(config.lane_count);
            model.send_background_puts();
            model.transfer_bytes(latency);
        }
    }
    let Model { mut latencies_ms, outcome, .. } = model;
    latencies_ms.sort_unstable_by(f64::total_cmp);
    let count = latencies_ms.len();
    Outcome {
        mean_ms: latencies_ms.iter().sum::<f64>() / count as f64,
        p50_ms: latencies_ms[count / 2],
        p99_ms: latencies_ms[count * 99 / 100],
        flushes_per_second: count as f64 / scenario.duration.as_secs_f64(),
        ..outcome
    }
}

/// The expected values are the lowest means that any fixed object size and hedge count reach in an independent model.
#[test]
fn stays_near_the_best_fixed_policy_on_every_profile() {
    let duration = Duration::from_secs(10);
    for (profile, best_open_loop_ms, best_serial_ms) in [
        ("standard", 76.4, 56.5),
        ("lognormal", 47.2, 38.0),
        ("steady", 116.1, 110.9),
        ("s3", 54.2, 45.1),
        ("s3-correlated", 53.1, 48.4),
    ] {
        let open_loop = simulate_host(Scenario { profile, duration, record_size: 2075, ..OPEN_LOOP });
        let serial = simulate_host(Scenario { profile, duration, ..SERIAL });
        for (outcome, best_ms) in [(open_loop, best_open_loop_ms), (serial, best_serial_ms)] {
            assert!(outcome.mean_ms <= 1.2 * best_ms && outcome.puts_per_second <= 115.0, "{profile}: {outcome:?}");
        }
    }
}

#[test]
fn hedges_a_single_disk_according_to_the_spread_of_latencies() {
    for (profile, expected_puts) in [("steady", 1.0..1.2), ("s3", 1.8..2.2), ("standard", 3.8..4.2)] {
        let outcome = simulate_host(Scenario { profile, disk_count: 1, ..SERIAL });
        let puts_per_flush = outcome.puts_per_second / outcome.flushes_per_second;
        assert!(expected_puts.contains(&puts_per_flush), "{profile}: {outcome:?}");
    }
}

#[test]
fn sends_only_the_copies_that_the_link_has_capacity_for() {
    let slow = simulate_host(Scenario { link_bytes_per_second: GIGABIT, ..OPEN_LOOP });
    let fast = simulate_host(Scenario { link_bytes_per_second: 10.0 * GIGABIT, ..OPEN_LOOP });
    assert!(slow.p99_ms <= 230.0 && fast.p50_ms <= 100.0, "slow={slow:?} fast={fast:?}");
}

#[test]
fn fills_an_overloaded_link_with_first_sends() {
    for link_bytes_per_second in [GIGABIT, GIGABIT / 10.0] {
        let load = Scenario { flushes_per_second: Some(1000.0), record_size: 256 << 10, ..OPEN_LOOP };
        let outcome = simulate_host(Scenario { link_bytes_per_second, ..load });
        let first_send_share = (outcome.bytes_per_second - outcome.copied_bytes_per_second) / link_bytes_per_second;
        // A PUT of 4 MiB times out after 8 s.
        assert!(first_send_share >= 0.85 && outcome.max_put_latency < Duration::from_secs(8), "{outcome:?}");
    }
}

/// Queues records of `sizes` after an idle second. Returns the objects that are sent at once, and then after `delay`.
fn list_objects(sizes: &[usize], flush_hedge_count: usize, delay: Duration) -> Vec<Vec<u64>> {
    let config = EngineConfig { commit_size_target: 250, flush_hedge_count, ..EngineConfig::default() };
    let mut controller = CommitController::new(&config, Instant::now());
    let (start, mut objects) = (controller.now + Duration::from_secs(1), Vec::new());
    let mut records: Vec<_> = (0..).zip(sizes).map(|(sequence, size)| create_record(sequence, *size, start)).collect();
    let mut conditions = get_conditions(&Windows::new(start));
    conditions.allowance.copy_bytes = 20_000;
    for now in [start, start + delay] {
        controller.advance_time(now, &[], conditions);
        while let Plan::Send(Selection { sequences, .. }) = controller.plan_commit(&records) {
            let selected = records.iter_mut().filter(|record| sequences.contains(&record.sequence));
            selected.for_each(|record| record.sends.record_send(now));
            objects.push(sequences);
        }
    }
    objects
}

#[test]
fn sends_larger_groups_up_to_twice_as_often() {
    assert_eq!([1, 2, 3, 5, 20].map(|count| list_objects(&vec![10; count], 3, Duration::ZERO).len()), [3, 3, 4, 5, 6]);
}

#[test]
fn hedges_a_large_record_after_the_small_ones_and_only_with_unused_byte_budget() {
    assert_eq!(list_objects(&[500, 10], 2, Duration::ZERO), [vec![0, 1], vec![1], vec![1, 0]]);
    assert_eq!(list_objects(&[50_000, 10], 2, Duration::ZERO), [vec![0, 1], vec![1]]);
}

#[test]
fn resends_an_overdue_record_whatever_the_limits_on_copies() {
    assert_eq!([MIN_RESEND_DELAY / 2, 2 * MIN_RESEND_DELAY].map(|delay| list_objects(&[500], 1, delay).len()), [1, 2]);
}

#[test]
fn gives_large_records_an_object_of_their_own() {
    let size = LARGE_RECORD_BYTES + 1;
    assert_eq!(list_objects(&[10, size, 10, size], 1, Duration::ZERO)[..2], [vec![1, 3], vec![0, 2]]);
}

#[test]
fn fewer_requests_can_still_fill_the_window() {
    let (now, latency) = (Instant::now(), Duration::from_millis(100));
    let (class, priority) = (Class::Control, Priority::LargeCommit);
    let sample = PutSample { class, priority, byte_count: 0, sent_at: now, latency, is_gate_full: false };
    let limits = [1.0, 10.0].map(|throttle_factor| {
        let mut controller = CommitController::new(&EngineConfig::default(), now);
        let allowance = Allowance { small_bytes: 8_000_000, small_window: 8e6, ..Allowance::default() };
        controller.advance_time(now, &[sample], Conditions { allowance, throttle_factor, is_secondary: false });
        controller.get_new_byte_limit() / 1_000_000
    });
    assert_eq!(limits, [1, 8]);
}

#[test]
fn copies_the_records_of_the_lightest_disks_while_the_store_throttles() {
    let selections = [1.0, 4.0].map(|throttle_factor| {
        let now = Instant::now();
        let mut controller = CommitController::new(&EngineConfig::default(), now);
        // The link has no room for copies.
        controller.advance_time(
            now,
            &[],
            Conditions { allowance: Allowance::default(), throttle_factor, is_secondary: false },
        );
        let mut records = vec![create_record(3, 1000, now)];
        for (sequence, disk_bytes) in [(0, 5e6), (1, 5e4), (2, 5e5)] {
            let sends = SendHistory { count: 1, ..SendHistory::new(now) };
            records.push(Candidate { disk_bytes, sends, ..create_record(sequence, 100, now) });
        }
        controller.select_records(&records).0.sequences
    });
    assert_eq!(selections, [vec![3], vec![3, 1]]);
}

#[test]
fn resends_one_object_at_a_time_into_a_full_window() {
    let start = Instant::now();
    let (mut controller, now) = (CommitController::new(&EngineConfig::default(), start), start + 2 * MIN_RESEND_DELAY);
    let conditions = Conditions { allowance: Allowance::default(), throttle_factor: 1.0, is_secondary: false };
    controller.advance_time(now, &[], conditions);
    let records =
        [Candidate { sends: SendHistory { count: 1, ..SendHistory::new(start) }, ..create_record(0, 100, start) }];
    assert_eq!([(); 2].map(|()| matches!(controller.plan_commit(&records), Plan::Send(_))), [true, false]);
}
