//! Rows enter a copy only on two equal manifests, or on operators' signatures.

use countersign_types::command::Op;
use countersign_types::disk::{Space, Store};
use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::wire::replica::Body;
use countersign_types::{Message, ProcessId, Role, Standing};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes, found};
use crate::moves::has_entries;
use crate::rebuilds::rebuild;

fn is_between_copies(sent: &Sent, from: ProcessId, to: ProcessId) -> bool {
    (sent.from.id, sent.to) == (from, to) && matches!(sent.message, Message::Replica(_))
}

fn empty(cluster: &mut Cluster, node: ProcessId) {
    cluster.lose_power(node);
    cluster.disk(node).wipe();
    cluster.start(node);
}

/// The source's `k` is altered meanwhile, and put right afterwards.
#[track_caller]
fn assert_waits_for(cluster: &mut Cluster, source: ProcessId) {
    cluster.disk(source).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    cluster.run(5 * DEAD_AFTER_MS);
    cluster.submit(0, Op::Get { key: bytes("k") });
    assert_ne!(cluster.await_result(0), found("altered"), "a client got a value that no one wrote");
    cluster.disk(source).store().put(Space::Data, bytes("k"), Some(bytes("k")));
}

#[track_caller]
fn assert_serves(cluster: &mut Cluster) {
    cluster.run_until("a leader had a second copy", |it| {
        let copies = || it.with_role(Role::Node).into_iter().filter_map(|node| it.copy(node, FIRST));
        let leader = copies().find(|copy| copy.leads);
        leader.is_some_and(|leader| copies().filter(|it| it.ready && it.applied == leader.last).count() >= 2)
    });
    cluster.write("probe");
    cluster.assert_holds("k");
}

/// The last voter is behind all the entries that are kept, and the second is silent.
fn with_one_source() -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(3, 1);
    let voters = cluster.voters();
    cluster.write("k");
    leave_one_source(&mut cluster, voters);
    (cluster, voters)
}

fn leave_one_source(cluster: &mut Cluster, [_, silent, behind]: [ProcessId; 3]) {
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    cluster.lose(move |sent| sent.touches(silent));
}

#[test]
fn no_length_of_silence_lets_one_copy_be_served() {
    let (mut cluster, [source, _, behind]) = with_one_source();
    assert_waits_for(&mut cluster, source);
    assert_eq!(cluster.tickets().len(), 1);
    cluster.heal();
    cluster.settle();
    assert!(cluster.tickets().is_empty() && cluster.copy(behind, FIRST).unwrap().checked);
    assert!(!cluster.reported.contains(&Kind::SingleSource));
}

/// The laggard cannot tell this cut from the second voter's death, but the approvers can.
#[test]
fn a_voter_that_only_the_laggard_cannot_hear_is_still_a_second_source() {
    let (mut cluster, [_, second, behind]) = with_one_source();
    cluster.lose(move |sent| sent.touches(second) && sent.touches(behind));
    cluster.run(10 * DEAD_AFTER_MS);
    assert_eq!(cluster.tickets(), [], "operators were asked to sign for one source");
    cluster.write("the other two serve");

    cluster.crash(second);
    cluster.sign_for_single_sources(&[behind]);
    assert_serves(&mut cluster);
}

#[test]
fn a_signature_admits_no_single_source_once_the_second_has_come_back() {
    let (mut cluster, [_, second, behind]) = with_one_source();
    cluster.run_until("it waited for operators", |it| !it.tickets().is_empty());
    let tickets = cluster.tickets();
    cluster.lose(move |sent| sent.touches(second) && sent.touches(behind));
    cluster.run_until("it was heard again", |it| !it.map().is_dead(second) && !it.map().is_silent(second));
    cluster.amend(|charter| charter.vouched_starts = tickets.into_iter().collect());
    cluster.run(10 * DEAD_AFTER_MS);
    assert!(!cluster.reported.contains(&Kind::SingleSource), "it took one source's image");
}

/// The leader keeps entries from one follower, so that its own image is the only one.
#[test]
fn a_lying_node_cannot_alter_a_range_when_another_loses_its_disk() {
    let mut cluster = Cluster::new(3, 1);
    let [liar, emptied, behind] = cluster.voters();
    cluster.write("k");
    cluster.run(200);
    cluster.lose(move |sent| is_between_copies(sent, liar, behind));
    cluster.outrun_the_logs("a");
    cluster.disk(liar).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    empty(&mut cluster, emptied);
    cluster.heal();
    assert_waits_for(&mut cluster, liar);
}

#[test]
#[should_panic(expected = "a client got a value that no one wrote")]
fn known_issue_signing_for_a_single_source_that_is_altered_serves_no_false_value() {
    let (mut cluster, [source, _, behind]) = with_one_source();
    cluster.disk(source).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    cluster.sign_for_single_sources(&[behind]);
    assert_waits_for(&mut cluster, source);
}

#[test]
fn a_signature_covers_no_later_wait_and_another_needs_no_restart() {
    let (mut cluster, voters @ [source, _, behind]) = with_one_source();
    for _ in 0..2 {
        assert_waits_for(&mut cluster, source);
        cluster.sign_for_single_sources(&[behind]);
        assert_serves(&mut cluster);
        cluster.heal();
        cluster.settle();
        leave_one_source(&mut cluster, voters);
    }
}

#[test]
fn neither_a_vouched_start_nor_a_ticket_for_a_later_moment_admits_one_source() {
    let (mut cluster, voters @ [source, _, behind]) = with_one_source();
    cluster.run_until("it waited for operators", |it| !it.tickets().is_empty());
    let (_, ticket) = cluster.tickets()[0];
    cluster.vouch_for(behind);
    assert_waits_for(&mut cluster, source);
    let later = ticket + 20 * DEAD_AFTER_MS;
    cluster.amend(|charter| _ = charter.vouched_starts.insert(behind, later));
    cluster.run(20 * DEAD_AFTER_MS);
    assert_waits_for(&mut cluster, source);

    cluster.heal();
    cluster.settle();
    cluster.restart(behind);
    cluster.amend(|charter| _ = charter.vouched_starts.insert(behind, ticket));
    leave_one_source(&mut cluster, voters);
    assert_waits_for(&mut cluster, source);
}

#[test]
fn one_signature_covers_a_copy_and_the_child_of_a_split_that_it_missed() {
    let mut cluster = Cluster::new(3, 1);
    let [lost, _, behind] = cluster.voters();
    cluster.write("k");
    cluster.crash(behind);
    let child = cluster.split("m");
    cluster.outrun_the_logs("a");
    cluster.run_until("the map has the child", |it| it.map().version(child).is_some());
    cluster.crash(lost);
    cluster.start(behind);
    cluster.run(3 * DEAD_AFTER_MS);
    cluster.sign_for_single_sources(&[behind]);
    assert_serves(&mut cluster);
    cluster.write("z");
}

#[test]
fn a_rebuilds_survivor_is_no_source_by_itself_once_the_range_has_served() {
    for is_emptied in [false, true] {
        let mut cluster = Cluster::new(5, 1);
        let [survivor, lost @ ..] = cluster.voters();
        cluster.write("k");
        lost.into_iter().for_each(|node| cluster.crash(node));
        rebuild(&mut cluster, &lost, survivor);
        let range = cluster.map().ranges().next().unwrap();
        cluster.settle();
        cluster.assert_holds("k");
        let mut others =
            cluster.map().voters(range).into_iter().map(|it| it.node).filter(|&it| it != survivor);
        let (first, second) = (others.next().unwrap(), others.next().unwrap());
        if is_emptied {
            [first, second].into_iter().for_each(|node| empty(&mut cluster, node));
        } else {
            leave_one_source(&mut cluster, [survivor, first, second]);
        }
        assert_eq!(cluster.map().rebuilt_from(range), Some((FIRST, survivor)));
        assert_waits_for(&mut cluster, survivor);
    }
}

#[test]
fn a_checkpoint_keeps_the_entries_that_a_running_voter_lacks() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let [leader, lost, behind] = cluster.voters();
    cluster.run(1_000);
    cluster.lose(move |sent| is_between_copies(sent, leader, behind));
    cluster.disk(leader).set_checkpoint_bytes(1);
    cluster.write("k");
    cluster.run_until("a checkpoint had it", |it| it.disk(leader).durable_contents(Space::Data).len() == 1);
    [leader, lost].into_iter().for_each(|node| cluster.crash(node));
    cluster.heal();
    cluster.start(leader);
    assert_serves(&mut cluster);
    assert_eq!(cluster.copy(behind, FIRST).unwrap().imaged_at, 0);
}

fn asks_for_removal(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::AskConsent { step: Step::Remove { .. }, .. }))
}

/// The leader, the voter that stays with it, the one that leaves and the new one. All four vote.
fn in_the_middle_of_a_move(missed_bytes: u64) -> (Cluster, [ProcessId; 4]) {
    let mut cluster = Cluster::storing_missed(6, 1, missed_bytes);
    let [leader, staying, leaving] = cluster.voters();
    cluster.write("k");
    cluster.lose(asks_for_removal);
    cluster.drain(leaving);
    cluster.run_until("the new copy votes", |it| it.copy(leader, FIRST).unwrap().shape.joint.is_some());
    // By then no copy keeps entries for the new one.
    cluster.run(10_000);
    let has_copy =
        |node: &ProcessId| !cluster.voters().contains(node) && cluster.copy(*node, FIRST).is_some();
    let new = cluster.with_role(Role::Node).into_iter().find(has_copy).unwrap();
    (cluster, [leader, staying, leaving, new])
}

/// The leader gives its entries to one voter only. The other two catch up from that one's log if they can.
#[test]
fn a_range_serves_once_its_lying_leader_is_retired() {
    for missed_bytes in [u64::MAX, 0] {
        let (mut cluster, [liar, staying, leaving, new]) = in_the_middle_of_a_move(missed_bytes);
        cluster.lose(move |sent| {
            asks_for_removal(sent) || [leaving, new].iter().any(|&to| is_between_copies(sent, liar, to))
        });
        cluster.outrun_the_logs("a");
        cluster.crash(liar);
        cluster.heal();
        cluster.run_until("it died", |it| it.map().is_dead(liar));
        cluster.amend(|charter| charter.members[usize::from(liar.0)].standing = Standing::Retired);
        if missed_bytes == 0 {
            assert_waits_for(&mut cluster, staying);
            cluster.sign_for_single_sources(&[leaving, new]);
        }
        assert_serves(&mut cluster);
    }
}

/// The map and the laggard still take the removed copy for a voter, and its leader sends it nothing.
#[test]
fn a_removed_copy_that_still_hears_its_leader_holds_up_no_image() {
    let (mut cluster, [leader, laggard, leaving, new]) = in_the_middle_of_a_move(0);
    cluster.lost_receipts = Some(FIRST);
    cluster.history.clear();
    cluster.heal();
    cluster.run_until("it consented", |it| {
        let consents = |body: &Body| matches!(body, Body::Consent { step: Step::Remove { .. }, .. });
        it.history.last().is_some_and(|sent| sent.from.id == laggard && bodies(sent).iter().any(consents))
    });
    cluster.lose(move |sent| [laggard, leaving].contains(&sent.to) && has_entries(sent));
    cluster.outrun_the_logs("a");
    assert!(cluster.copy(leader, FIRST).unwrap().shape.seat_of(leaving).is_none());
    empty(&mut cluster, new);
    cluster.heal();
    cluster.sign_for_single_sources(&[new]);
    assert_serves(&mut cluster);
}

#[test]
fn a_range_serves_when_the_two_copies_that_are_left_of_a_move_differ() {
    for (one, other) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
        let (mut cluster, mut nodes) = in_the_middle_of_a_move(u64::MAX);
        nodes.swap(0, one);
        nodes.swap(1, other);
        cluster.disk(nodes[2]).store().put(Space::Data, bytes("n"), Some(bytes("invented")));
        nodes[..2].iter().for_each(|&node| empty(&mut cluster, node));
        cluster.heal();
        // Any other two could have saved a write by themselves.
        if (one, other) != (2, 3) {
            cluster.sign_for_single_sources(&nodes[..2]);
        }
        cluster.run(30_000);
        assert_serves(&mut cluster);
    }
}

/// Operators would have been shown only some later wait, whose ticket names a later moment.
#[test]
fn a_signature_covers_no_wait_whose_source_was_silent() {
    let (mut cluster, [source, silent, behind]) = with_one_source();
    cluster.run_until("it waited for operators", |it| !it.tickets().is_empty());
    let (_, ticket) = cluster.tickets()[0];
    cluster.lose(move |sent| sent.touches(silent) || sent.touches(source));
    cluster.run(2_000);
    assert!(cluster.tickets().is_empty());
    cluster.amend(|charter| _ = charter.vouched_starts.insert(behind, ticket + 1_500));
    cluster.run(100);
    cluster.disk(source).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    cluster.lose(move |sent| sent.touches(silent));
    assert_waits_for(&mut cluster, source);
    cluster.sign_for_single_sources(&[behind]);
    assert_serves(&mut cluster);
}
