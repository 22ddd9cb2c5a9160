//! The leader would have a copy give up its data.

use countersign_node::agreement::{self, Asker, Word};
use countersign_rules::{Command, Entry as LogEntry};
use countersign_types::Hash;
use countersign_types::charter::Endorsed;
use countersign_types::wire::image::{Manifest, Offer, Piece};
use countersign_types::wire::replica::Summary;

use super::consent::Range;
use super::*;

const AHEAD: Position = Position { term: 1, index: 9 };

fn asked(sent: Vec<Message>) -> Option<Hold> {
    bodies(sent)
        .into_iter()
        .find_map(|body| if let Body::Image(ImageNote::Hold(it)) = body { Some(it) } else { None })
}

fn manifest(piece: &Piece, is_checked: bool) -> Offer {
    Offer::Manifest(Manifest {
        at: 0,
        hash: Piece::link(piece.contents_hash(), piece.rest),
        bytes: 0,
        is_checked,
    })
}

impl Rig {
    /// The leader says that it is far behind, and no voter has the entries. Returns its round's nonce.
    fn leave_behind(&mut self) -> u64 {
        let gap = Slice { after: AHEAD, entries: Default::default(), commit: 9, held: 0, oldest: true };
        let mut sent = self.tell(self.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(gap.clone()))]);
        sent.extend(tick(self));
        for source in self.shape.voters.clone().into_iter().skip(1) {
            let nonce = |body| if let Body::AskMissed { nonce, .. } = body { Some(nonce) } else { None };
            let nonce = bodies(sent).into_iter().find_map(nonce).expect("it asks for the entries first");
            sent = self.tell(source, 1, [Body::Missed { nonce, slice: gap.clone().into(), hash: None }]);
        }
        asked(sent).expect("it asks for manifests").nonce
    }

    /// The only piece of an image that has no rows.
    fn empty_image(&self, nonce: u64) -> Piece {
        let summary = Some(Summary { applied: AHEAD, shape: self.shape.clone(), ..Summary::default() });
        Piece { range: RANGE, nonce, summary, ..Piece::default() }
    }

    /// The leader and the third voter make these offers, and the leader sends the piece. Returns whether it is taken.
    fn takes<const N: usize>(&mut self, offers: [Offer; N], piece: Piece) -> bool {
        for (from, offer) in self.shape.voters.clone().into_iter().skip(1).zip(offers) {
            self.tell(from, 1, [Body::Image(ImageNote::Offer { nonce: piece.nonce, commit: AHEAD, offer })]);
        }
        self.send(self.shape.voters[1].node, ReplicaMessage::Piece(piece.into()));
        tick(self);
        !self.disk.contents(Space::Data).contains_key(&b"k"[..])
    }
}

#[test]
fn a_copy_gives_up_its_data_only_for_an_image_that_the_third_voter_holds_too() {
    let takes = |third: &dyn Fn(Offer) -> Offer| {
        let mut rig = Rig::with_data();
        let nonce = rig.leave_behind();
        let piece = rig.empty_image(nonce);
        // Nor does it ask operators to sign for one.
        rig.takes([manifest(&piece, true), third(manifest(&piece, true))], piece)
            || rig.node.single_sources().is_some()
    };
    assert!(takes(&|same| same));
    let other = Offer::Manifest(Manifest { at: 0, hash: Hash::default(), bytes: 0, is_checked: false });
    for offer in [Offer::Waiting, Offer::Hashing, Offer::Refused, Offer::Behind, Offer::NoData, other] {
        assert!(!takes(&|_| offer), "{offer:?}");
    }
}

#[test]
fn a_piece_that_does_not_fit_the_agreed_manifest_changes_nothing() {
    let mut rig = Rig::with_data();
    let nonce = rig.leave_behind();
    let mut piece = rig.empty_image(nonce);
    let agreed = manifest(&piece, true);
    piece.summary.as_mut().unwrap().clock.advance(1);
    assert!(!rig.takes([agreed; 2], piece));
}

#[test]
fn an_image_with_forged_members_is_refused_although_the_copy_asked_for_it_and_its_holders_agree() {
    let mut rig = Rig::with_data();
    let nonce = rig.leave_behind();
    let (mut piece, before) = (rig.empty_image(nonce), rig.shape.clone());
    let shape = &mut piece.summary.as_mut().unwrap().shape;
    shape.voters.truncate(2);
    shape.version += 1;
    assert!(!rig.takes([manifest(&piece, true); 2], piece));
    assert_eq!(*rig.copy().shape, before);
}

#[test]
fn an_image_that_only_one_checked_copy_holds_leaves_its_taker_unchecked() {
    for is_checked in [false, true] {
        let mut rig = Rig::with_data();
        let nonce = rig.leave_behind();
        let piece = rig.empty_image(nonce);
        assert!(rig.takes([manifest(&piece, true), manifest(&piece, is_checked)], piece));
        assert_eq!(rig.copy().checked, is_checked);
    }
}

#[test]
fn an_unchecked_copy_lets_no_healthy_voter_leave_without_a_successor() {
    for is_checked in [false, true] {
        let mut genesis = testbed::genesis(5, 5, 1);
        genesis.charter.members.push(testbed::member("r0".into(), Role::Router, String::new()));
        genesis.charter.limits.copies = 5;
        let mut rig = Rig::following(Rig::on(genesis));
        let nonce = rig.leave_behind();
        let piece = rig.empty_image(nonce);
        assert!(rig.takes([manifest(&piece, is_checked); 4], piece));
        assert_eq!(rig.copy().checked, is_checked);

        let mut range = Range::around(rig);
        range.certify(LogEntry::Amendment(range.keys.amendment(|charter| charter.limits.copies = 3)));
        let request = range.ledger.map().due(RANGE).unwrap().unwrap().command(RANGE, None);
        let seat = range.rig.shape.seat_of(request.remove[0]).unwrap();
        range.certify(LogEntry::Batch(
            range.keys.batch_by(range.keys.map.coordinator(), vec![Command::Move(request)]),
        ));
        assert_eq!(range.consents_to(Step::Remove { seat, failed: false }), is_checked);
    }
}

#[test]
fn a_copy_that_leaves_during_a_comparison_is_not_outvoted_by_leaving() {
    let held = |value, is_checked| Manifest { at: 1, hash: Hash([value; 32]), bytes: 0, is_checked };
    // The voters that stay all have their data from the first of them.
    let voters = [held(2, true), held(2, false), held(2, false)].map(Offer::Manifest);
    let judged = |last_word| {
        let mut words = Vec::from_iter(voters.map(|offer| Word { offer, is_awaited: true }));
        words.push(Word { offer: last_word, is_awaited: false });
        let is_sound = agreement::is_sound(held(2, false), &words, voters.into_iter());
        (agreement::is_final(&words), is_sound, agreement::choose(Asker::default(), &words).is_some())
    };
    assert_eq!(judged(Offer::Manifest(held(1, true))), (true, None, false));
    assert_eq!(judged(Offer::Hashing), (true, Some(true), true), "nor does it hold the comparison up");
}

#[test]
fn a_verdict_or_a_rival_log_only_makes_a_copy_ask_the_voters() {
    let rival = Entry::new(Position { term: 3, index: 1 }, Default::default());
    let rival =
        Slice { after: Position::default(), entries: vec![rival].into(), commit: 1, held: 0, oldest: true };
    for (term, body) in [(1, Body::Diverged { index: 1 }), (3, Body::Raft(RaftMessage::Append(rival)))] {
        let mut rig = Rig::with_data();
        let mut sent = rig.tell(rig.shape.voters[1], term, [body]);
        (0..5).for_each(|_| sent.extend(tick(&mut rig)));
        assert!(asked(sent).is_some() && rig.copy().consistent);
    }
}

fn reports(rig: &mut Rig, mut sent: Vec<Message>, kind: Kind) -> bool {
    (0..100).for_each(|_| sent.extend(tick(rig)));
    sent.iter().any(|message| {
        matches!(message, Message::Chain(ChainMessage::Notices(notices))
            if notices.iter().any(|it| it.value.report.kind == kind))
    })
}

#[test]
fn a_forged_image_is_reported_although_the_copy_is_not_waiting_for_it() {
    for is_forged in [false, true] {
        let mut rig = Rig::with_data();
        let (leader, mut shape) = (rig.shape.voters[1].node, rig.shape.clone());
        shape.voters.truncate(if is_forged { 2 } else { 3 });
        let summary = Some(Summary { applied: AHEAD, shape, ..Summary::default() });
        let piece = Piece { range: RANGE, summary, ..Piece::default() };
        let sent = rig.send(leader, ReplicaMessage::Piece(piece.into()));
        assert_eq!(reports(&mut rig, sent, Kind::ForgedSnapshot), is_forged);
    }
}

#[test]
fn missed_entries_that_a_copy_cannot_take_lead_to_an_image_only_after_two_seconds() {
    let mut rig = Rig::with_data();
    let after = rig.copy().last;
    let gap = Slice { after: AHEAD, entries: Default::default(), commit: 9, held: 0, oldest: true };
    // Its node does not know this charter yet.
    let settlement =
        Endorsed { value: Settlement { charter: 9, rulings: Vec::new() }, signatures: Vec::new() };
    let payload = Action::<&Written>::Dispute(DisputeStep::Settle(settlement).into()).to_payload();
    let entry = Entry::new(Position { term: 1, index: after.index + 1 }, payload.into());
    let missed = Slice { after, entries: vec![entry].into(), ..gap.clone() };
    let (mut sent, mut answers) =
        (rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(gap))]), 0);
    let began_ms = rig.now.steady_ms;
    while asked(sent.clone()).is_none() {
        assert!(rig.now.steady_ms - began_ms < 3_000);
        let nonce = |body| if let Body::AskMissed { nonce, .. } = body { Some(nonce) } else { None };
        sent = match bodies(sent).into_iter().find_map(nonce) {
            Some(nonce) => {
                answers += 1;
                rig.tell(
                    rig.shape.voters[2 - answers % 2],
                    1,
                    [Body::Missed { nonce, slice: missed.clone().into(), hash: None }],
                )
            }
            None => tick(&mut rig),
        };
    }
    assert!(rig.now.steady_ms - began_ms >= 2_000);
}
