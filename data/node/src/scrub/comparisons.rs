//! The leader's side of scrubbing: it gathers the digests of each piece, and tells the copies the verdict.

use std::collections::VecDeque;

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::wire::replica::{Body, Cursor, Digest};
use countersign_types::{Hash, Millis};

use super::poll::Poll;
use super::verdict::{self, Verdict};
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

    pub fn handle_digest(&mut self, copy: &State, from: Seat, digest: Digest, env: &Env, out: &mut Actions) {
        let (shape, index) = (copy.latest(), digest.index);
        let Some(at) = self.open.iter().position(|comparison| comparison.poll.index == index) else { return };
        let comparison = &mut self.open[at];
        comparison.add(from, digest);
        let verdict = comparison.poll.judge(copy, &format_args!("entry {index}"), env, out);
        if verdict == Verdict::Disputed && !comparison.report_dispute(copy, out) {
            // To learn which row is in dispute, the piece is compared again, row by row.
            shape.members().for_each(|seat| out.send(seat, Body::Disputed));
            if env.now() >= self.repeat_at {
                self.repeat_at = env.now() + REPEAT_COMPARISON_MS;
                out.send(copy.raft.me(), Body::Compare { from: comparison.from.clone() });
            }
        }
        if shape.members().all(|member| comparison.poll.has_heard(member)) {
            self.open.remove(at);
        }
    }
}

impl Comparison {
    fn add(&mut self, from: Seat, mut digest: Digest) {
        // Rows are large, and of use only if the leader has listed its own.
        digest.rows = digest.rows.filter(|rows| self.is_listing && fit_a_piece(rows));
        self.poll.add(from, digest);
    }

    /// Tells operators which row is in dispute, if the copies have listed their rows.
    fn report_dispute(&mut self, copy: &State, out: &mut Actions) -> bool {
        let row = verdict::first_difference(self.poll.digests.iter().map(|(_, digest)| digest)).cloned();
        self.poll.digests.iter_mut().for_each(|(_, digest)| digest.rows = None);
        let Some(Cursor { space, key }) = row else { return false };
        let detail = format!("its copies differ at {}", kv::describe_row(space, &key));
        out.report(copy.report(Kind::CopiesDisputed, None, detail));
        true
    }
}

/// A piece ends with the row that fills it, and a listing also names the row after that.
fn fit_a_piece(rows: &[(Cursor, Hash)]) -> bool {
    let bytes: usize = rows.iter().map(|(place, _)| walk::item_bytes(&place.key, &[])).sum();
    bytes <= WALK_BYTES + 3 * kv::MAX_STORED_KEY_BYTES
}

#[cfg(test)]
mod tests {
    use countersign_types::{CopyId, ProcessId};

    use super::*;

    /// How many of a follower's rows the leader keeps.
    fn rows_kept(is_listing: bool, theirs: usize) -> Option<usize> {
        let mut comparisons = Comparisons::default();
        comparisons.open(1, Cursor::START, is_listing);
        let rows = Some(vec![(Cursor::START, Hash::default()); theirs]);
        let digest = Digest { index: 1, hash: Hash::default(), ancestors: Vec::new(), rows };
        comparisons.open[0].add(Seat { node: ProcessId(1), copy: CopyId(1) }, digest);
        comparisons.open[0].poll.digests[0].1.rows.as_ref().map(Vec::len)
    }

    #[test]
    fn rows_are_kept_only_if_they_were_wanted_and_fit_a_piece() {
        let most = WALK_BYTES / walk::item_bytes(&[], &[]) + 1;
        assert_eq!(rows_kept(true, most), Some(most));
        assert_eq!(rows_kept(true, 2 * most), None);
        assert_eq!(rows_kept(false, 1), None);
    }
}
