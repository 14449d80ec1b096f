//! Finds out which proofs a store gives, from an object with random content that no other server can know.

use bytes::Bytes;
use futures::future::{join, join_all};

use super::bucket::Bucket;
use super::responses::{ListQuery, Proofs};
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
    bucket.put_object(&keys[0], std::slice::from_ref(&body), &[], Proofs::NONE).await?;
    let read_object = async |proofs| Ok(bucket.get_object(&keys[0], None, proofs).await?.bytes == body);
    let read_range = async |proofs| Ok(bucket.get_object(&keys[0], Some(&(1..5)), proofs).await?.bytes == body[1..5]);
    let query = ListQuery { prefix: scratch_prefix.to_owned(), ..ListQuery::default() };
    let list_objects = async |proofs| bucket.list_objects(&query, proofs).await.map(|_| true);
    let read_absent_object = async |proofs| match bucket.get_object(&keys[1], None, proofs).await {
        Err(StoreError::NotFound) => Ok(true),
        result => result.map(|_| false),
    };
    let (range_result, list_result, nonce_result, request_id_result, absence_result) = futures::join!(
        detect_proof(read_range, Proofs { echoes_nonce: true, echoes_range_nonce: true, ..Proofs::NONE }),
        detect_proof(list_objects, Proofs { accepts_list_nonce: true, ..Proofs::NONE }),
        detect_proof(read_object, Proofs { echoes_nonce: true, ..Proofs::NONE }),
        detect_proof(read_object, Proofs { has_request_id: true, ..Proofs::NONE }),
        detect_proof(read_absent_object, Proofs { names_absent_key: true, ..Proofs::NONE }),
    );
    let delete_objects = async |proofs| bucket.delete_objects(&keys, proofs).await.map(|()| true);
    let delete_result = detect_proof(delete_objects, Proofs { names_deleted_keys: true, ..Proofs::NONE }).await;
    Ok(Proofs {
        echoes_nonce: nonce_result?,
        has_request_id: request_id_result?,
        names_absent_key: absence_result?,
        // A store that fails one of these kinds of request can still serve the others.
        echoes_range_nonce: range_result.unwrap_or(true),
        accepts_list_nonce: list_result.unwrap_or(true),
        names_deleted_keys: delete_result.unwrap_or(true),
    })
}
