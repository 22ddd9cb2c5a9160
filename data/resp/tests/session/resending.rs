//! Sending the failed writes again, in order, gives what the pipeline would have given. Meanwhile all else goes on.

use countersign_types::Failure;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::world::World;

/// Runs the commands as a range does that has no room.
fn run_without_room(world: &mut World, failure: &Failure) {
    while let Some(command) = world.poll_command() {
        match countersign_kv::only_deletes(&command.1) {
            true => world.complete(command),
            false => world.fail(command, failure.clone()),
        }
    }
}

/// The first write fails before the `later` requests come, or while they wait behind it.
fn behind_a_failure(failure: Failure, later: &str, is_queued: bool) -> (World, String) {
    let mut world = World::new();
    world.script("AUTH purger secret; MSET {a}1 old {a}8 old {a}9 old => +OK +OK");
    // Only the keys of a large one are kept.
    world.send(&format!("MSET {{a}}1 older {{a}}2 {}", "v".repeat(if is_queued { 1 } else { 10_000 })));
    let first = world.take_only_command();
    if is_queued {
        world.send(later);
    }
    world.fail(first, failure);
    if !is_queued {
        world.send(later);
    }
    world.run_commands();
    let replies = world.take_first_words()[1..].join(" ");
    (world, replies)
}

#[test]
fn no_write_overtakes_one_that_found_no_room_or_a_dispute() {
    let failures = [
        (Failure::DiskFull, "-DISKFULL"),
        (Failure::TagFull, "-TAGFULL"),
        (Failure::Disputed("the key".into()), "-TRYAGAINLATER"),
    ];
    for ((failure, word), is_queued) in failures.iter().flat_map(|it| [(it, false), (it, true)]) {
        for (later, expected) in [
            ("SET {a}1 newer", *word),
            ("INCR {a}3", word),
            ("DEL {a}1", word),
            ("ONCE id DEL {a}9", word),
            ("DEL b {a}1", "-TRYAGAINLATER"),
            ("DELRANGE {a}1 {a}2", "-TRYAGAINLATER"),
            ("INCR b", ":1"),
        ] {
            let (mut world, replies) = behind_a_failure(failure.clone(), later, is_queued);
            assert_eq!(replies, expected, "{later}");
            world.script("MGET {a}1 {a}3 {a}9 => *3 $3 old $-1 $3 old");
            assert!(!world.call(later).contains('-'), "{later} fails when it is sent again");
        }
    }
}

#[test]
fn reads_and_deletes_of_other_keys_pass_writes_that_found_no_room() {
    for is_queued in [false, true] {
        let later =
            "SET {a}3 x; DEL {a}3 {a}4; DEL {a}4; DEL {a}9; EXISTS {a}1; DEL b {a}8; DELRANGE {a}5 {a}z";
        let (_, replies) = behind_a_failure(Failure::TagFull, later, is_queued);
        assert_eq!(replies, "-TAGFULL -TAGFULL -TAGFULL :1 :1 :1 +OK");
    }
}

/// Sends one request after another to a full tag. Each reply leaves when the next request has begun to arrive.
fn stream(world: &mut World, requests: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut replies = Vec::new();
    for request in requests {
        world.send_bytes(&request.as_bytes()[..1]);
        replies.extend(world.take_first_words());
        world.send_bytes(format!("{}\r\n", &request[1..]).as_bytes());
        run_without_room(world, &Failure::TagFull);
    }
    replies.extend(world.take_first_words());
    replies
}

/// The larger count is past the memory for whole keys.
#[test]
fn a_refused_key_stays_barred_as_long_as_its_tag_and_other_deletes_still_pass() {
    for count in [3, 5_000] {
        for (delete, refusal) in [
            ("DEL {a}hold", "-TAGFULL"),
            ("DEL b {a}hold", "-TRYAGAINLATER"),
            ("DELRANGE {a}h {a}i", "-TRYAGAINLATER"),
        ] {
            let mut world = World::new();
            world.script("AUTH purger secret; MSET {a}old1 1 {a}old2 1 {a}old3 1 => +OK +OK");
            let mut requests = vec!["SET {a}hold 1".to_string()];
            for cure in ["DEL {a}old1", "DEL b {a}old2", "DELRANGE {a}old {a}ole", delete] {
                requests.extend((0..count).map(|at| format!("SET {{a}}new{at:04}{} 1", "k".repeat(1_000))));
                requests.push(format!("INCR {{a}}count\r\n{cure}"));
            }
            let replies = stream(&mut world, requests);
            assert_eq!(replies.last().unwrap(), refusal, "{delete} behind {count}");
            let passed: Vec<_> = replies.iter().filter(|it| !it.starts_with('-')).collect();
            assert_eq!(passed, [":1", ":1", "+OK"], "{delete} behind {count}");
            assert!(!world.call(delete).starts_with('-'), "{delete} fails after a pause");
        }
    }
}

#[test]
fn the_keys_of_refused_writes_take_bounded_memory() {
    let mut world = World::new();
    for at in 0..5_000 {
        world.send(&format!("SET {{a}}{at:04000} 1"));
        run_without_room(&mut world, &Failure::DiskFull);
    }
    assert!(world.session.buffered_bytes() < 6 << 20);
    assert!(world.call(&format!("DEL {{a}}{:04000}", 4_999)).ends_with("nothing was written"));
    world.script("DEL {a}0 => :0");
}

#[test]
fn a_write_that_is_barred_past_that_bound_is_not_overtaken_while_its_reply_waits() {
    let mut world = World::new();
    world.send(&(0..1_100).map(|at| format!("SET {{a}}{at:04000} 1")).collect::<Vec<_>>().join(";"));
    world.send("GET slow; SET {a}hold 1");
    let mut slow = None;
    while let Some(command) = world.poll_command() {
        match command.1.writes() {
            true => world.fail(command, Failure::TagFull),
            false => slow = Some(command),
        }
    }
    assert_eq!(world.take_first_words().len(), 1_100);
    world.send("DEL {a}hold");
    world.complete(slow.unwrap());
    world.run_commands();
    assert_eq!(world.take_first_words(), ["$-1", "-TAGFULL", "-TAGFULL"]);
}

#[test]
fn a_full_tag_stops_no_other_on_a_connection_that_never_pauses() {
    let mut world = World::new();
    world.send("INCR {a}1");
    let mut in_flight = world.take_commands();
    world.send("INCR other; INCR {a}1");
    world.fail(in_flight.remove(0), Failure::TagFull);
    for step in 1..=30 {
        world.service.now_ms = 100 * step;
        world.wait_until(100 * step);
        world.send(&format!("INCR other{step}; INCR {{a}}1; DEL {{a}}old{step}"));
        let earlier = std::mem::replace(&mut in_flight, world.take_commands());
        earlier.into_iter().for_each(|command| world.complete(command));
        assert!(!world.take_output().contains("TRYAGAINLATER"));
    }
}

#[test]
fn a_delete_across_tags_holds_up_only_writes_to_its_own() {
    for (requests, most_trips) in
        [("DEL aN bN; SET aN 1; SET bN 1; GET cN", 4), ("DEL {a}N {b}N", 1), ("DEL {a}N bN", 1)]
    {
        let mut world = World::new();
        world.send(&(0..100).map(|at| requests.replace('N', &at.to_string())).collect::<Vec<_>>().join(";"));
        let mut trips = 0;
        while let commands @ [_, ..] = &world.take_commands()[..] {
            trips += 1;
            commands.iter().for_each(|command| world.complete(command.clone()));
        }
        assert!(trips <= most_trips, "{requests} took {trips} round trips");
        assert!(!world.take_first_words().iter().any(|word| word.starts_with('-')));
    }
}

#[test]
fn a_delete_that_has_run_fails_with_an_earlier_one_whose_tag_it_shares_and_so_do_writes_behind_it() {
    let mut world = World::new();
    world.call("MSET {index}1 1 {index}2 1");
    world.send("DEL {index}1 lost; DEL {index}2 b; DEL b c; SET c 1; SET d 1");
    let mut lost = None;
    while let Some(command) = world.poll_command() {
        match format!("{:?}", command.1).contains("lost") {
            true => lost = Some(command),
            false => world.complete(command),
        }
    }
    world.fail(lost.unwrap(), Failure::Unavailable);
    world.run_commands();
    assert_eq!(world.take_first_words(), ["-UNKNOWN", "-UNKNOWN", "-TRYAGAINLATER", "-TRYAGAINLATER", "+OK"]);
}

fn write() -> impl Strategy<Value = String> {
    let forms =
        ["SET K N", "INCRBY K N", "DEL K", "DEL K L", "DEL K L", "MSET {a}1 N {a}2 N", "DELRANGE K {c}"];
    let key = || select(&["a", "c", "{a}1", "{a}2", "{b}1", "{b}2"][..]);
    (select(forms.to_vec()), key(), key(), 1..99u8).prop_map(|(form, key, other, number)| {
        form.replace(" K", &format!(" {key}"))
            .replace(" L", &format!(" {other}"))
            .replace(" N", &format!(" {number}"))
    })
}

fn failure() -> impl Strategy<Value = Option<Failure>> {
    let disputed = Failure::Disputed("the key".into());
    let failures =
        vec![Failure::DiskFull, Failure::TagFull, Failure::TagFull, disputed, Failure::Unavailable];
    prop::option::weighted(0.2, select(failures))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    /// Each step sends a write, and may end any one of the commands in flight, well or badly.
    #[test]
    fn resending_the_failed_writes_leaves_the_data_as_if_none_had_failed(
        steps in vec((write(), prop::option::of(any::<Index>()), failure()), 1..20),
    ) {
        let [mut patient, mut world] = [(); 2].map(|()| World::new());
        for it in [&mut patient, &mut world] {
            it.call("AUTH purger secret; MSET {a}1 7 {a}2 7; SET a 7; SET {b}1 7");
        }
        let mut in_flight = Vec::new();
        for (write, choice, failure) in &steps {
            patient.call(write);
            world.send(write);
            in_flight.extend(world.take_commands());
            if let Some(choice) = choice.filter(|_| !in_flight.is_empty()) {
                let command = in_flight.remove(choice.index(in_flight.len()));
                match failure {
                    Some(failure) => world.fail(command, failure.clone()),
                    None => world.complete(command),
                }
            }
        }
        while let Some(newest) = world.poll_command().or_else(|| in_flight.pop()) {
            world.complete(newest);
        }
        let replies = world.take_first_words();
        prop_assert_eq!(replies.len(), steps.len());
        for ((write, ..), _) in steps.iter().zip(replies).filter(|(_, reply)| reply.starts_with('-')) {
            prop_assert!(!world.call(write).starts_with('-'));
        }
        let all = "MGET a c {a}1 {a}2 {b}1 {b}2";
        prop_assert_eq!(world.call(all), patient.call(all));
    }
}

#[test]
fn a_watched_transaction_behind_one_that_found_no_room_fails_likewise_and_bars_its_keys() {
    let mut world = World::new();
    world.script("WATCH {a}1; MULTI; SET {a}1 x => +OK +OK +QUEUED");
    world.send("EXEC; WATCH {a}2; MULTI; SET {a}2 x; EXEC; DEL {a}2");
    run_without_room(&mut world, &Failure::TagFull);
    assert_eq!(world.take_first_words().join(" "), "-TAGFULL +OK +OK +QUEUED -TAGFULL -TAGFULL");
}

#[test]
fn so_does_one_that_only_deletes_a_refused_key() {
    let mut world = World::new();
    world.script("WATCH {a}1; MULTI; SET {a}1 x => +OK +OK +QUEUED");
    world.send("EXEC; WATCH {a}2; MULTI; DEL {a}1; EXEC; DEL {a}2");
    run_without_room(&mut world, &Failure::TagFull);
    assert_eq!(world.take_first_words().join(" "), "-TAGFULL +OK +OK +QUEUED -TAGFULL -TAGFULL");
}
