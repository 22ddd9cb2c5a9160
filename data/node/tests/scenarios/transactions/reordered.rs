//! A payment runs once under its id, in whichever order its steps come.

use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::transaction::Mode;
use countersign_types::{Machine, RulesVersion};

use super::*;

const BOB: &str = "{bob}balance";
const REUSED: Result<Reply, Failure> = Ok(Reply::One(Value::Fault(Fault::IdReused)));

fn once(id: &str, steps: impl Into<Vec<Step>>) -> Command {
    Command::One(Op::Once { id: bytes(id), write: Write::Steps { steps: steps.into() }.into() })
}

fn add(account: &str, delta: i64) -> Step {
    Step { key: bytes(account), kind: StepKind::Add { delta, floor: None } }
}

/// As [`pay`] for 30, with the bank first.
fn swapped(id: &str) -> Command {
    once(id, [adjust(BANK, 30), adjust(ALICE, -30)])
}

fn before_the_signing() -> Cluster {
    let mut cluster = Cluster::under(RulesVersion::V6, 3, 1);
    cluster.split("{m}");
    cluster.settle();
    [ALICE, BANK].into_iter().for_each(|account| cluster.set(account, "100"));
    cluster
}

fn sign(cluster: &mut Cluster) {
    cluster.amend(|charter| charter.rules = RulesVersion::V7);
    cluster.run(1_000);
}

#[test]
fn steps_in_any_other_order_are_refused_and_the_bank_keeps_no_id() {
    let mut cluster = two_ranges(3);
    let steps = [adjust(ALICE, -3), add(BOB, 1), add(BANK, 2)];
    let in_order = |order: [usize; 3]| once("1", order.map(|at| steps[at].clone()));
    assert_eq!(cluster.ask(0, in_order([0, 1, 2])), balances([97]));
    for order in [[0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        assert_eq!(cluster.ask(1, in_order(order)), REUSED, "{order:?}");
    }
    assert_eq!(cluster.ask(1, in_order([0, 1, 2])), balances([97]));
    await_no_locks(&mut cluster);
    assert_balances(&mut cluster, [97, 102]);
    cluster.voters().into_iter().for_each(|node| checkpoint(&mut cluster, node));
    let ids = Vec::from_iter(cluster.disk(cluster.voters()[0]).contents(Space::Once).into_keys());
    assert_eq!(ids, [countersign_kv::once::key(ALICE.as_bytes(), b"1")]);
}

#[test]
fn two_orders_that_race_through_two_routers_or_share_a_transaction_pay_once() {
    let mut cluster = two_ranges(3);
    // These share the locks on their keys, so only those on the id keep them apart.
    let steps = [add(ALICE, -1), add(BOB, 0), add(BANK, 1)];
    for (id, [one, other]) in [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]].into_iter().enumerate() {
        for (router, first) in [one, other].into_iter().enumerate() {
            cluster
                .submit_command(router, once(&id.to_string(), [&steps[first..], &steps[..first]].concat()));
        }
        let replies = [0, 1].map(|router| cluster.await_result(router));
        assert!(replies.contains(&REUSED) && replies.contains(&balances([])), "{replies:?}");
    }
    let both = Command::transaction(Vec::new(), [pay("both", 30).ops(), swapped("both").ops()].concat());
    let values = vec![Value::Balances(vec![64, 136]), Value::Fault(Fault::IdReused), Value::Ok];
    assert_eq!(cluster.ask(0, both), Ok(Reply::Each(values)));
    assert_balances(&mut cluster, [64, 136]);
}

#[test]
fn a_repeat_in_another_order_waits_for_an_id_that_is_committed_but_not_stored_yet() {
    let mut cluster = two_ranges(3);
    stop_at(&mut cluster, once("1", [add(ALICE, -30), add(BANK, 30)]), is_finish);
    assert_eq!(cluster.await_result(0), balances([]));
    cluster.submit_command(1, once("1", [add(BANK, 30), add(ALICE, -30)]));
    cluster.run(100);
    cluster.heal();
    assert_eq!(cluster.await_result(1), REUSED);
    assert_balances(&mut cluster, [70, 130]);
}

#[test]
fn the_same_id_from_another_payer_is_another_payment() {
    let mut cluster = two_ranges(3);
    let write = Write::Adjust { key: bytes(BANK), delta: 1, floor: None, records: Vec::new() }.into();
    cluster.ask(0, Command::One(Op::Once { id: bytes("1"), write })).unwrap();
    assert_eq!(cluster.ask(0, once("1", [add(ALICE, -30), add(BANK, 30)])), balances([]));
    assert_eq!(cluster.ask(0, once("1", [add(BOB, -5), add(ALICE, 5)])), balances([]));
    assert_balances(&mut cluster, [75, 131]);

    // Two pay each other the same sum, with the same keys.
    assert_eq!(cluster.ask(0, once("2", [add(ALICE, -3), add(BANK, 3)])), balances([]));
    assert_eq!(cluster.ask(0, once("2", [add(BANK, -3), add(ALICE, 3)])), balances([]));

    // The payee has used the id within his own tag: alone, in a transaction, and in one across tags.
    let own = |id| once(id, [add(BOB, -1), add("{bob}savings", 1)]);
    let beside =
        |id, key| Command::transaction(Vec::new(), [own(id).ops(), &[Op::Get { key: bytes(key) }]].concat());
    for (id, command) in [("3", own("3")), ("4", beside("4", BOB)), ("5", beside("5", BANK))] {
        (0..2).for_each(|_| _ = cluster.ask(0, command.clone()).unwrap());
        assert_eq!(cluster.ask(1, own(id)), balances([]));
        assert_eq!(cluster.ask(0, once(id, [add(ALICE, -1), add(BOB, 1)])), balances([]), "{id}");
    }
    assert_eq!(cluster.ask(0, once("6", [adjust("{bob}savings", 0)])), balances([3]));
    assert_balances(&mut cluster, [72, 131]);
    assert!(cluster.reported.is_empty(), "{:?}", cluster.details);
}

#[test]
fn ids_from_before_the_signing_stop_another_order_after_it() {
    let mut cluster = before_the_signing();
    assert_eq!(cluster.ask(0, pay("paid", 30)), balances([70, 130]));
    assert_eq!(cluster.ask(0, swapped("bank first")), balances([160, 40]));
    assert_eq!(cluster.ask(0, swapped("last")), balances([190, 10]));
    assert!(matches!(cluster.ask(0, pay("declined", 30)), Ok(Reply::One(Value::StepFailed(_)))));
    cluster.set(ALICE, "100");
    sign(&mut cluster);
    for repeat in [swapped("paid"), pay("bank first", 30), swapped("declined")] {
        assert_eq!(cluster.ask(1, repeat), REUSED);
    }
    assert_eq!(cluster.ask(1, pay("paid", 30)), balances([70, 130]));
    assert_balances(&mut cluster, [100, 190]);
}

#[test]
fn before_the_signing_a_payment_has_only_steps_that_the_last_release_takes() {
    let mut cluster = before_the_signing();
    cluster.lose(|sent| {
        carries(sent, |ask| match ask {
            Ask::Lock(lock) => lock.wants.iter().any(|it| it.space == Space::Once && it.mode != Mode::Write),
            Ask::Decide(decide) => decide.ops.contains(&Op::IdsInAllTags),
            _ => false,
        })
    });
    assert_eq!(cluster.ask(0, swapped("1")), balances([130, 70]));
    assert_eq!(cluster.lost.len(), 0);

    // That release would not know a marked id for its write's.
    let within = once("2", [add(ALICE, 1)]);
    assert_eq!(cluster.ask(0, within.clone()), balances([]));
    let Some(Op::Recall(plain)) = countersign_kv::once::recall(&within.ops()[0]) else { unreachable!() };
    cluster.voters().into_iter().for_each(|node| checkpoint(&mut cluster, node));
    let ids = cluster.disk(cluster.voters()[0]).contents(Space::Once);
    let kept = countersign_kv::once::Kept::decode(&ids[&countersign_kv::once::key(ALICE.as_bytes(), b"2")]);
    assert_eq!(kept.unwrap().fingerprint, plain.fingerprint);
}

#[test]
fn a_router_that_learns_of_the_signing_late_pays_nothing_twice_and_fails_nothing() {
    for (command, reply, left) in [(swapped("1"), REUSED, 70), (swapped("2"), balances([160, 40]), 40)] {
        let mut cluster = before_the_signing();
        assert_eq!(cluster.ask(0, pay("1", 30)), balances([70, 130]));
        let late = first_router(&cluster);
        cluster.lose(move |sent| sent.to == late && matches!(sent.message, Message::Chain(_)));
        sign(&mut cluster);
        cluster.submit_command(0, command);
        cluster.run(50);
        assert_eq!((cluster.router(0).charter().rules, cluster.poll_result(0)), (RulesVersion::V6, None));
        cluster.heal();
        assert_eq!(cluster.await_result(0), reply);
        assert_balances(&mut cluster, [left, 200 - left]);
        assert!(cluster.reported.is_empty(), "{:?}", cluster.details);
    }
}

#[test]
fn a_repeat_in_another_order_is_not_told_that_it_never_ran_when_its_keys_have_grown_too_large() {
    let mut cluster = two_ranges(3);
    let keys = Vec::from_iter((0..9).map(|at| format!("{{alice}}{at}")));
    let unset =
        keys.iter().map(|key| Step { key: bytes(key), kind: StepKind::Add { delta: 1, floor: None } });
    let mut steps = Vec::from_iter(unset.chain([add(BANK, 1)]));
    assert_eq!(cluster.ask(0, once("1", steps.clone())), balances([]));
    keys.iter().for_each(|key| cluster.set(key, &"v".repeat(MAX_VALUE_BYTES)));
    assert_eq!(cluster.ask(0, once("1", steps.clone())), balances([]));
    steps.reverse();
    assert_eq!(cluster.ask(0, once("1", steps)), REUSED);
}
