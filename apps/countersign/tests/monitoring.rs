//! `health`, and the console's metrics, webhook and guards, on running clusters. `.ci/console` tests the page.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, mpsc};

use base64::prelude::{BASE64_STANDARD, Engine};
use countersign::inspect::Access;
use countersign_rules::Entry;
use countersign_testkit::{Cluster, Group, Load, LoadSpec, PATIENCE, Spec, eventually};
use countersign_types::charter::Endorsed;
use countersign_types::report::Kind;
use countersign_types::wire::control::Question;
use countersign_types::{Charter, codec};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::Value;

const ALERTS_RUNBOOK: &str = include_str!("../../../docs/alerts.md");
const MONITORING_GUIDE: &str = include_str!("../../../docs/monitoring.md");

struct Console {
    address: SocketAddr,
    password: String,
    _group: Group,
}

impl Console {
    /// What it prints goes to `console.out` in the cluster's scratch folder.
    fn start(cluster: &Cluster, arguments: &[&str]) -> Self {
        let (group, mut shell) = (Group::default(), Command::new("sh"));
        shell.args(["-c", r#""$0" "$@" >console.out 2>&1 &"#, env!("CARGO_BIN_EXE_countersign")]);
        shell.args(["console", "--json", "--listen=127.0.0.1:0", "--dir"]).arg(cluster.dir()).args(arguments);
        group.run(shell.env_clear().current_dir(cluster.scratch()));
        let ready: Value = eventually("the console is ready", || {
            let printed = fs::read_to_string(cluster.scratch().join("console.out")).unwrap_or_default();
            printed.lines().find_map(|line| serde_json::from_str(line).ok()).ok_or(printed)
        });
        let address = ready["url"].as_str().unwrap().split('/').nth(2).unwrap().parse().unwrap();
        let password = fs::read_to_string(ready["password_file"].as_str().unwrap()).unwrap();
        Self { address, password, _group: group }
    }

    fn ask(&self, request: &str, password: &str) -> String {
        exchange(TcpStream::connect(self.address).unwrap(), request, password)
    }

    /// Waits until the sum of the samples that begin with `series` is as wanted.
    #[track_caller]
    fn wait_for_metric(&self, series: &str, wanted: impl Fn(f64) -> bool) {
        eventually(series, || {
            let metrics = self.ask("GET /metrics", &self.password);
            let samples = metrics.lines().filter(|line| line.starts_with(&format!("countersign_{series}")));
            let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
            values.reduce(|sum, value| sum + value).filter(|&sum| wanted(sum)).map(drop).ok_or(metrics)
        })
    }
}

fn exchange(mut stream: impl Read + Write, request: &str, password: &str) -> String {
    let (login, mut response) = (BASE64_STANDARD.encode(format!("console:{password}")), Vec::new());
    let request = format!("{request} HTTP/1.0\r\nAuthorization: Basic {login}\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    // A server that refuses a request may reset the connection. The tests judge what came before that.
    let _ = stream.read_to_end(&mut response);
    String::from_utf8_lossy(&response).into_owned()
}

/// Starts a webhook receiver that fails its first call, and passes on the others.
fn receive_calls() -> (SocketAddr, mpsc::Receiver<Value>) {
    let (listener, (sender, calls)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for (number, stream) in listener.incoming().enumerate() {
            let mut stream = BufReader::new(stream.unwrap());
            let head = stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let length = head.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).last();
            let call = serde_json::from_reader(stream.by_ref().take(length.unwrap())).unwrap();
            let status = if number == 0 { 503 } else { 204 };
            write!(stream.get_mut(), "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n").unwrap();
            if number > 0 && sender.send(call).is_err() {
                return;
            }
        }
    });
    (address, calls)
}

fn lists(problems: &Value, code: &str) -> bool {
    problems.as_array().unwrap().iter().any(|problem| problem["code"] == code)
}

/// Waits until `health` exits with this status and names these problems, each of which has a runbook entry.
#[track_caller]
fn wait_for_health(cluster: &Cluster, alerts_within: &str, status: i32, codes: &[&str]) {
    let answer = eventually("health agrees", || {
        let output = cluster.run(&["health", "--json", "--alerts-within", alerts_within]);
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        let agrees =
            output.status.code() == Some(status) && codes.iter().all(|code| lists(&answer["problems"], code));
        if agrees { Ok(answer) } else { Err(answer.to_string()) }
    });
    for problem in answer["problems"].as_array().unwrap() {
        let row = format!("| `{}` |", problem["code"].as_str().unwrap());
        assert!(MONITORING_GUIDE.contains(&row) || ALERTS_RUNBOOK.contains(&row), "no runbook has {row}");
    }
}

fn submit_unsigned_amendment(cluster: &Cluster) {
    let mut panel = Access { dir: cluster.dir().into(), charter: None, key: None }.connect().unwrap();
    let value = Charter { number: 1, ..(**panel.charter()).clone() };
    let entry = Entry::Amendment(Endorsed { value, signatures: Vec::new() });
    panel.ask_all(Question::Submit(codec::encode(&entry).into())).unwrap();
}

#[test]
fn health_metrics_and_the_webhook_follow_each_failure() {
    let mut cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 8, ..Spec::default() });
    let (receiver, calls) = receive_calls();
    fs::write(cluster.scratch().join("hook"), format!("http://{receiver}/secret-path\n")).unwrap();
    let console = Console::start(&cluster, &["--webhook-file=hook"]);
    let next_call = || calls.recv_timeout(PATIENCE).expect("the webhook is called");
    let wait_for_call = |change: &str, code: &str| loop {
        let call = next_call();
        if lists(&call[change], code) {
            break call;
        }
    };

    // The first call was refused, so this is its repeat.
    assert!(next_call()["text"].as_str().unwrap().starts_with("Countersign cluster"));
    let load = Load::start(&cluster, LoadSpec::default());
    wait_for_health(&cluster, "0s", 0, &[]);
    console.wait_for_metric("node_writes_total", |writes| writes > 100.0);

    let stopped = [cluster.with_role("coordinator"), vec!["n1".to_owned()]].concat();
    cluster.kill(&stopped);
    wait_for_health(
        &cluster,
        "0s",
        1,
        &["coordinators-down", "nodes-down", "short-of-copies", "repair-blocked"],
    );
    console.wait_for_metric(r#"node_state{node="n1",rack="r1",state="live"}"#, |live| live == 0.0);
    console.wait_for_metric("ranges_under_replicated", |ranges| ranges > 0.0);
    wait_for_call("began", "short-of-copies");
    cluster.restart(&stopped);
    wait_for_call("ended", "short-of-copies");
    wait_for_health(&cluster, "0s", 0, &[]);
    load.finish();

    let call = eventually("the accusation is passed on", || {
        submit_unsigned_amendment(&cluster);
        calls.try_iter().find(|call| lists(&call["began"], "unendorsed")).ok_or(String::new())
    });
    assert_eq!(call["health"], "critical");
    assert!(call["text"].as_str().unwrap().contains("accusation about observer: unendorsed"), "{call}");
    console.wait_for_metric(r#"alert_reports_total{accusation="true""#, |reports| reports >= 1.0);
    wait_for_health(&cluster, "1h", 2, &["unendorsed"]);
    wait_for_health(&cluster, "0s", 0, &[]);

    cluster.kill(&["n1", "n2", "n3"]);
    wait_for_health(&cluster, "0s", 2, &["no-majority"]);
    wait_for_call("began", "no-majority");
    cluster.kill(&["a1", "a2"]);
    wait_for_health(&cluster, "0s", 2, &["no-quorum", "approvers-down"]);
    cluster.kill(&["a3", "a4"]);
    wait_for_health(&cluster, "0s", 3, &["no-answer"]);
    console.wait_for_metric("up", |up| up == 0.0);
    assert!(!console.ask("GET /metrics", &console.password).contains("countersign_ranges"));
    assert!(lists(&wait_for_call("began", "no-answer")["problems"], "no-majority"), "silence ends nothing");
    cluster.restart(&cluster.with_role("approver"));
    wait_for_call("ended", "no-answer");

    let printed = fs::read_to_string(cluster.scratch().join("console.out")).unwrap();
    assert!(printed.contains("answered 503"), "{printed}");
    assert!(!printed.contains("secret-path") && !printed.contains(&console.password), "{printed}");
}

#[test]
fn the_console_needs_its_password_changes_nothing_and_keeps_to_loopback_without_tls() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    let status = |request: &str, password: &str| console.ask(request, password)[9..12].to_owned();
    for path in ["/", "/console.js", "/view.json", "/metrics"] {
        assert_eq!(status(&format!("GET {path}"), &console.password), "200");
        assert_eq!(status(&format!("POST {path}"), &console.password), "405");
        for wrong in ["", &console.password[1..], &cluster.routers().password] {
            assert_eq!(status(&format!("GET {path}"), wrong), "401");
        }
    }
    assert_eq!(status("GET /../keys/observer.key", &console.password), "404");
    assert_eq!(status("GET \u{1}", &console.password), "400");
    assert!(console.ask("GET /", &console.password).contains("content-security-policy: default-src 'none'"));

    let short = cluster.scratch().join("short");
    fs::write(&short, "short").unwrap();
    let (taken, short) = (console.address.to_string(), short.to_str().unwrap());
    // Each attempt names a port that is taken, so none could begin to serve if its guard were lost.
    let everywhere = format!("0.0.0.0:{}", console.address.port());
    for (arguments, reason) in [
        (&["--listen", &everywhere][..], "without TLS"),
        (&["--listen", &taken], "choose another --listen"),
        (&["--listen", &taken, "--password-file", short], "fewer than 16"),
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
    drop(console);

    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    fs::write(cluster.scratch().join("tls.crt"), made.cert.pem()).unwrap();
    fs::write(cluster.scratch().join("tls.key"), made.signing_key.serialize_pem()).unwrap();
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
fn every_kind_of_alert_has_a_runbook_entry_in_its_class() {
    let (accusations, notices) = ALERTS_RUNBOOK.split_once("## Notices").unwrap();
    let kinds: Vec<Kind> = (0..).map_while(|number: u8| codec::decode(&[number]).ok()).collect();
    assert!(kinds.contains(&Kind::PossibleDataLoss));
    let missing = kinds.into_iter().filter(|kind| {
        let section = if kind.is_accusation() { accusations } else { notices };
        !section.contains(&format!("\n| `{}` |", countersign::output::word(kind)))
    });
    assert_eq!(missing.collect::<Vec<_>>(), []);
}
