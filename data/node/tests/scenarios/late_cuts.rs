//! Snapshots of a large cluster under load. Among its many ranges some have only slow voters, so a slow node must lead them.

use std::cell::RefCell;
use std::rc::Rc;

use countersign_testbed as testbed;
use countersign_types::command::{Command, Op, Reply, Step, StepKind, Value, Write};
use countersign_types::machine::TICK_MS;
use countersign_types::snapshot::{CutRequest, Manage, Managed, Refusal, SnapshotId};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Bytes, Message, Millis, ProcessId, Role, RulesVersion};

use crate::cluster::{Cluster, Sent, bytes, found};
use crate::congestion::Queues;

const NODES: usize = 12;
const RANGES: usize = 60;
/// The router that makes the snapshots. Like a backup's it has sent nothing else, so it does not know who is slow.
const DRIVER: usize = 1;

fn create() -> Manage {
    Manage::Create { life_ms: 600_000, owner: Default::default() }
}

struct Bed {
    cluster: Cluster,
    /// The voters of the first range.
    slow: [ProcessId; 3],
    /// How long each message to or from one of those takes.
    delay_ms: Millis,
    queues: Queues,
    /// Where the first range begins, and two that have no slow voter.
    starts: [Bytes; 3],
    pays: bool,
    accounts: Vec<Bytes>,
    /// Among the plain writes to a range with no slow voter.
    slowest_ms: Millis,
}

impl Bed {
    /// UNTIL-SIGNED: its nodes pause for snapshots.
    fn new(round_trip_ms: Millis, pays: bool) -> Self {
        Self::under(RulesVersion::SHARED, round_trip_ms, pays)
    }

    fn under(rules: RulesVersion, round_trip_ms: Millis, pays: bool) -> Self {
        let mut genesis = testbed::genesis(NODES, NODES, RANGES);
        genesis.charter.rules = rules;
        let routers = (2..384).map(|at| testbed::member(format!("r{at}"), Role::Router, String::new()));
        genesis.charter.members.extend(routers);
        let mut cluster = Cluster::found(genesis, 0);
        cluster.with_role(Role::Router)[2..].iter().for_each(|&idle| _ = cluster.paused.insert(idle));
        cluster.log_bytes = 1 << 20;
        cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.restart(node));
        cluster.run(5_000);
        cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
        let (slow, map) = (cluster.voters(), cluster.map());
        let mut sound =
            map.ranges().filter(|&it| map.voters(it).iter().all(|seat| !slow.contains(&seat.node)));
        let mut start = || map.span(sound.next().unwrap()).unwrap().start;
        let starts = [Bytes::copy_from_slice(&[0]), start(), start()];
        drop(sound);
        if round_trip_ms > 0 {
            cluster.lose(move |sent| slow.iter().any(|&node| sent.touches(node)));
        }
        let (queues, accounts) = (Queues::around_all(&slow), Vec::new());
        let mut bed = Self { cluster, slow, delay_ms: 0, queues, starts, pays, accounts, slowest_ms: 0 };
        for now in (0..15_000).step_by(TICK_MS as usize) {
            bed.delay_ms = (now / 8).min(round_trip_ms / 2);
            bed.tick();
        }
        Self { slowest_ms: 0, ..bed }
    }

    /// Returns the answer to a command about snapshots.
    fn tick(&mut self) -> Option<Managed> {
        let (now, cluster) = (self.cluster.now_ms(), &mut self.cluster);
        let key = |range: usize, name: &str| Bytes::from([&self.starts[range][..], name.as_bytes()].concat());
        let set = |range| Command::One(Op::Set { key: key(range, "k"), value: now.to_string().into() });
        if now % 100 == 0 {
            cluster.submit_tagged(0, 0, set(0));
            cluster.submit_tagged(0, now, set(1));
        }
        if self.pays && now % 100 == 0 {
            let from = usize::from(now % 500 != 0);
            let legs = [(key(from, &format!("a{now}")), -1), (key(2, &format!("b{now}")), 1)];
            self.accounts.extend(legs.iter().map(|(key, _)| key.clone()));
            let steps = legs.map(|(key, delta)| Step { key, kind: StepKind::Adjust { delta, floor: None } });
            cluster.submit_command(0, Command::One(Write::Steps { steps: steps.into() }.into()));
        }
        cluster.run(TICK_MS);
        if self.delay_ms > 0 {
            self.queues.pass_on(cluster, |_, _, _| self.delay_ms);
        }
        let clock = cluster.now;
        while let Some((sent_ms, _)) = cluster.dispatcher(0).poll_done(clock) {
            self.slowest_ms = self.slowest_ms.max(if sent_ms > 0 { now - sent_ms } else { 0 });
        }
        match cluster.poll_result(DRIVER)? {
            Ok(Reply::Snapshots(managed)) => Some(*managed),
            other => panic!("{other:?}"),
        }
    }

    fn manage(&mut self, manage: Manage) -> Managed {
        self.cluster.submit_command(DRIVER, Command::Snapshots(manage.into()));
        std::iter::repeat_with(|| self.tick()).flatten().next().unwrap()
    }

    fn create(&mut self) -> Result<SnapshotId, Managed> {
        match self.manage(create()) {
            Managed::Created(id, _) => Ok(id),
            other => Err(other),
        }
    }
}

#[test]
fn slow_leaders_take_part_in_a_snapshot_and_no_other_range_waits_for_them() {
    let mut bed = Bed::new(600, false);
    bed.create().unwrap();
    assert!(bed.slowest_ms <= 100, "a write took {} ms", bed.slowest_ms);
}

#[test]
fn a_snapshot_waits_for_the_payments_of_a_slow_range_and_tears_none() {
    assert_tears_no_payment(&mut Bed::new(500, true));
}

#[test]
fn nodes_with_round_trips_of_a_second_hold_up_no_other_ranges_writes_and_tear_no_payment() {
    let mut bed = Bed::under(RulesVersion::NEWEST, 1_000, true);
    assert_tears_no_payment(&mut bed);
    assert!(bed.slowest_ms <= 40, "a write took {} ms", bed.slowest_ms);
}

fn assert_tears_no_payment(bed: &mut Bed) {
    let id = bed.create().unwrap();
    bed.cluster.heal();
    bed.cluster.run(5_000);
    let mut balance = |key| match bed.cluster.ask(1, Command::One(Op::Get { key }).at(Some(id))) {
        Ok(Reply::One(Value::Bytes(text))) => countersign_kv::parse_integer(&text).unwrap(),
        Ok(Reply::One(Value::Nil)) => 0,
        other => panic!("{other:?}"),
    };
    let legs = Vec::from_iter(bed.accounts.iter().map(|key| (key[0], balance(key.clone()))));
    assert!(legs.chunks(2).all(|pair| pair[0].1 + pair[1].1 == 0) && legs.contains(&(0, -1)));
}

/// What the driver has sent.
#[derive(Default)]
struct Driven {
    attempts: Vec<SnapshotId>,
    /// For each message that asks ranges, how many attempts had begun.
    asked_after: Vec<usize>,
}

impl Driven {
    fn note(&mut self, sent: &Sent, driver: ProcessId) {
        match sent.message {
            Message::Client(ClientMessage::CutRequest(id, CutRequest::Prepare))
                if !self.attempts.contains(&id) =>
            {
                self.attempts.push(id)
            }
            _ if asks_ranges(sent, driver) => self.asked_after.push(self.attempts.len()),
            _ => {}
        }
    }
}

fn asks_ranges(sent: &Sent, driver: ProcessId) -> bool {
    sent.from.id == driver && matches!(sent.message, Message::Client(ClientMessage::Writes { .. }))
}

/// The first range's leader misses the next attempt's resume.
fn lose_an_attempt(bed: &mut Bed) -> Rc<RefCell<Driven>> {
    let (leader, driver) = (bed.slow[0], bed.cluster.with_role(Role::Router)[DRIVER]);
    let driven = Rc::<RefCell<Driven>>::default();
    let seen = driven.clone();
    bed.cluster.lose(move |sent| {
        seen.borrow_mut().note(sent, driver);
        let is_resume =
            matches!(sent.message, Message::Client(ClientMessage::CutRequest(_, CutRequest::Resume { .. })));
        is_resume && sent.to == leader && seen.borrow().attempts.len() == 1
    });
    driven
}

fn listed(bed: &mut Bed) -> Vec<SnapshotId> {
    match bed.manage(Manage::List) {
        Managed::Listed(all) => all.iter().map(|it| it.id).collect(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_lost_attempt_is_dropped_only_after_the_next_has_been_made() {
    let mut bed = Bed::new(0, false);
    // The driver learns who leads, and from then on asks each node's ranges in one message.
    listed(&mut bed);
    let driven = lose_an_attempt(&mut bed);
    let id = bed.create().unwrap();
    let Driven { attempts, asked_after } = driven.take();
    bed.cluster.heal();
    assert_eq!(attempts.len(), 2);
    assert!(asked_after.iter().filter(|&&begun| begun == 1).count() <= NODES, "{asked_after:?}");
    (0..100).for_each(|_| _ = bed.tick());
    assert_eq!(listed(&mut bed), [id]);
}

#[test]
fn a_lost_attempt_does_not_take_the_last_place_from_the_next() {
    let mut bed = Bed::new(0, false);
    (0..15).for_each(|_| _ = bed.create().unwrap());
    lose_an_attempt(&mut bed);
    bed.create().unwrap();
    assert_eq!(listed(&mut bed).len(), 16);
    assert_eq!(bed.create(), Err(Managed::Refused(Refusal::TooMany)));
}

/// The range's last write is on its way to the followers at the hold, so only the leader can open the snapshot.
#[test]
fn an_election_before_the_driver_asks_a_range_that_was_just_written_loses_no_attempt() {
    let Bed { mut cluster, slow: [leader, ..], .. } = Bed::new(0, false);
    let driver = cluster.with_role(Role::Router)[DRIVER];
    cluster.lose(move |sent| {
        asks_ranges(sent, driver) || (sent.from.id == leader && matches!(sent.message, Message::Replica(_)))
    });
    cluster.submit(0, Op::Set { key: bytes("\0last"), value: bytes("in flight") });
    cluster.run(TICK_MS);
    cluster.submit_command(DRIVER, Command::Snapshots(create().into()));
    for _ in 0..4 {
        cluster.run(TICK_MS);
        assert_eq!(cluster.poll_result(DRIVER), None);
    }
    cluster.lose(move |sent| asks_ranges(sent, driver));
    cluster.await_result(0).unwrap();
    cluster.run(200);
    cluster.crash(leader);
    cluster.lose(|sent| {
        let begins =
            matches!(sent.message, Message::Client(ClientMessage::CutRequest(_, CutRequest::Prepare)));
        assert!(!begins, "the driver began again");
        false
    });
    let Ok(Reply::Snapshots(managed)) = cluster.await_result(DRIVER) else { panic!() };
    let Managed::Created(id, _) = *managed else { panic!("{managed:?}") };
    let read = Command::One(Op::Get { key: bytes("\0last") }).at(Some(id));
    assert_eq!(cluster.ask(DRIVER, read), found("in flight"));
}
