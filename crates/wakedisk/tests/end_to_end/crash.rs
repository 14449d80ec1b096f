//! What a guest sees when only the daemon dies: it continues with every completed write, or is refused.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use rand::RngCore;
use wakedisk_api::{Attachment, DiscardQuery, Limits, Protocol, WakeRequest};
use wakedisk_bench::Guest;
use wakedisk_bench::reconnect::URI_PREFIX;
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, Host, LogServerConfig};
use wakedisk_dev_store::{Fault, FaultKind, RequestKind};

use crate::fixture::*;
use crate::restart::{DATA, assert_refused, connect_client, wait_until_resumed, write_unflushed};

const MIB: usize = 1 << 20;

async fn create_reconnecting_guest(fixture: &Fixture, name: &str) -> Guest {
    fixture.get_host(0).client().create_disk(name, DISK_SIZE).await.unwrap();
    let mut disk = fixture.wake_disk(name, 0, false).await;
    disk.uri.insert_str(0, URI_PREFIX);
    Guest::connect(&fixture.recorder, &disk).await.unwrap()
}

async fn assert_continues(fixture: &Fixture, attachment: &Attachment) -> Arc<dyn BlockDevice> {
    wait_until_resumed(fixture, attachment).await;
    let client = connect_client(attachment).await;
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
    client
}

/// Restarts the first host, which must refuse `attachment` for `expected_cause` and keep nothing of it.
async fn assert_restart_refuses(fixture: &Fixture, attachment: &Attachment, expected_cause: &str) {
    let host = fixture.get_host(0);
    host.restart().await.unwrap();
    assert_refused(attachment);
    wait_until(expected_cause, async || host.get_process().read_log_tail().contains(expected_cause)).await;
    assert!(host.list_journals().iter().all(|path| !path.to_str().unwrap().contains(&attachment.id)));
}

fn generate_data(length: usize) -> Bytes {
    let mut data = vec![0; length];
    rand::rng().fill_bytes(&mut data);
    data.into()
}

pub fn find_journal(host: &Host, attachment: &Attachment) -> std::path::PathBuf {
    host.get_socket_directory().join(format!("journals/{}.journal", attachment.id))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn busy_guests_continue_through_kills_and_an_upgrade() {
    for count in [0, 3] {
        let log_servers = LogServerConfig { count, ..LogServerConfig::default() };
        let config = ClusterConfig { host_count: 2, log_servers, ..ClusterConfig::new(BINARY) };
        let fixture = Fixture::from_cluster(Cluster::start(config).await.unwrap());
        let create_guest = async |index| create_reconnecting_guest(&fixture, &format!("disk-{index}")).await;
        let (host, guests) = (fixture.get_host(0), futures::future::join_all((0..8).map(create_guest)).await);
        for round in 0..4 {
            // Each guest has another ratio of writes to flushes, and the last one never flushes.
            let run_guest = async |(index, guest): (usize, &Guest)| {
                for step in 0..60 {
                    write_blocks(guest, (round * 17 + step * 5) % 200, 1 + step % 7).await;
                    if index < 7 && step % (1 + index as u64) == 0 {
                        guest.session.flush().await.unwrap();
                    }
                    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
                }
            };
            let replace_process = async {
                write_blocks(&guests[7], 1000 + round, 1).await;
                if round == 2 { host.upgrade().await } else { host.restart().await }.unwrap();
            };
            tokio::join!(futures::future::join_all(guests.iter().enumerate().map(run_guest)), replace_process);
            fixture.verify_disks(&guests).await;
        }
        assert_eq!(read_metric(host.client(), "resumptions_total").await, 8.0);
        futures::future::join_all(guests.iter().map(|guest| write_and_flush(guest, 2000, 1))).await;
        fixture.destroy_host(&guests);
        fixture.take_over(&guests, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_journal_whose_earlier_content_was_written_back() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let earlier_content = fs::read(find_journal(&host, &attachment)).unwrap();
    client.write(0, generate_data(DATA.len())).await.unwrap();
    host.kill();
    fs::write(find_journal(&host, &attachment), earlier_content).unwrap();
    assert_restart_refuses(&fixture, &attachment, "an earlier content").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_keeps_a_journal_whose_header_cannot_be_saved() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, _client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    fs::create_dir(host.get_socket_directory().join(format!("{}.resume", attachment.id))).unwrap();
    assert!(host.terminate().await.unwrap().success());
    host.restart().await.unwrap();
    assert_continues(&fixture, &attachment).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumption_waits_until_its_socket_can_be_created() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, _client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    host.kill();
    fs::remove_file(&attachment.socket_path).unwrap();
    fs::create_dir(&attachment.socket_path).unwrap();
    host.restart().await.unwrap();
    wait_until("a failed attempt", async || host.get_process().read_log_tail().contains("was not resumed")).await;
    fs::remove_dir(&attachment.socket_path).unwrap();
    wait_until("the socket", async || attachment.socket_path.exists()).await;
    assert_continues(&fixture, &attachment).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn qemu_reads_its_unflushed_write_after_a_kill() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    drop(client);
    let options = format!(
        "driver=nbd,server.type=unix,server.path={},export={},reconnect-delay=120",
        attachment.socket_path.display(),
        attachment.disk
    );
    let mut command = tokio::process::Command::new("qemu-io");
    command.args(["--cache=writeback", "--image-opts", &options]).stdin(std::process::Stdio::piped());
    let mut qemu = command.stdout(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut input = qemu.stdin.take().unwrap();
    tokio::io::AsyncWriteExt::write_all(&mut input, b"write -P 9 1M 64k\n").await.unwrap();
    let has_write =
        async || host.client().get_disk_status(&attachment.disk).await.unwrap().export.unwrap().dirty_bytes > 64 << 10;
    wait_until("the write", has_write).await;
    host.restart().await.unwrap();
    tokio::io::AsyncWriteExt::write_all(&mut input, b"read -P 9 1M 64k\n").await.unwrap();
    drop(input);
    let output = await_with_timeout("qemu-io", qemu.wait_with_output()).await.unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("read 65536/65536") && !text.contains("failed"), "{text}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_protocol_limits_and_cache_but_needs_no_cache() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let (attachment, client) = write_unflushed(&fixture, Protocol::VhostUserBlk).await;
    let (limits, data) = (Limits { iops: 7000.try_into().ok(), bandwidth: None }, generate_data(MIB));
    client.write(MIB as u64, data.clone()).await.unwrap();
    host.client().create_snapshot(&attachment.disk, "checkpoint").await.unwrap();
    client.write(2 * MIB as u64, DATA).await.unwrap();
    host.client().set_limits(&attachment.disk, limits).await.unwrap();
    // The cache's header has the number of its used segments at offset 40. One has pages, and four have `data`.
    let read_segment_count = || fs::read(host.get_cache_directory().join("index.cache")).ok()?.get(40).copied();
    wait_until("the save of the cache", async || read_segment_count() >= Some(5)).await;
    drop(client);
    for is_cache_kept in [true, false] {
        host.kill();
        if !is_cache_kept {
            host.wipe_cache().unwrap();
        }
        host.restart().await.unwrap();
        if is_cache_kept {
            wait_until("a warm cache", async || read_metric(host.client(), "cache_bytes").await >= MIB as f64).await;
        }
        let client = assert_continues(&fixture, &attachment).await;
        assert_eq!(client.read(MIB as u64, MIB).await.unwrap(), data);
        assert_eq!(client.read(2 * MIB as u64, DATA.len()).await.unwrap(), DATA);
        assert_eq!(host.client().get_disk_status(&attachment.disk).await.unwrap().export.unwrap().limits, limits);
        assert_eq!(read_metric(host.client(), "cache_misses_total").await == 0.0, is_cache_kept);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_writes_without_a_flush_survive_in_a_smaller_journal() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let host = fixture.cluster.add_host(&["--memory-limit=16M", "--pack-size=1M", "--journal-size=24M"]).await.unwrap();
    let ((attachment, mut client), data) = (write_unflushed(&fixture, Protocol::Nbd).await, generate_data(96 * MIB));
    for part_index in 0..3 {
        for offset in (part_index * 32 * MIB..(part_index + 1) * 32 * MIB).step_by(MIB / 2) {
            client.write((MIB + offset) as u64, data.slice(offset..offset + MIB / 2)).await.unwrap();
        }
        assert!(read_metric(host.client(), "journal_bytes").await <= 24.0 * MIB as f64);
        host.restart().await.unwrap();
        client = assert_continues(&fixture, &attachment).await;
    }
    for offset in (0..data.len()).step_by(16 * MIB) {
        assert!(
            client.read((MIB + offset) as u64, 16 * MIB).await.unwrap() == data[offset..][..16 * MIB],
            "offset={offset}"
        );
    }
    assert_eq!(host.client().get_disk_status(&attachment.disk).await.unwrap().disk.generation, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_only_the_guest_whose_journal_is_not_intact() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (intact, _)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let open_file = |path: &Path| File::options().write(true).open(path).unwrap();
    let replace_by_copy = |path: &Path| {
        fs::copy(path, path.with_extension("copy"))
            .and_then(|_| fs::rename(path.with_extension("copy"), path))
            .unwrap();
    };
    type Damage<'a> = &'a dyn Fn(&Path);
    let cases: [(Damage, &str); 5] = [
        (&|path| fs::remove_file(path).unwrap(), "host is ready"),
        (&|path| open_file(path).write_all_at(&[1], 8000).unwrap(), "segment 0 has a wrong checksum"),
        (&|path| open_file(path).set_len(4096).unwrap(), "segment 0 has a wrong checksum"),
        (&|path| open_file(path).write_all_at(&[1; 64], 16).unwrap(), "the header has a wrong checksum"),
        (&replace_by_copy, "is a copy"),
    ];
    for (index, (damage_journal, expected_cause)) in cases.into_iter().enumerate() {
        let name = format!("disk-{index}");
        host.client().create_disk(&name, DISK_SIZE).await.unwrap();
        let attachment = host.client().wake_disk(&name, &WakeRequest::default()).await.unwrap();
        connect_client(&attachment).await.write(0, DATA).await.unwrap();
        host.kill();
        damage_journal(&find_journal(&host, &attachment));
        assert_restart_refuses(&fixture, &attachment, expected_cause).await;
        assert_continues(&fixture, &intact).await;
        let next = host.client().wake_disk(&name, &WakeRequest { force: true, ..Default::default() }).await.unwrap();
        assert_eq!(connect_client(&next).await.read(0, DATA.len()).await.unwrap(), vec![0; DATA.len()]);
    }
}

#[tokio::test]
async fn refuses_the_journal_of_an_earlier_process() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, _)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let path = find_journal(&host, &attachment);
    let outdated = fs::read(&path).unwrap();
    host.restart().await.unwrap();
    assert_continues(&fixture, &attachment).await.write(MIB as u64, DATA).await.unwrap();
    host.kill();
    fs::write(&path, outdated).unwrap();
    // Without the count of its commits, only the wake nonce dates the journal.
    fs::remove_file(path.with_extension("count")).unwrap();
    assert_restart_refuses(&fixture, &attachment, "was woken, slept or changed").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_guest_whose_disk_was_changed_but_not_one_that_was_only_taken_over() {
    for operation in ["takeover", "wake", "sleep", "restore", "delete"] {
        let fixture = Fixture::start(StoreKind::DevStore, 2).await;
        let (peer, (attachment, client)) = (fixture.get_host(1), write_unflushed(&fixture, Protocol::Nbd).await);
        let (peer, name) = (peer.client(), &*attachment.disk);
        peer.create_snapshot(name, "snapshot").await.unwrap();
        client.write(MIB as u64, DATA).await.unwrap();
        let _other = fixture.create_guest("other", 0).await;
        fixture.get_host(0).kill();
        fixture.wake_disk("other", 1, true).await;
        let query = DiscardQuery { discard_unflushed: true };
        match operation {
            "wake" => drop(
                peer.wake_disk(name, &WakeRequest { discard_unflushed: true, ..Default::default() }).await.unwrap(),
            ),
            "sleep" => drop(peer.sleep_or_discard_unflushed(name).await.unwrap()),
            "restore" => drop(peer.restore_snapshot_with(name, "snapshot", query).await.unwrap()),
            "delete" => peer.delete_disk_with(name, query).await.unwrap(),
            _ => {
                fixture.get_host(0).restart().await.unwrap();
                let client = assert_continues(&fixture, &attachment).await;
                assert_eq!(client.read(MIB as u64, DATA.len()).await.unwrap(), DATA);
                continue;
            }
        }
        assert_restart_refuses(&fixture, &attachment, &attachment.id).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_after_a_kill_between_the_swap_of_its_resumption_and_the_response() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, (attachment, _)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let fault = Fault::new(FaultKind::DropResponse).with_request_kind(RequestKind::Put).with_key_containing("heads/");
    fixture.get_store_control().add_fault(&fault).await.unwrap();
    let peer = fixture.get_host(1);
    let has_swapped = async || peer.client().list_all_disks().await.unwrap()[0].epoch > attachment.epoch;
    tokio::select! {
        biased;
        _ = async { (host.restart().await, std::future::pending::<()>().await) } => {}
        () = wait_until("the swap", has_swapped) => host.kill(),
    }
    fixture.get_store_control().clear_faults().await.unwrap();
    host.restart().await.unwrap();
    assert_continues(&fixture, &attachment).await.flush().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_of_an_upgrade_resumes_the_disks_of_the_process_that_died() {
    for is_successor_killed in [false, true] {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let host = fixture.get_host(0);
        let guests =
            [create_reconnecting_guest(&fixture, "moved").await, create_reconnecting_guest(&fixture, "stalled").await];
        write_blocks(&guests[1], 0, 4).await;
        // The last checkpoint of this disk cannot be uploaded.
        let disk_id = host.client().get_disk_status("stalled").await.unwrap().disk.id;
        let stall = Fault::new(FaultKind::Disconnect).with_key_containing(disk_id).with_request_kind(RequestKind::Put);
        fixture.get_store_control().add_fault(&stall).await.unwrap();
        let (predecessor, successor) = (host.get_process(), host.spawn_successor(&[]).unwrap());
        wait_until("the move of one disk", async || successor.read_log_tail().contains("epoch=2")).await;
        write_blocks(&guests[0], 0, 4).await;
        if is_successor_killed { &successor } else { &predecessor }.kill();
        fixture.get_store_control().clear_faults().await.unwrap();
        if !is_successor_killed {
            host.switch_to(successor).await.unwrap();
        }
        fixture.verify_disks(&guests).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guests_in_transit_continue_after_the_death_of_either_process_of_an_upgrade() {
    let cases = [(true, false), (false, true), (true, true)];
    futures::future::join_all(cases.map(async |(is_predecessor_killed, is_successor_killed)| {
        let fixture = Fixture::start(StoreKind::DevStore, 2).await;
        let (host, peer, control) = (fixture.get_host(0), fixture.get_host(1), fixture.get_store_control());
        let exports =
            [write_unflushed(&fixture, Protocol::Nbd).await, write_unflushed(&fixture, Protocol::VhostUserBlk).await];
        let fault = Fault::new(FaultKind::DropResponse).with_request_kind(RequestKind::Put);
        control.add_fault(&fault.with_key_containing("heads/")).await.unwrap();
        let (predecessor, successor) = (host.get_process(), host.spawn_successor(&[]).unwrap());
        let have_swapped = async || peer.client().list_all_disks().await.unwrap().iter().all(|disk| disk.epoch > 1);
        wait_until("the swaps of the hand-over", have_swapped).await;
        for (process, is_killed) in [(&successor, is_successor_killed), (&predecessor, is_predecessor_killed)] {
            if is_killed {
                process.kill();
            }
        }
        control.clear_faults().await.unwrap();
        if !is_successor_killed {
            host.switch_to(successor).await.unwrap();
        } else if is_predecessor_killed {
            host.restart().await.unwrap();
        }
        let are_resumed = async || read_metric(host.client(), "resumptions_total").await == 2.0;
        wait_until("the resumptions", are_resumed).await;
        for (attachment, _) in &exports {
            assert_continues(&fixture, attachment).await.flush().await.unwrap();
        }
    }))
    .await;
}

#[tokio::test]
async fn start_removes_the_journals_of_a_deleted_socket_directory() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, _)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let path = fs::canonicalize(find_journal(&host, &attachment)).unwrap();
    host.kill();
    fs::remove_dir_all(host.get_socket_directory()).unwrap();
    host.restart().await.unwrap();
    assert!(!path.exists(), "{path:?} remains");
}

#[tokio::test]
async fn sleep_and_a_graceful_stop_leave_no_guest_data() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (slept, _)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    let _suspended = write_unflushed(&fixture, Protocol::VhostUserBlk).await;
    let path = fs::canonicalize(find_journal(&host, &slept)).unwrap();
    assert_eq!(read_stdout(Command::new("stat").args(["--file-system", "--format=%T"]).arg(&path)).trim(), "tmpfs");
    let mappings = fs::read_to_string(format!("/proc/{}/smaps", host.get_process().pid())).unwrap();
    let flags = mappings.split_once(path.to_str().unwrap()).unwrap().1.lines().find(|line| line.starts_with("VmFlags"));
    assert!(flags.unwrap().contains(" dd"), "a core dump would have the journal: {flags:?}");
    host.client().sleep_disk(&slept.disk).await.unwrap();
    assert!(!path.exists());
    assert!(host.terminate().await.unwrap().success());
    let [journal] = &host.list_journals()[..] else { panic!("expected one journal") };
    assert!(!fs::read(journal).unwrap().windows(64).any(|window| *window == DATA[..64]));
}

mod privileged {
    use super::*;
    use crate::restart::HostCommand;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn full_tmpfs_fails_the_open_of_an_empty_file_without_a_signal() {
        let fixture = Fixture::start(StoreKind::DevStore, 0).await;
        let directory = fixture.cluster.directory().join("host-0/sockets");
        let _mount = Mount::create(&[&"--types=tmpfs", &"--options=size=2m", &"tmpfs"], &directory);
        let host = fixture.cluster.add_host(&[]).await.unwrap();
        let (intact, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
        host.kill();
        File::create(directory.join(format!("journals/{:032x}.journal", 1))).unwrap();
        fs::write(directory.join("filler"), vec![1; 2 * MIB]).unwrap_err();
        host.restart().await.unwrap();
        assert_continues(&fixture, &intact).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn full_tmpfs_fails_no_request_and_ends_only_a_guest_that_crashes_before_its_next_flush() {
        let fixture = Fixture::start(StoreKind::DevStore, 0).await;
        let _mount = Mount::create(
            &[&"--types=tmpfs", &"--options=size=2m", &"tmpfs"],
            &fixture.cluster.directory().join("host-0/sockets"),
        );
        let host = fixture.cluster.add_host(&[]).await.unwrap();
        let ((small, _), data) = (write_unflushed(&fixture, Protocol::VhostUserBlk).await, generate_data(8 * MIB));
        let (bulk, mut client) = write_unflushed(&fixture, Protocol::Nbd).await;
        for is_flushed in [true, false] {
            client.write(MIB as u64, data.clone()).await.unwrap();
            assert_eq!(client.read(MIB as u64, data.len()).await.unwrap(), data);
            assert_eq!(read_metric(host.client(), "unprotected_disks").await, 1.0);
            if is_flushed {
                client.flush().await.unwrap();
                assert_eq!(read_metric(host.client(), "unprotected_disks").await, 0.0);
                host.restart().await.unwrap();
                client = assert_continues(&fixture, &bulk).await;
            } else {
                assert_restart_refuses(&fixture, &bulk, "lacks completed writes").await;
            }
            assert_continues(&fixture, &small).await;
        }
    }

    #[tokio::test]
    async fn refuses_a_journal_from_another_boot() {
        for is_graceful in [false, true] {
            let fixture = Fixture::start(StoreKind::DevStore, 1).await;
            let (host, (attachment, _)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
            let (command, path) = (HostCommand::read(&host.get_process()), fixture.cluster.directory().join("boot_id"));
            if is_graceful {
                host.terminate().await.unwrap();
            }
            host.kill();
            fs::write(&path, "00000000-0000-0000-0000-000000000001\n").unwrap();
            let script =
                format!(r#"mount --bind {} /proc/sys/kernel/random/boot_id && exec "$0" "$@""#, path.display());
            let process = command.start_with_wrapper(&["unshare", "--mount", "sh", "-c", &script]).await;
            assert_refused(&attachment);
            assert!(process.read_log_tail().contains("from another boot"), "{}", process.read_log_tail());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn io_totals_survive_a_stop_and_an_upgrade_and_are_partial_after_a_crash() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let host = fixture.get_host(0);
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    drop(client);
    let get_totals = async || {
        let export = host.client().get_disk_status(&attachment.disk).await.unwrap().export.unwrap();
        export.attachment_io.map(|totals| (totals.written_bytes, totals.is_partial))
    };
    let expected = Some((DATA.len() as u64, false));
    assert!(host.terminate().await.unwrap().success());
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(get_totals().await, expected);
    host.upgrade().await.unwrap();
    assert_eq!(get_totals().await, expected);
    host.kill();
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    let totals = host.client().sleep_disk(&attachment.disk).await.unwrap().attachment_io.unwrap();
    assert_eq!((totals.written_bytes, totals.is_partial), (DATA.len() as u64, true));
}
