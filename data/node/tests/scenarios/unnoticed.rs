//! A loss or an alteration comes to light in time, however long a copy is away, nodes run or a comparison takes.

use countersign_types::command::Op;
use countersign_types::disk::{Space, Store};
use countersign_types::report::Kind;
use countersign_types::wire::replica::Body;
use countersign_types::{Millis, Role};

use crate::altered::{bodies, has_manifest};
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, bytes, found};
use crate::disputes::{dispute, strand_a_write};

#[test]
fn a_copy_reports_its_dropped_writes_however_many_terms_it_was_away() {
    let is_reported_after = |terms| {
        let (mut cluster, [away, followers @ ..]) = strand_a_write(3, 0);
        followers.into_iter().for_each(|node| cluster.lose_power(node));
        followers.into_iter().for_each(|node| cluster.start_on_operators_word(node));
        cluster.run(3 * DEAD_AFTER_MS);
        while cluster.copy(followers[0], FIRST).unwrap().term < terms {
            followers.into_iter().for_each(|node| cluster.restart(node));
            cluster.write("other");
        }
        cluster.start(away);
        cluster.settle();
        cluster.run(10_000);
        cluster.reported.contains(&Kind::WritesDropped)
    };
    assert!(is_reported_after(20));
    assert!(is_reported_after(40), "the dropped write was not reported");
}

#[test]
fn an_altered_row_is_found_however_often_nodes_restart() {
    const WATCHED_MS: Millis = 60_000;
    let is_found_with_lives_of = |life_ms| {
        let mut cluster = Cluster::new(3, 1);
        let voters @ [.., altered] = cluster.voters();
        (0..16).for_each(|key| cluster.set(&key.to_string(), &"x".repeat(1 << 20)));
        cluster.run(5_000);
        cluster.disk(altered).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
        cluster.disk(altered).store().checkpoint();
        cluster.disk(altered).complete_all();
        for _ in 0..WATCHED_MS / life_ms {
            voters.into_iter().for_each(|node| cluster.stop(node));
            voters.into_iter().for_each(|node| cluster.start(node));
            cluster.run(life_ms);
        }
        cluster.reported.contains(&Kind::CopyDiverged)
    };
    assert!(is_found_with_lives_of(WATCHED_MS));
    assert!(is_found_with_lives_of(2_000), "the altered row was not found");
}

/// Manifests that do not come stand for a range that takes long to hash.
#[test]
fn a_key_that_is_wrong_on_the_leader_does_not_wait_for_the_whole_range_to_be_hashed() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, ..] = cluster.voters();
    ["k", "sound"].into_iter().for_each(|key| cluster.write(key));
    cluster.run(5_000);
    let voters = cluster.voters();
    cluster.lose(move |sent| voters.into_iter().any(|node| has_manifest(sent, node)));
    cluster.run(2_000);
    cluster.disk(leader).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    cluster.submit(0, Op::Get { key: bytes("k") });
    let meanwhile = cluster.await_result(0);
    cluster.assert_holds("sound");
    cluster.run(5_000);
    cluster.assert_holds("k");
    cluster.heal();
    cluster.assert_holds("k");
    assert_eq!(meanwhile, found("k"), "the key waits");
    cluster.run_until("the leader's copy was found wrong", |it| it.reported.contains(&Kind::CopyDiverged));
    cluster.settle();
    cluster.run_until("it led again", |it| it.copy(leader, FIRST).unwrap().leads);
}

#[test]
fn a_disputed_version_outlasts_its_node() {
    lose_a_holder_of_a_version(false);
}

/// Until a version has been sent, it lies on one disk.
#[test]
#[should_panic(expected = "no node has the version")]
fn known_issue_a_disputed_version_outlasts_a_node_that_dies_before_it_has_sent_it() {
    lose_a_holder_of_a_version(true);
}

fn lose_a_holder_of_a_version(is_unsent: bool) {
    let mut cluster = Cluster::new(4, 1);
    let [.., sound] = cluster.voters();
    let has_version = |body: &Body| matches!(body, Body::Version(_));
    cluster.lose(move |sent| is_unsent && sent.from.id == sound && bodies(sent).iter().any(has_version));
    let is_held = |cluster: &Cluster| {
        let spaces = |node| [Space::Data, Space::Kept].map(|space| cluster.disk(node).contents(space));
        let mut rows = cluster.with_role(Role::Node).into_iter().flat_map(spaces).flatten();
        rows.any(|(_, value)| value.ends_with(b"the true value"))
    };
    cluster.set("k", "the true value");
    dispute(&mut cluster, Space::Data, b"k");
    cluster.run(if is_unsent { 0 } else { 10_000 });
    assert!(is_held(&cluster));
    cluster.lose_power(sound);
    cluster.disk(sound).wipe();
    cluster.run(3 * DEAD_AFTER_MS);
    assert!(is_held(&cluster), "no node has the version");
}
