//! Host names. The system's resolver blocks, for many seconds if a server is down, so each name is looked up on a
//! thread of its own, and a dial waits only for a name that has never been found.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;

use countersign_types::Millis;
use crossbeam_channel::{Receiver, Sender};
use foldhash::HashMap;
use mio::Waker;

use crate::limits::{LEARN_AGAIN_MS, LOOKUP_LIFETIME_MS, LOOKUP_STACK_BYTES};

/// Turns `host:port` into addresses, and may block.
pub type Lookup = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// The system's [`Lookup`]. It gives at least one address. IPv4 ones come first, so that a listener and those who
/// dial it choose alike.
pub fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    let mut found: Vec<_> = name.to_socket_addrs()?.collect();
    found.sort_by_key(SocketAddr::is_ipv6);
    if found.is_empty() { Err(io::Error::other(format!("{name} has no address"))) } else { Ok(found) }
}

#[derive(Default)]
struct Name {
    /// From the last look-up that succeeded, in the order in which to try them.
    addresses: Vec<SocketAddr>,
    asked_at: Millis,
    is_pending: bool,
}

type Answer = (String, io::Result<Vec<SocketAddr>>);

pub(crate) struct Resolver {
    pub lookup: Lookup,
    /// Only names from charters come here, which bounds the threads too.
    names: HashMap<String, Name>,
    learn_at: Millis,
    answers: (Sender<Answer>, Receiver<Answer>),
    waker: Arc<Waker>,
}

impl Resolver {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self {
            lookup: resolve,
            names: HashMap::default(),
            learn_at: 0,
            answers: crossbeam_channel::unbounded(),
            waker,
        }
    }

    /// The addresses to try now. If there are none yet, [`Self::answer`] will bring them or an error.
    pub fn addresses(&mut self, name: &str, now: Millis) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let known = self.names.entry(name.to_owned()).or_default();
        if !known.is_pending && (known.addresses.is_empty() || now >= known.asked_at + LOOKUP_LIFETIME_MS) {
            let (name, lookup) = (name.to_owned(), self.lookup);
            let (answers, waker) = (self.answers.0.clone(), self.waker.clone());
            thread::Builder::new().name("resolver".into()).stack_size(LOOKUP_STACK_BYTES).spawn(
                move || {
                    let found = lookup(&name);
                    // Either fails only once the loop is gone.
                    let _ = (answers.send((name, found)), waker.wake());
                },
            )?;
            (known.asked_at, known.is_pending) = (now, true);
        }
        Ok(known.addresses.clone())
    }

    /// Looks up those of the names that have never been found, so that a first dial outlasts an outage of the servers.
    pub fn learn<'a>(&mut self, names: impl Iterator<Item = &'a str>, now: Millis) {
        if now < self.learn_at {
            return;
        }
        self.learn_at = now + LOOKUP_LIFETIME_MS;
        for name in names {
            let is_due = |known: &Name| known.addresses.is_empty() && now >= known.asked_at + LEARN_AGAIN_MS;
            if self.names.get(name).is_none_or(is_due) {
                // If no thread can be had, a dial will say so.
                let _ = self.addresses(name, now);
            }
        }
    }

    /// A look-up that has ended.
    pub fn answer(&mut self) -> Option<Answer> {
        let (name, found) = self.answers.1.try_recv().ok()?;
        let known = self.names.entry(name.clone()).or_default();
        known.is_pending = false;
        if let Ok(found) = &found {
            let first = known.addresses.first().copied();
            known.addresses.clone_from(found);
            first.into_iter().for_each(|first| self.prefer(&name, first));
        }
        Some((name, found))
    }

    /// Has later dials begin with an address that worked.
    pub fn prefer(&mut self, name: &str, address: SocketAddr) {
        if let Some(known) = self.names.get_mut(name) {
            known.addresses.sort_by_key(|&other| other != address);
        }
    }
}
