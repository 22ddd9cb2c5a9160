//! Running the consensus: when to propose, when to give up waiting, and what is saved before a vote leaves.
//!
//! Nothing happens at a height until some approver has work for it. Messages only fill the ballot box; all
//! signing is done in [`Voting::vote`], once per turn of the event loop.

use std::cmp::Ordering;
use std::sync::Arc;

use countersign_chain::limits::ROUNDS_APART;
use countersign_chain::{ChainClient, Claim, Denial, Excuse, Handled, Rejection, read_saved};
use countersign_rules::Entry;
use countersign_types::block::{Block, Head, Phase, Vote};
use countersign_types::disk::DiskError;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Height, Millis, Now, Outbox, ProcessId, Role, Signed, codec};

use crate::ballot_box::{BallotBox, Objection, Proposal, Saved};
use crate::budget::Budget;
use crate::clock::LogClock;
use crate::decisions::check_holds;
use crate::limits::{
    ECHO_MS, GATHER_US_PER_MEMBER, MAX_EARLY_MESSAGES, MAX_TIMEOUT_FACTOR, MAX_VOTES_PER_MESSAGE,
    PROPOSAL_TIMEOUT_MS, QUIET_BLOCK_MS, REPEAT_MS, VOTE_TIMEOUT_MS,
};
use crate::past_votes::PastVotes;
use crate::pool::Pool;
use crate::quota::Quota;
use crate::watch::Watch;
use crate::{destinations, intake};

const VOTES_FILE: &str = "votes";

/// What voting is lent by the other jobs.
pub struct Context<'a> {
    pub now: Now,
    pub chain: &'a mut ChainClient,
    pub clock: LogClock,
    pub pool: &'a mut Pool,
    pub budget: &'a Budget,
    pub quota: &'a mut Quota,
    pub watch: &'a Watch,
    pub checks_destinations: bool,
}

/// The height under decision, and its timers.
struct Contest {
    ballots: BallotBox,
    /// The round and step that is being waited out, and since when.
    waiting: Option<((u32, Option<Phase>), Millis)>,
    repeat_at_ms: Option<Millis>,
}

#[derive(Default)]
pub struct Voting {
    /// The head and charter that `contest` is for.
    following: Option<(Head, u32)>,
    /// `None` while this process has no seat.
    contest: Option<Contest>,
    past_votes: PastVotes,
    /// A faster approver's messages for the next height often overtake the last vote of this one.
    early: Vec<(ProcessId, ControlMessage)>,
    /// Votes from before a restart, which may be for a height that the chain reaches only after catching up.
    saved: Option<Saved>,
    /// When it first heard from two others since it started. Until then it signs nothing.
    arrived_ms: Option<Millis>,
}

impl Voting {
    pub fn open(chain: &mut ChainClient) -> Self {
        let mut voting = Self { saved: read_saved(chain.files(), VOTES_FILE), ..Self::default() };
        voting.follow_head(chain);
        voting
    }

    pub fn is_seated(&self) -> bool {
        self.arrived_ms.is_some() && self.contest.is_some()
    }

    /// Opens a new ballot box if the chain has moved, or an epoch has changed who votes. If so, it returns the
    /// messages that came early for it.
    pub fn follow_head(&mut self, chain: &ChainClient) -> Option<Vec<(ProcessId, ControlMessage)>> {
        let (head, charter) = (chain.head(), chain.ledger().next_charter());
        if self.following.replace((head, charter.number)) == Some((head, charter.number)) {
            return None;
        }
        if let Some(Contest { ballots, .. }) = &self.contest {
            self.past_votes.keep(ballots.height, ballots.votes());
        }
        self.contest = BallotBox::new(chain.identity(), charter, head.height + 1).map(|mut ballots| {
            if let Some(saved) =
                self.saved.take_if(|saved| saved.votes.iter().any(|v| ballots.is_for(&v.value)))
            {
                ballots.restore(saved);
            }
            Contest { ballots, waiting: None, repeat_at_ms: None }
        });
        Some(std::mem::take(&mut self.early))
    }

    fn keep_if_early(&mut self, from: ProcessId, heights: (Height, Height), message: ControlMessage) {
        let from_sender = self.early.iter().filter(|(sender, _)| *sender == from).count();
        if heights.0 == heights.1 + 1 && from_sender < MAX_EARLY_MESSAGES {
            self.early.push((from, message));
        }
    }

    pub fn receive_proposal(
        &mut self,
        cx: &mut Context,
        from: ProcessId,
        round: u32,
        block: Arc<Block>,
    ) -> Handled {
        let ballots = &mut self.contest.as_mut().ok_or(Excuse::CannotJudge)?.ballots;
        let (head, parent, open) = (block.header.head(), block.header.parent_head(), ballots.height);
        let stray = |why: &dyn std::fmt::Display| {
            Report::observed(
                Kind::LateProposal,
                from,
                None,
                format!("proposed block {}, but {why}", head.height),
            )
        };
        if head.height > open {
            self.keep_if_early(from, (head.height, open), ControlMessage::Proposal { round, block });
            return Err(Denial::unless(Claim::Block(parent), stray(&"its parent is not in the log")));
        }
        // A proposal that is late or out of turn gets no vote, but shows as much about its sender as any other.
        let is_awaited = head.height == open && ballots.awaits(from, round);
        if !is_awaited && (ballots.holds(head.hash) || cx.chain.has_replayed(head)) {
            return Err(Excuse::Repeated.into());
        }
        let distance = cx.chain.ledger().distance(parent);
        let distance = distance.ok_or_else(|| stray(&"its parent is none of the log's recent heads"))?;
        if !is_awaited {
            cx.quota.charge_hindsight(cx.now.steady_ms, from, &block.entries, distance)?;
        }
        match intake::proposed(cx.chain, &block.entries).and_then(|_| cx.chain.check(&block)) {
            Ok(entries) if is_awaited => {
                let objection = cx.objection_to(&block, &entries);
                ballots.add_proposal(round, Some(Proposal { block, objection }));
                Ok(())
            }
            Ok(_)
                if block.header.charter == ballots.charter
                    && ballots.proposer_at(head.height, round) != from =>
            {
                Err(stray(&"it was another's turn").into())
            }
            Ok(_) => Err(Excuse::Late.into()),
            Err(rejection) if rejection.is_unknown_rules() => Err(Excuse::CannotJudge.into()),
            // The proposer and this approver may differ in what they know of an epoch.
            Err(why @ (Rejection::Void | Rejection::Detached | Rejection::WrongCharter(_))) => {
                Err(stray(&why).into())
            }
            Err(why) => {
                if is_awaited {
                    ballots.add_proposal(round, None);
                }
                Err(Report { kind: Kind::InvalidProposal, ..stray(&why) }.into())
            }
        }
    }

    pub fn receive_votes(
        &mut self,
        now: Now,
        from: ProcessId,
        votes: Vec<Signed<Vote>>,
        chain: &mut ChainClient,
        out: &mut Outbox,
    ) -> Handled {
        let ballots = &mut self.contest.as_mut().ok_or(Excuse::CannotJudge)?.ballots;
        let is_of_one_step = |first: &&Signed<Vote>| {
            let place = |vote: &Signed<Vote>| (vote.value.charter, vote.value.height);
            votes.len() <= MAX_VOTES_PER_MESSAGE && votes.iter().all(|vote| place(vote) == place(first))
        };
        let malformed = |what| Denial::of(Kind::Malformed, from, format!("sent {what}"));
        let first = votes
            .first()
            .filter(is_of_one_step)
            .ok_or_else(|| malformed("a list of votes that no approver makes"))?;
        let (Vote { charter, height, .. }, open) = (first.value, ballots.height);
        // The ballot box checks the votes that it counts.
        for vote in votes.iter().filter(|it| !ballots.is_for(&it.value) && !self.past_votes.holds(it)) {
            chain.screen(from, vote)?;
            if chain.charter().member(vote.signer).is_none_or(|member| member.role != Role::Approver) {
                return Err(malformed("the vote of a member that has none"));
            }
        }
        let own = votes.iter().filter(|vote| vote.signer == from).map(|vote| vote.value.round).max();
        if let Some(round) = own.filter(|&round| round > ballots.step().0.saturating_add(ROUNDS_APART)) {
            chain.doubt(now, from, Claim::Round(height, round));
        }
        let timing = check_timing(now, from, (charter, height), ballots, chain);
        if height > open {
            self.keep_if_early(from, (height, open), ControlMessage::Votes(votes));
            return timing;
        }
        for vote in votes {
            let double = match height < open {
                true => self.past_votes.add(chain.ledger().lineage(), open, vote),
                false => ballots.add_vote(vote.clone()).map_err(|_| match chain.screen(from, &vote) {
                    Err(replaced @ Denial::Reported(_)) => replaced,
                    _ => malformed("a forged vote"),
                })?,
            };
            double.into_iter().for_each(|pair| chain.report(now, double_vote(pair)));
        }
        // If the block itself never came, the sender has it or soon will.
        if let Some((_, hash)) = ballots.consensus.decision().filter(|_| height == open) {
            chain.note_head(now, from.into(), Head { height, hash }, out);
        }
        timing
    }

    /// Signs whatever is due. Returns whether a block was decided, and is now the chain's head.
    pub fn vote(&mut self, cx: &mut Context, out: &mut Outbox) -> Result<bool, DiskError> {
        let now = cx.now;
        if self.arrived_ms.is_none() && cx.chain.is_fresh(now) {
            self.arrived_ms = Some(now.steady_ms);
        }
        let Some(contest) = &mut self.contest else { return Ok(false) };
        // The blocks up to an epoch's parent are decided. An approver that has left a void branch is among them
        // again, with no memory of its votes there.
        let may_sign = self.arrived_ms.is_some_and(|ms| now.steady_ms >= ms + ECHO_MS)
            && !cx.chain.forked()
            && cx.chain.may_extend()
            && !cx.chain.ledger().lineage().is_superseded(contest.ballots.charter);
        let mut messages = Vec::new();
        if may_sign && contest.is_due(cx) {
            contest.take_steps(cx, &mut messages);
        }

        let decided = contest.ballots.decided().filter(|_| !cx.chain.forked());
        let is_decided = decided.is_some();
        if let Some((block, certificate)) = decided {
            // Once the block is on disk this height is never voted on again, so its votes need no saving.
            cx.chain.extend(now, Arc::new(block), out).map_err(|rejection| {
                DiskError::Failed(format!("a block that was checked no longer replays: {rejection}"))
            })?;
            cx.chain.check_disk()?;
            messages.push(ControlMessage::Votes(certificate));
        } else if !messages.is_empty() {
            // A crash before this returns leaves votes that no one has seen. After it, they are sent again.
            cx.chain.files().replace(VOTES_FILE, &codec::encode(&contest.ballots.to_save()))?;
        } else if self.arrived_ms.is_some() {
            // Until then, the votes on its disk may be for a height that the others have long left.
            contest.repeat_if_due(cx, &mut messages);
        }
        for to in contest.ballots.others() {
            messages.iter().for_each(|message| out.send(to, message.clone()));
        }
        Ok(is_decided)
    }
}

/// Whether an approver that keeps up with the log could be voting on this height, under this charter.
fn check_timing(
    now: Now,
    from: ProcessId,
    (charter, height): (u32, Height),
    ballots: &BallotBox,
    chain: &ChainClient,
) -> Handled {
    let (map, lineage) = (chain.map(), chain.ledger().lineage());
    let stray = |why| {
        Report::observed(Kind::LateProposal, from, None, format!("sent votes for block {height}, {why}"))
    };
    let is_in_office = match height.cmp(&ballots.height) {
        Ordering::Less => {
            charter == map.charter().number || (height <= map.amended_at() && charter < map.charter().number)
        }
        Ordering::Equal => charter == ballots.charter,
        Ordering::Greater => charter >= ballots.charter,
    };
    if charter > lineage.newest().number {
        Err(Denial::unless(Claim::Charter(charter), stray("under a charter that the log does not hold")))
    } else if charter >= map.recent_charter() && lineage.is_superseded(charter) {
        // It has yet to hear of the epoch.
        Err(Excuse::Late.into())
    } else if !is_in_office {
        Err(stray("under another charter than that block's").into())
    } else if height > ballots.height {
        Err(Denial::unless(Claim::Height(height - 1), stray("which is far beyond the log")))
    } else if height <= map.oldest_recent_head() && chain.is_fresh(now) {
        Err(stray("which was decided long ago").into())
    } else {
        Ok(())
    }
}

fn double_vote(pair: [Signed<Vote>; 2]) -> Report {
    let Signed { signer, value: Vote { height, round, .. }, .. } = pair[0];
    let detail = format!("signed two different votes for block {height} in round {round}");
    Report {
        evidence: Evidence::Votes(Box::new(pair)),
        ..Report::observed(Kind::DoubleVote, signer, None, detail)
    }
}

fn in_messages(votes: &[Signed<Vote>]) -> impl Iterator<Item = ControlMessage> {
    votes.chunks(MAX_VOTES_PER_MESSAGE).map(|some| ControlMessage::Votes(some.into()))
}

impl Context<'_> {
    fn objection_to(&mut self, block: &Block, entries: &[Entry]) -> Option<Objection> {
        let sized = entries.iter().zip(block.entries.iter().map(|encoded| encoded.len()));
        let is_uncalled_for =
            |entry| self.budget.is_uncalled_for(block.header.time_ms, entry, self.chain.map());
        if !self.budget.allows(block.header.time_ms, sized) || entries.iter().any(is_uncalled_for) {
            Some((Kind::Flood, "proposed more than the log takes of entries that change nothing"))
        } else if entries
            .iter()
            .any(|entry| check_holds(self.now, self.chain.map().charter(), entry).is_err())
        {
            Some((Kind::ClockSkew, "proposed a maintenance hold that is over by the reporter's clock"))
        } else if self.checks_destinations
            && entries
                .iter()
                .any(|entry| destinations::object(self.now, entry, self.watch, self.chain).is_some())
        {
            Some((
                Kind::UnreachableDestination,
                "proposed a batch that sends a copy to a node which most cannot hear",
            ))
        } else {
            None
        }
    }

    fn allows_empty_block(&self) -> bool {
        self.clock.elapsed_ms(self.now) >= QUIET_BLOCK_MS
            || self.budget.allows_empty_block(self.clock.to_propose(self.now))
    }

    fn has_work(&mut self) -> bool {
        let elapsed_ms = self.clock.elapsed_ms(self.now);
        let gather_ms = self.chain.charter().members.len() as u64 * GATHER_US_PER_MEMBER / 1_000;
        elapsed_ms >= QUIET_BLOCK_MS
            || self.chain.ledger().due_epoch().is_some()
            || (elapsed_ms >= gather_ms || self.pool.is_pressing())
                && self.pool.has_work(self.chain.map(), self.budget, self.clock.estimate(self.now))
    }

    fn draft_block(&mut self) -> Option<Block> {
        if self.checks_destinations {
            // A node may have gone quiet since its batch was pooled, and voters would then refuse the whole block.
            self.pool
                .remove_if(|entry| destinations::object(self.now, entry, self.watch, self.chain).is_some());
        }
        let epoch = self.chain.ledger().due_epoch().cloned().map(Entry::Epoch);
        let time_ms = self.clock.to_propose(self.now);
        self.pool.remove_if(|entry| self.budget.is_uncalled_for(time_ms, entry, self.chain.map()));
        let mut draft = self.chain.draft(time_ms).ok()?;
        match epoch {
            Some(epoch) => draft.push(&epoch, codec::encode(&epoch).into()).ok()?,
            None => self.pool.fill(&mut draft, self.budget.clone(), time_ms),
        }
        Some(draft.finish())
    }
}

impl Contest {
    /// Another's vote may mean that it holds work. But a liar can vote at any time, so that alone starts a height
    /// only while the log has room for the empty block that may come of it.
    fn is_due(&self, cx: &mut Context) -> bool {
        self.ballots.is_under_way() || (!self.ballots.is_empty() && cx.allows_empty_block()) || cx.has_work()
    }

    fn take_steps(&mut self, cx: &mut Context, messages: &mut Vec<ControlMessage>) {
        loop {
            let step = self.ballots.step();
            let ballot = (self.ballots.advance())
                .or_else(|| {
                    self.propose_if_due(cx, messages);
                    let Proposal { block, objection } = self.ballots.proposal()??;
                    let is_timely =
                        objection.is_none() && cx.clock.accepts(cx.now, block.header.time_ms, step.0);
                    self.ballots.consensus.handle_proposal(block.header.hash(), is_timely)
                })
                .or_else(|| self.has_timed_out(cx).then(|| self.ballots.consensus.handle_timeout())?);
            if let Some(ballot) = ballot {
                messages.push(ControlMessage::Votes(vec![self.ballots.sign(ballot)]));
            } else if step == self.ballots.step() {
                return;
            }
        }
    }

    fn propose_if_due(&mut self, cx: &mut Context, messages: &mut Vec<ControlMessage>) {
        let (round, voted) = self.ballots.step();
        if voted.is_some() || !self.ballots.awaits(cx.chain.identity().id, round) {
            return;
        }
        let favourite = self.ballots.favourite();
        if favourite.is_some() {
            messages.extend(in_messages(&self.ballots.votes()));
        } else if !cx.allows_empty_block() && !cx.has_work() {
            return;
        }
        let is_new = favourite.is_none();
        let block = favourite.or_else(|| cx.draft_block().map(Arc::new));
        if is_new && block.as_ref().is_some_and(|block| block.entries.is_empty()) && !cx.allows_empty_block()
        {
            return;
        }
        messages.extend(block.clone().map(|block| ControlMessage::Proposal { round, block }));
        self.ballots.add_proposal(round, block.map(|block| Proposal { block, objection: None }));
    }

    fn has_timed_out(&mut self, cx: &mut Context) -> bool {
        let (step @ (round, voted), now) = (self.ballots.step(), cx.now);
        if !self.ballots.consensus.may_time_out() {
            return false;
        }
        let proposer = self.ballots.proposer(round);
        let mut complain =
            |kind, detail| cx.chain.report(now, Report::observed(kind, proposer, None, detail));
        self.waiting.take_if(|(waiting, _)| *waiting != step);
        let (_, since_ms) = *self.waiting.get_or_insert((step, now.steady_ms));
        let timeout_ms = if voted.is_none() { PROPOSAL_TIMEOUT_MS } else { VOTE_TIMEOUT_MS };
        let is_over =
            now.steady_ms >= since_ms + timeout_ms * Millis::from(round.min(MAX_TIMEOUT_FACTOR) + 1);
        match self.ballots.proposal() {
            _ if voted.is_some() => is_over,
            // Waiting for a proposer that is down would cost a timeout on every fourth block.
            None => is_over || !cx.watch.hears(now, proposer),
            Some(None) => true,
            Some(Some(Proposal { objection: Some((kind, detail)), .. })) => {
                complain(kind, detail.into());
                true
            }
            Some(Some(Proposal { block, .. })) => {
                let (time_ms, own_ms) = (block.header.time_ms, now.unix_ms);
                if is_over && !cx.clock.accepts(now, time_ms, round) {
                    let detail =
                        format!("proposed a block dated {time_ms}, at {own_ms} by the reporter's clock");
                    complain(Kind::ClockSkew, detail);
                }
                is_over
            }
        }
    }

    /// Everything repeated here was saved when it was first signed.
    fn repeat_if_due(&mut self, cx: &Context, messages: &mut Vec<ControlMessage>) {
        let (ballots, now_ms) = (&self.ballots, cx.now.steady_ms);
        if ballots.is_empty() || now_ms < *self.repeat_at_ms.get_or_insert(now_ms + REPEAT_MS) {
            return;
        }
        self.repeat_at_ms = None;
        messages.extend(in_messages(&ballots.votes()));
        let round = ballots.consensus.round();
        if ballots.proposer(round) == cx.chain.identity().id {
            let proposal = ballots.proposal().flatten();
            messages.extend(proposal.map(|Proposal { block, .. }| ControlMessage::Proposal { round, block }));
        }
    }
}
