//! A router's first thread. It serves no client: it accepts them and shares them out, follows the command log for the
//! threads that do, and sums up their figures.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use countersign_credentials::{FileError, random};
use countersign_net::{FOREIGN_TOKENS, Network, Stream, descriptors};
use countersign_resp::{Purgers, Service, User};
use countersign_router::Router;
use countersign_router::records::Records;
use countersign_types::wire::routers::Serving;
use countersign_types::{Feature, Hash, Millis, Now, Outbox, Role};
use mio::Token;
use mio::net::TcpStream;

use crate::connection::say_full;
use crate::delays::Delays;
use crate::gauges::Gauges;
use crate::idle::IdleCores;
use crate::limits::*;
use crate::listener::Listener;
use crate::shard::{Input, Moving};
use crate::spread::{Load, Spread};
use crate::stats::Stats;
use crate::thread::{Handle, Thread};
use crate::{Config, GatewayError, Tls, TlsFiles, users};

const LISTENER: Token = Token(FOREIGN_TOKENS.start);

pub struct Gateway {
    network: Network,
    router: Router,
    /// `None` once stopping.
    listener: Option<Listener>,
    address: SocketAddr,
    tls: Option<Tls>,
    max_clients: usize,
    reload_failures: Vec<String>,
    users_digest: Hash,
    has_terms: bool,
    records: Records,
    /// Only for what all its clones share.
    service: Service,
    threads: Vec<Handle>,
    spread: Spread,
    idle_cores: IdleCores,
    moving: Receiver<Box<Moving>>,
    /// For each shard, the clients that it has ever been given.
    assigned: Vec<usize>,
    gauges: Arc<Gauges>,
    stats: Stats,
    delays: Delays,
    next_sweep_ms: Millis,
    /// The clients that wait to be accepted have connected since then.
    accepting_ms: Millis,
    reaches_nodes: bool,
}

impl Gateway {
    pub fn bind(config: Config, network: Network, mut router: Router) -> Result<Self, GatewayError> {
        let Config { listen, users, tls, threads, access } = config;
        if tls.is_none() && !listen.ip().to_canonical().is_loopback() {
            return Err(GatewayError::NeedsTls(listen));
        }
        if users.is_empty() {
            return Err(GatewayError::NoUsers);
        }
        let tls = tls.as_ref().map(TlsFiles::load).transpose()?;
        let (listener, address) = Listener::bind(listen, network.registry(), LISTENER)
            .map_err(|error| GatewayError::Listen(listen, error))?;
        let seed = u64::from_le_bytes(random());
        let (spread, threads, (departures, moving)) = (Spread::new(threads), threads.most, mpsc::channel());
        let (users_digest, has_terms) = (users::digest(&users), users.iter().any(User::has_terms));
        let records = Records::open(&mut router, users::accounts(&users), countersign_net::now());
        let (mut service, gauges) = (Service::new(users, seed), Arc::new(Gauges::new(threads)));
        gauges.threads_in_use.store(spread.in_use(), Ordering::Relaxed);
        service.access = access;
        let waker = network.waker();
        // If a wake-up is ever lost, the next tick does its work.
        service.purgers = Some(Arc::new(Purgers::new(move || drop(waker.wake()))));
        let (identity, charter) = (router.log().identity(), router.log().charter());
        let networks = Network::sharing_links(identity, charter, threads).map_err(GatewayError::Threads)?;
        let spawn = |(number, own_network)| {
            let sibling =
                router.sibling(spread.in_use(), u64::from_le_bytes(random()), countersign_net::now());
            let gateway = Handle::new(departures.clone(), &network);
            Thread::spawn(number, own_network, sibling, service.clone(), gauges.clone(), gateway)
        };
        Ok(Self {
            threads: networks
                .into_iter()
                .enumerate()
                .map(spawn)
                .collect::<Result<_, _>>()
                .map_err(GatewayError::Threads)?,
            spread,
            idle_cores: IdleCores::default(),
            moving,
            service,
            assigned: vec![0; threads],
            gauges,
            max_clients: max_clients(&router, threads),
            reload_failures: Vec::new(),
            users_digest,
            has_terms,
            records,
            network,
            router,
            listener: Some(listener),
            address,
            tls,
            stats: Stats::new(address),
            delays: Delays::default(),
            next_sweep_ms: 0,
            accepting_ms: 0,
            reaches_nodes: false,
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn router(&self) -> &Router {
        &self.router
    }

    /// Pings some nodes, and returns whether enough have answered for clients to be sent here.
    pub fn scout(&mut self) -> bool {
        self.reaches_nodes = self.router.scout(countersign_net::now(), self.reaches_nodes);
        self.reaches_nodes
    }

    pub fn outbox(&mut self) -> &mut Outbox {
        self.network.outbox()
    }

    /// Connections of a user who was removed or changed lose their login.
    pub fn set_users(&mut self, users: Vec<User>) {
        (self.users_digest, self.has_terms) = (users::digest(&users), users.iter().any(User::has_terms));
        self.records.set_users(users::accounts(&users));
        self.tell_all(|| Input::Users(users.clone()));
    }

    /// Reads the certificate and key again, for connections from now on. If they are unfit, the old ones stay.
    pub fn set_tls(&mut self, files: &TlsFiles) -> Result<(), FileError> {
        self.tls = Some(files.renew(self.tls.as_ref())?);
        Ok(())
    }

    /// Has `health` show these, one for each file that could not be read again, until the next call.
    pub fn set_reload_failures(&mut self, failures: Vec<String>) {
        self.reload_failures = failures;
    }

    /// Serves until `stop` is set, and then [stops](Self::stop).
    pub fn run(mut self, stop: &AtomicBool) -> Result<(), GatewayError> {
        while !stop.load(Ordering::Relaxed) {
            self.turn()?;
        }
        self.stop(|_| false)
    }

    /// Takes no more clients or commands, and returns once clients have the replies to those already taken, and their locks are freed. `meanwhile` runs
    /// before each turn, and may change the users. It returns whether to hurry, and no longer wait for slow clients.
    pub fn stop(mut self, mut meanwhile: impl FnMut(&mut Self) -> bool) -> Result<(), GatewayError> {
        self.listener = None;
        self.router.stand_aside();
        let (mut was_hurried, mut deadline) = (None, Instant::now());
        loop {
            let is_hurried = meanwhile(&mut self);
            if was_hurried.replace(is_hurried) != Some(is_hurried) {
                self.tell_all(|| Input::Finish { is_hurried });
                let within_ms = if is_hurried { HURRIED_STOP_WITHIN_MS } else { STOP_WITHIN_MS };
                deadline = Instant::now() + Duration::from_millis(within_ms);
            }
            let is_empty = self.loads().all(|load| load.clients == 0);
            if (is_empty && self.pass_on_moving() == 0) || Instant::now() >= deadline {
                break;
            }
            self.turn()?;
        }
        // If this is the last router, no one else may free their locks, and no backup could be taken.
        let deadline = deadline.min(Instant::now() + Duration::from_millis(CLEAR_WITHIN_MS));
        while self.gauges.total().has_transactions && Instant::now() < deadline {
            self.turn()?;
        }
        self.records.save(&mut self.router);
        self.router.save();
        Ok(())
    }

    /// Does what can be done, after waiting at most one tick for something to do.
    pub fn turn(&mut self) -> Result<(), GatewayError> {
        let is_ready = self.listener.as_ref().is_some_and(|listener| listener.ready);
        let max_wait = if is_ready { Duration::ZERO } else { Duration::MAX };
        let now = self.network.receive(&mut self.router, max_wait, &mut |_, _| {
            self.listener.iter_mut().for_each(|listener| listener.ready = true);
        });
        if !is_ready {
            self.accepting_ms = self.network.events_since_ms();
        }
        self.pass_on_moving();
        self.accept();
        if now.steady_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now.steady_ms + SWEEP_EVERY_MS;
            self.sweep(now);
        }
        self.records.turn(&mut self.router, now, self.network.outbox());
        if let Some(purgers) =
            self.service.purgers.as_ref().filter(|_| self.records.are_saved(&mut self.router))
        {
            purgers.save_with(|purges| self.records.note_purges(&mut self.router, purges, now));
        }
        Ok(self.network.flush(&mut self.router)?)
    }

    /// Follows the limit on descriptors, and tells the shards and the approvers how things stand.
    fn sweep(&mut self, now: Now) {
        self.listener.iter_mut().for_each(Listener::retry);
        self.max_clients = max_clients(&self.router, self.threads.len());
        let loads = Vec::from_iter(self.loads());
        let leaving = self.spread.review(&loads, || self.idle_cores.take_percent());
        for (thread, count) in self.threads.iter().zip(leaving.unwrap_or_default()) {
            if count > 0 {
                thread.send(Input::SendAway(count));
            }
        }
        let being_left = loads.iter().skip(self.spread.in_use()).filter(|load| load.clients > 0).count();
        self.gauges.threads_in_use.store(self.spread.in_use() + being_left, Ordering::Relaxed);
        let total = self.gauges.total();
        // The charter has grown or the limit has been lowered, and the router's own links come first.
        if total.connected > self.max_clients + MAX_DISPLACING {
            for shard in 0..self.assigned.len() {
                let share = self.gauges.of(shard).connected * self.max_clients / total.connected;
                self.threads[shard].send(Input::KeepAtMost(share));
            }
        }
        // UNTIL-SIGNED: the cluster may yet go back to a release that refuses such a file.
        let is_early = self.has_terms && !self.router.log().charter().has(Feature::YieldingLocks);
        let early = "the users file has a background user or a rate, so the release before cannot read it; \
                     sign `draft upgrade`, or take those out";
        let serving = Serving {
            reload_failures: self
                .reload_failures
                .iter()
                .cloned()
                .chain(is_early.then(|| early.into()))
                .collect(),
            users_digest: self.users_digest,
            log_failure: self.service.access.failure(),
            certificate_expires_unix_ms: self.tls.as_ref().map(|tls| tls.expires_unix_ms),
            clients: total.connected as u32,
            max_clients: self.max_clients as u32,
            clients_refused: self.stats.rejected + total.rejected,
        };
        self.stats.log_floods(now.steady_ms, &serving, &total);
        let (commands, waits) = (self.service.command_counts(), self.service.waits());
        let info = Arc::new(self.stats.info(&self.router, &serving, &self.gauges, (&commands, &waits), now));
        self.tell_all(|| Input::Info(info.clone()));
        self.router.set_serving(serving);
        self.router.set_waits(self.delays.review(&waits, now.steady_ms));
    }

    /// Returns how many there were.
    fn pass_on_moving(&mut self) -> usize {
        let mut count = 0;
        while let Ok(moving) = self.moving.try_recv() {
            let shard = self.spread.choose(&Vec::from_iter(self.loads()));
            self.assigned[shard] += 1;
            self.threads[shard].send(Input::Moved(moving));
            count += 1;
        }
        count
    }

    fn accept(&mut self) {
        for _ in 0..ACCEPTS_PER_TURN {
            if !self.listener.as_ref().is_some_and(|listener| listener.ready) {
                return;
            }
            let loads: Vec<_> = self.loads().collect();
            let is_full = loads.iter().map(|load| load.clients).sum::<usize>() >= self.max_clients;
            // Each has a descriptor already, and the client that it displaces still has one too.
            if is_full && loads.iter().map(|load| load.arriving).sum::<usize>() >= MAX_DISPLACING {
                return;
            }
            let Some(socket) = self.listener.as_mut().and_then(Listener::accept) else { return };
            self.stats.accepted += 1;
            if !self.assign(socket, &loads, is_full) {
                self.stats.rejected += 1;
            }
        }
    }

    /// Returns whether a shard took the client. In a full router one does so only in place of a client without
    /// a login, or else anyone could keep every user out by holding connections open.
    fn assign(&mut self, socket: TcpStream, loads: &[Load], is_full: bool) -> bool {
        let tls = self.tls.as_ref().map(|tls| tls.config.clone());
        let Ok(mut stream) = Stream::accepted(socket, tls) else { return false };
        let shard = if is_full {
            let shards = (0..loads.len()).filter(|&shard| loads[shard].anonymous > 0);
            let Some(shard) = shards.max_by_key(|&shard| loads[shard].anonymous) else {
                say_full(&mut stream);
                return false;
            };
            shard
        } else {
            self.spread.choose(loads)
        };
        self.assigned[shard] += 1;
        self.threads[shard].send(Input::Client { stream, displaces: is_full, since_ms: self.accepting_ms });
        true
    }

    fn loads(&self) -> impl Iterator<Item = Load> {
        self.assigned.iter().enumerate().map(|(shard, assigned)| {
            let counts = self.gauges.of(shard);
            let arriving = assigned - counts.received;
            Load {
                clients: counts.connected + arriving,
                anonymous: counts.anonymous,
                arriving,
                effort: counts.effort,
            }
        })
    }

    fn tell_all(&self, input: impl Fn() -> Input) {
        self.threads.iter().for_each(|thread| thread.send(input()));
    }
}

fn max_clients(router: &Router, threads: usize) -> usize {
    let charter = router.log().charter();
    let links =
        [Role::Node, Role::Approver].map(|role| charter.with_role(role).count()).iter().sum::<usize>();
    let spare = descriptors::spare(charter, Role::Router);
    // UNTIL-SIGNED: each thread has links of its own.
    let sets = if charter.has(Feature::SharedLinks) { 1 } else { threads };
    spare
        .saturating_sub(sets * links + (threads + 1) * DESCRIPTORS_PER_THREAD)
        .max(spare / 2)
        .min(MAX_CONNECTIONS)
}
