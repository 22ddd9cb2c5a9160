//! Accepts connections, and bounds what those that have not shown the password can hold.
//!
//! Refusing newcomers at the limit would let idle sockets lock every operator out. So a newcomer is always let in,
//! and takes the place of the oldest stranger from the address that has most.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use super::limits::{ACCEPT_PAUSE, IDLE_FOR, LOG_IN_WITHIN, MAX_CONNECTIONS, MAX_REQUEST_BYTES};
use super::watch::SelfReport;

/// Whether a connection has shown the password. Each request carries its connection's.
#[derive(Clone, Default)]
pub struct LoggedIn(Arc<AtomicBool>);

impl LoggedIn {
    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn get(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

struct Connection {
    from: IpAddr,
    logged_in: LoggedIn,
    task: JoinHandle<()>,
}

/// `tls` is asked for each connection, so that a new certificate takes effect at once.
pub async fn serve(
    listener: TcpListener,
    routes: Router,
    tls: impl Fn() -> Option<Arc<ServerConfig>>,
    spare_descriptors: usize,
    own: &SelfReport,
) -> ! {
    let most = spare_descriptors.clamp(1, MAX_CONNECTIONS);
    let mut open: Vec<Connection> = Vec::new();
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        open.retain(|connection| !connection.task.is_finished());
        if open.len() >= most {
            let dropped = open.remove(least_deserving(&open)).task;
            dropped.abort();
            // Waiting closes its socket before the next is accepted, and gives every other task a turn.
            let _ = dropped.await;
            own.connections_dropped.fetch_add(1, Ordering::Relaxed);
        }
        let logged_in = LoggedIn::default();
        let task = tokio::spawn(attend(stream, tls(), routes.clone(), logged_in.clone()));
        open.push(Connection { from: peer.ip(), logged_in, task });
    }
}

/// `open` is oldest first. If all have logged in, the oldest goes, and its client connects again.
fn least_deserving(open: &[Connection]) -> usize {
    let strangers = open.iter().enumerate().filter(|(_, connection)| !connection.logged_in.get());
    let mut counts = HashMap::<IpAddr, usize>::new();
    strangers.clone().for_each(|(_, connection)| *counts.entry(connection.from).or_default() += 1);
    strangers.rev().max_by_key(|(_, connection)| counts[&connection.from]).map_or(0, |(index, _)| index)
}

async fn attend(stream: TcpStream, tls: Option<Arc<ServerConfig>>, routes: Router, logged_in: LoggedIn) {
    let mut conversation = Box::pin(async {
        match tls {
            Some(tls) => {
                converse(TlsAcceptor::from(tls).accept(stream).await.ok()?, routes, &logged_in).await
            }
            None => converse(stream, routes, &logged_in).await,
        }
    });
    if tokio::time::timeout(LOG_IN_WITHIN, &mut conversation).await.is_err() && logged_in.get() {
        conversation.await;
    }
}

/// A client's faults are its own affair, so they are not reported.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    logged_in: &LoggedIn,
) -> Option<()> {
    let service = TowerToHyperService::new(Extension(logged_in.clone()).layer(routes));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_FOR);
    http.max_buf_size(MAX_REQUEST_BYTES).max_header_size(MAX_REQUEST_BYTES);
    http.serve_connection(TokioIo::new(stream), service).await.ok()
}
