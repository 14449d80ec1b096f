//! What the bucket and the cache hold of a tenant's disk, and what a change of it does.

use std::collections::BTreeSet;

use crc_fast::{CrcAlgorithm, Digest};
use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError};
use wakedisk_engine::{Codec, EngineError, WakeMode};
use wakedisk_format::{KeyId, PackBuilder, PackId, get_section_key_id, keys};
use wakedisk_test_support::Method;

use super::{LogKind, create_cluster, flush_blocks};
use crate::fixture::{Cluster, Host, Image, parse_name, sleep_seconds};

/// Returns the length of the section at the start of `bytes`.
fn get_section_length(bytes: &[u8]) -> usize {
    18 + u32::from_le_bytes(bytes[6..10].try_into().unwrap()) as usize
}

/// Returns the keys of the frames in the packs of the disk `name`. A plaintext frame has `None`.
async fn list_frame_keys(cluster: &Cluster, host: &Host, name: &str) -> BTreeSet<Option<KeyId>> {
    let (id, mut ids) = (host.engine.get_disk_info(&parse_name(name)).await.unwrap().id, BTreeSet::new());
    for key in cluster.store.list_keys(&format!("packs/{id}/")) {
        let pack = cluster.store.get_object(&key).unwrap();
        let mut rest = &pack[..];
        while !rest.is_empty() {
            let is_frame = (u32::from_le_bytes(rest[2..6].try_into().unwrap()) as usize).is_multiple_of(BLOCK_SIZE);
            ids.extend(is_frame.then(|| get_section_key_id(rest)));
            rest = &rest[get_section_length(rest)..];
        }
    }
    ids
}

/// Gives the first section of `pack` a correct checksum.
fn update_checksum(id: PackId, pack: &mut [u8]) {
    let (end, mut digest) = (get_section_length(pack) - 8, Digest::new(CrcAlgorithm::Crc64Nvme));
    digest.update(&u128::from(id.disk_id).to_be_bytes());
    digest.update(
        &[&id.position.epoch.to_le_bytes()[..], &id.position.sequence.to_le_bytes(), &[0; 4], &pack[..end]].concat(),
    );
    pack[end..end + 8].copy_from_slice(&digest.finalize().to_le_bytes());
}

#[tokio::test(start_paused = true)]
async fn changed_frame_with_a_correct_checksum_is_an_io_error() {
    let cluster = create_cluster();
    let host = cluster.start_configured_host(|config| config.pack_codec = Codec::None).await;
    host.wake_tenant_disk("acme").await;
    let image = host.update_disk("acme", &Image::default(), [0]).await;
    let key = cluster.store.list_keys("packs/").remove(0);
    let (id, original) = (keys::parse_pack_key(&key).unwrap(), cluster.store.get_object(&key).unwrap());
    let disk = host.wake_disk("acme").await;
    let end = get_section_length(&original) - 8;
    // The version, the codec, the raw length, the key id, the salt, the ciphertext and the tag.
    let mut packs = Vec::from_iter([0, 1, 2, 10, 18, 34, end - 17, end - 1].map(|offset| {
        let mut pack = original.to_vec();
        pack[offset] ^= 1;
        update_checksum(id, &mut pack);
        pack
    }));
    let mut builder = PackBuilder::new(id, Codec::None, 0);
    let length = builder.append_frame(&[7; BLOCK_SIZE]).length as usize;
    packs.push([&builder.into_bytes()[..], &original[length..]].concat());
    for (index, pack) in packs.into_iter().enumerate() {
        sleep_seconds(5).await;
        cluster.store.set_object(&key, Some(pack.into()));
        assert!(matches!(disk.read(0, BLOCK_SIZE).await, Err(BlockError::Io(_))), "index={index}");
        // Another key id cannot be told from the key of a later rotation.
        let (report, expected_counts) = (host.check_disks().await, if index == 3 { (0, 1) } else { (1, 0) });
        assert_eq!((report.problems.len(), report.keyless_disk_count), expected_counts, "index={index}");
    }
    cluster.store.set_object(&key, Some(original));
    image.assert_equal(&disk).await;
}

#[tokio::test(start_paused = true)]
async fn forks_of_a_shared_base_share_its_packs_and_cache_entries() {
    let cluster = Cluster { cache_capacity: 64 << 20, ..create_cluster() };
    let host = cluster.start_host().await;
    for (name, is_shared) in [("images", true), ("first", false), ("second", false)] {
        host.create_tenant(name, is_shared).await;
    }
    host.create_tenant_disk("base", Some("images")).await.unwrap();
    let base = host.update_disk("base", &Image::default(), 0..1024).await;
    let (pack_bytes, cache_bytes) = (cluster.get_pack_bytes(), host.get_metric("cache_bytes"));
    // Both forks are read before the first uploads its access history.
    host.connection.set_latency(1..2);
    let requests = host.record_requests();
    for name in ["first", "second"] {
        host.fork_for_tenant(name, "base", Some(name)).await.unwrap();
    }
    assert_eq!(cluster.get_pack_bytes(), pack_bytes);
    for name in ["first", "second"] {
        base.assert_equal(&*host.wake_disk(name).await).await;
    }
    assert!(!requests.lock().iter().any(|(method, key)| *method == Method::Get && key.starts_with("packs/")));
    assert_eq!(host.get_metric("cache_bytes"), cache_bytes);
    // An awake fork may have stored its access history, which is smaller than a compressed block.
    assert!(cluster.get_pack_bytes() - pack_bytes < BLOCK_SIZE as u64 / 4);

    let image = host.update_disk("first", &base, 0..8).await;
    for tenant in ["second", "images"] {
        assert!(matches!(host.fork_for_tenant("copy", "first", Some(tenant)).await, Err(EngineError::Conflict(_))));
    }
    let error = host.fork_for_tenant("copy", "base", None).await.err();
    assert!(
        matches!(&error, Some(EngineError::InvalidArgument(text)) if text.contains("is shared")),
        "error={error:?}"
    );
    host.fork_for_tenant("second-base", "base", Some("images")).await.unwrap();
    let copy = host.fork_for_tenant("copy", "first", None).await.unwrap().disk;
    assert_eq!(copy.details.tenant, Some(parse_name("first")));
    assert!(matches!(host.create_tenant_disk("copy", None).await, Err(EngineError::AlreadyExists(_))));
    cluster.assert_content("copy", &image).await;
}

#[tokio::test(start_paused = true)]
async fn successor_encrypts_inherited_frames_with_its_own_key() {
    for base_tenant in [None, Some("images")] {
        let cluster = create_cluster();
        let host = cluster.start_host().await;
        host.create_tenant("images", true).await;
        host.create_tenant("acme", false).await;
        host.create_tenant_disk("base", base_tenant).await.unwrap();
        let base = host.update_disk("base", &Image::default(), 0..2048).await;
        host.fork_for_tenant("fork", "base", Some("acme")).await.unwrap();
        // Some frames stay whole, and others in part.
        let image = host.update_disk("fork", &base, (0..2048).filter(|block| block % 128 > 20)).await;
        host.delete_disk("base").await;
        let mut moved_bytes = 0;
        for _ in 0..4 {
            moved_bytes += host.collect_garbage().await.moved_bytes;
        }
        assert!(moved_bytes > 0);
        let id = host.engine.tenants.get_tenant(&parse_name("acme")).await.unwrap().id;
        assert_eq!(list_frame_keys(&cluster, &host, "fork").await, [Some(id)].into());
        cluster.assert_content("fork", &image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn peers_repack_the_records_of_several_tenants_and_keys() {
    for kind in LogKind::ALL {
        let cluster = kind.create_cluster();
        let holder = kind.start_host(&cluster).await;
        let mut hosts = Vec::new();
        for _ in 0..3 {
            hosts.push(cluster.start_configured_host(|config| config.log_size_target = 2 << 20).await);
        }
        let disks = [
            holder.wake_tenant_disk("acme").await,
            holder.wake_tenant_disk("other").await,
            holder.create_awake_disk("plain").await,
        ];
        let mut images = [(); 3].map(|()| Image::default());
        for round in 0..6 {
            for (image, disk) in images.iter_mut().zip(&disks) {
                flush_blocks(image, disk, round * 20..round * 20 + 70).await;
            }
            if round == 2 {
                holder.engine.tenants.rotate_key(&parse_name("acme")).await.unwrap();
            }
        }
        holder.process.crash();
        for (disk, image) in disks.iter().zip(&images) {
            image.assert_equal(&hosts[0].engine.wake_disk(disk.name(), WakeMode::Force).await.unwrap()).await;
        }
        assert!(hosts.iter().map(|host| host.get_metric("repacked_shares")).sum::<f64>() >= 2.0, "kind={kind:?}");
        for name in ["acme", "other"] {
            let ids = list_frame_keys(&cluster, &hosts[0], name).await;
            assert!(!ids.is_empty() && !ids.contains(&None), "kind={kind:?} ids={ids:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cache_of_an_encrypted_disk_survives_a_restart_and_a_rotation() {
    let cluster = Cluster { cache_capacity: 64 << 20, cache_storage: Some(Default::default()), ..create_cluster() };
    let host = cluster.start_host().await;
    host.wake_tenant_disk("acme").await;
    let image = host.update_disk("acme", &Image::default(), 0..1024).await;
    host.engine.tenants.rotate_key(&parse_name("acme")).await.unwrap();
    host.engine.shut_down().await.unwrap();
    let host = cluster.start_host().await;
    sleep_seconds(2).await;
    let requests = host.record_requests();
    let disk = host.wake_disk("acme").await;
    image.assert_equal(&disk).await;
    assert!(!requests.lock().iter().any(|(method, key)| *method == Method::Get && key.starts_with("packs/")));

    cluster.cache_storage.as_ref().unwrap().corrupt(1, 200);
    image.assert_equal(&disk).await;
    assert!(host.get_metric("cache_corruptions") > 0.0);
}

#[tokio::test(start_paused = true)]
async fn frames_that_were_compressed_in_memory_are_encrypted_in_their_pack() {
    let cluster = super::create_cluster();
    let host = cluster.start_configured_host(|config| config.memory_limit = 4 << 20).await;
    let mut disks = Vec::new();
    for name in ["first", "second", "third", "fourth"] {
        disks.push((host.wake_tenant_disk(name).await, Image::default()));
    }
    for first_block in (0..192).step_by(16) {
        for (disk, image) in &mut disks {
            super::flush_blocks(image, disk, first_block..first_block + 16).await;
        }
    }
    assert!(host.get_metric("memory_compressed_bytes") > 0.0);
    for (disk, image) in &disks {
        host.sleep_disk(disk.name().as_str()).await;
        // A reader refuses a frame of a tenant's disk that is not encrypted.
        cluster.assert_content(disk.name().as_str(), image).await;
    }
}
