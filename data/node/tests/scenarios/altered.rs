//! A leader whose data is wrong, and the ways in which a second copy could come to say the same.

use countersign_router::Failure;
use countersign_types::command::{Op, Reply, Value, Write};
use countersign_types::disk::{Rows, Space, Store};
use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::sessions::{Sessions, Ticket};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::image::{ImageNote, Offer};
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId};

use crate::cluster::{Cluster, FIRST, Sent, bytes};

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

pub fn bodies(sent: &Sent) -> Vec<Body> {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return Vec::new() };
    notes.iter().map(|note| note.body).collect()
}

fn is_request(sent: &Sent) -> bool {
    matches!(sent.message, Message::Client(ClientMessage::Requests { .. } | ClientMessage::Writes { .. }))
}

/// Whether it gives the leader a manifest, without which that compares no copies.
pub fn has_manifest(sent: &Sent, leader: ProcessId) -> bool {
    let is_manifest =
        |body: &Body| matches!(body, Body::Image(ImageNote::Offer { offer: Offer::Manifest(_), .. }));
    sent.to == leader && bodies(sent).iter().any(is_manifest)
}

fn is_verdict(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::Diverged { .. }))
}

fn consents_to_removal(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| matches!(body, Body::Consent { step: Step::Remove { .. }, .. }))
}

#[test]
fn a_copy_that_has_restarted_does_not_vouch_for_what_it_dissented_from() {
    let (mut cluster, [leader, restarted, third]) = with_an_altered_leader();
    cluster.lose(move |sent| {
        has_manifest(sent, leader)
            || (sent.from.id == third && matches!(bodies(sent)[..], [.., Body::Matched { .. }]))
    });
    cluster.submit(0, increment());
    cluster.deliver_all();
    let dissent = cluster.copy(restarted, FIRST).unwrap().last.index;
    // These bring about a checkpoint.
    for _ in 0..3 {
        cluster.submit(1, Op::Set { key: bytes("bulk"), value: vec![0; 64 << 10].into() });
        cluster.run(20);
    }
    cluster.restart(restarted);
    cluster.history.clear();
    cluster.run(100);
    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("k") });
    assert_ne!(cluster.await_result(0), count(3));

    let notes = cluster.history.iter().filter(|sent| sent.from.id == restarted).flat_map(bodies);
    let matched =
        Vec::from_iter(notes.filter_map(|it| if let Body::Matched(it) = it { Some(it) } else { None }));
    assert!(!matched.is_empty() && matched.iter().all(|it| it.after >= dissent), "{dissent}: {matched:?}");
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
    cluster.wake(0);
    cluster.submit(0, increment());
    cluster.heal();
    let sent = cluster.lost.pop().unwrap();
    let Message::Client(ClientMessage::Writes { ref writes, .. }) = sent.message else {
        unreachable!("only requests were lost")
    };
    let ticket = writes.iter().next().unwrap().write.open().unwrap().ticket();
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
fn a_repeat_on_which_copies_differ_is_reported_with_its_key() {
    let mut cluster = Cluster::new(3, 1);
    cluster.set("n", "1");
    let (request, ticket) = intercept(&mut cluster);
    cluster.sessions(cluster.voters()[0]).record(ticket, count(9).unwrap());
    cluster.deliver_again(&[request]);
    cluster.run(1_000);
    let details = cluster.details.iter().filter(|(kind, _)| *kind == Kind::AnswersDiffer);
    let details = Vec::from_iter(details.map(|(_, detail)| detail));
    assert_eq!(details, ["its copies answer differently for the key \"n\""]);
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
    let imaged_at = cluster.copy(altered, FIRST).unwrap().imaged_at;
    cluster.history.clear();
    cluster.deliver_again(&verdicts);
    assert!(cluster.copy(altered, FIRST).unwrap().consistent);
    cluster.run(3_000);
    let mut notes = cluster.history.iter().filter(|sent| sent.from.id == altered).flat_map(bodies);
    assert!(
        !notes.any(|it| matches!(it, Body::Image(ImageNote::Hold(_)))),
        "it had the voters compared again"
    );
    assert!(cluster.copy(altered, FIRST).is_some_and(|it| it.consistent && it.imaged_at == imaged_at));
}

#[test]
fn a_move_leaves_sound_copies_although_those_that_stay_take_images_beside_an_altered_leader() {
    let is_removal = |sent: &Sent| {
        bodies(sent).iter().any(|body| matches!(body, Body::AskConsent { step: Step::Remove { .. }, .. }))
    };
    let mut cluster = Cluster::new(4, 1);
    let ([leader, drained, third], spare) = (cluster.voters(), cluster.spare());
    cluster.set("n", "1");
    cluster.lose(is_removal);
    cluster.drain(drained);
    cluster.run_until("the new copy votes", |it| it.copy(leader, FIRST).unwrap().shape.joint.is_some());

    // Each of the two that are to stay falls behind in turn, and needs an image.
    alter(&cluster, leader);
    for node in [third, spare] {
        let before = cluster.copy(node, FIRST).unwrap().imaged_at;
        cluster.lose(move |sent| is_removal(sent) || has_manifest(sent, leader) || sent.touches(node));
        cluster.outrun_the_logs("bulk");
        cluster.lose(move |sent| is_removal(sent) || has_manifest(sent, leader));
        cluster.run_until("it had its image", |it| {
            it.copy(node, FIRST).is_some_and(|copy| copy.ready && copy.imaged_at > before)
        });
        // Its source keeps entries for a while, which would spare the next one an image.
        cluster.run(10_000);
    }
    cluster.lose(move |sent| has_manifest(sent, leader));
    cluster.run(1_000);
    cluster.heal();
    cluster.run_until("the move ended", |cluster| !cluster.voters().contains(&drained));
    for node in [third, spare] {
        assert_eq!(cluster.disk(node).contents(Space::Data)[&b"n"[..]], "1");
    }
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
    // A step would commit only once the others have gone on without the altered copy.
    cluster.run(1_000);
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
    cluster.lose(move |sent| {
        sent.from.id == altered && (has_manifest(sent, leader) || consents_to_removal(sent))
    });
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
fn two_outvoted_voters_of_five_do_not_trade_the_lead() {
    for delay_ms in (0..600).step_by(60) {
        let mut cluster = Cluster::new(5, 1);
        cluster.amend(|charter| charter.limits.copies = 5);
        cluster.run_until("the range had five voters", |it| it.map().voters(FIRST).len() == 5);
        cluster.settle();
        cluster.run(10_000);
        let voters = Vec::from_iter(cluster.map().shape(FIRST).unwrap().succession());
        let [leader, successor, _, behind @ ..] = <[_; 5]>::try_from(voters).unwrap();
        cluster.write("k");
        cluster.lose(move |sent| behind.iter().any(|&node| sent.touches(node)));
        cluster.outrun_the_logs("a");
        cluster.run(delay_ms);
        cluster.disk(successor).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
        cluster.submit(1, Op::Get { key: bytes("k") });
        cluster.lose(move |sent| has_manifest(sent, leader));
        cluster.run(20_000);
        cluster.heal();
        cluster.run(30_000);

        let term = cluster.copy(leader, FIRST).unwrap().term;
        cluster.run(10_000);
        assert_eq!(cluster.copy(leader, FIRST).unwrap().term, term, "after a delay of {delay_ms} ms");
        cluster.assert_holds("k");
    }
}

#[test]
fn a_copy_that_was_found_wrong_is_still_doubted_after_a_merge() {
    let mut cluster = Cluster::new(3, 1);
    let upper = cluster.split("m");
    cluster.settle();
    cluster.set("n", "1");
    cluster.run(1_000);
    let follows = |&node: &ProcessId| cluster.node(node).unwrap().copies().all(|it| !it.leads);
    let altered = cluster.voters().into_iter().find(follows).unwrap();
    alter(&cluster, altered);
    cluster.lose(move |sent| has_manifest(sent, altered));
    cluster.submit(0, increment());
    cluster.run_until("it was accused", |it| it.copy(altered, upper).unwrap().is_accused);
    cluster.lose(|sent| has_manifest(sent, sent.to));
    // The leader that accused it would take no consent of it.
    cluster.restart(
        cluster.voters().into_iter().find(|&node| cluster.copy(node, upper).unwrap().leads).unwrap(),
    );
    cluster.order_merge();
    cluster.run_until("it merged", |it| it.copy(altered, FIRST).unwrap().shape.span.contains(b"n"));
    assert!(cluster.copy(altered, FIRST).unwrap().is_accused);
}

#[test]
fn a_row_that_is_wrong_only_for_lookups_is_found_and_repaired() {
    for found in [Some(bytes("2")), None] {
        let mut cluster = Cluster::new(3, 1);
        let [leader, ..] = cluster.voters();
        cluster.set("n", "1");
        crate::transactions::checkpoint(&mut cluster, leader);
        cluster.disk(leader).misread(bytes("n"), found);
        cluster.submit(0, Op::Get { key: bytes("n") });
        assert_eq!(cluster.await_result(0), crate::cluster::found("1"));
        cluster.run_until("it was blamed", |it| it.reported.contains(&Kind::CopyDiverged));
        cluster.run_until("it was repaired", |it| {
            it.disk(leader).store().get(Space::Data, b"n") == Ok(Some(bytes("1")))
        });
    }
}
