//! The probe and `S3Backend` behind a proxy that makes `dev-store` deviate from S3.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use wakedisk_dev_store::{DEFAULT_BUCKET, DevStore, DevStoreArgs, SECRET_ACCESS_KEY};
use wakedisk_store::{
    Backend, Class, ProgressTracker, PutCondition, S3Backend, S3Options, Store, StoreError, SystemEnvironment,
    probe_store,
};

/// Returns the status and body of the proxy's own response, or `None` to forward the request.
type Rule = fn(&Parts) -> Option<(u16, &'static str)>;

const DENIAL: (u16, &str) = (403, "<Error><Code>AccessDenied</Code></Error>");
const EMPTY_LISTING: (u16, &str) =
    (200, "<ListBucketResult><Prefix>PREFIX</Prefix><IsTruncated>false</IsTruncated></ListBucketResult>");
const SESSION: &str = "<CreateSessionResult><Credentials><AccessKeyId>id</AccessKeyId>\
    <SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>\
    <Expiration>EXPIRATION</Expiration></Credentials></CreateSessionResult>";

async fn start_proxy(rule: impl Fn(&Parts) -> Option<(u16, &'static str)> + Copy + Send + Sync + 'static) -> S3Options {
    let store = Arc::new(DevStore::start(&DevStoreArgs::for_tests()).await.unwrap());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let handle_request = move |request: Request| async move {
        let (parts, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        if let Some((status, response_body)) = rule(&parts) {
            let get_parameter = |expected_name| {
                let mut parameters = url::form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
                parameters.find(|(name, _)| name == expected_name).unwrap_or_default().1
            };
            let checksum = parts.headers.get("x-amz-checksum-crc64nvme").map(|value| value.to_str().unwrap());
            let expiration = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(3));
            let response_body = response_body.replace("EXPIRATION", &expiration.to_string());
            let body = response_body.replace("PREFIX", &get_parameter("prefix")).replace(
                "KEYS",
                String::from_utf8_lossy(&body)
                    .replace("Object>", "Deleted>")
                    .replace("</Delete>", "")
                    .split_once('>')
                    .unwrap_or_default()
                    .1,
            );
            // The response has every proof, like that of a store that is itself faulty.
            let content_type = get_parameter("response-content-type");
            let headers = [
                ("x-amz-request-id", "1"),
                ("content-type", &content_type),
                checksum.map_or(("server", "proxy"), |checksum| ("x-amz-checksum-crc64nvme", checksum)),
                ("etag", "\"proxy\""),
                ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT"),
                ("content-range", "bytes 2-4/10"),
            ];
            return (StatusCode::from_u16(status).unwrap(), headers, body).into_response();
        }
        let request = client.request(parts.method, format!("{}{}", store.endpoint(), parts.uri));
        Response::<reqwest::Body>::from(request.headers(parts.headers).body(body).send().await.unwrap()).map(Body::new)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
    S3Options::for_endpoint(&endpoint, "old-key", SECRET_ACCESS_KEY)
}

fn create_backend(options: &S3Options) -> S3Backend {
    S3Backend::new(&format!("s3://{DEFAULT_BUCKET}"), options).unwrap()
}

fn has_header(request: &Parts, name: &str, text: &str) -> bool {
    request.headers.get(name).is_some_and(|value| value.to_str().unwrap().contains(text))
}

/// The probe sends a body of seven bytes with each condition that must fail.
fn has_false_condition(request: &Parts, header: &str) -> bool {
    has_header(request, header, "") && has_header(request, "content-length", "7")
}

fn has_query(request: &Parts, text: &str) -> bool {
    request.uri.query().is_some_and(|query| query.contains(text))
}

async fn wait_until(is_satisfied: impl AsyncFn() -> bool) {
    let poll = async {
        while !is_satisfied().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap();
}

#[tokio::test]
async fn probe_names_each_deviation() {
    let cases: [(Rule, &str); 14] = [
        (|request| has_false_condition(request, "if-none-match").then_some((200, "")), "ignores If-None-Match"),
        (|request| has_false_condition(request, "if-match").then_some((200, "")), "ignores If-Match"),
        (|request| has_header(request, "if-none-match", "").then_some((412, "")), "whose If-None-Match holds"),
        (|request| has_header(request, "if-match", "").then_some((412, "")), "whose If-Match holds"),
        (|request| has_header(request, "range", "=2-").then_some((206, "012")), "Range 2..5"),
        (|request| has_header(request, "range", "=7-").then_some((416, "")), "Range 7..100"),
        (
            |request| (request.method == Method::GET && request.uri.path().ends_with("/a/0")).then_some((200, "stale")),
            "stale",
        ),
        (|request| request.uri.path().ends_with("/A/0").then_some((404, "no route")), "HTTP 404"),
        (|request| request.uri.path().ends_with("/A/0").then_some(DENIAL), "check of GET"),
        (|request| has_query(request, "list-type").then_some(DENIAL), "check of LIST"),
        (|request| has_query(request, "list-type").then_some(EMPTY_LISTING), "returned []"),
        (|request| has_query(request, "start-after").then_some(EMPTY_LISTING), "LIST with start-after"),
        (|request| has_query(request, "delete").then_some(DENIAL), "check of DELETE"),
        (
            |request| has_query(request, "delete").then_some((200, "<DeleteResult>KEYS</DeleteResult>")),
            "LIST after DELETE",
        ),
    ];
    let environment = SystemEnvironment::new();
    for (rule, expected) in cases {
        let error = probe_store(&create_backend(&start_proxy(rule).await), &environment).await.expect_err(expected);
        assert!(error.to_string().contains(expected), "expected={expected} error={error}");
    }
}

#[tokio::test]
async fn swaps_on_a_store_that_accepts_only_one_form_of_if_match() {
    for is_quoted in [true, false] {
        let rule = move |request: &Parts| {
            (has_header(request, "if-match", "") && has_header(request, "if-match", "\"") != is_quoted)
                .then_some((412, ""))
        };
        let backend = create_backend(&start_proxy(rule).await);
        probe_store(&backend, &SystemEnvironment::new()).await.unwrap();
        assert!(backend.list("", None, 1).await.unwrap().objects.is_empty());
        let etag = backend.put("key", vec!["old".into()], PutCondition::Absent).await.unwrap();
        backend.put("key", vec!["new".into()], PutCondition::Matches(etag)).await.unwrap();
    }
}

#[tokio::test]
async fn no_failure_is_taken_for_an_absent_object() {
    let environment = Arc::new(SystemEnvironment::new());
    for response in
        [(304, ""), (404, ""), (404, "<Error><Code>NoSuchBucket</Code></Error>"), (409, ""), (412, ""), (416, "")]
    {
        let store =
            Store::new(Arc::new(create_backend(&start_proxy(move |_| Some(response)).await)), environment.clone());
        tokio::select! {
            object = store.get(Class::Control.into(), "key", None) => panic!("response={response:?} object={object:?}"),
            () = wait_until(async || store.health().find_failure(|failure| failure.key == "key").is_some()) => {}
        }
    }
}

#[tokio::test]
async fn no_failure_is_taken_for_an_empty_listing() {
    for body in [
        "<html><body>maintenance</body></html>",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ] {
        let backend = create_backend(&start_proxy(move |_| Some((200, body))).await);
        backend.list("pins/", None, 10).await.expect_err(body);
    }
}

#[tokio::test]
async fn absence_of_another_key_is_no_rejection_of_a_delete() {
    let response = (404, "<Error><Code>NoSuchKey</Code><Key>other</Key></Error>");
    let backend = create_backend(&start_proxy(move |request| has_query(request, "delete").then_some(response)).await);
    let error = backend.delete(&["key".to_owned()]).await.unwrap_err();
    assert!(matches!(error, StoreError::Unproven(_)), "error={error:?}");
}

#[tokio::test]
async fn each_page_of_a_listing_restarts_its_timeout() {
    static PAGE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let rule: Rule = |_| {
        let page_index = PAGE_COUNT.fetch_add(1, Relaxed);
        let token = format!("<NextContinuationToken>{page_index}</NextContinuationToken>");
        let body = EMPTY_LISTING.1.replace("false</IsTruncated>", &format!("true</IsTruncated>{token}"));
        Some(if page_index == 0 { (200, body.leak()) } else { EMPTY_LISTING })
    };
    let (backend, progress) = (create_backend(&start_proxy(rule).await), ProgressTracker::start());
    let started_at = progress.get_progress_time();
    progress.scope(backend.list("heads/", None, 10)).await.unwrap();
    assert_eq!(PAGE_COUNT.load(Relaxed), 2);
    assert!(progress.get_progress_time() > started_at);
}

#[tokio::test]
async fn follows_the_credentials_file_and_refuses_a_static_key_beside_it() {
    let rule: Rule = |request| {
        let is_valid =
            has_header(request, "authorization", "=new-key/") && has_header(request, "x-amz-security-token", "a#b;c==");
        (!is_valid).then_some(DENIAL)
    };
    let (mut options, file) = (start_proxy(rule).await, tempfile::NamedTempFile::new().unwrap());
    let write_credentials = |key_id: &str| {
        let keys = format!("aws_access_key_id = {key_id}\r\naws_secret_access_key={SECRET_ACCESS_KEY}\r\n");
        std::fs::write(&file, format!("\u{feff}[hosts]\r\n# comment\r\n{keys}aws_session_token = a#b;c==\r\n"))
            .unwrap();
    };
    options.variables.insert("AWS_SHARED_CREDENTIALS_FILE".to_owned(), file.path().display().to_string());
    options.variables.insert("AWS_PROFILE".to_owned(), "hosts".to_owned());
    write_credentials("old-key");
    for static_key_id in ["old-key", "other-key"] {
        options.variables.insert("AWS_ACCESS_KEY_ID".to_owned(), static_key_id.to_owned());
        assert!(S3Backend::new("s3://data", &options).unwrap_err().to_string().contains("are both set"));
    }
    options.variables.remove("AWS_ACCESS_KEY_ID");
    let backend = create_backend(&options);
    let is_accepted = async |backend: &S3Backend| backend.list("", None, 1).await.is_ok();
    assert!(!is_accepted(&backend).await);
    write_credentials("new-key");
    wait_until(async || is_accepted(&backend).await).await;

    write_credentials("mistyped-key");
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(is_accepted(&backend).await);

    std::fs::write(&file, "").unwrap();
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(is_accepted(&backend).await);
    assert!(S3Backend::new("s3://data", &options).unwrap_err().to_string().contains("AWS_SHARED_CREDENTIALS_FILE"));
}

#[tokio::test]
async fn previous_keys_serve_the_requests_of_all_buckets_that_new_keys_may_not_make() {
    static NEW_KEY_READ_COUNT: AtomicUsize = AtomicUsize::new(0);
    for denial in [DENIAL, (401, "<Error><Code>Unauthorized</Code></Error>")] {
        let rule = move |request: &Parts| {
            let (has_new_key, is_read) =
                (has_header(request, "authorization", "=new-key/"), request.method == Method::GET);
            NEW_KEY_READ_COUNT.fetch_add((has_new_key && is_read).into(), Relaxed);
            (has_new_key && !is_read).then_some(denial)
        };
        let (mut options, file) = (start_proxy(rule).await, tempfile::NamedTempFile::new().unwrap());
        let write_credentials = |key_id: &str| {
            let keys = format!("aws_access_key_id={key_id}\naws_secret_access_key={SECRET_ACCESS_KEY}\n");
            std::fs::write(&file, format!("[default]\n{keys}")).unwrap();
        };
        options.variables.insert("AWS_SHARED_CREDENTIALS_FILE".to_owned(), file.path().display().to_string());
        options.variables.remove("AWS_ACCESS_KEY_ID");
        write_credentials("old-key");
        let backend = create_backend(&options);
        backend.put("key", vec!["data".into()], PutCondition::None).await.unwrap();
        NEW_KEY_READ_COUNT.store(0, Relaxed);
        write_credentials("new-key");
        wait_until(async || backend.list("", None, 1).await.is_ok() && NEW_KEY_READ_COUNT.load(Relaxed) > 0).await;

        std::fs::write(&file, "[invalid").unwrap();
        let sibling = backend.create_sibling(&format!("s3://{DEFAULT_BUCKET}/log"), &options).unwrap();
        for backend in [backend, sibling] {
            backend.put("key", vec!["data".into()], PutCondition::None).await.unwrap();
        }
    }
}

/// Returns a backend that signs with `key_id`, and falls back to the previously accepted `static-key`.
async fn create_rotated_backend(url: &str, mut options: S3Options, key_id: &str) -> S3Backend {
    options.variables.insert("AWS_ACCESS_KEY_ID".to_owned(), "static-key".to_owned());
    let previous_backend = S3Backend::new(url, &options).unwrap();
    previous_backend.put("key", vec!["data".into()], PutCondition::None).await.unwrap();
    options.variables.insert("AWS_ACCESS_KEY_ID".to_owned(), key_id.to_owned());
    let backend = S3Backend::new(url, &options).unwrap();
    backend.add_accepted_keys(&previous_backend.get_accepted_keys());
    backend
}

#[tokio::test]
async fn previous_keys_repeat_a_deletion_that_is_denied_with_status_200() {
    for body in [
        "<DeleteResult><Error><Key>key</Key><Code>AccessDenied</Code></Error></DeleteResult>",
        "<Error><Code>AccessDenied</Code></Error>",
    ] {
        let rule = move |request: &Parts| {
            (has_header(request, "authorization", "=new-key/") && has_query(request, "delete")).then_some((200, body))
        };
        let backend =
            create_rotated_backend(&format!("s3://{DEFAULT_BUCKET}"), start_proxy(rule).await, "new-key").await;
        backend.put("key", vec![body.into()], PutCondition::None).await.unwrap();
        backend.delete(&["key".to_owned()]).await.unwrap();
        assert!(backend.list("", None, 1).await.unwrap().objects.is_empty());
    }
}

#[tokio::test]
async fn read_only_keys_do_not_get_a_read_only_session() {
    const READ_ONLY_SESSION: &str = "<CreateSessionResult><Credentials><AccessKeyId>id</AccessKeyId>\
        <SecretAccessKey>secret</SecretAccessKey><SessionToken>read-only</SessionToken>\
        <Expiration>EXPIRATION</Expiration></Credentials></CreateSessionResult>";
    let rule: Rule = |request| {
        if has_query(request, "session") && has_header(request, "authorization", "=read-only-key/") {
            let is_read_write = has_header(request, "x-amz-create-session-mode", "ReadWrite");
            return Some(if is_read_write { DENIAL } else { (200, READ_ONLY_SESSION) });
        }
        if has_query(request, "session") {
            return Some((200, SESSION));
        }
        Some(if has_header(request, "x-amz-s3session-token", "token") { (200, "") } else { DENIAL })
    };
    let backend = create_rotated_backend("s3://log--use1-az1--x-s3", start_proxy(rule).await, "read-only-key").await;
    backend.put("key", vec!["data".into()], PutCondition::None).await.unwrap();
}

#[tokio::test]
async fn session_is_requested_again_after_a_refusal() {
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let rule: Rule = |request| match has_query(request, "session") {
        true => Some([DENIAL, (200, SESSION), (429, ""), DENIAL][REQUEST_COUNT.fetch_add(1, Relaxed).min(3)]),
        false => Some(if has_header(request, "x-amz-s3session-token", "") { EMPTY_LISTING } else { DENIAL }),
    };
    let backend = S3Backend::new("s3://log--use1-az1--x-s3", &start_proxy(rule).await).unwrap();
    wait_until(async || backend.list("", None, 1).await.is_ok()).await;
    wait_until(async || {
        backend.list("", None, 1).await.unwrap();
        REQUEST_COUNT.load(Relaxed) > 4
    })
    .await;
}

#[tokio::test]
async fn probe_writes_nothing_while_deletes_fail() {
    let backend = create_backend(
        &start_proxy(|request| {
            has_query(request, "delete").then_some((500, "<Error><Code>InternalError</Code></Error>"))
        })
        .await,
    );
    assert!(probe_store(&backend, &SystemEnvironment::new()).await.unwrap_err().is_outage());
    assert!(backend.list("", None, 1).await.unwrap().objects.is_empty());
}

/// Returns the keys of all pages of `prefix` after `start_after`.
async fn list_remaining_keys(backend: &S3Backend, prefix: &str, start_after: &str, limit: usize) -> Vec<String> {
    let mut keys = Vec::<String>::new();
    loop {
        let page = backend.list(prefix, Some(keys.last().map_or(start_after, String::as_str)), limit).await.unwrap();
        assert!(page.objects.len() <= limit && !(page.is_truncated && page.objects.is_empty()), "page={page:?}");
        keys.extend(page.objects.into_iter().map(|object| object.key));
        if !page.is_truncated {
            return keys;
        }
    }
}

/// MinIO can omit keys from the response to such a LIST, even if it is truncated.
#[tokio::test]
async fn listing_of_names_sends_no_start_after_in_a_subdirectory() {
    let rule: Rule = |request| {
        let parameters = url::form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
        let get_parameter = |expected_name| parameters.clone().find(|(name, _)| name == expected_name);
        let ((_, prefix), (_, start_after)) = (get_parameter("prefix")?, get_parameter("start-after")?);
        start_after.strip_prefix(&*prefix).is_none_or(|suffix| suffix.contains('/')).then_some(DENIAL)
    };
    let backend = create_backend(&start_proxy(rule).await);
    let suffixes = ["a/0", "vm-1/0", "vm.~a/0", "vm/0", "vm/1", "vm/a-1/0", "vm/a/0", "vm/a/1", "vm0", "vm0a/0", "w/0"];
    let keys = suffixes.map(|suffix| format!("heads/{suffix}"));
    for key in &keys {
        backend.put(key, vec!["body".into()], PutCondition::Absent).await.unwrap();
    }
    for (prefix, limit) in ["heads/", "heads/vm"].into_iter().flat_map(|prefix| [1, 2, 4, 99].map(|n| (prefix, n))) {
        let start_keys = keys.iter().map(String::as_str).chain(["heads/vm/z"]);
        for start_after in start_keys.filter(|key| key.starts_with(prefix)) {
            let is_expected = |key: &&String| key.starts_with(prefix) && key.as_str() > start_after;
            let expected = Vec::from_iter(keys.iter().filter(is_expected).cloned());
            let listed = list_remaining_keys(&backend, prefix, start_after, limit).await;
            assert_eq!(listed, expected, "prefix={prefix} start_after={start_after} limit={limit}");
        }
    }
}

#[tokio::test]
async fn page_that_starts_in_a_subdirectory_takes_one_request() {
    static LIST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let rule: Rule = |request| {
        LIST_COUNT.fetch_add(has_query(request, "list-type").into(), Relaxed);
        None
    };
    let backend = create_backend(&start_proxy(rule).await);
    // A directory of ids may have more keys than a page.
    for (prefix, limit) in [("heads/", 10), ("logs/", 2), ("packs/", 2), ("pins/", 2)] {
        let keys = ["a/0", "a/1", "a/2", "a/3", "b/0"].map(|suffix| format!("{prefix}{suffix}"));
        for key in &keys {
            backend.put(key, vec!["body".into()], PutCondition::Absent).await.unwrap();
        }
        LIST_COUNT.store(0, Relaxed);
        assert_eq!(list_remaining_keys(&backend, prefix, &keys[2], limit).await, keys[3..]);
        assert_eq!(LIST_COUNT.load(Relaxed), 1, "prefix={prefix}");
    }
}

#[tokio::test]
async fn rejected_deletes_fail_the_probe_only_without_guests() {
    let backend = create_backend(&start_proxy(|request| has_query(request, "delete").then_some(DENIAL)).await);
    assert!(probe_store(&backend, &SystemEnvironment::new()).await.is_err());
    wakedisk_store::probe_store_for_guests(&backend, &SystemEnvironment::new()).await.unwrap();
}
