//! Applying the step that widens a range over its frozen partner.

use countersign_types::RangeId;
use countersign_types::disk::{DiskError, Store};
use countersign_types::order::Step;

use crate::action::Actions;
use crate::env::Env;
use crate::partners::Stand;
use crate::range::inherit;
use crate::range::state::State;

/// Whether the next entry to apply absorbs a range of which this node has no frozen copy.
pub fn lacks_partner(copy: &State, env: &Env) -> bool {
    let change = copy.raft.members().change_at(copy.applied() + 1).map(|verified| verified.0.change());
    change.is_some_and(|change| {
        change.step == Step::Absorb
            && !matches!(env.local.partners.of(&change.warrant.order), Some(Stand::Frozen { .. }))
    })
}

/// If the step that has just been applied absorbs a range, takes over the rest of its state, and names it.
pub fn finish(
    copy: &mut State,
    store: &mut dyn Store,
    env: &Env,
    out: &mut Actions,
) -> Result<Option<RangeId>, DiskError> {
    let last = copy.summary.steps.last().filter(|change| change.step == Step::Absorb);
    let Some(change) = last.cloned() else { return Ok(None) };
    let Some(Stand::Frozen { summary: upper, clock_seen, is_accused, .. }) =
        env.local.partners.of(&change.warrant.order)
    else {
        unreachable!("a copy without its partner does not apply the step")
    };
    inherit::merge(copy, (&upper, clock_seen, is_accused), &change.warrant, store, env, out)?;
    Ok(Some(upper.shape.range))
}
