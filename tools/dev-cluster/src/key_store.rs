//! The key store and the master key of a cluster.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::{Cluster, StoreAccess};

pub const KEY_STORE_BUCKET: &str = "wakedisk-keys";
/// In a cluster's directory.
pub const MASTER_KEY_FILE_NAME: &str = "master-key";

impl Cluster {
    pub fn get_master_key_path(&self) -> PathBuf {
        self.directory.join(MASTER_KEY_FILE_NAME)
    }

    /// Like [`Self::store_access`], for the key store.
    pub fn get_key_store_access(&self) -> StoreAccess {
        StoreAccess { url: format!("s3://{KEY_STORE_BUCKET}"), ..self.store.access.clone() }
    }

    /// Writes a random master key, unless an earlier run has.
    pub(crate) fn create_master_key(&self) -> Result<()> {
        let path = self.get_master_key_path();
        let result = match File::options().write(true).create_new(true).mode(0o600).open(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            file => file
                .and_then(|mut file| writeln!(file, "{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())),
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the variables that give a host the key store. Unlike flags, they yield to `host_args`.
    pub fn list_key_store_variables(&self) -> Vec<(String, String)> {
        let path = self.get_master_key_path().display().to_string();
        let variables = [("WAKEDISK_KEY_STORE", self.get_key_store_access().url), ("WAKEDISK_MASTER_KEY_FILE", path)];
        variables
            .into_iter()
            .filter(|_| self.config.has_key_store)
            .map(|(name, value)| (name.to_owned(), value))
            .collect()
    }
}
