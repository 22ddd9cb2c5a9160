//! The floor that writes carry, below which a range runs nothing more of this session.
//!
//! It keeps two promises. A write runs under one of its numbers at most, and a write whose outcome is unknown never
//! lands after a later one to the same keys.

use std::collections::BTreeMap;
use std::ops::Bound;

use countersign_types::command::Command;
use countersign_types::encoded::Form;
use countersign_types::{Bytes, Millis, Now, Span};

use crate::Router;
use crate::table::{Pending, Stage};

/// Later writes to `span` wait until the floor has passed `number`, whose outcome is unknown. Mostly it has already,
/// since earlier numbers have earlier deadlines.
pub struct Fence {
    number: u64,
    span: Span,
    waiting: Vec<u64>,
}

#[derive(Default)]
pub struct Floor {
    /// The first number of each write that has had several and may still run, by its present one.
    pub renumbered: BTreeMap<u64, u64>,
    /// By their first keys, and none overlaps another. A stall amid a snapshot can leave tens of thousands.
    pub fences: BTreeMap<Bytes, Fence>,
}

impl Floor {
    /// The last one that has any of these keys.
    fn fence_in(&mut self, span: &Span) -> Option<&mut Fence> {
        let end = span.end.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let (_, last) = self.fences.range_mut::<Bytes, _>((Bound::Unbounded, end)).next_back()?;
        last.span.overlaps(span).then_some(last)
    }

    /// It takes in those that it overlaps, which can only make writes wait longer.
    fn add(&mut self, mut new: Fence) {
        while let Some(start) = self.fence_in(&new.span).map(|it| it.span.start.clone())
            && let Some(Fence { number, span, mut waiting }) = self.fences.remove(&start)
        {
            waiting.append(&mut new.waiting);
            let end = new.span.end.zip(span.end).map(|(one, other)| one.max(other));
            let span = Span { start: new.span.start.min(start), end };
            new = Fence { number: new.number.max(number), span, waiting };
        }
        if !new.span.is_empty() {
            self.fences.insert(new.span.start.clone(), new);
        }
    }
}

impl Router {
    /// It never lies between the numbers of one write, since a range would forget the first and still run the last.
    pub(crate) fn write_floor(&mut self) -> u64 {
        let lower = |floor: u64, (&number, &first)| if number >= floor { floor.min(first) } else { floor };
        let floor = self.floor.renumbered.iter().rev().fold(self.table.floor(), lower);
        self.floor.renumbered.retain(|&number, _| number >= floor);
        floor
    }

    /// The keys that a write could change, however the ranges have split or merged by then.
    fn reach(&self, pending: &Pending) -> Span {
        let map = self.chain.map();
        match (pending.command.form == Form::Other).then(|| pending.command.decode()) {
            Some(Command::Purge { span }) => span,
            _ => map.span(map.route(pending.command.route())).unwrap_or_default(),
        }
    }

    pub(crate) fn fence(&mut self, number: u64, unknown: &Pending) {
        let span = self.reach(unknown);
        self.floor.add(Fence { number, span, waiting: Vec::new() });
    }

    /// Parks a new write that lies behind a fence, and returns whether it has.
    pub(crate) fn wait_at_fence(&mut self, now: Now, number: u64) -> bool {
        let Some(write) = self.table.get(number).filter(|it| it.command.writes) else { return false };
        let span = self.reach(write);
        let Some(fence) = self.floor.fence_in(&span) else {
            return false;
        };
        fence.waiting.push(number);
        self.table.enter(number, Stage::Parked, now.steady_ms, Millis::MAX);
        true
    }

    pub(crate) fn lift_fences(&mut self, now: Now, floor: u64) {
        let lifted: Vec<_> = self.floor.fences.extract_if(.., |_, fence| fence.number < floor).collect();
        for number in lifted.into_iter().flat_map(|(_, fence)| fence.waiting) {
            if self.table.is_parked(number) && !self.wait_at_fence(now, number) {
                self.dispatch(now, number, 0);
            }
        }
    }
}

#[test]
fn every_key_of_any_three_fences_stays_behind_one_that_is_no_lower_and_other_keys_behind_none() {
    let span =
        |start: u8, end: u8| Span { start: vec![start].into(), end: (end < 4).then(|| vec![end].into()) };
    for drawn in 0..20_u32.pow(3) {
        let spans = [1, 20, 400].map(|it| (drawn / it % 20) as u8).map(|it| span(it % 4, it / 4));
        let (mut floor, numbers) = (Floor::default(), [2, 3, 1]);
        for (span, number) in spans.iter().cloned().zip(numbers) {
            floor.add(Fence { number, span, waiting: Vec::new() });
        }
        for key in (0..4).map(|it| span(it, it + 1)) {
            let needed = spans.iter().zip(numbers).filter(|it| it.0.overlaps(&key)).map(|it| it.1).max();
            let found = floor.fence_in(&key).map(|it| it.number);
            assert!(found >= needed && found.is_some() == needed.is_some(), "{key:?} in {spans:?}");
        }
    }
}
