//! Believes a leader's reply only with its followers' confirmations.
//!
//! A confirmation that does not fit was spoiled by the follower or by the leader, and the router cannot tell which. So it
//! asks again without that follower. If another's does not fit either, it is the leader that lies.

use countersign_types::encoded::EncodedReply;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::seal::Confirmations;
use countersign_types::wire::client::{Crew, Outcome, Stamped, Wanted};
use countersign_types::{Now, ProcessId, feed};

use crate::Router;
use crate::limits::{EXTRA_TAGS, KEPT_CHALLENGES, MAX_HOPS};
use crate::reads::tally::least_followers;
use crate::table::Stage;
use crate::writes::stamps;

impl Router {
    /// Returns whether the next attempt will have a tag that the last one lacked.
    pub(crate) fn add_tag(&mut self, number: u64, node: ProcessId) -> bool {
        let is_node = self.is_node(node);
        let Some(pending) = self.table.get_mut(number).filter(|_| is_node) else { return false };
        let extra = &mut pending.trouble_mut().unmapped;
        let is_new = !extra.contains(&node) && extra.len() < EXTRA_TAGS;
        extra.extend(is_new.then_some(node));
        is_new
    }

    pub(crate) fn handle_done(
        &mut self,
        now: Now,
        leader: ProcessId,
        number: u64,
        reply: EncodedReply,
        (confirmations, stamped): (&Confirmations, Option<&Stamped>),
    ) {
        self.follow_pulse(stamped);
        let Some(pending) = self.table.get_mut(number) else { return };
        let (identity, charter, command) = (self.chain.identity(), self.chain.charter(), &pending.command);
        let (members, voters) = self.leaders.members(self.chain.map(), pending.range);
        let (mut lacking, mut spoiled, mut agreed) = (least_followers(voters), None, Crew::of(leader));
        for &node in members.iter().filter(|&&node| node != leader) {
            let Some((_, tag)) = confirmations.iter().find(|(from, _)| *from == node) else { continue };
            let Some(key) = self.keys.with(node, identity, charter) else { continue };
            let plain = |read| key.confirmation_encoded(self.session, number, read, &reply);
            let mut attempts =
                pending.challenges.iter().rev().map(|&challenge| Some((challenge, &command[..])));
            let shown = match command.writes {
                true => stamps::shown(&key, plain(None), *tag, stamped),
                false => attempts.any(|read| plain(read) == *tag).then(Default::default),
            };
            if let Some(stamp) = shown {
                // A stolen key could leave a range with any stamp under earlier releases, and no range would take that one.
                if stamp.beat <= feed::last_beat(charter.number) {
                    self.stamp = self.stamp.max(stamp);
                }
                self.links[node].refresh();
                agreed = agreed.with(node).unwrap_or(agreed);
                lacking -= 1
            } else {
                spoiled = Some(node)
            }
            if lacking == 0 {
                break;
            }
        }
        let has_parted = |&voter: &ProcessId| {
            !agreed.has(voter)
                && agreed.nodes().any(|node| self.leases.have_parted([node, voter], now.steady_ms))
        };
        if lacking == 0 && !command.writes && members.iter().any(has_parted) {
            members.iter().for_each(|&voter| self.leases.need(voter, now.steady_ms));
            if pending.stage == Stage::Sent(leader) {
                self.handle_refusal(now, leader, number, Outcome::Interrupted);
            }
            return;
        }
        if lacking == 0 {
            return self.settle(now, number, leader, reply);
        }
        self.counters.answers_refused += 1;
        // It may fit an attempt that has been forgotten. With a voter down, no read succeeds without this follower.
        if pending.challenges.len() == KEPT_CHALLENGES {
            pending.challenges.drain(..KEPT_CHALLENGES / 2);
            spoiled = None;
        }
        let earlier = std::mem::replace(&mut pending.trouble_mut().spoiled, spoiled.map(|it| (leader, it)));
        // An honest follower that lags behind a change of keys confirms for the old key. A ping shows whether it still does.
        let may_lag = |node| number < self.links[node].may_lag_below;
        let is_second = pending.command.writes
            && spoiled.zip(earlier).is_some_and(|(one, (by, other))| {
                by == leader && one != other && !may_lag(one) && !may_lag(other)
            });
        if let Some(node) = spoiled.filter(|&node| may_lag(node)) {
            self.links[node].is_doubted = true;
        }
        if confirmations.is_empty() || is_second {
            let detail = "it gave a reply that the range's other copies do not vouch for".into();
            let (kind, range, evidence) = (Kind::FalseAnswer, Some(pending.range), Evidence::Observed);
            let report = Report { kind, culprit: Some(leader), range, detail, evidence };
            self.chain.report(now, report, is_second);
        }
        // One that the map does not show is no use either, unless the range itself has been merged away.
        let is_unknown = |node: &ProcessId| voters > 0 && !members.contains(node);
        let unknown = confirmations.iter().map(|(node, _)| *node).find(is_unknown);
        pending.wanted = spoiled.or(unknown).map_or(Wanted::Agreed, Wanted::AgreedWithout);
        let (hops, is_awaited) = (pending.hops, pending.stage == Stage::Sent(leader));
        pending.doubt(leader);
        if is_awaited && hops < MAX_HOPS {
            self.dispatch(now, number, hops + 1);
        } else if is_awaited {
            self.handle_refusal(now, leader, number, Outcome::Interrupted);
        }
    }
}
