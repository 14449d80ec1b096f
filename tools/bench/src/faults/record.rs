//! The record of a campaign, and the stream that carries it from each machine to the recorder.
//!
//! A machine sends a request only after the recorder has acknowledged its entry, so the record holds every write even
//! if the machine is destroyed. Acknowledgements also order events across machines, so no two clocks are compared.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use az::{SaturatingAs, StrictAs};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const MAX_BATCH_SIZE: u32 = 256 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(300);
/// A machine that sends nothing for this long counts as destroyed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Write { first_block: u64, block_count: u64 },
    WriteZeroes { first_block: u64, block_count: u64 },
    Flush,
    EmptyFlush,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Zeroes,
    Written(u64),
    Invalid,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    Wake,
    ForcedWake,
    Sleep,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallOutcome {
    /// `is_host_unchanged` is false if the host stopped since the session's connection was opened.
    Succeeded { is_host_unchanged: bool },
    /// Another host holds the disk or has suspended it, so the call had no effect.
    Refused,
    /// The call may take effect. `is_expected` is false for errors that no injected fault explains.
    Failed { message: String, is_expected: bool },
}

/// An event of one disk. An `id` is the time at which the event's first entry was created.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum DiskEntry {
    /// `epoch` is that of the session that calls `Sleep`, and otherwise 0.
    CallStart {
        id: u64,
        call: Call,
        epoch: u64,
    },
    CallEnd {
        id: u64,
        outcome: CallOutcome,
    },
    /// The wake with `call_id` returned a new attachment, whose `epoch` identifies the session.
    Open {
        epoch: u64,
        call_id: u64,
        time: u64,
    },
    RequestStart {
        epoch: u64,
        id: u64,
        request: Request,
    },
    RequestEnd {
        id: u64,
        start_time: u64,
        end_time: u64,
        is_success: bool,
    },
    /// `runs` holds the length and content of consecutive runs of blocks.
    Read {
        epoch: u64,
        start_time: u64,
        end_time: u64,
        first_block: u64,
        runs: Vec<(u64, Content)>,
    },
    /// A snapshot that must hold the content with `digest`.
    SnapshotCreation {
        name: String,
        digest: u64,
    },
    /// What a fork of the snapshot held.
    SnapshotRead {
        name: String,
        digest: u64,
    },
    /// The first error of a connection, or a failed reconnection.
    Error {
        epoch: u64,
        message: String,
        has_host_stopped: bool,
    },
    /// The host suspended the session's disk and restarted, but did not resume it.
    EndedSuspension {
        epoch: u64,
    },
    /// The session continues on a new connection. A graceful restart may have published a generation meanwhile.
    Reconnect {
        epoch: u64,
        start_time: u64,
        end_time: u64,
    },
    /// The session's host was killed before `time`, and no upgrade overlapped with the session.
    Kill {
        epoch: u64,
        time: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Disk(u32, DiskEntry),
    /// Increments a figure of the report.
    Count(String),
    /// A broken promise that the machine itself can tell.
    Problem(String),
    /// A request or response of the operator with this number, who checks them itself.
    Operator(u32, String),
    /// Adds a number to a figure of the report.
    Sum(String, u64),
    /// An upgrade in place of the machine's host starts after `time`.
    UpgradeStart {
        time: u64,
    },
    /// That upgrade has succeeded or failed before `time`.
    UpgradeEnd {
        time: u64,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Batch {
    /// Identifies one run of one machine, and its clock.
    pub stream_id: u64,
    /// The time after the acknowledgement of the stream's previous batch arrived.
    pub acknowledgement_time: u64,
    pub entries: Vec<Entry>,
}

/// A machine's end of the stream.
pub struct RecordStream {
    start: Instant,
    /// A random origin keeps the write numbers of different machines apart.
    origin: u64,
    last_time: AtomicU64,
    /// The number of the batch being filled, and its entries.
    next_batch: Mutex<(u64, Vec<Entry>)>,
    acknowledged_number: watch::Sender<u64>,
}

impl RecordStream {
    /// Runs `action` with a stream to the recorder at `address`. Fails if the stream breaks.
    pub async fn run_with<T>(address: &str, action: impl AsyncFnOnce(Arc<Self>) -> Result<T>) -> Result<T> {
        let start = Instant::now();
        let socket = loop {
            match TcpStream::connect(address).await {
                Err(_) if start.elapsed() < CONNECT_TIMEOUT => sleep(Duration::from_millis(200)).await,
                result => break result.with_context(|| format!("cannot connect to the recorder at {address}"))?,
            }
        };
        let stream = Arc::new(Self {
            start,
            origin: rand::random_range(1..1 << 48),
            last_time: AtomicU64::new(0),
            next_batch: Mutex::new((1, Vec::new())),
            acknowledged_number: watch::Sender::new(0),
        });
        let sender = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(stream.clone().send_batches(socket)));
        let run_action = async {
            let result = action(stream.clone()).await;
            stream.append_and_wait(Entry::Count("finished_stream".into())).await;
            result
        };
        tokio::select! {
            result = run_action => result,
            error = sender => Err(error?.context(format!("lost the recorder at {address}"))),
        }
    }

    /// Returns a strictly increasing time in nanoseconds, which a change of the wall clock does not affect.
    pub fn get_time(&self) -> u64 {
        self.last_time
            .fetch_max(self.origin + self.start.elapsed().as_nanos().saturating_as::<u64>(), Ordering::SeqCst);
        self.last_time.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// Returns the number of the batch that carries `entry`.
    pub fn append(&self, entry: Entry) -> u64 {
        let (number, entries) = &mut *self.next_batch.lock();
        entries.push(entry);
        *number
    }

    pub async fn append_and_wait(&self, entry: Entry) {
        let number = self.append(entry);
        let _ = self.acknowledged_number.subscribe().wait_for(|&acknowledged| acknowledged >= number).await;
    }

    pub fn add_count(&self, name: impl Into<String>) {
        self.append(Entry::Count(name.into()));
    }

    pub fn report_problem(&self, description: String) {
        tracing::error!(description, "problem");
        self.append(Entry::Problem(description));
    }

    async fn send_batches(self: Arc<Self>, mut socket: TcpStream) -> anyhow::Error {
        let stream_id = rand::random();
        let mut acknowledgement_time = self.get_time();
        loop {
            let (number, entries) = {
                let mut batch = self.next_batch.lock();
                let next_batch = (batch.0 + 1, Vec::new());
                std::mem::replace(&mut *batch, next_batch)
            };
            let exchange = async {
                let body = postcard::to_vec(&Batch { stream_id, acknowledgement_time, entries })?;
                socket.set_nodelay(true)?;
                socket.write_all(&build_frame(&body)).await?;
                anyhow::Ok(socket.read_u8().await?)
            };
            if let Err(error) = exchange.await {
                return error;
            }
            acknowledgement_time = self.get_time();
            self.acknowledged_number.send_replace(number);
            sleep(BATCH_INTERVAL).await;
        }
    }
}

fn build_frame(body: &[u8]) -> Vec<u8> {
    [&body.len().strict_as::<u32>().to_be_bytes(), body].concat()
}

/// Appends the batches of all streams to one compressed file, in the order in which it acknowledges them.
pub struct Recorder {
    listener: TcpListener,
    file: Arc<Mutex<zstd::Encoder<'static, File>>>,
    streams: TaskTracker,
}

impl Recorder {
    pub fn create(listener: TcpListener, path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { listener, file: Arc::new(Mutex::new(zstd::Encoder::new(file, 1)?)), streams: TaskTracker::new() })
    }

    /// Accepts streams until `action` ends, and then waits for the end of every stream.
    pub async fn record_during<T>(&self, action: impl Future<Output = T>) -> Result<T> {
        let accept_streams = async {
            loop {
                let (socket, address) = self.listener.accept().await?;
                let file = self.file.clone();
                self.streams.spawn(async move {
                    let result = receive_batches(socket, &file).await;
                    tracing::debug!(%address, ?result, "stream ended");
                });
            }
        };
        let run_action = async {
            let output = action.await;
            self.streams.close();
            self.streams.wait().await;
            self.file.lock().flush()?;
            Ok(output)
        };
        tokio::select! {
            result = accept_streams => result,
            result = run_action => result,
        }
    }

    pub fn finish(self) -> Result<()> {
        Ok(self.file.lock().do_finish()?)
    }
}

async fn receive_batches(mut socket: TcpStream, file: &Mutex<impl Write>) -> Result<()> {
    socket.set_nodelay(true)?;
    loop {
        let read_body = async {
            let length = socket.read_u32().await?;
            ensure!(length <= MAX_BATCH_SIZE, "batch length {length} exceeds {MAX_BATCH_SIZE}");
            let mut body = vec![0; length as usize];
            socket.read_exact(&mut body).await?;
            Ok(body)
        };
        let frame = build_frame(&timeout(IDLE_TIMEOUT, read_body).await??);
        file.lock().write_all(&frame)?;
        socket.write_u8(0).await?;
    }
}

/// Passes each batch of the record at `path` to `visit`, in order.
pub fn read_batches(path: &Path, mut visit: impl FnMut(Batch)) -> Result<()> {
    let mut read_all = || {
        let mut reader = BufReader::new(zstd::Decoder::new(File::open(path)?)?);
        while !reader.fill_buf()?.is_empty() {
            let mut length = [0; 4];
            reader.read_exact(&mut length)?;
            let mut body = Vec::new();
            reader.by_ref().take(u32::from_be_bytes(length).into()).read_to_end(&mut body)?;
            visit(postcard::from_bytes(&body)?);
        }
        anyhow::Ok(())
    };
    read_all().with_context(|| format!("cannot read record {}", path.display()))
}
