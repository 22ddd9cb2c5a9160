//! Changes to a copy that no checksum shows, so that only comparing copies can find them.
//!
//! An alteration travels in snapshots like any row. A copy that neither had it nor was sent it is never called
//! diverged. What else the cluster must do depends on the *heirs*: the other voters that took a snapshot
//! while it was there, or had one that was not yet compared when it struck.
//!
//! | Heirs | What must happen |
//! |---|---|
//! | None, or one among five voters | The altered copy is rebuilt, unaided |
//! | More | That, or a dispute names the key, and the operator rewrites it |
//! | Every other living voter, and each was sent the alteration | Nothing is left to compare with |

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::disk::{Space, Store};
use countersign_types::order::{Cause, Order, Shape, Task};
use countersign_types::wire::replica::{Item, Piece};
use countersign_types::{Bytes, ProcessId, RangeId, Role, Version, codec};

use crate::workload;
use crate::world::World;

/// The altered keys, which no client reads. None is altered twice, so no excuse passes from one to the next.
pub type Alterations = BTreeMap<Bytes, Alteration>;

pub struct Alteration {
    origin: ProcessId,
    /// Its origin, and the nodes that were sent it.
    carriers: BTreeSet<ProcessId>,
    heirs: BTreeSet<ProcessId>,
    was_disputed: bool,
    pub had_to_reach_all: bool,
}

impl World<'_> {
    pub(super) fn alter(&mut self, node: ProcessId) {
        let key = workload::unused_key(&mut self.random, self.harm.alterations.len());
        self.note("wound: silent alteration", format_args!("{} at {key:?}", node.0));
        self.process(node).disk.store().put(Space::Data, key.clone(), Some(Bytes::from_static(b"rot")));
        let alteration = Alteration {
            origin: node,
            carriers: [node].into(),
            heirs: BTreeSet::new(),
            was_disputed: false,
            had_to_reach_all: false,
        };
        self.harm.alterations.insert(key, alteration);
        self.scenario.with_role(Role::Node).into_iter().for_each(|node| self.note_unvetted(node));
    }

    /// Whether the node's copy is a voter, or will become one without being compared first.
    fn is_forced(&self, shape: &Shape, node: ProcessId) -> bool {
        let mut orders = self.log.orders.range((shape.range, 0)..(shape.range, Version::MAX));
        let is_repair = matches!(
            orders.next_back(),
            Some((_, Order { task: Task::Move { cause: Cause::Repair, .. }, .. }))
        );
        let has_lost_one = shape.voters.iter().any(|seat| self.log.map.is_dead(seat.node));
        is_repair || has_lost_one || shape.learner.is_none_or(|seat| seat.node != node)
    }

    /// Looks for earlier snapshots that are not yet compared. A node that is down is looked at when it starts.
    pub fn note_unvetted(&mut self, node: ProcessId) {
        let copies = self.process(node).node().into_iter().flat_map(|program| program.copies());
        let unvetted = copies.filter(|copy| !copy.vetted && self.is_forced(copy.shape, node));
        let spans: Vec<_> = unvetted.map(|copy| copy.shape.span.clone()).collect();
        for (key, alteration) in &mut self.harm.alterations {
            // A carrier was judged when it was sent the row. A learner promoted too early gets no excuse here.
            if !alteration.carriers.contains(&node) && spans.iter().any(|span| span.contains(key)) {
                alteration.heirs.insert(node);
            }
        }
    }

    /// Follows the alterations into a piece of a snapshot.
    pub fn note_piece(&mut self, to: ProcessId, piece: &Piece) {
        let Some(shape) = self.ranges.newest(piece.range).filter(|_| self.is_any_copy_altered()) else {
            return;
        };
        let is_forced = self.is_forced(shape, to);
        let living = shape.voters.iter().map(|seat| seat.node).filter(|node| !self.harm.lost.contains(node));
        let items = codec::decode_each::<Item>(&piece.items).expect("a node packed them");
        for (key, it) in &mut self.harm.alterations {
            if is_forced && to != it.origin && shape.span.contains(key) {
                it.heirs.insert(to);
            }
            if items.iter().any(|item| item.key == key) {
                it.carriers.insert(to);
                let was_forced = |node| node == it.origin || it.heirs.contains(&node);
                it.had_to_reach_all |=
                    living.clone().all(|node| it.carriers.contains(&node) && was_forced(node));
                self.tally.add("alterations sent in snapshots", 1);
            }
        }
    }

    /// Whether the node's copy of the range can ever have held an alteration.
    pub fn may_have_diverged(&self, node: ProcessId, range: RangeId) -> bool {
        let mut carried = self.harm.alterations.iter().filter(|(_, it)| it.carriers.contains(&node));
        carried.any(|(key, _)| self.ranges.has_held(range, key))
    }

    /// Whether a report of a dispute is true. If so, the operator rewrites the key that it names.
    pub fn hear_dispute(&mut self, range: RangeId, detail: &str) -> bool {
        let Some(shape) = self.ranges.newest(range) else { return false };
        // With fewer, a majority is sound and has two copies that owe each other nothing. The leader may
        // already count one voter less than has been committed.
        let voters = shape.voters.len() - usize::from(self.log.map.order(range).is_some());
        let least_heirs = ((voters - 1) / 2).max(1);
        let is_named = |key: &Bytes| detail.ends_with(&format!("key \"{}\"", key.escape_ascii()));
        let Some((key, alteration)) = self.harm.alterations.iter_mut().find(|(key, _)| is_named(key)) else {
            return false;
        };
        alteration.was_disputed |= alteration.heirs.len() >= least_heirs;
        if !alteration.was_disputed {
            return false;
        }
        let key = key.clone();
        self.note("reports of disputes", format_args!("{key:?}"));
        true
    }

    pub(super) fn is_any_copy_altered(&self) -> bool {
        self.harm.alterations.keys().any(|key| {
            let shapes = self.ranges.all_newest().filter(|shape| shape.span.contains(key));
            shapes.flat_map(Shape::members).any(|seat| {
                let disk = &self.process(seat.node).disk;
                [disk.contents(Space::Data), disk.durable_contents(Space::Data)]
                    .iter()
                    .any(|d| d.contains_key(key))
            })
        })
    }
}
