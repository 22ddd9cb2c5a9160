//! After an epoch, the map takes nodes' outlines of what ranges did on the discarded branch.

use countersign_rules::bounds::{ADOPTION_MS, IDS_SKIPPED_PER_NUMBER};
use countersign_rules::{OperatorMerge, OperatorSplit, first_id_after_epoch};
use countersign_types::block::Epoch;
use countersign_types::order::{Outline, Partner, Seat, Shape, Statement, Task};
use countersign_types::{CopyId, Span};

use super::*;

fn begin_epoch(log: &mut Testbed) {
    let charter = log.amendment(|_| {}).value;
    log.block(&[Entry::Epoch(log.endorse(Epoch { parent: log.head(), charter }))]).unwrap();
}

fn split(log: &mut Testbed, range: RangeId, at: &'static str) -> RangeId {
    let (child, version) = (log.map.next_range_id(), log.map.version(range).unwrap());
    log.log(&[Entry::Split(
        log.decision(log.map.charter(), OperatorSplit { range, version, at: at.into() }),
    )]);
    log.finish_orders();
    child
}

fn say(log: &mut Testbed, nodes: &[ProcessId], statements: &[Statement]) {
    let entries: Vec<_> = nodes.iter().map(|&node| log.statements(node, statements.to_vec())).collect();
    log.log(&entries);
}

fn knows(outline: impl Into<Outline>) -> Statement {
    Statement::Knows(Box::new(outline.into()))
}

fn shapes(log: &Testbed) -> Vec<Shape> {
    log.map.ranges().filter_map(|range| log.map.shape(range)).collect()
}

/// The first range, as if it had moved to these nodes.
fn moved_to(log: &Testbed, nodes: &[ProcessId], version: u32) -> Shape {
    let mut voters: Vec<_> = nodes.iter().map(|&node| Seat { node, copy: CopyId(9) }).collect();
    voters.sort_unstable();
    Shape { version, voters: voters.into(), ..log.map.shape(RANGE).unwrap() }
}

fn strangers(log: &Testbed) -> Vec<ProcessId> {
    log.with_role(Role::Node).into_iter().filter(|node| !voters(log, RANGE).contains(node)).collect()
}

#[test]
fn an_epoch_passes_the_ids_of_the_discarded_branch_and_of_an_earlier_epoch_on_its_block() {
    let mut log = cluster();
    let (first, second) = (log.amendment(|_| {}).value, log.amendment(|charter| charter.number += 1).value);
    let ids = [first, second].map(|charter| first_id_after_epoch(&log.map, &charter).0);
    assert_eq!(ids, [240 + IDS_SKIPPED_PER_NUMBER, 240 + 2 * IDS_SKIPPED_PER_NUMBER]);
    begin_epoch(&mut log);
    assert_eq!(split(&mut log, RANGE, "b").0, ids[0]);

    let mut old = under(RulesVersion::V3, 24, 8, 240);
    begin_epoch(&mut old);
    assert_eq!(old.map.next_range_id().0, 240);
}

#[test]
fn splits_are_adopted_only_all_together_and_however_late() {
    let mut log = cluster();
    let mut branch = log.clone();
    let upper = split(&mut branch, RANGE, "d");
    split(&mut branch, upper, "f");
    split(&mut branch, RANGE, "b");
    let (nodes, before) = (voters(&log, RANGE), shapes(&log));
    let known: Vec<_> = log.map.lacks(&branch.map).map(knows).collect();
    say(&mut log, &nodes, &known);
    assert_eq!(shapes(&log), before, "there has been no epoch");

    begin_epoch(&mut log);
    log.wait(2 * ADOPTION_MS);
    say(&mut log, &nodes, &[&known[..2], &known[3..]].concat());
    say(&mut log, &nodes[..1], &known);
    assert_eq!(shapes(&log), before, "one range has only one node's word");
    say(&mut log, &nodes[1..2], &known);
    assert_eq!(shapes(&log), shapes(&branch));
}

#[test]
fn no_merge_removes_an_adopted_boundary_since_operators_may_have_chosen_it() {
    for (rules, stays) in [(RulesVersion::V4, false), (RulesVersion::V5, true)] {
        let mut log = under(rules, 24, 8, 240);
        let mut branch = log.clone();
        let upper = split(&mut branch, RANGE, "d");
        let (nodes, known) = (voters(&log, RANGE), Vec::from_iter(log.map.lacks(&branch.map).map(knows)));
        begin_epoch(&mut log);
        say(&mut log, &nodes, &known);
        assert_eq!(shapes(&log), shapes(&branch));
        assert_eq!(log.map.is_pinned(upper), stays, "{rules:?}");
    }
}

#[test]
fn one_voter_and_some_strangers_cannot_claim_a_range_or_swallow_its_neighbour() {
    let mut log = cluster();
    begin_epoch(&mut log);
    let (before, liars) = (shapes(&log), [&voters(&log, RANGE)[..1], &strangers(&log)[..8]].concat());
    let claimed = moved_to(&log, &liars[..3], 9);
    let absorbed = Statement::Refers { range: RANGE, to: claimed.voters.clone() };
    say(&mut log, &liars, &[knows(claimed), absorbed]);
    assert_eq!(shapes(&log), before);

    let (own, upper) = (log.map.shape(RANGE).unwrap(), log.map.span(RangeId(1)).unwrap());
    let nodes = voters(&log, RANGE);
    assert!(voters(&log, RangeId(1)).iter().filter(|node| nodes.contains(node)).count() < 2);
    say(
        &mut log,
        &nodes,
        &[knows(Shape { version: 10, span: Span { end: upper.end, ..own.span.clone() }, ..own })],
    );
    assert_eq!(shapes(&log), before);
}

#[test]
fn voters_that_have_left_pass_their_word_on() {
    let mut log = cluster();
    begin_epoch(&mut log);
    let (first, others) = (voters(&log, RANGE), strangers(&log));
    let [earlier, later] =
        [(0, 9), (3, 18)].map(|(at, version)| moved_to(&log, &others[at..at + 3], version));
    say(&mut log, &others[..2], &[knows(later.clone())]);
    say(&mut log, &first[..1], &[knows(earlier)]);
    assert_eq!(log.map.version(RANGE), Some(0));
    say(&mut log, &first[1..2], &[knows(later.clone())]);
    assert_eq!(log.map.shape(RANGE), Some(later));
}

#[test]
fn most_nodes_speak_for_voters_that_are_lost() {
    let mut log = cluster();
    begin_epoch(&mut log);
    let (first, others) = (voters(&log, RANGE), strangers(&log));
    let moved = moved_to(&log, &others[..3], 9);
    say(&mut log, &others[..11], &[knows(moved.clone())]);
    assert_eq!(log.map.version(RANGE), Some(0));
    log.kill(&first);
    assert_eq!(log.map.shape(RANGE), Some(moved));
}

#[test]
fn a_frozen_range_gets_its_order_back_only_with_its_partners_or_once_that_has_gone_on() {
    let mut log = cluster();
    let upper = split(&mut log, RANGE, "b");
    begin_epoch(&mut log);
    let (nodes, shape) = (voters(&log, RANGE), log.map.shape(upper).unwrap());
    for (lower_version, orders) in [(2, 0), (1, 2), (0, 1)] {
        let (mut log, lower) = (log.clone(), Partner { range: RANGE, version: lower_version });
        let begun = Some(Order { range: upper, version: shape.version, task: Task::Freeze { lower } });
        say(&mut log, &nodes, &[knows(Outline { begun, ..shape.clone().into() })]);
        assert_eq!(log.map.orders().len(), orders);
        assert!(orders < 2 || log.map.orders().all(|order| log.map.partner_of(order).is_some()));
    }
}

#[test]
fn a_range_of_the_past_is_ended_only_if_no_voter_of_its_keys_is_past_the_map() {
    let mut log = cluster();
    let mut branch = log.clone();
    let child = split(&mut branch, RANGE, "b");
    begin_epoch(&mut log);
    let (nodes, [parent, held]) =
        (voters(&log, RANGE), [RANGE, child].map(|it| knows(branch.map.shape(it).unwrap())));
    let outlives = [Statement::Outlives { range: RANGE, version: 0, ended: child }];

    let mut lagging = log.clone();
    say(&mut lagging, &nodes[..1], &[parent, held.clone()]);
    say(&mut lagging, &nodes[1..], &outlives);
    assert!(!lagging.map.is_replaced(child));

    let away = strangers(&log)[0];
    say(&mut log, &[away], &[held]);
    say(&mut log, &nodes[1..], &outlives);
    assert!(!log.map.is_replaced(child));
    say(&mut log, &nodes[..1], &outlives);
    assert!(
        log.map.is_replaced(child) && !log.map.is_namesake(child, b"b") && log.map.is_namesake(child, b"c")
    );
}

#[test]
fn a_range_whose_id_the_other_side_of_a_fork_gave_out_is_adopted_once_its_namesake_has_merged_away() {
    let mut log = cluster();
    let mut branch = log.clone();
    let id = split(&mut log, RANGE, "b");
    assert_eq!(id, split(&mut branch, RangeId(239), "x"));
    begin_epoch(&mut log);
    log.draw();
    settle(&mut log);
    log.log(&[Entry::Merge(
        log.decision(log.map.charter(), OperatorMerge { ranges: vec![id], until_ms: u64::MAX }),
    )]);
    log.offer_to_merge(&[RANGE, id], &[id]);
    settle(&mut log);
    log.finish_orders();
    assert!(log.map.is_merged(id));

    let ahead = [RangeId(239), id].map(|range| knows(branch.map.shape(range).unwrap()));
    say(&mut log, &voters(&branch, RangeId(239)), &ahead);
    assert_eq!(log.map.shape(id), branch.map.shape(id));
}

/// Notes name a range by its id, so a range cannot take another.
#[test]
#[should_panic(expected = "the map lists both children")]
fn known_issue_both_sides_of_a_fork_gave_out_one_id() {
    let mut log = cluster();
    let mut branch = log.clone();
    assert_eq!(split(&mut log, RANGE, "b"), split(&mut branch, RangeId(239), "x"));
    begin_epoch(&mut log);
    let (nodes, known) = (log.with_role(Role::Node), Vec::from_iter(shapes(&branch).into_iter().map(knows)));
    say(&mut log, &nodes, &known);
    assert_eq!(log.map.range_count(), 242, "the map lists both children");
}
