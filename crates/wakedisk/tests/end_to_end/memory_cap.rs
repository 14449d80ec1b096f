//! A limit on the resident memory of a host, enforced like the kernel's OOM killer does and without privileges.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_dev_cluster::Host;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs `scenario`. Kills the host and panics as soon as the peak resident memory of one of `hosts` exceeds `cap_bytes`.
pub async fn run_with_memory_cap<T>(hosts: &[Arc<Host>], cap_bytes: u64, scenario: impl Future<Output = T>) -> T {
    let mut scenario = std::pin::pin!(scenario);
    loop {
        let result = tokio::time::timeout(POLL_INTERVAL, &mut scenario).await;
        for host in hosts {
            let usage = host.get_process().get_usage().unwrap_or_else(|| panic!("{} has exited", host.name()));
            if usage.peak_resident_bytes > cap_bytes {
                host.kill();
                panic!(
                    "{} used {} MiB; the cap is {} MiB",
                    host.name(),
                    usage.peak_resident_bytes >> 20,
                    cap_bytes >> 20
                );
            }
        }
        if let Ok(output) = result {
            return output;
        }
    }
}
