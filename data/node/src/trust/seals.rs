//! A copy logs only the writes that a router has sealed for it, and gives confirmations for its own results.

use std::cmp::Ordering;

use countersign_kv as kv;
use countersign_raft::Environment;
use countersign_types::command::{Command, Reply, Route};
use countersign_types::feed::Stamp;
use countersign_types::moment::MAX_PATH;
use countersign_types::order::Shape;
use countersign_types::seal::{Key, Subject, Tag, disclaimed_spans};
use countersign_types::sessions::Ticket;
use countersign_types::snapshot::Phase;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{ForgottenWrite, Job, Meaning, Summary};
use countersign_types::wire::write::{InPlace, SealedWrite};
use countersign_types::{ProcessId, Role, RulesVersion};

use super::signers::{self, Flaw};
use crate::env::Env;
use crate::range::call::Call;
use crate::range::payload::Work;
use crate::range::state::State;

/// What a leader says in place of logging a write that some copy could not take.
pub fn refusal(copy: &State, call: &Call, env: &Env) -> Option<Outcome> {
    let write = call.sealed.as_ref()?;
    let mut others = copy.latest().members().map(|seat| seat.node).filter(|&node| node != env.me);
    if write.charter < env.chain.charter().number {
        let has_new_key = |node| env.chain.ledger().lineage().keys_since(write.charter, node).count() > 1;
        if copy.latest().members().any(|seat| env.role(seat.node).is_some() && has_new_key(seat.node)) {
            return Some(Outcome::Overloaded);
        }
    }
    // Its key is stolen, or this node has yet to see the amendment that has replaced one that was.
    if !is_possible(Some(call.ticket).filter(|_| !call.is_readers), call.stamp, env) {
        return Some(Outcome::Overloaded);
    }
    if matches!(call.command, Command::Purge { .. }) {
        let charter = env.chain.charter();
        if !charter.may_purge(call.from.id) && write.charter <= charter.number {
            let name = charter.name(call.from.id);
            let why = format!(
                "the key of {name} may not purge; operators can let it with `draft purgers --add {name}`"
            );
            return Some(Outcome::Invalid(why));
        }
        // The router or this node has yet to see the amendment that gives the right.
        if may_purge_as_sealed(call.from.id, write.charter, env.oldest_charter(), env).is_err() {
            return Some(Outcome::Overloaded);
        }
    }
    let untagged =
        others.find(|&node| write.tag_for(node).is_none() && !call.is_offer()).map(Outcome::NeedsTag);
    let is_rid = || is_rid_of(call.former, call.ticket, (&copy.summary, kv::MEANING));
    untagged.or_else(|| (!is_rid()).then_some(Outcome::Interrupted))
}

/// Whether a write with these would leave numbers and beats for later ones.
#[inline]
fn is_possible(ticket: Option<Ticket>, stamp: Option<Stamp>, env: &Env) -> bool {
    let charter = env.chain.charter().number;
    ticket.is_none_or(|it| it.is_possible(charter)) && stamp.is_none_or(|it| it.is_possible(charter))
}

/// Copies may be at different charters, so they go by the one that the seal names, until that has lapsed.
fn may_purge_as_sealed(sender: ProcessId, number: u32, oldest: Option<u32>, env: &Env) -> Result<(), Flaw> {
    let (charter, lineage) = (env.chain.charter(), env.chain.ledger().lineage());
    let may_under = |number| lineage.as_of(number).may_purge(sender);
    match number.cmp(&charter.number) {
        Ordering::Greater => Err(Flaw::Ahead),
        Ordering::Equal if charter.may_purge(sender) => Ok(()),
        Ordering::Less if may_under(number) => {
            let still_may = charter.may_purge(sender) || oldest.is_some_and(|it| may_under(it.max(number)));
            if still_may { Ok(()) } else { Err(Flaw::Old) }
        }
        _ => Err(Flaw::Forged),
    }
}

/// Whether the write has not run under an earlier number, and never will. Its router gave it a new one on a leader's
/// word, and keeps the range from forgetting any of them meanwhile.
pub fn is_rid_of(
    former: Option<(u64, u64)>,
    ticket: Ticket,
    (summary, meaning): (&Summary, Meaning),
) -> bool {
    former.is_none_or(|(first, last)| {
        summary.sessions_for(meaning).forgotten(Ticket { number: last, ..ticket }).is_some()
            && first >= summary.history.forgot_below
    })
}

/// Checks an entry for a range of this shape. The range's own upkeep needs no seal, since each copy works out from its
/// own data what that may delete. Routers' keys and rights count from the `oldest` charter on.
#[inline]
pub fn check(
    shape: &Shape,
    work: &Work,
    write: Option<SealedWrite<InPlace>>,
    oldest: Option<u32>,
    env: &Env,
) -> Result<(), Flaw> {
    let made;
    let command = match (&work.job, work.ticket, work.rows()) {
        _ if work.meaning > kv::MEANING => return Err(Flaw::Newer),
        (Job::Repeat | Job::RepeatAt(_), Some(_), [])
        | (Job::Expire | Job::ExpireBy(_) | Job::EndIds(_) | Job::Sweep, None, _) => return Ok(()),
        (Job::OpenBy(proof), None, _) if proof.path.len() <= MAX_PATH => return Ok(()),
        (Job::OpenAt(opening), None, _) => {
            let is_known = opening.moment.attempt().is_possible(env.chain.charter());
            return if is_known { Ok(()) } else { Err(Flaw::Ahead) };
        }
        (Job::Open(_), None, _) => return Err(Flaw::Old),
        (Job::Write(command), ..) if is_anothers_proof(command, work.sender) => return Err(Flaw::Forged),
        (Job::Read(read, ..), None, []) => return check_route(shape, read.route()),
        (Job::Write(command), ..) => command,
        (Job::Abort(command @ Command::Atomic { watches, .. }), ..)
            if watches.iter().any(|it| !it.1.is_kept()) =>
        {
            command
        }
        (Job::Abort(command), ..) if kv::reordered::are_overlooked(command) => command,
        (Job::Purge(purge), ..) => {
            may_purge_as_sealed(work.sender, work.charter, oldest, env)?;
            made = Command::Purge { span: purge.span.clone() };
            &made
        }
        _ => return Err(Flaw::Forged),
    };
    check_route(shape, command.route())?;
    let fits = |key: &Key| match (&write, work.stated.as_deref().zip(work.ticket)) {
        (Some(write), _) => write.tag_for(env.me).is_some_and(|tag| key.has_sealed(write.bytes, tag)),
        (_, Some(((_, seal), ticket))) => {
            seal.tag_for(env.me) == Some(key.tag(&Subject::write(ticket, work.former, command)))
        }
        _ => false,
    };
    check_tag(work, command.changes_data(), fits, oldest, env)?;
    check_sender(work, env)
}

/// Only a snapshot's driver knows which changes were listed before its moment.
#[inline]
pub fn is_anothers_proof(command: &Command, sender: ProcessId) -> bool {
    matches!(command, Command::Snapshot(step) if matches!(step.phase, Phase::Prove { moment, .. }
        if moment.driver != sender || moment.attempt().snapshot != step.snapshot))
}

/// The rest of a genuine seal is still only its sender's word.
#[inline]
fn check_sender(work: &Work, env: &Env) -> Result<(), Flaw> {
    let is_reader = env.chain.charter().member(work.sender).is_some_and(|it| it.role == Role::Reader);
    let is_sound = match work.meaning {
        // Release 0.3.0 drew all the bits of a session.
        Meaning::FIRST => work.is_unowned() || work.stated.is_some(),
        _ => !work.is_unowned() && is_reader == work.readers_ticket.is_some(),
    };
    match (is_sound, is_possible(work.ticket, work.stamp, env)) {
        (false, _) => Err(Flaw::Forged),
        (true, false) => Err(Flaw::Ahead),
        (true, true) => Ok(()),
    }
}

/// Another range would not know that it had run, and would find its keys absent.
pub fn check_route(shape: &Shape, route: Route<'_>) -> Result<(), Flaw> {
    if route.lies_in(&shape.span) { Ok(()) } else { Err(Flaw::Forged) }
}

/// For an entry that holds only effects, as those of earlier releases do.
pub fn unsealed(env: &Env) -> Flaw {
    if env.chain.ledger().lineage().first().rules == RulesVersion::V1 { Flaw::Old } else { Flaw::Forged }
}

/// `is_its` says whether the entry has this node's tag under a key.
#[inline]
fn check_tag(
    work: &Work,
    changes_data: bool,
    is_its: impl Fn(&Key) -> bool,
    oldest: Option<u32>,
    env: &Env,
) -> Result<(), Flaw> {
    let charter = env.chain.charter();
    let role = charter.member(work.sender).map(|member| member.role);
    let may_send = role == Some(Role::Router) || (role == Some(Role::Reader) && !changes_data);
    let fits = |key: Key| may_send && is_its(&key);
    if env.role(work.sender).is_some() && env.key_with(work.sender).is_some_and(fits) {
        return Ok(());
    }
    let (lineage, fits) =
        (env.chain.ledger().lineage(), |public| fits(Key::between(env.chain.identity(), &public)));
    if signers::keys(work.sender, oldest, env).any(fits) {
        Ok(())
    } else if lineage.keys_since(work.charter, work.sender).any(fits) {
        Err(Flaw::Old)
    } else if work.charter > charter.number {
        Err(Flaw::Ahead)
    } else if lineage.keys_since(work.charter, env.me).any(|key| key != env.chain.identity().key.public()) {
        Err(Flaw::Old)
    } else {
        Err(if lineage.knows(charter.number) { Flaw::Forged } else { Flaw::Ahead })
    }
}

/// For a client's entry on which this copy has got the leader's result.
pub fn confirmation(work: &Work, reply: &Reply, env: &Env) -> Option<Tag> {
    let (ticket, read) = match &work.job {
        Job::Read(read, _, ticket) => (*ticket, Some(read)),
        _ => (work.ticket.or(work.readers_ticket.as_deref().copied())?, None),
    };
    Some(env.key_with(work.sender)?.confirmation(ticket, read, reply))
}

/// Whether the range has forgotten a [`ForgottenWrite`] with this ticket, and its router must pass that ticket's floor.
pub fn has_forgotten(copy: &State, ticket: Ticket) -> bool {
    copy.forgotten(ticket).is_some_and(|through| ticket.floor.saturating_sub(1) <= through)
}

/// For a write that this copy is sure never to run, and not to have run since its memory of such writes begins.
pub fn disclaimer(
    copy: &State,
    &ForgottenWrite { sender, ticket, ref key }: &ForgottenWrite,
    env: &Env,
) -> Option<Tag> {
    let is_sure =
        copy.holds(Route::At(key)) && has_forgotten(copy, ticket) && copy.ahead.recall(ticket).is_none();
    let within_ms = copy.shed.absent_within(ticket, env.now()).filter(|_| is_sure)?;
    let span_ms = disclaimed_spans().find(|&span_ms| span_ms <= within_ms)?;
    Some(env.key_with(sender)?.disclaimer(
        (ticket.session, ticket.number),
        ticket.floor.saturating_sub(1),
        key,
        span_ms,
    ))
}
