//! The command log: there is one, approvers really signed it, and its orders and deaths are lawful.

use std::collections::{BTreeMap, BTreeSet};

use countersign_rules::Map;
use countersign_types::block::{Head, Phase};
use countersign_types::order::Order;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Genesis, Hash, Height, Message, ProcessId, RangeId, Role, Version};

use crate::Verdict;
use crate::world::World;

pub struct Log {
    /// The newest map that any process has held.
    pub map: Map,
    /// Every order that any process's map has shown.
    pub orders: BTreeMap<(RangeId, Version), Order>,
    hashes: BTreeMap<Height, Hash>,
    /// The approvers whose programs precommitted each block.
    precommits: BTreeMap<Hash, BTreeSet<ProcessId>>,
    /// Each process's head when it was last checked.
    heads: Vec<Head>,
}

impl Log {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            map: Map::genesis(genesis).expect("the scenario's genesis is valid"),
            orders: BTreeMap::new(),
            hashes: BTreeMap::from([(0, genesis.cluster())]),
            precommits: BTreeMap::new(),
            heads: vec![Head::default(); genesis.charter.members.len()],
        }
    }

    pub fn note_votes(&mut self, message: &Message) {
        let Message::Control(ControlMessage::Votes(votes)) = message else { return };
        for vote in votes.iter().filter(|vote| vote.value.phase == Phase::Precommit) {
            if let Some(block) = vote.value.block {
                self.precommits.entry(block).or_default().insert(vote.signer);
            }
        }
    }
}

impl World<'_> {
    pub fn check_log(&mut self, id: ProcessId) -> Verdict {
        let Some(program) = &self.processes[usize::from(id.0)].program else { return Ok(()) };
        let (chain, log, name) = (program.chain(), &mut self.log, self.scenario.name(id));
        let (head, map) = (chain.head(), chain.map());
        if std::mem::replace(&mut log.heads[usize::from(id.0)], head) == head {
            return Ok(());
        }
        if let Some(&hash) = log.hashes.get(&head.height) {
            ensure!(hash == head.hash, "the log forked: {name} holds another block {}", head.height);
            return Ok(());
        }
        log.hashes.insert(head.height, head.hash);
        let signers = log.precommits.get(&head.hash).into_iter().flatten();
        let honest = signers.filter(|&&signer| !self.scenario.lies(signer)).count();
        ensure!(honest >= 2, "R4: {name} took block {}, which {honest} honest approvers signed", head.height);
        for order in map.orders() {
            let known = log.orders.entry((order.range, order.version)).or_insert_with(|| order.clone());
            ensure!(known == order, "R2: two orders for one version: {known:?} and {order:?}");
            ensure!(
                map.version(order.range) == Some(order.version),
                "R4: an order for another version: {order:?}"
            );
            let shrinks = order.task.leaving().len().saturating_sub(order.task.arriving().len());
            ensure!(
                map.voters(order.range).len() >= 3 + shrinks,
                "R1: an order leaves two voters: {order:?}"
            );
        }
        let mut dead = map.charter().with_role(Role::Node).filter(|&node| map.is_dead(node));
        ensure!(
            self.harm.deaths_possible || dead.next().is_none(),
            "R9: a node that was never long silent is dead"
        );
        if head.height > log.map.height() {
            let deaths = dead.filter(|&node| !log.map.is_dead(node)).count();
            self.tally.add("deaths", deaths as u64);
            self.tally.add("blocks", head.height - log.map.height());
            if let Some(was) = log.map.dial() {
                let passed = map.dial().map_or(1_000, |dial| dial.per_mille);
                let is_held = [&log.map, map].iter().all(|it| it.charter().seventh.cells.is_held);
                ensure!(!is_held || passed <= was.per_mille, "R8: the dial turns although it is held");
                self.tally.add("steps of the dial", u64::from(passed > was.per_mille));
                self.tally.add("deaths while the dial turns", deaths as u64);
                self.tally
                    .add("splits while the dial turns", u64::from(map.range_count() > log.map.range_count()));
                self.tally.add("merges while the dial turns", map.merges_done() - log.map.merges_done());
            }
            log.map = map.clone();
            let orders: Vec<_> = map.orders().cloned().collect();
            self.trace(format_args!("* block {}: {deaths} deaths, orders {orders:?}", head.height));
        }
        Ok(())
    }
}
