//! What a connection keeps of each request.

use countersign_types::Millis;
use countersign_types::encoded::EncodedCommand;
use countersign_types::keys::group;
use countersign_types::spent::Moment;

use super::Outcome;
use super::only_copy::destroy_what_they_read;
use crate::batch::Source;
use crate::dependencies::Cause;
use crate::frame::{Frame, Protocol};
use crate::job::{Job, Task};
use crate::limits::MAX_COPIED_BYTES;
use crate::request::CommandId;
use crate::scatter::Part;

#[derive(Debug, Default)]
pub(crate) enum State {
    /// It stays while it is in flight: a batch may have to be divided, or a read repeated.
    Command(EncodedCommand),
    /// A large write that travels alone does not stay.
    Sent {
        may_bring_only_copy: bool,
        first_tag: Box<[u8]>,
        keys: u16,
    },
    /// It keeps a place in one lane for the command [across tags](super::across) that lies this far before it.
    Seat(u16),
    Settled(Outcome),
    Done(Frame),
    /// It stands for this many requests in a row that were refused unread. A flood of them must cost next to nothing.
    Unread(usize),
    #[default]
    Answered,
}

/// All that is kept of a request, or of one [part](Part) of it, from its parsing to its reply.
#[derive(Debug, Default)]
#[repr(align(64))]
pub(crate) struct Entry {
    pub(crate) state: State,
    /// Without one, the result of its command is its reply.
    pub(crate) job: Option<Box<Job>>,
    pub(crate) part: Option<Part>,
    pub(crate) name: Option<CommandId>,
    /// How early it may have come, and when the router saw it.
    pub(crate) arrived_ms: Millis,
    pub(crate) seen: Moment,
    /// The memory that it holds, and how much of that is for writing.
    pub(crate) bytes: u32,
    pub(crate) writing_bytes: u32,
    /// A later `HELLO` must not change how this reply is written.
    pub(crate) protocol: Protocol,
    /// Whether a command has left, so that it may have taken effect.
    pub(crate) has_left: bool,
    /// Whether one was answered in the second half of its time, which shows that no one range has used that up.
    pub(crate) is_advancing: bool,
    /// Set if it or a write on which it depends has failed, so that its command must not leave.
    pub(crate) stopped: Option<Cause>,
    /// Its user has lost a right since it was checked, so its command must not leave either.
    pub(crate) is_revoked: bool,
    /// How many things hold it, and whether only they keep it from being ready.
    pub(crate) holds: u16,
    pub(crate) is_parked: bool,
    /// The hash of its group. Groups that collide merely take turns.
    pub(crate) lane: u32,
    /// For a command across tags: how many of the next entries are its seats.
    pub(crate) seats: u16,
    /// How far on the next entry of its lane lies, or 0.
    pub(crate) next: u32,
    /// The same for the next member of its batch, if that spans tags.
    pub(crate) joined: u16,
    /// How many round trips lie before its own, since its lane was empty or [deep](Lanes::is_deep).
    pub(crate) trips: u8,
    /// Whether it is a read that is expected to [leave with writes](crate::batch::rides_with_writes).
    pub(crate) rides: bool,
    pub(crate) source: Source,
    pub(crate) flight: Flight,
}

const _: () = assert!(size_of::<Entry>() == 128);

/// It matters only at the front of a lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flight {
    /// When it left, by the caller's clock.
    pub since_us: u32,
    pub(super) written_bytes: u32,
    /// How many of the largest values the reply could hold.
    pub(super) values: u8,
    pub(crate) commands: u16,
    /// Set once a batch has had to be divided. It doubles with each that runs, even if a command declines.
    pub(super) max_commands: u16,
    pub(super) is_repeat: bool,
    /// An earlier try or step has had its result.
    pub(crate) is_later: bool,
}

impl Flight {
    pub fn writes(&self) -> bool {
        self.written_bytes > 0
    }

    pub fn is_batch(&self) -> bool {
        self.commands > 1
    }
}

impl Entry {
    /// Whether it is in a lane.
    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        matches!(self.state, State::Command(_) | State::Sent { .. } | State::Seat(_))
    }

    pub(crate) fn writes(&self) -> bool {
        self.writing_bytes > 0
    }

    #[inline]
    pub(crate) fn is_purge(&self) -> bool {
        self.job.as_ref().is_some_and(|job| matches!(job.task, Task::Purge(_)))
    }

    #[inline]
    pub(super) fn send_alone(&mut self) -> Option<EncodedCommand> {
        if !self.writes() || self.command()?.len() <= MAX_COPIED_BYTES {
            return self.command().cloned();
        }
        let State::Command(command) = std::mem::take(&mut self.state) else { return None };
        // Without reads, any value in its reply is one that it has replaced. That spares most large writes the decoding.
        let may_bring_only_copy = command.values == 0 || destroy_what_they_read([&command]);
        self.state =
            State::Sent { may_bring_only_copy, first_tag: group(command.key()).into(), keys: command.keys };
        Some(command)
    }

    pub(crate) fn command(&self) -> Option<&EncodedCommand> {
        if let State::Command(command) = &self.state { Some(command) } else { None }
    }
}
