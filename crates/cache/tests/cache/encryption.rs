//! The entries of tenants.

use std::sync::Arc;

use wakedisk_cache::{Cache, LocalCipher, NewFrame, StoreVersion};

use crate::{BLOCK_SIZE, MIB, create_memory_cache, list_files, make_frame, make_key, open_cache};

const BLOCK_COUNT: usize = 4;

/// All of them have the same id, and therefore the same tag in an entry.
fn create_cipher(secret: u8) -> Arc<LocalCipher> {
    Arc::new(LocalCipher::new(9, &[secret; 32]))
}

fn insert_frame(cache: &Cache, sequence: u64, cipher: Option<Arc<LocalCipher>>) {
    let key = make_key(1, sequence);
    cache.insert_frames(1, false, &[NewFrame { key, parts: vec![make_frame(&key, BLOCK_COUNT)], cipher }]);
}

/// Reads all blocks but the first, and asserts that a hit has the inserted content.
fn is_hit(cache: &Cache, sequence: u64, secrets: &[u8]) -> bool {
    let (key, mut buffer) = (make_key(1, sequence), vec![0; (BLOCK_COUNT - 1) * BLOCK_SIZE]);
    let is_hit = cache.read_with(&Vec::from_iter(secrets.iter().copied().map(create_cipher)), &key, 1, &mut buffer);
    assert!(!is_hit || buffer == make_frame(&key, BLOCK_COUNT)[BLOCK_SIZE..], "wrong content for {key:?}");
    is_hit
}

fn has_plaintext(bytes: &[u8], sequence: u64) -> bool {
    let frame = make_frame(&make_key(1, sequence), 1);
    bytes.windows(64).any(|window| *window == frame[..64])
}

#[test]
fn only_its_own_cipher_reads_an_entry() {
    for (secrets, expected) in [(&[1][..], true), (&[2, 1], true), (&[2], false), (&[], false)] {
        let (cache, _) = create_memory_cache(16 * MIB);
        insert_frame(&cache, 0, Some(create_cipher(1)));
        assert_eq!(is_hit(&cache, 0, secrets), expected, "secrets={secrets:?}");
    }
}

#[test]
fn changed_ciphertext_is_a_miss() {
    let (cache, storage) = create_memory_cache(16 * MIB);
    (0..100).for_each(|sequence| insert_frame(&cache, sequence, Some(create_cipher(1))));
    storage.corrupt(0, 50);
    let hit_count = (0..100).filter(|sequence| is_hit(&cache, *sequence, &[1])).count();
    assert!((50..100).contains(&hit_count), "hit_count={hit_count}");
}

#[test]
fn files_have_only_ciphertext() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(directory.path(), 16 * MIB).unwrap();
    insert_frame(&cache, 0, None);
    insert_frame(&cache, 1, Some(create_cipher(1)));
    assert!(is_hit(&cache, 0, &[1]) && is_hit(&cache, 1, &[1]));
    let bytes = Vec::from_iter(list_files(directory.path()).iter().flat_map(|path| std::fs::read(path).unwrap()));
    assert_eq!([0, 1].map(|sequence| has_plaintext(&bytes, sequence)), [true, false]);
}

#[test]
fn retained_entries_pass_to_the_next_process_as_ciphertext() {
    let [previous, next] = [(); 2].map(|()| create_memory_cache(16 * MIB).0);
    previous.set_retention(true);
    insert_frame(&previous, 0, None);
    insert_frame(&previous, 1, Some(create_cipher(1)));
    assert!(is_hit(&previous, 1, &[1]));
    let retained = previous.take_retained(1);
    assert_eq!([0, 1].map(|sequence| has_plaintext(&retained, sequence)), [true, false]);
    next.insert_retained(1, retained.into());
    assert!(is_hit(&next, 0, &[]) && is_hit(&next, 1, &[1]));
}

#[test]
fn next_process_restores_encrypted_and_plaintext_entries_of_one_segment() {
    let (previous, storage) = create_memory_cache(16 * MIB);
    let create_frame = |sequence| {
        let (key, cipher) = (make_key(1, sequence), (sequence % 3 == 1).then(|| create_cipher(1)));
        NewFrame { key, parts: vec![make_frame(&key, BLOCK_COUNT)], cipher }
    };
    previous.insert_frames(1, false, &Vec::from_iter((0..100).map(create_frame)));
    previous.save(StoreVersion { log_id: 1, nonce: 1 });
    let next = Arc::new(Cache::with_storage(storage, 16 * MIB));
    assert!(!next.find_saved().unwrap().restore_batch());
    assert!((0..100).all(|sequence| is_hit(&next, sequence, &[1])));
}
