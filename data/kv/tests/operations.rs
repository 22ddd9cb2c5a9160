//! What operations leave in a range's log. Their replies are tested through RESP, in that crate.

use std::collections::BTreeMap;

use countersign_kv::{Clock, MAX_ID_BYTES, check, execute, execute_all, is_expired, only_deletes};
use countersign_types::Bytes;
use countersign_types::Span;
use countersign_types::command::{Command, Effect, Fault, Op, Value, Write};
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::keys::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

const CLOCK: Clock =
    Clock { now_ms: 5_000, once_ms: 1_000, slack_ms: 0, marks_steps: false, packs_locks: false };

#[derive(Default)]
struct State {
    keys: BTreeMap<(Space, Bytes), Bytes>,
    reads: usize,
}

impl Rows for State {
    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("an operation names its keys")
    }

    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.reads += 1;
        Ok(self.keys.get(&(space, Bytes::copy_from_slice(key))).cloned())
    }
}

impl State {
    fn run(&mut self, ops: &[Op], clock: Clock) -> (Vec<Value>, Vec<Effect>) {
        let mut effects = Vec::new();
        let values = execute_all(ops, clock, self, &mut effects).unwrap();
        for Effect { space, key, value } in effects.iter().cloned() {
            match value {
                Some(value) => self.keys.insert((space, key), value),
                None => self.keys.remove(&(space, key)),
            };
        }
        (values, effects)
    }
}

fn set(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Op {
    Op::Set { key: key.into(), value: value.into() }
}

fn get(key: &'static str) -> Op {
    Op::Get { key: key.into() }
}

fn adjust(delta: i64, record: &'static str) -> Write {
    Write::Adjust { key: "{a}".into(), delta, floor: Some(0), records: vec![(record.into(), "x".into())] }
}

fn once(id: impl Into<Bytes>, write: Write) -> Op {
    Op::Once { id: id.into(), write: Box::new(write) }
}

#[test]
fn a_plain_set_reads_nothing_and_a_plain_get_reads_once() {
    let (mut state, mut effects) = (State::default(), Vec::new());
    execute(&set("a", "1"), CLOCK, &mut state, &mut effects).unwrap();
    assert_eq!(state.reads, 0);
    let values = execute_all(&[set("a", "1"), get("a"), get("b")], CLOCK, &mut state, &mut Vec::new());
    assert_eq!(values, Ok(vec![Value::Ok, Value::Bytes("1".into()), Value::Nil]));
    assert_eq!(state.reads, 1);
}

#[test]
fn a_batch_logs_each_key_once() {
    let (values, effects) = State::default().run(&vec![adjust(1, "{a}r").into(); 100], CLOCK);
    assert_eq!(values[99], Value::Integer(100));
    assert_eq!(effects.len(), 2);
}

#[test]
fn refusals_and_missing_keys_log_nothing() {
    let ops = [adjust(-1, "{a}r").into(), Write::Delete { keys: vec!["{a}".into()] }.into()];
    let (values, effects) = State::default().run(&ops, CLOCK);
    assert_eq!(values, [Value::Fault(Fault::BelowFloor { balance: 0 }), Value::Integer(0)]);
    assert_eq!(effects, []);
}

#[test]
fn a_command_whose_reply_is_too_large_does_nothing() {
    let mut ops = vec![set("a", vec![0; MAX_VALUE_BYTES])];
    ops.extend(vec![get("a"); 8]);
    let (values, effects) = State::default().run(&ops, CLOCK);
    assert_eq!(values, vec![Value::Fault(Fault::ReplyTooLarge); 9]);
    assert_eq!(effects, []);
}

#[test]
fn an_id_expires_only_after_its_time_and_counts_until_it_is_swept() {
    let mut state = State::default();
    let credit = [once("id", adjust(5, "{a}r"))];
    let (first, effects) = state.run(&credit, CLOCK);
    let kept = effects.iter().find(|effect| effect.space == Space::Once).unwrap().value.clone().unwrap();

    let expired_at = |now_ms| is_expired(Space::Once, &kept, Clock { now_ms, ..CLOCK });
    assert_eq!([0, 5_000, 6_000, 6_001].map(expired_at), [false, false, false, true]);
    let late = Clock { now_ms: 9_000, ..CLOCK };
    assert!(!is_expired(Space::Data, &kept, late));
    assert_eq!(state.run(&credit, late), (first, Vec::new()));
}

#[test]
fn commands_beyond_the_limits_are_refused() {
    let atomic = |ops| Command::Atomic { watches: Vec::new(), ops };
    let largest = set(vec![b'k'; MAX_KEY_BYTES], vec![0; MAX_VALUE_BYTES]);
    assert_eq!(check(&Command::One(largest.clone())), Ok(()));
    for (command, complaint) in [
        (Command::One(set(vec![0; MAX_KEY_BYTES + 1], "")), "key is too large"),
        (Command::One(set("a", vec![0; MAX_VALUE_BYTES + 1])), "value is too large"),
        (Command::One(once(vec![0; MAX_ID_BYTES + 1], adjust(1, "{a}r"))), "id is too large"),
        (Command::One(once("", adjust(1, "{a}r"))), "must not be empty"),
        (Command::One(adjust(1, "{a}").into()), "cannot SET the balance"),
        (Command::One(adjust(1, "{b}r").into()), "same {tag}"),
        (atomic(vec![get("a"), get("b")]), "same {tag}"),
        (atomic(vec![get("a"), Op::GetMany { keys: Vec::new() }]), "no key"),
        (atomic(Vec::new()), "no key"),
        (atomic(vec![largest; 8]), "command is too large"),
    ] {
        let error = check(&command).unwrap_err();
        assert!(error.contains(complaint), "{error} does not say {complaint}");
    }
}

#[test]
fn a_delete_under_once_needs_disk_space() {
    let delete = Write::Delete { keys: vec!["a".into()] };
    assert!(only_deletes(&Command::Atomic {
        watches: Vec::new(),
        ops: vec![get("a"), delete.clone().into()]
    }));
    assert!(!only_deletes(&Command::One(once("id", delete))));
    assert!(!only_deletes(&Command::One(set("a", ""))));
}
