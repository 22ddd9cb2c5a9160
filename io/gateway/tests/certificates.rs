//! Which certificates and keys are fit to serve, and what is said of the others.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use countersign_credentials::FileError;
use countersign_gateway::{Tls, TlsFiles};
use rcgen::{
    CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair, KeyUsagePurpose, SanType,
    date_time_ymd,
};

/// As `openssl x509 -req` made it without `-extfile`.
const VERSION_1: &str = "\
-----BEGIN CERTIFICATE-----
MIIBHzCBxQIURFW3Y9h+P5CAPhk5Dos5jnDOl9QwCgYIKoZIzj0EAwIwETEPMA0G
A1UEAwwGcm91dGVyMCAXDTI3MDEwNTE5MzgyOFoYDzIxMjYxMjEyMTkzODI4WjAR
MQ8wDQYDVQQDDAZyb3V0ZXIwWTATBgcqhkjOPQIBBggqhkjOPQMBBwNCAAS02qR3
06P3ySKTAldrciZFDTfo7WeMhZ3ojqJnLtKIBqLtNs0dx7DX7hJrlEKl4Mbb/mJ/
Xttmsq+qdvNO9xgOMAoGCCqGSM49BAMCA0kAMEYCIQD5+D4HOb7rTWre9TLJ4FIJ
zFUWHX1rlgNmHM+T4o/S3AIhAKCqHhU6D3wXy/3UpDFTNLx9mV73QfBU7IHSp73N
N+G7
-----END CERTIFICATE-----
";

/// As `openssl x509 -req -sigopt rsa_padding_mode:pss` made them, with `-sha1` and `-sha256`.
const PSS_SHA1: &str = "\
-----BEGIN CERTIFICATE-----
MIIBNDCBmQIUcT33+UbX1omYyH5n7QCst+Q7RVUwEgYJKoZIhvcNAQEKMAWiAwIB
ajAPMQ0wCwYDVQQDDARyb290MCAXDTI3MDEwODA1MTkwNVoYDzIxMjYxMjE1MDUx
OTA1WjAOMQwwCgYDVQQDDANwc3MwKjAFBgMrZXADIQDQvGVdN+z4NQUbYBHnNyLx
ZGqid/wVyhsOpp0Xx9EqujASBgkqhkiG9w0BAQowBaIDAgFqA4GBAHhu024+i8P6
yP0KiCoKmnrXlZaJhMj0tcntkufZcBieEtge/J8+cQOY2qPql7XN+svfT0Gxrd7Q
AP7fneNF38NLFKMUa7JSzXVnJ8mZlxKkOCpi5A+2DRiLzAj5/LofAE0pt+awVwhK
YfT1oYink9fXQT39/SXTvQAKxicOBQ6O
-----END CERTIFICATE-----
";
const PSS_SHA256: &str = "\
-----BEGIN CERTIFICATE-----
MIIBkjCByAIUZ0GDg5YbkQha4vEk15rGHyi3BlUwQQYJKoZIhvcNAQEKMDSgDzAN
BglghkgBZQMEAgEFAKEcMBoGCSqGSIb3DQEBCDANBglghkgBZQMEAgEFAKIDAgFe
MA8xDTALBgNVBAMMBHJvb3QwIBcNMjcwMTA4MDUxOTA1WhgPMjEyNjEyMTUwNTE5
MDVaMA4xDDAKBgNVBAMMA3BzczAqMAUGAytlcAMhANC8ZV037Pg1BRtgEec3IvFk
aqJ3/BXKGw6mnRfH0Sq6MEEGCSqGSIb3DQEBCjA0oA8wDQYJYIZIAWUDBAIBBQCh
HDAaBgkqhkiG9w0BAQgwDQYJYIZIAWUDBAIBBQCiAwIBXgOBgQB5QbUniyX4Po09
JruiUkPjw1mtvn4uzHtnOgPmJ3bvIzQGUnxT/UUogjLO2+NoaUQHa9GI2SEnav16
J7D/5eTrcrQTTjTH5DhjD/yB4DTZNsuouYIn70e5otczkFlu9691ZBW+60c32yHj
e07DDmPfv9ETTjoT34Z3+aNxHe13OQ==
-----END CERTIFICATE-----
";

fn certificate(key: &KeyPair, change: impl FnOnce(&mut CertificateParams)) -> String {
    let mut params = CertificateParams::new(["localhost".to_owned()]).unwrap();
    change(&mut params);
    params.self_signed(key).unwrap().pem()
}

fn load(certificate: impl AsRef<[u8]>, key: impl AsRef<[u8]>) -> Result<Tls, String> {
    load_with_mode(certificate, key, 0o600)
}

fn load_with_mode(certificate: impl AsRef<[u8]>, key: impl AsRef<[u8]>, mode: u32) -> Result<Tls, String> {
    with_files(certificate, key, mode, TlsFiles::load)
}

fn renew(in_force: &Tls, certificate: impl AsRef<[u8]>, key: impl AsRef<[u8]>) -> Result<Tls, String> {
    with_files(certificate, key, 0o600, |files| files.renew(Some(in_force)))
}

fn with_files(
    certificate: impl AsRef<[u8]>,
    key: impl AsRef<[u8]>,
    mode: u32,
    read: impl FnOnce(&TlsFiles) -> Result<Tls, FileError>,
) -> Result<Tls, String> {
    let folder = tempfile::tempdir().unwrap();
    let files = TlsFiles { certificate: folder.path().join("crt"), key: folder.path().join("key") };
    fs::write(&files.certificate, certificate).unwrap();
    fs::write(&files.key, key).unwrap();
    fs::set_permissions(&files.key, fs::Permissions::from_mode(mode)).unwrap();
    read(&files).map_err(|error| format!("{}: {}", error.path.file_name().unwrap().display(), error.reason))
}

#[test]
fn pasted_files_load_and_the_chain_ends_with_its_first_certificate_to_end() {
    let key = KeyPair::generate().unwrap();
    let issuer =
        certificate(&KeyPair::generate().unwrap(), |params| params.not_after = date_time_ymd(2100, 1, 1));
    let pasted = |pem: String| format!("\u{feff}{}", pem.replace('\n', " \r\n  "));
    let tls = load(pasted(certificate(&key, |_| {}) + &issuer), pasted(key.serialize_pem())).unwrap();
    assert_eq!(tls.expires_unix_ms, 4_102_444_800_000);
}

#[test]
fn an_unfit_pair_is_refused_with_the_file_and_the_cause() {
    let pair = KeyPair::generate().unwrap();
    let (good, key) = (certificate(&pair, |_| {}), pair.serialize_pem());
    let expired = certificate(&pair, |params| params.not_after = date_time_ymd(2020, 1, 1));
    let early = certificate(&pair, |params| params.not_before = date_time_ymd(2999, 1, 1));
    let clients =
        certificate(&pair, |params| params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth]);
    let may_not_sign = certificate(&pair, |params| params.key_usages = vec![KeyUsagePurpose::KeyCertSign]);
    for (loaded, file, cause) in [
        (load(&expired, &key), "crt", "expired on Jan  1 00:00:00 2020"),
        (load(good.clone() + &expired, &key), "crt", "certificate 2"),
        (load(early, &key), "crt", "not valid until"),
        (load(clients, &key), "crt", "serverAuth"),
        (renew(&load(&good, &key).unwrap(), may_not_sign, &key), "crt", "digitalSignature"),
        (load(VERSION_1, &key), "crt", "not X.509 version 3"),
        (load(good.clone() + &good[..200], &key), "crt", "cut short"),
        (load(&key, &good), "crt", "no certificate"),
        (load(&good, pair.serialize_der()), "key", "not PEM"),
        (load_with_mode(&good, &key, 0o644), "key", "chmod 600"),
        (load(&good, &good), "key", "no private key"),
        (load(&good, key.replace("PRIVATE", "ENCRYPTED PRIVATE")), "key", "passphrase"),
        (
            load(&good, KeyPair::generate().unwrap().serialize_pem()),
            "key",
            "not the key of the first certificate",
        ),
    ] {
        let error = loaded.unwrap_err();
        assert!(
            error.starts_with(file) && error.contains(cause),
            "{error:?} does not blame {file} for {cause}"
        );
    }
}

#[test]
fn a_key_that_has_lost_its_line_breaks_is_not_quoted() {
    let pair = KeyPair::generate().unwrap();
    let (good, key) = (certificate(&pair, |_| {}), pair.serialize_pem());
    for joint in [" ", "\\n", ""] {
        let line = key.trim().replace('\n', joint);
        for error in [load(&good, &line), load(good.clone() + &line, &key)].map(Result::unwrap_err) {
            assert!(
                error.contains("line breaks") && !error.contains(|it: char| it.is_ascii_digit()),
                "{error}"
            );
        }
    }
}

/// A certificate for `key` that has this name, and what issues others in that name.
fn issue<'a>(
    name: &str,
    key: &'a KeyPair,
    by: Option<&Issuer<&KeyPair>>,
) -> (String, Issuer<'static, &'a KeyPair>) {
    let mut params = CertificateParams::new(["localhost".to_owned()]).unwrap();
    params.distinguished_name.push(rcgen::DnType::CommonName, name);
    if name == "intermediate" {
        params.not_after = date_time_ymd(2100, 1, 1);
    }
    let made = by.map_or_else(|| params.self_signed(key), |issuer| params.signed_by(key, issuer));
    (made.unwrap().pem(), Issuer::new(params, key))
}

#[test]
fn a_chain_loads_whole_however_it_was_joined_and_only_if_its_links_hold() {
    let keys = [(); 4].map(|()| KeyPair::generate().unwrap());
    let (root, as_root) = issue("root", &keys[0], None);
    let (intermediate, as_intermediate) = issue("intermediate", &keys[1], Some(&as_root));
    let (namesake, _) = issue("intermediate", &keys[2], Some(&as_root));
    let (leaf, key) = (issue("router", &keys[3], Some(&as_intermediate)).0, keys[3].serialize_pem());

    for chain in
        [&[leaf.trim(), &intermediate][..], &[&leaf, &root, &intermediate], &[&leaf, &leaf, &intermediate]]
    {
        assert_eq!(load(chain.concat(), &key).unwrap().expires_unix_ms, 4_102_444_800_000);
    }
    load(&leaf, &key).unwrap();
    let (renamed, _) = issue("renamed", &keys[1], Some(&as_root));
    for other in [namesake, renamed, root] {
        let error = load(leaf.clone() + &other, &key).unwrap_err();
        assert!(error.contains("certificate 1 (CN=router) was issued by none"), "{error}");
    }
}

#[test]
fn a_certificate_that_only_some_clients_take_serves_but_replaces_no_better_one() {
    let key = KeyPair::generate().unwrap();
    let sound = load(certificate(&key, |_| {}), key.serialize_pem()).unwrap();
    for (flawed, cause) in [
        (certificate(&key, |params| params.subject_alt_names.clear()), "subjectAltName"),
        (
            certificate(&key, |params| params.key_usages = vec![KeyUsagePurpose::KeyCertSign]),
            "digitalSignature",
        ),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let files = TlsFiles { certificate: folder.path().join("crt"), key: folder.path().join("key") };
        fs::write(&files.certificate, flawed).unwrap();
        countersign_credentials::write_private(&files.key, key.serialize_pem().as_bytes()).unwrap();
        assert!(files.renew(Some(&files.load().unwrap())).is_ok());
        assert!(files.renew(Some(&sound)).unwrap_err().reason.contains(cause));
    }
}

#[test]
fn a_renewal_is_refused_for_rsa_pss_only_over_sha_1() {
    let pair = KeyPair::generate().unwrap();
    let (good, key) = (certificate(&pair, |_| {}), pair.serialize_pem());
    let in_force = load(&good, &key).unwrap();
    renew(&in_force, good.clone() + PSS_SHA256, &key).unwrap();
    assert!(renew(&in_force, good + PSS_SHA1, &key).unwrap_err().contains("SHA-1"));
}

#[test]
fn a_renewal_must_be_for_every_host_of_a_certificate_in_use() {
    let pair = KeyPair::generate().unwrap();
    let key = pair.serialize_pem();
    let naming = |hosts: &str| {
        let hosts: Vec<_> = hosts.split(' ').map(str::to_owned).collect();
        CertificateParams::new(hosts).unwrap().self_signed(&pair).unwrap().pem()
    };
    let mut in_force = load(naming("one.db.test 10.0.0.1 ::1"), &key).unwrap();
    for hosts in ["::1 10.0.0.1 ONE.db.test two.db.test", "*.db.test 10.0.0.1 ::1"] {
        renew(&in_force, naming(hosts), &key).unwrap();
    }
    for (hosts, lacking) in [
        ("two.db.test 10.0.0.1 ::1", "one.db.test"),
        ("*.test 10.0.0.1 ::1", "one.db.test"),
        ("one.db.test 10.0.0.2 ::1", "10.0.0.1"),
        ("one.db.test 10.0.0.1", "::1"),
    ] {
        let error = renew(&in_force, naming(hosts), &key).unwrap_err();
        assert!(error.contains(&format!("not for {lacking};")), "{error}");
    }
    let unreadable = certificate(&pair, |params| {
        params.subject_alt_names.clear();
        params
            .custom_extensions
            .push(rcgen::CustomExtension::from_oid_content(&[2, 5, 29, 17], vec![48, 2, 5, 0]));
    });
    let error = renew(&in_force, unreadable, &key).unwrap_err();
    assert!(error.contains("not for one.db.test;"), "{error}");
    in_force.expires_unix_ms = 0;
    renew(&in_force, naming("two.db.test"), &key).unwrap();
}

#[test]
fn a_renewal_is_for_a_host_only_if_clients_would_match_it() {
    let pair = KeyPair::generate().unwrap();
    let key = pair.serialize_pem();
    let naming = |words: &str| {
        certificate(&pair, |params| {
            params.subject_alt_names.clear();
            for (kind, host) in words.split(' ').map(|word| word.split_once(':').unwrap()) {
                match kind {
                    "CN" => params.distinguished_name.push(DnType::CommonName, host),
                    "IP" => params.subject_alt_names.push(SanType::IpAddress(host.parse().unwrap())),
                    _ => params.subject_alt_names.push(SanType::DnsName(host.try_into().unwrap())),
                }
            }
        })
    };
    for (in_force, bad, good) in [
        ("IP:127.0.0.1", "DNS:127.0.0.1", "DNS:a.test IP:127.0.0.1"),
        ("DNS:127.0.0.1", "DNS:*.0.0.1", "IP:127.0.0.1"),
        ("DNS:router.internal", "DNS:*.internal", "DNS:Router.Internal"),
        ("DNS:*.internal", "DNS:router.internal", "DNS:*.internal"),
        ("DNS:router_1.a.test", "DNS:*.a.test", "DNS:router_1.a.test"),
        ("DNS:router.a_1.test", "DNS:*.a_1.test", "DNS:router.a_1.test"),
        ("DNS:router.a.test", "CN:router.a.test IP:10.0.0.1", "DNS:*.a.test"),
        ("CN:router.a.test", "DNS:other.a.test", "DNS:*.a.test"),
        ("CN:router", "CN:router DNS:other", "CN:Router"),
        ("CN:127.0.0.1", "DNS:127.0.0.1", "IP:127.0.0.1"),
        ("CN:a.test IP:10.0.0.1", "CN:b.test IP:10.0.0.1", "DNS:a.test IP:10.0.0.1"),
        ("CN:first IP:10.0.0.1", "CN:first IP:10.0.0.2", "CN:second IP:10.0.0.1"),
        ("CN:router", "CN:other IP:10.0.0.1", "CN:router IP:10.0.0.1"),
        ("CN:router.a.test", "CN:*.b.test", "CN:*.a.test"),
    ] {
        let old = load(naming(in_force), &key).unwrap();
        let refusal = renew(&old, naming(bad), &key).expect_err(&format!("{bad} replaced {in_force}"));
        assert!(refusal.contains("it is not for"), "{refusal}");
        renew(&old, naming(good), &key).expect(good);
    }
}

fn labelled(pair: &KeyPair, name: &str) -> String {
    certificate(pair, |params| {
        params.subject_alt_names = vec![SanType::IpAddress([127, 0, 0, 1].into())];
        params.distinguished_name.push(DnType::CommonName, name);
    })
}

fn ask_for(tls: &Tls, name: &'static str) {
    let config = rustls::ClientConfig::builder_with_provider(tls.config.crypto_provider().clone());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let mut client = rustls::ClientConnection::new(config.into(), name.try_into().unwrap()).unwrap();
    let (mut server, mut hello) = (rustls::ServerConnection::new(tls.config.clone()).unwrap(), Vec::new());
    client.write_tls(&mut hello).unwrap();
    server.read_tls(&mut &hello[..]).unwrap();
    server.process_new_packets().unwrap();
}

#[test]
fn a_common_name_that_a_client_has_asked_for_is_no_mere_label() {
    let pair = KeyPair::generate().unwrap();
    let (key, named) = (pair.serialize_pem(), |name| labelled(&pair, name));
    let old = load(named("router"), &key).unwrap();
    ask_for(&old, "other");
    renew(&old, named("renewed"), &key).unwrap();
    ask_for(&old, "Router");
    let kept = renew(&old, named("router"), &key).unwrap();
    for in_force in [&old, &kept] {
        assert!(renew(in_force, named("renewed"), &key).unwrap_err().contains("it is not for router"));
    }
}

/// The name is noted before any login.
#[test]
#[should_panic(expected = "a stranger holds up no renewal")]
fn known_issue_a_hello_with_no_login_does_not_fix_a_label() {
    let pair = KeyPair::generate().unwrap();
    let old = load(labelled(&pair, "router"), pair.serialize_pem()).unwrap();
    ask_for(&old, "router");
    renew(&old, labelled(&pair, "renewed"), pair.serialize_pem()).expect("a stranger holds up no renewal");
}

#[test]
fn a_renewal_may_not_leave_out_the_intermediate_certificate() {
    let keys = [(); 4].map(|()| KeyPair::generate().unwrap());
    let (root, as_root) = issue("root", &keys[0], None);
    let (first, as_first) = issue("first", &keys[1], Some(&as_root));
    let (second, as_second) = issue("second", &keys[2], Some(&as_root));
    let (leaf, key) = (|issuer| issue("router", &keys[3], issuer).0, keys[3].serialize_pem());
    for rest in [first.clone(), first + &root] {
        let in_force = load(leaf(Some(&as_first)) + &rest, &key).unwrap();
        for lone in [leaf(Some(&as_first)), leaf(Some(&as_second))] {
            assert!(renew(&in_force, &lone, &key).unwrap_err().contains("no intermediate"));
        }
        for whole in [leaf(Some(&as_second)) + &second, leaf(Some(&as_root)), leaf(None)] {
            renew(&in_force, whole, &key).unwrap();
        }
    }
    renew(&load(leaf(Some(&as_first)), &key).unwrap(), leaf(Some(&as_second)), &key).unwrap();
}
