//! Requests that come at a steady rate whatever becomes of them, and how long each takes. Other clients check the answers.

use std::ops::Range;

use countersign_types::command::{Command, Op};
use countersign_types::{Bytes, Failure, Role};
use rand::RngExt;

use crate::process::{Input, Program};
use crate::scenario::pick;
use crate::world::{Event, World};
use crate::{MS, Micros, Verdict};

/// Above those of all other clients.
pub const FIRST_TAG: u32 = 1 << 20;
/// Each has a range to itself.
pub const KEYS: usize = 60;
const EVERY: Micros = 2 * MS;

pub fn key(number: usize) -> Bytes {
    format!("steady{number:02}").into()
}

struct Request {
    sent_at: Micros,
    result: Option<(Micros, Option<Failure>)>,
}

#[derive(Default)]
pub struct Steady {
    requests: Vec<Request>,
    pub is_over: bool,
}

/// Of the requests that were sent in some time.
#[derive(Debug)]
pub struct Figures {
    pub sent: usize,
    pub failed: usize,
    pub p99_ms: u64,
    pub slowest_ms: u64,
}

impl Steady {
    pub fn note_result(&mut self, tag: u32, failure: Option<Failure>, now: Micros) {
        let request = &mut self.requests[(tag - FIRST_TAG) as usize];
        request.result = Some((now - request.sent_at, failure));
    }

    pub fn figures(&self, time: Range<Micros>) -> Figures {
        let sent = self.requests.iter().filter(|it| time.contains(&it.sent_at));
        let mut times = Vec::from_iter(sent.clone().map(|it| it.result.as_ref().map_or(0, |it| it.0 / MS)));
        times.sort_unstable();
        Figures {
            sent: times.len(),
            failed: sent.filter(|it| !matches!(it.result, Some((_, None)))).count(),
            p99_ms: times.get(times.len() * 99 / 100).copied().unwrap_or(0),
            slowest_ms: times.last().copied().unwrap_or(0),
        }
    }
}

impl World<'_> {
    pub fn send_steadily(&mut self) -> Verdict {
        if self.steady.is_over {
            return Ok(());
        }
        self.schedule(EVERY, Event::Steady);
        let id = pick(&mut self.random, &self.scenario.with_role(Role::Router));
        let key = key(self.random.random_range(0..KEYS));
        let op = if self.random.random_ratio(1, 4) {
            Op::Set { value: key.clone(), key }
        } else {
            Op::Get { key }
        };
        let process = &mut self.processes[usize::from(id.0)];
        let now = process.now(self.time);
        let (Some(Program::Router(router)), None) = (&mut process.program, &process.backlog) else {
            return Ok(());
        };
        let tag = u64::from(FIRST_TAG) + self.steady.requests.len() as u64;
        self.steady.requests.push(Request { sent_at: self.time, result: None });
        router.submit_across(now, tag, Command::One(op.clone()));
        self.trace(format_args!("steady {tag} sends {op:?}"));
        self.feed(id, Input::Wake)
    }
}
