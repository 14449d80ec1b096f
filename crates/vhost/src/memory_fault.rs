//! Confines a SIGBUS in guest memory to its connection.
//!
//! An access raises it if the VMM has truncated the file, or if the file's tmpfs or huge page pool is full. The handler
//! replaces the whole region with anonymous memory, so that the access completes, and sets the connection's flag.

use std::collections::BTreeMap;
use std::ffi::c_void;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, OnceLock, RwLock};
use std::{io, mem, ptr};

use tokio_util::sync::CancellationToken;
use vm_memory::GuestRegionMmap;

/// The size and owner of each region, by its address. No thread accesses guest memory while it holds this lock, and the
/// lock never allocates, so the handler can take it.
static REGIONS: RwLock<BTreeMap<usize, (usize, Arc<MemoryFault>)>> = RwLock::new(BTreeMap::new());
static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

/// Whether an access to the memory of one connection has failed.
#[derive(Default)]
pub struct MemoryFault {
    has_occurred: AtomicBool,
    /// Whether a used ring may lack a request although it has a later one. Only an inflight region could say which.
    pub has_used_ring_gap: AtomicBool,
    /// Cancelled by the first failed check, since the handler cannot wake a task.
    detection: CancellationToken,
}

impl MemoryFault {
    /// Fails if an earlier read of guest memory may have returned zeros instead of the guest's bytes.
    pub fn check_accesses(&self) -> io::Result<()> {
        fence(Ordering::Acquire);
        if !self.has_occurred.load(Ordering::SeqCst) {
            return Ok(());
        }
        self.detection.cancel();
        Err(io::Error::other("guest memory raised SIGBUS: its file was truncated, or its filesystem is full"))
    }

    pub async fn wait_for_failure(&self) -> io::Result<()> {
        self.detection.cancelled().await;
        self.check_accesses()
    }
}

/// Must outlive every access to its region.
pub struct RegionGuard(Arc<GuestRegionMmap>);

impl RegionGuard {
    pub fn new(region: Arc<GuestRegionMmap>, fault: Arc<MemoryFault>) -> Self {
        PREVIOUS_ACTION.get_or_init(install_handler);
        REGIONS.write().expect("a panic aborts the process").insert(region.as_ptr() as usize, (region.size(), fault));
        Self(region)
    }
}

impl Drop for RegionGuard {
    fn drop(&mut self) {
        REGIONS.write().expect("a panic aborts the process").remove(&(self.0.as_ptr() as usize));
    }
}

/// Returns the previous action.
fn install_handler() -> libc::sigaction {
    // SAFETY: all zeros are a valid `sigaction`, and `handle_fault` has the signature that SA_SIGINFO requires.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut previous);
        previous
    }
}

extern "C" fn handle_fault(_signal: libc::c_int, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`.
    let (code, address) = unsafe { ((*info).si_code, (*info).si_addr() as usize) };
    // A code of 0 or less means that a process sent the signal.
    if code > 0 && !replace_region(address) {
        // SAFETY: the action is null or was installed before. The repeated access raises the signal again for it.
        unsafe {
            libc::sigaction(libc::SIGBUS, PREVIOUS_ACTION.get().map_or(ptr::null(), ptr::from_ref), ptr::null_mut())
        };
    }
}

/// Returns false if no region contains `address`, or if it cannot be replaced.
fn replace_region(address: usize) -> bool {
    let Ok(regions) = REGIONS.read() else { return false };
    let region = regions.range(..=address).next_back().filter(|(start, (size, _))| address - **start < *size);
    let Some((&start, (size, fault))) = region else { return false };
    fault.has_occurred.store(true, Ordering::SeqCst);
    let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: a `RegionGuard` keeps the range mapped, and it is accessed only as volatile memory.
    unsafe {
        libc::mmap(start as *mut c_void, *size, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) != libc::MAP_FAILED
    }
}
