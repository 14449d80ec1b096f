//! Tokens, TLS files and variables, as editors and secret stores write them, and their rotation on running hosts.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};
use wakedisk_api::{Client, ClientOptions, ErrorKind, HostState, Protocol, TOKEN_VARIABLE, WakeRequest};
use wakedisk_dev_cluster::Process;

use crate::configuration::{build_host_command, start_host};
use crate::fixture::*;
use crate::restart::{DATA, connect_client, write_unflushed};

/// Replaces the file at `path` atomically, with a byte order mark and CRLF.
fn replace_file(path: &Path, text: &str) {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, format!("\u{feff}{text}\n").replace('\n', "\r\n")).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

#[tokio::test]
async fn running_hosts_use_new_tokens_and_certificates() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let [tokens, certificate, key] = ["tokens", "certificate", "key"].map(|name| directory.join(name));
    let replace_certificate = || {
        let pair = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        replace_file(&certificate, &pair.cert.pem());
        replace_file(&key, &pair.signing_key.serialize_pem());
    };
    replace_certificate();
    replace_file(&tokens, "first\nsecond");
    let mut hosts = Vec::new();
    for name in ["a", "b"] {
        let mut command = build_host_command(&fixture, name);
        command.arg("--tls-cert").arg(&certificate).arg("--tls-key").arg(&key).arg("--tls-ca").arg(&certificate);
        command.arg("--token-file").arg(&tokens);
        hosts.push(start_host(command, &directory.join(name).with_extension("log")).await);
    }
    let (process, url) = &hosts[0];
    let count_healthy_hosts = async |token: &str| {
        let options = ClientOptions { tls_ca: Some(certificate.clone()), ..Default::default() };
        let list = Client::with_options(url, token, &options).unwrap().list_hosts().await.map_err(|error| error.kind);
        list.map(|list| list.iter().filter(|host| host.state == HostState::Healthy).count())
    };
    wait_until("a probe with the second token", async || count_healthy_hosts("second").await == Ok(2)).await;

    replace_certificate();
    replace_file(&tokens, "third");
    wait_until("the reload on both hosts", async || count_healthy_hosts("third").await == Ok(2)).await;
    assert_eq!(count_healthy_hosts("first").await, Err(ErrorKind::Unauthorized));

    replace_file(&tokens, "fourth\nthird unknown-scope");
    wait_until("the report of the invalid file", async || process.read_log_tail().contains("line 2")).await;
    count_healthy_hosts("third").await.unwrap();
    assert_eq!(count_healthy_hosts("fourth").await, Err(ErrorKind::Unauthorized));

    fs::write(&tokens, "third\nfourth").unwrap();
    wait_until("the report of the truncated file", async || process.read_log_tail().contains("truncated")).await;
    assert_eq!(count_healthy_hosts("fourth").await, Err(ErrorKind::Unauthorized));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_keeps_its_guests_but_refuses_a_token_without_a_line_ending() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (path, token) = (fixture.cluster.directory().join("tokens"), fixture.cluster.token());
    replace_file(&path, token);
    fixture.cluster.add_host(&["--token-file", path.to_str().unwrap()]).await.unwrap();
    fixture.cluster.add_host(&[]).await.unwrap();
    let (host, peer) = (fixture.get_host(0), fixture.get_host(1));
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    host.client().create_disk("forced", DISK_SIZE).await.unwrap();
    let forced_attachment = host.client().wake_disk("forced", &WakeRequest::default()).await.unwrap();
    let _forced_client = connect_client(&forced_attachment).await;

    fs::write(&path, format!("other\n{token}")).unwrap();
    let (predecessor, refused_successor) = (host.get_process(), host.spawn_successor(&[]).unwrap());
    assert!(!refused_successor.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(refused_successor.read_log_tail().contains("cannot use --token-file"));
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
    host.client().list_all_disks().await.unwrap();

    predecessor.terminate(TIMEOUT).await.unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    wait_until("the resumption", async || attachment.socket_path.exists() && forced_attachment.socket_path.exists())
        .await;
    let client = connect_client(&attachment).await;
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
    let error = host.client().list_all_disks().await.unwrap_err();
    assert!(error.kind == ErrorKind::Forbidden && error.message.contains("line ending"), "{error}");
    wait_until("the report of the truncated file", async || {
        successor.read_log_tail().contains("refusing the last token")
    })
    .await;

    // After this takeover, only the host's answer to a probe protects its other disk.
    fixture.wake_disk("forced", 1, true).await;
    peer.client().wake_disk(&attachment.disk, &WakeRequest::default()).await.unwrap_err();
    client.flush().await.unwrap();
    drop(client);

    successor.terminate(TIMEOUT).await.unwrap();
    let _process = host.spawn_successor(&[]).unwrap();
    wait_until("the resumption", async || attachment.socket_path.exists()).await;
    assert_eq!(connect_client(&attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
    assert_eq!(host.client().get_host().await.unwrap_err().kind, ErrorKind::Forbidden);
    replace_file(&path, token);
    wait_until("the reload", async || host.client().list_all_disks().await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_token_without_a_line_ending_works_after_a_start_an_upgrade_and_a_restart() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (path, token) = (fixture.cluster.directory().join("tokens"), fixture.cluster.token());
    fs::write(&path, token).unwrap();
    fixture.cluster.add_host(&["--token-file", path.to_str().unwrap()]).await.unwrap();
    let host = fixture.get_host(0);
    let (attachment, client) = write_unflushed(&fixture, Protocol::Nbd).await;
    let predecessor = host.get_process();

    fs::write(&path, &token[..token.len() - 1]).unwrap();
    let refused_successor = host.spawn_successor(&[]).unwrap();
    assert!(!refused_successor.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(refused_successor.read_log_tail().contains("may be truncated"));
    host.client().list_all_disks().await.unwrap();

    fs::write(&path, token).unwrap();
    let successor = host.spawn_successor(&[]).unwrap();
    assert!(predecessor.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert_eq!(client.read(0, DATA.len()).await.unwrap(), DATA);
    host.client().list_all_disks().await.unwrap();
    drop(client);

    successor.terminate(TIMEOUT).await.unwrap();
    let _process = host.spawn_successor(&[]).unwrap();
    wait_until("the resumption", async || attachment.socket_path.exists()).await;
    host.client().list_all_disks().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_host_loads_a_rotated_token_without_a_line_ending() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let path = directory.join("tokens");
    let start_named_host = async |name: &str| {
        let mut command = build_host_command(&fixture, name);
        command.arg("--token-file").arg(&path);
        start_host(command, &directory.join(name).with_extension("log")).await
    };
    fs::write(&path, "old-token").unwrap();
    let (_running_process, running_url) = start_named_host("running").await;
    fs::write(&path, "new-token").unwrap();
    let (_started_process, started_url) = start_named_host("started").await;
    for url in [running_url, started_url] {
        let client = Client::new(&url, "new-token").unwrap();
        wait_until("a probe with the new token", async || {
            let hosts = client.list_hosts().await.unwrap_or_default();
            hosts.iter().filter(|host| host.state == HostState::Healthy).count() == 2
        })
        .await;
        let error = Client::new(&url, "old-token").unwrap().get_host().await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unauthorized);
    }
}

fn create_issuer() -> CertifiedIssuer<'static, KeyPair> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "authority");
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

/// Returns the command of a host with `--replace` and the files `certificate` and `authority` of the cluster's directory.
fn build_tls_host_command(fixture: &Fixture) -> Command {
    let [certificate, authority] = ["certificate", "authority"].map(|name| fixture.cluster.directory().join(name));
    let mut command = build_host_command(fixture, "host");
    command.arg("--tls-cert").arg(&certificate).arg("--tls-key").arg(&certificate).arg("--tls-ca").arg(&authority);
    command.arg("--replace");
    command
}

/// Writes the file `certificate`, with its key.
fn write_certificate(directory: &Path, issuer: &CertifiedIssuer<'_, KeyPair>, not_before: SystemTime) {
    let (mut parameters, key) =
        (CertificateParams::new(["127.0.0.1".to_owned()]).unwrap(), KeyPair::generate().unwrap());
    parameters.not_before = not_before.into();
    let text = parameters.signed_by(&key, issuer).unwrap().pem() + &key.serialize_pem();
    replace_file(&directory.join("certificate"), &text);
}

#[tokio::test]
async fn upgrade_refuses_a_wrong_authority_after_a_start_before_the_validity_period() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, issuer) = (fixture.cluster.directory(), create_issuer());
    let authority = directory.join("authority");
    replace_file(&authority, &issuer.pem());
    // The expected results are the same if the start takes longer than this.
    write_certificate(directory, &issuer, SystemTime::now() + Duration::from_secs(5));
    let (predecessor, url) = start_host(build_tls_host_command(&fixture), &directory.join("host.log")).await;
    let options = ClientOptions { tls_ca: Some(authority.clone()), ..Default::default() };
    let client = Client::with_options(&url, fixture.cluster.token(), &options).unwrap();
    wait_until("the validity period", async || client.get_host().await.is_ok()).await;

    replace_file(&authority, &create_issuer().pem());
    let successor = Process::spawn("host", build_tls_host_command(&fixture), &directory.join("refused.log")).unwrap();
    assert!(!successor.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(successor.read_log_tail().contains("error: cannot replace the running host: other hosts would refuse"));

    replace_file(&authority, &issuer.pem());
    let _successor = start_host(build_tls_host_command(&fixture), &directory.join("successor.log")).await;
    assert!(predecessor.wait_for_exit(TIMEOUT).await.unwrap().success());
}

#[tokio::test]
async fn host_refuses_a_wrong_authority_outside_the_validity_period() {
    for [first_year, last_year] in [[2000, 2001], [3000, 4000]] {
        let fixture = Fixture::start(StoreKind::DevStore, 0).await;
        let (directory, issuer) = (fixture.cluster.directory(), create_issuer());
        let (mut parameters, key) =
            (CertificateParams::new(["127.0.0.1".to_owned()]).unwrap(), KeyPair::generate().unwrap());
        (parameters.not_before, parameters.not_after) =
            (date_time_ymd(first_year, 1, 1), date_time_ymd(last_year, 1, 1));
        let text = parameters.signed_by(&key, &issuer).unwrap().pem() + &key.serialize_pem();
        replace_file(&directory.join("certificate"), &text);
        replace_file(&directory.join("authority"), &issuer.pem());
        let (predecessor, _) = start_host(build_tls_host_command(&fixture), &directory.join("host.log")).await;

        replace_file(&directory.join("authority"), &create_issuer().pem());
        wait_until("the refusal", async || predecessor.read_log_tail().contains("keeping the previous TLS files"))
            .await;
        let successor =
            Process::spawn("host", build_tls_host_command(&fixture), &directory.join("refused.log")).unwrap();
        assert!(!successor.wait_for_exit(TIMEOUT).await.unwrap().success());
        assert!(successor.read_log_tail().contains("error: cannot replace the running host: other hosts would refuse"));

        replace_file(&directory.join("authority"), &issuer.pem());
        let _successor = start_host(build_tls_host_command(&fixture), &directory.join("successor.log")).await;
        assert!(predecessor.wait_for_exit(TIMEOUT).await.unwrap().success());
    }
}

#[tokio::test]
async fn upgrade_that_turns_tls_on_needs_the_authority_of_its_own_certificate() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, own_issuer, peer_issuer) = (fixture.cluster.directory(), create_issuer(), create_issuer());
    let (predecessor, url) = start_host(build_host_command(&fixture, "host"), &directory.join("host.log")).await;
    write_certificate(directory, &own_issuer, SystemTime::UNIX_EPOCH);
    replace_file(&directory.join("authority"), &peer_issuer.pem());
    let successor = Process::spawn("host", build_tls_host_command(&fixture), &directory.join("refused.log")).unwrap();
    assert!(!successor.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(successor.read_log_tail().contains("needs the authority of this host's --tls-cert"));
    Client::new(&url, fixture.cluster.token()).unwrap().get_host().await.unwrap();

    replace_file(&directory.join("authority"), &(peer_issuer.pem() + &own_issuer.pem()));
    let _successor = start_host(build_tls_host_command(&fixture), &directory.join("successor.log")).await;
    assert!(predecessor.wait_for_exit(TIMEOUT).await.unwrap().success());
}

#[tokio::test]
async fn certificate_that_clients_would_refuse_is_not_loaded() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let [tokens, certificate, authority] = ["tokens", "certificate", "authority"].map(|name| directory.join(name));
    let (issuer, other_issuer) = (create_issuer(), create_issuer());
    // One file has the certificate and its key, so that both change at once.
    let replace_certificate = |issuer: &CertifiedIssuer<'_, KeyPair>, name: &str, [first_year, last_year]: [i32; 2]| {
        let (mut parameters, key) = (CertificateParams::new([name.to_owned()]).unwrap(), KeyPair::generate().unwrap());
        (parameters.not_before, parameters.not_after) =
            (date_time_ymd(first_year, 1, 1), date_time_ymd(last_year, 1, 1));
        replace_file(&certificate, &(parameters.signed_by(&key, issuer).unwrap().pem() + &key.serialize_pem()));
    };
    replace_file(&authority, &issuer.pem());
    replace_file(&tokens, "initial");
    replace_certificate(&issuer, "127.0.0.1", [2000, 4000]);
    let mut command = build_host_command(&fixture, "host");
    command.arg("--tls-cert").arg(&certificate).arg("--tls-key").arg(&certificate).arg("--tls-ca").arg(&authority);
    command.arg("--token-file").arg(&tokens);
    let (_process, url) = start_host(command, &directory.join("host.log")).await;
    let options = ClientOptions { tls_ca: Some(authority.clone()), ..Default::default() };
    // Each client makes a new handshake. The token shows that an invalid certificate does not delay its rotation.
    let wait_for_error = async |token: &str, expected: Option<&str>| {
        replace_file(&tokens, token);
        let has_error = async || match Client::with_options(&url, token, &options).unwrap().get_host().await {
            Ok(host) => {
                expected.map_or(host.error.is_none(), |text| host.error.is_some_and(|error| error.contains(text)))
            }
            Err(error) if error.kind == ErrorKind::Unauthorized => false,
            Err(error) => panic!("token={token}: {error}"),
        };
        wait_until("the result of the reload", has_error).await;
    };
    for (index, (issuer, name, years, expected)) in [
        (&issuer, "127.0.0.1", [2000, 2001], Some("expired")),
        (&issuer, "127.0.0.1", [3000, 4000], Some("not valid yet")),
        (&issuer, "other.invalid", [2000, 4000], Some("not valid for name")),
        (&other_issuer, "127.0.0.1", [2000, 4000], Some("BadSignature")),
        (&issuer, "127.0.0.1", [2001, 4000], None),
    ]
    .into_iter()
    .enumerate()
    {
        replace_certificate(issuer, name, years);
        wait_for_error(&format!("token-{index}"), expected).await;
    }
}

/// `previous_binary` is of release 0.3.0, which does not tell its successor whether it uses the credentials file.
pub async fn check_credential_source_after_upgrade(fixture: &Fixture, previous_binary: &Path) {
    let (directory, control) = (fixture.cluster.directory(), fixture.get_store_control());
    let path = directory.join("credentials");
    let write_credentials = |key_id: &str| {
        let secret = &fixture.cluster.store_access().secret_access_key;
        replace_file(&path, &format!("[default]\naws_access_key_id={key_id}\naws_secret_access_key={secret}"));
    };
    let build_command = |binary: &Path, name: &str, static_key_id: &str| {
        let (template, mut command) = (build_host_command(fixture, name), Command::new(binary));
        command.args(template.get_args()).arg("--replace").env_clear();
        command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.env("AWS_ACCESS_KEY_ID", static_key_id).env("AWS_SHARED_CREDENTIALS_FILE", &path);
        command
    };
    let count_requests =
        async |key_id: &str| control.get_counters().await.unwrap().sum_rows(|row| row.client == key_id).request_count;
    let get_log_path = |name: &str, index: usize| directory.join(format!("{name}-{index}.log"));
    let start_process = async |binary: &Path, name: &str, index: usize, static_key_id: &str| {
        start_host(build_command(binary, name, static_key_id), &get_log_path(name, index)).await
    };
    let current_binary = Path::new(BINARY);

    // The second process inherits the control socket, so the peer of a connection to it is the first one.
    write_credentials("first");
    let (creator, _) = start_process(previous_binary, "user", 0, "first").await;
    let (predecessor, _) = start_process(previous_binary, "user", 1, "first").await;
    creator.wait_for_exit(TIMEOUT).await.unwrap();
    fs::write(&path, "").unwrap();
    let command = build_command(current_binary, "user", "first");
    let refused_successor = Process::spawn("host", command, &get_log_path("user", 2)).unwrap();
    assert!(!refused_successor.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(refused_successor.read_log_tail().contains("error: cannot use"), "{}", refused_successor.read_log_tail());

    write_credentials("second");
    let (successor, url) = start_process(current_binary, "user", 3, "first").await;
    assert!(predecessor.wait_for_exit(TIMEOUT).await.unwrap().success());
    write_credentials("third");
    let client = Client::new(&url, fixture.cluster.token()).unwrap();
    wait_until("a request with the rotated key", async || {
        client.list_all_disks().await.is_ok() && count_requests("third").await > 0
    })
    .await;
    successor.terminate(TIMEOUT).await.unwrap();

    // The predecessor ignores the file, or the successor has another static key.
    for (name, file_key_id, static_key_id) in [("ignoring", "other", "first"), ("overriding", "first", "new-static")] {
        write_credentials(file_key_id);
        let (predecessor, _) = start_process(previous_binary, name, 0, "first").await;
        fs::write(&path, "").unwrap();
        let (successor, _) = start_process(current_binary, name, 1, static_key_id).await;
        assert!(predecessor.wait_for_exit(TIMEOUT).await.unwrap().success());
        successor.terminate(TIMEOUT).await.unwrap();
        assert!(fs::read_to_string(get_log_path(name, 1)).unwrap().contains("has no aws_access_key_id"));
    }
}

#[tokio::test]
async fn variables_may_have_a_byte_order_mark_and_a_line_ending() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let mut plain_command = build_host_command(&fixture, "host");
    plain_command.envs([("WAKEDISK_LOG_FORMAT", "json"), ("WAKEDISK_NO_LEASE", "true"), ("WAKEDISK_GC_RATE", "9")]);
    let mut command = build_host_command(&fixture, "host");
    for (name, value) in plain_command.get_envs().filter(|(name, _)| name.to_str().unwrap().starts_with("WAKEDISK_")) {
        command.env(name, format!("\u{feff}{}\r\n", value.unwrap().display()));
    }
    let (_process, url) = start_host(command, &fixture.cluster.directory().join("host.log")).await;
    assert_eq!(Client::new(&url, fixture.cluster.token()).unwrap().get_host().await.unwrap().name, "host");
    assert!(fixture.cluster.directory().join("host/sockets").is_dir());

    for name in ["WAKEDISK_CACHE_SIZE", "WAKEDISK_NO_LEASE", "WAKEDISK_LOG_FORMAT", TOKEN_VARIABLE] {
        assert_fails_with(build_host_command(&fixture, "other").env(name, "not valid"), name);
    }
}
