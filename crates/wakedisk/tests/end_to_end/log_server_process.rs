//! `wakedisk log-server` alone: its credentials, its data directory, its metrics and its signals.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_log_protocol::{Batch, LogServerClient, LogServerError, Request, StreamId};
use wakedisk_log_server::client::{ClientCredentials, create_connector};

use crate::access_control::format_token_file;
use crate::configuration::start_host;
use crate::fixture::*;

const STREAM: StreamId = StreamId { bucket_id: 1, log_id: 2, group_number: 3 };

#[derive(Clone)]
struct Token(Arc<Mutex<&'static str>>);

impl ClientCredentials for Token {
    fn get_token(&self) -> String {
        self.0.lock().to_owned()
    }

    fn get_authorities(&self) -> Option<Arc<tokio_rustls::rustls::RootCertStore>> {
        None
    }

    fn allows_cleartext_tokens(&self) -> bool {
        false
    }
}

fn connect(url: &str, token: &'static str) -> Arc<dyn LogServerClient> {
    connect_with_token(url, Token(Arc::new(token.into())))
}

fn connect_with_token(url: &str, token: Token) -> Arc<dyn LogServerClient> {
    create_connector(tokio::spawn, token)(url).unwrap()
}

async fn get_metrics(log_path: &Path, token: &str) -> reqwest::Response {
    let log = fs::read_to_string(log_path).unwrap();
    let address = log.split("address=").nth(1).unwrap().split_whitespace().next().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.get(format!("http://{address}/metrics")).bearer_auth(token).send().await.unwrap()
}

fn build_command(directory: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.env_clear().current_dir(directory).env("WAKEDISK_LISTEN", "127.0.0.1:0").env("WAKEDISK_CAPACITY", "64M");
    command.env("WAKEDISK_TOKEN", "host-secret").args(["log-server", "--data-dir", "data", "--zone", "a"]);
    command
}

#[tokio::test]
async fn batches_survive_a_kill_and_a_termination() {
    let directory = tempfile::tempdir().unwrap();
    let start_server =
        async |log_name| start_host(build_command(directory.path()), &directory.path().join(log_name)).await;
    let (mut process, url) = start_server("0.log").await;
    let client = connect(&url, "host-secret");
    let incarnation = client.open_stream(STREAM).await.unwrap().incarnation;
    process.pause().unwrap();
    let append =
        client.run_request(Request::Append { stream: STREAM, incarnation, batch: Batch::new(5, "index".into(), []) });
    process.resume().unwrap();
    append.await.unwrap();
    assert_fails_with(&mut build_command(directory.path()), "another log server uses it");
    process.kill();
    for log_name in ["1.log", "2.log"] {
        let url;
        (process, url) = start_server(log_name).await;
        let fenced = connect(&url, "host-secret").fence_stream(STREAM, 0).await.unwrap();
        assert_eq!((fenced.incarnation, fenced.is_continuous, fenced.is_damaged), (incarnation, false, false));
        assert_eq!((fenced.batches[0].number, &fenced.batches[0].index[..]), (5, &b"index"[..]));
        assert!(process.terminate(Duration::from_secs(60)).await.unwrap().success());
    }
}

#[tokio::test]
async fn only_current_tokens_of_the_right_scope_are_accepted() {
    let directory = tempfile::tempdir().unwrap();
    let [token_path, log_path] = ["tokens", "server.log"].map(|name| directory.path().join(name));
    let other_tokens = [("admin-secret", "admin"), ("metrics-secret", "metrics"), ("disk-secret", "prefix=a")];
    let write_tokens =
        |host_token| fs::write(&token_path, format_token_file(&[&[(host_token, "host")], &other_tokens[..]].concat()));
    write_tokens("old-secret").unwrap();
    let mut command = build_command(directory.path());
    command.args(["--token-file", "tokens", "--metrics-listen", "127.0.0.1:0"]);
    let (_process, url) = start_host(command, &log_path).await;
    assert!(matches!(connect(&url, "admin-secret").get_status().await, Err(LogServerError::Refused(_))));
    let old_client = connect(&url, "old-secret");
    old_client.open_stream(STREAM).await.unwrap();
    old_client.get_status().await.unwrap();
    write_tokens("new-secret").unwrap();
    wait_until("the end of the old token", async || old_client.get_status().await.is_err()).await;
    assert_eq!(connect(&url, "new-secret").get_status().await.unwrap().open_stream_count, 1);

    let log = fs::read_to_string(&log_path).unwrap();
    let get_metrics = |token| get_metrics(&log_path, token);
    assert_eq!(get_metrics("old-secret").await.status(), 401);
    assert_eq!(get_metrics("disk-secret").await.status(), 403);
    let metrics = get_metrics("metrics-secret").await.text().await.unwrap();
    assert!(metrics.contains("wakedisk_log_server_open_streams 1\n"), "{metrics}");
    assert!(!log.contains("-secret"), "{log}");
}

#[tokio::test]
async fn rotation_of_the_token_fails_no_request_and_a_failed_reload_is_a_metric() {
    let directory = tempfile::tempdir().unwrap();
    let [token_path, log_path] = ["tokens", "server.log"].map(|name| directory.path().join(name));
    let write_tokens = |tokens: &[&str]| {
        let tokens = Vec::from_iter(tokens.iter().map(|token| (*token, "host")));
        fs::write(&token_path, format_token_file(&tokens)).unwrap();
    };
    write_tokens(&["old-secret"]);
    let mut command = build_command(directory.path());
    command.args(["--token-file", "tokens", "--metrics-listen", "127.0.0.1:0"]);
    let (_process, url) = start_host(command, &log_path).await;
    let token = Token(Arc::new("old-secret".into()));
    let (client, unchanged_client) = (connect_with_token(&url, token.clone()), connect(&url, "old-secret"));
    let wait_for_metric = async |token, line: &str| {
        let has_line = async || {
            client.get_status().await.unwrap();
            unchanged_client.get_status().await.ok();
            get_metrics(&log_path, token).await.text().await.unwrap().contains(line)
        };
        wait_until(line, has_line).await;
    };
    wait_for_metric("old-secret", "credential_reload_failing 0").await;
    // A host that has the new token before the server does keeps its connection too.
    *token.0.lock() = "new-secret";
    wait_for_metric("old-secret", "error=\"refused\"").await;
    write_tokens(&["new-secret", "old-secret"]);
    wait_for_metric("new-secret", "credential_reload_failing 0").await;
    write_tokens(&[]);
    wait_for_metric("new-secret", "credential_reload_failing 1").await;
    write_tokens(&["new-secret"]);
    wait_for_metric("new-secret", "cause=\"token\"").await;
    wait_for_metric("new-secret", "credential_reload_failing 0").await;
}

#[test]
fn invalid_settings_are_refused_before_anything_is_allocated() {
    let directory = tempfile::tempdir().unwrap();
    for (variable, value, expected) in [
        ("WAKEDISK_LISTEN", "0.0.0.0:0", "--allow-cleartext-tokens"),
        ("WAKEDISK_LISTEN", "7500", "expected HOST:PORT"),
        ("WAKEDISK_CAPACITY", "1M", "from 64 MiB"),
        ("WAKEDISK_MAX_LOG_SIZE", "1M", "--max-log-size must be at least"),
        ("WAKEDISK_TOKEN", "", "token"),
    ] {
        assert_fails_with(build_command(directory.path()).env(variable, value), expected);
    }
    assert!(!directory.path().join("data").exists());
}

#[test]
fn refuses_a_data_directory_in_memory() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    // With this capacity, a server that accepts the directory exits too.
    let output = build_command(directory.path()).env("WAKEDISK_CAPACITY", "512G").output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("is kept in memory"), "error={error}");
}
