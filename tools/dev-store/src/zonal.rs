//! Zonal buckets (S3 Express One Zone): their names and sessions.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use hyper::{Response, StatusCode};

use crate::error::S3Error;
use crate::request::S3Request;
use crate::response::XmlDocument;
use crate::{SECRET_ACCESS_KEY, signature};

pub(crate) const SESSION_DURATION: Duration = Duration::from_secs(300);
/// Every client is in the zone whose id ends with this.
const CLIENT_ZONE_SUFFIX: &str = "az1";

fn parse_zone(bucket: &str) -> Option<&str> {
    Some(bucket.strip_suffix("--x-s3")?.rsplit_once("--")?.1)
}

/// Whether `bucket` has the form `NAME--ZONE--x-s3`.
pub fn is_zonal_bucket(bucket: &str) -> bool {
    parse_zone(bucket).is_some()
}

pub(crate) fn is_cross_zone(bucket: &str) -> bool {
    parse_zone(bucket).is_some_and(|zone| !zone.ends_with(CLIENT_ZONE_SUFFIX))
}

/// The token names its bucket and expiration, so it is valid on every shard. The access key id stays the client's.
pub(crate) fn create_session(request: &S3Request, duration: Duration) -> Result<Response<Bytes>, S3Error> {
    let expiration = humantime::format_rfc3339_seconds(SystemTime::now() + duration);
    Ok(XmlDocument::new("CreateSessionResult")
        .open("Credentials")
        .add("SessionToken", format!("{}/{expiration}", request.bucket))
        .add("SecretAccessKey", SECRET_ACCESS_KEY)
        .add("AccessKeyId", signature::authenticate(&request.parts)?)
        .add("Expiration", expiration)
        .into_response())
}

/// Accepts a request without a session token, since its signature has been verified.
pub(crate) fn validate_session(token: Option<&str>, bucket: &str, now: SystemTime) -> Result<(), S3Error> {
    let Some(token) = token else { return Ok(()) };
    let fields = token.split_once('/').filter(|(token_bucket, _)| *token_bucket == bucket);
    match fields.and_then(|(_, expiration)| humantime::parse_rfc3339(expiration).ok()) {
        Some(expiration) if now < expiration => Ok(()),
        Some(_) => Err(S3Error::bad_request("ExpiredToken", format!("session token {token:?} has expired"))),
        None => {
            let message = format!("session token {token:?} is not valid for bucket {bucket:?}");
            Err(S3Error::new(StatusCode::FORBIDDEN, "AccessDenied", message))
        }
    }
}

#[test]
fn session_is_valid_for_its_bucket_until_its_expiration() {
    let expiration = humantime::parse_rfc3339("2030-01-01T00:05:00Z").unwrap();
    let get_status = |bucket, now| {
        let result = validate_session(Some("a--az1--x-s3/2030-01-01T00:05:00Z"), bucket, now);
        result.map_or_else(|error| error.into_response().status(), |()| StatusCode::OK)
    };
    assert_eq!(get_status("a--az1--x-s3", expiration - SESSION_DURATION), StatusCode::OK);
    assert_eq!(get_status("a--az2--x-s3", expiration - SESSION_DURATION), StatusCode::FORBIDDEN);
    assert_eq!(get_status("a--az1--x-s3", expiration), StatusCode::BAD_REQUEST);
}
