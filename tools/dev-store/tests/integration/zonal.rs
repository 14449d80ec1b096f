//! Zonal buckets, through object_store's S3 Express client.

use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use wakedisk_dev_store::{Deletion, DevStore, DevStoreArgs, Fault, FaultKind, RequestKind, SECRET_ACCESS_KEY};

use crate::start_router;

const BUCKETS: [&str; 2] = ["log--use1-az1--x-s3", "log--use1-az2--x-s3"];

/// object_store addresses CreateSession to AWS whatever its endpoint. This sends it to the bucket's URL instead.
#[derive(Debug, Clone)]
struct SessionRedirect {
    bucket_url: String,
    client: HttpClient,
}

impl HttpConnector for SessionRedirect {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for SessionRedirect {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.uri().query() == Some("session") {
            *request.uri_mut() = format!("{}?session", self.bucket_url).parse().unwrap();
            request.headers_mut().clear();
            let credential = object_store::aws::AwsCredential {
                key_id: "first".into(),
                secret_key: SECRET_ACCESS_KEY.into(),
                token: None,
            };
            object_store::aws::AwsAuthorizer::new(&credential, "s3", "us-east-1")
                .try_authorize(&mut request, None)
                .unwrap();
        } else {
            assert!(request.headers().contains_key("x-amz-s3session-token"));
        }
        assert_eq!(request.uri().host(), Some("127.0.0.1"));
        self.client.execute(request).await
    }
}

fn create_client(store: &DevStore, bucket: &str) -> AmazonS3 {
    let client = ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true)).unwrap();
    AmazonS3Builder::new()
        .with_endpoint(store.endpoint())
        .with_allow_http(true)
        .with_bucket_name(bucket)
        .with_access_key_id("first")
        .with_secret_access_key(SECRET_ACCESS_KEY)
        .with_s3_express(true)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_http_connector(SessionRedirect { bucket_url: format!("{}/{bucket}", store.endpoint()), client })
        .build()
        .unwrap()
}

async fn start_store() -> DevStore {
    DevStore::start(&DevStoreArgs { buckets: BUCKETS.map(String::from).into(), ..DevStoreArgs::for_tests() })
        .await
        .unwrap()
}

#[tokio::test]
async fn lists_every_key_once_in_no_order_and_rejects_ordered_queries() {
    let (single_store, shards) = (start_store().await, [start_store().await, start_store().await]);
    for store in [single_store, start_router(shards.iter()).await] {
        let client = create_client(&store, BUCKETS[0]);
        let expected: Vec<_> = (0..40).map(|index| Path::from(format!("a/{}/{index:02}", index / 10))).collect();
        for key in expected.iter().chain([&Path::from("b/0")]) {
            client.put(key, "body".into()).await.unwrap();
        }
        let (mut keys, mut options) = (Vec::new(), PaginatedListOptions { max_keys: Some(7), ..Default::default() });
        while keys.is_empty() || options.page_token.is_some() {
            let page = client.list_paginated(Some("a/"), options.clone()).await.unwrap();
            keys.extend(page.result.objects.into_iter().map(|object| object.location));
            options.page_token = page.page_token;
        }
        assert!(!keys.is_sorted());
        keys.sort();
        assert_eq!(keys, expected);
        assert_eq!(client.list_with_delimiter(Some(&"a".into())).await.unwrap().common_prefixes.len(), 4);

        let error = client.list_paginated(Some("a"), options.clone()).await.unwrap_err();
        assert!(error.to_string().contains("prefix that does not end"), "{error}");
        options.offset = Some("a/0".to_owned());
        let error = client.list_paginated(Some("a/"), options).await.unwrap_err();
        assert!(error.to_string().contains("does not support start-after"), "{error}");
    }
}

#[tokio::test]
async fn identical_uploads_get_different_etags_in_one_session() {
    let store = start_store().await;
    let (client, key) = (create_client(&store, BUCKETS[0]), Path::from("key"));
    let first = client.put(&key, "body".into()).await.unwrap();
    let second = client.put(&key, "body".into()).await.unwrap();
    assert_ne!(first.e_tag, second.e_tag);
    assert_eq!(client.head(&key).await.unwrap().e_tag, second.e_tag);
    let counters = store.create_control_client().get_counters().await.unwrap();
    assert_eq!(counters.sum_kind(RequestKind::Other).request_count, 1);
    assert_eq!(counters.sum_rows(|row| row.client == "first" && row.bucket == BUCKETS[0]).request_count, 4);
}

#[tokio::test]
async fn fault_and_erasure_affect_one_bucket() {
    let store = start_store().await;
    let (control, key) = (store.create_control_client(), Path::from("key"));
    let clients = BUCKETS.map(|bucket| create_client(&store, bucket));
    for client in &clients {
        client.put(&key, "body".into()).await.unwrap();
    }
    control.empty_bucket(BUCKETS[0]).await.unwrap();
    assert_eq!(clients[0].list(None).try_collect::<Vec<_>>().await.unwrap(), []);
    assert_eq!(control.get_counters().await.unwrap().stored_bytes, 4);
    control.add_fault(&Fault::new(FaultKind::InternalError).with_bucket(BUCKETS[0])).await.unwrap();
    clients[0].put(&key, "body".into()).await.unwrap_err();
    assert_eq!(clients[1].get(&key).await.unwrap().bytes().await.unwrap(), "body");
    assert!(format!("{:#}", control.empty_bucket("absent").await.unwrap_err()).contains("does not exist"));
}

#[tokio::test]
async fn deletes_selected_objects_and_exchanges_buckets() {
    let store = start_store().await;
    let (control, clients) = (store.create_control_client(), BUCKETS.map(|bucket| create_client(&store, bucket)));
    let list_keys = async |index: usize| -> Vec<String> {
        clients[index].list(None).map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
    };
    for key in ["marker", "slot"] {
        clients[0].put(&Path::from(key), "body".into()).await.unwrap();
    }
    for (probability, expected_count) in [(0.0, 2), (1.0, 1)] {
        let deletion = Deletion { probability: Some(probability), unless_key_contains: Some("mark".to_owned()) };
        control.delete_objects(BUCKETS[0], &deletion).await.unwrap();
        assert_eq!(list_keys(0).await.len(), expected_count);
    }
    control.delete_objects(BUCKETS[0], &Deletion { probability: Some(2.0), ..Deletion::default() }).await.unwrap_err();
    control.exchange_buckets(BUCKETS[0], BUCKETS[1]).await.unwrap();
    assert_eq!((list_keys(0).await, list_keys(1).await), (vec![], vec!["marker".to_owned()]));
}

#[tokio::test]
async fn copies_a_bucket_under_another_name_and_for_one_client() {
    let store = start_store().await;
    let (control, clients) = (store.create_control_client(), BUCKETS.map(|bucket| create_client(&store, bucket)));
    let key = Path::from("key");
    let read_body = async |index: usize| clients[index].get(&key).await.unwrap().bytes().await.unwrap();
    clients[0].put(&key, "old".into()).await.unwrap();
    control.copy_bucket(BUCKETS[0], BUCKETS[1]).await.unwrap();
    control.copy_bucket_for_client(BUCKETS[0], "first").await.unwrap();
    clients[0].put(&key, "new".into()).await.unwrap();
    assert_eq!([read_body(0).await, read_body(1).await], ["new", "old"]);

    // The write went to the client's copy, and not to the original.
    control.copy_bucket(BUCKETS[0], BUCKETS[1]).await.unwrap();
    assert_eq!(read_body(1).await, "old");
}
