//! Wherever ranges are cut, pages miss no key and an id stays with its group.

use std::collections::BTreeSet;

use countersign_kv::{once, owns, page};
use countersign_memory::MemoryDisk;
use countersign_types::command::{Effect, Reply};
use countersign_types::disk::{Space, Store};
use countersign_types::keys::group;
use countersign_types::{Bytes, Span};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

/// Short keys of the bytes that tags, escaping and prefixes treat specially.
fn key() -> impl Strategy<Value = Bytes> {
    vec(prop::sample::select(&b"\0\x01{}a\xFF"[..]), 0..5).prop_map(Bytes::from)
}

fn ranges() -> impl Strategy<Value = Vec<Span>> {
    btree_set(key().prop_map(|key| Bytes::copy_from_slice(group(&key))), 0..6).prop_map(|mut starts| {
        starts.insert(Bytes::new());
        let ends = starts.iter().skip(1).cloned().map(Some).chain([None]);
        starts.iter().cloned().zip(ends).map(|(start, end)| Span { start, end }).collect()
    })
}

proptest! {
    #[test]
    fn an_id_belongs_to_the_range_of_its_key(ranges in ranges(), key in key(), id in key()) {
        let effect = Effect { space: Space::Once, key: once::key(&key, &id), value: None };
        prop_assert_eq!(once::group(&effect.key), group(&key));
        for bounds in &ranges {
            prop_assert_eq!(owns(bounds, &effect), bounds.contains(&key));
            let meta = Effect { space: Space::Meta, ..effect.clone() };
            prop_assert!(!owns(bounds, &meta));
        }
    }

    #[test]
    fn ids_of_different_groups_never_collide(whole in vec(0..2u8, 1..8), cuts in (0..8usize, 0..8usize)) {
        let (one, other) = (whole.split_at(cuts.0 % whole.len()), whole.split_at(cuts.1 % whole.len()));
        prop_assert_eq!(once::key(one.0, one.1) == once::key(other.0, other.1), one == other);
    }

    #[test]
    fn a_prefixed_span_holds_exactly_the_keys_with_that_prefix(prefix in key(), key in key()) {
        prop_assert_eq!(Span::prefixed(&prefix).contains(&key), key.starts_with(&prefix));
    }

    #[test]
    fn pages_yield_each_key_of_a_span_once_and_in_order(
        ranges in ranges(),
        keys in btree_set(key(), 0..40),
        deleted in btree_set(key(), 0..60),
        (start, end) in (key(), prop::option::of(key())),
        (reverse, limit) in (any::<bool>(), 1..5u32),
    ) {
        let span = Span { start, end };
        let mut expected: Vec<_> = keys.iter().filter(|key| span.contains(key)).cloned().collect();
        if reverse {
            expected.reverse();
        }
        prop_assert_eq!(read_all(&ranges, &keys, &deleted, span, reverse, limit), expected);
    }
}

fn read_all(
    ranges: &[Span],
    keys: &BTreeSet<Bytes>,
    deleted: &BTreeSet<Bytes>,
    span: Span,
    reverse: bool,
    limit: u32,
) -> Vec<Bytes> {
    let mut store = MemoryDisk::new(usize::MAX).store();
    deleted.iter().for_each(|key| store.put(Space::Data, key.clone(), None));
    keys.iter().for_each(|key| store.put(Space::Data, key.clone(), Some(key.clone())));
    let mut found = Vec::new();
    let mut unread = Some(span).filter(|span| !span.is_empty());
    while let Some(span) = unread {
        let mut crossed = ranges.iter().filter(|bounds| bounds.overlaps(&span));
        let bounds = if reverse { crossed.next_back() } else { crossed.next() }.unwrap();
        let Ok(Reply::Page { pairs, rest }) = page(&mut store, bounds, &span, reverse, limit, true, 2) else {
            panic!("not a page")
        };
        assert!(pairs.len() <= limit as usize);
        if let Some(rest) = rest.as_ref().filter(|_| pairs.len() < limit as usize) {
            let edge = if reverse { rest.end.as_ref().unwrap() } else { &rest.start };
            assert_eq!(group(edge), edge, "a short page ends inside a tag");
        }
        found.extend(pairs.into_iter().map(|(_, value)| value));
        unread = rest.map(|rest| *rest);
    }
    found
}
