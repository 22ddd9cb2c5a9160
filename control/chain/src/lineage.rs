//! The charters from the genesis on, each endorsed by the operators of the one before. They say whose
//! signatures certify a block, and which blocks an epoch has made void.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_types::block::{
    Certificate, CertifiedHeader, Epoch, Fork, Head, Header, Phase, QUORUM, Succession, Vote,
};
use countersign_types::charter::Endorsed;
use countersign_types::revision::Revision;
use countersign_types::{
    Charter, ClusterId, Genesis, Hash, Millis, ProcessId, PublicKey, Role, Signable, Signature, Signed, codec,
};

use crate::limits::CHARTERS_PAGE_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// Not a fault of the sender: the verifier may be behind.
    #[error("charter {0} is not known here")]
    UnknownCharter(u32),
    #[error("it belongs to another cluster")]
    OtherCluster,
    #[error("it has {0} signatures, and {QUORUM} approvers must sign")]
    TooFew(usize),
    #[error("{0} signed it, and is not an approver")]
    NotApprover(String),
    #[error("{0} signed it twice")]
    Repeated(String),
    #[error("the signature of {0} is false")]
    FalseSignature(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SuccessionError {
    #[error("charter {offered} cannot follow charter {newest}")]
    OutOfOrder { offered: u32, newest: u32 },
    #[error("charter {0} lacks the signatures of the previous charter's operators")]
    Unendorsed(u32),
    #[error("its charter {rival} contradicts the charters that lead to today's, which is number {today}")]
    Rival { rival: u32, today: u32 },
}

/// A charter after the first. Only the newest, and epochs', are kept whole.
#[derive(Clone, Debug)]
struct Link {
    revision: Arc<Revision>,
    summary: Summary,
    digest: Hash,
    epoch: Option<Arc<Endorsed<Epoch>>>,
}

/// What is needed of an old charter.
#[derive(Clone, Debug)]
struct Summary {
    hash: Hash,
    approvers: Vec<(ProcessId, PublicKey)>,
}

impl Summary {
    fn of(charter: &Charter) -> Self {
        let approvers = charter.serving().filter(|(_, member)| member.role == Role::Approver);
        Self { hash: charter.hash(), approvers: approvers.map(|(id, m)| (id, m.key)).collect() }
    }
}

/// What an approver signs to commit a header.
pub(crate) fn precommit(header: &Header, round: u32) -> Vote {
    let (charter, height, block) = (header.charter, header.height, Some(header.hash()));
    Vote { charter, height, round, phase: Phase::Precommit, block }
}

#[derive(Clone, Debug)]
pub struct Lineage {
    cluster: ClusterId,
    first: Arc<Charter>,
    first_summary: Summary,
    newest: Arc<Charter>,
    later: BTreeMap<u32, Link>,
    /// Each key that was replaced or retired, with the first charter in which it opens nothing.
    revoked: BTreeMap<PublicKey, u32>,
    /// The former keys that amendments have dropped for room, each with the first charter that lacks it.
    dropped: BTreeMap<ProcessId, Vec<(u32, PublicKey)>>,
}

impl Lineage {
    pub fn new(genesis: &Genesis) -> Self {
        let first = Arc::new(genesis.charter.clone());
        let (first_summary, newest) = (Summary::of(&first), first.clone());
        Self {
            cluster: genesis.cluster(),
            first,
            first_summary,
            newest,
            later: BTreeMap::new(),
            revoked: BTreeMap::new(),
            dropped: BTreeMap::new(),
        }
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn first(&self) -> &Charter {
        &self.first
    }

    pub fn newest(&self) -> &Charter {
        &self.newest
    }

    fn summary(&self, number: u32) -> Option<&Summary> {
        let later = self.later.get(&number).map(|link| &link.summary);
        later.or((number == self.first.number).then_some(&self.first_summary))
    }

    /// Whether there is a charter of this number.
    pub fn knows(&self, number: u32) -> bool {
        self.summary(number).is_some()
    }

    /// Whether this very charter is one of them.
    pub fn holds(&self, charter: &Charter) -> bool {
        self.summary(charter.number).is_some_and(|summary| summary.hash == charter.hash())
    }

    /// Checks that another line of charters rests on the operators of this one's newest.
    ///
    /// Signatures stay valid for ever, so operators who were removed long ago can sign a line that branches off
    /// before their removal, and it verifies from the genesis as well as the true one. A line passes if it is this
    /// one, shorter or longer, or if today's operators signed what takes the place of their charter. Whether the log
    /// holds such an amendment is still for approvers to say. An epoch is in force on its signatures alone, so it
    /// must be one of this line's, or come after them all.
    pub fn check_line(&self, other: &Self) -> Result<(), SuccessionError> {
        let today = self.newest.number;
        let is_shared = |number| self.step(number).is_some_and(|step| other.step(number) == Some(step));
        let mut epochs = other.epochs_after(0).map(|epoch| epoch.value.charter.number);
        let rival_epoch = epochs.rfind(|&number| number <= today).filter(|&number| !is_shared(number));
        let rival_end = || {
            let (next, end) = (other.later.range(today.saturating_add(1)..).next(), other.newest.number);
            let number = next.map_or(end, |(&number, _)| number);
            (!is_shared(end.min(today)) && !self.has_signed(other, number)).then_some(end.min(today))
        };
        rival_epoch.or_else(rival_end).map_or(Ok(()), |rival| Err(SuccessionError::Rival { rival, today }))
    }

    /// Whether today's operators answer for all of a charter in another line. Their signatures on a change say nothing of
    /// the charter under it, which removed operators may have made. So that must be one of this line's, or theirs too.
    fn has_signed(&self, other: &Self, number: u32) -> bool {
        let (mut was, mut is_theirs) = (Charter::clone(&other.first), false);
        for step in other.successions().take_while(|step| step.charter().number <= number) {
            is_theirs = match &step {
                Succession::Amendment(amendment) if amendment.value.is_change() => {
                    (is_theirs || self.holds(&was))
                        && amendment
                            .change(&was)
                            .is_some_and(|it| it.is_endorsed(&self.cluster, &self.newest))
                }
                _ => self.endorses(&step),
            };
            was = step.charter().clone();
        }
        is_theirs
    }

    /// What a charter is, and how it came into force: an epoch's parent is signed with it.
    fn step(&self, number: u32) -> Option<(Hash, Option<Head>)> {
        let epoch = self.later.get(&number).and_then(|link| link.epoch.as_deref());
        Some((self.summary(number)?.hash, epoch.map(|epoch| epoch.value.parent)))
    }

    /// Whether enough of the newest charter's operators signed it.
    fn endorses(&self, step: &Succession) -> bool {
        match step {
            Succession::Amendment(amendment) => amendment.amends(&self.cluster, &self.newest),
            Succession::Epoch(epoch) => epoch.is_endorsed(&self.cluster, &self.newest),
        }
    }

    /// Stands for the charters up to this one, from the latest epoch on. Before an epoch, honest processes may hold
    /// the charters of different branches.
    pub fn digest(&self, number: u32) -> Option<Hash> {
        let later = self.later.get(&number).map(|link| link.digest);
        later.or((number == self.first.number).then_some(self.first_summary.hash))
    }

    /// Whether the other's charters are among these, from its latest epoch on.
    pub fn includes(&self, other: &Self) -> bool {
        self.digest(other.newest.number) == other.digest(other.newest.number)
    }

    /// Every charter after the first, in order, each as its difference from the one before.
    pub fn revisions(&self) -> Vec<Arc<Revision>> {
        self.later.values().map(|link| link.revision.clone()).collect()
    }

    /// The charters that follow this number, as revisions that start from the first. All of them together have no bound,
    /// so it gives as many as one message holds.
    pub fn page_after(&self, known: u32) -> Vec<Arc<Revision>> {
        let mut later = self.later.range(known.saturating_add(1)..);
        let first = later.next().map(|(&number, link)| link.revision.succession(self.as_of(number)));
        let mut page = self.revisions_to(first);
        let mut bytes = codec::size(&page);
        page.extend(later.map(|(_, link)| link.revision.clone()).take_while(|revision| {
            bytes += codec::size(revision);
            bytes <= CHARTERS_PAGE_BYTES
        }));
        page
    }

    /// Every charter after the first, in order and whole.
    pub fn successions(&self) -> impl Iterator<Item = Succession> {
        let mut charter = Charter::clone(&self.first);
        self.later.values().map(move |Link { revision, .. }| {
            revision.apply(&mut charter);
            revision.succession(charter.clone())
        })
    }

    /// The newest charter whose number is at most this.
    pub fn as_of(&self, number: u32) -> Charter {
        let mut charter = Charter::clone(&self.first);
        self.later.range(..=number).for_each(|(_, link)| link.revision.apply(&mut charter));
        charter
    }

    /// Writes any charters as revisions that start from the first. It checks nothing.
    pub fn revisions_to(&self, steps: impl IntoIterator<Item = Succession>) -> Vec<Arc<Revision>> {
        let mut earlier = Charter::clone(&self.first);
        let revise = |step| {
            let revision = Revision::between(&earlier, &step);
            revision.apply(&mut earlier);
            Arc::new(revision)
        };
        steps.into_iter().map(revise).collect()
    }

    /// Checks and adds those of the charters that are newer than the newest, up to the first that fails. The
    /// revisions start from the first charter.
    pub fn admit_newer(&mut self, revisions: &[Arc<Revision>]) -> Result<(), SuccessionError> {
        self.admit_each(revisions.iter().cloned())
    }

    pub(crate) fn admit_each(
        &mut self,
        revisions: impl Iterator<Item = Arc<Revision>>,
    ) -> Result<(), SuccessionError> {
        let mut charter = Charter::clone(&self.first);
        let mut outcome = Ok(());
        for revision in revisions {
            revision.apply(&mut charter);
            if revision.number() > self.newest.number && (outcome.is_ok() || revision.is_epoch()) {
                outcome = self.admit(revision.succession(charter.clone()));
                // A change from the other side of a fork cannot be checked here, but the epoch that ends the fork can.
                if outcome.is_err() && revision.change_id().is_none() {
                    break;
                }
            }
        }
        outcome
    }

    /// Checks and adds the next charter. An epoch may skip numbers, to pass both branches of a fork.
    pub fn admit(&mut self, step: Succession) -> Result<(), SuccessionError> {
        let (newest, offered) = (self.newest(), step.charter().number);
        let in_order = match &step {
            Succession::Amendment(_) => offered.checked_sub(1) == Some(newest.number),
            Succession::Epoch(_) => offered > newest.number,
        };
        let endorsed = self.endorses(&step);
        if !in_order {
            return Err(SuccessionError::OutOfOrder { offered, newest: newest.number });
        }
        if !endorsed {
            return Err(SuccessionError::Unendorsed(offered));
        }
        self.append(step);
        Ok(())
    }

    /// Records an amendment that the rules accepted in a certified block. An epoch may have brought later
    /// charters already, and even a rival of this one from a void branch.
    pub(crate) fn record(&mut self, step: Succession) {
        let number = step.charter().number;
        if number > self.newest.number {
            self.append(step);
        } else if !self.holds(step.charter()) {
            let before = std::mem::replace(self, self.origin());
            let older = before.successions().take_while(|other| other.charter().number < number);
            let mut newer = before.successions().filter(|other| other.charter().number > number).peekable();
            // A change is endorsed only on the charter that it was applied to.
            let has_lost_base = newer.peek().is_some_and(|next| next.charter().is_change());
            let newer = newer.skip_while(|next| has_lost_base && matches!(next, Succession::Amendment(_)));
            older.chain([step]).chain(newer).for_each(|step| self.append(step));
        }
    }

    fn append(&mut self, step: Succession) {
        let (revision, summary) =
            (Arc::new(Revision::between(&self.newest, &step)), Summary::of(step.charter()));
        let (charter, epoch) = match step {
            Succession::Amendment(amendment) => (amendment.value, None),
            Succession::Epoch(epoch) => (epoch.value.charter.clone(), Some(Arc::new(epoch))),
        };
        for (id, before) in self.newest.serving() {
            if charter.role(id).is_none() || charter.member(id).is_some_and(|now| now.key != before.key) {
                self.revoked.insert(before.key, charter.number);
            }
        }
        for (id, (before, now)) in (0..).map(ProcessId).zip(self.newest.members.iter().zip(&charter.members))
        {
            for &key in
                before.former_keys.iter().filter(|key| epoch.is_none() && !now.former_keys.contains(key))
            {
                self.dropped.entry(id).or_default().push((charter.number, key));
            }
        }
        let earlier = self.digest(self.newest.number).filter(|_| epoch.is_none());
        let parent = epoch.as_ref().map(|epoch| epoch.value.parent);
        let digest = Hash::of("charters", &(earlier, parent, summary.hash));
        self.later.insert(charter.number, Link { revision, summary, digest, epoch });
        self.newest = Arc::new(charter);
    }

    /// The same without the charters above this number.
    pub fn through(&self, number: u32) -> Self {
        let mut lineage = self.clone();
        lineage.later.retain(|&own, _| own <= number);
        lineage.revoked.retain(|_, revoked| *revoked <= number);
        lineage.dropped.retain(|_, keys| {
            keys.retain(|&(since, _)| since <= number);
            !keys.is_empty()
        });
        lineage.newest = Arc::new(self.as_of(number));
        lineage
    }

    /// The same cluster with none but its first charter.
    pub(crate) fn origin(&self) -> Self {
        let (first, first_summary) = (self.first.clone(), self.first_summary.clone());
        Self {
            cluster: self.cluster,
            newest: first.clone(),
            first,
            first_summary,
            later: BTreeMap::new(),
            revoked: BTreeMap::new(),
            dropped: BTreeMap::new(),
        }
    }

    /// The epochs whose charters are newer than `charter`, in order.
    pub fn epochs_after(&self, charter: u32) -> impl DoubleEndedIterator<Item = &Endorsed<Epoch>> {
        self.later.range(charter.saturating_add(1)..).filter_map(|(_, link)| link.epoch.as_deref())
    }

    /// The numbers and digests of the epochs after `charter` that have lapsed by this date, apart from those that `known` has.
    pub fn lapsed_epochs(&self, charter: u32, known: &Self, date_ms: Millis) -> Vec<(u32, Hash)> {
        let later = self.later.range(charter.saturating_add(1)..);
        let new = later.filter(|&(&number, _)| known.step(number) != self.step(number));
        new.filter(|(_, link)| link.revision.has_lapsed(date_ms))
            .map(|(&number, link)| (number, link.digest))
            .collect()
    }

    /// Whether operators have declared an epoch since this charter.
    pub fn is_superseded(&self, charter: u32) -> bool {
        self.epochs_after(charter).next().is_some()
    }

    /// The charter that the latest epoch replaced.
    pub fn before_last_epoch(&self) -> Option<Charter> {
        self.epochs_after(0).next_back().map(|epoch| self.as_of(epoch.value.charter.number - 1))
    }

    /// Whether an epoch has cut this header off from the log.
    pub fn is_void(&self, header: &Header) -> bool {
        self.epochs_after(header.charter).any(|epoch| {
            let parent = epoch.value.parent;
            header.height > parent.height || (header.height == parent.height && header.hash() != parent.hash)
        })
    }

    /// A member to which a later charter would give a replaced key that the newest charter no longer lists.
    pub fn given_old_key<'a>(&self, next: &'a Charter) -> Option<&'a str> {
        let is_listed =
            |key| self.newest.members.iter().any(|it| it.key == key || it.former_keys.contains(&key));
        let is_old =
            |key| self.revoked.get(&key).is_some_and(|&revoked| revoked < next.number) && !is_listed(key);
        next.serving().find(|(_, member)| is_old(member.key)).map(|(_, member)| &member.name[..])
    }

    /// The keys that a member has had in force under the charter of this number or any later one.
    pub fn keys_since(&self, charter: u32, id: ProcessId) -> impl Iterator<Item = PublicKey> {
        let member = self.newest.member(id).into_iter();
        let keys = member.flat_map(|member| std::iter::once(&member.key).chain(&member.former_keys));
        let keys = keys.chain(self.dropped.get(&id).into_iter().flatten().rev().map(|(_, key)| key));
        let current = self.newest.role(id).and(self.newest.member(id)).map(|member| member.key);
        let lasted = move |key: &PublicKey| self.revoked.get(key).is_some_and(|&revoked| revoked > charter);
        keys.copied().filter(move |key| Some(*key) == current || lasted(key))
    }

    /// Whether one of the signer's [keys since that charter](Self::keys_since) made the signature.
    pub fn was_signed_since<T: Signable>(&self, charter: u32, signed: &Signed<T>) -> bool {
        let mut keys = self.keys_since(charter, signed.signer);
        keys.any(|key| key.verifies(&self.cluster, &signed.value, &signed.signature))
    }

    /// Whether any key that the signer has had made the signature. That shows who signed, and grants nothing.
    pub fn was_signed<T: Signable>(&self, signed: &Signed<T>) -> bool {
        self.was_signed_since(0, signed)
    }

    /// Checks that a quorum of the approvers of the header's own charter committed it.
    pub fn verify(&self, header: &Header, certificate: &Certificate) -> Result<(), CertificateError> {
        self.verify_under(header.charter, header, certificate)
    }

    fn verify_under(
        &self,
        number: u32,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), CertificateError> {
        if header.cluster != self.cluster {
            return Err(CertificateError::OtherCluster);
        }
        let signatures = &certificate.signatures;
        if signatures.len() < QUORUM {
            return Err(CertificateError::TooFew(signatures.len()));
        }
        let summary = self.summary(number).ok_or(CertificateError::UnknownCharter(number))?;
        let vote = precommit(header, certificate.round);
        for (index, (signer, signature)) in signatures.iter().enumerate() {
            let name = || self.newest.name(*signer).to_owned();
            let approver = summary.approvers.iter().find(|(id, _)| id == signer);
            let (_, key) = approver.ok_or_else(|| CertificateError::NotApprover(name()))?;
            if signatures[..index].iter().any(|(earlier, _)| earlier == signer) {
                return Err(CertificateError::Repeated(name()));
            }
            if !key.verifies(&self.cluster, &vote, signature) {
                return Err(CertificateError::FalseSignature(name()));
            }
        }
        Ok(())
    }

    /// Whether this is the precommit, in this round, of one of the approvers of the header's charter.
    pub(crate) fn is_precommit(
        &self,
        header: &Header,
        round: u32,
        (signer, signature): &(ProcessId, Signature),
    ) -> bool {
        let mut approvers = self.summary(header.charter).into_iter().flat_map(|it| &it.approvers);
        approvers.any(|(id, key)| {
            id == signer && key.verifies(&self.cluster, &precommit(header, round), signature)
        })
    }

    /// The approvers who signed both sides, if this is a fork. Both sides must satisfy the newer side's
    /// charter, so that keys retired long ago cannot contradict today's approvers.
    pub fn verify_fork(&self, Fork(low, high): &Fork) -> Option<Vec<ProcessId>> {
        let conflict = match high.header.height.checked_sub(low.header.height)? {
            0 => high.header != low.header,
            1 => high.header.parent != low.header.hash(),
            _ => false,
        };
        let charter = low.header.charter.max(high.header.charter);
        let one_epoch = !self
            .epochs_after(low.header.charter.min(high.header.charter))
            .any(|epoch| epoch.value.charter.number <= charter);
        let holds = |certified: &CertifiedHeader| {
            self.verify_under(charter, &certified.header, &certified.certificate).is_ok()
        };
        let signed_high = |signer: &ProcessId| high.certificate.signatures.iter().any(|(id, _)| id == signer);
        let signers = low.certificate.signatures.iter().map(|(signer, _)| *signer);
        (conflict && one_epoch && holds(low) && holds(high)).then(|| signers.filter(signed_high).collect())
    }
}

#[cfg(test)]
mod tests {
    use countersign_testbed::{Testbed, applied, dated_epoch, genesis, key};
    use countersign_types::charter::Change;

    use super::*;

    fn begin() -> (Testbed, Lineage) {
        let genesis = genesis(4, 4, 1);
        (Testbed::from_genesis(&genesis), Lineage::new(&genesis))
    }

    #[test]
    fn a_replaced_key_is_known_though_the_charter_has_dropped_it() {
        let (testbed, mut lineage) = begin();
        let first = lineage.newest().members[0].clone();
        let amendment = testbed.amendment(|charter| charter.members[0].key = key("new").public());
        lineage.admit(Succession::Amendment(amendment)).unwrap();
        let mut next = lineage.newest().successor();
        assert_eq!(lineage.given_old_key(&next), None);
        next.members[0].key = first.key;
        assert_eq!(lineage.given_old_key(&next), Some(&first.name[..]));
    }

    fn with(lineage: &Lineage, changes: [&Endorsed<Change>; 2]) -> Lineage {
        let mut lineage = lineage.clone();
        for change in changes {
            lineage.admit(Succession::Amendment(applied(change, lineage.newest()))).unwrap();
        }
        lineage
    }

    #[test]
    fn removed_operators_cannot_put_a_charter_of_their_own_under_a_change_of_todays() {
        let ((old, mut genuine), (_, mut rival)) = (begin(), begin());
        let today = key("today");
        let handover = old.amendment(|it| (it.operators, it.operators_needed) = (vec![today.public()], 1));
        genuine.admit(Succession::Amendment(handover.clone())).unwrap();
        let mut change_next = |node: usize| {
            let mut wanted = genuine.newest().successor();
            wanted.members[node].weight = 2;
            let value = Change::draft(genuine.newest(), &wanted).unwrap();
            let change =
                Endorsed { signatures: vec![(today.public(), today.sign(&genuine.cluster, &value))], value };
            genuine.admit(Succession::Amendment(applied(&change, genuine.newest()))).unwrap();
            change
        };
        let [_, change] = [0, 1].map(&mut change_next);

        // It differs from the true charter only in an approver's key. An amendment may list no changes, but an epoch may.
        let mut forged = genuine.as_of(2);
        forged.members[4].key = key("thief").public();
        rival.admit(Succession::Amendment(old.amendment(|_| {}))).unwrap();
        assert!(rival.admit(Succession::Amendment(old.endorse(forged.clone()))).is_err());
        rival.admit(Succession::Epoch(old.endorse(dated_epoch(old.head, forged)))).unwrap();
        rival.admit(Succession::Amendment(applied(&change, rival.newest()))).unwrap();
        assert!(!genuine.has_signed(&rival, 3) && genuine.check_line(&rival).is_err());
    }

    #[test]
    fn an_epoch_ends_a_fork_whose_sides_took_different_changes() {
        let (keys, first) = begin();
        let [a, b, c] = [0, 1, 2].map(|node| keys.change(|it| it.members[node].weight = 2));
        let mut kept = with(&first, [&a, &b]);
        assert_eq!(kept.check_line(&with(&first, [&b, &a])), Ok(()), "approvers say which the log holds");
        let epoch = Succession::Epoch(keys.endorse(dated_epoch(keys.head, kept.newest().successor())));
        kept.admit(epoch.clone()).unwrap();

        let mut discarded = with(&first, [&c, &a]).through(1);
        assert_eq!(discarded.admit_newer(&kept.through(2).revisions()), Err(SuccessionError::Unendorsed(2)));
        discarded.admit_newer(&kept.revisions()).unwrap();
        assert_eq!(discarded.newest(), kept.newest());

        // A liar has shown the epoch after the wrong order. What the process saves once it knows better must still open.
        let mut misled = with(&first, [&b, &a]);
        misled.admit(epoch).unwrap();
        misled.record(kept.successions().next().unwrap());
        let mut reopened = first.clone();
        misled.successions().try_for_each(|step| reopened.admit(step)).unwrap();
        assert_eq!(reopened.newest(), kept.newest());
    }
}
