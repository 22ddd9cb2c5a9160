//! Faults of the coordinators, the approvers and the date.

use std::fs::File;
use std::os::unix::fs::FileExt;

use countersign_faults::Fault;
use countersign_testkit::{Cluster, Reply, Spec, eventually};

use crate::{endure, start};

#[test]
fn data_is_served_and_leaders_are_elected_with_no_control_plane() {
    let mut rig = start(Spec::default());
    let leader = rig.busiest_leader();
    let control_plane = rig.cluster.names(|member| ["coordinator", "approver"].contains(&&*member.role));
    rig.inject(Fault::Kill, &control_plane);
    rig.outwait_death();
    rig.write_everywhere();
    rig.inject(Fault::Kill, &leader);
    rig.heal(Fault::Kill, &leader);
    rig.write_everywhere();
    // To go on without a node takes three approvers, and no coordinator.
    let three = &rig.cluster.with_role("approver")[..3];
    rig.inject(Fault::Kill, &leader);
    rig.heal(Fault::Kill, three);
    rig.write_everywhere();
    rig.load.wait_for_writes(1000);
    rig.load.read_back();
    rig.heal(Fault::Kill, &Vec::from_iter(control_plane.into_iter().filter(|name| !three.contains(name))));
    rig.cluster.wait_until_repaired();
    rig.heal(Fault::Kill, &leader);
    rig.finish();
}

#[test]
fn repair_goes_on_without_the_active_coordinator_and_one_approver() {
    let mut rig = start(Spec::default());
    let coordinator = rig.cluster.status().coordinator.expect("a coordinator is active");
    let silent = [coordinator, rig.cluster.with_role("approver").remove(0)];
    rig.inject(Fault::Pause, &silent);
    let leader = rig.busiest_leader();
    endure(&mut rig, Fault::Kill, &leader, |rig| drop(rig.cluster.wait_until_repaired()));
    rig.heal(Fault::Pause, &silent);
    rig.finish();
}

/// The log then needs the approver that had the fault, since another is down.
#[test]
fn an_approver_recovers_from_an_old_an_empty_and_a_damaged_disk() {
    let mut rig = start(Spec::default());
    let approvers = rig.cluster.with_role("approver");
    for (fault, approver) in
        [Fault::OldDisk, Fault::EmptyDisk, Fault::FlipFiles].into_iter().zip(approvers.chunks(1))
    {
        endure(&mut rig, fault, approver, |rig| rig.outwait_death());
    }
    rig.inject(Fault::Kill, &approvers[3..]);
    let leader = rig.busiest_leader();
    rig.inject(Fault::Kill, &leader);
    rig.write_everywhere();
    rig.load.wait_for_writes(200);
    rig.cluster.wait_until_repaired();
    // The node's revival needs the three as well.
    rig.heal(Fault::Kill, &leader);
    rig.cluster.wait_until_repaired();
    rig.heal(Fault::Kill, &approvers[3..]);
    rig.wait_until_healthy();
    rig.finish();
}

/// Its event loop is held up in the write of a vote or a block.
#[test]
fn an_approver_that_waits_for_disk_space_stops_when_told_to() {
    let mut rig = start(Spec::default());
    let approver = &rig.cluster.with_role("approver")[..1];
    rig.inject(Fault::FullDisk, approver);
    eventually("it waits for space", || {
        let status: serde_json::Value = rig.cluster.ask(&["status"])?;
        let is_silent = |other: &serde_json::Value| other["name"] == approver[0] && other["live"] == false;
        status["others"].as_array().unwrap().iter().any(is_silent).then_some(()).ok_or("it is heard".into())
    });
    rig.inject(Fault::Terminate, approver);
    rig.heal(Fault::Terminate, approver);
    rig.finish();
}

#[test]
fn no_jump_of_the_date_expires_an_id_or_stops_repair_for_good() {
    let mut rig = start(Spec::default());
    let (everyone, mut client) = (rig.cluster.names(|_| true), rig.cluster.client());
    let debit = ["ONCE", "payment-1", "DECRBY", "{dated}:balance", "5"];
    assert_eq!(client.insist(&debit), Reply::Integer(-5));
    for fault in [Fault::DateForward, Fault::DateBackward] {
        endure(&mut rig, fault, &everyone, |rig| {
            rig.outwait_death();
            assert_eq!(client.insist(&debit), Reply::Integer(-5));
        });
    }
    let leader = rig.busiest_leader();
    endure(&mut rig, Fault::Kill, &leader, |rig| drop(rig.cluster.wait_until_repaired()));
    assert_eq!(client.insist(&["GET", "{dated}:balance"]), Reply::bulk("-5"));
    rig.finish();
}

#[test]
fn a_flipped_bit_in_an_old_block_is_noticed_by_audit_and_fetched_again() {
    let cluster = Cluster::start(Spec::default());
    cluster.wait_for_status("the log has two blocks", |status| status.log_height >= 2);
    // With the others paused nothing can be fetched, so the audit meets the damage however soon it is found.
    let (damaged, others) = ("a2", ["a1", "a3", "a4"]);
    cluster.pause(&others);
    let path = cluster.member(damaged).data_dir.join("files/log.records");
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, 40).and_then(|()| file.write_all_at(&[byte[0] ^ 1], 40)).unwrap();
    let audit = cluster.run(&["audit"]);
    let printed = String::from_utf8_lossy(&audit.stdout);
    assert!(!audit.status.success() && printed.contains("a2 cannot read its block 1"), "{audit:?}");

    cluster.resume(&others);
    eventually("the block is back", || cluster.ask::<serde_json::Value>(&["audit"]));
    let alerts: serde_json::Value = cluster.ask(&["alerts"]).unwrap();
    assert!(alerts.to_string().contains("block 1 of its log is damaged"), "{alerts}");
}

#[test]
fn a_hold_is_refused_while_approvers_dates_are_fast_and_holds_once_they_are_corrected() {
    let mut rig = start(Spec::default());
    let (approvers, node) = (rig.cluster.with_role("approver"), rig.busiest_leader());
    rig.inject(Fault::DateForward, &approvers);
    let height = rig.cluster.status().log_height;
    rig.cluster.wait_for_status("a block bears the wrong date", |status| status.log_height > height + 1);
    let refusal = rig.cluster.try_enact(&format!("hold {} --for 1h", node[0])).unwrap_err();
    assert!(refusal.contains("correct whichever clock is wrong"), "{refusal}");

    rig.heal(Fault::DateForward, &approvers);
    rig.cluster.enact(&format!("hold {} --for 2h", node[0]));
    rig.inject(Fault::Kill, &node);
    rig.outwait_death();
    rig.outwait_death();
    let status: serde_json::Value = rig.cluster.ask(&["status"]).unwrap();
    assert!(status["blocked"].to_string().contains("held off their death"), "{status}");
    rig.heal(Fault::Kill, &node);
    rig.finish();
}
