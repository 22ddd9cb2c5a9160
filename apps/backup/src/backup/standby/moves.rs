//! Takes one range through many stretches of the feed, in as few commands as they fit in.
//!
//! A command makes its changes and moves the range's stage at once, by compare and set. So it may fold any number of stretches,
//! and no two ranges or runs need agree on how many. A stretch that does not fit in one command goes alone, since the range
//! then holds some of its values before its stage moves. Whoever goes on after a crash takes at least that whole stretch.

use anyhow::{Context, Result};
use countersign_types::Span;
use countersign_types::restore::{Followed, RestoreId, Stage};

use crate::backup::closure::Overtaken;
use crate::backup::fold::{Fold, Weight};
use crate::backup::trail::{Ranges, Staged, Trail};

#[derive(Debug, thiserror::Error)]
#[error("a range is not where this run left it")]
pub struct Astray;

/// One stretch.
pub struct Folded {
    pub fold: Fold,
    /// Where it begins and ends. Both name its manifest.
    pub from: Followed,
    pub to: Followed,
}

enum Move<'a> {
    Together(Fold, Followed),
    Alone(&'a Folded),
}

/// `None` if the rest of the stretches change none of these keys.
fn next_move<'a>(span: &Span, at: Followed, stretches: &'a [Folded]) -> Result<Option<Move<'a>>> {
    let due = &stretches[stretches.partition_point(|it| it.to.position() <= at.position())..];
    let (mut together, mut held, mut to) = (Fold::default(), Weight::default(), at);
    for stretch in due {
        match stretch.fold.weight(span).filter(|&more| (held + more).fits()) {
            Some(more) if more.is_empty() => {}
            Some(_) => held = held + together.absorb(&stretch.fold, span)?,
            None if held.is_empty() => return Ok(Some(Move::Alone(stretch))),
            None => break,
        }
        to = stretch.to;
    }
    Ok((!held.is_empty()).then_some(Move::Together(together, to)))
}

/// The place `to`, with all else that the stage `from` notes.
pub fn moved(from: Followed, to: Followed) -> Followed {
    let begun = from.with_unfinished(false).begun;
    let begun = if begun > to.manifest { begun } else { 0 };
    Followed { run: from.run, begun, ..to }.with_unfinished(from.is_unfinished())
}

/// A standby's ranges, as one of its restore's processes reaches them.
pub struct Mover<'a, R> {
    pub ranges: &'a R,
    pub restore: RestoreId,
}

impl<R: Ranges> Mover<'_, R> {
    /// The keys must have all that came before the stretches, and between them. Returns them by the ranges that have them now.
    pub async fn carry(&self, keys: Staged, stretches: &[Folded]) -> Result<Vec<Staged>> {
        let (mut due, mut done) = (vec![keys], Vec::new());
        while let Some(keys @ (_, stage)) = due.pop() {
            let at = stage.followed().context(Astray)?;
            let later = match next_move(&keys.0, at, stretches)? {
                Some(Move::Together(fold, to)) => in_step(
                    self.trail(keys, &fold).end_at_once(stage_after(&fold, moved(at, to)), &fold).await,
                )?,
                // Without this mark, a promotion from an archive that has lost the manifest would open parts of its transactions.
                Some(Move::Alone(stretch)) if at.position() < stretch.from.position() => {
                    self.turn(keys, Stage::Following(moved(at, stretch.from))).await?
                }
                Some(Move::Alone(Folded { fold, to, .. })) => {
                    let mut parts = Vec::new();
                    for (part, is_unfinished) in fold.unfinished.parts(&keys.0) {
                        let to = moved(at, *to).with_unfinished(is_unfinished.unwrap_or(at.is_unfinished()));
                        let ended = self.trail((part, stage), fold).replay(stage_after(fold, to), fold).await;
                        parts.extend(in_step(ended)?);
                    }
                    parts
                }
                None => {
                    done.push(keys);
                    continue;
                }
            };
            due.extend(later.into_iter().rev());
        }
        Ok(done)
    }

    fn trail(&self, keys: Staged, fold: &Fold) -> Trail<'_, R> {
        Trail::new(self.ranges, self.restore, vec![keys], fold.has_transacted)
    }

    /// Changes only the stage.
    pub async fn turn(&self, keys: Staged, to: Stage) -> Result<Vec<Staged>> {
        let nothing = Fold::default();
        in_step(self.trail(keys, &nothing).end_at_once(to, &nothing).await)
    }
}

/// Ranges learn of transactions only from work that is under way. Ending at such a stage saves a command for that.
fn stage_after(fold: &Fold, to: Followed) -> Stage {
    if fold.has_transacted { Stage::Following(to).underway(0, 0, true) } else { Stage::Following(to) }
}

/// What a trail has returned, if it has taken all its keys along.
fn in_step(ended: Result<Option<Vec<Staged>>>) -> Result<Vec<Staged>> {
    ended.or_else(|error| if error.is::<Overtaken>() { Ok(None) } else { Err(error) })?.context(Astray)
}
