//! Measures a running dev-store's capacity and its latency beyond the model, through the product's S3 client.
//!
//! It replaces the store's settings with a constant latency and no rate limits, so each request's expected duration is
//! known. Requests follow an open-loop schedule, and are timed from their actual start to exclude this program's timer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use az::SaturatingAs;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use tokio::task::JoinSet;
use wakedisk_dev_store::{ControlClient, DEFAULT_BUCKET, Latency, SECRET_ACCESS_KEY, Settings};
use wakedisk_store::{Backend, PutCondition, S3Backend, S3Options};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LATENCY: Duration = Duration::from_millis(110);
const BYTES_PER_SECOND: f64 = 100e6;
const KEY_COUNT: u32 = 256;
/// The rate rises linearly during the warm-up, which opens the connections and is not measured.
const WARMUP_SECONDS: f64 = 2.0;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Method {
    Get,
    Put,
}

#[derive(Parser)]
struct Args {
    endpoint: String,
    method: Method,
    /// Bytes per request
    size: usize,
    /// Requests per second
    rate: u32,
    #[arg(long, default_value_t = 5)]
    seconds: u32,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Args { endpoint, method, size, rate, seconds } = Args::parse();
    ensure!(rate > 0 && seconds > 0, "rate and seconds must be positive");
    wakedisk_dev_store::reserve_descriptor_table();
    let control = ControlClient::new(&endpoint);
    let options = S3Options::for_endpoint(&endpoint, "load", SECRET_ACCESS_KEY);
    let backend = Arc::new(S3Backend::new(&format!("s3://{DEFAULT_BUCKET}/load"), &options)?);
    let body: Bytes = rand::random_iter().take(size).collect();
    let keys: Vec<_> = (0..KEY_COUNT).map(|index| index.to_string()).collect();
    control.set_settings(&Settings::UNLIMITED).await?;
    for key in &keys {
        backend.put(key, vec![body.clone()], PutCondition::None).await?;
    }
    let latency = Latency::Uniform { minimum: LATENCY, maximum: LATENCY };
    control.set_settings(&Settings { latency, ..Settings::UNLIMITED }).await?;
    control.reset_counters().await?;

    let expected = LATENCY.as_secs_f64() + size as f64 / BYTES_PER_SECOND;
    let warmup_count = (f64::from(rate) * WARMUP_SECONDS / 2.0).saturating_as::<u32>();
    let request_count = warmup_count + rate * seconds;
    let mut requests = JoinSet::new();
    let start = Instant::now();
    for index in 0..request_count {
        let offset = match index.checked_sub(warmup_count) {
            Some(measured_index) => WARMUP_SECONDS + f64::from(measured_index) / f64::from(rate),
            None => WARMUP_SECONDS * (f64::from(index) / f64::from(warmup_count)).sqrt(),
        };
        tokio::time::sleep_until((start + Duration::from_secs_f64(offset)).into()).await;
        let (backend, body, key) = (backend.clone(), body.clone(), keys[(index % KEY_COUNT) as usize].clone());
        requests.spawn(async move {
            let sent_at = Instant::now();
            let received = match method {
                Method::Get => Some(backend.get(&key, None).await?.bytes),
                Method::Put => backend.put(&key, vec![body.clone()], PutCondition::None).await.map(|_| None)?,
            };
            let excess_ms = (sent_at.elapsed().as_secs_f64() - expected) * 1000.0;
            ensure!(received.is_none_or(|received| received == body), "key {key} has the wrong content");
            Ok((index >= warmup_count).then_some(excess_ms))
        });
    }
    let results = requests.join_all().await;
    let achieved_rate = f64::from(rate * seconds) / (start.elapsed().as_secs_f64() - WARMUP_SECONDS - expected);
    let mut samples = results.into_iter().filter_map(Result::transpose).collect::<Result<Vec<f64>>>()?;
    samples.sort_by(f64::total_cmp);
    let [minimum, p50, p99] = [0, 50, 99].map(|percentile| samples[samples.len() * percentile / 100]);
    let late_count = control.get_counters().await?.late_response_count;
    println!(
        "{method:?} {size} B: {achieved_rate:.0} requests/s, {:.2} GB/s; \
         excess ms: min {minimum:.2}, p50 {p50:.2}, p99 {p99:.2}; {late_count} of {request_count} responses late",
        achieved_rate * size as f64 / 1e9
    );
    Ok(backend.delete(&keys).await?)
}
