//! The audit lines in the hosts' logs.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde_json::{Value, json};
use wakedisk_api::{Client, CreateRequest, ErrorKind, ExportRequest, ForkRequest, WakeRequest};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, StoreConfig};
use wakedisk_dev_store::Settings;

use crate::access_control::format_token_file;
use crate::fixture::*;
use crate::http_api::send_request;

static NEXT_MARKER: AtomicU64 = AtomicU64::new(0);

pub async fn start_audited_hosts(log_format: &str) -> (Fixture, Client) {
    let store = StoreConfig::InMemory(Settings { latency: "2ms..20ms".parse().unwrap(), ..Settings::default() });
    let config = ClusterConfig { host_count: 0, store, has_key_store: true, ..ClusterConfig::new(BINARY) };
    let fixture = Fixture::from_cluster(Cluster::start(config).await.unwrap());
    let path = fixture.cluster.directory().join("tokens");
    let pairs = [("a-token", "prefix=a."), ("b-token", "prefix=b."), (fixture.cluster.token(), "host")];
    let mut tokens: Value = serde_json::from_str(&format_token_file(&pairs)).unwrap();
    tokens[0]["quota"] = json!({"size": "4M"});
    fs::write(&path, tokens.to_string()).unwrap();
    for _ in 0..2 {
        fixture.cluster.add_host(&["--token-file", path.to_str().unwrap(), "--log-format", log_format]).await.unwrap();
    }
    let client = Client::new(fixture.get_host(0).client().api_url(), "a-token").unwrap();
    (fixture, client)
}

/// Returns the host's log up to the line of a request that this sends.
async fn read_complete_log(fixture: &Fixture, host_index: usize) -> Vec<String> {
    let (host, marker) = (fixture.get_host(host_index), format!("marker-{}.", NEXT_MARKER.fetch_add(1, Relaxed)));
    host.client().delete_disk(&marker).await.unwrap_err();
    let read_log = || fs::read_to_string(fixture.cluster.directory().join(host.name()).join("host.log")).unwrap();
    wait_until("the marker's line", async || read_log().contains(&marker)).await;
    read_log().lines().take_while(|line| !line.contains(&marker)).map(str::to_owned).collect()
}

async fn read_audit_lines(fixture: &Fixture, host_index: usize) -> Vec<Value> {
    let lines = read_complete_log(fixture, host_index).await;
    let lines = lines.iter().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines.filter(|line| line["target"] == "audit").collect()
}

#[tokio::test]
async fn each_change_export_and_refusal_has_one_line_on_the_host_that_received_it() {
    let (fixture, client) = start_audited_hosts("json").await;
    client.create_disk("a.disk", 1 << 20).await.unwrap();
    client.wake_disk("a.disk", &WakeRequest { on: Some("host-1".into()), ..Default::default() }).await.unwrap();
    client.create_snapshot("a.disk", "v1").await.unwrap();
    client.create_fork("a.fork", "a.disk", "v1").await.unwrap();
    let export = client.begin_export(&ExportRequest { name: "a.disk".into(), snapshot: None }).await.unwrap();
    client.read_export(&export.id, (0..4096).into()).await.unwrap();
    client.get_disk_status("a.disk").await.unwrap();
    client.list_all_disks().await.unwrap();
    assert_eq!(client.resize_disk("a.disk", 512).await.unwrap_err().kind, ErrorKind::InvalidArgument);
    assert_eq!(client.resize_disk("a.disk", 8 << 20).await.unwrap_err().kind, ErrorKind::QuotaExceeded);
    assert_eq!(client.get_disk_status("b.disk").await.unwrap_err().kind, ErrorKind::Forbidden);
    assert_eq!(send_request(&fixture, Some("wrong"), "GET", "/v1/disks/a.disk?token=a-token", "").await.0, 401);

    let lines = read_audit_lines(&fixture, 0).await;
    let summarize = |line: &Value| json!([line["token"], line["operation"], line["disk"], line["outcome"]]);
    let token = "name-a-token";
    let expected = [
        json!([token, "PUT /v1/disks/{name}", "a.disk", "ok"]),
        json!([token, "POST /v1/disks/{name}/wake", "a.disk", "ok"]),
        json!([token, "PUT /v1/disks/{name}/snapshots/{snapshot}", "a.disk", "ok"]),
        json!([token, "POST /v1/disks/{name}/snapshots/{snapshot}/forks", "a.disk", "ok"]),
        json!([token, "POST /v1/exports", "a.disk", "ok"]),
        json!([token, "GET /v1/exports/{id}/data", "a.disk", "ok"]),
        json!([token, "PUT /v1/disks/{name}/size", "a.disk", "invalid_argument"]),
        json!([token, "PUT /v1/disks/{name}/size", "a.disk", "quota_exceeded"]),
        json!([token, "GET /v1/disks/{name}", "b.disk", "forbidden"]),
        json!([null, "GET /v1/disks/{name}", "a.disk", "unauthorized"]),
    ];
    assert_eq!(lines.iter().map(summarize).collect::<Vec<_>>(), expected);
    assert!(lines.iter().all(|line| line["peer"].as_str().unwrap().starts_with("127.0.0.1:")), "{lines:?}");
    assert_eq!(lines[3]["arguments"], r#"{"name":"a.fork","snapshot":"v1"}"#);
    assert!(!lines[9].to_string().contains("a-token"), "{}", lines[9]);
    assert_eq!(read_audit_lines(&fixture, 1).await, [] as [Value; 0]);
}

#[tokio::test]
async fn text_of_a_request_stays_inside_its_field() {
    for log_format in ["text", "json"] {
        let (fixture, _) = start_audited_hosts(log_format).await;
        let path = "/v1/disks/a.x%22%20outcome%3D%22ok%0Aforged%1B%5B2J/sleep?%0Aforged=%0D";
        assert_eq!(send_request(&fixture, Some("a-token"), "POST", path, "").await.0, 400);
        let body = json!({"labels": {"key": "x".repeat(4000)}, "name": "b.x\nforged", "size": 512}).to_string();
        assert_eq!(send_request(&fixture, Some("a-token"), "POST", "/v1/imports", &body).await.0, 400);
        let mut lines = read_complete_log(&fixture, 0).await;
        lines.retain(|line| line.contains("forged"));
        assert_eq!(lines.len(), 2, "{lines:?}");
        for line in lines {
            assert!(line.contains("audit") && line.len() < 2000 && !line.contains(char::is_control), "{line}");
            assert!(!line.contains("outcome=\"ok"), "{line}");
        }
    }
}

#[tokio::test]
async fn flood_of_refusals_is_counted_and_hides_no_other_line() {
    const REQUEST_COUNT: u64 = 3200;
    let (fixture, client) = start_audited_hosts("json").await;
    let start = std::time::Instant::now();
    let send_refused_requests = async |_| {
        for _ in 0..REQUEST_COUNT / 64 {
            assert_eq!(client.get_disk_status("b.disk").await.unwrap_err().kind, ErrorKind::Forbidden);
        }
    };
    futures::future::join_all((0..64).map(send_refused_requests)).await;
    let max_line_count = 1001 + start.elapsed().as_secs();
    client.create_disk("a.disk", 1 << 20).await.unwrap();
    Client::new(client.api_url(), "b-token").unwrap().get_disk_status("a.disk").await.unwrap_err();

    let suppressed_count = read_metric(fixture.get_host(0).client(), "audit_suppressed_lines_total").await;
    let mut lines = Vec::new();
    wait_until("the summaries", async || {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        lines = read_audit_lines(&fixture, 0).await;
        lines.iter().filter_map(|line| line["suppressed_count"].as_f64()).sum::<f64>() == suppressed_count
    })
    .await;
    let count_lines = |disk: &str| lines.iter().filter(|line| line["disk"] == disk).count() as u64;
    assert!((1000..=max_line_count).contains(&count_lines("b.disk")), "line_count={}", count_lines("b.disk"));
    assert_eq!((count_lines("b.disk") as f64 + suppressed_count, count_lines("a.disk")), (REQUEST_COUNT as f64, 2));
}

#[tokio::test]
async fn request_for_a_disabled_tenant_is_a_refusal_within_the_limit() {
    let (fixture, client) = start_audited_hosts("json").await;
    let host = fixture.get_host(0);
    let admin = host.client();
    admin.create_tenant("acme", false).await.unwrap();
    admin.disable_tenant("acme").await.unwrap();
    let request = CreateRequest { size: 1 << 20, labels: Default::default(), tenant: Some("acme".to_owned()) };
    let refused_count = read_metric(admin, "api_refused_requests_total").await;
    assert_eq!(admin.create_disk_with("a.disk", &request).await.unwrap_err().kind, ErrorKind::KeyUnavailable);
    assert_eq!(read_metric(admin, "api_refused_requests_total").await, refused_count + 1.0);
    assert_eq!(client.get_disk_status("a.disk").await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test]
async fn failed_request_that_created_a_disk_has_a_line_after_any_number_of_refusals() {
    let (fixture, client) = start_audited_hosts("json").await;
    client.create_disk("a.disk", 1 << 16).await.unwrap();
    let send_refused_requests = async |_| {
        for _ in 0..20 {
            assert_eq!(client.get_disk_status("b.disk").await.unwrap_err().kind, ErrorKind::Forbidden);
        }
    };
    let fork_disk = async |index| {
        send_refused_requests(0).await;
        let wake = Some(WakeRequest { on: Some("absent".into()), ..Default::default() });
        let request = ForkRequest { name: format!("a.fork-{index}"), wake, labels: Default::default(), tenant: None };
        client.fork_disk("a.disk", None, &request).await.unwrap_err();
    };
    futures::future::join_all((0..64).map(send_refused_requests)).await;
    futures::future::join_all((0..8).map(fork_disk)).await;
    assert_eq!(client.list_all_disks().await.unwrap().len(), 9);
    let lines = read_audit_lines(&fixture, 0).await;
    assert_eq!(lines.iter().filter(|line| line["operation"] == "POST /v1/disks/{name}/forks").count(), 8);
}
