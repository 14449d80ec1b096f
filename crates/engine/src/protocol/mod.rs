//! Every change of a head or a descriptor, and the lease, without I/O, clocks or randomness.
//!
//! No other module assigns a field of a head or a descriptor. Each transition cites the `Rule` variants of
//! `wakedisk-model` that it implements, and asserts the preconditions that its caller has checked on the same version.
//! Independently of them, `check_transition` tests each pair of versions before it is swapped. A stored version can make
//! that fail, so a violation refuses the swap, and does not panic.

pub(crate) mod descriptor;
pub(crate) mod expiry;
pub(crate) mod head;
mod head_check;
mod lease;
pub(crate) mod quota;
pub(crate) mod snapshot_pages;
pub(crate) mod soft_deletion;

use std::fmt::Debug;

use wakedisk_store::Environment;

pub(crate) use self::lease::{
    Lease, compute_extension_expiry, compute_lease_expiry, get_extension_duration, shorten_lease_wait,
};
use crate::error::EngineError;

/// The rule or invariant that a transition breaks.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Violation(&'static str);

impl Violation {
    /// Returns the error for the refused swap of the object at `key` from `old` to `new`.
    pub fn report<T: Debug>(self, environment: &dyn Environment, key: &str, old: &T, new: &T) -> EngineError {
        environment.report_violation(&format!("illegal transition of {key} ({self}) from {old:?} to {new:?}"));
        let cause =
            format!("its next version would break the rule \"{self}\"; an earlier version may have been restored");
        EngineError::from_damaged_object(key, cause)
    }
}

fn check_rule(is_satisfied: bool, rule: &'static str) -> Result<(), Violation> {
    if is_satisfied { Ok(()) } else { Err(Violation(rule)) }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    /// Recognizes an assignment to a field of a variable named `head` or `descriptor`, and a struct update from one.
    fn is_manual_edit(line: &str) -> bool {
        let line = line.trim();
        let target = line.split_once(" = ").or(line.split_once(" += ")).map_or("", |(target, _)| target);
        let base = line.split_whitespace().find_map(|word| word.strip_prefix("..")).unwrap_or("");
        ["head", "descriptor"].iter().any(|name| target.contains(&format!("{name}.")) || base.contains(name))
    }

    fn find_manual_edits(path: &Path) -> Vec<String> {
        if path.ends_with("protocol") {
            Vec::new()
        } else if path.is_dir() {
            fs::read_dir(path).unwrap().flat_map(|entry| find_manual_edits(&entry.unwrap().path())).collect()
        } else {
            let source = fs::read_to_string(path).unwrap();
            source
                .lines()
                .filter(|line| is_manual_edit(line))
                .map(|line| format!("{}: {line}", path.display()))
                .collect()
        }
    }

    #[test]
    fn no_other_module_edits_a_head_or_descriptor() {
        let examples = ["head.epoch += 1;", "(stored.head.holder, x) = y;", "Head { holder, ..stored.head.clone() }"];
        assert!(examples.into_iter().all(is_manual_edit));
        assert_eq!(find_manual_edits(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src")), [""; 0]);
    }
}
