//! The rules as a range applies them to itself, one membership entry at a time.
//!
//! These checks trust nothing about the order but its existence. So R1 to R3 hold even for an order that
//! every approver signed. They use only the entry and the range's own log, so all copies agree.

use countersign_types::order::{Change, Consent, Ending, Order, Seat, Shape, Step, Task};
use countersign_types::sabotage::planted;
use countersign_types::{Charter, ClusterId, ProcessId, Signature, Signed, keys};

const MIN_VOTERS: usize = 3;
/// Five copies, and one more during a move.
const MAX_VOTERS: usize = 6;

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
}

/// How far a range has come with an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Waiting,
    Learning,
    Promoted,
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
    let added = match order.task {
        Task::Move { add, .. } => add,
        Task::Split { .. } => None,
    };
    let removes = matches!(order.task, Task::Move { remove: Some(_), .. });
    match shape.version.checked_sub(order.version).filter(|_| shape.range == order.range)? {
        0 if shape.learner.is_none() => Some(Stage::Waiting),
        1 if added.is_some() && shape.learner == added => Some(Stage::Learning),
        2 if removes && added.is_some_and(|seat| shape.voters.contains(&seat)) => Some(Stage::Promoted),
        _ => None,
    }
}

/// Takes one step of an order.
pub fn advance(shape: &Shape, order: &Order, step: Step) -> Result<Advance, StepRefusal> {
    let stage = stage(shape, order)
        .or(planted("skip-r4").then_some(Stage::Waiting))
        .ok_or(StepRefusal::WrongVersion)?;
    let version = shape.version.checked_add(1).ok_or(StepRefusal::WrongVersion)?;
    let mut next = Advance { shape: Shape { version, ..shape.clone() }, child: None, ending: None };

    match (&order.task, stage, step) {
        (_, Stage::Waiting | Stage::Learning, Step::Abandon { stalled }) => {
            next.shape.learner = None;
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
        (Task::Move { add, remove, .. }, _, Step::Remove { seat, failed }) => {
            let due = if add.is_some() { Stage::Promoted } else { Stage::Waiting };
            if stage != due && !planted("skip-r2") {
                return Err(StepRefusal::OutOfTurn);
            }
            let named = [add, remove].contains(&&Some(seat));
            if !shape.voters.contains(&seat) || !(named || failed) {
                return Err(StepRefusal::NotRemovable);
            }
            next.shape.voters.retain(|voter| *voter != seat);
            let undone = *add == Some(seat);
            next.ending = Some(if undone { Ending::Abandoned { stalled: false } } else { Ending::Moved });
        }
        _ => return Err(StepRefusal::OutOfTurn),
    }

    if next.shape.voters.len() < MIN_VOTERS && !planted("skip-r1") {
        return Err(StepRefusal::TooFewVoters);
    }
    Ok(next)
}

/// Whether the consent of these nodes allows the step. A copy consents only while healthy and caught up,
/// so counting consents is how R3 is checked without an observation.
pub fn is_enough(shape: &Shape, step: Step, consented: impl Fn(ProcessId) -> bool) -> bool {
    let consents_without = |leaving: Option<Seat>| {
        shape.voters.iter().filter(|&&seat| Some(seat) != leaving && consented(seat.node)).count()
    };
    match step {
        Step::Remove { .. } if planted("skip-r3") => true,
        Step::Remove { seat, failed } => {
            let majority_of_rest = shape.voters.len().saturating_sub(1) / 2 + 1;
            let floor = if failed || planted("skip-r1") { 0 } else { MIN_VOTERS };
            consents_without(Some(seat)) >= majority_of_rest.max(floor)
        }
        Step::Promote => {
            consents_without(None) >= shape.majority()
                && shape.learner.is_some_and(|seat| consented(seat.node))
        }
        _ => consents_without(None) >= shape.majority(),
    }
}

/// Whether `node` made this signature, with its present key or an earlier one.
pub fn is_consent(
    cluster: &ClusterId,
    charter: &Charter,
    node: ProcessId,
    consent: &Consent,
    signature: &Signature,
) -> bool {
    charter.member(node).is_some_and(|member| {
        [member.key].iter().chain(&member.former_keys).any(|key| key.verifies(cluster, consent, signature))
    })
}

/// Checks all of a membership entry but its warrant, which the caller has verified to get `order`. `own` is a
/// consent that the caller signed itself, and so need not verify.
pub fn check(
    cluster: &ClusterId,
    charter: &Charter,
    shape: &Shape,
    order: &Order,
    change: &Change,
    own: Option<&Signed<Consent>>,
) -> Result<Advance, StepRefusal> {
    if change.version != shape.version {
        return Err(StepRefusal::WrongVersion);
    }
    let next = advance(shape, order, change.step)?;
    let consent = Consent::to(order, change.version, change.step);
    let consented = |node| {
        let claimed = change.consents.iter().find(|(signer, _)| *signer == node);
        claimed.is_some_and(|(_, signature)| {
            own.is_some_and(|own| (own.signer, &own.value, &own.signature) == (node, &consent, signature))
                || is_consent(cluster, charter, node, &consent, signature)
        })
    };
    if !is_enough(shape, change.step, consented) && !planted("skip-consent") {
        return Err(StepRefusal::TooFewConsents);
    }
    Ok(next)
}

#[cfg(test)]
mod tests {
    use countersign_types::order::Cause;
    use countersign_types::{Bytes, CopyId, RangeId};

    use super::*;

    fn seat(node: u16) -> Seat {
        Seat { node: ProcessId(node), copy: CopyId(node.into()) }
    }

    fn three() -> Shape {
        Shape { voters: (0..3).map(seat).collect(), ..Shape::default() }
    }

    fn order(add: Option<Seat>, remove: Option<Seat>) -> Order {
        let task = Task::Move { add, remove, cause: Cause::Balance, relies_on: Default::default() };
        Order { range: RangeId(0), version: 0, task }
    }

    fn after(order: &Order, steps: &[Step]) -> Result<Shape, StepRefusal> {
        steps.iter().try_fold(three(), |shape, &step| Ok(advance(&shape, order, step)?.shape))
    }

    fn remove(node: u16, failed: bool) -> Step {
        Step::Remove { seat: seat(node), failed }
    }

    #[test]
    fn a_move_adds_promotes_and_removes_in_that_order_and_once() {
        let order = order(Some(seat(9)), Some(seat(0)));
        let steps = [Step::AddLearner, Step::Promote, remove(0, false), remove(1, true)];
        assert_eq!(after(&order, &steps[..3]).unwrap().voters[..], [seat(1), seat(2), seat(9)]);
        assert_eq!(after(&order, &steps), Err(StepRefusal::WrongVersion));
        assert_eq!(after(&order, &[Step::AddLearner, remove(0, false)]), Err(StepRefusal::OutOfTurn));
        assert_eq!(after(&order, &[Step::Promote]), Err(StepRefusal::OutOfTurn));
        let unnamed = [Step::AddLearner, Step::Promote, remove(1, false)];
        assert_eq!(after(&order, &unnamed), Err(StepRefusal::NotRemovable));
    }

    #[test]
    fn an_abandoned_order_is_spent() {
        let order = order(Some(seat(9)), Some(seat(0)));
        let steps = [Step::Abandon { stalled: false }, Step::AddLearner];
        assert_eq!(after(&order, &steps), Err(StepRefusal::WrongVersion));
    }

    #[test]
    fn no_order_takes_a_range_below_three_voters_or_seats_a_node_twice() {
        assert_eq!(after(&order(None, Some(seat(0))), &[remove(0, true)]), Err(StepRefusal::TooFewVoters));
        let twice = order(Some(seat(1)), Some(seat(0)));
        assert_eq!(after(&twice, &[Step::AddLearner]), Err(StepRefusal::BadDestination));
    }

    #[test]
    fn a_healthy_voter_leaves_only_if_three_others_consent() {
        let four = after(&order(Some(seat(9)), Some(seat(0))), &[Step::AddLearner, Step::Promote]).unwrap();
        let all_but_node_two = |node: ProcessId| node.0 != 2;
        assert!(!is_enough(&four, remove(0, false), all_but_node_two));
        assert!(is_enough(&four, remove(0, false), |_| true));
        assert!(is_enough(&four, remove(0, true), all_but_node_two));
        assert!(!is_enough(&four, remove(0, true), |node| node.0 < 2));
    }

    #[test]
    fn a_split_never_divides_a_tag() {
        let split = |at: &'static str| {
            let task = Task::Split { at: Bytes::from(at), child: RangeId(1) };
            advance(&three(), &Order { range: RangeId(0), version: 0, task }, Step::Split)
        };
        assert_eq!(split("{a}b"), Err(StepRefusal::BadSplit));
        assert_eq!(split(""), Err(StepRefusal::BadSplit));
        assert_eq!(split("{a}").unwrap().child.unwrap().span.start, "{a}");
    }
}
