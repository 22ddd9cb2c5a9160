//! Merges that a voter, a router or the map misses a part of.

use std::collections::BTreeSet;

use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::disk::Space;
use countersign_types::order::Step;
use countersign_types::restore::{RestoreStep, Stage};
use countersign_types::snapshot::{At, Manage, Managed, Read};
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, ProcessId, RangeId, Role, Span};

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes, found};
use crate::proofs::deliver_from_start;

const UPPER: RangeId = RangeId(1);

/// The key `a` is in the lower range, and `z` in the upper.
fn two_ranges() -> Cluster {
    let mut cluster = Cluster::new(3, 2);
    ["a", "z"].into_iter().for_each(|key| cluster.write(key));
    cluster
}

fn has_note(sent: &Sent, is_such: impl Fn(Note) -> bool) -> bool {
    matches!(&sent.message, Message::Replica(ReplicaMessage::Notes { notes, .. }) if notes.iter().any(|note| is_such(note.clone())))
}

fn is_consent_to_absorb(sent: &Sent) -> bool {
    has_note(sent, |note| matches!(note.body, Body::Consent { step: Step::Absorb, .. }))
}

fn is_consent_to_give_up(sent: &Sent) -> bool {
    has_note(sent, |note| matches!(note.body, Body::Consent { step: Step::Abandon { .. }, .. }))
}

fn is_frozen_on(cluster: &Cluster, node: ProcessId) -> bool {
    cluster.copy(node, UPPER).is_some_and(|copy| copy.shape.is_frozen)
}

fn has_absorbed(cluster: &Cluster, node: ProcessId) -> bool {
    cluster.copy(node, FIRST).is_some_and(|copy| copy.shape.span.end.is_none())
}

fn add_one() -> Box<Write> {
    Write::Adjust { key: bytes("y"), delta: 1, floor: None, records: Vec::new() }.into()
}

#[track_caller]
fn assert_merged(cluster: &mut Cluster) {
    cluster.heal();
    cluster.settle();
    assert!(cluster.map().is_merged(UPPER));
    assert!(cluster.voters().iter().all(|&node| cluster.copy(node, UPPER).is_none()));
    ["a", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
}

#[test]
fn a_merge_keeps_ids_and_open_snapshots_and_fails_a_watch() {
    let mut cluster = two_ranges();
    let once = || Command::One(Op::Once { id: bytes("id"), write: add_one() });
    let first = cluster.ask(0, once());
    let create = Command::Snapshots(Manage::Create { life_ms: 600_000, owner: Default::default() }.into());

    let Ok(Reply::Snapshots(created)) = cluster.ask(0, create) else { panic!("no snapshot") };
    let Managed::Created(snapshot, _) = *created else { panic!("{created:?}") };
    let Ok(Reply::Mark(mark)) = cluster.ask(0, Command::Watch { keys: vec![bytes("x")] }) else {
        panic!("no mark")
    };
    cluster.write("x");
    cluster.set("y", "7");

    cluster.order_merge();
    assert_merged(&mut cluster);
    assert_eq!(cluster.ask(0, once()), first);
    let watched =
        Command::Atomic { watches: vec![(bytes("x"), mark)], ops: vec![Op::Get { key: bytes("x") }] };
    assert_eq!(cluster.ask(0, watched), Ok(Reply::Aborted));
    cluster.set("z", "later");
    for (key, then) in [("x", Ok(Reply::One(Value::Nil))), ("y", found("1")), ("z", found("z"))] {
        let read = Read::One(Op::Get { key: bytes(key) });
        assert_eq!(cluster.ask(0, Command::At(At { snapshot, read }.into())), then, "{key}");
    }
}

#[test]
fn a_write_whose_answer_is_lost_before_a_merge_runs_once() {
    let mut cluster = two_ranges();
    let router = cluster.with_role(Role::Router)[1];
    cluster.lose(|sent| has_note(sent, |note| matches!(note.body, Body::Consent { .. })));
    cluster.order_merge();
    cluster.lose(move |sent| sent.to == router && matches!(sent.message, Message::Client(_)));
    cluster.wake(1);
    cluster.submit(1, Op::Write(add_one()));
    cluster.run_until("the ranges merged", |cluster| cluster.map().is_merged(UPPER));
    assert!(cluster.disk(cluster.voters()[0]).contents(Space::Data).contains_key(&bytes("y")));
    assert_merged(&mut cluster);
    assert_eq!(cluster.await_result(1), Ok(Reply::One(Value::Integer(1))));
    assert_eq!(cluster.ask(0, Command::One(Op::Get { key: bytes("y") })), found("1"));
}

#[test]
fn copies_that_missed_a_merge_tell_a_router_that_missed_it_nothing_old() {
    let mut cluster = two_ranges();
    let (router, [leader, .., behind]) = (cluster.with_role(Role::Router)[1], cluster.voters());
    let is_cut =
        move |sent: &Sent| [router, behind].contains(&sent.to) && matches!(sent.message, Message::Chain(_));
    cluster.order_merge();
    cluster.run_until("the leader absorbed", |cluster| has_absorbed(cluster, leader));
    cluster.lose(move |sent| is_cut(sent) || (sent.touches(behind) && !sent.touches(router)));
    assert!(is_frozen_on(&cluster, behind));

    cluster.set("z", "new");
    let answer = cluster.ask(1, Command::One(Op::Get { key: bytes("z") }));
    assert!(answer.is_err() || answer == found("new"), "{answer:?}");
    cluster.heal();
    assert_eq!(cluster.ask(1, Command::One(Op::Get { key: bytes("z") })), found("new"));
}

#[test]
fn a_frozen_range_serves_again_soon_if_a_voter_does_not_consent() {
    let mut cluster = two_ranges();
    let [leader, ..] = cluster.voters();
    cluster.lose(is_consent_to_absorb);
    cluster.order_merge();
    cluster.run_until("the range frozen", |cluster| is_frozen_on(cluster, leader));
    cluster.run(1_500);
    assert!(!is_frozen_on(&cluster, leader));
    cluster.settle();
    cluster.assert_holds("z");
    assert_eq!(cluster.map().range_count(), 2);
}

#[test]
#[should_panic(expected = "the range is copied back")]
fn known_issue_a_range_that_has_moved_for_a_merge_stays_for_a_second_try() {
    let mut cluster = Cluster::new(8, 2);
    let nodes = |it: &Cluster| BTreeSet::from_iter(it.map().voters(UPPER).iter().map(|seat| seat.node));
    let home = nodes(&cluster);
    cluster.lose(is_consent_to_absorb);
    cluster.order_merge();
    let beside = nodes(&cluster);
    assert_ne!(beside, home);
    cluster.run_until("the merge was given up", |it| it.map().order(FIRST).is_none());
    cluster.heal();
    cluster.run_until("it merged or moved", |it| it.map().is_merged(UPPER) || nodes(it) != beside);
    assert!(cluster.map().is_merged(UPPER), "the range is copied back");
}

#[test]
fn a_merge_outlasts_a_loss_of_power_at_any_moment() {
    for messages in 0.. {
        let mut cluster = two_ranges();
        cluster.order_merge();
        let until = cluster.history.len() + messages;
        cluster.run_until("the moment came", |it| it.history.len() >= until || it.map().is_merged(UPPER));
        let was_over = cluster.map().is_merged(UPPER);
        cluster.voters().into_iter().for_each(|node| cluster.restart(node));
        cluster.set("z", "later");
        cluster.write("z");
        cluster.settle();
        ["a", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
        if was_over {
            return assert!(messages > 10);
        }
    }
}

#[test]
fn a_disk_from_before_a_merge_gives_way_to_the_merged_range() {
    // It comes to the step in the log, or is sent a snapshot that overlaps its old copy.
    for (is_trimmed, has_receipt) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = two_ranges();
        let [leader, .., restored] = cluster.voters();
        cluster.set("z", "old");
        cluster.run(1_000);
        let backup = cluster.back_up(restored);
        cluster.write("z");
        cluster.lost_receipts = (!has_receipt).then_some(FIRST);
        cluster.order_merge();
        cluster.run_until("the leader absorbed", |cluster| has_absorbed(cluster, leader));
        cluster.crash(restored);
        cluster.disk(restored).restore(&backup);
        if is_trimmed {
            cluster.outrun_the_logs("b");
        }
        cluster.start(restored);
        cluster.run_until("it has the merged range", |cluster| has_absorbed(cluster, restored));
        assert_merged(&mut cluster);
    }
}

#[test]
fn late_messages_revive_no_range_that_was_merged() {
    for has_receipt in [false, true] {
        let mut cluster = two_ranges();
        cluster.lost_receipts = (!has_receipt).then_some(FIRST);
        cluster.order_merge();
        cluster.run(1_000);
        cluster.deliver_again(&cluster.history.clone());
        cluster.run(1_000);
        assert!(cluster.voters().iter().all(|&node| cluster.copy(node, UPPER).is_none()));
        assert_merged(&mut cluster);
    }
}

#[test]
fn a_frozen_copy_is_absorbed_while_it_saves_the_end_of_its_fence() {
    let mut cluster = two_ranges();
    let [leader, .., restored] = cluster.voters();
    let is_held = move |sent: &Sent| sent.from.id == restored && is_consent_to_absorb(sent);
    cluster.lose(is_held);
    cluster.order_merge();
    cluster.run_until("it consented", |cluster| !cluster.lost.is_empty());
    let consent = cluster.lost.clone();

    // This fences its copies, and loses none of their data. Only the upper one recovers before the merge.
    cluster.disk(restored).damage_span(Space::Meta, Span { start: bytes("~"), end: None });
    cluster.slow_checkpoints.insert(restored);
    cluster.lose(move |sent| sent.to == restored && has_note(sent, |note| note.range == FIRST));
    cluster.restart(restored);
    cluster.run(400);
    // As if it had been read before its sender's restart, and only acted on now.
    let start = cluster.start_id(restored);
    deliver_from_start(&mut cluster, consent, |_| start);
    cluster.run_until("the leader absorbed", |cluster| has_absorbed(cluster, leader));
    cluster.heal();
    cluster.run(1_000);
    cluster.slow_checkpoints.clear();
    cluster.run_until("it has the merged range", |cluster| has_absorbed(cluster, restored));
    let asks = |note: Note| matches!(note.body, Body::Image(ImageNote::Hold(hold)) if !hold.is_check);
    assert!(!cluster.history.iter().any(|sent| has_note(sent, asks)));
    assert_eq!(cluster.copy(restored, FIRST).unwrap().imaged_at, 0);
    assert_merged(&mut cluster);
}

#[test]
fn a_write_that_crosses_a_merge_needs_no_third_voter() {
    let mut cluster = two_ranges();
    let (router, [leader, _, third]) = (cluster.with_role(Role::Router)[1], cluster.voters());
    let is_map = move |sent: &Sent| sent.to == router && matches!(sent.message, Message::Chain(_));
    cluster.lose(is_map);
    cluster.order_merge();
    cluster.run_until("the ranges merged", |cluster| cluster.map().is_merged(UPPER));
    cluster.crash(third);
    cluster.write("the others go on without it");
    // The router learns of the merge between its request and the answer.
    let is_answer = move |sent: &Sent| sent.to == router && matches!(sent.message, Message::Client(_));
    cluster.lose(move |sent| is_map(sent) || (is_answer(sent) && sent.from.id == leader));
    cluster.wake(1);
    cluster.submit(1, Op::Write(add_one()));
    cluster.run_until("it was answered", |cluster| cluster.lost.iter().any(is_answer));
    let answers = Vec::from_iter(cluster.lost.iter().filter(|sent| is_answer(sent)).cloned());
    cluster.lose(is_answer);
    while !cluster.router(1).chain().map().is_merged(UPPER) {
        cluster.run(20);
    }
    cluster.heal();
    let began_ms = cluster.now_ms();
    cluster.deliver_again(&answers);
    assert_eq!(cluster.await_result(1), Ok(Reply::One(Value::Integer(1))));
    assert!(cluster.now_ms() - began_ms < 500);
}

#[test]
fn a_copy_absorbs_a_partner_whose_image_is_not_saved_yet() {
    let mut cluster = two_ranges();
    let [leader, .., late] = cluster.voters();
    cluster.lose(move |sent| sent.from.id == late && is_consent_to_absorb(sent));
    cluster.order_merge();
    cluster.run_until("it consented", |cluster| !cluster.lost.is_empty());
    let consent = cluster.lost.clone();

    cluster.disk(late).damage_span(Space::Data, Span { start: bytes("z"), end: None });
    cluster.restart(late);
    let is_piece = |sent: &Sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)));
    cluster.run_until("its image was sent", |cluster| cluster.history.iter().any(is_piece));
    cluster.slow_checkpoints.insert(late);
    cluster.run_until("it had the image", |cluster| cluster.copy(late, UPPER).unwrap().consistent);
    // As if it had been read before its sender's restart, and only acted on now.
    let start = cluster.start_id(late);
    deliver_from_start(&mut cluster, consent, |_| start);
    cluster.run_until("the leader absorbed", |cluster| has_absorbed(cluster, leader));
    cluster.run(200);
    assert!(has_absorbed(&cluster, late) && cluster.copy(late, FIRST).unwrap().imaged_at == 0);
    cluster.slow_checkpoints.clear();
    assert_merged(&mut cluster);
}

#[test]
fn a_frozen_range_comes_back_from_a_power_cut_without_approvers() {
    for is_checkpointed in [false, true] {
        let mut cluster = two_ranges();
        let (nodes, approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
        cluster.lose(|sent| is_consent_to_absorb(sent) || is_consent_to_give_up(sent));
        cluster.order_merge();
        cluster.slow_files.extend(nodes);
        cluster.run_until("it froze", |it| nodes.iter().all(|&node| is_frozen_on(it, node)));
        if is_checkpointed {
            nodes.into_iter().for_each(|node| cluster.disk(node).set_checkpoint_bytes(1));
            cluster.write("b");
            cluster.run(300);
        }
        nodes.into_iter().for_each(|node| cluster.lose_power(node));
        cluster.slow_files.clear();
        // Routers that had run on would have the blocks.
        cluster.lose(move |sent| !nodes.contains(&sent.from.id) && matches!(sent.message, Message::Chain(_)));
        cluster.paused.extend(approvers);
        nodes.into_iter().for_each(|node| cluster.start(node));
        cluster.run(10_000);
        ["a", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
        cluster.write("y");
    }
}

fn advance_restore_of_z(cluster: &mut Cluster, from: Option<Stage>, to: Option<Stage>) {
    let step =
        RestoreStep::Advance { restore: Box::default(), span: Span::prefixed(b"z"), from: vec![from], to };
    let reply = cluster.ask(0, Command::Restore(step.into()));
    assert!(matches!(&reply, Ok(Reply::Restore(standing)) if standing.has_changed), "{reply:?}");
}

/// The two ranges' lists of closed keys could together pass the limit of one. The restore begins when the followers
/// have consented to the freeze already.
#[test]
fn a_range_is_not_absorbed_while_a_restore_has_closed_some_of_its_keys() {
    let mut cluster = two_ranges();
    let is_consent_to_freeze =
        |sent: &Sent| has_note(sent, |note| matches!(note.body, Body::Consent { step: Step::Freeze, .. }));
    cluster.lose(is_consent_to_freeze);
    cluster.order_merge();
    cluster.run(500);
    let consents = std::mem::take(&mut cluster.lost);
    advance_restore_of_z(&mut cluster, None, Some(Stage::Checking));
    cluster.heal();
    cluster.deliver_again(&consents);
    cluster.run_until("it froze", |it| it.voters().iter().any(|&node| is_frozen_on(it, node)));
    cluster.run(20 * DEAD_AFTER_MS);
    assert!(!cluster.map().is_merged(UPPER));
    assert_eq!(cluster.map().orders().len(), 0);

    advance_restore_of_z(&mut cluster, Some(Stage::Checking), None);
    cluster.run_until("they merged", |it| it.map().is_merged(UPPER));
    assert_merged(&mut cluster);
}
