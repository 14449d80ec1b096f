//! `bench scale`: the operations whose cost must not grow with the fleet or its history. Every answer is verified.

mod collection;
pub(crate) mod population;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use wakedisk_api::{Client, Disk, DiskState, FsckRequest, ListQuery};

use self::population::{GROUP_COUNT, GROUP_LABEL, PopulationArgs, format_fork_name, format_tenant_prefix};
use crate::guest::{Guest, verify_disks};
use crate::histogram::LatencyHistogram;
use crate::load::{Load, LoadArgs, collect_samples};
use crate::print_progress;
use crate::report::Report;
use crate::setup::{Setup, SetupArgs, collect_concurrently};

const PAGE_SAMPLE_COUNT: u32 = 20;
/// The guests that flush during `finalize`.
const GUEST_COUNT: usize = 10;
const DELETED_DISK_COUNT: u32 = 100;
const TAKEOVER_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
enum Case {
    /// `finalize`, of a store that hosts of the previous release have filled
    Finalize,
    /// `list-names`
    Names,
    /// Pages of `list` that start at random names, with each filter, and `list-deleted`
    Pages,
    /// `fsck` of the metadata
    Fsck,
    /// The requests of a host whose --awake-disks are idle
    Idle,
    /// The rate at which GC collects purged forks, of 25 a second and host
    Purges,
    /// The time from the end of a retention until the space is free
    Retention,
    /// `list --host` and `drain` of a running host, and `list --host` of one that was killed
    Hosts,
}

#[derive(Debug, Clone, clap::Args)]
pub struct ScaleArgs {
    /// What to measure; repeatable. Without a value, the store is only filled
    #[arg(long = "case", value_name = "CASE", value_delimiter = ',', num_args = 0.., default_value = "names,pages,hosts")]
    cases: Vec<Case>,
    #[command(flatten)]
    population: PopulationArgs,
    /// An earlier run with the same counts has filled --store-endpoint
    #[arg(long, requires = "store_endpoint")]
    populated: bool,
    /// Number of disks that the host of the cases `hosts` and `idle` holds
    #[arg(long, value_name = "COUNT", default_value_t = 800)]
    awake_disks: u32,
    /// For how long the case `idle` counts requests
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    idle_duration: Duration,
    #[command(flatten)]
    setup: SetupArgs,
}

struct Experiment {
    args: ScaleArgs,
    setup: Setup,
    client: Client,
    report: Report,
    /// In the order of listings.
    live_names: Vec<String>,
}

fn sort_names(names: &mut [String]) {
    names.sort_by_cached_key(|name| format!("{name}/"));
}

fn check_names(actual: impl IntoIterator<Item = String>, expected: &[String], subject: &str) -> Result<()> {
    let mut actual = Vec::from_iter(actual);
    sort_names(&mut actual);
    let difference = actual.iter().zip(expected).find(|(actual, expected)| actual != expected);
    ensure!(actual == expected, "{subject} has {} names instead of {}: {difference:?}", actual.len(), expected.len());
    Ok(())
}

fn get_names(disks: Vec<Disk>) -> impl Iterator<Item = String> {
    disks.into_iter().map(|disk| disk.name)
}

impl Experiment {
    /// Reports the duration and the requests of `operation` under `name`.
    async fn measure<T, E: Into<anyhow::Error>>(
        &mut self,
        name: &str,
        operation: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        print_progress(format_args!("measuring {name}"));
        let (start, start_time) = (self.setup.take_sample().await?, Instant::now());
        let output = operation.await.map_err(Into::into).with_context(|| format!("{name} failed"))?;
        self.report.add_maximum(&format!("{name}_seconds"), start_time.elapsed().as_secs_f64());
        self.report.add_phase_usage(&format!("{name}_"), &start, &self.setup.take_sample().await?);
        Ok(output)
    }

    /// Checks that each page has exactly the names that satisfy `is_expected`, from its start to its `next_after`.
    async fn measure_pages(
        &mut self,
        name: &str,
        query: ListQuery,
        is_expected: impl Fn(&String) -> bool,
    ) -> Result<()> {
        let prefix = query.prefix.clone().unwrap_or_default();
        let candidates = Vec::from_iter(self.live_names.iter().filter(|name| name.starts_with(&prefix)));
        let mut latencies = Vec::new();
        for _ in 0..PAGE_SAMPLE_COUNT {
            let index = rand::random_range(0..candidates.len());
            let (query, start_time) =
                (ListQuery { after: Some(candidates[index].clone()), ..query.clone() }, Instant::now());
            let page = self.client.list_disks(&query).await?;
            latencies.push(start_time.elapsed());
            let is_covered =
                |name: &&&String| page.next_after.as_ref().is_none_or(|end| format!("{name}/") <= format!("{end}/"));
            let covered = candidates[index + 1..].iter().take_while(is_covered).copied();
            let expected = Vec::from_iter(covered.filter(|name| is_expected(name)).cloned());
            check_names(get_names(page.disks), &expected, name)?;
        }
        self.report.add_latency(&format!("{name}_ms"), LatencyHistogram::from_iter(latencies));
        Ok(())
    }

    async fn measure_filters(&mut self) -> Result<()> {
        let (client, fork_count) = (self.client.clone(), self.args.population.fork_count);
        let labelled = BTreeSet::from_iter((0..fork_count).step_by(GROUP_COUNT as usize).map(format_fork_name));
        self.measure_pages("page", ListQuery::default(), |_| true).await?;
        let query = ListQuery { prefix: Some(format_tenant_prefix(0)), ..ListQuery::default() };
        self.measure_pages("prefix_page", query, |_| true).await?;
        let query = ListQuery { labels: vec![(GROUP_LABEL.to_owned(), "0".to_owned())], ..ListQuery::default() };
        self.measure_pages("label_page", query.clone(), |name| labelled.contains(name)).await?;
        let expected = Vec::from_iter(self.live_names.iter().filter(|name| labelled.contains(*name)).cloned());
        check_names(
            get_names(self.measure("list_label", client.find_all_disks(query)).await?),
            &expected,
            "the label",
        )?;
        self.measure_pages("state_page", ListQuery { state: Some(DiskState::Awake), ..ListQuery::default() }, |_| {
            false
        })
        .await?;

        let mut names = self.setup.create_disks(DELETED_DISK_COUNT as usize, 1 << 30).await?;
        sort_names(&mut names);
        collect_concurrently(names.iter().map(async |name| Ok(client.delete_disk(name).await?))).await?;
        let deleted = self.measure("list_deleted", client.list_deleted_disks()).await?;
        check_names(deleted.into_iter().map(|disk| disk.name), &names, "list-deleted")?;
        collect_concurrently(names.iter().map(async |name| Ok(client.purge_disk(name, None).await?))).await.map(drop)
    }

    async fn measure_hosts(&mut self) -> Result<()> {
        let mut names =
            Vec::from_iter((0..self.args.awake_disks.min(self.args.population.fork_count)).map(format_fork_name));
        sort_names(&mut names);
        let host_index = self.setup.get_cluster()?.get_hosts().len();
        let (host, client) = (self.setup.get_cluster()?.add_host(&[]).await?, self.client.clone());
        let query = ListQuery { host: Some(host.name().to_owned()), ..ListQuery::default() };
        let wake_disks = async |setup: &Setup| {
            collect_concurrently(names.iter().map(|name| setup.wake_disk(name, host_index, false))).await
        };
        wake_disks(&self.setup).await?;
        let disks = self.measure("list_live_host", client.find_all_disks(query.clone())).await?;
        check_names(get_names(disks), &names, "the running host")?;
        let awake_query = ListQuery { state: Some(DiskState::Awake), ..ListQuery::default() };
        check_names(
            get_names(self.measure("list_awake", client.find_all_disks(awake_query)).await?),
            &names,
            "the awake disks",
        )?;
        check_names(self.measure("drain", host.client().drain_host()).await?.slept_disks, &names, "the drain")?;
        check_names(
            self.measure("empty_drain", host.client().drain_host()).await?.slept_disks,
            &[],
            "the second drain",
        )?;

        host.client().cancel_drain().await?;
        wake_disks(&self.setup).await?;
        host.kill();
        while let Some(name) = names.first()
            && client.get_disk_status(name).await?.disk.state == DiskState::Awake
        {
            sleep(TAKEOVER_POLL_INTERVAL).await;
        }
        let disks = self.measure("list_dead_host", client.find_all_disks(query)).await?;
        check_names(get_names(disks), &names, "the dead host")?;
        collect_concurrently(names.iter().map(async |name| Ok(client.sleep_or_discard_unflushed(name).await?)))
            .await
            .map(drop)
    }

    async fn measure_finalization(&mut self) -> Result<()> {
        let (client, recorder) = (self.client.clone(), self.setup.create_recorder()?);
        let disks = self.setup.open_disks(GUEST_COUNT, 1 << 30).await?;
        let guests = Guest::connect_all(&recorder, &disks).await?;
        let load = Load::start(&LoadArgs { rate: Some(50.0), ..LoadArgs::default() }, &guests)?;
        let start_time = Instant::now();
        let result = self.measure("finalize", client.finalize_bucket(drop)).await?;
        ensure!(!result.was_finalized && result.damaged_disk_count == 0, "finalize reported {result:?}");
        let period = start_time..Instant::now();
        self.report.add_flushes(&collect_samples(&guests, load.stop().await)?, &period);
        verify_disks(&recorder, &guests).await?;
        Guest::disconnect_all(&guests).await;
        self.setup.sleep_disks(&disks).await?;
        collect_concurrently(disks.iter().map(async |disk| Ok(client.purge_disk(&disk.name, None).await?)))
            .await
            .map(drop)
    }

    async fn run_case(&mut self, case: Case) -> Result<()> {
        let (client, disk_count) = (self.client.clone(), self.live_names.len() as u64);
        match case {
            Case::Finalize => self.measure_finalization().await?,
            Case::Idle => self.measure_idle_cost().await?,
            Case::Purges => self.measure_purges().await?,
            Case::Retention => self.measure_retention().await?,
            Case::Names => {
                check_names(self.measure("names", client.list_disk_names("")).await?, &self.live_names, "list-names")?
            }
            Case::Pages => self.measure_filters().await?,
            Case::Hosts => self.measure_hosts().await?,
            Case::Fsck => {
                let result = self.measure("fsck", client.check_disks(&FsckRequest::default(), drop)).await?;
                ensure!((result.disk_count, result.problem_count) == (disk_count, 0), "fsck reported {result:?}");
                self.report.add_maximum("disks_per_host", disk_count as f64 / self.setup.get_host_count() as f64);
                self.report.add_ratio("fsck_disks_per_second_and_host", "disks_per_host", "fsck_seconds");
            }
        }
        Ok(())
    }
}

pub async fn run(mut args: ScaleArgs) -> Result<Report> {
    if args.cases.contains(&Case::Retention) {
        args.setup.cluster.host_args.push(format!("--delete-retention={}s", collection::RETENTION.as_secs()));
    }
    let setup = Setup::start(&args.setup).await?;
    let (client, population) = (setup.get_client(0)?, args.population);
    let title = format!(
        "scale: {} forks, {} purged names; {}",
        population.fork_count,
        population.purged_count,
        setup.describe()
    );
    let mut report = Report::new(title);
    if !args.populated {
        let start_time = Instant::now();
        population.populate_store(&client, setup.get_cluster()?.store_access()).await?;
        report.add_maximum("population_seconds", start_time.elapsed().as_secs_f64());
    }
    let mut live_names = Vec::from_iter(population.iter_live_names());
    sort_names(&mut live_names);
    let cases = BTreeSet::from_iter(args.cases.drain(..));
    let mut experiment = Experiment { args, setup, client, report, live_names };
    for case in cases {
        experiment.run_case(case).await?;
    }
    experiment.setup.shut_down().await?;
    Ok(experiment.report)
}
