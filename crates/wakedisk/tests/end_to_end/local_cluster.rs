//! The commands that start their own cluster: `dev`, `demo` and `bench`.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use wakedisk_api::TOKEN_VARIABLE;
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::{Process, ReservedPort, ResourceUsage};

use crate::fixture::*;

/// Builds a command that keeps all its files in `directory`.
pub fn build_command(directory: &Path, command_line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(command_line.split_whitespace()).current_dir(directory).env("TMPDIR", directory);
    command.env("WAKEDISK_DEV_FILE", "dev.json").env_remove("WAKEDISK_API").env_remove(TOKEN_VARIABLE);
    command
}

pub fn read_json(command: &mut Command) -> Value {
    serde_json::from_str(&read_stdout(command.arg("--json"))).unwrap()
}

/// Returns the process of `wakedisk dev` and the pids of its children.
pub async fn start_dev(directory: &Path, log_name: &str) -> (Process, Vec<u32>) {
    start_dev_with_flags(directory, log_name, "").await
}

async fn start_dev_with_flags(directory: &Path, log_name: &str, flags: &str) -> (Process, Vec<u32>) {
    let command = build_command(directory, &format!("dev --hosts 2 --dir state --latency 0 {flags}"));
    let process = Process::spawn("dev", command, &directory.join(log_name)).unwrap();
    process.wait_until_ready(|| async { process.read_log_tail().contains("is ready") }).await.unwrap();
    let pids = process.read_log_tail().lines().filter_map(|line| line.split_once("  pid ")?.1.parse().ok()).collect();
    (process, pids)
}

async fn wake_and_connect(directory: &Path) -> wakedisk_nbd::Client {
    let attachment = read_json(&mut build_command(directory, "wake disk --on host-1"));
    wakedisk_nbd::Client::connect(attachment["uri"].as_str().unwrap()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dev_keeps_its_disks_and_leaves_no_process() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let (process, _) = start_dev(directory, "first.log").await;
    read_stdout(&mut build_command(directory, "create disk --size 100G"));
    let client = wake_and_connect(directory).await;
    client.write_fua(0, "kept".into()).await.unwrap();
    client.disconnect().await;
    assert!(process.terminate(TIMEOUT).await.unwrap().success(), "{}", process.read_log_tail());
    assert!(!directory.join("dev.json").exists());

    let (process, pids) = start_dev(directory, "second.log").await;
    assert_eq!(wake_and_connect(directory).await.read(0, 4).await.unwrap(), "kept");
    assert_eq!(pids.len(), 3);
    process.kill();
    // An exited process that nobody has reaped has no resident memory.
    let has_exited = |&pid: &u32| ResourceUsage::read(pid).unwrap_or_default().resident_bytes == 0;
    wait_until("the exit of the store and the hosts", async || pids.iter().all(has_exited)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dev_recovers_a_flush_from_its_log_servers_after_a_kill() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let (process, pids) = start_dev_with_flags(directory, "first.log", "--log-servers 3").await;
    assert_eq!(pids.len(), 6);
    read_stdout(&mut build_command(directory, "create disk --size 1G"));
    wake_and_connect(directory).await.write_fua(0, "kept".into()).await.unwrap();
    process.kill();
    let has_exited = |&pid: &u32| ResourceUsage::read(pid).unwrap_or_default().resident_bytes == 0;
    wait_until("the exit of the cluster's processes", async || pids.iter().all(has_exited)).await;

    let _dev = start_dev_with_flags(directory, "second.log", "--log-servers 3").await;
    read_stdout(&mut build_command(directory, "wake disk --force --on host-1"));
    assert_eq!(wake_and_connect(directory).await.read(0, 4).await.unwrap(), "kept");
}

#[test]
fn benchmarks_verify_their_data_after_the_loss_of_a_zone_of_log_servers() {
    let directory = tempfile::tempdir().unwrap();
    let flush =
        "flush --disks 4 --rate 50 --duration 3s --disturbance-at 1s --disturbance-duration 1s --log-server-fault";
    for (command, figure) in [
        (format!("{flush} stop"), "flush_latency_during_ms"),
        (format!("{flush} destroy"), "flush_latency_during_ms"),
        ("takeover --disks 3 --other-disks 2 --lose-zone".to_owned(), "other_flush_latency_during_ms"),
    ] {
        let command_line =
            format!("bench {command} --warm-up 1s --latency 5ms --log-servers 3 --log-server-capacity 64M");
        let figures = &read_json(&mut build_command(directory.path(), &command_line))["figures"];
        assert!(figures[figure]["count"].as_u64() > Some(0), "{command}: {figures}");
        assert!(figures["verified_block_count"].as_f64() > Some(0.0), "{command}: {figures}");
    }
}

fn reserve_consecutive_ports() -> [ReservedPort; 2] {
    loop {
        let first_port = ReservedPort::reserve().unwrap();
        if let Ok(second_port) = ReservedPort::reserve_number(first_port.address().port() + 1) {
            return [first_port, second_port];
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dev_listens_on_the_given_ports_and_refuses_occupied_ones() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_consecutive_ports());
    let port_number = ports[0].address().port();
    let build_dev_command = || build_command(directory.path(), &format!("dev --hosts 2 --port {port_number}"));
    let process = Process::spawn("dev", build_dev_command(), &directory.path().join("dev.log")).unwrap();
    process.wait_until_ready(|| async { process.read_log_tail().contains("is ready") }).await.unwrap();

    let output = build_dev_command().output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success(), "{message}");
    assert!(message.contains(&format!("cannot listen on port {port_number}: Address already in use")), "{message}");

    let dev_file: Value = serde_json::from_slice(&fs::read(directory.path().join("dev.json")).unwrap()).unwrap();
    assert_eq!(dev_file["api_urls"], serde_json::json!([ports[0].get_url(), ports[1].get_url()]));
    assert!(ports[0].is_listening().await && ports[1].is_listening().await);
    assert!(process.terminate(TIMEOUT).await.unwrap().success(), "{}", process.read_log_tail());
}

#[test]
fn demo_passes_its_checks_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let output = read_stdout(&mut build_command(directory.path(), "demo"));
    assert!(output.matches("0 violations").count() == 3 && output.contains("With log servers"), "{output}");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn flush_reports_are_verified_and_mergeable() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench flush --hosts 2 --disks 4 --rate 50 --disk-skew 1 --empty-fraction 0.3 --bulk-rate 4M \
                        --duration 3s --warm-up 0s --latency 10ms";
    let report = read_json(&mut build_command(directory.path(), command_line));
    let get_figure = |report: &Value, path: &str| report["figures"].pointer(path).unwrap().as_f64().unwrap();
    assert!(get_figure(&report, "/flush_latency_ms/p50") >= 10.0, "{report}");
    for path in ["/empty_flush_latency_ms/count", "/put_count", "/host_peak_rss_mib", "/verified_block_count"] {
        assert!(get_figure(&report, path) > 0.0, "{path}: {report}");
    }

    fs::write(directory.path().join("report.json"), report.to_string()).unwrap();
    let merged = read_json(&mut build_command(directory.path(), "bench merge report.json report.json"));
    assert_eq!(get_figure(&merged, "/flush_latency_ms/count"), 2.0 * get_figure(&report, "/flush_latency_ms/count"));
}

#[test]
fn flush_benchmark_reports_each_group_of_guests_and_each_phase_of_a_disturbance() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench flush --disks 4 --rate 20 --scatter --light-disks 2 --light-rate 20 --neighbours 2 \
                        --bulk-rate 2M --large-flush-size 64K,1536K --large-flush-pause 100ms --duration 6s \
                        --warm-up 0s --interval 2s --disturbance-at 2s --disturbance-duration 2s --burst-factor 8 \
                        --slow-down-fraction 0.2 --load-link-rate 1Gbit --disturbed-link-rate 500Mbit \
                        --host-metric flush_records_total --fast-verify --latency 5ms";
    let report = read_json(&mut build_command(directory.path(), command_line));
    let get_figure = |path: &str| report["figures"].pointer(path).and_then(Value::as_f64).expect(path);
    assert!(get_figure("/flush_latency_during_ms/count") > 2.0 * get_figure("/flush_latency_before_ms/count"));
    for path in [
        "/light_flush_latency_after_ms/count",
        "/large_flush_64k_latency_ms/count",
        "/flush_worst_interval_p99_ms",
        "/uploaded_mb_per_second_during",
        "/wakedisk_flush_records_total_at_2s",
        "/store_error_count",
        "/verified_block_count",
    ] {
        assert!(get_figure(path) > 0.0, "{path}: {report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flush_benchmark_runs_on_existing_hosts_and_uris() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    let uri = fixture.wake_disk("disk", 0, false).await.uri;
    for target in [["--api", client.api_url()], ["--uri", &uri]] {
        let mut command =
            fixture.build_client_command(0, &["bench", "flush", "--disks=1", "--duration=1s", "--warm-up=0s"]);
        let report = read_json(command.args(target));
        assert!(report["figures"]["verified_block_count"].as_f64().unwrap() > 0.0, "{report}");
    }
    assert_eq!(client.get_host().await.unwrap().awake_disk_count, 1);
}

#[test]
fn io_benchmark_runs_over_both_protocols() {
    let directory = tempfile::tempdir().unwrap();
    for options in ["--protocol nbd --compare-nbdkit", "--protocol vhost-user-blk"] {
        let command_line = format!("bench io --size 16M --duration 100ms --rounds 1 --latency 0 {options}");
        let figures = &read_json(&mut build_command(directory.path(), &command_line))["figures"];
        assert!(figures["random_write_depth_32_iops"].as_f64().unwrap() > 0.0, "{figures}");
        assert!(figures["sequential_read_downloaded_kib"].as_f64().unwrap() >= 8192.0, "{figures}");
        assert_eq!(figures["nbdkit_random_read_depth_1_iops"].is_number(), options.contains("nbdkit"));
    }
}

#[test]
fn writing_ten_times_the_memory_limit_needs_no_flush() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench io --size 640M --rounds 0 --host-arg=--memory-limit=64M --latency 5ms";
    let figures = &read_json(&mut build_command(directory.path(), command_line))["figures"];
    assert!(figures["sequential_write_host_peak_rss_mib"].as_f64().unwrap() < 640.0, "{figures}");
    assert!(figures["verified_block_count"].as_f64().unwrap() >= 640.0 * 256.0, "{figures}");
}

#[test]
fn takeover_benchmark_runs_every_scenario() {
    let directory = tempfile::tempdir().unwrap();
    for (scenario, figure, expected_count, expected_reattached_count) in [
        ("kill", "time_to_first_read_ms", 3, 0.0),
        ("pause", "other_disk_stall_ms", 2, 2.0),
        ("unreachable", "other_disk_stall_ms", 2, 2.0),
        ("partition", "other_disk_stall_ms", 2, 2.0),
        ("outage --outage-duration 2s", "time_to_resume_ms", 3, 0.0),
    ] {
        let command_line = format!("bench takeover --disks 3 --warm-up 1s --latency 5ms --scenario {scenario}");
        let figures = &read_json(&mut build_command(directory.path(), &command_line))["figures"];
        assert_eq!(figures[figure]["count"], expected_count, "{scenario}: {figures}");
        assert_eq!(figures["reattached_disk_count"], expected_reattached_count, "{scenario}: {figures}");
    }
}
