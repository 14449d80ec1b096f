//! The cluster's object store.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use wakedisk_dev_store::{DEFAULT_BUCKET, SECRET_ACCESS_KEY, Settings};

use crate::{ClusterConfig, KEY_STORE_BUCKET, LOG_STORE_BUCKETS, Process, ReservedPort};

#[derive(Debug, Clone)]
pub enum StoreConfig {
    /// A `dev-store` that keeps objects in memory.
    InMemory(Settings),
    /// A `dev-store` that keeps objects in the cluster's directory.
    OnDisk(Settings),
    /// A `dev-store` in memory that starts with the objects in this directory of an earlier `OnDisk` cluster.
    Overlay(Settings, PathBuf),
    /// An S3 server that is already running. All hosts share its credentials.
    External(StoreAccess),
}

/// What an S3 client needs to reach the store.
#[derive(Debug, Clone)]
pub struct StoreAccess {
    pub endpoint: String,
    /// `s3://BUCKET/PREFIX`.
    pub url: String,
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl StoreAccess {
    pub fn for_dev_store(endpoint: String) -> Self {
        let (access_key_id, secret_access_key) = ("dev".to_owned(), SECRET_ACCESS_KEY.to_owned());
        Self { endpoint, url: format!("s3://{DEFAULT_BUCKET}/dev"), access_key_id, secret_access_key }
    }

    /// Returns a client of the bucket, for inspecting or preparing objects directly.
    pub fn connect(&self) -> Result<wakedisk_store::S3Backend> {
        let options =
            wakedisk_store::S3Options::for_endpoint(&self.endpoint, &self.access_key_id, &self.secret_access_key);
        Ok(wakedisk_store::S3Backend::new(&self.url, &options)?)
    }

    /// Replaces every `AWS_*` variable that `command` would inherit, so that it can reach only this store.
    pub fn configure_command(&self, command: &mut Command) {
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"AWS_")) {
            command.env_remove(name);
        }
        command.envs([
            ("AWS_ENDPOINT_URL", self.endpoint.as_str()),
            ("AWS_ACCESS_KEY_ID", &self.access_key_id),
            ("AWS_SECRET_ACCESS_KEY", &self.secret_access_key),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ALLOW_HTTP", "true"),
            ("NO_PROXY", "127.0.0.1"),
        ]);
    }
}

pub(crate) struct Store {
    pub access: StoreAccess,
    pub server: Option<(Process, ReservedPort)>,
}

impl Store {
    pub async fn start(cluster: &ClusterConfig, directory: &Path) -> Result<Self> {
        let ClusterConfig { store: config, log_store_count, has_key_store, store_binary: binary, .. } = cluster;
        let settings = match config {
            StoreConfig::InMemory(settings) | StoreConfig::OnDisk(settings) | StoreConfig::Overlay(settings, _) => {
                settings
            }
            StoreConfig::External(access) => return Ok(Self { access: access.clone(), server: None }),
        };
        let port = ReservedPort::reserve()?;
        let mut command = Command::new(binary);
        command.arg("dev-store").arg(format!("--listen={}", port.address())).args(settings.format_flags());
        let format_flag = |bucket| format!("--bucket={bucket}");
        command.arg(format_flag(DEFAULT_BUCKET)).args(has_key_store.then(|| format_flag(KEY_STORE_BUCKET)));
        if *log_store_count > 0 {
            command.args(LOG_STORE_BUCKETS.map(format_flag));
            command.args(settings.zonal_latency.is_none().then_some("--zonal-profile=zonal"));
        }
        if let StoreConfig::OnDisk(_) = config {
            command.arg("--dir").arg(directory.join("store"));
        } else if let StoreConfig::Overlay(_, base_directory) = config {
            command.arg("--base-dir").arg(base_directory.join("store"));
        }
        let process = Process::spawn("dev-store", command, &directory.join("dev-store.log"))?;
        process.wait_until_ready(|| port.is_listening()).await?;
        let access = StoreAccess::for_dev_store(port.get_url());
        Ok(Self { access, server: Some((process, port)) })
    }

    /// A `dev-store` gives each client its own access key id, by which faults and counters identify it.
    pub fn get_client_access(&self, client_name: &str) -> StoreAccess {
        match self.server {
            Some(_) => StoreAccess { access_key_id: client_name.to_owned(), ..self.access.clone() },
            None => self.access.clone(),
        }
    }
}
