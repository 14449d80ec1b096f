//! The privileged side. It trusts a client with nothing but the name of a file.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncReadExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_export::{receive_message, send_message};

use super::{KeptFile, OpenedFile, Reply, Request, kernel};
use crate::connection::Connection;

/// The service ends once it has had no file and no client for this long. The next client starts it again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_NAME_LENGTH: usize = 64;

pub struct MountService {
    directory: PathBuf,
    files: Mutex<HashMap<PathBuf, Entry>>,
}

struct Entry {
    /// `None` while a server has the connection.
    kept: Option<KeptFile>,
    /// Ends the task that would remove the file.
    _watcher: DropGuard,
}

impl MountService {
    /// Mounts files in `directory`, to which no less privileged user may write.
    pub fn new(directory: PathBuf) -> Arc<Self> {
        Arc::new(Self { directory, files: Mutex::default() })
    }

    /// Serves the clients of `listener` until it is idle.
    pub async fn serve_clients(self: &Arc<Self>, listener: &UnixListener) {
        let mut clients = JoinSet::new();
        loop {
            tokio::select! {
                result = listener.accept() => match result {
                    Ok((stream, _)) => drop(clients.spawn(self.clone().serve_client(stream))),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                Some(_) = clients.join_next() => {}
                () = tokio::time::sleep(IDLE_TIMEOUT), if clients.is_empty() => return,
            }
        }
    }

    /// Removes the files whose connections end with this process. Those that have a server are not affected.
    pub fn remove_kept_files(&self) {
        for (path, _) in self.files.lock().extract_if(|_, entry| entry.kept.is_some()) {
            log_removal(&path, kernel::remove_file(&path));
        }
    }

    async fn serve_client(self: Arc<Self>, mut stream: UnixStream) {
        let Ok(request) = receive_message(&mut stream).await else { return };
        match request {
            Request::CheckSupport => send_reply(&mut stream, kernel::check_support()).await,
            Request::CheckMount { name } => send_reply(&mut stream, self.check_mount(&name)).await,
            Request::Remove { name } => send_reply(&mut stream, self.remove_file(&name)).await,
            Request::Open { name } => {
                let watcher = CancellationToken::new();
                send_reply(&mut stream, self.open_file(&name, watcher.clone().drop_guard())).await;
                self.remove_file_after(&name, watcher, stream.read_u8()).await;
            }
            Request::Keep { name, file, timeout_seconds } => {
                let watcher = CancellationToken::new();
                let connection = Connection::new(file.connection.clone());
                let entry = Entry { kept: Some(file), _watcher: watcher.clone().drop_guard() };
                let result = self.get_path(&name).map(|path| drop(self.files.lock().insert(path, entry)));
                send_reply(&mut stream, result).await;
                drop(stream);
                let wait_for_timeout = async {
                    tokio::time::sleep(Duration::from_secs(timeout_seconds)).await;
                    tracing::warn!(name, timeout_seconds, "no server has resumed the file, so its requests fail");
                };
                let wait_for_end = async {
                    tokio::select! {
                        () = wait_for_timeout => {}
                        Ok(()) = async { connection?.wait_until_ended().await } => {}
                    }
                };
                self.remove_file_after(&name, watcher, wait_for_end).await;
            }
        }
    }

    /// Removes the file once `event` completes, unless its entry, which cancels `watcher`, has been replaced by then.
    async fn remove_file_after(&self, name: &str, watcher: CancellationToken, event: impl Future) {
        watcher.run_until_cancelled(event).await;
        let (path, mut files) = (self.directory.join(name), self.files.lock());
        if !watcher.is_cancelled() {
            files.remove(&path);
            log_removal(&path, kernel::remove_file(&path));
        }
    }

    fn get_path(&self, name: &str) -> anyhow::Result<PathBuf> {
        let is_valid =
            (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_alphanumeric());
        ensure!(is_valid, "the name of a file must have 1 to {MAX_NAME_LENGTH} letters and digits");
        Ok(self.directory.join(name))
    }

    fn check_mount(&self, name: &str) -> anyhow::Result<()> {
        let path = self.get_path(name)?;
        ensure!(kernel::is_mounted(&path), "{} has been unmounted", path.display());
        Ok(())
    }

    fn open_file(&self, name: &str, watcher: DropGuard) -> anyhow::Result<OpenedFile> {
        let (path, mut files) = (self.get_path(name)?, self.files.lock());
        let file = match files.remove(&path).and_then(|entry| entry.kept) {
            Some(file) => file,
            None => {
                let connection = kernel::remove_file(&path).and_then(|()| kernel::mount_file(&path));
                KeptFile {
                    connection: connection.with_context(|| format!("cannot mount {}", path.display()))?,
                    state: None,
                }
            }
        };
        files.insert(path.clone(), Entry { kept: None, _watcher: watcher });
        Ok(OpenedFile { path, file })
    }

    fn remove_file(&self, name: &str) -> anyhow::Result<()> {
        let (path, mut files) = (self.get_path(name)?, self.files.lock());
        files.remove(&path);
        kernel::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
    }
}

/// A failure means that the client is gone, which [`MountService::serve_client`] handles like a later end.
async fn send_reply(stream: &mut UnixStream, result: anyhow::Result<impl Serialize>) {
    let reply: Reply<_> = result.map_err(|error| format!("{error:#}"));
    drop(send_message(stream, &reply).await);
}

fn log_removal(path: &std::path::Path, result: anyhow::Result<()>) {
    if let Err(error) = result {
        tracing::error!(path = %path.display(), %error, "cannot remove a file that has no server");
    }
}
