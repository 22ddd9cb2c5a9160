//! Faults that lose what a disk had saved. A new one comes only when every range has recovered from the last.

use countersign_memory::Image;
use countersign_types::disk::Space;
use countersign_types::report::Kind;
use countersign_types::{Bytes, ProcessId, Role, Span};
use rand::RngExt;

use crate::network::Network;
use crate::operator::has_room;
use crate::scenario::pick;
use crate::world::World;
use crate::{Verdict, workload};

const BACKUPS_KEPT: usize = 3;

/// A node whose disk has failed, and the life in which it first starts from that disk.
pub struct Wound {
    pub node: ProcessId,
    life: u32,
}

impl World<'_> {
    pub(super) fn take_backup(&mut self) {
        let id = if self.random.random_ratio(1, 5) { self.scenario.faulty_approver } else { self.any_node() };
        // Going back to it would alter the copy anew, whatever else had failed by then.
        if self.soundness.is_open() && self.process(id).role == Role::Node {
            return;
        }
        let image = self.process(id).disk.image();
        let backups = self.harm.backups.entry(id).or_default();
        backups.insert(self.random.random_range(0..=backups.len()), image);
        backups.truncate(BACKUPS_KEPT);
    }

    /// Whether no range has a failed copy, or one that any node may still take for dead.
    pub(super) fn may_wound(&self) -> bool {
        self.harm.wound.is_none()
            && !self.soundness.is_open()
            && self.holders().iter().flatten().all(|node| !self.harm.lost.contains(node))
            && !self.is_a_death_mistaken()
    }

    /// Whether any node may take one for dead that is not lost.
    pub(super) fn is_a_death_mistaken(&self) -> bool {
        let believed_dead = |&node: &ProcessId| {
            self.processes.iter().filter_map(|p| p.node()).any(|other| other.chain().map().is_dead(node))
                || self.log.map.is_dead(node)
        };
        let nodes = self.scenario.with_role(Role::Node);
        nodes.iter().filter(|node| !self.harm.lost.contains(node)).any(believed_dead)
    }

    /// For each range, the nodes that vote in it or may come to.
    fn holders(&self) -> Vec<Vec<ProcessId>> {
        let map = &self.log.map;
        let holders = map.ranges().map(|range| {
            let committed = self.ranges.newest(range).into_iter().flat_map(|shape| shape.members());
            let arriving = map.arriving(range).iter().copied();
            map.voters(range).into_iter().chain(committed).chain(arriving).map(|seat| seat.node).collect()
        });
        holders.collect()
    }

    pub(super) fn wound(&mut self, victim: Option<ProcessId>) -> Verdict {
        let node = victim.unwrap_or_else(|| self.any_node());
        if self.harm.lost.contains(&node) {
            return Ok(());
        }
        let (disk, life) = (self.process(node).disk.clone(), self.process(node).life);
        let closes_links = self.random.random();
        let reports: &[Kind] = match self.random.random_range(0..13) {
            0..2 => return self.lose(vec![node]),
            2 => return self.lose(self.rack_of(node)),
            3 | 6 | 7 | 12 if self.process(node).real_disk.is_some() => {
                self.stop(node, closes_links)?;
                self.flip_a_bit(node);
                &[Kind::DiskOld, Kind::DiskDamaged]
            }
            3 | 12 => {
                // A node that finds the entry stops, and may find it again on its disk.
                if self.alter_entry(node)? {
                    self.harm.true_reports.extend([(Kind::DiskOld, node), (Kind::DiskDamaged, node)]);
                    self.harm.wound = Some(Wound { node, life: life + 1 });
                }
                return Ok(());
            }
            4..6 => {
                self.note("wound: empty disk", format_args!("{}", node.0));
                self.stop(node, closes_links)?;
                disk.wipe();
                &[Kind::DiskOld]
            }
            6 => {
                self.note("wound: damaged log", format_args!("{}", node.0));
                self.stop(node, closes_links)?;
                disk.damage_wal(self.random.random());
                &[Kind::DiskOld, Kind::DiskDamaged]
            }
            7 => {
                let space = pick(&mut self.random, &[Space::Data, Space::Data, Space::Once, Space::Meta]);
                let [start, end] = [(); 2].map(|()| self.any_cut(space));
                let span = Span { start: start.unwrap_or_default(), end };
                self.note("wound: damaged store", format_args!("{} in {space:?} {span:?}", node.0));
                disk.damage_span(space, span);
                self.harm.true_reports.extend([(Kind::DiskOld, node), (Kind::DiskDamaged, node)]);
                // The node runs on until it reads the span. Only a later start salvages it.
                self.harm.wound =
                    Some(Wound { node, life: life + 1 + u32::from(self.process(node).node().is_none()) });
                return Ok(());
            }
            8 => {
                self.restore_a_stop(node, closes_links)?;
                &[Kind::DiskOld]
            }
            _ => {
                // Half of the backups are a moment old, which no one's memory of the disk can show.
                let older = self.harm.backups.get(&node).and_then(|backups| backups.first()).cloned();
                let image = older.filter(|_| self.random.random()).unwrap_or_else(|| disk.image());
                let moment = self.random.random_range(0..self.scenario.think_time.min(100_000));
                self.run_for(moment)?;
                self.note("wound: old disk", format_args!("{}", node.0));
                self.stop(node, closes_links)?;
                disk.restore(&image);
                &[Kind::DiskOld]
            }
        };
        self.harm.true_reports.extend(reports.iter().map(|&kind| (kind, node)));
        self.harm.wound = Some(Wound { node, life: self.process(node).life + 1 });
        self.start(node)
    }

    /// The disk goes back to `image`, as if a drive's cache had lost it, or is emptied, perhaps on a new host.
    pub(super) fn forget(&mut self, node: ProcessId, image: &Image) -> Verdict {
        let (kind, closes_links) = (self.random.random_range(0..4), self.random.random());
        let replaces_host = kind == 0 && self.operator.is_idle();
        self.stop(node, closes_links && !replaces_host)?;
        if kind < 2 {
            self.note("wound: empty disk", format_args!("{}", node.0));
            self.process(node).disk.wipe();
        } else {
            self.note("wound: last synced moments lost", format_args!("{}", node.0));
            self.process(node).disk.restore(image);
        }
        if replaces_host {
            self.operator.begin_decision();
            self.rotate_key(node, true);
        }
        self.harm.true_reports.insert((Kind::DiskOld, node));
        self.harm.wound = Some(Wound { node, life: self.process(node).life + 1 });
        self.start(node)
    }

    /// The disk of a clean stop comes back after a later start, which may have been hidden from the approvers or from
    /// a peer. Another peer is silent by then.
    fn restore_a_stop(&mut self, node: ProcessId, closes_links: bool) -> Verdict {
        self.stop_cleanly(node)?;
        let (image, peer, silent) = (self.process(node).disk.image(), self.any_node(), self.any_node());
        let hidden = if self.random.random() { self.scenario.with_role(Role::Approver) } else { vec![peer] };
        self.network.cut(&[node], &hidden, true, true);
        self.start(node)?;
        let moment = self.random.random_range(0..=self.harm.storm_ends.saturating_sub(self.time));
        self.run_for(moment)?;
        self.note("wound: old disk with a clean stop", format_args!("{} unseen by {hidden:?}", node.0));
        self.stop(node, closes_links)?;
        self.stop(silent, closes_links)?;
        self.process(node).disk.restore(&image);
        self.network = Network::default();
        Ok(())
    }

    fn any_cut(&mut self, space: Space) -> Option<Bytes> {
        let cut = match space {
            Space::Meta => Bytes::from(vec![b'r', 0, 0, 0, self.random.random_range(0..4)]),
            Space::Data | Space::Once | Space::Past | Space::Kept | Space::Locks => {
                workload::any_boundary(&mut self.random)
            }
        };
        self.random.random::<bool>().then_some(cut)
    }

    /// Not if a range would lose two copies, or have nowhere to repair to.
    pub(super) fn can_lose(&self, nodes: &[ProcessId]) -> bool {
        let lost = [&self.harm.lost[..], nodes].concat();
        let holds_two =
            |holders: &Vec<ProcessId>| nodes.iter().filter(|node| holders.contains(node)).count() > 1;
        lost.len() <= self.log.map.death_limit()
            && has_room(self.log.map.charter(), &lost)
            && self.operator.pending_charter().is_none_or(|next| has_room(next, &lost))
            && !self.holders().iter().any(holds_two)
    }

    /// Destroys the nodes for good, if the cluster can bear that.
    pub(super) fn lose(&mut self, nodes: Vec<ProcessId>) -> Verdict {
        if !self.can_lose(&nodes) {
            return Ok(());
        }
        self.note(
            if nodes.len() > 1 { "wound: rack lost" } else { "wound: node lost" },
            format_args!("{nodes:?}"),
        );
        self.harm.lost.extend(&nodes);
        self.harm.deaths_possible = true;
        nodes.into_iter().try_for_each(|node| self.stop(node, false))
    }

    /// Forgets the wound if all of the node's copies have recovered.
    pub(super) fn close_wound(&mut self) {
        let Some(Wound { node, life }) = self.harm.wound else { return };
        let process = self.process(node);
        let Some(program) = process.node().filter(|_| process.life >= life) else { return };
        let recovered = self.ranges.all_newest().all(|shape| {
            shape.seat_of(node).is_none_or(|seat| {
                let copy = program.copy(shape.range).filter(|copy| copy.copy == seat.copy);
                copy.is_some_and(|copy| copy.ready && copy.consistent)
            })
        });
        if recovered {
            self.harm.wound = None;
        }
    }
}
