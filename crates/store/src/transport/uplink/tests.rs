//! The gate on a simulated FIFO link, with senders that have no congestion control of their own.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use az::SaturatingAs;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::gate::{Gate, Sender, SocketSample, UploadId};
use crate::Priority::{self, Background, LargeCommit, Pack, SmallCommit};
use crate::SaturatingDuration;

const STEP: Duration = Duration::from_micros(100);
const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const GIGABIT: f64 = 125e6;
const SEGMENT_SIZE: u64 = 1448;
const PACKET_SIZE: u64 = 16 << 10;

#[derive(Default)]
struct SocketState {
    acknowledged_offset: Cell<u64>,
    wait_count: Cell<u64>,
}

struct TestSender {
    socket: Rc<SocketState>,
    min_round_trip: Duration,
}

impl Sender for TestSender {
    fn read_sample(&self) -> Option<SocketSample> {
        let (acknowledged_offset, min_round_trip) = (self.socket.acknowledged_offset.get(), self.min_round_trip);
        Some(SocketSample { acknowledged_offset, unsent_bytes: 0, segment_size: SEGMENT_SIZE, min_round_trip })
    }

    fn wake_task(&mut self) {}

    fn report_wait(&self, _written_bytes: u64) {
        self.socket.wait_count.update(|count| count + 1);
    }
}

/// Sends one upload after another.
struct Client {
    priority: Priority,
    size: u64,
    pause: Duration,
    /// Whether the link drops this client's packets.
    is_cut_off: bool,
    /// The current upload, its socket and its written bytes.
    upload: Option<(UploadId, Rc<SocketState>, u64)>,
    /// When each packet is acknowledged, and its size.
    packets: VecDeque<(Instant, u64)>,
    busy_until: Instant,
    started_at: Instant,
    delivered_bytes: u64,
    max_latency: Duration,
}

/// An open loop of appends to log servers, which TCP's congestion window limits.
#[derive(Default)]
struct Appends {
    rate: f64,
    max_packet_count: usize,
    unsent_bytes: f64,
    /// When each packet is acknowledged.
    packets: VecDeque<Instant>,
    acknowledged_bytes: Arc<AtomicU64>,
}

struct Simulation {
    gate: Gate<TestSender>,
    now: Instant,
    rate: f64,
    /// What the route of one connection carries, after the link.
    connection_rate: f64,
    round_trip: Duration,
    /// Each write is delayed by up to this much.
    jitter: Duration,
    random: StdRng,
    /// A queue that other senders keep.
    foreign_delay: Duration,
    /// Acknowledgements wait until then.
    paused_until: Instant,
    poll_interval: Duration,
    polled_at: Instant,
    busy_until: Instant,
    clients: Vec<Client>,
    appends: Appends,
}

impl Simulation {
    fn new(rate: f64, round_trip: Duration) -> Self {
        let now = Instant::now();
        let (foreign_delay, jitter, clients) = Default::default();
        let appends = Appends::default();
        let (gate, poll_interval) = (Gate::new(appends.acknowledged_bytes.clone(), now), super::POLL_INTERVAL);
        Self {
            gate,
            now,
            rate,
            connection_rate: f64::INFINITY,
            round_trip,
            jitter,
            random: StdRng::seed_from_u64(0),
            foreign_delay,
            poll_interval,
            polled_at: now,
            paused_until: now,
            busy_until: now,
            clients,
            appends,
        }
    }

    /// Returns the index of the last new client.
    fn add_clients(&mut self, count: usize, priority: Priority, size: u64, pause: Duration) -> usize {
        let (started_at, max_latency) = (self.now, Duration::ZERO);
        let create_client = |_| Client {
            priority,
            size,
            pause,
            is_cut_off: false,
            upload: None,
            packets: VecDeque::new(),
            busy_until: started_at,
            started_at,
            delivered_bytes: 0,
            max_latency,
        };
        self.clients.extend((0..count).map(create_client));
        self.clients.len() - 1
    }

    /// Returns the used fraction of the link.
    fn run_for(&mut self, duration: Duration) -> f64 {
        self.clients.iter_mut().for_each(|client| (client.delivered_bytes, client.max_latency) = Default::default());
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            for client in &mut self.clients {
                while let Some((_, size)) =
                    client.packets.pop_front_if(|(time, _)| self.paused_until.max(*time) <= self.now)
                {
                    client.delivered_bytes += size;
                    client.upload.as_ref().unwrap().1.acknowledged_offset.update(|offset| offset + size);
                }
            }
            self.step_appends();
            (0..self.clients.len()).for_each(|index| self.step_client(index));
            if !self.gate.has_waiters() {
                self.polled_at = self.now;
            } else if self.now >= self.polled_at + self.poll_interval {
                self.gate.poll_sockets(self.now);
                self.polled_at = self.now;
            }
        }
        self.clients.iter().map(|client| client.delivered_bytes).sum::<u64>() as f64
            / duration.as_secs_f64()
            / self.rate
    }

    fn step_appends(&mut self) {
        let appends = &mut self.appends;
        while appends.packets.pop_front_if(|time| *time <= self.now).is_some() {
            appends.acknowledged_bytes.fetch_add(PACKET_SIZE, Relaxed);
        }
        appends.unsent_bytes += appends.rate * STEP.as_secs_f64();
        while appends.unsent_bytes >= PACKET_SIZE as f64 && appends.packets.len() < appends.max_packet_count {
            appends.unsent_bytes -= PACKET_SIZE as f64;
            self.busy_until =
                self.busy_until.max(self.now) + Duration::saturating_from_secs_f64(PACKET_SIZE as f64 / self.rate);
            appends.packets.push_back(self.busy_until + self.round_trip);
        }
    }

    fn step_client(&mut self, index: usize) {
        let (now, client) = (self.now, &mut self.clients[index]);
        if now < client.started_at {
            return;
        }
        let (id, socket, written_bytes) = client.upload.get_or_insert_with(|| {
            let socket = Rc::<SocketState>::default();
            let sender = TestSender { socket: socket.clone(), min_round_trip: self.round_trip };
            (self.gate.start_upload(sender, client.priority, client.size, now), socket, 0)
        });
        if socket.acknowledged_offset.get() == client.size {
            self.gate.finish_upload(*id);
            client.max_latency = client.max_latency.max(now - client.started_at);
            (client.upload, client.started_at) = (None, now + client.pause);
            return;
        }
        // Like a task, it writes until it must wait.
        while *written_bytes < client.size
            && let Ok(mut byte_count) = self.gate.start_write(*id, client.size - *written_bytes, now)
        {
            self.gate.finish_write(*id, byte_count, now);
            *written_bytes += byte_count;
            let delay = self.round_trip + self.foreign_delay + self.jitter.saturating_mul_f64(self.random.random());
            while byte_count > 0 && !client.is_cut_off {
                let size = byte_count.min(PACKET_SIZE);
                self.busy_until =
                    self.busy_until.max(now) + Duration::saturating_from_secs_f64(size as f64 / self.rate);
                let route_time = Duration::saturating_from_secs_f64(size as f64 / self.connection_rate);
                client.busy_until = client.busy_until.max(self.busy_until) + route_time;
                client.packets.push_back((client.busy_until + delay, size));
                byte_count -= size;
            }
        }
    }
}

/// Returns a link with 16 writers of packs, and the index of a client that sends a small commit every 20 ms.
fn create_loaded_link(rate: f64, round_trip: Duration) -> (Simulation, usize) {
    let mut simulation = Simulation::new(rate, round_trip);
    simulation.add_clients(16, Pack, 8 << 20, Duration::ZERO);
    let committer = simulation.add_clients(1, SmallCommit, 100 << 10, 20 * MILLISECOND);
    (simulation, committer)
}

#[track_caller]
fn assert_full_with_short_queue(simulation: &mut Simulation, committer: usize) {
    let (rate, round_trip) = (simulation.rate, simulation.round_trip);
    let utilization = simulation.run_for(SECOND);
    let delay = simulation.clients[committer].max_latency - round_trip;
    // At a low rate, the smallest window and the commit itself take longer than the target.
    let max_delay = 5 * MILLISECOND + round_trip / 4 + Duration::saturating_from_secs_f64(500e3 / rate);
    assert!(utilization > 0.95 && delay < max_delay, "{rate} B/s, {round_trip:?}: {utilization}, {delay:?}");
    let status = simulation.gate.get_status(simulation.now);
    assert!(status.is_full && (status.delivery_rate.unwrap() / rate - 1.0).abs() < 0.15, "{rate} B/s: {status:?}");
}

#[test]
fn keeps_any_link_full_with_a_short_queue() {
    for rate in [GIGABIT / 20.0, GIGABIT, 10.0 * GIGABIT] {
        for round_trip in [STEP, 2 * MILLISECOND, 20 * MILLISECOND] {
            let (mut simulation, committer) = create_loaded_link(rate, round_trip);
            simulation.run_for(SECOND);
            assert_full_with_short_queue(&mut simulation, committer);
        }
    }
}

#[test]
fn follows_a_link_whose_rate_changes() {
    let (mut simulation, committer) = create_loaded_link(GIGABIT, MILLISECOND);
    for factor in [1.0, 0.5, 1.0, 25.0, 1.0] {
        simulation.rate = factor * GIGABIT;
        simulation.run_for(SECOND / 2);
        assert_full_with_short_queue(&mut simulation, committer);
    }
}

#[test]
fn late_polls_cost_no_throughput() {
    let (mut simulation, _) = create_loaded_link(10.0 * GIGABIT, STEP);
    simulation.poll_interval = 8 * MILLISECOND;
    simulation.run_for(SECOND);
    assert!(simulation.run_for(SECOND) > 0.95);
}

#[test]
fn receiver_that_pauses_is_no_queue() {
    let (mut simulation, _) = create_loaded_link(10.0 * GIGABIT, STEP);
    let utilizations = Vec::from_iter((0..100).map(|_| {
        simulation.paused_until = simulation.now + 8 * MILLISECOND;
        simulation.run_for(20 * MILLISECOND)
    }));
    let utilization = utilizations[50..].iter().sum::<f64>() / 50.0;
    assert!(utilization > 0.7, "{utilization}");
}

#[test]
fn does_not_yield_to_the_queue_of_other_senders() {
    let (mut simulation, _) = create_loaded_link(GIGABIT, MILLISECOND);
    simulation.foreign_delay = 20 * MILLISECOND;
    let utilization = simulation.run_for(25 * SECOND);
    assert!(utilization > 0.7, "{utilization}");
}

#[test]
fn leaves_appends_their_part_of_a_full_link() {
    for round_trip in [MILLISECOND, 2 * MILLISECOND] {
        let (mut simulation, _) = create_loaded_link(GIGABIT, round_trip);
        // That is their rate times 5 ms.
        (simulation.appends.rate, simulation.appends.max_packet_count) = (0.6 * GIGABIT, 23);
        let utilization = simulation.run_for(10 * SECOND);
        let backlog_seconds = simulation.appends.unsent_bytes / simulation.appends.rate;
        assert!(utilization > 0.38 && backlog_seconds < 0.005, "{round_trip:?}: {utilization}, {backlog_seconds} s");
    }
}

#[test]
fn fills_a_link_that_is_faster_than_one_connection() {
    let (mut simulation, _) = create_loaded_link(GIGABIT, MILLISECOND);
    simulation.connection_rate = 0.4 * GIGABIT;
    simulation.run_for(SECOND / 2);
    let utilization = simulation.run_for(SECOND);
    assert!(utilization > 0.95, "{utilization}");
}

#[test]
fn jitter_is_no_queue_and_leaves_none_behind() {
    let (mut simulation, committer) = create_loaded_link(GIGABIT, MILLISECOND);
    simulation.jitter = 6 * MILLISECOND;
    simulation.run_for(3 * SECOND);
    let utilization = simulation.run_for(3 * SECOND);
    assert!(utilization > 0.9, "{utilization}");
    simulation.jitter = Duration::ZERO;
    simulation.run_for(10 * SECOND);
    assert_full_with_short_queue(&mut simulation, committer);
}

#[test]
fn uploads_to_an_unreachable_store_do_not_hold_the_window() {
    let (mut simulation, _) = create_loaded_link(GIGABIT, MILLISECOND);
    let index = simulation.add_clients(1, LargeCommit, 4 << 20, Duration::ZERO);
    simulation.clients[index].is_cut_off = true;
    simulation.run_for(SECOND / 5);
    assert!(simulation.run_for(SECOND) > 0.95);
}

#[test]
fn upload_whose_task_is_not_polled_does_not_hold_the_window() {
    let (mut simulation, _) = create_loaded_link(GIGABIT, MILLISECOND);
    let index = simulation.add_clients(16, LargeCommit, 4 << 20, Duration::ZERO);
    simulation.run_for(SECOND / 5);
    let resumed_at = simulation.now + 2 * SECOND;
    simulation.clients[index - 15..].iter_mut().for_each(|client| client.started_at = resumed_at);
    simulation.run_for(SECOND / 2);
    assert!(simulation.run_for(SECOND) > 0.95);
    simulation.run_for(3 * SECOND);
    assert!(simulation.clients[index].delivered_bytes > 4 << 20);
}

#[test]
fn shares_a_full_link_by_priority_and_starves_none() {
    let mut simulation = Simulation::new(GIGABIT, MILLISECOND);
    for priority in Priority::ALL {
        simulation.add_clients(4, priority, 1 << 20, Duration::ZERO);
    }
    simulation.run_for(4 * SECOND);
    let shares = Priority::ALL.map(|priority| {
        let clients = simulation.clients.iter().filter(|client| client.priority == priority);
        (clients.map(|client| client.delivered_bytes).sum::<u64>() as f64 / (4.0 * GIGABIT) * 100.0)
            .round()
            .saturating_as::<u32>()
    });
    assert!(shares[0] >= 70 && shares[1] >= 15 && shares[2] >= 4 && shares[3] >= 1, "{shares:?}");
}

#[test]
fn every_waiting_upload_reports_its_wait_and_writes_now_and_then() {
    let (mut simulation, _) = create_loaded_link(GIGABIT, MILLISECOND);
    let index = simulation.add_clients(20, Background, 64 << 20, Duration::ZERO);
    simulation.run_for(SECOND);
    simulation.run_for(3 * SECOND);
    let (client, status) = (&simulation.clients[index], simulation.gate.get_status(simulation.now));
    assert!(client.delivered_bytes > 0 && client.upload.as_ref().unwrap().1.wait_count.get() > 0);
    assert!(status.queued_bytes[Background as usize] > 1 << 30 && status.queued_bytes[LargeCommit as usize] == 0);
}

#[test]
fn link_with_spare_capacity_is_never_full() {
    let mut simulation = Simulation::new(25.0 * GIGABIT, MILLISECOND);
    simulation.add_clients(10, SmallCommit, 100 << 10, 3 * MILLISECOND);
    let index = simulation.add_clients(1, Pack, 2 << 20, 10 * MILLISECOND);
    simulation.run_for(SECOND);
    simulation.run_for(SECOND);
    assert!(simulation.clients[index].max_latency < 3 * MILLISECOND, "{:?}", simulation.clients[index].max_latency);
    assert_eq!(simulation.gate.get_status(simulation.now).full_time, Duration::ZERO);
}
