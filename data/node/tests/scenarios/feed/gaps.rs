//! The feed waits for records that may still come, and reports those that cannot.

use countersign_types::feed::GapReason;
use countersign_types::report::Kind;
use countersign_types::wire::feed::FeedMessage;
use countersign_types::{Message, Span};

use super::*;
use crate::cluster::DEAD_AFTER_MS;
use crate::rebuilds;

impl Fed {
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
    let backup = fed.disk(old).image();
    fed.lose(move |sent| sent.touches(behind) || crate::stops::carries_mark(sent));
    (0..3).for_each(|_| fed.write("k"));
    assert_eq!(fed.whole().len(), 3);
    [leader, old].into_iter().for_each(|node| fed.lose_power(node));
    fed.disk(old).restore(&backup);
    fed.lose(|_| false);
    fed.start_on_operators_word(old);
    fed.feed_for(3 * DEAD_AFTER_MS);
    fed.assert_gap(GapReason::Overruled);
}

#[test]
fn two_copies_that_took_images_leave_one_witness_and_so_a_gap() {
    let mut fed = Fed::new(3, 1);
    fed.outrun_the_logs("a");
    for node in fed.voters().into_iter().skip(1) {
        fed.lose_power(node);
        fed.disk(node).wipe();
        fed.start(node);
        fed.settle();
    }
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
