//! Consumers' sockets. They have a thread of their own, and share nothing with the writer but the archive.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_gateway::Tls;
use countersign_resp::Service;
use countersign_resp::feed::{Consumer, Entries, Next, Query};
use countersign_tools::connections::{self, LoggedIn, Socket};
use futures_util::future::{Either, select};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::limits::*;
use super::streams::{Refusal, Streams};

pub struct Server {
    streams: Arc<Streams>,
    service: Mutex<Service>,
    tls: Mutex<Option<Tls>>,
    /// The bytes that are left for large replies, from when their search begins until consumers have taken them.
    room: Arc<Semaphore>,
}

impl Server {
    /// Serves at most `spare_descriptors` consumers, until the process ends.
    pub fn start(
        address: SocketAddr,
        streams: Arc<Streams>,
        service: Service,
        tls: Option<Tls>,
        spare_descriptors: usize,
    ) -> Result<Arc<Self>> {
        ensure!(
            tls.is_some() || address.ip().is_loopback(),
            "refusing to listen on {address} without TLS, since passwords and data would cross the network in clear text; \
             give --tls-certificate and --tls-key, or listen on a loopback address"
        );
        let listener =
            std::net::TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        // Accepted sockets inherit these. A consumer may wait for ever, so only the second finds one whose machine is gone.
        SockRef::from(&listener).set_tcp_nodelay(true)?;
        SockRef::from(&listener).set_keepalive(true)?;
        let server = Arc::new(Self {
            streams,
            service: service.into(),
            tls: tls.into(),
            room: Semaphore::new(UNSENT_BYTES).into(),
        });
        let serve = server.clone().serve(listener, spare_descriptors.clamp(1, MAX_CONSUMERS));
        std::thread::Builder::new()
            .name("consumers".into())
            .spawn(|| countersign_tools::http::run(serve).expect("a bound port can be served"))?;
        Ok(server)
    }

    async fn serve(self: Arc<Self>, listener: std::net::TcpListener, most: usize) -> Result<()> {
        let (listener, streams) = (tokio::net::TcpListener::from_std(listener)?, self.streams.clone());
        tokio::spawn(async move { streams.follow().await });
        let (server, tls) = (self.clone(), || self.tls().as_ref().map(|tls| tls.config.clone()));
        let converse = move |socket, address, logged_in| {
            let consumer = Consumer::new(&mut server.service(), address);
            Connection {
                server: server.clone(),
                socket,
                consumer,
                input: Vec::new(),
                output: Vec::new(),
                room: None,
            }
            .converse(logged_in)
        };
        connections::accept(listener, converse, tls, most, &Default::default()).await
    }

    pub fn service(&self) -> MutexGuard<'_, Service> {
        let mut service = self.service.lock().expect("no thread panics with the lock");
        service.now_ms = countersign_net::now().steady_ms;
        service
    }

    pub fn tls(&self) -> MutexGuard<'_, Option<Tls>> {
        self.tls.lock().expect("no thread panics with the lock")
    }
}

struct Connection {
    server: Arc<Server>,
    socket: Box<dyn Socket>,
    consumer: Consumer,
    input: Vec<u8>,
    output: Vec<u8>,
    /// Its part of the server's.
    room: Option<OwnedSemaphorePermit>,
}

/// Each of these returns `None` once the connection is over. A client's faults are its own affair, so they are not reported.
impl Connection {
    async fn converse(mut self, logged_in: LoggedIn) -> Option<()> {
        loop {
            let mut rest = &self.input[..];
            let next = self.consumer.handle_bytes(&mut self.server.service(), &mut rest, &mut self.output);
            self.input.drain(..self.input.len() - rest.len());
            if self.consumer.is_authenticated() {
                logged_in.set();
            }
            match next {
                Next::GoOn => {}
                Next::Read(query) => self.read(query).await?,
                Next::Receive => self.receive().await?,
                Next::Close => return self.send().await.and(self.socket.shutdown().await.ok()),
            }
            self.send().await?;
        }
    }

    async fn receive(&mut self) -> Option<()> {
        if self.input.len() >= INPUT_BYTES {
            std::future::pending::<()>().await;
        }
        self.input.reserve_exact(INPUT_BYTES - self.input.len());
        (self.socket.read_buf(&mut self.input).await.ok()? > 0).then_some(())
    }

    async fn send(&mut self) -> Option<()> {
        let output = std::mem::take(&mut self.output);
        let _room = self.room.take().and_then(|mut it| it.split(it.num_permits().min(output.len())));
        for chunk in output.chunks(SMALL_REPLY_BYTES) {
            timeout(TAKE_REPLY_WITHIN, self.socket.write_all(chunk)).await.ok()?.ok()?;
        }
        timeout(TAKE_REPLY_WITHIN, self.socket.flush()).await.ok()?.ok()
    }

    async fn read(&mut self, mut query: Query) -> Option<()> {
        let (server, started) = (self.server.clone(), Instant::now());
        let mut newest = server.streams.newest.subscribe();
        loop {
            // An `XREAD` makes do with a small reply, so half of the room is kept for `XRANGE`.
            if !query.is_range() && server.room.available_permits() > UNSENT_BYTES / 2 {
                self.room = server.room.clone().try_acquire_many_owned(REPLY_BYTES as u32).ok();
            }
            let Some(mut found) = self.consumer.begin(&mut server.service(), &query, &mut self.output) else {
                return Some(());
            };
            let max_bytes = if self.room.is_some() { REPLY_BYTES } else { SMALL_REPLY_BYTES };
            match server.streams.fill(&mut query, &mut found, max_bytes).await {
                Ok(()) => {}
                Err(Refusal::TooLarge(_)) if self.room.is_none() => {
                    drop(found);
                    self.room = Some(server.room.clone().acquire_many_owned(REPLY_BYTES as u32).await.ok()?);
                    continue;
                }
                Err(refusal) => {
                    self.consumer.refuse(refusal.to_string(), &mut self.output);
                    return Some(());
                }
            }
            let left = query.wait.saturating_sub(started.elapsed());
            if left.is_zero() || !found.iter().all(Entries::is_empty) {
                self.consumer.answer(&query, &found, &mut self.output);
                return Some(());
            }
            self.room = None;
            // Reading shows if the consumer hangs up.
            if let Ok(Either::Right((None, _))) =
                timeout(left, select(pin!(newest.changed()), pin!(self.receive()))).await
            {
                return None;
            }
        }
    }
}
