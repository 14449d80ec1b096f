//! What a server must know about its connection, in memory that outlives its process.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use rustix::fs::MemfdFlags;
use serde::{Deserialize, Serialize};
use wakedisk_export::SharedFd;

/// Release 0.5.0 reads and writes only this many bytes, and its mount service creates a file of this size.
const HEADER_SIZE: usize = 32;
/// A guest is refused once this many processes in a row have crashed right after resuming it.
const MAX_CRASH_COUNT: usize = 32;
const ENCODED_SIZE: usize = HEADER_SIZE + 8 * MAX_CRASH_COUNT;

/// Its encoding crosses releases. A new file has only zeros.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct State {
    /// The open file descriptions, including those that only a mapping or a loop device keeps.
    pub open_count: u64,
    /// The latest request that changed `open_count`. A server counts no other before it has answered that one.
    pub last_counted_request: u64,
    /// The size that the kernel is known to use.
    pub announced_size: u64,
    /// Whether the kernel can repeat the requests that a server has read and not answered.
    pub can_resend: bool,
    /// Whether such requests may exist.
    pub has_server: bool,
    /// The `last_counted_request` of each server that has crashed, newest first. The kernel may resend these in any order.
    crashed_requests: [u64; MAX_CRASH_COUNT],
}

impl State {
    /// Whether a new server could answer every request, once the current one is gone.
    pub fn can_continue(&self) -> bool {
        self.can_resend || !self.has_server
    }

    pub fn record_new_server(&mut self) {
        if std::mem::replace(&mut self.has_server, true) && !self.crashed_requests.contains(&self.last_counted_request)
        {
            self.crashed_requests.rotate_right(1);
            self.crashed_requests[0] = self.last_counted_request;
        }
    }

    /// Adds `difference` to `open_count`, unless a server that has crashed has done so for `request`. Ids are never reused.
    pub fn count_request(&mut self, request: u64, difference: i64) {
        if !self.crashed_requests.contains(&request) {
            self.last_counted_request = request;
            self.open_count = self.open_count.saturating_add_signed(difference);
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StateFile(SharedFd);

impl From<SharedFd> for StateFile {
    fn from(descriptor: SharedFd) -> Self {
        Self(descriptor)
    }
}

impl AsFd for StateFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.0.as_fd()
    }
}

impl StateFile {
    pub fn create() -> io::Result<Self> {
        let file = File::from(rustix::fs::memfd_create("wakedisk-file-state", MemfdFlags::CLOEXEC)?);
        // This allocates the page, so that no later write fails.
        file.write_all_at(&[0; ENCODED_SIZE], 0).map(|()| Self(SharedFd::new(file)))
    }

    pub fn read_state(&self) -> io::Result<State> {
        // Only a file in memory has seals. A read of any other could block the mount service.
        rustix::fs::fcntl_get_seals(&self.0.0)?;
        let mut bytes = [0; ENCODED_SIZE];
        if self.0.0.read_at(&mut bytes, 0)? < HEADER_SIZE {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (mut input, mut extension) = bytes.split_at(HEADER_SIZE);
        Ok(State {
            open_count: input.get_u64_le(),
            last_counted_request: input.get_u64_le(),
            announced_size: input.get_u64_le(),
            can_resend: input.get_u8() != 0,
            has_server: input.get_u8() != 0,
            crashed_requests: std::array::from_fn(|_| extension.get_u64_le()),
        })
    }

    /// One system call within one page, which a signal does not split.
    pub fn write_state(&self, state: &State) {
        let mut bytes = [0; ENCODED_SIZE];
        let (mut output, mut extension) = bytes.split_at_mut(HEADER_SIZE);
        [state.open_count, state.last_counted_request, state.announced_size]
            .into_iter()
            .for_each(|field| output.put_u64_le(field));
        output.put_slice(&[state.can_resend.into(), state.has_server.into()]);
        state.crashed_requests.into_iter().for_each(|request| extension.put_u64_le(request));
        self.0.0.write_all_at(&bytes, 0).expect("the page is allocated");
    }
}

#[test]
fn continues_the_state_of_release_0_5_0() {
    let file = StateFile::create().unwrap();
    file.0.0.set_len(HEADER_SIZE as u64).unwrap();
    file.0.0.write_all_at(&[3, 8, 4096, 0x101].map(u64::to_le_bytes).concat(), 0).unwrap();
    let mut state = file.read_state().unwrap();
    state.record_new_server();
    [10, 8].into_iter().for_each(|request| state.count_request(request, 1));
    file.write_state(&state);
    let mut header = [0; HEADER_SIZE];
    file.0.0.read_exact_at(&mut header, 0).unwrap();
    assert_eq!(
        (&header[..], file.read_state().unwrap()),
        (&[4, 10, 4096, 0x101].map(u64::to_le_bytes).concat()[..], state)
    );
}
