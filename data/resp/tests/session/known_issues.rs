//! Bugs that are still open. Each test states what should hold, and fails.

use countersign_resp::ANSWER_WITHIN_MS;
use countersign_types::keys::MAX_VALUE_BYTES;

use crate::world::World;

/// A request's time begins when it is read, and a full session reads nothing.
#[test]
#[should_panic(expected = "every command is answered within 4 s")]
fn known_issue_a_deep_pipeline_over_many_tags_is_answered_late_in_an_outage_or_overload() {
    const COUNT: usize = 10_000;
    let (mut world, mut sent, mut answered) = (World::new(), 0, 0);
    for now_ms in (0..=4_000).step_by(50) {
        while sent < COUNT && world.session.wanted_bytes() > 0 {
            world.send(&format!("SET k{sent} 1"));
            sent += 1;
        }
        world.wait_until(now_ms);
        world.take_commands();
        answered += world.take_first_words().len();
    }
    assert_eq!(answered, COUNT, "every command is answered within 4 s");
}

/// The routing gives each read 3.5 s, so a slow cluster fails the last of them.
#[test]
#[should_panic(expected = "at most 64 large values are asked for at once")]
fn known_issue_large_reads_after_small_ones_all_leave_together() {
    let mut world = World::new();
    world.call_elsewhere(&format!("SET k0 {}", "v".repeat(MAX_VALUE_BYTES)));
    let reads = |name: &str| (0..256).map(|at| format!("GET {name}{at}")).collect::<Vec<_>>().join(";");
    world.call(&reads("small"));
    world.send(&reads("k"));
    assert!(world.take_commands().len() <= 64, "at most 64 large values are asked for at once");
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
