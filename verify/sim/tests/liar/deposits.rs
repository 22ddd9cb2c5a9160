//! Two honest copies that do not hear each other, and a liar that gives each a history of its own.
//!
//! Approvers may lose either node at any time, so grants lapse at will, and a node may act on any answer that it ever had.

use stateright::Property;

use crate::{Explored, Protocol, broken};

const ONE_HISTORY: &str = "at most one of the two backs a write that the other lacks";
const SOMEONE_WRITES: &str = "one backs a write though the other had a grant";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    WritesWaitForReceipts,
    NoReceiptBeforeCollecting,
    CollectingIsDurable,
    /// These are no guards, but the limits of the design.
    ThreeApproversAnswer,
    ApproversKeepDeposits,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// Each is a set of approvers: those that grant its claim, hold its deposit, and have given a receipt for that.
    granted: u8,
    held: u8,
    receipts: u8,
    /// It knows of the other's deposit.
    owes: bool,
    has_written: bool,
}

#[derive(Debug)]
struct Deposits(Option<Guard>);

impl Protocol for Deposits {
    type State = [Node; 2];

    fn steps(&self, state: &Self::State) -> Vec<(&'static str, Self::State)> {
        let (has, mut steps) = (|guard| self.0 != Some(guard), Vec::new());
        for (at, node) in state.iter().enumerate() {
            let other = &state[1 - at];
            let mut step = |name, change: &dyn Fn(&mut Node, &mut Node)| {
                let (mut node, mut other) = (node.clone(), other.clone());
                change(&mut node, &mut other);
                steps.push((name, if at == 0 { [node, other] } else { [other, node] }));
            };
            for approver in [1, 2, 4, 8] {
                let uncollected = if has(Guard::NoReceiptBeforeCollecting) { other.held } else { 0 };
                if (other.granted | other.held) & approver == 0 {
                    step("grant", &|it, _| it.granted |= approver);
                }
                if (other.granted | uncollected) & approver == 0 {
                    step("deposit", &|it, _| {
                        (it.held, it.receipts) = (it.held | approver, it.receipts | approver)
                    });
                }
                if other.held & approver != 0 {
                    step("collect", &|it, other| (it.owes, other.held) = (true, other.held & !approver));
                }
                step("a grant lapses", &|it, _| it.granted &= !approver);
                // Any one approver may forget.
                if approver == 1 || !has(Guard::ApproversKeepDeposits) {
                    step("an approver forgets", &|it, _| it.held &= !approver);
                }
            }
            if !has(Guard::CollectingIsDurable) {
                step("restart", &|it, _| it.owes = false);
            }
            let answers = if has(Guard::WritesWaitForReceipts) { node.receipts } else { node.granted };
            if answers.count_ones() >= 2 + u32::from(has(Guard::ThreeApproversAnswer)) && !node.owes {
                step("write", &|it, _| it.has_written = true);
            }
        }
        steps
    }

    fn properties() -> Vec<Property<Explored<Self>>> {
        vec![
            Property::always(ONE_HISTORY, |_, [one, other]: &[Node; 2]| {
                !(one.has_written && other.has_written)
            }),
            Property::sometimes(SOMEONE_WRITES, |_, [one, other]: &[Node; 2]| {
                one.has_written && other.granted > 0
            }),
        ]
    }
}

#[test]
fn two_nodes_that_go_on_alone_in_turn_keep_one_history() {
    use Guard::*;
    assert!(broken(Deposits(None)).is_empty());
    for guard in [
        WritesWaitForReceipts,
        NoReceiptBeforeCollecting,
        CollectingIsDurable,
        ThreeApproversAnswer,
        ApproversKeepDeposits,
    ] {
        assert_eq!(broken(Deposits(Some(guard))), [ONE_HISTORY], "{guard:?}");
    }
}
