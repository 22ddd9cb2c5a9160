//! Transactions across tags through the embedded client, against real processes.

use std::thread;

use countersign_client::{Client, Error, Failure, Fault, Op, Options, Steps, Value, Writer};
use countersign_testkit::{Cluster, PATIENCE, Spec, eventually, spread_key};

use crate::connect;

fn accounts(count: usize, name: &str) -> Vec<String> {
    (0..count).map(|index| spread_key(index, count, name)).collect()
}

fn balances(client: &Client, accounts: &[String]) -> Vec<i64> {
    let values = client.get_many(accounts).wait().unwrap();
    values.iter().map(|value| str::from_utf8(value.as_ref().unwrap()).unwrap().parse().unwrap()).collect()
}

#[test]
fn every_method_is_atomic_across_ranges_up_to_the_limit() {
    let cluster = Cluster::start(Spec::default());
    let (client, all) = (connect(&cluster), accounts(1_001, "account"));
    let open = |count: usize| client.create_many(all[..count].iter().map(|key| (key, "100"))).wait();
    assert!(
        matches!(open(1_001), Err(Error::Failed(Failure::Invalid(why))) if why.contains("too many tags"))
    );
    assert_eq!([open(1_000), open(1_000)], [Ok(true), Ok(false)]);

    let (payer, payee) = (&all[0], &all[999]);
    let pay = |cents: i64| Steps::new().add(payee, cents, None).adjust(payer, -cents, Some(0));
    assert_eq!([(); 2].map(|()| client.once("1").atomic(pay(60)).wait()), [Ok(vec![40]), Ok(vec![40])]);
    let Err(Error::Step(failed)) = client.atomic(pay(41)).wait() else { panic!("an overdraft was paid") };
    assert_eq!(failed.fault, Fault::BelowFloor { balance: 40 });
    assert_eq!(balances(&client, &all[..1_000]), [&[40][..], &[100; 998], &[160]].concat());

    let guarded =
        |watch| client.transact(&[(payee.as_bytes(), watch)], vec![Op::Get { key: payer[..].into() }]);
    let watch = client.watch(payee).wait().unwrap();
    client.atomic(pay(1)).wait().unwrap();
    assert_eq!(guarded(watch).wait(), Ok(None));
    let values = eventually("a transaction commits", || {
        guarded(client.watch(payee).wait().unwrap()).wait().unwrap().ok_or("aborted".into())
    });
    assert_eq!(values, [Value::Bytes("39".into())]);

    let (charter, key) = cluster.credentials("backup");
    let options = Options::new(charter, key, cluster.scratch().join("reader"));
    let reader = Client::connect(Options { patience: PATIENCE, ..options }).unwrap();
    assert!(matches!(reader.atomic(pay(1)).wait(), Err(Error::Failed(Failure::Invalid(_)))));
    assert_eq!(balances(&reader, &[payer.clone(), payee.clone()]), [39, 161]);
    assert_eq!(client.delete_many(&all[1..]).wait(), Ok(999));
}

#[test]
fn contending_payments_all_succeed_and_no_read_sees_half_of_one() {
    let cluster = Cluster::start(Spec::default());
    let (client, ring) = (&connect(&cluster), &accounts(4, "account"));
    client.set_many(ring.iter().map(|key| (key, "1000"))).wait().unwrap();
    thread::scope(|scope| {
        for payer in 0..ring.len() {
            let payment =
                Steps::new().adjust(&ring[payer], -7, Some(0)).adjust(&ring[(payer + 1) % 4], 7, None);
            scope.spawn(move || (0..50).for_each(|_| drop(client.atomic(payment.clone()).wait().unwrap())));
        }
        (0..50).for_each(|_| assert_eq!(balances(client, ring).iter().sum::<i64>(), 4_000));
    });
    assert_eq!(balances(client, ring), [1_000; 4]);
}
