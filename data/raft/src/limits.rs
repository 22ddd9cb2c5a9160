//! Raft's bounds in time and memory. Safety depends on none of them.

use countersign_types::Millis;
use countersign_types::wire::raft::Index;

/// Everything that a copy waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// Voters stand one after another, this far apart, so that votes rarely split.
    Stagger,
    /// A round of pre-votes is tried again after one to two times this, and a round of votes after twice that.
    Election,
    /// How often a follower, while someone waits for its leader, makes sure that the leader still leads.
    CheckLeader,
    /// Proposals wait for at most this long while a successor catches up, and as long again while it stands.
    Transfer,
    /// A follower that has made no progress for this long is asked where it stands.
    Resend,
    /// A recovering copy repeats a question after one to two times this.
    Question,
    /// A copy that has not come closer to the best log for this long starts again: its holder may be gone.
    CatchUp,
    /// Followers learn of commits with the next entry. An idle leader tells them at a multiple of this time, so
    /// that many ranges share a packet.
    Notice,
    /// A promise that takes longer than this is replaced by a note, which costs two more messages.
    Late,
    /// A voter that answers pings, but no question for this long, is left out as if it were silent.
    Unanswered,
    /// A copy whose log contradicts another's for this long reports that, and has the range begin a new term.
    Odds,
}

impl Timer {
    pub const fn usual_ms(self) -> Millis {
        match self {
            Self::Late => 10,
            Self::Stagger => 60,
            Self::Election => 150,
            Self::Transfer | Self::Resend | Self::Question => 200,
            Self::CheckLeader => 300,
            Self::Unanswered => 600,
            Self::Notice | Self::Odds => 1000,
            Self::CatchUp => 2000,
        }
    }
}

/// A follower that lags by no more than this can catch up within a transfer's time.
pub const KEEPS_UP_ENTRIES: Index = 1000;

/// A copy reports that another holds it up once this many answers, a [`Timer::Odds`] apart, have not explained it.
pub const HELD_UP_ANSWERS: u8 = 4;

/// An honest status names two memberships of six voters at most, and recovery meets only a few. These bound a liar.
pub const MAX_STATUS_VOTERS: usize = 12;
pub const MAX_ANSWERS: usize = 32;

/// A message ends with the bundle of entries that takes it past this size.
pub const SLICE_BYTES: usize = 512 << 10;
/// A new bundle has spare room of this part of its log, up to this size.
pub const BUNDLE_SHARE: usize = 8;
pub const BUNDLE_BYTES: usize = 32 << 10;
/// This much of that room is fetched into the processor's cache ahead of the next entry.
pub const USUAL_ENTRY_BYTES: usize = 384;
/// What a bundle takes in memory beyond its bytes, with its place in its owner's list of what to trim.
pub const BUNDLE_OVERHEAD_BYTES: usize = 128;
