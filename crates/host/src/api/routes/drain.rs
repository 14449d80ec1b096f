//! Cordoning and draining this host or a named one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::{OptionFuture, join_all, try_join_all};
use tokio::sync::watch;
use utoipa_axum::routes;
use wakedisk_api::{ApiError, Client, DrainQuery, DrainReport, ErrorKind, Host, HostState, MAX_PAGE_SIZE, Protocol};
use wakedisk_engine::{AttachmentId, DiskFilter, DiskInfo, DiskName, EngineError, HolderInfo, RequestScope};

use super::Routes;
use super::extract::{Origin, PathSegments, QueryParameters};
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::export::Export;
use crate::export::exports::{Exports, find_guest};
use crate::export::resumption::{cancel_resumption, find_journal_disk};

/// How often a drain checks whether a crashed process of this host has been taken over.
const TAKEOVER_POLL_INTERVAL: Duration = Duration::from_secs(1);

type HostPath = PathSegments<String>;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(drain_host, cancel_drain))
        .routes(routes!(drain_named_host, cancel_named_drain))
        .routes(routes!(cordon_host, uncordon_host))
}

/// Returns a client of the host `host_name`, or `None` if that is this host.
async fn connect_to_host(daemon: &Daemon, origin: Origin, host_name: &str) -> HostResult<Option<Client>> {
    // The binding of a forwarded request has identified this process.
    if host_name == daemon.name || origin.is_forwarded {
        return Ok(None);
    }
    let (host, log_id) = daemon.find_named_host(host_name).await?;
    Ok(Some(daemon.get_forwarding_client(&host.api_url, log_id)?))
}

/// Make this host refuse wakes, and put all its disks to sleep
///
/// That includes the disks that an earlier process of this host has suspended or held. If that process crashed, the
/// request fails with `unflushed_writes` once the other disks are asleep. Likewise it fails with `busy` if a file is open.
#[utoipa::path(post, path = "/v1/host/drain", tag = "hosts",
    responses((status = OK, body = DrainReport), (status = "default", body = ApiError)))]
async fn drain_host(State(daemon): State<Arc<Daemon>>) -> HostResult<Json<DrainReport>> {
    drain_disks(daemon, DrainQuery::default()).await
}

async fn drain_disks(daemon: Arc<Daemon>, query: DrainQuery) -> HostResult<Json<DrainReport>> {
    let undos = daemon.drain_undos.subscribe();
    let _request = daemon.exports.begin_drain();
    // The drain outlasts its request, in a scope that ends when it is undone.
    let drain_exports = RequestScope::run_request(None, drain_exports(daemon.exports.clone(), query, undos.clone()));
    let results = daemon.environment.run_detached(drain_exports);
    let drain = async {
        let (results, earlier_search) = tokio::join!(biased; results, find_own_disks(&daemon));
        let (mut slept_names, mut is_complete) = (BTreeSet::new(), true);
        for (name, result) in results? {
            match result.map_err(|error| describe_failure(&name, error))? {
                true => _ = slept_names.insert(name),
                false => is_complete = false,
            }
        }
        if let Some(backup) = &daemon.backup {
            backup.wait_for_jobs().await;
        }
        // Usually the search that overlapped the sleeps has found only their disks, and need not be repeated.
        is_complete &= earlier_search?.disks.iter().all(|info| slept_names.contains(&info.name));
        let pending_ids = daemon.exports.pending_resumptions.lock().clone();
        if !is_complete || !pending_ids.is_empty() {
            slept_names.extend(drain_earlier_processes(&daemon, query, &pending_ids, &undos).await?);
        }
        // The attachment of each of these journals has ended.
        for attachment_id in pending_ids.into_iter().take_while(|_| check_draining(&undos).is_ok()) {
            cancel_resumption(&daemon.exports, attachment_id).await;
        }
        let slept_disks = slept_names.iter().map(DiskName::to_string).collect();
        HostResult::Ok(Json(DrainReport { host: daemon.name.clone(), slept_disks }))
    };
    daemon.run_with_timeout(drain).await
}

fn describe_failure(name: &DiskName, error: HostError) -> HostError {
    let ApiError { kind, message, .. } = error.into_api_error();
    HostError::new(kind, format!("cannot put disk {name} to sleep: {message}"))
}

fn describe_undone_drain() -> HostError {
    HostError::new(ErrorKind::Conflict, "the drain was undone")
}

/// A drain may have waited since it subscribed to `undos`.
fn check_draining(undos: &watch::Receiver<()>) -> HostResult<()> {
    if matches!(undos.has_changed(), Ok(false)) { Ok(()) } else { Err(describe_undone_drain()) }
}

async fn drain_exports(
    exports: Arc<Exports>,
    query: DrainQuery,
    mut undos: watch::Receiver<()>,
) -> HostResult<Vec<(DiskName, HostResult<bool>)>> {
    let export_undos = undos.clone();
    let drain_export = move |exports, export| drain_export(exports, export, query, export_undos.clone());
    tokio::select! {
        biased;
        _ = undos.changed() => Err(describe_undone_drain()),
        results = exports.run_on_exports(drain_export) => Ok(results),
    }
}

/// Returns false if another host has taken the disk, which leaves nothing to drain.
async fn drain_export(
    exports: Arc<Exports>,
    export: Arc<Export>,
    query: DrainQuery,
    undos: watch::Receiver<()>,
) -> HostResult<bool> {
    check_draining(&undos)?;
    match exports.sleep_export(&export, query.discard_unflushed, None).await {
        Err(_) if export.disk().is_fenced() => Ok(false),
        result => result.map(|info| info.holder.is_none()),
    }
}

/// The disks whose heads assign an attachment to this host.
struct OwnDisks<'a> {
    host_name: &'a str,
    /// Those of other running hosts with this name. A restart can change the own URL.
    other_urls: Vec<String>,
    /// The attachments whose journals wait on this machine. Their heads may have an earlier name of this host.
    pending_ids: BTreeSet<AttachmentId>,
    /// The disks of those that are files.
    pending_file_names: BTreeSet<DiskName>,
    disks: Vec<DiskInfo>,
}

impl OwnDisks<'_> {
    fn is_own_host(&self, host: &HolderInfo) -> bool {
        host.host_name == self.host_name && !self.other_urls.contains(&host.api_url)
    }

    fn find_attachment(&self, info: &DiskInfo) -> Option<AttachmentId> {
        let (id, host) = find_guest(info)?;
        (self.pending_ids.contains(&id) || self.is_own_host(&host)).then_some(id)
    }

    /// Fails if only the name assigns `info` to this host, and nothing else would keep the drain from ending its guest.
    fn check_same_machine(&self, info: &DiskInfo, own_url: &str) -> HostResult<()> {
        let may_end = info.suspended_by.is_some() || info.details.is_quiesced;
        match find_guest(info) {
            Some((id, host)) if may_end && host.api_url != own_url && !self.pending_ids.contains(&id) => {
                let message = format!(
                    "its guest may wait for another host named {}, at {}: if that was this machine, sleep the disk, or use \
                     `wakedisk drain --discard-unflushed`",
                    host.host_name, host.api_url
                );
                Err(describe_failure(&info.name, HostError::new(ErrorKind::Conflict, message)))
            }
            _ => Ok(()),
        }
    }

    /// Only an export knows whether its file is open, so this fails for any suspended disk that may have one.
    fn check_no_open_file(&self, info: &DiskInfo, daemon: &Daemon) -> HostResult<()> {
        let (kind, cause) = if daemon.exports.get_mode().is_shutting_down {
            (ErrorKind::HostUnavailable, "the host is shutting down")
        } else if info.suspended_by.is_some() && self.pending_file_names.contains(&info.name) {
            (ErrorKind::Busy, "its file has yet to be resumed, and may be open")
        } else {
            return Ok(());
        };
        Err(describe_failure(
            &info.name,
            HostError::new(kind, format!("{cause}: repeat the drain, or add --discard-unflushed")),
        ))
    }

    /// Adds the disks of the journals of `pending_ids`. Fails if a head does not show whether its attachment has ended.
    async fn add_journals(
        &mut self,
        daemon: &Daemon,
        query: DrainQuery,
        pending_ids: &BTreeSet<AttachmentId>,
    ) -> HostResult<()> {
        let read_disk = async |id: &AttachmentId| {
            let _permit = daemon.exports.open_permits.acquire().await;
            let Some((name, protocol)) = find_journal_disk(&daemon.exports, *id).await? else { return Ok(None) };
            match daemon.engine.get_disk_info(&name).await {
                Ok(info) => Ok(Some((info, protocol))),
                Err(error) if query.discard_unflushed || matches!(error, EngineError::NotFound(_)) => Ok(None),
                Err(error) => Err(describe_failure(&name, error.into())),
            }
        };
        self.pending_ids = pending_ids.clone();
        for (info, protocol) in try_join_all(pending_ids.iter().map(&read_disk)).await?.into_iter().flatten() {
            if protocol == Protocol::File && find_guest(&info).is_some_and(|(id, _)| pending_ids.contains(&id)) {
                self.pending_file_names.insert(info.name.clone());
            }
            if self.find_attachment(&info).is_some() && self.disks.iter().all(|known| known.name != info.name) {
                self.disks.push(info);
            }
        }
        Ok(())
    }
}

async fn find_own_disks(daemon: &Daemon) -> HostResult<OwnDisks<'_>> {
    let mut own = OwnDisks {
        host_name: &daemon.name,
        other_urls: Vec::new(),
        pending_ids: BTreeSet::new(),
        pending_file_names: BTreeSet::new(),
        disks: Vec::new(),
    };
    let list_disks = async {
        let has_own_name = |info: &DiskInfo| own.find_attachment(info).is_some();
        let filter =
            DiskFilter { host_name: Some(&daemon.name), predicate: Some(&has_own_name), ..DiskFilter::default() };
        let (mut disks, mut after) = (Vec::new(), None);
        loop {
            let page = daemon.engine.catalog.find_disks(filter, after.as_ref(), MAX_PAGE_SIZE).await?;
            for name in &page.damaged_names {
                tracing::warn!(disk = %name, "the drain skips a damaged head");
            }
            disks.extend(page.disks);
            after = page.next_after;
            if after.is_none() {
                return HostResult::Ok(disks);
            }
        }
    };
    let (other_urls, mut disks) = tokio::try_join!(biased; daemon.list_other_urls_with_own_name(), list_disks)?;
    own.other_urls = other_urls;
    disks.retain(|info| own.find_attachment(info).is_some());
    Ok(OwnDisks { disks, ..own })
}

/// Ends each attachment without an export that a head assigns to this host, or that `pending_ids` has. Returns their disks.
async fn drain_earlier_processes(
    daemon: &Daemon,
    query: DrainQuery,
    pending_ids: &BTreeSet<AttachmentId>,
    undos: &watch::Receiver<()>,
) -> HostResult<Vec<DiskName>> {
    let mut own = find_own_disks(daemon).await?;
    own.add_journals(daemon, query, pending_ids).await?;
    let end_attachment = async |info: &DiskInfo| loop {
        check_draining(undos)?;
        if !query.discard_unflushed {
            own.check_same_machine(info, &daemon.api_url)?;
            own.check_no_open_file(info, daemon)?;
        }
        let result = daemon.engine.end_attachment(&info.name, own.find_attachment(info), query.discard_unflushed).await;
        match result.map_err(HostError::from) {
            Ok(_) => return Ok(Some(info.name.clone())),
            Err(HostError::HeldElsewhere { holder, .. })
                if own.is_own_host(&holder)
                    || daemon
                        .engine
                        .get_disk_info(&info.name)
                        .await
                        .is_ok_and(|info| own.find_attachment(&info).is_some()) => {}
            Err(HostError::HeldElsewhere { .. } | HostError::Other(ApiError { kind: ErrorKind::NotFound, .. })) => {
                return Ok(None);
            }
            Err(HostError::Other(ApiError { kind: ErrorKind::KeyUnavailable, .. })) => {
                let result = leave_held_disk(daemon, info, own.find_attachment(info), query).await;
                return result.map(|()| None).map_err(|error| describe_failure(&info.name, error));
            }
            Err(error) => return Err(describe_failure(&info.name, error)),
        }
        tokio::time::sleep(TAKEOVER_POLL_INTERVAL).await;
    };
    join_all(own.disks.iter().map(&end_attachment)).await.into_iter().filter_map(Result::transpose).collect()
}

/// The disk's flushes wait for their key in the bucket, so only its unflushed writes depend on this host.
async fn leave_held_disk(
    daemon: &Daemon,
    info: &DiskInfo,
    attachment_id: Option<AttachmentId>,
    query: DrainQuery,
) -> HostResult<()> {
    if !query.discard_unflushed && !info.details.is_quiesced {
        let message = format!(
            "disk {} may lack writes that its guest had not flushed, and its key is unavailable: restore the key and undo the \
             drain, or accept the last flush with `wakedisk drain --discard-unflushed`",
            info.name
        );
        return Err(HostError::new(ErrorKind::UnflushedWrites, message));
    }
    OptionFuture::from(attachment_id.map(|id| cancel_resumption(&daemon.exports, id))).await;
    Ok(())
}

/// Undo the drain of this host
///
/// A cordon stays.
#[utoipa::path(delete, path = "/v1/host/drain", tag = "hosts",
    responses((status = OK, body = Host), (status = "default", body = ApiError)))]
async fn cancel_drain(State(daemon): State<Arc<Daemon>>) -> HostResult<Json<Host>> {
    daemon.exports.set_drained(false);
    daemon.drain_undos.send_replace(());
    match daemon.get_host() {
        Host { state: HostState::Draining, name, .. } => Err(HostError::new(
            ErrorKind::HostUnavailable,
            format!("host {name} is shutting down or was drained again"),
        )),
        host => Ok(Json(host)),
    }
}

/// Make a host refuse wakes, and put all its disks to sleep
#[utoipa::path(post, path = "/v1/hosts/{host}/drain", tag = "hosts", params(("host" = String, Path), DrainQuery),
    responses((status = OK, body = DrainReport), (status = "default", body = ApiError)))]
async fn drain_named_host(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(host_name): HostPath,
    origin: Origin,
    query: QueryParameters<DrainQuery>,
) -> HostResult<Json<DrainReport>> {
    let result = match connect_to_host(&daemon, origin, &host_name).await? {
        Some(client) if query.0.discard_unflushed => client.drain_with_query(&host_name, query.0).await,
        Some(client) => client.drain_host().await,
        None => return drain_disks(daemon, query.0).await,
    };
    result.map(Json).map_err(HostError::from_listed_host)
}

/// Undo the drain of a host
///
/// A cordon stays.
#[utoipa::path(delete, path = "/v1/hosts/{host}/drain", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host), (status = "default", body = ApiError)))]
async fn cancel_named_drain(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(host_name): HostPath,
    origin: Origin,
) -> HostResult<Json<Host>> {
    match connect_to_host(&daemon, origin, &host_name).await? {
        Some(client) => client.cancel_drain().await.map(Json).map_err(HostError::from_listed_host),
        None => cancel_drain(State(daemon)).await,
    }
}

/// Make a host refuse wakes of further disks
///
/// Its guests continue. The cordon survives restarts of the host.
#[utoipa::path(put, path = "/v1/hosts/{host}/cordon", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host), (status = "default", body = ApiError)))]
async fn cordon_host(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(host_name): HostPath,
    origin: Origin,
) -> HostResult<Json<Host>> {
    if let Some(client) = connect_to_host(&daemon, origin, &host_name).await? {
        return client.cordon_host(&host_name).await.map(Json).map_err(HostError::from_listed_host);
    }
    daemon.run_with_timeout(daemon.exports.cordon.store(&daemon.engine, &daemon.environment, true)).await?;
    Ok(Json(daemon.get_host()))
}

/// Make a cordoned or drained host accept wakes
#[utoipa::path(delete, path = "/v1/hosts/{host}/cordon", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host), (status = "default", body = ApiError)))]
async fn uncordon_host(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(host_name): HostPath,
    origin: Origin,
) -> HostResult<Json<Host>> {
    if let Some(client) = connect_to_host(&daemon, origin, &host_name).await? {
        return client.uncordon_host(&host_name).await.map(Json).map_err(HostError::from_listed_host);
    }
    daemon.run_with_timeout(daemon.exports.cordon.store(&daemon.engine, &daemon.environment, false)).await?;
    cancel_drain(State(daemon)).await
}
