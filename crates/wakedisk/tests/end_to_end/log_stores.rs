//! Hosts with `--log-store`.

use wakedisk_api::{AcceptCheckpointRequest, WakeRequest};
use wakedisk_bench::Guest;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LOG_STORE_BUCKETS, StoreAccess, StoreConfig};
use wakedisk_dev_store::{DEFAULT_BUCKET, Fault, FaultKind, Settings};
use wakedisk_store::{Backend, PutCondition};

use crate::fixture::*;
use crate::local_cluster::{build_command, read_json};

async fn start_fixture(host_count: usize) -> Fixture {
    let store = StoreConfig::InMemory(Settings { latency: "2ms..20ms".parse().unwrap(), ..Settings::default() });
    let config = ClusterConfig { host_count, log_store_count: 3, store, ..ClusterConfig::new(BINARY) };
    Fixture::from_cluster(Cluster::start(config).await.unwrap())
}

/// Flushes until the log stores alone have acknowledged 30 flushes in a row.
pub async fn flush_to_log_stores(fixture: &Fixture, guest: &Guest) {
    let host = fixture.get_host(guest.disk.host_index);
    wait_until("a run of zonal flushes", async || {
        let initial_count = read_metric(host.client(), "commit_objects_total").await;
        for block in 0..30 {
            write_and_flush(guest, block, 2).await;
        }
        read_metric(host.client(), "commit_objects_total").await == initial_count
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flushes_survive_the_loss_of_their_host_and_its_zone() {
    for is_reachable in [false, true] {
        let fixture = start_fixture(2).await;
        let (guests, control) = (fixture.create_guests(1, 0).await, fixture.get_store_control());
        flush_to_log_stores(&fixture, &guests[0]).await;
        fixture.destroy_host(&guests);
        control.empty_bucket(LOG_STORE_BUCKETS[0]).await.unwrap();
        let outage = Fault::new(FaultKind::DropRequest).with_bucket(LOG_STORE_BUCKETS[0]);
        let outage_id = if is_reachable { None } else { Some(control.add_fault(&outage).await.unwrap()) };
        fixture.cluster.add_host(&[]).await.unwrap();
        let guests = fixture.take_over(&guests, 2).await;
        write_and_flush(&guests[0], 0, 2).await;
        if let Some(outage_id) = outage_id {
            control.remove_fault(outage_id).await.unwrap();
        }
        flush_to_log_stores(&fixture, &guests[0]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_of_the_main_bucket_does_not_seal_the_original_log() {
    // A peer could take over the host during its pause.
    let fixture = start_fixture(1).await;
    let guest = fixture.create_guest("disk", 0).await;
    flush_to_log_stores(&fixture, &guest).await;
    let access = fixture.cluster.store_access();
    let copy_access = StoreAccess { url: format!("{}-copy", access.url), ..access.clone() };
    let (original, copy) = (access.connect().unwrap(), copy_access.connect().unwrap());
    fixture.get_host(0).pause().unwrap();
    for object in original.list("", None, 1000).await.unwrap().objects {
        let Ok(content) = original.get(&object.key, None).await else { continue };
        copy.put(&object.key, vec![content.bytes], PutCondition::None).await.unwrap();
    }
    fixture.get_host(0).resume().unwrap();
    let config = ClusterConfig { store: StoreConfig::External(copy_access), ..ClusterConfig::new(BINARY) };
    let copy_cluster = Cluster::start(config).await.unwrap();
    let request = WakeRequest { force: true, ..Default::default() };
    let error = copy_cluster.get_host(0).client().wake_disk("disk", &request).await.unwrap_err();
    assert!(error.message.contains("has no marker"), "{error}");
    flush_to_log_stores(&fixture, &guest).await;
    assert_eq!(read_metric(fixture.get_host(0).client(), "sealed_logs_total").await, 0.0);
}

/// The original host answers HTTP, but cannot check in its bucket whether the other host serves the same store.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn takeover_in_a_copy_keeps_the_records_of_a_host_that_is_cut_off_from_its_bucket() {
    let fixture = start_fixture(1).await;
    let (guests, control) = (fixture.create_guests(1, 0).await, fixture.get_store_control());
    flush_to_log_stores(&fixture, &guests[0]).await;
    let outage = Fault::new(FaultKind::DropRequest).with_client(fixture.get_host(0).access_key_id());
    control.add_fault(&outage.with_bucket(DEFAULT_BUCKET)).await.unwrap();
    control.copy_bucket_for_client(DEFAULT_BUCKET, "host-1").await.unwrap();
    let copy_host = fixture.cluster.add_host(&[]).await.unwrap();
    // The original's host answers probes until it can verify their sender.
    copy_host
        .client()
        .wake_disk(&guests[0].disk.name, &WakeRequest { force: true, ..Default::default() })
        .await
        .unwrap();
    let has_left_records = async || copy_host.get_process().read_log_tail().contains("retaining the log's records");
    wait_until("the clean-up in the copy", has_left_records).await;

    copy_host.kill();
    fixture.destroy_host(&guests);
    fixture.cluster.add_host(&[]).await.unwrap();
    fixture.take_over(&guests, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_refuses_one_bucket_under_two_spellings() {
    let cluster = Cluster::start(ClusterConfig::new(BINARY)).await.unwrap();
    let StoreAccess { url, endpoint, .. } = cluster.store_access();
    let endpoints =
        [endpoint.clone(), endpoint.replace("127.0.0.1", "localhost"), endpoint.replace("127.0.0.1", "LOCALHOST")];
    let arguments = [format!("--log-store={url},{url},{url}"), format!("--log-store-endpoint={}", endpoints.join(","))];
    // A host starts without the log stores if they do not answer within a second, as on a loaded machine.
    let is_refused = async || match cluster.add_host(&arguments.each_ref().map(String::as_str)).await {
        Ok(host) => {
            assert!(host.get_process().read_log_tail().contains("a log store is unavailable"));
            host.kill();
            false
        }
        Err(error) => {
            assert!(format!("{error:#}").contains("are one bucket"), "{error:#}");
            true
        }
    };
    wait_until("the refusal", is_refused).await;
}

#[test]
fn fault_campaign_with_zone_faults_finds_no_broken_promise() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench faults --log-stores 3 --duration 20s --hosts 3 --disks 16 --guests 4 --session-duration 5s \
                        --host-fault-interval 3s --store-fault-interval 2s --latency 2ms..20ms \
                        --host-arg=--cache-size=64M";
    let report = read_json(&mut build_command(directory.path(), command_line));
    for name in ["fault_zone_erasure_count", "flush_after_write_count", "verified_block_count"] {
        assert!(report["figures"][name].as_f64() > Some(0.0), "{name}: {report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_sees_the_loss_of_a_log_and_accepts_the_checkpoint() {
    // A peer could recover the log before the zones are emptied.
    let fixture = start_fixture(1).await;
    let (guests, control) = (fixture.create_guests(1, 0).await, fixture.get_store_control());
    flush_to_log_stores(&fixture, &guests[0]).await;
    fixture.destroy_host(&guests);
    for bucket in &LOG_STORE_BUCKETS[..2] {
        control.empty_bucket(bucket).await.unwrap();
    }
    let host = fixture.cluster.add_host(&[]).await.unwrap();
    let (client, name) = (host.client(), &guests[0].disk.name);
    client.wake_disk(name, &WakeRequest { force: true, ..Default::default() }).await.unwrap_err();
    let stall_reason = client.get_disk_status(name).await.unwrap().stall_reason.unwrap();
    assert!(stall_reason.contains("takeover") && stall_reason.contains(LOG_STORE_BUCKETS[1]), "{stall_reason}");

    let report = client.accept_checkpoint(name, AcceptCheckpointRequest::default()).await.unwrap();
    assert!(report.loss.is_some_and(|loss| !loss.is_discarded));
    client.wake_disk(name, &WakeRequest::default()).await.unwrap_err();
    client.accept_checkpoint(name, AcceptCheckpointRequest { discard_flushes: true }).await.unwrap();
    assert_eq!(client.wake_disk(name, &WakeRequest::default()).await.unwrap().generation, report.disk.generation);
}
