//! A vhost-user-blk client on libblkio, for benchmarks and tests.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::task::{Context, Poll};

use async_trait::async_trait;
use az::StrictAs;
use blkio::{Blkio, Blkioq, MemoryRegion, ReqFlags};
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};
use wakedisk_block::{BlockDevice, BlockError, Extent, SECTOR_SIZE, check_range};
use wakedisk_export::parse_socket_path;

use crate::URI_SCHEME;
use crate::config::{MAX_SEGMENT_SIZE, MAX_ZEROED_SECTOR_COUNT};

/// The number of requests in flight, each with a buffer in the shared memory.
const SLOT_COUNT: usize = 256;
const SLOT_SIZE: usize = MAX_SEGMENT_SIZE as usize;
/// A request takes three descriptors.
const QUEUE_SIZE: i32 = 1024;

/// One connection with one queue. Clones share it, and dropping the last one disconnects.
///
/// Offsets and lengths must be multiples of 512. Like a guest, the client waits without limit if the server goes away.
#[derive(Debug, Clone)]
pub struct Client {
    size: u64,
    messages: mpsc::UnboundedSender<(Command, Responder)>,
}

type Responder = oneshot::Sender<Result<Bytes, BlockError>>;

enum Command {
    Read { offset: u64, length: usize },
    Write { offset: u64, data: Bytes },
    WriteZeroes { offset: u64, length: u64 },
    Flush,
}

impl Client {
    /// Connects to `vhost-user-blk+unix:///?socket=PATH`.
    pub async fn connect(uri: &str) -> io::Result<Self> {
        let path = parse_socket_path(uri)
            .filter(|_| uri.starts_with(URI_SCHEME))
            .ok_or_else(|| io::Error::other(format!("invalid URI {uri:?}; expected {URI_SCHEME}:///?socket=PATH")))?;
        let path = path.to_string_lossy().into_owned();
        let (driver, size) = tokio::task::spawn_blocking(move || Driver::connect(&path))
            .await?
            .map_err(|error| io::Error::other(format!("cannot connect to {uri}: {error}")))?;
        let completion_event = driver.register_completion_event()?;
        let (messages, receiver) = mpsc::unbounded_channel();
        tokio::spawn(driver.run(completion_event, receiver));
        Ok(Self { size, messages })
    }

    async fn execute(&self, command: Command) -> Result<Bytes, BlockError> {
        let (responder, result) = oneshot::channel();
        // A failed send drops `responder`.
        let _ = self.messages.send((command, responder));
        result.await.unwrap_or_else(|_| Err(BlockError::Closed("the vhost-user-blk queue has failed".into())))
    }

    /// Executes a range as concurrent commands of at most `max_length` bytes, and concatenates their data.
    async fn execute_range(
        &self,
        offset: u64,
        length: u64,
        max_length: u64,
        create_command: impl Fn(u64, u64) -> Command,
    ) -> Result<Bytes, BlockError> {
        check_range(offset, length, self.size)?;
        if !(offset | length).is_multiple_of(SECTOR_SIZE) {
            return Err(BlockError::Io(format!(
                "offset {offset} and length {length} must be multiples of {SECTOR_SIZE}"
            )));
        }
        if (1..=max_length).contains(&length) {
            return self.execute(create_command(offset, length)).await;
        }
        let end = offset + length;
        let starts = (offset..end).step_by(max_length.strict_as::<usize>());
        let parts = starts.map(|start| self.execute(create_command(start, max_length.min(end - start))));
        Ok(try_join_all(parts).await?.concat().into())
    }
}

#[async_trait]
impl BlockDevice for Client {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Bytes, BlockError> {
        let create_command = |offset, length: u64| Command::Read { offset, length: length.strict_as::<usize>() };
        self.execute_range(offset, length as u64, SLOT_SIZE as u64, create_command).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), BlockError> {
        let create_command = |start: u64, length: u64| {
            let position = (start - offset).strict_as::<usize>();
            Command::Write { offset: start, data: data.slice(position..position + length.strict_as::<usize>()) }
        };
        self.execute_range(offset, data.len() as u64, SLOT_SIZE as u64, create_command).await.map(drop)
    }

    async fn write_zeroes(&self, offset: u64, length: u64) -> Result<(), BlockError> {
        let max_length = u64::from(MAX_ZEROED_SECTOR_COUNT) * SECTOR_SIZE;
        self.execute_range(offset, length, max_length, |offset, length| Command::WriteZeroes { offset, length })
            .await
            .map(drop)
    }

    async fn flush(&self) -> Result<(), BlockError> {
        self.execute(Command::Flush).await.map(drop)
    }

    /// virtio-blk cannot report holes.
    async fn get_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, BlockError> {
        check_range(offset, length, self.size).map(|()| vec![Extent { length, is_allocated: true }])
    }
}

struct Driver {
    queue: Blkioq,
    region: MemoryRegion,
    /// For each slot in use, its responder and the length of the data that it will hold.
    slots: Vec<Option<(Responder, usize)>>,
    free_slot_indexes: Vec<usize>,
    /// Owns the memory of `queue` and `region`, so it is dropped last.
    _connection: Blkio,
}

impl Driver {
    fn connect(path: &str) -> blkio::Result<(Self, u64)> {
        let mut connection = Blkio::new("virtio-blk-vhost-user")?;
        connection.set_str("path", path)?;
        connection.connect()?;
        connection.set_i32("queue-size", QUEUE_SIZE)?;
        let size = connection.get_u64("capacity")?;
        let mut queue = connection.start()?.queues.remove(0);
        queue.set_completion_fd_enabled(true);
        let region = connection.alloc_mem_region(SLOT_COUNT * SLOT_SIZE)?;
        connection.map_mem_region(&region)?;
        let slots = (0..SLOT_COUNT).map(|_| None).collect();
        Ok((Self { queue, region, slots, free_slot_indexes: (0..SLOT_COUNT).collect(), _connection: connection }, size))
    }

    fn register_completion_event(&self) -> io::Result<AsyncFd<OwnedFd>> {
        let descriptor = self.queue.get_completion_fd().ok_or_else(|| io::Error::other("the queue has no eventfd"))?;
        // SAFETY: `self.queue` keeps the descriptor open.
        let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()?;
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
    }

    async fn run(
        mut self,
        completion_event: AsyncFd<OwnedFd>,
        mut messages: mpsc::UnboundedReceiver<(Command, Responder)>,
    ) {
        if let Err(error) = poll_fn(|context| self.poll_queue(context, &completion_event, &mut messages)).await {
            tracing::warn!(%error, "the vhost-user-blk queue failed");
        }
    }

    fn poll_queue(
        &mut self,
        context: &mut Context,
        completion_event: &AsyncFd<OwnedFd>,
        messages: &mut mpsc::UnboundedReceiver<(Command, Responder)>,
    ) -> Poll<io::Result<()>> {
        while let Poll::Ready(guard) = completion_event.poll_read_ready(context) {
            guard?.clear_ready();
        }
        loop {
            while let Some(&slot_index) = self.free_slot_indexes.last()
                && let Poll::Ready(message) = messages.poll_recv(context)
            {
                let Some((command, responder)) = message else { return Poll::Ready(Ok(())) };
                self.free_slot_indexes.pop();
                self.slots[slot_index] = Some((responder, self.enqueue_command(slot_index, command)));
            }
            let mut completions = [const { MaybeUninit::uninit() }; SLOT_COUNT];
            let completion_count = self.queue.do_io(&mut completions, 0, None, None).map_err(io::Error::other)?;
            if completion_count == 0 {
                return Poll::Pending;
            }
            for completion in &completions[..completion_count] {
                // SAFETY: `do_io` initialized this many completions.
                self.complete_command(unsafe { completion.assume_init_ref() });
            }
        }
    }

    /// Returns the length of the data that the slot will hold on completion.
    fn enqueue_command(&mut self, slot_index: usize, command: Command) -> usize {
        let (buffer, flags) = (self.get_buffer(slot_index), ReqFlags::empty());
        match command {
            Command::Read { offset, length } => {
                self.queue.read(offset, buffer, length, slot_index, flags);
                return length;
            }
            Command::Write { offset, data } => {
                // SAFETY: the slot is free, and `execute_range` limits `data` to its size.
                unsafe { buffer.copy_from_nonoverlapping(data.as_ptr(), data.len()) };
                self.queue.write(offset, buffer, data.len(), slot_index, flags);
            }
            Command::WriteZeroes { offset, length } => self.queue.write_zeroes(offset, length, slot_index, flags),
            Command::Flush => self.queue.flush(slot_index, flags),
        }
        0
    }

    fn complete_command(&mut self, completion: &blkio::Completion) {
        let slot_index = completion.user_data;
        let Some((responder, length)) = self.slots[slot_index].take() else { return };
        self.free_slot_indexes.push(slot_index);
        // An error means that the caller dropped its future.
        let _ = responder.send(match completion.ret {
            // SAFETY: `length` is at most the size of the slot, which the server no longer writes.
            0 => Ok(Bytes::copy_from_slice(unsafe { std::slice::from_raw_parts(self.get_buffer(slot_index), length) })),
            negative_errno => Err(BlockError::Io(io::Error::from_raw_os_error(-negative_errno).to_string())),
        });
    }

    fn get_buffer(&self, slot_index: usize) -> *mut u8 {
        (self.region.addr + slot_index * SLOT_SIZE) as *mut u8
    }
}
