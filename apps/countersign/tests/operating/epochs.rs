//! Epochs on a log that is behind the nodes'.

use countersign_testkit::eventually;
use serde_json::Value;

use crate::guide::Reader;
use crate::{assert_records_are_whole, write_records};

const NEW_APPROVERS: &str = "each enrol_approver 6 7 8 >approvers.toml";
const DRAFT: &str = "countersign draft epoch --retire a2 a3 a4 --add approvers.toml";

/// The one approver that is left has missed two amendments and a split, and so have the operators' charter files.
#[test]
fn an_epoch_keeps_the_amendments_and_splits_that_only_nodes_know() {
    lose_all_approvers_but_a_laggard("true");
}

#[test]
fn it_keeps_them_also_if_that_approver_has_no_block() {
    lose_all_approvers_but_a_laggard("rm -r hosts/a1/data");
}

/// Leaves that approver running alone, and returns the charter that it has missed.
fn with_only_a_laggard(before_its_return: &str) -> (Reader, Value) {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    reader.run(
        "cp desk/charter first; stop a1
        countersign draft revoke router2 --out revoke; enact revoke
        countersign draft limits --repair-bytes-per-s 50MiB --out limits; enact limits
        countersign draft split key:05 --out split; enact split; countersign wait --within 2m",
    );
    let amended = reader.ask("charter")["charter"].take();
    reader.run(&format!(
        "for a in a2 a3 a4; do stop $a KILL; done; stop c1; stop c2; {NEW_APPROVERS}; cp first desk/charter"
    ));
    reader.run(before_its_return);
    // Until they restart, the others have the later blocks in memory, and would pass them on.
    reader.run("each stop n{1..10} router1; stop router2 || true; start approver a1");
    eventually("a1 answers", || says(&reader, &format!("{DRAFT} --out early"), "only 0 of 10 nodes"));
    (reader, amended)
}

fn says(reader: &Reader, commands: &str, words: &str) -> Result<(), String> {
    let notes = String::from_utf8(reader.attempt(commands).stderr).unwrap();
    if notes.contains(words) { Ok(()) } else { Err(notes) }
}

fn key(charter: &Value) -> Value {
    let members = charter["members"].as_array().unwrap();
    members.iter().find(|member| member["name"] == "router2").unwrap()["key"].clone()
}

/// Nothing that runs knows of the revocation.
#[test]
#[should_panic(expected = "the revoked key is back")]
fn known_issue_an_epoch_for_which_no_node_answers_keeps_a_revocation() {
    let (reader, amended) = with_only_a_laggard("true");
    let revoked = key(&reader.ask("charter")["charter"]);
    assert_ne!(key(&amended), revoked);
    reader.run(&format!(
        "{DRAFT} --out epoch --allow silent; sign epoch; countersign submit epoch --allow silent"
    ));
    let charter = reader.ask("charter")["charter"].take();
    assert_ne!(charter["number"], 0);
    // A panic would make it keep the hosts' data.
    drop(reader);
    assert_ne!(key(&charter), revoked, "the revoked key is back");
}

fn lose_all_approvers_but_a_laggard(before_its_return: &str) {
    let (reader, amended) = with_only_a_laggard(before_its_return);
    reader.is_refused(&format!("{DRAFT} --out early"), "--allow silent");
    reader.run(&format!("{DRAFT} --out early --allow silent; sign early"));
    reader.is_refused("countersign submit early", "--allow silent");
    reader.run("each 'start node' n{1..10}; start router router1");
    eventually("the nodes answer", || says(&reader, DRAFT, "--allow discard"));
    reader.is_refused("countersign submit early", "draft it again");

    reader.run(&format!("{DRAFT} --out epoch --allow discard; enact epoch --allow discard"));
    reader.run("each 'start approver' a6 a7 a8; start coordinator c1; countersign wait --within 2m");
    let charter = reader.ask("charter --fetch")["charter"].take();
    assert_eq!(charter["limits"], amended["limits"]);
    assert_eq!(key(&charter), key(&amended));
    eventually("the map has the split", || {
        (reader.ask("locate key:05")["span"]["start"] == "key:05").then_some(()).ok_or(String::new())
    });
    assert_records_are_whole(&reader);
    reader.run("countersign audit");
}

#[test]
fn submit_stops_at_orders_that_were_given_while_operators_signed() {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    reader.run(&format!(
        "{NEW_APPROVERS}; countersign draft epoch --retire a2 a3 a4 --add approvers.toml --out epoch --allow discard; sign epoch
        countersign draft split key:05 --out split; enact split"
    ));
    reader.is_refused("countersign submit epoch", "--allow discard");
    reader.run("countersign submit epoch --allow discard; each 'start approver' a6 a7 a8; countersign wait --within 2m");
    eventually("the map has the split", || {
        (reader.ask("locate key:05")["span"]["start"] == "key:05").then_some(()).ok_or(String::new())
    });
    assert_records_are_whole(&reader);
}

#[test]
fn an_epoch_must_keep_an_approver_that_has_the_log() {
    let reader = Reader::new();
    reader.set_up();
    reader.run(&format!("{NEW_APPROVERS}; enrol_approver 9 >>approvers.toml"));
    reader.is_refused("countersign draft epoch --retire a1 a2 a3 a4 --add approvers.toml", "keep one");
}

/// A rebuild could follow at once, while those nodes went on serving a router that is cut off with them.
#[test]
fn an_epoch_retires_no_node() {
    let reader = Reader::new();
    reader.set_up();
    reader.run(NEW_APPROVERS);
    let draft = format!("{DRAFT} --out epoch --allow undo --allow discard");
    reader.is_refused(&format!("{draft} --retire n1"), "cannot retire the node n1");
    reader.run(&draft);
}
