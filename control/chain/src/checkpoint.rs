//! A ledger as bytes, for a newcomer or for the next start. Everything in it is checked against the genesis:
//! the charters by operators' signatures, the map and the open orders by certified headers.

use std::borrow::Cow;
use std::sync::Arc;

use countersign_rules::Map;
use countersign_types::block::{CertifiedHeader, Succession};
use countersign_types::charter::UnknownRules;
use countersign_types::codec::{self, DecodeError};
use countersign_types::order::Order;
use countersign_types::revision::Revision;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::limits::{CHECKPOINT_SWELL, MAX_ENTRY_MEMORY, SWELLING_BYTES};
use crate::lineage::{CertificateError, Lineage, SuccessionError};
use crate::merkle::Tree;
use crate::warrants::{Issue, Warrants};

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Charters(#[from] SuccessionError),
    #[error("a certificate is not valid: {0}")]
    Uncertified(#[from] CertificateError),
    #[error("its map is not the one that approvers certified")]
    OtherMap,
    #[error("its open orders are not the ones that approvers certified")]
    OtherOrders,
    #[error("it ends in charter {0}, which its map has not put in force")]
    Unlogged(u32),
    /// Not a fault of the sender, which may have been left there.
    #[error("it is of a branch that an epoch has discarded")]
    Superseded,
    /// Operators have signed a charter whose rules are newer than this program. Whether the log holds it, the
    /// checkpoint cannot show.
    #[error("{}", UnknownRules(.0.newest().rules))]
    UnknownRules(Box<Lineage>),
}

/// The first format had no heading, and held each charter whole. None of its checkpoints can begin like this.
const HEADING: &[u8] = b"ledger 2\n";

#[derive(Serialize, Deserialize)]
struct Checkpoint<'a, Step> {
    charters: Vec<Step>,
    certified: Cow<'a, CertifiedHeader>,
    /// All orders of each block that has an open one.
    issues: Issues<'a>,
    map: Cow<'a, Map>,
}

type Issues<'a> = Vec<(Cow<'a, CertifiedHeader>, Cow<'a, [Order]>)>;

/// The most that decoding a checkpoint may take.
fn memory_for(checkpoint: &[u8]) -> usize {
    let first = checkpoint.len().min(SWELLING_BYTES);
    MAX_ENTRY_MEMORY + CHECKPOINT_SWELL.0 * first + CHECKPOINT_SWELL.1 * (checkpoint.len() - first)
}

/// Decodes the map only once the certified header before it has been checked.
fn open<Step: DeserializeOwned>(
    lineage: &Lineage,
    body: &[u8],
    memory_bytes: usize,
) -> Result<(CertifiedHeader, Issues<'static>, Map), CheckpointError> {
    let (_, certified): (Vec<Step>, CertifiedHeader) = codec::decode_prefix(body, memory_bytes)?;
    lineage.verify(&certified.header, &certified.certificate)?;
    let Checkpoint::<Step> { issues, map, .. } = codec::decode_within(body, memory_bytes)?;
    Ok((certified, issues, map.into_owned()))
}

/// Bounds a checkpoint as it arrives in parts, so that a liar cannot fill the receiver's memory.
///
/// A checkpoint begins with every charter, and routine amendments add to those for as long as the cluster lives. So the
/// limit is for the rest. Charters come on top of it, as far as the receiver has them or its operators have signed them.
#[derive(Default)]
pub struct Allowance {
    charters_bytes: u64,
}

impl Allowance {
    /// Whether to go on with a checkpoint of `total_bytes` that begins with `held`.
    pub fn admits(&mut self, known: &Lineage, held: &[u8], total_bytes: u64, limit_bytes: u64) -> bool {
        // The charters may not have ended yet. Checking them anew only as `held` doubles keeps the work linear.
        let fits = |charters_bytes: u64| {
            total_bytes <= limit_bytes + charters_bytes || held.len() as u64 <= 2 * charters_bytes
        };
        if !fits(self.charters_bytes) {
            self.charters_bytes = genuine_bytes(known, held);
        }
        fits(self.charters_bytes)
    }
}

/// The size of the `known` charters, and of the later ones that follow from them at the start of a checkpoint.
fn genuine_bytes(known: &Lineage, held: &[u8]) -> u64 {
    let (mut lineage, mut rest) = (known.clone(), held.strip_prefix(HEADING).unwrap_or_default());
    let mut memory_bytes = memory_for(held);
    let count = codec::take_within(&mut rest, &mut memory_bytes, 0).unwrap_or(0_u64);
    let revisions =
        (0..count).map_while(|_| codec::take_within(&mut rest, &mut memory_bytes, MAX_ENTRY_MEMORY));
    // Those before the first false one count.
    _ = lineage.admit_each(revisions);
    codec::size(&lineage.revisions()) as u64
}

impl Ledger {
    /// `None` at the genesis, which everyone has.
    pub fn checkpoint(&self) -> Option<Vec<u8>> {
        self.checkpoint_with(&self.lineage)
    }

    /// The same, for a file that also holds the charters which a longer branch has added to its own.
    pub fn checkpoint_with(&self, charters: &Lineage) -> Option<Vec<u8>> {
        let issues =
            self.warrants.issues().map(|issue| (Cow::Borrowed(&issue.certified), issue.orders[..].into()));
        let checkpoint = Checkpoint {
            charters: charters.revisions(),
            certified: Cow::Borrowed(self.certified.as_ref()?),
            issues: issues.collect(),
            map: Cow::Borrowed(&self.map),
        };
        let mut bytes = HEADING.to_vec();
        codec::encode_into(&checkpoint, &mut bytes);
        Some(bytes)
    }

    /// Checks and opens another process's checkpoint, whose charters must [agree](Lineage::check_line) with `known`.
    /// The keys that certify it may have been replaced since: see [`Confirmation`](crate::Confirmation).
    pub fn from_checkpoint(known: &Lineage, bytes: &[u8]) -> Result<Self, CheckpointError> {
        let ledger = Self::open(known, bytes)?;
        known.check_line(&ledger.lineage).map_err(|error| {
            match known.is_superseded(ledger.lineage.newest().number) {
                true => CheckpointError::Superseded,
                false => error.into(),
            }
        })?;
        match ledger.lineage.newest().number {
            newest if newest > ledger.newest_in_force() => Err(CheckpointError::Unlogged(newest)),
            _ => Ok(ledger),
        }
    }

    /// The same for a checkpoint from a file. It may end in an amendment that its writer was too old to replay, or
    /// that 0.3.0 took on an approver's word. That is left out, and comes again with its block if it has one.
    /// Only the genesis of `known` is used, so the caller must compare the charters with its own.
    pub fn from_saved(known: &Lineage, bytes: &[u8]) -> Result<Self, CheckpointError> {
        let mut ledger = Self::open(known, bytes)?;
        ledger.lineage = ledger.lineage.through(ledger.newest_in_force());
        Ok(ledger)
    }

    /// Every charter in such a file. Operators have signed each, but the file need not show that it came into force.
    pub fn saved_charters(known: &Lineage, bytes: &[u8]) -> Result<Lineage, CheckpointError> {
        Ok(Self::open(known, bytes)?.lineage)
    }

    /// An epoch takes effect on operators' word, and an amendment only through a block.
    fn newest_in_force(&self) -> u32 {
        let logged = self.map.charter().number;
        self.lineage.epochs_after(logged).next_back().map_or(logged, |epoch| epoch.value.charter.number)
    }

    fn open(known: &Lineage, bytes: &[u8]) -> Result<Self, CheckpointError> {
        // The charters come first, whatever later rules make of the rest.
        let memory_bytes = memory_for(bytes);
        let body = bytes.strip_prefix(HEADING);
        let charters: Vec<Arc<Revision>> = match body {
            Some(body) => codec::decode_prefix(body, memory_bytes)?,
            None => known.revisions_to(codec::decode_prefix::<Vec<Succession>>(bytes, memory_bytes)?),
        };
        let mut lineage = known.origin();
        lineage.admit_newer(&charters)?;
        let opened = match body {
            Some(body) => open::<Arc<Revision>>(&lineage, body, memory_bytes),
            None => open::<Succession>(&lineage, bytes, memory_bytes),
        };
        let (certified, issues, map) = match opened {
            Err(_) if lineage.newest().rules.check_known().is_err() => {
                return Err(CheckpointError::UnknownRules(Box::new(lineage)));
            }
            opened => opened?,
        };

        // Approvers may vouch for placement, but only operators for a charter.
        let chartered = lineage.holds(map.charter()) && certified.header.charter <= map.charter().number;
        let is_its_map =
            map.digest() == certified.header.map_digest && map.height() == certified.header.height;
        if !(chartered && is_its_map) {
            return Err(CheckpointError::OtherMap);
        }
        let mut warrants = Warrants::default();
        for (certified, orders) in issues {
            lineage.verify(&certified.header, &certified.certificate)?;
            let tree = Tree::of(&orders);
            if tree.root() != certified.header.orders_root {
                return Err(CheckpointError::OtherOrders);
            }
            warrants
                .add(Issue { certified: certified.into_owned(), orders: orders.into_owned(), tree }, &map);
        }
        if warrants.len() != map.orders().len() {
            return Err(CheckpointError::OtherOrders);
        }
        Ok(Self {
            lineage,
            map,
            head: certified.header.head(),
            certified: Some(certified),
            warrants,
            past: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use countersign_rules::Entry;
    use countersign_testbed::{self as testbed, Testbed};
    use countersign_types::block::{Block, Certificate, CertifiedBlock, Epoch, Phase, Vote};
    use countersign_types::charter::Endorsed;
    use countersign_types::wire::policy::MessageKind;
    use countersign_types::{Charter, Role, RulesVersion};

    use super::*;

    fn log(ledger: &mut Ledger, keys: &Testbed, entry: Entry) {
        let mut draft = ledger.draft(keys.time_ms).unwrap();
        draft.push(&entry, codec::encode(&entry).into()).unwrap();
        let block = certify(keys, draft.finish());
        ledger.extend(block).unwrap();
    }

    fn certify(keys: &Testbed, Block { header, entries }: Block) -> Arc<CertifiedBlock> {
        let (charter, height, block) = (header.charter, header.height, Some(header.hash()));
        let vote = Vote { charter, height, round: 0, phase: Phase::Precommit, block };
        let sign = |id| (id, keys.identity(id).sign(vote).signature);
        let signatures = keys.with_role(Role::Approver).into_iter().map(sign).collect();
        let certified = CertifiedHeader { header, certificate: Certificate { round: 0, signatures } };
        Arc::new(CertifiedBlock { certified, entries })
    }

    fn next_charter(ledger: &Ledger, weight: u32) -> Charter {
        let mut charter = Charter::clone(ledger.map().charter());
        charter.number += 1;
        charter
            .members
            .iter_mut()
            .skip(charter.number as usize % 30)
            .step_by(30)
            .for_each(|m| m.weight = weight);
        charter
    }

    /// 450 nodes, of which each amendment changes one rack.
    fn amended(times: u32) -> (Ledger, Testbed) {
        let genesis = testbed::genesis(450, 30, 8);
        let (mut ledger, keys) = (Ledger::genesis(&genesis).unwrap(), Testbed::from_genesis(&genesis));
        for weight in 2..2 + times {
            let amendment = keys.endorse(next_charter(&ledger, weight));
            log(&mut ledger, &keys, Entry::Amendment(amendment));
        }
        (ledger, keys)
    }

    #[test]
    fn an_amendment_adds_to_a_checkpoint_only_what_it_changes() {
        let (ledger, _) = amended(100);
        let bytes = ledger.checkpoint().unwrap();
        assert!(bytes.len() < 100 * codec::size(ledger.lineage().newest()) / 10, "{} bytes", bytes.len());
        let opened = Ledger::from_checkpoint(ledger.lineage(), &bytes).unwrap();
        assert!(opened.lineage().successions().eq(ledger.lineage().successions()));
    }

    fn with_every_node_held(times: u64) -> Ledger {
        let (mut ledger, keys) = amended(0);
        for until_ms in 1..=times {
            let mut charter = next_charter(&ledger, 1);
            charter.members[..450].iter_mut().for_each(|node| node.maintenance_until_ms = until_ms);
            log(&mut ledger, &keys, Entry::Amendment(keys.endorse(charter)));
        }
        ledger
    }

    /// How much of the checkpoint is taken, in parts of 50 kB, if all but its charters may have 100 kB.
    fn taken(known: &Lineage, checkpoint: &[u8], total_bytes: usize) -> usize {
        let mut allowance = Allowance::default();
        let mut ends = (50_000..checkpoint.len()).step_by(50_000);
        let refused =
            ends.find(|&end| !allowance.admits(known, &checkpoint[..end], total_bytes as u64, 100_000));
        refused.unwrap_or(checkpoint.len())
    }

    #[test]
    fn a_checkpoint_is_taken_however_often_nodes_are_held_and_however_old_the_charter_file_is() {
        let ledger = with_every_node_held(60);
        let (checkpoint, lineage) = (ledger.checkpoint().unwrap(), ledger.lineage());
        assert!(checkpoint.len() > 1_000_000);
        for known in [0, 30, 60].map(|number| lineage.through(number)) {
            assert_eq!(taken(&known, &checkpoint, checkpoint.len()), checkpoint.len());
        }
    }

    #[test]
    fn only_signed_charters_add_to_what_a_checkpoint_may_have() {
        let ledger = with_every_node_held(20);
        let (known, genuine) = (ledger.lineage().origin(), ledger.checkpoint().unwrap());
        let padded = [&genuine[..], &vec![0; 10 * genuine.len()]].concat();
        assert!(taken(&known, &padded, padded.len()) <= 2 * genuine.len());

        let unsigned = ledger.lineage().successions().map(|step| {
            Succession::Amendment(Endorsed { value: step.charter().clone(), signatures: Vec::new() })
        });
        let forged = [HEADING, &codec::encode(&known.revisions_to(unsigned))].concat();
        assert_eq!(taken(&known, &forged, forged.len()), 50_000);
    }

    #[test]
    fn years_of_holds_leave_a_checkpoint_that_opens_and_charters_that_can_be_sent() {
        let ledger = with_every_node_held(140);
        let mut lineage = ledger.lineage().origin();
        Ledger::from_checkpoint(&lineage, &ledger.checkpoint().unwrap()).unwrap();

        let mut pages = 0;
        while let page @ [_, ..] = &ledger.lineage().page_after(lineage.newest().number)[..] {
            let (bytes, kind) = (codec::encode(&page), MessageKind::Charters);
            assert!(bytes.len() < kind.max_bytes());
            lineage
                .admit_newer(&codec::decode_within::<Vec<_>>(&bytes, kind.max_memory_bytes()).unwrap())
                .unwrap();
            pages += 1;
        }
        assert!(pages > 1 && lineage.newest() == ledger.lineage().newest());
    }

    #[test]
    fn a_checkpoint_opens_after_an_epoch_that_skips_the_most_ids() {
        let (mut ledger, keys) = amended(1);
        let charter = Charter { number: 1_000, ..next_charter(&ledger, 3) };
        let epoch = keys.endorse(Epoch { parent: ledger.head(), charter });
        ledger.learn_epoch(&ledger.lineage().revisions_to([Succession::Epoch(epoch.clone())])).unwrap();
        log(&mut ledger, &keys, Entry::Epoch(epoch));
        let opened = Ledger::from_checkpoint(ledger.lineage(), &ledger.checkpoint().unwrap()).unwrap();
        assert!(opened.map().next_range_id().0 > countersign_rules::bounds::MAX_IDS_SKIPPED);
    }

    #[test]
    fn a_checkpoint_with_whole_charters_still_opens() {
        let (ledger, _) = amended(3);
        let (charters, issues): (Vec<Succession>, Vec<()>) =
            (ledger.lineage().successions().collect(), vec![]);
        let bytes = codec::encode(&(charters, ledger.certified.as_ref().unwrap(), issues, ledger.map()));
        assert_eq!(
            Ledger::from_checkpoint(ledger.lineage(), &bytes).unwrap().checkpoint(),
            ledger.checkpoint()
        );
    }

    #[test]
    fn a_block_or_checkpoint_under_unknown_rules_yields_their_charter_only_if_operators_signed_it() {
        let (ledger, keys) = amended(1);
        let later = Charter { rules: RulesVersion(99), ..next_charter(&ledger, 3) };
        for is_signed in [true, false] {
            let (mut ledger, mut amendment) = (ledger.clone(), keys.endorse(later.clone()));
            amendment.signatures.truncate(if is_signed { 2 } else { 1 });

            let steps = ledger.lineage().successions().chain([Succession::Amendment(amendment.clone())]);
            let checkpoint = [HEADING, &codec::encode(&ledger.lineage().revisions_to(steps)), b"?"].concat();
            let error = Ledger::from_checkpoint(ledger.lineage(), &checkpoint).err().unwrap();
            assert_eq!(
                matches!(error, CheckpointError::UnknownRules(it) if *it.newest() == later),
                is_signed
            );

            let mut block = ledger.draft(keys.time_ms).unwrap().finish();
            block.entries = vec![codec::encode(&Entry::Amendment(amendment)).into()];
            block.header.entries_root = Tree::of(&block.entries).root();
            assert_eq!(ledger.extend(certify(&keys, block)).unwrap_err().is_unknown_rules(), is_signed);
            assert_eq!(*ledger.lineage().newest() == later, is_signed);
        }
    }

    #[test]
    fn a_revision_counts_only_on_top_of_the_charters_before_it() {
        let (ledger, _) = amended(3);
        let (mut lineage, mut revisions) = (ledger.lineage().origin(), ledger.lineage().revisions());
        lineage.admit_newer(&revisions[..1]).unwrap();
        revisions.remove(0);
        assert_eq!(lineage.admit_newer(&revisions), Err(SuccessionError::Unendorsed(2)));
    }

    #[test]
    fn the_logs_amendment_replaces_a_rival_that_came_with_an_epoch() {
        let (mut ledger, keys) = amended(1);
        let [logged, rival] = [7, 8].map(|weight| keys.endorse(next_charter(&ledger, weight)));
        let (mut ahead, charter) = (ledger.clone(), Charter { number: 3, ..rival.value.clone() });
        log(&mut ahead, &keys, Entry::Amendment(logged.clone()));
        let epoch = Succession::Epoch(keys.endorse(Epoch { parent: ahead.head(), charter }));
        let told = ledger.lineage().revisions_to([Succession::Amendment(rival), epoch.clone()]);
        assert_eq!(ledger.learn_epoch(&told), Ok(true));

        log(&mut ledger, &keys, Entry::Amendment(logged));
        assert!(ledger.lineage().successions().eq(ahead.lineage().successions().chain([epoch])));
    }
}
