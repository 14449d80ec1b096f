//! Takeover and fsck of records that are compressed against earlier records.

use std::sync::Arc;

use futures::future::join_all;
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::{Disk, WakeMode};
use wakedisk_format::{CommitEntry, CommitHeader, encode_object, keys};

use crate::fixture::{Cluster, Host, generate_block, sleep_seconds};

/// A guest that appends shifted copies of three blocks.
struct JournalWriter {
    disk: Arc<Disk>,
    content: Vec<u8>,
}

impl JournalWriter {
    async fn create(host: &Host, name: &str) -> Self {
        Self { disk: host.create_awake_disk(name).await, content: Vec::new() }
    }

    async fn flush_blocks(&mut self, flush_count: usize) {
        for _ in 0..flush_count {
            let index = self.content.len() / BLOCK_SIZE;
            let mut block = generate_block(index as u64 % 3 + 1).to_vec();
            block.rotate_right(index);
            self.disk.write(self.content.len() as u64, block.clone().into()).await.unwrap();
            self.disk.flush().await.unwrap();
            self.content.extend(block);
        }
    }

    async fn assert_recovered(&self, host: &Host) {
        let disk = host.engine.wake_disk(self.disk.name(), WakeMode::Force).await.unwrap();
        assert!(disk.read(0, self.content.len()).await.unwrap() == self.content, "the content differs");
    }
}

#[tokio::test(start_paused = true)]
async fn records_after_a_checkpoint_do_not_depend_on_those_before() {
    let cluster = Cluster::default();
    let holder = cluster.start_host().await;
    let mut writer = JournalWriter::create(&holder, "disk").await;
    writer.flush_blocks(50).await;
    holder.create_snapshot("disk", "snapshot").await;
    writer.flush_blocks(50).await;
    assert_eq!(holder.get_metric("dependent_flush_records"), 94.0);
    assert!(holder.get_metric("flush_record_bytes") < holder.get_metric("flush_block_bytes") / 15.0);
    assert_eq!(holder.check_disks().await.problems, [""; 0]);
    holder.process.crash();
    writer.assert_recovered(&cluster.start_host().await).await;
}

#[tokio::test(start_paused = true)]
async fn peers_repack_whole_sequences() {
    let cluster = Cluster::default();
    let holder = cluster.start_configured_host(|config| config.checkpoint_interval *= 100).await;
    let mut writers = join_all(["first", "second"].map(|name| JournalWriter::create(&holder, name))).await;
    join_all(writers.iter_mut().map(|writer| writer.flush_blocks(300))).await;
    assert_eq!(cluster.count_objects("packs/"), 0);
    holder.process.crash();
    // A sequence exceeds a share, a batch and a group.
    let start_host = |_| {
        cluster.start_configured_host(|config| (config.log_size_target, config.memory_limit) = (2 << 20, 128 << 10))
    };
    let hosts = join_all((0..5).map(start_host)).await;
    for writer in &writers {
        writer.assert_recovered(&hosts[0]).await;
    }
    assert!(hosts.iter().map(|host| host.get_metric("repacked_shares")).sum::<f64>() >= 2.0);
}

/// Passes every copy of every record to `edit`.
fn edit_records(cluster: &Cluster, edit: impl Fn(&mut CommitEntry, &mut [u8])) {
    for key in cluster.store.list_keys("").iter().filter(|key| keys::parse_slot_key(key).is_some()) {
        let slot = cluster.store.get_object(key).unwrap();
        let Ok((CommitHeader::Records { mut entries, ends, store_index, group_ends, mode }, offset)) =
            CommitHeader::decode(key, &slot)
        else {
            continue;
        };
        let mut records = slot[offset..].to_vec();
        let mut remaining = &mut records[..];
        for entry in &mut entries {
            let record = remaining.split_off_mut(..usize::try_from(entry.length).unwrap()).unwrap();
            edit(entry, record);
        }
        records.truncate(records.len() - CommitHeader::encode_trailer(&slot[..offset]).len());
        let header = encode_object(key, &CommitHeader::Records { entries, ends, store_index, group_ends, mode });
        let trailer = CommitHeader::encode_trailer(&header);
        cluster.store.set_object(key, Some([&header[..], &records, &trailer].concat().into()));
    }
}

async fn crash_journal_writer(cluster: &Cluster) -> JournalWriter {
    let holder = cluster.start_host().await;
    let mut writer = JournalWriter::create(&holder, "disk").await;
    for _ in 0..10 {
        writer.flush_blocks(1).await;
        sleep_seconds(1).await;
    }
    holder.process.crash();
    writer
}

#[tokio::test(start_paused = true)]
async fn copies_replace_damaged_dependencies_and_dependent_records() {
    let cluster = Cluster::default();
    let writer = crash_journal_writer(&cluster).await;
    edit_records(&cluster, |entry, record| record[12] ^= u8::from(!entry.is_copy));
    writer.assert_recovered(&cluster.start_host().await).await;
}

#[tokio::test(start_paused = true)]
async fn fsck_names_a_dependent_record_that_is_damaged_or_differs_from_its_entry() {
    for (damage, dependency_count, expected) in [(1, 3, "checksum mismatch"), (0, 1, "dependency_count is 3")] {
        let cluster = Cluster::default();
        crash_journal_writer(&cluster).await;
        edit_records(&cluster, |entry, record| {
            if entry.id.generation == 4 {
                record[record.len() - 9] ^= damage;
                entry.dependency_count = dependency_count;
            }
        });
        let problems = cluster.start_host().await.check_disks().await.problems;
        assert!(problems.len() == 1 && problems[0].contains(expected), "problems={problems:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_fails_if_an_intact_record_lacks_its_dependencies() {
    let cluster = Cluster::default();
    let writer = crash_journal_writer(&cluster).await;
    edit_records(&cluster, |entry, _| entry.dependency_count = 0);
    let recoverer = cluster.start_configured_host(|config| config.memory_limit = 128 << 10).await;
    assert!(recoverer.engine.wake_disk(writer.disk.name(), WakeMode::Force).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn window_of_an_idle_disk_expires() {
    let host = Cluster::default().start_configured_host(|config| config.memory_limit = 2 << 20).await;
    let [mut idle, mut busy] = [JournalWriter::create(&host, "idle").await, JournalWriter::create(&host, "busy").await];
    idle.flush_blocks(3).await;
    busy.flush_blocks(70).await;
    sleep_seconds(1).await;
    let expected = host.get_metric("dependent_flush_records");
    idle.flush_blocks(3).await;
    assert_eq!(host.get_metric("dependent_flush_records"), expected);
}
