//! The successor's side of a hand-over.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::net::UnixStream;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use wakedisk_cache::Cache;
use wakedisk_engine::{Disk, ReceivingLog};
use wakedisk_export::{SharedFd, receive_message, send_message, wait_for_free_descriptors};

use super::container::refuse_main_process;
use super::descriptor_limit::{check_descriptor_limit, get_descriptor_limit};
use super::messages::{AdoptionReport, PROTOCOL_VERSION, Ready, Reply, Request, Resources, Transfer, get_control_path};
use crate::error::HostResult;
use crate::export::exports::Exports;
use crate::export::handover::{MovedDisk, adopt_export};
use crate::export::socket_directory::refuse_block_devices;
use crate::export::unix_sockets::UnixSockets;
use crate::settings::Settings;

/// The guest waits no longer than this for the cache device. Its reads then go to the store.
const CACHE_INSERTION_TIMEOUT: Duration = Duration::from_millis(50);
/// Bounds the threads that a hung cache device can block. The creation of exports needs the same pool.
static CACHE_INSERTION_PERMITS: Semaphore = Semaphore::const_new(64);

/// The daemon that this process replaces.
pub struct Predecessor {
    stream: UnixStream,
    pub resources: Resources,
}

impl Predecessor {
    /// Returns `None` if no daemon listens in `settings.socket_dir`.
    pub async fn connect(settings: &Settings) -> anyhow::Result<Option<Self>> {
        let path = get_control_path(&settings.socket_dir);
        let mut stream = match UnixStream::connect(&path).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {
                return Ok(None);
            }
            result => result.with_context(|| format!("cannot connect to {}", path.display()))?,
        };
        // This is the process that created the socket, which may have exited.
        let pid = stream.peer_cred()?.pid().unwrap_or_default().unsigned_abs();
        refuse_main_process(pid == 1).and_then(|()| check_descriptor_limit(pid, get_descriptor_limit()))?;
        let request = Request::Replace {
            max_protocol_version: PROTOCOL_VERSION,
            store_name: settings.describe_store(),
            has_key_store: settings.encryption.has_key_store(),
            descriptor_limit: Some(get_descriptor_limit()),
        };
        send_message(&mut stream, &request).await?;
        let reply: Reply<Resources> = receive_message(&mut stream).await.context("the running host did not answer")?;
        Ok(Some(Self { stream, resources: reply.map_err(anyhow::Error::msg)? }))
    }

    /// Waits until the predecessor has finished its API requests, and meanwhile may call `start_server`. The returned
    /// future then serves each disk that arrives, until the predecessor has no more or has died.
    pub async fn begin_transfer(
        self,
        exports: Arc<Exports>,
        sockets: Arc<UnixSockets>,
        cache: Arc<Cache>,
        start_server: &mut (dyn FnMut() + Send),
    ) -> anyhow::Result<impl Future<Output = ()> + use<>> {
        let registration = exports.engine.register_predecessor(self.resources.cache_version.0.into());
        let (mut stream, log) = (self.stream, exports.engine.get_receiving_log().await);
        // The predecessor has accepted wakes since the check at the start.
        sockets.run_job(|directory| refuse_block_devices(directory.path())).await?;
        let ready = Ready {
            log_id: log.id().into(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            has_adoption_report: true,
            can_accept_early: true,
        };
        let mut reply = async { send_message(&mut stream, &ready).await.and(receive_message(&mut stream).await) }.await;
        *exports.predecessor_log_id.lock() = Some(self.resources.cache_version.0.into());
        let record_attachments = async || {
            let ids = sockets.run_job(|directory| directory.list_attachments()).await.unwrap_or_default();
            exports.incoming_attachments.lock().clone_from(&ids);
            ids
        };
        if let Ok(Transfer::AcceptConnections { is_draining }) = reply {
            exports.set_drained(is_draining);
            record_attachments().await;
            start_server();
            reply = receive_message(&mut stream).await;
        }
        let Transfer::Begin { is_draining } = reply.context("the running host gave up the hand-over")? else {
            bail!("the running host sent a disk before it began the hand-over");
        };
        exports.set_drained(is_draining);
        let previous_ids = record_attachments().await;
        Ok(async move {
            let (mut adoptions, mut has_lost_disks) = (JoinSet::new(), false);
            loop {
                // The descriptors of further disks stay in the socket meanwhile.
                let permit = exports.open_permits.clone().acquire_owned().await;
                match receive_message(&mut stream).await {
                    Ok(Transfer::Disk(disk)) => {
                        let name = disk.head.name.clone();
                        let adoption = adopt_disk(exports.clone(), cache.clone(), log.clone(), *disk);
                        adoptions.spawn(async move {
                            let _permit = permit;
                            (name, adoption.await)
                        });
                    }
                    Ok(Transfer::AcceptConnections { .. } | Transfer::Begin { .. } | Transfer::Done) => break,
                    Err(error) => {
                        has_lost_disks = true;
                        if error.kind() != ErrorKind::InvalidData {
                            *exports.predecessor_log_id.lock() = None;
                            tracing::error!(%error, "the previous process died during the hand-over, with its remaining disks");
                            break;
                        }
                        tracing::error!(%error, "cannot receive a disk from the previous process");
                    }
                }
            }
            drop(registration);
            let mut adopted_disks = BTreeSet::new();
            for (name, result) in adoptions.join_all().await {
                match result {
                    Ok(()) => drop(adopted_disks.insert(name)),
                    Err(error) => {
                        has_lost_disks = true;
                        tracing::error!(disk = name, error = %error.into_api_error(), "cannot serve a disk of the previous process");
                    }
                }
            }
            // A predecessor that has died does not read it.
            drop(send_message(&mut stream, &AdoptionReport { adopted_disks }).await);
            drop(stream);
            if has_lost_disks && let Err(error) = exports.engine.recover_receiving_log(&log).await {
                tracing::error!(%error, "cannot release the disks that were lost in the hand-over");
            }
            // The predecessor may have changed it after this process started.
            exports.cordon.load(&exports.engine).await;
            exports.release_unserved_attachments(&previous_ids).await;
            exports.incoming_attachments.lock().clear();
        })
    }
}

async fn adopt_disk(
    exports: Arc<Exports>,
    cache: Arc<Cache>,
    log: ReceivingLog,
    mut moved: MovedDisk,
) -> HostResult<()> {
    let cache_entries = moved.cache_entries.take();
    let prepare_guest = async move |disk: Arc<Disk>, socket| {
        let insertion = insert_cache_entries(cache, disk.id().into(), cache_entries);
        _ = tokio::time::timeout(CACHE_INSERTION_TIMEOUT, insertion).await;
        // A server that cannot duplicate its connection disconnects the guest.
        wait_for_free_descriptors(&socket).await;
        socket
    };
    adopt_export(&exports, log, moved, prepare_guest).await
}

async fn insert_cache_entries(cache: Arc<Cache>, owner: u128, file: Option<SharedFd>) {
    let permit = CACHE_INSERTION_PERMITS.acquire().await;
    let insertion = tokio::task::spawn_blocking(move || {
        let (_permit, mut file, mut entries) = (permit, file?.0, Vec::new());
        file.read_to_end(&mut entries).ok()?;
        drop(file);
        cache.insert_retained(owner, entries.into());
        Some(())
    });
    drop(insertion.await);
}
