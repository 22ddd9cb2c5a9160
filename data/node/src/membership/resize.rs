//! The steps of an order that takes a range from three voters to five, or back, by way of minors.

use countersign_raft::Environment;
use countersign_rules::step::Stage;
use countersign_types::order::{Order, Seat, Step};

use super::consent::{cannot_wait, is_overtaken};
use crate::action::Actions;
use crate::env::Env;
use crate::range::state::State;

/// The leader's next step. It hands over rather than remove itself.
pub fn choose(
    copy: &State,
    (order, stage): (&Order, Stage),
    is_stalled: impl FnOnce(Seat) -> bool,
    env: &Env,
    out: &mut Actions,
) -> Option<Step> {
    let (shape, leaving) = (copy.shape(), order.task.leaving());
    let give_up = |stalled| (!shape.minors.contains(&Some(env.me))).then_some(Step::Abandon { stalled });
    match (stage, shape.learner) {
        (Stage::Undoing, learner) => give_up(learner.is_some() && !is_overtaken(copy, order, env)),
        (_, Some(_)) if is_overtaken(copy, order, env) => give_up(false),
        (_, Some(learner)) if is_stalled(learner) => give_up(true),
        (_, Some(Seat { node, .. })) => {
            (copy.raft.follower_keeps_up(node) && env.hears(node)).then_some(Step::Promote)
        }
        _ if leaving.is_empty() && shape.minors.contains(&None) => Some(Step::AddLearner),
        _ if leaving.is_empty() || stage == Stage::Waiting => Some(Step::Reweigh),
        _ => {
            let minors = leaving.iter().filter(|seat| shape.voters.contains(seat) && seat.node != env.me);
            let seat = *minors.max_by_key(|seat| env.has_failed(seat.node))?;
            Some(Step::Remove { seat, failed: cannot_wait(copy, order, seat, env, out) })
        }
    }
}
