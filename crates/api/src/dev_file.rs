//! The file through which `wakedisk dev` passes its API URLs and token to the client commands.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevFile {
    /// The first is the default of `--api`. The token is sent to these URLs only.
    pub api_urls: Vec<String>,
    pub token: String,
}

impl DevFile {
    /// Returns `$WAKEDISK_DEV_FILE`, or `wakedisk/dev.json` in `$XDG_STATE_HOME`, which defaults to `~/.local/state`.
    pub fn get_default_path() -> io::Result<PathBuf> {
        let read_variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
        if let Some(path) = read_variable("WAKEDISK_DEV_FILE") {
            return std::path::absolute(path);
        }
        let state_directory = read_variable("XDG_STATE_HOME")
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
            .ok_or_else(|| io::Error::other("the user has no home directory: set WAKEDISK_DEV_FILE"))?;
        Ok(state_directory.join("wakedisk/dev.json"))
    }

    /// Returns `None` if there is no file at `path`.
    pub fn load(path: &Path) -> io::Result<Option<Self>> {
        match fs::read(path) {
            Ok(bytes) => Ok(Some(serde_json::from_slice(&bytes)?)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Replaces the file at `path` atomically. Only its owner can read it.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let directory = path.parent().unwrap_or(Path::new("."));
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.persist(path)?;
        Ok(())
    }

    /// Removes the file at `path`, unless another cluster has replaced it.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        if Self::load(path)?.as_ref() == Some(self) { fs::remove_file(path) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn file_is_private_and_removed_only_by_its_writer() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state/dev.json");
        let first = DevFile { api_urls: vec![], token: "first".into() };
        let second = DevFile { api_urls: vec![], token: "second".into() };
        first.save(&path).unwrap();
        second.save(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

        first.remove(&path).unwrap();
        assert_eq!(DevFile::load(&path).unwrap().unwrap().token, "second");
        second.remove(&path).unwrap();
        assert!(!path.exists());
    }
}
