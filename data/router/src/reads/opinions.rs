//! Settles a read when its leader's claim and its followers' opinions agree.
//!
//! The router never judges between copies. If a follower spoke too soon, it asks that one again, and if they differ,
//! both. If that keeps failing, or one is late, it has the leader take the read through the range's log. There all
//! copies answer at one entry, and the one at fault is found.
//!
//! Each voter that has not agreed must also be accounted for by a [lease](crate::reads::leases), or else be asked too.

use countersign_types::command::Reply;
use countersign_types::encoded::{EncodedReply, Form};
use countersign_types::wire::client::{Crew, Wanted};
use countersign_types::wire::health::Lease;
use countersign_types::{Millis, Now, ProcessId};

use crate::Router;
use crate::limits::{
    CONTESTED_MISSES, CONTESTED_MS, LARGE_BYTES, MAX_OPINION_MS, MAX_STRETCH_MS, OPINION_MS, PASS_OVER_TICKS,
    READ_TRIES,
};
use crate::reads::leases::Cover;
use crate::reads::tally::{Agreement, Count};
use crate::table::Stage;

impl Router {
    /// Acts on a read's tally, after a copy has spoken.
    #[inline]
    pub(crate) fn count(&mut self, now: Now, number: u64) {
        let Some(pending) = self.table.get_mut(number).filter(|it| it.tally.claimant().is_some()) else {
            return;
        };
        let (identity, charter) = (self.chain.identity(), self.chain.charter());
        let fingerprint = |node, reply: &EncodedReply| {
            Some(self.keys.with(node, identity, charter)?.fingerprint_encoded(reply))
        };
        let (mapped, voters) = self.leaders.members(self.chain.map(), pending.range);
        let Agreement { nodes, named, point, has_changed } = match pending.tally.count(voters, fingerprint) {
            Count::Agreed(agreement) => agreement,
            Count::Open if pending.tally.silent().all(|node| self.links[node].down) => {
                return self.ask_again(now, number, READ_TRIES);
            }
            Count::Open => return self.await_opinions(now, number),
            Count::Failed => return self.handle_disagreement(now, number),
        };
        let begun_ms = pending.tally.begun_ms.unwrap_or(now.steady_ms);
        let is_unsettled = |&voter: &ProcessId| {
            let is_retired = || charter.member(voter).is_some() && charter.role(voter).is_none();
            !nodes.has(voter) && self.leases.cover(voter, &nodes, begun_ms) != Cover::Clear && !is_retired()
        };
        // The map may be behind the copies, or ahead of them.
        let only_mapped = || mapped.iter().copied().filter(|&voter| !named.has(voter));
        if let Some(voter) = named.nodes().find(is_unsettled).or_else(|| only_mapped().find(is_unsettled)) {
            return self.account_for(
                now,
                number,
                (voter, self.leases.cover(voter, &nodes, begun_ms)),
                &nodes,
            );
        }
        if let Some(reply) = pending.tally.take_claimed() {
            let reply = match pending.command.form {
                Form::Point => Reply::Mark(point).into(),
                Form::Look => reply.into_glimpse(point, has_changed),
                _ => reply,
            };
            self.succeed(now, number, nodes.leader(), reply);
        }
    }

    fn await_opinions(&mut self, now: Now, number: u64) {
        if self.table.get_mut(number).is_some_and(|it| !std::mem::replace(&mut it.awaits_opinions, true)) {
            self.claimed.push_back((now.steady_ms, number));
        }
    }

    /// Enough copies have agreed, but another voter may know of a later write.
    #[inline(never)]
    fn account_for(&mut self, now: Now, number: u64, (voter, cover): (ProcessId, Cover), agreed: &Crew) {
        let is_up = self.is_node(voter) && !self.links[voter].down;
        let Some(pending) = self.table.get_mut(number) else { return };
        let (tally, now_ms) = (&mut pending.tally, now.steady_ms);
        // Those who agreed may be going on without it.
        let begun_ms = tally.begun_ms.unwrap_or(now_ms);
        let coming = agreed.nodes().find(|&node| self.leases.is_coming(node, begun_ms));
        if cover == Cover::Awaited && (is_up || self.leases.is_giving(voter, now_ms)) {
            self.leases.need(voter, now_ms);
            [voter].into_iter().chain(coming).for_each(|node| self.leases.wait(node, number));
            tally.awaited_lease = Some(voter);
        } else if let Some(node) = coming {
            self.leases.wait(node, number);
        } else if !is_up {
            return self.ask_again(now, number, 1);
        } else if !tally.has_asked(voter) {
            tally.ask(voter);
            self.counters.reads_asked_again += 1 + pending.sharers.len() as u64;
            self.ask_follower(number, voter);
        } else if tally.silent().next().is_none() {
            return self.handle_disagreement(now, number);
        }
        self.await_opinions(now, number);
    }

    /// No opinion or lease will come from the node, so the reads that wait for those go on.
    pub(crate) fn handle_closed_link(&mut self, now: Now, node: ProcessId) {
        self.leases.note_closed_link(node);
        if !self.links[node].down {
            self.lose(node);
            self.leases.waive(node, |other| self.links[other].is_fresh(), now.steady_ms);
            self.claimed.clone().into_iter().for_each(|(_, number)| self.count(now, number));
        }
    }

    pub(crate) fn handle_lease(&mut self, now: Now, from: ProcessId, lease: Lease) {
        self.leases.take(from, lease, now.steady_ms).into_iter().for_each(|number| self.count(now, number));
    }

    #[cold]
    fn handle_disagreement(&mut self, now: Now, number: u64) {
        let Some(pending) = self.table.get_mut(number) else { return };
        // A busy leader answers long after its follower, and would do so again.
        if let early @ [_, ..] = &pending.tally.take_early()[..] {
            self.counters.reads_asked_again += 1 + pending.sharers.len() as u64;
            pending.awaits_opinions = true;
            self.claimed.push_back((now.steady_ms, number));
            return early.iter().for_each(|&node| self.ask_follower(number, node));
        }
        if let Some(node) = pending.tally.unfit() {
            self.leaders.pass_over_second(pending.range, node, self.ticks.wrapping_add(PASS_OVER_TICKS));
        }
        // A large reply takes so long that writes would come between again.
        let is_large = pending.tally.claimed().is_some_and(|reply| reply.len() > LARGE_BYTES);
        self.ask_again(now, number, if is_large { 1 } else { READ_TRIES });
    }

    /// Stops waiting for the opinions that are late. A second may take as long as its leader did, and twice more.
    pub(crate) fn give_up_on_opinions(&mut self, now: Now) {
        for _ in 0..self.claimed.len() {
            let is_due = |(since, _): &mut (Millis, u64)| now.steady_ms >= *since + OPINION_MS;
            let Some((_, number)) = self.claimed.pop_front_if(is_due) else { break };
            let Some(pending) = self.table.get_mut(number) else { continue };
            let Some(leader) = pending.tally.claimant() else { continue };
            let begun_ms = pending.tally.begun_ms.unwrap_or(now.steady_ms);
            let lessor = pending.tally.awaited_lease.filter(|&node| self.leases.is_coming(node, begun_ms));
            let timeout_ms = |node: ProcessId| self.links[node].timeout_ms(OPINION_MS).min(MAX_OPINION_MS);
            // With one of three voters down, the log would wait for the same follower, and twice as long.
            let (members, voters) = self.leaders.members(self.chain.map(), pending.range);
            let mut wait_ms = timeout_ms(leader).max(lessor.map_or(0, timeout_ms));
            if voters == 3 && members.iter().any(|&node| self.links[node].down) {
                let needed = pending.tally.silent().filter(|&node| !self.links[node].down);
                let slow_ms = |node: ProcessId| match self.links[node].on_probation {
                    true => MAX_STRETCH_MS,
                    false => self.leases.round_trip_ms(node) * 3 / 2,
                };
                let slow_ms = needed.map(slow_ms).max().unwrap_or(0);
                wait_ms = wait_ms.max(slow_ms.min(MAX_STRETCH_MS));
            }
            if pending.stage == Stage::Sent(leader) && now.steady_ms < pending.sent_ms + wait_ms {
                self.claimed.push_back((now.steady_ms, number));
                continue;
            }
            pending.tally.silent().chain(lessor).for_each(|node| self.links[node].is_doubted = true);
            self.ask_again(now, number, 1);
        }
    }

    /// Through the log, if the copies have had this many `tries`.
    fn ask_again(&mut self, now: Now, number: u64, tries: u8) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let (leader, hops, reads) =
            (pending.tally.claimant(), pending.hops, 1 + pending.sharers.len() as u64);
        pending.awaits_opinions = false;
        let misses = pending.tally.start_over();
        if misses < tries {
            self.counters.reads_asked_again += reads;
        } else {
            pending.wanted = Wanted::Agreed;
            self.counters.reads_through_log += reads;
        }
        let is_slow = now.steady_ms >= pending.submitted_ms + CONTESTED_MS;
        let is_contested = misses >= CONTESTED_MISSES && is_slow && pending.tally.was_owed();
        // Otherwise another attempt is already on its way.
        if leader.is_some_and(|leader| pending.stage == Stage::Sent(leader)) {
            self.dispatch(now, number, hops);
        }
        if is_contested {
            self.begin_convoy(now, number);
        }
    }
}
