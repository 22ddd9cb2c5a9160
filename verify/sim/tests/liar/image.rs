//! Three voters take images from each other by the node's own rules of agreement. Copy 0 is the one that lies or is
//! altered. The first entry is a split.

use countersign_node::agreement::{self, Asker, Word};
use countersign_types::Hash;
use countersign_types::wire::image::{Manifest, Offer};
use stateright::Property;

use crate::{Explored, Protocol, Steps, broken};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guard {
    TwoManifests,
    UncheckedCopiesProveNothing,
    ASilentVoterIsAwaited,
    DataIsKeptBesideAnEmptyVoter,
    OnlyALostDiskPassesALaggard,
    AVerdictIsAHint,
    OwnLogIsAppliedFirst,
    // Without these, a range waits for ever.
    EmptyVotersPassEachOther,
    ALostDiskPassesALaggard,
    UnanimityClearsTheBit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Faults {
    /// Any number of crashes, and absences of any length, of one voter at a time.
    Crashes,
    /// Those, one altered copy, and two lost disks.
    Disks,
    /// A liar, and nothing else. It may have kept one follower's copy empty, as a split's child or a learner.
    Liar { starves: bool },
}

#[derive(Debug)]
struct Images(Faults, Option<Guard>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    lacks_data: bool,
    is_installing: bool,
    is_wrong: bool,
    is_unchecked: bool,
    logged: u8,
    applied: u8,
    /// It has applied the split itself, and so has the upper half.
    has_child: bool,
    /// It has found, or has been told, that only an image can help it.
    is_stuck: bool,
    has_lost_its_disk: bool,
    is_absent: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    voters: [Voter; 3],
    committed: u8,
    /// No copy keeps the entries through this one.
    trimmed: u8,
    has_been_altered: bool,
    lost_disks: u8,
    has_starved: bool,
    /// An image was taken from one source, although a voter with data was neither absent nor stuck.
    needlessly: bool,
    /// Every voter has had the fault, so nothing is left to compare with.
    has_no_other: bool,
}

fn manifest(is_wrong: bool, is_checked: bool) -> Offer {
    Offer::Manifest(Manifest { at: 0, hash: Hash([is_wrong.into(); 32]), bytes: 0, is_checked })
}

impl Images {
    fn has(&self, guard: Guard) -> bool {
        self.1 != Some(guard)
    }

    fn lies(&self) -> bool {
        matches!(self.0, Faults::Liar { .. })
    }

    /// All that a voter may have said by the time that the asker decides.
    fn words(&self, state: &State, at: usize) -> Vec<Word> {
        let voter = state.voters[at];
        let mut offers = match voter {
            _ if at == 0 && self.lies() => {
                vec![manifest(false, true), manifest(true, true), Offer::NoData, Offer::Behind]
            }
            Voter { is_absent: true, .. } | Voter { is_installing: true, .. } => vec![],
            Voter { lacks_data: true, .. } => vec![Offer::NoData],
            Voter { applied, is_wrong, is_unchecked, .. } if applied == state.committed => {
                vec![manifest(is_wrong, !is_unchecked || !self.has(Guard::UncheckedCopiesProveNothing))]
            }
            _ => vec![],
        };
        // A liar can choose an index that it has sent to no one.
        let is_behind =
            voter.is_stuck && !voter.lacks_data && (self.lies() || voter.logged < state.committed);
        offers.extend((is_behind && !voter.is_absent).then_some(Offer::Behind));
        offers.push(Offer::Waiting);
        let word = |offer| {
            let is_passed = match offer {
                Offer::Waiting => !self.has(Guard::ASilentVoterIsAwaited),
                Offer::NoData => !self.has(Guard::DataIsKeptBesideAnEmptyVoter),
                Offer::Behind => !self.has(Guard::OnlyALostDiskPassesALaggard),
                _ => false,
            };
            Word { offer, is_awaited: !voter.is_absent && !is_passed }
        };
        offers.into_iter().map(word).collect()
    }

    fn rounds(&self, state: &State, asker: usize) -> Vec<[Word; 2]> {
        let [one, other] = [1, 2].map(|offset| self.words(state, (asker + offset) % 3));
        one.iter().flat_map(|&one| other.iter().map(move |&other| [one, other])).collect()
    }

    fn take_image(&self, state: &State, at: usize, words: [Word; 2], steps: &mut Steps<State>) {
        let own = state.voters[at];
        let asker = Asker {
            has_data: !own.lacks_data || !self.has(Guard::EmptyVotersPassEachOther),
            may_have_lost_entries: own.has_lost_its_disk && self.has(Guard::ALostDiskPassesALaggard),
            has_lost_a_voter: state.voters.iter().any(|it| it.is_absent),
            // These operators sign whatever they are asked to.
            is_permitted: true,
        };
        let chosen = match words[0].offer {
            Offer::Manifest(first) if !self.has(Guard::TwoManifests) => Some(first),
            _ => agreement::choose(asker, &words),
        };
        let is_due = own.lacks_data || own.applied == own.logged || !self.has(Guard::OwnLogIsAppliedFirst);
        let Some(image) = chosen.filter(|_| is_due && (own.lacks_data || own.logged < state.committed))
        else {
            return;
        };
        let is_passed_over = |(offset, word): (usize, &Word)| {
            let other = state.voters[(at + 1 + offset) % 3];
            word.offer == Offer::Waiting && !other.is_absent && !other.lacks_data && !other.is_stuck
        };
        steps.add("one begins an image", |state| {
            state.needlessly |= !image.is_checked && words.iter().enumerate().any(is_passed_over);
            state.voters[at] = Voter {
                lacks_data: true,
                is_installing: true,
                is_wrong: image.hash != Hash::default(),
                is_unchecked: !image.is_checked,
                logged: state.committed,
                applied: state.committed,
                ..own
            }
        });
    }

    /// The copy compares its own manifest with the others'.
    fn check(&self, state: &State, at: usize, [one, other]: [Word; 2], steps: &mut Steps<State>) {
        let own = state.voters[at];
        let words = [Word { offer: manifest(own.is_wrong, !own.is_unchecked), is_awaited: true }, one, other];
        let unanimous = if self.has(Guard::UnanimityClearsTheBit) {
            words.map(|it| it.offer)
        } else {
            [Offer::Waiting; 3]
        };
        match agreement::is_sound(
            Manifest {
                at: 0,
                hash: Hash([own.is_wrong.into(); 32]),
                bytes: 0,
                is_checked: !own.is_unchecked,
            },
            &words,
            unanimous.into_iter(),
        ) {
            Some(true) => steps.add("one is found sound", |state| {
                state.voters[at].is_unchecked = false;
                state.has_no_other |= state.voters.iter().all(|it| it.is_wrong);
            }),
            Some(false) => steps.add("one gives up its data", |state| {
                (state.voters[at].lacks_data, state.voters[at].has_lost_its_disk) = (true, true)
            }),
            None => {}
        }
    }

    /// What sound programs do by themselves.
    fn repairs<'a>(&self, state: &'a State) -> Steps<'a, State> {
        let mut steps = Steps(state, Vec::new());
        for (at, own) in state.voters.into_iter().enumerate() {
            if own.is_absent || (at == 0 && self.lies()) {
                continue;
            }
            let mut add = |name, is_due: bool, change: fn(&mut Voter)| {
                if is_due {
                    steps.add(name, |state| change(&mut state.voters[at]))
                }
            };
            add("one ends its image", own.is_installing, |it| {
                (it.lacks_data, it.is_installing, it.is_stuck, it.has_lost_its_disk) = Default::default()
            });
            add("one applies", !own.lacks_data && own.applied < own.logged, |it| {
                (it.has_child, it.applied) = (it.has_child || it.applied == 0, it.applied + 1)
            });
            let can_catch_up = !own.lacks_data && (state.trimmed..state.committed).contains(&own.logged);
            add("one catches up", can_catch_up, |it| (it.logged, it.is_stuck) = (it.logged + 1, false));
            add("one is stuck", own.lacks_data || own.logged < state.trimmed, |it| it.is_stuck = true);
            for words in self.rounds(state, at) {
                if own.is_stuck && !own.is_installing {
                    self.take_image(state, at, words, &mut steps);
                }
                if !own.lacks_data && own.applied == state.committed {
                    self.check(state, at, words, &mut steps);
                }
            }
        }
        steps.1.retain(|(_, next)| next != state);
        steps
    }

    /// Whether every copy ends whole, checked and alike once all are back. Operators settle rows that differ.
    fn heals(&self, state: &State) -> bool {
        let mut state = state.clone();
        state.voters.iter_mut().for_each(|it| it.is_absent = false);
        loop {
            let mut current =
                state.voters.iter().filter(|it| !it.lacks_data && it.applied == state.committed);
            let is_disputed = current.clone().any(|it| it.is_wrong) && current.any(|it| !it.is_wrong);
            match self.repairs(&state).1.into_iter().next() {
                Some((_, next)) => state = next,
                None if is_disputed => state.voters.iter_mut().for_each(|it| it.is_wrong = false),
                None => break,
            }
        }
        state.voters.iter().all(|it| !it.lacks_data && !it.is_unchecked && it.applied == state.committed)
    }
}

fn holders(state: &State) -> impl Iterator<Item = &Voter> {
    state.voters.iter().filter(|it| !it.lacks_data && it.logged == state.committed)
}

impl Protocol for Images {
    type State = State;

    fn steps(&self, state: &State) -> Vec<(&'static str, State)> {
        let (mut steps, entries) = (self.repairs(state), if self.0 == Faults::Disks { 1 } else { 3 });
        steps.add("entries are trimmed", |state| state.trimmed = state.committed);
        if self.0 == Faults::Disks && *state == State::default() {
            steps.add("operators rebuild the range from one copy", |state| {
                state.voters[1..].iter_mut().for_each(|it| it.lacks_data = true)
            });
        }
        for (at, own) in state.voters.into_iter().enumerate() {
            let takes_part = |it: Voter| !it.lacks_data && !it.is_absent && it.logged == state.committed;
            let pair = [at, (at + 1) % 3];
            if state.committed < entries && pair.iter().all(|&at| takes_part(state.voters[at])) {
                steps.add("two commit", |state| {
                    state.committed += 1;
                    pair.into_iter().for_each(|at| state.voters[at].logged += 1);
                });
            }
            if let Faults::Liar { starves } = self.0 {
                steps.add("the liar keeps up", |state| state.voters[0].logged = state.committed);
                steps.add("one is told that it is behind", |state| state.voters[at].is_stuck = true);
                if !self.has(Guard::AVerdictIsAHint) && at > 0 {
                    steps.add("one obeys a verdict", |state| state.voters[at].lacks_data = true);
                }
                if starves && state.committed == 0 && at == 1 && !state.has_starved {
                    steps.add("one is empty", |state| {
                        (state.voters[at].lacks_data, state.has_starved) = (true, true)
                    });
                }
                continue;
            }
            if own.is_absent || state.voters.iter().all(|it| !it.is_absent) {
                steps.add("one goes or returns", |state| state.voters[at].is_absent ^= true);
            }
            steps.add("one crashes", |state| state.voters[at].is_installing = false);
            let has_another_holder = (1..3).any(|offset| {
                let other = state.voters[(at + offset) % 3];
                !other.lacks_data && other.logged == state.committed
            });
            if self.0 == Faults::Disks && state.lost_disks < 2 && has_another_holder {
                steps.add("one loses its disk", |state| {
                    state.voters[at] =
                        Voter { lacks_data: true, has_lost_its_disk: true, ..Voter::default() };
                    state.lost_disks += 1;
                });
            }
            if self.0 == Faults::Disks
                && at == 0
                && !state.has_been_altered
                && !own.lacks_data
                && state.lost_disks == 0
            {
                steps.add("one is altered", |state| {
                    (state.voters[0].is_wrong, state.has_been_altered) = (true, true)
                });
            }
        }
        steps.1
    }

    fn properties() -> Vec<Property<Explored<Self>>> {
        type Model = Explored<Images>;
        vec![
            Property::always(INDEPENDENT, |_, state: &State| {
                let sharing = state.voters.iter().filter(|it| it.is_wrong && !it.lacks_data);
                let checked = sharing.clone().filter(|it| !it.is_unchecked).count();
                checked < 2 || state.has_no_other
            }),
            Property::always(NO_NEEDLESS_SINGLE_SOURCE, |_, state: &State| !state.needlessly),
            Property::always(TWO_HOLDERS, |model: &Model, state: &State| {
                let has_upper =
                    |it: &&Voter| it.has_child || (it.applied == 0 && it.logged > 0 && !it.lacks_data);
                let upper =
                    if state.committed == 0 { 3 } else { state.voters.iter().filter(has_upper).count() };
                model.0.0 != Faults::Crashes || (holders(state).count() >= 2 && upper >= 2)
            }),
            Property::always(HEALS, |model: &Model, state| model.0.lies() || model.0.heals(state)),
            Property::always(TRUE_DATA, |model: &Model, state: &State| {
                !model.0.lies() || state.voters.iter().all(|it| !it.is_wrong)
            }),
            Property::always(STAYS_CHECKED, |model: &Model, state: &State| {
                model.0.0 != Faults::Liar { starves: false } || state.voters.iter().all(|it| !it.is_unchecked)
            }),
            Property::sometimes("an image is taken", |_, state: &State| {
                state.voters.iter().any(|it| it.is_installing)
            }),
        ]
    }
}

const INDEPENDENT: &str = "no two checked copies share a fault";
const NO_NEEDLESS_SINGLE_SOURCE: &str = "one source is taken only if no other can come";
const TWO_HOLDERS: &str = "two voters hold every committed row, in both halves of a split";
const HEALS: &str = "a healed range ends with every copy whole and checked";
const TRUE_DATA: &str = "a liar alone gives no follower false data";
const STAYS_CHECKED: &str = "a liar alone makes no sound copy unchecked";

const LIAR: Faults = Faults::Liar { starves: false };
const STARVING_LIAR: Faults = Faults::Liar { starves: true };

#[test]
fn no_fault_is_copied_and_every_range_heals() {
    for faults in [Faults::Crashes, Faults::Disks, LIAR, STARVING_LIAR] {
        assert_eq!(broken(Images(faults, None)), [""; 0], "{faults:?}");
    }
}

#[test]
fn each_rule_of_the_agreed_image_is_needed() {
    use Guard::*;
    for (guard, faults, property) in [
        (TwoManifests, Faults::Disks, INDEPENDENT),
        (UncheckedCopiesProveNothing, Faults::Disks, INDEPENDENT),
        (ASilentVoterIsAwaited, LIAR, STAYS_CHECKED),
        (DataIsKeptBesideAnEmptyVoter, LIAR, STAYS_CHECKED),
        (OnlyALostDiskPassesALaggard, STARVING_LIAR, TRUE_DATA),
        (AVerdictIsAHint, LIAR, TRUE_DATA),
        (OwnLogIsAppliedFirst, Faults::Crashes, TWO_HOLDERS),
        (EmptyVotersPassEachOther, Faults::Disks, HEALS),
        (ALostDiskPassesALaggard, Faults::Disks, HEALS),
        (UnanimityClearsTheBit, Faults::Disks, HEALS),
    ] {
        assert!(broken(Images(faults, Some(guard))).contains(&property), "{guard:?}");
    }
}
