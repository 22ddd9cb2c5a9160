//! Operators rebuild both ranges of a payment from a survivor that has only some of its steps.

use countersign_types::RangeId;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::replica::ReplicaMessage;

use super::*;
use crate::rebuilds::rebuild;

const CUSTOMERS: RangeId = RangeId(0);
const BANKS: RangeId = RangeId(1);

fn replicates(sent: &Sent, ranges: &[RangeId]) -> bool {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
    notes.iter().any(|note| ranges.contains(&note.range))
}

fn follower(cluster: &Cluster) -> ProcessId {
    let follows = |&node: &ProcessId| cluster.node(node).unwrap().copies().all(|copy| !copy.leads);
    cluster.voters().into_iter().find(follows).unwrap()
}

/// What the running nodes that have copies tell an operator's program.
fn transacted(cluster: &mut Cluster) -> Vec<bool> {
    let observer = cluster.with_role(Role::Observer)[0];
    let has_copies = |&node: &ProcessId| cluster.node(node).is_some_and(|it| it.copies().next().is_some());
    let ask = |to| Sent { from: observer.into(), to, message: HealthMessage::AskTransacted.into() };
    let questions = Vec::from_iter(cluster.with_role(Role::Node).into_iter().filter(has_copies).map(ask));
    cluster.lost.clear();
    cluster.lose(move |sent| sent.to == observer);
    cluster.deliver_again(&questions);
    cluster.run(100);
    let answer = |sent: &Sent| match sent.message {
        Message::Health(HealthMessage::Transacted(has_transacted)) => Some(has_transacted),
        _ => None,
    };
    let answers = Vec::from_iter(cluster.lost.iter().filter_map(answer));
    assert!(answers.len() == questions.len() && answers.len() >= 3, "{answers:?}");
    answers
}

#[test]
fn no_key_stays_locked_whichever_steps_the_survivor_has() {
    type Step = fn(&Ask) -> bool;
    // From the first step on, the survivor hears nothing of these ranges. The second step is never sent.
    let cases: [(Step, &[RangeId], Step, [i64; 2]); 6] = [
        (is_decide, &[], is_decide, [100, 100]),
        (is_decide, &[], is_finish, [70, 130]),
        (is_finish, &[CUSTOMERS], is_forget, [70, 130]),
        // The home has lost its decision, and the customer is still locked.
        (is_decide, &[BANKS], is_finish, [100, 100]),
        // These two are torn, as `draft rebuild` warns.
        (is_decide, &[BANKS], |_| false, [70, 100]),
        (is_finish, &[CUSTOMERS], |_| false, [100, 130]),
    ];
    for (first_missed, unheard, unsent, [alice, bank]) in cases {
        let mut cluster = two_ranges(5);
        let survivor = follower(&cluster);
        stop_at(&mut cluster, pay("1", 30), first_missed);
        cluster.run(50);
        cluster.lose(move |sent| carries(sent, unsent) || (sent.to == survivor && replicates(sent, unheard)));
        cluster.run(3_000);
        cluster.crash(first_router(&cluster));
        let lost = Vec::from_iter(cluster.voters().into_iter().filter(|&node| node != survivor));
        rebuild(&mut cluster, &lost, survivor);
        cluster.settle();
        await_no_locks(&mut cluster);
        assert_balances(&mut cluster, [alice, bank]);
        assert_eq!(cluster.ask(1, pay("2", 5)), balances([alice - 5, bank + 5]));
    }
}

#[test]
fn a_rebuilt_home_never_decides_what_its_survivor_had_resolved() {
    let mut cluster = two_ranges(5);
    stop_at(&mut cluster, pay("1", 30), is_decide);
    cluster.paused.insert(first_router(&cluster));
    cluster.heal();
    await_no_locks(&mut cluster);
    let [survivor, lost @ ..] = cluster.voters();
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    cluster.paused.clear();
    let expected = if cluster.await_result(0).is_ok() { [70, 130] } else { [100, 100] };
    await_no_locks(&mut cluster);
    assert_balances(&mut cluster, expected);
}

#[test]
fn nodes_tell_operators_whether_a_transaction_has_ever_changed_a_key() {
    let mut cluster = two_ranges(6);
    let keys = vec![bytes("{a}"), bytes("{z}")];
    ["{a}", "{z}"].into_iter().for_each(|key| cluster.write(key));
    cluster.ask(0, Command::One(Op::GetMany { keys: keys.clone() })).unwrap();
    assert!(!transacted(&mut cluster).contains(&true));
    assert_eq!(
        cluster.ask(0, Command::One(Write::Delete { keys }.into())),
        Ok(Reply::One(Value::Integer(2)))
    );
    await_no_locks(&mut cluster);
    assert!(!transacted(&mut cluster).contains(&false), "a deletion can be torn too");

    let mut cluster = two_ranges(6);
    assert!(!transacted(&mut cluster).contains(&true));
    assert_eq!(cluster.ask(0, pay("1", 30)), balances([70, 130]));
    await_no_locks(&mut cluster);
    let [survivor, lost @ ..] = cluster.voters();
    checkpoint(&mut cluster, survivor);
    cluster.restart(survivor);
    cluster.settle();
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    let answers = transacted(&mut cluster);
    assert!(answers.len() >= 3 && !answers.contains(&false), "{answers:?}");
}
