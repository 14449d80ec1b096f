//! The part of a VMM that libblkio lacks: it notices a hang-up, keeps an inflight region, and reconnects after a crash.

use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use az::StrictAs;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_api::Attachment;
use wakedisk_block::BlockError;
use wakedisk_export::{SharedFd, format_socket_uri, receive_with_descriptors};

use super::guests::{RESUME_TIMEOUT, WAKE_RETRY_INTERVAL};
use super::machine::SupervisedHost;
use super::record::RecordStream;

/// The request, the flags and the size of the payload.
const HEADER_SIZE: usize = 12;
const MAX_DESCRIPTOR_COUNT: usize = 32;
const VERSION_FLAG: u32 = 1;
const NEED_REPLY_FLAG: u32 = 1 << 3;
const INFLIGHT_SHMFD_FEATURE: u64 = 1 << 12;

const GET_FEATURES: u32 = 1;
const SET_VRING_NUM: u32 = 8;
const SET_VRING_KICK: u32 = 12;
const GET_PROTOCOL_FEATURES: u32 = 15;
const SET_PROTOCOL_FEATURES: u32 = 16;
const GET_INFLIGHT_FD: u32 = 31;
const SET_INFLIGHT_FD: u32 = 32;

struct Message {
    request: u32,
    flags: u32,
    payload: Vec<u8>,
    descriptors: Vec<SharedFd>,
}

impl Message {
    async fn receive(stream: &mut UnixStream) -> Result<Self> {
        let receive_header = || receive_with_descriptors::<HEADER_SIZE>(&*stream, RecvFlags::empty());
        let (header, descriptors) = stream.async_io(Interest::READABLE, receive_header).await?;
        let [request, flags, size] = [0, 1, 2].map(|index| u32::from_ne_bytes(header.as_chunks().0[index]));
        let mut payload = vec![0; size as usize];
        stream.read_exact(&mut payload).await?;
        Ok(Self { request, flags, payload, descriptors })
    }

    async fn send(&self, stream: &UnixStream) -> Result<()> {
        let header = [self.request, self.flags, self.payload.len().strict_as()].map(u32::to_ne_bytes);
        let descriptors = Vec::from_iter(self.descriptors.iter().map(|descriptor| descriptor.0.as_fd()));
        let send_message = || {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&descriptors));
            let parts = [IoSlice::new(header.as_flattened()), IoSlice::new(&self.payload)];
            Ok(sendmsg(stream, &parts, &mut control, SendFlags::NOSIGNAL)?)
        };
        Ok(stream.async_io(Interest::WRITABLE, send_message).await.map(drop)?)
    }

    /// Returns the reply. Once the features are negotiated, libblkio asks for one to every request.
    async fn exchange(&self, server: &mut UnixStream) -> Result<Option<Self>> {
        self.send(server).await?;
        let has_reply =
            self.flags & NEED_REPLY_FLAG != 0 || matches!(self.request, GET_FEATURES | GET_PROTOCOL_FEATURES);
        Ok(if has_reply { Some(Self::receive(server).await?) } else { None })
    }

    fn decode_word(&self) -> Result<u64> {
        Ok(u64::from_ne_bytes(self.payload[..].try_into()?))
    }
}

/// Returns the message that passes a new inflight region for one queue to a server.
async fn create_inflight_region(server: &mut UnixStream, queue_size: u16) -> Result<Message> {
    // The size and offset of the region, the number and size of the queues, and padding.
    let payload = [&[0; 16][..], &1_u16.to_ne_bytes(), &queue_size.to_ne_bytes(), &[0; 4]].concat();
    Message { request: GET_INFLIGHT_FD, flags: VERSION_FLAG, payload, descriptors: Vec::new() }.send(server).await?;
    Ok(Message { request: SET_INFLIGHT_FD, flags: VERSION_FLAG, ..Message::receive(server).await? })
}

/// Forwards the messages of `client` until an error, and adds them to `configuration`.
async fn relay_messages(
    client: &mut UnixStream,
    server: &mut UnixStream,
    configuration: &mut Vec<Message>,
) -> Result<()> {
    let mut inflight_feature = 0;
    loop {
        let mut message = Message::receive(client).await?;
        if message.request == SET_PROTOCOL_FEATURES {
            message.payload = (message.decode_word()? | inflight_feature).to_ne_bytes().into();
        } else if message.request == SET_VRING_NUM && inflight_feature != 0 {
            let queue_size = u32::from_ne_bytes(message.payload[4..].try_into()?);
            let region_message = create_inflight_region(server, queue_size.try_into()?).await?;
            region_message.send(server).await?;
            configuration.push(region_message);
        }
        let reply = message.exchange(server).await?;
        configuration.push(message);
        let Some(reply) = reply else { continue };
        if reply.request == GET_PROTOCOL_FEATURES {
            inflight_feature = reply.decode_word()? & INFLIGHT_SHMFD_FEATURE;
        }
        reply.send(client).await?;
    }
}

async fn replay_configuration(socket_path: &Path, configuration: &[Message]) -> Result<UnixStream> {
    let mut server = UnixStream::connect(socket_path).await?;
    for message in configuration {
        message.exchange(&mut server).await?;
    }
    Ok(server)
}

/// Returns the next connection, unless anything but crashes has followed `incarnation`, or the host refuses the guest.
async fn reconnect_after_crash(
    host: &SupervisedHost,
    incarnation: u64,
    attachment: &Attachment,
    configuration: &[Message],
) -> Option<UnixStream> {
    let mut deadline = Instant::now() + RESUME_TIMEOUT;
    while host.has_only_crashed_since(incarnation) && host.has_journal(&attachment.id) && Instant::now() < deadline {
        if let Ok(server) = replay_configuration(&attachment.socket_path, configuration).await {
            return Some(server);
        } else if host.has_stopped_since(host.get_incarnation()) {
            deadline = Instant::now() + RESUME_TIMEOUT;
        }
        sleep(WAKE_RETRY_INTERVAL).await;
    }
    None
}

pub struct VhostDevice {
    /// Is cancelled once the connection has ended for good. It is dropped before `client`, which may wait for the relay.
    hang_up: DropGuard,
    pub client: wakedisk_vhost::Client,
    /// The latest incarnation of the host that has served the queue.
    incarnation: Arc<AtomicU64>,
}

impl VhostDevice {
    /// The queue and its requests in flight continue through crashes of `host`.
    pub async fn connect(
        attachment: &Attachment,
        host: Arc<SupervisedHost>,
        stream: Arc<RecordStream>,
    ) -> Result<Self> {
        let incarnation = Arc::new(AtomicU64::new(host.get_incarnation() & !1));
        let (mut server, directory) = (UnixStream::connect(&attachment.socket_path).await?, tempfile::tempdir()?);
        let relay_path = directory.path().join("relay");
        let (listener, uri) =
            (UnixListener::bind(&relay_path)?, format_socket_uri(wakedisk_vhost::URI_SCHEME, "", &relay_path));
        let (mut relay, mut configuration) = (None, Vec::new());
        let relay_handshake =
            async { relay_messages(relay.insert(listener.accept().await?.0), &mut server, &mut configuration).await };
        let client = tokio::select! {
            client = wakedisk_vhost::Client::connect(&uri) => client?,
            Err(error) = relay_handshake => return Err(error).context("the host closed the vhost-user socket"),
        };
        // The queue must start only once the server has the memory of its requests.
        configuration.sort_by_key(|message| message.request == SET_VRING_KICK);
        let (hang_up, attachment, shared_incarnation) =
            (CancellationToken::new(), attachment.clone(), incarnation.clone());
        let keep_connected = async move {
            let _relay = relay;
            loop {
                // A host serves its disks before it is ready.
                let update_incarnation = async {
                    shared_incarnation.store(host.wait_until_running().await, Ordering::SeqCst);
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    _ = server.read_u8() => {}
                    () = update_incarnation => {}
                }
                let incarnation = shared_incarnation.load(Ordering::SeqCst);
                let Some(next) = reconnect_after_crash(&host, incarnation, &attachment, &configuration).await else {
                    return;
                };
                server = next;
                stream.add_count("vhost_queue_resumption");
            }
        };
        let relay_guard = hang_up.clone().drop_guard();
        tokio::spawn(async move { relay_guard.token().run_until_cancelled(keep_connected).await });
        Ok(Self { hang_up: hang_up.drop_guard(), client, incarnation })
    }

    pub fn get_incarnation(&self) -> u64 {
        self.incarnation.load(Ordering::SeqCst)
    }

    pub async fn run_request<T>(&self, request: impl Future<Output = Result<T, BlockError>>) -> Result<T, BlockError> {
        let result = self.hang_up.token().run_until_cancelled(request).await;
        result.unwrap_or_else(|| Err(BlockError::Closed("the host closed the vhost-user socket".to_owned())))
    }

    pub fn disconnect(&self) {
        self.hang_up.token().cancel();
    }
}
