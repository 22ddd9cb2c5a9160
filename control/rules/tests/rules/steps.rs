//! The rules as a range applies them, one step at a time.

use countersign_rules::bounds::MAX_STEPS;
use countersign_rules::step::{StepRefusal, advance, check_consents, stage};
use countersign_types::order::{Cause, Order, Partner, Seat, Shape, Step, Task};
use countersign_types::{Bytes, CopyId, ProcessId, RangeId, codec};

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
    assert_eq!(after(&order, &[Step::AddLearner, join(0), remove(1, true)]), Err(StepRefusal::NotRemovable));
    let stand_in = after(&order, &[Step::AddLearner, join(0), join(1), remove(1, true)]).unwrap();
    assert_eq!((stage(&stand_in, &order), &stand_in.voters[..]), (None, &[seat(0), seat(2), seat(9)][..]));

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

#[test]
fn a_frozen_range_takes_no_step_but_to_thaw() {
    let lower = Partner { range: RangeId(1), version: 0 };
    let freeze = Order { range: RangeId(0), version: 0, task: Task::Freeze { lower } };
    let frozen = after(&freeze, &[Step::Freeze]).unwrap();
    assert_eq!(codec::decode(&codec::encode(&frozen)).as_ref(), Ok(&frozen));
    assert_eq!(stage(&frozen, &Order { version: 1, ..order(Some(seat(9)), Some(seat(0))) }), None);
    assert_eq!(advance(&frozen, &freeze, Step::Absorb), Err(StepRefusal::OutOfTurn));
    assert!(!after(&freeze, &[Step::Freeze, Step::Abandon { stalled: false }]).unwrap().is_frozen);
}

/// Every shape that any steps lead to, in either direction. Nodes 3 and 4 are the pair, in the sites of 0 and 1.
#[test]
fn between_three_voters_and_five_no_site_is_needed_and_all_quorums_in_use_meet() {
    let quorums = |shape: &Shape| {
        Vec::from_iter((0..32_u8).filter(|nodes| shape.is_quorum(|node| nodes >> node.0 & 1 == 1)))
    };
    let mut steps = vec![Step::AddLearner, Step::Promote, Step::Reweigh, Step::Abandon { stalled: true }];
    steps.extend((0..5).flat_map(|node| [remove(node, true), Step::Join { leaving: seat(node) }]));
    for (grows, voters, expected) in
        [(true, 3, [(2, 3), (2, 3), (5, 3), (5, 5)]), (false, 5, [(1, 5), (3, 3), (3, 3), (0, 0)])]
    {
        let task = Task::Resize { pair: [seat(3), seat(4)], grows, relies_on: Default::default() };
        let order = Order { range: RangeId(0), version: 0, task };
        let (mut open, mut ends) =
            (vec![Shape { voters: (0..voters).map(seat).collect(), ..three() }], Vec::new());
        while let Some(before) = open.pop() {
            let nexts = Vec::from_iter(steps.iter().filter_map(|&step| advance(&before, &order, step).ok()));
            assert!(!nexts.is_empty(), "{before:?} leads nowhere");
            for next in nexts {
                let shape = next.shape;
                for site in [&[0, 3][..], &[1, 4], &[2]] {
                    assert!(shape.is_quorum(|node| !site.contains(&node.0)), "{shape:?} needs {site:?}");
                }
                let in_use = [quorums(&before), quorums(&shape)].concat();
                assert!(in_use.iter().all(|a| in_use.iter().all(|b| a & b != 0)), "{before:?} and {shape:?}");
                assert!(before.members().count().abs_diff(shape.members().count()) <= 1);
                assert_eq!(codec::decode(&codec::encode(&shape)).as_ref(), Ok(&shape));
                assert_eq!(stage(&shape, &order).is_none(), next.ending.is_some());
                match next.ending {
                    Some(_) if shape.has_equal_votes() && shape.learner.is_none() => {
                        ends.push((shape.version, shape.voters.len()))
                    }
                    _ => open.push(shape),
                }
            }
        }
        ends.sort_unstable();
        ends.resize(ends.len().max(4), (0, 0));
        assert_eq!(ends, expected);
    }
}
