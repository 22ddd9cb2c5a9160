//! Applying the step that widens a range over its frozen partner.

use countersign_kv::restore;
use countersign_kv::snapshot::{List, list_key};
use countersign_raft::Environment;
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::order::Step;
use countersign_types::{RangeId, RulesVersion};

use crate::action::Actions;
use crate::env::Env;
use crate::partners::Stand;
use crate::range::past;
use crate::range::shed::ShedWrites;
use crate::range::state::State;
use crate::trust::clock;

/// The most entries of [`countersign_types::wire::replica::Summary::absorbed`].
const REMEMBERED_MERGES: usize = 64;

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
    let Some(Stand::Frozen { summary: upper, clock_seen, .. }) = env.local.partners.of(&change.warrant.order)
    else {
        unreachable!("a copy without its partner does not apply the step")
    };
    // A step that 0.3.0 logged must still give what it gave there.
    let rules = env.chain.ledger().lineage().as_of(change.warrant.header.charter).rules;
    let is_new = rules >= RulesVersion::V3;
    let summary = &mut copy.summary;
    summary.sessions.absorb(&upper.sessions);
    summary.sessions.fit(store)?;
    summary.history.forgot_below = summary.history.forgot_below.max(upper.history.forgot_below);
    copy.shed = ShedWrites::unknown(summary, env.now());
    let doubted = (!upper.history.doubted.is_empty()).then(|| (upper.shape.range, upper.history.clone()));
    summary.absorbed.retain(|own| !upper.absorbed.contains(own));
    summary.absorbed.extend(upper.absorbed.iter().cloned().chain(doubted));
    summary.absorbed.drain(..summary.absorbed.len().saturating_sub(REMEMBERED_MERGES));
    summary.disputes.extend_from_slice(&upper.disputes);
    past::pass_on_dispute(&upper, summary, &change.warrant, env, out);
    summary.closed = restore::within(&summary.shape.span, summary.closed.iter().chain(&upper.closed));
    let clocks = [summary.clock.ms(), upper.clock.ms()];
    let counted = clock::seen_joined([(summary.clock, copy.clock_seen), (upper.clock, clock_seen)], env);
    (summary.clock, copy.upgraded_at_ms) = (summary.clock.joined(upper.clock), None);
    summary.surveyed_bytes = summary.surveyed_bytes.saturating_add(upper.surveyed_bytes);
    summary.written_bytes = summary.written_bytes.saturating_add(upper.written_bytes);

    let (bounds, upper_bounds) = (&summary.shape.span, &upper.shape.span);
    let (own, other) = (List::load(bounds, store)?, List::load(upper_bounds, store)?);
    // The two clocks can be days apart.
    let [own_lead, other_lead] =
        clocks.map(|clock_ms| if is_new { clock_ms - summary.clock.ms() } else { 0 });
    let joined = own.clone().set_back(own_lead).joined(&other.set_back(other_lead), rules);
    summary.keeping = joined.keeping();
    // A snapshot may have been renewed since either half began to count.
    copy.clock_seen = counted.filter(|_| summary.keeping.is_none());
    if joined != own {
        let row = joined.effect(bounds);
        store.write(row.space, &row.key, row.value.as_deref());
    }
    store.write(Space::Past, &list_key(upper_bounds), None);
    Ok(Some(upper.shape.range))
}
