//! The three reasons for which a process accepts no wake, and which of them also postpone a resumption.

use super::{DropGuard, Exports};

#[derive(Debug, Clone, Copy, Default)]
pub struct Mode {
    /// From a drain until it is undone. A successor inherits it.
    pub is_drained: bool,
    /// A successor is receiving the disks, or has them.
    pub is_handing_over: bool,
    pub is_shutting_down: bool,
    running_drain_count: usize,
}

impl Mode {
    pub fn describe_wake_refusal(self) -> Option<&'static str> {
        match self {
            Self { is_shutting_down: true, .. } => Some("is shutting down"),
            Self { is_handing_over: true, .. } => Some("is handing its disks to its next process"),
            Self { is_drained: true, .. } => Some("is draining; `wakedisk drain --undo` makes it accept wakes"),
            _ => None,
        }
    }

    /// Returns false while an operation runs that would miss a disk that is opened now.
    pub fn allows_resumption(self) -> bool {
        !self.is_shutting_down && !self.is_handing_over && self.running_drain_count == 0
    }
}

impl Exports {
    pub fn get_mode(&self) -> Mode {
        *self.mode.borrow()
    }

    pub async fn wait_for_mode(&self, is_expected: impl Fn(Mode) -> bool) {
        drop(self.mode.subscribe().wait_for(|mode| is_expected(*mode)).await);
    }

    fn update_mode(&self, update: impl FnOnce(&mut Mode)) {
        // The lock orders this with `admit_wake`.
        let _state = self.state.lock();
        self.mode.send_modify(update);
        let mode = self.get_mode();
        let is_draining = mode.describe_wake_refusal().is_some();
        self.engine.set_draining(is_draining);
        tracing::info!(is_draining, ?mode, "drain state changed");
    }

    pub fn set_drained(&self, is_drained: bool) {
        self.update_mode(|mode| mode.is_drained = is_drained);
    }

    /// Refuses wakes until the drain is undone, and postpones resumptions until the result is dropped.
    pub fn begin_drain(&self) -> impl Sized + use<'_> {
        self.update_mode(|mode| (mode.is_drained, mode.running_drain_count) = (true, mode.running_drain_count + 1));
        DropGuard(|| self.update_mode(|mode| mode.running_drain_count -= 1))
    }

    pub fn set_handing_over(&self, is_handing_over: bool) {
        self.update_mode(|mode| mode.is_handing_over = is_handing_over);
    }

    /// Refuses wakes from now on.
    pub fn begin_shutdown(&self) {
        self.update_mode(|mode| mode.is_shutting_down = true);
    }
}
