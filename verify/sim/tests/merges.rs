//! Explores every state that two ranges can reach in two attempts to merge, and shows that each guard is needed.
//!
//! Raft is checked elsewhere, so each range is one committed log, and a copy answers only from its end. Two nodes are
//! honest, and one of them may get an old disk. The third leads both ranges, consents to everything, and takes any step
//! for which it has the consents that the real rules ask for.

use countersign_rules::step::check_consents;
use countersign_types::order::{Seat, Shape, Step};
use countersign_types::{CopyId, ProcessId};
use indexmap::IndexSet;

const ATTEMPTS: u8 = 2;
const WRITES: u8 = 2;
const UPPER: usize = 0;
const LOWER: usize = 1;

const ONE_OWNER: &str = "only one range serves the key";
const RIGHT_READS: &str = "every copy that answers has the last write";
const NO_DEAD_END: &str = "in the end both nodes serve the key";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    FrozenCopiesAnswerNothing,
    FrozenRangesTakeNoWrite,
    AbsorbingNeedsAFrozenPartner,
    ThawingNeedsAnAbandonment,
    OneReceiptClosesBothOrders,
    PartnersAreOfThisAttempt,
    ApplyingNeedsThePartner,
    SnapshotsBuryTheUpperCopy,
}

/// A write of the upper range's one key, or a step of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Entry {
    Write(u8),
    Freeze(u8),
    Absorb(u8),
    Abandon(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    attempt: u8,
    is_open: [bool; 2],
    is_merged: bool,
}

const FIRST_MAP: Map = Map { attempt: 0, is_open: [true; 2], is_merged: false };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    /// How much of each log it has applied, if it has a copy.
    applied: [Option<u8>; 2],
    /// Both copies use one store.
    value: u8,
    map: Map,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    logs: [Vec<Entry>; 2],
    nodes: [Node; 2],
    map: Map,
    /// By range, step and node, in order. A signature outlasts whatever happens to its signer.
    consents: Vec<(usize, Entry, usize)>,
    written: u8,
    has_had_old_disk: bool,
}

fn last_step(entries: &[Entry]) -> Option<Entry> {
    entries.iter().copied().rfind(|entry| !matches!(entry, Entry::Write(_)))
}

fn is_frozen(entries: &[Entry]) -> bool {
    matches!(last_step(entries), Some(Entry::Freeze(_)))
}

fn has_absorbed(entries: &[Entry]) -> bool {
    matches!(last_step(entries), Some(Entry::Absorb(_)))
}

fn is_enough(entry: Entry, consents: impl Fn(usize) -> bool) -> bool {
    let voters = (0..3).map(|node| Seat { node: ProcessId(node), copy: CopyId(node.into()) }).collect();
    let step = match entry {
        Entry::Freeze(_) => Step::Freeze,
        Entry::Absorb(_) => Step::Absorb,
        _ => Step::Abandon { stalled: false },
    };
    check_consents(&Shape { voters, ..Shape::default() }, step, |node| node.0 == 2 || consents(node.0.into()))
        .is_ok()
}

struct Model {
    without: Option<Guard>,
}

impl State {
    fn applied(&self, node: usize, range: usize) -> Option<&[Entry]> {
        self.nodes[node].applied[range].map(|count| &self.logs[range][..count.into()])
    }

    fn is_current(&self, node: usize, range: usize) -> bool {
        self.applied(node, range) == Some(&self.logs[range])
    }

    /// The steps that the range may take next in this attempt.
    fn steps(&self, range: usize, attempt: u8) -> Vec<Entry> {
        let first = if range == UPPER { Entry::Freeze(attempt) } else { Entry::Absorb(attempt) };
        match last_step(&self.logs[range]) {
            Some(Entry::Freeze(frozen)) if frozen == attempt => vec![Entry::Abandon(attempt)],
            None => vec![first, Entry::Abandon(attempt)],
            Some(Entry::Abandon(ended)) if ended < attempt => vec![first, Entry::Abandon(attempt)],
            Some(_) => Vec::new(),
        }
    }

    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }
}

impl Model {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    /// Whether the node's copy of the range stands at this step.
    fn sees(&self, state: &State, node: usize, range: usize, step: Entry) -> bool {
        let is_alike = |own| std::mem::discriminant(&own) == std::mem::discriminant(&step);
        let own = state.applied(node, range).and_then(last_step);
        own.is_some_and(|own| own == step || (is_alike(own) && !self.has(Guard::PartnersAreOfThisAttempt)))
    }

    fn agrees(&self, state: &State, node: usize, range: usize, step: Entry) -> bool {
        match step {
            Entry::Freeze(_) => state.nodes[node].applied[LOWER].is_some(),
            Entry::Absorb(attempt) => {
                self.sees(state, node, UPPER, Entry::Freeze(attempt))
                    || !self.has(Guard::AbsorbingNeedsAFrozenPartner)
            }
            _ if range == UPPER && is_frozen(&state.logs[UPPER]) => {
                !state.nodes[node].map.is_open[LOWER]
                    || self.sees(state, node, LOWER, step)
                    || !self.has(Guard::ThawingNeedsAnAbandonment)
            }
            _ => true,
        }
    }

    fn answers(&self, state: &State, node: usize, range: usize) -> bool {
        let is_owner = match range {
            UPPER => !is_frozen(&state.logs[UPPER]) || !self.has(Guard::FrozenCopiesAnswerNothing),
            _ => has_absorbed(&state.logs[LOWER]),
        };
        is_owner && state.is_current(node, range)
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        if has_absorbed(&state.logs[LOWER]) && !is_frozen(&state.logs[UPPER]) {
            return Err(ONE_OWNER);
        }
        let is_stale = |node: usize| {
            state.nodes[node].value != state.written
                && [UPPER, LOWER].iter().any(|&range| self.answers(state, node, range))
        };
        if (0..2).any(is_stale) { Err(RIGHT_READS) } else { Ok(()) }
    }

    fn lead(&self, state: &State, range: usize, next: &mut Vec<State>) {
        let takes_writes = match range {
            UPPER => !is_frozen(&state.logs[UPPER]) || !self.has(Guard::FrozenRangesTakeNoWrite),
            _ => has_absorbed(&state.logs[LOWER]),
        };
        // Nothing is committed unless an honest copy holds it.
        if !(0..2).any(|node| state.is_current(node, range)) {
            return;
        }
        if takes_writes && state.written < WRITES {
            next.push(state.with(|it| {
                it.written += 1;
                it.logs[range].push(Entry::Write(it.written));
            }));
        }
        for step in state.steps(range, state.map.attempt) {
            if is_enough(step, |node| state.consents.contains(&(range, step, node))) {
                next.push(state.with(|it| {
                    it.logs[range].push(step);
                    it.consents.retain(|consent| consent.0 != range);
                }));
            }
        }
    }

    fn follow(&self, state: &State, node: usize, range: usize, next: &mut Vec<State>) {
        let (Some(count), Node { map, .. }) = (state.nodes[node].applied[range], state.nodes[node]) else {
            return;
        };
        let Some(&entry) = state.logs[range].get(usize::from(count)) else {
            let steps = state.steps(range, map.attempt).into_iter().filter(|_| map.is_open[range]);
            for step in steps.filter(|&step| self.agrees(state, node, range, step)) {
                if let Err(at) = state.consents.binary_search(&(range, step, node)) {
                    next.push(state.with(|it| it.consents.insert(at, (range, step, node))));
                }
            }
            return;
        };
        next.push(state.with(|it| {
            let own = &mut it.nodes[node];
            own.applied[range] = Some(count + 1);
            match entry {
                Entry::Write(value) => own.value = value,
                Entry::Absorb(attempt) => {
                    let has_partner = self.sees(state, node, UPPER, Entry::Freeze(attempt));
                    let lost =
                        if has_partner || !self.has(Guard::ApplyingNeedsThePartner) { UPPER } else { LOWER };
                    own.applied[lost] = None;
                }
                Entry::Freeze(_) | Entry::Abandon(_) => {}
            }
        }));
    }

    fn tend(&self, state: &State, node: usize, next: &mut Vec<State>) {
        let (own, other) = (state.nodes[node], state.nodes[1 - node]);
        next.push(state.with(|it| it.nodes[node].map = state.map));
        if own.applied[LOWER] < other.applied[LOWER]
            && state.applied(1 - node, LOWER).is_some_and(has_absorbed)
        {
            next.push(state.with(|it| {
                let upper = own.applied[UPPER].filter(|_| !self.has(Guard::SnapshotsBuryTheUpperCopy));
                it.nodes[node] = Node { applied: [upper, other.applied[LOWER]], value: other.value, ..own };
            }));
        }
        // Its disk goes back to any time before it absorbed.
        for count in (0..=state.logs[UPPER].len()).filter(|_| node == 0 && !state.has_had_old_disk) {
            let written = |entry: &Entry| if let Entry::Write(value) = entry { Some(*value) } else { None };
            let value = state.logs[UPPER][..count].iter().rev().find_map(written).unwrap_or(0);
            next.push(state.with(|it| {
                it.nodes[node] = Node { applied: [Some(count as u8), Some(0)], value, map: FIRST_MAP };
                it.has_had_old_disk = true;
            }));
        }
    }

    /// The command log takes receipts, and orders the next attempt.
    fn record(&self, state: &State, next: &mut Vec<State>) {
        let Map { attempt, is_open, is_merged } = state.map;
        for range in [UPPER, LOWER] {
            if last_step(&state.logs[range]) == Some(Entry::Abandon(attempt)) {
                next.push(state.with(|it| it.map.is_open[range] = false));
            }
        }
        if has_absorbed(&state.logs[LOWER]) {
            let is_open = [is_open[UPPER] && !self.has(Guard::OneReceiptClosesBothOrders), false];
            next.push(state.with(|it| it.map = Map { attempt, is_open, is_merged: true }));
        }
        if is_open == [false; 2] && !is_merged && attempt + 1 < ATTEMPTS {
            next.push(state.with(|it| it.map = Map { attempt: attempt + 1, ..FIRST_MAP }));
        }
    }

    /// Returns the number of states, or a broken property and the state that breaks it.
    fn explore(&self) -> Result<usize, (&'static str, State)> {
        let node = Node { applied: [Some(0); 2], value: 0, map: FIRST_MAP };
        let (logs, consents) = (Default::default(), Vec::new());
        let first =
            State { logs, nodes: [node; 2], map: FIRST_MAP, consents, written: 0, has_had_old_disk: false };
        let (mut states, mut at) = (IndexSet::<_, foldhash::fast::RandomState>::from_iter([first]), 0);
        while let Some(state) = states.get_index(at) {
            self.check(state).map_err(|property| (property, state.clone()))?;
            let mut next = Vec::new();
            self.record(state, &mut next);
            for one in 0..2 {
                self.lead(state, one, &mut next);
                self.tend(state, one, &mut next);
                [UPPER, LOWER].into_iter().for_each(|range| self.follow(state, one, range, &mut next));
            }
            let serves = |node| [UPPER, LOWER].iter().any(|&range| self.answers(state, node, range));
            if next.iter().all(|next| next == state) && !(0..2).all(serves) {
                return Err((NO_DEAD_END, state.clone()));
            }
            states.extend(next);
            at += 1;
        }
        Ok(at)
    }
}

#[test]
fn a_merge_loses_no_write_and_serves_no_old_one() {
    let explored = Model { without: None }.explore();
    let states =
        explored.unwrap_or_else(|(property, state)| panic!("it is not true that {property}: {state:?}"));
    println!("{states} states");
}

#[test]
fn each_guard_is_needed() {
    use Guard::*;
    let cases = [
        (FrozenCopiesAnswerNothing, RIGHT_READS),
        (FrozenRangesTakeNoWrite, RIGHT_READS),
        (AbsorbingNeedsAFrozenPartner, ONE_OWNER),
        (ThawingNeedsAnAbandonment, ONE_OWNER),
        (OneReceiptClosesBothOrders, ONE_OWNER),
        (PartnersAreOfThisAttempt, ONE_OWNER),
        (ApplyingNeedsThePartner, RIGHT_READS),
        (SnapshotsBuryTheUpperCopy, RIGHT_READS),
    ];
    for (guard, property) in cases {
        let broken = Model { without: Some(guard) }.explore().map_err(|(property, _)| property);
        assert_eq!(broken, Err(property), "without {guard:?}");
    }
}
