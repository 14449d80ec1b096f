//! Chooses the servers of a log's next group, free of I/O. See `journal/log-server-selection.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use wakedisk_format::SERVER_GROUP_SIZES;

/// A server is slow if its latency exceeds this many times the median of its zone, plus `SLOW_LATENCY_MARGIN`.
const SLOW_LATENCY_FACTOR: u32 = 2;
const SLOW_LATENCY_MARGIN: Duration = Duration::from_millis(2);

/// A server that may join a group.
pub(super) struct Candidate {
    pub server_index: usize,
    pub has_failed_recently: bool,
    pub stream_count: u64,
    pub latency: Duration,
    pub is_silent: bool,
}

/// Which working members of the active group give way to a better server of their zone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Replacement {
    None,
    Slow,
    /// Also one that has at least two streams more.
    SlowOrLoaded,
}

/// Of the servers in one zone, the least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_silent: bool,
    has_failed_recently: bool,
    /// Hosts leave a slow server, so it has the fewest streams, and would otherwise attract all others.
    is_slow: bool,
    load: u64,
    random: u64,
    server_index: usize,
}

/// Returns the lower median.
fn find_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values[(values.len() - 1) / 2]
}

fn rank_candidates(candidates: &[Candidate], replacement: Replacement, generate_random: impl Fn() -> u64) -> Vec<Rank> {
    let median_latency = find_median(candidates.iter().map(|candidate| candidate.latency));
    // A fault makes many hosts choose at once, from the same counts. They rebalance at different times.
    let max_jitter = match replacement {
        Replacement::SlowOrLoaded => 0,
        _ => find_median(candidates.iter().map(|candidate| candidate.stream_count)),
    };
    let rank_candidate = |candidate: &Candidate| Rank {
        is_silent: candidate.is_silent,
        has_failed_recently: candidate.has_failed_recently,
        is_slow: candidate.latency > median_latency * SLOW_LATENCY_FACTOR + SLOW_LATENCY_MARGIN,
        load: candidate.stream_count.saturating_add(generate_random() % max_jitter.saturating_add(1)),
        random: generate_random(),
        server_index: candidate.server_index,
    };
    candidates.iter().map(rank_candidate).collect()
}

/// Returns the indices of the servers for the next group, in ascending order. They have different zones, and may be too
/// few. `members` are the zones and indices of the active group's working members.
pub(super) fn select_servers(
    candidates_by_zone: BTreeMap<String, Vec<Candidate>>,
    members: &[(String, usize)],
    replacement: Replacement,
    generate_random: impl Fn() -> u64,
) -> Vec<usize> {
    let rank_zone =
        |(zone, candidates): (_, Vec<_>)| (zone, rank_candidates(&candidates, replacement, &generate_random));
    let mut ranks_by_zone = BTreeMap::from_iter(candidates_by_zone.into_iter().map(rank_zone));
    let keep_or_replace = |(zone, server_index): &(String, usize)| {
        let ranks = ranks_by_zone.remove(zone).unwrap_or_default();
        let own = ranks.iter().find(|rank| rank.server_index == *server_index);
        let best = ranks.iter().min().filter(|best| !best.is_silent && !best.has_failed_recently && !best.is_slow);
        match (replacement, own.zip(best)) {
            (Replacement::Slow | Replacement::SlowOrLoaded, Some((own, best))) if own.is_slow => best.server_index,
            (Replacement::SlowOrLoaded, Some((own, best))) if best.load + 2 <= own.load => best.server_index,
            _ => *server_index,
        }
    };
    let mut selected = Vec::from_iter(members.iter().map(keep_or_replace));
    let mut others = Vec::from_iter(ranks_by_zone.into_values().filter_map(|ranks| ranks.into_iter().min()));
    others.retain(|rank| !rank.is_silent && !selected.contains(&rank.server_index));
    others.sort();
    selected.extend(others.iter().map(|rank| rank.server_index));
    selected.truncate(*SERVER_GROUP_SIZES.end());
    selected.sort_unstable();
    selected
}

#[test]
fn hosts_that_choose_at_once_spread_over_the_less_loaded_servers() {
    use rand::{Rng, SeedableRng};
    let random = std::cell::RefCell::new(rand::rngs::SmallRng::seed_from_u64(0));
    let create_candidate = |server_index: usize| Candidate {
        server_index,
        has_failed_recently: false,
        stream_count: [8, 9, 10, 10, 11, 30][server_index],
        latency: Duration::ZERO,
        is_silent: false,
    };
    let mut host_counts = [0; 6];
    for _ in 0..100 {
        let candidates = BTreeMap::from([(String::new(), Vec::from_iter((0..6).map(create_candidate)))]);
        host_counts[select_servers(candidates, &[], Replacement::Slow, || random.borrow_mut().random())[0]] += 1;
    }
    assert!(host_counts[0] < 50 && host_counts[5] == 0, "host_counts={host_counts:?}");
}
