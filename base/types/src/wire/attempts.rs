//! The messages of an [attempt](crate::attempt) at a snapshot. Each may be repeated.
//!
//! Routers have no links to each other. So a driver and the routers' sessions exchange [`Letter`]s through a few nodes, its
//! *relays*. All of those carry every letter, so the quickest sets the pace, and none can forge one.

use serde::{Deserialize, Serialize};

use crate::attempt::{Attempt, Epoch, LastChange, Moment};
use crate::seal::{Key, Tag};
use crate::{Millis, ProcessId, RangeId, codec};

pub const RELAYS: usize = 6;
/// The most sessions that can take part in an attempt.
pub const MAX_SESSIONS: usize = 4096;
/// No session waits longer for an attempt, whatever its driver asks.
pub const LONGEST_PAUSE_MS: Millis = 1_000;
/// Beyond one such wait, a session sends for so many times as long as it has waited.
pub const REST_PER_PAUSE: Millis = 4;

/// From the moment on, a driver tells every node of it this often.
pub const REMIND_MS: Millis = 250;

/// What a session needs in order to enrol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// A small cluster names some twice.
    pub relays: [ProcessId; RELAYS],
    /// How long a session should wait before it defies the attempt.
    pub pause_ms: Millis,
}

impl Terms {
    pub fn distinct_relays(self) -> impl Iterator<Item = ProcessId> {
        (0..RELAYS)
            .filter(move |&at| !self.relays[..at].contains(&self.relays[at]))
            .map(move |at| self.relays[at])
    }
}

/// One enrolment of one session. It draws the number afresh each time, so no old letter can make it mark again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entrant {
    pub member: ProcessId,
    #[serde(with = "codec::fixed")]
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// To the driver.
    Join,
    /// To a session. The moment waits for it from now on.
    Mark,
    /// To a session.
    Pause,
    /// To the driver. The session marks nothing more.
    Paused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letter {
    pub entrant: Entrant,
    pub word: Word,
    tag: Tag,
}

impl Letter {
    /// `key` is the one that the entrant and the driver share.
    pub fn new(attempt: &Attempt, entrant: Entrant, word: Word, key: &Key) -> Self {
        Self { entrant, word, tag: key.letter(&(attempt, entrant, word)) }
    }

    pub fn is_genuine(&self, attempt: &Attempt, key: &Key) -> bool {
        *self == Self::new(attempt, self.entrant, self.word, key)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToNode {
    /// From the driver. Invite each session that sends a request. It has no answer, unless the attempt is behind.
    Invite(Terms),
    /// From the driver. Also list the copies' last unmarked changes, and turn unmarked requests away from the ranges that have
    /// not opened the snapshot.
    Arm(Terms),
    /// From the driver to a relay.
    Deliver(Vec<Letter>),
    /// From a session to a relay.
    Post(Letter),
    Passed(Moment),
    /// From a session that has waited for long enough. The node disarms, which may cost the attempt.
    Defy,
    /// From the driver.
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDriver {
    /// A session has made the node disarm.
    Defied,
    /// The node knows of this epoch, which is no lower than the attempt's.
    Behind(Epoch),
    /// `arming` differs from that of any other time at which the node was armed.
    Armed {
        arming: u64,
        changes: Vec<(RangeId, LastChange)>,
    },
    Posted(Letter),
    /// With the arming that has lasted until now, if one has.
    Ended(Option<u64>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToSession {
    Invitation(Terms),
    Delivered(Letter),
    Passed(Moment),
    Ended,
}
