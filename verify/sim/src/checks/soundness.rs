//! Which copies hold the truth after an alteration, and what follows from that.
//!
//! An *episode* lasts from the first alteration until every copy is sound again. A copy is sound while it has only
//! applied its log. One that is altered, or takes an image, is *doubted* until it is seen to hold just what a sound
//! one held at the same entry. So none of this rests on what the nodes make of each other.
//!
//! | Promise | Check |
//! |---|---|
//! | No copy stores another's wrong result | Sound copies hold the same rows and sessions at the same entry |
//! | No sound value is erased | In the end no copy is doubted |
//! | No sound copy is blamed | Only a *suspect* is: the altered copy, or an unchecked one that may have its data |
//! | Operators are called only when they are needed | A dispute needs voters that cannot break the tie: unchecked, absent, or in need of an image |

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash, Hasher};

use countersign_kv as kv;
use countersign_node::{CopyView, Node};
use countersign_types::disk::Space;
use countersign_types::dispute::Dispute;
use countersign_types::order::Task;
use countersign_types::order::{Order, Shape};
use countersign_types::wire::raft::Index;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, CopyId, ProcessId, RangeId, Role, Span, codec};

use crate::world::World;
use crate::{MS, Micros, SECOND, Verdict};

/// Time for a copy that has been put right to have that on its disk.
const SAVING: Micros = 500 * MS;
/// A verdict may be reached this long after the copy has come right, since a digest can be four seconds late.
const LATEST_VERDICT: Micros = 5 * SECOND;

/// Stands for whichever voter of a range may have been given up.
const MISSING: ProcessId = ProcessId(u16::MAX);

/// Some of the keys, at some of the nodes.
#[derive(Default)]
struct Places(Vec<(ProcessId, Span)>);

impl Places {
    fn add(&mut self, node: ProcessId, span: &Span) {
        if !self.0.iter().any(|(at, known)| *at == node && known.covers(span)) {
            self.0.push((node, span.clone()));
        }
    }

    fn remove(&mut self, node: ProcessId, span: &Span) {
        let cut: Vec<_> = self.0.extract_if(.., |(at, known)| *at == node && known.overlaps(span)).collect();
        let below = Span { start: Default::default(), end: Some(span.start.clone()) };
        let sides = [Some(below), span.end.clone().map(|start| Span { start, end: None })];
        let rests =
            cut.iter().flat_map(|(_, known)| sides.iter().flatten().map(|side| known.intersection(side)));
        self.0.extend(rests.filter(|rest| !rest.is_empty()).map(|rest| (node, rest)));
    }

    fn has(&self, node: ProcessId, is_such: impl Fn(&Span) -> bool) -> bool {
        self.0.iter().any(|(at, span)| *at == node && is_such(span))
    }
}

/// Fingerprints of what copies held at one entry.
#[derive(Default)]
struct Prints {
    sound: Option<(ProcessId, u64)>,
    /// Each with the time at which it was taken, and how far the copy had evaluated its log by then.
    doubted: BTreeMap<ProcessId, (u64, Micros, Index)>,
}

/// Whether a copy was doubted, lacked a version and was tainted, and its version of a row.
type Held = ([bool; 3], Option<Bytes>);

#[derive(Default)]
struct Episode {
    origin: ProcessId,
    /// The origin's copies when it began. A later one on its node would be a second altered copy.
    copies: Vec<(CopyId, Span)>,
    /// Before these entries, a copy may have been wrong from an earlier episode.
    floors: BTreeMap<RangeId, Index>,
    doubted: Places,
    /// Those of them that may have data from the altered copy in their latest image.
    tainted: Places,
    /// Where doubts have ended, and at which entries. A restart may take a copy back to before that.
    cleared: Vec<(ProcessId, Span, Index)>,
    /// When each copy last gave cause for doubt, how far it had evaluated its log by then, and the keys that it held.
    causes: BTreeMap<(ProcessId, RangeId), (Micros, Index, Span)>,
    /// The copies that have been seen right once since their cause.
    come_right: BTreeSet<(ProcessId, RangeId)>,
    has_altered_sessions: bool,
    snapshots: BTreeSet<(ProcessId, RangeId)>,
    latent: Vec<(Space, Bytes, Option<Bytes>)>,
    suspects: Places,
    /// The voters that could break no tie, and when each was last seen so.
    mute: Vec<(ProcessId, Span, Micros)>,
    prints: BTreeMap<(RangeId, Index), Prints>,
    changed_at: Micros,
    ended_at: Option<Micros>,
}

#[derive(Default)]
pub struct Soundness {
    episodes: Vec<Episode>,
    /// Each copy's node's life, its id and its applied index, when it was last looked at and had all its data.
    seen: BTreeMap<(ProcessId, RangeId), (u32, CopyId, Index)>,
    /// When a message last went from one process to another, and when one last ended a long silence.
    heard_at: BTreeMap<(ProcessId, ProcessId), Micros>,
    unheard_at: BTreeMap<(ProcessId, ProcessId), Micros>,
    /// The ranges that have been reported as disputed.
    disputed: BTreeSet<RangeId>,
    /// Those that have had an unchecked copy while another voter could give no image.
    pub single_sources: BTreeSet<RangeId>,
    /// The latest entry by which each copy has rightly been found wrong, and when it was last told so.
    verdicts: BTreeMap<(ProcessId, RangeId), (Index, Micros)>,
    /// The latest of those after which it has given up its data. A repeat excuses nothing more.
    obeyed: BTreeMap<(ProcessId, RangeId), Index>,
    /// What each copy held in each row in dispute, when it first came to that.
    versions: BTreeMap<Dispute, BTreeMap<ProcessId, Held>>,
}

impl Soundness {
    fn open(&self) -> Option<&Episode> {
        self.episodes.last().filter(|episode| episode.ended_at.is_none())
    }

    fn open_mut(&mut self) -> Option<&mut Episode> {
        self.episodes.last_mut().filter(|episode| episode.ended_at.is_none())
    }

    pub fn is_open(&self) -> bool {
        self.open().is_some()
    }

    pub fn origin(&self) -> Option<ProcessId> {
        self.open().map(|episode| episode.origin)
    }

    /// The node is given the first piece of an image, which it may have finished before it is next looked at.
    pub fn note_snapshot(&mut self, node: ProcessId, range: RangeId) {
        self.open_mut().into_iter().for_each(|episode| _ = episode.snapshots.insert((node, range)));
    }

    pub fn note_altered_session(&mut self) {
        self.open_mut().into_iter().for_each(|episode| episode.has_altered_sessions = true);
    }

    /// Whether the node may hold altered data among these keys.
    pub fn is_tainted(&self, node: ProcessId, keys: &Span) -> bool {
        self.open().is_some_and(|episode| episode.tainted.has(node, |span| span.overlaps(keys)))
    }

    pub fn doubts(&self, node: ProcessId, keys: &Span) -> bool {
        self.open().is_some_and(|episode| episode.doubted.has(node, |span| span.overlaps(keys)))
    }
}

impl Episode {
    fn note_mute(&mut self, node: ProcessId, keys: &Span, now: Micros) {
        self.mute.retain(|(at, known, _)| *at != node || !keys.covers(known));
        self.mute.push((node, keys.clone(), now));
    }

    fn doubt(&mut self, node: ProcessId, keys: &Span, copy: &CopyView<'_>, now: Micros) {
        self.doubted.add(node, keys);
        self.causes.insert((node, copy.shape.range), (now, copy.last.index, copy.shape.span.clone()));
        self.come_right.remove(&(node, copy.shape.range));
        self.changed_at = now;
    }

    /// Takes in what a copy holds. Returns the copies that this clears, and whether only their agreement does.
    fn compare(
        &mut self,
        node: ProcessId,
        copy: &CopyView<'_>,
        print: u64,
        now: Micros,
    ) -> Verdict<(Vec<ProcessId>, bool)> {
        let (Shape { range, span, voters, .. }, index) = (copy.shape, copy.applied.index);
        let is_doubted = |node| self.doubted.has(node, |doubted| doubted.overlaps(span));
        let prints = self.prints.entry((*range, index)).or_default();
        if is_doubted(node) {
            prints.doubted.insert(node, (print, now, copy.last.index));
        } else {
            let (first, known) = *prints.sound.get_or_insert((node, print));
            ensure!(
                known == print,
                "the sound copies of range {range} at nodes {} and {} differ at entry {index}",
                first.0,
                node.0
            );
        }
        // A copy that has come right by a write, or that has its data from a sound one, is not always seen at the
        // same entry as that. If no other is left by then, the clients' histories must show whether it is right.
        let agrees =
            |node| is_doubted(node) && prints.doubted.get(&node).is_some_and(|(own, ..)| *own == print);
        let is_unanimous = prints.sound.is_none() && voters.iter().all(|seat| agrees(seat.node));
        let Some(truth) = prints.sound.map(|(_, print)| print).or(is_unanimous.then_some(print)) else {
            return Ok(Default::default());
        };
        let is_cleared = |&(&node, &(own, taken_at, _)): &(&ProcessId, &(u64, Micros, Index))| {
            // A print from before a split says nothing about what has since been done to the child.
            let is_later = |(&(of, in_range), &(at, evaluated, ref keys)): (
                &(ProcessId, RangeId),
                &(Micros, Index, Span),
            )| {
                of != node
                    || if in_range == *range {
                        taken_at > at && index >= evaluated
                    } else {
                        taken_at > at || !keys.overlaps(span)
                    }
            };
            own == truth && self.causes.iter().all(is_later)
        };
        let right: Vec<_> =
            prints.doubted.iter().filter(is_cleared).map(|(&node, it)| (node, it.2)).collect();
        let mut cleared = Vec::new();
        for (node, evaluated) in right {
            // An entry may have put an altered session right after later ones were evaluated on it.
            match self.causes.get_mut(&(node, *range)).filter(|_| self.has_altered_sessions) {
                Some(cause) if evaluated > index && self.come_right.insert((node, *range)) => {
                    cause.1 = evaluated
                }
                _ => cleared.push(node),
            }
        }
        prints.doubted.clear();
        for &node in &cleared {
            [&mut self.doubted, &mut self.tainted].into_iter().for_each(|places| places.remove(node, span));
            self.cleared.push((node, span.clone(), index));
            self.changed_at = now;
        }
        Ok((cleared, is_unanimous))
    }
}

/// What happens to copies.
impl World<'_> {
    pub fn is_same_origin(&self, node: ProcessId) -> bool {
        let mut copies = self.process(node).node().into_iter().flat_map(|program| program.copies());
        self.soundness.open().is_none_or(|episode| {
            copies.all(|copy| {
                episode.copies.iter().any(|(id, span)| *id == copy.copy && span.covers(&copy.shape.span))
            })
        })
    }

    /// The node, which is running, is about to be altered somewhere among these keys.
    pub fn note_altered(&mut self, node: ProcessId, keys: &Span) {
        let Some(program) = self.processes[usize::from(node.0)].node() else { return };
        if !self.soundness.is_open() {
            self.tally.add("episodes of alteration", 1);
            self.tally.add("seeds with altered rows or sessions", self.soundness.episodes.is_empty().into());
            let floors =
                self.ranges.all_newest().map(|shape| (shape.range, self.ranges.applied(shape.range).index));
            let copies = program.copies().map(|copy| (copy.copy, copy.shape.span.clone())).collect();
            // A copy that had been removed did not keep the last episode open, and may still be there.
            let mut doubted =
                self.soundness.episodes.last().map_or(Vec::new(), |last| last.doubted.0.clone());
            doubted.retain(|(at, keys)| {
                self.ranges
                    .all_newest()
                    .all(|shape| !shape.span.overlaps(keys) || shape.seat_of(*at).is_none())
            });
            self.soundness.episodes.push(Episode {
                doubted: Places(doubted),
                origin: node,
                copies,
                floors: floors.collect(),
                ..Episode::default()
            });
        }
        let episode = self.soundness.open_mut().expect("one has been opened");
        episode.suspects.add(node, keys);
        episode.tainted.add(node, keys);
        for copy in program.copies().filter(|copy| copy.shape.span.overlaps(keys)) {
            // The keys of a copy that is still empty may belong to its parent, whose commands spread the fault.
            let span = &copy.shape.span;
            [&mut episode.suspects, &mut episode.tainted]
                .into_iter()
                .for_each(|places| places.add(node, span));
            episode.doubt(node, span, &copy, self.time);
            episode.doubt(node, keys, &copy, self.time);
        }
        self.scenario.with_role(Role::Node).into_iter().for_each(|node| self.note_ties(node));
    }

    pub fn note_start(&mut self, node: ProcessId) {
        let program = self.processes[usize::from(node.0)].node();
        let (Some(episode), Some(program)) = (self.soundness.open_mut(), program) else { return };
        for copy in program.copies() {
            let is_back = |(at, span, index): &(ProcessId, Span, Index)| {
                *at == node
                    && span.overlaps(&copy.shape.span)
                    && (copy.applied.index <= *index || node == episode.origin)
            };
            if episode.cleared.iter().any(is_back)
                || episode.doubted.has(node, |span| span.overlaps(&copy.shape.span))
            {
                episode.doubt(node, &copy.shape.span, &copy, self.time);
            }
        }
    }

    /// Looks for the node's copies that may have the altered one's data, and for voters that may be given up.
    fn note_ties(&mut self, node: ProcessId) {
        let (mut unchecked, mut missed) = (Vec::new(), Vec::new());
        for copy in
            self.process(node).node().filter(|_| self.soundness.is_open()).into_iter().flat_map(Node::copies)
        {
            // A learner breaks no tie however good its data is, so an unchecked one excuses nothing.
            let votes = || self.ranges.newest(copy.shape.range).unwrap_or(copy.shape).has_voter(node);
            unchecked.extend((!copy.checked).then(|| (copy.shape.span.clone(), votes())));
            missed.extend(self.has_lost_a_voter(copy.shape).then(|| copy.shape.span.clone()));
        }
        let Some(episode) = self.soundness.open_mut() else { return };
        for (span, votes) in unchecked {
            if episode.suspects.has(episode.origin, |suspected| suspected.overlaps(&span)) {
                [&mut episode.suspects, &mut episode.tainted].into_iter().for_each(|it| it.add(node, &span));
            }
            if votes {
                episode.note_mute(node, &span, self.time);
            }
        }
        missed.iter().for_each(|span| episode.note_mute(MISSING, span, self.time));
    }

    pub fn note_arrival(&mut self, from: ProcessId, to: ProcessId) {
        if self.is_unheard(from, to) {
            self.soundness.unheard_at.insert((from, to), self.time);
        }
        self.soundness.heard_at.insert((from, to), self.time);
    }

    /// Whether nothing has arrived for the time of a death, by a clock that runs fast.
    fn is_unheard(&self, from: ProcessId, to: ProcessId) -> bool {
        let heard_at = self.soundness.heard_at.get(&(from, to)).copied().unwrap_or(0);
        self.time - heard_at >= self.scenario.dead_after() * 9 / 10
    }

    /// A long storm is no excuse by itself. One of this range's voters must have been gone.
    fn has_lost_a_voter(&self, shape: &Shape) -> bool {
        let voters = || shape.voters.iter().map(|seat| seat.node);
        let was_unheard = |from, to| {
            let is_recent = |&at: &Micros| self.time < at + SECOND;
            self.is_unheard(from, to) || self.soundness.unheard_at.get(&(from, to)).is_some_and(is_recent)
        };
        let is_gone = |node| {
            self.harm.lost.contains(&node)
                || self.log.map.is_dead(node)
                || voters().any(|other| other != node && was_unheard(node, other))
        };
        self.may_miss_a_voter(shape) && voters().any(is_gone)
    }

    /// The node's copy says that it needs an image. If it is a voter and that is true, it can break no tie.
    pub fn note_need(&mut self, node: ProcessId, range: RangeId) {
        let needs_image = self
            .process(node)
            .node()
            .and_then(|it| it.copy(range))
            .is_some_and(|copy| !copy.consistent || copy.last < self.ranges.applied(range));
        let span = self
            .ranges
            .newest(range)
            .filter(|shape| needs_image && shape.has_voter(node))
            .map(|it| it.span.clone());
        self.soundness
            .open_mut()
            .zip(span)
            .into_iter()
            .for_each(|(episode, span)| episode.note_mute(node, &span, self.time));
    }

    /// The node says that it cannot offer an image. If that is true, the asker may have only one source, but only if
    /// it has lost something itself. A learner must wait for a voter that is merely behind.
    pub fn note_no_image(&mut self, node: ProcessId, asker: ProcessId, range: RangeId) {
        let copy_at = |node| self.process(node).node().and_then(|it| it.copy(range));
        let is_in_need = copy_at(asker).is_none_or(|it| !it.consistent || !it.ready);
        let votes = self.ranges.newest(range).is_some_and(|it| it.has_voter(asker));
        let copies = || self.processes.iter().filter_map(|process| process.node()?.copy(range));
        let is_behind =
            |own: CopyView<'_>| !own.consistent || (votes && copies().any(|other| other.last > own.last));
        if is_in_need && copy_at(node).is_some_and(is_behind) {
            self.soundness.single_sources.insert(range);
        }
    }

    /// What the operator's own records would say that the row holds. That is a sound copy's version. If all are
    /// doubted, it is that of one which has nothing from the altered copy, once every voter has come to the dispute.
    pub fn right_version(&self, shape: &Shape, dispute: &Dispute) -> Option<Option<Bytes>> {
        let versions = self.soundness.versions.get(dispute)?;
        // Where doubts cannot tell the copies apart, the altered copy's version is the wrong one.
        let altered = self.soundness.origin().and_then(|node| versions.get(&node)).map(|(_, held)| held);
        let ([is_doubted, ..], version) =
            versions.values().min_by_key(|(doubts, held)| (doubts, Some(held) == altered, held))?;
        let mut living = shape.voters.iter().filter(|seat| !self.harm.lost.contains(&seat.node));
        (!is_doubted || living.all(|seat| versions.contains_key(&seat.node))).then(|| version.clone())
    }

    /// A row has been altered in memory after entries were evaluated, which a restart would evaluate again.
    pub fn note_latent(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        self.soundness
            .open_mut()
            .into_iter()
            .for_each(|it| it.latent.push((space, key.clone(), value.clone())));
    }

    /// Ends the episode if it is over.
    pub fn close_episode(&mut self) {
        let is_latent = |episode: &Episode| {
            let disk = &self.process(episode.origin).disk;
            episode.latent.iter().any(|(space, key, value)| {
                disk.durable_contents(*space).get(key) == value.as_ref()
                    && disk.contents(*space).get(key) != value.as_ref()
            })
        };
        let (is_sound, now) =
            (self.check_all_sound(&[]).is_ok() && !self.soundness.open().is_some_and(is_latent), self.time);
        if let Some(episode) =
            self.soundness.open_mut().filter(|it| is_sound && now >= it.changed_at + SAVING)
        {
            (episode.ended_at, episode.prints) = (Some(now), BTreeMap::new());
            self.trace(format_args!("* every copy is sound again"));
        }
    }
}

/// What must hold.
impl World<'_> {
    pub fn check_soundness(&mut self, node: ProcessId) -> Verdict {
        self.note_ties(node);
        let process = &self.processes[usize::from(node.0)];
        let (Some(program), mut news) = (process.node(), Vec::new()) else { return Ok(()) };
        for copy in program.copies() {
            let (range, index, now) = (copy.shape.range, copy.applied.index, self.time);
            // A merge mixes the sessions of its halves, and a later split hands those to both.
            if let Some(episode) = self.soundness.open_mut() {
                for both in self.ranges.merges_ahead_of(copy.shape) {
                    for places in [&mut episode.doubted, &mut episode.tainted, &mut episode.suspects] {
                        if places.has(node, |keys| keys.overlaps(both)) {
                            places.add(node, both);
                        }
                    }
                }
            }
            if self.has_one_source(node, &copy) {
                self.soundness.single_sources.insert(range);
            }
            if !copy.consistent {
                let before = self.soundness.seen.remove(&(node, range));
                // A first copy that has applied no entry has nothing to give up.
                let is_kept = |(life, id, index)| {
                    (life, id) == (process.life, copy.copy) && copy.imaged_at <= index && index > 0
                };
                let has_given_up = before.is_some_and(is_kept);
                let verdict = self.soundness.verdicts.get(&(node, range)).filter(|_| has_given_up);
                let is_told = verdict.is_some_and(|&(index, told_at)| {
                    self.soundness.obeyed.insert((node, range), index) < Some(index)
                        && now < told_at + LATEST_VERDICT
                });
                ensure!(
                    !has_given_up
                        || self.may_be_wrong(node, range)
                        || is_told
                        || self.cannot_absorb(program, copy.shape),
                    "node {} gives up its sound copy of range {range}",
                    node.0
                );
                self.tally.add("copies given up", has_given_up.into());
                self.soundness
                    .open_mut()
                    .into_iter()
                    .for_each(|it| it.doubt(node, &copy.shape.span, &copy, now));
                continue;
            }
            let is_imaged =
                self.soundness.seen.get(&(node, range)).is_none_or(|seen| copy.imaged_at > seen.2);
            if let Some(episode) = self.soundness.open_mut()
                && episode.snapshots.remove(&(node, range))
                && is_imaged
            {
                episode.doubt(node, &copy.shape.span, &copy, now);
                if copy.checked && node != episode.origin {
                    episode.tainted.remove(node, &copy.shape.span);
                }
            }
            let state = (process.life, copy.copy, index);
            let is_new = self.soundness.seen.insert((node, range), state) != Some(state);
            for dispute in copy.disputes.iter().filter(|_| is_new) {
                let (span, Cursor { space, key }) = (&copy.shape.span, &dispute.row);
                let is_among = |places: &Places| places.has(node, |keys| keys.overlaps(span));
                let held = process.disk.contents(*space).remove(key);
                let lacks = held.is_none() && dispute.since.index <= copy.imaged_at;
                let [is_doubted, is_tainted] =
                    self.soundness.open().map_or([false; 2], |it| [&it.doubted, &it.tainted].map(is_among));
                let doubts = [is_doubted || lacks, lacks, is_tainted];
                self.soundness
                    .versions
                    .entry(dispute.clone())
                    .or_default()
                    .entry(node)
                    .or_insert((doubts, held));
            }
            let is_due = |episode: &&mut Episode| is_new && Some(&index) >= episode.floors.get(&range);
            let Some(episode) = self.soundness.open_mut().filter(is_due) else { continue };
            let mut hasher = foldhash::quality::FixedState::default().build_hasher();
            codec::encode(&(program.sessions(range, &mut process.disk.store()), copy.keeping))
                .hash(&mut hasher);
            let is_readable = kv::SPACES.into_iter().all(|space| {
                let span = kv::span_in(space, &copy.shape.span);
                let print = process.disk.fingerprint(space, &span).ok();
                match space {
                    Space::Locks => process.contents(space, &span).hash(&mut hasher),
                    _ => print.hash(&mut hasher),
                }
                print.is_some()
            });
            process.disk.take_work();
            if is_readable {
                let (cleared, is_unanimous) = episode.compare(node, &copy, hasher.finish(), now)?;
                self.tally
                    .add("ranges cleared only by agreeing", (is_unanimous && !cleared.is_empty()).into());
                news.extend(cleared.into_iter().map(|node| (node.0, range, index)));
            }
        }
        for (node, range, index) in news {
            self.trace(format_args!("* node {node} is sound in range {range} at entry {index}"));
        }
        Ok(())
    }

    /// Whether the copy is unchecked, and has a reason to be.
    pub fn has_one_source(&self, node: ProcessId, copy: &CopyView<'_>) -> bool {
        !copy.checked && (self.may_miss_a_voter(copy.shape) || self.lacks_a_holder(node, copy.shape))
    }

    /// Whether a voter other than `node` has no data, or has it from one source too.
    fn lacks_a_holder(&self, node: ProcessId, shape: &Shape) -> bool {
        let others = shape.voters.iter().filter(|seat| seat.node != node);
        let mut copies = others.filter_map(|seat| Some(self.process(seat.node).node()?.copy(shape.range)));
        copies.any(|copy| copy.is_none_or(|it| !it.consistent || !it.checked || it.is_pulling))
    }

    /// Whether the copy's next step is a merge for which its node, as after an old disk, has no fit upper half.
    fn cannot_absorb(&self, node: &Node, shape: &Shape) -> bool {
        let Some(Order { task: Task::Absorb { upper, .. }, .. }) =
            self.log.orders.get(&(shape.range, shape.version))
        else {
            return false;
        };
        let is_fit = |copy: CopyView<'_>| {
            copy.consistent && copy.checked && copy.shape.is_frozen && copy.shape.version == upper.version + 1
        };
        // A wounded node, which catches up from the log, may be the first to come to the step. So may a
        // leader whose upper half was altered.
        let id = node.chain().identity().id;
        let is_first = (self.harm.wounded() == Some(id)
            || (self.soundness.origin() == Some(id) && self.may_be_wrong(id, upper.range)))
            && self.ranges.newest(upper.range).is_some_and(|it| it.is_frozen);
        (self.ranges.is_absorbed(upper.range) || is_first) && !node.copy(upper.range).is_some_and(is_fit)
    }

    /// It passes over the ranges that have some of the `waiting` keys.
    pub fn check_all_sound(&self, waiting: &[Span]) -> Verdict {
        for shape in self.ranges.all_newest().filter(|it| waiting.iter().all(|keys| !keys.overlaps(&it.span)))
        {
            // A learner may have its data before any copy has applied the step that adds it.
            let arriving = self.log.map.arriving(shape.range).iter().copied();
            let mut living = shape
                .members()
                .chain(arriving)
                .map(|seat| seat.node)
                .filter(|node| !self.harm.lost.contains(node));
            let doubted = living.find(|&node| self.soundness.doubts(node, &shape.span));
            ensure!(
                doubted.is_none(),
                "{doubted:?} has not come to hold what the sound copies of {shape:?} do"
            );
        }
        Ok(())
    }

    fn is_suspect(&self, episode: &Episode, node: ProcessId, range: RangeId) -> bool {
        episode.suspects.has(node, |span| self.ranges.has_held(range, span))
    }

    fn may_be_wrong(&self, node: ProcessId, range: RangeId) -> bool {
        let is_recent =
            |episode: &&Episode| episode.ended_at.is_none_or(|at| self.time < at + LATEST_VERDICT);
        self.soundness.episodes.iter().filter(is_recent).any(|episode| self.is_suspect(episode, node, range))
    }

    /// Whether a verdict is right. A leader repeats one that was lost, even if the copy has come right meanwhile.
    pub fn hear_verdict(&mut self, node: ProcessId, range: RangeId, index: Index) -> bool {
        let known = self.soundness.verdicts.get(&(node, range)).map(|&(known, _)| known);
        self.soundness.verdicts.insert((node, range), (known.unwrap_or(0).max(index), self.time));
        known == Some(index) || self.may_be_wrong(node, range)
    }

    /// For a report, which may be repeated at any later time.
    pub fn may_have_been_wrong(&self, node: ProcessId, range: RangeId) -> bool {
        self.soundness.episodes.iter().any(|episode| self.is_suspect(episode, node, range))
    }

    pub fn was_altered(&self, range: RangeId) -> bool {
        self.soundness.episodes.iter().any(|episode| self.is_suspect(episode, episode.origin, range))
    }

    /// Whether a report of a dispute is true.
    pub fn hear_dispute(&mut self, range: RangeId) -> bool {
        let Some(shape) = self.ranges.newest(range) else { return false };
        // With fewer, a majority is sound and has two copies that owe each other nothing. The leader may
        // already count one voter less than has been committed.
        let voters = shape.voters.len() - usize::from(self.log.map.order(range).is_some());
        let needs_operators = |episode: &Episode| {
            let mute = episode.mute.iter().filter(|(node, span, at)| {
                *node != episode.origin
                    && self.ranges.has_held(range, span)
                    && self.time < at + LATEST_VERDICT
            });
            let mute: BTreeSet<_> = mute.map(|(node, ..)| node).collect();
            self.is_suspect(episode, episode.origin, range) && mute.len() >= ((voters - 1) / 2).max(1)
        };
        let is_true =
            self.soundness.disputed.contains(&range) || self.soundness.episodes.iter().any(needs_operators);
        if is_true && self.soundness.disputed.insert(range) {
            self.note("ranges disputed", format_args!("{range}"));
        }
        is_true
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::wire::raft::Position;

    use super::*;

    fn view(shape: &Shape) -> CopyView<'_> {
        let applied = Position { term: 1, index: 7 };
        CopyView {
            copy: CopyId(0),
            shape,
            term: 1,
            applied,
            last: applied,
            leads: false,
            ready: true,
            is_pulling: false,
            is_asking: false,
            is_unproved: false,
            consistent: true,
            checked: true,
            is_accused: false,
            imaged_at: 0,
            disputes: &[],
            keeping: None,
        }
    }

    #[test]
    fn a_print_from_before_a_split_does_not_clear_a_child_that_was_altered_since() {
        let voters = [0, 1].map(|it| countersign_types::order::Seat { node: ProcessId(it), copy: CopyId(0) });
        let parent = Shape { voters: voters.into_iter().collect(), ..Shape::default() };
        let child =
            Shape { range: RangeId(1), span: Span { start: "m".into(), end: None }, ..parent.clone() };
        for is_altered in [false, true] {
            let mut episode = Episode::default();
            episode.doubt(ProcessId(0), &parent.span, &view(&parent), 1);
            episode.compare(ProcessId(0), &view(&parent), 42, 2).unwrap();
            if is_altered {
                episode.doubt(ProcessId(0), &child.span, &view(&child), 3);
            }
            episode.compare(ProcessId(1), &view(&parent), 42, 4).unwrap();
            assert_eq!(episode.doubted.has(ProcessId(0), |span| span.overlaps(&child.span)), is_altered);
        }
    }
}
