//! The privileged side. It trusts a client with nothing but the name of a file.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncReadExt;
use tokio::net::{UnixListener, UnixStream};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;
use wakedisk_export::{receive_message, send_message};

use super::{HeldFile, OpenedFile, Reply, Request, descriptor_store, kernel};
use crate::connection::{Connection, has_ended};
use crate::state::StateFile;

/// The service ends once it has had no file and no client for this long. The next client starts it again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A service is started for a client, so it must not end before a slow start has let it accept that connection.
const FIRST_CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_NAME_LENGTH: usize = 64;

pub struct MountService {
    directory: PathBuf,
    files: Mutex<HashMap<PathBuf, Entry>>,
    clients: TaskTracker,
    shutdown: CancellationToken,
}

struct Entry {
    file: HeldFile,
    has_lease: bool,
    timeout_seconds: u64,
    /// Ends the task that would remove the file.
    _watcher: DropGuard,
}

impl MountService {
    /// Mounts files in `directory`, to which no less privileged user may write.
    pub fn new(directory: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            directory,
            files: Mutex::default(),
            clients: TaskTracker::new(),
            shutdown: CancellationToken::new(),
        })
    }

    /// Holds the files that systemd has kept of an earlier service. Each waits for a server for `timeout`.
    ///
    /// # Safety
    ///
    /// A process may call this only once.
    pub unsafe fn restore_files(self: &Arc<Self>, timeout: Duration) {
        // SAFETY: the caller guarantees that.
        let mut stored_files = unsafe { descriptor_store::take_files() };
        for entry in std::fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            let (path, watcher) = (entry.path(), CancellationToken::new());
            let Some(Some(file)) = stored_files.remove(&format_key(&path)) else { continue };
            let (timeout_seconds, _watcher) = (timeout.as_secs(), watcher.clone().drop_guard());
            self.files.lock().insert(path.clone(), Entry { file, has_lease: false, timeout_seconds, _watcher });
            let removal = self.clone().remove_when_abandoned(path, None, watcher, timeout);
            self.clients.spawn(self.shutdown.clone().run_until_cancelled_owned(removal));
        }
        stored_files.keys().for_each(|key| descriptor_store::remove_file(key));
    }

    /// Serves the clients of `listener` until it is idle. If this is cancelled, the accepted ones continue.
    pub async fn serve_clients(self: &Arc<Self>, listener: &UnixListener) {
        self.clients.close();
        let mut idle_timeout = if self.clients.is_empty() { FIRST_CLIENT_TIMEOUT } else { IDLE_TIMEOUT };
        loop {
            tokio::select! {
                result = listener.accept() => match result {
                    Ok((stream, _)) => {
                        self.clients.spawn(self.shutdown.clone().run_until_cancelled_owned(self.clone().serve_client(stream)));
                        idle_timeout = IDLE_TIMEOUT;
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                () = self.clients.wait().then(|()| tokio::time::sleep(idle_timeout)) => return,
            }
        }
    }

    /// Ends the service, which must have closed its listener at `socket_path`. If a supervisor or another service listens there, the files wait
    /// in that socket's queue for the next service. Otherwise removes those that have no server.
    pub async fn release_files(&self, socket_path: Option<&Path>) {
        self.shutdown.cancel();
        self.clients.wait().await;
        let files = self
            .files
            .lock()
            .iter()
            .map(|(path, entry)| (path.clone(), entry.file.clone(), entry.timeout_seconds))
            .collect::<Vec<_>>();
        for (path, file, timeout_seconds) in files {
            let is_continuable = can_continue(&file);
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            let pass_file = async {
                let mut stream = UnixStream::connect(socket_path.filter(|_| is_continuable)?).await.ok()?;
                send_message(&mut stream, &Request::Hold { name, file, timeout_seconds }).await.ok()
            };
            if pass_file.await.is_none() && self.files.lock().get(&path).is_some_and(|entry| !entry.has_lease) {
                log_removal(&path, remove_mount(&path));
            }
        }
    }

    async fn serve_client(self: Arc<Self>, mut stream: UnixStream) {
        let Ok(request) = receive_message(&mut stream).await else { return };
        let watcher = CancellationToken::new();
        let (name, timeout_seconds) = match request {
            Request::CheckSupport => return send_reply(&mut stream, kernel::check_support()).await,
            Request::CheckMount { name } => return send_reply(&mut stream, self.check_mount(&name)).await,
            Request::Remove { name } => return send_reply(&mut stream, self.remove_file(&name)).await,
            Request::Open { name, timeout_seconds } => {
                send_reply(&mut stream, self.open_file(&name, timeout_seconds, watcher.clone().drop_guard())).await;
                (name, timeout_seconds)
            }
            Request::Hold { name, file, timeout_seconds } => {
                send_reply(&mut stream, self.hold_file(&name, file, timeout_seconds, watcher.clone().drop_guard()))
                    .await;
                (name, timeout_seconds)
            }
        };
        let (path, timeout) = (self.directory.join(name), Duration::from_secs(timeout_seconds));
        self.remove_when_abandoned(path, Some(stream), watcher, timeout).await;
    }

    async fn remove_when_abandoned(
        self: Arc<Self>,
        path: PathBuf,
        lease: Option<UnixStream>,
        watcher: CancellationToken,
        timeout: Duration,
    ) {
        watcher.run_until_cancelled(self.wait_until_abandoned(&path, lease, &watcher, timeout)).await;
        let mut files = self.files.lock();
        if !watcher.is_cancelled() {
            log_removal(&path, remove_mount(&path));
            files.remove(&path);
        }
    }

    /// Waits until `lease` has ended and no next server can be expected. A change of the file's entry cancels `watcher`.
    async fn wait_until_abandoned(
        &self,
        path: &Path,
        lease: Option<UnixStream>,
        watcher: &CancellationToken,
        timeout: Duration,
    ) {
        if let Some(mut lease) = lease {
            drop(lease.read_u8().await);
        }
        let file = self.files.lock().get_mut(path).filter(|_| !watcher.is_cancelled()).map(|entry| {
            entry.has_lease = false;
            entry.file.clone()
        });
        let Some(file) = file else { return };
        if !can_continue(&file) {
            return tracing::info!(path = %path.display(), "the file has ended, or its server crashed before Linux 6.9");
        }
        tokio::select! {
            () = tokio::time::sleep(timeout) => {
                tracing::warn!(path = %path.display(), ?timeout, "no server has resumed the file, so its requests fail");
            }
            Ok(()) = async { Connection::new(file.connection)?.wait_until_ended().await } => {}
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

    fn open_file(&self, name: &str, timeout_seconds: u64, watcher: DropGuard) -> anyhow::Result<OpenedFile> {
        let (path, mut files) = (self.get_path(name)?, self.files.lock());
        let file = match files.remove(&path).map(|entry| entry.file).filter(can_continue) {
            Some(file) => file,
            None => {
                let state = StateFile::create()?;
                let connection = remove_mount(&path).and_then(|()| kernel::mount_file(&path));
                let connection = connection.with_context(|| format!("cannot mount {}", path.display()))?;
                let file = HeldFile { connection, state };
                descriptor_store::store_file(&format_key(&path), &file);
                file
            }
        };
        files.insert(path.clone(), Entry { file: file.clone(), has_lease: true, timeout_seconds, _watcher: watcher });
        Ok(OpenedFile { path, file })
    }

    fn hold_file(&self, name: &str, file: HeldFile, timeout_seconds: u64, watcher: DropGuard) -> anyhow::Result<bool> {
        let (path, mut files) = (self.get_path(name)?, self.files.lock());
        let exists = kernel::has_mount_point(&path);
        if exists {
            if !files.contains_key(&path) {
                descriptor_store::store_file(&format_key(&path), &file);
            }
            files.insert(path, Entry { file, has_lease: true, timeout_seconds, _watcher: watcher });
        }
        Ok(exists)
    }

    fn remove_file(&self, name: &str) -> anyhow::Result<()> {
        let (path, mut files) = (self.get_path(name)?, self.files.lock());
        files.remove(&path);
        remove_mount(&path).with_context(|| format!("cannot remove {}", path.display()))
    }
}

fn format_key(path: &Path) -> String {
    descriptor_store::format_key(&path.file_name().unwrap_or_default().to_string_lossy())
}

fn remove_mount(path: &Path) -> anyhow::Result<()> {
    descriptor_store::remove_file(&format_key(path));
    kernel::remove_file(path)
}

fn can_continue(file: &HeldFile) -> bool {
    !has_ended(&file.connection) && file.state.read_state().is_ok_and(|state| state.can_continue())
}

/// A failure means that the client is gone, which [`MountService::serve_client`] handles like a later end.
async fn send_reply(stream: &mut UnixStream, result: anyhow::Result<impl Serialize>) {
    let reply: Reply<_> = result.map_err(|error| format!("{error:#}"));
    drop(send_message(stream, &reply).await);
}

fn log_removal(path: &Path, result: anyhow::Result<()>) {
    if let Err(error) = result {
        tracing::error!(path = %path.display(), %error, "cannot remove a file that has no server");
    }
}
