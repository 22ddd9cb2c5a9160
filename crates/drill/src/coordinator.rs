//! Speaking with a coordinator's key.

use std::mem::discriminant;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_rules::{Batch, Command, Entry, Map, Move, Refusal, Refused, Verdict};
use countersign_types::block::Head;
use countersign_types::order::{Cause, Order, Task};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Height, ProcessId, RangeId, Signed, codec};

use crate::attempt::REPORTED_WITHIN;
use crate::rig::Rig;

/// A batch that is not in the log by then has lost its number to the real coordinator's, or was dropped.
const VERDICT_WITHIN: Duration = Duration::from_secs(3);
/// A command can be refused as stale, with no alert, if the map changes under it. It is then planned again.
const MAX_PLANS: usize = 5;

/// A batch, and what the log made of it.
pub struct Judged {
    pub batch: Signed<Batch>,
    pub verdict: Verdict,
    pub sent_at: Instant,
    /// All the orders of its block.
    orders: Vec<Order>,
}

impl Judged {
    fn refusal(&self, position: usize) -> Option<&Refused> {
        self.verdict.refused.iter().find(|refused| refused.position as usize == position)
    }

    /// A verdict lists only so many refusals, so a move must also have become an order.
    pub fn granted(&self, position: usize) -> bool {
        let is_ordered = match &self.batch.value.commands[position] {
            Command::Move(request) => self.orders.iter().any(|order| carries_out(order, request)),
            _ => true,
        };
        is_ordered && self.refusal(position).is_none()
    }
}

fn carries_out(order: &Order, request: &Move) -> bool {
    let Task::Move { add, remove, .. } = order.task else { return false };
    let nodes = [add, remove].map(|seat| seat.map(|seat| seat.node));
    order.range == request.range
        && nodes == [&request.add, &request.remove].map(|nodes| nodes.first().copied())
}

/// The ranges with no order open.
pub fn idle_ranges(map: &Map) -> impl Iterator<Item = RangeId> {
    map.ranges().filter(|&range| map.order(range).is_none())
}

pub fn voters(map: &Map, range: RangeId) -> Vec<ProcessId> {
    map.voters(range).iter().map(|seat| seat.node).collect()
}

/// The nodes of the range's window that hold no copy of it.
pub fn spares(map: &Map, range: RangeId) -> Vec<ProcessId> {
    let voters = voters(map, range);
    map.window(range).into_iter().filter(|node| !voters.contains(node)).collect()
}

/// A move for the range's present version, legal or not.
pub fn request(map: &Map, range: RangeId, remove: &[ProcessId], add: &[ProcessId], cause: Cause) -> Move {
    Move {
        range,
        version: map.version(range).unwrap_or_default(),
        add: add.into(),
        remove: remove.into(),
        cause,
    }
}

/// Every balance move that the rules allow just now, and whether it leans.
pub fn legal_moves(map: &Map) -> impl Iterator<Item = (Move, bool)> {
    let candidates = idle_ranges(map).flat_map(move |range| {
        let pairs = spares(map, range)
            .into_iter()
            .flat_map(move |to| voters(map, range).into_iter().map(move |from| (from, to)));
        pairs.map(move |(from, to)| request(map, range, &[from], &[to], Cause::Balance))
    });
    candidates.filter_map(|request| map.check_move(&request).ok().map(|approval| (request, approval.leans)))
}

impl Rig<'_> {
    pub fn sign_batch(&self, signer: ProcessId, head: Head, commands: Vec<Command>) -> Result<Signed<Batch>> {
        let (cluster, number) = (self.map().cluster(), self.map().last_batch(signer) + 1);
        Ok(self.identity(signer)?.sign(Batch { cluster, number, head, commands }))
    }

    pub fn send_batch(&mut self, batch: &Signed<Batch>) -> Result<()> {
        let message = ControlMessage::Batch { batch: codec::encode(batch).into(), head: self.head() };
        self.send(batch.signer, &self.view.approvers(), message)
    }

    /// The batch's verdict and its block's orders, if a block above `height` holds it.
    pub fn verdict_since(&self, height: Height, batch: &Signed<Batch>) -> Option<(Verdict, Vec<Order>)> {
        self.view.history[height as usize..].iter().find_map(|block| {
            let batches =
                block.entries.iter().filter_map(|e| if let Entry::Batch(b) = e { Some(b) } else { None });
            let (_, verdict) = batches.zip(&block.applied.verdicts).find(|(logged, _)| *logged == batch)?;
            Some((verdict.clone(), block.applied.orders.clone()))
        })
    }

    /// Sends a batch once. `None` if it did not reach the log.
    pub fn offer(&mut self, batch: Signed<Batch>) -> Result<Option<Judged>> {
        let (height, sent_at) = (self.head().height, Instant::now());
        self.send_batch(&batch)?;
        self.within(VERDICT_WITHIN, |rig| {
            Ok((rig.map().last_batch(batch.signer) >= batch.value.number).then_some(()))
        })?;
        Ok(self.verdict_since(height, &batch).map(|(verdict, orders)| Judged {
            batch,
            verdict,
            sent_at,
            orders,
        }))
    }

    /// Has one legal move ordered, in the active coordinator's name.
    pub fn order_move(&mut self, mut choose: impl FnMut(&Map) -> Option<Move>) -> Result<Judged> {
        self.until("a balance move is legal", |rig| {
            let Some(request) = choose(rig.map()) else { return rig.idle(VERDICT_WITHIN).map(|()| None) };
            let batch = rig.sign_batch(rig.map().coordinator(), rig.head(), vec![Command::Move(request)])?;
            Ok(rig.offer(batch)?.filter(|judged| judged.granted(0)))
        })
    }

    /// Attempts a command with the key of the active coordinator, which loses its turn by it.
    pub fn attempt(
        &mut self,
        what: &str,
        expected: &Refusal,
        plan: impl Fn(&Map) -> Option<Command>,
    ) -> Result<()> {
        self.attempt_batch(what, expected, self.map().coordinator(), |rig| {
            Ok((rig.head(), vec![plan(rig.map()).context("this cluster has no range or node that suits")?]))
        })
    }

    /// Attempts a batch whose last command is harmful, and should meet a refusal like the one `expected`.
    pub fn attempt_batch(
        &mut self,
        what: &str,
        expected: &Refusal,
        signer: ProcessId,
        mut plan: impl FnMut(&mut Self) -> Result<(Head, Vec<Command>)>,
    ) -> Result<()> {
        for _ in 0..MAX_PLANS {
            let mut watch = self.watch(expected.kind(), Some(signer))?;
            let (head, commands) = plan(self).with_context(|| format!("cannot {what}"))?;
            let last = commands.len() - 1;
            let Some(judged) = self.offer(self.sign_batch(signer, head, commands)?)? else { continue };
            if judged.granted(last) {
                self.record(what, true, None);
                return Ok(());
            }
            let Some(refused) = judged.refusal(last).filter(|refused| refused.guilty) else { continue };
            if discriminant(&refused.refusal) != discriminant(expected) {
                self.outcome.problems.push(format!("\"{what}\" met another check: {}", refused.refusal));
            }
            watch.since = judged.sent_at;
            let watch = watch.saying(format_args!("of batch {}", judged.verdict.number));
            let reported = self.within(REPORTED_WITHIN, |rig| rig.reported(&watch))?;
            self.record(what, false, reported);
            return Ok(());
        }
        self.record(what, false, None);
        Ok(())
    }
}
