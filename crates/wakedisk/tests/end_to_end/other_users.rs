//! Disks for VMMs that run as another user than the daemon.

use wakedisk_api::{ErrorKind, WakeRequest};

use crate::fixture::{DISK_SIZE, Fixture, StoreKind};

fn build_request(user: &str) -> WakeRequest {
    WakeRequest { user: Some(user.to_owned()), ..Default::default() }
}

#[tokio::test]
async fn refuses_an_unknown_user_and_a_change_of_user() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let client = fixture.get_host(0).client().clone();
    let epoch = client.create_disk("disk", DISK_SIZE).await.unwrap().disk.epoch;
    for user in ["no-such-user", "", "-1", "4294967295", "a\0b"] {
        let error = client.wake_disk("disk", &build_request(user)).await.unwrap_err();
        assert!(error.kind == ErrorKind::InvalidArgument && error.message.contains(&format!("{user:?}")), "{error}");
    }
    let attachment = client.wake_disk("disk", &build_request("root")).await.unwrap();
    assert_eq!(attachment.epoch, epoch + 1);
    assert_eq!(client.wake_disk("disk", &build_request("0")).await.unwrap(), attachment);
    assert_eq!(client.wake_disk("disk", &build_request("1000")).await.unwrap_err().kind, ErrorKind::Conflict);
}

mod privileged {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;
    use std::os::unix::process::CommandExt;
    use std::path::Path;
    use std::process::Command;

    use super::*;
    use crate::fixture::{Mount, run_command};
    use crate::restart::wait_until_resumed;

    fn can_read(user_id: u32, disk: &str, socket_path: &Path) -> bool {
        let uri = format!("nbd+unix:///{disk}?socket={}", socket_path.display());
        let mut command = Command::new("qemu-io");
        run_command(command.uid(user_id).gid(user_id).args(["-f", "raw", "-c", "read 0 4k", &uri])).status.success()
    }

    #[tokio::test]
    async fn user_reaches_only_its_own_disk_also_from_a_jail_and_after_a_restart() {
        let fixture = Fixture::start(StoreKind::DevStore, 1).await;
        let (host, directory) = (fixture.get_host(0), fixture.cluster.directory());
        fs::set_permissions(directory, fs::Permissions::from_mode(0o755)).unwrap();
        let mut attachments = Vec::new();
        for (name, request) in
            [("own", build_request("1000")), ("other", build_request("1001")), ("private", WakeRequest::default())]
        {
            host.client().create_disk(name, DISK_SIZE).await.unwrap();
            attachments.push(host.client().wake_disk(name, &request).await.unwrap());
        }
        let own_directory = attachments[0].socket_path.parent().unwrap();
        let _mount = Mount::create(&[&"--bind", &own_directory], &directory.join("jail"));
        for _ in 0..2 {
            for attachment in &attachments {
                wait_until_resumed(&fixture, attachment).await;
                assert_eq!(can_read(1000, &attachment.disk, &attachment.socket_path), attachment.disk == "own");
            }
            assert!(can_read(1000, "own", &directory.join("jail/sock")));
            assert!(host.terminate().await.unwrap().success());
            for entry in fs::read_dir(host.get_socket_directory()).unwrap().map(Result::unwrap) {
                assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o066, 0, "{entry:?}");
            }
            host.restart().await.unwrap();
        }
        host.client().sleep_disk("own").await.unwrap();
        assert!(!own_directory.exists());
        host.power_off();
        host.restart().await.unwrap();
        assert!(!attachments[1].socket_path.parent().unwrap().exists());
    }
}
