//! A copy that needs data takes only an image on which two others agree, and is then as good as they are.

use countersign_router::Failure;
use countersign_types::command::{Op, Reply, Value, Write};
use countersign_types::disk::{Space, Store};
use countersign_types::dispute::{Inquiry, Settlement};
use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::restore::{Closed, Stage};
use countersign_types::sessions::Ticket;
use countersign_types::starts::Between;
use countersign_types::wire::image::Piece;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage, Summary};
use countersign_types::{Bytes, Message, Millis, ProcessId, Role, Span};

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes, found};
use crate::stalls::has_note;

/// The key `n` holds 1, and the last voter is cut off and behind all the entries that are kept.
fn with_a_laggard() -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(3, 1);
    let voters @ [.., laggard] = cluster.voters();
    cluster.lose(move |sent| sent.touches(laggard));
    cluster.outrun_the_logs("bulk");
    cluster.set("n", "1");
    cluster.write("k");
    (cluster, voters)
}

fn alter(cluster: &Cluster, node: ProcessId) {
    cluster.disk(node).store().put(Space::Data, bytes("n"), Some(bytes("2")));
}

fn held(cluster: &Cluster, node: ProcessId) -> Option<Bytes> {
    cluster.disk(node).contents(Space::Data).remove(&b"n"[..])
}

#[track_caller]
fn await_image(cluster: &mut Cluster, node: ProcessId) {
    cluster.run_until("it had its image", |it| {
        it.copy(node, FIRST).is_some_and(|it| it.ready && it.imaged_at > 0)
    });
}

pub fn is_piece(sent: &Sent) -> bool {
    matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)))
}

/// A read and a payment, which only two copies with the right data can answer.
#[track_caller]
fn assert_serves_within_two_seconds(cluster: &mut Cluster) {
    let began_ms = cluster.now_ms();
    cluster.submit(0, Op::Get { key: bytes("n") });
    assert_eq!(cluster.await_result(0), found("1"));
    let write = Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() };
    cluster.submit(0, Op::Once { id: bytes("payment"), write: write.into() });
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Integer(2))));
    assert!(cluster.now_ms() - began_ms < 2_000, "it took {} ms", cluster.now_ms() - began_ms);
}

#[test]
fn a_range_can_lose_either_other_copy_as_soon_as_one_has_its_image() {
    for lost in 0..2 {
        let (mut cluster, voters @ [.., laggard]) = with_a_laggard();
        cluster.heal();
        await_image(&mut cluster, laggard);
        cluster.crash(voters[lost]);
        assert_serves_within_two_seconds(&mut cluster);
        assert!(
            cluster.copy(laggard, FIRST).unwrap().checked && !cluster.reported.contains(&Kind::SingleSource)
        );
    }
}

#[test]
fn a_row_on_which_the_two_holders_differ_is_disputed_and_not_copied() {
    for altered in 0..2 {
        let (mut cluster, voters @ [.., laggard]) = with_a_laggard();
        alter(&cluster, voters[altered]);
        cluster.heal();
        await_image(&mut cluster, laggard);
        let [dispute] = cluster.copy(laggard, FIRST).unwrap().disputes.to_vec().try_into().unwrap();
        assert_eq!((&dispute.row.key[..], held(&cluster, laggard)), (&b"n"[..], None));
        assert_eq!(held(&cluster, voters[1 - altered]), Some(bytes("1")));

        let settlement = Settlement {
            charter: cluster.map().charter().number,
            rulings: vec![(dispute, Some(bytes("1")))],
        };
        cluster.inquire(&Inquiry::Settle(cluster.keys.endorse(settlement)));
        cluster.run(100);
        cluster.settle();
        assert_serves_within_two_seconds(&mut cluster);
    }
}

#[test]
fn holders_that_differ_only_in_a_session_forget_it() {
    let (mut cluster, voters @ [leader, _, laggard]) = with_a_laggard();
    cluster.sessions(leader).record(Ticket { session: 7, number: 7, floor: 7 }, Reply::Aborted);
    cluster.heal();
    await_image(&mut cluster, laggard);
    cluster.run(3_000);
    let [first, second, third] = voters.map(|node| cluster.sessions(node).clone());
    assert!(first == second && second == third);
    assert!(!cluster.reported.contains(&Kind::CopiesDisputed));
}

/// Both holders remember the same write, each with its own floor and reply.
fn assert_holders_come_to_agree(remembered: [(u64, Reply); 2]) {
    let (mut cluster, voters @ [.., laggard]) = with_a_laggard();
    // A holder that applied its last write afterwards would differ in the order of its sessions too.
    cluster.run_until("both had applied all", |it| {
        it.copy(voters[0], FIRST).unwrap().applied == it.copy(voters[1], FIRST).unwrap().applied
    });
    for (holder, (floor, reply)) in voters.into_iter().zip(remembered) {
        cluster.sessions(holder).record(Ticket { session: 7, number: 7, floor }, reply);
    }
    cluster.heal();
    await_image(&mut cluster, laggard);
    cluster.run(3_000);
    let [first, second, third] = voters.map(|node| cluster.sessions(node).clone());
    assert!(first == second && second == third);
}

#[test]
fn holders_that_differ_only_in_a_sessions_floor_come_to_agree() {
    assert_holders_come_to_agree([(7, Reply::Aborted), (6, Reply::Aborted)]);
}

#[test]
fn holders_that_differ_only_in_a_remembered_reply_come_to_agree() {
    assert_holders_come_to_agree([1, 2].map(|count| (7, Reply::One(Value::Integer(count)))));
}

#[test]
fn a_learner_takes_the_image_of_the_two_that_agree_and_the_third_is_rebuilt() {
    for altered in 0..3 {
        let mut cluster = Cluster::new(4, 1);
        let (voters, spare) = (cluster.voters(), cluster.spare());
        cluster.set("n", "1");
        cluster.run(3_000);
        cluster.drain(voters[2]);
        alter(&cluster, voters[altered]);
        await_image(&mut cluster, spare);
        assert_eq!(held(&cluster, spare), Some(bytes("1")));
        cluster.settle();
        assert!(!cluster.reported.contains(&Kind::CopiesDisputed));
    }
}

/// The laggard has had to take the leader's image alone, on operators' word, because the third voter was away.
fn with_a_single_source(is_altered: bool) -> (Cluster, [ProcessId; 3]) {
    let (mut cluster, voters @ [leader, third, laggard]) = with_a_laggard();
    if is_altered {
        alter(&cluster, leader);
    }
    cluster.lose(move |sent| sent.touches(third));
    cluster.run(DEAD_AFTER_MS - 500);
    assert!(cluster.tickets().is_empty(), "it did not wait for the third voter");
    cluster.sign_for_single_sources(&[laggard]);
    await_image(&mut cluster, laggard);
    cluster.run(1_000);
    assert!(!cluster.copy(laggard, FIRST).unwrap().checked && cluster.reported.contains(&Kind::SingleSource));
    (cluster, voters)
}

#[test]
fn an_unchecked_copy_serves_and_stays_unchecked_until_it_is_compared() {
    let (mut cluster, [.., laggard]) = with_a_single_source(false);
    assert_serves_within_two_seconds(&mut cluster);
    cluster.restart(laggard);
    assert!(!cluster.copy(laggard, FIRST).unwrap().checked);
    cluster.heal();
    cluster.run_until("it was compared", |it| it.copy(laggard, FIRST).unwrap().checked);
    cluster.run(100);
    cluster.restart(laggard);
    assert!(cluster.copy(laggard, FIRST).unwrap().checked);
}

#[test]
fn an_unchecked_copy_and_its_source_do_not_outvote_the_third() {
    let (mut cluster, [_, third, _]) = with_a_single_source(true);
    cluster.heal();
    cluster.run_until("there was a dispute", |cluster| cluster.reported.contains(&Kind::CopiesDisputed));
    assert_eq!(held(&cluster, third), Some(bytes("1")));
    assert!(!cluster.reported.contains(&Kind::CopyDiverged));
}

#[test]
fn a_voter_that_falls_behind_a_single_source_comes_back_by_itself() {
    let (mut cluster, [leader, third, _]) = with_a_single_source(false);
    cluster.outrun_the_logs("bulk");
    cluster.heal();
    await_image(&mut cluster, third);
    cluster.run_until("all were checked", |it| {
        it.voters().iter().all(|&node| it.copy(node, FIRST).unwrap().checked)
    });
    cluster.crash(leader);
    assert_serves_within_two_seconds(&mut cluster);
    assert!(!cluster.reported.contains(&Kind::LeaderDoubted));
}

#[test]
fn an_unchecked_copy_gets_over_a_false_verdict_without_the_third_voter() {
    let (mut cluster, [leader, _, laggard]) = with_a_single_source(false);
    cluster.write("k");
    let [source, own] = [leader, laggard].map(|node| cluster.copy(node, FIRST).unwrap());
    let (from, to, term, index) = (source.copy, own.copy, own.term, own.last.index);
    let notes = vec![Note { range: FIRST, from, to, term, body: Body::Diverged { index } }].into();
    let starts = Between { from: cluster.start_id(leader), to: None };
    let message =
        ReplicaMessage::Notes { head: Default::default(), starts, notes, beat: Default::default() }.into();
    cluster.deliver_again(&[Sent { from: leader.into(), to: laggard, message }]);
    cluster.run_until("it had compared itself", |it| it.copy(laggard, FIRST).unwrap().imaged_at >= index);
    assert!(cluster.copy(laggard, FIRST).is_some_and(|copy| copy.consistent && !copy.checked));
}

#[test]
fn a_damaged_copy_does_not_wait_for_a_voter_that_needs_an_image_itself() {
    let (mut cluster, [_, damaged, _]) = with_a_laggard();
    cluster.crash(damaged);
    cluster.disk(damaged).damage_span(Space::Data, Span::default());
    cluster.restart(damaged);
    cluster.heal();
    cluster.sign_for_single_sources(&[damaged]);
    cluster.settle();
    assert_serves_within_two_seconds(&mut cluster);
    assert!(cluster.reported.contains(&Kind::SingleSource));
}

#[test]
fn a_copy_applies_a_split_in_its_own_log_before_it_takes_an_image_from_past_it() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, first, second] = cluster.voters();
    let is_about_a_child = |sent: &Sent| match &sent.message {
        Message::Replica(ReplicaMessage::Notes { notes, .. }) => notes.iter().any(|note| note.range != FIRST),
        _ => false,
    };
    cluster.lose(move |sent| sent.touches(first));
    cluster.outrun_the_logs("z");
    // Only the second follower logs the split, and it does not learn that the split is committed.
    let child = cluster.split("m");
    assert!(cluster.copy(leader, child).is_some() && cluster.copy(second, child).is_none());
    cluster.crash(second);
    cluster.lose(move |sent| is_about_a_child(sent));
    cluster.sign_for_single_sources(&[first]);
    await_image(&mut cluster, first);
    cluster.outrun_the_logs("a");

    cluster.start(second);
    await_image(&mut cluster, second);
    assert!(!cluster.copy(first, child).is_some_and(|copy| copy.consistent));
    assert!(cluster.copy(second, child).is_some_and(|copy| copy.consistent), "the upper half is on one disk");
}

#[test]
fn a_transfer_goes_on_from_the_other_holder() {
    let (mut cluster, [leader, third, laggard]) = with_a_laggard();
    for (node, key) in [leader, third].into_iter().flat_map(|node| ["a", "b", "c"].map(|key| (node, key))) {
        cluster.disk(node).store().put(Space::Data, bytes(key), Some(vec![0; 256 << 10].into()));
    }
    cluster.heal();
    cluster.run_until("the image began", |it| !it.copy(laggard, FIRST).unwrap().consistent);
    let source = cluster.history.iter().find(|sent| is_piece(sent)).unwrap().from.id;
    cluster.crash(source);
    await_image(&mut cluster, laggard);
    assert!(cluster.copy(laggard, FIRST).unwrap().checked);
    assert_serves_within_two_seconds(&mut cluster);
}

#[test]
fn a_copy_that_gets_no_piece_for_thirty_seconds_says_so() {
    let (mut cluster, _) = with_a_laggard();
    cluster.lose(is_piece);
    cluster.run(29_000);
    assert!(!cluster.reported.contains(&Kind::RepairHeld));
    cluster.run(3_000);
    assert!(cluster.reported.contains(&Kind::RepairHeld));
}

#[test]
fn an_emptied_disk_passes_a_deposed_leader_whose_log_is_long_but_not_the_committed_one() {
    let mut cluster = Cluster::new(3, 1);
    let [deposed, _, emptied] = cluster.voters();
    cluster.write("a");
    cluster.lose(move |sent| sent.touches(deposed) && matches!(sent.message, Message::Replica(_)));
    (0..40).for_each(|key| cluster.submit(1, Op::Set { key: bytes(&key.to_string()), value: bytes("") }));
    cluster.run(40);
    cluster.crash(cluster.with_role(Role::Router)[1]);
    cluster.lose(move |sent| sent.touches(deposed));
    cluster.outrun_the_logs("bulk");
    let last = |node| cluster.copy(node, FIRST).unwrap().last;
    assert!(last(deposed).index > last(emptied).index && last(deposed).term < last(emptied).term);

    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    cluster.start(emptied);
    cluster.heal();
    cluster.sign_for_single_sources(&[emptied]);
    cluster.settle();
    cluster.assert_holds("a");
}

#[test]
fn an_emptied_disk_takes_its_nodes_latest_seat_beside_another_emptied_disk() {
    let mut cluster = Cluster::new(4, 1);
    let ([_, other, returned], spare) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    for node in [returned, spare] {
        cluster.move_off(node);
        cluster.settle();
    }
    for node in [other, returned] {
        cluster.crash(node);
        cluster.disk(node).wipe();
        cluster.start(node);
    }
    cluster.sign_for_single_sources(&[other, returned]);
    cluster.settle();
    cluster.assert_holds("a");
}

#[test]
fn the_only_holder_keeps_the_entries_that_make_a_laggard_its_second_source() {
    for is_full in [false, true] {
        let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
        let [altered, emptied, laggard] = cluster.voters();
        cluster.outrun_the_logs("bulk");
        cluster.set("n", "1");
        cluster.run(1_000);
        cluster.crash(laggard);
        cluster.outrun_the_logs("bulk");
        cluster.crash(emptied);
        cluster.disk(emptied).wipe();
        cluster.start(emptied);
        alter(&cluster, altered);
        cluster.run(100);
        cluster.disk(altered).set_full(is_full);
        cluster.run(1_000);
        cluster.disk(altered).set_full(false);

        cluster.start(laggard);
        cluster.run_until("it had data", |it| it.copy(emptied, FIRST).is_some_and(|copy| copy.ready));
        cluster.submit(0, Op::Get { key: bytes("n") });
        assert_ne!(cluster.await_result(0), found("2"));
        assert_eq!(held(&cluster, laggard), Some(bytes("1")));
        assert!(!cluster.reported.contains(&Kind::SingleSource));
    }
}

#[test]
fn a_learner_that_differs_keeps_an_emptied_voter_from_taking_the_only_other_image() {
    empty_a_voter_beside_a_learner(true);
}

/// A learner hears late that two voters have passed an idle range's last write. The emptied voter then gets no image.
#[test]
#[should_panic(expected = "it never happened that it had its image")]
fn known_issue_that_voter_gets_an_image_if_it_is_emptied_just_after_the_last_write() {
    empty_a_voter_beside_a_learner(false);
}

fn empty_a_voter_beside_a_learner(awaits_learner: bool) {
    let mut cluster = Cluster::new(4, 1);
    let ([altered, emptied, laggard], learner) = (cluster.voters(), cluster.spare());
    let is_join = |sent: &Sent| match &sent.message {
        Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
            notes.iter().any(|note| matches!(note.body, Body::AskConsent { step: Step::Join { .. }, .. }))
        }
        _ => false,
    };
    cluster.outrun_the_logs("bulk");
    cluster.set("n", "1");
    cluster.lose(is_join);
    cluster.drain(laggard);
    await_image(&mut cluster, learner);
    cluster.run(100);
    cluster.crash(laggard);
    (0..2).for_each(|_| cluster.outrun_the_logs("bulk"));
    if awaits_learner {
        cluster.run(1_000);
        // It follows two voters, and so could get no further once one has lost its disk.
        cluster.run_until("the learner had applied all", |it| {
            it.copy(learner, FIRST).unwrap().applied == it.copy(altered, FIRST).unwrap().last
        });
    }
    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    alter(&cluster, altered);

    [emptied, laggard].into_iter().for_each(|node| cluster.start(node));
    // No missed entries are left.
    for node in [altered, learner, laggard] {
        cluster.disk(node).store().delete_span(Space::Kept, &Span::default());
    }
    cluster.heal();
    await_image(&mut cluster, emptied);
    cluster.run_until("it had data", |it| it.copy(emptied, FIRST).unwrap().consistent);
    assert_ne!(held(&cluster, emptied), Some(bytes("2")));
    assert!(!cluster.reported.contains(&Kind::SingleSource));
}

#[test]
fn a_manifest_covers_the_keys_that_a_restore_has_closed() {
    let hash = |closed| {
        Piece { summary: Some(Summary { closed, ..Summary::default() }), ..Piece::default() }.contents_hash()
    };
    let closed = Closed { span: Span::default(), restore: Default::default(), stage: Stage::Checking };
    assert_ne!(hash(Vec::new()), hash(vec![closed]));
}

#[test]
fn writers_do_not_outrun_a_copy_that_replays_at_a_small_part_of_their_rate() {
    let pace = Pace { slice_ticks: 20, holds_from: 100, ends_by: 3_000, hands_over: false };
    replay_under_load(pace, |result, waited_ms| result.is_ok() && waited_ms < 2_000);
}

/// It gains steadily, but from so far behind that it turns to a second image.
#[test]
fn writers_do_not_outrun_a_copy_again_during_its_second_image() {
    let pace = Pace { slice_ticks: 45, holds_from: 750, ends_by: 2_000, hands_over: false };
    replay_under_load(pace, is_in_time);
    replay_under_load(Pace { slice_ticks: 25, ..pace }, is_in_time);
}

/// It replays 8 writes a second, so it can gain only if the 16 that are open wait for over 2 s.
#[test]
fn writers_do_not_outrun_a_copy_that_takes_seconds_for_a_slice() {
    let pace = Pace { slice_ticks: 200, holds_from: 1_050, ends_by: 4_000, hands_over: false };
    replay_under_load(pace, is_in_time);
}

/// They are rationed after two laps, which is before the copy turns to a second image.
const RATIONED: Pace = Pace { slice_ticks: 130, holds_from: 680, ends_by: 4_000, hands_over: false };

#[test]
fn writers_that_outrun_a_copy_are_rationed_under_one_leader() {
    replay_under_load(RATIONED, is_in_time);
}

#[test]
fn writers_do_not_outrun_a_copy_again_under_the_next_leader() {
    replay_under_load(Pace { hands_over: true, ..RATIONED }, is_in_time);
}

/// The leader holds the write past its router's deadline, so the router cannot tell that it did not run.
#[test]
#[should_panic = "Err(Unknown)"]
fn known_issue_a_rationed_write_succeeds_or_is_plainly_refused() {
    let pace = Pace { slice_ticks: 200, holds_from: 1_050, ends_by: 4_000, hands_over: false };
    replay_under_load(pace, |result, _| result.as_ref().err().is_none_or(Failure::is_transient));
}

/// In ticks of 20 ms.
#[derive(Clone, Copy)]
struct Pace {
    /// The laggard gets a slice of 32 writes this often. Writers could fill one in two ticks.
    slice_ticks: u64,
    /// From then on they must write no faster than that.
    holds_from: u64,
    ends_by: u64,
    /// For 10 s from then the leader hands over each second, and gets the lead back at once.
    hands_over: bool,
}

fn is_in_time(_: &Result<Reply, Failure>, waited_ms: Millis) -> bool {
    waited_ms <= 4_500
}

/// Sends one of the leader's notes again, as a request to succeed it.
fn hand_over(cluster: &mut Cluster, note: &Sent, leader: ProcessId) {
    let (mut sent, term) = (note.clone(), cluster.copy(leader, FIRST).unwrap().term);
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut sent.message else { unreachable!() };
    *notes = notes
        .iter()
        .take(1)
        .map(|note| Note { term, body: Body::Raft(RaftMessage::TimeoutNow), ..note })
        .collect();
    cluster.deliver_again(&[sent]);
}

/// A second image takes 12 s.
fn replay_under_load(pace: Pace, is_fine: fn(&Result<Reply, Failure>, Millis) -> bool) {
    let (mut cluster, [leader, other, slow]) = with_a_laggard();
    let applied = |cluster: &Cluster, node| cluster.copy(node, FIRST).unwrap().applied.index;
    let is_slice = |sent: &Sent| match &sent.message {
        Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
            notes.iter().any(|note| matches!(note.body, Body::Missed { .. }))
        }
        _ => false,
    };
    let (value, mut open) = (Bytes::from(vec![0; 32 << 10]), Vec::new());
    cluster.lose(is_piece);
    cluster.run_until("a piece was sent", |cluster| cluster.lost.iter().any(is_piece));
    cluster.lose(move |sent| is_piece(sent) || is_slice(sent));
    let is_note = |sent: &&Sent| (sent.from.id, sent.to) == (leader, other) && has_note(sent, |_| true);
    let note = cluster.history.iter().rfind(is_note).unwrap().clone();
    let (mut succeeded_at, mut held_from, mut second_image_at) = (cluster.now_ms(), 0, None);
    for tick in 1..pace.ends_by {
        while let Some(result) = cluster.poll_result(0) {
            let waited_ms = cluster.now_ms() - open.remove(0);
            assert!(is_fine(&result, waited_ms), "{result:?} after {waited_ms} ms");
            succeeded_at = if result.is_ok() { cluster.now_ms() } else { succeeded_at };
        }
        assert!(
            cluster.now_ms() - succeeded_at < 10_000,
            "no write succeeded in the 10 s before tick {tick}"
        );
        while open.len() < 16 {
            cluster.submit(0, Op::Set { key: bytes("bulk"), value: value.clone() });
            open.push(cluster.now_ms());
        }
        cluster.run(20);
        if pace.hands_over && (pace.holds_from..pace.holds_from + 500).contains(&tick) && tick % 50 == 0 {
            hand_over(&mut cluster, &note, leader);
        }
        cluster.history.clear();
        match tick.checked_sub(pace.holds_from) {
            None => held_from = applied(&cluster, leader),
            Some(ticks) => {
                let written = applied(&cluster, leader) - held_from;
                assert!(written <= 32 + 32 * ticks / pace.slice_ticks, "{written} writes in {ticks} ticks");
            }
        }
        if tick % pace.slice_ticks == 0 {
            let mut late = std::mem::take(&mut cluster.lost);
            if tick > 500 && late.iter().any(is_piece) && tick < *second_image_at.get_or_insert(tick + 600) {
                cluster.lost.extend(late.extract_if(.., |sent| is_piece(sent)));
            }
            cluster.deliver_again(&late);
        }
        if (tick % pace.slice_ticks == 0 || tick > pace.holds_from)
            && applied(&cluster, slow) + 32 >= applied(&cluster, leader)
        {
            assert_eq!(cluster.copy(other, FIRST).unwrap().term > 1, pace.hands_over);
            return assert!(tick > pace.slice_ticks);
        }
    }
    panic!("it was outrun for {} ticks", pace.ends_by);
}
