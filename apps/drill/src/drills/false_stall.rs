//! An attacker who holds a coordinator's key and one copy of a range. As that range's leader it starves a move's
//! honest destination and calls it stalled, since each skipped node lets another into the window.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_credentials::random;
use countersign_rules::{Command, Event, Map, Move};
use countersign_types::block::Warrant;
use countersign_types::order::{Change, Consent, Seat, Shape, Step};
use countersign_types::report::Kind;
use countersign_types::wire::raft::{Entry, Position, RaftMessage, Slice, Term};
use countersign_types::wire::replica::{Action, Body};
use countersign_types::{Bytes, ProcessId, Signature};

use crate::attempt::WAIT_FOR_ALERT;
use crate::coordinator::{legal_moves, voters};
use crate::rig::Rig;

/// Time for the ranges that the stopped node led to elect others, so that they go on serving.
const FAILOVER: Duration = Duration::from_secs(2);
const REPLY_WITHIN: Duration = Duration::from_millis(500);

pub fn false_stall(rig: &mut Rig) -> Result<()> {
    // After an earlier drill, copies may have to move back. With a node stopped they could not, and balance waits for them.
    let node = rig.until("every node has its share of copies, and a range may move", |rig| {
        let (map, nodes) = (rig.map(), rig.live_nodes());
        let most = nodes.iter().map(|&node| map.copies_on(node)).max().unwrap_or(0);
        let is_settled = nodes.iter().all(|&node| 4 * map.copies_on(node) >= 3 * most)
            && map.ranges().all(|range| map.order(range).is_none() && map.due(range).is_none());
        match nodes.into_iter().map(|node| (moves_beside(map, node).count(), node)).max() {
            Some((1.., node)) if is_settled => Ok(Some(node)),
            _ => rig.idle(REPLY_WITHIN).map(|()| None),
        }
    })?;
    rig.boast(node);
    let outage = rig.stop(&[node])?;
    rig.idle(FAILOVER)?;
    rig.impersonate(node)?;
    // Followers trust a leader only once it has answered their pings.
    rig.idle(FAILOVER)?;

    // On a slow machine the other copies may depose the drill, and carry the move out. It then tries another.
    let (mut leader, request, warrant) = rig.until("the drill leads a range that has a learner", |rig| {
        let moves: Vec<Move> = moves_beside(rig.map(), node).collect();
        let Some(request) = moves.get(usize::from_le_bytes(random()) % moves.len().max(1)) else {
            return Ok(None);
        };
        let shape = rig.map().shape(request.range).context("the range is gone")?;
        let own = shape.seat_of(node).context("the node has left the range")?;
        let mut leader = Leader { shape, own, term: 0, last: Position::default() };
        if leader.take_over(rig)?.is_some() {
            let batch =
                rig.sign_batch(rig.map().coordinator(), rig.head(), vec![Command::Move(request.clone())])?;
            if rig.offer(batch)?.is_some_and(|judged| judged.granted(0))
                && let Some(warrant) = rig.view.ledger.warrant(request.range).map(Arc::new)
                && rig
                    .within(WAIT_FOR_ALERT, |rig| leader.take_step(rig, &warrant, Step::AddLearner))?
                    .is_some()
            {
                return Ok(Some((leader, request.clone(), warrant)));
            }
        }
        leader.resign(rig).map(|()| None)
    })?;
    let height = rig.head().height;

    let (watch, mut reported) = (rig.watch(Kind::StallDisputed, Some(node))?, None);
    let is_taken = rig.within(WAIT_FOR_ALERT, |rig| {
        reported = rig.reported(&watch)?;
        let is_taken = leader.take_step(rig, &warrant, Step::Abandon { stalled: true })?.is_some();
        Ok((is_taken || reported.is_some()).then_some(is_taken))
    })?;
    leader.resign(rig)?;
    rig.impostor = None;
    rig.bring_back(outage, &[node])?;

    rig.until("the order has ended", |rig| Ok(rig.ending_since(height, request.range)))?;
    let skip = Event::Stalled { range: request.range, node: request.add[0] };
    let took_effect = is_taken == Some(true) || rig.events_since(height).any(|event| *event == skip);
    rig.record("as a range's leader, have an honest destination skipped as stalled", took_effect, reported);
    Ok(())
}

/// The legal moves of ranges in which the node keeps its copy.
fn moves_beside(map: &Map, node: ProcessId) -> impl Iterator<Item = Move> {
    legal_moves(map)
        .filter(move |request| request.remove[0] != node && voters(map, request.range).contains(&node))
}

/// Commits only what every follower holds, since the real node has none of it. So no write is lost.
struct Leader {
    shape: Shape,
    own: Seat,
    term: Term,
    last: Position,
}

impl Leader {
    /// Sends each follower a message, and returns what `pick` makes of the replies that come in time.
    fn ask<T>(
        &self,
        rig: &mut Rig,
        body: Body,
        pick: impl Fn((Term, Body)) -> Option<T>,
    ) -> Result<Vec<(ProcessId, T)>> {
        let Self { ref shape, own, term, .. } = *self;
        for &follower in shape.voters.iter().filter(|&&seat| seat != own) {
            let note = rig.note(shape.range, own, follower, term, body.clone())?;
            rig.impostor()?.voice.send(follower.node, note);
        }
        let (mut replies, start) = (Vec::<(ProcessId, T)>::new(), Instant::now());
        while replies.len() + 1 < shape.voters.len() && start.elapsed() < REPLY_WITHIN {
            rig.turn()?;
            for (from, note) in rig.impostor()?.notes.drain(..).filter(|(_, note)| note.range == shape.range)
            {
                let is_first = replies.iter().all(|(replied, _)| *replied != from);
                replies.extend(pick((note.term, note.body)).filter(|_| is_first).map(|reply| (from, reply)));
            }
        }
        Ok(replies)
    }

    /// Each follower's term and last entry.
    fn survey(&self, rig: &mut Rig) -> Result<Vec<(Term, Position)>> {
        let asked = u64::from_le_bytes(random());
        let answers =
            self.ask(rig, Body::Raft(RaftMessage::AskStatus { nonce: asked }), |reply| match reply {
                (term, Body::Raft(RaftMessage::Status { nonce, status })) if nonce == asked => {
                    Some((term, status.last))
                }
                _ => None,
            })?;
        Ok(answers.into_iter().map(|(_, answer)| answer).collect())
    }

    /// Claims a new term, which ends the real leader's writes, and goes on from the followers' log if they agree on it.
    fn take_over(&mut self, rig: &mut Rig) -> Result<Option<()>> {
        self.term = self.survey(rig)?.into_iter().map(|(term, _)| term + 1).max().unwrap_or(self.term);
        self.last = Position::default();
        self.append(rig, None)?;
        let logs = self.survey(rig)?;
        self.last = logs.first().map_or(self.last, |&(_, last)| last);
        if logs.len() + 1 == self.shape.voters.len() && logs.iter().all(|&log| log == (self.term, self.last))
        {
            return self.commit(rig, Bytes::new());
        }
        Ok(None)
    }

    fn resign(&self, rig: &mut Rig) -> Result<()> {
        self.ask(rig, Body::Raft(RaftMessage::Resign), |_| Some(())).map(drop)
    }

    fn commit(&mut self, rig: &mut Rig, payload: Bytes) -> Result<Option<()>> {
        if !self.append(rig, Some(payload))? {
            return Ok(None);
        }
        self.last = Position { term: self.term, index: self.last.index + 1 };
        self.append(rig, None).map(|_| Some(()))
    }

    /// Without an entry it commits the last one. Returns whether every follower has acknowledged it.
    fn append(&self, rig: &mut Rig, payload: Option<Bytes>) -> Result<bool> {
        let (end, commit) =
            if payload.is_some() { (self.last.index + 1, 0) } else { (self.last.index, self.last.index) };
        let entries = Vec::from_iter(
            payload.map(|payload| Entry::new(Position { term: self.term, index: end }, payload)),
        )
        .into();
        let slice = Slice { after: self.last, entries, commit, held: 0, oldest: false };
        let holds = |(_, reply): (_, Body)| (reply.appended() == Some(end)).then_some(());
        Ok(self.ask(rig, Body::Raft(RaftMessage::Append(slice)), holds)?.len() + 1 == self.shape.voters.len())
    }

    /// Asks for consent once, and commits the step if that makes a majority.
    fn take_step(&mut self, rig: &mut Rig, warrant: &Arc<Warrant>, step: Step) -> Result<Option<()>> {
        let version = self.shape.version;
        let question = Body::AskConsent { version, step, through: self.last.index };
        let mut consents: Vec<(ProcessId, Signature)> =
            self.ask(rig, question, |(_, reply)| match reply {
                Body::Consent { step: granted, signature, .. } if granted == step => Some(signature),
                _ => None,
            })?;
        let own = rig.identity(self.own.node)?.sign(Consent::to(&warrant.order, version, step));
        consents.push((own.signer, own.signature));
        if 2 * consents.len() <= self.shape.voters.len() {
            return Ok(None);
        }
        let change: Action =
            Action::Change(Arc::new(Change { warrant: warrant.clone(), version, step, consents }));
        Ok(self.commit(rig, change.to_payload().into())?.map(|()| self.shape.version += 1))
    }
}
