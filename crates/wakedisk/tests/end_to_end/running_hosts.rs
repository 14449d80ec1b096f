//! Benchmarks on hosts that they did not start.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use wakedisk_bench::Guest;
use wakedisk_dev_cluster::Process;

use crate::fixture::*;
use crate::local_cluster::read_json;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn benchmarks_take_over_from_a_host_that_is_killed() {
    for (command_line, figure) in [
        ("bench takeover --standby-on auto", "time_to_first_read_ms"),
        (
            "bench wake --case cold-start --condition crash --previous same --trace python-import --fill reads",
            "crash_same_total_ms",
        ),
    ] {
        let fixture = Fixture::start(StoreKind::DevStore, 2).await;
        let (victim, standby) = (fixture.get_host(0), fixture.get_host(1));
        let mut command = fixture.build_client_command(0, &Vec::from_iter(command_line.split(' ')));
        command.args(["--disks=2", "--json", "--api", victim.client().api_url()]);
        command.args(["--standby-api", standby.client().api_url()]).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
        let (mut stderr, mut log) = (BufReader::new(child.stderr.take().unwrap()), String::new());
        while !log.contains("waiting for the failure") {
            assert!(await_with_timeout("the preparation", stderr.read_line(&mut log)).await.unwrap() > 0, "{log}");
        }
        victim.destroy().unwrap();
        await_with_timeout("the takeover", stderr.read_to_string(&mut log)).await.unwrap();
        let output = child.wait_with_output().await.unwrap();
        assert!(output.status.success(), "{log}");
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["figures"][figure]["count"], 2);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fleet_benchmark_takes_every_disk_through_each_phase() {
    let fixture = Fixture::start(StoreKind::DevStore, 3).await;
    let [api_url, standby_url, reader_url] =
        [0, 1, 2].map(|index| fixture.get_host(index).client().api_url().to_owned());
    let start_at = (SystemTime::now() + Duration::from_secs(8)).duration_since(UNIX_EPOCH).unwrap().as_secs();
    let options = format!(
        "bench fleet --disks=2 --rate=20 --start-at={start_at} --wake-duration=1s --steady-duration=2s --recovery-duration=0s \
         --sleep-duration=0s --api={api_url} --standby-api={standby_url} --reader-api={reader_url}"
    );
    let report = read_json(&mut fixture.build_client_command(0, &Vec::from_iter(options.split(' '))));
    for phase in ["wake", "recovery", "sleep", "verification"] {
        assert_eq!(report["figures"][format!("{phase}_finished_ms")]["count"], 2, "phase={phase}");
    }
    assert!(report["figures"]["verified_block_count"].as_f64().unwrap() >= 2.0, "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_serves_only_the_sockets_of_its_directory() {
    let (fixture, directory) = (Fixture::start(StoreKind::DevStore, 1).await, tempfile::tempdir().unwrap());
    let guest = fixture.create_guest("disk", 0).await;
    write_and_flush(&guest, 0, 4).await;
    Guest::disconnect_all(std::slice::from_ref(&guest)).await;
    let path = fixture.get_host(0).client().wake_disk("disk", &Default::default()).await.unwrap().socket_path;
    let mut command = fixture.build_client_command(0, &["bench", "relay", "--listen=127.0.0.1:0", "--socket-dir"]);
    command.arg(path.parent().unwrap());
    let log_path = directory.path().join("relay.log");
    let relay = Process::spawn("relay", command, &log_path).unwrap();
    relay.wait_until_ready(|| async { fs::read_to_string(&log_path).unwrap().ends_with('\n') }).await.unwrap();
    let address = relay.read_log_tail().trim().strip_prefix("listening on ").unwrap().to_owned();

    let mut stream = tokio::net::TcpStream::connect(&address).await.unwrap();
    stream.write_all(format!("{}\n", path.display()).as_bytes()).await.unwrap();
    assert_eq!(await_with_timeout("the refusal", stream.read(&mut [0])).await.unwrap(), 0);

    let mut disk = guest.disk;
    disk.uri = format!("nbd+relay://{address}/{}", path.file_name().unwrap().display());
    fixture.verify_disks(&[Guest::connect(&fixture.recorder, &disk).await.unwrap()]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn populated_disks_have_garbage_that_gc_deletes() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let mut command = fixture.build_client_command(0, &["bench", "populate", "--disks=3", "--dead-per-disk=5"]);
    read_json(command.args(["--store-endpoint", &fixture.cluster.store_access().endpoint]));
    assert_eq!(fixture.get_host(0).client().list_all_disks().await.unwrap().len(), 3);
    assert_eq!(read_json(&mut fixture.build_client_command(0, &["gc"]))["deleted_object_count"], 15);
}
