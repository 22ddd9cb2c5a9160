//! An origin, its forwarders and a node, with a test in the place of each link.

use std::collections::BTreeSet;
use std::sync::Arc;

use countersign_forwarding::{Arrival, Forwarder, Reception, Ways, deal};
use countersign_testbed::{Testbed, genesis, member};
use countersign_types::block::Head;
use countersign_types::machine::TICK_MS;
use countersign_types::wire::Packed;
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::forward::ForwardMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::transactions::TransactionMessage;
use countersign_types::{
    Charter, Genesis, Identity, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, PublicKey, Role,
    RulesVersion,
};

const NODE: ProcessId = ProcessId(0);

fn cluster(nodes: usize, routers: usize) -> Genesis {
    let mut genesis = genesis(nodes, 6, 1);
    let charter = &mut genesis.charter;
    charter.members.retain(|it| it.role != Role::Router);
    for at in 0..routers {
        let mut router = member(format!("router{at}"), Role::Router, format!("rack{}", at / 2));
        router.address = format!("router{at}:1");
        charter.members.push(router);
    }
    charter.deal_cells(6);
    genesis
}

fn routers(charter: &Charter) -> Vec<ProcessId> {
    charter.with_role(Role::Router).collect()
}

struct Rig {
    charter: Arc<Charter>,
    now: Now,
    origin: Peer,
    identities: [Identity; 2],
    pair: [ProcessId; 2],
    ways: Ways,
    forwarder: Forwarder,
    reception: Reception,
    /// The node's name for the origin.
    guest: Peer,
    /// The forwarders that answer no probe, and whether the last message also went direct.
    stalled: Vec<ProcessId>,
    went_direct: bool,
}

impl Rig {
    fn new() -> Self {
        let genesis = cluster(12, 4);
        let (bed, charter) = (Testbed::from_genesis(&genesis), Arc::new(genesis.charter));
        let origin = Peer { id: routers(&charter)[3], guest: 7 };
        let cell = charter.cells().iter().position(|cell| cell.nodes.contains(&NODE)).unwrap();
        let identities = [origin.id, NODE].map(|id| bed.identity(id));
        let mut ways = Ways::new(identities[0].clone(), 1);
        ways.use_forwarders(2);
        ways.follow(&charter, Now::default());
        Self {
            pair: deal(&charter, origin.id, 2)[cell].clone().into_inner().unwrap(),
            forwarder: Forwarder::new(charter.clone()),
            reception: Reception::new(identities[1].clone()),
            now: Now::default(),
            guest: origin,
            stalled: Vec::new(),
            went_direct: false,
            charter,
            origin,
            identities,
            ways,
        }
    }

    /// What the forwarder makes of a message.
    fn pass(&mut self, from: Peer, message: Message) -> ForwardMessage {
        let mut out = Outbox::default();
        self.forwarder.handle_message(self.now, from, message, &mut out);
        self.forwarder.flush(self.now, &mut out).unwrap();
        let Some((_, Message::Forward(passed))) = out.messages.pop() else { panic!("nothing is passed on") };
        passed
    }

    /// Takes a message from the origin to the node's door, unless it goes only direct.
    fn send(&mut self, message: impl Into<Message>) -> Option<ForwardMessage> {
        let (mut out, mut passed) = (Outbox::default(), None);
        out.send(NODE, message);
        self.ways.wrap(self.now, &self.charter, &mut out);
        self.went_direct = out.messages.iter().any(|(to, _)| to.id == NODE);
        for (to, message) in out.messages {
            match message {
                Message::Forward(ForwardMessage::Probe(ms)) if !self.stalled.contains(&to.id) => {
                    self.ways.open(self.now, to.id, ForwardMessage::Echo(ms), &self.charter);
                }
                Message::Forward(ForwardMessage::Pass(_)) => passed = Some(self.pass(self.origin, message)),
                _ => {}
            }
        }
        passed
    }

    fn request(&mut self) -> ForwardMessage {
        self.send(TransactionMessage::Alive).unwrap()
    }

    /// How many messages the node gets.
    fn arrive(&mut self, passed: ForwardMessage) -> usize {
        let arrivals = self.reception.open(self.now, self.pair[0].into(), passed, &self.charter);
        arrivals.iter().for_each(|(guest, _)| self.guest = *guest);
        arrivals.iter().filter(|(_, it)| matches!(it, Arrival::Message(_))).count()
    }

    fn answer(&mut self) -> ForwardMessage {
        let mut out = Outbox::default();
        out.send(
            self.guest,
            ClientMessage::Responses { head: Head::default(), responses: Packed::default() },
        );
        self.reception.wrap(&self.charter, &mut out);
        self.pass(NODE.into(), out.messages.pop().unwrap().1)
    }

    /// How many messages the origin gets.
    fn come_back(&mut self, passed: ForwardMessage) -> usize {
        let arrivals = self.ways.open(self.now, self.pair[0], passed, &self.charter);
        arrivals.iter().filter(|(_, it)| matches!(it, Arrival::Message(_))).count()
    }

    fn round_trip(&mut self) -> [usize; 2] {
        let request = self.request();
        let (there, answer) = (self.arrive(request), self.answer());
        [there, self.come_back(answer)]
    }

    fn ping(&mut self) -> Millis {
        let sent_ms = self.now.steady_ms;
        self.send(HealthMessage::Ping { nonce: 0, sent_ms: Some(sent_ms), head: Head::default() });
        sent_ms
    }

    /// With a message at each tick.
    fn wait(&mut self, time_ms: Millis) {
        for _ in 0..time_ms / TICK_MS {
            self.now.steady_ms += TICK_MS;
            self.ways.handle_tick(self.now);
            self.send(TransactionMessage::Alive);
        }
    }

    /// 0 or 1 for a forwarder of the pair.
    fn way(&self) -> Option<usize> {
        self.pair.iter().position(|&it| Some(it) == self.ways.via(NODE))
    }
}

fn edited(passed: &ForwardMessage, edit: impl Fn(&mut Peer, &mut Vec<u8>)) -> ForwardMessage {
    let (ForwardMessage::Passed(bag), mut lie) = (passed, Packed::default()) else { panic!("{passed:?}") };
    for (mut end, body) in bag.envelopes() {
        let mut body = body.to_vec();
        edit(&mut end, &mut body);
        lie.push_envelope(end, &body);
    }
    ForwardMessage::Passed(lie)
}

#[test]
fn a_changed_envelope_is_taken_at_neither_end() {
    let mut rig = Rig::new();
    assert_eq!(rig.round_trip(), [1, 1]);
    let (request, answer) = (rig.request(), rig.answer());
    for bit in 0..1_000 {
        let flip = |_: &mut Peer, body: &mut Vec<u8>| {
            let at = bit / 8 % body.len();
            body[at] ^= 1 << (bit % 8)
        };
        assert_eq!([rig.arrive(edited(&request, flip)), rig.come_back(edited(&answer, flip))], [0, 0]);
    }
    let rename = |end: &mut Peer, _: &mut Vec<u8>| end.id.0 ^= 1;
    assert_eq!([rig.arrive(edited(&request, rename)), rig.come_back(edited(&answer, rename))], [0, 0]);
    assert_eq!(([rig.arrive(request), rig.come_back(answer)], rig.way()), ([1, 1], Some(0)));
}

#[test]
fn a_repeated_envelope_is_taken_once() {
    let mut rig = Rig::new();
    let request = rig.request();
    assert_eq!([request.clone(), request].map(|it| rig.arrive(it)), [1, 0]);
    let answer = rig.answer();
    assert_eq!([answer.clone(), answer].map(|it| rig.come_back(it)), [1, 0]);
}

/// A reflection that was merely refused would accuse its honest sender, and would use up a number.
#[test]
fn a_reflected_envelope_is_not_taken_for_an_answer() {
    let mut rig = Rig::new();
    let request = rig.request();
    let reflected = edited(&request, |end, _| *end = NODE.into());
    assert!(rig.ways.open(rig.now, rig.pair[0], reflected, &rig.charter).is_empty());
    rig.arrive(request);
    let answer = rig.answer();
    assert_eq!(rig.come_back(answer), 1);
}

#[test]
fn an_answer_to_another_session_is_not_taken() {
    let mut rig = Rig::new();
    let request = rig.request();
    rig.arrive(request);
    let answer = rig.answer();
    rig.ways = Ways::new(rig.identities[0].clone(), 2);
    rig.ways.use_forwarders(2);
    rig.ways.follow(&rig.charter, rig.now);
    assert_eq!(rig.come_back(answer), 0);
}

#[test]
fn an_envelope_carries_only_what_a_link_would_and_no_envelopes() {
    let mut rig = Rig::new();
    for message in [Message::from(HealthMessage::NewWord), ForwardMessage::Passed(Packed::default()).into()] {
        let passed = rig.send(message).unwrap();
        let arrivals = rig.reception.open(rig.now, rig.pair[0].into(), passed, &rig.charter);
        assert!(matches!(arrivals[..], [(_, Arrival::Refused(_))]), "{arrivals:?}");
    }
}

#[test]
fn a_retired_origin_is_not_heard() {
    let mut rig = Rig::new();
    let request = rig.request();
    let charter = Arc::make_mut(&mut rig.charter);
    charter.members[usize::from(rig.origin.id.0)].standing = countersign_types::Standing::Retired;
    assert_eq!(rig.arrive(request), 0);
}

#[test]
fn a_loss_in_either_direction_changes_the_way() {
    let mut rig = Rig::new();
    rig.round_trip();
    rig.request();
    assert_eq!((rig.round_trip(), rig.way(), rig.ways.take_broken()), ([1, 1], Some(1), vec![NODE]));
    assert_eq!((rig.round_trip(), rig.way()), ([1, 1], Some(1)));
    rig.answer();
    assert_eq!((rig.round_trip(), rig.way(), rig.ways.take_broken()), ([1, 1], None, vec![NODE]));
    rig.wait(10_000);
    assert_eq!(rig.way(), Some(0));
}

#[test]
fn a_node_that_has_forgotten_the_origin_is_heard_again() {
    let mut rig = Rig::new();
    rig.round_trip();
    rig.now.steady_ms += 60_000;
    assert!(matches!(rig.reception.handle_tick(rig.now)[..], [(_, Arrival::Closed)]));
    assert_eq!((rig.round_trip(), rig.way()), ([1, 1], Some(0)), "after a long silence");
    rig.reception = Reception::new(rig.identities[1].clone());
    assert_eq!([rig.round_trip(), rig.round_trip()], [[1, 0], [1, 1]], "after a restart");
}

#[test]
fn a_slow_forwarder_is_left_until_it_has_long_been_quick() {
    let mut rig = Rig::new();
    rig.stalled = vec![rig.pair[0]];
    rig.wait(200);
    assert_eq!((rig.way(), rig.ways.is_held_up(NODE, rig.now)), (Some(0), true), "a moment's delay");
    rig.wait(100);
    assert_eq!((rig.way(), rig.ways.take_broken().contains(&NODE)), (Some(1), true));
    rig.stalled.clear();
    rig.wait(1_000);
    assert_eq!(rig.way(), Some(1));
    rig.wait(12_000);
    assert_eq!(rig.way(), Some(0));
}

#[test]
fn a_forwarder_that_keeps_stalling_briefly_is_left_unless_both_do() {
    for (stalling, expected) in [(1, Some(1)), (2, Some(0))] {
        let mut rig = Rig::new();
        for _ in 0..30 {
            rig.stalled = rig.pair[..stalling].to_vec();
            rig.wait(140);
            rig.stalled.clear();
            rig.wait(100);
        }
        assert_eq!((rig.way(), rig.ways.changes > 0), (expected, stalling == 1));
    }
}

#[test]
fn with_both_forwarders_gone_it_goes_direct_until_one_answers() {
    let mut rig = Rig::new();
    rig.stalled = rig.pair.to_vec();
    rig.ways.handle_link_down(rig.now, rig.pair[0]);
    assert_eq!(rig.way(), Some(1));
    rig.wait(1_600);
    assert_eq!((rig.way(), rig.went_direct), (None, true));
    rig.stalled.pop();
    rig.wait(200);
    assert_eq!((rig.way(), rig.went_direct), (Some(1), false));
}

#[test]
fn a_silent_node_is_pinged_direct_and_only_its_answer_blames_the_forwarder() {
    let mut rig = Rig::new();
    rig.ping();
    assert!(!rig.went_direct);
    rig.wait(1_000);
    let sent_ms = rig.ping();
    assert_eq!((rig.went_direct, rig.way()), (true, Some(0)));
    rig.ways.note_pong(rig.now, NODE, sent_ms);
    rig.wait(500);
    assert_eq!(rig.way(), Some(1));
}

#[test]
fn each_end_hears_of_the_others_closed_link_only_from_its_forwarder() {
    let mut rig = Rig::new();
    rig.round_trip();
    let hangup = |rig: &mut Rig, peer| {
        let mut out = Outbox::default();
        rig.forwarder.handle_link_down(rig.now, peer, &mut out);
        let Some((_, Message::Forward(hangup))) = out.messages.pop() else { panic!("no one is told") };
        hangup
    };
    let (origin, [first, second]) = (rig.origin, rig.pair);
    let of_origin = hangup(&mut rig, origin);
    let closed = [second, first]
        .map(|by| rig.reception.open(rig.now, by.into(), of_origin.clone(), &rig.charter).len());
    assert_eq!(closed, [0, 1]);
    rig.round_trip();
    let of_node = hangup(&mut rig, NODE.into());
    assert_eq!(
        [second, first].map(|by| rig.ways.open(rig.now, by, of_node.clone(), &rig.charter).len()),
        [0, 1]
    );
}

#[test]
fn cells_are_dealt_evenly_to_pairs_in_two_racks() {
    for (nodes, count, firsts) in [(180, 30, 30), (180, 6, 6), (12, 8, 4), (12, 60, 30)] {
        let charter = cluster(nodes, count).charter;
        let pairs =
            Vec::from_iter(routers(&charter).into_iter().flat_map(|origin| deal(&charter, origin, 2)));
        let rack = |id: ProcessId| &charter.members[usize::from(id.0)].rack;
        assert!(pairs.iter().all(|pair| rack(pair[0]) != rack(pair[1])));
        assert_eq!(BTreeSet::from_iter(pairs.iter().map(|pair| pair[0])).len(), firsts);
    }
}

#[test]
fn only_a_router_forwards_and_only_through_its_site_once_the_upgrade_is_signed() {
    let mut charter = cluster(12, 6).charter;
    let all = routers(&charter);
    assert!(deal(&charter, NODE, 2).is_empty() && deal(&charter, all[0], 7).is_empty());
    assert!(deal(&Charter { rules: RulesVersion::SHARED, ..charter.clone() }, all[0], 2).is_empty());
    all[..4].iter().for_each(|&id| charter.set_site(id, Some("here")));
    charter.members[usize::from(all[1].0)].address.clear();
    charter.members[usize::from(all[2].0)].key = PublicKey::default().voided();
    assert_eq!(BTreeSet::from_iter(deal(&charter, all[1], 2).concat()), [all[0], all[3]].into());
}
