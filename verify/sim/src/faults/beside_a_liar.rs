//! What goes wrong with honest nodes while another lies.
//!
//! The promise holds unless two honest copies of a range have both failed since they last met. So one node at a time is
//! the victim, and another follows only after a calm. No link between honest nodes is cut, since each end would then
//! find the other silent.

use countersign_types::{ProcessId, Role};
use rand::RngExt;

use crate::scenario::pick;
use crate::world::World;
use crate::{SECOND, Verdict};

impl World<'_> {
    /// Chooses who may fail next, if anyone.
    pub fn next_victim(&mut self, last: Option<ProcessId>) -> Verdict<Option<ProcessId>> {
        let mut honest = self.scenario.with_role(Role::Node);
        honest.retain(|&node| !self.scenario.lies(node));
        if let Some(last) = last {
            self.relieve(last)?;
            self.run_for(self.scenario.dead_after() + SECOND)?;
            // The liar can keep it from catching up, and its failure is then not over.
            if !self.has_met_everyone(&honest) {
                return Ok(Some(last));
            }
        }
        Ok(self.random.random_ratio(3, 4).then(|| pick(&mut self.random, &honest)))
    }

    fn has_met_everyone(&self, honest: &[ProcessId]) -> bool {
        let mut copies = honest.iter().filter_map(|&id| self.process(id).node()).flat_map(|it| it.copies());
        copies.all(|copy| copy.ready)
    }

    pub fn trouble_victim(&mut self, victim: ProcessId) -> Verdict {
        let what = pick(&mut self.random, &["pause", "pause", "crash", "restart", "restart", "hung disk"]);
        if self.random.random() {
            return self.relieve(victim);
        }
        self.note("faults beside a liar", format_args!("{what} of {}", victim.0));
        self.harm.expect_deaths(self.time + 20 * SECOND);
        match what {
            "pause" if self.process(victim).program.is_some() => {
                self.process_mut(victim).backlog.get_or_insert_default();
            }
            "hung disk" => self.process(victim).disk.set_hung(true),
            _ => {
                let closes_links = self.random.random();
                self.stop(victim, closes_links)?;
                if what == "restart" {
                    self.start(victim)?;
                }
            }
        }
        Ok(())
    }
}
