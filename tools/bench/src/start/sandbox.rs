//! The lifetime of one sandbox: its start, a write, its sleep and its purge.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use wakedisk_api::{AUTO_HOST, ForkRequest, UndeleteRequest, WakeRequest};

use super::source::{DATA_BLOCK_COUNT, SNAPSHOT_NAME, Source, connect_guest, sleep_guest};
use crate::guest::Guest;
use crate::setup::{AwakeDisk, Setup};

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Case {
    /// A fork of a snapshot, and a wake
    Fork,
    /// The same in one request
    ForkWithWake,
    /// The same with `--on auto`
    ForkOnAuto,
    /// A fork to the name of a purged disk, and a wake
    ReusedName,
    /// A snapshot of a running disk with an unflushed write, a fork of it, and a wake
    Snapshot,
    /// A fork of the current content of such a disk, with its wake
    CurrentContent,
    /// A wake of a disk that another host has put to sleep
    Move,
    /// An undelete, and a wake
    Undelete,
}

impl Case {
    pub fn has_running_parent(self) -> bool {
        matches!(self, Self::Snapshot | Self::CurrentContent)
    }
}

/// The duration of each step of one sandbox.
pub struct Timeline {
    start_time: Instant,
    step_start_time: Instant,
    pub steps: Vec<(&'static str, Duration)>,
}

impl Timeline {
    fn end_step(&mut self, step_name: &'static str) {
        let start_time = std::mem::replace(&mut self.step_start_time, Instant::now());
        self.steps.push((step_name, self.step_start_time - start_time));
    }
}

pub struct Sandbox {
    setup: Arc<Setup>,
    case: Case,
    name: String,
    host_index: usize,
    source: Source,
    parent_guest: Option<Guest>,
}

impl Sandbox {
    /// Uses only the host with `preparer_index`. The sandbox will start on that with `host_index`.
    pub async fn prepare(
        setup: Arc<Setup>,
        case: Case,
        mut source: Source,
        preparer_index: usize,
        host_index: usize,
    ) -> Result<Self> {
        let (client, name) = (setup.get_client(preparer_index)?, setup.generate_disk_names(1).remove(0));
        if matches!(case, Case::ReusedName | Case::Move | Case::Undelete) {
            client.create_fork(&name, &source.name, SNAPSHOT_NAME).await?;
        }
        match case {
            Case::ReusedName => client.purge_disk(&name, None).await?,
            Case::Undelete => client.delete_disk(&name).await?,
            Case::Move => {
                let guest = connect_guest(&setup.wake_disk(&name, preparer_index, false).await?).await?;
                source.content.overwrite_next_block(guest.session.device()).await?;
                guest.session.device().flush().await?;
                sleep_guest(&setup, guest).await?;
            }
            _ => {}
        }
        Ok(Self { setup, case, name, host_index, source, parent_guest: None })
    }

    /// Wakes the source, and leaves an unflushed write on it.
    pub async fn run_parent(&mut self) -> Result<()> {
        let guest = connect_guest(&self.setup.wake_disk(&self.source.name, self.host_index, false).await?).await?;
        self.source.content.overwrite_next_block(guest.session.device()).await?;
        self.parent_guest = Some(guest);
        Ok(())
    }

    /// `start_time` is when the start was due.
    pub async fn run_lifetime(&self, start_time: Instant) -> Result<Timeline> {
        let mut timeline = Timeline { start_time, step_start_time: start_time, steps: Vec::new() };
        let mut content = self.source.content;
        let guest = connect_guest(&self.start_disk(&mut timeline).await?).await?;
        content.verify_block(&guest, 0).await?;
        timeline.end_step("first_read");
        timeline.steps.push(("start", timeline.start_time.elapsed()));
        content.verify_block(&guest, rand::random_range(DATA_BLOCK_COUNT / 2..DATA_BLOCK_COUNT)).await?;
        timeline.end_step("second_read");

        content.verify_overwritten_blocks(&guest).await?;
        content.overwrite_next_block(guest.session.device()).await?;
        guest.session.device().flush().await?;
        timeline.step_start_time = Instant::now();
        sleep_guest(&self.setup, guest).await?;
        timeline.end_step("sleep");
        self.setup.get_client(self.host_index)?.purge_disk(&self.name, None).await?;
        timeline.end_step("purge");
        Ok(timeline)
    }

    async fn start_disk(&self, timeline: &mut Timeline) -> Result<AwakeDisk> {
        let (client, name, parent_name) = (self.setup.get_client(self.host_index)?, &self.name, &self.source.name);
        match self.case {
            Case::Fork | Case::ReusedName => {
                client.create_fork(name, parent_name, SNAPSHOT_NAME).await?;
                timeline.end_step("fork");
            }
            Case::ForkWithWake => return self.fork_with_wake(Some(SNAPSHOT_NAME), None, timeline).await,
            Case::ForkOnAuto => return self.fork_with_wake(Some(SNAPSHOT_NAME), Some(AUTO_HOST), timeline).await,
            Case::CurrentContent => return self.fork_with_wake(None, None, timeline).await,
            Case::Snapshot => {
                client.create_snapshot(parent_name, name).await?;
                timeline.end_step("snapshot");
                client.create_fork(name, parent_name, name).await?;
                timeline.end_step("fork");
            }
            Case::Move => {}
            Case::Undelete => {
                client.undelete_disk(name, &UndeleteRequest::default()).await?;
                timeline.end_step("undelete");
            }
        }
        let disk = self.setup.wake_disk(name, self.host_index, false).await?;
        timeline.end_step("wake");
        Ok(disk)
    }

    async fn fork_with_wake(
        &self,
        snapshot_name: Option<&str>,
        on: Option<&str>,
        timeline: &mut Timeline,
    ) -> Result<AwakeDisk> {
        let wake = WakeRequest { on: on.map(str::to_owned), ..self.setup.build_wake_request() };
        let request = ForkRequest { wake: Some(wake), ..ForkRequest::new(&self.name) };
        let creation =
            self.setup.get_client(self.host_index)?.fork_disk(&self.source.name, snapshot_name, &request).await?;
        let attachment = creation.attachment.context("the response to a fork with `wake` has no attachment")?;
        timeline.end_step("fork");
        let (name, host_index) = (self.name.clone(), self.host_index);
        Ok(AwakeDisk { name, host_index, epoch: attachment.epoch, uri: attachment.uri })
    }
}
