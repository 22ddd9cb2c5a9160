//! Data and secrets go only where the operator said. Every server here is the test's own, on loopback.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{self, Receiver};

use countersign_testkit::{Group, PATIENCE, program};

use crate::{assert_done, assert_refused, cluster, object, text, verify};

const NOT_FOUND: &str = "404 Not Found";
const TOKEN: &str = "secret-session-token";

/// Gives every request the same answer.
struct Server {
    url: String,
    /// The head of each request, which is sent here before it is answered.
    requests: Receiver<String>,
}

impl Server {
    fn answering(status: &str) -> Self {
        let (listener, (sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let answer = format!("HTTP/1.1 {status}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map_while(Result::ok) {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                _ = sender.send(lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join("\n"));
                _ = stream.write_all(answer.as_bytes());
            }
        });
        Self { url, requests }
    }

    #[track_caller]
    fn assert_unused(&self) {
        assert_eq!(self.requests.try_recv().ok(), None);
    }

    /// `countersign`, in an environment that names this server as the proxy for everything.
    fn program_behind(&self) -> Command {
        let mut command = Command::new(program("countersign"));
        command.env_clear().envs(["HTTP_PROXY", "https_proxy", "ALL_PROXY"].map(|name| (name, &self.url)));
        command
    }

    fn verify_behind(&self, endpoint: &str) -> Command {
        let mut command = self.program_behind();
        command.envs([
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "key"),
            ("AWS_SESSION_TOKEN", TOKEN),
        ]);
        command.args(["backup", "verify", "s3://bucket/a", "--endpoint", endpoint]);
        command
    }
}

#[test]
fn s3_is_reached_directly_whatever_the_proxy_variables_say() {
    let [proxy, store] = [NOT_FOUND; 2].map(Server::answering);
    assert_refused(proxy.verify_behind(&store.url).output().unwrap(), "has no manifest");
    proxy.assert_unused();
    assert!(store.requests.try_recv().unwrap().contains(TOKEN));
}

#[test]
fn a_redirect_from_s3_is_not_followed() {
    let elsewhere = Server::answering(NOT_FOUND);
    let store = Server::answering(&format!("307 Temporary Redirect\r\nlocation: {}/bucket/a", elsewhere.url));
    let output = elsewhere.verify_behind(&store.url).env("NO_PROXY", "127.0.0.1").output().unwrap();
    elsewhere.assert_unused();
    assert_refused(output, "307");
}

#[test]
fn a_named_proxy_only_relays_tls() {
    let [proxy, store] = [NOT_FOUND; 2].map(Server::answering);
    let through = |endpoint: &str| {
        let mut command = proxy.verify_behind(endpoint);
        command.args(["--proxy", &proxy.url]);
        command
    };
    assert_refused(through(&store.url).output().unwrap(), "must be an https:// URL");
    proxy.assert_unused();

    let mut group = Group::default();
    group.start(&mut through(&store.url.replace("http", "https")));
    let request = proxy.requests.recv_timeout(PATIENCE).unwrap();
    assert!(request.starts_with("CONNECT 127.0.0.1:") && !request.contains(TOKEN), "{request}");
    store.assert_unused();
}

#[test]
fn s3_without_credentials_or_an_endpoint_is_refused_before_any_connection() {
    let server = Server::answering(NOT_FOUND);
    let run = |arguments: &[&str]| {
        server.program_behind().args(["backup", "verify"]).args(arguments).output().unwrap()
    };
    assert_refused(run(&["s3://bucket/a", "--endpoint", &server.url]), "set AWS_ACCESS_KEY_ID");
    assert_refused(run(&["s3://bucket/a"]), "give --endpoint");
    assert_refused(run(&["ftp://bucket/a"]), "neither a folder nor");
    server.assert_unused();
}

#[test]
fn the_webhook_is_called_directly_whatever_the_proxy_variables_say() {
    let (cluster, receiver) = (cluster(1, &[]), Server::answering("200 OK"));
    let hook = cluster.scratch().join("hook");
    fs::write(&hook, format!("{}/secret-path", receiver.url)).unwrap();
    let (mut console, mut group) = (receiver.program_behind(), Group::default());
    console.args([
        "console",
        "--listen=127.0.0.1:0",
        "--webhook-file",
        text(&hook),
        "--dir",
        text(cluster.dir()),
    ]);
    group.start(&mut console);
    // The receiver is the proxy too, and as that it would be sent the whole URL.
    let request = receiver.requests.recv_timeout(PATIENCE).unwrap();
    assert!(request.starts_with("POST /secret-path "), "{request}");
}

#[test]
fn every_file_that_a_command_writes_is_for_its_owner_only() {
    let cluster = cluster(2, &[]);
    let [place, log, alerts, splits] =
        ["backup", "log", "alerts", "splits"].map(|name| cluster.scratch().join(name));
    fs::create_dir(&place).unwrap();
    assert_done(cluster.run(&["backup", "create", "--to", text(&place)]));
    let stored = ["manifest", "parts", &object(&place, "parts", 0)].map(|name| place.join(name));
    let exports = [&log, &alerts, &splits];
    // The second time, each export takes the place of an empty file that anyone could read.
    for _ in 0..2 {
        assert_done(cluster.run(&["audit", "--export", text(&log)]));
        assert_done(cluster.run(&["alerts", "--export", text(&alerts)]));
        assert_done(verify(&[text(&place), "--split-keys", text(&splits)]));
        for path in stored.iter().chain(exports).chain([&cluster.member("router1").log]) {
            assert_eq!(fs::metadata(path).unwrap().mode() & 0o077, 0, "{path:?}");
        }
        assert_refused(cluster.run(&["audit", "--export", text(&log)]), "choose a new name");
        assert_refused(cluster.run(&["alerts", "--export", text(&alerts)]), "choose a new name");
        assert_refused(verify(&[text(&place), "--split-keys", text(&splits)]), "choose a new name");
        for path in exports {
            fs::write(path, "").unwrap();
            fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
        }
    }

    let (charter, key) = cluster.credentials("n1");
    assert_refused(cluster.run(&["audit", "--export", text(&charter)]), "choose a new name");
    assert_refused(cluster.run(&["alerts", "--export", text(&key)]), "choose a new name");
    assert_refused(verify(&[text(&place), "--split-keys", text(&key)]), "choose a new name");
}

/// Serves a folder, but breaks off each part after `most` bytes. It names no ETag, so the library does not mend that,
/// just as it does not once a request is two minutes old.
fn serve_with_breaks(folder: PathBuf, most: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map_while(Result::ok) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let name = head[0].split(' ').nth(1).unwrap().strip_prefix("/bucket/a/").unwrap();
            let whole = fs::read(folder.join(name)).unwrap();
            let range = head.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
            let (from, size) = (range.map_or(0, |(from, _)| from.parse().unwrap()), whole.len());
            let status = match range {
                Some(_) => format!("206 Partial Content\r\ncontent-range: bytes {from}-{}/{size}", size - 1),
                None => "200 OK".to_owned(),
            };
            let head =
                format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\nconnection: close\r\n\r\n", size - from);
            let body = &whole[from..size.min(from + if name.starts_with("parts/") { most } else { size })];
            _ = stream.write_all(&[head.as_bytes(), body].concat());
        }
    });
    url
}

#[test]
fn a_download_that_breaks_goes_on_from_where_it_was_and_is_never_called_damage() {
    let cluster = cluster(1, &[]);
    let place = cluster.scratch().join("backup");
    cluster.client().insist(&[&b"SET"[..], b"large", &[7; 100_000]]);
    assert_done(cluster.run(&["backup", "create", "--to", text(&place)]));
    let verify =
        |most| Server::answering(NOT_FOUND).verify_behind(&serve_with_breaks(place.clone(), most)).output();
    assert_done(verify(9_000).unwrap());
    assert_refused(verify(0).unwrap(), "cannot read parts/");
}

#[test]
fn an_export_takes_the_place_of_no_earlier_file() {
    let (cluster, scratch) = (cluster(1, &[]), tempfile::tempdir().unwrap());
    let export = scratch.path().join("export");
    let earlier = b"an operator's notes";
    fs::write(&export, earlier).unwrap();
    for command in ["alerts", "audit"] {
        assert_refused(cluster.run(&[command, "--export", text(&export)]), "choose a new name");
    }
    drop(cluster);
    assert!(fs::read(&export).unwrap() == earlier, "the earlier file is gone");
}
