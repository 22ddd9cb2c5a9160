//! What a lying leader can still do. Each test asserts the right behaviour, and is expected to fail there.

use countersign_rules::Entry as LogEntry;
use countersign_types::block::{Epoch, Succession};
use countersign_types::command::Command;
use countersign_types::wire::replica::Purge;
use countersign_types::{Charter, RulesVersion, Span};

use super::*;
use crate::consent::Range;
use crate::forgeries::{TICKET, counted};

/// A follower with one write, in a cluster whose first charter has this change.
fn founded_with(change: impl FnOnce(&mut Charter)) -> Range {
    let mut genesis = Genesis::clone(&Rig::new().genesis);
    change(&mut genesis.charter);
    Range::around(Rig::following(Rig::on(genesis)))
}

fn router(charter: &Charter) -> ProcessId {
    charter.by_name("r0").unwrap()
}

/// Gives the router a new key, and lets the log go on for a day.
fn replace_routers_key(range: &mut Range) {
    range.certify(LogEntry::Amendment(range.keys.rotation(router(&range.rig.genesis.charter))));
    for _ in 0..24 {
        range.keys.time_ms += 3_600_000;
        range.certify_all(&[]);
    }
}

fn holds(rig: &Rig, key: &str) -> bool {
    rig.disk.contents(Space::Data).contains_key(key.as_bytes())
}

/// It deletes the range's only key, and no router sent it.
fn unsealed_write() -> Action<Written> {
    let effects = vec![Effect { space: Space::Data, key: "k".into(), value: None }];
    Action::Write(Written { client: None, clock_ms: 0, effects })
}

#[test]
#[should_panic(expected = "it ran a write that no router sent")]
fn known_issue_a_copy_takes_no_unsealed_write_under_the_first_rules() {
    let mut rig = founded_with(|charter| charter.rules = RulesVersion::V1).rig;
    rig.log(&unsealed_write());
    assert!(holds(&rig, "k"), "it ran a write that no router sent");
}

#[test]
#[should_panic(expected = "it ran a write that no router sent")]
fn known_issue_a_copy_takes_no_unsealed_write_while_it_recovers() {
    let mut range = founded_with(|charter| charter.rules = RulesVersion::V1);
    range.certify(LogEntry::Amendment(range.keys.amendment(|it| it.rules = RulesVersion::NEWEST)));
    let mut rig = range.rig;
    rig.log(&unsealed_write());
    assert!(holds(&rig, "k"), "a copy that has not restarted refuses it");

    (0..10).for_each(|_| drop(tick(&mut rig)));
    rig.restart();
    assert_eq!(rig.node.chain().charter().rules, RulesVersion::NEWEST);
    let (nonce, shape, after) = (rig.await_question(), rig.shape.clone(), rig.copy().last);
    let last = Position { index: after.index + 1, ..after };
    for (voter, last, leads) in [(shape.voters[1], last, true), (shape.voters[2], after, false)] {
        rig.record_start(voter.node);
        let status =
            Status { last, leads, whole: true, ..Status::of_members(shape.version, shape.voters.clone()) };
        rig.tell(voter, 1, [Body::Raft(RaftMessage::Status { nonce, status: status.into() })]);
    }
    let entries = vec![Entry::new(last, unsealed_write().to_payload().into())].into();
    let slice = Slice { after, entries, commit: last.index, held: 0, oldest: true };
    rig.tell(shape.voters[1], 1, [Body::Raft(RaftMessage::Fetched { slice: slice.clone(), last })]);
    rig.tell(shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
    tick(&mut rig);
    assert!(holds(&rig, "k"), "it ran a write that no router sent");
}

#[test]
#[should_panic(expected = "it ran a write that was sealed with a replaced key")]
fn known_issue_a_routers_replaced_key_seals_no_write() {
    let mut range = Range::new();
    replace_routers_key(&mut range);
    range.rig.log(&counted(&range.rig, TICKET, None, 1));
    assert!(!holds(&range.rig, "n"), "it ran a write that was sealed with a replaced key");
}

#[test]
#[should_panic(expected = "it logged a purge that was sealed with a replaced key")]
fn known_issue_a_routers_replaced_key_seals_no_purge() {
    let mut range = founded_with(|charter| charter.purgers.extend([router(charter)]));
    let amendment = LogEntry::Amendment(range.keys.amendment(|charter| charter.purgers.clear()));
    range.certify(amendment);
    range.keys.map = range.ledger.map().clone();
    replace_routers_key(&mut range);

    let (mut rig, span) = (range.rig, Span::prefixed(b"k"));
    let job = Job::Purge(Box::new(Purge { span: span.clone(), piece: None, deletes_piece: false }));
    let run = rig.run(job, &Subject::write(TICKET, None, &Command::Purge { span }), None);
    let client = Some((TICKET, Reply::Purged { rest: None }));
    rig.log(&Action::Run(Written { client, clock_ms: 0, effects: Vec::new() }, run));
    assert_eq!(rig.copy().last.index, 1, "it logged a purge that was sealed with a replaced key");
}

#[test]
#[should_panic(expected = "it counted the consent of a replaced key")]
fn known_issue_a_nodes_replaced_key_consents_to_no_step_of_an_open_order() {
    let mut range = Range::new();
    range.order_move();
    range.replace_third_voters_key();
    let is_taken = range.takes(Step::AddLearner, &range.third_voters_first_key());
    assert!(!is_taken, "it counted the consent of a replaced key");
}

#[test]
#[should_panic(expected = "it took a step that only replaced keys had ordered")]
fn known_issue_keys_that_an_epoch_replaced_order_no_change_of_members() {
    let mut forged = Range::new();
    forged.certify_all(&[]);
    forged.order_move();
    let warrant = forged.ledger.warrant(RANGE).unwrap();

    let mut range = Range::new();
    let mut rotated = Testbed::from_genesis(&range.rig.genesis);
    for approver in rotated.with_role(Role::Approver) {
        rotated.block(&[LogEntry::Amendment(rotated.rotation(approver))]).unwrap();
    }
    let charter = Charter { number: 1, ..Charter::clone(rotated.map.charter()) };
    let epoch = range.keys.endorse(Epoch { parent: range.ledger.head(), charter });
    let revisions = range.ledger.lineage().revisions_to([Succession::Epoch(epoch.clone())]);
    range.ledger.learn_epoch(&revisions).unwrap();
    range.rig.send(rotated.with_role(Role::Approver)[0], ChainMessage::Charters(revisions));
    range.keys = rotated;
    range.certify(LogEntry::Epoch(epoch));

    let is_taken = range.takes_under(warrant, Step::AddLearner, &range.third_voters_first_key());
    assert!(!is_taken, "it took a step that only replaced keys had ordered");
}
