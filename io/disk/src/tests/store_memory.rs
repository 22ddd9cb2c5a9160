//! What the store does to keep to its memory.

use countersign_types::disk::Pressure;

use super::*;

#[test]
fn spilled_rows_take_no_memory_and_outlast_a_crash_only_with_the_next_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    (0..300).for_each(|number| store.put(Space::Data, key(number), Some("saved".into())));
    checkpoint(&mut store);
    let saved = contents(&mut store, Space::Data).unwrap();
    for is_checkpointed in [false, true] {
        store.delete_span(Space::Data, &Span::default());
        for number in 100..5000 {
            store.put(Space::Data, key(number), Some(vec![7; 200].into()));
            store.spill().unwrap();
            assert!(store.buffered_bytes() < MEMORY_BYTES / 2);
        }
        assert!(store.pressure() > Pressure::Low);
        // Merges of spilled rows must not make them durable either.
        wait_until(|| store.runs(Space::Data) < 12);
        let replayed = contents(&mut store, Space::Data).unwrap();
        assert_eq!(replayed.len(), 4900);
        is_checkpointed.then(|| checkpoint(&mut store));
        drop(store);
        store = open_store(dir.path());
        assert_eq!(store.take_damage(), []);
        assert!(
            contents(&mut store, Space::Data).unwrap() == *if is_checkpointed { &replayed } else { &saved }
        );
    }
}

#[test]
fn cached_rows_give_way_to_the_node_and_the_store_says_when_that_is_not_enough() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    (0..200).for_each(|number| store.put(Space::Data, key(number), Some(vec![7; 200].into())));
    let mut cede = |bytes| {
        store.cede_memory(bytes);
        store.checkpointed().unwrap();
        let cached = (0..200).filter(|&number| store.get_cached(Space::Data, &key(number)).is_some()).count();
        (cached > 100, store.usage().lacks_memory)
    };
    assert_eq!([cede(0), cede(MEMORY_BYTES)], [(true, false), (false, true)]);
}

#[test]
fn cached_rows_give_way_to_a_buffer_that_is_past_its_share_until_it_is_saved() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    let caches = |store: &mut DirStore| {
        store.checkpointed().unwrap();
        (0..200).for_each(|number| store.put(Space::Data, key(number), Some(vec![7; 200].into())));
        (0..200).filter(|&number| store.get_cached(Space::Data, &key(number)).is_some()).count() > 100
    };
    store.put(Space::Kept, key(0), Some(vec![7; MEMORY_BYTES].into()));
    assert!(!caches(&mut store));
    checkpoint(&mut store);
    assert!(caches(&mut store));
}
