//! How a router's connections share its memory, so that none need be closed for want of it.
//!
//! A connection grows only while it holds less than a part of what is still free. So the more there are that hold much,
//! the less each may, and something is always left for the next. One that is at its bound is first read no further. What
//! cannot wait is refused: a request that is too large to take in, and a reply that turns out too large to keep.

use countersign_kv::MAX_COMMAND_BYTES;
use countersign_types::Failure;

use super::Session;
use crate::lanes::{Outcome, Ticket};
use crate::limits::{
    JAMMED_REFUSAL_BYTES, LEAST_ROOM_BYTES, MAX_BUFFERED_BYTES, MAX_HELD_BYTES, RESERVED_BYTES,
    SMALL_RESULT_BYTES,
};

/// What a session last heard of the router's memory.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room {
    free_bytes: usize,
    /// The part of that which one connection may hold.
    share_bytes: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self::beside(0)
    }
}

impl Room {
    /// When all connections together hold this much.
    pub(crate) fn beside(buffered_bytes: usize) -> Self {
        let free_bytes = MAX_BUFFERED_BYTES.saturating_sub(buffered_bytes);
        let share_bytes = (free_bytes.saturating_sub(RESERVED_BYTES) / 2).max(free_bytes / 256);
        Self { free_bytes, share_bytes: share_bytes.max(LEAST_ROOM_BYTES) }
    }

    /// For unanswered requests and unwritten replies.
    #[inline]
    pub(super) fn held_bytes(self) -> usize {
        self.share_bytes.min(MAX_HELD_BYTES)
    }

    /// For one request, and again for an open transaction.
    #[inline]
    pub(super) fn request_bytes(self) -> usize {
        self.share_bytes.min(MAX_COMMAND_BYTES)
    }

    /// For the refusals of a connection that is full already. They may take from the reserve.
    pub(super) fn refusal_bytes(self) -> usize {
        JAMMED_REFUSAL_BYTES.min(self.free_bytes / 16)
    }

    pub(crate) fn is_short(self) -> bool {
        self.share_bytes < MAX_HELD_BYTES
    }
}

impl Session {
    /// How much input to take off the socket and keep for later, so that the client can finish writing.
    pub fn read_ahead_bytes(&self) -> usize {
        if self.login.library.times_only_writing() { self.pace.room.share_bytes } else { 0 }
    }

    #[inline]
    pub(super) fn room_bytes(&self) -> usize {
        self.pace.room.held_bytes().saturating_sub(self.held_bytes()).max(LEAST_ROOM_BYTES)
    }

    /// The result, or a failure in its place if there is no room to keep it. A write has happened all the same.
    #[inline]
    pub(super) fn keep_if_room(&self, Ticket(number): Ticket, result: Outcome) -> Outcome {
        let bytes = result.as_ref().map_or(0, |reply| reply.len());
        if bytes < SMALL_RESULT_BYTES {
            return result;
        }
        let place = self.lanes.place(number);
        let writes = self.lanes[place].flight.writes();
        // A read can be asked again, and only the oldest request's reply lets those behind it leave.
        let (beside, failure) = match writes {
            true => (0, Failure::Unknown),
            false if place <= self.lanes.answered => (self.output.len(), Failure::Overloaded),
            false => (self.held_bytes(), Failure::Overloaded),
        };
        if beside + bytes <= 2 * self.pace.room.share_bytes { result } else { Err(failure) }
    }
}
