//! Each node's version of a disputed row lasts until the settlement, whatever becomes of the copy that held it.

use countersign_types::disk::Space;
use countersign_types::dispute::{Disclosure, Dispute, Inquiry};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Message, ProcessId, Role};

use crate::cluster::{Cluster, DEAD_AFTER_MS, DELETE_AFTER_MS, FIRST, bytes};
use crate::disputes::{dispute, ruling, settle};

/// What a node tells operators: whether a copy there lists a dispute, and the node's version if it has one.
fn shown(cluster: &mut Cluster, node: ProcessId) -> (bool, Option<Option<Bytes>>) {
    cluster.lost.clear();
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Disclosure { .. })));
    cluster.inquire(&Inquiry::Versions { from: Cursor::START });
    cluster.run(100);
    cluster.heal();
    let answer = cluster.lost.drain(..).find(|sent| sent.from.id == node).expect("the node answers");
    let Message::Client(ClientMessage::Disclosure { disclosure, .. }) = answer.message else {
        unreachable!()
    };
    let Disclosure::Versions { mut versions, .. } = *disclosure else { panic!("{disclosure:?}") };
    versions.pop().map_or((false, None), |it| (it.range.is_some(), it.version))
}

fn version(value: &str) -> Option<Option<Bytes>> {
    Some(Some(bytes(value)))
}

/// The first two voters hold "first" and "second". The third has been replaced by the last node, which has no version.
fn after_a_repair() -> (Cluster, [ProcessId; 3], Dispute) {
    let mut cluster = Cluster::new(4, 1);
    let ([first, second, lost], spare) = (cluster.voters(), cluster.spare());
    let dispute = dispute(&mut cluster, Space::Data, b"k");
    cluster.crash(lost);
    cluster.run_until("it was repaired", |cluster| cluster.voters().contains(&spare));
    cluster.run(1_000);
    (cluster, [first, second, spare], dispute)
}

#[test]
fn a_copy_with_no_version_lists_the_dispute_and_invents_none_even_after_a_split() {
    let (mut cluster, [first, _, new], _) = after_a_repair();
    assert_eq!(shown(&mut cluster, new), (true, None));
    cluster.split("c");
    cluster.run(1_000);
    assert_eq!(shown(&mut cluster, new), (true, None));
    assert_eq!(shown(&mut cluster, first), (true, version("first")));
}

#[test]
fn a_version_outlasts_an_image_from_past_a_split() {
    let (mut cluster, [_, away, _], _) = after_a_repair();
    cluster.lose(move |sent| sent.touches(away));
    cluster.outrun_the_logs("a");
    let child = cluster.split("c");
    cluster.heal();
    cluster.run_until("it took the upper half", |it| it.copy(away, child).is_some_and(|it| it.imaged_at > 0));
    cluster.run(2 * DELETE_AFTER_MS);
    assert_eq!(shown(&mut cluster, away), (true, version("second")));
}

#[test]
fn a_row_that_is_absent_is_a_version_and_stays_one_after_an_image() {
    let mut cluster = Cluster::new(3, 1);
    let [_, _, sound] = cluster.voters();
    dispute(&mut cluster, Space::Data, b"k");
    cluster.lose(move |sent| sent.touches(sound));
    cluster.outrun_the_logs("a");
    cluster.heal();
    cluster.run_until("it took an image", |cluster| cluster.copy(sound, FIRST).unwrap().imaged_at > 0);
    cluster.run(1_000);
    cluster.restart(sound);
    cluster.run(1_000);
    assert_eq!(shown(&mut cluster, sound), (true, Some(None)));
}

#[test]
fn a_node_that_was_repaired_around_keeps_its_version_until_the_settlement() {
    [false, true].into_iter().for_each(settle_after_a_return);
}

fn settle_after_a_return(is_down_then: bool) {
    let mut cluster = Cluster::new(4, 1);
    let ([_, away, _], spare) = (cluster.voters(), cluster.spare());
    cluster.write("other");
    let dispute = dispute(&mut cluster, Space::Data, b"k");
    cluster.lose(move |sent| sent.touches(away));
    cluster.run_until("it was repaired", |cluster| cluster.voters().contains(&spare));
    cluster.drain(away);
    cluster.heal();
    cluster.run_until("its copy was dropped", |cluster| cluster.copy(away, FIRST).is_none());
    cluster.run(2 * DELETE_AFTER_MS);
    assert_eq!(shown(&mut cluster, away), (false, version("second")));
    assert_eq!(Vec::from_iter(cluster.disk(away).contents(Space::Data).into_keys()), [bytes("k")]);

    is_down_then.then(|| cluster.stop(away));
    let settlement = ruling(&cluster, &dispute, Some("k"));
    settle(&mut cluster, settlement);
    is_down_then.then(|| cluster.start(away));
    cluster.run(2_000 + 2 * DELETE_AFTER_MS);
    assert_eq!(shown(&mut cluster, away), (false, None));
    assert!(cluster.disk(away).contents(Space::Data).is_empty());
}

#[test]
fn a_drain_waits_though_another_voter_has_been_given_up() {
    let mut cluster = Cluster::new(4, 1);
    let [_, drained, away] = cluster.voters();
    let dispute = dispute(&mut cluster, Space::Data, b"k");
    let nodes = cluster.with_role(Role::Node);
    cluster.drain(drained);
    cluster.run(1_000);
    // Approvers still hear it, so it is never declared dead.
    cluster.lose(move |sent| sent.touches(away) && nodes.contains(&sent.from.id) && nodes.contains(&sent.to));
    for _ in 0..3 * DEAD_AFTER_MS / 100 {
        cluster.run(100);
        let joint = cluster.copy(drained, FIRST).unwrap().shape.joint;
        assert!(joint.is_none_or(|it| it.leaving.node != drained), "it has begun to leave");
    }
    cluster.heal();
    cluster.run(20_000);
    assert!(cluster.copy(drained, FIRST).is_some() && cluster.map().shape(FIRST).unwrap().has_voter(drained));

    let settlement = ruling(&cluster, &dispute, Some("k"));
    settle(&mut cluster, settlement);
    cluster.run_until("the drain ended", |cluster| cluster.copy(drained, FIRST).is_none());
}

#[test]
fn a_split_passes_on_the_dispute_about_a_list_of_snapshots() {
    let mut cluster = Cluster::new(3, 1);
    let voters = cluster.voters();
    dispute(&mut cluster, Space::Past, b"");
    let child = cluster.split("m");
    cluster.run_until("it had the child", |it| it.copy(voters[2], child).is_some());
    let listed = cluster.copy(voters[2], child).unwrap().disputes.to_vec();
    assert!(listed.len() == 1 && listed[0].row.key == "m", "{listed:?}");
    cluster.run(1_000);
    assert_eq!(shown(&mut cluster, voters[0]), (true, version("first")));
}
