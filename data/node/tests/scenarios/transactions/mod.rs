//! Payments between two ranges. The customer's tag is locked, and the bank's, which sorts last, is the home.

mod altered_outcomes;
mod background;
mod contention;
mod down_ranges;
mod known_issues;
mod late_finishes;
pub mod locked_keys;
mod overload;
mod packed_locks;
mod reads;
mod rebuilds;
mod recovery;
mod reordered;
mod replies;
mod room;
mod snapshots;
mod timing;
mod together;
mod turns;

use countersign_types::charter::RulesVersion;
use countersign_types::command::{Command, Fault, Op, Reply, Step, StepKind, Value, Write};
use countersign_types::disk::Space;
use countersign_types::transaction::Ask;
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Failure, Message, Millis, ProcessId, Role};

use crate::cluster::{Cluster, Sent, bytes, found};

pub const ALICE: &str = "{alice}balance";
pub const BANK: &str = "{zenith}balance";

/// Each account holds 100, and both routers have links to every node.
pub fn two_ranges(nodes: usize) -> Cluster {
    two_ranges_under(RulesVersion::NEWEST, nodes)
}

fn two_ranges_under(rules: RulesVersion, nodes: usize) -> Cluster {
    let mut cluster = Cluster::under(rules, nodes, 1);
    cluster.split("{m}");
    cluster.settle();
    [ALICE, BANK].into_iter().for_each(|account| cluster.set(account, "100"));
    assert_balances(&mut cluster, [100, 100]);
    cluster
}

fn adjust(account: &str, delta: i64) -> Step {
    Step { key: bytes(account), kind: StepKind::Adjust { delta, floor: Some(0) } }
}

pub fn atomic(steps: impl Into<Vec<Step>>) -> Command {
    Command::One(Write::Steps { steps: steps.into() }.into())
}

pub fn pay(id: &str, amount: i64) -> Command {
    let write = Write::Steps { steps: vec![adjust(ALICE, -amount), adjust(BANK, amount)] }.into();
    Command::One(Op::Once { id: bytes(id), write })
}

pub fn balances(balances: impl Into<Vec<i64>>) -> Result<Reply, Failure> {
    Ok(Reply::One(Value::Balances(balances.into())))
}

fn get(key: &str) -> Command {
    Command::One(Op::Get { key: bytes(key) })
}

/// Through the router that tests do not kill.
#[track_caller]
pub fn assert_balances(cluster: &mut Cluster, expected: [i64; 2]) {
    let held = [ALICE, BANK].map(|account| cluster.ask(1, get(account)));
    assert_eq!(held, expected.map(|balance| found(&balance.to_string())));
}

fn carries(sent: &Sent, is_such: impl Fn(&Ask) -> bool) -> bool {
    let Message::Client(ClientMessage::Writes { writes, .. }) = &sent.message else { return false };
    let is_sealed_step = |tags: &[u8], command| {
        !tags.is_empty() && matches!(command, Command::Across(step) if is_such(&step.ask))
    };
    writes.iter().any(|it| is_sealed_step(&it.write.tags, it.write.open().unwrap().command))
}

fn is_decide(ask: &Ask) -> bool {
    matches!(ask, Ask::Decide(_))
}

fn is_forget(ask: &Ask) -> bool {
    matches!(ask, Ask::Forget(_))
}

pub fn is_finish(ask: &Ask) -> bool {
    matches!(ask, Ask::Finish(_))
}

/// The first router sends the command, and from now on every such step is lost. Returns the first.
pub fn stop_at(cluster: &mut Cluster, command: Command, is_such: fn(&Ask) -> bool) -> Sent {
    cluster.lost.clear();
    cluster.lose(move |sent| carries(sent, is_such));
    cluster.submit_command(0, command);
    cluster.run_until("the step was sent", |cluster| !cluster.lost.is_empty());
    cluster.lost[0].clone()
}

/// A payment of 30 has committed, and its `Finish` is being lost.
fn unfinished() -> Cluster {
    unfinished_under(RulesVersion::NEWEST)
}

fn unfinished_under(rules: RulesVersion) -> Cluster {
    let mut cluster = two_ranges_under(rules, 3);
    stop_at(&mut cluster, pay("1", 30), is_finish);
    assert_eq!(cluster.await_result(0), balances([70, 130]));
    cluster
}

/// The node's next start finds its locks in its store, and not by replaying its log.
pub fn checkpoint(cluster: &mut Cluster, node: ProcessId) {
    cluster.disk(node).set_checkpoint_bytes(1);
    cluster.ask(1, Command::One(Op::Set { key: bytes("a"), value: bytes("a") })).unwrap();
    cluster.run(1_000);
    cluster.disk(node).set_checkpoint_bytes(usize::MAX / 16);
}

pub fn first_router(cluster: &Cluster) -> ProcessId {
    cluster.with_role(Role::Router)[0]
}

fn lock_rows(cluster: &Cluster) -> usize {
    let running = cluster.with_role(Role::Node).into_iter().filter(|&node| cluster.node(node).is_some());
    let owned = |node| {
        let rows = cluster.disk(node).contents(Space::Locks).into_keys();
        rows.filter(move |row| cluster.node(node).unwrap().copies().any(|it| it.shape.span.contains(row)))
    };
    running.flat_map(owned).count()
}

/// Returns how long it took.
#[track_caller]
pub fn await_no_locks(cluster: &mut Cluster) -> Millis {
    let began_ms = cluster.now_ms();
    cluster.run_until("nothing was left of any transaction", |cluster| lock_rows(cluster) == 0);
    cluster.now_ms() - began_ms
}

#[test]
fn a_payment_is_whole_and_exact_and_runs_once_under_its_id() {
    let mut cluster = two_ranges(3);
    assert_eq!(cluster.ask(0, pay("1", 30)), balances([70, 130]));
    assert_eq!(cluster.ask(1, pay("1", 30)), balances([70, 130]));
    assert_eq!(cluster.ask(1, pay("1", 31)), Ok(Reply::One(Value::Fault(Fault::IdReused))));
    for (id, amount, step, balance) in [("2", 71, 1, 70), ("3", -131, 2, 130)] {
        let Ok(Reply::One(Value::StepFailed(failed))) = cluster.ask(0, pay(id, amount)) else { panic!() };
        assert_eq!((failed.number, failed.fault), (step, Fault::BelowFloor { balance }));
    }
    let both = Command::One(Op::GetMany { keys: vec![bytes(BANK), bytes(ALICE)] });
    assert_eq!(
        cluster.ask(1, both),
        Ok(Reply::One(Value::List(vec![Some(bytes("130")), Some(bytes("70"))])))
    );
    await_no_locks(&mut cluster);
    assert_balances(&mut cluster, [70, 130]);
    assert!(cluster.reported.is_empty(), "{:?}", cluster.details);
}

#[test]
fn a_thousand_tags_change_at_once_and_one_more_is_refused_with_nothing_written() {
    let mut cluster = two_ranges(3);
    let keys = |count| (0..count).map(|at| bytes(&format!("{{{}{at}}}", ["a", "z"][at % 2])));
    let set = |count| {
        Command::One(Write::SetMany { pairs: keys(count).map(|key| (key, bytes("1"))).collect() }.into())
    };
    let exists = || Command::One(Op::Exists { keys: keys(1_000).collect() });
    assert!(
        matches!(cluster.ask(0, set(1_001)), Err(Failure::Invalid(why)) if why.contains("too many tags"))
    );
    assert_eq!(cluster.ask(0, exists()), Ok(Reply::One(Value::Integer(0))));
    assert_eq!(cluster.ask(0, set(1_000)), Ok(Reply::One(Value::Ok)));
    assert_eq!(cluster.ask(1, exists()), Ok(Reply::One(Value::Integer(1_000))));
    await_no_locks(&mut cluster);
}

#[test]
fn a_full_disk_refuses_payments_but_finishes_one_that_has_committed_and_serves_reads_and_deletes() {
    let mut cluster = two_ranges(3);
    stop_at(&mut cluster, pay("1", 30), is_finish);
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(200);
    cluster.heal();
    assert_eq!(cluster.await_result(0), balances([70, 130]));
    await_no_locks(&mut cluster);
    assert_eq!(cluster.ask(0, pay("2", 30)), Err(Failure::DiskFull));
    assert_balances(&mut cluster, [70, 130]);
    let keys = vec![bytes(ALICE), bytes(BANK)];
    assert_eq!(
        cluster.ask(0, Command::One(Op::Exists { keys: keys.clone() })),
        Ok(Reply::One(Value::Integer(2)))
    );
    assert_eq!(
        cluster.ask(0, Command::One(Write::Delete { keys }.into())),
        Ok(Reply::One(Value::Integer(2)))
    );
    await_no_locks(&mut cluster);
    assert_eq!(cluster.ask(1, get(ALICE)), Ok(Reply::One(Value::Nil)));
}
