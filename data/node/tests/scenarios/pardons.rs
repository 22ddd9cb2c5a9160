//! Operators' decisions release a copy from no more than they signed for.

use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, vouch};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, bytes};
use crate::keys::replace_key;
use crate::moves::has_entries;
use crate::parting::{deny_a_write, forge, lose_a_disk_beside_a_liar};

/// Only the second voter has the write to `a`, and it is down. The third has noted it, and the first denies it.
/// Operators have drafted their decision before that.
fn waiting_after<T>(draft: impl FnOnce(&Cluster) -> T) -> (Cluster, T) {
    let mut cluster = Cluster::new(3, 1);
    let [liar, holder, third] = cluster.voters();
    cluster.write("b");
    let drafted = draft(&cluster);
    cluster.lose(move |sent| sent.to == third && has_entries(sent));
    deny_a_write(&mut cluster, liar, |cluster| {
        cluster.stop(holder);
        cluster.heal();
    });
    (cluster, drafted)
}

#[track_caller]
fn assert_still_waits(cluster: &mut Cluster) {
    cluster.run(5_000);
    let read = cluster.ask(0, Command::One(Op::Get { key: bytes("a") }));
    assert_ne!(read, Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

#[test]
fn a_new_key_for_any_node_gives_up_no_write() {
    for place in 0..3 {
        let (mut cluster, ()) = waiting_after(|_| ());
        let node = cluster.voters()[place];
        replace_key(&mut cluster, node);
        assert_still_waits(&mut cluster);
    }
}

#[test]
fn a_vouch_gives_up_no_write_that_went_missing_after_it_was_drafted() {
    let drafts: [fn(&Cluster, ProcessId) -> u64; 2] =
        [Cluster::start_id, |it, node| vouch::ticket(it.start_id(node), it.now_ms())];
    for (draft, place) in drafts.into_iter().flat_map(|draft| [0, 2].map(|place| (draft, place))) {
        let (mut cluster, vouched) = waiting_after(|it| draft(it, it.voters()[place]));
        let node = cluster.voters()[place];
        cluster.amend(|charter| _ = charter.vouched_starts.insert(node, vouched));
        assert_still_waits(&mut cluster);

        cluster.sign_for_missing_writes();
        cluster.run(5_000);
        cluster.assert_holds("b");
    }
}

#[test]
fn a_range_goes_on_without_what_only_a_revoked_node_has_claimed() {
    let (mut cluster, ()) = waiting_after(|_| ());
    let at = usize::from(cluster.voters()[1].0);
    cluster.amend(|charter| {
        let member = &mut charter.members[at];
        member.former_keys.push(member.key);
        member.key = member.key.voided();
    });
    cluster.run(5_000);
    cluster.assert_holds("b");
}

#[test]
fn a_vouch_for_one_copy_ends_a_claim_that_an_emptied_one_only_repeats_to_it() {
    for is_emptied in [true, false] {
        let mut cluster = lose_a_disk_beside_a_liar(is_emptied);
        let [.., third] = cluster.voters();
        let (ticket, _) = cluster.node(third).unwrap().owing().unwrap();
        cluster.amend(|charter| _ = charter.vouched_starts.insert(third, ticket));
        cluster.run(10_000);
        assert_eq!(cluster.node(third).unwrap().owing(), None);
        cluster.assert_holds("b");
    }
}

fn raise_term(cluster: &mut Cluster, [from, to]: [ProcessId; 2], by: u64) {
    let term = cluster.copy(to, FIRST).unwrap().term + by;
    forge(cluster, [from, to], FIRST, term, RaftMessage::StaleTerm);
}

#[test]
fn a_laggard_of_a_range_that_serves_is_offered_no_pardon_however_many_terms_pass() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, follower, laggard] = cluster.voters();
    cluster.lose(move |sent| sent.touches(laggard));
    cluster.outrun_the_logs("a");
    cluster.lose(|sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_))));
    cluster.run(3_000);
    raise_term(&mut cluster, [follower, leader], 100);
    for _ in 0..15 {
        cluster.run(1_000);
        assert_eq!(cluster.node(laggard).unwrap().owing(), None);
    }
    cluster.write("b");
}

#[test]
fn a_copy_that_lacks_a_write_while_terms_come_to_nothing_is_offered_one() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, follower, third] = cluster.voters();
    cluster.lose(move |sent| sent.to == third && has_entries(sent));
    cluster.write("a");
    cluster.lose(|sent| matches!(sent.message, Message::Replica(_)));
    cluster.run(10_000);
    assert_eq!(cluster.node(third).unwrap().owing(), None);
    [leader, follower].into_iter().for_each(|node| raise_term(&mut cluster, [node, third], 8));
    cluster.run(10_000);
    assert!(cluster.node(third).unwrap().owing().is_some());
}

/// If the holder then lost its disk, it would take that for operators' word that the write is given up.
#[test]
fn revoking_one_node_waives_nothing_that_another_has_claimed() {
    let (mut cluster, ()) = waiting_after(|_| ());
    let [liar, holder, third] = cluster.voters();
    cluster.amend(|charter| {
        let member = &mut charter.members[usize::from(liar.0)];
        member.former_keys.push(member.key);
        member.key = member.key.voided();
    });
    cluster.crash(liar);
    cluster.run(1_000);
    cluster.history.clear();
    cluster.start(holder);
    cluster.run(5_000);
    cluster.assert_holds("a");
    let said = cluster.history.iter().filter(|sent| (sent.from.id, sent.to) == (third, holder));
    let waivers = Vec::from_iter(said.flat_map(bodies).filter_map(|body| match body {
        Body::Raft(RaftMessage::Answer(answer)) => Some(answer.waived),
        _ => None,
    }));
    assert!(!waivers.is_empty() && waivers.iter().all(Option::is_none), "{waivers:?}");
}
