//! Labels, last holders, forks of the current content and expiring snapshots.

use std::time::Duration;

use wakedisk_block::BlockDevice;
use wakedisk_engine::{
    DiskFilter, DiskInfo, EngineError, ForkSpecification, GcConfig, Labels, ReleaseReason, WakeMode,
};

use crate::fixture::{Cluster, DISK_SIZE, Host, Image, parse_name, sleep_seconds};

async fn get_info(host: &Host, name: &str) -> DiskInfo {
    host.engine.get_disk_info(&parse_name(name)).await.unwrap()
}

async fn update_label(host: &Host, key: &str, value: Option<&str>) -> Result<DiskInfo, EngineError> {
    host.engine.update_labels(&parse_name("disk"), [(key.to_owned(), value.map(String::from))].into()).await
}

async fn list_snapshot_names(host: &Host, name: &str) -> Vec<String> {
    let snapshots = host.engine.list_snapshots(&parse_name(name)).await.unwrap();
    snapshots.iter().map(|snapshot| snapshot.name.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn labelling_an_awake_disk_publishes_no_unflushed_write() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("disk", 1).await;
    update_label(&host, "removed", Some("")).await.unwrap();
    Image::default().write_blocks(&*host.wake_disk("disk").await, [1]).await;
    update_label(&host, "owner", Some("é, =")).await.unwrap();
    update_label(&host, "removed", None).await.unwrap();
    for (key, value) in [("", ""), ("a b", ""), (&*"k".repeat(64), ""), ("key", "\n"), ("key", &*"v".repeat(129))] {
        assert!(matches!(update_label(&host, key, Some(value)).await, Err(EngineError::InvalidArgument(_))), "{key:?}");
    }
    let expected = Labels::from([("owner".to_owned(), "é, =".to_owned())]);
    assert_eq!(get_info(&host, "disk").await.details.labels, expected);

    host.process.crash();
    let other = cluster.start_host().await;
    let disk = other.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await.unwrap();
    assert_eq!(disk.read(4096, 4096).await.unwrap(), image.get_block(1));
    assert_eq!(get_info(&other, "disk").await.details.labels, expected);
}

#[tokio::test(start_paused = true)]
async fn last_holder_tells_a_sleep_from_a_takeover() {
    let cluster = Cluster::default();
    let (host, other) = (cluster.start_host().await, cluster.start_host().await);
    let get_release =
        async |name| get_info(&other, name).await.details.last_holder.map(|last| (last.attachment_id, last.reason));
    let mut expected = Vec::new();
    for name in ["slept", "suspended", "idle", "written"] {
        let disk = host.create_awake_disk(name).await;
        assert_eq!(get_release(name).await, None);
        let reason = match name {
            "slept" => host.engine.sleep_disk(disk.name()).await.map(|_| ReleaseReason::Sleep).unwrap(),
            "suspended" => host.engine.suspend_disk(disk.name()).await.map(|_| ReleaseReason::Suspension).unwrap(),
            _ => ReleaseReason::Takeover,
        };
        if name == "written" {
            Image::default().write_blocks(&disk, [0]).await;
            disk.flush().await.unwrap();
        }
        expected.push((name, Some((disk.attachment_id(), reason))));
    }
    host.process.crash();
    sleep_seconds(60).await;
    // Recovery leaves the head of the idle disk as it is, and the wake replaces its holder in one swap.
    for (name, expected) in expected {
        assert_eq!(get_release(name).await, expected, "{name}");
        other.engine.wake_disk(&parse_name(name), WakeMode::Force).await.unwrap();
        assert_eq!(get_release(name).await, expected, "{name} after its wake");
    }

    let max_age = Duration::from_secs(3600);
    cluster.start_host().await.engine.shut_down().await.unwrap();
    let takeovers = other.engine.list_takeovers(max_age).await.unwrap();
    assert!(matches!(&takeovers[..], [takeover] if takeover.is_complete), "{takeovers:?}");
    assert_eq!(other.engine.list_takeovers(Duration::from_secs(10)).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn filtered_pages_list_every_match_once() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let names: Vec<_> = (0..4500).map(|index| parse_name(&format!("disk-{index:04}"))).collect();
    futures::future::join_all(names.iter().map(|name| host.engine.create_disk(name, DISK_SIZE))).await;
    let predicate = |info: &DiskInfo| info.name.as_str().ends_with("999") || info.name.as_str().ends_with("000");
    for (name_prefix, limit, expected_count) in [("", 1000, 9), ("", 1, 9), ("disk-1", 1000, 2), ("disk-5", 1, 0)] {
        let (mut listed, mut after) = (Vec::new(), None);
        loop {
            let filter = DiskFilter { name_prefix, predicate: Some(&predicate), ..DiskFilter::default() };
            let page = host.engine.catalog.find_disks(filter, after.as_ref(), limit).await.unwrap();
            listed.extend(page.disks.into_iter().map(|info| info.name));
            after = page.next_after;
            if after.is_none() {
                break;
            }
        }
        assert!(listed.len() == expected_count && listed.is_sorted_by(|left, right| left < right), "{listed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn fork_of_the_current_content_has_unflushed_writes_and_leaves_no_snapshot() {
    let cluster = Cluster::default();
    let (host, name, fork) = (cluster.start_host().await, parse_name("disk"), parse_name("fork"));
    let (disk, mut image) = (host.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, 0..32).await;
    for already_existed in [false, true] {
        let creation = host.engine.fork_disk(ForkSpecification::new(&fork, &name, None)).await.unwrap();
        assert_eq!(creation.already_existed, already_existed);
        image.clone().write_blocks(&disk, 0..32).await;
    }
    let result = host.engine.fork_disk(ForkSpecification::new(&name, &name, None)).await;
    assert!(matches!(result, Err(EngineError::AlreadyExists(_))));
    assert_eq!(list_snapshot_names(&host, "disk").await, [""; 0]);
    host.sleep_disk("disk").await;
    host.collect_garbage().await;
    cluster.assert_content("fork", &image).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_wall_clock_does_not_shorten_the_lifetime_of_a_snapshot() {
    const OFFSET_SECONDS: i64 = 40 * 86_400;
    let lifetime = 8 * GcConfig::default().pass_interval;
    for (is_awake, is_ahead) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let host = cluster.start_collecting_host().await;
        host.create_filled_disk("disk", 1).await;
        if is_awake {
            host.wake_disk("disk").await;
        }
        host.process.set_wall_clock_offset(if is_ahead { 0 } else { -OFFSET_SECONDS });
        host.engine.create_expiring_snapshot(&name, &parse_name("weekly"), Some(lifetime)).await.unwrap();
        host.process.set_wall_clock_offset(if is_ahead { OFFSET_SECONDS } else { 0 });
        host.collect_garbage().await;
        for (duration, expected_count) in [(lifetime * 7 / 8, 1), (lifetime * 3 / 8, 0)] {
            tokio::time::sleep(duration).await;
            let count = list_snapshot_names(&host, "disk").await.len();
            assert_eq!(count, expected_count, "is_awake={is_awake} is_ahead={is_ahead}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn due_snapshot_without_a_time_on_the_clock_expires_a_lifetime_later_despite_restarts() {
    let (cluster, name, key) = (Cluster::default(), parse_name("disk"), "heads/disk/00000000");
    let (mut host, lifetime) = (cluster.start_collecting_host().await, 8 * GcConfig::default().pass_interval);
    host.create_filled_disk("disk", 1).await;
    host.engine.create_expiring_snapshot(&name, &parse_name("weekly"), Some(lifetime)).await.unwrap();
    let mut head = wakedisk_format::Head::decode(key, &cluster.store.get_object(key).unwrap()).unwrap();
    let snapshot = &mut head.snapshots[0];
    (snapshot.created_at, snapshot.expires_at, snapshot.expiry_clock_id) = (0, Some(lifetime.as_secs()), None);
    cluster.store.set_object(key, Some(head.encode(key)));
    for expected_count in [1, 1, 1, 0] {
        host.process.crash();
        host = cluster.start_collecting_host().await;
        host.collect_garbage().await;
        tokio::time::sleep(lifetime * if expected_count == 1 { 1 } else { 3 } / 4).await;
        assert_eq!(list_snapshot_names(&host, "disk").await.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn background_collection_deletes_expired_snapshots_but_not_their_forks() {
    let cluster = Cluster::default();
    let host = cluster.start_collecting_host().await;
    let lifetime = 4 * GcConfig::default().pass_interval;
    let mut images = Vec::new();
    for name in ["asleep", "awake"] {
        let image = host.create_filled_disk(name, 32).await;
        for (snapshot, lifetime) in [("short", Some(lifetime)), ("long", Some(10 * lifetime)), ("permanent", None)] {
            host.engine.create_expiring_snapshot(&parse_name(name), &parse_name(snapshot), lifetime).await.unwrap();
        }
        host.create_fork(&format!("{name}-fork"), name, "short").await;
        images.push((name, image));
    }
    host.wake_disk("awake").await;
    for expected in [&["short", "long", "permanent"][..], &["long", "permanent"]] {
        tokio::time::sleep(lifetime * 7 / 8).await;
        for name in ["asleep", "awake"] {
            assert_eq!(list_snapshot_names(&host, name).await, expected, "{name}");
        }
    }
    for (name, image) in images {
        cluster.assert_content(&format!("{name}-fork"), &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failed_change_of_labels_does_not_land_after_its_reversal() {
    let (cluster, name) = (Cluster::default(), parse_name("disk"));
    let (slow, other) = (cluster.start_host().await, cluster.start_host().await);
    other.create_filled_disk("disk", 1).await;
    let build_changes = |value: Option<&str>| [("state".to_owned(), value.map(str::to_owned))].into();
    let gate = slow.hold_requests(wakedisk_test_support::Method::Put, "heads/");
    let reverse_change = async {
        gate.wait_until_reached().await;
        other.engine.update_labels(&name, build_changes(None)).await.unwrap();
        gate.open();
    };
    let change = slow.engine.update_labels(&name, build_changes(Some("expired")));
    let request = wakedisk_engine::RequestScope::run_request(None, async {
        tokio::select! {
            result = change => panic!("result={result:?}"),
            () = gate.wait_until_reached() => {}
        }
    });
    request.await;
    reverse_change.await;
    crate::fixture::sleep_seconds(60).await;
    assert_eq!(other.engine.get_disk_info(&name).await.unwrap().details.labels, Labels::new());
}
