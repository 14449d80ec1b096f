//! Verification of AWS Signature Version 4 in the Authorization header.
//!
//! The signature covers the `x-amz-content-sha256` header, which is not compared with the body. The date is not
//! compared with the clock.

use std::fmt::Write;

use aws_lc_rs::{digest, hmac};
use hyper::StatusCode;
use hyper::http::request::Parts;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::SECRET_ACCESS_KEY;
use crate::error::S3Error;
use crate::request::get_header;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
pub(crate) const RESERVED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Returns the access key id of a correctly signed request.
pub(crate) fn authenticate(parts: &Parts) -> Result<&str, S3Error> {
    let deny = || {
        let message =
            format!("the request needs {ALGORITHM} authorization, x-amz-date and x-amz-content-sha256 headers");
        S3Error::new(StatusCode::FORBIDDEN, "AccessDenied", message)
    };
    let fields = get_header(parts, "authorization").and_then(|value| value.strip_prefix(ALGORITHM)).ok_or_else(deny)?;
    let get_field = |prefix| fields.split(',').find_map(|field| field.trim().strip_prefix(prefix)).ok_or_else(deny);
    let (access_key_id, scope) = get_field("Credential=")?.split_once('/').ok_or_else(deny)?;
    let date = get_header(parts, "x-amz-date").ok_or_else(deny)?;
    let payload_hash = get_header(parts, "x-amz-content-sha256").ok_or_else(deny)?;

    let canonical_request = build_canonical_request(parts, get_field("SignedHeaders=")?, payload_hash);
    let request_hash = hex::encode(digest::digest(&digest::SHA256, canonical_request.as_bytes()));
    let string_to_sign = format!("{ALGORITHM}\n{date}\n{scope}\n{request_hash}");
    let initial_key = format!("AWS4{SECRET_ACCESS_KEY}").into_bytes();
    let signature = scope.split('/').chain([string_to_sign.as_str()]).fold(initial_key, |key, message| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), message.as_bytes()).as_ref().to_vec()
    });
    if hex::encode(signature) != get_field("Signature=")? {
        let message =
            format!("the signature for access key id {access_key_id:?} does not match: check the secret access key");
        return Err(S3Error::new(StatusCode::FORBIDDEN, "SignatureDoesNotMatch", message));
    }
    Ok(access_key_id)
}

fn build_canonical_request(parts: &Parts, signed_headers: &str, payload_hash: &str) -> String {
    let encode = |text: &str| utf8_percent_encode(text, RESERVED_CHARACTERS).to_string();
    let mut query: Vec<_> = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes())
        .map(|(name, value)| (encode(&name), encode(&value)))
        .collect();
    query.sort();
    let query: Vec<_> = query.iter().map(|(name, value)| format!("{name}={value}")).collect();

    let mut text = format!("{}\n{}\n{}\n", parts.method, parts.uri.path(), query.join("&"));
    for name in signed_headers.split(';') {
        let values = parts.headers.get_all(name).iter();
        let values: Vec<_> = values
            .map(|value| String::from_utf8_lossy(value.as_bytes()).split_whitespace().collect::<Vec<_>>().join(" "))
            .collect();
        let _ = writeln!(text, "{name}:{}", values.join(","));
    }
    let _ = write!(text, "\n{signed_headers}\n{payload_hash}");
    text
}
