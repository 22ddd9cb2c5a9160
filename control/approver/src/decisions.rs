//! The operators' decisions that observers bring. A refusal is the observer's answer, and is reported as well
//! if no honest operator would have caused it.

use std::collections::VecDeque;

use countersign_chain::{ChainClient, Claim, Denial, MAX_BLOCK_BYTES, Replayed};
use countersign_rules::bounds::HEAD_LIFETIME_MS;
use countersign_rules::{Entry, Refusal, check_succession};
use countersign_types::block::{Epoch, Header, Succession};
use countersign_types::charter::Endorsed;
use countersign_types::report::{Kind, Report};
use countersign_types::{Charter, ClusterId, Hash, Height, Millis, Now, ProcessId, PublicKey};

use crate::intake;
use crate::limits::REMEMBERED_DECISIONS;

pub enum Submission {
    /// For the pool.
    Valid(Box<Entry>),
    /// An epoch does not wait in the pool: it takes effect on operators' word, and spreads from here.
    Announced,
    Logged(Height),
}

/// Where operators' latest decisions are in the log, so that asking again is answered and not refused.
#[derive(Default)]
pub struct Decisions(VecDeque<(Hash, Height, Millis)>);

/// A decision that operators of one of the last so many charters signed has only been held up.
const RECENT_CHARTERS: u32 = 8;

/// Goes by the tag of an encoded [`Entry`], since the other kinds can cost far more to decode. Tags never change.
fn is_decision(encoded: &[u8]) -> bool {
    const AMENDMENT: u8 = 4;
    const SPLIT: u8 = 8;
    const UNPIN: u8 = 10;
    const MERGE: u8 = 12;
    matches!(encoded.first(), Some(&(AMENDMENT..=SPLIT | UNPIN | MERGE)))
}

impl Decisions {
    pub fn note_block(&mut self, Replayed { block, .. }: &Replayed) {
        for encoded in block.entries.iter().filter(|encoded| is_decision(encoded)) {
            self.0.truncate(REMEMBERED_DECISIONS - 1);
            let Header { height, time_ms, .. } = block.certified.header;
            self.0.push_front((Hash::of("decision", &encoded[..]), height, time_ms));
        }
    }

    pub fn submit(
        &self,
        now: Now,
        time_ms: Millis,
        from: ProcessId,
        encoded: &[u8],
        chain: &mut ChainClient,
    ) -> Result<Submission, String> {
        if encoded.len() > MAX_BLOCK_BYTES {
            return Err(format!(
                "a decision may take {MAX_BLOCK_BYTES} bytes, and this one takes {}",
                encoded.len()
            ));
        }
        if !is_decision(encoded) {
            return Err("only an amendment, epoch, waiver, rebuild, split or merge can be submitted".into());
        }
        let hash = Hash::of("decision", encoded);
        if let Some(&(_, height, logged_ms)) = self.0.iter().find(|(logged, ..)| *logged == hash) {
            // Whoever brought it has had time to see the block.
            if chain.map().time_ms() > logged_ms + HEAD_LIFETIME_MS {
                chain.report(now, refused(Kind::LateDecision, from, &Refusal::NothingNew));
            }
            return Ok(Submission::Logged(height));
        }
        let entry = match intake::decode(encoded).map_err(|error| error.to_string())? {
            Entry::Epoch(epoch) => return announce(now, from, epoch, chain),
            entry => entry,
        };
        let map = chain.map();
        let Err(refusal) = map.admit(time_ms, &entry) else {
            check_holds(now, map.charter(), &entry)?;
            return Ok(Submission::Valid(Box::new(entry)));
        };
        if matches!(&entry, Entry::Amendment(amendment) if amendment.value == **map.charter()) {
            return Err("this charter is in force already".into());
        }
        let is_spent = matches!(refusal, Refusal::NothingNew | Refusal::UnknownRange(_));
        let (lineage, charter) = (chain.ledger().lineage(), map.charter());
        let are_signers_of = |charter: &Charter| signers(&entry).all(|key| charter.operators.contains(key));
        let mut recent = charter.number.saturating_sub(RECENT_CHARTERS)..charter.number;
        let is_withdrawn =
            || recent.clone().any(|it| was_endorsed(&entry, map.cluster(), &lineage.as_of(it)));
        let names_base =
            matches!(entry, Entry::Waiver(_) | Entry::Split(_) | Entry::Merge(_) | Entry::Unpin(_));
        let kind = match refusal.kind() {
            Kind::Unendorsed if is_withdrawn() => Some(Kind::LateDecision),
            Kind::Unendorsed if !names_base && are_signers_of(charter) => Some(Kind::Unendorsed),
            Kind::Unendorsed if !names_base && recent.any(|it| are_signers_of(&lineage.as_of(it))) => {
                Some(Kind::LateDecision)
            }
            // Its base, or its signers as operators, may be in a block that is not here yet.
            Kind::Unendorsed => {
                let next = Claim::Charter(charter.number.saturating_add(1));
                chain.refuse(
                    now,
                    from,
                    Denial::Unless(next, refused(Kind::Unendorsed, from, &refusal).into()),
                );
                None
            }
            // An honest operator's message can be held up, or overtaken by a move or another decision.
            kind => (kind == Kind::Replay || is_spent).then_some(Kind::LateDecision),
        };
        if let Some(kind) = kind.filter(|_| chain.is_fresh(now)) {
            chain.report(now, refused(kind, from, &refusal));
        }
        Err(refusal.to_string())
    }
}

fn refused(kind: Kind, observer: ProcessId, refusal: &Refusal) -> Report {
    Report::observed(kind, observer, None, format!("submitted a decision that was refused: {refusal}"))
}

/// Whether it is a waiver, split or merge that had its signatures under this charter.
fn was_endorsed(entry: &Entry, cluster: ClusterId, charter: &Charter) -> bool {
    match entry {
        Entry::Waiver(it) => it.decides(cluster, charter),
        Entry::Split(it) => it.decides(cluster, charter),
        Entry::Merge(it) => it.decides(cluster, charter),
        Entry::Unpin(it) => it.decides(cluster, charter),
        _ => false,
    }
}

fn signers(entry: &Entry) -> impl Iterator<Item = &PublicKey> {
    let signatures: &[_] = match entry {
        Entry::Amendment(Endorsed { signatures, .. })
        | Entry::Waiver(Endorsed { signatures, .. })
        | Entry::Rebuild(Endorsed { signatures, .. })
        | Entry::Split(Endorsed { signatures, .. })
        | Entry::Merge(Endorsed { signatures, .. })
        | Entry::Unpin(Endorsed { signatures, .. }) => signatures,
        _ => &[],
    };
    signatures.iter().map(|(key, _)| key)
}

/// A hold that is over before it begins would protect nothing, and operators would stop the node trusting in it.
pub fn check_holds(now: Now, present: &Charter, entry: &Entry) -> Result<(), String> {
    let Entry::Amendment(Endorsed { value: next, .. }) = entry else { return Ok(()) };
    let mut changed = present
        .members
        .iter()
        .zip(&next.members)
        .filter(|(a, b)| a.maintenance_until_ms != b.maintenance_until_ms);
    match changed.find(|(_, member)| (1..=now.unix_ms).contains(&member.maintenance_until_ms)) {
        Some((_, member)) => Err(format!(
            "the hold of {} ended {} s ago by this approver's clock; correct whichever clock is wrong, and draft it again",
            member.name,
            (now.unix_ms - member.maintenance_until_ms) / 1_000
        )),
        None => Ok(()),
    }
}

fn announce(
    now: Now,
    from: ProcessId,
    epoch: Endorsed<Epoch>,
    chain: &mut ChainClient,
) -> Result<Submission, String> {
    let (ledger, number) = (chain.ledger(), epoch.value.charter.number);
    if ledger.lineage().epochs_after(0).any(|known| known.value == epoch.value) {
        let is_logged = ledger.map().charter().number >= number;
        return Ok(if is_logged {
            Submission::Logged(epoch.value.parent.height + 1)
        } else {
            Submission::Announced
        });
    }
    let newest = ledger.lineage().newest().number;
    if number <= newest {
        return Err(format!("an epoch's charter needs a number above {newest}, and this one has {number}"));
    }
    if epoch.value.charter.has_lapsed(now.unix_ms) {
        let detail = format!("submitted an epoch with charter {number}, which has lapsed");
        chain.report(now, Report::observed(Kind::LateDecision, from, None, detail));
        return Err("the epoch has lapsed by this approver's date".into());
    }
    check_succession(ledger.map().charter(), &epoch.value.charter).map_err(|error| error.to_string())?;
    let revisions = ledger.lineage().revisions_to([Succession::Epoch(epoch)]);
    chain.learn_epoch(now, &revisions).map_err(|error| error.to_string())?;
    Ok(Submission::Announced)
}

#[cfg(test)]
mod tests {
    use countersign_rules::{OperatorMerge, OperatorSplit, Unpin, Waiver};
    use countersign_types::{Bytes, RangeId, codec};

    use super::*;

    fn unsigned<T>(value: T) -> Endorsed<T> {
        Endorsed { value, signatures: Vec::new() }
    }

    #[test]
    fn the_tag_tells_decisions_from_their_neighbours() {
        let split = OperatorSplit { range: RangeId(0), version: 0, at: Bytes::new() };
        let entries = [
            Entry::Draw { round: 0, shares: Vec::new() },
            Entry::Waiver(unsigned(Waiver { nodes: Vec::new() })),
            Entry::Split(unsigned(split)),
            Entry::Report(Bytes::new()),
            Entry::Unpin(unsigned(Unpin { ranges: Vec::new() })),
            Entry::Merge(unsigned(OperatorMerge { ranges: Vec::new(), until_ms: 0 })),
        ];
        assert_eq!(
            entries.map(|entry| is_decision(&codec::encode(&entry))),
            [false, true, true, false, true, true]
        );
    }
}
