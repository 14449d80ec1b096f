//! A host that reaches its store with TLS, through a proxy.

use std::fs;
use std::sync::Arc;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use wakedisk_api::Client;

use crate::configuration::{build_host_command, start_host};
use crate::fixture::{DISK_SIZE, Fixture, StoreKind, assert_fails_with};

const STORE_NAME: &str = "store.invalid";

/// Returns a new certificate in PEM, and a server that presents it.
fn generate_certificate() -> (String, TlsAcceptor) {
    let pair = rcgen::generate_simple_self_signed([STORE_NAME.to_owned()]).unwrap();
    let builder = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = builder.with_single_cert(vec![pair.cert.der().clone()], pair.signing_key.into()).unwrap();
    (pair.cert.pem(), Arc::new(config).into())
}

/// Answers `CONNECT`, and then acts as the store's TLS server until `acceptor` changes.
async fn serve_tunnel(
    stream: TcpStream,
    mut acceptor: watch::Receiver<TlsAcceptor>,
    store_address: String,
) -> std::io::Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await? > 0 {}
    assert!(head.starts_with(&format!("CONNECT {STORE_NAME}:443 ")), "{head}");
    stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let handshake = acceptor.borrow_and_update().accept(stream);
    let (mut client, mut store) = (handshake.await?, TcpStream::connect(store_address).await?);
    tokio::select! {
        result = tokio::io::copy_bidirectional(&mut client, &mut store) => result.map(drop),
        _ = acceptor.changed() => Ok(()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn verifies_the_stores_certificate_through_a_proxy_and_reloads_its_authority() {
    let fixture = Fixture::start(StoreKind::DevStore, 0).await;
    let (directory, (certificate, acceptor)) = (fixture.cluster.directory(), generate_certificate());
    let (acceptor_sender, acceptor) = watch::channel(acceptor);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let store_address = fixture.cluster.store_access().endpoint.replace("http://", "");
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve_tunnel(stream, acceptor.clone(), store_address.clone()));
        }
    });
    let authority_path = directory.join("authority.pem");
    let build_command = || {
        let mut command = build_host_command(&fixture, "host");
        command.env("AWS_ENDPOINT_URL", format!("https://{STORE_NAME}")).env("HTTPS_PROXY", &proxy_url);
        command.env("SSL_CERT_FILE", &authority_path).env_remove("SSL_CERT_DIR").env_remove("AWS_ALLOW_HTTP");
        command
    };

    fs::write(&authority_path, generate_certificate().0).unwrap();
    assert_fails_with(&mut build_command(), "TLS handshake with store.invalid failed: invalid peer certificate");

    fs::write(&authority_path, certificate).unwrap();
    let (_process, url) = start_host(build_command(), &directory.join("host.log")).await;
    let client = Client::new(&url, fixture.cluster.token()).unwrap();
    client.create_disk("first", DISK_SIZE).await.unwrap();

    let (certificate, acceptor) = generate_certificate();
    fs::write(&authority_path, certificate).unwrap();
    acceptor_sender.send_replace(acceptor);
    client.create_disk("second", DISK_SIZE).await.unwrap();
}
