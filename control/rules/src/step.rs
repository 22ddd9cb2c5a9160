//! The rules as a range applies them to itself, one membership entry at a time.
//!
//! These checks trust nothing about the order but its existence. So R1 to R3 hold even for an order that
//! every approver signed. They use only the entry and the range's own log, so all copies agree.
//!
//! ```text
//! Waiting --AddLearner--> Learning --Join--> Joint --Remove--> ended
//! ```
//!
//! `Join` names the order's source, or in its place a voter that has died. Under the first rules `Promote` stands for
//! it, and gives four equal votes. A resize only adds and promotes, or only removes.

use countersign_types::order::{Ending, Joint, Order, Shape, Step, Task};
use countersign_types::{ProcessId, keys};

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
}

/// How far a range has come with an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Waiting,
    Learning,
    Joint,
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
        0 if shape.learner.is_none() && shape.joint.is_none() => Some(Stage::Waiting),
        1 if added.is_some() && shape.learner == added => Some(Stage::Learning),
        2..MAX_STEPS if shape.joint.is_some_and(|joint| Some(joint.joining) == added) => Some(Stage::Joint),
        2 if removes && added.is_some_and(|seat| shape.voters.contains(&seat)) => Some(Stage::Promoted),
        _ => None,
    }
}

/// Takes one step of an order.
pub fn advance(shape: &Shape, order: &Order, step: Step) -> Result<Advance, StepRefusal> {
    let stage = stage(shape, order).ok_or(StepRefusal::WrongVersion)?;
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
        Step::AddLearner | Step::Split | Step::Abandon { .. } => shape.is_quorum(consented),
    };
    is_enough.then_some(()).ok_or(StepRefusal::TooFewConsents)
}

#[cfg(test)]
mod tests {
    use countersign_types::order::{Cause, Seat};
    use countersign_types::{Bytes, CopyId, RangeId, codec};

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
    fn the_rack_that_holds_both_ends_of_a_move_is_never_needed_for_a_quorum() {
        let order = order(Some(seat(9)), Some(seat(0)));
        let steps = [Step::AddLearner, Step::Join { leaving: seat(0) }, remove(0, false)];
        for taken in 0..=steps.len() {
            let shape = after(&order, &steps[..taken]).unwrap();
            for rack in [&[0, 9][..], &[1], &[2]] {
                assert!(shape.is_quorum(|node| !rack.contains(&node.0)), "{shape:?} needs {rack:?}");
                assert!(!shape.is_quorum(|node| rack.contains(&node.0)));
            }
            assert_eq!(codec::decode(&codec::encode(&shape)), Ok(shape));
        }
    }

    #[test]
    fn a_joint_membership_is_left_only_by_one_of_its_ends_and_can_always_be_left() {
        let (order, join) = (order(Some(seat(9)), Some(seat(0))), |node| Step::Join { leaving: seat(node) });
        assert_eq!(
            after(&order, &[Step::AddLearner, join(0), remove(1, true)]),
            Err(StepRefusal::NotRemovable)
        );
        let stand_in = after(&order, &[Step::AddLearner, join(0), join(1), remove(1, true)]).unwrap();
        assert_eq!(
            (stage(&stand_in, &order), &stand_in.voters[..]),
            (None, &[seat(0), seat(2), seat(9)][..])
        );

        let mut steps = [join(0); MAX_STEPS as usize];
        steps[0] = Step::AddLearner;
        assert_eq!(after(&order, &steps), Err(StepRefusal::OutOfTurn));
        steps[MAX_STEPS as usize - 1] = remove(9, true);
        assert_eq!(after(&order, &steps).unwrap().voters, three().voters);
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
        let is_enough =
            |shape, step, consented: fn(ProcessId) -> bool| check_consents(shape, step, consented).is_ok();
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
