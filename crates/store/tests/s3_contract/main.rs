//! Holds `S3Backend` to the `Backend` contract on each store. The MinIO test needs `minio` on PATH.

mod variants;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use wakedisk_dev_cluster::Minio;
use wakedisk_dev_store::{DEFAULT_BUCKET, DevStore, DevStoreArgs, SECRET_ACCESS_KEY};
use wakedisk_store::{
    Backend, ETag, ProbeError, PutCondition, S3Backend, S3Options, StoreError, SystemEnvironment, probe_store,
};

use self::variants::{Variant, start_variant};

const ACCESS_KEY_ID: &str = Minio::ACCESS_KEY_ID;
const RACING_WRITER_COUNT: usize = 16;

fn create_backend(endpoint: &str, bucket: &str, prefix: &str, secret: &str) -> S3Backend {
    let options = S3Options::for_endpoint(endpoint, ACCESS_KEY_ID, secret);
    S3Backend::new(&format!("s3://{bucket}/{prefix}"), &options).unwrap()
}

async fn open_probed_backend(endpoint: &str, prefix: &str) -> Result<S3Backend, ProbeError> {
    let backend = create_backend(endpoint, DEFAULT_BUCKET, prefix, SECRET_ACCESS_KEY);
    probe_store(&backend, &SystemEnvironment::new()).await.map(|_| backend)
}

/// MinIO closes a connection after refusing a PUT on it, so a request that reuses one can fail without being processed.
/// `Backend` leaves retries to its caller.
async fn resend_if_unavailable<T, F: Future<Output = Result<T, StoreError>>>(send: impl Fn() -> F) -> F::Output {
    for _ in 0..RACING_WRITER_COUNT {
        match send().await {
            Err(StoreError::Unavailable(_)) => {}
            result => return result,
        }
    }
    send().await
}

async fn put_text(backend: &S3Backend, key: &str, text: &str, condition: PutCondition) -> Result<ETag, StoreError> {
    resend_if_unavailable(|| backend.put(key, vec![Bytes::from(text.to_owned())], condition.clone())).await
}

async fn list_keys(backend: &S3Backend, prefix: &str, page_size: usize) -> Vec<String> {
    let mut keys: Vec<String> = Vec::new();
    loop {
        let page = backend.list(prefix, keys.last().map(String::as_str), page_size).await.unwrap();
        assert!(page.objects.len() <= page_size.min(1000));
        keys.extend(page.objects.into_iter().map(|object| object.key));
        if !page.is_truncated {
            return keys;
        }
    }
}

async fn check_reads(backend: S3Backend) {
    assert_eq!(backend.get("object", None).await.unwrap_err(), StoreError::NotFound);
    assert_eq!(backend.get("object", Some(0..1)).await.unwrap_err(), StoreError::NotFound);
    let expected: Bytes = (0..5_000_003_u32).map(|index| (index % 251) as u8).collect();
    let size = expected.len() as u64;
    let pieces = vec![expected.slice(..7), Bytes::new(), expected.slice(7..)];
    let etag = backend.put("object", pieces, PutCondition::None).await.unwrap();
    for (range, expected) in [
        (None, &expected[..]),
        (Some(0..1), &expected[..1]),
        (Some(4096..3_000_000), &expected[4096..3_000_000]),
        (Some(0..size), &expected[..]),
        (Some(0..size + 100), &expected[..]),
        (Some(size - 2..size + 100), &expected[expected.len() - 2..]),
    ] {
        let object = backend.get("object", range.clone()).await.unwrap();
        assert!(object.bytes == expected && object.etag == etag, "range={range:?}");
    }
    assert_eq!(backend.get("object", Some(size..size + 1)).await.unwrap_err(), StoreError::InvalidRange);
    let listed = &backend.list("", None, 10).await.unwrap().objects[0];
    assert_eq!((listed.key.as_str(), listed.size, &listed.etag), ("object", size, &etag));

    backend.put("empty", Vec::new(), PutCondition::Absent).await.unwrap();
    assert_eq!(backend.get("empty", None).await.unwrap().bytes, "");
    assert_eq!(backend.get("empty", Some(0..1)).await.unwrap_err(), StoreError::InvalidRange);
}

async fn check_conditional_writes(backend: S3Backend) {
    let mut condition = PutCondition::Absent;
    for round in 0..10 {
        let texts: Vec<_> = (0..RACING_WRITER_COUNT).map(|writer| format!("{round}-{writer}")).collect();
        let results = join_all(texts.iter().map(|text| put_text(&backend, "head", text, condition.clone()))).await;
        let (winners, losers): (Vec<_>, Vec<_>) = texts.iter().zip(results).partition(|(_, result)| result.is_ok());
        assert_eq!(winners.len(), 1, "round={round}");
        assert!(losers.iter().all(|(_, result)| *result == Err(StoreError::PreconditionFailed)), "{losers:?}");
        let object = resend_if_unavailable(|| backend.get("head", None)).await.unwrap();
        assert_eq!((&object.bytes[..], Ok(object.etag.clone())), (winners[0].0.as_bytes(), winners[0].1.clone()));
        assert_eq!(put_text(&backend, "head", "stale", condition).await, Err(StoreError::PreconditionFailed));
        condition = PutCondition::Matches(object.etag);
    }
}

async fn check_listing_and_deletion(backend: S3Backend) {
    let keys: Vec<_> = (0..1100).map(|index| format!("packs/{}/{index:04}", index / 400)).collect();
    let puts = futures::stream::iter(&keys).map(|key| put_text(&backend, key, "body", PutCondition::Absent));
    puts.buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();
    put_text(&backend, "packs2", "body", PutCondition::None).await.unwrap();
    for page_size in [97, 550, 5000] {
        assert_eq!(list_keys(&backend, "packs/", page_size).await, keys, "page_size={page_size}");
    }
    assert_eq!(list_keys(&backend, "packs/1/05", 1000).await, keys[500..600]);
    assert!(list_keys(&backend, "absent/", 1000).await.is_empty());

    for (after, expected) in [("a", &keys[800..]), ("packs/1/0500", &keys[800..]), ("q", &[])] {
        let page = backend.list("packs/2", Some(after), 1000).await.unwrap();
        assert_eq!(Vec::from_iter(page.objects.into_iter().map(|object| object.key)), expected, "after={after}");
        let directories = backend.list_directories("packs/2", Some(after), None).await.unwrap();
        assert_eq!(directories, ["packs/2/"][..expected.len().min(1)], "after={after}");
    }

    backend.delete(&[]).await.unwrap();
    backend.delete(&keys[..1000]).await.unwrap();
    backend.delete(&keys[990..1010]).await.unwrap();
    assert_eq!(list_keys(&backend, "packs/", 1000).await, keys[1010..]);
    assert_eq!(backend.get(&keys[0], None).await.unwrap_err(), StoreError::NotFound);
}

/// MinIO counts the keys of `vm-*` and `vm.*` against the limit of a page that starts in `vm/`.
async fn check_listing_after_extended_directory_name(backend: S3Backend) {
    let directories = (0..12).flat_map(|index| [format!("vm-{index}"), format!("vm.{index}"), format!("vm/a-{index}")]);
    let directories = directories.chain(["vm", "vm/a", "vm0", "vm0-a", "web"].map(str::to_owned));
    let mut keys = Vec::from_iter(directories.flat_map(|name| ["0", "1"].map(|leaf| format!("heads/{name}/{leaf}"))));
    // The successor of the directory `heads/web/`.
    keys.push("heads/web0".to_owned());
    keys.sort();
    for key in &keys {
        put_text(&backend, key, "body", PutCondition::Absent).await.unwrap();
    }
    for prefix in ["heads/", "heads/vm"] {
        let expected = Vec::from_iter(keys.iter().filter(|key| key.starts_with(prefix)).cloned());
        for page_size in [1, 3, 25, 50] {
            assert_eq!(list_keys(&backend, prefix, page_size).await, expected, "prefix={prefix} page_size={page_size}");
        }
    }
}

async fn check_special_characters(backend: S3Backend) {
    let keys = ["a b+c ", "b%2F?x=1&y#z", "c<&>\"'", "d=é雪~*"].map(str::to_owned);
    for key in &keys {
        put_text(&backend, key, key, PutCondition::Absent).await.unwrap();
        assert_eq!(backend.get(key, None).await.unwrap().bytes, key.as_bytes());
    }
    assert_eq!(list_keys(&backend, "", 1).await, keys);
    backend.delete(&keys).await.unwrap();
    assert!(list_keys(&backend, "", 1).await.is_empty());
    for key in ["", "a/", "a//b", "../a"] {
        assert!(matches!(backend.get(key, None).await, Err(StoreError::Rejected(_))), "key={key}");
    }
}

async fn check_rejection(backend: S3Backend, expected_code: &str) {
    let keys = ["key".to_owned()];
    let errors = [
        backend.get("key", None).await.unwrap_err(),
        put_text(&backend, "key", "body", PutCondition::Absent).await.unwrap_err(),
        put_text(&backend, "key", "body", PutCondition::Matches(ETag("0".to_owned()))).await.unwrap_err(),
        resend_if_unavailable(|| backend.list("", None, 1)).await.unwrap_err(),
        resend_if_unavailable(|| backend.delete(&keys)).await.unwrap_err(),
    ];
    for error in errors {
        assert!(matches!(&error, StoreError::Rejected(message) if message.contains(expected_code)), "{error:?}");
    }
}

async fn check_contract(endpoint: &str) {
    let open_prefix = async |prefix| open_probed_backend(endpoint, prefix).await.unwrap();
    check_reads(open_prefix("").await).await;
    check_conditional_writes(open_prefix("conditions").await).await;
    check_listing_and_deletion(open_prefix("nested/prefix/").await).await;
    check_listing_after_extended_directory_name(open_prefix("siblings").await).await;
    check_special_characters(open_prefix("special characters").await).await;
    check_rejection(create_backend(endpoint, "absent", "", SECRET_ACCESS_KEY), "NoSuchBucket").await;
    check_rejection(create_backend(endpoint, DEFAULT_BUCKET, "", "wrong-secret"), "SignatureDoesNotMatch").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn dev_store_in_memory() {
    let store = DevStore::start(&DevStoreArgs::for_tests()).await.unwrap();
    check_contract(&store.endpoint()).await;
    // Not part of the shared contract: some MinIO releases accept this write.
    let backend = create_backend(&store.endpoint(), DEFAULT_BUCKET, "", SECRET_ACCESS_KEY);
    let result = put_text(&backend, "absent", "body", PutCondition::Matches(ETag("0".to_owned()))).await;
    assert_eq!(result, Err(StoreError::PreconditionFailed));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn dev_store_on_disk_with_latency() {
    let directory = tempfile::tempdir().unwrap();
    let mut args = DevStoreArgs { directory: Some(directory.path().to_owned()), ..DevStoreArgs::for_tests() };
    args.settings.latency = "0ms..2ms".parse().unwrap();
    check_contract(&DevStore::start(&args).await.unwrap().endpoint()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn dev_store_with_shards() {
    let args = DevStoreArgs::for_tests();
    let shards = futures::future::try_join_all((0..3).map(|_| DevStore::start(&args))).await.unwrap();
    let addresses = shards.iter().map(|shard| shard.address().to_string().parse().unwrap()).collect();
    let router = DevStore::start(&DevStoreArgs { shards: addresses, ..args.clone() }).await.unwrap();
    check_contract(&router.endpoint()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn minio() {
    let server = Minio::start().await.unwrap();
    check_contract(&server.get_access().endpoint).await;

    // Only MinIO needs copies.
    let backend = open_probed_backend(&server.get_access().endpoint, "copies & more").await.unwrap();
    assert!(backend.copy("absent", "copy").await.is_err());
    backend.put("source", vec!["body".into()], PutCondition::Absent).await.unwrap();
    backend.copy("source", "copy").await.unwrap();
    assert_eq!(backend.get("copy", None).await.unwrap().bytes, "body");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn dev_store_with_the_variants_that_s3_allows() {
    let variants: [Variant; 5] = [
        variants::answer_whole_range_with_200,
        variants::ignore_nonce_of_range,
        variants::refuse_unknown_list_parameter,
        variants::refuse_start_after_before_prefix,
        variants::echo_unverified_checksum,
    ];
    for (index, variant) in variants.into_iter().enumerate() {
        println!("variant {index}");
        check_contract(&start_variant(variant).await).await;
    }
}

#[tokio::test]
async fn incompatible_variant_is_refused_with_its_cause() {
    let cases: [(Variant, &str); 3] = [
        (variants::list_in_directory_order, "must return all keys in byte order"),
        (variants::answer_every_range_with_200, "GET with Range"),
        (variants::refuse_delimiter, "LIST with a delimiter"),
    ];
    for (variant, expected) in cases {
        let error = open_probed_backend(&start_variant(variant).await, "").await.expect_err(expected);
        assert!(error.to_string().contains(expected) && !error.is_outage(), "expected={expected} error={error}");
    }
}

#[tokio::test]
async fn echo_of_an_unverified_checksum_proves_no_write() {
    let backend = open_probed_backend(&start_variant(variants::echo_unverified_checksum).await, "").await.unwrap();
    let result = put_text(&backend, "corrupted", "body", PutCondition::None).await;
    assert!(matches!(result, Err(StoreError::Unproven(_))), "result={result:?}");
}

#[tokio::test]
async fn zonal_bucket_gets_only_the_headers_that_it_supports() {
    let endpoint = start_variant(variants::refuse_md5_and_encryption_headers).await;
    let mut options = S3Options::for_endpoint(&endpoint, ACCESS_KEY_ID, SECRET_ACCESS_KEY);
    options.variables.insert("AWS_SERVER_SIDE_ENCRYPTION".to_owned(), "aws:kms".to_owned());
    let backend = S3Backend::new(&format!("s3://{}", variants::ZONAL_BUCKET), &options).unwrap();
    probe_store(&backend, &SystemEnvironment::new()).await.unwrap();
    check_conditional_writes(backend).await;
}

/// The server needs an empty bucket `wakedisk`, and the access key `test` with the secret `wakedisk-secret`.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs a server at WAKEDISK_TEST_STORE_ENDPOINT"]
async fn external_server() {
    match std::env::var("WAKEDISK_TEST_STORE_ENDPOINT") {
        Ok(endpoint) => check_contract(&endpoint).await,
        Err(_) => println!("skipped, because WAKEDISK_TEST_STORE_ENDPOINT is not set"),
    }
}
