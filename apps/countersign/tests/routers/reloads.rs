//! What SIGHUP changes, and what it must not.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use countersign_credentials::write_private;
use countersign_testkit::{Cluster, PATIENCE, Spec, eventually};
use rcgen::{CertificateParams, CertifiedKey, KeyPair, date_time_ymd};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::{ROUTER, reload_and_log_in, replies, router_log, small_cluster, user, wait_for_health};

#[test]
fn a_change_of_password_neither_drops_a_watch_nor_splits_a_transaction() {
    let cluster = small_cluster();
    let old = user(&cluster, &["add", "ann"], "").unwrap();
    let [mut watching, mut queueing] = [(); 2].map(|()| reload_and_log_in(&cluster, "ann", &old));
    assert_eq!(replies(&mut watching, "WATCH k"), "+OK");
    assert_eq!(replies(&mut queueing, "MULTI; DECR {a}from"), "+OK +QUEUED");

    let new = user(&cluster, &["password", "ann"], "").unwrap();
    let mut other = reload_and_log_in(&cluster, "ann", &new);
    assert_eq!(replies(&mut other, "SET k theirs"), "+OK");
    assert_eq!(
        replies(&mut watching, &format!("AUTH ann {new}; MULTI; SET k mine; EXEC")),
        "+OK +OK +QUEUED nil"
    );
    assert_eq!(
        replies(&mut queueing, &format!("AUTH ann {new}; INCR {{a}}to; EXEC")),
        "+OK +QUEUED -EXECABORT"
    );
    assert_eq!(
        replies(&mut other, "MULTI; DEL k; EXEC x; MGET k {a}to"),
        r#"+OK +QUEUED -EXECABORT ["theirs", nil]"#
    );
}

#[test]
fn a_change_of_password_leaves_a_busy_pool_connected() {
    let cluster = small_cluster();
    let old = user(&cluster, &["add", "ann"], "").unwrap();
    reload_and_log_in(&cluster, "ann", &old);
    let echo = format!("AUTH ann {old}; ECHO {}", "x".repeat(150_000));
    let mut pool: Vec<_> = (0..300).map(|_| cluster.client()).collect();
    pool.iter_mut().for_each(|client| drop(replies(client, &echo)));

    let new = user(&cluster, &["password", "ann"], "").unwrap();
    reload_and_log_in(&cluster, "ann", &new);
    for client in &mut pool {
        let replies = replies(client, &format!("PING; AUTH ann {new}"));
        assert_eq!(replies.replace("NOAUTHANYMORE", "NOAUTH"), "-NOAUTH +OK");
    }
}

/// A cluster whose router speaks TLS.
struct Secured {
    cluster: Cluster,
    files: [PathBuf; 2],
    /// What clients trust.
    good: CertifiedKey<KeyPair>,
}

/// A certificate that ends this many days from now.
fn certificate(days: i64) -> CertifiedKey<KeyPair> {
    let mut params = CertificateParams::new(["localhost".to_owned()]).unwrap();
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    params.not_after =
        date_time_ymd(1970, 1, 1) + Duration::from_secs(now_s.saturating_add_signed(days * 86_400));
    let signing_key = KeyPair::generate().unwrap();
    CertifiedKey { cert: params.self_signed(&signing_key).unwrap(), signing_key }
}

impl Secured {
    fn start() -> Self {
        let cluster = small_cluster();
        let files = ["tls.crt", "tls.key"].map(|name| cluster.scratch().join(name));
        let mut this = Self { cluster, files, good: certificate(90) };
        this.install(&this.good);
        let [certificate, key] = this.files.each_ref().map(|path| path.to_str().unwrap());
        this.cluster.restart_with(ROUTER, &["--tls-certificate", certificate, "--tls-key", key]);
        this.wait_for_login("default", &this.cluster.routers().password, "+OK");
        this
    }

    fn install(&self, pair: &CertifiedKey<KeyPair>) {
        fs::write(&self.files[0], pair.cert.pem()).unwrap();
        write_private(&self.files[1], pair.signing_key.serialize_pem().as_bytes()).unwrap();
    }

    fn log_in(&self, name: &str, password: &str) -> std::io::Result<String> {
        let mut roots = RootCertStore::empty();
        roots.add(self.good.cert.der().clone()).unwrap();
        #[allow(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
        let builder = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        let tls = ClientConnection::new(config.with_no_client_auth().into(), "localhost".try_into().unwrap());
        let socket = TcpStream::connect(self.cluster.routers().addresses[0])?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let (mut stream, mut reply) = (StreamOwned::new(tls.unwrap(), socket), String::new());
        write!(stream, "AUTH {name} {password}\r\n")?;
        BufReader::new(stream).read_line(&mut reply).map(|_| reply)
    }

    fn wait_for_login(&self, name: &str, password: &str, wanted: &str) {
        eventually(&format!("{name} gets {wanted}"), || match self.log_in(name, password) {
            Ok(reply) if reply.starts_with(wanted) => Ok(()),
            other => Err(format!("{other:?}")),
        });
    }
}

#[test]
fn each_file_reloads_on_its_own_and_health_shows_the_one_that_did_not() {
    let mut secured = Secured::start();
    let password = user(&secured.cluster, &["add", "ann"], "").unwrap();
    secured.cluster.reload(&[ROUTER]);
    secured.wait_for_login("ann", &password, "+OK");

    user(&secured.cluster, &["remove", "ann"], "").unwrap();
    fs::write(&secured.files[0], "").unwrap();
    secured.cluster.reload(&[ROUTER]);
    secured.wait_for_login("ann", &password, "-WRONGPASS");
    wait_for_health(&secured.cluster, "the certificate", |health| {
        health.contains("reload-failed") && health.contains("tls.crt")
    });

    secured.good = certificate(60);
    secured.install(&secured.good);
    fs::write(secured.cluster.dir().join("users.toml"), "[[user").unwrap();
    secured.cluster.reload(&[ROUTER]);
    secured.wait_for_login("default", &secured.cluster.routers().password, "+OK");
    wait_for_health(&secured.cluster, "the users file", |health| {
        health.contains("users.toml") && !health.contains("tls.crt")
    });
}

#[test]
fn an_expired_certificate_does_not_replace_a_good_one_and_health_warns_of_one_that_is_ending() {
    let secured = Secured::start();
    let logged = router_log(&secured.cluster).len();
    secured.install(&certificate(-1));
    secured.cluster.reload(&[ROUTER]);
    eventually("the router has reloaded", || {
        let log = format!("{:?}", &router_log(&secured.cluster)[logged..]);
        if log.contains("certificate") { Ok(()) } else { Err(log) }
    });
    assert_eq!(secured.log_in("default", &secured.cluster.routers().password).unwrap(), "+OK\r\n");
    wait_for_health(&secured.cluster, "the cause", |health| {
        health.contains("reload-failed") && health.contains("expired on")
    });

    secured.install(&certificate(3));
    secured.cluster.reload(&[ROUTER]);
    wait_for_health(&secured.cluster, "its end", |health| {
        health.contains("certificate-ending") && !health.contains("reload-failed")
    });
}

#[test]
fn health_names_routers_whose_users_differ() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, routers: 3, ..Spec::default() });
    user(&cluster, &["add", "ann"], "").unwrap();
    cluster.reload(&["router1", "router2", "router3"]);
    wait_for_health(&cluster, "nothing", |health| !health.contains("users-differ"));
    user(&cluster, &["remove", "ann"], "").unwrap();
    cluster.reload(&["router1", "router3"]);
    wait_for_health(&cluster, "the odd one", |health| health.contains("router2 against router1, router3"));
    cluster.reload(&["router2"]);
    wait_for_health(&cluster, "that they agree", |health| !health.contains("users-differ"));
}

#[test]
fn health_names_a_router_that_has_no_users() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    user(&cluster, &["remove", "default"], "").unwrap();
    cluster.reload(&[ROUTER]);
    wait_for_health(&cluster, "that no one can log in", |health| health.contains("no-users"));
    user(&cluster, &["add", "ann"], "").unwrap();
    cluster.reload(&[ROUTER]);
    wait_for_health(&cluster, "its end", |health| !health.contains("no-users"));
}
