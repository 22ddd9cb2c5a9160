//! Gives each entry its stamp, and its records for the change feed. The leader and its followers run this same code.
//!
//! Stamps are part of the range's state, and are counted whether or not the feed is on. Records are each node's own.

use countersign_kv::snapshot::List;
use countersign_kv::{bulk, taping};
use countersign_types::attempt::Marking;
use countersign_types::command::{Command, Effect, Op, Route};
use countersign_types::feed::{Beat, Change, Stamp, Tape};
use countersign_types::restore::RestoreStep;
use countersign_types::transaction::Ask;
use countersign_types::wire::replica::Meaning;
use countersign_types::{Bytes, Span, keys};

use crate::env::Env;

/// What the change feed and snapshots need of an entry that has been worked out.
#[derive(Default)]
pub struct Fed {
    /// The default leaves the range's as it is.
    pub stamp: Stamp,
    /// A plain `SET` has none here, since its effect is its record.
    pub records: Option<Box<Taped>>,
    /// It counts as a change even if it has changed nothing here, since it may have on a copy whose rows differ.
    pub may_change: bool,
    pub marking: Option<Marking>,
}

pub struct Taped {
    pub home: Bytes,
    pub tape: Tape,
    /// A restore's step can have a record and no effect.
    is_restores: bool,
    /// Its effects are in the record that its transaction's home has made.
    is_finish: bool,
}

/// What a router's write must follow, given the stamp in its seal.
#[inline]
pub fn routers(sealed: Option<Stamp>) -> Stamp {
    sealed.unwrap_or_default().bounded()
}

/// The same for a reader's, which can at most bring the range to a beat that has `begun`.
pub fn readers(sealed: Option<Stamp>, begun: Beat) -> Stamp {
    Stamp::start_of(sealed.unwrap_or_default().beat.min(begun))
}

/// Whether an entry of this meaning may have a record. Copies that an earlier release has taken past it made none for a
/// restore's change of stage, and those that replay it must agree with them.
#[inline]
pub fn had_record(command: &Command, meaning: Meaning) -> bool {
    meaning > countersign_kv::FIRST_MEANING
        || !matches!(command, Command::Restore(step)
            if matches!(**step, RestoreStep::Advance { .. } | RestoreStep::ReleasedAdvance { .. }))
}

/// Where a write that is about to be worked out notes its changes, if the node keeps records.
#[inline]
pub fn blank(command: &Command, env: &Env) -> Option<Box<Taped>> {
    let is_finish = matches!(command, Command::Across(step) if matches!(step.ask, Ask::Finish(_)));
    let has_none = || match command {
        Command::Across(step) => step.decisions().is_empty() && !is_finish,
        other => matches!(other, Command::One(Op::Set { .. })) || !other.changes_data(),
    };
    if !env.keeps_records() || has_none() {
        return None;
    }
    let Route::At(key) = command.route() else { return None };
    let tape = Tape::with_capacity(if is_finish { 0 } else { countersign_kv::command_bytes(command) });
    Some(
        Taped {
            home: keys::group(key).into(),
            tape,
            is_finish,
            is_restores: matches!(command, Command::Restore(_)),
        }
        .into(),
    )
}

/// Ends that, once the write has had these effects. A restore's steps that change rows have noted nothing themselves.
#[inline]
pub fn filled(records: Option<Box<Taped>>, effects: &[Effect]) -> Option<Box<Taped>> {
    let mut records =
        records.filter(|it| !effects.is_empty() || (it.is_restores && !it.tape.bytes().is_empty()))?;
    if records.tape.bytes().is_empty() && !records.is_finish {
        bulk::spelled_out(effects).iter().for_each(|effect| taping::effect(effect, &mut records.tape));
        records.tape.end_record();
    }
    Some(records)
}

/// The record of an entry that has opened a snapshot with these effects, if that is a backup's.
pub fn opening(effects: &[Effect], bounds: &Span) -> Option<Box<Taped>> {
    let id = List::decode(effects.first()?.value.as_deref()).newest().filter(|id| id.is_backups())?;
    Some(one(bounds, |tape| tape.push(Change::Snapshot { id, span: bounds.clone() })))
}

pub fn purge(span: &Span) -> Box<Taped> {
    one(span, |tape| tape.push(Change::Purge(span.clone())))
}

pub fn rulings(rows: &[Effect], bounds: &Span) -> Box<Taped> {
    one(bounds, |tape| rows.iter().for_each(|row| taping::effect(row, tape)))
}

fn one(span: &Span, write: impl FnOnce(&mut Tape)) -> Box<Taped> {
    let mut tape = Tape::default();
    write(&mut tape);
    tape.end_record();
    Taped { home: span.start.clone(), tape, is_finish: false, is_restores: false }.into()
}

#[test]
fn an_earlier_releases_change_of_stage_gets_no_record_in_a_replay() {
    let step =
        RestoreStep::Advance { restore: Box::default(), span: Span::default(), from: Vec::new(), to: None };
    let (command, meanings) =
        (Command::Restore(step.into()), [countersign_kv::FIRST_MEANING, countersign_kv::MEANING]);
    assert_eq!(meanings.map(|meaning| had_record(&command, meaning)), [false, true]);
}
