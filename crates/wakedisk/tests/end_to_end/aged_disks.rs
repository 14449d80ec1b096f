//! Benchmarks on aged disks and with real block contents.

use std::fs::File;

use crate::local_cluster::{build_command, read_json};

#[test]
fn one_image_serves_every_benchmark_and_its_content_is_verified() {
    let directory = tempfile::tempdir().unwrap();
    let build_bench_command = |arguments: &str| build_command(directory.path(), &format!("bench {arguments}"));
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    read_json(
        build_bench_command("age image --disks 2 --disk-size 10M --divergence-interval 384K").stderr(full_device),
    );
    for (arguments, figure) in [
        ("flush --duration 1s --warm-up 0s --bulk-rate 1M --link-rate 1Gbit", "/verified_block_count"),
        ("takeover --warm-up 1s", "/verified_block_count"),
        ("wake --case first-read --repeats 1", "/full_first_read_ms/count"),
        ("index --case cached-read --duration 1s", "/cached_read_count"),
        ("index --case scattered-write --duration 4s", "/pack_bytes_per_scattered_write"),
        ("index --case sequential-read,fsck", "/sequential_read_gets_per_gib"),
    ] {
        let report =
            read_json(&mut build_bench_command(&format!("{arguments} --aged image --disks 2 --profile zonal")));
        assert!(report["figures"].pointer(figure).unwrap().as_f64().unwrap() > 0.0, "{report}");
    }

    // With another divergence interval, the benchmark expects other data than the disks hold.
    let path = directory.path().join("image/image.json");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("393216", "524288")).unwrap();
    for (arguments, expected) in [
        ("index --case sequential-read --aged image", "UnwrittenData"),
        ("flush --disks 3 --aged image", "--aged has 2"),
        ("flush --aged absent", "bench age"),
        ("age image", "is not empty"),
    ] {
        let output = build_bench_command(arguments).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn flushes_and_jobs_with_real_blocks_are_verified() {
    let directory = tempfile::tempdir().unwrap();
    for arguments in
        ["flush --duration 1s --warm-up 0s", "flush --duration 1s --warm-up 0s --rate 20", "jobs --no-think-time"]
    {
        let command_line =
            format!("bench {arguments} --real-blocks --disks 4 --latency 0 --host-arg=--put-budget=2000");
        let report = read_json(&mut build_command(directory.path(), &command_line));
        assert!(report["figures"]["verified_block_count"].as_f64().unwrap() > 0.0, "{report}");
    }
}
