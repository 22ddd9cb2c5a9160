//! Every fault strikes the leader of the hottest key twice: in a quiet cluster, and amid moves and splits.

use std::time::Duration;

use countersign_faults::Fault;
use countersign_testkit::{Load, LoadSpec, Spec};

use crate::{arguments, endure, start};

fn quietly_and_amid_changes(fault: Fault) {
    let arguments = arguments("--range-bytes=100000 --repair-bytes-per-s=200000 --delete-after=2s");
    let mut rig = start(Spec { arguments, ..Spec::default() });
    rig.pay_across_tags();
    let victims = rig.busiest_leader();
    if !rig.can_inject(fault, &victims) {
        // A node saves the command log only once something has happened in it.
        endure(&mut rig, Fault::Pause, &victims, |rig| rig.outwait_death());
    }
    endure(&mut rig, fault, &victims, |_| ());

    // A node that returns from the dead draws its copies home. Those moves involve no failed copy, so the
    // fault is still each range's only one. Growth makes ranges split meanwhile.
    let rest = Duration::from_millis(50);
    let growth = LoadSpec {
        name: "growth",
        keys: 20_000,
        value_bytes: 1000,
        clients: 2,
        rest,
        write_share: 1.0,
        pipeline: 8,
        ..LoadSpec::default()
    };
    let growth = Load::start(&rig.cluster, growth);
    rig.inject(Fault::Kill, &victims);
    rig.cluster.wait_for_status("the dead node's copies are replaced, and ranges split", |status| {
        status.node(&victims[0]).copies == 0
            && status.under_replicated == 0
            && status.ranges > rig.cluster.spec().ranges as u64
    });
    let (next_victims, before) = (rig.busiest_leader(), rig.cluster.status());
    rig.heal(Fault::Kill, &victims);
    rig.cluster.wait_for_status("copies are moving home", |status| status.node(&victims[0]).copies > 0);
    endure(&mut rig, fault, &next_victims, |rig| rig.outwait_death());

    growth.finish();
    let after = rig.finish().status;
    assert!(
        after.moves_done > before.moves_done && after.ranges > before.ranges,
        "{before:?} and then {after:?}"
    );
}

macro_rules! tests {
    ($($name:ident: $fault:ident,)*) => {$(
        #[test]
        fn $name() {
            quietly_and_amid_changes(Fault::$fault);
        }
    )*};
}

tests! {
    kill: Kill,
    pause: Pause,
    deafen: Deafen,
    mute: Mute,
    strand: Strand,
    cut_one_link: CutOneLink,
    date_forward: DateForward,
    empty_disk: EmptyDisk,
    old_disk: OldDisk,
    flip_log: FlipLog,
    flip_store: FlipStore,
    flip_files: FlipFiles,
    torn_write: TornWrite,
    failed_sync: FailedSync,
    hung_disk: HungDisk,
    full_disk: FullDisk,
}
