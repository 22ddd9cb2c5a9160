//! What anyone can do without a key: connect to a listener, or send a stray signal.

use std::collections::VecDeque;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use countersign_faults::Fault;
use countersign_testkit::Spec;

use crate::{arguments, start};

const FILE_LIMIT: usize = 200;

/// Keeps more connections open than the listener may have files. Half of them begin a TLS record, and stall.
fn crowd(address: SocketAddr, is_over: &AtomicBool) {
    let mut sockets = VecDeque::new();
    for number in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
        if let Ok(mut socket) = TcpStream::connect_timeout(&address, Duration::from_secs(1)) {
            socket.write_all(&b"\x16\x03\x01\x10"[..number % 2 * 4]).ok();
            sockets.push_front(socket);
            sockets.truncate(FILE_LIMIT + 50);
        }
        thread::sleep(Duration::from_millis(2));
    }
}

struct Raise<'a>(&'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A repair needs new files on nodes and approvers, and a restart needs new links.
#[test]
fn strangers_never_take_the_descriptors_that_nodes_and_approvers_need() {
    let mut rig = start(Spec { nodes: 4, racks: 4, ..Spec::default() });
    let (crowded, mut addresses) = (arguments("n1 a1 a2"), Vec::new());
    for name in crowded.chunks(1) {
        let argv = rig.cluster.argv_mut(&name[0]);
        addresses.push(
            argv.iter().skip_while(|argument| *argument != "--listen").nth(1).unwrap().parse().unwrap(),
        );
        argv.splice(..0, arguments(&format!("prlimit --nofile={FILE_LIMIT}")));
        rig.cluster.terminate(name);
        rig.restart(name);
        rig.wait_until_healthy();
    }

    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _ends_the_crowd = Raise(is_over);
        addresses.into_iter().for_each(|address| _ = scope.spawn(move || crowd(address, is_over)));
        let (lost, restarted) = (arguments("n4"), arguments("router1 c1"));
        rig.inject(Fault::Kill, &restarted);
        rig.heal(Fault::Kill, &restarted);
        rig.inject(Fault::Kill, &lost);
        rig.cluster.wait_for_status("the node is repaired", |status| {
            for name in &crowded {
                assert!(rig.cluster.is_running(name), "{name} has ended");
                let open = fs::read_dir(format!("/proc/{}/fd", rig.cluster.pid(name))).unwrap().count();
                assert!(open < FILE_LIMIT, "{name} has no descriptor left");
            }
            status.node("n4").copies == 0 && status.moves_open == 0
        });
        rig.heal(Fault::Kill, &lost);
        rig.write_everywhere();
        rig.wait_until_healthy();
    });
    rig.finish();
}

#[test]
fn sighup_stops_no_role() {
    let rig = start(Spec { nodes: 3, racks: 3, ..Spec::default() });
    rig.cluster.reload(&rig.cluster.names(|_| true));
    rig.finish();
}
