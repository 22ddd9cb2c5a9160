//! Decides which tables have their filters in memory, and how small those are [folded](super::table::Sieve).
//!
//! A new `ONCE` id asks a filter in every run, and each that passes it in error costs a read, however small the run is.
//! So when memory is short the largest runs' filters are folded first: they save the most for the same loss.

use std::collections::BTreeSet;

use countersign_types::disk::Space;

use super::manifest::{SPACES, Version};
use super::run::Run;
use super::shared::Shared;
use super::table::Tables;
use crate::limits::*;

/// The part of absent keys that pass a filter when 1, 2, 3 or 4 of its lines are folded into one, and without a filter.
const PASSING: [f64; 5] = [0.003, 0.04, 0.14, 0.3, 1.0];
const DROPPED: usize = PASSING.len();
/// Rows have a better use for the room of a fold that costs a lookup less than this part of a read, if it frees at least
/// this part of the filters' usual share. Folding a small run costs as much, and frees next to nothing.
const CHEAP_LOSS: f64 = 0.05;
const WORTH_PART: usize = 8;
/// A run that lacks a key which exists mostly lacks its tag too, and then has two chances to say so.
const PRESENT_KEYS_WEIGHT: f64 = 0.25;

struct Choice<'a> {
    run: &'a Run,
    filter_bytes: usize,
    /// The part of the lookups in its space that ask it for a key which it lacks.
    weight: f64,
    fold: usize,
}

impl Choice<'_> {
    fn bytes_at(&self, fold: usize) -> usize {
        if fold == DROPPED { 0 } else { self.filter_bytes / fold }
    }

    /// The reads that the next fold adds to a lookup.
    fn loss(&self) -> f64 {
        self.weight * (PASSING[self.fold] - PASSING[self.fold - 1])
    }

    fn freed_bytes(&self) -> usize {
        self.bytes_at(self.fold) - self.bytes_at(self.fold + 1)
    }

    fn loss_per_byte(&self) -> f64 {
        self.loss() / (1 + self.freed_bytes()) as f64
    }
}

pub struct Sieves {
    usual_bytes: usize,
    most_bytes: usize,
    /// Whoever needs one of these tables meets its error, and deals with that.
    unreadable: BTreeSet<u64>,
}

impl Sieves {
    pub fn new(share_bytes: usize) -> Self {
        let (usual_bytes, most_bytes) = (USUAL_SIEVES_SHARE * share_bytes, MOST_SIEVES_SHARE * share_bytes);
        Self { usual_bytes, most_bytes, unreadable: BTreeSet::new() }
    }

    /// Also returns what all would take.
    fn plan<'a>(&self, version: &'a Version, tables: &Tables) -> (Vec<Choice<'a>>, usize) {
        let (mut choices, absent) = (Vec::new(), tables.absences.part());
        for (space, runs) in SPACES.into_iter().zip(&version.spaces) {
            choices.extend(runs.iter().enumerate().map(|(at, run)| {
                let weight = match space {
                    Space::Data => absent + (1.0 - absent) * f64::from(at > 0) * PRESENT_KEYS_WEIGHT,
                    _ => 1.0,
                };
                let filter_bytes = run.tables().map(|table| table.filter_bytes).sum();
                Choice { run, filter_bytes, weight, fold: 1 }
            }));
        }
        let is_cheap = |it: &Choice| {
            it.loss() == 0.0 || it.loss() < CHEAP_LOSS && it.freed_bytes() >= self.usual_bytes / WORTH_PART
        };
        loop {
            let bytes: usize = choices.iter().map(|it| it.bytes_at(it.fold)).sum();
            let may_fold = |it: &&mut Choice| {
                it.fold < DROPPED && (bytes > self.most_bytes || bytes > self.usual_bytes && is_cheap(it))
            };
            let foldable = choices.iter_mut().filter(may_fold);
            match foldable.min_by(|one, other| one.loss_per_byte().total_cmp(&other.loss_per_byte())) {
                Some(cheapest) => cheapest.fold += 1,
                None => return (choices, bytes),
            }
        }
    }

    /// Brings some tables into line with the plan, and returns whether more are due. A filter is folded anew only
    /// when all take clearly too much or too little, or a plan that wavers would have them read again and again.
    pub fn fit(&mut self, shared: &Shared, uncached: &Tables) -> bool {
        let (version, mut has_dropped) = (&shared.version(), false);
        let (choices, planned_bytes) = self.plan(version, uncached);
        let allowed_bytes = (planned_bytes + planned_bytes / 8).clamp(self.usual_bytes, self.most_bytes);
        let (mut bytes, mut loads): (usize, _) = (version.tables().map(|table| table.sieve_bytes()).sum(), 0);
        let planned = choices.iter().flat_map(|it| it.run.tables().map(|table| (table, it.fold)));
        for (table, fold) in planned.filter(|(table, _)| table.filter_bytes > 0) {
            let others_bytes = bytes - table.sieve_bytes();
            let after_bytes = others_bytes + table.filter_bytes / fold;
            let is_due = match table.fold() {
                None => after_bytes <= allowed_bytes,
                Some(held) if held < fold => bytes > allowed_bytes,
                Some(held) => held > fold && after_bytes <= allowed_bytes - allowed_bytes / 8,
            };
            if fold == DROPPED {
                has_dropped |= table.fold().is_some();
                table.hold(None);
            } else if is_due && loads < SIEVES_PER_STEP && !self.unreadable.contains(&table.facts.id) {
                let sieve = uncached.read_sieve(table, fold).ok();
                self.unreadable.extend(sieve.is_none().then_some(table.facts.id));
                table.hold(sieve);
                loads += 1;
            }
            bytes = others_bytes + table.sieve_bytes();
        }
        if has_dropped || loads > 0 {
            shared.renew_screens();
        }
        uncached.share_memory(version.tables().map(|table| &**table));
        loads == SIEVES_PER_STEP
    }
}
