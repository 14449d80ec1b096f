//! Makes other hosts count an account to which this process can add, or could add, without a grant.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use wakedisk_format::{QUOTAS_PREFIX, QuotaLedger, encode_object};
use wakedisk_store::Class;

use super::QuotaServices;
use super::ledger_store::{read_ledger, swap_ledger};
use super::round::RETRY_INTERVAL;
use crate::protocol::quota;

const CONCURRENT_LEDGER_COUNT: usize = 64;

/// Skips a ledger of a later format, which admits nothing.
async fn reset_ledger(services: &QuotaServices, key: String) {
    while let Ok(stored) = read_ledger(services, &key).await
        && stored.ledger.count_start_id != 0
    {
        let ledger = quota::reset_ledger(stored.ledger.clone(), services.environment.generate_random());
        if swap_ledger(services, &key, &stored, ledger).await.is_ok() {
            return;
        }
        tokio::time::sleep(services.environment.add_jitter(RETRY_INTERVAL / 8)).await;
    }
}

pub(super) async fn reset_ledgers(services: &QuotaServices, keys: Vec<String>) {
    stream::iter(keys).for_each_concurrent(CONCURRENT_LEDGER_COUNT, |key| reset_ledger(services, key)).await;
}

/// Resets all ledgers but those at `kept_keys`. The listing tells one that is reset already by its size.
pub(super) async fn reset_other_ledgers(services: &QuotaServices, kept_keys: BTreeSet<String>) {
    let reset_size = encode_object(QUOTAS_PREFIX, &QuotaLedger { nonce: 1, id: 1, ..QuotaLedger::default() }).len();
    let mut objects = services.store.list_all(Class::Control.into(), QUOTAS_PREFIX, None).await;
    objects.retain(|object| object.size > reset_size as u64 && !kept_keys.contains(&object.key));
    reset_ledgers(services, objects.into_iter().map(|object| object.key).collect()).await;
}
