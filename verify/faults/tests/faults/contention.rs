//! Transactions that wait for each other's locks. The node's scenarios hold the same cases to their times.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::thread;
use std::time::Duration;

use countersign_testkit::{Client, Cluster, Reply, Spec, eventually, spread_key};

const RANGES: usize = 32;

fn start() -> Cluster {
    Cluster::start(Spec {
        routers: 2,
        ranges: RANGES,
        dead_after: Duration::from_secs(600),
        ..Spec::default()
    })
}

fn account(range: usize) -> String {
    spread_key(range, RANGES, "balance")
}

/// The first account pays 1 to each of the others.
fn payment(id: &str, accounts: &[&str]) -> Vec<String> {
    let credits = accounts[1..].iter().map(|payee| format!(" ADJUST {payee} 1")).collect::<String>();
    super::arguments(&format!("ONCE {id} ATOMIC ADJUST {} -{}{credits}", accounts[0], accounts.len() - 1))
}

/// As they were at one moment.
fn balances(client: &mut Client, accounts: &[&str]) -> Vec<i64> {
    match client.insist(&[&["MGET"], accounts].concat()) {
        Reply::Array(balances) => balances.iter().map(|it| it.number().unwrap_or(0)).collect(),
        other => panic!("MGET gave {other:?}"),
    }
}

#[test]
fn every_payment_between_two_busy_accounts_gets_its_turn_and_its_exact_balances() {
    const CLIENTS: usize = 100;
    const EACH: usize = 30;
    let (cluster, accounts) = (start(), [account(1), account(20)]);
    let (routers, accounts) = (cluster.routers(), accounts.each_ref().map(String::as_str));
    let pay = |number: usize| {
        let mut client = routers.connect(number);
        Vec::from_iter((0..EACH).map(|turn| client.insist(&payment(&format!("{number}-{turn}"), &accounts))))
    };
    let replies = thread::scope(|scope| {
        let payers = Vec::from_iter((0..CLIENTS).map(|number| scope.spawn(move || pay(number))));
        let mut auditor = cluster.client();
        while !payers.iter().all(|payer| payer.is_finished()) {
            assert_eq!(balances(&mut auditor, &accounts).iter().sum::<i64>(), 0);
        }
        Vec::from_iter(payers.into_iter().flat_map(|payer| payer.join().unwrap()))
    });
    for paid in 1..=(CLIENTS * EACH) as i64 {
        assert!(replies.contains(&Reply::Array(vec![Reply::Integer(-paid), Reply::Integer(paid)])), "{paid}");
    }
}

#[test]
fn the_locks_of_a_router_that_is_killed_or_paused_go_and_leave_every_payment_whole() {
    let mut cluster = start();
    let (routers, victim) = (cluster.routers().clone(), cluster.with_role("router")[..1].to_vec());
    let accounts = Vec::from_iter((0..RANGES).map(account));
    let accounts = Vec::from_iter(accounts.iter().map(String::as_str));
    for pauses in [false, true] {
        let (made, is_over) = (AtomicI64::new(0), AtomicBool::new(false));
        let pay = |first: usize| {
            let mut client =
                eventually("the router serves", || routers.try_connect(0).map_err(|it| it.to_string()));
            while !is_over.load(Ordering::Relaxed) {
                let id = format!("{pauses}-{}", made.fetch_add(1, Ordering::Relaxed));
                if client.call(&payment(&id, &accounts[first..first + 4])).is_err() {
                    break;
                }
            }
        };
        let shown = thread::scope(|scope| {
            (0..RANGES).step_by(4).for_each(|first| _ = scope.spawn(move || pay(first)));
            eventually("payments flow", || {
                (made.load(Ordering::Relaxed) > 100).then_some(()).ok_or("too few".into())
            });
            is_over.store(pauses, Ordering::Relaxed);
            if pauses {
                cluster.pause(&victim)
            } else {
                cluster.kill(&victim)
            }
            let shown = balances(&mut routers.connect(1), &accounts);
            cluster.kill(&victim);
            shown
        });
        assert!(
            shown.chunks(4).all(|it| it == [-3 * it[1], it[1], it[1], it[1]])
                && shown.iter().any(|&it| it > 0),
            "{shown:?}"
        );
        cluster.restart(&victim);
    }
}

#[test]
fn a_range_that_is_down_keeps_no_other_account_from_paying() {
    let (cluster, accounts) = (start(), Vec::from_iter((0..RANGES).map(account)));
    let lost = cluster.locate(&accounts[0]).voters[..2].to_vec();
    let is_up =
        |account: &&String| cluster.locate(account).voters.iter().filter(|it| lost.contains(it)).count() < 2;
    let [alice, bank] = Vec::from_iter(accounts.iter().filter(is_up).take(2))[..] else {
        panic!("too few ranges are up")
    };
    let (routers, is_over, tried) = (cluster.routers(), AtomicBool::new(false), AtomicI64::new(0));
    cluster.pause(&lost);
    let (mut client, mut paid) = (cluster.client(), Vec::new());
    thread::scope(|scope| {
        // These would keep the first account locked for ever, if each held it while it waited.
        for number in 0..8 {
            let (is_over, tried, down) = (&is_over, &tried, &accounts[0]);
            scope.spawn(move || {
                let mut client = routers.connect(number);
                while !is_over.load(Ordering::Relaxed) && tried.fetch_add(1, Ordering::Relaxed) < 1_000 {
                    let reply =
                        client.call(&payment(&format!("stuck-{number}"), &[alice, down, bank])).unwrap();
                    assert!(reply.asks_to_try_again(), "{reply:?}");
                }
            });
        }
        while paid.len() < 100 || (paid.len() < 10_000 && tried.load(Ordering::Relaxed) < 16) {
            paid.push(client.insist(&payment(&paid.len().to_string(), &[alice, bank])));
        }
        is_over.store(true, Ordering::Relaxed);
    });
    // One turn for each of theirs would take 800 of those.
    assert!(tried.into_inner() < 800);
    assert_eq!(balances(&mut client, &[alice, bank]), [-(paid.len() as i64), paid.len() as i64]);
}
