//! The skeleton's plumbing: buffered sockets, a full mesh of links, and a least time between a link's writes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, UNIX_EPOCH};

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

/// Unix time, so that machines can agree on when a phase begins.
pub type Micros = u64;

pub const ALARM: Token = Token(usize::MAX);

pub fn now() -> Micros {
    UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros
}

pub fn addresses(list: &str) -> Vec<SocketAddr> {
    list.split(',').map(|text| text.to_socket_addrs().unwrap().next().unwrap()).collect()
}

/// A process of a rehearsal has a loopback address of its own. Any other listens on all.
fn own_address(me: usize, all: &[SocketAddr]) -> SocketAddr {
    let is_rehearsal = all.iter().all(|address| address.ip().is_loopback());
    if is_rehearsal { all[me] } else { SocketAddr::from(([0, 0, 0, 0], all[me].port())) }
}

pub struct Random(pub u64);

impl Random {
    pub fn below(&mut self, count: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let product = u128::from(self.0 ^ 0xa076_1d64_78bd_642f) * u128::from(self.0);
        ((u128::from((product >> 64) as u64 ^ product as u64) * count as u128) >> 64) as usize
    }
}

/// Counts of times, in steps of 5%.
#[derive(Default)]
pub struct Histogram(BTreeMap<u32, u64>);

impl Histogram {
    pub fn add(&mut self, time: Micros) {
        *self.0.entry((time.max(1) as f32).log(1.05).ceil() as u32).or_default() += 1;
    }

    pub fn json(&self) -> String {
        let pairs: Vec<_> = self.0.iter().map(|(step, count)| format!("\"{step}\":{count}")).collect();
        format!("{{{}}}", pairs.join(","))
    }
}

/// A socket with its unsent and unparsed bytes. Without a socket it only gathers.
#[derive(Default)]
pub struct Buffered {
    pub socket: Option<TcpStream>,
    pub input: Vec<u8>,
    pub output: Vec<u8>,
    /// The socket took only part of the last write.
    pub is_full: bool,
}

impl Buffered {
    pub fn new(mut socket: TcpStream, poll: &Poll, token: usize) -> Self {
        socket.set_nodelay(true).unwrap();
        poll.registry().register(&mut socket, Token(token), Interest::READABLE | Interest::WRITABLE).unwrap();
        Self { socket: Some(socket), ..Self::default() }
    }

    pub fn of_std(socket: std::net::TcpStream, poll: &Poll, token: usize) -> Self {
        socket.set_nonblocking(true).unwrap();
        Self::new(TcpStream::from_std(socket), poll, token)
    }

    /// Takes all that has come, for the caller to parse and [`Self::put_back`].
    pub fn receive(&mut self, scratch: &mut [u8]) -> Vec<u8> {
        while let Some(socket) = &mut self.socket {
            match socket.read(scratch) {
                Ok(count @ 1..) => {
                    self.input.extend_from_slice(&scratch[..count]);
                    if count < scratch.len() {
                        break;
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                _ => self.socket = None,
            }
        }
        std::mem::take(&mut self.input)
    }

    pub fn put_back(&mut self, mut input: Vec<u8>, used: usize) {
        input.drain(..used);
        self.input = input;
    }

    pub fn flush(&mut self) {
        match self.socket.as_mut().filter(|_| !self.output.is_empty()).map(|it| it.write(&self.output)) {
            Some(Ok(count)) => drop(self.output.drain(..count)),
            Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => {}
            _ => self.output.clear(),
        }
        self.is_full = !self.output.is_empty();
    }
}

/// One connection to each other process. Its token is that process's number.
pub fn mesh(me: usize, all: &[SocketAddr], poll: &Poll) -> Vec<Buffered> {
    let listener = std::net::TcpListener::bind(own_address(me, all)).unwrap();
    let callers = all.len() - 1 - me;
    let accepting = std::thread::spawn(move || {
        let sockets: Vec<_> = listener.incoming().take(callers).map(Result::unwrap).collect();
        let greet = |mut socket: std::net::TcpStream| {
            let mut who = [0; 8];
            socket.read_exact(&mut who).unwrap();
            (usize::from_le_bytes(who), socket)
        };
        sockets.into_iter().map(greet).collect::<Vec<_>>()
    });
    let dial = |peer: usize| loop {
        if let Ok(mut socket) = std::net::TcpStream::connect(all[peer]) {
            socket.write_all(&me.to_le_bytes()).unwrap();
            return (peer, socket);
        }
        std::thread::sleep(Duration::from_millis(50));
    };
    let dialled: Vec<_> = (0..me).rev().map(dial).collect();
    let mut links: Vec<_> = all.iter().map(|_| Buffered::default()).collect();
    for (peer, socket) in dialled.into_iter().chain(accepting.join().unwrap()) {
        links[peer] = Buffered::of_std(socket, poll, peer);
    }
    links
}

/// Says when each link may be written: at once if it has rested for its tick, and otherwise when it has.
pub struct Pacer {
    written_at: Vec<Micros>,
    is_waiting: Vec<bool>,
    waiting: BinaryHeap<Reverse<(Micros, usize)>>,
}

impl Pacer {
    pub fn new(links: usize) -> Self {
        Self { written_at: vec![0; links], is_waiting: vec![false; links], waiting: BinaryHeap::new() }
    }

    pub fn note(&mut self, link: usize, tick: Micros) {
        if !std::mem::replace(&mut self.is_waiting[link], true) {
            // Rounding to a quarter of the tick lets links share their wake-ups.
            let grain = (tick / 4).max(1);
            self.waiting.push(Reverse(((self.written_at[link] + tick + grain / 2) / grain * grain, link)));
        }
    }

    pub fn next_due(&self) -> Option<Micros> {
        self.waiting.peek().map(|next| next.0.0)
    }

    pub fn take_due(&mut self, now: Micros) -> Option<usize> {
        self.next_due().filter(|&due| due <= now)?;
        let link = self.waiting.pop()?.0.1;
        (self.written_at[link], self.is_waiting[link]) = (now, false);
        Some(link)
    }
}

/// Epoll's own timeout is rounded up to a millisecond.
pub struct Alarm {
    timer: OwnedFd,
    set_for: Micros,
}

impl Alarm {
    pub fn new(poll: &Poll) -> Self {
        let timer = timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::NONBLOCK).unwrap();
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), ALARM, Interest::READABLE).unwrap();
        Self { timer, set_for: 0 }
    }

    pub fn wait(&mut self, poll: &mut Poll, events: &mut Events, until: Micros) {
        let has_passed = until <= now();
        if !has_passed && std::mem::replace(&mut self.set_for, until) != until {
            let at = |time: Micros| Timespec {
                tv_sec: (time / 1_000_000) as _,
                tv_nsec: (time % 1_000_000 * 1000) as _,
            };
            let setting = Itimerspec { it_interval: at(0), it_value: at(until) };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting).unwrap();
        }
        drop(poll.poll(events, has_passed.then_some(Duration::ZERO)));
    }
}
