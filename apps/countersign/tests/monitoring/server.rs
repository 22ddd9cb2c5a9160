//! Who may use the console, and what those who may not can do to it.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;

use countersign_credentials::write_private;
use countersign_testkit::{Cluster, Spec, eventually};
use rustix::process::Signal;
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::console::{Console, FILE_LIMIT, exchange};

#[test]
fn the_console_needs_its_password_changes_nothing_and_keeps_to_loopback_without_tls() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    let status = |request: &str, password: &str| console.ask(request, password)[9..12].to_owned();
    for path in ["/", "/console.js", "/view.json", "/search.json?q=a", "/metrics"] {
        assert_eq!(status(&format!("GET {path}"), &console.password), "200");
        assert_eq!(status(&format!("POST {path}"), &console.password), "405");
        for wrong in ["", &console.password[1..], &cluster.routers().password] {
            assert_eq!(status(&format!("GET {path}"), wrong), "401");
        }
    }
    assert_eq!(status("GET /../keys/observer.key", &console.password), "404");
    assert_eq!(status("GET \u{1}", &console.password), "400");
    assert!(console.ask("GET /", &console.password).contains("content-security-policy: default-src 'none'"));

    let [short, missing] = ["short", "a-password-by-mistake"].map(|name| cluster.scratch().join(name));
    fs::write(&short, "short").unwrap();
    let (taken, short) = (console.address.to_string(), short.to_str().unwrap());
    // Each attempt names a port that is taken, so none could begin to serve if its guard were lost.
    let everywhere = format!("0.0.0.0:{}", console.address.port());
    for (arguments, reason) in [
        (&["--listen", &everywhere][..], "without TLS"),
        (&["--listen", &taken], "choose another --listen"),
        (&["--listen", &taken, "--password-file", short], "fewer than 16"),
        (
            &["--listen", &taken, "--password-file", missing.to_str().unwrap()],
            "--password-file does not exist",
        ),
        (&["--listen", &taken, "--webhook-file", short], "one http:// or https:// URL"),
        (&["--listen", &taken, "--key", short], "not a Countersign secret key"),
    ] {
        let output = cluster.run(&[&["console"], arguments].concat());
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && complaint.contains(reason),
            "wanted {reason:?}, got {complaint:?}"
        );
    }
    assert!(!missing.exists());
    drop(console);

    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    fs::write(cluster.scratch().join("tls.crt"), made.cert.pem()).unwrap();
    write_private(&cluster.scratch().join("tls.key"), made.signing_key.serialize_pem().as_bytes()).unwrap();
    fs::remove_file(cluster.scratch().join("console.out")).unwrap();
    let console = Console::start(&cluster, &["--tls-certificate=tls.crt", "--tls-key=tls.key"]);
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let connect = |version| {
        #[expect(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
        let builder = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let builder = builder.with_protocol_versions(&[version]).unwrap();
        let config = Arc::new(builder.with_root_certificates(roots.clone()).with_no_client_auth());
        let session = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
        StreamOwned::new(session, TcpStream::connect(console.address).unwrap())
    };
    assert!(exchange(connect(&TLS13), "GET /metrics", &console.password).contains("countersign_up 1"));
    // Routers load their certificate with the same code.
    connect(&TLS12).flush().unwrap_err();
    assert!(!console.ask("GET /metrics", &console.password).contains("countersign_up"));
}

#[test]
fn strangers_cannot_take_the_descriptors_or_memory_that_the_console_needs() {
    let mut cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    let endless_header = [b"GET / HTTP/1.1\r\nx: ", &[b'x'; 100_000][..]].concat();
    let strangers: Vec<_> = (0..FILE_LIMIT * 3 / 2)
        .map(|number| {
            let mut stream = TcpStream::connect(console.address).unwrap();
            // The console may have closed it already.
            let _ = stream.write_all(&endless_header[..[0, 30, 30, endless_header.len()][number % 4]]);
            assert!(console.open_descriptors() < FILE_LIMIT * 3 / 4, "strangers hold its descriptors");
            stream
        })
        .collect();
    console.wait_for_metric("console_connections_dropped_total", |dropped| dropped > 0.0);

    // New links to the approvers need new descriptors.
    let approvers = cluster.with_role("approver");
    cluster.kill(&approvers);
    console.wait_for_metric("up", |up| up == 0.0);
    cluster.restart(&approvers);
    console.wait_for_metric("up", |up| up == 1.0);
    let long_path = format!("GET /{}", "x".repeat(40_000));
    assert!(
        !console.ask(&long_path, &console.password).contains(" 404 "),
        "a long request is not read whole"
    );
    drop(strangers);
}

#[test]
fn a_hangup_reloads_the_password_and_a_faulty_one_shows_as_a_problem() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let mut console = Console::start(&cluster, &[]);
    let file = cluster.dir().join("console-password");
    fs::write(&file, "short").unwrap();
    console.signal(Signal::HUP);
    console.wait_for_metric(r#"problem{code="console-reload-failed""#, |open| open == 1.0);

    let old = std::mem::replace(&mut console.password, "a password that is long enough".to_owned());
    fs::write(&file, format!("{}\r\n", console.password)).unwrap();
    console.signal(Signal::HUP);
    eventually("the new password is in force", || {
        let metrics = console.metrics();
        (metrics.contains("countersign_up") && !metrics.contains("reload-failed"))
            .then_some(())
            .ok_or(metrics)
    });
    assert!(console.ask("GET /metrics", &old).contains(" 401 "));
}
