//! With a storage class for packs, GC's audit reads no pack of a disk that shows no work.

use std::time::Duration;

use wakedisk_format::{PackPosition, keys};
use wakedisk_test_support::Method;

use crate::fixture::{Cluster, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn audit_reads_cold_packs_only_of_a_disk_with_an_orphan() {
    for are_packs_cold in [false, true] {
        let cluster = Cluster::default();
        let writer = cluster.start_collecting_host().await;
        let image = writer.create_filled_disk("base", 512).await;
        writer.create_snapshot("base", "v1").await;
        for name in ["fork", "sibling"] {
            writer.create_fork(name, "base", "v1").await;
        }
        let expected = writer.update_disk("fork", &image, 0..64).await;
        writer.create_snapshot("fork", "v1").await;
        writer.delete_disk("base").await;
        sleep_seconds(300).await;
        writer.engine.shut_down().await.unwrap();

        let host = cluster.start_configured_host(|config| {
            (config.gc.are_packs_cold, config.gc.audit_interval) = (are_packs_cold, Duration::from_secs(120));
        });
        let host = host.await;
        let requests = host.record_requests();
        sleep_seconds(900).await;
        let count_requests = |method| {
            requests.lock().iter().filter(|(other, key)| *other == method && key.starts_with("packs/")).count()
        };
        assert!(count_requests(Method::List) >= 3);
        assert_eq!(count_requests(Method::Get) == 0, are_packs_cold);

        let fork_id = host.engine.get_disk_info(&"fork".parse().unwrap()).await.unwrap().id;
        let mut pack = keys::parse_pack_key(&cluster.store.list_keys(&format!("packs/{fork_id}"))[0]).unwrap();
        pack.position = PackPosition {
            epoch: host.engine.get_disk_info(&"fork".parse().unwrap()).await.unwrap().epoch + 1,
            sequence: PackPosition::FIRST_RECOVERY_SEQUENCE | 1,
        };
        cluster.store.set_object(&keys::format_pack_key(pack), Some("orphan".into()));
        sleep_seconds(900).await;
        assert_eq!(cluster.store.get_object(&keys::format_pack_key(pack)), None);
        cluster.assert_content("fork", &expected).await;
    }
}
