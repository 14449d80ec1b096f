//! Mutation fuzzing of the server through its socket. `PROPTEST_CASES` sets the number of sessions.

use std::sync::atomic::{AtomicUsize, Ordering};

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngSeed};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use wakedisk_block::{BlockDevice, MemoryDevice};
use wakedisk_nbd::protocol::*;

use crate::fixture::*;

const SIZE: u64 = 1 << 20;
const THREAD_NAME: &str = "fuzzed-server";

fn generate_request() -> impl Strategy<Value = Vec<u8>> {
    let offset = prop_oneof![6 => 0..SIZE, 1 => SIZE - 600..SIZE + 2, 1 => u64::MAX - 600..=u64::MAX];
    let length = prop_oneof![6 => 0..600u32, 2 => 0..300_000u32, 1 => any::<u32>()];
    let flags = prop_oneof![4 => Just(0u16), 2 => (0..6).prop_map(|bit| 1u16 << bit), 1 => any::<u16>()];
    (0..9u16, flags, offset, length).prop_map(|(command, flags, offset, length)| {
        let payload_length = if command == CMD_WRITE { length.min(300_000) } else { 0 };
        [encode_request(command, flags, offset, length as usize), vec![0xab; payload_length as usize]].concat()
    })
}

fn generate_option() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![
        Just(encode_option(OPT_STRUCTURED_REPLY, &[])),
        (9..=10u32).prop_map(|option| encode_option(option, b"\0\0\0\x04disk\0\0\0\x01\0\0\0\x0fbase:allocation")),
        (3..12u32, prop::collection::vec(prop_oneof![Just(0), any::<u8>()], 0..16))
            .prop_map(|(option, data)| encode_option(option, &data)),
    ]
}

/// The bytes of a session, in which up to two header bytes are replaced.
fn generate_session() -> impl Strategy<Value = Vec<u8>> {
    let mutations = prop::collection::vec(any::<(Index, Index, u8)>(), 0..3);
    (prop::collection::vec(generate_option(), 0..6), prop::collection::vec(generate_request(), 0..20), mutations)
        .prop_map(|(options, requests, mutations)| {
            let mut frames =
                [vec![vec![0, 0, 0, 1]], options, vec![encode_option(OPT_GO, b"\0\0\0\x04disk\0\0")], requests]
                    .concat();
            for (frame_index, byte_index, value) in mutations {
                let frame = frame_index.get_mut(&mut frames);
                let byte_index = byte_index.index(frame.len().min(48));
                frame[byte_index] = value;
            }
            frames.concat()
        })
}

#[test]
fn survives_mutated_sessions() {
    // Tokio catches a task's panic, so a hook counts those of the server's thread.
    static PANIC_COUNT: AtomicUsize = AtomicUsize::new(0);
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        PANIC_COUNT.fetch_add(usize::from(std::thread::current().name() == Some(THREAD_NAME)), Ordering::SeqCst);
        previous_hook(info);
    }));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name(THREAD_NAME)
        .enable_all()
        .build()
        .unwrap();
    let fixture = runtime.block_on(async { Fixture::new(MemoryDevice::new(SIZE)) });

    let mut config = Config { failure_persistence: None, ..Config::default() };
    if config.rng_seed == RngSeed::Random {
        config.rng_seed = RngSeed::Fixed(1);
    }
    proptest!(config, |(session in generate_session())| {
        let previous_panic_count = PANIC_COUNT.load(Ordering::SeqCst);
        runtime.block_on(async {
            let (mut reader, mut writer) = UnixStream::connect(&fixture.socket_path).await.unwrap().into_split();
            // The server may disconnect at any byte, and must do so after the last one.
            let mut sink = tokio::io::sink();
            let _ = tokio::join!(async move { writer.write_all(&session).await }, tokio::io::copy(&mut reader, &mut sink));
            let client = fixture.connect().await;
            let data = generate_data(1, 512);
            client.write(0, data.clone()).await.unwrap();
            assert_eq!(client.read(0, 512).await.unwrap(), data);
            client.disconnect().await;
        });
        prop_assert_eq!(PANIC_COUNT.load(Ordering::SeqCst), previous_panic_count);
    });
}
