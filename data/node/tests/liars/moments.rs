//! The leader opens a snapshot at another moment than its driver's.

use countersign_kv::snapshot::List;
use countersign_types::moment::Proof;
use countersign_types::snapshot::{CutReply, CutRequest, SnapshotId};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::replica::Meaning;

use super::*;
use crate::forgeries::{TICKET, counted};

/// Has the node hold, and returns a snapshot of its one copy as it is now, with the proof for it.
fn hold(rig: &mut Rig) -> (SnapshotId, Proof) {
    let router = rig.genesis.charter.by_name("r0").unwrap();
    let sent = rig.send(router, ClientMessage::CutRequest(SnapshotId(1), CutRequest::Hold));
    let [Message::Client(ClientMessage::CutReply(_, CutReply::Held { root })), ..] = sent[..] else {
        panic!("{sent:?}")
    };
    let proof = Proof { path: vec![countersign_types::Hash([7; 32]).into()], ..Proof::default() };
    (proof.id(root), proof)
}

/// Logs the job, and returns whether the copy then has this snapshot.
fn opens(rig: &mut Rig, job: Job, id: SnapshotId) -> bool {
    let (authors, seal) = Default::default();
    let run = Run { authors, meaning: countersign_kv::MEANING, once_ms: 0, job, seal };
    rig.log(&Action::Run(Written { client: None, clock_ms: 0, effects: Vec::new() }, run));
    let list = List::load(&rig.shape.span, &mut rig.disk.store()).unwrap();
    list.listed(countersign_kv::Clock {
        now_ms: 0,
        once_ms: 0,
        slack_ms: 0,
        marks_steps: false,
        packs_locks: false,
    })
    .iter()
    .any(|it| it.id == id)
}

#[test]
fn a_copy_that_has_not_changed_opens_the_snapshot() {
    let mut rig = Rig::with_data();
    let (id, proof) = hold(&mut rig);
    assert!(opens(&mut rig, Job::OpenBy(proof.into()), id));
}

#[test]
fn a_leader_does_not_choose_a_snapshots_moment() {
    let mut rig = Rig::with_data();
    let (id, proof) = hold(&mut rig);
    assert!(!opens(&mut rig, Job::OpenBy(Default::default()), id), "it opened one before it had the secret");
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
    assert!(
        !opens(&mut rig, Job::OpenBy(proof.into()), id),
        "it opened one with a write from after its moment"
    );
    assert!(!opens(&mut rig, Job::Open(id), id), "it opened one on its own word");
}

/// The copy starts behind its leader, whose only other follower is silent. Returns whether it takes these entries.
fn takes_on_its_return(rules: RulesVersion, meanings: &[Meaning], has_recovered: bool) -> bool {
    let mut rig = Rig::under(rules);
    let (nonce, shape) = (rig.await_question(), rig.shape.clone());
    let payloads = meanings.iter().enumerate().map(|(at, &meaning)| {
        let job = if at + 1 == meanings.len() { Job::Open(SnapshotId(7)) } else { Job::Sweep };
        let (authors, seal) = Default::default();
        let run = Run { authors, meaning, once_ms: 0, job, seal };
        Action::Run(Written { client: None, clock_ms: 0, effects: Vec::new() }, run).to_payload().into()
    });
    let payloads = [Default::default()].into_iter().chain(payloads);
    let entries =
        Vec::from_iter((1..).zip(payloads).map(|(index, it)| Entry::new(Position { term: 1, index }, it)));
    let end = Position { term: 1, index: entries.len() as u64 };
    for &voter in &shape.voters[1..] {
        rig.record_start(voter.node);
        let last = if has_recovered || voter != shape.voters[1] { Position::default() } else { end };
        let status = Status { last, whole: true, ..Status::of_members(shape.version, shape.voters.clone()) };
        rig.tell(voter, 1, [Body::Raft(RaftMessage::Status { nonce, status: status.into() })]);
    }
    let slice =
        Slice { after: Position::default(), entries: entries.into(), commit: 0, held: 0, oldest: true };
    for _ in 0..2 {
        rig.tell(shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice.clone()))]);
    }
    assert!(rig.copy().last.index + 1 >= end.index, "it refused another entry");
    rig.copy().last == end
}

#[test]
fn a_returning_copy_takes_an_old_opening_from_one_holder_only_before_any_entry_of_this_release() {
    let (old, new) = (Meaning::FIRST, countersign_kv::MEANING);
    assert!(takes_on_its_return(RulesVersion::V4, &[old, old], false));
    assert!(!takes_on_its_return(RulesVersion::V4, &[new, old], false));
    assert!(!takes_on_its_return(RulesVersion::V4, &[old, old], true));
    assert!(!takes_on_its_return(RulesVersion::V5, &[old, old], false));
}
