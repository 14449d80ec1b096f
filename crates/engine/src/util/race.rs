//! Hedges a request for which the store's client has no hedged form.

use futures::FutureExt;
use futures::future::select_all;

/// Returns the first result of `copy_count` concurrent calls of `send`. `copy_count` must be positive.
pub(crate) async fn race_copies<F: Future + Send>(copy_count: usize, send: impl Fn() -> F) -> F::Output {
    select_all((0..copy_count).map(|_| send().boxed())).await.0
}
