//! A gateway in this process, in front of a real cluster, with clients that behave well and badly.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use countersign_credentials::Credentials;
use countersign_disk::memory::MemoryDisk;
use countersign_gateway::{Config, Gateway, GatewayError, TlsFiles, User, users};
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
    Config { listen: ([127, 0, 0, 1], 0).into(), users, tls: None }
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
fn tls_serves_users_within_their_rights_and_is_required_beyond_loopback() {
    let cluster = small_cluster();
    let exposed = Config { listen: ([0, 0, 0, 0], 0).into(), ..plain_config() };
    assert!(matches!(bind(&cluster, exposed), Err(GatewayError::NeedsTls(_))));

    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let files =
        TlsFiles { certificate: cluster.scratch().join("tls.crt"), key: cluster.scratch().join("tls.key") };
    std::fs::write(&files.certificate, made.cert.pem()).unwrap();
    std::fs::write(&files.key, rcgen::KeyPair::generate().unwrap().serialize_pem()).unwrap();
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
