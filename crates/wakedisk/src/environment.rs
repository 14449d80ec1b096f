//! Settings that come from environment variables.

use std::env;

use clap::error::{ContextKind, ContextValue};
use wakedisk_api::trim_setting;

/// Removes from this program's variables what a file or a secret store leaves around a value.
///
/// # Safety
///
/// The process must have only one thread.
pub unsafe fn trim_variables() {
    for (name, value) in list_variables() {
        // SAFETY: the caller guarantees that no other thread reads the environment.
        unsafe { env::set_var(name, trim_setting(&value)) };
    }
}

fn list_variables() -> impl Iterator<Item = (String, String)> {
    env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
        .filter(|(name, _)| name.starts_with("WAKEDISK_") || name == "RUST_LOG")
}

/// Adds the variable that holds the refused value to `error`, which names only the flag.
pub fn add_variable_name(mut error: clap::Error) -> clap::Error {
    let get_text = |kind| error.get(kind).map(ToString::to_string).unwrap_or_default();
    let flag = get_text(ContextKind::InvalidArg);
    let flag_name = flag.trim_start_matches('-').split(' ').next().unwrap_or_default();
    let name = format!("WAKEDISK_{}", flag_name.to_uppercase().replace('-', "_"));
    if env::var(&name) == Ok(get_text(ContextKind::InvalidValue)) {
        let tip = format!("the environment variable {name} has this value");
        error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![tip.into()]));
    }
    error
}
