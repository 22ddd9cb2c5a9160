//! A leader whose data is wrong, and the ways in which a second copy could come to say the same.

use countersign_router::Failure;
use countersign_types::command::{Op, Reply, Value, Write};
use countersign_types::disk::{Space, Store};
use countersign_types::dispute::{Inquiry, Settlement};
use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::sessions::{Sessions, Ticket};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Action, Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, Span};

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes, found};

/// The key `n` holds 1, and its leader takes it for 2.
fn with_an_altered_leader() -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(3, 1);
    let voters = cluster.voters();
    cluster.set("n", "1");
    alter(&cluster, voters[0]);
    (cluster, voters)
}

fn alter(cluster: &Cluster, node: ProcessId) {
    cluster.disk(node).store().put(Space::Data, bytes("n"), Some(bytes("2")));
}

fn increment() -> Op {
    Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() }.into()
}

fn count(value: i64) -> Result<Reply, Failure> {
    Ok(Reply::One(Value::Integer(value)))
}

fn bodies(sent: &Sent) -> Vec<Body> {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return Vec::new() };
    notes.iter().map(|note| note.body).collect()
}

fn actions(sent: &Sent) -> Vec<Action> {
    let entries = bodies(sent).into_iter().flat_map(|body| match body {
        Body::Raft(RaftMessage::Append(slice)) => slice.entries.iter().collect(),
        _ => Vec::new(),
    });
    entries.map(|entry| Action::from_payload(&entry.payload).unwrap()).collect()
}

fn is_request(sent: &Sent) -> bool {
    matches!(sent.message, Message::Client(ClientMessage::Requests { .. }))
}

pub fn has_digest(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::Digest(_)))
}

fn is_verdict(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::Diverged { .. }))
}

fn consents_to_removal(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::Consent { step: Step::Remove { .. }, .. }))
}

fn asks_to_compare(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::Compare { .. }))
}

/// The heir falls behind the log, and the leader is altered just before it sends the snapshot.
fn with_kin(alter: impl FnOnce(&mut Cluster, ProcessId)) -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(3, 1);
    let voters @ [leader, _, heir] = cluster.voters();
    cluster.lose(move |sent| sent.touches(heir));
    cluster.outrun_the_logs("bulk");
    cluster.set("n", "1");
    alter(&mut cluster, leader);
    cluster.lose(asks_to_compare);
    cluster.run_until("the heir had its snapshot", |cluster| {
        cluster.copy(heir, FIRST).is_some_and(|copy| copy.ready && !copy.vetted)
    });
    (cluster, voters)
}

#[test]
fn kin_take_a_set_within_two_seconds_of_losing_the_third_voter_and_nothing_that_could_be_wrong() {
    let (mut cluster, [_, sound, _]) = with_kin(|cluster, leader| alter(cluster, leader));
    cluster.crash(sound);
    let began_ms = cluster.now_ms();
    cluster.submit(1, increment());
    cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("k") });
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    cluster.outrun_the_logs("bulk");
    assert!(cluster.now_ms() - began_ms < 2_000);

    // It would have had to copy them, had they applied all that.
    cluster.start(sound);
    assert_ne!(cluster.await_result(1), count(3));
    cluster.heal();
    cluster.run_until("there was a dispute", |cluster| cluster.reported.contains(&Kind::CopiesDisputed));
    assert_eq!(cluster.disk(sound).contents(Space::Data)[&b"n"[..]], "2");
    cluster.assert_holds("k");
}

#[test]
fn kin_that_have_lost_a_payments_id_and_run_it_again_tell_no_client() {
    let Op::Write(write) = increment() else { unreachable!() };
    let payment = Op::Once { id: bytes("id"), write };
    let (mut cluster, voters @ [_, sound, _]) = with_kin(|cluster, leader| {
        cluster.submit(0, payment.clone());
        assert_eq!(cluster.await_result(0), count(2));
        cluster.run(100);
        cluster.disk(leader).store().put(Space::Once, bytes("n\0\0id"), None);
    });
    cluster.submit(0, payment.clone());
    assert_eq!(cluster.await_result(0), Err(Failure::Unknown));
    let held =
        |cluster: &Cluster| voters.map(|node| cluster.disk(node).contents(Space::Data)[&b"n"[..]].clone());
    assert_eq!(held(&cluster), ["3", "2", "3"]);
    cluster.submit(1, Op::Get { key: bytes("n") });
    assert!(matches!(cluster.await_result(1), Err(Failure::Disputed(_))));

    let disputes = cluster.copy(sound, FIRST).unwrap().disputes.to_vec();
    let rulings = disputes.into_iter().map(|dispute| {
        let version = cluster.disk(sound).contents(dispute.row.space).remove(&dispute.row.key);
        (dispute, version)
    });
    let settlement = Settlement { charter: cluster.map().charter().number, rulings: rulings.collect() };
    cluster.inquire(&Inquiry::Settle(cluster.keys.endorse(settlement)));
    cluster.run(100);
    cluster.submit(0, payment);
    assert_eq!(cluster.await_result(0), count(2));
    assert_eq!(held(&cluster), ["2"; 3]);
}

#[test]
fn a_full_disk_stays_the_witness_of_kin() {
    let (mut cluster, [_, sound, _]) = with_kin(|cluster, leader| alter(cluster, leader));
    // The leader logs a write before it hears of that.
    cluster.lose(move |sent| {
        has_digest(sent) || (sent.from.id == sound && matches!(sent.message, Message::Health(_)))
    });
    cluster.disk(sound).set_full(true);
    cluster.run(100);
    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("k") });
    cluster.deliver_all();
    cluster.lose(has_digest);
    cluster.run(500);
    cluster.submit(0, increment());
    assert_eq!(cluster.await_result(0), Err(Failure::DiskFull));
    let began_ms = cluster.now_ms();
    cluster.submit(0, Write::Delete { keys: vec![bytes("bulk")] }.into());
    assert_eq!(cluster.await_result(0), count(1));
    assert!(cluster.now_ms() - began_ms < 2_000);

    let began_ms = cluster.now_ms();
    cluster.heal();
    cluster
        .run_until("there was a dispute", |cluster| !cluster.copy(sound, FIRST).unwrap().disputes.is_empty());
    assert!(cluster.now_ms() - began_ms < 2_000);
}

#[test]
fn a_copy_that_has_just_been_vetted_vouches_for_nothing_from_before() {
    let (mut cluster, [_, _, heir]) = with_kin(|cluster, leader| alter(cluster, leader));
    cluster.run_until("it asked to be compared", |cluster| cluster.lost.iter().any(asks_to_compare));
    cluster.submit(0, Op::Get { key: bytes("n") });
    cluster.deliver_all();
    // The wrong value is overwritten before it is compared.
    cluster.submit(1, Op::Set { key: bytes("n"), value: bytes("5") });
    cluster.deliver_all();
    cluster.heal();
    cluster.deliver_again(&Vec::from_iter(cluster.lost.iter().filter(|sent| asks_to_compare(sent)).cloned()));
    cluster.deliver_all();
    assert!(cluster.copy(heir, FIRST).unwrap().vetted);

    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("k") });
    assert_eq!(cluster.await_result(0), found("5"));
    assert!(!cluster.reported.contains(&Kind::CopyDiverged));
}

#[test]
fn kin_that_differ_from_the_third_in_a_session_forget_it() {
    let (mut cluster, voters @ [_, _, heir]) = with_kin(|cluster, leader| {
        cluster.sessions(leader).record(Ticket { session: 7, number: 7, floor: 7 }, Reply::Aborted)
    });
    // This write is overtaken, and arrives when its number is about to be forgotten.
    let (late, _) = intercept(&mut cluster);
    cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("k") });
    cluster.lose(is_request);
    cluster.run_until("the leader logged the forgetting", |cluster| {
        cluster.history.last().is_some_and(|sent| matches!(actions(sent)[..], [.., Action::Dispute(_)]))
    });
    cluster.deliver_again(&[late]);
    cluster.heal();
    cluster.run_until("the heir was vetted", |cluster| cluster.copy(heir, FIRST).unwrap().vetted);
    cluster.run(3_000);
    let [first, second, third] = voters.map(|node| cluster.sessions(node).clone());
    assert!(first == second && second == third);
    assert!(!cluster.reported.contains(&Kind::CopyDiverged));
}

#[test]
fn an_heir_that_leads_names_its_source_in_its_entries() {
    let (mut cluster, [source, _, heir]) = with_kin(|_, _| {});
    let ancestor = cluster.copy(source, FIRST).unwrap().copy;
    // Only the heir has the last entry, so it is the one to be elected.
    cluster.lose(move |sent| asks_to_compare(sent) || (sent.from.id == source && sent.to != heir));
    cluster.submit(1, increment());
    cluster.deliver_all();
    cluster.crash(source);
    cluster.write("k");

    let mut actions = cluster.history.iter().filter(|sent| sent.from.id == heir).flat_map(actions);
    let Some(Action::Run(_, run)) = actions.next_back() else { panic!("it logged a write") };
    assert_eq!(run.authors[..], [ancestor, cluster.copy(heir, FIRST).unwrap().copy]);
}

#[test]
fn a_copy_that_has_restarted_does_not_vouch_for_what_it_dissented_from() {
    let (mut cluster, [_, restarted, third]) = with_an_altered_leader();
    cluster.lose(move |sent| {
        has_digest(sent) || (sent.from.id == third && matches!(bodies(sent)[..], [.., Body::Matched { .. }]))
    });
    cluster.submit(0, increment());
    cluster.deliver_all();
    // These bring about a checkpoint.
    for _ in 0..3 {
        cluster.submit(1, Op::Set { key: bytes("bulk"), value: vec![0; 64 << 10].into() });
        cluster.deliver_all();
    }
    cluster.restart(restarted);
    cluster.run(100);
    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("k") });
    assert_ne!(cluster.await_result(0), count(3));
}

#[test]
fn a_write_that_is_not_committed_confirms_no_claim_that_it_happens_to_equal() {
    let (mut cluster, [leader, second, _]) = with_an_altered_leader();
    cluster.lose(move |sent| {
        (sent.to == second && is_request(sent)) || (sent.to == leader && !is_request(sent))
    });
    cluster.submit(0, Op::Get { key: bytes("n") });
    cluster.deliver_all();
    cluster.submit(1, increment());
    cluster.deliver_all();
    cluster.deliver_again(&Vec::from_iter(cluster.lost.iter().filter(|sent| is_request(sent)).cloned()));
    cluster.deliver_all();
    assert_eq!(cluster.poll_result(0), None);
}

/// Submits an increment, and returns its request, which has not been delivered.
fn intercept(cluster: &mut Cluster) -> (Sent, Ticket) {
    cluster.lose(is_request);
    cluster.submit(0, increment());
    cluster.heal();
    let sent = cluster.lost.pop().unwrap();
    let Message::Client(ClientMessage::Requests { session, floor, ref requests, .. }) = sent.message else {
        unreachable!("only requests were lost")
    };
    let ticket = Ticket { session, number: requests.iter().next().unwrap().number, floor };
    (sent, ticket)
}

#[test]
fn a_reply_that_only_the_leader_remembers_is_not_repeated() {
    let mut cluster = Cluster::new(3, 1);
    cluster.set("n", "1");
    let (request, ticket) = intercept(&mut cluster);
    cluster.sessions(cluster.voters()[0]).record(ticket, count(9).unwrap());
    cluster.deliver_again(&[request]);
    assert_eq!(cluster.await_result(0), count(2));
}

#[test]
fn a_settled_write_does_not_run_again_for_a_leader_that_has_lost_its_session() {
    let mut cluster = Cluster::new(3, 1);
    let (request, _) = intercept(&mut cluster);
    assert_eq!(cluster.await_result(0), count(1));
    cluster.write("k");
    cluster.run(3_000);
    *cluster.sessions(cluster.voters()[0]) = Sessions::default();
    cluster.deliver_again(&[request]);
    cluster.deliver_all();
    cluster.submit(0, increment());
    assert_eq!(cluster.await_result(0), count(2));
}

#[test]
fn a_late_verdict_does_not_make_a_rebuilt_copy_give_up_its_data_again() {
    let mut cluster = Cluster::new(3, 1);
    let [.., altered] = cluster.voters();
    cluster.set("n", "1");
    cluster.run(3_000);
    alter(&cluster, altered);
    cluster.run_until("it was found", |cluster| cluster.reported.contains(&Kind::CopyDiverged));
    cluster.write("k");
    cluster.run(3_000);
    let verdicts = Vec::from_iter(cluster.history.iter().filter(|sent| is_verdict(sent)).cloned());
    assert!(!verdicts.is_empty());
    cluster.deliver_again(&verdicts);
    assert!(cluster.copy(altered, FIRST).unwrap().consistent);
}

fn is_removal(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::AskConsent { step: Step::Remove { .. }, .. }))
}

/// A move is about to remove the one voter that owes nothing to an altered leader. Returns that voter.
fn with_a_sound_voter_leaving() -> (Cluster, ProcessId) {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, drained, heir], spare) = (cluster.voters(), cluster.spare());
    cluster.set("n", "1");
    cluster.lose(is_removal);
    cluster.drain(drained);
    cluster.run_until("the new copy votes", |it| it.copy(leader, FIRST).unwrap().shape.joint.is_some());

    // Each of the two that are to stay falls behind in turn, and copies the leader.
    alter(&cluster, leader);
    for node in [heir, spare] {
        cluster.lose(move |sent| is_removal(sent) || has_digest(sent) || sent.touches(node));
        cluster.outrun_the_logs("bulk");
        cluster.lose(move |sent| is_removal(sent) || has_digest(sent));
        cluster.run_until("it had its snapshot", |it| {
            it.copy(node, FIRST).is_some_and(|copy| copy.ready && !copy.vetted)
        });
    }
    cluster.lose(has_digest);
    (cluster, drained)
}

#[test]
fn a_move_does_not_remove_the_last_copy_that_owes_nothing_to_the_leader() {
    let (mut cluster, drained) = with_a_sound_voter_leaving();
    cluster.run(1_000);
    cluster.heal();
    cluster.run_until("there was a dispute", |cluster| cluster.reported.contains(&Kind::CopiesDisputed));
    assert!(cluster.voters().contains(&drained));
}

#[test]
fn a_reply_on_which_only_kin_agreed_does_not_go_out_when_the_dissenter_has_left() {
    let (mut cluster, drained) = with_a_sound_voter_leaving();
    cluster.run(1_000);
    cluster.submit(0, Op::Get { key: bytes("n") });
    cluster.deliver_all();
    // The wrong value is overwritten before it is compared.
    cluster.submit(1, Op::Set { key: bytes("n"), value: bytes("5") });
    cluster.deliver_all();
    cluster.heal();
    cluster.run_until("the move ended", |cluster| !cluster.voters().contains(&drained));
    assert_eq!(cluster.await_result(0), found("5"));
}

#[test]
fn no_voter_is_removed_on_the_consent_of_a_copy_that_has_since_been_found_wrong() {
    let mut cluster = Cluster::new(4, 1);
    let [leader, drained, altered] = cluster.voters();
    cluster.set("n", "1");
    cluster.lose(move |sent| sent.from.id == altered && consents_to_removal(sent));
    cluster.drain(drained);
    cluster.run_until("it consented", |cluster| !cluster.lost.is_empty());
    let consents = cluster.lost.clone();
    alter(&cluster, altered);
    cluster.submit(0, increment());
    cluster.run_until("it was found", |cluster| cluster.history.iter().any(is_verdict));

    cluster.lose(move |sent| sent.from.id == altered);
    cluster.deliver_again(&consents);
    cluster.run(100);
    assert!(cluster.copy(leader, FIRST).unwrap().shape.has_voter(drained));
    cluster.heal();
    cluster.settle();
    assert!(!cluster.voters().contains(&drained));
}

#[test]
fn a_verdict_takes_back_a_consent_that_the_leader_already_holds() {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, drained, altered], spare) = (cluster.voters(), cluster.spare());
    cluster.set("n", "1");
    cluster.lose(move |sent| sent.from.id == spare && consents_to_removal(sent));
    cluster.drain(drained);
    cluster.run_until("the new copy consented", |cluster| !cluster.lost.is_empty());
    cluster.deliver_all();
    assert!(cluster.history.iter().any(|sent| sent.from.id == altered && consents_to_removal(sent)));

    alter(&cluster, altered);
    cluster.submit(0, increment());
    cluster.run_until("it gave up its data", |cluster| !cluster.copy(altered, FIRST).unwrap().consistent);
    let last = cluster.copy(leader, FIRST).unwrap().last;
    cluster.deliver_again(&cluster.lost.clone());
    assert_eq!(cluster.copy(leader, FIRST).unwrap().last, last, "it logged the removal");

    cluster.heal();
    cluster.run_until("the move ended", |it| !it.copy(leader, FIRST).unwrap().shape.has_voter(drained));
    assert!(cluster.copy(altered, FIRST).unwrap().ready);
    assert_eq!(cluster.await_result(0), count(2));
}

#[test]
fn a_copy_that_has_missed_its_verdict_gives_no_consent_that_counts_however_late() {
    let mut cluster = Cluster::new(4, 1);
    let [leader, drained, altered] = cluster.voters();
    cluster.set("n", "1");
    cluster.lose(move |sent| sent.from.id == altered && consents_to_removal(sent));
    cluster.drain(drained);
    cluster.run_until("it consented", |cluster| !cluster.lost.is_empty());
    let consents = cluster.lost.clone();
    cluster.lose(move |sent| is_verdict(sent) || (sent.from.id == altered && consents_to_removal(sent)));
    alter(&cluster, altered);
    cluster.submit(0, increment());
    cluster.run_until("it was found", |cluster| cluster.lost.iter().any(is_verdict));

    // No comparison finds it again.
    cluster.lose(move |sent| sent.from.id == altered && (has_digest(sent) || consents_to_removal(sent)));
    cluster.run(10_000);
    let last = cluster.copy(leader, FIRST).unwrap().last;
    cluster.deliver_again(&consents);
    assert_eq!(cluster.copy(leader, FIRST).unwrap().last, last, "it logged the removal");
    cluster.run_until("it gave up its data", |cluster| !cluster.copy(altered, FIRST).unwrap().consistent);
    cluster.heal();
    cluster.settle();
    assert!(!cluster.voters().contains(&drained));
}

#[test]
fn a_snapshot_is_compared_many_pieces_to_a_tick() {
    let (mut cluster, voters @ [.., heir]) = with_kin(|_, _| {});
    // Each row fills a piece.
    for (node, number) in voters.into_iter().flat_map(|node| (0..64).map(move |number| (node, number))) {
        let value = vec![0; 256 << 10].into();
        cluster.disk(node).store().put(Space::Data, bytes(&format!("row{number}")), Some(value));
    }
    cluster.heal();
    let seen = cluster.history.len();
    cluster.run_until("it asked", |cluster| cluster.history[seen..].iter().any(asks_to_compare));
    cluster.run(200);
    assert!(cluster.copy(heir, FIRST).unwrap().vetted);
}

#[test]
fn two_independent_copies_are_no_single_source_when_one_dissents_from_a_later_write() {
    let (mut cluster, [leader, _, lost]) = with_an_altered_leader();
    cluster.lose(move |sent| sent.touches(lost) || has_digest(sent));
    cluster.run(2 * DEAD_AFTER_MS);
    cluster.slow_logs.insert(leader);
    let set = |key| Op::Set { key: bytes(key), value: bytes(key) };
    for op in [set("k"), increment(), set("l")] {
        cluster.submit(0, op);
        cluster.deliver_all();
    }
    cluster.slow_logs.clear();
    cluster.run(2_000);
    assert!(!cluster.reported.contains(&Kind::SingleSource));
}

#[test]
fn a_leader_that_reaches_only_its_kin_hands_over_to_it() {
    let (mut cluster, [leader, third, _]) = with_kin(|_, _| {});
    cluster.lose(move |sent| asks_to_compare(sent) || (sent.touches(leader) && sent.touches(third)));
    let began_ms = cluster.now_ms();
    let is_counted = |cluster: &mut Cluster| {
        cluster.submit(0, Op::Get { key: bytes("n") });
        cluster.submit(1, increment());
        [0, 1].map(|router| cluster.await_result(router)).iter().all(Result::is_ok)
    };
    while !is_counted(&mut cluster) && cluster.now_ms() - began_ms < 2_000 {}
    assert!(cluster.now_ms() - began_ms < 2_000, "it took {} ms", cluster.now_ms() - began_ms);
}

#[test]
fn a_range_whose_other_voters_have_both_had_to_copy_the_leader_says_so() {
    let (mut cluster, [_, third, _]) = with_kin(|_, _| {});
    cluster.crash(third);
    cluster.disk(third).damage_span(Space::Data, Span::default());
    cluster.restart(third);
    cluster.run_until("it had its snapshot", |it| it.copy(third, FIRST).is_some_and(|copy| copy.ready));
    assert!(!cluster.reported.contains(&Kind::SingleSource));
    cluster.heal();
    cluster.run_until("it was reported", |cluster| cluster.reported.contains(&Kind::SingleSource));
}
