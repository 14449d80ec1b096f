//! Divides the disks of a log on servers into groups whose records are read as one batch, so that each disk takes one pack,
//! and the first groups are released while the others are read. See `journal/recovery-requests.md`.

use super::Recoverer;
use super::repack::{LoggedRecord, SlotSpans, get_max_batch_size};

/// The servers pass over their journals once for each group. The last group takes all disks that remain.
const MAX_GROUP_COUNT: usize = 5;

pub(super) struct DiskGroup<T> {
    pub disks: Vec<T>,
    /// How many bytes of its records on servers the recoverer repacks without peers.
    pub retained_size: u64,
}

/// `list_records` returns the records that a disk needs, in order. Each group would read every slot in a bucket, so a log that
/// is mostly there stays one group.
pub(super) fn split_into_groups<T>(
    recoverer: &Recoverer,
    mut disks: Vec<T>,
    list_records: impl for<'a> Fn(&'a T) -> Vec<&'a LoggedRecord>,
) -> Vec<DiskGroup<T>> {
    let (server_count, total_count) =
        disks.iter().flat_map(&list_records).fold((0, 0), |(server_count, count), record| {
            (server_count + usize::from(record.location.is_on_servers()), count + 1)
        });
    let retained_size = recoverer.config.log_size_target;
    if 2 * server_count <= total_count {
        return vec![DiskGroup { disks, retained_size }];
    }
    // Only the first group then needs the oldest part of the journals.
    disks.sort_by_cached_key(|disk| {
        list_records(disk).first().map(|record| (record.location.source, record.location.slot))
    });
    let (mut groups, mut spans) = (vec![DiskGroup { disks: Vec::new(), retained_size }], SlotSpans::default());
    for disk in disks {
        let (records, previous_size) = (list_records(&disk), spans.byte_count);
        spans.add_records(&records);
        if previous_size > 0 && spans.byte_count > get_max_batch_size(recoverer) && groups.len() < MAX_GROUP_COUNT {
            let retained_size = groups[groups.len() - 1].retained_size.saturating_sub(previous_size);
            groups.push(DiskGroup { disks: Vec::new(), retained_size });
            spans = SlotSpans::default();
            spans.add_records(&records);
        }
        groups.last_mut().expect("groups is not empty").disks.push(disk);
    }
    groups
}
