//! The objects under `quotas/`.

use super::{Wire, convert_field, require_field};
use crate::{FormatError, QuotaAmount, QuotaGrant, QuotaLedger};

define_message!(QuotaAmount => QuotaAmountMessage {
    #[prost(uint64, tag = "1")] disk_count: u64,
    #[prost(uint64, tag = "2")] size: u64,
});

define_message!(QuotaGrant => QuotaGrantMessage {
    #[prost(fixed64, tag = "1")] owner_id: u64,
    #[prost(message, optional, tag = "2")] amount: Option<QuotaAmountMessage>,
    #[prost(fixed64, tag = "3")] nonce: u64,
});

define_message!(QuotaLedger => QuotaLedgerMessage {
    #[prost(fixed64, tag = "1")] nonce: u64,
    #[prost(fixed64, tag = "2")] id: u64,
    #[prost(message, optional, tag = "3")] settled: Option<QuotaAmountMessage>,
    #[prost(message, optional, tag = "4")] settled_total: Option<QuotaAmountMessage>,
    #[prost(message, repeated, tag = "5")] grants: Vec<QuotaGrantMessage>,
    #[prost(fixed64, tag = "6")] count_id: u64,
    #[prost(fixed64, tag = "7")] count_start_id: u64,
    #[prost(fixed64, tag = "8")] recall_id: u64,
});
