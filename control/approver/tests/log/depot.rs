//! One approver's depot, through crashes at any moment.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_approver::Office;
use countersign_chain::Start;
use countersign_memory::MemoryDisk;
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::health::{DiskMark, HealthMessage};
use countersign_types::wire::history::{Deposit, PARCEL_DEPOSITS, Parcel};
use countersign_types::wire::raft::{Link, Position};
use countersign_types::{CopyId, Machine, Message, Now, Outbox, ProcessId, RangeId, Role, Signed};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

const ABSENT: ProcessId = ProcessId(3);
const RANGES: u64 = 200;

/// The greatest index for each depositor and range.
type Indexes = BTreeMap<(ProcessId, RangeId), u64>;

fn add(indexes: &mut Indexes, parcel: &Signed<Parcel>) {
    for deposit in &parcel.value.deposits {
        let index = indexes.entry((parcel.signer, deposit.range)).or_default();
        *index = deposit.link.at.index.max(*index);
    }
}

fn turn(office: &mut Office, now: Now, input: Option<(ProcessId, HealthMessage)>) -> Vec<HealthMessage> {
    let mut out = Outbox::default();
    match input {
        Some((from, message)) => office.handle_message(now, from.into(), message.into(), &mut out),
        None => office.handle_tick(now, &mut out),
    }
    office.flush(now, &mut out).unwrap();
    let health = |(_, message)| if let Message::Health(it) = message { Some(it) } else { None };
    out.messages.into_iter().filter_map(health).collect()
}

fn collect(office: &mut Office, now: Now, collected: &mut Indexes) {
    let mut numbers = Vec::new();
    loop {
        let answers = turn(office, now, Some((ABSENT, HealthMessage::Collected(numbers))));
        let offer =
            answers.iter().find_map(|it| if let HealthMessage::Parcels(it) = it { Some(it) } else { None });
        let Some(parcels) = offer else { return };
        parcels.iter().for_each(|(_, parcel)| add(collected, parcel));
        numbers = parcels.iter().map(|it| it.0).collect();
    }
}

#[test]
fn no_crash_takes_a_deposit_that_has_a_receipt_and_the_log_stays_short() {
    let genesis = Arc::new(testbed::genesis(4, 4, 1));
    let keys = Testbed::from_genesis(&genesis);
    let signed = |node| keys.identity(node).sign(Parcel { peer: ABSENT, id: (0, 0), deposits: Vec::new() });
    // An approver checks no signature.
    let blanks = [0, 1, 2].map(|node| signed(ProcessId(node)));
    for (seed, crash_odds) in (0..12).zip([20, 200, 20_000].into_iter().cycle()) {
        let (mut random, disk, mut now) =
            (Random::seed_from_u64(seed), MemoryDisk::default(), Now::default());
        let open = |now, seed| {
            let start = Start::at_genesis(keys.identity(keys.with_role(Role::Approver)[0]), &genesis, seed);
            Office::open(start, Box::new(disk.files()), Box::new(disk.wal()), now).unwrap()
        };
        let (mut office, mut sent) = (open(now, 0), Vec::new());
        let (mut promised, mut collected) = (Indexes::new(), Indexes::new());
        for step in 0..if crash_odds > 1_000 { 20_000 } else { 2_000 } {
            let input = random.random_ratio(3, 4).then(|| {
                let mut parcel = blanks[random.random_range(0..3)].clone();
                parcel.value.id.1 = sent.len() as u64;
                for _ in 0..random.random_range(1..=PARCEL_DEPOSITS) {
                    let at = Position { term: 1, index: step + random.random_range(0..30) };
                    let (range, link) =
                        (RangeId(random.random_range(1..RANGES) as _), Link { at, ..Link::default() });
                    let (from, to) = (CopyId::default(), CopyId::default());
                    parcel.value.deposits.push(Deposit { range, from, to, term: 1, passed: link, link });
                }
                sent.push(parcel.clone());
                (parcel.signer, HealthMessage::Deposit(vec![parcel], None))
            });
            now.steady_ms += if input.is_some() { 1 } else { TICK_MS };
            for answer in turn(&mut office, now, input) {
                let HealthMessage::Deposited(ids) = answer else { continue };
                ids.iter().for_each(|id| add(&mut promised, &sent[id.1 as usize]));
            }
            match random.random_range(0..crash_odds) {
                0 => {
                    disk.crash(random.random());
                    office = open(now, random.random());
                }
                1 => collect(&mut office, now, &mut collected),
                _ if random.random_ratio(1, 5) => _ = disk.complete_sync(),
                _ => {}
            }
        }
        let logged: usize = disk.durable_records().iter().map(|it| it.len()).sum();
        assert!(logged < 6 << 20, "seed {seed}: the log has {logged} bytes");
        disk.crash(random.random());
        let mut office = open(now, random.random());
        collect(&mut office, now, &mut collected);
        assert!(promised.len() > RANGES as usize, "seed {seed}");
        assert!(promised.iter().all(|(key, index)| collected.get(key) >= Some(index)), "seed {seed}");
    }
}

#[test]
fn the_mark_that_came_with_a_deposit_outlasts_a_crash_as_that_does() {
    let (genesis, disk, now) = (Arc::new(testbed::genesis(4, 4, 1)), MemoryDisk::default(), Now::default());
    let (keys, node) = (Testbed::from_genesis(&genesis), ProcessId(0));
    let open = || {
        let start = Start::at_genesis(keys.identity(keys.with_role(Role::Approver)[0]), &genesis, 0);
        Office::open(start, Box::new(disk.files()), Box::new(disk.wal()), now).unwrap()
    };
    let mark = keys.identity(node).sign(DiskMark { epoch: 0, synced: 900 });
    turn(&mut open(), now, Some((node, HealthMessage::Deposit(Vec::new(), Some(mark.clone().into())))));
    disk.complete_sync();
    // The second start finds it only in the file, since the log has been trimmed by then.
    for _ in 0..2 {
        disk.crash(0);
        let mut office = open();
        let answers = turn(&mut office, now, Some((node, HealthMessage::Heartbeat(Box::default()))));
        let is_told =
            |it: &_| matches!(it, HealthMessage::HeartbeatAck { your_mark: Some(it), .. } if *it == mark);
        assert!(answers.iter().any(is_told));
        turn(&mut office, now, None);
        assert_eq!(disk.durable_records().len(), 0);
    }
}
