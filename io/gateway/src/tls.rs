//! Loads a server's certificate and key, and refuses a pair that clients could not use.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use countersign_credentials::{FileError, read_text};
use countersign_types::Millis;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{Error, InconsistentKeys, ServerConfig};
use x509_parser::certificate::X509Certificate;
use x509_parser::time::ASN1Time;
use x509_parser::x509::X509Version;

use crate::limits::CERTIFICATE_SKEW_MS;

/// Files in PEM format.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The server's certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// A certificate and key that are fit to serve.
#[derive(Clone, Debug)]
pub struct Tls {
    pub config: Arc<ServerConfig>,
    /// When the first certificate of the chain to expire does so.
    pub expires_unix_ms: Millis,
}

impl TlsFiles {
    pub fn load(&self) -> Result<Tls, FileError> {
        let bad_certificate = |reason: String| FileError::new(&self.certificate, reason);
        let bad_key = |reason: String| FileError::new(&self.key, reason);
        let chain: Vec<_> = CertificateDer::pem_slice_iter(read_pem(&self.certificate)?.as_bytes())
            .collect::<Result<_, _>>()
            .map_err(|error| bad_certificate(format!("it is damaged or cut short: {error}")))?;
        let expires_unix_ms = check_chain(&chain, countersign_net::now().unix_ms).map_err(bad_certificate)?;

        #[allow(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        let key = parse_key(&read_pem(&self.key)?).map_err(bad_key)?;
        let key = provider.key_provider.load_private_key(key).map_err(|_| {
            bad_key("it is not RSA of 2,048 to 4,096 bits, ECDSA on P-256 or P-384, or Ed25519".into())
        })?;
        let pair = CertifiedKey::new(chain, key);
        pair.keys_match().map_err(|error| match error {
            Error::InconsistentKeys(InconsistentKeys::KeyMismatch) => bad_key(format!(
                "it is not the key of the first certificate in {}",
                self.certificate.display()
            )),
            other => bad_certificate(format!("TLS cannot use its first certificate: {other}")),
        })?;

        // The default would include TLS 1.2 whenever another crate of the program compiles that in.
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(pair)));
        Ok(Tls { config: Arc::new(config), expires_unix_ms })
    }
}

/// Without the indents and trailing spaces that pasting adds.
fn read_pem(path: &Path) -> Result<String, FileError> {
    let text = read_text(path).map_err(|error| match std::fs::read(path) {
        Ok(_) => {
            FileError::new(path, "it is not PEM text; if it is DER or PKCS #12, convert it with openssl")
        }
        Err(_) => error,
    })?;
    Ok(text.lines().flat_map(|line| [line.trim(), "\n"]).collect())
}

fn parse_key(pem: &str) -> Result<PrivateKeyDer<'static>, String> {
    if pem.contains("BEGIN ENCRYPTED") || pem.contains("Proc-Type: 4,ENCRYPTED") {
        return Err("it is locked with a passphrase; `openssl pkey` writes it without one".into());
    }
    PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|error| format!("no private key was read: {error}"))
}

/// Returns when the chain expires.
fn check_chain(chain: &[CertificateDer], now_unix_ms: Millis) -> Result<Millis, String> {
    let check = |(position, der): (usize, &CertificateDer)| {
        let (_, certificate) = x509_parser::parse_x509_certificate(der)
            .map_err(|error| format!("its certificate {} is damaged: {error}", position + 1))?;
        let for_serving = if position == 0 { check_purpose(&certificate) } else { Ok(()) };
        let checked = for_serving.and_then(|()| check_dates(&certificate, now_unix_ms));
        checked
            .map_err(|fault| format!("its certificate {} ({}) {fault}", position + 1, certificate.subject()))
    };
    let ends: Vec<_> = chain.iter().enumerate().map(check).collect::<Result<_, _>>()?;
    ends.into_iter().min().ok_or_else(|| "it holds no certificate in PEM format".into())
}

fn check_purpose(certificate: &X509Certificate) -> Result<(), String> {
    if certificate.version() != X509Version::V3 {
        return Err(
            "is not X.509 version 3; issue it with a subjectAltName, which `openssl x509 -req` takes \
                    from -extfile"
                .into(),
        );
    }
    match certificate.extended_key_usage() {
        Ok(Some(usage)) if !usage.value.server_auth && !usage.value.any => {
            Err("is not for servers: its extended key usage lacks serverAuth".into())
        }
        _ => Ok(()),
    }
}

fn check_dates(certificate: &X509Certificate, now_unix_ms: Millis) -> Result<Millis, String> {
    let unix_ms = |time: ASN1Time| Millis::try_from(time.timestamp()).unwrap_or(0) * 1_000;
    let (start, end) = (certificate.validity().not_before, certificate.validity().not_after);
    if unix_ms(end) < now_unix_ms {
        return Err(format!("expired on {end}"));
    }
    if unix_ms(start) > now_unix_ms + CERTIFICATE_SKEW_MS {
        return Err(format!("is not valid until {start}"));
    }
    Ok(unix_ms(end))
}
