//! Kills a process that logs, applies and checkpoints as a node does, and checks what it left.
//!
//! Write number `n` sets one of a few thousand keys, and the count of writes, in another space. So the count
//! alone says what every key must hold, and a checkpoint that is not atomic shows at once.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use countersign_types::codec;
use countersign_types::disk::{Lsn, Pressure};
use rand::RngExt;

use super::*;

const DIR_VARIABLE: &str = "COUNTERSIGN_KILL_TEST_DIR";
const KEYS: u64 = 2999;

fn effect(number: u64) -> (Bytes, Option<Bytes>) {
    (key(number * 37 % KEYS), (!number.is_multiple_of(5)).then(|| number.to_le_bytes().repeat(25).into()))
}

fn apply(store: &mut DirStore, number: u64) {
    let (key, value) = effect(number);
    store.put(Space::Data, key, value);
}

/// Checks the checkpoint, replays the log over it, and returns the count of writes.
fn recover(dir: &Path) -> (DirWal, DirStore, u64) {
    let (mut wal, mut store) = try_open(dir).unwrap();
    assert_eq!(store.take_damage(), []);
    let saved = store.get(Space::Meta, b"count").unwrap();
    let (mut count, from): (u64, Lsn) = saved.map_or((0, 0), |saved| codec::decode(&saved).unwrap());
    let latest =
        (count.saturating_sub(KEYS)..count).map(effect).filter_map(|(key, value)| Some((key, value?)));
    assert!(contents(&mut store, Space::Data).unwrap() == latest.collect(), "checkpoint at {count}");
    let intact = wal.replay(from, &mut |record| {
        assert_eq!(record, count.to_le_bytes().repeat(30));
        apply(&mut store, count);
        count += 1;
    });
    assert_eq!(intact, Ok(true));
    (wal, store, count)
}

#[test]
#[ignore = "run, and killed, by the test below"]
fn victim() {
    let Some(dir) = std::env::var_os(DIR_VARIABLE) else { return };
    let (mut wal, mut store, mut count) = recover(dir.as_ref());
    let (mut started, mut covered) = (0, 0);
    loop {
        for _ in 0..50 {
            wal.append(&count.to_le_bytes().repeat(30));
            apply(&mut store, count);
            count += 1;
        }
        if store.checkpointed().unwrap() == started && store.pressure() > Pressure::Low {
            wal.release(covered);
            covered = wal.end();
            store.put(Space::Meta, "count".into(), Some(codec::encode(&(count, covered)).into()));
            started = store.checkpoint();
        }
        sync(&mut wal);
        println!("\nacknowledged {count}");
    }
}

#[test]
fn a_killed_process_loses_nothing_that_it_acknowledged() {
    let (random, dir) = (&mut seeded(0), tempfile::tempdir().unwrap());
    for _ in 0..60 {
        let mut victim = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--exact", "tests::kill::victim", "--nocapture"])
            .env(DIR_VARIABLE, dir.path())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map_while(Result::ok);
        let mut counts = lines.filter_map(|line| line.strip_prefix("acknowledged ")?.parse::<u64>().ok());
        // Some kills come during the start, before any write.
        let seen = if random.random_bool(0.8) { counts.nth(random.random_range(0..80)).unwrap() } else { 0 };
        thread::sleep(Duration::from_micros(random.random_range(0..8000)));
        victim.kill().unwrap();
        assert_eq!(victim.wait().unwrap().code(), None, "the victim failed by itself");
        let acknowledged = counts.last().unwrap_or(0).max(seen);
        assert!(recover(dir.path()).2 >= acknowledged);
    }
}
