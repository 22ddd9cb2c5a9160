//! Comparing copies finds what no answer has shown, and never lets an altered copy outvote a sound one.

use countersign_faults::{Fault, Rig};
use countersign_testkit::{Alert, Reply, eventually};
use countersign_types::disk::Space;

use crate::alterations::*;

const ACKNOWLEDGED: &str = "acknowledged";
const ALTERED: &str = "altered";

fn start() -> Rig {
    start_sized(SMALL_RANGES, &["SET", KEY, ACKNOWLEDGED], Reply::ok())
}

fn restart_altered(rig: &mut Rig, node: &str) {
    restart_with_rows(rig, node, |store| store.put(Space::Data, KEY.into(), Some(ALTERED.into())));
}

/// The alerts about copies and disks. The alteration must not pass for damage, or for an old disk.
fn findings(rig: &Rig) -> Vec<Alert> {
    let is_about_data = |alert: &Alert| alert.kind.starts_with("cop") || alert.kind.starts_with("disk");
    rig.cluster.alerts().into_iter().filter(is_about_data).collect()
}

fn only_finding(rig: &Rig) -> Alert {
    let mut found = eventually("a difference is reported", || {
        Some(findings(rig)).filter(|found| !found.is_empty()).ok_or("none is".into())
    });
    assert_eq!(found.len(), 1, "{found:#?}");
    found.remove(0)
}

fn assert_leaders_serve_the_acknowledged_value(rig: &mut Rig) {
    assert_every_leader_replies(rig, &["GET", KEY], &Reply::bulk(ACKNOWLEDGED));
}

#[test]
fn an_altered_copy_is_reported_and_rebuilt() {
    let mut rig = start();
    let [altered, ..] = voters(&rig);
    wait_until_saved(&rig, &altered);
    restart_altered(&mut rig, &altered);

    let alert = only_finding(&rig);
    assert_eq!((&*alert.kind, alert.culprit), ("copy-diverged", Some(altered.clone())));
    assert_leaders_serve_the_acknowledged_value(&mut rig);
    assert_eq!(only_finding(&rig).kind, "copy-diverged");
    assert_eq!(kept_values(&rig.cluster, &[&altered, "--rows"], KEY), [ALTERED]);
    rig.finish();
}

#[test]
fn a_row_on_which_an_images_two_holders_differ_is_disputed_and_not_copied() {
    let mut rig = start();
    let [altered, laggard, sound] = voters(&rig);
    wait_until_saved(&rig, &altered);
    wait_until_saved(&rig, &sound);

    // The laggard falls behind the log, so it cannot break the tie.
    rig.cluster.pause(&[&laggard]);
    write_filler(&rig);
    restart_altered(&mut rig, &altered);
    rig.cluster.resume(&[&laggard]);

    let alert = only_finding(&rig);
    assert_eq!(alert.kind, "copies-disputed", "{alert:?}");
    assert!(alert.detail.ends_with(&format!("key \"{KEY}\"")), "{alert:?}");
    rig.wait_until_healthy();
    let values = [&altered, &laggard, &sound].map(|node| saved_value(&rig, node));
    assert_eq!(values, [Some(ALTERED), None, Some(ACKNOWLEDGED)].map(|it| it.map(String::from)));

    let versions = [(&altered, ALTERED), (&sound, ACKNOWLEDGED)];
    let versions = versions.map(|(node, value)| (node.clone(), Some(value.to_owned())));
    let [dispute] = disputes(&rig.cluster).try_into().expect("one row is in dispute");
    assert_eq!((dispute.row, dispute.versions), (format!("the key \"{KEY}\""), versions.into()));
    for command in
        [&["GET", KEY][..], &["SET", KEY, "other"], &["DEL", KEY], &["RANGE", "key:0:b", "key:0:d"]]
    {
        let reply = rig.cluster.client().insist(command);
        assert!(
            matches!(&reply, Reply::Error(text) if text.starts_with("DISPUTED") && text.contains(KEY)),
            "{reply:?}"
        );
    }
    assert_eq!(rig.cluster.client().insist(&["SET", FILLER_KEY, "served"]), Reply::ok());

    let printed = |arguments: &[&str]| {
        let output = rig.cluster.run(arguments);
        let text = String::from_utf8([output.stdout, output.stderr].concat()).expect("it is text");
        rig.note(format_args!("{arguments:?}:\n{text}"));
        (output.status.success(), text)
    };
    let spare = rig
        .cluster
        .names(|it| it.role == "node" && ![&altered, &laggard, &sound].contains(&&it.name))
        .remove(0);
    for (arguments, succeeds, text) in [
        (&["disputes"][..], true, &*format!("{sound}  \"{ACKNOWLEDGED}\"")),
        (&["draft", "settle", &dispute.id, "--set", "-5"], true, &format!("the key \"{KEY}\" holds \"-5\"")),
        (&["draft", "settle", &dispute.id, "--delete"], true, "is deleted"),
        (&["draft", "settle", &dispute.id, "--keep", &spare], false, "has shown no version"),
        (&["draft", "settle", "0123", "--delete"], false, "no open dispute has the id"),
        (&["draft", "settle", &dispute.id], false, "--keep <NODE>|--set <VALUE>|--delete"),
        (&["kept", "a1"], false, "not a storage node"),
    ] {
        let (has_succeeded, printed) = printed(arguments);
        assert!(has_succeeded == succeeds && printed.contains(text), "{arguments:?}: {printed}");
    }

    rig.cluster.enact(&format!("settle {} --keep {sound}", dispute.id));
    assert_eq!(kept_values(&rig.cluster, &[&altered, "--rows"], KEY), [ALTERED]);
    assert_leaders_serve_the_acknowledged_value(&mut rig);
    let settled = eventually("the audit shows the settlement", || {
        let audit: serde_json::Value = rig.cluster.ask(&["audit", "--proposer", "operator1"])?;
        let records = audit["records"].as_array().expect("it lists them");
        records.iter().find(|record| record["action"] == "settle").cloned().ok_or(audit.to_string())
    });
    assert_eq!(settled["proposed_by"], serde_json::json!(["operator:operator1", "operator:operator2"]));
    assert!([KEY, ACKNOWLEDGED].iter().all(|data| !settled.to_string().contains(data)));

    // A drain moves a range only once its copies agree, so its end shows that the dispute is over.
    rig.cluster.enact(&format!("drain {sound}"));
    rig.cluster.wait_for_status("the drain has ended", |status| status.node(&sound).copies == 0);
    rig.cluster.enact(&format!("undrain {sound}"));
    assert_eq!(only_finding(&rig).kind, "copies-disputed");
    rig.finish();
}

/// The range cannot commit, so the image is of the last entry that the full disk has.
#[test]
fn a_full_disk_is_drained_while_another_voter_needs_an_image() {
    let mut rig = start();
    let [_, laggard, full] = voters(&rig);
    let victims = [full.clone()];
    rig.cluster.pause(&[&laggard]);
    write_filler(&rig);
    rig.inject(Fault::FullDisk, &victims);
    eventually("the full disk is reported", || findings(&rig).pop().ok_or("it is not".into()));
    // The write cannot commit yet. It is the entry at which the full disk stops following the log.
    rig.cluster.client().call(&["SET", FILLER_KEY, "more"]).expect("the router answers");
    rig.cluster.resume(&[&laggard]);

    rig.cluster.enact(&format!("drain {full}"));
    eventually("the range has left the full disk", || {
        (!rig.cluster.locate(KEY).voters.contains(&full)).then_some(()).ok_or("it has not".into())
    });
    rig.heal(Fault::FullDisk, &victims);
    rig.cluster.enact(&format!("undrain {full}"));
    rig.finish();
}
