//! `wakedisk bench` on files.

use crate::local_cluster::{build_command, read_json};

#[test]
fn io_benchmark_verifies_a_file_in_both_modes() {
    let directory = tempfile::tempdir().unwrap();
    for options in ["", "--write-cache"] {
        let command_line =
            format!("bench io --size 16M --duration 100ms --rounds 1 --latency 0 --protocol file {options}");
        let figures = &read_json(&mut build_command(directory.path(), command_line.trim_end()))["figures"];
        assert!(figures["random_write_depth_32_iops"].as_f64().unwrap() > 0.0, "{figures}");
        assert!(figures["verified_block_count"].as_f64().unwrap() >= 4096.0, "{figures}");
    }
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn fault_campaign_on_files_finds_no_broken_promise() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench faults --protocols file --duration 30s --hosts 3 --disks 32 --guests 8 --session-duration 5s \
                        --host-fault-interval 3s --store-fault-interval 2s --latency 2ms..20ms \
                        --host-arg=--cache-size=64M --host-arg=--commit-size-target=64K";
    let report = read_json(&mut build_command(directory.path(), command_line));
    for name in ["fault_count", "file_session_count", "flush_after_write_count", "verified_block_count"] {
        assert!(report["figures"][name].as_f64() > Some(0.0), "{name}: {report}");
    }
    assert_eq!(report["figures"]["read_back_disk_count"].as_f64(), Some(32.0), "{report}");
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn fault_campaign_on_write_through_files_finds_no_broken_promise() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench faults --protocols file --write-through --duration 20s --hosts 3 --disks 16 --guests 4 \
                        --session-duration 5s --host-fault-interval 3s --store-fault-interval 2s --latency 2ms..20ms \
                        --host-arg=--cache-size=64M";
    let report = read_json(&mut build_command(directory.path(), command_line));
    for name in ["fault_count", "file_session_count", "flush_after_write_count", "verified_block_count"] {
        assert!(report["figures"][name].as_f64() > Some(0.0), "{name}: {report}");
    }
}

#[test]
fn memory_benchmark_uploads_little_more_than_the_changed_pages() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "bench memory --size 64M --touched-size 8M --changed-size 4M --resumptions 2 --latency 0";
    let figures = &read_json(&mut build_command(directory.path(), command_line))["figures"];
    assert!((1.0..1.2).contains(&figures["sleep_2_upload_ratio"].as_f64().unwrap()), "{figures}");
    assert_eq!(figures["verified_block_count"].as_f64(), Some(16384.0), "{figures}");
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}
