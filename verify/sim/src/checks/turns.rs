//! No turn of a node's event loop is long. The disk does the counting, so the node cannot vouch for itself.

use countersign_memory::Work;
use countersign_types::ProcessId;

use crate::Verdict;
use crate::purges::BATCH_KEYS;
use crate::world::World;

/// The rows that a turn may touch for each unit of its budget. There are four budgets, a step that begins within
/// one may end past it, and a row that comes in a snapshot costs a quarter of a unit.
const ROWS_PER_UNIT: usize = 12;
/// A command is not divided. One turn may read the largest, and apply it.
const UNDIVIDED_ROWS: usize = 2 * BATCH_KEYS;

impl World<'_> {
    pub fn check_turn(&mut self, id: ProcessId) -> Verdict {
        let Work { rows, cold_reads, .. } = self.process(id).disk.take_work();
        if self.scenario.lying_node == Some(id) || self.process(id).real_disk.is_some() {
            return Ok(());
        }
        // A settlement is not divided either.
        let has_settled = self.process(id).node().is_some_and(|node| self.ranges.has_just_settled(id, node));
        let undivided = UNDIVIDED_ROWS + if has_settled { self.operator.largest_settlement } else { 0 };
        let name = self.scenario.name(id);
        let rows_max = ROWS_PER_UNIT * self.scenario.options.turn_work + undivided;
        ensure!(rows <= rows_max, "{name} touched {rows} rows in one turn, and the bound is {rows_max}");
        ensure!(cold_reads == 0, "{name}'s event loop waited for its disk {cold_reads} times in one turn");
        Ok(())
    }
}
