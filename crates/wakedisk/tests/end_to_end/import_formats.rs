//! `import` on the output of real tools.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use tempfile::TempDir;

use crate::fixture::{Fixture, StoreKind, read_stdout, run_command};

fn run_script(directory: &Path, script: &str) {
    read_stdout(Command::new("sh").args(["-ec", &format!("PATH=$PATH:/usr/sbin; {script}")]).current_dir(directory));
}

/// Runs `script` in a directory with the 1 MiB file `input`, and imports the file `output` that it writes.
fn import_script_output(fixture: &Fixture, disk_name: &str, script: &str) -> (TempDir, Output) {
    let directory = tempfile::tempdir().unwrap();
    run_script(directory.path(), &format!("seq 200000 | head -c 1048576 > input; {script}"));
    let output = run_command(fixture.build_client_command(0, &["import", disk_name, "output"]).current_dir(&directory));
    (directory, output)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_images_and_compressed_files_with_a_command_that_converts_them() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let qemu_formats = [
        "qcow",
        "qcow2",
        "qcow2 -o compat=0.10",
        "qcow2 -c -o compression_type=zstd",
        "qed",
        "parallels",
        "vdi",
        "vdi -o static=on",
        "vhdx -o subformat=dynamic",
        "vhdx -o subformat=fixed",
        "vpc -o subformat=dynamic",
        "vpc -o subformat=fixed",
        "vpc -o subformat=fixed,force_size=on",
        "vmdk -o subformat=monolithicSparse",
        "vmdk -o subformat=monolithicFlat",
        "vmdk -o subformat=twoGbMaxExtentSparse",
        "vmdk -o subformat=twoGbMaxExtentFlat",
        "vmdk -o subformat=streamOptimized",
    ];
    let compressors = [
        "gzip",
        "compress",
        "bzip2",
        "bzip2 -1",
        "xz -0",
        "xz -0 --format=lzma",
        "lzip -0",
        "lzop",
        "zstd",
        "pzstd -p 1",
        "lz4",
        "lz4 -l",
    ];
    let mut scripts = vec!["img2simg input output".to_owned()];
    scripts.extend(qemu_formats.map(|format| format!("qemu-img convert -f raw -O {format} input output")));
    scripts.extend(compressors.map(|compressor| format!("{compressor} -c < input > output")));
    for script in scripts {
        let (directory, output) = import_script_output(&fixture, "disk", &script);
        assert!(!output.status.success(), "the output of `{script}` was imported");
        let stderr = String::from_utf8(output.stderr).unwrap();
        let command =
            stderr.lines().find(|line| line.starts_with("  ")).unwrap_or_else(|| panic!("{script}: {stderr}"));
        run_script(directory.path(), command);
        let [expected, converted] = ["input", "output.raw"].map(|name| fs::read(directory.path().join(name)).unwrap());
        // A VHD's size is rounded up to its geometry.
        assert!(converted.starts_with(&expected), "`{command}` does not reverse `{script}`");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_archives_and_encrypted_images_by_name() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let cases: &[(&str, &str, &[&str])] = &[
        ("tar", "tar -cf output {} input", &["-Hv7", "-Holdgnu", "-Hgnu", "-Hustar", "-Hpax", "--label=volume"]),
        ("tar", "tar -cf output --transform s/input/{}/ input", &["BZh", "KDMV"]),
        ("tar", "bsdtar -cf output --format {} input", &["v7", "ustar", "pax", "gnutar"]),
        ("cpio", "echo input | cpio -o -H {} > output", &["bin", "odc", "newc", "crc", "hpbin", "hpodc"]),
        ("zip", "zip {} output.zip input; mv output.zip output", &["-0", "-9", "-fz", "-fd", "-s 10m"]),
        ("zip", "zip {} output.zip input; mv output.z01 output", &["-s 64k"]),
        ("7z", "bsdtar -cf output --format {} input", &["7zip"]),
        ("xar", "bsdtar -cf output --format {} input", &["xar"]),
        ("ar", "bsdtar -cf output --format {} input", &["argnu", "arbsd"]),
        ("WIM", "mkdir files; wimcapture files output {}", &["", "--pipable"]),
        (
            "luks",
            "qemu-img create --object secret,id=key,data=test -f luks -o {} output 1M",
            &["key-secret=key,iter-time=10"],
        ),
    ];
    for (expected_format, template, variants) in cases {
        for script in variants.iter().map(|variant| template.replace("{}", variant)) {
            let (_, output) = import_script_output(&fixture, "disk", &script);
            let stderr = String::from_utf8(output.stderr).unwrap();
            assert!(
                !output.status.success() && stderr.contains(&format!("in {expected_format} format")),
                "{script}: {stderr}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn imports_filesystems_and_partitioned_disks() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let scripts = [
        "printf x > output",
        "truncate -s 1M output",
        "mkdir files; tar -czf files/archive input; mkfs.ext4 -d files output 8M",
        "truncate -s 300M output; mkfs.xfs output",
        "truncate -s 128M output; mkfs.btrfs output",
        "mkfs.vfat -C output 4096",
        "mksquashfs input output -processors 1",
        "bsdtar -cf output --format iso9660 input",
        "cp input output; mkswap output",
        "truncate -s 8M output; echo , | sfdisk --no-reread --no-tell-kernel --label dos output",
        "truncate -s 8M output; echo , | sfdisk --no-reread --no-tell-kernel --label gpt output",
    ];
    for (index, script) in scripts.into_iter().enumerate() {
        let (_, output) = import_script_output(&fixture, &format!("disk-{index}"), script);
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    }
}
