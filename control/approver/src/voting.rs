//! Running the consensus: when to propose, when to give up waiting, and what is saved before a vote leaves.
//!
//! Nothing happens at a height until some approver has work for it. Messages only fill the ballot box; all
//! signing is done in [`Approver::vote`], once per turn of the event loop.

use std::sync::Arc;

use countersign_chain::{Rejection, check_notice};
use countersign_rules::Entry;
use countersign_types::block::{Block, Head, Phase, Vote};
use countersign_types::disk::DiskError;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Height, Millis, Now, Outbox, ProcessId, Signed, codec};

use crate::Approver;
use crate::alerts::MAX_LOGGED_NOTICE_BYTES;
use crate::ballot_box::BallotBox;

pub const VOTES_FILE: &str = "votes";
/// Budgets and expiries run on block time, so a quiet log still gets an empty block this often.
pub const QUIET_BLOCK_MS: Millis = 5_000;
/// Every member checks every block's certificate, so a larger cluster gathers entries for longer: 200 ms at
/// 500 members. A batch, or a full block, does not wait.
const GATHER_US_PER_MEMBER: u64 = 400;
/// Timeouts in the first round. Each further round adds as much again, so a slow network is outlasted.
const PROPOSAL_TIMEOUT_MS: Millis = 400;
const VOTE_TIMEOUT_MS: Millis = 100;
const MAX_TIMEOUT_FACTOR: u32 = 20;
/// How often an undecided height's messages are repeated.
const REPEAT_MS: Millis = 100;
/// A restarted approver listens this long for echoes of its own votes, in case its disk is old.
const ECHO_MS: Millis = 2 * REPEAT_MS;
/// Both phases of five rounds from four seats, and some of a liar's second votes.
pub const MAX_VOTES_PER_MESSAGE: usize = 64;
/// Messages for the next height that are kept from one sender: a proposal and a few of votes.
const MAX_EARLY_MESSAGES: usize = 4;

/// The timers of the height under decision.
#[derive(Default)]
pub struct Pace {
    /// The round and step that is being waited out, and since when.
    waiting: Option<((u32, Option<Phase>), Millis)>,
    repeat_at_ms: Option<Millis>,
}

/// The proposer and this approver may differ in what they know of an epoch.
fn is_excusable(rejection: &Rejection) -> bool {
    matches!(rejection, Rejection::Void | Rejection::Detached | Rejection::WrongCharter(_))
}

impl Approver {
    pub(crate) fn receive_proposal(
        &mut self,
        now: Now,
        from: ProcessId,
        round: u32,
        block: Arc<Block>,
        out: &mut Outbox,
    ) {
        let height = block.header.height;
        self.chain.note_head(now, from.into(), block.header.parent_head(), out);
        let Some(ballots) = &mut self.ballots else { return };
        if height > ballots.height {
            return self.keep_if_early(from, height, ControlMessage::Proposal { round, block });
        }
        if height < ballots.height || !ballots.awaits(from, round) {
            return self.examine_unwanted(now, from, &block);
        }
        let lineage = self.chain.ledger().lineage().clone();
        let is_sound = |entry: &Entry| match entry {
            // The rules do not read reports, so only voters keep rubbish out of them.
            Entry::Report(bytes) => {
                bytes.len() <= MAX_LOGGED_NOTICE_BYTES
                    && codec::decode(bytes).is_ok_and(|notice| check_notice(&lineage, &notice).is_ok())
            }
            _ => true,
        };
        match self.chain.check(&block) {
            Ok(entries) => ballots.add_proposal(round, entries.iter().all(is_sound).then_some(block)),
            Err(rejection) if is_excusable(&rejection) => {}
            Err(rejection) => {
                ballots.add_proposal(round, None);
                self.report_proposal(now, from, height, &rejection);
            }
        }
    }

    /// A proposal that is late or out of turn gets no vote, but shows as much about its sender as any other.
    fn examine_unwanted(&mut self, now: Now, from: ProcessId, block: &Block) {
        let head = block.header.head();
        if !self.ballots.as_ref().is_some_and(|ballots| ballots.holds(head.hash))
            && let Some(distance) = self.chain.ledger().distance(block.header.parent_head())
            && !self.chain.has_replayed(head)
            && self.may_look_back(now, from, distance)
            && let Err(rejection) = self.chain.check(block)
            && !is_excusable(&rejection)
        {
            self.report_proposal(now, from, head.height, &rejection);
        }
    }

    fn report_proposal(&mut self, now: Now, from: ProcessId, height: Height, rejection: &Rejection) {
        self.refuse(now, Kind::InvalidProposal, from, format!("proposed block {height}, but {rejection}"));
    }

    pub(crate) fn receive_votes(
        &mut self,
        now: Now,
        from: ProcessId,
        mut votes: Vec<Signed<Vote>>,
        out: &mut Outbox,
    ) {
        votes.truncate(MAX_VOTES_PER_MESSAGE);
        let (Some(ballots), Some(first)) = (&mut self.ballots, votes.first()) else { return };
        if first.value.height < ballots.height {
            let (lineage, open) = (self.chain.ledger().lineage(), ballots.height);
            let doubles =
                votes.into_iter().filter_map(|vote| self.past_votes.add(lineage, open, vote)).collect();
            return self.report_double_votes(now, doubles);
        }
        if first.value.height > ballots.height {
            return self.keep_if_early(from, first.value.height, ControlMessage::Votes(votes));
        }
        let doubles = votes.into_iter().filter_map(|vote| ballots.add_vote(vote)).collect();
        // If the block itself never came, the sender has it or soon will.
        if let Some((_, hash)) = ballots.consensus.decision() {
            self.chain.note_head(now, from.into(), Head { height: ballots.height, hash }, out);
        }
        self.report_double_votes(now, doubles);
    }

    fn report_double_votes(&mut self, now: Now, doubles: Vec<[Signed<Vote>; 2]>) {
        for pair in doubles {
            let Signed { signer, value: Vote { height, round, .. }, .. } = pair[0];
            let detail = format!("signed two different votes for block {height} in round {round}");
            let evidence = Evidence::Votes(Box::new(pair));
            self.chain.report(
                now,
                Report { kind: Kind::DoubleVote, culprit: Some(signer), range: None, detail, evidence },
            );
        }
    }

    /// A faster approver's messages for the next height often overtake the last vote of this one.
    fn keep_if_early(&mut self, from: ProcessId, height: Height, message: ControlMessage) {
        let from_sender = self.early.iter().filter(|(sender, _)| *sender == from).count();
        if height == self.chain.head().height + 2 && from_sender < MAX_EARLY_MESSAGES {
            self.early.push((from, message));
        }
    }

    /// Opens a new ballot box if the chain has moved, or an epoch has changed who votes.
    pub(crate) fn follow_head(&mut self, now: Now, out: &mut Outbox) {
        let ledger = self.chain.ledger();
        let contest = (ledger.head(), ledger.next_charter().number);
        if std::mem::replace(&mut self.contest, contest) == contest {
            return;
        }
        if let Some(closed) = &self.ballots {
            self.past_votes.keep(closed.height, closed.votes());
        }
        self.ballots = BallotBox::new(self.chain.identity(), ledger.next_charter(), contest.0.height + 1);
        self.pace = Pace::default();
        self.absorb_blocks(now);
        self.recall_votes();
        for (from, message) in std::mem::take(&mut self.early) {
            self.receive_from_approver(now, from, message, out);
        }
    }

    /// Votes saved before a restart may be for a height that the chain reaches only after catching up.
    pub(crate) fn recall_votes(&mut self) {
        let Some(ballots) = &mut self.ballots else { return };
        let is_current = |vote: &Signed<Vote>| {
            (vote.value.charter, vote.value.height) == (ballots.charter, ballots.height)
        };
        if let Some(saved) = self.saved_votes.take_if(|saved| saved.votes.iter().any(is_current)) {
            ballots.restore(saved);
        }
    }

    /// Signs whatever is due, and commits the block if it is decided.
    pub(crate) fn vote(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        if self.arrived_ms.is_none() && self.chain.is_fresh(now) {
            self.arrived_ms = Some(now.steady_ms);
        }
        // The blocks up to an epoch's parent are decided. An approver that has left a void branch is among them
        // again, with no memory of its votes there.
        let ledger = self.chain.ledger();
        let may_sign = self.arrived_ms.is_some_and(|ms| now.steady_ms >= ms + ECHO_MS)
            && !self.chain.forked()
            && !ledger.lineage().is_superseded(ledger.next_charter().number);
        // The box is taken out so that drafting a block can borrow the rest of the approver.
        let Some(mut ballots) = self.ballots.take() else { return Ok(()) };
        let mut messages = Vec::new();
        if may_sign && (!ballots.is_empty() || self.is_block_due(now)) {
            self.take_steps(now, &mut ballots, &mut messages);
        }

        let decided = ballots.decided().filter(|_| !self.chain.forked());
        let is_decided = decided.is_some();
        if let Some((block, certificate)) = decided {
            // Once the block is on disk this height is never voted on again, so its votes need no saving.
            if let Err(rejection) = self.chain.extend(now, Arc::new(block), out) {
                return Err(DiskError::Failed(format!(
                    "a block that was checked no longer replays: {rejection}"
                )));
            }
            self.chain.check_disk()?;
            messages.push(ControlMessage::Votes(certificate));
        } else if !messages.is_empty() {
            // A crash before this returns leaves votes that no one has seen. After it, they are sent again.
            self.chain.files().replace(VOTES_FILE, &codec::encode(&ballots.to_save()))?;
        } else {
            self.repeat_if_due(now, &ballots, &mut messages);
        }
        for to in ballots.others() {
            messages.iter().for_each(|message| out.send(to, message.clone()));
        }
        self.ballots = Some(ballots);
        if is_decided {
            self.follow_head(now, out);
            return self.vote(now, out);
        }
        Ok(())
    }

    fn is_block_due(&mut self, now: Now) -> bool {
        let elapsed_ms = self.clock.elapsed_ms(now);
        let gather_ms = self.chain.charter().members.len() as u64 * GATHER_US_PER_MEMBER / 1_000;
        elapsed_ms >= QUIET_BLOCK_MS
            || self.chain.ledger().due_epoch().is_some()
            || (elapsed_ms >= gather_ms || self.pool.is_pressing())
                && self.pool.has_work(self.chain.map(), self.clock.estimate(now))
    }

    fn take_steps(&mut self, now: Now, ballots: &mut BallotBox, messages: &mut Vec<ControlMessage>) {
        loop {
            let step = (ballots.consensus.round(), ballots.consensus.voted());
            let ballot = ballots
                .advance()
                .or_else(|| {
                    self.propose_if_due(now, ballots, messages);
                    let block = ballots.proposal()??;
                    ballots
                        .consensus
                        .handle_proposal(block.header.hash(), self.clock.accepts(now, block.header.time_ms))
                })
                .or_else(|| self.has_timed_out(now, ballots).then(|| ballots.consensus.handle_timeout())?);
            if let Some(ballot) = ballot {
                messages.push(ControlMessage::Votes(vec![ballots.sign(ballot)]));
            } else if step == (ballots.consensus.round(), ballots.consensus.voted()) {
                return;
            }
        }
    }

    fn propose_if_due(&mut self, now: Now, ballots: &mut BallotBox, messages: &mut Vec<ControlMessage>) {
        let round = ballots.consensus.round();
        if ballots.consensus.voted().is_some() || !ballots.awaits(self.chain.identity().id, round) {
            return;
        }
        let favourite = ballots.favourite();
        if favourite.is_some() {
            messages.push(ControlMessage::Votes(ballots.votes()));
        }
        let block = favourite.or_else(|| self.draft_block(now).map(Arc::new));
        messages.extend(block.clone().map(|block| ControlMessage::Proposal { round, block }));
        ballots.add_proposal(round, block);
    }

    fn draft_block(&mut self, now: Now) -> Option<Block> {
        let epoch = self.chain.ledger().due_epoch().cloned().map(Entry::Epoch);
        let mut draft = self.chain.draft(self.clock.to_propose(now)).ok()?;
        match epoch {
            Some(epoch) => draft.push(&epoch, codec::encode(&epoch).into()).ok()?,
            None => self.pool.fill(&mut draft),
        }
        Some(draft.finish())
    }

    fn has_timed_out(&mut self, now: Now, ballots: &BallotBox) -> bool {
        let (round, voted) = (ballots.consensus.round(), ballots.consensus.voted());
        if !ballots.consensus.may_time_out() {
            return false;
        }
        let proposer = ballots.proposer(round);
        // Waiting for a proposer that is down would cost a timeout on every fourth block.
        let is_hopeless =
            ballots.proposal().map_or_else(|| !self.watch.hears(now, proposer), |block| block.is_none());
        if voted.is_none() && is_hopeless {
            return true;
        }
        self.pace.waiting.take_if(|(step, _)| *step != (round, voted));
        let (_, since_ms) = *self.pace.waiting.get_or_insert(((round, voted), now.steady_ms));
        let timeout_ms = if voted.is_none() { PROPOSAL_TIMEOUT_MS } else { VOTE_TIMEOUT_MS };
        let is_over =
            now.steady_ms >= since_ms + timeout_ms * Millis::from(round.min(MAX_TIMEOUT_FACTOR) + 1);
        if is_over
            && voted.is_none()
            && let Some(Some(block)) = ballots.proposal()
            && !self.clock.accepts(now, block.header.time_ms)
        {
            let detail = format!(
                "proposed a block dated {}, at {} by the reporter's clock",
                block.header.time_ms, now.unix_ms
            );
            self.chain.report(now, Report::observed(Kind::ClockSkew, proposer, None, detail));
        }
        is_over
    }

    /// Everything repeated here was saved when it was first signed.
    fn repeat_if_due(&mut self, now: Now, ballots: &BallotBox, messages: &mut Vec<ControlMessage>) {
        if ballots.is_empty()
            || now.steady_ms < *self.pace.repeat_at_ms.get_or_insert(now.steady_ms + REPEAT_MS)
        {
            return;
        }
        self.pace.repeat_at_ms = None;
        messages.push(ControlMessage::Votes(ballots.votes()));
        let round = ballots.consensus.round();
        if ballots.proposer(round) == self.chain.identity().id {
            messages
                .extend(ballots.proposal().flatten().map(|block| ControlMessage::Proposal { round, block }));
        }
    }
}
