//! Tells the [access log](crate::access) what has come of each of a connection's logged writes.
//!
//! No reply waits for that line, since the write can no longer be stopped. While the log is crowded, the lines wait here.
//! They are few, because such a log lets no further write start.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_types::command::{Answer, Condition, Write};

use crate::access::{AccessLog, Event, Record, Sink};
use crate::frame::{Frame, TRY_AGAIN};
use crate::lanes::is_before;

const UNKNOWN: &str = "UNKNOWN";
#[rustfmt::skip]
const ERRORS: [&str; 13] = [
    "BELOWFLOOR", "CONDITION", "IDREUSED", "NOPERM", "EXECABORT", "ERR", TRY_AGAIN, "DISKFULL", "TAGFULL", "DISPUTED",
    "NOLOG", "PARTIAL", "FENCED",
];

/// How a reply that is no error shows that its write has changed nothing.
#[derive(Debug)]
enum Unchanged {
    Never,
    If(Frame),
    Unless(Frame),
}

impl Unchanged {
    fn of(write: Option<&Write>) -> Self {
        match write {
            None | Some(Write::SetMany { .. } | Write::Adjust { .. } | Write::Steps { .. }) => Self::Never,
            Some(Write::Set { condition, answer, .. }) => match (condition, answer) {
                (Condition::Always, _) => Self::Never,
                (Condition::Absent, Answer::Previous) => Self::Unless(Frame::Null),
                (Condition::Equal(value), Answer::Previous) => Self::Unless(Frame::Bulk(value.clone())),
                (Condition::Present, _) | (_, Answer::Status) => Self::If(Frame::Null),
            },
            Some(Write::Take { .. }) => Self::If(Frame::Null),
            Some(Write::SetManyIfAbsent { .. } | Write::Delete { .. } | Write::DeleteIfEqual { .. }) => {
                Self::If(Frame::Integer(0))
            }
        }
    }

    fn outcome(&self, reply: &Frame) -> &'static str {
        match (reply.error_text(), self) {
            (Some(text), _) => ERRORS.into_iter().find(|word| text.starts_with(word)).unwrap_or(UNKNOWN),
            _ if *reply == Frame::NullArray => "UNCHANGED",
            (_, Self::If(frame)) if frame == reply => "UNCHANGED",
            (_, Self::Unless(frame)) if frame != reply => "UNCHANGED",
            _ => "OK",
        }
    }
}

/// Where a write's reply will be: the number of its request's entry, and its place in the reply to an `EXEC`.
pub(crate) type Place = (u32, Option<usize>);

#[derive(Debug, Default)]
pub(crate) struct Outcomes {
    /// In order. The first `known` have their outcomes.
    writes: VecDeque<(Place, Unchanged, Record)>,
    known: usize,
    count: u64,
    sink: Option<Arc<dyn Sink>>,
}

impl Outcomes {
    /// Takes on a write, which `record` describes, and returns its number.
    pub(crate) fn expect(
        &mut self,
        log: &AccessLog,
        place: Place,
        write: Option<&Write>,
        record: Record,
    ) -> u64 {
        self.count += 1;
        if log.with_writes {
            self.sink = self.sink.take().or_else(|| log.sink.clone());
            let record = Record { event: Event::Outcome(UNKNOWN), write: Some(self.count), ..record };
            self.writes.push_back((place, Unchanged::of(write), record));
        }
        self.count
    }

    /// Sees each reply as it is given. That of a request in parts comes with a later entry than its first.
    #[inline]
    pub(crate) fn note_reply(&mut self, number: u32, reply: &Frame) {
        while let Some(((entry, position), unchanged, record)) = self.writes.get_mut(self.known)
            && !is_before(number, *entry)
        {
            record.event = Event::Outcome(unchanged.outcome(match (reply, position) {
                (Frame::Array(replies), Some(position)) => &replies[*position],
                _ => reply,
            }));
            self.known += 1;
        }
    }

    pub(crate) fn awaits_reply(&self) -> bool {
        self.known < self.writes.len()
    }

    /// Gives the log the lines for which it has room.
    #[inline]
    pub(crate) fn give_lines(&mut self) {
        while self.known > 0
            && let Some(sink) = self.sink.as_ref().filter(|sink| sink.has_spare_room())
            && let Some((.., record)) = self.writes.pop_front()
        {
            self.known -= 1;
            sink.write(record);
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.writes.len() * size_of::<(Place, Unchanged, Record)>()
    }

    pub(crate) fn shrink(&mut self) {
        self.writes.shrink_to_fit();
    }
}

/// A write that has no result when its router exits has an unknown outcome.
impl Drop for Outcomes {
    fn drop(&mut self) {
        if let Some(sink) = &self.sink {
            self.writes.drain(..).for_each(|(.., record)| sink.write(record));
        }
    }
}
