//! New frames reach the device without the kernel's periodic writeback.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use super::*;

/// The same on every architecture.
const SYS_CACHESTAT: libc::c_long = 451;
/// Below the 30 s after which the kernel writes a page back by default.
const TIMEOUT: Duration = Duration::from_secs(25);

/// Returns the number of the file's cached pages, and of its dirty ones. It needs Linux 6.5.
fn count_pages(path: &Path) -> io::Result<[u64; 2]> {
    let (file, whole_file, mut counts) = (File::open(path)?, [0_u64; 2], [0_u64; 5]);
    // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
    match unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), whole_file.as_ptr(), counts.as_mut_ptr(), 0) } {
        0 => Ok([counts[0], counts[1]]),
        _ => Err(io::Error::last_os_error()),
    }
}

#[test]
fn cleans_the_pages_of_new_frames_and_keeps_them_cached() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let cache = open_cache(directory.path(), 64 * MIB).unwrap();
    insert_frames(&cache, 1, 0..40, 16);
    (0..20).for_each(|sequence| insert_frames(&cache, 2, sequence..sequence + 1, 1));
    let mut paths = list_files(directory.path());
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with("frames-"));
    if count_pages(&paths[0]).is_err_and(|error| error.raw_os_error() == Some(libc::ENOSYS)) {
        return eprintln!("skipped: the kernel has no cachestat");
    }
    let sum_pages = |index: usize| paths.iter().map(|path| count_pages(path).unwrap()[index]).sum::<u64>();
    let start = Instant::now();
    while sum_pages(1) > 0 {
        assert!(start.elapsed() < TIMEOUT, "{} pages are still dirty", sum_pages(1));
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(sum_pages(0) > 0, "the writeback has evicted all pages");
    assert_eq!((count_hits(&cache, 1, 0..40, 16), count_hits(&cache, 2, 0..20, 1)), (40, 20));
}
