//! The unprivileged side.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use serde::de::DeserializeOwned;
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::sync::Mutex;
use wakedisk_export::{SharedFd, SocketFile, receive_message, send_message};

use super::{OpenedFile, Reply, Request};
use crate::server::Session;

/// Includes the wait for the requests of all other files, as in a stop.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection can reach a service that is just ending because it was idle. That can reset it during `connect` too.
const MAX_ATTEMPT_COUNT: usize = 3;

pub struct MountClient {
    socket_path: PathBuf,
    server_timeout: Duration,
    /// The lock also keeps concurrent requests within the service's listen backlog.
    service_command: Mutex<Option<Command>>,
}

impl MountClient {
    /// Uses the service at `socket_path`. Whenever nothing listens there, runs `service_command`, if that is given, with
    /// a listening socket as its standard input. The requests to a file fail once it has had no server for `server_timeout`.
    pub fn new(socket_path: PathBuf, service_command: Option<Command>, server_timeout: Duration) -> Self {
        Self { socket_path, server_timeout, service_command: Mutex::new(service_command) }
    }

    pub fn get_socket_path(&self) -> &std::path::Path {
        &self.socket_path
    }

    /// Fails unless the service can mount files.
    pub async fn check_support(&self) -> anyhow::Result<()> {
        self.send_request(Request::CheckSupport).await.map(|((), _)| ())
    }

    /// Returns the session that an earlier server has left as `name`, or else mounts a new file.
    pub async fn open_session(&self, name: &str) -> anyhow::Result<Session> {
        let request = Request::Open { name: name.to_owned(), timeout_seconds: self.server_timeout.as_secs() };
        let (OpenedFile { path, file }, stream) = self.send_request(request).await?;
        Ok(Session { path, file, lease: SharedFd::new(stream.into_std()?) })
    }

    /// Makes the current service hold `session`. Returns that with its new lease, or `None` if its file has been removed.
    pub async fn hold_session(&self, session: &Session) -> anyhow::Result<Option<Session>> {
        let name = session.path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let request =
            Request::Hold { name, file: session.file.clone(), timeout_seconds: self.server_timeout.as_secs() };
        let (is_held, stream): (bool, _) = self.send_request(request).await?;
        let lease = SharedFd::new(stream.into_std()?);
        Ok(is_held.then(|| Session { lease, ..session.clone() }))
    }

    /// Fails if another program has unmounted the file.
    pub async fn check_mount(&self, name: &str) -> anyhow::Result<()> {
        self.send_request(Request::CheckMount { name: name.to_owned() }).await.map(|((), _)| ())
    }

    /// Removes the path of the file, and ends its session unless a server has that. Idempotent.
    pub async fn remove_file(&self, name: &str) -> anyhow::Result<()> {
        self.send_request(Request::Remove { name: name.to_owned() }).await.map(|((), _)| ())
    }

    async fn send_request<T: DeserializeOwned>(&self, request: Request) -> anyhow::Result<(T, UnixStream)> {
        let exchange_messages = async {
            let mut service_command = self.service_command.lock().await;
            let mut result = Err(ErrorKind::ConnectionReset.into());
            for _ in 0..MAX_ATTEMPT_COUNT {
                let attempt = async {
                    let mut stream = self.connect(service_command.as_mut()).await?;
                    send_message(&mut stream, &request).await?;
                    let reply: Reply<T> = receive_message(&mut stream).await?;
                    io::Result::Ok((reply, stream))
                };
                result = attempt.await;
                if result.is_ok() {
                    break;
                }
            }
            result
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, exchange_messages).await;
        let (reply, stream) = result
            .unwrap_or_else(|_| Err(ErrorKind::TimedOut.into()))
            .with_context(|| format!("cannot reach the mount service at {}", self.socket_path.display()))?;
        Ok((reply.map_err(anyhow::Error::msg)?, stream))
    }

    async fn connect(&self, service_command: Option<&mut Command>) -> io::Result<UnixStream> {
        match (UnixStream::connect(&self.socket_path).await, service_command) {
            (Err(error), Some(command))
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) =>
            {
                self.start_service(command)?;
                UnixStream::connect(&self.socket_path).await
            }
            (result, _) => result,
        }
    }

    fn start_service(&self, command: &mut Command) -> io::Result<()> {
        let (socket_file, listener) = match SocketFile::bind(&self.socket_path) {
            // The other process of an upgrade has started it.
            Err(error) if error.kind() == ErrorKind::AddrInUse => return Ok(()),
            result => result?,
        };
        socket_file.keep();
        let result = command.stdin(OwnedFd::from(listener)).spawn();
        // The listener must close when the service exits.
        command.stdin(Stdio::null());
        let mut child = result?;
        tokio::spawn(async move { child.wait().await });
        Ok(())
    }
}

#[tokio::test]
async fn repeats_a_connect_that_an_ending_service_resets() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("socket");
    let ending_listener = tokio::net::UnixListener::bind(&path).unwrap();
    let client = MountClient::new(path.clone(), None, REQUEST_TIMEOUT);
    let replace_service = async {
        drop(ending_listener);
        std::fs::remove_file(&path).unwrap();
        let listener = tokio::net::UnixListener::bind(&path).unwrap();
        crate::MountService::new(directory.path().to_owned()).serve_clients(&listener).await;
    };
    tokio::select! {
        biased;
        result = client.check_mount("file") => {
            let error = format!("{:#}", result.unwrap_err());
            assert!(error.contains("has been unmounted"), "error={error}");
        }
        () = replace_service => panic!("the service has ended"),
    }
}
