//! Routers, and the commands of their clients.

use rand::RngExt;

use crate::Flaw;
use crate::range::{Ask, Epoch, Key, Mode, Op, Ops, Seal, Told};
use crate::world::{HOP, KEYS, ROUTERS, Time, World};

/// A router sends a request again after this long, under the same number and a fresh seal.
const RESEND: Time = 12 * HOP;
/// A pause ends by itself after this long.
const LONGEST_PAUSE: Time = 12 * HOP;

#[derive(Default)]
pub struct Router {
    seal: Option<Seal>,
    /// The furthest step that it has taken. A restart keeps that here, since the driver names the session that it means.
    furthest: Option<(Epoch, bool)>,
    /// The requests that wait, if it has paused.
    held: Option<Vec<usize>>,
}

pub struct Request {
    router: usize,
    key: Key,
    ask: Ask,
    /// What the range remembers, so that it runs a write once.
    ran: Option<Told>,
    is_answered: bool,
}

/// One key of a command, as its client sees it.
#[derive(Clone, Copy)]
pub struct Leg {
    pub key: Key,
    /// None for a read.
    pub mode: Option<Mode>,
    pub saw: Option<Ops>,
}

pub struct Command {
    /// A payment has two, and its home is the first.
    pub legs: Vec<Leg>,
    pub sent: Time,
    pub answered: Option<Time>,
}

impl World {
    pub fn begin_command(&mut self) {
        let (op, router, key) =
            (self.commands.len(), self.rng.random_range(0..ROUTERS), self.rng.random_range(0..KEYS));
        if op == Ops::BITS as usize {
            return;
        }
        let other = (key + self.rng.random_range(1..KEYS)) % KEYS;
        let [mode, others] =
            [(); 2].map(|()| if self.rng.random_bool(0.8) { Mode::Add } else { Mode::Write });
        let leg = |key, mode| Leg { key, mode, saw: None };
        let (legs, ask) = if (self.habits.has_reader && router == ROUTERS - 1) || self.rng.random_bool(0.3) {
            (vec![leg(key, None)], Ask::Read(op))
        } else if self.rng.random_bool(self.habits.payments) {
            (vec![leg(other, Some(others)), leg(key, Some(mode))], Ask::Lock(op, mode))
        } else {
            (vec![leg(key, Some(mode))], Ask::Write(op, mode))
        };
        if legs.len() > 1 {
            // Some other router clears what is left, whether or not the first is still at work.
            let (delay, clearer) =
                (self.rng.random_range(5 * HOP..40 * HOP), self.rng.random_range(0..ROUTERS));
            self.after(delay, move |world| world.ask(clearer, other, Ask::Resolve(op)));
        }
        self.commands.push(Command { legs, sent: self.now, answered: None });
        self.ask(router, key, ask);
    }

    pub fn ask(&mut self, router: usize, key: Key, ask: Ask) {
        self.requests.push(Request { router, key, ask, ran: None, is_answered: false });
        self.send(self.requests.len() - 1);
    }

    fn send(&mut self, number: usize) {
        let Request { router, key, ref ask, is_answered, .. } = self.requests[number];
        let seal = match (ask, &mut self.routers[router]) {
            _ if is_answered => return,
            (&Ask::Keep(epoch, _), _) => Seal::New(epoch),
            (_, Router { held: Some(held), .. }) if self.flaw != Some(Flaw::RoutersDoNotPause) => {
                return held.push(number);
            }
            (_, Router { seal, .. }) => seal.unwrap_or(Seal::Plain),
        };
        self.after(RESEND, move |world| world.send(number));
        self.post_by(self.leader_of(key), move |world| world.arrive(number, seal));
    }

    fn arrive(&mut self, number: usize, seal: Seal) {
        let Request { router, key, ref ask, ran, .. } = self.requests[number];
        let ask = ask.clone();
        match ran.map_or_else(|| self.serve(key, &ask, seal), |told| Ok(Some(told))) {
            Ok(None) => {}
            Ok(Some(told)) => {
                self.requests[number].ran = Some(told).filter(|_| !matches!(ask, Ask::Read(_)));
                self.post_by(self.leader_of(key), move |world| world.absorb(number, told));
            }
            Err(epoch) => self.post(move |world| world.post(move |world| world.invite(epoch, router))),
        }
    }

    fn absorb(&mut self, number: usize, told: Told) {
        if std::mem::replace(&mut self.requests[number].is_answered, true) {
            return;
        }
        let Request { router, key, ref ask, .. } = self.requests[number];
        match (ask, told) {
            (&(Ask::Read(op) | Ask::Write(op, _)), Told::Saw(value)) => self.answer(op, value),
            (&Ask::Lock(op, _), Told::Saw(value)) => {
                self.commands[op].legs[1].saw = Some(value);
                let home = self.commands[op].legs[0];
                self.ask(router, home.key, Ask::Decide(op, home.mode.expect("a payment writes")));
            }
            (&Ask::Decide(op, _), Told::Decided(value, epoch)) => {
                self.answer(op, value);
                // Otherwise its router has died.
                if self.rng.random_bool(0.8) {
                    self.finish(router, op, Some(epoch));
                }
            }
            (&Ask::Resolve(op), Told::Resolved(committed)) => self.finish(router, op, committed),
            (&Ask::Finish(op, Some(_)), _) => {
                self.ask(router, self.commands[op].legs[0].key, Ask::Forget(op))
            }
            (&Ask::Keep(epoch, _), Told::Kept(holds)) => self.absorb_keep(epoch, key, holds),
            _ => {}
        }
    }

    fn answer(&mut self, op: Op, saw: Ops) {
        self.commands[op].legs[0].saw = Some(saw);
        self.commands[op].answered = Some(self.now);
    }

    fn finish(&mut self, router: usize, op: Op, committed: Option<Epoch>) {
        self.ask(router, self.commands[op].legs[1].key, Ask::Finish(op, committed));
    }

    /// Ends any pause, and seals thus from now on. It never goes back to an earlier step.
    pub fn turn(&mut self, router: usize, seal: Seal) {
        let rank = |seal| match seal {
            Seal::Plain => None,
            Seal::Marked(epoch) => Some((epoch, false)),
            Seal::New(epoch) => Some((epoch, true)),
        };
        let it = &mut self.routers[router];
        if seal == Seal::Plain || rank(seal) > it.furthest {
            it.seal = Some(seal);
            it.furthest = rank(seal).or(it.furthest.filter(|_| self.flaw != Some(Flaw::RouterEnrolsTwice)));
            self.release(router);
        }
    }

    fn release(&mut self, router: usize) {
        for number in self.routers[router].held.take().unwrap_or_default() {
            self.send(number);
        }
    }

    /// Returns whether the router is enrolled, and so has paused.
    pub fn pause(&mut self, router: usize, epoch: Epoch) -> bool {
        let is_enrolled = move |world: &Self| world.routers[router].seal == Some(Seal::Marked(epoch));
        if is_enrolled(self) {
            self.routers[router].held.get_or_insert_default();
            self.after(LONGEST_PAUSE, move |world| match world.flaw {
                _ if !is_enrolled(world) => {}
                Some(Flaw::LapsedRouterStaysMarked) => world.release(router),
                _ => world.turn(router, Seal::Plain),
            });
        }
        is_enrolled(self)
    }

    pub fn restart_router(&mut self) {
        let router = self.rng.random_range(0..ROUTERS);
        self.turn(router, Seal::Plain);
    }
}
