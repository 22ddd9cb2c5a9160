//! What a copy keeps whatever its role: its term, its log, and who is in the group.

use countersign_types::order::{Seat, Shape};
use countersign_types::wire::raft::{
    Entry, Index, Link, Memory, Position, RaftMessage, SliceView, Status, Term, chain, opens_after,
};
use countersign_types::{Millis, ProcessId};
use serde::{Deserialize, Serialize};

use crate::accounts::Accounts;
use crate::environment::{Environment, Output, Outputs};
use crate::log::Log;
use crate::members::{Change, Members, Verdict};

/// How much of the committed state the owner holds. This is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Data {
    /// None. The copy knows only whom to ask.
    Absent,
    /// The copy keeps its log and its promises, but needs an image before it can apply or serve.
    Partial,
    Whole,
    /// As `Partial`, but it takes entries meanwhile. See [`crate::Raft::keep_only_log`].
    OnlyLog,
}

/// What the write-ahead log has yet to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unwritten {
    pub term: Term,
    pub commit: Index,
    /// The entries after `after` and through `through` replace whatever followed `after`. There may be none.
    pub after: Index,
    pub through: Index,
}

/// See [`Slice::held`]. It decides nothing here, so states that differ only in this are equal.
#[derive(Clone, Copy, Debug, Eq)]
pub(crate) struct Held(pub Index);

impl Held {
    pub fn raise(&mut self, index: Index) {
        self.0 = self.0.max(index);
    }
}

impl PartialEq for Held {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl std::hash::Hash for Held {
    fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
}

/// How a slice fits a copy's log.
pub(crate) enum Fit {
    /// The logs now match through this index.
    Through(Index),
    /// The logs may match at this index.
    Gap(Index),
    /// Only an image can bridge the gap.
    TooFar,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State<C> {
    pub me: Seat,
    pub term: Term,
    pub log: Log,
    pub commit: Position,
    pub held: Held,
    /// How far other copies say that its log is committed. It commits only what it can also account for.
    pub heard_commit: Index,
    pub accounts: Accounts,
    pub members: Members<C>,
    pub data: Data,
    /// It has asked for an image, and takes no entries meanwhile.
    pub awaits_image: bool,
    /// It has asked to be saved. It takes no entries meanwhile, since a replay could not follow them.
    pub awaits_save: bool,
    /// The last index handed to the write-ahead log.
    pub written: Index,
    /// The term and the commit index must be written, even with no entries.
    pub must_write: bool,
}

impl<C: Change> State<C> {
    pub fn new(me: Seat, base: Link, shape: Shape, data: Data) -> Self {
        let commit = base.at;
        Self {
            me,
            term: commit.term,
            log: Log::after(base),
            commit,
            held: Held(0),
            heard_commit: 0,
            accounts: Accounts::after(base),
            members: Members::new(shape),
            data,
            awaits_image: false,
            awaits_save: false,
            written: commit.index,
            must_write: false,
        }
    }

    pub fn send(&self, to: Seat, message: RaftMessage, out: &mut impl Outputs) {
        out.push(Output::Send { to, term: self.term, message, after_sync: false });
    }

    /// Sends a message that must not leave before this copy's term and entries are on disk.
    #[inline]
    pub fn promise(&self, to: Seat, message: RaftMessage, out: &mut impl Outputs) {
        out.push(Output::Send { to, term: self.term, message, after_sync: true });
    }

    pub fn request_save(&mut self, out: &mut Vec<Output>) {
        self.awaits_save = true;
        out.push(Output::Save);
    }

    pub fn request_image(&mut self, source: Seat, out: &mut Vec<Output>) {
        if !std::mem::replace(&mut self.awaits_image, true) {
            out.push(Output::FetchImage(source));
        }
    }

    /// Whether it may have backed answers that its disk knows nothing of.
    pub fn is_lost(&self, env: &dyn Environment) -> bool {
        let shape = self.members.committed();
        env.has_lost_disk(shape.range) && !self.accounts.is_waived && shape.voters.contains(&self.me)
    }

    pub fn has_log(&self) -> bool {
        matches!(self.data, Data::Whole | Data::OnlyLog)
    }

    /// Whether its log stands still until an image comes.
    pub fn is_stuck(&self) -> bool {
        self.awaits_image && self.data != Data::OnlyLog
    }

    pub fn other_voters(&self) -> impl Iterator<Item = Seat> {
        self.members.latest().voters.iter().copied().filter(|seat| seat.copy != self.me.copy)
    }

    pub fn hears_majority(&self, env: &dyn Environment) -> bool {
        self.members.latest().is_quorum(|node| node == self.me.node || env.hears(node))
    }

    pub fn slowest_voter_ms(&self, env: &dyn Environment) -> Millis {
        self.other_voters().map(|seat| env.slowness_ms(seat.node) + env.lag_ms(seat.node)).max().unwrap_or(0)
    }

    /// Whether to send a voter nothing for now, so that its node can keep up with the ranges that need it.
    #[inline]
    pub fn spares(
        &self,
        node: ProcessId,
        is_ready: impl Fn(ProcessId) -> bool,
        env: &dyn Environment,
    ) -> bool {
        let is_prompt =
            |other| other == self.me.node || (is_ready(other) && env.hears(other) && !env.is_out(other));
        let shape = self.members.latest();
        env.is_overrun(node)
            && shape.has_voter(node)
            && shape.learner.is_none()
            && !self.members.is_changing()
            && shape.is_quorum(is_prompt)
    }

    pub fn expects_majority(&self, env: &dyn Environment) -> bool {
        self.members.latest().is_quorum(|node| node == self.me.node || env.expects(node))
    }

    pub fn status(&self, leads: bool) -> Status {
        let shape = self.members.committed();
        Status {
            last: self.log.last(),
            version: shape.version,
            voters: shape.voters.clone(),
            joining: self.members.joining(),
            whole: self.data == Data::Whole,
            leads,
            memory: Memory::Kept,
            ends: shape.joint.map(|it| [it.leaving, it.joining]),
        }
    }

    pub fn append(&mut self, entry: Entry<&[u8]>, change: Option<C>, following_bytes: usize) {
        self.log.push(entry, following_bytes);
        if let Some(change) = change {
            self.members.push(self.log.last().index, change);
        }
    }

    /// The same, for an entry that this copy makes.
    pub fn propose(&mut self, payload: &[u8], change: Option<C>) {
        self.append(
            Entry::new(Position { term: self.term, index: self.log.last().index + 1 }, payload),
            change,
            0,
        );
    }

    /// Whether the entries of a slice from this copy's log are as they were made. If not, the owner is told.
    pub fn check_own(&self, slice: &SliceView, out: &mut impl Outputs) -> bool {
        let mut entries = (slice.after.index + 1..).zip(slice.entries());
        let altered = entries.find(|(index, (entry, _))| !entry.is_intact(*index));
        altered.iter().for_each(|(index, _)| out.push(Output::Altered(*index)));
        altered.is_none()
    }

    /// Drops the entries after `index`.
    pub fn truncate(&mut self, index: Index) {
        assert!(index >= self.commit.index, "a committed entry is never dropped");
        if index < self.log.last().index {
            self.accounts.relied_on = index;
        }
        self.log.truncate(index);
        self.members.truncate(index);
        self.accounts.truncate(index);
        (self.written, self.heard_commit) = (self.written.min(index), self.heard_commit.min(index));
    }

    /// The entries through this one may not be dropped.
    pub fn lock(&self) -> Index {
        self.accounts.lock(&self.log).max(self.commit.index)
    }

    /// Drops the entries after `index`, none of which is locked.
    pub fn drop_after(&mut self, index: Index, out: &mut Vec<Output>) {
        self.truncate(index);
        out.push(Output::Shortened);
        if self.accounts.passed.at.index > index {
            self.accounts.passed = self.log.last_link();
            out.push(Output::DroppedPassed);
        }
    }

    /// It is about to drop the entries after `index` for others that may have the same terms. The owner goes by terms to
    /// keep what is dropped, so it is given these.
    pub fn hand_back(&self, index: Index, out: &mut Vec<Output>) {
        let through = self.accounts.passed.at.index.max(self.accounts.inherited);
        out.extend(
            (through > index).then(|| Output::Parted(self.log.slice(index, through, usize::MAX, 0).0.into())),
        );
    }

    /// The opening of a term shows that the leader has other entries before it than this copy, under the same terms.
    /// They may part anywhere, so it drops all that it may, and is sent them again. If that has not helped, they part
    /// among those that it has committed.
    #[cold]
    pub fn part_from_leader(&mut self, matched: Index, out: &mut Vec<Output>) -> Fit {
        let lock = self.lock();
        if lock < matched && self.accounts.dropped_to.is_none_or(|before| lock < before) {
            self.hand_back(lock, out);
            self.drop_after(lock, out);
            self.accounts.dropped_to = Some(lock);
            return Fit::Gap(lock);
        }
        self.accounts.would_drop = self.log.link_at(lock).filter(|_| lock > self.commit.index);
        self.heard_commit = 0;
        if lock == self.commit.index { Fit::TooFar } else { Fit::Through(self.commit.index) }
    }

    /// Commits through `index`, or as far as the log goes. Returns whether that changed the membership.
    #[inline]
    pub fn commit_through(&mut self, index: Index) -> bool {
        let index = index.min(self.log.last().index);
        if index <= self.commit.index || self.data != Data::Whole {
            return false;
        }
        self.commit = Position { term: self.log.term_at(index).expect("it lies in the log"), index };
        self.members.commit(index)
    }

    /// The first committed entry to which the slice gives another term.
    #[inline]
    fn first_uncommon(&self, slice: &SliceView) -> Option<Index> {
        let differs = |index, term| self.log.term_at(index).is_some_and(|own| own != term);
        if slice.after.index > self.commit.index {
            return None;
        }
        let mut entries = (slice.after.index + 1..=self.commit.index).zip(slice.entries());
        match differs(slice.after.index, slice.after.term) {
            true => Some(slice.after.index),
            false => entries
                .find(|(index, (it, _))| differs(*index, it.term) && it.is_intact(*index))
                .map(|it| it.0),
        }
    }

    /// Joins a slice from a leader, or from a better log, to this copy's log.
    pub fn accept(
        &mut self,
        from: Seat,
        slice: &SliceView,
        mut check: impl FnMut(&Shape, &[u8]) -> Verdict<C>,
        out: &mut Vec<Output>,
    ) -> Fit {
        if !self.has_log() {
            return Fit::TooFar;
        }
        let (commit, last) = (self.commit.index, self.log.last().index);
        // Only a liar's victim has other entries than those committed here. The hash in the acknowledgment tells it so.
        if let Some(index) = self.first_uncommon(slice) {
            return Fit::Through(index);
        }
        if slice.after.index > commit && !self.log.holds(slice.after) {
            let hint = if slice.after.index > last { last } else { commit };
            return if slice.oldest { Fit::TooFar } else { Fit::Gap(hint) };
        }

        let recalled = self.accounts.others.iter().find_map(|it| it.recalled.as_deref().copied());
        let mut has_appended = false;
        let (mut index, mut following_bytes) = (slice.after.index, slice.entries.len());
        for (entry, encoded) in slice.entries() {
            let term = entry.term;
            following_bytes -= encoded.len();
            // Its sender finds out when it sends the entry again. An altered term could pass for that of an entry here.
            if index >= commit && !entry.is_intact(index + 1) {
                break;
            }
            let own = self.log.link_at(index + 1).filter(|own| own.at.term == term);
            let is_author = term == self.term && self.accounts.leader == Some(from);
            // A leader that lied may have given the sender another entry under the same term.
            let is_same = |own: Link| {
                self.log.hash_at(index).map(|it| chain(&it, entry.payload, encoded)) == Some(own.hash)
            };
            if index >= commit && !own.is_some_and(|own| is_author || is_same(own)) {
                let previous = self.log.term_at(index).expect("the logs match so far");
                if !(previous..=self.term).contains(&term) {
                    out.push(Output::Shun(from.node));
                    break;
                }
                if opens_after(entry.payload).is_some_and(|hash| self.log.hash_at(index) != Some(hash)) {
                    // The owner expects the entries that it has just checked to be the last of the log.
                    if has_appended {
                        break;
                    }
                    return self.part_from_leader(index, out);
                }
                // It could never pass another entry in the place of one that it has lost, but a restart would make it doubt that.
                if recalled.is_some_and(|it| it.at == Position { term, index: index + 1 } && !is_same(it)) {
                    break;
                }
                if index < self.log.last().index && index < self.lock() {
                    self.accounts.would_drop = self.log.link_at(index + 1);
                    // Someone has lied. If it went on asking for notes of the entry, that alone would lock it.
                    self.heard_commit = self.heard_commit.min(index);
                    break;
                }
                let change = match check(self.members.as_of(index), entry.payload) {
                    Verdict::Accept => None,
                    Verdict::Change(change) => Some(change),
                    Verdict::Refuse => break,
                };
                if index < self.log.last().index {
                    if own.is_some() || self.log.last().term == self.term {
                        self.hand_back(index, out);
                    }
                    self.drop_after(index, out);
                }
                self.append(entry, change, following_bytes);
                has_appended = true;
            }
            index += 1;
        }
        self.heard_commit = self.heard_commit.max(slice.commit.min(index));
        self.held.raise(slice.held.min(index));
        if has_appended && self.accounts.leader != Some(from) {
            self.accounts.foreign = index;
        }
        Fit::Through(index)
    }

    /// Takes on an image's place in the log. Entries beyond it may have been acknowledged, so they stay.
    pub fn install(&mut self, link @ Link { at, .. }: Link, shape: Shape) {
        assert!(at.index >= self.commit.index, "an image never takes a copy back");
        if self.log.holds_link(&link) {
            self.log.trim(at.index);
        } else {
            self.truncate(self.commit.index);
            (self.log, self.accounts.passed) = (Log::after(link), link);
        }
        // Two other voters have passed it.
        if self.accounts.passed.at.index < at.index {
            self.accounts.passed = link;
        }
        self.members.install(at.index, shape);
        (self.commit, self.data, self.written) = (at, Data::Partial, self.written.max(at.index));
    }

    /// `through` is the last index that may be written yet.
    #[inline]
    pub fn take_unwritten(&mut self, through: Index) -> Option<Unwritten> {
        let after = std::mem::replace(&mut self.written, through);
        // Until an image is saved, a replay would meet the older log, whose entries may have been overruled.
        let commit = if self.data == Data::Whole && !self.awaits_save { self.commit.index } else { 0 };
        let unwritten = Unwritten { term: self.term, commit, after, through };
        (std::mem::take(&mut self.must_write) || after < through).then_some(unwritten)
    }
}
