//! The transitions of a quota's ledger. Each keeps [`get_upper_bound`] at or above the account's usage.

use wakedisk_format::{QuotaAmount, QuotaGrant, QuotaLedger};

pub(crate) fn get_upper_bound(ledger: &QuotaLedger) -> QuotaAmount {
    ledger.settled + ledger.grants.iter().map(|grant| grant.amount).sum()
}

/// Returns whether `amount` may be added to `usage`. An account above one limit may still grow in the other.
pub(crate) fn has_room(usage: QuotaAmount, amount: QuotaAmount, limit: QuotaAmount) -> bool {
    amount.is_within(limit - usage)
}

/// Rule `SettleAfterSwap`: the swaps that may have added `amount` are decided.
pub(crate) fn settle_amount(ledger: &mut QuotaLedger, amount: QuotaAmount) {
    ledger.settled += amount;
    ledger.settled_total = ledger.settled_total.combine(amount, u64::wrapping_add);
}

/// Rule `SettleExpiredGrant`: its owner may have used all of it.
pub(crate) fn expire_grants(ledger: &mut QuotaLedger, is_expired: impl Fn(&QuotaGrant) -> bool) {
    let expired = ledger.grants.extract_if(.., |grant| is_expired(grant)).map(|grant| grant.amount).sum();
    settle_amount(ledger, expired);
}

/// Replaces the grant of `grant.owner_id`. Rule `GrantBeforeSwap`.
pub(crate) fn replace_grant(ledger: &mut QuotaLedger, grant: QuotaGrant) {
    ledger.grants.retain(|other| other.owner_id != grant.owner_id);
    ledger.grants.extend((grant.amount != QuotaAmount::ZERO).then_some(grant));
}

/// Rule `ResetAfterUnlimitedUse`: nothing is admitted before a count that begins later. `id` is random.
pub(crate) fn reset_ledger(ledger: QuotaLedger, id: u64) -> QuotaLedger {
    QuotaLedger { id, grants: ledger.grants, ..QuotaLedger::default() }
}

/// What deletions have removed since a version of the ledger with `count_id` was read.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Credit {
    pub count_id: u64,
    pub amount: QuotaAmount,
}

/// Rule `CreditOnlySameCount`: a later count may have omitted those disks already.
pub(crate) fn apply_credit(ledger: &mut QuotaLedger, credit: Credit) {
    if credit.count_id == ledger.count_id {
        ledger.settled = ledger.settled - credit.amount;
    }
}

/// The result of a scan of the account's heads.
#[derive(Debug, Clone)]
pub(crate) struct Count {
    /// A version of the ledger that was current before the scan.
    pub base: QuotaLedger,
    pub usage: QuotaAmount,
}

/// Rule `AddSettledSinceCount`: the scan may have missed what was settled after its start. `count_id` is random.
pub(crate) fn apply_count(ledger: &mut QuotaLedger, Count { base, usage }: &Count, count_id: u64) {
    if base.id == ledger.id {
        ledger.settled = *usage + ledger.settled_total.combine(base.settled_total, u64::wrapping_sub);
        ledger.count_id = count_id.max(1);
    }
}

#[test]
fn count_keeps_what_was_settled_during_its_scan_and_voids_earlier_credits() {
    let mut ledger = QuotaLedger { count_id: 1, settled_total: QuotaAmount::UNLIMITED, ..QuotaLedger::default() };
    let count = Count { base: ledger.clone(), usage: QuotaAmount::from_disk(1) };
    replace_grant(&mut ledger, QuotaGrant { owner_id: 1, amount: QuotaAmount::from_disk(10), nonce: 5 });
    replace_grant(&mut ledger, QuotaGrant { owner_id: 2, amount: QuotaAmount::from_disk(100), nonce: 6 });
    expire_grants(&mut ledger, |grant| grant.nonce == 5);
    apply_count(&mut ledger, &count, 2);
    apply_credit(&mut ledger, Credit { count_id: 1, amount: QuotaAmount::from_disk(1) });
    assert_eq!(ledger.settled, QuotaAmount { disk_count: 2, size: 11 });
    apply_credit(&mut ledger, Credit { count_id: 2, amount: QuotaAmount::from_disk(1) });
    assert_eq!(get_upper_bound(&ledger), QuotaAmount { disk_count: 2, size: 110 });
}
