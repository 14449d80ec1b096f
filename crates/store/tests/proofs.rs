//! No response of a proxy passes for the store's, whichever proofs the store gives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{Method, Response, StatusCode};
use parking_lot::Mutex;
use wakedisk_dev_store::{DEFAULT_BUCKET, DevStore, DevStoreArgs, Fault, FaultKind, RequestKind, SECRET_ACCESS_KEY};
use wakedisk_store::{Backend, PutCondition, S3Backend, S3Options, StoreError, SystemEnvironment, probe_store};

/// Changes the store's response to a request with a body.
type Rewrite = fn(&Parts, &[u8], &mut Response<String>);

const PROXY_FAULTS: [FaultKind; 4] =
    [FaultKind::WebPage, FaultKind::EmptySuccess, FaultKind::Redirect, FaultKind::ForeignNotFound];

struct Fixture {
    store: DevStore,
    backend: S3Backend,
    rewrite: Arc<Mutex<Rewrite>>,
}

async fn start_fixture(rewrite: Rewrite) -> Fixture {
    let store = DevStore::start(&DevStoreArgs::for_tests()).await.unwrap();
    let client = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build().unwrap();
    let (rewrite, store_endpoint) = (Arc::new(Mutex::new(rewrite)), store.endpoint());
    let current_rewrite = rewrite.clone();
    let handle_request = move |request: Request| async move {
        let (parts, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        let request = client.request(parts.method.clone(), format!("{store_endpoint}{}", parts.uri));
        let response = request.headers(parts.headers.clone()).body(body.clone()).send().await.unwrap();
        let (mut response_parts, response_body) = Response::<reqwest::Body>::from(response).into_parts();
        response_parts.headers.remove("content-length");
        let text = String::from_utf8(to_bytes(Body::new(response_body), usize::MAX).await.unwrap().into()).unwrap();
        let mut response = Response::from_parts(response_parts, text);
        current_rewrite.lock()(&parts, &body, &mut response);
        response
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options =
        S3Options::for_endpoint(&format!("http://{}", listener.local_addr().unwrap()), "id", SECRET_ACCESS_KEY);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
    Fixture { store, backend: S3Backend::new(&format!("s3://{DEFAULT_BUCKET}/fleet"), &options).unwrap(), rewrite }
}

fn replace_text(response: &mut Response<String>, old_text: &str, new_text: &str) {
    *response.body_mut() = response.body().replace(old_text, new_text);
}

fn imitate_md5_store(request: &Parts, body: &[u8], response: &mut Response<String>) {
    let is_stored =
        response.headers_mut().remove("x-amz-checksum-crc64nvme").is_some() && request.method == Method::PUT;
    // dev-store needs its own ETag in If-Match, so only unconditional writes get an MD5.
    if is_stored && request.uri.path().ends_with("/unconditional") {
        response.headers_mut().insert("etag", format!("\"{:x}\"", md5::compute(body)).parse().unwrap());
    }
}

/// Has no checksums, nonces or keys in errors, and omits keys from the result of a delete.
fn imitate_minimal_store(request: &Parts, _: &[u8], response: &mut Response<String>) {
    response.headers_mut().remove("x-amz-checksum-crc64nvme");
    let has_nonce = request.uri.query().is_some_and(|query| query.contains("application%2Fx-"));
    if has_nonce && response.headers().contains_key("x-amz-request-id") {
        *response = Response::new("<Error><Code>NotImplemented</Code></Error>".to_owned());
        *response.status_mut() = StatusCode::NOT_IMPLEMENTED;
    } else if response.status() == StatusCode::NOT_FOUND {
        replace_text(response, "Key>", "Resource>");
    }
    replace_text(response, "Deleted>", "Ignored>");
}

/// Returns the error of each kind of request, or `None` where it succeeded.
async fn send_each_request(backend: &S3Backend) -> [Option<StoreError>; 6] {
    let put_object = |condition| backend.put("new", vec![Bytes::from("body")], condition);
    [
        put_object(PutCondition::None).await.err(),
        put_object(PutCondition::Absent).await.err(),
        backend.get("object", None).await.err(),
        backend.get("object", Some(0..2)).await.err(),
        backend.list("", None, 10).await.err(),
        backend.delete(&["object".to_owned()]).await.err(),
    ]
}

async fn check_proxy_faults(fixture: &Fixture, kinds: &[FaultKind]) {
    let control = fixture.store.create_control_client();
    for &kind in kinds {
        control.add_fault(&Fault::new(kind)).await.unwrap();
        for (index, error) in send_each_request(&fixture.backend).await.into_iter().enumerate() {
            // A refused write decides nothing: the caller reads the key.
            assert!(error.as_ref().is_some_and(|error| *error != StoreError::NotFound), "{kind:?} {index} {error:?}");
            let is_blamed = matches!(error, Some(StoreError::Unproven(_)));
            assert!(is_blamed || kind == FaultKind::ForeignNotFound, "{kind:?} {index} {error:?}");
        }
        control.clear_faults().await.unwrap();
    }
}

#[tokio::test]
async fn proxy_responses_count_neither_before_nor_after_the_probe() {
    let cases: [(Rewrite, &[FaultKind]); 3] = [
        (|_, _, _| {}, &PROXY_FAULTS),
        (imitate_md5_store, &PROXY_FAULTS),
        // Another bucket's NoSuchKey cannot be told from that of a store that names no key.
        (imitate_minimal_store, &PROXY_FAULTS[..3]),
    ];
    for (rewrite, kinds) in cases {
        let fixture = start_fixture(rewrite).await;
        check_proxy_faults(&fixture, &PROXY_FAULTS).await;
        probe_store(&fixture.backend, &SystemEnvironment::new()).await.unwrap();
        assert!(fixture.backend.list("", None, 10).await.unwrap().objects.is_empty());
        check_proxy_faults(&fixture, kinds).await;
    }
}

#[tokio::test]
async fn a_store_that_was_never_probed_is_usable_with_few_proofs() {
    let fixture = start_fixture(imitate_minimal_store).await;
    assert_eq!(fixture.backend.get("object", None).await.unwrap_err(), StoreError::NotFound);
    let etag = fixture.backend.put("object", vec![Bytes::from("body")], PutCondition::Absent).await.unwrap();
    assert_eq!(fixture.backend.get("object", None).await.unwrap().etag, etag);
}

#[tokio::test]
async fn a_write_is_read_back_only_without_a_checksum_or_an_md5() {
    let cases: [(Rewrite, bool); 3] =
        [(|_, _, _| {}, false), (imitate_md5_store, false), (imitate_minimal_store, true)];
    for (rewrite, is_read_back) in cases {
        let fixture = start_fixture(rewrite).await;
        probe_store(&fixture.backend, &SystemEnvironment::new()).await.unwrap();
        let fault = Fault::new(FaultKind::InternalError).with_request_kind(RequestKind::Get);
        fixture.store.create_control_client().add_fault(&fault).await.unwrap();
        let result = fixture.backend.put("unconditional", vec![Bytes::from("body")], PutCondition::None).await;
        assert_eq!(result.is_err(), is_read_back, "{result:?}");
    }
}

#[tokio::test]
async fn a_response_that_does_not_match_its_request_is_refused() {
    const PUT: usize = 0;
    const GET: usize = 2;
    const RANGE_GET: usize = 3;
    const LIST: usize = 4;
    const DELETE: usize = 5;
    fn set_header(response: &mut Response<String>, name: &'static str, value: &str) {
        response.headers_mut().insert(name, value.parse().unwrap());
    }
    let cases: [(usize, Rewrite); 14] = [
        (PUT, |_, _, response| set_header(response, "x-amz-checksum-crc64nvme", "AAAAAAAAAAA=")),
        (PUT, |_, _, response| *response.status_mut() = StatusCode::ACCEPTED),
        (GET, |_, _, response| replace_text(response, "body", "bodx")),
        // A cached response to an earlier request.
        (GET, |_, _, response| set_header(response, "content-type", "application/x-0000000000000000")),
        (RANGE_GET, |_, _, response| replace_text(response, "bo", "b")),
        (RANGE_GET, |_, _, response| set_header(response, "content-range", "bytes 1-2/4")),
        (RANGE_GET, |_, _, response| set_header(response, "content-range", "bytes 0-18446744073709551615/4")),
        (LIST, |_, _, response| replace_text(response, "fleet/", "other/")),
        (LIST, |_, _, response| replace_text(response, "fleet/new", "fleet/z")),
        (LIST, |_, _, response| replace_text(response, "Contents>", "Ignored>")),
        (LIST, |_, _, response| replace_text(response, "</ListBucketResult>", "")),
        (LIST, |_, _, response| _ = response.headers_mut().remove("x-amz-request-id")),
        (DELETE, |_, _, response| replace_text(response, "fleet/object", "")),
        (DELETE, |_, _, response| replace_text(response, "Deleted>", "Ignored>")),
    ];
    let fixture = start_fixture(|_, _, _| {}).await;
    probe_store(&fixture.backend, &SystemEnvironment::new()).await.unwrap();
    for (case_index, (request_index, rewrite)) in cases.into_iter().enumerate() {
        *fixture.rewrite.lock() = |_, _, _| {};
        fixture.backend.put("object", vec![Bytes::from("body")], PutCondition::None).await.unwrap();
        *fixture.rewrite.lock() = rewrite;
        let error = &send_each_request(&fixture.backend).await[request_index];
        assert!(matches!(error, Some(StoreError::Unproven(_))), "case_index={case_index} error={error:?}");
    }
}

#[tokio::test]
async fn foreign_keys_and_keyless_delete_errors_stop_nothing() {
    let fixture = start_fixture(|_, _, response| {
        replace_text(response, "fleet/a-", "fleet/a//");
        replace_text(response, "<Deleted>", "<Error><Key/><Code>InternalError</Code></Error><Deleted>");
    })
    .await;
    for key in ["a-", "b"] {
        fixture.backend.put(key, Vec::new(), PutCondition::None).await.unwrap();
    }
    assert_eq!(fixture.backend.list("", None, 1).await.unwrap().objects[0].key, "b");
    assert!(matches!(fixture.backend.delete(&["b".to_owned()]).await, Err(StoreError::Unavailable(_))));
    *fixture.rewrite.lock() =
        |_, _, response| replace_text(response, "<Deleted>", "<Error><Code>InternalError</Code></Error><Deleted>");
    assert!(matches!(fixture.backend.delete(&["b".to_owned()]).await, Err(StoreError::Unavailable(_))));
}

#[tokio::test]
async fn probe_repeats_a_corrupt_range_or_listing() {
    static IS_CORRUPTED: AtomicBool = AtomicBool::new(false);
    fn corrupt_once(response: &mut Response<String>, old_text: &str, new_text: &str) {
        if response.body().contains(old_text) && !IS_CORRUPTED.swap(true, Relaxed) {
            replace_text(response, old_text, new_text);
        }
    }
    let rewrites: [Rewrite; 2] = [
        |_, _, response| {
            if response.status() == StatusCode::PARTIAL_CONTENT {
                corrupt_once(response, "234", "235");
            }
        },
        |_, _, response| corrupt_once(response, "<Size>10", "<Size>11"),
    ];
    for rewrite in rewrites {
        probe_store(&start_fixture(rewrite).await.backend, &SystemEnvironment::new()).await.unwrap();
        assert!(IS_CORRUPTED.swap(false, Relaxed));
    }
}

#[tokio::test]
async fn proxy_response_to_any_kind_of_request_does_not_fail_the_probe() {
    let rewrites: [Rewrite; 2] = [|_, _, _| {}, imitate_minimal_store];
    for (index, rewrite) in rewrites.into_iter().enumerate() {
        // Another bucket's NoSuchKey cannot be told from that of a store that names no key.
        for &kind in &PROXY_FAULTS[..4 - index] {
            let targets = [(RequestKind::Put, "/b/0"), (RequestKind::Put, "/b/1"), (RequestKind::List, "probes/")];
            for (request_kind, key) in targets {
                let fixture = start_fixture(rewrite).await;
                let fault = Fault::new(kind).with_request_kind(request_kind).with_key_containing(key);
                fixture.store.create_control_client().add_fault(&Fault { limit: Some(1), ..fault }).await.unwrap();
                let result = probe_store(&fixture.backend, &SystemEnvironment::new()).await;
                assert!(result.is_ok(), "store={index} kind={kind:?} key={key} result={result:?}");
            }
        }
    }
}

#[tokio::test]
async fn probe_refuses_a_store_whose_only_proof_is_a_read_and_that_accepts_every_racing_write() {
    let fixture = start_fixture(|request, body, response| {
        imitate_minimal_store(request, body, response);
        if response.status() == StatusCode::PRECONDITION_FAILED && body != b"refused" {
            *response = Response::builder().header("etag", "\"0\"").body(String::new()).unwrap();
        }
    });
    let error = probe_store(&fixture.await.backend, &SystemEnvironment::new()).await.unwrap_err();
    assert!(error.to_string().contains("atomically"), "{error}");
}

#[tokio::test]
async fn echo_proves_a_write_only_if_the_store_has_refused_a_wrong_checksum() {
    let fixture = start_fixture(|request, _, response| {
        if request.method == Method::GET && request.uri.path().ends_with("/corrupted") {
            response.headers_mut().remove("x-amz-checksum-crc64nvme");
            *response.body_mut() = "BODY".to_owned();
        }
    })
    .await;
    let fault = Fault::new(FaultKind::EmptySuccess).with_request_kind(RequestKind::Put).with_key_containing("/b/1");
    fixture.store.create_control_client().add_fault(&fault).await.unwrap();
    probe_store(&fixture.backend, &SystemEnvironment::new()).await.unwrap();
    let result = fixture.backend.put("corrupted", vec!["body".into()], PutCondition::None).await;
    assert!(matches!(result, Err(StoreError::Unproven(_))), "result={result:?}");
}

#[tokio::test]
async fn a_bucket_whose_versioning_status_is_forbidden_does_not_count_as_unversioned() {
    let fixture = start_fixture(|_, _, _| {}).await;
    assert_eq!(fixture.backend.test_versioning("probe").await, Ok(false));
    *fixture.rewrite.lock() = |request, _, response| {
        if request.uri.query().is_some_and(|query| query.starts_with("versioning")) {
            *response = Response::new("<Error><Code>AccessDenied</Code></Error>".to_owned());
            *response.status_mut() = StatusCode::FORBIDDEN;
        }
    };
    let result = fixture.backend.test_versioning("probe").await;
    assert!(
        matches!(&result, Err(StoreError::Rejected(text)) if text.contains("s3:GetBucketVersioning")),
        "{result:?}"
    );
}

/// The store gives new objects no version, as S3 does once versioning is suspended.
#[tokio::test]
async fn a_bucket_whose_versioning_is_suspended_counts_as_versioned() {
    let fixture = start_fixture(|request, _, response| {
        if request.uri.query().is_some_and(|query| query.starts_with("versioning")) {
            let document = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>";
            *response = Response::new(document.to_owned());
        }
    });
    assert_eq!(fixture.await.backend.test_versioning("probe").await, Ok(true));
}
