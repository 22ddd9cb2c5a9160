//! Three copies that restart, one of them from an old disk, as in the node's `replica::recover`.
//!
//! No vote is kept on disk, and no message says which start of its sender it comes from. Every campaign,
//! vote, entry and acknowledgement ever sent stays deliverable, any number of times. Questions are the
//! exception: their nonce means that an answer describes some moment after the asker started.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::{Position, Term, breaks};

const COPIES: usize = 3;
/// The copy that has a backup. The copies are alike, so this loses no case.
const FRAGILE: usize = 0;
const ONE_LEADER: &str = "a term has one leader";
const NOTHING_LOST: &str = "a leader holds all that earlier terms committed";

/// Each entry is its term.
type Log = SmallVec<[Term; 8]>;

fn position(log: &Log) -> Position {
    (log.last().copied().unwrap_or(0), log.len())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    /// Only a copy whose disk is not old may go on without hearing from every voter.
    AskEveryone,
    AdoptHighestTerm,
    NeverVoteInAdoptedTerm,
    FetchBestLog,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Disk {
    term: Term,
    log: Log,
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Phase {
    Asking { heard: [bool; COPIES], term: Term, best: Position },
    CatchingUp { best: Position },
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Replica {
    disk: Disk,
    disk_is_old: bool,
    voted_for: Option<usize>,
    phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Campaign { term: Term, from: usize, last: Position },
    Vote { term: Term, to: usize },
    Append { term: Term, log: Log },
    Appended { term: Term, from: usize, length: usize },
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    copies: [Replica; COPIES],
    sent: BTreeSet<Message>,
    /// Taken at most once. Until then, restoring it is the same as emptying the disk.
    backup: Disk,
    restored: bool,
    restarts: u8,
    /// The longest committed log, which ends in an entry of the term that committed it.
    committed: Log,
    elected: BTreeSet<Term>,
    elected_twice: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Campaign,
    Receive(Message),
    Write,
    BackUp,
    Restore,
    /// A leader sends entries before its own sync, so a restart may lose one that is not committed.
    Restart {
        loses_entry: bool,
    },
    Ask(usize),
    Adopt,
    Fetch(usize),
}

struct Recovery {
    terms: Term,
    entries: usize,
    /// Besides the restart from the old disk.
    restarts: u8,
    without: Option<Guard>,
}

impl Replica {
    fn enter(&mut self, term: Term) {
        if term > self.disk.term {
            (self.disk.term, self.voted_for) = (term, None);
            if matches!(self.phase, Phase::Candidate | Phase::Leader) {
                self.phase = Phase::Follower;
            }
        }
    }

    fn take(&mut self, log: &Log) {
        if !self.disk.log.starts_with(log) {
            self.disk.log = log.clone();
        }
    }

    fn restart(&mut self, me: usize) {
        self.voted_for = Some(me);
        self.phase = Phase::Asking { heard: std::array::from_fn(|copy| copy == me), term: 0, best: (0, 0) };
    }
}

impl Recovery {
    fn keeps(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    /// Returns `None` if the copy cannot take the action.
    fn act(&self, state: &mut State, me: usize, action: Action) -> Option<()> {
        let other = |copy: usize| state.copies[copy].disk.clone();
        let asked =
            if let Action::Ask(copy) | Action::Fetch(copy) = action { other(copy) } else { Disk::default() };
        let copy = &mut state.copies[me];
        match (action, &mut copy.phase) {
            (Action::Campaign, Phase::Follower | Phase::Candidate) if copy.disk.term < self.terms => {
                copy.enter(copy.disk.term + 1);
                (copy.voted_for, copy.phase) = (Some(me), Phase::Candidate);
                state.sent.insert(Message::Campaign {
                    term: copy.disk.term,
                    from: me,
                    last: position(&copy.disk.log),
                });
            }
            (Action::Receive(message), _) => Self::receive(state, me, message)?,
            (Action::Write, Phase::Leader) if copy.disk.log.len() < self.entries => {
                copy.disk.log.push(copy.disk.term);
                state.sent.insert(Message::Append { term: copy.disk.term, log: copy.disk.log.clone() });
            }
            (Action::BackUp, _) if me == FRAGILE && !state.restored && state.backup == Disk::default() => {
                state.backup = copy.disk.clone();
            }
            (Action::Restore, _) if me == FRAGILE && !state.restored => {
                (copy.disk, copy.disk_is_old, state.restored) =
                    (std::mem::take(&mut state.backup), true, true);
                copy.restart(me);
            }
            (Action::Restart { loses_entry }, phase) if state.restarts < self.restarts => {
                if loses_entry {
                    let is_own = *phase == Phase::Leader && copy.disk.log.last() == Some(&copy.disk.term);
                    (is_own && !state.committed.starts_with(&copy.disk.log)).then(|| copy.disk.log.pop())?;
                }
                state.restarts += 1;
                copy.restart(me);
            }
            (Action::Ask(other), Phase::Asking { heard, term, best }) if !heard[other] => {
                (heard[other], *term, *best) = (true, asked.term.max(*term), position(&asked.log).max(*best));
            }
            (Action::Adopt, &mut Phase::Asking { heard, term, best }) => {
                let must_hear_all = copy.disk_is_old && self.keeps(Guard::AskEveryone);
                let silent = heard.iter().filter(|heard| !**heard).count();
                (silent <= usize::from(!must_hear_all)).then_some(())?;
                copy.enter(if self.keeps(Guard::AdoptHighestTerm) { term } else { 0 });
                copy.voted_for = self.keeps(Guard::NeverVoteInAdoptedTerm).then_some(me);
                copy.phase =
                    Phase::CatchingUp { best: if self.keeps(Guard::FetchBestLog) { best } else { (0, 0) } };
            }
            (Action::Fetch(_), Phase::CatchingUp { .. })
                if position(&asked.log) > position(&copy.disk.log) =>
            {
                copy.enter(asked.term);
                copy.take(&asked.log);
            }
            _ => return None,
        }
        let copy = &mut state.copies[me];
        if matches!(copy.phase, Phase::CatchingUp { best } if position(&copy.disk.log) >= best) {
            (copy.phase, copy.disk_is_old) = (Phase::Follower, false);
        }
        Some(())
    }

    fn receive(state: &mut State, me: usize, message: Message) -> Option<()> {
        let copy = &mut state.copies[me];
        match message {
            Message::Campaign { term, from, last } if from != me && term >= copy.disk.term => {
                copy.enter(term);
                let is_free =
                    copy.phase == Phase::Follower && copy.voted_for.is_none_or(|choice| choice == from);
                if is_free && last >= position(&copy.disk.log) {
                    copy.voted_for = Some(from);
                    state.sent.insert(Message::Vote { term, to: from });
                }
            }
            Message::Vote { term, to }
                if (term, to) == (copy.disk.term, me) && copy.phase == Phase::Candidate =>
            {
                copy.phase = Phase::Leader;
                state.elected_twice |= !state.elected.insert(term);
            }
            Message::Append { term, log } if term >= copy.disk.term => {
                copy.enter(term);
                if copy.phase == Phase::Candidate {
                    copy.phase = Phase::Follower;
                }
                if matches!(copy.phase, Phase::Follower | Phase::CatchingUp { .. }) {
                    copy.take(&log);
                    state.sent.insert(Message::Appended { term, from: me, length: log.len() });
                }
            }
            Message::Appended { term, from, length } if from != me && term == copy.disk.term => {
                (copy.phase == Phase::Leader && length > state.committed.len()).then_some(())?;
                state.committed = copy.disk.log.get(..length)?.into();
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Recovery {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let copy =
            Replica { disk: Disk::default(), disk_is_old: false, voted_for: None, phase: Phase::Follower };
        vec![State {
            copies: std::array::from_fn(|_| copy.clone()),
            sent: BTreeSet::new(),
            backup: Disk::default(),
            restored: false,
            restarts: 0,
            committed: Log::new(),
            elected: BTreeSet::new(),
            elected_twice: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for me in 0..COPIES {
            let own = [Action::Campaign, Action::Write, Action::BackUp, Action::Restore, Action::Adopt];
            let restarts = [false, true].map(|loses_entry| Action::Restart { loses_entry });
            let questions = (0..COPIES).flat_map(|other| [Action::Ask(other), Action::Fetch(other)]);
            let messages = state.sent.iter().cloned().map(Action::Receive);
            actions.extend(
                own.into_iter().chain(restarts).chain(questions).chain(messages).map(|action| (me, action)),
            );
        }
    }

    fn next_state(&self, state: &State, (me, action): Self::Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, me, action).map(|()| next).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| !state.elected_twice),
            Property::always(NOTHING_LOST, |_, state: &State| {
                let is_later = |copy: &&Replica| copy.disk.term >= position(&state.committed).0;
                let mut leaders =
                    state.copies.iter().filter(|copy| copy.phase == Phase::Leader).filter(is_later);
                leaders.all(|leader| leader.disk.log.starts_with(&state.committed))
            }),
        ]
    }
}

const SMALL: Recovery = Recovery { terms: 2, entries: 1, restarts: 0, without: None };

#[test]
fn an_old_disk_costs_no_commit_and_elects_no_second_leader() {
    assert!(!breaks(SMALL, &[ONE_LEADER, NOTHING_LOST]));
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn nor_does_it_with_another_restart() {
    assert!(!breaks(Recovery { restarts: 1, ..SMALL }, &[ONE_LEADER, NOTHING_LOST]));
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn nor_does_it_with_longer_logs() {
    assert!(!breaks(Recovery { entries: 2, ..SMALL }, &[ONE_LEADER, NOTHING_LOST]));
}

#[test]
fn every_guard_of_recovery_is_needed() {
    let without = |guard| Recovery { without: Some(guard), ..SMALL };
    assert!(breaks(without(Guard::AskEveryone), &[NOTHING_LOST]));
    assert!(breaks(without(Guard::AdoptHighestTerm), &[ONE_LEADER]));
    assert!(breaks(without(Guard::NeverVoteInAdoptedTerm), &[ONE_LEADER]));
    assert!(breaks(without(Guard::FetchBestLog), &[NOTHING_LOST]));
}
