//! Removes the object keys of other tenants' disks from the diagnostics that a `prefix=` token receives.
//!
//! This works on text, because a diagnostic may come from another host, which has answered this host's token.

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;

use crate::auth::tokens::Principal;

/// The fields that can quote a failure of the host, which need not concern the caller's disk.
const DIAGNOSTIC_FIELDS: [&str; 5] = ["message", "error", "stall_reason", "failure", "cause"];
/// The first segments of the keys that have a disk's name or id. A test checks them against `docs/internals/formats.md`.
const DISK_KEY_KINDS: [&str; 16] = [
    "backups",
    "deleted",
    "heads",
    "held",
    "held-batches",
    "labels",
    "live",
    "owned",
    "packs",
    "pins",
    "quotas",
    "references",
    "snapshots",
    "tenants",
    "undeletes",
    "used",
];

fn redact_keys(text: &str, name_prefix: &str) -> String {
    let mut text = text.to_owned();
    for kind in DISK_KEY_KINDS {
        // A URL in a transport error has the prefix of a listing in percent-encoding.
        for start in ["/", "%2F"].map(|separator| format!("{kind}{separator}")) {
            let is_key_character = |character: char| character.is_ascii_alphanumeric() || "._-/%~".contains(character);
            let mut index = 0;
            while let Some(offset) = text[index..].find(&start) {
                index += offset + start.len();
                if kind != "heads" || !text[index..].starts_with(name_prefix) {
                    let end = text.len() - text[index..].trim_start_matches(is_key_character).len();
                    text.replace_range(index..end, "...");
                }
            }
        }
    }
    text
}

fn redact_diagnostics(value: &mut Value, name_prefix: &str) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| redact_diagnostics(item, name_prefix)),
        Value::Object(fields) => {
            for (name, value) in fields.iter_mut().filter(|(name, _)| *name != "labels") {
                match value {
                    Value::String(text) if DIAGNOSTIC_FIELDS.contains(&name.as_str()) => {
                        *text = redact_keys(text, name_prefix);
                    }
                    value => redact_diagnostics(value, name_prefix),
                }
            }
        }
        _ => {}
    }
}

pub async fn redact_response(request: Request, next: Next) -> Response {
    let principal = request.extensions().get::<Principal>().cloned();
    let response = next.run(request).await;
    let Some(Principal::Disks { prefix, .. }) = principal else { return response };
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|value| value == "application/json");
    // These errors quote the caller's own request, whose path can look like a key.
    if !is_json || (400..=405).contains(&response.status().as_u16()) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("a JSON body is in memory");
    let mut value: Value = serde_json::from_slice(&body).expect("a route's JSON is valid");
    redact_diagnostics(&mut value, &prefix);
    parts.headers.remove(CONTENT_LENGTH);
    Response::from_parts(parts, Body::from(value.to_string()))
}

#[test]
fn redacts_foreign_keys_but_neither_own_heads_nor_labels() {
    let text = "500 (PUT heads/b.db/00000000), heads/a.db/00000000, pins/1/2/3: ?prefix=s%2Fpacks%2F12%2F&é";
    let mut value = serde_json::json!({"hosts": [{"error": text}], "labels": {"error": text}});
    redact_diagnostics(&mut value, "a.");
    let expected = "500 (PUT heads/...), heads/a.db/00000000, pins/...: ?prefix=s%2Fpacks%2F...&é";
    assert_eq!(value, serde_json::json!({"hosts": [{"error": expected}], "labels": {"error": text}}));
}

/// Treats every placeholder as a disk's name or id, unless its kind of key is known to have neither.
#[test]
fn redacts_every_documented_key_of_a_disk() {
    const HOST_KEY_KINDS: [&str; 7] = ["cluster/", "cordons/", "gc/", "hosts/", "logs/", "probes/", "takeovers/"];
    let specification = include_str!("../../../../../docs/internals/formats.md");
    let section = specification.split("\n## ").find(|section| section.starts_with("Keys\n")).unwrap();
    let patterns: Vec<_> = section.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next()).collect();
    assert!(patterns.iter().any(|pattern| pattern.starts_with("heads/")), "patterns={patterns:?}");
    for pattern in patterns {
        if HOST_KEY_KINDS.iter().any(|kind| pattern.starts_with(kind)) {
            assert!(!pattern.contains("<name>") && !pattern.contains("<disk id>"), "pattern={pattern}");
            continue;
        }
        let key = pattern.split(['<', '>']).step_by(2).collect::<Vec<_>>().join("b.secret");
        let text = redact_keys(&format!("500 (PUT {key}): ?prefix=s%2F{}&", key.replace('/', "%2F")), "a.");
        assert!(!text.contains("secret"), "text={text}");
    }
}
