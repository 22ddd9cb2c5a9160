//! Holding images for other copies.
//!
//! A voter freezes a view of its store when it has applied exactly the index that was asked for, hashes the view, and
//! then reads pieces from it on request. It keeps the entries after that index until the asker has replayed them.

use std::collections::BTreeSet;
use std::sync::Arc;

use countersign_raft::{Environment, Index};
use countersign_types::disk::{DiskError, Frozen, Queue, Rows, Space, Store};
use countersign_types::order::Seat;
use countersign_types::sessions::{Page, ReplyId};
use countersign_types::wire::image::{Hold, Item, Listing, Manifest, Offer, Piece};
use countersign_types::wire::replica::{Cursor, Summary};
use countersign_types::{Bytes, Hash, Millis, Span, codec};

use super::receiver::PULLED_AT_ONCE;
use crate::env::Env;
use crate::limits::*;
use crate::range::disputed::Undisputed;
use crate::range::state::State;
use crate::storage::walk::{self, Size};
use crate::work::background::Task;

#[derive(Default)]
pub struct Source(Vec<Held>);

struct Held {
    asker: Seat,
    nonce: u64,
    is_check: bool,
    /// The asker has asked for a piece, or replays the log.
    is_in_use: bool,
    until: Millis,
    /// The image's index, and later the last entry that the asker has replayed.
    index: Index,
    stage: Stage,
}

enum Stage {
    Waiting { piece_bytes: usize, is_thorough: bool },
    Frozen(Box<Image>),
    Released,
}

struct Image {
    contents: Arc<Contents>,
    is_checked: bool,
    /// Where each piece begins, with the hash of its contents. Once all are hashed, those become their links.
    pieces: Vec<(Cursor, Hash)>,
    bytes: u64,
    is_hashed: bool,
    reads: usize,
}

struct Contents {
    view: Frozen,
    summary: Summary,
    piece_bytes: usize,
    is_thorough: bool,
    queue: Queue,
    /// Counts against the node's limit on views, for as long as any task still reads this one.
    _slot: Arc<()>,
}

/// Some more pieces of an image, what their rows come to, and where the next begins.
pub struct Hashed(Arc<Contents>, Vec<(Cursor, Hash)>, u64, Option<Cursor>);

pub enum Hashing {
    GoesOn(Task<Hashed>),
    /// The manifest for this asker and nonce is ready.
    Ended(Seat, u64),
}

impl Contents {
    /// Gives the piece, and what its rows come to.
    fn read(&self, rows: &mut dyn Rows, from: &Cursor, items: Vec<u8>) -> Result<(Piece, u64), DiskError> {
        let (mut piece, bytes) = self.read_rows(rows, (from, self.piece_bytes), items)?;
        if piece.next.is_none() {
            let id = from.key.first_chunk().filter(|_| from.space == Space::Kept).copied();
            let id = id.map_or(0, u128::from_be_bytes);
            let (first, room) =
                (((id >> 64) as u64, id as u64), self.piece_bytes.saturating_sub(bytes as usize));
            let (replies, next) = self.summary.sessions.replies_from(first, room, rows)?;
            let key = |(session, number): ReplyId| [session.to_be_bytes(), number.to_be_bytes()].concat();
            (piece.replies, piece.next) =
                (replies, next.map(|id| Cursor { space: Space::Kept, key: key(id).into() }));
        }
        Ok((piece, bytes))
    }

    fn read_rows(
        &self,
        rows: &mut dyn Rows,
        (from, bytes): (&Cursor, usize),
        mut items: Vec<u8>,
    ) -> Result<(Piece, u64), DiskError> {
        let bare = || Summary { sessions: self.summary.sessions.bare(), ..self.summary.clone() };
        let summary = (*from == Cursor::START).then(bare);
        let (bounds, rows) = (&self.summary.shape.span, &mut Undisputed(rows, &self.summary.disputes));
        items.clear();
        let walked = walk::piece(rows, bounds, from, Size::Live(bytes), |space, key, value| {
            codec::encode_into(&Item { space, key, value }, &mut items);
            true
        })?;
        if self.is_thorough {
            items = with_lookups(&items, rows.0)?;
        }
        let range = self.summary.shape.range;
        Ok((Piece { range, summary, items, next: walked.next, ..Piece::default() }, walked.bytes as u64))
    }

    fn hash(self: &Arc<Self>, from: Cursor) -> Task<Hashed> {
        let contents = self.clone();
        let hash = move |rows: &mut dyn Rows| {
            let (mut pieces, mut bytes, mut next, mut buffer) = (Vec::new(), 0, Some(from), Vec::new());
            while let Some(from) = next.take_if(|_| pieces.len() < PIECES_HASHED_AT_ONCE) {
                let (piece, more) = contents.read(rows, &from, buffer)?;
                pieces.push((from, piece.contents_hash()));
                (bytes, next, buffer) = (bytes + more, piece.next, piece.items);
            }
            Ok(Hashed(contents, pieces, bytes, next))
        };
        Task::new(self.queue, hash).at(&self.view)
    }
}

/// Lookups read other parts of a table than scans do. A row on which the two differ gets both as its value, and so
/// differs from a sound copy's whichever is wrong.
fn with_lookups(scanned: &[u8], rows: &mut dyn Rows) -> Result<Vec<u8>, DiskError> {
    let mut items = Vec::with_capacity(scanned.len());
    for Item { space, key, value } in codec::decode_each(scanned).expect("they were encoded here") {
        let found = rows.get(space, key)?;
        let both = (found.as_deref() != Some(value)).then(|| codec::encode(&(value, found)));
        codec::encode_into(&Item { space, key, value: both.as_deref().unwrap_or(value) }, &mut items);
    }
    Ok(items)
}

impl Source {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last index that no asker needs to replay.
    pub fn pin(&self) -> Option<Index> {
        self.0.iter().filter(|held| !held.is_check).map(|held| held.index).min()
    }

    pub fn holds_for(&self, asker: Seat) -> bool {
        self.0.iter().any(|held| held.asker == asker && !held.is_check)
    }

    /// The next index at which the copy must stop applying, for [`Self::freeze`].
    pub fn next_stop(&self) -> Index {
        let waiting = self.0.iter().filter(|held| matches!(held.stage, Stage::Waiting { .. }));
        waiting.map(|held| held.index).fold(Index::MAX, Index::min)
    }

    fn find(&mut self, asker: Seat, nonce: u64) -> Option<&mut Held> {
        self.0.iter_mut().find(|held| (held.asker, held.nonce) == (asker, nonce))
    }

    /// Takes the asker's own word that this is its round. Returns the index that is held for it, if any.
    ///
    /// That word may be late, so one other round stays until it expires, if the asker has begun to take its image.
    pub fn renew(&mut self, asker: Seat, nonce: u64, is_check: bool, env: &Env) -> Option<Index> {
        let mut may_spare = true;
        self.0.retain(|it| {
            (it.asker.node, it.is_check) != (asker.node, is_check)
                || (it.asker, it.nonce) == (asker, nonce)
                || (it.is_in_use && std::mem::take(&mut may_spare))
        });
        let held = self.find(asker, nonce)?;
        held.until = env.now() + env.peers.patience(HOLD_MS);
        Some(held.index)
    }

    /// A leader's word can overtake the asker's, so one round may be held beside the asker's last.
    pub fn hold(&mut self, copy: &State, asker: Seat, hold: Hold, env: &Env) {
        let Hold { nonce, at, piece_bytes, is_check, is_thorough, .. } = hold;
        let Some(index) = at.filter(|&at| copy.is_whole() && at >= copy.applied().max(copy.consistent_at))
        else {
            return;
        };
        if self.find(asker, nonce).is_none()
            && self.0.iter().filter(|it| (it.asker.node, it.is_check) == (asker.node, is_check)).count() < 2
        {
            let piece_bytes =
                (piece_bytes as usize).clamp(env.options.piece_bytes.min(WALK_BYTES), PIECE_BYTES);
            let (until, stage) =
                (env.now() + HOLD_MS, Stage::Waiting { piece_bytes, is_thorough: is_check && is_thorough });
            self.0.push(Held { asker, nonce, is_check, is_in_use: false, until, index, stage });
        }
    }

    pub fn release(&mut self, asker: Seat, nonce: u64, replayed: Option<Index>, env: &Env) {
        self.0.retain(|held| (held.asker, held.nonce) != (asker, nonce));
        if let Some(index) = replayed {
            self.renew(asker, nonce, false, env);
            let until = env.now() + HOLD_MS;
            self.0.push(Held {
                asker,
                nonce,
                is_check: false,
                is_in_use: true,
                until,
                index,
                stage: Stage::Released,
            });
        }
    }

    pub fn expire(&mut self, env: &Env) {
        self.0.retain(|held| env.now() < held.until);
    }

    pub fn offer(&mut self, asker: Seat, nonce: u64) -> Offer {
        match self.find(asker, nonce).map(|held| &held.stage) {
            Some(Stage::Waiting { .. }) => Offer::Waiting,
            Some(Stage::Frozen(image)) if !image.is_hashed => Offer::Hashing,
            Some(Stage::Frozen(image)) => Offer::Manifest(Manifest {
                at: image.contents.summary.applied.index,
                hash: image.pieces[0].1,
                bytes: image.bytes,
                is_checked: image.is_checked,
            }),
            Some(Stage::Released) | None => Offer::Refused,
        }
    }

    /// Freezes the images of the index that the copy has applied, and begins to hash them.
    pub fn freeze(&mut self, copy: &State, store: &mut dyn Store, env: &Env) -> Vec<Task<Hashed>> {
        let mut tasks = Vec::new();
        self.0.retain_mut(|held| {
            let Stage::Waiting { piece_bytes, is_thorough } = held.stage else { return true };
            if held.index > copy.applied() {
                return true;
            }
            let has_room = Arc::strong_count(&env.local.views) <= MAX_VIEWS;
            if held.index < copy.applied() || !copy.is_whole() || !has_room {
                return false;
            }
            // Only its own, since a view copies what is buffered in its spans.
            let pages = BTreeSet::from_iter(copy.summary.sessions.pages.iter().map(|page| page.row));
            let pages = pages.into_iter().map(|row| (Space::Kept, Span::prefixed(&Page::key(row))));
            let view = store
                .freeze(&Vec::from_iter(walk::spans(&copy.shape().span, &Cursor::START, None).chain(pages)));
            let (summary, _slot) = (copy.summary.clone(), env.local.views.clone());
            // A new copy takes only what scans give, and makes its own tables of that.
            let queue = if held.is_check { Queue::Comparison } else { Queue::Image };
            let contents = Arc::new(Contents { view, summary, piece_bytes, is_thorough, queue, _slot });
            tasks.push(contents.hash(Cursor::START));
            let (is_checked, pieces) = (copy.is_checked(), Vec::new());
            let image = Image { contents, is_checked, pieces, bytes: 0, is_hashed: false, reads: 0 };
            held.stage = Stage::Frozen(Box::new(image));
            true
        });
        tasks
    }

    pub fn note_hashed(&mut self, Hashed(contents, pieces, bytes, next): Hashed) -> Option<Hashing> {
        let (image, ended) = self.0.iter_mut().find_map(|held| match &mut held.stage {
            Stage::Frozen(image) if Arc::ptr_eq(&image.contents, &contents) => {
                Some((image, Hashing::Ended(held.asker, held.nonce)))
            }
            _ => None,
        })?;
        image.pieces.extend(pieces);
        image.bytes += bytes;
        if let Some(from) = next {
            return Some(Hashing::GoesOn(contents.hash(from)));
        }
        image.pieces.iter_mut().rfold(Hash::default(), |rest, (_, hash)| {
            *hash = Piece::link(*hash, rest);
            *hash
        });
        image.is_hashed = true;
        Some(ended)
    }

    fn image(&mut self, asker: Seat, nonce: u64) -> Option<&mut Image> {
        if let Stage::Frozen(image) = &mut self.find(asker, nonce)?.stage { Some(image) } else { None }
    }

    pub fn read(&mut self, asker: Seat, nonce: u64, number: u32) -> Option<Task<Box<Piece>>> {
        self.find(asker, nonce).into_iter().for_each(|held| held.is_in_use = !held.is_check);
        let image =
            self.image(asker, nonce).filter(|image| image.is_hashed && image.reads < PULLED_AT_ONCE)?;
        let (from, contents) = (image.pieces.get(number as usize)?.0.clone(), image.contents.clone());
        let rest = image.pieces.get(number as usize + 1).map(|(_, link)| *link).unwrap_or_default();
        // Growing the buffer of a full piece would copy it twice over.
        let capacity = if image.pieces.len() > 1 { contents.piece_bytes } else { 0 };
        image.reads += 1;
        let read = move |rows: &mut dyn Rows| {
            let (piece, _) = contents.read(rows, &from, Vec::with_capacity(capacity))?;
            Ok(Box::new(Piece { nonce, number, rest, ..piece }))
        };
        Some(Task::new(image.contents.queue, read).at(&image.contents.view))
    }

    pub fn list(&mut self, asker: Seat, nonce: u64, from: Cursor, env: &Env) -> Option<Task<Listing>> {
        let image = self.image(asker, nonce).filter(|image| image.reads == 0)?;
        let (contents, bytes) = (image.contents.clone(), (16 * env.options.piece_bytes).min(WALK_BYTES));
        image.reads += 1;
        let list = move |rows: &mut dyn Rows| {
            let (Piece { summary, items, next, .. }, _) =
                contents.read_rows(rows, (&from, bytes), Vec::new())?;
            let sessions = summary.as_ref().map(|_| contents.summary.sessions.whole(rows)).transpose()?;
            let listed = |Item { space, key, value }| {
                (Cursor { space, key: Bytes::copy_from_slice(key) }, Hash(blake3::hash(value).into()))
            };
            let rows =
                codec::decode_each(&items).expect("it was encoded here").into_iter().map(listed).collect();
            let resolved_below = summary.as_ref().map_or(0, |it| it.resolved.ceiling());
            let (ceilings, keeping) =
                (sessions.map(|it| it.ceilings()).unwrap_or_default(), summary.and_then(|it| it.keeping));
            Ok(Listing { nonce, from, rows, next, ceilings, resolved_below, keeping })
        };
        Some(Task::new(image.contents.queue, list).at(&image.contents.view))
    }

    pub fn finish_reading(&mut self, asker: Seat, nonce: u64) {
        self.image(asker, nonce).into_iter().for_each(|image| image.reads = image.reads.saturating_sub(1));
    }
}
