//! Commands that want the same lock run as one transaction, and none suffers for another.

use countersign_types::command::AddOnly;

use super::*;

fn payment() -> Command {
    atomic([adjust(ALICE, 1), adjust(BANK, 1)])
}

fn commands(cluster: &mut Cluster, count: usize) -> Vec<Result<Reply, Failure>> {
    (0..count).map(|_| cluster.await_result(0)).collect()
}

#[test]
fn payments_between_two_busy_accounts_share_their_locks() {
    let mut cluster = two_ranges(3);
    let entries =
        |cluster: &Cluster| cluster.copy(cluster.voters()[0], crate::cluster::FIRST).unwrap().last.index;
    let before = entries(&cluster);
    (0..2_000).for_each(|_| cluster.submit_command(0, payment()));
    assert_eq!(commands(&mut cluster, 2_000), Vec::from_iter((101..=2_100).map(|it| balances([it, it]))));
    assert!(entries(&cluster) - before < 40);
}

#[test]
fn a_command_that_undoes_its_whole_transaction_does_not_undo_those_that_ran_with_it() {
    let mut cluster = two_ranges(3);
    let write = Write::Steps { steps: vec![adjust(ALICE, 1), adjust(BANK, 1)] };
    let forbidden = Command::One(Op::AddOnly(AddOnly { write_once: vec![true; 2], id: None, write }.into()));
    (0..9).for_each(|at| cluster.submit_command(0, if at == 4 { forbidden.clone() } else { payment() }));
    let refused = Ok(Reply::One(Value::Fault(Fault::WriteOnce)));
    assert_eq!(commands(&mut cluster, 9).iter().filter(|it| **it == refused).count(), 1);
    assert_balances(&mut cluster, [108, 108]);
}

#[test]
fn a_command_that_waits_for_a_key_of_its_own_does_not_hold_up_those_that_ran_with_it() {
    let mut cluster = two_ranges(3);
    (0..20).for_each(|_| _ = cluster.ask(0, payment()).unwrap());
    let is_bobs_finish = |ask: &Ask| matches!(ask, Ask::Finish(it) if it.home == "{yves}");
    stop_at(&mut cluster, atomic([adjust("{bob}", 1), adjust("{yves}", 1)]), is_bobs_finish);
    assert_eq!(cluster.await_result(0), balances([1, 1]));
    let with_bob = atomic([adjust(ALICE, 1), adjust(BANK, 1), adjust("{bob}", 1)]);
    [payment(), payment(), with_bob, payment()].into_iter().for_each(|it| cluster.submit_command(0, it));
    let began_ms = cluster.now_ms();
    assert_eq!(commands(&mut cluster, 3), [121, 122, 123].map(|it| balances([it, it])));
    assert!(cluster.now_ms() - began_ms <= 200);
    cluster.heal();
    assert_eq!(cluster.await_result(0), balances([124, 124, 2]));
}

#[test]
fn transactions_that_share_an_entry_do_not_commit_once_their_locks_have_gone() {
    let mut cluster = two_ranges(3);
    cluster.lose(|sent| carries(sent, |ask| matches!(ask, Ask::DecideEach(_))));
    // The router takes them in one turn.
    let now = countersign_types::Now { steady_ms: cluster.now_ms(), unix_ms: 0 };
    for customer in [ALICE, "{bob}"] {
        cluster.dispatcher(0).submit_across(now, 0, atomic([adjust(customer, 1), adjust(BANK, 1)]));
    }
    cluster.run_until("the step was sent", |cluster| !cluster.lost.is_empty());
    cluster.paused.insert(first_router(&cluster));
    cluster.heal();
    await_no_locks(&mut cluster);
    cluster.paused.clear();
    assert!(commands(&mut cluster, 2).iter().all(Result::is_ok));
    assert_balances(&mut cluster, [101, 102]);
}
