//! Cells: groups of nodes among which a range keeps all its copies, so that a node has few partners in a cluster of any size.
//!
//! The charter lists them, and so no coordinator has a say in them. A [`Change`](super::Change) does not mention the list:
//! [`Charter::follow_cells`] works it out from the change's nodes. Two changes that each add a node therefore do not
//! conflict. That makes `dealer` part of the rules, which must give the same list in every release.

mod dealer;
mod stock;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use self::dealer::Dealer;
use self::stock::Stock;
pub use self::stock::{Shortage, least_cell_size, site_shares};
use super::{Charter, Role};
use crate::ProcessId;

/// The least that repairs a rack in time. See `journal/decisions/cells.md`.
const USUAL_SIZE: u16 = 15;
/// A lost node's copies stay in its site, and a third of the usual size would leave only four nodes to take them.
const USUAL_SIZE_WITH_SITES: u16 = 30;

/// The default is a cluster without cells, which places ranges as if all its nodes were one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cells {
    /// How many nodes a new cell gets.
    pub size: u16,
    /// The 64ths of all seeds that are placed as if there were no cells, while a cluster moves into them. These rules
    /// cannot move a cluster, and take only 0.
    pub held_back: u8,
    /// In the order of their numbers.
    pub list: Vec<Cell>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// Seeds rank cells by it, so no other cell's coming or going changes it.
    pub number: u16,
    /// Its share of the ranges, relative to other cells.
    pub weight: u64,
    /// Every active node is in one cell. One that drains or is retired stays, unless its cell is dissolved.
    pub nodes: BTreeSet<ProcessId>,
}

impl Charter {
    /// Empty in a cluster without cells.
    pub fn cells(&self) -> &[Cell] {
        &self.seventh.cells.list
    }

    pub fn cell_of(&self, node: ProcessId) -> Option<&Cell> {
        self.cells().iter().find(|cell| cell.nodes.contains(&node))
    }

    pub fn usual_cell_size(&self) -> u16 {
        let has_nodes =
            |site: &&BTreeSet<ProcessId>| site.iter().any(|&id| self.role(id) == Some(Role::Node));
        if self.sites.values().filter(has_nodes).count() > 1 { USUAL_SIZE_WITH_SITES } else { USUAL_SIZE }
    }

    /// Divides a new cluster's nodes into cells of about this size, if they are enough for two.
    pub fn deal_cells(&mut self, size: u16) {
        let stock = Stock::of(self);
        self.seventh.cells = match stock.cells_of_size(size) {
            ..2 => Cells::default(),
            count => Cells { size, held_back: 0, list: Dealer::anew(&stock, count) },
        };
    }

    /// Gives this charter the cells of the one that it follows, changed as little as its own nodes and size allow.
    pub fn follow_cells(&mut self, was: &Self) {
        let (size, before) = (self.seventh.cells.size, &was.seventh.cells);
        if before.list.is_empty() {
            return;
        }
        let stock = Stock::of(self);
        self.seventh.cells.list = match size == before.size && stock == Stock::of(was) {
            true => before.list.clone(),
            false => Dealer::follow(&stock, was, size),
        };
    }

    /// A cell that cannot spread a range as the cluster could, and what it lacks.
    pub fn unfit_cell(&self) -> Option<(&Cell, Shortage)> {
        let stock = Stock::of(self);
        let needs = stock.needs(self.cells().len());
        self.cells().iter().find_map(|cell| Some((cell, needs.lack(&stock.active_in(cell)).worst()?)))
    }
}

#[cfg(test)]
mod tests;
