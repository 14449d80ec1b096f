//! The task that serves one virtqueue.
//!
//! A queue starts with the requests that its inflight region lists, and continues after them and those in the used ring.
//! It always drains before it stops, so only a crash or a memory fault leaves such requests. If the VMM keeps no region,
//! its guest cannot continue after either while the used ring has a gap: see [`UntrackedGap`].
//!
//! A request above `MAX_PAYLOAD_SIZE` runs in parts, and stays in the available ring until its last part starts. A stop thus
//! waits for only one part, and the next server repeats the request from its beginning.

use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use az::StrictAs;
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio_util::sync::CancellationToken;
use virtio_queue::{Queue, QueueOwnedT, QueueT};
use vm_memory::GuestMemoryMmap;
use wakedisk_block::MAX_PAYLOAD_SIZE;
use wakedisk_export::{InFlightRequests, MAX_INLINE_SIZE, MemoryBudget, spawn_task};

use crate::descriptors::Notifier;
use crate::inflight::{InflightTable, RecoveredRing};
use crate::memory_fault::{MemoryFault, RegionGuard};
use crate::request::{Disk, Failure, Operation, Request, UntrackedGap, execute_operation};

/// How long an empty queue is polled, if its last request arrived within this time. See journal/vhost.md.
const POLLING_PERIOD: Duration = Duration::from_micros(150);
/// After this time a busy queue yields to the other tasks of its thread.
const TIME_SLICE: Duration = Duration::from_micros(200);
/// The guest is notified at least once per this many requests, so that it can refill the queue meanwhile.
const BATCH_SIZE: usize = 8;

/// The memory budget of all queues of a connection, with the bytes that they hold.
pub type SharedBudget = Mutex<(MemoryBudget, usize)>;

pub struct QueueSetup {
    pub queue: Queue,
    pub memory: GuestMemoryMmap,
    pub _memory_guards: Vec<Arc<RegionGuard>>,
    /// Must be checked between reading a request and changing the disk, and before reporting a request as used.
    pub memory_fault: Arc<MemoryFault>,
    pub inflight_table: Option<InflightTable>,
    pub disk: Arc<Disk>,
    pub budget: Arc<SharedBudget>,
    /// Fails the requests in flight once the VMM has hung up.
    pub cancellation: CancellationToken,
    pub is_write_through: bool,
    pub notifier: &'static Notifier,
    pub kick: Arc<File>,
    pub call: Option<Arc<File>>,
}

struct Completion {
    sequence_number: u64,
    head_index: u16,
    request: Request,
    reserved_bytes: usize,
    is_last_part: bool,
    result: Result<Bytes, Failure>,
}

/// The progress of the next request in the available ring.
#[derive(Clone, Copy)]
struct Progress {
    completed_length: Result<usize, Failure>,
    is_part_running: bool,
}

impl Progress {
    const UNSTARTED: Self = Self { completed_length: Ok(0), is_part_running: false };
}

struct Worker {
    setup: QueueSetup,
    in_flight: InFlightRequests<Completion>,
    /// The requests that an earlier server took and did not complete, until all have started.
    recovered: Option<RecoveredRing>,
    gap: Option<UntrackedGap>,
    progress: Progress,
    /// Holds the data of inline requests while the queue is busy.
    buffer: Vec<u8>,
    has_unsignaled_completions: bool,
    /// The sequence number of the latest request taken from the available ring.
    sequence_number: u64,
    /// The highest sequence number that may be in the used ring.
    max_used_sequence_number: u64,
    /// When the queue last ran out of requests, unless one has arrived since.
    idle_since: Option<Instant>,
    is_polling_useful: bool,
}

#[derive(PartialEq)]
enum PollOutcome {
    Advanced,
    Empty,
    /// The next request must wait until one in flight completes.
    Throttled,
}

/// Serves the queue until `stop` is cancelled, then drains it. Returns the index of the next available request.
pub async fn serve_queue(setup: QueueSetup, stop: CancellationToken) -> u16 {
    let mut worker = Worker {
        setup,
        in_flight: InFlightRequests::default(),
        recovered: None,
        gap: None,
        progress: Progress::UNSTARTED,
        buffer: Vec::new(),
        has_unsignaled_completions: false,
        sequence_number: 0,
        max_used_sequence_number: 0,
        idle_since: None,
        is_polling_useful: false,
    };
    let result = async {
        worker.resume_queue().await?;
        stop.run_until_cancelled(worker.serve_requests()).await.unwrap_or(Ok(()))
    };
    if let Err(error) = result.await {
        let error = worker.setup.memory_fault.check_accesses().err().unwrap_or(error);
        tracing::warn!(%error, "stopped a virtqueue until the guest resets the device");
    }
    while let Some(completion) = worker.in_flight.wait_for_next().await {
        // The drain must continue even if the rings are corrupt.
        let _ = worker.finish_request(completion).and_then(|()| worker.signal_guest());
    }
    worker.setup.queue.next_avail()
}

impl Worker {
    /// Starts the requests that an earlier server left in flight. A stop waits for this, since a VMM may discard the
    /// inflight region of a stopped queue.
    async fn resume_queue(&mut self) -> io::Result<()> {
        let QueueSetup { queue, memory, memory_fault, inflight_table, .. } = &mut self.setup;
        if !queue.is_valid(memory) {
            return Err(io::Error::other("the rings are outside guest memory"));
        }
        let used_index = queue.used_idx(memory, Ordering::Acquire).map_err(io::Error::other)?;
        let pending_count = (queue.avail_idx(memory, Ordering::Acquire).map_err(io::Error::other)? - used_index).0;
        memory_fault.check_accesses()?;
        let head_indexes = inflight_table.as_ref().map_or(Vec::new(), |table| table.recover_requests(used_index.0));
        let recovered_count = head_indexes.len().strict_as::<u16>();
        if recovered_count > pending_count {
            let message =
                format!("the inflight region lists {recovered_count} requests, and the rings {pending_count}");
            return Err(io::Error::other(message));
        }
        queue.set_next_avail(used_index.0.wrapping_add(recovered_count));
        queue.set_next_used(used_index.0);
        if recovered_count > 0 {
            self.recovered = Some(RecoveredRing::new(queue, memory, &head_indexes)?);
        }
        while self.recovered.as_ref().is_some_and(RecoveredRing::has_requests) {
            if self.start_request()? != PollOutcome::Advanced {
                let completion = self.in_flight.wait_for_next().await;
                self.finish_request(completion.ok_or_else(|| io::Error::other("cannot read a recovered request"))?)?;
            }
        }
        self.recovered = None;
        // The previous notification may have gone to a descriptor that the VMM has since replaced.
        self.write_call()
    }

    async fn serve_requests(&mut self) -> io::Result<()> {
        // SAFETY: the `Arc` keeps the file open, and a `File` never changes its descriptor.
        let kick = unsafe { AsyncFd::register_with_interest(self.setup.kick.clone(), Interest::READABLE) }?;
        loop {
            poll_fn(|context| self.poll_time_slice(context, &kick)).await?;
            tokio::task::yield_now().await;
        }
    }

    /// Serves requests, and is ready when the time slice has ended.
    fn poll_time_slice(&mut self, context: &mut Context, kick: &AsyncFd<Arc<File>>) -> Poll<io::Result<()>> {
        let start = Instant::now();
        let mut now = start;
        self.setup.queue.disable_notification(&self.setup.memory).map_err(io::Error::other)?;
        while now - start < TIME_SLICE {
            let (progress, started_count) = self.start_batch()?;
            let in_flight_count = self.in_flight.len();
            while let Poll::Ready(Some(completion)) = self.in_flight.poll_next(context) {
                self.finish_request(completion)?;
            }
            self.signal_guest()?;

            if started_count > 0
                && let Some(idle_since) = self.idle_since.take()
            {
                self.is_polling_useful = now - idle_since < POLLING_PERIOD;
            }
            now = Instant::now();
            match progress {
                PollOutcome::Throttled if self.in_flight.len() == in_flight_count => return Poll::Pending,
                PollOutcome::Advanced | PollOutcome::Throttled => {}
                PollOutcome::Empty => {
                    let idle_time = now - *self.idle_since.get_or_insert(now);
                    if !self.is_polling_useful || idle_time >= POLLING_PERIOD {
                        ready!(self.poll_kick(context, kick))?;
                    }
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Is ready if the queue may have a new request.
    fn poll_kick(&mut self, context: &mut Context, kick: &AsyncFd<Arc<File>>) -> Poll<io::Result<()>> {
        // Every write to an eventfd is a new edge, so its counter is never read.
        while let Poll::Ready(guard) = kick.poll_read_ready(context) {
            let mut guard = guard?;
            if guard.ready().is_read_closed() {
                return Poll::Ready(Err(io::Error::other("the kick descriptor was closed")));
            }
            guard.clear_ready();
        }
        if self.setup.queue.enable_notification(&self.setup.memory).map_err(io::Error::other)? {
            return Poll::Ready(Ok(()));
        }
        self.setup.memory_fault.check_accesses()?;
        self.buffer = Vec::new();
        Poll::Pending
    }

    /// Returns the outcome of the last attempt, and the number of requests started.
    fn start_batch(&mut self) -> io::Result<(PollOutcome, usize)> {
        for started_count in 0..BATCH_SIZE {
            let progress = self.start_request()?;
            if progress != PollOutcome::Advanced {
                return Ok((progress, started_count));
            }
        }
        Ok((PollOutcome::Advanced, BATCH_SIZE))
    }

    fn start_request(&mut self) -> io::Result<PollOutcome> {
        let QueueSetup { queue, memory, memory_fault, disk, is_write_through, .. } = &mut self.setup;
        let memory = &*memory;
        let (queue, ring_memory) =
            self.recovered.as_mut().map_or((queue, memory), |ring| (&mut ring.queue, &ring.memory));
        // Only a guest that submits a descriptor twice has more requests than this.
        if self.in_flight.len() >= queue.size().into() || self.progress.is_part_running {
            return Ok(PollOutcome::Throttled);
        }
        let Some(chain) = queue.iter(ring_memory).map_err(io::Error::other)?.next() else {
            return Ok(PollOutcome::Empty);
        };
        let head_index = chain.head_index();
        self.sequence_number += 1;
        // Without a status byte, the guest could take a request that was never executed for a success.
        let mut request = Request::from_descriptors(chain, memory)
            .ok_or_else(|| io::Error::other(format!("descriptor chain {head_index} is malformed")))?;

        let part = request.decode_operation(memory, disk.device.size());
        let part = part.and_then(|operation| request.select_part(operation, self.progress.completed_length?));
        let is_last_part = part.is_ok_and(|(_, is_last)| is_last);
        let result = match part.map(|(operation, _)| operation) {
            Err(failure) => Err(failure),
            Ok(operation @ Operation::Read { offset, length: length @ ..=MAX_INLINE_SIZE }) => {
                self.buffer.resize(length, 0);
                if !disk.device.try_read(offset, &mut self.buffer) {
                    return self.start_operation(head_index, request, operation, is_last_part, None);
                }
                Ok(&self.buffer[..])
            }
            Ok(operation @ Operation::Write { offset, length: length @ ..=MAX_INLINE_SIZE }) if !*is_write_through => {
                self.buffer.resize(length, 0);
                let result = request.input.read_exact(memory, &mut self.buffer);
                memory_fault.check_accesses()?;
                if result.is_ok() && !disk.device.try_write(offset, &self.buffer) {
                    let payload = Bytes::copy_from_slice(&self.buffer);
                    return self.start_operation(head_index, request, operation, is_last_part, Some(payload));
                }
                result.map(|()| &[][..])
            }
            Ok(operation) => return self.start_operation(head_index, request, operation, is_last_part, None),
        };
        let written_length = request.complete(memory, result);
        self.progress = Progress::UNSTARTED;
        self.add_used(self.sequence_number, head_index, written_length).map(|()| PollOutcome::Advanced)
    }

    /// Starts a request that may wait, or returns it to the queue. `payload` is the data of a write, if already copied.
    fn start_operation(
        &mut self,
        head_index: u16,
        mut request: Request,
        operation: Operation,
        is_last_part: bool,
        payload: Option<Bytes>,
    ) -> io::Result<PollOutcome> {
        let reserved_bytes = operation.get_payload_length() + request.get_overhead_bytes();
        let is_admitted = self.try_reserve(reserved_bytes);
        if !is_admitted || !is_last_part {
            self.recovered.as_mut().map_or(&mut self.setup.queue, |ring| &mut ring.queue).go_to_previous_position();
        }
        if !is_admitted {
            return Ok(PollOutcome::Throttled);
        }
        self.progress =
            if is_last_part { Progress::UNSTARTED } else { Progress { is_part_running: true, ..self.progress } };
        let payload = match (payload, operation) {
            (None, Operation::Write { length, .. }) => {
                let mut data = vec![0; length];
                request.input.read_exact(&self.setup.memory, &mut data).map(|()| data.into())
            }
            (payload, _) => Ok(payload.unwrap_or_default()),
        };
        let access_result = self.setup.memory_fault.check_accesses().map_err(|_| Failure::Io);
        if let (Some(table), Ok(()), true) = (&self.setup.inflight_table, access_result, is_last_part) {
            table.record_start(head_index, self.sequence_number);
        }
        let payload = access_result.and(payload);
        let (disk, is_write_through) = (self.setup.disk.clone(), self.setup.is_write_through);
        let execution = async move {
            execute_operation(disk, operation, payload?, is_write_through).map_err(|_| Failure::Io).await
        };
        let execution = self.setup.cancellation.clone().run_until_cancelled_owned(execution);
        let execution = execution.map(|result| result.unwrap_or(Err(Failure::Io)));
        let sequence_number = self.sequence_number;
        let create_completion =
            move |result| Completion { sequence_number, head_index, request, reserved_bytes, is_last_part, result };
        self.in_flight.push(if operation.get_payload_length() <= MAX_INLINE_SIZE {
            execution.map(create_completion).boxed()
        } else {
            spawn_task(execution).map(|result| create_completion(result.unwrap_or(Err(Failure::Io)))).boxed()
        });
        Ok(PollOutcome::Advanced)
    }

    /// A queue with nothing in flight is always admitted, since no completion would wake it.
    fn try_reserve(&self, request_bytes: usize) -> bool {
        let (budget, used_bytes) = &mut *self.setup.budget.lock();
        let is_admitted = budget.try_admit(*used_bytes, request_bytes) || self.in_flight.is_empty();
        if is_admitted {
            *used_bytes += request_bytes;
            budget.set_usage(*used_bytes);
        }
        is_admitted
    }

    fn finish_request(&mut self, completion: Completion) -> io::Result<()> {
        let Completion { sequence_number, head_index, request, reserved_bytes, is_last_part, result } = completion;
        {
            let (budget, used_bytes) = &mut *self.setup.budget.lock();
            *used_bytes -= reserved_bytes;
            budget.set_usage(*used_bytes);
        }
        if !is_last_part {
            let result = result.and_then(|data| request.write_output(&self.setup.memory, &data));
            let completed_length = result.and(self.progress.completed_length).map(|length| length + MAX_PAYLOAD_SIZE);
            self.progress = Progress { completed_length, is_part_running: false };
            return Ok(());
        }
        let written_length = request.complete(&self.setup.memory, result.as_deref().map_err(|&failure| failure));
        self.add_used(sequence_number, head_index, written_length)
    }

    fn add_used(&mut self, sequence_number: u64, head_index: u16, written_length: u32) -> io::Result<()> {
        self.check_completion(sequence_number)?;
        self.has_unsignaled_completions = true;
        self.max_used_sequence_number = self.max_used_sequence_number.max(sequence_number);
        let QueueSetup { queue, memory, memory_fault, inflight_table, disk, .. } = &mut self.setup;
        let used_index = queue.next_used();
        let mut add_used = || {
            queue.add_used(memory, head_index, written_length).map_err(io::Error::other)?;
            // The entry may have gone to the memory that replaced the guest's.
            memory_fault.check_accesses()
        };
        if let Some(table) = inflight_table {
            return table.record_completion(head_index, used_index, add_used);
        }
        if !self.in_flight.is_empty() {
            self.gap.get_or_insert_with(|| UntrackedGap::new(disk.clone()));
        }
        let result = add_used();
        self.check_completion(sequence_number).and(result)?;
        self.gap.take_if(|_| self.in_flight.is_empty());
        Ok(())
    }

    /// Fails if the guest may not see the completion of the request `sequence_number`.
    fn check_completion(&self, sequence_number: u64) -> io::Result<()> {
        let fault = &self.setup.memory_fault;
        fault.check_accesses().inspect_err(|_| {
            let has_gap = self.setup.inflight_table.is_none() && sequence_number < self.max_used_sequence_number;
            fault.has_used_ring_gap.fetch_or(has_gap, Ordering::SeqCst);
        })
    }

    fn signal_guest(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_unsignaled_completions)
            && self.setup.queue.needs_notification(&self.setup.memory).map_err(io::Error::other)?
        {
            self.write_call()?;
        }
        Ok(())
    }

    fn write_call(&self) -> io::Result<()> {
        self.setup.call.as_deref().map_or(Ok(()), |call| self.setup.notifier.signal_event(call))
    }
}
