//! What the operators do in a rehearsal. A test cluster's folder holds their keys too.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use countersign_credentials::random;
use countersign_rules::{Entry, Map};
use countersign_types::block::{Epoch, Head, Succession};
use countersign_types::charter::Endorsed;
use countersign_types::order::Ending;
use countersign_types::status::Status;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Charter, ClusterId, Identity, ProcessId, SecretKey, Signable, codec};

use crate::coordinator::legal_moves;
use crate::outcome::millis;
use crate::rig::{Rig, STATUS_EVERY};

const SUBMIT_EVERY: Duration = Duration::from_secs(1);

/// The charter with the next number, and whatever else `edit` changes.
pub fn next_charter(charter: &Charter, edit: impl FnOnce(&mut Charter)) -> Charter {
    let mut next = charter.successor();
    edit(&mut next);
    next
}

impl Rig<'_> {
    pub fn endorse<T: Signable>(&self, value: T) -> Result<Endorsed<T>> {
        self.endorse_for(self.map().cluster(), value)
    }

    /// The same for a split or a merge.
    pub fn decision<T: Signable>(&self, value: T) -> Result<Endorsed<T>> {
        self.endorse_for(self.charter().decision_scope(self.map().cluster()), value)
    }

    fn endorse_for<T: Signable>(&self, scope: ClusterId, value: T) -> Result<Endorsed<T>> {
        let charter = self.charter();
        let keys = (1..=charter.operators_needed).map(|number| self.folder.key(&format!("operator{number}")));
        let signatures = keys.map(|key| key.map(|key| (key.public(), key.sign(&scope, &value))));
        let endorsed = Endorsed { signatures: signatures.collect::<Result<_>>()?, value };
        ensure!(
            endorsed.is_endorsed(&scope, charter),
            "the folder's operator keys are no longer the charter's"
        );
        Ok(endorsed)
    }

    /// Puts the same charter in force under the next number. That also ends a drift warning.
    pub fn renew_charter(&mut self) -> Result<Endorsed<Charter>> {
        let amendment = self.endorse(next_charter(self.charter(), |_| {}))?;
        self.enact(&Entry::Amendment(amendment.clone()), amendment.value.number)?;
        Ok(amendment)
    }

    /// Signs for the copies that lack writes which they know of, if any do. Returns whether it has.
    pub fn vouch(&mut self) -> Result<bool> {
        let nodes = self.statuses()?.into_values().flat_map(|status| status.nodes);
        let tickets = nodes.filter_map(|it| Some((self.charter().by_name(&it.name)?, it.stats.owing?.0)));
        let next = next_charter(self.charter(), |next| next.vouched_starts = tickets.collect());
        if next.vouched_starts.is_empty() || next.vouched_starts == self.charter().vouched_starts {
            return Ok(false);
        }
        let number = next.number;
        self.enact(&Entry::Amendment(self.endorse(next)?), number).map(|()| true)
    }

    /// Gives a member a new key, and restarts it with that. Returns its old identity.
    pub fn rotate(&mut self, id: ProcessId) -> Result<Identity> {
        let (old, key, name) = (self.identity(id)?, SecretKey::from_seed(random()), self.name(id));
        let amendment = self.endorse(next_charter(self.charter(), |charter| {
            let member = &mut charter.members[usize::from(id.0)];
            member.former_keys.push(std::mem::replace(&mut member.key, key.public()));
        }))?;
        self.enact(&Entry::Amendment(amendment.clone()), amendment.value.number)?;
        self.charters.lineage.admit_newer(&self.view.ledger.lineage().revisions())?;
        self.folder.replace_key(&name, &key, &self.charters)?;
        self.follow_charter()?;
        self.restart(id)?;
        self.until("the process is back with its new key", |rig| {
            rig.idle(STATUS_EVERY)?;
            let statuses = rig.statuses()?;
            let hears_it =
                |status: &Status| status.fresh && status.others.iter().any(|it| it.name == name && it.live);
            Ok((statuses.len() == rig.view.approvers().len() && statuses.values().all(hears_it))
                .then_some(()))
        })?;
        Ok(old)
    }

    /// If the log has stopped, at a fork, an illegal block or a deadlock, declares an epoch on the branch
    /// that the drill has followed. After a real theft the new charter would name new keys. Here it keeps the
    /// old ones, so that no process needs a restart.
    pub fn recover(&mut self) -> Result<()> {
        if !self.is_forked()? && !self.is_stuck() {
            return Ok(());
        }
        let (parent, began) = (self.head(), Instant::now());
        let charter = next_charter(self.charter(), |next| next.lapses_ms = Some(u64::MAX));
        let epoch = self.endorse(Epoch { parent, charter })?;
        let revisions = self.view.ledger.lineage().revisions_to([Succession::Epoch(epoch.clone())]);
        self.view.ledger.learn_epoch(&revisions)?;
        self.enact(&Entry::Epoch(epoch.clone()), epoch.value.charter.number)?;
        self.until("every node follows the new epoch", |rig| {
            let nodes = rig.live_nodes();
            let heads = rig.heads(&nodes)?;
            let follows = |head: &&Head| head.height > parent.height && rig.is_on_chain(**head) == Some(true);
            let all_follow = heads.values().filter(follows).count() == nodes.len();
            rig.idle(STATUS_EVERY * u32::from(!all_follow))?;
            Ok(all_follow.then_some(()))
        })?;
        self.figure("recovered_after_ms", millis(began.elapsed()));

        // Only a move shows that ranges consent again. Just after a repair, every range may be resting.
        if legal_moves(self.map()).next().is_some() {
            let height = self.head().height;
            let (request, _) = self.order_move(|map| legal_moves(map).next())?;
            let ending = self.until("a move has ended", |rig| Ok(rig.ending_since(height, request.range)))?;
            ensure!(ending == Ending::Moved, "range {} refuses a move after the epoch", request.range);
        }
        Ok(())
    }

    /// Submits a decision until the charter of this number is in force.
    fn enact(&mut self, decision: &Entry, number: u32) -> Result<()> {
        self.decide(decision, |map| map.charter().number >= number)
    }

    /// Submits a decision until the map shows it.
    pub fn decide(&mut self, decision: &Entry, is_shown: impl Fn(&Map) -> bool) -> Result<()> {
        let question = Question::Submit(codec::encode(decision).into());
        self.until("the operators' decision is in the log", |rig| {
            let answers = rig.ask(&question)?;
            let is_refused = answers.values().all(|answer| matches!(answer, Answer::Refused(_)));
            if let Some(Answer::Refused(reason)) = answers.values().next().filter(|_| is_refused) {
                bail!("approvers refuse the operators' decision: {reason:?}");
            }
            rig.within(SUBMIT_EVERY, |rig| Ok(is_shown(rig.map()).then_some(())))
        })
    }
}
