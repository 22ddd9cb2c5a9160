//! An approver's verdicts, which look at the head that a batch names.

use countersign_rules::Refusal::*;
use countersign_rules::bounds::{HEAD_LIFETIME_MS, MAX_REFUSALS_LISTED};
use countersign_rules::{OperatorSplit, UndoLog};
use countersign_testbed::member;

use super::*;

fn remembering() -> Testbed {
    let mut log = cluster();
    log.undo_log = Some(UndoLog::default());
    log
}

fn planned(log: &Testbed, moves: impl IntoIterator<Item = Move>) -> [Entry; 1] {
    [Entry::Batch(log.batch_by(log.map.coordinator(), moves.into_iter().map(Command::Move).collect()))]
}

fn split(log: &mut Testbed, range: RangeId) {
    let at = format!("k{:09}x", range.0).into();
    log.log(&[Entry::Split(log.decision(log.map.charter(), OperatorSplit { range, version: 0, at }))]);
}

fn funnel(log: &Testbed, range: RangeId) -> Move {
    move_of(log, range, voters(log, range)[0], outsider(log, range), Cause::Balance)
}

#[test]
fn a_change_to_the_range_excuses_only_what_was_legal_before_it() {
    let log = remembering();
    let cases =
        [(balance(&log, RANGE), (ChangeUnderWay, false)), (funnel(&log, RANGE), (OutsideWindow, true))];
    for (request, expected) in cases {
        let mut log = log.clone();
        let batch = planned(&log, [request]);
        split(&mut log, RANGE);
        assert_eq!(only_refusal(&log.block(&batch).unwrap()), expected);
    }
}

#[test]
fn no_number_of_lost_races_hides_an_illegal_command() {
    let mut log = Testbed::new(24, 8, 2_400);
    log.undo_log = Some(UndoLog::default());
    let mut scratch = log.map.clone();
    let mut dry_run = scratch.dry_run();
    let cover = (1..240).map(|range| balance(&log, RangeId(range)));
    let mut moves: Vec<_> = cover.filter(|request| dry_run.try_move(request).is_ok()).collect();
    moves.push(funnel(&log, RANGE));
    let batch = planned(&log, moves.clone());
    moves.iter().for_each(|request| split(&mut log, request.range));

    let verdict = log.block(&batch).unwrap().verdicts.remove(0);
    assert!(verdict.stale as usize > MAX_REFUSALS_LISTED, "{verdict:?}");
    assert_eq!((verdict.guilty, &verdict.refused.last().unwrap().refusal), (1, &OutsideWindow));
}

#[test]
fn a_finished_move_cannot_be_repeated_under_the_head_at_which_it_was_legal() {
    let mut log = remembering();
    let (request, head) = (balance(&log, RANGE), log.head());
    order(&mut log, request.clone());
    log.finish_orders();
    let mut batch = log.batch_by(log.map.coordinator(), vec![Command::Move(request)]);
    batch.value.head = head;
    let applied = log.block(&[Entry::Batch(log.identity(batch.signer).sign(batch.value))]).unwrap();
    assert_eq!(only_refusal(&applied), (OldVersion { current: 3 }, true));
}

#[test]
fn a_standby_that_proposes_is_guilty_unless_it_has_only_just_lost_its_turn() {
    let mut log = remembering();
    let (first, commands) = (log.map.coordinator(), vec![Command::Move(balance(&log, RANGE))]);
    let overtaken = Entry::Batch(log.batch_by(first, commands.clone()));
    log.testify(3, countersign_rules::Testimony { idle: Some(0), ..Default::default() });
    assert_eq!(only_refusal(&log.block(&[overtaken]).unwrap()), (NotActive, false));
    let unasked = Entry::Batch(log.batch_by(first, commands));
    assert_eq!(only_refusal(&log.block(&[unasked]).unwrap()), (NotActive, true));
}

#[test]
fn a_visit_finds_each_recent_map_as_it_was_and_leaves_no_trace() {
    let steps: [fn(&mut Testbed); _] = [
        |log| split(log, RANGE),
        |log| drop(log.finish_orders()),
        |log| drop(log.draw()),
        |log| drop(log.amend(|charter| charter.members.push(member("new".into(), Role::Node, "new".into())))),
        settle,
        |log| drop(log.kill(&[ProcessId(1)])),
        settle,
        |log| drop(log.revive(&[ProcessId(1)])),
    ];
    let mut log = remembering();
    let mut maps = vec![(log.head(), log.map.clone())];
    for step in steps {
        step(&mut log);
        maps.push((log.head(), log.map.clone()));
    }
    let facts = |map: &countersign_rules::Map| {
        let loads: Vec<_> = (0..40).map(|node| map.load(ProcessId(node))).collect();
        let dues: Vec<_> = map.ranges().map(|range| (range, map.due(range))).collect();
        (map.digest(), loads, dues, map.degraded().collect::<Vec<_>>())
    };
    let mut past = log.undo_log.take().unwrap();
    for (head, map) in maps.iter().rev().chain(&maps) {
        past.take_to(&mut log.map, head.height);
        assert_eq!(facts(&log.map), facts(map));
    }

    let (recent, _) = maps[maps.len() - 2];
    assert!(past.distance(&log.map, recent).is_some());
    log.undo_log = Some(past);
    log.wait(HEAD_LIFETIME_MS);
    assert_eq!(log.undo_log.unwrap().distance(&log.map, recent), None);
}

#[test]
fn a_repair_passes_over_no_node_whose_hold_has_ended_and_is_blamed_unless_it_was_planned_before() {
    let mut log = Testbed::new(9, 3, 64);
    log.undo_log = Some(UndoLog::default());
    log.kill(&[voters(&log, RANGE)[0]]);
    let (usual, until_ms) = (due_move(&log, RANGE), log.time_ms + 1_000);
    log.amend(|charter| charter.members[usize::from(usual.add[0].0)].maintenance_until_ms = until_ms);
    let stand_in = log.map.due(RANGE).unwrap().unwrap().stand_ins[0];
    let request = Move { add: vec![stand_in].into(), ..usual };
    let in_time = planned(&log, [request.clone()]);
    log.wait(2_000);
    for (batch, is_guilty) in [(in_time, false), (planned(&log, [request]), true)] {
        let applied = log.clone().block(&batch).unwrap();
        assert_eq!(applied.verdicts[0].approved, 0);
        assert_eq!(only_refusal(&applied).1, is_guilty);
    }
}
