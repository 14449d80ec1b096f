//! The scripts of `examples/microvms` on the real VMMs, inside a QEMU guest that emulates hardware virtualization.
//!
//! The default filter of `.config/nextest.toml` skips these tests. Each fails unless the variables with the paths of
//! its VMM's executables are set. Run `prepare-kvm.sh` after `prepare.sh`.

use std::ffi::OsString;

use crate::machine::{Kernel, Machine, REPOSITORY};

/// `scenario` may be followed by assignments of environment variables.
async fn run_example(vmm: &str, variables: &[&str], scenario: &str) {
    let Some(mut inputs) = variables.iter().map(std::env::var_os).collect::<Option<Vec<_>>>() else {
        panic!("set {} to the paths of the executables", variables.join(" and "));
    };
    let boot_files = std::fs::read_dir(format!("{REPOSITORY}/target/guest/root/boot")).unwrap().map(Result::unwrap);
    let kernel = boot_files.map(|entry| entry.path()).find(|path| path.to_string_lossy().contains("vmlinuz")).unwrap();
    inputs.extend(["curl".into(), "jq".into(), "--".into(), kernel.into()]);
    inputs
        .extend(["examples/microvms", "target/guest/initramfs.cpio"].map(|path| format!("{REPOSITORY}/{path}").into()));
    let inputs: Vec<_> = inputs.iter().map(OsString::as_os_str).collect();
    let arguments = format!("SCENARIO=example VMM={vmm} EXAMPLE_SCENARIO={scenario}");
    Machine::run_host_scenario(&arguments, &inputs, Kernel::Linux6_12).await;
}

/// Defines the tests `VMM::NAME` for each scenario.
macro_rules! define_tests {
    ($module:ident, $script:literal, $variables:expr) => {
        mod $module {
            define_tests!(@test $script, $variables, "move", resumes_a_memory_snapshot_on_another_host);
            define_tests!(@test $script, $variables, "crash", keeps_its_commits_after_host_loss);
            define_tests!(@test $script, $variables, "restart", continues_through_a_crash_of_its_daemon);
            define_tests!(@test $script, $variables, "upgrade", continues_through_an_upgrade);
            define_tests!(@test $script, $variables, "resize", sees_a_resize_and_discards);
        }
    };
    (@test $script:literal, $variables:expr, $scenario:literal, $name:ident) => {
        #[tokio::test]
        #[ignore = "needs the guest that prepare.sh builds"]
        async fn $name() {
            super::run_example($script, &$variables, $scenario).await;
        }
    };
}

const FIRECRACKER_VARIABLES: [&str; 2] = ["WAKEDISK_FIRECRACKER", "WAKEDISK_JAILER"];

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn firecracker_with_its_default_cache_type_keeps_its_commits_after_host_loss() {
    run_example("firecracker", &FIRECRACKER_VARIABLES, "crash WRITE_CACHE=false").await;
}

#[tokio::test]
#[ignore = "needs the guest that prepare.sh builds"]
async fn firecracker_resumes_clones_of_a_memory_snapshot() {
    run_example("firecracker", &FIRECRACKER_VARIABLES, "clone").await;
}

define_tests!(firecracker, "firecracker", super::FIRECRACKER_VARIABLES);
define_tests!(cloud_hypervisor, "cloud-hypervisor", ["WAKEDISK_CLOUD_HYPERVISOR", "WAKEDISK_CH_REMOTE"]);
