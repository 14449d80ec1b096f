//! Self-clocked fair queueing: owners that have items waiting get equal bytes.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

/// Yields each owner's items in order. The item of an owner with nothing else waiting is served almost at once.
pub struct FairQueue<T> {
    /// By finish tag and arrival number, with the owner.
    items: BTreeMap<(u64, u64), (u128, T)>,
    /// The finish tag of the newest item of each owner that has any.
    finish_tags: FxHashMap<u128, u64>,
    /// The finish tag of the item that was served last.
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
        let finish_tag = self.finish_tags.entry(owner).or_insert(self.virtual_time);
        *finish_tag += byte_count;
        self.arrival_count += 1;
        self.items.insert((*finish_tag, self.arrival_count), (owner, item));
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((finish_tag, _), (owner, item)) = self.items.pop_first()?;
        self.virtual_time = finish_tag;
        if self.finish_tags.get(&owner) == Some(&finish_tag) {
            self.finish_tags.remove(&owner);
        }
        Some(item)
    }

    /// Iterates in the order of [`Self::pop`].
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.values().map(|(_, item)| item)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.items.retain(|_, (_, item)| is_kept(item));
        self.finish_tags = self.items.iter().map(|((finish_tag, _), (owner, _))| (*owner, *finish_tag)).collect();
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
    assert_eq!([queue.pop(), queue.pop(), queue.pop()], [("small", 0), ("small", 1), ("large", 0)].map(Some));
    queue.push(3, 10, ("new", 0));
    queue.retain(|item| *item != ("large", 2));
    let remaining: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
    assert_eq!(remaining, [("new", 0), ("small", 2), ("small", 3), ("large", 1), ("large", 3)]);
    assert!(queue.finish_tags.is_empty());
}
