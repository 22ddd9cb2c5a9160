//! What parts the copies of a range, or stops them, with fewer failures than the protocol allows for.

use countersign_rules::OperatorSplit;
use countersign_types::command::{Op, Reply, Value};
use countersign_types::disk::RunPage;
use countersign_types::machine::TICK_MS;
use countersign_types::report::Kind;
use countersign_types::wire::history::{Ask, Claim};
use countersign_types::wire::raft::{Entry, Link, Position, RaftMessage, Slice, Term, opening, opens_after};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Failure, Message, ProcessId, RangeId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes};
use crate::moves::has_entries;

/// The liar sends a note that its program would not. A split's child has its parent's seats.
pub fn forge(
    cluster: &mut Cluster,
    [liar, to]: [ProcessId; 2],
    range: RangeId,
    term: Term,
    lie: RaftMessage,
) {
    let is_like = |sent: &&Sent| (sent.from.id, sent.to) == (liar, to) && !bodies(sent).is_empty();
    let mut sent = cluster.history.iter().rfind(is_like).unwrap().clone();
    let [from, to] = [liar, to].map(|node| cluster.copy(node, FIRST).unwrap().copy);
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut sent.message else { unreachable!() };
    *notes = [Note { range, from, to, term, body: Body::Raft(lie) }].into_iter().collect();
    cluster.deliver_again(&[sent]);
}

fn read(cluster: &mut Cluster, key: &str) -> Result<Reply, Failure> {
    cluster.submit(0, Op::Get { key: bytes(key) });
    cluster.await_result(0)
}

/// The liar acknowledges a write to `a`, and then comes back with a disk that lacks it and a proof that it does not.
pub fn deny_a_write(cluster: &mut Cluster, liar: ProcessId, meanwhile: impl FnOnce(&mut Cluster)) {
    let (backup, progress) = (cluster.back_up(liar), cluster.disk(liar).page().read().unwrap());
    cluster.write("a");
    cluster.lose_power(liar);
    meanwhile(cluster);
    cluster.disk(liar).restore(&backup);
    cluster.disk(liar).page().write(progress).unwrap();
    cluster.deniers.insert(liar);
    cluster.start(liar);
    cluster.run(3 * DEAD_AFTER_MS);
}

fn is_about(sent: &Sent, range: RangeId) -> bool {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
    notes.iter().any(|note| note.range == range)
}

pub fn last_promise(cluster: &Cluster, range: RangeId) -> Link {
    let notes = cluster.history.iter().flat_map(|it| match &it.message {
        Message::Replica(ReplicaMessage::Notes { notes, .. }) => notes.iter().collect(),
        _ => Vec::new(),
    });
    let link = |note: Note| match note.body {
        Body::Raft(RaftMessage::Promise(promise)) if note.range == range => Some(promise.link),
        _ => None,
    };
    notes.filter_map(link).next_back().unwrap()
}

/// In another range, the liar takes one follower to a term that is beyond the other's reach. No link is cut.
#[test]
fn a_liar_cannot_make_one_honest_node_ignore_the_others_questions() {
    let mut cluster = Cluster::new(3, 1);
    let [liar, second, third] = cluster.voters();
    let other = cluster.split("m");
    cluster.run(5_000);
    cluster.write("z");
    let logged_ms = cluster.map().time_ms();
    cluster.run_until("a block came", |it| it.map().time_ms() > logged_ms);
    cluster.run(600);
    let held = last_promise(&cluster, other);
    let after = cluster.copy(second, other).unwrap().last;
    assert_eq!(held.at, after);

    cluster.lose(move |sent| sent.touches(liar) && is_about(sent, other));
    let reach = cluster.map().time_ms() << 20;
    let term = reach + 64;
    forge(&mut cluster, [liar, second], other, reach, RaftMessage::StaleTerm);
    let entry = Entry::new(Position { term, index: after.index + 1 }, opening(&held.hash).to_vec().into());
    let slice = Slice { after, entries: vec![entry].into(), commit: after.index, held: 0, oldest: false };
    forge(&mut cluster, [liar, second], other, term, RaftMessage::Append(slice));
    cluster.run(1_200);
    let was_left_out = cluster.node(second).unwrap().is_without(third);

    // The one failure comes only now.
    cluster.lose(move |it| (it.touches(liar) && is_about(it, other)) || (it.to == third && has_entries(it)));
    deny_a_write(&mut cluster, liar, |cluster| {
        cluster.crash(second);
        cluster.heal();
    });
    assert_ne!(read(&mut cluster, "a"), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
    assert!(!was_left_out, "one honest node went on without the other");
}

/// It asks both of the others in the last term that there is, after the split is ordered and before they have made it.
#[test]
fn a_liar_cannot_use_up_the_terms_of_a_range_that_is_yet_to_be_split_off() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, follower, liar] = cluster.voters();
    cluster.write("z");
    let (child, version) = (cluster.map().next_range_id(), cluster.map().version(FIRST).unwrap());
    cluster.lose(|sent| matches!(sent.message, Message::Replica(_)));
    let split = cluster
        .keys
        .decision(cluster.map().charter(), OperatorSplit { range: FIRST, version, at: bytes("m") });
    cluster.decide(&countersign_rules::Entry::Split(split));
    for honest in [leader, follower] {
        cluster.run_until("it knew", |it| it.node(honest).unwrap().chain().map().order(FIRST).is_some());
        forge(&mut cluster, [liar, honest], child, Term::MAX, ask(Claim::default()));
    }
    cluster.heal();
    cluster
        .run_until("it split", |it| it.copy(leader, child).is_some() && it.copy(follower, child).is_some());
    cluster.crash(liar);
    cluster.run(DEAD_AFTER_MS);
    cluster.write("z");
}

/// The third copy has only noted the write, and then restarts. The second stays out of its reach.
fn read_after_a_restart(do_approvers_hear_it: bool) -> Result<Reply, Failure> {
    let mut cluster = Cluster::new(3, 1);
    let voters @ [liar, second, third] = cluster.voters();
    cluster.lose(move |sent| sent.to == third && has_entries(sent));
    deny_a_write(&mut cluster, liar, |cluster| {
        let is_between_nodes = move |it: &Sent| voters.contains(&it.from.id) && voters.contains(&it.to);
        cluster.lose(move |it| it.touches(second) && (is_between_nodes(it) || !do_approvers_hear_it));
        cluster.restart(third);
    });
    cluster.run(20_000);
    read(&mut cluster, "a")
}

#[test]
fn a_restart_loses_no_noted_write_while_approvers_hear_its_holder() {
    assert_ne!(read_after_a_restart(true), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

#[test]
fn a_restart_loses_no_noted_write_that_a_liar_denies_while_its_holder_is_down() {
    assert_ne!(read_after_a_restart(false), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

/// The third copy has only noted the write. No honest disk has it any more, but the third copy knows of it.
pub fn lose_a_disk_beside_a_liar(is_emptied: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let [liar, second, third] = cluster.voters();
    cluster.write("b");
    let backup = cluster.back_up(second);
    cluster.lose(move |sent| sent.to == third && has_entries(sent));
    deny_a_write(&mut cluster, liar, |cluster| {
        assert!(!cluster.node(second).unwrap().is_without(third));
        cluster.lose_power(second);
        if is_emptied {
            cluster.disk(second).wipe()
        } else {
            cluster.disk(second).restore(&backup)
        }
        cluster.start(second);
        cluster.heal();
    });
    cluster
}

#[test]
fn a_range_does_not_go_on_without_a_write_that_a_liar_denies_and_a_lost_disk_had() {
    for is_emptied in [true, false] {
        let mut cluster = lose_a_disk_beside_a_liar(is_emptied);
        assert_ne!(read(&mut cluster, "a"), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
        // Each of the two honest copies reminds the other.
        for node in &cluster.voters()[1..] {
            cluster.restart(*node);
            cluster.run(5_000);
        }
        assert_ne!(read(&mut cluster, "a"), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
    }
}

/// The liar tells the emptied copy of a later term before it has met the third, so its blank claim is its latest.
fn read_after_a_blank_claim(tell: impl FnOnce(&mut Cluster, [ProcessId; 3])) -> Result<Reply, Failure> {
    let mut cluster = Cluster::new(3, 1);
    let voters @ [liar, second, third] = cluster.voters();
    cluster.write("b");
    cluster.lose(move |sent| sent.to == third && has_entries(sent));
    deny_a_write(&mut cluster, liar, |cluster| {
        cluster.lose_power(second);
        cluster.heal();
    });
    cluster.disk(second).wipe();
    cluster.start(second);
    tell(&mut cluster, voters);
    cluster.run(3 * DEAD_AFTER_MS);
    read(&mut cluster, "a")
}

#[test]
fn an_emptied_copy_takes_back_no_claim_in_a_later_term() {
    let read = read_after_a_blank_claim(|cluster, [liar, second, third]| {
        let term = cluster.copy(third, FIRST).unwrap().term + 1;
        forge(cluster, [liar, second], FIRST, term, ask(Claim::default()));
    });
    assert_ne!(read, Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

/// It takes no note that was made for its earlier start, so only here does the lie reach it.
#[test]
fn nor_does_it_if_it_has_met_the_liar_long_before_the_third() {
    let read = read_after_a_blank_claim(|cluster, [liar, second, third]| {
        cluster.lose(move |it| it.touches(second) && it.touches(third) && is_about(it, FIRST));
        cluster.run(300);
        let term = cluster.copy(third, FIRST).unwrap().term + 20;
        forge(cluster, [liar, second], FIRST, term, ask(Claim::default()));
        assert_eq!(cluster.copy(second, FIRST).unwrap().term, term);
        cluster.heal();
    });
    assert_ne!(read, Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

impl Cluster {
    pub fn sign_for_missing_writes(&mut self) {
        let nodes = self.with_role(Role::Node).into_iter();
        let tickets = nodes.filter_map(|node| Some((node, self.node(node)?.owing()?.0))).collect();
        self.amend(|charter| charter.vouched_starts = tickets);
    }

    /// It has missed them, but approvers have told it of them, so it waits until operators sign for that too.
    #[track_caller]
    pub fn give_up_writes_missed_by(&mut self, laggard: ProcessId) {
        self.run_until("it said that it waits", |it| it.node(laggard).unwrap().owing().is_some());
        self.run(5_000);
        self.sign_for_missing_writes();
    }
}

#[test]
fn operators_can_let_a_range_go_on_without_a_write_that_no_disk_has() {
    let mut cluster = lose_a_disk_beside_a_liar(true);
    cluster.sign_for_missing_writes();
    cluster.run(5_000);
    cluster.write("c");
    cluster.assert_holds("b");
}

/// A follower tells one lie, and from then on answers only pings.
fn stop_with_one_note(to_leader: bool, lie: impl FnOnce(Position) -> RaftMessage) -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let [leader, honest, liar] = cluster.voters();
    cluster.write("a");
    let (last, victim) = (cluster.copy(honest, FIRST).unwrap().last, if to_leader { leader } else { honest });
    cluster.lose(move |sent| sent.from.id == liar && matches!(sent.message, Message::Replica(_)));
    forge(&mut cluster, [liar, victim], FIRST, last.term, lie(last));
    cluster.run(10_000);
    cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
    let result = cluster.await_result(0);
    cluster.run(20_000);
    assert!(
        result.is_ok() || cluster.reported.contains(&Kind::ForkedRange),
        "the range stopped, and no one said why"
    );
    cluster
}

fn is_shown_waiting(cluster: &Cluster) -> bool {
    cluster.voters().iter().any(|&node| cluster.node(node).unwrap().owing().is_some())
}

pub fn far_claim(last: Position) -> RaftMessage {
    let passed = Link { at: Position { index: last.index + 1_000_000, ..last }, ..Link::default() };
    ask(Claim { passed, ..Claim::default() })
}

pub fn ask(claim: Claim) -> RaftMessage {
    RaftMessage::Ask(Box::new(Ask { nonce: 1, claim, would_drop: None, to_witness: 0 }))
}

#[test]
fn a_follower_that_stops_its_range_by_a_false_claim_to_the_leader_is_reported() {
    assert!(is_shown_waiting(&stop_with_one_note(true, far_claim)));
}

#[test]
fn a_follower_that_stops_its_range_by_a_false_claim_to_the_other_follower_is_reported() {
    assert!(is_shown_waiting(&stop_with_one_note(false, far_claim)));
}

/// It goes on applying what two others have passed, but it backs no answer and consents to no step.
#[test]
fn a_follower_that_a_false_claim_holds_up_is_shown_waiting_while_its_range_takes_writes() {
    let mut cluster = Cluster::new(5, 1);
    cluster.amend(|charter| charter.limits.copies = 5);
    cluster.run_until("it had five voters", |it| it.map().voters(FIRST).len() == 5);
    cluster.write("a");
    let mut followers = cluster.with_role(Role::Node);
    followers.retain(|&node| !cluster.copy(node, FIRST).unwrap().leads);
    let (honest, liar) = (followers[0], followers[1]);
    let last = cluster.copy(honest, FIRST).unwrap().last;
    forge(&mut cluster, [liar, honest], FIRST, last.term, far_claim(last));
    let is_answer = |body: &Body| matches!(body, Body::Raft(RaftMessage::Answer(_)));
    cluster.lose(move |sent| (sent.from.id, sent.to) == (liar, honest) && bodies(sent).iter().any(is_answer));
    for _ in 0..60 {
        cluster.write("b");
        cluster.run(300);
    }
    assert!(cluster.copy(honest, FIRST).unwrap().applied.index > last.index + 50);
    assert!(cluster.node(honest).unwrap().owing().is_some());
}

/// The other follower has passed a write, which the leader cannot commit and does not send to a node that is stopping.
#[test]
fn a_follower_that_sits_out_takes_no_true_claim_for_a_fork() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, stopping, other] = cluster.voters();
    cluster.write("a");
    cluster.begin_shutdown(stopping);
    cluster.run(1_000);
    let is_acknowledgment =
        |body: &Body| matches!(body, Body::Matched(_) | Body::Raft(RaftMessage::Appended(_)));
    cluster.lose(move |sent| {
        (sent.from.id, sent.to) == (other, leader) && bodies(sent).iter().any(is_acknowledgment)
    });
    cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
    cluster.deliver_all();
    let at = cluster.copy(other, FIRST).unwrap().last;
    // It would have said this itself, had the write come just as the node began to stop.
    let claim = Claim { passed: Link { at, ..Link::default() }, ..Claim::default() };
    forge(&mut cluster, [other, stopping], FIRST, at.term, ask(claim));
    cluster.run(8_000);
    assert!(!cluster.reported.contains(&Kind::ForkedRange));
}

#[test]
fn a_follower_that_stops_its_range_by_saying_that_it_was_removed_is_reported() {
    stop_with_one_note(false, |_| RaftMessage::Gone);
}

/// The voter that a move added starts on an empty disk, and gets no blocks.
fn emptied_joiner() -> (Cluster, ProcessId) {
    let mut cluster = Cluster::new(4, 1);
    let ([.., leaver], joiner) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    cluster.move_off(leaver);
    cluster.settle();
    cluster.lose_power(joiner);
    cluster.disk(joiner).wipe();
    cluster.lose(move |sent| sent.to == joiner && matches!(sent.message, Message::Chain(_)));
    cluster.start(joiner);
    (cluster, joiner)
}

/// Its map is the first one, in which it has no copy of the range.
#[test]
fn an_emptied_voter_that_has_yet_to_read_the_command_log_stops_no_range() {
    let (mut cluster, _) = emptied_joiner();
    for _ in 0..20 {
        let began_ms = cluster.now_ms();
        cluster.write("b");
        assert!(cluster.now_ms() - began_ms < 2_000);
        cluster.run(10 * TICK_MS);
    }
}

#[test]
fn an_emptied_voter_that_dies_before_it_has_read_the_command_log_stops_no_range() {
    let (mut cluster, joiner) = emptied_joiner();
    cluster.run(300);
    cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
    cluster.run(300);
    let says_gone = |sent: &Sent| {
        sent.from.id == joiner && bodies(sent).iter().any(|it| matches!(it, Body::Raft(RaftMessage::Gone)))
    };
    assert!(!cluster.history.iter().any(says_gone));
    cluster.crash(joiner);
    cluster.heal();
    _ = cluster.await_result(0);
    cluster.run(10 * DEAD_AFTER_MS);
    cluster.write("c");
}

/// A copy holds the opening of a term that came to nothing, where the others have since committed an older entry.
fn overrule_a_leader() -> (Cluster, [ProcessId; 2]) {
    let mut cluster = Cluster::new(3, 1);
    let [first, followers @ ..] = cluster.voters();
    cluster.write("a");
    cluster.lose(has_entries);
    cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
    cluster.deliver_all();
    cluster.lose(move |sent| sent.touches(first) || has_entries(sent));
    let successor = |it: &Cluster| followers.into_iter().find(|&node| it.copy(node, FIRST).unwrap().leads);
    cluster.run_until("another led", |it| successor(it).is_some());
    let overruled = successor(&cluster).unwrap();
    cluster.lose(move |sent| sent.touches(overruled) || (has_entries(sent) && sent.from.id == overruled));
    _ = cluster.await_result(0);
    cluster.write("c");
    (cluster, [first, overruled])
}

/// A voter whose slice was cut short has committed just the older entry, and says so. No one lies.
#[test]
fn an_overruled_leader_reports_no_fork_for_a_claim_of_the_older_entry() {
    let (mut cluster, [first, overruled]) = overrule_a_leader();
    let (own, term) =
        (cluster.copy(overruled, FIRST).unwrap().last, cluster.copy(first, FIRST).unwrap().term);
    let opening = |body| match body {
        Body::Raft(RaftMessage::Append(slice)) => slice.entries.iter().find(|it| it.term == term),
        _ => None,
    };
    let opening = cluster.history.iter().flat_map(bodies).find_map(opening).unwrap();
    let passed = Link { at: Position { term: 1, ..own }, hash: opens_after(&opening.payload).unwrap() };
    forge(&mut cluster, [first, overruled], FIRST, term, ask(Claim { passed, ..Claim::default() }));
    cluster.run(100);
    cluster.heal();
    cluster.run(10_000);
    assert!(!cluster.reported.contains(&Kind::ForkedRange), "honest copies were said to have forked");
}

#[test]
fn an_overruled_leader_that_is_slow_to_get_entries_reports_no_fork() {
    let (mut cluster, [_, overruled]) = overrule_a_leader();
    cluster.lose(move |sent| sent.touches(overruled) && has_entries(sent));
    cluster.run(5_000);
    assert!(!cluster.reported.contains(&Kind::ForkedRange), "honest copies were said to have forked");
    cluster.heal();
    cluster.settle();
}
