//! Conditional wakes, repeated creation, and draining a host that has lost a disk.

use wakedisk_api::{Attachment, Disk, DiskState, ErrorKind, WakeRequest};
use wakedisk_block::BlockDevice;
use wakedisk_dev_store::{Fault, FaultKind};

use crate::fixture::{DISK_SIZE, Fixture, StoreKind, assert_fails_with, read_stdout, wait_until, write_blocks};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forwarded_wake_requires_the_content_version_of_a_forwarded_sleep() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let holder = fixture.get_host(0);
    let sleep_disk = || {
        let output = read_stdout(&mut fixture.build_client_command(1, &["sleep", "disk", "--json"]));
        serde_json::from_str::<Disk>(&output).unwrap().content_version.unwrap()
    };
    let build_wake = |version: &str| {
        fixture.build_client_command(1, &["wake", "disk", "--on", holder.name(), "--if-content-version", version])
    };
    write_blocks(&fixture.create_guest("disk", 0).await, 0, 1).await;
    let version = sleep_disk();
    assert_eq!(sleep_disk(), version);
    for invalid_version in ["", "null"] {
        assert_fails_with(&mut build_wake(invalid_version), "invalid content version");
    }
    assert!(serde_json::from_str::<WakeRequest>(r#"{"if_content_version": null}"#).is_err());
    read_stdout(&mut build_wake(&version));

    write_blocks(&fixture.connect_guest("disk", 0, false).await, 0, 1).await;
    assert_fails_with(&mut build_wake(&version), "written or restored since");
    let request = WakeRequest { force: true, if_content_version: Some(version), ..Default::default() };
    let refusal = fixture.get_host(1).client().wake_disk("disk", &request).await.unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::ContentChanged);
    read_stdout(&mut build_wake(&sleep_disk()));
}

#[tokio::test]
async fn forced_wake_with_an_outdated_content_version_leaves_the_guest_running() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let peer = fixture.get_host(1);
    let client = peer.client();
    drop(fixture.create_guest("disk", 0).await);
    let if_content_version = client.sleep_disk("disk").await.unwrap().content_version;
    let request = WakeRequest { force: true, if_content_version, ..Default::default() };
    // A holder that has not written is evicted.
    fixture.wake_disk("disk", 0, false).await;
    client.wake_disk("disk", &request).await.unwrap();
    client.sleep_disk("disk").await.unwrap();

    let guest = wakedisk_nbd::Client::connect(&fixture.wake_disk("disk", 0, false).await.uri).await.unwrap();
    guest.write(0, vec![1; 4096].into()).await.unwrap();
    for write_state in ["unflushed", "flushed"] {
        assert_eq!(client.wake_disk("disk", &request).await.unwrap_err().kind, ErrorKind::ContentChanged);
        assert!(guest.flush().await.is_ok(), "write_state={write_state}");
    }
}

#[tokio::test]
async fn repeated_create_reports_that_the_disk_exists() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    for args in [["create", "disk", "--size", "1G"], ["create", "fork", "--from", "disk@snapshot"]] {
        let mut create = fixture.build_client_command(0, &args);
        assert!(read_stdout(&mut create).starts_with("created"));
        let output = read_stdout(&mut create);
        assert!(output.contains("already exists") && !output.contains("created"), "output={output}");
        let mut snapshot = fixture.build_client_command(0, &["snapshot", "create", &format!("{}@snapshot", args[1])]);
        read_stdout(&mut snapshot);
        assert_fails_with(&mut snapshot, "already exists");
    }
}

#[tokio::test]
async fn create_refuses_an_existing_disk_that_may_have_other_content() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let build_command = |text: &str| fixture.build_client_command(0, &Vec::from_iter(text.split(' ')));
    let image_path = fixture.cluster.directory().join("image");
    std::fs::write(&image_path, [1; 4096]).unwrap();
    read_stdout(&mut build_command(&format!("import imported {}", image_path.display())));
    for text in [
        "snapshot create imported@v1",
        "create unused-fork --from imported@v1",
        "create fork --from imported@v1 --wake",
        "create fork --from imported@v1 --wake",
        "sleep fork",
        "create woken --size 4K",
        "wake woken",
        "create running --from imported@v1",
    ] {
        read_stdout(&mut build_command(text));
    }
    write_blocks(&fixture.connect_guest("running", 0, false).await, 0, 1).await;
    for text in [
        "create running --from imported@v1 --wake",
        "create woken --size 4K",
        "create imported --size 4K",
        "create fork --from imported@v1",
        "create fork --from imported@v1 --wake",
    ] {
        assert_fails_with(&mut build_command(text), "has been used");
        assert!(read_stdout(&mut build_command(&format!("{text} --if-not-exists"))).contains("already exists"));
    }
    assert_fails_with(&mut build_command("create unused-fork --size 4K"), "already exists");
}

#[tokio::test]
async fn sleep_of_an_earlier_attachment_leaves_the_disk_awake() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let run_client = |args: &[&str]| read_stdout(&mut fixture.build_client_command(0, args));
    let wake_disk = || serde_json::from_str::<Attachment>(&run_client(&["wake", "disk", "--json"])).unwrap().id;
    let sleep_disk =
        |id: &str| serde_json::from_str::<Disk>(&run_client(&["sleep", "disk", "--json", "--attachment", id])).unwrap();
    run_client(&["create", "disk", "--size", "1G"]);
    let first_id = wake_disk();
    assert_eq!(sleep_disk(&first_id).state, DiskState::Asleep);
    let second_id = wake_disk();
    assert_eq!(sleep_disk(&first_id).state, DiskState::Awake);
    assert!(run_client(&["wake", "disk"]).contains(&second_id));
}

#[tokio::test]
async fn drain_skips_a_lost_disk_that_has_unflushed_writes() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (host, peer, control) = (fixture.get_host(0), fixture.get_host(1), fixture.get_store_control());
    write_blocks(&fixture.create_guest("disk", 0).await, 0, 4).await;
    let socket_path = host.client().wake_disk("disk", &WakeRequest::default()).await.unwrap().socket_path;
    control.add_fault(&Fault::new(FaultKind::InternalError).with_client(host.access_key_id())).await.unwrap();
    peer.client().wake_disk("disk", &WakeRequest { force: true, ..WakeRequest::default() }).await.unwrap();
    let end_outage = async {
        wait_until("the end of the export", async || !socket_path.exists()).await;
        control.clear_faults().await.unwrap();
    };
    let (result, ()) = tokio::join!(host.client().drain_host(), end_outage);
    assert_eq!(result.unwrap().slept_disks, [""; 0]);
}

#[tokio::test]
async fn conditional_sleep_of_a_released_disk_succeeds_only_if_it_sleeps_with_that_version() {
    let fixture = Fixture::start(StoreKind::DevStore, 3).await;
    let peer = fixture.get_host(2);
    let client = peer.client();
    for (name, host_index, expected_kind) in [
        ("unchanged", 0, None),
        ("written", 0, Some(ErrorKind::ContentChanged)),
        ("suspended", 0, Some(ErrorKind::Conflict)),
        ("interrupted", 1, Some(ErrorKind::UnflushedWrites)),
    ] {
        let if_content_version = client.create_disk(name, DISK_SIZE).await.unwrap().disk.content_version;
        let guest = fixture.connect_guest(name, host_index, false).await;
        let attachment_id = client.get_disk_status(name).await.unwrap().export.unwrap().attachment;
        if expected_kind.is_some() {
            write_blocks(&guest, 0, 1).await;
        }
        match name {
            "suspended" => assert!(fixture.get_host(host_index).terminate().await.unwrap().success()),
            "interrupted" => fixture.get_host(host_index).kill(),
            _ => drop(client.sleep_disk(name).await.unwrap()),
        }
        let is_released =
            async || client.get_disk_status(name).await.unwrap().disk.state != wakedisk_api::DiskState::Awake;
        wait_until("the release", is_released).await;
        for attachment in [None, Some(attachment_id)] {
            let query = wakedisk_api::SleepQuery {
                attachment,
                if_content_version: if_content_version.clone(),
                ..Default::default()
            };
            let error = client.sleep_attachment(name, &query).await.err();
            assert_eq!(error.as_ref().map(|error| error.kind), expected_kind, "{name}: {error:?}");
        }
    }
}
