//! Bounds the free memory that mimalloc keeps resident, which no reservation counts.

use std::ffi::{c_int, c_long};

/// `mi_option_purge_delay` in `mimalloc.h`. The Rust bindings have no constant for it.
const PURGE_DELAY_OPTION: c_int = 15;
/// With mimalloc's default of 1,000 ms, a takeover frees memory fast enough to exceed the sum in `docs/operation.md`.
const PURGE_DELAY_MILLISECONDS: c_long = 10;

unsafe extern "C" {
    fn mi_option_set_default(option: c_int, value: c_long);
}

/// Makes mimalloc return free pages to the kernel after `PURGE_DELAY_MILLISECONDS`, unless `MIMALLOC_PURGE_DELAY` is set.
///
/// # Safety
///
/// No other thread may be running: mimalloc's options are not synchronized.
pub unsafe fn set_purge_delay() {
    // SAFETY: the declaration matches `mimalloc.h`, and the caller excludes other threads.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) };
}

#[cfg(test)]
mod tests {
    use super::*;

    unsafe extern "C" {
        fn mi_option_get(option: c_int) -> c_long;
    }

    /// Fails if a release of mimalloc renumbers its options.
    #[test]
    fn purge_delay_option_has_the_default_of_1000_milliseconds() {
        // SAFETY: the declaration matches `mimalloc.h`, and no test changes an option.
        assert_eq!(unsafe { mi_option_get(PURGE_DELAY_OPTION) }, 1000);
    }
}
