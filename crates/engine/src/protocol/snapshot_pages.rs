//! Moving snapshots between a head and its pages. No function here changes the set of a disk's snapshots.
//!
//! A transition sees only the snapshots in the head, so its caller first inlines the pages that it needs. Before the
//! swap, unchanged pages are restored. The snapshots of a changed page stay in the head until they fill a new page.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::{Head, PagedSnapshots, SnapshotId, SnapshotObjectId, SnapshotPage};

pub(crate) type IdentifiedPage = (SnapshotObjectId, SnapshotPage);

/// Returns the number of snapshots in `pages`, and of those with a name.
fn count_snapshots<'a>(pages: impl IntoIterator<Item = &'a IdentifiedPage>) -> (u64, u64) {
    let snapshots = pages.into_iter().flat_map(|(_, page)| &page.snapshots);
    snapshots.fold((0, 0), |(total, named), snapshot| (total + 1, named + u64::from(snapshot.name.is_some())))
}

pub(crate) fn inline_pages(head: &mut Head, pages: &[IdentifiedPage]) {
    let Some(paged) = &mut head.paged_snapshots else { return };
    let (snapshot_count, named_count) = count_snapshots(pages);
    paged.snapshot_count -= snapshot_count;
    paged.named_count -= named_count;
    paged.inlined_pages.extend(pages.iter().map(|(id, _)| id));
    head.snapshots.extend(pages.iter().flat_map(|(_, page)| &page.snapshots).cloned());
    head.snapshots.sort_by_key(|snapshot| (snapshot.sequence, snapshot.created_at));
}

/// Reverses [`inline_pages`] for those of `pages` whose snapshots are all unchanged in `head`.
pub(crate) fn restore_unchanged_pages(head: &mut Head, pages: &[IdentifiedPage]) {
    let Some(paged) = head.paged_snapshots.as_mut().filter(|_| !pages.is_empty()) else { return };
    let inline: BTreeMap<_, _> = head.snapshots.iter().map(|snapshot| (snapshot.id, snapshot)).collect();
    let is_unchanged = |page: &SnapshotPage| page.snapshots.iter().all(|old| inline.get(&old.id) == Some(&old));
    let unchanged: Vec<_> = pages.iter().filter(|(_, page)| is_unchanged(page)).collect();
    let (snapshot_count, named_count) = count_snapshots(unchanged.iter().copied());
    paged.snapshot_count += snapshot_count;
    paged.named_count += named_count;
    let page_ids: BTreeSet<_> = unchanged.iter().map(|(id, _)| id).collect();
    paged.inlined_pages.retain(|id| !page_ids.contains(id));
    let ids: BTreeSet<_> = unchanged.iter().flat_map(|(_, page)| &page.snapshots).map(|snapshot| snapshot.id).collect();
    head.snapshots.retain(|snapshot| !ids.contains(&snapshot.id));
}

/// Moves full pages of `page_size` snapshots out of `head` until less than one and a half remain, and returns them.
/// If there are any, `head` names a new directory. The caller uploads it and them: rule `UploadBeforeSwap`.
pub(crate) fn extract_pages(
    head: &mut Head,
    page_size: usize,
    generate_id: impl Fn() -> SnapshotObjectId,
) -> Vec<IdentifiedPage> {
    let moved_count = head.snapshots.len().saturating_sub(page_size / 2) / page_size * page_size;
    if moved_count == 0 {
        return Vec::new();
    }
    // The newest snapshots are the likeliest to be forked, the oldest to be deleted, and marked ones to be dropped.
    let mut candidates: Vec<_> = head.snapshots.iter().rev().skip(page_size / 8).collect();
    candidates.sort_by_key(|snapshot| snapshot.name.is_none());
    let ids: BTreeSet<SnapshotId> = candidates[..moved_count].iter().map(|snapshot| snapshot.id).collect();
    let moved: Vec<_> = head.snapshots.extract_if(.., |snapshot| ids.contains(&snapshot.id)).collect();
    let pages: Vec<_> =
        moved.chunks(page_size).map(|chunk| (generate_id(), SnapshotPage { snapshots: chunk.to_vec() })).collect();

    let (mut snapshot_count, mut named_count) = count_snapshots(&pages);
    if let Some(previous) = &head.paged_snapshots {
        snapshot_count += previous.snapshot_count;
        named_count += previous.named_count;
    }
    head.paged_snapshots =
        Some(PagedSnapshots { directory: generate_id(), inlined_pages: Vec::new(), snapshot_count, named_count });
    pages
}
