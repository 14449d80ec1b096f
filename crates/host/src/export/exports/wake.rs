//! The admission of wakes, and the options of their exports.

use std::sync::Arc;

use futures::future::OptionFuture;
use tokio::time::Instant;
use wakedisk_api::{Attachment, ErrorKind, Protocol, WakeRequest};
use wakedisk_engine::{Creation, DiskName, ForkSpecification, WakeMode};

use super::{DropGuard, ExportSource, Exports};
use crate::error::{HostError, HostResult};
use crate::export::Phase;
use crate::export::limiter::merge_limits;
use crate::sockets::SocketOptions;

/// Fails with the cause of the postponement if this process has yet to resume the attachment of the disk `name`, which a
/// wake would end. One that `is_forced` may do so, unless it lacks the same key. The caller runs exclusively.
async fn check_no_pending_resumption(exports: &Exports, name: &DiskName, is_forced: bool) -> HostResult<()> {
    if exports.pending_resumptions.lock().is_empty() {
        return Ok(());
    }
    let info = exports.engine.get_disk_info(name).await?;
    let error = exports.find_postponement(&info).filter(|error| !is_forced || error.kind == ErrorKind::KeyUnavailable);
    error.map_or(Ok(()), |error| Err(error.into()))
}

impl Exports {
    /// Wakes the disk `name` on this host, whatever `request.on` says.
    pub async fn wake_disk(self: &Arc<Self>, name: &DiskName, request: &WakeRequest) -> HostResult<Attachment> {
        let WakeRequest { force, discard_unflushed, limits, .. } = *request;
        let expected_version = request.if_content_version.as_deref().map(str::parse).transpose()?;
        let request = request.clone();
        let mode = match (force, discard_unflushed) {
            (true, _) => WakeMode::Force,
            (false, true) => WakeMode::Normal,
            (false, false) => WakeMode::Lossless,
        };
        self.run_exclusively(name, async move |this, name| {
            let start = Instant::now();
            let is_repeated = this.get_export(&name).is_some();
            let mut _admission = this.admit_wake(&name, request.protocol, is_repeated)?;
            let options = this.resolve_options(&request).await.map_err(|error| this.refuse_options(&error))?;
            if this.get_export(&name).is_none() {
                this.check_sockets().await?;
                check_no_pending_resumption(&this, &name, force).await?;
            }
            let disk = if is_repeated && let Some(disk) = this.engine.repeat_wake(&name, expected_version).await? {
                disk
            } else {
                if is_repeated {
                    _admission = this.admit_wake(&name, request.protocol, false)?;
                }
                this.engine.wake_disk_if(&name, mode, expected_version).await?
            };
            let export = match this.get_export(&name) {
                Some(export) if Arc::ptr_eq(export.disk(), &disk) && export.get_phase() == Phase::Serving => {
                    let restoration = export.restore_socket().await;
                    restoration.map_err(|error| {
                        HostError::new(ErrorKind::Conflict, format!("disk {name} is awake without a socket: {error:#}"))
                    })?;
                    this.engine.check_request_scope()?;
                    export.apply_repeated_wake(options, limits)?;
                    export
                }
                _ => {
                    let limits = merge_limits(limits, this.config.default_limits);
                    let export = this.open_export(disk, options, ExportSource::Wake(limits)).await?;
                    this.metrics.wake_duration.observe(start.elapsed().as_secs_f64());
                    export
                }
            };
            Ok(export.describe_attachment(&this.config.engine))
        })
        .await
    }

    /// Creates a fork, and serves it as `request` says if its creation has opened it. Creates nothing if this host would
    /// refuse the wake.
    pub async fn fork_and_wake_disk(
        self: &Arc<Self>,
        fork: ForkSpecification,
        request: &WakeRequest,
    ) -> HostResult<(Creation, Option<Attachment>)> {
        let request = request.clone();
        self.run_exclusively(&fork.name.clone(), async move |this, name| {
            let options = this.resolve_options(&request).await.map_err(|error| this.refuse_options(&error))?;
            if this.get_export(&name).is_some() {
                return Ok((this.engine.fork_disk(fork).await?, None));
            }
            let _admission = this.admit_wake(&name, request.protocol, false)?;
            this.check_sockets().await?;
            let (creation, disk) = this.engine.fork_and_wake_disk(fork).await?;
            let Some(disk) = disk else { return Ok((creation, None)) };
            let limits = merge_limits(request.limits, this.config.default_limits);
            let export = this.open_export(disk, options, ExportSource::Wake(limits)).await?;
            Ok((creation, Some(export.describe_attachment(&this.config.engine))))
        })
        .await
    }

    fn refuse_options(&self, error: &anyhow::Error) -> HostError {
        HostError::invalid_argument(format!("host {}: {error:#}", self.config.engine.host_name))
    }

    async fn resolve_options(&self, request: &WakeRequest) -> anyhow::Result<SocketOptions> {
        let WakeRequest { protocol, write_cache, mappable, user, .. } = request.clone();
        let is_file = protocol == Protocol::File;
        anyhow::ensure!(is_file || !write_cache, "`write_cache` is only for protocol file; {protocol} always has one");
        anyhow::ensure!(is_file || !mappable, "`mappable` is only for protocol file, not for {protocol}");
        self.sockets.check_protocol(protocol).await?;
        let user_id = OptionFuture::from(user.map(|user| self.sockets.resolve_user(user))).await.transpose()?;
        let is_write_through = is_file && !write_cache && !mappable;
        Ok(SocketOptions { protocol, user_id, is_write_through, is_mappable: mappable })
    }

    /// Counts a wake of `name` as pending until the result is dropped, or refuses it. One that `is_repeated` adds no disk.
    fn admit_wake(&self, name: &DiskName, protocol: Protocol, is_repeated: bool) -> HostResult<impl Sized + use<'_>> {
        let mut state = self.state.lock();
        let added_count = usize::from(!is_repeated);
        let other_count = state.get_awake_count() - usize::from(state.exports.contains_key(name));
        let max_count = self.config.max_awake_disks;
        let refusal = if let Some(refusal) = self.get_mode().describe_wake_refusal() {
            refusal.to_owned()
        } else if added_count > 0 && self.cordon.is_set() {
            "is cordoned; `wakedisk uncordon` makes it accept wakes".to_owned()
        } else if added_count > 0 && other_count >= max_count {
            format!("has reached its --max-awake-disks of {max_count}")
        } else {
            match (!is_repeated).then(|| self.sockets.reserve_descriptors(protocol)).transpose() {
                Ok(descriptors) => {
                    state.pending_wake_count += added_count;
                    return Ok((DropGuard(move || self.state.lock().pending_wake_count -= added_count), descriptors));
                }
                Err(error) => format!("is full: {error}; `prlimit --nofile` raises it"),
            }
        };
        Err(HostError::new(ErrorKind::HostUnavailable, format!("host {} {refusal}", self.config.engine.host_name)))
    }
}
