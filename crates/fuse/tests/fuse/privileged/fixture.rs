//! A mount service and its files, in this process. The test's own thread makes the system calls that block.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::UnixListener;
use tokio::runtime::Runtime;
use wakedisk_block::BlockDevice;
use wakedisk_fuse::{FileOptions, MountClient, MountService, Owner, Server, Session};

pub const SIZE: u64 = 1 << 30;
pub const NAME: &str = "disk";
pub const OWNER: Owner = Owner { user_id: 1000, group_id: 1000 };
/// Bounds a wait for something that must happen.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Fixture {
    pub runtime: Runtime,
    pub client: Arc<MountClient>,
    pub path: PathBuf,
    _directory: tempfile::TempDir,
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_with_server_timeout(TIMEOUT)
    }

    pub fn start_with_server_timeout(server_timeout: Duration) -> Self {
        let directory = tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o755)).tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (socket_path, file_directory) = (directory.path().join("socket"), directory.path().join("files"));
        let listener = runtime.block_on(async { UnixListener::bind(&socket_path) }).unwrap();
        let service = MountService::new(file_directory.clone());
        runtime.spawn(async move {
            loop {
                service.serve_clients(&listener).await;
            }
        });
        let client = Arc::new(MountClient::new(socket_path, None, server_timeout));
        Self { runtime, client, path: file_directory.join(NAME), _directory: directory }
    }

    pub fn open_session(&self) -> Session {
        self.runtime.block_on(self.client.open_session(NAME)).unwrap()
    }

    pub fn start_server(&self, session: Session, device: Arc<impl BlockDevice>) -> Server {
        let _context = self.runtime.enter();
        Server::start(session, self.client.clone(), device, FileOptions { owner: OWNER, is_mappable: false }).unwrap()
    }

    pub fn serve_device(&self, device: &Arc<impl BlockDevice>) -> (Server, File) {
        (self.start_server(self.open_session(), device.clone()), open_file(&self.path).unwrap())
    }

    /// Does not `stat` the file, which would wait for a server.
    pub fn wait_until_removed(&self) {
        let start = Instant::now();
        while fs::read_dir(self.path.parent().unwrap()).unwrap().next().is_some() {
            assert!(start.elapsed() < TIMEOUT, "{} still exists", self.path.display());
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.runtime.block_on(self.client.remove_file(NAME)).unwrap();
    }
}

pub fn open_file(path: &Path) -> std::io::Result<File> {
    File::options().read(true).write(true).open(path)
}

pub fn get_error_number<T: std::fmt::Debug>(result: std::io::Result<T>) -> rustix::io::Errno {
    rustix::io::Errno::from_io_error(&result.unwrap_err()).unwrap()
}
