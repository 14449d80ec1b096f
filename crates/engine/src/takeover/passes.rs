//! Orders the passes of a takeover, so that one that stalls does not block the disks of the others.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_format::DiskKey;
use wakedisk_store::{Class, Failure, Method};

use super::Recoverer;
use super::progress::Takeover;
use super::selection::DiskSelection;

/// Doubles with each round, so that a pass that is only slow also finishes.
const FIRST_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_POLL_DELAY: Duration = Duration::from_millis(500);

/// In each *round*, every unfinished disk is in one pass.
pub(super) struct PassSchedule {
    finished_disks: BTreeSet<DiskKey>,
    /// The disks of this round's stalled passes.
    postponed_disks: BTreeSet<DiskKey>,
    stall_timeout: Duration,
}

impl PassSchedule {
    /// No pass selects `excluded_disks`.
    pub fn new(excluded_disks: BTreeSet<DiskKey>) -> Self {
        Self { finished_disks: excluded_disks, postponed_disks: BTreeSet::new(), stall_timeout: FIRST_STALL_TIMEOUT }
    }

    /// Lists the disks that the next pass must neither select nor release as idle.
    pub fn list_excluded_disks(&self) -> BTreeSet<DiskKey> {
        &self.finished_disks | &self.postponed_disks
    }

    /// Returns whether `selection` has every unfinished disk.
    pub fn is_last_pass(&self, selection: &DiskSelection) -> bool {
        selection.get_deferred_count() == 0 && self.postponed_disks.is_empty()
    }

    /// The disks of a pass that is not `is_finished` are selected again in the next round.
    pub fn record_pass(&mut self, selection: &DiskSelection, is_finished: bool) {
        let disks = if is_finished { &mut self.finished_disks } else { &mut self.postponed_disks };
        disks.extend(selection.list_selected_disks());
        if selection.get_deferred_count() == 0 {
            self.postponed_disks.clear();
            self.stall_timeout = self.stall_timeout.saturating_mul(2);
        }
    }

    /// Returns once the pass of `selection` has made no progress for `stall_timeout`, and a request to the main bucket
    /// that it may depend on fails persistently. Never returns for the last pass.
    pub async fn wait_for_stall(&self, recoverer: &Recoverer, takeover: &Takeover, selection: &Mutex<DiskSelection>) {
        if self.is_last_pass(&selection.lock()) {
            return std::future::pending().await;
        }
        let (started_at, health) = (Instant::now(), recoverer.slots.get_store().health());
        let get_progress_time = || takeover.work.get_activity_time().max(started_at);
        // A takeover sends all its PUTs itself, but can share the GET of an index page with any class.
        let is_relevant = |failure: &Failure| match failure.method {
            Method::Get | Method::List => true,
            Method::Put => failure.requester.class == Class::Recovery,
            Method::Delete => false,
        };
        while get_progress_time().elapsed() < self.stall_timeout || health.find_failure(is_relevant).is_none() {
            sleep(STALL_POLL_DELAY).await;
        }
    }
}
