//! The rules as a range applies them to itself, one membership entry at a time.
//!
//! These checks trust nothing about the order but its existence. So R1 to R3 hold even for an order that
//! every approver signed. They use only the entry and the range's own log, so all copies agree.
//!
//! ```text
//! a move:             Waiting --AddLearner--> Learning --Join--> Joint --Remove--> ended
//! a merge, above:     Waiting --Freeze--> Frozen, for good unless the range below abandons its part
//! a merge, below:     Waiting --Absorb--> ended
//! three to five:      Waiting --AddLearner--> Learning --Promote--> Joint, the same again, and --Reweigh--> ended
//! five to three:      Waiting --Reweigh--> Joint --Remove--> Joint --Remove--> ended
//! ```
//!
//! `Join` names the order's source, or in its place a voter that has died. Under the first rules `Promote` stands for
//! it, and gives four equal votes. A move that resizes by one copy only adds and promotes, or only removes.

use countersign_types::order::{Ending, Joint, Order, Seat, Shape, Step, Task};
use countersign_types::{ProcessId, Version, keys};

use crate::bounds::{MAX_STEPS, MAX_VOTERS, MIN_VOTERS};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StepRefusal {
    #[error("R1: the range would have fewer than three voters")]
    TooFewVoters,
    #[error("R2: the step is not the next one of its order")]
    OutOfTurn,
    #[error("R2: the new copy is already a member, or one too many")]
    BadDestination,
    #[error("R3: the copy is healthy, and the order does not name it")]
    NotRemovable,
    #[error("R3: too few of the voters that count have consented")]
    TooFewConsents,
    #[error("R4: the order is for another range or membership version")]
    WrongVersion,
    #[error("the split point is outside the range, or inside a tag")]
    BadSplit,
    #[error("the range to absorb does not lie above this one")]
    BadMerge,
}

/// How far a range has come with an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Waiting,
    Learning,
    Joint,
    Promoted,
    Frozen,
    /// The way to five voters has been given up, and one more step ends the order.
    Undoing,
}

/// The result of a step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advance {
    pub shape: Shape,
    pub child: Option<Shape>,
    pub ending: Option<Ending>,
}

/// `None` if the order does not apply to this shape: it is for another version, or it has ended.
pub fn stage(shape: &Shape, order: &Order) -> Option<Stage> {
    let added = order.task.arriving().first().copied();
    let removes = matches!(order.task, Task::Move { remove: Some(_), .. });
    match shape.version.checked_sub(order.version).filter(|_| shape.range == order.range)? {
        1 if shape.is_frozen && matches!(order.task, Task::Freeze { .. }) => Some(Stage::Frozen),
        _ if shape.is_frozen => None,
        0 if shape.learner.is_none() && shape.has_equal_votes() => Some(Stage::Waiting),
        steps if let Task::Resize { pair, grows, .. } = order.task => {
            stage_of_resize(shape, pair, grows, steps)
        }
        1 if added.is_some() && shape.learner == added => Some(Stage::Learning),
        2..MAX_STEPS if shape.joint.is_some_and(|joint| Some(joint.joining) == added) => Some(Stage::Joint),
        2 if removes && added.is_some_and(|seat| shape.voters.contains(&seat)) => Some(Stage::Promoted),
        _ => None,
    }
}

fn stage_of_resize(shape: &Shape, pair: [Seat; 2], grows: bool, steps: Version) -> Option<Stage> {
    let is_minor = |at: usize| shape.minors[at] == Some(pair[at].node) && shape.voters.contains(&pair[at]);
    let learner = pair.iter().position(|&seat| shape.learner == Some(seat));
    match (grows, steps, [0, 1].map(is_minor), learner) {
        (true, 1, _, Some(0)) | (true, 3, [true, false], Some(1)) => Some(Stage::Learning),
        (true, 2, [true, false], None) | (true, 4, [true, true], None) => Some(Stage::Joint),
        (true, 1, _, None) | (true, 4, _, Some(1)) => Some(Stage::Undoing),
        (false, 1, [true, true], _) | (false, 2, [true, false] | [false, true], _) => Some(Stage::Joint),
        _ => None,
    }
}

/// Takes one step between three voters and five, and returns how that ends the order, if it does.
fn resize(
    shape: &mut Shape,
    (pair, grows): ([Seat; 2], bool),
    stage: Stage,
    step: Step,
) -> Result<Option<Ending>, StepRefusal> {
    let minors = shape.minors.iter().flatten().count();
    let remove = |shape: &mut Shape, seat: Seat| {
        shape.voters.retain(|voter| *voter != seat);
        shape.minors = shape.minors.map(|minor| minor.filter(|&node| node != seat.node));
    };
    match (grows, stage, step, minors) {
        (true, Stage::Waiting | Stage::Joint, Step::AddLearner, 0 | 1) => {
            let is_new = pair[minors..].iter().all(|seat| !shape.has_voter(seat.node));
            if !is_new || pair[0].node == pair[1].node || shape.voters.len() != MIN_VOTERS + minors {
                return Err(StepRefusal::BadDestination);
            }
            shape.learner = Some(pair[minors]);
        }
        (true, Stage::Learning, Step::Promote, _) => {
            shape.minors[minors] = Some(pair[minors].node);
            shape.voters.extend(shape.learner.take());
            shape.voters.sort();
        }
        (true, Stage::Joint, Step::Reweigh, 2) => {
            shape.minors = [None; 2];
            return Ok(Some(Ending::Moved));
        }
        // The order has given out the copy ids of two versions, so it must use up both.
        (true, Stage::Waiting, Step::Abandon { .. }, _) => {}
        (true, Stage::Learning, Step::Abandon { .. }, 1) => remove(shape, pair[0]),
        (_, Stage::Waiting | Stage::Learning | Stage::Undoing, Step::Abandon { stalled }, _) => {
            return Ok(Some(Ending::Abandoned { stalled: shape.learner.take().is_some() && stalled }));
        }
        (false, Stage::Waiting, Step::Reweigh, _) => {
            if shape.voters.len() != MIN_VOTERS + 2 {
                return Err(StepRefusal::TooFewVoters);
            }
            if pair[0] == pair[1] || !pair.iter().all(|seat| shape.voters.contains(seat)) {
                return Err(StepRefusal::NotRemovable);
            }
            shape.minors = pair.map(|seat| Some(seat.node));
        }
        (false, Stage::Joint, Step::Remove { seat, .. }, _) => {
            if !pair.contains(&seat) || !shape.voters.contains(&seat) {
                return Err(StepRefusal::NotRemovable);
            }
            remove(shape, seat);
            return Ok((minors == 1).then_some(Ending::Moved));
        }
        _ => return Err(StepRefusal::OutOfTurn),
    }
    Ok(None)
}

/// Takes one step of an order.
pub fn advance(shape: &Shape, order: &Order, step: Step) -> Result<Advance, StepRefusal> {
    let stage = stage(shape, order).ok_or(StepRefusal::WrongVersion)?;
    let version = shape.version.checked_add(1).ok_or(StepRefusal::WrongVersion)?;
    let mut next = Advance { shape: Shape { version, ..shape.clone() }, child: None, ending: None };

    match (&order.task, stage, step) {
        (&Task::Resize { pair, grows, .. }, ..) => {
            next.ending = resize(&mut next.shape, (pair, grows), stage, step)?;
        }
        (_, Stage::Waiting | Stage::Learning | Stage::Frozen, Step::Abandon { stalled }) => {
            (next.shape.learner, next.shape.is_frozen) = (None, false);
            next.ending = Some(Ending::Abandoned { stalled });
        }
        (Task::Split { at, child }, Stage::Waiting, Step::Split) => {
            if *at <= shape.span.start || !shape.span.ends_after(at) || keys::group(at) != at {
                return Err(StepRefusal::BadSplit);
            }
            let mut upper = Shape { range: *child, ..next.shape.clone() };
            upper.span.start = at.clone();
            next.shape.span.end = Some(at.clone());
            next.child = Some(upper);
            next.ending = Some(Ending::Split { at: at.clone(), child: *child });
        }
        (Task::Freeze { .. }, Stage::Waiting, Step::Freeze) => next.shape.is_frozen = true,
        (Task::Absorb { upper, end }, Stage::Waiting, Step::Absorb) => {
            next.shape.span.end.clone_from(end);
            if !shape.span.end.as_ref().is_some_and(|boundary| next.shape.span.ends_after(boundary)) {
                return Err(StepRefusal::BadMerge);
            }
            next.ending = Some(Ending::Merged { upper: upper.range });
        }
        (Task::Move { add: Some(seat), .. }, Stage::Waiting, Step::AddLearner) => {
            if shape.has_voter(seat.node) || shape.voters.len() >= MAX_VOTERS {
                return Err(StepRefusal::BadDestination);
            }
            next.shape.learner = Some(*seat);
        }
        (Task::Move { remove, .. }, Stage::Learning, Step::Promote) => {
            next.shape.voters.extend(next.shape.learner.take());
            next.shape.voters.sort();
            next.ending = remove.is_none().then_some(Ending::Moved);
        }
        (
            Task::Move { add: Some(joining), remove: Some(_), .. },
            Stage::Learning | Stage::Joint,
            Step::Join { leaving },
        ) => {
            // The last step of all is kept for the removal.
            if version - order.version == MAX_STEPS {
                return Err(StepRefusal::OutOfTurn);
            }
            if leaving == *joining || !shape.voters.contains(&leaving) {
                return Err(StepRefusal::NotRemovable);
            }
            next.shape.voters.extend(next.shape.learner.take());
            next.shape.voters.sort();
            next.shape.joint = Some(Joint { leaving, joining: *joining });
        }
        (Task::Move { add, remove, .. }, _, Step::Remove { seat, failed }) => {
            let is_due = if add.is_some() { stage >= Stage::Joint } else { stage == Stage::Waiting };
            if !is_due {
                return Err(StepRefusal::OutOfTurn);
            }
            // Without any other voter, a quorum could miss the two that are a quorum in the joint membership.
            let is_removable = match next.shape.joint.take() {
                Some(Joint { leaving, joining }) => [leaving, joining].contains(&seat),
                None => failed || [add, remove].contains(&&Some(seat)),
            };
            if !shape.voters.contains(&seat) || !is_removable {
                return Err(StepRefusal::NotRemovable);
            }
            next.shape.voters.retain(|voter| *voter != seat);
            let undone = *add == Some(seat);
            next.ending = Some(if undone { Ending::Abandoned { stalled: false } } else { Ending::Moved });
        }
        _ => return Err(StepRefusal::OutOfTurn),
    }

    if next.shape.voters.len() < MIN_VOTERS {
        return Err(StepRefusal::TooFewVoters);
    }
    Ok(next)
}

/// Checks that the consent of these nodes allows the step. A copy consents only while healthy and caught up,
/// so counting consents is how R3 is checked without an observation.
pub fn check_consents(
    shape: &Shape,
    step: Step,
    consented: impl Fn(ProcessId) -> bool,
) -> Result<(), StepRefusal> {
    let is_enough = match step {
        Step::Remove { seat: leaving, failed } => {
            let majority_of_rest = shape.voters.len().saturating_sub(1) / 2 + 1;
            let floor = if failed { 0 } else { MIN_VOTERS };
            let rest = shape.voters.iter().filter(|&&seat| seat != leaving && consented(seat.node));
            rest.count() >= majority_of_rest.max(floor)
        }
        Step::Promote | Step::Join { .. } => {
            shape.is_quorum(&consented) && shape.learner.is_none_or(|seat| consented(seat.node))
        }
        // Each voter's copy of the merged range is made from its own two, so all must have them.
        Step::Freeze | Step::Absorb => shape.voters.iter().all(|seat| consented(seat.node)),
        // The three that stay must be able to do without the others, and only the order says which those are.
        Step::Reweigh if shape.has_equal_votes() => shape.voters.iter().all(|seat| consented(seat.node)),
        Step::Reweigh | Step::AddLearner | Step::Split | Step::Abandon { .. } => shape.is_quorum(consented),
    };
    is_enough.then_some(()).ok_or(StepRefusal::TooFewConsents)
}
