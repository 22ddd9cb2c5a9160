//! Every log within the bounds, as a tree. A position is the whole log that leads to it, which is what a chain of
//! hashes gives.

use std::fmt;
use std::ops::Index;

/// An index into [`Logs`]. The empty log is 0, and counts as of term 1.
pub type Pos = u8;
/// A set of positions.
pub type Set = u32;

pub fn bit(pos: Pos) -> Set {
    1 << pos
}

pub fn has(set: Set, pos: Pos) -> bool {
    set & bit(pos) != 0
}

pub fn each(set: Set) -> impl Iterator<Item = Pos> {
    let rest = |set: &Set| Some(set & (set - 1)).filter(|&rest| rest != 0);
    std::iter::successors(Some(set).filter(|&set| set != 0), rest).map(|set| set.trailing_zeros() as Pos)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Write(char),
    /// The first entry of this term.
    Opening(u8),
    /// The last two steps of a move.
    Promote,
    Remove,
    Split,
}

pub struct Log {
    pub entries: Vec<Entry>,
    pub parent: Pos,
    pub term: u8,
    /// Both include the log itself.
    pub prefixes: Set,
    pub extensions: Set,
}

impl fmt::Display for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names = self.entries.iter().map(|entry| match entry {
            Entry::Write(name) => name.to_string(),
            Entry::Opening(term) => term.to_string(),
            step => format!("{step:?}"),
        });
        write!(f, "[{}]", Vec::from_iter(names).join(" "))
    }
}

pub struct Logs(Vec<Log>);

impl Index<Pos> for Logs {
    type Output = Log;

    fn index(&self, pos: Pos) -> &Log {
        &self.0[pos as usize]
    }
}

impl Logs {
    /// `next` gives the entries that may follow a log.
    pub fn new(next: impl Fn(&Log) -> Vec<Entry>) -> Self {
        let mut logs = vec![Log { entries: Vec::new(), parent: 0, term: 1, prefixes: 1, extensions: 0 }];
        let mut parent = 0;
        while parent < logs.len() {
            for entry in next(&logs[parent]) {
                let (old, pos) = (&logs[parent], logs.len() as Pos);
                assert!(u32::from(pos) < Set::BITS, "the bounds allow more logs than a set holds");
                let term = if let Entry::Opening(term) = entry { term } else { old.term };
                let (entries, prefixes) = ([&old.entries[..], &[entry]].concat(), old.prefixes | bit(pos));
                logs.push(Log { entries, parent: parent as Pos, term, prefixes, extensions: 0 });
            }
            parent += 1;
        }
        for pos in 0..logs.len() {
            each(logs[pos].prefixes).for_each(|prefix| logs[prefix as usize].extensions |= bit(pos as Pos));
        }
        Self(logs)
    }

    pub fn all(&self) -> impl Iterator<Item = Pos> + use<> {
        0..self.0.len() as Pos
    }

    pub fn extends(&self, long: Pos, short: Pos) -> bool {
        has(self[long].prefixes, short)
    }

    /// From `short` through `long`.
    pub fn between(&self, short: Pos, long: Pos) -> Set {
        self[short].extensions & self[long].prefixes
    }

    pub fn holds(&self, pos: Pos, entry: Entry) -> bool {
        self[pos].entries.contains(&entry)
    }

    pub fn is_write(&self, pos: Pos) -> bool {
        matches!(self[pos].entries.last(), Some(Entry::Write(_)))
    }

    /// Term and index, without the hash.
    pub fn rank(&self, pos: Pos) -> (u8, usize) {
        (self[pos].term, self[pos].entries.len())
    }

    pub fn later(&self, old: Pos, new: Pos) -> Pos {
        if self.rank(new) > self.rank(old) { new } else { old }
    }

    /// The longest prefix of both.
    pub fn shared(&self, one: Pos, other: Pos) -> Pos {
        (self[one].prefixes & self[other].prefixes).ilog2() as Pos
    }
}
