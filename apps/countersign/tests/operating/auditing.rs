//! What an auditor learns from the log.

use serde_json::{Value, json};

use crate::guide::Reader;

fn amendments(audit: &Value) -> Vec<&Value> {
    audit["records"].as_array().unwrap().iter().filter(|record| record["action"] == "amend").collect()
}

#[test]
fn an_audit_says_who_changed_what_about_any_member() {
    let reader = Reader::new();
    reader.set_up();
    for heading in ["Add a rack", "Rotate a process's key", "Replace an approver"] {
        reader.follow(heading);
    }
    reader.run("countersign draft retire router2 --out fewer; enact fewer");

    for (name, change) in [
        ("n11", "+ node n11: standing active, rack r6"),
        ("n5", "~ node n5: key "),
        ("a5", "+ approver a5:"),
        ("a1", "~ approver a1: standing active -> retired"),
        ("router2", "~ router router2: standing active -> retired"),
    ] {
        let audit = reader.ask(&format!("audit --node {name}"));
        let found = amendments(&audit).into_iter().find(|it| it["detail"].as_str().unwrap().contains(change));
        let found = found.unwrap_or_else(|| panic!("{name}: {audit}"));
        assert_eq!(found["proposed_by"], json!(["operator:ada", "operator:ben"]));
    }
    for (name, action) in [("desk", "enrolled"), ("c1", "move"), ("a2", "move"), ("ben", "amend")] {
        let audit = reader.ask(&format!("audit --node {name}"));
        assert!(
            audit["records"].as_array().unwrap().iter().any(|it| it["action"] == action),
            "{name}: {audit}"
        );
    }
    assert_eq!(reader.ask("audit --proposer cleo")["records"], json!([]));
}

/// All four approvers go back to old disks and write another history, which is sound in itself.
#[test]
fn an_earlier_head_shows_that_the_log_was_rewritten() {
    let reader = Reader::new();
    reader.set_up();
    reader.run(
        "each stop n{1..10} c1 c2 router1 router2 a{1..4}; cp -a hosts old-hosts; cp desk/charter old-charter
        each start_again a{1..4}; until countersign draft drain n1 --out real; do sleep 1; done; enact real",
    );
    let first = reader.ask("audit --export short.log");
    let extends = format!("audit --extends {}", first["head"].as_str().unwrap());
    reader.run("countersign draft acknowledge --out later; enact later");
    let second = reader.ask(&extends);
    assert_eq!(second["extends_height"], first["blocks"]);
    let offline = format!("countersign audit --verify short.log --extends {}", second["head"]);
    reader.is_refused(&offline, "1 violations");

    reader.run(
        "each stop a{1..4}; rm -r hosts; mv old-hosts hosts; mv old-charter desk/charter
        each start_again a{1..4}; until countersign draft drain n2 --out false; do sleep 1; done; enact false
        countersign audit",
    );
    reader.is_refused(&format!("countersign {extends} >&2"), "rewritten or cut short");
}
