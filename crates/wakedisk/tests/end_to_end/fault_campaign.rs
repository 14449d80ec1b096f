//! A short run of `wakedisk bench faults`.

use crate::local_cluster::{build_command, read_json};

#[test]
fn fault_campaign_finds_no_broken_promise() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench faults --duration 30s --hosts 3 --disks 32 --guests 8 --session-duration 5s \
                        --host-fault-interval 3s --store-fault-interval 2s --latency 2ms..20ms \
                        --host-arg=--cache-size=64M --host-arg=--commit-size-target=64K";
    let report = read_json(&mut build_command(directory.path(), command_line));
    let get_count = |name: &str| report["figures"][format!("{name}_count")].as_f64().unwrap_or(0.0);
    for name in ["fault", "flush_after_write", "normal_wake", "verified_block"] {
        assert!(get_count(name) > 0.0, "{name}: {report}");
    }
    assert_eq!(get_count("read_back_disk"), 32.0, "{report}");

    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn operators_find_no_request_that_takes_effect_late() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench faults --duration 30s --hosts 3 --disks 8 --guests 2 --operators 8 \
                        --host-fault-interval 3s --store-fault-interval 2s --latency 2ms..20ms \
                        --host-arg=--cache-size=64M --host-arg=--commit-size-target=64K";
    let report = read_json(&mut build_command(directory.path(), command_line));
    for name in ["operator_delete_count", "operator_timeout_count", "operator_verified_read_count"] {
        assert!(report["figures"][name].as_f64() > Some(0.0), "{name}: {report}");
    }
}

#[test]
fn campaign_with_log_server_faults_finds_no_broken_promise() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench faults --log-servers 3 --duration 30s --hosts 3 --disks 16 --guests 4 --session-duration 5s \
                        --host-fault-interval 3s --store-fault-interval 2s --latency 2ms..20ms \
                        --host-arg=--cache-size=64M";
    let report = read_json(&mut build_command(directory.path(), command_line));
    let figures = report["figures"].as_object().unwrap();
    assert!(figures.keys().any(|name| name.starts_with("fault_log_server_")), "{report}");
    for name in ["log_server_batch_count", "flush_after_write_count", "verified_block_count"] {
        assert!(report["figures"][name].as_f64() > Some(0.0), "{name}: {report}");
    }
}

#[test]
fn campaign_in_which_a_tenant_loses_its_key_finds_no_broken_promise() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench faults --tenants --duration 30s --hosts 3 --disks 30 --guests 6 --session-duration 3s \
                        --host-fault-interval 3s --store-fault-interval 2s --latency 2ms..20ms \
                        --host-arg=--cache-size=64M --host-arg=--commit-size-target=64K";
    let report = read_json(&mut build_command(directory.path(), command_line));
    for name in ["wake_without_key_count", "flush_after_write_count", "verified_block_count"] {
        assert!(report["figures"][name].as_f64() > Some(0.0), "{name}: {report}");
    }
    assert_eq!(report["figures"]["read_back_disk_count"], 30.0, "{report}");
}
