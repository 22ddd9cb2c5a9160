//! The router's thread: it accepts clients, deals them to desks, and carries all their commands to the nodes.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use countersign_net::{FOREIGN_TOKENS, Network};
use countersign_resp::{Service, User};
use countersign_router::Router;
use countersign_types::{Millis, Now};
use mio::Token;
use mio::net::TcpStream;
use rustls::{ServerConfig, ServerConnection};

use crate::board::Board;
use crate::clerk::{Clerk, Commands, Letter, Results};
use crate::desk::{Desk, SWEEP_EVERY_MS};
use crate::listener::Listener;
use crate::stats::Stats;
use crate::stream::Stream;
use crate::tag::{DESK_BITS, SLOT_BITS, Tag};
use crate::{Config, GatewayError, TlsFiles};

const MAX_CONNECTIONS: usize = 1 << SLOT_BITS;
pub const MAX_THREADS: usize = 1 << DESK_BITS;
/// The router's own desk takes this many clients. So few cannot keep it busy, and they skip the hop to a clerk.
const OWN_CONNECTIONS: usize = 4;
const ACCEPTS_PER_TURN: usize = 64;
/// Every command is answered within 4 s, so whatever is left after this is a client that does not read.
const STOP_WITHIN: Duration = Duration::from_secs(5);

const LISTENER: Token = Token(FOREIGN_TOKENS.start);

pub struct Gateway {
    network: Network,
    router: Router,
    /// `None` once stopping.
    listener: Option<Listener>,
    address: SocketAddr,
    tls: Option<Arc<ServerConfig>>,
    /// Desk 0. Those of the clerks follow.
    desk: Desk,
    clerks: Vec<Clerk>,
    commands: Receiver<Commands>,
    /// For each clerk, the results of this turn.
    results: Vec<Results>,
    /// For each desk, the clients that it has ever been given.
    dealt: Vec<usize>,
    board: Arc<Board>,
    stats: Stats,
    started: Instant,
    next_sweep_ms: Millis,
}

impl Gateway {
    pub fn bind(config: Config, network: Network, router: Router) -> Result<Self, GatewayError> {
        let Config { listen, users, tls, threads } = config;
        if tls.is_none() && !listen.ip().to_canonical().is_loopback() {
            return Err(GatewayError::NeedsTls(listen));
        }
        if users.is_empty() {
            return Err(GatewayError::NoUsers);
        }
        let tls = tls.as_ref().map(TlsFiles::load).transpose()?;
        let (listener, address) = Listener::bind(listen, network.registry(), LISTENER)
            .map_err(|error| GatewayError::Listen(listen, error))?;
        let seed = u64::from_le_bytes(countersign_credentials::random());
        let threads = threads.clamp(1, MAX_THREADS);
        let (service, board) = (Service::new(users, seed), Arc::new(Board::new(threads)));
        let desk = |number| Desk::new(number, board.clone(), service.clone());
        let (sender, commands) = mpsc::channel();
        let clerks = (1..threads).map(|number| Clerk::spawn(desk(number), sender.clone(), network.waker()));
        Ok(Self {
            desk: desk(0),
            clerks: clerks.collect::<Result<_, _>>().map_err(GatewayError::Threads)?,
            commands,
            results: vec![Vec::new(); threads - 1],
            dealt: vec![0; threads],
            board,
            network,
            router,
            listener: Some(listener),
            address,
            tls,
            stats: Stats::new(),
            started: Instant::now(),
            next_sweep_ms: 0,
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn router(&self) -> &Router {
        &self.router
    }

    /// Connections of a user who was removed or changed lose their login.
    pub fn set_users(&mut self, users: Vec<User>) {
        self.tell_all(|| Letter::Users(users.clone()));
    }

    /// Reads the certificate and key again, for connections from now on.
    pub fn set_tls(&mut self, files: &TlsFiles) -> Result<(), GatewayError> {
        self.tls = Some(files.load()?);
        Ok(())
    }

    /// Serves until `stop` is set, and then [stops](Self::stop).
    pub fn run(mut self, stop: &AtomicBool) -> Result<(), GatewayError> {
        while !stop.load(Ordering::Relaxed) {
            self.turn()?;
        }
        self.stop()
    }

    /// Takes no more clients or commands, and returns once the commands already taken are answered.
    pub fn stop(mut self) -> Result<(), GatewayError> {
        self.listener = None;
        self.tell_all(|| Letter::Finish);
        let deadline = Instant::now() + STOP_WITHIN;
        while self.loads().any(|load| load > 0) && Instant::now() < deadline {
            self.turn()?;
        }
        self.router.save();
        Ok(())
    }

    /// Does what can be done, after waiting at most one tick for something to do.
    pub fn turn(&mut self) -> Result<(), GatewayError> {
        let now = self.receive();
        self.accept();
        if now.steady_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now.steady_ms + SWEEP_EVERY_MS;
            self.listener.iter_mut().for_each(Listener::retry);
            let info = self.stats.render(&self.router, &self.board.total(), now);
            self.tell_all(|| Letter::Info(info.clone()));
        }
        let now_us = self.started.elapsed().as_micros() as u64;
        self.hand_out_results(now_us);
        self.desk.take_input(now.steady_ms);
        let commands = self.desk.commands.drain(..).chain(self.commands.try_iter().flatten());
        for (origin, command) in commands {
            self.router.submit(now, Tag::new(origin, command.writes(), now_us).0, command);
        }
        self.network.flush(&mut self.router)?;
        self.hand_out_results(now_us);
        self.desk.give_output(now.steady_ms);
        Ok(())
    }

    fn receive(&mut self) -> Now {
        let busy = self.desk.has_work() || self.listener.as_ref().is_some_and(|l| l.ready);
        let max_wait = if busy { Duration::ZERO } else { Duration::MAX };
        self.network.receive(&mut self.router, max_wait, &mut |event, _| {
            if event.token() == LISTENER {
                self.listener.iter_mut().for_each(|listener| listener.ready = true);
            } else {
                self.desk.handle_event(event);
            }
        })
    }

    fn accept(&mut self) {
        for _ in 0..ACCEPTS_PER_TURN {
            let Some(socket) = self.listener.as_mut().and_then(Listener::accept) else { return };
            self.stats.accepted += 1;
            if let Err(error) = self.deal(socket) {
                self.stats.rejected += 1;
                tracing::debug!(%error, "turned a client away");
            }
        }
    }

    fn deal(&mut self, mut socket: TcpStream) -> io::Result<()> {
        let loads: Vec<usize> = self.loads().collect();
        if loads.iter().sum::<usize>() >= MAX_CONNECTIONS {
            if self.tls.is_none() {
                socket.write_all(b"-ERR max number of clients reached\r\n")?;
            }
            return Err(io::Error::other("too many clients"));
        }
        let tls = self.tls.clone().map(ServerConnection::new).transpose().map_err(io::Error::other)?;
        let idlest_clerk = (1..loads.len()).min_by_key(|&desk| loads[desk]);
        let desk = idlest_clerk.filter(|_| loads[0] >= OWN_CONNECTIONS).unwrap_or(0);
        self.dealt[desk] += 1;
        self.tell(desk, Letter::Client(Stream::new(socket, tls)));
        Ok(())
    }

    /// The slots that each desk has in use.
    fn loads(&self) -> impl Iterator<Item = usize> {
        self.dealt.iter().enumerate().map(|(desk, dealt)| dealt - self.board.of(desk).freed)
    }

    fn hand_out_results(&mut self, now_us: u64) {
        let is_saturated = self.router.is_saturated();
        // A clerk whose clients all wait in line expects no results, and must hear that there is room.
        let has_eased = self.board.set_saturated(is_saturated) && !is_saturated;
        while let Some((tag, result)) = self.router.poll_done() {
            let (tag, origin) = (Tag(tag), Tag(tag).origin());
            self.stats.record(tag.writes(), tag.age_us(now_us));
            match origin.desk.checked_sub(1) {
                Some(clerk) => self.results[clerk].push((origin, result)),
                None => self.desk.handle_result(origin, result),
            }
        }
        for (clerk, results) in self.clerks.iter().zip(&mut self.results) {
            if has_eased || !results.is_empty() {
                let room = Vec::with_capacity(results.len());
                clerk.send(Letter::Results(std::mem::replace(results, room)));
            }
        }
    }

    fn tell(&mut self, desk: usize, letter: Letter) {
        match desk.checked_sub(1) {
            Some(clerk) => self.clerks[clerk].send(letter),
            None => {
                self.desk.handle_letter(letter, self.network.registry(), countersign_net::now().steady_ms)
            }
        }
    }

    fn tell_all(&mut self, letter: impl Fn() -> Letter) {
        (0..self.dealt.len()).for_each(|desk| self.tell(desk, letter()));
    }
}

#[cfg(test)]
mod tests;
