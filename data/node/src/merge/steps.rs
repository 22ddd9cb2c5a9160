//! What a copy must see before each step of a merge. All of it is on its own node.

use std::sync::Arc;

use countersign_kv::snapshot::List;
use countersign_raft::Environment;
use countersign_rules::step::Stage;
use countersign_types::block::Warrant;
use countersign_types::disk::{DiskError, Store};
use countersign_types::order::{Change, Order, Step, Task};
use countersign_types::{Millis, RulesVersion, Span};

use crate::env::Env;
use crate::limits::*;
use crate::partners::Stand;
use crate::range::ahead::Newest;
use crate::range::state::State;

/// Keeps the copy's [`Stand`] up to date.
#[derive(Default)]
pub struct Poster {
    has_posted: bool,
}

impl Poster {
    /// An unchecked copy may share a fault with another, and the merged range would not know.
    #[inline]
    pub fn post(&mut self, copy: &State, env: &Env) {
        let last = copy.summary.steps.last().filter(|change| change.warrant.order.partner().is_some());
        // Nearly every copy ends here. One whose range has just been given an order is called to follow the map.
        if last.is_some() || self.has_posted || env.chain.map().merges_open() > 0 {
            self.post_stand(copy, last, env);
        }
    }

    #[cold]
    fn post_stand(&mut self, copy: &State, last: Option<&Arc<Change>>, env: &Env) {
        let is_saved = copy.applied() > copy.consistent_at || !copy.raft.awaits_save();
        let is_sound = copy.is_checked() && copy.is_whole();
        let is_awaited =
            |order: &Order| order.partner().is_some_and(|it| env.chain.map().order(it.range).is_some());
        let stand = match (copy.open_order(env), last) {
            (Some((order @ Order { task: Task::Absorb { .. }, .. }, _)), _) => {
                (is_sound && is_saved && copy.raft.is_ready()).then(|| (order.clone(), Stand::Ready))
            }
            (_, Some(change)) if change.step == Step::Freeze && is_sound => Some((
                change.warrant.order.clone(),
                Stand::Frozen {
                    summary: Arc::new(copy.summary.clone()),
                    is_saved,
                    is_accused: copy.is_accused(),
                    clock_seen: copy.clock_seen,
                },
            )),
            (Some((order, _)), _) if copy.latest().is_frozen => Some((order.clone(), Stand::Freezing)),
            (_, Some(change))
                if matches!(change.step, Step::Abandon { .. }) && is_awaited(&change.warrant.order) =>
            {
                Some((change.warrant.order.clone(), Stand::GaveUp))
            }
            _ => None,
        };
        if std::mem::replace(&mut self.has_posted, stand.is_some()) || stand.is_some() {
            env.local.partners.set(copy.range(), stand);
        }
    }
}

/// `is_fit` says that the copy is checked, and has not found itself large or busy.
pub fn agrees(copy: &State, (order, stage): (&Order, Stage), step: Step, is_fit: bool, env: &Env) -> bool {
    let partner = env.local.partners.of(order);
    // The order's keys are the map's, which after an epoch may lack a range between the two, or above them.
    let is_rest_of_span = |upper: &Span| {
        copy.shape().span.end.as_ref() == Some(&upper.start)
            && matches!(&order.task, Task::Absorb { end, .. } if *end == upper.end)
    };
    // Two lists of closed keys could together pass the limit of one. A restore may have begun after the consents to freeze.
    let has_closed_keys =
        matches!(&partner, Some(Stand::Frozen { summary, .. }) if !summary.closed.is_empty());
    match step {
        // Only the two orders can end the freeze, so they must outlast a restart.
        Step::Freeze => {
            let is_kept = |warrant: Arc<Warrant>| env.local.blocks.reach(warrant.header.height);
            is_fit
                && matches!(partner, Some(Stand::Ready))
                && env.chain.warrant(copy.range()).is_some_and(is_kept)
        }
        // A replay must find it frozen too.
        Step::Absorb => {
            is_fit
                && !has_closed_keys
                && matches!(partner, Some(Stand::Frozen { is_saved: true, summary, .. }) if is_rest_of_span(&summary.shape.span))
        }
        Step::Abandon { stalled: false } => stage == Stage::Waiting || has_partner_given_up(order, env),
        _ => false,
    }
}

/// The receipt of a merge closes both orders at once. So if only this one is open, the other was given up.
fn has_partner_given_up(order: &Order, env: &Env) -> bool {
    env.chain.map().partner_of(order).is_none() || matches!(env.local.partners.of(order), Some(Stand::GaveUp))
}

/// A leader's work on its range's part.
#[derive(Default)]
pub struct Attempt {
    /// When it first saw the upper range frozen.
    frozen_since: Option<Millis>,
}

impl Attempt {
    /// `is_late` says that the order has waited for long enough.
    pub fn choose(
        &mut self,
        copy: &State,
        (order, stage): (&Order, Stage),
        (is_late, keeps_snapshots): (bool, bool),
        env: &Env,
    ) -> Option<Step> {
        let give_up = Some(Step::Abandon { stalled: false });
        if stage == Stage::Frozen {
            return give_up.filter(|_| has_partner_given_up(order, env));
        }
        let partner = env.local.partners.of(order);
        let step = match partner {
            Some(Stand::Ready) => Some(Step::Freeze),
            Some(Stand::Frozen { .. }) => Some(Step::Absorb),
            Some(Stand::Freezing | Stand::GaveUp) | None => None,
        };
        if matches!(partner, Some(Stand::Freezing | Stand::Frozen { .. })) {
            self.frozen_since.get_or_insert(env.now());
        }
        let is_over = is_late
            || self.frozen_since.is_some_and(|since| env.now() - since >= env.peers.patience(FROZEN_MS))
            || copy.shape().voters.iter().any(|seat| env.has_failed(seat.node))
            || has_partner_given_up(order, env);
        if is_over { give_up } else { step.filter(|_| keeps_snapshots) }
    }
}

/// Whether a merge now would leave every open snapshot open. If a leader is wrong about that, it ends some.
pub fn keeps_snapshots(copy: &State, store: &mut dyn Store, env: &Env) -> Result<bool, DiskError> {
    let partner = copy.open_order(env).and_then(|(order, _)| order.partner());
    let Some(other) = partner.and_then(|partner| env.chain.map().span(partner.range)) else {
        return Ok(false);
    };
    let own = List::load(&copy.shape().span, &mut Newest(&copy.ahead, store, None))?;
    // Under earlier rules the merged range has the lower one's moment, by which a backup could lose the upper one's ids.
    let is_new = |warrant: Arc<Warrant>| {
        env.chain.ledger().lineage().as_of(warrant.header.charter).rules >= RulesVersion::V4
    };
    let keeps_ids = own.backed_up_at().is_none() || env.chain.warrant(copy.range()).is_some_and(is_new);
    // A merge is an unmarked change.
    Ok(keeps_ids && !copy.awaits_opening(env) && own.is_like(&List::load(&other, store)?))
}
