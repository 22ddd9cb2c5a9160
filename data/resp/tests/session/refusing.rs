//! Input that the router has no time for.

use countersign_resp::Admission::{Admit, Refuse};
use countersign_types::Failure;

use crate::world::World;

/// Sends each piece under its admission. Then runs what was admitted, and returns the replies' first words.
fn run(world: &mut World, pieces: &[(countersign_resp::Admission, &str)]) -> String {
    for &(admission, requests) in pieces {
        world.admission = admission;
        world.send(requests);
    }
    world.run_commands();
    world.take_first_words().join(" ")
}

#[test]
fn refusals_keep_their_places_among_the_replies_and_change_nothing() {
    let mut world = World::new();
    let pieces = [(Admit, "INCR a"), (Refuse, "INCR a; DEL a b; PING; SCAN 0; FLY"), (Admit, "INCR a")];
    assert_eq!(
        run(&mut world, &pieces),
        ":1 -TRYAGAINLATER -TRYAGAINLATER +PONG -TRYAGAINLATER -ERR -TRYAGAINLATER"
    );
    assert_eq!((world.service.refused(), world.cluster.commands_run), (4, 1));
    world.script("INCR a => :2");
}

#[test]
fn a_refused_exec_ends_its_transaction_whole() {
    let mut world = World::new();
    let pieces = [(Admit, "MULTI; INCR a"), (Refuse, "INCR a; EXEC; INCR a"), (Admit, "INCR a")];
    assert_eq!(run(&mut world, &pieces), "+OK +QUEUED +QUEUED -TRYAGAINLATER -TRYAGAINLATER -TRYAGAINLATER");
    world.script("INCR a => :1");
}

#[test]
fn a_transaction_whose_exec_is_admitted_runs_whole() {
    let mut world = World::new();
    let pieces = [(Refuse, "MULTI; INCR a"), (Admit, "INCR a; EXEC")];
    assert_eq!(run(&mut world, &pieces), "+OK +QUEUED +QUEUED *2 :1 :2");
}

#[test]
fn a_refused_watch_aborts_its_transaction() {
    let mut world = World::new();
    let pieces = [(Refuse, "WATCH a"), (Admit, "MULTI; INCR a; EXEC; EXISTS a")];
    assert_eq!(run(&mut world, &pieces), "-TRYAGAINLATER +OK +QUEUED -EXECABORT :0");
}

#[test]
fn requests_that_wait_behind_a_watch_are_refused_or_not_as_they_arrived() {
    let mut world = World::new();
    let pieces = [(Admit, "WATCH a; MULTI"), (Refuse, "INCR a; EXEC; DEL a b"), (Admit, "INCR a")];
    assert_eq!(run(&mut world, &pieces), "+OK +OK +QUEUED -EXECABORT -TRYAGAINLATER -TRYAGAINLATER");
    let pieces = [(Admit, "WATCH a; MULTI"), (Refuse, "GET a; EXEC; MGET a b"), (Admit, "INCR a")];
    assert_eq!(run(&mut world, &pieces), "+OK +OK +QUEUED -EXECABORT -TRYAGAINLATER :1");
}

#[test]
fn a_stranger_may_log_in_meanwhile() {
    let mut world = World::unauthenticated(1);
    assert_eq!(run(&mut world, &[(Refuse, "GET a; AUTH secret; GET a")]), "-NOAUTH +OK -TRYAGAINLATER");
}

#[test]
fn refusals_behind_an_unanswered_request_do_not_stop_reading_until_they_fill_memory() {
    let mut world = World::new();
    world.send("GET a");
    world.admission = Refuse;
    let (flood, mut count) = (b"*2\r\n$3\r\nGET\r\n$1\r\na\r\n".repeat(1_000), 0);
    while world.session.wanted_bytes() > 0 {
        world.send_bytes(&flood);
        count += 1_000;
        assert!(world.session.buffered_bytes() < 65 << 20);
    }
    assert!(count > 1_000_000);
    world.run_commands();
    assert!(world.session.wanted_bytes() > 0, "a client that reads last would wait for ever");
    assert_eq!(world.take_first_words().len(), 1 + count);
}

#[test]
fn refusals_behind_a_watched_exec_that_failed_for_overload_keep_their_replies() {
    let mut world = World::new();
    world.script("WATCH a; MULTI; INCR a => +OK +OK +QUEUED");
    world.send("EXEC");
    let (exec, _) = world.take_only_command();
    world.session.handle_result(&mut world.service, exec, Err(Failure::Overloaded));
    assert_eq!(run(&mut world, &[(Refuse, "SET b 1; SET c 1")]), "-EXECABORT -TRYAGAINLATER -TRYAGAINLATER");
}
