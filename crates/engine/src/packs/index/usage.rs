//! The usage of a sequence of manifests. Consecutive manifests share their oldest runs, so each costs only as much as
//! the runs in which it differs from the one before.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use wakedisk_format::{ManifestRef, PackId, PackUsage, RunRef, RunUsage, Spread};
use wakedisk_store::Requester;

use super::run::load_run_usage;
use crate::error::Result;
use crate::packs::page_cache::PageCache;

/// How a manifest differs from the one before.
#[derive(Default)]
pub(crate) struct UsageChange {
    /// The manifest's live bytes in each pack in which they may differ. Zero means that it does not reference the pack.
    pub live_bytes: PackUsage,
    /// The runs that the manifest before does not have, each with the sum of its live bytes.
    pub run_bytes: Vec<(RunRef, u64)>,
    /// The sum of those runs' spreads.
    pub spreads: BTreeMap<PackId, Spread>,
    /// The usage pages that were not cached.
    pub request_count: usize,
}

/// Returns one change for each of `manifests`, of which `concurrency` are loaded at once.
pub(crate) fn stream_usage_changes(
    pages: &PageCache,
    requester: Requester,
    manifests: Vec<ManifestRef>,
    concurrency: usize,
) -> impl Stream<Item = Result<UsageChange>> + Send + Unpin {
    let mut last_runs = Vec::new();
    let load_new_runs = move |manifest: ManifestRef| {
        let shared_count = manifest.runs.iter().zip(&last_runs).take_while(|(run, last_run)| run == last_run).count();
        last_runs.clone_from(&manifest.runs);
        async move {
            let runs = &manifest.runs[shared_count..];
            let request_count = runs.iter().filter(|run| !pages.contains_page(run.usage)).count();
            let loads: Vec<_> = runs.iter().map(|run| load_run_usage(pages, requester, run)).collect();
            let (mut usages, mut change) = (Vec::new(), UsageChange { request_count, ..UsageChange::default() });
            for (run, RunUsage { live_bytes, spreads }) in runs.iter().zip(try_join_all(loads).await?) {
                change.run_bytes.push((*run, live_bytes.values().sum()));
                usages.push(live_bytes);
                for (pack, spread) in spreads {
                    let sum = change.spreads.entry(pack).or_default();
                    sum.window_count = sum.window_count.saturating_add(spread.window_count);
                    sum.block_count = sum.block_count.saturating_add(spread.block_count);
                }
            }
            usages.extend(manifest.history.map(|location| [(location.pack, location.length.into())].into()));
            Ok((shared_count, usages, change))
        }
    };
    let (mut stack, mut total) = (Vec::<PackUsage>::new(), PackUsage::new());
    let apply_runs = move |(shared_count, usages, mut change): (usize, Vec<PackUsage>, UsageChange)| {
        let live_bytes = &mut change.live_bytes;
        for (pack, bytes) in stack.drain(shared_count..).flatten() {
            live_bytes.insert(pack, *total.entry(pack).and_modify(|sum| *sum -= bytes).or_default());
        }
        for (&pack, &bytes) in usages.iter().flatten() {
            live_bytes.insert(pack, *total.entry(pack).and_modify(|sum| *sum += bytes).or_insert(bytes));
        }
        stack.extend(usages);
        change
    };
    stream::iter(manifests).map(load_new_runs).buffered(concurrency).map_ok(apply_runs)
}
