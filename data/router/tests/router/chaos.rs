//! Nodes that do anything an honest node may, at random, over a network that loses and delays. They also run sealed
//! writes that they refuse.

use std::collections::{BTreeMap, BTreeSet};

use countersign_router::DEADLINE_MS;
use countersign_types::command::{Command, Op, Reply};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::client::Outcome;
use countersign_types::{Failure, ProcessId};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::rig::{NODES, OK, Rig, disclaimed, done, set};

#[test]
fn every_write_gets_one_timely_and_truthful_result() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        run(seed, &Outcome::Overloaded, &mut seen);
        // Overload ends most requests early, so others must run without it to reach their deadline.
        run(seed, &Outcome::NotLeader(None), &mut seen);
    }
    assert_eq!(seen.len(), 5, "the runs should reach every kind of result: {seen:?}");
}

fn run(seed: u64, busy: &Outcome, seen: &mut BTreeSet<String>) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut rig = Rig::new();
    let success = [0.0, 0.02, 0.3, 0.9][seed as usize % 4];
    let mut submitted_ms = BTreeMap::new();
    // The number under which each tag's write took effect.
    let mut applied = BTreeMap::new();
    let mut denied = BTreeSet::new();
    let mut responses = Vec::new();
    let mut floor = 0;

    let (mut forgotten, mut cancelled) = (Vec::new(), Vec::new());
    for tick in 0..400 {
        for _ in 0..if tick < 200 { random.random_range(0..6) } else { 0 } {
            let tag = rig.router.counters().submitted;
            rig.submit(set(&format!("{}{tag}", random.random_range('a'..='f'))));
            submitted_ms.insert(tag, rig.now.steady_ms);
        }
        let node = ProcessId(random.random_range(0..NODES));
        match random.random_range(0..60) {
            0 => rig.disconnect(node),
            1 => rig.silent.push(node),
            2 | 3 => rig.silent.clear(),
            _ => {}
        }
        for batch in rig.sent() {
            floor = floor.max(batch.floor);
            for request in &batch.requests {
                assert!(request.number >= floor, "seed {seed}: a settled request was sent");
                let (Command::One(Op::Set { key, .. }) | Command::Cancel { key }) = &request.command else {
                    unreachable!()
                };
                let is_sealed = batch.has_sealed(request.number);
                let tag: u64 = str::from_utf8(&key[1..]).unwrap().parse().unwrap();
                let mut outcome = match random.random_range(0..100) {
                    _ if forgotten.contains(&request.number) => disclaimed(request.number),
                    _ if random.random_bool(success) => done(OK),
                    0..1 => Outcome::Interrupted,
                    1..2 => Outcome::DiskFull,
                    2..4 if applied.contains_key(&tag) => {
                        Outcome::Forgotten(request.number + random.random_range(0..500))
                    }
                    2..4 => disclaimed(request.number + random.random_range(0..500)),
                    4..30 => busy.clone(),
                    30..50 => Outcome::NotHere,
                    50..70 => Outcome::NotLeader(None),
                    _ => Outcome::NotLeader(Some(ProcessId(random.random_range(0..NODES)))),
                };
                if !is_sealed
                    && matches!(outcome, Outcome::Done(..) | Outcome::Forgotten(_) | Outcome::Disclaimed(..))
                {
                    outcome = Outcome::NeedsSeal;
                }
                forgotten.extend(matches!(outcome, Outcome::Disclaimed(..)).then_some(request.number));
                let is_logged =
                    matches!(outcome, Outcome::Done(..) | Outcome::Interrupted) || random.random_bool(0.05);
                if is_sealed && is_logged && !forgotten.contains(&request.number) {
                    let is_cancel = matches!(request.command, Command::Cancel { .. });
                    cancelled.extend((is_cancel && !applied.contains_key(&tag)).then_some(request.number));
                    if !cancelled.contains(&request.number) {
                        let first = *applied.entry(tag).or_insert(request.number);
                        assert_eq!(first, request.number, "seed {seed}: a write applied under two numbers");
                    } else if let Outcome::Done(reply, _) = &mut outcome {
                        *reply = Reply::Cancelled;
                    }
                }
                let delay = if random.random_bool(0.03) { random.random_range(0..300) } else { 0 };
                responses.push((tick + delay, batch.to, request.number, outcome));
            }
        }
        for (_, from, number, outcome) in responses.extract_if(.., |response| response.0 <= tick) {
            rig.respond(from, number, outcome);
        }
        rig.wait(TICK_MS);
        for (tag, result) in rig.results() {
            let since_ms = submitted_ms.remove(&tag).expect("one result for each command");
            assert!(rig.now.steady_ms <= since_ms + DEADLINE_MS + TICK_MS, "seed {seed}: late");
            seen.insert(format!("{result:?}"));
            match result {
                Ok(_) => assert!(applied.contains_key(&tag), "seed {seed}: an invented reply"),
                Err(Failure::Unknown) => {}
                Err(_) => _ = denied.insert(tag),
            }
        }
    }
    assert!(submitted_ms.is_empty(), "seed {seed}: no result for {submitted_ms:?}");
    assert!(denied.iter().all(|tag| !applied.contains_key(tag)), "seed {seed}: a denied write applied");
}
