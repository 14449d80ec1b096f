//! `bench relay`: serves a host's NBD sockets over TCP, so that a load generator can outlive the host's machine.
//!
//! A client sends the file name of a socket and a newline, and the rest of the connection is NBD. The name contains
//! the 128 random bits of an attachment id, so only a caller of the host's API can know it.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy_bidirectional_with_sizes};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::time::timeout;
use url::Url;
use wakedisk_api::Attachment;

/// A relayed disk's URI is `nbd+relay://HOST:PORT/SOCKET_FILE_NAME`.
pub const URI_PREFIX: &str = "nbd+relay://";
const MAX_LINE_LENGTH: u64 = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const BUFFER_SIZE: usize = 256 << 10;

#[derive(Debug, clap::Args)]
pub struct RelayArgs {
    /// Address to listen on. The traffic is not encrypted
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The --socket-dir of the host on this machine
    #[arg(long, value_name = "DIR")]
    socket_dir: PathBuf,
}

/// Returns the URI of `attachment` at the relay on `port` of its host's machine.
pub fn format_uri(attachment: &Attachment, port: u16) -> Result<String> {
    let api_url = Url::parse(&attachment.api_url)?;
    let host = api_url.host_str().with_context(|| format!("the API URL {api_url} has no host"))?;
    Ok(format!("{URI_PREFIX}{host}:{port}/{}", attachment.socket_path.file_name().unwrap_or_default().display()))
}

/// `location` is a URI without [`URI_PREFIX`].
pub async fn connect_client(location: &str, disk_name: &str) -> Result<wakedisk_nbd::Client> {
    let (address, file_name) = location.split_once('/').context("the relay URI names no socket")?;
    let connection = async {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(format!("{file_name}\n").as_bytes()).await?;
        wakedisk_nbd::Client::from_tcp_stream(stream, disk_name.as_bytes()).await
    };
    let result = timeout(CONNECT_TIMEOUT, connection).await.map_err(Into::into).flatten();
    result.with_context(|| format!("cannot reach {disk_name} through `bench relay` at {address}"))
}

async fn relay_connection(client: TcpStream, socket_directory: &Path) -> Result<()> {
    client.set_nodelay(true)?;
    let (mut client, mut line) = (BufReader::new(client), String::new());
    timeout(CONNECT_TIMEOUT, (&mut client).take(MAX_LINE_LENGTH).read_line(&mut line)).await??;
    let file_name = line.trim_end();
    ensure!(!file_name.contains('/'), "{file_name:?} is not a file name");
    let server = UnixStream::connect(socket_directory.join(file_name)).await;
    let mut server = server.with_context(|| format!("cannot connect to {file_name:?} in --socket-dir"))?;
    copy_bidirectional_with_sizes(&mut client, &mut server, BUFFER_SIZE, BUFFER_SIZE).await?;
    Ok(())
}

/// Returns only on an error.
pub async fn run(args: RelayArgs) -> Result<()> {
    let listener = TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;
    writeln!(std::io::stdout(), "listening on {}", listener.local_addr()?)?;
    loop {
        let ((client, address), directory) = (listener.accept().await?, args.socket_dir.clone());
        tokio::spawn(async move {
            if let Err(error) = relay_connection(client, &directory).await {
                tracing::warn!("the connection from {address} failed: {error:#}");
            }
        });
    }
}
