//! Follows docs/operate/operating.md word for word, without `dev`, while checked load runs.

mod applying;
mod auditing;
mod awkward;
mod deployment;
mod epochs;
mod guide;
mod mistakes;
mod probes;
mod rebuilding;
mod retiring;
mod rolling;
mod slips;

use std::collections::{BTreeMap, BTreeSet};

use countersign_testkit::{Counts, Reply, eventually, spread_key};
use serde_json::Value;

use self::guide::Reader;

const RECORDS: usize = 1000;

#[track_caller]
fn assert_no_request_failed(counts: Counts) {
    eprintln!("{counts:?}");
    assert_eq!(counts.failed(), 0, "{counts:?}");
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

/// The sections that are yet to be followed, in the guide's order.
struct Rest(std::vec::IntoIter<(&'static str, String)>);

impl Rest {
    /// Follows every section up to and including this one, and returns what that one printed.
    #[track_caller]
    fn follow_to(&mut self, reader: &Reader, last: &str) -> String {
        loop {
            let (heading, _) = self.0.next().unwrap_or_else(|| panic!("{last:?} does not come next"));
            let printed = reader.follow(heading);
            if heading == last {
                return printed;
            }
        }
    }
}

fn pids(reader: &Reader) -> BTreeSet<String> {
    reader.run("grep -H . hosts/*/pid").lines().map(str::to_owned).collect()
}

#[test]
fn the_guide_runs_from_top_to_bottom() {
    let (mut reader, mut rest) = (Reader::new(), Rest(guide::sections().into_iter()));
    rest.follow_to(&reader, "Load");
    write_records(&reader);
    let load = reader.load("throughout");

    rest.follow_to(&reader, "Add a rack");
    assert!(reader.node("n11")["copies"].as_u64().unwrap() > 0);
    rest.follow_to(&reader, "Retire a rack");
    assert!(reader.node("n1").is_null());
    rest.follow_to(&reader, "Split a range");
    load.read_back();

    let before = pids(&reader);
    rest.follow_to(&reader, "Restart the routers");
    let after = pids(&reader);
    assert!(after.len() == before.len() && after.is_disjoint(&before), "{before:?} became {after:?}");

    let audited = rest.follow_to(&reader, "Audit the log");
    assert!(audited.contains("+ operator dev (") && audited.contains("extends that head"), "{audited}");
    rest.follow_to(&reader, "Two approvers are lost, or the log has forked");
    load.read_back();

    let printed = rest.follow_to(&reader, "Two racks are lost");
    let lost = LostSpans::of(&reader.ask("status"));
    assert!(lost.0.keys().all(|start| printed.contains(&format!("from \"{start}\""))), "{printed}");
    load.abandon(|key| lost.contains(key));
    load.read_back();

    rest.follow_to(&reader, "Rebuild from the surviving copies");
    let review: Value = serde_json::from_str(&reader.run("cat rebuilt-spans.json")).unwrap();
    assert_eq!(LostSpans::from(review["rebuilt"].as_array().unwrap()), lost);
    assert!(
        reader.ask("alerts").as_array().unwrap().iter().any(|alert| alert["kind"] == "possible-data-loss")
    );
    assert_records_are_whole(&reader);
    reader.run("countersign submit rebuild");

    // The lost racks return as they were, with their old charter files, and find each other.
    let rebuilt_load = reader.load("rebuilt");
    let starts =
        || reader.run("cat hosts/n[3-6]/log | grep -c 'opened its disk'").trim().parse::<u32>().unwrap();
    let earlier_starts = starts();
    reader.run("cp desk/charter newest; cp hosts/n6/charter desk/charter; each 'start node' n{3..6}");
    reader.run("mv newest desk/charter");
    eventually("the lost nodes run again", || {
        (starts() == earlier_starts + 4).then_some(()).ok_or(String::new())
    });
    rebuilt_load.wait_for_writes(5000);
    reader.run("stop router1; start router router1; stop n7; start node n7; countersign wait --within 2m");
    rebuilt_load.wait_for_writes(5000);
    assert!(reader.node("n3").is_null());

    rest.follow_to(&reader, "Spread over three sites");
    assert_eq!(
        (&reader.node("n11")["site"], &reader.ask("status")["short_of_sites"]),
        (&"north".into(), &0.into())
    );
    rest.follow_to(&reader, "A site is lost");
    assert_eq!(reader.node("n11")["copies"], 0);

    rest.follow_to(&reader, "Take a backup");
    load.finish();
    rebuilt_load.finish();
    reader.assert_clean();

    reader.run("for pid in hosts/*/pid; do stop $(basename $(dirname $pid)); done");
    reader.turn_to("restored");
    reader.set_up();
    rest.follow_to(&reader, "Restore into a new cluster");
    assert_records_are_whole(&reader);
    reader.load("restored").finish();
    reader.assert_clean();
    assert_eq!(rest.0.next(), None);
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

    // A shell that commands are pasted into goes on after a failure. Waiting is cut short, since r2 stays down.
    let (running, upgrade) = (pids(&reader), guide::commands_of("Restart or upgrade every process"));
    let impatient = "set +e; countersign() { command countersign \"${@/2m/1s}\"; }";
    reader.is_refused(
        &format!("{impatient}\n{upgrade}"),
        "these do not run (start them, or --skip them): n3 n4",
    );
    reader.is_refused(&format!("{impatient}\nroll --rack r1 --skip n3 n4"), "would lack a majority");
    assert_eq!(pids(&reader), running);
    // An operator may end the hold before the nodes have been heard, so the guide's wait comes last here.
    let (ending, wait) = (guide::commands_of("End the maintenance"), "countersign wait --within 2m");
    assert!(ending.contains(wait));
    reader.run(&ending.replace(wait, "true"));
    reader.run(wait);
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
    let old_members = reader.ask("charter")["charter"]["members"].take();
    reader.follow("Rotate every key");
    let charter = reader.ask("charter")["charter"].take();
    for (old, new) in old_members.as_array().unwrap().iter().zip(charter["members"].as_array().unwrap()) {
        assert_ne!(old["key"], new["key"], "{new}");
    }
    assert_eq!(charter["number"], 7, "one step for each rack, the reader and the observer");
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

/// Runs each section in a shell that goes on after a failure, with a stand-in for the program whose first, second
/// or later call fails.
#[test]
fn the_guide_stops_and_replaces_nothing_after_a_failure() {
    const STAND_INS: &str = r#"set +e; : >calls
        countersign() {
            echo "countersign $1" >>calls
            case "$*" in *--names*) echo n1 n2;; *--steps) printf '1 n1\n2 n2\n';; status) echo held off, sign a waiver, site north is down;; esac
            if [ $(grep -c ^countersign calls) = $FAILING ]; then echo failed >>calls; return 1; fi
        }
        for harmful in stop mv kill; do eval "$harmful() { echo $harmful >>calls; }"; done
        for harmless in start start_again openssl cmp sleep; do eval "$harmless() { :; }"; done"#;
    let (reader, mut failures) = (Reader::new(), 0);
    reader.run("mkdir desk");
    for (heading, commands) in guide::sections().into_iter().skip(1) {
        for failing in 1.. {
            reader.attempt(&format!("FAILING={failing}; {STAND_INS}\n{commands}"));
            let calls = reader.run("cat calls");
            let Some((_, after)) = calls.split_once("failed\n") else { break };
            assert!(after.lines().all(|call| call.starts_with("countersign")), "{heading}:\n{calls}");
            failures += 1;
        }
    }
    assert!(failures > 100, "only {failures} calls were made to fail");
}
