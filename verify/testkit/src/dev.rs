//! Starts and stops `countersign dev`. Every test's cluster begins here, in whatever language the test is written.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;

use crate::process::{Group, Handle};
use crate::reservation::{PORTS_PER_CLUSTER, Reservation};
use crate::{PATIENCE, eventually};

/// The last ports of a cluster's block are its routers'.
const MAX_ROUTERS: u16 = 10;

pub struct Dev(pub(crate) Handle);

impl Dev {
    /// Runs a `dev` command on the reserved ports, and waits until every range serves. It prints to the file `output`.
    pub fn start(command: &mut Command, ports: &Reservation, group: &mut Group, output: &Path) -> Self {
        command.arg(format!("--base-port={}", ports.first_port));
        command.arg(format!("--port={}", first_router_port(ports)));
        let dev = group.spawn_to(command, File::create(output).expect("dev's output can be saved"));
        eventually("dev is ready", || {
            let printed = fs::read_to_string(output).expect("dev prints text");
            assert!(!dev.ends_within(Duration::ZERO), "dev ended early:\n{printed}");
            if printed.lines().any(|line| line.starts_with("ready")) { Ok(()) } else { Err(printed) }
        });
        Self(dev)
    }

    /// Sends SIGTERM, and waits for it to end.
    pub fn stop(self) {
        self.0.signal(Signal::TERM);
        assert!(self.0.ends_within(PATIENCE), "dev ignores SIGTERM");
    }

    /// Two reserved ports that the cluster leaves to its test.
    pub fn spare_ports(ports: &Reservation) -> [u16; 2] {
        [1, 2].map(|below| first_router_port(ports) - below)
    }
}

fn first_router_port(ports: &Reservation) -> u16 {
    ports.first_port + PORTS_PER_CLUSTER - MAX_ROUTERS
}
