//! Checking a report with nothing but the charters. Approvers do it before they show an alert, and anyone
//! can do it again offline.

use countersign_rules::Batch;
use countersign_types::block::Vote;
use countersign_types::report::{Evidence, Kind, Notice, Report};
use countersign_types::{Height, ProcessId, Role, Signed, codec};
use serde::{Deserialize, Serialize};

use crate::confirmation::is_signed_by_approvers_of;
use crate::limits::{MAX_DETAIL_BYTES, MAX_ENTRY_MEMORY, MAX_EVIDENCE_BYTES, MAX_SIGNED_BATCH_BYTES};
use crate::lineage::{CertificateError, Lineage};

/// How much a notice shows to someone who trusts only the charter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Finding {
    /// The reporter signed it. Whatever it attached, the blame rests on its word.
    Attested,
    /// The accused signed what is attached. An audit of the log shows whether that broke the rules.
    Signed,
    /// The signatures attached contradict each other.
    Proven,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FalseEvidence {
    #[error("the reporter did not sign it")]
    Unsigned,
    /// Not the reporter's fault.
    #[error("it rests on a charter or a member that is not known here")]
    Unknown,
    #[error("it is too large")]
    TooLarge,
    #[error("its role cannot observe that")]
    NotObservable,
    #[error("its evidence does not show what it says")]
    Unsupported,
    /// Only a process that has replayed the block can find this.
    #[error("that block is in the log, and replays correctly here")]
    SoundBlock,
    /// It may have been true once. See [`rests_on_replaced_keys`].
    #[error("its evidence rests on keys that have been replaced")]
    ReplacedKey,
}

pub fn check_notice(lineage: &Lineage, notice: &Signed<Notice>) -> Result<Finding, FalseEvidence> {
    use Kind::*;
    let (charter, report) = (lineage.newest(), &notice.value.report);
    let reporter = charter.member(notice.signer).ok_or(FalseEvidence::Unknown)?;
    require(report.detail.len() <= MAX_DETAIL_BYTES && fits(&report.evidence), FalseEvidence::TooLarge)?;
    require(lineage.was_signed(notice), FalseEvidence::Unsigned)?;
    require(report.culprit.is_none_or(|id| charter.member(id).is_some()), FalseEvidence::Unknown)?;
    let accused = report.culprit.and_then(|id| charter.member(id)).map(|member| member.role);
    require(could_observe(reporter.role, report, accused), FalseEvidence::NotObservable)?;

    let blames = |signer: ProcessId| report.culprit == Some(signer);
    let (holds, finding) = match (report.kind, &report.evidence) {
        (Fork, Evidence::Fork(fork)) => {
            let newer = fork.0.header.charter.max(fork.1.header.charter);
            require(lineage.knows(newer), FalseEvidence::Unknown)?;
            let guilty = |signers: Vec<_>| report.culprit.is_none_or(|culprit| signers.contains(&culprit));
            (lineage.verify_fork(fork).is_some_and(guilty), Finding::Proven)
        }
        (DoubleVote, Evidence::Votes(votes)) => {
            let [a, b] = &**votes;
            let conflict = a.value != b.value && a.value == Vote { block: a.value.block, ..b.value };
            (
                conflict
                    && votes.iter().all(|v| blames(v.signer) && lineage.was_signed_since(v.value.charter, v)),
                Finding::Proven,
            )
        }
        (InvalidBlock, Evidence::Header(certified)) => {
            match lineage.verify(&certified.header, &certified.certificate) {
                Err(CertificateError::UnknownCharter(_)) => return Err(FalseEvidence::Unknown),
                verdict => (
                    verdict.is_ok() && certified.certificate.signatures.iter().any(|&(id, _)| blames(id)),
                    Finding::Signed,
                ),
            }
        }
        (Fork | DoubleVote | InvalidBlock, _) => (false, Finding::Attested),
        (UncertifiedChain, Evidence::Header(certified)) => {
            (lineage.verify(&certified.header, &certified.certificate).is_err(), Finding::Attested)
        }
        (_, Evidence::Batch(bytes)) => {
            let batch = codec::decode_within::<Signed<Batch>>(bytes, MAX_ENTRY_MEMORY);
            (batch.is_ok_and(|batch| blames(batch.signer) && lineage.was_signed(&batch)), Finding::Signed)
        }
        (ForgedMembership | ForgedSnapshot | Trespass, Evidence::Change { .. }) | (_, Evidence::Observed) => {
            (true, Finding::Attested)
        }
        (_, Evidence::Change { .. } | Evidence::Header(_) | Evidence::Fork(_) | Evidence::Votes(_)) => {
            (false, Finding::Attested)
        }
    };
    require(holds, FalseEvidence::Unsupported).map(|()| finding)
}

/// Whether the signatures attached are not those of today's keys. Whoever has the old ones can make such evidence at
/// any time, so it shows nothing against the members who have replaced them.
pub fn rests_on_replaced_keys(lineage: &Lineage, report: &Report) -> bool {
    let (cluster, today) = (lineage.cluster(), lineage.newest());
    let is_replaced = |certified| !is_signed_by_approvers_of(today, certified);
    match (report.kind, &report.evidence) {
        (_, Evidence::Fork(fork)) => is_replaced(&fork.0) || is_replaced(&fork.1),
        (Kind::InvalidBlock, Evidence::Header(certified)) => is_replaced(certified),
        (_, Evidence::Votes(votes)) => !votes.iter().all(|vote| vote.is_authentic(&cluster, today)),
        (_, Evidence::Batch(bytes)) => codec::decode_within::<Signed<Batch>>(bytes, MAX_ENTRY_MEMORY)
            .is_ok_and(|batch| !batch.is_authentic(&cluster, today)),
        (_, Evidence::Observed | Evidence::Change { .. } | Evidence::Header(_)) => false,
    }
}

/// Whether a process of this role is ever placed to see such a thing. Most reports rest on the reporter's
/// word, so this is what keeps a stolen coordinator or router key from accusing whomever it likes.
fn could_observe(reporter: Role, report: &Report, accused: Option<Role>) -> bool {
    use Kind::*;
    match report.kind {
        _ if matches!(report.evidence, Evidence::Batch(_)) => reporter == Role::Approver,
        Fork | InvalidBlock | StaleHead => true,
        // These two have links to approvers only.
        UncertifiedChain | RivalHead | Flood | ReplacedKey | SlowSource => {
            !matches!(reporter, Role::Coordinator | Role::Observer)
                || matches!(accused, None | Some(Role::Approver))
        }
        WrongRole | KeyShared | Malformed | DiskDamaged | LearnerStalled => {
            matches!(reporter, Role::Node | Role::Approver)
        }
        ForgedMembership | ForgedSnapshot | Trespass | DeathDisputed | StallDisputed | DiskOld | DiskFull
        | CopyDiverged | CopiesDisputed | AnswersDiffer | SingleSource | WritesDropped | ForkedRange
        | DisputeSettled | TagTooLarge | ForgedWrite | RepairHeld | LeaderDoubted | FeedStalled => {
            reporter == Role::Node
        }
        FeedGap => matches!(reporter, Role::Node | Role::Reader) && accused == Some(reporter),
        PlainArchive => reporter == Role::Reader && accused == Some(reporter),
        RecordsDelayed => {
            matches!(reporter, Role::Node | Role::Router | Role::Reader) && accused == Some(reporter)
        }
        FalseAnswer => matches!(reporter, Role::Router | Role::Reader) && accused == Some(Role::Node),
        IllegalCommand
        | Replay
        | Unendorsed
        | FalseDeath
        | CoordinatorIdle
        | InvalidProposal
        | DoubleVote
        | ClockSkew
        | FalseReport
        | Drift
        | PossibleDataLoss
        | LateBatch
        | LateDecision
        | LateStatement
        | LateProposal
        | TestimonyDisputed
        | UnreachableDestination => reporter == Role::Approver,
    }
}

/// The charter and the height at which the report's proof shows that approvers misbehaved, if it has one. Unlike
/// a date this is not the reporter's word, so no one can pass an old proof off as the newest.
pub fn proven_at(report: &Report) -> Option<(u32, Height)> {
    match (report.kind, &report.evidence) {
        (Kind::Fork, Evidence::Fork(fork)) => Some((fork.0.header.charter, fork.0.header.height)),
        (Kind::InvalidBlock, Evidence::Header(certified)) => {
            Some((certified.header.charter, certified.header.height))
        }
        (Kind::DoubleVote, Evidence::Votes(votes)) => Some((votes[0].value.charter, votes[0].value.height)),
        _ => None,
    }
}

/// Whether a notice may carry this evidence.
pub(crate) fn fits(evidence: &Evidence) -> bool {
    match evidence {
        Evidence::Batch(bytes) => bytes.len() <= MAX_SIGNED_BATCH_BYTES,
        other => codec::size(other) <= MAX_EVIDENCE_BYTES,
    }
}

fn require(condition: bool, otherwise: FalseEvidence) -> Result<(), FalseEvidence> {
    if condition { Ok(()) } else { Err(otherwise) }
}
