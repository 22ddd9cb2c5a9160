//! Sending the failed writes again, in order, gives what the pipeline would have given. Meanwhile all else goes on.

use countersign_types::Failure;
use countersign_types::keys::group;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::world::{World, most_tags};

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
    // The command of a large one is not kept.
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
            ("DEL {a}9", word),
            ("ONCE id DEL {a}9", word),
            ("DEL b {a}1", word),
            (&format!("DEL {{a}}1{}", most_tags().replace(" t0", "")), word),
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
fn reads_pass_writes_that_found_no_room_and_deletes_run_once_they_are_sent_alone() {
    for is_queued in [false, true] {
        let later = "SET {a}3 x; EXISTS {a}1; DEL {a}9; EXISTS {a}9";
        let (mut world, replies) = behind_a_failure(Failure::TagFull, later, is_queued);
        assert_eq!(replies, "-TAGFULL :1 -TAGFULL :1");
        world.send("DEL {a}9; DEL b {a}8; DELRANGE {a} {a}z");
        run_without_room(&mut world, &Failure::TagFull);
        assert_eq!(world.take_first_words(), [":1", ":1", "+OK"]);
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

#[test]
fn a_delete_stays_behind_a_refused_write_however_many_come_between_them() {
    for (delete, refusal) in
        [("DEL {a}hold", "-TAGFULL"), ("DEL b {a}hold", "-TAGFULL"), ("DELRANGE {a}h {a}i", "-TRYAGAINLATER")]
    {
        let mut world = World::new();
        world.script("AUTH purger secret => +OK");
        let between = (0..5_000).map(|at| format!("SET {{a}}new{at:04000} 1"));
        let requests = ["SET {a}hold 1".into()].into_iter().chain(between).chain([delete.into()]);
        assert_eq!(stream(&mut world, requests).last().unwrap(), refusal, "{delete}");
        assert!(world.session.buffered_bytes() < 1 << 16);
        assert!(!world.call(delete).starts_with('-'), "{delete} fails after a pause");
    }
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
fn a_delete_fails_with_an_earlier_one_whose_tag_it_shares_and_so_do_writes_behind_it() {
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
    assert_eq!(world.take_first_words(), [&["-TRYAGAINLATER"; 4][..], &["+OK"]].concat());
    world.script("EXISTS {index}1 {index}2 => :2");
}

fn write() -> impl Strategy<Value = String> {
    let forms = [
        "SET K N",
        "INCRBY K N",
        "DEL K",
        "DEL K L",
        "ADJUST {a}1 N SET {b}1 N",
        "ADJUST c N SET {b}2 N",
        "MSET K N L N",
        "MSET {a}1 N {a}2 N",
        "DELRANGE K {c}",
    ];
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

    /// The same, while replies leave at any time. The manual's rule is checked for each pair of writes.
    #[test]
    fn a_write_fails_with_any_earlier_one_on_its_tags_whose_error_had_not_left(
        steps in vec((write(), vec((any::<Index>(), failure()), 0..3), any::<bool>()), 1..20),
    ) {
        let mut world = World::new();
        world.call("AUTH purger secret");
        let (mut in_flight, mut replies, mut heard) = (Vec::new(), Vec::new(), Vec::new());
        for (write, results, reads) in &steps {
            heard.push(replies.len());
            world.send(write);
            for (choice, failure) in results {
                in_flight.extend(world.take_commands());
                if !in_flight.is_empty() {
                    let (ticket, command) = in_flight.remove(choice.index(in_flight.len()));
                    let result = failure.clone().map_or_else(|| Ok(world.cluster.run(&command)), Err);
                    world.answer(ticket, result);
                }
            }
            if *reads {
                replies.extend(world.take_first_words());
            }
        }
        while let Some(newest) = world.poll_command().or_else(|| in_flight.pop()) {
            world.complete(newest);
        }
        replies.extend(world.take_first_words());
        let shares_tag = |one: &str, other: &str| {
            let tags = |write: &str| write.split(' ').map(|word| group(word.as_bytes()).to_vec()).collect::<Vec<_>>();
            let is_key = |tag: &Vec<u8>| tag[0] == b'{' || tag[0].is_ascii_lowercase();
            [one, other].iter().any(|write| write.starts_with("DELRANGE"))
                || tags(one).iter().any(|tag| is_key(tag) && tags(other).contains(tag))
        };
        for later in (0..steps.len()).filter(|&later| !replies[later].starts_with('-')) {
            for earlier in (heard[later]..later).filter(|&earlier| replies[earlier].starts_with('-')) {
                prop_assert!(!shares_tag(&steps[earlier].0, &steps[later].0), "{later} passed {earlier}");
            }
        }
    }
}

#[test]
fn a_watched_transaction_that_found_no_room_stops_later_writes_like_any_other() {
    for second in ["SET {a}2 x", "DEL {a}1"] {
        let mut world = World::new();
        world.script("WATCH {a}1; MULTI; SET {a}1 x => +OK +OK +QUEUED");
        world.send(&format!("EXEC; WATCH {{a}}2; MULTI; {second}; EXEC; DEL {{a}}2"));
        run_without_room(&mut world, &Failure::TagFull);
        assert_eq!(world.take_first_words().join(" "), "-EXECABORT +OK +OK +QUEUED -EXECABORT -TAGFULL");
    }
}
