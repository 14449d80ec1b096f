//! The vhost-user descriptors that a successor inherits by accident.
//!
//! They arrive without `FD_CLOEXEC`. The predecessor sets it only after the receive call.

use std::fs;
use std::os::fd::RawFd;
use std::path::Path;

/// Closes the inherited eventfds, and the inherited files that can be guest memory.
pub fn close_leaked_descriptors() {
    for entry in fs::read_dir("/proc/self/fd").into_iter().flatten().flatten() {
        let Ok(descriptor @ 3..) = entry.file_name().to_string_lossy().parse::<RawFd>() else { continue };
        let is_eventfd = fs::read_link(entry.path()).is_ok_and(|target| target == Path::new("anon_inode:[eventfd]"));
        let has_content = fs::metadata(entry.path()).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0);
        // SAFETY: no guest is connected yet, so every descriptor that this process owns has FD_CLOEXEC.
        unsafe {
            if (is_eventfd || has_content)
                && libc::fcntl(descriptor, libc::F_GETFD) == 0
                && libc::fcntl(descriptor, libc::F_GETFL) & libc::O_ACCMODE == libc::O_RDWR
            {
                libc::close(descriptor);
            }
        }
    }
}
