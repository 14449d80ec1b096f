//! Bounds the API's connections, so that they leave descriptors and memory to guests and to the store.
//!
//! A connection is anonymous until it shows a token. A new one displaces the oldest anonymous one, so idle connections
//! cannot lock out a client with a token.

use std::collections::BTreeMap;
use std::future::{Ready, ready};
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Extension;
use axum::middleware::AddExtension;
use axum_server::accept::Accept;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep};
use tower_layer::Layer;
use wakedisk_api::ErrorKind;
use wakedisk_export::get_unreserved_descriptor_count;

use crate::auth::tokens::Principal;
use crate::error::{HostError, HostResult};

const MAX_ANONYMOUS_COUNT: usize = 4096;
const MAX_CLIENT_COUNT: usize = 16384;
/// A connection whose client accepts no byte of a response for this long is closed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
struct State {
    next_id: u64,
    /// Oldest first. Dropping a sender closes its connection.
    anonymous: BTreeMap<u64, oneshot::Sender<()>>,
    authenticated: BTreeMap<u64, (Principal, oneshot::Sender<()>)>,
    /// The number of entries of each principal in `authenticated`. Hosts are not counted, and have no limit: a refused
    /// probe could get this host taken over.
    client_counts: BTreeMap<Principal, usize>,
}

impl State {
    /// A principal gets another connection while it has fewer than remain free, so it cannot take all of `max_count`.
    fn assign_principal(&mut self, id: u64, principal: &Principal, max_count: usize) -> HostResult<()> {
        if self.authenticated.contains_key(&id) {
            return Ok(());
        }
        let own_count = self.client_counts.get(principal).copied().unwrap_or(0);
        let is_client = *principal != Principal::Host;
        let has_room = !is_client || own_count + self.client_counts.values().sum::<usize>() < max_count;
        let Some(sender) = has_room.then(|| self.anonymous.remove(&id)).flatten() else {
            let message = format!("the host is at its limit of API connections; this token's scope has {own_count}");
            return Err(HostError::new(ErrorKind::HostUnavailable, message));
        };
        self.authenticated.insert(id, (principal.clone(), sender));
        if is_client {
            self.client_counts.insert(principal.clone(), own_count + 1);
        }
        Ok(())
    }

    fn remove_connection(&mut self, id: u64) {
        self.anonymous.remove(&id);
        if let Some((principal, _)) = self.authenticated.remove(&id)
            && let Some(count @ 2..) = self.client_counts.remove(&principal)
        {
            self.client_counts.insert(principal, count - 1);
        }
    }
}

#[derive(Clone, Default)]
pub struct ConnectionTable(Arc<Mutex<State>>);

impl<S> Accept<TcpStream, S> for ConnectionTable {
    type Stream = BoundedStream<TcpStream>;
    type Service = AddExtension<S, Connection>;
    type Future = Ready<io::Result<(Self::Stream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        let stream = self.add_connection(stream.peer_addr().ok(), stream);
        let service = Extension(stream.connection.clone()).layer(service);
        ready(Ok((stream, service)))
    }
}

impl ConnectionTable {
    fn add_connection<T>(&self, peer: Option<SocketAddr>, stream: T) -> BoundedStream<T> {
        let max_count = MAX_ANONYMOUS_COUNT.min(get_unreserved_descriptor_count() / 8);
        let (mut state, (sender, displaced)) = (self.0.lock(), oneshot::channel());
        state.next_id += 1;
        let connection = Connection { table: self.clone(), id: state.next_id, peer };
        state.anonymous.insert(connection.id, sender);
        while state.anonymous.len() > max_count {
            state.anonymous.pop_first();
        }
        BoundedStream { stream, connection, displaced, write_timer: None }
    }
}

/// An extension of each request.
#[derive(Clone)]
pub struct Connection {
    table: ConnectionTable,
    id: u64,
    peer: Option<SocketAddr>,
}

impl Connection {
    /// Returns `None` if the client had reset the connection when it was accepted.
    pub fn get_peer(&self) -> Option<SocketAddr> {
        self.peer
    }

    /// Counts the connection as one of `principal`, unless an earlier request had a token. Fails at the limit.
    pub fn assign_principal(&self, principal: &Principal) -> HostResult<()> {
        let max_count = MAX_CLIENT_COUNT.min(get_unreserved_descriptor_count() / 4);
        self.table.0.lock().assign_principal(self.id, principal, max_count)
    }
}

/// A stream that fails once its connection is displaced, or after [`WRITE_TIMEOUT`].
pub struct BoundedStream<T> {
    stream: T,
    connection: Connection,
    displaced: oneshot::Receiver<()>,
    /// Runs while a write waits.
    write_timer: Option<Pin<Box<Sleep>>>,
}

impl<T> BoundedStream<T> {
    fn check_displacement(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        if self.displaced.is_terminated() || Pin::new(&mut self.displaced).poll(context).is_ready() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(())
    }
}

impl<T> Drop for BoundedStream<T> {
    fn drop(&mut self) {
        self.connection.table.0.lock().remove_connection(self.connection.id);
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for BoundedStream<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_displacement(context)?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for BoundedStream<T> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check_displacement(context)?;
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        if result.is_ready() {
            self.write_timer = None;
            return result;
        }
        let timer = self.write_timer.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
        timer.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn write_fails_only_once_the_client_has_stopped_reading() {
        let ((mut client, server), start) = (duplex(1), Instant::now());
        let mut stream = ConnectionTable::default().add_connection(None, server);
        let read_slowly = async {
            for _ in 0..4 {
                sleep(WRITE_TIMEOUT / 2).await;
                client.read_u8().await.unwrap();
            }
        };
        let (result, ()) = tokio::join!(stream.write_all(&[0; 100]), read_slowly);
        assert_eq!((result.unwrap_err().kind(), start.elapsed()), (io::ErrorKind::TimedOut, 3 * WRITE_TIMEOUT));
    }

    #[test]
    fn principal_leaves_connections_to_others_and_hosts_have_no_limit() {
        let table = ConnectionTable::default();
        let open_connections = |principal| {
            let streams = (0..10).map(|_| table.add_connection(None, ()));
            let is_admitted = |id| table.0.lock().assign_principal(id, &principal, 8).is_ok();
            streams.filter(|stream| is_admitted(stream.connection.id)).collect::<Vec<_>>()
        };
        for _ in 0..2 {
            let streams = [Principal::Metrics, Principal::Admin, Principal::Host].map(open_connections);
            assert_eq!(streams.map(|streams| streams.len()), [4, 2, 10]);
        }
    }
}
