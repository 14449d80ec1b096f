//! The ledger of a quota, with racing hosts, held requests and crashes.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use wakedisk_engine::{Account, EngineError, QuotaAmount};
use wakedisk_test_support::{Fault, FaultRates, Method};

use crate::fixture::{Cluster, Gate, Host, parse_name, sleep_seconds};

const SIZE: u64 = 1 << 20;
const LEDGER_KEY: &str = "quotas/a..prefix";

fn set_limit(host: &Host, disk_count: u64) {
    let limit = QuotaAmount { disk_count, size: u64::MAX };
    host.engine.quotas.set_limits([(Account::Prefix("a.".to_owned()), limit)].into());
}

async fn start_hosts<const N: usize>(cluster: &Cluster, max_disk_count: u64) -> [Host; N] {
    let hosts = join_all((0..N).map(|_| cluster.start_host())).await;
    hosts.iter().for_each(|host| set_limit(host, max_disk_count));
    hosts.try_into().ok().unwrap()
}

/// Returns false if the quota refuses the disk, or the host crashes.
fn create_disk(host: &Host, name: &str) -> impl Future<Output = bool> + use<> {
    let (engine, name) = (host.engine.clone(), parse_name(name));
    let result = host.process.run(async move { engine.create_disk(&name, SIZE).await });
    async {
        match result.await {
            Some(Err(EngineError::QuotaExceeded(_))) | None => false,
            Some(result) => !result.unwrap().already_existed,
        }
    }
}

async fn count_disks(host: &Host) -> usize {
    host.engine.catalog.list_disks(None, 1000).await.unwrap().disks.len()
}

/// Starts the creation of `name`, and holds it after its admission.
async fn hold_creation(host: &Host, name: &str) -> (Gate, tokio::task::JoinHandle<bool>) {
    let gate = host.hold_requests(Method::Put, format!("heads/{name}/"));
    let creation = tokio::spawn(create_disk(host, name));
    gate.wait_until_reached().await;
    (gate, creation)
}

#[tokio::test(start_paused = true)]
async fn racing_hosts_fill_a_quota_exactly() {
    for limit in [1, 7, 300] {
        let hosts = start_hosts::<8>(&Cluster::default(), limit).await;
        hosts.iter().for_each(|host| host.connection.set_latency(10..80));
        let results = join_all((0..800).map(|index| create_disk(&hosts[index % 8], &format!("a.{index}")))).await;
        let created_count = results.into_iter().filter(|is_created| *is_created).count();
        assert_eq!((created_count as u64, count_disks(&hosts[0]).await), (limit, created_count));
    }
}

#[tokio::test(start_paused = true)]
async fn churn_with_store_faults_and_a_crash_never_exceeds_a_quota() {
    for seed in 0..8 {
        let (cluster, limit) =
            (Cluster { host_count: (4 * seed).into(), ..Cluster::default() }, [3, 150][usize::from(seed % 2 == 1)]);
        let hosts = start_hosts::<4>(&cluster, limit).await;
        let rates = FaultRates {
            lost_response: 0.01,
            failed_but_applied: 0.02,
            delayed: 0.02,
            duplicate: 0.02,
            ..FaultRates::default()
        };
        for host in &hosts[1..] {
            host.connection.set_latency(10..80);
            host.connection.set_fault_rates(rates);
        }
        let live_count = std::sync::Arc::new(parking_lot::Mutex::new((0, 0)));
        let observed_count = live_count.clone();
        cluster.store.set_observer(move |key, old, new| {
            let is_live = |bytes: Option<&bytes::Bytes>| {
                let head = bytes.and_then(|bytes| wakedisk_format::Head::decode(key, bytes).ok());
                u64::from(head.is_some_and(|head| head.state == wakedisk_format::DiskState::Live))
            };
            if key.starts_with("heads/") {
                let (count, max_count) = &mut *observed_count.lock();
                *count = *count + is_live(new) - is_live(old);
                *max_count = (*count).max(*max_count);
            }
        });
        let run_client = async |client: usize| {
            for round in 0..8 {
                let name = format!("a.{client}-{round}");
                if create_disk(&hosts[1 + client % 3], &name).await && round % 3 != 2 {
                    drop(hosts[1 + round % 2].engine.delete_disk(&parse_name(&name)).await);
                }
                if (client, round) == (0, 3) {
                    hosts[3].process.crash();
                }
            }
        };
        join_all((0..120).map(run_client)).await;
        assert!(live_count.lock().1 <= limit, "seed={seed} max_count={}", live_count.lock().1);
        // The second host sees the crashed one's grant, and expires it in the next round.
        for round in 0..2 {
            join_all((0..limit).map(|index| create_disk(&hosts[0], &format!("a.last-{round}-{index}")))).await;
            sleep_seconds(61).await;
        }
        assert_eq!(*live_count.lock(), (limit, limit), "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn creation_in_flight_keeps_its_share() {
    let [first, second] = start_hosts(&Cluster::default(), 1).await;
    let (gate, creation) = hold_creation(&first, "a.held").await;
    sleep_seconds(100).await;
    assert!(!create_disk(&second, "a.second").await);
    gate.open();
    assert!(creation.await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn abandoned_creation_keeps_its_share_while_its_swap_can_land() {
    let [first, second] = start_hosts(&Cluster::default(), 1).await;
    let commit = first.inject_fault(Method::Put, "heads/a.held/", 1, Fault::FailThenApply(Duration::from_secs(8)));
    let name = parse_name("a.held");
    commit.run_until_cancelled(first.engine.create_disk(&name, SIZE)).await.ok_or(()).unwrap_err();
    assert!(!create_disk(&second, "a.second").await);
    sleep_seconds(30).await;
    assert_eq!(count_disks(&second).await, 1);
}

#[tokio::test(start_paused = true)]
async fn grant_of_a_crashed_host_counts_as_used_until_a_count() {
    let [first, second] = start_hosts(&Cluster::default(), 3).await;
    assert!(create_disk(&second, "a.0").await);
    sleep_seconds(2).await;
    assert!(create_disk(&first, "a.1").await);
    first.process.crash();
    assert!(create_disk(&second, "a.2").await);
    sleep_seconds(61).await;
    assert!(!create_disk(&second, "a.3").await);
    second.delete_disk("a.1").await;
    assert!(create_disk(&second, "a.3").await);
}

#[tokio::test(start_paused = true)]
async fn count_includes_a_disk_that_was_settled_after_its_listing() {
    let [first, second] = start_hosts(&Cluster::default(), 2).await;
    assert!(create_disk(&first, "a.0").await);
    sleep_seconds(2).await;
    let count = second.hold_requests(Method::Get, "heads/a.0/");
    let creation = tokio::spawn(create_disk(&second, "a.2"));
    count.wait_until_reached().await;
    assert!(create_disk(&first, "a.1").await);
    sleep_seconds(2).await;
    count.open();
    assert!(!creation.await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn deletion_that_a_count_has_seen_is_not_credited_again() {
    let [first, second] = start_hosts(&Cluster::default(), 2).await;
    assert!(create_disk(&first, "a.0").await && create_disk(&first, "a.1").await);
    sleep_seconds(2).await;
    first.delete_disk("a.0").await;
    // A held PUT would not test this rule: `CreditOnlyOnce` drops the credit after a slow conflict.
    first.process.pause();
    assert!(create_disk(&second, "a.2").await);
    sleep_seconds(2).await;
    first.process.resume();
    sleep_seconds(5).await;
    assert!(!create_disk(&second, "a.3").await);
}

#[tokio::test(start_paused = true)]
async fn credit_whose_response_is_lost_is_not_repeated() {
    let [first, second] = start_hosts(&Cluster::default(), 3).await;
    assert!(create_disk(&second, "a.0").await);
    sleep_seconds(2).await;
    assert!(create_disk(&first, "a.1").await);
    sleep_seconds(2).await;
    first.delete_disk("a.0").await;
    first.inject_fault(Method::Put, LEDGER_KEY, 0, Fault::LoseResponse).cancelled().await;
    first.process.pause();
    assert!(create_disk(&second, "a.2").await && create_disk(&second, "a.3").await);
    sleep_seconds(1).await;
    first.process.resume();
    sleep_seconds(40).await;
    assert!(!create_disk(&second, "a.4").await);
}

#[tokio::test(start_paused = true)]
async fn counts_earlier_disks_and_replaces_a_damaged_or_lost_ledger() {
    let cluster = Cluster::default();
    let host = cluster.start_host().await;
    assert!(create_disk(&host, "a.0").await);
    set_limit(&host, 2);
    assert!(create_disk(&host, "a.1").await && !create_disk(&host, "a.2").await);
    for object in [Some(bytes::Bytes::from_static(b"damaged")), None] {
        cluster.store.set_object(LEDGER_KEY, object);
        assert!(!create_disk(&host, "a.2").await);
    }
    assert_eq!(cluster.store.list_keys("heads/a.2"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn surplus_of_another_host_is_recalled_or_returned_at_its_shutdown() {
    for is_stopped in [false, true] {
        let [first, second] = start_hosts(&Cluster::default(), 200).await;
        assert!(create_disk(&first, "a.first").await);
        if is_stopped {
            first.engine.shut_down().await.unwrap();
        }
        join_all((0..200).map(|index| create_disk(&second, &format!("a.{index}")))).await;
        assert_eq!(count_disks(&second).await, 200, "is_stopped={is_stopped}");
    }
}

#[tokio::test(start_paused = true)]
async fn disk_without_a_quota_sends_no_further_request() {
    let mut request_counts = Vec::new();
    for has_quota in [false, true] {
        let host = Cluster::default().start_host().await;
        if has_quota {
            let account = Account::Tenant(parse_name("tenant"));
            host.engine
                .quotas
                .set_limits([(account, QuotaAmount::ZERO), (Account::Prefix("a.".into()), QuotaAmount::ZERO)].into());
        }
        // The start's listing of the ledgers belongs to no disk.
        sleep_seconds(1).await;
        host.connection.set_latency(100..101);
        let (requests, start, name) = (host.record_requests(), Instant::now(), parse_name("b.0"));
        assert!(create_disk(&host, "b.0").await);
        host.create_snapshot("b.0", "v1").await;
        host.create_fork("b.1", "b.0", "v1").await;
        host.engine.resize_disk(&name, 2 * SIZE).await.unwrap();
        host.delete_disk("b.1").await;
        request_counts
            .push((requests.lock().iter().filter(|(_, key)| !key.starts_with("logs/")).count(), start.elapsed()));
    }
    assert_eq!(request_counts[0], request_counts[1]);
}

#[tokio::test(start_paused = true)]
async fn churn_of_a_large_account_rarely_swaps_its_ledger_and_reads_no_other_disk() {
    const DISK_COUNT: usize = 2000;
    let hosts = start_hosts::<16>(&Cluster::default(), 20_000).await;
    assert!(create_disk(&hosts[0], "b.other").await);
    join_all((0..DISK_COUNT).map(|index| create_disk(&hosts[0], &format!("a.old-{index}")))).await;
    sleep_seconds(25).await;
    let requests = hosts.each_ref().map(|host| (host.connection.set_latency(20..60), host.record_requests()).1);
    let run_client = async |index: usize| {
        tokio::time::sleep(Duration::from_millis(10 * index as u64)).await;
        let (name, start) = (format!("a.{index}"), Instant::now());
        assert!(create_disk(&hosts[index % 16], &name).await);
        let latency = start.elapsed();
        hosts[index % 16].delete_disk(&name).await;
        latency
    };
    let mut latencies = join_all((0..DISK_COUNT).map(run_client)).await;
    latencies.sort();
    let count_requests = |method, prefix| {
        let count = |requests: &Vec<(Method, String)>| {
            requests.iter().filter(|(other, key)| *other == method && key.starts_with(prefix)).count()
        };
        requests.iter().map(|requests| count(&requests.lock())).sum::<usize>()
    };
    let swap_count = count_requests(Method::Put, LEDGER_KEY);
    println!("swap_count={swap_count} p50={:?} p99={:?}", latencies[DISK_COUNT / 2], latencies[DISK_COUNT * 99 / 100]);
    assert!(swap_count < DISK_COUNT / 10, "swap_count={swap_count}");
    assert_eq!((count_requests(Method::Get, "heads/a.old"), count_requests(Method::Get, "heads/b.")), (0, 0));
}

/// An account of over 1,000 disks is not counted before each refusal.
#[tokio::test(start_paused = true)]
async fn large_account_stops_at_its_limit_and_reuses_deleted_disks() {
    const LIMIT: usize = 1200;
    let hosts = start_hosts::<4>(&Cluster::default(), LIMIT as u64).await;
    hosts.iter().for_each(|host| host.connection.set_latency(10..80));
    let create_disks = async |indexes: std::ops::Range<usize>| {
        let creations = indexes.clone().map(|index| create_disk(&hosts[index % 4], &format!("a.{index}")));
        let results = indexes.zip(join_all(creations).await);
        Vec::from_iter(results.filter(|(_, is_created)| *is_created).map(|(index, _)| index))
    };
    let created_indexes = create_disks(0..LIMIT + 100).await;
    assert_eq!(created_indexes.len(), LIMIT);
    assert_eq!(create_disks(2000..2020).await.len(), 0);
    for index in &created_indexes[..5] {
        hosts[0].delete_disk(&format!("a.{index}")).await;
    }
    sleep_seconds(2).await;
    assert_eq!(create_disks(3000..3020).await.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn full_quota_accepts_only_the_repetition_of_the_same_fork() {
    let [host] = start_hosts(&Cluster::default(), 2).await;
    let [name, parent, snapshot] = ["a.fork", "a.parent", "base"].map(parse_name);
    assert!(create_disk(&host, "a.parent").await);
    host.create_snapshot("a.parent", "base").await;
    host.create_fork("a.fork", "a.parent", "base").await;
    assert!(host.engine.create_fork(&name, &parent, &snapshot).await.unwrap().already_existed);
    host.delete_snapshot("a.parent", "base").await;
    assert!(host.engine.create_fork(&name, &parent, &snapshot).await.unwrap().already_existed);
    host.create_snapshot("a.parent", "base").await;
    let result = host.engine.create_fork(&name, &parent, &snapshot).await;
    assert!(matches!(result, Err(EngineError::AlreadyExists(_))), "result={result:?}");
}

async fn create_disks(host: &Host, indexes: std::ops::Range<usize>) -> usize {
    let results = join_all(indexes.map(|index| create_disk(host, &format!("a.{index}")))).await;
    results.into_iter().filter(|is_created| *is_created).count()
}

async fn start_unlimited_host(cluster: &Cluster) -> Host {
    let host = cluster.start_host().await;
    host.engine.quotas.set_limits([].into());
    sleep_seconds(1).await;
    host
}

/// An account of over 1,000 disks is not counted at each host's first request.
#[tokio::test(start_paused = true)]
async fn disks_that_were_added_without_the_quota_count_once_it_is_back() {
    for case in ["reload", "exit", "crash", "reload and crash"] {
        let cluster = Cluster::default();
        let [first] = start_hosts(&cluster, 1200).await;
        let second = match case {
            "reload" | "exit" => Some(start_unlimited_host(&cluster).await),
            _ => None,
        };
        assert_eq!(create_disks(&first, 0..1050).await, 1050);
        sleep_seconds(25).await;
        let second = match second {
            Some(host) => host,
            None if case == "crash" => start_unlimited_host(&cluster).await,
            None => {
                let [host] = start_hosts(&cluster, 1200).await;
                host.engine.quotas.set_limits([].into());
                sleep_seconds(1).await;
                host
            }
        };
        assert_eq!(create_disks(&second, 1050..1190).await, 140);
        match case {
            "reload" => set_limit(&second, 1200),
            "exit" => second.engine.shut_down().await.unwrap(),
            _ => second.process.crash(),
        }
        let host = if case == "reload" { &second } else { &first };
        assert_eq!(create_disks(host, 2000..2050).await, 10, "case={case}");
    }
}

#[tokio::test(start_paused = true)]
async fn reset_of_a_ledger_keeps_the_grant_of_a_creation_in_flight() {
    let cluster = Cluster::default();
    let ([first], second) = (start_hosts(&cluster, 1).await, start_unlimited_host(&cluster).await);
    let (gate, creation) = hold_creation(&first, "a.held").await;
    first.process.pause();
    set_limit(&second, 1);
    let resume_creation = async {
        sleep_seconds(8).await;
        first.process.resume();
        gate.open();
    };
    assert!(!tokio::join!(create_disk(&second, "a.second"), resume_creation).0);
    assert!(creation.await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn surplus_ends_with_its_ledger() {
    for is_paused in [false, true] {
        let cluster = Cluster::default();
        let [first, second] = start_hosts(&cluster, 200).await;
        assert!(create_disk(&first, "a.first").await);
        cluster.store.set_object(LEDGER_KEY, None);
        let gate = is_paused.then(|| first.hold_requests(Method::Get, LEDGER_KEY));
        assert_eq!(create_disks(&second, 0..200).await, 199);
        let open_gate = async {
            sleep_seconds(1).await;
            gate.inspect(|gate| gate.open());
        };
        assert_eq!(tokio::join!(create_disks(&first, 200..204), open_gate).0, 0, "is_paused={is_paused}");
    }
}

#[tokio::test(start_paused = true)]
async fn creation_in_flight_keeps_its_share_after_the_loss_of_the_ledger() {
    let cluster = Cluster::default();
    let [first, second] = start_hosts(&cluster, 1).await;
    let (gate, creation) = hold_creation(&first, "a.held").await;
    cluster.store.set_object(LEDGER_KEY, None);
    assert!(!create_disk(&second, "a.second").await);
    gate.open();
    assert!(creation.await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn unfinished_import_leaves_its_share_to_the_request_that_cancels_it() {
    for (other_count, request) in
        [(1, "import"), (1, "create"), (1, "fork"), (1, "undelete"), (1100, "import"), (1100, "create")]
    {
        let (cluster, name) = (Cluster::default(), parse_name("a.new"));
        let [first, second] = start_hosts(&cluster, other_count as u64 + 1).await;
        assert_eq!(create_disks(&second, 0..other_count + 1).await, other_count + 1);
        second.create_snapshot("a.0", "base").await;
        second.engine.soft_delete_disk(&parse_name("a.1")).await.unwrap();
        sleep_seconds(30).await;
        let _import = first.engine.begin_import(&name, SIZE).await.unwrap();
        first.process.crash();
        let result = match request {
            "import" => second.engine.begin_import(&name, SIZE).await.map(drop),
            "create" => second.engine.create_disk(&name, SIZE).await.map(drop),
            "fork" => second.engine.create_fork(&name, &parse_name("a.0"), &parse_name("base")).await.map(drop),
            _ => second.engine.undelete_disk(&parse_name("a.1"), None, &name).await.map(drop),
        };
        assert_eq!(result, Ok(()), "other_count={other_count} request={request}");
        assert!(!create_disk(&second, "a.excess").await);
    }
}

#[tokio::test(start_paused = true)]
async fn request_that_cannot_replace_an_import_within_the_quota_leaves_it_running() {
    let (host, name) = (Cluster::default().start_host().await, parse_name("a.new"));
    host.engine.quotas.set_limits([(Account::Prefix("a.".into()), QuotaAmount::from_disk(SIZE))].into());
    let import = host.engine.begin_import(&name, SIZE).await.unwrap();
    let result = host.engine.create_disk(&name, 2 * SIZE).await;
    assert!(matches!(result, Err(EngineError::QuotaExceeded(_))), "result={result:?}");
    host.engine.quotas.set_limits([(Account::Prefix("a.".into()), QuotaAmount::from_disk(SIZE / 2))].into());
    let result = host.engine.create_disk(&name, SIZE).await;
    assert!(matches!(result, Err(EngineError::QuotaExceeded(_))), "result={result:?}");
    import.finish().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn undelete_that_a_crash_has_interrupted_can_be_repeated_in_a_full_quota() {
    let ([first, second], name) = (start_hosts(&Cluster::default(), 1).await, parse_name("a.0"));
    assert!(create_disk(&first, "a.0").await);
    first.engine.soft_delete_disk(&name).await.unwrap();
    let (link, engine) = (first.hold_requests(Method::Put, "heads/a.0/00000000"), first.engine.clone());
    tokio::spawn(
        first.process.run(async move { engine.undelete_disk(&parse_name("a.0"), None, &parse_name("a.0")).await }),
    );
    link.wait_until_reached().await;
    first.process.crash();
    second.engine.undelete_disk(&name, None, &name).await.unwrap();
    assert!(!create_disk(&second, "a.excess").await);
}

#[tokio::test(start_paused = true)]
async fn abandoned_creation_can_be_repeated_in_a_full_quota() {
    let ([host], name) = (start_hosts(&Cluster::default(), 1).await, parse_name("a.0"));
    let commit = host.inject_fault(Method::Put, "heads/a.0/", 1, Fault::LoseRequest);
    commit.run_until_cancelled(host.engine.create_disk(&name, SIZE)).await.ok_or(()).unwrap_err();
    assert!(create_disk(&host, "a.0").await);
}
