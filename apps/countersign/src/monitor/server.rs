//! The console's routes. Every one is a `GET`, and every one needs the password.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::{Query, Request, State};
use axum::http::{HeaderName, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use countersign_tools::connections::{self, LoggedIn};
use serde::Deserialize;
use tokio::sync::watch;

use super::log::SharedReplay;
use super::secrets::{Secrets, USER};
use super::watch::{Feed, SelfReport};

const SCRIPT: &str = "text/javascript";
const JSON: (HeaderName, &str) = (header::CONTENT_TYPE, "application/json");
/// For how many milliseconds a view may be shown. The page counts them itself, so no two clocks need agree.
const GOOD_FOR: HeaderName = HeaderName::from_static("countersign-good-for-ms");

/// The page's path, type and contents.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/console.css", "text/css", include_str!("page/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
    ("/cluster.js", SCRIPT, include_str!("page/cluster.js")),
    ("/console.js", SCRIPT, include_str!("page/console.js")),
    ("/elements.js", SCRIPT, include_str!("page/elements.js")),
    ("/format.js", SCRIPT, include_str!("page/format.js")),
    ("/incident.js", SCRIPT, include_str!("page/incident.js")),
    ("/keyboard.js", SCRIPT, include_str!("page/keyboard.js")),
    ("/patch.js", SCRIPT, include_str!("page/patch.js")),
    ("/records.js", SCRIPT, include_str!("page/records.js")),
    ("/search.js", SCRIPT, include_str!("page/search.js")),
];

/// The page never builds markup from strings. Trusted Types with no policy makes the browser enforce that.
const SAFETY_HEADERS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'; trusted-types 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

pub struct Server {
    listener: TcpListener,
    secrets: watch::Receiver<Secrets>,
}

#[derive(Deserialize)]
struct Search {
    q: String,
    #[serde(default)]
    skip: usize,
}

impl Server {
    pub fn bind(address: SocketAddr, secrets: watch::Receiver<Secrets>) -> Result<Self> {
        ensure!(
            secrets.borrow().tls.is_some() || address.ip().is_loopback(),
            "refusing to listen on {address} without TLS, since the password would cross the network in clear \
             text; give --tls-certificate and --tls-key, or listen on a loopback address"
        );
        let listener = TcpListener::bind(address);
        let listener =
            listener.with_context(|| format!("cannot listen on {address}; choose another --listen"))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, secrets })
    }

    pub fn url(&self) -> Result<String> {
        let scheme = if self.secrets.borrow().tls.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}/", self.listener.local_addr()?))
    }

    pub async fn serve(
        self,
        feed: Feed,
        replay: SharedReplay,
        spare_descriptors: usize,
        own: &SelfReport,
    ) -> Result<()> {
        let mut routes = Router::new()
            .route("/view.json", get(view).with_state(feed.clone()))
            .route("/metrics", get(metrics).with_state(feed))
            .route("/search.json", get(search).with_state(Arc::new(tokio::sync::Mutex::new(replay))));
        for &(path, kind, contents) in FILES {
            routes = routes.route(path, get(([(header::CONTENT_TYPE, kind)], contents)));
        }
        let routes = routes.layer(middleware::from_fn_with_state(self.secrets.clone(), guard));
        let listener = tokio::net::TcpListener::from_std(self.listener)?;
        connections::serve(
            listener,
            routes,
            || self.secrets.borrow().tls.clone().map(|tls| tls.config),
            spare_descriptors,
            &own.connections_dropped,
        )
        .await
    }
}

async fn view(feed: State<Feed>) -> Response {
    let published = feed.borrow();
    let (account, good_for) = published.account();
    ([JSON], [(GOOD_FOR, good_for.as_millis().to_string())], account.view.clone()).into_response()
}

async fn metrics(feed: State<Feed>) -> Response {
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], feed.borrow().account().0.metrics.clone())
        .into_response()
}

/// Searches read a file, so they run off the event loop. They queue here, and so take one thread between them.
async fn search(
    State(queue): State<Arc<tokio::sync::Mutex<SharedReplay>>>,
    Query(Search { q, skip }): Query<Search>,
) -> Response {
    let replay = queue.lock_owned().await;
    let work = move || anyhow::Ok(serde_json::to_vec(&super::search::search(&replay.lock(), &q, skip)?)?);
    match tokio::task::spawn_blocking(work).await.expect("a panic ends the program") {
        Ok(results) => ([JSON], results).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")).into_response(),
    }
}

async fn guard(
    secrets: State<watch::Receiver<Secrets>>,
    logged_in: Extension<LoggedIn>,
    request: Request,
    next: Next,
) -> Response {
    let offered = request.headers().get(header::AUTHORIZATION);
    let offered =
        offered.and_then(|value| BASE64_STANDARD.decode(value.as_bytes().strip_prefix(b"Basic ")?).ok());
    if offered.is_some_and(|offered| blake3::hash(&offered) == secrets.borrow().login) {
        logged_in.set();
        return (SAFETY_HEADERS, next.run(request).await).into_response();
    }
    // A challenge would hold the page's own requests behind a dialogue, and the page could not say why.
    let is_script = request.headers().contains_key("x-requested-with");
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Countersign\", charset=\"UTF-8\"")];
    let advice = format!("Log in as {USER}, with the password in the console's --password-file.\n");
    let closing = [(header::CONNECTION, "close")];
    (StatusCode::UNAUTHORIZED, SAFETY_HEADERS, closing, (!is_script).then_some(challenge), advice)
        .into_response()
}
