//! Whose signatures count in an entry. A key that has been replaced can sign any past, so it proves nothing here.
//!
//! A node's key ends with the block that replaces it. An honest entry may be on its way then, so those who are
//! [present](Present) speak for themselves.

use countersign_rules::step;
use countersign_types::charter::Endorsed;
use countersign_types::dispute::Settlement;
use countersign_types::order::{Change, Consent, Shape};
use countersign_types::wire::replica::Body;
use countersign_types::{ProcessId, PublicKey, Signable, Signature, Signed};

use crate::action::Actions;
use crate::env::Env;

/// Why a copy cannot take an entry by itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// This program cannot work it out.
    Newer,
    /// It names a charter that this node does not have yet.
    Ahead,
    /// It rests on a key or a right that has lapsed, or only an earlier release logged such entries.
    Old,
    Forged,
}

/// The two that need no signature to back an entry.
#[derive(Clone, Copy)]
pub struct Present {
    /// It offers the entry under today's key.
    pub sender: ProcessId,
    /// This copy would sign the same, or has.
    pub agrees: bool,
}

/// A member's key, and those that it has had since the `oldest` charter.
pub fn keys(id: ProcessId, oldest: Option<u32>, env: &Env) -> impl Iterator<Item = PublicKey> {
    let (charter, lineage) = (env.chain.charter(), env.chain.ledger().lineage());
    let today = charter.role(id).and(charter.member(id)).map(|member| member.key);
    let recent = oldest.into_iter().flat_map(move |number| lineage.keys_since(number, id));
    today.into_iter().chain(recent.filter(move |key| Some(*key) != today))
}

/// Whether a key that the member had under that charter has been replaced or retired.
pub fn is_revoked_since(charter: u32, id: ProcessId, env: &Env) -> bool {
    keys(id, Some(charter), env).count() > keys(id, None, env).count()
}

fn has_signed<T: Signable>(value: &T, by: (ProcessId, Signature), env: &Env) -> bool {
    keys(by.0, None, env).any(|key| key.verifies(&env.chain.identity().cluster, value, &by.1))
}

/// The leader asks the other voters to sign something. One answer is enough for [`countersign`].
pub fn ask(shape: &Shape, question: &Body, env: &Env, out: &mut Actions) {
    for &voter in shape.voters.iter().filter(|voter| voter.node != env.me) {
        out.send(voter, question.clone());
    }
}

/// The leader adds its signature to another voter's. That must be by today's key, so that it logs nothing about to lapse.
pub fn countersign<T: Signable>(
    shape: &Shape,
    value: T,
    theirs: (ProcessId, Signature),
    env: &Env,
) -> Option<[(ProcessId, Signature); 2]> {
    let is_sound = theirs.0 != env.me && shape.has_voter(theirs.0) && has_signed(&value, theirs, env);
    is_sound.then(|| [(env.me, env.chain.identity().sign(value).signature), theirs])
}

/// Checks two voters' signatures, in an entry that names this `charter`.
pub fn check_two<T: Signable + Copy>(
    shape: &Shape,
    value: T,
    (both, charter): ([(ProcessId, Signature); 2], u32),
    Present { sender, agrees }: Present,
    env: &Env,
) -> Result<(), Flaw> {
    let lineage = env.chain.ledger().lineage();
    let counts = |by| has_signed(&value, by, env);
    let was_signed = |(signer, signature)| lineage.was_signed(&Signed { signer, value, signature });
    if both[0].0 == both[1].0 || !both.iter().all(|(signer, _)| shape.has_voter(*signer)) {
        Err(Flaw::Forged)
    } else if both.into_iter().all(counts) {
        Ok(())
    } else if both.into_iter().all(was_signed) {
        // One of any two is honest.
        let is_backed = (agrees && shape.has_voter(env.me))
            || both.into_iter().any(|by| by.0 == env.me && counts(by))
            || both.into_iter().all(|by| by.0 == sender || counts(by));
        if is_backed { Ok(()) } else { Err(Flaw::Old) }
    } else {
        // A node may start from a charter file that is newer than its log.
        Err(if lineage.knows(charter) { Flaw::Forged } else { Flaw::Ahead })
    }
}

/// For a step that is sound by the keys of its order's time.
/// An order that an epoch has made void may begin if it was not void under the `oldest` charter.
/// With `may_begin_void`, it is enough that the voters have consented, which they did while their maps had the order.
pub fn check_step(
    shape: &Shape,
    change: &Change,
    Present { sender, agrees }: Present,
    (oldest, may_begin_void): (Option<u32>, bool),
    env: &Env,
) -> Result<(), Flaw> {
    let (warrant, today) = (&change.warrant, env.chain.charter().number);
    if warrant.header.charter >= today {
        return Ok(());
    }
    let consent = Consent::to(&warrant.order, change.version, change.step);
    let consents = |node| {
        let given = change.consents.iter().find(|(signer, _)| *signer == node);
        (node == env.me && agrees) || given.is_some_and(|&by| node == sender || has_signed(&consent, by, env))
    };
    // A range must end an order that an epoch has made void, but has no cause to begin one.
    let first = oldest.unwrap_or(today);
    let is_void = change.version == warrant.order.version
        && warrant.header.charter < first
        && env.chain.ledger().lineage().through(first).is_void(&warrant.header);
    if (is_void && !may_begin_void) || step::check_consents(shape, change.step, consents).is_err() {
        Err(Flaw::Old)
    } else {
        Ok(())
    }
}

/// For a settlement that the operators of its own charter have signed.
pub fn check_settlement(settlement: &Endorsed<Settlement>, env: &Env) -> Result<(), Flaw> {
    let (lineage, today) = (env.chain.ledger().lineage(), env.chain.charter());
    let is_recent = |oldest| {
        settlement.value.charter >= oldest
            || settlement.is_endorsed(&lineage.cluster(), &lineage.as_of(oldest))
    };
    let counts =
        settlement.is_endorsed(&lineage.cluster(), today) || env.oldest_charter().is_some_and(is_recent);
    if counts { Ok(()) } else { Err(Flaw::Old) }
}
