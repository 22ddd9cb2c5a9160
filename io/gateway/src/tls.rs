//! Loads a server's certificate and key, and refuses a pair that clients could not use.

use std::fmt::{self, Display, Formatter};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use countersign_credentials::{FileError, check_private, read_text};
use countersign_types::Millis;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{Error, InconsistentKeys, ServerConfig};
use x509_parser::certificate::X509Certificate;
use x509_parser::der_parser::oid;
use x509_parser::error::X509Error;
use x509_parser::extensions::GeneralName;
use x509_parser::oid_registry::{
    OID_HASH_SHA1, OID_PKCS1_MD5WITHRSAENC, OID_PKCS1_RSASSAPSS, OID_PKCS1_SHA1WITHRSA,
};
use x509_parser::signature_algorithm::SignatureAlgorithm;
use x509_parser::time::ASN1Time;
use x509_parser::x509::X509Version;

use crate::limits::CERTIFICATE_SKEW_MS;

const BEGIN: &str = "-----BEGIN ";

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
    /// What some clients refuse it for, and others overlook.
    flaws: Vec<&'static str>,
    issuers: Issuers,
    offer: Arc<Offer>,
}

/// What a chain shows of the root that its clients trust. Names are in lower case.
#[derive(Clone, Debug)]
enum Issuers {
    /// A lone certificate, with the name of its issuer.
    Unseen(String),
    /// One with intermediate certificates, and the names of the issuers beyond those.
    Beyond(Vec<String>),
    /// One that is its own root, or comes with just that.
    Direct,
}

impl Issuers {
    fn of(chain: &[X509Certificate]) -> Self {
        let issuer = |it: &X509Certificate| it.issuer().to_string().to_ascii_lowercase();
        let subject = |it: &X509Certificate| it.subject().to_string().to_ascii_lowercase();
        let others = chain.iter().filter(|it| it.public_key() != chain[0].public_key());
        let intermediates =
            Vec::from_iter(others.clone().filter(|it| issuer(it) != subject(it)).map(subject));
        if !intermediates.is_empty() {
            Self::Beyond(chain.iter().map(issuer).filter(|name| !intermediates.contains(name)).collect())
        } else if others.count() == 0 && issuer(&chain[0]) != subject(&chain[0]) {
            Self::Unseen(issuer(&chain[0]))
        } else {
            Self::Direct
        }
    }
}

/// Gives every client the one pair, and notes whether any asks for its [`Host::Label`].
#[derive(Debug)]
struct Offer {
    pair: Arc<CertifiedKey>,
    hosts: Vec<Host>,
    is_label_in_use: AtomicBool,
}

impl ResolvesServerCert for Offer {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_asked = |host: &Host| matches!(host, Host::Label(it) if hello.server_name() == Some(it));
        if self.hosts.iter().any(is_asked) {
            self.is_label_in_use.store(true, Ordering::Relaxed);
        }
        Some(self.pair.clone())
    }
}

impl Offer {
    /// The hosts that clients may depend on.
    fn needed(&self) -> impl Iterator<Item = Host> {
        self.hosts.iter().filter_map(|host| match host {
            Host::Label(name) => {
                self.is_label_in_use.load(Ordering::Relaxed).then(|| Host::Subject(name.clone()))
            }
            host => Some(host.clone()),
        })
    }
}

/// Something that a certificate is for. Names are in lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Host {
    Name(String),
    Address(IpAddr),
    /// A common name, which only some clients go by, and only if there is no other name.
    Subject(String),
    /// One of a single word, beside addresses. It may change with each renewal, unless a client has asked for it.
    Label(String),
}

impl Host {
    /// Whether the clients that accept `old` accept this.
    fn stands_for(&self, old: &Host) -> bool {
        match (self, old) {
            (Host::Address(own), Host::Name(name) | Host::Subject(name)) => name.parse() == Ok(*own),
            (Host::Name(own), Host::Name(name) | Host::Subject(name)) if name.parse::<IpAddr>().is_err() => {
                own == name || matches_wildcard(own, name)
            }
            (Host::Subject(own) | Host::Label(own), Host::Subject(name)) => {
                own == name || matches_wildcard(own, name)
            }
            _ => self == old,
        }
    }
}

impl Display for Host {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Host::Name(name) | Host::Subject(name) | Host::Label(name) => name.fmt(out),
            Host::Address(address) => address.fmt(out),
        }
    }
}

/// As OpenSSL has it: the star stands for one label before two or more, and all are of letters, digits and hyphens.
fn matches_wildcard(pattern: &str, name: &str) -> bool {
    let is_plain = |label: &str| {
        !label.is_empty()
            && label.trim_matches('-') == label
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    let domain = name.split_once('.').map(|(_, domain)| domain).filter(|domain| domain.contains('.'));
    domain.is_some() && pattern.strip_prefix("*.") == domain && name.split('.').all(is_plain)
}

impl TlsFiles {
    /// Loads a pair that is to replace the one in force, whose clients must be able to use it.
    pub fn renew(&self, in_force: Option<&Tls>) -> Result<Tls, FileError> {
        let renewed = self.load()?;
        if let Some(flaw) = in_force.and_then(|old| renewed.flaws.iter().find(|it| !old.flaws.contains(it))) {
            return Err(FileError::new(&self.certificate, format!("unlike the one in force, {flaw}")));
        }
        if let (Some(Issuers::Beyond(roots)), Issuers::Unseen(issuer)) =
            (in_force.map(|old| &old.issuers), &renewed.issuers)
            && !roots.contains(issuer)
        {
            let reason = "unlike the one in force, it has no intermediate certificate; add that, or restart if that is meant";
            return Err(FileError::new(&self.certificate, reason));
        }
        // Any of its hosts may be the one that clients ask for, unless it has expired and so has no clients.
        let in_use = in_force.filter(|old| old.expires_unix_ms >= countersign_net::now().unix_ms);
        let needed = Vec::from_iter(in_use.into_iter().flat_map(|old| old.offer.needed()));
        let Offer { hosts, is_label_in_use, .. } = &*renewed.offer;
        if let Some(host) = needed.iter().find(|old| !hosts.iter().any(|new| new.stands_for(old))) {
            let reason = format!("unlike the one in force, it is not for {host}; restart if that is meant");
            return Err(FileError::new(&self.certificate, reason));
        }
        // Clients that keep their connections do not ask again.
        let mut labels = hosts.iter().filter(|host| matches!(host, Host::Label(_)));
        is_label_in_use
            .store(labels.any(|it| needed.iter().any(|old| it.stands_for(old))), Ordering::Relaxed);
        Ok(renewed)
    }

    pub fn load(&self) -> Result<Tls, FileError> {
        let bad_certificate = |reason: String| FileError::new(&self.certificate, reason);
        let bad_key = |reason: String| FileError::new(&self.key, reason);
        let chain: Vec<_> = CertificateDer::pem_slice_iter(read_pem(&self.certificate)?.as_bytes())
            .collect::<Result<_, _>>()
            .map_err(|error| bad_certificate(pem_fault(&error).into()))?;
        let Checked { expires_unix_ms, flaws, issuers, hosts } =
            check_chain(&chain, countersign_net::now().unix_ms).map_err(bad_certificate)?;

        #[allow(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        let key = parse_key(&read_pem(&self.key)?).map_err(bad_key)?;
        let key = provider.key_provider.load_private_key(key).map_err(|_| {
            bad_key("it is not RSA of 2,048 to 4,096 bits, ECDSA on P-256 or P-384, or Ed25519".into())
        })?;
        check_private(&self.key)?;
        let pair = CertifiedKey::new(chain, key);
        pair.keys_match().map_err(|error| match error {
            Error::InconsistentKeys(InconsistentKeys::KeyMismatch) => bad_key(format!(
                "it is not the key of the first certificate in {}",
                self.certificate.display()
            )),
            other => bad_certificate(format!("TLS cannot use its first certificate: {other}")),
        })?;

        let offer = Arc::new(Offer { pair: pair.into(), hosts, is_label_in_use: false.into() });
        // The default would include TLS 1.2 whenever another crate of the program compiles that in.
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(offer.clone());
        Ok(Tls { config: Arc::new(config), expires_unix_ms, flaws, issuers, offer })
    }
}

/// Without the indents and trailing spaces that pasting adds, and with the line break that `cat` leaves out between files.
fn read_pem(path: &Path) -> Result<String, FileError> {
    let text = read_text(path).map_err(|error| match std::fs::read(path) {
        Ok(_) => {
            FileError::new(path, "it is not PEM text; if it is DER or PKCS #12, convert it with openssl")
        }
        Err(_) => error,
    })?;
    let text = text.replace(BEGIN, &format!("\n{BEGIN}"));
    Ok(text.lines().flat_map(|line| [line.trim(), "\n"]).collect())
}

fn parse_key(pem: &str) -> Result<PrivateKeyDer<'static>, String> {
    if pem.contains("BEGIN ENCRYPTED") || pem.contains("Proc-Type: 4,ENCRYPTED") {
        return Err("it is locked with a passphrase; `openssl pkey` writes it without one".into());
    }
    PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|error| pem_fault(&error).into())
}

/// The library's own words quote the file, which may hold the key.
fn pem_fault(error: &pem::Error) -> &'static str {
    match error {
        pem::Error::NoItemsFound => "it holds no private key in PEM format",
        _ => {
            "it is damaged or cut short, or has lost its line breaks: each BEGIN and END needs a line of its own"
        }
    }
}

/// What [`Tls`] keeps of a chain.
struct Checked {
    expires_unix_ms: Millis,
    flaws: Vec<&'static str>,
    issuers: Issuers,
    hosts: Vec<Host>,
}

fn check_chain(chain: &[CertificateDer], now_unix_ms: Millis) -> Result<Checked, String> {
    let parsed = chain.iter().zip(1..).map(|(der, number)| {
        let parsed = x509_parser::parse_x509_certificate(der).map(|(_, certificate)| certificate);
        parsed.map_err(|error| format!("its certificate {number} is damaged: {error}"))
    });
    let chain: Vec<_> = parsed.collect::<Result<_, _>>()?;
    let name = |position: usize| format!("its certificate {} ({})", position + 1, chain[position].subject());
    let check = |(position, certificate)| {
        let for_serving = if position == 0 { check_purpose(certificate) } else { Ok(()) };
        let checked = for_serving.and_then(|()| check_dates(certificate, now_unix_ms));
        checked.map_err(|fault| format!("{} {fault}", name(position)))
    };
    let ends: Vec<_> = chain.iter().enumerate().map(check).collect::<Result<_, _>>()?;
    let end = ends.into_iter().min().ok_or("it holds no certificate in PEM format")?;
    match broken_link(&chain) {
        Some(position) => Err(format!(
            "{} was issued by none of the others; follow it with the certificate of its issuer, {}",
            name(position),
            chain[position].issuer()
        )),
        None => Ok(Checked {
            expires_unix_ms: end,
            flaws: flaws(&chain),
            issuers: Issuers::of(&chain),
            hosts: hosts(&chain[0]),
        }),
    }
}

/// Where the path from the first certificate stops short of a root, while the file holds others that are no part of it.
fn broken_link(chain: &[X509Certificate]) -> Option<usize> {
    let mut path = vec![0];
    let is_on = |path: &[usize], other: usize| {
        path.iter().any(|&it| {
            chain[it].subject() == chain[other].subject()
                && chain[it].public_key() == chain[other].public_key()
        })
    };
    loop {
        let last = path[path.len() - 1];
        let mut others = (0..chain.len()).filter(|&other| !is_on(&path, other)).peekable();
        if others.peek().is_none() || has_issued(&chain[last], &chain[last]) {
            return None;
        }
        match others.find(|&other| has_issued(&chain[other], &chain[last])) {
            Some(issuer) => path.push(issuer),
            None => return Some(last),
        }
    }
}

/// A renewed issuer may keep its name and change its key. Clients know kinds of signature that cannot be verified here,
/// such as RSA-PSS with most parameters, so a failure counts only for the usual kinds.
fn has_issued(issuer: &X509Certificate, certificate: &X509Certificate) -> bool {
    let is_usual = [&certificate.signature_algorithm, &issuer.public_key().algorithm]
        .iter()
        .all(|it| it.algorithm != OID_PKCS1_RSASSAPSS);
    let is_forged = || match certificate.verify_signature(Some(issuer.public_key())) {
        Err(X509Error::SignatureUnsupportedAlgorithm) => false,
        verified => verified.is_err(),
    };
    // Clients match names whatever their case and kind of string.
    issuer.subject().to_string().eq_ignore_ascii_case(&certificate.issuer().to_string())
        && !issuer.basic_constraints().is_ok_and(|it| it.is_some_and(|it| !it.value.ca))
        && !(is_usual && is_forged())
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

fn flaws(chain: &[X509Certificate]) -> Vec<&'static str> {
    let (leaf, ecdsa_with_sha1) = (&chain[0], oid!(1.2.840.10045.4.1));
    let broken = [OID_PKCS1_MD5WITHRSAENC, OID_PKCS1_SHA1WITHRSA, ecdsa_with_sha1, OID_HASH_SHA1];
    // Clients do not check a root's own signature.
    let is_weak = |it: &X509Certificate| {
        let is_broken = match SignatureAlgorithm::try_from(&it.signature_algorithm) {
            Ok(SignatureAlgorithm::RSASSA_PSS(pss)) => broken.contains(pss.hash_algorithm_oid()),
            _ => broken.contains(&it.signature_algorithm.algorithm),
        };
        is_broken && it.subject() != it.issuer()
    };
    let may_not_sign = leaf.key_usage().is_ok_and(|it| it.is_some_and(|it| !it.value.digital_signature()));
    let found = [
        (leaf.subject_alternative_name().is_ok_and(|it| it.is_none()), "it has no subjectAltName"),
        (may_not_sign, "its key usage lacks digitalSignature"),
        (chain.iter().any(is_weak), "it has a signature by SHA-1 or MD5"),
    ];
    found.into_iter().filter_map(|(is_so, flaw)| is_so.then_some(flaw)).collect()
}

fn hosts(leaf: &X509Certificate) -> Vec<Host> {
    let Ok(names) = leaf.subject_alternative_name() else { return Vec::new() };
    let host = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(Host::Name(name.to_ascii_lowercase())),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok().map(Host::Address)
        }
        _ => None,
    };
    let mut hosts: Vec<_> = names.iter().flat_map(|it| &it.value.general_names).filter_map(host).collect();
    if !hosts.iter().any(|it| matches!(it, Host::Name(_))) {
        let has_addresses = !hosts.is_empty();
        let host = |name: &str| match name.to_ascii_lowercase() {
            name if has_addresses && !name.contains('.') => Host::Label(name),
            name => Host::Subject(name),
        };
        let subjects = leaf.subject().iter_common_name().filter_map(|it| it.as_str().ok());
        hosts.extend(subjects.filter(|name| !name.contains(' ')).map(host));
    }
    hosts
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
