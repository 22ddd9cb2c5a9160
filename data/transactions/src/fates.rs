//! What becomes of each of several commands when the transaction in which they ran has failed.
//!
//! No client asked to be joined with others. So a command gets a failure only if that would have come to it alone, and one that has
//! no time left to find out hears only that it was too late.

use countersign_kv::{self as kv, Change};
use countersign_types::command::Op;
use countersign_types::{Failure, Millis, keys};

use crate::call::Call;

#[derive(Clone, PartialEq)]
pub enum Fate {
    /// It starts again, at the head of the line that the transaction had.
    Stays,
    /// It starts again, outside that line and apart from those that stay.
    Leaves,
    Fails(Failure),
}

/// For trouble that may concern any of them.
pub fn halves(count: usize) -> Vec<Fate> {
    (0..count).map(|at| if at < count / 2 { Fate::Stays } else { Fate::Leaves }).collect()
}

/// `tag` is the one that gave the failure, if any did. The commands never all start again together.
pub fn after(call: &mut Call, (failure, tag): (&Failure, Option<&[u8]>), now_ms: Millis) -> Vec<Fate> {
    let is_there = |key: &[u8]| tag.is_none_or(|tag| keys::group(key) == tag);
    let is_crowded = *failure == Failure::Overloaded && tag.is_some();
    let fates = Vec::from_iter(call.members().map(|(client, ops)| {
        let is_suspect = match failure {
            Failure::TagFull | Failure::DiskFull => ops
                .iter()
                .flat_map(kv::changes)
                .any(|(key, change)| is_there(key) && change.is_some_and(|it| it != Change::Delete)),
            _ => ops.iter().flat_map(Op::keys).any(|key| is_there(key)),
        };
        // Each new start sends all the locks again, which an overloaded cluster can afford only once.
        let may_go_on = client.may_begin(now_ms) && !(is_crowded && client.has_met_overload);
        let is_own = match failure {
            Failure::TagFull | Failure::DiskFull => !ops.iter().all(kv::adds_only_under_id),
            _ => is_crowded || (failure.is_transient() && !may_go_on),
        };
        match (is_suspect, may_go_on) {
            (true, _) if is_own && tag.is_some() => Fate::Fails(failure.clone()),
            (_, false) => Fate::Fails(Failure::Overloaded),
            (true, true) if tag.is_some() => Fate::Leaves,
            (_, true) => Fate::Stays,
        }
    }));
    call.clients.iter_mut().for_each(|it| it.has_met_overload |= is_crowded);
    let are_together = [Fate::Stays, Fate::Leaves].iter().any(|fate| fates.iter().all(|it| it == fate));
    if are_together { halves(fates.len()) } else { fates }
}
