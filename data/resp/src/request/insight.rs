//! The commands that show what a router's clients do.

use super::connection::unknown_subcommand;
use super::{Mistake, Parsed, Request};
use crate::insight::Look;
use crate::limits::{MAX_LISTED_IDS, USUALLY_SHOWN};
use crate::parser::Arguments;

pub(super) fn slowlog(mut arguments: Arguments) -> Parsed {
    let subcommand = arguments.keyword().unwrap_or_default();
    Ok(Request::Look(match (&subcommand[..], arguments.len()) {
        (b"get", 0 | 1) => Look::Slow(count(arguments)?),
        (b"len", 0) => Look::SlowCount,
        (b"reset", 0) => Look::ResetSlow,
        (b"get" | b"len" | b"reset", _) => {
            return Err(Mistake::arity(&format!("slowlog|{}", subcommand.escape_ascii())));
        }
        _ => return Err(unknown_subcommand(&subcommand, "SLOWLOG GET, LEN and RESET")),
    }))
}

pub(super) fn busiest(mut arguments: Arguments) -> Parsed {
    Ok(Request::Look(match (&arguments.keyword().unwrap_or_default()[..], arguments.len()) {
        (_, 2..) => return Err(Mistake::arity("busiest")),
        (b"tags", _) => Look::BusiestTags(count(arguments)?),
        (b"users", _) => Look::BusiestUsers(count(arguments)?),
        (other, _) => return Err(unknown_subcommand(other, "BUSIEST TAGS and USERS")),
    }))
}

/// What follows `CLIENT LIST`: `[TYPE type | ID id ...]`. Every client is of the type `normal`.
pub(super) fn clients(mut arguments: Arguments) -> Parsed {
    Ok(Request::Look(Look::Clients(match (arguments.keyword().as_deref(), arguments.len()) {
        (None, _) => None,
        (Some(b"type"), 1) => match &arguments.keyword().unwrap_or_default()[..] {
            b"normal" => None,
            b"master" | b"primary" | b"replica" | b"slave" | b"pubsub" => Some(Vec::new()),
            _ => return Err(Mistake::refusal("Unknown client type")),
        },
        (Some(b"id"), count @ 1..=MAX_LISTED_IDS) => {
            Some((0..count).map(|_| arguments.integer()).collect::<Parsed<_>>()?)
        }
        _ => return Err(Mistake::syntax()),
    })))
}

fn count(mut arguments: Arguments) -> Parsed<usize> {
    match (arguments.len() > 0).then(|| arguments.integer()).transpose()? {
        None => Ok(USUALLY_SHOWN),
        Some(-1) => Ok(usize::MAX),
        Some(count) => {
            count.try_into().map_err(|_| Mistake::refusal("count should be greater than or equal to -1"))
        }
    }
}
