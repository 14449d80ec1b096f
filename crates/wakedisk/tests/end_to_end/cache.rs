//! Promise 4: the state of the local cache never changes what is read.

use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use wakedisk_bench::Guest;
use wakedisk_bench::load::{Load, LoadArgs, collect_samples};
use wakedisk_dev_cluster::Host;

use crate::fixture::*;

test_on_both_stores!(deleting_the_cache_changes_no_read, corrupting_the_cache_changes_no_read);

const DATA_BLOCK_COUNT: u64 = 4096;

/// Returns a guest on host 1 that has read 16 MiB which host 0 wrote, so that host 1 has it only in its cache.
async fn read_into_cache(fixture: &Fixture) -> Vec<Guest> {
    let guests = fixture.create_guests(1, 0).await;
    write_and_flush(&guests[0], 0, DATA_BLOCK_COUNT).await;
    fixture.take_over(&guests, 1).await
}

/// Applies `damage` to the filled cache of host 1, first while the disk is idle and then under load.
async fn verify_with_damage(fixture: &Fixture, damage: impl Fn(&Host)) {
    let guests = read_into_cache(fixture).await;
    let host = fixture.get_host(1);
    wait_until("a cache fill", async || !host.open_cache_files().is_empty()).await;
    damage(&host);
    fixture.verify_disks(&guests).await;

    let load = Load::start(&LoadArgs { working_set: 16 << 20, ..LoadArgs::default() }, &guests).unwrap();
    for _ in 0..5 {
        wait_for_flushes(&load, 5).await;
        damage(&host);
        guests[0].session.read(0, DATA_BLOCK_COUNT).await.unwrap();
    }
    collect_samples(&guests, load.stop().await).unwrap();
    fixture.verify_disks(&guests).await;
    // The sleep publishes from the host with the damaged cache.
    fixture.take_over(&guests, 0).await;
}

async fn deleting_the_cache_changes_no_read(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    verify_with_damage(&fixture, |host| {
        // Without truncation, the host would keep reading the deleted files through its descriptors.
        host.open_cache_files().iter().for_each(|file| file.set_len(0).unwrap());
        host.wipe_cache().unwrap();
    })
    .await;
}

async fn corrupting_the_cache_changes_no_read(store_kind: StoreKind) {
    let fixture = Fixture::start(store_kind, 2).await;
    verify_with_damage(&fixture, |host| {
        for file in host.open_cache_files() {
            let size = file.metadata().unwrap().len();
            (0..size).step_by(10_007).for_each(|offset| file.write_all_at(b"corrupt", offset).unwrap());
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn graceful_restart_keeps_the_cache_and_detects_damage_to_it() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (guests, host) = (read_into_cache(&fixture).await, fixture.get_host(1));
    wait_until("a cache fill", async || read_metric(host.client(), "cache_bytes").await > 4e6).await;
    host.client().sleep_disk(&guests[0].disk.name).await.unwrap();
    for is_damaged in [false, true] {
        let cached_bytes = read_metric(host.client(), "cache_bytes").await;
        assert!(host.terminate().await.unwrap().success());
        if is_damaged {
            std::fs::write(host.get_cache_directory().join("frames-01.cache"), vec![1; 100_000]).unwrap();
        }
        host.restart().await.unwrap();
        wait_until("the restore", async || read_metric(host.client(), "cache_bytes").await >= cached_bytes).await;
    }
    fixture.take_over(&guests, 1).await;
    assert!(read_metric(host.client(), "cache_corruptions_total").await > 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn crash_after_a_failed_upgrade_keeps_the_cache() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (guests, host) = (read_into_cache(&fixture).await, fixture.get_host(1));
    wait_until("a cache fill", async || read_metric(host.client(), "cache_bytes").await > 4e6).await;
    host.client().sleep_disk(&guests[0].disk.name).await.unwrap();
    // The nonce in the header of a running process is zero.
    let index_path = host.get_cache_directory().join("index.cache");
    let is_saved =
        async || std::fs::read(&index_path).is_ok_and(|bytes| bytes[..8] != [0; 8] && bytes[28..36] == [0; 8]);
    wait_until("the first header", is_saved).await;
    let flags = ["--log-store=s3://absent-0", "--log-store=s3://absent-1", "--log-store=s3://absent-2"];
    assert!(!host.spawn_successor(&flags).unwrap().wait_for_exit(TIMEOUT).await.unwrap().success());
    wait_until("the header that follows the upgrade", is_saved).await;
    host.restart().await.unwrap();
    wait_until("the restore", async || read_metric(host.client(), "cache_bytes").await > 0.0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn starts_with_a_hung_cache_and_reports_it() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    assert!(host.terminate().await.unwrap().success());
    // A lease blocks the host's `open` of the file for 45 s, or until it is closed. Without an owner it sends no SIGIO.
    let leased_file = std::fs::File::open(host.get_cache_directory().join("index.cache")).unwrap();
    for (command, argument) in [(libc::F_SETLEASE, libc::F_RDLCK), (libc::F_SETOWN, 0)] {
        // SAFETY: both commands take an integer, and the descriptor is open.
        assert_eq!(unsafe { libc::fcntl(leased_file.as_raw_fd(), command, argument) }, 0);
    }
    host.restart().await.unwrap();
    let guests = fixture.create_guests(1, 0).await;
    write_and_flush(&guests[0], 0, 512).await;
    let count_cache_errors = async || {
        let status = host.client().get_disk_status(&guests[0].disk.name).await.unwrap();
        let errors = [status.cache_error, host.client().list_hosts().await.unwrap().remove(0).error];
        errors.iter().flatten().filter(|error| error.contains("the cache device has not responded")).count()
    };
    wait_until("the reports", async || count_cache_errors().await == 2).await;
    fixture.verify_disks(&guests).await;
    drop(leased_file);
    wait_until("the end of the reports", async || count_cache_errors().await == 0).await;
}

mod privileged {
    use super::*;

    test_on_both_stores!(full_cache_filesystem_changes_no_read, starts_on_a_filesystem_without_free_inodes);

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn starts_on_a_read_only_filesystem() {
        let fixture = Fixture::start(StoreKind::DevStore, 2).await;
        let host = fixture.get_host(1);
        assert!(host.terminate().await.unwrap().success());
        let _mount = Mount::create(&[&"--types=tmpfs", &"--options=ro", &"tmpfs"], &host.get_cache_directory());
        host.restart().await.unwrap();
        fixture.verify_disks(&read_into_cache(&fixture).await).await;
    }

    async fn starts_on_a_filesystem_without_free_inodes(store_kind: StoreKind) {
        let fixture = Fixture::start(store_kind, 2).await;
        let host = fixture.get_host(1);
        assert!(host.terminate().await.unwrap().success());
        let directory = host.get_cache_directory();
        let _mount = Mount::create(&[&"--types=tmpfs", &"--options=size=32m,nr_inodes=32", &"tmpfs"], &directory);
        let paths = (0..32).map(|index| directory.join(format!("filler-{index}")));
        let fillers: Vec<_> = paths.take_while(|path| std::fs::create_dir(path).is_ok()).collect();
        host.restart().await.unwrap();
        let guests = read_into_cache(&fixture).await;
        fillers.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
        wait_until("a cache fill", async || {
            fixture.verify_disks(&guests).await;
            !host.open_cache_files().is_empty()
        })
        .await;
    }

    async fn full_cache_filesystem_changes_no_read(store_kind: StoreKind) {
        let fixture = Fixture::start(store_kind, 2).await;
        let host = fixture.get_host(1);
        assert!(host.terminate().await.unwrap().success());
        let _mount = Mount::create(&[&"--types=tmpfs", &"--options=size=8m", &"tmpfs"], &host.get_cache_directory());
        host.restart().await.unwrap();
        verify_with_damage(&fixture, |host| {
            let error = std::fs::write(host.get_cache_directory().join("filler"), vec![1; 8 << 20]).unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        })
        .await;
    }
}
