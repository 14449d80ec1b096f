//! For each owner, the segments of data that is not known to have been reread, oldest first.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Active(u128),
    Released,
}

/// Segment indexes by the sequence number of their allocation.
type Queue = BTreeMap<u64, u32>;

#[derive(Default)]
pub(crate) struct ProbationQueues {
    queues: BTreeMap<Owner, Queue>,
    /// The length of each queue in `queues`, none of which is empty.
    lengths: BTreeSet<(usize, Owner)>,
}

impl ProbationQueues {
    /// Iterates over the longest queue from its oldest segment, if it has more than `max_length` segments.
    pub fn iter_excess_queue(&self, max_length: usize) -> Option<impl Iterator<Item = u32>> {
        let (_, owner) = self.lengths.last().filter(|(length, _)| *length > max_length)?;
        Some(self.queues[owner].values().copied())
    }

    pub fn update_queue<T>(&mut self, owner: Owner, update: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queue = self.queues.remove(&owner).unwrap_or_default();
        self.lengths.remove(&(queue.len(), owner));
        let result = update(&mut queue);
        if !queue.is_empty() {
            self.lengths.insert((queue.len(), owner));
            self.queues.insert(owner, queue);
        }
        result
    }
}
