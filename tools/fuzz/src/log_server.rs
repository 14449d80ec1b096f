//! A log server's parsers and its journal. The first byte of the input selects what the rest is.
//!
//! | Byte, modulo 3 | Rest |
//! |---|---|
//! | 0 | A frame without its header, after one byte with the size of its payload |
//! | 1 | Requests in postcard's encoding. Two bytes with the size of its content follow an append |
//! | 2 | Parts that each start with a byte for their size: the catalog's body, then the headers of entries |

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use az::StrictAs;
use bytes::{Buf, BufMut, Bytes};
use wakedisk_log_protocol::frame::{Hello, Message, decode_frame, encode_frame};
use wakedisk_log_protocol::{
    Batch, BatchRange, FencedStream, LogServerResult, Request, Response, StreamId, compute_checksum,
};
use wakedisk_log_server::{BLOCK_SIZE, GroupCommit, Journal, JournalOptions, MemoryStorage, Storage};

use crate::AcceptedKinds;

const SEGMENT_SIZE: usize = 32 << 10;
const POOL_SIZE: u64 = 12 * SEGMENT_SIZE as u64;
const MAX_REQUEST_COUNT: usize = 64;
const ENTRY_HEADER_SIZE: usize = 48;

pub fn check_input(input: &[u8]) -> AcceptedKinds {
    match input.split_first() {
        Some((selector, rest)) => [check_frame, check_requests, check_disk][usize::from(selector % 3)](rest),
        None => AcceptedKinds::new(),
    }
}

fn check_frame(input: &[u8]) -> AcceptedKinds {
    fn is_accepted<M: Message + Clone + PartialEq>(frame: &Bytes) -> bool {
        let Ok((request_id, message)) = decode_frame::<M>(frame.clone()) else { return false };
        let mut parts = Vec::new();
        encode_frame(request_id, message.clone(), &mut parts);
        assert!(decode_frame(parts.concat().into()) == Ok((request_id, message)));
        true
    }
    assert!(!is_accepted::<Request>(&Bytes::copy_from_slice(&input[..input.len().min(20)])));
    let Some((&payload_size, body)) = input.split_first() else { return AcceptedKinds::new() };
    let (message, payload) = body.split_at(body.len().saturating_sub(payload_size.into()));
    let mut frame = Vec::new();
    for value in [message.len().strict_as(), payload.len().strict_as(), compute_checksum([&[0; 8], message])] {
        frame.put_u32_le(value);
    }
    let frame = Bytes::from([&frame[..], &[0; 8], body].concat());
    let kinds = [
        ("hello", is_accepted::<Hello>(&frame)),
        ("request", is_accepted::<Request>(&frame)),
        ("response", is_accepted::<LogServerResult<Response>>(&frame)),
    ];
    kinds.into_iter().filter(|(_, is_accepted)| *is_accepted).map(|(kind, _)| kind.to_owned()).collect()
}

fn open_journal(storage: &MemoryStorage) -> Option<Journal> {
    let counter = AtomicU64::new(1 << 60);
    let generate_random = Box::new(move || counter.fetch_add(1, Ordering::Relaxed));
    let options =
        JournalOptions { zone: "a".into(), segment_size: SEGMENT_SIZE, max_log_bytes: POOL_SIZE / 2, generate_random };
    Journal::open(storage.clone(), options).ok()
}

fn run_request(journal: &Journal, request: Request) -> LogServerResult<Response> {
    let mut commit = GroupCommit::new(journal);
    let mut result = commit.start_request(0, request);
    commit.sync_batches(|_, append_result| result = Some(append_result));
    result.expect("a request is answered at once or by the sync")
}

/// Also returns the index and the data of each batch.
fn read_stream(journal: &Journal, stream: StreamId) -> (FencedStream, BTreeMap<u64, Bytes>) {
    let Ok(Response::Fenced(fenced)) = run_request(journal, Request::Fence { stream, first_batch_number: 0 }) else {
        panic!("stream {stream} is lost");
    };
    let contents = fenced.batches.iter().map(|batch| {
        let ranges = vec![BatchRange { batch_number: batch.number, offset: 0, length: batch.data_size }];
        match run_request(journal, Request::Read { stream, ranges }) {
            Ok(Response::Data { missing_indexes, content }) if missing_indexes.is_empty() => {
                (batch.number, [batch.index.clone(), content.to_bytes()].concat().into())
            }
            other => panic!("batch {} is unreadable: {other:?}", batch.number),
        }
    });
    let contents = contents.collect();
    (fenced, contents)
}

/// After a power loss, each stream must have exactly its acknowledged batches at or above its floor.
fn check_requests(mut input: &[u8]) -> AcceptedKinds {
    let storage = MemoryStorage::new(POOL_SIZE);
    let (journal, mut kinds) = (open_journal(&storage).expect("an empty disk is valid"), AcceptedKinds::new());
    let mut streams = BTreeMap::<StreamId, (u128, u64, BTreeMap<u64, Bytes>)>::new();
    for request_index in 0..MAX_REQUEST_COUNT {
        let Ok((mut request, rest)) = postcard::take_from_bytes::<Request>(input) else { break };
        input = rest;
        if let Request::Append { stream, incarnation, .. }
        | Request::Check { stream, incarnation }
        | Request::Truncate { stream, incarnation, .. } = &mut request
        {
            *incarnation ^= streams.get(stream).map_or(0, |expected| expected.0);
        }
        if let Request::Append { batch, .. } = &mut request {
            let indexes = 0..usize::from(input.try_get_u16_le().unwrap_or(0));
            let content = Bytes::from_iter(indexes.map(|index| (index % 251 + request_index).to_le_bytes()[0]));
            *batch = Batch { index_size: batch.index_size, ..Batch::new(batch.number, content, []) };
        }
        let Ok(response) = run_request(&journal, request.clone()) else { continue };
        kinds.insert(request.get_kind().to_owned());
        match (request, response) {
            (Request::Open { stream }, Response::Opened(opened)) => {
                streams.entry(stream).or_default().0 = opened.incarnation
            }
            (Request::Append { stream, batch, .. }, _) => {
                streams.entry(stream).or_default().2.insert(batch.number, batch.content.to_bytes());
            }
            (Request::Truncate { stream, floor, .. }, _) => {
                streams.entry(stream).and_modify(|expected| expected.1 = expected.1.max(floor));
            }
            (Request::Delete { stream }, _) => drop(streams.remove(&stream)),
            _ => {}
        }
    }
    let journal = open_journal(&storage.copy_after_power_loss(|| false)).expect("the journal is valid");
    assert_eq!(journal.get_status().stream_count, streams.len() as u64);
    for (stream, (incarnation, floor, mut batches)) in streams {
        let (fenced, contents) = read_stream(&journal, stream);
        assert_eq!((fenced.incarnation, fenced.floor, fenced.is_damaged), (incarnation, floor, false));
        assert!(contents == batches.split_off(&floor), "stream {stream} differs");
    }
    kinds
}

/// Every batch that a replay lists must be readable.
fn check_disk(mut input: &[u8]) -> AcceptedKinds {
    let mut parts = std::iter::from_fn(|| {
        let size = usize::from(input.try_get_u8().ok()?);
        input.split_off(..size.min(input.len()))
    });
    let body = parts.next().unwrap_or_default();
    let mut disk = [&b"WDLOGSRV"[..], &1_u32.to_le_bytes(), &body.len().strict_as::<u32>().to_le_bytes()].concat();
    disk.put_u32_le(compute_checksum([&disk[..], body]));
    disk.put_slice(body);
    disk.resize(2 * SEGMENT_SIZE, 0);
    for part in parts.take(12) {
        let mut header = part.to_vec();
        header.resize(ENTRY_HEADER_SIZE - 4, 0);
        let (batch_size, fragment_index) =
            ((&header[16..]).get_u32_le() as usize, (&header[28..]).get_u32_le() as usize);
        let fragment = vec![1; batch_size.saturating_sub(fragment_index << 14).min(1 << 14)];
        header.put_u32_le(compute_checksum([&header, &fragment]));
        disk.extend(header.into_iter().chain(fragment));
        disk.resize(disk.len().next_multiple_of(8), 0);
    }
    let (storage, size) = (MemoryStorage::new(POOL_SIZE), disk.len().next_multiple_of(BLOCK_SIZE));
    let mut memory = vec![0; size + BLOCK_SIZE];
    let start = memory.as_ptr().align_offset(BLOCK_SIZE);
    memory[start..][..disk.len()].copy_from_slice(&disk);
    storage.write_at(0, &memory[start..][..size]).expect("no failure is injected");
    let (Some(journal), mut kinds) = (open_journal(&storage), AcceptedKinds::new()) else {
        return AcceptedKinds::new();
    };
    if let Ok(Response::Streams(summaries)) = run_request(&journal, Request::ListStreams { bucket_id: 0 }) {
        for summary in summaries {
            let (fenced, contents) = read_stream(&journal, summary.stream);
            kinds.extend(fenced.is_damaged.then(|| "damaged stream".to_owned()));
            kinds.extend((!contents.is_empty()).then(|| "replayed batch".to_owned()));
        }
    }
    kinds
}
