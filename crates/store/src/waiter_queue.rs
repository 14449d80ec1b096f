//! The requests that wait for admission, in an order that is fair between owners.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// Each waiter is sent a `T`.
pub(crate) struct WaiterQueue<T> {
    /// Are admitted before `waiters`.
    retries: VecDeque<oneshot::Sender<T>>,
    owners: VecDeque<u128>,
    waiters: FxHashMap<u128, VecDeque<oneshot::Sender<T>>>,
    length: usize,
}

impl<T> Default for WaiterQueue<T> {
    fn default() -> Self {
        Self { retries: VecDeque::new(), owners: VecDeque::new(), waiters: FxHashMap::default(), length: 0 }
    }
}

impl<T> WaiterQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// A request that `is_retry` goes ahead of all owners' other requests.
    pub fn push(&mut self, owner: u128, is_retry: bool) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.length += 1;
        if is_retry {
            self.retries.push_back(sender);
        } else {
            let waiters = self.waiters.entry(owner).or_default();
            waiters.push_back(sender);
            if waiters.len() == 1 {
                self.owners.push_back(owner);
            }
        }
        receiver
    }

    pub fn pop(&mut self) -> Option<oneshot::Sender<T>> {
        self.length = self.length.saturating_sub(1);
        self.retries.pop_front().or_else(|| {
            let owner = self.owners.pop_front()?;
            let waiters = self.waiters.get_mut(&owner).expect("a queued owner has waiters");
            let waiter = waiters.pop_front();
            if waiters.is_empty() {
                self.waiters.remove(&owner);
            } else {
                self.owners.push_back(owner);
            }
            waiter
        })
    }
}
