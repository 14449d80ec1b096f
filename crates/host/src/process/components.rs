//! Builds the daemon and its dependencies from the settings.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use wakedisk_cache::{Cache, FileStorage, StoreVersion};
use wakedisk_engine::{NameCheck, StartKind};
use wakedisk_export::SharedFd;
use wakedisk_store::{S3Backend, SystemEnvironment};

use super::credentials::Credentials;
use super::handover::{Resources, SharedResources};
use crate::config::{DaemonConfig, DaemonDependencies};
use crate::daemon::Daemon;
use crate::export::crash_attribution::enable_crash_attribution;
use crate::export::socket_directory::SocketDirectory;
use crate::export::unix_sockets::UnixSockets;
use crate::runtime::GUEST_EXECUTOR;
use crate::settings::Settings;
use crate::settings::log_servers::create_server_connector;
use crate::settings::log_stores::create_connector;

/// The host starts after this long even if the cache device has not responded.
const CACHE_OPEN_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn start_daemon(
    settings: &Settings,
    listener: &TcpListener,
    credentials @ Credentials { tokens, authorities, .. }: &Credentials,
    inherited: Option<&Resources>,
) -> anyhow::Result<(Arc<Daemon>, SharedResources)> {
    let address = listener.local_addr()?;
    let (name, api_url) = (settings.get_host_name(address), settings.get_advertised_url(address)?);
    let store_options = settings.get_store_options();
    let backend = S3Backend::new(&settings.store, &store_options)?;
    let backend = Arc::new(backend.with_pack_storage_class(settings.engine.gc.get_pack_storage_class()));
    if let Some(resources) = inherited.filter(|_| store_options.has_credentials_file()) {
        backend.add_accepted_keys(&resources.accepted_keys);
    }
    let log_store_connector = Some(create_connector(backend.clone(), &settings.store, store_options.clone()));
    let log_server_connector = create_server_connector(credentials.clone());
    let mut engine = settings.to_engine_config(name, api_url, &log_server_connector)?;
    if !engine.log_servers.is_empty() && !settings.log_servers.no_busy_polling {
        GUEST_EXECUTOR.enable_polling();
    }
    let directory = match inherited {
        Some(resources) => SocketDirectory::inherit(&settings.socket_dir, &resources.directory_lock)?,
        None => SocketDirectory::open(&settings.socket_dir)?,
    };
    (engine.start_kind, engine.name_check) = match inherited {
        Some(resources) => (StartKind::Upgrade, NameCheck::UnlessNameOf(resources.cache_version.0.into())),
        None if directory.list_journals()?.is_empty() => (StartKind::WithoutGuests, NameCheck::Always),
        None => (StartKind::Restart, NameCheck::Never),
    };
    let key_store = settings
        .encryption
        .load_key_store(&backend, &settings.store, store_options, engine.has_waiting_guests())
        .await?;
    enable_crash_attribution(&directory.journals.get_path())?;
    let sockets = Arc::new(UnixSockets::new(directory, settings.mount_socket.clone()));
    if inherited.is_none() {
        sockets.remove_stale_mounts()?;
    }
    let cache_version =
        inherited.map(|resources| resources.cache_version).map(|(log_id, nonce)| StoreVersion { log_id, nonce });
    let cache_storage =
        Arc::new(FileStorage::new(&settings.cache_dir, settings.cache_size).with_inherited_version(cache_version));
    let cache = Arc::new(open_cache(settings, cache_storage.clone(), engine.has_waiting_guests()).await?);
    let shared = SharedResources {
        sockets: sockets.clone(),
        api_listener: SharedFd::new(listener.try_clone()?),
        api_address: settings.listen.clone(),
        cache: cache.clone(),
        cache_storage,
        backend: backend.clone(),
    };

    let config = DaemonConfig {
        journal_size: settings.limits.get_journal_size(engine.memory_limit),
        engine,
        store_name: settings.describe_store(),
        api_timeout: settings.api_timeout,
        tls_ca: authorities.clone(),
        is_cleartext_allowed: settings.api.allow_cleartext_tokens,
        max_awake_disks: settings.limits.max_awake_disks,
        default_limits: settings.limits.get_default_limits(),
        backup: settings.backup.to_config(settings.api.allow_cleartext_tokens)?,
    };
    let environment = Arc::new(SystemEnvironment::with_limits(
        config.engine.memory_limit,
        wakedisk_export::get_unreserved_descriptor_count,
    ));
    let dependencies = DaemonDependencies {
        key_store,
        backend,
        log_store_connector,
        log_server_connector: Some(log_server_connector),
        cache,
        environment,
        sockets,
        transport: None,
    };
    Ok((Daemon::start(config, &tokens.get_host_token(), dependencies).await?, shared))
}

async fn open_cache(settings: &Settings, storage: Arc<FileStorage>, has_waiting_guests: bool) -> anyhow::Result<Cache> {
    let cache = Cache::with_storage(storage.clone(), settings.cache_size).with_store_name(settings.describe_store());
    match tokio::time::timeout(CACHE_OPEN_TIMEOUT, tokio::task::spawn_blocking(move || storage.open_directory())).await
    {
        Ok(Ok(Err(error))) if has_waiting_guests => {
            tracing::error!(%error, "nothing is cached until --cache-dir can be opened")
        }
        Ok(result) => result??,
        Err(_) => tracing::warn!(timeout = ?CACHE_OPEN_TIMEOUT, "--cache-dir does not respond, and is bypassed"),
    }
    Ok(cache)
}
