//! The guide's steps at the worst moments.

use std::time::{Duration, Instant};

use countersign_testkit::eventually;

use crate::guide::Reader;
use crate::{LostSpans, assert_records_are_whole, records, write_records};

/// Moves stay open for as long as this is in force.
const CRAWL: &str =
    "countersign draft limits --repair-bytes-per-s 1KiB --out crawl --allow repair_bytes_per_s
    enact crawl --allow repair_bytes_per_s";
const HURRY: &str = "countersign draft limits --repair-bytes-per-s 200MiB --out hurry; enact hurry";
/// Three times the guide's `dead_after`, by when a copy has given up on a silent voter.
const LONG_SILENCE: Duration = Duration::from_secs(15);

fn begin_a_slow_drain(reader: &Reader, rack: &str) {
    reader.run(&format!("{CRAWL}; countersign draft drain --rack {rack} --out drain; enact drain"));
    eventually("moves are open", || {
        let status = reader.ask("status");
        if status["moves_open"] != 0 { Ok(()) } else { Err(status.to_string()) }
    });
}

#[test]
fn keys_rotate_while_moves_are_open() {
    let reader = Reader::new();
    reader.set_up();
    let load = reader.load("moving");
    begin_a_slow_drain(&reader, "r1");
    for (role, name) in [("node", "n1"), ("approver", "a1"), ("node", "n7"), ("approver", "a2")] {
        reader.run(&format!(
            "countersign draft rotate {name} --to $(countersign key new {name}.key) --out {name}; enact {name}
             stop {name}; mv {name}.key hosts/{name}/key; start {role} {name}"
        ));
        load.wait_for_writes(500);
    }
    assert_ne!(reader.ask("status")["moves_open"], 0);
    reader.run(&format!("{HURRY}; countersign wait --within 2m"));
    assert_eq!(reader.node("n1")["copies"], 0);
    load.finish();
    reader.assert_clean();
}

#[test]
fn a_rebuild_outlasts_open_moves_and_a_crash_of_every_survivor() {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    let load = reader.load("before");
    begin_a_slow_drain(&reader, "r2");
    reader.follow("Two racks are lost");
    let lost = LostSpans::of(&reader.ask("status"));
    load.abandon(|key| lost.contains(key));

    reader.run("countersign draft rebuild --rack r2 --rack r3 --out rebuild; enact rebuild");
    reader
        .run("for i in 1 2 7 8 9 10; do stop n$i KILL; done; for i in 1 2 7 8 9 10; do start node n$i; done");
    reader.run(&format!("{HURRY}; countersign wait --within 2m"));
    assert_records_are_whole(&reader);
    load.finish();
    reader.load("after").finish();
    reader.assert_clean();
}

#[test]
fn five_copies_are_rebuilt_from_one_of_two_survivors() {
    let reader = Reader::new();
    reader.set_up();
    reader.follow("Change the number of copies");
    reader.follow("Add a rack");
    write_records(&reader);
    let load = reader.load("before");
    reader.run("for i in 1 2 3 4 5 6; do stop n$i KILL; done");
    reader.run("countersign draft waiver --rack r1 --rack r2 --rack r3 --out waiver; enact waiver");
    reader.run("countersign wait --dead --rack r1 --rack r2 --rack r3 --within 2m");
    drop(load);
    reader.run("countersign draft rebuild --rack r1 --rack r2 --rack r3 --out rebuild; enact rebuild");
    reader.run("countersign wait --within 2m");
    assert_records_are_whole(&reader);
    reader.load("after").finish();
    reader.assert_clean();
}

/// The worst case for a rebuild: the two lost copies find each other, and a router that knows no better finds
/// only them.
#[test]
fn returning_racks_serve_no_router_that_missed_the_rebuild() {
    let reader = Reader::new();
    reader.set_up();
    reader.run("stop router2; cp desk/charter old-charter");
    reader.follow("Two racks are lost");
    let lost = LostSpans::of(&reader.ask("status"));
    reader.follow("Rebuild from the surviving copies");
    reader.run("for name in a{1..4} n{1,2,7,8,9,10} router1; do stop $name KILL; done");
    reader
        .run("cp old-charter desk/charter; for i in 3 4 5 6; do start node n$i; done; start router router2");

    let keys: Vec<_> = records().filter(|key| lost.contains(key)).collect();
    let (mut client, started) = (reader.routers().connect(1), Instant::now());
    while started.elapsed() < LONG_SILENCE {
        keys.iter().for_each(|key| client.queue(&["SET", key, "doomed"]));
        for key in &keys {
            let reply = client.receive().unwrap();
            assert!(reply.is_unavailable(), "a replaced range answered {reply:?} for {key}");
        }
    }
}

/// Two approvers' disks are rolled back, so they certify a second branch. Each branch has its own charter 1.
#[test]
fn an_epoch_settles_a_fork_on_the_branch_that_operators_choose() {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    reader.run(
        r#"stop_all() { for pid in hosts/*/pid; do stop $(basename $(dirname $pid)); done; }
        stop a2; stop a3; stop a4; cp -a hosts/a2/data a2-data; cp -a hosts/a3/data a3-data; cp desk/charter first
        start approver a2; start approver a3
        countersign draft drain --rack r1 --out kept; enact kept; countersign wait --within 2m
        stop_all; cp first desk/charter; rm -f hosts/*/key.charter

        for i in 2 3; do rm -r hosts/a$i/data; mv a$i-data hosts/a$i/data; done
        for i in 2 3 4; do start approver a$i; done
        until countersign draft limits --copies 5 --out void; do sleep 1; done; enact void
        cp desk/charter void-charter

        cp first desk/charter; start approver a1; start coordinator c1; start router router1; start router router2
        for i in $(seq 10); do start node n$i; done"#,
    );
    eventually("the fork is seen", || {
        let status = reader.ask("status");
        if status["forked"] == true { Ok(()) } else { Err(status.to_string()) }
    });
    let load = reader.load("forked");

    reader.run("{ enrol_approver 6; enrol_approver 7; } >approvers.toml");
    let draft = "countersign draft epoch --retire a2 a3 --add approvers.toml --branch a1 --out epoch";
    reader.is_refused(draft, "--allow undo");
    reader.run("cp void-charter desk/charter");
    reader.run(&format!(
        "{draft} --allow undo --allow discard; enact epoch --allow undo --allow discard
        start approver a6; start approver a7; countersign wait --within 2m"
    ));
    assert_eq!(reader.ask("charter --fetch")["charter"]["limits"]["copies"], 3);
    assert_eq!(reader.node("n1")["state"], "draining");
    let file =
        countersign_credentials::CharterFile::load(reader.run("realpath desk/charter").trim().as_ref());
    assert_eq!(file.unwrap().lineage.as_of(1).limits.copies, 3, "the file keeps the discarded charter");
    reader.run(
        "stop a1 KILL; stop n9 KILL; countersign wait --dead n9 --within 2m; countersign wait --within 2m",
    );
    assert_records_are_whole(&reader);
    load.finish();
    reader.run("countersign audit");
}
