//! Replays each target's corpus.

use std::process::Command;

use wakedisk_format::FORMAT_VERSION;
use wakedisk_fuzz::{AcceptedKinds, find_target};

const DEVICE_CALLS: [&str; 6] = ["read", "try_read", "write", "try_write", "write_zeroes", "flush"];

fn replay_corpus(target_name: &str, expected_kinds: impl IntoIterator<Item = impl Into<String>>) {
    // Tokio would otherwise catch the panic of a server's task.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        std::process::abort();
    }));
    let (target, directory) = (find_target(target_name).unwrap(), tempfile::tempdir().unwrap());
    let archive = format!("corpus/{target_name}.tar.xz");
    assert!(Command::new("tar").args(["-xf", &archive, "-C"]).arg(directory.path()).status().unwrap().success());
    let mut accepted_kinds = AcceptedKinds::new();
    for entry in std::fs::read_dir(&directory).unwrap() {
        let path = entry.unwrap().path();
        println!("{}", path.display());
        accepted_kinds.extend(target(&std::fs::read(path).unwrap()));
    }
    let expected_kinds: AcceptedKinds = expected_kinds.into_iter().map(Into::into).collect();
    assert_eq!(&expected_kinds - &accepted_kinds, AcceptedKinds::new(), "no input of {archive} has these kinds");
}

#[test]
fn replays_nbd_sessions() {
    replay_corpus("nbd", DEVICE_CALLS.into_iter().chain(["get_extents"]));
}

#[test]
fn replays_virtqueues() {
    replay_corpus("virtio", DEVICE_CALLS);
}

#[test]
fn replays_uploads() {
    replay_corpus("import", ["whole blocks", "partial block"]);
}

#[test]
fn replays_keys() {
    replay_corpus("keys", ["head", "pack", "pin", "log marker", "slot"]);
}

#[test]
fn replays_stored_objects_of_every_version() {
    let current_kinds = ["head", "pin", "descriptor", "commit header"].map(|kind| (kind, FORMAT_VERSION));
    let unchanged_kinds = ["marker", "record", "directory", "changes", "usage", "history"].map(|kind| (kind, 2));
    let versioned_kinds = current_kinds
        .into_iter()
        .chain(unchanged_kinds)
        .flat_map(|(kind, max_version)| (1..=max_version).map(move |version| format!("{kind} {version}")));
    let codecs = (0..3).map(|codec| format!("codec {codec}"));
    replay_corpus(
        "objects",
        versioned_kinds
            .chain(codecs)
            .chain(["dependent record", "group marker 3", "checkpoint table 3"].map(String::from)),
    );
}
