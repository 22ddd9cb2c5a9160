//! How a copy that is far behind learns that its entries are those of a creditor which cannot tell it so.
//!
//! The creditor may have died since it named the last entry that it had passed. The copy may apply nothing before its own
//! log leads to the same hash, and has no room to hold all the entries until then. So it fetches them twice. The first
//! time it only hashes them, and keeps a link now and then. If they do lead to the creditor's, each of those links is as
//! good as the creditor's word. It keeps only the first so many, and once it has used those it previews the rest again.

use std::collections::VecDeque;

use countersign_raft::{Index, Link, Raft, SliceView};
use countersign_types::order::Seat;

use crate::action::Actions;
use crate::burden;
use crate::env::Env;
use crate::limits::{MAX_PREVIEW_LINKS, MIN_PREVIEW_LINKS, PREVIEW_LINK_BYTES};
use crate::range::payload::Payload;
use crate::range::state::Verified;

pub struct Preview {
    /// It has hashed the entries through this one, and this weight of them since the last of the links.
    end: (Link, usize),
    links: VecDeque<Link>,
    most_links: usize,
    /// The creditors whose claims it has yet to come to.
    sought: Vec<(Seat, Link)>,
    reached: Vec<(Seat, Link)>,
}

impl Preview {
    pub fn begin(raft: &Raft<Verified>, env: &Env) -> Option<Self> {
        let first = raft.log().link_at(raft.heard_commit())?;
        Some(Self {
            end: (first, 0),
            links: [first].into(),
            most_links: (env.options.log_bytes / size_of::<Link>())
                .clamp(MIN_PREVIEW_LINKS, MAX_PREVIEW_LINKS),
            sought: raft.lacked().collect(),
            reached: Vec::new(),
        })
    }

    /// The index after which it needs entries, if it needs more.
    pub fn wants_after(&self) -> Option<Index> {
        let is_ahead = |(_, link): &(Seat, Link)| link.at.index > self.end.0.at.index;
        self.sought.iter().any(is_ahead).then_some(self.end.0.at.index)
    }

    /// Returns whether the slice has the next entry.
    pub fn hash(&mut self, slice: &SliceView, env: &Env) -> bool {
        let (before, mut bytes) = self.end;
        if slice.after.index > before.at.index {
            return false;
        }
        let rest = slice.following(before.at);
        let most_bytes = burden::max_memory_bytes(env.chain.charter().rules);
        for (link, (entry, encoded)) in rest.links(before.hash).skip(1).zip(rest.entries()) {
            self.reached.extend(self.sought.extract_if(.., |(_, claimed)| *claimed == link));
            // A short entry can stand for a purge or a large reply.
            let weigh = |(payload, _)| burden::weight_and_work(&payload, encoded.len()).0;
            bytes += Payload::read(entry.payload, most_bytes).map_or(PREVIEW_LINK_BYTES, weigh);
            if bytes >= PREVIEW_LINK_BYTES {
                self.links.extend((self.links.len() < self.most_links).then_some(link));
                bytes = 0;
            }
            self.end = (link, bytes);
        }
        self.end.0 != before
    }

    /// Once it needs no more, tells Raft how much of its log is the creditors'. Returns whether it has no link left.
    pub fn show(&mut self, raft: &mut Raft<Verified>, env: &Env, out: &mut Actions) -> bool {
        if self.wants_after().is_some() {
            return false;
        }
        let taken = self.links.partition_point(|link| link.at.index <= raft.heard_commit());
        let taken = Vec::from_iter(self.links.drain(..taken));
        for (seat, claimed) in &self.reached {
            if let Some(link) = taken.iter().rfind(|link| link.at.index <= claimed.at.index) {
                raft.witness(*seat, *link, env, &mut out.raft);
            }
        }
        // One that has led elsewhere is kept, so that the same entries are not hashed again and again.
        self.links.is_empty() && self.sought.is_empty()
    }
}
