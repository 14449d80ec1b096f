//! The interface through which the engine reaches one log server.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::{
    BatchRange, FencedStream, Incarnation, LogServerError, LogServerResult, MAX_READ_RANGE_COUNT, MAX_READ_SIZE,
    OpenedStream, Request, Response, ServerStatus, StreamId, StreamSummary,
};

/// Runs on the task that reads the connection, so it must not block. It may send further requests.
pub type ResponseHandler = Box<dyn FnOnce(LogServerResult<Response>) + Send>;

/// Returns the client for a URL, without connecting. The error says why the URL is invalid.
pub type LogServerConnector = Arc<dyn Fn(&str) -> Result<Arc<dyn LogServerClient>, String> + Send + Sync>;

/// A client connects and reconnects on demand, and never repeats a request.
pub trait LogServerClient: Send + Sync + 'static {
    /// Sends `request` from the calling thread, without blocking.
    ///
    /// After `Ok`, `handler` is called exactly once, and never from within this call, so the caller may hold a lock
    /// that `handler` takes. It gets [`LogServerError::Unavailable`] if the connection fails, or makes no progress for
    /// 5 s. After `Err`, as when too many bytes are unanswered, nothing was sent and `handler` is dropped.
    fn send_request(&self, request: Request, handler: ResponseHandler) -> LogServerResult<()>;

    /// Runs, on the calling thread, the handlers of the appends and checks whose responses have arrived.
    fn poll_responses(&self) {}
}

impl dyn LogServerClient {
    /// Sends `request` now, rather than when the future is first polled.
    pub fn run_request(&self, request: Request) -> impl Future<Output = LogServerResult<Response>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        let send_result = self.send_request(request, Box::new(move |result| drop(sender.send(result))));
        async move {
            send_result?;
            receiver.await.unwrap_or_else(|_| Err(LogServerError::Unavailable("the client has stopped".into())))
        }
    }

    pub async fn get_status(&self) -> LogServerResult<ServerStatus> {
        match self.run_request(Request::Status).await? {
            Response::Status(status) => Ok(status),
            _ => Err(create_mismatch_error("status")),
        }
    }

    pub async fn open_stream(&self, stream: StreamId) -> LogServerResult<OpenedStream> {
        match self.run_request(Request::Open { stream }).await? {
            Response::Opened(opened) => Ok(opened),
            _ => Err(create_mismatch_error("open")),
        }
    }

    pub async fn truncate_stream(&self, stream: StreamId, incarnation: Incarnation, floor: u64) -> LogServerResult<()> {
        self.run_request(Request::Truncate { stream, incarnation, floor }).await.map(drop)
    }

    pub async fn delete_stream(&self, stream: StreamId) -> LogServerResult<()> {
        self.run_request(Request::Delete { stream }).await.map(drop)
    }

    pub async fn list_streams(&self, bucket_id: u128) -> LogServerResult<Vec<StreamSummary>> {
        match self.run_request(Request::ListStreams { bucket_id }).await? {
            Response::Streams(streams) => Ok(streams),
            _ => Err(create_mismatch_error("list_streams")),
        }
    }

    /// Fences the stream, and returns all pages from `first_batch_number` on as one. Fails if the server restarts or
    /// the stream is replaced between two pages.
    pub async fn fence_stream(&self, stream: StreamId, first_batch_number: u64) -> LogServerResult<FencedStream> {
        let get_page =
            async |first_batch_number| match self.run_request(Request::Fence { stream, first_batch_number }).await? {
                Response::Fenced(page) => Ok(page),
                _ => Err(create_mismatch_error("fence")),
            };
        let mut fenced = get_page(first_batch_number).await?;
        while let Some(next_batch_number) = fenced.next_batch_number {
            let page = get_page(next_batch_number).await?;
            if (&page.identity, page.incarnation) != (&fenced.identity, fenced.incarnation) {
                return Err(LogServerError::Unavailable("it restarted between two pages of a fence".into()));
            }
            fenced.batches.extend(page.batches);
            fenced.next_batch_number = page.next_batch_number;
        }
        Ok(fenced)
    }

    /// Returns the bytes of each range, or `None` where the server cannot supply them. Any number and size of ranges
    /// is allowed: they are sent in as many successive requests as the limits of the protocol need.
    pub async fn read_ranges(&self, stream: StreamId, ranges: &[BatchRange]) -> LogServerResult<Vec<Option<Bytes>>> {
        let mut parts = Vec::new();
        for request_ranges in divide_ranges(ranges) {
            let request = Request::Read { stream, ranges: request_ranges.clone() };
            let Response::Data { missing_indexes, content } = self.run_request(request).await? else {
                return Err(create_mismatch_error("read"));
            };
            let mut content = content.to_bytes();
            for (index, range) in (0..).zip(request_ranges) {
                let is_present = missing_indexes.binary_search(&index).is_err();
                if is_present && content.len() < range.length as usize {
                    return Err(create_mismatch_error("read"));
                }
                parts.push(is_present.then(|| content.split_to(range.length as usize)));
            }
        }
        let mut parts = parts.into_iter();
        let join_parts = |range: &BatchRange| match split_range(range).count() {
            1 => parts.next().flatten(),
            part_count => {
                let range_parts = Vec::from_iter(parts.by_ref().take(part_count));
                Some(range_parts.into_iter().collect::<Option<Vec<_>>>()?.concat().into())
            }
        };
        Ok(ranges.iter().map(join_parts).collect())
    }
}

/// Returns parts of at most `MAX_READ_SIZE` bytes.
fn split_range(range: &BatchRange) -> impl Iterator<Item = BatchRange> {
    (0..range.length.max(1)).step_by(MAX_READ_SIZE).map(|start| BatchRange {
        batch_number: range.batch_number,
        offset: range.offset.saturating_add(start),
        length: (range.length - start).min(az::strict_cast(MAX_READ_SIZE)),
    })
}

/// Returns the ranges of each request.
fn divide_ranges(ranges: &[BatchRange]) -> Vec<Vec<BatchRange>> {
    let (mut requests, mut request_size) = (Vec::<Vec<BatchRange>>::new(), 0);
    for part in ranges.iter().flat_map(split_range) {
        request_size += part.get_charged_size();
        match requests.last_mut() {
            Some(last) if last.len() < MAX_READ_RANGE_COUNT && request_size <= MAX_READ_SIZE => last.push(part),
            _ => {
                requests.push(vec![part]);
                request_size = part.get_charged_size();
            }
        }
    }
    requests
}

fn create_mismatch_error(request_kind: &str) -> LogServerError {
    LogServerError::Unavailable(format!("its response does not match the {request_kind} request"))
}
