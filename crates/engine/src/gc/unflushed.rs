//! Frees what a guest has overwritten since its last flush. The watermark cannot pass those packs until the next one.

use az::StrictAs;
use wakedisk_format::{PackId, PackPosition, PackUsage, keys};

use super::GcContext;
use super::compaction::{CompactionPlan, Victim, sort_sparsest_first};
use super::roots::Roots;
use crate::error::Result;
use crate::packs::index::load_run_usage;
use crate::packs::inventory::Inventory;
use crate::packs::rewrite::UnflushedExtents;

/// Unflushed data tends to be overwritten soon, so it is moved only once it takes this multiple of its live bytes,
/// and [`SLACK_PACK_COUNT`] packs more.
const TRIGGER_RATIO: u64 = 2;
const SLACK_PACK_COUNT: u64 = 2;

impl GcContext<'_> {
    /// Returns the live bytes of `extents` in each pack. Rule `RetainUnflushedPacks`.
    pub(super) async fn load_unflushed_usage(self, extents: &UnflushedExtents) -> Result<PackUsage> {
        let mut usage = PackUsage::new();
        for run in &extents.spilled_runs {
            let run_usage = load_run_usage(&self.collector.packs.pages, self.get_requester(), run).await?;
            for (pack, live_bytes) in run_usage.live_bytes {
                *usage.entry(pack).or_default() += live_bytes;
            }
        }
        for (_, fragment) in &extents.fragments {
            *usage.entry(fragment.location.pack).or_default() += fragment.get_live_bytes();
        }
        Ok(usage)
    }

    /// Plans to empty those packs of `usage` that are mostly garbage, if that is due.
    pub(super) async fn plan_unflushed_compaction(
        self,
        extents: &UnflushedExtents,
        usage: &PackUsage,
        inventory: &Inventory,
    ) -> Result<CompactionPlan> {
        let describe_pack =
            |(&pack, &live_bytes): (&PackId, &u64)| Some(Victim::new(pack, *inventory.get(&pack)?, live_bytes));
        let mut victims: Vec<Victim> = usage.iter().filter_map(describe_pack).collect();
        let get_excess =
            |victim: &Victim| victim.size.strict_as::<i64>() - (TRIGGER_RATIO * victim.live_bytes).strict_as::<i64>();
        let slack = SLACK_PACK_COUNT * self.collector.config.pack_size;
        if victims.iter().map(get_excess).sum::<i64>() <= slack.strict_as() {
            return Ok(CompactionPlan::default());
        }
        victims.retain(|victim| get_excess(victim) > 0);
        sort_sparsest_first(&mut victims);
        self.plan_compaction(&extents.spilled_runs, &extents.fragments, victims).await
    }
}

/// Removes the garbage from `inventory`, and returns its keys and sizes. `roots` and `usage` are those of `extents`.
pub(super) fn extract_unflushed_garbage(
    extents: &UnflushedExtents,
    roots: &Roots,
    usage: &PackUsage,
    inventory: &mut Inventory,
) -> Vec<(String, u64)> {
    let is_garbage = |pack: &PackId, _: &mut u64| {
        let is_own =
            pack.disk_id == extents.stored.head.id && pack.position.sequence < PackPosition::FIRST_RECOVERY_SEQUENCE;
        is_own && pack.position < extents.limit && !roots.contains(*pack) && !usage.contains_key(pack)
    };
    inventory.extract_if(.., is_garbage).map(|(pack, size)| (keys::format_pack_key(pack), size)).collect()
}
