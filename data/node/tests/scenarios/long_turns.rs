//! The dearest messages from every kind of key, each read whole by a node and by an approver.

use std::time::Duration;

use countersign_testbed::volley::volley;
use countersign_types::starts::Between;
use countersign_types::wire::Protocol;
use countersign_types::wire::policy::Channel;
use countersign_types::{Machine, Message, Outbox, ProcessId, Role, codec};
use rustix::time::{ClockId, clock_gettime};

use crate::cluster::{Cluster, Sent};

/// A process warns of a turn of 50 ms. The other half is left for its links, which are not here.
const LONG_TURN: Duration = Duration::from_millis(25);
/// Every trial does the same work, and a machine can only add to its time. So the least is the nearest to the truth.
const TRIALS: usize = 5;

fn work_of(turn: impl FnOnce()) -> Duration {
    let thread_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let before = thread_time();
    turn();
    thread_time() - before
}

/// The work of the turn that decodes and handles it, and of each that goes on with it.
fn turns(cluster: &mut Cluster, from: ProcessId, to: ProcessId, message: &Message) -> Vec<Duration> {
    let role = |id| cluster.map().charter().role(id).unwrap();
    let channel = Channel { from: role(from), to: role(to), protocol: Protocol::NEWEST };
    let encoded = codec::encode(&channel.protocol.spell(message));
    let Ok(admitted) = channel.admit(message.kind() as u8, encoded.len()) else { return Vec::new() };
    let from = countersign_roles::peer(from, channel.from, 1);
    let mut turns = vec![work_of(|| {
        if let Ok(message) = admitted.decode(&encoded) {
            cluster.deliver(Sent { from, to, message });
        }
    })];
    while cluster.node(to).is_some_and(|node| node.has_backlog()) {
        let now = cluster.now;
        turns.push(work_of(|| cluster.node_mut(to).flush(now, &mut Outbox::default()).unwrap()));
    }
    turns
}

/// Every turn of one trial, and what caused it.
fn trial() -> Vec<(Duration, String)> {
    let (mut cluster, mut all) = (Cluster::new(4, 16), Vec::new());
    for role in [Role::Observer, Role::Coordinator, Role::Approver, Role::Router, Role::Node] {
        let from = *cluster.with_role(role).last().unwrap();
        let start = if role == Role::Node { cluster.start_id(from) } else { 0 };
        let messages = volley(cluster.map().cluster(), Between { from: start, to: None }, 1);
        for victim in [Role::Node, Role::Approver] {
            let to = cluster.with_role(victim)[0];
            for (at, message) in messages.iter().enumerate() {
                let cause = format!("message {at}, {:?} from {role:?} to {victim:?}", message.kind());
                let turns = turns(&mut cluster, from, to, message);
                all.extend(turns.into_iter().map(|work| (work, cause.clone())));
            }
        }
        cluster.write("a");
    }
    all
}

#[test]
fn no_message_makes_a_long_turn() {
    let least = |one: Vec<(Duration, String)>, other: Vec<(Duration, String)>| {
        assert!(one.iter().map(|it| &it.1).eq(other.iter().map(|it| &it.1)), "the trials differ");
        one.into_iter().zip(other).map(|(one, other)| one.min(other)).collect()
    };
    let turns = (0..TRIALS).map(|_| trial()).reduce(least).unwrap();
    let (longest, cause) = turns.iter().max().unwrap();
    println!("the longest of {} turns took {longest:?}: {cause}", turns.len());
    assert!(*longest <= LONG_TURN, "{cause} made a turn of {longest:?}");
    let notes = turns.iter().filter(|(_, cause)| cause.contains("Notes from Node to Node"));
    assert!(notes.count() > 1, "the notes were dropped unread");
}
