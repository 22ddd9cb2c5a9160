//! Tells which runs may have a key or a tag, in as few visits to memory as that can take.
//!
//! An aged store has a dozen runs or more, and a new key is in none of them. Going through each run's pieces to a table,
//! and through its lock to a filter, waits for memory about ten times for each run, one after another. So a version keeps
//! its filters side by side, and all runs' lines are asked for before the first is looked at.

use smallvec::SmallVec;

use super::key::shared_bytes;
use super::run::{Piece, Run};
use super::table::{self, Index, Probe, Screen};

/// A processor keeps about this many reads of memory under way.
const ASKED_TOGETHER: usize = if cfg!(test) { 3 } else { 16 };

/// For each run of a space, the screen of each piece. A run or a piece that has none passes every key.
#[derive(Default)]
pub struct Screens(Vec<Option<Index<Option<Screen>>>>);

impl Screens {
    pub fn new(runs: &[Run]) -> Self {
        let index = |run: &Run| {
            let ends = [&[][..]].into_iter().chain(run.0.iter().map(|piece| &piece.end[..]));
            let part = |(piece, end_before): (&Piece, _)| {
                (table::start(&piece.start, shared_bytes(end_before, &piece.start)), piece.table.screen())
            };
            Index::new(&Vec::from_iter(run.0.iter().zip(ends).map(part)))
        };
        Self(runs.iter().map(|run| (!run.0.is_empty()).then(|| index(run))).collect())
    }

    /// The places of the runs that may have the probe's key, oldest first. A tag's keys reach up to an `end`.
    #[inline]
    pub fn pass(&self, runs: &[Run], probe: &Probe, end: Option<&[u8]>) -> SmallVec<[usize; 8]> {
        let ask = |at: usize| {
            let pieces = self.0.get(at)?.as_ref()?;
            let piece = pieces.find(probe.key);
            let screen = pieces.places[piece].as_ref()?;
            end.is_none_or(|end| pieces.find(end) == piece).then(|| (screen, screen.line(probe)))
        };
        let mut passed = SmallVec::new();
        for first in (0..runs.len()).step_by(ASKED_TOGETHER) {
            let lines = &mut [None; ASKED_TOGETHER][..ASKED_TOGETHER.min(runs.len() - first)];
            (first..).zip(&mut *lines).for_each(|(at, line)| *line = ask(at));
            // In a loop this short, the processor looks up all the lines' pages at once too.
            std::hint::black_box(lines.iter().flatten().fold(0, |all, (_, line)| all | line[0]));
            for (at, line) in (first..).zip(lines) {
                if line.is_none_or(|(screen, line)| screen.passes(line, probe)) {
                    passed.push(at);
                }
            }
        }
        passed
    }
}
