//! Start-time fair queueing: owners that have items waiting get equal bytes.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

/// Yields each owner's items in order. The item of an owner that has had less than its share is served next, however
/// many others have a backlog.
pub struct FairQueue<T> {
    /// By start tag and arrival number, with the owner.
    items: BTreeMap<(u64, u64), (u128, T)>,
    /// The finish tag of each owner's newest item. Those up to `virtual_time` have no effect.
    finish_tags: FxHashMap<u128, u64>,
    /// The start tag of the item that was served last.
    virtual_time: u64,
    arrival_count: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), finish_tags: FxHashMap::default(), virtual_time: 0, arrival_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, owner: u128, byte_count: u64, item: T) {
        if self.items.is_empty() {
            self.finish_tags.clear();
        } else if self.finish_tags.len() == self.finish_tags.capacity() && !self.finish_tags.contains_key(&owner) {
            self.finish_tags.retain(|_, finish_tag| *finish_tag > self.virtual_time);
        }
        let finish_tag = self.finish_tags.entry(owner).or_default();
        let start_tag = self.virtual_time.max(*finish_tag);
        *finish_tag = start_tag + byte_count;
        self.arrival_count += 1;
        self.items.insert((start_tag, self.arrival_count), (owner, item));
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((start_tag, _), (_, item)) = self.items.pop_first()?;
        self.virtual_time = start_tag;
        Some(item)
    }

    /// Iterates in the order of [`Self::pop`].
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.values().map(|(_, item)| item)
    }

    /// An owner that has no items left is not charged for the removed ones.
    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.items.retain(|_, (_, item)| is_kept(item));
        let owners: FxHashSet<u128> = self.items.values().map(|(owner, _)| *owner).collect();
        self.finish_tags.retain(|owner, _| owners.contains(owner));
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}

#[test]
fn serves_a_new_owner_before_the_backlog_of_others_and_shares_by_bytes() {
    let mut queue = FairQueue::default();
    (0..4).for_each(|index| queue.push(1, 100, ("large", index)));
    (0..4).for_each(|index| queue.push(2, 45, ("small", index)));
    assert_eq!([queue.pop(), queue.pop(), queue.pop()], [("large", 0), ("small", 0), ("small", 1)].map(Some));
    queue.push(3, 1000, ("new", 0));
    queue.retain(|item| *item != ("large", 2));
    let remaining: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
    assert_eq!(remaining, [("new", 0), ("small", 2), ("large", 1), ("small", 3), ("large", 3)]);
}

#[test]
fn charges_an_owner_that_has_one_item_at_a_time() {
    let mut queue = FairQueue::default();
    (0..1000).for_each(|_| queue.push(1, 10, "backlog"));
    queue.push(2, 100, "serial");
    let mut serial_count = 0;
    for _ in 0..110 {
        if queue.pop() == Some("serial") {
            serial_count += 1;
            queue.push(2, 100, "serial");
        }
    }
    assert_eq!(serial_count, 10);
}

#[test]
fn forgets_past_owners_while_a_backlog_lasts() {
    let mut queue = FairQueue::default();
    (0..2000).for_each(|_| queue.push(0, 10, "backlog"));
    for owner in 1..=1000 {
        queue.push(owner, 10, "single");
        assert!([queue.pop(), queue.pop()].contains(&Some("single")), "owner={owner}");
        assert!(queue.finish_tags.len() <= 16, "owner={owner} tag_count={}", queue.finish_tags.len());
    }
    while queue.pop().is_some() {}
    queue.push(1, 10, "single");
    assert_eq!(queue.finish_tags.len(), 1);
}
