//! Soft deletion, undeletion, purges and expiry.

use wakedisk_block::BlockDevice;
use wakedisk_engine::{Creation, EngineError, GcConfig, WakeMode};
use wakedisk_format::Head;
use wakedisk_store::Method;

use crate::fixture::{Cluster, DISK_SIZE, Gate, Host, Image, parse_name, sleep_seconds};
use crate::rules::script::create_unfinalized_cluster;

const HOUR_SECONDS: u64 = 3600;

/// Returns a cluster whose undeletes reserve their destination, and one whose undeletes claim it.
fn create_clusters() -> [Cluster; 2] {
    [Cluster::default(), create_unfinalized_cluster()]
}

async fn soft_delete_disk(host: &Host, name: &str) {
    host.engine.soft_delete_disk(&parse_name(name)).await.unwrap();
}

async fn undelete_disk(host: &Host, name: &str, new_name: &str) -> Result<Creation, EngineError> {
    host.engine.undelete_disk(&parse_name(name), None, &parse_name(new_name)).await
}

async fn count_deleted_disks(host: &Host) -> usize {
    host.engine.catalog.list_deleted_disks(None).await.unwrap().disks.len()
}

/// Returns two hosts, and the content of the soft-deleted disk `disk`.
async fn create_deleted_disk(cluster: &Cluster) -> (Host, Host, Image) {
    let (host, other) = (cluster.start_host().await, cluster.start_host().await);
    let image = host.create_filled_disk("disk", 10).await;
    soft_delete_disk(&host, "disk").await;
    (host, other, image)
}

/// Undeletes `disk` as `new`, and runs `interference` just before the first request with `method` under `prefix`.
async fn interrupt_undelete(
    host: &Host,
    method: Method,
    prefix: &str,
    interference: impl Future<Output = ()>,
) -> Result<Creation, EngineError> {
    let gate = host.hold_requests(method, prefix);
    let interfere = async {
        gate.wait_until_reached().await;
        interference.await;
        gate.open();
    };
    futures::join!(undelete_disk(host, "disk", "new"), interfere).0
}

#[tokio::test(start_paused = true)]
async fn keeps_snapshots_ancestors_and_forks_across_an_undelete() {
    for cluster in create_clusters() {
        let host = cluster.start_configured_host(|config| config.index.page_snapshot_count = 1).await;
        let base = host.create_filled_disk("base", 20).await;
        host.create_snapshot("base", "snapshot").await;
        host.create_fork("disk", "base", "snapshot").await;
        let first = host.update_disk("disk", &base, 0..10).await;
        host.create_snapshot("disk", "first").await;
        host.create_fork("child", "disk", "first").await;
        let second = host.update_disk("disk", &first, 0..15).await;
        soft_delete_disk(&host, "disk").await;
        host.delete_disk("base").await;
        host.collect_garbage().await;
        assert_eq!(host.check_disks().await.disk_count, 1);
        assert!(matches!(
            host.engine.wake_disk(&parse_name("disk"), WakeMode::Force).await,
            Err(EngineError::NotFound(_))
        ));

        assert!(!undelete_disk(&host, "disk", "new").await.unwrap().already_existed);
        assert!(undelete_disk(&host, "disk", "new").await.unwrap().already_existed);
        assert!(matches!(undelete_disk(&host, "disk", "disk").await, Err(EngineError::NotFound(_))));
        host.collect_garbage().await;
        host.create_fork("child", "new", "first").await;
        host.create_fork("late-child", "new", "first").await;
        assert_eq!(host.check_disks().await.disk_count, 3);
        for (name, expected) in [("new", &second), ("late-child", &first), ("child", &first)] {
            cluster.assert_content(name, expected).await;
            soft_delete_disk(&host, name).await;
            host.engine.purge_disk(&parse_name(name), None).await.unwrap();
            host.collect_garbage().await;
            host.check_disks().await;
        }
        host.collect_garbage().await;
        cluster.assert_no_data();
        assert_eq!(cluster.count_objects("snapshots/"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn distinguishes_the_deleted_disks_of_a_reused_name() {
    let cluster = Cluster::default();
    let ((host, _, first), name) = (create_deleted_disk(&cluster).await, parse_name("disk"));
    let mut images = vec![first];
    for _ in 0..2 {
        images.push(host.create_filled_disk("disk", 10).await);
        soft_delete_disk(&host, "disk").await;
    }
    let live = host.create_filled_disk("disk", 10).await;
    let deleted = host.engine.catalog.list_deleted_disks(None).await.unwrap().disks;
    assert!(matches!(undelete_disk(&host, "disk", "disk").await, Err(EngineError::AlreadyExists(_))));
    host.engine.purge_disk(&name, Some(deleted[1].id)).await.unwrap();
    cluster.assert_content("disk", &live).await;
    host.engine.purge_disk(&name, None).await.unwrap();
    assert!(matches!(host.engine.purge_disk(&name, None).await, Err(EngineError::NotFound(_))));
    host.collect_garbage().await;

    host.engine.undelete_disk(&name, Some(deleted[0].id), &parse_name("first")).await.unwrap();
    host.engine.undelete_disk(&name, Some(deleted[2].id), &name).await.unwrap();
    cluster.assert_content("first", &images[0]).await;
    cluster.assert_content("disk", &images[2]).await;
    assert_eq!(count_deleted_disks(&host).await, 0);
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_racing_undeletes_succeeds() {
    for cluster in create_clusters() {
        let (host, other, image) = create_deleted_disk(&cluster).await;
        let undelete = async { drop(undelete_disk(&other, "disk", "winner").await.unwrap()) };
        assert!(matches!(
            interrupt_undelete(&host, Method::Put, "heads/", undelete).await,
            Err(EngineError::NotFound(_))
        ));
        assert_eq!(host.engine.catalog.list_disks(None, 10).await.unwrap().disks.len(), 1);
        cluster.assert_content("winner", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn undeletes_a_disk_that_has_had_the_destination_name_meanwhile() {
    for cluster in create_clusters() {
        let (host, other, image) = create_deleted_disk(&cluster).await;
        let move_twice = async {
            for (name, new_name) in [("disk", "new"), ("new", "disk")] {
                undelete_disk(&other, name, new_name).await.unwrap();
                soft_delete_disk(&other, new_name).await;
            }
        };
        interrupt_undelete(&host, Method::List, "heads/disk/", move_twice).await.unwrap();
        cluster.assert_content("new", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn retains_a_disk_whose_destination_is_taken_by_a_create() {
    for cluster in create_clusters() {
        let (host, other, image) = create_deleted_disk(&cluster).await;
        let create = async { drop(other.engine.create_disk(&parse_name("new"), DISK_SIZE).await.unwrap()) };
        let result = interrupt_undelete(&host, Method::Put, "heads/new/", create).await;
        assert!(matches!(result, Err(EngineError::AlreadyExists(_))));
        undelete_disk(&host, "disk", "disk").await.unwrap();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn purge_and_expiry_fence_a_stalled_undelete() {
    for is_expiry in [false, true] {
        for cluster in create_clusters() {
            let configure = |config: &mut wakedisk_engine::EngineConfig| {
                (config.gc.delete_retention, config.gc.grace_period) =
                    (std::time::Duration::from_secs(1), Default::default());
            };
            let (host, other) = (cluster.start_host().await, cluster.start_configured_host(configure).await);
            other.create_filled_disk("disk", 10).await;
            soft_delete_disk(&other, "disk").await;
            let purge = async {
                if !is_expiry {
                    other.engine.purge_disk(&parse_name("disk"), None).await.unwrap();
                }
                for _ in 0..3 {
                    other.collect_garbage().await;
                    sleep_seconds(1).await;
                }
                cluster.assert_no_data();
            };
            assert!(matches!(
                interrupt_undelete(&host, Method::Put, "heads/new/", purge).await,
                Err(EngineError::NotFound(_))
            ));
            assert_eq!(host.engine.catalog.list_disks(None, 10).await.unwrap().disks, []);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retry_completes_an_undelete_that_stalled_before_its_destination() {
    for cluster in create_clusters() {
        let (host, other, image) = create_deleted_disk(&cluster).await;
        let retry = async { drop(undelete_disk(&other, "disk", "new").await.unwrap()) };
        interrupt_undelete(&host, Method::Put, "heads/new/", retry).await.unwrap();
        cluster.assert_content("new", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_undelete_succeeds_if_its_disk_has_been_undeleted_and_deleted_again() {
    for cluster in create_clusters() {
        let (host, other, _) = create_deleted_disk(&cluster).await;
        let complete_and_delete = async {
            undelete_disk(&other, "disk", "new").await.unwrap();
            soft_delete_disk(&other, "new").await;
        };
        let creation = interrupt_undelete(&host, Method::Put, "heads/new/", complete_and_delete).await.unwrap();
        assert_eq!(creation.disk.name, parse_name("new"));
        assert_eq!(count_deleted_disks(&host).await, 1, "the undelete was applied twice");
    }
}

#[tokio::test(start_paused = true)]
async fn previous_head_of_an_undeleted_disk_neither_confirms_a_fork_nor_is_purged() {
    let cluster = create_unfinalized_cluster();
    let (host, undeleter, forker) =
        (cluster.start_host().await, cluster.start_host().await, cluster.start_host().await);
    let [name, snapshot_name, fork_name] = ["disk", "snapshot", "fork"].map(parse_name);
    let image = host.create_filled_disk("disk", 10).await;
    host.create_snapshot("disk", "snapshot").await;
    let image = host.update_disk("disk", &image, 0..10).await;
    let pin_gate = forker.hold_requests(Method::Put, "pins/");
    let destination_gate = undeleter.hold_requests(Method::Put, "heads/new/");
    let undelete = async {
        pin_gate.wait_until_reached().await;
        soft_delete_disk(&host, "disk").await;
        undelete_disk(&undeleter, "disk", "new").await
    };
    let drop_snapshot = async {
        destination_gate.wait_until_reached().await;
        let source_gate = undeleter.hold_requests(Method::Put, "heads/disk/");
        destination_gate.open();
        source_gate.wait_until_reached().await;
        host.delete_snapshot("new", "snapshot").await;
        assert_eq!(count_deleted_disks(&host).await, 0);
        pin_gate.open();
        source_gate
    };
    let fork = async {
        let (result, source_gate) =
            futures::join!(forker.engine.create_fork(&fork_name, &name, &snapshot_name), drop_snapshot);
        assert!(matches!(result, Err(EngineError::NotFound(_))));
        assert!(matches!(host.engine.purge_disk(&name, None).await, Err(EngineError::NotFound(_))));
        source_gate.open();
    };
    futures::join!(undelete, fork).0.unwrap();
    host.collect_garbage().await;
    cluster.assert_content("new", &image).await;
}

#[tokio::test(start_paused = true)]
async fn purges_after_a_day_despite_a_wrong_clock_two_collectors_and_restarts() {
    let cluster = Cluster::default();
    let start_host = || {
        cluster.start_configured_host(|config| {
            config.heartbeat_interval = std::time::Duration::from_secs(600);
            config.failure_timeout = 10 * config.heartbeat_interval;
        })
    };
    let mut hosts = [start_host().await, start_host().await];
    hosts[0].create_filled_disk("disk", 10).await;
    soft_delete_disk(&hosts[0], "disk").await;
    let key = "heads/disk/00000000";
    let head = Head::decode(key, &cluster.store.get_object(key).unwrap()).unwrap();
    cluster.store.set_object(key, Some(Head { deleted_at: 1, ..head }.encode(key)));
    let started_at = tokio::time::Instant::now();
    for pass_index in 1.. {
        for host in &hosts {
            host.collect_garbage().await;
        }
        if count_deleted_disks(&hosts[0]).await == 0 {
            break;
        }
        assert!(started_at.elapsed().as_secs() < 28 * HOUR_SECONDS);
        if pass_index % 100 == 0 {
            hosts.iter().for_each(|host| host.process.crash());
            hosts = [start_host().await, start_host().await];
        }
        sleep_seconds(300).await;
    }
    assert!(started_at.elapsed().as_secs() >= 24 * HOUR_SECONDS);
    cluster.assert_no_data();
}

#[tokio::test(start_paused = true)]
async fn holder_that_was_taken_over_wakes_its_disk_under_a_new_name() {
    let cluster = Cluster::default();
    let (holder, other) = (cluster.start_host().await, cluster.start_host().await);
    let (disk, mut image) = (holder.create_awake_disk("disk").await, Image::default());
    image.write_blocks(&disk, 0..10).await;
    disk.flush().await.unwrap();
    let gate = holder.hold_requests(Method::Put, "logs/");
    holder.pause_for_takeover().await;
    sleep_seconds(60).await;
    soft_delete_disk(&other, "disk").await;
    undelete_disk(&other, "disk", "new").await.unwrap();
    let wake = async {
        let undeleted = holder.wake_disk("new").await;
        assert_eq!(holder.engine.get_open_disks().len(), 1);
        undeleted
    };
    let (undeleted, ()) = futures::join!(wake, async {
        sleep_seconds(5).await;
        gate.open();
    });
    assert!(disk.flush().await.is_err());
    image.write_blocks(&undeleted, 5..15).await;
    undeleted.flush().await.unwrap();
    holder.process.crash();
    cluster.assert_content("new", &image).await;
}

/// Once `gate` is reached, moves `disk` to `new` and deletes `deleted_snapshots` of it. Then opens `gate`.
async fn move_disk_at_gate(host: &Host, gate: Gate, deleted_snapshots: &[&str]) {
    gate.wait_until_reached().await;
    soft_delete_disk(host, "disk").await;
    undelete_disk(host, "disk", "new").await.unwrap();
    for name in deleted_snapshots {
        host.delete_snapshot("new", name).await;
    }
    host.collect_garbage().await;
    gate.open();
}

#[tokio::test(start_paused = true)]
async fn snapshot_deletion_that_an_undelete_preempts_fails() {
    let cluster = Cluster::default();
    let (host, other) = (cluster.start_host().await, cluster.start_host().await);
    host.create_filled_disk("disk", 10).await;
    host.create_snapshot("disk", "snapshot").await;
    let (name, snapshot_name) = (parse_name("disk"), parse_name("snapshot"));
    let move_disk = move_disk_at_gate(&other, host.hold_requests(Method::Put, "heads/disk/"), &[]);
    let (result, ()) = futures::join!(host.engine.delete_snapshot(&name, &snapshot_name), move_disk);
    assert_eq!(other.engine.list_snapshots(&parse_name("new")).await.unwrap().len(), 1);
    assert!(matches!(result, Err(EngineError::NotFound(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_of_snapshot_pages_that_an_undelete_preempts_report_no_empty_disk() {
    let cluster = Cluster::default();
    let (host, name) = (cluster.start_host().await, parse_name("disk"));
    let other = cluster.start_configured_host(|config| config.index.page_snapshot_count = 1).await;
    other.create_filled_disk("disk", 10).await;
    other.create_snapshot("disk", "first").await;
    other.create_snapshot("disk", "second").await;
    let move_disk = move_disk_at_gate(&other, host.hold_requests(Method::Get, "snapshots/"), &["first"]);
    let (snapshots, usage, ()) =
        futures::join!(host.engine.list_snapshots(&name), host.engine.get_disk_usage(&name), move_disk);
    let results = (snapshots, usage);
    assert!(matches!(results, (Err(EngineError::NotFound(_)), Err(EngineError::NotFound(_)))), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn collection_does_not_report_the_absent_destination_of_an_undelete_as_damage() {
    for cluster in create_clusters() {
        let host = cluster.start_host().await;
        let gc = GcConfig { is_enabled: false, ..GcConfig::default() };
        let collector = cluster.start_configured_host(|config| config.gc = gc).await;
        let image = host.create_filled_disk("disk", 10).await;
        host.create_snapshot("disk", "snapshot").await;
        host.create_fork("fork", "disk", "snapshot").await;
        // Finalizing the fork makes the collection visit its parent again, and follow the parent's destination.
        host.delete_disk("fork").await;
        soft_delete_disk(&host, "disk").await;
        let collect = async { drop(collector.collect_garbage().await) };
        interrupt_undelete(&host, Method::Put, "heads/new/", collect).await.unwrap();
        cluster.assert_content("new", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn undelete_by_name_never_returns_a_disk_older_than_the_last_deleted_one() {
    for (cluster, is_purged) in
        [false, true].into_iter().flat_map(|is_purged| create_clusters().map(|cluster| (cluster, is_purged)))
    {
        let (host, ..) = create_deleted_disk(&cluster).await;
        host.create_filled_disk("disk", 1).await;
        soft_delete_disk(&host, "disk").await;
        undelete_disk(&host, "disk", "rescue").await.unwrap();
        if is_purged {
            host.engine.purge_disk(&parse_name("rescue"), None).await.unwrap();
        }
        let new_name = if is_purged { "rescue" } else { "disk" };
        assert!(matches!(undelete_disk(&host, "disk", new_name).await, Err(EngineError::NotFound(_))));

        host.create_filled_disk("disk", 1).await;
        host.engine.purge_disk(&parse_name("disk"), None).await.unwrap();
        assert!(matches!(undelete_disk(&host, "disk", "disk").await, Err(EngineError::NotFound(_))));
        assert_eq!(count_deleted_disks(&host).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn purge_of_an_import_keeps_the_deleted_disks_of_its_name() {
    for is_import_collected in [false, true] {
        let (cluster, name) = (Cluster::default(), parse_name("disk"));
        let (host, ..) = create_deleted_disk(&cluster).await;
        let image = host.create_filled_disk("disk", 1).await;
        soft_delete_disk(&host, "disk").await;
        let import = host.engine.begin_import(&name, DISK_SIZE).await.unwrap();
        if is_import_collected {
            import.cancel().await.unwrap();
            host.collect_garbage().await;
        }
        assert_eq!(host.engine.purge_disk(&name, None).await.is_ok(), !is_import_collected);
        assert_eq!(count_deleted_disks(&host).await, 2);
        host.collect_garbage().await;
        assert!(matches!(host.engine.purge_disk(&name, None).await, Err(EngineError::NotFound(_))));
        assert_eq!(count_deleted_disks(&host).await, 2, "the repeated purge reached an older disk");
        undelete_disk(&host, "disk", "disk").await.unwrap();
        cluster.assert_content("disk", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_undelete_succeeds_if_its_result_has_been_moved_or_purged() {
    for is_purged in [false, true] {
        for cluster in create_clusters() {
            let (host, other, _) = create_deleted_disk(&cluster).await;
            let mut expected = None;
            let complete_and_remove = async {
                expected = Some(undelete_disk(&other, "disk", "new").await.unwrap());
                soft_delete_disk(&other, "new").await;
                if is_purged {
                    other.engine.purge_disk(&parse_name("new"), None).await.unwrap();
                } else {
                    undelete_disk(&other, "new", "third").await.unwrap();
                }
            };
            let result = interrupt_undelete(&host, Method::Put, "heads/new/", complete_and_remove).await;
            assert_eq!(result, Ok(expected.unwrap()), "is_purged={is_purged}");
            assert_eq!(host.engine.catalog.list_disks(None, 10).await.unwrap().disks.len(), usize::from(!is_purged));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn purge_by_id_keeps_another_disk_that_has_taken_the_key_of_a_lost_head() {
    const HEAD_KEY: &str = "heads/disk/00000000";
    let cluster = Cluster::default();
    let (host, other, _) = create_deleted_disk(&cluster).await;
    let disk_id = Head::decode(HEAD_KEY, &cluster.store.get_object(HEAD_KEY).unwrap()).unwrap().id;
    let (swap, name) = (host.hold_requests(Method::Put, HEAD_KEY), parse_name("disk"));
    let replace_head = async {
        swap.wait_until_reached().await;
        cluster.store.set_object(HEAD_KEY, None);
        cluster.remove_index_entries("disk");
        let image = other.create_filled_disk("disk", 5).await;
        soft_delete_disk(&other, "disk").await;
        swap.open();
        image
    };
    let (result, image) = tokio::join!(host.engine.purge_disk(&name, Some(disk_id)), replace_head);
    assert!(matches!(result, Err(EngineError::NotFound(_))), "result={result:?}");
    undelete_disk(&other, "disk", "disk").await.unwrap();
    image.assert_equal(&*other.wake_disk("disk").await).await;
}

#[tokio::test(start_paused = true)]
async fn request_by_id_does_not_accept_another_disk_at_the_key_of_a_lost_head() {
    const HEAD_KEY: &str = "heads/disk/00000000";
    for is_purge in [false, true] {
        let cluster = create_unfinalized_cluster();
        let (host, other, _) = create_deleted_disk(&cluster).await;
        let disk_id = Head::decode(HEAD_KEY, &cluster.store.get_object(HEAD_KEY).unwrap()).unwrap().id;
        let (swap, name) = (host.hold_requests(Method::Put, HEAD_KEY), parse_name("disk"));
        let replace_head = async {
            swap.wait_until_reached().await;
            cluster.store.set_object(HEAD_KEY, None);
            cluster.remove_index_entries("disk");
            other.create_filled_disk("disk", 5).await;
            match is_purge {
                true => other.engine.purge_disk(&name, None).await.unwrap(),
                false => soft_delete_disk(&other, "disk").await,
            }
            swap.open();
        };
        let send_request = async {
            match is_purge {
                true => host.engine.purge_disk(&name, Some(disk_id)).await,
                false => host.engine.undelete_disk(&name, Some(disk_id), &name).await.map(drop),
            }
        };
        let (result, ()) = tokio::join!(send_request, replace_head);
        assert!(matches!(result, Err(EngineError::NotFound(_))), "is_purge={is_purge} result={result:?}");
        assert_eq!(count_deleted_disks(&other).await, usize::from(!is_purge), "is_purge={is_purge}");
    }
}
