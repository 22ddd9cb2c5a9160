//! What a ledger cares about, on a real cluster: postings to one hot account, holds on one, and listing one
//! account's records as the store grows. Name `hot`, `holds` or `listing` to run only that one.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use countersign_testkit::{Client, Cluster, Reply, Routers, Spec};
use hdrhistogram::Histogram;

const RECORD: &str = r#"{"cents": -1, "counterparty": "water board", "settles": "2027-01-05"}"#;
const BURST_POSTINGS: usize = 102_400;
const RECORDS_PER_ACCOUNT: usize = 100;
const LISTINGS: usize = 5_000;
const LOADERS: usize = 16;

fn main() {
    let chosen: Vec<_> = std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let benchmarks: [(_, fn()); _] = [
        ("hot", || hot_account(Posting::Debit)),
        ("holds", || hot_account(Posting::Hold)),
        ("listing", listing),
    ];
    for (name, benchmark) in benchmarks {
        if chosen.is_empty() || chosen.iter().any(|choice| choice == name) {
            benchmark();
        }
    }
}

fn start_cluster() -> Cluster {
    // Loading keeps every core busy, which must not pass for the death of a node.
    Cluster::start(Spec { dead_after: Duration::from_secs(60), ..Spec::default() })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Posting {
    Debit,
    /// As the example ledger makes it: a condition, two counters and a record.
    Hold,
}

fn hot_account(posting: Posting) {
    let cluster = start_cluster();
    let routers = cluster.routers();
    for (connections, depth) in [(16, 1), (32, 1), (64, 1), (256, 1), (1, 64), (16, 16)] {
        let tag = format!("{{hot{connections}x{depth}}}");
        let balance = format!("{tag}:balance");
        let mut client = routers.connect(0);
        client.insist(&["SET", &balance, &BURST_POSTINGS.to_string()]);

        let start = Instant::now();
        let latencies =
            in_parallel(0..BURST_POSTINGS, connections, |ids| post(routers, posting, &tag, ids, depth));
        let rate = BURST_POSTINGS as f64 / start.elapsed().as_secs_f64();

        assert_eq!(client.insist(&["GET", &balance]), Reply::bulk("0"));
        let held = client.insist(&["GET", &format!("{tag}:held")]).number();
        assert_eq!(held, (posting == Posting::Hold).then_some(BURST_POSTINGS as i64));
        assert_eq!(count_records(&mut client, &tag), BURST_POSTINGS);
        let latencies = percentiles(latencies.concat());
        println!(
            "{posting:?}: {connections:>3} connections, {depth:>2} in flight each: {rate:>6.0} postings/s, {latencies}"
        );
    }
}

/// Posts one cent for each id, `depth` at a time, and returns how long each took.
fn post(routers: &Routers, posting: Posting, tag: &str, ids: Range<usize>, depth: usize) -> Vec<Duration> {
    let mut client = routers.connect(0);
    let (balance, held) = (format!("{tag}:balance"), format!("{tag}:held"));
    let mut latencies = Vec::new();
    for pipeline in ids.collect::<Vec<_>>().chunks(depth) {
        let start = Instant::now();
        for id in pipeline.iter().map(usize::to_string) {
            let record = format!("{tag}:record:{id}");
            let debit = ["ADJUST", &balance, "-1", "MIN", "0", "SET", &record, RECORD];
            client.queue(&match posting {
                Posting::Debit => [&["ONCE", &id][..], &debit].concat(),
                Posting::Hold => {
                    [&["ONCE", &id, "ATOMIC", "ABSENT", &record][..], &debit, &["ADJUST", &held, "1"]]
                        .concat()
                }
            });
        }
        for _ in pipeline {
            let reply = client.receive().expect("the router answers");
            assert!(matches!(reply, Reply::Integer(0..) | Reply::Array(_)), "a posting got {reply:?}");
            latencies.push(start.elapsed());
        }
    }
    latencies
}

/// A small and a large cluster take turns, listing by listing, so that the machine's moods touch both alike.
/// Listing the same few accounts in both isolates the cost of size from that of data that is in no cache.
fn listing() {
    let [few, many] = [10_000, 10_000_000].map(|keys| keys / RECORDS_PER_ACCOUNT);
    let clusters = [few, many].map(|accounts| {
        let cluster = start_cluster();
        let routers = cluster.routers();
        in_parallel(0..accounts, LOADERS, |numbers| open_accounts(routers, numbers));
        cluster
    });
    let mut clients = clusters.each_ref().map(|cluster| cluster.routers().connect(0));
    for (label, accounts) in [("the same accounts", few), ("each account once", many)] {
        let mut latencies = [Vec::new(), Vec::new()];
        for listing in 0..LISTINGS {
            for (side, number) in
                [listing % few, listing * (accounts / LISTINGS).max(1) % accounts].into_iter().enumerate()
            {
                let start = Instant::now();
                assert_eq!(count_records(&mut clients[side], &account_tag(number)), RECORDS_PER_ACCOUNT);
                latencies[side].push(start.elapsed());
            }
        }
        let [small, large] = latencies.map(percentiles);
        println!(
            "{RECORDS_PER_ACCOUNT} records among 10,000 keys: {small}; among 10 million, {label}: {large}"
        );
    }
}

fn open_accounts(routers: &Routers, numbers: Range<usize>) {
    let mut client = routers.connect(0);
    for tag in numbers.map(account_tag) {
        let records = (0..RECORDS_PER_ACCOUNT).flat_map(|id| [format!("{tag}:record:{id}"), RECORD.into()]);
        let mset: Vec<String> = ["MSET".into()].into_iter().chain(records).collect();
        assert_eq!(client.insist(&mset), Reply::ok());
    }
}

/// Scatters the numbers, so that accounts are neither opened nor listed in the order of their keys.
fn account_tag(number: usize) -> String {
    format!("{{{:08x}}}", (number as u32).reverse_bits())
}

fn count_records(client: &mut Client, tag: &str) -> usize {
    const PAGE_PAIRS: usize = 10_000;
    let (mut start, end) = (format!("{tag}:record:").into_bytes(), format!("{tag}:record;"));
    let mut count = 0;
    loop {
        let limit = PAGE_PAIRS.to_string();
        let request: [&[u8]; _] = [b"RANGE", &start, end.as_bytes(), b"LIMIT", limit.as_bytes()];
        let Reply::Array(page) = client.insist(&request) else { panic!("RANGE gave no array") };
        count += page.len() / 2;
        match &page[..] {
            [.., Reply::Bulk(key), _] if page.len() == 2 * PAGE_PAIRS => start = [key, &b"\0"[..]].concat(),
            _ => return count,
        }
    }
}

/// Gives each of several threads an equal share of `numbers`.
fn in_parallel<T: Send>(
    numbers: Range<usize>,
    threads: usize,
    work: impl Fn(Range<usize>) -> T + Sync,
) -> Vec<T> {
    let edge = |share: usize| numbers.start + numbers.len() * share / threads;
    let work = &work;
    thread::scope(|scope| {
        let shares = (0..threads).map(|share| edge(share)..edge(share + 1));
        let running: Vec<_> = shares.map(|share| scope.spawn(move || work(share))).collect();
        running.into_iter().map(|thread| thread.join().expect("the work succeeds")).collect()
    })
}

fn percentiles(latencies: impl IntoIterator<Item = Duration>) -> String {
    let mut micros = Histogram::<u64>::new(3).expect("three digits are allowed");
    for latency in latencies {
        micros += latency.as_micros() as u64;
    }
    format!("p50 {} µs, p99 {} µs", micros.value_at_quantile(0.5), micros.value_at_quantile(0.99))
}
