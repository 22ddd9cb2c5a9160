//! More clients than a router has descriptors or memory for.

use std::io::Write;
use std::net::TcpStream;

use countersign_testkit::{Client, Cluster, Reply, eventually, spread_key};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};

use crate::{ROUTER, info, small_cluster};

const FILE_LIMIT: u64 = 200;

fn limit_files(cluster: &Cluster) {
    let limit = Rlimit { current: Some(FILE_LIMIT), maximum: Some(FILE_LIMIT) };
    prlimit(Pid::from_raw(cluster.pid(ROUTER) as i32), Resource::Nofile, limit).unwrap();
}

fn number(client: &mut Client, field: &str) -> u64 {
    info(client, field).unwrap().parse().unwrap()
}

/// `INFO` gives what the router last gathered from its threads, so it lags.
fn wait_until_counted(client: &mut Client, refused: u64) {
    eventually("the refused clients are counted", || {
        let counted = number(client, "rejected_connections");
        (counted >= refused).then_some(()).ok_or(format!("{counted} of {refused}"))
    });
}

/// The router must dial each node again, and needs a descriptor for that.
fn restart_the_nodes_and_write_to_every_range(
    cluster: &mut Cluster,
    client: &mut Client,
    mut crowd: impl FnMut(),
) {
    let nodes = cluster.with_role("node");
    cluster.kill(&nodes);
    crowd();
    cluster.restart(&nodes);
    for number in 0..32 {
        assert_eq!(client.insist(&["SET", &spread_key(number, 32, "x"), "written"]), Reply::ok());
    }
}

#[test]
fn users_beyond_the_file_limit_are_refused_and_counted_and_the_others_are_served() {
    let mut cluster = small_cluster();
    let (mut first, routers) = (cluster.client(), cluster.routers().clone());
    limit_files(&cluster);
    let (mut admitted, mut refused) = (Vec::new(), 0);
    restart_the_nodes_and_write_to_every_range(&mut cluster, &mut first, || {
        for _ in 0..FILE_LIMIT + 50 {
            match routers.try_connect(0) {
                Ok(client) => admitted.push(client),
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => panic!("a client hangs"),
                Err(_) => refused += 1,
            }
        }
    });
    assert!(refused >= 50 && admitted.len() >= 50, "{refused} were refused and {} admitted", admitted.len());
    wait_until_counted(&mut first, refused);
    drop(admitted);
    assert_eq!(cluster.client().insist(&["GET", &spread_key(0, 32, "x")]), Reply::bulk("written"));
}

#[test]
fn clients_that_never_log_in_keep_no_user_out() {
    let mut cluster = small_cluster();
    let (mut first, routers) = (cluster.client(), cluster.routers().clone());
    let crowd =
        || (0..2 * FILE_LIMIT).map(|_| TcpStream::connect(routers.addresses[0]).unwrap()).collect::<Vec<_>>();
    // These are in before the limit falls, as when a growing charter needs more links.
    let mut silent = crowd();
    limit_files(&cluster);
    restart_the_nodes_and_write_to_every_range(&mut cluster, &mut first, || silent.extend(crowd()));
    let users: Vec<_> = (0..20).map(|_| routers.try_connect(0).expect("a user gets in")).collect();
    for mut client in users {
        assert_eq!(client.insist(&["GET", &spread_key(0, 32, "x")]), Reply::bulk("written"));
    }
    wait_until_counted(&mut first, 3 * FILE_LIMIT);
}

#[test]
fn clients_that_never_log_in_hold_little_memory() {
    const CLIENTS: usize = 3_000;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let cluster = small_cluster();
    let mut user = cluster.client();
    let unfinished_line = vec![b'x'; 60 << 10];
    let begin = |_| {
        let mut stream = TcpStream::connect(cluster.routers().addresses[0]).unwrap();
        // This fails if the router has closed the connection already.
        let _ = stream.write_all(&unfinished_line);
        stream
    };
    let _crowd: Vec<_> = (0..CLIENTS).map(begin).collect();
    eventually("the excess is closed", || {
        assert!(number(&mut user, "client_buffered_bytes") < 70 << 20);
        let evicted = number(&mut user, "evicted_clients");
        if evicted > CLIENTS as u64 / 2 { Ok(()) } else { Err(format!("{evicted} so far")) }
    });
    assert_eq!(cluster.client().insist(&["SET", "a", "1"]), Reply::ok());
}
