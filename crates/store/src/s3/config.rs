//! Turns the `AWS_*` variables into a bucket's URL, headers and client.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::{HeaderMap, HeaderName, HeaderValue};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::HttpConnector;
use object_store::{ClientOptions, RetryConfig};

use super::bucket::Bucket;
use super::endpoint::{format_bucket_url, is_zonal_bucket};
use super::http_client::{SizeLimited, describe_error};
use super::signing::{BucketClient, Credentials, Signer};
use crate::transport::TransportConnector;
use crate::{S3ConfigError, S3Options};

/// Without `credentials`, takes them from `options`.
pub(super) fn configure_bucket(
    bucket_name: &str,
    options: &S3Options,
    credentials: Option<Arc<Credentials>>,
) -> Result<Bucket, S3ConfigError> {
    let convert_error = |error: object_store::Error| S3ConfigError::Invalid(describe_error(&error));
    let client_options = get_client_options(options);
    let provider = credentials.as_ref().map(|credentials| credentials.provider.clone());
    let builder =
        options.configure_builder(AmazonS3Builder::new().with_client_options(client_options.clone()), provider)?;
    let region = builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".to_owned());
    let is_requester_paying = options.is_enabled("AWS_REQUEST_PAYER")
        || options.get_variable("AWS_REQUEST_PAYER").is_some_and(|value| value.eq_ignore_ascii_case("requester"));
    let http_client = TransportConnector.connect(&client_options).map_err(convert_error)?;
    // Building a client validates the variables, and is the only way to get the credential provider that they select.
    let validated_client = builder
        .with_bucket_name(bucket_name)
        .with_s3_express(false)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_http_connector(SizeLimited(TransportConnector))
        .build()
        .map_err(convert_error)?;
    let url = format_bucket_url(bucket_name, &region, options)?;
    let credentials = credentials.unwrap_or_else(|| Credentials::new(validated_client.credentials().clone()));
    let mut client = BucketClient::new(Signer::new(http_client, region, is_requester_paying, credentials));
    let is_zonal = is_zonal_bucket(bucket_name);
    if is_zonal {
        client = client.with_sessions(url.clone(), options.get_endpoint().is_some());
    }
    let (mut put_headers, mut get_headers) = get_encryption_headers(options)?;
    // A directory bucket refuses any encryption settings but its default ones.
    if is_zonal && !put_headers.is_empty() {
        tracing::warn!(bucket_name, "a zonal bucket uses its default encryption instead of AWS_SERVER_SIDE_ENCRYPTION");
        (put_headers, get_headers) = Default::default();
    }
    Ok(Bucket {
        client,
        url,
        put_headers,
        get_headers,
        is_zonal,
        has_write_proofs: false.into(),
        echoes_unverified_checksums: false.into(),
    })
}

fn get_client_options(options: &S3Options) -> ClientOptions {
    options.variables.iter().fold(ClientOptions::new(), |client_options, (name, value)| {
        match name.to_ascii_lowercase().parse() {
            Ok(AmazonS3ConfigKey::Client(key)) => client_options.with_config(key, value),
            _ => client_options,
        }
    })
}

/// Returns the headers of server-side encryption for a PUT, and for a GET.
fn get_encryption_headers(options: &S3Options) -> Result<(HeaderMap, HeaderMap), S3ConfigError> {
    let build_headers = |headers: [(&str, Option<&str>); 3]| {
        let headers = headers.into_iter().filter_map(|(suffix, value)| {
            let name = HeaderName::try_from(format!("x-amz-server-side-encryption{suffix}")).expect("a valid name");
            Some(HeaderValue::from_str(value?).map(|value| (name, value)))
        });
        headers.collect::<Result<HeaderMap, _>>().map_err(|error| S3ConfigError::Invalid(error.to_string()))
    };
    match options.get_variable("AWS_SERVER_SIDE_ENCRYPTION") {
        None => Ok(Default::default()),
        Some("sse-c") => {
            let key = options.get_variable("AWS_SSE_CUSTOMER_KEY_BASE64");
            let decoded_key = key.and_then(|key| BASE64_STANDARD.decode(key).ok());
            let key_md5 = decoded_key.map(|key| BASE64_STANDARD.encode(md5::compute(key).0));
            let headers = build_headers([
                ("-customer-algorithm", Some("AES256")),
                ("-customer-key", key),
                ("-customer-key-md5", key_md5.as_deref()),
            ])?;
            Ok((headers.clone(), headers))
        }
        algorithm => {
            let name = "AWS_SSE_BUCKET_KEY_ENABLED";
            let has_bucket_key = options.get_variable(name).map(|_| options.is_enabled(name).to_string());
            let headers = build_headers([
                ("", algorithm),
                ("-aws-kms-key-id", options.get_variable("AWS_SSE_KMS_KEY_ID")),
                ("-bucket-key-enabled", has_bucket_key.as_deref()),
            ])?;
            Ok((headers, HeaderMap::new()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_options(variables: &[(&str, &str)]) -> S3Options {
        let variables = variables.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect();
        S3Options { variables, use_instance_credentials: false }
    }

    #[test]
    fn sends_only_a_customer_key_with_reads() {
        let options = create_options(&[("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"), ("AWS_SSE_KMS_KEY_ID", "id")]);
        let (put_headers, get_headers) = get_encryption_headers(&options).unwrap();
        assert_eq!(put_headers["x-amz-server-side-encryption"], "aws:kms");
        assert_eq!(put_headers["x-amz-server-side-encryption-aws-kms-key-id"], "id");
        assert!(get_headers.is_empty());

        let options =
            create_options(&[("AWS_SERVER_SIDE_ENCRYPTION", "sse-c"), ("AWS_SSE_CUSTOMER_KEY_BASE64", "YQ==")]);
        let (put_headers, get_headers) = get_encryption_headers(&options).unwrap();
        assert_eq!(put_headers["x-amz-server-side-encryption-customer-key-md5"], "DMF1ucDxtqgxw5niaXcmYQ==");
        assert_eq!(put_headers, get_headers);
    }
}
