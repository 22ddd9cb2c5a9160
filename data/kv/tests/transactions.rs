//! Steps of transactions across tags, one at a time. The `transactions` crate tries them together.

use countersign_kv::locks::{self, wants};
use countersign_kv::once::{self, Kept};
use countersign_kv::{self as kv, Clock, MAX_COMMAND_KEYS, MAX_EFFECTS};
use countersign_memory::{MemoryDisk, MemoryStore};
use countersign_types::command::{Command, Effect, Fault, Op, Reply, Value, Write};
use countersign_types::disk::{Rows, Space, Store};
use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::transaction::{Ask, Decide, Finish, Lock, Name, TagStep, Told};
use countersign_types::wire::MAX_REQUEST_MEMORY_BYTES;
use countersign_types::{Bytes, Span, codec};

const NAME: Name = Name { number: 1, driver: 2 };

fn step(tag: &str, ask: Ask) -> Command {
    Command::Across(TagStep { tag: tag.into(), ask }.into())
}

/// Locks the rows of `{a}`, for the home `{z}`.
fn lock(op: &Op) -> Command {
    let mut wants = wants(std::slice::from_ref(op), &[]);
    wants.retain(|want| want.key.starts_with(b"{a}"));
    step(
        "{a}",
        Ask::Lock(Lock {
            name: NAME,
            since: 0,
            home: "{z}".into(),
            wants,
            watches: Vec::new(),
            adds_nothing: false,
            is_only_one: false,
        }),
    )
}

fn decide(op: &Op, given: Vec<Effect>) -> Command {
    step(
        "{z}",
        Ask::Decide(Decide {
            name: NAME,
            since: 0,
            ops: vec![op.clone()],
            watches: Vec::new(),
            given,
            only_repeats: false,
        }),
    )
}

fn finish(changes: Vec<Effect>) -> Command {
    step("{a}", Ask::Finish(Finish { name: NAME, home: "{z}".into(), changes }))
}

fn run(store: &mut MemoryStore, command: Command, now_ms: u64) -> Told {
    assert_eq!(kv::check(&command), Ok(()));
    codec::decode_within::<Command>(&codec::encode(&command), MAX_REQUEST_MEMORY_BYTES).unwrap();
    let (clock, mut effects) =
        (Clock { now_ms, once_ms: 0, slack_ms: 0, marks_steps: false, packs_locks: true }, Vec::new());
    let reply = kv::write(&command, &Span::default(), clock, store, &mut effects).unwrap();
    assert!(effects.len() <= MAX_EFFECTS && kv::reply_bytes(&reply) <= kv::MAX_REPLY_BYTES + 32);
    kv::store(&effects, (&Span::default(), &mut None), store);
    let Reply::Across(told) = reply else { panic!("{reply:?}") };
    *told
}

/// Takes all the steps. The home's clock is at 500, and the other range's at 7.
fn commit(store: &mut MemoryStore, op: &Op) -> Value {
    let Told::Granted(given) = run(store, lock(op), 7) else { panic!() };
    let Told::Decided { mut values, .. } = run(store, decide(op, given), 500) else { panic!() };
    let Told::Resolved { mut shares, .. } = run(store, step("{z}", Ask::Resolve(NAME)), 500) else {
        panic!()
    };
    run(store, finish(shares.pop().map_or(Vec::new(), |share| share.changes)), 7);
    run(store, step("{z}", Ask::Forget(vec![NAME])), 500);
    values.remove(0)
}

fn set_once(keys: [&str; 2]) -> Op {
    Op::Once {
        id: "id".into(),
        write: Write::SetMany { pairs: keys.map(|key| (key.into(), "1".into())).into() }.into(),
    }
}

fn many_keys(count: usize) -> Vec<Bytes> {
    (0..count).map(|at| format!("{{a}}{at}").into()).chain(["{z}".into()]).collect()
}

#[test]
fn an_id_is_dated_by_its_own_ranges_clock() {
    let mut store = MemoryDisk::default().store();
    commit(&mut store, &set_once(["{a}x", "{z}x"]));
    let kept = store.get(Space::Once, &once::key(b"{a}", b"id")).unwrap().unwrap();
    assert_eq!(Kept::decode(&kept).unwrap().since_ms, 7);
}

#[test]
fn a_write_that_is_repeated_with_its_keys_in_another_order_does_not_run_again() {
    let mut store = MemoryDisk::default().store();
    assert_eq!(commit(&mut store, &set_once(["{a}x", "{z}x"])), Value::Ok);
    assert_eq!(commit(&mut store, &set_once(["{z}x", "{a}x"])), Value::Fault(Fault::IdReused));
}

#[test]
fn a_transaction_of_the_most_keys_fits_in_its_entries() {
    let (mut store, keys) = (MemoryDisk::default().store(), many_keys(MAX_COMMAND_KEYS - 1));
    let pairs = keys.iter().map(|key| (key.clone(), Bytes::new())).collect();
    assert_eq!(commit(&mut store, &Write::SetMany { pairs }.into()), Value::Ok);
    assert_eq!(commit(&mut store, &Write::Delete { keys }.into()), Value::Integer(MAX_COMMAND_KEYS as i64));
}

#[test]
fn a_lock_returns_no_more_of_a_row_than_is_needed_and_takes_nothing_if_that_is_too_much() {
    let (disk, keys) = (MemoryDisk::default(), many_keys(9));
    let mut store = disk.store();
    keys.iter().for_each(|key| store.write(Space::Data, key, Some(&[0; MAX_VALUE_BYTES])));
    let read = lock(&Op::GetMany { keys: keys.clone() });
    assert_eq!(run(&mut store, read, 0), Told::Refused(Fault::ReplyTooLarge));
    assert!(disk.contents(Space::Locks).is_empty());
    assert_eq!(commit(&mut store, &Write::Delete { keys }.into()), Value::Integer(10));
}

#[test]
fn a_step_that_names_a_row_of_another_tag_is_refused() {
    let row = |space, key: &str| Effect { space, key: key.into(), value: None };
    let Command::Across(mut elsewhere) = lock(&set_once(["{a}x", "{z}x"])) else { unreachable!() };
    elsewhere.tag = "{b}".into();
    let unfit = [
        Command::Across(elsewhere),
        finish(vec![row(Space::Data, "{b}x")]),
        finish(vec![row(Space::Data, "{a}y"), row(Space::Data, "{a}x")]),
        finish(vec![row(Space::Locks, "{a}\0\0")]),
        decide(&set_once(["{a}x", "{z}x"]), vec![row(Space::Data, "{z}x")]),
        step("{a}x", Ask::Resolve(NAME)),
    ];
    assert!(unfit.iter().all(|step| kv::check(step).is_err()));
}

#[test]
fn the_end_of_a_tag_with_the_most_locks_needs_all_that_an_entry_may_change() {
    let (mut store, mut keys) = (MemoryDisk::default().store(), many_keys(MAX_COMMAND_KEYS));
    keys.pop();
    keys.sort();
    let pairs = keys.iter().map(|key| (key.clone(), Bytes::new())).collect();
    run(&mut store, lock(&Write::SetMany { pairs }.into()), 7);
    let set = |key| Effect { space: Space::Data, key, value: Some(Bytes::new()) };
    let (end, mut effects) = (finish(keys.into_iter().map(set).collect()), Vec::new());
    let clock = Clock { now_ms: 7, once_ms: 0, slack_ms: 0, marks_steps: false, packs_locks: false };
    kv::write(&end, &Span::default(), clock, &mut store, &mut effects).unwrap();
    assert_eq!((kv::check(&end), effects.len()), (Ok(()), MAX_EFFECTS - 2), "a late one has two more");
}

#[test]
fn a_payments_locks_take_one_row_and_stop_just_the_listings_that_reach_them() {
    let disk = MemoryDisk::default();
    let mut store = disk.store();
    run(&mut store, lock(&set_once(["{a}m", "{z}x"])), 7);
    let mut rows = 0;
    let mut count = |_: &[u8], _: Option<&[u8]>| (rows += 1, true).1;
    store.scan(Space::Locks, &Span::default(), false, &mut count).unwrap();
    assert_eq!(rows, 1);
    for (start, end, waits) in
        [("{a}", "{b}", true), ("{a}l", "{a}n", true), ("{a}", "{a}m", false), ("{a}n", "{a}z", false)]
    {
        for reverse in [false, true] {
            let span = Span { start: start.into(), end: Some(end.into()) };
            let page = Command::Page { span, reverse, limit: 9, values: true };
            let reply = kv::read(&page, &Span::default(), 9, &mut store).unwrap();
            let is_whole = matches!(reply, Reply::Page { rest: None, .. });
            assert_eq!(!is_whole, waits, "{page:?}");
        }
    }
    let several_tags = Command::Point { keys: vec!["{0}".into(), "{a}m".into()] };
    assert!(locks::conflict(&several_tags, &Span::default(), &mut store).unwrap().is_some());
}
