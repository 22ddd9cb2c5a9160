//! An acknowledged write is lost if operators vouch for an old disk, and approvers have lost their deposits. The copy that still has it keeps it, and says so.

use std::slice;

use countersign_faults::{Fault, damage};
use countersign_testkit::{Cluster, Reply, Spec, eventually};

use crate::alterations::*;

/// Which of the two copies that acknowledge the write keeps its disk.
#[derive(PartialEq)]
enum Keeper {
    Leader,
    Follower,
}

/// With a fourth node the keeper is replaced while it is away. A second write tells it that the first is committed.
fn lose_acknowledged_writes(nodes: usize, keeper: Keeper, values: &[&str]) {
    let mut cluster = Cluster::start(Spec { nodes, racks: nodes, ranges: 4, ..Spec::default() });
    let ([leader, follower, down], approvers) = (voters_in(&cluster), cluster.with_role("approver"));
    wait_until_leads(&cluster, &leader);
    assert_eq!(cluster.client().insist(&["SET", KEY, "before"]), Reply::ok());
    let (keeper, restored) = if keeper == Keeper::Leader { (leader, follower) } else { (follower, leader) };

    // No one may remember how far the disk got, or it would be found old and nothing would be lost.
    let mut others = cluster.names(|it| it.role == "node" && it.name != keeper && it.name != restored);
    assert!(others.contains(&down));
    others.extend(cluster.with_role("coordinator"));
    cluster.kill(&others);
    let (disk, backup) = (cluster.member(&restored).data_dir.clone(), cluster.scratch().join("backup"));
    cluster.pause(&[&restored]);
    damage::copy(&disk, &backup);
    cluster.resume(&[&restored]);
    for value in values {
        assert_eq!(cluster.client().insist(&["SET", KEY, value]), Reply::ok());
    }
    cluster.lose_power(&[&keeper, &restored]);
    cluster.kill(&approvers);
    approvers.iter().for_each(|name| damage::lose_depot(&cluster.member(name).data_dir));
    damage::copy(&backup, &disk);
    others.extend(approvers);
    others.push(restored.clone());
    cluster.restart(&others);
    cluster.vouch_for(&[restored]);
    assert_eq!(cluster.client().insist(&["GET", KEY]), Reply::bulk("before"));
    assert_eq!(cluster.client().insist(&["SET", FILLER_KEY, "after"]), Reply::ok());
    eventually("a spare node has taken the keeper's place", || {
        (nodes == 3 || !cluster.locate(KEY).voters.contains(&keeper)).then_some(()).ok_or("none has".into())
    });

    cluster.restart(&[&keeper]);
    let alert = await_alert(&cluster, "writes-dropped");
    assert!(alert.culprit.as_ref() == Some(&keeper) && alert.detail.contains(KEY), "{alert:?}");
    assert_eq!(kept_values(&cluster, &[&keeper], KEY), values);
    cluster.wait_until_repaired();
    cluster.kill(&[&keeper]);
    cluster.restart(&[&keeper]);
    cluster.wait_until_repaired();
    assert_eq!(kept_values(&cluster, &[&keeper], KEY), values);
    assert_eq!(cluster.client().insist(&["GET", KEY]), Reply::bulk("before"));
    cluster.assert_clean();
    if nodes > 3 {
        cluster.enact(&format!("drain {keeper}"));
        let stops = |cluster: &Cluster| {
            let refusal = cluster.try_enact(&format!("retire {keeper}")).expect_err("it would erase them");
            refusal.contains("--allow kept").then_some(()).ok_or(refusal)
        };
        eventually("the drained node's retirement stops at what it keeps", || stops(&cluster));
        // Approvers that restart know nothing of its heartbeats.
        let approvers = ["a1", "a2", "a3", "a4"];
        cluster.terminate(&[&keeper]);
        cluster.terminate(&approvers);
        cluster.restart(&approvers);
        cluster.wait_for_status("it is declared dead", |status| {
            status.nodes.iter().any(|node| node.name == keeper && node.state == "dead")
        });
        stops(&cluster).expect("it would erase them at its next start");
    }
}

#[test]
fn a_leader_keeps_and_reports_an_acknowledged_write_that_it_must_drop() {
    lose_acknowledged_writes(3, Keeper::Leader, &["lost"]);
}

#[test]
fn so_does_a_follower_that_had_committed_some() {
    lose_acknowledged_writes(3, Keeper::Follower, &["lost", "lost too", "lost as well"]);
}

#[test]
fn and_a_copy_that_has_been_replaced() {
    lose_acknowledged_writes(4, Keeper::Leader, &["lost"]);
}

#[test]
fn the_tail_of_a_deposed_leader_is_kept_and_not_reported() {
    let mut rig = start_with(&["SET", KEY, "before"], Reply::ok());
    let [leader, followers @ ..] = voters(&rig);
    wait_until_leads(&rig.cluster, &leader);
    rig.cut(slice::from_ref(&leader), &followers);
    let reply = rig.cluster.client().call(&["SET", KEY, "superseded"]).expect("the router answers");
    rig.note(format_args!("the write to the deposed leader got {reply:?}"));
    rig.inject(Fault::Kill, slice::from_ref(&leader));
    assert_eq!(rig.cluster.client().insist(&["SET", KEY, "after"]), Reply::ok());
    rig.heal(Fault::CutOneLink, &[]);
    rig.heal(Fault::Kill, slice::from_ref(&leader));

    rig.wait_until_healthy();
    assert_eq!(kept_values(&rig.cluster, &[&leader], KEY), ["superseded"]);
    assert_every_leader_replies(&mut rig, &["GET", KEY], &Reply::bulk("after"));
    assert!(alerts_of(&rig.cluster, "writes-dropped").is_empty());
    rig.finish();
}
