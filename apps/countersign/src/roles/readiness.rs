//! How a process says whether it is ready: over HTTP, to systemd, and in its log.

use std::net::{SocketAddr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use countersign_tools::connections;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::roll::Running;
use countersign_types::{Charter, Outbox, ProcessId, Role};

use crate::limits::*;

/// The error says why the process is not ready. It is a fixed text, since anyone who reaches the port may read it.
pub type Verdict = Result<(), &'static str>;

pub const STARTING: Verdict = Err("it is starting");
pub const STOPPING: Verdict = Err("it is stopping");
const HELD_UP: Verdict = Err("its event loop is held up");

#[derive(Debug, clap::Args)]
pub struct ProbeArgs {
    /// Answer GET /ready and GET /live here, in plain HTTP, with 200 or else 503 and the reason
    #[arg(long, value_name = "IP:PORT", env = "COUNTERSIGN_PROBE_LISTEN")]
    pub probe_listen: Option<SocketAddr>,
}

/// The latest verdict, and when it was given.
#[derive(Clone)]
struct Latest(Arc<Mutex<(Verdict, Instant)>>);

impl Latest {
    fn get(&self) -> (Verdict, Instant) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Opening a disk may take any time.
    fn unless_older_than(&self, limit: std::time::Duration) -> Verdict {
        let (verdict, at) = self.get();
        if verdict != STARTING && at.elapsed() > limit { HELD_UP } else { verdict }
    }
}

pub struct Readiness {
    latest: Latest,
    started: Instant,
    next_review: Instant,
}

impl Readiness {
    pub fn start(args: &ProbeArgs) -> Result<Self> {
        let started = Instant::now();
        let latest = Latest(Arc::new(Mutex::new((STARTING, started))));
        if let Some(address) = args.probe_listen {
            let listener = TcpListener::bind(address)
                .with_context(|| format!("cannot listen on {address}; choose another --probe-listen"))?;
            listener.set_nonblocking(true)?;
            let serve = serve(listener, latest.clone());
            let thread = std::thread::Builder::new().name("probes".into());
            thread.spawn(|| crate::http::run(serve).expect("a bound port can be served"))?;
        }
        Ok(Self { latest, started, next_review: started })
    }

    pub fn set(&self, verdict: Verdict) {
        let mut latest = self.latest.0.lock().unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(&mut *latest, (verdict, Instant::now())).0 == verdict {
            return;
        }
        drop(latest);
        let text = describe(verdict);
        tracing::info!("{text}");
        if let Err(error) = tell_systemd(&format!("STATUS={text}\n{}", verdict.map_or("", |()| "READY=1\n")))
        {
            tracing::warn!(%error, "cannot tell systemd");
        }
    }

    /// Cheap enough to call on every turn of a loop.
    pub fn is_due(&self) -> bool {
        Instant::now() >= self.next_review
    }

    /// Sets the verdict, and tells the approvers how long the process has run, by which `roll` sees a restart.
    pub fn review(&mut self, verdict: Verdict, me: ProcessId, charter: &Charter, out: &mut Outbox) {
        self.next_review = Instant::now() + READINESS_EVERY;
        self.set(verdict);
        let (uptime_ms, is_ready) = (self.started.elapsed().as_millis() as u64, verdict.is_ok());
        for approver in charter.with_role(Role::Approver).filter(|&id| id != me) {
            out.send(approver, HealthMessage::Running(Running { uptime_ms, is_ready }));
        }
    }
}

fn tell_systemd(news: &str) -> std::io::Result<()> {
    let Some(socket) = std::env::var_os("NOTIFY_SOCKET") else { return Ok(()) };
    let address = match socket.as_encoded_bytes().strip_prefix(b"@") {
        Some(name) => unix::SocketAddr::from_abstract_name(name),
        None => unix::SocketAddr::from_pathname(&socket),
    };
    UnixDatagram::unbound()?.send_to_addr(news.as_bytes(), &address?).map(drop)
}

fn describe(verdict: Verdict) -> String {
    verdict.map_or_else(|reason| format!("not ready: {reason}"), |()| "ready".into())
}

async fn serve(listener: TcpListener, latest: Latest) -> Result<()> {
    let routes = Router::new().route("/ready", get(ready)).route("/live", get(live)).with_state(latest);
    let listener = tokio::net::TcpListener::from_std(listener)?;
    connections::serve(listener, routes, || None, MAX_PROBES, &Default::default()).await
}

async fn ready(latest: State<Latest>) -> impl IntoResponse {
    let verdict = latest.unless_older_than(UNREADY_AFTER);
    answer(verdict.is_ok(), verdict)
}

/// Whoever asks this kills a process that fails it, and a restart mends only a loop that hangs.
async fn live(latest: State<Latest>) -> impl IntoResponse {
    let verdict = latest.unless_older_than(HUNG_AFTER);
    answer(verdict != HELD_UP, verdict)
}

fn answer(passes: bool, verdict: Verdict) -> impl IntoResponse {
    let status = if passes { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, [(header::CONNECTION, "close")], describe(verdict) + "\n")
}

#[test]
fn an_old_verdict_lapses_unless_the_process_is_starting() {
    let after = |verdict, age| {
        Latest(Arc::new(Mutex::new((verdict, Instant::now() - age)))).unless_older_than(UNREADY_AFTER)
    };
    assert_eq!(after(Ok(()), 2 * UNREADY_AFTER), HELD_UP);
    assert_eq!(after(STARTING, 2 * UNREADY_AFTER), STARTING);
}
