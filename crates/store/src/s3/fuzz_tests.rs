//! Sends mutations of valid responses through every parser: ours, and those of the credential providers.
//!
//! The client is a mock, and opens no socket. For a longer run, set `PROPTEST_CASES` and `PROPTEST_RNG_SEED`.

use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;
use http::HeaderValue;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use object_store::{ClientOptions, RetryConfig, StaticCredentialProvider};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use super::bucket::Bucket;
use super::http_client::SizeLimited;
use super::responses::{CHECKSUM_HEADER, ListQuery, Proofs, Response, compute_checksum};
use super::signing::{BucketClient, Credentials, Signer, parse_session};
use crate::StoreError;

const KEY: &str = "fleet/key";
const CONTENT: &str = "0123456789";
const BODIES: [(u16, &str); 10] = [
    (200, ""),
    (200, CONTENT),
    (206, "234"),
    (404, "<Error><Code>NoSuchKey</Code><Key>fleet/key</Key></Error>"),
    (503, "<?xml version=\"1.0\"?><Error><Code>SlowDown</Code><Message>a &amp; b</Message></Error>"),
    (
        200,
        "<ListBucketResult><Prefix>fleet/</Prefix><IsTruncated>true</IsTruncated><KeyCount>2</KeyCount>\
         <Contents><Key>fleet/b</Key><Size>1</Size><ETag>\"1\"</ETag></Contents><NextContinuationToken>t\
         </NextContinuationToken><Contents><Key>fleet/c</Key><Size>2</Size><ETag>2</ETag></Contents></ListBucketResult>",
    ),
    (
        200,
        "<DeleteResult><Deleted><Key>fleet/key</Key></Deleted><Error><Key>fleet/key</Key><Code>NoSuchKey</Code></Error>\
         </DeleteResult>",
    ),
    (
        200,
        "<CreateSessionResult><Credentials><SessionToken>t</SessionToken><SecretAccessKey>s</SecretAccessKey>\
         <AccessKeyId>i</AccessKeyId><Expiration>2030-01-01T00:00:00Z</Expiration></Credentials></CreateSessionResult>",
    ),
    (
        200,
        "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><SessionToken>t</SessionToken>\
         <SecretAccessKey>s</SecretAccessKey><AccessKeyId>i</AccessKeyId><Expiration>2030-01-01T00:00:00Z</Expiration>\
         </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>",
    ),
    (200, r#"{"AccessKeyId":"i","SecretAccessKey":"s","Token":"t","Expiration":"2030-01-01T00:00:00Z"}"#),
];
const TOKENS: [&[u8]; 16] = [
    b"",
    b"/",
    b"//",
    b"<",
    b"<Key/>",
    b"</Key>",
    b"<![CDATA[",
    b"<!DOCTYPE a [<!ENTITY b \"&b;\">]>",
    b"&#0;",
    b"&b;",
    b"\\n",
    b"\xff",
    b"\xc3\xa9",
    b"-1",
    b"18446744073709551615",
    b"+262142",
];

/// The header's index or `None` for the body, the position, how many bytes to remove, and what to insert.
type Mutation = (Option<usize>, Index, usize, Vec<u8>);

#[derive(Debug, Clone)]
struct MockServer(Response);

#[async_trait]
impl HttpService for MockServer {
    async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
        Ok(self.0.clone().map(Into::into))
    }
}

impl HttpConnector for MockServer {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

fn build_response(status: u16, body: &str, mutations: &[Mutation]) -> Response {
    let mut headers = [
        ("content-length", body.len().to_string().into_bytes()),
        ("content-range", b"bytes 2-4/10".to_vec()),
        ("etag", b"\"1\"".to_vec()),
        ("x-amz-request-id", b"1".to_vec()),
        (CHECKSUM_HEADER, compute_checksum(&[Bytes::from(CONTENT)]).into_bytes()),
    ];
    let mut body = body.as_bytes().to_vec();
    for (header_index, position, removed_count, inserted) in mutations {
        let bytes = header_index.map_or(&mut body, |index| &mut headers[index].1);
        let start = position.index(bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + removed_count), inserted.iter().copied());
    }
    let headers = headers.into_iter().filter_map(|(name, value)| Some((name, HeaderValue::from_bytes(&value).ok()?)));
    let builder = headers.fold(http::Response::builder(), |builder, (name, value)| builder.header(name, value));
    builder.status(status).body(body.into()).unwrap()
}

/// Returns the names of the parsers that accept `response`, and checks what they return.
async fn parse_response(response: Response) -> Vec<&'static str> {
    let server = MockServer(response.clone());
    let credential = AwsCredential { key_id: "id".to_owned(), secret_key: "secret".to_owned(), token: None };
    let provider = Arc::new(StaticCredentialProvider::new(credential));
    let client = BucketClient::new(Signer::new(
        HttpClient::new(server.clone()),
        "region".to_owned(),
        false,
        Credentials::new(provider),
    ));
    let url = "https://127.0.0.1:1".to_owned();
    let bucket = Bucket {
        client,
        url: url.clone(),
        put_headers: Default::default(),
        get_headers: Default::default(),
        is_zonal: false,
        echoes_unverified_checksums: false.into(),
        has_write_proofs: false.into(),
    };
    let (proofs, mut accepted) = (Proofs { echoes_nonce: false, ..Proofs::ALL }, Vec::new());

    match bucket.get_object(KEY, Some(&(2..5)), proofs).await {
        Ok(object) => {
            assert!((1..=3).contains(&object.bytes.len()));
            accepted.push("range");
        }
        Err(StoreError::NotFound) => {
            assert_eq!(response.status(), 404);
            accepted.push("absence");
        }
        Err(error) => assert!(!error.to_string().contains(char::is_control), "{error:?}"),
    }
    if let Ok(object) = bucket.get_object(KEY, None, proofs).await {
        let checksum = response.headers().get(CHECKSUM_HEADER).and_then(|value| value.to_str().ok());
        assert!(object.bytes == CONTENT || checksum.is_none());
        accepted.push("object");
    }
    accepted.extend(bucket.put_object(KEY, &[CONTENT.into()], &[], proofs).await.ok().map(|_| "write"));
    assert!(bucket.put_object(KEY, &["other content".into()], &[], proofs).await.is_err());
    let query = ListQuery { prefix: "fleet/".to_owned(), is_sorted: true, ..ListQuery::default() };
    if let Ok(objects) = bucket.list_objects(&query, proofs).await.map(|listing| listing.objects) {
        assert!(objects.iter().all(|object| object.key.starts_with("fleet/")));
        assert!(objects.is_sorted_by(|left, right| left.key < right.key));
        accepted.push("listing");
    }
    accepted.extend(bucket.delete_objects(&[KEY.to_owned()], proofs).await.ok().map(|()| "deletion"));
    assert!(bucket.delete_objects(&["other/object".to_owned()], proofs).await.is_err());
    accepted.extend(parse_session(&response, SystemTime::UNIX_EPOCH).map(|_| "session"));

    let web_identity = [("aws_web_identity_token_file", "/dev/null"), ("aws_role_arn", "role")];
    let container =
        [("aws_container_credentials_full_uri", &*url), ("aws_container_authorization_token_file", "/dev/null")];
    for (name, variables) in [("web identity", &web_identity[..]), ("container", &container), ("instance", &[])] {
        let builder = AmazonS3Builder::new()
            .with_bucket_name("bucket")
            .with_metadata_endpoint(&url)
            .with_config("aws_endpoint_url_sts".parse().unwrap(), &url)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(SizeLimited(server.clone()));
        let builder =
            variables.iter().fold(builder, |builder, (key, value)| builder.with_config(key.parse().unwrap(), *value));
        accepted.extend(builder.build().unwrap().credentials().get_credential().await.ok().map(|_| name));
    }
    accepted
}

#[tokio::test]
async fn each_parser_accepts_its_unchanged_response() {
    let mut accepted = Vec::new();
    for (status, body) in BODIES {
        accepted.extend(parse_response(build_response(status, body, &[])).await);
    }
    let expected =
        ["write", "object", "range", "absence", "listing", "deletion", "session", "web identity", "container"];
    assert_eq!(accepted[..expected.len()], expected);
}

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    let inserted = prop_oneof![select(&TOKENS[..]).prop_map(<[u8]>::to_vec), prop::collection::vec(any::<u8>(), 0..4)];
    (prop::option::weighted(0.3, 0..5_usize), any::<Index>(), prop_oneof![0..3_usize, 0..200_usize], inserted)
}

fn get_config() -> ProptestConfig {
    let mut config = ProptestConfig { failure_persistence: None, ..ProptestConfig::default() };
    if std::env::var_os("PROPTEST_CASES").is_none() {
        (config.cases, config.rng_seed) = (3000, RngSeed::Fixed(1));
    }
    config
}

proptest! {
    #![proptest_config(get_config())]
    #[test]
    fn no_response_panics_a_parser(
        (status, body) in select(&BODIES[..]),
        other_status in prop::option::weighted(0.2, 100..600_u16),
        mutations in prop::collection::vec(generate_mutation(), 0..4),
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(parse_response(build_response(other_status.unwrap_or(status), body, &mutations)));
    }
}
