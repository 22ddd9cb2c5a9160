//! What the cluster must come to by itself, once the faults are over.

use std::collections::BTreeMap;

use countersign_types::disk::Space;
use countersign_types::order::{Order, Shape};
use countersign_types::{Bytes, ProcessId, Role, Span};

use crate::faults::is_marked;
use crate::process::Process;
use crate::world::World;
use crate::{MS, Micros, SECOND, Verdict};

/// A stalled node is skipped for ten times the charter's time, and the moves home come after that.
const PATIENCE: Micros = 120 * SECOND;
const LOOK_EVERY: Micros = 250 * MS;
const NO_REPAIR: &str = "no repair";

impl World<'_> {
    pub fn await_repair(&mut self) -> Verdict {
        self.workload.closing = true;
        let deadline = self.time + PATIENCE;
        while let Err(lack) = self.check_settled(&[]) {
            ensure!(self.time < deadline, "{NO_REPAIR}: {lack}");
            self.run_for(LOOK_EVERY)?;
        }
        Ok(())
    }

    /// The same after alterations, when a range may rightly stay down. All others must settle as ever. Returns the
    /// keys that wait.
    pub fn await_repair_or_refusal(&mut self) -> Verdict<Vec<Span>> {
        let Err(lack) = self.await_repair() else { return Ok(Vec::new()) };
        let waiting = self.keys_with_an_altered_source();
        ensure!(lack.starts_with(NO_REPAIR) && !waiting.is_empty(), "{lack}");
        self.note("seeds that end with only an altered source", format_args!("{lack}"));
        self.check_settled(&waiting).map_err(|lack| format!("{NO_REPAIR} beside {waiting:?}: {lack}"))?;
        self.workload.gives_up = true;
        ensure!(self.run_until(PATIENCE, |world| world.workload.is_idle())?, "a client is still waiting");
        Ok(waiting)
    }

    /// A ticket covers all of a node's waits, so one source that may be altered holds up the rest.
    fn keys_with_an_altered_source(&self) -> Vec<Span> {
        let unsigned = self.single_sources().filter(|&(.., is_sound)| !is_sound);
        let mut spans = Vec::new();
        for node in unsigned.filter_map(|(id, ..)| self.process(id).node()) {
            let waits = node.single_sources().into_iter().flat_map(|(_, waits)| waits);
            // A copy from before a split still owns the child's keys on its node.
            let shapes =
                waits.flat_map(|(range, _)| [node.copy(range).map(|it| it.shape), self.ranges.newest(range)]);
            spans.extend(shapes.flatten().map(|shape| shape.span.clone()));
        }
        spans
    }

    /// It passes over the ranges that have some of the `waiting` keys.
    fn check_settled(&self, waiting: &[Span]) -> Verdict {
        let map = &self.log.map;
        let waits = |keys: &Span| waiting.iter().any(|span| span.overlaps(keys));
        let range_waits = |range| map.span(range).is_some_and(|keys| waits(&keys));
        for process in self.processes.iter().filter(|process| process.role != Role::Observer) {
            let (name, is_lost) = (self.scenario.name(process.id), self.harm.lost.contains(&process.id));
            ensure!(
                map.is_dead(process.id) == is_lost || map.charter().role(process.id).is_none(),
                "{name} is lost ({is_lost}), and the map says otherwise"
            );
            let height = process.program.as_ref().map(|program| program.chain().head().height);
            ensure!(is_lost || height == Some(map.height()), "{name} is at {height:?} of {}", map.height());
        }
        // A merge needs both of its halves.
        let is_held_up = |order: &Order| {
            range_waits(order.range) || order.partner().is_some_and(|it| range_waits(it.range))
        };
        let open = map.orders().find(|order| !is_held_up(order));
        ensure!(open.is_none(), "an order is open: {open:?}");
        let mut merges = map.ranges().filter_map(|upper| Some([map.joining(upper)?, upper]));
        let merge = merges.find(|halves| !halves.iter().copied().any(range_waits));
        ensure!(merge.is_none(), "a merge is under way: {merge:?}");
        ensure!(map.dial().is_none() || !waiting.is_empty(), "the dial still turns: {:?}", map.dial());
        ensure!(map.draw_due().is_none(), "a new range still waits for its seed");
        for shape in map.ranges().filter_map(|range| map.shape(range)).filter(|it| !waits(&it.span)) {
            ensure!(map.due(shape.range).is_none(), "{shape:?} is owed {:?}", map.due(shape.range));
            let copies = usize::from(map.charter().limits.copies);
            ensure!(shape.voters.len() == copies, "{shape:?} should have {copies} copies");
            let home = map.home(shape.range).filter(|_| map.dial().is_none());
            let is_home =
                home.is_none_or(|cell| shape.voters.iter().all(|seat| cell.nodes.contains(&seat.node)));
            ensure!(is_home, "{shape:?} is not in its cell, {home:?}");
            self.check_equal_copies(&shape)?;
        }
        for (id, node) in self.processes.iter().filter_map(|process| Some((process.id, process.node()?))) {
            let stray = node
                .copies()
                .filter(|copy| !waits(&copy.shape.span))
                .find(|copy| map.voters(copy.shape.range).iter().all(|seat| seat.node != id));
            ensure!(stray.is_none(), "node {} keeps a removed copy: {stray:?}", id.0);
        }
        let has_locks = |shape: &Shape| !self.contents(shape.voters[0].node, Space::Locks, shape).is_empty();
        let locked = map.ranges().filter_map(|range| map.shape(range)).find(has_locks);
        ensure!(locked.is_none() || !waiting.is_empty(), "a transaction is left in {locked:?}");
        self.check_all_sound(waiting)?;
        ensure!(self.operator.is_idle(), "the operator's decision is not settled");
        // A client may be waiting for those keys. It is told to give up, and all other keys are then read back.
        ensure!(self.workload.is_idle() || !waiting.is_empty(), "a client is still waiting");
        Ok(())
    }

    fn check_equal_copies(&self, shape: &Shape) -> Verdict {
        let mut leaders = 0;
        for seat in &shape.voters {
            let copy = self.process(seat.node).node().and_then(|node| node.copy(shape.range));
            let is_whole = copy.is_some_and(|c| {
                c.copy == seat.copy && c.shape == shape && c.ready && c.consistent && c.checked
            });
            ensure!(is_whole, "node {}'s copy of {shape:?} is {copy:?}", seat.node.0);
            leaders += usize::from(copy.is_some_and(|copy| copy.leads));
        }
        ensure!(leaders == 1, "{shape:?} has {leaders} leaders");
        for space in countersign_kv::SPACES {
            let mut contents = shape.voters.iter().map(|seat| self.contents(seat.node, space, shape));
            let first = contents.next().unwrap_or_default();
            ensure!(contents.all(|other| other == first), "the copies of {shape:?} differ in {space:?}");
            let is_old_value =
                |key: &Bytes| space == Space::Past && countersign_kv::snapshot::epoch_of(key).is_some();
            ensure!(!first.keys().any(is_old_value), "{shape:?} still keeps old values for snapshots");
            // A range may have split at an invented key, which then names its list of snapshots.
            let is_list = |key: &Bytes| {
                space == Space::Past && **key == *countersign_kv::snapshot::list_key(&shape.span)
            };
            let altered =
                first.iter().find(|(key, value)| (is_marked(key) && !is_list(key)) || is_marked(value));
            ensure!(altered.is_none(), "the alteration of {altered:?} has spread to every copy");
        }
        Ok(())
    }

    fn contents(&self, node: ProcessId, space: Space, shape: &Shape) -> BTreeMap<Bytes, Bytes> {
        self.process(node).contents(space, &countersign_kv::span_in(space, &shape.span))
    }
}

impl Process {
    /// What its store holds, with the locks that it has yet to write there.
    pub(super) fn contents(&self, space: Space, span: &Span) -> BTreeMap<Bytes, Bytes> {
        let mut contents = self.disk.contents_within(space, span);
        contents.extend(
            self.node().filter(|_| space == Space::Locks).into_iter().flat_map(|it| it.unstored_locks()),
        );
        contents.retain(|key, _| span.contains(key));
        contents
    }
}
