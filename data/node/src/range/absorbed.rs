//! What a range remembers of the ranges with doubts that it has absorbed, for their copies that missed the merge.
//!
//! It keeps the histories of the latest, and of the others only the id, with an empty history.

use countersign_raft::{Index, Position, Term};
use countersign_types::dispute::History;
use countersign_types::{RangeId, RulesVersion};

use crate::limits::REMEMBERED_TERMS;

type Absorbed = (RangeId, History);

/// Earlier rules keep this many histories and no ids. Today's keep one fewer, so that a list which those have cut shows.
const REMEMBERED_MERGES: usize = 64;
const REMEMBERED_IDS: usize = 16_384;
/// Stands for the ids that are lost.
const ANY: RangeId = RangeId(u32::MAX);

fn may_lack_ids(list: &[Absorbed]) -> bool {
    list.iter().filter(|(_, it)| !it.doubted.is_empty()).count() >= REMEMBERED_MERGES
        || list.iter().any(|(id, _)| *id == ANY)
}

/// Adds the upper range's list, and that range itself if it has doubts.
pub fn join(list: &mut Vec<Absorbed>, theirs: &[Absorbed], upper: (RangeId, &History), rules: RulesVersion) {
    let is_cut = may_lack_ids(list) || may_lack_ids(theirs);
    list.retain(|own| !theirs.contains(own));
    list.extend_from_slice(theirs);
    list.extend((!upper.1.doubted.is_empty()).then(|| (upper.0, upper.1.clone())));
    if rules < RulesVersion::V6 {
        list.drain(..list.len().saturating_sub(REMEMBERED_MERGES));
        return;
    }
    let histories = list.iter_mut().rev().filter(|(_, it)| !it.doubted.is_empty());
    histories.skip(REMEMBERED_MERGES - 1).for_each(|(_, it)| *it = History::default());
    if is_cut || list.len() > REMEMBERED_IDS {
        list.retain(|(_, it)| !it.doubted.is_empty());
        list.insert(0, (ANY, History::default()));
    }
}

/// A range that is not listed had no doubts, unless its id may be lost.
pub fn history_of(range: RangeId, list: &[Absorbed]) -> History {
    match list.iter().rfind(|(id, _)| *id == range) {
        Some((_, history)) if !history.doubted.is_empty() => history.clone(),
        None if !may_lack_ids(list) => History::default(),
        _ => forgotten_history(),
    }
}

/// It doubts every term and traces none, so the copy keeps its entries and reports that they may be lost.
fn forgotten_history() -> History {
    let starts = vec![Position { term: Term::MAX, index: Index::MAX }; REMEMBERED_TERMS];
    let mut history = History { starts, ..History::default() };
    history.doubt(0..Term::MAX, REMEMBERED_TERMS);
    history
}

#[test]
fn a_range_without_doubts_is_not_doubted_for_those_that_were_absorbed_beside_it() {
    let mut doubted = History::default();
    doubted.doubt(1..2, REMEMBERED_TERMS);
    let is_doubted = |earlier: u32| {
        let mut list = Vec::new();
        join(&mut list, &[], (RangeId(500), &History::default()), RulesVersion::V5);
        for id in 0..200 {
            let rules = if id < earlier { RulesVersion::V5 } else { RulesVersion::V6 };
            join(&mut list, &[], (RangeId(id), &doubted), rules);
            assert!((0..=id).all(|id| history_of(RangeId(id), &list).doubts(&(1..2))));
        }
        history_of(RangeId(500), &list).doubts(&(1..2))
    };
    assert_eq!([0, 63, 65, 200].map(is_doubted), [false, false, true, true]);
}
