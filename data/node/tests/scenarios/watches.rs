//! A `WATCH` is judged truly by a leader whose own log begins after it.

use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, bytes};

/// Watches `k`, writes the key `written`, and moves the leader's copy to a node that comes to lead. Returns the
/// transaction and the voters.
fn watched_across_a_move(cluster: &mut Cluster, written: &str) -> (Command, [ProcessId; 3]) {
    let ([first, ..], new) = (cluster.voters(), cluster.spare());
    cluster.log_bytes = 1 << 20;
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.restart(node));
    cluster.settle();
    let Ok(Reply::Mark(mark)) = cluster.ask(0, Command::Watch { key: bytes("k") }) else { panic!("no mark") };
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
    assert!(leads(cluster, new) && cluster.copy(new, FIRST).unwrap().imaged_at > mark.index);
    let mut voters = cluster.voters();
    voters.sort_by_key(|&node| node != new);
    let ops = vec![Op::Set { key: bytes("k"), value: bytes("ran") }];
    (Command::Atomic { watches: vec![(bytes("k"), mark)], ops }, voters)
}

#[test]
fn a_watch_survives_a_move_unless_its_key_was_written() {
    for (written, reply) in [("other", Reply::Each(vec![Value::Ok])), ("k", Reply::Aborted)] {
        let mut cluster = Cluster::new(4, 1);
        let (transaction, _) = watched_across_a_move(&mut cluster, written);
        assert_eq!(cluster.ask(0, transaction), Ok(reply));
    }
}

#[test]
fn one_followers_word_that_a_key_is_unchanged_runs_no_transaction() {
    let mut cluster = Cluster::new(4, 1);
    let (transaction, [_, liar, _]) = watched_across_a_move(&mut cluster, "k");
    cluster.lose(|sent| bodies(sent).iter().any(|body| matches!(body, Body::Unchanged(..))));
    cluster.lost.clear();
    cluster.submit_command(0, transaction);
    cluster.run_until("both answered", |it| it.lost.len() == 2);
    let mut lie = cluster.lost.iter().find(|sent| sent.from.id == liar).unwrap().clone();
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut lie.message else { unreachable!() };
    let twist = |note: Note| match note.body {
        Body::Unchanged(nonce, _) => Note { body: Body::Unchanged(nonce, u64::MAX), ..note },
        _ => note,
    };
    *notes = notes.iter().map(twist).collect();
    cluster.deliver_again(&[lie.clone(), lie]);
    cluster.run(TICK_MS);
    assert_eq!(cluster.await_result(0), Ok(Reply::Aborted));
}
