//! Memory snapshots on mappable files.

use memmap2::{MmapMut, MmapOptions};

use super::*;

/// In the second of the file's chunks.
const PAGE_OFFSET: usize = 65536;

fn build_mappable_request(if_content_version: Option<String>) -> WakeRequest {
    WakeRequest { mappable: true, if_content_version, ..build_request(false) }
}

fn map_privately(awake_file: &AwakeFile) -> MmapMut {
    // SAFETY: the tests change the file only where the mapping has a private copy.
    unsafe { MmapOptions::new().map_copy(&File::open(&awake_file.path).unwrap()) }.unwrap()
}

/// Leaves the disk `memory` asleep with `DATA` at 0 and at `PAGE_OFFSET`, and returns its content version.
async fn store_first_snapshot(fixture: &Fixture) -> Option<String> {
    let awake_file = AwakeFile::wake(fixture, 0, "memory", &build_mappable_request(None)).await;
    awake_file.write_unflushed().write_all_at(&DATA, PAGE_OFFSET as u64).unwrap();
    fixture.get_host(0).client().sleep_disk("memory").await.unwrap().content_version
}

#[tokio::test]
async fn no_write_can_wait_in_the_page_cache_and_a_mapping_prevents_a_sleep() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let request = build_mappable_request(store_first_snapshot(&fixture).await);
    let (awake_file, client) =
        (AwakeFile::wake(&fixture, 1, "memory", &request).await, fixture.get_host(1).client().clone());
    // SAFETY: the call fails.
    let error = unsafe { MmapMut::map_mut(&awake_file.open()) }.unwrap_err();
    assert_eq!(rustix::io::Errno::from_io_error(&error), Some(rustix::io::Errno::NODEV));
    assert_eq!(client.wake_disk("memory", &build_request(true)).await.unwrap_err().kind, ErrorKind::Conflict);
    assert!(read_stdout(&mut fixture.build_client_command(1, &["status", "memory"])).contains("mappable"));

    // The mapping outlives its descriptor, and its changes stay private.
    let mut memory = map_privately(&awake_file);
    memory[0] = 9;
    assert_eq!(client.sleep_disk("memory").await.unwrap_err().kind, ErrorKind::Busy);
    fixture.get_host(1).upgrade().await.unwrap();
    assert_eq!(memory[PAGE_OFFSET..][..DATA.len()], DATA);
    drop(memory);
    assert_eq!(client.sleep_disk("memory").await.unwrap().content_version, request.if_content_version);
}

#[tokio::test]
async fn snapshot_in_place_changes_only_its_own_disk_and_outdates_the_version() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let (request, client) =
        (build_mappable_request(store_first_snapshot(&fixture).await), fixture.get_host(1).client().clone());
    let create_fork = |name| read_stdout(&mut fixture.build_client_command(1, &["create", name, "--from", "memory"]));
    create_fork("earlier");
    let awake_file = AwakeFile::wake(&fixture, 1, "memory", &request).await;
    let mut memory = map_privately(&awake_file);
    memory[PAGE_OFFSET] = 9;
    awake_file.open().write_all_at(&memory[..2 * PAGE_OFFSET], 0).unwrap();
    // No flush precedes this snapshot, or the sleep.
    create_fork("later");
    assert_eq!(map_privately(&awake_file)[PAGE_OFFSET], 9);
    drop(memory);
    let next_request = build_mappable_request(client.sleep_disk("memory").await.unwrap().content_version);
    assert_eq!(client.wake_disk("memory", &request).await.unwrap_err().kind, ErrorKind::ContentChanged);
    for (name, request, expected) in
        [("memory", &next_request, 9), ("later", &next_request, 9), ("earlier", &request, 7)]
    {
        let memory = map_privately(&AwakeFile::wake(&fixture, 0, name, request).await);
        assert_eq!([memory[0], memory[PAGE_OFFSET], memory[PAGE_OFFSET + 1]], [7, expected, 7], "{name}");
    }
}

#[tokio::test]
async fn unchanged_pages_are_not_written() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let file = AwakeFile::wake(&fixture, 0, "memory", &build_mappable_request(None)).await.write_unflushed();
    file.sync_all().unwrap();
    for (data, expected) in [(DATA, false), ([8; DATA.len()], true)] {
        file.write_all_at(&data, 0).unwrap();
        assert_eq!(client.get_disk_status("memory").await.unwrap().export.unwrap().has_unflushed_writes, expected);
    }
}
