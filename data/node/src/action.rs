//! What the jobs of a copy ask their node to do.

use countersign_chain::Denial;
use countersign_raft::Index;
use countersign_types::acts::Act;
use countersign_types::command::Effect;
use countersign_types::disk::DiskError;
use countersign_types::dispute::{Dispute, GivenUp};
use countersign_types::order::Seat;
use countersign_types::report::Report;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::health::NodeStats;
use countersign_types::wire::image::Piece;
use countersign_types::wire::replica::Body;
use countersign_types::{Bytes, Peer, ProcessId, Span};

use crate::limits::*;
use crate::range::decoded::Decoded;
use crate::transfer::intake::Lane;
use crate::work::scheduler::{Duties, Duty};

pub enum Action {
    /// To a copy of the same range, which may be the sender itself.
    Send(Seat, Body),
    /// The same, once the sender's log is on disk.
    Promise(Seat, Body),
    /// The same, once the logs of all the node's copies are.
    PromiseForNode(Seat, Body),
    SendPiece(ProcessId, Box<Piece>),
    Respond(Peer, u64, Outcome),
    /// Copies have answered differently, so this one reads its rows anew.
    ForgetCached,
    /// Find out whether this node is there.
    Probe(ProcessId),
    /// Count this node as silent for the charter's time, so that its ranges replace it as leader.
    Shun(ProcessId),
    Report(Box<Report>),
    Refuse(ProcessId, Denial),
    /// The data in this span is no longer the copy's.
    Discard(Span),
    /// A sound copy of these keys has taken an image from past a split.
    NoteSkipped(Span),
    /// The row, as it is now, is this node's version.
    MarkVersion(Box<(Dispute, Span)>),
    /// The dispute is over, and the row is about to be replaced or has been.
    UnmarkVersion(Box<Dispute>),
    /// It has taken in this many bytes of entries that it had missed.
    CaughtUp(usize),
    /// It wants a turn to take missed entries, an image or manifests.
    AwaitIntake(Lane),
    /// Record that the copy is checked.
    LogChecked,
    /// Record that a leader has found its data wrong.
    LogAccused,
    /// Record that it has a doubt which its range has yet to log, or no longer has.
    LogDoubt,
    /// A step of this duty cost less than it was charged.
    Refund(Duty, u64),
    Halt(DiskError),
}

/// Emptied lists of effects. The entry that is applied leaves its list to the next that is worked out.
#[derive(Default)]
pub struct SpareLists(Vec<Vec<Effect>>);

impl SpareLists {
    #[inline]
    pub fn take(&mut self) -> Vec<Effect> {
        self.0.pop().unwrap_or_default()
    }

    #[inline]
    pub fn give(&mut self, mut list: Vec<Effect>) {
        if (1..=SPARE_LIST_EFFECTS).contains(&list.capacity()) && self.0.len() < SPARE_LISTS {
            list.drain(..).filter_map(|effect| effect.value).for_each(Bytes::give_back);
            self.0.push(list);
        }
    }
}

/// The results of one call of a copy.
#[derive(Default)]
pub struct Actions {
    pub raft: Vec<countersign_raft::Output>,
    pub list: Vec<Action>,
    /// For the node to keep.
    pub given_up: Vec<GivenUp>,
    /// For the command log to record.
    pub acts: Vec<Act>,
    /// The nodes whose copies are being told to give up their data.
    pub diverged: Vec<(ProcessId, Index)>,
    /// The keys of the locks that a leader's new entries free.
    pub unlocked: Vec<Bytes>,
    /// A call that usually changes nothing has changed something that the copy's jobs must follow.
    pub has_news: bool,
    /// When the copy wants to be called again.
    pub duties: Duties,
    /// Counters since the node started.
    pub stats: NodeStats,
    /// Room to encode an entry in, which holds nothing between uses.
    pub scratch: Vec<u8>,
    pub decoded: Decoded,
    pub spare: SpareLists,
    /// What a note has cost beyond what its kind and size showed.
    pub work: usize,
}

impl Actions {
    pub fn push(&mut self, action: Action) {
        self.list.push(action);
    }

    pub fn send(&mut self, to: Seat, body: Body) {
        self.push(Action::Send(to, body));
    }

    pub fn report(&mut self, report: Report) {
        self.push(Action::Report(Box::new(report)));
    }

    pub fn need(&mut self, duty: Duty) {
        self.duties.insert(duty);
    }
}
