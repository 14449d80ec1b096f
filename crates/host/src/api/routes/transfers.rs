//! `/v1/imports` and `/v1/exports`: raw images.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::{Extension, Json};
use az::StrictAs;
use futures::TryStreamExt;
use futures::future::OptionFuture;
use utoipa_axum::routes;
use wakedisk_api::{
    ApiError, ByteRange, Change, ChangePage, ChangeQuery, Disk, ExportRequest, FinishImportQuery, ImageExport,
    ImageImport, ImportRequest, RangeDigest, RangesRequest, compress_ranges, decode_extents, encode_extents,
};
use wakedisk_engine::{ExportId, MAX_TRANSFER_SIZE};
use wakedisk_store::Pool;

use super::Routes;
use super::disks::describe_disk;
use super::extract::{JsonBody, Origin, PathSegments, QueryParameters, parse_name, parse_new_name, parse_tenant};
use crate::auth::tokens::Principal;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::transfers::DataPermit;

/// How long the body of an upload that has timed out is read and discarded.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

type IdPath = PathSegments<String>;

/// The `{id}` of an export whose disk is within the principal's scope.
struct ExportPath(ExportId);

impl FromRequestParts<Arc<Daemon>> for ExportPath {
    type Rejection = HostError;

    async fn from_request_parts(parts: &mut Parts, daemon: &Arc<Daemon>) -> HostResult<Self> {
        let PathSegments(id) = IdPath::from_request_parts(parts, daemon).await?;
        let principal: &Principal = parts.extensions.get().expect("every request with a token has a principal");
        authorize_export(daemon, principal, &id).await.map(Self)
    }
}

/// Parses `id`, and fails unless its disk is within the scope of `principal`.
async fn authorize_export(daemon: &Daemon, principal: &Principal, id: &str) -> HostResult<ExportId> {
    let id: ExportId = id.parse()?;
    principal.check_disk_name(id.get_disk_name())?;
    if !principal.get_name_prefix().is_empty() {
        let current_name = daemon.run_with_timeout(daemon.engine.resolve_export_name(&id)).await?;
        principal.check_disk_name(&current_name).map_err(|_| principal.refuse_request("this export"))?;
    }
    Ok(id)
}

/// A response body, which keeps its permit until it has been sent.
struct ExportData {
    bytes: Bytes,
    _permit: DataPermit,
}

impl AsRef<[u8]> for ExportData {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(begin_import))
        .routes(routes!(write_import))
        .routes(routes!(finish_import))
        .routes(routes!(cancel_import))
        .routes(routes!(begin_export))
        .routes(routes!(read_export))
        .routes(routes!(list_changes))
        .routes(routes!(read_ranges))
        .routes(routes!(get_range_digest))
        .routes(routes!(renew_export))
        .routes(routes!(end_export))
}

/// Begin an import
///
/// The disk appears when the import finishes. The import is cancelled after 2 minutes without a request, and by any
/// request that creates or deletes the name.
#[utoipa::path(post, path = "/v1/imports", tag = "images", request_body = ImportRequest,
    responses((status = OK, body = ImageImport), (status = "default", body = ApiError)))]
async fn begin_import(
    State(daemon): State<Arc<Daemon>>,
    Extension(principal): Extension<Principal>,
    JsonBody(request): JsonBody<ImportRequest>,
) -> HostResult<Json<ImageImport>> {
    let name = parse_new_name(&request.name)?;
    principal.check_disk_name(&name)?;
    let tenant = principal.resolve_tenant(parse_tenant(request.tenant.as_deref())?)?;
    let permit = daemon.transfers.admit_import(&principal)?;
    let import =
        daemon.run_with_timeout(daemon.engine.begin_tenant_import(&name, request.size, tenant.as_ref())).await?;
    Ok(Json(ImageImport {
        id: daemon.transfers.register_import(import, permit, &daemon.environment),
        accepts_data_bytes: true,
    }))
}

/// Upload part of an image
///
/// The body is at most 32 MiB of extents in ascending order. Each is an offset and a length, both 64-bit
/// little-endian and multiples of 4096 except at the end of the disk, and then its data. Requests may run
/// concurrently, and must not overlap.
#[utoipa::path(post, path = "/v1/imports/{id}/data", tag = "images", params(("id" = String, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn write_import(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(id): IdPath,
    Extension(principal): Extension<Principal>,
    body: Body,
) -> HostResult<StatusCode> {
    let import = daemon.transfers.get_import(&id, &principal)?;
    let mut unread_body = Some(body);
    let write = async {
        let _permit = daemon.transfers.admit_data_request(&principal).await;
        let body = unread_body.take().unwrap_or_default();
        let body = axum::body::to_bytes(body, MAX_TRANSFER_SIZE.strict_as::<usize>()).await.map_err(|error| {
            HostError::invalid_argument(format!("cannot read a body of at most {MAX_TRANSFER_SIZE} bytes: {error}"))
        })?;
        Ok::<_, HostError>(import.write_extents(&decode_extents(body)?).await?)
    };
    let result = daemon.run_with_timeout(write).await;
    // Closing a connection with unread data resets it, and the client would not see the timeout error.
    if let Some(body) = unread_body {
        let chunks = body.into_data_stream().try_for_each(|_| std::future::ready(Ok(())));
        drop(tokio::time::timeout(DISCARD_TIMEOUT, chunks).await);
    }
    result.map(|()| StatusCode::NO_CONTENT)
}

/// Publish the imported disk
#[utoipa::path(post, path = "/v1/imports/{id}/finish", tag = "images", params(("id" = String, Path), FinishImportQuery),
    responses((status = OK, body = Disk), (status = "default", body = ApiError)))]
async fn finish_import(
    State(daemon): State<Arc<Daemon>>,
    Extension(principal): Extension<Principal>,
    PathSegments(id): IdPath,
    QueryParameters(query): QueryParameters<FinishImportQuery>,
) -> HostResult<Json<Disk>> {
    let import = daemon.transfers.get_import(&id, &principal)?;
    let finish = async {
        OptionFuture::from(query.data_bytes.map(|bytes| import.check_data_size(bytes))).await.transpose()?;
        import.finish().await
    };
    let info = daemon.run_with_timeout(finish).await?;
    daemon.transfers.remove_import(&id);
    Ok(Json(describe_disk(info)))
}

/// Cancel an import
#[utoipa::path(delete, path = "/v1/imports/{id}", tag = "images", params(("id" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn cancel_import(
    State(daemon): State<Arc<Daemon>>,
    Extension(principal): Extension<Principal>,
    PathSegments(id): IdPath,
) -> HostResult<StatusCode> {
    daemon.run_with_timeout(daemon.transfers.get_import(&id, &principal)?.cancel()).await?;
    daemon.transfers.remove_import(&id);
    Ok(StatusCode::NO_CONTENT)
}

/// Begin an export of a snapshot, or of a disk's current content
///
/// The content stays readable until the export ends, or is not renewed for the hosts' `--gc-grace-period`.
#[utoipa::path(post, path = "/v1/exports", tag = "images", request_body = ExportRequest,
    responses((status = OK, body = ImageExport), (status = "default", body = ApiError)))]
async fn begin_export(
    State(daemon): State<Arc<Daemon>>,
    origin: Origin,
    Extension(principal): Extension<Principal>,
    JsonBody(request): JsonBody<ExportRequest>,
) -> HostResult<Json<ImageExport>> {
    let (name, snapshot) = (parse_name(&request.name)?, request.snapshot.as_deref().map(parse_name).transpose()?);
    principal.check_disk_name(&name)?;
    let result = daemon.run_with_timeout(daemon.engine.begin_export(&name, snapshot.as_ref())).await.map(|export| {
        let (snapshot_id, ranges) =
            (export.id.get_snapshot_id().to_string(), export.ranges.into_iter().map(Into::into));
        ImageExport { id: export.id.to_string(), snapshot_id, size: export.size, ranges: ranges.collect() }
    });
    origin.forward_to_holder(&daemon, result, async |client| client.begin_export(&request).await).await.map(Json)
}

/// Download part of an image
///
/// The range starts at a multiple of 4096 and is at most 32 MiB long. The body has the encoding of an import's.
#[utoipa::path(get, path = "/v1/exports/{id}/data", tag = "images", params(("id" = String, Path), ByteRange),
    responses((status = OK, content_type = "application/octet-stream"), (status = "default", body = ApiError)))]
async fn read_export(
    State(daemon): State<Arc<Daemon>>,
    ExportPath(id): ExportPath,
    Extension(principal): Extension<Principal>,
    QueryParameters(range): QueryParameters<ByteRange>,
) -> HostResult<Bytes> {
    let read = async {
        let permit = daemon.transfers.admit_data_request(&principal).await;
        let extents = daemon.engine.read_export(&id, range.into()).await?;
        let encode = move || Bytes::from_owner(ExportData { bytes: encode_extents(&extents), _permit: permit });
        Ok::<_, HostError>(daemon.environment.run_blocking(encode).await)
    };
    daemon.run_with_timeout(read).await
}

/// List one page of the ranges that changed since another export
///
/// Reads no data. Outside the ranges, both exports have the same bytes. A range that was written again with the same
/// bytes can be listed.
#[utoipa::path(get, path = "/v1/exports/{id}/changes", tag = "images", params(("id" = String, Path), ChangeQuery),
    responses((status = OK, body = ChangePage), (status = "default", body = ApiError)))]
async fn list_changes(
    State(daemon): State<Arc<Daemon>>,
    ExportPath(id): ExportPath,
    Extension(principal): Extension<Principal>,
    QueryParameters(ChangeQuery { base, offset }): QueryParameters<ChangeQuery>,
) -> HostResult<Json<ChangePage>> {
    let base_id = OptionFuture::from(base.as_deref().map(|base| authorize_export(&daemon, &principal, base)));
    let base_id = base_id.await.transpose()?;
    let list = async {
        let _permit = daemon.transfers.admit_data_request(&principal).await;
        let base = OptionFuture::from(base_id.as_ref().map(|base_id| daemon.engine.open_export(base_id)));
        let (reader, base) = futures::join!(daemon.engine.open_export(&id), base);
        reader?.list_changes(base.transpose()?.as_ref(), offset).await
    };
    let page = daemon.run_with_timeout(list).await?;
    let changes = page.changes.into_iter().map(|change| {
        let ByteRange { offset, length } = change.bytes.into();
        Change { offset, length, zero: change.is_zero }
    });
    Ok(Json(ChangePage { changes: changes.collect(), next_offset: page.next_offset }))
}

/// Download several ranges of an image, compressed
///
/// The body is one zstd frame with the bytes of all ranges, one after another.
#[utoipa::path(post, path = "/v1/exports/{id}/ranges", tag = "images", params(("id" = String, Path)),
    request_body = RangesRequest,
    responses((status = OK, content_type = "application/octet-stream"), (status = "default", body = ApiError)))]
async fn read_ranges(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(id): IdPath,
    Extension(principal): Extension<Principal>,
    JsonBody(RangesRequest { ranges }): JsonBody<RangesRequest>,
) -> HostResult<Bytes> {
    let id = authorize_export(&daemon, &principal, &id).await?;
    let read = async {
        let permit = daemon.transfers.admit_data_request(&principal).await;
        let reader = daemon.engine.open_export(&id).await?;
        let data = reader.read_ranges(ranges.into_iter().map(Into::into).collect()).await?;
        let compress = move || Bytes::from_owner(ExportData { bytes: compress_ranges(&data), _permit: permit });
        Ok::<_, HostError>(daemon.environment.run_job(Pool::Background, compress).await)
    };
    daemon.run_with_timeout(read).await
}

/// Compute the SHA-256 of part of an image
///
/// The range starts at a multiple of 4096 and is at most 32 MiB long.
#[utoipa::path(get, path = "/v1/exports/{id}/digest", tag = "images", params(("id" = String, Path), ByteRange),
    responses((status = OK, body = RangeDigest), (status = "default", body = ApiError)))]
async fn get_range_digest(
    State(daemon): State<Arc<Daemon>>,
    ExportPath(id): ExportPath,
    Extension(principal): Extension<Principal>,
    QueryParameters(range): QueryParameters<ByteRange>,
) -> HostResult<Json<RangeDigest>> {
    let compute = async {
        let _permit = daemon.transfers.admit_data_request(&principal).await;
        let data = daemon.engine.open_export(&id).await?.read_ranges(vec![range.into()]).await?;
        Ok::<_, HostError>(daemon.environment.run_job(Pool::Background, move || RangeDigest::compute(&data)).await)
    };
    daemon.run_with_timeout(compute).await.map(Json)
}

/// Keep an export from expiring
#[utoipa::path(post, path = "/v1/exports/{id}/renew", tag = "images", params(("id" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn renew_export(State(daemon): State<Arc<Daemon>>, ExportPath(id): ExportPath) -> HostResult<StatusCode> {
    daemon.run_with_timeout(daemon.engine.renew_export(&id)).await.map(|()| StatusCode::NO_CONTENT)
}

/// End an export
#[utoipa::path(delete, path = "/v1/exports/{id}", tag = "images", params(("id" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn end_export(State(daemon): State<Arc<Daemon>>, ExportPath(id): ExportPath) -> HostResult<StatusCode> {
    daemon.run_with_timeout(daemon.engine.end_export(&id)).await.map(|()| StatusCode::NO_CONTENT)
}
