//! What a backup target parses of its source's responses.

use wakedisk_api::{ByteRange, ChangePage, compress_ranges, decompress_ranges};

use crate::AcceptedKinds;

const OFFSET: u64 = 4096;
const DISK_SIZE: u64 = (1 << 20) + 512;

/// The input is a JSON page of changes from `OFFSET`, a newline, and the compressed data of its ranges.
pub fn check_responses(input: &[u8]) -> AcceptedKinds {
    let mut parts = input.splitn(2, |byte| *byte == b'\n');
    let (json, body) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    let Ok(page) = serde_json::from_slice::<ChangePage>(json) else { return AcceptedKinds::new() };
    let Ok(end) = page.validate(OFFSET, DISK_SIZE) else { return AcceptedKinds::new() };
    let boundaries = page.changes.iter().flat_map(|change| [change.offset, change.offset + change.length]);
    assert!(end > OFFSET && [OFFSET].into_iter().chain(boundaries).chain([end, DISK_SIZE]).is_sorted(), "{page:?}");

    let mut kinds = AcceptedKinds::from(["page".to_owned()]);
    kinds.extend(page.changes.iter().any(|change| change.zero).then(|| "zeroes".to_owned()));
    let changes = page.changes.iter().filter(|change| !change.zero);
    let ranges: Vec<_> = changes.map(|change| ByteRange { offset: change.offset, length: change.length }).collect();
    if let Ok(data) = decompress_ranges(body, &ranges) {
        assert!(data.iter().map(|part| part.len() as u64).eq(ranges.iter().map(|range| range.length)));
        assert_eq!(decompress_ranges(&compress_ranges(&data.concat()), &ranges).as_ref(), Ok(&data));
        kinds.extend((!ranges.is_empty()).then(|| "data".to_owned()));
    }
    kinds
}
