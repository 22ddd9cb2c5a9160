//! The feed waits for records that may still come, and reports those that cannot.

use countersign_types::feed::GapReason;
use countersign_types::report::Kind;
use countersign_types::wire::feed::{Close, FeedMessage};
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::Body;
use countersign_types::{Message, Span};

use super::*;
use crate::cluster::{DEAD_AFTER_MS, FIRST};
use crate::proofs::take_checkpoint;
use crate::rebuilds;
use crate::stalls::has_note;

impl Fed {
    /// Starts the feeder again, and expects it to find another archive before it has added anything.
    #[track_caller]
    fn refusal(&mut self) -> Beat {
        let last = self.last.clone();
        self.restart_feeder();
        self.feed_for(1_000);
        assert_eq!(self.last, last);
        self.rival.take().unwrap()
    }

    fn empty(&mut self, node: ProcessId) {
        self.lose_power(node);
        self.disk(node).wipe();
    }

    /// Expects one gap over all keys, and a feed that is whole again after it.
    #[track_caller]
    fn assert_gap(&mut self, reason: GapReason) {
        self.catch_up();
        assert_eq!(std::mem::take(&mut self.gaps), [Gap { span: Span::default(), reason }]);
        let later = countersign_types::command::Command::One(records::set("k", "later"));
        self.ask(1, later).unwrap();
        assert_eq!(self.whole(), ["k=later"]);
    }
}

#[test]
fn records_that_no_feeder_takes_in_time_are_dropped_with_alerts_and_a_gap() {
    let mut fed = Fed::new(3, 1);
    fed.amend(|charter| charter.keep_feed_ms = 60_000);
    fed.write("k");
    fed.run(40_000);
    assert!(fed.reported.contains(&Kind::FeedStalled) && !fed.reported.contains(&Kind::FeedGap));
    fed.run(30_000);
    assert!(fed.reported.contains(&Kind::FeedGap));
    fed.assert_gap(GapReason::NotKept);
}

#[test]
fn a_node_gives_up_its_records_before_they_fill_its_disk_and_the_others_still_have_them() {
    let mut fed = Fed::new(3, 1);
    let [_, short, _] = fed.voters();
    fed.disk(short).set_capacity(36 << 20);
    (0..80).for_each(|_| fed.set("k", &"v".repeat(256 << 10)));
    fed.run_until("it dropped them", |it| it.reported.contains(&Kind::FeedGap));
    assert!(!fed.reported.contains(&Kind::DiskFull));
    assert_eq!(fed.whole().len(), 80);
}

#[test]
fn an_archive_that_was_put_back_to_an_earlier_beat_gets_a_gap() {
    let mut fed = Fed::new(3, 1);
    let earlier = fed.last.clone();
    fed.write("k");
    fed.feed_for(3 * BEAT_MS);
    fed.last = earlier;
    fed.feeder.given_up = Some(fed.refusal());
    fed.restart_feeder();
    fed.assert_gap(GapReason::NotKept);
}

#[test]
fn a_feed_that_was_off_for_a_while_has_a_gap() {
    let mut fed = Fed::new(3, 1);
    let id = fed.id;
    fed.amend(|charter| charter.feeders.clear());
    fed.run(2_000);
    fed.write("k");
    fed.amend(|charter| _ = charter.feeders.insert(id));
    fed.assert_gap(GapReason::NotKept);
}

#[test]
fn a_copy_that_took_an_image_is_no_witness_and_the_feed_waits_for_the_one_that_is() {
    let mut fed = Fed::new(3, 1);
    let [_, behind, away] = fed.voters();
    fed.crash(behind);
    fed.write("a");
    fed.outrun_the_logs("b");
    fed.start(behind);
    fed.settle();
    fed.crash(away);
    fed.feed_for(70_000);
    assert_eq!((&fed.records, &fed.gaps), (&vec![], &vec![]));
    assert!(fed.feeder.stall().unwrap().ends_with(&format!("no answer from n{}", away.0)));
    fed.start(away);
    assert_eq!(fed.whole()[0], "a=a");
}

#[test]
fn a_rebuild_is_a_gap_though_its_stamps_go_back() {
    let mut fed = Fed::new(5, 1);
    let [leader, other, survivor] = fed.voters();
    fed.lose(move |sent| sent.to == survivor && [leader, other].contains(&sent.from.id));
    (0..3).for_each(|_| fed.write("k"));
    assert_eq!(fed.whole().len(), 3);
    [leader, other].into_iter().for_each(|node| fed.crash(node));
    fed.feed_for(3_000);
    assert!(fed.feeder.stall().unwrap().starts_with("1 of the ranges"));
    rebuilds::rebuild(&mut fed, &[leader, other], survivor);
    fed.lose(|_| false);
    fed.assert_gap(GapReason::Overruled);
}

#[test]
fn going_on_from_an_old_disk_on_operators_word_is_a_gap() {
    let mut fed = Fed::new(3, 1);
    let [leader, old, behind] = fed.voters();
    let backup = fed.back_up(old);
    fed.lose(move |sent| sent.touches(behind) || crate::stops::carries_mark(sent));
    (0..3).for_each(|_| fed.write("k"));
    assert_eq!(fed.whole().len(), 3);
    [leader, old].into_iter().for_each(|node| fed.lose_power(node));
    fed.disk(old).restore(&backup);
    fed.lose(|_| false);
    fed.start_on_operators_word(old);
    fed.give_up_writes_missed_by(behind);
    fed.feed_for(3 * DEAD_AFTER_MS);
    fed.assert_gap(GapReason::Overruled);
}

#[test]
fn two_copies_that_took_images_leave_one_witness_and_so_a_gap() {
    let mut fed = Fed::new(3, 1);
    let [_, behind, emptied] = fed.voters();
    fed.crash(behind);
    fed.outrun_the_logs("a");
    fed.start(behind);
    fed.settle();
    fed.empty(emptied);
    fed.start(emptied);
    fed.settle();
    fed.assert_gap(GapReason::NotKept);
}

#[test]
fn beats_that_queue_behind_a_gap_do_not_each_wait_for_the_same_records() {
    let mut fed = Fed::new(3, 1);
    let [witness, ..] = fed.voters();
    fed.twist = Box::new(move |mut sent| {
        if let (true, Message::Feed(FeedMessage::Rows { stretches, .. })) =
            (sent.from.id != witness, &mut sent.message)
        {
            *stretches = Default::default();
        }
        Some(sent)
    });
    for _ in 0..5 {
        fed.write("k");
        fed.feed_for(BEAT_MS);
    }
    fed.feed_for(25_000);
    assert_eq!(fed.gaps.len(), 5);
}

#[test]
fn a_feeder_that_no_node_has_answered_says_so_and_asks_again() {
    let mut fed = Fed::new(3, 1);
    fed.feed_for(1_000);
    fed.twist = Box::new(|_| None);
    fed.feed_for(3_000);
    assert!(fed.feeder.stall().is_some());
    fed.twist = Box::new(Some);
    fed.write("k");
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn a_second_archive_is_refused_and_takes_no_record_even_after_a_loss_of_power() {
    let mut fed = Fed::new(3, 1);
    fed.feed_for(2_000);
    fed.write("k");
    let own = fed.last.take();
    fed.refusal();
    fed.with_role(Role::Node).into_iter().for_each(|node| fed.lose_power(node));
    fed.with_role(Role::Node).into_iter().for_each(|node| fed.start(node));
    fed.settle();
    fed.refusal();
    fed.last = own;
    fed.restart_feeder();
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn an_archive_that_was_replaced_is_refused_and_leave_to_replace_one_counts_once() {
    let mut fed = Fed::new(3, 1);
    fed.feed_for(1_000);
    let replaced = fed.last.take();
    fed.feeder.given_up = Some(fed.refusal());
    fed.restart_feeder();
    fed.feed_for(1_000);
    fed.write("k");
    assert_eq!(fed.whole(), ["k=k"]);
    for last in [replaced, None] {
        fed.last = last;
        fed.refusal();
    }
}

#[test]
fn a_beat_whose_records_are_released_between_its_pages_does_not_pass_for_whole() {
    let mut fed = Fed::new(3, 1);
    (0..60).for_each(|_| fed.set("k", &"v".repeat(256 << 10)));
    while fed.gathered.is_empty() {
        fed.feed_for(TICK_MS);
    }
    let pages = |sent: &Sent| matches!(sent.message, Message::Feed(FeedMessage::AskRows(_)));
    fed.feeder.given_up = Some(Beat::MAX);
    fed.twist = Box::new(move |mut sent| {
        if let Message::Feed(FeedMessage::Close(close)) = &mut sent.message {
            close.release = Beat::MAX;
        }
        Some(sent).filter(|it| !pages(it))
    });
    fed.feed_for(2 * BEAT_MS);
    fed.twist = Box::new(Some);
    assert!(fed.catch_up().len() < 60);
    fed.assert_gap(GapReason::NotKept);
}

#[test]
fn copies_that_are_catching_up_are_awaited_however_long_the_outage_was() {
    let mut fed = Fed::new(3, 1);
    fed.write("k");
    let is_page = |sent: &Sent| matches!(sent.message, Message::Feed(FeedMessage::Rows { .. }));
    fed.twist = Box::new(move |sent| Some(sent).filter(|it| !is_page(it)));
    fed.feed_for(2 * BEAT_MS);
    let nodes = fed.voters();
    nodes.into_iter().for_each(|node| fed.lose_power(node));
    fed.feed_for(15_000);
    // As if they had yet to learn that their last entry was committed.
    fed.twist = Box::new(|mut sent| {
        if let Message::Feed(FeedMessage::Rows { stretches, .. }) = &mut sent.message {
            let mut offers = Vec::from_iter(stretches.iter());
            offers.iter_mut().for_each(|it| it.stretch.through = it.stretch.after);
            *stretches = offers.into();
        }
        Some(sent)
    });
    nodes.into_iter().for_each(|node| fed.start(node));
    fed.feed_for(70_000);
    assert_eq!(fed.records, []);
    fed.twist = Box::new(Some);
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn two_emptied_disks_beside_a_laggard_are_a_gap_in_the_first_beat_that_they_could_spoil() {
    for (is_archived, is_written) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut fed = Fed::new(3, 1);
        let [leader, other, behind] = fed.voters();
        fed.crash(behind);
        (0..3).for_each(|_| fed.write("lost"));
        fed.twist = Box::new(move |sent| {
            Some(sent)
                .filter(|it| is_archived || !matches!(it.message, Message::Feed(FeedMessage::Rows { .. })))
        });
        fed.feed_for(5_000);
        assert_eq!(fed.records.drain(..).count(), if is_archived { 3 } else { 0 });
        [leader, other].into_iter().for_each(|node| fed.empty(node));
        [leader, other, behind].into_iter().for_each(|node| fed.start(node));
        fed.sign_for_single_sources(&[leader, other]);
        fed.settle();
        if is_written {
            fed.write("k");
        }
        fed.lost.clear();
        fed.twist = Box::new(Some);
        let last = fed.last.clone();
        for _ in 0..10_000 {
            fed.feed_for(if fed.last == last { TICK_MS } else { 0 });
        }
        assert_ne!(fed.gaps, [], "{is_archived} {is_written}");
        fed.catch_up();
        fed.gaps.clear();
        fed.write("later");
        assert_eq!(fed.whole(), ["later=later"]);
    }
}

#[test]
fn so_they_are_if_the_range_moves_off_one_of_them_before_any_feeder_runs() {
    for (restarts, is_saved) in [(false, false), (true, false), (true, true)] {
        let mut fed = Fed::new(4, 1);
        let [leader, other, behind] = fed.voters();
        fed.crash(behind);
        (0..3).for_each(|_| fed.write("lost"));
        fed.feed_for(1_500);
        assert_eq!(fed.records.drain(..).count(), 3);
        for node in [leader, other] {
            fed.empty(node);
        }
        [leader, other, behind].into_iter().for_each(|node| fed.start(node));
        if restarts {
            fed.lose(|sent| {
                has_note(sent, |it| matches!(it, Body::Doubt(_) | Body::Raft(RaftMessage::Vote { .. })))
            });
        }
        fed.sign_for_single_sources(&[leader, other]);
        if restarts {
            fed.run_until("they had recovered", |it| {
                [leader, other].iter().all(|&node| it.copy(node, FIRST).is_some_and(|copy| copy.ready))
            });
            fed.run(1_500);
            for node in [leader, other] {
                is_saved.then(|| take_checkpoint(&mut fed, node));
                fed.restart(node);
            }
            fed.lose(|_| false);
        }
        fed.settle();
        fed.move_off(leader);
        fed.write("k");
        fed.catch_up();
        assert_ne!(fed.gaps, [], "{restarts} {is_saved}");
    }
}

#[test]
fn one_emptied_disk_is_no_gap() {
    let mut fed = Fed::new(3, 1);
    for node in fed.voters() {
        fed.write("k");
        fed.empty(node);
        fed.start(node);
        fed.settle();
        assert_eq!(fed.whole(), ["k=k"]);
    }
}

#[test]
fn the_wait_for_one_gap_does_not_make_the_next() {
    let mut fed = Fed::new(3, 1);
    fed.amend(|charter| charter.keep_feed_ms = 5_000);
    fed.write("dropped");
    fed.run_until("they dropped it", |it| it.reported.contains(&Kind::FeedGap));
    fed.run(2_000);
    fed.feed_for(1_000);
    fed.write("k");
    assert_eq!((fed.catch_up(), fed.gaps.len()), (vec!["k=k".into()], 1));
}

#[test]
fn the_lag_is_the_age_of_the_last_archived_beat_even_after_a_restart() {
    let mut fed = Fed::new(3, 1);
    let ([node, ..], lag_ms) = (fed.voters(), Rc::new(Cell::new(None)));
    let noted = lag_ms.clone();
    fed.lose(move |sent| {
        if let Message::Health(HealthMessage::Heartbeat(it)) = &sent.message
            && sent.from.id == node
        {
            noted.set(it.stats.feed_lag_ms);
        }
        false
    });
    fed.feed_for(3_000);
    fed.write("k");
    fed.twist = Box::new(|sent| {
        Some(sent).filter(|it| !matches!(it.message, Message::Feed(FeedMessage::Rows { .. })))
    });
    fed.feed_for(20_000);
    // The archive takes one of the beats that have queued.
    let next = fed.last.as_ref().unwrap().beat + 1;
    fed.twist = Box::new(move |mut sent| {
        if let Message::Feed(FeedMessage::Close(close)) = &mut sent.message {
            (close.release, close.archived) = (close.release.min(next), close.archived.min(next));
        }
        Some(sent)
    });
    fed.feed_for(10_000);
    assert!(lag_ms.get() > Some(28_000), "{lag_ms:?}");
    fed.restart(node);
    fed.run(5_000);
    assert!(lag_ms.get() > Some(33_000), "{lag_ms:?}");
    fed.twist = Box::new(Some);
    fed.feed_for(5_000);
    assert!(lag_ms.get().is_some_and(|it| it < 1_000), "{lag_ms:?}");
}

#[test]
fn a_stale_mirror_is_refused_after_the_nodes_have_restarted() {
    let mut fed = Fed::new(3, 1);
    fed.feed_for(2_000);
    let mirrored = fed.last.clone();
    fed.write("k");
    fed.feed_for(3 * BEAT_MS);
    fed.voters().into_iter().for_each(|node| fed.restart(node));
    fed.settle();
    fed.lost.clear();
    fed.last = mirrored;
    fed.refusal();
}

#[test]
fn a_feeder_begins_no_beat_while_another_goes_on_with_a_copy_of_its_archive() {
    let mut fed = Fed::new(3, 1);
    let id = ProcessId(fed.map().charter().members.len() as u16);
    fed.amend(|charter| {
        charter.members.push(testbed::member("other".into(), Role::Reader, String::new()));
        charter.feeders.insert(id);
    });
    fed.feed_for(3_000);
    let other = Identity { cluster: fed.genesis.cluster(), id, key: testbed::key("other") };
    let (last, charter) = (fed.last.clone().unwrap(), fed.map().charter().number);
    fed.restart_feeder();
    for beat in (last.beat + 3..).take(10) {
        let pulse = other.sign(countersign_types::feed::Begun { beat, charter, feeder: 0 });
        let close = Close { nonce: 0, pulse, spans: Vec::new(), release: 0, archived: 0, last: 0 };
        let (from, message) = (Peer { id, guest: 1 }, Message::from(FeedMessage::Close(close.into())));
        let sent = fed.voters().map(|to| Sent { from, to, message: message.clone() });
        fed.deliver_again(&sent);
        fed.lost.clear();
        fed.feed_for(1_000);
    }
    assert_eq!(fed.last, Some(last));
    fed.write("k");
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
#[should_panic(expected = "NotKept")]
fn known_issue_a_copy_that_crashes_and_then_takes_an_image_keeps_the_record_of_its_last_entry() {
    let mut fed = Fed::new(3, 1);
    let [_, lacking, away] = fed.voters();
    fed.twist = Box::new(move |mut sent| {
        if let (true, Message::Feed(FeedMessage::Rows { stretches, .. })) =
            (sent.from.id == lacking, &mut sent.message)
        {
            *stretches = Default::default();
        }
        Some(sent)
    });
    fed.write("k");
    fed.crash(away);
    fed.feed_for(70_000);
    fed.start(away);
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn a_current_copy_of_the_archive_goes_on_only_on_operators_word() {
    let mut fed = Fed::new(3, 1);
    fed.write("a");
    fed.whole();
    fed.feeder.rest();
    fed.feed_for(10_000);
    fed.feeder.is_copy = true;
    fed.feeder.given_up = Some(fed.refusal());
    fed.restart_feeder();
    for key in ["b", "c"] {
        fed.write(key);
        assert_eq!(fed.whole(), [format!("{key}={key}")]);
    }
}
