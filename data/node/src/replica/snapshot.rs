//! Copying a range's data from another copy.
//!
//! The receiver pulls one piece at a time, so it sets the pace and the source keeps no state. The source goes
//! on applying writes meanwhile, and the pieces are from different moments. The receiver then replays the
//! log from the first of those moments, which repeats some effects and supplies the rest.

use countersign_kv as kv;
use countersign_rules::step::Stage;
use countersign_types::order::{Seat, Task};
use countersign_types::wire::replica::{Body, Cursor, Index, Item, Piece, Position, Summary};
use countersign_types::{Millis, ProcessId, codec};

use super::Replica;
use super::log::Log;
use crate::host::Host;
use crate::record::Data;
use crate::walk;

const PULL_AGAIN_MS: Millis = 1000;
const MAX_PULL_ATTEMPTS: u8 = 3;
/// How long a source keeps the entries that a receiver will need, from its last pull.
const PIN_MS: Millis = 5000;
const MAX_PIECE_BYTES: usize = 12 << 20;
/// Leaves room to count on from any index that a source claims.
const MAX_INDEX: Index = 1 << 62;

pub struct Transfer {
    source: Seat,
    /// The piece to ask for, or `None` once all are in and the checkpoint is awaited.
    cursor: Option<Cursor>,
    /// The unanswered pull's nonce and time.
    asked: Option<(u64, Millis)>,
    attempts: u8,
}

impl Replica {
    pub(super) fn want_snapshot(&mut self, host: &mut Host, source: Seat) {
        if self.transfer.is_none() {
            self.transfer =
                Some(Box::new(Transfer { source, cursor: Some(Cursor::START), asked: None, attempts: 0 }));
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
        let Some((order, Stage::Waiting | Stage::Learning)) = self.open_order(host) else { return 0 };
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

    /// Asks for the next piece, unless one is on its way.
    pub fn pull(&mut self, host: &mut Host) {
        let applied = self.summary.applied;
        let Some(transfer) = self.transfer.as_deref_mut().filter(|t| t.asked.is_none()) else { return };
        let Some(from) = transfer.cursor.clone() else { return };
        let (nonce, source) = (host.nonce(), transfer.source);
        transfer.asked = Some((nonce, host.time()));
        self.send(host, source, Body::Pull { nonce, applied, from });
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
        } else if transfer.asked.take_if(|(_, at)| host.time() - *at >= PULL_AGAIN_MS).is_some() {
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
        let piece_bytes = host.intake.pace.piece_bytes(host.options.piece_bytes);
        // A copy that has needed a second piece is large, and growing its buffer would copy it twice over.
        let expected_bytes = if *from == Cursor::START { 0 } else { piece_bytes };
        let (mut items, span) = (Vec::with_capacity(expected_bytes), &self.summary.shape.span);
        let next = walk::piece(&mut *host.store, span, from, piece_bytes, |space, key, value| {
            codec::encode_into(&Item { space, key, value }, &mut items);
        });
        let Some(next) = host.checked(next) else { return };

        let first = *from == Cursor::START;
        let needed = if first { self.applied() } else { applied.index };
        let pinned = self.pinned.filter(|&(_, until)| host.time() < until);
        self.pinned = Some((pinned.map_or(needed, |(index, _)| index.min(needed)), host.time() + PIN_MS));
        let piece = Piece {
            range: self.range(),
            nonce,
            summary: first.then(|| self.summary.clone()),
            applied: self.applied(),
            newest: self.applied().max(self.consistent_at),
            end: span.end.clone(),
            ancestors: self.ancestors().to_vec(),
            items,
            next,
        };
        self.note_pulled(to, piece.items.len(), first);
        host.post.piece(to.node, piece);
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
            t.source.node == source && t.asked.is_some_and(|(nonce, _)| nonce == piece.nonce)
        };
        // On any doubt from here on the transfer is dropped, and the copy starts another in due course.
        let Some(mut transfer) = self.transfer.take_if(expected) else { return 0 };
        let Some(from) = transfer.cursor.take() else { return 0 };
        if from == Cursor::START {
            let Some(summary) = piece.summary.take() else { return 0 };
            let current = (self.applied()..MAX_INDEX).contains(&summary.applied.index);
            if !self.verify_summary(host, transfer.source, &summary) || blocked || !current {
                return 0;
            }
            self.begin_install(host, summary);
        }
        let advances = piece.next.as_ref().is_none_or(|next| *next > from);
        if piece.end != self.shape().span.end || piece.applied < self.applied() || !advances {
            return 0;
        }

        self.descend_from(host, &[transfer.source.copy]);
        self.descend_from(host, &piece.ancestors);
        let Some(bytes) = self.replace_piece(host, &from, piece.next.as_ref(), &piece.items) else {
            return 0;
        };
        self.consistent_at = self.consistent_at.max(piece.newest);
        if piece.next.is_none() {
            self.data = Data::Whole;
            self.await_checkpoint(host);
        }
        *transfer = Transfer { source: transfer.source, cursor: piece.next, asked: None, attempts: 0 };
        self.transfer = Some(transfer);
        bytes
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
        self.consistent_at = 0;
        self.data = Data::Partial;
        self.vetting = None;
        tail.into_iter().for_each(|entry| self.append(host, entry));
        host.lists.retained.push_back((self.range(), self.log.last().index));
        host.lists.telling.push(self.range());
        self.note_partners(host);
        self.mark_unsaved(host);
        self.handle_map(host);
    }

    /// Makes the store hold exactly the packed items from `from` up to `until`.
    fn replace_piece(
        &mut self,
        host: &mut Host,
        from: &Cursor,
        until: Option<&Cursor>,
        packed: &[u8],
    ) -> Option<usize> {
        // Any honest piece is far smaller, and decoding takes ten times the memory of the smallest items.
        if packed.len() > MAX_PIECE_BYTES {
            return None;
        }
        let spans: Vec<_> = walk::spans(&self.shape().span, from, until).collect();
        let belongs = |item: &Item| {
            item.key.len() <= kv::MAX_STORED_KEY_BYTES
                && spans.iter().any(|(space, span)| *space == item.space && span.contains(item.key))
        };
        let items = codec::decode_each::<Item>(packed).ok().filter(|items| items.iter().all(belongs))?;
        if !items.is_sorted_by(|lower, upper| (lower.space, lower.key) < (upper.space, upper.key)) {
            return None;
        }
        for (space, span) in &spans {
            let rows: Vec<_> =
                items.iter().filter(|item| item.space == *space).map(|item| (item.key, item.value)).collect();
            let replaced = host.store.replace(*space, span, &rows);
            host.checked(replaced)?;
        }
        self.mark_unsaved(host);
        Some(packed.len())
    }
}
