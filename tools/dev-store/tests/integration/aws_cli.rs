//! Needs `aws` on PATH.

use std::path::Path;

use rand::RngCore;
use serde_json::{Value, json};
use wakedisk_dev_store::SECRET_ACCESS_KEY;

use crate::Fixture;

/// Returns stdout, or stderr if the command fails. `arguments` are separated by spaces.
async fn run_aws(fixture: &Fixture, directory: &Path, arguments: &str) -> Result<String, String> {
    let output = tokio::process::Command::new("aws")
        .args(["--endpoint-url", &fixture.store.endpoint(), "--region", "us-east-1", "--output", "json"])
        .args(arguments.split(' '))
        .current_dir(directory)
        .envs([("AWS_ACCESS_KEY_ID", "cli"), ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)])
        .envs([("AWS_CONFIG_FILE", "/dev/null"), ("AWS_SHARED_CREDENTIALS_FILE", "/dev/null")])
        .envs([("AWS_EC2_METADATA_DISABLED", "true"), ("AWS_MAX_ATTEMPTS", "1")])
        .env_remove("AWS_PROFILE")
        .output()
        .await
        .expect("`aws` must be on PATH (Debian package awscli)");
    let decode = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(decode(output.stdout)) } else { Err(decode(output.stderr)) }
}

async fn check_aws_cli(shard_count: usize) {
    let fixture = Fixture::start(shard_count).await;
    let directory = tempfile::tempdir().unwrap();
    let run = async |arguments: &str| run_aws(&fixture, directory.path(), arguments).await;
    let query = async |arguments: &str| serde_json::from_str::<Value>(&run(arguments).await.unwrap()).unwrap();
    // The CLI uploads more than 8 MiB in parts.
    let files = [("a+b c%", 0), ("large", 20 << 20), ("one/x", 1), ("one/y", 2), ("two/é/z", 3)];
    for (name, size) in files {
        let path = directory.path().join("input").join(name);
        let mut content = vec![0; size];
        rand::rng().fill_bytes(&mut content);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }

    assert!(run("s3 ls s3://created").await.unwrap_err().contains("NoSuchBucket"));
    run("s3 mb s3://created").await.unwrap();
    assert_eq!(query("s3api list-buckets --query Buckets[].Name").await, json!(["created", "wakedisk"]));
    run("s3 cp --recursive --metadata owner=test input s3://created").await.unwrap();
    run("s3 sync s3://created output").await.unwrap();
    for (name, _) in files {
        let read_file = |root| std::fs::read(directory.path().join(root).join(name)).unwrap();
        assert!(read_file("input") == read_file("output"), "name={name}");
    }
    let head = query("s3api head-object --bucket created --key large --query [ContentLength,Metadata.owner]").await;
    assert_eq!(head, json!([20 << 20, "test"]));
    for command in ["list-objects", "list-objects-v2"] {
        let options = "--bucket created --delimiter / --page-size 1 --query [Contents[].Key,CommonPrefixes[].Prefix]";
        assert_eq!(query(&format!("s3api {command} {options}")).await, json!([["a+b c%", "large"], ["one/", "two/"]]));
    }

    let put_empty_object = "s3api put-object --bucket created --key empty --query ETag --content-md5";
    let etag = query(&format!("{put_empty_object} 1B2M2Y8AsgTpgAmY7PhCfg==")).await;
    assert_eq!(etag, "\"d41d8cd98f00b204e9800998ecf8427e\"");
    assert!(run(&format!("{put_empty_object} AAAAAAAAAAAAAAAAAAAAAA==")).await.unwrap_err().contains("BadDigest"));
    assert!(
        run("s3api put-object-acl --bucket created --key large --acl private")
            .await
            .unwrap_err()
            .contains("NotImplemented")
    );
    assert!(run("s3 ls s3://created --no-sign-request").await.unwrap_err().contains("AccessDenied"));

    run("s3 rm --recursive s3://created").await.unwrap();
    assert_eq!(fixture.control.get_counters().await.unwrap().object_count, 0);
}

#[tokio::test]
async fn works_against_one_store() {
    check_aws_cli(0).await;
}

#[tokio::test]
async fn works_through_a_router() {
    check_aws_cli(3).await;
}
