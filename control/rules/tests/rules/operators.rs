use countersign_rules::Refusal::*;
use countersign_rules::{CharterError, Event};
use countersign_testbed::{key, member};
use countersign_types::block::Epoch;
use countersign_types::command::Route;
use countersign_types::order::{Ending, Seat, Statement};
use countersign_types::{Charter, CopyId, Standing};

use super::*;

fn set_standing(nodes: &[ProcessId], standing: Standing) -> impl FnOnce(&mut Charter) {
    move |charter| nodes.iter().for_each(|node| charter.members[usize::from(node.0)].standing = standing)
}

fn rebuild(log: &Testbed, ranges: &[(RangeId, ProcessId)]) -> Entry {
    log.rebuild(log.map.charter(), ranges.to_vec())
}

fn begin_epoch(log: &mut Testbed) {
    let charter = log.amendment(|charter| charter.number += 5).value;
    log.block(&[Entry::Epoch(log.endorse(Epoch { parent: log.head(), charter }))]).unwrap();
}

#[test]
fn an_amendment_needs_enough_operators_and_is_valid_once() {
    let mut log = cluster();
    let amendment = log.amendment(|charter| charter.members[0].address = "elsewhere:1".into());
    let mut short = amendment.clone();
    short.signatures[1] = short.signatures[0];
    assert_eq!(rejection(&mut log, Entry::Amendment(short.clone())), Unendorsed);
    assert_eq!(conviction(&log, Command::Amend(Box::new(short))), Unendorsed);
    assert_eq!(conviction(&log, Command::Amend(Box::new(amendment.clone()))), RelayedAmendment);
    let early = log.amendment(|charter| charter.number += 1);
    assert_eq!(rejection(&mut log, Entry::Amendment(early)), AmendmentTooEarly { expected: 1 });

    assert_eq!(log.block(&[Entry::Amendment(amendment.clone())]).unwrap().events, [Event::Amended(1)]);
    assert_eq!(log.map.charter().members[0].address, "elsewhere:1");
    assert_eq!(rejection(&mut log, Entry::Amendment(amendment)), ReplayedAmendment { expected: 2 });
}

#[test]
fn not_even_operators_go_below_three_copies() {
    let mut log = cluster();
    let two = log.amendment(|charter| charter.limits.copies = 2);
    assert_eq!(rejection(&mut log, Entry::Amendment(two)), BadCharter(CharterError::CopyCount(2)));

    let node = [ProcessId(0)];
    let retire = log.amendment(set_standing(&node, Standing::Retired));
    assert!(matches!(rejection(&mut log, Entry::Amendment(retire)), StillHoldsCopies { .. }));
    log.amend(set_standing(&node, Standing::Draining));
    settle(&mut log);
    assert_eq!(log.map.ranges_on(node[0]), []);
    log.amend(set_standing(&node, Standing::Retired));
}

#[test]
fn a_rotated_key_signs_nothing_more() {
    let mut log = cluster();
    let coordinator = log.map.coordinator();
    log.amend(|charter| {
        let member = &mut charter.members[usize::from(coordinator.0)];
        member.former_keys.push(std::mem::replace(&mut member.key, key("new").public()));
    });
    let batch = log.batch_by(coordinator, vec![]);
    assert_eq!(rejection(&mut log, Entry::Batch(batch)), BadSignature);
    log.amend(set_standing(&[coordinator], Standing::Retired));
    assert_ne!(log.map.coordinator(), coordinator);
}

#[test]
fn a_replaced_approvers_testimony_no_longer_counts() {
    let mut log = cluster();
    log.find_silent(&[ProcessId(0)]);
    let old = [log.with_role(Role::Approver)[0]];
    log.amend(|charter| {
        set_standing(&old, Standing::Retired)(charter);
        charter.members.push(member("a4".into(), Role::Approver, String::new()));
    });
    assert!(!log.map.is_silent(ProcessId(0)));
}

#[test]
fn a_rebuild_replaces_a_range_whose_lost_nodes_are_retired() {
    let mut log = cluster();
    let [a, b, survivor] = voters(&log, RANGE)[..] else { panic!() };
    let (entry, span) = (rebuild(&log, &[(RANGE, survivor)]), log.map.span(RANGE));
    log.kill(&[a, b]);
    assert_eq!(rejection(&mut log, entry), RangeNotLost(RANGE));
    log.amend(set_standing(&[a, b], Standing::Retired));
    let entry = rebuild(&log, &[(RANGE, survivor)]);
    for wrong in [a, spare(&log, RANGE)] {
        let entry = rebuild(&log, &[(RANGE, wrong)]);
        assert_eq!(rejection(&mut log, entry), NoSurvivor(RANGE));
    }
    let twice = rebuild(&log, &[(RANGE, survivor), (RANGE, survivor)]);
    assert_eq!(rejection(&mut log, twice), UnorderedRebuild);

    let new = RangeId(240);
    let applied = log.block(std::slice::from_ref(&entry)).unwrap();
    assert_eq!(applied.events, [Event::Rebuilt { old: RANGE, new, survivor }]);
    assert_eq!((log.map.shape(RANGE), log.map.route(Route::At(b"")), log.map.span(new)), (None, new, span));
    assert_eq!((log.map.rebuilt_from(new), log.map.version(new)), (Some((RANGE, survivor)), Some(0)));
    assert!(voters(&log, new).len() == 3 && voters(&log, new).contains(&survivor));
    assert_eq!(rejection(&mut log, entry), UnknownRange(RANGE));
}

#[test]
fn a_range_with_no_copy_left_can_begin_again_on_any_live_node() {
    let mut log = cluster();
    let (lost, other) = (voters(&log, RANGE), spare(&log, RANGE));
    log.kill(&lost);
    log.amend(set_standing(&lost[..2], Standing::Retired));
    let early = rebuild(&log, &[(RANGE, other)]);
    assert_eq!(rejection(&mut log, early), NoSurvivor(RANGE));
    log.amend(set_standing(&lost, Standing::Retired));
    log.log(&[rebuild(&log, &[(RANGE, other)])]);
    let new = log.map.route(Route::At(b""));
    assert!(log.map.rebuilt_from(new) == Some((RANGE, other)) && voters(&log, new).len() == 3);
}

#[test]
fn a_range_that_may_have_lost_two_of_four_voters_can_be_rebuilt_until_it_shows_otherwise() {
    let mut log = cluster();
    let request = balance(&log, RANGE);
    let (lost, survivor) = ([request.remove[0], request.add[0]], voters(&log, RANGE)[1]);
    let open = order(&mut log, request);
    log.kill(&lost);
    log.amend(set_standing(&lost, Standing::Retired));
    let entry = rebuild(&log, &[(RANGE, survivor)]);
    assert!(log.clone().block(std::slice::from_ref(&entry)).is_ok());

    log.close([log.abandoned(&open, false)]);
    assert_eq!(rejection(&mut log, entry), RangeNotLost(RANGE));
}

#[test]
fn a_rebuild_needs_three_live_nodes() {
    let mut log = Testbed::new(5, 1, 1);
    let [a, b, survivor] = voters(&log, RANGE)[..] else { panic!() };
    log.kill(&[a, b, spare(&log, RANGE)]);
    log.amend(set_standing(&[a, b], Standing::Retired));
    let entry = rebuild(&log, &[(RANGE, survivor)]);
    assert_eq!(rejection(&mut log, entry), NoRoomToRebuild(RANGE));
}

#[test]
fn after_an_epoch_the_map_adopts_what_ranges_did_on_the_other_branch() {
    let mut log = under(RulesVersion::V3, 24, 8, 240);
    let mut branch = log.clone();
    let moved = order(&mut branch, balance(&log, RANGE));
    let split = Statement::Finished {
        range: RangeId(239),
        ordered: 0,
        version: 1,
        voters: log.map.voters(RangeId(239)),
        ending: Ending::Split { at: "x".into(), child: RangeId(242) },
    };
    let receipts = [branch.done(&moved), split];
    let entries: Vec<Entry> =
        log.with_role(Role::Node).iter().map(|&n| log.statements(n, receipts.to_vec())).collect();
    assert!(entries.iter().all(|entry| log.map.admit(log.time_ms, entry) == Err(NothingNew)));

    begin_epoch(&mut log);
    entries.iter().for_each(|entry| drop(log.block(std::slice::from_ref(entry))));
    branch.finish_orders();
    assert_eq!(log.map.shape(RANGE), branch.map.shape(RANGE));
    assert_eq!(log.map.route(Route::At(b"x")), RangeId(242));
}

#[test]
fn strangers_cannot_claim_a_range_after_an_epoch() {
    let mut log = under(RulesVersion::V3, 24, 8, 240);
    begin_epoch(&mut log);
    let old = log.map.voters(RANGE);
    let strangers = log.with_role(Role::Node).into_iter().filter(|node| !voters(&log, RANGE).contains(node));
    let mut seats: Vec<Seat> =
        strangers.take(2).map(|node| Seat { node, copy: CopyId(9) }).chain([old[0]]).collect();
    seats.sort_unstable();
    let claim = Statement::Finished {
        range: RANGE,
        ordered: 0,
        version: 3,
        voters: seats[..].into(),
        ending: Ending::Moved,
    };
    let entries: Vec<Entry> =
        seats.iter().map(|seat| log.statements(seat.node, vec![claim.clone()])).collect();
    log.block(&entries).unwrap();
    assert_eq!(log.map.voters(RANGE), old);
}

#[test]
fn a_rebuild_that_an_epoch_has_discarded_cannot_be_logged_again() {
    let mut log = cluster();
    let [survivor, lost @ ..] = &voters(&log, RANGE)[..] else { panic!() };
    log.kill(lost);
    log.amend(set_standing(lost, Standing::Retired));
    let discarded = rebuild(&log, &[(RANGE, *survivor)]);
    assert_eq!(log.map.admit(log.time_ms, &discarded), Ok(()));
    begin_epoch(&mut log);
    assert_eq!(rejection(&mut log, discarded), RebuildOfOtherCharter);
    log.block(&[rebuild(&log, &[(RANGE, *survivor)])]).unwrap();
}

#[test]
fn a_decision_outlasts_unrelated_changes_but_not_an_amendment_that_is_signed_whole() {
    use countersign_rules::{OperatorMerge, OperatorSplit, Unpin, Waiver};

    let change = |log: &mut Testbed| {
        let change = log.change(|it| it.limits.once_ms += 1);
        log.log(&[Entry::Amendment(countersign_testbed::applied(&change, log.map.charter()))]);
    };
    let mut log = cluster();
    for _ in 0..2 {
        let (on, ranges) = (log.map.charter(), vec![RangeId(1)]);
        let decisions = [
            Entry::Waiver(log.decision(on, Waiver { nodes: log.incarnations(&[ProcessId(0)]) })),
            Entry::Split(log.decision(on, OperatorSplit { range: RANGE, version: 0, at: "a".into() })),
            Entry::Unpin(log.decision(on, Unpin { ranges: ranges.clone() })),
            Entry::Merge(log.decision(on, OperatorMerge { ranges, until_ms: log.time_ms + 60_000 })),
        ];
        let taken = |log: &Testbed| decisions.each_ref().map(|it| log.map.admit(log.time_ms, it).is_ok());
        change(&mut log);
        assert_eq!(taken(&log), [true; 4]);
        log.amend(|_| ());
        assert_eq!(taken(&log), [false; 4]);
        change(&mut log);
        assert_eq!(taken(&log), [false; 4]);
    }
}
