//! What the commands that speak HTTP share. Nodes, approvers and routers never use it.

use anyhow::{Context, Result};

/// Runs `work` to its end on this thread.
pub fn run<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    // This fails only if a provider is installed already, which serves as well.
    #[expect(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("cannot start the event loop")?.block_on(work)
}
