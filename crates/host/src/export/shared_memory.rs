//! The directories in `/dev/shm` that have the write journals of socket directories outside a tmpfs.
//!
//! Each names the link through which its daemon finds it. Without that link no process can resume from its journals,
//! which have guests' plaintext, so the next creation of such a directory removes it.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub const SHARED_MEMORY_PATH: &str = "/dev/shm";
const NAME_PREFIX: &str = "wakedisk-journals-";
const OWNER_FILE_NAME: &str = "owner";

#[derive(Serialize, Deserialize)]
struct Owner {
    link: PathBuf,
    /// A container that shares `/dev/shm` has other files at the same paths.
    namespace_id: NamespaceId,
}

/// The device and inode numbers of the mount namespace and of the root directory.
type NamespaceId = [(u64, u64); 2];

fn read_namespace_id() -> io::Result<NamespaceId> {
    let read_file_id = |path| fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()));
    Ok([read_file_id("/proc/self/ns/mnt")?, read_file_id("/")?])
}

/// Creates a private directory in `parent`, and `link` to it.
pub fn create_linked_directory(parent: &Path, link: &Path) -> anyhow::Result<PathBuf> {
    let namespace_id = read_namespace_id().ok();
    namespace_id.inspect(|id| remove_unlinked_directories(parent, *id));
    let path = parent.join(format!("{NAME_PREFIX}{:016x}", rand::random::<u64>()));
    DirBuilder::new().mode(0o700).create(&path).with_context(|| format!("cannot create {}", path.display()))?;
    symlink(&path, link).inspect_err(|_| drop(fs::remove_dir(&path)))?;
    // It follows the link, or another daemon could remove the directory. Without it, no daemon ever does.
    if let Some(namespace_id) = namespace_id {
        drop(fs::write(path.join(OWNER_FILE_NAME), serde_json::to_vec(&Owner { link: link.into(), namespace_id })?));
    }
    Ok(path)
}

/// Removes `link` and its directory, unless that has any journal. Only the files of guests have an extension.
pub fn remove_linked_directory(link: &Path) -> io::Result<()> {
    let path = fs::read_link(link)?;
    if fs::read_dir(&path)?.all(|entry| entry.is_ok_and(|entry| entry.path().extension().is_none())) {
        fs::remove_dir_all(path).and_then(|()| fs::remove_file(link))?;
    }
    Ok(())
}

/// Returns `None` unless `path` is a directory that this user has created in the namespace `namespace_id`.
fn read_owner(path: &Path, namespace_id: NamespaceId) -> Option<Owner> {
    let metadata = fs::symlink_metadata(path).ok()?;
    let is_private = metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o077 == 0;
    (path.file_name()?.to_str()?.starts_with(NAME_PREFIX) && metadata.is_dir() && is_private).then_some(())?;
    let owner: Owner = serde_json::from_slice(&fs::read(path.join(OWNER_FILE_NAME)).ok()?).ok()?;
    (owner.namespace_id == namespace_id).then_some(owner)
}

fn remove_unlinked_directories(parent: &Path, namespace_id: NamespaceId) {
    for path in fs::read_dir(parent).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let Some(Owner { link, .. }) = read_owner(&path, namespace_id) else { continue };
        let is_unlinked =
            fs::read_link(&link).map_or_else(|error| error.kind() == ErrorKind::NotFound, |target| target != path);
        if is_unlinked && fs::remove_dir_all(&path).is_ok() {
            tracing::info!(path = %path.display(), link = %link.display(), "removed the journals of a deleted --socket-dir");
        }
    }
}

#[test]
fn creation_removes_only_the_unlinked_directories_of_its_namespace() {
    let (parent, links) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let create_directory = |name| create_linked_directory(parent.path(), &links.path().join(name)).unwrap();
    let paths = ["linked", "deleted", "replaced", "foreign", "incomplete"].map(create_directory);
    paths.iter().for_each(|path| fs::write(path.join("1.journal"), "").unwrap());
    let owner = Owner { link: links.path().join("foreign"), namespace_id: Default::default() };
    fs::write(paths[3].join(OWNER_FILE_NAME), serde_json::to_vec(&owner).unwrap()).unwrap();
    fs::remove_file(paths[4].join(OWNER_FILE_NAME)).unwrap();
    for name in ["deleted", "replaced", "foreign", "incomplete"] {
        fs::remove_file(links.path().join(name)).unwrap();
    }
    symlink(&paths[0], links.path().join("replaced")).unwrap();
    let empty_path = create_directory("empty");
    for name in ["linked", "empty"] {
        remove_linked_directory(&links.path().join(name)).unwrap();
    }
    assert_eq!((paths.map(|path| path.exists()), empty_path.exists()), ([true, false, false, true, true], false));
}
