//! Bugs that are still open. Each test states what should hold, and fails.

use countersign_resp::ANSWER_WITHIN_MS;

use crate::world::World;

/// A request's time begins when it is read. A session that is full of requests that wait to start reads nothing.
#[test]
#[should_panic(expected = "every command is answered within 4 s")]
fn known_issue_a_deep_pipeline_behind_stuck_commands_is_answered_late() {
    const COUNT: usize = 10_000;
    let (mut world, mut sent) = (World::new(), 0);
    for now_ms in (0..=4_000).step_by(50) {
        world.wait_until(now_ms);
        while sent < COUNT && world.session.wanted_bytes() > 0 {
            world.send(&format!("WATCH k{sent}"));
            sent += 1;
        }
        world.take_commands();
    }
    assert_eq!(world.take_first_words().len(), COUNT, "every command is answered within 4 s");
}

/// Ranges are deleted in turn, with a sync for each.
#[test]
#[should_panic(expected = "one call deletes every range")]
fn known_issue_a_purge_of_many_ranges_needs_many_calls() {
    let mut world = World::new();
    world.call("AUTH purger secret");
    let reply = world.call_slowly("DELRANGE a z", ANSWER_WITHIN_MS / 3);
    assert_eq!(reply, "+OK", "one call deletes every range");
}
