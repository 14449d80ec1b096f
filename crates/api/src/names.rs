//! The names of all disks, without their descriptions.

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Client};

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NameQuery {
    /// Selects the names that start with this text.
    pub prefix: Option<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NameBatch {
    /// Those found since the previous line, in no particular order.
    pub names: Vec<String>,
}

impl Client {
    /// Returns the sorted names that start with `prefix`.
    pub async fn list_disk_names(&self, prefix: &str) -> Result<Vec<String>, ApiError> {
        let query = NameQuery { prefix: (!prefix.is_empty()).then(|| prefix.to_owned()) };
        let (request, mut names) = (self.build_request(Method::GET, "/v1/disk-names").query(&query), Vec::new());
        let last_batch = self.follow_lines(request, |batch: NameBatch| names.extend(batch.names)).await?;
        names.extend(last_batch.names);
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }
}
