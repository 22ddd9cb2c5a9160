//! Bugs that are still open. Each test states what should hold, and fails.

use countersign_resp::ANSWER_WITHIN_MS;

use crate::world::World;

/// Ranges are deleted in turn, with a sync for each.
#[test]
#[should_panic(expected = "one call deletes every range")]
fn known_issue_a_purge_of_many_ranges_needs_many_calls() {
    let mut world = World::new();
    world.call("AUTH purger secret");
    let reply = world.call_slowly("DELRANGE a z", ANSWER_WITHIN_MS / 3);
    assert_eq!(reply, "+OK", "one call deletes every range");
}
