//! Tokens, TLS files and variables, as editors and secret stores write them, and their rotation on running hosts.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use wakedisk_api::{Client, ClientOptions, ErrorKind, HostState, TOKEN_VARIABLE};
use wakedisk_block::BlockDevice;
use wakedisk_dev_cluster::Process;

use crate::access_control::format_token_file;
use crate::configuration::{build_host_command, start_host};
use crate::fixture::*;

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
    replace_file(&tokens, &format_token_file(&[("first", "host"), ("second", "host")]));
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
    replace_file(&tokens, &format_token_file(&[("third", "host")]));
    wait_until("the reload on both hosts", async || count_healthy_hosts("third").await == Ok(2)).await;
    assert_eq!(count_healthy_hosts("first").await, Err(ErrorKind::Unauthorized));

    replace_file(&tokens, &format_token_file(&[("fourth", "host"), ("third", "unknown-scope")]));
    wait_until("the report of the invalid file", async || process.read_log_tail().contains("entry 2")).await;
    count_healthy_hosts("third").await.unwrap();
    assert_eq!(count_healthy_hosts("fourth").await, Err(ErrorKind::Unauthorized));
}

/// Returns `wakedisk ARGS` with the environment of `template`, from [`build_host_command`].
pub fn build_sibling_command(template: &Command, binary: &Path, args: &[&str]) -> Command {
    let mut command = Command::new(binary);
    command.args(args).env_clear();
    command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command
}

/// A running host whose files are set by variables, so that each command that judges them has the same settings.
struct ConfiguredHost {
    template: Command,
    process: Process,
    url: String,
}

impl ConfiguredHost {
    /// `files` has pairs of a variable and a file in the cluster's directory.
    async fn start(fixture: &Fixture, files: &[(&str, &str)]) -> Self {
        let (directory, mut template) = (fixture.cluster.directory(), build_host_command(fixture, "host"));
        template.envs(files.iter().map(|(variable, name)| (variable, directory.join(name))));
        let command = build_sibling_command(&template, Path::new(BINARY), &["host"]);
        let (process, url) = start_host(command, &directory.join("host.log")).await;
        Self { template, process, url }
    }

    fn build_command(&self, args: &[&str]) -> Command {
        build_sibling_command(&self.template, Path::new(BINARY), args)
    }

    /// Asserts that a start, `config check` and an upgrade all fail with `expected`.
    fn assert_refused(&self, expected: &str) {
        for args in [&["host"][..], &["config", "check"], &["upgrade"]] {
            assert_fails_with(&mut self.build_command(args), expected);
        }
        assert!(!self.process.read_log_tail().contains("preparing a hand-over"));
    }

    /// Replaces the process by one that ends with the test.
    async fn replace_process(&self, fixture: &Fixture) -> Process {
        let log_path = fixture.cluster.directory().join("successor.log");
        let (successor, _) = start_host(self.build_command(&["host", "--replace"]), &log_path).await;
        assert!(self.process.wait_for_exit(TIMEOUT).await.unwrap().success());
        successor
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_reload_and_upgrade_refuse_every_proper_prefix_of_a_token_file() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let path = fixture.cluster.directory().join("tokens");
    replace_file(&path, &format_token_file(&[("old", "host")]));
    let host = ConfiguredHost::start(&fixture, &[("WAKEDISK_TOKEN_FILE", "tokens")]).await;
    let [old_client, new_client] = ["old", "new"].map(|token| Client::new(&host.url, token).unwrap());
    let text = r#"[{"name":"a","token":"new","scope":"host"},{"name":"b","token":"c","scope":"prefix=ab"}]"#;
    for length in 1..text.len() {
        fs::write(&path, &text[..length]).unwrap();
        host.assert_refused("the file is truncated");
        host.process.send_signal(rustix::process::Signal::HUP).unwrap();
        let suffix = format!(" at line 1 column {length}");
        wait_until("the refusal of the reload", async || {
            old_client.get_host().await.unwrap().error.is_some_and(|error| error.ends_with(&suffix))
        })
        .await;
    }
    fs::write(&path, text).unwrap();
    assert!(read_stdout(&mut host.build_command(&["config", "check"])).contains("prefix=ab"));
    wait_until("the reload", async || new_client.get_host().await.is_ok()).await;
    let _successor = host.replace_process(&fixture).await;
    new_client.get_host().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conversion_keeps_the_scopes_of_a_token_file_with_lines() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let path = fixture.cluster.directory().join("tokens");
    replace_file(&path, "tenant prefix=agent- # team A\nsecret");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    let (original, mut template) = (fs::read(&path).unwrap(), build_host_command(&fixture, "host"));
    template.env("WAKEDISK_TOKEN_FILE", &path);
    let build_command = |args: &[&str]| build_sibling_command(&template, Path::new(BINARY), args);
    for args in [&["host"][..], &["config", "check"]] {
        assert_fails_with(&mut build_command(args), "wakedisk config convert");
    }

    for expected in ["Converted", "needs no conversion"] {
        let output = read_stdout(build_command(&["config", "convert"]).arg(&path));
        assert!(output.contains(expected) && output.contains("agent-1") && !output.contains("secret"), "{output}");
    }
    assert_eq!(fs::read(path.with_extension("old")).unwrap(), original);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
    let host = ConfiguredHost::start(&fixture, &[("WAKEDISK_TOKEN_FILE", "tokens")]).await;
    let tenant = Client::new(&host.url, "tenant").unwrap();
    tenant.create_disk("agent-1", DISK_SIZE).await.unwrap();
    assert_eq!(tenant.create_disk("other", DISK_SIZE).await.unwrap_err().kind, ErrorKind::Forbidden);
}

fn build_authority_parameters(name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters
}

fn create_issuer() -> CertifiedIssuer<'static, KeyPair> {
    CertifiedIssuer::self_signed(build_authority_parameters("authority"), KeyPair::generate().unwrap()).unwrap()
}

/// Returns a certificate for `name`, its intermediate authority and its key. Each certificate has its range of years.
fn create_chain(root: &CertifiedIssuer<'_, KeyPair>, name: &str, years: [[i32; 2]; 2]) -> String {
    let mut parameters =
        [CertificateParams::new([name.to_owned()]).unwrap(), build_authority_parameters("intermediate")];
    for (parameters, [first_year, last_year]) in parameters.iter_mut().zip(years) {
        (parameters.not_before, parameters.not_after) =
            (date_time_ymd(first_year, 1, 1), date_time_ymd(last_year, 1, 1));
    }
    let ([leaf, intermediate], key) = (parameters, KeyPair::generate().unwrap());
    let intermediate = CertifiedIssuer::signed_by(intermediate, KeyPair::generate().unwrap(), root).unwrap();
    leaf.signed_by(&key, &intermediate).unwrap().pem() + &intermediate.pem() + &key.serialize_pem()
}

const TLS_FILES: [(&str, &str); 3] =
    [("WAKEDISK_TLS_CERT", "certificate"), ("WAKEDISK_TLS_KEY", "certificate"), ("WAKEDISK_TLS_CA", "authority")];

#[tokio::test]
async fn start_reload_and_upgrade_refuse_a_wrong_authority_inside_and_outside_the_validity_period() {
    const VALID: [i32; 2] = [2000, 4000];
    for years in [[VALID; 2], [[2000, 2001], VALID], [[3000, 4000], VALID], [[2000, 2002], [2000, 2001]]] {
        let fixture = Fixture::start(StoreKind::DevStore, 0).await;
        let (directory, issuer) = (fixture.cluster.directory(), create_issuer());
        replace_file(&directory.join("certificate"), &create_chain(&issuer, "127.0.0.1", years));
        replace_file(&directory.join("authority"), &issuer.pem());
        let host = ConfiguredHost::start(&fixture, &TLS_FILES).await;
        if years != [VALID; 2] {
            assert!(host.process.read_log_tail().contains("other hosts would refuse --tls-cert"));
            assert_fails_with(&mut host.build_command(&["upgrade"]), "verification time");
        }

        replace_file(&directory.join("authority"), &create_issuer().pem());
        wait_until("the refusal", async || host.process.read_log_tail().contains("does not chain to --tls-ca")).await;
        host.assert_refused("does not chain to --tls-ca");

        replace_file(&directory.join("authority"), &(create_issuer().pem() + &issuer.pem()));
        replace_file(&directory.join("certificate"), &create_chain(&issuer, "127.0.0.1", [VALID; 2]));
        host.replace_process(&fixture).await;
    }
}

#[tokio::test]
async fn start_and_upgrade_refuse_incomplete_tls_files() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, issuer) = (fixture.cluster.directory(), create_issuer());
    let create_valid_chain = |name| create_chain(&issuer, name, [[2000, 4000]; 2]);
    let (chain, bundle) = (create_valid_chain("127.0.0.1"), issuer.pem() + &create_issuer().pem());
    let write_files = |certificate: &str, authority: &str| {
        replace_file(&directory.join("certificate"), certificate);
        replace_file(&directory.join("authority"), authority);
    };
    write_files(&chain, &bundle);
    let host = ConfiguredHost::start(&fixture, &TLS_FILES).await;
    assert_fails_with(host.build_command(&["host"]).env_remove("WAKEDISK_TLS_CA"), "need --tls-ca");
    for (certificate, authority, expected) in [
        (&create_valid_chain("other.invalid")[..], &bundle[..], "not valid for name"),
        (&chain, &bundle[..bundle.len() - 40], "cannot use --tls-ca"),
        (&chain[..chain.find("-----BEGIN PRIVATE").unwrap()], &bundle, "cannot use --tls-key"),
    ] {
        write_files(certificate, authority);
        host.assert_refused(expected);
    }
}

#[tokio::test]
async fn host_without_authorities_trusts_no_peer() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, issuer) = (fixture.cluster.directory(), create_issuer());
    replace_file(&directory.join("certificate"), &create_chain(&issuer, "127.0.0.1", [[2000, 4000]; 2]));
    replace_file(&directory.join("authority"), &issuer.pem());
    let _tls_host = ConfiguredHost::start(&fixture, &TLS_FILES).await;
    let mut command = build_host_command(&fixture, "plain");
    command.env("SSL_CERT_FILE", directory.join("authority"));
    let (_process, url) = start_host(command, &directory.join("plain.log")).await;
    let listed = Client::new(&url, fixture.cluster.token()).unwrap().list_hosts().await.unwrap().remove(0);
    assert_eq!(listed.state, HostState::Incompatible);
    assert!(listed.error.unwrap().contains("no --tls-ca"));
}

#[tokio::test]
async fn static_key_beside_a_credentials_file_is_refused() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (path, secret) =
        (fixture.cluster.directory().join("credentials"), &fixture.cluster.store_access().secret_access_key);
    replace_file(&path, &format!("[default]\naws_access_key_id=rotated\naws_secret_access_key={secret}"));
    let mut template = build_host_command(&fixture, "host");
    template.env("AWS_SHARED_CREDENTIALS_FILE", &path);
    for args in [&["host"][..], &["config", "check"]] {
        assert_fails_with(&mut build_sibling_command(&template, Path::new(BINARY), args), "are both set");
    }
    template.env("AWS_ACCESS_KEY_ID", "");
    start_host(template, &path.with_extension("log")).await;
}

/// Forwards `client` to `store_address`, and denies the requests for heads that the key `restricted` has signed.
async fn forward_or_deny_requests(client: TcpStream, store_address: String) -> std::io::Result<()> {
    let (mut requests, mut responses) = client.into_split();
    let (mut store_responses, mut store_requests) = TcpStream::connect(store_address).await?.into_split();
    let mut buffer = vec![0; 1 << 16];
    let forward_until_denial = async {
        while let length @ 1.. = requests.read(&mut buffer).await? {
            let text = String::from_utf8_lossy(&buffer[..length]);
            if text.contains("/heads/") && text.contains("Credential=restricted/") {
                break;
            }
            store_requests.write_all(&buffer[..length]).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::select! {
        result = tokio::io::copy(&mut store_responses, &mut responses) => return result.map(drop),
        result = forward_until_denial => result?,
    }
    let body = "<Error><Code>AccessDenied</Code></Error>";
    let denial = format!("HTTP/1.1 403 Forbidden\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    responses.write_all(denial.as_bytes()).await?;
    tokio::io::copy(&mut requests, &mut tokio::io::sink()).await.map(drop)
}

#[tokio::test]
async fn successor_uses_the_previous_keys_for_requests_that_the_new_ones_may_not_make() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, access) = (fixture.cluster.directory(), fixture.cluster.store_access());
    let (proxy, mut template) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), build_host_command(&fixture, "host"));
    template.env("AWS_ENDPOINT_URL", format!("http://{}", proxy.local_addr().unwrap()));
    let store_address = access.endpoint.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            tokio::spawn(forward_or_deny_requests(client, store_address.clone()));
        }
    });
    let (path, secret) = (directory.join("credentials"), &access.secret_access_key);
    let write_key =
        |id: &str| replace_file(&path, &format!("[default]\naws_access_key_id={id}\naws_secret_access_key={secret}"));
    write_key("unrestricted");
    template.env("AWS_SHARED_CREDENTIALS_FILE", &path).env("AWS_ACCESS_KEY_ID", "");
    let command = build_sibling_command(&template, Path::new(BINARY), &["host"]);
    let (process, url) = start_host(command, &directory.join("host.log")).await;
    let host = ConfiguredHost { template, process, url };

    write_key("restricted");
    let successor = host.replace_process(&fixture).await;
    Client::new(&host.url, fixture.cluster.token()).unwrap().create_disk("disk", DISK_SIZE).await.unwrap();
    assert!(successor.read_log_tail().contains("the previous ones stay in use"), "{}", successor.read_log_tail());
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
    replace_file(&tokens, &format_token_file(&[("initial", "host")]));
    replace_certificate(&issuer, "127.0.0.1", [2000, 4000]);
    let mut command = build_host_command(&fixture, "host");
    command.arg("--tls-cert").arg(&certificate).arg("--tls-key").arg(&certificate).arg("--tls-ca").arg(&authority);
    command.arg("--token-file").arg(&tokens);
    let (_process, url) = start_host(command, &directory.join("host.log")).await;
    let options = ClientOptions { tls_ca: Some(authority.clone()), ..Default::default() };
    // Each client makes a new handshake. The token shows that an invalid certificate does not delay its rotation.
    let wait_for_error = async |token: &str, expected: Option<&str>| {
        replace_file(&tokens, &format_token_file(&[(token, "host")]));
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

#[tokio::test]
async fn forced_wake_keeps_a_running_holder_whose_certificate_is_refused() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, issuer) = (fixture.cluster.directory(), create_issuer());
    let start_tls_host = async |name: &str, issuer: &CertifiedIssuer<'_, KeyPair>| {
        let [certificate, authority] =
            ["certificate", "authority"].map(|kind| directory.join(format!("{name}.{kind}")));
        replace_file(&certificate, &create_chain(issuer, "127.0.0.1", [[2000, 4000]; 2]));
        replace_file(&authority, &issuer.pem());
        let mut command = build_host_command(&fixture, name);
        command.arg("--tls-cert").arg(&certificate).arg("--tls-key").arg(&certificate).arg("--tls-ca").arg(&authority);
        let (process, url) = start_host(command, &directory.join(format!("{name}.log"))).await;
        let options = ClientOptions { tls_ca: Some(authority), ..Default::default() };
        (process, Client::with_options(&url, fixture.cluster.token(), &options).unwrap())
    };
    let (_holder_process, holder) = start_tls_host("holder", &issuer).await;
    holder.create_disk("disk", DISK_SIZE).await.unwrap();
    let attachment = holder.wake_disk("disk", &Default::default()).await.unwrap();
    let device = wakedisk_nbd::Client::connect(&attachment.uri).await.unwrap();
    device.write(0, vec![1; 4096].into()).await.unwrap();
    let other_issuer = create_issuer();
    let (_waker_process, waker) = start_tls_host("waker", &other_issuer).await;
    let request = wakedisk_api::WakeRequest { force: true, ..Default::default() };
    assert_eq!(waker.wake_disk("disk", &request).await.unwrap_err().kind, ErrorKind::PeerRefused);
    device.flush().await.unwrap();
}
