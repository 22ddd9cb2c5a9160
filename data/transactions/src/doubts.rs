//! The commands that were answered as unknown, and whose transactions may yet commit.

use std::collections::BTreeMap;

use countersign_types::Bytes;
use countersign_types::transaction::Name;

use crate::limits::DOUBT_KEPT_REVIEWS;

struct Doubt {
    name: Name,
    home: Bytes,
    /// Since its caller last asked about it.
    reviews: u32,
}

/// By their callers' tags.
#[derive(Default)]
pub struct Doubts(BTreeMap<u64, Doubt>);

impl Doubts {
    pub fn add(&mut self, tag: u64, name: Name, home: Bytes) {
        self.0.insert(tag, Doubt { name, home, reviews: 0 });
    }

    /// The transaction of this caller's command, and its home.
    pub fn ask(&mut self, tag: u64) -> Option<(Name, Bytes)> {
        let doubt = self.0.get_mut(&tag)?;
        doubt.reviews = 0;
        Some((doubt.name, doubt.home.clone()))
    }

    /// This home has said that the transaction has committed, or never will.
    pub fn end(&mut self, name: Name, home: &Bytes) {
        self.0.retain(|_, doubt| (doubt.name, &doubt.home) != (name, home));
    }

    /// Forgets those that no one asks about.
    pub fn review(&mut self) {
        self.0.values_mut().for_each(|doubt| doubt.reviews += 1);
        self.0.retain(|_, doubt| doubt.reviews < DOUBT_KEPT_REVIEWS);
    }
}
