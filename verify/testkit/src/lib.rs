//! Runs real clusters for tests, and knows them only as a user does: through the programs, their JSON
//! and RESP. Whatever goes wrong here panics, and a failed test leaves its cluster's folder behind.
//!
//! ```no_run
//! use countersign_testkit::{Cluster, Load, LoadSpec, Spec};
//!
//! let mut cluster = Cluster::start(Spec::default());
//! let load = Load::start(&cluster, LoadSpec::default());
//! load.wait_for_writes(1000);
//! cluster.kill(&cluster.rack("r1"));
//! cluster.wait_until_repaired();
//! load.finish();
//! cluster.assert_clean();
//! ```

mod answers;
mod client;
mod cluster;
mod dev;
mod load;
mod process;
mod programs;
mod reservation;
mod standstills;

use std::time::{Duration, Instant};

pub use answers::{Alert, Audit, Dial, Location, NodeStatus, Status};
pub use client::{Client, Reply, Routers};
pub use cluster::{Cluster, Member, Spec};
pub use dev::Dev;
pub use load::{Counts, Load, LoadSpec, spread_key};
pub use process::Group;
pub use programs::program;
pub use reservation::Reservation;
pub use standstills::{Lacking, ran_since, watch_for_standstills};

/// How long a test waits for something that must happen. It marks a hang, and is no speed target.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Repeats `attempt` until it succeeds, and panics with its last complaint after [`PATIENCE`].
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(complaint) => assert!(Instant::now() < deadline, "gave up waiting until {what}: {complaint}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
