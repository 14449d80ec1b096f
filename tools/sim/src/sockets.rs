//! The sockets of a simulated host. Binding one starts a guest, and opens its session in the oracle.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use anyhow::Context;
use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use wakedisk_block::BlockDevice;
use wakedisk_engine::{AttachmentId, Disk, DiskName};
use wakedisk_host::{DetachedSocket, ExportDescription, GuestSocket, SocketOptions, Sockets};
use wakedisk_journal::Storage;

use crate::Process;
use crate::guest::Guest;
use crate::journals::Journals;
use crate::oracle::{Edit, SessionIndex, Time};
use crate::request_trace::RequestTrace;
use crate::world::{DiskRecord, World};

pub struct MemorySockets {
    world: Weak<World>,
    process: Process,
    pub journals: Arc<Journals>,
    newest_sockets: Mutex<BTreeMap<DiskName, Arc<MemorySocket>>>,
    open_edits: Mutex<Vec<Weak<OpenEdit>>>,
}

impl MemorySockets {
    pub fn new(world: Weak<World>, process: Process, journals: Arc<Journals>) -> Self {
        Self { world, process, journals, newest_sockets: Mutex::default(), open_edits: Mutex::default() }
    }

    pub fn get_socket(&self, record: &DiskRecord) -> Option<Arc<MemorySocket>> {
        self.newest_sockets.lock().get(&record.name).cloned()
    }

    /// Lets this host cut a generation of the disk until the result is dropped.
    pub fn begin_edit(&self, record: &Arc<DiskRecord>) -> Arc<OpenEdit> {
        let socket = self.get_socket(record).filter(|socket| socket.is_disk_open());
        let started_at = record.oracle.lock().advance_time();
        let edit = Arc::new(OpenEdit { record: record.clone(), started_at, socket, cut_windows: Mutex::default() });
        edit.socket.iter().for_each(|socket| edit.open_cut_window(socket));
        self.open_edits.lock().push(Arc::downgrade(&edit));
        edit
    }
}

fn open_session(world: &World, record: &DiskRecord, disk: &Disk, is_adoption: bool) -> Result<SessionIndex, String> {
    let trace = RequestTrace::get_current().ok_or("a socket was bound without a request")?;
    let (attempt, event) = trace.take_attempt().zip(trace.wake_event).ok_or("a socket was bound without a wake")?;
    let epoch = disk.get_status().epoch;
    world.recorder.record_event(event, (&record.name, "epoch", epoch));
    let mut oracle = record.oracle.lock();
    if let Some(session) = oracle.resume_session(attempt, disk.attachment_id(), is_adoption)? {
        return Ok(session);
    }
    record.attachment_ids.lock().push(disk.attachment_id());
    oracle.end_attempt(attempt, true);
    let session = oracle.open_session(attempt, disk.id(), epoch, disk.attachment_id())?;
    record.opened.notify_waiters();
    Ok(session)
}

#[async_trait]
impl Sockets for MemorySockets {
    async fn check_usable(&self) -> anyhow::Result<()> {
        Ok(())
    }

    async fn bind_socket(
        &self,
        disk: Arc<Disk>,
        device: Arc<dyn BlockDevice>,
        _: SocketOptions,
        predecessor: Option<DetachedSocket>,
    ) -> anyhow::Result<Arc<dyn GuestSocket>> {
        let world = self.world.upgrade().expect("the world outlives its tasks");
        let record = world.find_disk(disk.name()).expect("every disk has a record");
        let guest = match self.get_socket(&record).filter(|socket| Arc::ptr_eq(socket.guest.get_disk(), &disk)) {
            // A sleep closed the socket, and then expired.
            Some(previous) => previous.guest.reconnect(device, &self.process),
            None => {
                let session = world.check_result(&record, open_session(&world, &record, &disk, predecessor.is_some()));
                Guest::start(
                    world,
                    record.clone(),
                    disk,
                    device,
                    session.context("the seed has failed")?,
                    &self.process,
                )
            }
        };
        let socket = Arc::new_cyclic(|this| MemorySocket {
            this: this.clone(),
            record: record.clone(),
            guest,
            guest_lock: tokio::sync::Mutex::default(),
            closed_at: OnceLock::new(),
            is_lost: false.into(),
            is_detached: false.into(),
            is_sleep_checked: false.into(),
        });
        let edits: Vec<_> = self.open_edits.lock().iter().filter_map(Weak::upgrade).collect();
        edits.iter().filter(|edit| edit.record.name == record.name).for_each(|edit| edit.open_cut_window(&socket));
        // The guest of a replaced socket runs until its requests fail.
        self.newest_sockets.lock().insert(record.name.clone(), socket.clone());
        Ok(socket)
    }

    async fn list_journals(&self) -> anyhow::Result<Vec<AttachmentId>> {
        Ok(self.journals.list_attachments())
    }

    async fn create_journal(&self, attachment_id: AttachmentId, _: usize) -> anyhow::Result<Box<dyn Storage>> {
        let record = RequestTrace::get_current().and_then(|trace| trace.record.clone());
        Ok(self.journals.create_journal(attachment_id, record.context("a journal was created without a wake")?))
    }

    async fn open_journal(&self, attachment_id: AttachmentId, _: usize) -> anyhow::Result<Option<Box<dyn Storage>>> {
        Ok(self.journals.open_journal(attachment_id))
    }

    /// A suspension has made every write durable that the guest saw complete.
    async fn preserve_journal(&self, _: AttachmentId, description: ExportDescription, _: u64) -> anyhow::Result<()> {
        let socket = self.newest_sockets.lock()[&description.disk.parse::<DiskName>()?].clone();
        socket.is_sleep_checked.store(true, Relaxed);
        socket
            .guest
            .acknowledge_writes(*socket.closed_at.get().expect("a disk is suspended after its socket is closed"));
        Ok(())
    }

    async fn remove_journal(&self, attachment_id: AttachmentId) -> anyhow::Result<()> {
        self.journals.remove_journal(attachment_id);
        Ok(())
    }
}

pub struct MemorySocket {
    this: Weak<Self>,
    record: Arc<DiskRecord>,
    guest: Guest,
    /// Makes `close` wait for `finish_guest`.
    guest_lock: tokio::sync::Mutex<()>,
    /// When the guest had been stopped for a sleep.
    closed_at: OnceLock<Time>,
    is_lost: AtomicBool,
    /// The guest continues with another process, or with another socket of this one.
    is_detached: AtomicBool,
    is_sleep_checked: AtomicBool,
}

impl MemorySocket {
    pub fn get_attachment_id(&self) -> AttachmentId {
        self.guest.get_disk().attachment_id()
    }

    pub fn is_closed(&self) -> bool {
        self.closed_at.get().is_some()
    }

    pub fn is_detached(&self) -> bool {
        self.is_detached.load(Relaxed)
    }

    pub fn is_disk_open(&self) -> bool {
        self.guest.get_disk().get_status().failure.is_none()
    }

    /// A disk that is publishing its writes for a sleep is neither open nor closed.
    pub fn is_disk_closed(&self) -> bool {
        self.guest.get_disk().wait_until_closed().now_or_never().is_some()
    }

    pub fn is_disk_fenced(&self) -> bool {
        self.guest.get_disk().is_fenced()
    }

    /// Returns `closed_at` to the first caller only.
    fn take_close_time(&self) -> Option<Time> {
        self.closed_at.get().copied().filter(|_| !self.is_sleep_checked.swap(true, Relaxed))
    }

    pub fn check_sleep(&self, result: Result<(), &str>) {
        self.take_close_time().inspect(|closed_at| self.guest.check_sleep(*closed_at, result));
    }

    /// Stops the guest once it has made a write durable or has lost its disk.
    pub async fn finish_guest(&self) {
        let _guard = self.guest_lock.lock().await;
        if !self.is_closed() && !self.is_detached() {
            self.guest.finish().await;
        }
    }
}

#[async_trait]
impl GuestSocket for MemorySocket {
    fn uri(&self) -> &str {
        self.record.name.as_str()
    }

    fn path(&self) -> &Path {
        Path::new(self.uri())
    }

    async fn restore_file(self: Arc<Self>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn remove_file(self: Arc<Self>) -> anyhow::Result<()> {
        self.is_lost.store(true, Relaxed);
        Ok(())
    }

    async fn close(self: Arc<Self>) {
        let _guard = self.guest_lock.lock().await;
        self.guest.stop().await;
        if !self.is_lost.load(Relaxed) {
            self.closed_at.get_or_init(|| self.record.oracle.lock().open_cut_window(self.guest.get_session_index()));
            RequestTrace::get_current().inspect(|trace| trace.closed_sockets.lock().extend(self.this.upgrade()));
        }
    }

    async fn detach(&self) -> DetachedSocket {
        let _guard = self.guest_lock.lock().await;
        self.guest.stop().await;
        self.record.oracle.lock().open_cut_window(self.guest.get_session_index());
        self.is_detached.store(true, Relaxed);
        DetachedSocket::File(None)
    }
}

/// A running operation that cuts a generation if its disk is awake on its host.
pub struct OpenEdit {
    record: Arc<DiskRecord>,
    started_at: Time,
    /// The socket whose disk was open at `started_at`.
    socket: Option<Arc<MemorySocket>>,
    cut_windows: Mutex<Vec<(SessionIndex, Time)>>,
}

impl OpenEdit {
    fn open_cut_window(&self, socket: &MemorySocket) {
        let session = socket.guest.get_session_index();
        self.cut_windows.lock().push((session, self.record.oracle.lock().open_cut_window(session)));
    }

    pub fn finish(self: Arc<Self>) -> Edit {
        let socket = self.socket.as_ref().filter(|socket| socket.is_disk_open());
        let now = self.record.oracle.lock().advance_time();
        Edit { window: self.started_at..now, session: socket.map(|socket| socket.guest.get_session_index()) }
    }
}

impl Drop for OpenEdit {
    fn drop(&mut self) {
        for (session, start) in self.cut_windows.get_mut() {
            self.record.oracle.lock().close_cut_window(*session, *start);
        }
    }
}
