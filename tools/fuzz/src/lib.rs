//! Fuzz targets for the parsers of guest, client and stored input. See `docs/internals/testing.md`.

mod changes;
mod encryption;
mod fuse;
mod import;
mod journal;
mod keys;
mod log_server;
mod nbd;
mod objects;
mod strict_device;
mod tokens;
mod virtio;

use std::collections::BTreeSet;

/// The kinds of requests or values that the code under test accepted. The replay test checks them, and so notices when
/// a change of a format has left the corpus with only rejected inputs.
pub type AcceptedKinds = BTreeSet<String>;

/// Runs one input, and panics if that exposes a bug.
pub type Target = fn(&[u8]) -> AcceptedKinds;

pub fn find_target(name: &str) -> Option<Target> {
    Some(match name {
        "changes" => changes::check_responses,
        "encryption" => encryption::check_input,
        "fuse" => fuse::check_request,
        "import" => import::check_upload,
        "journal" => journal::check_journal,
        "keys" => keys::check_key,
        "log_server" => log_server::check_input,
        "nbd" => nbd::check_session,
        "objects" => objects::check_section,
        "tokens" => tokens::check_file,
        "virtio" => virtio::check_queue,
        _ => return None,
    })
}
