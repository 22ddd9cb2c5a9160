//! What becomes of the entries of a copy's log that its range has gone on without.
//!
//! Their writes are kept for operators. After an ordinary failover no client was told that they had succeeded, and
//! that is all. But a voter that goes on without this copy on operators' word may have an old disk and have
//! forgotten its part in a quorum. So such a voter has the range log its *doubt*, and then the writes are reported.
//!
//! Two things rule that out. The voter had committed an entry of a later term, so the writes were lost before it
//! restarted. Or their leader knows that it had not answered them: it remembers, or it outlived its majority and logged that.

use countersign_kv as kv;
use countersign_raft::{Entry, Index, Position, Term};
use countersign_types::ProcessId;
use countersign_types::command::{Command, Effect, Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::dispute::{GivenUp, History};
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::wire::raft::SliceView;
use countersign_types::wire::replica::{Action, Body, Job, Written};

use super::answers::Answers;
use super::check;
use super::payload::{Payload, Work};
use super::state::State;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::work::scheduler::Duty;

const UNTRACED: &str = "may have lost, or may still hold (check before you apply them again)";

#[derive(Default)]
pub struct Tail {
    /// It has recovered without some voter, with an entry of this term committed, and has yet to see that in the log.
    pub doubts_since: Option<Term>,
    /// The term that it last led, and the last entry that it may have answered for.
    answered: Position,
    dropped: Option<Box<Dropped>>,
    /// The first node to have said that the range went on without entries that this copy has committed, and how far
    /// it had committed then. Its word lapses when the copy commits more.
    overruled_by: Option<(ProcessId, Index)>,
}

/// The entries that were last set aside.
#[derive(Default)]
struct Dropped {
    first: Index,
    last: Position,
    /// No client was told of any entry after this one.
    answered_through: Index,
    writes: usize,
    first_write: Option<Index>,
    first_row: String,
    /// The number of writes that it last reported.
    reported: Option<usize>,
}

/// What to keep of an entry, and the name of its first row. `None` unless it may have changed a client's data.
fn given_up(copy: &State, position: Position, payload: Payload) -> Option<(GivenUp, String)> {
    let written = match (payload.stated().or(copy.ahead.written(position)).cloned(), payload) {
        (Some(it), _) => Written { effects: kv::bulk::spelled_out(&it.effects).into(), ..it },
        (None, Payload::Work(Work { job: Job::Write(command), ticket, claim, clock, .. }))
            if claim.rows > 0 =>
        {
            let Command::One(Op::Set { key, value }) = command else {
                let row = check::command_subject(&command);
                return Some((GivenUp::Command(position, command), row));
            };
            let effects = vec![Effect { space: Space::Data, key, value: Some(value) }];
            Written { client: ticket.zip(Some(Reply::One(Value::Ok))), clock_ms: clock.now_ms, effects }
        }
        _ => return None,
    };
    let row = first_row(&written)?;
    Some((GivenUp::Write(position, written), row))
}

fn first_row(written: &Written) -> Option<String> {
    let row = written.effects.iter().find(|it| it.space != Space::Past && written.client.is_some())?;
    Some(kv::describe_row(row.space, &row.key))
}

/// Such a copy has confirmed nothing, and may have committed on a lying leader's word.
fn is_learner(copy: &State) -> bool {
    copy.shape().learner == Some(copy.raft.me())
}

fn save_doubt(out: &mut Actions) {
    out.push(crate::action::Action::LogDoubt);
    out.need(Duty::Save);
}

impl Dropped {
    /// Sets aside the entry that comes before those that it has.
    fn add(&mut self, copy: &State, index: Index, entry: Entry<&[u8]>, out: &mut Actions) {
        out.work += KEEP_WORK + entry.payload.len() / NOTE_BYTES_PER_WORK;
        self.first = index;
        let position = Position { term: entry.term, index };
        if let Some((what, row)) = Payload::of(entry.payload).and_then(|it| given_up(copy, position, it)) {
            (self.writes, self.first_row, self.first_write) = (self.writes + 1, row, Some(index));
            out.work += if let GivenUp::Write(_, written) = &what { written.effects.len() } else { 1 };
            out.given_up.push(what);
        }
    }
}

impl Tail {
    /// Keeps the entries that a leader's slice is about to replace. Returns whether the copy has committed any of
    /// them. Raft must then not see the slice, since it takes committed entries to be the same everywhere. Nor
    /// must it while this gives `None`, because some are left to keep when the slice comes again.
    #[inline]
    pub fn is_overruled_by(
        &mut self,
        copy: &State,
        (leader, term): (Seat, Term),
        slice: &SliceView,
        out: &mut Actions,
    ) -> Option<bool> {
        let Some(index) = Self::conflict(copy, term, slice) else { return Some(false) };
        // It drops nothing for this slice, and the leader's log may yet give way to its own.
        if slice.commit >= index || index > copy.raft.locked_in(term) {
            self.keep(copy, |at| at.index >= index, out).then_some(())?;
        }
        let is_overruled = index <= copy.raft.commit().index;
        if is_overruled && slice.commit >= index {
            self.report_overruled(copy, Some(leader.node), out);
        } else if is_overruled {
            // A liar's vote can elect an honest copy that is behind. It commits nothing, so its word does not count.
            Self::report_fork(copy, out);
        }
        // The logs may part before that entry.
        out.send(leader, Body::AskHistory);
        Some(is_overruled)
    }

    /// The first index at which the slice contradicts this copy's log.
    #[inline]
    fn conflict(copy: &State, term: Term, slice: &SliceView) -> Option<Index> {
        let log = copy.raft.log();
        if term <= log.last().term || term < copy.raft.term() || slice.after == log.last() {
            return None;
        }
        let entries = (slice.after.index + 1..).zip(slice.entries());
        let terms = entries.map_while(|(index, (entry, _))| entry.is_intact(index).then_some(entry.term));
        let mut theirs =
            (slice.after.index..=log.last().index).zip([slice.after.term].into_iter().chain(terms));
        let differs = |&(index, term): &(Index, Term)| {
            log.term_at(index).map_or(term > log.base().term, |own| own != term)
        };
        theirs.find(differs).map(|(index, _)| index)
    }

    /// Sets aside the writes at the end of the log for which `is_dropped` holds, from the last one back, for as
    /// long as one step may take. Returns whether that was all.
    #[cold]
    fn keep(&mut self, copy: &State, is_dropped: impl Fn(Position) -> bool, out: &mut Actions) -> bool {
        let (log, last) = (copy.raft.log(), copy.raft.log().last());
        let is_dropped =
            |&index: &Index| log.term_at(index).is_some_and(|term| is_dropped(Position { term, index }));
        if last.index == log.base().index || !is_dropped(&last.index) {
            return true;
        }
        // A leader finds where two logs part by working backwards.
        self.dropped.take_if(|dropped| dropped.last != last);
        let none = || {
            let answered_through = match copy.payloads_after(last.index - 1).next() {
                Some(Some(Payload::Other(action))) if let Action::Unanswered(index) = *action => index,
                _ => last.index,
            };
            Dropped { first: last.index + 1, last, answered_through, ..Dropped::default() }
        };
        let dropped = self.dropped.get_or_insert_with(|| Box::new(none()));
        let unkept = (log.base().index + 1..dropped.first).rev().take_while(is_dropped);
        let first = unkept.take(NOTES_WORK / KEEP_WORK + 1).last().unwrap_or(dropped.first);
        let entries: Vec<_> = (first..dropped.first).zip(log.entries_after(first - 1)).collect();
        let (already, work_max) = (out.given_up.len(), out.work + NOTES_WORK);
        for (index, entry) in entries.into_iter().rev() {
            if out.work >= work_max {
                break;
            }
            dropped.add(copy, index, entry, out);
        }
        out.given_up[already..].reverse();
        dropped.first <= log.base().index + 1 || !is_dropped(&(dropped.first - 1))
    }

    /// Keeps the entries that Raft has dropped for another history, and asks whether the range doubts their term.
    pub fn keep_parted(&mut self, copy: &State, slice: &SliceView, out: &mut Actions) {
        let entries = Vec::from_iter((slice.after.index + 1..).zip(slice.entries()));
        let Some(&(index, (Entry { term, .. }, _))) = entries.last() else { return };
        let last = Position { term, index };
        let (mut dropped, already) =
            (Dropped { last, answered_through: index, ..Dropped::default() }, out.given_up.len());
        entries.into_iter().rev().for_each(|(index, (entry, _))| dropped.add(copy, index, entry, out));
        out.given_up[already..].reverse();
        self.dropped = Some(Box::new(dropped));
        let others = copy.latest().voters.iter().filter(|&&seat| seat != copy.raft.me());
        others.for_each(|&seat| out.send(seat, Body::AskHistory));
    }

    /// Takes in what the copy on `teller` knows, or with `None` what two agree on. Returns false if some entries are left
    /// to keep.
    pub fn handle_history(
        &mut self,
        copy: &State,
        (teller, history): (Option<ProcessId>, &History),
        out: &mut Actions,
    ) -> bool {
        // The range remembers only where its latest terms began. What it doubts of earlier ones may be lost.
        let oldest = history.starts.first().filter(|_| history.starts.len() >= REMEMBERED_TERMS);
        let is_in_doubt = |at: Position| {
            oldest.is_some_and(|it| at.term < it.term)
                && history.doubts(&(at.term..at.term.saturating_add(1)))
        };
        let is_all_kept = self.keep(copy, |at| history.supersedes(at) || is_in_doubt(at), out);
        let is_known = self.dropped.as_ref().is_some_and(|it| {
            copy.raft
                .log()
                .term_at(it.first)
                .is_none_or(|term| history.supersedes(Position { term, index: it.first }))
        });
        let is_overruled = copy.owns_keys() && history.supersedes(copy.raft.commit());
        if is_overruled && !(is_learner(copy) && self.is_doubted(history)) {
            // The log may still have all that is dropped, and that may be mere upkeep.
            let has_writes = self.dropped.as_ref().is_none_or(|it| it.writes > 0);
            if has_writes || history.supersedes(copy.raft.log().base()) {
                self.report_overruled(copy, teller, out);
            }
        } else if self.is_doubted(history) {
            self.report(copy, if is_known { "may have acknowledged" } else { UNTRACED }, out);
        } else if copy.owns_keys() && is_in_doubt(copy.raft.commit()) {
            self.report(copy, UNTRACED, out);
        }
        is_all_kept
    }

    /// The copy gives up nothing that it has committed on one node's word, since that node may lie.
    fn report_overruled(&mut self, copy: &State, teller: Option<ProcessId>, out: &mut Actions) {
        let commit = copy.raft.commit().index;
        self.overruled_by.take_if(|(_, said_at)| *said_at != commit);
        match teller {
            Some(teller) if self.overruled_by.get_or_insert((teller, commit)).0 == teller => {
                Self::report_fork(copy, out)
            }
            _ if is_learner(copy) => Self::report_fork(copy, out),
            _ => self.report(copy, "had committed", out),
        }
    }

    fn report_fork(copy: &State, out: &mut Actions) {
        let detail = "another copy has gone on without entries that its copy here has committed".into();
        out.report(copy.report(Kind::ForkedRange, None, detail))
    }

    /// Committed entries may have left the log already. Then only their rows are left to keep.
    fn report(&mut self, copy: &State, what: &str, out: &mut Actions) {
        if self.dropped.as_mut().is_some_and(|it| it.reported.replace(it.writes) == Some(it.writes)) {
            return;
        }
        let detail = match self.dropped.as_deref() {
            Some(Dropped { writes: writes @ 1.., first_row, .. }) => {
                format!("it drops writes that the range {what}, {writes} in all; the first is to {first_row}")
            }
            _ => format!("it drops entries that the range {what}"),
        };
        out.report(copy.report(Kind::WritesDropped, copy.raft.me().node, detail));
    }

    /// Whether the range doubts the term of writes that were dropped, and a client may have been told of one.
    fn is_doubted(&self, history: &History) -> bool {
        self.dropped.as_ref().is_some_and(|dropped| {
            let (Position { term, .. }, logged) = (dropped.last, dropped.answered_through);
            let through = if self.answered.term == term { logged.min(self.answered.index) } else { logged };
            dropped.first_write.is_some_and(|index| index <= through)
                && history.doubts(&(term..term.saturating_add(1)))
        })
    }

    /// The copy no longer leads this term, and is about to drop the replies that it holds.
    pub fn note_deposed(&mut self, term: Term, answers: &Answers) {
        self.answered = Position { term, index: answers.answered_through() };
    }

    /// Takes up a write that it had set aside before its node started, in case a doubt of its term is yet to come.
    pub fn recall(&mut self, copy: &State, what: &GivenUp) {
        let (at, row) = match what {
            GivenUp::Write(at, written) => (*at, first_row(written).unwrap_or_default()),
            GivenUp::Command(at, command) => (*at, check::command_subject(command)),
            _ => return,
        };
        if copy.summary.history.doubts(&(at.term..at.term.saturating_add(1))) {
            return;
        }
        self.dropped.take_if(|it| it.last.term != at.term);
        let dropped = self.dropped.get_or_insert_default();
        if dropped.first_write.is_none_or(|first| at.index < first) {
            (dropped.first, dropped.first_write, dropped.first_row) = (at.index, Some(at.index), row);
        }
        dropped.last = dropped.last.max(at);
        (dropped.answered_through, dropped.writes) = (dropped.last.index, dropped.writes + 1);
    }

    /// It has applied a doubt, which may have been logged only after it had set its writes aside.
    pub fn follow_doubt(&mut self, copy: &State, out: &mut Actions) {
        if self.is_doubted(&copy.summary.history) {
            self.report(copy, "may have acknowledged", out);
        }
    }

    /// The copy has recovered without some voter.
    pub fn doubt(&mut self, copy: &State, out: &mut Actions) {
        self.doubts_since.get_or_insert(copy.raft.commit().term);
        save_doubt(out);
    }

    pub fn tick(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        if let Some((leader, since)) = copy.leader(env).zip(self.doubts_since) {
            if copy.summary.history.doubts(&(since..copy.raft.term())) {
                self.doubts_since = None;
                save_doubt(out);
            }
            out.send(leader, Body::Doubt(since));
        }
        if self.doubts_since.is_some() {
            out.need(Duty::TickLater);
        }
    }

    /// For a leader, which some voter has told of its doubt.
    pub fn log_doubt(copy: &mut State, since: Term, env: &Env, out: &mut Actions) {
        if !copy.summary.history.doubts(&(since..copy.raft.term())) && copy.may_log_upkeep(env) {
            copy.propose(&Action::Doubt(since), out);
        }
    }

    /// For a leader. Without a majority it drops the replies that it holds, and logs that. A retry takes a new entry.
    pub fn give_up_answers(copy: &mut State, answers: &mut Answers, env: &Env, out: &mut Actions) {
        if answers.is_empty() || copy.raft.expects_majority(env) {
            return;
        }
        if copy.raft.serves() && !copy.raft.is_transferring() && !copy.latest().is_frozen {
            answers.interrupt_all(out);
            copy.propose(&Action::Unanswered(answers.answered_through()), out);
        }
    }
}
