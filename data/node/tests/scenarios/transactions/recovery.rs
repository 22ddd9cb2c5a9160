//! A router dies in the middle of a payment, and the ranges change before another clears it away.

use std::collections::VecDeque;

use countersign_types::command::Route;
use countersign_types::machine::TICK_MS;
use countersign_types::transaction::Name;
use countersign_types::wire::transactions::{Hint, TransactionMessage};

use super::*;
use crate::disputes;

/// What can happen to ranges that hold locks and outcomes.
const UPHEAVALS: [fn(&mut Cluster); 6] = [
    |_| {},
    |cluster| ["{alice}", "{zenith}"].into_iter().for_each(|at| _ = (cluster.split(at), cluster.settle())),
    |cluster| cluster.order_merge(),
    |cluster| cluster.move_off(cluster.voters()[0]),
    |cluster| {
        for node in cluster.with_role(Role::Node) {
            checkpoint(cluster, node);
            cluster.restart(node);
            cluster.settle();
        }
    },
    // The copy needs an image.
    |cluster| {
        let [.., node] = cluster.voters();
        cluster.crash(node);
        cluster.disk(node).wipe();
        cluster.start(node);
    },
];

#[test]
fn a_dead_routers_payment_is_whole_or_absent_within_a_second() {
    for (step, expected) in
        [(is_decide as fn(&Ask) -> bool, [100, 100]), (is_finish, [70, 130]), (is_forget, [70, 130])]
    {
        let mut cluster = two_ranges(3);
        cluster.run(5_000);
        stop_at(&mut cluster, pay("1", 30), step);
        cluster.crash(first_router(&cluster));
        cluster.heal();
        assert!(lock_rows(&cluster) > 0);
        assert!(await_no_locks(&mut cluster) <= 1_000);
        assert_balances(&mut cluster, expected);
        assert_eq!(cluster.ask(1, pay("1", 30)), balances([70, 130]));
    }
}

/// Each of the second router's writes takes 120 ms to arrive, so all its locks and outcomes outlast a sweep.
#[test]
fn rows_that_last_as_long_as_usual_are_seldom_named_and_a_dead_routers_still_go_within_a_second() {
    let mut cluster = two_ranges(3);
    let (mut on_the_way, mut customers, distant) = (VecDeque::new(), 0.., cluster.client_id(1));
    let hints_in = move |sent: &Sent| match &sent.message {
        Message::Transaction(TransactionMessage::Old(hints)) if sent.to == distant => hints.len(),
        _ => 0,
    };
    let is_slow = move |sent: &Sent| {
        sent.from.id == distant && matches!(sent.message, Message::Client(ClientMessage::Writes { .. }))
    };
    // Returns how many rows have been named to that router.
    let mut pay_for = |cluster: &mut Cluster, duration_ms| {
        let mut named = 0;
        for _ in 0..duration_ms / TICK_MS {
            for customer in customers.by_ref().take(5).map(|it| format!("{{c{it}}}")) {
                cluster.submit_command(1, atomic([adjust(&customer, 1), adjust("{zenith}other", 1)]));
            }
            cluster.run(TICK_MS);
            let now_ms = cluster.now_ms();
            let hints = Vec::from_iter(cluster.lost.extract_if(.., |sent| hints_in(sent) > 0));
            named += hints.iter().map(hints_in).sum::<usize>();
            cluster.deliver_again(&hints);
            on_the_way.extend(cluster.lost.drain(..).filter(is_slow).map(|sent| (now_ms + 120, sent)));
            while let Some((_, sent)) = on_the_way.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
                cluster.deliver_again(&[sent]);
            }
        }
        named
    };
    cluster.lose(move |sent| is_slow(sent) || hints_in(sent) > 0 || carries(sent, is_finish));
    assert!(pay_for(&mut cluster, 2_000) > 0, "at first no age is usual");
    let named = pay_for(&mut cluster, 1_000);
    assert!(named < 250, "250 payments had {named} rows named");
    cluster.submit_command(0, pay("1", 30));
    pay_for(&mut cluster, 40);
    assert_eq!(cluster.poll_result(0), Some(balances([70, 130])));
    cluster.crash(first_router(&cluster));
    cluster.submit_command(1, get(ALICE));
    pay_for(&mut cluster, 1_000);
    assert!(std::iter::from_fn(|| cluster.poll_result(1)).any(|it| it == found("70")));
}

#[test]
fn a_committed_payment_is_finished_whatever_has_become_of_its_ranges() {
    for upheaval in UPHEAVALS {
        let mut cluster = two_ranges(4);
        stop_at(&mut cluster, pay("1", 30), is_finish);
        assert_eq!(cluster.await_result(0), balances([70, 130]));
        cluster.crash(first_router(&cluster));
        upheaval(&mut cluster);
        cluster.settle();
        cluster.submit_command(1, get(ALICE));
        cluster.run(100);
        assert_eq!(cluster.poll_result(1), None, "the key is still locked");
        cluster.heal();
        assert_eq!(cluster.await_result(1), found("70"));
        assert_balances(&mut cluster, [70, 130]);
        await_no_locks(&mut cluster);
    }
}

#[test]
fn a_decide_that_comes_after_its_locks_have_gone_has_no_effect() {
    for upheaval in UPHEAVALS {
        let mut cluster = two_ranges(4);
        let late = stop_at(&mut cluster, pay("1", 30), is_decide);
        cluster.crash(first_router(&cluster));
        await_no_locks(&mut cluster);
        upheaval(&mut cluster);
        cluster.settle();
        let to_each = cluster.with_role(Role::Node).into_iter().map(|to| Sent { to, ..late.clone() });
        cluster.deliver_again(&Vec::from_iter(to_each));
        cluster.run(100);
        assert_balances(&mut cluster, [100, 100]);
    }
}

#[test]
fn a_decide_has_no_effect_behind_a_resolve_that_is_not_yet_applied() {
    let mut cluster = two_ranges(3);
    let late = stop_at(&mut cluster, pay("1", 30), is_decide);
    cluster.crash(first_router(&cluster));
    cluster.lost.clear();
    cluster.lose(|sent| carries(sent, |ask| matches!(ask, Ask::Resolve(_))));
    cluster.run_until("the other router resolved it", |cluster| !cluster.lost.is_empty());
    cluster.heal();
    cluster.deliver_again(&[cluster.lost[0].clone(), late]);
    await_no_locks(&mut cluster);
    assert_balances(&mut cluster, [100, 100]);
}

#[test]
fn a_router_that_is_only_slow_keeps_its_transaction() {
    let mut cluster = two_ranges(3);
    stop_at(&mut cluster, pay("1", 30), is_decide);
    cluster.run(1_200);
    cluster.heal();
    assert_eq!(cluster.await_result(0), balances([70, 130]));
    assert_eq!([0, 1].map(|router| cluster.dispatcher(router).transactions().counters().retries), [0, 0]);
}

#[test]
fn a_router_that_wakes_after_its_transaction_was_resolved_starts_it_again() {
    let mut cluster = two_ranges(3);
    stop_at(&mut cluster, pay("1", 30), is_decide);
    cluster.paused.insert(first_router(&cluster));
    cluster.heal();
    await_no_locks(&mut cluster);
    assert_eq!(cluster.ask(1, pay("2", 5)), balances([95, 105]));
    cluster.paused.clear();
    assert_eq!(cluster.await_result(0), balances([65, 135]));
}

#[test]
fn a_node_cannot_stop_transactions_with_hints_that_it_has_made_up() {
    let mut cluster = two_ranges(3);
    let hint = |driver| Hint {
        name: Name { number: u64::MAX, driver },
        home: bytes("{zenith}"),
        tag: Some(bytes("{alice}")),
    };
    let (from, to) = (cluster.voters()[0].into(), first_router(&cluster));
    let lies = [0..256, 256..512].map(|drivers| TransactionMessage::InTheWay(drivers.map(hint).collect()));
    cluster.deliver_again(&lies.map(|lie| Sent { from, to, message: lie.into() }));
    cluster.run(200);
    assert_eq!(cluster.dispatcher(0).transactions().counters().recoveries, 512);
    assert_eq!(cluster.ask(1, pay("1", 30)), balances([70, 130]));
    assert_eq!(cluster.dispatcher(1).transactions().counters().retries, 0);
}

#[test]
fn a_range_that_is_down_holds_up_only_the_transactions_that_need_it() {
    let mut cluster = two_ranges(3);
    let is_for_bank = |sent: &Sent| match &sent.message {
        Message::Client(ClientMessage::Writes { writes, .. }) => writes.iter().any(|it| it.range.0 == 1),
        Message::Client(ClientMessage::Requests { requests, .. }) => {
            requests.iter().any(|it| it.range.0 == 1)
        }
        _ => false,
    };
    cluster.lose(is_for_bank);
    assert_eq!(cluster.ask(0, get(BANK)), Err(Failure::Unavailable));
    cluster.submit_command(0, pay("1", 30));
    cluster.run(1_000);
    assert_eq!(lock_rows(&cluster), 0, "no key is locked for a home that is known to be down");
    assert_eq!(cluster.ask(1, atomic([adjust(ALICE, -1), adjust("{bob}", 1)])), balances([99, 1]));
    assert_eq!(cluster.await_result(0), Err(Failure::Unavailable));
    cluster.heal();
    assert_eq!(cluster.ask(0, pay("1", 30)), balances([69, 130]));
}

#[test]
fn a_payment_to_a_disputed_balance_is_finished_once_operators_have_settled_it() {
    let mut cluster = two_ranges(3);
    let add = |key, delta| Step { key: bytes(key), kind: StepKind::Add { delta, floor: None } };
    stop_at(&mut cluster, atomic([add(ALICE, -30), add(BANK, 30)]), is_finish);
    assert_eq!(cluster.await_result(0), balances([]));
    let dispute = disputes::dispute(&mut cluster, Space::Data, ALICE.as_bytes());
    cluster.heal();
    cluster.run(10_000);
    assert!(matches!(cluster.ask(1, get(ALICE)), Err(Failure::Disputed(_))));
    assert!(lock_rows(&cluster) > 0);
    let settlement = disputes::ruling(&cluster, &dispute, Some("100"));
    disputes::settle(&mut cluster, settlement);
    await_no_locks(&mut cluster);
    assert_balances(&mut cluster, [70, 130]);
}

#[test]
fn a_transaction_that_waits_for_a_range_that_is_down_lets_go_of_its_other_keys() {
    let mut cluster = two_ranges(3);
    let is_down = |command: Command| command.route() == Route::At(b"{bob}");
    // A hot key is locked after the others, and so in a message of its own.
    (0..10).for_each(|_| _ = cluster.ask(0, atomic([adjust("{bob}", 1), adjust(BANK, 0)])).unwrap());
    await_no_locks(&mut cluster);
    cluster.lose(move |sent| match &sent.message {
        Message::Client(ClientMessage::Writes { writes, .. }) => {
            writes.iter().any(|it| is_down(it.write.open().unwrap().command))
        }
        Message::Client(ClientMessage::Requests { requests, .. }) => {
            requests.iter().any(|it| is_down(it.command))
        }
        _ => false,
    });
    cluster.submit_command(0, atomic([adjust(ALICE, -2), adjust("{bob}", 1), adjust(BANK, 1)]));
    cluster.run_until("it locked the first key", |cluster| lock_rows(cluster) > 0);
    assert!(await_no_locks(&mut cluster) < 1_000);
    assert_balances(&mut cluster, [100, 100]);
}

/// Only a router's key may finish a transaction. A reader, such as a backup, gets no snapshot while one is unfinished.
#[test]
#[should_panic(expected = "the payment is finished")]
fn known_issue_a_dead_clients_payment_is_finished_while_no_router_runs() {
    let mut cluster = unfinished();
    cluster.with_role(Role::Router).into_iter().for_each(|router| cluster.crash(router));
    cluster.heal();
    cluster.run(20_000);
    assert_eq!(lock_rows(&cluster), 0, "the payment is finished");
}
