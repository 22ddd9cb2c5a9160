//! Ranges that stop or are disturbed, although a majority of their voters run and hear each other.

use countersign_types::command::Op;
use countersign_types::disk::{Space, Store};
use countersign_types::wire::raft::{Entry, Position, RaftMessage, Slice};
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, Role, Standing};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, bytes, found};
use crate::moves::has_entries;
use crate::parting::{far_claim, forge};

/// A client tries for about 30 s.
#[track_caller]
fn assert_serves(cluster: &mut Cluster) {
    let deadline_ms = cluster.now_ms() + 10 * DEAD_AFTER_MS;
    loop {
        cluster.submit(0, Op::Set { key: bytes("probe"), value: bytes("probe") });
        if cluster.await_result(0).is_ok() {
            return;
        }
        assert!(cluster.now_ms() < deadline_ms, "the range does not serve");
        cluster.run(100);
    }
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_range_serves_when_one_of_two_machines_that_lost_power_returns() {
    let mut cluster = Cluster::new(3, 1);
    let [dark, node, _] = cluster.voters();
    cluster.write("a");
    [dark, node].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.start(node);
    assert_serves(&mut cluster);
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_voter_that_needs_an_image_does_not_wait_for_the_death_of_another() {
    let mut cluster = Cluster::new(3, 1);
    let [_, failed, behind] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    cluster.crash(failed);
    cluster.heal();
    assert_serves(&mut cluster);
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_node_is_let_back_while_two_approvers_and_the_third_voter_are_down() {
    let mut cluster = Cluster::new(3, 1);
    let ([_, down, back], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    cluster.lose(move |sent| sent.touches(back));
    cluster.run(2_000);
    [down, approvers[2], approvers[3]].into_iter().for_each(|id| cluster.crash(id));
    cluster.heal();
    assert_serves(&mut cluster);
}

#[test]
#[should_panic(expected = "the key waits")]
fn known_issue_a_key_that_is_wrong_on_the_leader_is_served_while_both_followers_reads_hang() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, followers @ ..] = cluster.voters();
    ["k", "sound"].into_iter().for_each(|key| cluster.write(key));
    cluster.run(5_000);
    cluster.slow_reads.extend(followers);
    cluster.run(2_000);
    cluster.disk(leader).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    cluster.submit(0, Op::Get { key: bytes("k") });
    let meanwhile = cluster.await_result(0);
    cluster.assert_holds("sound");
    cluster.slow_reads.clear();
    cluster.assert_holds("k");
    assert_eq!(meanwhile, found("k"), "the key waits");
}

/// Two leaders in a row fail before they have sent an entry. The third copy fetches the first one's as it recovers, and
/// then all restart. So two copies may have confirmed an entry that the best log lacks.
fn restart_amid_two_short_terms() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let voters @ [first, followers @ ..] = cluster.voters();
    cluster.write("a");
    cluster.lose(has_entries);
    cluster.submit(1, Op::Set { key: bytes("a"), value: bytes("stranded") });
    cluster.run(60);
    cluster.crash(cluster.with_role(Role::Router)[1]);
    cluster.crash(first);
    let leads = |it: &Cluster, node| it.copy(node, FIRST).unwrap().leads;
    cluster.run_until("another led", |it| followers.iter().any(|&node| leads(it, node)));
    let third = followers.into_iter().find(|&node| !leads(&cluster, node)).unwrap();
    followers.into_iter().for_each(|node| cluster.crash(node));
    cluster.lose(|sent| bodies(sent).iter().any(|it| matches!(it, Body::Raft(RaftMessage::Vote { .. }))));
    [first, third].into_iter().for_each(|node| cluster.start(node));
    cluster.run_until("it recovered", |it| it.copy(third, FIRST).is_some_and(|copy| copy.ready));
    [first, third].into_iter().for_each(|node| cluster.stop(node));
    cluster.heal();
    voters.into_iter().for_each(|node| cluster.start(node));
    cluster
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_range_needs_no_operator_after_restarts_amid_two_short_terms() {
    assert_serves(&mut restart_amid_two_short_terms());
}

#[test]
fn a_range_that_has_restarted_amid_two_short_terms_asks_for_operators_and_goes_on_at_their_word() {
    let mut cluster = restart_amid_two_short_terms();
    cluster.run(10_000);
    cluster.sign_for_missing_writes();
    assert_serves(&mut cluster);
    cluster.assert_holds("a");
}

/// A leader gives one follower a fork. That one restarts, and the liar tells it that it had noted the fork. Operators then
/// empty the liar's disk and run the honest program under its key, and the follower hands that note back for good.
fn empty_a_liar_that_has_forked() -> (Cluster, ProcessId) {
    let mut cluster = Cluster::new(4, 1);
    let [liar, forked, _] = cluster.voters();
    cluster.write("a");
    let after = cluster.copy(forked, FIRST).unwrap().last;
    let entries = vec![Entry::new(Position { index: after.index + 1, ..after }, Default::default())].into();
    let fork = Slice { after, entries, commit: after.index, held: 0, oldest: true };
    forge(&mut cluster, [liar, forked], FIRST, after.term, RaftMessage::Append(fork));
    cluster.deliver_all();
    cluster.crash(forked);
    cluster.outrun_the_logs("b");
    let last = cluster.copy(liar, FIRST).unwrap().last;
    cluster.start(forked);
    // This has the honest program tell that lie.
    forge(&mut cluster, [forked, liar], FIRST, last.term, far_claim(after));
    cluster.run(200);
    assert_eq!(cluster.copy(forked, FIRST).unwrap().imaged_at, 0, "an image has already ended the fork");
    cluster.crash(liar);
    cluster.disk(liar).wipe();
    cluster.start(liar);
    cluster.run(20_000);
    cluster.sign_for_missing_writes();
    (cluster, liar)
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_range_goes_on_at_operators_word_once_its_liar_is_emptied() {
    assert_serves(&mut empty_a_liar_that_has_forked().0);
}

#[test]
fn a_range_goes_on_once_its_emptied_liar_is_revoked() {
    let (mut cluster, liar) = empty_a_liar_that_has_forked();
    cluster.crash(liar);
    let [_, forked, _] = cluster.voters();
    cluster.run_until("it died", |it| it.map().is_dead(liar));
    cluster.amend(|charter| {
        charter.vouched_starts.clear();
        charter.members[usize::from(liar.0)].standing = Standing::Retired
    });
    cluster.sign_for_single_sources(&[forked]);
    assert_serves(&mut cluster);
    cluster.assert_holds("a");
}

/// The restarted node confirms nothing until approvers miss the newcomer too. It works the read out before then, on two other
/// voters' word, and drops its confirmation. So its leader must hand the read back.
#[test]
fn a_long_read_waits_no_longer_than_its_range_when_a_voter_restarts_beside_a_failed_newcomer() {
    let value = "v".repeat(300 << 10);
    let answered_ms = |sent_ms| {
        let mut cluster = Cluster::new(4, 1);
        let ([_, restarted, leaving], newcomer) = (cluster.voters(), cluster.spare());
        cluster.set("k", &value);
        cluster.drain(leaving);
        cluster.run_until("it had joined", |it| it.copy(restarted, FIRST).unwrap().shape.joint.is_some());
        cluster.crash(newcomer);
        cluster.write("a");
        cluster.restart(restarted);
        let since = cluster.now_ms();
        cluster.run(sent_ms);
        cluster.submit(0, Op::Get { key: bytes("k") });
        assert!(cluster.await_result(0) == found(&value));
        cluster.now_ms() - since
    };
    let times = [200, 400, 600, 800, 1_000, 1_200, 1_400, 1_600, 1_800].map(answered_ms);
    assert!(times.is_sorted_by(|earlier, later| *earlier <= later + 300), "a read is late: {times:?}");
}

/// Each new copy has a rate of repair of its own, so two together would take no longer than one.
#[test]
#[should_panic(expected = "one waits for the other")]
fn known_issue_a_range_that_lacks_two_copies_makes_them_together() {
    let mut cluster = Cluster::new(5, 1);
    cluster.outrun_the_logs("a");
    cluster.lose(|sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_))));
    cluster.amend(|charter| charter.limits.copies = 5);
    let copies = |it: &Cluster| it.with_role(Role::Node).iter().filter_map(|&id| it.copy(id, FIRST)).count();
    cluster.run_until("one had begun", |it| copies(it) > 3);
    cluster.run(1_000);
    let begun = copies(&cluster);
    cluster.heal();
    cluster.run_until("both had joined", |it| it.map().voters(FIRST).len() == 5);
    assert_eq!(begun, 5, "one waits for the other");
}

#[test]
#[should_panic(expected = "the voter got its image")]
fn known_issue_a_voter_gets_its_image_though_its_link_to_another_is_cut() {
    let mut cluster = Cluster::new(3, 1);
    let [_, follower, behind] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    cluster.lose(move |sent| sent.touches(behind) && sent.touches(follower));
    let index = cluster.copy(follower, FIRST).unwrap().applied.index;
    cluster.run_until("the voter got its image", |it| it.copy(behind, FIRST).unwrap().applied.index >= index);
}

#[test]
#[should_panic(expected = "it never happened that the move ended")]
fn known_issue_a_move_ends_though_its_new_copy_is_cut_from_a_voter_that_stays() {
    move_beside_a_cut_link(0, 1);
}

#[test]
fn that_move_ends_if_neither_voter_leads() {
    move_beside_a_cut_link(2, 1);
}

/// The voters are given by their places in the order of succession.
fn move_beside_a_cut_link(leaving: usize, staying: usize) {
    let mut cluster = Cluster::new(4, 1);
    let ([leaving, staying], newcomer) = ([leaving, staying].map(|at| cluster.voters()[at]), cluster.spare());
    cluster.write("a");
    cluster.lose(move |sent| sent.touches(staying) && sent.touches(newcomer));
    cluster.drain(leaving);
    cluster.run_until("the move ended", |it| !it.voters().contains(&leaving));
}

/// As it leaves, the liar hands a voter a note of entries that never were. That voter then consents to no step.
#[test]
#[should_panic(expected = "a voter waits for operators")]
fn known_issue_a_liar_holds_up_no_voter_of_a_range_that_it_has_left() {
    for place in 0..2 {
        let mut cluster = Cluster::new(4, 1);
        let (voter, liar) = (cluster.voters()[place], cluster.voters()[2]);
        cluster.write("a");
        cluster.drain(liar);
        cluster.run_until("the liar had left", |it| it.copy(voter, FIRST).unwrap().shape.version >= 3);
        let last = cluster.copy(voter, FIRST).unwrap().last;
        let RaftMessage::Ask(mut ask) = far_claim(last) else { unreachable!() };
        ask.claim.entrusted = Some(std::mem::take(&mut ask.claim.passed));
        forge(&mut cluster, [liar, voter], FIRST, last.term, RaftMessage::Ask(ask));
        cluster.crash(liar);
        cluster.run(30_000);
        assert_serves(&mut cluster);
        assert_eq!(cluster.node(voter).unwrap().owing(), None, "a voter waits for operators");
    }
}
