//! Loopback ports for child processes.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::{TcpSocket, TcpStream};

/// A loopback port that the kernel assigns to nobody else while this value lives.
///
/// The socket is bound but never listens, so a child that sets `SO_REUSEADDR` can listen on the port, also after a
/// restart, and connections are refused while it is down.
pub struct ReservedPort {
    address: SocketAddr,
    _socket: TcpSocket,
}

impl ReservedPort {
    /// Reserves any free port.
    pub fn reserve() -> io::Result<Self> {
        Self::reserve_number(0)
    }

    /// Fails if another socket listens on `port_number`.
    pub fn reserve_number(port_number: u16) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port_number).into())?;
        Ok(Self { address: socket.local_addr()?, _socket: socket })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub async fn is_listening(&self) -> bool {
        TcpStream::connect(self.address).await.is_ok()
    }
}
