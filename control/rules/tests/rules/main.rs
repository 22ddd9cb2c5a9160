//! The rules, tried through signed entries as the log would carry them.

mod adoption;
mod batches;
mod blame;
mod cells;
mod changes;
mod charters;
mod dates;
mod deaths;
mod dial;
mod drift;
mod map;
mod merges;
mod moves;
mod operators;
mod receipts;
mod records;
mod sites;
mod skips;
mod splits;
mod steps;
mod versions;

use countersign_rules::{Applied, Command, Entry, Move, Refusal};
use countersign_testbed::{Testbed, genesis};
use countersign_types::order::{Cause, Order};
use countersign_types::{ProcessId, RangeId, Role, RulesVersion};

/// The range that most tests work on.
const RANGE: RangeId = RangeId(0);

/// Enough racks that a window leaves most nodes out.
fn cluster() -> Testbed {
    Testbed::new(24, 8, 240)
}

fn under(rules: RulesVersion, nodes: usize, racks: usize, ranges: usize) -> Testbed {
    let mut genesis = genesis(nodes, racks, ranges);
    genesis.charter.rules = rules;
    Testbed::from_genesis(&genesis)
}

fn voters(log: &Testbed, range: RangeId) -> Vec<ProcessId> {
    log.map.voters(range).iter().map(|seat| seat.node).collect()
}

/// A node of the range's window that holds no copy.
fn spare(log: &Testbed, range: RangeId) -> ProcessId {
    let voters = voters(log, range);
    log.map.window(range).into_iter().find(|node| !voters.contains(node)).unwrap()
}

fn outsider(log: &Testbed, range: RangeId) -> ProcessId {
    log.with_role(Role::Node)
        .into_iter()
        .find(|node| !log.map.window(range).contains(node) && !log.map.is_dead(*node))
        .unwrap()
}

fn move_of(log: &Testbed, range: RangeId, from: ProcessId, to: ProcessId, cause: Cause) -> Move {
    Move::new(range, log.map.version(range).unwrap(), from, to, cause)
}

/// A legal balance move, on a cluster at rest.
fn balance(log: &Testbed, range: RangeId) -> Move {
    move_of(log, range, voters(log, range)[0], spare(log, range), Cause::Balance)
}

/// Every balance move that the rules allow just now.
fn legal_moves(log: &Testbed) -> impl Iterator<Item = Move> {
    let of = move |range| {
        let to = spare(log, range);
        voters(log, range).into_iter().map(move |from| move_of(log, range, from, to, Cause::Balance))
    };
    log.map.ranges().flat_map(of).filter(|request| log.map.check_move(request).is_ok())
}

fn due_move(log: &Testbed, range: RangeId) -> Move {
    let due = log.map.due(range).unwrap().unwrap();
    due.command(range, due.destinations.first().copied())
}

#[track_caller]
fn order(log: &mut Testbed, request: Move) -> Order {
    let mut applied = log.propose(vec![Command::Move(request)]);
    assert_eq!(applied.verdicts[0].refused, []);
    applied.orders.remove(0)
}

/// Makes every due move, until none is left and the dial has ended.
fn settle(log: &mut Testbed) {
    make_due_moves(log);
    while log.map.dial().is_some_and(|dial| dial.pause.is_none()) {
        log.wait(log.map.charter().limits.dead_after_ms);
        make_due_moves(log);
    }
}

fn make_due_moves(log: &mut Testbed) {
    let is_due = |log: &Testbed, range: &RangeId| matches!(log.map.due(*range), Some(Ok(_)));
    loop {
        let due: Vec<RangeId> = log.map.ranges().filter(|range| is_due(log, range)).collect();
        if due.is_empty() {
            return;
        }
        for range in due {
            let request = due_move(log, range);
            order(log, request);
        }
        log.finish_orders();
    }
}

/// Proposes one command on a copy of the log, which must find it guilty and do nothing.
#[track_caller]
fn conviction(log: &Testbed, command: Command) -> Refusal {
    let mut log = log.clone();
    let (charter, layout) = (log.map.charter().clone(), log.map.layout_changed_at());
    let applied = log.propose(vec![command]);
    assert_eq!((applied.orders, applied.touched), (vec![], vec![]));
    assert_eq!((log.map.charter(), log.map.layout_changed_at()), (&charter, layout));
    let refused = applied.verdicts[0].refused.first().expect("the command was approved");
    assert!(refused.guilty, "{refused:?}");
    refused.refusal.clone()
}

/// Offers an entry that the log must refuse without changing.
#[track_caller]
fn rejection(log: &mut Testbed, entry: Entry) -> Refusal {
    let before = log.map.digest();
    let refusal = log.block(&[entry]).unwrap_err();
    assert_eq!(log.map.digest(), before);
    refusal
}

fn only_refusal(applied: &Applied) -> (Refusal, bool) {
    let [refused] = &applied.verdicts.last().unwrap().refused[..] else { panic!("{:?}", applied.verdicts) };
    (refused.refusal.clone(), refused.guilty)
}
