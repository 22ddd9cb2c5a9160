//! Holding images for other copies.
//!
//! A voter freezes a view of its store when it has applied exactly the index that was asked for, hashes the view, and
//! then reads pieces from it on request, unless it has sent them while it hashed.
//! It keeps the entries after that index until the asker has replayed them.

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
pub struct Source {
    held: Vec<Held>,
    /// At most one for each node.
    wishes: Vec<Wish>,
}

/// What an asker has last said of its [stream](super::stream).
struct Wish {
    asker: Seat,
    nonce: u64,
    before: usize,
    sends: bool,
    until: Millis,
}

struct Held {
    asker: Seat,
    nonce: u64,
    is_check: bool,
    /// The asker has asked for a piece or a stream, or replays the log.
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
    /// Where the first piece begins that has not been hashed.
    unhashed: Option<Cursor>,
    is_hashing: bool,
    /// How many pieces have been streamed.
    sent: usize,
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

/// Some pieces of an image.
pub struct Hashed {
    contents: Arc<Contents>,
    pieces: Vec<(Cursor, Hash)>,
    /// What their rows come to, and where the next begins.
    bytes: u64,
    next: Option<Cursor>,
    /// The only one, if it is to be streamed.
    kept: Option<Box<Piece>>,
}

/// What those lead to.
pub struct Hashing {
    pub asker: Seat,
    pub nonce: u64,
    pub streamed: Option<Box<Piece>>,
    pub is_manifest_new: bool,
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

    /// With `is_kept`, it reads one piece and keeps it.
    fn hash(self: &Arc<Self>, from: Cursor, is_kept: bool) -> Task<Hashed> {
        let contents = self.clone();
        let hash = move |rows: &mut dyn Rows| {
            let (mut pieces, mut bytes, mut next) = (Vec::new(), 0, Some(from));
            // Growing the buffer of a full piece would copy it twice over.
            let is_later = next != Some(Cursor::START);
            let mut last = Piece {
                items: Vec::with_capacity(if is_later { contents.piece_bytes } else { 0 }),
                ..Piece::default()
            };
            while let Some(from) =
                next.take_if(|_| pieces.len() < if is_kept { 1 } else { PIECES_HASHED_AT_ONCE })
            {
                let (piece, more) = contents.read(rows, &from, last.items)?;
                pieces.push((from, piece.contents_hash()));
                (bytes, next, last) = (bytes + more, piece.next.clone(), piece);
            }
            Ok(Hashed { contents, pieces, bytes, next, kept: is_kept.then(|| Box::new(last)) })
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
        self.held.is_empty() && self.wishes.is_empty()
    }

    /// The last index that no asker needs to replay.
    pub fn pin(&self) -> Option<Index> {
        self.held.iter().filter(|held| !held.is_check).map(|held| held.index).min()
    }

    pub fn holds_for(&self, asker: Seat) -> bool {
        self.held.iter().any(|held| held.asker == asker && !held.is_check)
    }

    /// The next index at which the copy must stop applying, for [`Self::freeze`].
    pub fn next_stop(&self) -> Index {
        let waiting = self.held.iter().filter(|held| matches!(held.stage, Stage::Waiting { .. }));
        waiting.map(|held| held.index).fold(Index::MAX, Index::min)
    }

    fn find(&mut self, asker: Seat, nonce: u64) -> Option<&mut Held> {
        self.held.iter_mut().find(|held| (held.asker, held.nonce) == (asker, nonce))
    }

    /// Takes the asker's own word that this is its round. Returns the index that is held for it, if any.
    ///
    /// That word may be late, so one other round stays until it expires, if the asker has begun to take its image.
    pub fn renew(&mut self, asker: Seat, nonce: u64, is_check: bool, env: &Env) -> Option<Index> {
        let mut may_spare = true;
        self.held.retain(|it| {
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
            && self.held.iter().filter(|it| (it.asker.node, it.is_check) == (asker.node, is_check)).count()
                < 2
        {
            let piece_bytes =
                (piece_bytes as usize).clamp(env.options.piece_bytes.min(WALK_BYTES), PIECE_BYTES);
            let (until, stage) =
                (env.now() + HOLD_MS, Stage::Waiting { piece_bytes, is_thorough: is_check && is_thorough });
            self.held.push(Held { asker, nonce, is_check, is_in_use: false, until, index, stage });
        }
    }

    pub fn release(&mut self, asker: Seat, nonce: u64, replayed: Option<Index>, env: &Env) {
        self.held.retain(|held| (held.asker, held.nonce) != (asker, nonce));
        self.wishes.retain(|wish| (wish.asker, wish.nonce) != (asker, nonce));
        if let Some(index) = replayed {
            self.renew(asker, nonce, false, env);
            let until = env.now() + HOLD_MS;
            self.held.push(Held {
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

    pub fn wish(&mut self, asker: Seat, nonce: u64, (before, sends): (u32, bool), env: &Env) {
        let earlier = self.wishes.extract_if(.., |it| it.asker.node == asker.node).next();
        let earlier = earlier.filter(|it| (it.asker, it.nonce) == (asker, nonce));
        // Notes may overtake each other.
        let newest = earlier.map(|it| (it.before, it.sends)).filter(|it| it.0 > before as usize);
        let (before, sends) = newest.unwrap_or((before as usize, sends));
        let sent = self.image(asker, nonce).map_or(0, |image| image.sent);
        // One note must not call for a whole image.
        let before = if sends { before.min(sent + PULLED_AT_ONCE) } else { before };
        self.wishes.push(Wish {
            asker,
            nonce,
            before,
            sends,
            until: env.now() + env.peers.patience(REACH_MS),
        });
    }

    pub fn expire(&mut self, env: &Env) {
        self.held.retain(|held| env.now() < held.until);
        self.wishes.retain(|wish| env.now() < wish.until);
    }

    pub fn offer(&mut self, asker: Seat, nonce: u64) -> Offer {
        match self.find(asker, nonce).map(|held| &held.stage) {
            Some(Stage::Waiting { .. }) => Offer::Waiting,
            Some(Stage::Frozen(image)) if image.unhashed.is_some() => Offer::Hashing,
            Some(Stage::Frozen(image)) => Offer::Manifest(Manifest {
                at: image.contents.summary.applied.index,
                hash: image.pieces[0].1,
                bytes: image.bytes,
                is_checked: image.is_checked,
            }),
            Some(Stage::Released) | None => Offer::Refused,
        }
    }

    /// Freezes the images of the index that the copy has applied.
    pub fn freeze(&mut self, copy: &State, store: &mut dyn Store, env: &Env) {
        self.held.retain_mut(|held| {
            let Stage::Waiting { piece_bytes, is_thorough } = held.stage else { return true };
            if held.index > copy.applied() {
                return true;
            }
            let (views, most) = match copy.estimated_bytes() {
                ..=SMALL_VIEW_BYTES if !held.is_check => (&env.local.small_views, MAX_SMALL_VIEWS),
                _ => (&env.local.views, MAX_VIEWS),
            };
            let has_room = Arc::strong_count(views) <= most;
            if held.index < copy.applied() || !copy.is_whole() || !has_room {
                return false;
            }
            // Only its own, since a view copies what is buffered in its spans.
            let pages = BTreeSet::from_iter(copy.summary.sessions.pages.iter().map(|page| page.row));
            let pages = pages.into_iter().map(|row| (Space::Kept, Span::prefixed(&Page::key(row))));
            let view = store
                .freeze(&Vec::from_iter(walk::spans(&copy.shape().span, &Cursor::START, None).chain(pages)));
            let (summary, _slot) = (copy.summary.clone(), views.clone());
            // A new copy takes only what scans give, and makes its own tables of that.
            let queue = if held.is_check { Queue::Comparison } else { Queue::Image };
            let contents = Arc::new(Contents { view, summary, piece_bytes, is_thorough, queue, _slot });
            held.stage = Stage::Frozen(Box::new(Image {
                contents,
                is_checked: copy.is_checked(),
                pieces: Vec::new(),
                bytes: 0,
                unhashed: Some(Cursor::START),
                is_hashing: false,
                sent: 0,
                reads: 0,
            }));
            true
        });
    }

    /// Begins to hash or stream more of each image, as far as its asker lets it.
    pub fn hash(&mut self) -> Vec<Task<Hashed>> {
        let hash = |held: &mut Held| {
            let Stage::Frozen(image) = &mut held.stage else { return None };
            let is_its = |it: &&Wish| (it.asker, it.nonce) == (held.asker, held.nonce) && !held.is_check;
            let wish = self.wishes.iter().find(is_its);
            // A destination may ask before its move has begun, and would turn down an image in which it has no seat.
            let is_seated = image.contents.summary.shape.members().any(|seat| seat == held.asker);
            let (before, sends) =
                wish.filter(|_| is_seated).map_or((usize::MAX, false), |it| (it.before, it.sends));
            held.is_in_use |= wish.is_some();
            let number = if sends { image.sent } else { image.pieces.len() };
            // It may have hashed a piece before it was told to send that.
            let from = image.pieces.get(number).map(|(from, _)| from).or(image.unhashed.as_ref());
            let from = from.filter(|_| number < before && !image.is_hashing)?.clone();
            image.is_hashing = true;
            Some(image.contents.hash(from, sends))
        };
        self.held.iter_mut().filter_map(hash).collect()
    }

    pub fn note_hashed(
        &mut self,
        Hashed { contents, pieces, bytes, next, mut kept }: Hashed,
    ) -> Option<Hashing> {
        let (image, asker, nonce) = self.held.iter_mut().find_map(|held| match &mut held.stage {
            Stage::Frozen(image) if Arc::ptr_eq(&image.contents, &contents) => {
                Some((image, held.asker, held.nonce))
            }
            _ => None,
        })?;
        image.is_hashing = false;
        if let Some(piece) = &mut kept {
            (piece.nonce, piece.number, image.sent) = (nonce, image.sent as u32, image.sent + 1);
        }
        let is_new = image.unhashed.as_ref() == Some(&pieces[0].0);
        if is_new {
            image.pieces.extend(pieces);
            (image.bytes, image.unhashed) = (image.bytes + bytes, next);
        }
        let is_manifest_new = is_new && image.unhashed.is_none();
        if is_manifest_new {
            image.pieces.iter_mut().rfold(Hash::default(), |rest, (_, hash)| {
                *hash = Piece::link(*hash, rest);
                *hash
            });
        }
        Some(Hashing { asker, nonce, streamed: kept, is_manifest_new })
    }

    fn image(&mut self, asker: Seat, nonce: u64) -> Option<&mut Image> {
        if let Stage::Frozen(image) = &mut self.find(asker, nonce)?.stage { Some(image) } else { None }
    }

    pub fn read(&mut self, asker: Seat, nonce: u64, number: u32) -> Option<Task<Box<Piece>>> {
        self.find(asker, nonce).into_iter().for_each(|held| held.is_in_use = !held.is_check);
        let image = self
            .image(asker, nonce)
            .filter(|image| image.unhashed.is_none() && image.reads < PULLED_AT_ONCE)?;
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
