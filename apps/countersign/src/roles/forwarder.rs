//! The thread in which a router that has an address passes on other routers' messages.
//!
//! It follows the charter, so a router that is given an address needs no restart. Origins have other ways, so a router that
//! cannot listen goes on serving its own clients.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use anyhow::{Context, Result};
use countersign_forwarding::Forwarder;
use countersign_net::Network;
use countersign_types::{Charter, Identity};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The thread ends when this is dropped.
pub struct Handle {
    charters: Sender<Arc<Charter>>,
    number: u32,
}

impl Handle {
    pub fn spawn(identity: Identity, charter: Arc<Charter>, listen: Option<SocketAddr>) -> Result<Self> {
        let ((charters, inbox), number) = (mpsc::channel(), charter.number);
        let mut thread = Thread { identity, listen, inbox, forwarder: Forwarder::new(charter) };
        let builder = std::thread::Builder::new().name("forwarder".into());
        builder.spawn(move || thread.run()).context("cannot start the forwarder's thread")?;
        Ok(Self { charters, number })
    }

    pub fn follow(&mut self, charter: &Arc<Charter>) {
        if std::mem::replace(&mut self.number, charter.number) != charter.number {
            // The thread ends early only for rules that stop the router too.
            _ = self.charters.send(charter.clone());
        }
    }
}

struct Thread {
    identity: Identity,
    listen: Option<SocketAddr>,
    inbox: Receiver<Arc<Charter>>,
    forwarder: Forwarder,
}

impl Thread {
    fn run(&mut self) -> Option<()> {
        let mut last_error = String::new();
        loop {
            let address = self.address().to_owned();
            if address.is_empty() {
                self.forwarder.charter = self.inbox.recv().ok()?;
                continue;
            }
            match self.bind(&address) {
                Ok(network) => self.forward(network, &address)?,
                Err(error) => {
                    let error = format!("{error:#}");
                    if std::mem::replace(&mut last_error, error) != last_error {
                        tracing::error!(
                            error = last_error,
                            "cannot forward for other routers, and keeps trying"
                        );
                    }
                    std::thread::sleep(TRY_AGAIN_AFTER);
                    self.follow()?;
                }
            }
        }
    }

    fn address(&self) -> &str {
        self.forwarder.charter.member(self.identity.id).map_or("", |member| &member.address)
    }

    fn bind(&self, name: &str) -> Result<Network> {
        let addresses = match self.listen {
            Some(address) => vec![address],
            None => countersign_net::resolve(name).with_context(|| format!("cannot resolve {name}"))?,
        };
        super::listening_network(&self.identity, &self.forwarder.charter, addresses)
    }

    /// Until its address changes.
    fn forward(&mut self, mut network: Network, address: &str) -> Option<()> {
        tracing::info!(address, "forwarding for other routers");
        self.forwarder = Forwarder::new(self.forwarder.charter.clone());
        while self.address() == address {
            network.turn(&mut self.forwarder, Duration::MAX, &mut |_, _| {}).ok()?;
            self.follow()?;
        }
        Some(())
    }

    /// `None` once the router has stopped.
    fn follow(&mut self) -> Option<()> {
        match self.inbox.try_recv() {
            Ok(charter) => self.forwarder.charter = charter,
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return None,
        }
        Some(())
    }
}
