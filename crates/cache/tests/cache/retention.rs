//! Entries that pass to the next process through memory.

use std::sync::Arc;

use wakedisk_cache::{Cache, FrameKey, MemoryStorage};

const BLOCK_SIZE: usize = 4096;

#[test]
fn passes_on_the_entries_of_one_owner() {
    let [previous, next] = [(); 2].map(|()| Cache::with_storage(Arc::new(MemoryStorage::default()), 16 << 20));
    let create_key = |disk_id| FrameKey { disk_id, epoch: 1, sequence: 2, offset: 3 };
    let read_second_block = |cache: &Cache, owner| {
        let mut buffer = [0; BLOCK_SIZE];
        cache.read(&create_key(owner), 1, &mut buffer).then_some(buffer[0])
    };
    previous.set_retention(true);
    for owner in [1, 2] {
        previous.insert(owner, &[(create_key(owner), vec![vec![6; BLOCK_SIZE].into(), vec![7; BLOCK_SIZE].into()])]);
    }
    previous.insert_page(1, &create_key(1), b"page");
    assert_eq!((read_second_block(&previous, 1), previous.get_statistics().used_bytes), (Some(7), 0));

    next.insert_retained(1, previous.take_retained(1).into());
    assert_eq!([1, 2].map(|owner| read_second_block(&next, owner)), [Some(7), None]);
    let mut page = [0; 4];
    assert!(next.read_page(&create_key(1), &mut page) && page == *b"page");
}
