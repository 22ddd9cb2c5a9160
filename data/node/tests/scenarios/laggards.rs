//! A copy that is behind applies only what the copies that it owes have shown by their hash, and catches up all the same.

use std::collections::BTreeMap;

use countersign_types::command::{Op, Reply};
use countersign_types::disk::Space;
use countersign_types::report::Kind;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::history::Claim;
use countersign_types::wire::raft::{Entry, Link, Position, RaftMessage, Slice};
use countersign_types::wire::replica::{Action, Body, ReplicaMessage};
use countersign_types::{Failure, Message, ProcessId, RangeId};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, Sent, bytes, found};
use crate::moves::has_entries;
use crate::parting::{ask, forge, last_promise};

/// Whether it tells of the true log.
pub fn has_data(sent: &Sent) -> bool {
    let is_data = |it: &Body| {
        matches!(
            it,
            Body::Raft(RaftMessage::Append(_) | RaftMessage::Early(_) | RaftMessage::Differs(_))
                | Body::Missed { .. }
                | Body::Image(_)
        )
    };
    bodies(sent).iter().any(is_data)
}

/// The liar would otherwise give up the lead of the child.
pub fn hands_over(sent: &Sent) -> bool {
    bodies(sent).iter().any(|it| matches!(it, Body::Raft(RaftMessage::TimeoutNow)))
}

fn is_response(sent: &Sent) -> bool {
    matches!(sent.message, Message::Client(ClientMessage::Responses { .. }))
}

/// The leader has overwritten `z` and split it off, and its victim has only noted that.
struct Split {
    cluster: Cluster,
    nodes: [ProcessId; 3],
    child: RangeId,
    /// The genuine entries without that write, and with the split later than it was.
    forgery: Slice,
}

impl Split {
    fn new() -> Self {
        let mut cluster = Cluster::new(3, 1);
        let nodes @ [liar, honest, victim] = cluster.voters();
        cluster.set("z", "old");
        cluster.run(2_000);
        let after = cluster.copy(victim, FIRST).unwrap().last;
        cluster.lose(move |sent| hands_over(sent) || (sent.to == victim && has_data(sent)));
        cluster.set("z", "new");
        let written = cluster.copy(liar, FIRST).unwrap().last.index;
        let child = cluster.split("m");
        cluster.run_until("it split", |it| it.copy(honest, child).is_some_and(|it| it.applied.index > 0));
        let split = cluster.copy(honest, child).unwrap().applied.index;
        ["a", "b", "c", "d", "e", "f", "g", "h"].into_iter().for_each(|key| cluster.write(key));
        cluster.run(3_000);

        let mut log = BTreeMap::new();
        for sent in &cluster.history {
            let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { continue };
            for note in notes.iter().filter(|note| note.range == FIRST) {
                let Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) = note.body else {
                    continue;
                };
                log.extend((slice.after.index + 1..).zip(slice.entries.iter().map(|it| it.payload)));
            }
        }
        let order =
            (after.index + 1..split).filter(|&it| it != written).chain(split + 1..split + 6).chain([split]);
        let place = |(index, from)| Entry::new(Position { index, ..after }, log[&from].clone());
        let entries = Vec::from_iter((after.index + 1..).zip(order).map(place));
        let commit = after.index + entries.len() as u64;
        let forgery = Slice { after, entries: entries.into(), commit, held: 0, oldest: false };
        Self { cluster, nodes, child, forgery }
    }

    fn lie(&mut self) {
        let Self { cluster, nodes: [liar, _, victim], child, forgery } = self;
        let end = Position { index: forgery.commit, ..forgery.after };
        let greeting = Slice { after: end, ..forgery.with(Default::default()) };
        for (range, slice) in [(FIRST, forgery.clone()), (*child, greeting)] {
            forge(cluster, [*liar, *victim], range, end.term, RaftMessage::Append(slice));
            cluster.deliver_all();
        }
        assert_eq!(cluster.copy(*victim, FIRST).unwrap().last, end, "the forgery was refused");
        cluster.run(40);
    }

    /// Reads `z`, of which the liar claims the old value.
    fn read(&mut self) -> Option<Result<Reply, Failure>> {
        let (cluster, [liar, _, victim]) = (&mut self.cluster, self.nodes);
        cluster.lose(move |sent| {
            hands_over(sent)
                || (sent.to == victim && has_data(sent))
                || (sent.from.id == liar && is_response(sent))
        });
        cluster.lost.clear();
        cluster.submit(0, Op::Get { key: bytes("z") });
        let falsify = |mut it: Response| {
            if let Outcome::Claim(reply, _) = &mut it.outcome {
                *reply = found("old").unwrap();
            }
            it
        };
        (0..15).find_map(|_| {
            cluster.deliver_all();
            for mut sent in std::mem::take(&mut cluster.lost) {
                if let Message::Client(ClientMessage::Responses { responses, .. }) = &mut sent.message {
                    *responses = responses.iter().map(falsify).collect();
                    cluster.deliver_again(&[sent]);
                }
            }
            cluster.run(20);
            cluster.poll_result(0)
        })
    }

    fn has_split(&self, node: ProcessId) -> bool {
        self.cluster.copy(node, FIRST).unwrap().shape.span.end.is_some()
    }
}

#[test]
fn a_lying_leader_cannot_hide_a_write_behind_a_split() {
    let mut split = Split::new();
    split.cluster.crash(split.nodes[1]);
    split.cluster.run(1_500);
    split.lie();
    assert_ne!(split.read(), Some(found("old")), "a read missed an acknowledged write");
}

#[test]
fn a_forged_log_is_not_applied_because_the_honest_voter_has_trimmed_the_true_one() {
    let mut split = Split::new();
    split.cluster.outrun_the_logs("a");
    split.lie();
    split.cluster.run(3_000);
    assert!(!split.has_split(split.nodes[2]), "it applied a forged log");
}

#[test]
fn a_forged_log_is_not_applied_because_an_image_has_later_entries_of_its_term() {
    let mut split = Split::new();
    split.cluster.outrun_the_logs("a");
    split.lie();
    let Split { mut cluster, nodes: [_, honest, victim], child, .. } = split;
    let last = cluster.copy(honest, FIRST).unwrap().last;
    cluster.heal();
    cluster.run_until("it had both halves", |it| {
        it.copy(victim, FIRST).unwrap().applied >= last && it.copy(victim, child).is_some_and(|it| it.ready)
    });
    let row = |node| cluster.disk(node).contents(Space::Data).remove(&b"z"[..]);
    assert_eq!(row(victim), row(honest));
}

/// Only the learner has the leader's entry, so a later leader may yet replace it.
#[test]
fn a_learner_does_not_take_a_liars_word_that_its_leader_has_committed_an_entry() {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, liar, leaver], learner) = (cluster.voters(), cluster.spare());
    let promotes =
        |sent: &Sent| bodies(sent).iter().any(|it| matches!(it, Body::AskConsent { version: 1, .. }));
    cluster.lose(promotes);
    cluster.drain(leaver);
    cluster.run_until("it was filled", |it| it.copy(learner, FIRST).is_some_and(|it| it.ready));
    cluster.write("a");
    cluster.lose(move |sent| promotes(sent) || (has_entries(sent) && sent.to != learner));
    cluster.crash(leaver);
    cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
    cluster.run(1_500);
    let last = cluster.copy(learner, FIRST).unwrap().last;
    let passed = last_promise(&cluster, FIRST);
    assert!(passed.at == last && cluster.copy(leader, FIRST).unwrap().applied < last);
    // The leader's note would bind it to the entry. The liar also claims one that the learner lacks, so that it needs none.
    let asks = |sent: &Sent| bodies(sent).iter().any(|it| matches!(it, Body::Raft(RaftMessage::Ask(_))));
    cluster.lose(move |sent| promotes(sent) || has_entries(sent) || (sent.from.id == learner && asks(sent)));
    let asked = Some(Link { at: Position { index: last.index + 1, ..last }, ..passed });
    forge(&mut cluster, [liar, learner], FIRST, last.term, ask(Claim { passed, asked, ..Claim::default() }));
    cluster.run(200);
    assert!(cluster.copy(learner, FIRST).unwrap().applied < last, "it applied what no quorum has");
}

/// The follower's log lacks the first step of a move, as it would if an earlier leader had given it a fork.
#[test]
fn a_leader_is_accused_of_a_step_that_does_not_fit_only_if_it_logged_that_itself() {
    for is_own in [false, true] {
        let mut cluster = Cluster::new(4, 1);
        let [leader, _, victim] = cluster.voters();
        cluster.lose(move |sent| sent.to == victim && has_data(sent));
        cluster.drain(victim);
        cluster.run_until("the new copy joined", |it| it.copy(leader, FIRST).unwrap().shape.version == 2);
        let entries = cluster.history.iter().flat_map(bodies).flat_map(|body| match body {
            Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) => {
                Vec::from_iter(slice.entries.iter())
            }
            _ => Vec::new(),
        });
        let is_second = |it: &Entry| matches!(<Action>::from_payload(&it.payload), Ok(Action::Change(it)) if it.version == 1);
        let (step, after) = ({ entries }.find(is_second).unwrap(), cluster.copy(victim, FIRST).unwrap().last);
        let at = Position { term: after.term + u64::from(is_own), index: after.index + 1 };
        let slice = Slice {
            after,
            entries: vec![Entry::new(at, step.payload)].into(),
            commit: 0,
            held: 0,
            oldest: false,
        };
        forge(&mut cluster, [leader, victim], FIRST, after.term + 1, RaftMessage::Append(slice));
        cluster.run(10_000);
        assert_eq!(cluster.reported.contains(&Kind::ForgedMembership), is_own);
    }
}

/// The laggard has room for far less than it has missed.
fn far_behind(log_bytes: Option<usize>) -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    cluster.log_bytes = log_bytes.unwrap_or(cluster.log_bytes);
    let nodes @ [leader, _, laggard] = cluster.voters();
    cluster.pending_bytes.insert(laggard, 16 << 20);
    nodes.into_iter().for_each(|node| cluster.restart(node));
    cluster.settle();
    cluster.run_until("the first led", |it| it.copy(leader, FIRST).unwrap().leads);
    cluster.lose(move |sent| sent.to == laggard && has_data(sent));
    (0..100).for_each(|_| cluster.set("large", &"x".repeat(60 << 10)));
    cluster.run(1_000);
    (cluster, nodes)
}

fn has_previewed(cluster: &Cluster) -> bool {
    cluster.history.iter().flat_map(bodies).any(|it| matches!(it, Body::AskMissed { is_preview: true, .. }))
}

/// The leader has the entries in its store, or still in its memory.
#[test]
fn a_voter_that_is_far_behind_stands_in_for_one_that_dies_after_it_has_asked_for_notes() {
    for log_bytes in [None, Some(64 << 20)] {
        let (mut cluster, [_, creditor, _]) = far_behind(log_bytes);
        cluster.crash(creditor);
        cluster.heal();
        cluster.write("k");
        assert!(has_previewed(&cluster));
        assert!(!cluster.reported.contains(&Kind::ForkedRange));
    }
}

#[test]
fn a_voter_that_is_far_behind_fetches_its_entries_once_although_its_sources_have_restarted() {
    let (mut cluster, [leader, other, laggard]) = far_behind(None);
    for node in [leader, other] {
        cluster.stop(node);
        cluster.start(node);
        cluster.write("k");
    }
    cluster.heal();
    cluster.history.clear();
    cluster.settle();
    let is_piece = |sent: &Sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)));
    assert!(
        !has_previewed(&cluster) && !cluster.history.iter().any(|sent| sent.to == laggard && is_piece(sent))
    );
}
