//! Two honest nodes that cannot hear each other ask approvers for leave to go on alone. One approver of the four lies.
//!
//! Messages may be lost or late, so an approver may read any claim that is newer than its last, and a node may act on any
//! answer that was ever given.

use stateright::Property;

use crate::{Explored, Protocol, broken};

const ONE_ALONE: &str = "at most one of the two backs answers without the other";
const SOMEONE_GOES_ON: &str = "one goes on after both have claimed";
/// A node claims with its odd serial numbers, and withdraws with the even ones.
const LAST_SERIAL: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    ThreeApproversSeeNoRival,
    AnswersCountForOneClaim,
    ClaimsOutlastLeases,
    NoTimerEndsTheWait,
    /// This is no guard, but the limit of the design.
    ApproversHearBoth,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    serial: u8,
    /// For each honest approver, in order: the serial that it holds, and the last claim at which it saw no rival.
    approvers: [(u8, u8); 3],
    is_alone: bool,
    /// A router may still hold its word that it is alone.
    has_lease: bool,
}

#[derive(Debug)]
struct Claims(Option<Guard>);

impl Protocol for Claims {
    type State = [Node; 2];

    fn steps(&self, state: &Self::State) -> Vec<(&'static str, Self::State)> {
        let (has, mut steps) = (|guard| self.0 != Some(guard), Vec::new());
        for (at, node) in state.iter().enumerate() {
            let mut step = |name, change: &dyn Fn(&mut Node)| {
                let mut next = state.clone();
                change(&mut next[at]);
                steps.push((name, next));
            };
            let is_bound = node.is_alone || (node.has_lease && has(Guard::ClaimsOutlastLeases));
            if node.serial < LAST_SERIAL && !is_bound {
                step("claim or withdraw", &|it| it.serial += 1);
            }
            for (approver, &(held, cleared)) in node.approvers.iter().enumerate() {
                let has_rival = state[1 - at].approvers[approver].0 % 2 == 1;
                for read in held..=node.serial {
                    let cleared = if read % 2 == 1 && !has_rival { read } else { cleared };
                    step("an approver answers", &|it| it.approvers[approver] = (read, cleared));
                }
                if !has(Guard::ApproversHearBoth) {
                    step("a claim lapses", &|it| it.approvers[approver].0 = held + held % 2);
                }
            }
            let least = if has(Guard::AnswersCountForOneClaim) { node.serial } else { 1 };
            let clear = 1 + node.approvers.iter().filter(|(_, cleared)| *cleared >= least).count();
            let needed = if has(Guard::ThreeApproversSeeNoRival) { 3 } else { 2 };
            if node.serial % 2 == 1 && (clear >= needed || !has(Guard::NoTimerEndsTheWait)) {
                step("go on alone", &|it| (it.is_alone, it.has_lease) = (true, true));
            }
            step("give way", &|it| it.is_alone = false);
            step("a lease ends", &|it| it.has_lease = it.is_alone);
        }
        steps
    }

    fn properties() -> Vec<Property<Explored<Self>>> {
        vec![
            Property::always(ONE_ALONE, |_, [one, other]: &[Node; 2]| !(one.has_lease && other.has_lease)),
            Property::sometimes(SOMEONE_GOES_ON, |_, [one, other]: &[Node; 2]| {
                one.is_alone && other.serial == 2
            }),
        ]
    }
}

#[test]
fn at_most_one_of_two_nodes_goes_on_alone_while_approvers_hear_both() {
    use Guard::*;
    assert!(broken(Claims(None)).is_empty());
    for guard in [
        ThreeApproversSeeNoRival,
        AnswersCountForOneClaim,
        ClaimsOutlastLeases,
        NoTimerEndsTheWait,
        ApproversHearBoth,
    ] {
        assert_eq!(broken(Claims(Some(guard))), [ONE_ALONE], "{guard:?}");
    }
}
