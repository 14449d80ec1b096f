//! Prints the size and encoding time of the real traces' records, for `journal/record-references.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use wakedisk_format::{BLOCK_SIZE, Codec, Record, RecordId, RecordWindow};
use wakedisk_workload::{BuiltInTrace, Compressibility, Payload, Trace, TraceRole};

const WINDOW_BLOCK_COUNT: usize = 256;

fn create_record<'a>(writes: impl IntoIterator<Item = (u64, &'a [u8])>) -> Record {
    let blocks: BTreeMap<_, _> =
        writes.into_iter().flat_map(|(first_block, data)| (first_block..).zip(data.chunks(BLOCK_SIZE))).collect();
    let blocks = blocks.into_iter().filter(|(_, data)| *data != [0; BLOCK_SIZE]);
    Record { blocks: blocks.map(|(index, data)| (index, Bytes::copy_from_slice(data))).collect(), ..Record::default() }
}

fn get_cpu_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Prints the mean size that `encode` returns, and its CPU time per record in the fastest of five passes.
fn measure_option<S>(
    name: &str,
    records: &[Record],
    create_state: impl Fn() -> S,
    encode: impl Fn(&mut S, RecordId, &Record) -> usize,
) {
    let (mut size, mut time) = (0, f64::INFINITY);
    for _ in 0..5 {
        let (mut state, start) = (create_state(), get_cpu_microseconds());
        let ids = (1..).map(|generation| RecordId { disk_id: 0.into(), epoch: 1, generation });
        size = ids.zip(records).map(|(id, record)| encode(&mut state, id, record)).sum();
        time = time.min(get_cpu_microseconds() - start);
    }
    println!("  {name:18}{:6} bytes {:5.0} us", size / records.len(), time / records.len() as f64);
}

fn measure_options(name: &str, records: &[Record]) {
    let block_count: usize = records.iter().map(|record| record.blocks.len()).sum();
    println!("{name}: {} records, {block_count} blocks", records.len());
    measure_option("separate", records, || (), |(), id, record| record.encode(id, Codec::Zstd).len());
    measure_option("identical blocks", records, BTreeSet::new, |seen, id, record| {
        if seen.len() > WINDOW_BLOCK_COUNT {
            seen.clear();
        }
        let mut unique = record.clone();
        unique.blocks.retain(|(_, data)| seen.insert(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, data)));
        unique.encode(id, Codec::Zstd).len()
    });
    let create_stream = || {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(20).unwrap();
        encoder
    };
    measure_option("zstd stream", records, create_stream, |encoder, id, record| {
        record.blocks.iter().for_each(|(_, data)| encoder.write_all(data).unwrap());
        encoder.flush().unwrap();
        std::mem::take(encoder.get_mut()).len() + Record::default().encode(id, Codec::None).len()
    });
    measure_option("similar blocks", records, RecordWindow::default, |window, id, record| {
        record.encode_with_dictionary(id, Codec::Zstd, &window.add_record(id, record), None).len()
    });
}

fn main() {
    for name in BuiltInTrace::list_names(TraceRole::RealJob) {
        let flushes = Trace::load(name).unwrap().group_writes_by_flush();
        let records =
            flushes.iter().map(|writes| create_record(writes.iter().map(|write| (write.first_block, &write.data[..]))));
        measure_options(name, &records.filter(|record| !record.blocks.is_empty()).collect::<Vec<_>>());
    }
    for (name, compressibility) in [("generated 2:1", Compressibility::TWO_TO_ONE), ("random", Compressibility::NONE)] {
        let generate_record = |write_number| {
            create_record([(0, &Payload { disk_id: 0, write_number, compressibility }.generate(0, 4)[..])])
        };
        measure_options(name, &(0..600).map(generate_record).collect::<Vec<_>>());
    }
}
