//! A new copy takes one image of one entry, whatever befalls its pieces and their holders.

use countersign_types::charter::RulesVersion;
use countersign_types::disk::{Space, Store};
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::images::is_piece;
use crate::stalls::has_note;

/// Under the first, every piece is pulled. Faults in the middle of a stream are in `streams`.
const RULES: [RulesVersion; 2] = [RulesVersion::V6, RulesVersion::NEWEST];

fn with_several_pieces() -> Cluster {
    with_several_pieces_under(RulesVersion::NEWEST)
}

/// One or two of its rows fill a piece.
fn with_several_pieces_under(rules: RulesVersion) -> Cluster {
    let mut cluster = Cluster::under(rules, 4, 1);
    (0..8).for_each(|key| cluster.set(&key.to_string(), &"x".repeat(600_000)));
    cluster
}

fn is_offer(sent: &Sent) -> bool {
    has_note(sent, |it| matches!(it, Body::Image(ImageNote::Offer { .. })))
}

fn is_comparison(sent: &Sent) -> bool {
    has_note(
        sent,
        |it| matches!(it, Body::Image(ImageNote::Hold(hold) | ImageNote::HoldFor(_, hold)) if hold.is_check),
    )
}

fn rows(cluster: &Cluster, node: ProcessId) -> usize {
    cluster.disk(node).contents(Space::Data).len()
}

pub fn pieces_sent(cluster: &Cluster) -> usize {
    cluster.history.iter().filter(|sent| is_piece(sent)).count()
}

/// The highest number of a piece that has been asked for.
fn last_asked(cluster: &Cluster) -> u32 {
    let number =
        |body| if let Body::Image(ImageNote::Pull { number, .. }) = body { Some(number) } else { None };
    cluster.history.iter().flat_map(bodies).filter_map(number).max().unwrap_or(0)
}

/// Until the copy has begun its agreed image, and lacks most of it. Its stream stops after the first piece.
fn await_some_pieces(cluster: &mut Cluster, node: ProcessId) {
    cluster.lose(|sent| {
        matches!(&sent.message, Message::Replica(ReplicaMessage::Piece(it)) if it.number > 0 && it.is_unlinked())
    });
    cluster.run_until("it had some pieces", |it| {
        it.copy(node, FIRST).is_some_and(|copy| copy.imaged_at > 0 && !copy.consistent)
    });
    cluster.heal();
}

#[test]
fn a_large_image_enters_the_store_whole() {
    let mut cluster = with_several_pieces();
    let ([first, _, lost], spare) = (cluster.voters(), cluster.spare());
    cluster.crash(lost);
    cluster.run_until("it had some rows", |it| rows(it, spare) > 0);
    assert!(cluster.disk(spare).contents(Space::Data) == cluster.disk(first).contents(Space::Data));
}

#[test]
fn no_piece_is_written_before_both_voters_have_given_a_manifest() {
    for rules in RULES {
        let mut cluster = with_several_pieces_under(rules);
        let ([_, late, lost], spare) = (cluster.voters(), cluster.spare());
        cluster.lose(move |sent| (sent.from.id, sent.to) == (late, spare) && is_offer(sent));
        cluster.crash(lost);
        cluster.run_until("an offer was sent", |it| !it.lost.is_empty());
        cluster.run(500);
        assert_eq!(rows(&cluster, spare), 0);
        cluster.heal();
        cluster.settle();
        assert!(cluster.copy(spare, FIRST).unwrap().checked);
    }
}

#[test]
fn a_row_that_is_wrong_in_a_late_piece_never_reaches_the_new_copy() {
    for place in 0..3 {
        let mut cluster = with_several_pieces();
        let (voters, spare) = (cluster.voters(), cluster.spare());
        cluster.lose(is_comparison);
        cluster.disk(voters[place]).store().put(Space::Data, bytes("6x"), Some(bytes("altered")));
        cluster.drain(voters[2]);
        cluster.run_until("it had all its rows", |it| {
            assert!(!it.disk(spare).contents(Space::Data).contains_key(&b"6x"[..]));
            it.copy(spare, FIRST).is_some_and(|copy| copy.consistent)
        });
        assert_eq!(rows(&cluster, spare), 8);
    }
}

/// Both holders restart meanwhile, and a request that names no entry has them hold a later one for the same round.
#[test]
fn an_image_is_never_joined_from_the_pieces_of_two_entries() {
    for rules in RULES {
        let mut cluster = with_several_pieces_under(rules);
        let ([first, second, dead], spare) = (cluster.voters(), cluster.spare());
        cluster.crash(dead);
        await_some_pieces(&mut cluster, spare);
        let begun_at = cluster.copy(spare, FIRST).unwrap().imaged_at;
        let is_open = |it: &Body| matches!(it, Body::Image(ImageNote::Hold(hold)) if hold.at.is_none());
        let late = [first, second].map(|to| {
            cluster.history.iter().rfind(|sent| sent.to == to && has_note(sent, is_open)).unwrap().clone()
        });

        cluster.lose(move |sent| sent.touches(spare) && matches!(sent.message, Message::Replica(_)));
        cluster.set("7", "later");
        [first, second].into_iter().for_each(|holder| cluster.restart(holder));
        cluster.write("8");
        cluster.lost.clear();
        cluster.lose(is_offer);
        cluster.deliver_again(&late);
        for _ in 0..400 {
            cluster.run(20);
            let is_joined = cluster.copy(spare, FIRST).unwrap().imaged_at == begun_at
                && cluster.disk(spare).contents(Space::Data).contains_key(&b"8"[..]);
            assert!(!is_joined, "its image has a row of a later entry");
        }
        cluster.heal();
        cluster.run_until("the copy moved", |it| it.voters().contains(&spare));
        assert!(cluster.disk(spare).contents(Space::Data) == cluster.disk(first).contents(Space::Data));
    }
}

/// The third voter is dead, and each of the others in turn has `trouble` while the new copy takes its image.
fn assert_takes_one_image(trouble: impl Fn(&mut Cluster, ProcessId, ProcessId)) {
    for (rules, place) in RULES.into_iter().flat_map(|rules| [(rules, 0), (rules, 1)]) {
        let mut cluster = with_several_pieces_under(rules);
        let (voters, spare) = (cluster.voters(), cluster.spare());
        cluster.crash(voters[2]);
        await_some_pieces(&mut cluster, spare);
        assert!(rows(&cluster, spare) < 8);
        trouble(&mut cluster, voters[place], spare);
        cluster.run_until("the copy moved", |it| it.voters().contains(&spare));
        let is_first = |sent: &&Sent| match &sent.message {
            Message::Replica(ReplicaMessage::Piece(piece)) => piece.number == 0,
            _ => false,
        };
        assert_eq!(cluster.history.iter().filter(is_first).count(), 1, "with trouble at voter {place}");
    }
}

#[test]
fn a_copy_keeps_its_image_through_a_pause_of_one_of_only_two_holders() {
    assert_takes_one_image(|cluster, holder, _| cluster.stall(&[holder], 2_600, |_| ()));
}

#[test]
fn a_copy_keeps_its_image_through_a_long_cut_from_one_of_only_two_holders() {
    assert_takes_one_image(|cluster, holder, spare| {
        cluster.lose(move |sent| sent.touches(holder) && sent.touches(spare));
        cluster.run(7_000);
        cluster.heal();
    });
}

#[test]
fn a_copy_keeps_its_image_though_three_pieces_are_each_overdue_once() {
    assert_takes_one_image(|cluster, _, _| {
        for _ in 0..3 {
            cluster.lost.clear();
            cluster.lose(is_piece);
            cluster.run_until("a piece was lost", |it| !it.lost.is_empty());
            cluster.run(500);
            cluster.heal();
            let before = last_asked(cluster);
            cluster.run_until("it had another piece", |it| last_asked(it) > before);
        }
    });
}

/// Holders give up their views after 5 s.
#[test]
#[should_panic(expected = "a second image after 7000 ms")]
fn known_issue_a_copy_keeps_its_image_though_it_is_cut_off_from_all_for_seven_seconds() {
    assert_keeps_its_image_when_cut_off(7_000);
}

#[test]
fn a_copy_keeps_its_image_though_it_is_cut_off_from_all_for_three_seconds() {
    assert_keeps_its_image_when_cut_off(3_000);
}

fn assert_keeps_its_image_when_cut_off(cut_ms: u64) {
    for rules in RULES {
        let mut cluster = with_several_pieces_under(rules);
        let [.., emptied] = cluster.voters();
        cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
        cluster.crash(emptied);
        cluster.disk(emptied).wipe();
        cluster.outrun_the_logs("a");
        cluster.start(emptied);
        await_some_pieces(&mut cluster, emptied);
        let begun_at = cluster.copy(emptied, FIRST).filter(|copy| !copy.consistent).unwrap().imaged_at;
        cluster.lose(move |sent| sent.touches(emptied));
        cluster.run(cut_ms);
        cluster.write("later");
        cluster.heal();
        cluster.settle();
        assert_eq!(
            cluster.copy(emptied, FIRST).unwrap().imaged_at,
            begun_at,
            "a second image after {cut_ms} ms"
        );
    }
}
