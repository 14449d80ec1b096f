//! Connects to the first of a server's addresses that answers, with overlapping attempts (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

/// For all addresses together, and not divided among them. Allows for one retransmitted SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The next address is tried after this long, or once an attempt fails. Earlier attempts continue.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

pub async fn connect_to_any<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut last_error = io::Error::other("the name has no address");
    let run_attempts = async {
        let (mut addresses, mut attempts) = (interleave_families(addresses).into_iter(), FuturesUnordered::new());
        loop {
            attempts.extend(addresses.next().map(&connect));
            match timeout(ATTEMPT_DELAY, attempts.next()).await {
                Ok(Some(Ok(stream))) => return Ok(stream),
                Ok(Some(Err(error))) => last_error = error,
                Ok(None) => return Err(last_error),
                Err(_) => {}
            }
        }
    };
    timeout(CONNECT_TIMEOUT, run_attempts).await.unwrap_or_else(|_| {
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {CONNECT_TIMEOUT:?}")))
    })
}

/// Alternates between IPv4 and IPv6, so that a family without a route delays a connection by one attempt at most.
fn interleave_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use tokio::time::{Instant, sleep};

    use super::*;

    /// Opens no socket. An address's port is the duration of its handshake in milliseconds, or 0 for a refusal.
    async fn simulate_connection(addresses: Vec<SocketAddr>) -> (Result<u16, io::ErrorKind>, u128) {
        let started_at = Instant::now();
        let connect = async |address: SocketAddr| {
            sleep(Duration::from_millis(address.port().into())).await;
            if address.port() == 0 { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(address.port()) }
        };
        (connect_to_any(addresses, connect).await.map_err(|error| error.kind()), started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn attempts_overlap_and_share_one_timeout() {
        for (ports, expected) in [
            (&[1500; 8][..], (Ok(1500), 1500)),
            (&[9000, 9000, 10], (Ok(10), 510)),
            (&[0, 0, 10], (Ok(10), 10)),
            (&[600, 0], (Ok(600), 600)),
            (&[0, 0], (Err(io::ErrorKind::ConnectionRefused), 0)),
            (&[9000; 3], (Err(io::ErrorKind::TimedOut), 2000)),
        ] {
            let addresses = ports.iter().map(|&port| (Ipv4Addr::LOCALHOST, port).into()).collect();
            assert_eq!(simulate_connection(addresses).await, expected, "ports={ports:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_family_delays_a_connection_by_one_attempt() {
        let mut addresses = vec![SocketAddr::from((Ipv6Addr::LOCALHOST, 9000)); 8];
        addresses.push((Ipv4Addr::LOCALHOST, 10).into());
        assert_eq!(simulate_connection(addresses).await, (Ok(10), 260));
    }
}
