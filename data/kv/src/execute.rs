//! Turns operations into results and effects.

use countersign_types::Bytes;
use countersign_types::command::{
    AddOnly, Answer, Condition, Effect, Fault, Op, Step, StepFailed, StepKind, Value, Write,
};
use countersign_types::disk::{DiskError, Rows, Space};

use crate::draft::Draft;
use crate::limits::{MAX_REPLY_BYTES, item_bytes, value_bytes};
use crate::once::{self, Kept};
use crate::{Clock, reordered};

/// Runs one operation and puts what it changed in `effects`, which must be empty.
pub fn execute(
    op: &Op,
    clock: Clock,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Value, DiskError> {
    let mut draft = Draft::taping(source, effects);
    let value = run(op, (clock, false), &mut draft)?;
    draft.end_op(op, true);
    Ok(draft.finish(None).map_or(value, Value::Fault))
}

/// Runs the operations of one atomic command in order, and gives one effect for each key they changed.
/// If one [aborts the command](Value::aborts_command), or the results would pass [`MAX_REPLY_BYTES`], nothing
/// changes and each result is that fault.
pub fn execute_all(
    ops: &[Op],
    clock: Clock,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Vec<Value>, DiskError> {
    let mut ends = source.tape().map_or_else(Vec::new, |_| crate::taping::ends(ops)).into_iter();
    let mut draft = Draft::taping(source, effects);
    let (mut values, mut reply_bytes, mut fault) = (Vec::with_capacity(ops.len()), 0, None);
    for op in ops {
        let value = run(op, (clock, reordered::are_sought(ops)), &mut draft)?;
        draft.end_op(op, ends.next() == Some(true));
        reply_bytes += if matches!(op, Op::Join(_) | Op::IdsInAllTags) { 0 } else { value_bytes(&value) };
        fault = value.aborts_command().or((reply_bytes > MAX_REPLY_BYTES).then_some(Fault::ReplyTooLarge));
        if fault.is_some() {
            break;
        }
        values.push(value);
    }
    Ok(draft.finish(fault).map_or(values, |fault| vec![Value::Fault(fault); ops.len()]))
}

/// Reads a decimal integer as Valkey does: in its shortest form only, so `+1`, `01` and `-0` are refused.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}

/// What dates an id, and whether it is [sought in all tags](reordered).
type Ids = (Clock, bool);

fn run(op: &Op, ids: Ids, draft: &mut Draft) -> Result<Value, DiskError> {
    match op {
        Op::Get { key } => Ok(draft.get(Space::Data, key)?.into()),
        Op::Set { key, value } => {
            set(key, value, draft);
            Ok(Value::Ok)
        }
        Op::GetMany { keys } => get_many(keys, draft),
        Op::Exists { keys } => count_present(keys, draft).map(Value::Integer),
        Op::Write(write) => run_write(write, draft),
        Op::Once { write, .. } => run_once(op, write, ids, draft),
        Op::Length { key } => {
            Ok(Value::Integer(draft.get(Space::Data, key)?.map_or(0, |value| value.len() as i64)))
        }
        Op::Type { key } => Ok(Value::Type { is_string: draft.get(Space::Data, key)?.is_some() }),
        Op::AddOnly(add) => run_add_only(op, add, ids, draft),
        Op::Join(_) | Op::IdsInAllTags => Ok(Value::Ok),
        Op::Recall(recall) => {
            let first = first_result(&once::key(&recall.key, &recall.id), recall.fingerprint, draft)?;
            Ok(first.unwrap_or(Value::Fault(Fault::Missing)))
        }
    }
}

/// It goes by what the write did, so no kind of write can get round it, and a repeat under `ONCE` passes.
fn run_add_only(op: &Op, add: &AddOnly, ids: Ids, draft: &mut Draft) -> Result<Value, DiskError> {
    let result = draft.all_or_nothing(|draft| {
        let value = run_once(op, &add.write, ids, draft)?;
        for (key, &is_write_once) in op.keys().zip(&add.write_once) {
            if is_write_once && draft.overwrites(key)? {
                return Ok(Err(Fault::WriteOnce));
            }
        }
        Ok(Ok(value))
    })?;
    Ok(result.unwrap_or_else(Value::Fault))
}

/// An id counts for as long as it is stored, even past its time. So a kept id is never overwritten, and the
/// sweep that deletes it cannot race with a newer use of it.
fn run_once(op: &Op, write: &Write, (clock, is_sought): Ids, draft: &mut Draft) -> Result<Value, DiskError> {
    let Some(id_key) = once::key_of(op) else { return run_write(write, draft) };
    let mut fingerprint = once::fingerprint(write);
    if let Some(first) = first_result(&id_key, fingerprint, draft)? {
        return Ok(first);
    }
    if (is_sought || clock.marks_steps) && reordered::has_steps(op) {
        fingerprint = reordered::marked(op, fingerprint);
        for row in reordered::rows(op) {
            if draft.get(Space::Once, &row)?.is_some_and(|it| reordered::may_be_of(op, fingerprint, &it)) {
                return Ok(Value::Fault(Fault::IdReused));
            }
        }
    }
    let kept = Kept { since_ms: clock.now_ms, fingerprint, result: run_write(write, draft)? };
    draft.put(Space::Once, id_key, Some(kept.encode()));
    Ok(kept.result)
}

/// What a write with this fingerprint gets, if the id is kept.
fn first_result(id_key: &[u8], fingerprint: u128, draft: &mut Draft) -> Result<Option<Value>, DiskError> {
    Ok(draft.get(Space::Once, id_key)?.map(|stored| {
        let same = Kept::decode(&stored).filter(|kept| reordered::is_of_write(kept.fingerprint, fingerprint));
        same.map_or(Value::Fault(Fault::IdReused), |kept| kept.result)
    }))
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
            let balance = adjust(key, *delta, *floor, draft)?.inspect(|_| set_all(records, draft));
            Ok(balance.map_or_else(Value::Fault, Value::Integer))
        }
        Write::Take { key } => {
            let previous = draft.get(Space::Data, key)?;
            Ok(previous.inspect(|_| draft.put(Space::Data, key.clone(), None)).into())
        }
        Write::Steps { steps } => {
            let balances = draft.all_or_nothing(|draft| run_steps(steps, draft))?;
            Ok(balances.map_or_else(|failed| Value::StepFailed(Box::new(failed)), Value::Balances))
        }
    }
}

fn run_steps(steps: &[Step], draft: &mut Draft) -> Result<Result<Vec<i64>, StepFailed>, DiskError> {
    let mut balances = Vec::new();
    for (number, Step { key, kind }) in (1..).zip(steps) {
        let fault = match kind {
            StepKind::Exists => draft.get(Space::Data, key)?.is_none().then_some(Fault::Missing),
            StepKind::Absent => draft.get(Space::Data, key)?.is_some().then_some(Fault::Present),
            StepKind::Equals(expected) => match draft.get(Space::Data, key)? {
                None => Some(Fault::Missing),
                Some(held) => (held != expected).then_some(Fault::Differs),
            },
            StepKind::Adjust { delta, floor } => {
                adjust(key, *delta, *floor, draft)?.map(|balance| balances.push(balance)).err()
            }
            StepKind::Add { delta, floor } => adjust(key, *delta, *floor, draft)?.err(),
            StepKind::Set(value) => {
                set(key, value, draft);
                None
            }
            StepKind::Delete => delete_if(key, |_| true, draft).map(|_| None)?,
        };
        if let Some(fault) = fault {
            return Ok(Err(StepFailed { number, name: kind.name().into(), key: key.clone(), fault }));
        }
    }
    Ok(Ok(balances))
}

pub(crate) fn adjust(
    key: &Bytes,
    delta: i64,
    floor: Option<i64>,
    draft: &mut Draft,
) -> Result<Result<i64, Fault>, DiskError> {
    let balance = adjusted(draft.get(Space::Data, key)?, delta, floor);
    Ok(balance
        .inspect(|&it| draft.put(Space::Data, key.clone(), Some(itoa::Buffer::new().format(it).into()))))
}

fn adjusted(stored: Option<Bytes>, delta: i64, floor: Option<i64>) -> Result<i64, Fault> {
    let balance = stored.map_or(Some(0), |text| parse_integer(&text)).ok_or(Fault::NotInteger)?;
    let adjusted = balance.checked_add(delta).ok_or(Fault::Overflow)?;
    if floor.is_some_and(|floor| adjusted < floor) {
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
            return Ok(Value::Fault(Fault::ReplyTooLarge));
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
