//! Seeded mutation fuzzing of the object decoders. `FUZZ_CASES` sets the number of inputs per decoder.
//!
//! Each input gets a valid checksum, so that it reaches the parser behind it. Accepted inputs join the corpus, which
//! grows from zeros into nested values.

use std::fmt::Debug;

use crc_fast::CrcAlgorithm;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wakedisk_format::*;

const KEY: &str = "key";
const MAX_CORPUS_SIZE: usize = 500;
/// Zeros after a value, from which a mutated length takes its new elements.
const PADDING: [u8; 256] = [0; 256];

fn get_case_count() -> u64 {
    std::env::var("FUZZ_CASES").map_or(20_000, |count| count.parse().unwrap())
}

fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut SmallRng) {
    // A valid name, and the largest 32-bit and 64-bit varints.
    let tokens: [&[u8]; 3] = [b"\x01a", b"\xff\xff\xff\xff\x0f", b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"];
    for _ in 0..rng.random_range(1..4) {
        let start = rng.random_range(0..=bytes.len());
        let end = bytes.len().min(start + rng.random_range(0..3));
        let replacement = match rng.random_range(0..8) {
            0..3 => vec![rng.random_range(0..4)],
            3 | 4 => vec![rng.random()],
            5 => Vec::new(),
            _ => tokens.choose(rng).unwrap().to_vec(),
        };
        bytes.splice(start..end, replacement);
    }
}

fn encode_section(context: &[u8], codec: u8, raw_length: usize, payload: &[u8]) -> Vec<u8> {
    let lengths = [raw_length as u32, payload.len() as u32].map(u32::to_le_bytes);
    let covered = [&[FORMAT_VERSION, codec], lengths.as_flattened(), payload].concat();
    let checksum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &[context, &covered].concat());
    [covered, checksum.to_le_bytes().to_vec()].concat()
}

/// Calls `check_input` with mutated inputs. It returns the canonical encoding of an input that was accepted.
fn run_fuzzer(mut check_input: impl FnMut(Vec<u8>, &mut SmallRng) -> Option<Vec<u8>>) {
    let (mut rng, case_count) = (SmallRng::seed_from_u64(1), get_case_count());
    let (mut corpus, mut accepted_count) = (vec![Vec::new()], 0);
    for _ in 0..case_count {
        let mut input = corpus.choose(&mut rng).unwrap().clone();
        mutate_bytes(&mut input, &mut rng);
        let Some(canonical) = check_input(input, &mut rng) else { continue };
        accepted_count += 1;
        if corpus.len() == MAX_CORPUS_SIZE {
            corpus.swap_remove(rng.random_range(0..MAX_CORPUS_SIZE));
        }
        corpus.push(canonical);
    }
    assert!((case_count / 100..case_count).contains(&accepted_count), "accepted {accepted_count} of {case_count}");
}

fn fuzz_object<T: Serialize + DeserializeOwned + PartialEq + Debug>(use_value: impl Fn(&T)) {
    run_fuzzer(|mut raw, rng| {
        raw.extend(PADDING);
        let value: T = decode_object(KEY, &encode_section(KEY.as_bytes(), 0, raw.len(), &raw)).ok()?;
        use_value(&value);
        let encoded = encode_object(KEY, &value);
        assert_eq!(decode_object::<T>(KEY, &encoded).as_ref(), Ok(&value));

        let mut damaged = encoded.to_vec();
        mutate_bytes(&mut damaged, rng);
        assert!(damaged.starts_with(&encoded) || decode_object::<T>(KEY, &damaged).is_err(), "{damaged:?}");
        Some(postcard::to_vec(&value).unwrap())
    });
}

fn use_fragments(leaf: &Leaf) {
    for (_, fragment) in leaf.iter_fragments(0..u32::MAX) {
        assert!(leaf.packs().contains(&fragment.location.pack));
        assert!(fragment.get_frame_position(15) < BLOCKS_PER_CHUNK as usize);
        std::hint::black_box((fragment.get_live_bytes(), fragment.location.get_end()));
    }
}

#[test]
fn heads_and_log_objects_survive_mutation() {
    fuzz_object::<Head>(|_| {});
    fuzz_object::<LogDescriptor>(|_| {});
    fuzz_object::<CommitHeader>(|_| {});
}

#[test]
fn manifest_pages_survive_mutation() {
    fuzz_object::<Root>(|root| assert!(root.iter().is_sorted_by_key(|(index, ..)| index)));
    fuzz_object::<Leaf>(use_fragments);
    fuzz_object::<ChangeSet>(|changes| use_fragments(&changes.fragments));
    fuzz_object::<PackUsage>(|_| {});
}

#[test]
fn records_survive_mutation() {
    let id: RecordId = deserialize_value(&PADDING).unwrap();
    let context = postcard::to_vec(&id).unwrap();
    run_fuzzer(|mut raw, rng| {
        let padded = [&raw[..], &PADDING].concat();
        let mut block_count = rng.random_range(0..3);
        if let Ok((index, _)) = postcard::take_from_bytes::<(ChangeSet, Vec<u64>)>(&padded) {
            raw = postcard::to_vec(&index).unwrap();
            block_count = *[block_count, index.1.len()].choose(rng).unwrap();
        }
        let payload = [raw.clone(), vec![7; block_count * BLOCK_SIZE]].concat();
        let record = Record::decode(id, &encode_section(&context, 0, payload.len(), &payload)).ok()?;
        assert!(record.blocks.iter().all(|(_, data)| data.len() == BLOCK_SIZE));
        assert_eq!(Record::decode(id, &record.encode(id, Codec::Lz4)), Ok(record));
        Some(raw)
    });
}

#[test]
fn compressed_payloads_survive_mutation() {
    let value: Vec<u8> = (0..3000u32).map(|index| (index * index / 700) as u8).collect();
    let raw = postcard::to_vec(&value).unwrap();
    let mut rng = SmallRng::seed_from_u64(1);
    for (codec, compressed) in
        [(Codec::Lz4, lz4_flex::block::compress(&raw)), (Codec::Zstd, zstd::bulk::compress(&raw, 1).unwrap())]
    {
        let decode = |raw_length, payload: &[u8]| {
            decode_object::<Vec<u8>>(KEY, &encode_section(KEY.as_bytes(), codec as u8, raw_length, payload))
        };
        for _ in 0..get_case_count() {
            let mut payload = compressed.clone();
            mutate_bytes(&mut payload, &mut rng);
            let raw_length =
                *[raw.len(), raw.len(), raw.len() - 1, 0, 1 << 16, u32::MAX as usize].choose(&mut rng).unwrap();
            assert!(decode(raw_length, &payload).unwrap_or_default().len() <= raw_length);
        }
        // The decompression context is reused, so errors must leave no state behind.
        assert_eq!(decode(raw.len(), &compressed).as_ref(), Ok(&value));
    }
}
