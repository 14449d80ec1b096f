//! The alert rules and the dashboard in `packaging/monitoring`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServerConfig};

use crate::fixture::*;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/monitoring");

fn read_file(name: &str) -> String {
    fs::read_to_string(Path::new(DIRECTORY).join(name)).unwrap()
}

fn list_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
}

#[test]
fn promtool_accepts_the_rules_and_every_query_of_the_dashboard() {
    read_stdout(Command::new("promtool").args(["check", "rules", "alerts.yml"]).current_dir(DIRECTORY));
    read_stdout(Command::new("promtool").args(["test", "rules", "alerts_test.yml"]).current_dir(DIRECTORY));
    let dashboard: Value = serde_json::from_str(&read_file("dashboard.json")).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array()).flatten();
    let build_rule = |(target, index): (&Value, usize)| {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        json!({"record": format!("query_{index}"), "expr": query})
    };
    let rules = Vec::from_iter(targets.zip(0..).map(build_rule));
    assert!(rules.len() > 20, "{rules:?}");
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, json!({"groups": [{"name": "dashboard", "rules": rules}]}).to_string()).unwrap();
    read_stdout(Command::new("promtool").args(["check", "rules"]).arg(file.path()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_metric_and_label_in_the_rules_and_the_dashboard_exists() {
    let args = vec!["--metrics-listen=127.0.0.1:0".to_owned()];
    let log_servers = LogServerConfig { count: 3, capacity_bytes: 64 << 20, args, ..LogServerConfig::default() };
    let source =
        Cluster::start(ClusterConfig { log_servers, has_key_store: true, ..ClusterConfig::new(BINARY) }).await.unwrap();
    let target_config = ClusterConfig { log_store_count: 3, ..ClusterConfig::new(BINARY) };
    let target = source.start_backup_target(target_config).await.unwrap();

    let server = crate::alerts::connect_metrics(&source.log_servers()[0], source.token());
    let mut text = String::new();
    for client in [source.get_host(0).client(), target.get_host(0).client(), &server] {
        text += &client.get_metrics().await.unwrap();
    }
    // A line of a sample has its name and its labels.
    let samples = Vec::from_iter(text.lines().filter(|line| !line.starts_with('#')));
    let exists = |metric: &str, label: &str| {
        samples.iter().any(|line| list_words(line).next() == Some(metric) && line.contains(label))
    };
    for (file_name, separator) in [("alerts.yml", "- alert:"), ("dashboard.json", "\n")] {
        let (text, mut metric_count) = (read_file(file_name), 0);
        for part in text.split(separator) {
            let metrics = BTreeSet::from_iter(list_words(part).filter(|word| word.starts_with("wakedisk_")));
            let labels = ["$labels.", "by (", "by (instance, "].iter().flat_map(|start| part.split(start).skip(1));
            let labels = labels.filter_map(|rest| list_words(rest).next()).filter(|label| *label != "instance");
            for label in labels.map(|label| format!("{label}=")).chain([String::new()]) {
                metrics.iter().for_each(|metric| assert!(exists(metric, &label), "{file_name}: {metric} {label}"));
            }
            metric_count += metrics.len();
        }
        assert!(metric_count > 20, "{file_name} has {metric_count} metrics");
    }
}
