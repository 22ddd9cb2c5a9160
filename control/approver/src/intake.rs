//! The checks that what others send for the log must pass first, the cheapest of them foremost.

use countersign_chain::limits::{MAX_ENTRY_MEMORY, MAX_SIGNED_BATCH_BYTES};
use countersign_chain::{
    ChainClient, Claim, Denial, Excuse, FalseEvidence, Handled, Rejection, check_notice, check_size,
};
use countersign_rules::bounds::TESTIMONY_LIFETIME_MS;
use countersign_rules::{Batch, Command, Entry, Refusal, Testimony};
use countersign_types::order::Statements;
use countersign_types::report::Kind;
use countersign_types::{Bytes, Charter, Millis, Now, ProcessId, Signable, Signed, codec};
use serde::de::DeserializeOwned;

use crate::limits::{MAX_LOGGED_NOTICE_BYTES, MAX_RELAYED_AMENDMENTS, MAX_STATEMENTS};

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, codec::DecodeError> {
    codec::decode_within(bytes, MAX_ENTRY_MEMORY)
}

/// A batch in its sender's name, with its encoding. Its signature has yet to be checked.
pub fn batch(chain: &ChainClient, from: ProcessId, bytes: Bytes) -> Handled<(Signed<Batch>, Bytes)> {
    let malformed = |what| Denial::of(Kind::Malformed, from, format!("sent a batch {what}"));
    if bytes.len() > MAX_SIGNED_BATCH_BYTES {
        return Err(malformed(format!("of {} bytes", bytes.len())));
    }
    let batch: Signed<Batch> = decode(&bytes).map_err(|error| malformed(format!("with {error}")))?;
    if batch.signer != from {
        // The sender is to blame, not the signer, whose old words anyone can repeat.
        let (number, signer) = (batch.value.number, chain.charter().name(batch.signer));
        return Err(Denial::of(Kind::Replay, from, format!("sent batch {number} in the name of {signer}")));
    }
    Ok((batch, bytes))
}

/// Whether judging the batch costs no more than judging an honest one could.
pub fn is_affordable(batch: &Batch, charter: &Charter) -> bool {
    let count = |is_counted: fn(&Command) -> bool| batch.commands.iter().filter(|c| is_counted(c)).count();
    count(|command| matches!(command, Command::Amend(_))) <= MAX_RELAYED_AMENDMENTS
        && count(|command| matches!(command, Command::DeclareDead(_))) <= charter.members.len()
}

pub fn statements(
    chain: &ChainClient,
    time_ms: Millis,
    from: ProcessId,
    signed: Signed<Statements>,
) -> Handled<Entry> {
    if signed.value.0.len() > MAX_STATEMENTS {
        return Err(too_many_statements(from));
    }
    admit(chain, time_ms, from, signed, Entry::Statements, |_| None)
}

pub fn too_many_statements(from: ProcessId) -> Denial {
    Denial::of(Kind::Malformed, from, format!("sent more than {MAX_STATEMENTS} statements"))
}

pub fn testimony(
    chain: &mut ChainClient,
    now: Now,
    time_ms: Millis,
    from: ProcessId,
    bytes: &[u8],
) -> Handled<Entry> {
    let signed = decode::<Signed<Testimony>>(bytes)
        .map_err(|error| Denial::of(Kind::Malformed, from, format!("sent testimony with {error}")))?;
    let (Testimony { silent, heard, idle, .. }, map) = (&signed.value, chain.map());
    let life =
        silent.iter().chain(heard).find(|&&life| !map.has_reached(life)).map(|&life| Claim::Life(life));
    if let Some(claim) = life.or(idle.filter(|&term| term > map.term()).map(Claim::Term)) {
        chain.doubt(now, from, claim);
    }
    // Approvers' estimates of the log's time can differ by much, but never lag its last block.
    let is_old = signed.value.time_ms.saturating_add(TESTIMONY_LIFETIME_MS) < chain.map().time_ms();
    let is_early = signed.value.time_ms > time_ms.max(now.unix_ms) + TESTIMONY_LIFETIME_MS;
    let judge = |_: &Refusal| match chain.is_fresh(now) {
        true if is_old => Some(Denial::of(Kind::LateStatement, from, "its testimony came too late to count")),
        true if is_early => Some(Denial::of(Kind::ClockSkew, from, "its testimony is dated far ahead")),
        _ => None,
    };
    admit(chain, time_ms, from, signed, Entry::Testimony, judge)
}

/// `judge` may say what a refusal shows. Otherwise one that can come of bad timing shows nothing.
pub fn admit<T: Signable + Clone>(
    chain: &ChainClient,
    time_ms: Millis,
    from: ProcessId,
    signed: Signed<T>,
    entry: fn(Signed<T>) -> Entry,
    judge: impl FnOnce(&Refusal) -> Option<Denial>,
) -> Handled<Entry> {
    if signed.signer != from {
        return Err(Denial::of(Kind::Malformed, from, format!("sent another's {}", T::PURPOSE)));
    }
    let entry = entry(signed.clone());
    let Err(refusal) = chain.map().admit(time_ms, &entry) else { return Ok(entry) };
    chain.screen(from, &signed)?;
    Err(if let Some(denial) = judge(&refusal) {
        denial
    } else if refusal.is_benign() {
        Excuse::Repeated.into()
    } else if is_behind_charter(chain) {
        Excuse::CannotJudge.into()
    } else if matches!(refusal, Refusal::BadSignature | Refusal::WrongSigner) {
        // An amendment has replaced the key while this was on its way.
        Excuse::Late.into()
    } else {
        Denial::of(refusal.kind(), from, format!("its {} met a refusal: {refusal}", T::PURPOSE))
    })
}

/// Whether others may be signing under a charter that the map has yet to reach.
pub fn is_behind_charter(chain: &ChainClient) -> bool {
    chain.charter().number > chain.map().charter().number
}

/// A proposal's entries, unless it holds one that no honest approver would have pooled. The rules neither read
/// reports nor weigh what an entry costs to replay, so only voters keep those out.
pub fn proposed(chain: &ChainClient, encoded: &[Bytes]) -> Result<Vec<Entry>, Rejection> {
    let is_sound = |entry: &Entry| match entry {
        Entry::Batch(batch) => is_affordable(&batch.value, chain.charter()),
        Entry::Report(bytes) => {
            bytes.len() <= MAX_LOGGED_NOTICE_BYTES
                && decode(bytes).is_ok_and(|notice| {
                    let checked = check_notice(chain.ledger().lineage(), &notice);
                    matches!(checked, Ok(_) | Err(FalseEvidence::Unknown))
                })
        }
        _ => entry.statements().is_none_or(|(_, statements)| statements.len() <= MAX_STATEMENTS),
    };
    check_size(encoded)?;
    encoded.iter().map(|bytes| decode(bytes).ok().filter(is_sound).ok_or(Rejection::Malformed)).collect()
}
