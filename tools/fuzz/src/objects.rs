//! The decoders of every stored object, page and record, in every format version.

use std::fmt::Debug;
use std::hint::black_box;

use crc_fast::CrcAlgorithm;
use wakedisk_format::*;

use crate::AcceptedKinds;

const KEY: &str = "key";
/// The checksum contexts of a record id and a pack location whose fields are all zero, except for generation 1.
pub const RECORD_CONTEXT: [u8; 18] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1];
pub const LOCATION_CONTEXT: [u8; 36] = [0; 36];
const BATCH_CONTEXT: [u8; 28] = [0; 28];

struct Checker<'a> {
    version: u8,
    codec: u8,
    raw_length: [u8; 4],
    payload: &'a [u8],
    accepted_kinds: AcceptedKinds,
}

/// `input` is a section without its payload length and checksum, which are computed so that it reaches the parsers.
/// Every decoder gets it. An accepted value must be safe to use, and equal to itself after a round trip.
pub fn check_section(input: &[u8]) -> AcceptedKinds {
    let Some((&[version, codec, ref raw_length @ ..], payload)) = input.split_first_chunk::<6>() else {
        return AcceptedKinds::new();
    };
    let mut checker =
        Checker { version, codec, raw_length: *raw_length, payload, accepted_kinds: AcceptedKinds::new() };
    checker.check_object::<Head>("head");
    checker.check_object::<Pin>("pin");
    checker.check_object::<LogDescriptor>("descriptor");
    checker.check_object::<CommitHeader>("commit header");
    checker.check_object::<BucketFormat>("bucket format");
    checker.check_object::<GcClock>("gc clock");
    checker.check_object::<GcBatch>("gc batch");
    checker.check_object::<GcAudit>("gc audit");
    checker.check_object::<PurgeNotice>("gc purge notice");
    checker.check_object::<HolderBatch>("holder batch");
    checker.check_object::<LogLocations>("log locations");
    checker.check_object::<QuotaLedger>("quota ledger");
    checker.check_object::<Marker>("marker");
    checker.check_object::<HeadEntry>("head entry");
    checker.check_object::<GroupMarker>("group marker");
    checker.check_object::<CheckpointTable>("checkpoint table");
    checker.check_object::<SnapshotPage>("snapshot page");
    checker.check_object::<SnapshotDirectory>("snapshot directory");
    checker.check_batch_index();
    checker.check_record();
    checker.check_pack_entry();
    checker.accepted_kinds
}

impl Checker<'_> {
    fn encode_section(&self, context: &[u8]) -> Vec<u8> {
        let length = u32::try_from(self.payload.len()).unwrap().to_le_bytes();
        let raw_length = if self.codec == Codec::None as u8 { length } else { self.raw_length };
        let mut section = [&[self.version, self.codec][..], &raw_length, &length, self.payload].concat();
        section.extend(crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &[context, &section].concat()).to_le_bytes());
        section
    }

    fn check_object<T: StoredObject + PartialEq + Debug>(&mut self, kind: &str) {
        let Ok(value) = decode_object::<T>(KEY, &self.encode_section(KEY.as_bytes())) else { return };
        assert_eq!(decode_object(KEY, &encode_object(KEY, &value)), Ok(value));
        self.accepted_kinds.insert(format!("{kind} {}", self.version));
    }

    fn check_batch_index(&mut self) {
        let id = BatchId { log_id: 0.into(), group_number: 0, number: 0 };
        let Ok(entries) = decode_batch_index(id, &self.encode_section(&BATCH_CONTEXT)) else { return };
        assert_eq!(decode_batch_index(id, &encode_batch_index(id, &entries)), Ok(entries));
        self.accepted_kinds.insert("batch index".to_owned());
    }

    fn check_record(&mut self) {
        let [parent_id, id] = [0, 1].map(|generation| RecordId { disk_id: 0.into(), epoch: 0, generation });
        let blocks = (1..=3).map(|value| (value.into(), vec![value; BLOCK_SIZE].into())).collect();
        let mut decoder = RecordDecoder::default();
        decoder
            .decode_record(parent_id, &Record { blocks, ..Record::default() }.encode(parent_id, Codec::None))
            .unwrap();
        let section = self.encode_section(&RECORD_CONTEXT);
        let dependency_count = Record::get_dependency_count(&section);
        let Ok(record) = decoder.decode_record(id, &section) else { return };
        if dependency_count == 0 {
            assert_eq!(Record::decode(id, &section).as_ref(), Ok(&record));
        } else {
            self.accepted_kinds.insert("dependent record".to_owned());
        }
        assert!((record.blocks.len() * BLOCK_SIZE) as u64 <= Record::get_decompressed_size(&section));
        check_fragments(&record.changes.fragments);
        assert_eq!(Record::decode(id, &record.encode(id, Codec::Lz4)), Ok(record));
        self.accepted_kinds.insert(format!("record {}", self.version));
    }

    fn check_pack_entry(&mut self) {
        let pack = PackId { disk_id: 0.into(), position: PackPosition { epoch: 0, sequence: 0 } };
        let section = self.encode_section(&LOCATION_CONTEXT);
        let location = Location { pack, offset: 0, length: section.len().try_into().unwrap() };
        let Ok(payload) = decode_pack_entry(location, &section) else { return };
        self.accepted_kinds.insert(format!("codec {}", self.codec));
        self.check_page("directory", &payload, |directory: &Directory| {
            assert!(directory.iter().is_sorted_by_key(|(index, ..)| index))
        });
        self.check_page("changes", &payload, |changes: &ChangeSet| check_fragments(&changes.fragments));
        if let Ok(leaf) = RunLayout::Format1Tree.decode_page(&payload) {
            check_fragments(&leaf.fragments);
        }
        self.check_page("usage", &payload, |_: &RunUsage| {});
        self.check_page("history", &payload, |_: &AccessHistory| {});
    }

    fn check_page<T: StoredPage + PartialEq + Debug>(&mut self, kind: &str, payload: &[u8], check_value: fn(&T)) {
        let Ok(page) = decode_page::<T>(payload) else { return };
        check_value(&page);
        assert_eq!(decode_page(&encode_page(&page)), Ok(page));
        let version = if let [0x80, 0, _, version, ..] = payload { *version } else { 1 };
        self.accepted_kinds.insert(format!("{kind} {version}"));
    }
}

fn check_fragments(table: &FragmentTable) {
    for (_, fragment) in table.iter_fragments(0..u32::MAX) {
        assert!(fragment.get_live_bytes() <= fragment.location.length.into(), "{fragment:?}");
        for block_offset in (0..BlockMask::BITS).filter(|offset| fragment.masks.live >> offset & 1 == 1) {
            assert!(fragment.get_frame_position(block_offset) < fragment.masks.stored.count_ones() as usize);
        }
        black_box(fragment.location.get_end());
    }
}
