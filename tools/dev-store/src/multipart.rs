//! Unfinished multipart uploads, which are held in memory.

use std::collections::HashMap;

use bytes::Bytes;
use hyper::StatusCode;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::Deserialize;

use crate::checksum::matches_etag;
use crate::error::S3Error;
use crate::request::{S3Request, check_object_size, parse_xml};

const MAX_PART_NUMBER: u32 = 10_000;

#[derive(Clone)]
struct Upload {
    headers: Vec<(String, String)>,
    /// The ETag and body of each part, by part number.
    parts: HashMap<u32, (String, Bytes)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CompleteDocument {
    part: Vec<CompletedPart>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CompletedPart {
    part_number: u32,
    e_tag: String,
}

/// Uploads by bucket, key and upload id.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<HashMap<[String; 3], Upload>>);

impl Uploads {
    /// Returns the upload id.
    pub fn create_upload(&self, request: &S3Request, headers: Vec<(String, String)>) -> String {
        let id = format!("{:032x}", rand::random::<u128>());
        self.0.lock().insert(get_upload_key(request, Some(&id)), Upload { headers, parts: HashMap::new() });
        id
    }

    pub fn add_part(&self, request: &S3Request, etag: String) -> Result<(), S3Error> {
        let text = request.get_parameter("partNumber").unwrap_or_default();
        let number = text.parse().ok().filter(|number| (1..=MAX_PART_NUMBER).contains(number)).ok_or_else(|| {
            S3Error::bad_request(
                "InvalidArgument",
                format!("partNumber {text:?} is not between 1 and {MAX_PART_NUMBER}"),
            )
        })?;
        self.get_upload(request)?.parts.insert(number, (etag, request.body.clone()));
        Ok(())
    }

    /// Returns the object's headers and the concatenation of the parts that `request` lists.
    pub fn concatenate_parts(&self, request: &S3Request) -> Result<(Vec<(String, String)>, Bytes), S3Error> {
        let listed = parse_xml::<CompleteDocument>(&request.body)?.part;
        if !listed.is_sorted_by(|left, right| left.part_number < right.part_number) {
            return Err(S3Error::bad_request("InvalidPartOrder", "part numbers must ascend"));
        }
        let upload = self.get_upload(request)?.clone();
        let mut bodies = Vec::new();
        for CompletedPart { part_number, e_tag } in listed {
            let (_, body) =
                upload.parts.get(&part_number).filter(|(etag, _)| matches_etag(&e_tag, etag)).ok_or_else(|| {
                    S3Error::bad_request(
                        "InvalidPart",
                        format!("part {part_number} with ETag {e_tag} was not uploaded"),
                    )
                })?;
            bodies.push(&body[..]);
        }
        check_object_size(bodies.iter().map(|body| body.len()).sum())?;
        Ok((upload.headers, bodies.concat().into()))
    }

    pub fn remove_upload(&self, request: &S3Request) {
        self.0.lock().remove(&get_upload_key(request, request.get_parameter("uploadId")));
    }

    fn get_upload(&self, request: &S3Request) -> Result<MappedMutexGuard<'_, Upload>, S3Error> {
        let key = get_upload_key(request, request.get_parameter("uploadId"));
        MutexGuard::try_map(self.0.lock(), |uploads| uploads.get_mut(&key)).map_err(|_| {
            S3Error::new(StatusCode::NOT_FOUND, "NoSuchUpload", format!("upload {:?} does not exist", key[2]))
        })
    }
}

fn get_upload_key(request: &S3Request, upload_id: Option<&str>) -> [String; 3] {
    [&request.bucket, request.get_key(), upload_id.unwrap_or_default()].map(str::to_owned)
}
