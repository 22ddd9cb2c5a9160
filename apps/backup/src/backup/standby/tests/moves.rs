//! Ranges run the nodes' own step. They split, merge and go back, steps are repeated, and a follower dies at each of its steps.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use countersign_kv::restore::{added, replay, within};
use countersign_memory::MemoryDisk;
use countersign_types::command::{Item, Piece, Reply};
use countersign_types::disk::{Space, Store};
use countersign_types::feed::Change;
use countersign_types::restore::{Closed, Followed, Replay, Restore, RestoreId, RestoreStep, Stage};
use countersign_types::{Bytes, Span};
use futures_util::{FutureExt, Stream, stream};

use super::Dice;
use crate::backup::fold::Fold;
use crate::backup::limits::BATCH_BYTES;
use crate::backup::standby::following;
use crate::backup::standby::moves::{Astray, Folded, Mover};
use crate::backup::trail::{Ranges, Trail};

const TAGS: usize = 6;
const BEATS: u64 = 6;

type Data = BTreeMap<(Space, Bytes), Bytes>;

#[derive(Clone)]
struct State {
    closed: Vec<Closed>,
    data: Data,
}

struct Standby {
    dice: RefCell<Dice>,
    is_steady: bool,
    splits: RefCell<BTreeSet<Bytes>>,
    history: RefCell<Vec<State>>,
    /// The follower dies once so many more steps have been taken, and does not hear of the last.
    steps_left: Cell<usize>,
    /// Those that were lost with their followers, and may yet arrive.
    late: RefCell<Vec<Replay>>,
}

#[derive(Debug, thiserror::Error)]
#[error("the follower died")]
struct Died;

fn at(manifest: u64, records: u64) -> Followed {
    Followed { run: 0, begun: 0, manifest, records, hash: 0, time_ms: 0 }
}

fn tag(number: usize) -> Bytes {
    vec![b'a' + number as u8].into()
}

impl Standby {
    fn new(seed: u32, is_steady: bool) -> Self {
        let closed =
            Closed { span: Span::default(), restore: Restore::default(), stage: Stage::Following(at(0, 2)) };
        Self {
            dice: Dice::new(seed).into(),
            is_steady,
            splits: BTreeSet::from([tag(2), tag(4)]).into(),
            history: vec![State { closed: vec![closed], data: Data::new() }].into(),
            steps_left: usize::MAX.into(),
            late: RefCell::default(),
        }
    }

    fn state(&self) -> State {
        self.history.borrow().last().unwrap().clone()
    }

    fn bounds(&self, key: &Bytes) -> Span {
        let splits = self.splits.borrow();
        let start = splits.iter().rfind(|it| *it <= key).cloned().unwrap_or_default();
        Span { start, end: splits.iter().find(|it| *it > key).cloned() }
    }

    fn ranges(&self) -> Vec<Closed> {
        let starts = Vec::from_iter([Bytes::new()].into_iter().chain(self.splits.borrow().clone()));
        starts.iter().flat_map(|start| within(&self.bounds(start), &self.state().closed)).collect()
    }

    fn take(&self, step: &Replay) -> Result<Reply> {
        let (State { closed, mut data }, bounds) = (self.state(), self.bounds(&step.span.start));
        let (mut rows, mut effects, all) = (MemoryDisk::new(usize::MAX).store(), Vec::new(), Span::default());
        for (key, _) in &step.deltas {
            rows.put(Space::Data, key.clone(), data.get(&(Space::Data, key.clone())).cloned());
        }
        let reply = replay(step, &closed, &bounds, &mut rows, &mut effects)?;
        let Reply::Restore(standing) = &reply else { panic!("{reply:?}") };
        for effect in effects {
            data.remove(&(effect.space, effect.key.clone()));
            data.extend(effect.value.map(|value| ((effect.space, effect.key), value)));
        }
        let others = Vec::from_iter(all.minus(&bounds).flat_map(|it| within(&it, &closed)));
        let closed = within(&all, others.iter().chain(&standing.closed));
        self.history.borrow_mut().push(State { closed, data });
        Ok(reply)
    }

    /// One pass over the ranges, in any order.
    fn pass(&self, stretches: &[Folded]) -> Result<()> {
        let (mut ranges, mover) = (following(&self.ranges()), Mover { ranges: self, restore: RestoreId(0) });
        while !ranges.is_empty() {
            let keys = ranges.swap_remove(self.dice.borrow_mut().below(ranges.len()));
            mover.carry(keys, stretches).now_or_never().unwrap()?;
        }
        Ok(())
    }

    /// As a promotion would from an archive that has just the beats which the stages name.
    fn assert_exact(&self, feed: &Feed, context: &str) {
        let last = self.state().closed.iter().map(|it| it.stage.followed().unwrap().manifest).max().unwrap();
        let copy =
            Self { history: vec![self.state()].into(), splits: self.splits.clone(), ..Self::new(0, true) };
        copy.pass(&feed.stretches[..2 * last as usize]).unwrap();
        assert!(copy.state().data == feed.held[last as usize], "{context}: it differs at beat {last}");
    }
}

impl Ranges for Standby {
    async fn send(&self, step: RestoreStep) -> Result<Reply> {
        let RestoreStep::Replay(step) = step else { panic!("{step:?}") };
        let roll = |bound| if self.is_steady { bound - 1 } else { self.dice.borrow_mut().below(bound) };
        match roll(40) {
            0 => _ = self.splits.borrow_mut().insert(tag(roll(TAGS))),
            1 => _ = self.splits.borrow_mut().remove(&tag(roll(TAGS))),
            2 => {
                let length = self.history.borrow().len();
                self.history.borrow_mut().truncate(1 + roll(length));
                // The follower learns of that from its next step in each range, if only a sweep's.
                self.steps_left.set(0);
            }
            3..8 => _ = self.take(&step)?,
            8..12 => self.late.borrow().iter().for_each(|late| _ = self.take(late)),
            _ => {}
        }
        if self.steps_left.replace(self.steps_left.get().saturating_sub(1)) == 0 {
            self.late.borrow_mut().push(step);
            bail!(Died);
        }
        self.take(&step)
    }

    fn list(&self, span: Span) -> impl Stream<Item = Result<Piece>> {
        let rows = self
            .state()
            .data
            .into_iter()
            .filter(|((space, key), _)| *space == Space::Data && span.contains(key));
        let items = Vec::from_iter(rows.map(|((_, key), value)| Item { key, id: None, value: Some(value) }));
        let items = items.iter().map(Item::view).collect();
        stream::iter([Ok(Piece { span, items, next: None })])
    }
}

struct Feed {
    /// Two for each beat, from the first.
    stretches: Vec<Folded>,
    /// What the first cluster held before those, and after each beat.
    held: Vec<Data>,
}

impl Feed {
    fn of(mut changes: impl FnMut(&Data) -> Option<Change>) -> Self {
        let (mut stretches, mut data, mut held) = (Vec::new(), Data::new(), vec![Data::new()]);
        for (beat, half) in (1..=BEATS).flat_map(|beat| [(beat, 0), (beat, 1)]) {
            let mut fold = Fold::default();
            while let Some(change) = changes(&data) {
                fold.apply(change.clone()).unwrap();
                match change {
                    Change::Set { key, value } => _ = data.insert((Space::Data, key), value),
                    Change::Delete { key } => _ = data.remove(&(Space::Data, key)),
                    Change::Add { key, delta } => {
                        let sum = added(data.get(&(Space::Data, key.clone())).map(|it| &it[..]), delta);
                        data.insert((Space::Data, key), sum.unwrap());
                    }
                    Change::Purge(span) => {
                        data.retain(|(space, key), _| *space != Space::Data || !span.contains(key))
                    }
                    Change::Once { group, id, kept } => {
                        _ = data.insert((Space::Once, countersign_kv::once::key(&group, &id)), kept.unwrap())
                    }
                    Change::Snapshot { .. } | Change::Restoring { .. } => {}
                }
            }
            fold.has_transacted = beat % 2 == 0;
            stretches.push(Folded { fold, from: at(beat, half), to: at(beat, half + 1) });
            held.extend((half == 1).then(|| data.clone()));
        }
        Self { stretches, held }
    }

    /// Balances turn into long texts, of which a command holds two, and back.
    fn random(seed: u32, long: &Bytes) -> Self {
        let mut dice = Dice::new(!seed);
        Self::of(|data| {
            let group = tag(dice.below(TAGS));
            let key = Bytes::from([&group[..], &[dice.below(2) as u8]].concat());
            let is_number = data.get(&(Space::Data, key.clone())) != Some(long);
            Some(match dice.below(40) {
                0..5 => return None,
                5 => Change::Purge(Span { start: key, end: Some(tag(dice.below(TAGS))) }),
                6 => Change::Restoring { span: Span::prefixed(&key), is_unfinished: dice.below(2) == 0 },
                7..10 => Change::Delete { key },
                10..14 => Change::Once { group, id: tag(dice.below(20)), kept: Some("kept".into()) },
                14..22 => Change::Set { key, value: long.clone() },
                22..37 if is_number => Change::Add { key, delta: 1 + dice.below(1_000) as i64 },
                _ => Change::Set { key, value: dice.below(1_000).to_string().into_bytes().into() },
            })
        })
    }
}

fn long_text() -> Bytes {
    vec![b'x'; BATCH_BYTES / 2 - 100].into()
}

#[test]
fn a_promotion_is_exact_whichever_step_a_follower_died_at_and_however_many_beats_it_had_folded() {
    let long = long_text();
    for seed in 0..40 {
        let feed = Feed::random(seed, &long);
        for steps in 0.. {
            let standby = Standby { steps_left: steps.into(), ..Standby::new(seed, true) };
            let ended = standby.pass(&feed.stretches);
            standby.assert_exact(&feed, &format!("seed {seed}, after {steps} steps"));
            if ended.map_err(|it| assert!(it.is::<Died>(), "{it:#}")).is_ok() {
                assert!(standby.state().data == feed.held[BEATS as usize], "seed {seed}");
                break;
            }
        }
    }
}

#[test]
fn it_stays_exact_while_followers_fold_differently_and_ranges_split_merge_go_back_and_get_late_steps() {
    let (long, mut deaths) = (long_text(), 0);
    for seed in 0..200 {
        let (feed, standby) = (Feed::random(seed, &long), Standby::new(seed, false));
        for round in 0..10 {
            let roll = |bound| standby.dice.borrow_mut().below(bound);
            standby.steps_left.set(roll(30));
            if let Err(error) = standby.pass(&feed.stretches[..1 + roll(feed.stretches.len())]) {
                assert!(error.is::<Died>() || error.is::<Astray>(), "seed {seed}: {error:#}");
                deaths += 1;
            }
            standby.assert_exact(&feed, &format!("seed {seed}, round {round}"));
        }
    }
    assert!(deaths > 200, "{deaths}");
}

/// It sent one stretch at a time, marked only the first range, and left the others at their earlier stages meanwhile.
#[test]
fn it_goes_on_from_wherever_a_follower_of_the_last_release_died() {
    let long = long_text();
    for (seed, steps) in (0..20).flat_map(|seed| (0..40).map(move |steps| (seed, steps))) {
        let feed = Feed::random(seed, &long);
        let standby = Standby { steps_left: steps.into(), ..Standby::new(seed, true) };
        let mut begun = 0;
        _ = feed.stretches.iter().try_for_each(|Folded { fold, to, .. }| {
            begun += 1;
            let changed = following(&standby.ranges()).into_iter().filter(|(span, _)| fold.changes(span));
            changed.into_iter().try_for_each(|keys| {
                let (mut trail, items) =
                    (Trail::new(&standby, RestoreId(0), vec![keys.clone()], false), fold.items(&keys.0));
                trail.write(items).now_or_never().unwrap()?;
                trail.replay(Stage::Following(*to), fold).now_or_never().unwrap().map(drop)
            })
        });
        standby.steps_left.set(usize::MAX);
        for end in
            (1..=feed.stretches.len()).filter(|end| (end + seed as usize).is_multiple_of(3) || end % 2 == 0)
        {
            standby.pass(&feed.stretches[..end]).unwrap();
            let is_exact = end < begun || end % 2 == 1 || standby.state().data == feed.held[end / 2];
            assert!(is_exact, "seed {seed}, after {steps} steps");
        }
    }
}

#[test]
fn many_beats_of_transactions_take_one_command_for_each_range_that_they_change() {
    let mut changes = (0..3).cycle().map(|turn| match turn {
        0 => Some(Change::Add { key: tag(0), delta: 1 }),
        1 => Some(Change::Set { key: tag(5), value: "1".into() }),
        _ => None,
    });
    let (feed, standby) = (Feed::of(|_| changes.next().unwrap()), Standby::new(0, true));
    standby.pass(&feed.stretches).unwrap();
    assert!(standby.state().data == feed.held[BEATS as usize]);
    assert_eq!(standby.history.borrow().len() - 1, 2);
    let noted = standby.ranges().into_iter().map(|it| it.stage.work().is_some_and(|it| it.has_transacted));
    assert_eq!(Vec::from_iter(noted), [true, false, true]);
}

#[test]
fn many_additions_leave_a_ranges_keys_together_and_each_is_made_once_after_a_crash() {
    let key = |number: usize| Bytes::from(format!("a{number:04000}").into_bytes());
    let mut changes = (0..300).map(|number| Change::Add { key: key(number), delta: 1 });
    let feed = Feed::of(|_| changes.next());
    for steps in 0..4 {
        let standby = Standby { steps_left: steps.into(), ..Standby::new(0, true) };
        let (mover, keys) =
            (Mover { ranges: &standby, restore: RestoreId(0) }, following(&standby.ranges()).remove(0));
        assert!(mover.carry(keys, &feed.stretches).now_or_never().unwrap().is_err());
        standby.assert_exact(&feed, &format!("after {steps} steps"));
    }
    let standby = Standby::new(0, true);
    let (mover, keys) =
        (Mover { ranges: &standby, restore: RestoreId(0) }, following(&standby.ranges()).remove(0));
    assert_eq!(mover.carry(keys, &feed.stretches).now_or_never().unwrap().unwrap().len(), 1);
}
