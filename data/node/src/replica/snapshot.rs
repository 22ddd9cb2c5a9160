//! Copying a range's data from another copy.
//!
//! The receiver pulls one piece at a time, so it sets the pace and the source keeps no state. The source goes
//! on applying writes meanwhile, and the pieces are from different moments. The receiver then replays the
//! log from the first of those moments, which repeats some effects and supplies the rest.

use countersign_rules::step;
use countersign_types::disk::{Pressure, Queue, Rows};
use countersign_types::order::{Seat, Task};
use countersign_types::wire::replica::{Body, Cursor, Index, Item, Piece, Position, Summary};
use countersign_types::{Millis, ProcessId, codec};

use super::Replica;
use super::install::{Difference, Install};
use super::log::Log;
use crate::host::Host;
use crate::record::Data;
use crate::walk::{self, Size};
use crate::work::{Class, bytes_work};

const PULL_AGAIN_MS: Millis = 1000;
const MAX_PULL_ATTEMPTS: u8 = 3;
/// How long a source keeps the entries that a receiver will need, from its last pull.
const PIN_MS: Millis = 5000;
/// Any honest piece is far smaller, and decoding takes many times the memory of the smallest items.
const MAX_PIECE_BYTES: usize = 12 << 20;
/// Leaves room to count on from any index that a source claims.
const MAX_INDEX: Index = 1 << 62;

pub struct Transfer {
    source: Seat,
    /// The piece to ask for, or `None` once all are in and the checkpoint is awaited.
    cursor: Option<Cursor>,
    stage: Stage,
    attempts: u8,
}

/// How far the piece at the cursor has come.
enum Stage {
    Wanted,
    Asked {
        nonce: u64,
        at: Millis,
    },
    /// It waits for room in the store's buffer.
    Received(Box<Install>),
    /// The job that this nonce names compares it with the store.
    Comparing(u64),
}

impl Replica {
    pub(super) fn want_snapshot(&mut self, host: &mut Host, source: Seat) {
        if self.transfer.is_none() {
            self.transfer = Some(Box::new(Transfer {
                source,
                cursor: Some(Cursor::START),
                stage: Stage::Wanted,
                attempts: 0,
            }));
            host.intake.queue.insert((self.healthy_voters(host), self.range()));
            self.wake(host);
        }
    }

    /// The range's other voters that seem to work. The fewer, the sooner its snapshot should come.
    pub fn healthy_voters(&self, host: &Host) -> usize {
        self.other_voters()
            .filter(|seat| host.hears(seat.node) && !host.chain.map().is_dead(seat.node))
            .count()
    }

    /// What the destination of this leader's open move has yet to pull, at most.
    pub fn bytes_to_copy(&self, host: &Host) -> u64 {
        let Some(leader) = self.leader() else { return 0 };
        let Some((order, step::Stage::Waiting | step::Stage::Learning)) = self.open_order(host) else {
            return 0;
        };
        match order.task {
            Task::Move { add: Some(seat), .. } if !leader.is_ready(seat.node) => {
                self.estimated_bytes().saturating_sub(leader.pulled_bytes(seat.node))
            }
            _ => 0,
        }
    }

    pub fn is_pulling(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.cursor.is_some())
    }

    /// Goes on with the piece that is being installed, or asks for the next unless it is on its way.
    pub fn pull(&mut self, host: &mut Host) {
        let applied = self.summary.applied;
        let Some(transfer) = self.transfer.as_deref_mut() else { return };
        let Some(from) = &transfer.cursor else { return };
        match std::mem::replace(&mut transfer.stage, Stage::Wanted) {
            Stage::Wanted => {
                let (nonce, source, from) = (host.nonce(), transfer.source, from.clone());
                transfer.stage = Stage::Asked { nonce, at: host.time() };
                self.send(host, source, Body::Pull { nonce, applied, from });
            }
            Stage::Received(mut install) => {
                let (job, rows_max) = (host.nonce(), host.budgets.step_rows());
                transfer.stage = Stage::Comparing(job);
                let compare = move |rows: &mut dyn Rows| {
                    Ok(install.next(rows, rows_max)?.map(|differences| (differences, install)))
                };
                self.read_in_background(host, Queue::Walk, compare, move |replica, host, compared| {
                    replica.install(host, job, compared);
                });
            }
            waiting => transfer.stage = waiting,
        }
    }

    pub(super) fn poll_transfer(&mut self, host: &mut Host) -> bool {
        let saved = self.is_saved(host);
        let Some(transfer) = self.transfer.as_deref_mut() else { return false };
        if transfer.cursor.is_none() {
            if saved {
                self.transfer = None;
                self.check_caught_up(host);
                if let Some(leader) = self.leader_seat(host)
                    && !self.recovery.is_asking()
                {
                    self.acknowledge(host, leader, self.applied());
                }
            }
        } else if matches!(transfer.stage, Stage::Asked { at, .. } if host.time() - at >= PULL_AGAIN_MS) {
            transfer.stage = Stage::Wanted;
            transfer.attempts += 1;
            if transfer.attempts >= MAX_PULL_ATTEMPTS || transfer.cursor == Some(Cursor::START) {
                self.transfer = None;
            }
        } else if !host.hears(transfer.source.node) {
            self.transfer = None;
        }
        true
    }

    pub(super) fn handle_pull(
        &mut self,
        host: &mut Host,
        to: Seat,
        nonce: u64,
        applied: Position,
        from: &Cursor,
    ) {
        // What the receiver has applied is committed, which this copy may not have heard without a leader.
        // A new leader may not have either, and may need the receiver to commit anything. But only its own
        // count of acknowledgements commits an entry of its own term.
        if self.log.holds(applied) && !self.leads_in(applied.term) {
            self.commit(host, applied.index);
        }
        if self.data != Data::Whole || self.applied() < applied.index {
            return;
        }
        if self.pullers.contains(&to.node) || !host.background.has_room(Queue::Walk) {
            return;
        }
        self.pullers.push(to.node);
        let (piece_bytes, span) =
            (host.intake.pace.piece_bytes(host.options.piece_bytes), self.shape().span.clone());
        let first = *from == Cursor::START;
        let needed = if first { self.applied() } else { applied.index };
        let pinned = self.pinned.filter(|&(_, until)| host.time() < until);
        self.pinned = Some((pinned.map_or(needed, |(index, _)| index.min(needed)), host.time() + PIN_MS));
        let mut piece = Piece {
            range: self.range(),
            nonce,
            summary: first.then(|| self.summary.clone()),
            applied: self.applied(),
            newest: self.applied().max(self.consistent_at),
            end: span.end.clone(),
            ancestors: self.ancestors().to_vec(),
            items: Vec::new(),
            next: None,
        };
        let (from, start) = (from.clone(), from.clone());
        let fill = move |rows: &mut dyn Rows| {
            // A copy that has needed a second piece is large, and growing its buffer would copy it twice over.
            piece.items.reserve(if first { 0 } else { piece_bytes });
            let walked = walk::piece(rows, &span, &start, Size::Stored(piece_bytes), |space, key, value| {
                codec::encode_into(&Item { space, key, value }, &mut piece.items);
                true
            })?;
            Ok(Piece { next: walked.next, ..piece })
        };
        self.read_in_background(host, Queue::Walk, fill, move |replica, host, piece| {
            replica.pullers.retain(|node| *node != to.node);
            host.budgets.charge(Class::Upkeep, bytes_work(piece.items.len()));
            replica.note_pulled(to, piece.items.len(), first);
            if let Some(next) = piece.next.as_ref().filter(|_| piece.items.len() < piece_bytes / 2) {
                replica.excuse_tombstones(host, to, &from, next);
            }
            host.post.piece(to.node, piece);
        });
        self.credit_learner(host, to);
    }

    /// Returns the bytes taken in. `blocked` says that another copy here still owns some of the keys.
    pub fn handle_piece(
        &mut self,
        host: &mut Host,
        source: ProcessId,
        mut piece: Piece,
        blocked: bool,
    ) -> usize {
        let expected = |t: &mut Box<Transfer>| {
            t.source.node == source && matches!(t.stage, Stage::Asked { nonce, .. } if nonce == piece.nonce)
        };
        // On any doubt from here on the transfer is dropped, and the copy starts another in due course.
        let Some(mut transfer) = self.transfer.take_if(expected) else { return 0 };
        let Some(from) = transfer.cursor.clone() else { return 0 };
        if from == Cursor::START {
            let Some(summary) = piece.summary.take() else { return 0 };
            let current = (self.applied()..MAX_INDEX).contains(&summary.applied.index);
            if !self.verify_summary(host, transfer.source, &summary) || blocked || !current {
                return 0;
            }
            self.begin_install(host, summary);
        }
        let advances = piece.next.as_ref().is_none_or(|next| *next > from);
        let bytes = piece.items.len();
        if piece.end != self.shape().span.end
            || piece.applied < self.applied()
            || !advances
            || bytes > MAX_PIECE_BYTES
        {
            return 0;
        }

        self.descend_from(host, &[transfer.source.copy]);
        self.descend_from(host, &piece.ancestors);
        self.consistent_at = self.consistent_at.max(piece.newest);
        transfer.stage =
            Stage::Received(Box::new(Install::new(&self.shape().span, &from, piece.next, piece.items)));
        transfer.attempts = 0;
        self.transfer = Some(transfer);
        self.pull(host);
        bytes
    }

    /// Writes what a job found to differ. A malformed piece gives no differences, and ends the transfer.
    fn install(&mut self, host: &mut Host, job: u64, compared: Option<(Vec<Difference>, Box<Install>)>) {
        let is_its = |t: &mut Box<Transfer>| matches!(t.stage, Stage::Comparing(nonce) if nonce == job);
        let (Some(mut transfer), Some((differences, install))) = (self.transfer.take_if(is_its), compared)
        else {
            return;
        };
        differences.into_iter().for_each(|difference| difference.write(host));
        self.mark_unsaved(host);
        let is_done = install.is_done();
        if is_done {
            (transfer.cursor, transfer.stage) = (install.until, Stage::Wanted);
        } else {
            transfer.stage = Stage::Received(install);
        }
        if transfer.cursor.is_none() {
            self.data = Data::Whole;
            self.await_checkpoint(host);
        }
        self.transfer = Some(transfer);
        if !is_done && host.store.pressure() == Pressure::Low {
            self.pull(host);
        }
    }

    /// Takes on the source's state. The old data is overwritten piece by piece, and never wiped first.
    fn begin_install(&mut self, host: &mut Host, summary: Summary) {
        if self.leader().is_some() {
            self.resign(host);
        }
        if self.data != Data::Absent && summary.shape.span != self.shape().span {
            host.trash.add(self.shape().span.clone(), host.time());
        }
        // Entries beyond the snapshot may have been acknowledged, so they stay.
        let kept = if self.log.holds(summary.applied) { summary.applied.index } else { Index::MAX };
        let tail: Vec<_> = self.log.entries_after(kept).collect();
        host.log_bytes -= self.log.clear();
        self.proposed.clear();
        if summary.applied.term > self.term {
            self.enter_term(host, summary.applied.term, None);
        }
        self.log = Log::after(summary.applied);
        self.summary = summary;
        (self.committed, self.consistent_at) = (0, 0);
        self.data = Data::Partial;
        self.vetting = None;
        tail.into_iter().for_each(|entry| self.append_again(host, entry));
        host.lists.retained.push_back((self.range(), self.log.last().index));
        host.lists.telling.push(self.range());
        self.note_partners(host);
        self.mark_unsaved(host);
        self.handle_map(host);
    }
}
