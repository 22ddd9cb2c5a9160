//! How a gateway is set up, and why that can fail.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use countersign_credentials::FileError;
use countersign_resp::User;
use countersign_types::disk::DiskError;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub struct Config {
    pub listen: SocketAddr,
    pub users: Vec<User>,
    /// Required unless `listen` is a loopback address.
    pub tls: Option<TlsFiles>,
    /// How many threads serve, the router's own included.
    pub threads: usize,
}

impl Config {
    /// Half the cores, since nodes or clients often share the machine. The router's thread can feed three more.
    pub fn default_threads() -> usize {
        std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, 4))
    }
}

/// Files in PEM format.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The router's certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(
        "refusing to listen on {0} without TLS, since passwords and data would cross the network in clear \
         text; give the router a certificate and key, or listen on a loopback address"
    )]
    NeedsTls(SocketAddr),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start a thread: {0}")]
    Threads(io::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("no user is defined, so no client could log in")]
    NoUsers,
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl TlsFiles {
    pub fn load(&self) -> Result<Arc<ServerConfig>, FileError> {
        let chain: Vec<_> = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .map_err(|error| FileError::new(&self.certificate, error))?;
        if chain.is_empty() {
            return Err(FileError::new(&self.certificate, "it holds no certificate in PEM format"));
        }
        let key = PrivateKeyDer::from_pem_file(&self.key)
            .map_err(|error| FileError::new(&self.key, format!("no private key was read: {error}")))?;
        #[allow(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        // The default would include TLS 1.2 whenever another crate of the program compiles that in.
        ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map(Arc::new)
            .map_err(|error| FileError::new(&self.key, format!("it does not suit the certificate: {error}")))
    }
}
