//! Runs the `bash` blocks of `docs/guides.md`.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use wakedisk_api::TOKEN_VARIABLE;

use crate::fixture::*;
use crate::local_cluster::{build_command, read_json, start_dev};

/// Stands in for a downloaded image and an exported container.
const CREATE_INPUTS: &str = "qemu-img create -q -f qcow2 cloud.qcow2 1G
mkdir -p container/etc && echo sandbox >container/etc/hostname && tar --create --file rootfs.tar --directory container .
";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_of_the_guides_succeed() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (process, _) = start_dev(directory, "dev.log").await;
    let blocks = include_str!("../../../../docs/guides.md").split("```").filter_map(|text| text.strip_prefix("bash\n"));
    let script: String = std::iter::once(CREATE_INPUTS).chain(blocks).collect();
    let path = format!("{}:{}:/usr/sbin", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap());
    let mut command = Command::new("bash");
    command.args(["-euxo", "pipefail", "-c", &script]).current_dir(directory).env("PATH", path);
    read_stdout(command.env("WAKEDISK_DEV_FILE", "dev.json").env_remove("WAKEDISK_API").env_remove(TOKEN_VARIABLE));

    assert_eq!(fs::read_to_string(directory.join("recovered-hostname")).unwrap(), "sandbox\n");
    assert_eq!(read_json(&mut build_command(directory, "status agent-1"))["host"], "host-1");
    assert_eq!(read_json(&mut build_command(directory, "status cloud"))["size"], 1 << 30);
    assert!(process.terminate(TIMEOUT).await.unwrap().success(), "{}", process.read_log_tail());
}
