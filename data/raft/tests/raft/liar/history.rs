//! Every log that any copy has held or the liar has made up, as a tree.

use std::collections::HashMap;

use countersign_raft::{Entry, Index, Link, Log, Position, Term};
use countersign_types::wire::raft::{CHAIN_START, chain};
use countersign_types::{Bytes, codec};

pub const ROOT: Link = Link { at: Position { term: 0, index: 0 }, hash: CHAIN_START };

#[derive(Default)]
pub struct Tree {
    /// Each link's last entry, and the link before that.
    entries: HashMap<Link, (Entry, Link), foldhash::fast::FixedState>,
    /// In the order in which they were made.
    pub links: Vec<Link>,
}

impl Tree {
    pub fn grow(&mut self, before: Link, term: Term, payload: &[u8]) -> Link {
        let at = Position { term, index: before.at.index + 1 };
        let entry = Entry::new(at, Bytes::copy_from_slice(payload));
        let link = Link { at, hash: chain(&before.hash, payload, &codec::encode(&entry)) };
        if self.entries.insert(link, (entry, before)).is_none() {
            self.links.push(link);
        }
        link
    }

    pub fn learn(&mut self, log: &Log) {
        if !self.entries.contains_key(&log.last_link()) {
            let base = log.link_at(log.base().index).expect("the base has a link");
            log.entries_after(base.at.index).fold(base, |link, it| self.grow(link, it.term, it.payload));
        }
    }

    /// The link itself, and then each earlier one.
    pub fn back_from(&self, link: Link) -> impl Iterator<Item = Link> {
        std::iter::successors(Some(link), |link| Some(self.entries.get(link)?.1))
    }

    pub fn at(&self, link: Link, index: Index) -> Link {
        self.back_from(link).find(|it| it.at.index <= index).unwrap_or(ROOT)
    }

    pub fn extends(&self, long: Link, short: Link) -> bool {
        self.at(long, short.at.index) == short
    }

    /// The entries after `after` that lead to the link.
    pub fn entries(&self, after: Index, link: Link) -> Vec<Entry> {
        let links = self.back_from(link).take_while(|it| it.at.index > after);
        let mut entries = Vec::from_iter(links.map(|it| self.entries[&it].0.clone()));
        entries.reverse();
        entries
    }

    /// The last entry that a client could see, since an opening changes no data.
    pub fn last_write(&self, link: Link) -> Link {
        let is_write = |link: &Link| self.entries.get(link).is_some_and(|it| it.0.payload.starts_with(b"w"));
        self.back_from(link).find(is_write).unwrap_or(ROOT)
    }
}
