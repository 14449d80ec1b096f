//! The checks that precede a start and an upgrade, and that `wakedisk config check` runs alone. They change nothing, and
//! send no request to the store.

use tokio::net::UnixStream;
use wakedisk_store::S3Backend;

use crate::auth::tokens::TokenTable;
use crate::export::socket_directory::has_journals;
use crate::process::credentials::Credentials;
use crate::process::handover::get_control_path;
use crate::settings::Settings;
use crate::settings::config_file::HostArgs;
use crate::settings::log_servers::create_server_connector;

/// Returns the credentials, and why the certificate is outside its validity period.
async fn check_settings(
    settings: &Settings,
    has_waiting_guests: bool,
) -> anyhow::Result<(Credentials, Option<anyhow::Error>)> {
    let address = settings.resolve_listen_address().await?;
    let result =
        Credentials::load(&settings.api, Some(&settings.get_advertised_url(address)?), has_waiting_guests).await?;
    settings.check_token_protection(address)?;
    S3Backend::new(&settings.store, &settings.get_store_options())?;
    settings.to_engine_config(String::new(), String::new(), &create_server_connector(result.0.clone()))?;
    if let Some(backup) =
        settings.backup.to_config(settings.api.allow_cleartext_tokens)?.filter(|_| !has_waiting_guests)
    {
        backup.source.check_files()?;
    }
    Ok(result)
}

/// A certificate outside its validity period fails only a replacement of a running host: a host that refused to start
/// would leave its suspended guests waiting, whereas a refused upgrade delays no guest. For the same reason, invalid
/// files fail no start while guests wait.
pub async fn load_credentials(settings: &Settings, is_replacement: bool) -> anyhow::Result<Credentials> {
    let has_predecessor =
        async || is_replacement && UnixStream::connect(get_control_path(&settings.socket_dir)).await.is_ok();
    let (credentials, validity_error) = match check_settings(settings, false).await {
        Err(_) if has_journals(&settings.socket_dir) && !has_predecessor().await => {
            check_settings(settings, true).await?
        }
        result => result?,
    };
    if let Some(error) = validity_error {
        if has_predecessor().await {
            return Err(error);
        }
        tracing::warn!("{error:#}");
    }
    Ok(credentials)
}

/// Fails if an upgrade with `args` and this process's environment would be refused. Returns the accepted tokens.
pub async fn check_config(args: &HostArgs) -> anyhow::Result<TokenTable> {
    let settings = args.load_settings()?;
    let (credentials, validity_error) = check_settings(&settings, false).await?;
    let options = settings.get_store_options();
    settings
        .encryption
        .load_key_store(&S3Backend::new(&settings.store, &options)?, &settings.store, options, false)
        .await?;
    validity_error.map_or(Ok(credentials.tokens.get_table()), Err)
}
