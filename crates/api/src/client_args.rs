//! How a command finds the API and its token.

use std::env::VarError;
use std::path::PathBuf;
use std::time::Duration;

use crate::{ApiError, Client, ClientOptions, DevFile, ErrorKind, parse_api_url};

/// The environment variable that holds the bearer token. There is no flag, since other users can read command lines.
pub const TOKEN_VARIABLE: &str = "WAKEDISK_TOKEN";

/// Returns `text` without surrounding whitespace, line endings and byte order marks.
pub fn trim_setting(text: &str) -> &str {
    text.trim_matches(|character: char| character.is_whitespace() || character == '\u{feff}')
}

/// Returns the value of [`TOKEN_VARIABLE`] without surrounding whitespace, or `None` if it is unset or empty.
pub fn read_token_variable() -> Result<Option<String>, ApiError> {
    match std::env::var(TOKEN_VARIABLE) {
        Ok(token) => Ok(Some(trim_setting(&token).to_owned()).filter(|token| !token.is_empty())),
        Err(VarError::NotPresent) => Ok(None),
        Err(VarError::NotUnicode(_)) => Err(ApiError::invalid_argument(format!("{TOKEN_VARIABLE} is not UTF-8"))),
    }
}

#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "Connection (the token is read from WAKEDISK_TOKEN)")]
pub struct ClientArgs {
    /// API URL of any host [default: the first host of a running `wakedisk dev`]
    #[arg(long, env = "WAKEDISK_API", value_name = "URL", global = true)]
    pub api: Option<String>,
    /// PEM certificates to trust for https, instead of the system's
    #[arg(long, env = "WAKEDISK_TLS_CA", value_name = "FILE", global = true)]
    pub tls_ca: Option<PathBuf>,
    /// How long to wait for one response [default: 90s, and 160s for accept-checkpoint and abandon-log]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, global = true)]
    pub timeout: Option<Duration>,
}

impl ClientArgs {
    /// Builds a client from the flags and the environment. The [`DevFile`] supplies what they leave out.
    pub fn create_client(&self) -> Result<Client, ApiError> {
        let api_url = self.api.clone().filter(|url| !url.is_empty());
        let (api_url, token) = match (api_url, read_token_variable()?) {
            (Some(api_url), Some(token)) => (api_url, token),
            (api_url, token) => complete_from_dev_file(api_url, token, load_dev_file()?)?,
        };
        let timeout = self.timeout.unwrap_or(ClientOptions::default().timeout);
        Client::with_options(
            &api_url,
            &token,
            &ClientOptions { tls_ca: self.tls_ca.clone(), timeout, ..ClientOptions::default() },
        )
    }
}

fn load_dev_file() -> Result<Option<DevFile>, ApiError> {
    let Ok(path) = DevFile::get_default_path() else { return Ok(None) };
    DevFile::load(&path).map_err(|error| ApiError::invalid_argument(format!("cannot read {}: {error}", path.display())))
}

fn complete_from_dev_file(
    api_url: Option<String>,
    token: Option<String>,
    dev_file: Option<DevFile>,
) -> Result<(String, String), ApiError> {
    let api_url = api_url.or_else(|| dev_file.as_ref()?.api_urls.first().cloned()).ok_or_else(|| {
        ApiError::invalid_argument(
            "no API URL: pass --api, set WAKEDISK_API, or start a local cluster with `wakedisk dev`",
        )
    })?;
    let parsed_url = parse_api_url(&api_url)?;
    let is_dev_host = |file: &DevFile| file.api_urls.iter().any(|url| parse_api_url(url).as_ref() == Ok(&parsed_url));
    let token = token.or_else(|| Some(dev_file.filter(is_dev_host)?.token)).ok_or_else(|| {
        ApiError::new(ErrorKind::Unauthorized, format!("no token for {parsed_url}: set {TOKEN_VARIABLE}"))
    })?;
    Ok((api_url, token))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dev_token_is_used_only_for_dev_hosts() {
        let complete = |api_url: Option<&str>| {
            let api_urls = vec!["http://first.invalid:1".into(), "http://second.invalid:2".into()];
            complete_from_dev_file(api_url.map(Into::into), None, Some(DevFile { api_urls, token: "secret".into() }))
        };
        assert_eq!(complete(None), Ok(("http://first.invalid:1".into(), "secret".into())));
        assert_eq!(complete(Some("second.invalid:2/")).unwrap().1, "secret");
        assert_eq!(complete(Some("http://other.invalid:2")).unwrap_err().kind, ErrorKind::Unauthorized);
    }
}
