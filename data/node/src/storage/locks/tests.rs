use std::collections::BTreeMap;

use countersign_kv::locks::rows::holder_key;
use countersign_memory::MemoryDisk;
use countersign_types::keys;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use super::*;

/// Of so few letters that keys are prefixes of each other, and have tags, half tags and escaped bytes.
fn any_key(random: &mut Random) -> Bytes {
    let key = Vec::from_iter((0..random.random_range(0..5)).map(|_| b"{}\0a"[random.random_range(0..4)]));
    let stored = if random.random() {
        lock_key(Space::Data, &key)
    } else {
        holder_key(keys::group(&key), Default::default())
    };
    stored[..].into()
}

fn scanned(rows: &mut dyn Rows, span: &Span, reverse: bool) -> Vec<(Bytes, Bytes)> {
    let mut found = Vec::new();
    let scan = rows.scan(Space::Locks, span, reverse, &mut |key, value| {
        found.extend(value.map(|value| (key.into(), value.into())));
        true
    });
    scan.map(|()| found).unwrap()
}

#[test]
fn commands_background_reads_and_checkpoints_all_see_every_lock() {
    let (disk, mut random, mut model) = (MemoryDisk::default(), Random::seed_from_u64(1), BTreeMap::new());
    let mut store = WithLocks::open(Box::new(disk.store())).unwrap();
    for step in 0..20_000_u32 {
        let (key, value) =
            (any_key(&mut random), random.random_bool(0.6).then(|| Bytes::from(step.to_string())));
        store.write(Space::Locks, &key, value.as_deref());
        _ = if let Some(value) = value { model.insert(key, value) } else { model.remove(&key) };
        let [start, end] = [(); 2]
            .map(|()| any_key(&mut random))
            .map(|key| key.slice(0..random.random_range(0..=key.len().min(7))));
        let span = Span { start, end: Some(end) };
        if step % 500 == 0 {
            store.delete_span(Space::Locks, &span);
            model.retain(|key, _| !span.contains(key));
        }
        let all = Vec::from_iter(model.clone());
        assert_eq!(
            scanned(&mut store, &span, true),
            Vec::from_iter(all.iter().rev().filter(|it| span.contains(&it.0)).cloned())
        );
        let job: Job = Box::new(|rows| Box::new(scanned(rows, &Span::default(), false)));
        match step % 90 {
            0 => store.spawn_read(Queue::Lookup, job),
            30 => {
                let view = store.freeze(&[(Space::Locks, Span::default())]);
                store.spawn_read_at(&view, Queue::Walk, job);
            }
            60 => _ = store.checkpoint(),
            _ => continue,
        }
        disk.complete_all();
        let seen = store.take_finished().pop().map(|found| *found.downcast().unwrap());
        assert_eq!(seen.unwrap_or_else(|| Vec::from_iter(disk.contents(Space::Locks))), all);
    }
}
