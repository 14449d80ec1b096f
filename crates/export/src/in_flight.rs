//! The requests of one connection that wait for the device.

use std::future::{pending, poll_fn};
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// `FuturesUnordered` wakes its own task whenever it has polled all its futures, as it does for a guest's only flush,
/// and tokio then wakes a second thread. One more future, which is never woken, prevents that.
pub struct InFlightRequests<T>(FuturesUnordered<BoxFuture<'static, T>>);

impl<T: Send + 'static> Default for InFlightRequests<T> {
    fn default() -> Self {
        Self([pending().boxed()].into_iter().collect())
    }
}

impl<T> InFlightRequests<T> {
    pub fn len(&self) -> usize {
        self.0.len() - 1
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// `request` starts with the next call of [`Self::poll_next`].
    pub fn push(&mut self, request: BoxFuture<'static, T>) {
        self.0.push(request);
    }

    /// Returns the result of a completed request, or `None` if there is no request.
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Option<T>> {
        if self.is_empty() { Poll::Ready(None) } else { self.0.poll_next_unpin(context) }
    }

    /// Cancel-safe.
    pub async fn wait_for_next(&mut self) -> Option<T> {
        poll_fn(|context| self.poll_next(context)).await
    }
}

#[test]
fn does_not_wake_the_task_for_a_request_that_waits() {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    struct WakeCounter(AtomicUsize);
    impl std::task::Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }
    let (counter, mut requests) = (Arc::new(WakeCounter(0.into())), InFlightRequests::default());
    let waker = counter.clone().into();
    let mut count_wakes = |number| {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        requests.push(receiver.boxed());
        let initial_count = counter.0.load(Relaxed);
        assert!(requests.poll_next(&mut Context::from_waker(&waker)).is_pending());
        let wake_count = counter.0.load(Relaxed) - initial_count;
        sender.send(number).unwrap();
        let results = [(); 2].map(|()| requests.poll_next(&mut Context::from_waker(&waker)));
        assert_eq!(results, [Poll::Ready(Some(Ok(number))), Poll::Ready(None)]);
        wake_count
    };
    // The first call also polls the future that is never woken.
    assert_eq!([0, 1, 2].map(&mut count_wakes)[1..], [0, 0]);
}
