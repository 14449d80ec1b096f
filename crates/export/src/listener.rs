//! Accepts the connections of one export, and waits for them when it closes.

use std::io;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::UnixListener;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::socket_file::SocketFile;

/// Further connections wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 16;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A listening Unix socket with its connections. Dropping it starts to close them.
pub struct Listener {
    path: PathBuf,
    shutdown: CancellationToken,
    tasks: TaskTracker,
    /// Passes a new socket to the task that accepts connections.
    replacements: mpsc::UnboundedSender<(SocketFile, UnixListener)>,
}

impl Listener {
    /// Listens at `path` with mode 0600, and runs `serve_connection` as a task for each non-blocking connection. That
    /// task must drain and end once its token is cancelled.
    pub fn bind<F>(
        path: &Path,
        serve_connection: impl Fn(UnixStream, CancellationToken) -> F + Send + Sync + 'static,
    ) -> io::Result<Self>
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let (mut socket_file, mut listener) = bind_socket(path)?;
        let (replacements, mut replacement_receiver) = mpsc::unbounded_channel();
        let (path, shutdown, tasks) = (socket_file.path().to_owned(), CancellationToken::new(), TaskTracker::new());
        let result = Self { path, shutdown: shutdown.clone(), tasks: tasks.clone(), replacements };
        result.tasks.spawn(async move {
            let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
            let accept_connections = async {
                loop {
                    let accept = async { (permits.clone().acquire_owned().await, accept_stream(&listener).await) };
                    let (permit, stream) = tokio::select! {
                        accepted = accept => accepted,
                        Some((new_file, new_listener)) = replacement_receiver.recv() => {
                            socket_file.replace_with(new_file);
                            listener = new_listener;
                            continue;
                        }
                    };
                    let connection = serve_connection(stream, shutdown.clone());
                    let path = socket_file.path().to_owned();
                    tasks.spawn(async move {
                        log_connection_end(&path, connection.await);
                        drop(permit);
                    });
                }
            };
            shutdown.run_until_cancelled(accept_connections).await;
            // The file goes first: once nothing listens, a successor may replace it.
            drop(socket_file);
        });
        result.tasks.close();
        Ok(result)
    }

    /// The absolute path of the socket.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Listens again if the socket's file has been deleted. Existing connections are not affected.
    pub fn restore_socket(&self) -> io::Result<()> {
        if self.path.metadata().is_ok_and(|metadata| metadata.file_type().is_socket()) {
            return Ok(());
        }
        self.replacements.send(bind_socket(&self.path)?).map_err(|_| io::Error::other("the export is closed"))
    }

    /// Removes the socket and waits until every connection has ended. Idempotent and cancel-safe.
    pub async fn close(&self) {
        self.shutdown.cancel();
        self.tasks.wait().await;
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

fn bind_socket(path: &Path) -> io::Result<(SocketFile, UnixListener)> {
    let (socket_file, listener) = SocketFile::bind(path)?;
    Ok((socket_file, UnixListener::from_std(listener)?))
}

async fn accept_stream(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => return stream,
            Err(error) => tracing::warn!(socket = ?listener.local_addr(), %error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

fn log_connection_end(path: &Path, result: io::Result<()>) {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    match result {
        Err(error) if !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) => {
            tracing::warn!(socket = %path.display(), %error, "closed a guest connection");
        }
        _ => tracing::debug!(socket = %path.display(), "guest disconnected"),
    }
}
