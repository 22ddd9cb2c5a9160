//! The file that goes from the drafter to each signer, and then to whoever submits it.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use countersign_chain::{Ledger, Lineage};
use countersign_credentials::{CharterFile, write_private};
use countersign_rules::{Entry, Rebuild};
use countersign_types::block::Epoch;
use countersign_types::charter::{Change, Endorsed};
use countersign_types::dispute::Settlement;
use countersign_types::{
    Bytes, Charter, ClusterId, Hash, PublicKey, RulesVersion, SecretKey, Signable, codec,
};
use serde::{Deserialize, Serialize};

use super::rebase::rebase;

const HEADING: &[u8] = b"countersign proposal 2\n";
/// Of 0.2.0 and earlier, whose proposals end before `settlement`.
const FIRST_HEADING: &[u8] = b"countersign proposal 1\n";
/// Begins what stands in for a ledger before the first block: the charters alone.
const ONLY_CHARTERS: &[u8] = b"countersign charters\n";
const RIVAL: &str =
    "it was not drafted on the log of the charter file, so its review would mislead; draft it again";

#[derive(Serialize, Deserialize)]
pub struct Proposal {
    cluster: ClusterId,
    /// The certified ledger that it was drafted on. `None` is the genesis.
    snapshot: Option<Bytes>,
    /// They take effect one after another.
    pub decisions: Vec<Entry>,
    /// In place of decisions for the command log.
    pub settlement: Option<Endorsed<Settlement>>,
    /// For an epoch: the newest charter before it that is known, which may be from the branch that it discards.
    #[serde(skip)]
    pub last_charter: Option<Arc<Charter>>,
}

pub fn unsigned<T>(value: T) -> Endorsed<T> {
    Endorsed { value, signatures: Vec::new() }
}

/// The charter that a decision puts in force, if any.
pub fn charter_in(decision: &Entry) -> Option<&Charter> {
    match decision {
        Entry::Amendment(Endorsed { value: charter, .. })
        | Entry::Epoch(Endorsed { value: Epoch { charter, .. }, .. }) => Some(charter),
        _ => None,
    }
}

/// What an amendment must name, so that the log refuses it if `was` is not the charter in force.
fn predecessor(was: &Charter, next: &Charter) -> Option<Hash> {
    (next.rules >= RulesVersion::V4).then(|| was.hash())
}

impl Proposal {
    /// Its amendments are signed as [`Change`]s where they can be, unless they are to be signed `whole`.
    pub fn new(base: &Ledger, mut decisions: Vec<Entry>, whole: bool) -> Self {
        let mut was = &**base.map().charter();
        for decision in &mut decisions {
            if let Entry::Amendment(Endorsed { value: next, .. }) = decision {
                next.follow_cells(was);
                (next.follows, next.lapses_ms, next.recent) = (predecessor(was, next), None, Vec::new());
                if let Some(change) = Change::draft(was, next).filter(|_| !whole) {
                    *next = change
                        .applied_to(was)
                        .expect("a change applies to the charter that it was drafted on");
                }
                was = next;
            }
        }
        Self {
            cluster: base.map().cluster(),
            snapshot: base.checkpoint().map(Bytes::from),
            decisions,
            settlement: None,
            last_charter: None,
        }
    }

    /// `charters` go on from those of `base`.
    pub fn of_epoch(base: &Ledger, charters: &Lineage, epoch: Epoch) -> Self {
        let only_charters = || [ONLY_CHARTERS, &codec::encode(&charters.revisions())].concat();
        Self {
            cluster: base.map().cluster(),
            snapshot: Some(base.checkpoint_with(charters).unwrap_or_else(only_charters).into()),
            decisions: vec![Entry::Epoch(unsigned(epoch))],
            settlement: None,
            last_charter: Some(Arc::new(charters.newest().clone())),
        }
    }

    /// The charter that it would replace, and whose operators must sign.
    pub fn charter(&self, base: &Ledger) -> Arc<Charter> {
        self.last_charter.as_ref().unwrap_or(base.map().charter()).clone()
    }

    /// Returns the proposal and its ledger, which is checked against the reader's own charter file.
    pub fn load(path: &Path, charters: &CharterFile) -> Result<(Self, Ledger)> {
        Self::read(path, charters).with_context(|| format!("cannot use {}", path.display()))
    }

    fn read(path: &Path, charters: &CharterFile) -> Result<(Self, Ledger)> {
        let bytes = fs::read(path)?;
        let body = match bytes.strip_prefix(FIRST_HEADING) {
            Some(body) => [body, &codec::encode(&None::<Endorsed<Settlement>>)].concat(),
            None => {
                bytes.strip_prefix(HEADING).context("it was not written by this version's `draft`")?.to_vec()
            }
        };
        let mut proposal: Self = codec::decode(&body).context("it is damaged; copy it again")?;
        let (theirs, ours) = (proposal.cluster, charters.lineage.cluster());
        ensure!(theirs == ours, "it is for cluster {theirs:?}, and the charter file is for {ours:?}");
        ensure!(
            proposal.decisions.is_empty() == proposal.settlement.is_some(),
            "it decides nothing, or too much"
        );
        let base = match proposal.snapshot.as_ref().filter(|bytes| !bytes.starts_with(ONLY_CHARTERS)) {
            Some(bytes) => Ledger::from_saved(&charters.lineage, bytes).context("its map is not genuine")?,
            None => Ledger::genesis(&charters.genesis)?,
        };
        proposal.check_base(&base, &charters.lineage)?;
        if let [Entry::Epoch(Endorsed { value: Epoch { charter: next, .. }, .. })] = &proposal.decisions[..] {
            let given = proposal.snapshot.as_ref().map(|bytes| -> Result<_> {
                let Some(revisions) = bytes.strip_prefix(ONLY_CHARTERS) else {
                    return Ok(Ledger::saved_charters(&charters.lineage, bytes)?);
                };
                let mut given = base.lineage().clone();
                given.admit_newer(&codec::decode::<Vec<_>>(revisions)?)?;
                Ok(given)
            });
            let given = given.transpose()?;
            given.iter().try_for_each(|given| charters.lineage.check_line(given)).context(RIVAL)?;
            let known =
                given.iter().chain([&charters.lineage]).map(|it| it.as_of(next.number.saturating_sub(1)));
            proposal.last_charter = known.max_by_key(|charter| charter.number).map(Arc::new);
        }
        Ok((proposal, base))
    }

    /// Checks that it builds on the charters that are known to be in force. A signature may give the whole next charter,
    /// and a review shows only how that differs from the one in `base`.
    pub fn check_base(&self, base: &Ledger, known: &Lineage) -> Result<()> {
        if let Some(name) =
            self.decisions.iter().filter_map(charter_in).find_map(|next| known.given_old_key(next))
        {
            bail!("it gives {name} a key that was replaced long ago; make a new one with `key new`");
        }
        let (line, drafted_on, today) = (base.lineage(), base.map().charter(), known.newest());
        known.check_line(line).context(RIVAL)?;
        rebase(&self.decisions, drafted_on, known)?;
        // An epoch may keep another branch than the file's, and its review is also against the file.
        if let [Entry::Epoch(epoch)] = &self.decisions[..] {
            // No review shows that list, which could let old changes be replayed.
            ensure!(!epoch.value.charter.is_change(), "an epoch's charter may list no recent changes");
            return Ok(());
        }
        let is_later =
            drafted_on.number > today.number && (line.holds(today) || line.is_superseded(today.number));
        ensure!(is_later || known.holds(drafted_on), RIVAL);
        let mut was = &**drafted_on;
        for decision in &self.decisions {
            let Some(next) = charter_in(decision) else { continue };
            ensure!(
                matches!(decision, Entry::Amendment(_))
                    && Some(next.number) == was.number.checked_add(1)
                    && match next.is_change() {
                        true => Change::between(was, next).is_some(),
                        false => next.follows == predecessor(was, next),
                    },
                "its steps do not follow charter {}, on which it was drafted",
                drafted_on.number
            );
            was = next;
        }
        Ok(())
    }

    /// Whether the log would take its charter even if the one that it was drafted on were false. That is so for an
    /// epoch, and before the fourth rules.
    pub fn is_unbound(&self) -> bool {
        let is_bound =
            |decision: &&Entry| matches!(decision, Entry::Amendment(it) if it.value.follows.is_some());
        self.decisions.iter().filter(|it| !is_bound(it)).any(|it| charter_in(it).is_some())
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let mut bytes = HEADING.to_vec();
        codec::encode_into(self, &mut bytes);
        Ok(write_private(path, &bytes)?)
    }

    /// `charter` is the one that it would replace.
    pub fn sign(&mut self, key: &SecretKey, charter: &Charter) -> Result<()> {
        self.for_each_endorsement(charter, |scope, it| it.sign(scope, key))
    }

    /// Each comes with what it is signed for.
    fn for_each_endorsement(
        &mut self,
        charter: &Charter,
        mut visit: impl FnMut(&ClusterId, &mut dyn Endorsement),
    ) -> Result<()> {
        let mut was = charter;
        for decision in &mut self.decisions {
            match decision {
                Entry::Amendment(amendment) if amendment.value.is_change() => {
                    let mut change = amendment.change(was).context("its steps do not follow each other")?;
                    visit(&self.cluster, &mut change);
                    amendment.signatures = change.signatures;
                }
                Entry::Rebuild(rebuild) => visit(&Rebuild::scope(self.cluster, was), rebuild),
                Entry::Amendment(_) | Entry::Epoch(_) => visit(&self.cluster, endorsement(decision)?),
                _ => visit(&was.decision_scope(self.cluster), endorsement(decision)?),
            }
            was = charter_in(decision).unwrap_or(was);
        }
        self.settlement.iter_mut().for_each(|settlement| visit(&self.cluster, settlement));
        Ok(())
    }

    /// The operators of `charter` who have signed every decision.
    pub fn signers(&mut self, charter: &Charter) -> Result<Vec<PublicKey>> {
        let mut signers = charter.operators.clone();
        self.for_each_endorsement(charter, |scope, it| {
            signers.retain(|operator| it.is_signed_by(scope, operator))
        })?;
        Ok(signers)
    }
}

/// What all kinds of decision have in common.
trait Endorsement {
    fn sign(&mut self, cluster: &ClusterId, key: &SecretKey);
    fn is_signed_by(&self, cluster: &ClusterId, operator: &PublicKey) -> bool;
}

impl<T: Signable> Endorsement for Endorsed<T> {
    fn sign(&mut self, cluster: &ClusterId, key: &SecretKey) {
        self.signatures.retain(|(operator, _)| *operator != key.public());
        self.signatures.push((key.public(), key.sign(cluster, &self.value)));
    }

    fn is_signed_by(&self, cluster: &ClusterId, operator: &PublicKey) -> bool {
        Endorsed::is_signed_by(self, cluster, operator)
    }
}

fn endorsement(decision: &mut Entry) -> Result<&mut dyn Endorsement> {
    Ok(match decision {
        Entry::Amendment(amendment) => amendment,
        Entry::Epoch(epoch) => epoch,
        Entry::Waiver(waiver) => waiver,
        Entry::Rebuild(rebuild) => rebuild,
        Entry::Split(split) => split,
        Entry::Unpin(unpin) => unpin,
        Entry::Merge(merge) => merge,
        _ => bail!("the proposal holds an entry that is not an operators' decision"),
    })
}
