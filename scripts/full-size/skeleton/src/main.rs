//! The product's messages with no store, logic, TLS, leases or pings. Routers make their own load, 80% of it reads.
//!
//! A read is a request to the leader and to one follower, and their replies. A write goes to the leader and on to two
//! followers, which promise each other and then acknowledge it, and the leader replies.
//!
//! skeleton INDEX HOST:PORT,... NODES SECONDS PHASE...
//!
//! The first NODES addresses are nodes, cell by cell, and the rest are routers. Once linked it prints `ready`, and reads
//! the Unix second at which to begin. Each phase warms up for 1 s, measures for SECONDS and drains for 1 s. It is
//! `CELL_SIZE,straight|forward|own,FORWARD_TICK_US,ROUTER_TICK_US,NODE_TICK_US,TOTAL_RATE`. Routers go `straight`
//! to any node, or `forward` to a router of its cell, or ask only for their `own` cell's keys.

mod links;

use std::collections::HashSet;
use std::net::SocketAddr;

use mio::{Events, Poll};

use crate::links::{ALARM, Alarm, Buffered, Histogram, Micros, Pacer, Random, addresses, mesh, now};

const SECOND: Micros = 1_000_000;
/// As in the load generator's 1,000 connections of depth 32.
const MOST_OPEN: usize = 32_000;

const READ: u8 = 0;
const CHECK: u8 = 1;
const VALUE: u8 = 2;
const HASH: u8 = 3;
const WRITE: u8 = 4;
const ENTRY: u8 = 5;
const PROMISE: u8 = 6;
const ACK: u8 = 7;
const WRITTEN: u8 = 8;
const PASS_READ: u8 = 9;
const PASS_WRITE: u8 = 10;
const BACK_READ: u8 = 11;
const BACK_WRITE: u8 = 12;
/// The bytes of each kind: 80, and 256 more for a value.
const SIZES: [usize; 13] = [80, 80, 336, 80, 336, 336, 80, 80, 80, 80, 336, 336, 80];

#[derive(Clone, Copy)]
struct Op {
    phase: u8,
    number: u32,
    origin: usize,
    router: usize,
    /// The leader first.
    copies: [usize; 3],
}

#[derive(Default)]
struct Phase {
    number: u8,
    cell: usize,
    route: String,
    /// For a link with no node, one, or two.
    ticks: [Micros; 3],
    rate: u64,
    begin: Micros,
    end: Micros,
    /// Operations for which one of two awaited messages has come.
    halves: HashSet<u64>,
    started: u32,
    open: usize,
    served: u64,
    latencies: [Histogram; 2],
}

struct Process {
    me: usize,
    nodes: usize,
    all: Vec<SocketAddr>,
    links: Vec<Buffered>,
    pacer: Pacer,
    random: Random,
    now: Micros,
    phase: Phase,
}

impl Process {
    fn send(&mut self, to: usize, kind: u8, op: Op) {
        let output = &mut self.links[to].output;
        let end = output.len() + SIZES[usize::from(kind)];
        output.extend_from_slice(&[kind, op.phase]);
        output.extend_from_slice(&op.number.to_le_bytes());
        for id in [op.origin, op.router, op.copies[0], op.copies[1], op.copies[2]] {
            output.extend_from_slice(&(id as u16).to_le_bytes());
        }
        output.resize(end, 0);
        self.pacer
            .note(to, self.phase.ticks[usize::from(to < self.nodes) + usize::from(self.me < self.nodes)]);
    }

    /// Returns how many bytes were whole messages.
    fn receive(&mut self, input: &[u8]) -> usize {
        let mut used = 0;
        while let Some(bytes) =
            input.get(used).and_then(|&kind| input.get(used..used + SIZES[usize::from(kind)]))
        {
            let id = |at: usize| usize::from(u16::from_le_bytes([bytes[at], bytes[at + 1]]));
            let number = u32::from_le_bytes(bytes[2..6].try_into().unwrap());
            let op =
                Op { phase: bytes[1], number, origin: id(6), router: id(8), copies: [10, 12, 14].map(id) };
            if op.phase >= self.phase.number {
                self.handle(bytes[0], op);
            }
            used += bytes.len();
        }
        used
    }

    fn is_second(&mut self, op: Op) -> bool {
        let key = (op.origin as u64) << 32 | u64::from(op.number);
        !self.phase.halves.insert(key) && self.phase.halves.remove(&key)
    }

    fn handle(&mut self, kind: u8, op: Op) {
        let [leader, first, second] = op.copies;
        if kind == ENTRY {
            self.send(first + second - self.me, PROMISE, op);
        }
        if matches!(kind, VALUE | HASH | ENTRY | PROMISE | ACK) && !self.is_second(op) {
            return;
        }
        match kind {
            PASS_READ => {
                [(leader, READ), (first, CHECK)].into_iter().for_each(|(to, it)| self.send(to, it, op))
            }
            PASS_WRITE => self.send(leader, WRITE, op),
            READ => self.send(op.router, VALUE, op),
            CHECK => self.send(op.router, HASH, op),
            WRITE => [first, second].into_iter().for_each(|to| self.send(to, ENTRY, op)),
            ENTRY | PROMISE => self.send(leader, ACK, op),
            ACK => self.send(op.router, WRITTEN, op),
            VALUE | HASH if op.origin != self.me => self.send(op.origin, BACK_READ, op),
            WRITTEN if op.origin != self.me => self.send(op.origin, BACK_WRITE, op),
            _ => {
                let (due, phase) = (self.due(op.number), &mut self.phase);
                phase.open = phase.open.saturating_sub(1);
                phase.served += u64::from((phase.begin + SECOND..phase.end).contains(&self.now));
                if due >= phase.begin + SECOND {
                    let is_write = matches!(kind, WRITTEN | BACK_WRITE);
                    phase.latencies[usize::from(is_write)].add(self.now.saturating_sub(due));
                }
            }
        }
    }

    fn due(&self, number: u32) -> Micros {
        self.phase.begin + u64::from(number) * SECOND * (self.all.len() - self.nodes) as u64 / self.phase.rate
    }

    fn start_due(&mut self) {
        let (size, place) = (self.phase.cell, self.me - self.nodes);
        let cells = self.nodes / size;
        while self.phase.open < MOST_OPEN && self.due(self.phase.started) <= self.now {
            let cell = if self.phase.route == "own" { place % cells } else { self.random.below(cells) };
            let copies = loop {
                let [a, b, c] = [(); 3].map(|()| cell * size + self.random.below(size));
                if a != b && b != c && a != c {
                    break [a, b, c];
                }
            };
            let forwarder = self.nodes + (place - place % cells + cell) % (self.all.len() - self.nodes);
            let router = if self.phase.route == "forward" { forwarder } else { self.me };
            let op =
                Op { phase: self.phase.number, number: self.phase.started, origin: self.me, router, copies };
            let kind = if self.random.below(5) == 0 { PASS_WRITE } else { PASS_READ };
            (self.phase.started, self.phase.open) = (op.number + 1, self.phase.open + 1);
            if router == self.me { self.handle(kind, op) } else { self.send(router, kind, op) }
        }
    }

    fn flush(&mut self) {
        while let Some(peer) = self.pacer.take_due(self.now) {
            self.links[peer].flush();
        }
    }
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let all = addresses(&args[2]);
    let [me, nodes, seconds] = [1, 3, 4].map(|at| args[at].parse::<usize>().unwrap());
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1024));
    let (links, pacer, mut alarm) = (mesh(me, &all, &poll), Pacer::new(all.len()), Alarm::new(&poll));
    let random = Random(now() ^ (me as u64) << 40);
    let mut it = Process { me, nodes, all, links, pacer, random, now: 0, phase: Phase::default() };
    println!("ready");
    let mut begin = std::io::stdin().lines().next().unwrap().unwrap().parse::<u64>().unwrap() * SECOND;

    let mut scratch = vec![0; 256 << 10];
    for (number, text) in (0..).zip(&args[5..]) {
        let words: Vec<_> = text.split(',').collect();
        let [cell, forward_tick, router_tick, node_tick, rate] =
            [0, 2, 3, 4, 5].map(|at| words[at].parse().unwrap());
        let (end, ticks) = (begin + (1 + seconds as u64) * SECOND, [forward_tick, router_tick, node_tick]);
        let (cell, route) = (cell as usize, words[1].into());
        it.phase = Phase { number, cell, route, ticks, rate, begin, end, ..Phase::default() };
        begin = end + SECOND;
        while it.now < begin - SECOND / 10 {
            // Like the load generator, a router lets its operations go once a millisecond.
            let starts = me >= nodes && it.now < end;
            let wake = if starts { (it.now + 1).next_multiple_of(1000) } else { begin - SECOND / 10 };
            alarm.wait(&mut poll, &mut events, it.pacer.next_due().map_or(wake, |due| due.min(wake)));
            it.now = now();
            for event in events.iter().filter(|event| event.token() != ALARM) {
                let peer = event.token().0;
                if it.links[peer].is_full && event.is_writable() {
                    it.links[peer].flush();
                }
                if event.is_readable() {
                    let input = it.links[peer].receive(&mut scratch);
                    it.now = now();
                    let used = it.receive(&input);
                    it.links[peer].put_back(input, used);
                }
            }
            if starts && it.now >= wake {
                it.start_due();
            }
            it.flush();
        }
        if me >= nodes {
            let Phase { served, open, latencies: [reads, writes], .. } = &it.phase;
            let (reads, writes) = (reads.json(), writes.json());
            println!(
                "{{\"phase\":{number},\"served\":{served},\"lost\":{open},\"reads\":{reads},\"writes\":{writes}}}"
            );
        }
    }
}
