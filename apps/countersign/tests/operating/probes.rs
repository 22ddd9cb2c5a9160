//! What load balancers, systemd and containers need of each role.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixDatagram;
use std::process::Command;

use countersign_testkit::{Cluster, Group, PATIENCE, Reservation, Spec, eventually, program};

/// A container's namespaces, which need no privileges. Its first process is what follows these words.
const CONTAINER: [&str; 7] =
    ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child"];

fn small_cluster() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() })
}

#[track_caller]
fn await_answer(port: u16, path: &str, status: &str, text: &str) {
    let get = || {
        let (mut socket, mut answer) = (TcpStream::connect(("127.0.0.1", port))?, String::new());
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        socket.read_to_string(&mut answer).map(|_| answer)
    };
    eventually(&format!("{path} gives {status} {text}"), || {
        let answer = get().map_err(|error| error.to_string())?;
        (answer.split(' ').nth(1) == Some(status) && answer.contains(text)).then_some(()).ok_or(answer)
    });
}

#[test]
fn each_role_is_ready_exactly_while_it_can_do_its_job() {
    let (mut cluster, ports) = (small_cluster(), Reservation::without_turn());
    let [node, approver, coordinator, router] = [0, 1, 2, 3].map(|offset| ports.first_port + offset);
    for (name, port) in [("n1", node), ("a1", approver), ("c1", coordinator), ("router1", router)] {
        let path = cluster.scratch().join(name);
        let systemd = UnixDatagram::bind(&path).unwrap();
        systemd.set_read_timeout(Some(PATIENCE)).unwrap();
        cluster.argv_mut(name).splice(..0, ["env".into(), format!("NOTIFY_SOCKET={}", path.display())]);
        cluster.restart_with(name, &["--probe-listen", &format!("127.0.0.1:{port}")]);
        let mut news = [0; 256];
        while !String::from_utf8_lossy(&news).contains("READY=1") {
            systemd.recv(&mut news).unwrap();
        }
        await_answer(port, "/ready", "200", "ready");
    }

    // Reads and writes need no approver.
    cluster.pause(&["a2", "a3", "a4"]);
    [approver, coordinator]
        .into_iter()
        .for_each(|port| await_answer(port, "/ready", "503", "too few approvers"));
    await_answer(approver, "/live", "200", "");
    [node, router].into_iter().for_each(|port| await_answer(port, "/ready", "200", ""));

    // No client asks the router anything, so it must find this out by itself.
    cluster.pause(&["n2", "n3"]);
    await_answer(router, "/ready", "503", "too few nodes");
    await_answer(node, "/ready", "503", "not ready");
    cluster.resume(&["a2", "a3", "a4", "n2", "n3"]);
    [node, approver, coordinator, router]
        .into_iter()
        .for_each(|port| await_answer(port, "/ready", "200", ""));
}

/// Each gets its keys as Kubernetes gives secrets: readable by all, behind links, on a read-only file system in memory.
#[test]
fn each_role_runs_as_a_containers_first_process_and_ends_at_sigterm() {
    const ENTRY: &str = r#"set -e; keys=$1/keys secrets=$1/secrets; shift
        mount -t tmpfs none $secrets; cp $keys/* $secrets; chmod 644 $secrets/*; mount -o remount,ro,bind $secrets
        mount -t tmpfs none $keys; ln -s $secrets/* $keys; mount -o remount,ro,bind $keys
        exec "$@""#;
    let (cluster, ports, mut group) = (small_cluster(), Reservation::without_turn(), Group::default());
    fs::create_dir(cluster.dir().join("secrets")).unwrap();
    let (probe, page) = (ports.first_port, format!("--listen=127.0.0.1:{}", ports.first_port + 1));
    let [own, dir] = [&program("countersign"), cluster.dir()].map(|path| path.display().to_string());
    for name in ["n1", "a1", "c1", "router1", "console"] {
        let argv = match name {
            "console" => vec![own.clone(), name.into(), page.clone(), format!("--dir={dir}")],
            _ => {
                cluster.terminate(&[name]);
                cluster.member(name).argv.clone()
            }
        };
        let pid_file = cluster.scratch().join("container");
        let mut command = Command::new("sh");
        command.args(["-c", r#"echo $$ >"$0"; exec "$@""#]).arg(&pid_file).args(CONTAINER);
        command.args(["sh", "-c", ENTRY, "entry", &dir]).args(argv);
        group.start(command.env("COUNTERSIGN_PROBE_LISTEN", format!("127.0.0.1:{probe}")));
        await_answer(probe, "/ready", "200", "");

        let outer = fs::read_to_string(pid_file).unwrap().trim().to_owned();
        let first = fs::read_to_string(format!("/proc/{outer}/task/{outer}/children")).unwrap();
        let first = rustix::process::Pid::from_raw(first.trim().parse().unwrap()).unwrap();
        rustix::process::kill_process(first, rustix::process::Signal::TERM).unwrap();
        eventually(&format!("{name} has ended"), || {
            TcpStream::connect(("127.0.0.1", probe)).err().ok_or("it still listens".to_owned())
        });
    }
}
