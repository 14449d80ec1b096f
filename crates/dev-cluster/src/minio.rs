//! A temporary MinIO server, for tests against an independent S3 implementation.

use std::fs;
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;

use crate::{Process, ReservedPort, StoreAccess};

const USER: &str = "test";
const PASSWORD: &str = "test-secret";

pub struct Minio {
    process: Process,
    port: ReservedPort,
    _directory: TempDir,
}

impl Minio {
    /// Runs `minio` from `PATH`, with one empty bucket.
    pub async fn start() -> Result<Self> {
        let (directory, port) = (tempfile::tempdir()?, ReservedPort::reserve()?);
        // MinIO treats an existing directory as a bucket.
        fs::create_dir_all(directory.path().join("data/bucket"))?;
        let mut command = Command::new("minio");
        command.current_dir(&directory).args(["server", "data", "--certs-dir", "certs", "--address"]);
        command.arg(port.address().to_string());
        command.envs([("MINIO_ROOT_USER", USER), ("MINIO_ROOT_PASSWORD", PASSWORD)]);
        command.envs(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"].map(|name| (name, "off")));
        let process = Process::spawn("minio", command, &directory.path().join("minio.log"))?;
        process.wait_until_ready(|| async { process.read_log_tail().contains("API: http") }).await?;
        Ok(Self { process, port, _directory: directory })
    }

    pub fn process(&self) -> &Process {
        &self.process
    }

    pub fn get_access(&self) -> StoreAccess {
        StoreAccess {
            endpoint: self.port.get_url(),
            url: "s3://bucket/test".into(),
            access_key_id: USER.into(),
            secret_access_key: PASSWORD.into(),
        }
    }
}
