//! Tells the altered keys of a table from the sound ones.
//!
//! The row of an altered key still lies where its true key belongs. So only the keys between its sound neighbours are
//! lost. The key that it states says nothing: that may be in any range.

use countersign_types::Span;
use countersign_types::keys::successor;

use super::table::Entry;

/// Takes rows in their file's order, and returns the sound ones and the spans in which the others belong.
pub fn sort_out(rows: Vec<Entry>, may_be_sound: impl Fn(&[u8]) -> bool) -> (Vec<Entry>, Vec<Span>) {
    let places = Vec::from_iter((0..rows.len()).filter(|&at| may_be_sound(rows[at].key())));
    let keys = Vec::from_iter(places.iter().map(|&at| rows[at].key()));
    let mut sound = in_order(&keys).into_iter().map(|at| places[at]).peekable();
    let (mut kept, mut lost, mut open) = (Vec::<Entry>::new(), Vec::new(), None);
    for (at, row) in rows.into_iter().enumerate() {
        if sound.next_if_eq(&at).is_some() {
            lost.extend(open.take().map(|start| Span { start, end: Some(row.key.clone()) }));
            kept.push(row);
        } else {
            open.get_or_insert_with(|| kept.last().map(|it| successor(it.key())).unwrap_or_default());
        }
    }
    lost.extend(open.map(|start| Span { start, end: None }));
    (kept, lost)
}

/// The places of the keys that are in every longest ascending series. Where either of two could be wrong, both go.
fn in_order(keys: &[&[u8]]) -> Vec<usize> {
    let before = longest_before(keys.iter());
    let mut after = longest_before(keys.iter().rev().map(std::cmp::Reverse));
    after.reverse();
    let most = before.iter().copied().max().unwrap_or(0);
    let in_some = || (0..keys.len()).filter(|&at| before[at] + after[at] == most);
    let mut rivals = vec![0_u32; keys.len()];
    in_some().for_each(|at| rivals[before[at] as usize] += 1);
    in_some().filter(|&at| rivals[before[at] as usize] == 1).collect()
}

/// For each key, the length of the longest ascending series that leads up to it.
fn longest_before<K: Ord>(keys: impl Iterator<Item = K>) -> Vec<u32> {
    let mut lowest_ends = Vec::new();
    keys.map(|key| {
        let length = lowest_ends.partition_point(|end| *end < key);
        match lowest_ends.get_mut(length) {
            Some(end) => *end = key,
            None => lowest_ends.push(key),
        }
        length as u32
    })
    .collect()
}

#[test]
fn only_the_keys_between_a_strays_neighbours_are_lost() {
    for (keys, sound, lost) in [
        ("bdfh", "bdfh", ""),
        ("bdahj", "bdhj", "d\0h"),
        ("bdzhj", "bdhj", "d\0h"),
        ("bddhj", "bhj", "b\0h"),
        ("bgfhj", "bhj", "b\0h"),
        ("zbd", "bd", "b"),
        ("bd123h", "bdh", "d\0h"),
    ] {
        let rows = keys.bytes().map(|key| Entry { key: vec![key].into(), value: None }).collect();
        let (rows, spans) = sort_out(rows, |key| key[0].is_ascii_alphabetic());
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.key[0])), sound.as_bytes(), "{keys}");
        let bounds = spans.iter().flat_map(|it| [&it.start[..], it.end.as_deref().unwrap()].concat());
        assert_eq!(Vec::from_iter(bounds), lost.as_bytes(), "{keys}");
    }
}
