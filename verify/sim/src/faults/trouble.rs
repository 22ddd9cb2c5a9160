//! Faults that may cost time, and never data.

use countersign_types::report::Kind;
use countersign_types::{ProcessId, Role};
use rand::RngExt;

use crate::network::Network;
use crate::process::Program;
use crate::scenario::pick;
use crate::world::{Work, World};
use crate::{MS, Random, SECOND, Verdict};

#[derive(Clone, Copy)]
pub enum Trouble {
    Crash,
    Restart,
    Shutdown,
    CleanRestart,
    Blackout,
    RackBlackout,
    Pause,
    Partition,
    LossyNetwork,
    LinkReset,
    ClockJump,
    HungDisk,
    FullDisk,
    FailedSync,
    Forgetting,
    MixedUpFolder,
    /// Hours pass at once. The processes that are up take that for a pause.
    Hours,
    NetworkHeals,
    Relief,
}

impl Trouble {
    /// What a run draws from. With every kind at once, a cluster is mostly down and does little that could
    /// go wrong, so most runs leave out many kinds and have more of the rest.
    pub fn mix(random: &mut Random) -> Vec<Self> {
        use Trouble::*;
        let weights = [
            (Crash, 3),
            (Restart, 3),
            (Shutdown, 1),
            (CleanRestart, 2),
            (Blackout, 1),
            (RackBlackout, 1),
            (Pause, 2),
            (Partition, 6),
            (LossyNetwork, 3),
            (LinkReset, 1),
            (ClockJump, 1),
            (HungDisk, 2),
            (FullDisk, 1),
            (FailedSync, 1),
            (Forgetting, 1),
            (MixedUpFolder, 1),
            (NetworkHeals, 2),
            (Relief, 5),
        ];
        Self::keep_some(weights, random)
    }

    /// Those that leave every disk and clock as it was.
    pub fn outages(random: &mut Random) -> Vec<Self> {
        use Trouble::*;
        let weights = [
            (Crash, 4),
            (Restart, 2),
            (Blackout, 1),
            (RackBlackout, 2),
            (Pause, 3),
            (Partition, 6),
            (Hours, 1),
            (NetworkHeals, 1),
            (Relief, 2),
        ];
        Self::keep_some(weights, random)
    }

    fn keep_some(weights: impl IntoIterator<Item = (Self, usize)>, random: &mut Random) -> Vec<Self> {
        let kept_in_four = pick(random, &[1, 2, 4]);
        let kept = weights.into_iter().filter(|_| random.random_ratio(kept_in_four, 4));
        kept.flat_map(|(trouble, weight)| std::iter::repeat_n(trouble, weight))
            .chain([Self::NetworkHeals, Self::Relief])
            .collect()
    }
}

impl World<'_> {
    pub(super) fn everyone(&self) -> Vec<ProcessId> {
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
        match pick(&mut self.random, &self.scenario.troubles) {
            Trouble::Crash => {
                self.note("fault: crash", format_args!("{}", id.0));
                self.stop(id, closes_links)?;
            }
            Trouble::Restart => {
                self.note("fault: crash and restart", format_args!("{}", id.0));
                self.stop(id, closes_links)?;
                self.start(id)?;
            }
            Trouble::CleanRestart => {
                self.stop_cleanly(node)?;
                self.start(node)?;
            }
            Trouble::MixedUpFolder => {
                let owner = if self.random.random() { id } else { pick(&mut self.random, &everyone) };
                self.mix_up_folders(id, owner)?;
            }
            Trouble::Blackout => {
                self.note("fault: power loss everywhere", format_args!(""));
                everyone.iter().try_for_each(|&id| self.stop(id, false))?;
                for id in everyone {
                    if self.random.random_ratio(3, 4) {
                        self.start(id)?;
                    }
                }
            }
            Trouble::RackBlackout => {
                self.note("fault: power loss in a rack", format_args!("{}", node.0));
                self.rack_of(node).into_iter().try_for_each(|id| self.stop(id, false))?;
            }
            Trouble::Pause if is_up => {
                self.note("fault: pause", format_args!("{}", id.0));
                self.process_mut(id).backlog.get_or_insert_default();
            }
            Trouble::Partition => self.partition(id),
            Trouble::LossyNetwork => self.degrade_network(),
            Trouble::LinkReset => {
                let peer = self.process(id).peer();
                self.note("fault: links reset", format_args!("{}", id.0));
                for other in everyone.into_iter().filter(|&other| other != id) {
                    self.schedule_within(5 * MS, other, Work::LinkDown(peer));
                    self.schedule_within(5 * MS, id, Work::LinkDown(self.process(other).peer()));
                }
            }
            Trouble::ClockJump => {
                let id = pick(&mut self.random, &everyone);
                let error_ms =
                    pick(&mut self.random, &[3_000, 60_000, 86_400_000]) * pick(&mut self.random, &[-1, 1]);
                self.note("fault: clock jump", format_args!("{} by {error_ms} ms", id.0));
                self.process_mut(id).date_error_ms = error_ms;
            }
            Trouble::HungDisk => {
                self.note("fault: hung disk", format_args!("{}", node.0));
                self.process(node).disk.set_hung(true);
            }
            Trouble::FullDisk => {
                self.note("fault: full disk", format_args!("{}", node.0));
                self.process(node).disk.set_full(true);
            }
            Trouble::FailedSync if is_up => {
                self.note("fault: failed sync", format_args!("{}", id.0));
                self.process(id).disk.fail_next_sync();
            }
            Trouble::Shutdown => {
                if let Some(Program::Node(program)) = &mut self.process_mut(node).program {
                    program.begin_shutdown();
                    self.harm.stopping.push(node);
                    self.note("fault: shutdown", format_args!("{}", node.0));
                }
            }
            Trouble::Hours => {
                // Payments are sent again throughout a run, so it must end before their ids expire.
                let left_ms = self.log.map.charter().limits.once_ms / 2 - self.process(id).skipped_ms;
                let skipped_ms = self.random.random_range(0..=left_ms.min(6 * 3_600_000));
                self.note("fault: hours pass", format_args!("{skipped_ms} ms"));
                self.processes.iter_mut().for_each(|process| process.skipped_ms += skipped_ms);
                self.harm.expect_deaths(self.harm.storm_ends);
            }
            Trouble::Forgetting => self.make_forget()?,
            Trouble::NetworkHeals => {
                self.trace(format_args!("* the network heals"));
                self.network = Network::default();
            }
            Trouble::Relief | Trouble::Pause | Trouble::FailedSync => {
                for id in everyone {
                    if self.random.random() {
                        self.relieve(id)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes a node out of everyone's reach, in any of the ways that lose nothing.
    pub(super) fn silence(&mut self, node: ProcessId) -> Verdict {
        let how = pick(&mut self.random, &["crash", "power loss", "pause", "partition"]);
        self.trace(format_args!("* node {} is silenced by a {how}", node.0));
        match how {
            "pause" if self.process(node).program.is_some() => {
                self.process_mut(node).backlog.get_or_insert_default();
            }
            "partition" => self.network.cut(&[node], &self.everyone(), true, true),
            _ => self.stop(node, how == "crash")?,
        }
        Ok(())
    }

    /// Routers and coordinators keep nothing that matters. An approver that forgets counts as the faulty one.
    fn make_forget(&mut self) -> Verdict {
        let mut choices =
            [Role::Router, Role::Coordinator].map(|role| self.scenario.with_role(role)).concat();
        choices.extend([self.scenario.faulty_approver; 4]);
        let id = pick(&mut self.random, &choices);
        let backup =
            self.harm.backups.get(&id).and_then(|backups| backups.first()).cloned().unwrap_or_default();
        self.note("fault: old or empty disk outside the nodes", format_args!("{}", id.0));
        if id == self.scenario.faulty_approver {
            self.harm.true_reports.insert((Kind::DoubleVote, id));
        }
        self.stop(id, true)?;
        self.process(id).disk.restore(&backup);
        self.start(id)
    }

    fn partition(&mut self, id: ProcessId) {
        let (everyone, nodes) = (self.everyone(), self.scenario.with_role(Role::Node));
        let router = pick(&mut self.random, &self.scenario.with_role(Role::Router));
        let (side, world) = match self.random.random_range(0..6) {
            0 => (vec![id], everyone),
            // Clients and approvers still reach it, so it may go on believing that it leads.
            1 => (vec![id], nodes),
            2 => (vec![id, router], everyone),
            3 => (vec![id], vec![self.any_node()]),
            4 => (vec![id], self.scenario.with_role(Role::Router)),
            _ => (everyone.iter().copied().filter(|_| self.random.random()).collect(), everyone),
        };
        let (outward, inward) =
            pick(&mut self.random, &[(true, true), (true, true), (true, false), (false, true)]);
        let what = if outward && inward { "fault: partition" } else { "fault: one-way partition" };
        self.note(what, format_args!("{side:?} from {world:?}, outward {outward}, inward {inward}"));
        self.network.cut(&side, &world, outward, inward);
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

    /// The power may fail before the stop is on disk.
    pub fn stop_cleanly(&mut self, id: ProcessId) -> Verdict {
        let (is_synced, process) = (self.random.random_ratio(7, 8), self.process_mut(id));
        if process.program.is_some() && (!is_synced || process.disk.is_hung()) {
            process.disk.halt();
        }
        match process.program.take() {
            Some(Program::Node(node)) => drop(node.stop()),
            Some(_) => {}
            None => return Ok(()),
        }
        if is_synced {
            process.disk.complete_sync();
        }
        self.note("clean stops", format_args!("{}", id.0));
        self.clear_away(id, true)
    }

    pub fn relieve(&mut self, id: ProcessId) -> Verdict {
        if self.harm.stopping.extract_if(.., |node| *node == id).count() > 0 {
            self.stop_cleanly(id)?;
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
