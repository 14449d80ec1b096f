//! The `quota` of an entry in the token file.

use std::num::NonZeroU64;

use anyhow::{Context, anyhow, bail};
use serde_json::Value;
use wakedisk_api::{Quota, parse_size};

const QUOTA_SYNTAX: &str = r#"an object with any of "disks", "size", "iops" and "bandwidth""#;

/// The error does not quote `value`, which may have a misplaced token.
pub(super) fn parse_quota(value: &Value) -> anyhow::Result<Quota> {
    let fields = value.as_object().filter(|fields| !fields.is_empty());
    let mut quota = Quota::default();
    for (name, value) in fields.with_context(|| format!("its quota must be {QUOTA_SYNTAX}"))? {
        let parse_count = || value.as_u64().with_context(|| format!("`{name}` in its quota must be a whole number"));
        let parse_bytes = |suffix: &str| {
            let size = value.as_u64().or_else(|| parse_size(value.as_str()?.trim().trim_end_matches(suffix)).ok());
            size.with_context(|| format!(r#"`{name}` in its quota must be a number of bytes, or text such as "200G""#))
        };
        let require_positive =
            |rate| NonZeroU64::new(rate).ok_or_else(|| anyhow!("`{name}` in its quota must be above zero"));
        match name.as_str() {
            "disks" => quota.disks = Some(parse_count()?),
            "size" => quota.size = Some(parse_bytes(" ")?),
            "iops" => quota.iops = Some(require_positive(parse_count()?)?),
            "bandwidth" => quota.bandwidth = Some(require_positive(parse_bytes("/s")?)?),
            _ => bail!("its quota has an unknown field: expected {QUOTA_SYNTAX}"),
        }
    }
    Ok(quota)
}
