//! The leader's side of scrubbing: it gathers the digests of each piece, and tells the copies the verdict.

use std::collections::{BTreeMap, VecDeque};

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::order::Seat;
use countersign_types::wire::replica::{Body, Cursor, Digest};
use countersign_types::{Hash, Millis};

use super::disputes::Disputes;
use super::poll::Poll;
use super::verdict::Verdict;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::storage::walk;

#[derive(Default)]
pub struct Comparisons {
    /// The latest entry of the pass that runs in the background, and where that pass goes on.
    background: Index,
    next: Option<Cursor>,
    open: VecDeque<Comparison>,
    repeat_at: Millis,
}

struct Comparison {
    poll: Poll,
    from: Cursor,
    /// The leader lists its own rows.
    is_listing: bool,
}

impl Comparisons {
    /// Where the background pass goes on. The entry at `index` is to compare that piece.
    pub fn next_piece(&mut self, index: Index) -> Cursor {
        self.background = index;
        self.next.take().unwrap_or(Cursor::START)
    }

    /// The entry at `index` has been applied. Returns whether someone is waiting for its verdict.
    pub fn open(&mut self, index: Index, from: Cursor, is_listing: bool) -> bool {
        self.open.truncate(OPEN_COMPARISONS - 1);
        self.open.push_front(Comparison { poll: Poll::new(index), from, is_listing });
        index != self.background
    }

    /// The leader's own piece at `index` ended at `next`.
    pub fn note_end(&mut self, index: Index, next: Option<Cursor>) {
        if index == self.background {
            self.next = next;
        }
    }

    pub fn handle_digest(
        &mut self,
        (copy, disputes): (&mut State, &mut Disputes),
        (from, digest): (Seat, Digest),
        env: &Env,
        out: &mut Actions,
    ) {
        let index = digest.index;
        let Some(at) = self.open.iter().position(|comparison| comparison.poll.index == index) else { return };
        let comparison = &mut self.open[at];
        comparison.add(from, digest);
        if comparison.poll.judge(copy, &format_args!("entry {index}"), env, out) == Verdict::Disputed {
            let listings = comparison
                .poll
                .digests
                .iter_mut()
                .map(|(_, digest)| digest.rows.take())
                .collect::<Option<Vec<_>>>();
            let is_named = listings.is_some_and(|listings| {
                let (rows, ceilings): (Vec<_>, Vec<_>) =
                    listings.into_iter().map(|it| (it.rows, it.ceilings)).unzip();
                let rows = differences(&rows);
                if rows.is_empty() {
                    disputes.forget(copy, ceilings.iter().flatten(), env, out);
                }
                disputes.open(copy, index, rows, env, out)
            });
            if !is_named {
                // To learn which rows are in dispute, the piece is compared again, row by row.
                copy.latest().members().for_each(|seat| out.send(seat, Body::Disputed));
                if env.now() >= self.repeat_at {
                    self.repeat_at = env.now() + REPEAT_COMPARISON_MS;
                    out.send(copy.raft.me(), Body::Compare { from: comparison.from.clone() });
                }
            }
        }
        if copy.latest().members().all(|member| comparison.poll.has_heard(member)) {
            self.open.remove(at);
        }
    }
}

impl Comparison {
    fn add(&mut self, from: Seat, mut digest: Digest) {
        // Rows are large, and of use only if the leader has listed its own.
        digest.rows = digest.rows.filter(|listing| self.is_listing && fit_a_piece(&listing.rows));
        self.poll.add(from, digest);
    }
}

/// The rows that the copies do not all hold alike, as far as the shortest listing goes. The row after a piece is
/// listed with no hash, so it counts only if some copy lacks it.
fn differences(listings: &[Vec<(Cursor, Hash)>]) -> Vec<Cursor> {
    let ends = listings.iter().filter_map(|rows| rows.last().filter(|(_, hash)| *hash == Hash::default()));
    let (end, mut hashes) = (ends.map(|(row, _)| row).min(), BTreeMap::<_, Vec<_>>::new());
    for (row, hash) in listings.iter().flatten().filter(|(row, _)| end.is_none_or(|end| row <= end)) {
        hashes.entry(row).or_default().push(hash);
    }
    hashes.retain(|&row, held| {
        held.len() != listings.len() || (Some(row) != end && held.iter().any(|it| *it != held[0]))
    });
    hashes.into_keys().cloned().collect()
}

/// A piece ends with the row that fills it, and a listing also names the row after that.
fn fit_a_piece(rows: &[(Cursor, Hash)]) -> bool {
    let bytes: usize = rows.iter().map(|(place, _)| walk::item_bytes(&place.key, &[])).sum();
    bytes <= WALK_BYTES + 3 * kv::MAX_STORED_KEY_BYTES
}

#[cfg(test)]
mod tests {
    use countersign_types::wire::replica::Listing;
    use countersign_types::{CopyId, ProcessId};

    use super::*;

    /// How many of a follower's rows the leader keeps.
    fn rows_kept(is_listing: bool, theirs: usize) -> Option<usize> {
        let mut comparisons = Comparisons::default();
        comparisons.open(1, Cursor::START, is_listing);
        let rows =
            Some(Listing { rows: vec![(Cursor::START, Hash::default()); theirs], ceilings: None }.into());
        let digest = Digest { index: 1, hash: Hash::default(), ancestors: Vec::new(), rows, receipt: None };
        comparisons.open[0].add(Seat { node: ProcessId(1), copy: CopyId(1) }, digest);
        comparisons.open[0].poll.digests[0].1.rows.as_ref().map(|listing| listing.rows.len())
    }

    #[test]
    fn a_difference_is_a_missing_row_or_another_value_within_every_listing() {
        // Each row is a key and its hash. 0 marks the row after the piece.
        let found = |listings: [&str; 2]| {
            let row =
                |it: &[u8]| (Cursor { key: vec![it[0]].into(), ..Cursor::START }, Hash([it[1] - b'0'; 32]));
            let listings = listings.map(|rows| rows.as_bytes().chunks(3).map(row).collect());
            differences(&listings).iter().map(|row| char::from(row.key[0])).collect::<String>()
        };
        assert_eq!(found(["a1 b1 c1", "a1 b1 c1"]), "");
        assert_eq!(found(["a1 b1 c1", "a1 c2"]), "bc");
        assert_eq!(found(["a1 b1 c1 d0", "a2 b0"]), "a");
        assert_eq!(found(["a1 b0", "a1 c0"]), "b");
        assert_eq!(found(["a1 b0", "a1"]), "b");
    }

    #[test]
    fn rows_are_kept_only_if_they_were_wanted_and_fit_a_piece() {
        let most = WALK_BYTES / walk::item_bytes(&[], &[]) + 1;
        assert_eq!(rows_kept(true, most), Some(most));
        assert_eq!(rows_kept(true, 2 * most), None);
        assert_eq!(rows_kept(false, 1), None);
    }
}
