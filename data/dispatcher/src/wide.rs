//! Lets only a few writes of many tags run at a time.
//!
//! Such a write takes two steps for each tag, and fails if a crowded node refuses any one of them. If many began together,
//! all would fail after most of their work, and the steps that free their locks would be refused too. So they wait their
//! turn here, where giving up costs the cluster nothing.

use std::collections::VecDeque;

pub use countersign_transactions::Submitted;
use countersign_types::Millis;
use countersign_types::command::{Command, Op};
use countersign_types::keys::group;

/// A write of fewer tags never waits here. The router's own bounds pace those.
const LEAST_TAGS: usize = 32;
/// No further write begins while those that run have this many tags. Their steps take a small cluster about 100 ms.
const RUNNING_TAGS: usize = 2_000;
/// A write that has run for this long no longer counts. It may be waiting for a range that is down.
const COUNTED_MS: Millis = 1_000;

pub enum Turn {
    Run(Submitted),
    /// The command with this tag has waited for half of its time, so it might not end within the rest.
    Refuse(u64),
}

struct Running {
    tag: u64,
    width: usize,
    until_ms: Millis,
}

#[derive(Default)]
pub struct WideWrites {
    waiting: VecDeque<(Submitted, usize)>,
    running: Vec<Running>,
}

impl WideWrites {
    /// Gives the command back unless it must wait for its [turn](Self::next_turn).
    pub fn join(&mut self, submitted: Submitted) -> Option<Submitted> {
        let width = if submitted.command.writes() { width(&submitted.command) } else { 0 };
        if width < LEAST_TAGS {
            return Some(submitted);
        }
        self.waiting.push_back((submitted, width));
        None
    }

    #[inline]
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn next_turn(&mut self, now_ms: Millis, is_in_line: impl Fn(u64) -> bool) -> Option<Turn> {
        let (first, _) = self.waiting.front()?;
        let is_late = now_ms.saturating_sub(first.since_ms) > first.patience_ms / 2;
        self.running.retain(|it| now_ms < it.until_ms || is_in_line(it.tag));
        let begun = self.running.iter().filter(|it| !is_in_line(it.tag));
        let has_room = begun.map(|it| it.width).sum::<usize>() < RUNNING_TAGS;
        let (first, width) = self.waiting.pop_front_if(|_| is_late || has_room)?;
        if is_late {
            return Some(Turn::Refuse(first.tag));
        }
        self.running.push(Running { tag: first.tag, width, until_ms: now_ms + COUNTED_MS });
        Some(Turn::Run(first))
    }

    /// The command with this tag has its result, whether or not it has waited here.
    #[inline]
    pub fn leave(&mut self, tag: u64) {
        self.running.retain(|it| it.tag != tag);
    }
}

/// How many tags a command names. One counts again if other keys come between its own.
fn width(command: &Command) -> usize {
    let keys = command.ops().iter().flat_map(Op::keys).chain(command.watches().iter().map(|(key, _)| key));
    let mut last = None;
    keys.map(|key| group(key)).filter(|&tag| last.replace(tag) != Some(tag)).count()
}

#[cfg(test)]
mod tests {
    use std::iter;

    use countersign_types::command::Write;

    use super::*;

    fn delete(tag: u64, keys: usize) -> Submitted {
        let keys = (0..keys).map(|key| key.to_string().into()).collect();
        let command = Command::One(Write::Delete { keys }.into());
        Submitted { tag, command, is_batch: false, since_ms: 0, patience_ms: 3_500 }
    }

    fn turns(wide: &mut WideWrites, now_ms: Millis) -> Vec<Result<u64, u64>> {
        let turns = iter::from_fn(|| wide.next_turn(now_ms, |_| false));
        Vec::from_iter(turns.map(|turn| match turn {
            Turn::Run(submitted) => Ok(submitted.tag),
            Turn::Refuse(tag) => Err(tag),
        }))
    }

    #[test]
    fn wide_writes_take_turns_pass_one_that_is_stuck_and_are_refused_in_time() {
        let mut wide = WideWrites::default();
        assert!(
            (0..7).all(|tag| wide.join(delete(tag, 1_000)).is_none()) && wide.join(delete(7, 4)).is_some()
        );
        assert_eq!(turns(&mut wide, 0), [Ok(0), Ok(1)]);
        wide.leave(1);
        assert_eq!(turns(&mut wide, 100), [Ok(2)]);
        assert_eq!(turns(&mut wide, COUNTED_MS), [Ok(3)]);
        assert_eq!(turns(&mut wide, 2_000), [Err(4), Err(5), Err(6)]);
    }
}
