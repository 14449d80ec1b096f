//! What a server must know about its connection, in memory that outlives its process.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use rustix::fs::MemfdFlags;
use serde::{Deserialize, Serialize};
use wakedisk_export::SharedFd;

const ENCODED_SIZE: usize = 32;

/// Its encoding crosses releases. A new file has only zeros.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct State {
    /// The open file descriptions, including those that only a mapping or a loop device keeps.
    pub open_count: u64,
    /// The latest request that changed `open_count`. Only that one can have been counted without being answered.
    pub last_counted_request: u64,
    /// The size that the kernel is known to use.
    pub announced_size: u64,
    /// Whether the kernel can repeat the requests that a server has read and not answered.
    pub can_resend: bool,
    /// Whether such requests may exist.
    pub has_server: bool,
}

impl State {
    /// Whether a new server could answer every request, once the current one is gone.
    pub fn can_continue(&self) -> bool {
        self.can_resend || !self.has_server
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StateFile(SharedFd);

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
        self.0.0.read_exact_at(&mut bytes, 0)?;
        let mut input = &bytes[..];
        Ok(State {
            open_count: input.get_u64_le(),
            last_counted_request: input.get_u64_le(),
            announced_size: input.get_u64_le(),
            can_resend: input.get_u8() != 0,
            has_server: input.get_u8() != 0,
        })
    }

    /// One system call, which a signal does not split.
    pub fn write_state(&self, state: &State) {
        let mut bytes = [0; ENCODED_SIZE];
        let mut output = &mut bytes[..];
        [state.open_count, state.last_counted_request, state.announced_size]
            .into_iter()
            .for_each(|field| output.put_u64_le(field));
        output.put_slice(&[state.can_resend.into(), state.has_server.into()]);
        self.0.0.write_all_at(&bytes, 0).expect("the page is allocated");
    }
}
