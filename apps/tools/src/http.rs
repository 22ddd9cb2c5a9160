//! What the commands that speak HTTP share. Nodes, approvers and routers use it only to answer probes.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use reqwest::{Client, ClientBuilder, Proxy, Url, redirect};
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

/// Runs `work` to its end on this thread.
pub fn run<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    event_loop()?.block_on(work)
}

/// The same, but another thread serves sockets and timers. So `work` may wait for threads that use those.
pub fn run_with_threads<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = event_loop()?;
    std::thread::scope(|scope| {
        let (_running, ended) = oneshot::channel::<()>();
        scope.spawn(|| runtime.block_on(ended));
        runtime.handle().block_on(work)
    })
}

fn event_loop() -> Result<Runtime> {
    // This fails only if a provider is installed already, which serves as well.
    #[expect(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("cannot start the event loop")
}

/// Every HTTP client starts here, so that only the host of `url` can read what is sent. It follows no redirect
/// and ignores the proxy variables. A `proxy` that the operator names only relays TLS.
///
/// Errors leave the URL out, since it may be a secret.
pub fn client(url: &Url, proxy: Option<&Url>) -> Result<ClientBuilder> {
    let is_encrypted = url.scheme() == "https";
    ensure!(
        is_encrypted || (url.scheme() == "http" && is_loopback(url) && proxy.is_none()),
        "it must be an https:// URL; http:// is only for this machine, with no proxy"
    );
    // A name server must not be able to send `localhost` elsewhere.
    let loopback = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
    let client = (Client::builder().no_proxy().redirect(redirect::Policy::none()).https_only(is_encrypted))
        .resolve_to_addrs("localhost", &loopback.map(|address| SocketAddr::new(address, 0)));
    Ok(match proxy {
        Some(proxy) => {
            // The library would go round a proxy of any other kind.
            ensure!(matches!(proxy.scheme(), "http" | "https"), "the proxy needs an http:// or https:// URL");
            client.proxy(Proxy::all(proxy.clone())?)
        }
        None => client,
    })
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_only_for_this_machine() {
        let allows = |url: &str| client(&url.parse().unwrap(), None).is_ok();
        for url in ["https://store.invalid", "http://127.0.0.1:9", "http://[::1]", "http://LOCALHOST/a"] {
            assert!(allows(url), "{url}");
        }
        for url in
            ["http://192.0.2.1", "http://localhost.invalid", "http://127.0.0.1@a.invalid", "ftp://[::1]"]
        {
            assert!(!allows(url), "{url}");
        }
    }
}
