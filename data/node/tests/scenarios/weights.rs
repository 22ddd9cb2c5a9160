//! Entries that cost a follower far more than their size in the log, so that it takes only a few of each message.

use countersign_types::command::{Command, Op, Write};
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::Body;
use countersign_types::{Millis, ProcessId, Span, codec};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, LOG_BYTES, bytes};
use crate::laggards::has_data;

const ENTRIES: usize = 200;
/// That includes a start, and perhaps an election. At the pace of the leader's prompts it takes 3 to 11 s.
const CAUGHT_UP_MS: Millis = 2_000;
const LEAST_PENDING_BYTES: usize = 48 << 20;

fn large_reply() -> Command {
    let count = Write::Adjust { key: bytes("{t}n"), delta: 1, floor: None, records: Vec::new() };
    Command::Atomic { watches: Vec::new(), ops: vec![Op::Get { key: bytes("{t}large") }, count.into()] }
}

fn is_append(body: &Body) -> bool {
    matches!(body, Body::Raft(RaftMessage::Append(_) | RaftMessage::Early(_)))
}

/// Its logs have this much memory, and what does not fit is stored.
fn with_a_large_value(log_bytes: usize) -> Cluster {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    cluster.log_bytes = log_bytes;
    cluster.voters().into_iter().for_each(|node| cluster.restart(node));
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.set("{t}large", &"v".repeat(1_000_000));
    cluster.settle();
    cluster
}

/// The leader, another voter, and the one that is down and has missed the commands.
fn miss(cluster: &mut Cluster, command: &Command, times: usize) -> [ProcessId; 3] {
    let mut voters = cluster.voters();
    voters.sort_by_key(|&node| !cluster.copy(node, FIRST).unwrap().leads);
    cluster.stop(voters[2]);
    cluster.run(1_000);
    (0..times).for_each(|_| _ = cluster.ask(0, command.clone()).unwrap());
    cluster.history.clear();
    voters
}

/// How long it takes to apply all that `holder` has now.
fn catch_up_ms(cluster: &mut Cluster, node: ProcessId, holder: ProcessId) -> Millis {
    let (since, last) = (cluster.now_ms(), cluster.copy(holder, FIRST).unwrap().last);
    cluster.run_until("it had caught up", |it| it.copy(node, FIRST).unwrap().applied >= last);
    cluster.now_ms() - since
}

#[test]
fn a_voter_that_has_missed_large_replies_waits_for_no_timer() {
    let mut slow = Vec::new();
    for log_bytes in [8 << 20, 4 << 10] {
        for pending_bytes in [160 << 20, LEAST_PENDING_BYTES] {
            for lost in [None, Some(0), Some(1)] {
                let mut cluster = with_a_large_value(log_bytes);
                let voters @ [.., late] = miss(&mut cluster, &large_reply(), ENTRIES);
                lost.into_iter().for_each(|it| cluster.crash(voters[it]));
                cluster.pending_bytes.insert(late, pending_bytes);
                cluster.start(late);
                let took_ms = catch_up_ms(&mut cluster, late, voters[usize::from(lost == Some(0))]);
                slow.extend((took_ms > CAUGHT_UP_MS).then_some((log_bytes, pending_bytes, lost, took_ms)));
            }
        }
    }
    assert_eq!(slow, []);
}

#[test]
fn a_voter_that_has_missed_purges_waits_for_no_timer() {
    let mut cluster = with_a_large_value(8 << 20);
    let [leader, _, late] = miss(&mut cluster, &Command::Purge { span: Span::prefixed(b"p") }, 3 * ENTRIES);
    cluster.pending_bytes.insert(late, LEAST_PENDING_BYTES);
    cluster.start(late);
    let took_ms = catch_up_ms(&mut cluster, late, leader);
    assert!(took_ms <= CAUGHT_UP_MS, "{took_ms}");
}

/// It owes the dead one all that it has missed, and may apply those entries only from one link of its preview to the next.
#[test]
fn a_voter_that_owes_heavy_entries_stands_in_for_the_one_that_dies() {
    let purge = Command::Purge { span: Span::prefixed(b"p") };
    let mut stuck = Vec::new();
    // So many rounds of plain writes earn a link by their length alone. A preview with no link ahead just begins again,
    // which would hide that the heavy entries have none.
    let long = 20;
    for (command, times, rounds) in [
        (&large_reply(), 10, 1),
        (&large_reply(), ENTRIES, 1),
        (&large_reply(), 30, long),
        (&purge, 100, 1),
        (&purge, 600, 1),
        (&purge, 300, long),
    ] {
        for (dead, holder) in [(0, 1), (1, 0)] {
            let mut cluster = with_a_large_value(4 << 10);
            let voters @ [leader, _, late] = cluster.voters();
            cluster.pending_bytes.insert(late, LEAST_PENDING_BYTES);
            cluster.restart(late);
            cluster.settle();
            cluster.run_until("the first led", |it| it.copy(leader, FIRST).unwrap().leads);
            cluster.lose(move |sent| sent.to == late && has_data(sent));
            (0..times).for_each(|_| _ = cluster.ask(0, command.clone()).unwrap());
            (0..rounds).for_each(|_| cluster.outrun_the_logs("a"));
            cluster.run(1_000);
            let last = cluster.copy(voters[holder], FIRST).unwrap().last;
            cluster.crash(voters[dead]);
            cluster.heal();
            cluster.run(10_000);
            stuck.extend((cluster.copy(late, FIRST).unwrap().applied <= last).then_some((times, dead)));
        }
    }
    assert_eq!(stuck, []);
}

/// No later write shows the follower that it lacks some.
#[test]
fn a_follower_that_the_range_needs_gets_the_rest_of_the_last_message() {
    let mut cluster = with_a_large_value(8 << 20);
    let [_, needed, _] = miss(&mut cluster, &large_reply(), 1);
    cluster.lose(move |sent| sent.to == needed && bodies(sent).iter().any(is_append));
    (0..5).for_each(|_| cluster.submit_command(0, large_reply()));
    cluster.run(60);
    cluster.heal();
    let since = cluster.now_ms();
    cluster.submit_command(0, large_reply());
    (0..6).for_each(|_| _ = cluster.await_result(0).unwrap());
    assert!(cluster.now_ms() - since < 100, "{}", cluster.now_ms() - since);
}

#[test]
fn a_follower_that_takes_few_entries_is_not_sent_all_the_others_each_time() {
    let mut cluster = with_a_large_value(8 << 20);
    let [leader, _, late] = miss(&mut cluster, &large_reply(), ENTRIES);
    let (key, value) = (bytes("a"), bytes(&"v".repeat(20_000)));
    (0..30)
        .for_each(|_| _ = cluster.ask(0, Command::One(Op::Set { key: key.clone(), value: value.clone() })));
    cluster.start(late);
    catch_up_ms(&mut cluster, late, leader);
    let sent = cluster.history.iter().filter(|sent| sent.to == late).flat_map(bodies);
    let sent_bytes: usize = sent.filter(is_append).map(|body| codec::size(&body)).sum();
    assert!(sent_bytes < 6 << 20, "{sent_bytes}");
}

/// Remembered replies go to the store, so a replay of large ones fills its buffer again and again.
#[test]
fn a_follower_whose_store_was_stalled_asks_as_soon_as_it_has_room_and_no_sooner() {
    for stalled_ms in [300, 400, 500] {
        let mut cluster = with_a_large_value(8 << 20);
        let [leader, _, late] = miss(&mut cluster, &large_reply(), ENTRIES);
        let last = |cluster: &Cluster, node| cluster.copy(node, FIRST).unwrap().last;
        cluster.log_bytes = 1 << 20;
        cluster.start(late);
        let before = last(&cluster, late);
        cluster.run_until("it took entries", |it| last(it, late) > before);
        cluster.slow_checkpoints.insert(late);
        cluster.run(1_000);
        let stalled_at = last(&cluster, late);
        cluster.history.clear();
        cluster.run(stalled_ms);
        assert!(last(&cluster, late) == stalled_at && stalled_at < last(&cluster, leader));
        let sent = cluster.history.iter().filter(|sent| sent.to == late).flat_map(bodies);
        assert!(sent.filter(is_append).count() <= 6, "the leader only prompts it");
        cluster.slow_checkpoints.clear();
        cluster.run(60);
        assert!(last(&cluster, late) > stalled_at);
    }
}

/// Every store ends a checkpoint at the same pace, and writers use all that the leader's allows.
#[test]
fn a_voter_catches_up_beside_writers_that_keep_every_store_busy() {
    let mut cluster = with_a_large_value(8 << 20);
    let voters @ [leader, _, late] = miss(&mut cluster, &large_reply(), 0);
    voters.iter().for_each(|&node| cluster.disk(node).set_checkpoint_bytes(4 << 20));
    let mut open = 0;
    let mut write_for = |cluster: &mut Cluster, periods| {
        for tick in 0..10 * periods {
            open -= std::iter::from_fn(|| cluster.poll_result(0)).count();
            (std::mem::replace(&mut open, 16)..16).for_each(|_| cluster.submit_command(0, large_reply()));
            cluster.slow_checkpoints = voters.into_iter().filter(|_| tick % 10 > 0).collect();
            cluster.run(20);
            cluster.history.clear();
        }
        [leader, late].map(|node| cluster.copy(node, FIRST).map_or(0, |copy| copy.applied.index))
    };
    let [missed, _] = write_for(&mut cluster, 10);
    cluster.start(late);
    let [written, replayed] = write_for(&mut cluster, 25);
    assert!(replayed > missed, "it has not even replayed what it missed: {replayed} of {missed}");
    assert!(written - replayed < 32, "it stayed behind: {replayed} of {written}");
}

#[test]
fn a_node_that_starts_with_less_memory_sheds_rows_and_entries_as_it_replays_its_log() {
    let mut cluster = with_a_large_value(8 << 20);
    let node = cluster.voters()[1];
    cluster.disk(node).set_checkpoint_bytes(usize::MAX);
    let middle = cluster.copy(node, FIRST).unwrap().last.index + ENTRIES as u64 / 2;
    (0..ENTRIES).for_each(|at| cluster.set(&format!("k{at}"), &"v".repeat(1_000)));
    cluster.crash(node);
    cluster.log_bytes = LOG_BYTES;
    cluster.start(node);
    let spills = cluster.disk(node).take_work().spills;
    assert!(spills >= ENTRIES, "{spills}");
    assert!(cluster.node_mut(node).entry_mut(FIRST, middle).is_none());
}
