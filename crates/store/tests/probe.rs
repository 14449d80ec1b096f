//! The start-up probe refuses a store that ignores a condition.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use wakedisk_store::{Backend, ETag, ListPage, Object, PutCondition, StoreError, SystemEnvironment, probe_store};

/// Both of the probe's conditions are false, so a correct store refuses both.
struct ProbedStore {
    honours_if_none_match: bool,
    honours_if_match: bool,
}

#[async_trait]
impl Backend for ProbedStore {
    async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<Object, StoreError> {
        Err(StoreError::NotFound)
    }

    async fn put(&self, _: &str, _: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        match condition {
            PutCondition::Absent if self.honours_if_none_match => Err(StoreError::PreconditionFailed),
            PutCondition::Matches(_) if self.honours_if_match => Err(StoreError::PreconditionFailed),
            _ => Ok(ETag("etag".to_owned())),
        }
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<ListPage, StoreError> {
        Ok(ListPage::default())
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        Ok(())
    }
}

#[tokio::test]
async fn names_the_header_that_the_store_ignores() {
    let environment = SystemEnvironment::new();
    let probe = async |honours_if_none_match, honours_if_match| {
        let store = ProbedStore { honours_if_none_match, honours_if_match };
        probe_store(&store, &environment).await.map_err(|error| error.to_string())
    };
    assert_eq!(probe(true, true).await, Ok(()));
    assert!(probe(false, true).await.unwrap_err().contains("ignores If-None-Match"));
    assert!(probe(true, false).await.unwrap_err().contains("ignores If-Match"));
}
