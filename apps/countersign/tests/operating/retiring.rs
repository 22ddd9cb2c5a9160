//! What a node does when its key stops opening links.

use countersign_testkit::{Reply, eventually};

use crate::guide::Reader;
use crate::{LostSpans, records, write_records};

const ERASED: &str = "has erased";

fn with_n1_drained() -> Reader {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    reader.run("countersign draft drain n1 --out drain; enact drain; countersign wait --within 5m");
    reader
}

fn await_in_log(reader: &Reader, name: &str, words: &[&str]) -> String {
    eventually("the node has heard", || {
        let log = reader.run(&format!("cat hosts/{name}/log || true"));
        if words.iter().any(|it| log.contains(it)) { Ok(log) } else { Err(log) }
    })
}

#[test]
fn a_drained_node_that_was_down_at_its_retirement_erases_its_data_with_the_new_charter_file() {
    let reader = with_n1_drained();
    reader.run("stop n1; countersign draft retire n1 --out retire; enact retire; start node n1");
    assert!(await_in_log(&reader, "n1", &[ERASED, "stopped by an error"]).contains(ERASED));
    let is_bare =
        || ["wal", "store", "files"].iter().all(|it| !reader.path("hosts/n1/data").join(it).exists());
    assert!(is_bare());

    reader.run("stop n1; rm hosts/n1/log; start node n1");
    assert!(await_in_log(&reader, "n1", &[ERASED, "stopped by an error"]).contains(ERASED) && is_bare());
}

#[test]
fn a_drained_node_whose_key_is_rotated_erases_nothing() {
    let reader = with_n1_drained();
    reader.run("countersign draft rotate n1 --to $(countersign key new next.key) --out rotate; enact rotate");
    await_in_log(&reader, "n1", &[ERASED, "serves no router", "it was rotated"]);
    assert!(!reader.run("stop n1; cat hosts/n1/log").contains(ERASED));
    assert!(reader.path("hosts/n1/data/store").exists());
}

/// The router's commands are waiting, so the nodes have no time to be refused first.
#[test]
fn retired_nodes_that_wake_together_with_a_router_serve_it_nothing() {
    let reader = Reader::new();
    reader.set_up();
    write_records(&reader);
    let mut late = reader.routers().connect(1);
    records().for_each(|key| assert_eq!(late.insist(&["GET", &key]), Reply::bulk(&key)));
    let signal = |name| reader.run(&format!("kill -{name} $(cat hosts/{{n3,n4,n5,n6,router2}}/pid)"));
    signal("STOP");
    reader.run("countersign wait --dead --rack r2 --rack r3 --within 2m");
    let lost = LostSpans::of(&reader.ask("status"));
    reader.follow("Rebuild from the surviving copies");
    let keys: Vec<_> = records().filter(|key| lost.contains(key)).collect();
    let mut client = reader.routers().connect(0);
    keys.iter().for_each(|key| assert_eq!(client.insist(&["SET", key, "new"]), Reply::ok()));

    keys.iter().for_each(|key| late.queue(&["GET", key]));
    // The approvers answer no one meanwhile, so the router does not hear of the rebuild either.
    reader.run("kill -STOP $(cat hosts/a[1-4]/pid)");
    signal("CONT");
    reader.run("(sleep 1; kill -CONT $(cat hosts/a[1-4]/pid)) >/dev/null 2>&1 &");
    for key in &keys {
        let reply = late.receive().unwrap();
        assert!(reply == Reply::bulk("new") || reply.is_unavailable(), "{key} gave {reply:?}");
    }
}
