//! An entry has one effect, however far ahead of its commit a copy works it out, and in a replay too.

use countersign_kv::{FIRST_MEANING, MEANING};

use super::forgeries::{TICKET, logged};
use super::*;

#[test]
fn an_earlier_releases_write_runs_but_takes_no_range_back_to_its_meaning() {
    let mut rig = Rig::new();
    rig.recover();
    let opening = vec![Entry::new(Position { term: 1, index: 1 }, Default::default())].into();
    let slice = Slice { after: Position::default(), entries: opening, commit: 1, held: 0, oldest: true };
    rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
    for (sum, stated, judged) in
        [(1, FIRST_MEANING, FIRST_MEANING), (2, MEANING, MEANING), (3, FIRST_MEANING, MEANING)]
    {
        let mut write = logged(&rig, Ticket { number: sum as u64, ..TICKET }, sum);
        write.meaning = stated;
        assert!(rig.log(&Action::Sealed(write.into())));
        assert_eq!(rig.node.summary(RANGE).unwrap().meaning, judged);
    }
}
