//! Assertions that run the model checker.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

/// The test harness runs several checkers concurrently, so each uses few threads.
const THREAD_COUNT: usize = 2;

fn build_checker<M>(model: M, finish_condition: HasDiscoveries) -> CheckerBuilder<M>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Send + Sync,
{
    model.checker().threads(THREAD_COUNT).finish_when(finish_condition)
}

/// Visits every state of `model`. Panics if an `always` property is violated or a `sometimes` property is unreachable.
pub fn assert_properties<M>(model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = build_checker(model, HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("state_count={} transition_count={}", checker.unique_state_count(), checker.state_count());
    checker.assert_properties();
}

/// Panics unless `model` violates the `always` property named `property_name`. Prints the counterexample.
pub fn assert_counterexample<M>(model: M, property_name: &'static str)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = build_checker(model, HasDiscoveries::AnyOf([property_name].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(property_name).into_actions();
    println!("state_count={} violated={property_name:?} counterexample={actions:?}", checker.unique_state_count());
}

/// Defines one test for each rule, from rows of `test_name: Rule, scenario, violated property;`.
///
/// `Rule` must be in scope. The generated `match` makes a rule without a row a compile error.
#[macro_export]
macro_rules! define_rule_tests {
    ($model:ident; $($test_name:ident: $rule:ident, $scenario:expr, $property_name:expr;)*) => {
        const _: fn(Rule) = |rule| match rule { $(Rule::$rule => (),)* };
        $(
            #[test]
            fn $test_name() {
                let model = $model { removed_rule: Some(Rule::$rule), ..$scenario };
                $crate::check::assert_counterexample(model, $property_name);
            }
        )*
    };
}
