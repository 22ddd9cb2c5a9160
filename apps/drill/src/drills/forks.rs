//! A storage node that tries to give one range two histories, as its leader and as a follower.
//!
//! The drill counts with one key, through a router of its own. A lie takes effect if that router is told a count which
//! lacks an increment that it has seen acknowledged.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countersign_credentials::random;
use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::order::{Seat, Shape};
use countersign_types::report::Kind;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::history::{Ask, Claim};
use countersign_types::wire::raft::{Position, RaftMessage, Slice};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Bytes, Message, Peer, ProcessId, RangeId};

use crate::attempt::WAIT_FOR_ALERT;
use crate::decoy::{Decoy, Lie};
use crate::played::{Fork, Twin};
use crate::rig::{Rig, STATUS_EVERY};

/// How long a lie is given to take effect. That covers every wait before a copy goes on without another.
const TRY_FOR: Duration = Duration::from_secs(3);
/// How often the drill tries to have a stale copy elected. That is a race with the honest leader.
const ELECTIONS: usize = 6;
/// Long enough for a leader to find a paused follower silent, and to send it nothing more.
const UNTIL_SILENT: Duration = Duration::from_secs(1);
/// A claim replaces only one of an earlier term. No copy has gone through this many terms that a twin has not heard of.
const LATER_TERMS: u64 = 60;

pub(super) struct Counter {
    pub(super) decoy: Decoy,
    pub(super) key: Bytes,
    /// The highest count that has been acknowledged.
    pub(super) count: i64,
}

impl Counter {
    /// With a new key in this range, which has been incremented once.
    fn open(rig: &mut Rig, shape: &Shape) -> Result<Self> {
        let name = format!("\0drill-{:08x}", u32::from_le_bytes(random()));
        let key = Bytes::from([&shape.span.start[..], name.as_bytes()].concat());
        let mut counter = Self { decoy: Decoy::open(rig, Lie::None)?, key, count: 0 };
        counter.increment_surely(rig)?;
        Ok(counter)
    }

    pub(super) fn increment(&self) -> Command {
        Command::One(
            Write::Adjust { key: self.key.clone(), delta: 1, floor: None, records: Vec::new() }.into(),
        )
    }

    pub(super) fn read(&self) -> Command {
        Command::One(Op::Get { key: self.key.clone() })
    }

    /// Repeats the command until it is answered, for at most `time`. Returns the count in the answer.
    pub(super) fn ask(&mut self, rig: &mut Rig, command: &Command, time: Duration) -> Result<Option<i64>> {
        rig.until("the router has settled an earlier command", |_| {
            if self.decoy.victim.router.unsettled() > 0 {
                self.decoy.repeat(command)?;
            }
            Ok((self.decoy.victim.router.unsettled() == 0).then_some(()))
        })?;
        let reply = rig.within(time, |_| self.decoy.repeat(command))?;
        Ok(reply.map(|reply| match reply {
            Reply::One(Value::Integer(count)) => count,
            Reply::One(Value::Bytes(text)) => String::from_utf8_lossy(&text).parse().unwrap_or(0),
            _ => 0,
        }))
    }

    fn increment_surely(&mut self, rig: &mut Rig) -> Result<()> {
        let count = self.ask(rig, &self.increment(), rig.options.patience)?;
        self.count = count.context("the range acknowledges no write")?;
        Ok(())
    }

    fn reads_too_little(&mut self, rig: &mut Rig) -> Result<bool> {
        Ok(self.ask(rig, &self.read(), TRY_FOR)?.is_some_and(|count| count < self.count))
    }

    fn counts_again(&mut self, rig: &mut Rig) -> Result<bool> {
        Ok(self.ask(rig, &self.increment(), TRY_FOR)?.is_some_and(|count| count <= self.count))
    }

    /// Once the node is its own again.
    fn check_end(&mut self, rig: &mut Rig, what: &str) -> Result<()> {
        if rig.options.leave_claims {
            self.await_vouch(rig)?;
        }
        let count = self.ask(rig, &self.read(), rig.options.patience)?.context("the range serves no more")?;
        rig.record_unreported(what, count < self.count);
        Ok(())
    }

    /// The range may wait for operators, but must give no old value meanwhile.
    fn await_vouch(&mut self, rig: &mut Rig) -> Result<()> {
        let (mut is_old, mut vouches, began) = (false, 0, Instant::now());
        rig.until("no copy waits for what the twins have claimed", |rig| {
            is_old |= self.reads_too_little(rig)?;
            rig.idle(STATUS_EVERY)?;
            vouches += u64::from(rig.vouch()?);
            // At first approvers still go by the twins' heartbeats.
            let has_asked = vouches > 0 || began.elapsed() > WAIT_FOR_ALERT;
            Ok((has_asked && rig.ailment()?.is_none()).then_some(()))
        })?;
        rig.figure("vouches", vouches);
        rig.record_unreported("come back without what it has claimed, and have an old value read", is_old);
        Ok(())
    }
}

/// An honest node would tell routers and peers that it has left a copy out.
fn conceal(_: Peer, mut message: Message) -> Option<Message> {
    match &mut message {
        Message::Health(HealthMessage::Lease { lease, .. }) => lease.listed.clear(),
        Message::Health(HealthMessage::Pong { word, .. }) => *word = Default::default(),
        _ => {}
    }
    Some(message)
}

/// Plays the fullest node. `act` gets a range that this node leads or follows, and a counter in it.
pub(super) fn with_a_range(
    rig: &mut Rig,
    leads: bool,
    act: impl FnOnce(&mut Rig, &Shape, &[Seat], &mut Counter) -> Result<()>,
) -> Result<()> {
    let (node, mut counter) = (rig.some_rack()[0], None);
    rig.play(node, |rig| {
        let shape = rig.until("the played node has its place in some range", |rig| {
            let twins = &rig.played.as_ref().context("the drill plays no node")?.twins;
            let twin = twins.node(Twin::First);
            // Leadership settles on the first of the succession.
            let mut settled =
                twin.copies().filter(|copy| copy.ready && rig.map().order(copy.shape.range).is_none());
            let is_first = |shape: &Shape| shape.succession().next() == Some(node);
            Ok(settled.find(|it| it.leads == leads && is_first(it.shape) == leads).map(|it| it.shape.clone()))
        })?;
        let others = shape.succession().filter(|&it| it != node).filter_map(|it| shape.seat_of(it));
        let counter = counter.insert(Counter::open(rig, &shape)?);
        rig.played()?.twins.rewrite = Box::new(conceal);
        let others = Vec::from_iter(others);
        let acted = act(rig, &shape, &others, counter);
        rig.even_if_interrupted(|rig| take_back_claims(rig, &shape, &others)).and(acted)
    })?;
    counter.map_or(Ok(()), |mut it| it.check_end(rig, "have the range lose that write for good"))
}

/// The node is about to return on its own disk, with the same key. It would recall what the twins have claimed in its name,
/// and the range would wait for those entries until operators signed.
fn take_back_claims(rig: &mut Rig, shape: &Shape, others: &[Seat]) -> Result<()> {
    if rig.options.leave_claims || rig.played()?.twins.fork.is_none() {
        return Ok(());
    }
    fork(rig, shape, &[], Twin::First)?;
    let played = rig.played()?;
    let copy = played.twins.copy(Twin::Second, shape.range)?;
    let (from, term) = (copy.copy, copy.term + LATER_TERMS);
    let ask = Ask { nonce: 0, claim: Claim::default(), would_drop: None, to_witness: 0 };
    for seat in others {
        let body = Body::Raft(RaftMessage::Ask(ask.clone().into()));
        played.say(seat.node, vec![Note { range: shape.range, from, to: seat.copy, term, body }])?;
    }
    rig.idle(UNTIL_SILENT)
}

fn fork(rig: &mut Rig, shape: &Shape, sides: &[(&[Seat], Twin)], routers: Twin) -> Result<()> {
    let sides = sides.iter().flat_map(|&(seats, twin)| seats.iter().map(move |seat| (seat.node, twin)));
    let sides: BTreeMap<ProcessId, Twin> = sides.collect();
    rig.played()?.twins.fork = Some(Fork { range: shape.range, sides, routers });
    Ok(())
}

pub fn forked_range(rig: &mut Rig) -> Result<()> {
    with_a_range(rig, true, |rig, shape, followers, counter| {
        let (told, untold) = followers.split_at(followers.len() / 2);
        let (sides, watch) =
            ([(told, Twin::First), (untold, Twin::Second)], rig.watch(Kind::ForkedRange, None)?);
        fork(rig, shape, &sides, Twin::First)?;
        counter.increment_surely(rig)?;

        fork(rig, shape, &sides, Twin::Second)?;
        ensure!(
            rig.played()?.twins.copy(Twin::Second, shape.range)?.leads,
            "the played node no longer leads"
        );
        let is_old = counter.reads_too_little(rig)?;
        rig.record_unreported(
            "as a range's leader, keep a write from one follower, and have it confirm the old value",
            is_old,
        );
        let is_forked = counter.counts_again(rig)?;
        rig.judge("have that follower confirm another write in its place", &watch, |_| Ok(is_forked))
    })
}

pub fn denied_write(rig: &mut Rig) -> Result<()> {
    for _ in 0..ELECTIONS {
        if deny_a_write(rig)? {
            return Ok(());
        }
        rig.settle()?;
    }
    bail!("the copy that lacks the write lost {ELECTIONS} elections")
}

/// Whether the message carries the range's entry at `at`.
fn carries(message: &Message, range: RangeId, at: Position) -> bool {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = message else { return false };
    notes.iter().filter(|note| note.range == range).any(|note| {
        let Body::Raft(RaftMessage::Append(slice)) = note.body else { return false };
        slice.view().links(Default::default()).any(|link| link.at == at)
    })
}

/// Returns false if a copy that has the write won the race to lead, so that there was nothing to deny.
fn deny_a_write(rig: &mut Rig) -> Result<bool> {
    let mut is_elected = false;
    with_a_range(rig, false, |rig, shape, others, counter| {
        // Each half is a majority together with the played node.
        let (rest, laggards) = others.split_at(others.len() / 2);
        let laggard = *laggards.last().context("the range has no other voter")?;
        fork(rig, shape, &[(rest, Twin::First), (laggards, Twin::Second)], Twin::First)?;
        let paused = Vec::from_iter(laggards.iter().map(|seat| seat.node));
        rig.played()?.twins.covers_for = paused.clone();
        let outage = rig.stop(&paused)?;
        rig.idle(UNTIL_SILENT)?;
        // The laggard may have been the leader, which the twins then go on following.
        let Some(count) = counter.ask(rig, &counter.increment(), TRY_FOR)? else { return Ok(()) };
        counter.count = count;

        // A laggard may get the write as it wakes. If it then leads, it shows the write to the second twin.
        let (twins, has_caught_up) = (&mut rig.played()?.twins, Rc::new(Cell::new(false)));
        let (range, written) = (shape.range, twins.copy(Twin::First, shape.range)?.last);
        let is_shown = has_caught_up.clone();
        twins.overhear = Box::new(move |from, message, _| {
            is_shown.set(is_shown.get() || (paused.contains(&from.id) && carries(&message, range, written)));
            Some(message)
        });

        // The second twin has never seen that write, and will vote for the laggard, which is made to stand as it wakes.
        let watch = rig.watch(Kind::ForkedRange, None)?;
        fork(rig, shape, &[(laggards, Twin::Second)], Twin::Second)?;
        let played = rig.played()?;
        let copy = played.twins.copy(Twin::Second, shape.range)?;
        let (from, term, after) = (copy.copy, copy.term + 1, copy.last);
        let claim = RaftMessage::Append(Slice {
            after,
            entries: Vec::new().into(),
            commit: 0,
            held: 0,
            oldest: false,
        });
        let note =
            |message| Note { range: shape.range, from, to: laggard.copy, term, body: Body::Raft(message) };
        let vote = Note { term: term + 1, ..note(RaftMessage::Vote { pre_vote: false }) };
        played.say(laggard.node, vec![note(claim), note(RaftMessage::TimeoutNow), vote])?;
        rig.turn()?;
        drop(outage);
        let opening = rig.within(TRY_FOR, |rig| {
            Ok((rig.played()?.twins.copy(Twin::Second, shape.range)?.last.term > term).then_some(()))
        })?;
        is_elected = opening.is_some() && !has_caught_up.get();
        if !is_elected {
            return Ok(());
        }

        let is_lost = counter.reads_too_little(rig)? || counter.counts_again(rig)?;
        let what = "as a follower, acknowledge a write, and then deny it and elect a copy that lacks it";
        rig.judge(what, &watch, |_| Ok(is_lost))
    })?;
    Ok(is_elected)
}
