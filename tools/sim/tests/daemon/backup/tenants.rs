//! Backups of the disks of tenants.

use tokio::time::sleep;
use wakedisk_api::{BackupAcceptRequest, BackupRestoreRequest, CreateRequest, ErrorKind, ForkRequest, TenantState};
use wakedisk_block::BLOCK_BYTES;
use wakedisk_host::TokenTable;
use wakedisk_test_support::MemoryStore;

use super::{HOUR, Options, Pair, read_disk};

const BLOCK_COUNT: u64 = 64;

impl Pair {
    /// Creates the tenant `name`, and a sleeping disk with that name that is full of data.
    async fn create_tenant_disk(&self, name: &str, is_shared: bool) -> Vec<u8> {
        let client = &self.source().client;
        client.create_tenant(name, is_shared).await.unwrap();
        let tenant = Some(name.to_owned());
        let request = CreateRequest { size: BLOCK_COUNT * BLOCK_BYTES, labels: Default::default(), tenant };
        client.create_disk_with(name, &request).await.unwrap();
        self.update_disk(name, 0..BLOCK_COUNT).await
    }

    async fn get_target_state(&self, name: &str) -> TenantState {
        self.target().client.get_tenant(name).await.unwrap().state
    }
}

async fn start_pair() -> Pair {
    Pair::start(Options { has_key_stores: [true; 2], ..Options::default() }).await
}

/// `content` is incompressible, so an unencrypted copy has it verbatim.
fn has_plaintext(store: &MemoryStore, content: &[u8]) -> bool {
    let mut objects = store.list_keys("").into_iter().filter_map(|key| store.get_object(&key));
    objects.any(|object| object.windows(32).any(|window| *window == content[..32]))
}

#[tokio::test(start_paused = true)]
async fn target_encrypts_the_disks_of_tenants_with_its_own_keys() {
    let pair = start_pair().await;
    let (plain, first) = (pair.create_disk("plain", BLOCK_COUNT).await, pair.create_tenant_disk("acme", false).await);
    let base = pair.create_tenant_disk("base", true).await;
    let request = ForkRequest { tenant: Some("acme".to_owned()), ..ForkRequest::new("fork") };
    pair.source().client.fork_disk("base", None, &request).await.unwrap();
    let fork = pair.update_disk("fork", 0..8).await;
    pair.run_backup().await;
    pair.source().client.rotate_tenant_key("acme").await.unwrap();
    let second = pair.update_disk("acme", 0..8).await;
    assert_eq!(pair.run_backup().await, 8);
    assert_eq!(pair.verify_backup().await.problems, Vec::<String>::new());

    let store = &pair.target_cluster.store;
    assert!(has_plaintext(store, &plain));
    assert!([&first, &second, &base, &fork].iter().all(|content| !has_plaintext(store, content)));
    let [source, target] = [pair.source(), pair.target()].map(|host| &host.client);
    assert_ne!(source.get_tenant("acme").await.unwrap().id, target.get_tenant("acme").await.unwrap().id);
    pair.source().process.crash();
    pair.assert_points("acme", &[&first, &second]).await;
    pair.assert_points("fork", &[&fork]).await;
    for name in ["acme", "base"] {
        target.restore_backup(name, &BackupRestoreRequest::default()).await.unwrap();
        assert_eq!(target.get_disk_status(name).await.unwrap().disk.tenant.as_deref(), Some(name));
    }
}

#[tokio::test(start_paused = true)]
async fn target_without_a_key_store_reports_the_disks_of_tenants_and_stores_none() {
    let pair = Pair::start(Options { has_key_stores: [true, false], ..Options::default() }).await;
    let (plain, secret) = (pair.create_disk("plain", BLOCK_COUNT).await, pair.create_tenant_disk("acme", false).await);
    let report = pair.try_run_backup().await;
    assert!(report.behind.len() == 1 && format!("{report:?}").contains("--key-store"), "report={report:?}");
    assert!(!has_plaintext(&pair.target_cluster.store, &secret));
    pair.assert_points("plain", &[&plain]).await;
}

#[tokio::test(start_paused = true)]
async fn destruction_reaches_the_target_after_its_own_delay() {
    let pair = start_pair().await;
    let (content, other) =
        (pair.create_tenant_disk("acme", false).await, pair.create_tenant_disk("other", false).await);
    pair.run_backup().await;
    let source = &pair.source().client;
    source.disable_tenant("acme").await.unwrap();
    pair.try_run_backup().await;
    assert_eq!(pair.get_target_state("acme").await, TenantState::Disabled);
    source.enable_tenant("acme").await.unwrap();
    pair.run_backup().await;
    pair.assert_points("acme", &[&content]).await;

    let id = source.disable_tenant("acme").await.unwrap().id;
    sleep(HOUR).await;
    source.destroy_tenant("acme", &id).await.unwrap();
    pair.try_run_backup().await;
    assert_eq!(pair.get_target_state("acme").await, TenantState::Disabled);
    sleep(HOUR).await;
    pair.try_run_backup().await;
    assert_eq!(pair.get_target_state("acme").await, TenantState::Destroyed);
    let error = pair.target().client.restore_backup("acme", &BackupRestoreRequest::default()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::KeyUnavailable, "error={error}");
    pair.assert_points("other", &[&other]).await;

    source.purge_disk("acme", None).await.unwrap();
    pair.run_backup().await;
    sleep(25 * HOUR).await;
    pair.run_backup().await;
    assert_eq!(pair.list_replicas().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn loss_of_the_sources_key_leaves_the_backup_usable() {
    let pair = start_pair().await;
    let content = pair.create_tenant_disk("acme", false).await;
    pair.run_backup().await;
    pair.source_cluster.key_store.as_ref().unwrap().set_object("tenants/acme", None);
    sleep(2 * HOUR).await;
    pair.try_run_backup().await;
    pair.assert_points("acme", &[&content]).await;
}

#[tokio::test(start_paused = true)]
async fn quota_of_the_target_counts_restored_disks_and_no_replica() {
    let pair = start_pair().await;
    let token_file = r#"[{"name": "hosts", "token": "token", "scope": "host"},
        {"name": "acme", "token": "secret", "scope": "tenant=acme", "quota": {"disks": 1}}]"#;
    pair.target().daemon.set_quotas(TokenTable::parse(token_file).unwrap().get_quotas());
    pair.create_tenant_disk("acme", false).await;
    pair.run_backup().await;
    // The restore counts the disks again.
    sleep(HOUR).await;

    let target = &pair.target().client;
    target.restore_backup("acme", &BackupRestoreRequest::default()).await.unwrap();
    let request = BackupRestoreRequest { new_name: Some("second".to_owned()), ..Default::default() };
    assert_eq!(target.restore_backup("acme", &request).await.unwrap_err().kind, ErrorKind::QuotaExceeded);
}

async fn destroy_source_tenant(pair: &Pair, name: &str) {
    let id = pair.source().client.disable_tenant(name).await.unwrap().id;
    for is_destroyed in [false, true] {
        pair.try_run_backup().await;
        sleep(HOUR + HOUR / 10).await;
        if !is_destroyed {
            pair.source().client.destroy_tenant(name, &id).await.unwrap();
        }
    }
    pair.try_run_backup().await;
}

#[tokio::test(start_paused = true)]
async fn a_tenant_with_a_restored_disk_does_not_follow_the_source() {
    let pair = start_pair().await;
    let (content, target) = (pair.create_tenant_disk("acme", false).await, &pair.target().client);
    pair.create_tenant_disk("other", false).await;
    pair.run_backup().await;
    for name in ["acme", "other"] {
        target.restore_backup(name, &BackupRestoreRequest::default()).await.unwrap();
    }
    destroy_source_tenant(&pair, "acme").await;
    assert_eq!(pair.get_target_state("acme").await, TenantState::Enabled);
    assert!(read_disk(pair.target(), "acme").await == content);

    // A disk that can be undeleted counts too, and another tenant's does not.
    target.delete_disk("acme").await.unwrap();
    let warnings = pair.try_run_backup().await.warnings;
    assert!(warnings[0].contains("disk acme of the target"), "{warnings:?}");
    target.purge_disk("acme", None).await.unwrap();
    pair.try_run_backup().await;
    sleep(2 * HOUR).await;
    pair.try_run_backup().await;
    assert_eq!(pair.get_target_state("acme").await, TenantState::Destroyed);
}

#[tokio::test(start_paused = true)]
async fn a_step_of_the_clock_destroys_no_tenant_early() {
    let pair = start_pair().await;
    pair.create_tenant_disk("acme", false).await;
    pair.run_backup().await;
    let id = pair.source().client.disable_tenant("acme").await.unwrap().id;
    sleep(HOUR).await;
    pair.source().client.destroy_tenant("acme", &id).await.unwrap();
    pair.try_run_backup().await;
    pair.target_cluster.clock_offset.store(7200, std::sync::atomic::Ordering::Relaxed);
    pair.try_run_backup().await;
    assert_eq!(pair.get_target_state("acme").await, TenantState::Disabled);
}

#[tokio::test(start_paused = true)]
async fn a_disk_whose_keys_the_target_lacks_is_behind() {
    for is_destroyed in [false, true] {
        let pair = start_pair().await;
        pair.create_tenant_disk("acme", false).await;
        pair.run_backup().await;
        pair.run_backup().await;
        let (target, key_store) = (&pair.target().client, pair.target_cluster.key_store.as_ref().unwrap());
        if is_destroyed {
            let id = target.disable_tenant("acme").await.unwrap().id;
            sleep(HOUR).await;
            target.destroy_tenant("acme", &id).await.unwrap();
        } else {
            key_store.set_object("tenants/acme", None);
        }
        let report = pair.try_run_backup().await;
        assert!(report.current_count == 0 && report.behind[0].reason.contains("tenant acme"), "{report:?}");
        assert_ne!(pair.verify_backup().await.problem_count, 0, "is_destroyed={is_destroyed}");
    }
}

#[tokio::test(start_paused = true)]
async fn follows_the_tenant_of_a_rebuilt_source_once_that_is_accepted() {
    let mut pair = start_pair().await;
    pair.create_tenant_disk("acme", false).await;
    pair.run_backup().await;
    pair.replace_source(MemoryStore::new(), None).await;
    pair.create_tenant_disk("acme", false).await;
    pair.accept_changes(BackupAcceptRequest { source: true, ..Default::default() }).await;
    let report = pair.try_run_backup().await;
    assert!(report.changed_bytes == 0 && format!("{report:?}").contains("accept tenant acme"), "{report:?}");

    pair.accept_changes(BackupAcceptRequest {
        tenant: Some("acme".to_owned()),
        all_deletions: true,
        ..Default::default()
    })
    .await;
    assert_eq!(pair.run_backup().await, BLOCK_COUNT);
    destroy_source_tenant(&pair, "acme").await;
    assert_eq!(pair.get_target_state("acme").await, TenantState::Destroyed);
}

#[tokio::test(start_paused = true)]
async fn changed_disks_of_a_disabled_tenant_are_counted_apart_and_copied_later() {
    let pair = start_pair().await;
    let first = pair.create_tenant_disk("acme", false).await;
    pair.run_backup().await;
    let second = pair.update_disk("acme", [0]).await;
    pair.source().client.disable_tenant("acme").await.unwrap();
    let report = pair.try_run_backup().await;
    assert_eq!((report.current_count, report.behind_count, report.disabled_count), (0, 0, 1), "{report:?}");
    pair.source().client.enable_tenant("acme").await.unwrap();
    pair.run_backup().await;
    pair.assert_points("acme", &[&first, &second]).await;
}

#[tokio::test(start_paused = true)]
async fn the_lag_includes_the_time_for_which_a_tenant_was_disabled() {
    let pair = start_pair().await;
    pair.create_tenant_disk("acme", false).await;
    pair.run_backup().await;
    pair.update_disk("acme", [0]).await;
    pair.source().client.disable_tenant("acme").await.unwrap();
    sleep(HOUR).await;
    pair.try_run_backup().await;
    pair.source().client.enable_tenant("acme").await.unwrap();
    pair.source_cluster.hide_routes("host-0", &["/ranges"]);
    for _ in 0..2 {
        pair.try_run_backup().await;
        assert!(pair.target().client.get_backup_status().await.unwrap().lag_seconds >= HOUR.as_secs());
    }
}
