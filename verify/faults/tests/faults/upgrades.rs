//! Two builds whose messages differ, in one cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use countersign_faults::Rig;
use countersign_testkit::{Spec, eventually, program};
use serde_json::Value;

use crate::start;

/// Replaces processes one at a time, as the guide does.
fn roll(rig: &mut Rig, names: &[String], to: &Path) {
    for name in names.chunks(1) {
        eventually("it can be stopped", || rig.cluster.ask::<Value>(&["can-stop", &name[0]]));
        rig.cluster.terminate(name);
        rig.cluster.argv_mut(&name[0])[0] = to.to_str().unwrap().into();
        rig.restart(name);
        rig.wait_until_healthy();
    }
    rig.note(format_args!("{names:?} run {}: {:?}", to.display(), rig.load.counts()));
}

#[track_caller]
fn await_versions(rig: &Rig, count: usize) -> BTreeSet<String> {
    eventually("status shows every process's version", || {
        let status: Value = rig.cluster.ask(&["status"])?;
        let processes = ["nodes", "others"].into_iter().flat_map(|list| status[list].as_array().unwrap());
        let versions: Option<BTreeSet<_>> =
            processes.map(|process| process["version"].as_str().map(String::from)).collect();
        versions.filter(|versions| versions.len() == count).ok_or(status.to_string())
    })
}

#[test]
#[ignore = "needs a second build: run scripts/rolling-upgrade"]
fn a_cluster_rolls_forward_and_back_and_takes_new_rules_only_once_all_know_them() {
    let next =
        PathBuf::from(std::env::var_os("COUNTERSIGN_NEXT_RELEASE").expect("scripts/rolling-upgrade sets it"));
    let present = program("countersign");
    let mut rig = start(Spec { dead_after: std::time::Duration::from_secs(10), ..Spec::default() });
    let names = |list: &str| crate::arguments(list);
    let (first, rest) = (names("n1 n2 n3 a1 a2 c1"), names("n4 n5 n6 a3 a4 c2"));
    let (routers, before) = (rig.cluster.with_role("router"), await_versions(&rig, 1));

    // Only stopping a router may cost a client anything: its connection.
    let failures = |rig: &Rig| (rig.load.counts().refused, rig.load.counts().unknown);
    let roll_unnoticed = |rig: &mut Rig, names: &[String], to: &Path| {
        let before = failures(rig);
        roll(rig, names, to);
        assert_eq!(failures(rig), before, "requests failed while {names:?} were replaced");
    };

    // Copies move, and the log grows, between every pairing of the two builds.
    roll_unnoticed(&mut rig, &first, &next);
    roll(&mut rig, &routers[..1], &next);
    await_versions(&rig, 2);
    rig.cluster.enact("drain n1");
    rig.cluster.wait_for_status("n1 is empty", |status| status.node("n1").copies == 0);
    rig.cluster.use_program(&next);
    rig.cluster.enact("undrain n1");
    let refusal = rig.cluster.ask::<Value>(&["draft", "upgrade"]).unwrap_err();
    assert!(refusal.contains("n4") && !refusal.contains("n3"), "{refusal}");

    roll_unnoticed(&mut rig, &rest, &next);
    roll(&mut rig, &routers[1..], &next);
    assert_ne!(await_versions(&rig, 1), before);
    let everyone = [first, rest].concat();
    roll_unnoticed(&mut rig, &everyone, &present);
    roll(&mut rig, &routers, &present);
    assert_eq!(await_versions(&rig, 1), before);

    roll_unnoticed(&mut rig, &everyone, &next);
    roll(&mut rig, &routers, &next);
    await_versions(&rig, 1);
    rig.cluster.enact("upgrade");

    // From here there is no way back, and a process that tries says why.
    let late = names("c2");
    rig.cluster.terminate(&late);
    rig.cluster.argv_mut("c2")[0] = present.to_str().unwrap().into();
    rig.restart(&late);
    eventually("the old program stops", || {
        if rig.cluster.is_running("c2") { Err("it runs".into()) } else { Ok(()) }
    });
    assert!(
        std::fs::read_to_string(&rig.cluster.member("c2").log).unwrap().contains("install a newer release")
    );
    rig.cluster.argv_mut("c2")[0] = next.to_str().unwrap().into();
    rig.restart(&late);
    println!("{:?}", rig.finish().load);
}
