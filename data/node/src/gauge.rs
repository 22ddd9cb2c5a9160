//! Finds out whether a span of a copy holds some amount of data, and reads no more than that amount.

use countersign_raft::Environment;
use countersign_types::Span;
use countersign_types::disk::Queue;
use countersign_types::wire::replica::Cursor;

use crate::env::Env;
use crate::storage::walk::{self, Size};
use crate::work::background::Task;

pub struct Gauge {
    span: Span,
    enough_bytes: u64,
    bytes: u64,
    /// `None` once the whole span has been read.
    next: Option<Cursor>,
    /// Names the task that is reading.
    task: Option<u64>,
}

/// One more piece.
pub struct Gauged {
    task: u64,
    bytes: u64,
    next: Option<Cursor>,
}

impl Gauge {
    pub fn new(span: Span, enough_bytes: u64) -> Self {
        Self { span, enough_bytes, bytes: 0, next: Some(Cursor::START), task: None }
    }

    /// `None` until it has read far enough to tell.
    pub fn has_enough(&self) -> Option<bool> {
        let has_enough = self.bytes > self.enough_bytes;
        (has_enough || self.next.is_none()).then_some(has_enough)
    }

    /// Starts on the next piece, if one is needed and none is being read.
    pub fn read(&mut self, piece_bytes: usize, env: &Env) -> Option<Task<Gauged>> {
        let is_wanted =
            self.task.is_none() && self.has_enough().is_none() && env.has_room_to_read(Queue::Walk);
        let from = self.next.clone().filter(|_| is_wanted)?;
        let (task, span) = (*self.task.insert(env.random()), self.span.clone());
        Some(Task::new(Queue::Walk, move |rows| {
            let mut bytes = 0;
            let walked = walk::piece(rows, &span, &from, Size::Stored(piece_bytes), |_, key, value| {
                bytes += walk::item_bytes(key, value) as u64;
                true
            })?;
            Ok(Gauged { task, bytes, next: walked.next })
        }))
    }

    /// Takes in a piece, if it is this gauge's. Returns whether another is needed.
    pub fn finish(&mut self, gauged: &Gauged) -> bool {
        if self.task.take_if(|task| *task == gauged.task).is_some() {
            (self.bytes, self.next) = (self.bytes + gauged.bytes, gauged.next.clone());
        }
        self.has_enough().is_none()
    }
}
