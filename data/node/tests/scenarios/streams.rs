//! One holder sends an image as it hashes it. That counts only if it proves to be the image on which two agree.

use countersign_types::charter::RulesVersion;
use countersign_types::disk::{Space, Store};
use countersign_types::wire::image::{ImageNote, Offer, Piece};
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, Sent, bytes};

const SMALL_ROWS: usize = 50;

/// One row fills each piece but the last, which is small.
fn with_pieces(rules: RulesVersion, pieces: usize) -> (Cluster, ProcessId) {
    let mut cluster = Cluster::under(rules, 4, 1);
    (1..pieces).for_each(|key| cluster.set(&format!("{key:02}"), &"x".repeat(270_000)));
    (0..SMALL_ROWS).for_each(|key| cluster.set(&format!("y{key}"), ""));
    cluster.set("z", &"x".repeat(30_000));
    let ([.., lost], spare) = (cluster.voters(), cluster.spare());
    cluster.crash(lost);
    cluster.history.clear();
    (cluster, spare)
}

pub fn piece(sent: &Sent) -> Option<&Piece> {
    if let Message::Replica(ReplicaMessage::Piece(piece)) = &sent.message { Some(piece) } else { None }
}

fn numbers_sent(cluster: &Cluster) -> Vec<u32> {
    cluster.history.iter().filter_map(piece).map(|it| it.number).collect()
}

fn count(cluster: &Cluster, is_counted: fn(ImageNote) -> bool) -> usize {
    cluster
        .history
        .iter()
        .flat_map(bodies)
        .filter(|it| matches!(it, Body::Image(it) if is_counted(*it)))
        .count()
}

fn pulls(cluster: &Cluster) -> usize {
    count(cluster, |it| matches!(it, ImageNote::Pull { .. }))
}

/// Stops the piece that is streamed under this number.
fn catch(cluster: &mut Cluster, number: u32) -> Sent {
    cluster.lose(move |sent| piece(sent).is_some_and(|it| it.number == number));
    cluster.run_until("the piece was sent", |it| !it.lost.is_empty());
    let caught = cluster.lost.remove(0);
    cluster.heal();
    assert!(piece(&caught).unwrap().is_unlinked());
    caught
}

#[track_caller]
fn assert_repaired(cluster: &mut Cluster, spare: ProcessId) {
    let rows = cluster.disk(cluster.voters()[0]).contents(Space::Data);
    cluster.run_until("the copy moved", |it| {
        assert!(it.disk(spare).contents(Space::Data).iter().all(|(key, it)| rows.get(key) == Some(it)));
        it.voters().contains(&spare)
    });
    assert!(cluster.disk(spare).contents(Space::Data) == rows && cluster.copy(spare, FIRST).unwrap().checked);
}

#[test]
fn each_piece_of_a_new_copy_is_read_once_at_its_sender_and_none_is_pulled() {
    for pieces in [1, 2, 30] {
        let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, pieces);
        assert_repaired(&mut cluster, spare);
        assert_eq!((numbers_sent(&cluster), pulls(&cluster)), (Vec::from_iter(0..pieces as u32), 0));
        let is_staged = cluster.disk(spare).take_work().rows < SMALL_ROWS;
        assert_eq!(is_staged, pieces == 30, "only a large image gets tables of its own");
    }
}

#[test]
fn no_stream_is_asked_for_until_operators_have_signed_the_upgrade() {
    let (mut cluster, spare) = with_pieces(RulesVersion::V6, 8);
    assert_repaired(&mut cluster, spare);
    assert_eq!((count(&cluster, |it| matches!(it, ImageNote::Stream { .. })), pulls(&cluster)), (0, 8));
}

/// A rack's loss moves thousands of these, and packets are what they cost.
#[test]
fn a_small_image_takes_one_round_trip_from_its_question_to_its_rows() {
    let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 1);
    cluster.run_until("it had its image", |it| it.copy(spare, FIRST).is_some_and(|copy| copy.consistent));
    let is_question = |it: &Body| {
        matches!(it, Body::Image(ImageNote::Hold(_) | ImageNote::Stream { .. } | ImageNote::Pull { .. }))
    };
    let questions =
        cluster.history.iter().filter(|it| it.from.id == spare && bodies(it).iter().any(is_question));
    assert_eq!(questions.count(), cluster.voters().len() - 1, "one for each living voter");
}

#[test]
fn a_false_stream_never_reaches_the_store_and_costs_one_try() {
    let lies: [fn(&mut Piece); 5] = [
        |piece| *piece.items.last_mut().unwrap() ^= 1,
        |piece| piece.items.clear(),
        |piece| piece.items.truncate(9),
        |piece| piece.next = None,
        |piece| piece.summary.iter_mut().for_each(|it| it.clock.advance(1)),
    ];
    for (lie, number) in lies[..4].iter().flat_map(|lie| [(lie, 0), (lie, 6)]).chain([(&lies[4], 0)]) {
        // The stream then goes on to its end, or stops short.
        for last in [None, Some(8)] {
            let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 12);
            let mut sent = catch(&mut cluster, number);
            let Message::Replica(ReplicaMessage::Piece(false_piece)) = &mut sent.message else {
                unreachable!()
            };
            lie(false_piece);
            cluster.deliver_again(&[sent]);
            cluster
                .lose(move |sent| piece(sent).is_some_and(|it| it.is_unlinked() && Some(it.number) == last));
            assert_repaired(&mut cluster, spare);
            assert_eq!(numbers_sent(&cluster).iter().filter(|it| **it == 0).count(), 2);
        }
    }
}

#[test]
fn what_a_stream_has_brought_is_kept_when_it_stops_and_the_rest_is_pulled_from_the_other_holder() {
    for number in [1, 7] {
        let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 40);
        let sender = catch(&mut cluster, number).from.id;
        cluster.history.clear();
        assert_repaired(&mut cluster, spare);
        let pulled = cluster.history.iter().filter(|it| it.from.id != sender).filter_map(piece);
        assert!(pulled.map(|it| it.number).eq(number..40));
    }
}

#[test]
fn a_sender_that_trickles_holds_the_other_holder_back_for_twenty_seconds_at_most() {
    let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 60);
    let first = catch(&mut cluster, 0);
    let (sender, began_ms) = (first.from.id, cluster.now_ms());
    cluster.lose(move |sent| sent.from.id == sender && piece(sent).is_some());
    cluster.lost.push(first);
    while pulls(&cluster) == 0 {
        assert!(cluster.now_ms() - began_ms < 21_000);
        let next = Vec::from_iter(cluster.lost.drain(..cluster.lost.len().min(1)));
        cluster.deliver_again(&next);
        cluster.run(800);
    }
    assert!(cluster.now_ms() - began_ms > 19_000, "each piece came in time");
    assert_repaired(&mut cluster, spare);
    assert_eq!(numbers_sent(&cluster).iter().filter(|it| **it == 0).count(), 1);
}

/// Returns the new copy's node, and the holders. The first of them is in the middle of its stream.
fn in_mid_stream() -> (Cluster, ProcessId, [ProcessId; 2]) {
    let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 40);
    let sent = catch(&mut cluster, 6);
    let [first, second, _] = cluster.voters();
    let holders = if sent.from.id == first { [first, second] } else { [second, first] };
    cluster.deliver_again(&[sent]);
    (cluster, spare, holders)
}

#[track_caller]
fn assert_repaired_by_one_image(cluster: &mut Cluster, spare: ProcessId) {
    assert_repaired(cluster, spare);
    assert_eq!(numbers_sent(cluster).iter().filter(|it| **it == 0).count(), 1, "a second image");
}

#[test]
fn a_stream_outlasts_a_pause_of_either_holder() {
    for place in 0..2 {
        let (mut cluster, spare, holders) = in_mid_stream();
        cluster.stall(&[holders[place]], 2_600, |_| ());
        assert_repaired_by_one_image(&mut cluster, spare);
    }
}

fn assert_outlasts_a_long_cut_from(place: usize) {
    let (mut cluster, spare, holders) = in_mid_stream();
    cluster.lose(move |sent| sent.touches(holders[place]) && sent.touches(spare));
    cluster.run(7_000);
    cluster.heal();
    assert_repaired_by_one_image(&mut cluster, spare);
}

#[test]
#[should_panic(expected = "a second image")]
fn known_issue_a_stream_outlasts_a_long_cut_from_its_sender() {
    assert_outlasts_a_long_cut_from(0);
}

#[test]
fn a_stream_outlasts_a_long_cut_from_the_other_holder() {
    assert_outlasts_a_long_cut_from(1);
}

#[test]
#[should_panic(expected = "a second image")]
fn known_issue_a_stream_outlasts_a_cut_from_all_for_three_seconds() {
    let (mut cluster, spare, _) = in_mid_stream();
    cluster.lose(move |sent| sent.touches(spare));
    cluster.run(3_000);
    cluster.heal();
    assert_repaired_by_one_image(&mut cluster, spare);
}

/// Both holders restart meanwhile, and a request that names no entry has them hold a later one for the same round.
#[test]
fn a_stream_is_never_joined_with_the_pieces_of_a_later_entry() {
    let (mut cluster, spare, holders) = in_mid_stream();
    let is_open = |it: &Body| matches!(it, Body::Image(ImageNote::Hold(hold)) if hold.at.is_none());
    let late = holders.map(|to| {
        cluster
            .history
            .iter()
            .rfind(|sent| sent.to == to && bodies(sent).iter().any(is_open))
            .unwrap()
            .clone()
    });
    cluster.lose(move |sent| sent.touches(spare) && matches!(sent.message, Message::Replica(_)));
    cluster.set("01", "later");
    holders.into_iter().for_each(|holder| cluster.restart(holder));
    cluster.set("39", "later");
    cluster.run(100);
    cluster.heal();
    cluster.deliver_again(&late);
    let is_later = |it: &Cluster, node, key: &str| {
        it.disk(node).contents(Space::Data).get(key.as_bytes()).map(|value| value.len() < 1_000)
    };
    cluster.run_until("the copy moved", |it| {
        let rows = ["01", "39"].map(|key| is_later(it, spare, key));
        assert_ne!(rows, [Some(false), Some(true)], "its image has a row of a later entry");
        it.voters().contains(&spare)
    });
    cluster.settle();
    assert!(cluster.disk(spare).contents(Space::Data) == cluster.disk(holders[0]).contents(Space::Data));
}

#[test]
fn one_note_has_a_holder_send_no_more_than_two_pieces() {
    let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 12);
    let sender = catch(&mut cluster, 0).from.id;
    let is_wish = |it: &Body| matches!(it, Body::Image(ImageNote::Stream { .. }));
    let mut greedy = cluster.history.iter().find(|it| bodies(it).iter().any(is_wish)).unwrap().clone();
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut greedy.message else { unreachable!() };
    let raised = notes.iter().map(|mut note| {
        if let Body::Image(ImageNote::Stream { before, .. }) = &mut note.body {
            *before = 1000;
        }
        note
    });
    *notes = raised.collect();
    cluster.crash(spare);
    assert_eq!(greedy.to, sender);
    cluster.deliver_again(&[greedy]);
    cluster.run(500);
    assert_eq!(numbers_sent(&cluster), [0, 1, 2]);
}

#[test]
fn a_large_image_is_streamed_and_staged_over_the_tombstones_of_an_earlier_copy() {
    let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 30);
    let mut store = cluster.disk(spare).store();
    [Some(bytes("left")), None].into_iter().for_each(|value| store.put(Space::Data, bytes("old"), value));
    assert_repaired(&mut cluster, spare);
    assert_eq!((numbers_sent(&cluster), pulls(&cluster)), (Vec::from_iter(0..30), 0));
}

#[test]
fn a_large_image_replaces_the_rows_that_an_earlier_copy_has_left_and_keeps_them() {
    let (mut cluster, spare) = with_pieces(RulesVersion::NEWEST, 12);
    cluster.disk(spare).store().put(Space::Data, bytes("old"), Some(bytes("left")));
    cluster.run_until("the copy moved", |it| it.voters().contains(&spare));
    let [new, old] = [spare, cluster.voters()[0]].map(|node| cluster.disk(node).contents(Space::Data));
    assert!(new == old && !cluster.disk(spare).contents(Space::Kept).is_empty());
    assert_eq!(numbers_sent(&cluster).iter().filter(|it| **it == 0).count(), 1);
}

#[test]
fn an_offer_that_its_manifest_has_overtaken_costs_no_second_round() {
    let (mut cluster, spare) = with_pieces(RulesVersion::V6, 3);
    cluster.lose(|sent| piece(sent).is_some());
    cluster.run_until("the first piece was sent", |it| !it.lost.is_empty());
    let is_early = |body: &Body| {
        matches!(body, Body::Image(ImageNote::Offer { offer: Offer::Waiting | Offer::Hashing, .. }))
    };
    let offers = cluster.history.iter().filter(|it| it.to == spare && bodies(it).iter().any(is_early));
    let (offers, first) = (Vec::from_iter(offers.cloned()), cluster.lost.remove(0));
    assert!(!offers.is_empty());
    let nonce = piece(&first).unwrap().nonce;
    cluster.heal();
    cluster.deliver_again(&[offers, vec![first]].concat());
    assert_repaired(&mut cluster, spare);
    assert!(cluster.history.iter().filter_map(piece).all(|it| it.nonce == nonce), "it began again");
}

/// No one heeds the choice of a leader that has just been deposed, and the next must not make another.
#[test]
fn an_index_that_shows_only_in_a_manifest_is_asked_for() {
    let (mut cluster, spare) = with_pieces(RulesVersion::V6, 3);
    cluster.lose(|sent| bodies(sent).iter().any(|it| matches!(it, Body::Image(ImageNote::HoldFor(..)))));
    cluster.run_until("the first piece came", |it| it.history.iter().any(|sent| piece(sent).is_some()));
    assert!(!cluster.lost.is_empty());
    let nonce = cluster.history.iter().find_map(piece).unwrap().nonce;
    cluster.heal();
    assert_repaired(&mut cluster, spare);
    assert!(cluster.history.iter().filter_map(piece).all(|it| it.nonce == nonce), "it began again");
}

/// A voter that needs an image asks the destination too, which then asks for one itself.
#[test]
fn nothing_is_streamed_to_a_destination_whose_move_has_yet_to_begin() {
    let mut cluster = Cluster::new(4, 1);
    (1..6).for_each(|key| cluster.set(&format!("{key:02}"), &"x".repeat(270_000)));
    let ([_, emptied, leaving], spare) = (cluster.voters(), cluster.spare());
    cluster.outrun_the_logs("a");
    cluster.lose(|sent| bodies(sent).iter().any(|it| matches!(it, Body::Consent { .. })));
    cluster.drain(leaving);
    cluster.run_until("the move was ordered", |it| it.map().orders().len() == 1);
    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    cluster.history.clear();
    cluster.start(emptied);
    cluster.run(3_000);
    let asks_for_a_stream = |sent: &Sent| {
        sent.from.id == spare
            && bodies(sent).iter().any(|it| matches!(it, Body::Image(ImageNote::Stream { .. })))
    };
    assert!(cluster.history.iter().any(asks_for_a_stream));
    let mut sent = cluster.history.iter().filter(|it| it.to == spare).filter_map(piece);
    assert!(!sent.any(Piece::is_unlinked), "an image was streamed that it could not take");
    cluster.heal();
    assert_repaired(&mut cluster, spare);
}
