//! The event loop: it moves time, carries messages, completes disk work and runs the checks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::Arguments;

use countersign_chain::{Lineage, Start};
use countersign_memory::Turns;
use countersign_node::Node;
use countersign_types::disk::DiskError;
use countersign_types::machine::TICK_MS;
use countersign_types::wire::Protocol;
use countersign_types::wire::policy::Channel;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{LinkEvent, Message, Peer, ProcessId, Role};
use rand::{RngExt, SeedableRng};

use crate::checks::{Log, Ranges, Soundness, Transfers};
use crate::faults::Harm;
use crate::feeders::Archive;
use crate::liars::Lies;
use crate::network::Network;
use crate::operator::Operator;
use crate::process::{Awaited, Input, Process, Program};
use crate::rotations::Handshake;
use crate::scenario::Scenario;
use crate::steady::Steady;
use crate::workload::Workload;
use crate::{MS, Micros, Mode, Random, SECOND, Tally, Tracer, Verdict};

/// A cluster this small that needs more events than this is sending messages in a loop.
const MAX_EVENTS: u64 = 20_000_000;

/// Reads that are quicker than this can put no node on probation.
const SLOW_READ: Micros = 10 * MS;

const SYNCS_PER_CHECKPOINT: u64 = 4;

pub enum Event {
    Arrival {
        from: Peer,
        to: Peer,
        message: Box<Message>,
        keys: Handshake,
    },
    /// Something for one life of a process, which means nothing to a later one.
    Local {
        id: ProcessId,
        life: u32,
        work: Work,
    },
    Client(usize),
    Pipeline(usize),
    Operator,
    Steady,
}

pub enum Work {
    Tick,
    Flush,
    Sync,
    Checkpoint,
    Read,
    /// A real disk has ended some work.
    Woken,
    LinkDown(Peer),
    /// A starved machine runs again.
    Slice,
}

/// Events by time, and in the order of their scheduling within one time.
#[derive(Default)]
struct Agenda {
    times: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free: Vec<usize>,
    scheduled: u64,
}

impl Agenda {
    fn push(&mut self, time: Micros, event: Event) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled += 1;
        self.times.push(Reverse((time, self.scheduled, slot)));
    }

    fn pop_by(&mut self, deadline: Micros) -> Option<(Micros, Event)> {
        self.times.peek().filter(|Reverse((time, ..))| *time <= deadline)?;
        let Reverse((time, _, slot)) = self.times.pop()?;
        self.free.push(slot);
        Some((time, self.slots[slot].take()?))
    }
}

pub struct World<'a> {
    pub scenario: Scenario,
    pub random: Random,
    pub time: Micros,
    agenda: Agenda,
    /// Indexed by [`ProcessId`].
    pub processes: Vec<Process>,
    pub network: Network,
    pub harm: Harm,
    pub lies: Lies,
    pub mode: Mode,
    pub workload: Workload,
    pub steady: Steady,
    pub operator: Operator,
    pub log: Log,
    pub ranges: Ranges,
    pub soundness: Soundness,
    pub transfers: Transfers,
    pub archive: Archive,
    pub tally: Tally,
    /// Of the real disks' threads, if there are any.
    pub turns: Option<Turns>,
    tracer: Option<Tracer<'a>>,
}

/// A real store could not be closed on a disk that hangs.
impl Drop for World<'_> {
    fn drop(&mut self) {
        self.processes.iter().for_each(|process| process.disk.halt());
    }
}

impl<'a> World<'a> {
    pub fn new(seed: u64, mode: Mode, feeders: usize, tracer: Option<Tracer<'a>>) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let draw = match mode {
            Mode::Sites => Scenario::draw_for_sites,
            Mode::Dial => Scenario::draw_for_dial,
            Mode::Slow => Scenario::draw_for_slowness,
            Mode::Unsigned => Scenario::draw_unsigned,
            _ => Scenario::draw,
        };
        let mut scenario = draw(&mut random, feeders, crate::SEEDS_IN_CELLS.contains(&seed));
        if mode == Mode::Outages {
            scenario.keep_only_outages(&mut random);
        }
        let members = scenario.genesis.charter.serving();
        Self {
            processes: members.map(|(id, m)| Process::new(id, m.role, scenario.checkpoint_bytes)).collect(),
            log: Log::new(&scenario.genesis),
            workload: Workload::new(&scenario.with_role(Role::Router)),
            archive: Archive::under(&scenario.genesis.charter),
            scenario,
            random,
            mode,
            tracer,
            time: 0,
            agenda: Agenda::default(),
            network: Network::default(),
            harm: Harm::default(),
            lies: Lies::default(),
            steady: Steady::default(),
            operator: Operator::default(),
            ranges: Ranges::default(),
            soundness: Soundness::default(),
            transfers: Transfers::default(),
            tally: Tally::default(),
            turns: None,
        }
    }

    pub fn begin(&mut self) -> Verdict {
        let Scenario { genesis, options, lying_coordinator, lying_approver, .. } = &self.scenario;
        let (limits, splits) = (&genesis.charter.limits, &genesis.splits);
        let setting =
            format!("{limits:?} {options:?} {splits:?} liars {lying_coordinator:?} {lying_approver:?}");
        self.trace(format_args!("{setting}"));
        for process in &mut self.processes {
            process.steady_rate = self.random.random_range(900..=1_100);
            process.date_error_ms = self.random.random_range(-200..=200);
            // Requests to such a node wait while their rows are fetched, as if its data did not fit in memory.
            process.disk.set_cold(self.random.random_ratio(1, 4));
        }
        if self.mode == Mode::Sectors {
            self.scenario.alteration_percent = 0;
            self.use_real_disks();
        }
        self.start_all()?;
        self.await_feed()?;
        self.workload.busy_clients().for_each(|client| self.schedule(0, Event::Client(client)));
        if self.mode == Mode::Resp {
            self.begin_pipelines();
        }
        self.schedule(0, Event::Operator);
        if !matches!(self.mode, Mode::Outages | Mode::Slow) && self.random.random() {
            self.allow_merges();
        }
        let lead_in = self.random.random_range(0..2 * SECOND);
        self.run_for(lead_in)
    }

    pub fn process(&self, id: ProcessId) -> &Process {
        &self.processes[usize::from(id.0)]
    }

    pub fn process_mut(&mut self, id: ProcessId) -> &mut Process {
        &mut self.processes[usize::from(id.0)]
    }

    pub fn trace(&mut self, line: Arguments<'_>) {
        if let Some(tracer) = &mut self.tracer {
            tracer(format_args!("{:>6}.{:03} {line}", self.time / MS, self.time % MS));
        }
    }

    /// Counts something that happened, and traces it.
    pub fn note(&mut self, what: &'static str, detail: Arguments<'_>) {
        self.tally.add(what, 1);
        self.trace(format_args!("* {what}: {detail}"));
    }

    pub fn schedule(&mut self, delay: Micros, event: Event) {
        self.agenda.push(self.time + delay, event);
    }

    /// Schedules work for the present life of a process, at most this far ahead.
    pub fn schedule_within(&mut self, longest: Micros, id: ProcessId, work: Work) {
        let (delay, life) = (self.random.random_range(0..=longest), self.process(id).life);
        self.schedule(delay, Event::Local { id, life, work });
    }

    pub fn run_for(&mut self, duration: Micros) -> Verdict {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Runs for at most `patience`, and returns whether it stopped because `done` held after some step.
    pub fn run_until(&mut self, patience: Micros, done: impl Fn(&Self) -> bool) -> Verdict<bool> {
        let deadline = self.time + patience;
        while let Some((time, event)) = self.agenda.pop_by(deadline) {
            ensure!(self.agenda.scheduled < MAX_EVENTS, "messages are going round in a loop");
            let passed = time - std::mem::replace(&mut self.time, time);
            self.run_real_disks(passed);
            match event {
                Event::Arrival { from, to, message, keys } => self.arrive(from, to, message, keys)?,
                Event::Local { id, life, work } if self.is_in_life(id, life) => self.work(id, work)?,
                Event::Local { id, life, work } if self.is_second_twin(id, life) => {
                    self.as_second_twin(|world| world.work(id, work))?
                }
                Event::Local { .. } => {}
                Event::Client(client) => self.act_as_client(client)?,
                Event::Pipeline(client) => self.act_as_pipeline(client)?,
                Event::Operator => self.act_as_operator(),
                Event::Steady => self.send_steadily()?,
            }
            self.switch_key()?;
            if done(self) {
                return Ok(true);
            }
        }
        self.time = deadline;
        Ok(false)
    }

    fn is_in_life(&self, id: ProcessId, life: u32) -> bool {
        self.process(id).life == life && self.process(id).program.is_some()
    }

    fn work(&mut self, id: ProcessId, work: Work) -> Verdict {
        let process = &mut self.processes[usize::from(id.0)];
        let input = match work {
            Work::Tick => {
                let (life, period) = (process.life, TICK_MS * SECOND / process.steady_rate);
                process.disk.complete_files();
                self.schedule(period, Event::Local { id, life, work: Work::Tick });
                Input::Tick
            }
            Work::Flush => {
                process.awaited.flush = false;
                Input::Wake
            }
            Work::Sync if process.awaited.is_sync_stuck => return Ok(()),
            Work::Sync => {
                process.awaited.sync = false;
                if !process.disk.complete_sync() {
                    return Ok(());
                }
                Input::Wake
            }
            Work::Checkpoint => {
                process.awaited.checkpoint = false;
                if !process.disk.complete_checkpoint() {
                    return Ok(());
                }
                // So the copies of a range differ in their tombstones.
                if self.random.random_ratio(1, 50) {
                    process.disk.compact();
                }
                Input::Wake
            }
            Work::Read => {
                process.awaited.reads -= 1;
                // Later reads often end first.
                if !process
                    .disk
                    .complete_read(self.random.random_range(0..process.disk.reads_pending().max(1)))
                {
                    return Ok(());
                }
                Input::Wake
            }
            Work::Woken => Input::Wake,
            Work::Slice => return self.begin_slice(id),
            Work::LinkDown(peer) => Input::LinkDown(peer),
        };
        self.feed(id, input)
    }

    fn arrive(&mut self, from: Peer, to: Peer, message: Box<Message>, keys: Handshake) -> Verdict {
        let receiver = self.process(to.id);
        if receiver.program.is_some() && keys != self.handshake(to.id, from.id, to.id) {
            self.schedule_within(self.scenario.latency, from.id, Work::LinkDown(to));
        } else if receiver.role == Role::Observer {
            self.trace(format_args!("{} > {} {message:?}", from.id.0, to.id.0));
            self.operator.hear(from.id, *message);
        } else if receiver.program.is_some()
            && (receiver.peer() == to || (receiver.forwarder.is_some() && to.guest == 0))
        {
            if self.mode == Mode::Fuzz {
                self.garble(from, to.id, &message)?;
            }
            self.note_arrival(from.id, to.id);
            return self.receive(from, to.id, message);
        } else if receiver.refuses {
            self.schedule_within(self.scenario.latency, from.id, Work::LinkDown(to));
        }
        Ok(())
    }

    /// Gives a process one input. Some flushes are put off, so that inputs also come in batches.
    pub fn feed(&mut self, id: ProcessId, input: Input) -> Verdict {
        if let Some(backlog) = &mut self.process_mut(id).backlog {
            if matches!(input, Input::Message(..) | Input::LinkDown(_)) {
                backlog.push(input);
            }
            return Ok(());
        }
        let (time, process) = (self.time, self.process_mut(id));
        let admitted =
            if let Some(starved) = &mut process.starved { starved.admit(input, time) } else { Some(input) };
        let Some(input) = admitted else { return Ok(()) };
        process.messages_read += u64::from(input.is_load());
        match &input {
            Input::Message(from, message) => self.trace(format_args!("{} > {} {message:?}", from.id.0, id.0)),
            Input::LinkDown(peer) => self.trace(format_args!("{} > {} link down", peer.id.0, id.0)),
            Input::Tick | Input::Wake => {}
        }
        if let Input::Message(_, message) = &input
            && let Message::Replica(ReplicaMessage::Piece(piece)) = &**message
            && let Some(summary) = &piece.summary
        {
            self.note_first_piece(id, piece, summary.applied.index);
        }
        let members = &self.scenario.genesis.charter.members;
        let role = |id: ProcessId| members[usize::from(id.0)].role;
        let channel = |from: Peer| Channel { from: role(from.id), to: role(id), protocol: Protocol::NEWEST };
        let process = &mut self.processes[usize::from(id.0)];
        let (now, out) = (process.now(self.time), &mut process.outbox);
        let Some(machine) = process.program.as_mut().map(Program::machine) else { return Ok(()) };
        match input {
            Input::Message(from, message) => match channel(from).check(&message) {
                Ok(()) => process.handle_message(now, from, *message),
                Err(breach) => machine.handle_link_event(now, from, LinkEvent::Refused(breach)),
            },
            Input::LinkDown(peer) => {
                machine.handle_link_down(now, peer, out);
                process.note_link_down(now, peer);
            }
            Input::Tick => {
                machine.handle_tick(now, out);
                process.note_tick(now);
            }
            Input::Wake => return self.flush(id),
        }
        if process.awaited.flush {
            return Ok(());
        }
        if self.random.random_ratio(1, 16) {
            process.awaited.flush = true;
            self.schedule_within(self.scenario.latency, id, Work::Flush);
            return Ok(());
        }
        self.flush(id)
    }

    fn flush(&mut self, id: ProcessId) -> Verdict {
        // A router's results may begin the next round of a snapshot.
        self.collect_results(id)?;
        let process = &mut self.processes[usize::from(id.0)];
        let (now, from) = (process.now(self.time), process.peer());
        let Some(program) = &mut process.program else { return Ok(()) };
        if let Err(error) = program.machine().flush(now, &mut process.outbox) {
            self.note("stops on a disk error", format_args!("{}: {error}", id.0));
            self.stop(id, true)?;
            // Damage is salvaged at once. After a failed sync, a storm may keep the process down.
            let restarts = matches!(error, DiskError::Damaged(_)) || !self.harm.storming;
            return if restarts { self.start(id) } else { Ok(()) };
        }
        process.flush_forwarder(now);
        let mut messages = std::mem::take(&mut process.outbox.messages);
        for (to, message) in messages.drain(..) {
            self.check_message(id, to.id, &message).or_else(|why| self.judge(why))?;
            if let Some(message) = self.twist(id, to, message) {
                self.send(from, to, message);
            }
        }
        self.process_mut(id).outbox.messages = messages;
        self.watch_keeper(id);
        self.check_turn(id).or_else(|why| self.judge(why))?;
        self.check_log(id).or_else(|why| self.judge(why))?;
        match from.guest {
            0 => self.start_disk_work(id),
            _ => self.collect_results(id).and_then(|()| self.serve_feeder(id))?,
        }
        self.check_copies(id).or_else(|why| self.judge(why))?;
        if self.has_strayed(id) {
            return Ok(());
        }
        self.check_transfers(id).and_then(|()| self.check_soundness(id)).or_else(|why| self.judge(why))
    }

    fn start_disk_work(&mut self, id: ProcessId) {
        let Process { disk, awaited, .. } = self.process_mut(id);
        let sync = !awaited.sync && disk.sync_pending();
        let checkpoint = !awaited.checkpoint && disk.checkpoint_pending();
        awaited.sync |= sync;
        awaited.checkpoint |= checkpoint;
        let reads = disk.reads_pending().saturating_sub(awaited.reads);
        awaited.reads += reads;
        for _ in 0..reads {
            // Now and then a read crosses millions of tombstones.
            let longest = if self.random.random_ratio(1, 50) { 300 * MS } else { self.scenario.read_time };
            if longest >= SLOW_READ {
                self.process_mut(id).read_slowly_at = Some(self.time);
            }
            self.schedule_within(longest, id, Work::Read);
        }
        let process = self.process_mut(id);
        if process.node().is_some_and(Node::has_backlog)
            && !std::mem::replace(&mut process.awaited.flush, true)
        {
            self.schedule_within(MS, id, Work::Flush);
        }
        let &Process { life, slow_sync, .. } = self.process(id);
        if let Some(took) = slow_sync {
            if sync {
                self.process(id).disk.begin_sync();
                self.schedule(took, Event::Local { id, life, work: Work::Sync });
            }
            if checkpoint {
                self.schedule(SYNCS_PER_CHECKPOINT * took, Event::Local { id, life, work: Work::Checkpoint });
            }
            return;
        }
        if sync {
            self.schedule_within(self.scenario.sync_time, id, Work::Sync);
        }
        if checkpoint {
            self.schedule_within(self.scenario.checkpoint_time, id, Work::Checkpoint);
        }
    }

    pub fn send(&mut self, from: Peer, to: Peer, message: Message) {
        let Some((to, message)) = self.wrap(from, to, message) else { return };
        if self.network.cuts.contains(&(from.id, to.id)) || usize::from(to.id.0) >= self.processes.len() {
            if self.network.cuts_are_noticed {
                self.schedule_within(50 * MS, from.id, Work::LinkDown(to));
            }
            return;
        }
        let arrivals = self.network.arrivals(&mut self.random, &message);
        for message in std::iter::repeat_n(message, arrivals) {
            let mut delay = self.network.delay(&mut self.random, self.scenario.latency);
            if matches!(message, Message::Forward(_)) {
                delay = self.network.in_order((from.id, to.id), self.time + delay) - self.time;
            }
            self.deliver(delay, from, to, message);
        }
    }

    pub fn deliver(&mut self, delay: Micros, from: Peer, to: Peer, message: Message) {
        let keys = self.handshake(from.id, from.id, to.id);
        self.schedule(delay, Event::Arrival { from, to, message: Box::new(message), keys });
    }

    pub fn credentials(&mut self, id: ProcessId) -> Start {
        let genesis = self.scenario.genesis.clone();
        let (identity, charter) = (self.scenario.identity(id).clone(), self.charter_file(id));
        let lineage = Lineage::new(&genesis).into();
        Start { identity, genesis, charter, lineage, seed: self.random.random() }
    }

    pub fn start(&mut self, id: ProcessId) -> Verdict {
        let awaits_key = self.operator.rotation.as_ref().is_some_and(|it| it.id == id && it.replaces_host);
        if self.process(id).program.is_some() || self.harm.lost.contains(&id) || awaits_key {
            return Ok(());
        }
        let start = self.credentials(id);
        self.start_with(id, start)
    }

    pub fn start_with(&mut self, id: ProcessId, start: Start) -> Verdict {
        self.trace(format_args!("* start: {}", id.0));
        let process = &mut self.processes[usize::from(id.0)];
        process.forwards = self.scenario.forwards;
        process.steady_origin_ms = self.random.random_range(0..1_000_000);
        if process.open(start.clone(), self.scenario.options, self.time).is_err() {
            // Opening a real disk again salvages what the first attempt found damaged.
            process.disk.crash(0);
            process.open(start, self.scenario.options, self.time)?;
        }
        // Replaying the log is no turn.
        process.disk.take_work();
        self.note_start(id);
        self.resume_feeder(id);
        self.schedule_within(TICK_MS * MS, id, Work::Tick);
        Ok(())
    }

    pub fn start_all(&mut self) -> Verdict {
        (0..self.processes.len() as u16).try_for_each(|id| self.start(ProcessId(id)))
    }

    /// Ends a process and drops its unsynced writes. If it `closes_links`, only the process has died and peers
    /// are told. Otherwise its machine has lost power.
    pub fn stop(&mut self, id: ProcessId, closes_links: bool) -> Verdict {
        if !closes_links {
            self.process(id).disk.reboot();
        }
        let Some(program) = self.process_mut(id).program.take() else { return Ok(()) };
        self.process(id).disk.halt();
        drop(program);
        self.clear_away(id, closes_links)
    }

    /// Follows the end of a process's program.
    pub fn clear_away(&mut self, id: ProcessId, closes_links: bool) -> Verdict {
        let process = &mut self.processes[usize::from(id.0)];
        process.disk.crash(self.random.random());
        (process.backlog, process.refuses, process.awaited) = (None, closes_links, Awaited::default());
        let (peer, unsent) = (process.peer(), std::mem::take(&mut process.outbox.messages));
        unsent.iter().for_each(|(_, message)| self.log.note_votes(message));
        if closes_links {
            for other in (0..self.processes.len() as u16).map(ProcessId) {
                self.schedule_within(self.scenario.latency, other, Work::LinkDown(peer));
            }
        }
        self.abandon_clients_of(id)
    }

    pub fn resume(&mut self, id: ProcessId) -> Verdict {
        let Some(backlog) = self.process_mut(id).backlog.take() else { return Ok(()) };
        self.trace(format_args!("* resume: {}", id.0));
        let first = if self.random.random() { Input::Tick } else { Input::Wake };
        [first].into_iter().chain(backlog).try_for_each(|input| self.feed(id, input))
    }
}
