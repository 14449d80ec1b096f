//! A `tenant=` token reaches no other disk through any route, and `usage` adds up exactly the selected disks.

use std::time::Duration;

use axum::body::Bytes;
use serde_json::{Value, json};
use wakedisk_api::{
    Client, CreateRequest, ErrorKind, ExportRequest, ForkRequest, ImportRequest, ListQuery, TotalUsage,
    TotalUsageQuery, UndeleteRequest, WakeRequest, encode_extents,
};

use crate::fixture::{Cluster, Host};

pub const DISK_SIZE: u64 = 1 << 20;

/// Starts two hosts that know the tenants `a` and `b`. Each of `entries` has a token, its scope and its quota.
pub async fn start_tenant_cluster(entries: &[(&str, &str, Value)]) -> (Cluster, [Host; 2]) {
    let build_entry = |(token, scope, quota): &(&str, &str, Value)| json!({"name": format!("name-{token}"), "token": token, "scope": scope, "quota": quota});
    let mut cluster = Cluster::default();
    let entries = entries.iter().chain([&("token", "host", Value::Null)]).map(build_entry);
    cluster.token_file = Some(Value::from_iter(entries).to_string());
    cluster.key_store = Some(Default::default());
    let hosts: [Host; 2] = cluster.start_hosts().await;
    for tenant in ["a", "b"] {
        hosts[0].client.create_tenant(tenant, false).await.unwrap();
    }
    (cluster, hosts)
}

async fn start_cluster() -> (Cluster, [Host; 2]) {
    let scopes = [("a", "tenant=a fork-from=base"), ("b", "tenant=b"), ("plain", "prefix=plain.")];
    start_tenant_cluster(&scopes.map(|(token, scope)| (token, scope, Value::Null))).await
}

pub async fn create_disk(admin: &Client, name: &str, tenant: Option<&str>) {
    let request = CreateRequest { size: DISK_SIZE, labels: Default::default(), tenant: tenant.map(String::from) };
    admin.create_disk_with(name, &request).await.unwrap();
    admin.create_snapshot(name, "v1").await.unwrap();
}

/// The ids that the sender of a request knows.
struct Target {
    name: String,
    export_id: String,
    import_id: String,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum TargetState {
    Asleep,
    AwakeHere,
    AwakeElsewhere,
    Deleted,
}

async fn create_target(admin: &Client, name: String, tenant: Option<&str>, state: TargetState) -> Target {
    create_disk(admin, &name, tenant).await;
    let export = admin.begin_export(&ExportRequest { name: name.clone(), snapshot: Some("v1".into()) }).await;
    let import = ImportRequest { name: format!("{name}-import"), size: DISK_SIZE, tenant: tenant.map(String::from) };
    let import_id = admin.begin_import_with(&import).await.unwrap().id;
    let wake_on = async |host: &str| {
        admin.wake_disk(&name, &WakeRequest { on: Some(host.to_owned()), ..WakeRequest::default() }).await.unwrap();
    };
    match state {
        TargetState::Asleep => {}
        TargetState::AwakeHere => wake_on("host-0").await,
        TargetState::AwakeElsewhere => wake_on("host-1").await,
        TargetState::Deleted => admin.delete_disk(&name).await.unwrap(),
    }
    Target { name, export_id: export.unwrap().id, import_id }
}

/// Returns valid queries and bodies with which a route would use `target`, or `None` if a tenant may not use the route.
/// The tenant has the sleeping disk `a.own` and the deleted disk `a.deleted`, and `own` has an export of the former.
fn list_inputs(route: &str, target: &Target, own: &Target) -> Option<Vec<(String, Value)>> {
    let (name, new_name) = (&target.name, format!("a.new-{}", target.name));
    let with_bodies = |bodies: &[Value]| bodies.iter().map(|body| (String::new(), body.clone())).collect();
    let with_queries = |queries: &[&str]| queries.iter().map(|query| (query.to_string(), Value::Null)).collect();
    Some(match route.replace("/v1/disks/{name}", "DISK").as_str() {
        "PUT DISK" | "PUT DISK/size" => with_bodies(&[json!({"size": DISK_SIZE}), json!({"size": 2 * DISK_SIZE})]),
        "PATCH DISK/labels" => with_bodies(&[json!({"labels": {"key": "value"}})]),
        "PUT DISK/limits" => with_bodies(&[json!({"iops": 1})]),
        "POST DISK/wake" => with_bodies(&[json!({}), json!({"on": "host-1"}), json!({"on": "auto", "force": true})]),
        "POST DISK/sleep" => with_queries(&["", "discard_unflushed=true"]),
        "POST DISK/accept-checkpoint" => with_bodies(&[json!({"discard_flushes": true})]),
        "POST DISK/snapshots" => with_bodies(&[json!({"name": "v2"})]),
        "POST DISK/forks" | "POST DISK/snapshots/{snapshot}/forks" => {
            with_bodies(&[json!({"name": new_name}), json!({"name": new_name, "wake": {"on": "host-1"}})])
        }
        "POST DISK/undelete" => with_bodies(&[json!({}), json!({"name": new_name})]),
        "DELETE DISK" => with_queries(&["", "purge=true"]),
        "GET DISK/usage" => with_queries(&["", "deleted=true"]),
        "GET DISK" | "GET DISK/snapshots" | "POST DISK/delete" | "POST DISK/purge" => with_queries(&[""]),
        "PUT DISK/snapshots/{snapshot}" | "DELETE DISK/snapshots/{snapshot}" => with_queries(&[""]),
        "POST DISK/snapshots/{snapshot}/restore" => with_queries(&[""]),
        "POST /v1/imports" => with_bodies(&[json!({"name": format!("{name}-import"), "size": DISK_SIZE})]),
        "POST /v1/imports/{id}/data" | "POST /v1/imports/{id}/finish" | "DELETE /v1/imports/{id}" => {
            with_queries(&[""])
        }
        "POST /v1/exports" => with_bodies(&[json!({"name": name}), json!({"name": name, "snapshot": "v1"})]),
        "GET /v1/exports/{id}/data" | "GET /v1/exports/{id}/digest" => with_queries(&["offset=0&length=4096"]),
        "GET /v1/exports/{id}/changes" => with_queries(&["offset=0", &format!("offset=0&base={}", own.export_id)]),
        "POST /v1/exports/{id}/ranges" => with_bodies(&[json!({"ranges": [{"offset": 0, "length": 4096}]})]),
        "POST /v1/exports/{id}/renew" | "DELETE /v1/exports/{id}" => with_queries(&[""]),
        // These name no disk, or `listings_and_usage_have_only_the_disks_of_the_tenant` covers them.
        "GET /healthz" | "GET /v1/host" | "GET /v1/hosts" | "GET /v1/openapi.json" => Vec::new(),
        "GET /v1/disks" | "GET /v1/deleted-disks" | "GET /v1/usage" => Vec::new(),
        _ => return None,
    })
}

/// Returns the status of the response of `host` to the tenant `a`.
async fn send_request(cluster: &Cluster, host: &Host, route: &str, target: &Target, input: &(String, Value)) -> u16 {
    let (method, path) = route.split_once(' ').unwrap();
    let id = if path.starts_with("/v1/imports") { &target.import_id } else { &target.export_id };
    let path = path.replace("{name}", &target.name).replace("{snapshot}", "v1").replace("{id}", id);
    let url = format!("{}{}?{}", host.client.api_url(), path.replace(['{', '}'], ""), input.0);
    let mut request = reqwest::Request::new(method.parse().unwrap(), url.parse().unwrap());
    let mut deadline = host.daemon.read_clock();
    deadline.time += Duration::from_secs(60);
    request.headers_mut().insert("authorization", "Bearer a".parse().unwrap());
    request.headers_mut().insert(wakedisk_api::DEADLINE_HEADER, deadline.to_string().parse().unwrap());
    *request.body_mut() = (!input.1.is_null()).then(|| input.1.to_string().into());
    cluster.get_client_options().transport.unwrap().send_request(request).await.unwrap().status().as_u16()
}

async fn list_routes(admin: &Client) -> Vec<String> {
    let document = admin.get_openapi_document().await.unwrap();
    let list_operations = |(path, operations): (&String, &Value)| {
        Vec::from_iter(operations.as_object().unwrap().keys().map(|method| format!("{} {path}", method.to_uppercase())))
    };
    document["paths"].as_object().unwrap().iter().flat_map(list_operations).collect()
}

#[tokio::test(start_paused = true)]
async fn no_route_lets_a_tenant_use_a_disk_of_another_tenant_or_of_none() {
    use TargetState::*;
    for (name, tenant) in [("b.disk", Some("b")), ("a.disk", Some("b")), ("a.disk", None)] {
        for state in [Asleep, AwakeHere, AwakeElsewhere, Deleted] {
            let (cluster, [host, _peer]) = start_cluster().await;
            let own = create_target(&host.client, "a.own".to_owned(), Some("a"), Asleep).await;
            let target = create_target(&host.client, name.to_owned(), tenant, state).await;
            let read_objects = || {
                let keys = [format!("heads/{name}"), "pins/".to_owned()].map(|prefix| cluster.store.list_keys(&prefix));
                Vec::from_iter(keys.concat().iter().map(|key| cluster.store.get_object(key)))
            };
            let expected_objects = read_objects();
            for route in list_routes(&host.client).await {
                // The name of a deleted disk is free.
                let is_free = state == Deleted && route == "PUT /v1/disks/{name}";
                let inputs = list_inputs(&route, &target, &own).unwrap_or(vec![(String::new(), Value::Null)]);
                for input in inputs.iter().filter(|_| !is_free) {
                    let status = send_request(&cluster, &host, &route, &target, input).await;
                    let is_absent = (state == Deleted) != (route.ends_with("undelete") || input.0 == "deleted=true");
                    assert!(
                        status == 403 || status == 404 && is_absent,
                        "{route} {input:?} {name} {state:?}: {status}"
                    );
                }
            }
            let client = cluster.create_client("host-0", "a");
            client.delete_disk("a.own").await.unwrap();
            if state != Deleted {
                let undelete = UndeleteRequest { name: Some(name.to_owned()), id: None };
                assert_eq!(client.undelete_disk("a.own", &undelete).await.unwrap_err().kind, ErrorKind::Forbidden);
            }
            assert!(read_objects() == expected_objects, "{name} {tenant:?} {state:?}");
            assert_eq!(client.list_all_disks().await.unwrap(), []);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_same_requests_succeed_on_a_disk_of_the_tenant() {
    let (cluster, [host, _peer]) = start_cluster().await;
    let own = create_target(&host.client, "a.own".to_owned(), Some("a"), TargetState::Asleep).await;
    for (index, route) in list_routes(&host.client).await.iter().enumerate() {
        let state = match route.rsplit('/').next() {
            Some("undelete") => TargetState::Deleted,
            Some("limits" | "sleep" | "forks" | "size") => TargetState::AwakeElsewhere,
            _ => TargetState::Asleep,
        };
        if list_inputs(route, &own, &own).is_some_and(|inputs| !inputs.is_empty()) {
            let target = create_target(&host.client, format!("a.{index}"), Some("a"), state).await;
            let input = &list_inputs(route, &target, &own).unwrap()[0];
            let status = match (route.as_str(), send_request(&cluster, &host, route, &target, input).await) {
                ("PUT /v1/disks/{name}/snapshots/{snapshot}", 409) => 200,
                (_, status) => status,
            };
            assert!(matches!(status, 200 | 204), "{route} {input:?}: {status}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn token_creates_disks_only_for_its_own_tenant() {
    let (cluster, [host, _peer]) = start_cluster().await;
    let [client, plain_client] = ["a", "plain"].map(|token| cluster.create_client("host-0", token));
    create_disk(&host.client, "base", None).await;
    create_disk(&host.client, "base-private", Some("b")).await;
    let wake = Some(WakeRequest { on: Some("host-1".to_owned()), ..WakeRequest::default() });
    client.fork_disk("base", Some("v1"), &ForkRequest { wake, ..ForkRequest::new("a.fork") }).await.unwrap();
    client.create_disk("a.empty", DISK_SIZE).await.unwrap();
    client.finish_import(&client.begin_import("a.import", DISK_SIZE).await.unwrap().id).await.unwrap();
    let tenants = Vec::from_iter(client.list_all_disks().await.unwrap().into_iter().map(|disk| disk.tenant.unwrap()));
    assert_eq!(tenants, ["a"; 3]);

    client.create_fork("a.stolen", "base-private", "v1").await.unwrap_err();
    for (client, name) in [(&client, "a.other"), (&plain_client, "plain.other")] {
        let tenant = Some("b".to_owned());
        let create = CreateRequest { size: DISK_SIZE, labels: Default::default(), tenant: tenant.clone() };
        let import = ImportRequest { name: name.to_owned(), size: DISK_SIZE, tenant: tenant.clone() };
        let errors = [
            client.create_disk_with(name, &create).await.unwrap_err(),
            client.begin_import_with(&import).await.unwrap_err(),
            client.fork_disk("base", Some("v1"), &ForkRequest { tenant, ..ForkRequest::new(name) }).await.unwrap_err(),
        ];
        assert_eq!(errors.map(|error| error.kind), [ErrorKind::Forbidden; 3]);
    }
    assert_eq!(host.client.list_all_disks().await.unwrap().len(), 5);
}

async fn import_disk(admin: &Client, name: &str, tenant: Option<&str>) {
    let request = ImportRequest { name: name.to_owned(), size: DISK_SIZE, tenant: tenant.map(String::from) };
    let id = admin.begin_import_with(&request).await.unwrap().id;
    admin.write_import(&id, encode_extents(&[(0, Bytes::from(name.repeat(4096)))])).await.unwrap();
    admin.finish_import(&id).await.unwrap();
}

async fn get_usage(client: &Client, prefix: Option<&str>, tenant: Option<&str>) -> Result<TotalUsage, ErrorKind> {
    let query = TotalUsageQuery { prefix: prefix.map(String::from), tenant: tenant.map(String::from), after: None };
    client.get_total_usage(query).await.map_err(|error| error.kind)
}

#[tokio::test(start_paused = true)]
async fn listings_and_usage_have_only_the_disks_of_the_tenant() {
    let (cluster, [host, _peer]) = start_cluster().await;
    let (admin, client) = (&host.client, cluster.create_client("host-0", "a"));
    for (prefix, tenant) in [("a.own", Some("a")), ("a.foreign", Some("b")), ("a.plain", None), ("b.own", Some("b"))] {
        import_disk(admin, prefix, tenant).await;
        admin.fork_disk(prefix, None, &ForkRequest::new(&format!("{prefix}-fork"))).await.unwrap();
        admin.wake_disk(prefix, &WakeRequest::default()).await.unwrap();
        import_disk(admin, &format!("{prefix}-deleted"), tenant).await;
        admin.delete_disk(&format!("{prefix}-deleted")).await.unwrap();
    }
    for (host, expected) in [(None, &["a.own-fork", "a.own"][..]), (Some("host-0".to_owned()), &["a.own"])] {
        let disks = client.find_all_disks(ListQuery { host, ..ListQuery::default() }).await.unwrap();
        assert_eq!(Vec::from_iter(disks.iter().map(|disk| &disk.name)), expected);
    }
    let deleted = client.merge_deleted_disk_pages().await.unwrap().disks;
    assert_eq!(Vec::from_iter(deleted.iter().map(|disk| &disk.name)), ["a.own-deleted"]);

    let usages = [admin.get_disk_usage("a.own").await.unwrap(), admin.get_disk_usage("a.own-fork").await.unwrap()];
    let expected = TotalUsage {
        disk_count: 2,
        size: 2 * DISK_SIZE,
        stored_bytes: usages.iter().map(|usage| usage.stored_bytes).sum(),
        shared_bytes: usages.iter().map(|usage| usage.total.shared_bytes).sum(),
        deleted_disk_count: 1,
        retained_bytes: admin.get_deleted_disk_usage("a.own-deleted", None).await.unwrap().stored_bytes,
        ..TotalUsage::default()
    };
    assert!(expected.stored_bytes > 0 && expected.shared_bytes > 0 && expected.retained_bytes > 0, "{expected:?}");
    for (client, prefix, tenant) in [(&client, None, None), (admin, None, Some("a")), (admin, Some("a.own"), None)] {
        assert_eq!(get_usage(client, prefix, tenant).await.as_ref(), Ok(&expected), "{prefix:?} {tenant:?}");
    }
    assert_eq!(get_usage(&client, Some("a.foreign"), None).await, Ok(TotalUsage::default()));
    assert_eq!(get_usage(&client, Some("b."), None).await, Err(ErrorKind::Forbidden));
    assert_eq!(get_usage(&client, None, Some("b")).await, Err(ErrorKind::Forbidden));
    assert_eq!(get_usage(admin, None, Some("b")).await.unwrap().disk_count, 4);
    let (total, keys) = (get_usage(admin, Some(""), None).await.unwrap(), cluster.store.list_keys("packs/"));
    let pack_bytes: usize = keys.iter().map(|key| cluster.store.get_object(key).unwrap().len()).sum();
    assert_eq!(total.stored_bytes + total.retained_bytes, pack_bytes as u64);
}

#[tokio::test(start_paused = true)]
async fn usage_adds_up_every_page_and_purges_empty_the_index_of_the_tenant() {
    const DISK_COUNT: u64 = 1100;
    let (cluster, [host, _peer]) = start_cluster().await;
    let client = cluster.create_client("host-0", "a");
    let names = Vec::from_iter((0..DISK_COUNT).map(|index| format!("a.{index}")));
    futures::future::try_join_all(names.iter().map(|name| client.create_disk(name, DISK_SIZE))).await.unwrap();
    client.delete_disk("a.0").await.unwrap();
    client.undelete_disk("a.0", &UndeleteRequest::default()).await.unwrap();
    client.delete_disk("a.1").await.unwrap();
    for (prefix, tenant) in [(Some("a."), None), (None, Some("a"))] {
        let usage = get_usage(&host.client, prefix, tenant).await.unwrap();
        assert_eq!((usage.disk_count, usage.deleted_disk_count), (DISK_COUNT - 1, 1));
    }
    futures::future::try_join_all(names.iter().map(|name| client.purge_disk(name, None))).await.unwrap();
    tokio::time::sleep(Duration::from_secs(600)).await;
    assert_eq!(cluster.store.list_keys("owned/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn usage_of_an_unknown_tenant_is_an_error() {
    let (_cluster, [host, _]) = start_cluster().await;
    let get_usage = async |tenant: &str| {
        host.client.get_total_usage(TotalUsageQuery { tenant: Some(tenant.to_owned()), ..Default::default() }).await
    };
    assert_eq!(get_usage("a").await.unwrap().disk_count, 0);
    assert_eq!(get_usage("mistyped").await.unwrap_err().kind, ErrorKind::NotFound);
}
