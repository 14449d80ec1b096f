//! The `AWS_*` variables that configure the S3 backend.

use std::collections::BTreeMap;
use std::path::PathBuf;

use object_store::aws::{AmazonS3Builder, AwsCredentialProvider};

use crate::credentials::CredentialsFile;

#[derive(Debug, thiserror::Error)]
pub enum S3ConfigError {
    #[error("store URL {url:?} is not s3://BUCKET/PREFIX: {reason}")]
    InvalidUrl { url: String, reason: String },
    #[error("endpoint {0:?} (AWS_ENDPOINT_URL) is not http://HOST[:PORT] or https://HOST[:PORT]")]
    InvalidEndpoint(String),
    #[error("endpoint {0:?} is not encrypted: set AWS_ALLOW_HTTP=true to use it")]
    HttpNotAllowed(String),
    #[error(
        "no object store credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
         AWS_SHARED_CREDENTIALS_FILE, or enable instance credentials"
    )]
    MissingCredentials,
    #[error("AWS_ACCESS_KEY_ID and AWS_SHARED_CREDENTIALS_FILE are both set: unset the one that is not to be used")]
    AmbiguousCredentials,
    #[error("{0} contains a control character or is not UTF-8")]
    InvalidVariable(String),
    #[error("cannot use {path:?} (AWS_SHARED_CREDENTIALS_FILE): {reason}")]
    InvalidCredentialsFile { path: PathBuf, reason: String },
    #[error("invalid object store configuration: {0}")]
    Invalid(String),
}

/// Has no `Debug` implementation, because it holds the secret access key.
#[derive(Clone)]
pub struct S3Options {
    /// The standard `AWS_*` variables, by name.
    pub variables: BTreeMap<String, String>,
    /// Without static credentials, use the web identity, container or instance metadata provider.
    pub use_instance_credentials: bool,
}

impl S3Options {
    /// Removes the byte order mark and surrounding whitespace that a value gets from the file that it was kept in.
    pub fn from_environment() -> Self {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| {
                Some((
                    name.into_string().ok()?,
                    value.to_string_lossy().trim_start_matches('\u{feff}').trim().to_owned(),
                ))
            })
            .filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty());
        Self { variables: variables.collect(), use_instance_credentials: false }
    }

    /// Static credentials for `endpoint`, which may be unencrypted. Ignores the environment.
    pub fn for_endpoint(endpoint: &str, access_key_id: &str, secret_access_key: &str) -> Self {
        let variables = [
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_ACCESS_KEY_ID", access_key_id),
            ("AWS_SECRET_ACCESS_KEY", secret_access_key),
            ("AWS_ALLOW_HTTP", "true"),
        ];
        let variables = variables.into_iter().map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        Self { variables, use_instance_credentials: false }
    }

    /// Returns `None` for the default endpoint of the region.
    pub fn get_endpoint(&self) -> Option<&str> {
        ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].into_iter().find_map(|name| self.get_variable(name))
    }

    pub fn has_credentials_file(&self) -> bool {
        self.get_credentials_file().is_some()
    }

    fn get_credentials_file(&self) -> Option<CredentialsFile> {
        let path = self.get_variable("AWS_SHARED_CREDENTIALS_FILE").filter(|_| !self.use_instance_credentials)?;
        Some(CredentialsFile {
            path: path.into(),
            profile: self.get_variable("AWS_PROFILE").unwrap_or("default").to_owned(),
        })
    }

    fn get_static_key_id(&self) -> Option<&str> {
        self.get_variable("AWS_SECRET_ACCESS_KEY").and(self.get_variable("AWS_ACCESS_KEY_ID"))
    }

    pub(crate) fn get_variable(&self, name: &str) -> Option<&str> {
        self.variables.get(name).map(String::as_str)
    }

    pub(crate) fn is_enabled(&self, name: &str) -> bool {
        self.get_variable(name).is_some_and(is_true)
    }

    pub(crate) fn configure_builder(
        &self,
        mut builder: AmazonS3Builder,
        provider: Option<AwsCredentialProvider>,
    ) -> Result<AmazonS3Builder, S3ConfigError> {
        for (name, value) in &self.variables {
            let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
            if value.contains(|character: char| character.is_control() || character == char::REPLACEMENT_CHARACTER) {
                return Err(S3ConfigError::InvalidVariable(name.clone()));
            }
            builder = builder.with_config(key, value);
        }
        let builder = match provider {
            Some(provider) => builder.with_credentials(provider),
            None => self.configure_credentials(builder)?,
        };
        self.validate_endpoint()?;
        Ok(builder)
    }

    fn configure_credentials(&self, builder: AmazonS3Builder) -> Result<AmazonS3Builder, S3ConfigError> {
        let Some(file) = self.get_credentials_file() else {
            let has_credentials = self.get_static_key_id().is_some() || self.use_instance_credentials;
            return if has_credentials { Ok(builder) } else { Err(S3ConfigError::MissingCredentials) };
        };
        if self.get_variable("AWS_ACCESS_KEY_ID").is_some() {
            return Err(S3ConfigError::AmbiguousCredentials);
        }
        let credential = file.read_credential()?;
        let provider = file.start_reloading(credential).map_err(|error| S3ConfigError::Invalid(error.to_string()))?;
        Ok(builder.with_credentials(provider))
    }

    fn validate_endpoint(&self) -> Result<(), S3ConfigError> {
        let Some(endpoint) = self.get_endpoint() else { return Ok(()) };
        match url::Url::parse(endpoint).as_ref().map(url::Url::scheme) {
            Ok("http") if !self.is_enabled("AWS_ALLOW_HTTP") => Err(S3ConfigError::HttpNotAllowed(endpoint.to_owned())),
            Ok("http" | "https") => Ok(()),
            _ => Err(S3ConfigError::InvalidEndpoint(endpoint.to_owned())),
        }
    }
}

pub(crate) fn is_true(value: &str) -> bool {
    matches!(value.to_ascii_lowercase().as_str(), "1" | "true" | "on" | "yes" | "y")
}
