//! Follows docs/operating.md word for word, without `dev`, while checked load runs.

mod awkward;
mod guide;
mod mistakes;

use std::collections::BTreeMap;

use countersign_testkit::{Counts, Reply, eventually, spread_key};
use serde_json::Value;

use self::guide::Reader;

const RECORDS: usize = 1000;

#[track_caller]
fn assert_no_request_failed(counts: Counts) {
    eprintln!("{counts:?}");
    assert_eq!((counts.refused, counts.unknown), (0, 0), "{counts:?}");
}

fn records() -> impl Iterator<Item = String> {
    (0..RECORDS).map(|index| spread_key(index, RECORDS, "record"))
}

fn write_records(reader: &Reader) {
    let mut client = reader.routers().connect(0);
    records().for_each(|key| assert_eq!(client.insist(&["SET", &key, &key]), Reply::ok()));
}

#[track_caller]
fn assert_records_are_whole(reader: &Reader) {
    let mut client = reader.routers().connect(0);
    records().for_each(|key| assert_eq!(client.insist(&["GET", &key]), Reply::bulk(&key)));
}

/// The key spans of ranges without a majority, as starts and ends.
#[derive(Debug, PartialEq)]
struct LostSpans(BTreeMap<String, Option<String>>);

impl LostSpans {
    fn of(status: &Value) -> Self {
        Self::from(
            status["at_risk"].as_array().unwrap().iter().filter(|range| range["has_majority"] == false),
        )
    }

    fn from<'a>(ranges: impl IntoIterator<Item = &'a Value>) -> Self {
        let text = |key: &Value| key.as_str().map(str::to_owned);
        let span = |range: &Value| (text(&range["span"]["start"]).unwrap(), text(&range["span"]["end"]));
        let spans: BTreeMap<_, _> = ranges.into_iter().map(span).collect();
        assert!(!spans.is_empty(), "no range lost its majority");
        Self(spans)
    }

    fn contains(&self, key: &str) -> bool {
        self.0.iter().any(|(start, end)| **start <= *key && end.as_ref().is_none_or(|end| *key < **end))
    }
}

#[test]
fn from_the_ceremony_to_a_restore() {
    let mut reader = Reader::new();
    reader.set_up();
    reader.follow("Load");
    write_records(&reader);
    let load = reader.load("throughout");

    reader.follow("Add a rack");
    assert!(reader.node("n11")["copies"].as_u64().unwrap() > 0);
    reader.follow("Retire a rack");
    assert!(reader.node("n1").is_null());
    reader.follow("Replace an approver");
    load.read_back();

    let printed = reader.follow("Two racks are lost");
    let lost = LostSpans::of(&reader.ask("status"));
    assert!(lost.0.keys().all(|start| printed.contains(&format!("from \"{start}\""))), "{printed}");
    load.abandon(|key| lost.contains(key));
    load.read_back();

    reader.follow("Rebuild from the surviving copies");
    let review: Value = serde_json::from_str(&reader.run("cat rebuilt-spans.json")).unwrap();
    assert_eq!(LostSpans::from(review["rebuilt"].as_array().unwrap()), lost);
    assert!(
        reader.ask("alerts").as_array().unwrap().iter().any(|alert| alert["kind"] == "possible-data-loss")
    );
    assert_records_are_whole(&reader);
    reader.run("countersign submit rebuild");

    // The lost racks return as they were, with their old charter files, and find each other.
    let rebuilt_load = reader.load("rebuilt");
    reader.run("cp desk/charter newest; cp hosts/n11/charter desk/charter; for i in 3 4 5 6; do start node n$i; done");
    reader.run("mv newest desk/charter");
    eventually("the lost nodes run again", || {
        let opened = reader.run("cat hosts/n[3-6]/log | grep -c 'opened its disk'");
        if opened.trim() == "8" { Ok(()) } else { Err(opened) }
    });
    rebuilt_load.wait_for_writes(5000);
    reader.run("stop router1; start_router 1; stop n7; start node n7; countersign wait --within 2m");
    rebuilt_load.wait_for_writes(5000);
    assert!(reader.node("n3").is_null());

    reader.follow("Take a backup");
    load.finish();
    rebuilt_load.finish();
    reader.assert_clean();

    reader.run("for pid in hosts/*/pid; do stop $(basename $(dirname $pid)); done");
    reader.turn_to("restored");
    reader.set_up();
    reader.follow("Restore into a new cluster");
    assert_records_are_whole(&reader);
    reader.load("restored").finish();
    reader.assert_clean();
}

#[test]
fn a_rolling_restart_and_maintenance_fail_no_request() {
    let reader = Reader::new();
    reader.set_up();
    let load = reader.load("restarts");
    reader.follow("Restart or upgrade every process");
    assert_no_request_failed(load.counts());

    let copies = reader.node("n3")["copies"].clone();
    reader.follow("Hold off a death during maintenance");
    load.wait_for_writes(2000);
    let held = reader.node("n3");
    assert_eq!((&held["state"], &held["copies"]), (&"suspect".into(), &copies));
    reader.is_refused("countersign can-stop --rack r1 --rack r3 --rack r4", "would lack a majority");
    reader.follow("End the maintenance");
    assert_no_request_failed(load.finish());
    reader.assert_clean();
}

#[test]
fn copies_limits_and_splits_change_while_serving() {
    let reader = Reader::new();
    reader.set_up();
    let load = reader.load("limits");
    reader.follow("Change the number of copies");
    assert_eq!(reader.ask("status")["min_voters"], 5);
    reader.follow("Go back to three copies, and set the pace");
    let status = reader.ask("status");
    let copies: u64 =
        status["nodes"].as_array().unwrap().iter().map(|node| node["copies"].as_u64().unwrap()).sum();
    assert_eq!(copies, 3 * status["ranges"].as_u64().unwrap());
    let limits = &reader.ask("charter")["charter"]["limits"];
    assert_eq!(
        (&limits["repair_bytes_per_s"], &limits["balance_moves_per_minute"]),
        (&(50 << 20).into(), &0.into())
    );

    reader.follow("Split a range");
    assert_eq!(reader.ask("locate key:05")["span"]["start"], "key:04");
    assert_eq!(reader.ask("locate '{merchant:6000}'")["span"]["start"], "{merchant:5000}");
    load.finish();
    reader.assert_clean();
}

#[test]
fn every_kind_of_key_is_replaced_while_serving() {
    let reader = Reader::new();
    reader.set_up();
    let load = reader.load("keys");
    reader.run("cp desk/keys/observer.key old-observer.key; cp desk/charter old-charter");
    reader.follow("Rotate a process's key");
    // Each rotated process must now do the work of one that is stopped.
    reader.run("countersign can-stop a1 c2 router1 --within 2m; stop a1; stop c2; stop router1");
    assert_eq!(reader.node("n5")["state"], "live");

    reader.follow("Revoke a stolen key");
    let revoked = reader.node("n6");
    assert_eq!((&revoked["state"], &revoked["copies"]), (&"dead".into(), &0.into()));

    reader.follow("Replace an operator or an observer");
    reader.is_refused(
        "countersign status --key old-observer.key --charter old-charter",
        "no approver answered",
    );
    reader.run("countersign draft acknowledge --out next");
    let sign = |name: &str| format!("countersign sign next --charter old-charter --key people/{name}/key");
    reader.is_refused(&sign("cleo"), "not an operator's");
    reader.run(&format!("{}; {}; countersign submit next", sign("ada"), sign("dev")));
    load.finish();
    reader.assert_clean();
}

#[test]
fn operators_end_a_wide_outage_and_a_lost_quorum() {
    let reader = Reader::new();
    reader.set_up();
    let load = reader.load("outages");
    reader.follow("Many nodes are down");
    reader.follow("The nodes come back");
    load.read_back();

    reader.follow("Two approvers are lost, or the log has forked");
    reader.run(
        "stop a1 KILL; stop n9 KILL; countersign wait --dead n9 --within 2m; countersign wait --within 5m",
    );
    assert_eq!(reader.node("n9")["copies"], 0);
    load.finish();
    reader.assert_clean();
}

#[test]
fn no_section_of_the_guide_goes_untested() {
    let tests = [include_str!("main.rs"), include_str!("guide.rs")].concat();
    for (heading, _) in guide::sections().into_iter().filter(|(heading, _)| *heading != guide::PRELUDE) {
        assert!(tests.contains(&format!("follow(\"{heading}\")")), "no test follows {heading:?}");
    }
}
