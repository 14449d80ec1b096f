//! The predecessor's side of a hand-over.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ffi::OsString;
use std::future::pending;
use std::mem::ManuallyDrop;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, timeout};
use wakedisk_api::ErrorKind;
use wakedisk_cache::{Cache, FileStorage, StoreVersion};
use wakedisk_engine::{Disk, HandoverTarget, LogId};
use wakedisk_export::{SharedFd, SocketFile, is_peer_closed, receive_message, send_message, wait_for_hang_up};
use wakedisk_store::S3Backend;

use super::command::UpgradeReport;
use super::container::{SUBREAPER_VARIABLE, is_awaited_by_init, refuse_main_process};
use super::descriptor_limit::{check_descriptor_limit, get_descriptor_limit};
use super::messages::{AdoptionReport, PROTOCOL_VERSION, Ready, Reply, Request, Resources, Transfer, get_control_path};
use super::orphan::Orphan;
use crate::error::{HostError, HostResult};
use crate::export::Export;
use crate::export::exports::Exports;
use crate::export::handover::{hand_over_export, prepare_move};
use crate::export::unix_sockets::UnixSockets;
use crate::settings::config_file::REPLACE_FLAG;

/// Bounds the uploads that compete with those for which a paused guest waits.
const MAX_CONCURRENT_MOVES: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A successor that fails closes its connection before it logs the cause. It is killed only after this long.
const FAILED_START_TIMEOUT: Duration = Duration::from_secs(5);
/// The hand-over continues after this long even if the cache device has not responded.
const CACHE_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the control socket is created again if it has been deleted.
const RESTORE_INTERVAL: Duration = Duration::from_secs(1);

/// What a daemon passes to its successor besides the disks.
pub struct SharedResources {
    pub sockets: Arc<UnixSockets>,
    pub api_listener: SharedFd,
    pub api_address: String,
    pub cache: Arc<Cache>,
    pub cache_storage: Arc<FileStorage>,
    pub backend: Arc<S3Backend>,
}

pub struct ControlSocket {
    path: PathBuf,
    listener: tokio::net::UnixListener,
    exports: Arc<Exports>,
    resources: SharedResources,
    /// Whether the init of a container may exit with this process, which then stays as the subreaper of its successors.
    pub is_awaited_by_init: bool,
    /// The successor that this process started, once it has the disks.
    pub started_process: Option<ManuallyDrop<Orphan>>,
}

/// A process that is ready to receive the disks.
pub struct SuccessorProcess {
    stream: UnixStream,
    target: HandoverTarget,
    ready: Ready,
    /// The connection of `wakedisk upgrade`, and the process that was started for it. Dropping that kills it.
    upgrade: Option<(UnixStream, ManuallyDrop<Orphan>)>,
}

/// Leaves the file at exit: a successor shares it, and a later daemon replaces it.
fn bind_listener(path: &Path) -> std::io::Result<UnixListener> {
    let (file, listener) = SocketFile::bind(path)?;
    file.keep();
    Ok(listener)
}

impl ControlSocket {
    /// Continues `inherited_listener` if it is given.
    pub fn open(
        socket_directory: &Path,
        inherited_listener: Option<SharedFd>,
        exports: Arc<Exports>,
        resources: SharedResources,
    ) -> anyhow::Result<Self> {
        let path = get_control_path(socket_directory);
        let listener = inherited_listener.map_or_else(|| bind_listener(&path), |listener| listener.duplicate())?;
        Ok(Self {
            path,
            listener: tokio::net::UnixListener::from_std(listener)?,
            exports,
            resources,
            is_awaited_by_init: false,
            started_process: None,
        })
    }

    /// Nothing that happens before this returns affects a guest.
    pub async fn wait_for_successor(&mut self) -> SuccessorProcess {
        loop {
            let result = match self.accept_request().await {
                (stream, Request::Upgrade { binary }) => self.start_successor(stream, &binary).await,
                (stream, request) => self.prepare_successor(stream, request).await,
            };
            match result {
                Ok(successor) => return successor,
                Err(error) => self.abandon_handover(&error),
            }
        }
    }

    async fn accept_request(&mut self) -> (UnixStream, Request) {
        loop {
            match timeout(RESTORE_INTERVAL, self.listener.accept()).await {
                Ok(Ok((mut stream, _))) => {
                    if let Ok(Ok(request)) = timeout(REQUEST_TIMEOUT, receive_message(&mut stream)).await {
                        return (stream, request);
                    }
                }
                Ok(Err(_)) => tokio::time::sleep(RESTORE_INTERVAL).await,
                Err(_) => {
                    let path = self.path.clone();
                    let restore = move |_: &_| Ok(if path.exists() { None } else { Some(bind_listener(&path)?) });
                    let listener = self.resources.sockets.run_job(restore).await.ok().flatten();
                    if let Some(Ok(listener)) = listener.map(tokio::net::UnixListener::from_std) {
                        self.listener = listener;
                    }
                }
            }
        }
    }

    async fn start_successor(&mut self, mut client: UnixStream, binary: &Path) -> anyhow::Result<SuccessorProcess> {
        let flag = OsString::from(format!("--{REPLACE_FLAG}"));
        let args = std::env::args_os().skip(1).filter(|arg| *arg != flag).chain([flag.clone()]).collect::<Vec<_>>();
        let start = async {
            refuse_main_process(std::process::id() == 1)?;
            check_descriptor_limit(std::process::id(), get_descriptor_limit())?;
            let mut command = Command::new(binary);
            command.args(args);
            // After a failed upgrade, this process is the reaper itself.
            self.is_awaited_by_init |= tokio::task::spawn_blocking(is_awaited_by_init).await?;
            if self.is_awaited_by_init {
                rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
                // The group tells the successors from the other children of this process.
                command.process_group(0).env(SUBREAPER_VARIABLE, std::process::id().to_string());
            }
            let child = tokio::task::spawn_blocking(move || Orphan::spawn(command)).await?;
            let child = child.with_context(|| format!("cannot run {}", binary.display()))?;
            let prepare = async {
                let (stream, request) = self.accept_request().await;
                let is_from_successor = matches!(request, Request::Replace { .. });
                (self.prepare_successor(stream, request).await, is_from_successor)
            };
            let (result, is_from_successor) = tokio::select! {
                outcome = prepare => outcome,
                () = child.wait_for_exit() => bail!("{} failed to start; the host's log says why", binary.display()),
                _ = client.read_u8() => bail!("`wakedisk upgrade` was interrupted"),
            };
            if result.is_err() && is_from_successor {
                _ = timeout(FAILED_START_TIMEOUT, child.wait_for_exit()).await;
            }
            Ok((result?, child))
        };
        match start.await {
            Ok((successor, child)) => {
                Ok(SuccessorProcess { upgrade: Some((client, ManuallyDrop::new(child))), ..successor })
            }
            Err(error) => Err(refuse_request(&mut client, error).await),
        }
    }

    async fn prepare_successor(&self, mut stream: UnixStream, request: Request) -> anyhow::Result<SuccessorProcess> {
        if let Err(error) = self.check_request(&stream, request) {
            return Err(refuse_request(&mut stream, error).await);
        }
        tracing::info!("preparing a hand-over");
        // While the cache is still writable, this puts most of the recently written data in it.
        let permits = Semaphore::new(MAX_CONCURRENT_MOVES);
        let prepare_disk = async |disk: Arc<Disk>| {
            let _permit = permits.acquire().await;
            disk.prepare_handover().await;
        };
        tokio::select! {
            _ = futures::future::join_all(self.exports.engine.get_open_disks().into_iter().map(prepare_disk)) => {}
            _ = stream.read_u8() => bail!("the new process ended"),
        }
        send_message(&mut stream, &Reply::Ok(self.share_resources().await?)).await?;
        let ready = receive_message(&mut stream).await;
        let ready: Ready = ready.context("the new process failed to start; its log says why")?;
        let target = self.exports.engine.resolve_handover_target(LogId::from(ready.log_id)).await;
        let target = target.context("the new process cannot take the disks")?;
        Ok(SuccessorProcess { stream, target, ready, upgrade: None })
    }

    fn check_request(&self, stream: &UnixStream, request: Request) -> anyhow::Result<()> {
        let Request::Replace { max_protocol_version, store_name, has_key_store, descriptor_limit } = request else {
            bail!("another upgrade is running")
        };
        // The process id of a peer outside this PID namespace is 0.
        if stream.peer_cred()?.pid() != Some(0) {
            refuse_main_process(std::process::id() == 1)?;
        }
        descriptor_limit.map_or(Ok(()), |limit| check_descriptor_limit(std::process::id(), limit))?;
        let expected = &self.exports.config.store_name;
        ensure!(store_name == *expected, "the running host uses {expected}, not {store_name}");
        // It would serve those disks without ever learning that their tenant is disabled.
        ensure!(
            has_key_store || self.exports.engine.get_open_disks().iter().all(|disk| disk.tenant().is_none()),
            "the running host has disks of tenants, and the new process has no --key-store"
        );
        ensure!(
            max_protocol_version >= PROTOCOL_VERSION,
            "the new process is of a release before 0.5.0, which cannot replace this one: it has hand-over protocol \
             {max_protocol_version}, not {PROTOCOL_VERSION}"
        );
        Ok(())
    }

    async fn share_resources(&self) -> anyhow::Result<Resources> {
        let SharedResources { sockets, api_listener, api_address, cache, cache_storage, backend } = &self.resources;
        // No descriptor has this nonce, so only the process that is told it restores the cache.
        let log_id = self.exports.engine.get_receiving_log().await.id().into();
        let (version, cache, storage) =
            (StoreVersion { log_id, nonce: rand::random() }, cache.clone(), cache_storage.clone());
        cache.set_retention(true);
        cache_storage.set_release_requested(true);
        let release_cache = tokio::task::spawn_blocking(move || {
            cache.save(version);
            storage.update_directory_lock()
        });
        timeout(CACHE_TIMEOUT, release_cache).await.unwrap_or(Ok(Ok(())))??;
        Ok(Resources {
            directory_lock: sockets.run_job(|directory| directory.share_lock()).await?,
            control_listener: SharedFd::new(self.listener.as_fd().try_clone_to_owned()?),
            api_listener: api_listener.clone(),
            api_address: api_address.clone(),
            cache_version: (version.log_id, version.nonce),
            accepted_keys: backend.get_accepted_keys(),
        })
    }

    fn abandon_handover(&self, error: &anyhow::Error) {
        tracing::error!(error = format!("{error:#}"), "the hand-over failed, and this process continues");
        self.resources.cache.set_retention(false);
        let storage = self.resources.cache_storage.clone();
        storage.set_release_requested(false);
        std::thread::spawn(move || storage.update_directory_lock());
    }

    /// Lets `successor` answer probes while this process finishes its API requests. [`Self::hand_over`] detects its death.
    pub async fn pass_api_listener(&self, successor: &mut SuccessorProcess) {
        let message = Transfer::AcceptConnections { is_draining: self.exports.get_mode().is_drained };
        drop(send_message(&mut successor.stream, &message).await);
    }

    /// Moves every disk to `successor`. The API must have stopped. Returns false if the successor died, and this
    /// process must continue with the disks that it still has. Calls `start_server` if it dies while disks still move.
    pub async fn hand_over(&mut self, successor: SuccessorProcess, start_server: &mut (dyn FnMut() + Send)) -> bool {
        let SuccessorProcess { stream, target, ready, upgrade } = successor;
        let is_draining = self.exports.get_mode().is_drained;
        // Refuses the wakes of API requests that outlast the server.
        self.exports.set_handing_over(true);
        let initial_ids = self.exports.list_attachments();
        let result = async {
            let flush_cordon = self.exports.cordon.flush_with_timeout(&self.exports.engine);
            let descriptor = stream.as_fd().try_clone_to_owned()?;
            // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
            let socket = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
            // A peer takes the disks of a host that answers no probe.
            let mut monitor = pin!(async {
                wait_for_hang_up(&socket).await;
                start_server();
                pending().await
            });
            run_with_monitor(flush_cordon, monitor.as_mut()).await?;
            self.move_exports(stream, target, ready, is_draining, monitor).await
        }
        .await;
        if let Err(error) = &result {
            self.exports.release_unserved_attachments(&initial_ids).await;
            self.exports.set_handing_over(false);
            self.abandon_handover(error);
        }
        let is_complete = result.is_ok();
        if let Some((mut client, child)) = upgrade {
            match &result {
                // systemd stops a service whose main process exits.
                Ok(report) => {
                    drop(sd_notify::notify(false, &[sd_notify::NotifyState::MainPid(report.pid.unsigned_abs())]));
                    self.started_process = Some(child);
                }
                Err(_) => drop(ManuallyDrop::into_inner(child)),
            }
            drop(send_message(&mut client, &result.map_err(|error| format!("{error:#}"))).await);
        }
        is_complete
    }

    async fn move_exports(
        &self,
        mut stream: UnixStream,
        target: HandoverTarget,
        Ready { version, .. }: Ready,
        is_draining: bool,
        monitor: impl Future<Output = Infallible>,
    ) -> anyhow::Result<UpgradeReport> {
        let pid = stream.peer_cred()?.pid().unwrap_or_default();
        send_message(&mut stream, &Transfer::Begin { is_draining }).await.context("the new process died")?;
        let mover = Arc::new(Mover {
            stream: Mutex::new(stream),
            cache: self.resources.cache.clone(),
            target,
            permits: Semaphore::new(MAX_CONCURRENT_MOVES),
            detached_ids: Mutex::default(),
        });
        let shared_mover = mover.clone();
        let results =
            self.exports.run_on_exports(move |exports, export| shared_mover.clone().move_export(exports, export));
        let (mut moved_disks, mut lost_disks) = (BTreeSet::new(), Vec::new());
        for (name, result) in run_with_monitor(results, monitor).await {
            match result {
                Ok(is_moved) => moved_disks.extend(is_moved.then(|| name.to_string())),
                Err(error) => {
                    tracing::error!(disk = %name, error = %error.into_api_error(), "cannot hand the disk over");
                    lost_disks.push(name.to_string());
                }
            }
        }
        let finish_transfer = async {
            let stream = &mut *mover.stream.lock().await;
            send_message(stream, &Transfer::Done).await?;
            receive_message(stream).await
        };
        let Ok(AdoptionReport { adopted_disks }) = finish_transfer.await else {
            // The requests of a file without a journal would wait for a resumption that cannot come.
            for &id in mover.detached_ids.lock().await.iter() {
                if let Err(error) = self.exports.sockets.release_attachment(id).await {
                    tracing::warn!(attachment_id = %id, error = format!("{error:#}"), "cannot remove a lost export");
                }
            }
            lost_disks.extend(moved_disks);
            let (lost_count, names) = (lost_disks.len(), lost_disks.join(", "));
            bail!(
                "the new process died with {lost_count} disks ({names}); the previous one resumes them, and keeps the others"
            );
        };
        lost_disks.extend(moved_disks.difference(&adopted_disks).cloned());
        let report = UpgradeReport { pid, version, moved_disk_count: adopted_disks.len(), lost_disks };
        tracing::info!(pid, report.moved_disk_count, "handed over");
        Ok(report)
    }
}

async fn run_with_monitor<T>(operation: impl Future<Output = T>, monitor: impl Future<Output = Infallible>) -> T {
    tokio::select! {
        result = operation => result,
        never = monitor => match never {},
    }
}

/// Sends `error` as the reply, and returns it.
async fn refuse_request(stream: &mut UnixStream, error: anyhow::Error) -> anyhow::Error {
    drop(send_message(stream, &Reply::<()>::Err(format!("{error:#}"))).await);
    error
}

fn create_memory_file(content: &[u8]) -> std::io::Result<SharedFd> {
    let file = SharedFd::new(rustix::fs::memfd_create("cache entries", rustix::fs::MemfdFlags::CLOEXEC)?);
    file.0.write_all_at(content, 0).map(|()| file)
}

struct Mover {
    stream: Mutex<UnixStream>,
    cache: Arc<Cache>,
    target: HandoverTarget,
    permits: Semaphore,
    detached_ids: Mutex<Vec<wakedisk_engine::AttachmentId>>,
}

impl Mover {
    /// Returns false if the guest was not touched. After an error it is disconnected.
    async fn move_export(self: Arc<Self>, exports: Arc<Exports>, export: Arc<Export>) -> HostResult<bool> {
        let _permit = self.permits.acquire().await;
        if !prepare_move(&exports, &export).await || is_peer_closed(&*self.stream.lock().await) {
            return Ok(false);
        }
        self.detached_ids.lock().await.push(export.disk().attachment_id());
        let started_at = Instant::now();
        let mut moved = hand_over_export(&exports, &export, self.target.clone()).await?;
        moved.cache_entries = create_memory_file(&self.cache.take_retained(export.disk().id().into())).ok();
        let message = Transfer::Disk(Box::new(moved));
        let result = send_message(&mut *self.stream.lock().await, &message).await;
        tracing::debug!(disk = %export.disk().name(), total_time = ?started_at.elapsed(), "handed the disk over");
        result.map(|()| true).map_err(|error| HostError::new(ErrorKind::Internal, format!("cannot send it: {error}")))
    }
}
