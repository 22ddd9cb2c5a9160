//! Looks host names up on a thread of its own, since the system's resolver blocks.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;

use countersign_types::ProcessId;
use crossbeam_channel::{Receiver, Sender};
use mio::Waker;

/// A dial beyond this many pending look-ups times out and is tried again.
const MAX_LOOKUPS: usize = 2048;

pub(crate) struct Resolver {
    questions: Sender<(ProcessId, String)>,
    answers: Receiver<(ProcessId, io::Result<SocketAddr>)>,
}

impl Resolver {
    /// The thread ends when the resolver is dropped.
    pub fn start(waker: Arc<Waker>) -> io::Result<Self> {
        let (questions, asked) = crossbeam_channel::bounded::<(ProcessId, String)>(MAX_LOOKUPS);
        let (answer, answers) = crossbeam_channel::unbounded();
        thread::Builder::new().name("resolver".into()).spawn(move || {
            for (id, address) in asked {
                if answer.send((id, resolve(&address))).is_err() || waker.wake().is_err() {
                    return;
                }
            }
        })?;
        Ok(Self { questions, answers })
    }

    pub fn ask(&self, id: ProcessId, address: &str) {
        let _ = self.questions.try_send((id, address.to_owned()));
    }

    pub fn answer(&self) -> Option<(ProcessId, io::Result<SocketAddr>)> {
        self.answers.try_recv().ok()
    }
}

/// The socket address for `host:port`. A name with both kinds of address gives its IPv4 one, so that the
/// listener and those who dial it choose alike.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    let found = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    found.ok_or_else(|| io::Error::other(format!("{address} has no address")))
}
