//! The commands that read and write keys. The table has already checked how many arguments each has.

use countersign_types::command::{Answer, Condition, Op, Step, StepKind, Write};
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::{Bytes, Span};

use super::{Mistake, Parsed, Request, quoted, table};
use crate::glob::{Glob, MAX_TOKENS};
use crate::parser::Arguments;

/// How many keys `SCAN` looks at when it is given no `COUNT`, as in Valkey.
const DEFAULT_SCAN_COUNT: u64 = 10;

pub(super) fn get(mut arguments: Arguments) -> Parsed {
    Ok(Request::Op(Op::Get { key: arguments.bytes()? }))
}

pub(super) fn mget(arguments: Arguments) -> Parsed {
    Ok(Request::Op(Op::GetMany { keys: arguments.rest() }))
}

pub(super) fn exists(arguments: Arguments) -> Parsed {
    Ok(Request::Op(Op::Exists { keys: arguments.rest() }))
}

pub(super) fn strlen(mut arguments: Arguments) -> Parsed {
    Ok(Request::Op(Op::Length { key: arguments.bytes()? }))
}

pub(super) fn type_of(mut arguments: Arguments) -> Parsed {
    Ok(Request::Op(Op::Type { key: arguments.bytes()? }))
}

pub(super) fn getdel(mut arguments: Arguments) -> Parsed {
    write(Write::Take { key: arguments.bytes()? })
}

pub(super) fn getset(mut arguments: Arguments) -> Parsed {
    let (key, value) = (arguments.bytes()?, arguments.bytes()?);
    write(Write::Set { key, value, condition: Condition::Always, answer: Answer::Previous })
}

pub(super) fn set(mut arguments: Arguments) -> Parsed {
    let (key, value) = (arguments.bytes()?, arguments.bytes()?);
    if arguments.len() == 0 {
        return Ok(Request::Op(Op::Set { key, value }));
    }
    let (mut condition, mut answer) = (Condition::Always, Answer::Status);
    while let Some(option) = arguments.keyword() {
        match (&option[..], &condition) {
            (b"nx", Condition::Always | Condition::Absent) => condition = Condition::Absent,
            (b"xx", Condition::Always | Condition::Present) => condition = Condition::Present,
            (b"ifeq", Condition::Always) => condition = Condition::Equal(arguments.bytes()?),
            (b"get", _) => answer = Answer::Previous,
            (b"ex" | b"px" | b"exat" | b"pxat" | b"keepttl", _) => {
                let option = quoted(&option.to_ascii_uppercase());
                return Err(Mistake::refusal(format_args!(
                    "option {option} is not supported: keys never expire"
                )));
            }
            _ => return Err(Mistake::syntax()),
        }
    }
    write(Write::Set { key, value, condition, answer })
}

pub(super) fn mset(arguments: Arguments) -> Parsed {
    write(Write::SetMany { pairs: pairs(arguments, "mset")? })
}

pub(super) fn msetnx(arguments: Arguments) -> Parsed {
    write(Write::SetManyIfAbsent { pairs: pairs(arguments, "msetnx")? })
}

pub(super) fn del(arguments: Arguments) -> Parsed {
    write(Write::Delete { keys: arguments.rest() })
}

pub(super) fn delifeq(mut arguments: Arguments) -> Parsed {
    write(Write::DeleteIfEqual { key: arguments.bytes()?, value: arguments.bytes()? })
}

pub(super) fn incr(mut arguments: Arguments) -> Parsed {
    add(arguments.bytes()?, 1)
}

pub(super) fn decr(mut arguments: Arguments) -> Parsed {
    add(arguments.bytes()?, -1)
}

pub(super) fn incrby(mut arguments: Arguments) -> Parsed {
    add(arguments.bytes()?, arguments.integer()?)
}

pub(super) fn decrby(mut arguments: Arguments) -> Parsed {
    let (key, amount) = (arguments.bytes()?, arguments.integer()?);
    add(key, amount.checked_neg().ok_or_else(|| Mistake::refusal("decrement would overflow").when_run())?)
}

/// `ADJUST key delta [MIN floor] [SET key value]...`
///
/// Every mistake in it dooms a transaction, so that a mistyped amount cannot leave half a posting.
pub(super) fn adjust(arguments: Arguments) -> Parsed {
    adjustment(arguments).map_err(Mistake::at_once)
}

/// `ATOMIC step...`. As with `ADJUST`, every mistake dooms a transaction.
pub(super) fn atomic(mut arguments: Arguments) -> Parsed {
    let mut steps = Vec::new();
    while let Some(name) = arguments.keyword() {
        steps.push(step(&name, &mut arguments).map_err(|problem| {
            let name = quoted(&name.to_ascii_uppercase());
            Mistake::refusal(format_args!("step {} ({name}) of ATOMIC {problem}", steps.len() + 1))
        })?);
    }
    write(Write::Steps { steps })
}

/// `ONCE id COMMAND ...`
pub(super) fn once(mut arguments: Arguments) -> Parsed {
    let id = arguments.bytes()?;
    let not_a_write = || Mistake::refusal("ONCE takes one write command, such as ADJUST, SET or DEL");
    // Checked before parsing, or else a long run of ONCE would recurse without bound.
    let command = arguments.command();
    if command.is_some_and(|command| command.name() == "once") {
        return Err(not_a_write());
    }
    let Request::Op(op) = table::parse(command, arguments).map_err(Mistake::at_once)? else {
        return Err(not_a_write());
    };
    let write = match op {
        Op::Write(write) => write,
        op => Box::new(op.into_write().ok_or_else(not_a_write)?),
    };
    Ok(Request::Op(Op::Once { id, write }))
}

/// `RANGE start end [LIMIT n] [REV]`. No key lies below the empty one, so an empty `end` means no bound.
pub(super) fn range(arguments: Arguments) -> Parsed {
    range_request(arguments).map_err(Mistake::at_once)
}

/// `DELRANGE start end`. Unlike `RANGE` it takes no empty end, which a variable that was never set would give.
pub(super) fn delrange(mut arguments: Arguments) -> Parsed {
    let (start, end) = (arguments.bytes()?, arguments.bytes()?);
    if end.is_empty() || start > end {
        return Err(Mistake::refusal("DELRANGE needs an end, and one that does not come before its start"));
    }
    Ok(Request::Purge(Span { start, end: Some(end) }))
}

/// `SCAN cursor [MATCH pattern] [COUNT n]`
pub(super) fn scan(arguments: Arguments) -> Parsed {
    scan_request(arguments).map_err(Mistake::at_once)
}

pub(super) fn glob(pattern: &[u8]) -> Parsed<Glob> {
    Glob::new(pattern).filter(|glob| glob.prefix().len() <= MAX_KEY_BYTES).ok_or_else(|| {
        Mistake::refusal(format_args!(
            "pattern is too long: the limit is {MAX_KEY_BYTES} bytes before its first wildcard, \
             and {MAX_TOKENS} from there on"
        ))
    })
}

fn adjustment(mut arguments: Arguments) -> Parsed {
    let (key, delta) = (arguments.bytes()?, arguments.integer()?);
    let (mut floor, mut records) = (None, Vec::new());
    while let Some(option) = arguments.keyword() {
        match &option[..] {
            b"min" if floor.is_none() => floor = Some(arguments.integer()?),
            b"set" => records.push((arguments.bytes()?, arguments.bytes()?)),
            _ => return Err(Mistake::syntax()),
        }
    }
    write(Write::Adjust { key, delta, floor, records })
}

fn step(name: &[u8], arguments: &mut Arguments) -> Result<Step, &'static str> {
    let key = arguments.bytes();
    let kind = match name {
        b"exists" => StepKind::Exists,
        b"absent" => StepKind::Absent,
        b"del" => StepKind::Delete,
        b"equals" => StepKind::Equals(arguments.bytes().or(Err("needs a key and a value"))?),
        b"set" => StepKind::Set(arguments.bytes().or(Err("needs a key and a value"))?),
        b"adjust" | b"add" => {
            let delta = arguments.integer().or(Err("needs a key and an integer"))?;
            let floor = arguments.take_keyword(b"min").then(|| arguments.integer()).transpose();
            let floor = floor.or(Err("needs an integer after MIN"))?;
            if name == b"add" { StepKind::Add { delta, floor } } else { StepKind::Adjust { delta, floor } }
        }
        _ => return Err("is none of EXISTS, ABSENT, EQUALS, ADJUST, ADD, SET and DEL"),
    };
    Ok(Step { key: key.or(Err("needs a key"))?, kind })
}

fn range_request(mut arguments: Arguments) -> Parsed {
    let span =
        Span { start: arguments.bytes()?, end: Some(arguments.bytes()?).filter(|end| !end.is_empty()) };
    let (mut limit, mut reverse) = (u64::MAX, false);
    while let Some(option) = arguments.keyword() {
        match &option[..] {
            b"limit" => {
                let negative = |_| Mistake::refusal("LIMIT must not be negative");
                limit = arguments.integer()?.try_into().map_err(negative)?;
            }
            b"rev" => reverse = true,
            _ => return Err(Mistake::syntax()),
        }
    }
    Ok(Request::Range { span, limit, reverse })
}

fn scan_request(mut arguments: Arguments) -> Parsed {
    let cursor = str::from_utf8(arguments.word()?).ok().and_then(|text| text.parse().ok());
    let cursor = cursor.ok_or_else(|| Mistake::refusal("invalid cursor"))?;
    let (mut pattern, mut count) = (None, DEFAULT_SCAN_COUNT);
    while let Some(option) = arguments.keyword() {
        match &option[..] {
            b"match" => pattern = Some(arguments.word()?),
            b"count" => match arguments.integer()? {
                positive @ 1.. => count = positive.unsigned_abs(),
                _ => return Err(Mistake::syntax()),
            },
            b"type" => {
                return Err(Mistake::refusal("option 'TYPE' is not supported: every value is a string"));
            }
            _ => return Err(Mistake::syntax()),
        }
    }
    Ok(Request::Scan { cursor, pattern: pattern.map(glob).transpose()?, count })
}

fn pairs(mut arguments: Arguments, command: &str) -> Parsed<Vec<(Bytes, Bytes)>> {
    if !arguments.len().is_multiple_of(2) {
        return Err(Mistake::arity(command).when_run());
    }
    (0..arguments.len() / 2).map(|_| Ok((arguments.bytes()?, arguments.bytes()?))).collect()
}

fn add(key: Bytes, delta: i64) -> Parsed {
    write(Write::Adjust { key, delta, floor: None, records: Vec::new() })
}

fn write(write: Write) -> Parsed {
    Ok(Request::Op(write.into()))
}
