//! Reads responses within a size limit, whatever length they declare.

use std::error::Error;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

use super::responses::Response;
use crate::StoreError;

/// Fits a listing of 1,000 keys of 1,024 bytes, with every character escaped.
pub(super) const MAX_DOCUMENT_SIZE: usize = 8 << 20;
/// The most memory that a response gets before its bytes arrive.
const MAX_PREALLOCATED_SIZE: usize = 64 << 20;

/// Sends `request`, and fails if the response's body exceeds `max_size`.
async fn read_response(client: &HttpClient, request: HttpRequest, max_size: usize) -> Result<Response, HttpError> {
    let (parts, body) = client.execute(request).await?.into_parts();
    let declared_size = parts.headers.get("content-length").and_then(|size| size.to_str().ok()?.parse::<usize>().ok());
    let (mut chunks, mut bytes) = (body.bytes_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await? {
        if declared_size.unwrap_or(0).max(bytes.len() + chunk.len()) > max_size {
            let error = StoreError::Unproven(format!("the response (HTTP {}) exceeds {max_size} bytes", parts.status));
            return Err(HttpError::new(HttpErrorKind::Decode, error));
        }
        if bytes.is_empty() && declared_size == Some(chunk.len()) {
            // The connection returns to the pool once the end of the body has been read.
            chunks.try_next().await?;
            return Ok(Response::from_parts(parts, chunk));
        }
        bytes.reserve_exact(declared_size.unwrap_or(0).min(MAX_PREALLOCATED_SIZE).saturating_sub(bytes.len()));
        bytes.extend_from_slice(&chunk);
    }
    Ok(Response::from_parts(parts, Bytes::from(bytes)))
}

pub(super) async fn fetch_response(
    client: &HttpClient,
    request: HttpRequest,
    max_size: usize,
) -> Result<Response, StoreError> {
    read_response(client, request, max_size).await.map_err(|error| {
        match iterate_sources(&error).find_map(|source| source.downcast_ref::<StoreError>()) {
            Some(classified) => classified.clone(),
            None if error.kind() == HttpErrorKind::InvalidRequest => StoreError::Rejected(describe_error(&error)),
            None => StoreError::Unavailable(describe_error(&error)),
        }
    })
}

fn iterate_sources<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

/// Appends the causes, such as "Connection refused", which the message of `error` omits.
pub(super) fn describe_error(error: &(dyn Error + 'static)) -> String {
    iterate_sources(error).skip(1).map(ToString::to_string).fold(error.to_string(), |message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}

/// For the credential providers of `object_store`, which would allocate whatever length a response declares.
#[derive(Debug)]
pub(super) struct SizeLimited<T>(pub T);

impl<T: HttpConnector> HttpConnector for SizeLimited<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(SizeLimited(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for SizeLimited<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        Ok(read_response(&self.0, request, MAX_DOCUMENT_SIZE).await?.map(Into::into))
    }
}
