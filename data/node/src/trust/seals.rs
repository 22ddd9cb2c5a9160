//! A copy logs only the writes that a router has sealed for it, and gives receipts for its own results.

use std::cmp::Ordering;

use countersign_kv as kv;
use countersign_types::command::{Command, Effect, Reply, Route};
use countersign_types::disk::Space;
use countersign_types::order::Shape;
use countersign_types::seal::{Key, Seal, Subject, Tag};
use countersign_types::sessions::Ticket;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Job, Run, Summary, Written};
use countersign_types::{Role, RulesVersion};

use super::clock::slack_ms;
use crate::env::Env;
use crate::range::call::Call;
use crate::range::state::State;

/// Why an entry may not be a router's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// It names a charter that this node does not have yet.
    Ahead,
    /// It dates from a key that this node has since given up, or from a release without seals.
    Old,
    Forged,
}

/// What a leader says in place of logging a write that some copy could not take.
pub fn refusal(copy: &State, call: &Call, env: &Env) -> Option<Outcome> {
    let mut others = copy.latest().members().map(|seat| seat.node).filter(|&node| node != env.me);
    if call.seal.charter < env.chain.charter().number {
        let has_new_key = |node| env.chain.ledger().lineage().keys_since(call.seal.charter, node).count() > 1;
        if copy.latest().members().any(|seat| env.role(seat.node).is_some() && has_new_key(seat.node)) {
            return Some(Outcome::Overloaded);
        }
    }
    if matches!(call.command, Command::Purge { .. }) {
        let charter = env.chain.charter();
        if !charter.may_purge(call.from.id) && call.seal.charter <= charter.number {
            let name = charter.name(call.from.id);
            let why = format!(
                "the key of {name} may not purge; operators can let it with `draft purgers --add {name}`"
            );
            return Some(Outcome::Invalid(why));
        }
        // The router or this node has yet to see the amendment that gives the right.
        if may_purge_as_sealed(&call.seal, env).is_err() {
            return Some(Outcome::Overloaded);
        }
    }
    let untagged = others.find(|&node| call.seal.tag_for(node).is_none()).map(Outcome::NeedsTag);
    untagged.or_else(|| (!is_rid_of(&call.seal, call.ticket, &copy.summary)).then_some(Outcome::Interrupted))
}

/// Copies may be at different charters, so they all go by the one that the seal names.
fn may_purge_as_sealed(seal: &Seal, env: &Env) -> Result<(), Flaw> {
    let (charter, lineage) = (env.chain.charter(), env.chain.ledger().lineage());
    let may = match seal.charter.cmp(&charter.number) {
        Ordering::Greater => return Err(Flaw::Ahead),
        Ordering::Equal => charter.may_purge(seal.sender),
        Ordering::Less => lineage.as_of(seal.charter).may_purge(seal.sender),
    };
    if may { Ok(()) } else { Err(Flaw::Forged) }
}

/// Whether the write has not run under an earlier number, and never will. Its router gave it a new one on a leader's
/// word, and keeps the range from forgetting any of them meanwhile.
pub fn is_rid_of(seal: &Seal, ticket: Ticket, summary: &Summary) -> bool {
    seal.former.is_none_or(|(first, last)| {
        summary.sessions.forgotten(Ticket { number: last, ..ticket }).is_some()
            && first >= summary.history.forgot_below
    })
}

/// Checks an entry for a range of this shape. The range's own upkeep needs no seal, since each copy works out from its
/// own data what that may delete.
pub fn check(shape: &Shape, written: &Written, run: &Run, env: &Env) -> Result<(), Flaw> {
    let ticket = written.client.as_ref().map(|(ticket, _)| *ticket);
    let former = run.seal.former;
    let made;
    let command = match (&run.job, ticket, &written.effects[..]) {
        _ if run.meaning != kv::MEANING => return Err(Flaw::Ahead),
        (Job::Set, Some(ticket), [Effect { space: Space::Data, key, value: Some(value) }, ..]) => {
            return check_tag(&run.seal, (&Subject::set(ticket, former, key, value), true), env);
        }
        (Job::Repeat, Some(_), []) | (Job::Expire | Job::Sweep | Job::Open(_), None, _) => return Ok(()),
        (Job::Read(read, ..), None, []) => return check_route(shape, read.route()),
        (Job::Write(command), ..) => command,
        (Job::Abort(command @ Command::Atomic { watches, .. }), ..) if !watches.is_empty() => command,
        (Job::Purge(purge), ..) => {
            may_purge_as_sealed(&run.seal, env)?;
            made = Command::Purge { span: purge.span.clone() };
            &made
        }
        (Job::Import, _, rows) => {
            made = kv::backup::import_of(rows);
            &made
        }
        (Job::Load(id), _, rows) => {
            made = kv::restore::load_of(*id, rows);
            &made
        }
        _ => return Err(Flaw::Forged),
    };
    check_route(shape, command.route())?;
    let subject = Subject::write(ticket.ok_or(Flaw::Forged)?, former, command);
    check_tag(&run.seal, (&subject, command.changes_data()), env)
}

/// An id could be made to expire early by an early date, or by a short life. A merge can set the clock back.
pub fn check_times(
    (shape, applied): (&Shape, &Summary),
    written: &Written,
    run: &Run,
    env: &Env,
) -> Result<(), Flaw> {
    let is_backdated = written.clock_ms.saturating_add(slack_ms(env)) < applied.clock_ms;
    if is_backdated && written.client.is_some() && shape.version == applied.shape.version {
        return Err(Flaw::Forged);
    }
    if run.job != Job::Expire || run.once_ms >= env.limits().once_ms {
        return Ok(());
    }
    let lineage = env.chain.ledger().lineage();
    let lives = lineage.successions().map(|it| it.charter().limits.once_ms);
    lives
        .chain([lineage.first().limits.once_ms])
        .find(|&life| life == run.once_ms)
        .map(drop)
        .ok_or(Flaw::Ahead)
}

/// Another range would not know that it had run, and would find its keys absent.
pub fn check_route(shape: &Shape, route: Route<'_>) -> Result<(), Flaw> {
    if route.lies_in(&shape.span) { Ok(()) } else { Err(Flaw::Forged) }
}

/// For an entry that holds only effects, as those of earlier releases do.
pub fn check_unsealed(env: &Env) -> Result<(), Flaw> {
    match env.chain.ledger().lineage().first().rules {
        _ if env.chain.charter().rules == RulesVersion::V1 => Ok(()),
        RulesVersion::V1 => Err(Flaw::Old),
        _ => Err(Flaw::Forged),
    }
}

fn check_tag(seal: &Seal, (subject, changes_data): (&Subject, bool), env: &Env) -> Result<(), Flaw> {
    let (tag, charter) = (seal.tag_for(env.me), env.chain.charter());
    let role = charter.member(seal.sender).map(|member| member.role);
    let may_send = role == Some(Role::Router) || (role == Some(Role::Reader) && !changes_data);
    let fits = |key: Key| may_send && tag == Some(key.tag(subject));
    if env.key_with(seal.sender).is_some_and(fits) {
        return Ok(());
    }
    let lineage = env.chain.ledger().lineage();
    let mut former_keys = lineage.keys_since(seal.charter, seal.sender);
    if former_keys.any(|public| fits(Key::between(env.chain.identity(), &public))) {
        Ok(())
    } else if seal.charter > charter.number {
        Err(Flaw::Ahead)
    } else if lineage.keys_since(seal.charter, env.me).any(|key| key != env.chain.identity().key.public()) {
        Err(Flaw::Old)
    } else {
        Err(Flaw::Forged)
    }
}

/// For a client's entry on which this copy has got the leader's result.
pub fn receipt(run: &Run, ticket: Option<Ticket>, reply: &Reply, env: &Env) -> Option<Tag> {
    let subject = match &run.job {
        Job::Read(read, _, ticket) => Subject::reply(*ticket, Some(read), reply),
        _ => Subject::reply(ticket?, None, reply),
    };
    Some(env.key_with(run.seal.sender)?.tag(&subject))
}
