//! The map as it was at recent heads, for those who must tell an attack from a lost race.
//!
//! The log's own verdict is the same in every process, so it rests on the present map alone and gives a command
//! the benefit of any doubt (`batches.rs`). An attacker can court that doubt, by aiming at a range that has just
//! changed. So approvers and auditors keep what each recent block overwrote, and judge such a batch again on the
//! very map that it says it was planned on. An honest planner tried every command on that map, and has nothing
//! to fear.
//!
//! This second verdict changes no map and no digest. It only decides what is reported.

use std::collections::VecDeque;

use countersign_types::block::Head;
use countersign_types::{Height, Signed};

use crate::bounds::MAX_REFUSALS_LISTED;
use crate::map::state::State;
use crate::stage::Undo;
use crate::{Applied, Batch, Command, Entry, Event, Map, Refusal, Refused, Stage, Verdict};

/// Belongs to one map, all of whose blocks must go through [`Past::commit`].
#[derive(Clone, Default)]
pub struct Past {
    /// One for each head that a batch may still name, oldest first.
    undos: VecDeque<Undo>,
    /// How many of the newest are undone. Each of those holds what will do its block again.
    undone: usize,
}

impl Past {
    /// Commits a block, and remembers the way back.
    pub fn commit(&mut self, stage: Stage<'_>) -> Applied {
        let kept = stage.map.state.recent_heads.len();
        let (applied, undo) = stage.commit_with_undo();
        self.undos.extend(undo);
        self.undos.drain(..self.undos.len().saturating_sub(kept));
        applied
    }

    /// If this is a remembered head below the map's own: how many ranges a visit to it must change, and change
    /// back.
    pub fn distance(&self, map: &Map, head: Head) -> Option<usize> {
        let depth = self.depth(map, head.height)?;
        let (hash, _) = map.state.recent_heads.iter().rev().nth(depth.checked_sub(1)?)?;
        (*hash == head.hash).then(|| self.undos.iter().rev().take(depth).map(Undo::size).sum())
    }

    /// Takes the map, digest and all, to a remembered height, or from there to the present again.
    pub fn take_to(&mut self, map: &mut Map, height: Height) {
        self.travel(map, height, Undo::rehash);
    }

    /// The verdict that a batch would have had at the head that it names, which must be the map's own or a
    /// remembered one.
    pub fn judge(&mut self, map: &mut Map, batch: &Signed<Batch>) -> Verdict {
        let present = map.height();
        self.travel(map, batch.value.head.height, |_, _| {});
        let mut stage = Stage::new(map);
        stage.judge(batch);
        let mut verdict = stage.applied.verdicts.pop().expect("a batch that is judged gets a verdict");
        drop(stage);
        if let Err(refusal) = check_turn(&map.state, batch)
            && verdict.guilty == 0
            && !batch.value.commands.is_empty()
        {
            let refused = vec![Refused { position: 0, refusal, guilty: true }];
            verdict = Verdict {
                approved: 0,
                stale: 0,
                guilty: verdict.approved + verdict.stale,
                refused,
                ..verdict
            };
        }
        self.travel(map, present, |_, _| {});
        verdict
    }

    /// Finds the guilty among the commands that the map's last block refused as stale.
    pub fn reconsider(&mut self, map: &mut Map, entries: &[Entry], applied: &mut Applied) {
        let batches =
            entries.iter().filter_map(|e| if let Entry::Batch(batch) = e { Some(batch) } else { None });
        let mut verdicts = std::mem::take(&mut applied.verdicts);
        for (batch, verdict) in batches.zip(&mut verdicts).filter(|(_, verdict)| verdict.stale > 0) {
            let Some(depth) = self.depth(map, batch.value.head.height) else { continue };
            // Only a batch in turn is worth a visit, so no coordinator has the same blocks undone twice.
            if check_turn(self.undos[self.undos.len() - depth].state(), batch).is_err() {
                verdict.guilty += std::mem::take(&mut verdict.stale);
                verdict.refused.iter_mut().for_each(|refused| refused.guilty = true);
                continue;
            }
            for refused in self.judge(map, batch).refused.into_iter().filter(|refused| refused.guilty) {
                let is_granted = is_granted(&batch.value.commands[refused.position as usize], applied);
                verdict.convict(refused, is_granted);
            }
        }
        applied.verdicts = verdicts;
    }

    /// How many blocks lie between a remembered height and the map's.
    fn depth(&self, map: &Map, height: Height) -> Option<usize> {
        let depth = usize::try_from(map.height().checked_sub(height)?).ok()?;
        (depth <= self.undos.len()).then_some(depth)
    }

    fn travel(&mut self, map: &mut Map, height: Height, after_each: impl Fn(&Undo, &mut Map)) {
        while map.height() != height {
            let is_back = height < map.height();
            self.undone += usize::from(is_back);
            let position = self.undos.len() - self.undone;
            self.undos[position].exchange(map);
            after_each(&self.undos[position], map);
            self.undone -= usize::from(!is_back);
        }
    }
}

/// An honest coordinator plans only at a head where it is active, and where its batch before has a verdict. So a
/// command cannot be repeated under a head from before it was first ordered.
fn check_turn(state: &State, batch: &Signed<Batch>) -> Result<(), Refusal> {
    let expected = state.record(batch.signer).last_batch + 1;
    if state.coordinator != batch.signer {
        Err(Refusal::NotActive)
    } else if batch.value.number != expected {
        Err(Refusal::WrongBatchNumber { expected })
    } else {
        Ok(())
    }
}

fn is_granted(command: &Command, applied: &Applied) -> bool {
    match command {
        Command::Move(request) => applied
            .orders
            .iter()
            .any(|order| (order.range, order.version) == (request.range, request.version)),
        Command::DeclareDead(life) => applied.events.contains(&Event::Died(life.node)),
        Command::DeleteRange(_) | Command::CreateRange { .. } | Command::Amend(_) => false,
    }
}

impl Verdict {
    /// Takes a command for guilty, if this verdict has it as stale. It may be among those that are only counted.
    fn convict(&mut self, guilty: Refused, is_granted: bool) {
        match self.refused.iter_mut().find(|listed| listed.position == guilty.position) {
            Some(listed) if !listed.guilty => *listed = guilty,
            None if !is_granted && (self.guilty as usize) < MAX_REFUSALS_LISTED => self.refused.push(guilty),
            _ => return,
        }
        (self.stale, self.guilty) = (self.stale.saturating_sub(1), self.guilty + 1);
    }
}
