//! What a range drops when it has too many sessions, or too large replies.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{MAX_REPLY_BYTES, Sessions, Shed, cost, owners_floor};
use crate::disk::{DiskError, Rows};

/// So many of each member's latest sessions stay, whatever others send. A router has no more threads.
const OWN_SESSIONS: usize = 16;
/// The room that all share for the rest, such as those of programs that share a key.
const SHARED_SESSIONS: usize = 240;
/// Up to this many, none is ever dropped. Earlier releases kept no more.
pub(super) const SURE_SESSIONS: usize = OWN_SESSIONS + SHARED_SESSIONS;
/// Enough for a hundred routers. Only a liar makes up more.
pub(super) const MAX_SESSIONS: usize = 2048;
/// When the replies are too large, the oldest go until this much is left. A router that waits for one range cannot tell
/// the others that its later writes are settled, so most of a busy range's replies are then of no more use.
const REPLY_BYTES_AFTER_SHEDDING: usize = MAX_REPLY_BYTES / 2;

/// That decides whether later entries run, so an entry must always be applied in the way of the release that logged it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shedding {
    /// By use, and at the cost of the member that has too much. No member's numbers are compared with another's.
    ByOwner,
    /// As the release of format 6 did: by number, with one floor for all.
    OldestReplies,
    /// As those before it did.
    WholeSessions,
}

impl Sessions {
    /// Must follow each [`record`](Self::record) and [`absorb`](Self::absorb). Only the pages show how much of them is
    /// settled, and so whether any replies have to go.
    pub fn fit(&mut self, shedding: Shedding, rows: &mut dyn Rows) -> Result<Shed, DiskError> {
        let mut shed = Shed::new();
        if self.may_overflow(0) {
            *self = self.whole(rows)?;
            while self.reply_bytes > MAX_REPLY_BYTES {
                match shedding {
                    Shedding::ByOwner => self.shed_largest_owners_replies(&mut shed),
                    Shedding::OldestReplies => self.shed_lowest_replies(&mut shed),
                    Shedding::WholeSessions => self.shed_session(self.lowest(), shedding, &mut shed),
                }
            }
        }
        Ok(shed)
    }

    /// Drops sessions if there are too many.
    pub(super) fn shed_surplus(&mut self, shedding: Shedding) -> Shed {
        let mut shed = Shed::new();
        if self.sessions.len() <= SURE_SESSIONS {
            return shed;
        }
        if shedding == Shedding::ByOwner {
            self.surplus().into_iter().for_each(|at| self.shed_session(at, shedding, &mut shed));
        } else {
            self.tidy();
            while self.sessions.len() > SURE_SESSIONS {
                self.shed_session(self.lowest(), shedding, &mut shed);
            }
        }
        shed
    }

    /// The places of the sessions for which later ones have left no room, from the last.
    fn surplus(&self) -> Vec<usize> {
        let (mut own, mut shared, mut kept) = (BTreeMap::new(), 0, 0);
        let mut has_room = |id| {
            let count = *own.entry(owners_floor(id)).and_modify(|count| *count += 1).or_insert(1);
            shared += usize::from(count > OWN_SESSIONS);
            let fits = kept < MAX_SESSIONS && (count <= OWN_SESSIONS || shared <= SHARED_SESSIONS);
            kept += usize::from(fits);
            fits
        };
        let latest_first = self.sessions.iter().enumerate().rev();
        latest_first
            .filter(|(_, it)| it.id != owners_floor(it.id) && !has_room(it.id))
            .map(|it| it.0)
            .collect()
    }

    fn lowest(&self) -> usize {
        let lowest = (0..self.sessions.len()).min_by_key(|&at| self.sessions[at].highest);
        lowest.expect("an overfull range has a session")
    }

    fn shed_session(&mut self, at: usize, shedding: Shedding, shed: &mut Shed) {
        let session = match shedding {
            Shedding::ByOwner => self.sessions.remove(at),
            _ => self.sessions.swap_remove(at),
        };
        self.raise_unlisted(session.id, session.highest.saturating_add(1).max(session.floor), shedding);
        self.reply_bytes -= session.reply_bytes();
        let paged = self.pages.extract_if(.., |page| page.session == session.id).map(|page| page.numbers);
        let numbers = session.replies.iter().map(|&(number, _)| (number, number)).chain(paged);
        shed.extend(numbers.map(|numbers| (session.id, numbers)));
    }

    /// Raises the floor that this session has while it is not listed. No session changes its place.
    fn raise_unlisted(&mut self, id: u64, floor: u64, shedding: Shedding) {
        let raised = match shedding {
            Shedding::ByOwner => {
                let at = self.find_or_add(owners_floor(id));
                &mut self.sessions[at].floor
            }
            _ => &mut self.floor,
        };
        *raised = floor.max(*raised);
    }

    fn shed_largest_owners_replies(&mut self, shed: &mut Shed) {
        let mut owners = BTreeMap::<_, (usize, Vec<_>)>::new();
        for (at, session) in self.sessions.iter().enumerate().filter(|(_, it)| !it.replies.is_empty()) {
            let (bytes, places) = owners.entry(owners_floor(session.id)).or_default();
            *bytes += session.reply_bytes();
            places.push(at);
        }
        while let Some((bytes, places)) = owners.values_mut().max_by_key(|(bytes, _)| *bytes)
            && let Some(at) = self.stalest(places)
            && let Some(freed) = self.shed_reply(at, Shedding::ByOwner, shed)
        {
            *bytes -= freed;
        }
    }

    /// Of one owner's sessions, that with the reply which is farthest from its latest write. A start under a wrong date may
    /// have left numbers on either side.
    fn stalest(&self, places: &[usize]) -> Option<usize> {
        let latest = self.sessions[*places.last()?].highest;
        let distance =
            |&at: &usize| Some((Reverse(self.sessions[at].replies.front()?.0.abs_diff(latest)), at));
        places.iter().filter_map(distance).min().map(|(_, at)| at)
    }

    fn shed_lowest_replies(&mut self, shed: &mut Shed) {
        while let Some((_, at)) =
            self.sessions.iter().zip(0..).filter_map(|(it, at)| Some((it.replies.front()?.0, at))).min()
            && self.shed_reply(at, Shedding::OldestReplies, shed).is_some()
        {}
    }

    /// Drops the session's first reply and returns its cost, unless there is room enough.
    fn shed_reply(&mut self, at: usize, shedding: Shedding, shed: &mut Shed) -> Option<usize> {
        let session = &mut self.sessions[at];
        let (number, reply) = session.replies.pop_front_if(|(_, reply)| {
            self.reply_bytes > MAX_REPLY_BYTES.min(REPLY_BYTES_AFTER_SHEDDING + cost(reply))
        })?;
        let (id, floor, freed) = (session.id, number.saturating_add(1), cost(&reply));
        session.floor = floor;
        // A copy that restarts has only this to tell it which writes it may have run and forgotten.
        self.raise_unlisted(id, floor, shedding);
        self.reply_bytes -= freed;
        shed.push((id, (number, number)));
        Some(freed)
    }
}
