//! A lying node's promises, notes and meetings, beyond what [twins](super::twins) would say.

use std::collections::BTreeMap;

use countersign_types::wire::history::Claim;
use countersign_types::wire::raft::{Link, RaftMessage};
use countersign_types::wire::replica::{Body, Note};
use countersign_types::{Hash, RangeId};
use rand::RngExt;

use super::node::Lie;
use crate::world::World;

/// The last link in each range that another copy has shown the liar.
#[derive(Default)]
pub struct Shown(BTreeMap<RangeId, Link>);

impl World<'_> {
    pub(super) fn overhear_links(&mut self, note: &Note) {
        let link = match &note.body {
            Body::Raft(RaftMessage::Ask(ask)) => ask.claim.asked.unwrap_or(ask.claim.passed),
            Body::Raft(RaftMessage::Promise(promise)) => promise.link,
            _ => return,
        };
        self.lies.shown.0.insert(note.range, link);
    }

    /// Returns nothing for a message that the liar keeps back, so that its peers come to go on without it.
    pub(super) fn twist_promise(&mut self, range: RangeId, mut message: RaftMessage) -> Option<RaftMessage> {
        use RaftMessage::*;
        if !matches!(message, Promise(_) | Ask(_) | Answer(_)) {
            return Some(message);
        }
        if self.tells(Lie::Silence, "lie: no answer") {
            return None;
        }
        if !self.tells(Lie::FalsePromise, "lie: false promise") {
            return Some(message);
        }
        let shown = self.lies.shown.0.get(&range).copied().unwrap_or_default();
        match &mut message {
            Promise(promise) => promise.link = shown,
            Ask(ask) => {
                self.falsify(&mut ask.claim, shown);
                ask.claim.has_forgotten = self.random.random();
            }
            Answer(_) if self.random.random_ratio(1, 50) => return Some(Gone),
            Answer(answer) => {
                (answer.noted, answer.owed) = (shown, Default::default());
                self.falsify(&mut answer.claim, shown);
            }
            _ => {}
        }
        Some(message)
    }

    /// Most claims deny what it has passed. One that no log can hold stops the range, and so is seldom made.
    fn falsify(&mut self, claim: &mut Claim, shown: Link) {
        match self.random.random_range(0..200) {
            0 => claim.passed.hash = Hash(self.random.random()),
            1 => claim.passed.at.index += 1 << 30,
            2..60 => claim.passed = shown,
            _ => *claim = Claim::default(),
        }
    }
}
