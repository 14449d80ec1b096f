//! Credentials from an AWS shared credentials file, which may change while the host runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use configparser::ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

use crate::S3ConfigError;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct CredentialsFile {
    pub path: PathBuf,
    pub profile: String,
}

impl CredentialsFile {
    /// No error quotes the file's content.
    pub fn read_credential(&self) -> Result<AwsCredential, S3ConfigError> {
        let create_error = |reason| S3ConfigError::InvalidCredentialsFile { path: self.path.clone(), reason };
        let text = std::fs::read_to_string(&self.path).map_err(|error| create_error(error.to_string()))?;
        let mut ini = Ini::new();
        // A secret can contain '#' and ';'.
        ini.set_inline_comment_symbols(Some(&[]));
        ini.read(text.trim_start_matches('\u{feff}').to_owned())
            .map_err(|_| create_error("it is not an INI file".to_owned()))?;
        let get_value = |name| ini.get(&self.profile, name).filter(|value| !value.is_empty());
        let require_value = |name| {
            get_value(name)
                .ok_or_else(|| create_error(format!("profile {:?} (AWS_PROFILE) has no {name}", self.profile)))
        };
        Ok(AwsCredential {
            key_id: require_value("aws_access_key_id")?,
            secret_key: require_value("aws_secret_access_key")?,
            token: get_value("aws_session_token"),
        })
    }

    /// Reloads the file on a thread of its own until the provider is dropped, so no request waits for the filesystem.
    pub fn start_reloading(self, credential: AwsCredential) -> std::io::Result<Arc<ReloadingProvider>> {
        let provider = Arc::new(ReloadingProvider(Mutex::new(Arc::new(credential))));
        let weak_provider = Arc::downgrade(&provider);
        std::thread::Builder::new().name("credentials".to_owned()).spawn(move || {
            let mut was_valid = true;
            loop {
                std::thread::sleep(RELOAD_INTERVAL);
                let Some(provider) = weak_provider.upgrade() else { return };
                let result = self.read_credential().map(Arc::new);
                match &result {
                    Ok(credential) => {
                        let previous = std::mem::replace(&mut *provider.0.lock(), credential.clone());
                        if previous != *credential {
                            tracing::info!("loaded new object store credentials");
                        }
                    }
                    Err(error) if was_valid => tracing::warn!(%error, "the previous credentials stay in use"),
                    Err(_) => {}
                }
                was_valid = result.is_ok();
            }
        })?;
        Ok(provider)
    }
}

#[derive(Debug)]
pub(crate) struct ReloadingProvider(Mutex<Arc<AwsCredential>>);

#[async_trait]
impl CredentialProvider for ReloadingProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(self.0.lock().clone())
    }
}
