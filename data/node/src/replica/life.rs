//! How a copy comes to be, is saved, is restored and ends.

use std::borrow::Cow;

use countersign_types::disk::Use;
use countersign_types::order::Shape;
use countersign_types::wire::replica::{Action, Entry, Index, Position, Summary, Term};
use countersign_types::{CopyId, Millis};

use super::log::Log;
use super::recover::Recovery;
use super::{Listed, Replica, Role};
use crate::host::Host;
use crate::record::{Data, LiveCopy, RecordHead, SavedCopy};

/// What a rebuilt range inherits from the copy that survived: its last index and its clock.
pub type Legacy = (Index, Millis);

impl Replica {
    pub(super) fn new(host: &mut Host, copy: CopyId, summary: Summary, data: Data) -> Self {
        let mut replica = Self {
            copy,
            term: summary.applied.term,
            data,
            read_group: 0,
            log: Log::after(summary.applied),
            summary,
            committed: 0,
            proposed: Vec::new(),
            consistent_at: 0,
            role: Role::Follower { leader: None },
            voted_for: Some(host.me),
            campaign_at: None,
            check_leader_at: 0,
            waiting: Vec::new(),
            recovery: Recovery::default(),
            doubted: host.rollback.state.doubted,
            doubted_through: 0,
            transfer: None,
            pullers: Vec::new(),
            vetting: None,
            lists_rows: false,
            hashing: Vec::new(),
            leaving: None,
            seen: Default::default(),
            pinned: None,
            logged_at: 0,
            saved_by: 0,
            listed: Listed::default(),
        };
        replica.note_partners(host);
        replica.wake(host);
        replica
    }

    /// A copy whose state the write-ahead log cannot explain, and which therefore waits for a checkpoint.
    fn unsaved(host: &mut Host, copy: CopyId, summary: Summary, data: Data) -> Self {
        let mut replica = Self::new(host, copy, summary, data);
        replica.await_checkpoint(host);
        replica
    }

    /// A copy of a range that has never held anything.
    pub fn empty(host: &mut Host, copy: CopyId, shape: Shape) -> Self {
        Self::unsaved(host, copy, Summary { shape, ..Summary::default() }, Data::Whole)
    }

    /// A copy that has yet to get its data. `shape` only tells it whom to ask.
    pub fn blank(host: &mut Host, copy: CopyId, shape: Shape) -> Self {
        Self::new(host, copy, Summary { shape, ..Summary::default() }, Data::Absent)
    }

    /// The first copy of a rebuilt range, over the data that the survivor left in the store. Its log starts
    /// beyond the survivor's, so the other voters take a snapshot, and do not serve before they have it.
    pub fn heir(host: &mut Host, shape: Shape, (index, clock_ms): Legacy) -> Option<Self> {
        let copy = shape.seat_of(host.me)?.copy;
        let applied = Position { term: 1, index: index + 1 };
        Some(Self::unsaved(
            host,
            copy,
            Summary { applied, shape, clock_ms, ..Summary::default() },
            Data::Whole,
        ))
    }

    /// Applies the writes that may have been committed by the copies that are lost.
    pub fn bequeath(&mut self, host: &mut Host) -> Legacy {
        for entry in self.log.views_after(self.applied()) {
            if let Action::Write(written) = &entry.action {
                super::apply::store_effects(host, &self.summary.shape.span, &written.effects, Use::Later);
            }
        }
        (self.log.last().index, self.summary.clock_ms)
    }

    /// Takes the place of a blank copy of the same seat, which may have learned of later terms.
    pub fn succeed(&mut self, blank: &Replica) {
        if blank.term > self.term {
            self.term = blank.term;
            self.recovery = Recovery::default();
        }
    }

    pub(super) fn await_checkpoint(&mut self, host: &mut Host) {
        self.mark_unsaved(host);
        self.saved_by = host.save_soon();
    }

    pub(super) fn is_saved(&self, host: &Host) -> bool {
        host.saves.durable >= self.saved_by
    }

    pub(super) fn note_partners(&self, host: &mut Host) {
        self.latest().members().filter(|s| s.node != host.me).for_each(|s| host.peers.add_partner(s.node));
    }

    /// Keeps the log and all promises, but takes the data from another copy before using it again.
    pub fn discard_data(&mut self, host: &mut Host) {
        if self.data == Data::Whole {
            self.resign(host);
            self.data = Data::Partial;
            self.await_checkpoint(host);
        }
    }

    pub fn close(&mut self, host: &mut Host) {
        self.become_follower(host, None);
        host.log_bytes -= self.log.clear();
    }

    pub fn save(&mut self) -> SavedCopy<'_> {
        self.listed.unsaved = false;
        let live = LiveCopy {
            copy: self.copy,
            term: self.term,
            data: self.data,
            doubted: self.doubted,
            doubted_through: self.doubted_through,
            consistent_at: self.consistent_at,
            summary: Cow::Borrowed(&self.summary),
            tail: self.log.entries_after(self.applied()).collect(),
        };
        match self.ancestors() {
            [] => SavedCopy::Live(live),
            ancestors => SavedCopy::Unvetted(live, ancestors.to_vec()),
        }
    }

    pub fn restore(host: &mut Host, saved: LiveCopy<'_>, ancestors: &[CopyId]) -> Self {
        let mut replica = Self::new(host, saved.copy, saved.summary.into_owned(), saved.data);
        replica.descend_from(host, ancestors);
        replica.doubted = saved.doubted;
        replica.doubted_through = saved.doubted_through;
        replica.consistent_at = saved.consistent_at;
        replica.replay(host, saved.term, 0, replica.applied() + 1, saved.tail);
        replica
    }

    /// Writes the term and the commit index to the write-ahead log.
    pub(super) fn record(&mut self, host: &mut Host) {
        self.mark_unsaved(host);
        if !host.replaying {
            self.logged_at = host.append_entries(&self.record_head(host, 0, 0), &[]);
        }
    }

    /// Writes those, and the entries after `index`, which have just been appended.
    pub(super) fn record_entries(&mut self, host: &mut Host, index: Index) {
        self.mark_unsaved(host);
        self.log.seal();
        for run in self.log.runs_after(index) {
            host.lists.retained.push_back((self.range(), run.last));
            if !host.replaying {
                let head = self.record_head(host, run.after + 1, run.last - run.after);
                self.logged_at = host.append_entries(&head, run.bytes);
            }
        }
    }

    fn record_head(&self, host: &Host, first: Index, entries: u64) -> RecordHead {
        // Until a snapshot is saved, a replay would meet the older log, whose entries may differ.
        let commit = if self.data == Data::Whole && self.is_saved(host) { self.applied() } else { 0 };
        RecordHead::Copy { range: self.range(), copy: self.copy, term: self.term, commit, first, entries }
    }

    /// Repeats what [`Replica::record`] wrote.
    pub fn replay(&mut self, host: &mut Host, term: Term, commit: Index, first: Index, entries: Vec<Entry>) {
        self.term = self.term.max(term);
        self.mark_unsaved(host);
        if self.data == Data::Absent {
            return;
        }
        if !entries.is_empty() && first > self.applied() && first <= self.log.last().index + 1 {
            self.truncate(host, first - 1);
            entries.into_iter().for_each(|entry| self.append_again(host, entry));
            self.record_entries(host, first - 1);
        }
        self.commit(host, commit.min(self.log.last().index));
    }

    /// Drops the applied entries through `index`. Returns false if some are still needed.
    pub fn trim(&mut self, host: &mut Host, index: Index, ignore_pin: bool) -> bool {
        let pin = self.pinned.filter(|&(_, until)| host.time() < until && !ignore_pin);
        let limit = pin.map_or(self.applied(), |(pinned, _)| pinned.min(self.applied()));
        host.log_bytes -= self.log.trim(index.min(limit));
        index <= limit || index > self.log.last().index
    }
}
