//! Reads and swaps the ledger of one account.

use tokio::time::Instant;
use wakedisk_format::{QuotaLedger, encode_object};
use wakedisk_store::{Class, ETag, WriteOutcome};

use super::QuotaServices;
use crate::bucket::{MAX_PROMPT_REFUSAL_DURATION, read_object};
use crate::error::{EngineError, Result};

#[derive(Clone)]
pub(super) struct StoredLedger {
    pub ledger: QuotaLedger,
    /// `None` if the object is absent.
    etag: Option<ETag>,
}

/// An absent or damaged ledger reads as a new one, which admits nothing before its first count.
pub(super) async fn read_ledger(services: &QuotaServices, key: &str) -> Result<StoredLedger> {
    let (ledger, etag) = match read_object(&services.store, key).await {
        Some((Err(error @ EngineError::UnsupportedFormat(_)), _)) => return Err(error),
        Some((ledger, etag)) => (ledger.ok(), Some(etag)),
        None => (None, None),
    };
    let create_ledger = || QuotaLedger { id: services.environment.generate_random(), ..QuotaLedger::default() };
    Ok(StoredLedger { ledger: ledger.unwrap_or_else(create_ledger), etag })
}

pub(super) struct SwapConflict {
    pub may_have_landed: bool,
}

pub(super) async fn swap_ledger(
    services: &QuotaServices,
    key: &str,
    current: &StoredLedger,
    mut ledger: QuotaLedger,
) -> Result<StoredLedger, SwapConflict> {
    ledger.nonce = services.environment.generate_random();
    let (requester, start) = (Class::Control.into(), Instant::now());
    let (outcome, is_resent) = match &current.etag {
        Some(etag) => services.store.swap_hedged(requester, key, etag, encode_object(key, &ledger), 1).await,
        None => (services.store.create(requester, key, vec![encode_object(key, &ledger)]).await, true),
    };
    match outcome {
        WriteOutcome::Written(etag) => Ok(StoredLedger { ledger, etag: Some(etag) }),
        _ => Err(SwapConflict { may_have_landed: is_resent || start.elapsed() > MAX_PROMPT_REFUSAL_DURATION }),
    }
}
