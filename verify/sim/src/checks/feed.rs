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
//! | A gap has a cause | Some node has lied, or lost or altered what it stored |

use std::collections::BTreeMap;

use countersign_kv::locks::Given;
use countersign_kv::{self as kv, Clock, once};
use countersign_types::command::{Command, Effect, Op, Reply};
use countersign_types::disk::Space;
use countersign_types::feed::{Beat, Change, Gap, GapReason, Record};
use countersign_types::snapshot::{Manage, Owner, SnapshotId};
use countersign_types::{Bytes, Failure, Peer, Span};

use crate::Verdict;
use crate::workload::number;
use crate::world::World;

type Rows = BTreeMap<(Space, Bytes), Bytes>;

/// What shows that a record is of one command: a register with its unique value, or an id's row with no value.
type Name = (Bytes, Bytes);

struct Sent {
    op: Op,
    /// The router of its only attempt, and the events at which that began and was acknowledged.
    router: Option<Peer>,
    sent_at: usize,
    acknowledged: Option<(usize, Peer, Reply)>,
    is_refused: bool,
    /// Its beat, its place among all records, and the reply that the replay gave.
    recorded: Option<(Beat, usize, Reply)>,
}

#[derive(Default)]
pub struct Feed {
    events: usize,
    /// By client.
    under_way: BTreeMap<usize, (Command, Peer)>,
    sent: BTreeMap<Name, Sent>,
    pub cuts: usize,
    /// Each cut's beat, by the event at which it was fixed.
    fixed: BTreeMap<usize, Beat>,
    records: usize,
    rows: Rows,
    /// What each snapshot should hold, and what clients have read in it.
    marked: BTreeMap<SnapshotId, Vec<(Span, Rows)>>,
    read: Vec<(SnapshotId, Bytes, Bytes)>,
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
        Change::Snapshot { .. } => return Ok(()),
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
    pub fn note_sent(&mut self, client: usize, router: Peer, command: Command) -> Command {
        self.events += 1;
        if let Some((name, op)) = name(&command) {
            let (router, sent_at) = (Some(router), self.events);
            let first = Sent {
                op: op.clone(),
                router,
                sent_at,
                acknowledged: None,
                is_refused: false,
                recorded: None,
            };
            self.sent
                .entry(name)
                .and_modify(|it| _ = it.router.take_if(|_| it.acknowledged.is_none()))
                .or_insert(first);
        }
        self.under_way.insert(client, (command.clone(), router));
        match command {
            Command::Atomic { watches, ops } => Command::transaction(watches, ops),
            Command::Snapshots(ref manage) if let Manage::Create { life_ms, .. } = **manage => {
                Command::Snapshots(Manage::Create { life_ms, owner: Owner::BACKUP }.into())
            }
            other => other,
        }
    }

    pub fn note_result(&mut self, client: usize, result: &Result<Reply, Failure>) {
        let Some((command, router)) = self.under_way.remove(&client) else { return };
        self.events += 1;
        match (name(&command).and_then(|(name, _)| self.sent.get_mut(&name)), result) {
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

    pub fn note_cut(&mut self, beat: Beat) {
        (self.events, self.cuts) = (self.events + 1, self.cuts + 1);
        self.fixed.insert(self.events, beat);
    }

    fn check_record(&mut self, beat: Beat, record: &Record) -> Verdict {
        self.records += 1;
        let name = record.changes.iter().find_map(|change| match change {
            Change::Set { key, value } if key.ends_with(b"register") => Some((key.clone(), value.clone())),
            Change::Once { group, id, .. } => Some((once::key(group, id), Bytes::new())),
            _ => None,
        });
        if let Some(name) = name {
            let sent = self.sent.get_mut(&name).ok_or("no client sent it")?;
            let named = sent.op.keys().map(|key| (Space::Data, key.clone())).chain([(Space::Once, name.0)]);
            let before =
                Rows::from_iter(named.filter_map(|row| Some((row.clone(), self.rows.get(&row)?.clone()))));
            let row = |((space, key), value)| Effect { space, key, value: Some(value) };
            let (given, mut effects) = (Vec::from_iter(before.clone().into_iter().map(row)), Vec::new());
            let clock = Clock { now_ms: 0, once_ms: 0, slack_ms: 0 };
            let reply =
                kv::execute(&sent.op, clock, &mut Given(&given), &mut effects).expect("they are in memory");
            ensure!(
                sent.recorded.replace((beat, self.records, Reply::One(reply))).is_none(),
                "it comes twice"
            );
            let [mut expected, mut found] = [before.clone(), before];
            effects.into_iter().for_each(|it| put((it.space, it.key), it.value, &mut expected));
            record.changes.iter().try_for_each(|change| replay(change, &mut found))?;
            ensure!(
                found == expected || self.has_gap,
                "after the records before it, its command leaves {expected:?}"
            );
        }
        for change in &record.changes {
            match change {
                Change::Set { key, value } if key.ends_with(b"counter") && !self.has_gap => {
                    let before = number(self.rows.get(&(Space::Data, key.clone())))?;
                    ensure!(number(Some(value))? == before + 1, "the counter held {before}");
                }
                Change::Snapshot { id, span } => {
                    let data = self
                        .rows
                        .iter()
                        .filter(|((space, key), _)| *space == Space::Data && span.contains(key));
                    let data = data.map(|(row, value)| (row.clone(), value.clone())).collect();
                    self.marked.entry(*id).or_default().push((span.clone(), data));
                }
                _ => {}
            }
            replay(change, &mut self.rows)?;
        }
        if record.home.starts_with(b"{bank") && !self.has_gap {
            let accounts = self.rows.range((Space::Data, record.home.clone())..);
            let balances = accounts.take_while(|((_, key), _)| key.starts_with(&record.home));
            let sum = balances.map(|(_, value)| number(Some(value))).sum::<Verdict<i64>>()?;
            ensure!(sum == 0, "it leaves its bank with {sum}");
        }
        Ok(())
    }

    fn check_order(&self) -> Verdict {
        let mut recorded = Vec::new();
        for Sent { op, acknowledged, is_refused, recorded: record, router, sent_at } in self.sent.values() {
            let Some((beat, place, replayed)) = record else {
                ensure!(acknowledged.is_none() || self.has_gap, "the feed lacks {op:?}");
                continue;
            };
            ensure!(!is_refused, "the feed has {op:?}, which was refused");
            if let Some((at, _, reply)) = acknowledged {
                ensure!(
                    reply == replayed || self.has_gap,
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
            let mut marks = self.marked.get(id).into_iter().flatten().filter(|(span, _)| span.contains(key));
            let marked = marks.next().map(|(_, rows)| rows.get(&(Space::Data, key.clone())));
            ensure!(
                marked == Some(Some(value)),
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
        for gap in gaps {
            self.trace(format_args!("feed: beat {beat} has {gap:?}"));
            let (what, has_cause) = match gap.reason {
                GapReason::Overruled => {
                    ("feed: seeds with a gap by operators", !self.log.map.charter().vouched_starts.is_empty())
                }
                GapReason::NotKept => ("feed: seeds with records lost", self.may_have_lost_records()),
                GapReason::Differs => ("feed: seeds whose copies differ", self.may_have_lost_records()),
            };
            ensure!(has_cause, "nothing explains the feed's {gap:?}");
            self.tally.add(what, (!std::mem::replace(&mut self.archive.checks.has_gap, true)).into());
        }
        for record in records {
            self.trace(format_args!("feed: beat {beat} has {record:?}"));
            let checked = match record.changes.iter().all(|change| self.is_ruling(change)) {
                true => record.changes.iter().try_for_each(|it| replay(it, &mut self.archive.checks.rows)),
                false => self.archive.checks.check_record(beat, record),
            };
            checked.map_err(|why| format!("the feed's beat {beat} has {record:?}, but {why}"))?;
        }
        Ok(())
    }

    fn may_have_lost_records(&self) -> bool {
        self.scenario.lying_node.is_some()
            || ["wound", "alter", "fault: hours pass"].iter().any(|it| self.tally.has_any(it))
    }

    /// Whether operators have signed this value for a disputed row.
    fn is_ruling(&self, change: &Change) -> bool {
        let (space, key, value) = match change.clone() {
            Change::Set { key, value } => (Space::Data, key, Some(value)),
            Change::Delete { key } => (Space::Data, key, None),
            Change::Once { group, id, kept } => (Space::Once, once::key(&group, &id), kept),
            _ => return false,
        };
        self.archive.rulings.contains(&(space, key, value))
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
        if feed.has_gap {
            return Ok(());
        }
        feed.check_snapshots()?;
        let mut stored = Rows::new();
        for shape in map.ranges().filter_map(|range| map.shape(range)) {
            for space in [Space::Data, Space::Once] {
                let rows =
                    self.process(shape.voters[0].node).contents(space, &kv::span_in(space, &shape.span));
                rows.into_iter().for_each(|(key, value)| put((space, key), Some(value), &mut stored));
            }
        }
        let differs = stored.keys().chain(feed.rows.keys()).find(|row| stored.get(row) != feed.rows.get(row));
        ensure!(differs.is_none(), "the feed's replay and the nodes differ in {differs:?}");
        self.tally.add("feed: seeds with no gap", 1);
        Ok(())
    }
}
