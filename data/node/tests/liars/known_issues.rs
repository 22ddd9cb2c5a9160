//! What a lying leader can still do. Each test asserts the right behaviour, and is expected to fail there.

use countersign_kv::snapshot::List;

use super::*;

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
