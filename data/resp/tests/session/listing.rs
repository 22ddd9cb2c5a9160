//! `RANGE` and `SCAN` over several ranges.

use countersign_resp::{ANSWER_WITHIN_MS, Info};
use countersign_types::Failure;
use countersign_types::keys::MAX_VALUE_BYTES;

use crate::world::World;

fn world_with(keys: impl IntoIterator<Item = impl AsRef<str>>, value: &str) -> World {
    let mut world = World::new();
    for key in keys {
        world.script(&format!("SET {} {value} => +OK", key.as_ref()));
    }
    world.cluster.commands_run = 0;
    world
}

/// The cursor and the keys of a reply to `SCAN`.
pub fn scanned(reply: &str) -> (String, Vec<String>) {
    let mut words = reply.split(' ').filter(|word| !word.starts_with(['*', '$'])).map(String::from);
    (words.next().unwrap(), words.collect())
}

#[test]
fn range_crosses_ranges_in_either_direction() {
    world_with(["a", "c", "k4", "z"], "v").script(
        r#"RANGE a z => *6 $1 a $1 v $1 c $1 v $2 k4 $1 v
         RANGE a z LIMIT 2 => *4 $1 a $1 v $1 c $1 v
         RANGE a z REV LIMIT 2 => *4 $2 k4 $1 v $1 c $1 v
         RANGE "" "" LIMIT 1 REV => *2 $1 z $1 v
         RANGE z a => *0
         RANGE a z LIMIT 0 => *0
         RANGE a z LIMIT -1 => -ERR LIMIT must not be negative
         RANGE a z BYLEX => -ERR syntax error"#,
    );
}

#[test]
fn a_range_within_a_tag_is_one_command_and_is_never_cut_short_in_silence() {
    let mut world = world_with((1..=9).map(|n| format!("{{a}}{n}")), &"v".repeat(MAX_VALUE_BYTES));
    world.script("RANGE {a} {a~ LIMIT 7 => *14...\nRANGE {a}8 {a~ LIMIT 7 => *4...");
    assert_eq!(world.cluster.commands_run, 2);
    world.script("RANGE {a} {a~ => -ERR the reply would be too large...");
}

#[test]
fn a_scan_may_change_connection_at_every_step() {
    let keys: Vec<_> = (10..60).map(|n| format!("k{n}")).collect();
    let mut world = world_with(&keys, "v");
    let (mut cursor, mut found) = scanned(&world.call("SCAN 0 COUNT 7"));
    while cursor != "0" {
        assert!(cursor.parse::<u64>().unwrap() < 1 << 53);
        let request = format!("SCAN {cursor} COUNT 7");
        let (next, more) = scanned(&world.call_elsewhere(&request));
        assert_eq!(scanned(&world.call(&request)).1, more, "a resent step gives the same keys");
        found.extend(more);
        cursor = next;
    }
    assert_eq!(found, keys);
}

#[test]
fn a_literal_prefix_is_sought_directly() {
    let mut world = world_with((10..60).map(|n| format!("k{n}")), "v");
    world.script("SCAN 0 MATCH k5[12] COUNT 11 => *2 $1 0 *2 $3 k51 $3 k52");
    assert_eq!(world.cluster.commands_run, 1);
}

#[test]
fn another_routers_cursor_is_refused() {
    let (cursor, _) = scanned(&world_with(["a", "b"], "v").call("SCAN 0 COUNT 1"));
    World::unauthenticated(2).script(&format!(
        "AUTH secret; SET a v; SET b v; SCAN 0 COUNT 1 => +OK +OK +OK *2...
         SCAN {cursor} => -ERR invalid cursor..."
    ));
}

#[test]
fn dbsize_counts_the_keys_that_its_user_sees_after_earlier_writes() {
    world_with(["a", "k31", "z", "{a}1"], "v").script(
        "ONCE id SET b v; DEL z; DBSIZE => +OK :1 :4
         AUTH tenant secret; DBSIZE => +OK :2",
    );
}

#[test]
fn dbsize_is_exact_or_an_error_whatever_the_estimate() {
    let mut world = world_with(["a"], "v");
    for keys in [Some(70), Some(9_000_000_000), Some(0), None] {
        world.service.info = Info { keys, ..Info::default() }.into();
        world.script("DBSIZE => :1");
        let reply = world.call_slowly("DBSIZE", 1_000);
        assert!(reply.starts_with("-ERR") && reply.ends_with("estimated_keys in INFO"), "{reply}");
        assert!(!world.call("INFO").contains("db0"));
    }
}

#[test]
fn a_range_that_runs_out_of_time_can_be_followed_to_its_end() {
    for (reverse, expected) in [("", ["b1", "{b}1"]), ("REV", ["{b}1", "b1"])] {
        let mut world = world_with(["b1", "{b}1"], "v");
        let (mut from, mut limit, mut found, mut errors) = (String::new(), 9, Vec::new(), 0);
        loop {
            let bounds = if reverse.is_empty() { format!("{from} \"\"") } else { format!("\"\" {from}") };
            let bounds = if from.is_empty() { "\"\" \"\"" } else { &bounds };
            let reply = world.call_slowly(&format!("RANGE {bounds} LIMIT {limit} {reverse}"), 1_500);
            if let Some((cause, place)) = reply.split_once("; go on from ") {
                assert!(cause.starts_with("-PARTIAL RANGE ran out of time") && errors < 9, "{reply}");
                limit = cause.split_once("LIMIT ").map_or(limit, |(_, limit)| limit.parse().unwrap());
                (from, errors) = (place.trim_matches('"').replace("\\x00", "\0"), errors + 1);
                continue;
            }
            let keys: Vec<_> = reply.split(' ').skip(2).step_by(4).map(String::from).collect();
            found.extend(keys.clone());
            if keys.len() < limit {
                break;
            }
            (from, limit) = (keys[limit - 1].clone() + if reverse.is_empty() { "\0" } else { "" }, 9);
        }
        assert!(errors >= 2);
        assert_eq!(found, expected);
    }
}

#[test]
fn every_long_command_names_the_true_cause() {
    let mut world = world_with(["a", "z"], "v");
    let (cursor, keys) = scanned(&world.call_slowly("SCAN 0", 1_000));
    assert_eq!(keys, ["a"]);
    world.script(&format!("SCAN {cursor} => *2 $1 0 *1 $1 z"));
    world.call("SNAPSHOT CREATE");
    for command in ["MGET", "EXISTS"] {
        let reply = world
            .call_slowly(&format!("{} {command} 1 {}", crate::world::AT, crate::world::most_tags()), 1_000);
        assert!(reply.starts_with("-TRYAGAINLATER") && reply.ends_with("name fewer at once"), "{reply}");
    }
    let replies = world.call_slowly("RANGE a ~; GET a", 1_000);
    assert!(
        replies.contains("-TRYAGAINLATER it ran out of time behind this connection's earlier"),
        "{replies}"
    );

    // Here one range takes the time, so a repeat may do better.
    world.send("RANGE a ~");
    let first = world.take_only_command();
    world.complete(first);
    world.take_only_command();
    world.wait_until(world.now_ms + ANSWER_WITHIN_MS);
    assert_eq!(world.take_output(), "-TRYAGAINLATER the read got no answer in time");
}

/// `redis_exporter` shows a missing number as zero.
#[test]
fn info_gives_the_estimate_when_it_cannot_count_but_no_less_than_it_has_counted() {
    let mut world = world_with(["a"], "v");
    for (keys, shown) in [(Some(70), 70), (Some(9_000_000_000), 9_000_000_000_u64), (Some(0), 1), (None, 1)] {
        world.service.info = Info { keys, ..Info::default() }.into();
        let reply = world.call_slowly("INFO keyspace", 200);
        assert!(reply.ends_with(&format!("db0:keys={shown},expires=0,avg_ttl=0")), "{reply}");
    }
}

#[test]
fn info_counts_keys_only_when_asked_to_and_never_passes_off_an_unknown_number_as_zero() {
    let mut world = world_with(["a", "z"], "v");
    world.service.info = Info { keys: Some(0), ..Info::default() }.into();
    assert!(world.call("INFO").ends_with("# Keyspace"));
    assert_eq!(world.cluster.commands_run, 0);
    assert!(world.call("INFO all").ends_with("db0:keys=2,expires=0,avg_ttl=0"));

    world.send("INFO keyspace");
    let page = world.take_only_command();
    world.fail(page, Failure::Unavailable);
    world.send("INFO keyspace");
    world.wait_until(1_000);
    assert_eq!(world.take_output(), "$12 # Keyspace  $12 # Keyspace");
}
