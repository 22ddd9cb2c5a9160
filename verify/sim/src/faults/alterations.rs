//! Changes to a copy that no checksum of its disk shows: to a row of any space, a session, or a log entry.
//!
//! Rows and sessions are altered on one node at a time, as often as the seed likes, until every copy is sound again.
//! That may be at any moment at which the others still hold the truth. An altered entry is lost to its node, so it
//! counts as a wound.

use countersign_kv as kv;
use countersign_node::CopyView;
use countersign_types::command::{Reply, Value};
use countersign_types::disk::{Space, Store};
use countersign_types::order::Shape;
use countersign_types::report::Kind;
use countersign_types::sessions::Sessions;
use countersign_types::wire::raft::Entry;
use countersign_types::{Bytes, ProcessId, RangeId, Span, codec, keys};
use rand::RngExt;
use rand::seq::{IndexedMutRandom, IteratorRandom};

use crate::process::Program;
use crate::scenario::pick;
use crate::world::World;
use crate::{Random, Verdict};

/// No client writes this. Other alterations look like what clients do write, and only their histories expose those.
const MARK: &[u8] = b"~rot";

pub fn is_marked(bytes: &[u8]) -> bool {
    bytes.ends_with(MARK)
}

/// [`Sessions`] as they are encoded: each one's id, floor, highest number and replies, and then two totals.
type OpenSessions = (Vec<(u64, u64, u64, Vec<(u64, Reply)>)>, u64, usize);

impl World<'_> {
    pub(super) fn alter_sometimes(&mut self, victim: Option<ProcessId>) -> Verdict {
        if !self.random.random_ratio(self.scenario.alteration_percent, 100) {
            return Ok(());
        }
        let node = self.soundness.origin().or(victim).unwrap_or_else(|| self.any_node());
        let Some((range, span, leads)) = self.any_copy(node).filter(|_| self.may_alter(node)) else {
            return Ok(());
        };
        let (is_session, is_on_disk) = (self.random.random_ratio(1, 5), self.random.random_ratio(1, 6));
        self.tally.add("alterations at leaders", leads.into());
        self.tally.add("alterations with five copies", (self.log.map.voters(range).len() >= 5).into());
        self.tally.add("alterations with an order open", self.log.map.order(range).is_some().into());
        self.tally.add("alterations beside another failure", self.has_another_failure().into());
        if is_session || !is_on_disk {
            self.note_altered(node, &span);
            if is_session {
                self.soundness.note_altered_session();
                self.alter_session(node, range)
            } else {
                // As a fault in compaction might. More rows differ than a range lists at a time.
                let rows =
                    if self.random.random_ratio(1, 20) { pick(&mut self.random, &[30, 600]) } else { 1 };
                (0..rows).for_each(|_| self.alter_row(node, &span))
            }
            return Ok(());
        }
        // The disk may hold the range as it was before any number of splits.
        self.note_altered(node, &Span::default());
        self.tally.add("alterations while stopped", 1);
        self.alter_disk(node, |world| world.alter_row(node, &span))
    }

    /// Half of the time it is one that leads, if the node has any.
    fn any_copy(&mut self, node: ProcessId) -> Option<(RangeId, Span, bool)> {
        let (program, wants_leader) = (self.processes[usize::from(node.0)].node()?, self.random.random());
        let leader = program.copies().filter(|copy| copy.leads && wants_leader).choose(&mut self.random);
        let copy = leader.or_else(|| program.copies().choose(&mut self.random))?;
        Some((copy.shape.range, copy.shape.span.clone(), copy.leads))
    }

    fn has_another_failure(&self) -> bool {
        let is_lost = |shape: &Shape| shape.members().any(|seat| self.harm.lost.contains(&seat.node));
        self.harm.wound.is_some() || self.ranges.all_newest().any(is_lost)
    }

    /// Where copies may have failed, the node must not be left with the only whole record of a range.
    fn may_alter(&self, node: ProcessId) -> bool {
        let has_witness = |shape: &Shape| {
            let wounded = self.harm.wounded();
            shape.voters.iter().filter(|seat| seat.node != node && Some(seat.node) != wounded).any(|seat| {
                let copy = self.process(seat.node).node().and_then(|other| other.copy(shape.range));
                let is_current = |copy: CopyView| {
                    copy.ready && copy.consistent && copy.last >= self.ranges.applied(shape.range)
                };
                // What it holds only in memory, a loss of power would leave with the altered node alone.
                copy.is_some_and(is_current)
                    && !self.process(seat.node).disk.sync_pending()
                    && !self.soundness.doubts(seat.node, &shape.span)
            })
        };
        let may_have_failed = self.harm.wound.is_some() || self.harm.deaths_possible;
        let mut held = self.ranges.all_newest().filter(|shape| shape.seat_of(node).is_some());
        !self.is_a_death_mistaken()
            && self.is_same_origin(node)
            && (!may_have_failed || held.all(has_witness))
    }

    pub fn alter_row(&mut self, node: ProcessId, bounds: &Span) {
        let (disk, random) = (self.process(node).disk.clone(), &mut self.random);
        // Locks last only moments, so any that are there are a likely target.
        let locks = kv::span_in(Space::Locks, bounds);
        let space = match disk.contents(Space::Locks).keys().any(|key| locks.contains(key)) && random.random()
        {
            true => Space::Locks,
            false => pick(random, &[Space::Data, Space::Data, Space::Data, Space::Once, Space::Past]),
        };
        let (rows, span) = (disk.contents(space), kv::span_in(space, bounds));
        // Most rows are records of batches, and most commands are on the first letter.
        let prefix: &[u8] = pick(random, &[&b""[..], b"", b"a-", b"a-r", b"a-c", b"{bank"]);
        let rows = rows.iter().filter(|(key, _)| span.contains(key));
        let row =
            rows.clone().filter(|(key, _)| key.starts_with(prefix)).choose(random).or(rows.choose(random));
        let (key, value) =
            row.map_or((span.start.clone(), Bytes::new()), |(key, value)| (key.clone(), value.clone()));
        let marked = |bytes: &[u8]| Bytes::from([bytes, MARK].concat());
        let number = str::from_utf8(&value).ok().and_then(|text| text.trim_end().parse::<i64>().ok());
        let earlier = disk.durable_contents(space).remove(&key).filter(|earlier| *earlier != value);
        let (key, value) = match (random.random_range(0..6), number) {
            (0, _) if row.is_some() => (key, None),
            (1, _) if earlier.is_some() => (key, earlier),
            // It may be just what the next write makes.
            (1 | 2, Some(number)) => {
                (key, Some(number.saturating_add(pick(random, &[1, 1, -1])).to_string().into()))
            }
            (1..4, _) if !value.is_empty() && (space != Space::Data || number.is_some()) => {
                let mut flipped = value.to_vec();
                flipped[random.random_range(0..value.len())] ^= 1 << random.random_range(0..8);
                (key, Some(flipped.into()))
            }
            (4, _) if row.is_some() => (key, Some(marked(&value))),
            _ if span.contains(&marked(&key))
                && (space != Space::Data || bounds.contains(keys::group(&marked(&key)))) =>
            {
                (marked(&key), Some(value))
            }
            _ => return,
        };
        let what = match space {
            Space::Data => "altered: a key",
            Space::Once => "altered: a ONCE id",
            Space::Locks => "altered: a lock or an outcome",
            _ => "altered: a row of snapshots",
        };
        self.note(what, format_args!("node {} now has {value:?} at {key:?}", node.0));
        let copies = self.process(node).node().into_iter().flat_map(|program| program.copies());
        if copies.filter(|copy| copy.shape.span == *bounds).any(|copy| copy.applied != copy.last) {
            self.note_latent(space, key.clone(), value.clone());
        }
        match &mut self.process_mut(node).program {
            Some(Program::Node(program)) => program.store_mut().put(space, key, value),
            _ => disk.store().put(space, key, value),
        }
        disk.take_work();
    }

    fn alter_session(&mut self, node: ProcessId, range: RangeId) {
        let process = &mut self.processes[usize::from(node.0)];
        let Some(Program::Node(program)) = &mut process.program else { return };
        let Some(sessions) = program.sessions_mut(range) else { return };
        process.disk.take_work();
        let mut open: OpenSessions = codec::decode(&codec::encode(sessions)).expect("that is their encoding");
        if garble(&mut open, &mut self.random).is_some() {
            *sessions = codec::decode::<Sessions>(&codec::encode(&open)).expect("that is their encoding");
            self.note(
                "altered: a session",
                format_args!("node {} now has {open:?} in range {range}", node.0),
            );
        }
    }

    /// Flips a bit of one entry, in memory or wherever the disk has it. Returns whether there was one.
    pub(super) fn alter_entry(&mut self, node: ProcessId) -> Verdict<bool> {
        let Some((range, ..)) = self.any_copy(node) else { return Ok(false) };
        let (random, process) = (&mut self.random, &mut self.processes[usize::from(node.0)]);
        let Some(Program::Node(program)) = &mut process.program else { return Ok(false) };
        let (last, reach) =
            (program.copy(range).map_or(0, |copy| copy.last.index), pick(random, &[1, 4, 40]));
        let index = last.saturating_sub(random.random_range(0..reach));
        let Some(held) = program.entry_mut(range, index) else { return Ok(false) };
        let (sound, mut altered) = (held.to_vec(), held.to_vec());
        let Entry { payload, seal, .. } = codec::decode::<Entry>(&sound).expect("a log holds entries");
        // Its term, or anything after its length.
        match random.random_range(0..8) {
            0 => altered[0] ^= 1,
            _ => {
                altered[sound.len() - 1 - random.random_range(0..payload.len() + seal.len())] ^=
                    1 << random.random_range(0..8)
            }
        }
        if random.random() {
            held.copy_from_slice(&altered);
            self.note(
                "altered: an entry in memory",
                format_args!("{index} of range {range} at node {}", node.0),
            );
            return Ok(true);
        }
        let replace = |bytes: &mut [u8]| {
            if let Some(at) = bytes.windows(sound.len()).position(|window| window == sound) {
                bytes[at..at + sound.len()].copy_from_slice(&altered);
            }
        };
        self.note("altered: an entry on disk", format_args!("{index} of range {range} at node {}", node.0));
        self.harm.true_reports.extend([Kind::DiskOld, Kind::DiskDamaged].map(|kind| (kind, node)));
        self.alter_disk(node, |world| {
            let disk = &world.process(node).disk;
            disk.alter_records(replace);
            for (key, saved) in disk.contents(Space::Meta) {
                let mut saved = saved.to_vec();
                replace(&mut saved);
                disk.store().put(Space::Meta, key, Some(saved.into()));
            }
        })?;
        Ok(true)
    }

    fn alter_disk(&mut self, node: ProcessId, alter: impl FnOnce(&mut Self)) -> Verdict {
        let closes_links = self.random.random();
        self.stop(node, closes_links)?;
        alter(self);
        let disk = &self.process(node).disk;
        disk.store().checkpoint();
        disk.complete_checkpoint();
        disk.crash(0);
        self.start(node)
    }
}

fn garble((sessions, ..): &mut OpenSessions, random: &mut Random) -> Option<()> {
    let at = (0..sessions.len()).filter(|&at| !sessions[at].3.is_empty()).choose(random)?;
    let (_, floor, highest, replies) = &mut sessions[at];
    match random.random_range(0..7) {
        0 => drop(sessions.remove(at)),
        1 => drop(replies.pop()),
        2 => *floor = if random.random() { 0 } else { *highest + random.random_range(1..20) },
        // It remembers a write that is yet to come.
        3 => {
            *highest += random.random_range(1..8);
            replies.last_mut()?.0 = *highest;
        }
        _ => match &mut replies.choose_mut(random)?.1 {
            Reply::One(Value::Integer(number)) => *number ^= 1,
            reply => *reply = Reply::One(Value::Nil),
        },
    }
    Some(())
}
