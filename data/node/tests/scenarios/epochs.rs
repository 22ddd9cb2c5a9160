//! Epochs that discard blocks whose orders the ranges have carried out.

use countersign_rules::bounds::ADOPTION_MS;
use countersign_rules::{Entry, Map, Unpin};
use countersign_testbed::dated_epoch;
use countersign_types::block::{Head, Succession};
use countersign_types::order::Shape;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{Charter, Message, ProcessId, RangeId, Role, RulesVersion, Standing};

use crate::cluster::{Cluster, DELETE_AFTER_MS, FIRST, Sent};

const KEYS: [&str; 6] = ["a", "c", "e", "g", "m", "z"];

impl Cluster {
    /// The latest block that a running node has.
    pub fn head(&self) -> Head {
        let heads = self.running_nodes().map(|node| self.node(node).unwrap().chain().head());
        heads.max_by_key(|head| head.height).unwrap()
    }

    pub fn running_nodes(&self) -> impl Iterator<Item = ProcessId> {
        self.with_role(Role::Node).into_iter().filter(|&node| self.node(node).is_some())
    }

    /// Discards the blocks after `parent`, but keeps their amendments.
    #[track_caller]
    pub fn begin_epoch(&mut self, parent: Head) {
        let charter = Charter { number: self.map().charter().number + 1, ..(**self.map().charter()).clone() };
        let number = charter.number;
        let epoch = self.keys.endorse(dated_epoch(parent, charter));
        if epoch.value.charter.lapses_ms.is_some() {
            self.decide(&Entry::Epoch(epoch));
        } else {
            // Only an earlier release took such an epoch from operators. Its approvers announce it.
            let lineage = self.node(self.running_nodes().next().unwrap()).unwrap().chain().ledger().lineage();
            let revisions = lineage.revisions_to(lineage.successions().chain([Succession::Epoch(epoch)]));
            let approvers = self.with_role(Role::Approver);
            for (&from, &to) in approvers.iter().flat_map(|from| approvers.iter().map(move |to| (from, to))) {
                let message = ChainMessage::Charters(revisions.clone()).into();
                self.deliver_again(
                    from.ne(&to).then_some(Sent { from: from.into(), to, message }).as_slice(),
                );
            }
        }
        self.run_until("the epoch began", |cluster| cluster.map().charter().number == number);
    }

    /// Whether the running nodes that are members hold just the map's copies, each ready and as the map has it.
    pub fn is_as_mapped(&self) -> bool {
        let map = self.map();
        let is_as_mapped = |node| {
            let copies: Vec<_> = self.node(node).unwrap().copies().collect();
            copies.len() == map.ranges_on(node).len()
                && copies.iter().all(|it| it.ready && map.shape(it.shape.range).as_ref() == Some(it.shape))
        };
        map.orders().len() == 0
            && self.running_nodes().filter(|&it| map.charter().role(it).is_some()).all(is_as_mapped)
    }

    #[track_caller]
    pub fn assert_no_accusation(&self) {
        assert!(!self.reported.iter().any(|kind| kind.is_accusation()), "{:?}", self.reported);
    }

    fn split_and_settle(&mut self, at: &str) -> RangeId {
        let child = self.split(at);
        self.run_until("the split ended", |it| it.map().version(child).is_some() && it.is_as_mapped());
        child
    }

    #[track_caller]
    fn catch_up_and_check(&mut self) {
        self.run_until("the map caught up", Self::is_as_mapped);
        self.run(2 * DELETE_AFTER_MS);
        KEYS.iter().for_each(|key| self.assert_holds(key));
        self.assert_no_accusation();
    }
}

/// Also returns a block from before anything has happened to its one range.
fn filled(nodes: usize) -> (Cluster, Head) {
    with_keys(Cluster::new(nodes, 1))
}

fn with_keys(mut cluster: Cluster) -> (Cluster, Head) {
    KEYS.iter().for_each(|key| cluster.write(key));
    cluster.run_until("a block was made", |it| it.head().height > 0);
    let head = cluster.head();
    (cluster, head)
}

fn shapes(map: &Map) -> Vec<Shape> {
    map.ranges().filter_map(|range| map.shape(range)).collect()
}

fn merge_all(cluster: &mut Cluster) {
    cluster.decide(&Entry::Unpin(
        cluster.keys.decision(cluster.map().charter(), Unpin { ranges: cluster.map().ranges().collect() }),
    ));
}

#[test]
fn the_map_regains_every_discarded_split_and_gives_out_none_of_their_ids() {
    let (mut cluster, parent) = filled(3);
    let children = ["d", "b", "f"].map(|at| cluster.split_and_settle(at));
    let before = shapes(cluster.map());
    cluster.begin_epoch(parent);
    assert!(children.iter().all(|&child| child < cluster.map().next_range_id()));
    cluster.run_until("the map caught up", Cluster::is_as_mapped);
    assert_eq!(shapes(cluster.map()), before);
    cluster.split_and_settle("n");
    cluster.catch_up_and_check();
}

/// Their rules give the ids out again, and adopt only a range's last receipt.
#[test]
fn under_the_third_rules_nodes_keep_a_forgotten_range_whose_id_is_given_out_again() {
    let (mut cluster, parent) = with_keys(Cluster::under(RulesVersion::V3, 3, 2));
    for at in ["f", "d", "b"] {
        cluster.split_and_settle(at);
    }
    cluster.begin_epoch(parent);
    cluster.run_until("the last receipt was adopted", |it| it.map().range_count() == 3);
    // The map takes the last child for all the keys from "b" up, and so would merge the other two away with it.
    cluster.run(20_000);
    KEYS.iter().for_each(|key| cluster.assert_holds(key));

    cluster.amend(|charter| charter.rules = RulesVersion::V4);
    cluster.catch_up_and_check();
}

#[test]
fn an_image_of_a_range_whose_keys_the_map_has_wrong_gets_no_one_accused() {
    let (mut cluster, parent) = with_keys(Cluster::under(RulesVersion::V3, 3, 2));
    for at in ["f", "d", "b"] {
        cluster.split_and_settle(at);
    }
    cluster.begin_epoch(parent);
    cluster.run_until("the last receipt was adopted", |it| it.map().range_count() == 3);
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    let [.., away] = cluster.voters();
    cluster.stop(away);
    cluster.outrun_the_logs("cc");
    cluster.start(away);
    cluster.run(10_000);
    cluster.assert_no_accusation();
    cluster.amend(|charter| charter.rules = RulesVersion::V4);
    cluster.catch_up_and_check();
}

#[test]
fn under_the_third_rules_no_split_takes_the_id_of_a_copy_that_holds_data() {
    let (mut cluster, parent) = with_keys(Cluster::under(RulesVersion::V3, 3, 2));
    let child = cluster.split_and_settle("b");
    cluster.split_and_settle("d");
    cluster.lost_receipts = Some(FIRST);
    cluster.begin_epoch(parent);
    assert_eq!(cluster.map().next_range_id(), child);
    cluster.order_split("n");
    cluster.run(20_000);
    KEYS.iter().for_each(|key| cluster.assert_holds(key));
}

/// No voter can know whether a discarded branch gave its child's id to a range on other nodes.
#[test]
fn a_split_that_was_ordered_before_an_epoch_is_given_up_and_can_be_ordered_again() {
    let (mut cluster, _) = filled(4);
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    let voters = cluster.voters();
    voters.into_iter().for_each(|node| cluster.stop(node));
    cluster.order_split("d");
    cluster.run(2_000);
    assert!(cluster.map().order(FIRST).is_some());
    cluster.begin_epoch(cluster.head());
    voters.into_iter().for_each(|node| cluster.start(node));
    cluster.run_until("the order ended", |it| it.map().order(FIRST).is_none());
    assert_eq!(cluster.map().range_count(), 1, "it split under an id from before the epoch");
    cluster.split_and_settle("d");
    cluster.catch_up_and_check();
}

/// The other two voters know nothing of the namesake, and would consent.
#[test]
fn a_leader_gives_up_a_split_whose_childs_id_another_of_its_copies_has() {
    let (mut cluster, parent) = with_keys(Cluster::under(RulesVersion::V3, 6, 32));
    let (map, first) = (cluster.map(), cluster.voters());
    let shares_only_its_leader =
        |shape: &Shape| shape.succession().map(|node| first.contains(&node)).eq([true, false, false]);
    let other = shapes(map).into_iter().find(shares_only_its_leader).unwrap().range;
    let key = format!("k{:09}x", other.0);
    cluster.write(&key);
    let child = cluster.split_and_settle("b");
    cluster.split_and_settle("d");
    cluster.lost_receipts = Some(FIRST);
    cluster.begin_epoch(parent);
    assert_eq!(cluster.map().next_range_id(), child);
    cluster.order_split(&key);
    cluster.run(20_000);
    cluster.write(&key);
    KEYS.iter().for_each(|key| cluster.assert_holds(key));
}

#[test]
fn the_map_follows_a_range_that_has_left_all_its_nodes() {
    for stays in [Standing::Draining, Standing::Retired] {
        let (mut cluster, parent) = filled(7);
        let first = cluster.voters();
        let set = |standing| {
            move |charter: &mut Charter| {
                first.iter().for_each(|node| charter.members[usize::from(node.0)].standing = standing)
            }
        };
        cluster.amend(set(Standing::Draining));
        cluster.run_until("it moved", |it| {
            it.voters().iter().all(|node| !first.contains(node)) && it.is_as_mapped()
        });
        cluster.amend(set(stays));
        if stays == Standing::Retired {
            first.into_iter().for_each(|node| cluster.crash(node));
        }
        cluster.begin_epoch(parent);
        cluster.catch_up_and_check();
    }
}

#[test]
fn the_map_follows_merges_and_drops_a_range_that_began_and_ended_on_the_discarded_branch() {
    let (mut cluster, parent) = with_keys(Cluster::new(4, 2));
    let child = cluster.split_and_settle("b");
    let away = cluster.map().voters(child)[0].node;
    cluster.run(2_000);
    cluster.crash(away);
    cluster
        .run_until("it was repaired around", |it| it.map().ranges_on(away).is_empty() && it.is_as_mapped());
    merge_all(&mut cluster);
    cluster.run_until("one pair merged", |it| it.map().range_count() < 3);
    cluster.run_until("all merged", |it| it.map().range_count() == 1 && it.is_as_mapped());
    cluster.begin_epoch(parent);
    cluster.start(away);
    assert!(cluster.copy(away, child).is_some());
    cluster.catch_up_and_check();
    assert_eq!(cluster.map().range_count(), 1);
}

#[test]
fn a_move_that_the_epoch_interrupts_is_ended() {
    let (mut cluster, parent) = filled(4);
    let ([leader, _, source], spare) = (cluster.voters(), cluster.spare());
    cluster.slow_checkpoints.insert(spare);
    cluster.drain(source);
    cluster.run_until("the move began", |it| it.copy(leader, FIRST).unwrap().shape.learner.is_some());
    cluster.amend(|charter| charter.members[usize::from(source.0)].standing = Standing::Active);
    cluster.begin_epoch(parent);
    cluster.slow_checkpoints.clear();
    cluster.catch_up_and_check();
}

#[test]
fn a_range_that_is_frozen_at_the_epoch_serves_again() {
    let (mut cluster, parent) = filled(3);
    let upper = cluster.split_and_settle("d");
    cluster.order_merge();
    let is_frozen = |it: &Cluster, node| it.copy(node, upper).is_some_and(|copy| copy.shape.is_frozen);
    cluster.run_until("it froze", |it| it.running_nodes().any(|node| is_frozen(it, node)));
    let nodes = cluster.voters();
    cluster.lose(move |sent| nodes.contains(&sent.from.id) && nodes.contains(&sent.to));
    cluster.begin_epoch(parent);
    cluster.run(1_000);
    cluster.heal();
    cluster.catch_up_and_check();
}

#[test]
fn the_map_follows_a_move_that_ended_with_no_receipt_although_a_voter_is_lost() {
    for source_lags in [false, true] {
        let (mut cluster, parent) = filled(7);
        // No order of the new branch is then for the version that the move began at.
        cluster.split_and_settle("y");
        cluster.run(2_000);
        let [_, lost, source] = cluster.voters();
        cluster.lost_receipts = Some(FIRST);
        if source_lags {
            cluster.lose(move |sent| {
                let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else {
                    return false;
                };
                sent.to == source && notes.iter().any(|note| note.body.appended().is_some())
            });
        }
        cluster.drain(source);
        cluster.run_until("the move ended", |it| it.copy(lost, FIRST).unwrap().shape.version == 4);
        cluster.run(1_000);
        cluster.amend(|charter| charter.members[usize::from(source.0)].standing = Standing::Active);
        cluster.crash(lost);
        cluster.begin_epoch(parent);
        cluster.heal();
        cluster.run_until("it was repaired", |it| !it.voters().contains(&lost));
        cluster.catch_up_and_check();
    }
}

/// Only the leader has logged the first step of a move when the power fails, and an epoch then makes the order void.
/// Returns the voters, of which none runs.
fn strand_a_void_step() -> (Cluster, [ProcessId; 3]) {
    let (mut cluster, _) = filled(4);
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.run(1_000);
    let (parent, voters @ [leader, .., drained]) = (cluster.head(), cluster.voters());
    let before = cluster.copy(leader, FIRST).unwrap().last;
    cluster.drain(drained);
    cluster.run_until("the leader logged a step", |it| it.copy(leader, FIRST).unwrap().last > before);
    assert!(voters[1..].iter().all(|&node| cluster.copy(node, FIRST).unwrap().last == before));
    voters.into_iter().for_each(|node| cluster.lose_power(node));
    cluster.begin_epoch(parent);
    (cluster, voters)
}

/// The followers cannot prove that their disks never held the step, so they cannot do without it.
#[test]
fn a_range_needs_no_operator_after_a_power_cut_at_the_first_step_of_an_order_that_an_epoch_discards() {
    for restarts_again in [false, true] {
        let (mut cluster, [leader, followers @ ..]) = strand_a_void_step();
        followers.into_iter().for_each(|node| cluster.start(node));
        cluster.run(11_000);
        followers.into_iter().filter(|_| restarts_again).for_each(|node| cluster.restart(node));
        cluster.start(leader);
        cluster.write("b");
        cluster.catch_up_and_check();
        assert!(cluster.tickets().is_empty());
    }
}

/// Or a lying leader could save the step up for any later power cut.
#[test]
#[should_panic(expected = "b cannot be written")]
fn known_issue_a_range_with_such_a_step_needs_no_operator_if_it_returns_over_an_hour_after_the_epoch() {
    let (mut cluster, [leader, followers @ ..]) = strand_a_void_step();
    cluster.now.steady_ms += ADOPTION_MS;
    cluster.now.unix_ms += ADOPTION_MS;
    followers.into_iter().for_each(|node| cluster.start(node));
    cluster.run_until("the hour was over", |it| !it.map().is_adopting());
    cluster.run(11_000);
    cluster.start(leader);
    cluster.write("b");
}
