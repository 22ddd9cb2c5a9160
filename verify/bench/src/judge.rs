//! Whether an answer can be right, given what the run has seen.

use crate::op::LISTED;
use crate::report::Recorder;
use crate::trial::Run;
use crate::values::Stamp;
use crate::{Answer, Kind, Micros, Op};

pub struct Judge<'a> {
    pub run: &'a Run<'a>,
    pub recorder: &'a mut Recorder,
    pub now: Micros,
}

impl Judge<'_> {
    /// Tells the oracle what a right answer proves. `stamp` is that of the value which `op` writes.
    pub fn answer(&mut self, op: &Op, stamp: Stamp, answer: Answer<'_>) -> Result<(), String> {
        let (key, floor) = op.keys[0];
        match (op.kind, answer) {
            (Kind::Get, _) => self.read(op, key, floor, answer).map(drop),
            (Kind::GetMany, Answer::Many(answers)) if answers.len() == op.keys.len() => {
                let mut reads = op.keys.iter().zip(answers);
                reads.try_for_each(|(&(key, floor), &answer)| self.read(op, key, floor, answer).map(drop))
            }
            (Kind::Set, Answer::Stored) => {
                self.stored(op, stamp);
                Ok(())
            }
            (Kind::SetIfEqual, _) => {
                if self.read(op, key, floor, answer)? == Some(op.expected) {
                    self.stored(op, stamp);
                } else {
                    self.recorder.condition_failed(self.now);
                }
                Ok(())
            }
            (Kind::Increment | Kind::Post, Answer::Number(count))
            | (Kind::Hold, Answer::Many(&[Answer::Number(count)])) => self.count(key, floor, 1, count),
            (Kind::List, Answer::Many(rows)) => self.records(key, floor, rows),
            _ => Err(self.wrong_kind(op, key)),
        }
    }

    fn stored(&self, op: &Op, stamp: Stamp) {
        if stamp != Stamp::PRELOAD {
            self.run.oracle.raise_floor(op.key(), op.next_floor);
            self.run.oracle.note_seen(op.key(), stamp);
        }
    }

    /// Returns the stamp of the value that was read, if it has one.
    fn read(&mut self, op: &Op, key: u64, floor: u32, answer: Answer<'_>) -> Result<Option<Stamp>, String> {
        let Run { args, oracle, keys, .. } = self.run;
        match (answer, keys.is_counter(key)) {
            (Answer::Missing, _) if floor > 0 || args.preload || args.loaded => {
                return Err(self.fault(key, "missing, although it had been written"));
            }
            (Answer::Missing, _) => self.recorder.missed(self.now),
            (Answer::Value(digits), true) => {
                let count = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
                self.count(key, floor, 0, count.ok_or_else(|| self.fault(key, "not a number"))?)?;
            }
            (Answer::Value(value), false) => {
                let stamp = Stamp::of_value(key, value)
                    .ok_or_else(|| self.fault(key, "damaged, or another key's value"))?;
                if oracle.is_stale(stamp, floor) {
                    let (sent, read) = (stamp.sent_ms, op.sent_ms);
                    let stale = format!("stale: sent at {sent} ms, replaced, and read at {read} ms");
                    return Err(self.fault(key, &stale));
                }
                oracle.note_seen(key, stamp);
                return Ok(Some(stamp));
            }
            _ => return Err(self.wrong_kind(op, key)),
        }
        Ok(None)
    }

    /// Each of the counter's `floor` acknowledged postings has left a record.
    fn records(&self, key: u64, floor: u32, rows: &[Answer<'_>]) -> Result<(), String> {
        if !(2 * LISTED.min(floor as usize)..=2 * LISTED).contains(&rows.len()) {
            return Err(self.fault(key, &format!("listed {} records after {floor} postings", rows.len() / 2)));
        }
        let is_intact =
            |row: &[_]| matches!(row, [_, Answer::Value(it)] if Stamp::of_value(key, it).is_some());
        rows.chunks(2).all(is_intact).then_some(()).ok_or_else(|| self.fault(key, "listed a damaged record"))
    }

    fn count(&self, key: u64, floor: u32, added: i64, count: i64) -> Result<(), String> {
        if count < i64::from(floor) + added {
            return Err(self.fault(key, &format!("counted {count}, although it had reached {floor} before")));
        }
        self.run.oracle.raise_floor(key, count.try_into().unwrap_or(u32::MAX));
        Ok(())
    }

    fn wrong_kind(&self, op: &Op, key: u64) -> String {
        let what = if op.kind.writes() { "write" } else { "read" };
        self.fault(key, &format!("a {what} got the wrong kind of reply"))
    }

    fn fault(&self, key: u64, fault: &str) -> String {
        format!("{}: {fault}", self.run.keys.name(key).escape_ascii())
    }
}
