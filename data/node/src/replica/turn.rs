//! What a copy is given when it is called, and where its results go.

use countersign_raft::{Index, Output, Outputs, Slice, SliceView, Term};
use countersign_types::disk::Store;
use countersign_types::dispute::{Disclosure, GivenUp};
use countersign_types::order::Seat;
use countersign_types::wire::image::{Listing, Piece};
use countersign_types::wire::replica::Note;
use countersign_types::wire::usual::Usual;
use countersign_types::{CopyId, Peer, RangeId};

use crate::action::Actions;
use crate::env::Env;
use crate::gauge::Gauged;
use crate::outgoing::Outgoing;
use crate::range::call::Call;
use crate::range::check::Fetched;
use crate::range::expiry::Expired;
use crate::range::past::Swept;
use crate::range::query::Queried;
use crate::range::state::State;
use crate::scrub::versions::Version;
use crate::split::Surveyed;
use crate::storage::aside;
use crate::transfer::catch_up::Asked;
use crate::transfer::sink::Sunk;
use crate::transfer::source;
use crate::work::background::{Background, Task};
use countersign_types::Hash;

pub struct Turn<'a> {
    pub env: &'a Env,
    pub store: &'a mut dyn Store,
    pub out: &'a mut Actions,
    /// For what every write sends. Whatever must wait for the disk is an action.
    pub outgoing: &'a mut Outgoing,
    pub spawned: &'a mut Spawned,
    pub background: &'a mut Background<Done>,
    /// The copy that is called.
    pub owner: (RangeId, CopyId),
}

/// What a copy leaves for its node to take over.
#[derive(Default)]
pub struct Spawned {
    pub children: Vec<Child>,
    /// The ranges whose copies here it has absorbed.
    pub absorbed: Vec<RangeId>,
    /// Requests that were waiting for the copy, and can now be tried again.
    pub released: Vec<Call>,
    /// The range has gone on without entries that the copy had committed, so it must begin again.
    pub is_overruled: bool,
}

impl Spawned {
    pub fn is_empty(&self) -> bool {
        self.children.is_empty() && self.absorbed.is_empty() && self.released.is_empty() && !self.is_overruled
    }
}

/// The upper half of a split.
pub struct Child {
    pub state: State,
    /// Its parent waits for a checkpoint, so no replay could create it yet.
    pub awaits_save: bool,
}

/// The result of any background task.
pub enum Done {
    Replica(RangeId, CopyId, Finished),
    /// The call's rows are in the caches.
    Fetched(RangeId, Call),
    /// A read, and its encoded response.
    Read(Call, Vec<u8>),
    /// For whom, and the inquiry's id.
    Disclosed(Peer, u64, Disclosure),
    SetAside(aside::Piece),
    /// A page of the change feed, and its feeder.
    Fed(Peer, Box<countersign_types::wire::feed::FeedMessage>),
}

/// A leader's term, and the entry at which it last absorbed a range. What it read before that is void.
pub type Tenure = (Term, Index);

/// The result of a copy's background task.
pub enum Finished {
    HashedImage(source::Hashed),
    Piece(Seat, Box<Piece>),
    /// What the store has for a copy that asked for the entries after a commit index, and up to which it has some.
    Missed {
        to: Seat,
        nonce: u64,
        asked: Asked,
        stored: Option<(Slice, Hash)>,
    },
    Sunk(Sunk),
    Listed(Seat, Box<Listing>),
    Surveyed(Surveyed),
    Gauged(Gauged),
    Expired(Tenure, Expired),
    Swept(Tenure, Swept),
    Fetched(Fetched),
    Queried(Queried),
    TurnedDown(Vec<GivenUp>),
    Version(Seat, Box<Version>),
}

impl Turn<'_> {
    /// The task sees the store as it is at this moment, before any further entry is applied.
    #[inline]
    pub fn spawn<T: 'static>(
        &mut self,
        task: Option<Task<T>>,
        wrap: impl FnOnce(T) -> Finished + Send + 'static,
    ) {
        if let Some(task) = task {
            let (range, copy) = self.owner;
            self.background.spawn(self.store, task.map(move |found| Done::Replica(range, copy, wrap(found))));
        }
    }
}

impl Outputs for Turn<'_> {
    #[inline]
    fn list(&mut self) -> &mut Vec<Output> {
        &mut self.out.raft
    }

    #[inline]
    fn early(&mut self, to: Seat, term: Term, slice: SliceView) {
        let ((range, from), body) = (self.owner, Usual::Early(slice));
        self.outgoing.usual(to.node, &Note { range, from, to: to.copy, term, body });
    }

    #[inline]
    fn append(&mut self, to: Seat, term: Term, slice: SliceView) {
        let ((range, from), body) = (self.owner, Usual::Append(slice));
        self.outgoing.usual(to.node, &Note { range, from, to: to.copy, term, body });
    }
}
