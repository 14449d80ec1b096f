//! Turns the `AWS_*` variables into a bucket's URL, headers and client.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::{HeaderMap, HeaderName, HeaderValue};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::HttpConnector;
use object_store::{ClientOptions, RetryConfig};

use super::ZONAL_BUCKET_SUFFIX;
use super::bucket::Bucket;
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
    if bucket_name.ends_with(ZONAL_BUCKET_SUFFIX) {
        client = client.with_sessions(url.clone(), options.get_endpoint().is_some());
    }
    let (put_headers, get_headers) = get_encryption_headers(options)?;
    Ok(Bucket { client, url, put_headers, get_headers })
}

fn get_client_options(options: &S3Options) -> ClientOptions {
    options.variables.iter().fold(ClientOptions::new(), |client_options, (name, value)| {
        match name.to_ascii_lowercase().parse() {
            Ok(AmazonS3ConfigKey::Client(key)) => client_options.with_config(key, value),
            _ => client_options,
        }
    })
}

fn format_bucket_url(bucket_name: &str, region: &str, options: &S3Options) -> Result<String, S3ConfigError> {
    let is_virtual_hosted = options.is_enabled("AWS_VIRTUAL_HOSTED_STYLE_REQUEST");
    let dual_stack = if options.is_enabled("AWS_USE_DUALSTACK_ENDPOINT") { ".dualstack" } else { "" };
    let domain = format!("{dual_stack}.{region}.amazonaws.com");
    let endpoint = options.get_endpoint().map(|endpoint| endpoint.trim_end_matches('/'));
    let url = match (endpoint, bucket_name.strip_suffix(ZONAL_BUCKET_SUFFIX)) {
        (Some(endpoint), _) if is_virtual_hosted => endpoint.to_owned(),
        (Some(endpoint), _) => format!("{endpoint}/{bucket_name}"),
        (None, Some(base_name)) => {
            let describe_name = || S3ConfigError::Invalid(format!("bucket {bucket_name:?} is not NAME--ZONE--x-s3"));
            format!(
                "https://{bucket_name}.s3express-{}{domain}",
                base_name.rsplit_once("--").ok_or_else(describe_name)?.1
            )
        }
        (None, None) if is_virtual_hosted => format!("https://{bucket_name}.s3{domain}"),
        (None, None) => format!("https://s3{domain}/{bucket_name}"),
    };
    // The signature covers the normalized form, such as a host name in lower case and no default port.
    let url = url::Url::parse(&url).map_err(|error| S3ConfigError::Invalid(format!("bucket URL {url:?}: {error}")))?;
    Ok(url.as_str().trim_end_matches('/').to_owned())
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
    fn formats_bucket_urls() {
        let virtual_hosted = ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true");
        for (bucket_name, variables, expected) in [
            ("data", &[][..], "https://s3.eu-west-1.amazonaws.com/data"),
            ("data", &[virtual_hosted], "https://data.s3.eu-west-1.amazonaws.com"),
            ("data", &[("AWS_USE_DUALSTACK_ENDPOINT", "1")], "https://s3.dualstack.eu-west-1.amazonaws.com/data"),
            ("log--euw1-az1--x-s3", &[], "https://log--euw1-az1--x-s3.s3express-euw1-az1.eu-west-1.amazonaws.com"),
            ("data", &[("AWS_ENDPOINT_URL", "https://Store.example:443/")], "https://store.example/data"),
            ("data", &[("AWS_ENDPOINT_URL", "https://data.example/"), virtual_hosted], "https://data.example"),
        ] {
            assert_eq!(format_bucket_url(bucket_name, "eu-west-1", &create_options(variables)).unwrap(), expected);
        }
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
