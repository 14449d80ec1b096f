//! Every change of a head or a descriptor, and the lease, without I/O, clocks or randomness.
//!
//! No other module assigns a field of a head or a descriptor. Each transition cites the `Rule` variants of
//! `wakedisk-model` that it implements, and asserts its preconditions. Independently of them, `check_transition` tests
//! each pair of versions before it is swapped.

pub(crate) mod descriptor;
pub(crate) mod head;
mod head_check;
mod lease;

pub(crate) use self::lease::{Lease, compute_lease_expiry};

/// The rule or invariant that a transition breaks.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Violation(&'static str);

fn check_rule(is_satisfied: bool, rule: &'static str) -> Result<(), Violation> {
    if is_satisfied { Ok(()) } else { Err(Violation(rule)) }
}
