//! TCP relays that partition a host from its peers or from the store.

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkState {
    Connected,
    /// Bytes are delivered only once the link is connected again.
    Blocked,
    /// Connections are closed at once.
    Refusing,
}

pub type Link = watch::Sender<LinkState>;

async fn relay_connection(mut client: TcpStream, address: String, mut state: watch::Receiver<LinkState>) -> Result<()> {
    let mut server = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional_with_sizes(&mut client, &mut server, 65536, 65536));
    while *state.wait_for(|&state| state != LinkState::Blocked).await? == LinkState::Connected {
        tokio::select! {
            result = &mut copy => return Ok(result.map(drop)?),
            _ = state.changed() => {}
        }
    }
    Ok(())
}

/// Relays the connections of `listener` to the HTTP server at `url`, as far as `link` allows.
pub async fn relay_connections(listener: TcpListener, url: &str, link: &Link) -> Result<()> {
    let address = url.trim_start_matches("http://").trim_end_matches('/');
    let mut relays = JoinSet::new();
    loop {
        let (client, _) = listener.accept().await?;
        relays.spawn(relay_connection(client, address.to_owned(), link.subscribe()));
        while relays.try_join_next().is_some() {}
    }
}
