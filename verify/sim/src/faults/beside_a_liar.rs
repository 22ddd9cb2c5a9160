//! What goes wrong with honest nodes while another lies.
//!
//! In [`Mode::Forks`](crate::Mode::Forks) one node at a time is the victim, and another follows only after a calm. In
//! [`Mode::Partings`](crate::Mode::Partings) all are. Routers always hear the approvers, since the promise rests on that.

use countersign_types::{ProcessId, Role};
use rand::RngExt;

use crate::scenario::pick;
use crate::world::World;
use crate::{SECOND, Verdict};

impl World<'_> {
    pub fn honest_nodes(&self) -> Vec<ProcessId> {
        self.scenario.with_role(Role::Node).into_iter().filter(|&node| !self.scenario.lies(node)).collect()
    }

    /// One more fault, or the end of some, whatever else is wrong already.
    pub fn part_honest_nodes(&mut self) -> Verdict {
        let honest = self.honest_nodes();
        let [node, peer] = [(); 2].map(|()| pick(&mut self.random, &honest));
        let mut others = vec![peer];
        match self.random.random_range(0..8) {
            0 | 1 => {
                self.trace(format_args!("* the cuts end"));
                self.network.cuts.clear();
                return self.relieve(node);
            }
            2 | 3 => {}
            4 => {
                let approvers = self.scenario.with_role(Role::Approver).into_iter();
                others.extend(approvers.filter(|_| self.random.random_ratio(2, 3)));
            }
            _ => return self.trouble_victim(node),
        }
        let (outward, inward) =
            pick(&mut self.random, &[(true, true), (true, true), (true, false), (false, true)]);
        self.note("cuts beside a liar", format_args!("{node:?} from {others:?}, out {outward}, in {inward}"));
        self.harm.expect_deaths(self.time + 20 * SECOND);
        self.network.cut(&[node], &others, outward, inward);
        Ok(())
    }

    /// One node goes on without another, and so makes deposits, while some approvers' syncs stand still. Then it loses its
    /// power together with the approvers, and the other returns.
    pub fn black_out_approvers(&mut self) -> Verdict {
        let (honest, approvers) = (self.honest_nodes(), self.scenario.with_role(Role::Approver));
        let [absent, depositor] = [(); 2].map(|()| pick(&mut self.random, &honest));
        self.network.cuts.clear();
        honest.iter().try_for_each(|&node| self.relieve(node))?;
        self.harm.expect_deaths(self.time + 20 * SECOND);
        self.process_mut(absent).backlog.get_or_insert_default();
        let [before, during] = [3 * SECOND, SECOND].map(|most| self.random.random_range(0..most));
        self.run_for(before)?;
        for &id in &approvers {
            self.process_mut(id).awaited.is_sync_stuck = self.random.random_ratio(2, 3);
        }
        self.run_for(during)?;
        self.note("power cuts at approvers", format_args!("with {}, as {} returns", depositor.0, absent.0));
        approvers.iter().chain([&depositor]).try_for_each(|&id| self.stop(id, false))?;
        approvers.iter().try_for_each(|&id| self.start(id))?;
        self.relieve(absent)?;
        let after = self.random.random_range(0..5 * SECOND);
        self.run_for(after)
    }

    /// Chooses who may fail next, if anyone.
    pub fn next_victim(&mut self, last: Option<ProcessId>) -> Verdict<Option<ProcessId>> {
        let honest = self.honest_nodes();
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
