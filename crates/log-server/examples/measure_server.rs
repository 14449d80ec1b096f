//! Measures one log server alone, through the real client and loopback sockets.
//!
//! Each simulated host has one thread and at most two batches in flight. Flushes arrive at a fixed rate, are timed
//! from their scheduled start, and share the next batch.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use az::{Az, StrictAs};
use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rustls::{RootCertStore, ServerConfig};
use wakedisk_log_protocol::{Batch, BatchRange, Incarnation, LogServerClient, Request, StreamId};
use wakedisk_log_server::client::{ClientCredentials, create_connector};
use wakedisk_log_server::{DEFAULT_SEGMENT_SIZE, FileStorage, Journal, JournalOptions, Service, ServiceCredentials};

const MAX_BATCHES_IN_FLIGHT: usize = 2;
const INDEX_SIZE_PER_FLUSH: usize = 64;
const MAX_FLUSHES_PER_BATCH: u32 = 128;
const TRUNCATION_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Parser, Clone)]
struct Args {
    /// Is reused between runs, and gets a pool of 2 GiB
    data_dir: PathBuf,
    #[arg(long, default_value_t = 1)]
    hosts: u128,
    /// Flushes per second of each host [default: one after the other]
    #[arg(long)]
    rate: Option<u32>,
    /// Bytes of each flush
    #[arg(long, default_value_t = 8300)]
    size: usize,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    #[arg(long)]
    tls: bool,
    /// Recoverers that fence and read a dead host's log of 256 MiB, again and again
    #[arg(long, default_value_t = 0)]
    recoverers: usize,
}

#[derive(Clone)]
struct Credentials(Option<(Arc<ServerConfig>, Arc<RootCertStore>)>);

impl Credentials {
    fn generate_tls() -> anyhow::Result<Self> {
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        let key = rustls::pki_types::PrivatePkcs8KeyDer::from(generated.signing_key.serialize_der());
        let builder = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        let config = builder.with_single_cert(vec![generated.cert.der().clone()], key.into())?;
        let mut roots = RootCertStore::empty();
        roots.add(generated.cert.der().clone())?;
        Ok(Self(Some((config.into(), roots.into()))))
    }
}

impl ServiceCredentials for Credentials {
    fn is_host_token(&self, _: &str) -> bool {
        true
    }

    fn get_tls_config(&self) -> Option<Arc<ServerConfig>> {
        self.0.clone().map(|tls| tls.0)
    }
}

impl ClientCredentials for Credentials {
    fn get_token(&self) -> String {
        String::new()
    }

    fn get_authorities(&self) -> Option<Arc<RootCertStore>> {
        self.0.clone().map(|tls| tls.1)
    }

    fn allows_cleartext_tokens(&self) -> bool {
        false
    }
}

struct Host {
    client: Arc<dyn LogServerClient>,
    stream: StreamId,
    incarnation: Incarnation,
    payload: Bytes,
    args: Args,
    started_at: Instant,
    state: Mutex<HostState>,
}

struct HostState {
    sent_flush_count: u32,
    batch_count: u64,
    in_flight_count: usize,
    latencies: Histogram<u64>,
}

impl Host {
    async fn open(client: Arc<dyn LogServerClient>, log_id: u128, args: &Args) -> anyhow::Result<Arc<Self>> {
        let stream = StreamId { bucket_id: 0, log_id, group_number: 0 };
        let incarnation = client.open_stream(stream).await?.incarnation;
        let mut payload = vec![0; args.size.max(INDEX_SIZE_PER_FLUSH) * MAX_FLUSHES_PER_BATCH as usize];
        rand::fill(&mut payload[..]);
        let state =
            HostState { sent_flush_count: 0, batch_count: 0, in_flight_count: 0, latencies: Histogram::new(3)? };
        let (payload, args, started_at) = (payload.into(), args.clone(), Instant::now());
        Ok(Arc::new(Self { client, stream, incarnation, payload, args, started_at, state: Mutex::new(state) }))
    }

    fn create_append(&self, number: u64, flush_count: usize) -> Request {
        let [index, data] = [INDEX_SIZE_PER_FLUSH, self.args.size].map(|size| self.payload.slice(..size * flush_count));
        Request::Append { stream: self.stream, incarnation: self.incarnation, batch: Batch::new(number, index, [data]) }
    }

    /// Sends the flushes that are due, unless too many batches are in flight.
    fn send_batch(self: &Arc<Self>) {
        let (mut state, now) = (self.state.lock(), self.started_at.elapsed());
        let (first, interval) = (state.sent_flush_count, self.args.rate.map(|rate| Duration::from_secs(1) / rate));
        let (due_count, max_in_flight) = match interval {
            Some(interval) => (now.div_duration_f64(interval).az::<u32>() + 1, MAX_BATCHES_IN_FLIGHT),
            None => (first + 1, 1),
        };
        let flushes = first..due_count.min(first + MAX_FLUSHES_PER_BATCH);
        if flushes.is_empty() || state.in_flight_count == max_in_flight || now.as_secs() >= self.args.seconds {
            return;
        }
        (state.sent_flush_count, state.batch_count) = (flushes.end, state.batch_count + 1);
        state.in_flight_count += 1;
        let (host, append) = (self.clone(), self.create_append(state.batch_count, flushes.len()));
        let record_latencies = move |result: Result<_, _>| {
            result.expect("the append succeeds");
            let (mut state, ended_at) = (host.state.lock(), host.started_at.elapsed());
            for started_at in flushes.map(|index| interval.map_or(now, |interval| interval * index)) {
                state.latencies += (ended_at - started_at).as_micros().strict_as::<u64>();
            }
            state.in_flight_count -= 1;
            drop(state);
            host.send_batch();
        };
        self.client.send_request(append, Box::new(record_latencies)).expect("the send buffer has room");
    }

    /// Sends each flush at its time, if no answer has sent it by then.
    fn pace_flushes(self: &Arc<Self>) {
        self.send_batch();
        while let Some(rate) = self.args.rate.filter(|_| self.started_at.elapsed().as_secs() < self.args.seconds) {
            std::thread::sleep(Duration::from_secs(1) / rate);
            self.send_batch();
        }
    }

    async fn truncate_regularly(&self) -> anyhow::Result<()> {
        while self.started_at.elapsed().as_secs() < self.args.seconds {
            let floor = self.state.lock().batch_count;
            tokio::time::sleep(TRUNCATION_INTERVAL).await;
            self.client.truncate_stream(self.stream, self.incarnation, floor).await?;
        }
        Ok(())
    }
}

type Connect = dyn Fn() -> Arc<dyn LogServerClient> + Sync;

fn build_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

fn run_host(connect: &Connect, log_id: u128, args: &Args) -> anyhow::Result<(Histogram<u64>, u64)> {
    let runtime = build_runtime()?;
    let host = runtime.block_on(async { Host::open(connect(), log_id, args).await })?;
    std::thread::scope(|scope| {
        scope.spawn(|| host.pace_flushes());
        runtime.block_on(host.truncate_regularly())
    })?;
    let state = host.state.lock();
    Ok((state.latencies.clone(), state.batch_count))
}

async fn run_recoverer(
    client: Arc<dyn LogServerClient>,
    stream: StreamId,
    read_bytes: Arc<AtomicU64>,
) -> anyhow::Result<()> {
    loop {
        for batches in client.fence_stream(stream, 0).await?.batches.chunks(256) {
            let ranges = batches.iter().map(|batch| BatchRange {
                batch_number: batch.number,
                offset: 0,
                length: batch.data_size,
            });
            let contents = client.read_ranges(stream, &Vec::from_iter(ranges)).await?;
            read_bytes.fetch_add(contents.iter().flatten().map(|bytes| bytes.len() as u64).sum(), Relaxed);
        }
    }
}

/// Returns the CPU time of the server's connections.
fn get_server_cpu_time() -> anyhow::Result<Duration> {
    let mut total = Duration::ZERO;
    for task in std::fs::read_dir("/proc/self/task")? {
        let read_file = |name| std::fs::read_to_string(task.as_ref().ok()?.path().join(name)).ok();
        if let Some(statistics) = read_file("comm").filter(|name| name == "connection\n").and(read_file("schedstat")) {
            total += Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?);
        }
    }
    Ok(total)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let credentials = if args.tls { Credentials::generate_tls()? } else { Credentials(None) };
    let (zone, generate_random) = (String::new(), Box::new(rand::random));
    let options = JournalOptions { zone, segment_size: DEFAULT_SEGMENT_SIZE, max_log_bytes: 1 << 30, generate_random };
    let journal = Journal::open(FileStorage::open(&args.data_dir, Some(2 << 30))?, options)?;
    let (service, listener) =
        (Service::new(journal, credentials.clone()), tokio::net::TcpListener::bind("127.0.0.1:0").await?);
    let url = format!("{}://{}", if args.tls { "tls" } else { "tcp" }, listener.local_addr()?);
    tokio::spawn(async move { service.serve(listener, std::future::pending::<()>()).await });
    let connect = move || create_connector(tokio::spawn, credentials.clone())(&url).expect("the URL is valid");
    let (client, read_bytes) = (connect(), Arc::new(AtomicU64::new(0)));
    for summary in client.list_streams(0).await? {
        client.delete_stream(summary.stream).await?;
    }
    if args.recoverers > 0 {
        let dead_host = Host::open(client, u128::MAX, &Args { size: 4096, ..args.clone() }).await?;
        for number in 0..8192 {
            dead_host.client.run_request(dead_host.create_append(number, 8)).await?;
        }
        (0..args.recoverers)
            .for_each(|_| drop(tokio::spawn(run_recoverer(connect(), dead_host.stream, read_bytes.clone()))));
    }
    let (mut latencies, mut batch_count, start_cpu_time) = (Histogram::<u64>::new(3)?, 0, get_server_cpu_time()?);
    let cpu_time = std::thread::scope(|scope| {
        let (connect, args) = (&connect, &args);
        let hosts = Vec::from_iter((0..args.hosts).map(|log_id| scope.spawn(move || run_host(connect, log_id, args))));
        std::thread::sleep(Duration::from_secs(args.seconds) - Duration::from_millis(10));
        let cpu_time = get_server_cpu_time()? - start_cpu_time;
        for host in hosts {
            let (host_latencies, host_batch_count) = host.join().expect("the host does not panic")?;
            (latencies, batch_count) = (latencies.clone() + host_latencies, batch_count + host_batch_count);
        }
        anyhow::Ok(cpu_time)
    })?;
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| latencies.value_at_quantile(quantile));
    let [flush_rate, batch_rate, read_rate] =
        [latencies.len(), batch_count, read_bytes.load(Relaxed) / 1_000_000].map(|count| count / args.seconds);
    let server_cores = cpu_time.as_secs_f64() / args.seconds as f64;
    println!(
        "p50={p50}us p99={p99}us max={max}us flushes/s={flush_rate} batches/s={batch_rate} server_cores={server_cores:.2} read_MB/s={read_rate}"
    );
    std::process::exit(0)
}
