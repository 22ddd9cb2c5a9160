//! `SNAPSHOT` and `AT`.

use countersign_types::snapshot::{MAX_LIFE_MS, Manage, NotAToken, SnapshotId, USUAL_LIFE_MS};

use super::{Mistake, Parsed, Request, table};
use crate::parser::Arguments;

/// `SNAPSHOT CREATE [EX seconds] | LIST | DROP token`
pub(super) fn snapshot(mut arguments: Arguments) -> Parsed {
    // The session knows the user.
    let owner = Default::default();
    let manage = match (arguments.keyword().as_deref(), arguments.len()) {
        (Some(b"create"), 0) => Manage::Create { life_ms: USUAL_LIFE_MS, owner },
        (Some(b"create"), 2) if arguments.take_keyword(b"ex") => {
            let seconds = arguments.integer().ok().and_then(|seconds| u64::try_from(seconds).ok());
            let most = MAX_LIFE_MS / 1_000;
            let out_of_range = || Mistake::refusal(format_args!("EX takes from 1 to {most} seconds"));
            Manage::Create {
                life_ms: 1_000 * seconds.filter(|it| (1..=most).contains(it)).ok_or_else(out_of_range)?,
                owner,
            }
        }
        (Some(b"list"), 0) => Manage::List,
        (Some(b"drop"), 1) => Manage::Drop(token(&mut arguments)?),
        _ => return Err(Mistake::refusal("SNAPSHOT takes CREATE [EX seconds], LIST or DROP token")),
    };
    Ok(Request::Snapshots(manage))
}

/// `AT token COMMAND ...`
pub(super) fn at(mut arguments: Arguments) -> Parsed {
    let (id, command) = (token(&mut arguments)?, arguments.command());
    let is_read = |name| matches!(name, "get" | "mget" | "exists" | "range" | "scan" | "strlen" | "type");
    if !command.is_some_and(|command| is_read(command.name())) {
        return Err(Mistake::refusal("AT runs only GET, MGET, EXISTS, RANGE, SCAN, STRLEN and TYPE"));
    }
    Ok(Request::At(id, Box::new(table::parse(command, arguments).map_err(Mistake::at_once)?)))
}

fn token(arguments: &mut Arguments) -> Parsed<SnapshotId> {
    str::from_utf8(arguments.word()?).map_or(Err(NotAToken), str::parse).map_err(Mistake::refusal)
}
