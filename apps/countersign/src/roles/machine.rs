//! How much memory a node takes unless it is told.

use std::fs;
use std::net::{IpAddr, UdpSocket};
use std::path::Path;

use countersign_types::{Charter, Member, Role, Standing};

use super::node::LEAST_MEMORY;

/// The rest is for the kernel's page cache, and for the machine's other processes.
const NODES_PART: u64 = 2;

/// What `/proc/self/ns/pid` names outside any container. The kernel fixes the number.
const HOST_NAMESPACE: &str = "pid:[4026531836]";

/// How many nodes share a node's machine, itself included.
#[derive(Clone, Copy)]
pub struct Neighbours {
    known: u64,
    /// Containers have addresses of their own, so any node of the rack may be on this machine.
    in_rack: u64,
}

pub const ALONE: Neighbours = Neighbours { known: 1, in_rack: 1 };

pub fn default_memory(nodes: Neighbours) -> usize {
    let share = share_in(Path::new("/"), nodes).unwrap_or(0) / NODES_PART;
    share.max(LEAST_MEMORY.as_u64()) as usize
}

/// The least that the machine, or any cgroup above this process, has for one of the nodes.
fn share_in(root: &Path, Neighbours { known: nodes, in_rack }: Neighbours) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let machine = read("proc/meminfo".as_ref());
    let machine_kib: Option<u64> = machine.split_whitespace().nth(1).and_then(|word| word.parse().ok());
    let mut shares = Vec::new();
    for line in read("proc/self/cgroup".as_ref()).lines() {
        let (mount, file, own) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", own] => ("sys/fs/cgroup", "memory.max", own),
            [_, "memory", own] => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", own),
            _ => continue,
        };
        // In a container only the last of these may exist, and is then the container's own.
        for group in Path::new(own.trim_start_matches('/')).ancestors().map(|it| Path::new(mount).join(it)) {
            let is_alone = read(&group.join("cgroup.procs")).trim() == std::process::id().to_string();
            let limit = read(&group.join(file)).trim().parse::<u64>();
            shares.extend(limit.map(|bytes| if is_alone { bytes } else { bytes / nodes }));
        }
    }
    let machine_bytes = machine_kib? << 10;
    let is_contained =
        fs::read_link(root.join("proc/self/ns/pid")).is_ok_and(|it| it != Path::new(HOST_NAMESPACE));
    let is_limited = shares.iter().any(|&bytes| bytes < machine_bytes);
    shares.push(machine_bytes / if is_contained && !is_limited { nodes.max(in_rack) } else { nodes });
    shares.into_iter().min()
}

/// A node is known to be here if it has the same host as `own`, or an IP address of this machine.
pub fn nodes_beside(own: &Member, charter: &Charter) -> Neighbours {
    fn host(member: &Member) -> &str {
        member.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
    }
    // Only a local address can be bound. Nothing is sent.
    let is_local = |host: &str| host.parse::<IpAddr>().is_ok_and(|ip| UdpSocket::bind((ip, 0)).is_ok());
    let nodes = charter.members.iter().filter(|it| it.role == Role::Node && it.standing != Standing::Retired);
    let known = nodes.clone().filter(|node| host(node) == host(own) || is_local(host(node))).count();
    Neighbours {
        known: known.max(1) as u64,
        in_rack: nodes.filter(|node| node.rack == own.rack).count() as u64,
    }
}

#[test]
fn nodes_share_the_machine_and_each_limit_above_them_but_not_a_limit_of_their_own() {
    const GIB: u64 = 1 << 30;
    let root = tempfile::tempdir().unwrap();
    let write = |path: &str, text: &dyn std::fmt::Display| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format!("{text}\n")).unwrap();
        share_in(root.path(), Neighbours { known: 4, in_rack: 16 }).map(|bytes| bytes / GIB)
    };
    assert_eq!(write("proc/self/cgroup", &"4:memory:/gone/away\n0::/nodes/n1"), None);
    assert_eq!(write("proc/meminfo", &"MemTotal:  134217728 kB\nMemFree: 1 kB"), Some(32));
    assert_eq!(write("sys/fs/cgroup/nodes/n1/memory.max", &"max"), Some(32));
    fs::create_dir(root.path().join("proc/self/ns")).unwrap();
    std::os::unix::fs::symlink("pid:[4026532000]", root.path().join("proc/self/ns/pid")).unwrap();
    assert_eq!(write("sys/fs/cgroup/nodes/memory.max", &"max"), Some(8), "a container with no limit");
    assert_eq!(write("sys/fs/cgroup/nodes/memory.max", &(64 * GIB)), Some(16));
    assert_eq!(write("sys/fs/cgroup/nodes/n1/memory.max", &(12 * GIB)), Some(3));
    assert_eq!(write("sys/fs/cgroup/nodes/n1/cgroup.procs", &std::process::id()), Some(12));
    assert_eq!(write("sys/fs/cgroup/memory/memory.limit_in_bytes", &(8 * GIB)), Some(2));
}
