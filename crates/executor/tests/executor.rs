//! Each test hangs, and so fails at its timeout, if the executor loses a wakeup or leaves a task behind a blocked thread.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use wakedisk_executor::{Executor, Spawner, spawn_task};

const TIMEOUT: Duration = Duration::from_secs(60);

fn start_executor(thread_count: usize) -> (&'static Executor, Spawner) {
    let executor = Executor::start("test", thread_count).unwrap();
    (executor, Spawner::Executor(executor))
}

/// Returns a socket whose bytes a task sends back, after it has passed each to `inspect_byte`.
fn start_echo_task(executor: &'static Executor, inspect_byte: impl Fn(u8) + Send + 'static) -> UnixStream {
    let (_context, (client, server)) = (executor.enter(), UnixStream::pair().unwrap());
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    server.set_nonblocking(true).unwrap();
    let mut server = tokio::net::UnixStream::from_std(server).unwrap();
    spawn_task(async move {
        while let Ok(byte) = server.read_u8().await {
            inspect_byte(byte);
            server.write_u8(byte).await.unwrap();
        }
    });
    client
}

fn exchange_byte(mut socket: &UnixStream, byte: u8) {
    let mut reply = [0];
    socket.write_all(&[byte]).and_then(|()| socket.read_exact(&mut reply)).unwrap();
    assert_eq!(reply, [byte]);
}

#[test]
fn runs_tasks_that_sockets_timers_and_other_threads_wake() {
    for (thread_count, is_polling) in [(1, false), (4, false), (4, true)] {
        let (executor, spawner) = start_executor(thread_count);
        if is_polling {
            executor.enable_polling();
        }
        let run_client = || {
            let (socket, (sender, receiver)) = (start_echo_task(executor, drop), mpsc::channel());
            for byte in 0..=u8::MAX {
                exchange_byte(&socket, byte);
                let sender = sender.clone();
                spawner.spawn_task(async move {
                    if byte % 16 == 0 {
                        tokio::spawn(tokio::time::sleep(Duration::from_millis(1))).await.unwrap();
                    }
                    sender.send(byte).unwrap();
                });
                assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(byte), "thread_count={thread_count}");
            }
        };
        std::thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(run_client))));
    }
}

#[test]
fn serves_other_sockets_while_a_task_that_used_to_be_short_blocks_its_thread() {
    let ((executor, _), barrier) = (start_executor(2), Arc::new(Barrier::new(2)));
    let task_barrier = barrier.clone();
    let block_thread = move |byte| (0..2 * byte).for_each(|_| _ = task_barrier.wait());
    let (mut blocked, other) = (start_echo_task(executor, block_thread), start_echo_task(executor, drop));
    // In the odd rounds the watchdog has gone to sleep.
    for round_index in 0..6 {
        (0..50).for_each(|_| exchange_byte(&blocked, 0));
        std::thread::sleep(Duration::from_millis(round_index % 2 * 30));
        blocked.write_all(&[1]).unwrap();
        barrier.wait();
        exchange_byte(&other, 7);
        barrier.wait();
        blocked.read_exact(&mut [0]).unwrap();
    }
}

#[test]
fn serves_sockets_while_tasks_keep_waking_each_other() {
    let ((executor, spawner), notify) = (start_executor(1), Arc::new(Notify::new()));
    let socket = start_echo_task(executor, drop);
    let stopped = notify.clone();
    spawner.spawn_task(async move {
        let yield_forever = async {
            loop {
                spawn_task(async {}).await.unwrap();
            }
        };
        futures::future::select(Box::pin(yield_forever), Box::pin(stopped.notified())).await;
    });
    (0..100).for_each(|byte| exchange_byte(&socket, byte));
    notify.notify_one();
}

#[test]
fn uses_all_threads_for_new_tasks_and_survives_their_panics() {
    const THREAD_COUNT: usize = 4;
    let ((_, spawner), (sender, receiver)) = (start_executor(THREAD_COUNT), mpsc::channel());
    let results = [(); THREAD_COUNT].map(|()| spawner.spawn_task(async { panic!("this task fails") }));
    assert!(results.into_iter().all(|result| result.blocking_recv().is_err()));
    let barrier = Arc::new(Barrier::new(THREAD_COUNT));
    for _ in 0..THREAD_COUNT {
        let (barrier, sender) = (barrier.clone(), sender.clone());
        spawner.spawn_task(async move { sender.send(barrier.wait()).unwrap() });
    }
    (0..THREAD_COUNT).for_each(|_| _ = receiver.recv_timeout(TIMEOUT).unwrap());
}

#[test]
fn close_of_a_lingering_socket_does_not_keep_its_thread() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (_, spawner) = start_executor(1);
    let (sender, receiver) = mpsc::channel();
    spawner.spawn_task(async move {
        let stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        #[expect(deprecated, reason = "the close must block")]
        stream.set_linger(Some(TIMEOUT * 2)).unwrap();
        let mut stream = stream.into_std().unwrap();
        while stream.write(&[0; 1 << 16]).is_ok() {}
        drop(stream);
        sender.send(()).unwrap();
    });
    receiver.recv_timeout(TIMEOUT).unwrap();
}
