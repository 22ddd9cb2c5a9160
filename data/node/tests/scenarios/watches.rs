//! A `WATCH` follows its key through whatever befalls the range, and no copy's word alone gives a mark.

use countersign_router::Failure;
use countersign_types::command::{Command, Mark, Op, Reply, Value};
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::{Message, Role, Span};

use crate::cluster::{Cluster, FIRST, bytes};
use crate::rebuilds::rebuild;

fn watch(cluster: &mut Cluster) -> Mark {
    let Ok(Reply::Mark(mark)) = cluster.ask(0, Command::Watch { keys: vec![bytes("k")] }) else {
        panic!("no mark")
    };
    mark
}

fn has_run(cluster: &mut Cluster, mark: Mark) -> bool {
    let ops = vec![Op::Get { key: bytes("k") }];
    match cluster.ask(0, Command::Atomic { watches: vec![(bytes("k"), mark)], ops }) {
        Ok(Reply::Each(_)) => true,
        Ok(Reply::Aborted) => false,
        other => panic!("{other:?}"),
    }
}

/// Watches `k`, writes the key `written`, and moves the leader's copy to a node that comes to lead. Returns the
/// transaction.
fn watched_across_a_move(cluster: &mut Cluster, written: &str) -> Command {
    let ([first, ..], new) = (cluster.voters(), cluster.spare());
    cluster.log_bytes = 1 << 20;
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.restart(node));
    cluster.settle();
    let (mark, watched_at) = (watch(cluster), cluster.copy(first, FIRST).unwrap().last.index);
    cluster.write(written);
    cluster.move_off(first);
    cluster.settle();
    let leads = |it: &Cluster, node| it.copy(node, FIRST).unwrap().leads;
    for _ in 0..10 {
        let Some(leader) = cluster.voters().into_iter().find(|&it| leads(cluster, it) && it != new) else {
            break;
        };
        cluster.paused.insert(leader);
        cluster.run(2_000);
        cluster.paused.clear();
        cluster.settle();
    }
    assert!(leads(cluster, new) && cluster.copy(new, FIRST).unwrap().imaged_at > watched_at);
    let ops = vec![Op::Set { key: bytes("k"), value: bytes("ran") }];
    Command::Atomic { watches: vec![(bytes("k"), mark)], ops }
}

#[test]
fn a_watch_survives_a_move_unless_its_key_was_written() {
    for (written, reply) in [("other", Reply::Each(vec![Value::Ok])), ("k", Reply::Aborted)] {
        let mut cluster = Cluster::new(4, 1);
        let transaction = watched_across_a_move(&mut cluster, written);
        assert_eq!(cluster.ask(0, transaction), Ok(reply));
    }
}

#[test]
fn a_mark_outlasts_restarts_splits_long_logs_and_other_keys_purges_until_its_key_is_written() {
    let meanwhile: [fn(&mut Cluster); 5] = [
        |cluster| cluster.voters().into_iter().for_each(|node| cluster.restart(node)),
        |cluster| _ = cluster.split("j"),
        |cluster| _ = cluster.split("l"),
        |cluster| cluster.outrun_the_logs("other"),
        |cluster| _ = cluster.ask(0, Command::Purge { span: Span::prefixed(b"other") }).unwrap(),
    ];
    for befall in meanwhile {
        let mut cluster = Cluster::new(3, 1);
        let mark = watch(&mut cluster);
        befall(&mut cluster);
        cluster.settle();
        assert!(has_run(&mut cluster, mark) && has_run(&mut cluster, mark), "an attempt uses up no mark");
        cluster.write("k");
        watch(&mut cluster);
        assert!(!has_run(&mut cluster, mark));
        assert!(cluster.reported.is_empty(), "{:?}", cluster.details);
    }
}

#[test]
fn a_purge_of_the_key_ends_its_mark_in_a_range_that_splits_off_later_too() {
    let mut cluster = Cluster::new(3, 1);
    cluster.write("k");
    let mark = watch(&mut cluster);
    cluster.ask(0, Command::Purge { span: Span::prefixed(b"k") }).unwrap();
    assert!(!has_run(&mut cluster, mark));
    cluster.split("j");
    assert!(!has_run(&mut cluster, mark));
}

/// The lower half has the mark from before the split, and never sees the write.
#[test]
fn a_key_that_leaves_in_a_split_is_written_and_comes_back_has_lost_its_mark() {
    let mut cluster = Cluster::new(3, 1);
    let mark = watch(&mut cluster);
    let upper = cluster.split("j");
    cluster.settle();
    cluster.write("k");
    cluster.order_merge();
    cluster.run_until("the ranges merged", |cluster| cluster.map().is_merged(upper));
    assert!(!has_run(&mut cluster, mark));
}

#[test]
fn a_watch_of_a_thousand_keys_takes_one_entry_and_any_of_them_can_fail_it() {
    let mut cluster = Cluster::new(3, 1);
    cluster.write("k");
    let (leader, keys) =
        (cluster.voters()[0], Vec::from_iter((0..1_000).map(|it| bytes(&format!("{{t}}{it}")))));
    let last = cluster.copy(leader, FIRST).unwrap().last.index;
    let Ok(Reply::Mark(mark)) = cluster.ask(0, Command::Watch { keys: keys.clone() }) else {
        panic!("no mark")
    };
    assert_eq!(cluster.copy(leader, FIRST).unwrap().last.index, last + 1);
    let transaction =
        Command::Atomic { watches: keys.into_iter().map(|key| (key, mark)).collect(), ops: Vec::new() };
    assert_eq!(cluster.ask(0, transaction.clone()), Ok(Reply::Each(Vec::new())));
    cluster.write("{t}777");
    assert_eq!(cluster.ask(0, transaction), Ok(Reply::Aborted));
    assert!(cluster.reported.is_empty(), "{:?}", cluster.details);
}

#[test]
fn a_watch_works_on_full_disks() {
    let mut cluster = Cluster::new(3, 1);
    cluster.write("k");
    cluster.voters().into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(2_000);
    assert_eq!(
        cluster.ask(0, Command::One(Op::Set { key: bytes("k"), value: bytes("") })),
        Err(Failure::DiskFull)
    );
    let mark = watch(&mut cluster);
    assert!(has_run(&mut cluster, mark));
}

/// It could otherwise name a mark from the future, which would hold after any write and a later `WATCH`.
#[test]
fn a_mark_on_the_leaders_word_is_not_taken() {
    let mut cluster = Cluster::new(3, 1);
    let true_mark = watch(&mut cluster);
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    cluster.submit_command(0, Command::Watch { keys: vec![bytes("k")] });
    cluster.run_until("the leader answered", |it| !it.lost.is_empty());
    let mut answer = cluster.lost.remove(0);
    if let Message::Client(ClientMessage::Responses { responses, .. }) = &mut answer.message {
        let later = Reply::Mark(Mark { index: u64::MAX, ..true_mark });
        let twist = |it| Response { outcome: Outcome::Done(later.clone(), Default::default()), ..it };
        *responses = responses.iter().map(twist).collect();
    }
    cluster.heal();
    cluster.deliver_again(&[answer]);
    let Ok(Reply::Mark(mark)) = cluster.await_result(0) else { panic!("no mark") };
    cluster.write("k");
    watch(&mut cluster);
    assert!(!has_run(&mut cluster, mark));
}

#[test]
fn no_watch_outlasts_a_rebuild_however_many_were_empty_before() {
    let (mut cluster, mut earlier) = (Cluster::new(9, 1), Vec::new());
    for _ in 0..2 {
        earlier.push(watch(&mut cluster));
        let range = cluster.map().ranges().next().unwrap();
        let lost = Vec::from_iter(cluster.map().voters(range).iter().map(|seat| seat.node));
        let mut others = cluster.with_role(Role::Node).into_iter().filter(|node| !lost.contains(node));
        let survivor = others.find(|&node| cluster.node(node).is_some()).unwrap();
        rebuild(&mut cluster, &lost, survivor);
        cluster.run_until("the rebuild was logged", |it| it.map().is_replaced(range));
        cluster.settle();
        cluster.write("k");
        let mark = watch(&mut cluster);
        assert!(has_run(&mut cluster, mark));
        assert!(!earlier.iter().any(|&mark| has_run(&mut cluster, mark)), "a watch outlasted a write");
    }
}
