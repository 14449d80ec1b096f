//! `--pack-storage-class`.

use std::process::Command;

use wakedisk_store::Backend;

use crate::configuration::build_host_command;
use crate::fixture::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_packs_get_the_storage_class() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let host = fixture.cluster.add_host(&["--pack-storage-class=INTELLIGENT_TIERING"]).await.unwrap();
    write_and_flush(&fixture.create_guest("disk", 0).await, 0, 16).await;
    host.client().sleep_disk("disk").await.unwrap();
    let access = fixture.cluster.store_access();
    let (bucket, store_prefix) = access.url.trim_start_matches("s3://").split_once('/').unwrap();
    for (prefix, is_expected) in [("packs/", true), ("heads/", false)] {
        let key = access.connect().unwrap().list(prefix, None, 1).await.unwrap().objects.remove(0).key;
        let mut command = Command::new("aws");
        access.configure_command(&mut command);
        command.envs([("AWS_EC2_METADATA_DISABLED", "true"), ("AWS_CONFIG_FILE", "/dev/null")]);
        command.args(["--endpoint-url", &access.endpoint, "--region", "us-east-1", "s3api", "head-object"]);
        let output = read_stdout(command.args(["--bucket", bucket, "--key", &format!("{store_prefix}/{key}")]));
        assert_eq!(output.contains("INTELLIGENT_TIERING"), is_expected, "{key}: {output}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_refuses_an_archive_class_and_one_that_its_store_lacks() {
    let fixture = Fixture::start(StoreKind::Minio, 0).await;
    for (class, expected) in [("deep-archive", "intelligent-tiering"), ("standard-ia", "InvalidStorageClass")] {
        assert_fails_with(build_host_command(&fixture, "host").args(["--pack-storage-class", class]), expected);
    }
}
