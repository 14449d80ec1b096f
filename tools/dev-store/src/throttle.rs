//! The rate limit of each partition.

use std::collections::HashMap;
use std::time::Instant;

use crate::Settings;

/// Token buckets by partition and by whether they limit writes. Each holds up to one second of its rate.
///
/// A request is admitted if each of its partitions has one token. A bulk delete then takes a token for every key, which
/// can make the balance negative: the requests that follow it are throttled.
#[derive(Default)]
pub(crate) struct Throttle(HashMap<(u64, bool), TokenBucket>);

struct TokenBucket {
    balance: f64,
    refilled_at: Instant,
}

pub(crate) struct Demand {
    partitions: Vec<u64>,
    is_write: bool,
    /// This shard's share of a partition's requests per second; 0 is unlimited.
    rate: f64,
}

impl Demand {
    pub fn new<'a>(
        keys: impl Iterator<Item = &'a str>,
        is_write: bool,
        settings: &Settings,
        shard_count: usize,
    ) -> Self {
        let partitions = keys.map(|key| get_partition(key, settings.partition_count)).collect();
        let rate = f64::from(if is_write { settings.write_rate } else { settings.read_rate }) / shard_count as f64;
        Self { partitions, is_write, rate }
    }
}

impl Throttle {
    /// Takes the tokens of `demand` if it is admitted or `is_forced`, and returns whether it took them.
    pub fn take_tokens(&mut self, demand: &Demand, is_forced: bool, now: Instant) -> bool {
        if demand.rate == 0.0 {
            return true;
        }
        let is_admitted =
            is_forced || demand.partitions.iter().all(|&partition| *self.refill_balance(partition, demand, now) >= 1.0);
        if is_admitted {
            demand.partitions.iter().for_each(|&partition| *self.refill_balance(partition, demand, now) -= 1.0);
        }
        is_admitted
    }

    fn refill_balance(&mut self, partition: u64, demand: &Demand, now: Instant) -> &mut f64 {
        let capacity = demand.rate.max(1.0);
        let bucket =
            self.0.entry((partition, demand.is_write)).or_insert(TokenBucket { balance: capacity, refilled_at: now });
        bucket.balance = capacity.min(bucket.balance + (now - bucket.refilled_at).as_secs_f64() * demand.rate);
        bucket.refilled_at = now;
        &mut bucket.balance
    }
}

pub(crate) fn get_partition(key: &str, partition_count: u32) -> u64 {
    let prefix = key.rsplit_once('/').map_or("", |(prefix, _)| prefix);
    xxhash_rust::xxh3::xxh3_64(prefix.as_bytes()) % u64::from(partition_count)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::shard::get_shard_index;

    /// Offers 50,000 requests/s for 3 s, and returns the number admitted in the last second.
    fn measure_rate(is_write: bool, shard_count: usize, get_key: impl Fn(u64) -> String) -> usize {
        let mut shards: Vec<_> = (0..shard_count).map(|_| Throttle::default()).collect();
        let start = Instant::now();
        let admitted = (0..150_000).filter(|&index| {
            let key = get_key(index);
            let demand = Demand::new([key.as_str()].into_iter(), is_write, &Settings::default(), shard_count);
            let now = start + Duration::from_micros(20 * index);
            shards[get_shard_index(&key, shard_count)].take_tokens(&demand, false, now) && index >= 100_000
        });
        admitted.count()
    }

    #[test]
    fn limits_are_per_partition_and_global_over_shards() {
        for shard_count in [1, 20] {
            for (is_write, prefix_count, expected) in [(true, 1, 3500), (false, 1, 5500), (true, 1000, 14_000)] {
                let actual = measure_rate(is_write, shard_count, |index| format!("a/{}/{index}", index % prefix_count));
                assert!(
                    actual.abs_diff(expected) <= 40,
                    "shard_count={shard_count} actual={actual} expected={expected}"
                );
            }
        }
    }

    #[test]
    fn every_deleted_key_counts_as_a_write() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        let create_demand =
            |key_count, is_write| Demand::new(std::iter::repeat_n("a/b", key_count), is_write, &Settings::default(), 1);
        assert!((0..4).all(|_| throttle.take_tokens(&create_demand(1000, true), false, now)));
        assert!(throttle.take_tokens(&create_demand(1, false), false, now));
        assert!(!throttle.take_tokens(&create_demand(1, true), false, now + Duration::from_millis(140)));
        assert!(throttle.take_tokens(&create_demand(1, true), false, now + Duration::from_millis(145)));
    }
}
