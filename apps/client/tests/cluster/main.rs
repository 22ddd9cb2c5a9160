//! The embedded client against real processes.

mod across;

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use countersign_client::{
    Bytes, Client, Condition, ConnectError, Error, Failure, Fault, Op, Options, Order, Posting, Refusal,
    Span, Steps, Value, Writer,
};
use countersign_testkit::{Cluster, PATIENCE, Spec, eventually, spread_key};

fn options(cluster: &Cluster, member: &str) -> Options {
    let (charter, key) = cluster.credentials(member);
    Options { patience: PATIENCE, ..Options::new(charter, key, cluster.scratch().join("client")) }
}

fn connect(cluster: &Cluster) -> Client {
    Client::connect(options(cluster, &cluster.with_role("router")[0])).unwrap()
}

fn leader_of(cluster: &Cluster, key: &str) -> String {
    eventually("the key has a leader", || cluster.locate(key).leader.ok_or("none".into()))
}

fn some(text: &'static str) -> Option<Bytes> {
    Some(text.into())
}

#[test]
fn every_method_does_what_it_says() {
    let cluster = Cluster::start(Spec::default());
    let client = connect(&cluster);
    single_keys(&client);
    payments(&client);
    holds(&client);
    transactions(&client);
    scans(&client);
    purges(&client);
    snapshots(&client);

    let awaited = pollster::block_on(async {
        client.set("awaited", "yes").await?;
        client.get("awaited").await
    });
    assert_eq!(awaited, Ok(some("yes")));

    // Dropping the client waits for calls that no one is waiting for.
    drop(client.set("parting", "word"));
    drop(client);
    assert_eq!(connect(&cluster).get("parting").wait(), Ok(some("word")));

    let refused = Client::connect(options(&cluster, &cluster.with_role("coordinator")[0]));
    assert!(matches!(refused, Err(ConnectError::NotRouter(_))));
}

fn single_keys(client: &Client) {
    assert_eq!(client.get("k").wait(), Ok(None));
    assert_eq!(client.set_if("k", "1", Condition::Present).wait(), Ok(false));
    assert_eq!(client.set_if("k", "1", Condition::Absent).wait(), Ok(true));
    assert_eq!(client.swap("k", "2", Condition::Equal("1".into())).wait(), Ok(some("1")));
    assert_eq!(client.increment("k", 5).wait(), Ok(7));
    assert_eq!(client.delete_if_equal("k", "2").wait(), Ok(false));
    assert_eq!(client.exists("k").wait(), Ok(true));
    assert_eq!(client.delete("k").wait(), Ok(true));
    assert_eq!(client.exists("k").wait(), Ok(false));

    let largest = vec![7; 1 << 20];
    client.set("large", &largest).wait().unwrap();
    assert_eq!(client.get("large").wait(), Ok(Some(largest.into())));
    let too_large = client.set("large", vec![7; (1 << 20) + 1]).wait();
    assert!(matches!(too_large, Err(Error::Failed(Failure::Invalid(_)))));
}

fn payments(client: &Client) {
    assert_eq!(client.create_many([("{a}balance", "100"), ("{a}owner", "Ann")]).wait(), Ok(true));
    let debit =
        |amount: i64| Posting::new("{a}balance", -amount).floor(0).record("{a}tx", amount.to_string());
    assert_eq!(client.once("1").adjust(debit(30)).wait(), Ok(70));
    assert_eq!(client.once("1").adjust(debit(30)).wait(), Ok(70));
    assert_eq!(client.once("1").adjust(debit(31)).wait(), Err(Fault::IdReused.into()));
    assert_eq!(client.adjust(debit(71)).wait(), Err(Fault::BelowFloor { balance: 70 }.into()));
    assert_eq!(
        client.get_many(["{a}balance", "{a}tx", "{a}none"]).wait(),
        Ok(vec![some("70"), some("30"), None])
    );
    assert_eq!(client.delete_many(["{a}tx", "{a}owner", "{a}none"]).wait(), Ok(2));
}

fn holds(client: &Client) {
    let hold = |cents: i64| {
        Steps::new().adjust("{h}held", cents, None).adjust("{h}free", -cents, Some(0)).set("{h}hold", "open")
    };
    client.set("{h}free", "100").wait().unwrap();
    for _ in 0..2 {
        assert_eq!(client.once("1").atomic(hold(60)).wait(), Ok(vec![60, 40]));
    }
    let Err(Error::Step(failed)) = client.atomic(hold(41)).wait() else { panic!("an overdraft was held") };
    assert_eq!((failed.number, failed.fault), (2, Fault::BelowFloor { balance: 40 }));

    let release = Steps::new().equals("{h}hold", "open").delete("{h}hold").adjust("{h}held", -60, Some(0));
    assert_eq!(client.atomic(release).wait(), Ok(vec![0]));
    assert_eq!(client.atomic(Steps::new().exists("{h}free").absent("{h}hold")).wait(), Ok(vec![]));
    assert_eq!(client.length("{h}free").wait(), Ok(2));
    assert_eq!(client.take("{h}free").wait(), Ok(some("40")));
    assert_eq!(client.length("{h}free").wait(), Ok(0));
}

fn transactions(client: &Client) {
    let ops = || vec![Op::Set { key: "{t}b".into(), value: "2".into() }, Op::Get { key: "{t}a".into() }];
    let watch = client.watch("{t}a").wait().unwrap();
    client.set("{t}a", "1").wait().unwrap();
    assert_eq!(client.transact(&[(b"{t}a", watch)], ops()).wait(), Ok(None));
    assert_eq!(client.get("{t}b").wait(), Ok(None));

    // A watch may also end for no fault of its own, as when a leader changes.
    let values = eventually("a transaction commits", || {
        let watch = client.watch("{t}a").wait().unwrap();
        client.transact(&[(b"{t}a", watch)], ops()).wait().unwrap().ok_or("aborted".into())
    });
    assert_eq!(values, [Value::Ok, Value::Bytes("1".into())]);
}

fn scans(client: &Client) {
    let mut keys: Vec<Bytes> = (0..3_000).map(|index| spread_key(index, 3_000, "scan").into()).collect();
    keys.sort();
    let calls: Vec<_> = keys.iter().map(|key| client.set(key, "scanned")).collect();
    calls.into_iter().for_each(|call| call.wait().unwrap());
    for order in [Order::Ascending, Order::Descending] {
        let pairs = client.scan(Span::default(), order).map(Result::unwrap);
        assert!(
            pairs.filter(|(_, value)| value == "scanned").map(|(key, _)| key).eq(keys.clone()),
            "{order:?}"
        );
        keys.reverse();
        let nothing = Span { start: Bytes::new(), end: Some(Bytes::new()) };
        assert_eq!(client.page(nothing, order, 1).wait().unwrap().pairs, []);
    }
}

fn snapshots(client: &Client) {
    let create = |life| match client.create_snapshot(life).wait() {
        Err(Error::Snapshot(refusal)) if refusal.is_transient() => Err(refusal.to_string()),
        made => Ok(made),
    };
    let create = |life| eventually("a snapshot is made or refused", || create(life));
    client.set("then:a", "1").wait().unwrap();
    let id = create(PATIENCE).unwrap();
    client.set("then:a", "22").wait().unwrap();
    client.set("then:b", "22").wait().unwrap();
    let then = client.at(id);
    assert_eq!((then.get("then:a").wait(), then.exists("then:b").wait()), (Ok(some("1")), Ok(false)));
    let (several, values) =
        (["then:a", "then:b", "a", "then:a", "z"], vec![some("1"), None, None, some("1"), None]);
    assert_eq!(then.get_many(several).wait(), Ok(values.clone()));
    assert_eq!(pollster::block_on(then.get_many(several).into_future()), Ok(values));
    let pairs: Result<Vec<_>, _> = then.scan(Span::prefixed(b"then:"), Order::Descending).collect();
    assert_eq!(pairs, Ok(vec![("then:a".into(), "1".into())]));

    let brief = create(Duration::from_millis(1)).unwrap();
    eventually("a snapshot lapses though nothing is written", || {
        client.at(brief).get("then:a").wait().map_or(Ok(()), |value| Err(format!("{value:?}")))
    });
    // Each range ends it by its own clock, and it takes a place among the sixteen until the last has.
    eventually("it lapses in every range", || match client.snapshots().wait() {
        Ok(open) if open.iter().all(|it| it.id != brief) => Ok(()),
        other => Err(format!("{other:?}")),
    });
    (1..16).for_each(|_| _ = create(PATIENCE).unwrap());
    assert_eq!(create(PATIENCE), Err(Refusal::TooMany.into()));
    assert_eq!(client.snapshots().wait().unwrap()[0].id, id);
    assert_eq!([(); 2].map(|()| client.drop_snapshot(id).wait()), [Ok(true), Ok(false)]);
    let page = then.page(Span::default(), Order::Ascending, 1).wait();
    assert_eq!(page, Err(Fault::NoSnapshot.into()));
    assert_eq!(then.get_many(several).wait(), Err(Fault::NoSnapshot.into()));
}

#[test]
fn increments_apply_once_each_while_leaders_die_and_fall_silent() {
    const COUNTERS: usize = 16;
    let mut cluster = Cluster::start(Spec { dead_after: Duration::from_secs(600), ..Spec::default() });
    let client = connect(&cluster);
    let keys: Vec<_> = (0..COUNTERS).map(|index| spread_key(index, COUNTERS, "counter")).collect();
    let (stop, first_count) = (AtomicBool::new(false), AtomicI64::new(0));
    let wait_for_progress = || {
        let target = first_count.load(SeqCst) + 50;
        eventually("writes go on", || {
            (first_count.load(SeqCst) >= target).then_some(()).ok_or("stuck".into())
        });
    };

    thread::scope(|scope| {
        for (index, key) in keys.iter().enumerate() {
            let (client, stop, first_count) = (client.clone(), &stop, &first_count);
            scope.spawn(move || {
                // No error is tolerated: the client must find out by itself what became of each write.
                for count in (1..).take_while(|_| !stop.load(SeqCst)) {
                    assert_eq!(client.increment(key, 1).wait(), Ok(count));
                    first_count.fetch_add(i64::from(index == 0), SeqCst);
                }
            });
        }
        let _stop = StopOnDrop(&stop);
        wait_for_progress();
        let leader = [leader_of(&cluster, &keys[0])];
        cluster.kill(&leader);
        wait_for_progress();
        cluster.restart(&leader);
        cluster.wait_until_repaired();

        let leader = [leader_of(&cluster, &keys[0])];
        cluster.pause(&leader);
        wait_for_progress();
        cluster.resume(&leader);
        wait_for_progress();
    });
}

/// Ends the writers even if the test fails, so that their scope can end.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

fn purges(client: &Client) {
    // Those of one range alone take several pieces while a snapshot is open.
    let spread = (0..64).map(|index| spread_key(index, 64, "purged"));
    let keys: Vec<_> = spread.chain((0..3_000).map(|n| spread_key(1, 2, &format!("purged{n}")))).collect();
    keys.iter()
        .map(|key| client.set(key, key))
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|set| set.wait().unwrap());
    let everything = Span::prefixed(b"key:");
    let list = |scan: countersign_client::Scan| scan.collect::<Result<Vec<_>, _>>().unwrap();
    let before = list(client.scan(everything.clone(), Order::Ascending));
    let snapshot = eventually("a snapshot is made", || {
        client.create_snapshot(Duration::from_secs(60)).wait().map_err(|error| error.to_string())
    });
    let watch = client.watch(&keys[0]).wait().unwrap();

    assert_eq!(client.delete_span(everything.clone()), Ok(()));
    assert_eq!(list(client.scan(everything.clone(), Order::Ascending)), []);
    assert!(
        before.len() >= keys.len() && list(client.at(snapshot).scan(everything, Order::Ascending)) == before
    );
    assert_eq!(client.drop_snapshot(snapshot).wait(), Ok(true));
    let read = vec![Op::Get { key: keys[0].clone().into() }];
    assert_eq!(client.transact(&[(keys[0].as_bytes(), watch)], read).wait(), Ok(None));
    let backwards = client.delete_span(Span { start: "b".into(), end: Some("a".into()) });
    assert!(matches!(backwards.unwrap_err().error, Error::Failed(Failure::Invalid(_))));
}

/// Nodes trust a router's key for all data, and only purges reach the command log.
#[test]
#[should_panic(expected = "the audit names the key that was deleted")]
fn known_issue_a_routers_key_changes_data_without_a_trace() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let client = connect(&cluster);
    client.set("settled", "yes").wait().unwrap();
    client.delete("settled").wait().unwrap();
    let audit = cluster.run(&["audit", "--json"]);
    assert!(audit.status.success());
    let names_it = String::from_utf8_lossy(&audit.stdout).contains("settled");
    assert!(names_it, "the audit names the key that was deleted");
}
