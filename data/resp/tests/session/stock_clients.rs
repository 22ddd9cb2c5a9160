//! No reply leads a stock client to repeat a write that has succeeded, or to cache what may change.

use countersign_resp::{ANSWER_WITHIN_MS, Admission, Info, User};
use countersign_types::command::Command;
use countersign_types::{Failure, Hash};

use crate::world::{World, user};

/// The errors on which some client sends its whole pipeline again.
const RESENT_ON: [&str; 10] = [
    "TRYAGAIN ",
    "LOADING",
    "READONLY ",
    "CLUSTERDOWN ",
    "MASTERDOWN ",
    "NOREPLICAS ",
    "NOAUTH ",
    "WRONGPASS ",
    "ERR max number of clients",
    "ERR invalid password",
];

#[track_caller]
fn assert_none_is_resent(world: &mut World) {
    let replies = world.take_output();
    assert!(replies.contains('-'), "{replies}");
    assert!(!RESENT_ON.iter().any(|start| replies.contains(&format!("-{start}"))), "{replies}");
}

#[test]
fn no_failure_has_a_word_on_which_a_client_resends_its_pipeline() {
    let failures = [
        Failure::Unavailable,
        Failure::Unproved,
        Failure::Overloaded,
        Failure::Unknown,
        Failure::DiskFull,
        Failure::TagFull,
        Failure::Disputed("a".into()),
        Failure::Restoring,
        Failure::Fenced,
    ];
    for first in ["GET a", "SET a 1", "DEL a b", "WATCH a", "DELRANGE a b", "SCAN 0", "SNAPSHOT CREATE"] {
        for failure in failures.iter().map(Some).chain([None]) {
            let mut world = World::new();
            world.send(&format!("AUTH purger secret; {first}; GET a; INCR a"));
            for command in world.take_commands() {
                failure.into_iter().for_each(|failure| world.fail(command.clone(), failure.clone()));
            }
            world.wait_until(ANSWER_WITHIN_MS);
            assert_none_is_resent(&mut world);
            world.admission = Admission::Refuse;
            world.send(first);
            assert_none_is_resent(&mut world);
        }
    }
}

#[test]
fn a_snapshot_gets_no_extra_time_behind_a_write_that_would_be_resent() {
    for (requests, is_answered) in [("INCR a; SNAPSHOT CREATE", true), ("SNAPSHOT CREATE", false)] {
        let mut world = World::new();
        world.service.info = Info { snapshot_extra_ms: 10_000, ..Info::default() }.into();
        world.script("CLIENT SETINFO LIB-NAME redis-py => +OK");
        world.send(requests);
        while let Some(write) =
            world.poll_command().filter(|(_, command)| !matches!(command, Command::Snapshots(_)))
        {
            world.complete(write);
        }
        world.wait_until(ANSWER_WITHIN_MS);
        assert_eq!(world.take_output().contains("-TRYAGAINLATER"), is_answered, "{requests}");
    }
}

#[test]
fn a_pipeline_whose_replies_fill_the_session_is_read_to_its_end_before_its_client_times_out() {
    const COUNT: usize = 100_000;
    let mut world = World::new();
    world.call(&format!("CLIENT SETINFO LIB-NAME redis-py; SET a {}", "v".repeat(100_000)));
    let mut sent = 0;
    for now_ms in (0..2_000).step_by(100) {
        world.service.now_ms = now_ms;
        world.wait_until(now_ms);
        while sent < COUNT && world.session.wanted_bytes() > 0 {
            world.send_bytes(&b"GET a\r\nINCR b\r\n".repeat(100));
            world.run_commands();
            sent += 100;
        }
    }
    assert!(sent == COUNT && world.unread.is_empty() && world.session.buffered_bytes() < 81 << 20);
    world.wait_until(ANSWER_WITHIN_MS);
    let made = world.take_first_words().iter().filter(|word| word.starts_with(':')).count();
    world.script(&format!("INCR b => :{}", made + 1));
}

#[test]
fn large_replies_behind_a_stuck_read_do_not_leave_a_client_in_silence() {
    let mut world = World::new();
    world.call(&format!("CLIENT SETINFO LIB-NAME redis-py; SET large {}", "v".repeat(100_000)));
    world.send("INCR a; GET down; GET large");
    let [write, _, large] = world.take_commands().try_into().unwrap();
    world.complete(write);
    assert_eq!(world.take_output(), ":1");
    world.wait_until(3_000);
    world.complete(large);
    [3_100, ANSWER_WITHIN_MS].into_iter().for_each(|now_ms| world.wait_until(now_ms));
    assert!(world.take_output().starts_with("-TRYAGAINLATER"));
}

#[test]
fn go_redis_is_answered_before_it_resends_though_it_gives_no_name() {
    for (login, is_early) in [
        ("auth secret", true),
        ("hello 3 auth default secret", true),
        ("auth secret; client SETINFO LIB-NAME ioredis", false),
        ("AUTH secret", false),
    ] {
        let mut world = World::unauthenticated(1);
        world.call(login);
        world.send("GET down");
        world.wait_until(2_600);
        assert_eq!(world.take_output().starts_with("-TRYAGAINLATER"), is_early, "{login}");
    }
}

#[test]
fn a_router_whose_ticks_are_late_gives_up_earlier() {
    let mut world = World::new();
    world.send("GET down");
    world.service.lag_ms = 400;
    world.wait_until(3_500);
    assert!(world.take_output().starts_with("-TRYAGAINLATER"), "the next tick would come at 4 s");
}

/// `countersign user` changes rights by adding the user again, with a new salt.
fn added_again(prefixes: &[&str]) -> Vec<User> {
    let prefixes = prefixes.iter().map(|&prefix| prefix.into()).collect();
    vec![User { prefixes, ..User::new("default", b"secret", Hash::of("salt", &1)) }]
}

#[test]
fn a_change_of_rights_keeps_the_login_and_holds_at_once() {
    let mut world = World::new();
    world.service.set_users(added_again(&["a"]));
    world.script("SET a 1; SET b 1 => +OK -NOPERM...");
    world.service.set_users(added_again(&["a", "b"]));
    world.script("SET b 1 => +OK");
}

#[test]
fn an_open_transaction_is_held_to_the_new_rights() {
    let write_once = vec![User { write_once: vec!["a".into()], ..user("default") }];
    for (users, reply, value) in [
        (added_again(&["a"]), "*1 +OK", "new"),
        (added_again(&["b"]), "-EXECABORT...", "old"),
        (vec![User { read_only: true, ..user("default") }], "-EXECABORT...", "old"),
        (write_once, "-EXECABORT...", "old"),
    ] {
        let mut world = World::new();
        world.script("SET a old; MULTI; SET a new => +OK +OK +QUEUED");
        world.service.set_users(users);
        world.script(&format!("EXEC => {reply}"));
        world.service.set_users(added_again(&[]));
        world.script(&format!("GET a => $3 {value}"));
    }
}

#[test]
fn a_login_that_ends_gets_plain_noauth_only_once_its_client_has_paused() {
    for (request, pause_ms) in [("INCR a", countersign_resp::HUNG_CLIENT_MS), ("GET a", 1_000)] {
        let mut world = World::new();
        world.send(request);
        world.service.set_users(vec![user("other")]);
        let last_ms = 4_500 + pause_ms - 1;
        for now_ms in (0..5_000).step_by(500).chain([last_ms]) {
            world.service.now_ms = now_ms;
            world.wait_until(now_ms);
            world.send(request);
            world.run_commands();
            assert_none_is_resent(&mut world);
        }
        world.wait_until(last_ms + pause_ms);
        world.script(&format!("{request} => -NOAUTH Authentication required."));
    }
}

#[test]
fn tracking_is_accepted_only_as_far_as_it_promises_nothing() {
    World::new().script(
        "CLIENT TRACKING ON OPTIN; client tracking off; SET a 1 => +OK +OK +OK
         CLIENT TRACKING ON => -ERR no invalidations...
         CLIENT TRACKING ON OPTOUT => -ERR no invalidations...
         CLIENT TRACKING ON OPTIN BCAST => -ERR no invalidations...
         CLIENT CACHING YES => -ERR client-side caching...
         GET a => -ERR client-side caching...
         GET a => $1 1
         CLIENT CACHING YES => -ERR...
         MULTI; GET a; EXEC => +OK +QUEUED -EXECABORT...
         MULTI; GET a; EXEC => +OK +QUEUED *1 $1 1",
    );
}

/// One timer of go-redis covers all of a pipeline's replies, and their way to it.
#[test]
fn large_reads_that_a_stuck_one_has_held_up_give_way_to_the_reply_to_a_write() {
    for (name, write, stuck_ms, are_shed) in [
        ("go-redis", "INCR a", 2_400, true),
        ("go-redis", "INCR a", 500, false),
        ("go-redis", "GET a", 2_400, false),
        ("redis-py", "INCR a", 2_400, false),
    ] {
        let mut world = World::new();
        world.call_elsewhere(&format!("SET large {}", "v".repeat(1 << 20)));
        world.call(&format!("CLIENT SETINFO LIB-NAME {name}"));
        world.send(&format!("GET down; {write}{}; GET small", "; GET large".repeat(20)));
        let stuck = world.run_all_but("down");
        world.service.now_ms = stuck_ms;
        world.complete(stuck);
        world.run_commands();
        let replies = world.take_output();
        assert_eq!(replies.len() < 1 << 20, are_shed, "{name}, {write}, after {stuck_ms} ms");
        assert_eq!(replies.contains("-TRYAGAINLATER"), are_shed);
        assert!(replies.ends_with("$-1") && replies.starts_with("$-1 :1") == (write == "INCR a"));
    }
}

#[test]
fn a_stuck_read_ends_early_if_the_replies_behind_it_need_the_time_to_reach_go_redis() {
    let (small, large) = ("v".repeat(600), "v".repeat(1 << 20));
    for (value, request, count, ended_ms) in [
        (&small, "GET b", 4_000, 2_500),
        (&large, "MULTI; INCR a; GET b; EXEC", 5, 1_000),
        (&small, "GET b", 1, ANSWER_WITHIN_MS),
    ] {
        let mut world = World::new();
        world.call_elsewhere(&format!("SET b {value}"));
        world.call("CLIENT SETINFO LIB-NAME go-redis; CLIENT SETINFO LIB-VER 9.24.1");
        world.send(&format!("GET down; INCR a{}", format!("; {request}").repeat(count)));
        world.run_all_but("down");
        world.run_commands();
        world.wait_until(if count == 1 { ended_ms - 1 } else { 999 });
        assert!(world.session.output().is_empty());
        world.wait_until(ended_ms);
        assert!(world.take_output().starts_with("-TRYAGAINLATER"), "{count} times {request}");
    }
}

/// With asyncio, one timer covers the whole of each reply.
#[test]
fn a_late_read_that_could_not_reach_redis_py_in_time_gives_way_if_its_pipeline_writes() {
    for (pipeline, stuck_ms, is_shed) in [
        ("INCR a; MGET large large large", 2_800, true),
        ("MGET large large large; RANGE a b; INCR a", 2_800, true),
        ("INCR a; MGET large large large", 2_000, false),
        ("INCR a; GET large", 3_400, false),
        ("GET a; MGET large large large", 2_800, false),
    ] {
        let mut world = World::new();
        world.call_elsewhere(&format!("SET large {}", "v".repeat(1 << 20)));
        world.call("CLIENT SETINFO LIB-NAME redis-py");
        world.send(pipeline);
        let stuck = world.run_all_but("large");
        world.take_output();
        world.service.now_ms = stuck_ms;
        world.complete(stuck);
        world.run_commands();
        assert_eq!(world.take_output().starts_with("-TRYAGAINLATER"), is_shed, "{pipeline} at {stuck_ms} ms");
    }
}

fn of_go_redis() -> World {
    let mut world = World::new();
    world.call("CLIENT SETINFO LIB-NAME go-redis; CLIENT SETINFO LIB-VER 9.24.1");
    world
}

/// What a link of 10 Mbit/s carries in the second that go-redis has left.
const LAST_SECOND_BYTES: usize = 1_250_000;

#[test]
fn many_small_reads_that_come_late_give_way_too_and_what_the_socket_holds_counts() {
    for (count, unsent_bytes) in [(4_000, 0), (1_000, 1_000_000)] {
        let mut world = of_go_redis();
        world.call_elsewhere(&format!("SET b {}", "v".repeat(600)));
        world.send(&format!("INCR a{}", "; GET b".repeat(count)));
        let stuck = world.run_all_but("b");
        world.service.now_ms = 3_400;
        world.session.note_socket(0, unsent_bytes);
        world.complete(stuck);
        world.run_commands();
        assert!(unsent_bytes + world.take_lines().len() < LAST_SECOND_BYTES, "{count} reads");
    }
}

#[test]
fn thousands_of_refusals_are_brief_for_go_redis() {
    for request in ["GET b", "RANGE a b", "INCR b"] {
        let mut world = of_go_redis();
        world.admission = Admission::Refuse;
        (0..60).for_each(|_| world.send(&[request; 1_000].join(";")));
        let replies = world.take_lines();
        assert!(replies.len() < LAST_SECOND_BYTES, "{request}");
        assert_eq!(replies.lines().filter(|it| it.starts_with("-TRYAGAINLATER")).count(), 60_000);
        assert!(replies.starts_with("-TRYAGAINLATER the"));
    }
}

#[test]
fn a_pipeline_of_go_redis_is_cut_short_while_the_refusals_of_its_rest_can_still_reach_it() {
    for (first, unread_bytes, cut_ms) in
        [("INCR a", 100_000, 3_300), ("INCR a", 6_000_000, 1_700), ("GET a", 6_000_000, 3_300)]
    {
        let mut world = of_go_redis();
        world.call(first);
        world.session.time_backlog(Some(0), false);
        world.session.note_socket(unread_bytes, 0);
        let is_cut = |&now_ms: &u64| {
            world.wait_until(now_ms);
            world.session.must_read_on()
        };
        assert_eq!((0..4_000).step_by(100).find(is_cut), Some(cut_ms), "{first}, and {unread_bytes} bytes");
    }
}

#[test]
fn brief_refusals_take_little_room_while_they_wait() {
    let mut world = of_go_redis();
    world.admission = Admission::Refuse;
    (0..50).for_each(|_| world.send_bytes(&b"GET b\r\n".repeat(10_000)));
    assert!(world.session.buffered_bytes() < 2 << 20);
    assert_eq!(world.take_lines().lines().count(), 500_000);
}

#[test]
fn a_snapshot_that_has_been_made_never_gives_way() {
    let mut world = of_go_redis();
    world.send("INCR a; SNAPSHOT CREATE");
    let write = world.take_only_command();
    world.service.now_ms = 2_000;
    world.session.note_socket(0, 4_000_000);
    world.complete(write);
    world.run_commands();
    assert!(world.take_output().starts_with(":1 $32 "));
}

#[test]
fn nor_does_a_lone_read_of_redis_py_that_follows_the_reply_to_a_write() {
    let mut world = World::new();
    world.call(&format!("CLIENT SETINFO LIB-NAME redis-py; SET large {}", "v".repeat(1 << 20)));
    world.send("MGET large large large");
    world.service.now_ms = 2_800;
    world.run_commands();
    assert!(world.take_output().starts_with("*3"));
}

/// The first words of the replies to a transaction with 3 MiB of reads and to what is `behind` it, and then the value of `a`.
fn late_exec(mut world: World, reads: &str, behind: &str, stall_ms: u64) -> (Vec<String>, String) {
    world.call_elsewhere(&format!("SET {reads} {}", "v".repeat(1 << 20)));
    world.send(&format!("MULTI; INCR {{a}}; MGET {reads} {reads} {reads}; EXEC"));
    world.take_output();
    let exec = world.take_only_command();
    world.send(behind);
    world.service.now_ms = stall_ms;
    world.complete(exec);
    world.run_commands();
    let mut words = world.take_first_words();
    words.retain(|word| word.starts_with(['-', ':']));
    (words, world.call_elsewhere("GET {a}"))
}

fn of_redis_py() -> World {
    let mut world = World::new();
    world.call("CLIENT SETINFO LIB-NAME redis-py");
    world
}

#[test]
fn a_late_transaction_with_a_large_reply_is_unknown_and_stops_the_writes_behind_it() {
    for (client, reads) in
        [of_redis_py, of_go_redis].into_iter().flat_map(|it| [(it, "{a}large"), (it, "large")])
    {
        let (replies, value) = late_exec(client(), reads, "INCR {a}; INCR other", 2_500);
        assert_eq!(
            (replies, &*value),
            (["-UNKNOWN", "-TRYAGAINLATER", ":1"].map(String::from).into(), "$1 1")
        );
    }
}

#[test]
fn a_late_reply_is_kept_if_it_is_the_only_copy_of_a_value() {
    let long = "w".repeat(2_000);
    for (requests, is_kept) in [
        ("GETDEL {a}1; GETDEL {a}2; GETDEL {a}3", true),
        ("MULTI; GETDEL {a}1; GETDEL {b}2; GETDEL {a}3; EXEC", true),
        ("MULTI; GETSET {a}1 new; MGET {a}2 {a}3; EXEC", true),
        ("MULTI; SET {a}1 LONG GET; MGET {a}2 {a}3; EXEC", true),
        ("MULTI; GETSET {a}1 LONG; GETSET {a}2 LONG; GETSET {a}3 LONG; EXEC", true),
        ("MULTI; MGET {a}1 {a}2 {a}3; ONCE id DEL {a}2; EXEC", true),
        ("MULTI; MGET {a}1 {a}2 {a}3; SET {a}2 new; EXEC", true),
        ("MULTI; ONCE id GETDEL {a}1; MGET {a}2 {a}3; EXEC", false),
        ("MULTI; MGET {a} {a}1 {a}2 {a}3; INCR {a}; SET {a}note LONG; EXEC", false),
        ("MULTI; SET {a} 1; MGET {a} {a}1 {a}2 {a}3; EXEC", false),
    ] {
        for mut world in [of_redis_py(), of_go_redis()] {
            for key in ["{a}1", "{a}2", "{a}3", "{b}2"] {
                world.call_elsewhere(&format!("SET {key} {}", "v".repeat(1 << 20)));
            }
            world.send(&requests.replace("LONG", &long));
            world.take_output();
            let flight = world.take_only_command();
            world.service.now_ms = 2_500;
            world.complete(flight);
            world.run_commands();
            let replies = world.take_output();
            let found = (replies.len() > 3 << 20, replies.contains("-UNKNOWN"));
            assert_eq!(found, (is_kept, !is_kept), "{requests}: {replies:.100}");
        }
    }
}

#[test]
fn a_write_keeps_its_large_reply_if_that_is_in_time_or_its_client_would_not_resend() {
    for (world, stall_ms) in [(of_redis_py(), 900), (of_redis_py(), 2_000), (World::new(), 3_500)] {
        assert_eq!(late_exec(world, "{a}large", "INCR {a}", stall_ms).0, [":1", ":2"]);
    }

    // Its wait behind another's reply does not count, and the write after it has run by then.
    let mut world = of_redis_py();
    world.call_elsewhere(&format!("SET {{a}}large {}", "v".repeat(1 << 20)));
    world.send("GET b; MULTI; INCR {a}; MGET {a}large {a}large {a}large; EXEC; INCR {a}");
    world.service.now_ms = 2_500;
    let read = world.run_all_but("b");
    world.service.now_ms = 3_500;
    world.complete(read);
    let replies = world.take_output();
    assert!(replies.contains("*2 :1") && replies.ends_with(":2"), "{replies:.100}");
}

#[test]
fn a_first_write_is_refused_if_its_reply_would_reach_go_redis_late_behind_those_of_reads() {
    for write in ["SET a 1", "INCR a", "MULTI; INCR a; EXEC"] {
        for (unsent_bytes, is_refused) in [(4_000_000, true), (100_000, false)] {
            let mut world = of_go_redis();
            world.service.now_ms = 2_500;
            world.session.note_socket(0, unsent_bytes);
            assert_eq!(world.call(write).contains("-TRYAGAINLATER"), is_refused, "{write}");
            assert_eq!(world.call_elsewhere("GET a") == "$-1", is_refused);
        }
    }
}
