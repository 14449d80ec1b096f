//! `bench jobs`: the completion time of recorded jobs.

mod lifecycle;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;
use wakedisk_workload::{BuiltInTrace, Recorder, ReplayReport, RequestKind, Trace, TraceRole, fill_disk, replay_trace};

use self::lifecycle::{DiskLifecycle, LifecycleTimes};
use crate::guest::Guest;
use crate::load::parse_number;
use crate::report::Report;
use crate::run::{RunArgs, wait_for_start};
use crate::setup::{Setup, SetupArgs, collect_concurrently};

/// The disks start at random times within this period, so that their flushes are not synchronized.
const START_PERIOD: Duration = Duration::from_secs(1);

/// How long a disk idles when it skips a job: about the duration of one on the standard store.
const IDLE_PERIOD: Duration = Duration::from_secs(15);

#[derive(Debug, Clone, clap::Args)]
pub struct JobsArgs {
    /// Built-in name or file of a job; repeatable. The disks take the jobs in turn [default: every built-in job]
    #[arg(long = "trace", value_name = "TRACE", value_delimiter = ',')]
    traces: Vec<String>,
    /// Default to the built-in jobs that have their real block contents
    #[arg(long, conflicts_with = "traces")]
    real_blocks: bool,
    #[command(flatten)]
    run: RunArgs,
    /// Keep starting jobs for this long, and let them finish [default: one job for each disk]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Zipf exponent: the disk of rank R runs each job with probability 1/R^EXPONENT, or idles for 15 s
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.0, requires = "duration")]
    #[arg(value_parser = |text: &str| parse_number(text, 0.0, 10.0))]
    disk_skew: f64,
    /// Probability that a job or an idle period is followed by a snapshot, a sleep and a wake, or a verified fork
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 0.0, 1.0))]
    lifecycle_fraction: f64,
    /// Also report the jobs that start in each interval of this many seconds, as flush_latency_at_Ns_ms and the like
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    interval: Option<u64>,
    /// Skip the guest's recorded pauses between requests
    #[arg(long)]
    no_think_time: bool,
    #[command(flatten)]
    setup: SetupArgs,
}

pub(crate) struct NamedTrace {
    /// Usable in the name of a figure.
    pub label: String,
    pub trace: Trace,
}

impl NamedTrace {
    pub fn load(name_or_path: &str) -> Result<Self> {
        let stem = Path::new(name_or_path).file_stem().unwrap_or_default().to_string_lossy();
        Ok(Self { label: stem.replace('-', "_"), trace: Trace::load(name_or_path)? })
    }

    /// Loads `names`, or the built-in traces of `default_role` if there are none.
    pub fn load_all(names: &[String], default_role: TraceRole) -> Result<Vec<Self>> {
        if names.is_empty() {
            return BuiltInTrace::list_names(default_role).map(Self::load).collect();
        }
        let traces: Vec<_> = names.iter().map(|name| Self::load(name)).collect::<Result<_>>()?;
        for (index, trace) in traces.iter().enumerate() {
            let is_unique = traces[..index].iter().all(|earlier| earlier.label != trace.label);
            ensure!(is_unique, "--trace {} has the same name as an earlier one", names[index]);
        }
        Ok(traces)
    }

    pub fn join_labels(traces: &[Self]) -> String {
        traces.iter().map(|trace| trace.label.as_str()).collect::<Vec<_>>().join(", ")
    }
}

struct Schedule {
    args: JobsArgs,
    jobs: Vec<NamedTrace>,
    start_time: Instant,
    setup: Setup,
    recorder: Recorder,
    lifecycle_times: LifecycleTimes,
}

struct CompletedJob {
    job_index: usize,
    /// From the start of the schedule.
    start_offset: Duration,
    replay: ReplayReport,
}

impl Schedule {
    /// Returns the disk's last guest, and its jobs.
    async fn run_jobs(self: Arc<Self>, disk_index: usize, guest: Guest) -> Result<(Guest, Vec<CompletedJob>)> {
        sleep(START_PERIOD.mul_f64(rand::random())).await;
        let job_probability = ((disk_index + 1) as f64).powf(-self.args.disk_skew);
        let (name, mut results) = (guest.disk.name.clone(), Vec::new());
        let Self { setup, recorder, lifecycle_times: times, .. } = &*self;
        let mut disk = DiskLifecycle { setup, recorder, times, guest, snapshots: VecDeque::new() };
        for job_index in (0..self.jobs.len()).cycle().skip(disk_index) {
            let job = &self.jobs[job_index];
            if rand::random_bool(job_probability) {
                let start_offset = self.start_time.elapsed();
                let result = replay_trace(&disk.guest.session, &job.trace, !self.args.no_think_time).await;
                let replay = result.with_context(|| format!("{} failed on {name}", job.label))?;
                results.push(CompletedJob { job_index, start_offset, replay });
            } else {
                sleep(IDLE_PERIOD.min(self.get_remaining_time())).await;
            }
            if rand::random_bool(self.args.lifecycle_fraction) {
                disk.run_random_operation(&job.trace).await.with_context(|| format!("disk {name} failed"))?;
            }
            if self.get_remaining_time().is_zero() {
                break;
            }
        }
        Ok((disk.guest, results))
    }

    fn get_remaining_time(&self) -> Duration {
        self.args.duration.unwrap_or_default().saturating_sub(self.start_time.elapsed())
    }

    /// Adds the times of `results`, with `suffix` before the unit in their names.
    fn add_job_times(&self, report: &mut Report, results: &[CompletedJob], suffix: &str) {
        for (job_index, NamedTrace { label, .. }) in self.jobs.iter().enumerate() {
            let replays = results.iter().filter(|result| result.job_index == job_index).map(|result| &result.replay);
            if replays.clone().next().is_some() {
                let job_times = replays.clone().map(|replay| replay.elapsed).collect();
                report.add_latency(&format!("{label}_job{suffix}_ms"), job_times);
                report
                    .add_latency(&format!("{label}_wait{suffix}_ms"), replays.map(|replay| replay.wait_time).collect());
            }
        }
        let flush_latencies = results.iter().flat_map(|result| result.replay.flush_latencies.iter().copied());
        report.add_latency(&format!("flush_latency{suffix}_ms"), flush_latencies.collect());
    }
}

pub async fn run(args: JobsArgs) -> Result<Report> {
    let jobs = NamedTrace::load_all(&args.traces, if args.real_blocks { TraceRole::RealJob } else { TraceRole::Job })?;
    let disk_count = args.setup.resolve_disk_count(args.run.disks, 0);
    let setup = Setup::start(&args.setup).await?;
    let recorder = setup.create_recorder()?;
    let disks = setup.open_disks(disk_count, args.run.disk_size).await?;
    let guests = Guest::connect_all(&recorder, &disks).await?;
    let all_requests = Trace { requests: jobs.iter().flat_map(|job| job.trace.requests.clone()).collect() };
    collect_concurrently(guests.iter().map(async |guest| {
        let result = fill_disk(&guest.session, &all_requests, RequestKind::Read).await;
        result.with_context(|| format!("cannot write the data that the jobs read to {}", guest.disk.name))
    }))
    .await?;
    wait_for_start(args.run.start_at).await?;

    let start_sample = setup.take_sample().await?;
    let schedule = Arc::new(Schedule {
        args,
        jobs,
        start_time: Instant::now(),
        setup,
        recorder,
        lifecycle_times: LifecycleTimes::default(),
    });
    let tasks = guests.into_iter().enumerate().map(|(disk_index, guest)| {
        let task = tokio::spawn(schedule.clone().run_jobs(disk_index, guest));
        async { task.await? }
    });
    let (guests, results): (Vec<_>, Vec<_>) = try_join_all(tasks).await?.into_iter().unzip();
    let Schedule { args, jobs, setup, recorder, lifecycle_times, .. } = &*schedule;
    let end_sample = setup.take_sample().await?;

    let mut results: Vec<_> = results.into_iter().flatten().collect();
    results.sort_by_key(|result| result.start_offset);
    let mut report = Report::new(format!(
        "jobs: {}; disk skew {}, {} think time; {}",
        NamedTrace::join_labels(jobs),
        args.disk_skew,
        if args.no_think_time { "without" } else { "with" },
        setup.describe()
    ));
    report.add_value("disk_count", disk_count as f64);
    report.add_value("job_count", results.len() as f64);
    schedule.add_job_times(&mut report, &results, "");
    if let Some(interval) = args.interval {
        let get_interval_start = |result: &CompletedJob| result.start_offset.as_secs() / interval * interval;
        for group in results.chunk_by(|left, right| get_interval_start(left) == get_interval_start(right)) {
            schedule.add_job_times(&mut report, group, &format!("_at_{}s", get_interval_start(&group[0])));
        }
    }
    lifecycle_times.add_figures(&mut report);
    let flush_count = results.iter().map(|result| result.replay.flush_latencies.len()).sum::<usize>() as f64;
    report.add_value("flush_count", flush_count);
    report.add_value("flushes_per_second", flush_count / (end_sample.time - start_sample.time).as_secs_f64());
    report.add_usage(&start_sample, &end_sample, "flush");
    args.run.finish_run(setup, recorder, &guests, &mut report).await?;
    Ok(report)
}
