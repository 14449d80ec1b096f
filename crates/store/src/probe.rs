//! The start-up check that a store is reachable and honours conditional writes.

use std::time::Duration;

use bytes::Bytes;

use crate::{Backend, Environment, PutCondition, StoreError};

const ATTEMPT_COUNT: u32 = 6;
const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("object store ignores {0} on PUT, so it cannot fence hosts")]
    ConditionIgnored(&'static str),
}

/// Sends `request` until the store gives a definite answer, at most `ATTEMPT_COUNT` times.
async fn send_with_retries<T, F: Future<Output = Result<T, StoreError>>>(
    create_request: impl Fn() -> F,
) -> Result<T, StoreError> {
    let mut attempt = 1;
    loop {
        let result = tokio::time::timeout(TIMEOUT, create_request())
            .await
            .unwrap_or_else(|_| Err(StoreError::Unavailable(format!("no response within {TIMEOUT:?}"))));
        match result {
            Err(StoreError::Throttled | StoreError::Unavailable(_)) if attempt < ATTEMPT_COUNT => attempt += 1,
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Checks on a scratch key that `If-None-Match: *` and `If-Match` both refuse a write whose condition is false.
pub async fn probe_store(backend: &dyn Backend, environment: &(dyn Environment + 'static)) -> Result<(), ProbeError> {
    let key = format!("probes/{:032x}", environment.generate_id::<u128>());
    let put = |body: &'static str, condition: PutCondition| {
        let key = &key;
        send_with_retries(move || backend.put(key, vec![Bytes::from(body)], condition.clone()))
    };
    put("first", PutCondition::None).await?;
    let stale_etag = crate::ETag("00000000000000000000000000000000".to_owned());
    let (create_result, swap_result) =
        futures::join!(put("second", PutCondition::Absent), put("third", PutCondition::Matches(stale_etag)));
    let keys = [key];
    send_with_retries(|| backend.delete(&keys)).await?;
    for (result, header) in [(create_result, "If-None-Match"), (swap_result, "If-Match")] {
        match result {
            Ok(_) => return Err(ProbeError::ConditionIgnored(header)),
            Err(StoreError::PreconditionFailed) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
