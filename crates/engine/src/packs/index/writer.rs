//! Writes extents to packs as a run.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use wakedisk_format::{
    ChangeSet, Directory, Location, PackBuilder, PackId, PackUsage, RunLayout, RunRef, RunUsage, Spread,
    WINDOW_CHUNK_COUNT,
};

use super::extents::Extents;
use super::policy::RunSize;
use super::run::{add_usage, iter_page_usage};
use super::scan::RunScan;
use crate::error::Result;
use crate::packs::page_cache::Page;
use crate::packs::writer::PackWriter;
use crate::util::memory::Reservation;

type PackAllocator<'a> = &'a (dyn Fn() -> PackId + Sync);

/// A sequence of packs that take pages. Nothing in them may be published before [`Self::finish`] has returned.
pub(crate) struct PackSink<'a> {
    pub writer: PackWriter<'a>,
    pub allocate_pack: PackAllocator<'a>,
    /// The pack that has not been uploaded.
    builder: Option<PackBuilder>,
    reservation: Reservation,
}

impl<'a> PackSink<'a> {
    pub fn new(writer: PackWriter<'a>, allocate_pack: PackAllocator<'a>) -> Self {
        Self { writer, allocate_pack, builder: None, reservation: writer.packs.memory.charge(0) }
    }

    /// Starts with the unfinished pack `builder`, so that its frames and the pages share a PUT.
    pub fn with_builder(writer: PackWriter<'a>, allocate_pack: PackAllocator<'a>, builder: PackBuilder) -> Self {
        Self { builder: Some(builder), ..Self::new(writer, allocate_pack) }
    }

    fn take_builder(&mut self) -> PackBuilder {
        let codec = self.writer.packs.config.pack_codec;
        self.builder.take().unwrap_or_else(|| PackBuilder::new((self.allocate_pack)(), codec, 0))
    }

    /// Appends a page with the uncompressed `payload`.
    pub fn append_payload(&mut self, payload: &[u8]) -> Location {
        let builder = self.take_builder();
        self.builder.insert(builder).append_page_payload(payload)
    }

    /// Runs `append` on a blocking thread, with a pack that is not full.
    async fn append_entries<T: Send + 'static>(
        &mut self,
        append: impl FnOnce(&mut PackBuilder) -> T + Send + 'static,
    ) -> T {
        // The first pack may start with `pack_size` of frames.
        let max_size = self.writer.packs.config.pack_size * 5 / 4;
        if let Some(full_builder) = self.builder.take_if(|builder| builder.get_size() >= max_size) {
            self.writer.upload_pack(full_builder).await;
        }
        let mut builder = self.take_builder();
        let (result, builder) = self.writer.run_job(move || (append(&mut builder), builder)).await;
        self.reservation.resize(builder.get_size());
        self.builder = Some(builder);
        result
    }

    /// Caches `pages`, which the last [`Self::append_entries`] has appended, if `writer.is_cached`.
    fn cache_pages<T: Page>(&self, pages: Vec<(Location, T)>) {
        let PackWriter { packs, requester, is_cached } = self.writer;
        let Some(builder) = self.builder.as_ref().filter(|_| is_cached) else { return };
        let copy_entry =
            |(location, _): &(Location, T)| (*location, Bytes::copy_from_slice(builder.get_entry(*location)));
        packs.fetcher.spawn_page_insert(requester.owner, pages.iter().map(copy_entry).collect());
        pages.into_iter().for_each(|(location, page)| packs.pages.insert_page(location, Arc::new(page)));
    }

    /// Makes every appended entry readable from the store. Later entries go to a new pack.
    pub async fn upload_entries(&mut self) {
        if let Some(builder) = self.builder.take() {
            self.writer.upload_pack(builder).await;
        }
    }

    pub async fn finish(mut self) {
        self.upload_entries().await;
    }
}

/// What the pages that have been written add up to.
#[derive(Default)]
struct RunSummary {
    directory_rows: Vec<(u32, Location, u32)>,
    usage: PackUsage,
    /// Each with the last window that it counts.
    spreads: FxHashMap<PackId, (Spread, Option<u32>)>,
    size: RunSize,
}

impl RunSummary {
    /// Pages must be added in ascending order of chunk.
    fn add_page(&mut self, chunks: Range<u32>, location: Location, page: &ChangeSet) {
        self.directory_rows.push((chunks.start, location, chunks.end - chunks.start));
        add_usage(&mut self.usage, iter_page_usage(location, page));
        self.size += page.into();
        for (chunk, location, masks) in page.fragments.iter() {
            let ((spread, last_window), window) =
                (self.spreads.entry(location.pack).or_default(), chunk / WINDOW_CHUNK_COUNT);
            spread.window_count += u32::from(last_window.replace(window) != Some(window));
            spread.block_count = spread.block_count.saturating_add(masks.live.count_ones());
        }
    }
}

/// Writes the batches of `scan` as one run, each after `edit_batch`. Returns `None` if no extent remains.
pub(super) async fn write_run(
    sink: &mut PackSink<'_>,
    mut scan: RunScan<'_>,
    mut edit_batch: impl FnMut(&mut Extents),
) -> Result<Option<RunRef>> {
    let page_extent_count = sink.writer.packs.config.index.page_extent_count;
    let mut summary = RunSummary::default();
    while let Some(mut extents) = scan.read_batch().await? {
        edit_batch(&mut extents);
        let append_pages = move |builder: &mut PackBuilder| {
            let mut pages = Vec::new();
            for (chunks, page) in extents.iter_pages(page_extent_count) {
                let location = builder.append_page(&page);
                summary.add_page(chunks, location, &page);
                pages.push((location, page));
            }
            (summary, pages)
        };
        let pages;
        (summary, pages) = sink.append_entries(append_pages).await;
        sink.cache_pages(pages);
    }
    let RunSummary { directory_rows, usage, spreads, size: RunSize { extent_count, block_count } } = summary;
    if directory_rows.is_empty() {
        return Ok(None);
    }
    let append_summary = move |builder: &mut PackBuilder| {
        let directory = Directory::from_iter(directory_rows);
        let spreads = spreads.into_iter().map(|(pack, (spread, _))| (pack, spread)).collect();
        let usage = RunUsage { live_bytes: usage, spreads };
        ((builder.append_page(&directory), directory), (builder.append_page(&usage), usage))
    };
    let (directory, usage) = sink.append_entries(append_summary).await;
    let run = RunRef { layout: RunLayout::Paged, directory: directory.0, usage: usage.0, extent_count, block_count };
    sink.cache_pages(vec![directory]);
    sink.cache_pages(vec![usage]);
    Ok(Some(run))
}
