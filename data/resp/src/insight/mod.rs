//! What operators can see of a router's clients, across all its threads.
//!
//! | File | Job |
//! |---|---|
//! | `waits` | Counts every request by how long it took, and in which phases |
//! | `slow` | `SLOWLOG` |
//! | `busiest` | `BUSIEST` |
//! | `clients` | `CLIENT LIST` |
//!
//! A request only adds to its own thread's counts. Whatever takes a lock or decodes its command is rationed, so it costs no
//! more when every request is slow.

mod busiest;
mod clients;
mod slow;
mod waits;

use std::sync::{Mutex, MutexGuard, PoisonError};

use countersign_types::command::Command;
use countersign_types::encoded::Form;
use countersign_types::wire::waits::Kind;
use countersign_types::{Bytes, Millis, codec, keys};

pub(crate) use self::clients::{Card, Details};
pub(crate) use self::slow::Slow;
pub use self::waits::{Phases, Tally};
use crate::frame::Frame;
use crate::info::Info;
use crate::lanes::{Entry, State};
use crate::limits::MAX_QUOTED_BYTES;
use crate::tags::named_keys;
use crate::user::User;

/// A request to see some of it.
#[derive(Debug)]
pub(crate) enum Look {
    Slow(usize),
    SlowCount,
    ResetSlow,
    BusiestTags(usize),
    BusiestUsers(usize),
    /// Those with these ids, or else all.
    Clients(Option<Vec<i64>>),
    OwnClient,
}

/// Each thread has a clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Insight {
    pub(crate) waits: waits::Counts,
    pub(crate) slow: slow::SlowLog,
    pub(crate) busiest: busiest::Busiest,
    pub(crate) clients: clients::Clients,
}

impl Insight {
    /// Adds what this thread has lately seen to what all can.
    pub(crate) fn publish(&mut self, now_ms: Millis) {
        self.waits.publish();
        self.slow.renew_rations();
        self.busiest.publish(now_ms);
    }

    pub(crate) fn show(
        &mut self,
        look: Look,
        (id, viewer): (i64, &User),
        info: &Info,
        now_ms: Millis,
    ) -> Frame {
        match look {
            Look::Slow(most) => self.slow.list(viewer, most, info),
            Look::SlowCount => Frame::Integer(self.slow.count(viewer) as i64),
            Look::ResetSlow => {
                self.slow.reset(viewer);
                Frame::OK
            }
            Look::BusiestTags(most) => self.busiest.tags(viewer, most, now_ms),
            Look::BusiestUsers(most) => self.busiest.users(viewer, most, now_ms),
            Look::Clients(ids) => self.clients.list(viewer, ids.as_deref(), now_ms),
            Look::OwnClient => self.clients.list(viewer, Some(&[id]), now_ms),
        }
    }
}

#[inline]
pub(crate) fn kind_of(user: &User, entry: &Entry) -> Kind {
    match (user.has_terms(), entry.writes()) {
        (true, _) => Kind::Background,
        (false, true) => Kind::Write,
        (false, false) => Kind::Read,
    }
}

/// Where to find the tags that a request's client has named.
#[derive(Clone, Copy, Debug)]
enum Named {
    Command,
    /// A large write has kept no more.
    FirstTag,
    /// Where a listing stands may be another user's key.
    Nothing,
}

impl Named {
    /// With the bytes to read them from, and how many keys it has.
    #[inline]
    fn of(entry: &Entry) -> (Self, &[u8], u16) {
        match &entry.state {
            State::Command(it) if it.names_keys() || it.form == Form::Across => (Self::Command, it, it.keys),
            State::Command(it) => (Self::Nothing, &[], it.keys),
            State::Sent { first_tag, keys: keys @ 1.., .. } => (Self::FirstTag, first_tag, *keys),
            _ => (Self::Nothing, &[], 0),
        }
    }

    /// Each once, and cut short if it is long.
    fn tags(self, bytes: &[u8]) -> Vec<Bytes> {
        let cut = |tag: &[u8]| Bytes::copy_from_slice(&tag[..tag.len().min(MAX_QUOTED_BYTES)]);
        match self {
            Self::Command => {
                let command: Command = codec::decode(bytes).expect("it was encoded here");
                let mut seen = foldhash::HashSet::default();
                named_keys(&command).map(keys::group).filter(|&tag| seen.insert(tag)).map(cut).collect()
            }
            Self::FirstTag => vec![cut(bytes)],
            Self::Nothing => Vec::new(),
        }
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
