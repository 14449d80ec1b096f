//! Refuses a new vhost-user guest whose memory could exceed the daemon's cgroup limit.
//!
//! Linux charges a page of shared memory to the process that touches it first, which for the buffer of a read is the daemon.

use std::fs;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::config::DaemonConfig;

/// For the page cache, guests' requests and the process itself.
const OTHER_MEMORY_BYTES: u64 = 512 << 20;
/// A VMM that has populated its guest's memory may also share small regions, such as those of firmware.
const MAX_IGNORED_BYTES: u64 = 32 << 20;
const CGROUP_DIRECTORY: &str = "/sys/fs/cgroup";
/// cgroup v1 shows the absence of a limit as a number above this.
const MAX_LIMIT: u64 = 1 << 62;

#[derive(Default)]
pub struct GuestMemoryBudget {
    /// What the daemon itself needs of its limit.
    reserved_bytes: u64,
    claimed_bytes: Mutex<u64>,
}

/// The memory of one export's guest that the daemon may be charged for.
#[derive(Default)]
pub struct GuestMemoryClaim {
    budget: Arc<GuestMemoryBudget>,
    byte_count: AtomicU64,
}

impl GuestMemoryBudget {
    pub fn new(config: &DaemonConfig) -> Arc<Self> {
        let sizes = [config.engine.memory_limit, config.engine.memory_limit, config.journal_size, OTHER_MEMORY_BYTES];
        Arc::new(Self { reserved_bytes: sizes.into_iter().fold(0, u64::saturating_add), ..Self::default() })
    }

    pub fn create_claim(self: &Arc<Self>) -> GuestMemoryClaim {
        GuestMemoryClaim { budget: self.clone(), byte_count: AtomicU64::new(0) }
    }
}

impl GuestMemoryClaim {
    /// Only a guest that `is_new` is refused, since no other could continue afterwards.
    pub fn admit_memory(&self, vmm_pid: u32, unallocated_bytes: u64, is_new: bool) -> Result<(), String> {
        let read_cgroups = |process: &str| fs::read_to_string(format!("/proc/{process}/cgroup")).unwrap_or_default();
        let find_limit =
            || find_limit(CGROUP_DIRECTORY.as_ref(), &read_cgroups("self"), &read_cgroups(&vmm_pid.to_string()));
        let Some(limit) = (unallocated_bytes > MAX_IGNORED_BYTES).then(find_limit).flatten() else { return Ok(()) };
        self.claim_bytes(unallocated_bytes, is_new.then_some(limit))
    }

    /// A claim never shrinks, since the pages that the daemon has touched are no longer unallocated.
    fn claim_bytes(&self, byte_count: u64, limit: Option<u64>) -> Result<(), String> {
        let mut claimed_bytes = self.budget.claimed_bytes.lock();
        let added_bytes = byte_count.saturating_sub(self.byte_count.load(Relaxed));
        let free_bytes =
            limit.map(|limit| limit.saturating_sub(self.budget.reserved_bytes).saturating_sub(*claimed_bytes));
        if let Some(free_bytes) = free_bytes.filter(|free_bytes| added_bytes > *free_bytes) {
            return Err(format!(
                "{} MiB of the guest's memory are unallocated and would be charged to this daemon, whose cgroup limit leaves {} MiB: \
                 preallocate them (`prealloc=on` in QEMU, `prefault=on` in Cloud Hypervisor), or raise that limit",
                byte_count >> 20,
                free_bytes >> 20
            ));
        }
        *claimed_bytes += added_bytes;
        self.byte_count.fetch_add(added_bytes, Relaxed);
        Ok(())
    }
}

impl Drop for GuestMemoryClaim {
    fn drop(&mut self) {
        *self.budget.claimed_bytes.lock() -= *self.byte_count.get_mut();
    }
}

/// Returns the memory cgroup in the `text` of `/proc/PID/cgroup`, relative to `CGROUP_DIRECTORY`, and the name of its limit.
fn parse_cgroup(text: &str) -> Option<(PathBuf, &'static str)> {
    let find_path = |controller: &str| {
        let entries = text.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
        entries
            .into_iter()
            .find(|(controllers, _)| controllers.split(',').any(|name| name == controller))
            .map(|(_, path)| path)
    };
    let version_1 = find_path("memory").map(|path| (Path::new("memory").join(path), "memory.limit_in_bytes"));
    version_1.or_else(|| Some((find_path("")?.into(), "memory.max")))
}

/// Returns the lowest limit below `root` that applies to the daemon and not to the VMM, given their `/proc/PID/cgroup`.
fn find_limit(root: &Path, own_cgroups: &str, vmm_cgroups: &str) -> Option<u64> {
    let (own_path, file_name) = parse_cgroup(own_cgroups)?;
    // A process outside this cgroup namespace has a path with `..`.
    let vmm_path = parse_cgroup(vmm_cgroups).map(|(path, _)| path);
    let vmm_path = vmm_path.filter(|path| path.components().all(|part| part != Component::ParentDir));
    let unshared_paths = own_path.ancestors().filter(|path| vmm_path.as_ref().is_none_or(|vmm| !vmm.starts_with(path)));
    let read_limit = |path| fs::read_to_string(root.join::<&Path>(path).join(file_name)).ok()?.trim().parse().ok();
    unshared_paths.filter_map(read_limit).min().filter(|limit| *limit < MAX_LIMIT)
}

#[test]
fn finds_only_a_limit_that_the_vmm_does_not_share() {
    let root = tempfile::tempdir().unwrap();
    for (path, limit) in [
        ("memory.max", "900"),
        ("host/memory.max", "500"),
        ("host/daemon/memory.max", "max"),
        ("memory/daemon/memory.limit_in_bytes", "300"),
        ("memory/free/memory.limit_in_bytes", "9223372036854771712"),
    ] {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, format!("{limit}\n"))).unwrap();
    }
    for (own_cgroups, vmm_cgroups, expected) in [
        ("0::/host/daemon", "0::/vmm", Some(500)),
        ("0::/host/daemon", "0::/host/vmm", None),
        ("0::/", "0::/", None),
        ("0::/", "0::/../vmm", Some(900)),
        ("0::/", "", Some(900)),
        ("4:memory:/daemon\n0::/host", "4:memory:/vmm\n0::/host", Some(300)),
        ("4:memory:/free", "4:memory:/vmm", None),
    ] {
        assert_eq!(find_limit(root.path(), own_cgroups, vmm_cgroups), expected, "{own_cgroups} {vmm_cgroups}");
    }
}

#[test]
fn refuses_only_a_new_guest_beyond_the_claims_of_the_others() {
    let budget = Arc::new(GuestMemoryBudget { reserved_bytes: 400, ..GuestMemoryBudget::default() });
    let [first, second, running] = [(); 3].map(|()| budget.create_claim());
    (0..2).for_each(|_| first.claim_bytes(400, Some(1000)).unwrap());
    second.claim_bytes(400, Some(1000)).unwrap_err();
    running.claim_bytes(5000, None).unwrap();
    drop((first, running));
    second.claim_bytes(600, Some(1000)).unwrap();
}
