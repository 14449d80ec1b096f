//! Guests whose resumption is postponed, and the name by which the cluster knows their host.

use std::fs;

use wakedisk_api::{Protocol, WakeRequest};
use wakedisk_dev_cluster::{Cluster, ClusterConfig};
use wakedisk_dev_store::{Fault, FaultKind};

use crate::configuration::{build_host_command, start_host};
use crate::fixture::*;
use crate::restart::{DATA, connect_client, wait_until_resumed, write_unflushed};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn metric_hosts_and_status_show_a_waiting_guest_until_it_continues() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, (attachment, _client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    assert!(host.terminate().await.unwrap().success());
    fs::create_dir(&attachment.socket_path).unwrap();
    host.restart().await.unwrap();
    let count_reports = async || {
        let mut reports = vec![fixture.get_host(1).client().list_hosts().await.unwrap().remove(0).error];
        for index in 0..2 {
            reports
                .push(fixture.get_host(index).client().get_disk_status(&attachment.disk).await.unwrap().stall_reason);
        }
        reports.iter().flatten().filter(|report| report.contains("cannot listen on")).count()
    };
    wait_until("the reports of the cause", async || count_reports().await == 3).await;
    assert_eq!(read_metric(host.client(), "waiting_guests").await, 1.0);
    fs::remove_dir(&attachment.socket_path).unwrap();
    wait_until("the resumption", async || read_metric(host.client(), "waiting_guests").await == 0.0).await;
    assert_eq!(count_reports().await, 0);
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn saved_header_outlasts_a_start_that_cannot_resume_and_the_loss_of_its_shared_memory() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, (attachment, _client)) = (fixture.get_host(0), write_unflushed(&fixture, Protocol::Nbd).await);
    assert!(host.terminate().await.unwrap().success());
    let process = host.spawn_successor(&[&format!("--store={}-other", fixture.cluster.store_access().url)]).unwrap();
    host.switch_to(process.clone()).await.unwrap();
    assert_eq!(read_metric(host.client(), "waiting_guests").await, 1.0);
    assert!(process.terminate(TIMEOUT).await.unwrap().success());
    // A `socket-dir` in a tmpfs has no link.
    drop(fs::read_link(host.get_socket_directory().join("journals")).and_then(fs::remove_dir_all));
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
    wait_until("the removal of the header", async || host.list_journals().len() == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_does_not_wait_for_the_silent_record_of_a_waiting_guest() {
    let cluster = Cluster::start(ClusterConfig { has_key_store: true, ..ClusterConfig::new(BINARY) }).await.unwrap();
    let fixture = Fixture::from_cluster(cluster);
    let host = fixture.get_host(0);
    for command_line in ["tenant create acme", "create disk --size 1G --tenant acme", "wake disk"] {
        read_stdout(&mut fixture.build_client_command(0, &Vec::from_iter(command_line.split(' '))));
    }
    assert!(host.terminate().await.unwrap().success());
    let fault = Fault::new(FaultKind::DropRequest).with_key_containing("tenants/acme");
    fixture.get_store_control().add_fault(&fault).await.unwrap();
    host.restart().await.unwrap();
    // This returns once the first attempt is in the background, where it waits for the record.
    host.client().list_all_disks().await.unwrap();
    assert!(host.terminate().await.unwrap().success());
    let log = fs::read_to_string(host.get_socket_directory().with_file_name("host.log")).unwrap();
    assert!(log.contains("the key store has not answered for tenant acme"), "{log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn name_of_a_running_host_is_refused_unless_guests_wait() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let host = fixture.get_host(0);
    let build_command = || {
        let mut command = build_host_command(&fixture, "replacement");
        command.arg("--name=host-0");
        command
    };
    let log_path = fixture.cluster.directory().join("replacement.log");
    let duplicate = wakedisk_dev_cluster::Process::spawn("host", build_command(), &log_path).unwrap();
    let renamed = fixture.get_host(1).spawn_successor(&["--name=host-0"]).unwrap();
    for process in [&duplicate, &renamed] {
        assert!(!process.wait_for_exit(TIMEOUT).await.unwrap().success());
        assert!(process.read_log_tail().contains("a host named host-0 is running"), "{}", process.read_log_tail());
    }

    let (attachment, _client) = write_unflushed(&fixture, Protocol::Nbd).await;
    host.upgrade().await.unwrap();
    host.kill();
    let _replacement = start_host(build_command(), &log_path).await;
    host.restart().await.unwrap();
    wait_until_resumed(&fixture, &attachment).await;
    host.upgrade().await.unwrap();
    assert_eq!(host.client().wake_disk(&attachment.disk, &WakeRequest::default()).await.unwrap().id, attachment.id);
}
