//! One altered copy gives no client a wrong answer.

use std::slice;
use std::time::{Duration, Instant};

use countersign_faults::{Fault, Rig};
use countersign_testkit::{LoadSpec, Reply, Spec, eventually, ran_since};
use countersign_types::disk::{Rows, Space};
use countersign_types::{Bytes, Span};

use crate::alterations::*;
use crate::arguments;

const BALANCE: &str = "1000000007";
/// One bit differs.
const INFLATED: &str = "9000000007";
const OVERDRAFT: [&str; 5] = ["ADJUST", KEY, "-5000000000", "MIN", "0"];
const LONGER_THAN_A_MOVE: Duration = Duration::from_secs(12);
const REPORTED_WITHIN: Duration = Duration::from_secs(2);

fn start() -> Rig {
    start_with(&["SET", KEY, BALANCE], Reply::ok())
}

/// Rows before the key, so that comparing copies in the background takes half a minute to reach it.
fn write_ballast(rig: &Rig) {
    let (mut client, value) = (rig.cluster.client(), "b".repeat(64 << 10));
    for number in 0..256 {
        assert_eq!(client.insist(&["SET", &format!("key:0:ballast:{number}"), &value]), Reply::ok());
    }
}

#[test]
fn a_copy_that_catches_up_from_an_altered_log_does_not_outvote_the_sound_one() {
    let mut rig = start_with(&["SET", KEY, "0"], Reply::ok());
    let [altered, late, sound] = voters(&rig);
    wait_until_leads(&rig.cluster, &altered);
    rig.inject(Fault::Kill, slice::from_ref(&late));
    assert_eq!(rig.cluster.client().insist(&["SET", KEY, BALANCE]), Reply::ok());
    // One more entry makes this log the best, and so the one that the late copy takes.
    rig.cluster.pause(&[&sound]);
    rig.cluster.client().call(&["SET", FILLER_KEY, "more"]).expect("the router answers");
    rig.inject(Fault::Kill, slice::from_ref(&sound));
    restart_with_log(&mut rig, &altered, BALANCE, INFLATED);
    rig.heal(Fault::Kill, &[late, sound.clone()]);

    assert_every_leader_replies(&mut rig, &["GET", KEY], &Reply::bulk(BALANCE));
    assert_eq!(await_alert(&rig.cluster, "disk-damaged").culprit, Some(altered));
    let given_up = alerts_of(&rig.cluster, "copy-diverged");
    assert!(given_up.iter().all(|alert| alert.culprit.as_ref() != Some(&sound)), "{given_up:?}");
    rig.finish();
}

/// `ask` is the first command to reach a balance that is inflated on its leader.
fn inflate_the_leaders_balance(ask: impl FnOnce(&Rig)) {
    let mut rig = start();
    let [leader, ..] = voters(&rig);
    write_ballast(&rig);
    wait_until_saved(&rig, &leader);
    restart_with_rows(&mut rig, &leader, |store| store.put(Space::Data, KEY.into(), Some(INFLATED.into())));
    rig.wait_until_healthy();
    wait_until_leads(&rig.cluster, &leader);

    assert!(alerts_of(&rig.cluster, "answers-differ").is_empty());
    let asked = Instant::now();
    let (alert, took) = std::thread::scope(|scope| {
        let reported = scope.spawn(|| (await_alert(&rig.cluster, "answers-differ"), ran_since(asked)));
        ask(&rig);
        reported.join().expect("it is reported")
    });
    rig.note(format_args!("operators could see the alert after {took:?}"));
    assert!(
        took < REPORTED_WITHIN && alert.detail.ends_with(&format!("key \"{KEY}\"")),
        "{took:?}: {alert:?}"
    );

    assert_eq!(await_alert(&rig.cluster, "copy-diverged").culprit, Some(leader));
    assert_every_leader_replies(&mut rig, &["GET", KEY], &Reply::bulk(BALANCE));
    assert_eq!(alerts_of(&rig.cluster, "copy-diverged").len(), 1);
    rig.finish();
}

#[test]
fn a_balance_that_is_altered_on_its_leader_is_never_served() {
    inflate_the_leaders_balance(|rig| {
        assert_eq!(rig.cluster.client().insist(&["GET", KEY]), Reply::bulk(BALANCE))
    });
}

#[test]
fn a_balance_that_is_altered_on_its_leader_lets_no_overdraft_through() {
    inflate_the_leaders_balance(|rig| {
        let reply = rig.cluster.client().insist(&OVERDRAFT);
        assert_eq!(reply.error_code(), Some("BELOWFLOOR"), "{reply:?}");
    });
}

#[test]
fn a_payment_whose_id_is_altered_beside_an_emptied_disk_applies_once_and_operators_end_the_dispute() {
    let payment = ["ONCE", "invoice-1", "ADJUST", KEY, "700"];
    let mut rig = start_with(&payment, Reply::Integer(700));
    let [leader, emptied, sound] = voters(&rig);
    write_ballast(&rig);
    wait_until_saved(&rig, &leader);
    restart_with_rows(&mut rig, &leader, |store| {
        let mut found = None;
        let mut find = |key: &[u8], value: Option<&[u8]>| {
            found = key.strip_suffix(b"invoice-1").map(<[u8]>::to_vec).zip(value.map(Bytes::copy_from_slice));
            found.is_none()
        };
        store.scan(Space::Once, &Span::default(), false, &mut find).expect("the store is readable");
        let (group, result) = found.expect("the id is kept");
        store.put(Space::Once, [&group[..], b"invoice-1"].concat().into(), None);
        store.put(Space::Once, [&group[..], b"invoice-3"].concat().into(), Some(result));
    });
    rig.wait_until_healthy();
    wait_until_leads(&rig.cluster, &leader);
    rig.inject(Fault::EmptyDisk, slice::from_ref(&emptied));
    rig.wait_until_healthy();

    let reply = rig.cluster.client().insist(&payment);
    assert!(matches!(&reply, Reply::Error(text) if text.starts_with("DISPUTED")), "{reply:?}");
    await_alert(&rig.cluster, "copies-disputed");
    let row = format!("the ONCE id \"invoice-1\" of \"{KEY}\"");
    let Dispute { versions, .. } = eventually("both versions of the row are listed", || {
        let mut listed = disputes(&rig.cluster).into_iter();
        listed.find(|it| it.row == row && it.versions.len() == 2).ok_or_else(|| row.clone())
    });
    // The emptied disk has copied neither.
    let is_right = versions[&sound].as_ref().is_some_and(|text| text.starts_with("result Integer(700),"));
    assert!(is_right && versions[&leader].is_none(), "{versions:?}");
    assert_eq!(rig.cluster.client().insist(&["GET", KEY]), Reply::bulk("700"));

    // The only right version must not leave before operators have decided.
    rig.cluster.enact(&format!("drain {sound}"));
    rig.cluster.wait_for_status("its other ranges have left", |status| status.node(&sound).copies == 1);
    std::thread::sleep(LONGER_THAN_A_MOVE);
    let location = rig.cluster.locate(KEY);
    assert!(location.voters.contains(&sound));

    rig.cluster.enact(&format!("settle --range {} --keep {sound}", location.range));
    rig.cluster.wait_for_status("the drain has ended", |status| status.node(&sound).copies == 0);
    rig.cluster.enact(&format!("undrain {sound}"));
    assert_every_leader_replies(&mut rig, &payment, &Reply::Integer(700));
    assert_eq!(rig.cluster.client().insist(&["GET", KEY]), Reply::bulk("700"));
    assert!(disputes(&rig.cluster).is_empty() && alerts_of(&rig.cluster, "copy-diverged").is_empty());
    await_alert(&rig.cluster, "dispute-settled");
    rig.finish();
}

#[test]
fn a_copy_with_one_source_left_goes_on_once_operators_sign_and_keeps_its_old_data() {
    let spec = Spec { nodes: 3, racks: 3, ranges: 4, arguments: arguments(SMALL_RANGES), ..Spec::default() };
    let mut rig = Rig::start(spec, LoadSpec { keys: 200, clients: 2, ..LoadSpec::default() }, 1);
    let [_, behind, lost] = voters(&rig);
    assert_eq!(rig.cluster.client().insist(&["SET", KEY, "old"]), Reply::ok());
    wait_until_saved(&rig, &behind);
    rig.cluster.pause(&[&behind]);
    write_filler(&rig);
    assert_eq!(rig.cluster.client().insist(&["SET", KEY, "new"]), Reply::ok());
    rig.inject(Fault::Kill, slice::from_ref(&lost));
    rig.cluster.resume(&[&behind]);
    rig.cluster.vouch_for(&[&behind]);

    assert_eq!(rig.cluster.client().insist(&["GET", KEY]), Reply::bulk("new"));
    eventually("the copy says so", || {
        let mut alerts = alerts_of(&rig.cluster, "single-source").into_iter();
        alerts.find(|alert| alert.culprit.as_ref() == Some(&behind)).ok_or("it has not".into())
    });
    assert_eq!(kept_values(&rig.cluster, &[&behind, "--rows"], KEY), ["old"]);
    rig.heal(Fault::Kill, &[lost]);
    rig.finish();
}
