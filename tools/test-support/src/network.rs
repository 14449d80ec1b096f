//! The latency profiles and the link limit of `dev-store`, in simulated time.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use wakedisk_store_model::{Latency, Link, LinkRate, RequestContext};

use crate::Random;

/// The default is the standard store and an unlimited link.
#[derive(Debug, Clone, Copy, Default)]
pub struct NetworkProfile {
    pub latency: Latency,
    pub link_rate: Option<LinkRate>,
    pub is_cross_zone: bool,
}

/// One host's path to its stores.
pub struct Network {
    client_seed: u64,
    origin: Instant,
    uplink: Link,
    downlink: Link,
}

impl Network {
    /// `client_seed` must differ between hosts whose latencies are independent.
    pub fn new(client_seed: u64) -> Self {
        Self { client_seed, origin: Instant::now(), uplink: Link::default(), downlink: Link::default() }
    }

    /// Waits until a request's body has crossed the link, and returns the remaining time until its response starts.
    pub async fn send_body(&self, profile: NetworkProfile, body_size: usize, random: &Random) -> Duration {
        let NetworkProfile { latency, is_cross_zone, .. } = profile;
        let request = RequestContext {
            body_size,
            client_seed: self.client_seed,
            start_time: self.origin.elapsed(),
            is_cross_zone,
        };
        let link_time = cross_link(&self.uplink, profile, body_size).await;
        random.draw_with(|generator| latency.draw_remaining_time(&request, link_time, generator))
    }

    /// Waits for the transfer of a response's body.
    pub async fn receive_body(&self, profile: NetworkProfile, body_size: usize) {
        let end_time = Instant::now() + profile.latency.get_transfer_time(body_size);
        cross_link(&self.downlink, profile, body_size).await;
        sleep_until(end_time).await;
    }
}

/// Returns the time that the transfer took.
async fn cross_link(link: &Link, profile: NetworkProfile, body_size: usize) -> Duration {
    let Some(rate) = profile.link_rate else { return Duration::ZERO };
    let start_time = Instant::now();
    link.transfer_bytes(rate, body_size, start_time.into_std(), |time| sleep_until(time.into())).await;
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn transfer_takes_the_longer_of_the_link_time_and_the_profile_time() {
    use wakedisk_store::{Backend, PutCondition};

    for (link_rate, expected_ms) in [(None, 100), (Some("10Gbit"), 100), (Some("100Mbit"), 800)] {
        let link_rate = link_rate.map(|text| text.parse().unwrap());
        let profile = NetworkProfile { latency: "30ms".parse().unwrap(), link_rate, is_cross_zone: false };
        let (connection, start_time) = (crate::MemoryStore::new().connect(0), Instant::now());
        connection.set_profile(profile);
        connection.put("key", vec![vec![0; 10_000_000].into()], PutCondition::None).await.unwrap();
        connection.get("key", None).await.unwrap();
        let actual_ms = start_time.elapsed().as_millis();
        assert!(actual_ms.abs_diff(2 * (30 + expected_ms)) <= 3, "link_rate={link_rate:?} actual_ms={actual_ms}");
    }
}
