//! Answers the question of a copy that takes this node for a voter, when it has no such copy.
//!
//! Left unanswered, the asker would go on without this node, which a lying leader could arrange by keeping a split from
//! it. So if the copy is still to come, an empty Raft copy takes the notes in its name, and hands them on to it.

use std::collections::BTreeMap;

use countersign_raft::{Data, Link, Output, Raft, RaftMessage, Saved, Term, Verdict};
use countersign_types::RangeId;
use countersign_types::order::{Seat, Shape};

use crate::env::Env;
use crate::range::state::Verified;

/// Each is for a range that the map has ordered or seated here, so a liar cannot add to them.
#[derive(Default)]
pub struct Unborn(BTreeMap<RangeId, Raft<Verified>>);

impl Unborn {
    /// Returns the answer to the question, with its term.
    pub fn answer(
        &mut self,
        (range, me): (RangeId, Seat),
        asker: (Seat, Term),
        question: RaftMessage,
        env: &mut Env,
    ) -> Option<(Term, RaftMessage)> {
        if self.0.get(&range).is_none_or(|it| it.me() != me) {
            let shape = Shape { range, voters: [me][..].into(), ..Shape::default() };
            let mut empty = Raft::new(Saved { me, commit: Link::default(), shape, data: Data::Absent });
            empty.set_retiring(true);
            self.0.insert(range, empty);
        }
        let mut out = Vec::new();
        let empty = self.0.get_mut(&range)?;
        empty.step(asker, question, |_, _| Verdict::Refuse, env, &mut out);
        super::words::jot(empty, env);
        out.into_iter().find_map(|it| {
            if let Output::Send { term, message, .. } = it { Some((term, message)) } else { None }
        })
    }

    pub fn all(&self) -> impl Iterator<Item = &Raft<Verified>> {
        self.0.values()
    }

    pub fn hand_over(&mut self, range: RangeId, born: &mut Raft<Verified>) {
        self.0.remove(&range).filter(|it| it.me() == born.me()).into_iter().for_each(|it| born.replace(&it));
    }
}
