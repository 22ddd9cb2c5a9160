//! Whatever a lying node has left behind, its ranges come back once operators have retired it.

use countersign_types::command::{Op, Reply};
use countersign_types::dispute::DisputeStep;
use countersign_types::order::{Seat, Step};
use countersign_types::sessions::{Sessions, Ticket};
use countersign_types::wire::raft::{Entry, Position, RaftMessage, Status};
use countersign_types::wire::replica::{Action, Body, Note, ReplicaMessage};
use countersign_types::wire::write::push_tag;
use countersign_types::{CopyId, Message, ProcessId, RangeId, Standing};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::keys::is_notes;

/// Loses the first message that `is_chosen`, and delivers it with its notes changed.
fn lie(cluster: &mut Cluster, is_chosen: impl Fn(&Sent) -> bool + 'static, change: impl Fn(&mut Body)) {
    cluster.lost.clear();
    cluster.lose(is_chosen);
    cluster.run_until("the liar had its chance", |it| !it.lost.is_empty());
    let mut sent = cluster.lost.remove(0);
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut sent.message else { unreachable!() };
    let changed = |mut note: Note| {
        change(&mut note.body);
        note
    };
    *notes = notes.iter().map(changed).collect();
    cluster.deliver_again(&[sent]);
}

fn retire(cluster: &mut Cluster, liar: ProcessId) {
    cluster.crash(liar);
    cluster.heal();
    cluster.run_until("it died", |it| it.map().is_dead(liar));
    cluster.amend(|charter| charter.members[usize::from(liar.0)].standing = Standing::Retired);
}

#[test]
fn a_copy_that_starts_does_not_wait_for_a_log_or_for_voters_that_a_retired_node_made_up() {
    let lies: [fn(&mut Status); 2] = [
        |status| status.last = Position { term: u64::MAX, index: u64::MAX },
        |status| {
            status.version = u32::MAX as _;
            status.voters.extend((0..4).map(|node| Seat { node: ProcessId(node), copy: CopyId(99) }));
        },
    ];
    for change in lies {
        let mut cluster = Cluster::new(4, 1);
        let [_, liar, node] = cluster.voters();
        cluster.write("k");
        cluster.stop(node);
        cluster.start(node);
        let is_status = |body: &Body| matches!(body, Body::Raft(RaftMessage::Status { .. }));
        let answers = move |sent: &Sent| is_notes(sent, liar, &[node]) && bodies(sent).iter().any(is_status);
        lie(&mut cluster, answers, |body| {
            if let Body::Raft(RaftMessage::Status { status, .. }) = body {
                change(status)
            }
        });
        cluster.run(1_000);
        assert!(!cluster.copy(node, FIRST).unwrap().ready);
        retire(&mut cluster, liar);
        cluster.settle();
        cluster.assert_holds("k");
    }
}

/// The liar gives an entry to one follower alone, and has taken the other's tag out of it.
fn with_spoiled_entry(names_charter: u32) -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(4, 1);
    let voters @ [liar, holder, other] = cluster.voters();
    cluster.write("k");
    cluster.run(3_000);
    let is_entry = move |sent: &Sent| is_notes(sent, liar, &[holder, other]);
    cluster.lose(is_entry);
    cluster.submit(1, Op::Set { key: bytes("spoiled"), value: bytes("") });
    let spoil = |(index, entry): (u64, Entry)| {
        let Ok(Action::Sealed(mut logged)) = <Action>::from_payload(&entry.payload) else { return entry };
        let (tag, mut tags) = (logged.write.tag_for(holder).unwrap(), Vec::new());
        push_tag(&mut tags, holder, tag);
        (logged.write.charter, logged.write.tags) = (names_charter, tags.into());
        Entry::new(Position { term: entry.term, index }, <Action>::Sealed(logged).to_payload().into())
    };
    lie(&mut cluster, is_entry, |body| {
        if let Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) = body
            && !slice.entries.is_empty()
        {
            slice.entries = (slice.after.index + 1..).zip(slice.entries.iter()).map(spoil).collect();
        }
    });
    assert!(cluster.copy(holder, FIRST).unwrap().last > cluster.copy(other, FIRST).unwrap().last);
    (cluster, voters)
}

/// It runs on, and is only cut off from the follower that cannot check the entry.
#[test]
fn operators_are_not_asked_about_an_entry_that_a_live_voter_could_second() {
    let (mut cluster, [leader, _, other]) = with_spoiled_entry(0);
    cluster.lose(move |sent| sent.touches(leader) && sent.touches(other));
    cluster.run(60_000);
    assert_eq!(cluster.tickets(), []);
}

#[test]
fn a_follower_gets_past_an_entry_that_a_retired_node_has_spoiled_for_it() {
    for names_charter in [0, u32::MAX] {
        let (mut cluster, [liar, _, other]) = with_spoiled_entry(names_charter);
        retire(&mut cluster, liar);
        cluster.sign_for_single_sources(&[other]);
        cluster.write("b");
        cluster.settle();
        cluster.assert_holds("k");
    }
}

#[test]
fn a_range_that_a_node_has_left_frozen_takes_writes_once_that_is_cut_off() {
    for at in 0..3 {
        let mut cluster = Cluster::new(3, 2);
        let voters = cluster.voters();
        let is_consent = |body: &Body| matches!(body, Body::Consent { step: Step::Absorb, .. });
        cluster.lose(move |sent| bodies(sent).iter().any(is_consent));
        cluster.order_merge();
        let is_frozen = |it: &Cluster, node| it.copy(node, RangeId(1)).is_some_and(|it| it.shape.is_frozen);
        cluster.run_until("it froze", |it| voters.iter().all(|&node| is_frozen(it, node)));
        cluster.crash(voters[at]);
        cluster.heal();
        ["a", "z"].into_iter().for_each(|key| cluster.write(key));
    }
}

#[test]
fn routers_pass_the_sessions_that_a_retired_node_has_made_up() {
    let mut cluster = Cluster::new(4, 1);
    let [liar, followers @ ..] = cluster.voters();
    cluster.write("k");
    cluster.run(3_000);
    let (mut sessions, year_us) = (Sessions::default(), 365 * 86_400 * 1_000_000);
    let number = cluster.map().time_ms() * 1_000 + year_us;
    (0..256).for_each(|session| _ = sessions.record(Ticket { session, number, floor: 0 }, Reply::Aborted));
    let forget = <Action>::Dispute(DisputeStep::Forget(sessions.ceilings()).into()).to_payload();
    let is_entry = move |sent: &Sent| is_notes(sent, liar, &followers);
    cluster.lose(is_entry);
    cluster.submit(1, Op::Set { key: bytes("replaced"), value: bytes("") });
    lie(&mut cluster, is_entry, |body| {
        if let Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) = body
            && !slice.entries.is_empty()
        {
            let at = Position { index: slice.after.index + 1, ..slice.after };
            slice.entries = vec![Entry::new(at, forget.clone().into())].into();
        }
    });
    retire(&mut cluster, liar);
    cluster.settle();
    cluster.await_result(1).ok();
    let results = (0..40).map(|turn| {
        cluster.submit(turn % 2, Op::Set { key: bytes("k"), value: bytes("k") });
        cluster.await_result(turn % 2)
    });
    assert!(results.filter(Result::is_err).count() <= 2, "more than one write of each router failed");
}
