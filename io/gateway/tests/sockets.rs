//! A gateway in this process, in front of a real cluster, with clients that behave well and badly.

use std::collections::{HashMap, HashSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use countersign_credentials::{Credentials, write_private};
use countersign_gateway::{Config, Gateway, GatewayError, Threads, TlsFiles, User, users};
use countersign_memory::MemoryDisk;
use countersign_net::Network;
use countersign_router::Router;
use countersign_testkit::{Client, Cluster, PATIENCE, Reply, Spec, eventually};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

const PASSWORD: &str = "sesame";
const MIB: usize = 1 << 20;

fn small_cluster() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 8, ..Spec::default() })
}

fn plain_config() -> Config {
    let users = vec![users::create("default", PASSWORD.as_bytes())];
    Config {
        listen: ([127, 0, 0, 1], 0).into(),
        users,
        tls: None,
        threads: Threads::exactly(3),
        access: Default::default(),
    }
}

fn bind(cluster: &Cluster, config: Config) -> Result<Gateway, GatewayError> {
    let (charter, key) = cluster.credentials(&cluster.with_role("router")[0]);
    let start = Credentials::load(&key, &charter).unwrap().start();
    let network = Network::new(start.identity.clone(), start.charter.clone(), None).unwrap();
    let router = Router::open(start, Box::new(MemoryDisk::new(0).files()), countersign_net::now()).unwrap();
    Gateway::bind(config, network, router)
}

struct Served {
    address: SocketAddr,
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Result<(), GatewayError>>,
}

impl Served {
    fn start(cluster: &Cluster, config: Config) -> Self {
        Self::run(bind(cluster, config).unwrap())
    }

    fn run(gateway: Gateway) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let (address, stopped) = (gateway.address(), stop.clone());
        Self { address, stop, thread: thread::spawn(move || gateway.run(&stopped)) }
    }

    fn client(&self) -> Client {
        Client::connect(self.address, PASSWORD).unwrap()
    }

    /// A connection that has sent `bytes`.
    fn raw(&self, bytes: impl AsRef<[u8]>) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(bytes.as_ref()).unwrap();
        stream
    }

    fn wait_for_info(&self, field: &str, holds: impl Fn(usize) -> bool) {
        let mut client = self.client();
        eventually(&format!("INFO shows the expected {field}"), || {
            let Reply::Bulk(info) = client.insist(&["INFO"]) else { panic!("INFO is text") };
            let info = String::from_utf8(info).unwrap();
            let value =
                info.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':')?.parse().ok());
            if value.is_some_and(&holds) { Ok(()) } else { Err(info) }
        });
    }

    fn stop(self) {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.join().unwrap().unwrap();
    }
}

fn read_all(mut stream: impl Read) -> String {
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    text
}

#[test]
fn many_pipelining_clients_each_get_their_own_replies_in_order() {
    let cluster = small_cluster();
    let served = Served::start(&cluster, plain_config());
    let mut streams: Vec<_> = (0..1_000)
        .map(|n| served.raw(format!("AUTH {PASSWORD}\r\nSET k{n} {n}\r\nINCR k{n}\r\nGET k{n}\r\n")))
        .collect();
    // Half a close must not cost a client the replies that it is owed.
    streams.iter_mut().for_each(|stream| stream.shutdown(Shutdown::Write).unwrap());
    for (n, stream) in streams.into_iter().enumerate() {
        let next = (n + 1).to_string();
        assert_eq!(read_all(stream), format!("+OK\r\n+OK\r\n:{next}\r\n${}\r\n{next}\r\n", next.len()));
    }
    served.wait_for_info("connected_clients", |count| count == 1);
    served.wait_for_info("commands_in_flight", |count| count == 0);
    served.stop();
}

#[test]
fn bad_input_gets_an_error_and_harms_no_one_else() {
    let cluster = small_cluster();
    let served = Served::start(&cluster, plain_config());
    let mut good = served.client();

    // The error must arrive although much input follows it unread.
    let malformed = served.raw([b"*1\r\n$x\r\n".as_slice(), &vec![b'?'; MIB]].concat());
    assert!(read_all(malformed).starts_with("-ERR Protocol error"));
    let _stalled_midway = served.raw("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$5\r\nab");
    for _ in 0..100 {
        drop(served.raw(format!("AUTH {PASSWORD}\r\n{}", "GET gone\r\n".repeat(100))));
        assert_eq!(good.insist(&["ECHO", "mine"]), Reply::bulk("mine"));
    }
    assert_eq!(good.insist(&[b"SET".as_slice(), b"k", &vec![0; MIB + 1]]).error_code(), Some("ERR"));
    assert_eq!(good.insist(&["GET", "k"]), Reply::Nil);
    served.stop();
}

#[test]
fn clients_that_never_read_are_closed_when_memory_runs_short() {
    let cluster = small_cluster();
    let served = Served::start(&cluster, plain_config());
    let (mut good, value) = (served.client(), vec![b'v'; MIB]);
    assert_eq!(good.insist(&[b"SET".as_slice(), b"large", &value]), Reply::ok());

    let mut deaf = Vec::new();
    for _ in 0..12 {
        let mut stream = served.raw(format!("AUTH {PASSWORD}\r\n"));
        for _ in 0..8 {
            // This fails once the connection has been closed.
            let _ = stream.write_all("GET large\r\n".repeat(10).as_bytes());
            assert_eq!(good.insist(&["GET", "large"]), Reply::bulk(&value));
        }
        deaf.push(stream);
    }
    served.wait_for_info("evicted_clients", |count| count > 0);
    drop(deaf);
    served.wait_for_info("client_buffered_bytes", |bytes| bytes < MIB);
    assert_eq!(good.insist(&["GET", "large"]), Reply::bulk(&value));
    served.stop();
}

/// Sends `count` writes of new keys without waiting, and returns each key with the first word of its reply.
fn load(served: &Served, client: usize, count: usize) -> impl FnOnce() -> Vec<(String, String)> + use<> {
    let keys: Vec<_> = (0..count).map(|n| format!("{n:x}:{client}")).collect();
    let mut stream = served.raw(format!("AUTH {PASSWORD}\r\n"));
    stream
        .write_all(keys.iter().map(|key| format!("SET {key} 1\r\n")).collect::<String>().as_bytes())
        .unwrap();
    move || {
        let replies = BufReader::new(stream).lines().skip(1).map(Result::unwrap);
        keys.into_iter().zip(replies.map(|line| line.split(' ').next().unwrap().to_owned())).collect()
    }
}

#[test]
fn a_bulk_load_is_paced_and_never_refused() {
    let cluster = small_cluster();
    let served = Served::start(&cluster, plain_config());
    served.client().insist(&["DEL", "0", "8", "f"]);
    let replies = load(&served, 0, 300_000)();
    assert_eq!(replies.iter().filter(|(_, reply)| reply == "+OK").count(), 300_000);
    served.stop();
}

#[test]
fn a_flood_is_refused_unsent_and_exactly_the_acknowledged_writes_apply() {
    const CLIENTS: usize = 800;
    const WRITES: usize = 1_500;
    let cluster = small_cluster();
    let served = Served::start(&cluster, plain_config());
    let loads: Vec<_> = (0..CLIENTS).map(|client| load(&served, client, WRITES)).collect();
    let mut client = served.client();
    assert_eq!(client.call(&["ECHO", "heard"]).unwrap(), Reply::bulk("heard"));

    let mut outcomes: HashMap<_, _> = loads.into_iter().flat_map(|replies| replies()).collect();
    assert_eq!(outcomes.len(), CLIENTS * WRITES);
    served.wait_for_info("commands_in_flight", |count| count == 0);
    served.wait_for_info("commands_routed", |count| count < CLIENTS * WRITES);
    for key in scan(&mut client) {
        let reply = outcomes.remove(&key).unwrap();
        assert!(reply == "+OK" || reply == "-UNKNOWN", "{key} was written, but got {reply}");
    }
    for (key, reply) in outcomes {
        assert!(reply == "-TRYAGAINLATER" || reply == "-UNKNOWN", "{key} is missing, but got {reply}");
    }
    served.stop();
}

fn scan(client: &mut Client) -> Vec<String> {
    let (mut cursor, mut keys) = (b"0".to_vec(), Vec::new());
    loop {
        let reply = client.insist(&[b"SCAN", &cursor[..], b"COUNT", b"10000"]);
        let Reply::Array(step) = reply else { panic!("SCAN gave {reply:?}") };
        let [Reply::Bulk(next), Reply::Array(found)] = &step[..] else { panic!("SCAN gave {step:?}") };
        keys.extend(found.iter().map(|key| match key {
            Reply::Bulk(key) => String::from_utf8_lossy(key).into_owned(),
            other => panic!("{other:?} is no key"),
        }));
        if next == b"0" {
            return keys;
        }
        cursor.clone_from(next);
    }
}

#[test]
fn all_threads_share_cursors_and_hear_of_new_users_and_of_a_stop() {
    let cluster = small_cluster();
    let mut gateway =
        bind(&cluster, Config { users: vec![users::create("old", b"gone")], ..plain_config() }).unwrap();
    gateway.set_users(plain_config().users);
    let served = Served::run(gateway);
    let mut clients: Vec<_> = (0..12).map(|_| served.client()).collect();
    let ids: HashSet<_> =
        clients.iter_mut().map(|client| client.insist(&["CLIENT", "ID"]).number()).collect();
    assert_eq!(ids.len(), clients.len());

    clients[0].insist(&["MSET", "{t}a", "1", "{t}b", "1", "{t}c", "1"]);
    let first = clients[0].insist(&["SCAN", "0", "COUNT", "1"]);
    let Reply::Array(first) = first else { panic!("SCAN gave {first:?}") };
    let Reply::Bulk(cursor) = &first[0] else { panic!("SCAN gave {first:?}") };
    let rest =
        Reply::Array(vec![Reply::bulk("0"), Reply::Array(vec![Reply::bulk("{t}b"), Reply::bulk("{t}c")])]);
    for client in &mut clients {
        assert_eq!(client.insist(&[b"SCAN", &cursor[..]]), rest);
    }

    let streams: Vec<_> = (0..12).map(|_| served.raw("")).collect();
    served.wait_for_info("connected_clients", |count| count > clients.len() + streams.len());
    served.stop();
    assert!(streams.into_iter().all(|stream| read_all(stream).is_empty()));
}

#[test]
fn clients_that_change_threads_keep_their_order_and_their_watches() {
    let cluster = small_cluster();
    let served = Served::start(&cluster, Config { threads: Threads::for_cores(6), ..plain_config() });
    let first_threads: Vec<_> = (0..16).map(|_| served.client()).collect();
    let (mut watcher, mut stream) = (served.client(), served.raw(format!("AUTH {PASSWORD}\r\n")));
    watcher.insist(&["SET", "watched", "1"]);
    watcher.insist(&["WATCH", "watched"]);
    served.wait_for_info("threads_in_use", |count| count == 2);
    drop(first_threads);

    // It is always owed replies, and every other write ends within a request.
    let (replies, is_done) = (stream.try_clone().unwrap(), AtomicBool::new(false));
    thread::scope(|scope| {
        let counting = scope.spawn(|| {
            let mut count = 0;
            while !is_done.load(Ordering::Relaxed) {
                for part in ["INCR n\r\nIN", "CR n\r\n"] {
                    stream.write_all(part.as_bytes()).unwrap();
                    thread::sleep(Duration::from_millis(2));
                }
                count += 2;
            }
            stream.write_all(b"QUIT\r\n").unwrap();
            count
        });
        served.wait_for_info("threads_in_use", |count| count == 1);
        is_done.store(true, Ordering::Relaxed);
        let counts = String::from_iter((1..=counting.join().unwrap()).map(|count| format!(":{count}\r\n")));
        assert_eq!(read_all(replies), format!("+OK\r\n{counts}+OK\r\n"));
    });
    served.client().insist(&["SET", "watched", "2"]);
    watcher.insist(&["MULTI"]);
    watcher.insist(&["SET", "watched", "3"]);
    watcher.insist(&["EXEC"]);
    assert_eq!(watcher.insist(&["GET", "watched"]), Reply::bulk("2"));
    served.stop();
}

#[test]
fn stopping_answers_the_commands_already_taken() {
    let cluster = small_cluster();
    let served = Served::start(&cluster, plain_config());
    let nodes = cluster.with_role("node");
    cluster.pause(&nodes);
    let stream = served.raw(format!("AUTH {PASSWORD}\r\nINCR a\r\n"));
    served.wait_for_info("commands_routed", |count| count == 1);
    served.stop.store(true, Ordering::Relaxed);
    eventually("the port closes", || {
        TcpStream::connect(served.address).map_or(Ok(()), |_| Err("open".into()))
    });
    cluster.resume(&nodes);

    let replies = read_all(stream);
    assert!(replies == "+OK\r\n:1\r\n" || replies.starts_with("+OK\r\n-UNKNOWN"), "{replies}");
    served.stop();
}

#[test]
fn stopping_waits_for_a_client_that_takes_its_replies_slowly_but_not_for_one_that_hangs() {
    const VALUES: usize = 40;
    let cluster = small_cluster();
    let served = Served::start(&cluster, plain_config());
    let echo = format!("*2\r\n$4\r\nECHO\r\n${MIB}\r\n{}\r\n", "v".repeat(MIB));
    let [slow, _hung] = ["slow", "hung"].map(|key| {
        let mut client = served.client();
        client.insist(&["DEL", key]);
        let stream = served.raw(format!("AUTH {PASSWORD}\r\n{}INCR {key}\r\n", echo.repeat(VALUES)));
        eventually("its write has run", || match client.insist(&["GET", key]) {
            Reply::Nil => Err("not yet".into()),
            _ => Ok(()),
        });
        stream
    });
    // A router's process would end here, and take the unsent replies with it.
    let stopping = thread::spawn(move || served.stop());
    for _ in 0..VALUES / 2 {
        (&slow).read_exact(&mut vec![0; MIB]).unwrap();
        thread::sleep(Duration::from_millis(300));
        assert!(!stopping.is_finished(), "the router has ended with replies unsent");
    }
    assert!(read_all(slow).ends_with(":1\r\n"));
    eventually("the router ends", || if stopping.is_finished() { Ok(()) } else { Err("it runs".into()) });
}

#[test]
fn a_user_that_is_removed_during_a_stop_gets_nothing_more() {
    let cluster = small_cluster();
    let (mut gateway, stop) = (bind(&cluster, plain_config()).unwrap(), Arc::new(AtomicBool::new(false)));
    let (address, stopped) = (gateway.address(), stop.clone());
    let (removals, removed) = std::sync::mpsc::channel();
    let thread = thread::spawn(move || {
        while !stopped.load(Ordering::Relaxed) {
            gateway.turn()?;
        }
        gateway.stop(|gateway| {
            gateway.set_users(Vec::new());
            removals.send(()).is_err()
        })
    });
    let served = Served { address, stop, thread };
    assert_eq!(served.client().insist(&[b"SET".as_slice(), b"large", &vec![b'v'; MIB]]), Reply::ok());
    let mut stream = served.raw(format!("AUTH {PASSWORD}\r\n{}", "GET large\r\n".repeat(1_000)));
    stream.read_exact(&mut vec![0; MIB]).unwrap();
    served.stop.store(true, Ordering::Relaxed);
    // The second comes once the stop has begun.
    assert_eq!(removed.iter().take(2).count(), 2);
    assert!(read_all(stream).contains("rights or password changed"));
    served.stop();
}

#[test]
fn tls_serves_users_within_their_rights_and_is_required_beyond_loopback() {
    let cluster = small_cluster();
    let exposed = Config { listen: ([0, 0, 0, 0], 0).into(), ..plain_config() };
    assert!(matches!(bind(&cluster, exposed), Err(GatewayError::NeedsTls(_))));

    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let files =
        TlsFiles { certificate: cluster.scratch().join("tls.crt"), key: cluster.scratch().join("tls.key") };
    std::fs::write(&files.certificate, made.cert.pem()).unwrap();
    write_private(&files.key, rcgen::KeyPair::generate().unwrap().serialize_pem().as_bytes()).unwrap();
    let mismatched = bind(&cluster, Config { tls: Some(files.clone()), ..plain_config() });
    assert!(matches!(mismatched, Err(GatewayError::File(error)) if error.path == files.key));

    std::fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
    let mut config = Config { tls: Some(files.clone()), ..plain_config() };
    config.users.push(User {
        read_only: true,
        prefixes: vec!["pub".into()],
        ..users::create("ann", b"hers")
    });
    let mut gateway = bind(&cluster, config).unwrap();

    // Clients get the renewed certificate, which a botched renewal then leaves in force.
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    std::fs::write(&files.certificate, made.cert.pem()).unwrap();
    std::fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
    gateway.set_tls(&files).unwrap();
    std::fs::write(&files.certificate, "").unwrap();
    assert!(gateway.set_tls(&files).is_err());
    let served = Served::run(gateway);
    assert!(Client::connect(served.address, PASSWORD).is_err(), "plain text must not be served");

    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
    let builder = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let client_config = builder.with_root_certificates(roots).with_no_client_auth();
    let connection = ClientConnection::new(client_config.into(), "localhost".try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(connection, served.raw(""));
    let value = "v".repeat(MIB);
    let set = format!("*3\r\n$3\r\nSET\r\n$6\r\npublic\r\n${MIB}\r\n{value}\r\n");
    let gets = "GET public\r\n".repeat(16);
    let script =
        format!("AUTH {PASSWORD}\r\n{set}AUTH ann hers\r\n{gets}GET secret\r\nDEL public\r\nQUIT\r\n");
    stream.write_all(script.as_bytes()).unwrap();

    let lines: Vec<_> = BufReader::new(stream).lines().map(Result::unwrap).collect();
    let (values, others): (Vec<_>, Vec<_>) = lines.iter().partition(|line| line.starts_with(['$', 'v']));
    let codes: Vec<_> = others.iter().filter_map(|line| line.split(' ').next()).collect();
    assert_eq!(codes, ["+OK", "+OK", "+OK", "-NOPERM", "-NOPERM", "+OK"]);
    assert_eq!(values.iter().filter(|&&line| *line == value).count(), 16);
    served.stop();
}
