//! `bench memory`: a memory snapshot on a mappable file, with the system calls of Firecracker and without a guest.

use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use az::StrictAs;
use memmap2::{MmapMut, MmapOptions};
use rand::seq::index::sample;
use tokio::task::block_in_place;
use wakedisk_api::{Protocol, WakeRequest, format_size};
use wakedisk_block::BLOCK_SIZE;
use wakedisk_workload::{BlockContent, Compressibility, Payload};

use crate::load::parse_aligned_size;
use crate::report::Report;
use crate::setup::{Setup, SetupArgs};

/// The pages of one write of the first snapshot, and of one read of the verification.
const BATCH_PAGE_COUNT: usize = 256;

#[derive(Debug, Clone, clap::Args)]
pub struct MemoryArgs {
    /// Size of the guest's memory, which is full of incompressible data
    #[arg(long, value_name = "SIZE", default_value = "2G", value_parser = parse_aligned_size)]
    size: u64,
    /// Memory that the guest touches after each resumption, with one thread
    #[arg(long, value_name = "SIZE", default_value = "64M", value_parser = parse_aligned_size)]
    touched_size: u64,
    /// That memory is in contiguous runs of this size, at random addresses
    #[arg(long, value_name = "SIZE", default_value = "64K", value_parser = parse_aligned_size)]
    run_size: u64,
    /// Random pages of that memory that the guest changes
    #[arg(long, value_name = "SIZE", default_value = "16M", value_parser = parse_aligned_size)]
    changed_size: u64,
    /// How long the guest runs before its next snapshot
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    run_duration: Duration,
    /// Write all memory in every snapshot, instead of the changed pages
    #[arg(long)]
    full_snapshots: bool,
    /// Number of resumptions, each on a new host. The first has no access history
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    resumptions: u64,
    #[command(flatten)]
    setup: SetupArgs,
}

fn count_pages(size: u64) -> usize {
    size.strict_as::<usize>() / BLOCK_SIZE
}

fn create_payload(write_number: u64) -> Payload {
    Payload { disk_id: 0, write_number, compressibility: Compressibility::NONE }
}

fn write_first_snapshot(path: &Path, page_count: usize) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    for page in (0..page_count).step_by(BATCH_PAGE_COUNT) {
        let data = create_payload(1).generate(page as u64, BATCH_PAGE_COUNT.min(page_count - page));
        file.write_all_at(&data, (page * BLOCK_SIZE) as u64)?;
    }
    Ok(file.sync_all()?)
}

fn map_file(path: &Path) -> Result<MmapMut> {
    // SAFETY: only this process writes to the file, and only the bytes that the mapping has.
    Ok(unsafe { MmapOptions::new().map_copy(&File::open(path)?) }?)
}

/// Checks that `data` starts with what `write_number` has put in `page`.
fn verify_page(page: usize, data: &[u8], write_number: u64) -> Result<()> {
    let content = BlockContent::identify(0, page as u64, &data[..BLOCK_SIZE]);
    ensure!(
        content == BlockContent::Written(write_number),
        "page {page} has {content:?} instead of write {write_number}"
    );
    Ok(())
}

fn verify_file(path: &Path, write_numbers: &[u64]) -> Result<()> {
    let (mut file, mut data) =
        (BufReader::with_capacity(BATCH_PAGE_COUNT * BLOCK_SIZE, File::open(path)?), [0; BLOCK_SIZE]);
    for (page, &write_number) in write_numbers.iter().enumerate() {
        file.read_exact(&mut data)?;
        verify_page(page, &data, write_number)?;
    }
    Ok(())
}

/// Writes each run of the ascending `pages` from `memory` to its offset in the file.
fn write_snapshot(path: &Path, memory: &[u8], pages: &[usize]) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    for run in pages.chunk_by(|page, next| page + 1 == *next) {
        let offset = run[0] * BLOCK_SIZE;
        file.write_all_at(&memory[offset..][..run.len() * BLOCK_SIZE], offset as u64)?;
    }
    Ok(file.sync_all()?)
}

pub async fn run(args: MemoryArgs) -> Result<Report> {
    let [page_count, touched_count, run_length, changed_count] =
        [args.size, args.touched_size, args.run_size, args.changed_size].map(count_pages);
    ensure!(
        changed_count <= touched_count && touched_count <= page_count && touched_count.is_multiple_of(run_length),
        "--touched-size must be a multiple of --run-size, between --changed-size and --size"
    );
    let runs = sample(&mut rand::rng(), page_count / run_length, touched_count / run_length);
    let touched_pages = Vec::from_iter(runs.iter().flat_map(|run| run * run_length..(run + 1) * run_length));
    let setup = Setup::start(&args.setup).await?;
    let (cluster, name) = (setup.get_cluster()?, setup.create_disks(1, args.size).await?.remove(0));
    let mut report = Report::new(format!("{} of memory, {}", format_size(args.size), args.setup.describe_cluster()));
    let mut client = setup.get_client(0)?;
    let mut request = WakeRequest { protocol: Protocol::File, mappable: true, ..WakeRequest::default() };

    let path = client.wake_disk(&name, &request).await?.socket_path;
    let start = Instant::now();
    block_in_place(|| write_first_snapshot(&path, page_count))?;
    request.if_content_version = client.sleep_disk(&name).await?.content_version;
    report.add_maximum("first_snapshot_and_sleep_seconds", start.elapsed().as_secs_f64());

    let mut write_numbers = vec![1; page_count];
    for number in 1..=args.resumptions {
        client = cluster.add_host(&[]).await?.client().clone();
        let wake_sample = setup.take_sample().await?;
        let start = Instant::now();
        let path = client.wake_disk(&name, &request).await?.socket_path;
        let mut memory = block_in_place(|| map_file(&path))?;
        block_in_place(|| touched_pages.iter().for_each(|page| _ = std::hint::black_box(memory[page * BLOCK_SIZE])));
        report.add_maximum(&format!("resumption_{number}_seconds"), start.elapsed().as_secs_f64());
        let verify_touched_page = |&page: &usize| verify_page(page, &memory[page * BLOCK_SIZE..], write_numbers[page]);
        block_in_place(|| touched_pages.iter().try_for_each(verify_touched_page))?;

        let indexes = sample(&mut rand::rng(), touched_count, changed_count);
        let mut changed_pages = Vec::from_iter(indexes.iter().map(|index| touched_pages[index]));
        changed_pages.sort_unstable();
        for &page in &changed_pages {
            write_numbers[page] = number + 1;
            create_payload(number + 1).fill(page as u64, &mut memory[page * BLOCK_SIZE..][..BLOCK_SIZE]);
        }
        tokio::time::sleep(args.run_duration).await;

        let pause_sample = setup.take_sample().await?;
        let written_pages = if args.full_snapshots { (0..page_count).collect() } else { changed_pages };
        block_in_place(|| write_snapshot(&path, &memory, &written_pages))?;
        drop(memory);
        request.if_content_version = client.sleep_disk(&name).await?.content_version;
        let (sleep_sample, prefix) = (setup.take_sample().await?, format!("sleep_{}_", number + 1));
        report.add_phase_usage(&format!("resumption_{number}_"), &wake_sample, &pause_sample);
        report.add_phase_usage(&prefix, &pause_sample, &sleep_sample);
        report.add_maximum(&format!("{prefix}seconds"), (sleep_sample.time - pause_sample.time).as_secs_f64());
        let uploaded_kib = report.get_value(&format!("{prefix}uploaded_kib")).context("the store has no counters")?;
        report.add_maximum(&format!("{prefix}upload_ratio"), uploaded_kib * 1024.0 / args.changed_size as f64);
    }

    let client = cluster.add_host(&[]).await?.client().clone();
    let path = client.wake_disk(&name, &request).await?.socket_path;
    block_in_place(|| verify_file(&path, &write_numbers))?;
    report.add_value("verified_block_count", page_count as f64);
    client.sleep_disk(&name).await?;
    setup.shut_down().await?;
    Ok(report)
}
