//! The usual storms, while operators move the cluster into cells, hold the dial, turn it back and choose other sizes.

use std::sync::Arc;

use countersign_types::Bytes;
use rand::RngExt;

use crate::scenario::{CELL_SIZE, Scenario, pick};
use crate::world::World;
use crate::{Micros, Random, SECOND, Verdict, workload};

/// As long as any move may take. A stalled node is skipped for ten times the charter's time.
const STEP_WITHIN: Micros = 120 * SECOND;

impl Scenario {
    /// A cluster that is large enough for cells and has none, with enough ranges for several steps.
    pub fn draw_for_dial(random: &mut Random, feeders: usize, _in_cells: bool) -> Self {
        let mut scenario = Self::draw(random, feeders, true);
        // A range may rightly stay down after an alteration, and the dial with it.
        scenario.alteration_percent = 0;
        let genesis = Arc::make_mut(&mut scenario.genesis);
        genesis.charter.seventh.cells = Default::default();
        genesis.splits = Vec::<Bytes>::from_iter((0..12).map(|_| workload::any_boundary(random)));
        genesis.splits.sort();
        genesis.splits.dedup();
        scenario.identities.iter_mut().for_each(|it| it.cluster = scenario.genesis.cluster());
        scenario
    }
}

impl World<'_> {
    pub fn move_into_cells(&mut self) -> Verdict {
        self.operator.begin_decision();
        self.steer_dial();
        self.weather_storms()?;
        self.workload.closing = true;
        ensure!(self.run_until(STEP_WITHIN, |world| world.operator.is_idle())?, "a decision is not settled");
        let mut charter = self.next_charter();
        charter.seventh.cells.is_held = false;
        self.operator.begin_decision();
        self.submit_charter(charter);
        ensure!(self.run_until(STEP_WITHIN, |world| world.operator.is_idle())?, "a decision is not settled");
        while let Some(dial) = self.log.map.dial() {
            let has_turned =
                |world: &World| world.log.map.dial().is_none_or(|it| it.per_mille != dial.per_mille);
            ensure!(self.run_until(STEP_WITHIN, |world| has_turned(world))?, "the dial is stuck: {dial}");
        }
        Ok(())
    }

    pub fn steer_dial(&mut self) {
        let mut charter = self.next_charter();
        let cells = &mut charter.seventh.cells;
        let what = match self.random.random_range(0..4) {
            _ if cells.is_held => {
                cells.is_held = false;
                "operator: dial goes on"
            }
            _ if cells.size == 0 => {
                (cells.size, cells.pace) = (CELL_SIZE, pick(&mut self.random, &[1, 1, 3]));
                "operator: first cells"
            }
            0 => {
                cells.size = 0;
                "operator: no cells"
            }
            1 => {
                cells.size = if cells.size == CELL_SIZE { CELL_SIZE + 2 } else { CELL_SIZE };
                "operator: cell size"
            }
            _ => {
                cells.is_held = true;
                "operator: dial held"
            }
        };
        self.note(what, format_args!("{:?}", self.log.map.dial()));
        self.submit_charter(charter);
    }
}
