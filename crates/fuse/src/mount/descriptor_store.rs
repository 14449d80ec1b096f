//! Keeps each file's descriptors in systemd, which passes them to the next service if this one is killed. Without systemd
//! these functions do nothing.

use std::collections::HashMap;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};

use sd_notify::NotifyState;
use wakedisk_export::SharedFd;

use super::HeldFile;
use crate::state::StateFile;

/// All keys are passed in one environment variable of at most 128 KiB. The names of files are random.
const MAX_NAME_LENGTH: usize = 11;
const KEY_PREFIX: char = '_';

pub fn format_key(name: &str) -> String {
    format!("{KEY_PREFIX}{name:.MAX_NAME_LENGTH$}")
}

pub fn store_file(key: &str, file: &HeldFile) {
    let (states, descriptors) =
        ([NotifyState::FdStore, NotifyState::FdName(key)], [file.connection.0.as_fd(), file.state.as_fd()]);
    if let Err(error) = sd_notify::notify_with_fds(false, &states, &descriptors) {
        tracing::warn!(key, %error, "cannot pass a file to systemd");
    }
}

/// The requests of a file without a server fail only once systemd has closed its connection too.
pub fn remove_file(key: &str) {
    if let Err(error) = sd_notify::notify(false, &[NotifyState::FdStoreRemove, NotifyState::FdName(key)]) {
        tracing::warn!(key, %error, "cannot remove a file from systemd");
    }
}

/// Returns the files that systemd has passed, by key. One is `None` if systemd has closed its connection, which had ended.
///
/// # Safety
///
/// A process may call this only once.
pub unsafe fn take_files() -> HashMap<String, Option<HeldFile>> {
    let mut descriptors = HashMap::<String, Vec<SharedFd>>::new();
    for (descriptor, key) in sd_notify::listen_fds_with_names(false).into_iter().flatten() {
        if key.starts_with(KEY_PREFIX) {
            // SAFETY: this process has inherited the descriptor, and nothing else uses one with such a name.
            descriptors.entry(key).or_default().push(SharedFd::new(unsafe { OwnedFd::from_raw_fd(descriptor) }));
        }
    }
    let create_file = |mut descriptors: Vec<SharedFd>| {
        descriptors.sort_by_key(|descriptor| StateFile::from(descriptor.clone()).read_state().is_ok());
        let [connection, state] = descriptors.try_into().ok()?;
        Some(HeldFile { connection, state: state.into() })
    };
    descriptors.into_iter().map(|(key, descriptors)| (key, create_file(descriptors))).collect()
}
