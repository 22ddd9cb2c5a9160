//! The console's HTTP server. Every route is a `GET`, and every route needs the password.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderName, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use base64::prelude::{BASE64_STANDARD, Engine};
use countersign_credentials::{read_text, write_private};
use countersign_gateway::{TlsFiles, users};
use hyper_util::rt::TokioTimer;

use super::watch::Feed;

pub const USER: &str = "console";
/// Guesses are not limited, so the password must be too long to guess.
const MIN_PASSWORD_BYTES: usize = 16;

/// The page's path, type and contents.
const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/console.css", "text/css", include_str!("page/console.css")),
    ("/console.js", "text/javascript", include_str!("page/console.js")),
    ("/elements.js", "text/javascript", include_str!("page/elements.js")),
    ("/panels.js", "text/javascript", include_str!("page/panels.js")),
    ("/icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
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
    tls: Option<RustlsConfig>,
    /// The hash of `user:password`. Hashes are compared in constant time.
    login: blake3::Hash,
}

impl Server {
    pub fn bind(address: SocketAddr, tls: Option<TlsFiles>, password_file: &Path) -> Result<Self> {
        ensure!(
            tls.is_some() || address.ip().is_loopback(),
            "refusing to listen on {address} without TLS, since the password would cross the network in clear \
             text; give --tls-certificate and --tls-key, or listen on a loopback address"
        );
        let tls = tls.map(|files| files.load()).transpose()?.map(|tls| RustlsConfig::from_config(tls.config));
        let login = blake3::hash(format!("{USER}:{}", password(password_file)?).as_bytes());
        let listener = TcpListener::bind(address);
        let listener =
            listener.with_context(|| format!("cannot listen on {address}; choose another --listen"))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, tls, login })
    }

    pub fn url(&self) -> Result<String> {
        Ok(format!(
            "{}://{}/",
            if self.tls.is_some() { "https" } else { "http" },
            self.listener.local_addr()?
        ))
    }

    pub async fn serve(self, feed: Feed) -> Result<()> {
        let view = async |feed: State<Feed>| {
            ([(header::CONTENT_TYPE, "application/json")], feed.borrow().view.clone())
        };
        let metrics = async |feed: State<Feed>| {
            ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], feed.borrow().metrics.clone())
        };
        let mut routes = Router::new().route("/view.json", get(view)).route("/metrics", get(metrics));
        for (path, kind, contents) in FILES {
            routes = routes.route(path, get(([(header::CONTENT_TYPE, kind)], contents)));
        }
        let routes = routes.layer(middleware::from_fn_with_state(self.login, guard)).with_state(feed);

        let mut server = axum_server::from_tcp(self.listener)?.http1_only();
        // With a timer, a connection that sends no request is closed after half a minute.
        server.http_builder().http1().timer(TokioTimer::new());
        let served = match self.tls {
            Some(tls) => server.acceptor(RustlsAcceptor::new(tls)).serve(routes.into_make_service()).await,
            None => server.serve(routes.into_make_service()).await,
        };
        served.context("the console stopped serving")
    }
}

fn password(path: &Path) -> Result<String> {
    if !path.exists() {
        write_private(path, users::random_password().as_bytes())?;
    }
    let password = read_text(path)?.trim().to_owned();
    ensure!(
        password.len() >= MIN_PASSWORD_BYTES,
        "the password in {} has fewer than {MIN_PASSWORD_BYTES} characters; remove the file to get a random one",
        path.display()
    );
    Ok(password)
}

async fn guard(State(login): State<blake3::Hash>, request: Request, next: Next) -> Response {
    let offered = request.headers().get(header::AUTHORIZATION);
    let offered =
        offered.and_then(|value| BASE64_STANDARD.decode(value.as_bytes().strip_prefix(b"Basic ")?).ok());
    if offered.is_some_and(|offered| blake3::hash(&offered) == login) {
        return (SAFETY_HEADERS, next.run(request).await).into_response();
    }
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Countersign\", charset=\"UTF-8\"")];
    let advice = format!("Log in as {USER}, with the password in the console's --password-file.\n");
    (StatusCode::UNAUTHORIZED, SAFETY_HEADERS, challenge, advice).into_response()
}
