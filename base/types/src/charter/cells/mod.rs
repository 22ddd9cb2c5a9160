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
/// At the usual limits a node then copies for under a third of the time, and 450 nodes move into cells in some hours.
const USUAL_PACE: u16 = 16;

/// The default is a cluster without cells, which places ranges as if all its nodes were one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cells {
    /// How many nodes a new cell gets. 0 for no cells.
    pub size: u16,
    /// After a change of cells, the most copies that a step of the *dial* brings a node or takes from it. 0 for the usual number.
    pub pace: u16,
    /// The dial takes no step, so ranges that it has not reached stay where they are.
    pub is_held: bool,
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

    /// [`Cells::pace`], or the usual one.
    pub fn pace(&self) -> u32 {
        Some(self.seventh.cells.pace).filter(|&pace| pace > 0).unwrap_or(USUAL_PACE).into()
    }

    /// Divides a new cluster's nodes into cells of about this size, if they are enough for two.
    pub fn deal_cells(&mut self, size: u16) {
        let stock = Stock::of(self);
        (self.seventh.cells.size, self.seventh.cells.list) = match stock.cells_of_size(size) {
            ..2 => Default::default(),
            count => (size, Dealer::anew(&stock, count)),
        };
    }

    /// Gives this charter the cells of the one that it follows, changed as little as its own nodes and size allow.
    pub fn follow_cells(&mut self, was: &Self) {
        let (size, before) = (self.seventh.cells.size, &was.seventh.cells);
        if size == 0 {
            return self.seventh.cells.list.clear();
        }
        let stock = Stock::of(self);
        self.seventh.cells.list = if before.list.is_empty() {
            Dealer::anew(&stock, stock.cells_of_size(size))
        } else if size == before.size && stock == Stock::of(was) {
            before.list.clone()
        } else {
            Dealer::follow(&stock, was, size)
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
