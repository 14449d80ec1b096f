//! Chooses the logs that a host watches, from their ids alone. See `journal/failure-detection.md`.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::LogId;

/// In each direction on the ring of log ids.
const NEIGHBOR_COUNT: usize = 6;
/// Bounds the search for a zone's boundary in each direction.
const MAX_DISTANCE: usize = 32;
/// Bounds the passive logs that are watched in each direction.
const MAX_PASSIVE_COUNT: usize = 32;

/// Returns the logs among `other_ids` that the host of `own_id` watches: its nearest ones in both directions, and those
/// of another zone from which only logs of one of the two zones separate it. So each log has a watcher in another zone,
/// and two hosts watch each other or neither does, by which a new host's probes reach its watchers.
///
/// The host of a passive log watches nobody, so that log is watched but adds no distance. Each log comes with its
/// distance: the number of nearer ones in its direction, up to `NEIGHBOR_COUNT`.
pub(super) fn choose_neighbors(
    own_id: LogId,
    other_ids: &[LogId],
    is_passive: impl Fn(LogId) -> bool,
) -> BTreeMap<LogId, usize> {
    let mut ring = other_ids.to_vec();
    ring.sort_by_key(|log_id| u128::from(*log_id).wrapping_sub(own_id.into()));
    let mut neighbors = choose_in_direction(own_id, ring.iter().copied(), &is_passive);
    for (log_id, distance) in choose_in_direction(own_id, ring.iter().copied().rev(), &is_passive) {
        neighbors.entry(log_id).and_modify(|other| *other = distance.min(*other)).or_insert(distance);
    }
    neighbors
}

fn choose_in_direction(
    own_id: LogId,
    ring: impl Iterator<Item = LogId>,
    is_passive: impl Fn(LogId) -> bool,
) -> BTreeMap<LogId, usize> {
    let (mut neighbors, mut zones_between) = (BTreeMap::new(), BTreeSet::new());
    let (own_zone, mut distance, mut passive_count) = (own_id.get_zone_hash(), 0, 0);
    for log_id in ring {
        let zone = log_id.get_zone_hash();
        let is_across_boundary = zone != own_zone
            && zones_between.len() == 1
            && (zones_between.contains(&own_zone) || zones_between.contains(&zone));
        if distance < NEIGHBOR_COUNT || is_across_boundary {
            neighbors.insert(log_id, distance.min(NEIGHBOR_COUNT));
        }
        if is_passive(log_id) {
            passive_count += 1;
        } else {
            distance += 1;
            zones_between.insert(zone);
        }
        if distance == MAX_DISTANCE || passive_count == MAX_PASSIVE_COUNT {
            break;
        }
    }
    neighbors
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ring(zones: impl IntoIterator<Item = &'static str>) -> Vec<LogId> {
        (1_u128..).zip(zones).map(|(index, zone)| LogId::from(index << 64).with_zone(zone)).collect()
    }

    fn choose_for_all(ring: &[LogId]) -> BTreeMap<LogId, BTreeSet<LogId>> {
        let choose = |own_id: &LogId| {
            let other_ids = Vec::from_iter(ring.iter().copied().filter(|log_id| log_id != own_id));
            (*own_id, choose_neighbors(*own_id, &other_ids, |_| false).into_keys().collect())
        };
        ring.iter().map(choose).collect()
    }

    #[test]
    fn each_log_has_a_watcher_in_another_zone_and_watching_is_mutual() {
        let runs = [("a", 30), ("b", 1), ("a", 2), ("c", 25), ("b", 14), ("a", 1), ("b", 1)];
        let ring = create_ring(runs.into_iter().flat_map(|(zone, count)| std::iter::repeat_n(zone, count)));
        let watched = choose_for_all(&ring);
        for (log_id, neighbors) in &watched {
            assert!(neighbors.iter().any(|neighbor| neighbor.get_zone_hash() != log_id.get_zone_hash()), "{log_id}");
            assert!(neighbors.iter().all(|neighbor| watched[neighbor].contains(log_id)), "{log_id}");
        }
    }

    #[test]
    fn count_of_neighbors_does_not_depend_on_the_count_of_hosts() {
        for (zones, expected_count) in [(&["a"][..], 2 * NEIGHBOR_COUNT), (&["a", "b", "c"], 2 * NEIGHBOR_COUNT)] {
            let watched = choose_for_all(&create_ring(zones.iter().copied().cycle().take(300)));
            assert!(watched.values().all(|neighbors| neighbors.len() == expected_count), "{zones:?}");
        }
        let ring = create_ring(std::iter::repeat_n("a", 299).chain(["b"]));
        assert_eq!(choose_for_all(&ring)[&ring[299]].len(), 2 * MAX_DISTANCE);
    }

    #[test]
    fn passive_logs_add_no_distance() {
        let ring = create_ring(std::iter::repeat_n("a", 100));
        let neighbors = choose_neighbors(ring[0], &ring[1..], |log_id| ring[1..4].contains(&log_id));
        let expected = ring[1..4 + NEIGHBOR_COUNT].iter().chain(&ring[100 - NEIGHBOR_COUNT..]);
        assert!(neighbors.keys().eq(expected));
        assert_eq!([1, 4, 5, 99, 98].map(|index| neighbors[&ring[index]]), [0, 0, 1, 0, 1]);
    }
}
