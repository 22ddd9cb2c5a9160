//! Compares the change feed with what clients sent and were told.
//!
//! | Promise | Check |
//! |---|---|
//! | Every write appears once | Each unique value and id appears once if it was acknowledged, and never if it was refused. The replayed records end as the nodes' data |
//! | A transaction is one record | Each command with an id, run on the replay so far, gives its record's changes and its client's reply. Banks balance after every record |
//! | The order is right for each key | The same, and no write of a register comes before one that was acknowledged before it was sent |
//! | A beat is a consistent cut | No write comes before one that its router had acknowledged before it was sent |
//! | A beat is whole | It has all that was acknowledged before the beat before it was fixed |
//! | A backup's snapshot is marked | It reads as the replay did at its marks |
//! | A gap has a cause | Since its beat began, two nodes of its keys have lied, or lost or altered what they stored. Or operators have vouched for one |
//!
//! A gap excuses only the writes to its keys that were under way during its beat, and that two such faults followed. What
//! those may have changed is *unsure*, until a later record gives its value.

use std::collections::{BTreeMap, BTreeSet};

use countersign_kv::locks::Given;
use countersign_kv::locks::rows::{Subject, holder_in, subject};
use countersign_kv::{self as kv, Clock, once};
use countersign_types::command::{Command, Effect, Fault, Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::feed::{Beat, Change, Gap, GapReason, Record};
use countersign_types::snapshot::{Manage, Owner, SnapshotId};
use countersign_types::transaction::Mode;
use countersign_types::{Bytes, Failure, Peer, Span, keys};

use crate::workload::number;
use crate::world::World;
use crate::{Micros, Verdict};

type Row = (Space, Bytes);
type Rows = BTreeMap<Row, Bytes>;
type Ruling = (Space, Bytes, Option<Bytes>);

/// What shows that a record is of one command: a register with its unique value, or an id's row with no value.
type Name = (Bytes, Bytes);

struct Sent {
    op: Op,
    /// The router of its only attempt, and the events at which that began and was acknowledged.
    router: Option<Peer>,
    sent_at: usize,
    acknowledged: Option<(usize, Peer, Reply)>,
    is_refused: bool,
    may_be_lost: bool,
    /// Its beat, its place among all records, and the reply that the replay gave if its rows were sure.
    recorded: Option<(Beat, usize, Option<Reply>)>,
}

/// Any command that may write. It has no end while it may yet take effect.
struct Attempt {
    command: Command,
    sent: Micros,
    ended: Option<Micros>,
}

#[derive(Default)]
pub struct Feed {
    // UNTIL-SIGNED: the ids of such a cluster may have plain fingerprints.
    pub began_unsigned: bool,
    events: usize,
    /// By client, each with its place among the attempts.
    under_way: BTreeMap<usize, (Command, Peer, Option<usize>)>,
    attempts: Vec<Attempt>,
    sent: BTreeMap<Name, Sent>,
    pub cuts: usize,
    /// Each cut's beat, by the event at which it was fixed.
    fixed: BTreeMap<usize, Beat>,
    fixed_at: BTreeMap<Beat, Micros>,
    records: usize,
    rows: Rows,
    /// Each with the last beat that may lack a change to it.
    unsure: BTreeMap<Row, Beat>,
    /// The rows beneath locks that operators have ruled on. Each ruling lets the feed state one once more, as it is freed.
    restatable: Vec<Row>,
    /// What each snapshot should hold, and what clients have read in it.
    marked: BTreeMap<SnapshotId, Vec<(Span, Rows, BTreeSet<Row>)>>,
    read: Vec<(SnapshotId, Bytes, Bytes)>,
    /// Where a gap may have taken a mark.
    unmarked: Vec<Span>,
    has_gap: bool,
}

fn name(command: &Command) -> Option<(Name, &Op)> {
    match command {
        Command::One(op @ Op::Set { key, value }) if key.ends_with(b"register") => {
            Some(((key.clone(), value.clone()), op))
        }
        Command::One(op) => Some(((once::key_of(op)?, Bytes::new()), op)),
        _ => None,
    }
}

fn named_by(record: &Record) -> Option<Name> {
    record.changes.iter().find_map(|change| match change {
        Change::Set { key, value } if key.ends_with(b"register") => Some((key.clone(), value.clone())),
        Change::Once { group, id, kept: Some(_) } => Some((once::key(group, id), Bytes::new())),
        _ => None,
    })
}

fn rows_of(op: &Op) -> impl Iterator<Item = Row> {
    op.keys().map(|key| (Space::Data, key.clone())).chain(once::key_of(op).map(|id| (Space::Once, id)))
}

/// The row whose whole value this gives.
fn stated(change: &Change) -> Option<(Row, Option<Bytes>)> {
    match change.clone() {
        Change::Set { key, value } => Some(((Space::Data, key), Some(value))),
        Change::Delete { key } => Some(((Space::Data, key), None)),
        Change::Once { group, id, kept } => Some(((Space::Once, once::key(&group, &id)), kept)),
        _ => None,
    }
}

fn replay(change: &Change, rows: &mut Rows) -> Verdict {
    let (row, value) = match change.clone() {
        Change::Set { key, value } => ((Space::Data, key), Some(value)),
        Change::Delete { key } => ((Space::Data, key), None),
        Change::Add { key, delta } => {
            let balance = number(rows.get(&(Space::Data, key.clone())))?.wrapping_add(delta);
            ((Space::Data, key), Some(balance.to_string().into()))
        }
        Change::Once { group, id, kept } => ((Space::Once, once::key(&group, &id)), kept),
        Change::Purge(span) => {
            rows.retain(|(space, key), _| *space != Space::Data || !span.contains(key));
            return Ok(());
        }
        Change::Snapshot { .. } | Change::Restoring { .. } => return Ok(()),
    };
    put(row, value, rows);
    Ok(())
}

/// It leaves out an id's date, which is by the clock of whichever range wrote it.
fn put(row: (Space, Bytes), value: Option<Bytes>, rows: &mut Rows) {
    let kept = value.as_deref().filter(|_| row.0 == Space::Once).and_then(once::Kept::decode);
    match kept.map(|it| once::Kept { since_ms: 0, ..it }.encode()).or(value) {
        Some(value) => rows.insert(row, value),
        None => rows.remove(&row),
    };
}

impl Feed {
    /// Returns the command as a real client would send it, and makes every snapshot a backup's.
    pub fn note_sent(&mut self, client: usize, router: Peer, command: Command, now: Micros) -> Command {
        self.events += 1;
        if let Some((name, op)) = name(&command) {
            let (router, sent_at) = (Some(router), self.events);
            let first = Sent {
                op: op.clone(),
                router,
                sent_at,
                acknowledged: None,
                is_refused: false,
                may_be_lost: false,
                recorded: None,
            };
            self.sent
                .entry(name)
                .and_modify(|it| _ = it.router.take_if(|_| it.acknowledged.is_none()))
                .or_insert(first);
        }
        let attempt =
            (command.writes() || matches!(command, Command::Snapshots(_))).then_some(self.attempts.len());
        self.attempts.extend(attempt.map(|_| Attempt { command: command.clone(), sent: now, ended: None }));
        self.under_way.insert(client, (command.clone(), router, attempt));
        match command {
            Command::Atomic { watches, ops } => Command::transaction(watches, ops),
            Command::Snapshots(ref manage) if let Manage::Create { life_ms, .. } = **manage => {
                Command::Snapshots(Manage::Create { life_ms, owner: Owner::BACKUP }.into())
            }
            other => other,
        }
    }

    pub fn note_result(&mut self, client: usize, result: &Result<Reply, Failure>, now: Micros) {
        let Some((command, router, attempt)) = self.under_way.remove(&client) else { return };
        if let Some(at) = attempt.filter(|_| *result != Err(Failure::Unknown)) {
            self.attempts[at].ended = Some(now);
        }
        self.events += 1;
        match (name(&command).and_then(|(name, _)| self.sent.get_mut(&name)), result) {
            // A repeat in another order, whose payment has a name of its own.
            (Some(sent), Ok(Reply::One(Value::Fault(Fault::IdReused)))) => {
                sent.is_refused = sent.acknowledged.is_none()
            }
            (Some(sent), Ok(reply)) => {
                _ = sent.acknowledged.get_or_insert((self.events, router, reply.clone()))
            }
            (Some(sent), Err(failure)) => {
                sent.is_refused = *failure != Failure::Unknown && sent.op.once_id().is_none()
            }
            (None, Ok(Reply::Page { pairs, .. })) if let Command::At(at) = command => {
                self.read.extend(pairs.iter().map(|(key, value)| (at.snapshot, key.clone(), value.clone())))
            }
            _ => {}
        }
    }

    pub fn note_cut(&mut self, beat: Beat, now: Micros) {
        self.fixed_at.insert(beat, now);
        (self.events, self.cuts) = (self.events + 1, self.cuts + 1);
        self.fixed.insert(self.events, beat);
    }

    pub fn note_ruling(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        match subject(key).filter(|_| space == Space::Locks) {
            Some(Subject::Lock(space, key)) => self.restatable.push((space, key)),
            Some(Subject::Packed(_)) if let Some((.., holder)) = value.and_then(|it| holder_in(key, it)) => {
                let written = holder.locks.into_iter().filter(|(.., mode)| *mode == Mode::Write);
                self.restatable.extend(written.map(|(space, key, _)| (space, key)))
            }
            _ => {}
        }
    }

    /// Whether the record holds only what these `rulings` explain. It then uses up those on its rows' locks.
    fn take_rulings(&mut self, record: &Record, rulings: &[Ruling]) -> bool {
        let is_theirs = record.changes.iter().all(|change| self.is_ruling(change, rulings));
        for (row, _) in record.changes.iter().filter(|_| is_theirs).filter_map(stated) {
            if let Some(at) = self.restatable.iter().position(|it| *it == row) {
                self.restatable.swap_remove(at);
            }
        }
        is_theirs
    }

    /// Whether operators have signed this value for a disputed row. If that was locked, or they have ruled on its lock, its
    /// record comes when it is freed, with what its holders have made of it.
    fn is_ruling(&self, change: &Change, rulings: &[Ruling]) -> bool {
        let Some((row, value)) = stated(change) else { return false };
        if rulings.contains(&(row.0, row.1.clone(), value.clone())) {
            return true;
        }
        let mut given = Rows::new();
        put(row.clone(), value, &mut given);
        let is_ruled = rulings.iter().any(|(space, key, _)| (space, key) == (&row.0, &row.1));
        (is_ruled || self.restatable.contains(&row))
            && given.get(&row) == self.rows.get(&row)
            && !row.1.ends_with(b"register")
            && !row.1.ends_with(b"counter")
    }

    fn apply(&mut self, beat: Beat, change: &Change) -> Verdict {
        if let Some((row, _)) = stated(change)
            && self.unsure.get(&row).is_some_and(|last| *last < beat)
        {
            self.unsure.remove(&row);
        }
        replay(change, &mut self.rows)
    }

    fn check_record(&mut self, beat: Beat, record: &Record) -> Verdict {
        self.records += 1;
        if let Some(name) = named_by(record) {
            let sent = self.sent.get_mut(&name).ok_or("no client sent it")?;
            let (named, is_sure) =
                (rows_of(&sent.op), rows_of(&sent.op).all(|it| !self.unsure.contains_key(&it)));
            let before =
                Rows::from_iter(named.filter_map(|row| Some((row.clone(), self.rows.get(&row)?.clone()))));
            let row = |((space, key), value)| Effect { space, key, value: Some(value) };
            let given = Vec::from_iter(before.clone().into_iter().map(row));
            let clock = Clock { now_ms: 0, once_ms: 0, slack_ms: 0, marks_steps: false, packs_locks: false };
            // Its id's fingerprint depends on the rules that it ran under.
            let ops = [sent.op.clone(), Op::IdsInAllTags];
            let [(reply, earlier), (_, expected)] = [&ops[..1], &ops].map(|ops| {
                let (mut effects, mut rows) = (Vec::new(), before.clone());
                let values = kv::execute_all(ops, clock, &mut Given(&given), &mut effects);
                effects.into_iter().for_each(|it| put((it.space, it.key), it.value, &mut rows));
                (values.expect("they are in memory").remove(0), rows)
            });
            ensure!(
                sent.recorded.replace((beat, self.records, is_sure.then_some(Reply::One(reply)))).is_none(),
                "it comes twice"
            );
            let mut found = before;
            record.changes.iter().try_for_each(|change| replay(change, &mut found))?;
            ensure!(
                found == expected || (found == earlier && self.began_unsigned) || !is_sure,
                "after the records before it, its command leaves {expected:?}"
            );
        }
        for change in &record.changes {
            match change {
                Change::Set { key, value }
                    if key.ends_with(b"counter")
                        && !self.unsure.contains_key(&(Space::Data, key.clone())) =>
                {
                    let before = number(self.rows.get(&(Space::Data, key.clone())))?;
                    ensure!(number(Some(value))? == before + 1, "the counter held {before}");
                }
                Change::Snapshot { id, span } => {
                    let data = self
                        .rows
                        .iter()
                        .filter(|((space, key), _)| *space == Space::Data && span.contains(key));
                    let data = data.map(|(row, value)| (row.clone(), value.clone())).collect();
                    self.marked.entry(*id).or_default().push((
                        span.clone(),
                        data,
                        self.unsure.keys().cloned().collect(),
                    ));
                }
                _ => {}
            }
            self.apply(beat, change)?;
        }
        let is_unsure = |(space, key): &Row| *space == Space::Data && key.starts_with(&record.home);
        if record.home.starts_with(b"{bank") && !self.unsure.keys().any(is_unsure) {
            let accounts = self.rows.range((Space::Data, record.home.clone())..);
            let balances = accounts.take_while(|((_, key), _)| key.starts_with(&record.home));
            let sum = balances.map(|(_, value)| number(Some(value))).sum::<Verdict<i64>>()?;
            ensure!(sum == 0, "it leaves its bank with {sum}");
        }
        Ok(())
    }

    fn check_order(&self) -> Verdict {
        let mut recorded = Vec::new();
        for Sent { op, acknowledged, is_refused, may_be_lost, recorded: record, router, sent_at } in
            self.sent.values()
        {
            let Some((beat, place, replayed)) = record else {
                ensure!(acknowledged.is_none() || *may_be_lost, "the feed lacks {op:?}");
                continue;
            };
            ensure!(!is_refused, "the feed has {op:?}, which was refused");
            if let Some((at, _, reply)) = acknowledged {
                ensure!(
                    replayed.as_ref().is_none_or(|it| it == reply),
                    "{op:?} got {reply:?}, but {replayed:?} by the feed"
                );
                let due = self.fixed.range(at..).nth(1).map(|(_, beat)| beat);
                ensure!(due.is_none_or(|due| beat <= due), "{op:?} comes in beat {beat}, not by {due:?}");
            }
            recorded.push((place, op, acknowledged, router, sent_at));
        }
        recorded.sort_by_key(|it| it.0);
        // Among the later records, the first that each router acknowledged, and the first of each key.
        let (mut by_router, mut by_key) = (BTreeMap::new(), BTreeMap::new());
        for (_, op, acknowledged, router, sent_at) in recorded.into_iter().rev() {
            let of_key = by_key.get(op.key()).filter(|_| op.once_id().is_none());
            for (at, later) in router.and_then(|it| by_router.get(&it)).into_iter().chain(of_key) {
                ensure!(
                    at > sent_at,
                    "the feed has {op:?} before {later:?}, which was acknowledged before it was sent"
                );
            }
            if let Some((at, router, _)) = acknowledged {
                for first in [
                    by_router.entry(*router).or_insert((*at, op)),
                    by_key.entry(op.key()).or_insert((*at, op)),
                ] {
                    *first = if *at < first.0 { (*at, op) } else { *first };
                }
            }
        }
        Ok(())
    }

    /// An account may be changed by a record whose home lies in another range, and so by another mark.
    fn check_snapshots(&self) -> Verdict {
        for (id, key, value) in self.read.iter().filter(|(_, key, _)| !key.ends_with(b"account")) {
            let mut marks = self.marked.get(id).into_iter().flatten().filter(|(span, ..)| span.contains(key));
            let (mark, row) = (marks.next(), (Space::Data, key.clone()));
            let is_unsure = match mark {
                Some((.., unsure)) => unsure.contains(&row),
                None => self.unmarked.iter().any(|it| it.contains(key)),
            };
            let marked = mark.map(|(_, rows, _)| rows.get(&row));
            ensure!(
                marked == Some(Some(value)) || is_unsure,
                "snapshot {id} holds {value:?} in {key:?}, and its mark {marked:?}"
            );
        }
        Ok(())
    }
}

impl World<'_> {
    pub fn check_beat(&mut self, beat: Beat, records: &[Record], gaps: &[Gap]) -> Verdict {
        self.tally.add("feed: beats", 1);
        self.tally.add("feed: records", records.len() as u64);
        // A write that was applied before the cut before began to be closed lies within that one.
        let since = self.archive.checks.fixed_at.range(..beat).nth_back(1).map_or(0, |(_, at)| *at);
        for gap in gaps {
            self.trace(format_args!("feed: beat {beat} has {gap:?}"));
            let is_lost = self.may_have_lost_records(&gap.span, since);
            let (what, has_cause) = match gap.reason {
                GapReason::Overruled => {
                    ("feed: seeds that may have gone back", self.may_have_gone_back(&gap.span, since))
                }
                GapReason::NotKept => ("feed: seeds with records lost", is_lost),
                GapReason::Differs => ("feed: seeds whose copies differ", is_lost),
            };
            ensure!(has_cause, "nothing explains the feed's {gap:?} in beat {beat}");
            self.tally.add(what, (!std::mem::replace(&mut self.archive.checks.has_gap, true)).into());
            if is_lost {
                self.excuse(beat, &gap.span, since);
            }
        }
        for record in records {
            self.trace(format_args!("feed: beat {beat} has {record:?}"));
            // Operators sign the values that a command has left, so its record may look like theirs.
            let sent = named_by(record).and_then(|name| self.archive.checks.sent.get(&name));
            let is_awaited = sent.is_some_and(|it| it.recorded.is_none() && !it.may_be_lost);
            let is_ruling = !is_awaited && self.archive.checks.take_rulings(record, &self.archive.rulings);
            let checked = match is_ruling {
                true => record.changes.iter().try_for_each(|it| self.archive.checks.apply(beat, it)),
                false => self.archive.checks.check_record(beat, record),
            };
            checked.map_err(|why| format!("the feed's beat {beat} has {record:?}, but {why}"))?;
        }
        Ok(())
    }

    /// Notes what may be missing from this beat, whose records in `gap` were lost.
    fn excuse(&mut self, beat: Beat, gap: &Span, since: Micros) {
        let feed = &self.archive.checks;
        let is_lost = |Attempt { command, sent, ended }: &&Attempt| {
            let homes = match command {
                Command::Purge { span } => vec![span.clone()],
                Command::Snapshots(_) => vec![gap.clone()],
                _ => command
                    .ops()
                    .iter()
                    .flat_map(Op::keys)
                    .map(|it| keys::span_of_group(keys::group(it)))
                    .collect(),
            };
            *sent <= feed.fixed_at[&beat]
                && ended.is_none_or(|it| it >= since)
                && homes.iter().any(|it| {
                    it.overlaps(gap) && self.may_have_lost_records(&it.intersection(gap), since.max(*sent))
                })
        };
        let lost = Vec::from_iter(feed.attempts.iter().filter(is_lost).map(|it| it.command.clone()));
        let written =
            BTreeSet::from_iter(feed.attempts.iter().flat_map(|it| it.command.ops()).flat_map(rows_of));
        let ruled = self.archive.rulings.iter().map(|(space, key, _)| (*space, key.clone()));
        let mut unsure = Vec::from_iter(ruled.filter(|(space, key)| kv::span_in(*space, gap).contains(key)));
        let feed = &mut self.archive.checks;
        for command in lost {
            if let Some(sent) = name(&command).and_then(|(name, _)| feed.sent.get_mut(&name)) {
                if sent.recorded.is_some() {
                    continue;
                }
                sent.may_be_lost = true;
            }
            match &command {
                Command::Purge { span } => unsure.extend(
                    written
                        .iter()
                        .filter(|(space, key)| *space == Space::Data && span.contains(key))
                        .cloned(),
                ),
                // A mark's home is its range's first key, and the range may reach beyond the gap.
                Command::Snapshots(_) => feed.unmarked.push(Span { end: None, ..gap.clone() }),
                _ => unsure.extend(command.ops().iter().flat_map(rows_of)),
            }
        }
        feed.unsure.extend(unsure.into_iter().map(|row| (row, beat)));
    }

    /// The cluster has settled, and no client is waiting.
    pub fn check_feed(&mut self) -> Verdict {
        if !self.has_feed() {
            return Ok(());
        }
        self.await_feed()?;
        self.await_repair()?;
        let (feed, map) = (&self.archive.checks, &self.log.map);
        feed.check_order()?;
        feed.check_snapshots()?;
        let mut stored = Rows::new();
        for shape in map.ranges().filter_map(|range| map.shape(range)) {
            for space in [Space::Data, Space::Once] {
                let rows =
                    self.process(shape.voters[0].node).contents(space, &kv::span_in(space, &shape.span));
                rows.into_iter().for_each(|(key, value)| put((space, key), Some(value), &mut stored));
            }
        }
        let differs = stored
            .keys()
            .chain(feed.rows.keys())
            .find(|row| stored.get(row) != feed.rows.get(row) && !feed.unsure.contains_key(row));
        ensure!(differs.is_none(), "the feed's replay and the nodes differ in {differs:?}");
        self.tally.add("feed: seeds with no gap", (!feed.has_gap).into());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use countersign_kv::locks::rows::{Holder, lock_key, packed_key};
    use countersign_types::codec;
    use countersign_types::feed::Stamp;
    use countersign_types::transaction::Name;

    use super::*;

    fn record(kept: &'static str, more: Option<Change>) -> Record {
        let id = Change::Once { group: "a".into(), id: "1".into(), kept: Some(kept.into()) };
        Record {
            stamp: Stamp::default(),
            home: "a".into(),
            part: 0,
            changes: more.into_iter().chain([id]).collect(),
        }
    }

    #[test]
    fn a_ruling_on_a_lock_lets_its_row_come_once_more_and_only_as_it_is() {
        let id = once::key(b"a", b"1");
        let locks = vec![(Space::Once, id.clone(), Mode::Write)];
        let holder = Holder { since: 0, home: "b".into(), locks, balances: Vec::new() };
        let packed = codec::encode(&(Name::default(), 0_u32, holder));
        for (lock, value) in [(lock_key(Space::Once, &id), None), (packed_key(b"a"), Some(&packed[..]))] {
            let (mut feed, again) = (Feed::default(), record("kept", None));
            feed.apply(1, &again.changes[0]).unwrap();
            feed.note_ruling(Space::Locks, &lock_key(Space::Once, &once::key(b"a", b"2")), None);
            assert!(!feed.take_rulings(&again, &[]));

            feed.note_ruling(Space::Locks, &lock, value);
            assert!(!feed.take_rulings(&record("other", None), &[]));
            let (add, set) = (
                Change::Add { key: "a".into(), delta: 1 },
                Change::Set { key: "a".into(), value: "1".into() },
            );
            for change in [add, set] {
                assert!(!feed.take_rulings(&record("kept", Some(change)), &[]));
            }
            assert!(feed.take_rulings(&again, &[]));
            assert!(!feed.take_rulings(&again, &[]));
        }
    }
}
