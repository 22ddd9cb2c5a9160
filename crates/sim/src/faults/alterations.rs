//! Changes to a copy that no checksum shows, so that only comparing copies can find them.
//!
//! An alteration travels in snapshots like any row. What the cluster must do depends on how many voters took
//! a snapshot while it was there, or had one that was not yet compared when it struck:
//!
//! | Such voters | What must happen |
//! |---|---|
//! | None | The altered copy is rebuilt, unaided |
//! | Some | That, or a dispute names the key, and the operator rewrites it. No sound copy is given up |
//! | Every sound one, from an altered source | Nothing is left to compare with |

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::disk::{Space, Store};
use countersign_types::order::{Cause, Order, Shape, Task};
use countersign_types::report::Kind;
use countersign_types::wire::replica::{Item, Piece};
use countersign_types::{Bytes, ProcessId, Role, Version, codec};

use crate::workload;
use crate::world::{Event, World};

/// The altered keys, which no client reads.
pub type Alterations = BTreeMap<Bytes, Alteration>;

#[derive(Default)]
pub struct Alteration {
    may_be_disputed: bool,
    /// The nodes that were sent it as voters or in a repair, when no comparison could come first.
    forced_on: BTreeSet<ProcessId>,
}

impl Alteration {
    pub fn had_to_reach_all(&self, shape: &Shape) -> bool {
        self.forced_on.len() + 1 >= shape.voters.len()
    }
}

impl World<'_> {
    pub(super) fn alter(&mut self, node: ProcessId) {
        let key = workload::unused_key(&mut self.random);
        self.note("wound: silent alteration", format_args!("{} at {key:?}", node.0));
        self.process(node).disk.store().put(Space::Data, key.clone(), Some(Bytes::from_static(b"rot")));
        self.harm.true_reports.insert((Kind::CopyDiverged, node));
        self.harm.alterations.entry(key).or_default();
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
            alteration.may_be_disputed |= spans.iter().any(|span| span.contains(key));
        }
    }

    /// Follows the alterations into a piece of a snapshot.
    pub fn note_piece(&mut self, to: ProcessId, piece: &Piece) {
        let Some(shape) = self.ranges.newest(piece.range).filter(|_| self.is_any_copy_altered()) else {
            return;
        };
        let is_forced = self.is_forced(shape, to);
        let items = codec::decode_each::<Item>(&piece.items).expect("a node packed them");
        for (key, alteration) in &mut self.harm.alterations {
            alteration.may_be_disputed |= is_forced && shape.span.contains(key);
            if items.iter().any(|item| item.key == key) {
                alteration.forced_on.extend(is_forced.then_some(to));
                self.harm.true_reports.insert((Kind::CopyDiverged, to));
                self.tally.add("alterations sent in snapshots", 1);
            }
        }
    }

    /// Whether a report of a dispute is true. If so, the operator rewrites the key that it names.
    pub fn hear_dispute(&mut self, detail: &str) -> bool {
        let is_named = |key: &Bytes| detail.ends_with(&format!("key \"{}\"", key.escape_ascii()));
        let named = self.harm.alterations.iter().find(|(key, it)| it.may_be_disputed && is_named(key));
        let Some(key) = named.map(|(key, _)| key.clone()) else { return false };
        self.note("reports of disputes", format_args!("{key:?}"));
        self.workload.disputed = Some(key);
        self.schedule(0, Event::Client(0));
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
