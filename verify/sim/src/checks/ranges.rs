//! The ranges: their committed memberships obey R1 to R4, and their logs and leaders obey Raft.

use std::collections::{BTreeMap, BTreeSet};

use countersign_node::{CopyView, Node};
use countersign_types::dispute::DisputeStep;
use countersign_types::feed::Stamp;
use countersign_types::order::{Order, Seat, Shape, Step, Task};
use countersign_types::wire::raft::{Index, Position, RaftMessage, Term};
use countersign_types::wire::replica::{Action, Body, Note, Summary};
use countersign_types::{CopyId, Hash, ProcessId, RangeId, Role, Span, Version};

use super::Log;
use crate::Verdict;
use crate::world::World;

/// The most steps that one order takes, and the most if it changes which voter is to leave.
const MAX_STEPS: Version = 3;
const MAX_JOINT_STEPS: Version = 8;
const MAX_RESIZE_STEPS: Version = 5;

/// Enough of a copy to tell that it has not changed since it was last checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Glance {
    range: RangeId,
    copy: CopyId,
    version: Version,
    term: Term,
    applied: Position,
    last: Position,
    leads: bool,
    ready: bool,
}

impl Glance {
    fn at(view: &CopyView<'_>) -> Self {
        let CopyView { copy, shape, term, applied, last, leads, ready, .. } = *view;
        Self { range: shape.range, copy, version: shape.version, term, applied, last, leads, ready }
    }
}

#[derive(Default)]
struct History {
    shapes: BTreeMap<Version, Shape>,
    committed: BTreeMap<Index, Term>,
    /// The newest position that was known to be committed by the end of each term.
    committed_by: BTreeMap<Term, Position>,
    /// Each term's leader, with its node's life.
    leaders: BTreeMap<Term, (CopyId, u32)>,
    /// The keys that it came to have by each merge, under the version that followed.
    merges: BTreeMap<Version, Span>,
    /// The newest version that each copy has been ready at.
    reached: BTreeMap<CopyId, Version>,
    /// The stamp of the copies that have applied the log with this hash.
    stamps: BTreeMap<(Index, Hash), Stamp>,
}

#[derive(Default)]
pub struct Ranges {
    histories: BTreeMap<RangeId, History>,
    glances: BTreeMap<ProcessId, Vec<Glance>>,
    /// Each range that another has absorbed, with its last version.
    absorbed: BTreeMap<RangeId, Version>,
    /// The entries that settle disputes.
    settlements: BTreeSet<(RangeId, Index)>,
    /// Counts the steps of moves, splits, snapshots, elections and recoveries, and who took the last.
    pub delicate_steps: u64,
    pub last_delicate: Option<ProcessId>,
}

impl Ranges {
    pub fn newest(&self, range: RangeId) -> Option<&Shape> {
        self.histories.get(&range)?.shapes.values().next_back()
    }

    pub fn all_newest(&self) -> impl Iterator<Item = &Shape> {
        self.histories
            .keys()
            .filter(|range| !self.absorbed.contains_key(range))
            .filter_map(|&range| self.newest(range))
    }

    /// Whether any of these keys is the range's, or ever was.
    pub fn has_held(&self, range: RangeId, keys: &Span) -> bool {
        let mut shapes = self.histories.get(&range).into_iter().flat_map(|history| history.shapes.values());
        shapes.any(|shape| shape.span.overlaps(keys))
    }

    /// Whether the node has ever had a seat in a range with any of these keys.
    pub fn has_seated(&self, node: ProcessId, keys: &Span) -> bool {
        let mut shapes = self.histories.values().flat_map(|history| history.shapes.values());
        shapes.any(|shape| shape.span.overlaps(keys) && shape.seat_of(node).is_some())
    }

    /// For a liar's second twin, which may consent to a step although nothing else of it is checked.
    pub fn note_reached(&mut self, twin: &Node) {
        twin.copies()
            .for_each(|view| self.histories.entry(view.shape.range).or_default().note_reached(&view));
    }

    /// No leader can tell whether a liar that consents to a removal has caught up.
    pub(super) fn note_liars_word(&mut self, note: &Note) {
        if let (Body::Consent { version, step: Step::Remove { .. }, .. }, Some(history)) =
            (&note.body, self.histories.get_mut(&note.range))
        {
            history.reached.entry(note.from).and_modify(|reached| *reached = (*version).max(*reached));
        }
    }

    /// The last entry that any copy has applied.
    pub fn applied(&self, range: RangeId) -> Position {
        let last = self.histories.get(&range).and_then(|history| history.committed.last_key_value());
        last.map_or_else(Position::default, |(&index, &term)| Position { term, index })
    }

    /// Whether the node has applied a settlement since its copies were last looked at.
    pub fn has_just_settled(&self, id: ProcessId, node: &Node) -> bool {
        self.settlements.iter().any(|&(range, index)| {
            let before = self.glances.get(&id).into_iter().flatten().find(|it| it.range == range);
            before.is_none_or(|it| it.applied.index < index)
                && node.copy(range).is_some_and(|copy| copy.applied.index >= index)
        })
    }

    pub fn is_absorbed(&self, range: RangeId) -> bool {
        self.absorbed.contains_key(&range)
    }

    /// The keys of each committed merge that a copy of this shape has just applied, or has yet to.
    pub fn merges_ahead_of(&self, shape: &Shape) -> impl Iterator<Item = &Span> {
        let merges = self.histories.get(&shape.range).map(|history| history.merges.range(shape.version..));
        merges.into_iter().flatten().map(|(_, span)| span)
    }

    /// A range takes another's keys only while that one is frozen, which it then is for good.
    fn check_merges(&mut self, log: &Log, shape: &Shape) -> Verdict {
        let order = shape.version.checked_sub(1).and_then(|version| log.orders.get(&(shape.range, version)));
        if let Some(Order { task: Task::Absorb { upper, end }, .. }) = order
            && shape.span.end == *end
        {
            let last = self.newest(upper.range);
            let is_frozen = last.is_some_and(|last| last.is_frozen && last.version == upper.version + 1);
            ensure!(is_frozen, "{shape:?} has taken the keys of {last:?}");
            self.absorbed.insert(upper.range, upper.version + 1);
            self.histories.entry(shape.range).or_default().merges.insert(shape.version, shape.span.clone());
        }
        let is_past_its_end = self.absorbed.get(&shape.range).is_some_and(|last| shape.version > *last);
        ensure!(!is_past_its_end, "{shape:?} goes on, although another range has its keys");
        Ok(())
    }

    pub(super) fn note_delicate(&mut self, node: ProcessId) {
        self.delicate_steps += 1;
        self.last_delicate = Some(node);
    }
}

impl History {
    fn note_reached(&mut self, view: &CopyView<'_>) {
        if view.ready {
            let reached = self.reached.entry(view.copy).or_default();
            *reached = view.shape.version.max(*reached);
        }
    }

    /// Copies that differ in their stamps can agree on no image, and on no record for the change feed.
    fn check_stamp(&mut self, id: ProcessId, summary: &Summary) -> Verdict {
        let Summary { applied, chain, stamp, ref shape, .. } = *summary;
        let (known, range) = (*self.stamps.entry((applied.index, chain)).or_insert(stamp), shape.range);
        ensure!(known == stamp, "node {} has {stamp:?} for {known:?} at {applied:?} of range {range}", id.0);
        Ok(())
    }

    /// Returns whether the shape is new.
    fn check_shape(&mut self, log: &Log, shape: &Shape) -> Verdict<bool> {
        if let Some(known) = self.shapes.get(&shape.version) {
            ensure!(known == shape, "one version has two shapes: {known:?} and {shape:?}");
            return Ok(false);
        }
        ensure!(shape.voters.len() >= 3, "R1: too few voters in {shape:?}");
        let before = self.shapes.range(..shape.version).next_back().map(|(_, before)| before);
        if let Some(before) = before.filter(|before| before.version + 1 == shape.version) {
            check_step(log, before, shape)?;
        }
        if let Some(after) = self.shapes.get(&(shape.version + 1)) {
            check_step(log, shape, after)?;
        }
        self.shapes.insert(shape.version, shape.clone());
        Ok(true)
    }

    /// Returns whether the copy has just become leader. In a range that has seated a liar, its votes can elect any copy, and
    /// two in one term.
    fn check_raft(&mut self, view: &CopyView<'_>, life: u32, are_votes_false: bool) -> Verdict<bool> {
        let CopyView { applied, term, last, .. } = *view;
        let known = *self.committed.entry(applied.index).or_insert(applied.term);
        ensure!(known == applied.term, "two entries were committed at one index: term {known} and {view:?}");
        let by_term = self.committed_by.entry(term).or_default();
        *by_term = applied.max(*by_term);
        if !view.leads {
            return Ok(false);
        }
        if let Some(&leader) = self.leaders.get(&term) {
            ensure!(
                are_votes_false || leader == (view.copy, life),
                "a term has two leaders: {leader:?} and {view:?}"
            );
            return Ok(false);
        }
        self.leaders.insert(term, (view.copy, life));
        let owed = self.committed_by.range(..term).map(|(_, position)| position.index).max().unwrap_or(0);
        ensure!(are_votes_false || last.index > owed, "a new leader lacks committed entry {owed}: {view:?}");
        Ok(true)
    }
}

fn is_resizing(log: &Log, shape: &Shape) -> bool {
    let order = log.orders.range((shape.range, 0)..(shape.range, shape.version)).next_back();
    order.is_some_and(|(_, order)| matches!(order.task, Task::Resize { .. }))
}

fn check_step(log: &Log, before: &Shape, after: &Shape) -> Verdict {
    let only_in =
        |one: &Shape, other: &Shape| one.voters.iter().filter(|seat| !other.voters.contains(seat)).count();
    ensure!(
        only_in(before, after) + only_in(after, before) <= 1,
        "R2: {before:?} became {after:?} in one step"
    );
    let most_steps = match before.has_equal_votes() {
        // Whether a resize has got as far as its second learner, only its order shows.
        true if before.learner.is_some() && is_resizing(log, before) => MAX_RESIZE_STEPS,
        true => MAX_STEPS,
        false if before.joint.is_some() => MAX_JOINT_STEPS,
        false => MAX_RESIZE_STEPS,
    };
    let since = (before.range, after.version.saturating_sub(most_steps));
    let order = log.orders.range(since..(before.range, after.version)).next_back();
    let is_new = |seat: &Seat| before.members().all(|member| member != *seat);
    let is_ordered = order.is_some_and(|(_, order)| match &order.task {
        task @ (Task::Move { .. } | Task::Resize { .. }) => {
            before.span == after.span && after.members().filter(is_new).all(|s| task.arriving().contains(&s))
        }
        Task::Freeze { .. } => before.voters == after.voters && before.span == after.span,
        Task::Absorb { end, .. } => {
            before.voters == after.voters && (before.span == after.span || after.span.end == *end)
        }
        Task::Split { at, .. } => {
            before.voters == after.voters
                && (before.span == after.span || after.span.end.as_ref() == Some(at))
        }
    });
    if let Some((_, Order { task: Task::Resize { pair, .. }, .. })) = order {
        let stays = |seat: &Seat| after.voters.contains(seat) || pair.contains(seat);
        ensure!(before.voters.iter().all(stays), "R2: {before:?} lost a voter that its order does not name");
    }
    ensure!(is_ordered, "R4: no certified order leads from {before:?} to {after:?}");
    Ok(())
}

impl World<'_> {
    pub fn check_copies(&mut self, id: ProcessId) -> Verdict {
        let process = &self.processes[usize::from(id.0)];
        let Some(node) = process.node() else { return Ok(()) };
        let has_strayed = self.has_strayed(id);
        let glances = self.ranges.glances.entry(id).or_default();
        glances.truncate(node.copies().count());
        let (mut news, mut shapes) = (Vec::new(), Vec::new());
        for (at, view) in node.copies().enumerate() {
            let glance = Glance::at(&view);
            let before = glances.get(at).copied();
            match glances.get_mut(at) {
                Some(known) if *known == glance => continue,
                Some(known) => *known = glance,
                None => glances.push(glance),
            }
            let history = self.ranges.histories.entry(glance.range).or_default();
            history.note_reached(&view);
            if has_strayed {
                continue;
            }
            history.check_stamp(id, node.summary(glance.range).expect("it has a copy"))?;
            if history.check_shape(&self.log, view.shape)? {
                news.push((
                    if view.shape.is_frozen { "ranges frozen" } else { "memberships" },
                    format!("{:?}", view.shape),
                ));
                shapes.push(view.shape.clone());
            }
            let liar = self.scenario.lying_node.filter(|_| self.mode.forks());
            let has_seated = |liar| history.shapes.values().any(|shape| shape.seat_of(liar).is_some());
            let are_votes_false = liar.is_some_and(has_seated);
            if history.check_raft(&view, process.life, are_votes_false)? {
                news.push(("elections won", format!("node {} {glance:?}", id.0)));
            }
            if view.ready && before.is_some_and(|before| before.range == glance.range && !before.ready) {
                news.push(("copies recovered", format!("node {} {glance:?}", id.0)));
            }
        }
        let absorbed = self.ranges.absorbed.len();
        shapes.iter().try_for_each(|shape| self.ranges.check_merges(&self.log, shape))?;
        self.tally.add("ranges merged", (self.ranges.absorbed.len() - absorbed) as u64);
        for (what, detail) in news {
            self.ranges.note_delicate(id);
            self.note(what, format_args!("{detail}"));
        }
        Ok(())
    }

    pub fn trace_copies(&mut self) {
        let nodes = self.processes.iter().filter_map(|process| Some((process.id.0, process.node()?)));
        let copies =
            nodes.flat_map(|(id, node)| node.copies().map(move |view| format!("node {id} {view:?}")));
        copies
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|copy| self.trace(format_args!("* at the end: {copy}")));
        for node in self.scenario.with_role(Role::Node) {
            let (program, mut store) = (self.process(node).node(), self.process(node).disk.store());
            let ranges =
                program.into_iter().flat_map(|it| it.copies().map(move |copy| (it, copy.shape.range)));
            let state =
                |(it, range): (&Node, _)| (range, it.sessions(range, &mut store), it.summary(range).cloned());
            for (range, sessions, summary) in Vec::from_iter(ranges.map(state)) {
                self.trace(format_args!(
                    "node {} ends with the summary of range {range}: {summary:?}",
                    node.0
                ));
                self.trace(format_args!("node {} ends with sessions of range {range}: {sessions:?}", node.0));
            }
            for space in countersign_kv::SPACES {
                for (key, value) in self.process(node).disk.contents(space) {
                    self.trace(format_args!("node {} ends with {space:?} {key:?} = {value:?}", node.0));
                }
            }
        }
    }

    /// R3: a removal is proposed only when enough of the remaining voters have caught up.
    pub(super) fn check_note(&mut self, from: ProcessId, note: &Note) -> Verdict {
        let Body::Raft(
            RaftMessage::Append(slice) | RaftMessage::Early(slice) | RaftMessage::Fetched { slice, .. },
        ) = &note.body
        else {
            return Ok(());
        };
        let entries = (slice.after.index + 1..).zip(slice.entries.iter());
        for (index, entry) in entries.filter(|(index, entry)| entry.is_intact(*index)) {
            let action = <Action>::from_payload(&entry.payload);
            if matches!(&action, Ok(Action::Dispute(step)) if matches!(**step, DisputeStep::Settle(_))) {
                self.ranges.settlements.insert((note.range, index));
            }
            let (Ok(Action::Change(change)), Body::Raft(RaftMessage::Append(_))) = (action, &note.body)
            else {
                continue;
            };
            self.ranges.note_delicate(from);
            let Step::Remove { seat: leaving, failed } = change.step else { continue };
            // The sender may have committed the step before in this same turn.
            self.check_copies(from)?;
            let history = self.ranges.histories.entry(note.range).or_default();
            let Some(shape) = history.shapes.get(&change.version) else { continue };
            let has_caught_up = |seat: &&Seat| history.reached.get(&seat.copy) >= Some(&change.version);
            let caught_up =
                shape.voters.iter().filter(|&&seat| seat != leaving).filter(has_caught_up).count();
            let majority_of_rest = (shape.voters.len() - 1) / 2 + 1;
            let needed = if failed { majority_of_rest } else { majority_of_rest.max(3) };
            ensure!(
                caught_up >= needed,
                "R3: {leaving:?} is leaving {shape:?} with {caught_up} voters caught up"
            );
        }
        Ok(())
    }
}
