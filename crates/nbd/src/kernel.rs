//! The generic netlink interface of Linux's NBD driver, from `linux/nbd-netlink.h`. It needs `CAP_SYS_ADMIN`.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use az::StrictAs;
use bytes::{Buf, BufMut};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};
use wakedisk_block::SECTOR_SIZE;

use crate::protocol::*;

const NLMSG_ERROR: u16 = 2;
const NLM_F_REQUEST: u16 = 1;
const NLM_F_ACK: u16 = 4;
const NLA_F_NESTED: u16 = 1 << 15;
const NLMSG_HEADER_SIZE: usize = 16;
const GENL_HEADER_SIZE: usize = 4;
const GENL_ID_CTRL: u16 = 16;
const CTRL_CMD_GETFAMILY: u8 = 3;
const CTRL_ATTR_FAMILY_ID: u16 = 1;
const CTRL_ATTR_FAMILY_NAME: u16 = 2;

const NBD_CMD_CONNECT: u8 = 1;
const NBD_CMD_DISCONNECT: u8 = 2;
const NBD_CMD_RECONFIGURE: u8 = 3;
const NBD_ATTR_INDEX: u16 = 1;
const NBD_ATTR_SIZE_BYTES: u16 = 2;
const NBD_ATTR_BLOCK_SIZE_BYTES: u16 = 3;
const NBD_ATTR_TIMEOUT: u16 = 4;
const NBD_ATTR_SERVER_FLAGS: u16 = 5;
const NBD_ATTR_SOCKETS: u16 = 7;
const NBD_ATTR_DEAD_CONN_TIMEOUT: u16 = 8;
const NBD_ATTR_BACKEND_IDENTIFIER: u16 = 10;
const NBD_SOCK_ITEM: u16 = 1;
const NBD_SOCK_FD: u16 = 1;

/// A connected `/dev/nbdN`. The kernel reuses N, so `identifier` tells this connection from a later one.
///
/// Every method can block.
#[derive(Debug, Clone)]
pub struct KernelDevice {
    pub index: u32,
    pub identifier: String,
}

impl KernelDevice {
    /// Checks that the driver exists, and loads it if it is a module.
    pub fn check_driver() -> io::Result<()> {
        resolve_family(&open_socket()?).map(drop)
    }

    /// Connects a free device of `size` bytes. Returns it with the non-blocking server end of its connection, which
    /// starts in the transmission phase.
    pub fn connect(identifier: &str, size: u64) -> io::Result<(Self, UnixStream)> {
        let (sockets, _kernel_stream, stream) = create_connection()?;
        let flags = FLAG_HAS_FLAGS | FLAG_SEND_FLUSH | FLAG_SEND_FUA | FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES;
        let attributes = [
            sockets,
            encode_identifier(identifier),
            encode_attribute(NBD_ATTR_SIZE_BYTES, &size.to_ne_bytes()),
            encode_attribute(NBD_ATTR_BLOCK_SIZE_BYTES, &SECTOR_SIZE.to_ne_bytes()),
            encode_attribute(NBD_ATTR_SERVER_FLAGS, &u64::from(flags).to_ne_bytes()),
            // With any other timeout, a request that waits for object storage would end the connection.
            encode_attribute(NBD_ATTR_TIMEOUT, &0u64.to_ne_bytes()),
        ];
        let reply = send_command(NBD_CMD_CONNECT, &attributes.concat())?;
        let index = u32::from_ne_bytes(find_attribute(&reply, NBD_ATTR_INDEX)?);
        let device = Self { index, identifier: identifier.to_owned() };
        // An older kernel ignores the identifier, without which this device cannot be told from a later one.
        if !device.is_connected() {
            device.send_disconnect()?;
            return Err(io::Error::other(format!("/sys/block/nbd{index}/backend is missing: it needs Linux 5.14")));
        }
        Ok((device, stream))
    }

    /// Returns the device that is connected with `identifier`, also if its server has exited.
    pub fn find(identifier: &str) -> io::Result<Option<Self>> {
        for entry in fs::read_dir("/sys/block")? {
            let index = entry?.file_name().to_str().and_then(|name| name.strip_prefix("nbd")?.parse().ok());
            let Some(index) = index else { continue };
            let device = Self { index, identifier: identifier.to_owned() };
            match device.read_sysfs_file("backend") {
                Ok(backend) if backend == identifier => return Ok(Some(device)),
                // A descriptor shortage does not show that the device is disconnected.
                Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// Lists the devices that have an identifier.
    pub fn list_connected() -> io::Result<Vec<Self>> {
        let read_device = |entry: fs::DirEntry| {
            let index = entry.file_name().to_str()?.strip_prefix("nbd")?.parse().ok()?;
            let identifier = Self { index, identifier: String::new() }.read_sysfs_file("backend").ok()?;
            Some(Self { index, identifier })
        };
        Ok(fs::read_dir("/sys/block")?.flatten().filter_map(read_device).collect())
    }

    pub fn identifier(&self) -> &str {
        &self.identifier
    }

    fn is_connected(&self) -> bool {
        self.read_sysfs_file("backend").is_ok_and(|identifier| identifier == self.identifier)
    }

    pub fn is_read_only(&self) -> bool {
        self.read_sysfs_file("ro").is_ok_and(|value| value == "1")
    }

    fn read_sysfs_file(&self, name: &str) -> io::Result<String> {
        Ok(fs::read_to_string(format!("/sys/block/nbd{}/{name}", self.index))?.trim_end().to_owned())
    }

    pub fn get_device_number(&self) -> io::Result<rustix::fs::Dev> {
        let text = self.read_sysfs_file("dev")?;
        let numbers = text.split_once(':').and_then(|(major, minor)| major.parse().ok().zip(minor.parse().ok()));
        let (major, minor) = numbers.ok_or_else(|| io::Error::other(format!("invalid device number {text:?}")))?;
        Ok(rustix::fs::makedev(major, minor))
    }

    pub fn set_size(&self, size: u64) -> io::Result<()> {
        self.reconfigure(&encode_attribute(NBD_ATTR_SIZE_BYTES, &size.to_ne_bytes()))
    }

    /// Makes requests wait up to `timeout` for [`Self::reconnect`] once the connection is closed. By default they fail.
    pub fn set_reconnection_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.reconfigure(&encode_attribute(NBD_ATTR_DEAD_CONN_TIMEOUT, &timeout.as_secs().to_ne_bytes()))
    }

    /// Replaces the closed connection. Within 30 s, the kernel repeats the requests that it left unanswered.
    pub fn reconnect(&self) -> io::Result<UnixStream> {
        let (sockets, _kernel_stream, stream) = create_connection()?;
        self.reconfigure(&sockets)?;
        self.set_reconnection_timeout(Duration::ZERO).map(|()| stream)
    }

    /// Fails every waiting and future request. The kernel reuses the device only after its last user has closed it.
    pub fn disconnect(&self) -> io::Result<()> {
        if self.is_connected() { self.send_disconnect() } else { Ok(()) }
    }

    fn send_disconnect(&self) -> io::Result<()> {
        send_command(NBD_CMD_DISCONNECT, &encode_attribute(NBD_ATTR_INDEX, &self.index.to_ne_bytes())).map(drop)
    }

    fn reconfigure(&self, attributes: &[u8]) -> io::Result<()> {
        let index = encode_attribute(NBD_ATTR_INDEX, &self.index.to_ne_bytes());
        send_command(NBD_CMD_RECONFIGURE, &[&index, &encode_identifier(&self.identifier), attributes].concat())
            .map(drop)
    }
}

/// Returns the attribute that names the kernel's end of a new connection, that end, and the server's end.
fn create_connection() -> io::Result<(Vec<u8>, UnixStream, UnixStream)> {
    let (kernel_stream, stream) = UnixStream::pair()?;
    crate::socket::enlarge_send_buffer(&kernel_stream)?;
    stream.set_nonblocking(true)?;
    let descriptor = encode_attribute(NBD_SOCK_FD, &kernel_stream.as_raw_fd().to_ne_bytes());
    let item = encode_attribute(NBD_SOCK_ITEM | NLA_F_NESTED, &descriptor);
    Ok((encode_attribute(NBD_ATTR_SOCKETS | NLA_F_NESTED, &item), kernel_stream, stream))
}

fn encode_identifier(identifier: &str) -> Vec<u8> {
    encode_attribute(NBD_ATTR_BACKEND_IDENTIFIER, &[identifier.as_bytes(), &[0]].concat())
}

fn encode_attribute(attribute_type: u16, value: &[u8]) -> Vec<u8> {
    let mut attribute = Vec::new();
    attribute.put_u16_ne((4 + value.len()).strict_as::<u16>());
    attribute.put_u16_ne(attribute_type);
    attribute.put_slice(value);
    attribute.resize(attribute.len().next_multiple_of(4), 0);
    attribute
}

fn find_attribute<const SIZE: usize>(mut attributes: &[u8], expected_type: u16) -> io::Result<[u8; SIZE]> {
    loop {
        let (length, attribute_type) = (usize::from(attributes.try_get_u16_ne()?), attributes.try_get_u16_ne()?);
        if let Some(value) = attributes.first_chunk().filter(|_| attribute_type == expected_type) {
            return Ok(*value);
        }
        attributes = attributes.get(length.next_multiple_of(4).saturating_sub(4)..).unwrap_or_default();
    }
}

fn open_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, Some(net::netlink::GENERIC))?)
}

fn resolve_family(socket: &OwnedFd) -> io::Result<u16> {
    let name = encode_attribute(CTRL_ATTR_FAMILY_NAME, b"nbd\0");
    match exchange_messages(socket, GENL_ID_CTRL, CTRL_CMD_GETFAMILY, &name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(io::Error::other(
            "the kernel's NBD driver is missing: run `modprobe nbd`, and the host in the initial network namespace",
        )),
        reply => find_attribute(&reply?, CTRL_ATTR_FAMILY_ID).map(u16::from_ne_bytes),
    }
}

fn send_command(command: u8, attributes: &[u8]) -> io::Result<Vec<u8>> {
    let socket = open_socket()?;
    exchange_messages(&socket, resolve_family(&socket)?, command, attributes)
}

/// Sends a request, and waits for its acknowledgement. Returns the attributes of its reply, if it has one.
fn exchange_messages(socket: &OwnedFd, family: u16, command: u8, attributes: &[u8]) -> io::Result<Vec<u8>> {
    let mut request = Vec::new();
    request.put_u32_ne((NLMSG_HEADER_SIZE + GENL_HEADER_SIZE + attributes.len()).strict_as::<u32>());
    request.put_u16_ne(family);
    request.put_u16_ne(NLM_F_REQUEST | NLM_F_ACK);
    request.put_u64_ne(0); // sequence number and port
    request.put_slice(&[command, 1, 0, 0]); // version 1
    request.put_slice(attributes);
    net::send(socket, &request, SendFlags::empty())?;

    let (mut reply, mut buffer) = (Vec::new(), [0; 4096]);
    loop {
        let length = rustix::io::retry_on_intr(|| net::recv(socket, &mut buffer, RecvFlags::empty()))?.0;
        let (header, mut body) =
            buffer[..length].split_at_checked(NLMSG_HEADER_SIZE).ok_or(io::ErrorKind::InvalidData)?;
        if (&header[4..]).get_u16_ne() == NLMSG_ERROR {
            let code = body.try_get_i32_ne()?;
            return if code == 0 { Ok(reply) } else { Err(io::Error::from_raw_os_error(-code)) };
        }
        reply = body.get(GENL_HEADER_SIZE..).unwrap_or_default().to_vec();
    }
}
