use countersign_rules::{BlockContext, Map, OperatorSplit};
use countersign_testbed::{genesis, member};
use countersign_types::command::Route;
use countersign_types::{Bytes, Genesis, codec};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

use super::*;

/// A cluster with a death, open moves, half a receipt and an open split.
fn busy() -> Testbed {
    let mut log = cluster();
    log.kill(&[voters(&log, RANGE)[0]]);
    for range in log.map.degraded().take(5).collect::<Vec<_>>() {
        let request = due_move(&log, range);
        order(&mut log, request);
    }
    let half = log.receipts([log.done(log.map.order(RANGE).unwrap())]).remove(0);
    let range = log
        .map
        .ranges()
        .find(|&range| range != RANGE && log.map.due(range).is_none() && log.map.order(range).is_none())
        .unwrap();
    let at = format!("k{:09}x", range.0).into();
    log.block(&[
        half,
        Entry::Split(log.decision(log.map.charter(), OperatorSplit { range, version: 0, at })),
    ])
    .unwrap();
    log
}

/// Compares what is stored, and what is derived from it.
#[track_caller]
fn assert_same(a: &Map, b: &Map) {
    assert_eq!((a.digest(), codec::encode(a)), (b.digest(), codec::encode(b)));
    assert!(a.ranges().eq(b.ranges()) && a.degraded().eq(b.degraded()) && a.orders().eq(b.orders()));
    assert!(a.ranges().all(|range| a.due(range) == b.due(range)));
    for node in (0..40).map(ProcessId) {
        assert_eq!(
            (a.load(node), a.shares().in_common(node, ProcessId(1))),
            (b.load(node), b.shares().in_common(node, ProcessId(1)))
        );
    }
}

#[test]
fn genesis_is_even_and_keeps_copies_in_their_windows_on_distinct_racks() {
    for (nodes, racks, ranges) in [(3, 3, 1), (6, 6, 64), (6, 3, 64), (9, 3, 300), (60, 12, 12_000)] {
        let log = Testbed::new(nodes, racks, ranges);
        for range in log.map.ranges() {
            let mut used: Vec<usize> =
                voters(&log, range).iter().map(|node| usize::from(node.0) % racks).collect();
            used.sort_unstable();
            used.dedup();
            assert_eq!((used.len(), log.map.due(range)), (3, None));
        }
        assert!(
            log.with_role(Role::Node)
                .iter()
                .all(|&node| log.map.copies_on(node) <= log.map.shares().cap(node) + 2)
        );
    }
}

#[test]
fn shares_follow_weights() {
    let mut genesis = genesis(60, 20, 12_000);
    genesis.charter.members[..30].iter_mut().for_each(|member| member.weight = 2);
    let log = Testbed::from_genesis(&genesis);
    for node in log.with_role(Role::Node) {
        let share = if node.0 < 30 { 800 } else { 400 };
        assert!(
            log.map.copies_on(node).abs_diff(share) <= share / 20,
            "{node:?}: {}",
            log.map.copies_on(node)
        );
    }
}

#[test]
fn a_new_node_changes_only_the_windows_that_it_enters() {
    let before = cluster();
    let mut after = before.clone();
    after.amend(|charter| charter.members.push(member("new".into(), Role::Node, "r0".into())));
    let new = after.map.charter().by_name("new").unwrap();
    let changed: Vec<RangeId> =
        before.map.ranges().filter(|&id| before.map.window(id) != after.map.window(id)).collect();
    assert!(!changed.is_empty() && changed.iter().all(|&id| after.map.window(id).contains(&new)));
}

#[test]
fn blocks_come_in_order() {
    let mut log = cluster();
    let next = log.next_block();
    assert_eq!(
        log.map.apply(BlockContext { height: 9, ..next }, &[]),
        Err(Refusal::WrongHeight { expected: 2 })
    );
    assert_eq!(log.map.apply(BlockContext { time_ms: 1, ..next }, &[]), Err(Refusal::TimeRunsBack));
}

#[test]
fn a_checkpoint_gives_the_same_map_and_the_same_future() {
    let mut log = busy();
    let mut copy = log.clone();
    copy.map = codec::decode(&codec::encode(&log.map)).unwrap();
    assert_same(&log.map, &copy.map);
    assert_eq!(log.finish_orders(), copy.finish_orders());
    assert_same(&log.map, &codec::decode(&codec::encode(&copy.map)).unwrap());
}

#[test]
fn a_dropped_stage_leaves_no_trace() {
    let mut log = busy();
    let before = log.map.clone();
    let mut entries = log.receipts(log.map.orders().map(|order| log.done(order)));
    let grow = log.amendment(|charter| charter.members.push(member("new".into(), Role::Node, "r9".into())));
    entries.push(Entry::Amendment(grow));
    for finish in [false, true] {
        let block = log.next_block();
        let mut stage = log.map.begin_block(block).unwrap();
        entries.iter().for_each(|entry| drop(stage.push(entry)));
        assert_eq!((stage.map().range_count(), stage.map().charter().number), (241, 1));
        if finish {
            assert_ne!(stage.finish().digest, before.digest());
        }
        drop(stage);
        assert_same(&log.map, &before);
    }
}

#[test]
fn the_digest_keeps_up_as_the_tree_grows_and_shrinks() {
    let mut log = Testbed::new(3, 3, 1);
    for i in 0..70 {
        let range = RangeId(i);
        let split = OperatorSplit { range, version: i, at: format!("x{i:02}").into() };
        let (entry, block, before) =
            (Entry::Split(log.decision(log.map.charter(), split)), log.next_block(), log.map.digest());
        let mut stage = log.map.begin_block(block).unwrap();
        stage.push(&entry).unwrap();
        stage.finish();
        drop(stage);
        assert_eq!(log.map.digest(), before);
        log.block(&[entry]).unwrap();
        assert_eq!(codec::decode::<Map>(&codec::encode(&log.map)).unwrap().digest(), log.map.digest());
        log.finish_orders();
    }
}

/// Short keys over a tiny alphabet, some behind a long common prefix, so that every kind of tie occurs.
fn key() -> impl Strategy<Value = Vec<u8>> {
    (prop_oneof![Just(0), Just(18)], vec(0..3u8, 1..5))
        .prop_map(|(common, rest)| [vec![1; common], rest].concat())
}

proptest! {
    #[test]
    fn routing_agrees_with_spans(splits in btree_set(key(), 0..30), key in key()) {
        let splits: Vec<Bytes> = splits.into_iter().map(Bytes::from).collect();
        let (at, below) = (splits.partition_point(|s| **s <= *key), splits.partition_point(|s| **s < *key));
        let map = Map::genesis(&Genesis { splits, ..genesis(3, 3, 1) }).unwrap();
        prop_assert_eq!(map.route(Route::At(&key)), RangeId(at as u32));
        prop_assert_eq!(map.route(Route::Below(Some(&key))), RangeId(below as u32));
        prop_assert!(map.span(RangeId(at as u32)).unwrap().contains(&key));
        prop_assert_eq!(map.span(map.route(Route::Below(None))).unwrap().end, None);
    }
}

#[test]
fn an_altered_checkpoint_never_panics_and_never_keeps_its_digest() {
    let map = busy().map;
    let bytes = codec::encode(&map);
    for position in (0..bytes.len()).step_by(3) {
        let mut altered = bytes.clone();
        altered[position] ^= 1 << (position % 8);
        if let Ok(decoded) = codec::decode::<Map>(&altered) {
            assert!(decoded.digest() != map.digest() || codec::encode(&decoded) == bytes, "byte {position}");
        }
    }
}
