//! The OpenAPI document, and the refusal of input that it does not declare.

use std::process::Command;

use serde_json::json;
use wakedisk_api::DEADLINE_HEADER;

use crate::fixture::{DISK_SIZE, Fixture, StoreKind, read_stdout};
use crate::http_api::send_request;

#[tokio::test]
async fn openapi_document_is_valid_and_describes_the_deadline_header() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let document = fixture.get_host(0).client().get_openapi_document().await.unwrap();
    let path = fixture.cluster.directory().join("openapi.json");
    std::fs::write(&path, document.to_string()).unwrap();
    read_stdout(Command::new("openapi-spec-validator").arg(path));

    assert_eq!(document["components"]["parameters"]["Deadline"]["name"], DEADLINE_HEADER);
    let parameters = document["paths"]["/v1/disks/{name}"]["delete"]["parameters"].as_array().unwrap();
    assert!(parameters.contains(&json!({"$ref": "#/components/parameters/Deadline"})));
}

#[tokio::test]
async fn every_route_refuses_unknown_query_parameters_and_body_fields() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (client, token) = (fixture.get_host(0).client().clone(), Some(fixture.cluster.token()));
    client.create_disk("name", DISK_SIZE).await.unwrap();
    client.create_snapshot("name", "snapshot").await.unwrap();
    let expected_disks = client.list_all_disks().await.unwrap();
    let document = client.get_openapi_document().await.unwrap();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let mut inputs = vec![("?misspelled=true", "", "misspelled"), ("?misspelled", "", "misspelled")];
            if operation["requestBody"]["content"].get("application/octet-stream").is_none() {
                inputs.extend([("", r#"{"misspelled": true}"#, "misspelled"), ("", "a=1", "JSON"), ("", "[]", "JSON")]);
            }
            for (query, body, expected_text) in inputs {
                let (method, path) = (method.to_uppercase(), path.replace(['{', '}'], "") + query);
                let (status, text) = send_request(&fixture, token, &method, &path, body).await;
                assert!(status == 400 && text.contains(expected_text), "{method} {path} {body}: {status} {text}");
            }
        }
    }
    assert_eq!(client.list_all_disks().await.unwrap(), expected_disks);
    assert_eq!(send_request(&fixture, token, "DELETE", "/v1/disks/name/snapshots/snapshot?", "{}\n").await.0, 204);
}

/// Release 0.1.0 ignores the query of these routes, and the body of those without one. It checks the JSON bodies.
#[tokio::test]
async fn routes_of_the_first_release_take_no_input_that_it_would_ignore() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let document = fixture.get_host(0).client().get_openapi_document().await.unwrap();
    for (method, path, has_body, expected_query_names) in [
        ("put", "/v1/disks/{name}", true, &[][..]),
        // Release 0.2.0 added these two. The client uses `/delete` and `/purge` instead.
        ("delete", "/v1/disks/{name}", false, &["purge", "id"]),
        ("post", "/v1/disks/{name}/wake", true, &[]),
        // Release 0.1.0 checks this query.
        (
            "post",
            "/v1/disks/{name}/sleep",
            false,
            &["attachment", "discard_unflushed", "if_content_version", "provisional"],
        ),
        ("put", "/v1/disks/{name}/limits", true, &[]),
        ("put", "/v1/disks/{name}/size", true, &[]),
        ("put", "/v1/disks/{name}/snapshots/{snapshot}", false, &[]),
        ("delete", "/v1/disks/{name}/snapshots/{snapshot}", false, &[]),
        // Releases without this parameter always do what it permits.
        ("post", "/v1/disks/{name}/snapshots/{snapshot}/restore", false, &["discard_unflushed"]),
        ("post", "/v1/disks/{name}/snapshots/{snapshot}/forks", true, &[]),
        ("post", "/v1/host/drain", false, &[]),
        ("delete", "/v1/host/drain", false, &[]),
        ("post", "/v1/gc", true, &[]),
        ("post", "/v1/imports", true, &[]),
        ("post", "/v1/imports/{id}/data", true, &[]),
        // A client sends this only after `accepts_data_bytes`.
        ("post", "/v1/imports/{id}/finish", false, &["data_bytes"]),
        ("delete", "/v1/imports/{id}", false, &[]),
        ("post", "/v1/exports", true, &[]),
        ("post", "/v1/exports/{id}/renew", false, &[]),
        ("delete", "/v1/exports/{id}", false, &[]),
    ] {
        let operation = &document["paths"][path][method];
        let parameters = operation["parameters"].as_array().unwrap().iter();
        let query_parameters = parameters.filter(|parameter| parameter["in"] == "query");
        let query_names: Vec<_> = query_parameters.map(|parameter| parameter["name"].as_str().unwrap()).collect();
        let inputs = (operation.get("requestBody").is_some(), &query_names[..]);
        assert_eq!(inputs, (has_body, expected_query_names), "{method} {path}: give the new input a new path");
    }
}

#[tokio::test]
async fn request_with_an_unknown_condition_header_is_refused() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let expected_disks = [client.create_disk("disk", DISK_SIZE).await.unwrap().disk];
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for name in ["if-match", "wakedisk-if-id"] {
        let request = http.post(format!("{}/v1/disks/disk/purge", client.api_url())).header(name, "other");
        let response = request.bearer_auth(fixture.cluster.token()).send().await.unwrap();
        assert_eq!(response.status(), 400);
        assert!(response.text().await.unwrap().contains(name));
    }
    assert_eq!(client.list_all_disks().await.unwrap(), expected_disks);
}

#[tokio::test]
async fn delete_method_deletes_or_purges() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let (client, token) = (fixture.get_host(0).client().clone(), Some(fixture.cluster.token()));
    let id = client.create_disk("disk", DISK_SIZE).await.unwrap().disk.id;
    for (query, expected_deleted_count) in [(String::new(), 1), (format!("?purge=true&id={id}"), 0)] {
        assert_eq!(send_request(&fixture, token, "DELETE", &format!("/v1/disks/disk{query}"), "").await.0, 204);
        assert_eq!(client.list_deleted_disks().await.unwrap().len(), expected_deleted_count);
    }
}
