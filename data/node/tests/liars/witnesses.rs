//! The leader asks for what only the other follower can vouch for.

use countersign_types::Hash;
use countersign_types::seal::Weight;
use countersign_types::wire::replica::{Inspection, Matter, Piece, Summary};

use super::*;

const AHEAD: Position = Position { term: 1, index: 9 };
const HOUR_MS: u64 = 3_600_000;

fn asked(sent: Vec<Message>) -> Option<Matter> {
    bodies(sent).into_iter().find_map(|body| if let Body::AskWitness(it) = body { Some(it) } else { None })
}

fn pulled(sent: Vec<Message>) -> Option<u64> {
    bodies(sent)
        .into_iter()
        .find_map(|body| if let Body::Pull { nonce, .. } = body { Some(nonce) } else { None })
}

impl Rig {
    /// The leader says that it is far behind, and no voter has the entries. Returns what it asks the third.
    fn leave_behind(&mut self) -> Matter {
        let gap = Slice { after: AHEAD, entries: Default::default(), commit: 9, held: 0, oldest: true };
        let mut sent = self.tell(self.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(gap.clone()))]);
        sent.extend(tick(self));
        for source in self.shape.voters.clone().into_iter().skip(1) {
            let nonce = |body| if let Body::AskMissed { nonce, .. } = body { Some(nonce) } else { None };
            let nonce = bodies(sent).into_iter().find_map(nonce).expect("it asks for the entries first");
            sent = self.tell(source, 1, [Body::Missed { nonce, slice: gap.clone().into() }]);
        }
        assert_eq!(pulled(sent.clone()), None);
        asked(sent).expect("it asks the third voter")
    }

    /// It takes an empty snapshot from the leader, some of whose rows are as of `newest`.
    pub fn take_snapshot(&mut self, newest: u64) {
        let release = self.leave_behind();
        let sent = self.tell(self.shape.voters[2], 1, [Body::Witness(release, true)]);
        let piece = Piece {
            range: RANGE,
            nonce: pulled(sent).expect("it asks for a snapshot"),
            summary: Some(Summary { applied: AHEAD, shape: self.shape.clone(), ..Summary::default() }),
            applied: AHEAD.index,
            newest,
            end: None,
            ancestors: Vec::new(),
            items: Vec::new(),
            next: None,
        };
        self.send(self.shape.voters[1].node, ReplicaMessage::Piece(piece.into()));
        tick(self);
    }

    fn set(&self, ticket: Ticket, clock_ms: u64) -> Action<Written> {
        let effects = vec![Effect { space: Space::Data, key: "k".into(), value: Some("v".into()) }];
        let written = Written { client: Some((ticket, Reply::One(Value::Ok))), clock_ms, effects };
        Action::Run(written, self.run(Job::Set, &Subject::set(ticket, None, b"k", b"v"), None))
    }

    /// Whether it lets the third voter give up its data on the word of the first or the second.
    fn releases_the_third(&mut self, origin: usize) -> bool {
        let release =
            Matter::Release { nonce: 1, origin: self.shape.voters[origin].copy, last: self.copy().last };
        let sent = bodies(self.tell(self.shape.voters[2], 1, [Body::AskWitness(release)]));
        sent.iter().any(|body| matches!(body, Body::Witness(_, true)))
    }

    /// Whether it logs an entry of this time.
    fn takes_time(&mut self, clock_ms: u64) -> bool {
        let before = self.copy().last;
        self.log(&Action::Inspect(Inspection { from: Cursor::START, clock_ms }.into()));
        self.copy().last > before
    }
}

#[test]
fn neither_the_leader_nor_an_old_answer_releases_a_copy() {
    let mut rig = Rig::with_data();
    let Matter::Release { nonce, origin, last } = rig.leave_behind() else {
        panic!("it asks to be released")
    };
    let mut sent =
        rig.tell(rig.shape.voters[1], 1, [Body::Witness(Matter::Release { nonce, origin, last }, true)]);
    sent.extend(rig.tell(
        rig.shape.voters[2],
        1,
        [Body::Witness(Matter::Release { nonce: !nonce, origin, last }, true)],
    ));
    sent.extend(tick(&mut rig));
    assert_eq!(pulled(sent), None);
}

#[test]
fn a_copy_that_asks_or_has_the_leaders_data_releases_no_other() {
    let mut rig = Rig::with_data();
    assert!(rig.releases_the_third(1));
    rig.leave_behind();
    assert!(!rig.releases_the_third(1));

    let mut rig = Rig::with_data();
    rig.take_snapshot(9);
    rig.now.steady_ms += 3_000;
    assert!(!rig.releases_the_third(1));
}

#[test]
fn a_copy_that_has_one_voters_data_gives_none_of_it_to_the_third() {
    let mut rig = Rig::with_data();
    assert!(rig.releases_the_third(0));
    rig.take_snapshot(9);
    assert!(!rig.releases_the_third(0));
}

#[test]
fn a_verdict_or_a_rival_log_costs_a_copy_its_data_only_once_it_is_released() {
    let rival = Entry::new(Position { term: 3, index: 1 }, Default::default());
    let rival =
        Slice { after: Position::default(), entries: vec![rival].into(), commit: 1, held: 0, oldest: true };
    for (term, body) in [(1, Body::Diverged { index: 1 }), (3, Body::Raft(RaftMessage::Append(rival)))] {
        let mut rig = Rig::with_data();
        let release = asked(rig.tell(rig.shape.voters[1], term, [body])).expect("it asks the third voter");
        assert!(rig.copy().consistent);
        rig.tell(rig.shape.voters[2], term, [Body::Witness(release, true)]);
        assert!(!rig.copy().consistent);
    }
}

#[test]
fn the_leaders_data_is_vetted_only_by_the_other_followers_digest() {
    let mut rig = Rig::with_data();
    rig.take_snapshot(9);
    assert!(rig.takes_time(0));
    tick(&mut rig);
    let question = asked(rig.tell(rig.shape.voters[1], 1, [Body::Agreed { index: 10 }]));
    let Some(Matter::Digest { index, hash, .. }) = question else {
        panic!("it does not ask: {:?}", rig.copy())
    };
    let digest = Matter::Digest { index, hash, leader: None };
    rig.tell(rig.shape.voters[1], 1, [Body::Witness(digest, true)]);
    rig.tell(rig.shape.voters[2], 1, [Body::Witness(digest, false)]);
    rig.tell(
        rig.shape.voters[2],
        1,
        [Body::Witness(Matter::Digest { index, hash: Hash::default(), leader: None }, true)],
    );
    assert!(!rig.copy().vetted);
    rig.tell(rig.shape.voters[2], 1, [Body::Witness(digest, true)]);
    assert!(rig.copy().vetted);
}

#[test]
fn the_clock_jumps_only_if_the_other_follower_has_seen_the_time_pass() {
    let mut rig = Rig::with_data();
    let (leader, third) = (rig.shape.voters[1], rig.shape.voters[2]);
    let vouched = || [Body::Witness(Matter::Clock { clock_ms: 72 * HOUR_MS, sender: leader.node }, true)];
    assert!((1..=5).map(|hours| rig.takes_time(hours * HOUR_MS)).eq([true, false, false, false, false]));
    rig.tell(leader, 1, vouched());
    assert!(!rig.takes_time(72 * HOUR_MS));
    rig.tell(third, 1, vouched());
    assert!(rig.takes_time(72 * HOUR_MS));
}

#[test]
fn a_clock_that_has_stood_still_has_saved_up_no_time() {
    let mut rig = Rig::with_data();
    rig.now.steady_ms += 72 * HOUR_MS;
    assert!(rig.takes_time(1));
    assert!(!rig.takes_time(72 * HOUR_MS));
}

#[test]
fn an_id_is_neither_backdated_nor_given_a_shorter_life() {
    let mut rig = Rig::with_data();
    rig.now.steady_ms += 9 * HOUR_MS;
    assert!(rig.takes_time(9 * HOUR_MS));
    rig.log(&rig.set(Ticket { session: 1, number: 1, floor: 0 }, 0));
    let (authors, seal) = Default::default();
    let expire = Run { authors, meaning: countersign_kv::MEANING, once_ms: 1, job: Job::Expire, seal };
    rig.log(&Action::Run(Written { client: None, clock_ms: 9 * HOUR_MS, effects: Vec::new() }, expire));
    assert_eq!(rig.copy().last.index, 2);
}

#[test]
fn a_copy_that_has_the_leaders_data_gives_receipts_as_kin() {
    let mut rig = Rig::with_data();
    rig.take_snapshot(9);
    let ticket = Ticket { session: 1, number: 1, floor: 0 };
    let key = Key::between(rig.node.chain().identity(), &rig.genesis.charter.members.last().unwrap().key);
    let receipt = key.receipt(&Subject::reply(ticket, None, &Reply::One(Value::Ok)), Weight::Kin);
    assert_eq!(rig.receipt_for(&rig.set(ticket, 0)), Some(receipt));
}

#[test]
fn a_forged_snapshot_is_reported_although_the_copy_is_not_waiting_for_it() {
    for is_forged in [false, true] {
        let mut rig = Rig::with_data();
        let (leader, mut shape) = (rig.shape.voters[1].node, rig.shape.clone());
        shape.voters.truncate(if is_forged { 2 } else { 3 });
        let summary = Some(Summary { applied: AHEAD, shape, ..Summary::default() });
        let (end, ancestors, items, next) = Default::default();
        let piece =
            Piece { range: RANGE, nonce: 0, summary, applied: 0, newest: 0, end, ancestors, items, next };
        let mut sent = rig.send(leader, ReplicaMessage::Piece(piece.into()));
        (0..100).for_each(|_| sent.extend(tick(&mut rig)));
        let accuses = |message: &Message| {
            matches!(message, Message::Chain(ChainMessage::Notices(notices))
                if notices.iter().any(|it| it.value.report.kind == Kind::ForgedSnapshot))
        };
        assert_eq!(sent.iter().any(accuses), is_forged);
    }
}
