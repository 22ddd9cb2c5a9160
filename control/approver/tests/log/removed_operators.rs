//! What the keys of operators who have been removed can do to a process that has the newest charter file.

use countersign_chain::{Auditor, ChainClient, Ledger, OpenError, Rejection, Start};
use countersign_rules::Entry;
use countersign_testbed::dated_epoch;
use countersign_testbed::key;
use countersign_types::block::{Epoch, Succession};
use countersign_types::charter::Endorsed;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Charter, Identity, ProcessId, Role, SecretKey, Signable};

use crate::harness::Cluster;
use crate::old_keys::{amend, assert_follows_the_true_log, certify, offer, start_misled};
use crate::script::{N0, next_block};

fn successors() -> [SecretKey; 2] {
    ["dev", "eve"].map(key)
}

fn endorsed_today<T: Signable>(cluster: &Cluster, value: T) -> Endorsed<T> {
    let sign = |key: SecretKey| (key.public(), key.sign(&cluster.genesis.cluster(), &value));
    Endorsed { signatures: successors().map(sign).into(), value }
}

/// Replaces the operators, whose keys `cluster.keys` goes on signing with. Returns the ledger from before.
fn replace_operators(cluster: &mut Cluster) -> Ledger {
    let before = cluster.ledger();
    let removal = cluster.keys.amendment(|charter| {
        charter.operators = successors().map(|key| key.public()).into();
        charter.operator_names.clear();
        // So that this very charter can be put into an epoch that has not lapsed.
        charter.lapses_ms = Some(u64::MAX);
    });
    amend(cluster, removal);
    cluster.filed = cluster.ledger().lineage().clone();
    before
}

/// An epoch after this ledger, whose last three approvers' keys are the thief's.
fn stolen_epoch(cluster: &Cluster, before: &Ledger, number: u32) -> (Endorsed<Epoch>, Vec<Identity>) {
    let mut charter = Charter { number, ..Charter::clone(before.map().charter()) };
    let mut take = |&id: &ProcessId| {
        let member = &mut charter.members[usize::from(id.0)];
        let key = key(&format!("stolen {}", member.name));
        member.former_keys.push(std::mem::replace(&mut member.key, key.public()));
        Identity { key, ..cluster.keys.identity(id) }
    };
    let keys = cluster.approvers[1..].iter().map(&mut take).collect();
    (cluster.keys.endorse(dated_epoch(before.head(), charter)), keys)
}

fn with_epoch(mut ledger: Ledger, epoch: Endorsed<Epoch>) -> Ledger {
    assert_eq!(ledger.learn_epoch(&ledger.lineage().revisions_to([Succession::Epoch(epoch)])), Ok(true));
    ledger
}

#[test]
fn their_epoch_is_refused_when_it_is_announced_or_ends_a_checkpoint() {
    for (number, is_announced, role) in [1, 2, 9].into_iter().flat_map(|number| {
        [
            (number, true, Role::Router),
            (number, false, Role::Router),
            (number, true, Role::Node),
            (number, false, Role::Node),
        ]
    }) {
        let mut cluster = Cluster::running(1);
        let before = replace_operators(&mut cluster);
        let (liar, victim) = (cluster.approvers[0], if role == Role::Node { N0 } else { cluster.routers[1] });
        let forged = with_epoch(before.clone(), stolen_epoch(&cluster, &before, number).0);
        if is_announced {
            let announcement = ChainMessage::Charters(forged.lineage().revisions());
            start_misled(&mut cluster, liar, victim, before.head(), announcement);
        } else {
            offer(&mut cluster, liar, victim, forged.checkpoint().unwrap());
        }
        assert_eq!(cluster.chain(victim).charter(), cluster.map().charter());
        assert_follows_the_true_log(&mut cluster, victim, "a0");
    }
}

#[test]
#[should_panic(expected = "it took the removed operators' epoch")]
fn known_issue_their_epoch_is_refused_by_a_process_whose_file_and_log_are_from_before_their_removal() {
    let mut cluster = Cluster::running(1);
    let before = replace_operators(&mut cluster);
    let (liar, router) = (cluster.approvers[0], cluster.routers[1]);
    let (epoch, _) = stolen_epoch(&cluster, &before, 2);
    let announcement = ChainMessage::Charters(with_epoch(before.clone(), epoch).lineage().revisions());
    (cluster.filed, cluster.keys.map) = (before.lineage().clone(), before.map().clone());
    start_misled(&mut cluster, liar, router, before.head(), announcement);
    cluster.run(10_000);
    assert_eq!(cluster.chain(router).charter().number, 1, "it took the removed operators' epoch");
}

#[test]
fn their_epoch_is_refused_in_a_block() {
    let mut cluster = Cluster::running(1);
    let (liar, x1) = (cluster.approvers[0], cluster.routers[1]);
    replace_operators(&mut cluster);
    let genesis = Ledger::genesis(&cluster.genesis).unwrap();
    let (epoch, keys) = stolen_epoch(&cluster, &genesis, 1);
    let block =
        certify(next_block(&mut with_epoch(genesis, epoch.clone()), 1, &[Entry::Epoch(epoch)]), &keys);
    let head = block.certified.header.head();
    start_misled(&mut cluster, liar, x1, head, ChainMessage::Blocks { blocks: vec![block], head });
    assert_eq!((cluster.height(x1), cluster.chain(x1).charter()), (0, cluster.map().charter()));
}

#[test]
fn a_process_whose_log_has_removed_them_refuses_their_checkpoint_whatever_its_file() {
    let mut cluster = Cluster::running(1);
    let before = replace_operators(&mut cluster);
    let forged = with_epoch(before.clone(), stolen_epoch(&cluster, &before, 2).0);
    assert!(Ledger::from_checkpoint(before.lineage(), &forged.checkpoint().unwrap()).is_ok());
    assert!(Ledger::from_checkpoint(cluster.ledger().lineage(), &forged.checkpoint().unwrap()).is_err());
}

#[test]
fn their_epoch_gains_nothing_by_leading_up_to_a_true_one() {
    let mut cluster = Cluster::running(1);
    let before = replace_operators(&mut cluster);
    let charter = |number| Charter { number, ..Charter::clone(cluster.map().charter()) };
    let true_one = endorsed_today(&cluster, dated_epoch(cluster.ledger().head(), charter(3)));
    assert_eq!(cluster.filed.check_line(with_epoch(cluster.ledger(), true_one.clone()).lineage()), Ok(()));
    // Number 1 is today's very charter, put after another block.
    for number in [1, 2] {
        let stolen = cluster.keys.endorse(dated_epoch(before.head(), charter(number)));
        let forged = with_epoch(with_epoch(before.clone(), stolen), true_one.clone());
        assert!(cluster.filed.check_line(forged.lineage()).is_err());
    }
}

#[test]
fn an_epoch_of_todays_operators_may_discard_the_files_charter() {
    let mut cluster = Cluster::running(1);
    let mut kept = cluster.ledger();
    let rival =
        cluster.keys.amendment(|charter| charter.operators.extend(successors().map(|key| key.public())));
    let block = next_block(&mut kept, 1, &[Entry::Amendment(rival.clone())]);
    kept.extend(cluster.certify(block, &cluster.approvers)).unwrap();
    replace_operators(&mut cluster);
    assert!(cluster.filed.check_line(kept.lineage()).is_err());

    let epoch = dated_epoch(kept.head(), Charter { number: 2, ..rival.value });
    let kept = with_epoch(kept, endorsed_today(&cluster, epoch));
    assert!(Ledger::from_checkpoint(&cluster.filed, &kept.checkpoint().unwrap()).is_ok());
}

#[test]
fn no_amendment_before_an_epoch_takes_its_place() {
    let cluster = Cluster::running(1);
    let (mut ledger, amendment) = (cluster.ledger(), cluster.keys.amendment(|it| it.limits.once_ms = 1));
    let block = next_block(&mut ledger, 1, &[Entry::Amendment(amendment)]);
    let mut parent = ledger.head();
    parent.height += 10;
    let epoch = cluster.keys.endorse(dated_epoch(parent, cluster.keys.amendment(|_| {}).value));
    let outcome = with_epoch(ledger, epoch).extend(cluster.certify(block, &cluster.approvers));
    assert_eq!(outcome.err(), Some(Rejection::Void));
}

#[test]
fn a_saved_map_that_they_signed_is_dropped_by_a_router_and_stops_a_node() {
    let mut cluster = Cluster::running(1);
    let before = replace_operators(&mut cluster);
    let forged = with_epoch(before.clone(), stolen_epoch(&cluster, &before, 1).0);
    let open = |id| {
        let mut files = countersign_memory::MemoryDisk::default().files();
        countersign_types::disk::Files::replace(&mut files, "ledger", &forged.checkpoint().unwrap()).unwrap();
        let (genesis, charter, lineage) =
            (cluster.genesis.clone(), cluster.map().charter().clone(), cluster.filed.clone().into());
        ChainClient::open(
            Start { identity: cluster.keys.identity(id), genesis, charter, lineage, seed: 1 },
            Box::new(files),
        )
    };
    let router = open(cluster.routers[1]).unwrap();
    assert_eq!((router.head().height, router.charter()), (0, cluster.map().charter()));
    assert!(matches!(open(N0), Err(OpenError::RivalLog(_))));
}

#[test]
fn an_audit_follows_an_epoch_whose_operators_came_of_a_discarded_amendment() {
    let mut cluster = Cluster::running(1);
    let mut kept = replace_operators(&mut cluster);
    let charter = Charter { number: 2, ..Charter::clone(cluster.map().charter()) };
    let epoch = endorsed_today(&cluster, dated_epoch(kept.head(), charter));
    cluster.filed.admit(Succession::Epoch(epoch.clone())).unwrap();
    let mut auditor = Auditor::after(kept.clone()).with_file(&cluster.filed);
    kept.learn_epoch(&cluster.filed.revisions()).unwrap();
    let block = cluster.certify(next_block(&mut kept, 1, &[Entry::Epoch(epoch)]), &cluster.approvers);
    assert_eq!(auditor.replay(block).err(), None);
}

#[test]
fn a_node_on_a_discarded_branch_starts_with_the_epochs_file_although_its_operators_are_others() {
    let mut cluster = Cluster::running(1);
    let mut discarded = replace_operators(&mut cluster);
    let charter = Charter { number: 2, ..Charter::clone(cluster.map().charter()) };
    let epoch = endorsed_today(&cluster, dated_epoch(cluster.ledger().head(), charter));
    let mut rival = Charter { number: 1, ..Charter::clone(discarded.map().charter()) };
    rival.limits.once_ms += 1;
    rival.follows = cluster.map().charter().follows;
    let block = next_block(&mut discarded, 1, &[Entry::Amendment(cluster.keys.endorse(rival))]);
    discarded.extend(cluster.certify(block, &cluster.approvers)).unwrap();

    cluster.filed.admit(Succession::Epoch(epoch.clone())).unwrap();
    cluster.submit(&Entry::Epoch(epoch));
    cluster.within(8_000, "the epoch", |cluster| cluster.map().charter().number == 2);
    let mut files = cluster.disks.entry(N0).or_default().files();
    countersign_types::disk::Files::replace(&mut files, "ledger", &discarded.checkpoint().unwrap()).unwrap();
    cluster.start(N0);
    cluster.within(8_000, "the true log", |cluster| cluster.chain(N0).head() == cluster.ledger().head());
}
