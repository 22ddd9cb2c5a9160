//! R9: deaths and revivals, on approvers' testimony.
//!
//! Each approver's testimony is an entry of its own, and the map counts them. So the evidence for a death is
//! in the log before the death is, and whether a coordinator had any is a matter of record.

use std::collections::BTreeSet;

use countersign_types::block::QUORUM;
use countersign_types::charter::Endorsed;
use countersign_types::{Millis, ProcessId, Role, Signed};

use crate::bounds::{DEAD_PERCENT, TESTIMONY_LIFETIME_MS, TESTIMONY_REFRESH_MS};
use crate::map::state::Vitals;
use crate::moves::require;
use crate::{Dismissal, Event, Life, Map, Refusal, Stage, Testimony, Waiver};

impl Testimony {
    pub(crate) fn holds_at(&self, time_ms: Millis) -> bool {
        self.time_ms.abs_diff(time_ms) <= TESTIMONY_LIFETIME_MS
    }
}

impl Map {
    pub fn check_death(&self, life: Life) -> Result<(), Refusal> {
        self.check_living(life)?;
        require(self.is_condemned(life.node), Refusal::NoEvidence)?;
        let held_until_ms = self.charter.member(life.node).map_or(0, |member| member.maintenance_until_ms);
        require(held_until_ms <= self.state.time_ms, Refusal::InMaintenance)?;
        let allowed = self.layout.dead.len() < self.death_limit() || self.state.vitals(life.node).waived;
        require(allowed, Refusal::TooManyDeaths)
    }

    fn check_living(&self, life: Life) -> Result<(), Refusal> {
        if self.charter.role(life.node) != Some(Role::Node) {
            return Err(Refusal::UnknownNode);
        }
        if life == self.life(life.node) && !self.is_dead(life.node) {
            Ok(())
        } else {
            Err(Refusal::WrongLife)
        }
    }

    /// How many nodes may be dead at once without operators' leave.
    pub fn death_limit(&self) -> usize {
        let mut sizes: Vec<usize> = self.layout.rack_sizes().collect();
        sizes.sort_unstable();
        sizes.iter().rev().take(2).sum::<usize>().max(sizes.iter().sum::<usize>() * DEAD_PERCENT / 100)
    }

    /// Whether three approvers testify that this live node is silent.
    pub fn is_condemned(&self, node: ProcessId) -> bool {
        let life = self.life(node);
        self.check_living(life).is_ok() && self.is_attested(|testimony| testimony.silent.contains(&life))
    }

    pub fn condemned(&self) -> impl Iterator<Item = Life> {
        let named = self.state.testimony.values().flat_map(|testimony| &testimony.silent);
        let nodes: BTreeSet<ProcessId> = named.map(|life| life.node).collect();
        nodes.into_iter().filter(|&node| self.is_condemned(node)).map(|node| self.life(node))
    }

    fn is_attested(&self, says: impl Fn(&Testimony) -> bool) -> bool {
        self.state.testimony.values().filter(|testimony| says(testimony)).count() >= QUORUM
    }

    /// Whether an approver's present view is worth an entry: it differs from what the log has from that
    /// approver, or it is not empty and would soon lapse.
    pub fn is_news(&self, approver: ProcessId, testimony: &Testimony) -> bool {
        let nothing = Testimony::default();
        let logged = self.state.testimony.get(&approver).unwrap_or(&nothing);
        let same =
            |a: &Testimony, b: &Testimony| (&a.silent, &a.heard, a.idle) == (&b.silent, &b.heard, b.idle);
        let aged = testimony.time_ms.saturating_sub(logged.time_ms) >= TESTIMONY_REFRESH_MS;
        testimony.time_ms > logged.time_ms
            && (!same(testimony, logged) || (aged && !same(testimony, &nothing)))
    }

    pub(crate) fn admit_testimony(&self, time_ms: Millis, signed: &Signed<Testimony>) -> Result<(), Refusal> {
        let testimony = &signed.value;
        if !testimony.holds_at(time_ms) {
            return Err(Refusal::ExpiredTestimony);
        }
        if !self.is_news(signed.signer, testimony) {
            return Err(Refusal::NothingNew);
        }
        // Twice the members, since the signer may have seen an amendment that this map has not.
        if testimony.silent.len() + testimony.heard.len() > 2 * self.charter.members.len() {
            return Err(Refusal::TestimonyTooLarge);
        }
        self.check_signer(signed, Role::Approver)
    }

    pub(crate) fn admit_waiver(&self, waiver: &Endorsed<Waiver>) -> Result<(), Refusal> {
        self.check_endorsed(waiver)?;
        self.check_waiver(&waiver.value)
    }

    /// Whether a waiver would be accepted, once it is signed.
    pub fn check_waiver(&self, waiver: &Waiver) -> Result<(), Refusal> {
        waiver.nodes.iter().try_for_each(|&life| self.check_living(life))?;
        let is_new = waiver.nodes.iter().any(|life| !self.state.vitals(life.node).waived);
        if is_new { Ok(()) } else { Err(Refusal::NothingNew) }
    }
}

impl Stage<'_> {
    /// Revivals and the dismissal of an idle coordinator follow at once: neither may wait for a coordinator.
    pub(crate) fn hear(&mut self, signed: &Signed<Testimony>) {
        self.map.state.testimony.insert(signed.signer, signed.value.clone());
        let map = &*self.map;
        let is_heard =
            |node: &ProcessId| map.is_attested(|testimony| testimony.heard.contains(&map.life(*node)));
        let revived: Vec<ProcessId> = map.layout.dead.iter().copied().filter(is_heard).collect();
        for &node in &revived {
            self.advance_epoch(node);
            self.applied.events.push(Event::Revived(node));
        }
        if !revived.is_empty() {
            self.change_layout();
        }
        if self.map.is_attested(|testimony| testimony.idle == Some(self.map.state.term)) {
            self.dismiss_coordinator(Dismissal::Idle);
        }
    }

    pub(crate) fn declare_dead(&mut self, node: ProcessId) {
        self.advance_epoch(node);
        self.applied.events.push(Event::Died(node));
        self.change_layout();
    }

    fn advance_epoch(&mut self, node: ProcessId) {
        let state = &mut self.map.state;
        state.recent_turns.push_back((state.height, node));
        let vitals = state.vitals.entry(node).or_default();
        *vitals = Vitals { epoch: vitals.epoch.wrapping_add(1), waived: false, ..*vitals };
    }

    pub(crate) fn waive(&mut self, waiver: &Waiver) {
        for life in &waiver.nodes {
            self.map.state.vitals.entry(life.node).or_default().waived = true;
        }
    }

    /// Records whose death a coordinator that plans on this block would have evidence for.
    pub(crate) fn note_condemned(&mut self) {
        let condemned: Vec<Life> = self.map.condemned().collect();
        let state = &mut self.map.state;
        for life in condemned {
            state.vitals.entry(life.node).or_default().condemned_at = Some(state.height);
        }
    }
}
