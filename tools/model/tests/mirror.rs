//! Scenarios of the mirror model, and a counterexample for the removal of each rule.

use wakedisk_model::check::assert_properties;
use wakedisk_model::define_rule_tests;
use wakedisk_model::mirror::{MirrorModel, RELEASED_HEADS_HAVE_EVERY_FLUSH as DURABILITY, Rule};

const GRADUAL_LOSS: MirrorModel = MirrorModel {
    uses_lease: true,
    has_gradual_loss: true,
    has_damage: false,
    has_main_commits: false,
    has_misrouting: false,
    old_recoverer_zone: None,
    removed_rule: None,
};
const MISROUTING: MirrorModel = MirrorModel { has_gradual_loss: false, has_misrouting: true, ..GRADUAL_LOSS };
const DAMAGE: MirrorModel = MirrorModel { has_gradual_loss: false, has_damage: true, ..GRADUAL_LOSS };
const MAIN_COMMITS: MirrorModel = MirrorModel { has_gradual_loss: false, has_main_commits: true, ..GRADUAL_LOSS };

fn assert_properties_with_all_recoverers(model: MirrorModel) {
    for old_recoverer_zone in [None, Some(0), Some(1)] {
        for uses_lease in [false, true] {
            assert_properties(MirrorModel { uses_lease, old_recoverer_zone, ..model });
        }
    }
}

#[test]
fn verifies_gradual_loss_beside_a_silent_zone() {
    assert_properties_with_all_recoverers(GRADUAL_LOSS);
}

#[test]
fn verifies_misrouted_commits_beside_a_lost_zone() {
    assert_properties_with_all_recoverers(MISROUTING);
}

#[test]
fn verifies_damaged_headers_in_any_buckets() {
    assert_properties(DAMAGE);
}

#[test]
fn verifies_losses_that_a_main_bucket_commit_followed() {
    assert_properties(MAIN_COMMITS);
}

define_rule_tests! {
    MirrorModel;
    requires_write_every_store: WriteEveryStore, GRADUAL_LOSS, DURABILITY;
    requires_create_one_key_in_every_store: CreateOneKeyInEveryStore, MISROUTING, DURABILITY;
    requires_refuse_damaged_last_slot: RefuseDamagedLastSlot, DAMAGE, DURABILITY;
    requires_check_group_ends: CheckGroupEnds, MAIN_COMMITS, DURABILITY;
}
