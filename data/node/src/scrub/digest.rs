//! Hashing one piece of a copy, in the background.

use countersign_kv::Stored;
use countersign_kv::snapshot::{List, list_key};
use countersign_types::disk::{Queue, Space};
use countersign_types::sessions::Sessions;
use countersign_types::wire::replica::{Cursor, Digest, Listing};
use countersign_types::{Bytes, Hash, codec};

use crate::env::Env;
use crate::limits::*;
use crate::range::disputed::Undisputed;
use crate::range::state::State;
use crate::storage::walk::{self, Size};
use crate::work::background::Task;

#[derive(Default)]
pub struct Digests {
    /// The next one lists its rows, to show which of them is in dispute.
    pub lists_rows: bool,
    /// Where the pieces begin that are being hashed.
    pub hashing: Vec<Cursor>,
}

pub struct Hashed {
    from: Cursor,
    pub digest: Digest,
    /// Where the next piece begins.
    pub next: Option<Cursor>,
}

impl Digests {
    /// Starts to hash the piece that the entry just applied names.
    pub fn begin(&mut self, copy: &State, from: Cursor, env: &Env) -> Option<Task<Hashed>> {
        // A copy with many tombstones is slow, and the others can agree without it.
        if self.hashing.len() >= HASHED_AT_ONCE || !env.has_room_to_read(Queue::Comparison) {
            return None;
        }
        self.hashing.push(from.clone());
        let (index, bounds, is_checked) = (copy.applied(), copy.shape().span.clone(), copy.is_checked());
        let mut listing = std::mem::take(&mut self.lists_rows).then(Vec::new);
        let sessions = (from == Cursor::START).then(|| copy.summary.sessions.clone());
        let (disputes, keeping) = (copy.summary.disputes.clone(), copy.summary.keeping);
        Some(Task::new(Queue::Comparison, move |rows| {
            let list = Cursor { space: Space::Past, key: Bytes::copy_from_slice(&list_key(&bounds)) };
            let is_out_of_step = List::load(&bounds, &mut Stored(rows))?.keeping() != keeping
                && disputes.iter().all(|dispute| dispute.row != list);
            let sessions = sessions.map(|sessions| sessions.whole(rows)).transpose()?;
            let rows = &mut Undisputed(rows, &disputes);
            let mut hasher = blake3::Hasher::new();
            let walked = walk::piece(rows, &bounds, &from, Size::Live(WALK_BYTES), |space, key, value| {
                let lengths = [space as u32, key.len() as u32, value.len() as u32].map(u32::to_le_bytes);
                hasher.update(lengths.as_flattened()).update(key).update(value);
                if let Some(listing) = &mut listing {
                    listing.push((
                        Cursor { space, key: Bytes::copy_from_slice(key) },
                        Hash(blake3::hash(value).into()),
                    ));
                }
                true
            })?;
            // What a copy remembers of its list of snapshots counts as part of that row.
            if is_out_of_step && from <= list && walked.next.as_ref().is_none_or(|next| list < *next) {
                hasher.update(&codec::encode(&keeping));
                listing.iter_mut().for_each(|rows| rows.push((list.clone(), Hash::of("keeping", &keeping))));
            }
            // A copy that lacked the row after the piece would otherwise pass over it.
            let hash = Hash(hasher.update(&codec::encode(&(&walked.next, &sessions))).finalize().into());
            if let Some(listing) = &mut listing {
                listing.extend(walked.next.clone().map(|next| (next, Hash::default())));
            }
            let rows = listing
                .map(|rows| Listing { rows, ceilings: sessions.as_ref().map(Sessions::ceilings) }.into());
            Ok(Hashed {
                from,
                digest: Digest { index, hash, is_checked, rows, confirmation: None },
                next: walked.next,
            })
        }))
    }

    pub fn end(&mut self, hashed: &Hashed) {
        if let Some(at) = self.hashing.iter().position(|from| *from == hashed.from) {
            self.hashing.swap_remove(at);
        }
    }
}
