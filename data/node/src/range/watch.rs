//! The log since a `WATCH` says exactly whether its key was written, so keys need no versions.

use countersign_types::Bytes;
use countersign_types::command::{Effect, Mark};
use countersign_types::disk::Space;
use countersign_types::wire::replica::Action;
use smallvec::SmallVec;

use super::state::State;
use crate::work::budget::{Budgets, Class};

/// Looking at this many entries or effects is one unit of work.
const ITEMS_PER_WORK: usize = 4;

pub enum Watched {
    Unchanged,
    MayHaveChanged,
    /// One step was not enough. The marks have been moved up to where it ended.
    Unfinished,
}

pub fn check(copy: &State, watches: &mut [(Bytes, Mark)], budgets: &Budgets, class: Class) -> Watched {
    if watches.iter().any(|(_, mark)| mark.range != copy.range() || mark.index < copy.raft.log().base().index)
    {
        return Watched::MayHaveChanged;
    }
    // One pass, since there may be a thousand keys and a hundred thousand entries.
    let mut marks: SmallVec<[_; 4]> = watches.iter().map(|(key, mark)| (key, mark.index)).collect();
    marks.sort_unstable();
    let Some(oldest) = marks.iter().map(|&(_, index)| index).min() else { return Watched::Unchanged };
    let (mut items, mut through, mut result) = (0, oldest, Watched::Unchanged);
    for action in copy.actions_after(oldest) {
        // An entry that is not committed may be replaced, so no mark is moved past one.
        if items >= ITEMS_PER_WORK * budgets.step_work(class) && through <= copy.applied() {
            result = Watched::Unfinished;
            break;
        }
        let effects = if let Action::Write(written) = &action { &written.effects[..] } else { &[] };
        (items, through) = (items + 1 + effects.len(), through + 1);
        let is_watched = |effect: &Effect<&[u8]>| {
            let earliest = marks.get(marks.partition_point(|&(key, _)| **key < *effect.key));
            effect.space == Space::Data
                && earliest.is_some_and(|&(key, index)| **key == *effect.key && index < through)
        };
        if effects.iter().any(is_watched) {
            result = Watched::MayHaveChanged;
            break;
        }
    }
    budgets.charge(class, items / ITEMS_PER_WORK);
    drop(marks);
    let through = through.min(copy.applied());
    watches.iter_mut().for_each(|(_, mark)| mark.index = mark.index.max(through));
    result
}
