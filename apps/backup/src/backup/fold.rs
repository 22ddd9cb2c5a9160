//! What many records come to together. A busy balance changes a million times, and a replay writes it once.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::{Add, RangeBounds};

use anyhow::{Context, Result};
use countersign_kv::restore::added;
use countersign_kv::{MAX_COMMAND_KEYS, item_bytes};
use countersign_types::command::Item;
use countersign_types::feed::{BySpan, Change};
use countersign_types::{Bytes, Span};

use super::limits::BATCH_BYTES;

#[derive(Default)]
pub struct Fold {
    /// Of these keys, only those in `keys` are left.
    purged: BySpan<bool>,
    keys: BTreeMap<Bytes, Net>,
    /// By group and id.
    ids: BTreeMap<(Bytes, Bytes), Option<Bytes>>,
    /// Where the first cluster has begun or ended a restore, whether that is unfinished.
    pub unfinished: BySpan<Option<bool>>,
    /// Whether any of the records was of a transaction across tags.
    pub has_transacted: bool,
}

enum Net {
    Holds(Option<Bytes>),
    Gains(i64),
}

/// About what some changes count for in a command.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    keys: usize,
    bytes: usize,
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { keys: self.keys + other.keys, bytes: self.bytes + other.bytes }
    }
}

impl Weight {
    fn of(strings: &[&[u8]]) -> Self {
        Self { keys: 1, bytes: strings.iter().map(|it| item_bytes(it)).sum() }
    }

    pub fn is_empty(self) -> bool {
        self.keys == 0
    }

    /// In one command.
    pub fn fits(self) -> bool {
        self.keys <= MAX_COMMAND_KEYS && self.bytes <= BATCH_BYTES
    }
}

impl Net {
    fn value(&self) -> &[u8] {
        if let Self::Holds(Some(value)) = self { value } else { &[] }
    }
}

/// The key that decides which range a change is for. `None` if it is for a span.
pub fn key_of(change: &Change) -> Option<&[u8]> {
    match change {
        Change::Set { key, .. }
        | Change::Delete { key }
        | Change::Add { key, .. }
        | Change::Once { group: key, .. } => Some(key),
        Change::Purge(_) | Change::Snapshot { .. } | Change::Restoring { .. } => None,
    }
}

fn bounds<K>(span: &Span, key: impl Fn(&Bytes) -> K) -> impl RangeBounds<K> {
    (Included(key(&span.start)), span.end.as_ref().map_or(Unbounded, |end| Excluded(key(end))))
}

impl Fold {
    pub fn apply(&mut self, change: Change) -> Result<()> {
        match change {
            Change::Set { key, value } => _ = self.keys.insert(key, Net::Holds(Some(value))),
            Change::Delete { key } => _ = self.keys.insert(key, Net::Holds(None)),
            Change::Add { key, delta } => {
                let net = match self.keys.entry(key) {
                    Entry::Vacant(entry) if self.purged.at(entry.key()) => entry.insert(Net::Holds(None)),
                    entry => entry.or_insert(Net::Gains(0)),
                };
                match net {
                    Net::Gains(sum) => *sum = sum.wrapping_add(delta),
                    Net::Holds(held) => {
                        *held = Some(
                            added(held.as_deref(), delta).context("it adds to a key that holds no number")?,
                        )
                    }
                }
            }
            Change::Purge(span) if span.is_empty() => {}
            Change::Purge(span) => {
                self.keys.extract_if(bounds(&span, Bytes::clone), |_, _| true).for_each(drop);
                self.purged.set(&span, true);
            }
            Change::Once { group, id, kept } => _ = self.ids.insert((group, id), kept),
            Change::Restoring { span, is_unfinished } => self.unfinished.set(&span, Some(is_unfinished)),
            Change::Snapshot { .. } => {}
        }
        Ok(())
    }

    /// The parts of `span` in which a key is gone unless this [has it](Self::has).
    pub fn purged(&self, span: &Span) -> Vec<Span> {
        self.purged.parts(span).filter_map(|(part, is_purged)| is_purged.then_some(part)).collect()
    }

    /// Whether the first cluster has begun or ended a restore anywhere.
    pub fn divides(&self) -> bool {
        self.unfinished != BySpan::default()
    }

    /// Of its changes within `span`. `None` unless one command can make them all.
    pub fn weight(&self, span: &Span) -> Option<Weight> {
        let is_divided = self.divides() && self.unfinished.parts(span).any(|(_, it)| it.is_some());
        if is_divided || (self.purged != BySpan::default() && !self.purged(span).is_empty()) {
            return None;
        }
        let keys = self.keys_in(span).map(|(key, net)| Weight::of(&[key, net.value()]));
        let ids = self
            .ids_in(span)
            .map(|((group, id), kept)| Weight::of(&[group, group, id, kept.as_deref().unwrap_or_default()]));
        keys.chain(ids).try_fold(Weight::default(), |sum, more| Some(sum + more).filter(|it| it.fits()))
    }

    /// Goes on with those of a later fold's changes that lie within `span`, which must have a [weight](Self::weight).
    /// Returns about what it has gained by that.
    pub fn absorb(&mut self, later: &Self, span: &Span) -> Result<Weight> {
        let mut gained = Weight::default();
        for (key, net) in later.keys_in(span) {
            let (key, had) = (key.clone(), self.keys.len());
            // A busy balance must not fill the command.
            let weight = Weight::of(&[&key, net.value()]);
            match net {
                Net::Holds(value) => _ = self.keys.insert(key, Net::Holds(value.clone())),
                &Net::Gains(delta) => self.apply(Change::Add { key, delta })?,
            }
            gained = gained
                + if self.keys.len() > had { weight } else { Weight { keys: 0, bytes: net.value().len() } };
        }
        for (name @ (group, id), kept) in later.ids_in(span) {
            gained = gained + Weight::of(&[group, group, id, kept.as_deref().unwrap_or_default()]);
            self.ids.insert(name.clone(), kept.clone());
        }
        self.has_transacted |= later.has_transacted;
        Ok(gained)
    }

    pub fn changes(&self, span: &Span) -> bool {
        self.weight(span).is_none_or(|it| !it.is_empty())
    }

    fn keys_in(&self, span: &Span) -> impl Iterator<Item = (&Bytes, &Net)> {
        self.keys.range(bounds(span, Bytes::clone))
    }

    fn ids_in(&self, span: &Span) -> impl Iterator<Item = (&(Bytes, Bytes), &Option<Bytes>)> {
        self.ids.range(bounds(span, |group| (group.clone(), Bytes::new())))
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.keys.contains_key(key)
    }

    /// The keys and ids within `span` that end up the same whatever they held.
    pub fn items(&self, span: &Span) -> impl Iterator<Item = Item> {
        let keys = self.keys_in(span).filter_map(|(key, net)| match net {
            Net::Holds(value) => Some(Item { key: key.clone(), id: None, value: value.clone() }),
            Net::Gains(_) => None,
        });
        let ids = self.ids_in(span).map(|((group, id), kept)| Item {
            key: group.clone(),
            id: Some(id.clone()),
            value: kept.clone(),
        });
        keys.chain(ids.map(countersign_kv::backup::undated))
    }

    /// In the order of their keys.
    pub fn deltas(&self, span: &Span) -> impl Iterator<Item = (Bytes, i64)> {
        self.keys_in(span).filter_map(|(key, net)| {
            if let Net::Gains(delta) = net { Some((key.clone(), *delta)) } else { None }
        })
    }
}

#[test]
fn it_leaves_what_the_changes_would_one_by_one() {
    type Data = BTreeMap<Bytes, Bytes>;
    let add = |data: &mut Data, key: Bytes, delta| {
        _ = data.insert(key.clone(), added(data.get(&key).map(|it| &it[..]), delta).unwrap())
    };
    let (mut plain, mut folded, mut fold, all) = (Data::new(), Data::new(), Fold::default(), Span::default());
    for round in 0..20_000_u32 {
        let countersign_types::Hash([kind, key, number, end, ..]) =
            countersign_types::Hash::of("test", &round);
        let (key, value) = (Bytes::from(vec![key % 8]), Bytes::from(number.to_string().into_bytes()));
        let (span, delta) = (
            Span { start: key.clone(), end: Some(vec![number % 8].into()) },
            i64::MAX / i64::from(number | 1),
        );
        let change = match kind % 8 {
            0 | 1 => (plain.insert(key.clone(), value.clone()), Change::Set { key, value }).1,
            2 => (plain.remove(&key), Change::Delete { key }).1,
            3 => (plain.extract_if(.., |key, _| span.contains(key)).count(), Change::Purge(span)).1,
            _ => {
                add(&mut plain, key.clone(), delta);
                Change::Add { key, delta }
            }
        };
        fold.apply(change).unwrap();
        if end < 32 {
            let fold = std::mem::take(&mut fold);
            folded.retain(|key, _| fold.has(key) || !fold.purged(&all).iter().any(|span| span.contains(key)));
            for Item { key, value, .. } in fold.items(&all) {
                folded.remove(&key);
                folded.extend(value.map(|value| (key, value)));
            }
            fold.deltas(&all).for_each(|(key, delta)| add(&mut folded, key, delta));
            assert_eq!(folded, plain);
        }
    }
}
