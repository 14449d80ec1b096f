//! Interoperability. These tests need the Debian packages qemu-utils, libnbd-bin, nbdkit and fio.

use std::path::Path;
use std::time::Duration;

use tokio::process::Command;
use wakedisk_block::{BlockDevice, MemoryDevice};
use wakedisk_nbd::Client;

use crate::fixture::{Fixture, MIB, generate_data};
use crate::requests::check_random_requests;

/// Runs `script` with `$URI` set, and returns its output if it succeeds, or else its error output.
async fn run_script(fixture: &Fixture<MemoryDevice>, script: &str) -> Result<String, String> {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).env("URI", fixture.server.uri()).current_dir(&fixture.directory);
    let output = command.output().await.unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    if output.status.success() { Ok(stdout) } else { Err(stdout + &String::from_utf8_lossy(&output.stderr)) }
}

#[tokio::test]
async fn nbdinfo_reports_features_and_extents() {
    let fixture = Fixture::new(MemoryDevice::new(8 << 30));
    fixture.device.write(6 << 30, generate_data(1, 8192)).await.unwrap();
    let info = run_script(&fixture, r#"nbdinfo "$URI""#).await.unwrap();
    let flags = ["flush", "fua", "trim", "zero", "fast_zero", "df"].map(|flag| format!("can_{flag}: true"));
    let others = ["can_multi_conn: false", "base:allocation", "block_size_minimum: 1", "block_size_maximum: 33554432"];
    for expected in flags.iter().map(String::as_str).chain(others) {
        assert!(info.contains(expected), "{expected} is missing from {info}");
    }
    let map = run_script(&fixture, r#"nbdinfo --map "$URI" | awk '{ print $1, $2, $4 }'"#).await.unwrap();
    assert_eq!(map, "0 6442450944 hole,zero\n6442450944 8192 data\n6442459136 2147475456 hole,zero\n");
}

#[tokio::test]
async fn tools_do_not_disconnect_a_running_client() {
    let fixture = Fixture::new(MemoryDevice::new(1 << 30));
    let client = fixture.connect().await;
    let info = run_script(&fixture, r#"nbdinfo --list "$URI""#).await.unwrap();
    assert!(info.contains("export-size: 1073741824"), "{info}");
    let error = run_script(&fixture, r#"qemu-img info "$URI""#).await.unwrap_err();
    assert!(error.contains("in use by another client"), "{error}");
    client.flush().await.unwrap();
}

#[tokio::test]
async fn qemu_img_and_nbdcopy_copy_sparse_images() {
    let image = [generate_data(1, 3 * MIB + 512), vec![0; 20 * MIB].into(), generate_data(2, 5 * MIB)].concat();
    for script in [
        r#"qemu-img convert -n -f raw -O raw image "$URI"; nbdcopy "$URI" copy; cmp image copy"#,
        r#"nbdcopy --flush image "$URI"; qemu-img compare -f raw -F raw image "$URI""#,
    ] {
        let fixture = Fixture::new(MemoryDevice::new(image.len() as u64));
        fixture.device.write(10 * MIB as u64, generate_data(3, MIB)).await.unwrap();
        std::fs::write(fixture.directory.path().join("image"), &image).unwrap();
        run_script(&fixture, script).await.unwrap();
        assert!(fixture.device.read(0, image.len()).await.unwrap() == image, "{script}");
        assert!(fixture.device.flush_count() > 0, "{script}");
    }
}

#[tokio::test]
async fn qemu_io_verifies_patterns() {
    let fixture = Fixture::new(MemoryDevice::new(1 << 30));
    let script = r#"qemu-io -f raw -d unmap "$URI" -c 'write -P 1 0 32M' -c 'write -f -P 2 4095 3' -c 'write -z 1M 513' \
        -c 'discard 2M 1M' -c flush -c 'read -P 1 0 4095' -c 'read -P 2 4095 3' -c 'read -P 0 1M 513' \
        -c 'read -P 0 2M 1M' -c 'read -P 1 3M 29M'"#;
    let output = run_script(&fixture, script).await.unwrap();
    assert_eq!(output.lines().filter(|line| line.starts_with("read ")).count(), 5, "{output}");
    assert!(!output.contains("failed"), "{output}");
}

#[tokio::test]
async fn fio_verifies_random_writes() {
    let fixture = Fixture::new(MemoryDevice::new(64 << 20));
    let script = r#"fio --name=verify --ioengine=nbd --uri="$URI" --rw=randwrite --bsrange=512-256k --iodepth=32 \
        --size=64M --fsync=64 --verify=crc32c --verify_fatal=1"#;
    let output = run_script(&fixture, script).await.unwrap();
    assert!(output.contains("READ: bw="), "{output}");
    assert!(fixture.device.flush_count() > 0);
}

async fn check_client_against(directory: &Path, script: &str) {
    let _server = Command::new("sh").args(["-ec", script]).current_dir(directory).kill_on_drop(true).spawn().unwrap();
    let uri = format!("nbd+unix:///?socket={}/socket", directory.display());
    let connect = async {
        loop {
            match Client::connect(&uri).await {
                Ok(client) => return client,
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let client = tokio::time::timeout(Duration::from_secs(60), connect).await.expect(script);
    check_random_requests(&client).await;
    client.flush().await.unwrap();
    assert!(!client.get_extents(0, client.size()).await.unwrap().is_empty());
}

#[tokio::test]
async fn client_works_against_other_servers() {
    // qemu-nbd splits a read into data and hole chunks, and `--no-sr` makes nbdkit send simple replies.
    for script in [
        r#"truncate -s 16M image; exec qemu-nbd -f raw --persistent -k "$PWD/socket" image"#,
        "exec nbdkit -f -U socket memory 16M",
        "exec nbdkit -f -U socket --no-sr memory 16M",
    ] {
        check_client_against(tempfile::tempdir().unwrap().path(), script).await;
    }
}
