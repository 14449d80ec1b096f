//! The alert rules in `packaging/monitoring`, on the metrics that processes report before and after real faults.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::Command;

use serde_json::json;
use wakedisk_api::Client;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServer, LogServerConfig};
use wakedisk_format::{BACKUP_SCHEDULE_KEY, decode_backup_object, encode_backup_object};
use wakedisk_store::{Backend, PutCondition};

use crate::fixture::*;

const RULES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/monitoring/alerts.yml");
/// The simulated minutes for which each earlier scrape stays current, and the last one.
const EARLIER_MINUTES: usize = 70;
const LAST_MINUTES: usize = 8;

/// The successive scrapes of each instance.
#[derive(Default)]
struct History(BTreeMap<&'static str, Vec<String>>);

impl History {
    async fn scrape_metrics(&mut self, instance: &'static str, client: &Client) {
        self.0.entry(instance).or_default().push(client.get_metrics().await.unwrap());
    }

    /// Checks which instances have `alert` firing at the end, and that none has just before its last scrape.
    fn assert_firing(&self, alert: &str, expected_instances: &[&str]) {
        let mut values = BTreeMap::<String, String>::new();
        for (instance, scrapes) in &self.0 {
            assert_eq!(scrapes.len(), 2, "instance={instance}");
            for (text, minutes) in scrapes.iter().zip([EARLIER_MINUTES, LAST_MINUTES]) {
                for (series, value) in
                    text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '))
                {
                    let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
                    let step = if name.ends_with("_uptime_seconds") { 60 } else { 0 };
                    let gap = || "_ ".repeat(if minutes == LAST_MINUTES { EARLIER_MINUTES } else { 0 });
                    *values.entry(format!("{name}{{instance=\"{instance}\",{labels}")).or_insert_with(gap) +=
                        &format!("{value}+{step}x{} ", minutes - 1);
                }
            }
        }
        let series =
            Vec::from_iter(values.iter().map(|(series, values)| json!({"series": series, "values": values.trim()})));
        let build_test = |end_minute: usize, instances: &[&str]| {
            let samples =
                instances.iter().map(|instance| json!({"labels": format!("{{instance=\"{instance}\"}}"), "value": 1}));
            json!({
                "expr": format!("group by (instance) (ALERTS{{alertname=\"{alert}\", alertstate=\"firing\"}})"),
                "eval_time": format!("{}m", end_minute - 1),
                "exp_samples": Vec::from_iter(samples),
            })
        };
        let tests = [build_test(EARLIER_MINUTES, &[]), build_test(EARLIER_MINUTES + LAST_MINUTES, expected_instances)];
        let group = json!({"interval": "1m", "input_series": series, "promql_expr_test": tests});
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, json!({"rule_files": [RULES_PATH], "tests": [group]}).to_string()).unwrap();
        read_stdout(Command::new("promtool").args(["test", "rules"]).arg(file.path()));
    }
}

async fn start_cluster() -> Fixture {
    let args = vec!["--metrics-listen=127.0.0.1:0".to_owned()];
    let log_servers = LogServerConfig { count: 3, capacity_bytes: 64 << 20, args, ..LogServerConfig::default() };
    let config = ClusterConfig { host_count: 1, log_servers, has_key_store: true, ..ClusterConfig::new(BINARY) };
    Fixture::from_cluster(Cluster::start(config).await.unwrap())
}

/// Returns a client for the metrics of the current process of `server`.
pub fn connect_metrics(server: &LogServer, token: &str) -> Client {
    let log = server.get_process().read_log_tail();
    let line = log.lines().rfind(|line| line.contains("metrics") && line.contains("address=")).unwrap();
    Client::new(line.split("address=").nth(1).unwrap().split_whitespace().next().unwrap(), token).unwrap()
}

async fn wait_for_log_line(process: &wakedisk_dev_cluster::Process, text: &str) {
    wait_until(text, async || process.read_log_tail().contains(text)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_master_key_file_and_token_file_of_a_log_server() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::default());
    let (token_path, token) = (directory.path().join("tokens"), ClusterConfig::new(BINARY).token);
    fs::File::options().write(true).create_new(true).mode(0o600).open(&token_path).unwrap();
    fs::write(&token_path, json!([{"name": "hosts", "token": token, "scope": "host"}]).to_string()).unwrap();
    let args = vec!["--metrics-listen=127.0.0.1:0".to_owned(), format!("--token-file={}", token_path.display())];
    let log_servers = LogServerConfig { count: 3, capacity_bytes: 64 << 20, args, ..LogServerConfig::default() };
    let config = ClusterConfig { token, log_servers, has_key_store: true, ..ClusterConfig::new(BINARY) };
    let cluster = Cluster::start(config).await.unwrap();
    let (host, server) = (cluster.get_host(0), connect_metrics(&cluster.log_servers()[0], cluster.token()));
    history.scrape_metrics("host", host.client()).await;
    history.scrape_metrics("server", &server).await;

    fs::write(cluster.get_master_key_path(), "").unwrap();
    fs::write(&token_path, "").unwrap();
    wait_for_log_line(&host.get_process(), "keeping the previous master keys").await;
    wait_until("the server's reload", async || {
        read_metric(&server, "log_server_credential_reload_failing").await > 0.0
    })
    .await;
    history.scrape_metrics("host", host.client()).await;
    history.scrape_metrics("server", &server).await;
    history.assert_firing("WakediskCredentialsNotReloaded", &["host", "server"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_of_a_log_server_whose_streams_are_deleted_before_a_scrape() {
    let (fixture, mut history) = (start_cluster().await, History::default());
    let (server, token) = (&fixture.cluster.log_servers()[0], fixture.cluster.token());
    let (guest, client) = (fixture.create_guest("disk", 0).await, connect_metrics(server, token));
    wait_until("batches on the server", async || {
        write_and_flush(&guest, 0, 4).await;
        read_metric(&client, "log_server_written_bytes_total").await > 200_000.0
    })
    .await;
    history.scrape_metrics("server", &client).await;
    let host = fixture.get_host(0);
    host.pause().unwrap();
    server.get_process().terminate(std::time::Duration::from_secs(60)).await.unwrap();
    let pool = fs::File::options().write(true).open(server.get_data_directory().join("segments")).unwrap();
    (2..16).for_each(|index| pool.write_all_at(&[0xff; 4096], (index << 22) + 8192).unwrap());
    server.restart().await.unwrap();
    host.resume().unwrap();
    let client = connect_metrics(server, token);
    let has_only_open_streams = async || {
        write_and_flush(&guest, 0, 1).await;
        read_metric(&client, "log_server_streams").await == read_metric(&client, "log_server_open_streams").await
    };
    wait_until("the deletion of the damaged stream", has_only_open_streams).await;
    history.scrape_metrics("server", &client).await;
    history.assert_firing("WakediskLogServerDamaged", &["server"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusal_after_a_process_that_has_refused_as_many_guests() {
    let (fixture, mut history) = (Fixture::start(StoreKind::DevStore, 1).await, History::default());
    let host = fixture.get_host(0);
    for name in ["first", "second"] {
        write_blocks(&fixture.create_guest(name, 0).await, 0, 1).await;
        host.kill();
        for path in host.list_journals() {
            fs::File::options().write(true).open(path).unwrap().write_all_at(&[0xff; 4096], 0).unwrap();
        }
        host.restart().await.unwrap();
        wait_until("the refusal", async || read_metric(host.client(), "refused_resumptions_total").await == 1.0).await;
        history.scrape_metrics("host", host.client()).await;
    }
    history.assert_firing("WakediskResumptionRefused", &["host"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_target_that_is_behind_beside_a_current_one() {
    let (mut clusters, mut history) = (Vec::new(), History::default());
    for instance in ["current", "behind"] {
        let source = Cluster::start(ClusterConfig::new(BINARY)).await.unwrap();
        let target = source.start_backup_target(ClusterConfig::new(BINARY)).await.unwrap();
        target.get_host(0).client().run_backup(drop).await.unwrap();
        history.scrape_metrics(instance, target.get_host(0).client()).await;
        clusters.push((source, target));
    }
    // The second target has lost its source, and its last pass began an hour earlier.
    let ((source, target), key) = (&clusters[1], BACKUP_SCHEDULE_KEY);
    let (host, store) = (target.get_host(0), target.store_access().connect().unwrap());
    source.get_hosts().iter().for_each(|host| host.kill());
    host.kill();
    let json = decode_backup_object(key, &store.get(key, None).await.unwrap().bytes).unwrap();
    let mut schedule: serde_json::Value = serde_json::from_slice(&json).unwrap();
    let started_at = &mut schedule["value"]["last_pass"]["started_at"];
    *started_at = json!(started_at.as_u64().unwrap() - 3600);
    store.put(key, vec![encode_backup_object(key, schedule.to_string().as_bytes())], PutCondition::None).await.unwrap();
    host.restart().await.unwrap();
    wait_until("the lag", async || read_metric(host.client(), "backup_lag_seconds").await >= 3600.0).await;
    history.scrape_metrics("behind", host.client()).await;
    history.scrape_metrics("current", clusters[0].1.get_host(0).client()).await;
    history.assert_firing("WakediskBackupBehind", &["behind"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outage_of_the_store_and_loss_of_a_log_server() {
    let (fixture, mut history) = (start_cluster().await, History::default());
    let host = fixture.get_host(0);
    let has_member_count = async |count| read_metric(host.client(), "log_server_members").await == count;
    wait_until("three members", async || has_member_count(3.0).await).await;
    let guest = fixture.create_guest("disk", 0).await;
    history.scrape_metrics("host", host.client()).await;
    fixture.cluster.log_servers()[0].get_process().kill();
    wait_until("two members", async || {
        write_and_flush(&guest, 0, 1).await;
        has_member_count(2.0).await
    })
    .await;
    fixture.get_store_process().kill();
    let is_failing = |line: &str| {
        line.starts_with("wakedisk_store_persistent_failure") && !line.ends_with(" 0") && !line.ends_with(" 0.0")
    };
    wait_until("the store's failure", async || host.client().get_metrics().await.unwrap().lines().any(is_failing))
        .await;
    history.scrape_metrics("host", host.client()).await;
    history.assert_firing("WakediskStoreFailing", &["host"]);
    history.assert_firing("WakediskLogServerMissing", &["host"]);
}
