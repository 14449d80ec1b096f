//! Requests for a disk whose holder was taken over, sent to that holder or to another host.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{
    ApiError, DiscardQuery, DiskState, DrainQuery, ErrorKind, ExportRequest, ForkRequest, Limits, PurgeRequest,
    WakeRequest,
};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_engine::Disk;
use wakedisk_store::StoreError;
use wakedisk_test_support::{Fault, Method};

use crate::fixture::{Cluster, Host};

const DISK_SIZE: u64 = 1 << 20;
const UNFLUSHED_DATA: &[u8] = &[7; BLOCK_SIZE];

fn get_error_kind<T>(result: Result<T, ApiError>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind)
}

async fn wake_disk(host: &Host, name: &str) -> Arc<Disk> {
    host.client.wake_disk(name, &WakeRequest { discard_unflushed: true, ..Default::default() }).await.unwrap();
    host.daemon.engine.get_open_disk(&name.parse().unwrap()).unwrap()
}

async fn create_awake_disk(host: &Host, name: &str) {
    host.client.create_disk(name, DISK_SIZE).await.unwrap();
    wake_disk(host, name).await;
}

/// Returns the awake disk `disk`, with the snapshot `base` and then an unflushed write.
async fn create_written_disk(host: &Host) -> Arc<Disk> {
    host.client.create_disk("disk", DISK_SIZE).await.unwrap();
    host.client.create_snapshot("disk", "base").await.unwrap();
    let disk = wake_disk(host, "disk").await;
    disk.write(0, UNFLUSHED_DATA.into()).await.unwrap();
    disk
}

async fn wait_for_takeover(peer: &Host) {
    while peer.client.list_all_disks().await.unwrap()[0].state != DiskState::Asleep {
        sleep(Duration::from_secs(1)).await;
    }
}

async fn pause_until_takeover(holder: &Host, peer: &Host) {
    holder.process.pause();
    wait_for_takeover(peer).await;
    holder.process.resume();
}

async fn disconnect_until_takeover(holder: &Host, peer: &Host) {
    holder.connection.set_interceptor(|_| Some(Fault::Refuse(StoreError::Unavailable("outage".to_owned()))));
    pause_until_takeover(holder, peer).await;
}

/// Runs `request`, and `action` once every task waits.
async fn run_during<T>(request: impl Future<Output = T>, action: impl FnOnce()) -> T {
    let run_action = async {
        sleep(Duration::from_secs(2)).await;
        action();
    };
    tokio::join!(request, run_action).0
}

async fn assert_snapshot_has_write(host: &Host, snapshot: &str) {
    host.client.create_fork("fork", "disk", snapshot).await.unwrap();
    assert!(wake_disk(host, "fork").await.read(0, BLOCK_SIZE).await.unwrap() == UNFLUSHED_DATA);
}

#[tokio::test(start_paused = true)]
async fn forced_wake_leaves_the_other_disks_of_the_holder_awake() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    let (disk, client, gate) = (create_written_disk(&holder).await, &peer.client, CancellationToken::new());
    create_awake_disk(&holder, "evicted").await;
    let fault = Fault::Hold(gate.clone());
    holder.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("heads/")).then(|| fault.clone())
    });
    client.wake_disk("evicted", &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap();
    wait_for_takeover(&peer).await;

    assert_eq!(get_error_kind(client.purge_disk("disk", None).await), Some(ErrorKind::Conflict));
    assert_eq!(get_error_kind(client.delete_disk("disk").await), Some(ErrorKind::Conflict));
    assert_eq!(get_error_kind(client.restore_snapshot("disk", "base").await), Some(ErrorKind::Conflict));
    assert_eq!(get_error_kind(client.wake_disk("disk", &WakeRequest::default()).await), Some(ErrorKind::HeldElsewhere));
    let edits =
        futures::future::try_join(client.resize_disk("disk", 2 * DISK_SIZE), client.create_snapshot("disk", "new"));
    run_during(edits, || gate.cancel()).await.unwrap();
    assert_snapshot_has_write(&peer, "new").await;
    disk.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn requests_that_need_the_writes_of_a_paused_holder_fail_until_it_returns() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    let (disk, client) = (create_written_disk(&holder).await, &peer.client);
    holder.process.pause();
    wait_for_takeover(&peer).await;
    let fork = ForkRequest::new("fork");
    let export = ExportRequest { name: "disk".to_owned(), snapshot: None };
    for is_holder_cleared in [false, true] {
        if is_holder_cleared {
            client.delete_snapshot("disk", "base").await.unwrap();
        }
        let kinds = [
            get_error_kind(client.create_snapshot("disk", "new").await),
            get_error_kind(client.fork_disk("disk", None, &fork).await),
            get_error_kind(client.begin_export(&export).await),
            get_error_kind(client.resize_disk("disk", 2 * DISK_SIZE).await),
            get_error_kind(client.sleep_disk("disk").await),
        ];
        assert_eq!(kinds, [Some(ErrorKind::UnflushedWrites); 5], "is_holder_cleared={is_holder_cleared}");
    }
    holder.process.resume();
    client.create_snapshot("disk", "new").await.unwrap();
    assert_snapshot_has_write(&peer, "new").await;
    disk.flush().await.unwrap();
}

/// Sends a wake, a restore, a delete or a purge of `disk`.
async fn send_ending_request(host: &Host, verb: &str, discard_unflushed: bool) -> Option<ErrorKind> {
    let (client, query) = (&host.client, DiscardQuery { discard_unflushed });
    get_error_kind(match verb {
        "wake" => client.wake_disk("disk", &WakeRequest { discard_unflushed, ..Default::default() }).await.map(drop),
        "restore" => client.restore_snapshot_with("disk", "base", query).await.map(drop),
        "delete" => client.delete_disk_with("disk", query).await,
        _ => client.purge_disk_with("disk", &PurgeRequest { discard_unflushed, ..Default::default() }).await,
    })
}

#[tokio::test(start_paused = true)]
async fn only_discard_unflushed_lets_a_wake_restore_or_delete_end_the_guest_of_a_silent_holder() {
    for verb in ["wake", "restore", "delete", "purge"] {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&holder).await;
        holder.process.pause();
        wait_for_takeover(&peer).await;
        assert_eq!(send_ending_request(&peer, verb, false).await, Some(ErrorKind::UnflushedWrites), "verb={verb}");
        holder.process.resume();
        disk.flush().await.unwrap();
        assert!(send_ending_request(&peer, verb, true).await.is_some(), "verb={verb}");

        holder.process.pause();
        wait_for_takeover(&peer).await;
        assert_eq!(send_ending_request(&peer, verb, true).await, None, "verb={verb}");
    }
}

#[tokio::test(start_paused = true)]
async fn quiesced_disk_of_a_silent_holder_wakes_but_needs_a_sleep_before_a_restore_or_delete() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    let disk = create_written_disk(&holder).await;
    disk.flush().await.unwrap();
    disk.record_disconnection();
    sleep(Duration::from_secs(5)).await;
    holder.process.pause();
    wait_for_takeover(&peer).await;
    for verb in ["restore", "delete", "purge"] {
        assert_eq!(send_ending_request(&peer, verb, false).await, Some(ErrorKind::Conflict), "verb={verb}");
    }
    assert_eq!(send_ending_request(&peer, "wake", false).await, None);
}

#[tokio::test(start_paused = true)]
async fn sleep_with_discard_unflushed_ends_the_attachment_of_a_paused_holder() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    let disk = create_written_disk(&holder).await;
    holder.process.pause();
    wait_for_takeover(&peer).await;
    peer.client.sleep_or_discard_unflushed("disk").await.unwrap();
    peer.client.sleep_disk("disk").await.unwrap();
    peer.client.create_snapshot("disk", "new").await.unwrap();
    holder.process.resume();
    assert!(disk.flush().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn holder_that_cannot_write_to_the_store_does_not_block_a_wake() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    create_written_disk(&holder).await;
    holder.connection.set_interceptor(|request| (request.method == Method::Put).then_some(Fault::LoseRequest));
    pause_until_takeover(&holder, &peer).await;
    wake_disk(&peer, "disk").await;
}

#[tokio::test(start_paused = true)]
async fn drain_after_a_crash_needs_discard_unflushed() {
    for is_recovered_first in [false, true] {
        let cluster = Cluster::default();
        let [holder, peer] = cluster.start_hosts().await;
        create_written_disk(&holder).await;
        holder.process.crash();
        let identity = (holder.daemon.name.clone(), holder.daemon.api_url.clone());
        let Host { client, .. } = &cluster.start_host(|config, _| (config.host_name, config.api_url) = identity).await;
        if is_recovered_first {
            wait_for_takeover(&peer).await;
        }
        assert_eq!(get_error_kind(client.drain_host().await), Some(ErrorKind::UnflushedWrites));
        let report =
            client.drain_with_query(&holder.daemon.name, DrainQuery { discard_unflushed: true }).await.unwrap();
        assert_eq!(report.slept_disks, ["disk"]);
        assert_eq!(client.drain_host().await.unwrap().slept_disks, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn former_holder_forwards_a_sleep() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    create_awake_disk(&holder, "disk").await;
    disconnect_until_takeover(&holder, &peer).await;
    wake_disk(&peer, "disk").await;
    let disk = run_during(holder.client.sleep_disk("disk"), || holder.connection.clear_interceptor()).await.unwrap();
    assert_eq!((disk.state, peer.daemon.exports.get_awake_count()), (DiskState::Asleep, 0));
}

#[tokio::test(start_paused = true)]
async fn former_holder_forwards_limits() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    create_awake_disk(&holder, "disk").await;
    disconnect_until_takeover(&holder, &peer).await;
    wake_disk(&peer, "disk").await;
    let limits = Limits { iops: 10.try_into().ok(), bandwidth: None };
    run_during(holder.client.set_limits("disk", limits), || holder.connection.clear_interceptor()).await.unwrap();
    assert_eq!(peer.client.get_disk_status("disk").await.unwrap().export.unwrap().limits, limits);
}

#[tokio::test(start_paused = true)]
async fn former_holder_restores_a_sleeping_disk() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    create_written_disk(&holder).await;
    disconnect_until_takeover(&holder, &peer).await;
    wake_disk(&peer, "disk").await;
    peer.client.sleep_disk("disk").await.unwrap();
    let restore = holder.client.restore_snapshot("disk", "base");
    assert_eq!(get_error_kind(run_during(restore, || holder.connection.clear_interceptor()).await), None);
}

#[tokio::test(start_paused = true)]
async fn status_of_a_former_holder_has_a_stall_reason() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    create_awake_disk(&holder, "disk").await;
    assert_eq!(holder.client.get_disk_status("disk").await.unwrap().stall_reason, None);
    holder.process.pause();
    wait_for_takeover(&peer).await;
    wake_disk(&peer, "disk").await;
    holder.connection.set_interceptor(|_| Some(Fault::Hold(CancellationToken::new())));
    holder.process.resume();
    assert_ne!(holder.client.get_disk_status("disk").await.unwrap().stall_reason, None);
}

#[tokio::test(start_paused = true)]
async fn conditional_wake_that_a_change_overtakes_leaves_the_guest_running() {
    for is_resized in [true, false] {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let version = holder.client.create_disk("disk", DISK_SIZE).await.unwrap().disk.content_version;
        let (disk, gate) = (wake_disk(&holder, "disk").await, CancellationToken::new());
        // The sleep that the wake requests waits for this lock, after the holder has reported no write.
        let held_gate = gate.clone();
        let change = holder.daemon.exports.run_exclusively(disk.name(), async move |exports, name| {
            held_gate.cancelled().await;
            match is_resized {
                true => drop(exports.engine.resize_disk(&name, 2 * DISK_SIZE).await.unwrap()),
                false => exports.engine.get_open_disk(&name).unwrap().write(0, UNFLUSHED_DATA.into()).await.unwrap(),
            }
            Ok(())
        });
        let open_gate = async {
            sleep(Duration::from_millis(700)).await;
            gate.cancel();
        };
        let request = WakeRequest { force: true, if_content_version: version, ..WakeRequest::default() };
        let (_, result, ()) = tokio::join!(change, peer.client.wake_disk("disk", &request), open_gate);
        assert_eq!(get_error_kind(result), Some(ErrorKind::ContentChanged));
        assert!(disk.flush().await.is_ok(), "is_resized={is_resized}");
    }
}

#[tokio::test(start_paused = true)]
async fn automatic_placement_leaves_a_disk_to_the_holder_that_reattaches_it() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    let (disk, gate) = (create_written_disk(&holder).await, CancellationToken::new());
    holder.process.pause();
    wait_for_takeover(&peer).await;
    let fault = Fault::Hold(gate.clone());
    holder.connection.set_interceptor(move |request| request.key.starts_with("heads/").then(|| fault.clone()));
    holder.process.resume();
    let request = WakeRequest { on: Some("auto".to_owned()), ..WakeRequest::default() };
    let attachment = run_during(peer.client.wake_disk("disk", &request), || gate.cancel()).await.unwrap();
    assert_eq!(attachment.id, disk.attachment_id().to_string());
}

/// Returns a holder whose log is sealed, and that can write everything but heads until the token is cancelled. With
/// `is_recovered`, the takeover has ended too.
async fn interrupt_holder(holder: &Host, peer: &Host, is_recovered: bool) -> CancellationToken {
    let gate = CancellationToken::new();
    let fault = Fault::Hold(gate.clone());
    holder.connection.set_interceptor(move |request| {
        (request.method == Method::Put && request.key.starts_with("heads/")).then(|| fault.clone())
    });
    holder.process.pause();
    while peer.daemon.engine.get_disk_and_takeover(&"disk".parse().unwrap()).await.unwrap().1.is_none() {
        sleep(Duration::from_millis(100)).await;
    }
    if is_recovered {
        wait_for_takeover(peer).await;
    }
    holder.process.resume();
    gate
}

#[tokio::test(start_paused = true)]
async fn forced_wake_keeps_the_writes_of_a_holder_that_is_reattaching() {
    for (is_recovered, is_conditional) in [(false, false), (false, true), (true, false), (true, true)] {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&holder).await;
        let version = peer.client.list_snapshots("disk").await.unwrap().snapshots.remove(0).content_version;
        let gate = interrupt_holder(&holder, &peer, is_recovered).await;
        let if_content_version = version.filter(|_| is_conditional);
        let request = WakeRequest { force: true, if_content_version, ..WakeRequest::default() };
        let open_gate = async {
            sleep(Duration::from_secs(10)).await;
            gate.cancel();
        };
        let (result, ()) = tokio::join!(peer.client.wake_disk("disk", &request), open_gate);
        let case = format!("is_recovered={is_recovered} is_conditional={is_conditional}");
        assert_eq!(get_error_kind(result), is_conditional.then_some(ErrorKind::ContentChanged), "{case}");
        let current_disk = if is_conditional { disk } else { wake_disk(&peer, "disk").await };
        assert!(current_disk.read(0, BLOCK_SIZE).await.unwrap() == UNFLUSHED_DATA, "{case}");
        current_disk.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn forced_wake_takes_the_disk_from_a_holder_that_never_reattaches_it() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    let disk = create_written_disk(&holder).await;
    let gate = interrupt_holder(&holder, &peer, true).await;
    peer.client.wake_disk("disk", &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap();
    gate.cancel();
    assert!(disk.flush().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn forced_wake_that_the_holder_refuses_succeeds_only_without_its_heartbeats() {
    let [holder, peer] = Cluster::default().start_hosts().await;
    let disk = create_written_disk(&holder).await;
    peer.daemon.peers.replace_token("unknown".to_owned());
    let request = WakeRequest { force: true, ..WakeRequest::default() };
    assert_eq!(get_error_kind(peer.client.wake_disk("disk", &request).await), Some(ErrorKind::PeerRefused));
    disk.flush().await.unwrap();
    holder.connection.set_interceptor(|_| Some(Fault::LoseRequest));
    peer.client.wake_disk("disk", &request).await.unwrap();
    assert!(wake_disk(&peer, "disk").await.read(0, BLOCK_SIZE).await.unwrap() == UNFLUSHED_DATA);
}

#[tokio::test(start_paused = true)]
async fn former_holder_that_refuses_probes_has_time_to_reattach() {
    for (force, expected_kind) in [(false, ErrorKind::HeldElsewhere), (true, ErrorKind::PeerRefused)] {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&holder).await;
        let gate = interrupt_holder(&holder, &peer, true).await;
        peer.daemon.peers.replace_token("unknown".to_owned());
        let request = WakeRequest { force, ..WakeRequest::default() };
        let result = run_during(peer.client.wake_disk("disk", &request), || gate.cancel()).await;
        assert_eq!(get_error_kind(result), Some(expected_kind));
        disk.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn crash_after_a_flush_and_a_disconnection_loses_no_write() {
    for (is_flushed, is_written_again) in [(true, false), (false, false), (true, true)] {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&holder).await;
        if is_flushed {
            disk.flush().await.unwrap();
        }
        disk.record_disconnection();
        sleep(Duration::from_secs(5)).await;
        if is_written_again {
            assert!(!disk.try_write(0, UNFLUSHED_DATA));
            disk.write(0, UNFLUSHED_DATA.into()).await.unwrap();
        }
        holder.process.crash();
        wait_for_takeover(&peer).await;
        let may_lack_writes = !is_flushed || is_written_again;
        assert_eq!(peer.client.list_all_disks().await.unwrap()[0].may_lack_writes, may_lack_writes);
        let expected_kind = may_lack_writes.then_some(ErrorKind::UnflushedWrites);
        assert_eq!(get_error_kind(peer.client.create_snapshot("disk", "new").await), expected_kind);
        assert_eq!(get_error_kind(peer.client.sleep_disk("disk").await), expected_kind);
        if !may_lack_writes {
            assert_snapshot_has_write(&peer, "new").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn quiesced_disk_completes_a_write_only_after_its_head_has_changed() {
    for is_slept in [false, true] {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&holder).await;
        disk.flush().await.unwrap();
        disk.record_disconnection();
        sleep(Duration::from_secs(5)).await;
        disconnect_until_takeover(&holder, &peer).await;
        let use_head = async {
            peer.client.create_snapshot("disk", "new").await.unwrap();
            if is_slept {
                peer.client.sleep_disk("disk").await.unwrap();
            }
            holder.connection.clear_interceptor();
        };
        let (result, ()) = tokio::join!(disk.write(0, vec![8; BLOCK_SIZE].into()), use_head);
        assert_eq!(result.is_err(), is_slept, "{result:?}");
        assert_snapshot_has_write(&peer, "new").await;
    }
}

#[tokio::test(start_paused = true)]
async fn resize_of_a_quiesced_disk_keeps_the_attachment_of_its_paused_holder() {
    for has_flush_in_log in [false, true] {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&holder).await;
        match has_flush_in_log {
            true => disk.flush().await.unwrap(),
            false => drop(holder.client.create_snapshot("disk", "checkpoint").await.unwrap()),
        }
        disk.record_disconnection();
        sleep(Duration::from_secs(5)).await;
        holder.process.pause();
        wait_for_takeover(&peer).await;
        peer.client.resize_disk("disk", 2 * DISK_SIZE).await.unwrap();
        holder.process.resume();
        disk.write(BLOCK_SIZE as u64, UNFLUSHED_DATA.into()).await.unwrap();
        disk.write(DISK_SIZE, UNFLUSHED_DATA.into()).await.unwrap();
        disk.flush().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(*holder.socket.size_announcement_count.lock(), 1, "has_flush_in_log={has_flush_in_log}");
        holder.process.crash();
        wait_for_takeover(&peer).await;
        let woken = wake_disk(&peer, "disk").await;
        for offset in [0, BLOCK_SIZE as u64, DISK_SIZE] {
            assert!(woken.read(offset, BLOCK_SIZE).await.unwrap() == UNFLUSHED_DATA, "offset={offset}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn resize_during_a_takeover_is_announced_on_every_path_of_the_reattachment() {
    for pause_seconds in 3..8 {
        let [holder, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&holder).await;
        disk.flush().await.unwrap();
        disk.record_disconnection();
        sleep(Duration::from_secs(5)).await;
        holder.process.pause();
        wait_for_takeover(&peer).await;
        peer.client.resize_disk("disk", 2 * DISK_SIZE).await.unwrap();
        sleep(Duration::from_secs(pause_seconds)).await;
        // Without a request of the guest, the holder learns of the takeover from its heartbeat.
        holder.process.resume();
        sleep(Duration::from_secs(10)).await;
        let actual = (disk.size(), *holder.socket.size_announcement_count.lock());
        assert_eq!(actual, (2 * DISK_SIZE, 1), "pause_seconds={pause_seconds}");
        holder.client.resize_disk("disk", 3 * DISK_SIZE).await.unwrap();
        assert_eq!(*holder.socket.size_announcement_count.lock(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn drain_keeps_a_pending_journal_whose_head_has_another_host_name_or_is_damaged() {
    for (is_recovered_first, is_damaged, is_discarded) in
        [(false, false, false), (true, false, false), (true, true, false), (false, false, true), (true, true, true)]
    {
        let cluster = Cluster::default();
        let [crashed, restarted] = cluster.start_hosts().await;
        let attachment_id = create_written_disk(&crashed).await.attachment_id();
        crashed.process.crash();
        let (exports, client) = (&restarted.daemon.exports, &restarted.client);
        *restarted.socket.journals.lock() = crashed.socket.journals.lock().clone();
        exports.pending_resumptions.lock().insert(attachment_id);
        if is_recovered_first {
            wait_for_takeover(&restarted).await;
        }
        let key = cluster.store.list_keys("heads/").remove(0);
        let head = cluster.store.get_object(&key);
        if is_damaged {
            cluster.store.set_object(&key, Some("damaged".into()));
        }
        let case =
            format!("is_recovered_first={is_recovered_first} is_damaged={is_damaged} is_discarded={is_discarded}");
        let expected_kind = if is_damaged { ErrorKind::Damaged } else { ErrorKind::UnflushedWrites };
        assert_eq!(get_error_kind(client.drain_host().await), Some(expected_kind), "{case}");
        if is_discarded {
            client.drain_with_query(&restarted.daemon.name, DrainQuery { discard_unflushed: true }).await.unwrap();
            assert!(restarted.socket.journals.lock().is_empty(), "{case}");
            continue;
        } else if is_damaged {
            cluster.store.set_object(&key, head);
        }
        client.cancel_drain().await.unwrap();
        wakedisk_host::resume_export(exports, attachment_id).await.unwrap();
        let disk = restarted.daemon.engine.get_open_disk(&"disk".parse().unwrap()).unwrap();
        assert!(disk.read(0, BLOCK_SIZE).await.unwrap() == UNFLUSHED_DATA, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn resumption_waits_for_a_lost_or_damaged_head() {
    for replacement in [None, Some("damaged".into())] {
        let cluster = Cluster::default();
        let [crashed, restarted] = cluster.start_hosts().await;
        let attachment_id = create_written_disk(&crashed).await.attachment_id();
        crashed.process.crash();
        wait_for_takeover(&restarted).await;
        *restarted.socket.journals.lock() = crashed.socket.journals.lock().clone();
        let (exports, key) = (&restarted.daemon.exports, cluster.store.list_keys("heads/").remove(0));
        let head = cluster.store.get_object(&key);
        cluster.store.set_object(&key, replacement);
        let error = wakedisk_host::resume_export(exports, attachment_id).await.unwrap_err().into_api_error();
        assert_eq!(error.kind, ErrorKind::Busy, "{error}");
        cluster.store.set_object(&key, head);
        wakedisk_host::resume_export(exports, attachment_id).await.unwrap();
        let disk = restarted.daemon.engine.get_open_disk(&"disk".parse().unwrap()).unwrap();
        assert!(disk.read(0, BLOCK_SIZE).await.unwrap() == UNFLUSHED_DATA);
    }
}

#[tokio::test(start_paused = true)]
async fn request_deadline_fails_no_read_of_a_mappable_file() {
    let request_deadline = Some(Duration::from_secs(2));
    let host = Cluster::default().start_host(|config, _| config.request_deadline = request_deadline).await;
    for mappable in [false, true] {
        let name = format!("disk-{mappable}");
        host.client.create_disk(&name, DISK_SIZE).await.unwrap();
        let request = WakeRequest { protocol: wakedisk_api::Protocol::File, mappable, ..WakeRequest::default() };
        host.client.wake_disk(&name, &request).await.unwrap();
        let device = host.daemon.exports.get_export(&name.parse().unwrap()).unwrap().device.clone();
        host.connection.set_interceptor(|_| Some(Fault::LoseRequest));
        // Reads stall once the lease has ended.
        sleep(Duration::from_secs(5)).await;
        let end_outage = async {
            sleep(Duration::from_secs(10)).await;
            host.connection.clear_interceptor();
        };
        assert_eq!(tokio::join!(device.read(0, BLOCK_SIZE), end_outage).0.is_ok(), mappable);
    }
}

#[tokio::test(start_paused = true)]
async fn resumption_quiesces_a_disk_again_only_if_it_had_no_client() {
    for is_disconnected in [true, false] {
        let [crashed, restarted, peer] = Cluster::default().start_hosts().await;
        let disk = create_written_disk(&crashed).await;
        let device = crashed.daemon.exports.get_export(disk.name()).unwrap().device.clone();
        device.flush().await.unwrap();
        if is_disconnected {
            device.record_disconnection();
        }
        sleep(Duration::from_secs(5)).await;
        crashed.process.crash();
        *restarted.socket.journals.lock() = crashed.socket.journals.lock().clone();
        wakedisk_host::resume_export(&restarted.daemon.exports, disk.attachment_id()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        restarted.process.crash();
        wait_for_takeover(&peer).await;
        assert_eq!(peer.client.list_all_disks().await.unwrap()[0].may_lack_writes, !is_disconnected);
    }
}

#[tokio::test(start_paused = true)]
async fn guest_whose_adoption_cannot_bind_its_socket_is_resumed() {
    let [predecessor, successor] = Cluster::default().start_hosts().await;
    let disk = create_written_disk(&predecessor).await;
    let (export, exports) = (predecessor.daemon.exports.get_export(disk.name()).unwrap(), &successor.daemon.exports);
    let log = exports.engine.get_receiving_log().await;
    let target = predecessor.daemon.engine.resolve_handover_target(log.id()).await.unwrap();
    let moved = wakedisk_host::hand_over_export(&predecessor.daemon.exports, &export, target).await.unwrap();
    *successor.socket.journals.lock() = predecessor.socket.journals.lock().clone();
    *successor.socket.bind_error.lock() = Some("no thread can be started");
    wakedisk_host::adopt_export(exports, log, moved, async |_, socket| socket).await.unwrap_err();
    *successor.socket.bind_error.lock() = None;
    wakedisk_host::resume_export(exports, disk.attachment_id()).await.unwrap();
    assert!(exports.get_export(disk.name()).unwrap().device.read(0, BLOCK_SIZE).await.unwrap() == UNFLUSHED_DATA);
}
