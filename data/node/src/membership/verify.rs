//! What a copy accepts from another: an entry that keeps within the range, and a membership, from an entry or an
//! image, only with proof that it was certified and that a quorum consented.

use countersign_chain::{Claim, Denial, Excuse, StepError, WarrantError};
use countersign_kv as kv;
use countersign_raft::Verdict;
use countersign_rules::step::StepRefusal;
use countersign_types::clock::{Elapsed, Outlived};
use countersign_types::command::Command;
use countersign_types::dispute::DisputeStep;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::order::{Change, Consent, Shape};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::raft::opens_after;
use countersign_types::wire::replica::{Action as Entry, Job, Summary, Written};
use countersign_types::{ProcessId, Signed};

use crate::action::Action;
use crate::burden::{self, Burden};
use crate::env::Env;
use crate::limits::NOTES_WORK;
use crate::range::decoded::Decoded;
use crate::range::payload::Payload;
use crate::range::state::Verified;
use crate::range::{disputed, evaluate};
use crate::trust::clock::StatedTimes;
use crate::trust::seconds::Leeway;
use crate::trust::signers::{self, Flaw, Present};
use crate::trust::{clock, lives, seals};

/// Why something is not accepted.
enum Objection {
    /// It rests on something that this node's chain does not hold, or not yet.
    Ahead(Claim),
    /// The map has moved on, as it does while a deposed leader still sends.
    Outdated,
    Forged(String),
}

impl Objection {
    fn to(change: &Change, error: StepError, from: ProcessId, env: &Env) -> Self {
        match error {
            StepError::Warrant(WarrantError::Unknown) => {
                Self::Ahead(Claim::Charter(change.warrant.header.charter))
            }
            StepError::Refused(StepRefusal::TooFewConsents)
                if let Some(claim) = env.chain.charter_ahead_at(from) =>
            {
                Self::Ahead(claim)
            }
            StepError::Early => Self::Ahead(Claim::Block(change.warrant.header.head())),
            StepError::Outdated => Self::Outdated,
            forged => Self::Forged(forged.to_string()),
        }
    }

    /// `report` makes the report from its detail.
    fn raise(self, from: ProcessId, report: impl FnOnce(String) -> Report, out: &mut Vec<Action>) {
        let denial = match self {
            Self::Ahead(claim) => {
                Denial::unless(claim, report(format!("R4: it rests on {claim}, which the log does not hold")))
            }
            Self::Outdated => Excuse::Late.into(),
            Self::Forged(detail) => {
                out.push(Action::Shun(from));
                report(detail).into()
            }
        };
        out.push(Action::Refuse(from, denial));
    }
}

/// What decides the fate of an entry that no router is known to have sent.
#[derive(Clone, Copy)]
pub struct Sender {
    pub node: ProcessId,
    /// It made the entry, so it cannot have been deceived by an earlier leader.
    pub is_author: bool,
    /// The first new entry is an earlier leader's, which may have given this copy other entries before it.
    pub is_heir: bool,
    /// A second voter holds the same entries.
    pub is_seconded: bool,
}

/// Checks the entries of one message.
pub struct EntryCheck<'a> {
    pub from: Sender,
    /// The last consent that this copy gave, which need not be verified.
    pub own: Option<&'a Signed<Consent>>,
    /// What else it could sign now, if an entry may rest on a replaced key.
    pub could_sign: Option<&'a (Elapsed, Outlived)>,
    /// The node can take no more data for now. The leader will send it again.
    pub is_swamped: bool,
    /// Set at an entry that this copy can never take, although the range may have committed it.
    pub is_stuck: bool,
    /// Set at an entry that this copy can take only if a second voter holds it.
    pub needs_second: bool,
    /// As [`takes_named`](crate::range::opening::takes_named) says of the log so far.
    pub takes_named_opening: bool,
    pub times: StatedTimes,
    pub leeway: Leeway,
    pub env: &'a Env,
    pub out: &'a mut Vec<Action>,
    pub decoded: &'a mut Decoded,
    pub burden: Burden,
}

impl EntryCheck<'_> {
    /// `shape` is the membership just before the entry.
    pub fn check(&mut self, shape: &Shape, payload: &[u8]) -> Verdict<Verified> {
        let rules = self.env.chain.charter().rules;
        let (entry, write) = match Payload::read(payload, burden::max_memory_bytes(rules)) {
            Ok(read) => read,
            Err(error) => {
                return self.refuse_malformed(shape, &format!("an entry that cannot be read: {error}"));
            }
        };
        let verdict = match &entry {
            _ if burden::is_oversized(&entry, rules) => {
                self.refuse_malformed(shape, "an entry that is larger than any command makes")
            }
            _ if !self.burden.admits(&entry, payload.len()) => Verdict::Refuse,
            _ if payload.is_empty() || opens_after(payload).is_some() => Verdict::Accept,
            Payload::Other(other) if matches!(**other, Entry::Change(_)) => self.judge(shape, other),
            _ if shape.is_frozen => self.refuse_malformed(shape, "an entry for a range that is frozen"),
            _ if entry
                .stated()
                .is_some_and(|it| !it.effects.iter().all(|effect| kv::owns(&shape.span, effect))) =>
            {
                let report =
                    |detail| Report::observed(Kind::Trespass, self.from.node, Some(shape.range), detail);
                Objection::Forged("it wrote outside the range".into()).raise(
                    self.from.node,
                    report,
                    self.out,
                );
                Verdict::Refuse
            }
            Payload::Work(work) if !is_possible(&work.job) => {
                self.refuse_malformed(shape, "a command that no router may send")
            }
            _ if self.is_swamped && adds_data(&entry) => Verdict::Refuse,
            Payload::Work(work) => {
                let ends_ids = matches!(work.job, Job::Expire) && work.clock.has_outlived(0);
                self.takes_named_opening &= work.meaning <= kv::FIRST_MEANING;
                let is_excused =
                    |flaw| flaw == Flaw::Old && self.takes_named_opening && matches!(work.job, Job::Open(_));
                let seal = seals::check(shape, work, write, self.leeway.oldest_charter, self.env)
                    .or_else(|flaw| if is_excused(flaw) { Ok(()) } else { Err(flaw) })
                    .and_then(|()| {
                        lives::check(shape, work, (self.from.node, self.could_sign.map(|it| it.1)), self.env)
                    })
                    .and_then(|()| self.times.check(work.clock.now_ms, ends_ids, self.env));
                self.judge_seal(shape, seal)
            }
            Payload::Other(other) => self.judge(shape, other),
        };
        if !matches!(verdict, Verdict::Refuse) {
            self.decoded.push(entry);
        }
        verdict
    }

    #[cold]
    fn judge(&mut self, shape: &Shape, entry: &Entry<Written>) -> Verdict<Verified> {
        let report = |kind, detail| Report::observed(kind, self.from.node, Some(shape.range), detail);
        match entry {
            Entry::Open | Entry::Doubt(_) | Entry::Unanswered(_) => return Verdict::Accept,
            Entry::Disclaim(write) if write.key.len() <= MAX_KEY_BYTES => return Verdict::Accept,
            Entry::Disclaim(_) => return self.refuse_malformed(shape, "a key that no router may send"),
            Entry::Inspect(inspection) => {
                return self.judge_seal(shape, self.times.check(inspection.clock_ms, false, self.env));
            }
            Entry::Tick(tick) | Entry::Leap(tick) => {
                let present = (self.from.node, self.could_sign.map(|it| it.0));
                return self.judge_seal(shape, clock::check(shape, tick, present, self.env));
            }
            Entry::Dispute(step) => {
                let settlement = match &**step {
                    DisputeStep::Begin(_) => return Verdict::Accept,
                    DisputeStep::Open(_) => return self.judge_seal(shape, Err(Flaw::Old)),
                    DisputeStep::Forget(floors) if disputed::may_forget(floors, self.env) => {
                        return Verdict::Accept;
                    }
                    DisputeStep::StopBelow(floor) if *floor <= disputed::highest_floor(self.env) => {
                        return Verdict::Accept;
                    }
                    DisputeStep::Forget(_) | DisputeStep::StopBelow(_) => return Verdict::Refuse,
                    DisputeStep::Settle(settlement) => settlement,
                };
                let charter = settlement.value.charter;
                let objection = if self.env.chain.ledger().lineage().knows(charter) {
                    let Err(why) = disputed::check(settlement, self.env) else {
                        return self.judge_seal(shape, signers::check_settlement(settlement, self.env));
                    };
                    Objection::Forged(why.into())
                } else {
                    Objection::Ahead(Claim::Charter(charter))
                };
                objection.raise(self.from.node, |detail| report(Kind::Malformed, detail), self.out);
            }
            Entry::Query(read) if kv::check(&read.command).is_ok() && read.command.is_comparable() => {
                return self.judge_seal(shape, seals::check_route(shape, read.command.route()));
            }
            Entry::Query(_) => return self.refuse_malformed(shape, "a read that no router may send"),
            Entry::Write(_) => return self.judge_seal(shape, Err(seals::unsealed(self.env))),
            Entry::Change(change) => match self.env.chain.verify_step(shape, change, self.own) {
                Ok(step) => {
                    let may_begin_void = self.leeway.needs_holder && self.env.chain.map().is_adopting();
                    let consent = Consent::to(&change.warrant.order, change.version, change.step);
                    let agrees = self.own.is_some_and(|own| own.value == consent);
                    let keys = signers::check_step(
                        shape,
                        change,
                        Present { sender: self.from.node, agrees },
                        (self.env.oldest_charter(), may_begin_void),
                        self.env,
                    );
                    if matches!(self.judge_seal(shape, keys), Verdict::Accept) {
                        return Verdict::Change(Verified(step));
                    }
                }
                // The hash in this copy's acknowledgment will show whether the two logs differ.
                Err(StepError::Refused(StepRefusal::WrongVersion)) if self.from.is_heir => {}
                Err(StepError::Outdated)
                    if let Some(step) = self.env.chain.verify_past_step(shape, change) =>
                {
                    if matches!(self.judge_seal(shape, Err(Flaw::Old)), Verdict::Accept) {
                        return Verdict::Change(Verified(step));
                    }
                    self.out.push(Action::Refuse(self.from.node, Excuse::Late.into()));
                }
                Err(error) => {
                    let evidence =
                        Evidence::Change { shape: shape.clone(), change: Box::new(Change::clone(change)) };
                    let report = |detail| Report { evidence, ..report(Kind::ForgedMembership, detail) };
                    self.is_stuck |= error == StepError::Outdated;
                    let objection = Objection::to(change, error, self.from.node, self.env);
                    objection.raise(self.from.node, report, self.out);
                }
            },
            Entry::Run(..) | Entry::Sealed(_) => unreachable!("they are read as work"),
        }
        Verdict::Refuse
    }

    fn judge_seal(&mut self, shape: &Shape, seal: Result<(), Flaw>) -> Verdict<Verified> {
        match seal {
            Ok(()) => return Verdict::Accept,
            Err(Flaw::Newer) => {}
            Err(_) if self.from.is_seconded => return Verdict::Accept,
            Err(Flaw::Forged) if self.from.is_author => {
                let report =
                    |detail| Report::observed(Kind::ForgedWrite, self.from.node, Some(shape.range), detail);
                Objection::Forged(
                    "it logged a write that no router sent, or a tick that two voters did not sign".into(),
                )
                .raise(self.from.node, report, self.out);
            }
            Err(Flaw::Ahead | Flaw::Old | Flaw::Forged) => self.needs_second = true,
        }
        Verdict::Refuse
    }

    #[cold]
    fn refuse_malformed(&mut self, shape: &Shape, what: &str) -> Verdict<Verified> {
        self.burden.work += NOTES_WORK;
        let report = |detail| Report::observed(Kind::Malformed, self.from.node, Some(shape.range), detail);
        Objection::Forged(format!("it sent {what}")).raise(self.from.node, report, self.out);
        Verdict::Refuse
    }
}

fn is_possible(job: &Job) -> bool {
    match job {
        Job::Write(write) => {
            kv::check(write).is_ok() && write.writes() && !matches!(write, Command::Purge { .. })
        }
        Job::Purge(purge) => kv::check(&Command::Purge { span: purge.span.clone() }).is_ok(),
        Job::Read(read, ..) => kv::check(read).is_ok() && !read.writes() && evaluate::reads_single_keys(read),
        _ => true,
    }
}

fn adds_data(entry: &Payload) -> bool {
    match (entry, entry.stated()) {
        (_, Some(written)) => written.effects.iter().any(|effect| effect.value.is_some()),
        (Payload::Work(work), _) => {
            work.claim.rows > 0 && work.job.command().is_some_and(|it| !kv::only_deletes(it))
        }
        _ => false,
    }
}

/// Whether an image's shape is the map's, or follows from it by certified steps.
pub fn is_genuine_image(from: ProcessId, summary: &Summary, env: &Env, out: &mut Vec<Action>) -> bool {
    let report = |detail| Report::observed(Kind::ForgedSnapshot, from, Some(summary.shape.range), detail);
    derive_shape(summary, from, env).map_err(|objection| objection.raise(from, report, out)).is_ok()
}

fn derive_shape(summary: &Summary, from: ProcessId, env: &Env) -> Result<(), Objection> {
    // After an epoch, the sender may have it from a branch that the map has yet to catch up with.
    let ahead = |version| match env.chain.map().may_be_mistaken() {
        true => Objection::Outdated,
        false => Objection::Ahead(Claim::Version(summary.shape.range, version)),
    };
    let unknown =
        if env.chain.map().is_replaced(summary.shape.range) { Objection::Outdated } else { ahead(0) };
    let mut shape = env.chain.map().shape(summary.shape.range).ok_or(unknown)?;
    let first_step = summary.steps.first().map_or(shape.version, |change| change.version);
    if summary.shape.version < shape.version || first_step > shape.version || env.chain.forked() {
        let objection = if first_step > shape.version { ahead(first_step) } else { Objection::Outdated };
        return if summary.shape == shape { Ok(()) } else { Err(objection) };
    }
    for change in &summary.steps {
        if change.version >= shape.version {
            let step = env
                .chain
                .verify_step(&shape, change, None)
                .map_err(|error| Objection::to(change, error, from, env))?;
            shape = step.next().shape.clone();
        }
    }
    if shape == summary.shape {
        Ok(())
    } else if env.chain.map().may_be_mistaken() {
        Err(Objection::Outdated)
    } else {
        Err(Objection::Forged("its snapshot has members or keys that no certified step leads to".into()))
    }
}
