//! What the router does when a request is refused, goes unanswered, or loses its node.

use countersign_types::wire::MAX_MESSAGE_BYTES;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::client::Wanted;
use countersign_types::{Failure, Now, ProcessId, RangeId};

use crate::Router;
use crate::limits::{MAX_HOPS, MAX_STRETCH_MS, RESEND, REST_MS};
use crate::paths::leaders::candidates;
use crate::paths::queue::Size;
use crate::table::{Pending, Stage};
use crate::writes::offers::Welcome;

impl Router {
    /// The node to ask for `range`, unless all its candidates are down.
    #[inline]
    pub(crate) fn choose(&mut self, range: RangeId) -> Option<ProcessId> {
        self.leaders.guess(range).filter(|&node| !self.links[node].down).or_else(|| self.choose_anew(range))
    }

    /// The same, for a new request. A node on probation hands its ranges over, and may be slow to say to whom. So its
    /// successor is asked, and sends the request back if the node still leads.
    #[inline]
    pub(crate) fn choose_first(&mut self, range: RangeId) -> Option<ProcessId> {
        let node = self.choose(range)?;
        if !self.links[node].on_probation {
            return Some(node);
        }
        let mut candidates = self.leaders.members(self.chain.map(), range).0.iter().copied();
        candidates.find(|&it| !self.links[it].down && !self.links[it].on_probation).or(Some(node))
    }

    fn choose_anew(&mut self, range: RangeId) -> Option<ProcessId> {
        let map = self.chain.map();
        if let Some(node) = self.leaders.adopt(map, range).filter(|&node| !self.links[node].down) {
            return Some(node);
        }
        let node = self.leaders.rotate(map, range, |node| !self.links[node].down)?;
        // An idle range has no other reason to look at its leader.
        for down in candidates(map, range).into_iter().filter(|&other| self.links[other].down) {
            self.hints.entry((node, down)).or_default();
        }
        Some(node)
    }

    /// `node` has served `range`, so the requests that waited for its leader go there.
    #[inline]
    pub(crate) fn found_leader(&mut self, now: Now, range: RangeId, node: ProcessId) {
        let is_news = self.leaders.guess(range) != Some(node) || self.searches.covers(range);
        if is_news && !self.links[node].down {
            self.leaders.believe(self.chain.map(), range, node);
            self.end_search(now, range);
        }
    }

    fn end_search(&mut self, now: Now, range: RangeId) {
        for number in self.searches.end(range).into_iter().flatten() {
            if self.table.is_parked(number) {
                self.dispatch(now, number, 0);
            }
        }
    }

    #[cold]
    pub(crate) fn handle_refusal(&mut self, now: Now, from: ProcessId, number: u64, refusal: Outcome) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let (range, hops) = (pending.range, pending.hops);
        match refusal {
            Outcome::NotLeader(Some(leader)) if hops < MAX_HOPS => {
                if self.redirect(now, range, from, leader) {
                    self.dispatch(now, number, hops + 1);
                } else {
                    self.search(now, number, from);
                }
            }
            Outcome::NotHere if hops < MAX_HOPS => {
                self.pass_over(range, from);
                self.dispatch(now, number, hops + 1);
            }
            Outcome::Unproved => {
                self.searches.note_unproved(range);
                self.note_failure(range, &Failure::Unproved);
                self.search(now, number, from);
            }
            Outcome::NeedsSeal if !pending.is_sealed && !pending.trouble().is_wanted_sealed => {
                self.handle_welcome(now, from, number)
            }
            Outcome::NotLeader(_) | Outcome::NotHere | Outcome::NeedsSeal => self.search(now, number, from),
            Outcome::Interrupted
            | Outcome::Done(..)
            | Outcome::DoneAt(..)
            | Outcome::Claim(..)
            | Outcome::Opinion(_) => {
                // No other follower has agreed in time, and the map may show that one by now.
                if let Wanted::AgreedWithout(_) = pending.wanted {
                    pending.wanted = Wanted::Agreed;
                }
                pending.doubt(from);
                self.search(now, number, from);
            }
            // The latest attempt has that tag, so this says nothing of its fate.
            Outcome::NeedsTag(node) if pending.trouble().unmapped.contains(&node) => {
                self.handle_refusal(now, from, number, Outcome::Interrupted)
            }
            Outcome::NeedsTag(node) => match self.add_tag(number, node) {
                true => self.dispatch(now, number, hops),
                false => self.handle_refusal(now, from, number, Outcome::Overloaded),
            },
            Outcome::Overloaded => {
                self.leaders.set_welcome(range, Welcome::Refused);
                if self.links[from].turns_away(pending, now.steady_ms) {
                    self.refuse(now, from, number, Failure::Overloaded);
                } else {
                    self.table.enter(number, Stage::Resting(from), now.steady_ms, REST_MS);
                }
                self.found_leader(now, range, from);
            }
            Outcome::Spent(_) => {}
            Outcome::Unmarked(armed) => self.handle_unmarked(now, (from, number), *armed),
            Outcome::Unseen => self.handle_unseen(now, from, number),
            Outcome::Locked => self.handle_locked(now, from, number),
            Outcome::DiskFull => self.fail(now, from, number, range, Failure::DiskFull),
            Outcome::TagFull => self.fail(now, from, number, range, Failure::TagFull),
            Outcome::Fenced => self.fail(now, from, number, range, Failure::Fenced),
            Outcome::Disputed(row) => self.fail(now, from, number, range, Failure::Disputed(row)),
            Outcome::Restoring => self.fail(now, from, number, range, Failure::Restoring),
            Outcome::Invalid(reason) => self.handle_invalid(now, from, number, reason),
            Outcome::Forgotten(through) => {
                self.handle_forgotten(now, from, number, through, &Default::default())
            }
            Outcome::Disclaimed(through, tags) => self.handle_forgotten(now, from, number, through, &tags),
            Outcome::NeedsRoom(bytes) => self.make_room(now, from, number, bytes as usize),
        }
    }

    /// Takes `node` for down. Its requests leave at the next flush.
    pub(crate) fn lose(&mut self, node: ProcessId) {
        if !self.links[node].down {
            self.links[node].set_down(true);
            self.lost.insert(node);
            self.counters.nodes_lost += 1;
        }
    }

    /// Takes `node` for up. One that keeps pausing may be gone again by the next tick, so searches go on at once.
    pub(crate) fn regain(&mut self, now: Now, node: ProcessId) {
        let was_down = self.links[node].down;
        self.links[node].set_down(false);
        if was_down {
            self.send_scouts(now);
        }
    }

    pub(crate) fn evacuate(&mut self, now: Now) {
        if self.lost.is_empty() {
            return;
        }
        for number in self.table.at(&std::mem::take(&mut self.lost)) {
            self.abandon(number);
            self.place(now, number, None);
        }
    }

    /// One tick's worth of timeouts and searches.
    pub(crate) fn retry(&mut self, now: Now) {
        self.table.advance(now.steady_ms);
        self.evacuate(now);
        self.give_up_on_opinions(now);
        while let Some(number) = self.table.pop_due(now.steady_ms) {
            self.time_out(now, number);
        }
        self.send_scouts(now);
    }

    fn send_scouts(&mut self, now: Now) {
        for (range, scout) in self.searches.tick(|number| self.table.is_parked(number)) {
            self.dispatch(now, scout, 0);
            // After a split or a rebuild, no reply may ever come for the range that they were parked on.
            if self.table.get_mut(scout).is_some_and(|pending| pending.range != range) {
                self.end_search(now, range);
            }
        }
    }

    fn time_out(&mut self, now: Now, number: u64) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let expired = now.steady_ms >= pending.deadline_ms;
        match pending.stage {
            Stage::Sent(node) if !expired => {
                let timeouts = pending.trouble().timeouts;
                // A leader that has answered is not the one that is late.
                let has_answered = pending.awaits_opinions && pending.tally.claimant() == Some(node);
                let timeout_ms = self.links[node].timeout_ms(RESEND.wait_ms(timeouts.into()));
                let resend_at = pending.sent_ms
                    + timeout_ms.max(if has_answered { MAX_STRETCH_MS + RESEND.first_ms } else { 0 });
                if now.steady_ms < resend_at {
                    let wait_ms = RESEND.first_ms.min(resend_at - now.steady_ms);
                    return self.table.enter(number, Stage::Sent(node), now.steady_ms, wait_ms);
                }
                pending.trouble_mut().timeouts = timeouts.saturating_add(1);
                pending.doubt(node);
                self.counters.timeouts += 1;
                self.search(now, number, node);
            }
            Stage::Queued(node) if !expired && !self.links[node].turns_away(pending, now.steady_ms) => {
                let wait_ms = pending.queue_check_ms();
                self.table.enter(number, Stage::Queued(node), now.steady_ms, wait_ms);
            }
            Stage::Resting(_) if !expired => self.dispatch(now, number, 0),
            Stage::Queued(node) | Stage::Resting(node) => {
                self.refuse(now, node, number, self.links[node].lack(now.steady_ms))
            }
            Stage::Sent(_) | Stage::Parked => {
                let failure = if self.searches.is_unproved(pending.range) {
                    Failure::Unproved
                } else {
                    Failure::Unavailable
                };
                self.abandon(number);
                self.give_up(now, number, failure);
            }
        }
    }

    /// Routes a request afresh, since the map may have changed, and queues it for the best guess.
    pub(crate) fn dispatch(&mut self, now: Now, number: u64, hops: u8) {
        self.withdraw(number);
        let Some(pending) = self.table.get_mut(number) else { return };
        let range = self.chain.map().route(pending.command.route());
        (pending.range, pending.hops) = (range, hops);
        let node = self.choose(range);
        self.place(now, number, node);
    }

    /// Parks a request that `node` did not serve, and has its range's search go on elsewhere.
    fn search(&mut self, now: Now, number: u64, node: ProcessId) {
        let Some(&mut Pending { range, .. }) = self.withdraw(number) else { return };
        self.pass_over(range, node);
        self.place(now, number, None);
    }

    /// Stops waiting for the attempt in flight, if there is one. It may still take effect.
    pub(crate) fn abandon(&mut self, number: u64) {
        if let Some(pending) = self.table.get_mut(number)
            && let Stage::Sent(node) = pending.stage
        {
            pending.doubt(node);
        }
        self.withdraw(number);
    }

    /// Returns whether the redirect can be followed.
    fn redirect(&mut self, now: Now, range: RangeId, from: ProcessId, leader: ProcessId) -> bool {
        if leader == from {
            return false;
        }
        if self.is_node(leader) && self.links[leader].down {
            self.hints.entry((from, leader)).or_default();
            self.links[leader].follower = Some((from, now.steady_ms));
            return false;
        }
        let allowed = self.leaders.believe(self.chain.map(), range, leader);
        if allowed {
            self.leaders.share(range, leader);
        }
        self.counters.redirects += u64::from(allowed);
        self.counters.redirects_refused += u64::from(!allowed);
        allowed
    }

    /// Many requests may bring the same bad news, and only the first moves the guess on.
    fn pass_over(&mut self, range: RangeId, node: ProcessId) {
        if self.leaders.guess(range) == Some(node) {
            self.leaders.rotate(self.chain.map(), range, |node| !self.links[node].down);
        }
    }

    /// Settles a request with a failure that only a leader gives.
    fn fail(&mut self, now: Now, from: ProcessId, number: u64, range: RangeId, failure: Failure) {
        self.leaders.set_welcome(range, Welcome::Refused);
        self.found_leader(now, range, from);
        self.refuse(now, from, number, failure);
    }

    /// Asks again with room for the reply, and for it to grow meanwhile. The room grows with each refusal, so
    /// a node that lies cannot keep a request going round.
    fn make_room(&mut self, now: Now, from: ProcessId, number: u64, bytes: usize) {
        let Some(pending) = self.withdraw(number) else { return };
        if bytes <= pending.room.bytes() || bytes > MAX_MESSAGE_BYTES {
            return self.search(now, number, from);
        }
        let expected = bytes + bytes / 4;
        (pending.trouble_mut().expected_reply_bytes, pending.size) =
            (expected, Size::of(pending.bytes + expected));
        let (range, hops) = (pending.range, pending.hops);
        self.leaders.believe(self.chain.map(), range, from);
        self.dispatch(now, number, hops);
        self.found_leader(now, range, from);
    }
}
