//! The leader shows each follower the genuine writes in any order, and in a new term takes any of them back. The
//! followers do not know what is committed, since only the leader could tell them.

use std::collections::BTreeSet;

use stateright::Property;

use crate::{Explored, Protocol, Steps, broken};

const WRITES: u8 = 3;

/// Whose receipt a router believes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Second {
    /// As the product has it.
    Either,
    /// One at a time, and it takes nothing back. The other takes its place on the leader's word.
    Named,
    /// The other takes its place only with its log.
    HandedOver,
    /// The same, unless the two do not hear each other.
    HandedOverOrSilent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    logs: [Vec<u8>; 2],
    second: usize,
    /// The logs on which answers were given.
    answered: BTreeSet<Vec<u8>>,
}

impl Protocol for Second {
    type State = State;

    fn steps(&self, state: &State) -> Vec<(&'static str, State)> {
        let mut steps = Steps(state, Vec::new());
        for (at, log) in state.logs.iter().enumerate() {
            for write in (0..WRITES).filter(|write| !log.contains(write)) {
                steps.add("one gets a write", |state| state.logs[at].push(write));
            }
            if *self == Second::Either || at == state.second {
                steps.add("a router answers on its word", |state| _ = state.answered.insert(log.clone()));
            }
            if *self == Second::Either || at != state.second {
                steps.add("one drops its last write", |state| _ = state.logs[at].pop());
            }
            if at != state.second && (*self != Second::HandedOver || log.starts_with(&state.logs[1 - at])) {
                let is_cut_off = *self == Second::HandedOverOrSilent;
                let name = if is_cut_off { "the second falls silent" } else { "the second changes" };
                steps.add(name, |state| state.second = at);
            }
        }
        steps.1
    }

    fn properties() -> Vec<Property<Explored<Self>>> {
        vec![
            Property::always(ONE_HISTORY, |_, state: &State| {
                state
                    .answered
                    .iter()
                    .all(|one| state.answered.last().is_some_and(|last| last.starts_with(one)))
            }),
            Property::always(NONE_LOST, |_, state: &State| {
                state.answered.iter().all(|answered| state.logs.iter().any(|log| log.starts_with(answered)))
            }),
        ]
    }
}

const ONE_HISTORY: &str = "all answers come from one history";
const NONE_LOST: &str = "a follower holds every answered write";

#[test]
fn only_a_second_that_is_handed_over_first_hand_keeps_a_leader_to_one_history() {
    assert_eq!(broken(Second::HandedOver), [""; 0]);
    for second in [Second::Either, Second::Named, Second::HandedOverOrSilent] {
        assert_eq!(broken(second), [ONE_HISTORY, NONE_LOST], "{second:?}");
    }
}
