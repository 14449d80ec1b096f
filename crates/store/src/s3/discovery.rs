//! Finds out which proofs a store gives, from an object with random content that no other server can know.

use bytes::Bytes;
use futures::future::{join, join_all};

use super::bucket::Bucket;
use super::responses::Proofs;
use crate::StoreError;

/// A proof is given up only if all of these responses lack it.
const ROUND_COUNT: usize = 2;
const REQUESTS_PER_ROUND: usize = 4;

/// Returns whether the store gives the proof that `demanded` has. `send_request` returns whether its result is correct.
async fn detect_proof<F: Future<Output = Result<bool, StoreError>>>(
    send_request: impl Fn(Proofs) -> F,
    demanded: Proofs,
) -> Result<bool, StoreError> {
    for _ in 0..ROUND_COUNT {
        let pairs = (0..REQUESTS_PER_ROUND).map(|_| join(send_request(demanded), send_request(Proofs::NONE)));
        let results = join_all(pairs).await;
        if results.iter().any(|(result, _)| *result == Ok(true)) {
            return Ok(true);
        }
        // The simultaneous requests that demand nothing must succeed, or an outage would pass for a missing proof.
        let (results, control_results): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let is_refused =
            |result: &Result<_, _>| matches!(result, Err(StoreError::Unproven(_) | StoreError::Rejected(_)));
        if !results.iter().any(is_refused) || control_results.iter().any(|result| *result != Ok(true)) {
            return Err(StoreError::Unavailable("requests for a scratch key failed".to_owned()));
        }
    }
    Ok(false)
}

/// Writes and deletes an object under `scratch_prefix`.
pub(super) async fn discover_proofs(bucket: &Bucket, scratch_prefix: &str) -> Result<Proofs, StoreError> {
    let keys = [format!("{scratch_prefix}0"), format!("{scratch_prefix}1")];
    let body = Bytes::from(format!("{:032x}", rand::random::<u128>()));
    bucket.put_object(&keys[0], std::slice::from_ref(&body), None, Proofs::NONE).await?;
    let read_object = async |proofs| Ok(bucket.get_object(&keys[0], None, proofs).await?.bytes == body);
    let read_absent_object = async |proofs| match bucket.get_object(&keys[1], None, proofs).await {
        Err(StoreError::NotFound) => Ok(true),
        result => result.map(|_| false),
    };
    let read_results = futures::try_join!(
        detect_proof(read_object, Proofs { echoes_nonce: true, ..Proofs::NONE }),
        detect_proof(read_object, Proofs { has_request_id: true, ..Proofs::NONE }),
        detect_proof(read_absent_object, Proofs { names_absent_key: true, ..Proofs::NONE }),
    );
    let delete_objects = async |proofs| bucket.delete_objects(&keys, proofs).await.map(|()| true);
    let delete_result = detect_proof(delete_objects, Proofs { names_deleted_keys: true, ..Proofs::NONE }).await;
    let (echoes_nonce, has_request_id, names_absent_key) = read_results?;
    // A store that fails deletes can still be read and written.
    Ok(Proofs { echoes_nonce, has_request_id, names_absent_key, names_deleted_keys: delete_result.unwrap_or(true) })
}
