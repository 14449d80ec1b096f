//! `wakedisk log-server` alone: its credentials, its data directory, its metrics and its signals.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use wakedisk_log_protocol::{Batch, LogServerClient, LogServerError, Request, StreamId};
use wakedisk_log_server::client::{ClientCredentials, create_connector};

use crate::access_control::format_token_file;
use crate::configuration::start_host;
use crate::fixture::*;

const STREAM: StreamId = StreamId { bucket_id: 1, log_id: 2, group_number: 3 };

struct Token(&'static str);

impl ClientCredentials for Token {
    fn get_token(&self) -> String {
        self.0.to_owned()
    }

    fn get_authorities(&self) -> Option<Arc<tokio_rustls::rustls::RootCertStore>> {
        None
    }

    fn allows_cleartext_tokens(&self) -> bool {
        false
    }
}

fn connect(url: &str, token: &'static str) -> Arc<dyn LogServerClient> {
    create_connector(tokio::spawn, Token(token))(url).unwrap()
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
    let metrics_address = log.split("address=").nth(1).unwrap().split_whitespace().next().unwrap();
    let http_client = reqwest::Client::builder().no_proxy().build().unwrap();
    let get_metrics = |token| http_client.get(format!("http://{metrics_address}/metrics")).bearer_auth(token).send();
    assert_eq!(get_metrics("old-secret").await.unwrap().status(), 401);
    assert_eq!(get_metrics("disk-secret").await.unwrap().status(), 403);
    let metrics = get_metrics("metrics-secret").await.unwrap().text().await.unwrap();
    assert!(metrics.contains("wakedisk_log_server_open_streams 1\n"), "{metrics}");
    assert!(!log.contains("-secret"), "{log}");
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
