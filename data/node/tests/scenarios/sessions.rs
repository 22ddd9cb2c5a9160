//! Nothing that one key seals changes another's sessions, floors or stamps, and no date decides which writes count.

use countersign_rules::Entry;
use countersign_testbed as testbed;
use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::feed::{Stamp, last_beat};
use countersign_types::seal::Key;
use countersign_types::sessions::{Ticket, last_number, session_of};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::write::{Sealed, SealedWrite, WriteRequest, push_tag};
use countersign_types::{Message, Peer, ProcessId, Role, codec};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::cluster::{Cluster, FIRST, Sent, bytes, found};

impl Cluster {
    /// Another program with this member's key sends every voter an empty write, sealed as it likes.
    pub fn seal_as(&mut self, id: ProcessId, ticket: Ticket, stamp: Stamp) {
        let sealed = codec::encode(&(Sealed::new(ticket, None, Command::Cancel { key: bytes("k") }), stamp));
        let (charter, head, mut tags) =
            (self.map().charter().clone(), self.router(0).chain().head(), Vec::new());
        for node in self.voters() {
            let key = Key::between(&self.keys.identity(id), &charter.member(node).unwrap().key);
            push_tag(&mut tags, node, key.seal(&sealed));
        }
        let write = SealedWrite { charter: charter.number, tags: tags.into(), bytes: sealed.into() };
        let writes =
            vec![WriteRequest { range: FIRST, reply_room: 1 << 10, passed_over: None, write }].into();
        let (from, message) = (Peer { id, guest: 9 }, Message::from(ClientMessage::Writes { head, writes }));
        self.deliver_again(&self.voters().map(|to| Sent { from, to, message: message.clone() }));
        self.deliver_all();
    }

    fn stamp(&self) -> Stamp {
        self.node(self.voters()[0]).unwrap().summary(FIRST).unwrap().stamp
    }
}

pub fn ticket_in(sent: &Sent) -> Option<Ticket> {
    let Message::Client(ClientMessage::Writes { writes, .. }) = &sent.message else { return None };
    Some(writes.iter().next()?.write.open().unwrap().ticket())
}

/// With a reader and a feeder whose own programs do not run.
pub fn with_readers() -> (Cluster, [ProcessId; 2]) {
    let mut genesis = testbed::genesis(3, 3, 1);
    let names = ["reader", "feeder"];
    genesis.charter.members.extend(names.map(|it| testbed::member(it.into(), Role::Reader, String::new())));
    let readers = names.map(|name| genesis.charter.by_name(name).unwrap());
    genesis.charter.feeders.insert(readers[1]);
    let mut cluster = Cluster::found(genesis, 0);
    readers.into_iter().for_each(|reader| cluster.crash(reader));
    cluster.set("n", "0");
    (cluster, readers)
}

/// The first router's increment has run, and its reply is lost. Returns its ticket.
fn add_one_unanswered(cluster: &mut Cluster) -> Ticket {
    cluster.wake(0);
    cluster.lose(|sent| matches!(sent.message, Message::Client(_)));
    cluster.submit(0, Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() }.into());
    let write = cluster.lost.pop().unwrap();
    cluster.deliver_again(std::slice::from_ref(&write));
    cluster.deliver_all();
    ticket_in(&write).unwrap()
}

#[test]
fn whatever_other_keys_seal_a_retry_gets_its_first_reply_and_a_new_router_its_first_number() {
    for seed in 0..24 {
        let ((mut cluster, [reader, feeder]), mut random) = (with_readers(), Random::seed_from_u64(seed));
        let [router, other_router] = cluster.with_role(Role::Router)[..] else { unreachable!() };
        let thief = [reader, feeder, other_router][seed as usize % 3];
        let victim = add_one_unanswered(&mut cluster);
        let (leader, stamp) = (cluster.voters()[0], cluster.stamp());
        let sessions = cluster.sessions(leader).clone();
        cluster.paused.insert(router);
        let numbers = [victim.number, victim.number + 1, last_number(0), u64::MAX];
        let beats = [0, stamp.beat, stamp.beat, last_beat(0) + 1, u64::MAX];
        for _ in 0..if seed < 6 { 1_500 } else { 30 } {
            let session =
                if random.random_bool(0.2) { victim.session } else { session_of(thief, random.random()) };
            let [number, beat, count] =
                [&numbers[..], &beats, &[0, u64::MAX]].map(|it| *it.choose(&mut random).unwrap());
            let floor = *[0, number, number, u64::MAX].choose(&mut random).unwrap();
            cluster.seal_as(thief, Ticket { session, number, floor }, Stamp { beat, count });
        }
        assert!(cluster.stamp() > stamp, "seed {seed}: none of it was logged");
        assert!(
            cluster.stamp().beat == stamp.beat && cluster.stamp().count < u64::MAX - (1 << 62),
            "seed {seed}"
        );
        if thief != other_router {
            assert!(*cluster.sessions(leader) == sessions, "seed {seed}: a reader has changed the sessions");
            assert!(cluster.stamp().count <= stamp.count + 1_500, "seed {seed}");
        }
        cluster.paused.clear();
        cluster.heal();
        assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Integer(1))), "seed {seed}");
        assert_eq!(cluster.ask(0, Command::One(Op::Get { key: bytes("n") })), found("1"), "seed {seed}");
        let next_start = Ticket { session: session_of(router, 1), number: 0, floor: 0 };
        assert_eq!(cluster.sessions(leader).forgotten(next_start), None, "seed {seed}");
    }
}

#[test]
fn a_reader_brings_a_range_to_no_beat_that_has_not_begun() {
    let (mut cluster, readers) = with_readers();
    let beat = cluster.stamp().beat;
    for (reader, most) in readers.into_iter().zip([beat, last_beat(0) - 1]) {
        let ticket = Ticket { session: session_of(reader, 1), number: 1, floor: 0 };
        cluster.seal_as(reader, ticket, Stamp::start_of(last_beat(0)));
        assert!(cluster.stamp().beat <= most);
    }
}

#[test]
fn a_router_writes_again_with_a_new_key_after_a_thief_has_used_up_the_numbers_of_its_old_one() {
    let mut cluster = Cluster::new(3, 1);
    let (router, number) = (cluster.with_role(Role::Router)[0], last_number(0));
    for session in 1..300 {
        let ticket = Ticket { session: session_of(router, session), number, floor: number };
        cluster.seal_as(router, ticket, Stamp::default());
    }
    assert!(cluster.sessions(cluster.voters()[0]).floor() > number);
    let rotation = cluster.keys.rotation(router);
    cluster.decide(&Entry::Amendment(rotation));
    cluster.run(3_000);
    cluster.keys.map = cluster.map().clone();
    cluster.restart(router);
    cluster.run(1_000);
    assert!(cluster.ask(0, Command::One(Op::Set { key: bytes("k"), value: bytes("") })).is_ok());
}

#[test]
fn after_many_starts_under_any_wrong_date_no_router_fails_a_write_or_loses_its_session() {
    for ahead_ms in [3_600_000, 200 * 365 * 86_400_000] {
        let mut cluster = Cluster::new(3, 1);
        let ([leader, ..], other) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
        let write = |cluster: &mut Cluster, router| {
            cluster.ask(router, Command::One(Op::Set { key: bytes("k"), value: bytes("") })).unwrap();
        };
        for _ in 0..300 {
            cluster.now.unix_ms += ahead_ms;
            cluster.restart(other);
            cluster.now.unix_ms -= ahead_ms;
            write(&mut cluster, 1);
        }
        cluster.restart(other);
        (0..2).for_each(|router| write(&mut cluster, router));
        let floor = cluster.sessions(leader).floor();
        (0..10).for_each(|turn| write(&mut cluster, turn % 2));
        assert_eq!(
            cluster.sessions(leader).floor(),
            floor,
            "the range drops the session of a router that is writing"
        );
    }
}
