//! Writes that the access log does not take.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use countersign_resp::access::{AccessLog, Event, Position, Record, Sink};
use countersign_resp::{ANSWER_WITHIN_MS, Session};

use crate::world::World;

#[derive(Debug)]
struct Full;

impl Sink for Full {
    fn write(&self, _: Record) {}

    fn flush(&self) -> Result<Option<Position>, String> {
        Err("no space".into())
    }
}

pub fn break_log(world: &mut World) {
    world.service.access = AccessLog::new(Arc::new(Full), true);
}

#[test]
fn a_transaction_that_cannot_be_logged_says_so() {
    let mut world = World::new();
    break_log(&mut world);
    world.script("MULTI; SET a 1; EXEC => +OK +QUEUED -NOLOG...\nGET a => $-1");
}

#[test]
fn no_write_overtakes_one_that_could_not_be_logged() {
    for (refused, other_tag) in [
        ("SET {a}1 older", ":1"),
        ("ONCE id INCR {a}2", ":1"),
        ("MULTI; SET {a}1 older; EXEC", ":1"),
        ("DEL b {a}1", ":1"),
        ("DELRANGE {a} {b}", "-TRYAGAINLATER"),
    ] {
        let mut world = World::new();
        world.script("AUTH purger secret => +OK");
        break_log(&mut world);
        world.send(refused);
        world.service.access = AccessLog::new(world.records.clone(), true);
        world.send("SET {a}1 newer; INCR c");
        world.run_commands();
        let replies = world.take_first_words();
        assert_eq!(replies[replies.len() - 3..], ["-NOLOG", "-TRYAGAINLATER", other_tag], "{refused}");
        world.script("GET {a}1; SET {a}1 newer => $-1 +OK");
    }
}

/// Counts the records that it has been given, and those that have left.
#[derive(Debug, Default)]
struct Slow {
    given: AtomicU64,
    written: AtomicU64,
    outcome: Mutex<&'static str>,
}

impl Sink for Slow {
    fn write(&self, record: Record) {
        if let Event::Outcome(outcome) = record.event {
            *self.outcome.lock().unwrap() = outcome;
        }
        self.given.fetch_add(1, Relaxed);
    }

    fn flush(&self) -> Result<Option<Position>, String> {
        Ok(Some(Position(self.given.load(Relaxed))))
    }

    fn is_behind(&self) -> bool {
        self.given.load(Relaxed).saturating_sub(self.written.load(Relaxed)) >= 100
    }

    fn has_room(&self) -> bool {
        self.given.load(Relaxed).saturating_sub(self.written.load(Relaxed)) < 1_000
    }

    fn has_spare_room(&self) -> bool {
        self.given.load(Relaxed).saturating_sub(self.written.load(Relaxed)) < 4_000
    }

    fn has_written(&self, Position(end): Position) -> bool {
        self.written.load(Relaxed) >= end
    }

    fn progress(&self) -> Position {
        Position(self.written.load(Relaxed))
    }
}

#[test]
fn a_write_waits_for_a_slow_log_and_is_refused_when_its_time_is_up() {
    for late in ["SET {a}1 late", "DEL b {a}1", "MULTI; DEL {a}1; EXEC", "DELRANGE {a} {b}"] {
        let (mut world, log) = (World::new(), Arc::<Slow>::default());
        world.script("AUTH purger secret => +OK");
        world.service.access = AccessLog::new(log.clone(), true);
        world.send(&format!("SET {{a}}1 early; {late}"));
        assert_eq!(world.take_commands(), []);

        log.written.store(1, Relaxed);
        world.wait_until(100);
        world.run_commands();
        world.wait_until(ANSWER_WITHIN_MS);
        log.written.store(u64::MAX, Relaxed);
        world.send("SET {a}1 later");
        world.run_commands();
        let replies = world.take_first_words();
        assert_eq!(replies[replies.len() - 2..], ["-NOLOG", "-TRYAGAINLATER"], "{late}");
        world.script("GET {a}1; SET {a}1 again => $5 early +OK");
    }
}

#[test]
fn a_bulk_load_is_slowed_to_the_pace_of_its_log() {
    let (mut world, log) = (World::new(), Arc::<Slow>::default());
    world.service.access = AccessLog::new(log.clone(), true);
    world.send(&(0..3_000).map(|at| format!("SET k{at} 1")).collect::<Vec<_>>().join(";"));
    // Each write has a line for its key, and one for its outcome.
    for tick in 0..=120 {
        log.written.store(50 * tick, Relaxed);
        world.wait_until(100 * tick);
        world.run_commands();
    }
    assert!(world.take_first_words() == ["+OK"; 3_000]);
}

#[test]
fn the_log_is_not_blamed_for_a_write_whose_time_the_cluster_has_used_up() {
    for write in ["SET k 1", "DELRANGE a b"] {
        let mut world = World::new();
        world.script("AUTH purger secret => +OK");
        world.service.access = AccessLog::new(Arc::<Slow>::default(), true);
        world.send(&format!("RANGE a z; RANGE a z; {write}"));
        world.wait_until(ANSWER_WITHIN_MS);
        assert_eq!(world.take_first_words(), ["-TRYAGAINLATER"; 3], "{write}");
    }
}

fn slowly_logged() -> (World, Arc<Slow>) {
    let (mut world, log) = (World::new(), Arc::<Slow>::default());
    world.service.access = AccessLog::new(log.clone(), true);
    (world, log)
}

impl Slow {
    fn catch_up(&self) {
        self.written.store(self.given.load(Relaxed), Relaxed);
    }
}

fn delete(start: &str, count: u64) -> String {
    format!("DEL{}", (0..count).map(|at| format!(" {start}{at}")).collect::<String>())
}

#[test]
fn a_command_gives_its_lines_in_lots_that_the_log_has_room_for_and_leaves_only_after_the_last() {
    let long = "k".repeat(4_000);
    for (start, count, most) in [("k", 1_000, 256), ("{a}", 5_000, 256), (&long, 200, 9)] {
        let (mut world, log) = slowly_logged();
        world.send(&format!("{}; SET {start}0 later", delete(start, count)));
        let mut given = 0;
        while given < count {
            let before = std::mem::replace(&mut given, log.given.load(Relaxed));
            assert!(given - before <= most && given < log.written.load(Relaxed) + 1_000 + most);
            assert_eq!(world.take_commands(), []);
            if given < count && !world.session.log_more(&mut world.service) {
                log.catch_up();
                world.session.advance(&mut world.service);
            }
        }
        for _delete_then_set in 0..2 {
            log.catch_up();
            world.session.advance(&mut world.service);
            world.run_commands();
        }
        assert_eq!((world.take_output(), log.given.load(Relaxed)), (":0 +OK".into(), count + 3));
        world.script(&format!("GET {start}0 => $5 later"));
    }
}

#[test]
fn a_command_whose_time_ends_amid_its_lines_never_leaves_and_blames_only_a_log_that_has_stopped() {
    for (is_sound, error) in [(true, "-TRYAGAINLATER"), (false, "-NOLOG")] {
        let (mut world, log) = slowly_logged();
        world.send(&delete("{a}", 5_000));
        for now_ms in (0..=ANSWER_WITHIN_MS).step_by(250) {
            if is_sound {
                log.catch_up();
            }
            world.session.log_more(&mut world.service);
            world.wait_until(now_ms);
        }
        log.catch_up();
        assert!(!world.session.log_more(&mut world.service));
        world.run_commands();
        assert_eq!((world.take_first_words(), world.cluster.commands_run), (vec![error.into()], 0));
        world.script("GET {a}0 => $-1");
    }
}

#[test]
fn transactions_that_each_need_a_sync_are_slowed_in_a_deep_pipeline_and_never_blame_the_log() {
    for (count, sync_ms, errors) in [(100, 80, 0), (100, 300, 0), (20, 300, 1)] {
        let (mut world, log) = slowly_logged();
        world.send(&vec!["WATCH a; MULTI; INCR a; EXEC"; count].join(";"));
        world.run_commands();
        while world.session.awaited_lines_are_written(&world.service).is_some() {
            world.wait_until(world.now_ms + sync_ms);
            log.catch_up();
            world.session.advance(&mut world.service);
            world.run_commands();
        }
        // A `WATCH` that fails takes its transaction with it, and a watched `EXEC` gives its cause after `EXECABORT`.
        let replies = world.take_output();
        assert!(errors > 0 || !replies.contains("-EXECABORT"), "{count} at {sync_ms} ms");
        let replies = replies.replace("-EXECABORT", "").replace("of: ", "-").replace("-an ", "");
        let mut seen: Vec<_> = replies.split(' ').filter(|word| word.starts_with('-')).collect();
        seen.dedup();
        assert_eq!(seen, ["-TRYAGAINLATER"][..errors], "{count} at {sync_ms} ms");
    }
}

#[test]
fn pipelined_deletes_of_many_tags_log_every_key() {
    let (mut world, log) = slowly_logged();
    world.send(&[delete("a", 1_000), delete("b", 536), delete("c", 512)].join(";"));
    for _ in 0..100 {
        log.catch_up();
        world.session.log_more(&mut world.service);
        world.session.advance(&mut world.service);
        world.run_commands();
    }
    assert_eq!((world.take_output(), log.given.load(Relaxed)), (":0 :0 :0".into(), 2_048 + 3));
}

#[test]
fn an_outcome_waits_for_room_in_the_log_and_its_reply_does_not() {
    let (mut world, log) = slowly_logged();
    world.send("INCR a");
    log.catch_up();
    world.wait_until(100);
    log.given.store(5_000, Relaxed);
    world.run_commands();
    assert_eq!((world.take_output(), log.given.load(Relaxed)), (":1".into(), 5_000));
    log.catch_up();
    world.wait_until(200);
    assert_eq!(log.given.load(Relaxed), 5_001);
}

#[test]
fn a_short_command_takes_its_place_in_a_crowded_log_as_it_comes() {
    for (backlog, keys, given) in [(2_000, 256, 256), (2_000, 257, 0), (4_000, 1, 0)] {
        let (mut world, log) = slowly_logged();
        log.given.store(backlog, Relaxed);
        world.send(&delete("{a}", keys));
        assert_eq!(log.given.load(Relaxed) - backlog, given, "{keys} keys behind {backlog} lines");
        assert_eq!(world.take_commands(), []);
    }
}

/// The crowd of the script `crowded-log-gets-nolog`. A line here stands for a KiB, so its 100 keys are 15.
#[test]
fn a_crowd_that_keeps_the_log_three_seconds_behind_is_slowed_and_not_refused() {
    const LINES_PER_TICK: u64 = 19;
    let ((first, log), command) = (slowly_logged(), delete("{a}", 15));
    let mut crowd = Vec::from_iter((0..190).map(|_| World::new()));
    for world in &mut crowd {
        world.service.access = first.service.access.clone();
        world.send(&command);
    }
    let mut served = 0;
    for now_ms in (20..=12_000).step_by(20) {
        log.written.store(log.given.load(Relaxed).min(log.written.load(Relaxed) + LINES_PER_TICK), Relaxed);
        for world in &mut crowd {
            world.service.now_ms = now_ms;
            world.wait_until(now_ms);
            world.session.log_more(&mut world.service);
            world.session.advance(&mut world.service);
            world.run_commands();
            let reply = world.take_output();
            if !reply.is_empty() {
                assert_eq!(reply, ":0", "after {now_ms} ms");
                served += 1;
                world.send(&command);
            }
        }
    }
    assert!(served > 3 * crowd.len(), "{served} were served");
}

#[test]
fn a_command_with_more_than_a_lot_of_long_keys_is_not_short() {
    for (keys, given) in [(8, 8), (9, 0), (256, 0)] {
        let (mut world, log) = slowly_logged();
        log.given.store(2_000, Relaxed);
        world.send(&delete(&format!("{{a}}{}", "k".repeat(4_000)), keys));
        assert_eq!(log.given.load(Relaxed) - 2_000, given, "{keys} keys");
    }
}

/// A router's threads would otherwise take the room in the order in which they happen to look.
#[test]
fn long_commands_get_room_in_a_crowded_log_in_the_order_in_which_they_began_to_wait() {
    let ((mut first, log), mut second) = (slowly_logged(), World::new());
    second.service.access = first.service.access.clone();
    log.given.store(1_000, Relaxed);
    [&mut first, &mut second].into_iter().for_each(|world| world.send(&delete("{a}", 600)));
    let mut turns = Vec::new();
    for _ in 0..6 {
        log.written.store(log.given.load(Relaxed) - 999, Relaxed);
        let gives = |world: &mut World| world.session.log_more(&mut world.service);
        turns.push(if gives(&mut second) { 2 } else { u8::from(gives(&mut first)) });
        assert!(!gives(&mut second) && !gives(&mut first));
    }
    assert_eq!(turns, [1, 1, 1, 2, 2, 2]);
}

#[test]
fn a_log_that_is_still_taking_other_clients_lines_is_not_said_to_have_failed() {
    let (mut world, log) = slowly_logged();
    log.given.store(3_000, Relaxed);
    world.send("INCR a");
    for now_ms in (0..=ANSWER_WITHIN_MS).step_by(250) {
        log.written.fetch_add(10, Relaxed);
        world.wait_until(now_ms);
    }
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER"]);
}

/// A client with one command at a time cannot be slowed by leaving it unread, since it is owed a reply within 4 s.
#[test]
#[should_panic(expected = "the write is slowed and not refused")]
fn known_issue_a_write_outlasts_a_log_that_others_keep_four_seconds_behind() {
    let (mut world, log) = slowly_logged();
    log.given.store(3_000, Relaxed);
    world.send("INCR a");
    for now_ms in (0..=4_000).step_by(100) {
        log.written.fetch_add(75, Relaxed);
        world.wait_until(now_ms);
        world.run_commands();
    }
    assert_eq!(world.take_output(), ":1", "the write is slowed and not refused");
}

#[test]
fn a_closed_connection_blames_no_log_and_gives_up_its_turn() {
    let ((mut closing, log), mut other) = (slowly_logged(), World::new());
    other.service.access = closing.service.access.clone();
    log.given.store(1_000, Relaxed);
    [&mut closing, &mut other].into_iter().for_each(|world| world.send(&delete("{a}", 600)));
    let closed = std::mem::replace(&mut closing.session, Session::new(&mut closing.service)).close();
    log.written.store(1, Relaxed);
    let has_turn = other.session.log_more(&mut other.service);

    closing.service.now_ms = 60_000;
    closed.end(&mut closing.service);
    let outcome = *log.outcome.lock().unwrap();
    assert_eq!((has_turn, outcome), (true, "TRYAGAINLATER"));
}
