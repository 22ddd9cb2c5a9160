//! The leader's side of scrubbing: it gathers the digests of each piece, and tells the copies the verdict.
//!
//! One pass runs slowly in the background. Once copies are known to differ, a *search* goes through the whole range at
//! the rate of a repair, since rows that differ seldom come alone.

use std::collections::{BTreeMap, VecDeque};

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::order::Seat;
use countersign_types::wire::replica::{Body, Cursor, Digest};
use countersign_types::{Hash, Millis, ProcessId};

use super::disputes::Disputes;
use super::poll::Poll;
use super::verdict::Verdict;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::storage::walk;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Comparisons {
    /// The latest entry of the pass that runs in the background, and where that pass goes on.
    background: Index,
    next: Option<Cursor>,
    open: VecDeque<Comparison>,
    repeat_at: Millis,
    /// The piece that the search has come to, and when to compare it.
    search: Option<(Cursor, Millis)>,
    /// The copies that have found no image on which the voters agree.
    askers: Vec<ProcessId>,
}

struct Comparison {
    poll: Poll,
    from: Cursor,
    /// Where the leader's own piece ended, once it is hashed.
    next: Option<Cursor>,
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
        self.open.push_front(Comparison { poll: Poll::new(index), from, next: None, is_listing });
        index != self.background
    }

    /// The leader's own piece at `index` ended at `next`.
    pub fn note_end(&mut self, index: Index, next: Option<Cursor>) {
        self.open.iter_mut().filter(|it| it.poll.index == index).for_each(|it| it.next.clone_from(&next));
        if index == self.background {
            self.next = next;
        }
    }

    /// Begins a search, unless one is under way. `asker` has found that the voters' images differ.
    pub fn search(&mut self, asker: Option<ProcessId>, out: &mut Actions) {
        self.askers.extend(asker.filter(|node| !self.askers.contains(node)));
        self.search.get_or_insert((Cursor::START, 0));
        out.need(Duty::CheckNext);
    }

    /// Commands that ran on disputed rows may have written others, in pieces that had agreed.
    pub fn search_again(&mut self, out: &mut Actions) {
        self.search = None;
        self.search(None, out);
    }

    /// The piece that the search should compare now.
    pub fn searched_piece(&mut self, env: &Env, out: &mut Actions) -> Option<Cursor> {
        let (from, due) = self.search.as_mut()?;
        out.need(Duty::TickLater);
        let from = (env.now() >= *due).then(|| from.clone())?;
        *due = env.now() + env.peers.patience(RECHECK_MS);
        Some(from)
    }

    pub fn tick(&self, out: &mut Actions) {
        self.search.iter().for_each(|_| out.need(Duty::CheckNext));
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
        let needs_image =
            |node| self.askers.contains(&node) && node != env.me && !copy.raft.is_follower_ready(node);
        let verdict = comparison.poll.judge(copy, &format_args!("entry {index}"), needs_image, env, out);
        let is_awaited = |seat: &Seat| {
            let is_able =
                env.hears(seat.node) && !env.is_full(seat.node) && copy.raft.is_follower_ready(seat.node);
            (is_able || seat.node == env.me) && !comparison.poll.has_heard(*seat)
        };
        if matches!(verdict, Verdict::Agreed(_) | Verdict::Unopposed(_))
            && self.search.as_ref().is_some_and(|(from, _)| *from == comparison.from)
            && !copy.latest().voters.iter().any(is_awaited)
        {
            self.search = comparison.next.clone().map(|next| (next, 0));
            self.askers.retain(|_| self.search.is_some());
            out.need(Duty::CheckNext);
        }
        if verdict == Verdict::Disputed {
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
                self.search = Some((comparison.from.clone(), self.repeat_at));
                self.repeat_at = env.now() + REPEAT_COMPARISON_MS;
                out.need(Duty::CheckNext);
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
    use countersign_types::CopyId;
    use countersign_types::wire::replica::Listing;

    use super::*;

    /// How many of a follower's rows the leader keeps.
    fn rows_kept(is_listing: bool, theirs: usize) -> Option<usize> {
        let mut comparisons = Comparisons::default();
        comparisons.open(1, Cursor::START, is_listing);
        let rows =
            Some(Listing { rows: vec![(Cursor::START, Hash::default()); theirs], ceilings: None }.into());
        let digest = Digest { index: 1, hash: Hash::default(), is_checked: true, rows, confirmation: None };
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
