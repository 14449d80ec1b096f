//! `wakedisk trace`, and the benchmarks that replay traces.

use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use wakedisk_block::{BlockDevice, MemoryDevice};
use wakedisk_dev_cluster::Process;
use wakedisk_nbd::{Client, Server};

use crate::fixture::*;
use crate::local_cluster::{build_command, read_json};

fn get_figure(report: &Value, path: &str) -> f64 {
    report["figures"].pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {path} in {report}"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_replays_and_detects_a_lost_flush() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let device = Arc::new(MemoryDevice::new(1 << 30));
    let server = Server::bind(&directory.join("disk.sock"), "disk", device.clone()).unwrap();
    let build_trace_command =
        |line: &str| -> Command { build_command(directory, &format!("trace {line} {}", server.uri())) };

    let command = build_trace_command("record --socket proxy.sock --output job.trace");
    let proxy = Process::spawn("proxy", command, &directory.join("proxy.log")).unwrap();
    proxy.wait_until_ready(|| async { proxy.read_log_tail().contains("nbd+unix") }).await.unwrap();
    let client = Client::connect(proxy.read_log_tail().trim()).await.unwrap();
    client.write_fua(4096, vec![1; 8192].into()).await.unwrap();
    assert_eq!(client.read(0, 8192).await.unwrap(), [[0; 4096], [1; 4096]].concat());
    client.disconnect().await;
    assert!(proxy.terminate(TIMEOUT).await.unwrap().success(), "{}", proxy.read_log_tail());
    let summary = &read_json(&mut build_command(directory, "trace list job.trace"))["traces"][0]["summary"];
    assert_eq!([&summary["written_bytes"], &summary["flush_count"], &summary["read_bytes"]], [8192, 1, 8192]);

    assert_fails_with(&mut build_trace_command("replay job.trace"), "pass --erase");
    assert_fails_with(&mut build_trace_command("replay sqlite-wal --erase"), "but the disk has 1073741824");
    assert_fails_with(&mut build_trace_command("replay sqlite"), "neither a built-in trace");
    assert_fails_with(&mut build_trace_command("replay proxy.log"), "not a valid trace");
    assert_eq!(device.read(4096, 1).await.unwrap(), [1].as_slice());

    read_stdout(&mut build_trace_command("replay job.trace --assume-empty"));
    read_stdout(&mut build_trace_command("replay job.trace --history history --erase"));
    let old_block = device.read(4096, 4096).await.unwrap();
    read_stdout(&mut build_trace_command("replay job.trace --history history"));
    assert_eq!(read_json(&mut build_trace_command("check history --uri"))["check"]["session_count"], 3);
    device.write(4096, old_block).await.unwrap();
    let output = run_command(&mut build_trace_command("check history --uri"));
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains("LostFlush"), "{output:?}");
}

#[test]
fn jobs_benchmark_times_each_trace() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench jobs --trace git,pip --disks 4 --hosts 2 --no-think-time --latency 5ms";
    let report = read_json(&mut build_command(directory.path(), command_line));
    assert_eq!([get_figure(&report, "/git_job_ms/count"), get_figure(&report, "/pip_wait_ms/count")], [2.0, 2.0]);
    assert!(get_figure(&report, "/pip_wait_ms/p50") >= 50.0 * 5.0, "{report}");
    assert!(get_figure(&report, "/puts_per_flush") > 0.0 && get_figure(&report, "/verified_block_count") > 0.0);
}

#[test]
fn wake_benchmark_reads_from_empty_caches() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench wake --disks 2 --repeats 1 --disk-size 8G --dense-size 1M --trace git-test --fill reads \
                        --previous same --crash-after 1s --age 2 --latency 0";
    let report = read_json(&mut build_command(directory.path(), command_line));
    for name in ["empty_first_read_ms", "full_first_read_ms", "sleep_ms"] {
        assert_eq!(get_figure(&report, &format!("/{name}/count")), 2.0);
    }
    assert!(get_figure(&report, "/idle_rss_mib_per_disk").is_finite());
    for condition in ["clean", "crash", "aged", "small_cache"] {
        assert!(get_figure(&report, &format!("/{condition}_same_fetched_mib_per_wake")) > 10.0, "{report}");
    }
}
