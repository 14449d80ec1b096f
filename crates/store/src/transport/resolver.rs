//! Name resolution that survives a failing or hanging resolver, by using its last answer (RFC 8767).

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};

use super::BoxError;

/// Connections share a lookup for this long. That bounds the threads that a hanging `getaddrinfo` can hold.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// Shorter than the timeout of a request, so that the error names the resolver.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// Replaces `LOOKUP_TIMEOUT` if there is an earlier answer.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

type LookupResult = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
struct Entry {
    /// The latest lookup, and when it started.
    lookup: Option<(Shared<oneshot::Receiver<LookupResult>>, Instant)>,
    /// The latest answer, however late it came.
    addresses: Arc<Mutex<Option<Vec<SocketAddr>>>>,
}

pub struct Resolver {
    look_up: fn(&str) -> std::io::Result<Vec<SocketAddr>>,
    entries: Mutex<FxHashMap<String, Entry>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(|host| Ok((host, 0).to_socket_addrs()?.collect()))
    }
}

impl Resolver {
    /// `look_up` may block.
    pub fn new(look_up: fn(&str) -> std::io::Result<Vec<SocketAddr>>) -> Self {
        Self { look_up, entries: Mutex::default() }
    }

    /// Returns addresses with port 0, in random order, which spreads connections over a store's servers.
    pub async fn resolve_host(&self, host: &str) -> Result<Vec<SocketAddr>, BoxError> {
        if let Ok(address) = host.parse::<IpAddr>() {
            return Ok(vec![SocketAddr::new(address, 0)]);
        }
        let ((lookup, started_at), known_addresses) = {
            let mut entries = self.entries.lock();
            let entry = entries.entry(host.to_owned()).or_default();
            let lookup = match entry.lookup.take().filter(|(_, started_at)| started_at.elapsed() < LOOKUP_INTERVAL) {
                Some(lookup) => lookup,
                None => (self.start_lookup(host, entry)?.shared(), Instant::now()),
            };
            (entry.lookup.insert(lookup).clone(), entry.addresses.clone())
        };
        let timeout = if known_addresses.lock().is_some() { REFRESH_TIMEOUT } else { LOOKUP_TIMEOUT };
        let result = match timeout_at(started_at + timeout, lookup).await {
            Ok(Ok(result)) => result,
            _ => Err(format!("no answer within {timeout:?}")),
        };
        let mut addresses = result.or_else(|cause| {
            known_addresses.lock().clone().ok_or_else(|| format!("resolver: cannot resolve {host}: {cause}"))
        })?;
        addresses.shuffle(&mut rand::rng());
        Ok(addresses)
    }

    /// Uses a thread of its own, since a blocking task that hangs would keep the runtime from shutting down.
    fn start_lookup(&self, host: &str, entry: &Entry) -> std::io::Result<oneshot::Receiver<LookupResult>> {
        let (sender, receiver) = oneshot::channel();
        let (look_up, host, known_addresses) = (self.look_up, host.to_owned(), entry.addresses.clone());
        std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
            let result = look_up(&host).map_err(|error| error.to_string());
            match &result {
                Ok(addresses) => *known_addresses.lock() = Some(addresses.clone()),
                Err(error) => tracing::warn!(host, error, "the resolver failed"),
            }
            _ = sender.send(result);
        })?;
        Ok(receiver)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn names_the_resolver_and_then_outlives_its_failure_and_its_hang() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);
        let look_up = |_: &str| match LOOKUP_COUNT.fetch_add(1, Relaxed) {
            1 => Ok(vec![ADDRESS]),
            0 | 2 => Err(std::io::Error::other("SERVFAIL")),
            _ => loop {
                std::thread::park();
            },
        };
        let resolver = Resolver::new(look_up);
        let error = resolver.resolve_host("store").await.unwrap_err();
        assert_eq!(error.to_string(), "resolver: cannot resolve store: SERVFAIL");
        for _ in 0..3 {
            resolver.entries.lock().get_mut("store").unwrap().lookup = None;
            assert_eq!(resolver.resolve_host("store").await.unwrap(), [ADDRESS]);
        }
    }
}
