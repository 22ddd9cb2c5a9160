//! Judges each snapshot only by what clients have sent and seen: it must fit in as one read of everything, at one instant.

use crate::attempt::{Attempt, End};
use crate::range::{Key, Mode, Ops};
use crate::routers::Command;
use crate::world::{KEYS, Time, World};

#[derive(Debug, PartialEq, Eq)]
pub enum Violation {
    /// It holds half of a payment, or has changed between two reads.
    Torn,
    /// It holds a write without one that this had seen, or that came before it on the same key.
    LacksACause,
    WritesOutOfOrder,
    ReadsDisagree,
}

pub fn history(world: &World) -> Result<(), Violation> {
    let mut writers = [0; KEYS];
    for (op, command) in world.commands.iter().enumerate() {
        command.legs.iter().filter(|leg| leg.mode.is_some()).for_each(|leg| writers[leg.key] |= 1 << op);
    }
    let mut made = world.attempts.iter().filter(|it| it.end == Some(End::Made));
    made.try_for_each(|attempt| snapshot(attempt, &world.commands, &writers))
}

fn snapshot(attempt: &Attempt, commands: &[Command], writers: &[Ops; KEYS]) -> Result<(), Violation> {
    let gather =
        |of: &dyn Fn(Key, Ops) -> Ops| attempt.read.iter().fold(0, |all, &(key, value)| all | of(key, value));
    let (held, lacked) = (gather(&|_, value| value), gather(&|key, value| writers[key] & !value));
    if held & lacked != 0 {
        return Err(Violation::Torn);
    }
    // The instant lies after the start of whatever precedes the snapshot, and before the end of whatever follows it.
    let (mut by_writes, mut by_all) = ((attempt.asked, attempt.ended), (attempt.asked, attempt.ended));
    for (op, command) in commands.iter().enumerate() {
        let (mut precedes, mut follows) = (held >> op & 1 == 1, lacked >> op & 1 == 1);
        let Some(answered) = command.answered.or(precedes.then_some(Time::MAX)) else { continue };
        let narrow = |(earliest, latest): &mut (Time, Time), precedes, follows| {
            *earliest = if precedes { command.sent.max(*earliest) } else { *earliest };
            *latest = if follows { answered.min(*latest) } else { *latest };
        };
        narrow(&mut by_writes, precedes, follows);
        for (leg, saw) in command.legs.iter().filter_map(|leg| Some((leg, leg.saw?))) {
            // An addition need not see the others that share its lock.
            precedes |= leg.mode != Some(Mode::Add) && held & writers[leg.key] & !saw != 0;
            follows |= lacked & saw != 0;
        }
        if precedes && follows {
            return Err(Violation::LacksACause);
        }
        narrow(&mut by_all, precedes, follows);
    }
    match (by_writes, by_all) {
        ((earliest, latest), _) if earliest > latest => Err(Violation::WritesOutOfOrder),
        (_, (earliest, latest)) if earliest > latest => Err(Violation::ReadsDisagree),
        _ => Ok(()),
    }
}
