//! Judges from the log whether keys have been written since a point in it. That needs no entry, unlike a
//! [kept mark](countersign_types::marks), but it is one copy's word. So a `WATCH` never gives such a point.

use countersign_raft::Index;
use countersign_types::Bytes;
use countersign_types::command::{Command, Mark};
use countersign_types::disk::Space;
use countersign_types::order::Step;
use countersign_types::wire::replica::{Action, Job};
use smallvec::SmallVec;

use super::payload::{Payload, Work, named_keys};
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

/// Searches the entries through `last`.
///
/// An entry's claim is only its leader's word. Unless the entry `is_agreed`, all the keys that it names count.
pub fn check(
    copy: &State,
    (watches, last): (&mut [(Bytes, Mark)], Index),
    is_agreed: impl Fn(Index) -> bool,
    budgets: &Budgets,
    class: Class,
) -> Watched {
    if watches.iter().any(|(_, mark)| mark.range != copy.range() || mark.index < copy.raft.log().base().index)
    {
        return Watched::MayHaveChanged;
    }
    // One pass, since there may be a thousand keys and a hundred thousand entries.
    let mut marks: SmallVec<[_; 4]> = watches.iter().map(|(key, mark)| (key, mark.index)).collect();
    marks.sort_unstable();
    let Some(oldest) = marks.iter().map(|&(_, index)| index).min().filter(|&oldest| oldest < last) else {
        return Watched::Unchanged;
    };
    let (mut items, mut through, mut result) = (0, oldest, Watched::Unchanged);
    for payload in copy.payloads_after(oldest).take(last.saturating_sub(oldest) as usize) {
        // An entry that is not committed may be replaced, so no mark is moved past one.
        if items >= ITEMS_PER_WORK * budgets.step_work(class) && through <= copy.applied() {
            result = Watched::Unfinished;
            break;
        }
        (items, through) = (items + 1, through + 1);
        let mut is_watched = |written: &[u8]| {
            items += 1;
            let earliest = marks.get(marks.partition_point(|&(key, _)| **key < *written));
            earliest.is_some_and(|&(key, index)| **key == *written && index < through)
        };
        let may_have_changed = match &payload {
            Some(Payload::Work(Work { job: Job::Purge(purge), .. })) => {
                marks.iter().any(|&(key, index)| purge.span.contains(key) && index < through)
            }
            Some(Payload::Work(Work { job: Job::Write(Command::Across(step)), .. })) => {
                countersign_kv::locks::named_keys(step).into_iter().any(|key| is_watched(key))
            }
            Some(Payload::Work(Work { job: Job::Write(command), claim, .. })) => {
                let unchanged = if is_agreed(through) { claim.unchanged } else { 0 };
                let is_changed = |at| unchanged.checked_shr(at).is_none_or(|bits| bits & 1 == 0);
                named_keys(command)
                    .is_none_or(|keys| (0..).zip(keys).any(|(at, key)| is_watched(key) && is_changed(at)))
            }
            Some(payload) if let Some(written) = payload.stated() => {
                written.effects.iter().any(|effect| is_watched(&effect.key) && effect.space == Space::Data)
            }
            Some(Payload::Other(action)) => match &**action {
                // The key may have left in a split, been written, and come back.
                Action::Change(change) => change.step == Step::Absorb,
                other => matches!(other, Action::Dispute(_)),
            },
            Some(Payload::Work(_)) => false,
            None => true,
        };
        if may_have_changed {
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
