//! A follower whose leader lies about a step of an order that the log has really certified.

use countersign_rules::{Command, Entry as LogEntry, Move, Unpin};
use countersign_types::block::{Block, CertifiedBlock, CertifiedHeader, Phase, Vote};
use countersign_types::charter::Standing;
use countersign_types::disk::Files;
use countersign_types::order::{Cause, Consent, Ending, Statement};
use countersign_types::wire::client::{ClientMessage, Request, Wanted};
use countersign_types::{Charter, SecretKey, codec, command};

use super::*;

/// The rig's node follows the second voter, and is sent each block of the log.
pub struct Range {
    pub rig: Rig,
    pub ledger: Ledger,
    pub keys: Testbed,
}

impl Range {
    pub fn new() -> Self {
        Self::around(Rig::with_data())
    }

    pub fn around(rig: Rig) -> Self {
        let (ledger, mut keys) =
            (Ledger::genesis(&rig.genesis).unwrap(), Testbed::from_genesis(&rig.genesis));
        keys.head = ledger.head();
        Self { rig, ledger, keys }
    }

    fn voter(&self, position: usize) -> Seat {
        self.rig.shape.voters[position]
    }

    pub fn certify(&mut self, entry: LogEntry) {
        self.certify_all(&[entry]);
    }

    pub fn certify_all(&mut self, entries: &[LogEntry]) {
        let mut draft = self.ledger.draft(self.keys.time_ms).unwrap();
        entries.iter().for_each(|entry| draft.push(entry, codec::encode(entry).into()).unwrap());
        let Block { header, entries } = draft.finish();
        let (charter, height, block) = (header.charter, header.height, Some(header.hash()));
        let vote = Vote { charter, height, round: 0, phase: Phase::Precommit, block };
        let approvers = self.keys.with_role(Role::Approver);
        let signatures =
            approvers.iter().map(|&id| (id, self.keys.identity(id).sign(vote).signature)).collect();
        let block = Arc::new(CertifiedBlock {
            certified: CertifiedHeader { header, certificate: Certificate { round: 0, signatures } },
            entries,
        });
        self.ledger.extend(block.clone()).unwrap();
        self.keys.head = self.ledger.head();
        self.rig.send(approvers[0], ChainMessage::Blocks { blocks: vec![block], head: self.ledger.head() });
        assert_eq!(self.rig.node.chain().head(), self.ledger.head());
    }

    /// Orders the third voter's copy to the one node that has none.
    pub fn order_move(&mut self) {
        let spare = (0..4).map(ProcessId).find(|&node| !self.rig.shape.has_voter(node)).unwrap();
        let request = Move::new(RANGE, 0, self.voter(2).node, spare, Cause::Balance);
        self.certify(LogEntry::Batch(
            self.keys.batch_by(self.keys.map.coordinator(), vec![Command::Move(request)]),
        ));
    }

    pub fn replace_third_voters_key(&mut self) {
        let third = usize::from(self.voter(2).node.0);
        self.certify(LogEntry::Amendment(self.keys.amendment(|charter: &mut Charter| {
            let member = &mut charter.members[third];
            member.former_keys.push(std::mem::replace(&mut member.key, testbed::key("new").public()));
        })));
    }

    /// Whether the copy takes a step to which the leader consents, and the third voter with this key.
    pub fn takes(&mut self, step: Step, third_key: &SecretKey) -> bool {
        self.takes_under(self.ledger.warrant(RANGE).unwrap(), step, third_key)
    }

    pub fn takes_under(&mut self, warrant: Warrant, step: Step, third_key: &SecretKey) -> bool {
        let version = self.rig.copy().shape.version;
        let (consent, cluster) = (Consent::to(&warrant.order, version, step), self.keys.map.cluster());
        let (leader, after) = (self.voter(1), self.rig.copy().applied);
        let consents = vec![
            (leader.node, self.keys.identity(leader.node).sign(consent.clone()).signature),
            (self.voter(2).node, third_key.sign(&cluster, &consent)),
        ];
        let action = <Action>::Change(Change { warrant: warrant.into(), version, step, consents }.into());
        let entries =
            vec![Entry::new(Position { term: 1, index: after.index + 1 }, action.to_payload().into())].into();
        self.rig.tell(
            leader,
            1,
            [Body::Raft(RaftMessage::Append(Slice {
                after,
                entries,
                commit: after.index + 1,
                held: 0,
                oldest: false,
            }))],
        );
        self.rig.copy().shape.version > version
    }

    pub fn consents_to(&mut self, step: Step) -> bool {
        let ask = Body::AskConsent { version: self.rig.copy().shape.version, step, through: 0 };
        let sent = [self.rig.tell(self.voter(1), 1, [ask]), self.rig.turn(|_, _, _| {})].concat();
        sent.into_iter().any(|message| match message {
            Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
                notes.iter().any(|note| matches!(note.body, Body::Consent { .. }))
            }
            _ => false,
        })
    }

    pub fn third_voters_first_key(&self) -> SecretKey {
        self.keys.identity(self.voter(2).node).key
    }
}

#[test]
fn a_step_with_a_replaced_key_is_taken_only_by_a_copy_that_consents_and_for_an_earlier_order() {
    let mut earlier = Range::new();
    earlier.order_move();
    assert!(earlier.consents_to(Step::AddLearner));
    earlier.replace_third_voters_key();
    assert!(earlier.takes(Step::AddLearner, &earlier.third_voters_first_key()));

    for (key, counts) in [(earlier.third_voters_first_key(), false), (testbed::key("new"), true)] {
        let mut later = Range::new();
        later.replace_third_voters_key();
        later.order_move();
        assert_eq!(later.takes(Step::AddLearner, &key), counts);
    }
}

#[test]
fn replaced_approvers_keys_order_nothing_new() {
    let mut forged = Range::new();
    forged.order_move();
    let warrant = forged.ledger.warrant(RANGE).unwrap();

    // The forged block lies above the true log's head, and then below it.
    for blocks in [0, 3] {
        let mut range = Range::new();
        let approver = range.keys.with_role(Role::Approver)[3];
        let amendment = range.keys.rotation(approver);
        range.certify(LogEntry::Amendment(amendment.clone()));
        range.keys.block(&[LogEntry::Amendment(amendment)]).unwrap();
        (0..blocks).for_each(|_| range.certify_all(&[]));
        let mut warrant = warrant.clone();
        warrant.header.height = 2;
        let (block, phase) = (Some(warrant.header.hash()), Phase::Precommit);
        let vote = Vote { charter: 0, height: 2, round: 0, phase, block };
        warrant.certificate.signatures.remove(0);
        warrant
            .certificate
            .signatures
            .iter_mut()
            .for_each(|it| it.1 = forged.keys.identity(it.0).sign(vote).signature);
        assert!(!range.takes_under(warrant, Step::AddLearner, &range.third_voters_first_key()));
    }
}

#[test]
fn a_replaced_key_consents_to_no_step_of_an_order_that_has_ended() {
    for (is_replaced, counts) in [(false, true), (true, false)] {
        let mut range = Range::new();
        range.order_move();
        let (warrant, voters) = (range.ledger.warrant(RANGE).unwrap(), range.rig.shape.voters.clone());
        let ending = Ending::Abandoned { stalled: false };
        let receipt = Statement::Finished { range: RANGE, ordered: 0, version: 1, voters, ending };
        for voter in [1, 2] {
            range.certify(range.keys.statements(range.voter(voter).node, vec![receipt.clone()]));
        }
        assert_eq!(range.ledger.map().order(RANGE), None);
        if is_replaced {
            range.replace_third_voters_key();
        }
        assert_eq!(range.takes_under(warrant, Step::AddLearner, &range.third_voters_first_key()), counts);
    }
}

#[test]
fn a_follower_gives_up_no_learner_on_its_leaders_word() {
    let mut range = Range::new();
    range.order_move();
    assert!(range.consents_to(Step::AddLearner));
    assert!(!range.consents_to(Step::Abandon { stalled: true }));
    assert!(range.takes(Step::AddLearner, &range.third_voters_first_key()));
    for stalled in [true, false] {
        assert!(!range.consents_to(Step::Abandon { stalled }));
    }
}

#[test]
fn a_follower_gives_back_no_due_move_on_its_leaders_word() {
    let mut range = Range::new();
    let (source, spare) =
        (range.voter(2).node, (0..4).map(ProcessId).find(|&it| !range.rig.shape.has_voter(it)));
    let drain = |charter: &mut Charter| charter.members[usize::from(source.0)].standing = Standing::Draining;
    range.certify(LogEntry::Amendment(range.keys.amendment(drain)));
    let request = Move::new(RANGE, 0, source, spare.unwrap(), Cause::Drain);
    range.certify(LogEntry::Batch(
        range.keys.batch_by(range.keys.map.coordinator(), vec![Command::Move(request)]),
    ));
    assert!(range.consents_to(Step::AddLearner));
    assert!(!range.consents_to(Step::Abandon { stalled: false }));
}

/// Its leader has had a split ordered, to which it does not consent.
fn small_and_idle_range() -> Range {
    let mut range = Range::new();
    let wish = Statement::WantSplit { range: RANGE, version: 0, at: "m".into() };
    range.certify(range.keys.statements(range.voter(1).node, vec![wish]));
    assert!(!range.consents_to(Step::Split));
    range
}

#[test]
fn a_follower_lets_a_small_range_split_once_routers_ask_it_about_many_reads() {
    let mut range = small_and_idle_range();
    let (router, head) = (range.keys.with_role(Role::Router)[0], range.rig.node.chain().head());
    for number in 0..100 {
        let command = command::Command::One(command::Op::Get { key: "a".into() });
        let request =
            Request { number, range: RANGE, reply_room: 0, after: 0, wanted: Wanted::Opinion, command };
        range.rig.send(
            router,
            ClientMessage::Requests {
                head,
                session: session_of(ROUTER, 1),
                challenge: 0,
                requests: vec![request].into(),
            },
        );
    }
    assert!(range.consents_to(Step::Split));
}

#[test]
fn a_follower_lets_no_small_and_idle_range_split_on_its_leaders_word() {
    let mut range = small_and_idle_range();
    let (leader, mut after) = (range.voter(1), range.rig.copy().applied);
    for _ in 0..100 {
        let next = Position { index: after.index + 1, ..after };
        let entries = vec![Entry::new(next, Default::default())].into();
        let slice = Slice {
            after: std::mem::replace(&mut after, next),
            entries,
            commit: next.index,
            held: 0,
            oldest: false,
        };
        range.rig.tell(leader, 1, [Body::Raft(RaftMessage::Append(slice))]);
    }
    assert!(range.consents_to(Step::Split));
}

#[test]
fn a_follower_measures_a_split_by_size_for_itself() {
    // Its only row is "k", which is a large part of a range here.
    for (at, is_confirmed) in [("j", false), ("m", true)] {
        let mut range = Range::new();
        let amendment = range.keys.amendment(|charter| charter.limits.range_bytes = 1 << 20);
        range.certify(countersign_rules::Entry::Amendment(amendment));
        let wish = Statement::Outgrown { range: RANGE, version: 0, at: at.into() };
        range.certify(range.keys.statements(range.voter(1).node, vec![wish]));
        assert!(!range.consents_to(Step::Split));
        for _ in 0..5 {
            range.rig.now.steady_ms += TICK_MS;
            range.rig.turn(Node::handle_tick);
        }
        assert_eq!(range.consents_to(Step::Split), is_confirmed, "at {at}");
    }
}

#[test]
fn a_follower_absorbs_no_range_that_it_has_not_seen_sealed() {
    let (mut range, upper) = (Range::around(Rig::following(Rig::among(3, 2))), RangeId(1));
    range.certify(LogEntry::Unpin(range.keys.endorse(Unpin { ranges: vec![upper] })));
    for (small, voter) in [upper, RANGE].into_iter().flat_map(|small| (0..3).map(move |voter| (small, voter)))
    {
        let said = Statement::Small { range: small, version: 0, is_small: true };
        range.certify(range.keys.statements(range.voter(voter).node, vec![said]));
    }
    let wish = Statement::WantMerge { range: upper, version: 0 };
    range.certify(range.keys.statements(range.voter(1).node, vec![wish]));

    assert!(!range.consents_to(Step::Absorb));
    assert!(!range.takes(Step::Absorb, &range.third_voters_first_key()), "the other two are not enough");
    assert!(range.rig.node.chain().map().order(RANGE).is_some());
}

#[test]
fn a_node_with_data_that_has_lost_the_map_of_a_long_log_takes_a_snapshot_of_it() {
    let mut range = Range::new();
    (0..4_096).for_each(|_| range.certify_all(&[]));
    (0..2).for_each(|_| _ = range.rig.turn(Node::handle_tick));
    range.rig.disk.files().replace("ledger", b"lost").unwrap();
    range.rig.restart();
    assert!(range.rig.would_skip_the_log());
}
