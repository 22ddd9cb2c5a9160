//! Raft for one copy of one range. Messages, ticks and the health of other nodes go in. Entries to write and
//! messages to send come out. It does no I/O, reads no clock, and never looks inside an entry.
//!
//! # The protocol
//!
//! A few *voters* keep the same log. In each *term* at most one of them leads, having won the votes of a
//! majority, and a voter votes only for a log at least as good as its own. The leader appends entries and
//! sends them on once its disk has them. It may also send them *early*, for followers only to write meanwhile.
//! An entry of its own term is *committed* once a majority that includes the leader has it on
//! disk, and so is all that comes before. Any two majorities overlap, so every later leader holds every committed entry.
//!
//! That is Raft as Ongaro's thesis gives it, with pre-votes and leadership transfer. Four things differ.
//!
//! - **There are no heartbeats,** because a node holds thousands of idle copies. A follower trusts its leader
//!   for as long as [`Environment::hears`] the leader's node. A leader that steps down must therefore say so.
//!   See `election`.
//! - **A membership entry is checked before it is appended,** by every copy, and takes effect at once. The
//!   owner does the checking, and hands back a [`Change`] as proof. See `members`.
//! - **No disk is believed.** After every start a copy asks the other voters what they know, and catches up
//!   before it votes. So no vote is ever stored. See `recovery`.
//! - **No leader is believed.** The log is a hash chain, and followers promise each other its hash. A copy backs no
//!   answer until every other voter has promised the same history, or is out. See `accounts`.
//!
//! A read needs no entry. It is linearizable if a leader that serves evaluates it, and a quorum of voters that
//! have recovered are in the leader's term at some time after it was sent.
//!
//! # Driving it
//!
//! Call [`Raft::step`] for a message, [`Raft::tick`] when [`Raft::next_tick`] or [`Raft::review_at`] asks for one or
//! any node's health changes, [`Raft::propose`] for a new entry, and [`Raft::flush`] after a batch of those. After each call:
//!
//! 1. Apply the [`Raft::log`] through [`Raft::commit`], now or later, taking each [`Raft::pop_change`] on the way.
//! 2. Write [`Raft::take_unwritten`] to the write-ahead log.
//! 3. Carry out the [`Output`]s. Hold an [`Output::Sync`], and a message marked `after_sync`, until step 2 is durable.
//! 4. Confirm results and offer them to readers only through [`Raft::passed`], and only if [`Raft::may_answer`].
//!
//! The scripts in `tests/scripts` show whole elections, recoveries and moves, message by message.

mod accounts;
mod election;
mod environment;
mod leader;
mod limits;
mod log;
mod members;
mod raft;
mod recovery;
mod state;

pub use countersign_types::wire::raft::{
    Appended, Entry, Index, Link, Memory, Position, RaftMessage, Slice, SliceView, Status, Term,
};
pub use environment::{Environment, NextTick, Output, Outputs, Trust};
pub use limits::Timer;
pub use log::Log;
pub use members::{Change, Members, Verdict};
pub use raft::{Raft, Saved, has_affidavits};
pub use state::{Data, Unwritten};
