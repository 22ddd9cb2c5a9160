//! The follower's side of replication.

use countersign_kv as kv;
use countersign_types::disk::{Lsn, Pressure};
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Action, Body, EntryView, Index, Slice};

use super::{Replica, Role};
use crate::host::Host;
use crate::record::Data;
use crate::upkeep::PINNED_LOG_FACTOR;

/// Past this much unsynced log, a follower drops entries. The leader sends them again.
pub const MAX_UNSYNCED_BYTES: Lsn = 64 << 20;

/// How a slice fits a copy's log.
pub enum Fit {
    /// The logs now match through this index.
    Through(Index),
    /// The logs may match at this index.
    Gap(Index),
    /// Only a snapshot can bridge the gap.
    TooFar,
}

fn adds_data(entry: &EntryView<'_>) -> bool {
    matches!(&entry.action, Action::Write(written) if written.effects.iter().any(|e| e.value.is_some()))
}

impl Replica {
    pub(super) fn handle_append(&mut self, host: &mut Host, from: Seat, slice: Slice) {
        match self.role {
            Role::Follower { leader } if leader == Some(from.node) => {}
            Role::Leader(_) => return,
            _ => {
                self.become_follower(host, Some(from.node));
                self.role = Role::Follower { leader: Some(from.node) };
            }
        }
        if self.recovery.is_asking() || self.transfer.is_some() || !self.is_saved(host) {
            return self.send(host, from, Body::Waiting);
        }
        if self.is_swamped(host) && slice.entries.views().any(|(entry, _)| adds_data(&entry)) {
            return;
        }
        let after = slice.after.index;
        match self.accept(host, from, slice) {
            Fit::Through(index) => {
                self.check_caught_up(host);
                self.acknowledge(host, from, index);
            }
            Fit::Gap(hint) => self.send(host, from, Body::Rejected { after, hint }),
            Fit::TooFar => {
                self.want_snapshot(host, from);
                self.send(host, from, Body::Waiting);
            }
        }
    }

    pub(super) fn acknowledge(&self, host: &mut Host, leader: Seat, index: Index) {
        let ack = Body::Appended { index, commit: self.applied(), ready: self.is_ready() };
        self.send_durably(host, leader, ack);
    }

    /// A full disk sits out while the others can commit without it. Otherwise the leader takes only deletes.
    fn is_swamped(&self, host: &Host) -> bool {
        host.wal.end() - host.synced > MAX_UNSYNCED_BYTES
            || host.store.pressure() == Pressure::Stalled
            || (self.has_unapplied() && host.log_bytes > PINNED_LOG_FACTOR * host.options.log_bytes)
            || (host.stats.disk_full && self.has_room(host))
    }

    /// Whether a majority of the voters have disk space.
    pub(super) fn has_room(&self, host: &Host) -> bool {
        self.latest().is_quorum(|node| !host.is_full(node))
    }

    /// Joins a slice from a leader, or from a better log, to this copy's log.
    pub(super) fn accept(&mut self, host: &mut Host, from: Seat, slice: Slice) -> Fit {
        let Slice { after, entries, commit, oldest } = slice;
        if self.data != Data::Whole {
            return Fit::TooFar;
        }
        // What is applied is committed, and so the same in every log that can be sent here.
        if after.index > self.applied() && !self.log.holds(after) {
            let last = self.log.last().index;
            return if oldest {
                Fit::TooFar
            } else {
                Fit::Gap(if after.index > last { last } else { self.applied() })
            };
        }

        let (mut index, mut new) = (after.index, 0);
        for (entry, encoded) in entries.views::<EntryView>() {
            let held = index < self.applied() || self.log.term_at(index + 1) == Some(entry.term);
            if !(held && new == 0) {
                if new == 0 {
                    self.truncate(host, index);
                }
                if !self.is_sound(host, from, &entry) {
                    host.shun(from.node);
                    break;
                }
                match &entry.action {
                    Action::Change(change) => {
                        let Some(step) = self.verify_change(host, from, change) else { break };
                        self.expect_step(host, step);
                    }
                    Action::Write(_) => self.seen.note_request(host),
                    Action::Open | Action::Inspect(_) => {}
                }
                host.log_bytes += self.log.push(entry.term, encoded);
                new += 1;
            }
            index += 1;
        }
        if new > 0 {
            self.record_entries(host, index - new);
        }
        self.commit(host, commit.min(index));
        Fit::Through(index)
    }

    /// Whether an honest leader could have made the entry, as far as its keys and term show.
    fn is_sound(&self, host: &mut Host, from: Seat, entry: &EntryView<'_>) -> bool {
        let bounds = &self.latest().span;
        if let Action::Write(written) = &entry.action
            && !written.effects.iter().all(|effect| kv::owns(bounds, effect))
            && !planted("skip-trespass")
        {
            host.report(Kind::Trespass, from.node, Some(self.range()), "it wrote outside the range".into());
            return false;
        }
        (self.log.last().term..=self.term).contains(&entry.term)
    }
}
