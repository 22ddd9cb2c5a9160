use std::io::{BufRead, BufReader};

use countersign_credentials::Credentials;
use countersign_disk::memory::MemoryDisk;
use countersign_testkit::{Cluster, PATIENCE, Spec};

use super::*;
use crate::users;

/// Connects, sends `PING`, and returns the connection with the first line that comes back.
fn knock(gateway: &mut Gateway) -> (std::net::TcpStream, String) {
    let stream = std::net::TcpStream::connect(gateway.address()).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            // A client that is turned away may find the socket closed already.
            let _ = (&stream).write_all(b"PING\r\n");
            BufReader::new(&stream).lines().next().unwrap().unwrap()
        });
        while !client.is_finished() {
            gateway.turn().unwrap();
        }
        (stream.try_clone().unwrap(), client.join().unwrap())
    })
}

/// Few machines let a test open 65,536 connections, so all but one are only counted.
#[test]
fn the_last_slot_serves_and_the_next_client_is_turned_away_until_it_is_free() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let (charter, key) = cluster.credentials(&cluster.with_role("router")[0]);
    let start = Credentials::load(&key, &charter).unwrap().start();
    let network = Network::new(start.identity.clone(), start.charter.clone(), None).unwrap();
    let router = Router::open(start, Box::new(MemoryDisk::new(0).files()), countersign_net::now()).unwrap();
    let users = vec![users::create("default", b"sesame")];
    let config = Config { listen: ([127, 0, 0, 1], 0).into(), users, tls: None, threads: 3 };
    let mut gateway = Gateway::bind(config, network, router).unwrap();
    gateway.dealt = vec![OWN_CONNECTIONS, MAX_CONNECTIONS / 2, MAX_CONNECTIONS / 2 - OWN_CONNECTIONS - 1];

    let (last, reply) = knock(&mut gateway);
    assert!(reply.starts_with("-NOAUTH"), "{reply}");
    assert_eq!(knock(&mut gateway).1, "-ERR max number of clients reached");
    assert_eq!(gateway.stats.rejected, 1);

    drop(last);
    while gateway.loads().sum::<usize>() == MAX_CONNECTIONS {
        gateway.turn().unwrap();
    }
    assert!(knock(&mut gateway).1.starts_with("-NOAUTH"));
}
