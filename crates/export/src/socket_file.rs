//! Listening Unix sockets that are private to their owner.

use std::fs::{self, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

const LISTEN_BACKLOG: i32 = 64;
/// The size of `sun_path` without its terminator, which C clients need.
const MAX_PATH_LENGTH: usize = 107;

/// The file of a listening socket. Dropping it removes the file.
#[derive(Debug)]
pub struct SocketFile {
    path: PathBuf,
}

impl SocketFile {
    /// Listens at `path` with mode 0600, replacing a socket on which nothing listens. The listener is non-blocking.
    pub fn bind(path: &Path) -> io::Result<(Self, UnixListener)> {
        Self::bind_absolute(std::path::absolute(path)?).map_err(|error| match Errno::from_io_error(&error) {
            // Callers detect a descriptor shortage by its error number.
            Some(Errno::MFILE | Errno::NFILE) => error,
            _ => io::Error::new(error.kind(), format!("cannot listen on {}: {error}", path.display())),
        })
    }

    fn bind_absolute(path: PathBuf) -> io::Result<(Self, UnixListener)> {
        let path_length = path.as_os_str().len();
        if path_length > MAX_PATH_LENGTH {
            let message = format!("the path has {path_length} bytes, and a Unix socket allows {MAX_PATH_LENGTH}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let address = SocketAddrUnix::new(&path)?;
        let is_socket = fs::symlink_metadata(&path).is_ok_and(|metadata| metadata.file_type().is_socket());
        if is_socket && net::connect(create_socket()?, &address) == Err(Errno::CONNREFUSED) {
            fs::remove_file(&path)?;
        }
        let socket = create_socket()?;
        net::bind(&socket, &address)?;
        let file = Self { path };
        // Nobody can connect before `listen`, so the default mode is never usable.
        fs::set_permissions(&file.path, Permissions::from_mode(0o600))?;
        net::listen(&socket, LISTEN_BACKLOG)?;
        Ok((file, socket.into()))
    }

    /// Takes over the file of a socket that another process has bound at the absolute `path`.
    pub fn adopt(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }

    /// Leaves the file to another process.
    pub fn keep(mut self) {
        self.path.clear();
    }

    /// Replaces this file, which has been deleted, with `successor` at the same path.
    pub fn replace_with(&mut self, successor: Self) {
        // Dropping `self` with its path would remove the file of `successor`.
        std::mem::replace(self, successor).keep();
    }

    /// The absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        // A file that remains is replaced by the next `bind`.
        let _ = fs::remove_file(&self.path);
    }
}

fn create_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaces_only_a_stale_socket() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("export.sock");
        drop(UnixListener::bind(&path).unwrap());
        let (file, _listener) = SocketFile::bind(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(SocketFile::bind(&path).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        drop(file);
        assert!(!path.exists());

        fs::write(&path, "data").unwrap();
        assert_eq!(SocketFile::bind(&path).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        assert_eq!(fs::read(&path).unwrap(), b"data");
    }

    #[test]
    fn names_the_path_length_limit() {
        let directory = tempfile::tempdir().unwrap();
        let error = SocketFile::bind(&directory.path().join("x".repeat(120))).unwrap_err();
        assert!(error.to_string().contains("allows 107"), "{error}");
    }
}
