//! The encodings against `docs/internals/formats.md`. The engine's `compatibility` tests read a whole bucket of each format.

use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crc_fast::CrcAlgorithm;
use wakedisk_format::*;

const KEY: &str = "key";

fn encode_section(context: &[u8], version: u8, payload: &[u8]) -> Vec<u8> {
    let length = u32::try_from(payload.len()).unwrap().to_le_bytes();
    let covered = [&[version, 0], &length[..], &length, payload].concat();
    let checksum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &[context, &covered].concat());
    [covered, checksum.to_le_bytes().to_vec()].concat()
}

/// Returns the payload of an uncompressed section.
fn get_payload(section: &[u8]) -> &[u8] {
    assert_eq!(section[..2], [3, 0]);
    &section[10..section.len() - 8]
}

fn create_location(seed: u32) -> Location {
    let position = PackPosition { epoch: seed.into(), sequence: u64::MAX - u64::from(seed) };
    Location { pack: PackId { disk_id: 9.into(), position }, offset: u32::MAX - seed, length: seed + 1 }
}

fn create_disk_key() -> DiskKey {
    DiskKey { name: "disk".parse().unwrap(), incarnation: 3 }
}

fn create_change_set() -> ChangeSet {
    let rows = [(0, 0xffff, 0x00ff), (0, 0x0300, 0x0100), (70_000, 0x8000, 0x8000)];
    let fragments = rows.map(|(chunk, stored, live)| (chunk, create_location(live.into()), Masks { stored, live }));
    ChangeSet { zeroed: vec![0..1, 5..1 << 30], fragments: fragments.into_iter().collect() }
}

fn assert_object_round_trip<T: StoredObject + PartialEq + Debug>(value: T) {
    let encoded = encode_object(KEY, &value);
    assert_eq!(encoded[0], T::VERSION);
    assert_eq!(decode_object(KEY, &encoded), Ok(value));
    let newer = decode_object::<T>(KEY, &encode_section(KEY.as_bytes(), T::MAX_VERSION + 1, b"any payload"));
    assert_eq!(
        newer,
        Err(FormatError::UnsupportedVersion { version: T::MAX_VERSION + 1, max_version: T::MAX_VERSION })
    );
}

fn assert_page_round_trip<T: StoredPage + PartialEq + Debug>(page: T) {
    let mut builder = PackBuilder::new(create_location(0).pack, Codec::Zstd, 0);
    let location = builder.append_page(&page);
    let mut payload = decode_pack_entry(location, &builder.into_bytes()).unwrap().to_vec();
    assert_eq!(decode_page(&payload), Ok(page));
    payload[2] += 1;
    assert!(matches!(decode_page::<T>(&payload), Err(FormatError::Malformed(_))));
    payload[3] = 3;
    assert_eq!(decode_page::<T>(&payload), Err(FormatError::UnsupportedVersion { version: 3, max_version: 2 }));
}

#[test]
fn heads_and_pins_round_trip_and_refuse_newer_versions() {
    let [directory, usage, history] = [1, 2, 3].map(create_location);
    let layouts = [RunLayout::Format1Tree, RunLayout::Format1Delta, RunLayout::Paged];
    let runs = layouts.map(|layout| RunRef { layout, directory, usage, extent_count: 4, block_count: 5 });
    let manifest = ManifestRef { runs: runs.into(), history: Some(history) };
    let content_id = wakedisk_format::ContentId { disk_id: 14.into(), generation: 15, size: 512, content_nonce: 16 };
    let create_snapshot = |id: u128, name| Snapshot {
        content_id: id.is_multiple_of(2).then_some(content_id),
        expires_at: id.is_multiple_of(2).then_some(17),
        expiry_clock_id: id.is_multiple_of(2).then_some(23),
        expiry_clock_time: 29,
        previous_manifest: id.is_multiple_of(2).then(ManifestRef::default),
        id: id.into(),
        sequence: 13,
        name,
        created_at: 7,
        size: 512,
        generation: 8,
        manifest: manifest.clone(),
        fork_depth: 19,
    };
    let holder = Some(Holder { log_id: 4.into(), host_name: "hôte".to_owned(), api_url: "url".to_owned(), number: 3 });
    let head = Head {
        swap_count: 1,
        nonce: u64::MAX,
        created_at: 2,
        epoch: 3,
        attachment_id: u128::MAX.into(),
        wake_nonce: 5,
        content_nonce: 13,
        generation: 9,
        watermark: PackPosition { epoch: 3, sequence: 6 },
        snapshots: vec![create_snapshot(1, None), create_snapshot(2, "name".parse().ok())],
        manifest: manifest.clone(),
        parent: Some(Parent { key: create_disk_key(), disk_id: 10.into(), snapshot_id: 11.into() }),
        successor: None,
        restore_nonce: 12,
        labels: [("key".to_owned(), "clé".to_owned()), ("empty".to_owned(), String::new())].into(),
        label_version: 1,
        is_quiesced: true,
        has_never_had_snapshot: true,
        fork_depth: 19,
        last_holder: holder.clone().map(|holder| wakedisk_format::LastHolder {
            holder,
            attachment_id: 18.into(),
            reason: wakedisk_format::ReleaseReason::Takeover,
            has_discarded_flushes: false,
        }),
        parent_snapshot_name: "base".parse().ok(),
        inherited_content: Some(wakedisk_format::InheritedContent { generation: 9, id: content_id }),
        was_never_live: true,
        reservation: None,
        ..Head::new(1.into(), MAX_DISK_SIZE)
    };
    let id = wakedisk_format::SnapshotObjectId { swap_count: 1, nonce: u64::MAX };
    let paged =
        wakedisk_format::PagedSnapshots { directory: id, inlined_pages: vec![id], snapshot_count: 3, named_count: 2 };
    assert_object_round_trip(Head { paged_snapshots: Some(paged), ..head.clone() });
    let page = wakedisk_format::SnapshotPage { snapshots: head.snapshots.clone() };
    let pages = vec![wakedisk_format::SnapshotPageEntry::new(id, &page)];
    assert_object_round_trip(wakedisk_format::SnapshotDirectory { pages, base: Some(id), dropped_pages: vec![id] });
    assert_object_round_trip(page);
    assert_object_round_trip(Head { holder: holder.clone(), ..head.clone() });
    assert_object_round_trip(Head { suspended_by: holder, is_resumable: true, ..head });
    for reservation in [None, Some(Reservation::Fork), Some(Reservation::Undelete { source: create_disk_key() })] {
        assert_object_round_trip(Head { state: DiskState::Creating, reservation, ..Head::new(0.into(), 512) });
    }
    assert_object_round_trip(Head::new_final_tombstone(1.into()));
    assert_object_round_trip(Pin::Fork(create_disk_key()));
    assert_object_round_trip(Pin::PendingFork(create_disk_key()));
    assert_object_round_trip(Pin::UnmarkedFork(create_disk_key()));
    assert_object_round_trip(Pin::Export { nonce: 0 });
    assert!(Head::new(0.into(), 512).encode(KEY).len() as u64 > FORMAT_1_FINAL_TOMBSTONE_SIZE);
}

#[test]
fn log_objects_round_trip_and_refuse_newer_versions() {
    let released_epochs = vec![DiskEpoch { disk_id: 1.into(), epoch: 2 }];
    let archive = wakedisk_format::LogArchive { disks: vec![create_disk_key()], slots: vec![7, u64::MAX] };
    let outcome =
        RecoveryOutcome { seals: vec![0, 5], damaged_disks: vec![create_disk_key()], released_epochs, archive };
    let mut head_generations = HeadGenerations::default();
    head_generations.set_generation(1, HeadGenerations::RELEASED);
    head_generations.set_generation(1 << 62, 9);
    for state in [LogState::Active, LogState::Sealing, LogState::Recovered(outcome)] {
        let descriptor = LogDescriptor {
            evicted_attachment: (state != LogState::Active).then_some(0.into()),
            state,
            floors: vec![0, 4],
            lease_milliseconds: 2500,
            host_version: "1.2.3".to_owned(),
            host_format_version: 2,
            ..LogDescriptor::default()
        };
        for (features, version) in [
            (Features::READS_FORMAT_5, 3),
            (Features::WRITES_FORMAT_5, 5),
            (Features::READS_FORMAT_6, 5),
            (Features::from_bits_retain(u64::MAX), 6),
        ] {
            let descriptor = LogDescriptor { features, ..descriptor.clone() };
            let encoded = encode_object(KEY, &descriptor);
            assert_eq!((encoded[0], decode_object(KEY, &encoded)), (version, Ok(descriptor)));
        }
        let other_evicted_attachments = Vec::from_iter(descriptor.evicted_attachment.map(|_| 1.into()));
        assert_object_round_trip(LogDescriptor {
            host_format_version: 3,
            ends: vec![2, 4],
            other_evicted_attachments,
            head_generations: head_generations.clone(),
            is_gc_disabled: true,
            reattach_timeout_milliseconds: 31,
            sealing_swap_count: 32,
            is_abandoned: matches!(descriptor.state, LogState::Recovered(_)),
            ..descriptor
        });
    }
    let id = RecordId { disk_id: 1.into(), epoch: 2, generation: 4 };
    assert_object_round_trip(CommitHeader::Records {
        mode: wakedisk_format::CommitMode { is_degraded: true, skipped_slot_count: 3 },
        store_index: None,
        ends: vec![0, 7],
        group_ends: vec![GroupEnds { number: 1, ends: vec![0, 4] }],
        entries: vec![CommitEntry { disk_key: create_disk_key(), id, length: 5, dependency_count: 3, is_copy: true }],
    });
    assert_object_round_trip(CommitHeader::Records {
        mode: Default::default(),
        entries: Vec::new(),
        ends: Vec::new(),
        store_index: None,
        group_ends: Vec::new(),
    });
    assert_object_round_trip(GroupMarker { store_index: Some(0) });
    assert_object_round_trip(CommitHeader::Seal);
    assert_object_round_trip(Marker);
    for (is_format_6, version) in [(false, 5), (true, 6)] {
        let format = BucketFormat { is_finalized: true, is_format_6 };
        let encoded = encode_object(KEY, &format);
        assert_eq!((encoded[0], decode_object(KEY, &encoded)), (version, Ok(format)));
    }
    assert_object_round_trip(ClusterIdentity { id: 7.into() });
    assert_object_round_trip(CordonState { is_set: true, nonce: 7 });
    assert_object_round_trip(wakedisk_format::HeadEntry { disk_id: Some(7.into()) });
}

#[test]
fn pages_round_trip_and_refuse_newer_versions() {
    assert_page_round_trip(Directory::default());
    assert_page_round_trip(Directory::from_iter([(0, create_location(1), 7), (65_535, create_location(2), 1)]));
    assert_page_round_trip(create_change_set());
    let live_bytes = PackUsage::from([(create_location(1).pack, 7), (create_location(2).pack, 1 << 32)]);
    assert_page_round_trip(RunUsage::from(live_bytes.clone()));
    let spreads = [(create_location(2).pack, Spread { window_count: 3, block_count: 40 })].into();
    assert_page_round_trip(RunUsage { live_bytes, spreads });
    assert_page_round_trip(AccessHistory { entries: vec![HistoryEntry { chunk: 70_000, heat: 255 }] });
}

#[test]
fn record_has_the_documented_layout() {
    let id = RecordId { disk_id: 1.into(), epoch: 2, generation: 300 };
    let context = [&1u128.to_be_bytes()[..], &[2, 0xac, 0x02]].concat();
    let mut record = Record { changes: ChangeSet::default(), blocks: vec![(5, vec![7; BLOCK_SIZE].into())] };
    let payload = [&[3, 0x12, 1, 5][..], &[7; BLOCK_SIZE]].concat();
    assert_eq!(record.encode(id, Codec::None), encode_section(&context, 2, &payload));
    let newer = Record::decode(id, &encode_section(&context, 3, &payload));
    assert_eq!(newer, Err(FormatError::UnsupportedVersion { version: 3, max_version: 2 }));
    record.changes = create_change_set();
    assert_eq!(Record::decode(id, &record.encode(id, Codec::Zstd)), Ok(record));
}

#[test]
fn skips_unknown_fields() {
    let head = Head::new(1.into(), 512);
    // Tag 1000 with the varint 1.
    let payload = [get_payload(&head.encode(KEY)), &[0xc0, 0x3e, 1]].concat();
    assert_eq!(Head::decode(KEY, &encode_section(KEY.as_bytes(), 2, &payload)), Ok(head));
}

#[test]
fn checks_invariants_on_reading() {
    let head = Head::new(1.into(), 512).encode(KEY);
    // The last value of a repeated tag counts: `size` is tag 6, and `state` is tag 4.
    for (field, expected) in
        [([0x30, 1], "size 1 is not"), ([0x20, 2], "a tombstone has"), ([0x20, 9], "state: unknown")]
    {
        let section = encode_section(KEY.as_bytes(), 2, &[get_payload(&head), &field].concat());
        let message = Head::decode(KEY, &section).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let mut page = encode_page(&create_change_set());
    *page.last_mut().unwrap() = 0xff;
    assert!(decode_page::<ChangeSet>(&page).unwrap_err().to_string().contains("live blocks that are not stored"));
}

#[test]
fn checks_invariants_on_writing() {
    let outcome = RecoveryOutcome { seals: vec![1], ..RecoveryOutcome::default() };
    let descriptor = LogDescriptor { state: LogState::Recovered(outcome), floors: vec![2], ..LogDescriptor::default() };
    let overlapping = FragmentTable::from_iter([(0, create_location(0), Masks { stored: 1, live: 1 }); 2]);
    let overlapping = ChangeSet { zeroed: Vec::new(), fragments: overlapping };
    let record = Record { changes: ChangeSet::default(), blocks: vec![(0, "short".into())] };
    let cases: [(&dyn Fn(), &str); 4] = [
        (&|| drop(Head::new(1.into(), 0).encode(KEY)), "size 0 is not"),
        (&|| drop(encode_object(KEY, &descriptor)), "not at or above the floors"),
        (&|| drop(encode_page(&overlapping)), "live in two fragments"),
        (&|| drop(record.encode(RecordId { disk_id: 1.into(), epoch: 1, generation: 1 }, Codec::None)), "has 5 bytes"),
    ];
    for (encode, expected) in cases {
        let message = catch_unwind(AssertUnwindSafe(encode)).unwrap_err().downcast::<String>().unwrap();
        assert!(message.contains(expected), "{message}");
    }
}

/// Release 0.3.0 reads versions up to 3.
#[test]
fn writes_only_the_commits_of_mirrored_groups_in_version_4() {
    let create_commit = |store_index| CommitHeader::Records {
        mode: Default::default(),
        entries: Vec::new(),
        ends: vec![1],
        store_index,
        group_ends: vec![GroupEnds { number: 2, ends: vec![3] }],
    };
    for (header, version) in [(CommitHeader::Seal, 3), (create_commit(None), 3), (create_commit(Some(0)), 4)] {
        let encoded = encode_object(KEY, &header);
        assert_eq!((encoded[0], decode_object(KEY, &encoded)), (version, Ok(header)));
    }
}

#[test]
fn decodes_a_batch_index_only_under_its_own_id() {
    let record_id = RecordId { disk_id: 1.into(), epoch: 2, generation: 4 };
    let entry =
        CommitEntry { disk_key: create_disk_key(), id: record_id, length: 5, dependency_count: 3, is_copy: false };
    let (id, entries) = (BatchId { log_id: 1.into(), group_number: 2, number: 3 }, vec![entry]);
    let encoded = encode_batch_index(id, &entries);
    assert_eq!(decode_batch_index(id, &encoded), Ok(entries));
    for other in [BatchId { log_id: 2.into(), ..id }, BatchId { group_number: 3, ..id }, BatchId { number: 4, ..id }] {
        assert_eq!(decode_batch_index(other, &encoded), Err(FormatError::ChecksumMismatch));
    }
}

#[test]
fn accepts_only_server_groups_with_distinct_zones_and_incarnations() {
    let create_descriptor = |members: &[(&str, u128)]| {
        let create_member = |&(zone, incarnation): &(&str, u128)| ServerMember {
            url: format!("tcp://{zone}"),
            zone: zone.to_owned(),
            incarnation: incarnation.into(),
        };
        let members = members.iter().map(create_member).collect();
        LogDescriptor {
            floors: vec![0],
            features: Features::WRITES_FORMAT_5,
            server_groups: vec![ServerGroup { number: 1, members, floor: 3, end: 7 }],
            next_server_group_number: 2,
            bucket_id: Some(5.into()),
            ..LogDescriptor::default()
        }
    };
    let descriptor = create_descriptor(&[("a", 1), ("b", 2)]);
    assert_eq!(decode_object(KEY, &encode_object(KEY, &descriptor)).as_ref(), Ok(&descriptor));
    assert_eq!([0, 1, 2].map(|number| descriptor.has_dropped_server_group(number)), [true, false, false]);
    for members in [&[("a", 1)][..], &[("a", 1), ("a", 2)], &[("a", 1), ("b", 1)]] {
        assert!(create_descriptor(members).check_invariants().is_err(), "members={members:?}");
    }
    assert!(LogDescriptor { features: Features::empty(), ..descriptor }.check_invariants().is_err());
}

/// The expected bytes come from another implementation of HMAC-SHA256 and AES-256-GCM.
#[test]
fn encrypts_a_frame_as_specified() {
    let (key, location) = (SecretKey::new(&[1; KEY_SIZE]), create_location(0));
    let cipher = SectionCipher::new(key.clone(), 2);
    let mut builder = PackBuilder::new(location.pack, Codec::None, 0).with_cipher(Some(cipher));
    let [first, second] = [(); 2].map(|()| builder.append_frame(b"data"));
    let entry = builder.get_entry(first);
    let digits = String::from_iter(entry[..entry.len() - 8].iter().map(|byte| format!("{byte:02x}")));
    let expected =
        "0580040000002c0000009c681b5df96f1935000000000000000000000000000000023d117a3d466adaee7a2f8b845b3ae52e771b1f57";
    assert_eq!(digits, expected);
    assert_eq!(decode_frame(first, entry, Some(&key)).unwrap(), b"data"[..]);
    assert_ne!(builder.get_entry(second)[34..38], entry[34..38]);
    let other_key = SecretKey::new(&[2; KEY_SIZE]);
    assert_eq!(decode_frame(first, entry, Some(&other_key)), Err(FormatError::MissingKey(key.id())));
    assert_eq!(format!("{key:?}"), format!("SecretKey({})", key.id()));
}

#[test]
fn size_of_a_finalized_head_shows_whether_it_is_live() {
    for (length, state) in
        (0..400).flat_map(|length| [DiskState::Live, DiskState::Creating].map(|state| (length, state)))
    {
        let labels = (0..length).map(|index: u32| (format!("key-{}", index.wrapping_mul(0x9e37_79b9)), String::new()));
        let head = Head { state, labels: labels.collect(), ..Head::new(1.into(), 4096) };
        let bytes = head.encode_finalized(KEY);
        assert_eq!(Head::is_live_size(bytes.len() as u64), state == DiskState::Live, "length={length}");
        assert_eq!(Head::decode(KEY, &bytes), Ok(head));
    }
    assert!(!Head::is_live_size(Head::FINAL_TOMBSTONE_SIZE));
    for swap_count in (0..64).map(|shift| 1 << shift) {
        let head = Head { swap_count, nonce: u64::MAX, was_never_live: true, ..Head::new_final_tombstone(1.into()) };
        assert!((62..122).contains(&head.encode(KEY).len()), "swap_count={swap_count}");
    }
}
