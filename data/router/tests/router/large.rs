//! Large values beside small ones.

use std::collections::VecDeque;

use countersign_kv::reply_bytes;
use countersign_types::Bytes;
use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::MAX_MESSAGE_BYTES;
use countersign_types::wire::client::{Outcome, Request, Response};

use crate::rig::{OK, Rig, done, get};

const MIB: usize = 1 << 20;
/// What the link carries each way.
const BYTES_PER_TICK: usize = 8 * MIB;

/// One node, whose keys that end in "large" hold 1 MiB, behind a link that keeps its order.
struct Node {
    value: Bytes,
    link: VecDeque<(usize, Response)>,
}

impl Node {
    fn new() -> Self {
        Self { value: vec![0; MIB].into(), link: VecDeque::new() }
    }

    fn serve(&self, request: &Request) -> (usize, Outcome) {
        let reply = match &request.command {
            Command::One(Op::Get { key }) if key.ends_with(b"large") => {
                Reply::One(Value::Bytes(self.value.clone()))
            }
            Command::One(Op::Set { value, .. }) => return (value.len(), done(OK)),
            _ => OK,
        };
        match reply_bytes(&reply) {
            bytes if bytes > request.reply_room as usize => (0, Outcome::NeedsRoom(bytes as u32)),
            bytes => (bytes, done(reply)),
        }
    }

    /// Runs for one tick, with a round trip for each quarter of what the link carries.
    fn tick(&mut self, rig: &mut Rig) {
        for _ in 0..4 {
            for request in rig.sent().iter().flat_map(|batch| &batch.requests) {
                let (bytes, outcome) = self.serve(request);
                self.link.push_back((bytes, Response { number: request.number, outcome }));
            }
            let queued: usize = self.link.iter().map(|(bytes, _)| bytes).sum();
            assert!(queued <= MAX_MESSAGE_BYTES, "a link would drop some of {} MiB", queued / MIB);
            let (mut carried, mut responses) = (0, Vec::new());
            while let Some((bytes, response)) = self.link.pop_front_if(|_| carried < BYTES_PER_TICK / 4) {
                carried += bytes;
                responses.push(response);
            }
            rig.respond_all(rig.voters("k")[0], responses);
        }
        rig.wait(TICK_MS);
    }
}

/// Keeps `depth` large commands under way, as one connection does, while another client sends small reads.
fn bystander_beside(large: impl Fn(&Node) -> Command, depth: usize) {
    let (mut rig, mut node) = (Rig::new(), Node::new());
    let (mut served, mut bystander) = (0, None);
    while served < 1_000 {
        while rig.router.unsettled() < depth {
            rig.submit(large(&node));
        }
        let (tag, since_ms) = *bystander.get_or_insert_with(|| (rig.submit(get("k")), rig.now.steady_ms));
        node.tick(&mut rig);
        assert!(rig.now.steady_ms <= since_ms + 2 * TICK_MS, "the bystander waits behind a whole pipeline");
        for (done, result) in rig.results() {
            assert!(result.is_ok(), "{result:?}");
            if done == tag { bystander = None } else { served += 1 }
        }
    }
    assert_eq!((rig.router.counters().timeouts, rig.router.counters().nodes_lost), (0, 0));
}

#[test]
fn a_pipeline_of_large_reads_neither_overruns_the_link_nor_holds_up_a_bystander() {
    bystander_beside(|_| get("k:large"), 256);
}

#[test]
fn nor_does_a_pipeline_of_large_writes() {
    bystander_beside(|node| Command::One(Op::Set { key: "k".into(), value: node.value.clone() }), 64);
}

#[test]
fn large_requests_keep_to_a_narrow_window_beside_small_ones_but_not_for_long() {
    let (mut rig, mut node) = (Rig::new(), Node::new());
    rig.submit(get("k"));
    node.tick(&mut rig);
    (0..20)
        .for_each(|_| _ = rig.submit(Command::One(Op::Set { key: "k".into(), value: node.value.clone() })));
    let mut large_sent = 0;
    for waited_ms in (0..1_200).step_by(TICK_MS as usize) {
        rig.submit(get("k"));
        for batch in rig.sent() {
            if batch.requests[0].command.writes() {
                large_sent += batch.requests.len();
            } else {
                rig.answer(&batch, &done(OK));
            }
        }
        assert!(waited_ms >= 400 || large_sent == 2, "{large_sent} after {waited_ms} ms");
        rig.wait(TICK_MS);
    }
    assert!(large_sent >= 6, "{large_sent}");
}

/// How long the next large write waits after one that took `took_ms`.
fn rest_after(took_ms: u64, is_shared: bool) -> u64 {
    let mut rig = Rig::new();
    let large = || Command::One(Op::Set { key: "k".into(), value: vec![0; MIB].into() });
    rig.submit(large());
    let mut sent = rig.sent();
    rig.wait(took_ms);
    if is_shared {
        rig.submit(get("k"));
        sent.extend(rig.sent());
    }
    sent.iter().for_each(|batch| rig.answer(batch, &done(OK)));
    let since_ms = rig.now.steady_ms;
    rig.submit(large());
    while rig.sent().is_empty() {
        rig.wait(TICK_MS);
    }
    rig.now.steady_ms - since_ms
}

#[test]
fn a_large_write_rests_after_a_slow_one_only_beside_small_requests() {
    assert_eq!([rest_after(0, true), rest_after(200, true), rest_after(200, false)], [0, 100, 0]);
}

#[test]
fn a_lone_large_read_takes_one_attempt() {
    let (mut rig, mut node) = (Rig::new(), Node::new());
    rig.submit(get("k:large"));
    node.tick(&mut rig);
    assert_eq!((rig.results().len(), rig.router.counters().attempts), (1, 1));
}

#[test]
fn a_node_that_always_asks_for_more_room_is_passed_over() {
    let mut rig = Rig::new();
    let [liar, ..] = rig.voters("k");
    rig.submit(get("k"));
    let mut rounds = 0;
    while let Some(Request { number, reply_room, .. }) = rig.sent().pop().and_then(|mut it| it.requests.pop())
    {
        rig.respond(liar, number, Outcome::NeedsRoom(reply_room + 1));
        rounds += 1;
        assert!(rounds < 20);
    }
    rig.wait(TICK_MS);
    assert_ne!(rig.only_request().0, liar);
}

#[test]
fn every_piece_of_a_backup_has_room_at_its_first_attempt() {
    use countersign_types::command::Export;
    use countersign_types::snapshot::SnapshotId;

    let mut rig = Rig::new();
    let export = Export { span: Default::default(), from: countersign_types::wire::replica::Cursor::START };
    (0..8).for_each(|_| _ = rig.submit(Command::Export(export.clone().into()).at(Some(SnapshotId(1)))));
    let sent = rig.sent();
    let rooms =
        Vec::from_iter(sent.iter().flat_map(|batch| &batch.requests).map(|it| it.reply_room as usize));
    assert!(rooms.len() >= 8 && rooms.iter().all(|&room| room > MIB / 2), "{rooms:?}");
}
