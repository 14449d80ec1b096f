//! TCP relays that partition a host from its peers or from the store, and a log server from the hosts.

use std::sync::Arc;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio_util::io::InspectReader;

/// How a request for a share of another host's takeover begins.
const SHARE_REQUEST_PREFIX: &[u8] = b"POST /v1/host/repack ";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkState {
    Connected,
    /// Bytes are delivered only once the link is connected again.
    Blocked,
    /// Like `Blocked` for a random half of the connections.
    PartlyBlocked,
    /// Connections are closed at once.
    Refusing,
}

pub type Link = watch::Sender<LinkState>;

async fn relay_connection(
    client: TcpStream,
    address: String,
    mut state: watch::Receiver<LinkState>,
    share_requests: Arc<Notify>,
) -> Result<()> {
    let mut server = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let mut client = InspectReader::new(client, |bytes| {
        if bytes.starts_with(SHARE_REQUEST_PREFIX) {
            share_requests.notify_waiters();
        }
    });
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional_with_sizes(&mut client, &mut server, 65536, 65536));
    let is_selected = rand::random();
    let is_blocked = |state| state == LinkState::Blocked || state == LinkState::PartlyBlocked && is_selected;
    while *state.wait_for(|&state| !is_blocked(state)).await? != LinkState::Refusing {
        tokio::select! {
            result = &mut copy => return Ok(result.map(drop)?),
            _ = state.changed() => {}
        }
    }
    Ok(())
}

/// Relays the connections of `listener` to the server at `url`, as far as `link` allows.
pub async fn relay_connections(
    listener: TcpListener,
    url: &str,
    link: &Link,
    share_requests: Arc<Notify>,
) -> Result<()> {
    let address = url.split_once("://").map_or(url, |(_, address)| address).trim_end_matches('/');
    let mut relays = JoinSet::new();
    loop {
        let (client, _) = listener.accept().await?;
        relays.spawn(relay_connection(client, address.to_owned(), link.subscribe(), share_requests.clone()));
        while relays.try_join_next().is_some() {}
    }
}
