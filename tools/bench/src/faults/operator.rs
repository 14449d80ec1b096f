//! An operator who deletes, recreates, snapshots, restores, resizes and forks one disk, through any host.
//!
//! Its timeouts are short, and it repeats a failed request on another host, as `docs/cli.md` advises. Nobody else uses
//! its disk, so every response and read must agree with a sequential model. A request that takes effect late does not.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{
    AUTO_HOST, ApiError, Attachment, Client, DiskState, ErrorKind, LabelUpdate, ListQuery, UndeleteRequest, WakeRequest,
};
use wakedisk_block::{BLOCK_SIZE, BlockDevice, BlockError};
use wakedisk_workload::{BlockContent, Compressibility, Payload};

use super::guests::{PROGRESS_TIMEOUT, is_force_allowed};
use super::machine::SupervisedHost;
use super::record::{Entry, RecordStream};

const INITIAL_SIZE: u64 = 1 << 30;
const BLOCK_COUNT: usize = 4;
/// Only these may fail with `unflushed_writes`.
const VERBS_THAT_NEED_WRITES: [&str; 7] = ["sleep", "resize", "snapshot_create", "wake", "restore", "delete", "purge"];
const SNAPSHOT_NAMES: [&str; 2] = ["a", "b"];
const LABEL_KEY: &str = "step";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
const HOST_LISTING_INTERVAL: Duration = Duration::from_secs(5);
/// It allows one retransmission of a SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The API URLs of all hosts that were ever listed, each with whether its machine is known to be dead.
pub type ApiUrls = Arc<Mutex<BTreeMap<String, bool>>>;

pub async fn collect_api_urls(host: Arc<SupervisedHost>, api_urls: ApiUrls) {
    loop {
        let hosts = host.get_client().list_hosts().await.unwrap_or_default();
        // The host that creates the disks is reachable on its own machine only.
        for host in hosts.into_iter().filter(|host| !host.name.starts_with("creator")) {
            api_urls.lock().entry(host.api_url).or_insert(false);
        }
        sleep(HOST_LISTING_INTERVAL).await;
    }
}

/// Returns the URL of a request's next attempt, or `None` for the operator's own host. `failure` has the URL and the
/// error kind of the previous attempt.
///
/// After the faults, every live host must complete requests. A repetition on another one would hide a hang or a
/// persistent error. Only other machines' hosts may be unavailable, because they shut down.
pub async fn choose_api_url(
    api_urls: &ApiUrls,
    have_faults_stopped: bool,
    failure: Option<(String, ErrorKind)>,
) -> Option<String> {
    match (have_faults_stopped, failure) {
        (false, _) => api_urls.lock().keys().choose(&mut rand::rng()).cloned(),
        (true, Some((_, ErrorKind::HostUnavailable))) => None,
        (true, failure) => choose_live_url(api_urls, failure.map(|(api_url, _)| api_url)).await,
    }
}

/// Returns `preferred_url` or else a random URL, but none of a dead machine. A machine's relay accepts connections
/// whatever its host does, so a host that hangs is not left out.
pub async fn choose_live_url(api_urls: &ApiUrls, mut preferred_url: Option<String>) -> Option<String> {
    loop {
        let api_url = preferred_url.take().or_else(|| {
            api_urls
                .lock()
                .iter()
                .filter(|(_, is_dead)| !**is_dead)
                .choose(&mut rand::rng())
                .map(|(url, _)| url.clone())
        })?;
        let connect = TcpStream::connect(api_url.trim_start_matches("http://"));
        if matches!(tokio::time::timeout(CONNECT_TIMEOUT, connect).await, Ok(Ok(_))) {
            return Some(api_url);
        }
        api_urls.lock().insert(api_url, true);
    }
}

/// What a disk or snapshot must hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct State {
    size: u64,
    content: BlockContent,
}

const EMPTY_STATE: State = State { size: INITIAL_SIZE, content: BlockContent::Zeroes };

pub struct Operator {
    host: Arc<SupervisedHost>,
    stream: Arc<RecordStream>,
    api_urls: ApiUrls,
    stop: CancellationToken,
    /// Part of the disk's name, and the disk id in its blocks.
    id: u32,
    /// A fork replaces its parent under the other one of two names.
    has_second_name: bool,
    state: State,
    /// What the disk may hold instead of `state`, such as writes since the last successful flush.
    possible_contents: Vec<BlockContent>,
    snapshots: BTreeMap<&'static str, State>,
    /// The incarnation of the host on which a guest of this operator runs.
    guest_incarnation: Option<u64>,
}

impl Operator {
    /// Works until `stop`. After a problem, it continues with a new disk.
    pub async fn run(host: Arc<SupervisedHost>, stream: Arc<RecordStream>, api_urls: ApiUrls, stop: CancellationToken) {
        while !stop.is_cancelled() {
            let id = rand::random();
            let mut operator = Self {
                host: host.clone(),
                stream: stream.clone(),
                api_urls: api_urls.clone(),
                stop: stop.clone(),
                id,
                has_second_name: false,
                state: EMPTY_STATE,
                possible_contents: Vec::new(),
                snapshots: BTreeMap::new(),
                guest_incarnation: None,
            };
            let wait_for_timeout = async {
                stop.cancelled().await;
                sleep(PROGRESS_TIMEOUT).await;
                bail!("no progress within {PROGRESS_TIMEOUT:?} after the faults stopped")
            };
            let result = tokio::select! {
                result = operator.run_steps() => result,
                result = wait_for_timeout => result,
            };
            if let Err(error) = result {
                operator.append(format!("problem: {error:#}"));
                stream.report_problem(format!("operator {id} on {}: {error:#}", host.name()));
            }
        }
    }

    async fn run_steps(&mut self) -> Result<()> {
        self.create_disk().await?;
        while !self.stop.is_cancelled() {
            let snapshot = SNAPSHOT_NAMES[random_range(0..SNAPSHOT_NAMES.len())];
            let has_snapshot = self.snapshots.contains_key(snapshot);
            match random_range(0..18) {
                0 => self.recreate_disk().await?,
                1 => self.resize_disk().await?,
                2..4 => self.wake_disk(random_bool(0.3).then_some(AUTO_HOST)).await.map(drop)?,
                4..10 if !has_snapshot => self.create_snapshot(snapshot).await?,
                4..6 => self.delete_snapshot(snapshot).await?,
                6..9 => self.restore_snapshot(snapshot).await?,
                9 => self.replace_by_fork(snapshot).await?,
                10..13 if !has_snapshot => self.check_snapshot_of_guest(snapshot).await?,
                16.. => self.delete_and_undelete_disk().await?,
                _ => self.run_guest(None).await?,
            }
            self.check_snapshot_list().await?;
            if random_bool(0.3) {
                self.check_listings().await?;
            }
        }
        self.run_guest(None).await?;
        self.sleep_disk().await
    }

    fn get_name(&self) -> String {
        format!("operator-{}-{}", self.id, u8::from(self.has_second_name))
    }

    fn append(&self, description: String) {
        let time = humantime::format_rfc3339_millis(SystemTime::now());
        self.stream.append(Entry::Operator(self.id, format!("{time} {description}")));
    }

    /// Sends a request to random hosts until one gives a definite answer. Returns `None` for an error of
    /// `repetition_kind`, which shows that an earlier attempt took effect.
    async fn repeat_request<T: Debug>(
        &self,
        verb: &str,
        repetition_kind: Option<ErrorKind>,
        send_request: impl AsyncFn(&Client) -> Result<T, ApiError>,
    ) -> Result<Option<T>> {
        use ErrorKind::{Conflict, Fenced, HeldElsewhere, HostUnavailable, HostUnreachable, Store, Timeout};
        let mut timeout = Duration::from_millis(random_range(200..2000));
        let mut is_repetition = false;
        let mut failure = None;
        loop {
            let api_url = choose_api_url(&self.api_urls, self.stop.is_cancelled(), failure).await;
            let client = self.host.get_client().with_timeout(timeout);
            let client = api_url.map_or(Ok(client.clone()), |api_url| client.with_api_url(&api_url))?;
            self.append(format!("{verb} {} at {} within {timeout:?}", self.get_name(), client.api_url()));
            let result = send_request(&client).await;
            self.append(format!("{verb}: {result:?}"));
            failure = result.as_ref().err().map(|error| (client.api_url().to_owned(), error.kind));
            match result {
                Ok(response) => {
                    self.stream.add_count(format!("operator_{verb}"));
                    return Ok(Some(response));
                }
                Err(error) if is_repetition && Some(error.kind) == repetition_kind => {
                    self.stream.add_count("operator_effect_after_error");
                    return Ok(None);
                }
                Err(ApiError { kind: Timeout | HostUnreachable, .. }) => self.stream.add_count("operator_timeout"),
                Err(ApiError { kind: Conflict | Fenced | HeldElsewhere | HostUnavailable | Store, .. }) => {}
                // The host has yet to resume the disk.
                Err(ApiError { kind: ErrorKind::Busy, .. }) if verb == "wake" => {}
                Err(ApiError { kind: ErrorKind::UnflushedWrites, .. }) if VERBS_THAT_NEED_WRITES.contains(&verb) => {
                    self.discard_writes_of_ended_guest(&client).await
                }
                Err(error) => bail!("{verb} failed with {:?}: {error}", error.kind),
            }
            is_repetition = true;
            timeout = timeout.mul_f64(1.25).min(MAX_TIMEOUT);
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// The host of a running guest must re-attach the disk instead.
    async fn discard_writes_of_ended_guest(&self, client: &Client) {
        if self.guest_incarnation.is_none_or(|incarnation| self.host.has_stopped_since(incarnation)) {
            let result = client.sleep_or_discard_unflushed(&self.get_name()).await;
            self.append(format!("sleep with discard_unflushed: {result:?}"));
        }
    }

    /// Sends a request that an awake disk refuses. Each refusal is followed by a sleep.
    async fn send_while_asleep<T: Debug>(
        &self,
        verb: &str,
        repetition_kind: Option<ErrorKind>,
        send_request: impl AsyncFn(&Client) -> Result<T, ApiError>,
    ) -> Result<Option<T>> {
        let send_or_sleep = async |client: &Client| {
            let result = send_request(client).await;
            if result.as_ref().is_err_and(|error| matches!(error.kind, ErrorKind::Conflict | ErrorKind::HeldElsewhere))
            {
                let result = client.sleep_disk(&self.get_name()).await;
                self.append(format!("sleep after a refusal: {result:?}"));
            }
            result
        };
        self.repeat_request(verb, repetition_kind, send_or_sleep).await
    }

    async fn create_disk(&mut self) -> Result<()> {
        let name = self.get_name();
        self.repeat_request("create", None, async |client| client.create_disk(&name, INITIAL_SIZE).await).await?;
        (self.state, self.snapshots) = (EMPTY_STATE, BTreeMap::new());
        Ok(())
    }

    async fn delete_disk(&self, is_purged: bool) -> Result<()> {
        let delete = async |client: &Client| match is_purged {
            true => client.purge_disk(&self.get_name(), None).await,
            false => client.delete_disk(&self.get_name()).await,
        };
        let verb = if is_purged { "purge" } else { "delete" };
        self.send_while_asleep(verb, Some(ErrorKind::NotFound), delete).await.map(drop)
    }

    /// Deletes the disk, and undeletes it under either name with its content and snapshots.
    async fn delete_and_undelete_disk(&mut self) -> Result<()> {
        self.delete_disk(false).await?;
        let previous_name = self.get_name();
        self.has_second_name = random_bool(0.5);
        let request = UndeleteRequest { name: Some(self.get_name()), id: None };
        let undelete = async |client: &Client| client.undelete_disk(&previous_name, &request).await;
        self.repeat_request("undelete", None, undelete).await.map(drop)
    }

    async fn recreate_disk(&mut self) -> Result<()> {
        self.delete_disk(random_bool(0.7)).await?;
        self.create_disk().await
    }

    async fn resize_disk(&mut self) -> Result<()> {
        let (name, size) = (self.get_name(), self.state.size + (1 << 20));
        // An awake disk must grow without a sleep. Only a suspended one may need it.
        let resize = async |client: &Client| {
            let result = client.resize_disk(&name, size).await;
            if result.as_ref().is_err_and(|error| error.message.contains("is suspended")) {
                let result = client.sleep_disk(&name).await;
                self.append(format!("sleep of a suspended disk: {result:?}"));
            }
            result
        };
        self.repeat_request("resize", None, resize).await?;
        self.state.size = size;
        Ok(())
    }

    async fn create_snapshot(&mut self, snapshot: &'static str) -> Result<()> {
        let create = async |client: &Client| client.create_snapshot(&self.get_name(), snapshot).await;
        self.repeat_request("snapshot_create", Some(ErrorKind::AlreadyExists), create).await?;
        self.snapshots.insert(snapshot, self.state);
        Ok(())
    }

    async fn delete_snapshot(&mut self, snapshot: &str) -> Result<()> {
        let delete = async |client: &Client| client.delete_snapshot(&self.get_name(), snapshot).await;
        self.repeat_request("snapshot_delete", Some(ErrorKind::NotFound), delete).await?;
        self.snapshots.remove(snapshot);
        Ok(())
    }

    async fn restore_snapshot(&mut self, snapshot: &str) -> Result<()> {
        let restore = async |client: &Client| client.restore_snapshot(&self.get_name(), snapshot).await;
        self.send_while_asleep("restore", None, restore).await?;
        self.state = self.snapshots[snapshot];
        Ok(())
    }

    /// Forks the disk, and deletes the parent.
    async fn replace_by_fork(&mut self, snapshot: &str) -> Result<()> {
        let (parent, fork) = (self.get_name(), format!("operator-{}-{}", self.id, u8::from(!self.has_second_name)));
        self.repeat_request("fork", None, async |client| client.create_fork(&fork, &parent, snapshot).await).await?;
        self.delete_disk(random_bool(0.7)).await?;
        self.has_second_name = !self.has_second_name;
        self.state = std::mem::take(&mut self.snapshots)[snapshot];
        Ok(())
    }

    /// A snapshot must have a guest's unflushed write.
    async fn check_snapshot_of_guest(&mut self, snapshot: &'static str) -> Result<()> {
        self.run_guest(Some(snapshot)).await?;
        self.restore_snapshot(snapshot).await?;
        self.run_guest(None).await?;
        self.stream.add_count("operator_snapshot_with_unflushed_write");
        Ok(())
    }

    async fn check_snapshot_list(&self) -> Result<()> {
        let list = async |client: &Client| client.list_snapshots(&self.get_name()).await;
        let list = self.repeat_request("snapshot_list", None, list).await?.context("no response")?;
        let actual = BTreeMap::from_iter(list.snapshots.iter().map(|snapshot| (&*snapshot.name, snapshot.size)));
        let expected = BTreeMap::from_iter(self.snapshots.iter().map(|(name, state)| (*name, state.size)));
        ensure!(actual == expected, "the snapshots and their sizes are {actual:?}, expected {expected:?}");
        Ok(())
    }

    /// Gives the disk a new label. The listings of that label and of the operator's names must then have exactly this disk.
    async fn check_listings(&self) -> Result<()> {
        let (name, (key, value)) = (self.get_name(), (LABEL_KEY.to_owned(), rand::random::<u64>().to_string()));
        let update = LabelUpdate { labels: [(key.clone(), Some(value.clone()))].into() };
        self.repeat_request("label", None, async |client| client.update_labels(&name, &update).await).await?;
        let queries = [
            ListQuery { labels: vec![(key, value)], ..ListQuery::default() },
            ListQuery { prefix: Some(format!("operator-{}-", self.id)), ..ListQuery::default() },
        ];
        for query in queries {
            let list = async |client: &Client| client.find_all_disks(query.clone()).await;
            let disks = self.repeat_request("list", None, list).await?.context("no response")?;
            let names = Vec::from_iter(disks.into_iter().map(|disk| disk.name));
            ensure!(names == [name.as_str()], "the listing of {query:?} has {names:?}, expected only {name}");
        }
        Ok(())
    }

    /// Wakes the disk on the host `on`, or else on any host.
    async fn wake_disk(&self, on: Option<&str>) -> Result<Attachment> {
        let wake = async |client: &Client| {
            let force = is_force_allowed() && random_bool(0.3);
            let request = WakeRequest { force, on: on.map(str::to_owned), ..WakeRequest::default() };
            client.wake_disk(&self.get_name(), &request).await.map_err(|error| match error.kind {
                // A host is not registered while it restarts.
                ErrorKind::NotFound if error.message.starts_with("no running host") => {
                    ApiError::new(ErrorKind::HostUnavailable, error.message)
                }
                _ => error,
            })
        };
        self.send_while_asleep("wake", None, wake).await?.context("no response")
    }

    async fn sleep_disk(&self) -> Result<()> {
        let sleep = async |client: &Client| client.sleep_disk(&self.get_name()).await;
        while self.repeat_request("sleep", None, sleep).await?.is_none_or(|disk| disk.state != DiskState::Asleep) {}
        Ok(())
    }

    async fn write_blocks(&mut self, guest: &wakedisk_nbd::Client) -> Result<BlockContent, BlockError> {
        let write_number = self.stream.get_time();
        let payload = Payload { disk_id: self.id.into(), write_number, compressibility: Compressibility(31) };
        self.possible_contents.push(BlockContent::Written(write_number));
        self.append(format!("write {write_number}"));
        guest.write(0, payload.generate(0, BLOCK_COUNT)).await.map(|()| BlockContent::Written(write_number))
    }

    async fn commit_write(&mut self, guest: &wakedisk_nbd::Client) -> Result<(), BlockError> {
        let content = self.write_blocks(guest).await?;
        guest.flush().await?;
        self.append("flushed".to_owned());
        (self.state.content, self.possible_contents) = (content, Vec::new());
        Ok(())
    }

    async fn check_content(&self, guest: &wakedisk_nbd::Client) -> Result<()> {
        let data = guest.read(0, BLOCK_COUNT * BLOCK_SIZE).await?;
        let identify_block = |(index, block)| BlockContent::identify(self.id.into(), index, block);
        let contents = Vec::from_iter((0..).zip(data.chunks(BLOCK_SIZE)).map(identify_block));
        let (actual, expected) = (State { size: guest.size(), content: contents[0] }, self.state);
        self.append(format!("read {actual:?}"));
        let is_possible = actual.size == expected.size && self.possible_contents.contains(&actual.content);
        ensure!(contents.iter().all(|content| *content == actual.content), "the blocks differ: {contents:?}");
        ensure!(actual == expected || is_possible, "the disk has {actual:?}, expected {expected:?}");
        self.stream.add_count("operator_verified_read");
        Ok(())
    }

    /// Fails with a `BlockError` if the guest gets one.
    async fn use_disk(&mut self, guest: &wakedisk_nbd::Client, snapshot: Option<&'static str>) -> Result<()> {
        self.check_content(guest).await?;
        let end = Instant::now() + Duration::from_millis(random_range(0..4000));
        self.commit_write(guest).await?;
        if let Some(snapshot) = snapshot {
            let content = self.write_blocks(guest).await?;
            sleep(Duration::from_millis(random_range(0..3000))).await;
            self.create_snapshot(snapshot).await?;
            self.snapshots.insert(snapshot, State { content, ..self.state });
            self.commit_write(guest).await?;
        }
        while Instant::now() < end {
            sleep(RETRY_INTERVAL).await;
            self.commit_write(guest).await?;
        }
        if random_bool(0.3) {
            self.sleep_disk().await?;
            ensure!(self.commit_write(guest).await.is_err(), "a write and flush succeeded after the disk's sleep");
            self.possible_contents.clear();
        }
        Ok(())
    }

    /// Verifies and overwrites the disk on this machine. Begins again whenever the host was stopped.
    async fn run_guest(&mut self, snapshot: Option<&'static str>) -> Result<()> {
        loop {
            let incarnation = self.host.wait_until_running().await;
            let attachment = self.wake_disk(Some(self.host.name())).await?;
            let guest = match wakedisk_nbd::Client::connect(&attachment.uri).await {
                _ if self.host.has_stopped_since(incarnation) => continue,
                result => result.context("the guest cannot connect")?,
            };
            self.guest_incarnation = Some(incarnation);
            let result = self.use_disk(&guest, snapshot).await;
            self.guest_incarnation = None;
            guest.disconnect().await;
            match result {
                Err(error) if error.is::<BlockError>() && self.host.has_stopped_since(incarnation) => {
                    self.append(format!("the host stopped: {error}"));
                }
                Err(error) if error.is::<BlockError>() => bail!("no stop of the host explains: {error}"),
                result => return result,
            }
            if let Some(snapshot) = snapshot.filter(|snapshot| self.snapshots.contains_key(snapshot)) {
                self.delete_snapshot(snapshot).await?;
            }
        }
    }
}
