//! The libFuzzer entry point, which `scripts/fuzz.sh` builds. `FUZZ_TARGET` names the target.

#![no_main]

use std::sync::LazyLock;

use wakedisk_fuzz::{Target, find_target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    find_target(&name).unwrap_or_else(|| panic!("FUZZ_TARGET={name:?} is not a target"))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| drop(TARGET(input)));
