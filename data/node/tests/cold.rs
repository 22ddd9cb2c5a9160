//! One real node whose rows are only on the disk.

use std::sync::Arc;

use countersign_chain::Start;
use countersign_disk::memory::MemoryDisk;
use countersign_node::{Disks, Node, Options};
use countersign_rules::testbed::{self, Testbed};
use countersign_types::command::{Command, Op};
use countersign_types::wire::client::{ClientMessage, Request};
use countersign_types::{Machine, Message, Millis, Now, Outbox, RangeId, Role};

const GET: u64 = 1;
const SET: u64 = 2;

/// A node on a hung disk, which has been sent a `GET` and then a `SET`.
fn node_with_requests(disk: &MemoryDisk) -> Node {
    let mut genesis = testbed::genesis(3, 3, 1);
    genesis.charter.members.push(testbed::member("router".into(), Role::Router, String::new()));
    let genesis = Arc::new(genesis);
    let [id, router] = [Role::Node, Role::Router].map(|role| genesis.charter.with_role(role).next().unwrap());
    let (identity, charter) = (Testbed::from_genesis(&genesis).identity(id), genesis.charter.clone().into());
    let disks =
        Disks { wal: Box::new(disk.wal()), store: Box::new(disk.store()), files: Box::new(disk.files()) };
    let start = Start { identity, genesis, charter, seed: 1 };
    let mut node = Node::open(start, disks, Options::default(), Now::default()).unwrap();
    disk.set_cold(true);
    disk.set_hung(true);

    let ops = [(GET, Op::Get { key: "a".into() }), (SET, Op::Set { key: "b".into(), value: "c".into() })];
    let request =
        |(number, op)| Request { number, range: RangeId(0), reply_room: u32::MAX, command: Command::One(op) };
    let requests = ops.into_iter().map(request).collect();
    let message = ClientMessage::Requests { head: node.chain().head(), session: 1, floor: 0, requests };
    node.handle_message(Now::default(), router.into(), message.into(), &mut Outbox::default());
    node
}

/// Ends a turn, and returns the numbers of the requests that it answered.
fn answered_at(node: &mut Node, steady_ms: Millis) -> Vec<u64> {
    let mut out = Outbox::default();
    node.flush(Now { steady_ms, ..Now::default() }, &mut out).unwrap();
    let numbers = |(_, message)| match message {
        Message::Client(ClientMessage::Responses { responses, .. }) => {
            responses.iter().map(|response| response.number).collect()
        }
        _ => Vec::new(),
    };
    out.messages.into_iter().flat_map(numbers).collect()
}

#[test]
fn a_read_waits_for_its_row_and_holds_up_nothing_else() {
    let disk = MemoryDisk::default();
    let mut node = node_with_requests(&disk);
    assert_eq!(answered_at(&mut node, 0), [SET]);
    disk.set_hung(false);
    assert_eq!(answered_at(&mut node, 1), [GET]);
}

#[test]
fn a_fetch_that_hangs_is_not_waited_for() {
    let disk = MemoryDisk::default();
    let mut node = node_with_requests(&disk);
    assert_eq!(answered_at(&mut node, 100), [SET]);
    assert_eq!(answered_at(&mut node, 1000), [GET]);
    disk.set_hung(false);
    assert_eq!(answered_at(&mut node, 1001), [0; 0]);
}
