//! Records in the head that a disk without a client has no unflushed writes, so that a crash of its host loses none.
//!
//! See `journal/quiesced-disks.md`.

use std::time::Duration;

use super::Disk;
use super::checkpointer::Request;
use crate::error::Result;

/// A sleep or a reconnection within this time saves the swaps of the head.
const QUIESCE_DELAY: Duration = Duration::from_secs(1);

impl Disk {
    /// Quiesces the disk after [`QUIESCE_DELAY`], unless it has unflushed writes or another client by then.
    pub(super) fn start_quiescing(&self) {
        let (generation, client_change_count) = {
            let mut state = self.state.lock();
            state.client_change_count += 1;
            (state.layers.generation, state.client_change_count)
        };
        let requests = self.requests.clone();
        self.services.supervisor.spawn_task("disk", async move {
            tokio::time::sleep(QUIESCE_DELAY).await;
            drop(requests.send(Request::Quiesce { generation, client_change_count }));
        });
    }

    /// Clears the flag before the first write needs that.
    pub(super) fn start_unquiescing(&self) {
        let mut state = self.state.lock();
        state.client_change_count += 1;
        if state.is_quiesced {
            drop(self.requests.send(Request::Unquiesce(tokio::sync::oneshot::channel().0)));
        }
    }

    pub(super) async fn unquiesce(&self) -> Result<()> {
        self.call_checkpointer(Request::Unquiesce).await
    }
}
