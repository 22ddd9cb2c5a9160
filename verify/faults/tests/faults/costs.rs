//! Members' keys, misused to make nodes and approvers work or hoard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_credentials::Credentials;
use countersign_faults::Rig;
use countersign_net::Network;
use countersign_testbed::volley::volley;
use countersign_testkit::Spec;
use countersign_types::starts::{Between, NewStart, StartId};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, Machine, Message, Now, Outbox, Peer, Role};

use crate::{arguments, start};

const NODE_MEMORY_BYTES: u64 = 128 << 20;
const LINKS: usize = 12;
const EACH_KEY_FOR: Duration = Duration::from_secs(3);
/// A virtual machine counts its host's stalls as a thread's work, so a stray long turn proves nothing here. The scenario
/// `no_message_makes_a_long_turn` allows none, and this catches what only links can add.
const STRAY_LONG_TURNS: usize = 2;
const STRAY_TURN_MS: u64 = 250;

/// It hears only which start of its node is on record.
struct Deaf(Arc<Charter>, Option<StartId>);

impl Machine for Deaf {
    fn handle_message(&mut self, _: Now, _: Peer, message: Message, _: &mut Outbox) {
        if let Message::Health(HealthMessage::Witnessed(held)) = message {
            self.1 = held.id();
        }
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.0
    }
}

fn misuse(rig: &Rig, name: &str, victims: &[String]) {
    let (charter, key) = rig.cluster.credentials(name);
    let start = Credentials::load(&key, &charter).unwrap().start();
    let link = |_| Network::new(start.identity.clone(), start.charter.clone(), None).unwrap();
    let mut links: Vec<_> = (0..LINKS).map(link).collect();
    let mut deaf = Deaf(start.charter.clone(), None);
    // Notes from any other start would be dropped unread.
    if start.charter.role(start.identity.id) == Some(Role::Node) {
        let question = HealthMessage::NewStart(NewStart { id: 0, replaces: 0, since: None });
        countersign_testkit::eventually("an approver names the node's start", || {
            links[0].outbox().send(start.charter.by_name("a2").unwrap(), question.clone());
            (0..8).for_each(|_| links[0].turn(&mut deaf, Duration::from_millis(10), &mut |_, _| {}).unwrap());
            deaf.1.ok_or_else(String::new)
        });
    }
    let starts = Between { from: deaf.1.unwrap_or_default(), to: None };
    let (volley, started) = (volley(start.identity.cluster, starts, 500), Instant::now());
    while started.elapsed() < EACH_KEY_FOR {
        for link in &mut links {
            for victim in victims.iter().map(|victim| start.charter.by_name(victim).unwrap()) {
                volley.iter().for_each(|message| link.outbox().send(victim, message.clone()));
            }
            (0..8).for_each(|_| link.turn(&mut deaf, Duration::ZERO, &mut |_, _| {}).unwrap());
        }
    }
}

fn work_ms(line: &str) -> u64 {
    let (_, rest) = line.split_once("work_ms").expect("a long turn's line has its length");
    rest.split(|it: char| !it.is_ascii_digit())
        .find_map(|digits| digits.parse().ok())
        .expect("it is a number")
}

#[test]
fn no_key_makes_a_long_turn_or_takes_a_process_past_its_memory() {
    let memory = arguments(&format!("--memory {NODE_MEMORY_BYTES}"));
    let rig = start(Spec { nodes: 4, racks: 4, arguments: memory, ..Spec::default() });
    let victims = arguments("n1 a1");
    for name in ["observer", "c2", "a4", "router2", "n4"] {
        misuse(&rig, name, &victims);
        rig.write_everywhere();
        for victim in &victims {
            let (peak, log) = (rig.peak_resident_bytes(victim), &rig.cluster.member(victim).log);
            rig.note(format_args!("after {name}: {victim} has had {} MiB", peak >> 20));
            assert!(peak < NODE_MEMORY_BYTES, "{name} took {victim} to {peak} bytes");
            let log = std::fs::read_to_string(log).unwrap();
            let long =
                Vec::from_iter(log.lines().filter(|it| it.contains("a turn of the event loop took long")));
            let are_stray =
                long.len() <= STRAY_LONG_TURNS && long.iter().all(|it| work_ms(it) < STRAY_TURN_MS);
            assert!(are_stray, "{name} held {victim} up: {long:#?}");
        }
        countersign_testkit::eventually("the key is accused", || {
            let alerts = rig.cluster.alerts();
            let names_it = alerts
                .iter()
                .any(|alert| alert.kind == "wrong-role" && alert.culprit.as_deref() == Some(name));
            if names_it { Ok(()) } else { Err(format!("{alerts:?}")) }
        });
    }
    rig.load.finish();
}
