//! What an approver adds to the log on its own account: its testimony on nodes and on the coordinator, and
//! its share of the draw that seeds new ranges.

use std::collections::BTreeMap;

use countersign_rules::{Entry, Map, Testimony};
use countersign_types::beacon::Share;
use countersign_types::block::QUORUM;
use countersign_types::order::{Cause, Order, Task};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Bytes, Millis, Now, Outbox, ProcessId, Role, Signed, codec};

use crate::Approver;
use crate::voting::QUIET_BLOCK_MS;

/// How long a coordinator may leave feasible work unproposed.
const IDLE_MS: Millis = 5_000;
/// A coordinator that orders this many due moves in that time is busy, however old the rest of its work is.
/// At this pace a rack's 18,000 repairs are all ordered in 15 s.
const BUSY_MOVES: usize = 6_000;
/// What is not in the log by then is sent again.
const RESEND_MS: Millis = 1_000;

#[derive(Default)]
pub struct Witness {
    /// The last testimony signed, and when.
    last: Option<(Testimony, Millis)>,
    /// The coordinator's term, and since when work has been due in it while the log was moving.
    due_since: Option<(u32, Millis)>,
    /// Due moves ordered since then.
    ordered: usize,
    /// A coordinator whose guilt the log's own verdict left in doubt, and the term that it then had.
    convicted: Option<(ProcessId, u32)>,
    /// Each approver's latest share, with its round.
    shares: BTreeMap<ProcessId, (u64, Share)>,
    shared_ms: Millis,
}

impl Witness {
    /// Gives the coordinator its full time again.
    pub fn forbear(&mut self) {
        (self.due_since, self.ordered) = (None, 0);
    }

    /// The log ends a term by itself only for guilt that it can see. For the rest, it takes this testimony.
    pub fn convict(&mut self, coordinator: ProcessId, map: &Map) {
        if coordinator == map.coordinator() {
            self.convicted = Some((coordinator, map.term()));
        }
    }

    /// Whether that is why the term before the map's has ended.
    pub fn has_convicted(&self, coordinator: ProcessId, map: &Map) -> bool {
        self.convicted == Some((coordinator, map.term().wrapping_sub(1)))
    }

    pub fn note_orders(&mut self, orders: &[Order]) {
        let is_due =
            |order: &&Order| matches!(order.task, Task::Move { cause, .. } if cause != Cause::Balance);
        self.ordered += orders.iter().filter(is_due).count();
        if self.ordered >= BUSY_MOVES {
            self.forbear();
        }
    }
}

impl Approver {
    pub(crate) fn testify(&mut self, now: Now, out: &mut Outbox) {
        let convicted = self.witness.convicted.map(|(_, term)| term);
        let idle = self.idle_term(now).or(convicted.filter(|&term| term == self.chain.map().term()));
        let (map, watch, me) = (self.chain.map(), &self.watch, self.chain.identity().id);
        let (dead, living): (Vec<_>, Vec<_>) =
            watch.suspects().iter().copied().partition(|&node| map.is_dead(node));
        let silent = living.into_iter().filter(|&node| watch.is_silent(now, node, map.charter()));
        let heard = dead.into_iter().filter(|&node| watch.is_healthy(now, node));
        let testimony = Testimony {
            time_ms: self.clock.estimate(now),
            silent: silent.map(|node| map.life(node)).collect(),
            heard: heard.map(|node| map.life(node)).collect(),
            idle,
        };
        let is_on_its_way = self.witness.last.as_ref().is_some_and(|(last, sent_ms)| {
            now.steady_ms < sent_ms + RESEND_MS
                && Testimony { time_ms: testimony.time_ms, ..last.clone() } == testimony
        });
        if is_on_its_way || !map.is_news(me, &testimony) {
            return;
        }
        self.witness.last = Some((testimony.clone(), now.steady_ms));
        let signed = self.chain.identity().sign(testimony);
        self.tell_approvers(ControlMessage::Testimony(codec::encode(&signed).into()), out);
        self.pool.add(now.steady_ms, me, Entry::Testimony(signed));
    }

    /// Both clocks must agree. Block time says that one piece of work is old, and the steady clock that the
    /// coordinator really had that long, which a halt of the log or a jump of the date would belie.
    fn idle_term(&mut self, now: Now) -> Option<u32> {
        let (map, term) = (self.chain.map(), self.chain.map().term());
        let is_moving = self.chain.is_fresh(now) && self.clock.elapsed_ms(now) < 2 * QUIET_BLOCK_MS;
        let oldest_ms = self.backlog.oldest_due_ms(map).filter(|_| is_moving);
        if self.witness.due_since.is_some_and(|(counted, _)| counted != term || oldest_ms.is_none()) {
            self.witness.forbear();
        }
        let age_ms = self.clock.estimate(now).saturating_sub(oldest_ms?);
        let (_, since_ms) = *self.witness.due_since.get_or_insert((term, now.steady_ms));
        (age_ms.min(now.steady_ms - since_ms) >= IDLE_MS).then_some(term)
    }

    pub(crate) fn receive_testimony(&mut self, now: Now, from: ProcessId, bytes: &Bytes) {
        let Ok(signed) = codec::decode::<Signed<Testimony>>(bytes) else { return };
        let (is_own, entry) = (signed.signer == from, Entry::Testimony(signed));
        if is_own && self.chain.map().admit(self.clock.estimate(now), &entry).is_ok() {
            self.pool.add(now.steady_ms, from, entry);
        }
    }

    /// The round is named by a committed block, so a share is never revealed before the split is in the log.
    pub(crate) fn share_if_due(&mut self, now: Now, out: &mut Outbox) {
        let (Some(round), me) = (self.chain.map().draw_due(), self.chain.identity().id) else { return };
        let is_drawn = self.witness.shares.get(&me).is_some_and(|(drawn, _)| *drawn == round);
        if !is_drawn || now.steady_ms >= self.witness.shared_ms + RESEND_MS {
            let share = Share::draw(self.chain.identity(), round);
            self.witness.shared_ms = now.steady_ms;
            self.tell_approvers(ControlMessage::Share { round, share: share.clone() }, out);
            self.receive_share(now, me, round, share);
        }
    }

    pub(crate) fn receive_share(&mut self, now: Now, from: ProcessId, round: u64, share: Share) {
        let map = self.chain.map();
        if share.signer != from || share.output(&map.cluster(), map.charter(), round).is_none() {
            return;
        }
        self.witness.shares.insert(from, (round, share));
        self.witness.shares.retain(|&id, _| map.charter().role(id) == Some(Role::Approver));
        let shares = self.witness.shares.values().filter(|(drawn, _)| Some(*drawn) == map.draw_due());
        let shares: Vec<_> = shares.map(|(_, share)| share.clone()).take(QUORUM).collect();
        if let Some(round) = map.draw_due().filter(|_| shares.len() == QUORUM) {
            self.pool.add(now.steady_ms, self.chain.identity().id, Entry::Draw { round, shares });
        }
    }

    fn tell_approvers(&self, message: ControlMessage, out: &mut Outbox) {
        for id in self.chain.charter().with_role(Role::Approver).filter(|&id| id != self.chain.identity().id)
        {
            out.send(id, message.clone());
        }
    }
}
