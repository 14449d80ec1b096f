//! The scopes of tokens, and tokens in clear text.

use std::fs;
use std::process::Command;

use serde_json::json;
use wakedisk_api::{
    ApiError, ByteRange, Client, ErrorKind, ExportRequest, ForkRequest, HostState, Limits, ListQuery, TOKEN_VARIABLE,
    UndeleteRequest, WakeRequest,
};

use crate::configuration::{build_host_command, start_host};
use crate::fixture::*;
use crate::http_api::send_request;

/// Returns a token file with `pairs` of a token and its scope. The name of each is `name-TOKEN`.
pub fn format_token_file(pairs: &[(&str, &str)]) -> String {
    let build_entry =
        |(token, scope): &(&str, &str)| json!({"name": format!("name-{token}"), "token": token, "scope": scope});
    serde_json::to_string_pretty(&Vec::from_iter(pairs.iter().map(build_entry))).unwrap()
}

/// Starts two hosts that accept the tokens `admin-token`, `reader`, `scraper`, `copier` and `tenant` besides their own.
pub async fn start_with_scoped_tokens() -> Fixture {
    start_hosts_with_scoped_tokens([&[]; 2]).await
}

async fn start_hosts_with_scoped_tokens(host_args: [&[&str]; 2]) -> Fixture {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let path = fixture.cluster.directory().join("tokens");
    let pairs = [
        ("admin-token", "admin"),
        ("reader", "read-only"),
        ("scraper", "metrics"),
        ("copier", "backup"),
        ("tenant", "prefix=agent- fork-from=base"),
        (fixture.cluster.token(), "host"),
    ];
    fs::write(&path, format_token_file(&pairs)).unwrap();
    for args in host_args {
        fixture.cluster.add_host(&[&["--token-file", path.to_str().unwrap()], args].concat()).await.unwrap();
    }
    fixture
}

#[track_caller]
fn assert_forbidden<T: std::fmt::Debug>(result: Result<T, ApiError>) {
    assert_eq!(result.unwrap_err().kind, ErrorKind::Forbidden);
}

#[tokio::test]
async fn each_scope_reaches_only_its_routes() {
    let fixture = start_with_scoped_tokens().await;
    let client = fixture.get_host(0).client().clone();
    let document = client.get_openapi_document().await.unwrap();
    let list_allowed_routes = async |token| {
        let mut routes = Vec::new();
        for (template, operations) in document["paths"].as_object().unwrap() {
            for method in operations.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
                // The scope is checked first, and the unknown parameter then stops an allowed request.
                let path = template.replace(['{', '}'], "") + "?unknown";
                let (status, text) = send_request(&fixture, Some(token), &method, &path, "").await;
                assert!(matches!(status, 400 | 403), "{method} {path}: {status} {text}");
                routes.extend((status == 400 && template != "/healthz").then(|| format!("{method} {template}")));
            }
        }
        routes
    };
    let all_routes = list_allowed_routes(fixture.cluster.token()).await;
    let select_routes = |is_selected: fn(&str) -> bool| {
        all_routes.iter().filter(|route| is_selected(route)).cloned().collect::<Vec<_>>()
    };
    assert!(all_routes.len() > 30 && all_routes.contains(&"POST /v1/host/repack".to_owned()));
    let is_for_admin = |route: &str| {
        !["POST /v1/host/repack", "POST /v1/host/disk-updates", "POST /v1/host/backup-jobs"].contains(&route)
    };
    assert_eq!(list_allowed_routes("admin-token").await, select_routes(is_for_admin));
    let is_read_only = |route: &str| route.starts_with("GET ") && !route.starts_with("GET /v1/exports");
    assert_eq!(list_allowed_routes("reader").await, select_routes(is_read_only));
    assert_eq!(list_allowed_routes("scraper").await, ["GET /metrics"]);
    let is_for_backup = |route: &str| {
        let queries = [
            "cluster",
            "disks",
            "disks/{name}",
            "disks/{name}/tombstones/{id}",
            "host",
            "openapi.json",
            "tenants",
            "tenants/{tenant}",
        ];
        route.contains("/v1/exports")
            || route.ends_with("/snapshots")
            || route.ends_with("/snapshots/{snapshot}")
            || route.strip_prefix("GET /v1/").is_some_and(|path| queries.contains(&path))
    };
    assert_eq!(list_allowed_routes("copier").await, select_routes(is_for_backup));
    let is_without_disk_name = |route: &str| {
        let queries = ["deleted-disks", "disks", "host", "hosts", "openapi.json", "usage"];
        route.contains("/v1/imports")
            || route.contains("/v1/exports")
            || route.strip_prefix("GET /v1/").is_some_and(|path| queries.contains(&path))
    };
    assert_eq!(list_allowed_routes("tenant").await, select_routes(is_without_disk_name));

    let admin = Client::new(client.api_url(), "admin-token").unwrap();
    let error = admin.with_peer_binding("1:1".into()).get_host().await.unwrap_err();
    assert!(error.kind == ErrorKind::PeerRefused && error.message.contains("scope `host`"), "{error}");
}

#[tokio::test]
async fn prefix_token_affects_and_sees_only_its_disks() {
    let fixture = start_with_scoped_tokens().await;
    let admin = fixture.get_host(0).client().clone();
    let tenant = Client::new(admin.api_url(), "tenant").unwrap();
    for name in ["agent", "base", "deleted", "other"] {
        admin.create_disk(name, DISK_SIZE).await.unwrap();
        admin.create_snapshot(name, "v1").await.unwrap();
    }
    admin.delete_disk("deleted").await.unwrap();
    let build_export = |name: &str| ExportRequest { name: name.to_owned(), snapshot: None };
    let other_export = admin.begin_export(&build_export("other")).await.unwrap();
    let expected_disks = admin.list_all_disks().await.unwrap();

    for name in ["agent-1", "agent-2"] {
        tenant.create_fork(name, "base", "v1").await.unwrap();
    }
    tenant.wake_disk("agent-1", &WakeRequest { on: Some("host-1".into()), ..WakeRequest::default() }).await.unwrap();
    tenant.create_snapshot("agent-1", "v1").await.unwrap();
    tenant.end_export(&tenant.begin_export(&build_export("agent-1")).await.unwrap().id).await.unwrap();
    tenant.delete_disk("agent-2").await.unwrap();
    let is_attributed = |line: &str| line.contains("name-tenant") && line.contains("disk was deleted");
    wait_until("the log line", async || fixture.get_host(0).get_process().read_log_tail().lines().any(is_attributed))
        .await;

    let fork = ForkRequest::new("outside");
    assert_forbidden(tenant.fork_disk("agent-1", None, &fork).await);
    assert_forbidden(tenant.fork_disk("agent-1", Some("v1"), &fork).await);
    assert_forbidden(tenant.fork_disk("base", None, &ForkRequest { name: "agent-3".into(), ..fork }).await);
    assert_forbidden(tenant.create_fork("agent-3", "other", "v1").await);
    assert_forbidden(tenant.delete_snapshot("base", "v1").await);
    assert_forbidden(tenant.purge_disk("agent", None).await);
    assert_forbidden(
        tenant.undelete_disk("agent-2", &UndeleteRequest { name: Some("outside".into()), id: None }).await,
    );
    assert_forbidden(
        tenant.undelete_disk("deleted", &UndeleteRequest { name: Some("agent-3".into()), id: None }).await,
    );
    assert_forbidden(tenant.begin_import("outside", DISK_SIZE).await);
    assert_forbidden(tenant.begin_export(&build_export("base")).await);
    assert_forbidden(tenant.read_export(&other_export.id, ByteRange { offset: 0, length: 4096 }).await);
    assert_forbidden(tenant.renew_export(&other_export.id).await);
    assert_forbidden(tenant.end_export(&other_export.id).await);
    let build_query = |prefix: &str| ListQuery { prefix: Some(prefix.to_owned()), ..ListQuery::default() };
    assert_forbidden(tenant.list_disks(&build_query("other")).await);
    for query in [ListQuery::default(), build_query(""), build_query("ag"), build_query("agent-1")] {
        let disks = tenant.find_all_disks(query).await.unwrap();
        assert_eq!(disks.iter().map(|disk| &disk.name).collect::<Vec<_>>(), ["agent-1"]);
    }
    assert_eq!(
        tenant.list_deleted_disks().await.unwrap().iter().map(|disk| &disk.name).collect::<Vec<_>>(),
        ["agent-2"]
    );
    let mut disks = admin.list_all_disks().await.unwrap();
    disks.retain(|disk| disk.name != "agent-1");
    assert_eq!(disks, expected_disks);
}

#[tokio::test]
async fn backup_token_changes_only_the_snapshots_of_backups() {
    let fixture = start_with_scoped_tokens().await;
    let admin = fixture.get_host(0).client().clone();
    let copier = Client::new(admin.api_url(), "copier").unwrap();
    let _guest = fixture.create_guest("disk", 1).await;
    for name in ["daily", "backup-monday"] {
        assert_forbidden(copier.create_snapshot("disk", name).await);
        let request = wakedisk_api::SnapshotRequest {
            name: name.to_owned(),
            accept_last_flush: false,
            expires_in_seconds: 60.try_into().ok(),
        };
        assert_forbidden(copier.create_expiring_snapshot("disk", &request).await);
        admin.create_snapshot("disk", name).await.unwrap();
        assert_forbidden(copier.delete_snapshot("disk", name).await);
    }
    let name = "backup-0123abcd-0123456789abcdef";
    copier.create_snapshot("disk", name).await.unwrap();
    assert_forbidden(copier.restore_snapshot("disk", name).await);
    copier.delete_snapshot("disk", name).await.unwrap();
    assert_eq!(copier.list_snapshots("disk").await.unwrap().snapshots.len(), 2);
}

#[tokio::test]
async fn prefix_token_cannot_exceed_the_default_limits_of_the_holder() {
    let fixture = start_hosts_with_scoped_tokens([&[], &["--disk-iops=100", "--disk-bandwidth=1000000"]]).await;
    let build_limits =
        |iops: u64, bandwidth: u64| Limits { iops: iops.try_into().ok(), bandwidth: bandwidth.try_into().ok() };
    for receiver_index in [0, 1] {
        let (admin, name) = (fixture.get_host(receiver_index).client().clone(), format!("agent-{receiver_index}"));
        let tenant = Client::new(admin.api_url(), "tenant").unwrap();
        let get_limits = async || admin.get_disk_status(&name).await.unwrap().export.unwrap().limits;
        tenant.create_disk(&name, DISK_SIZE).await.unwrap();
        // The second wake is a repetition.
        for _ in 0..2 {
            let request =
                WakeRequest { on: Some("host-1".into()), limits: build_limits(101, 5000), ..Default::default() };
            tenant.wake_disk(&name, &request).await.unwrap();
            assert_eq!(get_limits().await, build_limits(100, 5000));
        }
        for (limits, expected) in [((0, 0), (100, 1_000_000)), ((7, 2_000_000), (7, 1_000_000))] {
            let (limits, expected) = (build_limits(limits.0, limits.1), build_limits(expected.0, expected.1));
            assert_eq!((tenant.set_limits(&name, limits).await.unwrap(), get_limits().await), (expected, expected));
            assert_eq!((admin.set_limits(&name, limits).await.unwrap(), get_limits().await), (limits, limits));
        }
    }
}

#[tokio::test]
async fn tokens_cross_the_network_in_clear_text_only_if_allowed() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let build_command = |name: &str, args: &[&str]| -> Command {
        let mut command = build_host_command(&fixture, name);
        command.args(args);
        command
    };
    // This machine's own wildcard address, which is not a loopback address.
    let advertise_flag = "--advertise-url=http://0.0.0.0:1";
    for args in [&["--listen=0.0.0.0:0"], &[advertise_flag]] {
        assert_fails_with(&mut build_command("refused", args), "--allow-cleartext-tokens");
    }

    let mut hosts = Vec::new();
    for (name, args) in [("allowed", &[advertise_flag, "--allow-cleartext-tokens"][..]), ("strict", &[])] {
        hosts.push(
            start_host(build_command(name, args), &fixture.cluster.directory().join(name).with_extension("log")).await,
        );
    }
    let listed = Client::new(&hosts[1].1, fixture.cluster.token()).unwrap().list_hosts().await.unwrap().remove(0);
    assert_eq!(listed.state, HostState::Incompatible);
    assert!(listed.error.unwrap().contains("--allow-cleartext-tokens"));
}

#[tokio::test]
async fn gc_over_tls_gives_no_shard_to_a_cleartext_host() {
    // So many that each of two shards has a disk.
    const DISK_COUNT: u32 = 32;
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, token) = (fixture.cluster.directory(), fixture.cluster.token());
    let certificate = directory.join("certificate");
    let pair = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(&certificate, pair.cert.pem() + &pair.signing_key.serialize_pem()).unwrap();
    let start_named_host = async |name: &str, certificate_flags: &[&str]| {
        let mut command = build_host_command(&fixture, name);
        command.arg("--gc-rate=0");
        certificate_flags.iter().for_each(|flag| _ = command.arg(flag).arg(&certificate));
        start_host(command, &directory.join(name).with_extension("log")).await
    };
    let (_tls_host, tls_url) = start_named_host("tls", &["--tls-ca", "--tls-cert", "--tls-key"]).await;
    let (_cleartext_host, cleartext_url) = start_named_host("cleartext", &["--tls-ca"]).await;
    let client = Client::new(&cleartext_url, token).unwrap();
    for index in 0..DISK_COUNT {
        client.create_disk(&format!("disk-{index}"), DISK_SIZE).await.unwrap();
    }
    for (api_url, has_shard) in [(&tls_url, false), (&cleartext_url, true)] {
        let mut command = Command::new(BINARY);
        command.args(["gc", "--api", api_url, "--tls-ca"]).arg(&certificate).env(TOKEN_VARIABLE, token);
        let output = read_stdout(&mut command);
        assert!(output.contains(&format!("examined {DISK_COUNT} disks")), "api_url={api_url} output={output}");
        let examined_count = read_metric(&client, "gc_examined_disks_total").await;
        assert_eq!(examined_count > 0.0, has_shard, "api_url={api_url} examined_count={examined_count}");
    }
}

#[tokio::test]
async fn scoped_token_leaves_imports_to_others_and_its_cancelled_ones_do_not_count() {
    let (fixture, client) = crate::audit::start_audited_hosts("json").await;
    let begin_import = async |client: &Client, name: String| client.begin_import(&name, 4096).await;
    for _ in 0..70 {
        begin_import(&client, "a.repeated".to_owned()).await.unwrap();
    }
    let other_client = Client::new(client.api_url(), "b-token").unwrap();
    let imports = (0..70).map(|index| begin_import(&other_client, format!("b.{index}")));
    assert_eq!(futures::future::join_all(imports).await.iter().flatten().count(), 32);
    begin_import(&client, "a.other".to_owned()).await.unwrap();
    begin_import(fixture.get_host(0).client(), "admin".to_owned()).await.unwrap();
}
