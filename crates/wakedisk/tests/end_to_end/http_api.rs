//! The HTTP API: authentication, typed errors, idempotence, forwarding and paging.

use futures::future::join_all;
use reqwest::Method;
use serde_json::Value;
use wakedisk_api::{
    ApiError, CLOCK_HEADER, DEADLINE_HEADER, DiskState, ErrorKind, HostTime, ListQuery, Protocol, WakeRequest,
};
use wakedisk_dev_store::{Fault, FaultKind};

use crate::fixture::{DISK_SIZE, Fixture, StoreKind, TIMEOUT, read_stdout, run_command, wait_until};

/// Returns the status and body of a request to the first host, with a deadline that does not pass.
pub async fn send_request(
    fixture: &Fixture,
    token: Option<&str>,
    method: &str,
    path: &str,
    body: &str,
) -> (u16, String) {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let api_url = fixture.get_host(0).client().api_url().to_owned();
    let response = client.get(format!("{api_url}/v1/host")).bearer_auth(fixture.cluster.token()).send().await.unwrap();
    let now: HostTime = response.headers()[CLOCK_HEADER].to_str().unwrap().parse().unwrap();
    let deadline = HostTime { time: now.time + TIMEOUT, ..now };
    let request = client.request(method.parse::<Method>().unwrap(), format!("{api_url}{path}"));
    let mut request = request.header(DEADLINE_HEADER, deadline.to_string()).body(body.to_owned());
    if let Some(token) = token {
        request = request.bearer_auth(token);
    }
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

fn collect_references<'a>(value: &'a Value, references: &mut Vec<&'a str>) {
    match value {
        Value::Object(fields) => {
            references.extend(fields.get("$ref").and_then(Value::as_str));
            fields.values().for_each(|field| collect_references(field, references));
        }
        Value::Array(items) => items.iter().for_each(|item| collect_references(item, references)),
        _ => {}
    }
}

#[tokio::test]
async fn every_route_but_healthz_is_documented_and_requires_the_token() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let document = fixture.get_host(0).client().get_openapi_document().await.unwrap();
    let mut references = Vec::new();
    collect_references(&document, &mut references);
    assert!(references.contains(&"#/components/schemas/ApiError"));
    for reference in references {
        assert!(document.pointer(&reference[1..]).is_some(), "{reference} is not defined");
    }

    let mut routes = vec![("get", "/v1/openapi.json"), ("post", "/healthz"), ("get", "/absent")];
    for (path, operations) in document["paths"].as_object().unwrap() {
        routes.extend(operations.as_object().unwrap().keys().map(|method| (method.as_str(), path.as_str())));
    }
    assert!(routes.contains(&("post", "/v1/disks/{name}/wake")) && routes.contains(&("get", "/metrics")));
    let token_prefix = &fixture.cluster.token()[..8];
    for (method, path) in routes {
        let expected = if (method, path) == ("get", "/healthz") { 200 } else { 401 };
        for token in [None, Some(token_prefix)] {
            let (method, path) = (method.to_uppercase(), path.replace(['{', '}'], ""));
            assert_eq!(send_request(&fixture, token, &method, &path, "").await.0, expected, "{method} {path}");
        }
    }
}

#[tokio::test]
async fn malformed_requests_get_typed_errors() {
    use ErrorKind::{AlreadyExists, Conflict, InvalidArgument, NotFound, UnknownRoute};
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    fixture.get_host(0).client().create_disk("disk", DISK_SIZE).await.unwrap();
    let large_body = " ".repeat(65 << 10);
    for (method, path, body, expected_status, expected_kind, expected_text) in [
        ("PUT", "/v1/disks/new", "", 400, InvalidArgument, "size"),
        ("PUT", "/v1/disks/new", "{", 400, InvalidArgument, "JSON"),
        ("PUT", "/v1/disks/new", r#"{"size": "1G"}"#, 400, InvalidArgument, "size"),
        ("PUT", "/v1/disks/new", &large_body, 400, InvalidArgument, "limit"),
        ("PUT", "/v1/disks/a%2Fb", r#"{"size": 512}"#, 400, InvalidArgument, "a/b"),
        ("PUT", "/v1/disks/%FF", r#"{"size": 512}"#, 400, InvalidArgument, "UTF-8"),
        ("PUT", "/v1/disks/disk", r#"{"size": 512}"#, 409, AlreadyExists, "disk"),
        ("POST", "/v1/disks/disk/wake", r#"{"forced": true}"#, 400, InvalidArgument, "forced"),
        ("POST", "/v1/disks/disk/wake", r#"{"protocol": "iscsi"}"#, 400, InvalidArgument, "vhost-user-blk"),
        ("POST", "/v1/disks/disk/wake", r#"{"limits": {"iops": 0}}"#, 400, InvalidArgument, "iops"),
        ("POST", "/v1/disks/disk/wake", r#"{"on": "absent"}"#, 404, NotFound, "absent"),
        ("POST", "/v1/disks/absent/wake", "", 404, NotFound, "absent"),
        ("PUT", "/v1/disks/disk/limits", "", 409, Conflict, "asleep"),
        ("GET", "/v1/disks?limit=1001", "", 400, InvalidArgument, "1000"),
        ("GET", "/v1/disks?limit=many", "", 400, InvalidArgument, "limit"),
        ("GET", "/v2/disks", "", 404, UnknownRoute, "/v2/disks"),
        ("POST", "/v1/disks/disk/purge", r#"{"id": null}"#, 400, InvalidArgument, "id"),
        ("POST", "/v1/disks/disk/purge", r#"{"id": ""}"#, 400, InvalidArgument, "id"),
        ("DELETE", "/v1/disks/disk?purge=true&id=", "", 400, InvalidArgument, "id"),
        ("PATCH", "/v1/disks", "", 405, InvalidArgument, "PATCH"),
    ] {
        let (status, text) = send_request(&fixture, Some(fixture.cluster.token()), method, path, body).await;
        let error: ApiError = serde_json::from_str(&text).unwrap();
        assert_eq!((status, error.kind), (expected_status, expected_kind), "{method} {path}: {error}");
        assert!(error.message.contains(expected_text), "{method} {path}: {error}");
    }
    let disks = fixture.get_host(0).client().list_all_disks().await.unwrap();
    assert_eq!(disks.iter().map(|disk| (disk.name.as_str(), disk.epoch)).collect::<Vec<_>>(), [("disk", 0)]);
}

#[tokio::test]
async fn create_wake_and_sleep_are_idempotent_on_any_host() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let clients = [0, 1].map(|index| fixture.get_host(index).client().clone());
    let name = "n".repeat(128);
    let disks = join_all(clients.iter().map(|client| client.create_disk(&name, DISK_SIZE))).await;
    let (first, second) = (disks[0].as_ref().unwrap(), disks[1].as_ref().unwrap());
    assert_eq!((&first.disk, first.already_existed), (&second.disk, !second.already_existed));

    let request = WakeRequest::default();
    let attachments = join_all((0..8).map(|_| clients[0].wake_disk(&name, &request))).await;
    let attachment = attachments[0].clone().unwrap();
    assert!(attachment.epoch == 1 && attachments.iter().all(|other| other.as_ref() == Ok(&attachment)));
    assert_eq!(clients[1].wake_disk(&name, &request).await.unwrap_err().kind, ErrorKind::HeldElsewhere);
    let other_protocol = WakeRequest { protocol: Protocol::VhostUserBlk, ..Default::default() };
    assert_eq!(clients[0].wake_disk(&name, &other_protocol).await.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(clients[1].get_disk_status(&name).await.unwrap().export.unwrap().uri, attachment.uri);

    for client in [&clients[1], &clients[0], &clients[1]] {
        assert_eq!(client.sleep_disk(&name).await.unwrap().state, DiskState::Asleep);
        assert!(!attachment.socket_path.exists());
    }
    assert_ne!(clients[0].wake_disk(&name, &request).await.unwrap().socket_path, attachment.socket_path);
}

#[tokio::test]
async fn pages_list_every_disk_once() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let mut expected = Vec::from(["a", "a-1", "a.1", "a0", "a_1", "A", "b"].map(String::from));
    for name in &expected {
        client.create_disk(name, DISK_SIZE).await.unwrap();
    }
    expected.sort();
    for limit in [1, 2, 7] {
        let (mut names, mut after) = (Vec::new(), None);
        loop {
            let page =
                client.list_disks(&ListQuery { after, limit: Some(limit), ..ListQuery::default() }).await.unwrap();
            assert!(page.disks.len() <= limit);
            names.extend(page.disks.into_iter().map(|disk| disk.name));
            after = page.next_after;
            if after.is_none() {
                break;
            }
        }
        names.sort();
        assert_eq!(names, expected, "limit={limit}");
    }
}

#[tokio::test]
async fn timeout_names_the_store_failure_and_a_retry_succeeds() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.cluster.add_host(&["--api-timeout", "1s"]).await.unwrap().client().clone();
    fixture.get_host(0).client().create_disk("disk", DISK_SIZE).await.unwrap();
    let control = fixture.get_store_control();
    control.add_fault(&Fault::new(FaultKind::SlowDown)).await.unwrap();
    wait_until("a failed store request", async || client.get_host().await.unwrap().error.is_some()).await;

    let request = WakeRequest::default();
    let error = client.wake_disk("disk", &request).await.unwrap_err();
    assert!(error.kind == ErrorKind::Timeout && error.message.contains("throttling"), "{error}");
    control.clear_faults().await.unwrap();
    wait_until("a successful wake", async || client.wake_disk("disk", &request).await.is_ok()).await;
    wakedisk_nbd::Client::connect(&client.wake_disk("disk", &request).await.unwrap().uri).await.unwrap();
}

#[tokio::test]
async fn client_commands_print_json_and_tables() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let read_text = |args: &[&str]| read_stdout(&mut fixture.build_client_command(0, args));
    let read_json = |args: &[&str]| serde_json::from_str::<Value>(&read_text(&[args, &["--json"]].concat())).unwrap();
    assert_eq!(read_json(&["create", "disk", "--size", "1.5 GiB"])["size"], 3u64 << 29);
    let attachment = read_json(&["wake", "disk", "--bandwidth", "200M/s"]);
    assert_eq!([&attachment["disk"], &attachment["host"]], ["disk", "host-0"]);
    assert_eq!([&attachment["epoch"], &attachment["generation"]], [1, 0]);
    assert!(attachment["uri"].as_str().unwrap().starts_with("nbd+unix:///disk?socket=/"));
    assert!(read_text(&["status", "disk"]).contains("IOPS unlimited, bandwidth 200 MiB/s"));
    assert!(read_text(&["list"]).contains("disk  1.5 GiB  awake  host-0"));
    assert_eq!(read_json(&["hosts"])["hosts"][0]["awake_disk_count"], 1);
    assert_eq!(read_json(&["sleep", "disk"])["state"], "asleep");
    assert!(read_text(&["completions", "bash"]).contains("vhost-user-blk"));

    let output = run_command(&mut fixture.build_client_command(0, &["status", "absent", "--json"]));
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"]["kind"], "not_found");
}
