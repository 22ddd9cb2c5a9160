//! Deleting a span of a range's keys at once, without reading them.
//!
//! An open snapshot still needs their values. Keeping a row's present value as its old one changes nothing that
//! anyone can read, so that is done first, a [`Piece`] to a command, and the command that keeps the last piece
//! deletes the whole span. A key that is written meanwhile keeps its old value as in any write.
//!
//! What has been kept serves only the snapshots that were open then. So a piece ends between two tags where it can, and
//! the purge then goes [`through`] it as if the range ended there. Only a tag of several pieces ever begins again.

use countersign_types::command::{Command, Effect, Reply};
use countersign_types::disk::{DiskError, Rows, Space, old_value};
use countersign_types::{Bytes, Span, keys};

use crate::limits::{MAX_COMMAND_KEYS, PIECE_BYTES};
use crate::snapshot::{List, versions};
use crate::{Clock, item_bytes, locks};

/// A part of a span, and those of its keys that had no old value when it was listed.
#[derive(Debug)]
pub struct Piece {
    pub span: Span,
    /// The listing holds for as long as this lasts.
    epoch: u64,
    keys: Vec<Bytes>,
}

impl Piece {
    /// Leaves out the keys that unapplied entries change, since those will keep their own old values.
    pub fn without(&self, is_changed: impl Fn(&Bytes) -> bool) -> Self {
        let keys = self.keys.iter().filter(|key| !is_changed(key)).cloned().collect();
        Self { span: self.span.clone(), epoch: self.epoch, keys }
    }
}

/// For a leader: lists the next piece of `span`, if a snapshot is open. It passes at most `rows_max` keys.
pub fn next_piece(
    span: &Span,
    bounds: &Span,
    rows_max: usize,
    rows: &mut dyn Rows,
) -> Result<Option<Piece>, DiskError> {
    let list = List::load(bounds, rows)?;
    if !list.has_open() {
        return Ok(None);
    }
    let mut piece = unkept(&span.intersection(bounds), list.epoch(), rows)?;
    let (mut passed, mut bytes, mut edge) = (0, 0, None);
    if !piece.is_empty() {
        rows.scan(Space::Data, &piece, false, &mut |key, value| {
            edge = (passed >= rows_max || bytes >= PIECE_BYTES).then(|| Bytes::copy_from_slice(key));
            passed += usize::from(value.is_some());
            bytes += item_bytes(key) + value.map_or(0, item_bytes);
            edge.is_none()
        })?;
    }
    let between_tags = edge.as_deref().map(keys::group).filter(|tag| **tag > *piece.start);
    piece.end = between_tags.map(Bytes::copy_from_slice).or(edge).or(piece.end);
    list_piece(&piece, bounds, rows)
}

/// The bounds within which a purge of `span` deletes all up to the end of `piece`, unless that would divide a tag.
pub fn through(piece: &Span, span: &Span, bounds: &Span) -> Option<Span> {
    let is_fit = |edge: &Bytes| {
        keys::group(edge) == edge && *edge > span.start && span.contains(edge) && bounds.contains(edge)
    };
    Some(Span { start: bounds.start.clone(), end: Some(piece.end.clone().filter(is_fit)?) })
}

/// Lists the piece that a leader chose, and brings its rows into the caches. `None` if it is more than one may be.
pub fn list_piece(piece: &Span, bounds: &Span, rows: &mut dyn Rows) -> Result<Option<Piece>, DiskError> {
    let (epoch, span) = (List::load(bounds, rows)?.epoch(), piece.intersection(bounds));
    let (mut keys, mut bytes, mut unread) = (Vec::new(), 0, Some(span.clone()));
    while let Some(part) = unread.take().filter(|part| !part.is_empty()) {
        let mut found = Vec::new();
        rows.scan(Space::Data, &part, false, &mut |key, value| {
            let start = || Bytes::copy_from_slice(key);
            unread =
                (found.len() == MAX_COMMAND_KEYS).then(|| Span { start: start(), end: part.end.clone() });
            found.extend(value.filter(|_| unread.is_none()).map(|value| (start(), value.len())));
            unread.is_none()
        })?;
        for (key, length) in found {
            if rows.get(Space::Past, &versions::key(Space::Data, &key, epoch))?.is_none() {
                bytes += key.len() + length;
                if keys.len() == MAX_COMMAND_KEYS || bytes > MAX_PIECE_BYTES {
                    return Ok(None);
                }
                rows.get(Space::Data, &key)?;
                keys.push(key);
            }
        }
    }
    Ok(Some(Piece { span, epoch, keys }))
}

/// A piece ends with the row that takes it past [`PIECE_BYTES`].
const MAX_PIECE_BYTES: usize = PIECE_BYTES + 2 * countersign_types::keys::MAX_VALUE_BYTES;

/// Works out a purge. `None` if it needs a piece, and `piece` will not do.
pub fn run(
    span: &Span,
    bounds: &Span,
    clock: Clock,
    piece: Option<&Piece>,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Option<Reply>, DiskError> {
    if let Some(lock) = locks::conflict(&Command::Purge { span: span.clone() }, bounds, source)? {
        return Ok(Some(Reply::Locked(lock.into())));
    }
    let (here, before) = (span.intersection(bounds), List::load(bounds, source)?);
    let list = before.unexpired(clock);
    if list.has_open() {
        let (epoch, unkept) = (list.epoch(), unkept(&here, list.epoch(), source)?);
        let fits = |piece: &&Piece| piece.epoch == epoch && piece.span.start == unkept.start;
        if !unkept.is_empty() {
            let Some(piece) = piece.filter(fits) else { return Ok(None) };
            for key in piece.keys.iter().filter(|key| unkept.contains(key)) {
                let version = versions::key(Space::Data, key, epoch);
                if source.get(Space::Past, &version)?.is_none() {
                    let value = Some(old_value::encode(source.get(Space::Data, key)?.as_deref()).into());
                    effects.push(Effect { space: Space::Past, key: Bytes::copy_from_slice(&version), value });
                }
            }
            if let Some(edge) = piece.span.end.clone().filter(|edge| here.ends_after(edge)) {
                let key = versions::progress_key(&here.start, epoch);
                effects.push(Effect { space: Space::Past, key, value: Some(edge) });
                return Ok(Some(unfinished(span)));
            }
        }
    }
    // A snapshot whose time is up must not stay readable without its rows.
    if list != before {
        effects.push(list.effect(bounds));
    }
    let rest = bounds.end.clone().map(|start| Span { start, end: span.end.clone() });
    Ok(Some(Reply::Purged { rest: rest.filter(|rest| !rest.is_empty()).map(Box::new) }))
}

/// The reply of a purge that has deleted nothing yet.
pub fn unfinished(span: &Span) -> Reply {
    Reply::Purged { rest: Some(span.clone().into()) }
}

/// What a purge that gave this reply deletes.
pub fn deleted(span: &Span, bounds: &Span, reply: &Reply) -> Option<Span> {
    let Reply::Purged { rest } = reply else { return None };
    let done = Span { start: Bytes::new(), end: rest.as_ref().map(|rest| rest.start.clone()) };
    Some(span.intersection(bounds).intersection(&done)).filter(|span| !span.is_empty())
}

/// The part of `span` that earlier commands have not been through in this epoch.
fn unkept(span: &Span, epoch: u64, source: &mut dyn Rows) -> Result<Span, DiskError> {
    let reached = source.get(Space::Past, &versions::progress_key(&span.start, epoch))?;
    Ok(span.intersection(&Span { start: reached.unwrap_or_default(), end: None }))
}
