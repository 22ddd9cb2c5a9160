//! How many descriptors a process can let others take, and still have those that it needs.

use countersign_types::disk::open_tables;
use countersign_types::{Charter, Role};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::limits::{BASIC_DESCRIPTORS, DESCRIPTORS_PER_MEMBER, LEAST_SPARE_PART, STORE_DESCRIPTORS};

/// They take 256 KiB of the kernel's memory.
const PREPARED_DESCRIPTORS: usize = 1 << 15;

/// How many sockets a process in this role may have open for outsiders, such as a router's clients. The answer
/// follows the charter and the limit on open files, so ask again from time to time.
pub fn spare(charter: &Charter, role: Role) -> usize {
    spare_beyond(needed(charter, role))
}

/// The most that the role's own work takes.
pub(crate) fn needed(charter: &Charter, role: Role) -> usize {
    let tables = open_tables(getrlimit(Resource::Nofile).maximum);
    // Its carrier may have a link to each node, and one from each.
    let carried = 2 * charter.with_role(Role::Node).count();
    let of_node = if role == Role::Node { STORE_DESCRIPTORS + tables + carried } else { 0 };
    BASIC_DESCRIPTORS + of_node + DESCRIPTORS_PER_MEMBER * charter.serving().count()
}

pub(crate) fn spare_beyond(needed: usize) -> usize {
    let limit = limit();
    limit.saturating_sub(needed).max(limit / LEAST_SPARE_PART)
}

fn limit() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// Has the kernel enlarge the process's table of descriptors now. Call it before a second thread starts.
///
/// From then on each doubling of that table waits for every core, for 15 to 60 ms, and so does any thread that opens a file
/// or accepts a connection meanwhile.
pub fn enlarge_table() {
    raise_limit(0);
    let last = limit().min(PREPARED_DESCRIPTORS).saturating_sub(1);
    // The table stays as large when the copy is closed. If there can be none, it grows as it is needed.
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last as i32).ok();
}

/// The usual soft limit of 1,024 is less than a large cluster's links and a store's tables need.
pub(crate) fn raise_limit(needed: usize) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    if limit() < needed {
        tracing::warn!(limit = limit(), needed, "the limit on open files is less than this process may need");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn the_table_stays_large() {
    enlarge_table();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")?.trim().parse().ok());
    assert!(size >= Some(limit().min(PREPARED_DESCRIPTORS)), "{size:?}");
}
