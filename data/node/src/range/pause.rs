//! A leader holds back writes between a snapshot's freeze and its release.
//!
//! No snapshot's exactness rests on this: a write that gets through only makes the release fail. So the leader is
//! free to end a pause, or to begin none, and that is what bounds a driver that is slow, dead or hostile.

use countersign_types::Millis;
use countersign_types::command::Command;
use countersign_types::snapshot::{MAX_OPEN, Phase, REST_PER_PAUSE, SnapshotId, max_pause_ms};

#[derive(Default)]
pub struct Pause {
    /// The freezes that it waits on. Those that join a pause do not prolong it.
    frozen: Vec<SnapshotId>,
    since_ms: Millis,
    until_ms: Millis,
}

impl Pause {
    pub fn is_on(&self, now_ms: Millis) -> bool {
        now_ms < self.until_ms
    }

    pub fn holds(&self, command: &Command, now_ms: Millis) -> bool {
        self.is_on(now_ms) && command.writes() && !matches!(command, Command::Snapshot(_))
    }

    /// Takes note of a command that has been logged, in a cluster of this many ranges.
    pub fn follow(&mut self, command: &Command, ranges: usize, now_ms: Millis) {
        let Command::Snapshot(step) = command else { return };
        match step.phase {
            Phase::Freeze if self.is_on(now_ms) => {
                self.frozen.extend((self.frozen.len() < MAX_OPEN).then_some(step.snapshot))
            }
            Phase::Freeze if now_ms >= self.until_ms + REST_PER_PAUSE * (self.until_ms - self.since_ms) => {
                *self = Self {
                    frozen: vec![step.snapshot],
                    since_ms: now_ms,
                    until_ms: now_ms + max_pause_ms(ranges),
                }
            }
            Phase::Release | Phase::Drop if self.is_on(now_ms) => {
                self.frozen.retain(|id| *id != step.snapshot);
                if self.frozen.is_empty() {
                    self.until_ms = now_ms;
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::snapshot::RangeStep;

    use super::*;

    fn step(id: u64, phase: Phase) -> Command {
        Command::Snapshot(Box::new(RangeStep { key: "".into(), snapshot: SnapshotId(id.into()), phase }))
    }

    #[test]
    fn a_driver_that_freezes_without_end_gets_short_pauses_and_a_fifth_of_the_time() {
        for release_every_ms in [7, 100, 229, Millis::MAX] {
            let (mut pause, mut paused_ms, mut run_ms) = (Pause::default(), 0, 0);
            for now_ms in 1..=60_000 {
                if now_ms % release_every_ms == 0 {
                    pause.follow(&step(1, Phase::Release), 64, now_ms);
                }
                pause.follow(&step(1, Phase::Freeze), 64, now_ms);
                run_ms = if pause.is_on(now_ms) { run_ms + 1 } else { 0 };
                paused_ms += u64::from(pause.is_on(now_ms));
                assert!(run_ms <= 250, "writes waited {run_ms} ms with a release every {release_every_ms}");
            }
            assert!(
                (1..=12_250).contains(&paused_ms),
                "{paused_ms} ms with a release every {release_every_ms}"
            );
        }
    }

    #[test]
    fn a_pause_ends_with_the_last_of_its_freezes() {
        let mut pause = Pause::default();
        [1, 2].into_iter().for_each(|id| pause.follow(&step(id, Phase::Freeze), 64, 10));
        pause.follow(&step(1, Phase::Release), 64, 11);
        assert!(pause.is_on(11));
        pause.follow(&step(2, Phase::Drop), 64, 12);
        assert!(!pause.is_on(12));
    }
}
