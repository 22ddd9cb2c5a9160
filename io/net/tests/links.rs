//! Real networks on loopback, all turned by the test's one thread.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_net::{Heard, LinkError, Network, Observer, Refusal, SEATS, thread_time};
use countersign_types::wire::Packed;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::control::ControlMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::image::Piece;
use countersign_types::wire::policy::Breach;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{
    Build, Charter, Hash, Identity, LinkEvent, Machine, Member, Message, Now, Outbox, Peer, ProcessId, Role,
    RulesVersion, SecretKey, Standing,
};

const PATIENCE: Duration = Duration::from_secs(120);
const ROLES: [Role; 5] = [Role::Node, Role::Node, Role::Approver, Role::Router, Role::Coordinator];
const LOW: ProcessId = ProcessId(0);
const HIGH: ProcessId = ProcessId(1);
const APPROVER: ProcessId = ProcessId(2);
const ROUTER: ProcessId = ProcessId(3);
const COORDINATOR: ProcessId = ProcessId(4);

fn identity(id: ProcessId) -> Identity {
    Identity { cluster: Hash::default(), id, key: SecretKey::from_seed([id.0 as u8; 32]) }
}

/// A charter whose listeners' ports stay reserved while it lives.
struct Cluster {
    charter: Charter,
    _reserved: Vec<socket2::Socket>,
}

impl Cluster {
    fn new() -> Self {
        // A socket that is bound but does not listen keeps others from being given its port.
        let reserve = |_| {
            let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
            socket.set_reuse_address(true).unwrap();
            socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
            socket
        };
        let reserved = Vec::from(ROLES.map(reserve));
        let members = (0..).zip(ROLES).zip(&reserved).map(|((id, role), socket)| Member {
            address: socket.local_addr().unwrap().as_socket().unwrap().to_string(),
            ..Member::new(format!("p{id}"), role, identity(ProcessId(id)).key.public())
        });
        let (members, limits) = (members.collect(), Default::default());
        let charter = Charter::new(Vec::new(), 1, members, limits);
        Self { charter, _reserved: reserved }
    }

    fn address(&self, id: ProcessId) -> SocketAddr {
        self.charter.member(id).unwrap().address.parse().unwrap()
    }

    fn start(&self, id: ProcessId) -> Process {
        self.start_as(identity(id))
    }

    fn start_as(&self, identity: Identity) -> Process {
        let listen = (identity.id <= APPROVER).then(|| self.address(identity.id));
        self.start_at(identity, listen)
    }

    fn start_at(&self, identity: Identity, listen: Option<SocketAddr>) -> Process {
        let charter = Arc::new(self.charter.clone());
        Process::new(Network::new(identity, charter.clone(), listen).unwrap(), charter)
    }

    fn start_loops(&self, id: ProcessId, loops: usize) -> Vec<Process> {
        let charter = Arc::new(self.charter.clone());
        let networks = Network::sharing_links(&identity(id), &charter, loops).unwrap();
        networks.into_iter().map(|network| Process::new(network, charter.clone())).collect()
    }
}

struct Recorder {
    charter: Arc<Charter>,
    /// Each message's sender, number and size.
    messages: Vec<(Peer, u64, usize)>,
    events: Vec<(Peer, LinkEvent)>,
    downs: Vec<Peer>,
    /// The pieces that another thread has read.
    hashed_ahead: usize,
    /// How long each request for blocks keeps it busy.
    work: Duration,
}

impl Machine for Recorder {
    fn handle_message(&mut self, _: Now, from: Peer, message: Message, _: &mut Outbox) {
        let data = |bytes: &[u8]| {
            assert!(bytes.iter().all(|&byte| byte == bytes[0]));
            (from, bytes[0].into(), bytes.len())
        };
        self.messages.push(match message {
            Message::Health(HealthMessage::Ping { nonce, .. }) => (from, nonce, 0),
            Message::Chain(ChainMessage::Fetch { after }) => {
                let started = thread_time();
                while thread_time() - started < self.work {}
                (from, after, 0)
            }
            Message::Replica(ReplicaMessage::Notes { notes, .. }) => data(notes.bytes()),
            Message::Client(ClientMessage::Responses { responses, .. }) => data(responses.bytes()),
            Message::Replica(ReplicaMessage::Piece(piece)) => {
                assert_eq!(
                    piece.contents_hash(),
                    Piece { known_hash: None, ..*piece.clone() }.contents_hash()
                );
                self.hashed_ahead += usize::from(piece.known_hash.is_some());
                data(&piece.items)
            }
            other => panic!("nobody sent {other:?}"),
        });
    }

    fn handle_link_event(&mut self, _: Now, peer: Peer, event: LinkEvent) {
        self.events.push((peer, event));
    }

    fn handle_link_down(&mut self, _: Now, peer: Peer, _: &mut Outbox) {
        self.downs.push(peer);
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}

struct Process {
    network: Network,
    seen: Recorder,
}

impl Process {
    fn new(network: Network, charter: Arc<Charter>) -> Self {
        let (messages, events, downs) = Default::default();
        Self {
            network,
            seen: Recorder { charter, messages, events, downs, hashed_ahead: 0, work: Duration::ZERO },
        }
    }

    fn ping(&mut self, to: impl Into<Peer>, nonce: u64) {
        self.network.outbox().send(to, ping(nonce));
    }

    /// Any role may send any other this.
    fn fetch(&mut self, to: impl Into<Peer>, number: u64) {
        self.network.outbox().send(to, ChainMessage::Fetch { after: number });
    }

    /// From a node, to a node or a guest.
    fn send_data(&mut self, to: impl Into<Peer>, number: u8, bytes: usize) {
        let (to, head) = (to.into(), Default::default());
        let message: Message = match to.guest {
            0 => ReplicaMessage::Notes {
                head,
                starts: Default::default(),
                notes: filled(number, bytes),
                beat: Default::default(),
            }
            .into(),
            _ => ClientMessage::Responses { head, responses: filled(number, bytes) }.into(),
        };
        self.network.outbox().send(to, message);
    }

    fn send_piece(&mut self, to: ProcessId, number: u8, bytes: usize) {
        let piece = Piece { items: vec![number; bytes], ..Piece::default() };
        self.network.outbox().send(to, ReplicaMessage::Piece(piece.into()));
    }

    fn turn(&mut self) {
        self.network.turn(&mut self.seen, Duration::from_millis(1), &mut |_, _| {}).unwrap();
    }

    fn numbers(&self) -> Vec<u64> {
        self.seen.messages.iter().map(|&(_, number, _)| number).collect()
    }
}

fn filled<T>(byte: u8, bytes: usize) -> Packed<T> {
    let mut packed = Packed::default();
    packed.extend_encoded(&vec![byte; bytes]);
    packed
}

fn ping(nonce: u64) -> HealthMessage {
    HealthMessage::Ping { nonce, sent_ms: None, head: Default::default() }
}

#[track_caller]
fn run(a: &mut Process, b: &mut Process, mut done: impl FnMut(&mut Process, &mut Process) -> bool) {
    let started = Instant::now();
    while !done(a, b) {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        a.turn();
        b.turn();
    }
}

fn connected(cluster: &Cluster, from: ProcessId, to: ProcessId) -> (Process, Process) {
    let (mut dialler, mut listener) = (cluster.start(from), cluster.start(to));
    dialler.fetch(to, 0);
    run(&mut dialler, &mut listener, |_, listener| listener.numbers() == [0]);
    (dialler, listener)
}

/// Why `who` cannot open a link to `listener`, which must hear nothing from it.
fn refusal(cluster: &Cluster, who: Identity, to: ProcessId, listener: &mut Process) -> LinkError {
    let mut observer = Observer::new(who, Arc::new(cluster.charter.clone())).unwrap();
    observer.send(to, ping(1));
    loop {
        listener.turn();
        assert!(listener.numbers().is_empty());
        if let Some(Heard::LinkDown(_, error)) = observer.hear(Instant::now() + Duration::from_millis(1)) {
            return error;
        }
    }
}

#[test]
fn guests_that_share_a_key_each_get_their_own_replies() {
    let cluster = Cluster::new();
    let (mut first, mut node) = connected(&cluster, ROUTER, LOW);
    let mut second = cluster.start(ROUTER);
    second.ping(LOW, 1);
    run(&mut second, &mut node, |_, node| node.numbers() == [0, 1]);
    for (guest, number, _) in node.seen.messages.clone() {
        assert!(guest.id == ROUTER && guest.guest != 0);
        node.fetch(guest, number + 10);
    }
    run(&mut first, &mut node, |first, _| first.seen.messages == [(LOW.into(), 10, 0)]);
    run(&mut second, &mut node, |second, _| second.numbers() == [11]);
}

const LARGE_PIECE: usize = 1 << 20;

/// Returns whether it came on a guest's link.
fn pass_piece(from: &mut Process, to: &mut Process, (id, bytes): (ProcessId, usize)) -> bool {
    to.seen.messages.clear();
    from.send_piece(id, 7, bytes);
    run(from, to, |_, to| to.numbers() == [7]);
    assert_eq!(to.seen.messages[0].2, bytes);
    to.seen.messages[0].0.guest != 0
}

#[test]
fn large_pieces_pass_between_other_threads_on_a_link_of_their_own() {
    let cluster = Cluster::new();
    let (mut low, mut high) = connected(&cluster, LOW, HIGH);
    assert!(!pass_piece(&mut low, &mut high, (HIGH, 30_000)));
    assert!(pass_piece(&mut low, &mut high, (HIGH, LARGE_PIECE)));
    assert!(pass_piece(&mut high, &mut low, (LOW, LARGE_PIECE)));

    // The link is handed over in the middle of a piece.
    let cluster = Cluster::new();
    let (mut low, mut high) = connected(&cluster, LOW, HIGH);
    high.seen.messages.clear();
    (1..=8).for_each(|number| low.send_piece(HIGH, number, LARGE_PIECE + 1_000));
    low.ping(HIGH, 0);
    run(&mut low, &mut high, |_, high| high.numbers().len() == 9);
    assert_eq!(Vec::from_iter(high.numbers().into_iter().filter(|&it| it > 0)), [1, 2, 3, 4, 5, 6, 7, 8]);
    assert!(high.seen.hashed_ahead >= 6 && high.seen.downs.is_empty());

    // Both loops speak for one process.
    let until = Instant::now() + Duration::from_millis(1_200);
    run(&mut low, &mut high, |low, _| {
        low.ping(HIGH, 0);
        Instant::now() > until
    });
    assert!(!high.seen.events.iter().any(|(_, it)| matches!(it, LinkEvent::KeyShared(_))));
}

#[test]
fn they_keep_to_the_one_link_until_the_upgrade_is_signed() {
    let mut cluster = Cluster::new();
    cluster.charter.rules = RulesVersion::SHARED;
    let (mut low, mut high) = connected(&cluster, LOW, HIGH);
    assert!(!pass_piece(&mut low, &mut high, (HIGH, LARGE_PIECE)));
}

#[test]
fn a_peer_that_cannot_be_dialled_gets_them_on_the_link_that_it_has_dialled() {
    let cluster = Cluster::new();
    let mut low = cluster.start(LOW);
    let mut high = cluster.start_at(identity(HIGH), Some(SocketAddr::from(([127, 0, 0, 1], 0))));
    high.ping(LOW, 0);
    run(&mut high, &mut low, |_, low| low.numbers() == [0]);
    run(&mut low, &mut high, |low, high| {
        low.send_piece(HIGH, 7, 100 << 10);
        !high.seen.messages.is_empty()
    });
    assert_eq!(high.seen.messages[0].0, LOW.into());
}

#[test]
fn a_key_that_is_replaced_loses_its_link_for_pieces_too() {
    let mut cluster = Cluster::new();
    let (mut low, mut high) = connected(&cluster, LOW, HIGH);
    (0..2).for_each(|_| assert!(pass_piece(&mut low, &mut high, (HIGH, LARGE_PIECE))));
    cluster.charter.members[usize::from(LOW.0)].key = SecretKey::from_seed([99; 32]).public();
    high.seen.charter = Arc::new(cluster.charter.clone());
    // The sender's carrier dials again, and is refused. Each piece that came would show that it still had its link.
    let mut quiet_since = Instant::now();
    run(&mut low, &mut high, |low, high| {
        low.send_piece(HIGH, 7, 100 << 10);
        if high.seen.messages.drain(..).count() > 0 {
            quiet_since = Instant::now();
        }
        quiet_since.elapsed() > Duration::from_millis(500)
    });
}

/// Each loop pings the node with its own number. Returns the guests that the node has taken them for.
fn seat(loops: &mut [Process], node: &mut Process) -> Vec<Peer> {
    for (number, it) in (0..).zip(loops) {
        it.ping(LOW, number);
        run(it, node, |_, node| node.numbers().contains(&number));
    }
    node.seen.messages.drain(..).map(|(guest, ..)| guest).collect()
}

fn links_of(guests: &[Peer]) -> usize {
    std::collections::BTreeSet::from_iter(guests.iter().map(|it| it.guest as usize / SEATS)).len()
}

#[test]
fn loops_share_one_link_and_each_is_a_guest_of_its_own() {
    let cluster = Cluster::new();
    let (mut loops, mut node) = (cluster.start_loops(ROUTER, SEATS), cluster.start(LOW));
    let guests = seat(&mut loops, &mut node);
    assert_eq!(links_of(&guests), 1);
    let opened = Vec::from_iter(guests.iter().map(|&guest| (guest, LinkEvent::Opened(Build::THIS))));
    assert_eq!(node.seen.events, opened);

    // A message of many frames keeps its seat.
    for (number, &guest) in (0..).zip(&guests) {
        node.send_data(guest, number, 300 << 10);
        node.fetch(guests[SEATS - 1 - usize::from(number)], 100 + u64::from(number));
    }
    run(&mut node, &mut cluster.start(HIGH), |_, _| {
        loops.iter_mut().for_each(Process::turn);
        loops.iter().all(|it| it.seen.messages.len() == 2)
    });
    for (number, it) in (0..).zip(&mut loops) {
        it.seen.messages.sort();
        assert_eq!(it.seen.messages, [(LOW.into(), number, 300 << 10), (LOW.into(), 115 - number, 0)]);
    }

    drop(loops);
    run(&mut node, &mut cluster.start(HIGH), |node, _| !node.seen.downs.is_empty());
    assert_eq!(node.seen.downs, guests);
}

#[test]
fn every_loop_that_used_a_shared_link_hears_of_its_loss() {
    let cluster = Cluster::new();
    let (mut loops, mut node) = (cluster.start_loops(ROUTER, 3), cluster.start(LOW));
    seat(&mut loops[..2], &mut node);
    drop(node);
    let [first, second, third] = &mut loops[..] else { unreachable!() };
    run(first, second, |a, b| a.seen.downs == [LOW.into()] && b.seen.downs == [LOW.into()]);
    third.turn();
    assert_eq!(third.seen.downs, []);
    third.ping(LOW, 0);
    run(third, first, |third, _| third.seen.downs == [LOW.into()]);
}

#[test]
fn loops_keep_links_of_their_own_until_the_upgrade_is_signed() {
    let mut cluster = Cluster::new();
    cluster.charter.rules = RulesVersion::SHARED;
    let (mut loops, mut node) = (cluster.start_loops(ROUTER, 2), cluster.start(LOW));
    assert_eq!(links_of(&seat(&mut loops, &mut node)), 2);
}

#[test]
fn only_a_router_may_have_seats() {
    let cluster = Cluster::new();
    let (mut loops, mut approver) = (cluster.start_loops(COORDINATOR, 2), cluster.start(APPROVER));
    loops[1].fetch(APPROVER, 1);
    run(&mut loops[1], &mut approver, |it, approver| it.seen.downs.len() + approver.numbers().len() > 0);
    assert_eq!(approver.numbers(), []);
}

#[test]
fn a_node_cannot_fill_the_mail_of_a_loop_that_is_busy() {
    const MESSAGES: usize = 100;
    let cluster = Cluster::new();
    let (mut loops, mut node) = (cluster.start_loops(ROUTER, 2), cluster.start(LOW));
    let guests = seat(&mut loops, &mut node);
    (0..MESSAGES).for_each(|_| node.send_data(guests[1], 1, 100 << 10));
    for _ in 0..3 * MESSAGES {
        node.turn();
        loops[0].turn();
    }
    loops[1].turn();
    assert!(loops[1].numbers().len() < MESSAGES / 4, "{}", loops[1].numbers().len());
    run(&mut loops[1], &mut node, |it, _| it.numbers().len() == MESSAGES);
}

#[test]
fn loops_on_threads_of_their_own_get_every_answer_in_order() {
    const PINGS: u64 = 2_000;
    let cluster = Cluster::new();
    let mut node = cluster.start(LOW);
    let ask = |(seat, mut it): (u64, Process)| {
        std::thread::spawn(move || {
            let (nonces, started) = (seat * PINGS..(seat + 1) * PINGS, Instant::now());
            for (earlier, nonce) in nonces.clone().enumerate() {
                it.ping(LOW, nonce);
                while it.seen.messages.len() == earlier {
                    assert!(started.elapsed() < PATIENCE, "{nonce} was never answered");
                    it.network.turn(&mut it.seen, Duration::MAX, &mut |_, _| {}).unwrap();
                }
            }
            assert_eq!(it.numbers(), Vec::from_iter(nonces));
        })
    };
    let threads = Vec::from_iter((0..).zip(cluster.start_loops(ROUTER, 4)).map(ask));
    while !threads.iter().all(|thread| thread.is_finished()) {
        node.turn();
        std::mem::take(&mut node.seen.messages)
            .into_iter()
            .for_each(|(from, nonce, _)| node.fetch(from, nonce));
    }
    threads.into_iter().for_each(|thread| thread.join().unwrap());
}

#[test]
fn simultaneous_dials_lose_nothing_however_they_interleave() {
    for schedule in 0..256_u32 {
        let cluster = Cluster::new();
        let (mut low, mut high) = (cluster.start(LOW), cluster.start(HIGH));
        low.ping(HIGH, 1);
        high.ping(LOW, 1);
        for bit in 0..8 {
            if schedule >> bit & 1 == 0 { &mut low } else { &mut high }.turn();
        }
        run(&mut low, &mut high, |low, high| low.numbers() == [1] && high.numbers() == [1]);
        low.ping(HIGH, 2);
        high.ping(LOW, 2);
        run(&mut low, &mut high, |low, high| low.numbers() == [1, 2] && high.numbers() == [1, 2]);
        assert_eq!((low.seen.downs, high.seen.downs), (vec![], vec![]), "schedule {schedule}");
    }
}

#[test]
fn a_dead_peer_is_reported_and_reached_again_after_its_restart() {
    let cluster = Cluster::new();
    let (mut low, high) = connected(&cluster, LOW, HIGH);
    drop(high);
    let mut bystander = cluster.start(APPROVER);
    run(&mut low, &mut bystander, |low, _| low.seen.downs == [HIGH.into()]);
    low.ping(HIGH, 1);
    run(&mut low, &mut bystander, |low, _| low.seen.downs.len() == 2);

    let mut high = cluster.start(HIGH);
    low.ping(HIGH, 2);
    run(&mut low, &mut high, |_, high| high.numbers() == [2]);
}

#[test]
fn a_restarted_peer_replaces_its_half_open_link() {
    let cluster = Cluster::new();
    let (mut low, _vanished) = connected(&cluster, LOW, HIGH);
    let mut restarted = cluster.start_at(identity(HIGH), Some(([127, 0, 0, 1], 0).into()));
    restarted.ping(LOW, 1);
    run(&mut low, &mut restarted, |low, _| low.numbers() == [1]);
    low.ping(HIGH, 2);
    run(&mut low, &mut restarted, |_, restarted| restarted.numbers() == [2]);
}

#[test]
fn a_host_that_the_charter_has_moved_away_from_does_not_displace_the_present_one() {
    for is_its_charter_old in [false, true] {
        let (before, mut after) = (Cluster::new(), Cluster::new());
        let moved = usize::from(HIGH.0);
        let mut charter = before.charter.clone();
        charter.members[moved].address = after.address(HIGH).to_string();
        after.charter = charter;
        let (mut old, mut node) = (before.start(HIGH), after.start(LOW));
        let given = if is_its_charter_old { &before } else { &after };
        let mut new = given.start_at(identity(HIGH), Some(after.address(HIGH)));
        run(&mut new, &mut node, |new, node| {
            new.fetch(LOW, 1);
            !node.numbers().is_empty()
        });
        run(&mut old, &mut node, |old, node| {
            old.fetch(LOW, 2);
            new.turn();
            assert!(!node.numbers().contains(&2) && node.seen.downs.is_empty());
            old.seen.downs.len() >= 3
        });
    }
}

#[test]
fn a_router_follows_a_node_to_its_new_address_although_the_old_host_runs_on() {
    let (before, after) = (Cluster::new(), Cluster::new());
    let ((mut router, mut old), mut new) = (connected(&before, ROUTER, LOW), after.start(LOW));
    Arc::make_mut(&mut router.seen.charter).members[0].address = after.address(LOW).to_string();
    router.turn();
    run(&mut router, &mut new, |router, new| {
        router.fetch(LOW, 1);
        old.turn();
        assert_eq!(old.numbers(), [0]);
        !new.numbers().is_empty()
    });
}

#[test]
fn a_link_that_swallows_everything_is_closed() {
    let cluster = Cluster::new();
    let (mut low, _frozen) = connected(&cluster, LOW, HIGH);
    run(&mut low, &mut cluster.start(APPROVER), |low, _| {
        low.ping(HIGH, 1);
        low.seen.downs == [HIGH.into()]
    });
}

#[test]
fn a_link_used_one_way_stays_open() {
    let cluster = Cluster::new();
    let (mut low, mut high) = connected(&cluster, LOW, HIGH);
    let started = Instant::now();
    run(&mut low, &mut high, |low, _| {
        low.ping(HIGH, 1);
        started.elapsed() > Duration::from_secs(5)
    });
    assert_eq!((low.seen.downs, high.seen.downs), (vec![], vec![]));
}

#[test]
fn a_ping_overtakes_a_long_message_and_a_full_lane_drops() {
    let cluster = Cluster::new();
    let (mut low, mut high) = connected(&cluster, LOW, HIGH);
    for number in 1..=3 {
        low.send_data(HIGH, number, 19 << 20);
    }
    low.turn();
    low.ping(HIGH, 9);
    run(&mut low, &mut high, |_, high| high.numbers().contains(&2));
    low.send_data(HIGH, 4, 1);
    run(&mut low, &mut high, |_, high| high.numbers().contains(&4));
    assert_eq!(high.numbers(), [0, 9, 1, 2, 4]);
    assert_eq!(high.seen.messages[2].2, 19 << 20);
}

/// Each has sent the listener its own number.
fn guests(
    cluster: &Cluster,
    id: ProcessId,
    count: u64,
    to: ProcessId,
    listener: &mut Process,
) -> Vec<Process> {
    let link = |number| {
        let mut guest = cluster.start(id);
        guest.fetch(to, number);
        run(&mut guest, listener, |_, listener| listener.numbers().contains(&number));
        guest
    };
    (0..count).map(link).collect()
}

#[test]
fn when_one_keys_links_hold_too_much_the_fullest_is_closed() {
    let cluster = Cluster::new();
    let mut node = cluster.start(LOW);
    node.network.limit_memory(80 << 20);
    let mut guests = guests(&cluster, ROUTER, 6, LOW, &mut node);
    // No guest reads meanwhile. The key has room for twice 20 MiB beside its fullest link.
    let peers: Vec<Peer> = node.seen.messages.iter().map(|&(peer, ..)| peer).collect();
    peers.iter().zip([9, 12, 9, 9, 9, 9]).for_each(|(&peer, mib)| node.send_data(peer, 1, mib << 20));
    // Beyond its room, a link that already holds something takes no more.
    node.send_data(peers[0], 2, 1);
    run(&mut guests[0], &mut node, |guest, _| guest.numbers() == [1]);
    assert_eq!(node.seen.downs, [peers[1]]);
    node.send_data(peers[0], 3, 1);
    run(&mut guests[0], &mut node, |guest, _| guest.numbers() == [1, 3]);
}

#[test]
fn a_key_gets_one_share_of_the_time_however_many_links_it_has() {
    let cluster = Cluster::new();
    let mut approver = cluster.start(APPROVER);
    let mut flooders = guests(&cluster, COORDINATOR, 8, APPROVER, &mut approver);
    for flooder in &mut flooders {
        (0..500).for_each(|_| flooder.fetch(APPROVER, 9));
        flooder.turn();
    }
    approver.seen.work = Duration::from_millis(1);
    let (started, before) = (Instant::now(), approver.seen.messages.len());
    while !approver.seen.events.iter().any(|(_, event)| *event == LinkEvent::Flooded) {
        let handled = approver.seen.messages.len();
        approver.turn();
        assert!(approver.seen.messages.len() - handled <= 6, "one turn took more than the key's burst");
        assert!(started.elapsed() < PATIENCE, "the flood is never reported");
    }
    let handled = approver.seen.messages.len() - before;
    assert!(
        handled as u128 <= 10 + started.elapsed().as_millis() / 4,
        "{handled} in {:?}",
        started.elapsed()
    );

    // It was made to wait, and lost nothing.
    approver.seen.work = Duration::ZERO;
    run(&mut approver, &mut flooders[0], |approver, _| approver.seen.messages.len() == before + 8 * 500);
}

#[test]
fn the_machine_learns_each_peers_build_and_what_was_refused() {
    let cluster = Cluster::new();
    let (mut router, mut node) = connected(&cluster, ROUTER, LOW);
    router.network.outbox().send(LOW, ControlMessage::WantHints(0));
    router.ping(LOW, 1);
    run(&mut router, &mut node, |_, node| node.numbers() == [0, 1]);
    assert_eq!(router.seen.events, [(LOW.into(), LinkEvent::Opened(Build::THIS))]);
    let events: Vec<_> = node.seen.events.iter().map(|(_, event)| event).collect();
    assert!(matches!(
        events[..],
        [LinkEvent::Opened(Build::THIS), LinkEvent::Refused(Breach::WrongRole { .. })]
    ));
}

#[test]
fn word_of_a_signed_upgrade_goes_ahead_of_the_first_message_and_is_passed_on() {
    let mut cluster = Cluster::new();
    let (mut router, mut coordinator) = (cluster.start(ROUTER), cluster.start(COORDINATOR));
    cluster.charter.rules = countersign_types::RulesVersion::SHARED;
    let [mut low, mut high, mut approver] = [LOW, HIGH, APPROVER].map(|id| cluster.start(id));
    let is_told_by = |from: &mut Process, to: &mut Process, id| {
        from.fetch(id, 1);
        run(from, to, |_, to| to.numbers() == [1]);
        to.seen.events.iter().any(|(_, event)| *event == LinkEvent::Upgraded)
    };
    assert!(is_told_by(&mut router, &mut low, LOW) && is_told_by(&mut low, &mut high, HIGH));
    assert!(!is_told_by(&mut coordinator, &mut approver, APPROVER));
}

#[test]
fn an_observer_does_not_blame_its_next_question_for_a_link_that_was_closed_during_a_pause() {
    let cluster = Cluster::new();
    let mut observer = Observer::new(identity(ROUTER), Arc::new(cluster.charter.clone())).unwrap();
    for _ in 0..2 {
        let mut node = cluster.start(LOW);
        observer.forget_earlier();
        observer.send(LOW, ping(1));
        while node.numbers().is_empty() {
            node.turn();
            let heard = observer.hear(Instant::now() + Duration::from_millis(1));
            assert!(heard.is_none(), "{heard:?}");
        }
        node.fetch(node.seen.messages[0].0, 2);
        node.turn();
    }
}

#[test]
fn outsiders_and_coordinators_are_refused_with_a_reason() {
    let cluster = Cluster::new();
    let mut node = cluster.start(LOW);
    for (who, expected) in [
        (identity(ProcessId(77)), Refusal::UnknownKey),
        (identity(COORDINATOR), Refusal::Coordinator),
        (Identity { cluster: Hash([1; 32]), ..identity(ROUTER) }, Refusal::OtherCluster),
    ] {
        let error = refusal(&cluster, who, LOW, &mut node);
        assert!(matches!(error, LinkError::Refused(reason) if reason == expected), "{error}");
    }
    let (_, approver) = connected(&cluster, COORDINATOR, APPROVER);
    assert_eq!(approver.seen.messages[0].0.id, COORDINATOR);
}

#[test]
fn a_listener_with_another_key_is_told_nothing() {
    let cluster = Cluster::new();
    let mut impostor = cluster.start_as(Identity { key: identity(HIGH).key, ..identity(LOW) });
    assert!(matches!(refusal(&cluster, identity(ROUTER), LOW, &mut impostor), LinkError::WrongKey));
}

#[test]
fn retiring_or_rotating_a_key_closes_its_links() {
    let changes: [fn(&mut Member); 2] = [
        |member| member.standing = Standing::Retired,
        |member| member.key = identity(ProcessId(77)).key.public(),
    ];
    for change in changes {
        let cluster = Cluster::new();
        let (mut router, mut node) = connected(&cluster, ROUTER, LOW);
        change(&mut Arc::make_mut(&mut node.seen.charter).members[3]);
        run(&mut node, &mut router, |_, router| {
            router.ping(LOW, 1);
            router.seen.downs.len() >= 2
        });
        assert_eq!(node.numbers(), [0]);
    }
}

#[test]
fn rubbish_and_silence_are_hung_up_on_while_members_are_served() {
    let cluster = Cluster::new();
    let (mut low, mut high) = connected(&cluster, LOW, HIGH);
    for rubbish in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\x16\x03\x01\x00\x04\x01\x00\xff\xff", b""] {
        let mut socket = TcpStream::connect(cluster.address(HIGH)).unwrap();
        socket.write_all(rubbish).unwrap();
        socket.set_nonblocking(true).unwrap();
        run(&mut low, &mut high, |_, _| matches!(socket.read(&mut [0; 64]), Ok(0)));
    }
    low.ping(HIGH, 1);
    run(&mut low, &mut high, |_, high| high.numbers() == [0, 1]);
}

#[test]
fn a_dial_that_is_accepted_but_never_answered_is_reported() {
    let mut cluster = Cluster::new();
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.charter.members[1].address = mute.local_addr().unwrap().to_string();
    let mut low = cluster.start(LOW);
    low.ping(HIGH, 1);
    run(&mut low, &mut cluster.start(APPROVER), |low, _| low.seen.downs == [HIGH.into()]);
}

#[test]
fn host_names_are_resolved_and_a_listener_can_write_to_itself() {
    let mut cluster = Cluster::new();
    let mut high = cluster.start(HIGH);
    cluster.charter.members[1].address = format!("localhost:{}", cluster.address(HIGH).port());
    let mut low = cluster.start(LOW);
    low.ping(HIGH, 1);
    low.ping(LOW, 2);
    run(&mut low, &mut high, |low, high| high.numbers() == [1] && low.seen.messages == [(LOW.into(), 2, 0)]);
}

/// Knows `ports:1,2`, which stands for those ports on loopback. A look-up of any other name never ends.
fn look_up(name: &str) -> std::io::Result<Vec<SocketAddr>> {
    let Some(ports) = name.strip_prefix("ports:") else {
        loop {
            std::thread::park();
        }
    };
    Ok(ports.split(',').map(|port| ([127, 0, 0, 1], port.parse().unwrap()).into()).collect())
}

#[test]
fn a_name_that_hangs_delays_only_its_own_link() {
    let mut cluster = Cluster::new();
    let mut high = cluster.start(HIGH);
    cluster.charter.members[1].address = format!("ports:{}", cluster.address(HIGH).port());
    cluster.charter.members[2].address = "hangs:1".into();
    let mut router = cluster.start(ROUTER);
    router.network.look_up_with(look_up);
    router.fetch(APPROVER, 1);
    router.fetch(HIGH, 2);
    run(&mut router, &mut high, |_, high| high.numbers() == [2]);
}

#[test]
fn a_first_dial_outlasts_an_outage_of_the_name_servers() {
    static IS_ASKED: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
    let mut cluster = Cluster::new();
    let mut high = cluster.start(HIGH);
    let mut named =
        Cluster { charter: cluster.charter.clone(), _reserved: std::mem::take(&mut cluster._reserved) };
    named.charter.members[1].address = format!("ports:{}", cluster.address(HIGH).port());
    let mut router = named.start(ROUTER);
    router.network.look_up_with(|name| match IS_ASKED.swap(true, std::sync::atomic::Ordering::SeqCst) {
        false => look_up(name),
        true => Err(std::io::Error::other("no server answers")),
    });
    run(&mut router, &mut high, |_, _| IS_ASKED.load(std::sync::atomic::Ordering::SeqCst));
    router.ping(HIGH, 1);
    run(&mut router, &mut high, |_, high| high.numbers() == [1]);
}

#[test]
fn every_address_of_a_name_is_tried_and_the_one_that_worked_comes_first_next_time() {
    let mut cluster = Cluster::new();
    let (mut high, mut other_member) = (cluster.start(HIGH), cluster.start(LOW));
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    mute.set_nonblocking(true).unwrap();
    let addresses =
        [cluster.address(APPROVER), mute.local_addr().unwrap(), cluster.address(LOW), cluster.address(HIGH)];
    let mut named =
        Cluster { charter: cluster.charter.clone(), _reserved: std::mem::take(&mut cluster._reserved) };
    named.charter.members[1].address =
        format!("ports:{}", addresses.map(|at| at.port().to_string()).join(","));
    let mut router = named.start(ROUTER);
    router.network.look_up_with(look_up);
    router.ping(HIGH, 1);
    run(&mut router, &mut high, |_, high| {
        other_member.turn();
        high.numbers() == [1]
    });
    assert!(router.seen.downs.is_empty() && other_member.numbers().is_empty() && mute.accept().is_ok());

    drop(high);
    let mut high = cluster.start(HIGH);
    run(&mut router, &mut high, |router, _| router.seen.downs == [HIGH.into()]);
    router.ping(HIGH, 2);
    run(&mut router, &mut high, |_, high| high.numbers() == [2]);
    assert!(mute.accept().is_err());
}

/// Passes one connection on to `to` from another address of this machine.
fn relay_from_second_host(to: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
        let near = listener.accept().unwrap().0;
        socket.connect(&to.into()).unwrap();
        let far = TcpStream::from(socket);
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &near, &mut &far));
            _ = std::io::copy(&mut &far, &mut &near);
        });
    });
    address
}

#[test]
fn a_key_is_shared_only_if_its_first_host_is_heard_again_after_a_second_has_used_it() {
    let mut cluster = Cluster::new();
    let (mut first, mut node) = connected(&cluster, ROUTER, LOW);
    let keep_talking = |router: &mut Process, node: &mut Process| {
        let started = Instant::now();
        run(router, node, |router, _| {
            router.ping(LOW, 1);
            started.elapsed() > Duration::from_secs(3)
        });
        node.seen.events.iter().filter(|(_, event)| matches!(event, LinkEvent::KeyShared(_))).count()
    };
    assert_eq!(keep_talking(&mut cluster.start(ROUTER), &mut node), 0);
    cluster.charter.members[0].address = relay_from_second_host(cluster.address(LOW)).to_string();
    assert_eq!(keep_talking(&mut cluster.start(ROUTER), &mut node), 0);

    assert_eq!(keep_talking(&mut first, &mut node), 1);
    let hosts = [[127, 0, 0, 1].into(), [127, 0, 0, 2].into()];
    assert!(node.seen.events.iter().any(|(_, event)| *event == LinkEvent::KeyShared(hosts)));
}

#[test]
fn a_wake_that_comes_within_a_turn_ends_the_next_wait() {
    const TURNS: u32 = 1_000;
    let sleeps = || -> u32 {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    };
    let Process { mut network, mut seen } = Cluster::new().start(ROUTER);
    let before = sleeps();
    for _ in 0..TURNS {
        network.waker().wake().unwrap();
        network.receive_more(&mut seen, &mut |_, _| {});
        network.receive(&mut seen, Duration::MAX, &mut |_, _| {});
    }
    // Each wait would otherwise last until the next tick.
    let slept = sleeps() - before;
    assert!(slept < TURNS / 2, "it slept {slept} times");
}
