//! A real router's port: reloads, certificates, the access log, and more clients than it has room for.

mod access;
mod crowds;
mod logs;
mod powers;
mod reloads;

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use countersign_testkit::{Client, Cluster, Reply, Spec, eventually, program};
use serde_json::Value;

const ROUTER: &str = "router1";

fn small_cluster() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() })
}

/// Runs `countersign user` on the cluster's file, and gives what it printed or complained of.
fn user(cluster: &Cluster, arguments: &[&str], input: &str) -> Result<String, String> {
    let mut command = Command::new(program("countersign"));
    command.args(["user", "--users"]).arg(cluster.dir().join("users.toml")).args(arguments);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

/// Sends the router SIGHUP, and gives a connection of the user once the router knows its password.
fn reload_and_log_in(cluster: &Cluster, name: &str, password: &str) -> Client {
    let mut client = cluster.client();
    cluster.reload(&[ROUTER]);
    eventually("the router has read the users file", || match client.insist(&["AUTH", name, password]) {
        Reply::Status(_) => Ok(()),
        refusal => Err(format!("{refusal:?}")),
    });
    client
}

/// The replies to commands that semicolons separate. An error is given by its first word.
fn replies(client: &mut Client, commands: &str) -> String {
    let reply = |command: &str| {
        let reply = client.insist(&command.split_whitespace().collect::<Vec<_>>());
        reply.error_code().map_or_else(|| format!("{reply:?}"), |code| format!("-{code}"))
    };
    commands.split(';').map(reply).collect::<Vec<_>>().join(" ")
}

/// The value of one field of `INFO`.
fn info(client: &mut Client, field: &str) -> Result<String, String> {
    let Reply::Bulk(text) = client.insist(&["INFO", "all"]) else { panic!("INFO is text") };
    let text = String::from_utf8(text).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':')).map(str::to_owned);
    value.ok_or(text)
}

fn wait_for_health(cluster: &Cluster, what: &str, holds: impl Fn(&str) -> bool) {
    eventually(&format!("health shows {what}"), || {
        let printed = String::from_utf8(cluster.run(&["health", "--json"]).stdout).unwrap();
        if holds(&printed) { Ok(()) } else { Err(printed) }
    });
}

fn router_log(cluster: &Cluster) -> Vec<Value> {
    let log = fs::read_to_string(&cluster.member(ROUTER).log).unwrap();
    log.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}
