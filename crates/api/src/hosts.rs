//! The client calls that probe, cordon and drain hosts.

use reqwest::{Method, RequestBuilder};

use crate::client::encode_name;
use crate::{ApiError, Client, Disk, DrainQuery, DrainReport, Host, SleepQuery};

/// Marks the response to a probe of an attachment whose uploads are progressing.
pub const UPLOADING_HEADER: &str = "wakedisk-uploading";

impl Client {
    /// Returns once the object store has answered a request of the host.
    pub async fn probe_store(&self) -> Result<(), ApiError> {
        self.get_response(self.build_request(Method::GET, "/v1/host/store")).await.map(drop)
    }

    /// Waits until the host has a log that was not sealed before this call, and returns whether it sends
    /// [`UPLOADING_HEADER`]. Fails with `not_found` unless it has the attachment `id`.
    pub async fn probe_attachment(&self, id: &str) -> Result<bool, ApiError> {
        let path = format!("/v1/host/attachments/{}", encode_name(id)?);
        let response = self.get_response(self.build_request(Method::GET, &path)).await?;
        Ok(response.headers().contains_key(UPLOADING_HEADER))
    }

    /// Like [`Self::sleep_disk`], but accepts the last flush of a holder that was taken over.
    pub async fn sleep_or_discard_unflushed(&self, name: &str) -> Result<Disk, ApiError> {
        self.sleep_attachment(name, &SleepQuery { discard_unflushed: true, ..SleepQuery::default() }).await
    }

    pub async fn drain_with_query(&self, host_name: &str, query: DrainQuery) -> Result<DrainReport, ApiError> {
        self.send_request(self.build_host_request(Method::POST, host_name, "drain")?.query(&query)).await
    }

    /// Makes the host that this client addresses refuse wakes, and puts all its disks to sleep.
    pub async fn drain_host(&self) -> Result<DrainReport, ApiError> {
        self.send_request(self.build_request(Method::POST, "/v1/host/drain")).await
    }

    /// Undoes [`Self::drain_host`], but not a cordon.
    pub async fn cancel_drain(&self) -> Result<Host, ApiError> {
        self.send_request(self.build_request(Method::DELETE, "/v1/host/drain")).await
    }

    pub async fn drain_named_host(&self, host_name: &str) -> Result<DrainReport, ApiError> {
        self.drain_with_query(host_name, DrainQuery::default()).await
    }

    pub async fn cancel_named_drain(&self, host_name: &str) -> Result<Host, ApiError> {
        self.send_request(self.build_host_request(Method::DELETE, host_name, "drain")?).await
    }

    /// Makes a host refuse wakes of further disks, also after a restart.
    pub async fn cordon_host(&self, host_name: &str) -> Result<Host, ApiError> {
        self.send_request(self.build_host_request(Method::PUT, host_name, "cordon")?).await
    }

    /// Undoes both a cordon and a drain.
    pub async fn uncordon_host(&self, host_name: &str) -> Result<Host, ApiError> {
        self.send_request(self.build_host_request(Method::DELETE, host_name, "cordon")?).await
    }

    pub(crate) fn build_host_request(
        &self,
        method: Method,
        host_name: &str,
        action: &str,
    ) -> Result<RequestBuilder, ApiError> {
        Ok(self.build_request(method, &format!("/v1/hosts/{}/{action}", encode_name(host_name)?)))
    }
}
