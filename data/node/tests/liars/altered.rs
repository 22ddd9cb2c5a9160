//! The leader is honest, and what it sends is wrong.

use super::*;

fn append(rig: &mut Rig, (term, commit): (Term, u64), entries: Vec<Entry>) -> Vec<Body> {
    let slice = Slice { after: rig.copy().applied, entries: entries.into(), commit, held: 0, oldest: true };
    bodies(rig.tell(rig.shape.voters[1], term, [Body::Raft(RaftMessage::Append(slice))]))
}

#[test]
fn an_entry_whose_term_is_altered_does_not_pass_for_an_older_one() {
    // An earlier release's entries have no hash that would tell the two apart.
    for rules in [RulesVersion::V4, RulesVersion::V5] {
        let mut rig = Rig::founded_under(rules);
        rig.is_seconded = false;
        append(&mut rig, (1, 1), vec![Entry::new(Position { term: 1, index: 2 }, Default::default())]);
        let sound = Entry::new(Position { term: 3, index: 2 }, Default::default());
        // The first time, it must be released from its promise of the older entry.
        for _ in 0..2 {
            append(&mut rig, (3, 2), vec![Entry { term: 1, ..sound.clone() }]);
            assert_eq!(rig.copy().applied.index, 1);
        }
        (0..2).for_each(|_| drop(append(&mut rig, (3, 2), vec![sound.clone()])));
        assert_eq!(rig.copy().applied, Position { term: 3, index: 2 });
    }
}

#[test]
fn neither_an_altered_term_nor_a_followers_stale_tail_overrules_what_is_committed() {
    let mut rig = Rig::with_data();
    let (leader, first) = (rig.shape.voters[1], Position { term: 1, index: 1 });
    let slice = |after, entries: Vec<Entry>, commit| Slice {
        after,
        entries: entries.into(),
        commit,
        held: 0,
        oldest: true,
    };
    let altered = vec![Entry { term: 3, ..Entry::new(first, Default::default()) }];
    rig.tell(leader, 3, [Body::Raft(RaftMessage::Append(slice(Position::default(), altered, 1)))]);
    assert!(rig.copy().applied == first && !rig.copy().is_pulling);

    let gap = slice(Position { term: 3, index: 9 }, Vec::new(), 9);
    let mut sent = rig.tell(leader, 3, [Body::Raft(RaftMessage::Append(gap))]);
    sent.extend(tick(&mut rig));
    let nonce = |body| if let Body::AskMissed { nonce, .. } = body { Some(nonce) } else { None };
    let nonce = bodies(sent).into_iter().find_map(nonce).expect("it asks for what it has missed");
    let stale = slice(Position { term: 2, index: 1 }, Vec::new(), 0).into();
    let sent = bodies(
        [rig.tell(leader, 3, [Body::Missed { nonce, slice: stale, hash: None }]), tick(&mut rig)].concat(),
    );
    assert!(rig.copy().applied == first && !sent.iter().any(|body| matches!(body, Body::Image(_))));
}
