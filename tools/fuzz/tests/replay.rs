//! Replays each target's corpus.

use std::process::Command;

use wakedisk_format::*;
use wakedisk_fuzz::{AcceptedKinds, find_target};

const DEVICE_CALLS: [&str; 6] = ["read", "try_read", "write", "try_write", "write_zeroes", "flush"];

fn replay_corpus(target_name: &str, expected_kinds: impl IntoIterator<Item = impl Into<String>>) -> AcceptedKinds {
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
    accepted_kinds
}

#[test]
fn replays_nbd_sessions() {
    replay_corpus("nbd", DEVICE_CALLS.into_iter().chain(["get_extents"]));
}

#[test]
fn replays_fuse_requests() {
    replay_corpus("fuse", DEVICE_CALLS);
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
fn replays_token_files() {
    replay_corpus("tokens", ["json", "lines"]);
}

#[test]
fn replays_encrypted_inputs() {
    replay_corpus("encryption", ["frame", "record", "tenant record", "master key record", "master key file"]);
}

#[test]
fn replays_changes() {
    replay_corpus("changes", ["page", "zeroes", "data"]);
}

#[test]
fn replays_log_server_inputs() {
    let frames = ["hello", "request", "response"];
    let requests = ["status", "open", "append", "check", "truncate", "fence", "read", "delete", "list_streams"];
    replay_corpus("log_server", [&frames[..], &requests, &["damaged stream", "replayed batch"]].concat());
}

#[test]
fn replays_write_journals() {
    replay_corpus("journal", ["block", "zeroes", "extents", "spill"]);
}

#[test]
fn replays_keys() {
    replay_corpus("keys", ["head", "pack", "pin", "live", "holder", "label", "gc batch", "log marker", "slot"]);
}

#[test]
fn replays_stored_objects_of_every_version() {
    let newest_versions = [
        ("head", Head::MAX_VERSION),
        ("pin", Pin::MAX_VERSION),
        ("descriptor", LogDescriptor::MAX_VERSION),
        ("commit header", CommitHeader::MAX_VERSION),
        ("bucket format", BucketFormat::MAX_VERSION),
        ("gc clock", GcClock::VERSION),
        ("gc batch", GcBatch::VERSION),
        ("gc audit", GcAudit::VERSION),
        ("gc purge notice", PurgeNotice::VERSION),
        ("holder batch", HolderBatch::VERSION),
        ("log locations", LogLocations::VERSION),
        ("quota ledger", QuotaLedger::VERSION),
        ("marker", Marker::VERSION),
        ("head entry", HeadEntry::VERSION),
        ("group marker", GroupMarker::VERSION),
        ("checkpoint table", CheckpointTable::VERSION),
        ("snapshot page", SnapshotPage::VERSION),
        ("snapshot directory", SnapshotDirectory::VERSION),
        ("record", Record::default().encode(RecordId { disk_id: 0.into(), epoch: 0, generation: 1 }, Codec::None)[0]),
        ("directory", Directory::VERSION),
        ("changes", ChangeSet::VERSION),
        ("usage", RunUsage::VERSION),
        ("history", AccessHistory::VERSION),
    ];
    let kinds_after_format_1 = [
        "bucket format",
        "holder batch",
        "log locations",
        "quota ledger",
        "head entry",
        "group marker",
        "checkpoint table",
        "snapshot page",
        "snapshot directory",
    ];
    let versioned_kinds = newest_versions.into_iter().flat_map(|(kind, newest_version)| {
        let oldest_version = if kinds_after_format_1.contains(&kind) || kind.starts_with("gc ") { 2 } else { 1 };
        (oldest_version..=newest_version).map(move |version| format!("{kind} {version}"))
    });
    let codecs = (0..3).map(|codec| format!("codec {codec}"));
    let expected_kinds: AcceptedKinds =
        versioned_kinds.chain(codecs).chain(["dependent record", "batch index"].map(str::to_owned)).collect();
    // The corpus also has each kind with the next version, which must be refused.
    assert_eq!(replay_corpus("objects", expected_kinds.clone()), expected_kinds);
}
