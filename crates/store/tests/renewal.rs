//! Sessions of S3 Express One Zone and instance credentials: their renewal, and its failure.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use wakedisk_dev_store::{DEFAULT_BUCKET, DevStore, DevStoreArgs, Fault, FaultKind, RequestKind, SECRET_ACCESS_KEY};
use wakedisk_store::{Backend, S3Backend, S3Options, StoreError, SystemEnvironment, probe_store};

const ZONAL_BUCKET: &str = "log--use1-az1--x-s3";

async fn start_zonal_store(session_duration: Duration) -> (DevStore, S3Backend) {
    let args = DevStoreArgs { buckets: vec![ZONAL_BUCKET.to_owned()], session_duration, ..DevStoreArgs::for_tests() };
    let store = DevStore::start(&args).await.unwrap();
    let options = S3Options::for_endpoint(&store.endpoint(), "id", SECRET_ACCESS_KEY);
    (store, S3Backend::new(&format!("s3://{ZONAL_BUCKET}"), &options).unwrap())
}

/// Counts the CreateSession requests that got `status`.
async fn count_session_requests(store: &DevStore, status: u16) -> u64 {
    let counters = store.create_control_client().get_counters().await.unwrap();
    counters
        .sum_rows(|row| row.bucket == ZONAL_BUCKET && row.kind == RequestKind::Other && row.status == status)
        .request_count
}

async fn get_list_error(backend: &S3Backend) -> Option<StoreError> {
    backend.list("", None, 1).await.err()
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
async fn sessions_are_renewed_before_they_expire() {
    let (store, backend) = start_zonal_store(Duration::from_secs(6)).await;
    probe_store(&backend, &SystemEnvironment::new()).await.unwrap();
    wait_until(async || {
        assert_eq!(get_list_error(&backend).await, None);
        count_session_requests(&store, 200).await >= 4
    })
    .await;
}

#[tokio::test]
async fn a_failed_renewal_matters_only_once_the_session_has_expired() {
    let (store, backend) = start_zonal_store(Duration::from_secs(6)).await;
    let control = store.create_control_client();
    let fault = Fault::new(FaultKind::InternalError).with_request_kind(RequestKind::Other);
    let is_session_blamed = async || matches!(get_list_error(&backend).await, Some(StoreError::NoCredentials(cause)) if cause.starts_with("CreateSession"));
    control.add_fault(&fault).await.unwrap();
    assert!(is_session_blamed().await);
    control.clear_faults().await.unwrap();
    wait_until(async || get_list_error(&backend).await.is_none()).await;

    control.reset_counters().await.unwrap();
    control.add_fault(&fault).await.unwrap();
    wait_until(async || count_session_requests(&store, 500).await > 0).await;
    assert_eq!(get_list_error(&backend).await, None);
    wait_until(is_session_blamed).await;
    control.clear_faults().await.unwrap();
    wait_until(async || get_list_error(&backend).await.is_none()).await;
}

#[tokio::test]
async fn a_server_without_sessions_gets_the_hosts_credentials() {
    let (store, backend) = start_zonal_store(Duration::ZERO).await;
    let fault = Fault::new(FaultKind::ForeignNotFound).with_request_kind(RequestKind::Other);
    store.create_control_client().add_fault(&fault).await.unwrap();
    probe_store(&backend, &SystemEnvironment::new()).await.unwrap();
}

#[tokio::test]
async fn instance_credentials_outlast_an_outage_of_their_service() {
    static STATUS: AtomicU16 = AtomicU16::new(500);
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let serve_credentials = move || async move {
        counter.fetch_add(1, Relaxed);
        // Within the five minutes before the expiration, the provider asks again each time.
        let expiration = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(200));
        let keys = format!(r#""AccessKeyId":"id","SecretAccessKey":"{SECRET_ACCESS_KEY}","Token":"token""#);
        (StatusCode::from_u16(STATUS.load(Relaxed)).unwrap(), format!(r#"{{{keys},"Expiration":"{expiration}"}}"#))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let service_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve_credentials)).into_future());
    let (store, token_file) =
        (DevStore::start(&DevStoreArgs::for_tests()).await.unwrap(), tempfile::NamedTempFile::new().unwrap());
    let variables = [
        ("AWS_ENDPOINT_URL", store.endpoint()),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", service_url.clone()),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.path().display().to_string()),
        ("AWS_METADATA_ENDPOINT", service_url),
    ];
    let variables = variables.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
    let options = S3Options { variables, use_instance_credentials: true };
    let backend = S3Backend::new(&format!("s3://{DEFAULT_BUCKET}"), &options).unwrap();

    assert!(get_list_error(&backend).await.unwrap().to_string().contains("the credential service failed"));
    STATUS.store(200, Relaxed);
    wait_until(async || get_list_error(&backend).await.is_none()).await;
    STATUS.store(500, Relaxed);
    request_count.store(0, Relaxed);
    wait_until(async || request_count.load(Relaxed) >= 2).await;
    assert_eq!(get_list_error(&backend).await, None);
}
