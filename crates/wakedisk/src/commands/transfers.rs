//! `import` and `export`.

mod batch_window;

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use az::StrictAs;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use wakedisk_api::{
    ApiError, ByteRange, Client, Disk, ErrorKind, ExportRequest, FinishImportQuery, ImageExport, ImageImport,
    ImportRequest, encode_extents, format_size,
};

use self::batch_window::BatchWindow;
use super::Action;
use crate::dev::run_until_interrupted;
use crate::raw_image::RawImage;

const BATCH_SIZE: u64 = 16 << 20;
const CONCURRENT_BATCH_COUNT: usize = 16;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
/// Hosts clean up by themselves too, only later.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);

fn create_progress_bar(byte_count: u64) -> ProgressBar {
    let template = "{wide_bar} {binary_bytes} of {binary_total_bytes}, {binary_bytes_per_sec}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(byte_count).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// Runs `transfer` until it ends or a signal arrives, and calls `renew` regularly meanwhile.
async fn run_transfer<T>(
    transfer: impl Future<Output = Result<T>>,
    renew: impl AsyncFn() -> Result<(), ApiError>,
) -> Result<T> {
    let renew_regularly = async {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // A renewal can wait behind batches, whose own errors end a transfer that has stalled or lost its host.
            let is_transient = |error: &ApiError| matches!(error.kind, ErrorKind::Timeout | ErrorKind::HostUnreachable);
            renew().await.or_else(|error| if is_transient(&error) { Ok(()) } else { Err(error) })?;
        }
    };
    tokio::select! {
        result = run_until_interrupted(transfer) => result?,
        result = renew_regularly => result,
    }
}

#[derive(clap::Args)]
#[command(after_help = "The disk appears only when the import is complete. Holes and blocks of zeros take no space.")]
pub struct ImportArgs {
    /// Name of the new disk
    name: String,
    /// Encrypt the disk with this tenant's key
    #[arg(long)]
    tenant: Option<String>,
    /// Raw image: a file or a block device. Its size is rounded up to a multiple of 512 bytes
    file: PathBuf,
    /// Import the file even if it starts like a qcow2 or other image format
    #[arg(long)]
    raw: bool,
}

impl ImportArgs {
    fn open_image(&self) -> Result<RawImage> {
        let image = RawImage::open(&self.file)?;
        if !self.raw {
            image.check_format(&self.file)?;
        }
        Ok(image)
    }
}

/// Returns the total length of the uploaded extents.
async fn upload_image(client: &Client, id: &str, image: RawImage) -> Result<u64> {
    let progress_bar = create_progress_bar(image.get_disk_size());
    let read_batch = async |mut image: RawImage| {
        let read = move || {
            let start = image.position();
            let Some(extents) = image.read_batch(BATCH_SIZE)? else { return Ok(None) };
            let data_bytes: u64 = extents.iter().map(|(_, data)| data.len() as u64).sum();
            anyhow::Ok(Some(((encode_extents(&extents), data_bytes, image.position() - start), image)))
        };
        tokio::task::spawn_blocking(read).await?
    };
    let (window, total_data_bytes) = (BatchWindow::default(), AtomicU64::new(0));
    let upload_batch = async |(body, data_bytes, byte_count): (bytes::Bytes, u64, u64)| {
        total_data_bytes.fetch_add(data_bytes, Relaxed);
        if !body.is_empty() {
            let size = body.len() as u64;
            window.run_batch(size, || client.write_import(id, body.clone()).map_ok(|()| size).err_into()).await?;
        }
        progress_bar.inc(byte_count);
        anyhow::Ok(())
    };
    stream::try_unfold(image, read_batch).try_for_each_concurrent(CONCURRENT_BATCH_COUNT, upload_batch).await?;
    Ok(total_data_bytes.into_inner())
}

impl Action for ImportArgs {
    type Output = Disk;

    async fn execute(&self, client: &Client) -> Result<Disk> {
        let image = self
            .open_image()
            .map_err(|error| ApiError::invalid_argument(format!("cannot import {}: {error:#}", self.file.display())))?;
        let request =
            ImportRequest { name: self.name.clone(), size: image.get_disk_size(), tenant: self.tenant.clone() };
        let ImageImport { id, accepts_data_bytes } = client.begin_import_with(&request).await?;
        let renew = async || client.write_import(&id, bytes::Bytes::new()).await;
        let query = match run_transfer(upload_image(client, &id, image), renew).await {
            Ok(data_bytes) => FinishImportQuery { data_bytes: accepts_data_bytes.then_some(data_bytes) },
            Err(error) => {
                drop(client.with_timeout(CLEANUP_TIMEOUT).cancel_import(&id).await);
                return Err(error.context(format!("disk {} was not created", self.name)));
            }
        };
        let result = run_until_interrupted(client.finish_import_with(&id, query)).await;
        Ok(result.with_context(|| format!("disk {} may have been created", self.name))??)
    }

    fn format_output(&self, disk: &Disk) -> String {
        format!("imported {} ({})", disk.name, format_size(disk.size))
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "An awake disk is exported as of the start. The file appears only when it is complete, with mode 0600."
)]
pub struct ExportArgs {
    /// A disk, or one of its snapshots
    #[arg(value_name = "DISK[@SNAPSHOT]")]
    source: String,
    /// Sparse raw image to create
    file: PathBuf,
    /// Replace the file if it exists
    #[arg(long)]
    force: bool,
}

#[derive(Serialize)]
pub struct ExportedImage {
    file: String,
    size: u64,
    /// The bytes that are not holes.
    data_bytes: u64,
}

impl ExportArgs {
    fn create_partial_file(&self) -> Result<tempfile::NamedTempFile> {
        ensure!(self.file != Path::new("-"), "a sparse image cannot go to standard output; name a file");
        if let Ok(metadata) = self.file.symlink_metadata() {
            ensure!(metadata.is_file(), "it exists and is not a regular file");
            ensure!(self.force, "it exists; pass --force to replace it");
        }
        Ok(tempfile::Builder::new().prefix("wakedisk-export-").suffix(".partial").tempfile_in(self.get_directory())?)
    }

    fn get_directory(&self) -> &Path {
        self.file.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
    }

    /// Makes the directory entry of `file` durable.
    fn sync_directory(&self, file: &std::fs::File) -> std::io::Result<()> {
        // A directory can be writable without being readable.
        let result = std::fs::File::open(self.get_directory());
        result.map_or_else(|_| Ok(rustix::fs::syncfs(file)?), |directory| directory.sync_all())
    }
}

/// Writes the export to `file`, and adds the bytes written to `data_bytes`.
async fn download_image(
    client: &Client,
    export: &ImageExport,
    file: Arc<std::fs::File>,
    data_bytes: &mut u64,
) -> Result<()> {
    file.set_len(export.size)?;
    let progress_bar = create_progress_bar(export.ranges.iter().map(|range| range.length).sum());
    let batches = export.ranges.iter().flat_map(|range| {
        let end = range.offset + range.length;
        (range.offset..end)
            .step_by(BATCH_SIZE.strict_as::<usize>())
            .map(move |offset| ByteRange { offset, length: BATCH_SIZE.min(end - offset) })
    });
    let download_batch = &async |range: ByteRange| {
        let (extents, file) = (client.read_export(&export.id, range).await?, file.clone());
        let byte_count: u64 = extents.iter().map(|(_, data)| data.len() as u64).sum();
        let write = move || extents.iter().try_for_each(|(offset, data)| file.write_all_at(data, *offset));
        tokio::task::spawn_blocking(write).await??;
        progress_bar.inc(range.length);
        anyhow::Ok(byte_count)
    };
    let window = BatchWindow::default();
    let downloads = stream::iter(batches).map(|range| window.run_batch(range.length, move || download_batch(range)));
    let mut downloads = downloads.buffer_unordered(CONCURRENT_BATCH_COUNT);
    while let Some(byte_count) = downloads.try_next().await? {
        *data_bytes += byte_count;
    }
    Ok(())
}

impl Action for ExportArgs {
    type Output = ExportedImage;

    async fn execute(&self, client: &Client) -> Result<ExportedImage> {
        let describe_failure = || format!("cannot export to {}", self.file.display());
        let partial = self.create_partial_file();
        let partial =
            partial.map_err(|error| ApiError::invalid_argument(format!("{}: {error:#}", describe_failure())))?;
        let (name, snapshot) =
            self.source.split_once('@').map_or((&*self.source, None), |(name, snapshot)| (name, Some(snapshot)));
        let request = ExportRequest { name: name.to_owned(), snapshot: snapshot.map(str::to_owned) };
        let export = run_until_interrupted(client.begin_export(&request)).await??;

        let (file, mut data_bytes) = (Arc::new(partial.as_file().try_clone()?), 0);
        let download = download_image(client, &export, file.clone(), &mut data_bytes);
        let result = run_transfer(download, async || client.renew_export(&export.id).await).await;
        drop(client.with_timeout(CLEANUP_TIMEOUT).end_export(&export.id).await);
        result.with_context(describe_failure)?;
        tokio::task::spawn_blocking(move || file.sync_all()).await?.with_context(describe_failure)?;
        let persisted = if self.force { partial.persist(&self.file) } else { partial.persist_noclobber(&self.file) };
        let file = persisted.map_err(|error| error.error).with_context(describe_failure)?;
        self.sync_directory(&file).with_context(describe_failure)?;
        Ok(ExportedImage { file: self.file.display().to_string(), size: export.size, data_bytes })
    }

    fn format_output(&self, image: &ExportedImage) -> String {
        let (size, data_size) = (format_size(image.size), format_size(image.data_bytes));
        format!("exported {} to {} ({size}, of which {data_size} is data)", self.source, image.file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfer_outlasts_only_transient_errors_of_its_renewals() {
        for (kind, is_transient) in [(ErrorKind::HostUnreachable, true), (ErrorKind::NotFound, false)] {
            let transfer = async {
                tokio::time::sleep(3 * RENEWAL_INTERVAL).await;
                Ok(())
            };
            let result = run_transfer(transfer, async || Err(ApiError::new(kind, "renewal failed"))).await;
            assert_eq!(result.is_ok(), is_transient, "kind={kind:?}");
        }
    }
}
