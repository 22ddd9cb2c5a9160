//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) in place of certificates.
//!
//! The handshake proves only that the other end holds the key that it showed. Whether that key belongs to
//! the cluster depends on the charter of the moment, so the link decides that, before it exchanges any
//! message and again whenever the charter changes.

use std::net::IpAddr;
use std::sync::Arc;

use countersign_types::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, UnbufferedClientConnection};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, UnbufferedServerConnection};
use rustls::sign::{CertifiedKey, SigningKey};
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use rustls::{
    ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};

use crate::LinkError;

/// The DER that precedes an Ed25519 public key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER that precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Starts sessions that prove one key.
pub(crate) struct Tls {
    client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(key: &SecretKey) -> Result<Self, Error> {
        let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &key.seed()].concat());
        Self::showing(key.public(), ring::sign::any_eddsa_type(&secret)?)
    }

    fn showing(key: PublicKey, signer: Arc<dyn SigningKey>) -> Result<Self, Error> {
        #[allow(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let public = CertificateDer::from([PUBLIC_KEY_PREFIX, &key.0].concat());
        let own = Arc::new(CertifiedKey::new(vec![public], signer));
        let verifier = Arc::new(HoldsItsKey(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own.clone())));
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)));
        // Without resumption, every connection proves its key afresh.
        client.resumption = Resumption::disabled();
        server.send_tls13_tickets = 0;
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn dial(&self, host: IpAddr) -> Result<Session, Error> {
        UnbufferedClientConnection::new(self.client.clone(), host.into()).map(Session::Client)
    }
}

/// One end of a TLS connection. It owns no buffers, which keeps an idle link small.
pub(crate) enum Session {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// rustls gives the two ends the same methods, but no trait in common.
macro_rules! either_end {
    ($session:expr, $end:ident => $body:expr) => {
        match $session {
            Session::Client($end) => $body,
            Session::Server($end) => $body,
        }
    };
}

impl Session {
    pub fn accept(config: Arc<ServerConfig>) -> Result<Self, Error> {
        UnbufferedServerConnection::new(config).map(Self::Server)
    }

    /// The key that the other end proved, once the handshake is over.
    pub fn proven_key(&self) -> Option<PublicKey> {
        let state: &CommonState = either_end!(self, end => end);
        state.peer_certificates().filter(|_| !state.is_handshaking())?.first().and_then(raw_key)
    }

    /// Decrypts the whole records in `received`, and appends handshake messages or an alert to `replies`. Returns how
    /// many bytes it is done with, and whether more may come. The next call must begin with the rest.
    pub fn open(
        &mut self,
        received: &mut [u8],
        deliver: &mut dyn FnMut(&[u8]),
        replies: &mut Vec<u8>,
    ) -> Result<(usize, bool), Error> {
        let (mut used, mut failure) = (0, None);
        loop {
            let rest = &mut received[used..];
            let next =
                either_end!(self, end => step(end.process_tls_records(rest), &mut used, deliver, replies));
            match (next, failure.take()) {
                (_, Some(error)) => return Err(error),
                // The step after a failure gives the alert.
                (Err(error), _) => failure = Some(error),
                (Ok(Some(is_open)), _) => return Ok((used, is_open)),
                (Ok(None), _) => {}
            }
        }
    }

    /// Encrypts `plain`, or else the notice that nothing follows, into `wire`, and returns the length. `unread` is what
    /// [`Self::open`] left, to which rustls may hold offsets.
    pub fn encrypt(
        &mut self,
        unread: &mut [u8],
        plain: Option<&[u8]>,
        wire: &mut [u8],
    ) -> Result<usize, LinkError> {
        let length = either_end!(self, end => match (end.process_tls_records(unread).state?, plain) {
            (ConnectionState::WriteTraffic(mut traffic), Some(plain)) => traffic.encrypt(plain, wire).ok(),
            (ConnectionState::WriteTraffic(mut traffic), None) => traffic.queue_close_notify(wire).ok(),
            _ => None,
        });
        length.ok_or(LinkError::Protocol("TLS is not ready for data"))
    }
}

/// Does what rustls asks for. Once it asks for nothing, returns whether more may come.
fn step<End>(
    status: UnbufferedStatus<'_, '_, End>,
    used: &mut usize,
    deliver: &mut dyn FnMut(&[u8]),
    replies: &mut Vec<u8>,
) -> Result<Option<bool>, Error> {
    *used += status.discard;
    match status.state? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose()? {
                *used += record.discard;
                deliver(record.payload);
            }
        }
        ConnectionState::EncodeTlsData(data) => append(data, replies),
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => return Ok(Some(true)),
        _ => return Ok(Some(false)),
    }
    Ok(None)
}

fn append<End>(mut data: EncodeTlsData<'_, End>, replies: &mut Vec<u8>) {
    let start = replies.len();
    while let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut replies[start..]) {
        replies.resize(start + needed.required_size, 0);
    }
}

fn raw_key(shown: &CertificateDer<'_>) -> Option<PublicKey> {
    shown.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(PublicKey)
}

/// Accepts any Ed25519 key that signed this handshake.
#[derive(Debug)]
struct HoldsItsKey(WebPkiSupportedAlgorithms);

/// `ring` does not refuse keys of small order, whose signatures prove nothing.
fn require_ed25519(shown: &CertificateDer<'_>) -> Result<(), Error> {
    let key = raw_key(shown).filter(PublicKey::has_secret);
    key.map(drop).ok_or(Error::InvalidCertificate(rustls::CertificateError::BadEncoding))
}

/// The methods that rustls's two verifier traits share.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &shown[..].into(),
                signature,
                &self.0,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for HoldsItsKey {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        require_ed25519(shown).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for HoldsItsKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        require_ed25519(shown).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}

#[cfg(test)]
mod tests {
    use rustls::SignatureAlgorithm;
    use rustls::sign::Signer;

    use super::*;

    /// The curve's neutral point. As a key it has no secret, and one signature fits every message.
    const NEUTRAL: PublicKey = {
        let mut bytes = [0; 32];
        bytes[0] = 1;
        PublicKey(bytes)
    };

    #[derive(Debug)]
    struct NoSecret;

    impl SigningKey for NoSecret {
        fn choose_scheme(&self, _: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
            Some(Box::new(Self))
        }

        fn algorithm(&self) -> SignatureAlgorithm {
            SignatureAlgorithm::ED25519
        }
    }

    impl Signer for NoSecret {
        fn sign(&self, _: &[u8]) -> Result<Vec<u8>, Error> {
            Ok([NEUTRAL.0, [0; 32]].concat())
        }

        fn scheme(&self) -> SignatureScheme {
            SignatureScheme::ED25519
        }
    }

    /// The keys that the dialling end and the accepting end are proved to hold.
    fn shake_hands(dialler: &Tls, listener: &Tls) -> Result<[Option<PublicKey>; 2], LinkError> {
        let (mut client, mut server) =
            (dialler.dial([127, 0, 0, 1].into())?, Session::accept(listener.server.clone())?);
        let (mut to_client, mut to_server) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            client.open(&mut std::mem::take(&mut to_client), &mut |_| {}, &mut to_server)?;
            server.open(&mut std::mem::take(&mut to_server), &mut |_| {}, &mut to_client)?;
        }
        Ok([server.proven_key(), client.proven_key()])
    }

    #[test]
    fn a_key_without_a_secret_is_never_proved() {
        let key = SecretKey::from_seed([7; 32]);
        let honest = Tls::new(&key).unwrap();
        assert_eq!(shake_hands(&honest, &honest).unwrap(), [Some(key.public()); 2]);

        let keyless = Tls::showing(NEUTRAL, Arc::new(NoSecret)).unwrap();
        shake_hands(&keyless, &honest).unwrap_err();
        shake_hands(&honest, &keyless).unwrap_err();
    }
}
