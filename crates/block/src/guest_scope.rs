//! Tells which guest a thread is working for, so that a crash of that thread can be attributed to it.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};

thread_local! {
    static CURRENT_SCOPE: Cell<GuestScope> = const { Cell::new(GuestScope(0)) };
}

/// The id of a guest's attachment. The default belongs to no guest.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct GuestScope(u128);

impl GuestScope {
    pub fn new(attachment_id: u128) -> Self {
        Self(attachment_id)
    }

    /// Returns the attachment id of the calling thread's scope. It is safe in a signal handler.
    pub fn get_current_attachment_id() -> Option<u128> {
        Some(CURRENT_SCOPE.get().0).filter(|id| *id != 0)
    }

    /// Makes this the calling thread's scope until the result is dropped, which must precede any `await`.
    #[must_use]
    pub fn enter(self) -> impl Sized {
        ScopeGuard { previous_scope: CURRENT_SCOPE.replace(self), _not_send: std::marker::PhantomData }
    }

    /// Enters this scope for each poll of `future`.
    pub fn instrument<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        ScopedFuture { scope: self, future }
    }
}

struct ScopeGuard {
    previous_scope: GuestScope,
    _not_send: std::marker::PhantomData<*const ()>,
}

impl Drop for ScopeGuard {
    fn drop(&mut self) {
        CURRENT_SCOPE.set(self.previous_scope);
    }
}

pin_project_lite::pin_project! {
    struct ScopedFuture<F> {
        scope: GuestScope,
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for ScopedFuture<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let _guard = self.scope.enter();
        self.project().future.poll(context)
    }
}
