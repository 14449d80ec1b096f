//! The model of a quota's ledger, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::quota::{QUOTA_IS_KEPT, QuotaModel, Rule};

const RACING_HOSTS: QuotaModel = QuotaModel { limit: 2, has_unlimited_host: false, removed_rule: None };
const LATE_QUOTA: QuotaModel = QuotaModel { has_unlimited_host: true, ..RACING_HOSTS };

#[test]
fn verifies_racing_hosts() {
    assert_properties(RACING_HOSTS);
}

#[test]
fn verifies_a_host_that_gets_the_quota_late() {
    assert_properties(LATE_QUOTA);
}

define_rule_tests! {
    QuotaModel;
    requires_grant_before_swap: GrantBeforeSwap, RACING_HOSTS, QUOTA_IS_KEPT;
    requires_settle_after_swap: SettleAfterSwap, RACING_HOSTS, QUOTA_IS_KEPT;
    requires_settle_expired_grant: SettleExpiredGrant, RACING_HOSTS, QUOTA_IS_KEPT;
    requires_add_settled_since_count: AddSettledSinceCount, RACING_HOSTS, QUOTA_IS_KEPT;
    requires_credit_only_same_count: CreditOnlySameCount, RACING_HOSTS, QUOTA_IS_KEPT;
    requires_credit_only_once: CreditOnlyOnce, RACING_HOSTS, QUOTA_IS_KEPT;
    requires_reset_after_unlimited_use: ResetAfterUnlimitedUse, LATE_QUOTA, QUOTA_IS_KEPT;
}
