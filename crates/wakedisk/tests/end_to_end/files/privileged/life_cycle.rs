//! Operations on a disk whose file is open.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;

use wakedisk_api::Limits;

use super::*;

#[tokio::test]
async fn sleep_is_refused_until_nothing_has_the_file_open() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let (file, client) = (awake_file.write_unflushed(), fixture.get_host(1).client().clone());
    assert_eq!(client.sleep_disk("disk").await.unwrap_err().kind, ErrorKind::Busy);
    file.write_all_at(&DATA, 1 << 20).unwrap();
    let device = LoopDevice::attach(&awake_file.path);
    drop(file);
    assert_fails_with(&mut fixture.build_client_command(0, &["sleep", "disk"]), "is open");
    drop(device);
    client.sleep_disk("disk").await.unwrap();
    assert!(awake_file.is_removed());
    let next_file = AwakeFile::wake(&fixture, 1, "disk", &build_request(false)).await.open();
    assert_eq!([read_data(&next_file, 0), read_data(&next_file, 1 << 20)], [DATA; 2]);
}

#[tokio::test]
async fn forced_operations_end_an_open_file_and_keep_its_completed_writes() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let holder = fixture.get_host(0);
    let commands: [&[&str]; 3] = [
        &["sleep", "disk-0", "--discard-unflushed"],
        &["wake", "disk-1", "--force", "--protocol=file", "--write-cache"],
        &["drain", holder.name(), "--discard-unflushed"],
    ];
    for (index, args) in commands.into_iter().enumerate() {
        let name = format!("disk-{index}");
        let awake_file = AwakeFile::wake(&fixture, 0, &name, &build_request(true)).await;
        let file = awake_file.write_unflushed();
        read_stdout(&mut fixture.build_client_command(1, args));
        assert_requests_fail(&file);
        assert!(awake_file.is_removed(), "{args:?}");
        assert_eq!(read_after_forced_wake(&fixture, 1, &name, 0).await, DATA, "{args:?}");
    }
    assert_eq!(read_metric(holder.client(), "sealed_logs_total").await, 0.0);
}

#[tokio::test]
async fn drain_leaves_only_the_open_file_awake() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let file = AwakeFile::wake(&fixture, 0, "open", &build_request(true)).await.write_unflushed();
    let closed_file = AwakeFile::wake(&fixture, 0, "unused", &build_request(true)).await;
    let error = client.drain_host().await.unwrap_err();
    assert!(error.kind == ErrorKind::Busy && error.message.contains("disk open"), "{error}");
    assert!(closed_file.is_removed());
    file.sync_data().unwrap();
    drop(file);
    assert_eq!(client.drain_host().await.unwrap().slept_disks, ["open"]);
}

#[tokio::test]
async fn conditional_forced_wake_ends_an_open_file_only_if_its_content_matches() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let file = awake_file.write_unflushed();
    let create_snapshot = |name: &str| {
        let output = read_stdout(&mut fixture.build_client_command(0, &["snapshot", "create", name, "--json"]));
        let if_content_version = serde_json::from_str::<serde_json::Value>(&output).unwrap()["content_version"].clone();
        let if_content_version = Some(if_content_version.as_str().unwrap().to_owned());
        WakeRequest { force: true, if_content_version, ..build_request(true) }
    };
    let outdated_request = create_snapshot("disk@first");
    file.write_all_at(&DATA, 1 << 20).unwrap();
    let error = fixture.get_host(1).client().wake_disk("disk", &outdated_request).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::ContentChanged);
    file.write_all_at(&DATA, 2 << 20).unwrap();
    let next_file = AwakeFile::wake(&fixture, 1, "disk", &create_snapshot("disk@second")).await.open();
    assert_eq!(read_data(&next_file, 2 << 20), DATA);
    assert_requests_fail(&file);
    awake_file.wait_until_removed().await;
}

#[tokio::test]
async fn fenced_file_fails_its_requests_and_is_removed() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(false)).await;
    let file = awake_file.write_unflushed();
    fixture.get_host(0).pause().unwrap();
    assert_eq!(read_after_forced_wake(&fixture, 1, "disk", 0).await, DATA);
    fixture.get_host(0).resume().unwrap();
    file.write_at(&DATA, 0).unwrap_err();
    assert_requests_fail(&file);
    awake_file.wait_until_removed().await;
}

#[tokio::test]
async fn open_file_has_snapshots_resizes_and_limits() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let run_cli = |args: &[&str]| read_stdout(&mut fixture.build_client_command(0, args));
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let (file, device) = (awake_file.write_unflushed(), LoopDevice::attach(&awake_file.path));
    run_cli(&["create", "fork", "--from", "disk"]);
    assert_eq!(read_after_forced_wake(&fixture, 0, "fork", 0).await, DATA);

    run_cli(&["resize", "disk", "2G"]);
    read_stdout(Command::new("losetup").args(["--set-capacity", &device.0]));
    assert_eq!(read_stdout(Command::new("blockdev").args(["--getsize64", &device.0])), format!("{}\n", 2_u64 << 30));
    assert_eq!(file.metadata().unwrap().len(), 2 << 30);
    file.write_all_at(&DATA, 1 << 30).unwrap();
    assert_eq!(read_data(&file, 1 << 30), DATA);
    read_stdout(Command::new("blkdiscard").args(["--force", "--offset=1G", &device.0]));
    assert_eq!(read_data(&file, 1 << 30), [0; DATA.len()]);

    client.set_limits("disk", Limits { iops: 10.try_into().ok(), bandwidth: None }).await.unwrap();
    (0..30).for_each(|_| file.write_all_at(&DATA, 0).unwrap());
    assert!(read_metric(&client, "guest_throttled_requests_total").await > 0.0);
}

#[tokio::test]
async fn user_reaches_only_its_own_file_also_from_a_jail_and_after_a_restart() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (host, directory) = (fixture.get_host(0), fixture.cluster.directory());
    fs::set_permissions(directory, fs::Permissions::from_mode(0o755)).unwrap();
    let request = WakeRequest { user: Some("1000".to_owned()), ..build_request(false) };
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &request).await;
    let jailed_path = directory.join("drive");
    fs::write(&jailed_path, "").unwrap();
    let _mount = Mount::create(&[&"--bind", &awake_file.path], &jailed_path);
    let can_read = |user_id, path: &Path| {
        run_command(Command::new("head").arg("-c1").arg(path).uid(user_id).gid(user_id)).status.success()
    };
    for _ in 0..2 {
        for path in [&awake_file.path, &jailed_path] {
            assert_eq!([can_read(1000, path), can_read(1001, path)], [true, false]);
        }
        assert!(host.terminate().await.unwrap().success());
        host.restart().await.unwrap();
    }
    host.client().sleep_disk("disk").await.unwrap();
    AwakeFile::wake(&fixture, 0, "disk", &request).await;
    assert!(!can_read(1000, &jailed_path));
}

#[tokio::test]
async fn repeated_wake_mounts_an_unmounted_file_again() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let awake_file = AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await;
    let file = awake_file.write_unflushed();
    read_stdout(Command::new("umount").arg("--lazy").arg(&awake_file.path));
    let error = fixture.get_host(0).client().wake_disk("disk", &build_request(true)).await.unwrap_err();
    assert!(error.message.contains("has been unmounted"), "{error}");
    drop(file);
    assert_eq!(AwakeFile::wake(&fixture, 0, "disk", &build_request(true)).await.attachment, awake_file.attachment);
    assert_eq!(read_data(&awake_file.open(), 0), DATA);
}
