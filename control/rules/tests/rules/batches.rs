use countersign_rules::Refusal::*;
use countersign_rules::bounds::{HEAD_LIFETIME_MS, MAX_BATCH_COMMANDS, MAX_REFUSALS_LISTED};
use countersign_rules::{Batch, Dismissal, Event, Testimony};
use countersign_types::block::Head;
use countersign_types::{Hash, Signed};

use super::*;

fn coordinators(log: &Testbed) -> [ProcessId; 2] {
    log.with_role(Role::Coordinator).try_into().unwrap()
}

fn edited(log: &Testbed, edit: impl FnOnce(&mut Batch)) -> Entry {
    let mut batch = log.batch_by(log.map.coordinator(), vec![]).value;
    edit(&mut batch);
    Entry::Batch(log.identity(log.map.coordinator()).sign(batch))
}

#[test]
fn a_batch_must_come_from_a_coordinator_of_this_cluster() {
    let mut log = cluster();
    let by_node = log.batch_by(ProcessId(0), vec![]);
    assert_eq!(rejection(&mut log, Entry::Batch(by_node.clone())), WrongSigner);
    let forged = Signed { signer: log.map.coordinator(), ..by_node };
    assert_eq!(rejection(&mut log, Entry::Batch(forged)), BadSignature);
    let twin = Testbed::new(24, 8, 241);
    assert_eq!(
        rejection(&mut log, Entry::Batch(twin.batch_by(twin.map.coordinator(), vec![]))),
        OtherCluster
    );
}

#[test]
fn a_retransmission_is_harmless_and_a_replay_is_not() {
    let mut log = cluster();
    let first = edited(&log, |_| {});
    log.block(std::slice::from_ref(&first)).unwrap();
    assert_eq!(rejection(&mut log, first.clone()), AlreadyLogged);
    log.propose(vec![]);
    assert_eq!(rejection(&mut log, first), ReplayedBatch);
    assert!(AlreadyLogged.is_benign() && !ReplayedBatch.is_benign());
    assert_eq!(log.map.term(), 0, "old messages frame nobody");
}

#[test]
fn a_batch_names_a_recent_head_of_this_chain() {
    let mut log = cluster();
    let head = log.head();
    for head in [Head { hash: Hash::default(), ..head }, Head { height: head.height + 1, ..head }] {
        let entry = edited(&log, |batch| batch.head = head);
        assert_eq!(rejection(&mut log, entry), UnknownHead);
    }
    let entry = edited(&log, |_| {});
    log.wait(0);
    log.wait(HEAD_LIFETIME_MS);
    assert_eq!(rejection(&mut log, entry), ReplayedBatch);
}

#[test]
fn batches_are_numbered_and_bounded() {
    let mut log = cluster();
    let skipping = edited(&log, |batch| batch.number = u64::MAX);
    assert_eq!(rejection(&mut log, skipping), WrongBatchNumber { expected: 1 });
    let huge =
        edited(&log, |batch| batch.commands = vec![Command::DeleteRange(RANGE); MAX_BATCH_COMMANDS + 1]);
    assert_eq!(rejection(&mut log, huge), BatchTooLarge);
}

#[test]
fn rubbish_soon_uses_up_a_coordinators_quota() {
    let mut log = cluster();
    let [flooder, _] = coordinators(&log);
    let rubbish = vec![Command::CreateRange { start: vec![0; 200].into(), voters: vec![] }; 500];
    let refusal = (0..10).find_map(|_| {
        let outcome = log.block(&[Entry::Batch(log.batch_by(flooder, rubbish.clone()))]);
        outcome.map(|applied| assert_eq!(applied.verdicts[0].refused.len(), MAX_REFUSALS_LISTED)).err()
    });
    assert_eq!(refusal, Some(OverQuota));
    assert_eq!(log.propose(vec![]).verdicts.len(), 1, "the other coordinator has its own quota");
}

#[test]
fn a_harmful_move_among_repairs_is_refused_and_the_repairs_go_ahead() {
    let mut log = cluster();
    let [first, second] = coordinators(&log);
    let dead = voters(&log, RANGE)[0];
    log.kill(&[dead]);
    let victim = log.map.degraded().last().unwrap();
    let harmful = move_of(&log, victim, dead, outsider(&log, victim), Cause::Repair);
    let applied = log.propose(vec![Command::Move(due_move(&log, RANGE)), Command::Move(harmful)]);
    assert_eq!((applied.orders.len(), only_refusal(&applied)), (1, (OutsideWindow, true)));
    assert_eq!(applied.events, [Event::Turned { from: first, to: second, why: Dismissal::Guilty }]);
}

#[test]
fn a_command_that_lost_a_race_is_stale() {
    let mut log = cluster();
    let dead = voters(&log, RANGE)[0];
    log.kill(&[dead]);
    let planned = log.batch_by(log.map.coordinator(), vec![Command::Move(due_move(&log, RANGE))]);
    log.revive(&[dead]);
    let applied = log.block(&[Entry::Batch(planned)]).unwrap();
    assert_eq!(only_refusal(&applied), (FalseCause(Cause::Repair), false));
    assert_eq!(log.map.term(), 0);
}

#[test]
fn changes_to_other_ranges_are_no_excuse() {
    let mut log = cluster();
    let other = legal_moves(&log).last().unwrap();
    order(&mut log, other);
    let harmful = move_of(&log, RANGE, voters(&log, RANGE)[0], outsider(&log, RANGE), Cause::Balance);
    let planned = log.batch_by(log.map.coordinator(), vec![Command::Move(harmful)]);
    log.finish_orders();
    assert_eq!(only_refusal(&log.block(&[Entry::Batch(planned)]).unwrap()), (OutsideWindow, true));
}

#[test]
fn a_standby_is_judged_but_not_obeyed() {
    let mut log = cluster();
    let [active, standby] = coordinators(&log);
    let legal = log.batch_by(standby, vec![Command::Move(balance(&log, RANGE))]);
    assert_eq!(only_refusal(&log.block(&[Entry::Batch(legal)]).unwrap()), (NotActive, false));
    let harmful = log.batch_by(standby, vec![Command::DeleteRange(RANGE)]);
    assert_eq!(only_refusal(&log.block(&[Entry::Batch(harmful)]).unwrap()), (DeletesRange, true));
    assert_eq!((log.map.coordinator(), log.map.orders().len()), (active, 0));
}

#[test]
fn a_guilty_coordinator_is_heard_again_only_if_no_other_is_left() {
    let mut log = cluster();
    let third = countersign_testbed::member("c2".into(), Role::Coordinator, String::new());
    log.amend(|charter| charter.members.push(third));
    let [first, second, third] = log.with_role(Role::Coordinator)[..] else { panic!() };
    log.propose(vec![Command::DeleteRange(RANGE)]);
    assert_eq!(log.map.coordinator(), second);

    log.testify(2, Testimony { idle: Some(log.map.term()), ..Testimony::default() });
    assert_eq!(log.map.coordinator(), second, "two approvers are not enough");
    for next in [third, second, third] {
        log.testify(4, Testimony { idle: Some(log.map.term()), ..Testimony::default() });
        assert_eq!(log.map.coordinator(), next);
    }
    log.propose(vec![Command::DeleteRange(RANGE)]);
    log.testify(3, Testimony { idle: Some(log.map.term()), ..Testimony::default() });
    assert!([first, third].contains(&log.map.coordinator()));
}

#[test]
fn naming_a_head_from_before_a_death_excuses_only_what_was_legal_there() {
    let mut log = cluster();
    let (legal, head) = (balance(&log, RANGE), log.head());
    let stranger = outsider(&log, RANGE);
    let funnel = move_of(&log, RANGE, legal.remove[0], stranger, Cause::Balance);
    log.kill(&legal.add);

    for (request, is_guilty) in [(legal, false), (funnel, true)] {
        let mut log = log.clone();
        let entry = edited(&log, |batch| (batch.head, batch.commands) = (head, vec![Command::Move(request)]));
        assert_eq!(only_refusal(&log.block(&[entry]).unwrap()).1, is_guilty);
    }
}
