//! Which certificates and keys are fit to serve, and what is said of the others.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use countersign_gateway::{Tls, TlsFiles};
use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, Issuer, KeyPair, KeyUsagePurpose, date_time_ymd};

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

fn certificate(key: &KeyPair, change: impl FnOnce(&mut CertificateParams)) -> String {
    let mut params = CertificateParams::new(["localhost".to_owned()]).unwrap();
    change(&mut params);
    params.self_signed(key).unwrap().pem()
}

fn load(certificate: impl AsRef<[u8]>, key: impl AsRef<[u8]>) -> Result<Tls, String> {
    load_with_mode(certificate, key, 0o600)
}

fn load_with_mode(certificate: impl AsRef<[u8]>, key: impl AsRef<[u8]>, mode: u32) -> Result<Tls, String> {
    let folder = tempfile::tempdir().unwrap();
    let files = TlsFiles { certificate: folder.path().join("crt"), key: folder.path().join("key") };
    fs::write(&files.certificate, certificate).unwrap();
    fs::write(&files.key, key).unwrap();
    fs::set_permissions(&files.key, fs::Permissions::from_mode(mode)).unwrap();
    files.load().map_err(|error| format!("{}: {}", error.path.file_name().unwrap().display(), error.reason))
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
    for (loaded, file, cause) in [
        (load(&expired, &key), "crt", "expired on Jan  1 00:00:00 2020"),
        (load(good.clone() + &expired, &key), "crt", "certificate 2"),
        (load(early, &key), "crt", "not valid until"),
        (load(clients, &key), "crt", "serverAuth"),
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
