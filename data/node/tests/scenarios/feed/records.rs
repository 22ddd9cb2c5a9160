//! What the records say, and that they outlast whatever happens to their ranges.

use countersign_types::command::{Command, Item, Op, Step, StepKind, Write};
use countersign_types::disk::Space;
use countersign_types::snapshot::{Manage, Owner};
use countersign_types::wire::feed::{FeedMessage, Offer, Stretch};
use countersign_types::{Message, Span};

use super::*;
use crate::cluster::{DELETE_AFTER_MS, bytes};
use crate::disputes;

pub fn set(key: &str, value: &str) -> Op {
    Op::Set { key: bytes(key), value: bytes(value) }
}

/// From the first range to the second.
pub fn payment(id: &str, floor: Option<i64>) -> Op {
    let steps =
        [("a", StepKind::Adjust { delta: -5, floor }), ("z", StepKind::Add { delta: 5, floor: None })];
    let steps = steps.map(|(key, kind)| Step { key: bytes(key), kind }).into();
    Op::Once { id: bytes(id), write: Write::Steps { steps }.into() }
}

/// How many nodes' checkpoints hold any record.
fn keeping(fed: &mut Fed) -> usize {
    fed.with_role(Role::Node).into_iter().for_each(|node| fed.disk(node).set_checkpoint_bytes(1));
    fed.run(3_000);
    let keeps = |node: &ProcessId| {
        fed.disk(*node).contents(Space::Kept).keys().any(|key| matches!(key[0], 0xf0 | 0xf1))
    };
    fed.with_role(Role::Node).into_iter().filter(keeps).count()
}

#[test]
fn each_command_of_a_joined_pipeline_is_one_record_and_so_is_an_exec_among_them() {
    let mut fed = Fed::new(3, 1);
    let add = |floor| Op::from(Write::Adjust { key: bytes("{t}n"), delta: 1, floor, records: Vec::new() });
    let exec =
        Command::transaction(Vec::new(), vec![set("{t}a", "2"), Op::Get { key: bytes("{t}a") }, add(None)]);
    let ops = [&[set("{t}a", "1"), add(None), add(Some(9))], exec.ops(), &[add(None)]].concat();
    fed.ask(0, Command::Atomic { watches: Vec::new(), ops }).unwrap();
    assert_eq!(fed.whole(), ["{t}a=1", "{t}n=1", "{t}a=2 {t}n=2", "{t}n=3"]);
}

#[test]
fn a_command_that_is_undone_as_a_whole_leaves_no_record() {
    let mut fed = Fed::new(3, 1);
    fed.write("{t}b");
    let write = set("{t}b", "again").into_write().unwrap();
    let add_only =
        Op::AddOnly(countersign_types::command::AddOnly { write_once: vec![true], id: None, write }.into());
    fed.ask(0, Command::transaction(Vec::new(), vec![set("{t}a", "1"), add_only])).unwrap();
    assert_eq!(fed.whole(), ["{t}b={t}b"]);
}

#[test]
fn a_transaction_across_tags_is_one_record_with_its_id_and_a_repeat_is_none() {
    let mut fed = Fed::new(3, 2);
    for (router, id, floor) in [(0, "p1", None), (1, "p1", None), (1, "p2", Some(0))] {
        fed.ask(router, Command::One(payment(id, floor))).unwrap();
    }
    assert_eq!(fed.whole(), ["a=-5 z+=5 once p1", "once p2"]);
}

#[test]
fn purges_imports_backups_snapshots_and_rulings_have_their_records() {
    let mut fed = Fed::new(3, 2);
    fed.write("a");
    let dispute = disputes::dispute(&mut fed, Space::Data, b"a");
    let ruling = disputes::ruling(&fed, &dispute, Some("ruled"));
    disputes::settle(&mut fed, ruling);
    let items = vec![Item { key: bytes("b"), id: None, value: Some(bytes("loaded")) }];
    fed.ask(0, Command::Import { items }).unwrap();
    fed.ask(0, Command::One(Write::Delete { keys: vec![bytes("b")] }.into())).unwrap();
    fed.ask(0, Command::Purge { span: Span::prefixed(b"a") }).unwrap();
    assert_eq!(fed.whole(), ["a=a", "a=ruled", "b=loaded", "del b", "purge a"]);
    for (owner, count) in [(Owner::user("ada"), 0), (Owner::BACKUP, 2)] {
        fed.ask(0, Command::Snapshots(Manage::Create { life_ms: 60_000, owner }.into())).unwrap();
        assert_eq!(fed.whole().iter().filter(|it| it.starts_with("snapshot")).count(), count);
    }
}

#[test]
fn a_feeder_that_was_away_for_a_split_a_merge_restarts_and_moves_of_every_copy_misses_nothing() {
    let (mut fed, mut written) = (Fed::new(4, 1), Vec::new());
    let mut write = |fed: &mut Fed| {
        for key in ["a", "z", "z"] {
            let value = written.len().to_string();
            fed.set(key, &value);
            written.push(format!("{key}={value}"));
        }
    };
    for node in fed.voters() {
        write(&mut fed);
        fed.move_off(node);
        fed.settle();
    }
    fed.run(2 * DELETE_AFTER_MS);
    fed.split("m");
    write(&mut fed);
    fed.settle();
    fed.order_merge();
    fed.run_until("they merged", |it| it.map().range_count() == 1);
    // This router has seen none of the upper half's stamps.
    fed.ask(1, Command::One(set("z", "last"))).unwrap();
    for node in fed.with_role(Role::Node) {
        fed.restart(node);
        fed.settle();
    }
    written.push("z=last".into());
    assert_eq!(fed.whole(), written);
}

#[test]
fn a_beat_of_many_pages_comes_in_order_though_a_node_restarts_in_the_middle() {
    let mut fed = Fed::new(3, 2);
    let keys = Vec::from_iter((0..60).map(|at| format!("{}{at}", ["z", "z", "a"][at % 3])));
    keys.iter().for_each(|key| fed.set(key, &"v".repeat(256 << 10)));
    while fed.gathered.is_empty() {
        fed.feed_for(TICK_MS);
    }
    assert!(fed.records.is_empty() && fed.gathered.len() < 30, "it hands out a long beat in pieces");
    let [restarted, silent, _] = fed.voters();
    fed.twist = Box::new(move |sent| Some(sent).filter(|it| !it.touches(silent)));
    fed.restart(restarted);
    assert_eq!(fed.whole(), Vec::from_iter(keys.iter().map(|key| format!("{key}={}", "v".repeat(16)))));
}

#[test]
fn a_copy_that_was_behind_takes_over_from_one_that_dies_in_the_middle_of_a_long_beat() {
    let mut fed = Fed::new(3, 1);
    let [leader, dying, behind] = fed.voters();
    fed.log_bytes = 64 << 20;
    fed.restart(leader);
    fed.restart(dying);
    fed.settle();
    fed.paused.insert(behind);
    (0..60).for_each(|_| fed.set("k", &"v".repeat(256 << 10)));
    fed.paused.clear();
    fed.lose(move |sent| sent.to == behind && matches!(sent.message, Message::Replica(_)));
    while fed.gathered.is_empty() {
        fed.feed_for(TICK_MS);
    }
    fed.lose(|_| false);
    fed.twist = Box::new(move |sent| Some(sent).filter(|it| !it.touches(dying)));
    assert_eq!(fed.whole().len(), 60);
}

#[test]
fn a_node_whose_answers_always_come_too_late_still_drops_what_is_archived() {
    let mut fed = Fed::new(3, 1);
    let [_, late, _] = fed.voters();
    fed.twist = Box::new(move |sent| Some(sent).filter(|it| it.from.id != late));
    fed.write("k");
    fed.feed_for(5_000);
    fed.write("later");
    fed.feed_for(5_000);
    fed.run(1_000);
    keeping(&mut fed);
    assert!(!fed.disk(late).contents(Space::Kept).values().any(|row| row.ends_with(b"\x01k\x01k\0")));
}

#[test]
fn nodes_keep_records_only_while_the_feed_is_on_and_until_they_are_archived() {
    let mut cluster = Cluster::new(3, 1);
    cluster.write("before");
    let mut fed = Fed::turn_on(cluster);
    fed.write("during");
    fed.run(1_000);
    assert_eq!((keeping(&mut fed), fed.whole()), (3, vec!["during=during".to_owned()]));
    fed.feed_for(2 * BEAT_MS);
    assert_eq!(keeping(&mut fed), 0);
    fed.write("unread");
    fed.amend(|charter| charter.feeders.clear());
    fed.run(2_000);
    fed.write("after");
    assert_eq!(keeping(&mut fed), 0);
}

#[test]
fn beats_add_no_entry_to_a_range_though_one_of_its_nodes_is_down() {
    let mut fed = Fed::new(3, 1);
    let [_, follower, _] = fed.voters();
    fed.crash(follower);
    fed.write("k");
    assert_eq!(fed.whole(), ["k=k"]);
    fed.feed_for(2_000);
    assert_eq!(fed.feeder.router.counters().submitted, 0);
    assert_eq!(Vec::from_iter(fed.last.as_ref().unwrap().unheard()), [follower]);
}

#[test]
fn beats_end_early_only_while_nodes_are_very_busy() {
    let mut fed = Fed::new(3, 1);
    let mut next_beat_ms = |writes| {
        fed.catch_up();
        (0..writes).for_each(|_| fed.submit(0, set("k", &"v".repeat(1 << 20))));
        fed.catch_up();
        let closed_ms = fed.last.as_ref().unwrap().closed_ms;
        fed.catch_up();
        fed.last.as_ref().unwrap().closed_ms - closed_ms
    };
    assert_eq!(next_beat_ms(1), BEAT_MS);
    assert!(next_beat_ms(14) < BEAT_MS);
}

#[test]
fn a_range_that_has_absorbed_hundreds_loses_no_record_while_the_feeder_is_away_or_later() {
    let keys = Vec::from_iter((0..300).map(|at| format!("k{at:09}")));
    let mut cluster = Cluster::new(3, keys.len());
    // Neighbours begin the feed with different stamps.
    keys.iter().step_by(2).for_each(|key| cluster.write(key));
    let mut fed = Fed::turn_on(cluster);
    let longest = Rc::new(Cell::new(0));
    let noted = longest.clone();
    fed.twist = Box::new(move |sent| {
        if let Message::Feed(FeedMessage::Rows { stretches, .. }) = &sent.message {
            noted.set(noted.get().max(stretches.iter().count()));
        }
        Some(sent)
    });
    let stretches = ["away", "later"].map(|value| {
        keys.iter().for_each(|key| fed.set(key, value));
        if fed.map().range_count() > 1 {
            let unpin = fed.keys.decision(
                fed.map().charter(),
                countersign_rules::Unpin { ranges: fed.map().ranges().collect() },
            );
            fed.decide(&countersign_rules::Entry::Unpin(unpin));
        }
        while let count @ 2.. = fed.map().range_count() {
            fed.run_until("some merged", |it| it.map().range_count() < count);
        }
        // The feeder learns of the merges first.
        let quiet = Box::new(|sent: Sent| Some(sent).filter(|it| !matches!(it.message, Message::Feed(_))));
        let twist = std::mem::replace(&mut fed.twist, quiet);
        while fed.feeder.router.log().map().range_count() > 1 {
            fed.feed_for(BEAT_MS);
        }
        fed.twist = twist;
        assert_eq!(fed.whole(), Vec::from_iter(keys.iter().map(|key| format!("{key}={value}"))));
        for _ in 0..3 {
            fed.write("a");
            assert_eq!(fed.whole(), ["a=a"]);
        }
        longest.take()
    });
    assert_eq!(stretches, [keys.len(), 1]);
}

#[test]
fn nodes_may_vouch_for_one_range_in_any_number_of_stretches() {
    let mut fed = Fed::new(3, 1);
    fed.twist = Box::new(|mut sent| {
        if let Message::Feed(FeedMessage::Rows { stretches, .. }) = &mut sent.message {
            let bounds = (0..1_000).map(|at| bytes(&format!("k{at:03}{}", sent.from.id.0)));
            let spans = [bytes("")].into_iter().chain(bounds.clone()).zip(bounds.map(Some).chain([None]));
            let shred = |whole: Offer| {
                spans.clone().map(move |(start, end)| Offer {
                    stretch: Stretch { span: Span { start, end }, ..whole.stretch },
                    ..whole.clone()
                })
            };
            *stretches = stretches.iter().flat_map(shred).collect();
        }
        Some(sent)
    });
    ["a", "k500", "z"].iter().for_each(|key| fed.write(key));
    assert_eq!(fed.whole(), ["a=a", "k500=k500", "z=z"]);
}

#[test]
fn a_page_on_a_slow_link_is_sent_once_and_again_only_if_it_is_lost() {
    let mut fed = Fed::new(3, 1);
    fed.write("k");
    let pages = Rc::new(Cell::new(0));
    let counted = pages.clone();
    fed.twist = Box::new(move |sent| {
        counted
            .update(|it| it + usize::from(matches!(sent.message, Message::Feed(FeedMessage::Rows { .. }))));
        Some(sent).filter(|it| it.message.lane() != countersign_types::wire::Lane::Bulk)
    });
    fed.feed_for(10_000);
    assert_eq!(pages.get(), 3);
    fed.twist = Box::new(Some);
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn a_ruling_on_a_locked_balance_does_not_undo_the_payment_that_holds_it() {
    use crate::transactions::{ALICE, BANK, atomic, await_no_locks, is_finish, stop_at, two_ranges};

    for kind in [StepKind::Add { delta: -30, floor: None }, StepKind::Adjust { delta: -30, floor: None }] {
        let mut fed = Fed::turn_on(two_ranges(3));
        let credit = Step { key: bytes(BANK), kind: StepKind::Add { delta: 30, floor: None } };
        stop_at(&mut fed, atomic([Step { key: bytes(ALICE), kind }, credit]), is_finish);
        fed.await_result(0).unwrap();
        let dispute = disputes::dispute(&mut fed, Space::Data, ALICE.as_bytes());
        let ruling = disputes::ruling(&fed, &dispute, Some("100"));
        disputes::settle(&mut fed, ruling);
        fed.lose(|_| false);
        await_no_locks(&mut fed);
        let records = fed.whole();
        assert_eq!((records.len(), records.last()), (2, Some(&format!("{ALICE}=70"))));
    }
}

#[test]
fn a_beat_of_more_small_entries_than_a_message_may_list_is_whole() {
    let (mut fed, count) = (Fed::new(3, 1), countersign_types::wire::MAX_PACKED_ITEMS + 1_024);
    for lot in 0..count / 512 {
        (0..512).for_each(|at| fed.submit(0, set(&format!("{lot}.{at}"), "")));
        (0..512).for_each(|_| _ = fed.await_result(0).unwrap());
    }
    assert_eq!(fed.whole().len(), count);
}

#[test]
fn a_page_that_cannot_be_read_to_its_end_denies_nothing() {
    let mut fed = Fed::new(3, 1);
    fed.write("k");
    fed.twist = Box::new(|mut sent| {
        if let Message::Feed(FeedMessage::Rows { rows, .. }) = &mut sent.message {
            rows.bytes_mut().pop();
        }
        Some(sent)
    });
    fed.feed_for(20_000);
    fed.twist = Box::new(Some);
    assert_eq!(fed.whole(), ["k=k"]);
}

#[test]
fn a_restores_batch_is_one_record_of_all_its_rows() {
    let mut fed = Fed::new(3, 1);
    crate::fills::close(&mut fed);
    fed.ask(0, crate::fills::fill(&crate::fills::keys(2))).unwrap();
    assert_eq!(fed.whole(), ["restoring {t} true", "{t}000=new {t}001=new"]);
}
