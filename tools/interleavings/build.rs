//! Copies production modules to `OUT_DIR`, with their synchronization primitives imported from Shuttle.

use std::path::{Path, PathBuf};

const SOURCE_PATHS: &[&str] = &[
    "../../crates/engine/src/log/durability.rs",
    "../../crates/engine/src/packs/in_flight.rs",
    "../../crates/engine/src/util/memory.rs",
    "../../crates/engine/src/util/name_locks.rs",
    "../../crates/export/src/budget.rs",
    "../../crates/export/src/transmission_lock.rs",
    "../../crates/store/src/admission.rs",
    "../../crates/store/src/class.rs",
    "../../crates/store/src/request_window.rs",
    "../../crates/store/src/scheduler.rs",
    "../../crates/store/src/throttle.rs",
    "../../crates/store/src/waiter_queue.rs",
];

const REPLACEMENTS: &[(&str, &str)] = &[
    ("parking_lot::", "shuttle_parking_lot_impl::"),
    ("std::sync::atomic", "shuttle::sync::atomic"),
    ("tokio::sync::", "crate::sync::"),
    ("tokio::time::timeout", "crate::run_with_timeout"),
    ("watch::Sender::new", "crate::sync::create_watch_sender"),
    // `include!` accepts no inner documentation.
    ("//!", "//"),
];

fn main() {
    let output_directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    for path in SOURCE_PATHS {
        println!("cargo::rerun-if-changed={path}");
        let source = std::fs::read_to_string(path).unwrap_or_else(|error| panic!("{path} in SOURCE_PATHS: {error}"));
        let without_tests = source.split_once("#[cfg(test)]\nmod").map_or(source.as_str(), |(code, _)| code);
        let code = REPLACEMENTS.iter().fold(without_tests.to_owned(), |code, (from, to)| code.replace(from, to));
        let file_name = Path::new(path).file_name().expect("each source path names a file");
        std::fs::write(output_directory.join(file_name), code).expect("OUT_DIR is writable");
    }
}
