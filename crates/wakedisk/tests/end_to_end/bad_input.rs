//! Bad input gets an error that names its cause, and loses nothing.

use std::process::Command;

use az::StrictAs;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use wakedisk_api::{TOKEN_VARIABLE, WakeRequest};
use wakedisk_dev_cluster::{ReservedPort, StoreAccess};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_commands_name_the_bad_value_and_change_nothing() {
    let fixture = Fixture::start(StoreKind::DevStore, 2).await;
    let guests = fixture.create_guests(1, 0).await;
    write_and_flush(&guests[0], 0, 4).await;
    let (long_name, closed_port) = ("x".repeat(129), ReservedPort::reserve().unwrap());
    let closed_url = closed_port.get_url();
    let cases: &[(&[&str], &str)] = &[
        (&["create", "../escape", "--size", "1G"], "../escape"),
        (&["create", "two words", "--size", "1G"], "two words"),
        (&["create", "", "--size", "1G"], "name"),
        (&["create", &long_name, "--size", "1G"], "128"),
        (&["create", "new", "--size", "large"], "large"),
        (&["create", "new", "--size", "0"], "size"),
        (&["create", "new", "--size", "15E"], "size"),
        (&["create", "disk-0", "--size", "1G"], "exists"),
        (&["wake", "missing"], "missing"),
        (&["wake", "disk-0"], "host-0"),
        (&["wake", "disk-0", "--force", "--on", "no-such-host"], "no-such-host"),
        (&["sleep", "missing"], "missing"),
        (&["list", "--api", "ftp://127.0.0.1"], "scheme"),
        (&["list", "--api", &closed_url], &closed_url),
    ];
    for (args, expected) in cases {
        assert_fails_with(&mut fixture.build_client_command(1, args), expected);
    }
    assert_fails_with(fixture.build_client_command(0, &["sleep", "disk-0"]).env(TOKEN_VARIABLE, "wrong"), "token");

    assert_eq!(fixture.get_host(1).client().list_all_disks().await.unwrap().len(), 1);
    write_and_flush(&guests[0], 2, 4).await;
    fixture.verify_disks(&guests).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_names_a_bad_store_and_exits() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let valid = fixture.cluster.store_access();
    let closed_port = ReservedPort::reserve().unwrap();
    let closed_address = closed_port.address().to_string();
    for (access, expected) in [
        (StoreAccess { url: "s3://no-such-bucket/x".into(), ..valid.clone() }, "no-such-bucket"),
        (StoreAccess { url: "bucket/x".into(), ..valid.clone() }, "s3://"),
        (StoreAccess { secret_access_key: "wrong".into(), ..valid.clone() }, "Signature"),
        (StoreAccess { endpoint: closed_port.get_url(), ..valid.clone() }, &closed_address),
    ] {
        let mut command = Command::new(BINARY);
        command.current_dir(fixture.cluster.directory()).env(TOKEN_VARIABLE, fixture.cluster.token());
        command.args([
            "host",
            "--listen=127.0.0.1:0",
            "--cache-dir=cache",
            "--socket-dir=sockets",
            "--store",
            &access.url,
        ]);
        access.configure_command(&mut command);
        assert_fails_with(&mut command, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_nbd_frames_end_only_their_connection() {
    let fixture = Fixture::start(StoreKind::DevStore, 1).await;
    let guest = fixture.create_guest("disk", 0).await;
    write_and_flush(&guest, 0, 4).await;
    guest.nbd_client.unwrap().disconnect().await;
    let attachment = fixture.get_host(0).client().wake_disk("disk", &WakeRequest::default()).await.unwrap();

    // NBD_FLAG_C_FIXED_NEWSTYLE, then NBD_OPT_EXPORT_NAME.
    let export_name = attachment.uri.trim_start_matches("nbd+unix:///").split('?').next().unwrap().as_bytes();
    let handshake =
        [b"\0\0\0\x01IHAVEOPT\0\0\0\x01", &export_name.len().strict_as::<u32>().to_be_bytes()[..], export_name]
            .concat();
    // NBD_CMD_WRITE at offset 0, of which the payload is missing.
    let encode_write = |length: u32| [b"\x25\x60\x95\x13\0\0\0\x01", &[0; 16][..], &length.to_be_bytes()].concat();
    for bytes in [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        [&handshake[..], &[0xff; 28]].concat(),
        [handshake.clone(), encode_write(u32::MAX)].concat(),
        [handshake.clone(), encode_write(4096), vec![7; 100]].concat(),
    ] {
        let mut socket = UnixStream::connect(&attachment.socket_path).await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        socket.shutdown().await.unwrap();
        // A reset ends the connection as well as an end of file does.
        let _ = await_with_timeout("the disconnection", socket.read_to_end(&mut Vec::new())).await;
    }

    let guest = fixture.connect_guest("disk", 0, false).await;
    write_and_flush(&guest, 8, 4).await;
    fixture.verify_disks(&[guest]).await;
}
