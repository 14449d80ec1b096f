//! Collectors whose view of a chain of purged ancestors is stale, or belongs to another attachment.

use std::time::Duration;

use wakedisk_engine::GcOptions;
use wakedisk_format::Head;
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, Gate, Host, Image, parse_name, sleep_seconds};
use crate::stored_objects::read_head;

/// Creates the forks `base`, `second`, `third` and `live`. The only run of `live` is in a pack of `second`, and names
/// the packs of `base`, of which the first has no index page and therefore needs no erasure.
async fn create_fork_chain(cluster: &Cluster) -> (Host, Image) {
    let host = cluster.start_configured_host(|config| {
        (config.gc.is_enabled, config.inline_limit) = (false, config.pack_size - 1);
    });
    let host = host.await;
    let mut image = host.create_filled_disk("base", 600).await;
    for (name, parent) in [("second", "base"), ("third", "second"), ("live", "third")] {
        host.create_snapshot(parent, "forked").await;
        host.create_fork(name, parent, "forked").await;
        if name == "second" {
            image = host.update_disk(name, &image, 1024..1124).await;
        }
    }
    let runs = read_head(cluster, "live").manifest.runs;
    assert!(runs.len() == 1 && runs[0].directory.pack.disk_id == read_head(cluster, "second").id);
    (host, image)
}

/// Purges the ancestors of `live`, which has overwritten the blocks of `second`, until a shortcut skips that disk.
async fn purge_ancestors(cluster: &Cluster, host: &Host) {
    for name in ["base", "second", "third"] {
        host.delete_disk(name).await;
    }
    host.collect_garbage().await;
    assert!(read_head(cluster, "third").shortcut.is_some());
}

#[tokio::test(start_paused = true)]
async fn collector_with_a_head_older_than_a_shortcut_keeps_inherited_packs() {
    let cluster = Cluster::default();
    let (host, image) = create_fork_chain(&cluster).await;
    let collector = cluster.start_host().await;
    let parent_read = collector.hold_requests(Method::Get, "heads/third/");
    let collection = collector.run_collection(GcOptions::default());
    parent_read.wait_until_reached().await;
    sleep_seconds(1).await;
    let image = host.update_disk("live", &image, 1024..1124).await;
    purge_ancestors(&cluster, &host).await;
    parent_read.open();
    assert_eq!(collection.await.errors, [""; 0]);
    cluster.assert_content("live", &image).await;
}

#[tokio::test(start_paused = true)]
async fn holder_with_a_head_older_than_a_shortcut_keeps_inherited_packs() {
    let cluster = Cluster::default();
    let (host, mut image) = create_fork_chain(&cluster).await;
    let holder = cluster.start_collecting_host().await;
    let disk = holder.wake_disk("live").await;
    // From then on, the holder reads the parent only in a collection, after it has loaded its head.
    sleep_seconds(100).await;
    let parent_read = holder.hold_requests(Method::Get, "heads/third/");
    holder.create_snapshot("live", "trigger").await;
    holder.delete_snapshot("live", "trigger").await;
    parent_read.wait_until_reached().await;
    image.write_blocks(&disk, 1024..1124).await;
    holder.create_snapshot("live", "checkpoint").await;
    purge_ancestors(&cluster, &host).await;
    parent_read.open();
    sleep_seconds(60).await;
    holder.sleep_disk("live").await;
    cluster.assert_content("live", &image).await;
}

#[tokio::test(start_paused = true)]
async fn closing_attachment_keeps_the_packs_that_the_next_one_has_inherited() {
    let (cluster, awake_interval) = (Cluster::default(), Duration::from_millis(50));
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 64).await;
    host.create_snapshot("parent", "forked").await;
    host.create_fork("fork", "parent", "forked").await;
    // The first holder of a disk does not list its packs.
    host.update_disk("fork", &image, []).await;
    let holder = cluster.start_configured_host(|config| config.gc.awake_interval = awake_interval).await;
    [&host, &holder].iter().for_each(|host| host.connection.set_latency(1..2));
    holder.wake_disk("fork").await;
    let (listing, swap_retry) = (Gate::default(), Gate::default());
    let listing_sent = holder.inject_fault(Method::List, "packs/", 0, listing.hold_request());
    holder.create_snapshot("fork", "checkpoint").await;
    listing_sent.cancelled().await;

    // The swap of the sleep lands, but the holder does not learn that.
    let (mut first_fault, gate) = (Some(Fault::FailThenApply(Duration::ZERO)), swap_retry.clone());
    holder.connection.set_interceptor(move |request| {
        request.key.starts_with("heads/fork/").then_some(())?;
        match first_fault {
            Some(_) => first_fault.take_if(|_| request.method == Method::Put),
            None => Some(gate.hold_request()),
        }
    });
    let name = parse_name("fork");
    let wake_again = async {
        swap_retry.wait_until_reached().await;
        host.delete_disk("parent").await;
        host.collect_garbage().await;
        host.engine.soft_delete_disk(&name).await.unwrap();
        host.engine.undelete_disk(&name, None, &parse_name("renamed")).await.unwrap();
        holder.wake_disk("renamed").await;
        tokio::time::sleep(5 * awake_interval).await;
        listing.open();
        tokio::time::sleep(5 * awake_interval).await;
        swap_retry.open();
    };
    drop(tokio::join!(holder.engine.sleep_disk(&name), wake_again));
    holder.sleep_disk("renamed").await;
    cluster.assert_content("renamed", &image).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_a_late_upload_to_an_ancestor_that_a_shortcut_skips() {
    let cluster = Cluster::default();
    let (host, image) = create_fork_chain(&cluster).await;
    let late_key = format!("packs/{}/{:016x}-{:016x}", read_head(&cluster, "second").id, 2, u64::MAX);
    let image = host.update_disk("live", &image, 1024..1124).await;
    purge_ancestors(&cluster, &host).await;
    cluster.store.set_object(&late_key, Some("late".into()));
    host.collect_garbage().await;
    assert_eq!(cluster.store.get_object(&late_key), None);
    cluster.assert_content("live", &image).await;
}

/// Release 0.3.0 could write such a shortcut.
#[tokio::test(start_paused = true)]
async fn keeps_the_referenced_packs_of_an_ancestor_that_a_shortcut_skips() {
    let cluster = Cluster::default();
    let (host, image) = create_fork_chain(&cluster).await;
    for name in ["base", "second", "third"] {
        host.delete_disk(name).await;
    }
    // GC copies no data of a disk that is awake.
    let disk = host.wake_disk("live").await;
    host.collect_garbage().await;
    let (key, shortcut) = ("heads/third/00000000", read_head(&cluster, "second").parent);
    cluster.store.set_object(key, Some(Head { shortcut, ..read_head(&cluster, "third") }.encode(key)));
    host.collect_garbage().await;
    assert!(cluster.count_objects(&format!("packs/{}/", read_head(&cluster, "second").id)) > 0);
    image.assert_equal(&disk).await;
}

#[tokio::test(start_paused = true)]
async fn keeps_a_chain_whose_last_successor_is_purged_but_has_forks() {
    let cluster = Cluster::default();
    let (host, image) = create_fork_chain(&cluster).await;
    host.create_snapshot("live", "forked").await;
    for name in ["left", "right"] {
        host.create_fork(name, "live", "forked").await;
    }
    for name in ["base", "second", "third", "live"] {
        host.delete_disk(name).await;
        host.collect_garbage().await;
    }
    host.collect_garbage().await;
    cluster.assert_content("left", &image).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_the_pin_of_a_live_fork_that_a_late_put_creates_on_a_final_tombstone() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    let image = host.create_filled_disk("parent", 4).await;
    host.create_snapshot("parent", "base").await;
    host.create_fork("fork", "parent", "base").await;
    let image = host.update_disk("fork", &image, 0..4).await;
    let pin_key = cluster.store.list_keys("pins/").remove(0);
    let pin = cluster.store.get_object(&pin_key);
    host.delete_disk("parent").await;
    for _ in 0..2 {
        host.collect_garbage().await;
    }
    assert!(read_head(&cluster, "parent").is_final_tombstone());
    cluster.store.set_object(&pin_key, pin);
    host.collect_garbage().await;
    assert_eq!(["pins/", "references/"].map(|prefix| cluster.count_objects(prefix)), [0, 0]);
    cluster.assert_content("fork", &image).await;
}
