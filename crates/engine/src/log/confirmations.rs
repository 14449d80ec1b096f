//! Matches the callers that need a confirmation of ownership with the requests that began after them, without a clock.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Numbers the requests of one log, from 1, whose success shows that no takeover preceded them.
pub(super) type RequestNumber = u64;

#[derive(Default)]
pub(super) struct Confirmations {
    request_count: AtomicU64,
    /// In ascending order of the first request that began after each.
    waiters: Mutex<VecDeque<(RequestNumber, oneshot::Sender<()>)>>,
}

impl Confirmations {
    /// Must be called before the request is first sent.
    pub fn begin_request(&self) -> RequestNumber {
        self.request_count.fetch_add(1, SeqCst) + 1
    }

    /// Returns the number of the next request, and a receiver for the success of that or any later one.
    /// Rules `WaitForNewSlot` and `WaitForNewRead`.
    pub fn add_waiter(&self) -> (RequestNumber, oneshot::Receiver<()>) {
        let ((sender, receiver), mut waiters) = (oneshot::channel(), self.waiters.lock());
        if waiters.len() == waiters.capacity() {
            waiters.retain(|(_, sender)| !sender.is_closed());
        }
        let min_number = self.request_count.load(SeqCst) + 1;
        waiters.push_back((min_number, sender));
        (min_number, receiver)
    }

    /// Returns whether a waiter arrived after the request `number` began, and no later than `max_number` did.
    pub fn has_waiter_between(&self, number: RequestNumber, max_number: RequestNumber) -> bool {
        let waiters = self.waiters.lock();
        let mut later_waiters = waiters.iter().rev().take_while(|(min_number, _)| *min_number > number);
        later_waiters.any(|(min_number, sender)| *min_number <= max_number && !sender.is_closed())
    }

    pub fn record_success(&self, number: RequestNumber) {
        let mut waiters = self.waiters.lock();
        let confirmed_count = waiters.partition_point(|(min_number, _)| *min_number <= number);
        waiters.drain(..confirmed_count).for_each(|(_, sender)| _ = sender.send(()));
    }
}

#[test]
fn confirms_a_waiter_with_any_later_request_and_no_earlier_one() {
    let confirmations = Confirmations::default();
    let (earlier, (min_number, mut receiver)) = (confirmations.begin_request(), confirmations.add_waiter());
    let [first, second] = [(); 2].map(|()| confirmations.begin_request());
    assert_eq!([earlier, first].map(|number| confirmations.has_waiter_between(number, min_number)), [true, false]);
    confirmations.record_success(earlier);
    assert!(receiver.try_recv().is_err());
    confirmations.record_success(second);
    assert_eq!((receiver.try_recv(), confirmations.has_waiter_between(earlier, second)), (Ok(()), false));
}
