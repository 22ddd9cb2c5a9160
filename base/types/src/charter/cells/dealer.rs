//! Deals nodes to cells. A node that changes its cell gives up all its copies, so one does so only when it must.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Cell;
use super::stock::{Lack, Node, Stock};
use crate::{Charter, ProcessId};

/// Weights stay as they are until one is this far from its cell's part of the nodes, since new ones move ranges.
const TOLERANCE_PERCENT: u128 = 3;

/// A cell that is being dealt.
#[derive(Default)]
struct Hand {
    number: u16,
    weight: u64,
    active: Vec<Node>,
    /// Those that drain or are retired.
    leaving: BTreeSet<ProcessId>,
    /// How many active nodes it has just lost, and has no others for.
    vacancies: usize,
}

impl Hand {
    fn in_site_of(&self, node: &Node) -> usize {
        self.active.iter().filter(|other| other.site == node.site).count()
    }

    fn on_rack_of(&self, node: &Node) -> usize {
        self.active.iter().filter(|other| other.rack == node.rack).count()
    }
}

pub(super) struct Dealer<'a> {
    stock: &'a Stock,
    hands: Vec<Hand>,
    /// The nodes that have no cell to lose: they are new, or theirs has been dissolved.
    unsettled: BTreeSet<ProcessId>,
}

impl<'a> Dealer<'a> {
    pub fn anew(stock: &'a Stock, count: usize) -> Vec<Cell> {
        let hands = (1..).take(count).map(|number| Hand { number, ..Hand::default() }).collect();
        let mut dealer = Self { stock, hands, unsettled: BTreeSet::new() };
        dealer.join(stock.active.values().copied().collect());
        dealer.finish()
    }

    pub fn follow(stock: &'a Stock, was: &Charter, size: u16) -> Vec<Cell> {
        let before = Stock::of(was);
        let hand = |cell: &Cell| Hand {
            number: cell.number,
            weight: cell.weight,
            active: stock.active_in(cell),
            leaving: cell.nodes.iter().copied().filter(|id| !stock.active.contains_key(id)).collect(),
            vacancies: before.active_in(cell).len().saturating_sub(stock.active_in(cell).len()),
        };
        let hands = was.cells().iter().map(hand).collect();
        let mut dealer = Self { stock, hands, unsettled: BTreeSet::new() };
        dealer.join(stock.active.values().copied().filter(|node| was.cell_of(node.id).is_none()).collect());
        if size != was.seventh.cells.size {
            dealer.regroup(stock.cells_of_size(size), size);
        }
        dealer.dissolve_the_small(size);
        dealer.divide_the_large(size);
        dealer.finish()
    }

    /// For each rack, how often a node of it shares a cell with one of these racks. A lost node is repaired by its cell, so
    /// racks that meet in many cells do much of each other's repair, and leave the other racks idle.
    fn meetings(&self, racks: &[usize]) -> Vec<usize> {
        let mut meetings = vec![0; self.stock.rack_count()];
        for hand in &self.hands {
            let met = hand.active.iter().filter(|node| racks.contains(&node.rack)).count();
            hand.active.iter().for_each(|node| meetings[node.rack] += met);
        }
        meetings
    }

    /// Each node fills a vacancy, or joins the cell that has least of its site, and then of its rack. Among cells of one
    /// size it joins the racks that its own has met least.
    fn join(&mut self, mut nodes: Vec<Node>) {
        nodes.sort_unstable_by_key(|node| (node.site, node.rack, Reverse(node.weight), node.id));
        for node in nodes {
            let meetings = self.meetings(&[node.rack]);
            let rank = |hand: &&mut Hand| {
                let weight: u64 = hand.active.iter().map(|node| node.weight).sum();
                (
                    hand.vacancies == 0,
                    hand.in_site_of(&node),
                    hand.on_rack_of(&node),
                    hand.active.len(),
                    hand.active.iter().map(|other| meetings[other.rack]).sum::<usize>(),
                    weight,
                )
            };
            let hand = self.hands.iter_mut().min_by_key(rank).expect("the last cell is never dissolved");
            hand.vacancies = hand.vacancies.saturating_sub(1);
            hand.active.push(node);
            self.unsettled.insert(node.id);
        }
    }

    fn dissolve(&mut self, at: usize) {
        let nodes = self.hands.remove(at).active;
        self.join(nodes);
    }

    fn smallest(&self, is_meant: impl Fn(&Hand) -> bool) -> Option<usize> {
        let meant = self.hands.iter().enumerate().filter(|(_, hand)| self.hands.len() > 1 && is_meant(hand));
        meant.min_by_key(|(_, hand)| (hand.active.len(), Reverse(hand.number))).map(|(at, _)| at)
    }

    fn regroup(&mut self, count: usize, size: u16) {
        while let Some(at) = self.smallest(|_| self.hands.len() > count) {
            self.dissolve(at);
        }
        (self.hands.len()..count).for_each(|_| self.form(size));
    }

    /// Draining nodes count toward half the size, since a site that is drained after its loss may come back.
    fn dissolve_the_small(&mut self, size: u16) {
        let stock = self.stock;
        let is_small = |hand: &Hand| {
            let serving = hand.active.len() + hand.leaving.intersection(&stock.draining).count();
            hand.active.len() < stock.least_size() || 2 * serving < size.into()
        };
        while let Some(at) = self.smallest(is_small) {
            self.dissolve(at);
        }
    }

    /// Once a cell is past one and a half times the size, the nodes that have just come form as many cells as they can.
    fn divide_the_large(&mut self, size: u16) {
        let is_large = |hand: &Hand| 2 * hand.active.len() > 3 * usize::from(size);
        let at_once =
            self.unsettled.len().checked_div(size.into()).filter(|_| self.hands.iter().any(is_large));
        let mut owed = at_once.unwrap_or(0);
        while (owed > 0 || self.hands.iter().any(is_large)) && self.stock.allows(self.hands.len() + 1, size) {
            self.form(size);
            owed = owed.saturating_sub(1);
        }
    }

    /// A new cell takes the others' surplus, from every site and as many racks as it can.
    fn form(&mut self, size: u16) {
        let size = usize::from(size).min(self.stock.active.len() / (self.hands.len() + 1));
        let is_free = |number: &u16| self.hands.iter().all(|hand| hand.number != *number);
        let after_last = self.hands.iter().map(|hand| hand.number).max().and_then(|last| last.checked_add(1));
        let number = after_last.or_else(|| (1..=u16::MAX).find(is_free)).unwrap_or_default();
        let mut new = Hand { number, ..Hand::default() };
        while new.active.len() < size {
            let meetings = self.meetings(&Vec::from_iter(new.active.iter().map(|node| node.rack)));
            let rank = |&(from, node): &(usize, Node)| {
                let of_its_site = (new.in_site_of(&node) << 16) / self.stock.sites[node.site];
                // A second newcomer from one rack is better than a node that must give up its copies, and a third is not.
                let cost = 2 * new.on_rack_of(&node) + 3 * usize::from(!self.unsettled.contains(&node.id));
                (of_its_site, cost, self.reluctance(from, &node, meetings[node.rack]))
            };
            let spare = self.nodes().filter(|&(from, _)| self.hands[from].active.len() > size);
            let Some((from, node)) = spare.min_by_key(rank) else { break };
            self.hands[from].active.retain(|other| *other != node);
            new.active.push(node);
        }
        self.hands.push(new);
    }

    /// Every active node, with the position of its cell.
    fn nodes(&self) -> impl Iterator<Item = (usize, Node)> {
        self.hands.iter().enumerate().flat_map(|(at, hand)| hand.active.iter().map(move |&node| (at, node)))
    }

    /// The node to move first has no copies in its cell yet, leaves the most of its kind behind, and has had the fewest
    /// [meetings](Self::meetings) with the racks that it would join.
    fn reluctance(&self, from: usize, node: &Node, meetings: usize) -> impl Ord + use<> {
        let hand = &self.hands[from];
        let left = (hand.in_site_of(node), hand.active.len(), hand.on_rack_of(node));
        (!self.unsettled.contains(&node.id), Reverse(left), meetings, Reverse(node.id))
    }

    /// A cell that lacks something borrows a node, if both cells together then lack less. Otherwise it is dissolved. One cell
    /// alone needs nothing, so this ends with a list that the rules take.
    fn mend(&mut self) {
        loop {
            let needs = self.stock.needs(self.hands.len());
            let Some(to) = self.smallest(|hand| needs.lack(&hand.active) != Lack::default()) else { return };
            let lacks = Vec::from_iter(self.hands.iter().map(|hand| needs.lack(&hand.active)));
            let helps = |&(from, node): &(usize, Node)| {
                let with = needs.lack(&[&self.hands[to].active[..], &[node]].concat());
                let rest = self.hands[from].active.iter().copied().filter(|other| *other != node);
                with < lacks[to] && with.and(needs.lack(&Vec::from_iter(rest))) < lacks[to].and(lacks[from])
            };
            let offers = self.nodes().filter(|&(from, _)| from != to).filter(helps);
            let meetings = self.meetings(&Vec::from_iter(self.hands[to].active.iter().map(|node| node.rack)));
            match offers.min_by_key(|(from, node)| self.reluctance(*from, node, meetings[node.rack])) {
                Some((from, node)) => {
                    self.hands[from].active.retain(|other| *other != node);
                    self.hands[to].active.push(node);
                }
                None => self.dissolve(to),
            }
        }
    }

    fn weigh(&mut self) {
        let capacity = self.stock.capacity();
        let capacities = Vec::from_iter(self.hands.iter().map(|hand| capacity(&hand.active)));
        let all_capacity: u128 = capacities.iter().copied().map(u128::from).sum();
        let all_weight: u128 = self.hands.iter().map(|hand| u128::from(hand.weight)).sum();
        let is_off = |(hand, &capacity): (&Hand, &u64)| {
            let (has, due) = (u128::from(hand.weight) * all_capacity, u128::from(capacity) * all_weight);
            hand.weight == 0 || has.abs_diff(due) > due / 100 * TOLERANCE_PERCENT
        };
        if self.hands.iter().zip(&capacities).any(is_off) {
            self.hands.iter_mut().zip(capacities).for_each(|(hand, capacity)| hand.weight = capacity);
        }
    }

    fn finish(mut self) -> Vec<Cell> {
        self.mend();
        self.weigh();
        self.hands.sort_unstable_by_key(|hand| hand.number);
        let cell = |Hand { number, weight, active, leaving, .. }| Cell {
            number,
            weight,
            nodes: active.iter().map(|node: &Node| node.id).chain(leaving).collect(),
        };
        self.hands.into_iter().map(cell).collect()
    }
}
