//! The host's budget for hedged reads.

use std::sync::Arc;

use az::SaturatingAs;
use parking_lot::Mutex;
use wakedisk_store::{Class, Direction, Store};

use super::backlog::Backlog;
use super::window::Window;
use crate::util::token_bucket::TokenBucket;

/// Larger reads are limited by bandwidth, which hedging wastes.
pub(crate) const MAX_HEDGED_BYTES: u64 = 512 << 10;
/// Bounds the additional requests of a whole host, so that hedging cannot overload a busy store.
const HEDGES_PER_SECOND: f64 = 150.0;
const MAX_HEDGE_BURST: f64 = 600.0;
/// A wake reads its metadata in three round trips with many requests each, whereas a cold start waits for dozens of
/// frames one after another. Further copies are therefore left to those.
const MAX_METADATA_COPY_COUNT: usize = 6;
/// A smaller prefetch window shows that the link is nearly full, and reduces the hedging budget in proportion.
const MIN_UNCONGESTED_WINDOW: f64 = (48 << 20) as f64;

pub(crate) struct HedgeBudget {
    store: Arc<Store>,
    window: Arc<Window>,
    backlog: Backlog,
    hedge_count: usize,
    hedges: Mutex<TokenBucket>,
}

impl HedgeBudget {
    /// `hedge_count` is the most identical requests for one read.
    pub fn new(hedge_count: usize, store: Arc<Store>, window: Arc<Window>, backlog: Backlog) -> Arc<Self> {
        let hedges = Mutex::new(TokenBucket::new(HEDGES_PER_SECOND, MAX_HEDGE_BURST));
        Arc::new(Self { store, window, backlog, hedge_count, hedges })
    }

    /// Returns how many identical requests to send for a read of `byte_count` bytes. The count falls as the host's
    /// budget runs low, and while the store throttles reads.
    pub fn choose_copy_count(&self, class: Class, byte_count: u64) -> usize {
        self.take_copies(class, byte_count, self.hedge_count.min(MAX_METADATA_COPY_COUNT))
    }

    /// Like [`Self::choose_copy_count`], for the frames of a guest's read. On a slow link, further copies would
    /// delay the prefetch by more than they gain.
    pub fn choose_frame_copy_count(&self, class: Class, byte_count: u64) -> usize {
        match self.backlog.is_link_slow() {
            true => self.choose_copy_count(class, byte_count),
            false => self.take_copies(class, byte_count, self.hedge_count),
        }
    }

    fn take_copies(&self, class: Class, byte_count: u64, max_count: usize) -> usize {
        if !is_urgent(class) || byte_count > MAX_HEDGED_BYTES {
            return 1;
        }
        let copy_cost = (MIN_UNCONGESTED_WINDOW / self.window.get_limit() as f64).max(1.0);
        let mut hedges = self.hedges.lock();
        let share = (hedges.get_token_count() / (MAX_HEDGE_BURST / 2.0)).clamp(0.0, 1.0);
        let throttle_factor = self.store.get_throttle_factor(Direction::Read);
        let extra_count = (max_count.saturating_sub(1) as f64 * share / throttle_factor).round();
        hedges.take(extra_count * copy_cost);
        1 + extra_count.saturating_as::<usize>()
    }

    /// Overtaking a prefetch is a form of hedging, and has the same budget.
    pub fn may_overtake_prefetch(&self) -> bool {
        self.hedge_count > 1 && self.hedges.lock().get_token_count() >= MAX_HEDGE_BURST / 4.0
    }
}

pub(crate) fn is_urgent(class: Class) -> bool {
    matches!(class, Class::DemandRead | Class::Control)
}
