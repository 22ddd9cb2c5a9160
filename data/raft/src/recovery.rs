//! How a copy makes up for any promise that its disk may have forgotten.
//!
//! A disk may be empty or restored from a backup, and its node cannot always tell. But every promise was made
//! to another voter, which relies on none before its own disk has it too. So asking them all finds it. After each start
//! a copy therefore:
//!
//! 1. Asks every other voter for its status. An answer may name newer voters, who are asked too.
//! 2. Adopts the highest term among them, and never votes in it. That covers forgotten votes.
//! 3. Gets the best of their logs. That covers forgotten acknowledgements.
//!
//! Copies that are recovering answer too, so a whole range can restart at once.
//!
//! A copy goes on without a silent voter only if its disk is proved to hold all that it has promised that voter, or
//! operators have decided to take it so. No time limit ends the wait.
//!
//! Nor does asking find a promise if a whole quorum has lost it. So each answer says what is known of its disk, and
//! copies whose lost disks could have made a quorum wait for operators.
//!
//! Part of the proof is that no start came between on another disk. No start ends the asking until a quorum of
//! approvers, or all who answered, have recorded it. So one that has promised anything is known to an honest approver
//! of any quorum, or to each voter of the time. A voter that has joined since cannot tell.

use countersign_types::order::{Seat, Voters};
use countersign_types::wire::raft::{Index, Memory, Position, RaftMessage, Status, Term};
use countersign_types::{Millis, ProcessId};

use crate::environment::{Environment, Output, Trust};
use crate::limits::{MAX_ANSWERS, MAX_STATUS_VOTERS, Timer};
use crate::members::Change;
use crate::state::State;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Answer {
    from: Seat,
    term: Term,
    status: Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// It takes no entries and casts no votes.
    Asking { nonce: Option<u64>, answers: Vec<Answer>, ask_at: Millis },
    /// It takes entries but casts no votes, until its log is as good as `best`.
    CatchingUp { best: Position, sources: Vec<Seat>, fetch_at: Millis, give_up_at: Millis },
    /// Entries after `known` were made since this node started.
    Done { known: Index },
}

impl Default for Phase {
    fn default() -> Self {
        Self::Asking { nonce: None, answers: Vec::new(), ask_at: 0 }
    }
}

/// What the answers come to.
pub(crate) struct Adopted {
    pub term: Term,
    pub leader: Option<Seat>,
    /// Operators have given up what a quorum's disks have lost.
    pub is_written_off: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Recovery {
    phase: Phase,
    /// While it asks: only operators' word is lacking for it to go on.
    pub is_unproved: bool,
    /// While it asks: a quorum's disks are lost, and this is the best other copy.
    pub last_source: Option<Seat>,
    /// The owner has it take this node for silent.
    pub spurned: Option<ProcessId>,
}

impl Recovery {
    pub fn is_asking(&self) -> bool {
        matches!(self.phase, Phase::Asking { .. })
    }

    pub fn is_done(&self) -> bool {
        matches!(self.phase, Phase::Done { .. })
    }

    pub fn restart(&mut self) {
        self.phase = Phase::default();
    }

    pub fn memory<C: Change>(&self, state: &State<C>, env: &dyn Environment) -> Memory {
        match &self.phase {
            Phase::Done { .. } => Memory::Kept,
            Phase::Asking { answers, .. } => memory(state, answers, env),
            Phase::CatchingUp { .. } => memory(state, &[], env),
        }
    }

    /// For the child of the split at this index. One born since the node started has nothing to recover.
    pub fn for_child(&self, split: Index) -> Self {
        let phase = match self.phase {
            Phase::Done { known } if split > known => Phase::Done { known: split },
            _ => Phase::default(),
        };
        Self { phase, ..Self::default() }
    }

    pub fn handle_status<C: Change>(
        &mut self,
        state: &State<C>,
        (from, term): (Seat, Term),
        (answered, status): (u64, Status),
        env: &dyn Environment,
    ) {
        // An answer can change who else is asked. The nonce is no secret, so it does not keep strangers out.
        if let Phase::Asking { nonce, answers, .. } = &mut self.phase
            && *nonce == Some(answered)
            && status.voters.len() + status.joining.len() <= MAX_STATUS_VOTERS
            && answers.len() < MAX_ANSWERS
            && answers.iter().all(|answer| answer.from != from || answer.status.memory != Memory::Kept)
            && electorate(state, answers, env).contains(&from)
        {
            answers.retain(|answer| answer.from != from);
            answers.push(Answer { from, term, status });
        }
    }

    /// Asks those who have not answered, or ends the asking if enough have.
    pub fn ask<C: Change>(
        &mut self,
        state: &State<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) -> Option<Adopted> {
        let Phase::Asking { nonce, answers, ask_at } = &mut self.phase else { return None };
        let mut others = electorate(state, answers, env);
        let is_voter = others.iter().any(|seat| seat.copy == state.me.copy);
        others.retain(|seat| seat.node != state.me.node);
        let has_answered = |seat: &Seat| answers.iter().any(|answer| answer.from == *seat);
        let missing: Voters = others.iter().copied().filter(|seat| !has_answered(seat)).collect();

        let answered = others.iter().filter(|seat| has_answered(seat));
        let unaware: Vec<_> = answered
            .clone()
            .filter(|seat| is_voter && !env.knows_of_start(seat.node))
            .map(|seat| seat.node)
            .collect();
        // Both ends of a move are half the voters, but have only one vote between them. So have a minor and one other.
        let shape = state.members.latest();
        let is_minority = 2 * missing.len() < others.len() + usize::from(is_voter)
            || (!shape.has_equal_votes()
                && shape.is_quorum(|node| missing.iter().all(|seat| seat.node != node)));
        let own = state.members.committed();
        let trust = if missing.is_empty() {
            Trust::Proved
        } else if !is_minority
            || missing.iter().any(|seat| env.hears(seat.node) && self.spurned != Some(seat.node))
        {
            Trust::Never
        } else if is_voter {
            let witnesses: Voters = answered.copied().filter(|seat| own.voters.contains(seat)).collect();
            env.trust(own.range, &missing, &witnesses)
        } else {
            // A copy that has only been a learner has made no promise that anyone relied on.
            Trust::Proved
        };
        self.is_unproved = trust == Trust::Unproved;
        let counted = || answers.iter().filter(|answer| others.contains(&answer.from));
        let own_memory = if is_voter { memory(state, answers, env) } else { Memory::Kept };
        let memory = memory_of_quorum((state.me, own_memory), counted(), others.len() + 1);
        let is_written_off = memory == Memory::Lost && env.is_written_off(own.range);
        let is_known = memory == Memory::Kept || is_written_off;
        // A range that went on from before its record could follow no order again. Only a rebuild changes both.
        let has_version = || {
            let recorded = env.recorded_voters(own.range).map_or(0, |(version, _)| version);
            let is_new = |it: &Status| it.version >= recorded && (it.whole || it.last.index > 0);
            is_new(&state.status(false)) || counted().any(|it| is_new(&it.status))
        };
        let sources = counted().filter(|it| it.status.memory == Memory::Kept || it.status.last.index > 0);
        self.last_source = sources
            .max_by_key(|it| (it.status.whole, it.status.last, it.from))
            .filter(|_| memory == Memory::Lost && !is_written_off && missing.is_empty() && has_version())
            .map(|it| it.from);
        if matches!(trust, Trust::Proved | Trust::Decided) && unaware.is_empty() && is_known {
            answers.retain(|answer| others.contains(&answer.from));
            let answers = std::mem::take(answers);
            out.extend((trust == Trust::Decided || is_written_off).then_some(Output::RecoveredAlone));
            return Some(Adopted { is_written_off, ..self.adopt(state, answers, env) });
        }

        if env.now() >= *ask_at {
            *ask_at = env.after_about(env.timeout(Timer::Question));
            let nonce = *nonce.get_or_insert_with(|| env.random());
            out.extend(unaware.into_iter().map(Output::Probe));
            // Those may have passed their test since, or recovered.
            let doubtful =
                counted().filter(|it| own_memory == Memory::Lost && it.status.memory != Memory::Kept);
            for seat in missing.into_iter().chain(doubtful.map(|it| it.from)) {
                out.push(Output::Probe(seat.node));
                if env.hears(seat.node) {
                    state.send(seat, RaftMessage::AskStatus { nonce }, out);
                }
            }
        }
        None
    }

    fn adopt<C: Change>(
        &mut self,
        state: &State<C>,
        mut answers: Vec<Answer>,
        env: &dyn Environment,
    ) -> Adopted {
        answers.sort_by_key(|Answer { status, .. }| {
            std::cmp::Reverse((status.leads, status.last, status.whole))
        });
        self.phase = Phase::CatchingUp {
            best: answers.iter().map(|answer| answer.status.last).fold(state.log.last(), Position::max),
            sources: answers.iter().map(|answer| answer.from).collect(),
            fetch_at: 0,
            give_up_at: env.deadline(Timer::CatchUp),
        };
        let term = answers.iter().map(|answer| answer.term).fold(state.term, Term::max);
        let leader = answers.iter().find(|answer| answer.status.leads && answer.term == term);
        Adopted { term, leader: leader.map(|answer| answer.from), is_written_off: false }
    }

    /// Ends recovery if the log is now good enough.
    pub fn check_caught_up<C: Change>(&mut self, state: &State<C>, env: &dyn Environment) {
        let last = state.log.last();
        if let Phase::CatchingUp { best, .. } = self.phase
            && last >= best
            && state.has_log()
            && !state.awaits_save
            && (!state.is_lost(env) || state.accounts.is_reminded(&state.log))
        {
            self.phase = Phase::Done { known: best.index.max(last.index) };
        }
    }

    /// The copy to ask for more of the log, if it is time to: the leader, or else each answerer in turn.
    pub fn next_source<C: Change>(
        &mut self,
        state: &State<C>,
        leader: Option<Seat>,
        env: &dyn Environment,
    ) -> Option<Seat> {
        let Phase::CatchingUp { sources, fetch_at, give_up_at, .. } = &mut self.phase else { return None };
        if state.is_stuck() || (leader.is_some() && state.has_log()) {
            *give_up_at = env.deadline(Timer::CatchUp);
        }
        if env.now() >= *give_up_at {
            self.restart();
            return None;
        }
        if env.now() < *fetch_at || state.is_stuck() {
            return None;
        }
        *fetch_at = env.deadline(Timer::Question);
        let next = sources.first().copied();
        sources.rotate_left(usize::from(next.is_some()));
        // Waiting for one that is silent would put off asking the voters again.
        leader.or(next.filter(|seat| env.hears(seat.node)))
    }

    /// A fetch brought entries, and another is on its way.
    pub fn note_progress(&mut self, env: &dyn Environment) {
        if let Phase::CatchingUp { fetch_at, give_up_at, .. } = &mut self.phase {
            (*fetch_at, *give_up_at) = (env.deadline(Timer::Question), env.deadline(Timer::CatchUp));
        }
    }
}

fn memory<C: Change>(state: &State<C>, answers: &[Answer], env: &dyn Environment) -> Memory {
    env.memory(state.members.committed().range, &electorate(state, answers, env))
}

/// The worst that holds of every disk in some quorum that includes this copy. Among an even number of `voters`, half
/// may have been a quorum before the change or after it, unless they have both ends of the move among them.
fn memory_of_quorum<'a>(
    own: (Seat, Memory),
    answers: impl Iterator<Item = &'a Answer> + Clone,
    voters: usize,
) -> Memory {
    let newest = answers.clone().map(|it| &it.status).max_by_key(|it| (it.version, it.ends));
    let is_quorum = |&least: &Memory| {
        let all = answers.clone().map(|it| (it.from, it.status.memory)).chain([own]);
        let seats = Voters::from_iter(all.filter(|it| it.1 >= least).map(|it| it.0));
        let has_both_ends =
            newest.and_then(|it| it.ends).is_some_and(|ends| ends.iter().all(|end| seats.contains(end)));
        own.1 >= least && 2 * seats.len().saturating_sub(usize::from(has_both_ends)) >= voters
    };
    [Memory::Lost, Memory::Untested].into_iter().find(is_quorum).unwrap_or(Memory::Kept)
}

/// The copies that may count in a majority: the newest committed voters that anyone knows of, and any that are
/// joining them.
fn electorate<C: Change>(state: &State<C>, answers: &[Answer], env: &dyn Environment) -> Voters {
    let own = state.status(false);
    let recorded = env.recorded_voters(state.members.committed().range);
    let recorded = recorded.map(|(version, voters)| Status::of_members(version, voters));
    let statuses = || answers.iter().map(|answer| &answer.status).chain([&own]).chain(&recorded);
    let newest = statuses().map(|status| status.version).max();
    let current = statuses().filter(|status| Some(status.version) == newest);
    let mut seats: Voters = current.flat_map(|s| s.voters.iter().chain(&s.joining)).copied().collect();
    seats.sort_unstable();
    seats.dedup();
    seats
}
