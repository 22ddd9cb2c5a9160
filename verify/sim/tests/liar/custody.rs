//! The leader tells each follower, whenever it likes, that it needs a snapshot or that its data has been compared. The
//! followers' messages to each other may be late.

use std::collections::BTreeSet;

use stateright::Property;

use crate::{Explored, Protocol, Steps, broken};

const QUESTIONS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    SnapshotsNeedARelease,
    AnAskerReleasesNoOne,
    AReleaseAnswersOneQuestion,
    KinReleaseNoOne,
    VettingNeedsTheOthersDigest,
    KinGiveNoReceipts,
}

#[derive(Debug)]
struct Custody(Option<Guard>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Follower {
    is_false: bool,
    /// It has the leader's data, and has not been compared since.
    is_kin: bool,
    questions: u8,
    is_asking: bool,
    is_released: bool,
    /// On their way to it: the questions to which the other has said yes.
    releases: BTreeSet<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    followers: [Follower; 2],
    has_false_receipt: bool,
    vetted: u8,
}

impl Protocol for Custody {
    type State = State;

    fn steps(&self, state: &State) -> Vec<(&'static str, State)> {
        let (mut steps, has) = (Steps(state, Vec::new()), |guard| self.0 != Some(guard));
        for at in 0..2 {
            let (own, other) = (&state.followers[at], &state.followers[1 - at]);
            let mut add = |name, change: &dyn Fn(&mut Follower)| {
                steps.add(name, |state| change(&mut state.followers[at]));
            };
            if !own.is_asking && own.questions < QUESTIONS {
                add("one asks", &|it| (it.is_asking, it.questions) = (true, it.questions + 1));
            }
            add("one gives up asking", &|it| (it.is_asking, it.is_released) = (false, false));
            let holds_back = (other.is_asking && has(Guard::AnAskerReleasesNoOne))
                || (other.is_kin && has(Guard::KinReleaseNoOne));
            if own.questions > 0 && !holds_back {
                add("the other releases it", &|it| _ = it.releases.insert(it.questions));
            }
            let answers =
                |question: &u8| *question == own.questions || !has(Guard::AReleaseAnswersOneQuestion);
            if own.is_asking && (own.releases.iter().any(answers) || !has(Guard::SnapshotsNeedARelease)) {
                add("one hears a release", &|it| it.is_released = true);
            }
            for is_false in [false, true].into_iter().filter(|_| own.is_released) {
                add("one takes a snapshot", &|it| {
                    (it.is_false, it.is_kin, it.is_asking, it.is_released) = (is_false, true, false, false)
                });
            }
            if own.is_kin && (own.is_false == other.is_false || !has(Guard::VettingNeedsTheOthersDigest)) {
                steps.add("one is vetted", |state| {
                    state.followers[at].is_kin = false;
                    state.vetted |= 1 << at;
                });
            }
            if !own.is_kin || !has(Guard::KinGiveNoReceipts) {
                steps.add("one gives a receipt", |state| state.has_false_receipt |= own.is_false);
            }
        }
        steps.1
    }

    fn properties() -> Vec<Property<Explored<Self>>> {
        vec![
            Property::always(ONE_SOUND, |_, state: &State| state.followers.iter().any(|it| !it.is_false)),
            Property::always(TRUE_RECEIPTS, |_, state: &State| !state.has_false_receipt),
            Property::sometimes("each takes a snapshot and is vetted", |_, state: &State| state.vetted == 3),
        ]
    }
}

const ONE_SOUND: &str = "one follower keeps the true data";
const TRUE_RECEIPTS: &str = "no receipt rests on false data";

#[test]
fn one_follower_keeps_the_true_data_and_false_data_gets_no_receipt() {
    assert_eq!(broken(Custody(None)), [""; 0]);
}

#[test]
fn each_guard_of_the_data_is_needed() {
    use Guard::*;
    for (guard, property) in [
        (SnapshotsNeedARelease, ONE_SOUND),
        (AnAskerReleasesNoOne, ONE_SOUND),
        (AReleaseAnswersOneQuestion, ONE_SOUND),
        (KinReleaseNoOne, ONE_SOUND),
        (VettingNeedsTheOthersDigest, ONE_SOUND),
        (KinGiveNoReceipts, TRUE_RECEIPTS),
    ] {
        assert!(broken(Custody(Some(guard))).contains(&property), "{guard:?}");
    }
}
