//! Finds the rows in which the images of one round differ. Each holder lists its own, a piece at a time.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::disk::Space;
use countersign_types::dispute::MAX_DISPUTES;
use countersign_types::order::Seat;
use countersign_types::sessions::Floors;
use countersign_types::wire::image::Listing;
use countersign_types::wire::replica::{Body, Cursor};
use countersign_types::{Bytes, Millis};

use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::storage::walk;

pub struct Search {
    nonce: u64,
    /// Where the piece begins, what each holder has listed of it, and since when it has waited for that.
    from: Cursor,
    listings: Vec<(Seat, Option<Listing>)>,
    since: Millis,
    ask_at: Millis,
    found: Found,
}

#[derive(Default)]
pub struct Found {
    /// The images' index.
    pub at: Index,
    pub rows: Vec<Cursor>,
    /// Above all the writes that any holder remembers.
    pub ceilings: Floors,
    /// Above all the transactions that any has resolved.
    pub resolved_below: u64,
}

impl Search {
    pub fn new(nonce: u64, at: Index, holders: impl Iterator<Item = Seat>, env: &Env) -> Self {
        let (listings, found) =
            (holders.map(|seat| (seat, None)).collect(), Found { at, ..Found::default() });
        Self { nonce, from: Cursor::START, listings, since: env.now(), ask_at: 0, found }
    }

    /// Returns false once a holder has taken too long.
    pub fn ask(&mut self, env: &Env, out: &mut Actions) -> bool {
        if env.now() >= self.ask_at {
            self.ask_at = env.now() + env.peers.patience(ASK_HOLD_MS);
            for (seat, _) in self.listings.iter().filter(|(_, listing)| listing.is_none()) {
                out.send(*seat, Body::AskListing(self.nonce, Box::new(self.from.clone())));
            }
        }
        env.now() - self.since < env.peers.patience(REACH_MS)
    }

    /// Returns what it has found, if that ends the search.
    pub fn handle_listing(
        &mut self,
        copy: &State,
        holder: Seat,
        listing: Listing,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Found> {
        let (_, slot) = self.listings.iter_mut().find(|(seat, _)| *seat == holder)?;
        if (listing.nonce, &listing.from) == (self.nonce, &self.from) && is_a_piece(&listing) {
            *slot = Some(listing);
        }
        let all = self.listings.iter().map(|(_, listing)| listing.as_ref()).collect::<Option<Vec<_>>>()?;
        let (rows, next) = differences(&all);
        self.found.rows.extend(rows);
        for listing in &all {
            self.found.ceilings.raise(&listing.ceilings);
            self.found.resolved_below = self.found.resolved_below.max(listing.resolved_below);
        }
        // What a copy remembers of its list of snapshots counts as part of that row.
        if all.iter().any(|listing| listing.keeping != all[0].keeping) {
            let key = Bytes::copy_from_slice(&kv::snapshot::list_key(&copy.shape().span));
            self.found.rows.push(Cursor { space: Space::Past, key });
        }
        let Some(next) = next.filter(|_| self.found.rows.len() < MAX_DISPUTES) else {
            return Some(std::mem::take(&mut self.found));
        };
        (self.from, self.since, self.ask_at) = (next, env.now(), 0);
        self.listings.iter_mut().for_each(|(_, listing)| *listing = None);
        self.ask(env, out);
        None
    }
}

/// The rows that the copies do not all hold alike, as far as the shortest listing goes, and where that ends.
fn differences(listings: &[&Listing]) -> (Vec<Cursor>, Option<Cursor>) {
    let (end, mut hashes) = (listings.iter().flat_map(|it| &it.next).min(), BTreeMap::<_, Vec<_>>::new());
    // Nearly every piece is the same at all of them.
    if listings.iter().any(|listing| listing.rows != listings[0].rows) {
        let rows = listings.iter().flat_map(|it| &it.rows).filter(|(row, _)| end.is_none_or(|end| row < end));
        rows.for_each(|(row, hash)| hashes.entry(row).or_default().push(hash));
    }
    hashes.retain(|_, held| held.len() != listings.len() || held.iter().any(|it| *it != held[0]));
    (hashes.into_keys().cloned().collect(), end.cloned())
}

/// A piece ends with the row that fills it.
fn is_a_piece(Listing { from, rows, next, .. }: &Listing) -> bool {
    let bytes: usize = rows.iter().map(|(place, _)| walk::item_bytes(&place.key, &[])).sum();
    bytes <= WALK_BYTES + 2 * kv::MAX_STORED_KEY_BYTES
        && next.as_ref().is_none_or(|next| next > from && next.key.len() <= kv::MAX_STORED_KEY_BYTES)
}

#[cfg(test)]
mod tests {
    use countersign_types::Hash;

    use super::*;

    /// Each row is a key and its hash. A key after `|` begins the next piece.
    fn listing(text: &str) -> Listing {
        let (rows, next) = text.split_once('|').map_or((text, None), |(rows, next)| (rows, Some(next)));
        let place = |it: &[u8]| Cursor { key: vec![it[0]].into(), ..Cursor::START };
        let rows = rows.as_bytes().chunks(3).map(|it| (place(it), Hash([it[1]; 32]))).collect();
        let (from, next) = (Cursor::START, next.map(|it| place(it.as_bytes())));
        Listing { nonce: 0, from, rows, next, ceilings: Floors::default(), resolved_below: 0, keeping: None }
    }

    #[test]
    fn a_difference_is_a_missing_row_or_another_value_within_every_listing() {
        let found = |listings: [&str; 2]| {
            let (rows, _) = differences(&listings.map(listing).each_ref());
            rows.iter().map(|row| char::from(row.key[0])).collect::<String>()
        };
        assert_eq!(found(["a1 b1 c1", "a1 b1 c1"]), "");
        assert_eq!(found(["a1 b1 c1", "a1 c2"]), "bc");
        assert_eq!(found(["a1 b1 c1|d", "a2|b"]), "a");
        // The next piece begins with the row that one of them lacks.
        assert_eq!(
            differences(&["a1|b", "a1|c", "a1"].map(listing).each_ref()),
            (vec![], listing("|b").next)
        );
    }

    #[test]
    fn a_listing_counts_only_if_it_fits_a_piece() {
        let most = WALK_BYTES / walk::item_bytes(b"a", &[]) + 1;
        assert_eq!([most, 2 * most].map(|rows| is_a_piece(&listing(&"a1 ".repeat(rows)))), [true, false]);
    }
}
