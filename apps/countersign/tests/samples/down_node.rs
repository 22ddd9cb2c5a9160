//! An upgrade beside a node that stays down.

use countersign_testkit::{Cluster, Reservation};

use crate::{SAMPLES, spec, unpack, write};

#[test]
fn the_rules_can_be_raised_while_a_node_is_down() {
    let mut cluster = Cluster::start_with(spec(), Reservation::for_sample, |to| unpack(SAMPLES[1], to));
    // The approvers forget which program it ran.
    let approvers = cluster.with_role("approver");
    cluster.kill(&["n3"]);
    cluster.kill(&approvers);
    cluster.restart(&approvers);
    cluster.wait_for_status("n3 is dead", |status| status.node("n3").state == "dead");
    write::enact(&cluster, "upgrade", "upgrade");
}
