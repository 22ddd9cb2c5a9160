//! The digests that the copies have given for one entry, and what the leader tells them of the verdict.

use countersign_raft::Index;
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::seal::Confirmations;
use countersign_types::wire::replica::{Body, Digest};
use countersign_types::{Hash, ProcessId};

use super::verdict::{self, Verdict};
use crate::action::Actions;
use crate::env::Env;
use crate::range::state::State;

pub struct Poll {
    pub index: Index,
    pub digests: Vec<(Seat, Digest)>,
    /// How many of those copies have been told the verdict.
    judged: usize,
    is_disputed: bool,
}

impl Poll {
    pub fn new(index: Index) -> Self {
        Self { index, digests: Vec::new(), judged: 0, is_disputed: false }
    }

    pub fn add(&mut self, from: Seat, digest: Digest) {
        if !self.has_heard(from) {
            self.digests.push((from, digest));
        }
    }

    pub fn has_heard(&self, seat: Seat) -> bool {
        self.digests.iter().any(|(from, _)| *from == seat)
    }

    /// Those that came with this hash, from the nodes that count.
    pub fn confirmations(&self, hash: Hash, counts: impl Fn(ProcessId) -> bool) -> Confirmations {
        let backers = self.digests.iter().filter(|(seat, digest)| digest.hash == hash && counts(seat.node));
        backers.filter_map(|(seat, digest)| Some((seat.node, digest.confirmation?))).collect()
    }

    /// Tells the copies that are wrong. It says only once that there is a dispute. `subject` ends the report on a copy
    /// that is wrong. No digest is awaited from a voter that is absent, or that `needs_image`.
    pub fn judge(
        &mut self,
        copy: &State,
        subject: &dyn std::fmt::Display,
        needs_image: impl Fn(ProcessId) -> bool,
        env: &Env,
        out: &mut Actions,
    ) -> Verdict {
        let digests = self.digests.iter().map(|(seat, digest)| (*seat, digest));
        match verdict::judge(copy.latest(), digests, |node| env.is_absent(node) || needs_image(node)) {
            Verdict::Agreed(hash) => {
                for (seat, digest) in &self.digests[std::mem::replace(&mut self.judged, self.digests.len())..]
                {
                    if digest.hash != hash {
                        out.report(copy.report(
                            Kind::CopyDiverged,
                            seat.node,
                            format!("its data differs at {subject}"),
                        ));
                        out.send(*seat, Body::Diverged { index: self.index });
                        out.diverged.push((seat.node, self.index));
                    }
                }
                Verdict::Agreed(hash)
            }
            Verdict::Disputed if std::mem::replace(&mut self.is_disputed, true) => Verdict::Open,
            verdict => verdict,
        }
    }
}
