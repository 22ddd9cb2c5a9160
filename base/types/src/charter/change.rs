//! An amendment that operators sign as a difference, so that an unrelated one does not void it.
//!
//! A [`Change`] names some members and limits, each with its old value and its new. It also names its *base*: the charter on
//! which it was drafted. It applies to that charter, and to any later one in which no other change has touched the same
//! parts. So each charter lists the [`Recent`] changes that led to it. A change touches its own parts, and therefore never
//! applies twice.
//!
//! The log and the charter file hold whole charters all the same. Whoever checks one works out the change from it and the
//! charter before, and checks the signatures on that.
//!
//! Whatever says who may sign (operators, approvers and the rules), or may cost data, is signed as a whole charter. That
//! has an empty list, and so voids every change that was drafted before it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Charter, Endorsed, Limits, Member, Role, RulesVersion, Seventh};
use crate::{ClusterId, Hash, ProcessId, Signable};

/// A change is void once so many others have followed its base. Each adds about 40 bytes to every charter.
pub const MAX_RECENT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    Member(ProcessId),
    /// By its position in [`Limits`].
    Limit(u8),
    /// The [`Seventh`] settings, as one.
    Seventh,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recent {
    /// What a change names as its base: the [id](Change::id) of a change, or the hash of a charter that was signed whole.
    pub mark: Hash,
    pub parts: BTreeSet<Part>,
}

/// All that a change may say of one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct Listing {
    member: Member,
    site: Option<String>,
    may_purge: bool,
    feeds: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Change {
    base: Hash,
    edited: Vec<(ProcessId, Listing, Listing)>,
    /// They take the next free ids.
    added: Vec<Listing>,
    limits: Vec<(u8, u64, u64)>,
    /// Old and new. A change that leaves them alone has the bytes that it had before there were any.
    #[serde(skip_serializing_if = "Option::is_none")]
    seventh: Option<(Seventh, Seventh)>,
}

impl Signable for Change {
    const PURPOSE: &'static str = "charter-change";
}

/// Why a change does not apply to a charter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Conflict {
    #[error("another amendment has changed {0}")]
    Member(String),
    #[error("another amendment has changed the same limit")]
    Limit,
    #[error("another amendment has changed the same setting")]
    Setting,
    #[error("an amendment that voids all earlier drafts has come into force, or {MAX_RECENT} others have")]
    Base,
}

impl Listing {
    fn of(charter: &Charter, id: ProcessId) -> Option<Self> {
        let (member, site) = (charter.member(id)?.clone(), charter.site(id).map(str::to_owned));
        Some(Self {
            member,
            site,
            may_purge: charter.purgers.contains(&id),
            feeds: charter.feeders.contains(&id),
        })
    }

    fn write(&self, charter: &mut Charter, id: ProcessId) {
        match charter.members.get_mut(usize::from(id.0)) {
            Some(member) => member.clone_from(&self.member),
            None => charter.members.push(self.member.clone()),
        }
        charter.set_site(id, self.site.as_deref());
        for (holders, has_right) in
            [(&mut charter.purgers, self.may_purge), (&mut charter.feeders, self.feeds)]
        {
            holders.remove(&id);
            holders.extend(has_right.then_some(id));
        }
    }
}

impl Limits {
    fn values(&self) -> [u64; 8] {
        [
            self.copies.into(),
            self.dead_after_ms,
            self.delete_after_ms,
            self.range_bytes,
            self.range_ops_per_s,
            self.repair_bytes_per_s,
            self.balance_moves_per_minute.into(),
            self.once_ms,
        ]
    }

    fn from_values(values: [u64; 8]) -> Self {
        Self {
            copies: values[0] as u8,
            dead_after_ms: values[1],
            delete_after_ms: values[2],
            range_bytes: values[3],
            range_ops_per_s: values[4],
            repair_bytes_per_s: values[5],
            balance_moves_per_minute: values[6] as u32,
            once_ms: values[7],
        }
    }
}

impl Charter {
    /// The bases that a change may name, oldest first.
    fn bases(&self) -> Vec<Recent> {
        match self.recent.is_empty() {
            true => vec![Recent { mark: self.hash(), parts: BTreeSet::new() }],
            false => self.recent.clone(),
        }
    }

    /// Whether what was drafted on the charter with this number is void, as a change would be.
    pub fn voids_drafts_on(&self, number: u32) -> bool {
        self.number.saturating_sub(number) as usize >= self.recent.len().max(1)
    }

    /// What operators sign a waiver, a split or a merge for, in the cluster's place. Since version 6 of the rules that names
    /// its base, so that it becomes void as a change does.
    pub fn decision_scope(&self, cluster: ClusterId) -> ClusterId {
        self.decision_scopes(cluster)[0]
    }

    /// Those that still count, newest first. The cluster's id stands for the first charter.
    fn decision_scopes(&self, cluster: ClusterId) -> Vec<ClusterId> {
        if self.rules < RulesVersion::V6 {
            return vec![cluster];
        }
        let scope = |(base, number): (&Recent, u32)| match number {
            0 => cluster,
            _ => Hash::of("decision-scope", &(cluster, base.mark)),
        };
        self.bases().iter().rev().zip((0..=self.number).rev()).map(scope).collect()
    }
}

impl<T: Signable> Endorsed<T> {
    /// The [scope](Charter::decision_scope) that its first signature is for, if that still counts under this charter.
    pub fn decision_scope(&self, cluster: ClusterId, charter: &Charter) -> Option<ClusterId> {
        let (signer, signature) = self.signatures.first()?;
        charter
            .decision_scopes(cluster)
            .into_iter()
            .find(|scope| signer.verifies(scope, &self.value, signature))
    }

    /// Whether this waiver, split or merge has its signatures, and has not become void.
    pub fn decides(&self, cluster: ClusterId, charter: &Charter) -> bool {
        self.decision_scope(cluster, charter).is_some_and(|scope| self.is_endorsed(&scope, charter))
    }
}

impl Change {
    /// The change that gives `was` the contents of `wanted`. `None` if that must be signed as a whole charter.
    pub fn draft(was: &Charter, wanted: &Charter) -> Option<Self> {
        let change = Self::difference(was.bases().last()?.mark, was, wanted)?;
        let (number, follows, lapses_ms, recent) =
            (wanted.number, wanted.follows, wanted.lapses_ms, wanted.recent.clone());
        (Charter { number, follows, lapses_ms, recent, ..change.applied_to(was).ok()? } == *wanted)
            .then_some(change)
    }

    /// The change that makes exactly `next` out of `was`, if there is one.
    pub fn between(was: &Charter, next: &Charter) -> Option<Self> {
        Self::claimed(was, next).filter(|change| change.gives(was, next))
    }

    fn claimed(was: &Charter, next: &Charter) -> Option<Self> {
        Self::difference(next.follows.filter(|_| next.is_change())?, was, next)
    }

    fn gives(&self, was: &Charter, next: &Charter) -> bool {
        self.applied_to(was).is_ok_and(|result| result == *next)
    }

    fn difference(base: Hash, was: &Charter, next: &Charter) -> Option<Self> {
        let (mut edited, mut added) = (Vec::new(), Vec::new());
        for id in (0..u16::try_from(next.members.len()).ok()?).map(ProcessId) {
            match (Listing::of(was, id), Listing::of(next, id)?) {
                (Some(old), new) if old == new => {}
                (old, new) if old.iter().chain([&new]).any(|it| it.member.role == Role::Approver) => {
                    return None;
                }
                (Some(old), new) => edited.push((id, old, new)),
                (None, new) => added.push(new),
            }
        }
        let limits = (0..).zip(was.limits.values()).zip(next.limits.values());
        let limits: Vec<_> =
            limits.map(|((at, old), new)| (at, old, new)).filter(|it| it.1 != it.2).collect();
        let seventh =
            Some((was.seventh.as_changed(), next.seventh.as_changed())).filter(|(old, new)| old != new);
        let is_empty = edited.is_empty() && added.is_empty() && limits.is_empty() && seventh.is_none();
        (was.rules >= RulesVersion::V5 && !is_empty).then_some(Self { base, edited, added, limits, seventh })
    }

    pub fn id(&self) -> Hash {
        Hash::of("change-id", self)
    }

    /// The charter that follows `was`. The rules have yet to find it usable.
    pub fn applied_to(&self, was: &Charter) -> Result<Charter, Conflict> {
        let mut recent = was.bases();
        let since = &recent[recent.iter().position(|it| it.mark == self.base).ok_or(Conflict::Base)? + 1..];
        let is_untouched = |part| since.iter().all(|it| !it.parts.contains(&part));
        let (mut next, mut parts, mark) = (was.clone(), BTreeSet::new(), self.id());
        for (id, old, new) in &self.edited {
            if !is_untouched(Part::Member(*id)) || Listing::of(was, *id).as_ref() != Some(old) {
                return Err(Conflict::Member(old.member.name.clone()));
            }
            new.write(&mut next, *id);
            parts.insert(Part::Member(*id));
        }
        for new in &self.added {
            if since.iter().any(|it| it.mark == mark) {
                return Err(Conflict::Member(new.member.name.clone()));
            }
            let id = ProcessId(next.members.len() as u16);
            new.write(&mut next, id);
            parts.insert(Part::Member(id));
        }
        let mut values = was.limits.values();
        for &(at, old, new) in &self.limits {
            if !is_untouched(Part::Limit(at)) || std::mem::replace(&mut values[usize::from(at)], new) != old {
                return Err(Conflict::Limit);
            }
            parts.insert(Part::Limit(at));
        }
        if let Some((old, new)) = &self.seventh {
            if !is_untouched(Part::Seventh) || was.seventh.as_changed() != *old {
                return Err(Conflict::Setting);
            }
            next.seventh.clone_from(new);
            parts.insert(Part::Seventh);
        }
        recent.push(Recent { mark, parts });
        recent.drain(..recent.len().saturating_sub(MAX_RECENT));
        let (number, limits) = (was.number.saturating_add(1), Limits::from_values(values));
        let mut next = Charter { number, limits, follows: Some(self.base), lapses_ms: None, recent, ..next };
        next.follow_cells(was);
        Ok(next)
    }
}

impl Endorsed<Charter> {
    /// What operators have signed, if that is a change and this is its result on `was`.
    pub fn change(&self, was: &Charter) -> Option<Endorsed<Change>> {
        Some(Endorsed { value: Change::between(was, &self.value)?, signatures: self.signatures.clone() })
    }

    /// Whether enough operators of `was` have signed for this charter to follow it.
    #[must_use]
    pub fn amends(&self, cluster: &ClusterId, was: &Charter) -> bool {
        match self.value.is_change() {
            // Signatures first, since dealing cells anew can take far longer than checking them.
            true => Change::claimed(was, &self.value)
                .map(|value| Endorsed { value, signatures: self.signatures.clone() })
                .is_some_and(|it| it.is_endorsed(cluster, was) && it.value.gives(was, &self.value)),
            false => self.is_endorsed(cluster, was),
        }
    }
}
