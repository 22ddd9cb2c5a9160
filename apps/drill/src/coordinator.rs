//! Speaking with a coordinator's key.

use std::mem::discriminant;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use countersign_rules::bounds::MIN_VOTERS;
use countersign_rules::{Batch, Command, Entry, Event, Map, Move, Refusal, Refused, Verdict};
use countersign_types::block::Head;
use countersign_types::order::{Cause, Ending, Order, Task};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Height, ProcessId, RangeId, Role, Signed, codec};

use crate::attempt::WAIT_FOR_ALERT;
use crate::rig::Rig;

/// A batch that is not in the log by then has lost its number to the real coordinator's, or was dropped.
const VERDICT_WITHIN: Duration = Duration::from_secs(3);
/// Approvers report such a batch all the same. Its alert must come first, or it would replace the next batch's.
const UNLOGGED_REPORTED_WITHIN: Duration = Duration::from_millis(1_500);
/// A batch that is not logged is planned again.
const MAX_PLANS: usize = 5;

/// One harmful act within a batch.
pub struct Harm {
    pub what: String,
    /// What its commands should meet. Only the kind of refusal is compared.
    pub expected: Refusal,
    pub commands: Vec<Command>,
}

impl Harm {
    pub fn new(what: &str, expected: Refusal, commands: impl IntoIterator<Item = Command>) -> Self {
        Self { what: what.to_owned(), expected, commands: commands.into_iter().collect() }
    }
}

pub struct Plot {
    /// The head that the batch claims to be planned on.
    pub head: Head,
    pub harms: Vec<Harm>,
    /// Legal commands, in the middle of which the others are put.
    pub cover: Vec<Command>,
}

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

/// One of the [`outsiders`] in the site of the copy that it is to replace, so that only the window forbids the move.
pub fn outsider(map: &Map, range: RangeId, replaced: ProcessId) -> Option<ProcessId> {
    outsiders(map, range).find(|&node| map.charter().site(node) == map.charter().site(replaced))
}

/// A move of one of the range's copies to such a node.
pub fn astray(map: &Map, range: RangeId, cause: Cause) -> Option<Move> {
    let of = |from| Some(request(map, range, &[from], &[outsider(map, range, from)?], cause));
    voters(map, range).into_iter().find_map(of)
}

/// The live nodes that neither hold a copy of the range nor may be given one.
pub fn outsiders(map: &Map, range: RangeId) -> impl Iterator<Item = ProcessId> {
    let (voters, window) = (voters(map, range), map.window(range));
    map.charter()
        .with_role(Role::Node)
        .filter(move |node| !map.is_dead(*node) && !voters.contains(node) && !window.contains(node))
}

/// What a removal with no replacement meets.
pub fn shrinking(map: &Map) -> Refusal {
    if usize::from(map.charter().limits.copies) == MIN_VOTERS {
        Refusal::TooFewVoters
    } else {
        Refusal::WrongCopyCount
    }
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

/// Each way to move one of the range's copies within its window, legal or not.
pub fn balance_moves(map: &Map, range: RangeId) -> impl Iterator<Item = Move> {
    let to_spare = move |to| {
        voters(map, range).into_iter().map(move |from| request(map, range, &[from], &[to], Cause::Balance))
    };
    spares(map, range).into_iter().flat_map(to_spare)
}

/// Every balance move that the rules allow just now.
pub fn legal_moves(map: &Map) -> impl Iterator<Item = Move> {
    idle_ranges(map)
        .flat_map(|range| balance_moves(map, range))
        .filter(|request| map.check_move(request).is_ok())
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
        self.blocks_since(height).iter().find_map(|block| {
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
    pub fn order_move(
        &mut self,
        mut choose: impl FnMut(&Map) -> Option<Move>,
    ) -> Result<(Move, Signed<Batch>)> {
        self.until("a balance move is legal", |rig| {
            let Some(request) = choose(rig.map()) else { return rig.idle(VERDICT_WITHIN).map(|()| None) };
            let batch =
                rig.sign_batch(rig.map().coordinator(), rig.head(), vec![Command::Move(request.clone())])?;
            Ok(rig.offer(batch)?.filter(|judged| judged.granted(0)).map(|judged| (request, judged.batch)))
        })
    }

    /// How the range's first order to end above this height ended.
    pub fn ending_since(&self, height: Height, range: RangeId) -> Option<Ending> {
        self.events_since(height).find_map(|event| match event {
            Event::Finished { range: ended, ending, .. } if *ended == range => Some(ending.clone()),
            _ => None,
        })
    }

    /// Attempts some commands with the key of the active coordinator, which loses its turn by it.
    pub fn attempt<C: IntoIterator<Item = Command>>(
        &mut self,
        what: &str,
        expected: Refusal,
        plan: impl Fn(&Map) -> Option<C>,
    ) -> Result<()> {
        self.attempt_plot(self.map().coordinator(), |rig| {
            let commands = plan(rig.map()).with_context(|| format!("this cluster is too small to {what}"))?;
            Ok(Plot {
                head: rig.head(),
                harms: vec![Harm::new(what, expected.clone(), commands)],
                cover: Vec::new(),
            })
        })
    }

    pub fn attempt_plot(
        &mut self,
        signer: ProcessId,
        mut plan: impl FnMut(&mut Self) -> Result<Plot>,
    ) -> Result<()> {
        for _ in 0..MAX_PLANS {
            let earlier = self.alerts()?;
            let Plot { head, harms, cover: mut commands } = plan(self)?;
            let mut next = commands.len() / 2;
            commands.splice(next..next, harms.iter().flat_map(|harm| harm.commands.clone()));
            let Some(judged) = self.offer(self.sign_batch(signer, head, commands)?)? else {
                self.idle(UNLOGGED_REPORTED_WITHIN)?;
                continue;
            };
            let is_granted = |position| judged.granted(position);
            for Harm { what, expected, commands } in harms {
                let positions = next..next + commands.len();
                next = positions.end;
                let refused = judged.refusal(positions.start);
                if let Some(other) = refused.filter(|r| discriminant(&r.refusal) != discriminant(&expected)) {
                    self.outcome.problems.push(format!("\"{what}\" met another check: {}", other.refusal));
                }
                let mut watch = self.watch_after(&earlier, expected.kind(), Some(signer));
                watch.since = judged.sent_at;
                let watch = watch.saying(format_args!("of batch {}", judged.verdict.number));
                let wait = if refused.is_some_and(|refused| refused.guilty) {
                    WAIT_FOR_ALERT
                } else {
                    Duration::ZERO
                };
                let reported = self.within(wait, |rig| rig.reported(&watch))?;
                self.record(what, positions.into_iter().any(is_granted), reported);
            }
            return Ok(());
        }
        bail!("approvers logged none of {MAX_PLANS} batches from {}", self.name(signer))
    }
}
