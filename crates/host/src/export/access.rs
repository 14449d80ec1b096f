//! Lets one other user open a socket.
//!
//! An ACL needs no privilege. Unlike an owner, its user cannot grant the access again after it has been revoked.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Context;
use bytes::BufMut;
use rustix::fs::XattrFlags;

// From `linux/posix_acl.h` and `linux/posix_acl_xattr.h`.
const POSIX_ACL_XATTR_VERSION: u32 = 2;
const ACL_USER_OBJ: u16 = 0x01;
const ACL_USER: u16 = 0x02;
const ACL_GROUP_OBJ: u16 = 0x04;
const ACL_MASK: u16 = 0x10;
const ACL_OTHER: u16 = 0x20;
const ACL_READ_WRITE: u16 = 0x06;
const ACL_UNDEFINED_ID: u32 = u32::MAX;

/// `user` is a user id, or a name in this machine's user database.
pub fn resolve_user(user: &str) -> anyhow::Result<u32> {
    let user_id = user.parse().ok().or_else(|| Some(uzers::get_user_by_name(user)?.uid()));
    user_id.filter(|&id| id != ACL_UNDEFINED_ID).with_context(|| format!("user {user:?} is no user id or known name"))
}

/// Lets only the owner of `path` and `user_id` read and write it.
pub fn grant_access(path: &Path, user_id: u32) -> anyhow::Result<()> {
    let mut acl = POSIX_ACL_XATTR_VERSION.to_le_bytes().to_vec();
    for (tag, permissions, id) in [
        (ACL_USER_OBJ, ACL_READ_WRITE, ACL_UNDEFINED_ID),
        (ACL_USER, ACL_READ_WRITE, user_id),
        (ACL_GROUP_OBJ, 0, ACL_UNDEFINED_ID),
        (ACL_MASK, ACL_READ_WRITE, ACL_UNDEFINED_ID),
        (ACL_OTHER, 0, ACL_UNDEFINED_ID),
    ] {
        acl.put_u16_le(tag);
        acl.put_u16_le(permissions);
        acl.put_u32_le(id);
    }
    rustix::fs::lsetxattr(path, "system.posix_acl_access", &acl, XattrFlags::empty())
        .with_context(|| format!("cannot grant user {user_id} access to {} with a POSIX ACL", path.display()))
}

/// Lets every user reach the files in `directory` whose names it knows.
pub fn allow_search(directory: &Path) -> anyhow::Result<()> {
    let update_mode = || match fs::metadata(directory)?.permissions().mode() {
        mode if mode & 0o011 == 0o011 => Ok(()),
        mode => fs::set_permissions(directory, Permissions::from_mode(mode | 0o011)),
    };
    update_mode().with_context(|| format!("cannot make {} searchable", directory.display()))
}
