//! Faults that may cost time, and never data.

use countersign_types::{ProcessId, Role};
use rand::RngExt;

use crate::network::Network;
use crate::process::Program;
use crate::scenario::pick;
use crate::world::{Work, World};
use crate::{MS, SECOND, Verdict};

impl World<'_> {
    fn everyone(&self) -> Vec<ProcessId> {
        self.processes
            .iter()
            .filter(|process| process.role != Role::Observer)
            .map(|process| process.id)
            .collect()
    }

    pub(super) fn any_node(&mut self) -> ProcessId {
        pick(&mut self.random, &self.scenario.with_role(Role::Node))
    }

    pub(super) fn rack_of(&self, node: ProcessId) -> Vec<ProcessId> {
        let rack = |id| self.scenario.genesis.charter.member(id).map(|member| &member.rack);
        self.scenario.with_role(Role::Node).into_iter().filter(|&other| rack(other) == rack(node)).collect()
    }

    pub(super) fn trouble(&mut self, victim: Option<ProcessId>) -> Verdict {
        let node = victim.unwrap_or_else(|| self.any_node());
        let everyone = self.everyone();
        let id =
            if victim.is_some() || self.random.random() { node } else { pick(&mut self.random, &everyone) };
        let (closes_links, is_up) = (self.random.random(), self.process(id).program.is_some());
        match self.random.random_range(0..32) {
            0..3 => {
                self.note("fault: crash", format_args!("{}", id.0));
                self.stop(id, closes_links)?;
            }
            3..6 => {
                self.note("fault: crash and restart", format_args!("{}", id.0));
                self.stop(id, closes_links)?;
                self.start(id)?;
            }
            6 => {
                self.note("fault: power loss everywhere", format_args!(""));
                everyone.iter().try_for_each(|&id| self.stop(id, false))?;
                for id in everyone {
                    if self.random.random_ratio(3, 4) {
                        self.start(id)?;
                    }
                }
            }
            7 => {
                self.note("fault: power loss in a rack", format_args!("{}", node.0));
                self.rack_of(node).into_iter().try_for_each(|id| self.stop(id, false))?;
            }
            8..10 if is_up => {
                self.note("fault: pause", format_args!("{}", id.0));
                self.process_mut(id).backlog.get_or_insert_default();
            }
            10..16 => self.partition(id),
            16..18 => self.degrade_network(),
            18 => {
                let peer = self.process(id).peer();
                self.note("fault: links reset", format_args!("{}", id.0));
                for other in everyone.into_iter().filter(|&other| other != id) {
                    self.schedule_within(5 * MS, other, Work::LinkDown(peer));
                    self.schedule_within(5 * MS, id, Work::LinkDown(self.process(other).peer()));
                }
            }
            19 => {
                let id = pick(&mut self.random, &everyone);
                let error_ms =
                    pick(&mut self.random, &[3_000, 60_000, 86_400_000]) * pick(&mut self.random, &[-1, 1]);
                self.note("fault: clock jump", format_args!("{} by {error_ms} ms", id.0));
                self.process_mut(id).date_error_ms = error_ms;
            }
            20 => {
                self.note("fault: hung disk", format_args!("{}", node.0));
                self.process(node).disk.set_hung(true);
            }
            21 => {
                self.note("fault: full disk", format_args!("{}", node.0));
                self.process(node).disk.set_full(true);
            }
            22 if is_up => {
                self.note("fault: failed sync", format_args!("{}", id.0));
                self.process(id).disk.fail_next_sync();
            }
            25 => {
                if let Some(Program::Node(program)) = &mut self.process_mut(node).program {
                    program.begin_shutdown();
                    self.harm.stopping.push(node);
                    self.note("fault: shutdown", format_args!("{}", node.0));
                }
            }
            23..25 => {
                self.trace(format_args!("* the network heals"));
                self.network = Network::default();
            }
            _ => {
                for id in everyone {
                    if self.random.random() {
                        self.relieve(id)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn partition(&mut self, id: ProcessId) {
        let (everyone, nodes) = (self.everyone(), self.scenario.with_role(Role::Node));
        let router = pick(&mut self.random, &self.scenario.with_role(Role::Router));
        let (side, world) = match self.random.random_range(0..5) {
            0 => (vec![id], everyone),
            // Clients and approvers still reach it, so it may go on believing that it leads.
            1 => (vec![id], nodes),
            2 => (vec![id, router], everyone),
            3 => (vec![id], vec![self.any_node()]),
            _ => (everyone.iter().copied().filter(|_| self.random.random()).collect(), everyone),
        };
        let (outward, inward) =
            pick(&mut self.random, &[(true, true), (true, true), (true, false), (false, true)]);
        let what = if outward && inward { "fault: partition" } else { "fault: one-way partition" };
        self.note(what, format_args!("{side:?} from {world:?}, outward {outward}, inward {inward}"));
        for &other in world.iter().filter(|other| !side.contains(other)) {
            for &one in &side {
                self.network.cuts.extend(outward.then_some((one, other)));
                self.network.cuts.extend(inward.then_some((other, one)));
            }
        }
        self.network.cuts_are_noticed = self.random.random_ratio(1, 4);
    }

    fn degrade_network(&mut self) {
        let [loss, repeat, late] = [(); 3].map(|()| pick(&mut self.random, &[0, 3, 25]));
        let lateness = pick(&mut self.random, &[50 * MS, 500 * MS, 4 * SECOND]);
        self.note(
            "fault: lossy network",
            format_args!("{loss}% lost, {repeat}% twice, {late}% {lateness} us late"),
        );
        let network = &mut self.network;
        (network.loss_percent, network.repeat_percent) = (loss, repeat);
        (network.late_percent, network.lateness) = (late, lateness);
    }

    fn relieve(&mut self, id: ProcessId) -> Verdict {
        if self.harm.stopping.extract_if(.., |node| *node == id).count() > 0 {
            self.stop(id, true)?;
        }
        let process = self.process_mut(id);
        process.disk.set_hung(false);
        process.disk.set_full(false);
        if process.date_error_ms.abs() > 1_000 {
            process.date_error_ms = 0;
        }
        self.resume(id)?;
        self.start(id)
    }

    pub(super) fn end_trouble(&mut self) -> Verdict {
        self.trace(format_args!("* calm"));
        self.harm.storming = false;
        self.network = Network::default();
        self.everyone().into_iter().try_for_each(|id| self.relieve(id))
    }
}
