//! The NBD server, through its socket.

use std::sync::Arc;

use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use wakedisk_nbd::Server;

use crate::AcceptedKinds;
use crate::strict_device::StrictDevice;

/// `input` is everything that a client sends to the export `disk`.
#[tokio::main(flavor = "current_thread")]
pub async fn check_session(input: &[u8]) -> AcceptedKinds {
    let directory = tempfile::tempdir().unwrap();
    let (socket_path, device) = (directory.path().join("nbd.sock"), Arc::new(StrictDevice::new(1)));
    let server = Server::bind(&socket_path, "disk", device.clone()).unwrap();
    let (mut reader, mut writer) = UnixStream::connect(&socket_path).await.unwrap().into_split();
    // The server may disconnect at any byte, and must do so after the last one.
    let mut sink = tokio::io::sink();
    let _ = tokio::join!(async move { writer.write_all(input).await }, tokio::io::copy(&mut reader, &mut sink));
    server.close().await;
    device.get_accepted_kinds()
}
