//! Real clusters under checked load. Every test ends with all the checks of `Rig::finish`.

mod alterations;
mod answers;
mod breaks;
mod capacity;
mod comparing;
mod contention;
mod control_plane;
mod costly_leader;
mod costs;
mod dropped;
mod each_fault;
mod floods;
mod forwarders;
mod images;
mod memory;
mod merges;
mod names;
mod outsiders;
mod proofs;
mod racks;
mod reading;
mod restarts;
mod retirement;
mod service;
mod sites;
mod spare;
mod upgrades;

use countersign_faults::{Fault, Rig};
use countersign_testkit::{LoadSpec, Spec};

fn start(spec: Spec) -> Rig {
    Rig::start(Spec { routers: 2, ..spec }, LoadSpec::default(), 1)
}

fn arguments(line: &str) -> Vec<String> {
    line.split(' ').map(String::from).collect()
}

/// Service goes on while the fault lasts, and the cluster is whole again after it.
#[track_caller]
fn endure(rig: &mut Rig, fault: Fault, victims: &[String], meanwhile: impl FnOnce(&Rig)) {
    rig.inject(fault, victims);
    rig.write_everywhere();
    rig.load.wait_for_writes(200);
    meanwhile(rig);
    rig.heal(fault, victims);
    rig.wait_until_healthy();
}
