//! Hosts with `--log-server`.

use wakedisk_bench::Guest;
use wakedisk_bench::load::{Load, LoadArgs, collect_samples};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServerConfig, StoreConfig};
use wakedisk_dev_store::Settings;

use crate::fixture::*;

async fn start_fixture(host_count: usize) -> Fixture {
    let store = StoreConfig::InMemory(Settings { latency: "2ms..20ms".parse().unwrap(), ..Settings::default() });
    let log_servers = LogServerConfig { count: 3, ..LogServerConfig::default() };
    let config = ClusterConfig { host_count, log_servers, store, ..ClusterConfig::new(BINARY) };
    Fixture::from_cluster(Cluster::start(config).await.unwrap())
}

/// Flushes until `member_count` log servers alone have acknowledged 30 flushes in a row.
pub async fn flush_to_log_servers(fixture: &Fixture, guest: &Guest, member_count: usize) {
    let host = fixture.get_host(guest.disk.host_index);
    wait_until("a run of flushes through log servers", async || {
        let servers = host.client().get_host().await.unwrap().log_servers;
        let initial_count = read_metric(host.client(), "commit_objects_total").await;
        for block in 0..30 {
            write_and_flush(guest, block, 2).await;
        }
        servers.iter().filter(|server| server.is_member).count() == member_count
            && read_metric(host.client(), "commit_objects_total").await == initial_count
    })
    .await;
}

async fn start_load(guests: &[Guest]) -> Load {
    let load =
        Load::start(&LoadArgs { rate: Some(100.0), working_set: 4 << 20, ..LoadArgs::default() }, guests).unwrap();
    wait_for_flushes(&load, 10).await;
    load
}

async fn finish_load(guests: &[Guest], load: Load) {
    wait_for_flushes(&load, 10).await;
    collect_samples(guests, await_with_timeout("the end of the load", load.stop()).await).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flushes_survive_the_loss_of_their_host_and_its_zone() {
    let fixture = start_fixture(2).await;
    let guests = fixture.create_guests(2, 0).await;
    flush_to_log_servers(&fixture, &guests[0], 3).await;
    write_and_flush(&guests[1], 0, 1024).await;
    fixture.destroy_host(&guests);
    fixture.cluster.log_servers()[0].destroy().unwrap();
    let guests = fixture.take_over(&guests, 1).await;
    flush_to_log_servers(&fixture, &guests[0], 2).await;
    let output = read_stdout(&mut fixture.build_client_command(1, &["hosts"]));
    let server_row = output.lines().find(|line| line.contains(&fixture.cluster.log_servers()[0].get_url()));
    assert!(server_row.is_some_and(|row| row.contains("zone-a") && row.contains("unavailable")), "{output}");
    fixture.cluster.log_servers()[0].restart().await.unwrap();
    flush_to_log_servers(&fixture, &guests[0], 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guests_continue_through_a_rolling_restart_and_an_upgrade() {
    let fixture = start_fixture(2).await;
    let guests = fixture.create_guests(4, 0).await;
    let (probe, load) = (fixture.create_guest("probe", 0).await, start_load(&guests).await);
    for server in fixture.cluster.log_servers() {
        server.restart().await.unwrap();
        flush_to_log_servers(&fixture, &probe, 3).await;
    }
    fixture.get_host(0).upgrade().await.unwrap();
    flush_to_log_servers(&fixture, &probe, 3).await;
    finish_load(&guests, load).await;
    fixture.destroy_host(&guests);
    fixture.take_over(&guests, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_host_reattaches_its_other_disks_and_cannot_flush_the_one_that_it_lost() {
    let fixture = start_fixture(2).await;
    let guests = fixture.create_guests(2, 0).await;
    for guest in &guests {
        flush_to_log_servers(&fixture, guest, 3).await;
    }
    fixture.get_host(0).pause().unwrap();
    let successor = fixture.connect_guest(&guests[0].disk.name, 1, true).await;
    fixture.get_host(0).resume().unwrap();
    assert!(await_with_timeout("a flush", guests[0].session.flush()).await.is_err());
    flush_to_log_servers(&fixture, &guests[1], 3).await;
    fixture.verify_disks(&[successor, guests[1].clone()]).await;
}
