//! A temporary MinIO server, for tests against an independent S3 implementation.

use std::fs;
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;
use wakedisk_dev_store::{DEFAULT_BUCKET, SECRET_ACCESS_KEY};

use crate::{Process, ReservedPort, StoreAccess};

pub struct Minio {
    process: Process,
    port: ReservedPort,
    _directory: TempDir,
}

impl Minio {
    pub const ACCESS_KEY_ID: &str = "test";

    /// Runs `minio` from `PATH`, with the bucket and the secret key of `dev-store`.
    pub async fn start() -> Result<Self> {
        let (directory, port) = (tempfile::tempdir()?, ReservedPort::reserve()?);
        // MinIO treats an existing directory as a bucket.
        fs::create_dir_all(directory.path().join("data").join(DEFAULT_BUCKET))?;
        let mut command = Command::new("minio");
        command.current_dir(&directory).args(["server", "data", "--certs-dir", "certs", "--address"]);
        command.arg(port.address().to_string());
        command.envs([("MINIO_ROOT_USER", Self::ACCESS_KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY)]);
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
            url: format!("s3://{DEFAULT_BUCKET}/test"),
            access_key_id: Self::ACCESS_KEY_ID.into(),
            secret_access_key: SECRET_ACCESS_KEY.into(),
        }
    }
}
