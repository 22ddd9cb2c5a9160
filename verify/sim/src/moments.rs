//! Two clients that check snapshots: no snapshot shows an effect without its cause.
//!
//! The relay adds one to each of a ring of counters in turn, and begins a step only when the last is acknowledged.
//! The counters lie in different ranges and the steps go through different routers, so nothing in the cluster knows
//! of that order. The auditor makes snapshots, each of which must hold a whole number of steps, no fewer than were
//! acknowledged before it was asked for, and must read the same however often it is read.

use countersign_types::command::{Command, Fault, Op, Reply, Step, StepKind, Value, Write};
use countersign_types::snapshot::{Manage, Managed, SnapshotId};
use countersign_types::{Bytes, Failure, Millis, Span};
use rand::RngExt;

use crate::workload::{LETTERS, key, number};
use crate::{Random, Verdict};

const LIFE_MS: Millis = 8_000;
/// Each reading of a snapshot is followed by another this often, which carries some across failovers and splits.
const REREAD_CHANCE: f64 = 0.85;

#[derive(Default)]
pub struct Moments {
    /// The relay's acknowledged steps.
    steps: i64,
    pub snapshots_read: u64,
}

pub enum Task {
    Step,
    /// With the steps that it must hold.
    Create(i64),
    Read(Box<Reading>),
    Drop,
}

pub struct Reading {
    id: SnapshotId,
    steps: std::ops::RangeInclusive<i64>,
    reverse: bool,
    unread: Span,
    pairs: Vec<(Bytes, Bytes)>,
    earlier: Option<Vec<(Bytes, Bytes)>>,
}

/// Neighbours in the ring are far apart among the keys.
fn counter(step: i64) -> Bytes {
    key(step as usize * 3 % LETTERS, "relay")
}

fn lettered_keys() -> Span {
    Span { start: key(0, ""), end: Some(key(LETTERS, "")) }
}

fn manage(manage: Manage) -> Command {
    Command::Snapshots(Box::new(manage))
}

impl Moments {
    /// The counter must hold what the earlier steps left, so a step that applied twice or was lost stops the next.
    pub fn step(&self) -> (Task, Command) {
        let (key, laps) = (counter(self.steps), self.steps / LETTERS as i64);
        let before = if laps == 0 { StepKind::Absent } else { StepKind::Equals(laps.to_string().into()) };
        let steps =
            [before, StepKind::Adjust { delta: 1, floor: None }].map(|kind| Step { key: key.clone(), kind });
        let write = Box::new(Write::Steps { steps: steps.into() });
        (Task::Step, Command::One(Op::Once { id: self.steps.to_string().into(), write }))
    }

    pub fn create(&self) -> (Task, Command) {
        (Task::Create(self.steps), manage(Manage::Create { life_ms: LIFE_MS, owner: Default::default() }))
    }

    /// Checks a result, and returns what the client must do next, if anything.
    pub fn finish(
        &mut self,
        task: Task,
        result: Result<Reply, Failure>,
        random: &mut Random,
    ) -> Verdict<Option<(Task, Command)>> {
        Ok(match (task, result) {
            (Task::Step, Ok(reply)) => {
                let expected = Reply::One(Value::Balances(vec![self.steps / LETTERS as i64 + 1]));
                ensure!(reply == expected, "step {} of the relay gave {reply:?}", self.steps);
                self.steps += 1;
                None
            }
            (Task::Step, Err(_)) => Some(self.step()),
            (Task::Create(least), Ok(Reply::Snapshots(managed))) => match *managed {
                Managed::Created(id, _) => {
                    // One more step may be under way.
                    let (steps, unread) = (least..=self.steps + 1, lettered_keys());
                    let reading =
                        Reading { id, steps, reverse: false, unread, pairs: Vec::new(), earlier: None };
                    Some(Box::new(reading).page(random))
                }
                _ => None,
            },
            (Task::Read(mut reading), Ok(Reply::Page { pairs, rest })) => {
                reading.pairs.extend(pairs);
                if let Some(rest) = rest {
                    reading.unread = *rest;
                    return Ok(Some(reading.page(random)));
                }
                reading.check()?;
                self.snapshots_read += 1;
                (reading.unread, reading.reverse) = (lettered_keys(), random.random());
                if random.random_bool(REREAD_CHANCE) {
                    Some(reading.page(random))
                } else {
                    // The rest are left open, and overlap later ones.
                    random.random::<bool>().then(|| (Task::Drop, manage(Manage::Drop(reading.id))))
                }
            }
            (Task::Read(reading), Err(_)) => Some(reading.page(random)),
            // Its time is up, or disks have filled.
            (Task::Read(_), Ok(Reply::One(Value::Fault(Fault::NoSnapshot)))) => None,
            (Task::Create(_), Err(_)) | (Task::Drop, _) => None,
            (_, Ok(reply)) => return Err(format!("a command got the wrong kind of reply: {reply:?}")),
        })
    }
}

impl Reading {
    fn page(self: Box<Self>, random: &mut Random) -> (Task, Command) {
        let (span, limit) = (self.unread.clone(), random.random_range(5..60));
        let page = Command::Page { span, reverse: self.reverse, limit, values: true }.at(Some(self.id));
        (Task::Read(self), page)
    }

    fn check(&mut self) -> Verdict {
        let mut pairs = std::mem::take(&mut self.pairs);
        if self.reverse {
            pairs.reverse();
        }
        let count =
            |step| number(pairs.iter().find(|(key, _)| *key == counter(step)).map(|(_, value)| value));
        let counts = (0..LETTERS as i64).map(count).collect::<Verdict<Vec<_>>>()?;
        let is_one_moment =
            counts.is_sorted_by(|one, next| one >= next) && counts[0] - 1 <= counts[LETTERS - 1];
        ensure!(is_one_moment, "snapshot {} shows an effect without its cause: {counts:?}", self.id);
        let steps = counts.iter().sum();
        ensure!(
            self.steps.contains(&steps),
            "snapshot {} holds {steps} steps, not {:?}",
            self.id,
            self.steps
        );
        let earlier = self.earlier.get_or_insert_with(|| pairs.clone());
        ensure!(*earlier == pairs, "snapshot {} held {earlier:?}, and now holds {pairs:?}", self.id);
        Ok(())
    }
}
