//! Hosts that are configured as an operator would: by file and environment, with TLS and JSON logs.

use std::fs;
use std::path::Path;
use std::process::Command;

use wakedisk_api::{Client, ClientOptions, DiskState, ErrorKind, TOKEN_VARIABLE, WakeRequest};
use wakedisk_dev_cluster::Process;

use crate::fixture::{BINARY, DISK_SIZE, Fixture, StoreKind, TIMEOUT, assert_fails_with, read_stdout};

const EXAMPLE_CONFIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/host.toml");

/// Builds a command that starts a host on a free port, with its files in the cluster's subdirectory `name`.
pub fn build_host_command(fixture: &Fixture, name: &str) -> Command {
    let directory = fixture.cluster.directory().join(name);
    let mut command = Command::new(BINARY);
    fixture.cluster.store_access().configure_command(&mut command);
    command.arg("host").env(TOKEN_VARIABLE, fixture.cluster.token()).env("WAKEDISK_NAME", name);
    command.env("WAKEDISK_STORE", &fixture.cluster.store_access().url).env("WAKEDISK_LISTEN", "127.0.0.1:0");
    command.env("WAKEDISK_CACHE_DIR", directory.join("cache")).env("WAKEDISK_SOCKET_DIR", directory.join("sockets"));
    command
}

/// Returns the process and the URL that it printed.
pub async fn start_host(command: Command, log_path: &Path) -> (Process, String) {
    let process = Process::spawn("host", command, log_path).unwrap();
    let read_url = || {
        let log = fs::read_to_string(log_path).unwrap();
        log.split_inclusive('\n')
            .find_map(|line| Some(line.strip_prefix("listening on ")?.strip_suffix('\n')?.to_owned()))
    };
    process.wait_until_ready(|| async { read_url().is_some() }).await.unwrap();
    (process, read_url().unwrap())
}

#[tokio::test]
async fn flags_override_the_environment_which_overrides_the_file() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let (config_path, token_path) = (directory.join("host.toml"), directory.join("token"));
    fs::write(&token_path, crate::access_control::format_token_file(&[("token-from-file", "host")])).unwrap();
    let settings = format!("name = 'file'\ndisk-iops = 1\ndisk-bandwidth = '3M'\ntoken-file = {token_path:?}\n");
    fs::write(&config_path, fs::read_to_string(EXAMPLE_CONFIG).unwrap() + &settings).unwrap();
    let mut command = build_host_command(&fixture, "environment");
    command.env("WAKEDISK_CONFIG", &config_path).env("WAKEDISK_DISK_IOPS", "2").args(["--disk-iops", "3"]);
    let (_process, url) = start_host(command, &directory.join("host.log")).await;

    let client = Client::new(&url, "token-from-file").unwrap();
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    let attachment = client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    assert_eq!((attachment.host.as_str(), attachment.api_url), ("environment", url));
    let limits = client.get_disk_status("disk").await.unwrap().export.unwrap().limits;
    assert_eq!((limits.iops.unwrap().get(), limits.bandwidth.unwrap().get()), (3, 3 << 20));
}

#[tokio::test]
async fn hosts_serve_and_forward_over_tls() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let directory = fixture.cluster.directory();
    let write_certificate = |name: &str| {
        let pair = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let paths = ["crt", "key"].map(|extension| directory.join(name).with_extension(extension));
        fs::write(&paths[0], pair.cert.pem()).unwrap();
        fs::write(&paths[1], pair.signing_key.serialize_pem()).unwrap();
        paths
    };
    let [certificate, key] = write_certificate("cluster");
    let mut hosts = Vec::new();
    for name in ["first", "second"] {
        let mut command = build_host_command(&fixture, name);
        command.arg("--tls-cert").arg(&certificate).arg("--tls-key").arg(&key).arg("--tls-ca").arg(&certificate);
        hosts.push(start_host(command, &directory.join(name).with_extension("log")).await);
    }
    let (url, token) = (&hosts[0].1, fixture.cluster.token());
    let create_client = |tls_ca: &Path| {
        Client::with_options(url, token, &ClientOptions { tls_ca: Some(tls_ca.into()), ..Default::default() }).unwrap()
    };
    let client = create_client(&certificate);
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    let mut command = Command::new(BINARY);
    command
        .args(["wake", "disk", "--on", "second", "--api", url, "--tls-ca"])
        .arg(&certificate)
        .env(TOKEN_VARIABLE, token);
    assert!(read_stdout(&mut command).contains("second"));
    assert_eq!(client.sleep_disk("disk").await.unwrap().state, DiskState::Asleep);

    let error = create_client(&write_certificate("other")[0]).check_health().await.unwrap_err();
    assert!(error.kind == ErrorKind::HostUnreachable && error.message.contains("certificate"), "{error}");
    assert!(error.message.contains("tls-ca"), "{error}");
    let error = Client::new(&url.replace("https:", "http:"), token).unwrap().check_health().await.unwrap_err();
    assert!(error.message.contains("must start with https://"), "{error}");
}

#[tokio::test]
async fn json_log_has_no_secret_at_any_level() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let log_path = fixture.cluster.directory().join("host.log");
    let mut command = build_host_command(&fixture, "host");
    command.env("RUST_LOG", "trace").args(["--log-format", "json"]);
    let (process, url) = start_host(command, &log_path).await;
    let client = Client::new(&url, fixture.cluster.token()).unwrap();
    client.create_disk("disk", DISK_SIZE).await.unwrap();
    client.wake_disk("disk", &WakeRequest::default()).await.unwrap();
    Client::new(&url, "mistyped-token").unwrap().list_hosts().await.unwrap_err();
    assert!(process.terminate(TIMEOUT).await.unwrap().success());

    let log = fs::read_to_string(&log_path).unwrap();
    let lines = log.lines().filter(|line| !line.starts_with("listening on "));
    let events: Vec<serde_json::Value> = lines.map(|line| serde_json::from_str(line).expect(line)).collect();
    assert!(events.iter().any(|event| event["message"] == "disk is awake" && event["disk"] == "disk"));
    for secret in [fixture.cluster.token(), "mistyped-token", &fixture.cluster.store_access().secret_access_key] {
        assert!(!log.contains(secret), "the log contains {secret}");
    }
}

#[tokio::test]
async fn host_names_a_bad_setting_and_exits() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let used_address = fixture.get_host(0).client().api_url().replace("http://", "");
    let join_path = |name: &str| fixture.cluster.directory().join(name).to_str().unwrap().to_owned();
    let (absent_file, log_file) = (join_path("absent"), join_path("host-0/host.log"));
    let cases: [(&[&str], &str); 12] = [
        (&["--listen", "7070"], "HOST:PORT"),
        (&["--listen", &used_address], "in use"),
        (&["--socket-dir", &join_path("host-0/sockets")], "another wakedisk host"),
        (&["--socket-dir", &join_path(&"x".repeat(70))], "allows 69"),
        (&["--advertise-url", "ftp://host.invalid"], "scheme"),
        (&["--name", "auto"], "--name"),
        (&["--memory-limit", "4"], "1 MiB"),
        (&["--config", &absent_file], &absent_file),
        (&["--token-file", &absent_file], &absent_file),
        (&["--tls-cert", &log_file], "--tls-key"),
        (&["--tls-cert", &log_file, "--tls-key", &log_file], "--tls-cert"),
        (&["--tls-ca", &log_file], "no PEM certificate"),
    ];
    for (args, expected) in cases {
        assert_fails_with(build_host_command(&fixture, "host").args(args), expected);
    }
    assert_fails_with(build_host_command(&fixture, "host").env(TOKEN_VARIABLE, ""), TOKEN_VARIABLE);
    assert_fails_with(build_host_command(&fixture, "host").env(TOKEN_VARIABLE, "two words"), "without spaces");
}
