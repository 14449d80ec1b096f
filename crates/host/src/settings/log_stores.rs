//! The settings of the log stores, and their S3 clients.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::ensure;
use wakedisk_api::trim_setting;
use wakedisk_engine::{LOG_STORE_COUNT, LogStoreAddress, LogStoreConnector};
use wakedisk_store::{S3Backend, S3Options, parse_zone_id};

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Log stores")]
pub struct LogStoreSettings {
    // Off by default: see `EngineConfig::log_stores` and journal/zonal-log.md.
    /// Zonal bucket for commit records, which makes flushes several times faster. Give three, in different zones
    #[arg(long, env = "WAKEDISK_LOG_STORE", value_name = "s3://BUCKET/PREFIX", value_delimiter = ',')]
    log_store: Vec<String>,
    /// Endpoint of each --log-store, in the same order. Every host must reach it [default: that of --store]
    #[arg(long, env = "WAKEDISK_LOG_STORE_ENDPOINT", value_name = "URL", value_delimiter = ',')]
    log_store_endpoint: Vec<String>,
}

impl LogStoreSettings {
    pub fn get_addresses(&self) -> anyhow::Result<Vec<LogStoreAddress>> {
        let [urls, mut endpoints] = [&self.log_store, &self.log_store_endpoint].map(|values| {
            Vec::from_iter(values.iter().map(|url| normalize_url(url).to_owned()).filter(|url| !url.is_empty()))
        });
        let (url_count, endpoint_count) = (urls.len(), endpoints.len());
        ensure!(
            [0, LOG_STORE_COUNT].contains(&url_count),
            "--log-store has {url_count} values: expected {LOG_STORE_COUNT} buckets in different zones, or none"
        );
        ensure!(
            [0, url_count].contains(&endpoint_count),
            "--log-store-endpoint has {endpoint_count} values: expected one for each of the {url_count} --log-store, or none"
        );
        endpoints.resize(url_count, String::new());
        let addresses =
            Vec::from_iter(urls.into_iter().zip(endpoints).map(|(url, endpoint)| LogStoreAddress { url, endpoint }));
        let mut failure_domains = BTreeSet::new();
        for LogStoreAddress { url, endpoint } in &addresses {
            ensure!(url.starts_with("s3://"), "--log-store {url:?} is not s3://BUCKET/PREFIX");
            let bucket = url.split('/').nth(2).unwrap_or_default();
            let (kind, name) = parse_zone_id(bucket).map_or(("bucket", bucket), |zone| ("zone", zone));
            ensure!(
                failure_domains.insert((endpoint, name)),
                "--log-store names {kind} {name} twice, so one failure could destroy both copies of a flush"
            );
        }
        Ok(addresses)
    }
}

fn normalize_url(url: &str) -> &str {
    trim_setting(url).trim_end_matches('/')
}

/// Keys in a log store begin with the bucket and prefix of `store_url`. A copy of the main bucket names the log stores
/// of the original, and its hosts must not seal or delete the original's slots.
pub fn create_connector(main_backend: Arc<S3Backend>, store_url: &str, options: S3Options) -> LogStoreConnector {
    let namespace = normalize_url(store_url).trim_start_matches("s3://").to_owned();
    Arc::new(move |address| {
        let mut options = options.clone();
        if !address.endpoint.is_empty() {
            options.variables.insert("AWS_ENDPOINT_URL_S3".to_owned(), address.endpoint.clone());
        }
        let backend = main_backend.create_sibling(&format!("{}/{namespace}", address.url), &options);
        Ok(Arc::new(backend.map_err(|error| error.to_string())?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_three_failure_domains() {
        for (urls, endpoints, expected) in [
            ("", "", Ok(0)),
            ("s3://aaa, s3://bbb/,s3://ccc/log", "", Ok(3)),
            ("s3://log,s3://log,s3://log", "https://a,https://b,https://c", Ok(3)),
            ("s3://aaa,s3://bbb", "", Err("has 2 values")),
            ("s3://aaa,s3://bbb,s3://ccc", "https://a", Err("--log-store-endpoint has 1")),
            ("s3://aaa/1,s3://bbb,s3://aaa/2", "", Err("bucket aaa twice")),
            ("s3://a--az1--x-s3,s3://b--az1--x-s3,s3://c--az2--x-s3", "", Err("zone az1 twice")),
            ("s3://a--az1--x-s3,s3://b--az1--xa-s3,s3://c--az2--x-s3", "", Err("zone az1 twice")),
            ("aaa,bbb,ccc", "", Err("is not s3://")),
        ] {
            let [log_store, log_store_endpoint] =
                [urls, endpoints].map(|list| list.split(',').map(String::from).collect());
            match (LogStoreSettings { log_store, log_store_endpoint }.get_addresses(), expected) {
                (Ok(addresses), Ok(count)) => assert_eq!(addresses.len(), count),
                (Err(error), Err(text)) => assert!(error.to_string().contains(text), "{error}"),
                (actual, _) => panic!("urls={urls} actual={actual:?}"),
            }
        }
    }
}
