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
