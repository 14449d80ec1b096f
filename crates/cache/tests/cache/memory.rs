//! The memory of the index.

use super::*;

struct DiscardingStorage;

impl CacheStorage for DiscardingStorage {
    fn read(&self, _: Position, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn try_read(&self, position: Position, buffer: &mut [u8]) -> io::Result<()> {
        self.read(position, buffer)
    }

    fn write(&self, _: Position, _: &mut [IoSlice<'_>]) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn allocates_at_most_8_mib_for_a_gib_of_single_blocks() {
    let block = Bytes::from(vec![1; BLOCK_SIZE]);
    let allocations = allocation_counter::measure(|| {
        let cache = Cache::with_storage(Arc::new(DiscardingStorage), 1024 * MIB);
        for sequence in 0..400_000 {
            let owner = u128::from(sequence % 100);
            cache.insert(owner, &[(make_key(owner, sequence), vec![block.clone()])]);
        }
        assert!(cache.get_statistics().used_bytes > 1000 * MIB);
    });
    println!("peak_bytes={}", allocations.bytes_max);
    assert!(allocations.bytes_max <= 8 * MIB);
}
