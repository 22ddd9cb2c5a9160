//! The leader logs what a copy cannot check: it rests on keys that have been replaced, or passes for an earlier release's.

use countersign_rules::Entry as LogEntry;
use countersign_types::block::{Epoch, Succession};
use countersign_types::clock::{Outlived, Permit, Tick};
use countersign_types::command::Command;
use countersign_types::wire::replica::Purge;
use countersign_types::{Charter, RulesVersion, Span, Standing};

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
    range.rig.let_keys_lapse();
}

impl Rig {
    pub fn let_keys_lapse(&mut self) {
        let until_ms = self.now.steady_ms + 10_000;
        while self.now.steady_ms < until_ms {
            tick(self);
        }
    }

    /// A voter shows the action as the entry that would come next.
    fn show(&mut self, voter: usize, action: &Action<Written>) {
        let after = self.copy().last;
        let last = Position { index: after.index + 1, ..after };
        let entries = vec![Entry::new(last, action.to_payload().into())].into();
        let slice = Slice { after, entries, commit: after.index, held: 0, oldest: true };
        self.tell(self.shape.voters[voter], after.term, [Body::Raft(RaftMessage::Fetched { slice, last })]);
    }

    /// The leader sends the action as an entry that is not committed. Returns whether the copy takes it.
    fn appends(&mut self, action: &Action<Written>) -> bool {
        let after = self.copy().last;
        let entry = Entry::new(Position { index: after.index + 1, ..after }, action.to_payload().into());
        let slice = Slice { after, entries: vec![entry].into(), commit: after.index, held: 0, oldest: true };
        self.tell(self.shape.voters[1], after.term, [Body::Raft(RaftMessage::Append(slice))]);
        self.copy().last > after
    }

    /// Logs an entry that the third voter holds too.
    pub fn log_seconded(&mut self, action: &Action<Written>) {
        if !self.appends(action) {
            self.show(2, action);
            assert!(self.appends(action));
        }
        self.log(&Action::Open);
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

fn purge(rig: &Rig) -> Action<Written> {
    let span = Span::prefixed(b"k");
    let job = Job::Purge(Box::new(Purge { span: span.clone(), piece: None, deletes_piece: false }));
    let run = rig.run(job, &Subject::write(TICKET, None, &Command::Purge { span }), None);
    let client = Some((TICKET, Reply::Purged { rest: None }));
    Action::Run(Written { client, clock_ms: 0, effects: Vec::new() }, run)
}

#[test]
fn a_copy_takes_no_unsealed_write_under_the_first_rules() {
    let mut rig = founded_with(|charter| charter.rules = RulesVersion::V1).rig;
    rig.log(&unsealed_write());
    assert!(holds(&rig, "k"), "it ran a write that no router sent");
}

#[test]
fn a_copy_takes_no_unsealed_write_while_it_recovers() {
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
fn a_routers_replaced_key_seals_no_write() {
    let mut range = Range::new();
    replace_routers_key(&mut range);
    range.rig.log(&counted(&range.rig, TICKET, None, 1));
    assert!(!holds(&range.rig, "n"), "it ran a write that was sealed with a replaced key");
}

/// To the copy this is a write that was on its way.
#[test]
#[should_panic(expected = "it ran a write that was sealed with a replaced key")]
fn known_issue_a_routers_key_seals_no_write_from_the_moment_that_it_is_replaced() {
    let mut range = Range::new();
    range.certify(LogEntry::Amendment(range.keys.rotation(router(&range.rig.genesis.charter))));
    tick(&mut range.rig);
    assert_eq!(range.rig.node.chain().charter().number, 1);
    range.rig.log(&counted(&range.rig, TICKET, None, 1));
    assert!(!holds(&range.rig, "n"), "it ran a write that was sealed with a replaced key");
}

#[test]
fn a_routers_replaced_key_seals_no_purge() {
    let mut range = founded_with(|charter| charter.purgers.extend([router(charter)]));
    let amendment = LogEntry::Amendment(range.keys.amendment(|charter| charter.purgers.clear()));
    range.certify(amendment);
    range.keys.map = range.ledger.map().clone();
    replace_routers_key(&mut range);

    let mut rig = range.rig;
    rig.log(&purge(&rig));
    assert_eq!(rig.copy().last.index, 1, "it logged a purge that was sealed with a replaced key");
}

#[test]
fn a_nodes_replaced_key_consents_to_no_step_of_an_open_order() {
    let mut range = Range::new();
    range.order_move();
    range.replace_third_voters_key();
    let is_taken = range.takes(Step::AddLearner, &range.third_voters_first_key());
    assert!(!is_taken, "it counted the consent of a replaced key");
}

#[test]
fn keys_that_an_epoch_replaced_order_no_change_of_members() {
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
    range.rig.let_keys_lapse();

    let is_taken = range.takes_under(warrant, Step::AddLearner, &range.third_voters_first_key());
    assert!(!is_taken, "it took a step that only replaced keys had ordered");
}

#[test]
fn a_retired_routers_key_seals_no_write() {
    let mut range = Range::new();
    let at = usize::from(router(&range.rig.genesis.charter).0);
    let amendment = range.keys.amendment(|charter| charter.members[at].standing = Standing::Retired);
    range.certify(LogEntry::Amendment(amendment));
    range.rig.let_keys_lapse();
    range.rig.log(&counted(&range.rig, TICKET, None, 1));
    assert!(!holds(&range.rig, "n"));
}

#[test]
fn a_router_that_has_lost_the_right_to_purge_seals_no_purge_under_the_charter_that_gave_it() {
    for (has_lapsed, is_taken) in [(false, true), (true, false)] {
        let mut range = founded_with(|charter| charter.purgers.extend([router(charter)]));
        range.certify(LogEntry::Amendment(range.keys.amendment(|charter| charter.purgers.clear())));
        has_lapsed.then(|| range.rig.let_keys_lapse());
        assert_eq!(range.rig.appends(&purge(&range.rig)), is_taken);
    }
}

#[test]
fn an_entry_that_cannot_be_checked_is_taken_only_if_another_voter_holds_the_same_in_the_same_place() {
    let mut range = Range::new();
    replace_routers_key(&mut range);
    let mut rig = range.rig;
    let [write, other] = [1, 2].map(|sum| counted(&rig, TICKET, None, sum));
    assert!(!rig.appends(&write));
    rig.show(1, &write);
    assert!(!rig.appends(&write), "the leader is not its own second");
    rig.show(2, &other);
    assert!(!rig.appends(&write), "the third voter holds another entry");
    rig.show(2, &write);
    assert!(rig.appends(&write));
    assert!(!rig.appends(&write), "the third voter holds it only once");
}

#[test]
fn a_voters_replaced_key_signs_no_tick() {
    let mut range = Range::around(Rig::ticking());
    range.replace_third_voters_key();
    let tick = |range: &Range, by_ms| {
        let elapsed = range.rig.elapsed(0, by_ms);
        let signers = [1, 2].map(|at| range.keys.identity(range.rig.shape.voters[at].node).sign(elapsed));
        let signatures = Some(signers.map(|it| (it.signer, it.signature)));
        Action::Tick(Tick { elapsed, charter: 0, signatures }.into())
    };
    assert!(!range.rig.appends(&tick(&range, 5_000)), "it counted the signature of a replaced key");
    range.rig.let_keys_lapse();
    assert!(!range.rig.appends(&tick(&range, 60_000)));
    assert!(range.rig.appends(&tick(&range, 5_000)), "it has counted that much itself");
}

#[test]
fn a_voters_replaced_key_permits_no_deletion_of_ids() {
    let mut range = Range::new();
    range.replace_third_voters_key();
    let mut takes = |before_ms| {
        let outlived = Outlived { range: RANGE, version: 0, before_ms };
        let signers = [1, 2].map(|at| range.keys.identity(range.rig.shape.voters[at].node).sign(outlived));
        let permit = Permit { outlived, charter: 0, signatures: signers.map(|it| (it.signer, it.signature)) };
        let (authors, seal) = Default::default();
        let (meaning, job) = (countersign_kv::MEANING, Job::ExpireBy(permit.into()));
        let run = Run { authors, meaning, once_ms: range.rig.genesis.charter.limits.once_ms, job, seal };
        range.rig.appends(&Action::Run(Written { client: None, clock_ms: 0, effects: Vec::new() }, run))
    };
    assert_eq!([1_000, 0].map(&mut takes), [false, true]);
}

#[test]
fn operators_who_have_been_replaced_settle_no_dispute() {
    for (is_replaced, is_taken) in [(false, true), (true, false)] {
        let mut range = Range::new();
        let replace = |charter: &mut Charter| {
            is_replaced.then(|| charter.operators[0] = testbed::key("successor").public());
        };
        range.certify(LogEntry::Amendment(range.keys.amendment(replace)));
        range.rig.let_keys_lapse();
        let row = Cursor { space: Space::Data, key: "k".into() };
        let rulings = vec![(Dispute { row, since: Beginning::at(RANGE, range.rig.copy().applied) }, None)];
        let settlement = range.keys.endorse(Settlement { charter: 0, rulings });
        assert_eq!(range.rig.appends(&Action::Dispute(DisputeStep::Settle(settlement).into())), is_taken);
    }
}

#[test]
fn before_an_upgrade_of_the_rules_a_leader_names_no_shorter_life_of_an_earlier_charter() {
    let mut range = founded_with(|charter| charter.rules = RulesVersion::V3);
    let once_ms = range.rig.genesis.charter.limits.once_ms;
    range.certify(LogEntry::Amendment(range.keys.amendment(|it| it.limits.once_ms = 2 * once_ms)));
    let expiry = |once_ms| {
        let (authors, seal) = Default::default();
        let run = Run { authors, meaning: countersign_kv::MEANING, once_ms, job: Job::Expire, seal };
        Action::Run(Written { client: None, clock_ms: 0, effects: Vec::new() }, run)
    };
    assert_eq!([once_ms, 2 * once_ms].map(|life_ms| range.rig.appends(&expiry(life_ms))), [false, true]);
}

#[test]
fn a_settlement_cannot_be_used_again() {
    let (mut rig, row) = (Rig::with_data(), Cursor { space: Space::Data, key: "n".into() });
    let step = |step: DisputeStep| Action::Dispute(step.into());
    rig.log(&step(DisputeStep::Begin(vec![row.clone()])));
    let dispute = rig.copy().disputes[0].clone();
    let settlement = Settlement { charter: 0, rulings: vec![(dispute.clone(), None)] };
    let settle = step(DisputeStep::Settle(Testbed::from_genesis(&rig.genesis).endorse(settlement)));
    rig.log(&settle);
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
    for again in [DisputeStep::Open(vec![dispute]), DisputeStep::Begin(vec![row])] {
        rig.log(&step(again));
        rig.log(&settle);
        assert!(holds(&rig, "n"), "an acknowledged write is gone");
    }
}
