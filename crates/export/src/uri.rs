//! URIs of the form `SCHEME:///NAME?socket=PATH`.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_').remove(b'~');

pub fn format_socket_uri(scheme: &str, name: &str, socket_path: &Path) -> String {
    let name = percent_encode(name.as_bytes(), ESCAPED);
    format!("{scheme}:///{name}?socket={}", percent_encode(socket_path.as_os_str().as_bytes(), ESCAPED))
}

/// Returns the parameter `socket` of `uri`. Unlike in an HTML form, `+` does not stand for a space.
pub fn parse_socket_path(uri: &str) -> Option<PathBuf> {
    let path = uri.split_once('?')?.1.split('&').find_map(|pair| pair.strip_prefix("socket="))?;
    Some(OsString::from_vec(percent_decode_str(path).collect()).into())
}
