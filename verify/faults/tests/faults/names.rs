//! Host names that are slow to look up, or cannot be for a while.

use countersign_faults::{Fault, Rig};
use countersign_testkit::{Spec, eventually};

use crate::{arguments, start};

/// Three nodes whose addresses are `n1.localhost` and so on, and which find out from those where to listen.
fn start_with_names() -> Rig {
    let mut rig = start(Spec { nodes: 3, racks: 3, ..Spec::default() });
    for node in rig.cluster.with_role("node") {
        let argv = rig.cluster.argv_mut(&node);
        let at = argv.iter().position(|argument| argument == "--listen").unwrap();
        let address =
            argv.drain(at..at + 2).next_back().unwrap().replace("127.0.0.1", &format!("{node}.localhost"));
        rig.cluster.enact(&format!("edit {node} --address {address}"));
    }
    rig
}

#[test]
fn a_dead_nodes_name_that_hangs_holds_up_no_other_link() {
    let mut rig = start_with_names();
    let (dead, restarted) = (arguments("n1"), arguments("router1 router2"));
    let hang = rig.break_name("n1.localhost", true);
    rig.inject(Fault::Kill, &dead);
    for _ in 0..2 {
        rig.inject(Fault::Kill, &restarted);
        rig.heal(Fault::Kill, &restarted);
        rig.write_everywhere();
    }
    drop(hang);
    rig.heal(Fault::Kill, &dead);
    rig.finish();
}

#[test]
fn a_node_that_starts_before_its_name_server_waits_for_it() {
    let mut rig = start_with_names();
    let (node, failure) = (arguments("n1"), rig.break_name("n1.localhost", false));
    rig.inject(Fault::Kill, &node);
    rig.heal(Fault::Kill, &node);
    eventually("it has tried a few times", || {
        assert!(rig.cluster.is_running("n1"), "it gave up");
        let log = std::fs::read_to_string(&rig.cluster.member("n1").log).unwrap();
        if log.matches("cannot resolve").count() >= 4 { Ok(()) } else { Err(log) }
    });
    drop(failure);
    rig.finish();
}
