//! The zonal buckets of a cluster with `--log-stores`.

/// `dev-store` treats the first as being in its clients' zone.
pub const LOG_STORE_BUCKETS: [&str; 3] = ["log--use1-az1--x-s3", "log--use1-az2--x-s3", "log--use1-az3--x-s3"];

pub fn parse_log_store_count(text: &str) -> Result<usize, &'static str> {
    text.parse().ok().filter(|count| [0, LOG_STORE_BUCKETS.len()].contains(count)).ok_or("expected 0 or 3")
}
