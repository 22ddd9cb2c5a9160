//! A copy whose outcome of a payment was altered.

use countersign_kv::locks::rows::is_outcome;
use countersign_types::ProcessId;
use countersign_types::disk::{Space, Store};
use countersign_types::transaction::Name;

use crate::altered::has_manifest;
use crate::cluster::{Cluster, FIRST};
use crate::transactions::{
    ALICE, BANK, assert_balances, await_no_locks, balances, checkpoint, first_router, is_finish, pay, stop_at,
};

/// The node's one outcome no longer decodes. A node reads such rows from its store only as it starts.
fn alter_outcome(cluster: &mut Cluster, node: ProcessId) {
    checkpoint(cluster, node);
    let (key, outcome) =
        cluster.disk(node).contents(Space::Locks).into_iter().find(|(key, _)| is_outcome(key)).unwrap();
    let mut store = cluster.disk(node).store();
    store.write(Space::Locks, &key, Some(&[&outcome[..], b"more"].concat()));
    store.checkpoint();
    cluster.disk(node).complete_all();
    cluster.restart(node);
}

#[test]
fn a_voter_gets_its_image_after_an_altered_outcome_was_resolved() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, altered, behind] = cluster.voters();
    [ALICE, BANK].into_iter().for_each(|account| cluster.set(account, "100"));
    stop_at(&mut cluster, pay("1", 30), is_finish);
    assert_eq!(cluster.await_result(0), balances([70, 130]));
    alter_outcome(&mut cluster, altered);

    // The payment is resolved and its outcome deleted, before a comparison can outvote the altered copy.
    cluster.lose(move |sent| has_manifest(sent, leader));
    cluster.restart(first_router(&cluster));
    await_no_locks(&mut cluster);

    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    let missed = cluster.copy(leader, FIRST).unwrap().applied.index;
    cluster.heal();
    cluster.run(60_000);

    // The range serves, and operators have nothing to settle.
    assert_balances(&mut cluster, [70, 130]);
    for space in [Space::Data, Space::Once, Space::Past, Space::Locks] {
        assert_eq!(cluster.disk(leader).contents(space), cluster.disk(altered).contents(space));
    }
    assert!(cluster.copy(leader, FIRST).unwrap().disputes.is_empty());

    let copy = cluster.copy(behind, FIRST).unwrap();
    assert!(
        copy.consistent && copy.applied.index >= missed,
        "the voter gets no image:\n{}{:?}",
        cluster.describe(),
        cluster.details
    );
    cluster.settle();
}

/// Names go by dates, and the numbers of writes do not.
#[test]
fn so_does_one_whose_holders_differ_in_a_name_above_all_their_writes() {
    let mut cluster = Cluster::new(3, 1);
    let [_, altered, behind] = cluster.voters();
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    let name = Name { number: (cluster.now.unix_ms + 3_600_000) * 1_000, driver: Default::default() };
    cluster.node_mut(altered).resolved_mut(FIRST).unwrap().insert(name);
    cluster.heal();
    cluster.settle();
}
