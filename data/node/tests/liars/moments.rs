//! The leader opens a snapshot at another moment than its driver's.

use countersign_kv::snapshot::List;
use countersign_types::moment::Proof;
use countersign_types::snapshot::{CutReply, CutRequest, SnapshotId};
use countersign_types::wire::client::ClientMessage;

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
    list.listed(countersign_kv::Clock { now_ms: 0, once_ms: 0, slack_ms: 0 }).iter().any(|it| it.id == id)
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
