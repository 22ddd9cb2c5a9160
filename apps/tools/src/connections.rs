//! Accepts connections, and bounds what those that have not shown the password can hold.
//!
//! Refusing newcomers at the limit would let idle sockets lock every operator out. So a newcomer is always let in,
//! and takes the place of one of the [`Strangers`].

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use axum::{Extension, Router};
use countersign_net::Strangers;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use crate::limits::{ACCEPT_PAUSE, IDLE_FOR, LOG_IN_WITHIN, MAX_CONNECTIONS, MAX_REQUEST_BYTES, SAFE_FOR};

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
    since: Instant,
    has_spoken: Arc<AtomicBool>,
    logged_in: LoggedIn,
    task: JoinHandle<()>,
}

/// With or without TLS.
pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// Serves HTTP.
pub async fn serve(
    listener: TcpListener,
    routes: Router,
    tls: impl Fn() -> Option<Arc<ServerConfig>>,
    spare_descriptors: usize,
    dropped: &AtomicU64,
) -> ! {
    let converse = move |socket, _, logged_in| converse(socket, routes.clone(), logged_in);
    accept(listener, converse, tls, spare_descriptors.clamp(1, MAX_CONNECTIONS), dropped).await
}

/// `tls` is asked for each connection, so that a new certificate takes effect at once.
pub async fn accept<F: Future<Output = Option<()>> + Send + 'static>(
    listener: TcpListener,
    converse: impl Fn(Box<dyn Socket>, SocketAddr, LoggedIn) -> F + Clone + Send + 'static,
    tls: impl Fn() -> Option<Arc<ServerConfig>>,
    most: usize,
    dropped: &AtomicU64,
) -> ! {
    let mut open: Vec<Connection> = Vec::new();
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        if make_room(&mut open, most).await {
            dropped.fetch_add(1, Ordering::Relaxed);
        }
        let (logged_in, has_spoken) = (LoggedIn::default(), Arc::<AtomicBool>::default());
        let (converse, own) = (converse.clone(), logged_in.clone());
        let converse = move |socket| converse(socket, peer, own);
        let task = tokio::spawn(attend(stream, tls(), converse, has_spoken.clone(), logged_in.clone()));
        open.push(Connection { from: peer.ip(), since: Instant::now(), has_spoken, logged_in, task });
    }
}

/// Returns whether it had to close a connection. `open` is oldest first. If all have logged in, the oldest goes, and its
/// client connects again.
async fn make_room(open: &mut Vec<Connection>, most: usize) -> bool {
    loop {
        open.retain(|connection| !connection.task.is_finished());
        if open.len() < most {
            return false;
        }
        let mut strangers = Strangers::default();
        for (index, connection) in open.iter().enumerate().filter(|(_, it)| !it.logged_in.get()) {
            strangers.add(connection.from, index);
        }
        let index = strangers.least_wanted(|it| !open[it].has_spoken.load(Ordering::Relaxed)).unwrap_or(0);
        // There are so few places that a crowd which comes again at once would turn them over in milliseconds.
        let safe_until = open[index].since + SAFE_FOR;
        if Instant::now() < safe_until && !strangers.has_hog() {
            tokio::time::sleep_until(safe_until).await;
            continue;
        }
        let dropped = open.remove(index).task;
        dropped.abort();
        // Waiting closes its socket before the next is accepted, and gives every other task a turn.
        let _ = dropped.await;
        return true;
    }
}

async fn attend<F: Future<Output = Option<()>>>(
    stream: TcpStream,
    tls: Option<Arc<ServerConfig>>,
    converse: impl FnOnce(Box<dyn Socket>) -> F,
    has_spoken: Arc<AtomicBool>,
    logged_in: LoggedIn,
) {
    let mut conversation = Box::pin(async {
        stream.peek(&mut [0]).await.ok()?;
        has_spoken.store(true, Ordering::Relaxed);
        match tls {
            Some(tls) => converse(Box::new(TlsAcceptor::from(tls).accept(stream).await.ok()?)).await,
            None => converse(Box::new(stream)).await,
        }
    });
    if tokio::time::timeout(LOG_IN_WITHIN, &mut conversation).await.is_err() && logged_in.get() {
        conversation.await;
    }
}

/// A client's faults are its own affair, so they are not reported.
async fn converse(stream: Box<dyn Socket>, routes: Router, logged_in: LoggedIn) -> Option<()> {
    let service = TowerToHyperService::new(Extension(logged_in).layer(routes));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_FOR);
    http.max_buf_size(MAX_REQUEST_BYTES).max_header_size(MAX_REQUEST_BYTES);
    http.serve_connection(TokioIo::new(stream), service).await.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_crowd_pushes_out_its_own_and_not_before_they_could_have_spoken() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(async {
            let since = Instant::now();
            let connect = |host: u8| Connection {
                from: [10, 0, 0, host].into(),
                since,
                has_spoken: Arc::new((host == 0).into()),
                logged_in: LoggedIn::default(),
                task: tokio::spawn(std::future::pending()),
            };
            let mut open: Vec<_> = (0..10).map(connect).collect();
            assert!(make_room(&mut open, 10).await && since.elapsed() >= SAFE_FOR);
            assert_eq!([open[0].from, open[1].from], [0, 2].map(|host| IpAddr::from([10, 0, 0, host])));
        });
    }
}
