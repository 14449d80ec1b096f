//! Block checksums that a guest can neither predict nor match: see `journal/cache.md`.

use aegis::aegis128x2::Aegis128X2Mac;

use crate::FrameKey;

/// Takes a frame's key, a block's index in that frame, and the block.
pub(crate) type ChecksumFunction = Box<dyn Fn(&FrameKey, usize, &[u8]) -> u64 + Send + Sync>;

/// Returns AEGIS-128X2 as a MAC under `secret`, truncated to 64 bits.
pub(crate) fn create_checksum_function(secret: [u8; 16]) -> ChecksumFunction {
    Box::new(move |&FrameKey { disk_id, epoch, sequence, offset }, block_index, block| {
        // 64 bytes are one input block of the MAC, so that it does not buffer `block`.
        let mut header = [0; 64];
        header[..16].copy_from_slice(&disk_id.to_le_bytes());
        header[16..24].copy_from_slice(&epoch.to_le_bytes());
        header[24..32].copy_from_slice(&sequence.to_le_bytes());
        header[32..36].copy_from_slice(&offset.to_le_bytes());
        header[36..44].copy_from_slice(&(block_index as u64).to_le_bytes());
        let mut mac = Aegis128X2Mac::<16>::new(&secret);
        mac.update(&header);
        mac.update(block);
        u128::from_le_bytes(mac.finalize()) as u64
    })
}

#[test]
fn depends_on_the_secret_the_key_the_index_and_the_data() {
    let key = FrameKey { disk_id: 0, epoch: 0, sequence: 0, offset: 0 };
    let inputs = [
        (0, key, 0, 0),
        (1, key, 0, 0),
        (0, key, 1, 0),
        (0, key, 0, 1),
        (0, FrameKey { disk_id: 1, ..key }, 0, 0),
        (0, FrameKey { epoch: 1, ..key }, 0, 0),
        (0, FrameKey { sequence: 1, ..key }, 0, 0),
        (0, FrameKey { offset: 1, ..key }, 0, 0),
    ];
    let checksums =
        inputs.map(|(secret, key, index, byte)| create_checksum_function([secret; 16])(&key, index, &[byte; 4096]));
    assert_eq!(std::collections::BTreeSet::from(checksums).len(), inputs.len());
}
