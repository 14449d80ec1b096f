//! Copies the changes of an exported snapshot into an open replica.

use std::ops::Range;

use az::StrictAs;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::Instant;
use wakedisk_api::{ByteRange, ChangePage, ChangeQuery, Client, ImageExport, decompress_ranges};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};

use crate::error::Result;
use crate::worker::{ByteCounts, Worker};

/// The data of one request to the source.
const BATCH_SIZE: u64 = 4 << 20;
const CONCURRENT_BATCH_COUNT: usize = 8;

/// The changes below `end` that no earlier batch has.
#[derive(Debug, Default, PartialEq, Eq)]
struct Batch {
    zeroed: Vec<Range<u64>>,
    data: Vec<ByteRange>,
    data_length: u64,
    end: u64,
}

/// Divides `page`, which covers `bytes`. With `are_gaps_zeroed`, what it does not list is zeroed too.
fn split_page(page: &ChangePage, bytes: Range<u64>, are_gaps_zeroed: bool) -> Vec<Batch> {
    let (mut batches, mut batch) = (Vec::new(), Batch { end: bytes.start, ..Batch::default() });
    let skip_to = |batch: &mut Batch, offset: u64| {
        batch.zeroed.extend(Some(batch.end..offset).filter(|gap| are_gaps_zeroed && !gap.is_empty()));
        batch.end = offset;
    };
    for change in &page.changes {
        skip_to(&mut batch, change.offset);
        let end = change.offset + change.length;
        if change.zero {
            batch.zeroed.push(change.offset..end);
            batch.end = end;
        }
        while batch.end < end {
            let length = (end - batch.end).min(BATCH_SIZE - batch.data_length);
            batch.data.push(ByteRange { offset: batch.end, length });
            (batch.data_length, batch.end) = (batch.data_length + length, batch.end + length);
            if batch.data_length == BATCH_SIZE {
                let next = Batch { end: batch.end, ..Batch::default() };
                batches.push(std::mem::replace(&mut batch, next));
            }
        }
    }
    skip_to(&mut batch, bytes.end);
    batches.push(batch);
    batches
}

pub(crate) struct Copier<'a> {
    pub worker: &'a Worker,
    pub source: &'a Client,
    pub export: &'a ImageExport,
    /// The export whose content `replica` has.
    pub base: Option<&'a ImageExport>,
    /// `replica` may have any content.
    pub is_content_unknown: bool,
    pub replica: &'a dyn BlockDevice,
    pub counts: &'a ByteCounts,
}

impl Copier<'_> {
    /// Copies from `offset` until the end of the disk or `deadline`, but at least one batch. Even after an error,
    /// the replica has the export's bytes below `offset`.
    pub async fn copy_changes(&self, offset: &mut u64, deadline: Instant) -> Result<()> {
        let start = *offset;
        while *offset < self.export.size && (*offset == start || Instant::now() < deadline) {
            let query = ChangeQuery { base: self.base.map(|base| base.id.clone()), offset: *offset };
            let page = self.source.list_changes(&self.export.id, &query).await?;
            let bytes = *offset..page.validate(*offset, self.export.size)?;
            let batches = split_page(&page, bytes, self.is_content_unknown).into_iter().enumerate();
            let batches = batches.take_while(|(index, _)| *index == 0 || Instant::now() < deadline);
            let mut results =
                stream::iter(batches).map(|(_, batch)| self.copy_batch(batch)).buffered(CONCURRENT_BATCH_COUNT).boxed();
            while let Some(end) = results.next().await {
                *offset = end?;
            }
        }
        Ok(())
    }

    /// Returns the end of `batch`.
    async fn copy_batch(&self, Batch { zeroed, data: ranges, data_length, end }: Batch) -> Result<u64> {
        for range in zeroed {
            self.replica.write_zeroes(range.start, range.end - range.start).await?;
        }
        if ranges.is_empty() {
            return Ok(end);
        }
        let _permit = self.worker.download_bytes.acquire_many(data_length.strict_as::<u32>()).await;
        let body = self.source.read_compressed_ranges(&self.export.id, &ranges).await?;
        for counts in [self.counts, &self.worker.counters] {
            counts.add(data_length, body.len() as u64);
        }
        let decompress = move || decompress_ranges(&body, &ranges).map(|parts| (ranges, parts));
        let (ranges, parts) = self.worker.environment.run_blocking(decompress).await?;
        for (range, data) in ranges.into_iter().zip(parts) {
            match self.is_content_unknown {
                true => self.write_differences(range.offset, data).await?,
                false => self.replica.write(range.offset, data).await?,
            }
        }
        Ok(end)
    }

    /// Skips the blocks that the replica has, so that its snapshots go on sharing them.
    async fn write_differences(&self, offset: u64, mut data: Bytes) -> Result<()> {
        // What cannot be read is overwritten.
        let Ok(current) = self.replica.read(offset, data.len()).await else {
            return Ok(self.replica.write(offset, data).await?);
        };
        let are_equal: Vec<_> =
            data.chunks(BLOCK_SIZE).zip(current.chunks(BLOCK_SIZE)).map(|(new, old)| new == old).collect();
        let end = offset + data.len() as u64;
        for run in are_equal.chunk_by(PartialEq::eq) {
            let (part_offset, part) = (end - data.len() as u64, data.split_to(data.len().min(run.len() * BLOCK_SIZE)));
            if !run[0] {
                self.replica.write(part_offset, part).await?;
            }
        }
        Ok(())
    }
}

#[test]
fn splits_a_page_into_batches_that_cover_it() {
    use wakedisk_api::Change;
    const MIB: u64 = 1 << 20;
    let changes = [(1, 5, false), (6, 1, true), (9, 1, false)];
    let changes = changes.map(|(offset, length, zero)| Change { offset: offset * MIB, length: length * MIB, zero });
    let page = ChangePage { changes: changes.into(), next_offset: None };
    let build_batch = |zeroed: &[(u64, u64)], data: &[(u64, u64)], data_length: u64, end: u64| Batch {
        zeroed: zeroed.iter().map(|(start, end)| start * MIB..end * MIB).collect(),
        data: data.iter().map(|(start, end)| (start * MIB..end * MIB).into()).collect(),
        data_length: data_length * MIB,
        end: end * MIB,
    };
    assert_eq!(
        split_page(&page, 0..12 * MIB, false),
        [build_batch(&[], &[(1, 5)], 4, 5), build_batch(&[(6, 7)], &[(5, 6), (9, 10)], 2, 12)]
    );
    assert_eq!(
        split_page(&page, 0..12 * MIB, true),
        [build_batch(&[(0, 1)], &[(1, 5)], 4, 5), build_batch(&[(6, 7), (7, 9), (10, 12)], &[(5, 6), (9, 10)], 2, 12)]
    );
}
