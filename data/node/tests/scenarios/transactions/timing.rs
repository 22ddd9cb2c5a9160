//! Each cause of a delay is reported as its own phase.

use countersign_types::spent::{Phase, Spent};

use super::*;

const HELD_MS: Millis = 160;

/// The second router sends the command, and all is mended after a while.
#[track_caller]
fn assert_waits_for(phase: Phase, cluster: &mut Cluster, command: Command, mend: fn(&mut Cluster)) -> Spent {
    let began_ms = cluster.now_ms();
    cluster.submit_command(1, command);
    cluster.deliver_all();
    cluster.run(HELD_MS);
    mend(cluster);
    cluster.deliver_all();
    cluster.await_result(1).unwrap();
    let spent = cluster.dispatcher(1).spent().unwrap();
    assert_eq!(Millis::from(spent.total_ms()), cluster.now_ms() - began_ms, "{spent:?}");
    assert!(Millis::from(spent[phase]) >= HELD_MS && spent.node.is_some(), "{spent:?}");
    spent
}

fn deliver_lost(cluster: &mut Cluster) {
    cluster.heal();
    let lost = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&lost);
}

#[test]
fn a_wait_for_a_lock_is_reported_as_one() {
    for command in [pay("2", 1), get(ALICE)] {
        assert_waits_for(Phase::Locks, &mut unfinished(), command, deliver_lost);
    }
}

#[test]
fn a_wait_for_syncs_is_reported_as_one() {
    let mut cluster = two_ranges(3);
    cluster.slow_logs = cluster.with_role(Role::Node).into_iter().collect();
    assert_waits_for(Phase::Sync, &mut cluster, pay("1", 1), |cluster| cluster.slow_logs.clear());
}

#[test]
fn a_wait_for_the_network_is_reported_as_one_and_names_its_node() {
    let mut cluster = two_ranges(3);
    cluster.lose(|sent| carries(sent, is_decide));
    let spent = assert_waits_for(Phase::Network, &mut cluster, pay("1", 1), deliver_lost);
    assert_eq!(spent.node, cluster.router(1).likely_leader(BANK.as_bytes()));
}
