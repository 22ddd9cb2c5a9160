//! A node whose disk fills before the others' sits out their writes, and must still come to their deletes.

use countersign_router::Failure;
use countersign_types::command::{Command, Op, Write};
use countersign_types::disk::{Space, Store};
use countersign_types::dispute::Series;
use countersign_types::report::Kind;
use countersign_types::wire::image::{ImageNote, Offer};
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, Span};

use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::pieces::pieces_sent;

const CAPACITY_BYTES: u64 = 100_000;
const VALUE_BYTES: usize = 1_000;

fn key(number: usize) -> String {
    format!("k{number:03}")
}

/// Fills the last voter's disk, and then writes `more` values. Returns that voter, and the number of keys.
fn fill(cluster: &mut Cluster, more: usize) -> (ProcessId, usize) {
    let ([.., small], value) = (cluster.voters(), "x".repeat(VALUE_BYTES));
    cluster.disk(small).set_capacity(CAPACITY_BYTES);
    cluster.write("a");
    let mut count = 0;
    while !is_full(cluster, small) {
        cluster.set(&key(count), &value);
        cluster.run(20);
        count += 1;
    }
    cluster.run(1_000);
    (count..count + more).for_each(|number| cluster.set(&key(number), &value));
    cluster.run(10_000);
    assert_eq!(keys_on(cluster, small), count + 1);
    (small, count + more)
}

fn is_full(cluster: &Cluster, node: ProcessId) -> bool {
    cluster.disk(node).store().nearly_full()
}

fn keys_on(cluster: &Cluster, node: ProcessId) -> usize {
    cluster.disk(node).contents(Space::Data).len()
}

fn purge_from(cluster: &mut Cluster, first: usize) {
    let span = Span { start: bytes(&key(first)), end: Some(bytes("l")) };
    assert!(cluster.ask(0, Command::Purge { span }).is_ok());
}

#[test]
fn a_full_node_frees_its_space_however_much_it_has_missed_before_the_deletes() {
    for (more, missed_bytes) in [(1, 0), (200, 0), (200, u64::MAX)] {
        let mut cluster = Cluster::storing_missed(3, 1, missed_bytes);
        let (small, _) = fill(&mut cluster, more);
        purge_from(&mut cluster, 40);
        cluster.settle();
        assert!(!is_full(&cluster, small) && cluster.copy(small, FIRST).unwrap().checked);

        cluster.crash(cluster.voters()[0]);
        cluster.write("b");
        cluster.assert_holds("a");
    }
}

#[test]
fn so_it_does_after_a_restart_and_a_split_that_it_has_missed() {
    let mut cluster = Cluster::new(3, 1);
    let (small, _) = fill(&mut cluster, 50);
    cluster.split(&key(20));
    cluster.restart(small);
    cluster.run(5_000);
    purge_from(&mut cluster, 40);
    cluster.settle();
    assert_eq!(keys_on(&cluster, small), 41);
}

#[test]
fn a_full_node_keeps_its_rows_while_only_one_other_voter_could_replace_them() {
    let mut cluster = Cluster::new(3, 1);
    let (small, count) = fill(&mut cluster, 50);
    cluster.lose(move |sent| sent.touches(small));
    purge_from(&mut cluster, 40);
    cluster.crash(cluster.voters()[1]);
    cluster.heal();
    cluster.run(20_000);
    assert_eq!(keys_on(&cluster, small), count - 50 + 1);
    assert!(!cluster.reported.contains(&Kind::SingleSource));
}

#[test]
fn a_full_node_that_is_a_little_behind_makes_a_majority_for_reads_and_deletes() {
    for more in [1, 8] {
        let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
        fill(&mut cluster, more);
        cluster.crash(cluster.voters()[1]);
        cluster.run(5_000);

        cluster.assert_holds("a");
        cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
        assert_eq!(cluster.await_result(0), Err(Failure::DiskFull));
        purge_from(&mut cluster, 0);
        cluster.run(1_000);
        cluster.write("b");
    }
}

#[test]
fn a_copy_that_has_caught_up_since_its_disk_was_full_keeps_what_a_later_image_replaces() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let (small, _) = fill(&mut cluster, 1);
    cluster.disk(small).set_capacity(100 * CAPACITY_BYTES);
    cluster.settle();

    cluster.disk(small).store().put(Space::Data, bytes("a"), Some(bytes("altered")));
    assert!(cluster.ask(0, Command::One(Write::Take { key: bytes("a") }.into())).is_ok());
    cluster.disk(small).store().put(Space::Data, bytes(&key(0)), Some(bytes("altered")));
    cluster.run_until("it had an image", |it| {
        it.disk(small).contents(Space::Data)[key(0).as_bytes()] != "altered"
    });
    assert!(cluster.disk(small).contents(Space::Kept).keys().any(|key| key[0] == Series::Rows as u8));
}

#[test]
fn an_image_goes_on_after_its_disk_has_been_full_for_a_moment() {
    let mut cluster = Cluster::new(3, 1);
    let ([.., emptied], value) = (cluster.voters(), "x".repeat(100_000));
    (0..30).for_each(|number| cluster.set(&key(number), &value));
    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    cluster.start(emptied);
    cluster.run_until("its image had begun", |it| pieces_sent(it) > 1);
    cluster.slow_checkpoints.insert(emptied);
    cluster.disk(emptied).set_full(true);
    cluster.run(2_000);
    assert!(keys_on(&cluster, emptied) < 30 && pieces_sent(&cluster) < 6);
    cluster.slow_checkpoints.clear();
    cluster.disk(emptied).set_full(false);
    cluster.settle();
    let is_first =
        |sent: &&Sent| matches!(&sent.message, Message::Replica(ReplicaMessage::Piece(it)) if it.number == 0);
    assert_eq!(cluster.history.iter().filter(is_first).count(), 1);
}

#[test]
fn an_empty_copy_on_a_full_disk_erases_no_range_that_has_split_from_it() {
    let mut cluster = Cluster::new(3, 1);
    let [.., emptied] = cluster.voters();
    let lower = cluster.split("b");
    cluster.write("c");
    cluster.set("z", &"x".repeat(VALUE_BYTES));
    cluster.outrun_the_logs("y");
    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    cluster.start(emptied);
    cluster.disk(emptied).set_full(true);
    cluster.run(2_000);
    cluster.split("m");

    // The lower half's sources are slow to hash it.
    cluster.lose(move |sent| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        let is_manifest =
            |body| matches!(body, Body::Image(ImageNote::Offer { offer: Offer::Manifest(_), .. }));
        sent.to == emptied && notes.iter().any(|note| note.range == lower && is_manifest(note.body))
    });
    cluster.disk(emptied).set_full(false);
    let has =
        move |cluster: &Cluster, key: &[u8]| cluster.disk(emptied).contents(Space::Data).contains_key(key);
    cluster.run_until("the upper half has come", |it| has(it, b"z"));
    cluster.run(100);
    cluster.disk(emptied).set_full(true);
    cluster.run(100);
    cluster.heal();
    cluster.run(3_000);
    assert!(has(&cluster, b"z"), "the upper half's rows are gone");
    cluster.disk(emptied).set_full(false);
    cluster.settle();
    assert!(has(&cluster, b"c") && has(&cluster, b"z"));
}

const LARGE_DELETES: usize = 40;

/// Fills these voters' disks, and sends 4 MB of deletes that free nothing.
fn send_large_deletes(cluster: &mut Cluster, full: &[ProcessId]) {
    cluster.write("a");
    full.iter().for_each(|&node| cluster.disk(node).set_full(true));
    cluster.run(5_000);
    cluster.slow_checkpoints.extend(full);
    for number in 0..LARGE_DELETES {
        let (key, value) = (bytes(&key(number)), bytes(&"x".repeat(100_000)));
        cluster.submit(0, Write::DeleteIfEqual { key, value }.into());
    }
}

fn logged_bytes(cluster: &Cluster, node: ProcessId) -> usize {
    cluster.disk(node).durable_records().iter().map(|record| record.len()).sum()
}

#[test]
fn a_full_node_logs_large_deletes_no_faster_than_checkpoints_release_its_log() {
    for with_room in [0, 1] {
        let mut cluster = Cluster::new(3, 1);
        let full = &cluster.voters()[with_room..];
        send_large_deletes(&mut cluster, full);
        cluster.run(1_000);
        let logged: Vec<_> = full.iter().map(|&node| logged_bytes(&cluster, node)).collect();
        assert!(logged.iter().all(|&bytes| bytes < 2_000_000), "{logged:?}");

        cluster.slow_checkpoints.clear();
        (0..LARGE_DELETES).for_each(|_| assert!(cluster.await_result(0).is_ok()));
    }
}

#[test]
fn a_checkpoint_that_does_not_end_keeps_no_delete_from_a_full_node() {
    let mut cluster = Cluster::new(3, 1);
    let voters = cluster.voters();
    send_large_deletes(&mut cluster, &voters);
    cluster.run(500);
    let since = cluster.now_ms();
    assert!(cluster.ask(1, Command::One(Write::Take { key: bytes("a") }.into())).is_ok());
    assert!(cluster.now_ms() - since < 100, "a small delete has waited");
    (0..LARGE_DELETES).for_each(|_| assert!(cluster.await_result(0).is_ok()));
}

/// The full voter has missed eight times what its disk holds when another fails. Returns both.
fn lose_a_voter_beside_one_that_is_full_and_far_behind(cluster: &mut Cluster) -> [ProcessId; 2] {
    let ((small, _), lost) = (fill(cluster, 800), cluster.voters()[1]);
    cluster.crash(lost);
    cluster.run(20_000);
    [small, lost]
}

#[test]
fn a_range_whose_full_voter_cannot_stand_in_for_a_lost_one_goes_on_once_there_is_room() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let [small, _] = lose_a_voter_beside_one_that_is_full_and_far_behind(&mut cluster);
    cluster.disk(small).set_capacity(100 * CAPACITY_BYTES);
    cluster.run(10_000);
    cluster.assert_holds("a");
    cluster.write("b");
}

#[test]
fn or_once_the_lost_one_is_back_and_then_deletes_free_the_disk_that_has_used_up_its_margin() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let [small, lost] = lose_a_voter_beside_one_that_is_full_and_far_behind(&mut cluster);
    cluster.start(lost);
    cluster.run(5_000);
    cluster.assert_holds("a");
    purge_from(&mut cluster, 40);
    cluster.settle();
    assert!(!is_full(&cluster, small) && cluster.copy(small, FIRST).unwrap().checked);
}

/// Only one disk can hold the range, and no answer is given on one node's word.
#[test]
#[should_panic(expected = "the range takes no deletes")]
fn known_issue_a_range_stops_when_a_voter_fails_and_another_has_no_room_for_what_it_has_missed() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    lose_a_voter_beside_one_that_is_full_and_far_behind(&mut cluster);
    let span = Span { start: bytes(&key(0)), end: Some(bytes("l")) };
    assert!(cluster.ask(0, Command::Purge { span }).is_ok(), "the range takes no deletes");
}

#[test]
fn a_full_voter_does_not_take_all_that_it_has_missed_when_a_second_disk_fills() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    cluster.log_bytes = 8 << 20;
    cluster.voters().into_iter().for_each(|node| cluster.restart(node));
    cluster.settle();
    let ((small, count), second) = (fill(&mut cluster, 4_000), cluster.voters()[1]);
    cluster.disk(second).set_full(true);
    cluster.run(20_000);
    assert!(keys_on(&cluster, small) < count / 2, "it has taken all");

    cluster.assert_holds("a");
    purge_from(&mut cluster, 0);
    cluster.run_until("it had room", |it| !is_full(it, small));
}

#[test]
fn large_deletes_wait_for_a_full_follower_that_is_slow_but_not_for_one_that_has_stopped() {
    let mut cluster = Cluster::new(3, 1);
    cluster.log_bytes = 8 << 20;
    cluster.voters().into_iter().for_each(|node| cluster.restart(node));
    cluster.settle();
    let voters @ [.., slow] = cluster.voters();
    send_large_deletes(&mut cluster, &voters);
    cluster.slow_checkpoints = [slow].into();
    let mut answered = 0;
    for _ in 0..15 {
        cluster.run(100);
        answered += std::iter::from_fn(|| cluster.poll_result(0)).map(Result::unwrap).count();
    }
    assert!(answered < LARGE_DELETES / 2, "{answered} have left it behind");
    (answered..LARGE_DELETES).for_each(|_| assert!(cluster.await_result(0).is_ok()));
}
