//! `wakedisk usage`.

use serde_json::json;
use wakedisk_api::{DiskUsage, TOKEN_VARIABLE, TotalUsage};

use crate::fixture::{Fixture, StoreKind, assert_fails_with, read_stdout, wait_until, write_and_flush};

#[tokio::test]
async fn reports_what_a_disk_and_its_snapshot_alone_keep_stored() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let guest = fixture.create_guest("disk", 0).await;
    let run_client = |args: &[&str]| read_stdout(&mut fixture.build_client_command(1, args));
    for path in ["disk@old", "disk@new"] {
        write_and_flush(&guest, 0, 64).await;
        run_client(&["snapshot", "create", path]);
    }
    let usage: DiskUsage = serde_json::from_str(&run_client(&["usage", "disk", "--json"])).unwrap();
    let (old, new) = (usage.snapshots[0].usage, usage.snapshots[1].usage);
    assert!(old.exclusive_bytes > 0 && new.shared_bytes > 0, "{usage:?}");
    assert_eq!((old.shared_bytes, new.exclusive_bytes, usage.current), (0, 0, new));
    assert!(usage.total.exclusive_bytes >= old.exclusive_bytes + new.shared_bytes, "{usage:?}");
    let table = run_client(&["usage", "disk"]);
    let labels: Vec<_> = table.lines().filter_map(|line| line.split_whitespace().next()).collect();
    assert_eq!(labels, ["NAME", "disk@old", "disk@new", "disk", "(total)"]);

    run_client(&["sleep", "disk"]);
    let live_usage = run_client(&["usage", "disk", "--json"]);
    run_client(&["delete", "disk"]);
    run_client(&["create", "disk", "--size", "1M"]);
    assert_eq!(run_client(&["usage", "disk", "--deleted", "--json"]), live_usage);
}

#[tokio::test]
async fn reports_a_prefix_its_reloaded_quota_and_the_io_of_an_attachment_across_a_restart() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let path = fixture.cluster.directory().join("tokens");
    let write_tokens = |disk_count: u64| {
        let host_entry = json!({"name": "hosts", "token": fixture.cluster.token(), "scope": "host"});
        let entry = json!({"name": "a", "token": "a-token", "scope": "prefix=a.", "quota": {"disks": disk_count}});
        std::fs::write(&path, json!([host_entry, entry]).to_string()).unwrap();
    };
    write_tokens(1);
    let host = fixture.cluster.add_host(&["--token-file", path.to_str().unwrap()]).await.unwrap();
    let build_command = |args: &[&str]| {
        let mut command = fixture.build_client_command(0, args);
        command.env(TOKEN_VARIABLE, "a-token");
        command
    };
    let guest = fixture.create_guest("a.disk", 0).await;
    write_and_flush(&guest, 0, 64).await;
    assert_fails_with(
        &mut build_command(&["create", "a.second", "--size", "1G"]),
        "the quota of `prefix=a.` on disks is 1:",
    );
    write_tokens(2);
    wait_until("the reload", async || host.client().create_disk("a.second", 1 << 30).await.is_ok()).await;

    host.terminate().await.unwrap();
    host.restart().await.unwrap();
    wait_until("the resumption", async || host.client().get_disk_status("a.disk").await.unwrap().export.is_some())
        .await;
    let output = read_stdout(&mut build_command(&["sleep", "a.disk"]));
    assert!(output.ends_with("(256 KiB), flushes: 1\n"), "{output}");
    let usage: TotalUsage =
        serde_json::from_str(&read_stdout(&mut build_command(&["usage", "--prefix", "a.", "--json"]))).unwrap();
    let stored_bytes = host.client().get_disk_usage("a.disk").await.unwrap().stored_bytes;
    assert_eq!((usage.disk_count, usage.stored_bytes, usage.quota.unwrap().disks), (2, stored_bytes, Some(2)));
    assert_fails_with(&mut build_command(&["usage", "a.disk", "--prefix", "a."]), "cannot be used with");
}
