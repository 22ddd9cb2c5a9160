//! A disk is believed only on a proof that covers every majority, and any sign of a lost promise voids the proof.

use countersign_types::command::Op;

use crate::cluster::{Cluster, FIRST, bytes};

#[test]
fn a_leader_that_dies_before_its_own_sync_catches_up_without_an_image() {
    let mut cluster = Cluster::storing_missed(3, 1, 1 << 20);
    let [leader, down, _] = cluster.voters();
    cluster.write("a");
    let synced = cluster.disk(leader).image();
    cluster.slow_logs.insert(leader);
    for router in 0..2 {
        cluster.submit(router, Op::Set { key: bytes(&format!("b{router}")), value: bytes("b") });
        cluster.run(40);
    }
    cluster.crash(leader);
    cluster.disk(leader).restore(&synced);
    cluster.slow_logs.clear();
    (0..2).for_each(|router| _ = cluster.await_result(router));
    cluster.outrun_the_logs("c");

    cluster.crash(down);
    cluster.start(leader);
    cluster.assert_holds("a");
    assert_eq!(cluster.copy(leader, FIRST).unwrap().imaged_at, 0);
}
