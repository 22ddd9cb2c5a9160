//! Three sites, with a round trip of 5 ms between any two.

use std::time::{Duration, Instant};

use countersign_faults::{Fault, Rig};
use countersign_testkit::{Reply, Spec, Status};

use crate::{arguments, endure, start};

const ROUND_TRIP: Duration = Duration::from_millis(5);

/// No copy moves without a cause. On a crowded machine, approvers must not take a node for lost before the rest of its site.
fn three_sites() -> Rig {
    let arguments = arguments("--sites=3 --balance-moves-per-minute=0");
    let rig = start(Spec { arguments, dead_after: Duration::from_secs(6), ..Spec::default() });
    rig.set_sites_apart(ROUND_TRIP);
    rig
}

fn wait_until_down(rig: &Rig, site: &str) -> Status {
    let advice = format!("draft drain --site {site}");
    rig.cluster
        .wait_for_status("the site is down", |status| status.blocked.iter().any(|it| it.contains(&advice)))
}

#[test]
fn a_site_that_is_cut_off_keeps_its_copies_and_a_lost_rack_is_repaired_inside_its_site() {
    let mut rig = three_sites();
    let (mut client, began) = (rig.cluster.client(), Instant::now());
    assert_eq!(client.insist(&["SET", "far", "away"]), Reply::ok());
    assert!(began.elapsed() >= ROUND_TRIP, "the write reached no other site");

    let (site, before) = (rig.cluster.site("s2"), rig.cluster.wait_until_repaired());
    let others = rig.cluster.names(|member| !site.contains(&member.name));
    rig.cut(&site, &others);
    rig.cut(&others, &site);
    rig.write_everywhere();
    let after = wait_until_down(&rig, "s2");
    assert!(after.nodes.iter().all(|node| node.state != "dead"), "{after:?}");
    assert_eq!((after.moves_open, after.moves_done), (0, before.moves_done));
    rig.heal(Fault::Isolate, &site);
    rig.wait_until_healthy();

    let rack = rig.cluster.rack("r1");
    endure(&mut rig, Fault::Kill, &rack, |rig| {
        let repaired = rig.cluster.wait_until_repaired();
        assert_eq!((repaired.node("n4").copies, repaired.short_of_sites), (repaired.ranges, 0));
    });
    rig.finish();
}

#[test]
fn a_destroyed_site_loses_no_write_and_operators_move_its_copies_away_and_back() {
    let mut rig = three_sites();
    rig.pay_across_tags();
    rig.load.wait_for_writes(500);
    let site = rig.cluster.site("s3");
    rig.cluster.lose_power(&site);
    site.iter().for_each(|name| std::fs::remove_dir_all(&rig.cluster.member(name).data_dir).unwrap());
    rig.write_everywhere();
    rig.load.read_back();
    wait_until_down(&rig, "s3");

    rig.cluster.enact("drain --site s3 --allow sites");
    let status = rig.cluster.wait_until_repaired();
    assert_eq!((status.short_of_sites, status.short_of_racks), (status.ranges, 0));

    rig.restart(&site);
    rig.cluster.enact("undrain --site s3");
    rig.cluster.wait_for_status("the copies are back", |status| status.short_of_sites == 0);
    rig.finish();
}
