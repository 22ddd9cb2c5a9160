//! A right that has ended gives nothing more, and no reply tells of keys beyond a user's rights.

use countersign_resp::User;
use countersign_types::Failure;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::access::logged;
use crate::listing::scanned;
use crate::world::{World, user};

fn only(prefixes: &[&str]) -> Vec<User> {
    vec![User { prefixes: prefixes.iter().map(|&it| it.into()).collect(), ..user("default") }]
}

#[test]
fn no_command_leaves_once_its_user_has_lost_the_right_to_it() {
    let in_parts = format!("{} EXISTS{}", crate::world::AT, " {a}k".repeat(6_000) + " {b}k");
    for queued in [
        "GET {a}k",
        "SET {a}k 1; GET {a}k",
        "MGET {a}k {b}k",
        "MSET {a}k 1 {b}k 1; SET {b}k 2",
        "MULTI; GET {a}k; EXEC",
        "RANGE {a}a {a}z",
        "AT 00000000000000000000000000000001 GET {a}k",
        "GET {a}k; RESET",
        "GET {a}k; AUTH reader secret",
        &in_parts,
    ] {
        for mut users in [Vec::new(), only(&["{b}"])] {
            let mut world = World::new();
            world.send("INCR {a}first");
            let first = world.take_only_command();
            world.send(queued);
            users.push(user("reader"));
            world.service.set_users(users);
            world.wait_until(0);
            world.complete(first);
            assert_eq!(world.take_commands(), [], "{queued:.40}");
            let replies = world.take_output();
            assert!(
                replies.starts_with(":1 ") && replies.contains("-TRYAGAINLATER"),
                "{queued:.40}: {replies}"
            );
            assert!(world.session.is_idle(), "{queued:.40}");
        }
    }
}

#[test]
fn a_listing_takes_no_further_step_once_its_user_is_removed() {
    for listing in ["RANGE a z", "SCAN 0", "DBSIZE"] {
        let mut world = World::new();
        world.send(listing);
        let first = world.take_only_command();
        world.service.set_users(Vec::new());
        world.wait_until(0);
        world.complete(first);
        assert_eq!(
            (world.take_commands(), world.take_first_words()),
            (vec![], vec!["-TRYAGAINLATER".into()])
        );
    }
}

#[test]
fn a_change_that_takes_no_right_away_fails_no_command() {
    let mut world = World::new();
    world.service.set_users(only(&["a"]));
    world.send("GET a; INCR a");
    world.service.set_users(only(&["b", "a"]));
    world.wait_until(0);
    world.script("GET a => $-1 :1 $1 1");
}

#[test]
fn exec_does_not_tell_of_a_watched_key_that_its_user_may_no_longer_read() {
    for elsewhere in ["SET a 1", "GET a"] {
        let mut world = World::new();
        world.script("WATCH a => +OK");
        world.call_elsewhere(elsewhere);
        world.service.set_users(only(&["b"]));
        world.script("MULTI; EXEC => +OK -EXECABORT...");
    }
}

#[test]
fn an_exec_that_a_lost_right_aborts_is_logged_and_uses_up_its_watches() {
    let mut world = World::new();
    world.call("WATCH a; MULTI; SET b 1");
    world.call_elsewhere("SET a 1");
    world.service.set_users(only(&["a"]));
    assert_eq!(logged(&mut world, "EXEC").last().unwrap(), "default Denied b");
    world
        .script("MULTI; INCR a; EXEC => +OK +QUEUED -EXECABORT...\nMULTI; INCR a; EXEC => +OK +QUEUED *1 :2");
}

#[test]
fn a_queued_write_is_free_of_a_rule_that_has_been_lifted() {
    let mut world = World::new();
    world.call("SET log 1; AUTH teller secret; MULTI; SET log 2");
    world.service.set_users(vec![user("teller")]);
    world.script("EXEC => *1 +OK");
}

/// The keys of each step of a whole scan by a user with these prefixes.
fn scan(keys: &[String], prefixes: &[&str], options: &str) -> Vec<Vec<String>> {
    let (mut world, mut cursor, mut steps) = (World::new(), "0".to_owned(), Vec::new());
    keys.iter().for_each(|key| world.script(&format!("SET {key} v => +OK")));
    world.service.set_users(only(prefixes));
    while steps.is_empty() || cursor != "0" {
        let (next, found) = scanned(&world.call(&format!("SCAN {cursor} {options}")));
        cursor = next;
        steps.push(found);
    }
    steps
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(500) })]

    #[test]
    fn a_scan_is_the_same_without_the_keys_that_its_user_may_not_read(
        mut keys in vec("(\\{[abc]{1,2}\\})?[opq]{1,3}", 0..40), pattern in "(\\{([abc](\\}[opq]?)?)?)?", count in 1..5,
    ) {
        let (prefixes, options) = (["{*}p", "{*}qq", "{b}o", "{c", "o"], format!("MATCH {pattern}* COUNT {count}"));
        let beside_others = scan(&keys, &prefixes, &options);
        keys.retain(|key| ["}p", "}qq", "{b}o", "{c"].iter().any(|part| key.contains(part)) || key.starts_with('o'));
        prop_assert_eq!(&beside_others, &scan(&keys, &prefixes, &options));
        keys.retain(|key| key.starts_with(&pattern));
        keys.sort();
        keys.dedup();
        prop_assert_eq!(beside_others.concat(), keys);
    }
}

#[test]
fn not_even_a_large_tag_shows_in_anothers_scan() {
    let keys = Vec::from_iter((0..22_000).map(|number| format!("{{a}}{}{number}", ["o", "q"][number % 2])));
    for pattern in ["{a*", "{a}o1*"] {
        assert_eq!(scan(&keys, &["{*}p"], &format!("MATCH {pattern} COUNT 10000")), [[""; 0]]);
    }
}

#[test]
fn a_listing_does_not_name_anothers_disputed_key() {
    for listing in ["SCAN 0", "DBSIZE"] {
        let mut world = World::new();
        world.service.set_users(only(&["{*}p"]));
        world.send(listing);
        let page = world.take_only_command();
        world.fail(page, Failure::Disputed("{a}secret".into()));
        let reply = world.take_output();
        assert!(reply.starts_with("-DISPUTED") && !reply.contains("secret"), "{reply}");
    }
}

#[test]
fn where_a_scan_ends_among_its_users_keys_does_not_count_the_others() {
    let mut world = World::new();
    (0..10_000).for_each(|number| drop(world.call(&format!("SET {{c}}p{number} v"))));
    world.service.set_users(only(&["{*}p"]));
    let lengths = Vec::from_iter((0..20).map(|_| scanned(&world.call("SCAN 0 COUNT 10000")).1.len()));
    assert!(lengths.iter().max().unwrap() - lengths.iter().min().unwrap() > 1_000, "{lengths:?}");
}

/// Where a count stops depends on the other keys before that, and a user can put its own keys anywhere.
#[test]
fn an_unfinished_count_among_others_keys_does_not_say_how_far_it_came() {
    for (listing, each_ms) in [("INFO keyspace", 300), ("DBSIZE", 2_000)] {
        let replies = ["{0}p", "{z}p"].map(|marker| {
            let mut world = World::new();
            world.script(&format!("SET {marker} v => +OK"));
            world.service.set_users(only(&["{*}p"]));
            world.call_slowly(listing, each_ms)
        });
        assert_eq!(replies[0], replies[1]);
    }
}

#[test]
#[should_panic(expected = "the scan shows")]
fn known_issue_a_scan_takes_as_many_calls_beside_thousands_of_others_tags() {
    let keys = Vec::from_iter((0..11_000).map(|number| format!("{{c{number}}}o")));
    assert_eq!(scan(&keys, &["{*}p"], "").len(), 1, "the scan shows that there are many");
}

#[test]
fn a_scan_passes_a_tag_that_is_too_long_for_its_users_prefix() {
    let tag = "n".repeat(4_091);
    let keys = Vec::from_iter((0..999).map(|at| format!("{{{tag}}}{at}")).chain(["{z}:record:1".into()]));
    assert_eq!(scan(&keys, &["{*}:record:"], "").concat(), ["{z}:record:1"]);
}
