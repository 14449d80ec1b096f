//! Derives a bucket's URL from its name, the region and the `AWS_*` variables, as the endpoint rules of S3 do.

use url::Url;

use crate::{S3ConfigError, S3Options};

/// End the name of a directory bucket of S3 Express One Zone, and of an access point of one.
const ZONAL_SUFFIXES: [&str; 2] = ["--x-s3", "--xa-s3"];
const ZONAL_ENDPOINT_PREFIX: &str = "s3express-";
const ACCESS_POINT_SUFFIX: &str = "-s3alias";
/// These need other signatures, or cannot be written.
const UNSUPPORTED_SUFFIXES: [(&str, &str); 3] = [
    (".mrap", "a Multi-Region Access Point"),
    ("--op-s3", "an access point on Outposts"),
    ("--ol-s3", "an Object Lambda Access Point"),
];
/// The prefix of each partition's regions, and its domain.
const PARTITION_DOMAINS: [(&str, &str); 7] = [
    ("cn-", "amazonaws.com.cn"),
    ("eusc-", "amazonaws.eu"),
    ("us-iso-", "c2s.ic.gov"),
    ("us-isob-", "sc2s.sgov.gov"),
    ("us-isof-", "csp.hci.ic.gov"),
    ("eu-isoe-", "cloud.adc-e.uk"),
    ("", "amazonaws.com"),
];

pub(super) fn is_zonal_bucket(bucket_name: &str) -> bool {
    ZONAL_SUFFIXES.iter().any(|suffix| bucket_name.ends_with(suffix))
}

/// Returns `ZONE` if `bucket_name` is `NAME--ZONE--x-s3` or `NAME--ZONE--xa-s3`.
pub fn parse_zone_id(bucket_name: &str) -> Option<&str> {
    Some(ZONAL_SUFFIXES.iter().find_map(|suffix| bucket_name.strip_suffix(suffix))?.rsplit_once("--")?.1)
}

/// Returns the URL without a trailing '/'.
pub(super) fn format_bucket_url(bucket_name: &str, region: &str, options: &S3Options) -> Result<String, S3ConfigError> {
    let uses_fips = options.is_enabled("AWS_USE_FIPS_ENDPOINT");
    let endpoint = match options.get_endpoint() {
        Some(endpoint) if uses_fips => {
            Err(format!("AWS_USE_FIPS_ENDPOINT conflicts with the endpoint {endpoint:?}: unset one of them"))
        }
        Some(endpoint) => Ok(endpoint.to_owned()),
        None => format_aws_endpoint(bucket_name, region, uses_fips, options.is_enabled("AWS_USE_DUALSTACK_ENDPOINT")),
    };
    let is_virtual_hosted = options.is_enabled("AWS_VIRTUAL_HOSTED_STYLE_REQUEST");
    let url = endpoint.and_then(|endpoint| add_bucket_name(&endpoint, bucket_name, is_virtual_hosted));
    url.map_err(S3ConfigError::Invalid)
}

fn format_aws_endpoint(
    bucket_name: &str,
    region: &str,
    uses_fips: bool,
    is_dual_stack: bool,
) -> Result<String, String> {
    if let Some((_, kind)) = UNSUPPORTED_SUFFIXES.iter().find(|(suffix, _)| bucket_name.ends_with(suffix)) {
        return Err(format!("{bucket_name:?} is {kind}, which is not supported: name a bucket"));
    }
    if uses_fips && region.starts_with("cn-") {
        return Err(format!("AWS_USE_FIPS_ENDPOINT is set, and region {region} has no FIPS endpoint"));
    }
    let (_, domain) = PARTITION_DOMAINS.iter().find(|(prefix, _)| region.starts_with(prefix)).expect("\"\" matches");
    let (fips, dual_stack) = (if uses_fips { "-fips" } else { "" }, if is_dual_stack { ".dualstack" } else { "" });
    let service = match parse_zone_id(bucket_name) {
        Some(zone_id) => format!("s3express{fips}-{zone_id}"),
        None if is_zonal_bucket(bucket_name) => return Err(format!("bucket {bucket_name:?} is not NAME--ZONE--x-s3")),
        None => format!("s3{fips}"),
    };
    Ok(format!("https://{service}{dual_stack}.{region}.{domain}"))
}

/// Puts the bucket into the host name where that is requested or AWS requires it, and otherwise into the path.
fn add_bucket_name(endpoint: &str, bucket_name: &str, is_virtual_hosted: bool) -> Result<String, String> {
    // The signature covers the normalized form, such as a host name in lower case and no default port.
    let mut url = Url::parse(endpoint).map_err(|error| format!("endpoint {endpoint:?}: {error}"))?;
    let domain = url.domain().unwrap_or_default().to_owned();
    let is_zonal_endpoint = domain.split('.').any(|label| label.starts_with(ZONAL_ENDPOINT_PREFIX));
    let is_aws = PARTITION_DOMAINS.iter().any(|(_, suffix)| domain.ends_with(&format!(".{suffix}")));
    if is_aws && domain.starts_with("s3.") && is_zonal_bucket(bucket_name) {
        return Err(format!(
            "zonal bucket {bucket_name:?} cannot be reached at the regional endpoint {endpoint:?}: unset \
             AWS_ENDPOINT_URL, or give the zonal endpoint with --log-store-endpoint"
        ));
    }
    let is_virtual_hosted = is_virtual_hosted
        || is_zonal_endpoint
        || is_aws && (domain.starts_with("s3-fips.") || bucket_name.ends_with(ACCESS_POINT_SUFFIX));
    let has_bucket = domain.starts_with(&format!("{bucket_name}."))
        || url.path().trim_end_matches('/').ends_with(&format!("/{bucket_name}"));
    if !is_virtual_hosted || (domain.is_empty() && !has_bucket) {
        url.set_path(&format!("{}/{bucket_name}", url.path().trim_end_matches('/')));
    } else if !has_bucket {
        let host = format!("{bucket_name}.{domain}");
        url.set_host(Some(&host)).map_err(|error| format!("host name {host:?}: {error}"))?;
    }
    Ok(url.as_str().trim_end_matches('/').to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    const VIRTUAL_HOSTED: (&str, &str) = ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true");
    const FIPS: (&str, &str) = ("AWS_USE_FIPS_ENDPOINT", "true");
    const DUAL_STACK: (&str, &str) = ("AWS_USE_DUALSTACK_ENDPOINT", "1");
    const ENDPOINT: &str = "AWS_ENDPOINT_URL";
    const LOG: &str = "log--az1--x-s3";

    fn format_url(bucket_name: &str, region: &str, variables: &[(&str, &str)]) -> Result<String, S3ConfigError> {
        let variables = variables.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect();
        format_bucket_url(bucket_name, region, &S3Options { variables, use_instance_credentials: false })
    }

    #[test]
    fn formats_the_urls_of_aws() {
        for (bucket_name, region, variables, expected) in [
            ("data", "eu-west-1", &[][..], "s3.eu-west-1.amazonaws.com/data"),
            ("data", "eu-west-1", &[VIRTUAL_HOSTED], "data.s3.eu-west-1.amazonaws.com"),
            ("data", "eu-west-1", &[DUAL_STACK], "s3.dualstack.eu-west-1.amazonaws.com/data"),
            ("data", "cn-north-1", &[], "s3.cn-north-1.amazonaws.com.cn/data"),
            ("data", "eusc-de-east-1", &[], "s3.eusc-de-east-1.amazonaws.eu/data"),
            ("data", "us-gov-west-1", &[FIPS], "data.s3-fips.us-gov-west-1.amazonaws.com"),
            ("data", "us-east-1", &[FIPS, DUAL_STACK], "data.s3-fips.dualstack.us-east-1.amazonaws.com"),
            ("point-s3alias", "us-east-1", &[], "point-s3alias.s3.us-east-1.amazonaws.com"),
            (LOG, "eu-west-1", &[], "log--az1--x-s3.s3express-az1.eu-west-1.amazonaws.com"),
            (LOG, "us-east-1", &[FIPS], "log--az1--x-s3.s3express-fips-az1.us-east-1.amazonaws.com"),
            ("log--az1--xa-s3", "us-east-1", &[], "log--az1--xa-s3.s3express-az1.us-east-1.amazonaws.com"),
        ] {
            assert_eq!(format_url(bucket_name, region, variables).unwrap(), format!("https://{expected}"));
        }
    }

    #[test]
    fn adds_the_bucket_to_a_custom_endpoint_once() {
        for (bucket_name, endpoint, is_virtual_hosted, expected) in [
            ("data", "https://Store.example:443/", false, "https://store.example/data"),
            ("data", "https://data.example/s3/", false, "https://data.example/s3/data"),
            ("data", "https://store.example:9000", true, "https://data.store.example:9000"),
            ("data", "https://data.example/", true, "https://data.example"),
            ("data", "http://127.0.0.1:9000", true, "http://127.0.0.1:9000/data"),
            ("data", "http://127.0.0.1:9000/data", true, "http://127.0.0.1:9000/data"),
            (LOG, "http://store:9000", false, "http://store:9000/log--az1--x-s3"),
            (LOG, "https://s3express-az1.example", false, "https://log--az1--x-s3.s3express-az1.example"),
            (
                LOG,
                "https://log--az1--x-s3.s3express-az1.example",
                false,
                "https://log--az1--x-s3.s3express-az1.example",
            ),
        ] {
            let variables = [(ENDPOINT, endpoint), VIRTUAL_HOSTED];
            let variables = &variables[..1 + usize::from(is_virtual_hosted)];
            assert_eq!(format_url(bucket_name, "us-east-1", variables).unwrap(), expected);
        }
    }

    #[test]
    fn names_the_cause_of_an_unusable_configuration() {
        for (bucket_name, region, variables, expected) in [
            ("data", "us-east-1", &[FIPS, (ENDPOINT, "https://store.example")][..], "conflicts with the endpoint"),
            ("data", "cn-north-1", &[FIPS], "has no FIPS endpoint"),
            ("alias.mrap", "us-east-1", &[], "Multi-Region Access Point"),
            ("log--x-s3", "us-east-1", &[], "is not NAME--ZONE--x-s3"),
            (LOG, "us-east-1", &[(ENDPOINT, "https://s3.us-east-1.amazonaws.com")], "--log-store-endpoint"),
        ] {
            let message = format_url(bucket_name, region, variables).unwrap_err().to_string();
            assert!(message.contains(expected), "expected={expected} message={message}");
        }
    }
}
