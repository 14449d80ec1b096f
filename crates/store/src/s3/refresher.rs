//! Renews a credential in the background, so that no request waits for a renewal or fails with it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::StoreError;

/// Also the shortest time between two fetches.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a value, and the time after which to fetch the next one.
type Fetch<T> = Arc<dyn Fn() -> BoxFuture<'static, Result<(T, Duration), StoreError>> + Send + Sync>;

struct State<T> {
    /// The last value that was fetched. It stays in use while renewals fail: the store decides when it has expired.
    value: Option<T>,
    /// Why the last fetch failed.
    error: Option<StoreError>,
}

pub(super) struct Refresher<T> {
    service_name: &'static str,
    fetch: Fetch<T>,
    state: watch::Sender<State<T>>,
    refresh_request: Arc<Notify>,
    /// Started by the first request.
    task: OnceLock<AbortOnDropHandle<()>>,
}

impl<T: Clone + Send + Sync + 'static> Refresher<T> {
    pub fn new<F>(service_name: &'static str, fetch: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<(T, Duration), StoreError>> + Send + 'static,
    {
        Self {
            service_name,
            fetch: Arc::new(move || Box::pin(fetch())),
            state: watch::Sender::new(State { value: None, error: None }),
            refresh_request: Arc::default(),
            task: OnceLock::new(),
        }
    }

    /// Waits only for the first fetch.
    pub async fn get_value(&self) -> Result<T, StoreError> {
        if let Some(value) = &self.state.borrow().value {
            return Ok(value.clone());
        }
        self.task.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(self.create_refresh_loop())));
        let mut receiver = self.state.subscribe();
        let state = receiver.wait_for(|state| state.value.is_some() || state.error.is_some()).await;
        let state = state.expect("self holds the sender");
        state.value.clone().ok_or_else(|| state.error.clone().expect("the state has a value or an error"))
    }

    /// Fetches a new value soon. Returns why the last fetch failed, if it did.
    pub fn request_refresh(&self) -> Option<StoreError> {
        self.refresh_request.notify_one();
        self.state.borrow().error.clone()
    }

    fn create_refresh_loop(&self) -> impl Future<Output = ()> + use<T> {
        let (service_name, fetch) = (self.service_name, self.fetch.clone());
        let (state, refresh_request) = (self.state.clone(), self.refresh_request.clone());
        async move {
            loop {
                let result = tokio::time::timeout(FETCH_TIMEOUT, fetch()).await;
                let interval = match result
                    .unwrap_or_else(|_| Err(StoreError::NoCredentials(format!("no response within {FETCH_TIMEOUT:?}"))))
                {
                    Ok((value, interval)) => {
                        state.send_replace(State { value: Some(value), error: None });
                        interval
                    }
                    Err(error) => {
                        let error = match error {
                            StoreError::Rejected(cause) => StoreError::Rejected(format!("{service_name}: {cause}")),
                            StoreError::NoCredentials(cause) => {
                                StoreError::NoCredentials(format!("{service_name} failed: {cause}"))
                            }
                            error => StoreError::NoCredentials(format!("{service_name} failed: {error}")),
                        };
                        if state.borrow().error.is_none() {
                            tracing::warn!(%error, "cannot renew credentials; any previous ones stay in use");
                        }
                        state.send_modify(|state| state.error = Some(error));
                        RETRY_INTERVAL
                    }
                };
                tokio::time::sleep(RETRY_INTERVAL).await;
                _ = tokio::time::timeout(interval.saturating_sub(RETRY_INTERVAL), refresh_request.notified()).await;
            }
        }
    }
}
