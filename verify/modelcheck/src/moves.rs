//! One move of a range from three copies, through elections at every step and the loss of one disk.
//!
//! A membership takes effect when its entry is appended. The steps are those that the real
//! [`step::advance`] allows. Consents only ever hold a step back, so the model leaves them out, and lets a
//! leader take any step, the removal of any voter included. Each exchange of messages is atomic here;
//! `recovery` covers late messages.

use countersign_rules::step;
use countersign_types::order::{Cause, Order, Seat, Shape, Step, Task};
use countersign_types::{CopyId, ProcessId, RangeId, RulesVersion};
use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::{Position, Term, breaks};

/// Copies 0 to 2 are the first voters, and the order replaces copy 0 with copy 3.
const COPIES: usize = 4;
const NOTHING_LOST: &str = "a leader holds all that earlier terms committed";
const THREE_VOTERS: &str = "no membership has fewer than three voters";
const ELECTABLE: &str = "whichever copy is down, the others can elect a leader";
const OUTLASTS_RACK: &str = "so can they if both ends of the move are down";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    /// A leader commits an entry of its own term before it proposes a step.
    OpenTermFirst,
    /// And it commits each step before it proposes the next.
    OneStepAtATime,
    /// A copy votes even if its log does not show that it has been promoted.
    LearnerVotes,
    /// And such a copy, which cannot stand, does not hold its own log against a candidate.
    LearnerWaivesLogCheck,
    /// A recovering copy also asks the voters that the answers name, committed or not.
    AskNewerVoters,
    AskJoiningVoters,
}

/// A set of copies, one bit each.
type Set = u8;

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..COPIES).filter(move |copy| set & (1 << copy) != 0)
}

/// One of the shapes that the order can lead to, and the shapes that one step leads to from it.
struct Membership {
    shape: Shape,
    voters: Set,
    next: Vec<u8>,
}

impl Membership {
    fn is_quorum(&self, set: Set) -> bool {
        self.shape.is_quorum(|node| set & (1 << node.0) != 0)
    }
}

fn memberships(rules: RulesVersion) -> Vec<Membership> {
    let seat = |copy: u16| Seat { node: ProcessId(copy), copy: CopyId(copy.into()) };
    let task = Task::Move {
        add: Some(seat(3)),
        remove: Some(seat(0)),
        cause: Cause::Drain,
        relies_on: SmallVec::new(),
    };
    let order = Order { range: RangeId(0), version: 0, task };
    let mut steps = vec![Step::AddLearner, Step::Abandon { stalled: false }];
    steps.extend((rules == RulesVersion::V1).then_some(Step::Promote));
    steps.extend((0..4).map(|copy| Step::Remove { seat: seat(copy), failed: true }));
    let mut shapes = vec![Shape { voters: (0..3).map(seat).collect(), ..Shape::default() }];
    let mut all = Vec::new();
    while let Some(shape) = shapes.get(all.len()).cloned() {
        let first = shapes.len();
        // Copies 1 and 2 are alike, so one change of mind about which voter leaves stands for all.
        let joins = match shape.version {
            1 if rules > RulesVersion::V1 => 0..2,
            2 => shape.joint.map_or(0..0, |joint| 1 - joint.leaving.node.0..2 - joint.leaving.node.0),
            _ => 0..0,
        };
        let steps = steps.iter().copied().chain(joins.map(|copy| Step::Join { leaving: seat(copy) }));
        shapes.extend(steps.filter_map(|step| Some(step::advance(&shape, &order, step).ok()?.shape)));
        let voters = shape.voters.iter().map(|seat| 1 << seat.node.0).sum();
        all.push(Membership { shape, voters, next: (first as u8..shapes.len() as u8).collect() });
    }
    all
}

/// An entry's term, and the membership in force from it on.
type Log = SmallVec<[(Term, u8); 8]>;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Replica {
    term: Term,
    log: Log,
    commit: usize,
    leads: bool,
}

impl Replica {
    fn last(&self) -> Position {
        (self.log.last().map_or(0, |entry| entry.0), self.log.len())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    copies: [Replica; COPIES],
    committed: Log,
    wiped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Win {
        votes: Set,
    },
    Propose {
        membership: u8,
    },
    /// Gives a follower the first entries of the leader's log.
    Send {
        to: usize,
        length: usize,
    },
    Commit,
    /// The copy loses its disk, and recovers.
    Wipe,
}

struct Move {
    memberships: Vec<Membership>,
    terms: Term,
    wipes: bool,
    without: Option<Guard>,
}

impl Move {
    fn keeps(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn after(&self, log: &[(Term, u8)]) -> &Membership {
        &self.memberships[log.last().map_or(0, |entry| entry.1.into())]
    }

    /// The copies that would vote for `me` in a new term, if it may stand.
    fn supporters(&self, state: &State, me: usize) -> Set {
        let own = &state.copies[me];
        let seated = self.after(&own.log).voters | self.after(&own.log[..own.commit]).voters;
        let supports = |voter: &usize| {
            let copy = &state.copies[*voter];
            let seats = copy.log.iter().map(|entry| self.after(&[*entry])).chain(self.memberships.first());
            let is_learner = seats.fold(0, |set, membership| set | membership.voters) & (1 << voter) == 0;
            let is_waived = is_learner && self.keeps(Guard::LearnerWaivesLogCheck);
            (copy.last() <= own.last() || is_waived) && (!is_learner || self.keeps(Guard::LearnerVotes))
        };
        let asked = members(self.after(&own.log).voters).filter(|_| seated & (1 << me) != 0);
        asked.filter(supports).map(|voter| 1 << voter).sum()
    }

    fn can_elect(&self, state: &State, down: Set) -> bool {
        members(!down)
            .any(|me| self.after(&state.copies[me].log).is_quorum(self.supporters(state, me) & !down))
    }

    /// Whom a copy with an empty disk ends up asking. It starts from the first voters.
    fn electorate(&self, state: &State, me: usize) -> Set {
        let committed = |copy: &Replica| self.after(&copy.log[..copy.commit]);
        let (mut asked, mut electorate) = (0, self.memberships[0].voters & !(1 << me));
        while electorate & !asked != 0 && self.keeps(Guard::AskNewerVoters) {
            asked |= electorate;
            let answers = || members(asked).map(|copy| &state.copies[copy]);
            let newest = answers().map(|copy| committed(copy).shape.version).max();
            let named = answers().filter(|copy| Some(committed(copy).shape.version) == newest).map(|copy| {
                let proposed = copy.log[copy.commit..].iter().filter(|_| self.keeps(Guard::AskJoiningVoters));
                proposed.fold(committed(copy).voters, |set, entry| set | self.after(&[*entry]).voters)
            });
            electorate = named.fold(0, |all, set| all | set) & !(1 << me);
        }
        electorate
    }

    fn act(&self, state: &mut State, me: usize, action: Action) -> Option<()> {
        let own = state.copies[me].clone();
        let latest = own.log.last().map_or(0, |entry| entry.1);
        match action {
            Action::Win { votes } => {
                let everyone = votes | (1 << me);
                let term = members(everyone).map(|copy| state.copies[copy].term + 1).max()?;
                (term <= self.terms).then_some(())?;
                for copy in members(everyone) {
                    (state.copies[copy].term, state.copies[copy].leads) = (term, copy == me);
                }
                state.copies[me].log.push((term, latest));
            }
            Action::Propose { membership } => {
                let (committed, open) = own.log.split_at(own.commit);
                let has_opened = committed.last().is_some_and(|entry| entry.0 == own.term);
                let is_alone = open.iter().all(|entry| entry.1 == committed.last().map_or(0, |last| last.1));
                (has_opened || !self.keeps(Guard::OpenTermFirst)).then_some(())?;
                (is_alone || !self.keeps(Guard::OneStepAtATime)).then_some(())?;
                state.copies[me].log.push((own.term, membership));
            }
            Action::Send { to, length } => {
                let follower = Some(&mut state.copies[to]).filter(|follower| follower.term <= own.term)?;
                if !follower.log.starts_with(&own.log[..length]) {
                    follower.log = own.log[..length].into();
                }
                (follower.term, follower.leads) = (own.term, false);
                follower.commit = follower.commit.max(own.commit.min(length)).min(follower.log.len());
            }
            Action::Commit => {
                let holds = |length: usize| {
                    let has =
                        |copy: &Replica| copy.term == own.term && copy.log.starts_with(&own.log[..length]);
                    let holders = (0..COPIES).filter(|&copy| has(&state.copies[copy])).map(|copy| 1 << copy);
                    own.log[length - 1].0 == own.term && self.after(&own.log).is_quorum(holders.sum())
                };
                let length = (own.commit + 1..=own.log.len()).rfind(|&length| holds(length))?;
                state.copies[me].commit = length;
                if length > state.committed.len() {
                    state.committed = own.log[..length].into();
                }
            }
            Action::Wipe => {
                let answers = || members(self.electorate(state, me)).map(|copy| &state.copies[copy]);
                let term = answers().map(|copy| copy.term).max()?;
                state.copies[me] =
                    Replica { term, leads: false, ..answers().max_by_key(|copy| copy.last())?.clone() };
                state.wiped = true;
            }
        }
        Some(())
    }
}

impl Model for Move {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (me, copy) in state.copies.iter().enumerate() {
            let (membership, supporters) = (self.after(&copy.log), self.supporters(state, me));
            let wins = |&votes: &Set| votes & !supporters == 0 && membership.is_quorum(votes);
            let mut own: Vec<_> = (0..1 << COPIES).filter(wins).map(|votes| Action::Win { votes }).collect();
            own.extend((self.wipes && !state.wiped).then_some(Action::Wipe));
            if copy.leads {
                // A leader hands over rather than remove itself.
                let stays = |&next: &u8| self.memberships[usize::from(next)].voters & (1 << me) != 0;
                own.extend(
                    membership
                        .next
                        .iter()
                        .copied()
                        .filter(stays)
                        .map(|membership| Action::Propose { membership }),
                );
                for to in (0..COPIES).filter(|&to| to != me) {
                    own.extend((1..=copy.log.len()).map(|length| Action::Send { to, length }));
                }
                own.push(Action::Commit);
            }
            actions.extend(own.into_iter().map(|action| (me, action)));
        }
    }

    fn next_state(&self, state: &State, (me, action): Self::Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, me, action).map(|()| next).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| {
                let term = state.committed.last().map_or(0, |entry| entry.0);
                let mut leaders = state.copies.iter().filter(|copy| copy.leads && copy.term >= term);
                leaders.all(|leader| leader.log.starts_with(&state.committed))
            }),
            Property::always(THREE_VOTERS, |model: &Self, state: &State| {
                state.copies.iter().all(|copy| model.after(&copy.log).voters.count_ones() >= 3)
            }),
            Property::always(ELECTABLE, |model: &Self, state: &State| {
                (0..COPIES).all(|down| model.can_elect(state, 1 << down))
            }),
            Property::always(OUTLASTS_RACK, |model: &Self, state: &State| {
                // Another voter is named only once it has died, which makes the rack a second failure.
                let names_source = |entry: &(Term, u8)| {
                    let membership = model.after(&[*entry]);
                    let joint = membership.shape.joint;
                    membership.voters & 0b110 == 0b110 && joint.is_none_or(|joint| joint.leaving.node.0 == 0)
                };
                !state.copies.iter().flat_map(|copy| &copy.log).all(names_source)
                    || model.can_elect(state, 0b1001)
            }),
        ]
    }
}

fn model(terms: Term, wipes: bool, without: Option<Guard>) -> Move {
    Move { memberships: memberships(RulesVersion::NEWEST), terms, wipes, without }
}

#[test]
fn a_move_loses_nothing_and_can_always_elect() {
    assert!(!breaks(model(2, true, None), &[NOTHING_LOST, THREE_VOTERS, ELECTABLE, OUTLASTS_RACK]));
}

#[test]
fn under_the_first_rules_a_move_is_as_safe_but_needs_the_rack_of_its_two_ends() {
    let model = || Move { memberships: memberships(RulesVersion::V1), ..model(2, true, None) };
    assert!(!breaks(model(), &[NOTHING_LOST, THREE_VOTERS, ELECTABLE]));
    assert!(breaks(model(), &[OUTLASTS_RACK]));
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn so_does_one_with_a_third_term() {
    assert!(!breaks(model(3, true, None), &[NOTHING_LOST, THREE_VOTERS, ELECTABLE, OUTLASTS_RACK]));
}

#[test]
fn every_guard_of_a_move_is_needed() {
    assert!(breaks(model(3, false, Some(Guard::OpenTermFirst)), &[NOTHING_LOST]));
    assert!(breaks(model(2, false, Some(Guard::OneStepAtATime)), &[ELECTABLE]));
    assert!(breaks(model(1, false, Some(Guard::LearnerVotes)), &[ELECTABLE]));
    assert!(breaks(model(2, false, Some(Guard::LearnerWaivesLogCheck)), &[ELECTABLE]));
    assert!(breaks(model(2, true, Some(Guard::AskNewerVoters)), &[NOTHING_LOST]));
    assert!(breaks(model(2, true, Some(Guard::AskJoiningVoters)), &[NOTHING_LOST]));
}
