//! A router has two increments to make. The leader passes a follower whatever it likes, and tells the router the same.

use std::collections::{BTreeMap, BTreeSet};

use stateright::Property;

use crate::{Explored, Protocol, Steps, broken};

const HIGHEST_NUMBER: u8 = 5;
const FORGED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    WritesAreSealed,
    TheSealCoversTheFloor,
    AnswersNeedConfirmations,
    FollowersRunNothingForgotten,
    TheFormerNumberIsForgotten,
    TheFloorWaitsForBothNumbers,
    ForgettingOnOrderLeavesAMark,
    TheMarkCountsFromTheFirstNumber,
}

#[derive(Debug, Default)]
struct Writes {
    without: Option<Guard>,
    /// Hundreds of other routers write to the range, so that it may drop this one's session.
    is_crowded: bool,
    never_renumbers: bool,
    /// A new number takes the follower's word that the last has not run, and never will.
    needs_disclaimers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Sealed {
    write: usize,
    number: u8,
    /// The first and the last of its earlier numbers.
    former: Option<(u8, u8)>,
    floor: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// For each write, the numbers that it has had, and whether the router is done with it.
    numbers: [Vec<u8>; 2],
    is_settled: [bool; 2],
    answers: [Option<u8>; 2],
    sent: BTreeSet<Sealed>,

    /// The follower's.
    runs: [u8; 3],
    first_replies: [Option<u8>; 3],
    floor: u8,
    forgot_below: u8,
    replies: BTreeMap<u8, u8>,
    confirmations: BTreeSet<(u8, u8)>,
}

impl State {
    fn next_number(&self) -> u8 {
        1 + self.numbers.iter().flatten().max().unwrap_or(&0)
    }

    fn raise_floor(&mut self, floor: u8) {
        self.floor = self.floor.max(floor);
        self.replies.retain(|number, _| *number >= floor);
    }
}

impl Writes {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn send(&self, state: &mut State, write: usize) {
        let open = (0..2).filter(|&it| !state.is_settled[it]).flat_map(|it| state.numbers[it].last());
        let lowest = *open.min().expect("this one is open");
        let held = state.numbers.iter().filter(|numbers| numbers.last().is_some_and(|&last| last >= lowest));
        let floor = match self.has(Guard::TheFloorWaitsForBothNumbers) {
            true => held.map(|numbers| numbers[0]).fold(lowest, u8::min),
            false => lowest,
        };
        let (&number, earlier) = state.numbers[write].split_last().expect("it has one");
        let former = earlier.last().map(|&last| (earlier[0], last));
        state.sent.insert(Sealed { write, number, former, floor });
    }

    fn work_out(&self, state: &mut State, Sealed { write, number, former, floor }: Sealed) {
        let is_forgotten = |number| number < state.floor;
        let is_clear = |(first, last)| {
            let marked = if self.has(Guard::TheMarkCountsFromTheFirstNumber) { first } else { last };
            is_forgotten(last)
                && (marked >= state.forgot_below || !self.has(Guard::ForgettingOnOrderLeavesAMark))
        };
        if (is_forgotten(number) && self.has(Guard::FollowersRunNothingForgotten))
            || (!former.is_none_or(is_clear) && self.has(Guard::TheFormerNumberIsForgotten))
            || state.runs.contains(&2)
        {
            return;
        }
        if !state.replies.contains_key(&number) {
            state.runs[write] += 1;
            let sum = state.runs.iter().sum();
            state.first_replies[write].get_or_insert(sum);
            state.replies.insert(number, sum);
        }
        state.confirmations.insert((number, state.replies[&number]));
        state.raise_floor(floor);
    }
}

impl Protocol for Writes {
    type State = State;

    fn steps(&self, state: &State) -> Vec<(&'static str, State)> {
        let (mut steps, next) = (Steps(state, Vec::new()), state.next_number());
        for write in (0..2).filter(|&write| !state.is_settled[write]) {
            let is_disclaimed =
                |&number: &u8| number < state.floor && state.confirmations.iter().all(|it| it.0 != number);
            let may_pass = |last| !self.never_renumbers && (!self.needs_disclaimers || is_disclaimed(last));
            if next <= HIGHEST_NUMBER && state.numbers[write].last().is_none_or(may_pass) {
                steps.add("the router gives a write a new number", |state| {
                    state.numbers[write].push(next);
                    self.send(state, write);
                });
            }
            let Some(&number) = state.numbers[write].last() else { continue };
            steps.add("it sends one again", |state| self.send(state, write));
            steps.add("it gives one up", |state| state.is_settled[write] = true);
            for reply in 1..=2 {
                if state.confirmations.contains(&(number, reply))
                    || !self.has(Guard::AnswersNeedConfirmations)
                {
                    steps.add("it answers", |it| {
                        (it.is_settled[write], it.answers[write]) = (true, Some(reply))
                    });
                }
            }
        }
        for &sealed in &state.sent {
            steps.add("the follower gets a write", |state| self.work_out(state, sealed));
            if !self.has(Guard::TheSealCoversTheFloor) {
                let raised = Sealed { floor: sealed.number + 1, ..sealed };
                steps.add("it gets one with a higher floor", |state| self.work_out(state, raised));
            }
        }
        if !self.has(Guard::WritesAreSealed) {
            let forged = Sealed { write: FORGED, number: next, former: None, floor: 0 };
            steps.add("it gets a forged one", |state| self.work_out(state, forged));
        }
        for floor in state.floor + 1..=HIGHEST_NUMBER {
            steps.add("the leader has it forget", |state| {
                state.raise_floor(floor);
                state.forgot_below = floor;
            });
            if self.is_crowded || state.replies.is_empty() {
                steps.add("it drops a session", |state| state.raise_floor(floor));
            }
        }
        steps.1
    }

    fn properties() -> Vec<Property<Explored<Self>>> {
        vec![
            Property::always(NONE_FORGED, |_, state: &State| state.runs[FORGED] == 0),
            Property::always(NONE_TWICE, |_, state: &State| state.runs.iter().all(|&runs| runs < 2)),
            Property::always(TRUE_ANSWERS, |_, state: &State| {
                (0..2)
                    .all(|it| state.answers[it].is_none_or(|answer| Some(answer) == state.first_replies[it]))
            }),
            Property::sometimes(
                "both are answered, one under a new number",
                |model: &Explored<Self>, state: &State| {
                    state.answers.iter().all(Option::is_some)
                        && (model.0.never_renumbers || state.numbers[0].len() > 1)
                },
            ),
        ]
    }
}

const NONE_FORGED: &str = "no forged write runs";
const NONE_TWICE: &str = "no write runs twice";
const TRUE_ANSWERS: &str = "every answer is the follower's";

#[test]
fn no_write_is_forged_or_run_twice_and_no_answer_is_false() {
    assert_eq!(broken(Writes::default()), [""; 0]);
}

#[test]
fn each_guard_of_writes_is_needed() {
    use Guard::*;
    for (guard, property) in [
        (WritesAreSealed, NONE_FORGED),
        (TheSealCoversTheFloor, NONE_TWICE),
        (AnswersNeedConfirmations, TRUE_ANSWERS),
        (FollowersRunNothingForgotten, NONE_TWICE),
        (TheFormerNumberIsForgotten, NONE_TWICE),
        (TheFloorWaitsForBothNumbers, NONE_TWICE),
        (ForgettingOnOrderLeavesAMark, NONE_TWICE),
        (TheMarkCountsFromTheFirstNumber, NONE_TWICE),
    ] {
        assert!(
            broken(Writes { without: Some(guard), ..Writes::default() }).contains(&property),
            "{guard:?}"
        );
    }
}

#[test]
fn a_dropped_session_lets_a_write_run_twice_only_under_a_new_number_that_no_follower_allowed() {
    assert!(broken(Writes { is_crowded: true, ..Writes::default() }).contains(&NONE_TWICE));
    assert_eq!(broken(Writes { is_crowded: true, never_renumbers: true, ..Writes::default() }), [""; 0]);
    assert_eq!(broken(Writes { is_crowded: true, needs_disclaimers: true, ..Writes::default() }), [""; 0]);
}
