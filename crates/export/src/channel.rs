//! Messages with file descriptors between two processes.

use std::future::ready;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;

use crate::shared_fd::{SharedFd, decode_value, encode_value};

/// The kernel's `SCM_MAX_FD`.
const MAX_BATCH_SIZE: usize = 253;
const CONTROL_SIZE: usize = rustix::cmsg_space!(ScmRights(MAX_BATCH_SIZE));
const BATCH_MARKER: u8 = b'D';
const VALUE_MARKER: u8 = b'V';
/// What a server opens for a connection that it continues.
const SPARE_DESCRIPTOR_COUNT: usize = 8;
const DESCRIPTOR_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Sends one `BATCH_MARKER` for each batch of descriptors, then `VALUE_MARKER`, a length and the encoded `message`.
/// Not cancel-safe.
pub async fn send_message(stream: &mut UnixStream, message: &impl Serialize) -> io::Result<()> {
    let (bytes, descriptors) = encode_value(message)?;
    for batch in descriptors.chunks(MAX_BATCH_SIZE) {
        let batch: Vec<_> = batch.iter().map(|descriptor| descriptor.0.as_fd()).collect();
        let send_batch = || {
            let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&batch));
            Ok(sendmsg(&*stream, &[IoSlice::new(&[BATCH_MARKER])], &mut control, SendFlags::NOSIGNAL)?)
        };
        stream.async_io(Interest::WRITABLE, send_batch).await?;
    }
    stream.write_all(&[&[VALUE_MARKER][..], &(bytes.len() as u64).to_be_bytes(), &bytes].concat()).await
}

/// Waits for free descriptors without a timeout. After an error of the kind `InvalidData`, only this message is lost. Not cancel-safe.
pub async fn receive_message<T: DeserializeOwned>(stream: &mut UnixStream) -> io::Result<T> {
    let mut descriptors = Vec::new();
    loop {
        descriptors.extend(peek_descriptors(stream).await?);
        match stream.read_u8().await? {
            BATCH_MARKER => {}
            VALUE_MARKER => break,
            marker => return Err(io::Error::other(format!("invalid message marker {marker:#x}"))),
        }
    }
    let (length, mut bytes) = (stream.read_u64().await?, Vec::new());
    if stream.take(length).read_to_end(&mut bytes).await? as u64 != length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    decode_value(&bytes, descriptors).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// Returns the descriptors of the next byte. A read would discard those that exceed the open-file limit.
async fn peek_descriptors(stream: &UnixStream) -> io::Result<Vec<SharedFd>> {
    let receive = || receive_with_descriptors::<1>(stream, RecvFlags::PEEK);
    let is_shortage = |error: &io::Error| error.kind() == io::ErrorKind::QuotaExceeded;
    Ok(retry_during_shortage(|| stream.async_io(Interest::READABLE, receive), is_shortage).await?.1)
}

/// Waits until this process can duplicate the descriptors of `value`, and open [`SPARE_DESCRIPTOR_COUNT`] more.
pub async fn wait_for_free_descriptors(value: &impl Serialize) {
    let count = encode_value(value).map_or(0, |(_, descriptors)| descriptors.len()) + SPARE_DESCRIPTOR_COUNT;
    let open_descriptors = || ready((0..count).map(|_| io::stderr().as_fd().try_clone_to_owned()).collect());
    let is_shortage = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::MFILE);
    drop(retry_during_shortage::<Vec<_>, _>(open_descriptors, is_shortage).await);
}

async fn retry_during_shortage<T, F: Future<Output = io::Result<T>>>(
    operation: impl Fn() -> F,
    is_shortage: impl Fn(&io::Error) -> bool,
) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match operation().await {
            Err(error) if is_shortage(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "waiting for free descriptors; `prlimit --nofile` raises the limit");
                }
            }
            result => return result,
        }
        tokio::time::sleep(DESCRIPTOR_RETRY_DELAY).await;
    }
}

/// Receives up to `SIZE` bytes, padded with zeros, and their descriptors. The end of the stream is an error.
pub fn receive_with_descriptors<const SIZE: usize>(
    socket: impl AsFd,
    flags: RecvFlags,
) -> io::Result<([u8; SIZE], Vec<SharedFd>)> {
    let (mut bytes, mut space) = ([0; SIZE], [MaybeUninit::uninit(); CONTROL_SIZE]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received = recvmsg(socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags | RecvFlags::CMSG_CLOEXEC)?;
    if received.bytes == 0 {
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the other process closed the connection"));
    } else if received.flags.contains(ReturnFlags::CTRUNC) {
        let message = "cannot receive descriptors: the open-file limit is reached";
        return Err(io::Error::new(io::ErrorKind::QuotaExceeded, message));
    }
    let mut descriptors = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(batch) = message {
            descriptors.extend(batch.map(SharedFd::new));
        }
    }
    Ok((bytes, descriptors))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn passes_more_descriptors_than_one_batch_in_order() {
        let create_file = |length| {
            let file = tempfile::tempfile().unwrap();
            file.set_len(length).unwrap();
            (length, SharedFd::new(file))
        };
        let files: Vec<_> = (0..MAX_BATCH_SIZE as u64 + 2).map(create_file).collect();
        let (mut sender, mut receiver) = UnixStream::pair().unwrap();
        send_message(&mut sender, &files).await.unwrap();
        drop(sender);
        let received: Vec<(u64, SharedFd)> = receive_message(&mut receiver).await.unwrap();
        assert_eq!(received.len(), files.len());
        assert!(received.iter().all(|(length, file)| file.0.metadata().unwrap().len() == *length));
        assert_eq!(receive_message::<()>(&mut receiver).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
