//! A write that only two copies hold, of which one forgets it while the other is silent.
//!
//! The third copy and the forgetful one are then a majority, and cannot tell that they lack anything. However long
//! that lasts, they must not go on.

use countersign_types::ProcessId;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::scenario::pick;
use crate::world::World;
use crate::{MS, Micros, SECOND, Verdict};

impl World<'_> {
    /// Of one range, in any order.
    pub(super) fn any_voters(&mut self) -> Vec<ProcessId> {
        let range = pick(&mut self.random, &self.log.map.ranges().collect::<Vec<_>>());
        let mut voters: Vec<_> = self.log.map.voters(range).iter().map(|seat| seat.node).collect();
        voters.shuffle(&mut self.random);
        voters
    }

    pub(super) fn hide_a_write(&mut self) -> Verdict {
        let voters = self.any_voters();
        let (forgetful, others) = voters.split_first().expect("a range has voters");
        let (lagging, holding) = others.split_at(others.len() / 2);
        self.note("storms that hide a write", format_args!("{forgetful:?} {lagging:?} {holding:?}"));
        self.harm.storming = true;
        self.harm.expect_deaths(Micros::MAX);
        lagging.iter().try_for_each(|&node| self.silence(node))?;
        let head_start = self.random.random_range(0..self.scenario.dead_after() + SECOND);
        self.run_for(head_start)?;
        let (image, moments) = (self.process(*forgetful).disk.image(), self.random.random_range(0..700 * MS));
        self.run_for(moments)?;
        holding.iter().try_for_each(|&node| self.silence(node))?;
        self.forget(*forgetful, &image)?;
        for &node in lagging {
            self.network.cuts.retain(|&(from, to)| {
                ![from, to].contains(&node) || holding.contains(&from) || holding.contains(&to)
            });
            self.relieve(node)?;
        }
        let silence = self.random.random_range(SECOND..3 * self.scenario.dead_after());
        self.run_for(silence)?;
        self.harm.expect_deaths(self.time);
        Ok(())
    }

    /// The forgetful copy has shut the other holder out, and so has a proof against it. The leader's disk hangs for too
    /// short a time to be noticed, and its process dies.
    pub(super) fn outrun_a_leader(&mut self) -> Verdict {
        let range = pick(&mut self.random, &self.log.map.ranges().collect::<Vec<_>>());
        let mut others: Vec<_> = self.log.map.voters(range).iter().map(|seat| seat.node).collect();
        others.shuffle(&mut self.random);
        let leads = |&node: &ProcessId| {
            self.process(node).node().and_then(|it| it.copy(range)).is_some_and(|it| it.leads)
        };
        let Some(leader) = others.iter().position(leads).map(|at| others.remove(at)) else { return Ok(()) };
        let (forgetful, holding) = (others[0], &others[1..=others.len() / 2]);
        self.note("storms that outrun a leader", format_args!("{leader:?} {forgetful:?} {holding:?}"));
        self.harm.storming = true;
        self.harm.expect_deaths(Micros::MAX);
        self.network.cut(&[forgetful], holding, true, true);
        let head_start = self.random.random_range(SECOND..2 * SECOND);
        self.run_for(head_start)?;
        let (image, moments) = (self.process(forgetful).disk.image(), self.random.random_range(0..400 * MS));
        self.process(leader).disk.set_hung(true);
        self.run_for(moments)?;
        holding.iter().try_for_each(|&node| self.stop(node, false))?;
        self.stop(leader, true)?;
        self.forget(forgetful, &image)?;
        self.relieve(leader)?;
        let silence = self.random.random_range(SECOND..2 * self.scenario.dead_after());
        self.run_for(silence)?;
        self.harm.expect_deaths(self.time);
        Ok(())
    }
}
