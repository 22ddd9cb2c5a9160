//! A rebuild gives a liar nothing beyond the first image, for which operators have signed.

use countersign_types::dispute::{Dispute, DisputeStep};
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::raft::{Entry as LogEntry, Position, RaftMessage, Slice};
use countersign_types::wire::replica::{Action, Cursor, Note};

use super::*;
use crate::cluster::DEAD_AFTER_MS;

/// Meanwhile the survivor tells `late` that the range has never had a leader.
fn deny_having_served(cluster: &mut Cluster, survivor: ProcessId, late: ProcessId) {
    cluster.lost.clear();
    cluster.lose(move |sent| is_between(sent, survivor, late));
    for _ in 0..5 * DEAD_AFTER_MS / TICK_MS {
        cluster.run(TICK_MS);
        for mut sent in std::mem::take(&mut cluster.lost) {
            if let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut sent.message {
                let lie = |mut note: Note| {
                    if let Body::Image(ImageNote::Offer { commit, .. }) = &mut note.body {
                        commit.term = 1;
                    }
                    note
                };
                *notes = notes.iter().map(lie).collect();
            }
            cluster.deliver_again(&[sent]);
        }
    }
}

#[test]
fn a_survivor_that_denies_having_served_fills_no_voter_that_lacks_its_first_copy() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Late {
        WasDown,
        WasCutOff,
        GotNoPiece,
        GotNoPieceAndRestarted,
        GotNoPieceAndTheSecondIsEmptied,
    }
    use Late::*;
    for case in [WasDown, WasCutOff, GotNoPiece, GotNoPieceAndRestarted, GotNoPieceAndTheSecondIsEmptied] {
        let mut cluster = Cluster::new(5, 1);
        cluster.write("k");
        let (range, [survivor, second, late]) = rebuilt(&mut cluster);
        match case {
            WasDown => cluster.crash(late),
            WasCutOff => cluster.lose(move |sent| sent.touches(late)),
            _ => cluster.lose(move |sent| {
                sent.to == late && matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)))
            }),
        }
        cluster.run_until("it served", |it| it.copy(second, range).is_some_and(|it| it.applied.term > 1));
        cluster.write("later");
        cluster.lose_power(second);
        // Its earlier rounds, in which it was told the truth, end.
        cluster.lose(move |sent| is_between(sent, survivor, late));
        cluster.run(20 * DEAD_AFTER_MS);
        match case {
            WasDown => cluster.start_on_operators_word(late),
            GotNoPieceAndRestarted => cluster.restart(late),
            GotNoPieceAndTheSecondIsEmptied => {
                cluster.disk(second).wipe();
                cluster.start(second);
            }
            _ => {}
        }
        cluster.disk(survivor).store().put(Space::Data, bytes("later"), Some(bytes("altered")));
        deny_having_served(&mut cluster, survivor, late);
        assert!(cluster.disk(late).contents(Space::Data).is_empty(), "{case:?}: it took the liar's rows");
        assert!(cluster.tickets().iter().any(|(node, _)| *node == late), "{case:?}: operators are not asked");
    }
}

/// The liar leads one copy to a place of its choice, and logs these steps there. Returns the disputes that it then has.
fn log_far_ahead(
    cluster: &mut Cluster,
    range: RangeId,
    (liar, to): (ProcessId, ProcessId),
    steps: Vec<DisputeStep>,
) -> Vec<Dispute> {
    let (term, after) = (9, cluster.copy(to, range).unwrap().last);
    let steps = steps.into_iter().map(|step| <Action>::Dispute(step.into()).to_payload());
    let payloads = (after.index..50).map(|_| Vec::new()).chain(steps);
    let entry = |(index, payload): (_, Vec<u8>)| LogEntry::new(Position { term, index }, payload.into());
    let entries = Vec::from_iter((after.index + 1..).zip(payloads).map(entry));
    let commit = after.index + entries.len() as u64;
    let slice = Slice { after, entries: entries.into(), commit, held: 0, oldest: true };
    let is_notes = |sent: &&Sent| is_between(sent, liar, to) && !bodies(sent).is_empty();
    let mut sent = cluster.history.iter().rfind(is_notes).unwrap().clone();
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut sent.message else { unreachable!() };
    let [from, copy] = [liar, to].map(|node| cluster.copy(node, range).unwrap().copy);
    let body = Body::Raft(RaftMessage::Append(slice));
    *notes = [Note { range, from, to: copy, term, body }].into_iter().collect();
    // The copy applies a liar's entries only while it cannot hear the third voter, and approvers name no rival.
    let voters = cluster.copy(to, range).unwrap().shape.voters.clone();
    let third = voters.iter().map(|seat| seat.node).find(|node| ![liar, to].contains(node)).unwrap();
    cluster.lose(move |sent| {
        (sent.touches(to) && (sent.touches(third) || matches!(sent.message, Message::Replica(_))))
            || (sent.from.id != to && crate::claims::is_claim(sent) && sent.to != to)
    });
    cluster.deliver_again(&[sent]);
    cluster.run_until("it applied them", |it| it.copy(to, range).unwrap().applied.index == commit);
    cluster.copy(to, range).unwrap().disputes.to_vec()
}

#[test]
fn a_settlement_cannot_be_used_again_in_another_log() {
    let mut cluster = Cluster::new(5, 1);
    let [_, liar, other] = cluster.voters();
    cluster.write("k");
    cluster.settle();
    let begin = DisputeStep::Begin(vec![Cursor { space: Space::Data, key: bytes("k") }]);
    let first = log_far_ahead(&mut cluster, FIRST, (liar, other), vec![begin.clone()]);
    let settle = DisputeStep::Settle(cluster.keys.endorse(disputes::ruling(&cluster, &first[0], None)));

    let (range, [survivor, second, _]) = rebuilt(&mut cluster);
    cluster.set("k", "later");
    cluster.settle();
    log_far_ahead(&mut cluster, range, (survivor, second), vec![begin, settle]);
    let held = cluster.disk(second).contents(Space::Data).remove(&bytes("k"));
    assert_eq!(held, Some(bytes("later")), "a settlement was used twice");
}
