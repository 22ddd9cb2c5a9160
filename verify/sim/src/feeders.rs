//! The change feed's feeders, and the archive that they share. They fail as any other process does.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_feeder::{Cut, Event, Feeder};
use countersign_roles::share;
use countersign_types::disk::Space;
use countersign_types::feed::{Gap, Record};
use countersign_types::{Bytes, Charter, Feature, ProcessId};

use crate::checks::{Feed, Keepers};
use crate::process::Program;
use crate::world::World;
use crate::{SECOND, Verdict};

/// A beat that is fixed, with the shares of it that are done.
struct Unfinished {
    cut: Arc<Cut>,
    shares: Vec<Option<(Vec<Record>, Vec<Gap>)>>,
}

#[derive(Default)]
pub struct Archive {
    last: Option<Arc<Cut>>,
    unfinished: VecDeque<Unfinished>,
    /// What each feeder has in memory.
    gathered: [Vec<Record>; 2],
    pub checks: Feed,
    pub keepers: Keepers,
    /// The values that operators have signed for disputed rows.
    pub rulings: Vec<(Space, Bytes, Option<Bytes>)>,
}

impl Archive {
    pub fn under(genesis: &Charter) -> Self {
        let mut archive = Self::default();
        archive.checks.began_unsigned = !genesis.has(Feature::IdsInAllTags);
        archive
    }
}

impl World<'_> {
    pub fn has_feed(&self) -> bool {
        !self.scenario.genesis.charter.feeders.is_empty()
    }

    fn feeder(&mut self, id: ProcessId) -> Option<(&mut Feeder, usize, &mut Archive)> {
        let Some(Program::Feeder(feeder)) = &mut self.processes[usize::from(id.0)].program else {
            return None;
        };
        Some((feeder, share(id, &self.scenario.genesis.charter).index as usize, &mut self.archive))
    }

    pub fn resume_feeder(&mut self, id: ProcessId) {
        let Some((feeder, index, archive)) = self.feeder(id) else { return };
        feeder.start_again(archive.last.clone());
        archive.gathered[index].clear();
        archive.unfinished.iter().for_each(|it| feeder.gather(it.cut.clone()));
    }

    pub fn serve_feeder(&mut self, id: ProcessId) -> Verdict {
        let count = self.scenario.genesis.charter.feeders.len();
        while let Some((feeder, index, archive)) = self.feeder(id) {
            let Some(event) = feeder.poll() else {
                archive.unfinished.iter().for_each(|it| feeder.gather(it.cut.clone()));
                archive.last.iter().for_each(|cut| feeder.archived(cut));
                break;
            };
            match event {
                Event::Cut(cut) => {
                    archive.unfinished.push_back(Unfinished { cut: cut.clone(), shares: vec![None; count] });
                    self.archive.checks.note_cut(cut.beat, self.time);
                    self.trace(format_args!("feed: {cut:?}"));
                }
                Event::Rival(beat) => return Err(format!("a feeder finds another archive, at beat {beat}")),
                Event::Records(records) => archive.gathered[index].extend(records),
                Event::End { cut, gaps } => {
                    let records = std::mem::take(&mut archive.gathered[index]);
                    ensure!(
                        records.is_sorted_by(|one, next| one.place() < next.place()),
                        "a share is out of order"
                    );
                    if let Some(beat) = archive.unfinished.iter_mut().find(|it| it.cut == cut) {
                        beat.shares[index] = Some((records, gaps));
                    }
                }
            }
            while let Some(beat) = self.archive.unfinished.pop_front_if(|it| !it.shares.contains(&None)) {
                let (records, gaps): (Vec<_>, Vec<_>) = beat.shares.into_iter().flatten().unzip();
                let mut records = records.concat();
                records.sort_by(|one, other| one.place().cmp(&other.place()));
                self.check_beat(beat.cut.beat, &records, &gaps.concat()).or_else(|why| self.judge(why))?;
                self.archive.last = Some(beat.cut);
            }
        }
        Ok(())
    }

    /// Waits until the archive has a beat that was closed after this call.
    pub fn await_feed(&mut self) -> Verdict {
        let wanted = self.archive.checks.cuts + 2;
        let has_come = |world: &Self| world.archive.checks.cuts - world.archive.unfinished.len() >= wanted;
        if !self.has_feed() || self.run_until(120 * SECOND, has_come)? {
            return Ok(());
        }
        let feeders = self.scenario.genesis.charter.feeders.clone();
        let stalls =
            Vec::from_iter(feeders.into_iter().map(|id| self.feeder(id).and_then(|it| it.0.stall())));
        self.judge(format!("the feed has stalled: {stalls:?}"))
    }
}
