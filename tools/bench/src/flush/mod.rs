//! `bench flush`: the latency and cost of durable writes.

mod disturbance;
mod neighbours;
mod recovery;
pub(crate) mod timeline;

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use az::StrictAs;
use tokio::time::{sleep, sleep_until};
use wakedisk_dev_cluster::LOG_STORE_BUCKETS;
use wakedisk_dev_store::{Fault, FaultKind};

use self::disturbance::DisturbanceArgs;
use self::neighbours::NeighbourArgs;
use self::timeline::Timeline;
use crate::guest::Guest;
use crate::histogram::LatencyHistogram;
use crate::load::{FlushSample, Load, LoadArgs, collect_samples, parse_number};
use crate::report::Report;
use crate::run::{RunArgs, wait_for_start};
use crate::setup::{Setup, SetupArgs};

#[derive(Debug, Clone, clap::Args)]
pub struct FlushArgs {
    #[command(flatten)]
    run: RunArgs,
    /// Length of the measurement
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Length of the load before the measurement
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Also report the latency and usage of each interval of this length, as flush_latency_at_Ns_ms and the like
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    /// For each interval, also report the first host's metrics whose name or labels contain this text; repeatable
    #[arg(long = "host-metric", value_name = "TEXT", requires = "interval")]
    metric_patterns: Vec<String>,
    #[command(flatten)]
    load: LoadArgs,
    /// Number of further disks that do the same writes at --light-rate, and are reported as light_flush_*
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    light_disks: u16,
    /// Mean flushes per second of each light disk, also during a burst
    #[arg(long, value_name = "RATE", default_value_t = 5.0, value_parser = |text: &str| parse_number(text, 0.001, 1e6))]
    light_rate: f64,
    /// For the middle third of the measurement, this many of the --log-stores do not respond. They return empty
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    lost_zones: usize,
    #[command(flatten, next_help_heading = "Neighbours")]
    neighbours: NeighbourArgs,
    #[command(flatten, next_help_heading = "Link and disturbance")]
    disturbance: DisturbanceArgs,
    #[command(flatten, next_help_heading = "System")]
    setup: SetupArgs,
}

/// The first lost zone is that of the hosts, which gets every commit.
async fn lose_zones(setup: &Setup, zone_count: usize, window: &Range<Instant>) -> Result<()> {
    let third = (window.end - window.start) / 3;
    let lose_zone = async |bucket: &&str| {
        let control = setup.get_store_control()?;
        sleep_until((window.start + third).into()).await;
        let id = control.add_fault(&Fault::new(FaultKind::DropRequest).with_bucket(*bucket)).await?;
        sleep(third).await;
        control.empty_bucket(bucket).await?;
        control.remove_fault(id).await
    };
    futures::future::try_join_all(LOG_STORE_BUCKETS[..zone_count].iter().map(lose_zone)).await.map(drop)
}

/// Divides `duration` into periods of `interval`, of which the last may be shorter.
fn split_duration(duration: Duration, interval: Duration) -> impl Iterator<Item = Range<Duration>> {
    let starts = (0..).map(move |index| interval * index).take_while(move |start| *start < duration);
    starts.map(move |start| start..duration.min(start.saturating_add(interval)))
}

/// Returns the latencies of the flushes with a write that were scheduled in each `interval` of `window`.
fn summarize_intervals(samples: &[FlushSample], window: &Range<Instant>, interval: Duration) -> Vec<LatencyHistogram> {
    let interval_count = split_duration(window.end - window.start, interval).count();
    let mut histograms = vec![LatencyHistogram::default(); interval_count];
    for sample in samples.iter().filter(|sample| sample.is_write_scheduled_in(window)) {
        let index = (sample.scheduled_time - window.start).as_nanos() / interval.as_nanos();
        histograms[index.strict_as::<usize>()].record(sample.get_latency());
    }
    histograms
}

impl Report {
    /// Adds the latencies of the flushes scheduled within `window`, and the count and rate of those acknowledged in it.
    pub fn add_flushes(&mut self, samples: &[FlushSample], window: &Range<Instant>) {
        let scheduled = samples.iter().filter(|sample| window.contains(&sample.scheduled_time));
        for (name, is_empty) in [("flush_latency_ms", false), ("empty_flush_latency_ms", true)] {
            let mut selected = scheduled.clone().filter(|sample| sample.is_empty == is_empty).peekable();
            if selected.peek().is_some() {
                self.add_latency(name, selected.map(FlushSample::get_latency).collect());
            }
        }
        self.add_latency("generator_delay_ms", scheduled.map(|sample| sample.generator_delay).collect());
        let flush_count = samples.iter().filter(|sample| window.contains(&sample.end_time)).count() as f64;
        self.add_value("flush_count", flush_count);
        self.add_value("flushes_per_second", flush_count / (window.end - window.start).as_secs_f64());
    }

    /// Adds the latencies of the flushes with a write that were scheduled within `period`, if there are any.
    pub(crate) fn add_flush_period(&mut self, name: &str, samples: &[FlushSample], period: &Range<Instant>) {
        let selected = samples.iter().filter(|sample| sample.is_write_scheduled_in(period));
        let histogram: LatencyHistogram = selected.map(FlushSample::get_latency).collect();
        if histogram.count() > 0 {
            self.add_latency(name, histogram);
        }
    }

    /// Adds the latencies of a `group` of guests in each `interval` of `window`, named by its offset in seconds.
    pub(crate) fn add_flush_intervals(
        &mut self,
        group: &str,
        samples: &[FlushSample],
        window: &Range<Instant>,
        interval: Duration,
    ) {
        let histograms = (0..).zip(summarize_intervals(samples, window, interval));
        let mut worst_p99 = None;
        for (index, histogram) in histograms.filter(|(_, histogram)| histogram.count() > 0) {
            worst_p99 = Some(histogram.summarize().p99.max(worst_p99.unwrap_or(0.0)));
            self.add_latency(&format!("{group}_latency_at_{}s_ms", (interval * index).as_secs()), histogram);
        }
        if let Some(p99) = worst_p99 {
            self.add_maximum(&format!("{group}_worst_interval_p99_ms"), p99);
        }
    }
}

impl FlushArgs {
    /// Returns the parts of the measurement that have figures of their own, and the suffix of their names.
    fn list_periods(&self, disturbance: Option<&Range<Duration>>) -> [Vec<(String, Range<Duration>)>; 2] {
        let phases = disturbance.into_iter().flat_map(|period| {
            [("before", Duration::ZERO..period.start), ("during", period.clone()), ("after", period.end..self.duration)]
        });
        let phases = phases.filter(|(_, period)| !period.is_empty()).map(|(name, period)| (format!("_{name}"), period));
        let intervals = self.interval.into_iter().flat_map(|interval| split_duration(self.duration, interval));
        [phases.collect(), intervals.map(|period| (format!("_at_{}s", period.start.as_secs()), period)).collect()]
    }
}

pub async fn run(args: FlushArgs) -> Result<Report> {
    args.load.validate()?;
    ensure!(!args.duration.is_zero(), "--duration must be above zero");
    ensure!(args.interval.is_none_or(|interval| interval.as_secs() > 0), "--interval must be at least 1s");
    ensure!(args.lost_zones <= args.setup.cluster.log_stores, "--lost-zones must not exceed --log-stores");
    let disturbance_offsets = args.disturbance.get_period(args.duration)?;
    let [phases, intervals] = args.list_periods(disturbance_offsets.as_ref());
    let (light_count, neighbour_count) = (usize::from(args.light_disks), args.neighbours.count_disks());
    let disk_count = args.setup.resolve_disk_count(args.run.disks, light_count + neighbour_count);
    let setup = Setup::start(&args.setup).await?;
    let recorder = setup.create_recorder()?;
    let mut disks = setup.open_disks(disk_count + light_count, args.run.disk_size).await?;
    for _ in 0..neighbour_count {
        disks.push(setup.open_empty_disk(args.run.disk_size).await?);
    }
    let guests = Guest::connect_all(&recorder, &disks).await?;
    let (main_guests, other_guests) = guests.split_at(disk_count);
    let (light_guests, neighbour_guests) = other_guests.split_at(light_count);
    args.disturbance.set_link_limited(&setup, true).await?;
    wait_for_start(args.run.start_at).await?;

    let load = Load::start(&args.load, main_guests)?;
    let light_args = LoadArgs { rate: Some(args.light_rate), disk_skew: 0.0, ..args.load.clone() };
    let light_load = (light_count > 0).then(|| Load::start(&light_args, light_guests)).transpose()?;
    let load_start = Instant::now();
    let start_time = load_start + args.warm_up;
    let get_times = |offsets: &Range<Duration>| start_time + offsets.start..start_time + offsets.end;
    let (window, disturbance) = (start_time..start_time + args.duration, disturbance_offsets.as_ref().map(get_times));
    let neighbour_period = disturbance.clone().unwrap_or(load_start..window.end);
    let snapshot_offsets = phases.iter().chain(&intervals).map(|(_, period)| period.start);
    let snapshot_offsets = snapshot_offsets.chain([Duration::ZERO, args.duration]).collect();
    let run_load = async {
        let run_disturbance = async {
            let Some(period) = &disturbance else { return Ok(()) };
            args.disturbance.run_disturbance(&setup, &load, period).await
        };
        let (timeline, (), ()) = tokio::try_join!(
            Timeline::record(&setup, start_time, snapshot_offsets, &args.metric_patterns),
            lose_zones(&setup, args.lost_zones, &window),
            run_disturbance
        )?;
        // The load continues until here, so the last measured flushes do not meet an idle system.
        sleep(Duration::from_millis(500)).await;
        let stop_light_load = futures::future::OptionFuture::from(light_load.map(Load::stop));
        let (results, light_results, link_result) =
            tokio::join!(load.stop(), stop_light_load, args.disturbance.set_link_limited(&setup, false));
        link_result.map(|()| (timeline, results, light_results.unwrap_or_default()))
    };
    let run_neighbours = args.neighbours.run_neighbours(&args.load, neighbour_guests, neighbour_period, start_time);
    let ((timeline, results, light_results), neighbour_results) = tokio::try_join!(run_load, run_neighbours)?;
    let (samples, light_samples) =
        (collect_samples(main_guests, results)?, collect_samples(light_guests, light_results)?);

    let description = args.load.describe() + &args.neighbours.describe() + &args.disturbance.describe();
    let mut report = Report::new(format!("flush: {description}; {}", setup.describe()));
    report.add_value("disk_count", disk_count as f64);
    report.add_flushes(&samples, &window);
    report.add_flush_period("light_flush_latency_ms", &light_samples, &window);
    for (group, samples) in [("flush", &samples), ("light_flush", &light_samples)] {
        for (suffix, offsets) in &phases {
            report.add_flush_period(&format!("{group}_latency{suffix}_ms"), samples, &get_times(offsets));
        }
        if let Some(interval) = args.interval {
            report.add_flush_intervals(group, samples, &window, interval);
        }
    }
    if let Some(disturbance) = &disturbance {
        report.add_recovery(&samples, &window, disturbance);
    }
    let neighbour_duration = disturbance_offsets.map_or(args.duration, |offsets| offsets.end - offsets.start);
    args.neighbours.add_figures(&mut report, &neighbour_results, neighbour_duration);
    report.add_usage(timeline.get_usage(Duration::ZERO), timeline.get_usage(args.duration), "flush");
    for (suffix, offsets) in phases.iter().chain(&intervals) {
        timeline.add_period(&mut report, offsets, suffix);
    }
    args.run.finish_run(&setup, &recorder, &guests, &mut report).await?;
    Ok(report)
}
