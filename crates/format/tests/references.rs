//! Records that are compressed against earlier records.

use bytes::Bytes;
use wakedisk_format::{BLOCK_SIZE, Codec, FormatError, Record, RecordDecoder, RecordId, RecordWindow};

fn generate_block(seed: u64) -> Vec<u8> {
    let generate_word = |index: u64| {
        let state = (seed << 16 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (state ^ state >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93).to_le_bytes()
    };
    (1..).flat_map(generate_word).take(BLOCK_SIZE).collect()
}

fn create_id(generation: u64) -> RecordId {
    RecordId { disk_id: 1.into(), epoch: 1, generation }
}

/// Returns a record that writes `data` to a new block, with its encoding.
fn encode_block(window: &mut RecordWindow, id: RecordId, data: &[u8]) -> (Record, Vec<u8>) {
    let record = Record { blocks: vec![(id.generation, Bytes::copy_from_slice(data))], ..Record::default() };
    let encoded = record.encode_with_dictionary(id, Codec::Zstd, &window.add_record(id, &record), None);
    (record, encoded)
}

#[test]
fn shifted_data_is_stored_once_per_window() {
    let (mut window, mut decoder, mut data) = (RecordWindow::default(), RecordDecoder::default(), generate_block(1));
    for generation in 0..600 {
        data.rotate_left(27);
        let (record, encoded) = encode_block(&mut window, create_id(generation), &data);
        let is_first = generation % 256 == 0;
        assert_eq!((encoded.len() > 200, Record::get_dependency_count(&encoded) == 0), (is_first, is_first));
        assert!(window.get_block_bytes() <= 1 << 20);
        assert_eq!(decoder.decode_record(create_id(generation), &encoded), Ok(record));
    }
}

#[test]
fn references_a_block_that_starts_like_a_trained_dictionary() {
    let (mut window, mut decoder, mut data) = (RecordWindow::default(), RecordDecoder::default(), generate_block(1));
    data[..4].copy_from_slice(&zstd::zstd_safe::MAGIC_DICTIONARY.to_le_bytes());
    for generation in 0..2 {
        let (record, encoded) = encode_block(&mut window, create_id(generation), &data);
        assert_eq!(u64::from(Record::get_dependency_count(&encoded)), generation);
        assert_eq!(decoder.decode_record(create_id(generation), &encoded), Ok(record));
    }
}

#[test]
fn references_only_consecutive_records_of_one_epoch() {
    for id in [create_id(3), RecordId { epoch: 2, ..create_id(2) }] {
        let mut window = RecordWindow::default();
        encode_block(&mut window, create_id(1), &generate_block(1));
        let (record, encoded) = encode_block(&mut window, id, &generate_block(1));
        assert_eq!(Record::decode(id, &encoded), Ok(record));
    }
}

#[test]
fn missing_dependency_is_an_error() {
    let mut window = RecordWindow::default();
    let encoded = [(0, 1), (1, 2), (2, 1)].map(|(generation, seed)| {
        (create_id(generation), encode_block(&mut window, create_id(generation), &generate_block(seed)).1)
    });
    let (id, dependent) = &encoded[2];
    assert_eq!((Record::get_dependency_count(dependent), Record::verify(*id, dependent)), (2, Ok(())));
    for decoded_indices in [&[][..], &[0], &[1], &[1, 0], &[1, 1]] {
        let mut decoder = RecordDecoder::default();
        for (id, bytes) in decoded_indices.iter().map(|index: &usize| &encoded[*index]) {
            decoder.decode_record(*id, bytes).unwrap();
        }
        assert!(matches!(decoder.decode_record(*id, dependent), Err(FormatError::Malformed(_))), "{decoded_indices:?}");
    }
}

#[test]
fn unique_data_is_encoded_as_without_a_window_and_rarely_kept() {
    let (mut window, mut kept_count) = (RecordWindow::default(), 0);
    for generation in 0..2000 {
        let (record, encoded) = encode_block(&mut window, create_id(generation), &generate_block(generation));
        assert_eq!(encoded, record.encode(create_id(generation), Codec::Zstd));
        kept_count += u32::from(window.get_block_bytes() > 0);
    }
    assert!(kept_count <= 256, "kept_count={kept_count}");
    let sizes =
        (2000..3100).map(|generation| encode_block(&mut window, create_id(generation), &generate_block(1)).1.len());
    assert!(sizes.min() < Some(100), "the search did not resume");
}
