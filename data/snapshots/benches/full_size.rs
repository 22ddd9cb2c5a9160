//! What a snapshot of a large cluster costs the router's thread, with nodes that cost nothing and answer after a round trip.
//!
//! The clock goes on by the time that the thread has worked, times a slowness that stands for a poorer core and for the
//! share that clients take. Every client of the thread waits for a turn's end.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_chain::Start;
use countersign_memory::MemoryDisk;
use countersign_router::Router;
use countersign_snapshots::Driver;
use countersign_types::block::Head;
use countersign_types::command::{Command, Reply};
use countersign_types::machine::TICK_MS;
use countersign_types::seal::Key;
use countersign_types::snapshot::{Manage, Managed, Owner, RangeReply, USUAL_LIFE_MS};
use countersign_types::wire::attempts::{ToDriver, ToNode};
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::write::WriteRequest;
use countersign_types::{
    Bytes, Charter, Genesis, Hash, Identity, Limits, Machine, Member, Message, Millis, Now, Outbox,
    ProcessId, RangeId, Role, SecretKey, codec,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUND_TRIP: Duration = Duration::from_millis(150);
/// As much as the network gives a loop at once.
const READ_BYTES_PER_TURN: usize = 2 << 20;

fn secret(index: usize) -> SecretKey {
    SecretKey::from_seed(Hash::of("bench", &index).0)
}

fn open(nodes: usize, ranges: u64) -> Router {
    let roles = [vec![Role::Node; nodes], vec![Role::Approver; 4], vec![Role::Coordinator, Role::Router]];
    let member = |(index, role): (usize, Role)| Member {
        address: format!("127.0.0.1:{}", index + 1),
        rack: format!("r{}", index % (nodes / 15)),
        ..Member::new(format!("p{index}"), role, secret(index).public())
    };
    let members = Vec::from_iter(roles.concat().into_iter().enumerate().map(member));
    let (own, operators) = (members.len() - 1, vec![secret(members.len()).public()]);
    let splits = (1..ranges).map(|n| format!("{:016x}{:016}", u64::MAX / ranges * n, 0).into()).collect();
    let charter = Charter::new(operators, 1, members, Limits::default());
    let genesis = Arc::new(Genesis { charter, seed: Hash::default(), splits });
    let identity = Identity { cluster: genesis.cluster(), id: ProcessId(own as u16), key: secret(own) };
    let start = Start::at_genesis(identity, &genesis, 1);
    Router::open(start, Box::new(MemoryDisk::new(0).files()), at(Duration::ZERO)).unwrap()
}

fn at(time: Duration) -> Now {
    let steady_ms = time.as_millis() as Millis;
    Now { steady_ms, unix_ms: 1_800_000_000_000 + steady_ms }
}

struct Nodes {
    keys: Vec<Key>,
    copies: BTreeMap<ProcessId, Vec<RangeId>>,
    /// The last two never answer, so the driver must check whether any range depends on them.
    silent: [ProcessId; 2],
}

impl Nodes {
    fn new(count: usize, router: &Router) -> Self {
        let (map, own) = (router.log().map(), router.log().identity());
        let key = |index| Key::between(&Identity { key: secret(index), ..own.clone() }, &own.key.public());
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for range in map.ranges() {
            map.voters(range).iter().for_each(|seat| copies.entry(seat.node).or_default().push(range));
        }
        let silent = [count - 1, count - 1 - count / 15].map(|it| ProcessId(it as u16));
        Self { keys: (0..count).map(key).collect(), copies, silent }
    }

    fn answer(&self, node: ProcessId, message: Message, router: &Router) -> Option<Message> {
        let head = router.chain().head();
        match message {
            _ if self.silent.contains(&node) => None,
            Message::Health(HealthMessage::Ping { sent_ms, .. }) => Some(pong(sent_ms, head).into()),
            Message::Client(ClientMessage::AttemptToNode(message)) => {
                let change = |&range: &RangeId| (range, Hash::of("change", &range).into());
                let answer = match message.1 {
                    ToNode::Arm(_) => ToDriver::Armed {
                        arming: 1,
                        changes: self.copies[&node].iter().map(change).collect(),
                    },
                    ToNode::End => ToDriver::Ended(Some(1)),
                    _ => return None,
                };
                Some(ClientMessage::AttemptToDriver((message.0, answer).into()).into())
            }
            Message::Client(ClientMessage::Writes { writes, .. }) => {
                let responses =
                    Vec::from_iter(writes.iter().map(|write| self.carry_out(write, node, router)));
                Some(ClientMessage::Responses { head, responses: responses.into() }.into())
            }
            _ => None,
        }
    }

    fn carry_out(&self, request: WriteRequest, leader: ProcessId, router: &Router) -> Response {
        let (map, sealed) = (router.log().map(), request.write.open().unwrap());
        let end: Option<Bytes> = map.span(request.range).unwrap().end;
        let reply = Reply::Snapshot(RangeReply { end, holds: true, is_full: false, open: Vec::new() }.into());
        let followers = map.voters(request.range).into_iter().map(|it| it.node).filter(|&it| it != leader);
        let confirm = |node: ProcessId| {
            (node, self.keys[usize::from(node.0)].confirmation(sealed.ticket(), None, &reply))
        };
        let confirmations = followers.take(1).map(confirm).collect();
        Response { number: sealed.number, outcome: Outcome::Done(reply, confirmations) }
    }
}

fn pong(sent_ms: Option<Millis>, head: Head) -> HealthMessage {
    let (nonce, disk_full, isolation, cost_ms, word) = Default::default();
    let pending_bytes = u64::MAX;
    HealthMessage::Pong {
        sent_ms,
        nonce,
        head,
        healthy: true,
        disk_full,
        isolation,
        cost_ms,
        pending_bytes,
        word,
    }
}

fn run(count: usize, ranges: u64, slowness: u32) {
    let (mut router, mut driver, mut out) = (open(count, ranges), Driver::new(1), Outbox::default());
    let nodes = Nodes::new(count, &router);
    // As in a router that has served for a while.
    nodes.copies.keys().for_each(|&node| _ = router.key_with(node));
    router.leaders_from(&Bytes::new(), usize::MAX);
    let (mut time, mut tick, mut work, mut longest) = <(Duration, Duration, Duration, Duration)>::default();
    let (mut coming, mut bytes) = (VecDeque::<(Duration, ProcessId, Vec<u8>)>::new(), 0);
    let create = Manage::Create { owner: Owner::default(), life_ms: USUAL_LIFE_MS };
    let mut command = Some(Command::Snapshots(create.into()));
    let result = loop {
        let (started, now, mut read) = (Instant::now(), at(time), 0);
        while let Some((_, node, message)) =
            coming.pop_front_if(|it| it.0 <= time && read < READ_BYTES_PER_TURN)
        {
            read += message.len();
            router.handle_message(now, node.into(), codec::decode(&message).unwrap(), &mut out);
        }
        if time >= tick {
            tick = time + Duration::from_millis(TICK_MS);
            router.handle_tick(now, &mut out);
        }
        command.take().into_iter().for_each(|command| driver.submit(&mut router, now, 0, command));
        let result = driver.poll_done(&mut router, now);
        router.flush(now, &mut out).unwrap();
        bytes += read + out.messages.iter().map(|(_, message)| codec::encode(message).len()).sum::<usize>();
        let turn = started.elapsed();
        (time, work, longest) = (time + slowness * turn, work + turn, longest.max(slowness * turn));
        if let Some((_, result)) = result {
            break result;
        }
        for (to, message) in out.messages.drain(..) {
            let answer = nodes.answer(to.id, message, &router);
            coming.extend(answer.map(|answer| (time + ROUND_TRIP, to.id, codec::encode(&answer))));
        }
        time = time.max(coming.front().map_or(tick, |it| it.0.min(tick)));
    };
    let is_made = matches!(&result, Ok(Reply::Snapshots(it)) if matches!(**it, Managed::Created(..)));
    let [time, work] = [time, work].map(|it| it.as_secs_f32());
    let (longest, bytes) = (longest.as_millis(), bytes / 1_000_000);
    println!(
        "{count:>5} {ranges:>8} {slowness:>8} {is_made:>5} {time:>7.1} {work:>7.2} {longest:>16} {bytes:>5}"
    );
}

fn main() {
    println!("nodes   ranges slowness  made took, s work, s longest turn, ms    MB");
    for (nodes, ranges) in [(450, 180_000), (1_005, 1_000_000)] {
        [1, 3].into_iter().for_each(|slowness| run(nodes, ranges, slowness));
    }
}
