//! A running console, and a receiver for its webhook.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;

use base64::prelude::{BASE64_STANDARD, Engine};
use countersign_testkit::{Cluster, Group, PATIENCE, eventually, program};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Few enough that a test can open more connections than the console could hold.
pub const FILE_LIMIT: usize = 128;

pub struct Console {
    pub address: SocketAddr,
    pub password: String,
    pid: Pid,
    _group: Group,
}

impl Console {
    /// What it prints goes to `console.out` in the cluster's scratch folder.
    pub fn start(cluster: &Cluster, arguments: &[&str]) -> Self {
        Self::start_in(cluster.dir(), cluster.scratch(), arguments)
    }

    pub fn start_in(dir: &Path, scratch: &Path, arguments: &[&str]) -> Self {
        let (group, mut shell) = (Group::default(), Command::new("sh"));
        let script = format!(r#"ulimit -n {FILE_LIMIT}; "$0" "$@" >console.out 2>&1 & printf $!"#);
        shell.args(["-c", &script]).arg(program("countersign"));
        shell.args(["console", "--json", "--listen=127.0.0.1:0", "--dir"]).arg(dir).args(arguments);
        let pid = group.run(shell.env_clear().current_dir(scratch)).stdout;
        let pid = Pid::from_raw(String::from_utf8(pid).unwrap().parse().unwrap()).unwrap();
        let ready: Value = eventually("the console is ready", || {
            let printed = fs::read_to_string(scratch.join("console.out")).unwrap_or_default();
            printed.lines().find_map(|line| serde_json::from_str(line).ok()).ok_or(printed)
        });
        let address = ready["url"].as_str().unwrap().split('/').nth(2).unwrap().parse().unwrap();
        let password = fs::read_to_string(ready["password_file"].as_str().unwrap()).unwrap();
        Self { address, password, pid, _group: group }
    }

    /// The receiver fails its first call, so the one that this waits for is its repeat.
    pub fn with_webhook(cluster: &Cluster) -> (Self, mpsc::Receiver<Value>) {
        let (receiver, calls) = receive_calls();
        fs::write(cluster.scratch().join("hook"), format!("http://{receiver}/secret-path\n")).unwrap();
        let console = Self::start(cluster, &["--webhook-file=hook"]);
        let first = calls.recv_timeout(PATIENCE).expect("the webhook is called");
        assert!(first["text"].as_str().unwrap().starts_with("Countersign cluster"));
        (console, calls)
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(self.pid, signal).unwrap();
    }

    pub fn open_descriptors(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.pid.as_raw_nonzero())).unwrap().count()
    }

    pub fn metrics(&self) -> String {
        self.ask("GET /metrics", &self.password)
    }

    pub fn json(&self, path: &str) -> Value {
        let response = self.ask(&format!("GET {path}"), &self.password);
        assert!(response.contains(" 200 OK"), "{path}: {response}");
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    }

    pub fn ask(&self, request: &str, password: &str) -> String {
        let stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        exchange(stream, request, password)
    }

    /// Waits until the sum of the samples that begin with `series` is as wanted.
    #[track_caller]
    pub fn wait_for_metric(&self, series: &str, wanted: impl Fn(f64) -> bool) {
        eventually(series, || {
            let metrics = self.metrics();
            let samples = metrics.lines().filter(|line| line.starts_with(&format!("countersign_{series}")));
            let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
            values.reduce(|sum, value| sum + value).filter(|&sum| wanted(sum)).map(drop).ok_or(metrics)
        })
    }
}

pub fn exchange(mut stream: impl Read + Write, request: &str, password: &str) -> String {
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
