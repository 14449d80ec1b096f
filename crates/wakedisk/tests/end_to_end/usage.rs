//! `wakedisk usage`.

use wakedisk_api::DiskUsage;

use crate::fixture::{Fixture, StoreKind, read_stdout, write_and_flush};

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
