//! Finds out whether a span of a copy holds some amount of data, and reads no more than that amount.

use countersign_raft::Environment;
use countersign_types::Span;
use countersign_types::disk::{Queue, Space};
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
    /// Where the last piece ended.
    space: Space,
    /// Names the task that is reading.
    task: Option<u64>,
}

/// One more piece.
pub struct Gauged {
    task: u64,
    bytes: u64,
    space: Space,
    next: Option<Cursor>,
}

impl Gauge {
    pub fn new(span: Span, enough_bytes: u64) -> Self {
        Self { span, enough_bytes, bytes: 0, next: Some(Cursor::START), space: Space::Data, task: None }
    }

    /// `None` until it has read far enough to tell.
    pub fn has_enough(&self) -> Option<bool> {
        let has_enough = self.bytes > self.enough_bytes;
        (has_enough || self.next.is_none()).then_some(has_enough)
    }

    pub fn span(&self) -> &Span {
        &self.span
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The space whose rows made it enough, if any have.
    pub fn overflowed_in(&self) -> Option<Space> {
        (self.bytes > self.enough_bytes).then_some(self.space)
    }

    /// Starts on the next piece, if one is needed and none is being read.
    pub fn read(&mut self, piece_bytes: usize, env: &Env) -> Option<Task<Gauged>> {
        let is_wanted =
            self.task.is_none() && self.has_enough().is_none() && env.has_room_to_read(Queue::Walk);
        let from = self.next.clone().filter(|_| is_wanted)?;
        let (task, span) = (*self.task.insert(env.random()), self.span.clone());
        let missing_bytes = self.enough_bytes - self.bytes;
        Some(Task::new(Queue::Walk, move |rows| {
            let (mut bytes, mut space) = (0, from.space);
            let walked = walk::piece(rows, &span, &from, Size::Stored(piece_bytes), |of, key, value| {
                (bytes, space) = (bytes + walk::item_bytes(key, value) as u64, of);
                bytes <= missing_bytes
            })?;
            Ok(Gauged { task, bytes, space, next: walked.next })
        }))
    }

    /// Takes in a piece, if it is this gauge's. Returns whether another is needed.
    pub fn finish(&mut self, gauged: &Gauged) -> bool {
        if self.task.take_if(|task| *task == gauged.task).is_some() {
            (self.bytes, self.space, self.next) =
                (self.bytes + gauged.bytes, gauged.space, gauged.next.clone());
        }
        self.has_enough().is_none()
    }
}
