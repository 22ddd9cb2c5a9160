//! Turns operations into results and effects.

use countersign_types::command::{Answer, Condition, Effect, Fault, Op, Value, Write};
use countersign_types::disk::{DiskError, Space};
use countersign_types::{Bytes, sabotage};

use crate::draft::Draft;
use crate::limits::{MAX_REPLY_BYTES, item_bytes, value_bytes};
use crate::once::{self, Kept};
use crate::{Clock, Source};

const TOO_LARGE: Value = Value::Fault(Fault::ReplyTooLarge);

/// Runs one operation and appends what it changed to `effects`, whose earlier items it reads through.
pub fn execute(
    op: &Op,
    clock: Clock,
    source: &mut dyn Source,
    effects: &mut Vec<Effect>,
) -> Result<Value, DiskError> {
    if let Op::Set { key, value } = op {
        effects.push(Effect { space: Space::Data, key: key.clone(), value: Some(value.clone()) });
        return Ok(Value::Ok);
    }
    let mut draft = Draft::new(source, effects);
    let value = run(op, clock, &mut draft)?;
    draft.commit();
    Ok(value)
}

/// Runs the operations of one atomic command in order, and appends one effect for each key they changed.
/// If the results would pass [`MAX_REPLY_BYTES`], nothing changes and each is [`Fault::ReplyTooLarge`].
pub fn execute_all(
    ops: &[Op],
    clock: Clock,
    source: &mut dyn Source,
    effects: &mut Vec<Effect>,
) -> Result<Vec<Value>, DiskError> {
    let mut draft = Draft::new(source, effects);
    let mut values = Vec::with_capacity(ops.len());
    let mut reply_bytes = 0;
    for op in ops {
        let value = run(op, clock, &mut draft)?;
        reply_bytes += value_bytes(&value);
        if reply_bytes > MAX_REPLY_BYTES || value == TOO_LARGE {
            return Ok(vec![TOO_LARGE; ops.len()]);
        }
        values.push(value);
    }
    draft.commit();
    Ok(values)
}

/// Reads a decimal integer as Valkey does: in its shortest form only, so `+1`, `01` and `-0` are refused.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}

fn run(op: &Op, clock: Clock, draft: &mut Draft) -> Result<Value, DiskError> {
    match op {
        Op::Get { key } => Ok(draft.get(Space::Data, key)?.into()),
        Op::Set { key, value } => {
            set(key, value, draft);
            Ok(Value::Ok)
        }
        Op::GetMany { keys } => get_many(keys, draft),
        Op::Exists { keys } => count_present(keys, draft).map(Value::Integer),
        Op::Write(write) => run_write(write, draft),
        Op::Once { id, write } => run_once(once::key(op.key(), id), write, clock, draft),
    }
}

/// An id counts for as long as it is stored, even past its time. So a kept id is never overwritten, and the
/// sweep that deletes it cannot race with a newer use of it.
fn run_once(id_key: Bytes, write: &Write, clock: Clock, draft: &mut Draft) -> Result<Value, DiskError> {
    let fingerprint = once::fingerprint(write);
    if let Some(stored) = draft.get(Space::Once, &id_key)?
        && !sabotage::planted("skip-once")
    {
        let same = Kept::decode(&stored).filter(|kept| kept.fingerprint == fingerprint);
        return Ok(same.map_or(Value::Fault(Fault::IdReused), |kept| kept.result));
    }
    let kept = Kept { since_ms: clock.now_ms, fingerprint, result: run_write(write, draft)? };
    draft.put(Space::Once, id_key, Some(kept.encode()));
    Ok(kept.result)
}

fn run_write(write: &Write, draft: &mut Draft) -> Result<Value, DiskError> {
    match write {
        Write::Set { key, value, condition, answer } => {
            let previous = draft.get(Space::Data, key)?;
            let holds = match condition {
                Condition::Always => true,
                Condition::Absent => previous.is_none(),
                Condition::Present => previous.is_some(),
                Condition::Equal(expected) => previous.as_ref() == Some(expected),
            };
            if holds {
                set(key, value, draft);
            }
            Ok(match answer {
                Answer::Previous => previous.into(),
                Answer::Status if holds => Value::Ok,
                Answer::Status => Value::Nil,
            })
        }
        Write::SetMany { pairs } => {
            set_all(pairs, draft);
            Ok(Value::Ok)
        }
        Write::SetManyIfAbsent { pairs } => {
            let all_absent = count_present(pairs.iter().map(|(key, _)| key), draft)? == 0;
            if all_absent {
                set_all(pairs, draft);
            }
            Ok(Value::Integer(all_absent.into()))
        }
        Write::Delete { keys } => {
            let deleted = keys.iter().map(|key| delete_if(key, |_| true, draft));
            deleted.sum::<Result<_, _>>().map(Value::Integer)
        }
        Write::DeleteIfEqual { key, value } => {
            delete_if(key, |held| held == value, draft).map(Value::Integer)
        }
        Write::Adjust { key, delta, floor, records } => {
            Ok(match adjusted(draft.get(Space::Data, key)?, *delta, *floor) {
                Ok(balance) => {
                    draft.put(Space::Data, key.clone(), Some(balance.to_string().into()));
                    set_all(records, draft);
                    Value::Integer(balance)
                }
                Err(fault) => Value::Fault(fault),
            })
        }
    }
}

fn adjusted(stored: Option<Bytes>, delta: i64, floor: Option<i64>) -> Result<i64, Fault> {
    let balance = stored.map_or(Some(0), |text| parse_integer(&text)).ok_or(Fault::NotInteger)?;
    let adjusted = balance.checked_add(delta).ok_or(Fault::Overflow)?;
    if floor.is_some_and(|floor| adjusted < floor) && !sabotage::planted("skip-floor") {
        return Err(Fault::BelowFloor { balance });
    }
    Ok(adjusted)
}

fn get_many(keys: &[Bytes], draft: &mut Draft) -> Result<Value, DiskError> {
    let mut values = Vec::with_capacity(keys.len());
    let mut reply_bytes = 0;
    for key in keys {
        let value = draft.get(Space::Data, key)?;
        reply_bytes += item_bytes(value.as_deref().unwrap_or_default());
        if reply_bytes > MAX_REPLY_BYTES {
            return Ok(TOO_LARGE);
        }
        values.push(value);
    }
    Ok(Value::List(values))
}

fn count_present<'k>(keys: impl IntoIterator<Item = &'k Bytes>, draft: &mut Draft) -> Result<i64, DiskError> {
    keys.into_iter().map(|key| Ok(i64::from(draft.get(Space::Data, key)?.is_some()))).sum()
}

/// Returns how many keys it deleted. A missing key gives no effect, so that it disturbs no `WATCH`.
fn delete_if(key: &Bytes, wanted: impl Fn(&Bytes) -> bool, draft: &mut Draft) -> Result<i64, DiskError> {
    let deletes = draft.get(Space::Data, key)?.as_ref().is_some_and(wanted);
    if deletes {
        draft.put(Space::Data, key.clone(), None);
    }
    Ok(deletes.into())
}

fn set(key: &Bytes, value: &Bytes, draft: &mut Draft) {
    draft.put(Space::Data, key.clone(), Some(value.clone()));
}

fn set_all(pairs: &[(Bytes, Bytes)], draft: &mut Draft) {
    pairs.iter().for_each(|(key, value)| set(key, value, draft));
}
