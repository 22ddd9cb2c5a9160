//! The proof that a node's disk holds every promise that the node has made to a peer.
//!
//! It has two halves. The disk's [`History`] says which of the starts that it knows have left all their promises on
//! it. Witnesses, which are the approvers and the node's peers, say that there has been no start that it does not
//! know: each keeps the id of the node's latest start on its own disk, in a [`Register`].
//!
//! A start has left its promises to everyone if it stopped cleanly, or if its page in memory shows that the log is
//! whole. It has left those to one peer if it had *shut out* that peer, and took nothing from it from then on. To let
//! the peer back, the start takes a new id and waits until witnesses have recorded that. A disk that has lost the
//! record of letting it back does not know the new id, and so the witnesses do not vouch for it.
//!
//! A disk that was blank at its first start holds all that was promised before that, if the witnesses had no record
//! of the node. That tells a new node from one whose disk was emptied.
//!
//! The same records keep two processes with one key apart. A node takes notes only from the start that it has on
//! record, and each batch says whom it is [`Between`]. A start that finds another's id at a peer recovers anew.
//! A read passes no notes, so its answers carry the [`Pairs`] of starts that count each other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::ProcessId;

/// A random number that a process draws as it starts. A node adds one each time that it lets a peer back.
pub type StartId = u64;

/// Counts the starts on one disk, from 1.
pub type StartNumber = u32;

/// A witness that has missed more of a node's starts than this takes its disk for an old one.
const KNOWN_STARTS: usize = 1024;

/// No start takes this many ids, and two starts draw theirs further apart.
const IDS_PER_START: u64 = 1 << 24;

/// The highest bits of a node's ids. Format 4 and earlier had none, and kept few ids or none.
const MARK: StartId = 0xc5a7 << MARK_SHIFT;
const MARK_SHIFT: u32 = 48;

pub fn marked(random: u64) -> StartId {
    MARK | random >> (StartId::BITS - MARK_SHIFT)
}

/// The oldest id on a disk that began blank. It stands for start 0, and no witness ever holds it.
const BLANK: (StartId, u64) = (StartId::MAX, 0);

/// What a witness holds about one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Witnessed {
    pub latest: StartId,
    /// From this start on, the node's disk has known every id that the witness held.
    pub since: StartNumber,
}

impl Witnessed {
    /// `None` if the witness has no record of the node.
    pub fn id(self) -> Option<StartId> {
        (self.since != StartNumber::MAX).then_some(self.latest)
    }
}

/// The starts that a batch of notes passes between.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Between {
    /// The sender's first id.
    pub from: StartId,
    /// What the sender has on record for the receiver.
    pub to: Option<StartId>,
}

impl Between {
    /// Whether this is one of the sender's ids.
    pub fn is_from(self, id: StartId) -> bool {
        id.wrapping_sub(self.from) < IDS_PER_START
    }
}

/// Shows a router that a leader and a follower each count the very process that has answered as the other. The leader's
/// followers share the bits out. Each one's part is a hash of the two ids on record, between two set bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pairs(pub u64);

impl Pairs {
    /// Adds the part of the follower that has this `place` among them.
    #[inline]
    pub fn add(&mut self, place: usize, followers: usize, leader: StartId, follower: StartId) {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let bits = (u64::BITS as usize / followers).max(1);
        let hash = (leader.wrapping_mul(ODD).rotate_left(32) ^ follower).wrapping_mul(ODD);
        self.0 |= ((hash | 1 << 63) >> (64 - bits) | 1).wrapping_shl((place * bits) as u32);
    }

    /// Whether a leader's have this one of a follower's.
    #[inline]
    pub fn includes(self, Self(one): Self) -> bool {
        one != 0 && self.0 & u64::MAX >> one.leading_zeros() & u64::MAX << one.trailing_zeros() == one
    }
}

/// A node's request to be recorded. It names the id that it `replaces`, so a late request changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NewStart {
    pub id: StartId,
    pub replaces: StartId,
    /// If the disk does not know that id, this start's number. It is 0 if neither side knows of an earlier disk.
    pub since: Option<StartNumber>,
}

/// What one witness holds about all nodes. It must be on disk before a node is told of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Register(BTreeMap<ProcessId, Witnessed>);

/// As release 0.3.0 kept it over a clean stop: each node's last two starts.
pub type Format3Register = BTreeMap<ProcessId, (StartId, StartId)>;

impl From<Format3Register> for Register {
    fn from(old: Format3Register) -> Self {
        Self(old.into_iter().map(|(node, (latest, _))| (node, Witnessed { latest, since: 0 })).collect())
    }
}

impl Register {
    /// The witness's `own` start stands for that of a node that it has no record of. No disk knows that id.
    pub fn of(&self, node: ProcessId, own: StartId) -> Witnessed {
        self.0.get(&node).copied().unwrap_or(Witnessed { latest: own, since: StartNumber::MAX })
    }

    pub fn ids(&self) -> impl Iterator<Item = (ProcessId, StartId)> {
        self.0.iter().filter_map(|(&node, held)| Some((node, held.id()?)))
    }

    /// Returns whether that changed anything.
    pub fn record(&mut self, node: ProcessId, start: NewStart, own: StartId) -> bool {
        let held = self.of(node, own);
        let is_next = held.latest == start.replaces && held.latest != start.id;
        if is_next {
            self.0.insert(node, Witnessed { latest: start.id, since: start.since.unwrap_or(held.since) });
        }
        is_next
    }
}

/// What a node's disk knows of its own starts. An id must be on disk before a witness is asked to record it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    pub number: StartNumber,
    /// Each start's first id, and how many have followed it. The newest comes first.
    ids: VecDeque<(StartId, u64)>,
    /// The disk holds all that was promised in this start and later ones.
    whole_since: StartNumber,
    /// The same, for the peers to which it holds earlier promises too.
    kept_since: BTreeMap<ProcessId, StartNumber>,
    shut_out: BTreeSet<ProcessId>,
}

impl History {
    pub fn of_blank_disk() -> Self {
        Self { ids: [BLANK].into(), ..Self::default() }
    }

    pub fn began_blank(&self) -> bool {
        self.ids.back() == Some(&BLANK)
    }

    /// From now on a witness without a record of the node counts as one that has lost it.
    pub fn forget_blank(&mut self) {
        self.ids.retain(|&id| id != BLANK);
    }

    /// `is_whole` says that the start before has left all its promises on the disk.
    pub fn begin(&mut self, id: StartId, is_whole: bool) {
        self.number += 1;
        self.ids.truncate(KNOWN_STARTS - 1);
        self.ids.push_front((id, 0));
        if !is_whole {
            self.whole_since = self.number;
            self.kept_since.retain(|peer, _| self.shut_out.contains(peer));
        }
    }

    /// The id that the latest start began with.
    pub fn first_id(&self) -> StartId {
        self.ids.front().map_or(0, |&(first, _)| first)
    }

    pub fn id(&self) -> StartId {
        self.ids.front().map_or(0, |&(first, more)| first.wrapping_add(more))
    }

    /// If this is an id of the latest start, how many came before it.
    pub fn rank(&self, id: StartId) -> Option<u64> {
        self.ids.front().and_then(|&(first, more)| Some(id.wrapping_sub(first)).filter(|&rank| rank <= more))
    }

    pub fn knows(&self, id: StartId) -> bool {
        self.ids.iter().any(|&(first, more)| id.wrapping_sub(first) <= more)
    }

    /// Whether an id that it does not know may be one that an earlier release did not keep. Id 0 stands for the starts of
    /// release 0.3.0.
    pub fn may_have_forgotten(&self, id: StartId) -> bool {
        let has_gaps = self.knows(0) || self.ids.len() < self.number as usize;
        has_gaps && (id ^ MARK) >> MARK_SHIFT != 0
    }

    /// What to ask of a witness that holds this.
    pub fn request(&self, Witnessed { latest: replaces, since }: Witnessed) -> NewStart {
        let since = if since == StartNumber::MAX && self.began_blank() { 0 } else { self.number };
        NewStart { id: self.id(), replaces, since: (!self.knows(replaces)).then_some(since) }
    }

    /// Whether a witness that holds this has seen no start since that one which the disk does not know.
    pub fn is_vouched_since(&self, start: StartNumber, witnessed: Witnessed) -> bool {
        self.rank(witnessed.latest).is_some() && witnessed.since <= start
    }

    /// Whether the disk holds all that the starts that it knows have promised `peer`, from that one on.
    pub fn has_kept_since(&self, start: StartNumber, peer: ProcessId) -> bool {
        *self.kept_since.get(&peer).unwrap_or(&self.whole_since) <= start
    }

    pub fn is_shut_out(&self, peer: ProcessId) -> bool {
        self.shut_out.contains(&peer)
    }

    pub fn shut_out(&mut self, peer: ProcessId) {
        self.kept_since.entry(peer).or_insert(self.whole_since);
        self.shut_out.insert(peer);
    }

    /// Returns the rank of the id that witnesses must record before anything is taken from the peer.
    pub fn let_back(&mut self, peer: ProcessId) -> u64 {
        self.shut_out.remove(&peer);
        self.renew()
    }

    /// Takes the start's next id, and returns its rank.
    pub fn renew(&mut self) -> u64 {
        self.ids[0].1 += 1;
        self.ids[0].1
    }
}
