//! Which disk and which content a restore selects, and what it claims about them.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_api::{BackupRestoreRequest, ErrorKind, UndeleteRequest};
use wakedisk_block::BlockDevice;
use wakedisk_test_support::Method;

use super::faults::hold_request;
use super::{MINUTE, Options, Pair, parse_name, read_disk};

#[tokio::test(start_paused = true)]
async fn a_point_has_no_write_that_is_later_than_its_time() {
    let pair = Pair::start(Options::default()).await;
    let first = pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.write_blocks("disk", [0]).await;
    let expected = read_disk(pair.source(), "disk").await;
    // The snapshot waits for this change of the head.
    let [sent, release] = hold_request(pair.source(), Method::Put, "heads/", 0);
    let write_during_snapshot = async {
        sleep(Duration::from_secs(5)).await;
        let time = pair.get_unix_seconds();
        sleep(Duration::from_secs(2)).await;
        let disk = pair.source().daemon.engine.get_open_disk(&parse_name("disk")).unwrap();
        disk.write_zeroes(0, disk.size()).await.unwrap();
        release.cancel();
        time
    };
    let run_backup = async {
        sent.cancelled().await;
        pair.run_backup().await
    };
    let (time, _, _) =
        tokio::join!(write_during_snapshot, run_backup, pair.source().client.create_snapshot("disk", "user"));
    let actual = pair.read_restore_point("disk", Some(time)).await;
    assert!(actual == first || actual == expected);
}

#[tokio::test(start_paused = true)]
async fn restores_the_disk_that_had_the_name_at_that_time() {
    let pair = Pair::start(Options::default()).await;
    let (source, mut disks, mut history) = (&pair.source().client, Vec::<(String, Vec<u8>)>::new(), Vec::new());
    for index in [Some(0), None, Some(1), Some(0), Some(1), None, Some(0)] {
        drop(source.delete_disk("disk").await);
        match index.map(|index| disks.get(index)) {
            Some(Some((id, _))) => {
                drop(source.undelete_disk("disk", &UndeleteRequest { id: Some(id.clone()), name: None }).await.unwrap())
            }
            Some(None) => {
                let content = pair.create_disk("disk", 2).await;
                disks.push((source.get_disk_status("disk").await.unwrap().disk.id, content));
            }
            None => {}
        }
        pair.run_backup().await;
        history.push((pair.get_unix_seconds(), index));
        sleep(MINUTE).await;
    }
    for (time, index) in history {
        let request =
            BackupRestoreRequest { at: Some(time), new_name: Some(format!("at-{time}")), skip_deleted: true, id: None };
        match (pair.target().client.restore_backup("disk", &request).await, index) {
            (Ok(_), Some(index)) => {
                assert!(read_disk(pair.target(), &format!("at-{time}")).await == disks[index].1, "time={time}")
            }
            (result, _) => assert_eq!((result.unwrap_err().kind, index), (ErrorKind::NotFound, None)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_restore_claims_no_other_point_with_the_same_content() {
    let pair = Pair::start(Options { keep: "1m", ..Options::default() }).await;
    let (source, target) = (&pair.source().client, &pair.target().client);
    pair.create_disk("disk", 2).await;
    source.create_snapshot("disk", "release").await.unwrap();
    pair.run_backup().await;
    let request = BackupRestoreRequest { at: Some(pair.get_unix_seconds()), ..Default::default() };
    source.delete_snapshot("disk", "release").await.unwrap();
    pair.run_backup().await;
    for already_existed in [false, true] {
        assert_eq!(target.restore_backup("disk", &request).await.unwrap().creation.already_existed, already_existed);
    }
    for point_count in [2, 1] {
        assert_eq!(pair.list_points("disk").await.len(), point_count);
        assert_eq!(
            target.restore_backup("disk", &Default::default()).await.unwrap_err().kind,
            ErrorKind::AlreadyExists
        );
        sleep(2 * MINUTE).await;
        pair.run_backup().await;
    }
}

#[tokio::test(start_paused = true)]
async fn marks_the_point_of_an_interrupted_disk_until_it_has_every_write() {
    let pair = Pair::start(Options { host_count: 2, ..Options::default() }).await;
    pair.create_disk("disk", 10).await;
    pair.run_backup().await;
    pair.run_backup().await;
    pair.write_blocks("disk", [1]).await;
    pair.sources[0].process.pause();
    sleep(MINUTE).await;
    pair.run_backup().await;
    assert!(pair.list_points("disk").await[0].may_lack_writes);

    pair.sources[0].process.resume();
    pair.run_backup().await;
    assert!(!pair.list_points("disk").await.last().unwrap().may_lack_writes);
    assert!(pair.read_restore_point("disk", None).await == read_disk(pair.source(), "disk").await);
}

#[tokio::test(start_paused = true)]
async fn restores_no_earlier_disk_for_a_time_whose_points_have_expired() {
    let pair = Pair::start(Options { keep: "1m", ..Options::default() }).await;
    pair.create_disk("disk", 2).await;
    pair.run_backup().await;
    pair.source().client.purge_disk("disk", None).await.unwrap();
    pair.create_disk("disk", 2).await;
    pair.run_backup().await;
    let request = BackupRestoreRequest { at: Some(pair.get_unix_seconds()), ..Default::default() };
    pair.update_disk("disk", [0]).await;
    pair.run_backup().await;
    sleep(2 * MINUTE).await;
    pair.run_backup().await;
    assert_eq!(pair.target().client.restore_backup("disk", &request).await.unwrap_err().kind, ErrorKind::NotFound);
}
