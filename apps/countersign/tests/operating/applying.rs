//! Proposals that pass each other, one that has several steps, and the charter files that follow them.

use countersign_testkit::eventually;
use serde_json::json;

use crate::guide::Reader;
use crate::{assert_records_are_whole, write_records};

#[test]
fn unrelated_proposals_take_effect_even_at_once_but_not_if_together_they_are_a_slip() {
    let reader = Reader::new();
    reader.set_up();
    reader.run(
        "countersign draft hold --rack r2 --for 1h --out hold; countersign draft edit n9 --weight 2 --out weight
        countersign draft limits --keep-once 24h --out once
        countersign draft drain --rack r1 --rack r3 --out two-racks; countersign draft drain --rack r4 --out third-rack
        countersign draft limits --delete-after 1h --out withdrawn
        each sign hold weight once third-rack withdrawn
        for name in hold weight once; do countersign submit $name & pids+=($!); done; each wait ${pids[@]}
        cp desk/charter people/ada/charter; enact two-racks; countersign submit hold",
    );
    let charter = reader.ask("charter --fetch")["charter"].take();
    let facts = json!([charter["number"], charter["members"][8]["weight"], charter["limits"]["once_ms"]]);
    assert_eq!(facts, json!([4, 2, 86_400_000]));
    assert_ne!(charter["members"][2]["maintenance_until_ms"], 0);

    reader.is_refused(
        "countersign submit third-rack",
        "other amendments have come first: this looks like a slip",
    );
    reader.is_refused("change withdraw acknowledge; countersign submit withdrawn", "draft it again");
    let audit = reader.ask("audit --proposer ben");
    assert_eq!(audit["records"].as_array().unwrap().len(), 5, "{audit}");
    reader.assert_clean();
}

#[test]
fn a_rotation_that_was_drafted_beside_another_waits_until_those_nodes_are_back() {
    let reader = Reader::new();
    reader.set_up();
    // Without a hold the first rack is soon repaired around, and the second can then be spared.
    reader.run("change hold hold --rack r1 --for 1h");
    reader.run(
        "for name in n{1..4}; do echo $name $(countersign key new $name.key); done >keys
        head -2 keys >keys1; countersign draft rotate --keys keys1 --out first
        tail -2 keys >keys2; countersign draft rotate --keys keys2 --out second
        sign second; enact first",
    );
    reader.is_refused("countersign submit second --within 5s", "would lack a majority");
    reader.run(
        "for name in n1 n2; do stop $name; mv $name.key hosts/$name/key; start_again $name; done
        countersign wait --within 2m; countersign submit second",
    );
}

#[test]
fn one_round_of_signatures_replaces_a_rack_a_router_and_an_operator() {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    reader.is_refused("countersign draft apply inventory.toml", "would change nothing");
    let review = reader.run(
        "{ without '(r1|router2|cleo)'; each enrol_node 11 12; countersign enrol operator dev --key people/dev/key
        countersign enrol router router3 --key hosts/router3/key; } >next.toml
        countersign draft apply next.toml --out next; sign next >&2",
    );
    assert!(review.contains("step 2 waits until these are empty: n1 n2"), "{review}");
    reader.run("countersign submit next --step 1");
    reader.is_refused("countersign submit next --within 1ms", "step 2 of 3 must wait");
    reader.run("each 'start node' n11 n12; start router router3; countersign submit next --within 5m");
    reader.is_refused("countersign draft apply next.toml", "would change nothing");
    reader.is_refused("countersign draft apply inventory.toml", "n1 has the key of a retired member");
    assert!(reader.node("n1").is_null());
    assert_records_are_whole(&reader);
    reader.assert_clean();

    reader.run(
        "mv next.toml inventory.toml; { without desk; countersign enrol observer desk2 --key desk2.key; } >next.toml
        countersign draft apply next.toml --out observer; cp desk/charter people/ada/charter
        cp desk/charter people/ben/charter; sign observer",
    );
    reader.is_refused("countersign submit observer", "with --step 1, and then with the --key of desk2");
    reader.run("countersign submit observer --step 1; countersign submit observer --key desk2.key");
}

#[test]
fn a_process_that_loses_its_disk_still_knows_the_charters_that_it_had_learned() {
    let reader = Reader::new();
    reader.set_up();
    reader.run("cp desk/charter first; change revoke revoke c2");
    for name in ["n1", "a1", "c1", "router1"] {
        eventually("the process has saved the amendment", || {
            let said =
                reader.run(&format!("countersign charter --charter hosts/{name}/key.charter 2>&1 || true"));
            said.contains("\ncharter 1\n").then_some(()).ok_or(said)
        });
        reader.run(&format!("cmp first hosts/{name}/charter"));
    }
    // Nothing that runs can tell it of the amendment.
    reader.run("each stop n{1..10} c1 a{1..4} router1; rm -r hosts/router1/{data,log}; cp first desk/charter; start_again router1");
    eventually("it misses the amendment in its log", || {
        let log = reader.run("cat hosts/router1/log || true");
        log.contains("older than charter 1 of its charter file").then_some(()).ok_or(log)
    });
}
