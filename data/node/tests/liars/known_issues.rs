//! What a lying leader can still do. Each test asserts the right behaviour, and is expected to fail there.

use countersign_kv::snapshot::List;
use countersign_types::command::{Command, Mark, Op};

use super::*;
use crate::forgeries::TICKET;

#[test]
#[should_panic(expected = "it ran a transaction whose watched key had changed")]
fn known_issue_a_leader_runs_no_transaction_whose_watch_has_failed() {
    let mut rig = Rig::with_data();
    let (watches, ops) = (
        vec![("k".into(), Mark { range: RANGE, index: 0 })],
        vec![Op::Set { key: "k".into(), value: "v".into() }],
    );
    let command = Command::Atomic { watches, ops };
    let run = rig.run(Job::Write(command.clone()), &Subject::write(TICKET, None, &command), None);
    let client = Some((TICKET, Reply::Aborted));
    rig.log(&Action::Run(Written { client, clock_ms: 0, effects: Vec::new() }, run));
    let has_run = rig.disk.contents(Space::Data)[&b"k"[..]] == b"v"[..];
    assert!(!has_run, "it ran a transaction whose watched key had changed");
}

#[test]
#[should_panic(expected = "it opened a snapshot whose moment it knew nothing of")]
fn known_issue_a_leader_does_not_choose_a_snapshots_moment() {
    let (mut rig, (authors, seal)) = (Rig::with_data(), Default::default());
    let run = Run {
        authors,
        meaning: countersign_kv::MEANING,
        once_ms: 0,
        job: Job::Open(Default::default()),
        seal,
    };
    rig.log(&Action::Run(Written { client: None, clock_ms: 0, effects: Vec::new() }, run));
    let list = List::load(&rig.shape.span, &mut rig.disk.store()).unwrap();
    assert!(!list.has_open(), "it opened a snapshot whose moment it knew nothing of");
}
