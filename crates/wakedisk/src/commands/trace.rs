//! `wakedisk trace`: record, replay and check guest workloads against any NBD server.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_nbd::{Client, Server};
use wakedisk_workload::{
    BUILT_IN_TRACES, History, RangeSet, Recorder, RecordingDevice, RequestKind, Session, Trace, TraceSummary,
    check_history, fill_disk, replay_trace,
};

use crate::dev::{run_until_interrupted, serve_until_interrupted};
use crate::output::{format_table, print_text};

#[derive(Args)]
pub struct TraceArgs {
    #[command(subcommand)]
    command: TraceCommand,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum TraceCommand {
    /// Describe the built-in traces, or the given ones
    List {
        /// Built-in names or trace files
        traces: Vec<String>,
    },
    /// Serve an NBD proxy and record its requests until SIGINT, SIGTERM or SIGHUP
    Record(RecordArgs),
    /// Replay a trace onto a scratch disk and verify every read
    Replay(ReplayArgs),
    /// Hold histories against the durability promises
    Check(CheckArgs),
}

#[derive(Args)]
struct RecordArgs {
    /// The NBD URI to forward requests to
    uri: String,
    /// The Unix socket to serve; the proxy's URI is printed once it listens
    #[arg(long)]
    socket: PathBuf,
    /// The trace file to write
    #[arg(long, short)]
    output: PathBuf,
    /// Start with the recording paused; SIGUSR1 resumes and pauses it
    #[arg(long)]
    paused: bool,
    /// Include the written data in the trace, so that a replay compresses as the original did
    #[arg(long)]
    with_data: bool,
}

#[derive(Args)]
struct ReplayArgs {
    /// A built-in name (see `trace list`) or a trace file
    trace: String,
    /// The NBD URI of the disk
    uri: String,
    /// Append to this history file; pass the same file each time this disk is used
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Erase the whole disk first; needed if it holds data that the history does not describe
    #[arg(long)]
    erase: bool,
    /// Trust that the disk is empty, for servers that report every block as allocated
    #[arg(long, conflicts_with = "erase")]
    assume_empty: bool,
    /// Skip the guest's recorded pauses between requests
    #[arg(long)]
    no_think_time: bool,
    #[command(flatten)]
    identity: DiskIdentity,
}

#[derive(Args)]
struct CheckArgs {
    #[arg(required = true, value_name = "FILE")]
    histories: Vec<PathBuf>,
    /// First read every written block back from this NBD URI, and append the reads to the last FILE
    #[arg(long)]
    uri: Option<String>,
    #[command(flatten)]
    identity: DiskIdentity,
}

#[derive(Args)]
struct DiskIdentity {
    /// Distinguishes the disks of one history
    #[arg(long, default_value_t = 0)]
    disk_id: u64,
    /// The epoch that `wake` printed; needed if the disk's clients run on several machines
    #[arg(long)]
    epoch: Option<u64>,
}

impl DiskIdentity {
    async fn open_session(&self, recorder: &Recorder, uri: &str) -> anyhow::Result<(Client, Session)> {
        let client = Client::connect(uri).await?;
        let session = recorder.open_session(self.disk_id, self.epoch.unwrap_or(0), Arc::new(client.clone()));
        Ok((client, session))
    }

    fn find_written_blocks(&self, history: &History) -> RangeSet {
        let sessions = history.sessions.iter().filter(|session| session.disk_id == self.disk_id);
        sessions.flat_map(|session| session.find_written_ranges()).collect()
    }
}

/// A command's result as text and as JSON.
type Output = (String, Value);

pub async fn run(args: TraceArgs) -> anyhow::Result<()> {
    let (text, value) = match args.command {
        TraceCommand::List { traces } => list_traces(traces)?,
        TraceCommand::Record(args) => record_trace(args).await?,
        TraceCommand::Replay(args) => replay_onto_disk(args).await?,
        TraceCommand::Check(args) => check_histories(args).await?,
    };
    print_text(&if args.json { value.to_string() } else { text })?;
    ensure!(value["check"]["violation_count"].as_u64().unwrap_or(0) == 0, "the history breaks a promise");
    Ok(())
}

fn list_traces(mut names: Vec<String>) -> anyhow::Result<Output> {
    if names.is_empty() {
        names.extend(BUILT_IN_TRACES.iter().map(|trace| trace.name.to_owned()));
    }
    let (mut rows, mut values) = (Vec::new(), Vec::new());
    for name in names {
        let summary = Trace::load(&name)?.summarize();
        let built_in = wakedisk_workload::BuiltInTrace::find(&name);
        let (role, description) = (json!(built_in.map(|trace| trace.role)), built_in.map(|trace| trace.description));
        values.push(json!({"name": name, "role": role, "description": description, "summary": summary}));
        let TraceSummary { read_count, dependent_read_count, flush_count, empty_flush_count, .. } = summary;
        let format_mebibytes = |bytes: u64| format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20));
        rows.push([
            name,
            role.as_str().unwrap_or("-").to_owned(),
            format!("{read_count} ({dependent_read_count})"),
            format_mebibytes(summary.read_bytes),
            format_mebibytes(summary.written_bytes),
            format!("{flush_count} ({empty_flush_count})"),
            format!("{:.1}", summary.compression_ratio),
            format!("{:.1} s", summary.think_seconds),
            description.unwrap_or_default().to_owned(),
        ]);
    }
    let header =
        ["NAME", "ROLE", "READS (DEPENDENT)", "READ", "WRITTEN", "FLUSHES (EMPTY)", "RATIO", "THINK", "DESCRIPTION"];
    Ok((format_table(header, rows), json!({"traces": values})))
}

async fn record_trace(args: RecordArgs) -> anyhow::Result<Output> {
    let client = Client::connect(&args.uri).await?;
    // An unwritable path must fail now, not after the workload has run.
    std::fs::File::options()
        .create(true)
        .append(true)
        .open(&args.output)
        .with_context(|| format!("cannot write trace file {}", args.output.display()))?;
    let device = Arc::new(RecordingDevice::new(Arc::new(client.clone()), args.paused).with_data(args.with_data));
    let serve = async {
        let mut toggle = signal(SignalKind::user_defined1())?;
        let server = Server::bind(&args.socket, "trace", device.clone())
            .with_context(|| format!("cannot listen on {}", args.socket.display()))?;
        print_text(server.uri())?;
        while toggle.recv().await.is_some() {
            tracing::info!(is_paused = device.toggle_pause(), "toggled the recording");
        }
        anyhow::Ok(())
    };
    serve_until_interrupted(serve).await?;
    device.get_trace().save(&args.output)?;
    client.disconnect().await;
    list_traces(vec![std::path::absolute(&args.output)?.display().to_string()])
}

async fn is_blank(device: &dyn BlockDevice) -> anyhow::Result<bool> {
    let mut offset = 0;
    while offset < device.size() {
        for extent in device.get_extents(offset, device.size() - offset).await? {
            if extent.is_allocated {
                return Ok(false);
            }
            offset += extent.length;
        }
    }
    Ok(true)
}

/// Adds the recorder's sessions to `history` and to the file at `path`.
fn save_sessions(recorder: &Recorder, history: &mut History, path: Option<&Path>) -> anyhow::Result<()> {
    let new_history = recorder.get_history();
    if let Some(path) = path {
        new_history.append_to_file(path)?;
    }
    history.sessions.extend(new_history.sessions);
    Ok(())
}

async fn replay_onto_disk(args: ReplayArgs) -> anyhow::Result<Output> {
    let trace = Trace::load(&args.trace)?;
    let recorder = Recorder::new()?;
    let mut history = History::default();
    if let Some(path) = &args.history {
        history = if path.exists() { History::read_files(&[path])? } else { history };
        // An unwritable path must fail before the disk changes.
        History::default().append_to_file(path)?;
    }
    let (client, session) = args.identity.open_session(&recorder, &args.uri).await?;
    let (size, required_size) = (client.size(), trace.get_required_size());
    ensure!(size >= required_size, "trace {} needs {required_size} bytes, but the disk has {size}", args.trace);
    let is_new_disk = args.identity.find_written_blocks(&history).ranges().is_empty();
    if is_new_disk && !args.erase && !args.assume_empty && !is_blank(&client).await? {
        bail!("the disk holds data that a replay would destroy; pass --erase, or the --history that describes it");
    }

    let replay = async {
        if args.erase {
            session.write_zeroes(0, size / BLOCK_SIZE as u64).await?;
        }
        if is_new_disk || args.erase {
            fill_disk(&session, &trace, RequestKind::Read).await?;
        }
        let report = replay_trace(&session, &trace, !args.no_think_time).await?;
        session.flush().await.map(|()| report)
    };
    let result = run_until_interrupted(replay).await.context("the replay was interrupted");
    save_sessions(&recorder, &mut history, args.history.as_deref())?;
    let report = result?.context("the replay failed")?;
    client.disconnect().await;

    let check = check_history(&history);
    let (seconds, wait_seconds) = (report.elapsed.as_secs_f64(), report.wait_time.as_secs_f64());
    let text =
        format!("replayed {} in {seconds:.2} s, {wait_seconds:.2} s of it waiting on the disk\n{check}", args.trace);
    Ok((text, json!({"trace": args.trace, "seconds": seconds, "wait_seconds": wait_seconds, "check": check})))
}

async fn check_histories(args: CheckArgs) -> anyhow::Result<Output> {
    let mut history = History::read_files(&args.histories)?;
    if let Some(uri) = &args.uri {
        let blocks = args.identity.find_written_blocks(&history);
        ensure!(!blocks.ranges().is_empty(), "the history has no writes to --disk-id {}", args.identity.disk_id);
        let recorder = Recorder::new()?;
        let (client, session) = args.identity.open_session(&recorder, uri).await?;
        session.read_blocks(&blocks).await.context("cannot read the disk back")?;
        client.disconnect().await;
        save_sessions(&recorder, &mut history, args.histories.last().map(PathBuf::as_path))?;
    }
    let check = check_history(&history);
    Ok((check.to_string(), json!({"check": check})))
}
