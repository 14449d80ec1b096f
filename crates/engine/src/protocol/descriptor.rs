//! The transitions of a log descriptor. Each returns the next version.

use std::time::Duration;

use wakedisk_format::{
    AttachmentId, BucketId, Claim, FORMAT_VERSION, Features, HeadGenerations, Invariants, LaneGroup, LogDescriptor,
    LogState, LogStoreAddress, RecoveryOutcome, ServerGroup,
};

use super::{Violation, check_rule};
use crate::config::EngineConfig;

/// No such table is ever written, so no release replays a log whose floors and lane groups are unknown.
pub(crate) const LOST_CHECKPOINT_TABLE: u64 = u64::MAX;

/// Returns whether `descriptor` has replaced a lost one, so that the log's stores and lane groups are unknown.
pub(crate) fn is_replacement_descriptor(descriptor: &LogDescriptor) -> bool {
    descriptor.checkpoint_table == Some(LOST_CHECKPOINT_TABLE)
}

/// Returns whether `descriptor` shows that its log never had the heartbeat with `swap_count`.
pub(crate) fn lacks_heartbeat(descriptor: &LogDescriptor, swap_count: u64) -> bool {
    descriptor.swap_count < swap_count && !is_replacement_descriptor(descriptor)
        || (1..=swap_count).contains(&descriptor.sealing_swap_count)
}

/// Returns `descriptor` without its lanes and groups, for the replay of its archive. The result must not be stored.
pub(crate) fn copy_without_sources(descriptor: &LogDescriptor) -> LogDescriptor {
    let (floors, lane_groups, server_groups) = Default::default();
    LogDescriptor { floors, lane_groups, server_groups, ..descriptor.clone() }
}

/// Returns a replacement `descriptor` with the parts of its log that were found, for a salvage. The result must not be stored.
pub(crate) fn copy_with_sources(
    descriptor: &LogDescriptor,
    checkpoint_table: Option<u64>,
    bucket_id: BucketId,
    server_groups: Vec<ServerGroup>,
    (log_stores, lane_groups): (Vec<LogStoreAddress>, Vec<LaneGroup>),
) -> LogDescriptor {
    let bucket_id = Some(bucket_id);
    LogDescriptor { checkpoint_table, bucket_id, server_groups, log_stores, lane_groups, ..descriptor.clone() }
}

/// What a host advertises in each version of its descriptor.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct HostStatus {
    pub awake_disk_count: u64,
    pub is_draining: bool,
    pub features: Features,
}

/// Makes `new` the version that follows `old`. Rule `UseUniqueSwapBodies`.
pub(crate) fn prepare_swap(old: &LogDescriptor, new: &mut LogDescriptor, nonce: u64) -> Result<(), Violation> {
    (new.swap_count, new.nonce) = (old.swap_count + 1, nonce);
    if old.state == LogState::Active && new.state != LogState::Active {
        new.sealing_swap_count = new.swap_count;
    }
    check_transition(old, new)?;
    check_rule(new.check_invariants().is_ok(), "the new version satisfies the invariants of its format")
}

/// Rule `WaitForLeaseExpiry`: recoverers learn `lease_duration` from the descriptor, so it is rounded up.
pub(crate) fn open_log(config: &EngineConfig, nonce: u64, status: HostStatus) -> LogDescriptor {
    let round_up = |duration: Duration| duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX);
    LogDescriptor {
        nonce,
        floors: vec![0; config.lane_count],
        lease_milliseconds: round_up(config.lease_duration),
        commit_lease_milliseconds: Some(round_up(config.get_commit_lease_duration())),
        bucket_id: Some(config.bucket_id),
        host_name: config.host_name.clone(),
        api_url: config.api_url.clone(),
        zone: config.zone.clone(),
        awake_disk_count: status.awake_disk_count,
        is_draining: status.is_draining,
        is_gc_disabled: !config.gc.is_enabled,
        reattach_timeout_milliseconds: round_up(config.gc.reattach_timeout),
        host_version: env!("CARGO_PKG_VERSION").to_owned(),
        host_format_version: FORMAT_VERSION,
        features: status.features,
        log_stores: config.log_stores.clone(),
        ..LogDescriptor::default()
    }
}

/// A heartbeat. Rule `RenewLeaseOnlyActive`.
pub(crate) fn renew_lease(current: &LogDescriptor, status: HostStatus) -> LogDescriptor {
    assert_eq!(current.state, LogState::Active, "only an active log has heartbeats");
    let HostStatus { awake_disk_count, is_draining, features } = status;
    LogDescriptor { awake_disk_count, is_draining, features, ..current.clone() }
}

/// Part of a heartbeat. Rules `RaiseZonalFloorsOnlyWhileActive` and `DropOnlyCheckpointedGroups`.
pub(crate) fn publish_lane_groups(current: LogDescriptor, lane_groups: Vec<LaneGroup>) -> LogDescriptor {
    assert_eq!(current.state, LogState::Active, "only an active log changes its lane groups");
    LogDescriptor { lane_groups, ..current }
}

/// Part of a heartbeat. Rules `CountOnlyPublishedIncarnations` and `DropOnlyCheckpointedGroups`. The group
/// `abandoned_number` is never published, so it counts as dropped.
pub(crate) fn publish_server_groups(
    current: LogDescriptor,
    server_groups: Vec<ServerGroup>,
    abandoned_number: Option<u32>,
) -> LogDescriptor {
    assert_eq!(current.state, LogState::Active, "only an active log changes its server groups");
    let next_numbers = server_groups.iter().map(|group| group.number).chain(abandoned_number).map(|number| number + 1);
    let next_server_group_number = next_numbers.fold(current.next_server_group_number, u32::max);
    LogDescriptor { server_groups, next_server_group_number, ..current }
}

/// Part of a heartbeat. Rules `TruncateOnlyActive`, `TruncateOnlyCheckpointed` and `CheckMainEnds`.
pub(crate) fn publish_main_lanes(current: LogDescriptor, floors: Vec<u64>, ends: Vec<u64>) -> LogDescriptor {
    assert_eq!(current.state, LogState::Active, "only an active log changes its main lanes");
    LogDescriptor { floors, ends, ..current }
}

/// Part of a heartbeat. Rules `StayDegradedWhileSkipping` and `EndModeBeforeHeartbeat`.
pub(crate) fn publish_mode(current: LogDescriptor, is_degraded: bool) -> LogDescriptor {
    assert_eq!(current.state, LogState::Active, "only an active log changes is_degraded");
    LogDescriptor { is_degraded, ..current }
}

/// Part of a heartbeat. Rule `TruncateOnlyPublishedTables`.
pub(crate) fn publish_checkpoint_table(current: LogDescriptor, checkpoint_table: Option<u64>) -> LogDescriptor {
    assert_eq!(current.state, LogState::Active, "only an active log changes its checkpoint table");
    LogDescriptor { checkpoint_table, ..current }
}

/// Part of a heartbeat. Rules `PublishHeadGenerations` and `PublishReleasedHolders`.
pub(crate) fn publish_head_generations(current: LogDescriptor, head_generations: HeadGenerations) -> LogDescriptor {
    assert_eq!(current.state, LogState::Active, "only an active log changes head_generations");
    LogDescriptor { head_generations, ..current }
}

/// Claims the log's recovery, or renews a claim. Only the first claim sets `evicted_attachment`, and it makes the
/// host's next heartbeat fail. Rules `RenewLeaseOnlyActive` and `CheckEvictionOnReattach`.
pub(crate) fn claim_recovery(
    current: &LogDescriptor,
    evicted_attachment: Option<AttachmentId>,
    claim: Claim,
) -> LogDescriptor {
    let claim = Some(claim);
    match current.state {
        LogState::Active => LogDescriptor { state: LogState::Sealing, evicted_attachment, claim, ..current.clone() },
        LogState::Sealing => LogDescriptor { claim, ..current.clone() },
        LogState::Recovered(_) => panic!("a recovered log cannot be claimed"),
    }
}

/// Part of a first claim that evicts an attachment. Rule `CheckEvictionOnReattach` applies to each.
pub(crate) fn evict_other_attachments(current: LogDescriptor, ids: Vec<AttachmentId>) -> LogDescriptor {
    assert_eq!(current.state, LogState::Sealing, "only a claim evicts attachments");
    LogDescriptor { other_evicted_attachments: ids, ..current }
}

/// Keeps what a recoverer has seen of the lanes in the log stores. Rule `CheckPublishedEnds`.
pub(crate) fn publish_ends(current: &LogDescriptor, lane_groups: Vec<LaneGroup>) -> LogDescriptor {
    assert_eq!(current.state, LogState::Sealing, "only a recoverer publishes ends outside a heartbeat");
    LogDescriptor { lane_groups, ..current.clone() }
}

/// Releases every disk that still names the log, except the damaged ones. Rules `WaitForLeaseExpiry` (the caller has
/// waited) and `KeepSeals`.
pub(crate) fn finish_recovery(current: &LogDescriptor, outcome: RecoveryOutcome) -> LogDescriptor {
    LogDescriptor { state: LogState::Recovered(outcome), claim: None, ..current.clone() }
}

/// Part of the end of a takeover that has replayed no record. Rule `HoldUnlistedDisks`.
pub(crate) fn mark_abandoned(current: LogDescriptor) -> LogDescriptor {
    assert!(matches!(current.state, LogState::Recovered(_)), "only the last swap of a takeover sets is_abandoned");
    LogDescriptor { is_abandoned: true, ..current }
}

pub(crate) fn check_transition(old: &LogDescriptor, new: &LogDescriptor) -> Result<(), Violation> {
    check_rule(new.swap_count == old.swap_count + 1, "UseUniqueSwapBodies")?;
    let mut allowed = LogDescriptor {
        swap_count: new.swap_count,
        nonce: new.nonce,
        state: new.state.clone(),
        claim: new.claim.clone(),
        ..old.clone()
    };
    match (&old.state, &new.state) {
        (LogState::Active, LogState::Active) => {
            check_rule(new.floors.len() >= old.floors.len(), "the lane count never falls")?;
            check_rule(old.floors.iter().zip(&new.floors).all(|(old, new)| old <= new), "floors never fall")?;
            check_rule(old.ends.iter().zip(&new.ends).all(|(old, new)| old <= new), "ends never fall")?;
            check_rule(new.features.contains(old.features), "features are only added")?;
            (allowed.features, allowed.is_degraded) = (new.features, new.is_degraded);
            allowed.floors.clone_from(&new.floors);
            allowed.ends.clone_from(&new.ends);
            allowed.head_generations.clone_from(&new.head_generations);
            allowed.checkpoint_table = new.checkpoint_table;
            for group in &new.lane_groups {
                let Some(old) = old.lane_groups.iter().find(|old| old.number == group.number) else { continue };
                let has_same_lanes = old.members == group.members && old.floors.len() == group.floors.len();
                check_rule(has_same_lanes, "the lanes of a group are constant")?;
                check_rule(old.floors.iter().zip(&group.floors).all(|(old, new)| old <= new), "floors never fall")?;
            }
            allowed.lane_groups.clone_from(&new.lane_groups);
            check_server_groups(old, new)?;
            allowed.server_groups.clone_from(&new.server_groups);
            allowed.next_server_group_number = new.next_server_group_number;
            (allowed.awake_disk_count, allowed.is_draining) = (new.awake_disk_count, new.is_draining);
        }
        (LogState::Active, LogState::Sealing) => {
            (allowed.evicted_attachment, allowed.sealing_swap_count) = (new.evicted_attachment, new.sealing_swap_count);
            allowed.other_evicted_attachments.clone_from(&new.other_evicted_attachments);
        }
        (LogState::Sealing, LogState::Sealing) => {
            allowed.lane_groups.iter_mut().zip(&new.lane_groups).for_each(|(old, new)| old.ends.clone_from(&new.ends));
        }
        (LogState::Sealing, LogState::Recovered(_)) => allowed.is_abandoned = new.is_abandoned,
        (LogState::Recovered(_), _) => return Err(Violation("KeepRecoveredDescriptor")),
        (LogState::Sealing, LogState::Active) => return Err(Violation("RenewLeaseOnlyActive")),
        (LogState::Active, LogState::Recovered(_)) => return Err(Violation("WaitForLeaseExpiry")),
    }
    for group in &new.lane_groups {
        let old_lanes = old.lane_groups.iter().filter(|old| old.number == group.number).flat_map(LaneGroup::iter_lanes);
        check_rule(
            old_lanes.zip(group.iter_lanes()).all(|(old, new)| old.slots.end <= new.slots.end),
            "ends never fall",
        )?;
    }
    check_rule(new.floors == allowed.floors, "TruncateOnlyActive")?;
    check_rule(new.lane_groups == allowed.lane_groups, "RaiseZonalFloorsOnlyWhileActive")?;
    check_rule(*new == allowed, "the other fields are constant")
}

fn check_server_groups(old: &LogDescriptor, new: &LogDescriptor) -> Result<(), Violation> {
    check_rule(old.next_server_group_number <= new.next_server_group_number, "next_server_group_number never falls")?;
    for group in &new.server_groups {
        check_rule(!old.has_dropped_server_group(group.number), "a dropped server group never returns")?;
        let Some(old) = old.server_groups.iter().find(|old| old.number == group.number) else { continue };
        check_rule(group.members.iter().all(|member| old.members.contains(member)), "CatchUpBeforeRejoin")?;
        check_rule(old.floor <= group.floor, "floors never fall")?;
        check_rule(old.end <= group.end, "ends never fall")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_the_transitions() {
        let config =
            EngineConfig { lane_count: 1, lease_duration: Duration::from_micros(1001), ..EngineConfig::default() };
        let active = open_log(&config, 0, HostStatus::default());
        assert_eq!(active.lease_milliseconds, 2);
        let truncated = renew_lease(
            &publish_main_lanes(active.clone(), vec![3], Vec::new()),
            HostStatus { awake_disk_count: 1, is_draining: true, features: Features::all() },
        );
        let sealing = claim_recovery(&truncated, Some(1.into()), Claim::default());
        let recovered = finish_recovery(&sealing, RecoveryOutcome { seals: vec![3], ..RecoveryOutcome::default() });
        let cases = [
            (&active, truncated.clone(), None),
            (&truncated, sealing.clone(), None),
            (&sealing, claim_recovery(&sealing, Some(2.into()), Claim::default()), None),
            (&sealing, recovered.clone(), None),
            (&truncated, active.clone(), Some("floors never fall")),
            (&truncated, recovered.clone(), Some("WaitForLeaseExpiry")),
            (&active, LogDescriptor { lease_milliseconds: 1, ..active.clone() }, Some("the other fields are constant")),
            (&sealing, truncated.clone(), Some("RenewLeaseOnlyActive")),
            (&sealing, LogDescriptor { floors: vec![4], ..sealing.clone() }, Some("TruncateOnlyActive")),
            (&sealing, claim_recovery(&truncated, None, Claim::default()), Some("the other fields are constant")),
            (&recovered, recovered.clone(), Some("KeepRecoveredDescriptor")),
        ];
        for (index, (old, new, rule)) in cases.into_iter().enumerate() {
            let result = check_transition(old, &LogDescriptor { swap_count: old.swap_count + 1, ..new });
            assert_eq!(result.err(), rule.map(Violation), "index={index}");
        }
    }
}
