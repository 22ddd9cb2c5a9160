//! Settles a read when its leader's claim and its followers' opinions agree.
//!
//! The router never judges between copies. If a follower spoke too soon, it asks that one again, and if they differ,
//! both. If that keeps failing, or one is late, it has the leader take the read through the range's log. There all
//! copies answer at one entry, and the one at fault is found.

use countersign_types::encoded::EncodedReply;
use countersign_types::wire::client::Wanted;
use countersign_types::{Millis, Now};

use crate::Router;
use crate::limits::{LARGE_BYTES, MAX_OPINION_MS, OPINION_MS, PASS_OVER_TICKS, READ_TRIES};
use crate::table::Stage;
use crate::tally::Count;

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
        let (_, voters) = self.leaders.members(self.chain.map(), pending.range);
        match pending.tally.count(voters, fingerprint) {
            Count::Agreed(leader, reply) => self.succeed(now, number, leader, reply),
            Count::Open if !std::mem::replace(&mut pending.awaits_opinions, true) => {
                self.claimed.push_back((now.steady_ms, number));
            }
            Count::Open => {}
            Count::Failed => self.handle_disagreement(now, number),
        }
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
            if pending.stage == Stage::Sent(leader)
                && now.steady_ms
                    < pending.sent_ms + self.links[leader].timeout_ms(OPINION_MS).min(MAX_OPINION_MS)
            {
                self.claimed.push_back((now.steady_ms, number));
                continue;
            }
            pending.tally.silent().for_each(|node| self.links[node].is_doubted = true);
            self.ask_again(now, number, 1);
        }
    }

    /// Through the log, if the copies have had this many `tries`.
    fn ask_again(&mut self, now: Now, number: u64, tries: u8) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let (leader, hops, reads) =
            (pending.tally.claimant(), pending.hops, 1 + pending.sharers.len() as u64);
        pending.awaits_opinions = false;
        if pending.tally.start_over() < tries {
            self.counters.reads_asked_again += reads;
        } else {
            pending.wanted = Wanted::Agreed;
            self.counters.reads_through_log += reads;
        }
        // Otherwise another attempt is already on its way.
        if leader.is_some_and(|leader| pending.stage == Stage::Sent(leader)) {
            self.dispatch(now, number, hops);
        }
    }
}
