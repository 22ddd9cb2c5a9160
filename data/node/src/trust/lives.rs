//! A leader deletes only the `ONCE` ids that a second voter also finds old enough.
//!
//! Each goes by its own charter when it signs, so a leader cannot choose an earlier `keep_once`. Those who take the
//! entry check only the two signatures, so none refuses an honest entry from before a change.

use countersign_types::clock::{Outlived, Permit};
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::{Body, Job};
use countersign_types::{Millis, ProcessId, RulesVersion, Signature};

use super::clock;
use super::signers::{self, Flaw, Present};
use crate::action::Actions;
use crate::env::Env;
use crate::range::payload::Work;
use crate::range::state::State;

/// What one copy knows of how long ids must be kept.
#[derive(Clone, Copy)]
pub struct Lives {
    present_ms: Millis,
    /// That of any charter. It allowed the largest ticks.
    longest_ms: Millis,
    small_ticks_since: Option<Millis>,
}

impl Lives {
    pub fn of(copy: &State, env: &Env) -> Self {
        let (present_ms, small_ticks_since) = (env.limits().once_ms, clock::small_ticks_since(copy, env));
        Self { present_ms, longest_ms: every_life(env).fold(present_ms, Millis::max), small_ticks_since }
    }

    /// The time before which every id has had its life, when the range's clock stands at `now_ms`.
    pub fn outlived_at(self, now_ms: Millis) -> Millis {
        let allowing = |life_ms| now_ms.saturating_sub(self.present_ms + clock::most_ms(life_ms));
        // Once small ticks add up to a life, an id from before them has had its life whatever came earlier.
        let is_settled = self.small_ticks_since.is_some_and(|since| since < allowing(self.present_ms));
        allowing(if is_settled { self.present_ms } else { self.longest_ms })
    }

    /// The same for a moment that is past, at which ids may have had a longer life.
    pub fn outlived_back_at(self, moment_ms: Millis) -> Millis {
        let is_uncut = self.small_ticks_since.is_some_and(|since| since < moment_ms);
        Self { present_ms: if is_uncut { self.present_ms } else { self.longest_ms }, ..self }
            .outlived_at(moment_ms)
    }
}

fn every_life(env: &Env) -> impl Iterator<Item = Millis> {
    let lineage = env.chain.ledger().lineage();
    lineage.revisions().into_iter().map(|it| it.limits().once_ms).chain([lineage.first().limits.once_ms])
}

/// The most that the copy could sign now. A clock that has had no tick is the leader's word, and counts for nothing.
pub fn outlived(copy: &State, env: &Env) -> Outlived {
    let now_ms = if copy.summary.clock.is_agreed() { copy.summary.clock.ms() } else { 0 };
    let before_ms = Lives::of(copy, env).outlived_at(now_ms);
    Outlived { range: copy.range(), version: copy.shape().version, before_ms }
}

fn covers(own: Outlived, asked: Outlived) -> bool {
    Outlived { before_ms: own.before_ms.min(asked.before_ms), ..own } == asked
}

/// A follower's part.
pub fn sign(copy: &State, leader: Seat, asked: Outlived, env: &Env, out: &mut Actions) {
    if covers(outlived(copy, env), asked) {
        out.send(leader, Body::Outlived((asked, env.chain.identity().sign(asked).signature).into()));
    }
}

/// The leader's part.
pub fn countersign(
    copy: &State,
    outlived: Outlived,
    theirs: (ProcessId, Signature),
    env: &Env,
) -> Option<Permit> {
    if !covers(self::outlived(copy, env), outlived) {
        return None;
    }
    let signatures = signers::countersign(copy.shape(), outlived, theirs, env)?;
    Some(Permit { outlived, charter: env.chain.charter().number, signatures })
}

/// Checks an entry for a range of this shape, if it deletes ids. `own` is what the copy could sign now.
#[inline]
pub fn check(
    shape: &Shape,
    work: &Work,
    (sender, own): (ProcessId, Option<Outlived>),
    env: &Env,
) -> Result<(), Flaw> {
    match &work.job {
        Job::ExpireBy(permit) | Job::EndIds(permit) => {
            let Permit { outlived, charter, signatures } = **permit;
            let is_here = (outlived.range, outlived.version) == (shape.range, shape.version);
            if is_here {
                let agrees = own.is_some_and(|own| covers(own, outlived));
                signers::check_two(shape, outlived, (signatures, charter), Present { sender, agrees }, env)
            } else {
                Err(Flaw::Forged)
            }
        }
        Job::Expire => check_stated(work.clock.once_ms, env),
        _ => Ok(()),
    }
}

/// Releases before version 4 of the rules only stated a life, which may be that of any charter of their time.
fn check_stated(life_ms: Millis, env: &Env) -> Result<(), Flaw> {
    if life_ms >= every_life(env).fold(env.limits().once_ms, Millis::max) {
        Ok(())
    } else if env.chain.ledger().lineage().first().rules < RulesVersion::V4 {
        Err(Flaw::Old)
    } else {
        Err(Flaw::Forged)
    }
}
