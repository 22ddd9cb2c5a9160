//! The commands, as an operator types them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use countersign_credentials::{CharterFile, Credentials, generate_key};
use countersign_testkit::{Cluster, Reply, Reservation, Spec, eventually};
use countersign_types::block::Succession;
use countersign_types::charter::Endorsed;
use countersign_types::report::{Alert, Kind, Notice, Report};
use countersign_types::{Charter, ProcessId, codec};
use serde_json::{Value, json};

/// Words are divided at spaces, and paths are relative to `folder`.
fn command(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_countersign"));
    command.current_dir(folder).args(words.split(' '));
    command
}

fn run(folder: &Path, words: &str) -> Output {
    command(folder, words).output().unwrap()
}

#[track_caller]
fn printed(output: Output) -> String {
    let [printed, complaint] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{printed}{complaint}");
    printed
}

#[track_caller]
fn assert_refused(output: Output, reason: &str) {
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains(reason), "wanted {reason:?}, got {complaint:?}");
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, ports) = (scratch.path(), Reservation::make());
    let port = ports.first_port;
    printed(run(folder, &format!("testbed --dir made --hosts 127.0.0.1 --base-port {port}")));
    fs::write(folder.join("unsorted"), "b\na\n").unwrap();
    let role = "--charter made/charter --data-dir data";
    for (words, reason) in [
        ("status --dir nowhere".to_owned(), "name a cluster with --dir"),
        ("status --dir made".to_owned(), "no approver answered"),
        ("status --dir made --key made/keys/n1.key".to_owned(), "use an observer's key"),
        ("audit --dir made --verify unsorted".to_owned(), "not written by `audit --export`"),
        ("alerts --dir made --verify unsorted".to_owned(), "not written by `alerts --export`"),
        ("testbed --dir made --hosts 127.0.0.1".to_owned(), "already holds a cluster"),
        ("testbed --dir new --hosts 127.0.0.1 --copies 4".to_owned(), "3 or 5 copies"),
        ("testbed --dir new --hosts 127.0.0.1 --base-port 65534".to_owned(), "too few ports"),
        ("testbed --dir new --hosts 127.0.0.1 --split-keys unsorted".to_owned(), "split key 2"),
        ("host elsewhere --dir made".to_owned(), "places nothing"),
        ("dev --dir made --nodes 9".to_owned(), "another --nodes"),
        (format!("dev --dir new --base-port {port} --port {}", port + 3), "overlap"),
        ("dev --demo --racks 3".to_owned(), "more than 3"),
        (format!("node {role} --key made/keys/c1.key"), "whose role is Coordinator"),
        (format!("node {role} --key made/keys/operator1.key"), "is not in charter 0"),
        (format!("node {role} --key made/keys/n1.key --memory 1KiB"), "at least"),
    ] {
        assert_refused(run(folder, &words), reason);
    }
}

#[test]
fn a_charter_file_is_checked_when_it_is_loaded() {
    let scratch = tempfile::tempdir().unwrap();
    printed(run(scratch.path(), "testbed --dir . --hosts 127.0.0.1"));
    let path = scratch.path().join("charter");
    let (whole, file) = (fs::read(&path).unwrap(), CharterFile::load(&path).unwrap());
    for position in (0..whole.len()).step_by(7) {
        let mut damaged = whole.clone();
        damaged[position] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!(CharterFile::load(&path).is_err(), "a flipped bit in byte {position} went unnoticed");
    }

    let (value, outsider) = (Charter { number: 1, ..file.genesis.charter.clone() }, generate_key());
    let signatures = vec![(outsider.public(), outsider.sign(&file.lineage.cluster(), &value))];
    let forged = codec::encode(&vec![Succession::Amendment(Endorsed { value, signatures })]);
    // The last byte is the length of the empty list of later charters.
    fs::write(&path, [&whole[..whole.len() - 1], &forged].concat()).unwrap();
    assert!(CharterFile::load(&path).unwrap_err().reason.contains("lacks the signatures"));
}

/// Makes a cluster's files, and an alert that one of its nodes has signed.
fn genuine_alert(folder: &Path) -> Alert {
    printed(run(folder, "testbed --dir . --hosts 127.0.0.1"));
    let n1 = Credentials::load(&folder.join("keys/n1.key"), &folder.join("charter")).unwrap().identity;
    let report = Report::observed(Kind::Trespass, ProcessId(1), None, "line\nbreak".into());
    let evidence = n1.sign(Notice { report, count: 1, first_seen_ms: 0, last_seen_ms: 0 });
    Alert {
        kind: Kind::Trespass,
        accusation: true,
        culprit: Some("n2".into()),
        count: 1,
        first_seen_ms: 0,
        last_seen_ms: 0,
        detail: String::new(),
        reporters: Vec::new(),
        evidence,
    }
}

fn verify_export(folder: &Path, alert: &Alert) -> Output {
    let body = codec::encode(&(Vec::<Succession>::new(), vec![alert]));
    fs::write(folder.join("export"), [b"countersign alerts 1\n", &body[..]].concat()).unwrap();
    run(folder, "alerts --verify export --charter charter")
}

#[test]
fn the_text_of_an_invented_alert_names_the_approver_that_showed_it() {
    let scratch = tempfile::tempdir().unwrap();
    let invented = Alert { kind: Kind::Fork, reporters: vec!["a3".into()], ..genuine_alert(scratch.path()) };
    let text = String::from_utf8(verify_export(scratch.path(), &invented).stdout).unwrap();
    assert!(text.contains("FALSE"), "{text}");
    assert!(text.contains("a3"), "the approver is not named:\n{text}");
}

#[test]
fn exported_evidence_verifies_only_for_what_was_signed() {
    let scratch = tempfile::tempdir().unwrap();
    let (genuine, verify) =
        (genuine_alert(scratch.path()), |alert: &Alert| verify_export(scratch.path(), alert));
    assert!(printed(verify(&genuine)).contains(r"attested  line\nbreak"));
    let forgeries: [fn(&mut Alert); 3] = [
        |alert| alert.culprit = Some("n3".into()),
        |alert| alert.kind = Kind::Fork,
        |alert| alert.evidence.value.report.detail.clear(),
    ];
    for forge in forgeries {
        let mut alert = genuine.clone();
        forge(&mut alert);
        assert_refused(verify(&alert), "does not hold");
    }
}

#[test]
fn dev_keeps_secrets_private_stops_restarted_processes_and_resumes() {
    let mut cluster = Cluster::start(Spec::default());
    assert_eq!(cluster.client().call(&["SET", "kept", "yes"]).unwrap(), Reply::ok());
    assert_refused(cluster.run(&["dev"]), "is running");
    assert_eq!(fs::metadata(cluster.dir().join("cluster.json")).unwrap().permissions().mode() & 0o777, 0o600);
    for member in cluster.members() {
        let visible = member.argv.concat() + &fs::read_to_string(&member.log).unwrap();
        assert!(!visible.contains(&cluster.routers().password), "{} shows the password", member.name);
    }

    cluster.terminate(&["n1"]);
    cluster.restart(&["n1"]);
    eventually("n1 has started again", || {
        let log = fs::read_to_string(&cluster.member("n1").log).unwrap();
        if log.matches("opened its disk").count() == 2 { Ok(()) } else { Err(log) }
    });
    cluster.stop_dev();
    eventually("every process has ended", || {
        let running = cluster.names(|member| cluster.is_running(&member.name));
        if running.is_empty() { Ok(()) } else { Err(running.join(" ")) }
    });
    cluster.start_dev();
    assert_eq!(cluster.client().call(&["GET", "kept"]).unwrap(), Reply::bulk("yes"));
}

#[test]
fn audit_tells_the_story_of_a_repair_and_its_export_verifies_offline() {
    let mut cluster = Cluster::start(Spec::default());
    let held = cluster.status().node("n1").copies;
    cluster.kill(&["n1"]);
    cluster.wait_until_repaired();
    cluster.kill(&["c1", "c2"]);
    cluster.pause(&["a1"]);
    let audit = |cluster: &Cluster, words: &[&str]| cluster.ask::<Value>(&[&["audit"], words].concat());

    let about_n1 = audit(&cluster, &["--node", "n1", "--since", "1h", "--exposure", "n1"]).unwrap();
    let records = about_n1["records"].as_array().unwrap();
    let is_repair = |record: &&Value| record["action"] == "move" && record["outcome"] == "approved";
    let repairs: Vec<_> = records.iter().filter(is_repair).collect();
    // A balance move between two others may take out the dead voter, whose range then needs no repair.
    let is_removal = |record: &&Value| record["action"] == "moved" && record["nodes"][0] == "n1";
    let removals: Vec<_> = records.iter().filter(is_removal).collect();
    assert!(removals.len() as u64 >= held && records.iter().any(|record| record["action"] == "died"));
    let everything = audit(&cluster, &["--since", "1h"]).unwrap();
    for removal in removals {
        let is_before = |it: &&Value| {
            it["ranges"] == removal["ranges"] && it["height"].as_u64() < removal["height"].as_u64()
        };
        let order =
            everything["records"].as_array().unwrap().iter().filter(is_repair).rfind(is_before).unwrap();
        let is_listed =
            repairs.iter().any(|it| it["ranges"] == order["ranges"] && it["height"] == order["height"]);
        let is_balance = order["detail"].as_str().unwrap().starts_with("balance");
        let names_n1 = order["nodes"].as_array().unwrap().contains(&json!("n1"));
        assert!(is_listed || (is_balance && !names_n1), "{order}");
    }
    for repair in &repairs {
        assert!(repair["proposed_by"][0].as_str().unwrap().starts_with('c'));
        assert!(repair["signed_by"].as_array().unwrap().len() >= 3);
    }
    assert_eq!(about_n1["exposure"]["now"]["copies"], 0);
    assert!(about_n1["exposure"]["ever_held"].as_u64().unwrap() >= held);

    let range = &repairs[0]["ranges"][0];
    let about_range = audit(&cluster, &["--range", &range.to_string()]).unwrap();
    let records = about_range["records"].as_array().unwrap();
    assert!(records.len() >= 2 && records.iter().all(|record| record["ranges"][0] == *range));
    assert_eq!(audit(&cluster, &["--until", "1h"]).unwrap()["records"], json!([]));
    assert!(audit(&cluster, &["--node", "n99"]).unwrap_err().contains("names no \"n99\""));

    let [log, alerts] = ["log", "alerts"].map(|name| cluster.scratch().join(name).display().to_string());
    let online = audit(&cluster, &["--export", &log]).unwrap();
    let shown: Value = cluster.ask(&["alerts", "--export", &alerts]).unwrap();
    cluster.stop_dev();
    fs::remove_dir_all(cluster.dir().join("keys")).unwrap();
    assert_eq!(audit(&cluster, &["--verify", &log]).unwrap(), online);
    assert_eq!(cluster.ask::<Value>(&["alerts", "--verify", &alerts]).unwrap(), shown);

    let whole = fs::read(&log).unwrap();
    for position in (0..whole.len()).step_by(whole.len() / 20) {
        let mut altered = whole.clone();
        altered[position] ^= 1;
        for bytes in [&altered, &whole[..position]] {
            fs::write(&log, bytes).unwrap();
            assert!(audit(&cluster, &["--verify", &log]).is_err(), "a change at byte {position} passed");
        }
    }
}

#[test]
fn the_demonstration_loses_nothing() {
    let (scratch, ports) = (tempfile::tempdir().unwrap(), Reservation::make());
    let words = format!("dev --demo --base-port {} --port {}", ports.first_port, ports.first_port + 20);
    let story = printed(run(scratch.path(), &words));
    assert!(story.contains(" 0 lost or altered") && story.contains("healthy copies again"), "{story}");
}

/// A `host` command, which is asked to stop when this is dropped.
struct Host(std::process::Child);

impl Drop for Host {
    fn drop(&mut self) {
        let pid = rustix::process::Pid::from_child(&self.0);
        rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn hosts_each_start_their_share_of_a_testbed() {
    let (scratch, ports) = (tempfile::tempdir().unwrap(), Reservation::make());
    let (folder, port, names) = (scratch.path(), ports.first_port, ["127.0.0.1", "127.0.0.2", "127.0.0.3"]);
    let options = format!("--hosts {} --racks 3 --base-port {port} --port {}", names.join(","), port + 20);
    printed(run(folder, &format!("testbed --dir shared {options}")));
    let _hosts = names.map(|name| {
        let mut host = command(folder, &format!("host {name} --dir shared --state-dir {name}"));
        let mut host = Host(host.stdout(Stdio::piped()).spawn().unwrap());
        let first_line = BufReader::new(host.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        assert!(first_line.starts_with("started"));
        host
    });
    printed(run(folder, "status --dir shared --wait 2m"));
    printed(run(folder, "bench --dir 127.0.0.3 --keys 1000 --rate 200 --duration 1s"));

    let manifest: Value =
        serde_json::from_slice(&fs::read(folder.join("127.0.0.2/cluster.json")).unwrap()).unwrap();
    let nodes = manifest["processes"].as_array().unwrap().iter().filter(|process| process["role"] == "node");
    assert_eq!(nodes.map(|node| &node["rack"]).collect::<Vec<_>>(), ["r2", "r2"]);
}

#[test]
fn a_secret_that_is_given_in_place_of_its_file_is_not_printed() {
    const SECRET: &str = "MC4CAQAwBQYDK2VwBCIEIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA/+0z";
    let scratch = tempfile::tempdir().unwrap();
    let pem = format!("-----BEGIN PRIVATE KEY-----\n{SECRET}\n-----END PRIVATE KEY-----");
    for (words, secret) in [
        ("router --tls-key", pem.clone()),
        ("console --tls-key", format!("{SECRET}\n{SECRET}")),
        ("console", format!("--tls-key={SECRET}")),
        ("router --tls-cert", pem),
        ("key new", format!("countersign-secret-key-1:{SECRET}")),
        ("status", format!("AGE-SECRET-KEY-1{SECRET}")),
    ] {
        let output = command(scratch.path(), words).arg(secret).output().unwrap();
        assert!(!String::from_utf8_lossy(&output.stderr).contains(SECRET), "{words}");
        assert_refused(output, "give the name of its file");
    }
}
