//! An entry has one effect, however far ahead of its commit a copy works it out, and in a replay too.

use countersign_kv::{FIRST_MEANING, MEANING};

use super::forgeries::{TICKET, logged};
use super::*;

#[test]
fn an_earlier_releases_write_runs_but_takes_no_range_back_to_its_meaning() {
    let mut rig = Rig::new().opened();
    for (sum, stated, judged) in
        [(1, FIRST_MEANING, FIRST_MEANING), (2, MEANING, MEANING), (3, FIRST_MEANING, MEANING)]
    {
        let session = if stated == MEANING { TICKET.session } else { 7 };
        let mut write = logged(&rig, Ticket { session, number: sum as u64, floor: 0 }, sum);
        write.meaning = stated;
        // The range no longer knows whether a write in an earlier release's session has run.
        assert_eq!(rig.log(&Action::Sealed(write.into())), stated == judged);
        assert_eq!(rig.node.summary(RANGE).unwrap().meaning, judged);
    }
}
